//! Tells when the site has more work than it can do promptly, and which. Answers then say so, and the nodes hold such transactions
//! back before they begin (`session/src/door.rs`). That only delays and refuses, and bears on no rule.
//!
//! | the trouble | its sign | what is held back |
//! | --- | --- | --- |
//! | This leader has no time to spare. | It has not once got through all that it could run for a while. | The kinds that bring it the most work |
//! | Wide writes crowd out others at a holder. | The same sign there, while they are a fifth of its work. | The kinds that write the most such rows |
//! | Batches make tides or turns long, and so the next batches larger. | A crowd waits far longer than the links explain. | Their kinds |
//!
//! Each sign takes many transactions or rows. Holding back a few would not help, whatever has made them slow.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_wire::client::Strain;
use tidemark_wire::stream::Item;

use super::environment::Environment;
use super::transaction::Transaction;
use crate::context::Context;

/// The leader is saturated if it has had work for this long with no break, and this many transactions have come meanwhile. A shorter spell
/// may be the clump that follows a stall, and a limit that ended those would leave it idle for much of the time.
const SPELL_MAX: Duration = Duration::from_millis(100);
const ARRIVALS_MIN: u32 = 32;
/// Those that have waited for other sites run in batches, so each meets a queue however light the load is.
const BATCH_MAX: Duration = Duration::from_millis(300);
/// Writers are told for this long afterwards, since the site's own doors soon end each spell...
const TOLD_FOR: Duration = Duration::from_millis(400);
/// ...unless its own transactions are this many times the work of their wide writes.
const OWN_WORK_TIMES: u64 = 4;
/// Beside the units that its run has spent, what a transaction costs, and each row that it writes.
const TRANSACTION_UNITS: u64 = 300;
const ROW_UNITS: u64 = 60;
const LATELY: Duration = Duration::from_secs(1);
/// A write of this many rows is wide. Holders are spared only while a leader writes so many such rows in about a second.
const WIDE_ROWS: u64 = 64;
const FLOOD_ROWS: u64 = 2000;
/// With fewer open transactions, no wait is the fault of their number.
const CROWD: usize = 96;
/// Longer rounds get more done, so a wait may take up this much of the time after which it would be refused anyway.
const WAIT_SHARE: f32 = 0.85;
/// They add up to this much to every round trip, which is no excuse.
const BUSY_LEADERS_DELAY: Duration = Duration::from_millis(80);

pub(in crate::leader) struct Gauge {
    drained_at: Moment,
    /// Since then.
    arrivals: u32,
    queued_work: Duration,
    /// Whether the leader has been letting work gather for its next [cycle](crate::node::resting) since then. That is no queue.
    is_resting: bool,
    /// When the last spell ended that was too long.
    saturated_at: Option<Moment>,
    wide_rows: RecentSum,
    /// In units: of its own transactions, and of other sites' wide writes.
    own_work: RecentSum,
    copied_work: RecentSum,
    run_units_max: u64,
    /// How long a transaction may wait for other sites over sound links.
    wait: Duration,
    /// What the slowest link adds to that, and when to look again.
    link_excess: (Duration, Moment),
}

/// Halved twice a second.
#[derive(Default)]
struct RecentSum(u64, Moment);

impl RecentSum {
    fn add(&mut self, now: Moment, count: u64) -> u64 {
        let halvings = now.since(self.1).as_micros() as u64 / 500_000;
        if halvings > 0 {
            *self = Self(self.0 >> halvings.min(63), now);
        }
        self.0 += count;
        self.0
    }

    /// At a steady rate, a halving leaves what comes in half a second.
    fn per_second(&mut self, now: Moment) -> u64 {
        self.add(now, 0) * 1000 / (500 + now.since(self.1).as_millis() as u64)
    }
}

impl Gauge {
    pub fn new(context: &Context) -> Self {
        Self {
            drained_at: Moment(0),
            arrivals: 0,
            queued_work: Duration::ZERO,
            is_resting: false,
            saturated_at: None,
            wide_rows: RecentSum::default(),
            own_work: RecentSum::default(),
            copied_work: RecentSum::default(),
            run_units_max: context.tuning.limits.serial_units_max,
            wait: context.tuning.timeouts.wait_max.mul_f32(WAIT_SHARE),
            link_excess: (Duration::ZERO, Moment(0)),
        }
    }

    /// A spell begins with its first arrival. A leader that was stalled while it had nothing to do finds a clump, which is no queue.
    pub fn note_arrival(&mut self, now: Moment) {
        if self.arrivals == 0 {
            self.drained_at = now;
        }
        self.arrivals = self.arrivals.saturating_add(1);
    }

