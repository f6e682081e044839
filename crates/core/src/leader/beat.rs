//! Decides when a leader pings the other sites and reviews its streams: about once in each heartbeat interval.
//!
//! A site with summaries sends its holders a mark far more often than that. The beat then falls on one of those marks, so
//! that each ping shares a system call and a wake-up with a packet.

use tidemark_base::{Moment, Tick};

use crate::Tuning;
use crate::site::Frontier;

pub(super) struct Beat {
    due_at: Moment,
    /// It may be put off until this, to wait for a mark.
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
            let leeway = if marks.summary > marks.late { tuning.heartbeat / 5 } else { Default::default() };
            (self.due_at, self.latest) = (now + (tuning.heartbeat - leeway), now + tuning.heartbeat + leeway);
        }
        is_due
    }
}
