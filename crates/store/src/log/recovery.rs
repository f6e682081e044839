//! Reads the log back after a restart.
//!
//! A frame is begun only once the one before is durable. So only the very last can be torn, and a broken frame with
//! any other after it is damage. Damage to the last frame cannot be told from a tear, and gives an older log; the
//! protocol already assumes that a restarted node's disk may be old.

use std::path::Path;
use std::sync::Arc;

use tidemark_core::DiskError;

use super::frame::{ALIGNMENT, Frame};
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

pub fn recover(folder: &Path) -> Result<Recovered, DiskError> {
    if !folder.is_dir() {
        return Err(corrupt(folder, "is missing"));
    }
    let numbers: Vec<_> = files::names_in(folder)?.iter().filter_map(|name| Segment::number_in(name)).collect();
    // A crash may bring back a segment that was deleted. If what lay in a gap is needed, the index will lack it.
    let start = numbers.windows(2).rposition(|pair| pair[0] + 1 != pair[1]).map_or(0, |gap| gap + 1);
    let (mut index, mut last, mut spare) = (Index::default(), None::<Frame>, None);
    for &number in &numbers[start..] {
        if let Some(Segment { path, .. }) = &spare {
            return Err(corrupt(path, "has lost its frames"));
        }
        let segment = Segment::open(folder, number)?;
        match replay(&segment, &mut index, last.as_ref().map(|frame| frame.checksum))? {
            None => spare = Some(segment),
            Some(frame) => {
                last = Some(frame);
                index.segments.push_back(Arc::new(segment));
            }
        }
    }
    let last = last.filter(|_| index.is_complete()).ok_or_else(|| corrupt(folder, "has lost entries"))?;
    // The last run may have died between a write and its sync.
    index.segments.back().map_or(Ok(()), |segment| files::sync(&segment.path))?;
    files::sync(folder)?;
    numbers[..start].iter().try_for_each(|&number| files::remove(&Segment::path(folder, number)))?;
    Ok(Recovered { index, offset: last.end, checksum: last.checksum, spare })
}

/// Returns the segment's last frame.
fn replay(segment: &Segment, index: &mut Index, mut previous: Option<u32>) -> Result<Option<Frame>, DiskError> {
    let contents = segment.read(0..segment.capacity)?;
    let (mut offset, mut last) = (BLOCK_BYTES as u64, None);
    while let Some(frame) = Frame::decode(&contents, segment.salt, offset) {
        if previous.is_none() {
            index.state = frame.outline.before;
        } else if previous != Some(frame.outline.previous) || index.state != frame.outline.before {
            return Err(corrupt(&segment.path, format!("does not follow on at byte {offset}")));
        }
        index.apply(segment.number, &frame);
        (offset, previous) = (frame.end, Some(frame.checksum));
        last = Some(frame);
    }
    let mut later = (offset..segment.capacity).step_by(ALIGNMENT).skip(1);
    match later.any(|later| Frame::was_begun(&contents, segment.salt, later)) {
        true => Err(corrupt(&segment.path, format!("is damaged at byte {offset}"))),
        false => Ok(last),
    }
}
