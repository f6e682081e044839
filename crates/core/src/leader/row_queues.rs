//! The queues behind `SELECT ... FOR UPDATE`: one for each row, first come first served, in this leader's memory only.
//!
//! They only save retries. Safety comes from the replay at COMMIT, so a place may be lost at any time, and transactions
//! that did not ask for one never look here.
//!
//! A locker joins all its rows' queues at once, so lockers that ask once cannot deadlock. Those that ask again can, until
//! the first of their places expires; its locker then goes to the back of every queue.
//!
//! A place cannot keep other sites from writing a group's row, and a locker that read the row a round trip before its
//! COMMIT would nearly always lose to them. So it gets its place only when it could write: the fences are there, and the
//! copy is complete. For a moment it then has a *lease*. It keeps those fences, which hold off the sites above; and
//! the clock does not pass the start of a fence from below. The site's other transactions go on meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Keys, Lane, Moment, Position, Tick};

use super::fences::Claim;
use super::transaction::Transaction;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::rules::Read;
use crate::run::Reads;
use crate::site::Frontier;
use crate::{LockerId, Queueing, Tuning};

/// A locker that selects more rows queues for the first of them.
const ROWS_MAX: usize = 64;

pub(super) struct RowQueues {
    context: Arc<Context>,
    /// None is empty.
    queues: BTreeMap<Bytes, VecDeque<LockerId>>,
    places: BTreeMap<LockerId, Place>,
    leases: BTreeMap<LockerId, Lease>,
    /// The last tick at which the clock was held for a lease, and since when.
    held: Option<(Tick, Moment)>,
}

struct Place {
    keys: Vec<Bytes>,
    /// A place does not expire before it has been first for its rows. Until then its locker has a request waiting here,
    /// and that has a deadline of its own.
    expires: Moment,
}

struct Lease {
    claim: Claim,
    rows: Reads,
    until: Moment,
}

