//! Which old versions are still needed.

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, LayoutId, Position};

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
        newer <= self.horizon && !self.has_pin_within(position, newer)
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
