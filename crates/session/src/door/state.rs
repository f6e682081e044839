//! Who is inside and who is in line, and which kinds are to blame when a stage has no time to spare.

use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidemark_base::Moment;
use tidemark_core::Finished;

use super::Door;
use super::kind::{Blame, Cost, Kind, Rate, Sign, Stage};
use super::line::{Ticket, Waiter};
use super::wording::Wording;

const KINDS_MAX: usize = 128;
/// A place counts for this long at least, and for twice that at most, so that idle blocks keep nobody out.
const GENERATION: Duration = Duration::from_millis(1500);
const SIGN_LIFE: Duration = Duration::from_millis(200);
/// The kinds that ask the most of a stage give way, as many as it takes to make up this share of what it does...
const BLAMED_SHARE: f32 = 0.2;
/// ...and with them those that ask nearly as much.
const NEARLY: f32 = 0.75;
/// But none that asks less than this share of both what the stage does and what the first asks.
const SLIGHT: f32 = 0.1;
/// The leader's work also comes through other nodes and from other sites. None is to blame at a node whose kinds together ask less than
/// this much of an even share. If the work comes through the site's nodes, some node always asks more.
const BYSTANDING: f32 = 0.5;

/// A role and a first statement. None stands for all that come while there are too many kinds.
pub type Key = Option<(Option<u32>, Wording)>;

/// For each that has left a line and has yet to learn so: the generation of its place, unless it is refused.
type Verdicts = FxHashMap<Ticket, Option<u32>>;

#[derive(Clone, Copy)]
pub struct Place {
    key: Key,
    generation: u32,
}

#[derive(Default)]
pub struct State {
    /// With when it began.
    generation: (u32, Moment),
    kinds: FxHashMap<Key, Kind>,
    last_ticket: Ticket,
    verdicts: Verdicts,
    /// By [`Stage`].
    signs: [Sign; 3],
    /// The node's, and how many there had been at the last beat.
    statements: (Rate, u32),
    /// What the leader last said of [all its work](tidemark_core::Strain::work_per_node). An earlier release says nothing.
    work_per_node: f32,
    judged_at: Moment,
    has_beats: bool,
}

impl State {
    pub fn has_limit(&self) -> bool {
        self.kinds.values().any(Kind::has_limit)
    }

    /// If it must wait, gives the kind that it counts as, and its ticket.
    pub fn enter(&mut self, now: impl FnOnce() -> Moment, key: Key, goes_first: bool) -> Result<Place, (Key, Ticket)> {
        let key = key.filter(|_| self.kinds.len() < KINDS_MAX || self.kinds.contains_key(&key));
        let kind = self.kinds.entry(key).or_default();
        kind.offered.since_beat += 1;
        if goes_first || kind.line.is_empty() && kind.has_room() {
            kind.places[0] += 1;
            return Ok(Place { key, generation: self.generation.0 });
        }
        self.last_ticket.0 += 1;
        kind.line.join(now(), self.last_ticket);
        Err((key, self.last_ticket))
    }

    /// If there is none yet, the `waker` hears when there is.
    pub fn verdict(&mut self, key: Key, ticket: Ticket, waker: &Waker) -> Option<Option<Place>> {
        let verdict = self.verdicts.remove(&ticket);
        if verdict.is_none() {
            self.kind(key).line.set_waker(ticket, waker);
        }
        verdict.map(|generation| generation.map(|generation| Place { key, generation }))
    }

    pub fn give_up(&mut self, key: Key, ticket: Ticket, woken: &mut Vec<Waker>) {
        match self.verdicts.remove(&ticket) {
            None => self.kind(key).line.remove(ticket),
            Some(Some(generation)) => self.leave(Place { key, generation }, None, woken),
            Some(None) => {}
        }
    }

    pub fn leave(&mut self, place: Place, cost: Option<Cost>, woken: &mut Vec<Waker>) {
        let Some(kind) = self.kinds.get_mut(&place.key) else { return };
        if let Some(count) = kind.places.get_mut(self.generation.0.wrapping_sub(place.generation) as usize) {
            *count -= 1;
        }
        cost.into_iter().for_each(|cost| kind.note_done(cost));
        fill(kind, self.generation.0, &mut self.verdicts, woken);
    }

    pub fn note_client_threads(&mut self, is_saturated: bool) {
        self.note(Stage::ClientThreads, is_saturated);
    }

    pub fn note_answer(&mut self, now: Moment, place: Place, answer: &Finished) {
        let strain = answer.strain.unwrap_or_default();
        if strain.of_site {
            self.work_per_node = strain.work_per_node.unwrap_or_default() as f32;
        }
        // Those that have waited for other sites run in batches, and the leader allows for that. So theirs is no sign that all is well.
        if strain.of_site || answer.waited_for.is_empty() {
            self.note(Stage::Leader, strain.of_site);
        }
        self.note(Stage::Holders, strain.of_wide);
        self.kinds.get_mut(&place.key).into_iter().for_each(|kind| kind.note_answer(now, strain.of_kind));
    }

