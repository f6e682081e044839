//! A write-back cache of rows' recent versions.
//!
//! A new version is only added here. It is *dirty* until its [generation](super::generation) has been written back to
//! RocksDB, and *clean* after that. A dirty version leaves only if no read can need it any more, so most versions of a
//! hot row never reach RocksDB at all. Clean rows stay for as long as they are read and there is room.
//!
//! A row's versions are thus those here together with those in RocksDB. A reader must look here first, since versions
//! move from here to there. It need not look there if the row is *complete*: once a reader has found the newest version
//! in RocksDB, the cache has every version from that one on.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use foldhash::fast::RandomState;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tidemark_base::{Position, Span};
use tidemark_core::{Retention, Version};

use super::small_bytes::SmallBytes;

/// A shard is locked while it grows or evicts, so it must be small.
const SHARD_BYTES: usize = 256 << 10;
/// Enough for a read that is some hundreds of milliseconds behind a hot row.
const CLEAN_VERSIONS_MAX: usize = 128;
/// A larger value is not cached for having been read.
const FILL_BYTES_MAX: usize = 1024;
/// How many versions are added side by side.
const GROUP: usize = 16;
/// The generation of a version that came from RocksDB.
const STORED: u32 = 0;

pub struct RowCache {
    shards: Vec<Mutex<Shard>>,
    hasher: RandomState,
    /// The versions of this generation and of all before it are clean.
    written_back: AtomicU32,
}

pub enum Lookup {
    Exact(Option<Version>),
    /// The newest version that the cache has. RocksDB may have a newer one. There is a [`Miss`] unless the row is
    /// complete from some later position.
    Partial(Option<Version>, Option<Miss>),
}

/// Permission to make a row complete.
pub struct Miss {
    departures: u64,
}

struct Shard {
    rows: HashMap<SmallBytes, Row, RandomState>,
    bytes: usize,
    /// [`SHARD_BYTES`], and what dirty versions have added to that. Those count against their generation.
    evict_at_bytes: usize,
    /// Counts the times that RocksDB has come to have versions that the shard lacks, or has lost any that it has.
    departures: u64,
}

#[derive(Default)]
struct Row {
    /// Oldest first. Of two at one position, the second replaces the first.
    versions: Vec<Cached>,
    /// Every version from this position on that a read may need is here.
    complete_from: Option<Position>,
    /// The newest generation that it has had a version in.
    generation: u32,
    value_heap_bytes: usize,
    /// Since the last eviction.
    was_read: bool,
}

struct Cached {
    position: Position,
    number: u64,
    generation: u32,
    is_deletion: bool,
    value: SmallBytes,
}

impl RowCache {
    pub fn new(bytes: usize) -> Self {
        let shard = || Shard { rows: HashMap::default(), bytes: 0, evict_at_bytes: SHARD_BYTES, departures: 0 };
        Self {
            shards: (0..bytes.div_ceil(SHARD_BYTES)).map(|_| Mutex::new(shard())).collect(),
            hasher: RandomState::default(),
            written_back: AtomicU32::new(STORED),
        }
    }

    pub fn written_back(&self) -> u32 {
        self.written_back.load(Ordering::SeqCst)
    }

    pub fn get(&self, key: &[u8], at: Position) -> Lookup {
        let mut shard = self.shard(key);
        let miss = Miss { departures: shard.departures };
        let Some(row) = shard.rows.get_mut(key) else { return Lookup::Partial(None, Some(miss)) };
        row.was_read = true;
        let found = row.versions[..row.count_through(at)].last().map(Cached::to_version);
        match row.complete_from {
            Some(from) if from <= found.as_ref().map_or(Position::MIN, |it| it.position) => Lookup::Exact(found),
            Some(_) => Lookup::Partial(found, None),
            None => Lookup::Partial(found, Some(miss)),
        }
    }

    /// Makes a row complete. `newest` is its newest version in RocksDB, and must have been read after the miss.
    pub fn fill(&self, key: &[u8], miss: Miss, newest: Option<&Version>) {
        let is_small = newest.iter().flat_map(|it| &it.value).all(|value| value.len() <= FILL_BYTES_MAX);
        let mut shard = self.shard(key);
        if shard.departures == miss.departures && is_small {
            shard.update(key, |row| {
                if let Some(newest) = newest.filter(|it| !row.versions.iter().any(|own| own.position == it.position)) {
                    row.insert(Cached::new(newest, STORED));
                }
                row.complete_from.get_or_insert(newest.map_or(Position::MIN, |it| it.position));
            });
            shard.evict_if_full(self.written_back());
        }
    }

