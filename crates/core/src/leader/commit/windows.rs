//! Lets blocks that will read other sites' late rows exactly begin at a moment when they can also end.
//!
//! Such a block can commit only in a *window*: from when its partners' marks have reached the stop at which the late clock stands,
//! until the clock moves on. If it read first and waited at COMMIT, its rows would have changed by then. So it asks for a window
//! before it is shown anything. That request waits as its COMMIT would have, for its partners' word and for a turn, and then gets a *pass*:
//!
//! - The clock stays at its stop for the pass, within [the bound on all holds](super::leases).
//! - The block has the rows that it expects to write, if nobody else is after them. Otherwise they are *deferred*: it joins their
//!   [lines](super::row_queues) at the statement that shows one, so that a row is kept only for the last few round trips.
//! - If its first statements need no window, it gets the pass *ahead* of the marks, and runs those while the marks are on their way.
//!   It then waits at its own node. The site's plain writers are kept off its rows only once the window is open.
//!
//! Only a few have passes at once, [for each row](super::row_turns) and [at each node](super::pass_limit), and none gets one that would not end in time. The rest
//! have read nothing, so a window that closes wastes no work. If they keep finding no room, they are refused.
//!
//! This only delays and refuses. The replay at COMMIT and the three rules decide as for any other block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, SiteId, Tick};
use tidemark_wire::promises::Sites;

use super::pass_limit::PassLimit;
use super::row_turns::RowTurns;
use super::transaction::{Transaction, WindowWanted};
use super::waiting::{Blocker, Room, Waiting};
use crate::LockerId;
use crate::context::Context;

/// So many may be ahead of a block. That is enough for one to be ready whenever the row comes free, although some find that they need not write it.
const PASSES_FOR_ROW_MAX: usize = 4;
/// This many more may be retries, which thus go ahead of those that wait.
const PASSES_FOR_RETRIES: usize = 2;
/// A block that takes longer has queued for the rest of the time, unless all clients are slow.
const QUEUED_FROM: Duration = Duration::from_millis(30);
/// A block goes ahead of its marks by this many times what its first statements should take. It is cheaper to be early.
const HEAD_START: f32 = 1.5;
/// A block that has waited this long is refused, so that it hears within a second...
const WAIT_MAX: Duration = Duration::from_millis(800);
/// ...if windows have closed on this many that wait for one of its rows, or at its node.
const CROWD_FOR_ROW: usize = 16;
const CROWD_AT_NODE: usize = 48;

pub(in crate::leader) struct Windows {
    context: Arc<Context>,
    passes: BTreeMap<LockerId, Pass>,
    /// The blocks that have missed the last window. They have no rows, but still use their nodes' threads.
    stragglers: BTreeMap<LockerId, Pass>,
    /// None of these is empty.
    rows: BTreeMap<Bytes, Crowd>,
    nodes: BTreeMap<u8, Crowd>,
    limit: PassLimit,
    turns: RowTurns,
    /// From a pass to its COMMIT.
    block_time: Estimate,
    /// The shortest `block_time` of late. That is the clients' own, since some blocks always find the threads free.
    quickest: Duration,
    /// Blocks at earlier stops have met a change of the timetable.
    gauges_from: Tick,
    /// When the requests that wait for each partner's mark should go ahead of it.
    starts: BTreeMap<SiteId, Moment>,
    /// The blocks that have done so, each with the partners that it has not heard from, and the time that it can use meanwhile.
    ahead: Vec<(LockerId, Sites, Duration)>,
}

/// A request's window, as far as it can be foreseen.
#[derive(Clone, Copy)]
pub(in crate::leader) struct Opening {
    pub clock: Tick,
    pub opens_in: Duration,
    pub closes_in: Duration,
}

/// A block that has gone ahead, and whose marks have now come.
pub(in crate::leader) struct Opened {
    pub locker: LockerId,
    pub member: u8,
    /// Those that must be kept for it from now on.
    pub rows: Vec<Bytes>,
}

/// How a block is let in.
pub(in crate::leader) struct Entry {
    pub opening: Opening,
    pub has_rows: bool,
    /// The partners whose marks have yet to come.
    pub awaited: Sites,
}

struct Pass {
    member: u8,
    rows: Vec<Bytes>,
    stage: Stage,
    /// Its stop, if it had been waiting for that and for no row. Its COMMIT then shows how long a phase must be.
    gauge: Option<Tick>,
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
    /// Those of them that a window has had no room for.
    left_behind: usize,
    inside: usize,
}

