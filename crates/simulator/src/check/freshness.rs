//! No transaction was older than it was promised to be, or than it was told it was.

use std::time::Duration;

use tidemark_base::{NodeId, Placement, Plan, Position, SiteId, Tick};
use tidemark_core::Freshness;

use super::{Violation, ensure};
use crate::clock::EPOCH;
use crate::history::History;

/// Lags are exact to the microsecond, but drift is not.
const ROUNDING: Duration = Duration::from_millis(1);
/// A site rounds another's lead up by as much as this.
const LEAD_STEP: Duration = Duration::from_millis(10);

/// What any transaction, with or without writes, was told about its view.
struct Claim {
    node: NodeId,
    began: Duration,
    /// By when the node had noted its beginning.
    noted: Duration,
    freshness: Freshness,
    position: Position,
    lag: Duration,
    /// The part of that which allows for a writer's time being ahead. A slow link can make that too much.
    time_lead: Duration,
    /// Whether the node that gave the lag may have been unable to date its log.
    may_be_undated: bool,
}

pub fn check(history: &History, placement: &Placement, clock_error: Duration) -> Result<(), Violation> {
    let mut claims = Vec::new();
    // When each write was acknowledged, and the highest position acknowledged by then.
    let mut acknowledged = Vec::new();
    for (submission, ended, finished) in history.finished() {
        let (id, position, floor) = (submission.program.id, finished.position, submission.site_had_acknowledged);
        ensure!(position >= floor, Freshness, "T{id} ran at {position}, though its site had acknowledged {floor}");
        let (node, began, freshness) = (submission.node, submission.began, submission.freshness);
        claims.push(Claim {
            node,
            began,
            noted: ended,
            freshness,
            position,
            lag: finished.lag,
            time_lead: Duration::ZERO,
            may_be_undated: history.time_gaps.excuse(|leader| leader.site == node.site, began, ended),
        });
        acknowledged.extend(submission.writes().then_some((ended, position)));
    }
    acknowledged.sort();
    for index in 1..acknowledged.len() {
        acknowledged[index].1 = acknowledged[index].1.max(acknowledged[index - 1].1);
    }
    for read in &history.reads {
        let crate::Read { node, began, freshness, position, previous, lag, time_lead, .. } = *read;
        ensure!(
            position >= previous || read.went_back,
            Freshness,
            "a connection to {} went from {previous} back to {position} at {began:?}, with no warning",
            placement.node_name(node)
        );
        let view_from = if read.used_older_view { Duration::ZERO } else { began };
        let may_be_undated = history.time_gaps.excuse(|it| it == node, view_from, read.ended);
        claims.push(Claim { node, began, noted: began, freshness, position, lag, time_lead, may_be_undated });
    }
    claims.iter().try_for_each(|claim| check_claim(claim, &acknowledged, placement, clock_error + ROUNDING))
}

/// A lag may allow for a writer's time being ahead, but for no more than the clocks and the slowest way to a writer explain.
pub fn check_leads(
    history: &History,
    plans: &[&Plan],
    clock_error: Duration,
    longest_trip: impl Fn(SiteId, SiteId) -> Duration,
) -> Result<(), Violation> {
    let placement = &plans[0].placement;
    // A node that has started with a file that lacks a site has no planned round trip to it.
    let planned = |ends: [SiteId; 2]| {
        let is_known = plans.iter().all(|plan| ends.iter().all(|&site| plan.placement.has_site(site)));
        if is_known { plans[0].round_trip(ends[0], ends[1]) } else { Duration::ZERO }
    };
    for &crate::Read { node, began, time_lead, .. } in history.reads.iter().filter(|it| !it.time_lead.is_zero()) {
        let excess = |peer| longest_trip(node.site, peer).saturating_sub(planned([node.site, peer]) / 2);
        let explained = clock_error + placement.sites().map(excess).max().unwrap_or_default();
        ensure!(
            time_lead <= explained + LEAD_STEP,
            Freshness,
            "the lag of a read on {} at {began:?} allowed for a lead of {time_lead:?}, where {explained:?} was possible",
            placement.node_name(node)
        );
    }
    Ok(())
}

fn check_claim(
    &Claim { node, began, noted, freshness, position, lag, time_lead, may_be_undated }: &Claim,
    acknowledged: &[(Duration, Position)],
    placement: &Placement,
    clock_error: Duration,
) -> Result<(), Violation> {
    let who = || format!("a transaction that began on {} at {began:?} ran at {position}", placement.node_name(node));
    let is_met = freshness.after <= Some(position) && freshness.max_lag.is_none_or(|max| lag <= max + clock_error);
    ensure!(is_met, Freshness, "{} with a lag of {lag:?}, but had asked for {freshness:?}", who());
    let promised = began.saturating_sub(lag + clock_error);
    if let Some((when, missed)) = acknowledged[..acknowledged.partition_point(|&(when, _)| when < promised)].last() {
        ensure!(
            *missed <= position,
            Freshness,
            "{} and was told a lag of {lag:?}, but it lacks {missed}, which was acknowledged by {when:?}",
            who()
        );
    }
    let age = (EPOCH + noted).since(position.tick);
    // A node says that it cannot tell by giving all the time there has been.
    let is_undated = may_be_undated && lag + clock_error >= EPOCH.since(Tick(0));
    ensure!(
        is_undated || lag <= age + time_lead + clock_error,
        Freshness,
        "{}, which was {age:?} old, but was told {lag:?}",
        who()
    );
    Ok(())
}
