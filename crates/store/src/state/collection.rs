//! Removes old versions, during compactions.
//!
//! A compaction sees only some of a row's versions. That is enough to drop one that a newer one hides. It is not enough
//! to drop a deletion, which would uncover the versions in other files. So deletions are only noted here, and swept
//! later together with all that is older.

use std::collections::VecDeque;
use std::ffi::CStr;
use std::sync::Arc;

use parking_lot::Mutex;
use rocksdb::CompactionDecision;
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use tidemark_base::{Fragment, Position};
use tidemark_core::Retention;

use super::encoding::{self, Epoch, ValueHeader};

const FILTER_NAME: &CStr = c"tidemark.retention";

/// What a store shares with its compactions.
pub struct Collector {
    /// Its batch is durable. So whatever survives a crash was collected by a retention that the core knows of.
    retention: Mutex<Arc<Retention>>,
    /// Of the newest retention, durable or not. It goes back when a fill is about to bring old versions.
    settled: Mutex<Position>,
    deletions: Mutex<Deletions>,
}

/// The keys of versions to sweep. Those that are lost in a restart are noted again by a later compaction.
struct Deletions {
    keys: VecDeque<Box<[u8]>>,
    room_bytes: usize,
    /// Covers the deletions that found no room.
    overflow: Option<KeyRange>,
}

/// The first and the last of some stored keys.
pub type KeyRange = (Box<[u8]>, Box<[u8]>);

pub struct Filters(pub Arc<Collector>);

/// Is shown versions in order: rows rising, and each row's newest first.
pub struct Filter {
    collector: Arc<Collector>,
    retention: Arc<Retention>,
    row: Vec<u8>,
    /// The version of `row` that was shown last.
    newer: Option<(Position, Epoch)>,
}

impl Collector {
    pub fn new(sweep_bytes: usize) -> Self {
        let deletions = Deletions { keys: VecDeque::new(), room_bytes: sweep_bytes, overflow: None };
        Self { retention: Mutex::default(), settled: Mutex::new(Position::MAX), deletions: Mutex::new(deletions) }
    }

    pub fn set_retention(&self, retention: Retention) {
        *self.retention.lock() = Arc::new(retention);
    }

    pub fn requests_from(&self) -> Position {
        self.retention.lock().requests_from
    }

    pub fn keep_deletions_from(&self, settled: Position) {
        *self.settled.lock() = settled;
    }

    /// Takes the noted deletions that may go now.
    pub fn take_obsolete_deletions(&self) -> VecDeque<Box<[u8]>> {
        let mut retention = Retention::clone(&self.retention.lock());
        let mut deletions = self.deletions.lock();
        retention.settled = retention.settled.min(*self.settled.lock());
        let is_obsolete = |key: &[u8]| retention.is_deletion_obsolete(key, encoding::position_of(key));
        let (obsolete, waiting): (VecDeque<_>, _) = deletions.keys.drain(..).partition(|key| is_obsolete(key));
        deletions.keys = waiting;
        deletions.room_bytes += obsolete.iter().map(|key| note_bytes(key)).sum::<usize>();
        obsolete
    }

    pub fn take_overflow(&self) -> Option<KeyRange> {
        self.deletions.lock().overflow.take()
    }

    pub fn add_overflow(&self, first: &[u8], last: &[u8]) {
        let overflow = &mut self.deletions.lock().overflow;
        let (least, greatest) = overflow.get_or_insert_with(|| (first.into(), last.into()));
        if *first < **least {
            *least = first.into();
        }
        if *last > **greatest {
            *greatest = last.into();
        }
    }

    /// Notes a version if it is a deletion that can ever be swept. Returns false if there was no room for it.
    pub fn note(&self, version_key: &[u8], header: &ValueHeader) -> bool {
        if !header.is_deletion || Fragment::of(version_key).is_schema() {
            return true;
        }
        let mut deletions = self.deletions.lock();
        let Some(room_bytes) = deletions.room_bytes.checked_sub(note_bytes(version_key)) else { return false };
        deletions.room_bytes = room_bytes;
        deletions.keys.push_back(version_key.into());
        true
    }
}

impl CompactionFilterFactory for Filters {
    type Filter = Filter;

    fn create(&mut self, _: CompactionFilterContext) -> Filter {
        Filter { collector: self.0.clone(), retention: self.0.retention.lock().clone(), row: Vec::new(), newer: None }
    }

    fn name(&self) -> &CStr {
        FILTER_NAME
    }
}

impl CompactionFilter for Filter {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> CompactionDecision {
        if !encoding::is_version_key(key) {
            return CompactionDecision::Keep;
        }
        // What cannot be read is left for a reader to report.
        let Ok((header, _)) = encoding::decode_header(value) else { return CompactionDecision::Keep };
        let (row, position) = (encoding::row_of(key), encoding::position_of(key));
        if self.row != row {
            row.clone_into(&mut self.row);
            self.newer = None;
        }
        // RocksDB also shows versions that a dropped span covers. One from an earlier epoch may be such, and hide nothing.
        let newer = self.newer.replace((position, header.epoch)).filter(|&(_, epoch)| epoch >= header.epoch);
        // A retention looks only at a key's fragment, which is stored as it is.
        if self.retention.is_obsolete(key, position, newer.map(|(position, _)| position)) {
            return CompactionDecision::Remove;
        }
        if !self.collector.note(key, &header) {
            self.collector.add_overflow(key, key);
        }
        CompactionDecision::Keep
    }

    fn name(&self) -> &CStr {
        FILTER_NAME
    }
}

fn note_bytes(version_key: &[u8]) -> usize {
    const OVERHEAD_BYTES: usize = 32;
    version_key.len() + OVERHEAD_BYTES
}