/// Follows the upper quartile of some times. A few slow clients do not move it.
#[derive(Clone, Copy)]
struct Estimate(Duration);

impl Windows {
    pub fn new(context: Arc<Context>) -> Self {
        let (limit, turns, block_time) = (PassLimit::new(), RowTurns::new(), Estimate(Duration::from_millis(10)));
        let (passes, stragglers, rows, nodes, quickest, gauges_from, starts, ahead) = Default::default();
        Self {
            context,
            passes,
            stragglers,
            rows,
            nodes,
            limit,
            turns,
            block_time,
            quickest,
            gauges_from,
            starts,
            ahead,
        }
    }

    /// Counts a transaction among those that wait, if it asks for a window, until [`Self::forget`]. After a change of the plan it
    /// may have been left behind already.
    pub fn receive(&mut self, it: &Transaction) {
        let Some(window) = &it.window else { return };
        self.count(it.origin.member, &window.rows, |crowd| {
            crowd.waiting += 1;
            crowd.left_behind += usize::from(window.is_left_behind);
        });
    }

    pub fn forget(&mut self, it: &Transaction) {
        let Some(window) = &it.window else { return };
        self.count(it.origin.member, &window.rows, |crowd| {
            crowd.waiting -= 1;
            crowd.left_behind -= usize::from(window.is_left_behind);
        });
    }

    /// Whether a request should go ahead of the mark of `partner`, which is `due_in` that long. If not yet, it is woken then.
    pub fn is_time_to_start(&mut self, now: Moment, window: &WindowWanted, partner: SiteId, due_in: Duration) -> bool {
        let lead = self.block_time.0.mul_f32(window.prelude * HEAD_START);
        if !lead.is_zero() && due_in > lead {
            let start = self.starts.entry(partner).or_insert(Moment::MAX);
            *start = (now + (due_in - lead)).min(*start);
        }
        !lead.is_zero() && due_in <= lead
    }

    pub fn distrust_stops_before(&mut self, tick: Tick) {
        self.gauges_from = tick;
    }

    pub fn wake_at(&self) -> Moment {
        self.starts.values().copied().min().unwrap_or(Moment::MAX)
    }

    /// Wakes the requests whose time has come, and returns the blocks whose marks have.
    pub fn open(&mut self, now: Moment, has_mark: impl Fn(SiteId) -> bool, waiting: &mut Waiting) -> Vec<Opened> {
        // One that was woken for a free place may have met another obstacle.
        for (&member, crowd) in &self.nodes {
            waiting.wake_some(Blocker::Pass(Room::AtNode(member)), self.limit.room(crowd.inside));
        }
        let due = self.starts.extract_if(.., |_, start| *start <= now);
        due.for_each(|(partner, _)| waiting.wake(Blocker::Mark(partner)));
        let opened = self.ahead.extract_if(.., |(_, partners, _)| partners.iter().all(|&site| has_mark(site)));
        let opened = opened.map(|(locker, _, prelude)| {
            let (pass, mut rows) = (self.passes.get_mut(&locker).expect("one that is ahead has a pass"), Vec::new());
            if let Stage::Whole(since) = &mut pass.stage {
                // The rest of the time it has only waited.
                (*since, rows) = ((now - prelude).max(*since), pass.rows.clone());
            }
            Opened { locker, member: pass.member, rows }
        });
        opened.collect()
    }

    /// For one that has been held back before: what it must wait for, if that is known without a run.
    pub fn known_wait(&mut self, now: Moment, it: &mut Transaction, opening: Opening) -> Option<Blocker> {
        let window = it.window.as_mut()?;
        if window.held_back_at? == opening.clock {
            return self.blocker(now, it, opening);
        }
        window.held_back_at = None;
        if !std::mem::replace(&mut window.is_left_behind, true) {
            self.count(it.origin.member, &window.rows, |crowd| crowd.left_behind += 1);
        }
        None
    }

