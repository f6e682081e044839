//! Lets blocks that will read other sites' late rows exactly begin at a moment when they can also end.
//!
//! Such a block can commit only in a *window*: from when its partners' marks have reached the stop at which the late clock stands,
//! until the clock moves on. If it read first and waited at COMMIT, its rows would have changed by then. So it asks for a window
//! before it is shown anything. That request waits as its COMMIT would have, for its partners' word and for a turn, and then gets a *pass*:
//!
//! - The clock stays at its stop for the pass, within [the bound on all holds](super::leases).
//! - The block has the rows that it expects to write, if nobody else is after them. Otherwise they are *deferred*: it joins their
//!   [lines](super::row_queues) at the statement that shows one, so that a row is kept only for the last few round trips.
//!
//! Only a few have passes at once, for each row and at each node, and none gets one that would not end in time. The rest have read
//! nothing, so a window that closes wastes no work. If they keep finding no room, they are refused.
//!
//! This only delays and refuses. The replay at COMMIT and the three rules decide as for any other block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, Tick};

use super::environment::Decision;
use super::transaction::{Transaction, WindowWanted};
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::{LockerId, Outcome, Refusal};

/// Enough for one to be ready whenever the row comes free, although some find that they need not write it.
const PASSES_FOR_ROW_MAX: usize = 4;
/// A node's blocks share its threads. With more, each would only take longer, and all would miss the window together.
const PASSES_AT_NODE_MAX: usize = 24;
/// A block that has waited this long when a window closes on it is refused, so that it hears within a second...
const WAIT_MAX: Duration = Duration::from_millis(700);
/// ...if this many wait for one of its rows, or at its node.
const CROWD_FOR_ROW: usize = 24;
const CROWD_AT_NODE: usize = 4 * PASSES_AT_NODE_MAX;

pub(in crate::leader) struct Windows {
    context: Arc<Context>,
    passes: BTreeMap<LockerId, Pass>,
    /// None of these is empty.
    rows: BTreeMap<Bytes, Crowd>,
    nodes: BTreeMap<u8, Crowd>,
    /// From a pass to its COMMIT, and from a deferred row's grant to the same.
    block_time: Estimate,
    row_time: Estimate,
}

struct Pass {
    member: u8,
    rows: Vec<Bytes>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It has had its rows from the start, which was then.
    Whole(Moment),
    Approaching,
    /// It was given its deferred rows then.
    AtRows(Moment),
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Crowd {
    waiting: usize,
    inside: usize,
}

/// Follows the upper quartile of some times. A few slow clients do not move it.
#[derive(Clone, Copy)]
struct Estimate(Duration);

impl Windows {
    pub fn new(context: Arc<Context>) -> Self {
        let (block_time, row_time) = (Estimate(Duration::from_millis(10)), Estimate(Duration::from_millis(4)));
        Self { context, passes: BTreeMap::new(), rows: BTreeMap::new(), nodes: BTreeMap::new(), block_time, row_time }
    }

    /// Counts a transaction among those that wait, if it asks for a window, until [`Self::forget`].
    pub fn receive(&mut self, it: &Transaction) {
        it.window.iter().for_each(|window| self.count(it.origin.member, &window.rows, |crowd| crowd.waiting += 1));
    }

    pub fn forget(&mut self, it: &Transaction) {
        it.window.iter().for_each(|window| self.count(it.origin.member, &window.rows, |crowd| crowd.waiting -= 1));
    }

    /// For one that has been held back before: what becomes of it at `clock`, if that is known without a run.
    pub fn known_wait(&self, now: Moment, it: &mut Transaction, clock: Tick, time_left: Duration) -> Option<Decision> {
        let window = it.window.as_mut()?;
        if window.held_back_at? == clock {
            return self.blocker(it, clock, time_left).map(Decision::Wait);
        }
        window.held_back_at = None;
        let is_crowded = self.is_crowded(&window.rows) || self.nodes[&it.origin.member].waiting >= CROWD_AT_NODE;
        (is_crowded && now.since(it.received) > WAIT_MAX)
            .then_some(Decision::End(Outcome::Refused(Refusal::Overloaded)))
    }

    /// Whether it has waited too long in line for a row that cannot keep up with the blocks that wait for windows. It would fare no
    /// better without its lease.
    pub fn crowds_out(&self, now: Moment, it: &Transaction) -> bool {
        it.joining().is_some_and(|(_, rows)| now.since(it.received) > WAIT_MAX && self.is_crowded(rows))
    }

