//! When a node may say that it cannot tell how old a position is: after some wall clock has been far behind, and only from the
//! node's start until it has heard the time from one that has no such doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::{NodeId, Tick};
use tidemark_core::LogIndex;

/// From which a node doubts its wall clock.
const CLOCK_BEHIND_MIN: Duration = Duration::from_secs(10);
/// A member's first messages may be meant for an earlier process, and are then not believed.
const MEMBER_READINGS: u8 = 100;

#[derive(Default)]
pub struct TimeGaps {
    /// The most that any wall clock would have shown when the run began. No log is ahead of that clock.
    fastest: Option<Tick>,
    first_slow_clock: Option<Duration>,
    /// One for each start.
    doubts: BTreeMap<NodeId, Vec<Doubt>>,
}

struct Doubt {
    began: Duration,
    readings_left: u8,
    first_sure_view: Option<LogIndex>,
    ended: Option<Duration>,
}

impl TimeGaps {
    pub fn note_wall_clock(&mut self, now: Duration, wall_zero: Tick) {
        self.fastest = self.fastest.max(Some(wall_zero));
        if self.fastest.is_some_and(|it| it.since(wall_zero) > CLOCK_BEHIND_MIN) {
            self.first_slow_clock.get_or_insert(now);
        }
    }

    pub fn note_start(&mut self, now: Duration, node: NodeId) {
        let doubts = self.doubts.entry(node).or_default();
        if let Some(last) = doubts.last_mut() {
            last.ended.get_or_insert(now);
        }
        doubts.push(Doubt { began: now, readings_left: MEMBER_READINGS, first_sure_view: None, ended: None });
    }

    pub fn note_sure_time(&mut self, node: NodeId, from: NodeId) {
        if let Some(doubt) = self.open_doubt(node) {
            doubt.readings_left = if from.site == node.site { doubt.readings_left.saturating_sub(1) } else { 0 };
        }
    }

    /// Readers go by the time that their view was made with.
    pub fn note_view_made(&mut self, node: NodeId, applied: LogIndex) {
        if let Some(doubt) = self.open_doubt(node).filter(|it| it.readings_left == 0) {
            doubt.first_sure_view.get_or_insert(applied);
        }
    }

    pub fn note_view_served(&mut self, now: Duration, node: NodeId, applied: LogIndex) {
        if let Some(doubt) = self.open_doubt(node).filter(|it| it.first_sure_view.is_some_and(|it| it <= applied)) {
            doubt.ended = Some(now);
        }
    }

    /// Whether one of the nodes that are meant can have been in doubt at some time from `began` to `ended`.
    pub fn excuse(&self, is_meant: impl Fn(NodeId) -> bool, began: Duration, ended: Duration) -> bool {
        let Some(slow) = self.first_slow_clock else { return false };
        let mut doubts = self.doubts.iter().filter(|(node, _)| is_meant(**node)).flat_map(|it| it.1);
        doubts.any(|it| it.began.max(slow) <= ended && it.ended.is_none_or(|end| end >= began.max(slow)))
    }

    fn open_doubt(&mut self, node: NodeId) -> Option<&mut Doubt> {
        self.doubts.get_mut(&node)?.last_mut().filter(|it| it.ended.is_none())
    }
}
