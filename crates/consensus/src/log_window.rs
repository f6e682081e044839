//! The log as Raft sees it: the recent entries in memory, synced or not, and the older ones on disk.
//!
//! An entry leaves memory only once it is committed and synced. So if one is found damaged on disk, some store holds its
//! effects or soon will, and the cure is to trim the log past it. Until then no entry up to that one is read from disk.
//!
//! An entry that has changed in memory is never sent: its receiver would share the fault, and the two would outvote a sound member.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use raft::eraftpb::{self, ConfState};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::{DiskError, EntryId, HardState, Log, LogEntry, LogIndex, Term, raft_id, wire};

/// What an entry costs beyond its data, so that a long run of tiny ones is trimmed too.
const ENTRY_OVERHEAD: u64 = 512;

pub(crate) struct LogWindow {
    log: Arc<dyn Log>,
    size: u8,
    /// How much that is already applied stays in memory.
    tail_bytes: u64,
    /// Where the log stood when the node started.
    start: (HardState, LogIndex),
    trimmed: LogIndex,
    /// For `trimmed` and each entry after it: its term, and the bytes of the log up to its end.
    outline: VecDeque<(Term, u64)>,
    /// The last entries. Those that Raft has not yet seen committed and synced are always here, so it never meets a
    /// disk error that it cannot bear.
    tail: VecDeque<Cached>,
    /// The entries up to this one are committed and synced.
    settled: LogIndex,
    /// Raft reads through a shared reference, and cannot be given these errors.
    faults: RefCell<Faults>,
}

struct Cached {
    entry: LogEntry,
    checksum: u32,
}

#[derive(Default)]
struct Faults {
    /// The last entry that may be damaged on disk. It no longer matters once it is trimmed.
    damaged: LogIndex,
    /// Why a read has failed, until the node has been told.
    unreported: Option<DiskError>,
}

impl LogWindow {
    /// If the log does not hold the store's `applied` entry, it is of no use, and the base to reset it to is returned.
    /// The store may also be older than the log's start, and then needs a snapshot.
    pub fn open(
        log: Arc<dyn Log>,
        applied: EntryId,
        size: u8,
        tail_bytes: u64,
    ) -> Result<(Self, Option<EntryId>), DiskError> {
        let state = log.state()?;
        let applied = if applied.index < state.trimmed.index { state.trimmed } else { applied };
        let hard_state = if state.hard_state.term < applied.term {
            HardState { term: applied.term, vote: 0 }
        } else {
            state.hard_state
        };
        // With an empty store the whole log is still to be applied, and that may be more than fits in memory.
        let mut committed = applied.index;
        for recorded in [state.recovery.committed, state.recovery.held] {
            let is_held = committed < recorded.index
                && recorded.index <= state.last.index
                && log.entries(recorded.index, LogIndex(recorded.index.0 + 1), 1)?[0].id == recorded;
            committed = if is_held { recorded.index } else { committed };
        }
        let mut window = Self {
            log: log.clone(),
            size,
            tail_bytes,
            start: (hard_state, committed),
            trimmed: state.trimmed.index,
            outline: [(state.trimmed.term, 0)].into(),
            tail: VecDeque::new(),
            settled: LogIndex(0),
            faults: RefCell::default(),
        };
        while window.last() < state.last.index {
            window.append(&log.entries(LogIndex(window.last().0 + 1), LogIndex(state.last.index.0 + 1), 1 << 20)?);
            window.evict_through(committed);
        }
        let reset = (window.term_at(applied.index) != Some(applied.term)).then_some(applied);
        if reset.is_some() {
            window.reset(applied);
            window.start.1 = applied.index;
        }
        Ok((window, reset))
    }

    pub fn hard_state(&self) -> HardState {
        self.start.0
    }

    pub fn trimmed(&self) -> EntryId {
        EntryId { term: self.outline[0].0, index: self.trimmed }
    }

    /// The last entry that was known to be committed when the node started.
    pub fn committed_at_start(&self) -> LogIndex {
        self.start.1
    }

    /// Reports a failed read that Raft has been shielded from.
    pub fn take_error(&self) -> Option<DiskError> {
        self.faults.borrow_mut().unreported.take()
    }

    pub fn note_damage(&self, entry: LogIndex) {
        let mut faults = self.faults.borrow_mut();
        faults.damaged = faults.damaged.max(entry.min(self.last()));
    }

    /// The last damaged entry, until it has been trimmed.
    pub fn damaged(&self) -> Option<LogIndex> {
        Some(self.faults.borrow().damaged).filter(|&entry| entry > self.trimmed)
    }

    /// Every entry after this one can be read, from disk or from memory.
    pub fn readable_after(&self) -> EntryId {
        let index = self.damaged().map_or(self.trimmed, |entry| entry.min(self.evicted()));
        EntryId { term: self.term_at(index).expect("it is in the log"), index }
    }

