//! A node's two disks, as the core sees them: a store of rows and records, and the Raft log.
//!
//! The core only reads. What it wants written it hands to its driver as a [`Batch`] or a [`LogWrite`].

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Direction, Position, Span};

use crate::Retention;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// What is on the disk is not what was written.
    #[error("the data is corrupt: {0}")]
    Corrupt(String),
    /// The data is sound, but comes from another cluster. It must be set aside whole, and kept.
    #[error("the data is not this cluster's: {0}")]
    Foreign(String),
    #[error("the disk is full: {0}")]
    Full(String),
    /// The disk was full and has room again, but the store takes no more writes until it is opened again.
    #[error("the store must be opened again: {0}")]
    NeedsReopen(String),
    #[error("the disk failed: {0}")]
    Failed(String),
}

/// What a failed checksum has shown to be damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// Anything in the store.
    Store,
    /// This entry of the log, and perhaps some before it.
    Log { entry: LogIndex },
}

/// The three kinds of write. A driver makes each on a thread of its own, so one may wait while the others go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteKind {
    Log,
    /// A batch, or the replacement of the whole store.
    Store,
    Flush,
}

/// How much of a node's data is set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// The store alone. The node keeps its log, and with it all that it has promised in Raft.
    Store,
    /// The log and the store. The node starts again as if on a new disk.
    Everything,
}

/// What a driver does about an error that keeps its node from starting, or from going on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Start again with the same data, once there is room.
    Restart,
    /// Move this part out of the way, and start again with an empty one.
    SetAside(Part),
    /// Leave everything as it is, for the operator.
    Stop,
}

impl Remedy {
    /// `part` is the least that is known to contain the fault. A site of one node has nowhere to get its data from, so
    /// it never sets any aside. After any other failure, a failed sync above all, what the disk holds is not known.
    pub fn of(error: &DiskError, part: Part, site_size: usize) -> Self {
        match error {
            DiskError::Full(_) | DiskError::NeedsReopen(_) => Self::Restart,
            DiskError::Corrupt(_) | DiskError::Foreign(_) if site_size > 1 => Self::SetAside(part),
            DiskError::Corrupt(_) | DiskError::Foreign(_) | DiskError::Failed(_) => Self::Stop,
        }
    }
}

/// A row as one transaction left it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub position: Position,
    /// The hidden column `_version`.
    pub number: u64,
    /// `None` marks a deletion.
    pub value: Option<Bytes>,
}

/// Is shown keys in order, with what is stored under each, until it breaks.
pub type Visit<'a, T> = &'a mut dyn FnMut(&[u8], T) -> ControlFlow<()>;

/// Rows, kept as versions by position, and beside them plain records for the protocol's own state.
pub trait Store: Send + Sync {
    /// The newest version of `key` at or before `at`, which may be a deletion.
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError>;

    /// Visits what [`Store::get`] would give for each key in `span`, deletions included. The span's bounds need not
    /// be keys.
    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError>;

    /// Visits every version in `span` that is still kept: keys rising, and each key's newest first. Unlike elsewhere,
    /// this span may cross fragments.
    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError>;

    /// Whether many reads have lately had to wait for the disk.
    fn is_waiting_for_disk(&self) -> bool {
        false
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    /// Visits the records from `start` up to but not including `end`.
    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError>;
}

/// Writes to the store, made all at once or not at all, in the order of their fields. Only `versions` may go ahead of the
/// rest: they are committed, and until the batch's view is published the read rule keeps them out of reach.
///
/// They need not be durable: the log can make them again. But after a crash the store must hold a prefix of the batches.
#[derive(Debug, Default)]
pub struct Batch {
    /// The last log entry whose effects are in this batch.
    pub applied: LogIndex,
    pub versions: Vec<(Bytes, Version)>,
    /// Spans, which may cross fragments, whose every version goes.
    pub dropped: Vec<Span>,
    pub records: Vec<RecordWrite>,
    /// Which versions are still needed, if that has changed.
    pub retention: Option<Retention>,
}

#[derive(Debug)]
pub enum RecordWrite {
    Put { key: Bytes, value: Bytes },
    DeleteRange { start: Bytes, end: Bytes },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogIndex(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

/// Names a log entry. Of two logs, the one whose last entry's id is greater is the more advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: Term,
    pub index: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub id: EntryId,
    pub data: Bytes,
}

/// What Raft must remember of elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: Term,
    pub vote: u64,
}

/// Tells one Raft group's log from any other's, such as that of the same site in an earlier cluster. A group that was
/// founded later has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId(pub u64);

/// What the restart rule keeps beside the log. An empty disk gives the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryState {
    pub log_id: Option<LogId>,
    /// The latest entry that the node knew to be committed. It may be past the end of the log.
    pub committed: EntryId,
    /// Whether the node has been a voter with this log. Until then, the log may lack entries that the node acknowledged
    /// with an earlier disk.
    pub is_complete: bool,
}

/// What can still be told of a log that has been set aside. The default is for one of which nothing can be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostLog {
    pub log_id: Option<LogId>,
    pub term: Term,
    pub last: Option<EntryId>,
    pub committed: EntryId,
    /// Whether its node is known to have acknowledged nothing after `last`.
    pub is_complete: bool,
}

impl LostLog {
    /// One record for two logs that the same node has set aside. Of two groups' logs, the later group's counts.
    pub fn merge(self, other: Self) -> Self {
        if self.log_id.is_some() && other.log_id.is_some() && self.log_id != other.log_id {
            return Self { is_complete: false, ..if self.log_id > other.log_id { self } else { other } };
        }
        Self {
            log_id: self.log_id.or(other.log_id),
            term: self.term.max(other.term),
            last: self.last.max(other.last),
            committed: self.committed.max(other.committed),
            is_complete: self.is_complete && other.is_complete,
        }
    }
}

impl From<LogState> for LostLog {
    fn from(state: LogState) -> Self {
        let RecoveryState { log_id, committed, is_complete } = state.recovery;
        Self { log_id, term: state.hard_state.term, last: Some(state.last), committed, is_complete }
    }
}

/// The outline of a log. An empty disk gives the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogState {
    pub hard_state: HardState,
    pub recovery: RecoveryState,
    /// The entry just before the first that is kept.
    pub trimmed: EntryId,
    /// The last entry, or `trimmed` if none is kept.
    pub last: EntryId,
}

pub trait Log: Send + Sync {
    fn state(&self) -> Result<LogState, DiskError>;

    /// Entries from `from` up to but not including `to`: at least one, and no more once `bytes_max` is reached.
    /// A missing entry is corruption. The core asks only for entries that it knows to be synced and not trimmed.
    fn entries(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<LogEntry>, DiskError>;
}

/// Writes to the log, made all at once or not at all, in the order of their fields, and then synced.
#[derive(Debug, Default)]
pub struct LogWrite {
    /// Report this in [`crate::Input::LogSynced`]. One sync may cover several writes.
    pub number: u64,
    /// Discard every entry, and go on after this one.
    pub reset: Option<EntryId>,
    /// Discard the entries up to and including this one.
    pub trim: Option<EntryId>,
    /// Consecutive entries. They replace every entry from the first one's index on.
    pub entries: Vec<LogEntry>,
    pub hard_state: Option<HardState>,
    pub recovery: Option<RecoveryState>,
}
