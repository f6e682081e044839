//! What `outages = "carry"` changes in which writes must be refused, and which must go on.
//!
//! A write may commit without an eager peer, but only if its site says that it has suspended that peer. In return, a write to an
//! early row that others copy needs half of its site's witnesses.

use super::history::History;
use super::{Promise, Verdict, reach};
use crate::counters::LaneSample;
use crate::record::{Fragment, NodeIndex, Phase, SECOND, SiteIndex, Time};

/// By then, no receipt from before a cut is still being used to change a site's witnesses or its late tables.
const SETTLED: Time = SECOND;
/// A site has no more witnesses than this.
const WITNESSES_MAX: usize = 7;

/// Whether `site` may have gone on without `peer` for a write that ended at `end`. It must be seen to say so,
/// and never otherwise for the rest of the phase.
pub fn may_have_suspended(history: &History, phase: &Phase, site: SiteIndex, peer: SiteIndex, end: Time) -> bool {
    let name = &history.layout.sites[peer];
    history.layout.carries
        && (history.record.suspensions.iter())
            .any(|it| (it.site, it.peer) == (site, peer) && it.seen.end > phase.start && it.seen.start < phase.end)
        && samples(history, phase, site).filter(|it| it.asked > end).all(|it| it.suspended.contains(name))
}

/// Whether a write of `written` at `node` may be refused because too many sites that could be its witnesses are in trouble.
pub fn may_lack_witnesses<'a>(
    history: &History,
    phase: &Phase,
    node: NodeIndex,
    mut written: impl Iterator<Item = &'a Fragment>,
) -> bool {
    let (layout, others) = (history.layout, history.layout.sites.len() - 1);
    let is_in_trouble = |&site: &SiteIndex| !reach::surely_reaches(layout, &phase.faults, node, site);
    layout.carries
        && written.any(is_carried)
        && (0..layout.sites.len()).filter(is_in_trouble).count() > others.min(WITNESSES_MAX) / 2
}

/// A write that committed must have had the witnesses of the `site` where it ran.
pub fn check_witnesses<'a>(
    history: &History,
    (node, site, start, end): (NodeIndex, SiteIndex, Time, Time),
    written: impl Iterator<Item = &'a Fragment>,
    describe: impl Fn() -> String,
    verdict: &mut Verdict,
) {
    let layout = history.layout;
    let phase = history.record.phases.iter().find(|phase| phase.covers(start, end, SETTLED));
    let Some(phase) = phase.filter(|_| layout.carries && !layout.is_reshaped) else { return };
    let mut before = samples(history, phase, site);
    let Some(sample) = before.find(|it| it.asked > phase.start + SETTLED && it.time < start) else { return };
    let is_early = |it: &&Fragment| sample.lanes.late_tables.iter().all(|late| late["name"] != *it.table);
    if sample.witnesses.is_empty() || !written.filter(is_early).any(is_carried) {
        return;
    }
    let witnesses = (0..layout.sites.len()).filter(|&site| sample.witnesses.contains(&layout.sites[site]));
    let in_reach = witnesses.filter(|&site| !reach::cannot_reach(layout, &phase.faults, node, site)).count();
    verdict.require(Promise::RefusedAfterCut, 2 * in_reach >= sample.witnesses.len(), end, || {
        format!("{} committed, though its site could reach only {in_reach} of its witnesses.", describe())
    });
}

fn is_carried(fragment: &Fragment) -> bool {
    fragment.writers.len() == 1 && !fragment.copies.is_empty()
}

/// What the leader of `site` said during `phase`.
fn samples<'a>(history: &'a History, phase: &'a Phase, site: SiteIndex) -> impl Iterator<Item = &'a LaneSample> {
    let all = history.record.lane_samples.iter();
    all.filter(move |it| it.site == history.layout.sites[site] && phase.covers(it.asked, it.time, 0))
}
