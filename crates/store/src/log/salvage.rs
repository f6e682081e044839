//! Finds out how far a damaged log had got, for the restart rule.
//!
//! Every frame repeats the state of the log before it. So the last frame that can still be read gives that state,
//! whatever has become of the frames before it.

use std::path::Path;

use tidemark_core::{LogState, LostLog};

use super::frame::{ALIGNMENT, Frame};
use super::index::state_after;
use super::segment::Segment;
use crate::files;
use crate::uncached::BLOCK_BYTES;

pub fn salvage(folder: &Path) -> LostLog {
    let names = files::names_in(folder).unwrap_or_default();
    let Some(state) = names.iter().rev().find_map(|name| last_state(folder, Segment::number_in(name)?)) else {
        return LostLog::default();
    };
    // Later frames may have been destroyed, so the node may have acknowledged more than this.
    LostLog { is_complete: false, ..state.into() }
}

fn last_state(folder: &Path, number: u64) -> Option<LogState> {
    let segment = Segment::open(folder, number).ok()?;
    let contents = segment.read(0..segment.capacity).ok()?;
    let mut offsets = (BLOCK_BYTES..contents.len()).step_by(ALIGNMENT).rev();
    let Frame { outline, .. } = offsets.find_map(|offset| Frame::decode(&contents, segment.salt, offset as u64))?;
    Some(outline.changes.iter().fold(outline.before, state_after))
}
