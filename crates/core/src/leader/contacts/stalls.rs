//! Tells a leader that keeps standing still, as on a machine that is short of CPU, from a bad link.
//!
//! To its neighbours the two look alike. Each would search for a detour and survey its links, and the leader would have to answer all
//! of that in the little time that it has. But it knows when it has not run, and its pings say so. Only repair goes by this: what is
//! refused, and when, does not change.

use std::time::Duration;

use tidemark_base::{Moment, SiteId};

use super::Contacts;

/// One stall is over by the time that anyone hears of it. Two within this time are expected to go on for as long again.
const MEMORY: Duration = Duration::from_secs(2);

impl Contacts {
    /// This node has not been running for the last `away`.
    pub fn note_stall(&mut self, now: Moment, away: Duration) {
        let is_repeat = self.stalls.is_some_and(|(ended, _)| now.since(ended + away) < MEMORY);
        let longest = self.own_stalls(now).unwrap_or_default();
        self.stalls = Some((now, is_repeat.then(|| away.max(longest - longest / 8))));
    }

    /// For how long at a time this node has lately been standing still.
    pub(super) fn own_stalls(&self, now: Moment) -> Option<Duration> {
        self.stalls.filter(|(ended, _)| now.since(*ended) < MEMORY)?.1
    }

    /// How long a gap in the pings of `site` the stalls at either end explain.
    pub fn stalls_with(&self, now: Moment, site: SiteId) -> Duration {
        let theirs = self.sites.get(&site).map(|contact| contact.stalls).unwrap_or_default();
        self.believed(self.own_stalls(now)).max(theirs)
    }

    /// A leader that stands for longer than this may as well be lost.
    pub(super) fn believed(&self, stalls: Option<Duration>) -> Duration {
        stalls.unwrap_or_default().min(2 * self.context.tuning.timeouts.silence)
    }
}
