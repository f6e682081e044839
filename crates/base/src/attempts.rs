//! The undo log behind [`crate::Access::begin_attempt`].

use std::collections::BTreeMap;

use bytes::Bytes;

/// For each attempt under way, the innermost last: what each key that it has written held before.
pub struct Attempts<T>(Vec<BTreeMap<Bytes, Option<T>>>);

impl<T> Default for Attempts<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Attempts<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(&mut self) {
        self.0.push(BTreeMap::new());
    }

    /// For each write. Returns whether it is the latest attempt's first of this key.
    #[inline]
    pub fn note(&mut self, key: &Bytes, before: impl FnOnce() -> Option<T>) -> bool {
        let log = self.0.last_mut().filter(|log| !log.contains_key(key));
        log.map(|log| log.insert(key.clone(), before())).is_some()
    }

    /// Returns what must be put back. The writes of one that `is_kept` become those of the attempt around it.
    pub fn end(&mut self, is_kept: bool) -> BTreeMap<Bytes, Option<T>> {
        let log = self.0.pop().unwrap_or_default();
        if !is_kept {
            return log;
        }
        if let Some(outer) = self.0.last_mut() {
            for (key, before) in log {
                outer.entry(key).or_insert(before);
            }
        }
        BTreeMap::new()
    }
}
