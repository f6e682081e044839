//! Tells when the site has more work than it can do promptly, and which. Answers then say so, and the nodes hold such transactions
//! back before they begin (`front/src/door.rs`). That only delays and refuses, and bears on no rule.
//!
//! | the trouble | its sign | what is held back |
//! | --- | --- | --- |
//! | Work queues at this leader. | It has not got through all that it could run for a while. | Everything |
//! | Wide writes crowd out others, here or at a holder. | The same sign, at either. | Their kinds |
//! | Batches make tides or turns long, and so the next batches larger. | A crowd waits far longer than the links explain. | Their kinds |
//!
//! Each sign takes many transactions or rows. Holding back a few would not help, whatever has made them slow.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_wire::client::Strain;

use super::environment::Environment;
use super::transaction::Transaction;
use crate::context::Context;

/// Work is queueing if the leader has had some for this long, and this many transactions have come meanwhile.
const SPELL_MAX: Duration = Duration::from_millis(20);
const ARRIVALS_MIN: u32 = 32;
/// Writers are told once it has been queueing for this much longer than it has not.
const LASTING: Duration = Duration::from_millis(150);
const LATELY: Duration = Duration::from_secs(1);
/// A write of this many rows is wide. Holders are spared only while a leader writes so many such rows in about a second.
const WIDE_ROWS: usize = 64;
const FLOOD_ROWS: usize = 4000;
/// With fewer open transactions, no wait is the fault of their number.
const CROWD: usize = 96;
/// Longer rounds get more done, so a wait may take up this much of the time after which it would be refused anyway.
const WAIT_SHARE: f32 = 0.6;
/// They add up to this much to every round trip, which is no excuse.
const BUSY_LEADERS_DELAY: Duration = Duration::from_millis(80);

pub(in crate::leader) struct Gauge {
    drained_at: Moment,
    /// Since then.
    arrivals: u32,
    /// Whether the leader has been letting work gather for its next [cycle](crate::node::resting) since then. That is no queue.
    is_resting: bool,
    /// The length of the last such spells, less the time between them, and when the last ended.
    queueing: (Duration, Moment),
    /// Halved twice a second.
    wide_rows: (usize, Moment),
    /// How long a transaction may wait for other sites over sound links.
    wait: Duration,
    /// What the slowest link adds to that, and when to look again.
    link_excess: (Duration, Moment),
}

impl Gauge {
    pub fn new(context: &Context) -> Self {
        Self::with_wait(context.tuning.timeouts.wait_max.mul_f32(WAIT_SHARE))
    }

    fn with_wait(wait: Duration) -> Self {
        Self {
            drained_at: Moment(0),
            arrivals: 0,
            is_resting: false,
            queueing: (Duration::ZERO, Moment(0)),
            wide_rows: (0, Moment(0)),
            wait,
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

    /// Next to nothing is left that could run.
    pub fn note_drained(&mut self, now: Moment) {
        if self.is_queueing(now) {
            self.queueing = (self.queueing_lately(self.drained_at) + now.since(self.drained_at), now);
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

    /// Whether work has been queueing for most of the last while.
    pub fn has_been_queueing(&self, now: Moment) -> bool {
        match self.is_queueing(now) {
            true => self.queueing_lately(self.drained_at) + now.since(self.drained_at) >= LASTING,
            false => self.queueing_lately(now) >= LASTING,
        }
    }

    pub fn has_lately_queued(&self, now: Moment) -> bool {
        self.is_queueing(now) || !self.queueing.0.is_zero() && now.since(self.queueing.1) < LATELY
    }

    fn queueing_lately(&self, now: Moment) -> Duration {
        self.queueing.0.min(2 * LASTING).saturating_sub(now.since(self.queueing.1))
    }

    fn is_queueing(&self, now: Moment) -> bool {
        !self.is_resting && self.arrivals >= ARRIVALS_MIN && now.since(self.drained_at) >= SPELL_MAX
    }

    /// For the answer of one of `open` transactions, which has written so many `rows`.
    pub fn read(&mut self, env: &Environment, it: &Transaction, rows: usize, open: usize) -> Option<Strain> {
        let (of_site, is_wide) = (self.is_queueing(env.now), rows >= WIDE_ROWS);
        let is_flood = self.count_wide(env.now, if is_wide { rows } else { 0 }) >= FLOOD_ROWS;
        let of_wide = is_flood && env.contacts.has_strained_holder(env.now);
        let of_kind = open >= CROWD && self.has_waited_too_long(env, it);
        Some(Strain { of_site, of_kind, of_wide, is_wide }).filter(|strain| *strain != Strain::default())
    }

    fn count_wide(&mut self, now: Moment, rows: usize) -> usize {
        let (count, halved_at) = &mut self.wide_rows;
        let halvings = now.since(*halved_at).as_millis() / 500;
        if halvings > 0 {
            (*count, *halved_at) = (*count >> halvings.min(31), now);
        }
        *count += rows.min(FLOOD_ROWS);
        *count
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether its writers have been told at any time, if `arrivals` keep it busy for `busy` ms in each 200.
    fn tells_writers(arrivals: u32, busy: u64) -> bool {
        let mut gauge = Gauge::with_wait(Duration::MAX);
        (0..20).map(|round| Moment(round * 200_000)).any(|start| {
            gauge.note_drained(start);
            (0..arrivals).for_each(|_| gauge.note_arrival(start));
            let end = start + Duration::from_millis(busy);
            assert_eq!(gauge.is_queueing(end), arrivals >= ARRIVALS_MIN && busy >= 20);
            gauge.note_drained(end);
            gauge.has_been_queueing(end)
        })
    }

    #[test]
    fn a_clump_after_a_stall_is_a_queue_only_if_it_takes_long() {
        let (mut gauge, woke_at) = (Gauge::with_wait(Duration::MAX), Moment(100_000));
        gauge.note_drained(Moment(0));
        (0..200).for_each(|_| gauge.note_arrival(woke_at));
        assert!(!gauge.is_queueing(woke_at + SPELL_MAX / 2) && gauge.is_queueing(woke_at + SPELL_MAX));
    }

    #[test]
    fn neither_the_batches_of_tides_nor_a_few_slow_transactions_hold_back_other_sites() {
        assert!(tells_writers(500, 130));
        assert!(!tells_writers(500, 90) && !tells_writers(500, 10) && !tells_writers(10, 190));
    }
}
