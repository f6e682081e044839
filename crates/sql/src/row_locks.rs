//! What the calls of one run have locked. The leader lets only one of two that had conflicting locks at the same time commit.

use bytes::Bytes;
use tidemark_base::{LockKind, RowLock, Strength};

/// About 50,000 rows. Any further row counts as a lock on its whole table.
const BYTES_MAX: usize = 4 << 20;

#[derive(Debug, Default)]
pub struct RowLocks {
    /// Each with the number of its call. Its holder and its start are yet to be filled in.
    pub all: Vec<(u64, RowLock)>,
    bytes: usize,
}

impl RowLocks {
    pub fn has_any_of(&self, call: u64) -> bool {
        self.all.last().is_some_and(|(last, _)| *last == call)
    }

    pub(crate) fn add(&mut self, call: u64, mut key: Bytes, strength: Strength, kind: LockKind) {
        let is_full = self.bytes >= BYTES_MAX;
        if is_full {
            key = Bytes::copy_from_slice(RowLock::table_of(&key));
        }
        let lock = (call, RowLock { key, strength, kind, holder: 0, since: None });
        if !is_full || !self.all.iter().rev().take_while(|it| it.0 == call && it.1.is_of_table()).any(|it| *it == lock)
        {
            self.bytes += size_of_val(&lock) + lock.1.key.len();
            self.all.push(lock);
        }
    }
}
