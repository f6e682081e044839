//! The open RocksDB, and how batches get into it.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{ColumnFamily, DB, DBRawIterator, FlushOptions, ReadOptions, WriteBatch};
use tidemark_base::Fragment;
use tidemark_core::{Batch, DiskError, LogIndex, RecordWrite, Retention};

use super::collection::Collector;
use super::encoding::{self, PROGRESS_KEY, Progress};
use super::manifest;
use super::options::{self, RECORDS, ROWS};
use super::recent::Recent;
use super::waits::Waits;
use crate::budget::Budget;
use crate::error::{corrupt, from_rocks};
use crate::injected::Fault;

/// A snapshot is open beside the store, which may have used up its own share of file descriptors.
const CHECKED_FILES_OPEN_MAX: i32 = 20;
/// A larger batch goes to RocksDB in pieces, so that neither it nor a write buffer holds a copy of the whole.
const PIECE_BYTES: usize = 4 << 20;

pub struct Database {
    pub rocks: DB,
    pub recent: Recent,
    pub waits: Waits,
    pub collector: Arc<Collector>,
    /// Held for the whole of a write.
    pub written: Mutex<Written>,
    /// Held for the whole of a flush, so that retentions come into force in order.
    flushing: Mutex<()>,
    /// Held for the whole of a sweep, so that when one ends, no other has deletions in hand.
    pub sweeping: Mutex<()>,
}

#[derive(Default)]
pub struct Written {
    pub progress: Progress,
    /// Waits for the next flush.
    pub retention: Option<Retention>,
    /// Since the store was opened.
    pub version_count: u64,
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
        let (rocks, recent) = (rocks.map_err(from_rocks)?, Recent::new(budget.recent_bytes));
        let database = Self {
            rocks,
            recent,
            waits: Waits::new(),
            collector,
            written: Mutex::default(),
            flushing: Mutex::default(),
            sweeping: Mutex::default(),
        };
        if mode != Mode::Create {
            let stored = database.rocks.get_cf(database.records(), PROGRESS_KEY).map_err(from_rocks)?;
            let progress = stored.and_then(|bytes| tidemark_base::encoding::decode(&bytes).ok());
            database.written.lock().progress = progress.ok_or_else(|| corrupt(path, "has lost its applied index"))?;
        }
        Ok(database)
    }

    pub fn rows(&self) -> &ColumnFamily {
        self.rocks.cf_handle(ROWS).expect("it was opened")
    }

    pub fn records(&self) -> &ColumnFamily {
        self.rocks.cf_handle(RECORDS).expect("it was opened")
    }

    /// Stays in the row that it seeks to, and skips the files whose filters rule that row out.
    pub fn row_iterator(&self) -> DBRawIterator<'_> {
        let mut options = ReadOptions::default();
        options.set_prefix_same_as_start(true);
        self.rocks.raw_iterator_opt(options)
    }

    pub fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        Fault::Full.strike(self.rocks.path())?;
        Fault::StoreHangs.hang();
        let mut written = self.written.lock();
        let mut progress = Progress { applied: batch.applied, ..written.progress };
        let mut changes = WriteBatch::with_capacity_bytes(encoded_bytes_max(batch).min(2 * PIECE_BYTES));
        let mut value = Vec::new();
        for (key, version) in &batch.versions {
            encoding::encode_value(version, progress.epoch, &mut value);
            changes.put(encoding::version_key(encoding::row(key), version.position), &value);
            if changes.size_in_bytes() >= PIECE_BYTES {
                self.rocks.write_without_wal(std::mem::take(&mut changes)).map_err(from_rocks)?;
            }
        }
        for span in batch.dropped.iter().filter(|span| !span.is_empty()) {
            changes.delete_range(encoding::bound(&span.start), encoding::bound(&span.end));
        }
        progress.epoch.0 += u64::from(!batch.dropped.is_empty());
        let records = self.records();
        for record in &batch.records {
            match record {
                RecordWrite::Put { key, value } => changes.put_cf(records, encoding::record_key(key), value),
                RecordWrite::DeleteRange { start, end } if start < end => {
                    changes.delete_range_cf(records, encoding::record_key(start), encoding::record_key(end));
                }
                RecordWrite::DeleteRange { .. } => {}
            }
        }
        changes.put_cf(records, PROGRESS_KEY, tidemark_base::encoding::encode(&progress));
        self.rocks.write_without_wal(changes).map_err(from_rocks)?;

        batch.versions.iter().for_each(|(key, version)| self.recent.write(key, version));
        if !batch.dropped.is_empty() {
            self.recent.forget_spans(&batch.dropped);
        }
        written.progress = progress;
        written.version_count += batch.versions.len() as u64;
        Ok(())
    }

    pub fn flush(&self) -> Result<LogIndex, DiskError> {
        Fault::StoreSyncFails.strike(self.rocks.path())?;
        let _flushing = self.flushing.lock();
        // While the disk is full, each flush that is asked for queues a job that fails and sleeps for a second, and
        // RocksDB resumes only once that queue is empty. An empty write meets the same error and queues nothing.
        self.rocks.write_without_wal(WriteBatch::default()).map_err(from_rocks)?;
        let (applied, retention) = {
            let mut written = self.written.lock();
            (written.progress.applied, written.retention.take())
        };
        self.rocks.flush_cfs_opt(&[self.rows(), self.records()], &FlushOptions::default()).map_err(from_rocks)?;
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
        self.rocks.write_without_wal(changes).map_err(from_rocks)
    }
}

/// Generous, since a buffer that has to grow copies all of a large transaction again.
fn encoded_bytes_max(batch: &Batch) -> usize {
    const OVERHEAD_BYTES: usize = 64;
    let versions = batch.versions.iter().map(|(key, version)| key.len() + version.value.as_ref().map_or(0, Bytes::len));
    let records = batch.records.iter().map(|record| match record {
        RecordWrite::Put { key, value } => key.len() + value.len(),
        RecordWrite::DeleteRange { start, end } => start.len() + end.len(),
    });
    OVERHEAD_BYTES + versions.chain(records).map(|bytes| OVERHEAD_BYTES + bytes).sum::<usize>()
}
