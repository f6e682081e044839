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
//! "Better" compares the members with each other, over all neighbours at once. If the whole site is cut off or slow, or the other
//! site is down, all members are alike and nothing moves. But the leader's connections carry the site's traffic, and so always look a
//! little worse. A follower must therefore be better by more than its own links' noise, and handovers and probes are
//! [bounded](tidemark_base::repair) in case it still misleads.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::repair::{Backoff, Budget, Range, is_far_slower};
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
/// handed over for slowness does not take over for slowness during this pause.
const SLOWNESS_BACKOFF: Backoff = Backoff::new(Duration::from_secs(12), Duration::from_secs(300));
/// For each member, whatever the reason.
const HANDOVERS: Budget = Budget::new(2, Duration::from_secs(10));
/// How long an echo counts towards the noise.
const MEMORY: Duration = Duration::from_secs(2);
/// Trouble with a site that had the same this lately is no news. Slowness comes and goes, and a loss does not.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(20);
/// After this many rounds in which no follower was better, only the troubled sites are probed, until one is. A lost site would
/// otherwise have all members of all its neighbours probe all of theirs for as long as it stays away.
const ROUNDS_TO_NARROW: u32 = 12;
/// From then on they are probed only so many rounds at a time, with a rest in between. One lost site costs too little for that.
const ROUNDS_PER_REST: u32 = 4;
const RESTS: Backoff = Backoff::new(Duration::from_secs(1), RESTS_MAX);
const RESTS_MAX: Duration = Duration::from_secs(15);
/// A site with more neighbours than this probes them all only to confirm that a follower is better, and otherwise one or two of the troubled.
const NEIGHBOURS_FEW: usize = 6;
/// For how many rounds it then goes on after one in which a follower was better, and how many of those it can afford.
const ROUNDS_TO_CONFIRM: u32 = 2;
const WIDE_ROUNDS: Budget = Budget::new(24, Duration::from_secs(2));

pub(crate) struct LinkSurvey {
    context: Arc<Context>,
    node: NodeId,
    /// The latest echoes from each site, with when they came.
    echoes: BTreeMap<SiteId, VecDeque<(Moment, Link)>>,
    /// Of each site's nodes that do not lead, and of its leader, whose connection may have data queued on it.
    round_trips: BTreeMap<(SiteId, bool), Range<Duration>>,
    slowness: Backoff,
    handovers: Budget,
    /// The rest is used only while this node leads.
    next_round: Moment,
    /// The followers' reports in this round, and this node's own from when the round began.
    reports: BTreeMap<u8, Report>,
    own: Report,
    /// For how many rounds in a row each follower has been better.
    streaks: BTreeMap<u8, u32>,
    /// For how many none has, since a site last joined the `troubled`.
    fruitless_rounds: u32,
    /// With whether it was lost, and until when that is remembered.
    troubled: BTreeMap<(SiteId, bool), Moment>,
    rests: Backoff,
    /// Among many neighbours: for how many more rounds all are probed, and how many samples there have been.
    rounds_to_confirm: u32,
    wide_rounds: Budget,
    sample_count: usize,
    /// Whether the last followers that were found better were only faster.
    was_slow: bool,
    /// Whether the last round probed all neighbours.
    is_wide: bool,
}

