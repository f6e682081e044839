//! The Raft log, as frames appended to segment files.
//!
//! A group of writes is one frame and one system call. Frames are never changed: replacing, trimming and resetting are
//! recorded in later ones. Readers share only the index with the writer, so they never wait for a sync.

mod frame;
mod index;
mod recovery;
mod salvage;
mod scrub;
mod segment;
mod stop;
mod supply;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::{Mutex, RwLock};
use tidemark_core::{DiskError, Log, LogEntry, LogIndex, LogState, LogWrite, LostLog};

use self::frame::{Frame, Outline};
use self::index::Index;
use self::recovery::Recovered;
pub use self::scrub::LogDamage;
use self::segment::Segment;
use self::supply::Supply;
use crate::error::{At, corrupt};
use crate::files::{self, FolderLock};
use crate::uncached::{BLOCK_BYTES, Blocks};

pub struct DiskLog {
    /// Holds only what is durable.
    index: RwLock<Index>,
    tail: Mutex<Tail>,
    supply: Supply,
    folder: PathBuf,
    _lock: Arc<FolderLock>,
}

/// Where the next frame goes.
struct Tail {
    segment: Arc<Segment>,
    /// The segment before it, until that has been sealed.
    to_seal: Option<Arc<Segment>>,
    offset: u64,
    /// What the block at `offset` holds already.
    partial_block: Vec<u8>,
    /// Of the last frame.
    checksum: u32,
    blocks: Blocks,
    /// Of the last write.
    error: Option<DiskError>,
    /// Whether a scrub has found that a restart could read nothing in this segment, so that it is best left.
    is_unreadable: bool,
}

impl DiskLog {
    /// Makes the writes in order, with one sync for them all.
    ///
    /// After `Full`, none was made. After any other error every later call fails too, since a sync that is tried again
    /// may succeed without the data.
    pub fn write(&self, writes: &[LogWrite]) -> Result<(), DiskError> {
        let mut tail = self.tail.lock();
        if let Some(error @ (DiskError::Failed(_) | DiskError::Corrupt(_))) = &tail.error {
            return Err(error.clone());
        }
        let result = self.append(&mut tail, writes);
        tail.error = result.clone().err();
        result
    }

    /// What can still be told of the log in `folder`, however damaged it is. Changes nothing.
    pub fn salvage(folder: &Path) -> LostLog {
        salvage::salvage(folder)
    }

    /// A new log has one empty frame, which tells it from one that has lost everything.
    pub(crate) fn create(folder: &Path) -> Result<(), DiskError> {
        files::create_durably(folder)?;
        Segment::format(&Segment::path(folder, 1), 1, BLOCK_BYTES as u64).at(folder)?;
        let mut tail = Tail::new(Arc::new(Segment::open(folder, 1)?), BLOCK_BYTES as u64, 0)?;
        tail.append(Outline::new(0, LogState::default(), &[]), &[])?;
        files::sync(folder)
    }

    pub(crate) fn open(folder: &Path, segment_bytes: u64, lock: Arc<FolderLock>) -> Result<Self, DiskError> {
        let Recovered { index, offset, checksum, spare } = recovery::recover(folder)?;
        let segment = index.segments.back().expect("a log has a frame").clone();
        let supply = Supply::start(folder, segment_bytes, segment.number + 1, spare)?;
        let tail = Mutex::new(Tail::new(segment, offset, checksum)?);
        Ok(Self { index: RwLock::new(index), tail, supply, folder: folder.into(), _lock: lock })
    }

    /// After this, and any crash, the log names no keeper of its last graceful stop. It does not wait for a write that is under way.
    pub(crate) fn withdraw_stop(&self) -> Result<(), DiskError> {
        stop::withdraw(&self.folder)
    }

    /// Before the first write. Opening has synced the folder, in case the last run died between the deletion and its sync.
    pub(crate) fn forget_withdrawn_stop(&self) {
        self.index.write().state.recovery.keeper.take_if(|_| !stop::stands(&self.folder));
    }

