//! The queues behind `SELECT ... FOR UPDATE` and the retries of blocks: one for each row, first come first served, in this
//! leader's memory only.
//!
//! They only save retries. Safety comes from the replay at COMMIT, so a place may be lost at any time, and transactions
//! that did not ask for one never look here.
//!
//! A locker joins all its rows' queues at once, so lockers that ask once cannot deadlock. One that asks again may close a
//! circle. It then goes to the back of every queue, as it does when its place expires.
//!
//! A locker that read its rows a round trip before its COMMIT would nearly always lose to other sites. So it gets its place
//! only when it could commit, and a [lease](super::leases) with it. While it waits for a turn of the late clock, those
//! behind it may pass: they may need the opposite phase, and a row would otherwise serve about one locker in each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment};

use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::{LeaseTuning, LockerId, Queueing};

/// A locker that wants more rows queues for the first of them.
const ROWS_MAX: usize = 64;
/// Only this many at the front of a queue take part in its turns. Each runs again at every turn, and a long queue that did so
/// would keep the leader too busy to serve it.
const PASSING_MAX: usize = 12;
/// A longer circle of lockers that wait for each other ends when one of their places expires.
const CIRCLE_LENGTH_MAX: usize = 4;

pub(in crate::leader) struct RowQueues {
    context: Arc<Context>,
    /// None is empty.
    queues: BTreeMap<Bytes, VecDeque<LockerId>>,
    places: BTreeMap<LockerId, Place>,
}

struct Place {
    keys: Vec<Bytes>,
    /// A place does not expire before it has been granted. Until then its locker has a request waiting here, and that has
    /// a deadline of its own.
    expires: Moment,
    /// Whether those behind it may pass.
    has_stepped_aside: bool,
    /// Whether the leader has granted it, and to a retry. Neither holds if its node has found the rows free.
    has_had_turn: bool,
    is_retry: bool,
}

