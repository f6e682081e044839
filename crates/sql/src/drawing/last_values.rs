//! What a statement leaves for its session to remember.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use super::SetCounters;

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
        (self.by_serial, self.latest) = Default::default();
    }

    pub fn update(&mut self, later: &Self) {
        self.by_serial.extend(&later.by_serial);
        self.latest = later.latest.or(self.latest);
        self.set.update(&later.set);
    }
}
