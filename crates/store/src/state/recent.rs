//! A cache of the newest versions of the rows that are read most. It saves making a RocksDB iterator for each read.
//!
//! An entry holds *every* version of its row from its oldest on, so what it answers is exact. Writers tell the cache
//! after they have told RocksDB. A reader may add what it found in RocksDB only if no writer has come by since it missed.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use rustc_hash::FxBuildHasher;
use tidemark_base::{Position, Span};
use tidemark_core::Version;

const SHARDS: usize = 32;
/// Enough for a read that is some hundreds of milliseconds behind a hot row.
const VERSIONS_MAX: usize = 128;
const VALUE_BYTES_MAX: usize = 1024;

pub struct Recent(Vec<Mutex<Shard>>);

pub enum Lookup {
    Found(Option<Version>),
    /// The row is here, but not that far back.
    TooOld,
    Missed(Miss),
}

/// Leave to add a row.
pub struct Miss {
    write_count: u64,
}

struct Shard {
    rows: Cache<Box<[u8]>, Entry, Weight, RandomState>,
    write_count: u64,
}

#[derive(Default)]
struct Entry {
    /// Oldest first. Empty if the row has no version at all.
    versions: VecDeque<Version>,
    value_bytes: usize,
}

#[derive(Clone)]
struct Weight;

impl Recent {
    pub fn new(bytes: usize) -> Self {
        let shard_bytes = bytes / SHARDS;
        let rows =
            || Cache::with(shard_bytes / 256, shard_bytes as u64, Weight, RandomState::new(), Default::default());
        Self((0..SHARDS).map(|_| Mutex::new(Shard { rows: rows(), write_count: 0 })).collect())
    }

    pub fn get(&self, key: &[u8], at: Position) -> Lookup {
        let shard = self.shard(key).lock();
        let Some(Entry { versions, .. }) = shard.rows.get(key) else {
            return Lookup::Missed(Miss { write_count: shard.write_count });
        };
        match versions.iter().rev().find(|version| version.position <= at) {
            None if !versions.is_empty() => Lookup::TooOld,
            found => Lookup::Found(found.cloned()),
        }
    }

    /// `newest` must have been read after the miss.
    pub fn fill(&self, key: &[u8], miss: Miss, newest: Option<&Version>) {
        let value_bytes = newest.map_or(0, value_bytes);
        let mut shard = self.shard(key).lock();
        if shard.write_count == miss.write_count && value_bytes <= VALUE_BYTES_MAX {
            shard.rows.insert(key.into(), Entry { versions: newest.into_iter().cloned().collect(), value_bytes });
        }
    }

    pub fn write(&self, key: &[u8], version: &Version) {
        let mut shard = self.shard(key).lock();
        shard.write_count += 1;
        if value_bytes(version) > VALUE_BYTES_MAX {
            shard.rows.remove(key);
        } else if let Some(mut entry) = shard.rows.peek_mut(key) {
            entry.add(version);
        }
        // Entries that grow in place evict nothing by themselves.
        let capacity = shard.rows.capacity();
        if shard.rows.weight() > capacity {
            shard.rows.set_capacity(capacity);
        }
    }

    pub fn forget(&self, key: &[u8]) {
        let mut shard = self.shard(key).lock();
        shard.write_count += 1;
        shard.rows.remove(key);
    }

    pub fn forget_spans(&self, spans: &[Span]) {
        for mut shard in self.0.iter().map(Mutex::lock) {
            shard.write_count += 1;
            shard.rows.retain(|key, _| !spans.iter().any(|span| span.contains(key)));
        }
    }

    fn shard(&self, key: &[u8]) -> &Mutex<Shard> {
        &self.0[FxBuildHasher.hash_one(key) as usize % SHARDS]
    }
}

impl Entry {
    fn add(&mut self, version: &Version) {
        if self.versions.front().is_some_and(|oldest| version.position < oldest.position) {
            return;
        }
        // The value may be a slice of a whole log entry, which it must not keep alive.
        let copy = Version { value: version.value.as_deref().map(Bytes::copy_from_slice), ..*version };
        self.value_bytes += value_bytes(&copy);
        let place = self.versions.iter().rposition(|other| other.position <= copy.position);
        let gone = match place {
            Some(place) if self.versions[place].position == copy.position => {
                Some(std::mem::replace(&mut self.versions[place], copy))
            }
            _ => {
                self.versions.insert(place.map_or(0, |place| place + 1), copy);
                (self.versions.len() >= VERSIONS_MAX).then(|| self.versions.pop_front()).flatten()
            }
        };
        self.value_bytes -= gone.as_ref().map_or(0, value_bytes);
    }
}

impl Weighter<Box<[u8]>, Entry> for Weight {
    fn weight(&self, key: &Box<[u8]>, entry: &Entry) -> u64 {
        const ENTRY_OVERHEAD_BYTES: usize = 128;
        const VALUE_OVERHEAD_BYTES: usize = 32;
        let versions = entry.versions.capacity() * (size_of::<Version>() + VALUE_OVERHEAD_BYTES);
        (ENTRY_OVERHEAD_BYTES + key.len() + versions + entry.value_bytes) as u64
    }
}

fn value_bytes(version: &Version) -> usize {
    version.value.as_ref().map_or(0, Bytes::len)
}
