//! The log as Raft sees it: the recent entries in memory, synced or not, and the older ones on disk.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb::{self, ConfState};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::{raft_id, wire};
use crate::{DiskError, EntryId, HardState, Log, LogEntry, LogIndex, Term};

/// What an entry costs beyond its data, so that a long run of tiny ones is trimmed too.
const ENTRY_OVERHEAD: u64 = 512;

pub(super) struct LogWindow {
    log: Arc<dyn Log>,
    size: u8,
    /// How much that is already applied stays in memory.
    tail_bytes: u64,
    /// Where the log stood when the node started.
    start: (HardState, LogIndex),
    trimmed: LogIndex,
    /// For `trimmed` and each entry after it: its term, and the bytes of the log up to its end.
    outline: VecDeque<(Term, u64)>,
    /// The last entries. Those not yet applied are always here, so Raft never meets a disk error that it cannot bear.
    tail: VecDeque<LogEntry>,
    failure: RefCell<Option<DiskError>>,
}

impl LogWindow {
    /// If the log does not hold the store's `applied` entry, it is of no use, and the base to reset it to is returned.
    pub fn open(
        log: Arc<dyn Log>,
        applied: EntryId,
        size: u8,
        tail_bytes: u64,
    ) -> Result<(Self, Option<EntryId>), DiskError> {
        let state = log.state()?;
        if state.trimmed.index > applied.index {
            return Err(DiskError::Corrupt("the rows are older than the start of the log".into()));
        }
        let hard_state = if state.hard_state.term < applied.term {
            HardState { term: applied.term, vote: 0 }
        } else {
            state.hard_state
        };
        let mut window = Self {
            log: log.clone(),
            size,
            tail_bytes,
            start: (hard_state, applied.index),
            trimmed: state.trimmed.index,
            outline: [(state.trimmed.term, 0)].into(),
            tail: VecDeque::new(),
            failure: RefCell::new(None),
        };
        while window.last() < state.last.index {
            window.append(&log.entries(LogIndex(window.last().0 + 1), LogIndex(state.last.index.0 + 1), 1 << 20)?);
            window.evict_through(applied.index);
        }
        let reset = (window.term_at(applied.index) != Some(applied.term)).then_some(applied);
        if reset.is_some() {
            window.reset(applied);
        }
        Ok((window, reset))
    }

    pub fn hard_state(&self) -> HardState {
        self.start.0
    }

    pub fn trimmed(&self) -> EntryId {
        EntryId { term: self.outline[0].0, index: self.trimmed }
    }

    /// Reports a disk error that Raft has been shielded from.
    pub fn check(&self) -> Result<(), DiskError> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub fn bytes_after(&self, index: LogIndex) -> u64 {
        let place = index.0.clamp(self.trimmed.0, self.last().0) - self.trimmed.0;
        self.total_bytes() - self.outline[place as usize].1
    }

    /// The first index after which no more than `bytes` follow.
    pub fn index_leaving(&self, bytes: u64) -> LogIndex {
        let total = self.total_bytes();
        LogIndex(self.trimmed.0 + self.outline.partition_point(|&(_, end)| total - end > bytes) as u64)
    }

    pub fn append(&mut self, entries: &[LogEntry]) {
        let Some(first) = entries.first() else { return };
        self.outline.truncate((first.id.index.0 - self.trimmed.0) as usize);
        self.tail.truncate(self.tail.partition_point(|entry| entry.id.index < first.id.index));
        for entry in entries {
            self.outline.push_back((entry.id.term, self.total_bytes() + ENTRY_OVERHEAD + entry.data.len() as u64));
            self.tail.push_back(entry.clone());
        }
    }

    pub fn reset(&mut self, base: EntryId) {
        self.trimmed = base.index;
        self.outline = [(base.term, 0)].into();
        self.tail.clear();
    }

    /// Returns the new base, if anything went.
    pub fn trim(&mut self, through: LogIndex) -> Option<EntryId> {
        if through <= self.trimmed || through > self.last() {
            return None;
        }
        self.outline.drain(..(through.0 - self.trimmed.0) as usize);
        self.tail.drain(..self.tail.partition_point(|entry| entry.id.index <= through));
        self.trimmed = through;
        Some(self.trimmed())
    }

    /// Lets entries up to `applied`, which are synced, leave memory.
    pub fn evict_through(&mut self, applied: LogIndex) {
        let through = applied.min(self.index_leaving(self.tail_bytes));
        self.tail.drain(..self.tail.partition_point(|entry| entry.id.index <= through));
    }

    /// The entries from just `after` one that Raft has seen applied, up to and including `through`.
    pub fn unapplied(&self, after: LogIndex, through: LogIndex) -> impl Iterator<Item = &LogEntry> {
        let first = self.tail.partition_point(|entry| entry.id.index <= after);
        self.tail.range(first..).take_while(move |entry| entry.id.index <= through)
    }

    /// Only the outline of a snapshot passes through Raft. The rows travel beside it.
    pub fn snapshot_at(&self, base: EntryId) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (base.index.0, base.term.0);
        metadata.set_conf_state(self.membership());
        snapshot
    }

    fn membership(&self) -> ConfState {
        ConfState { voters: (0..self.size).map(raft_id).collect(), ..ConfState::default() }
    }

    fn last(&self) -> LogIndex {
        LogIndex(self.trimmed.0 + self.outline.len() as u64 - 1)
    }

    fn total_bytes(&self) -> u64 {
        self.outline.back().expect("the outline always has its base").1
    }

    fn term_at(&self, index: LogIndex) -> Option<Term> {
        Some(self.outline.get(usize::try_from(index.0.checked_sub(self.trimmed.0)?).ok()?)?.0)
    }
}

impl raft::Storage for LogWindow {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (HardState { term, vote }, applied) = self.start;
        let hard_state = eraftpb::HardState { term: term.0, vote, commit: applied.0, ..Default::default() };
        Ok(RaftState::new(hard_state, self.membership()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.trimmed.0 {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = usize::try_from(max_size.into().unwrap_or(u64::MAX)).unwrap_or(usize::MAX);
        let tail_start = self.last().0 + 1 - self.tail.len() as u64;
        if low < tail_start {
            return match self.log.entries(LogIndex(low), LogIndex(high.min(tail_start)), bytes_max) {
                Ok(entries) => Ok(entries.into_iter().map(wire::to_raft_entry).collect()),
                Err(error) => {
                    self.failure.replace(Some(error));
                    Err(StorageError::LogTemporarilyUnavailable.into())
                }
            };
        }
        let mut entries = Vec::new();
        let mut bytes = 0;
        for entry in self.tail.range((low - tail_start) as usize..(high - tail_start) as usize) {
            entries.push(wire::to_raft_entry(entry.clone()));
            bytes += entry.data.len() + 16;
            if bytes >= bytes_max {
                break;
            }
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let missing = if index < self.trimmed.0 { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.term_at(LogIndex(index)).ok_or(missing)?.0)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().0)
    }

    /// Followers fetch snapshots themselves, when told that the log is trimmed.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
