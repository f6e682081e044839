//! Keeps the rows that long scans have read, in [`Pack`]s. RocksDB takes some 150 ns to give a row, even from its cache.
//!
//! **A pack has the newest version of each key in its span, as far as any view shows.** A writer drops the packs of its keys *after* it has
//! written them, and before any view has them. A reader announces a pack *before* it looks at its keys. So either the reader sees
//! the write, or the writer sees the pack.
//!
//! The packs' memory is taken from the block cache, for as long as they have it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use bytes::Bytes;
use parking_lot::RwLock;
use rocksdb::Cache;
use tidemark_base::{Direction, Fragment, Pack, Position, Span};
use tidemark_core::{Batch, DiskError, Store, Version, read_pack};

use super::small_bytes::SmallBytes;
use crate::budget::Budget;

const COUNT_BITS: u32 = 10;
/// The block cache gives way in steps of this size.
const LOAN_BYTES: usize = 256 << 10;

pub struct Packs {
    /// How many packs are kept or announced, by a hash of their fragment. It spares the reads and writes of other fragments the lock.
    counts: Vec<AtomicU32>,
    all: RwLock<All>,
}

struct All {
    /// By their starts. No two overlap.
    kept: BTreeMap<SmallBytes, Kept>,
    /// By the numbers by which their readers know them. A write ends the span at its key.
    announced: BTreeMap<u64, Span>,
    announcements: u64,
    /// Where the search for a pack to evict goes on.
    hand: SmallBytes,
    bytes: usize,
    borrowed_bytes: usize,
    block_cache: Cache,
    block_cache_bytes: usize,
}

struct Kept {
    pack: Arc<Pack>,
    /// Of its span, where it takes no trip to memory.
    end: SmallBytes,
    /// Since the hand last passed it.
    was_read: AtomicBool,
}

impl Packs {
    pub fn new(budget: &Budget) -> Self {
        let all = All {
            kept: BTreeMap::new(),
            announced: BTreeMap::new(),
            announcements: 0,
            hand: SmallBytes::new(&[]),
            bytes: 0,
            borrowed_bytes: 0,
            block_cache: budget.block_cache.clone(),
            block_cache_bytes: budget.block_cache_bytes,
        };
        Self { counts: Vec::from_iter((0..1 << COUNT_BITS).map(|_| AtomicU32::new(0))), all: RwLock::new(all) }
    }

    /// What [`Store::get`] would give, if a pack tells.
    #[inline]
    pub fn get(&self, key: &[u8], at: Position) -> Option<Option<Version>> {
        let all = self.may_have(key).then(|| self.all.read())?;
        let Some(row) = all.around(key)?.read().get(key) else { return Some(None) };
        let value = (!row.is_deletion).then(|| Bytes::copy_from_slice(row.value));
        (row.position <= at).then_some(Some(Version { position: row.position, number: row.version, value }))
    }

    /// See [`Store::pack`].
    pub fn at_end_of(&self, span: &Span, direction: Direction) -> Option<Arc<Pack>> {
        let all = self.may_have(&span.start).then(|| self.all.read())?;
        let kept = match direction {
            Direction::Forward => all.around(&span.start)?,
            Direction::Backward => all.last_before(&span.end).filter(|kept| span.end <= kept.pack.span.end)?,
        };
        Some(kept.read().clone())
    }

    /// Packs the first rows of `span`, up to the next pack.
    pub fn make(&self, span: &Span, store: &dyn Store) -> Result<Option<Arc<Pack>>, DiskError> {
        let (span, number) = self.announce(span);
        let pack = read_pack(store, &span).map(|pack| Some(Arc::new(pack)).filter(|pack| !pack.span.is_empty()));
        let mut all = self.all.write();
        let unwritten = all.announced.remove(&number).expect("only its reader removes it");
        if let Ok(Some(pack)) = &pack
            && pack.span.end <= unwritten.end
            && all.last_before(&pack.span.end).is_none_or(|other| other.pack.span.end <= span.start)
        {
            all.bytes += pack.footprint();
            all.kept.insert(
                SmallBytes::new(&span.start),
                Kept { pack: pack.clone(), end: SmallBytes::new(&pack.span.end), was_read: false.into() },
            );
            self.fit(&mut all);
        } else {
            self.count(&span.start).fetch_sub(1, SeqCst);
        }
        pack
    }

