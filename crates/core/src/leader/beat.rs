//! Decides when a leader pings the other sites and reviews its streams: at least once in each heartbeat interval.
//!
//! A site with summaries sends its holders a mark far more often than that. The beat then comes early, with one of those marks, so
//! that each ping shares a system call and a wake-up with a packet.

use tidemark_base::{Moment, Tick};

use crate::Tuning;
use crate::site::Frontier;

pub(super) struct Beat {
    /// From this on it goes with a mark.
    due_at: Moment,
    /// It is never put off past this. Other sites' writes need recent proof that this one is there.
    latest: Moment,
    summary_mark: Tick,
}

impl Beat {
    pub fn new(now: Moment) -> Self {
        Self { due_at: now, latest: now, summary_mark: Tick(0) }
    }

    pub fn wake_at(&self) -> Moment {
        self.latest
    }

    /// `frontier` is the committed one. If the answer is yes, the next beat is timed from now.
    pub fn is_due(&mut self, now: Moment, frontier: &Frontier, tuning: &Tuning) -> bool {
        let marks = frontier.own.marks;
        let has_new_mark = std::mem::replace(&mut self.summary_mark, marks.summary).max(marks.late) < marks.summary;
        let is_due = now >= if has_new_mark { self.due_at } else { self.latest };
        if is_due {
            self.latest = now + tuning.heartbeat;
            self.due_at = now + tuning.heartbeat.saturating_sub(tuning.late_mark_interval).max(tuning.heartbeat / 2);
        }
        is_due
    }
}
