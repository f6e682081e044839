//! A site's part as a proposer in Paxos, for the change after its last.
//!
//! Of two sites that want a change at once, the one with the lower ballot stands back until the other's is decided. It then
//! starts from a higher round, so a site that has lost often wins soon. That is only for progress. For safety, a site proposes
//! its own change only if none of a majority has accepted another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};
use tidemark_wire::change::Decree;
use tidemark_wire::schema::{Attested, Ballot, ChangeNumber, Content, Report};

use super::delivery::Clearance;
use super::demand::Demand;
use super::fencer::Fencer;
use super::quorum::Quorum;
use crate::Term;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::site::SchemaState;

/// A large proposal is repeated only when it has had time to arrive, at this many bytes a microsecond.
const BYTES_PER_MICROSECOND: usize = 4;

pub(in crate::leader) struct Proposer {
    pub(super) context: Arc<Context>,
    term: Term,
    /// How many changes of other sites have gone ahead of those that wait here.
    losses: u64,
    slot: Slot,
    pub fencer: Fencer,
    /// See [`super::delivery`].
    pub(super) clearance: Clearance,
    /// See [`super::quorum::Motion::lost`].
    pub(super) lost: Vec<SiteId>,
}

/// All that is known about deciding the change after `adopted`.
#[derive(Default)]
struct Slot {
    adopted: ChangeNumber,
    /// The highest ballot that has been seen or used, and when that was first.
    highest: Option<(Ballot, Moment)>,
    attempt: Option<Attempt>,
    /// The sites that have reported `adopted`, each with its [`Report::adopted_by`].
    census: BTreeMap<SiteId, Tick>,
    /// When each site may next be asked again.
    repeat_at: BTreeMap<SiteId, Moment>,
}

struct Attempt {
    ballot: Ballot,
    quorum: Quorum,
    promised: BTreeSet<SiteId>,
    /// Of what those had accepted, the proposal with the highest ballot.
    found: Option<(Ballot, Attested)>,
    proposal: Option<Attested>,
    accepted: BTreeSet<SiteId>,
}

impl Proposer {
    pub(super) fn new(context: Arc<Context>, term: Term, adopted: ChangeNumber) -> Self {
        Self {
            context,
            term,
            losses: 0,
            slot: Slot { adopted, ..Slot::default() },
            fencer: Fencer::new(term, adopted),
            clearance: Clearance::Propose,
            lost: Vec::new(),
        }
    }

    /// Whether a transaction may be prepared now, because the site would propose it at once.
    pub fn has_free_ballot(&self, pending: &SchemaState) -> bool {
        let is_free = |it: &Attempt| it.is_majority(&it.promised) && it.found.is_none() && it.proposal.is_none();
        self.slot.adopted == pending.adopted
            && pending.prepared.is_none()
            && self.slot.attempt.as_ref().is_some_and(is_free)
    }

    /// Once every site has reported the last change: the tick above which none runs anything under an older schema.
    pub fn adopted_everywhere_by(&self) -> Option<Tick> {
        self.context.placement().sites().try_fold(Tick(0), |tick, site| Some(tick.max(*self.slot.census.get(&site)?)))
    }

    /// The proposal, once a majority has accepted it.
    pub(super) fn decided(&self, pending: &SchemaState) -> Option<Attested> {
        let attempt = self.slot.attempt.as_ref().filter(|_| self.slot.adopted == pending.adopted)?;
        let is_decided = attempt.is_majority(&attempt.accepted);
        #[cfg(debug_assertions)]
        let is_decided = is_decided || crate::Mistake::DecideSchemaAlone.is_planted() && !attempt.accepted.is_empty();
        attempt.proposal.clone().filter(|_| is_decided)
    }

    /// Whether the log has committed something that the next step was waiting for.
    pub(super) fn has_news_in(&self, committed: &SchemaState) -> bool {
        let is_free = |it: &Attempt| it.is_majority(&it.promised) && it.proposal.is_none();
        self.slot.adopted < committed.adopted
            || committed.prepared.is_some()
                && self.clearance != Clearance::Wait
                && self.slot.attempt.as_ref().is_some_and(is_free)
    }