    /// Adds dirty versions to the `open` generation, and tells `first` of each row that had none in it. Returns how much
    /// more memory the rows take. `retention` must have come with that generation or an earlier one.
    ///
    /// Only one thread may be in here at a time, since it locks several shards in no fixed order.
    pub fn add<'a>(
        &self,
        versions: &[&'a (Bytes, Version)],
        (open, retention): (u32, &Retention),
        mut first: impl FnMut(&'a [u8]),
    ) -> isize {
        let mut growth = 0;
        for group in versions.chunks(GROUP) {
            // Finding a row takes three trips to memory. The processor makes several rows' trips at once, but only if no
            // lock is taken or released between them, and little else is done.
            let mut locked = SmallVec::<[(usize, MutexGuard<Shard>); GROUP]>::new();
            let lock = |number| {
                locked.iter().position(|(other, _)| *other == number).unwrap_or_else(|| {
                    locked.push((number, self.shards[number].lock()));
                    locked.len() - 1
                })
            };
            let places: SmallVec<[_; GROUP]> = group.iter().map(|(key, _)| self.shard_number(key)).map(lock).collect();
            for (&place, (key, _)) in places.iter().zip(group) {
                std::hint::black_box(
                    locked[place].1.rows.get(&key[..]).and_then(|row| Some(row.versions.last()?.number)),
                );
            }
            let written_back = self.written_back();
            for (&place, (key, version)) in places.iter().zip(group) {
                let shard = &mut locked[place].1;
                let before = shard.bytes as isize;
                if shard.add(key, Cached::new(version, open), written_back, retention) {
                    first(key);
                }
                growth += shard.bytes as isize - before;
            }
        }
        growth
    }

    pub fn is_dirty(&self, key: &[u8]) -> bool {
        self.shard(key).rows.get(key).is_some_and(|row| row.generation > self.written_back())
    }

    /// Every version of the row that is here, oldest first.
    pub fn versions(&self, key: &[u8]) -> Vec<Version> {
        self.shard(key).rows.get(key).into_iter().flat_map(|row| &row.versions).map(Cached::to_version).collect()
    }

    /// Shows the position, number and value of each of the row's versions in a closed `generation`, newest first, but for
    /// those that `retention` lets go.
    pub fn visit_generation(
        &self,
        key: &[u8],
        generation: u32,
        retention: &Retention,
        mut visit: impl FnMut(Position, u64, Option<&[u8]>),
    ) {
        let (shard, mut newer) = (self.shard(key), None);
        let row = shard.rows.get(key).expect("a dirty row is never evicted");
        // A crash may lose the later generations, so their versions hide nothing.
        for version in row.versions.iter().rev().filter(|version| version.generation <= generation) {
            let newer = newer.replace(version.position);
            let is_hidden = newer == Some(version.position) || retention.is_obsolete(key, version.position, newer);
            if version.generation == generation && !is_hidden {
                visit(version.position, version.number, (!version.is_deletion).then_some(&version.value));
            }
        }
    }

    /// RocksDB now has `generation`, so its rows can be evicted. Most were here only to be written, and those go at once.
    pub fn note_written_back(&self, generation: u32) {
        self.written_back.store(generation, Ordering::SeqCst);
        for mut shard in self.shards.iter().map(Mutex::lock) {
            shard.evict_at_bytes = SHARD_BYTES;
            let is_of_use = |row: &Row| row.was_read && row.complete_from.is_some();
            shard.remove_where(|_, row, _| row.generation == generation && !is_of_use(row));
            shard.evict_if_full(generation);
        }
    }

    /// The row has been changed in RocksDB, behind the cache's back.
    pub fn invalidate(&self, key: &[u8]) {
        let (mut shard, written_back) = (self.shard(key), self.written_back());
        shard.departures += 1;
        match shard.rows.get(key) {
            None => {}
            Some(row) if row.generation <= written_back => shard.remove(key),
            Some(_) => shard.update(key, |row| {
                row.complete_from = None;
                row.drop_clean(row.versions.len(), written_back);
            }),
        }
    }

    /// The rows in `spans`, none of which is dirty, have been removed from RocksDB.
    pub fn remove_spans(&self, spans: &[Span]) {
        for mut shard in self.shards.iter().map(Mutex::lock) {
            shard.remove_where(|key, _, _| spans.iter().any(|span| span.contains(key)));
        }
    }

    fn shard(&self, key: &[u8]) -> MutexGuard<'_, Shard> {
        self.shards[self.shard_number(key)].lock()
    }

