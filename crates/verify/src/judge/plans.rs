//! Which plans a transaction may have run under while the placement changes: the last that had settled when it began,
//! and all that were tried from then until it ended.

use super::history::History;
use crate::record::{Attempt, Fragment, MILLISECOND, Outcome, Plan, Record, SiteIndex, Time};

/// A change has settled once each site's log has it. A follower answers reads under the older plan until it hears so.
const FOLLOWER_NOTICE: Time = 500 * MILLISECOND;

/// The sites that a write at `site` needs under every plan that it may have run under, and `site` itself.
pub fn needed_to_write<'a>(
    record: &Record,
    site: SiteIndex,
    fragments: impl Iterator<Item = &'a Fragment>,
    (start, end): (Time, Time),
) -> Vec<SiteIndex> {
    let fragments: Vec<_> = fragments.collect();
    let needs = |plan: &Plan, peer: &SiteIndex| {
        plan.eager_peers.iter().any(|(table, owner, peers)| {
            peers.get(&site).is_some_and(|peers| peers.contains(peer))
                && fragments.iter().any(|fragment| fragment.table == *table && fragment.owner == *owner)
        })
    };
    let plans = possible(record, |settled| settled <= start, end);
    let common =
        (0..record.layout.sites.len()).filter(|peer| !plans.is_empty() && plans.iter().all(|plan| needs(plan, peer)));
    let fixed = fragments.iter().filter_map(|fragment| fragment.eager_peers.get(&site)).flatten().copied();
    [site].into_iter().chain(fixed).chain(common).collect()
}

/// Whether the attempt was refused for a copy that the site where it runs lacks, under some plan that it may have run under.
pub fn is_for_missing_copy(history: &History, attempt: &Attempt) -> bool {
    // A forwarded write is then tried at a site that has all the copies, and may not write there.
    let has_strayed = matches!(&attempt.outcome, Outcome::Refused { message, .. } if message.contains("one transaction may not write"));
    let fits = attempt.outcome.code() == Some("55T03") || has_strayed && attempt.request.forwarded_to.is_some();
    let sites = [history.site_of(attempt.node), history.writer_of(attempt)];
    fits && sites.into_iter().any(|site| may_lack_copy_at(history, attempt, site))
}

fn may_lack_copy_at(history: &History, attempt: &Attempt, site: SiteIndex) -> bool {
    let is_known = |settled| known_throughout(history.record, site, settled) <= attempt.start;
    attempt.request.steps.iter().any(|step| history.layout.fragments[step.fragment].is_passing_at(site))
        && possible(history.record, is_known, attempt.end).iter().any(|plan| plan.lacks_passing_copies)
}

/// From the last plan whose time of settling `has_passed`, to the last that was tried by `end`.
fn possible(record: &Record, has_passed: impl Fn(Time) -> bool, end: Time) -> &[Plan] {
    let since = record.reshapings.iter().rfind(|change| has_passed(change.end)).map_or(0, |change| change.start);
    let tried_by = |time| record.plans.partition_point(|plan| plan.tried_at <= time);
    &record.plans[tried_by(since).saturating_sub(1)..tried_by(end)]
}

/// When every node of a site must know of a change that has `settled`. After a fault there, that is at the recovery.
fn known_throughout(record: &Record, site: SiteIndex, settled: Time) -> Time {
    let due = settled + FOLLOWER_NOTICE;
    let last_fault = record.phases.iter().rfind(|phase| {
        let mut struck = phase.faults.down.iter().chain(&phase.faults.cut_off);
        phase.start < due && struck.any(|&node| record.layout.nodes[node].site == site)
    });
    let Some(fault) = last_fault else { return due };
    let recovery = record.recoveries.iter().find(|recovery| recovery.end >= fault.end);
    recovery.map_or(Time::MAX, |recovery| recovery.end.max(due))
}
