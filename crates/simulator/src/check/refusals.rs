//! A write that cannot go on is refused, and no request is left waiting.

use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, LayoutId, NodeId, OutagePolicy, Placement, Position, SiteId};
use tidemark_core::{Outcome, Queueing, Refusal};

use super::rows::{Rows, last_writes};
use super::{Violation, ensure};
use crate::history::{BackgroundRun, Submission};
use crate::machine::Machine;
use crate::network::links;
use crate::program::{Op, Place, Transcript, decode};
use crate::simulation::Simulation;

/// Every write that starts this long after a cut must be refused.
const CUT_NOTICED_WITHIN: Duration = Duration::from_millis(500);
const ROUND_TRIP_USUAL: Duration = Duration::from_millis(150);
/// What an outcome may take beyond the request's own limit: the log, and the word to and from the leader.
const OUTCOME_SLACK: Duration = Duration::from_secs(2);

impl Simulation {
    /// Judges an outcome at the moment that a node gives it.
    pub(crate) fn check_outcome(&self, id: u64, outcome: &Outcome) -> Result<(), Violation> {
        let submission = &self.history.submissions[&id];
        let (node, began) = (submission.node, submission.began);
        let was_cut = |began, some: &[NodeId], others: &[NodeId]| {
            let is_old =
                |from, to| self.network.cuts.since(from, to).is_some_and(|at| at + CUT_NOTICED_WITHIN <= began);
            links(some, others).all(|(from, to)| is_old(from, to))
                || links(others, some).all(|(from, to)| is_old(from, to))
        };
        let members: Vec<_> = self.placement().nodes(node.site).collect();
        let others: Vec<_> = members.iter().copied().filter(|&member| member != node).collect();
        ensure!(
            matches!(outcome, Outcome::Refused(_)) || others.is_empty() || !was_cut(began, &[node], &others),
            Availability,
            "T{id} began long after {} was cut off from its site, but was not refused",
            self.name(node)
        );
        if let Outcome::Finished(finished) = outcome
            && submission.writes()
        {
            let transcript: Transcript = decode(&finished.answer);
            let writes = last_writes(&transcript);
            let peers = writes.iter().flat_map(|(key, value)| {
                self.eager_peers(submission, Fragment::of(key)).into_iter().map(move |peer| (peer, key, value))
            });
            for (peer, key, value) in peers {
                let was_in_reach = |began| {
                    let has_routes = self.had_route(node.site, peer, began) && self.had_route(peer, node.site, began);
                    has_routes && !was_cut(began, &members, &self.placement().nodes(peer).collect::<Vec<_>>())
                };
                ensure!(
                    was_in_reach(began)
                        || self.has_suspended(id, node, peer)
                        || was_in_reach(began.saturating_sub(self.excess_round_trip(node.site, peer)))
                        || value.is_none() && !self.has_surely_found(node.site, key, finished.position),
                    Availability,
                    "T{id} began long after its eager peer {} was cut off, but committed",
                    self.placement().site_name(peer)
                );
            }
        }
        let blames_fault =
            matches!(outcome, Outcome::Unknown | Outcome::Refused(Refusal::Unreachable(_) | Refusal::SitesAway(_)));
        ensure!(
            !blames_fault
                || [&self.history.troubles, &self.history.changes].iter().any(|it| it.touch(began..self.now))
                || self
                    .nodes()
                    .into_iter()
                    .filter_map(|it| self.status(it))
                    .any(|it| self.has_overrun_short_stream(&it)),
            Availability,
            "T{id} ended with {outcome:?}, with no fault near it"
        );
        self.check_own_rows_stay_usable(submission, outcome)?;
        self.check_punctuality(submission, outcome)
    }

    /// A site that has been given up does not see what its heir has written.
    fn has_surely_found(&self, site: SiteId, key: &Bytes, position: Position) -> bool {
        !self.is_given_up(site) && Rows::of(&self.history, self.remains().as_ref()).was_there(key, position)
    }

    /// Whether the log at `node` says that `peer` is no eager peer for now, and its site was entitled to say so.
    fn has_suspended(&self, id: u64, node: NodeId, peer: SiteId) -> bool {
        let name = self.placement().site_name(peer).to_owned();
        self.suspended_at(node).contains(&name) || self.history.committed_without.contains(&(id, name))
    }

