//! Counts a site's commits by what they had to wait for.

use tidemark_base::{Lane, Moment, SiteId};

use super::transaction::Transaction;
use crate::LaneStatus;

/// How many seconds count as recent, the present one included.
const RECENT_SECONDS: u64 = 10;

#[derive(Default)]
pub(in crate::leader) struct Tally {
    counts: LaneStatus,
    /// A ring, in which each second takes the place of the one [`RECENT_SECONDS`] before it.
    recent: [Second; RECENT_SECONDS as usize],
}

#[derive(Default)]
struct Second {
    number: u64,
    commits: u64,
    local_commits: u64,
}

impl Tally {
    /// Counts a transaction that has committed at `site`, and returns the other sites that it waited for.
    pub fn count(
        &mut self,
        now: Moment,
        site: SiteId,
        has_late_lane: bool,
        is_in_window: bool,
        it: &mut Transaction,
    ) -> Vec<SiteId> {
        let mut waited_for = std::mem::take(&mut it.waited_for);
        if it.lane == Lane::Early {
            waited_for.extend(&it.peers);
        }
        waited_for.retain(|&other| other != site);
        waited_for.sort();
        waited_for.dedup();
        let counts = &mut self.counts;
        if it.window.is_some() {
            counts.windows_given += 1;
            return waited_for;
        }
        // A block that only read gives its pass up with a request that has no effect.
        if is_in_window && waited_for.is_empty() {
            return waited_for;
        }
        counts.window_commits += u64::from(is_in_window);
        let local_before = counts.local_commits;
        counts.turns_taken += u64::from(it.turn.is_some());
        *match it.lane {
            Lane::Early if has_late_lane => &mut counts.early_commits,
            _ if it.late_claim.has_fence() => &mut counts.fenced_commits,
            _ if waited_for.is_empty() => &mut counts.local_commits,
            _ => &mut counts.waiting_commits,
        } += 1;
        let is_local = counts.local_commits > local_before;
        self.note_recent(now, is_local);
        waited_for
    }

    pub fn note_missed_windows(&mut self, count: u64) {
        self.counts.windows_missed += count;
    }

    /// The counts alone. The caller knows how the lanes stand.
    pub fn describe(&self, now: Moment) -> LaneStatus {
        let recent = || self.recent.iter().filter(|second| second.number + RECENT_SECONDS > second_of(now));
        let recent_commits = recent().map(|second| second.commits).sum();
        let local: u64 = recent().map(|second| second.local_commits).sum();
        let recent_local_share = (recent_commits > 0).then(|| local as f64 / recent_commits as f64);
        LaneStatus { recent_commits, recent_local_share, ..self.counts.clone() }
    }

    fn note_recent(&mut self, now: Moment, is_local: bool) {
        let number = second_of(now);
        let second = &mut self.recent[(number % RECENT_SECONDS) as usize];
        if second.number != number {
            *second = Second { number, ..Second::default() };
        }
        second.commits += 1;
        second.local_commits += u64::from(is_local);
    }
}

fn second_of(now: Moment) -> u64 {
    now.since(Moment(0)).as_secs()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_share_of_local_commits_forgets_those_older_than_ten_seconds() {
        let at = |seconds| Moment(0) + Duration::from_secs(seconds);
        let mut tally = Tally::default();
        for (seconds, is_local) in [(1, false), (1, false), (1, true), (5, true)] {
            tally.note_recent(at(seconds), is_local);
        }
        assert_eq!(tally.describe(at(10)).recent_local_share, Some(0.5));
        assert_eq!(tally.describe(at(11)).recent_local_share, Some(1.0));
        tally.note_recent(at(11), false);
        assert_eq!((tally.describe(at(11)).recent_commits, tally.describe(at(11)).recent_local_share), (2, Some(0.5)));
        assert_eq!(tally.describe(at(21)).recent_local_share, None);
    }
}