    fn shard_number(&self, key: &[u8]) -> usize {
        (self.hasher.hash_one(key) % self.shards.len() as u64) as usize
    }
}

impl Shard {
    /// Says whether the version is the row's first in its generation, which is the open one.
    fn add(&mut self, key: &[u8], version: Cached, written_back: u32, retention: &Retention) -> bool {
        let (before, open, mut has_dropped) = (self.bytes, version.generation, false);
        let is_first = self.update(key, |row| {
            if row.versions.len() == row.versions.capacity() {
                // A generation that is being written back must go as it was when it closed.
                row.collect(key, retention, |generation| generation == open || generation <= written_back);
                let excess = row.versions.len().saturating_sub(CLEAN_VERSIONS_MAX);
                has_dropped = row.drop_clean(excess, written_back);
                row.versions.shrink_to(4 * row.versions.len());
                row.versions.reserve_exact(row.versions.len() / 2 + 1);
            }
            row.insert(version);
            std::mem::replace(&mut row.generation, open) != open
        });
        self.departures += u64::from(has_dropped);
        self.evict_at_bytes = (self.evict_at_bytes + self.bytes).saturating_sub(before).max(SHARD_BYTES);
        is_first
    }

    /// Changes a row, which it adds if need be, and keeps count of its size.
    fn update<T>(&mut self, key: &[u8], change: impl FnOnce(&mut Row) -> T) -> T {
        let (row, before) = match self.rows.get_mut(key) {
            Some(row) => {
                let bytes = row.bytes(key);
                (row, bytes)
            }
            None => (self.rows.entry(SmallBytes::new(key)).or_default(), 0),
        };
        let result = change(row);
        self.bytes = self.bytes + row.bytes(key) - before;
        result
    }

    fn remove(&mut self, key: &[u8]) {
        self.bytes -= self.rows.remove(key).map_or(0, |row| row.bytes(key));
    }

    /// `is_gone` is also told the shard's size so far.
    fn remove_where(&mut self, mut is_gone: impl FnMut(&[u8], &mut Row, usize) -> bool) {
        self.departures += 1;
        self.rows.retain(|key, row| {
            let is_gone = is_gone(key, row, self.bytes);
            self.bytes -= if is_gone { row.bytes(key) } else { 0 };
            !is_gone
        });
    }

    /// Evicts clean rows until an eighth of the shard is free: first those that have not been read since the last time,
    /// and then any. So rows that are read only once push out none that are read often.
    fn evict_if_full(&mut self, written_back: u32) {
        const SLACK_BYTES: usize = SHARD_BYTES / 8;
        if self.bytes < self.evict_at_bytes {
            return;
        }
        let wanted_bytes = self.evict_at_bytes - SLACK_BYTES;
        for _ in 0..2 {
            if self.bytes > wanted_bytes {
                self.remove_where(|_, row, bytes| {
                    let was_read = std::mem::take(&mut row.was_read);
                    !was_read && row.generation <= written_back && bytes > wanted_bytes
                });
            }
        }
        self.evict_at_bytes = self.evict_at_bytes.max(self.bytes + SLACK_BYTES);
    }
}

impl Row {
    fn bytes(&self, key: &[u8]) -> usize {
        // A hash table is about two thirds full.
        let entry_bytes = size_of::<(SmallBytes, Self)>() * 3 / 2 + key.len();
        entry_bytes + self.versions.capacity() * size_of::<Cached>() + self.value_heap_bytes
    }

    /// How many versions are at or before `at`. Usually that is all or nearly all, so the search starts at the end.
    fn count_through(&self, at: Position) -> usize {
        let is_through = |version: &Cached| version.position <= at;
        let (old, new) = self.versions.split_at(self.versions.len().saturating_sub(8));
        new.iter().rposition(is_through).map_or_else(|| old.partition_point(is_through), |last| old.len() + last + 1)
    }

