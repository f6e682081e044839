//! The versions that the leader has proposed and that its store does not hold yet.
//!
//! Transactions read through this, so each sees the one before without waiting for the log. That is safe because its
//! own answer waits for the same log, further on.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Direction, Fragment, Operation, Position};
use tidemark_wire::stream::Write;

use super::SortKey;
use crate::Version;
use crate::large_update::LargeUpdate;

/// A key's versions, oldest first, with what the change feed calls them and keeps of them, and their places in their updates.
type Versions = SmallVec<[(Version, Operation, Bytes, usize); 1]>;

#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// Boxed, since a tree moves its values about.
    rows: BTreeMap<SortKey, Box<(Bytes, Versions)>>,
    /// Those whose commit records are not stored yet. After that, views have them.
    pub large_updates: Vec<Arc<LargeUpdate>>,
}

impl Overlay {
    pub fn insert(&mut self, write: &Write, position: Position, place_in_update: usize) {
        let new = || Box::new((write.key.clone(), Versions::new()));
        let versions = &mut self.rows.entry(SortKey::of(&write.key)).or_insert_with(new).1;
        let place = versions.partition_point(|(other, ..)| other.position <= position);
        versions.insert(place, (write.version(position), write.operation, write.value.clone(), place_in_update));
    }

    pub fn remove(&mut self, key: SortKey, position: Position) {
        let Entry::Occupied(mut row) = self.rows.entry(key) else { return };
        row.get_mut().1.retain(|(version, ..)| version.position != position);
        if row.get().1.is_empty() {
            row.remove();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.large_updates.is_empty()
    }

    pub fn oldest(&self) -> Position {
        let large = self.large_updates.iter().map(|update| update.position);
        self.rows.values().map(|row| row.1[0].0.position).chain(large).min().unwrap_or(Position::MAX)
    }

    /// The newest version of `key` at or before `at`.
    pub(super) fn get(&self, key: &[u8], at: Position) -> Option<Version> {
        newest(&self.rows.get(&SortKey::of(key))?.1, at)
    }

    /// What [`Self::get`] gives for each key from `start` up to but not including `end`.
    pub(super) fn scan(
        &self,
        start: &[u8],
        end: &[u8],
        at: Position,
        direction: Direction,
    ) -> impl Iterator<Item = (Bytes, Version)> {
        let mut rows = self.rows.range(SortKey::of(start)..SortKey::of(end.max(start)));
        std::iter::from_fn(move || if direction == Direction::Forward { rows.next() } else { rows.next_back() })
            .filter_map(move |(_, row)| Some((row.0.clone(), newest(&row.1, at)?)))
    }

    /// The changes to `fragment`, each transaction's in the feed's order. The store's change feed may not have them yet.
    pub(super) fn changes(&self, fragment: Fragment) -> impl Iterator<Item = (Position, Write)> {
        let span = fragment.span();
        let large = self.large_updates.iter().filter(|update| update.is_in_feed());
        let large = large.flat_map(move |update| update.changes(fragment, 0).map(|write| (update.position, write)));
        let small = self.rows.range(SortKey::of(&span.start)..SortKey::of(&span.end)).map(|(_, row)| &**row);
        let mut small = Vec::from_iter(small.flat_map(|(key, versions)| versions.iter().map(move |it| (key, it))));
        small.sort_by_key(|(_, (.., place_in_update))| *place_in_update);
        let small = small.into_iter().map(|(key, &(Version { position, number, .. }, operation, ref value, _))| {
            (position, Write { key: key.clone(), operation, number, value: value.clone() })
        });
        small.chain(large)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.rows.values().map(|row| &row.0)
    }
}

fn newest(versions: &Versions, at: Position) -> Option<Version> {
    let visible = &versions[..versions.partition_point(|(version, ..)| version.position <= at)];
    visible.last().map(|(version, ..)| version.clone())
}
