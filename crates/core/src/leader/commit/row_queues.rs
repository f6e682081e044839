//! The queues behind `SELECT ... FOR UPDATE` and the retries of blocks: one for each row, first come first served, in this
//! leader's memory only.
//!
//! They only save retries. Safety comes from the replay at COMMIT and from [`super::ended_locks`], so a place may be lost at any
//! time, and transactions that did not ask for one never look here.
//!
//! A locker joins all its rows' queues at once, so lockers that ask once cannot deadlock. One that asks again may close a
//! circle, and so may one that moves up. One of the circle then goes to the back of every queue, as it does when its place expires.
//! That is one which has been shown no row yet, if there is any, so blocks that lock their rows in one order never lose them.
//!
//! A locker that read its rows a round trip before its COMMIT would nearly always lose to other sites. So it gets its place
//! only when it could commit, and a [lease](super::leases) with it. While it waits for a turn of the late clock, those
//! behind it may pass: they may need the opposite phase, and a row would otherwise serve about one locker in each.
//!
//! A row serves one locker at a time, so each should have it as briefly as can be. A retry says how it [uses](RowUses) its rows:
//!
//! - It does not queue for a row that it writes *blind*, as in `free = free - 1`. No change to that can change its answers.
//! - If a crowded row is first shown to its client by a later statement, that row is *deferred*. The retry gets a lease on all else,
//!   *approaches* the row beside a few others, and asks again when it has come to that statement.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment};

use super::lines::Lines;
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::{LeaseTuning, LockerId, Queueing, Request, RowUses};

/// A locker that wants more rows queues for the first of them.
const ROWS_MAX: usize = 64;
/// A longer circle of lockers that wait for each other ends when one of their places expires.
const CIRCLE_LENGTH_MAX: usize = 4;
/// Deferring a row costs one more request, which pays if this many others are in line for it.
const CROWDED_FROM: usize = 2;
/// Enough for one to be ready whenever the row comes free. More would only keep the clock standing while they wait.
const APPROACHING_MAX: usize = 4;

pub(in crate::leader) struct RowQueues {
    context: Arc<Context>,
    holders: Lines,
    /// For rows that are deferred. A locker keeps its place here until its COMMIT.
    approaches: Lines,
}