    /// Whether it has waited too long for a row or a node that cannot keep up with its windows. One that is in line for such a row
    /// would fare no better without its lease.
    pub fn crowds_out(&self, now: Moment, it: &Transaction) -> bool {
        let is_crowded = |rows| self.crowds_for(rows).any(|crowd| crowd.left_behind >= CROWD_FOR_ROW);
        let is_at_crowded_node = || self.nodes[&it.origin.member].left_behind >= CROWD_AT_NODE;
        now.since(it.received) > WAIT_MAX
            && match &it.window {
                Some(window) => is_crowded(&window.rows) || window.is_left_behind && is_at_crowded_node(),
                None => it.joining().is_some_and(|(_, rows)| is_crowded(rows)),
            }
    }

    /// What a request must still wait for, whose window is open or about to be.
    pub fn blocker(&mut self, now: Moment, it: &mut Transaction, opening: Opening) -> Option<Blocker> {
        let (window, clock) = (it.window.as_mut()?, opening.clock);
        let is_first_look = it.began <= clock && window.held_back_at != Some(clock);
        let ahead_max = PASSES_FOR_ROW_MAX + if window.is_retry { PASSES_FOR_RETRIES } else { 0 };
        let is_full = |key: &&Bytes| {
            let prospect = self.turns.prospect(now, key, opening.opens_in);
            prospect.is_some_and(|it| it.ahead >= ahead_max || it.ends_in > opening.closes_in)
        };
        let has_rivals = self.has_pass_for(&window.rows);
        window.is_gauge &= !has_rivals;
        // At its first look no other window would give it longer, so a slow client and a far partner get their chance too.
        let lacking = if let Some(key) = window.rows.iter().find(is_full) {
            Room::AtRow(key.clone())
        } else if !has_rivals && !is_first_look && self.time_alone(window, opening) > opening.closes_in {
            Room::Time
        } else if self.limit.room(self.nodes[&it.origin.member].inside) == 0 {
            self.limit.note_kept_out();
            Room::AtNode(it.origin.member)
        } else {
            window.is_gauge &= is_first_look;
            return None;
        };
        window.held_back_at = Some(clock);
        Some(Blocker::Pass(lacking))
    }

    /// Whether any block has a pass for one of `rows`.
    pub fn has_pass_for(&self, rows: &[Bytes]) -> bool {
        self.crowds_for(rows).any(|crowd| crowd.inside > 0)
    }

    /// Whether any has one, or is waiting for one.
    pub fn is_after(&self, rows: &[Bytes]) -> bool {
        self.crowds_for(rows).next().is_some()
    }

    /// Whether `locker` has a pass, and another block is after one of its rows.
    pub fn has_rival(&self, locker: LockerId) -> bool {
        let pass = self.passes.get(&locker);
        pass.is_some_and(|pass| self.crowds_for(&pass.rows).any(|crowd| crowd.inside + crowd.waiting > 1))
    }

    pub fn give_pass(&mut self, now: Moment, member: u8, window: &WindowWanted, entry: Entry, waiting: &mut Waiting) {
        self.end_pass(window.locker, waiting);
        self.count(member, &window.rows, |crowd| crowd.inside += 1);
        self.turns.add(window.locker, &window.rows, now + entry.opening.opens_in);
        let pass = Pass {
            member,
            rows: window.rows.clone(),
            stage: if entry.has_rows { Stage::Whole(now) } else { Stage::Approaching },
            gauge: (window.is_gauge && entry.has_rows).then_some(entry.opening.clock),
        };
        if !entry.awaited.is_empty() {
            self.ahead.push((window.locker, entry.awaited, self.block_time.0.mul_f32(window.prelude)));
        }
        self.passes.insert(window.locker, pass);
    }

    pub fn has_pass(&self, locker: LockerId) -> bool {
        self.passes.contains_key(&locker)
    }

    pub fn has_passes(&self) -> bool {
        !self.passes.is_empty()
    }

    /// `locker` has come to the statement that shows its rows.
    pub fn note_rows_asked(&mut self, now: Moment, locker: LockerId) {
        self.passes.get(&locker).inspect(|pass| self.turns.note_asked(now, locker, &pass.rows));
    }

    /// If `locker` has a pass: until when it may keep the rows that it is given `now`. Its client has not asked for them, so
    /// others must not wait long for one that pauses.
    pub fn note_rows_given(&mut self, now: Moment, locker: LockerId) -> Option<Moment> {
        let pass = self.passes.get_mut(&locker)?;
        if matches!(pass.stage, Stage::Approaching) {
            pass.stage = Stage::AtRows(now);
            self.turns.note_given(now, locker, &pass.rows);
        }
        Some(now + self.context.tuning.leases.pass_lease_max)
    }

