//! A node's rows and Raft log. This first cut fixes the API, and keeps everything in memory.
//!
//! Every type is `Send + Sync`, and every call may block on the disk. After `DiskError::Full` nothing was lost: make
//! the same call again later. After `Failed`, stop the node. After `Corrupt`, `condemn` the folder and stop.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{Direction, PlacementSpec, Position, Span};
use tidemark_core::*;

pub const MEMORY_BYTES_DEFAULT: usize = 512 << 20;

/// Whose data a folder holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub node: String,
    pub placement: PlacementSpec,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0} is in use by another process")]
    InUse(PathBuf),
    #[error("{path} {reason}")]
    Refused { path: PathBuf, reason: String },
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl OpenError {
    /// Whether [`DataFolder::discard`] is the cure.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Disk(DiskError::Corrupt(_)))
    }
}

#[derive(Default)]
pub struct DataFolder(Mutex<Arc<DiskStore>>, Arc<DiskLog>);

impl DataFolder {
    pub fn open(_path: &Path, _identity: &Identity, _memory_bytes: usize) -> Result<Self, OpenError> {
        Ok(Self::default())
    }

    /// Empties a folder that is not open. Open it again afterwards.
    pub fn discard(_path: &Path, _identity: &Identity) -> Result<(), OpenError> {
        Ok(())
    }

    /// Makes every later `open` report corruption, for damage that is found while running.
    pub fn condemn(&self, _reason: &str) -> Result<(), DiskError> {
        Ok(())
    }

    /// The current store. It changes at [`DataFolder::install`].
    pub fn store(&self) -> Arc<DiskStore> {
        self.0.lock().clone()
    }

    pub fn log(&self) -> Arc<DiskLog> {
        self.1.clone()
    }

    pub fn free_bytes(&self) -> Result<u64, DiskError> {
        Ok(u64::MAX)
    }

    /// Flushes the store and freezes a copy, which lasts until it is dropped.
    pub fn checkpoint(&self) -> Result<Checkpoint, DiskError> {
        Ok(Checkpoint(self.store().applied()))
    }

    /// Starts to receive another node's checkpoint. Dropping the result discards what has come.
    pub fn receive(&self) -> Result<IncomingSnapshot, DiskError> {
        Ok(IncomingSnapshot)
    }

    /// Makes the snapshot this node's store, durably. Handles to the old store stay readable.
    pub fn install(&self, snapshot: StagedSnapshot) -> Result<Arc<DiskStore>, DiskError> {
        *self.0.lock() = snapshot.0.clone();
        Ok(snapshot.0)
    }
}

/// A piece of a checkpoint, of at most about 1 MiB. Opaque to whoever carries it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk(Bytes);

pub struct Checkpoint(LogIndex);

impl Checkpoint {
    pub fn bytes(&self) -> u64 {
        self.0.0
    }

    /// The next piece to send, or `None` after the last.
    pub fn next_chunk(&mut self) -> Result<Option<Chunk>, DiskError> {
        Ok(None)
    }
}

/// An error here spoils only this snapshot, never the node's own data.
pub struct IncomingSnapshot;

impl IncomingSnapshot {
    /// Takes the chunks in the order in which they were made.
    pub fn write(&mut self, _chunk: &Chunk) -> Result<(), DiskError> {
        Ok(())
    }

    /// Checks that all has come, and opens it.
    pub fn finish(self) -> Result<StagedSnapshot, DiskError> {
        Err(DiskError::Failed("a store in memory has no snapshots".into()))
    }
}

pub struct StagedSnapshot(Arc<DiskStore>);

impl StagedSnapshot {
    pub fn applied(&self) -> LogIndex {
        self.0.applied()
    }

    pub fn store(&self) -> &dyn Store {
        &*self.0
    }
}

#[derive(Default)]
pub struct DiskStore(MemoryStore, Mutex<LogIndex>);

impl DiskStore {
    /// Writes all of `batch` but its retention, which is for [`DiskStore::set_retention`].
    pub fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        self.0.write(batch);
        *self.1.lock() = batch.applied;
        Ok(())
    }

    /// Call this after writing the batch that carried the retention, with the open snapshots pinned. It is cheap.
    pub fn set_retention(&self, _retention: Retention) {}

    /// Makes every batch so far durable, and returns the last one's index. May run beside `write`.
    pub fn flush(&self) -> Result<LogIndex, DiskError> {
        Ok(self.applied())
    }

    pub fn applied(&self) -> LogIndex {
        *self.1.lock()
    }
}

impl Store for DiskStore {
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.0.get(key, at)
    }

    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError> {
        self.0.scan(span, at, direction, visit)
    }

    fn versions(&self, span: &Span, visit: &mut dyn FnMut(&[u8], Version) -> ControlFlow<()>) -> Result<(), DiskError> {
        self.0.versions(span, visit)
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.0.record(key)
    }

    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError> {
        self.0.records(start, end, direction, visit)
    }
}

#[derive(Default)]
pub struct DiskLog(MemoryLog);

impl DiskLog {
    /// Makes the writes in order, with one sync for them all.
    pub fn write(&self, writes: &[LogWrite]) -> Result<(), DiskError> {
        writes.iter().for_each(|write| self.0.write(write));
        Ok(())
    }
}

impl Log for DiskLog {
    fn state(&self) -> Result<LogState, DiskError> {
        self.0.state()
    }

    fn entries(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<LogEntry>, DiskError> {
        self.0.entries(from, to, bytes_max)
    }
}
