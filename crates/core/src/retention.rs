//! Which old versions are still needed.

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, LayoutId, Position, Rank};

/// Reads run only at or after the horizon, or exactly at a pin. A store may collect whatever no such read can see.
/// The default keeps everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Retention {
    #[n(0)]
    pub horizon: Position,
    /// Rising.
    #[n(1)]
    pub pins: Vec<Position>,
    /// Before this, no older version can still arrive and no holder can still need to be told of a deletion.
    #[n(2)]
    pub settled: Position,
    /// Request ids before this have expired.
    #[n(3)]
    pub requests_from: Position,
    /// The last updates from stalled writers. No read may run there, but the versions there are kept,
    /// for a backup that must look beneath an unfinished reseed.
    #[n(4)]
    pub stream_ends: Option<Vec<Position>>,
    /// The rank of each other site, and how far its stream has come in either lane. Only a reseed brings
    /// its later versions. That backup passes over them, so the version beneath them is kept, whoever wrote it.
    #[n(5)]
    pub heard_through: Option<Vec<(Rank, [Position; 2])>>,
}

impl Retention {
    /// Whether the version of `key` at `position` may go, given a newer one at `newer`, if any is known.
    pub fn is_obsolete(&self, key: &[u8], position: Position, newer: Option<Position>) -> bool {
        match Fragment::of(key).table.layout {
            LayoutId::SCHEMA => false,
            LayoutId::REQUESTS => position < self.requests_from,
            _ => newer.is_some_and(|newer| self.is_hidden(position, newer)),
        }
    }

    /// Whether no read can see a version at `position`, given a newer one at `newer`.
    pub(crate) fn is_hidden(&self, position: Position, newer: Position) -> bool {
        newer <= self.horizon
            && !self.has_pin_within(position, newer)
            && !self.stream_ends.iter().flatten().any(|end| (position..newer).contains(end))
            && (!self.is_beyond_stream(newer) || self.is_beyond_stream(position))
    }

    fn is_beyond_stream(&self, position: Position) -> bool {
        let mut writers = self.heard_through.iter().flatten();
        writers.any(|(rank, through)| position.rank == *rank && position > through[position.lane() as usize])
    }

    /// Whether a deletion of `key` at `position` may go. Every older version must go with it, at once or before it.
    pub fn is_deletion_obsolete(&self, key: &[u8], position: Position) -> bool {
        position < self.settled.min(self.oldest_read()) && !Fragment::of(key).is_schema()
    }

    pub(crate) fn oldest_read(&self) -> Position {
        self.pins.first().map_or(self.horizon, |&pin| pin.min(self.horizon))
    }

    /// Keeps what a read at `position` needs as well.
    pub fn pin(&mut self, position: Position) {
        if let Err(place) = self.pins.binary_search(&position) {
            self.pins.insert(place, position);
        }
    }

    /// Also keeps all that a read under an `earlier` retention needs.
    pub(crate) fn keep_reads_of(&mut self, earlier: &Self) {
        self.horizon = self.horizon.min(earlier.horizon);
        earlier.pins.iter().for_each(|&pin| self.pin(pin));
    }

    /// The newest position at or before `limit` at which a read may run.
    pub fn readable_at_or_before(&self, limit: Position) -> Option<Position> {
        if limit >= self.horizon {
            return Some(limit);
        }
        self.pins.iter().rev().copied().find(|&pin| pin <= limit)
    }

    fn has_pin_within(&self, from: Position, before: Position) -> bool {
        self.pins.get(self.pins.partition_point(|&pin| pin < from)).is_some_and(|&pin| pin < before)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::Tick;

    use super::*;

    #[test]
    fn a_version_at_the_end_of_a_stalled_stream_is_kept_and_no_read_runs_there() {
        let at = |tick| Position::end_of(Tick(tick));
        let retention =
            Retention { horizon: at(90), pins: vec![at(10)], stream_ends: Some(vec![at(12)]), ..Retention::default() };
        assert!(!retention.is_hidden(at(12), at(20)));
        assert!(retention.is_hidden(at(11), at(12)) && retention.is_hidden(at(13), at(20)));
        assert_eq!(retention.readable_at_or_before(at(12)), Some(at(10)));
    }

    #[test]
    fn only_the_last_version_beneath_an_unfinished_reseed_is_kept() {
        let (lost, survivor) = (Rank(0), Rank(1));
        let at = |tick, rank| Position::start_of(Tick(tick), rank).next();
        let heard_through = Some(vec![(lost, [Position::end_of(Tick(10)); 2])]);
        let retention = Retention { horizon: Position::end_of(Tick(90)), heard_through, ..Retention::default() };
        assert!(!retention.is_hidden(at(20, survivor), at(30, lost)));
        assert!(retention.is_hidden(at(15, survivor), at(20, survivor)));
        assert!(retention.is_hidden(at(30, lost), at(40, lost)));
        assert!(retention.is_hidden(at(5, survivor), at(10, lost)));
    }
}
