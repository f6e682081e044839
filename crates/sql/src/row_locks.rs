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
    /// None unless the latest `call` has any. Its claims are listed only if it `is_forwarded`, since they keep it where they are.
    pub fn of_call(&self, call: u64, is_forwarded: impl FnOnce() -> bool) -> Option<Vec<RowLock>> {
        let is_forwarded = self.all.last().filter(|(last, _)| *last == call).map(|_| is_forwarded())?;
        let locks = self.all.iter().rev().take_while(|(of, _)| *of == call).map(|(_, lock)| lock);
        Some(locks.filter(|lock| is_forwarded || lock.kind != LockKind::Claim).map(RowLock::forwarded).collect())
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
