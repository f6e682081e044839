//! How long after the start of each phase a site takes its step.
//!
//! A step is a sync at every member and a packet to every holder. If a hundred sites on shared machines all took theirs at once, the
//! bookings that came just then would wait for a core or the disk. So they go one after another. Only the moment moves: the stops are
//! the same for all, and the late clock goes to the time at which it steps, so no lag is understated and no copy is older.
//! See journal/a-hundred-ports.md.

use std::cmp::Reverse;
use std::time::Duration;

use tidemark_base::{Plan, SiteId};

/// The steps are spread over this much of the longest usual link. On real networks few sites' links leave room for more.
const SPREAD_PERCENT: u32 = 60;

/// A site's marks must reach its holders before their next step, or that would take two entries. So it is later only by what its
/// links leave of a phase, and sites with longer links go first.
pub(crate) fn stagger(plan: &Plan, site: SiteId) -> Duration {
    let mut sites = Vec::from_iter(plan.placement.sites());
    sites.sort_by_cached_key(|&site| Reverse(plan.longest_link_from(site)));
    let Some(place) = sites.iter().position(|&other| other == site) else { return Duration::ZERO };
    let usual = plan.longest_usual_link();
    let evenly = usual * SPREAD_PERCENT / 100 * place as u32 / sites.len() as u32;
    evenly.min(usual.saturating_sub(plan.longest_link_from(site)))
}
