//! Finds out whether another member of the site has better links to the other sites than its leader has.
//!
//! Only leaders exchange data between sites. So a leader whose own links have failed would cut its whole site off, while
//! its followers, which still hear it, see no reason to replace it.
//!
//! Nothing is sent while the leader's neighbours answer in good time. When one does not, the leader starts a survey. In
//! each round every member probes every node of the neighbouring sites, and the followers report to the leader how well
//! they reach each site. A probe counts only if its echo comes back, so a cut in either direction shows. The leader hands
//! over to a follower that has been clearly better for several rounds in a row.
//!
//! Leadership cannot go round in circles, because "better" compares the members with each other, over all neighbours
//! at once. If the whole site is cut off or slow, or the other site is down, all members are alike and nothing moves.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, NodeId, SiteId};
use tidemark_wire::message::Body;
use tidemark_wire::survey::{Link, Report, SurveyMessage};

use crate::Output;
use crate::context::Context;

const ROUND: Duration = Duration::from_millis(250);
/// How long an echo counts for. One or two lost probes change nothing.
const ECHO_LIFE: Duration = Duration::from_millis(700);
const ECHOES_MAX: usize = 32;
/// For how many rounds in a row a follower must be better. Members notice a fault of the whole site up to a round apart.
const ROUNDS_TO_WIN: u32 = 3;
/// If only the link between two leaders is cut, either site can mend that. Were both to hand over at once, their new
/// leaders might be cut off from each other too. So one of the two sites waits for this many rounds instead.
const ROUNDS_TO_WIN_SECOND: u32 = 6;
/// An overloaded leader's echoes wait behind its work, and a successor would begin with all of that work at once. So if that
/// explains its slowness, it first has this many rounds to shed the work. If it is slow even then, its machine may be to blame.
const ROUNDS_TO_WIN_UNDER_LOAD: u32 = 20;
/// For the end of the turn that sends the probe, for the one that releases it, and for the one that takes the echo.
const WAITS_PER_ECHO: u32 = 3;
/// A leader's own traffic can be what slows its links, and would slow its successor's as well. So a member that has
/// handed over for slowness does not take over for slowness within this time.
const SLOWNESS_BACKOFF: Duration = Duration::from_secs(10);
/// After this many rounds in which no follower was better, only the troubled sites are probed, until one is. A lost site would
/// otherwise have all members of all its neighbours probe all of theirs for as long as it stays away.
const ROUNDS_TO_NARROW: u32 = 12;

pub(crate) struct LinkSurvey {
    context: Arc<Context>,
    node: NodeId,
    /// The latest echoes from each site, with when they came.
    echoes: BTreeMap<SiteId, VecDeque<(Moment, Link)>>,
    slow_until: Moment,
    /// The rest is used only while this node leads.
    next_round: Moment,
    /// The followers' reports in this round, and this node's own from when the round began.
    reports: BTreeMap<u8, Report>,
    own: Report,
    /// For how many rounds in a row each follower has been better.
    streaks: BTreeMap<u8, u32>,
    /// For how many none has, since a site last joined the `troubled`.
    fruitless_rounds: u32,
    troubled: BTreeSet<SiteId>,
}

/// Why a follower would make a better leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Advantage {
    Reach,
    /// It reaches only leaders that this node does not, of sites that are first to act on that themselves.
    ReachOfLeaders,
    Speed,
}

impl LinkSurvey {
    pub fn new(context: Arc<Context>, node: NodeId) -> Self {
        let (echoes, slow_until, next_round, reports, own, streaks, troubled) = Default::default();
        Self { context, node, echoes, slow_until, next_round, reports, own, streaks, fruitless_rounds: 0, troubled }
    }

