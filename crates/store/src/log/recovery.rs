//! Reads the log back after a restart.
//!
//! A frame is begun only once the one before is durable. So only the very last can be torn, and a broken frame with
//! any other after it is damage. Damage to the last frame cannot be told from a tear, and gives an older log; the
//! protocol already assumes that a restarted node's disk may be old.
//!
//! Each frame records the whole state of the log before it, so reading can start again after any damage. The log is
//! corrupt only if the frames after the last damage do not hold all of its entries.
//!
//! A segment is sealed before the next one gets a frame. So a damaged file after an unsealed one is only the spare.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidemark_core::DiskError;

use super::frame::Frame;
use super::index::Index;
use super::segment::Segment;
use crate::error::corrupt;
use crate::files;
use crate::uncached::BLOCK_BYTES;

pub struct Recovered {
    pub index: Index,
    /// The end of the last frame, in the last of the index's segments.
    pub offset: u64,
    pub checksum: u32,
    /// The segment after that, if it had been made but not yet used.
    pub spare: Option<Segment>,
}

/// The unbroken run of frames that ends at the last one read so far.
#[derive(Default)]
struct Replay {
    index: Index,
    last: Option<Frame>,
    /// What broke the run before this one.
    damage: Option<DiskError>,
}

pub fn recover(folder: &Path) -> Result<Recovered, DiskError> {
    if !folder.is_dir() {
        return Err(corrupt(folder, "is missing"));
    }
    let numbers: Vec<_> = files::names_in(folder)?.iter().filter_map(|name| Segment::number_in(name)).collect();
    // A crash may bring back a segment that was deleted. If what lay in a gap is needed, the index will lack it.
    let start = numbers.windows(2).rposition(|pair| pair[0] + 1 != pair[1]).map_or(0, |gap| gap + 1);
    let (mut replay, mut spare) = (Replay::default(), None);
    for &number in &numbers[start..] {
        if let Some(Segment { path, .. }) = spare.take() {
            replay.start_again(corrupt(&path, "has lost its frames"));
        }
        match Segment::open(folder, number).and_then(|segment| replay.read(segment)) {
            Ok(without_frames) => spare = without_frames,
            Err(error @ DiskError::Corrupt(_)) if numbers.last() == Some(&number) && replay.is_unused(number) => {
                tracing::warn!(%error, "the log's spare segment is damaged; it held nothing, and is made anew");
            }
            Err(damage @ DiskError::Corrupt(_)) => replay.start_again(damage),
            Err(error) => return Err(error),
        }
    }
    let Replay { index, last, damage } = replay;
    let Some(last) = last.filter(|_| index.is_complete()) else {
        return Err(damage.unwrap_or_else(|| corrupt(folder, "has lost entries")));
    };
    if let Some(error) = damage {
        tracing::warn!(%error, "the log is damaged, but only in entries that had been trimmed");
    }
    // The last run may have died between a write and its sync.
    index.segments.back().map_or(Ok(()), |segment| files::sync(&segment.path))?;
    files::sync(folder)?;
    let mut unused = numbers.iter().filter(|&&number| number < index.segments[0].number);
    unused.try_for_each(|&number| files::remove(&Segment::path(folder, number)))?;
    Ok(Recovered { index, offset: last.end, checksum: last.checksum, spare })
}

impl Replay {
    fn start_again(&mut self, damage: DiskError) {
        *self = Self { damage: Some(damage), ..Self::default() };
    }

    /// Whether the segment before `number` shows that no frame was ever begun in that one.
    fn is_unused(&self, number: u64) -> bool {
        self.index.segments.back().is_some_and(|before| before.number + 1 == number && before.was_unsealed)
    }

    /// Takes in a segment's frames. Gives the segment back if it has none.
    fn read(&mut self, segment: Segment) -> Result<Option<Segment>, DiskError> {
        if segment.is_cut_short {
            return Err(corrupt(&segment.path, "has been cut short"));
        }
        let contents = segment.read(0..segment.capacity)?;
        let (mut offset, mut has_frames) = (BLOCK_BYTES as u64, false);
        loop {
            if let Some(frame) = Frame::decode(&contents, segment.salt, offset) {
                // An earlier program of the same format leaves these two out of the frames that it adds.
                let (known, recorded) = (&mut self.index.state.recovery, frame.outline.before.recovery);
                (known.keeper, known.stopped) = (recorded.keeper, recorded.stopped);
                let follows_on =
                    |last: &Frame| last.checksum == frame.outline.previous && self.index.state == frame.outline.before;
                if !self.last.as_ref().is_none_or(follows_on) {
                    self.start_again(corrupt(&segment.path, format!("does not follow on at byte {offset}")));
                }
                self.index.state = frame.outline.before;
                self.index.apply(segment.number, &frame);
                (offset, has_frames) = (frame.end, true);
                self.last = Some(frame);
            } else if let Some(later) = Frame::next_begun(&contents, segment.salt, offset) {
                self.start_again(corrupt(&segment.path, format!("is damaged at byte {offset}")));
                (offset, has_frames) = (later, false);
            } else if has_frames {
                segment.frames_end.store(offset, Ordering::Release);
                self.index.segments.push_back(Arc::new(segment));
                return Ok(None);
            } else {
                return Ok(Some(segment));
            }
        }
    }
}
