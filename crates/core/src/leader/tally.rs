//! Counts a site's commits by what they had to wait for.

use tidemark_base::{Lane, SiteId};

use super::transaction::Transaction;
use crate::LaneStatus;

#[derive(Default)]
pub(super) struct Tally(pub LaneStatus);

impl Tally {
    /// Counts a transaction that has committed at `site`, and returns the other sites that it waited for.
    pub fn count(&mut self, site: SiteId, has_late_lane: bool, it: &mut Transaction) -> Vec<SiteId> {
        let mut waited_for = std::mem::take(&mut it.waited_for);
        if it.lane == Lane::Early {
            waited_for.extend(&it.peers);
        }
        waited_for.retain(|&other| other != site);
        waited_for.sort();
        waited_for.dedup();
        let Self(counts) = self;
        counts.turns_taken += u64::from(it.turn.is_some());
        *match it.lane {
            Lane::Early if has_late_lane => &mut counts.early_commits,
            _ if it.late_claim.has_fence() => &mut counts.fenced_commits,
            _ if waited_for.is_empty() => &mut counts.local_commits,
            _ => &mut counts.waiting_commits,
        } += 1;
        waited_for
    }
}
