//! Measures how far in time a follower's log trails its leader's.
//!
//! The leader announces each commit at once, while entries go only as fast as the follower takes them. So a follower can be
//! within reach and still be seconds behind, for example over a slow link just after a restart.

use std::collections::VecDeque;
use std::time::Duration;

use tidemark_base::Moment;

use crate::LogIndex;

/// Some of the commits that have been announced and are not yet known here, oldest first, with when each was announced.
#[derive(Default)]
pub(crate) struct Trail(VecDeque<(LogIndex, Moment)>);

impl Trail {
    /// The leader has announced a commit, and this log is committed up to `own`. At most one is kept for each `interval`.
    pub fn note(&mut self, now: Moment, announced: LogIndex, own: LogIndex, interval: Duration) {
        while self.0.pop_front_if(|(index, _)| *index <= own).is_some() {}
        if announced > own && self.0.back().is_none_or(|&(index, at)| announced > index && now.since(at) >= interval) {
            self.0.push_back((announced, now));
        }
    }

    /// The age of the oldest announcement that a log which is committed up to `own` has yet to reach.
    pub fn length(&self, now: Moment, own: LogIndex) -> Duration {
        self.0.iter().find(|(index, _)| *index > own).map_or(Duration::ZERO, |&(_, at)| now.since(at))
    }
}