    /// Must follow each write of a batch, even one that has failed.
    pub fn note_written(&self, batch: &Batch) {
        std::sync::atomic::fence(SeqCst);
        let mut keys = batch.versions.iter().map(|(key, _)| key).filter(|key| self.may_have(key)).peekable();
        if keys.peek().is_none() && batch.dropped.is_empty() {
            return;
        }
        let mut all = self.all.write();
        for key in keys {
            for span in all.announced.values_mut().filter(|span| span.contains(key)) {
                span.end = Bytes::copy_from_slice(key);
            }
            if let Some(start) = all.around(key).map(|kept| kept.pack.span.start.clone()) {
                self.remove(&start, &mut all);
            }
        }
        for dropped in batch.dropped.iter().filter(|span| !span.is_empty()) {
            all.announced.values_mut().for_each(|span| span.end = span.start.clone());
            while let Some(kept) = all.last_before(&dropped.end).filter(|kept| dropped.start < kept.pack.span.end) {
                self.remove(&kept.pack.span.start.clone(), &mut all);
            }
        }
        self.fit(&mut all);
    }

    fn announce(&self, span: &Span) -> (Span, u64) {
        let mut all = self.all.write();
        let next = all.kept.range::<[u8], _>((Excluded(&span.start[..]), Unbounded)).next();
        let end = next.map_or(&span.end, |(_, next)| (&next.pack.span.start).min(&span.end));
        // It is counted under one fragment.
        let end = span.fragment().span().end.min(end.clone());
        let (span, number) = (Span { start: span.start.clone(), end }, all.announcements);
        all.announcements += 1;
        all.announced.insert(number, span.clone());
        self.count(&span.start).fetch_add(1, SeqCst);
        (span, number)
    }

    /// Evicts what is beyond half of the block cache, and has that make room for the rest.
    fn fit(&self, all: &mut All) {
        while all.bytes > all.block_cache_bytes / 2 {
            let next = all.kept.range::<[u8], _>((Excluded(&all.hand[..]), Unbounded)).next();
            let (start, kept) = next.or(all.kept.first_key_value()).expect("only packs are counted");
            let (start, was_read) = (start.clone(), kept.was_read.swap(false, Relaxed));
            if !was_read {
                self.remove(&start, all);
            }
            all.hand = start;
        }
        let needed_bytes = all.bytes.next_multiple_of(LOAN_BYTES);
        if std::mem::replace(&mut all.borrowed_bytes, needed_bytes) != needed_bytes {
            all.block_cache.set_capacity(all.block_cache_bytes - needed_bytes);
        }
    }

    fn remove(&self, start: &[u8], all: &mut All) {
        all.bytes -= all.kept.remove(start).expect("it was just found").pack.footprint();
        self.count(start).fetch_sub(1, SeqCst);
    }

    #[inline]
    fn may_have(&self, key: &[u8]) -> bool {
        self.count(key).load(SeqCst) > 0
    }

    #[inline]
    fn count(&self, key: &[u8]) -> &AtomicU32 {
        let hash = u64::from_be_bytes(Fragment::of(key).prefix()).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        &self.counts[(hash >> (u64::BITS - COUNT_BITS)) as usize]
    }
}

impl All {
    fn around(&self, key: &[u8]) -> Option<&Kept> {
        let (_, kept) = self.kept.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key < &kept.end[..]).then_some(kept)
    }

    fn last_before(&self, bound: &[u8]) -> Option<&Kept> {
        Some(self.kept.range::<[u8], _>((Unbounded, Excluded(bound))).next_back()?.1)
    }
}

/// The store that replaces this one has the same block cache.
impl Drop for All {
    fn drop(&mut self) {
        if self.borrowed_bytes > 0 {
            self.block_cache.set_capacity(self.block_cache_bytes);
        }
    }
}

impl Kept {
    fn read(&self) -> &Arc<Pack> {
        if !self.was_read.load(Relaxed) {
            self.was_read.store(true, Relaxed);
        }
        &self.pack
    }
}
