//! Keeps the frontier's versions of the schema's rows, and of notes.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Position, Span};

use super::Frontier;
use crate::{DiskError, Retention, Store, Version};

impl Frontier {
    pub fn add_schema_version(&mut self, key: Bytes, version: Version) {
        // They may be kept for good, and may be slices of a whole log entry.
        let (key, value) = (Bytes::copy_from_slice(&key), version.value.as_deref().map(Bytes::copy_from_slice));
        let version = Version { value, ..version };
        self.newest_schema_change = self.newest_schema_change.max(version.position);
        let all =
            if Fragment::is_unawaited_note(&key) { self.unawaited_notes.part_for(&key) } else { &mut self.schema };
        let versions = Arc::make_mut(all).entry(key).or_default();
        if let Err(place) = versions.binary_search_by_key(&version.position, |other| other.position) {
            versions.insert(place, version);
        }
    }

    /// Forgets the versions of the schema that no read can see.
    pub fn forget_old_schema(&mut self, retention: &Retention) {
        let is_hidden = |pair: &[Version]| retention.is_hidden(pair[0].position, pair[1].position);
        let has_hidden = |key: &[u8], all: &[Version]| all.windows(2).any(is_hidden) && !is_kept_for_good(key);
        for part in self.unawaited_notes.parts().chain([&mut self.schema]) {
            if !part.iter().any(|(key, versions)| has_hidden(key, versions)) {
                continue;
            }
            for (_, versions) in Arc::make_mut(part).iter_mut().filter(|(key, all)| has_hidden(key, all)) {
                let kept = versions.windows(2).filter(|pair| !is_hidden(pair)).map(|pair| &pair[0]);
                *versions = kept.chain(versions.last()).cloned().collect();
            }
        }
    }

    /// Reads back the versions of the schema that a read may need.
    pub fn load_schema(&mut self, store: &dyn Store, retention: &Retention) -> Result<(), DiskError> {
        let all = Span { start: Fragment::SCHEMA.span().start, end: Fragment::NOTES.span().end };
        let mut newer = (Bytes::new(), Position::MAX);
        store.versions(&all, &mut |key, version| {
            let is_hidden = newer.0 == key && retention.is_hidden(version.position, newer.1) && !is_kept_for_good(key);
            newer = (Bytes::copy_from_slice(key), version.position);
            if !is_hidden {
                self.add_schema_version(newer.0.clone(), version);
            }
            ControlFlow::Continue(())
        })
    }
}

/// A table is dropped from the first version of its row on.
fn is_kept_for_good(key: &[u8]) -> bool {
    Fragment::of(key) == Fragment::DROPPED
}

#[cfg(test)]
mod tests {
    use tidemark_base::SiteId;

    use super::*;

    /// Plans last for as long as the schema stays at one address.
    #[test]
    fn a_note_of_a_counter_leaves_the_schema_where_it_is() {
        let (mut frontier, key) =
            (Frontier::new(SiteId(0), Position::MIN.rank), Fragment::unawaited_note_key(SiteId(0), b"n"));
        let schema = frontier.schema.clone();
        frontier.add_schema_version(key.clone(), Version { position: Position::MIN, number: 1, value: None });
        assert!(Arc::ptr_eq(&schema, &frontier.schema) && frontier.unawaited_notes.get(&key).is_some());
    }
}
