//! Summaries: the part of a row that a reader needs, which may change far less often than the row does.
//!
//! `SELECT 1 FROM sailings WHERE port = 'A' AND voyage = 7 AND free > 0` needs to know only whether the row exists, and
//! whether `free` is at least 1. Its summary has the one column `free`, clamped to the range from 0 to 1. A booking that
//! takes `free` from 50 to 49 leaves that summary as it was, so such a reader need not wait to hear of the booking.

use minicbor::{Decode, Encode};
use smallvec::SmallVec;

use crate::adapter;

/// Says which columns of a row are kept, and how exactly. Whether the row exists, and its key, are always kept. A column
/// that it does not name is dropped, and so is `_version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Summary {
    /// By the column's number in the stored row, rising.
    #[cbor(n(0), with = "adapter")]
    columns: SmallVec<[(u16, Detail); 2]>,
    /// Of a read: the columns that it needs less of to be *fresh*, and how much. It still gets all of `columns` as of its position,
    /// so this bears only on how late that must be. No summary that is derived from this one has them.
    #[n(1)]
    busy: Option<Vec<(u16, Detail)>>,
}

/// How much of one column a summary keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub enum Detail {
    #[n(0)]
    Whole,
    /// A number below `low` counts as `low`, and one above `high` as `high`. NULL stays NULL.
    #[n(1)]
    Clamped {
        #[n(0)]
        low: i64,
        #[n(1)]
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

    /// The same, for a read that need not be later than an answered write which has left `awaited` as it was.
    pub fn awaiting_only(&self, awaited: &Self) -> Self {
        let busy = Vec::from_iter(awaited.columns().filter(|it| !self.columns.contains(it)));
        Self { columns: self.columns.clone(), busy: (!busy.is_empty()).then_some(busy) }
    }

    /// What a read of this must have fresh, if that is less than all of it.
    pub fn awaited(&self) -> Option<Self> {
        let busy = self.busy.as_ref()?;
        Some(self.columns().map(|kept| *busy.iter().find(|it| it.0 == kept.0).unwrap_or(&kept)).collect())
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

    /// The same columns, with the clamps' bounds left out. Reads by one statement have the same pattern, whatever its
    /// parameters are.
    pub fn pattern(&self) -> Self {
        self.with_clamps(|_, _| (0, 0))
    }

    /// A summary that covers this one, with each clamp's bounds moved out to zero or a power of two.
    pub fn rounded(&self) -> Self {
        let away_from_zero = |bound: i64| {
            let power = bound.unsigned_abs().checked_next_power_of_two().and_then(|it| i64::try_from(it).ok());
            power.map_or(bound, |power| power * bound.signum())
        };
        let toward_zero =
            |bound: i64| bound.checked_abs().and_then(i64::checked_ilog2).map_or(bound, |it| bound.signum() << it);
        self.with_clamps(|low, high| {
            let low = if low < 0 { away_from_zero(low) } else { toward_zero(low) };
            (low, if high < 0 { toward_zero(high) } else { away_from_zero(high) })
        })
    }

    fn with_clamps(&self, change: impl Fn(i64, i64) -> (i64, i64)) -> Self {
        let changed = |(column, detail)| match detail {
            Detail::Whole => (column, detail),
            Detail::Clamped { low, high } => {
                let (low, high) = change(low, high);
                (column, Detail::Clamped { low, high })
            }
        };
        self.columns().map(changed).collect()
    }

    /// Whether it keeps no column whole. Most writes leave such a summary as it was.
    pub fn only_clamps(&self) -> bool {
        self.columns().all(|(_, detail)| detail != Detail::Whole)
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

    #[test]
    fn a_busy_column_is_still_read_whole() {
        let whole = Summary::from_iter([(0, Detail::Whole), (1, Detail::Whole)]);
        let awaited = Summary::from_iter([(0, Detail::Whole), (1, Detail::Clamped { low: 0, high: 1 })]);
        let read = whole.awaiting_only(&awaited);
        assert!(read.covers(&whole) && !awaited.covers(&read));
        assert_eq!([read.awaited(), read.rounded().awaited(), whole.awaited()], [Some(awaited), None, None]);
    }

    #[test]
    fn rounding_only_widens() {
        let clamped = |low, high| Summary::from_iter([(1, Detail::Clamped { low, high })]);
        assert_eq!([clamped(0, 5).rounded(), clamped(-5, -3).rounded()], [clamped(0, 8), clamped(-8, -2)]);
        for (low, high) in
            [(i64::MIN, i64::MAX), (i64::MIN + 1, i64::MIN + 2), (i64::MAX - 1, i64::MAX), (-1, 0), (5, 9)]
        {
            assert!(clamped(low, high).rounded().covers(&clamped(low, high)));
        }
    }
}
