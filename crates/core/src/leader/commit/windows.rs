//! Lets blocks that will read other sites' late rows exactly begin at a moment when they can also end.
//!
//! Such a block can commit only in a *window*: from when its partners' marks have reached the stop at which the late clock stands,
//! until the clock moves on. If it read first and waited at COMMIT, its rows would have changed by then. So it asks for a window
//! before it is shown anything. That request waits as its COMMIT would have, for its partners' word and for a turn, and then gets a *pass*:
//!
//! - The clock stays at its stop for the pass, and past the end of the phase while the block is at work, within [a bound](super::overrun).
//!   So a site with a crowded row runs late, finds its partners' marks there when it comes to its next stop, and keeps the row busy.
//! - The block has the rows that it expects to write, if nobody else is after them. Otherwise they are *deferred*: it joins their
//!   [lines](super::row_queues) at the statement that shows one, so that a row is kept only for the last few round trips.
//! - If its first statements need no window and it has no rival, it gets the pass *ahead* of the marks, and runs those while the marks are on their way.
//!   It then waits at its own node. The site's plain writers are kept off its rows only once the window is open.
//!
//! Only a few have passes at once, for each row and [at each node](super::pass_limit), and none gets one that would not end in time. The rest
//! have read nothing, so a window that closes wastes no work. If they keep finding no room, they are refused.
//!
//! This only delays and refuses. The replay at COMMIT and the three rules decide as for any other block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, SiteId, Tick};
use tidemark_wire::promises::Sites;

use super::overrun::Overrun;
use super::pass_limit::PassLimit;
use super::transaction::{Transaction, WindowWanted};
use super::waiting::{Blocker, Room, Waiting};
use crate::LockerId;
use crate::context::Context;

/// How long a block goes on missing turns for late marks, before the clock waits for it and it is let in however late. That is about two turns.
pub(in crate::leader) const PATIENCE: Duration = Duration::from_millis(600);
/// A row that so many are after needs all its time. Its blocks do not wait for room at their nodes, nor have it before they need it.
const HOT_FROM: usize = 8;
/// That is enough for one to be ready whenever the row comes free, although some find that they need not write it.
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
/// Any that a window has closed on is refused after this long. Its node would soon go on without a window, and its retries would make the clock stand.
const WAIT_MAX_IN_NO_CROWD: Duration = Duration::from_millis(1300);

