//! Keeps RocksDB's iterators from one read to the next. Making one and dropping it costs about as much as its seek.
//!
//! An iterator shows the rows as they were when it was made. But RocksDB is written only every few seconds, so one that was made
//! since the last write is as good as a new one. A writer says so [here](Iterators::outdate) before it lets the cache forget
//! anything, and a reader looks in the cache first. So a reader misses no version that a new iterator would have shown.

use std::sync::Arc;

use parking_lot::Mutex;
use rocksdb::{DB, DBRawIterator, ReadOptions};

/// Of each kind. Each holds a few blocks in the cache.
const IDLE_MAX: usize = 8;
const TOMBSTONES_MAX: u64 = 64;

pub struct Iterators {
    rocks: Arc<DB>,
    idle: Mutex<Idle>,
}

#[derive(Clone, Copy)]
pub enum Kind {
    /// Stays in the row that it seeks to, and skips the files whose filters rule that row out.
    Row,
    /// Goes through all rows, and gives up a move that meets many tombstones.
    Scan,
}

#[derive(Default)]
struct Idle {
    /// Counts the calls of [`Iterators::outdate`].
    era: u64,
    by_kind: [Vec<Owned>; 2],
}

self_cell::self_cell!(
    struct Owned {
        owner: Arc<DB>,
        #[covariant]
        dependent: DBRawIterator,
    }
);

impl Kind {
    pub fn options(self) -> ReadOptions {
        let mut options = ReadOptions::default();
        match self {
            Self::Row => options.set_prefix_same_as_start(true),
            Self::Scan => {
                options.set_total_order_seek(true);
                options.set_max_skippable_internal_keys(TOMBSTONES_MAX);
            }
        }
        options
    }
}

impl Iterators {
    pub fn new(rocks: Arc<DB>) -> Self {
        Self { rocks, idle: Mutex::default() }
    }

    /// The iterator may be anywhere, so `read` must begin with a seek.
    pub fn with<T>(&self, kind: Kind, read: impl FnOnce(&mut DBRawIterator) -> T) -> T {
        let mut idle = self.idle.lock();
        let (era, kept) = (idle.era, idle.by_kind[kind as usize].pop());
        drop(idle);
        let new = || Owned::new(self.rocks.clone(), |rocks| rocks.raw_iterator_opt(kind.options()));
        let mut owned = kept.unwrap_or_else(new);
        let (result, is_sound) =
            owned.with_dependent_mut(|_, iterator| (read(iterator), iterator.valid() || iterator.status().is_ok()));
        let mut idle = self.idle.lock();
        if is_sound && idle.era == era && idle.by_kind[kind as usize].len() < IDLE_MAX {
            idle.by_kind[kind as usize].push(owned);
        }
        result
    }

    /// RocksDB has been written, or has files and write buffers to let go of.
    pub fn outdate(&self) {
        let mut idle = self.idle.lock();
        idle.era += 1;
        let outdated = std::mem::take(&mut idle.by_kind);
        drop(idle);
        drop(outdated);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_iterator_is_used_again_until_a_write_even_if_it_was_lent_out_then() {
        let folder = tempfile::tempdir().unwrap();
        let rocks = Arc::new(DB::open_default(folder.path()).unwrap());
        let iterators = Iterators::new(rocks.clone());
        let has = |key: &str| {
            iterators.with(Kind::Scan, |iterator| {
                iterator.seek(key);
                iterator.valid()
            })
        };
        assert!(!has("a"));
        rocks.put("a", "").unwrap();
        assert!(!has("a"), "it is the same iterator");
        iterators.outdate();
        assert!(has("a"));
        iterators.with(Kind::Scan, |_| {
            rocks.put("b", "").unwrap();
            iterators.outdate();
        });
        assert!(has("b"));
    }
}
