//! Keeps new blocks and writes waiting, before they have cost anything, while the work that has begun is queueing.
//!
//! A transaction that is let in has a *place* until it ends or asks for a window, and is never held up here again. Usually there is no limit to the places.
//! Once there have been signs of a queue for a while, the limit shrinks until they stop, and then grows. So the excess waits where it has
//! read nothing and holds nothing, and blocks, marks and other sites' updates stay quick.
//!
//! The site's door goes by the client threads' queue and the leader's. A *kind* of transaction that the leader finds wide or too slow
//! (`core/src/leader/commit/strain.rs`) has a door of its own, so that it hurts only itself.
//!
//! A slow link, disk or client is no sign. It makes places last longer, and their number grows to match.
//! `journal/the-door.md` has the options and the figures.

mod state;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_core::Finished;
use tidemark_session::StatementShape;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::state::Stage;
use self::state::{Policy, State};

/// The line moves this often even if nothing else happens.
const BEAT: Duration = Duration::from_millis(20);
const KINDS_MAX: usize = 64;

pub struct Doors {
    pub site: Arc<Door>,
    /// With whether they are wide writes.
    kinds: Mutex<FxHashMap<StatementShape, (Arc<Door>, bool)>>,
}

pub struct Door(Mutex<State<oneshot::Sender<Place>>>);

/// A transaction's places.
pub struct Places {
    kind: StatementShape,
    _held: [Option<Place>; 2],
}

/// A transaction that must wait at one of its doors.
pub struct Passage {
    kind: StatementShape,
    since: Instant,
    held: Option<Place>,
    turn: oneshot::Receiver<Place>,
    next: Option<Arc<Door>>,
}

struct Place {
    door: Arc<Door>,
    generation: u32,
}

impl Default for Doors {
    fn default() -> Self {
        Self { site: Door::new(Policy::SITE), kinds: Mutex::default() }
    }
}

impl Doors {
    /// One that `goes_first` never waits.
    pub fn enter(&self, kind: StatementShape, goes_first: bool) -> Result<Places, Passage> {
        let (first, mut next) = match self.kinds.lock().get(&kind) {
            // Its own door is the stricter, and it would keep the site's place all the while that it waits for its holders.
            Some((door, true)) => (door.clone(), None),
            Some((door, false)) => (door.clone(), Some(self.site.clone())),
            None => (self.site.clone(), None),
        };
        let since = Instant::now();
        let held = first.enter(since, goes_first).map_err(|turn| Passage {
            kind,
            since,
            held: None,
            turn,
            next: next.take(),
        })?;
        match next.map(|door| door.enter(since, goes_first)).transpose() {
            Ok(second) => Ok(Places { kind, _held: [Some(held), second] }),
            Err(turn) => Err(Passage { kind, since, held: Some(held), turn, next: None }),
        }
    }

    /// The leader has answered a request of the transaction with these `places`.
    pub fn note_answer(&self, places: &Places, answer: &Finished) {
        let strain = answer.strain.unwrap_or_default();
        // Those that have waited for other sites run in batches, so each meets a queue however light the load is.
        let of_site = answer.waited_for.is_empty().then_some(strain.of_site);
        of_site.inspect(|&has_queued| self.site.note(Stage::Leader, has_queued));
        let mut kinds = self.kinds.lock();
        if strain.is_wide || strain.of_kind {
            if kinds.len() >= KINDS_MAX {
                // Each place refers to its door, and so does the task that keeps a limit.
                kinds.retain(|_, (door, _)| Arc::strong_count(door) > 1);
            }
            if kinds.len() < KINDS_MAX {
                let policy = if strain.is_wide { Policy::WIDE } else { Policy::SLOW };
                kinds.entry(places.kind).or_insert_with(|| (Door::new(policy), strain.is_wide));
            }
        }
        // A wide write's own answer may have waited long for its holders, so it goes by everyone's.
        for (&kind, (door, is_wide)) in kinds.iter().filter(|(_, (door, _))| Arc::strong_count(door) > 1) {
            let of_wide = is_wide.then(|| strain.of_wide.then_some(true).or(of_site)).flatten();
            if let Some(has_queued) = of_wide.max((kind == places.kind).then_some(strain.of_kind)) {
                door.note(Stage::Leader, has_queued);
            }
        }
    }
}

impl Places {
    /// For a block that waits for its window. It is no work meanwhile, and the leader limits those that it lets go on.
    pub fn give_back(&mut self) {
        self._held = [None, None];
    }
}

impl Passage {
    /// Gives None if it is refused.
    pub async fn wait(self) -> Option<Places> {
        let place = self.turn.await.ok()?;
        let other = match self.next.map(|door| door.enter(self.since, false)) {
            None => self.held,
            Some(Ok(place)) => Some(place),
            Some(Err(turn)) => Some(turn.await.ok()?),
        };
        Some(Places { kind: self.kind, _held: [Some(place), other] })
    }
}

impl Door {
    fn new(policy: Policy) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State::new(policy, Instant::now()))))
    }

    /// Some work has passed a `stage`.
    pub fn note(self: &Arc<Self>, stage: Stage, has_queued: bool) {
        let mut state = self.0.lock();
        state.note(stage, has_queued);
        if !state.has_limit() && state.judge(Instant::now()) {
            tokio::spawn(self.clone().keep());
        }
    }

    /// Whether prompter signs are wanted.
    pub fn is_strained(&self) -> bool {
        self.0.lock().is_strained()
    }

    /// It has been waiting `since` then. If it must wait on, the sender is dropped to refuse it.
    fn enter(self: &Arc<Self>, since: Instant, goes_first: bool) -> Result<Place, oneshot::Receiver<Place>> {
        let mut state = self.0.lock();
        if let Some(generation) = state.enter(goes_first) {
            return Ok(Place { door: self.clone(), generation });
        }
        let (sender, receiver) = oneshot::channel();
        state.join_line(since, sender);
        Err(receiver)
    }

    /// Runs for as long as there is a limit.
    async fn keep(self: Arc<Self>) {
        loop {
            tokio::time::sleep(BEAT).await;
            if !self.0.lock().judge(Instant::now()) {
                return;
            }
            self.move_line();
        }
    }

    fn move_line(self: &Arc<Self>) {
        loop {
            let Some((waiter, generation)) = self.0.lock().next(Instant::now()) else { return };
            let sent = generation.map(|generation| waiter.send(Place { door: self.clone(), generation }));
            // Its statement has been cancelled. Dropping the place as it is would come back here, once for each of those.
            if let Some(Err(mut place)) = sent {
                self.0.lock().give_back(place.generation);
                place.generation = place.generation.wrapping_sub(2);
            }
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.door.0.lock();
        if state.give_back(self.generation) && state.has_line() {
            drop(state);
            self.door.move_line();
        }
    }
}