    /// The last entry that is not in memory.
    pub fn evicted(&self) -> LogIndex {
        LogIndex(self.last().0 - self.tail.len() as u64)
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
        assert!(self.trimmed < first.id.index && first.id.index.0 <= self.last().0 + 1, "new entries join the log");
        debug_assert!(entries.is_sorted_by(|one, next| one.id.index.0 + 1 == next.id.index.0), "the log has no gap");
        self.outline.truncate((first.id.index.0 - self.trimmed.0) as usize);
        while self.tail.pop_back_if(|it| it.entry.id.index >= first.id.index).is_some() {}
        for entry in entries {
            self.outline.push_back((entry.id.term, self.total_bytes() + ENTRY_OVERHEAD + entry.data.len() as u64));
            self.tail.push_back(Cached { entry: entry.clone(), checksum: crc32fast::hash(&entry.data) });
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
        self.tail.drain(..self.tail.partition_point(|it| it.entry.id.index <= through));
        self.trimmed = through;
        Some(self.trimmed())
    }

    /// Lets entries up to `applied`, which are synced, leave memory.
    pub fn evict_through(&mut self, applied: LogIndex) {
        self.settled = applied;
        while let Some(oldest) = self.tail.front().map(|it| it.entry.id.index)
            && oldest <= applied
            && self.bytes_after(LogIndex(oldest.0 - 1)) > self.tail_bytes
        {
            self.tail.pop_front();
        }
    }

    /// The entries from just `after` one, which must not be before [`Self::evicted`], up to and including `through`.
    pub fn recent(&self, after: LogIndex, through: LogIndex) -> impl Iterator<Item = &LogEntry> {
        let first = (after.0 - self.evicted().0) as usize;
        self.tail.iter().skip(first).map(|it| &it.entry).take_while(move |entry| entry.id.index <= through)
    }

    /// Reads at least one entry from disk, from just `after` one up to `through` at most. `None` if that fails.
    pub fn read(&self, after: LogIndex, through: LogIndex, bytes_max: u64) -> Option<Vec<LogEntry>> {
        if after < self.readable_after().index {
            return None;
        }
        // The range is fixed first, since a failed read does not say which entry was at fault.
        let enough = self.index_leaving(self.bytes_after(after).saturating_sub(bytes_max.max(1)));
        let through = through.min(self.evicted()).min(enough);
        let read = self.log.entries(LogIndex(after.0 + 1), LogIndex(through.0 + 1), usize::MAX);
        if let Err(error) = &read {
            if matches!(error, DiskError::Corrupt(_)) {
                self.note_damage(through);
            }
            self.faults.borrow_mut().unreported = Some(error.clone());
        }
        read.ok()
    }

    /// The entry as it was appended, from disk if it has changed in memory. If no sound copy is left, the node must end.
    fn intact(&self, cached: &Cached) -> Option<LogEntry> {
        let is_intact = |entry: &LogEntry| crc32fast::hash(&entry.data) == cached.checksum;
        if is_intact(&cached.entry) {
            return Some(cached.entry.clone());
        }
        let index = cached.entry.id.index;
        let reason = format!("entry {} of the log has changed in this node's memory", index.0);
        tracing::error!("{reason}");
        let read = (index <= self.settled).then(|| self.log.entries(index, LogIndex(index.0 + 1), usize::MAX));
        let entry = read.and_then(|read| read.ok()?.pop()).filter(is_intact);
        if entry.is_none() {
            self.faults.borrow_mut().unreported = Some(DiskError::Failed(reason));
        }
        entry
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

    pub fn last(&self) -> LogIndex {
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
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.trimmed.0 {
            return Err(StorageError::Compacted.into());
        }
        let bytes_max = usize::try_from(max_size.into().unwrap_or(u64::MAX)).unwrap_or(usize::MAX);
        let tail_start = self.evicted().0 + 1;
        if low < tail_start {
            let entries = self.read(LogIndex(low - 1), LogIndex(high - 1), bytes_max as u64);
            let entries = entries.ok_or(StorageError::LogTemporarilyUnavailable)?;
            return Ok(entries.into_iter().map(wire::to_raft_entry).collect());
        }
        let mut entries = Vec::new();
        let mut bytes = 0;
        for cached in self.tail.range((low - tail_start) as usize..(high - tail_start) as usize) {
            // Only the reads for another member may fail.
            let entry = if context.can_async() { self.intact(cached) } else { Some(cached.entry.clone()) };
            entries.push(wire::to_raft_entry(entry.ok_or(StorageError::LogTemporarilyUnavailable)?));
            bytes += cached.entry.data.len() + 16;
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