    /// The COMMIT of `locker` has come. Returns its stop and the time that it has queued for, if it shows how long a phase must be.
    pub fn note_commit(&mut self, now: Moment, locker: LockerId) -> Option<(Tick, Duration)> {
        if self.has_pass(locker) {
            self.limit.note_end_in_time();
        }
        match self.passes.get(&locker).map(|pass| pass.stage) {
            Some(Stage::Whole(since)) => self.block_time.note(now.since(since)),
            Some(Stage::AtRows(since)) => self.turns.note_turn(now.since(since)),
            _ => {}
        }
        match *self.passes.get(&locker).or_else(|| self.stragglers.get(&locker))? {
            Pass { gauge: Some(stop), stage: Stage::Whole(since), .. } if stop >= self.gauges_from => {
                self.quickest = self.quickest.min(now.since(since));
                Some((stop, now.since(since).saturating_sub(QUEUED_FROM.max(self.quickest * 3 / 2))))
            }
            _ => None,
        }
    }

    pub fn end_pass(&mut self, locker: LockerId, waiting: &mut Waiting) {
        if let Some(pass) = self.passes.remove(&locker).or_else(|| self.stragglers.remove(&locker)) {
            self.count(pass.member, &pass.rows, |crowd| crowd.inside -= 1);
            self.turns.remove(locker, &pass.rows);
            self.ahead.retain(|(other, ..)| *other != locker);
            pass.rows.into_iter().for_each(|key| waiting.wake(Blocker::Pass(Room::AtRow(key))));
            waiting.wake_first(Blocker::Pass(Room::AtNode(pass.member)));
        }
    }

    /// The clock has moved. Returns how many blocks have missed their window.
    pub fn close(&mut self, now: Moment, waiting: &mut Waiting) -> u64 {
        self.limit.close(self.passes.len() - self.ahead.len());
        for pass in std::mem::take(&mut self.stragglers).into_values() {
            self.count(pass.member, &[], |crowd| crowd.inside -= 1);
        }
        for (locker, mut pass) in std::mem::take(&mut self.passes) {
            match &mut pass.stage {
                // Its marks are late, which is no slowness of its own.
                Stage::Whole(since) if self.ahead.iter().any(|(other, ..)| *other == locker) => *since = now,
                // It says only that it takes longer than so far.
                Stage::Whole(since) if now.since(*since) > self.block_time.0 => self.block_time.note(now.since(*since)),
                _ => {}
            }
            for row in std::mem::take(&mut pass.rows) {
                change_crowd(&mut self.rows, &row, |crowd| crowd.inside -= 1);
            }
            self.stragglers.insert(locker, pass);
        }
        self.quickest = (self.quickest + self.quickest / 8 + Duration::from_millis(1)).min(self.block_time.0);
        self.turns.close(self.block_time.0);
        self.starts.clear();
        self.ahead.clear();
        waiting.wake_for_passes();
        self.stragglers.len() as u64
    }

    /// How long a block will take from now if it waits for no row.
    fn time_alone(&self, window: &WindowWanted, opening: Opening) -> Duration {
        self.block_time.0.max(opening.opens_in + self.block_time.0.mul_f32(1.0 - window.prelude))
    }

    fn crowds_for(&self, rows: &[Bytes]) -> impl Iterator<Item = &Crowd> {
        rows.iter().filter_map(|key| self.rows.get(key))
    }

    fn count(&mut self, member: u8, rows: &[Bytes], change: impl Fn(&mut Crowd)) {
        change_crowd(&mut self.nodes, &member, &change);
        rows.iter().for_each(|key| change_crowd(&mut self.rows, key, &change));
    }
}

fn change_crowd<Key: Ord + Clone>(crowds: &mut BTreeMap<Key, Crowd>, key: &Key, change: impl Fn(&mut Crowd)) {
    let crowd = crowds.entry(key.clone()).or_default();
    change(crowd);
    if *crowd == Crowd::default() {
        crowds.remove(key);
    }
}

impl Estimate {
    fn note(&mut self, time: Duration) {
        let step = self.0 / 64 + Duration::from_micros(1);
        self.0 = if time > self.0 { self.0 + 3 * step } else { self.0.saturating_sub(step) };
    }
}