    pub(super) fn hear(&mut self, now: Moment, site: SiteId, adopted: ChangeNumber, report: Report) {
        self.fencer.hear(site, adopted, &report);
        if adopted != self.slot.adopted {
            return;
        }
        self.slot.census.insert(site, report.adopted_by);
        self.slot.note_ballot(now, report.promised);
        let Some(attempt) = self.slot.attempt.as_mut().filter(|it| report.promised == Some(it.ballot)) else { return };
        if !attempt.quorum.has_voter(site) {
            return;
        }
        match (report.accepted, report.proposal) {
            (Some(ballot), _) if ballot == attempt.ballot => drop(attempt.accepted.insert(site)),
            (Some(_), None) => return,
            #[cfg(debug_assertions)]
            _ if crate::Mistake::IgnoreAcceptedChange.is_planted() => {}
            (Some(ballot), Some(proposal)) if attempt.found.as_ref().is_none_or(|(found, _)| *found < ballot) => {
                attempt.found = Some((ballot, proposal));
            }
            _ => {}
        }
        attempt.promised.insert(site);
    }

    /// Returns what is to be sent, perhaps to this site itself. With a `void`, the next number must be decided in any case.
    pub(super) fn poll(
        &mut self,
        now: Moment,
        (demand, void): (&Demand, Option<&dyn Fn() -> Attested>),
        committed: &SchemaState,
        pending: &SchemaState,
        contacts: &mut Contacts,
    ) -> Vec<(SiteId, Content)> {
        let needs_majority = demand.majority || pending.prepared.is_some() || void.is_some();
        let is_wanted = needs_majority || demand.all_sites || demand.fence;
        if self.slot.adopted < committed.adopted {
            let has_lost = is_wanted && committed.last().is_some_and(|last| last.origin != self.context.site);
            self.losses = if has_lost { self.losses + 1 } else { 0 };
            self.slot = Slot { adopted: committed.adopted, ..Slot::default() };
        }
        if committed.adopted < pending.adopted {
            return Vec::new();
        }
        self.slot.note_ballot(now, pending.vote.promised);
        if let Some(attempt) = &mut self.slot.attempt {
            attempt.quorum = Quorum::new(committed, self.context.placement(), &self.lost);
        }
        if !is_wanted {
            self.slot.attempt = None;
            return self.fencer.poll(&self.context, now, (demand, false), pending, contacts);
        }
        let others = self.context.placement().sites().filter(|&site| site != self.context.site);
        others.for_each(|site| contacts.need(now, site));
        // A transaction that needs every site takes no ballot while one is missing, so that it delays nobody.
        let needs_ballot = needs_majority
            || demand.all_sites && self.adopted_everywhere_by().is_some()
            || demand.fence && self.fencer.is_everyone_here(&self.context, now, contacts);
        if self.slot.attempt.is_none() && needs_ballot && !self.must_stand_back(now, pending, contacts) {
            self.begin_attempt(now, committed);
        }
        if let Some(attempt) = self.slot.attempt.as_mut().filter(|it| it.is_majority(&it.promised))
            && attempt.proposal.is_none()
        {
            // Only a proposal that this site's log has committed may leave it, since the rows must not be lost.
            let own = committed
                .prepared
                .as_ref()
                .filter(|_| self.clearance == Clearance::Propose)
                .map(|(proposal, _)| proposal);
            attempt.proposal = attempt.found.as_ref().map(|(_, found)| found).or(own).cloned();
            if attempt.proposal.is_none() && (pending.prepared.is_none() || self.clearance == Clearance::GiveUp) {
                attempt.proposal = void.map(|void| void());
            }
            if let Some(proposal) = &attempt.proposal {
                if let Some(Decree::Step(step, _)) = &proposal.change.decree {
                    tracing::info!(change = step.change.number, "proposing the step {}", step.stage.as_str());
                }
                self.slot.repeat_at.clear();
            }
        }
        // The fence goes first, so that one report answers both.
        let mut messages =
            self.fencer.poll(&self.context, now, (demand, self.slot.attempt.is_some()), pending, contacts);
        messages.extend(self.requests(now, demand));
        messages
    }

