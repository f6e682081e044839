//! The batches that RocksDB does not have yet.
//!
//! Batches join the *open* generation. When that is large enough, or the store is flushed, it is *closed* and written
//! back whole and in key order, while a new one takes the batches that follow. So RocksDB still gets a prefix of the
//! batches. A generation has their records, and the keys of their rows, whose versions are in the [cache](super::cache).
//!
//! Most of what a generation gets is never scanned before it is written back. So new keys and records wait in lists, and
//! are *sorted in* only when a reader needs them, or a list has grown long.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use tidemark_base::{Direction, Fragment};
use tidemark_core::RecordWrite;

use super::encoding::Progress;
use super::small_bytes::SmallBytes;

/// Long enough for the key of a page of the change feed.
pub type RecordKey = SmallBytes<38>;

/// What an entry of a B-tree takes, with its share of the empty places and its value's allocation.
const ROW_KEY_BYTES: usize = 56;
const RECORD_BYTES: usize = 160;
/// Every read of records looks at every deleted range, so they count for more than they take.
const DELETED_RANGE_BYTES: usize = 16 << 10;
/// Sorting in this many takes about half a millisecond, for which the generation is locked.
const UNSORTED_MAX: usize = 2048;

#[derive(Default)]
pub struct Generation {
    pub number: u32,
    pub rows: BTreeMap<SmallBytes, ()>,
    /// Those that no later range of this generation has deleted.
    pub records: BTreeMap<RecordKey, Bytes>,
    /// They cover the records of earlier generations and of RocksDB.
    pub deleted_ranges: Vec<(Bytes, Bytes)>,
    /// As of its last batch, if it has any.
    pub progress: Option<Progress>,
    /// By the prefix of their fragment. No list is empty.
    unsorted_rows: BTreeMap<[u8; Fragment::BYTES], Vec<SmallBytes>>,
    unsorted_records: Vec<(RecordKey, Bytes)>,
}

/// The generations that have not been written back. A reader takes a copy of this *before* it turns to RocksDB, so
/// that it misses nothing that is written back meanwhile.
#[derive(Clone)]
pub struct Generations {
    pub open: Arc<RwLock<Generation>>,
    pub closed: Option<Arc<RwLock<Generation>>>,
}

impl Generation {
    /// Returns how much memory that takes.
    pub fn add_row(&mut self, key: &[u8]) -> usize {
        let (prefix, key) = (Fragment::of(key).prefix(), SmallBytes::new(key));
        let (bytes, unsorted) = (ROW_KEY_BYTES + key.heap_bytes(), self.unsorted_rows.entry(prefix).or_default());
        unsorted.push(key);
        if unsorted.len() == UNSORTED_MAX {
            self.sort_in_rows(prefix);
        }
        bytes
    }

    /// Returns how much memory that takes.
    pub fn add_record(&mut self, record: &RecordWrite) -> usize {
        match record {
            RecordWrite::Put { key, value } => {
                self.unsorted_records.push((RecordKey::new(key), value.clone()));
                if self.unsorted_records.len() == UNSORTED_MAX {
                    self.sort_in_records();
                }
                RECORD_BYTES + value.len()
            }
            RecordWrite::DeleteRange { start, end } if start < end => {
                let range = RecordKey::new(start)..RecordKey::new(end);
                self.unsorted_records.retain(|(key, _)| !range.contains(key));
                self.records.extract_if(range, |_, _| true).for_each(drop);
                self.deleted_ranges.push((start.clone(), end.clone()));
                DELETED_RANGE_BYTES
            }
            RecordWrite::DeleteRange { .. } => 0,
        }
    }

    /// A fragment that has unsorted keys, and perhaps some from `start` up to `end`.
    fn unsorted_fragment(&self, start: &[u8], end: &[u8]) -> Option<[u8; Fragment::BYTES]> {
        let first = start.first_chunk().copied().unwrap_or_default();
        self.unsorted_rows.range(first..).next().map(|(&prefix, _)| prefix).filter(|prefix| &prefix[..] < end)
    }

    fn sort_in_rows(&mut self, prefix: [u8; Fragment::BYTES]) {
        let mut keys = self.unsorted_rows.remove(&prefix).unwrap_or_default();
        keys.sort_unstable();
        self.rows.extend(keys.into_iter().map(|key| (key, ())));
    }

    fn sort_in_records(&mut self) {
        self.records.extend(self.unsorted_records.drain(..));
    }