    /// What a request must still wait for, whose window is open at `clock` and has `time_left`.
    pub fn blocker(&self, it: &mut Transaction, clock: Tick, time_left: Duration) -> Option<Blocker> {
        let window = it.window.as_mut()?;
        let ahead = self.crowds_for(&window.rows).map(|crowd| crowd.inside).max().unwrap_or(0);
        // No other window would give it longer, so a slow client and a far partner get their chance too.
        let has_all_of_it = ahead == 0 && it.began <= clock && window.held_back_at != Some(clock);
        let fits = has_all_of_it || self.block_time.0.max(self.row_time.0 * (ahead as u32 + 1)) <= time_left;
        if fits && self.has_room(it.origin.member, window) {
            return None;
        }
        window.held_back_at = Some(clock);
        Some(Blocker::Pass)
    }

    /// Whether any block has a pass for one of `rows`.
    pub fn has_pass_for(&self, rows: &[Bytes]) -> bool {
        self.crowds_for(rows).any(|crowd| crowd.inside > 0)
    }

    /// Whether any has one, or is waiting for one.
    pub fn is_after(&self, rows: &[Bytes]) -> bool {
        self.crowds_for(rows).next().is_some()
    }

    pub fn give_pass(&mut self, now: Moment, member: u8, window: &WindowWanted, has_rows: bool, waiting: &mut Waiting) {
        self.end_pass(window.locker, waiting);
        self.count(member, &window.rows, |crowd| crowd.inside += 1);
        let stage = if has_rows { Stage::Whole(now) } else { Stage::Approaching };
        self.passes.insert(window.locker, Pass { member, rows: window.rows.clone(), stage });
    }

    pub fn has_pass(&self, locker: LockerId) -> bool {
        self.passes.contains_key(&locker)
    }

    pub fn has_passes(&self) -> bool {
        !self.passes.is_empty()
    }

    /// If `locker` has a pass: until when it may keep the rows that it is given `now`. Its client has not asked for them, so
    /// others must not wait long for one that pauses.
    pub fn note_rows_given(&mut self, now: Moment, locker: LockerId) -> Option<Moment> {
        let pass = self.passes.get_mut(&locker)?;
        if matches!(pass.stage, Stage::Approaching) {
            pass.stage = Stage::AtRows(now);
        }
        Some(now + self.context.tuning.leases.pass_lease_max)
    }

    /// The COMMIT of `locker` has come.
    pub fn note_commit(&mut self, now: Moment, locker: LockerId) {
        match self.passes.get(&locker).map(|pass| pass.stage) {
            Some(Stage::Whole(since)) => self.block_time.note(now.since(since)),
            Some(Stage::AtRows(since)) => self.row_time.note(now.since(since)),
            _ => {}
        }
    }

    pub fn end_pass(&mut self, locker: LockerId, waiting: &mut Waiting) {
        if let Some(pass) = self.passes.remove(&locker) {
            self.count(pass.member, &pass.rows, |crowd| crowd.inside -= 1);
            waiting.wake(Blocker::Pass);
        }
    }

    /// The clock has moved. Returns how many blocks have missed their window.
    pub fn close(&mut self, now: Moment, waiting: &mut Waiting) -> u64 {
        let missed = Vec::from_iter(self.passes.iter().map(|(&locker, pass)| (locker, pass.stage)));
        for &(locker, stage) in &missed {
            // It says only that it takes longer than so far.
            if matches!(stage, Stage::Whole(since) if now.since(since) > self.block_time.0) {
                self.note_commit(now, locker);
            }
            self.end_pass(locker, waiting);
        }
        waiting.wake(Blocker::Pass);
        missed.len() as u64
    }

    fn has_room(&self, member: u8, window: &WindowWanted) -> bool {
        self.nodes[&member].inside < PASSES_AT_NODE_MAX
            && self.crowds_for(&window.rows).all(|crowd| crowd.inside < PASSES_FOR_ROW_MAX)
    }

    fn is_crowded(&self, rows: &[Bytes]) -> bool {
        self.crowds_for(rows).any(|crowd| crowd.waiting >= CROWD_FOR_ROW)
    }

    fn crowds_for(&self, rows: &[Bytes]) -> impl Iterator<Item = &Crowd> {
        rows.iter().filter_map(|key| self.rows.get(key))
    }

    fn count(&mut self, member: u8, rows: &[Bytes], change: impl Fn(&mut Crowd)) {
        fn at<Key: Ord + Clone>(crowds: &mut BTreeMap<Key, Crowd>, key: &Key, change: impl Fn(&mut Crowd)) {
            let crowd = crowds.entry(key.clone()).or_default();
            change(crowd);
            if *crowd == Crowd::default() {
                crowds.remove(key);
            }
        }
        at(&mut self.nodes, &member, &change);
        rows.iter().for_each(|key| at(&mut self.rows, key, &change));
    }
}

impl Estimate {
    fn note(&mut self, time: Duration) {
        let step = self.0 / 64 + Duration::from_micros(1);
        self.0 = if time > self.0 { self.0 + 3 * step } else { self.0.saturating_sub(step) };
    }
}
