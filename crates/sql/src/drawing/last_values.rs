//! What a statement leaves for its session to remember.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};

use super::{Drawn, Sequence, SetCounters};
use crate::error::{Checked, unsupported};

/// Stands for a sequence that is not known. None has this serial.
const UNKNOWN_SERIAL: u32 = 0;

/// What `currval` and `lastval` answer: each sequence's serial with its last value and [`made_by`](super::Sequence::made_by), and the serial
/// that was last drawn from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LastValues {
    #[n(0)]
    pub(super) by_serial: BTreeMap<u32, (i64, Option<u64>)>,
    #[n(1)]
    pub(super) latest: Option<u32>,
    #[cbor(n(2), default)]
    pub set: SetCounters,
    // Number 3 is not to be used again.
    /// Those of `by_serial` that were drawn for rows of a WITH query which had not been read. PostgreSQL would not have drawn them.
    #[n(4)]
    ahead: Option<BTreeSet<u32>>,
}

impl LastValues {
    pub fn is_empty(&self) -> bool {
        self.by_serial.is_empty() && self.set.is_empty()
    }

    /// The part that a replay must give again.
    pub fn lasting(&self) -> Option<Self> {
        let set = SetCounters { wanted: self.set.wanted.clone(), ..SetCounters::default() };
        Some(Self { set, ..self.clone() }).filter(|lasting| !lasting.is_empty())
    }

    /// `DISCARD SEQUENCES`.
    pub fn discard(&mut self) {
        (self.by_serial, self.latest, self.ahead) = Default::default();
    }

    pub fn update(&mut self, later: &Self) {
        self.by_serial.extend(&later.by_serial);
        self.latest = later.latest.or(self.latest);
        self.set.update(&later.set);
        later.by_serial.keys().for_each(|&serial| self.set_ahead(serial, later.is_ahead(serial)));
    }

    fn is_ahead(&self, serial: u32) -> bool {
        self.ahead.as_ref().is_some_and(|ahead| ahead.contains(&serial))
    }

    fn set_ahead(&mut self, serial: u32, is_ahead: bool) {
        if is_ahead {
            self.ahead.get_or_insert_default().insert(serial);
        } else {
            self.ahead.take_if(|ahead| ahead.remove(&serial) && ahead.is_empty());
        }
    }
}

impl Drawn {
    /// Notes a value for `currval`, and for `lastval` too if it `was_drawn`.
    pub(crate) fn note(&mut self, sequence: &Sequence, value: i64, was_drawn: bool) {
        self.current.by_serial.insert(sequence.serial, (value, sequence.made_by));
        self.current.set_ahead(sequence.serial, false);
        self.current.latest = if was_drawn { Some(sequence.serial) } else { self.current.latest };
    }

    /// Sets whether this statement has drawn its last value of a sequence sooner than PostgreSQL would, if at all.
    pub(crate) fn note_ahead(&mut self, serial: u32, is_ahead: bool) {
        self.current.set_ahead(serial, is_ahead);
    }

    /// PostgreSQL would have made this statement's draws in another order.
    pub(crate) fn forget_latest(&mut self) {
        self.current.latest = Some(UNKNOWN_SERIAL);
    }

    /// The serial of the sequence that this statement has drawn from last.
    pub(crate) fn latest(&self) -> Option<u32> {
        self.current.latest
    }

    /// `currval`, or without a sequence `lastval`.
    pub(crate) fn last_value(&mut self, sequence: Option<&Sequence>) -> Checked<Option<i64>> {
        let known = || [&self.current, &self.earlier].into_iter().chain(&self.supply.last_values);
        let serial = sequence.map(|it| it.serial).or_else(|| known().find_map(|values| values.latest));
        let found =
            serial.and_then(|serial| known().find_map(|it| Some((*it.by_serial.get(&serial)?, it.is_ahead(serial)))));
        if serial == Some(UNKNOWN_SERIAL) || found.is_some_and(|(_, is_ahead)| is_ahead) {
            let what = "currval or lastval after a WITH query has drawn values ahead of its reader";
            return Err(unsupported(what, "Pass the value on as a column, or put the LIMIT inside the WITH query."));
        }
        self.shortfall.lacks_last_values |= found.is_none() && self.supply.last_values.is_none();
        let value = found.map(|(value, _)| value);
        Ok(value.filter(|&(_, made_by)| sequence.is_none_or(|it| it.made_by == made_by)).map(|(value, _)| value))
    }
}
