//! Rows and records, on RocksDB, behind a write-back cache.
//!
//! A batch is first only kept in memory ([`cache`], [`generation`]). Every few seconds all of those are written back
//! to RocksDB together ([`write`]). Reads merge the two ([`read`]).
//!
//! RocksDB's own write-ahead log is off, because the Raft log can make every batch again. Both column families are
//! flushed together, so after a crash the store holds a prefix of the batches, and knows the last one's index.

mod bales;
mod cache;
mod collection;
mod database;
mod encoding;
mod gaps;
mod generation;
mod iterators;
mod manifest;
mod options;
mod packs;
mod quota;
mod read;
mod scrub;
mod sizes;
mod small_bytes;
mod spill;
mod stored;
mod sweep;
mod upkeep;
mod waits;
mod write;

use std::path::Path;
use std::sync::{Arc, OnceLock};

use rocksdb::checkpoint::Checkpoint;
use rocksdb::{BottommostLevelCompaction, CompactOptions};
use tidemark_core::{Batch, DiskError, LogIndex, Retention};

use self::database::{Database, Mode};
pub(crate) use self::manifest::{FileDigest, Manifest};
use self::quota::Quota;
use self::upkeep::Upkeep;
use crate::budget::Budget;
use crate::error::{At, from_rocks};
use crate::files::{FolderLock, Scratch};

/// The fields are dropped in this order.
pub struct DiskStore {
    upkeep: Option<Upkeep>,
    database: Arc<Database>,
    quota: Quota,
    gaps: gaps::Gaps,
    packs: packs::Packs,
    /// Why it could be opened only for reading, if that was for lack of room.
    no_room: Option<String>,
    /// Set once a snapshot has replaced this store.
    retired: OnceLock<Scratch>,
    _lock: Arc<FolderLock>,
}

impl DiskStore {
    /// Writes all of `batch` but its retention, which is for [`DiskStore::set_retention`].
    ///
    /// After `Full`, make the same call again. Some seconds after there is room, it succeeds or gives `NeedsReopen`.
    pub fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        self.check_room()?;
        let written = self.database.write(batch);
        self.gaps.note_written(batch.versions.iter().map(|(key, _)| key));
        self.packs.note_written(batch);
        written.map_err(|error| self.quota.reconsider(error))
    }

    /// Does the same if it can be done in memory, without waiting for anything. Says whether it was.
    pub fn try_write(&self, batch: &Batch) -> bool {
        let is_written = self.no_room.is_none() && self.database.try_write(batch);
        self.gaps.note_written(batch.versions.iter().map(|(key, _)| key));
        if is_written {
            self.packs.note_written(batch);
        }
        is_written
    }

    /// Call this after writing the batch that carried the retention, with the open snapshots pinned.
    ///
    /// It is cheap. The retention comes into force on the disk once that batch has been flushed.
    pub fn set_retention(&self, retention: Retention) {
        self.database.set_retention(retention);
    }

    /// Makes every batch so far durable, and returns the last one's index. May run beside `write`.
    pub fn flush(&self) -> Result<LogIndex, DiskError> {
        self.check_room()?;
        self.database.flush().map_err(|error| self.quota.reconsider(error))
    }

    /// The index of the last batch that was written.
    pub fn applied(&self) -> LogIndex {
        self.database.written.lock().progress.applied
    }

    /// Collects now what would otherwise go in time. It rewrites every row.
    pub fn collect(&self) -> Result<(), DiskError> {
        self.flush()?;
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
        self.database.rocks.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        self.database.iterators.outdate();
        while self.database.sweep()? {}
        Ok(())
    }

    /// A new store holds its progress, which tells it from one that has lost everything.
    pub(crate) fn create(path: &Path, budget: &Budget) -> Result<(), DiskError> {
        let database = Database::open(path, budget, Mode::Create)?;
        database.write(&Batch::default())?;
        database.flush().map(drop)
    }

    pub(crate) fn open(path: &Path, budget: &Budget, lock: Arc<FolderLock>) -> Result<Self, DiskError> {
        let database = Arc::new(Database::open(path, budget, Mode::Write)?);
        let upkeep = Upkeep::start(database.clone()).at(path)?;
        Ok(Self {
            upkeep: Some(upkeep),
            packs: packs::Packs::new(budget),
            database,
            quota: Quota::new(path, budget),
            gaps: gaps::Gaps::default(),
            no_room: None,
            retired: OnceLock::new(),
            _lock: lock,
        })
    }

    pub(crate) fn open_read_only(path: &Path, budget: &Budget, lock: Arc<FolderLock>) -> Result<Self, DiskError> {
        let database = Arc::new(Database::open(path, budget, Mode::Read)?);
        Ok(Self {
            upkeep: None,
            packs: packs::Packs::new(budget),
            database,
            quota: Quota::new(path, budget),
            gaps: gaps::Gaps::default(),
            no_room: None,
            retired: OnceLock::new(),
            _lock: lock,
        })
    }

    /// Makes a store that is open for reading answer writes with `Full`, and once there is room with `NeedsReopen`.
    pub(crate) fn awaiting_room(mut self, reason: String) -> Self {
        self.no_room = Some(reason);
        self
    }

    fn check_room(&self) -> Result<(), DiskError> {
        match self.no_room.clone() {
            Some(reason) if self.quota.finds_space() => Err(DiskError::NeedsReopen(reason)),
            Some(reason) => Err(DiskError::Full(reason)),
            None => Ok(()),
        }
    }

    /// Flushes, and makes a new folder at `path` that shares this store's files.
    pub(crate) fn link_into(&self, path: &Path) -> Result<(), DiskError> {
        self.flush()?;
        let link = || Checkpoint::new(&*self.database.rocks).and_then(|maker| maker.create_checkpoint(path));
        match link() {
            // That file only records the options, which are given anew at each start. Setting any writes another.
            Err(error) if error.as_ref().contains("/OPTIONS-") => {
                let set = |value| self.database.rocks.set_options(&[("report_bg_io_stats", value)]);
                set("true").and_then(|()| set("false")).and_then(|()| link()).map_err(from_rocks)
            }
            linked => linked.map_err(from_rocks),
        }
    }

    pub(crate) fn path(&self) -> &Path {
        self.database.rocks.path()
    }

    /// The names of the table files that are now part of the store.
    pub(crate) fn tables(&self) -> Result<Vec<String>, DiskError> {
        let files = self.database.rocks.live_files().map_err(from_rocks)?;
        Ok(files.into_iter().map(|file| file.name.trim_start_matches('/').to_owned()).collect())
    }

    /// Has the store's files deleted when it is dropped.
    pub(crate) fn retire(&self) {
        self.retired.get_or_init(|| Scratch(self.path().into()));
    }
}

/// RocksDB flushes as it closes, but forgets to if a write came in while an earlier flush was running.
impl Drop for DiskStore {
    fn drop(&mut self) {
        if self.upkeep.take().is_some()
            && self.retired.get().is_none()
            && let Err(error) = self.database.flush()
        {
            tracing::warn!(%error, "could not flush the store as it closed; the log will make up for it");
        }
    }
}
