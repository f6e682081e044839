//! One line of lockers for each row, first come first served. A locker is *through* when it is at the front of all its lines.
//! [`super::row_queues`] says who joins them, and why.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::Moment;

use super::line_limit::LineLimit;
use super::waiting::{Blocker, Waiting};
use crate::LockerId;

/// Only this many at the head of a line take part in its turns. Each runs again at every turn, and a long line that did so
/// would keep the leader too busy to serve it.
const PASSING_MAX: usize = 24;
/// Those that join a line in haste stand no further back than this, so that they are among those that take part.
const HASTY_INDEX_MAX: usize = PASSING_MAX / 2;

pub(super) struct Lines {
    /// How many of a line are at its front.
    width: usize,
    /// None is empty.
    lines: BTreeMap<Bytes, VecDeque<LockerId>>,
    /// For the lines that somebody has asked to join since they formed.
    limits: BTreeMap<Bytes, LineLimit>,
    places: BTreeMap<LockerId, Place>,
}

pub(super) struct Place {
    pub keys: Vec<Bytes>,
    /// A place does not expire before it has been granted. Until then its locker has a request waiting here, and that has
    /// a deadline of its own.
    pub expires: Moment,
    /// Whether those behind it may pass.
    has_stepped_aside: bool,
    is_hasty: bool,
    /// Whether the leader has granted it, and to a retry. Neither holds if its node has found the rows free.
    pub has_had_rows: bool,
    pub is_retry: bool,
}

impl Place {
    pub fn is_given(&self) -> bool {
        self.expires != Moment::MAX
    }
}

impl Lines {
    pub fn new(width: usize) -> Self {
        Self { width, lines: BTreeMap::new(), limits: BTreeMap::new(), places: BTreeMap::new() }
    }

    pub fn place(&self, locker: LockerId) -> Option<&Place> {
        self.places.get(&locker)
    }

    pub fn place_mut(&mut self, locker: LockerId) -> Option<&mut Place> {
        self.places.get_mut(&locker)
    }

    pub fn length(&self, key: &Bytes) -> usize {
        self.lines.get(key).map_or(0, VecDeque::len)
    }

    /// Whether a newcomer may join the line for `key`.
    pub fn admits(&mut self, now: Moment, key: &Bytes, is_strained: bool) -> bool {
        let Some((key, line)) = self.lines.get_key_value(key) else { return true };
        self.limits.entry(key.clone()).or_default().admits(now, line.len(), is_strained)
    }

    /// Puts `locker` in the lines for `keys` and no others, and says whether it is through.
    pub fn enqueue(&mut self, locker: LockerId, keys: &[Bytes], is_hasty: bool, waiting: &mut Waiting) -> bool {
        let place = self.places.entry(locker).or_insert(Place {
            keys: Vec::new(),
            expires: Moment::MAX,
            has_stepped_aside: false,
            is_hasty,
            has_had_rows: false,
            is_retry: false,
        });
        place.has_stepped_aside = false;
        if place.keys != keys {
            let before = std::mem::replace(&mut place.keys, keys.to_vec());
            before.iter().filter(|key| !keys.contains(key)).for_each(|key| self.step_out(locker, key, waiting));
            for key in keys.iter().filter(|key| !before.contains(key)) {
                let line = self.lines.entry(key.clone()).or_default();
                let behind_hasty = || line.iter().take(PASSING_MAX).rposition(|other| self.places[other].is_hasty);
                let index = match is_hasty {
                    true => line.len().min(HASTY_INDEX_MAX).max(behind_hasty().map_or(0, |index| index + 1)),
                    false => line.len(),
                };
                line.insert(index, locker);
            }
        }
        keys.iter().all(|key| self.front(key).any(|other| other == locker))
    }

    /// Lets others pass `locker` until it next tries to join, unless its client has been given rows already.
    pub fn step_aside(&mut self, locker: LockerId, waiting: &mut Waiting) {
        let Some(place) = self.places.get_mut(&locker).filter(|place| !place.is_given()) else { return };
        place.has_stepped_aside = true;
        let front = self.places[&locker].keys.iter().flat_map(|key| self.front(key));
        front.for_each(|other| waiting.wake(Blocker::RowQueue(other)));
    }

    /// `locker` keeps its place `until` then, ahead of any that it has passed. Returns false if it has lost it meanwhile.
    pub fn grant(&mut self, locker: LockerId, until: Moment, is_retry: bool) -> bool {
        let Some(place) = self.places.get_mut(&locker) else { return false };
        (place.has_had_rows, place.is_retry) = (true, is_retry);
        (place.expires, place.has_stepped_aside) = (until, false);
        for key in &place.keys {
            let (line, index) = find(&mut self.lines, locker, key);
            line.remove(index);
            line.push_front(locker);
        }
        true
    }

    /// One that will be first for a row once `locker` has left.
    pub fn next_after(&self, locker: LockerId) -> Option<LockerId> {
        self.places.get(&locker)?.keys.iter().flat_map(|key| self.taking_part(key)).find(|&other| other != locker)
    }

    /// If `locker` is behind `other`, directly or through fewer than `steps` others: those others, and then `locker`.
    pub fn chain_to(&self, locker: LockerId, other: LockerId, steps: usize) -> Option<Vec<LockerId>> {
        let mut ahead: Vec<_> = self.places[&locker].keys.iter().flat_map(|key| self.front(key)).collect();
        ahead.sort_unstable();
        ahead.dedup();
        ahead.retain(|&first| first != locker);
        let mut chain = ahead.into_iter().find_map(|first| match first == other {
            true => Some(Vec::new()),
            false => self.chain_to(first, other, Some(steps - 1).filter(|&steps| steps > 0)?),
        })?;
        chain.push(locker);
        Some(chain)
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

    fn taking_part(&self, key: &Bytes) -> impl Iterator<Item = LockerId> {
        let head = self.lines.get(key).into_iter().flat_map(|line| line.iter().take(PASSING_MAX).copied());
        head.filter(|locker| !self.places[locker].has_stepped_aside)
    }

    fn front(&self, key: &Bytes) -> impl Iterator<Item = LockerId> {
        self.taking_part(key).take(self.width)
    }

    fn step_out(&mut self, locker: LockerId, key: &Bytes, waiting: &mut Waiting) {
        let front_before: SmallVec<[_; 4]> = self.front(key).collect();
        let (line, index) = find(&mut self.lines, locker, key);
        line.remove(index);
        if line.is_empty() {
            self.lines.remove(key);
            self.limits.remove(key);
        } else if let Some(limit) = self.limits.get_mut(key) {
            limit.note_departure();
        }
        let moved_up = self.front(key).filter(|other| !front_before.contains(other));
        moved_up.for_each(|other| waiting.wake_for_row(other));
    }
}

/// The line for `key`, and where `locker` is in it.
fn find<'a>(
    lines: &'a mut BTreeMap<Bytes, VecDeque<LockerId>>,
    locker: LockerId,
    key: &Bytes,
) -> (&'a mut VecDeque<LockerId>, usize) {
    let line = lines.get_mut(key).expect("a locker is in the line for each of its rows");
    let index = line.iter().position(|&other| other == locker).expect("a locker is in the line for each of its rows");
    (line, index)
}