/// What the leader knows of its links without a survey.
#[derive(Default)]
pub(crate) struct Troubles {
    /// The sites that are silent or slow for it.
    pub sites: BTreeSet<SiteId>,
    /// Those that have not answered directly for a good while.
    pub lost: BTreeSet<SiteId>,
    /// Those whose leaders answer its pings directly, however slowly.
    pub answering: BTreeSet<SiteId>,
    /// Those whose lines its own stream fills, as a successor's would.
    pub filled: BTreeSet<SiteId>,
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
        Self {
            context,
            node,
            echoes: BTreeMap::new(),
            round_trips: BTreeMap::new(),
            slowness: SLOWNESS_BACKOFF,
            handovers: HANDOVERS,
            next_round: Moment(0),
            reports: BTreeMap::new(),
            own: Report::default(),
            streaks: BTreeMap::new(),
            fruitless_rounds: 0,
            troubled: BTreeMap::new(),
            rests: RESTS,
            rounds_to_confirm: 0,
            wide_rounds: WIDE_ROUNDS,
            sample_count: 0,
            was_slow: false,
            is_wide: false,
        }
    }

    pub fn replan(&mut self, context: Arc<Context>) {
        let (slowness, handovers) = (self.slowness.clone(), self.handovers.clone());
        *self = Self { slowness, handovers, ..Self::new(context, self.node) };
    }

    /// The lead has been offered to those that [`Self::lead`] has just returned.
    pub fn note_handover(&mut self, now: Moment) {
        if self.was_slow {
            if !self.slowness.is_pausing(now - Duration::from_secs(300)) {
                self.slowness.reset();
            }
            self.slowness.pause(now);
        }
        self.handovers.spend(now, 1);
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
                let (echoes, round_trip) = (self.echoes.entry(from.site).or_default(), now.since(sent));
                if echoes.front().is_none_or(|(at, _)| now.since(*at) > RESTS_MAX + MEMORY) {
                    self.round_trips.retain(|(site, _), _| *site != from.site);
                }
                self.round_trips.entry((from.site, is_leader)).or_insert(Range::new(MEMORY)).note(now, round_trip);
                echoes.truncate(ECHOES_MAX - 1);
                echoes.push_front((now, Link { reaches_leader: is_leader, round_trip, noise: None }));
            }
            _ => {}
        }
    }

    /// The leader calls this often. Returns the followers that should lead instead, if there are any.
    pub fn lead(
        &mut self,
        now: Moment,
        delay_from_overload: Duration,
        troubles: impl FnOnce() -> Troubles,
        outputs: &mut Vec<Output>,
    ) -> Vec<u8> {
        if now < self.next_round {
            return Vec::new();
        }
        let reports = std::mem::take(&mut self.reports);
        let is_consecutive = now < self.next_round + ROUND;
        let streaks = std::mem::take(&mut self.streaks);
        let Troubles { sites, lost, answering, filled } = troubles();
        let was_narrow = !self.is_wide;
        self.troubled.retain(|_, until| now < *until);
        for &site in &sites {
            let is_lost = lost.contains(&site);
            let until = now + if is_lost { 2 * ROUND } else { SLOWNESS_MEMORY };
            if self.troubled.insert((site, is_lost), until).is_none() {
                self.fruitless_rounds = 0;
                self.rests.reset();
            }
        }
        if sites.is_empty() || self.rests.is_pausing(now) || self.context.placement().nodes(self.node.site).len() == 1 {
            self.next_round = now + self.context.tuning.timeouts.heartbeat;
            return Vec::new();
        }
        self.next_round = now + ROUND;
        self.fruitless_rounds = self.fruitless_rounds.saturating_add(1);

        let mut winners = Vec::new();
        for (member, mut report) in reports.into_iter().filter(|_| is_consecutive) {
            let mut own = self.own.clone();
            for (&site, link) in report.links.iter_mut().filter(|it| self.context.placement().has_site(*it.0)) {
                // Where the line is long for all members, TCP may hold up a connection that has traffic by whole round trips.
                let excess = link.round_trip.saturating_sub(self.context.plan.round_trip(self.node.site, site));
                link.noise = link.noise.max(Some(excess).filter(|&it| it > ROUND));
                if answering.contains(&site) {
                    own.links.entry(site).or_insert(*link).reaches_leader |= link.reaches_leader;
                }
                if let Some(leaders) = own.links.get(&site).filter(|_| filled.contains(&site)) {
                    link.round_trip = leaders.round_trip;
                }
            }
            let Some(advantage) = advantage_over(&report, &own, self.node.site) else { continue };
            (self.fruitless_rounds, self.rounds_to_confirm) = (0, ROUNDS_TO_CONFIRM);
            if was_narrow {
                continue;
            }
            let streak = streaks.get(&member).unwrap_or(&0) + 1;
            let needed = match advantage {
                Advantage::Reach => ROUNDS_TO_WIN + rounds_of_noise(&report, &own),
                Advantage::ReachOfLeaders => ROUNDS_TO_WIN_SECOND + rounds_of_noise(&report, &own),
                Advantage::Speed if has_far_slower_link(&own, &report, WAITS_PER_ECHO * delay_from_overload) => {
                    ROUNDS_TO_WIN
                }
                Advantage::Speed => ROUNDS_TO_WIN_UNDER_LOAD,
            };
            if streak < needed || self.handovers.left(now) == 0 {
                self.streaks.insert(member, streak);
                continue;
            }
            winners.push(member);
            self.was_slow = advantage == Advantage::Speed;
        }
        let narrow_rounds = self.fruitless_rounds.saturating_sub(ROUNDS_TO_NARROW);
        if (sites.len() > 1 || sites.is_disjoint(&lost)) && narrow_rounds % (ROUNDS_PER_REST + 1) == 1 {
            self.rests.pause(now);
            return winners;
        }

        let sites = self.choose(now, sites, &lost);
        self.own = self.report(now);
        self.probe(now, &sites, outputs);
        let followers = self.context.placement().nodes(self.node.site).filter(|&node| node != self.node);
        outputs.extend(
            followers.map(|node| Output::send(node, Body::Survey(SurveyMessage::Round { sites: sites.clone() }))),
        );
        winners
    }

    /// The sites to probe in this round.
    fn choose(&mut self, now: Moment, mut troubled: BTreeSet<SiteId>, lost: &BTreeSet<SiteId>) -> Vec<SiteId> {
        let neighbours = self.context.plan.neighbours(self.node.site);
        let are_few = neighbours.len() <= NEIGHBOURS_FEW;
        self.is_wide = match are_few {
            true => self.fruitless_rounds < ROUNDS_TO_NARROW,
            false => self.rounds_to_confirm > 0 && self.wide_rounds.left(now) > 0,
        };
        self.rounds_to_confirm = self.rounds_to_confirm.saturating_sub(1);
        if self.is_wide {
            self.wide_rounds.spend(now, 1);
            troubled.extend(neighbours);
        }
        if self.is_wide || are_few {
            return Vec::from_iter(troubled);
        }
        // Each stays in the sample for long enough to be heard from, and the lost come first.
        self.sample_count += 1;
        let turn = self.sample_count / ROUNDS_PER_REST as usize;
        let in_turn = |sites: &BTreeSet<SiteId>| sites.iter().copied().nth(turn % sites.len().max(1));
        let sample = [in_turn(lost), in_turn(&(&troubled - lost))];
        sample.into_iter().flatten().collect()
    }

    fn probe(&self, now: Moment, sites: &[SiteId], outputs: &mut Vec<Output>) {
        let placement = self.context.placement();
        let others = placement.sites().filter(|site| *site != self.node.site && sites.contains(site));
        let nodes = others.flat_map(|site| placement.nodes(site));
        outputs.extend(nodes.map(|node| Output::send(node, Body::Survey(SurveyMessage::Probe { sent: now }))));
    }

    fn report(&self, now: Moment) -> Report {
        let best = |site, echoes: &VecDeque<(Moment, Link)>| {
            let recent = || echoes.iter().filter(|(at, _)| now.since(*at) < ECHO_LIFE).map(|(_, link)| link);
            let round_trips = self.round_trips.get(&(site, false)).or(self.round_trips.get(&(site, true)));
            Some(Link {
                reaches_leader: recent().any(|link| link.reaches_leader),
                round_trip: recent().map(|link| link.round_trip).min()?,
                noise: round_trips.map(|range| range.most() - range.least()),
            })
        };
        let links = self.echoes.iter().filter_map(|(&site, echoes)| Some((site, best(site, echoes)?))).collect();
        Report { links, was_lately_slow: self.slowness.is_pausing(now) }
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
    both.any(|(link, others)| {
        is_far_slower(link.round_trip.saturating_sub(excused), others.round_trip, others.noise.unwrap_or_default())
    })
}