    /// What is waiting to run should take this long.
    pub fn note_queue(&mut self, work: Duration) {
        self.queued_work = work;
    }

    /// Next to nothing is left that could run.
    pub fn note_drained(&mut self, now: Moment) {
        if self.spell(now) >= SPELL_MAX {
            self.saturated_at = Some(now);
        }
        (self.drained_at, self.arrivals) = (now, 0);
    }

    /// It has drained, and leaves what comes now to its next cycle.
    pub fn note_rest(&mut self) {
        self.is_resting = true;
    }

    pub fn note_poll(&mut self, now: Moment) {
        if std::mem::take(&mut self.is_resting) {
            self.drained_at = now;
        }
    }

    pub fn note_copies(&mut self, now: Moment, items: &[Item]) {
        let rows = items.iter().map(|item| match item {
            Item::Update(update) if update.manifest.is_some() => FLOOD_ROWS,
            Item::Update(update) => update.writes.len() as u64,
            _ => 0,
        });
        self.copied_work.add(now, ROW_UNITS * rows.filter(|&rows| rows >= WIDE_ROWS).sum::<u64>());
    }

    /// Whether its writers should hold their wide writes back.
    pub fn is_crowded_by_copies(&mut self, now: Moment) -> bool {
        self.was_saturated_within(TOLD_FOR, now)
            && self.copied_work.add(now, 0) * OWN_WORK_TIMES > self.own_work.add(now, 0)
    }

    pub fn has_lately_queued(&self, now: Moment) -> bool {
        self.was_saturated_within(LATELY, now)
    }

    fn was_saturated_within(&self, span: Duration, now: Moment) -> bool {
        self.spell(now) >= SPELL_MAX || self.saturated_at.is_some_and(|at| now.since(at) < span)
    }

    /// How long work has been queueing.
    fn spell(&self, now: Moment) -> Duration {
        if self.is_resting || self.arrivals < ARRIVALS_MIN { Duration::ZERO } else { now.since(self.drained_at) }
    }

    /// For the answer of one of `open` transactions, which has written so many `rows` and `spent` so many units.
    pub fn read(
        &mut self,
        env: &Environment,
        it: &Transaction,
        (rows, spent): (usize, u64),
        open: usize,
    ) -> Option<Strain> {
        // Half of the queue is sure to prolong the spell, and the doors must close before more is let in.
        let foreseen = if self.arrivals < ARRIVALS_MIN { Duration::ZERO } else { self.queued_work / 2 };
        let of_site = self.spell(env.now) + foreseen >= if it.waited_for.is_empty() { SPELL_MAX } else { BATCH_MAX };
        let rows = (rows as u64).min(FLOOD_ROWS);
        // A longer run is another thread's work.
        let (is_wide, work) = (rows >= WIDE_ROWS, TRANSACTION_UNITS + spent.min(self.run_units_max) + ROW_UNITS * rows);
        self.own_work.add(env.now, work);
        let is_flood = self.wide_rows.add(env.now, if is_wide { rows } else { 0 }) >= FLOOD_ROWS;
        let of_wide = is_flood && env.contacts.has_strained_holder(env.now);
        let of_kind = open >= CROWD && self.has_waited_too_long(env, it);
        (of_site || of_wide || of_kind).then(|| Strain {
            of_site,
            of_kind,
            of_wide,
            is_wide,
            work: work.try_into().ok(),
            work_per_node: Some(self.work_per_node(env)),
        })
    }

    fn work_per_node(&mut self, env: &Environment) -> u64 {
        let nodes = env.view.context.placement().nodes(env.view.site()).count().max(1);
        (self.own_work.per_second(env.now) + self.copied_work.per_second(env.now)) / nodes as u64
    }

    /// A wait in a row's line or for a window does not count. Those have limits of their own, and a hot row or a late partner must not
    /// hold back the blocks that have nothing to do with it.
    fn has_waited_too_long(&mut self, env: &Environment, it: &Transaction) -> bool {
        let overdue = env.now.since(it.arrived).checked_sub(self.wait).filter(|_| it.window.is_none());
        let Some(overdue) = overdue else { return false };
        if env.now >= self.link_excess.1 {
            self.link_excess = (env.contacts.worst_link_delay(env.now), env.now + Duration::from_millis(100));
        }
        overdue >= 3 * self.link_excess.0.saturating_sub(BUSY_LEADERS_DELAY)
    }
}
