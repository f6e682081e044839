//! Runs that another thread has made ahead of the leader's own, and the proof that the leader's would have been the same.
//!
//! A run ahead reads the newest versions in the store, which has every entry up to its *basis*. Take a read of it, and a position `at`.
//! If no later entry writes any of its keys, it has seen their newest versions. If those are all below `at`, a read at `at` finds the
//! same. A run whose reads all hold is thus the run at `at`, since a program depends on nothing else but the schema and the placement,
//! and a change of either ends all runs ahead. Otherwise the leader runs it again, and is spared the reads that do hold.
//!
//! The two rules are checked afterwards, as for any run.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidemark_base::{Fragment, Keys, Position};
use tidemark_wire::event::Event;

use super::changed::Abridged;
use super::{Memo, Ran};
use crate::LogIndex;

/// A run ahead is of use for at most this many entries.
const ENTRIES_KEPT: u64 = 32;
/// More than this are a bulk load.
const KEYS_MAX: usize = 100_000;

/// While a run has this, the keys that later entries write are remembered.
#[derive(Clone)]
pub(crate) struct Basis(Arc<LogIndex>);

pub(crate) struct RunAhead {
    basis: Basis,
    memo: Memo,
    /// All else that came of it, if that is small and the memo has all that it rests on.
    rest: Option<Ran>,
}

/// The keys that the leader's latest entries write. They are noted only while runs are being made ahead.
pub(crate) struct Rewritten {
    /// Each with the last entry that writes it.
    keys: BTreeMap<Abridged, LogIndex>,
    /// The entries up to this one may have written any key.
    floor: LogIndex,
    /// The store has the entries up to this one.
    stored: LogIndex,
    noted_through: LogIndex,
    /// Rising, from the oldest that a run may still have.
    bases: VecDeque<Basis>,
}

impl RunAhead {
    pub fn new(basis: Basis, mut ran: Ran) -> Self {
        let memo = ran.memo.take().expect("a run ahead has a memo");
        let is_plain = ran.schema_change.is_none() && ran.writes.reservation.is_none();
        let is_kept = is_plain && ran.result.is_ok() && memo.is_whole_with(ran.bytes());
        Self { basis, memo, rest: is_kept.then_some(ran) }
    }

    /// The run at `at`, of which the read rule has yet to be checked. Or else the reads that hold there.
    pub fn validate(self, at: Position, rewritten: &Rewritten) -> Result<Box<Ran>, Memo> {
        let (basis, Self { mut memo, rest, .. }) = (*self.basis.0, self);
        let is_recent = basis >= rewritten.floor;
        let is_unwritten = |keys: Keys| is_recent && !rewritten.has_any_after(keys, basis);
        #[cfg(debug_assertions)]
        let is_unwritten = |keys: Keys| is_unwritten(keys) || crate::Mistake::TrustRunAhead.is_planted();
        let all_hold = memo.bring_back(at, is_unwritten);
        // The memo has no reads of the schema. A change of it may have come ahead of the clock.
        match rest.filter(|ran| is_recent && all_hold && ran.newest_seen < at) {
            Some(ran) => Ok(Box::new(Ran { memo: Some(memo), ..ran })),
            None => Err(memo),
        }
    }
}

impl Rewritten {
    /// `applied` is the last entry of the leader's predecessors.
    pub fn new(applied: LogIndex) -> Self {
        Self {
            keys: BTreeMap::new(),
            floor: applied,
            stored: LogIndex(0),
            noted_through: LogIndex(0),
            bases: VecDeque::new(),
        }
    }

    /// The basis for a run that begins now. `open` is the entry that is being filled.
    pub fn begin_run(&mut self, open: LogIndex) -> Basis {
        self.noted_through = LogIndex(open.0 + ENTRIES_KEPT);
        let basis = self.bases.pop_back_if(|last| *last.0 == self.stored).unwrap_or_else(|| Basis(self.stored.into()));
        self.bases.push_back(basis.clone());
        basis
    }

    pub fn note_stored(&mut self, stored: LogIndex) {
        self.stored = stored;
        let is_over = |basis: &mut Basis| Arc::strong_count(&basis.0) == 1 || basis.0.0 + ENTRIES_KEPT < stored.0;
        while self.bases.pop_front_if(is_over).is_some() {}
        // The fewer keys there are, the quicker each read is validated.
        self.forget_through(self.bases.front().map_or(stored, |oldest| *oldest.0));
    }

    /// Takes in an event of the entry at `index`.
    pub fn note(&mut self, event: &Event, index: LogIndex) {
        match event {
            Event::Advance(_)
            | Event::AdvanceLate { .. }
            | Event::Date(_)
            | Event::Conclude { .. }
            | Event::Spread(..)
            | Event::SpreadThrough(_)
            | Event::Cover(_)
            | Event::TimeLead(..)
            | Event::ShownThrough(..)
            | Event::SpreadButForNodes(..)
            | Event::CollectGarbage(_) => {}
            Event::Publish(_) | Event::Receive { .. } if index <= self.noted_through => {
                for update in event.updates() {
                    if update.manifest.is_some()
                        || self.keys.len() + update.writes.len() > KEYS_MAX
                        || update.writes.iter().any(|write| Fragment::may_concern_any_run(&write.key))
                    {
                        return self.forget_through(index);
                    }
                    self.keys.extend(update.writes.iter().map(|write| (Abridged::of(&write.key), index)));
                }
            }
            _ => self.forget_through(index),
        }
    }

    /// Gives up on the runs whose store lacked the entry at `index`.
    pub fn forget_through(&mut self, index: LogIndex) {
        if index > self.floor {
            self.floor = index;
            self.keys.retain(|_, written| *written > index);
        }
    }

    fn has_any_after(&self, keys: Keys, basis: LogIndex) -> bool {
        match keys {
            Keys::One(key) => self.keys.get(&Abridged::of(key)).is_some_and(|&written| written > basis),
            Keys::Span(start, end) => {
                self.keys.range(Abridged::of(start)..=Abridged::of(end)).any(|(_, &written)| written > basis)
            }
        }
    }
}
