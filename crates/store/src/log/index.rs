//! What the log holds and where, in memory. Writing and recovery both build it from frames.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_core::{DiskError, LogIndex, LogState};

use super::frame::{Change, ENTRY_HEADER_BYTES, Frame};
use super::segment::Segment;

#[derive(Default)]
pub struct Index {
    pub state: LogState,
    /// Consecutive. The last is the one being written.
    pub segments: VecDeque<Arc<Segment>>,
    /// Of the entries up to `state.last`. During recovery it may start later than the log does.
    locations: VecDeque<Location>,
}

#[derive(Clone, Copy)]
pub struct Location {
    segment: u64,
    pub offset: u64,
    data_bytes: u32,
}

/// Entries that lie close together in one segment.
pub type Run = (Arc<Segment>, Vec<Location>);

impl Location {
    pub fn end(self) -> u64 {
        self.offset + ENTRY_HEADER_BYTES as u64 + u64::from(self.data_bytes)
    }
}

impl Index {
    pub fn apply(&mut self, segment: u64, frame: &Frame) {
        let mut offset = frame.entries_offset;
        for change in &frame.outline.changes {
            let after = state_after(self.state, change);
            let survivors_end = after.last.index.0 - change.lengths.len() as u64;
            let replaced = self.state.last.index.0.saturating_sub(survivors_end) as usize;
            self.locations.truncate(self.locations.len().saturating_sub(replaced));
            for &data_bytes in &change.lengths {
                let location = Location { segment, offset, data_bytes };
                self.locations.push_back(location);
                offset = location.end();
            }
            self.state = after;
            self.locations.drain(..self.locations.len().saturating_sub(self.entry_count()));
        }
    }

    pub fn is_complete(&self) -> bool {
        self.locations.len() == self.entry_count()
    }

    /// Takes out the oldest segment, if it holds no entry and a later one is being written.
    pub fn pop_unused(&mut self) -> Option<Arc<Segment>> {
        let first_used = self.locations.front().map_or(self.segments.back()?.number, |location| location.segment);
        self.segments.pop_front_if(|segment| segment.number < first_used)
    }

    /// Where to find what [`tidemark_core::Log::entries`] must give.
    pub fn locate(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<Run>, DiskError> {
        const GAP_BYTES_MAX: u64 = 64 << 10;
        let LogState { trimmed, last, .. } = self.state;
        if from <= trimmed.index || from > to || to.0 > last.index.0 + 1 {
            return Err(DiskError::Corrupt(format!("the log lacks entries from {from:?} to {to:?}")));
        }
        let place = |index: LogIndex| (index.0 - trimmed.index.0 - 1) as usize;
        let (mut runs, mut bytes) = (Vec::<Run>::new(), 0);
        for &location in self.locations.range(place(from)..place(to)) {
            let is_near =
                |last: &Location| last.segment == location.segment && location.offset - last.end() <= GAP_BYTES_MAX;
            match runs.last_mut() {
                Some((_, run)) if run.last().is_some_and(is_near) => run.push(location),
                _ => {
                    let segment = &self.segments[(location.segment - self.segments[0].number) as usize];
                    runs.push((segment.clone(), vec![location]));
                }
            }
            bytes += location.data_bytes as usize + 1;
            if bytes >= bytes_max {
                break;
            }
        }
        Ok(runs)
    }

    /// The last entry that is stored before `offset` in `segment`, or in an earlier segment.
    pub fn last_entry_before(&self, segment: u64, offset: u64) -> Option<LogIndex> {
        let count = self.locations.partition_point(|location| (location.segment, location.offset) < (segment, offset));
        (count > 0).then(|| LogIndex(self.state.trimmed.index.0 + count as u64))
    }

    fn entry_count(&self) -> usize {
        (self.state.last.index.0 - self.state.trimmed.index.0) as usize
    }
}

/// # Panics
/// If the change would leave a gap in the log, or bring back what was trimmed.
pub fn state_after(mut state: LogState, change: &Change) -> LogState {
    if let Some(base) = change.reset {
        (state.trimmed, state.last) = (base, base);
    }
    if let Some(base) = change.trim.filter(|base| base.index >= state.trimmed.index) {
        state.trimmed = base;
        if base.index >= state.last.index {
            state.last = base;
        }
    }
    if let Some(last) = change.last {
        let follows = LogIndex(last.index.0 - change.lengths.len() as u64);
        assert!((state.trimmed.index..=state.last.index).contains(&follows), "entries after {follows:?} in {state:?}");
        state.last = last;
    }
    state.hard_state = change.hard_state.unwrap_or(state.hard_state);
    state.recovery = change.recovery.unwrap_or(state.recovery);
    state
}