    /// Whether another site has a higher ballot, and has not had its time to use it.
    fn must_stand_back(&self, now: Moment, pending: &SchemaState, contacts: &Contacts) -> bool {
        let Context { plan, site, tuning, .. } = &*self.context;
        let Some((ballot, since)) = self.slot.highest.filter(|(ballot, _)| ballot.site != *site) else { return false };
        if !plan.placement.has_site(ballot.site) || contacts.is_silent(now, ballot.site) {
            return false;
        }
        let farthest =
            plan.placement.sites().map(|other| plan.round_trip(ballot.site, other)).max().unwrap_or_default();
        // A site with a prepared change goes first. The others may be waiting for its rows, and would outbid each other in vain.
        let patience = match pending.prepared {
            Some(_) => 2 * farthest + tuning.timeouts.silence / 2,
            None => 3 * farthest + tuning.timeouts.silence,
        };
        // It varies with the round, so that two sites cannot keep outbidding each other in step.
        now.since(since) < patience + tuning.timeouts.heartbeat * (ballot.round % 8) as u32
    }

    fn begin_attempt(&mut self, now: Moment, committed: &SchemaState) {
        let round = self.slot.highest.map_or(0, |(ballot, _)| ballot.round).saturating_add(1 + self.losses);
        let ballot = Ballot { round, site: self.context.site, term: self.term };
        self.slot.highest = Some((ballot, now));
        self.slot.repeat_at.clear();
        self.slot.attempt = Some(Attempt {
            ballot,
            quorum: Quorum::new(committed, self.context.placement(), &self.lost),
            promised: BTreeSet::new(),
            found: None,
            proposal: None,
            accepted: BTreeSet::new(),
        });
    }

    /// Asks each site for what it has yet to give, unless it was asked a moment ago.
    fn requests(&mut self, now: Moment, demand: &Demand) -> Vec<(SiteId, Content)> {
        let Context { plan, site: own, tuning, .. } = &*self.context;
        let Slot { attempt, census, repeat_at, .. } = &mut self.slot;
        let request_for = |site| {
            if repeat_at.get(&site).is_some_and(|&at| now < at) {
                return None;
            }
            let mut wait = 3 * tuning.timeouts.heartbeat;
            let content = match attempt {
                Some(Attempt { ballot, proposal: Some(proposal), accepted, .. }) if !accepted.contains(&site) => {
                    let transfer = proposal.change.bytes() / BYTES_PER_MICROSECOND;
                    wait += plan.round_trip(*own, site) + Duration::from_micros(transfer as u64);
                    Content::Propose(*ballot, proposal.clone())
                }
                Some(Attempt { ballot, proposal: None, promised, .. }) if !promised.contains(&site) => {
                    Content::Solicit(Some(*ballot))
                }
                _ if demand.all_sites && !census.contains_key(&site) => Content::Solicit(None),
                _ => return None,
            };
            repeat_at.insert(site, now + wait);
            Some((site, content))
        };
        plan.placement.sites().filter_map(request_for).collect()
    }
}

impl Slot {
    /// A higher ballot ends this site's attempt.
    fn note_ballot(&mut self, now: Moment, ballot: Option<Ballot>) {
        if ballot > self.highest.map(|(highest, _)| highest) {
            (self.highest, self.attempt) = (ballot.map(|ballot| (ballot, now)), None);
        }
    }
}

impl Attempt {
    fn is_majority(&self, sites: &BTreeSet<SiteId>) -> bool {
        self.quorum.is_met_by(|site| sites.contains(&site))
    }
}
