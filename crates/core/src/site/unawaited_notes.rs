//! The versions of the [unawaited notes](tidemark_base::Fragment::unawaited_note_key) that a read may need.
//!
//! They change far more often than the schema. So they are kept apart from it, where a change neither copies it nor ends any plan.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::Version;

/// Each key's versions, oldest first. It is copied on write.
pub type Versions = Arc<BTreeMap<Bytes, Vec<Version>>>;

/// Divided by the last byte of the key, so that a change copies few of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnawaitedNotes(Arc<BTreeMap<Option<u8>, Versions>>);

impl UnawaitedNotes {
    pub fn get(&self, key: &[u8]) -> Option<&Vec<Version>> {
        self.0.get(&key.last().copied())?.get(key)
    }

    pub(super) fn part_for(&mut self, key: &[u8]) -> &mut Versions {
        Arc::make_mut(&mut self.0).entry(key.last().copied()).or_default()
    }

    pub(super) fn parts(&mut self) -> impl Iterator<Item = &mut Versions> {
        Arc::make_mut(&mut self.0).values_mut()
    }
}
