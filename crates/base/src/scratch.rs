//! What a transaction remembers between its statements without storing it, such as the constraints that it has deferred.

use std::collections::BTreeMap;

use bytes::Bytes;

/// What an entry takes beyond its own bytes.
const ENTRY_BYTES: usize = 128;

/// A map that belongs to one run of a transaction. [`crate::Access::undo_from`] takes back changes to it, as it does writes.
#[derive(Default)]
pub struct Scratch {
    entries: BTreeMap<Bytes, Bytes>,
    /// Each change since [`Self::begin_step`]: its step, its key, and what that held before.
    undo_log: Vec<(usize, Bytes, Option<Bytes>)>,
    step: Option<usize>,
    bytes: usize,
    attempts: crate::Attempts<Bytes>,
}

impl Scratch {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.entries.get(key)
    }

    /// The entries whose keys start with `prefix`, in order.
    pub fn with_prefix<'a>(&'a self, prefix: &'a [u8]) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> {
        self.entries.range(Bytes::copy_from_slice(prefix)..).take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// No value removes the entry.
    pub fn set(&mut self, key: Bytes, value: Option<Bytes>) {
        self.bytes += ENTRY_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len);
        let before = self.replace(key.clone(), value);
        self.attempts.note(&key, || before.clone());
        self.undo_log.extend(self.step.map(|step| (step, key, before)));
    }

    /// As [`Self::set`], but it is never undone.
    pub fn keep(&mut self, key: Bytes, value: Bytes) {
        self.bytes += ENTRY_BYTES + key.len() + value.len();
        self.entries.insert(key, value);
    }

    /// At least the memory that it takes.
    pub fn memory(&self) -> usize {
        self.bytes
    }

    /// See [`crate::Access::begin_step`].
    pub fn begin_step(&mut self, step: Option<usize>) {
        self.step = step;
        if step.is_none() {
            self.undo_log.clear();
        }
    }

    /// See [`crate::Access::undo_from`].
    pub fn undo_from(&mut self, first: usize) {
        while let Some((_, key, before)) = self.undo_log.pop_if(|(step, ..)| *step >= first) {
            self.replace(key, before);
        }
    }

    /// See [`crate::Access::begin_attempt`].
    pub fn begin_attempt(&mut self) {
        self.attempts.begin();
    }

    pub fn end_attempt(&mut self, is_kept: bool) {
        for (key, before) in self.attempts.end(is_kept) {
            self.replace(key, before);
        }
    }

    /// Gives what the key held. Unlike [`Self::set`] this is neither counted nor undone, so the caller must put that back.
    pub fn replace(&mut self, key: Bytes, value: Option<Bytes>) -> Option<Bytes> {
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        }
    }
}