    fn append(&self, tail: &mut Tail, writes: &[LogWrite]) -> Result<(), DiskError> {
        let outline = Outline::new(tail.checksum, self.index.read().state, writes);
        // A write that makes no sense must stop the node before it reaches the disk.
        outline.changes.iter().fold(outline.before, index::state_after);
        // With no spare, the segment just grows. And a frame that was refused for lack of room must be written over.
        if (tail.offset + outline.frame_bytes() as u64 > tail.segment.capacity || tail.is_unreadable)
            && tail.error.is_none()
            && let Some(next) = self.supply.take()?
        {
            tail.to_seal = Some(std::mem::replace(&mut tail.segment, Arc::new(next)));
            tail.offset = BLOCK_BYTES as u64;
            tail.partial_block.clear();
            tail.is_unreadable = false;
            self.index.write().segments.push_back(tail.segment.clone());
        }
        tail.to_seal.as_deref().map_or(Ok(()), Segment::seal)?;
        tail.to_seal = None;
        let is_first_in_segment = tail.offset == BLOCK_BYTES as u64;
        let frame = tail.append(outline, writes)?;
        if is_first_in_segment {
            self.supply.order(tail.segment.number + 1);
        }
        let mut index = self.index.write();
        index.apply(tail.segment.number, &frame);
        while let Some(segment) = index.pop_unused() {
            self.supply.give_back(segment);
        }
        let after = index.state.recovery;
        drop(index);
        stop::follow(&self.folder, &frame.outline.before.recovery, &after)
    }
}

impl Log for DiskLog {
    fn state(&self) -> Result<LogState, DiskError> {
        Ok(self.index.read().state)
    }

    fn entries(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<LogEntry>, DiskError> {
        let runs = self.index.read().locate(from, to, bytes_max)?;
        let mut entries = Vec::new();
        for (segment, run) in runs {
            let start = run[0].offset;
            let contents = segment.read(start..run[run.len() - 1].end())?;
            for location in run {
                let index = LogIndex(from.0 + entries.len() as u64);
                let stored = contents.slice((location.offset - start) as usize..(location.end() - start) as usize);
                let damaged = || corrupt(&segment.path, format!("has a damaged entry {}", index.0));
                entries.push(frame::decode_entry(index, stored).ok_or_else(damaged)?);
            }
        }
        Ok(entries)
    }
}

impl Tail {
    fn new(segment: Arc<Segment>, offset: u64, checksum: u32) -> Result<Self, DiskError> {
        let partial_block = segment.read(offset - offset % BLOCK_BYTES as u64..offset)?.to_vec();
        Ok(Self {
            segment,
            to_seal: None,
            offset,
            partial_block,
            checksum,
            blocks: Blocks::default(),
            error: None,
            is_unreadable: false,
        })
    }

    fn append(&mut self, outline: Outline, writes: &[LogWrite]) -> Result<Frame, DiskError> {
        let start = self.partial_block.len();
        let end = start + outline.frame_bytes();
        let blocks = self.blocks.take(end);
        blocks[..start].copy_from_slice(&self.partial_block);
        let frame = Frame::encode(outline, writes, self.segment.salt, self.offset, &mut blocks[start..end]);
        blocks[end..].fill(0);
        self.segment.write_durably(self.offset - start as u64, blocks)?;
        blocks[end - end % BLOCK_BYTES..end].clone_into(&mut self.partial_block);
        (self.offset, self.checksum) = (frame.end, frame.checksum);
        self.segment.frames_end.store(frame.end, Ordering::Release);
        Ok(frame)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{EntryId, RecoveryState};

    use super::*;

    #[test]
    fn a_log_is_sound_after_a_program_that_records_no_stop() {
        let folder = tempfile::tempdir().unwrap();
        DiskLog::create(folder.path()).unwrap();
        let Recovered { index, offset, checksum, .. } = recovery::recover(folder.path()).unwrap();
        let mut tail = Tail::new(index.segments[0].clone(), offset, checksum).unwrap();
        let process = minicbor::decode(&[7]).unwrap();
        let recovery = RecoveryState { keeper: Some((1, process)), stopped: [Some(process); 3], ..Default::default() };
        let last = EntryId { index: LogIndex(1), ..EntryId::default() };
        let entries = vec![LogEntry { id: last, data: vec![1].into() }];
        let stop = [LogWrite { recovery: Some(recovery), entries, ..LogWrite::default() }];
        tail.append(Outline::new(tail.checksum, LogState::default(), &stop), &stop).unwrap();
        let without_stop = LogState { last, ..LogState::default() };
        tail.append(Outline::new(tail.checksum, without_stop, &[]), &[]).unwrap();

        let Recovered { index, .. } = recovery::recover(folder.path()).unwrap();
        assert_eq!(index.state, without_stop);
    }
}