    /// By name. None counts unless the run allows suspensions. For a node that has set its store aside, the member that has applied most speaks.
    pub(crate) fn suspended_at(&self, node: NodeId) -> Vec<String> {
        let is_allowed =
            self.is_suspension_asked || self.mix.plans().any(|plan| plan.settings.outages == OutagePolicy::Carry);
        let furthest =
            || self.placement().nodes(node.site).filter_map(|it| self.status(it)).max_by_key(|it| it.applied);
        let status = || self.status(node).filter(|it| it.applied > 0).or_else(furthest);
        is_allowed.then(status).flatten().map(|status| status.outages.suspended).unwrap_or_default()
    }

    /// By how much the last ping that `peer` has answered took longer than usual. A cut may be noticed that much later.
    fn excess_round_trip(&self, site: SiteId, peer: SiteId) -> Duration {
        // What a node measures just after its own pause is no round trip.
        let steady =
            self.placement().nodes(site).filter(|&it| self.machine(it).was_slow_until + OUTCOME_SLACK < self.now);
        let streams = steady.filter_map(|node| self.status(node)).flat_map(|it| it.leading.streams);
        let measured =
            streams.filter(|it| it.holder == self.placement().site_name(peer)).filter_map(|it| it.round_trip_ms);
        let usual = ROUND_TRIP_USUAL.max(self.mix.plan.round_trip(site, peer));
        let claimed = Duration::from_secs_f64(measured.fold(0.0, f64::max) / 1000.0);
        // A node that overstates it must not excuse itself.
        claimed.min(self.network.longest_round_trip(site, peer)).saturating_sub(usual)
    }

    /// Whether some chain of links leads from one site to the other, none of which has been cut since well before `began`.
    fn had_route(&self, from: SiteId, to: SiteId, began: Duration) -> bool {
        if self.network.cut_links.is_empty() {
            return true;
        }
        let is_open = |(from, to)| {
            let mut cuts =
                [&self.network.cuts, &self.network.cut_links].into_iter().filter_map(|it| it.since(from, to));
            cuts.all(|at| began < at + CUT_NOTICED_WITHIN)
        };
        let (mut reached, mut rest) = (vec![from], Vec::from_iter(self.placement().sites().filter(|&it| it != from)));
        while let Some(site) = reached.pop() {
            let near = self.members_of(&[site]);
            reached.extend(rest.extract_if(.., |other| links(&near, &self.members_of(&[*other])).any(is_open)));
        }
        !rest.contains(&to)
    }

    /// The sites that a write of `fragment` needs. If its site has not been settled on one placement from its beginning
    /// until now, they are those that it needs under every placement of the run.
    fn eager_peers(&self, submission: &Submission, fragment: Fragment) -> Vec<SiteId> {
        let (site, settlements) = (submission.node.site, &self.history.settlements);
        let mut statuses = self.placement().nodes(site).filter_map(|node| self.status(node));
        let settled = settlements
            .of_submission(site, submission.began, None)
            .filter(|_| self.mix.plans().count() > 1 && !statuses.any(|status| settlements.is_news(site, &status)));
        let placements = settled.map_or_else(|| self.mix.placements(), |placement| vec![placement]);
        let is_eager = |placement: &Placement, peer| {
            placement.has_site(site)
                && placement.holding(site, fragment).is_some_and(|it| it.eager_peers.contains(&peer))
        };
        self.placement().sites().filter(|&peer| placements.iter().all(|placement| is_eager(placement, peer))).collect()
    }

    /// No other site is ever to blame for a transaction on rows that only its own site holds, whatever becomes of the schema.
    /// Its own site may be, only if a change from there has used the same rows.
    fn check_own_rows_stay_usable(&self, submission: &Submission, outcome: &Outcome) -> Result<(), Violation> {
        let (site, program) = (submission.node.site, &submission.program);
        let is_private = |place| match place {
            Place::Fixed(Fragment { table, owner }) => {
                (table.layout, owner) == (LayoutId::PRIVATE, self.placement().owner_of(site))
            }
            Place::Named { name, owner } => {
                (name.into(), owner) == (LayoutId::PRIVATE.0, self.placement().owner_of(site))
            }
        };
        let places = || program.ops.iter().filter_map(Op::place);
        if program.changes_schema() || submission.queueing.is_some() || !places().all(is_private) {
            return Ok(());
        }
        let shares_rows = |other: &Submission| {
            let mut used = other.program.ops.iter().filter_map(Op::place);
            other.node.site == site && other.program.changes_schema() && used.any(|it| places().any(|own| own == it))
        };
        let is_fair = match outcome {
            Outcome::Refused(Refusal::Unreachable(blamed)) => *blamed == site,
            Outcome::Refused(Refusal::SitesAway(_)) => false,
            Outcome::Refused(Refusal::Behind { owner: Some(_), site: blamed, .. }) => {
                *blamed == site && self.history.submissions.values().any(shares_rows)
            }
            _ => true,
        };
        ensure!(is_fair, Availability, "T{} uses only its own site's rows, but ended with {outcome:?}", program.id);
        Ok(())
    }