    /// `is_leader` says whether this node leads.
    pub fn handle(
        &mut self,
        now: Moment,
        from: NodeId,
        message: SurveyMessage,
        is_leader: bool,
        outputs: &mut Vec<Output>,
    ) {
        match (message, from.site == self.node.site) {
            (SurveyMessage::Round { sites }, true) => {
                self.probe(now, &sites, outputs);
                outputs.push(Output::send(from, Body::Survey(SurveyMessage::Report(self.report(now)))));
            }
            (SurveyMessage::Report(report), true) => drop(self.reports.insert(from.member, report)),
            (SurveyMessage::Probe { sent }, false) => {
                outputs.push(Output::send(from, Body::Survey(SurveyMessage::Echo { sent, is_leader })));
            }
            (SurveyMessage::Echo { sent, is_leader }, false) if sent <= now => {
                let echoes = self.echoes.entry(from.site).or_default();
                echoes.truncate(ECHOES_MAX - 1);
                echoes.push_front((now, Link { reaches_leader: is_leader, round_trip: now.since(sent) }));
            }
            _ => {}
        }
    }

    /// The leader calls this often. `troubled` gives the sites that are silent or slow for it. Returns the followers
    /// that should lead instead, if there are any.
    pub fn lead(
        &mut self,
        now: Moment,
        delay_from_overload: Duration,
        troubled: impl FnOnce() -> BTreeSet<SiteId>,
        outputs: &mut Vec<Output>,
    ) -> Vec<u8> {
        if now < self.next_round {
            return Vec::new();
        }
        let reports = std::mem::take(&mut self.reports);
        let is_consecutive = now < self.next_round + ROUND;
        let streaks = std::mem::take(&mut self.streaks);
        let mut sites = troubled();
        let was_narrow = self.fruitless_rounds >= ROUNDS_TO_NARROW;
        let has_new_trouble = !sites.is_subset(&self.troubled);
        self.fruitless_rounds = if has_new_trouble { 0 } else { self.fruitless_rounds.saturating_add(1) };
        self.troubled.clone_from(&sites);
        if sites.is_empty() || self.context.placement().nodes(self.node.site).len() == 1 {
            self.next_round = now + self.context.tuning.timeouts.heartbeat;
            return Vec::new();
        }
        self.next_round = now + ROUND;

        let mut winners = Vec::new();
        for (member, report) in reports.iter().filter(|_| is_consecutive) {
            let Some(advantage) = advantage_over(report, &self.own, self.node.site) else { continue };
            self.fruitless_rounds = 0;
            if was_narrow {
                continue;
            }
            let streak = streaks.get(member).unwrap_or(&0) + 1;
            let needed = match advantage {
                Advantage::ReachOfLeaders => ROUNDS_TO_WIN_SECOND,
                Advantage::Speed if !has_far_slower_link(&self.own, report, WAITS_PER_ECHO * delay_from_overload) => {
                    ROUNDS_TO_WIN_UNDER_LOAD
                }
                Advantage::Reach | Advantage::Speed => ROUNDS_TO_WIN,
            };
            if streak < needed {
                self.streaks.insert(*member, streak);
                continue;
            }
            winners.push(*member);
            if advantage == Advantage::Speed {
                self.slow_until = now + SLOWNESS_BACKOFF;
            }
        }

        if self.fruitless_rounds < ROUNDS_TO_NARROW {
            sites.extend(self.context.plan.neighbours(self.node.site));
        }
        let sites = Vec::from_iter(sites);
        self.own = self.report(now);
        self.probe(now, &sites, outputs);
        let followers = self.context.placement().nodes(self.node.site).filter(|&node| node != self.node);
        outputs.extend(
            followers.map(|node| Output::send(node, Body::Survey(SurveyMessage::Round { sites: sites.clone() }))),
        );
        winners
    }

    fn probe(&self, now: Moment, sites: &[SiteId], outputs: &mut Vec<Output>) {
        let placement = self.context.placement();
        let others = placement.sites().filter(|site| *site != self.node.site && sites.contains(site));
        let nodes = others.flat_map(|site| placement.nodes(site));
        outputs.extend(nodes.map(|node| Output::send(node, Body::Survey(SurveyMessage::Probe { sent: now }))));
    }

