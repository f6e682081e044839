//! Keeps new blocks and writes waiting, before they have cost anything, while some stage of the site has no time to spare.
//!
//! A transaction that is let in has a *place* until it ends, asks for a window or goes to another site, and is never held up here again.
//! Usually there is no limit to the places. While a stage never gets to the end of its work, the *kinds* of transaction that bring it the
//! most get a limit, which shrinks until it does, and then grows. So the stage stays busy, the excess waits where it has read nothing and
//! holds nothing, and other kinds, begun blocks, marks and other sites' updates stay quick.
//!
//! A slow link, disk or client is no sign. It makes places last longer, and their number grows to match.
//!
//! The door has no clock or task of its own, so the simulator runs it as it is. `journal/one-door.md` has the options and the figures.

mod kind;
mod line;
mod probes;
mod state;
mod wording;

use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Moment;
use tidemark_core::{Outcome, Request};

use self::kind::Cost;
use self::line::Ticket;
pub use self::probes::Probe;
use self::probes::Probes;
use self::state::{Key, Place, State};
pub use self::wording::Wording;

/// One node's.
#[derive(Default)]
pub struct Door {
    state: Mutex<State>,
    probes: Probes,
}

/// One connection's dealings with the door.
pub struct Visitor {
    door: Arc<Door>,
    role: Option<u32>,
    standing: Standing,
    /// Of the open transaction.
    cost: Cost,
}

#[derive(Clone, Copy)]
enum Standing {
    Outside,
    InLine(Key, Ticket),
    Inside(Place),
    /// It is under way, and has given its place back.
    Aside,
}

/// The door has a limit, and its host must now call [`Door::beat`].
#[must_use]
pub struct NeedsBeats;

impl Door {
    pub const BEAT: Duration = Duration::from_millis(20);

    /// Moves the lines on, even if nothing else happens. Says whether another must follow.
    pub fn beat(&self, now: Moment) -> bool {
        self.change(|state, woken| state.beat(now, self.probes.statements(), woken))
    }

    /// The `probe` has got through its thread's queue. It is given back if it must go round again.
    pub fn note_probe(&self, now: Moment, probe: Probe) -> (Option<Probe>, Option<NeedsBeats>) {
        let (is_saturated, again) = self.probes.end_round(now, probe);
        let mut state = self.state.lock();
        state.note_client_threads(is_saturated);
        (again, state.judge_between_beats(now, self.probes.statements()).then_some(NeedsBeats))
    }

    pub fn has_limit(&self) -> bool {
        self.state.lock().has_limit()
    }

    /// Waking another thread takes too long to do under the lock.
    fn change<T>(&self, change: impl FnOnce(&mut State, &mut Vec<Waker>) -> T) -> T {
        let mut woken = Vec::new();
        let result = change(&mut self.state.lock(), &mut woken);
        woken.into_iter().for_each(Waker::wake);
        result
    }
}

impl Visitor {
    /// The founder has no `role`.
    pub fn new(door: Arc<Door>, role: Option<u32>) -> Self {
        Self { door, role, standing: Standing::Outside, cost: Cost::default() }
    }

    /// Some calls are about to run. The host must put any probe at the back of its thread's queue, for [`Door::note_probe`].
    #[inline]
    pub fn note_statement(&mut self, now: Moment) -> Option<Probe> {
        self.cost.statements = self.cost.statements.saturating_add(1);
        self.door.probes.note_statement(now)
    }

    /// Says whether the transaction may go on, as one that `goes_first` always may. Otherwise it is [in line](Self::poll_turn).
    pub fn enter(&mut self, now: impl FnOnce() -> Moment, wording: Wording, goes_first: bool) -> bool {
        if let Standing::Outside = self.standing {
            self.standing = match self.door.state.lock().enter(now, Some((self.role, wording)), goes_first) {
                Ok(place) => Standing::Inside(place),
                Err((key, ticket)) => Standing::InLine(key, ticket),
            };
        }
        !matches!(self.standing, Standing::InLine(..))
    }

    pub fn is_outside(&self) -> bool {
        matches!(self.standing, Standing::Outside)
    }

    /// Gives whether it has been let in. A host that stops waiting for that must [`Self::leave`].
    pub fn poll_turn(&mut self, context: &Context) -> Poll<bool> {
        let Standing::InLine(key, ticket) = self.standing else { unreachable!("it has failed to enter") };
        let verdict = self.door.state.lock().verdict(key, ticket, context.waker());
        verdict.map_or(Poll::Pending, |place| {
            self.standing = place.map_or(Standing::Outside, Standing::Inside);
            Poll::Ready(place.is_some())
        })
    }

    /// A block that waits for its window is no work meanwhile, and the leader limits those that it lets go on. What is forwarded is
    /// the owner's work, and has a line of its own there.
    pub fn note_request(&mut self, request: &Request) {
        if let Standing::Inside(_) = self.standing
            && (request.window.is_some() || request.forward_to.is_some())
        {
            self.leave();
            self.standing = Standing::Aside;
        }
    }

    pub fn note_outcome(&mut self, now: Moment, outcome: &Outcome) -> Option<NeedsBeats> {
        let (Standing::Inside(place), Outcome::Finished(answer)) = (self.standing, outcome) else { return None };
        self.cost.add_answer(answer.strain);
        let mut state = self.door.state.lock();
        state.note_answer(now, place, answer);
        state.judge_between_beats(now, self.door.probes.statements()).then_some(NeedsBeats)
    }

    /// The transaction is over, or waits no longer.
    #[inline]
    pub fn leave(&mut self) {
        let cost = std::mem::take(&mut self.cost);
        match std::mem::replace(&mut self.standing, Standing::Outside) {
            Standing::Outside | Standing::Aside => {}
            Standing::InLine(key, ticket) => self.door.change(|state, woken| state.give_up(key, ticket, woken)),
            Standing::Inside(place) => self.door.change(|state, woken| state.leave(place, Some(cost), woken)),
        }
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.leave();
    }
}
