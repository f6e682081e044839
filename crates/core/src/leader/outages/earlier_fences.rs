//! A new leader lifts its predecessors' fences, but for the standing ones that a suspended peer has granted.

use std::collections::BTreeSet;

use tidemark_base::{OutagePolicy, Stage};
use tidemark_wire::promises::Sites;
use tidemark_wire::stream::Notice;

use crate::context::Context;
use crate::leader::pending::Pending;
use crate::site::SiteState;

pub(in crate::leader) fn lift_earlier_fences(context: &Context, state: &SiteState, pending: &mut Pending) {
    let frontier = &state.frontier;
    let fenced: Sites = state.outbox.holders.iter().filter(|(_, it)| it.has_fences).map(|(&site, _)| site).collect();
    // The entry with which a site leaves an earlier format says that it has none.
    let may_keep = context.plan.settings.outages == OutagePolicy::Carry
        && context.stage() == Stage::Settled
        && frontier.changes.course.format >= tidemark_base::Formats::KNOWN.oldest;
    let granted = frontier.asked.iter().filter(|_| may_keep).flat_map(|asked| asked.granted_standing());
    let kept = BTreeSet::from_iter(granted.filter_map(|(id, it)| {
        let holding = context.holding(it.fragment).filter(|holding| holding.is_writable())?;
        let is_needed = it.peers.iter().any(|peer| frontier.suspended.contains(peer));
        (is_needed && holding.eager_peers[..] == it.peers[..]).then_some(id)
    }));
    if !kept.is_empty() {
        let all = frontier.asked.iter().flat_map(|asked| asked.ids()).chain(frontier.own.fences.iter().map(|it| it.id));
        for &fence in BTreeSet::from_iter(all).difference(&kept) {
            pending.give_notice(fenced.clone(), Notice::Lift(fence));
        }
    } else if !fenced.is_empty() || !frontier.own.fences.is_empty() {
        pending.give_notice(fenced, Notice::LiftAll);
    }
}