pub(in crate::leader) struct Windows {
    context: Arc<Context>,
    passes: BTreeMap<LockerId, Pass>,
    /// The blocks that have missed the last window. They have no rows, but still use their nodes' threads.
    stragglers: BTreeMap<LockerId, Pass>,
    /// None of these is empty.
    rows: BTreeMap<Bytes, Crowd>,
    nodes: BTreeMap<u8, Crowd>,
    limit: PassLimit,
    pub overrun: Overrun,
    /// From the grant of a deferred row to its COMMIT.
    turn_time: Estimate,
    /// From a pass to its COMMIT, but for any wait in line. Only blocks that end in their windows count, so clients that pause keep nobody out.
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
    /// How long it would last if nobody were late.
    pub longest: Duration,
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
    /// When it was last given what it had waited for: the pass, its marks or its rows. Until its marks have come, when those are due.
    served_at: Moment,
    /// Its stop, if it had been waiting for that and for no row. Its COMMIT then shows how long a phase must be.
    gauge: Option<Tick>,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It has had its rows from the start, which was then.
    Whole(Moment),
    Approaching,
    /// It has taken so long to come to its deferred rows.
    InLine(Duration),
    /// The same, and it has been given them.
    AtRows(Duration),
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Crowd {
    waiting: usize,
    /// Those of them that a window has had no room for.
    left_behind: usize,
    inside: usize,
    /// Those of them whose marks have yet to come.
    ahead: usize,
}

/// Follows the upper quartile of some times. A few slow clients do not move it.
#[derive(Clone, Copy)]
struct Estimate(Duration);

impl Windows {
    pub fn new(context: Arc<Context>) -> Self {
        let [turn_time, block_time] = [4, 10].map(|millis| Estimate(Duration::from_millis(millis)));
        let (passes, stragglers, rows, nodes, quickest, gauges_from, starts, ahead) = Default::default();
        Self {
            overrun: Overrun::new(&context.tuning.leases),
            context,
            passes,
            stragglers,
            rows,
            nodes,
            limit: PassLimit::new(),
            turn_time,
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

    /// A block that went ahead would keep its row and its place from others, whose marks may come sooner. And it loses if its own come too late.
    pub fn may_go_ahead(&self, member: u8, window: &WindowWanted) -> bool {
        !window.is_retry && !self.has_crowd_of(2, &window.rows) && self.limit.room(self.nodes[&member].inside) > 0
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
            waiting.wake_some(Blocker::Pass(Room::AtNode(member)), self.limit.room(crowd.inside - crowd.ahead));
        }
        let due = self.starts.extract_if(.., |_, start| *start <= now);
        due.for_each(|(partner, _)| waiting.wake(Blocker::Mark(partner)));
        let opened = self.ahead.extract_if(.., |(_, partners, _)| partners.iter().all(|&site| has_mark(site)));
        let opened = opened.map(|(locker, _, prelude)| {
            let (pass, mut rows) = (self.passes.get_mut(&locker).expect("one that is ahead has a pass"), Vec::new());
            change_crowd(&mut self.nodes, &pass.member, |crowd| crowd.ahead -= 1);
            pass.served_at = now;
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
        if window.held_back_at.take() == window.kept_at_node {
            self.limit.note_kept_out();
        }
        if !std::mem::replace(&mut window.is_left_behind, true) {
            self.count(it.origin.member, &window.rows, |crowd| crowd.left_behind += 1);
        }
        None
    }

    /// Whether it has waited too long for a row or a node that cannot keep up with its windows. One that is in line for such a row
    /// would fare no better without its lease.
    pub fn crowds_out(&self, now: Moment, it: &Transaction) -> bool {
        let is_crowded = |rows| self.crowds_for(rows).any(|crowd| crowd.left_behind >= CROWD_FOR_ROW);
        let waited = now.since(it.received);
        let is_at_crowded_node = || self.nodes[&it.origin.member].left_behind >= CROWD_AT_NODE;
        waited > WAIT_MAX
            && match &it.window {
                Some(window) => {
                    is_crowded(&window.rows)
                        || window.is_left_behind
                            && (window.kept_at_node.is_some() && is_at_crowded_node() || waited > WAIT_MAX_IN_NO_CROWD)
                }
                None => it.joining().is_some_and(|(_, rows)| is_crowded(rows)),
            }
    }

    /// What a request must still wait for, whose window is open or about to be.
    pub fn blocker(&mut self, now: Moment, it: &mut Transaction, opening: Opening) -> Option<Blocker> {
        let (window, clock, node) = (it.window.as_mut()?, opening.clock, self.nodes.get(&it.origin.member)?);
        let is_first_look = it.began <= clock && window.held_back_at != Some(clock);
        let passes_max = PASSES_FOR_ROW_MAX + if window.is_retry { PASSES_FOR_RETRIES } else { 0 };
        let time_alone = self.time_alone(window, opening);
        let is_overdue = is_first_look && now.since(it.received) >= PATIENCE && !self.is_hot(&window.rows);
        let is_full = |key: &&Bytes| {
            let rivals = self.rows[*key].inside;
            let turns = self.turn_time.0.min(self.block_time.0) * (rivals as u32 + 1);
            rivals >= passes_max || rivals > 0 && !is_overdue && time_alone.max(turns) > opening.closes_in
        };
        window.is_gauge &= !self.has_pass_for(&window.rows);
        // A slow client and a far partner get their chance too, although no window is long enough for them.
        let has_best_chance = is_overdue || is_first_look && self.block_time.0 > opening.longest;
        let lacking = if let Some(key) = window.rows.iter().find(is_full) {
            Room::AtRow(key.clone())
        } else if time_alone > opening.closes_in && !has_best_chance {
            Room::Time
        } else if self.limit.room(node.inside - node.ahead) == 0 && !self.is_hot(&window.rows) {
            window.kept_at_node = Some(clock);
            Room::AtNode(it.origin.member)
        } else {
            window.is_gauge &= is_first_look;
            return None;
        };
        window.held_back_at = Some(clock);
        Some(Blocker::Pass(lacking))
    }

    pub fn is_hot(&self, rows: &[Bytes]) -> bool {
        self.has_crowd_of(HOT_FROM, rows)
    }

    /// If any block has a pass: until when one of them may still be at work. One that takes far longer than is usual has paused.
    pub fn at_work_until(&self) -> Option<Moment> {
        let longest = self.context.tuning.leases.pass_lease_max.min(3 * self.block_time.0);
        Some(self.passes.values().map(|pass| pass.served_at).max()? + longest)
    }

    /// Whether `locker` has a pass, and no other has one for its rows.
    pub fn is_first(&self, locker: LockerId) -> bool {
        self.passes.get(&locker).is_some_and(|pass| self.crowds_for(&pass.rows).all(|crowd| crowd.inside == 1))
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
        self.passes.get(&locker).is_some_and(|pass| self.has_crowd_of(2, &pass.rows))
    }

    pub fn give_pass(&mut self, now: Moment, member: u8, window: &WindowWanted, entry: Entry, waiting: &mut Waiting) {
        self.end_pass(window.locker, waiting);
        self.count(member, &window.rows, |crowd| crowd.inside += 1);
        let pass = Pass {
            member,
            rows: window.rows.clone(),
            stage: if entry.has_rows { Stage::Whole(now) } else { Stage::Approaching },
            served_at: now + entry.opening.opens_in,
            gauge: (window.is_gauge && entry.has_rows).then_some(entry.opening.clock),
        };
        if !entry.awaited.is_empty() {
            self.count(member, &[], |crowd| crowd.ahead += 1);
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
        if let Some(pass) = self.passes.get_mut(&locker).filter(|pass| matches!(pass.stage, Stage::Approaching)) {
            pass.stage = Stage::InLine(now.since(pass.served_at));
        }
    }

    /// If `locker` has a pass: until when it may keep the rows that it is given `now`. Its client has not asked for them, so
    /// others must not wait long for one that pauses.
    pub fn note_rows_given(&mut self, now: Moment, locker: LockerId) -> Option<Moment> {
        let pass = self.passes.get_mut(&locker)?;
        if let Stage::InLine(approach) = pass.stage {
            (pass.stage, pass.served_at) = (Stage::AtRows(approach), now);
        }
        Some(now + self.context.tuning.leases.pass_lease_max)
    }

    /// The COMMIT of `locker` has come. Returns its stop and the time that it has queued for, if it shows how long a phase must be.
    pub fn note_commit(&mut self, now: Moment, locker: LockerId) -> Option<(Tick, Duration)> {
        if self.has_pass(locker) {
            self.limit.note_end_in_time();
            self.overrun.note_end_in_time();
        }
        match self.passes.get(&locker).map(|pass| (pass.stage, now.since(pass.served_at))) {
            Some((Stage::Whole(since), _)) => self.block_time.note(now.since(since)),
            Some((Stage::AtRows(approach), turn)) => {
                self.turn_time.note(turn);
                self.block_time.note(approach + turn);
            }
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
            let ahead = self.ahead.extract_if(.., |(other, ..)| *other == locker).count();
            self.count(pass.member, &[], |crowd| crowd.ahead -= ahead);
            self.count(pass.member, &pass.rows, |crowd| crowd.inside -= 1);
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
            // Its marks are late, which is no slowness of its own.
            if let Stage::Whole(since) = &mut pass.stage
                && self.ahead.iter().any(|(other, ..)| *other == locker)
            {
                *since = now;
            }
            for row in std::mem::take(&mut pass.rows) {
                change_crowd(&mut self.rows, &row, |crowd| crowd.inside -= 1);
            }
            self.stragglers.insert(locker, pass);
        }
        self.quickest = (self.quickest + self.quickest / 8 + Duration::from_millis(1)).min(self.block_time.0);
        self.nodes.values_mut().for_each(|crowd| crowd.ahead = 0);
        self.overrun.close();
        self.starts.clear();
        self.ahead.clear();
        waiting.wake_for_passes();
        self.stragglers.len() as u64
    }

    /// How long a block will take from now if it waits for no row.
    fn time_alone(&self, window: &WindowWanted, opening: Opening) -> Duration {
        self.block_time.0.max(opening.opens_in + self.block_time.0.mul_f32(1.0 - window.prelude))
    }

    /// Whether at least so many have a pass for one of `rows`, or are waiting for one.
    fn has_crowd_of(&self, size: usize, rows: &[Bytes]) -> bool {
        self.crowds_for(rows).any(|crowd| crowd.inside + crowd.waiting >= size)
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