    fn insert(&mut self, version: Cached) {
        self.value_heap_bytes += version.value.heap_bytes();
        self.versions.reserve_exact(1);
        self.versions.insert(self.count_through(version.position), version);
    }

    /// Drops the versions that `retention` lets go, from the generations that `may_change`.
    fn collect(&mut self, key: &[u8], retention: &Retention, may_change: impl Fn(u32) -> bool) {
        let mut kept = 0;
        for place in 0..self.versions.len() {
            let (version, newer) = (&self.versions[place], self.versions.get(place + 1).map(|it| it.position));
            if may_change(version.generation) && retention.is_obsolete(key, version.position, newer) {
                self.value_heap_bytes -= version.value.heap_bytes();
            } else {
                self.versions.swap(kept, place);
                kept += 1;
            }
        }
        self.versions.truncate(kept);
    }

    /// Drops the clean versions among the oldest `count`, and says whether there were any.
    fn drop_clean(&mut self, count: usize, written_back: u32) -> bool {
        let is_clean = |version: &Cached| version.generation <= written_back;
        let Some(last) = self.versions[..count].iter().rposition(is_clean) else { return false };
        if let Some(from) = &mut self.complete_from {
            *from = self.versions[last + 1].position.max(*from);
        }
        let dropped = self.versions.extract_if(..count, |version| is_clean(version));
        self.value_heap_bytes -= dropped.map(|version| version.value.heap_bytes()).sum::<usize>();
        true
    }
}

impl Cached {
    /// Copies the value, which may be a slice of a whole log entry and must not keep that alive.
    fn new(Version { position, number, value }: &Version, generation: u32) -> Self {
        let (is_deletion, value) = (value.is_none(), SmallBytes::new(value.as_deref().unwrap_or_default()));
        Self { position: *position, number: *number, generation, is_deletion, value }
    }

    fn to_version(&self) -> Version {
        let value = (!self.is_deletion).then(|| Bytes::copy_from_slice(&self.value));
        Version { position: self.position, number: self.number, value }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::Tick;

    use super::*;

    const KEY: &[u8] = b"a hot row";

    fn at(tick: u64) -> Position {
        Position::end_of(Tick(tick))
    }

    fn add(cache: &RowCache, ticks: std::ops::Range<u64>, open: u32, horizon: u64) -> Retention {
        let retention = Retention { horizon: at(horizon), ..Retention::default() };
        for tick in ticks {
            cache.add(
                &[&(KEY.into(), Version { position: at(tick), number: tick, value: None })],
                (open, &retention),
                drop,
            );
        }
        retention
    }

    fn to_write_back(cache: &RowCache, generation: u32, retention: &Retention) -> Vec<u64> {
        let mut numbers = Vec::new();
        cache.visit_generation(KEY, generation, retention, |_, number, _| numbers.push(number));
        numbers
    }

    #[test]
    fn a_generation_is_written_back_as_it_was_when_it_closed() {
        let cache = RowCache::new(SHARD_BYTES);
        let first = add(&cache, 1..10, 1, 7);
        let second = add(&cache, 10..1000, 2, 998);
        assert!(cache.versions(KEY).len() < 20, "what no read needs is dropped from the open generation");
        assert_eq!(to_write_back(&cache, 1, &first), [9, 8, 7]);
        assert_eq!(to_write_back(&cache, 2, &second), [999, 998]);
    }

    #[test]
    fn a_flood_of_cold_reads_evicts_neither_a_dirty_row_nor_one_that_is_read_often() {
        let cache = RowCache::new(SHARD_BYTES);
        let is_cached = |key: &[u8]| match cache.get(key, Position::MAX) {
            Lookup::Partial(_, Some(miss)) => {
                cache.fill(key, miss, None);
                false
            }
            _ => true,
        };
        let retention = add(&cache, 1..2, 1, 0);
        is_cached(b"a row that is read often");
        for cold in 0..20_000u64 {
            assert!(is_cached(b"a row that is read often") && !is_cached(&cold.to_be_bytes()));
        }
        assert!(cache.shards[0].lock().bytes < 2 * SHARD_BYTES);
        assert_eq!(to_write_back(&cache, 1, &retention), [1]);
    }
}
