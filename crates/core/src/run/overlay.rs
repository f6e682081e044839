//! The versions that the leader has proposed and that its store does not hold yet.
//!
//! Transactions read through this, so each sees the one before without waiting for the log. That is safe because its
//! own answer waits for the same log, further on.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_base::Position;

use crate::Version;

#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// Each key's versions, oldest first.
    pub(super) rows: BTreeMap<Bytes, Vec<Version>>,
}

impl Overlay {
    pub fn insert(&mut self, key: Bytes, version: Version) {
        let versions = self.rows.entry(key).or_insert_with(|| Vec::with_capacity(1));
        versions.insert(versions.partition_point(|other| other.position <= version.position), version);
    }

    pub fn remove(&mut self, key: &[u8], position: Position) {
        let Some(versions) = self.rows.get_mut(key) else { return };
        versions.retain(|version| version.position != position);
        if versions.is_empty() {
            self.rows.remove(key);
        }
    }

    pub fn oldest(&self) -> Position {
        self.rows.values().map(|versions| versions[0].position).min().unwrap_or(Position::MAX)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.rows.keys()
    }
}