    fn deleted_range_around(&self, key: &[u8]) -> Option<&(Bytes, Bytes)> {
        self.deleted_ranges.iter().find(|(start, end)| &start[..] <= key && key < &end[..])
    }
}

impl Generations {
    pub fn new() -> Self {
        Self { open: Self::numbered(1), closed: None }
    }

    /// Closes the open generation, and opens one with this number.
    pub fn advance(&mut self, number: u32) {
        let earlier = self.closed.replace(std::mem::replace(&mut self.open, Self::numbered(number)));
        assert!(earlier.is_none(), "generations are written back in order");
    }

    /// Must come before any read of the rows from `start` up to `end`.
    pub fn sort_in_rows(&self, start: &[u8], end: &[u8]) {
        self.newest_first().for_each(|generation| sort_in_rows(generation, start, end));
    }

    /// Must come before any read of the records.
    pub fn sort_in_records(&self) {
        self.newest_first().for_each(sort_in_records);
    }

    /// The record's value, `Some(None)` if it has been deleted, and `None` if only RocksDB knows.
    pub fn record(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.newest_first().find_map(|generation| {
            let generation = generation.read();
            let value = generation.records.get(key).cloned();
            (value.is_some() || generation.deleted_range_around(key).is_some()).then_some(value)
        })
    }

    /// A range that covers `key`, and whose records in RocksDB have been deleted.
    pub fn deleted_range_around(&self, key: &[u8]) -> Option<(Bytes, Bytes)> {
        self.newest_first().find_map(|generation| generation.read().deleted_range_around(key).cloned())
    }

    /// The keys from `start` up to but not including `end` in the map that `choose` takes from each generation. It holds
    /// no lock between two of them.
    pub fn keys<const N: usize, T>(
        &self,
        choose: fn(&Generation) -> &BTreeMap<SmallBytes<N>, T>,
        (start, end): (&[u8], &[u8]),
        direction: Direction,
    ) -> impl Iterator<Item = SmallBytes<N>> {
        let mut last: Option<SmallBytes<N>> = None;
        std::iter::from_fn(move || {
            let rest = match (last.as_deref(), direction) {
                (Some(last), Direction::Forward) => (Bound::Excluded(last), Bound::Excluded(end)),
                (last, _) => (Bound::Included(start), Bound::Excluded(last.unwrap_or(end))),
            };
            let firsts = self.newest_first().filter_map(|generation| {
                let generation = generation.read();
                let mut keys = choose(&generation).range::<[u8], _>(rest).map(|(key, _)| key.clone());
                if direction == Direction::Forward { keys.next() } else { keys.next_back() }
            });
            let next = if direction == Direction::Forward { firsts.min() } else { firsts.max() }?;
            Some(last.insert(next).clone())
        })
    }

    fn newest_first(&self) -> impl Iterator<Item = &RwLock<Generation>> {
        [&self.open].into_iter().chain(&self.closed).map(Arc::as_ref)
    }

    fn numbered(number: u32) -> Arc<RwLock<Generation>> {
        Arc::new(RwLock::new(Generation { number, ..Generation::default() }))
    }
}

/// Makes a closed generation ready to be written back.
pub fn sort_in_all(generation: &RwLock<Generation>) {
    sort_in_rows(generation, &[], &[u8::MAX; Fragment::BYTES + 1]);
    sort_in_records(generation);
}

/// A write-back may finish the sorting first, and then holds its read lock for long. So nobody waits for that to end.
const LOCK_WAIT: Duration = Duration::from_millis(1);

fn sort_in_rows(generation: &RwLock<Generation>, start: &[u8], end: &[u8]) {
    // Each fragment is done once, or a stream of new keys could keep this going.
    let mut from = SmallBytes::<30>::new(start);
    loop {
        let Some(prefix) = generation.read().unsorted_fragment(&from, end) else { return };
        if let Some(mut generation) = generation.try_write_for(LOCK_WAIT) {
            generation.sort_in_rows(prefix);
            from = SmallBytes::new(&(u64::from_be_bytes(prefix) + 1).to_be_bytes());
        }
    }
}

fn sort_in_records(generation: &RwLock<Generation>) {
    while !generation.read().unsorted_records.is_empty() {
        if let Some(mut generation) = generation.try_write_for(LOCK_WAIT) {
            return generation.sort_in_records();
        }
    }
}