    fn report(&self, now: Moment) -> Report {
        let best = |echoes: &VecDeque<(Moment, Link)>| {
            let recent = echoes.iter().filter(|(at, _)| now.since(*at) < ECHO_LIFE).map(|(_, link)| *link);
            recent.reduce(|one, other| Link {
                reaches_leader: one.reaches_leader || other.reaches_leader,
                round_trip: one.round_trip.min(other.round_trip),
            })
        };
        let links = self.echoes.iter().filter_map(|(&site, echoes)| Some((site, best(echoes)?))).collect();
        Report { links, was_lately_slow: now < self.slow_until }
    }
}

/// Compares two members of `site`: first by how much they reach, and if that is equal, by speed.
fn advantage_over(report: &Report, leader: &Report, site: SiteId) -> Option<Advantage> {
    #[cfg(debug_assertions)]
    if crate::Mistake::HandOverWhenCutOff.is_planted() {
        return Some(Advantage::Reach);
    }
    match reach(report).cmp(&reach(leader)) {
        Ordering::Less => None,
        Ordering::Greater => {
            // Of two sites, the one with the lower id goes first. Any rule would do on which both agree.
            let is_ours_to_mend = |(other, link): (&SiteId, &Link)| match leader.links.get(other) {
                None => true,
                Some(leaders) => link.reaches_leader && !leaders.reaches_leader && site < *other,
            };
            Some(if report.links.iter().any(is_ours_to_mend) { Advantage::Reach } else { Advantage::ReachOfLeaders })
        }
        Ordering::Equal => {
            let is_faster = has_far_slower_link(leader, report, Duration::ZERO)
                && !has_far_slower_link(report, leader, Duration::ZERO);
            (is_faster && !report.was_lately_slow).then_some(Advantage::Speed)
        }
    }
}

/// One point for each site that a member reaches, and one more if it reaches that site's leader.
fn reach(report: &Report) -> usize {
    report.links.values().map(|link| 1 + usize::from(link.reaches_leader)).sum()
}

/// Whether its round trip to any site is far longer than the other member's, even without what is `excused`.
fn has_far_slower_link(report: &Report, other: &Report, excused: Duration) -> bool {
    let mut both = report.links.iter().filter_map(|(site, link)| Some((link, other.links.get(site)?)));
    both.any(|(link, others)| is_far_slower(link.round_trip.saturating_sub(excused), others.round_trip))
}

/// Whether a round trip is longer than the `usual` one by more than jitter and a busy machine would explain.
pub(crate) fn is_far_slower(round_trip: Duration, usual: Duration) -> bool {
    round_trip > usual.saturating_add(usual / 4).saturating_add(Duration::from_millis(80))
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec};

    use super::*;
    use crate::context::testing::context_at;

    /// After how many rounds a leader hands over whose echoes take 240 ms, where a follower's take 40.
    fn rounds_until_handover(delay_from_overload: u64) -> Option<u32> {
        let sites = [("A".into(), 3), ("B".into(), 1)].into();
        let context = context_at("A", Placement::new(PlacementSpec { sites, ..PlacementSpec::default() }));
        let (node, millis) = (|site, member| NodeId { site: SiteId(site), member }, Duration::from_millis);
        let (mut survey, outputs) = (LinkSurvey::new(context, node(0, 0)), &mut Vec::new());
        (0..40).find(|&round| {
            let sent = Moment(0) + ROUND * round;
            let better = survey.lead(sent, millis(delay_from_overload), || [SiteId(1)].into(), outputs);
            let links = [(SiteId(1), Link { reaches_leader: true, round_trip: millis(40) })].into();
            let report = SurveyMessage::Report(Report { links, was_lately_slow: false });
            survey.handle(sent, node(0, 1), report, true, outputs);
            survey.handle(sent + millis(240), node(1, 0), SurveyMessage::Echo { sent, is_leader: true }, true, outputs);
            !better.is_empty()
        })
    }

    #[test]
    fn a_leader_that_is_slow_from_its_own_work_first_has_time_to_shed_that() {
        assert_eq!([0, 10, 70].map(rounds_until_handover), [Some(3), Some(3), Some(20)]);
    }
}