impl RowQueues {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, queues: BTreeMap::new(), places: BTreeMap::new() }
    }

    /// Takes note of a request as it arrives.
    pub fn receive(&mut self, now: Moment, transaction: &mut Transaction) {
        let LeaseTuning { queue_max, place_max, .. } = self.context.tuning.leases;
        let wait_max = self.context.tuning.timeouts.wait_max;
        match transaction.queueing {
            Some(Queueing::Join(..)) => {
                self.add_rows(transaction, &[]);
                // Its deadline so far counts from when it began, so the time that it spent with an earlier leader counts.
                let extra = if transaction.has_timeout { Duration::ZERO } else { queue_max.saturating_sub(wait_max) };
                transaction.deadline = (transaction.deadline + extra).min(now + queue_max);
            }
            Some(Queueing::Leave(locker)) if let Some(place) = self.places.get_mut(&locker) => {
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
        let is_first = self.enqueue(locker, &keys, waiting);
        self.places.get_mut(&locker).expect("it has just joined").expires = now + self.context.tuning.leases.place_max;
        // If the message was late, the locker may be waiting here for other rows by now.
        waiting.wake(Blocker::RowQueue(locker));
        is_first.then_some(keys)
    }

    /// If the transaction is a request to queue for rows, and others are ahead of it: what it must wait for.
    pub fn join(&mut self, now: Moment, it: &mut Transaction, waiting: &mut Waiting) -> Option<Blocker> {
        let (locker, keys) = it.joining()?;
        let mut is_first = self.enqueue(locker, keys, waiting);
        if !is_first && self.places[&locker].expires != Moment::MAX && self.waits_for(locker, locker, CIRCLE_LENGTH_MAX)
        {
            self.leave(locker, waiting);
            is_first = self.enqueue(locker, keys, waiting);
        }
        if !is_first {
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
        let Some(place) = self.places.get_mut(&locker).filter(|place| place.expires == Moment::MAX) else { return };
        place.has_stepped_aside = true;
        self.places[&locker].keys.iter().for_each(|key| self.wake_first(key, waiting));
    }

    /// The COMMIT of `locker` must wait for a turn. If it is a retry, it has outlasted its lease and will most likely lose
    /// again, so the queue does not wait with it. On a busy node that would leave a hot row idle most of the time.
    pub fn note_missed_lease(&mut self, locker: LockerId, waiting: &mut Waiting) {
        if self.places.get(&locker).is_some_and(|place| place.is_retry) {
            self.leave(locker, waiting);
        }
    }

    /// `locker` keeps its place for a while, ahead of any that it has passed. Returns false if it has lost it meanwhile.
    pub fn grant(&mut self, now: Moment, locker: LockerId, is_retry: bool) -> bool {
        let Some(place) = self.places.get_mut(&locker) else { return false };
        (place.has_had_turn, place.is_retry) = (true, is_retry);
        (place.expires, place.has_stepped_aside) = (now + self.context.tuning.leases.place_max, false);
        for key in &place.keys {
            let (queue, index) = find(&mut self.queues, locker, key);
            queue.make_contiguous()[..=index].rotate_right(1);
        }
        true
    }

    /// One that will be first for a row once `locker` has left.
    pub fn next_after(&self, locker: LockerId) -> Option<LockerId> {
        let queues = self.places.get(&locker)?.keys.iter().map(|key| &self.queues[key]);
        let mut others = queues.flat_map(|queue| queue.iter().take(PASSING_MAX).copied());
        others.find(|&other| other != locker && !self.places[&other].has_stepped_aside)
    }

    pub fn has_had_turn(&self, locker: LockerId) -> bool {
        self.places.get(&locker).is_some_and(|place| place.has_had_turn)
    }

    pub fn leave(&mut self, locker: LockerId, waiting: &mut Waiting) {
        let keys = self.places.get(&locker).map(|place| place.keys.clone());
        keys.iter().flatten().for_each(|key| self.step_out(locker, key, waiting));
        self.places.remove(&locker);
    }

    pub fn expire(&mut self, now: Moment, waiting: &mut Waiting) {
        let expired = self.places.iter().filter(|(_, place)| now >= place.expires).map(|(&locker, _)| locker);
        for locker in expired.collect::<Vec<_>>() {
            self.leave(locker, waiting);
            // If it is waiting for more rows, it must join again.
            waiting.wake(Blocker::RowQueue(locker));
        }
    }

    fn keep_queueable(&self, keys: &mut Vec<Bytes>) {
        let is_writable = |key: &Bytes| self.context.holding(Fragment::of(key)).is_some_and(|it| it.is_writable());
        keys.retain(|key| key.len() >= Fragment::BYTES && is_writable(key));
        keys.sort();
        keys.dedup();
        keys.truncate(ROWS_MAX);
    }

    /// Puts `locker` in the queues for `keys` and no others, and says whether it is first in them all.
    fn enqueue(&mut self, locker: LockerId, keys: &[Bytes], waiting: &mut Waiting) -> bool {
        let new = Place {
            keys: Vec::new(),
            expires: Moment::MAX,
            has_stepped_aside: false,
            has_had_turn: false,
            is_retry: false,
        };
        let place = self.places.entry(locker).or_insert(new);
        place.has_stepped_aside = false;
        if place.keys != keys {
            let before = std::mem::replace(&mut place.keys, keys.to_vec());
            before.iter().filter(|key| !keys.contains(key)).for_each(|key| self.step_out(locker, key, waiting));
            for key in keys.iter().filter(|key| !before.contains(key)) {
                self.queues.entry(key.clone()).or_default().push_back(locker);
            }
        }
        keys.iter().all(|key| self.first(key) == Some(locker))
    }

    /// The first in the queue for `key` that has not stepped aside.
    fn first(&self, key: &Bytes) -> Option<LockerId> {
        self.queues.get(key)?.iter().take(PASSING_MAX).copied().find(|locker| !self.places[locker].has_stepped_aside)
    }

    /// Whether `locker` is behind `other`, directly or through fewer than `steps` others.
    fn waits_for(&self, locker: LockerId, other: LockerId, steps: usize) -> bool {
        let mut ahead: Vec<_> = self.places[&locker].keys.iter().filter_map(|key| self.first(key)).collect();
        ahead.sort_unstable();
        ahead.dedup();
        ahead.retain(|&first| first != locker);
        ahead.into_iter().any(|first| first == other || steps > 1 && self.waits_for(first, other, steps - 1))
    }

    fn wake_first(&self, key: &Bytes, waiting: &mut Waiting) {
        self.first(key).into_iter().for_each(|locker| waiting.wake(Blocker::RowQueue(locker)));
    }

    fn step_out(&mut self, locker: LockerId, key: &Bytes, waiting: &mut Waiting) {
        let first_before = self.first(key);
        let (queue, index) = find(&mut self.queues, locker, key);
        queue.remove(index);
        if queue.is_empty() {
            self.queues.remove(key);
        } else if self.first(key) != first_before {
            self.wake_first(key, waiting);
        }
    }
}

/// The queue for `key`, and where `locker` is in it.
fn find<'a>(
    queues: &'a mut BTreeMap<Bytes, VecDeque<LockerId>>,
    locker: LockerId,
    key: &Bytes,
) -> (&'a mut VecDeque<LockerId>, usize) {
    let queue = queues.get_mut(key).expect("a locker is in the queue for each of its rows");
    let index = queue.iter().position(|&other| other == locker).expect("a locker is in the queue for each of its rows");
    (queue, index)
}
