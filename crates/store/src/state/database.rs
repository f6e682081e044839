//! The open RocksDB, and what is kept in memory in front of it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rocksdb::{ColumnFamily, DB, FlushOptions, WriteBatch};
use tidemark_base::Fragment;
use tidemark_core::{DiskError, LogIndex, Retention};

use super::bales::Bales;
use super::cache::RowCache;
use super::collection::Collector;
use super::encoding::{PROGRESS_KEY, Progress};
use super::generation::Generations;
use super::iterators::Iterators;
use super::manifest;
use super::options::{self, RECORDS, ROWS};
use super::spill::Spills;
use super::waits::Waits;
use super::write::WriteBack;
use crate::budget::Budget;
use crate::error::{corrupt, from_rocks};
use crate::injected::Fault;

/// A snapshot is open beside the store, which may have used up its own share of file descriptors.
const CHECKED_FILES_OPEN_MAX: i32 = 20;

pub struct Database {
    pub rocks: Arc<DB>,
    pub iterators: Iterators,
    /// Whether a write buffer may have a dropped span. RocksDB steps over its rows there one by one, and does not count them as
    /// tombstones, so only an upper bound keeps a scan out of them. It changes only while `written` is held.
    pub has_unflushed_drop: AtomicBool,
    /// About how many old versions and deletions scans have stepped over, since upkeep last looked.
    pub wasted_steps: AtomicU64,
    pub cache: RowCache,
    pub bales: Bales,
    pub dirty: Mutex<Generations>,
    pub write_back: WriteBack,
    pub waits: Waits,
    pub spills: Arc<Spills>,
    pub collector: Arc<Collector>,
    /// Held for the whole of a write.
    pub written: Mutex<Written>,
    /// Never held across a call to RocksDB.
    pub retention: Mutex<NewestRetention>,
    /// Held for the whole of a flush, so that retentions come into force in order.
    flushing: Mutex<()>,
    /// Held while spans are dropped, and while a sweep or an unbaling writes. A sweep's write may wait for a flush or a write-back, so it
    /// must not hold up ordinary batches.
    pub dropping: Mutex<()>,
    /// Held for the whole of a sweep, so that when one ends, no other has deletions in hand.
    pub sweeping: Mutex<()>,
}

#[derive(Default)]
pub struct Written {
    pub progress: Progress,
    /// Since the store was opened.
    pub version_count: u64,
    /// The memory that the open generation takes.
    pub dirty_bytes: usize,
    /// The part of that which is its records' keys and values.
    pub record_bytes: usize,
}

/// The cache goes by it at once, since what it drops has not been written back yet. Compactions wait for the next flush.
#[derive(Default)]
pub struct NewestRetention {
    pub value: Arc<Retention>,
    pub is_unflushed: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Create,
    Write,
    /// For a snapshot that is being checked.
    Read,
}

impl Database {
    pub fn open(path: &Path, budget: &Budget, mode: Mode) -> Result<Self, DiskError> {
        manifest::check_before_opening(path)?;
        let collector = Arc::new(Collector::new(budget.sweep_bytes));
        let (mut options, families) = (options::database(budget), options::column_families(budget, &collector));
        if mode == Mode::Read {
            options.set_max_open_files(CHECKED_FILES_OPEN_MAX);
        }
        options.create_if_missing(mode == Mode::Create);
        options.create_missing_column_families(mode == Mode::Create);
        let rocks = match mode {
            Mode::Create | Mode::Write => DB::open_cf_descriptors(&options, path, families),
            Mode::Read => DB::open_cf_descriptors_read_only(&options, path, families, false),
        };
        let rocks = Arc::new(rocks.map_err(from_rocks)?);
        let database = Self {
            iterators: Iterators::new(rocks.clone()),
            rocks,
            has_unflushed_drop: AtomicBool::new(false),
            wasted_steps: AtomicU64::new(0),
            cache: RowCache::new(budget.row_cache_bytes),
            bales: Bales::default(),
            dirty: Mutex::new(Generations::new()),
            write_back: WriteBack::new(budget.dirty_bytes),
            waits: Waits::new(),
            spills: Arc::new(Spills::new(budget)),
            collector,
            written: Mutex::default(),
            retention: Mutex::default(),
            flushing: Mutex::default(),
            dropping: Mutex::default(),
            sweeping: Mutex::default(),
        };
        if mode != Mode::Create {
            let stored = database.rocks.get_cf(database.records(), PROGRESS_KEY).map_err(from_rocks)?;
            let progress = stored.and_then(|bytes| tidemark_base::encoding::decode(&bytes).ok());
            database.written.lock().progress = progress.ok_or_else(|| corrupt(path, "has lost its applied index"))?;
            database.find_bales()?;
        }
        Ok(database)
    }

    pub fn rows(&self) -> &ColumnFamily {
        self.rocks.cf_handle(ROWS).expect("it was opened")
    }

    pub fn records(&self) -> &ColumnFamily {
        self.rocks.cf_handle(RECORDS).expect("it was opened")
    }

    /// Every write goes through here, so that later reads see it.
    pub fn write_rocks(&self, changes: WriteBatch) -> Result<(), DiskError> {
        let written = self.rocks.write_without_wal(changes);
        self.iterators.outdate();
        written.map_err(from_rocks)
    }

    pub fn set_retention(&self, retention: Retention) {
        self.collector.keep_deletions_from(retention.settled);
        *self.retention.lock() = NewestRetention { value: Arc::new(retention), is_unflushed: true };
    }

    pub fn flush(&self) -> Result<LogIndex, DiskError> {
        Fault::StoreSyncFails.strike(self.rocks.path())?;
        let _flushing = self.flushing.lock();
        // While the disk is full, each flush that is asked for queues a job that fails and sleeps for a second, and
        // RocksDB resumes only once that queue is empty. An empty write meets the same error and queues nothing.
        self.check_writable()?;
        let retention = {
            let mut newest = self.retention.lock();
            std::mem::take(&mut newest.is_unflushed).then(|| Retention::clone(&newest.value))
        };
        let Progress { applied, epoch } = self.written.lock().progress;
        self.write_back_all()?;
        let flushed = self.rocks.flush_cfs_opt(&[self.rows(), self.records()], &FlushOptions::default());
        self.iterators.outdate();
        self.write_back.note(flushed.map_err(from_rocks))?;
        let written = self.written.lock();
        self.has_unflushed_drop.fetch_and(written.progress.epoch != epoch, Relaxed);
        drop(written);
        if let Some(retention) = retention {
            self.collector.set_retention(retention);
        }
        Ok(applied)
    }

    /// Makes the next flushed file span every key. RocksDB moves a file that overlaps no other down unread, and so
    /// would never collect a lone hot row, whose every new version sorts before the rest.
    pub fn widen_next_file(&self) -> Result<(), DiskError> {
        let mut changes = WriteBatch::default();
        changes.delete([0]);
        changes.delete([u8::MAX; Fragment::BYTES + 1]);
        self.write_rocks(changes)
    }
}