impl RowQueues {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, queues: BTreeMap::new(), places: BTreeMap::new(), leases: BTreeMap::new(), held: None }
    }

    /// Takes note of a request as it arrives. A COMMIT takes over its locker's fences. A locker that goes back to a queue
    /// must hold none while it waits there, so they are returned to be lifted.
    pub fn receive(&mut self, now: Moment, transaction: &mut Transaction) -> Option<Claim> {
        let queueing = transaction.queueing.as_mut()?;
        let (Queueing::Join(locker, _) | Queueing::Leave(locker)) = *queueing;
        if let Queueing::Join(_, keys) = queueing {
            let is_writable = |key: &Bytes| self.context.holding(Fragment::of(key)).is_some_and(|it| it.is_writable());
            keys.retain(|key| key.len() >= Fragment::BYTES && is_writable(key));
            keys.sort();
            keys.dedup();
            keys.truncate(ROWS_MAX);
        } else if let Some(place) = self.places.get_mut(&locker) {
            place.expires = now + self.context.tuning.place_max;
        }
        let claim = self.leases.remove(&locker).map(|lease| lease.claim).unwrap_or_default();
        if transaction.joining().is_none() {
            transaction.claim = claim;
            return None;
        }
        let Tuning { queue_max, wait_max, .. } = self.context.tuning;
        // Its deadline so far counts from when it began, so the time that it spent with an earlier leader counts.
        let extra = if transaction.has_timeout { Duration::ZERO } else { queue_max.saturating_sub(wait_max) };
        transaction.deadline = (transaction.deadline + extra).min(now + queue_max);
        Some(claim)
    }

    /// If the transaction is a request to queue for rows: what keeps it from having its place now, other sites aside.
    pub fn join(&mut self, now: Moment, clock: Tick, it: &mut Transaction, waiting: &mut Waiting) -> Option<Blocker> {
        let (locker, keys) = it.joining()?;
        if !self.enqueue(locker, keys, waiting) {
            // The time in the queue is no sign that fences are starving it.
            it.arrived = Moment::MAX;
            return Some(Blocker::RowQueue(locker));
        }
        it.arrived = it.arrived.min(now);
        it.deadline = it.deadline.min(now + self.context.tuning.wait_max);
        self.is_too_late(now, clock).then(|| Blocker::Clock(clock.next()))
    }

    /// Puts `locker` in the queues for `keys` and no others, and says whether it is first in them all.
    fn enqueue(&mut self, locker: LockerId, keys: &[Bytes], waiting: &mut Waiting) -> bool {
        let place = self.places.entry(locker).or_insert(Place { keys: Vec::new(), expires: Moment::MAX });
        if place.keys != keys {
            let before = std::mem::replace(&mut place.keys, keys.to_vec());
            before.iter().filter(|key| !keys.contains(key)).for_each(|key| self.step_out(locker, key, waiting));
            for key in keys.iter().filter(|key| !before.contains(key)) {
                self.queues.entry(key.clone()).or_default().push_back(locker);
            }
        }
        keys.iter().all(|key| self.queues[key][0] == locker)
    }

    /// Whether a lease that began now would be cut short, because the clock has been held for long already.
    fn is_too_late(&self, now: Moment, clock: Tick) -> bool {
        self.held.is_some_and(|(tick, since)| tick == clock && now.since(since) > self.context.tuning.lease_max / 2)
    }

    /// If the transaction, which has just run, is a request to queue for rows: its locker keeps its place, and takes over
    /// its fences. Returns whether it is one.
    pub fn grant(&mut self, now: Moment, transaction: &mut Transaction) -> bool {
        let Some((locker, _)) = transaction.joining() else { return false };
        transaction.queueing = None;
        let Some(place) = self.places.get_mut(&locker) else { return true };
        let claim = std::mem::take(&mut transaction.claim);
        place.expires = now + self.context.tuning.place_max;
        let mut rows = Reads::default();
        place.keys.iter().for_each(|key| rows.push(Read::whole(Keys::One(key))));
        let lease = Lease { claim, rows, until: now + self.context.tuning.lease_max };
        // The claim of an earlier lease is lifted when the transaction ends.
        transaction.claim = self.leases.insert(locker, lease).map(|earlier| earlier.claim).unwrap_or_default();
        true
    }

    pub fn leave(&mut self, locker: LockerId, waiting: &mut Waiting) {
        for key in self.places.remove(&locker).into_iter().flat_map(|place| place.keys) {
            self.step_out(locker, &key, waiting);
        }
    }

    pub fn expire(&mut self, now: Moment, waiting: &mut Waiting) {
        let expired = self.places.iter().filter(|(_, place)| now >= place.expires).map(|(&locker, _)| locker);
        for locker in expired.collect::<Vec<_>>() {
            self.leave(locker, waiting);
            // If it is waiting for more rows, it must join again.
            waiting.wake(Blocker::RowQueue(locker));
        }
    }

    /// Ends the leases that last no longer than `now`, and returns their fences.
    pub fn end_leases(&mut self, now: Moment) -> Vec<Claim> {
        self.leases.extract_if(.., |_, lease| now >= lease.until).map(|(_, lease)| lease.claim).collect()
    }

    /// Whether moving the clock to `step` would cost a locker with a lease its chance. Standing fences are postponed when
    /// the clock leaves a tide.
    pub fn holds_clock(&mut self, now: Moment, frontier: &Frontier, step: Tick, is_at_tide: bool) -> bool {
        let at = Position::start_of(step, self.context.rank());
        let would_lose = |lease: &Lease| {
            is_at_tide && lease.claim.is_sharing()
                || lease
                    .rows
                    .limit(&self.context, frontier, at)
                    .is_some_and(|limit| limit.fence.is_some() && limit.lane == Lane::Early)
        };
        if !self.leases.values().any(would_lose) {
            return false;
        }
        self.held.take_if(|(tick, _)| *tick != frontier.clock(Lane::Early));
        now.since(self.held.get_or_insert((frontier.clock(Lane::Early), now)).1) < self.context.tuning.lease_max
    }

    /// When a lease, or a hold on the clock, next ends.
    pub fn wake_at(&self, now: Moment) -> Moment {
        let held_until = self.held.map(|(_, since)| since + self.context.tuning.lease_max).filter(|&until| until > now);
        self.leases.values().map(|lease| lease.until).chain(held_until).min().unwrap_or(Moment::MAX)
    }

    fn step_out(&mut self, locker: LockerId, key: &Bytes, waiting: &mut Waiting) {
        let queue = self.queues.get_mut(key).expect("a locker is in the queue for each of its rows");
        let index = queue.iter().position(|&other| other == locker).expect("likewise");
        queue.remove(index);
        match queue.front() {
            None => drop(self.queues.remove(key)),
            Some(&next) if index == 0 => waiting.wake(Blocker::RowQueue(next)),
            Some(_) => {}
        }
    }
}