impl RowQueues {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, holders: Lines::new(1), approaches: Lines::new(APPROACHING_MAX) }
    }

    /// False for a request to join a line that is too long, unless its block has a place already.
    pub fn admits(&mut self, now: Moment, request: &Request, is_strained: bool) -> bool {
        let Some(Queueing::Join(locker, keys)) = &request.queueing else { return true };
        let is_blind = |key: &&Bytes| request.uses.as_ref().is_some_and(|uses| uses.blind.contains(key));
        let mut keys = keys.iter().take(ROWS_MAX).filter(|key| !is_blind(key));
        self.has_place(*locker)
            || keys
                .all(|key| self.holders.admits(now, key, is_strained) && self.approaches.admits(now, key, is_strained))
    }

    /// Takes note of a request as it arrives.
    pub fn receive(&mut self, now: Moment, transaction: &mut Transaction) {
        let LeaseTuning { queue_max, place_max, .. } = self.context.tuning.leases;
        let wait_max = self.context.tuning.timeouts.wait_max;
        transaction.window.iter_mut().for_each(|window| self.keep_queueable(&mut window.rows));
        match transaction.queueing {
            Some(Queueing::Join(..)) => {
                self.add_rows(transaction, &[]);
                // Its deadline so far counts from when it began, so the time that it spent with an earlier leader counts.
                let extra = if transaction.has_timeout { Duration::ZERO } else { queue_max.saturating_sub(wait_max) };
                transaction.deadline = (transaction.deadline + extra).min(now + queue_max);
            }
            Some(Queueing::Leave(locker)) if let Some(place) = self.holders.place_mut(locker) => {
                place.expires = now + place_max;
            }
            _ => {}
        }
    }

    /// Has a request to queue ask for `more` rows too, and drops those that have no queue here.
    pub fn add_rows(&self, transaction: &mut Transaction, more: &[Bytes]) {
        let Some(Queueing::Join(_, keys)) = &mut transaction.queueing else { return };
        keys.extend_from_slice(more);
        self.keep_queueable(keys);
    }

    /// Gives a place to a locker whose node has already given it these rows. Returns them if nobody is ahead of it.
    pub fn adopt(
        &mut self,
        now: Moment,
        locker: LockerId,
        mut keys: Vec<Bytes>,
        waiting: &mut Waiting,
    ) -> Option<Vec<Bytes>> {
        self.keep_queueable(&mut keys);
        let is_first = self.holders.enqueue(locker, &keys, false, waiting);
        self.holders.place_mut(locker).expect("it has just joined").expires = self.end_of_place(now);
        // If the message was late, the locker may be waiting here for other rows by now.
        waiting.wake(Blocker::RowQueue(locker));
        is_first.then_some(keys)
    }

    /// Gives `locker` a place `until` then, and says whether nobody is ahead of it. If not, it must leave.
    pub fn take_if_free(&mut self, locker: LockerId, keys: &[Bytes], until: Moment, waiting: &mut Waiting) -> bool {
        self.holders.enqueue(locker, keys, true, waiting) && self.holders.grant(locker, until, true)
    }

    /// If the transaction is a request to queue for rows, and others are ahead of it: what it must wait for.
    pub fn join(
        &mut self,
        now: Moment,
        it: &mut Transaction,
        has_pass: bool,
        waiting: &mut Waiting,
    ) -> Option<Blocker> {
        let (locker, keys) = it.joining()?;
        let keys: Vec<_> = keys.iter().filter(|key| !it.uses.blind.contains(key)).cloned().collect();
        if !self.has_place(locker) {
            it.deferred = self.worth_deferring(&keys, &it.uses);
        }
        let is_through = match it.deferred.is_empty() {
            true => self.enqueue(locker, &keys, has_pass, waiting),
            false => self.approaches.enqueue(locker, &it.deferred, false, waiting),
        };
        if !is_through {
            // The time in the queue is no sign that fences are starving it.
            it.arrived = Moment::MAX;
            return Some(Blocker::RowQueue(locker));
        }
        it.arrived = it.arrived.min(now);
        it.deadline = it.deadline.min(now + self.context.tuning.timeouts.wait_max);
        None
    }

    /// Lets others pass `locker` until it next tries to join, unless its client has been given rows already.
    pub fn step_aside(&mut self, locker: LockerId, waiting: &mut Waiting) {
        self.both().into_iter().for_each(|lines| lines.step_aside(locker, waiting));
    }

    /// Whether any of the rows that the transaction asks for has a locker approaching it, whose lease may be holding the clock.
    pub fn is_approached(&self, it: &Transaction) -> bool {
        it.joining().is_some_and(|(_, keys)| keys.iter().any(|key| self.approaches.length(key) > 0))
    }

    pub fn rows_of(&self, locker: LockerId) -> &[Bytes] {
        self.holders.place(locker).map_or(&[], |place| &place.keys)
    }

    /// The COMMIT of `locker` must wait for a turn. If it is a retry, it has outlasted its lease and will most likely lose
    /// again, so the queue does not wait with it. On a busy node that would leave a hot row idle most of the time.
    pub fn note_missed_lease(&mut self, locker: LockerId, waiting: &mut Waiting) {
        if self.both().into_iter().any(|lines| lines.place(locker).is_some_and(|place| place.is_retry)) {
            self.leave(locker, waiting);
        }
    }

    /// The block that `join` speaks for keeps its place for a while, or `until` then if it has a pass. Returns false if it has lost it meanwhile.
    pub fn grant(&mut self, now: Moment, locker: LockerId, join: &Transaction, until: Option<Moment>) -> bool {
        let (is_retry, until) = (join.is_retry || until.is_some(), until.unwrap_or(self.end_of_place(now)));
        let lines = if join.deferred.is_empty() { &mut self.holders } else { &mut self.approaches };
        lines.grant(locker, until, is_retry)
    }

    /// One that will be first for a row once `locker` has left.
    pub fn next_after(&self, locker: LockerId) -> Option<LockerId> {
        self.holders.next_after(locker)
    }

    /// Whether another wants a row that `locker` has, or is approaching.
    pub fn is_awaited(&self, locker: LockerId) -> bool {
        self.holders.next_after(locker).or_else(|| self.approaches.next_after(locker)).is_some()
    }

    pub fn has_had_rows(&self, locker: LockerId) -> bool {
        [&self.holders, &self.approaches].iter().any(|lines| lines.place(locker).is_some_and(|it| it.has_had_rows))
    }

    pub fn leave(&mut self, locker: LockerId, waiting: &mut Waiting) {
        self.both().into_iter().for_each(|lines| lines.leave(locker, waiting));
    }

    pub fn expire(&mut self, now: Moment, waiting: &mut Waiting) {
        self.both().into_iter().for_each(|lines| lines.expire(now, waiting));
    }

    fn length(&self, key: &Bytes) -> usize {
        self.holders.length(key) + self.approaches.length(key)
    }

    fn has_place(&self, locker: LockerId) -> bool {
        self.holders.place(locker).is_some() || self.approaches.place(locker).is_some()
    }

    fn both(&mut self) -> [&mut Lines; 2] {
        [&mut self.holders, &mut self.approaches]
    }

    fn end_of_place(&self, now: Moment) -> Moment {
        now + self.context.tuning.leases.place_max
    }

    /// The crowded ones among `keys`, if they can all be deferred.
    fn worth_deferring(&self, keys: &[Bytes], uses: &RowUses) -> Vec<Bytes> {
        let crowded = || keys.iter().filter(|key| self.length(key) >= CROWDED_FROM);
        if crowded().all(|key| uses.deferrable.contains(key)) { crowded().cloned().collect() } else { Vec::new() }
    }

    /// Says whether `locker` is first for all its rows.
    fn enqueue(&mut self, locker: LockerId, keys: &[Bytes], has_pass: bool, waiting: &mut Waiting) -> bool {
        // The clock is standing for one that has a pass, or has approached its rows.
        let is_hasty = has_pass || self.approaches.place(locker).is_some();
        while !self.holders.enqueue(locker, keys, is_hasty, waiting) {
            let Some(circle) = self.holders.chain_to(locker, locker, CIRCLE_LENGTH_MAX) else { return false };
            let has_no_rows = |&it: &LockerId| self.holders.place(it).is_some_and(|place| !place.is_given());
            let loser = circle.into_iter().find(has_no_rows).unwrap_or(locker);
            self.holders.leave(loser, waiting);
            if loser == locker {
                // In haste it would be ahead of the others in the circle again, and two such would take turns at losing.
                return self.holders.enqueue(locker, keys, false, waiting);
            }
            waiting.wake(Blocker::RowQueue(loser));
        }
        true
    }

    fn keep_queueable(&self, keys: &mut Vec<Bytes>) {
        let is_writable = |key: &Bytes| self.context.holding(Fragment::of(key)).is_some_and(|it| it.is_writable());
        let mut kept = BTreeSet::new();
        for key in keys.drain(..).filter(|key| key.len() >= Fragment::BYTES && is_writable(key)) {
            if kept.len() < ROWS_MAX {
                kept.insert(key);
            }
        }
        keys.extend(kept);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec};

    use super::*;
    use crate::context::testing::context_at;

    /// One has a row, and wants a second, for which it stands behind many that have stepped aside. Two with passes want both.
    #[test]
    fn two_hasty_lockers_do_not_take_turns_at_losing_a_circle() {
        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 1)].into(), ..PlacementSpec::default() });
        let (mut queues, waiting) = (RowQueues::new(context_at("A", placement)), &mut Waiting::default());
        let (rows, holder) = ([&b"first"[..], b"second"].map(Bytes::from_static), LockerId(100));
        assert!(queues.enqueue(holder, &rows[..1], false, waiting) && queues.holders.grant(holder, Moment(1), false));
        for other in (0..14).map(LockerId) {
            queues.enqueue(other, &rows[1..], false, waiting);
        }
        assert!(!queues.enqueue(holder, &rows, false, waiting));
        let hasty = [101, 102].map(LockerId);
        assert!(hasty.iter().all(|&locker| !queues.enqueue(locker, &rows, true, waiting)));
        (0..14).for_each(|other| queues.step_aside(LockerId(other), waiting));
        // Each runs as it comes to the front of the second line.
        assert!(hasty.iter().all(|&locker| !queues.enqueue(locker, &rows, true, waiting)));
        assert!(queues.holders.enqueue(holder, &rows, false, waiting), "one of them is in its way again");
    }
}
