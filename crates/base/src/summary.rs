//! Summaries: the part of a row that a reader needs, which may change far less often than the row does.
//!
//! `SELECT 1 FROM sailings WHERE port = 'A' AND voyage = 7 AND free > 0` needs to know only whether the row exists, and
//! whether `free` is at least 1. Its summary has the one column `free`, clamped to the range from 0 to 1. A booking that
//! takes `free` from 50 to 49 leaves that summary as it was, so such a reader need not wait to hear of the booking.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Says which columns of a row are kept, and how exactly. Whether the row exists, and its key, are always kept. A column
/// that it does not name is dropped, and so is `_version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Summary {
    /// By the column's number in the stored row, rising.
    columns: SmallVec<[(u16, Detail); 2]>,
}

/// How much of one column a summary keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Detail {
    Whole,
    /// An integer below `low` counts as `low`, and one above `high` as `high`. NULL stays NULL.
    Clamped {
        low: i64,
        high: i64,
    },
}

impl Summary {
    /// Keeps at least `detail` of `column` as well.
    pub fn keep(&mut self, column: u16, detail: Detail) {
        match self.columns.binary_search_by_key(&column, |(column, _)| *column) {
            Ok(place) => self.columns[place].1 = self.columns[place].1.widened(detail),
            Err(place) => self.columns.insert(place, (column, detail)),
        }
    }

    /// Keeps all that `other` keeps as well.
    pub fn widen(&mut self, other: &Self) {
        other.columns().for_each(|(column, detail)| self.keep(column, detail));
    }

    /// Whether two rows that have this summary in common also have `needed` in common.
    pub fn covers(&self, needed: &Self) -> bool {
        let is_kept =
            |(column, needed)| self.columns().any(|kept| kept.0 == column && kept.1.widened(needed) == kept.1);
        needed.columns().all(is_kept)
    }

    /// Rising.
    pub fn columns(&self) -> impl Iterator<Item = (u16, Detail)> {
        self.columns.iter().copied()
    }
}

impl Detail {
    fn widened(self, other: Self) -> Self {
        match (self, other) {
            (Self::Clamped { low, high }, Self::Clamped { low: other_low, high: other_high }) => {
                Self::Clamped { low: low.min(other_low), high: high.max(other_high) }
            }
            _ => Self::Whole,
        }
    }
}

impl FromIterator<(u16, Detail)> for Summary {
    fn from_iter<T: IntoIterator<Item = (u16, Detail)>>(columns: T) -> Self {
        let mut summary = Self::default();
        columns.into_iter().for_each(|(column, detail)| summary.keep(column, detail));
        summary
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_covers_only_what_can_be_worked_out_from_it() {
        let clamped = |low, high| Summary::from_iter([(1, Detail::Clamped { low, high })]);
        let whole = |column| Summary::from_iter([(column, Detail::Whole)]);
        assert!(clamped(0, 4).covers(&clamped(0, 1)) && clamped(0, 4).covers(&clamped(3, 4)));
        assert!(!clamped(0, 4).covers(&clamped(4, 5)) && !clamped(0, 4).covers(&clamped(-1, 0)));
        assert!(whole(1).covers(&clamped(0, 1)) && !clamped(0, 1).covers(&whole(1)));
        assert!(!whole(1).covers(&whole(2)), "a column that it does not name is dropped");
        assert!(whole(1).covers(&Summary::default()), "every summary says whether the row exists");
    }
}
