//! Reads the log back from the disk while it is in use, to find damage before a restart would meet it.

use std::sync::atomic::Ordering;

use tidemark_core::{DiskError, LogIndex};

use super::DiskLog;
use super::frame::Frame;
use super::segment::Segment;
use crate::error::corrupt;
use crate::uncached::{self, BLOCK_BYTES, Pace};

/// Damage that a restart could not get past.
#[derive(Debug)]
pub struct LogDamage {
    /// It does no harm once the log has been trimmed through this entry.
    pub entry: LogIndex,
    pub reason: String,
}

impl DiskLog {
    /// Checks every frame that is durable now. Of all the damage that matters, returns the latest.
    pub fn scrub(&self, pace: Pace) -> Result<Option<LogDamage>, DiskError> {
        // No segment is held meanwhile. One that is trimmed and reused looks damaged, but no entry lies before it then.
        let outline = |segment: &Segment| {
            (segment.number, segment.path.clone(), segment.salt, segment.frames_end.load(Ordering::Acquire))
        };
        let segments: Vec<_> = self.index.read().segments.iter().map(|segment| outline(segment)).collect();
        for (number, path, salt, frames_end) in segments.into_iter().rev() {
            let (sound_from, error) = match uncached::read_whole(&path, pace) {
                Ok(contents) if !Segment::has_header(&contents, number, salt) => {
                    (u64::MAX, corrupt(&path, "has a damaged header"))
                }
                Ok(contents) => match last_damage(&contents, salt, frames_end) {
                    Some((start, end)) => (end, corrupt(&path, format!("is damaged at byte {start}"))),
                    None => continue,
                },
                Err(error @ DiskError::Corrupt(_)) => (u64::MAX, error),
                Err(error) => return Err(error),
            };
            if sound_from == u64::MAX {
                let mut tail = self.tail.lock();
                tail.is_unreadable |= tail.segment.number == number;
            }
            let entry = self.index.read().last_entry_before(number, sound_from);
            return Ok(entry.map(|entry| LogDamage { entry, reason: error.to_string() }));
        }
        Ok(None)
    }
}

/// Where the last stretch before `frames_end` that holds no whole frame starts and ends.
fn last_damage(contents: &[u8], salt: u32, frames_end: u64) -> Option<(u64, u64)> {
    let (mut offset, mut damage) = (BLOCK_BYTES as u64, None);
    while offset < frames_end {
        offset = Frame::decode(contents, salt, offset).map_or_else(
            || {
                let next = Frame::next_begun(contents, salt, offset).map_or(frames_end, |next| next.min(frames_end));
                damage = Some((offset, next));
                next
            },
            |frame| frame.end,
        );
    }
    damage
}
