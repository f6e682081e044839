//! The queues behind `SELECT ... FOR UPDATE`: one for each row, first come first served, in this leader's memory only.
//!
//! They only save retries. Safety comes from the replay at COMMIT, so a place may be lost at any time, and transactions
//! that did not ask for one never look here.
//!
//! A party joins all its rows' queues at once, so parties that ask once cannot deadlock. Those that ask again can, until
//! the first of their places expires; its party then goes to the back of every queue.
//!
//! A place cannot keep other sites from writing a group's row, and a party that read the row a round trip before its
//! COMMIT would nearly always lose to them. So it gets its place only when it could write: the fences are there, and the
//! copy is complete. For a moment it then has a *shelter*. It keeps those fences, which hold off the sites above; and
//! the clock does not pass the start of a fence from below. The site's other transactions go on meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, Position, Tick};

use super::fences::Claim;
use super::waiting::{Blocker, Waiting};
use crate::context::Context;
use crate::run::{Keys, Reads};
use crate::site::Frontier;
use crate::{Party, Queueing};

/// A party that selects more rows queues for the first of them.
const ROWS_MAX: usize = 64;

pub(super) struct Places {
    context: Arc<Context>,
    /// None is empty.
    queues: BTreeMap<Bytes, VecDeque<Party>>,
    places: BTreeMap<Party, Place>,
    shelters: BTreeMap<Party, Shelter>,
    /// The last tick at which the clock was held for a shelter, and since when.
    held: Option<(Tick, Moment)>,
}

struct Place {
    keys: Vec<Bytes>,
    /// Never, until it has been first for its rows. So long, it has a request here, which has a deadline.
    expires: Moment,
}

struct Shelter {
    claim: Claim,
    rows: Reads,
    until: Moment,
}

impl Places {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, queues: BTreeMap::new(), places: BTreeMap::new(), shelters: BTreeMap::new(), held: None }
    }

    /// Takes note of a request as it arrives, and returns the fences that its party had.
    pub fn receive(&mut self, now: Moment, queueing: &mut Queueing) -> Claim {
        let (Queueing::Join(party, _) | Queueing::Leave(party)) = *queueing;
        if let Queueing::Join(_, keys) = queueing {
            let is_writable = |key: &Bytes| self.context.holding(Fragment::of(key)).is_some_and(|it| it.is_writable());
            keys.retain(|key| key.len() >= Fragment::BYTES && is_writable(key));
            keys.sort();
            keys.dedup();
            keys.truncate(ROWS_MAX);
        } else if let Some(place) = self.places.get_mut(&party) {
            place.expires = now + self.context.tuning.place_max;
        }
        self.shelters.remove(&party).map(|shelter| shelter.claim).unwrap_or_default()
    }

    /// Puts `party` in the queues for `keys` and no others, and says whether it is first in them all.
    pub fn join(&mut self, party: Party, keys: &[Bytes], waiting: &mut Waiting) -> bool {
        let place = self.places.entry(party).or_insert(Place { keys: Vec::new(), expires: Moment::MAX });
        if place.keys != keys {
            let before = std::mem::replace(&mut place.keys, keys.to_vec());
            before.iter().filter(|key| !keys.contains(key)).for_each(|key| self.step_out(party, key, waiting));
            for key in keys.iter().filter(|key| !before.contains(key)) {
                self.queues.entry(key.clone()).or_default().push_back(party);
            }
        }
        keys.iter().all(|key| self.queues[key][0] == party)
    }

    /// Whether a shelter that began now would be cut short, because the clock has been held for long already.
    pub fn is_too_late(&self, now: Moment, clock: Tick) -> bool {
        self.held.is_some_and(|(tick, since)| tick == clock && now.since(since) > self.context.tuning.shelter_max / 2)
    }

    /// The party that is first for its rows could write them now, under `claim`. Returns a claim that it no longer needs.
    pub fn grant(&mut self, now: Moment, party: Party, claim: Claim) -> Claim {
        let Some(place) = self.places.get_mut(&party) else { return claim };
        place.expires = now + self.context.tuning.place_max;
        let mut rows = Reads::default();
        place.keys.iter().for_each(|key| rows.push(Keys::One(key)));
        let shelter = Shelter { claim, rows, until: now + self.context.tuning.shelter_max };
        self.shelters.insert(party, shelter).map(|earlier| earlier.claim).unwrap_or_default()
    }

    pub fn leave(&mut self, party: Party, waiting: &mut Waiting) {
        for key in self.places.remove(&party).into_iter().flat_map(|place| place.keys) {
            self.step_out(party, &key, waiting);
        }
    }

    pub fn expire(&mut self, now: Moment, waiting: &mut Waiting) {
        let expired = self.places.iter().filter(|(_, place)| now >= place.expires).map(|(&party, _)| party);
        for party in expired.collect::<Vec<_>>() {
            self.leave(party, waiting);
            // If it is waiting for more rows, it must join again.
            waiting.wake(Blocker::Place(party));
        }
    }

    /// Ends the shelters that last no longer than `now`, and returns their fences.
    pub fn end_shelters(&mut self, now: Moment) -> Vec<Claim> {
        self.shelters.extract_if(.., |_, shelter| now >= shelter.until).map(|(_, shelter)| shelter.claim).collect()
    }

    /// Whether moving the clock to `step` would cost a sheltered party its chance. Standing fences are postponed when
    /// the clock leaves a tide.
    pub fn holds_clock(&mut self, now: Moment, frontier: &Frontier, step: Tick, is_at_tide: bool) -> bool {
        let at = Position::start_of(step, self.context.site);
        let would_lose = |shelter: &Shelter| {
            is_at_tide && shelter.claim.is_sharing()
                || shelter.rows.limit(&self.context, frontier, at).is_some_and(|limit| limit.fence.is_some())
        };
        if !self.shelters.values().any(would_lose) {
            return false;
        }
        self.held.take_if(|(tick, _)| *tick != frontier.clock());
        now.since(self.held.get_or_insert((frontier.clock(), now)).1) < self.context.tuning.shelter_max
    }

    /// When a shelter, or a hold on the clock, next ends.
    pub fn wake_at(&self, now: Moment) -> Moment {
        let held_until =
            self.held.map(|(_, since)| since + self.context.tuning.shelter_max).filter(|&until| until > now);
        self.shelters.values().map(|shelter| shelter.until).chain(held_until).min().unwrap_or(Moment::MAX)
    }

    fn step_out(&mut self, party: Party, key: &Bytes, waiting: &mut Waiting) {
        let queue = self.queues.get_mut(key).expect("a party is in the queue for each of its rows");
        let index = queue.iter().position(|&other| other == party).expect("likewise");
        queue.remove(index);
        match queue.front() {
            None => drop(self.queues.remove(key)),
            Some(&next) if index == 0 => waiting.wake(Blocker::Place(next)),
            Some(_) => {}
        }
    }
}
