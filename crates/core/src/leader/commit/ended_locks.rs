//! The locks with which transactions have lately committed, in this leader's memory. journal/ended-locks.md has the reasons.
//!
//! Two blocks can be given one row: a place in its [line](super::row_queues) may be lost, and claims do not look there. The first
//! to commit leaves its locks here, and the other is refused. So is any lock but a claim, from a time of which this leader knows too little.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{LockKind, Position, RowLock, Strength};

/// For each of two generations. That is about 100,000 rows.
const BYTES_MAX: usize = 16 << 20;
const BYTES_PER_KEY: usize = 128;

type Generation = BTreeMap<Bytes, SmallVec<[Ended; 1]>>;

#[derive(Default)]
pub(in crate::leader) struct EndedLocks {
    newer: Generation,
    newer_bytes: usize,
    older: Generation,
    /// For each table, the latest of those that have been dropped.
    forgotten: BTreeMap<Bytes, Position>,
    /// Earlier leaders have committed nothing after this.
    began: Position,
}

/// The latest of one strength and kind.
struct Ended {
    strength: Strength,
    kind: LockKind,
    holder: u64,
    at: Position,
}

impl EndedLocks {
    pub fn after(began: Position) -> Self {
        Self { began, ..Self::default() }
    }

    /// Notes the `locks` of a transaction that commits `at` this position, unless it has lost one. It must then not commit.
    pub fn end(&mut self, locks: &[RowLock], at: Position) -> bool {
        let has_all = !locks.iter().any(|lock| self.is_lost(lock));
        locks.iter().filter(|_| has_all).for_each(|lock| self.note(lock, at));
        has_all
    }

    fn is_lost(&self, lock: &RowLock) -> bool {
        let Some(since) = lock.since else { return false };
        let (table, is_plain) = (RowLock::table_of(&lock.key), lock.kind == LockKind::Plain);
        let is_unknown = since < self.began || self.forgotten.get(table).is_some_and(|&latest| since < latest);
        if is_unknown && lock.kind != LockKind::Claim {
            return true;
        }
        // A commit that has written nothing may be sent again.
        let conflicts = |ended: &Ended| {
            let is_others = ended.holder != lock.holder && (is_plain || ended.kind != lock.kind);
            is_others && ended.at > since && ended.strength.excludes(lock.strength)
        };
        [&self.newer, &self.older].into_iter().any(|generation| {
            if lock.is_of_table() {
                let rest = generation.range::<[u8], _>((Bound::Included(table), Bound::Unbounded));
                rest.take_while(|(key, _)| key.starts_with(table)).flat_map(|(_, all)| all).any(conflicts)
            } else {
                [&lock.key[..], table].into_iter().filter_map(|key| generation.get(key)).flatten().any(conflicts)
            }
        })
    }

    fn note(&mut self, RowLock { key, strength, kind, holder, .. }: &RowLock, at: Position) {
        if self.newer_bytes >= BYTES_MAX {
            self.forget_older();
        }
        let all = self.newer.entry(key.clone()).or_insert_with(|| {
            self.newer_bytes += BYTES_PER_KEY + key.len();
            SmallVec::new()
        });
        let ended = Ended { strength: *strength, kind: *kind, holder: *holder, at };
        match all.iter_mut().find(|it| (it.strength, it.kind) == (*strength, *kind)) {
            // The early lane commits ahead of the late one.
            Some(earlier) if earlier.at > at => {}
            Some(earlier) => *earlier = ended,
            None => all.push(ended),
        }
    }

    fn forget_older(&mut self) {
        self.newer_bytes = 0;
        for (key, all) in std::mem::replace(&mut self.older, std::mem::take(&mut self.newer)) {
            let (table, at) = (RowLock::table_of(&key), all.iter().map(|it| it.at).max().unwrap_or_default());
            match self.forgotten.get_mut(table) {
                Some(latest) => *latest = at.max(*latest),
                None => drop(self.forgotten.insert(Bytes::copy_from_slice(table), at)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Fragment, LayoutId, OwnerId, TableId, Tick};

    use super::*;

    fn at(tick: u64) -> Position {
        Position { tick: Tick(tick), ..Position::default() }
    }

    fn lock((serial, row): (u32, u64), kind: LockKind, since: u64) -> [RowLock; 1] {
        let fragment = Fragment { table: TableId { layout: LayoutId::PRIVATE, serial }, owner: OwnerId(1) };
        let key = fragment.key(&row.to_be_bytes());
        [RowLock { key, strength: Strength::Update, kind, holder: since, since: Some(at(since)) }]
    }

    #[test]
    fn a_plain_lock_is_lost_where_memory_ends_and_a_claim_is_not() {
        let mut ended = EndedLocks::after(at(10));
        assert!(!ended.end(&lock((1, 0), LockKind::Plain, 9), at(11)));
        assert!(ended.end(&lock((1, 0), LockKind::Claim, 9), at(11)));
        for row in 0..(3 * BYTES_MAX / BYTES_PER_KEY) as u64 {
            assert!(ended.end(&lock((1, row), LockKind::Plain, 20 + row), at(21 + row)));
        }
        assert!(ended.newer.len() + ended.older.len() <= 2 * BYTES_MAX / BYTES_PER_KEY);
        assert!(!ended.end(&lock((1, 0), LockKind::Plain, 15), at(1 << 30)));
        assert!(ended.end(&lock((2, 0), LockKind::Plain, 15), at(1 << 30)));
        assert!(ended.end(&lock((1, u64::MAX), LockKind::Claim, 15), at(1 << 30)));
    }
}
