//! The log on disk. This crate only reads it, through [`Log`]. What it wants written it hands out as a [`LogWrite`].

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::adapter;

use crate::{Incarnation, Seats};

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
    /// The disk was full and has space again, but the store takes no more writes until it is opened again.
    #[error("the store must be opened again: {0}")]
    NeedsReopen(String),
    #[error("the disk failed: {0}")]
    Failed(String),
    /// This process may lack what the other has acknowledged in the same name, so it must not go on.
    #[error("another process has been admitted to the site as this node")]
    Superseded { is_rival_running: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct LogIndex(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct Term(pub u64);

/// Names a log entry. Of two logs, the one whose last entry's id is greater is the more advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct EntryId {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub index: LogIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LogEntry {
    #[n(0)]
    pub id: EntryId,
    #[cbor(n(1), with = "adapter")]
    pub data: Bytes,
}

/// What Raft must remember of elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct HardState {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub vote: u64,
}

/// Tells one Raft group's log from any other's, such as that of the same site in an earlier cluster. A group that was
/// founded later has a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct LogId(pub u64);

/// What the restart rule keeps beside the log. An empty disk gives the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct RecoveryState {
    #[n(0)]
    pub log_id: Option<LogId>,
    /// The latest entry that the node knew to be committed. It may be past the end of the log.
    #[n(1)]
    pub committed: EntryId,
    /// Whether the node has been a voter with this log. Until then, the log may lack entries that the node acknowledged
    /// with an earlier disk.
    #[n(2)]
    pub is_complete: bool,
    /// The last term after which the group went on although a set-aside log may have held more. Logs from that term or
    /// before may be the last copies of acknowledged writes.
    #[n(3)]
    pub abandoned: Option<Term>,
    #[cbor(n(4), default)]
    pub seats: Seats,
    /// The last time that an operator let the group go on without entries that may have been committed.
    #[n(5)]
    pub loss: Option<Loss>,
    /// The latest entry of this log that the node knew to be committed. Those up to it need not be in memory.
    #[cbor(n(6), default)]
    pub held: EntryId,
    /// The member, and its process, that may vouch for this disk after a graceful stop. No other is believed.
    #[n(7)]
    pub keeper: Option<(u8, Incarnation)>,
    /// By other member of three: the process of this member that its disk may name as its keeper, if that has stopped gracefully.
    /// Number 8 had one process for all members.
    #[cbor(n(9), default)]
    pub stopped: [Option<Incarnation>; 3],
}

/// Where a group's history forks from what its lost disks hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Loss {
    #[n(0)]
    pub term: Term,
    /// The last entry that the group kept.
    #[n(1)]
    pub kept: EntryId,
}

/// What can still be told of a log that has been set aside. The default is for one of which nothing can be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LostLog {
    #[n(0)]
    pub log_id: Option<LogId>,
    #[n(1)]
    pub term: Term,
    #[n(2)]
    pub last: Option<EntryId>,
    #[n(3)]
    pub committed: EntryId,
    /// Whether its node is known to have acknowledged nothing after `last`.
    #[n(4)]
    pub is_complete: bool,
    /// Its folder names another cluster. It is kept, but shows nothing of this group's entries.
    #[cbor(n(5), default)]
    pub is_foreign: bool,
}

impl LostLog {
    /// One record for two logs that the same node has set aside. Of two groups' logs, the later group's counts.
    pub fn merge(self, other: Self) -> Self {
        if self.is_foreign != other.is_foreign {
            return Self { is_complete: false, ..if self.is_foreign { other } else { self } };
        }
        if self.log_id.is_some() && other.log_id.is_some() && self.log_id != other.log_id {
            return Self { is_complete: false, ..if self.log_id > other.log_id { self } else { other } };
        }
        Self {
            log_id: self.log_id.or(other.log_id),
            term: self.term.max(other.term),
            last: self.last.max(other.last),
            committed: self.committed.max(other.committed),
            is_complete: self.is_complete && other.is_complete,
            is_foreign: self.is_foreign,
        }
    }
}

impl From<LogState> for LostLog {
    fn from(state: LogState) -> Self {
        let RecoveryState { log_id, committed, is_complete, .. } = state.recovery;
        Self { log_id, term: state.hard_state.term, last: Some(state.last), committed, is_complete, is_foreign: false }
    }
}

/// The outline of a log. An empty disk gives the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LogState {
    #[n(0)]
    pub hard_state: HardState,
    #[n(1)]
    pub recovery: RecoveryState,
    /// The entry just before the first that is kept.
    #[n(2)]
    pub trimmed: EntryId,
    /// The last entry, or `trimmed` if none is kept.
    #[n(3)]
    pub last: EntryId,
}

pub trait Log: Send + Sync {
    fn state(&self) -> Result<LogState, DiskError>;

    /// Entries from `from` up to but not including `to`: at least one, and no more once `bytes_max` is reached.
    /// A missing entry is corruption. The caller asks only for entries that it knows to be synced and not trimmed.
    fn entries(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<LogEntry>, DiskError>;
}

/// Writes to the log, made all at once or not at all, in the order of their fields, and then synced.
#[derive(Debug, Default)]
pub struct LogWrite {
    /// Report this to [`crate::Consensus::log_synced`]. One sync may cover several writes.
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