    /// Nothing is promised while a site depends on a node that is paused or has a slow disk.
    fn check_punctuality(&self, submission: &Submission, outcome: &Outcome) -> Result<(), Violation> {
        let Submission { node, began, timeout, program, .. } = submission;
        let wait_max = self.mix.tuning.timeouts.wait_max;
        let joins = matches!(submission.queueing, Some(Queueing::Join(..)));
        let mut limit =
            timeout.unwrap_or(if joins { self.mix.tuning.leases.queue_max } else { wait_max }) + OUTCOME_SLACK;
        if program.changes_schema() {
            // Its answer waits for it to spread. Without a timeout, it may also queue behind others, for a bounded time.
            let is_rival = |it: &&Submission| {
                let is_over = it.ended.as_ref().is_some_and(|(end, it)| {
                    matches!(it, Outcome::Refused(_)) || end < began && *it != Outcome::Unknown
                });
                timeout.is_none() && it.program.changes_schema() && it.program.id != program.id && !is_over
            };
            let queueing = wait_max * self.history.submissions.values().filter(is_rival).count() as u32;
            limit += wait_max + queueing.min(self.mix.tuning.limits.background_time_max / 2);
        } else if submission.awaits_standby && !matches!(outcome, Outcome::Refused(_)) {
            limit += wait_max;
        }
        let took = self.now - *began;
        let computes = program.ops.iter().any(|op| matches!(op, Op::Compute(_)));
        let standstill_max = limit;
        // A long write also queues behind its site's other long ones, which is no wait for another node.
        if took > limit && timeout.is_none() && (computes || self.history.long.contains(&program.id)) {
            limit += self.time_for_long_runs(submission);
        }
        let is_excused = self.had_to_wait_for_slow_node(*node, *began);
        // Without a timeout of its own it may queue for memory for longer, but only while that queue is moving, or those
        // that have the memory are themselves queued behind long runs.
        let is_in_moving_queue = || {
            timeout.is_none()
                && self.history.refused_memory.contains(&program.id)
                && took <= limit + self.mix.tuning.limits.background_time_max / 2
                && self.longest_standstill_of_memory_queue(submission)
                    <= standstill_max + self.time_for_long_runs(submission)
        };
        ensure!(
            took <= limit || is_excused || is_in_moving_queue(),
            Availability,
            "T{}, sent to {} at {began:?} with timeout {timeout:?}, took {took:?}, with a limit of {limit:?}, to end with {outcome:?}",
            program.id,
            self.name(*node)
        );
        Ok(())
    }

    /// For how long its site's background runs, its own included, can have kept a long write waiting. After one that had the site
    /// to itself, the site rests for four times as long.
    fn time_for_long_runs(&self, submission: &Submission) -> Duration {
        let runs = self.history.background_runs.iter().filter(|run| run.site == submission.node.site);
        let (mut rested_at, mut time) = (Duration::ZERO, Duration::ZERO);
        for &BackgroundRun { began, took, had_site, .. } in runs {
            let (from, span) = if had_site { (rested_at.max(began), 5 * took) } else { (began, took) };
            rested_at = if had_site { from + span } else { rested_at };
            time += (from + span).saturating_sub(submission.began).min(span);
        }
        time
    }

    /// One slow follower is no excuse, unless it is the client's own `node`, or the others were no majority without it.
    fn had_to_wait_for_slow_node(&self, node: NodeId, since: Duration) -> bool {
        let members = &self.machines[self.rank_of(node.site)];
        let was_slow = |machine: &Machine| machine.was_slow_until >= since;
        let sound = members.iter().filter(|it| !was_slow(it) && it.was_absent_until < since).count();
        was_slow(self.machine(node))
            || members.iter().any(|it| was_slow(it) && (it.led_until >= since || sound <= members.len() / 2))
    }

    /// The longest time, since `submission` began, in which no transaction of its site that had queued for memory ended.
    fn longest_standstill_of_memory_queue(&self, submission: &Submission) -> Duration {
        let queued = self.history.refused_memory.iter().filter_map(|id| self.history.submissions.get(id));
        let ends = queued.filter(|it| it.node.site == submission.node.site).filter_map(|it| Some(it.ended.as_ref()?.0));
        let mut times: Vec<_> =
            ends.filter(|&end| end > submission.began).chain([submission.began, self.now]).collect();
        times.sort();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    }
}
