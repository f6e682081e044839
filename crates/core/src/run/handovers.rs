//! The unique values that one transaction has taken from some rows and given to others.
//!
//! A feed has a transaction's updates in key order, and no old values. So it marks those that a consumer with the same unique index
//! could not make in that order. journal/handed-unique-values.md has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidemark_base::{Fragment, Operation};

use super::shelf::Pending;

const PAIR_BYTES: usize = 128;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Taker {
    /// Whichever row this index entry names in the end.
    Entry(Bytes),
    Row(Bytes),
}

#[derive(Default)]
pub(super) struct Handovers {
    /// The key of a row that had a value before the transaction, and one that has had it since.
    /// Nothing is taken out when a write is undone.
    pairs: BTreeSet<(Bytes, Taker)>,
    pub memory: usize,
}

impl Handovers {
    pub fn add(&mut self, giver: Bytes, taker: Taker) {
        let bytes = PAIR_BYTES + giver.len();
        self.memory += usize::from(self.pairs.insert((giver, taker))) * bytes;
    }

    pub fn givers(&self) -> impl Iterator<Item = &Bytes> {
        self.pairs.iter().map(|(giver, _)| giver)
    }

    /// `rows` are all the transaction's writes. Deletes come first and inserts last, so only two updates can be in the wrong order.
    pub fn mark(self, rows: &mut BTreeMap<Bytes, Pending>) {
        let (mut early_takers, mut givers) = (Vec::new(), BTreeSet::new());
        let is_update = |key: &Bytes| rows.get(key).is_some_and(|it| it.before.is_some() && it.value.is_some());
        for (giver, taker) in self.pairs {
            let taker = match taker {
                Taker::Entry(entry) => {
                    rows.get(&entry).and_then(|it| it.value.as_ref()).map(|row| Fragment::of(&giver).key(row))
                }
                Taker::Row(key) => Some(key),
            };
            if let Some(taker) = taker.filter(|taker| *taker != giver && is_update(taker) && is_update(&giver)) {
                early_takers.extend((taker < giver).then_some(taker));
                givers.insert(giver);
            }
        }
        for key in early_takers {
            let row = rows.get_mut(&key).expect("it is an update");
            row.update = match row.update {
                Some(Operation::Replace | Operation::Retake) => Some(Operation::Retake),
                _ => Some(if givers.contains(&key) { Operation::Exchange } else { Operation::Take }),
            };
        }
    }
}