/// For how many rounds the leader's echoes may be missing only because they are late, from the sites that a follower reaches better.
fn rounds_of_noise(report: &Report, leader: &Report) -> u32 {
    let is_better = |(site, link): &(&SiteId, &Link)| {
        leader.links.get(site).is_none_or(|leaders| link.reaches_leader && !leaders.reaches_leader)
    };
    let noise = report.links.iter().filter(is_better).filter_map(|(_, link)| link.noise).min().unwrap_or_default();
    (2 * noise.min(MEMORY)).div_duration_f32(ROUND) as u32
}

#[cfg(test)]
mod tests {
    use tidemark_base::repair::ROUND_TRIP_MAX;
    use tidemark_base::{Placement, PlacementSpec};

    use super::*;
    use crate::context::testing::context_at;

    /// After how many rounds a leader hands over whose echoes take so many ms, where a follower's take so many.
    fn rounds_until_handover([own, followers]: [u64; 2], delay_from_overload: u64) -> Option<u32> {
        let sites = [("A".into(), 3), ("B".into(), 1)].into();
        let context = context_at("A", Placement::new(PlacementSpec { sites, ..PlacementSpec::default() }));
        let (node, millis) = (|site, member| NodeId { site: SiteId(site), member }, Duration::from_millis);
        let (mut survey, outputs) = (LinkSurvey::new(context, node(0, 0)), &mut Vec::new());
        (0..40).find(|&round| {
            let sent = Moment(0) + ROUND_TRIP_MAX * 9 + ROUND * round;
            let troubles = || Troubles { sites: [SiteId(1)].into(), ..Troubles::default() };
            let better = survey.lead(sent, millis(delay_from_overload), troubles, outputs);
            let links = [(SiteId(1), Link { reaches_leader: true, round_trip: millis(followers), noise: None })].into();
            let report = SurveyMessage::Report(Report { links, was_lately_slow: false });
            survey.handle(sent, node(0, 1), report, true, outputs);
            let echo = SurveyMessage::Echo { sent: sent + millis(240) - millis(own), is_leader: true };
            survey.handle(sent + millis(240), node(1, 0), echo, true, outputs);
            !better.is_empty()
        })
    }

    #[test]
    fn a_leader_that_is_slow_from_its_own_work_first_has_time_to_shed_that() {
        assert_eq!([0, 10, 70].map(|delay| rounds_until_handover([240, 40], delay)), [Some(3), Some(3), Some(20)]);
    }

    #[test]
    fn on_a_line_that_is_long_for_every_member_a_leader_may_be_a_round_trip_slower() {
        assert_eq!([3000, 6000].map(|own| rounds_until_handover([own, 1500], 0)), [None, Some(3)]);
    }
}