    /// While there is no limit, whatever brings news stands in for the beats. Says whether those must now begin.
    pub fn judge_between_beats(&mut self, now: Moment, statements: u32) -> bool {
        if self.has_beats || now < self.judged_at + Door::BEAT {
            return false;
        }
        self.judge(now, statements);
        self.has_beats
    }

    pub fn beat(&mut self, now: Moment, statements: u32, woken: &mut Vec<Waker>) -> bool {
        self.judge(now, statements);
        let waiting = self.kinds.values().map(|kind| kind.line.len()).sum();
        for kind in self.kinds.values_mut() {
            fill(kind, self.generation.0, &mut self.verdicts, woken);
            kind.line.look_for_excess(now, kind.inside(), waiting);
            while let Some((waiter, is_let_in)) = kind.line.take_overdue(now) {
                kind.places[0] += usize::from(is_let_in);
                tell(waiter, is_let_in.then_some(self.generation.0), &mut self.verdicts, woken);
            }
        }
        self.has_beats
    }

    fn judge(&mut self, now: Moment, statements: u32) {
        let length = now.since(std::mem::replace(&mut self.judged_at, now));
        self.statements.0.since_beat = statements.wrapping_sub(std::mem::replace(&mut self.statements.1, statements));
        self.statements.0.end_beat(length);
        if now >= self.generation.1 + GENERATION {
            self.generation = (self.generation.0.wrapping_add(1), now);
            self.kinds.values_mut().for_each(|kind| kind.places = [0, kind.places[0]]);
        }
        self.kinds.values_mut().for_each(|kind| kind.take_stock(now, length));
        for stage in Stage::ALL {
            let blame = if stage == Stage::Holders { Blame::Spreads } else { Blame::Fills };
            let blame = self.signs[stage as usize].judge(now, SIGN_LIFE, blame);
            let Some(least) = (blame != Blame::None).then(|| self.least_blamed(stage)).flatten() else { continue };
            let blamed = self.kinds.values_mut().filter(|kind| kind.offered.mean * kind.cost(stage) >= least);
            blamed.for_each(|kind| kind.blame = kind.blame.max(blame));
        }
        self.kinds.values_mut().for_each(|kind| kind.move_limit(now));
        self.kinds.retain(|_, kind| kind.is_in_use());
        if self.kinds.len() >= KINDS_MAX {
            self.forget_rarest_kind();
        }
        self.has_beats = self.has_limit();
    }

    /// So a frequent kind that has come late is soon told apart from the rest.
    fn forget_rarest_kind(&mut self) {
        let absent =
            self.kinds.iter().filter(|(key, kind)| key.is_some() && kind.inside() == 0 && kind.line.is_empty());
        let rarest = absent.min_by(|(_, first), (_, second)| first.offered.mean.total_cmp(&second.offered.mean));
        if let Some((&key, _)) = rarest {
            self.kinds.remove(&key);
        }
    }

    /// How much a kind must ask of the `stage` to be blamed for its queue, if any is to blame.
    fn least_blamed(&self, stage: Stage) -> Option<f32> {
        let work = |kind: &Kind| (kind.offered.mean * kind.cost(stage), kind.done.mean * kind.cost(stage));
        let mut shares = Vec::from_iter(self.kinds.values().map(work));
        if stage == Stage::Leader && shares.iter().map(|it| it.0).sum::<f32>() < BYSTANDING * self.work_per_node {
            return None;
        }
        shares.sort_by(|first, second| second.0.total_cmp(&first.0));
        let mut whole: f32 = shares.iter().map(|(_, done)| done).sum();
        if stage == Stage::ClientThreads {
            // Reads cannot be held back. If they leave the others too small a share, those are not to blame.
            let refused: f32 = self.kinds.values().map(|it| (it.offered.mean - it.done.mean).max(0.0)).sum();
            whole = whole.max(self.statements.0.mean - refused);
        }
        let (slight, mut blamed) = (SLIGHT * shares.first()?.0.min(whole), 0.0);
        let last = shares.into_iter().find(|(_, done)| {
            blamed += done;
            blamed > whole * BLAMED_SHARE
        });
        last.map(|(offered, _)| slight.max(offered * NEARLY)).filter(|&least| least > 0.0)
    }

    fn note(&mut self, stage: Stage, is_saturated: bool) {
        self.signs[stage as usize].note(if is_saturated { 1 } else { -1 });
    }

    fn kind(&mut self, key: Key) -> &mut Kind {
        self.kinds.get_mut(&key).expect("a kind is kept while any is in line")
    }
}

/// Lets in as many as there is room for.
fn fill(kind: &mut Kind, generation: u32, verdicts: &mut Verdicts, woken: &mut Vec<Waker>) {
    while kind.has_room()
        && let Some(waiter) = kind.line.take_first()
    {
        kind.places[0] += 1;
        tell(waiter, Some(generation), verdicts, woken);
    }
}

fn tell(waiter: Waiter, generation: Option<u32>, verdicts: &mut Verdicts, woken: &mut Vec<Waker>) {
    verdicts.insert(waiter.ticket, generation);
    woken.extend(waiter.waker);
}
