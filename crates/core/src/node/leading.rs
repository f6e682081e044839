//! When a node has a [`Leader`], and what that may see of the node.
//!
//! Winning an election is not enough. A leader reads the store, so it begins to lead only once that holds all that earlier
//! leaders committed.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};
use tidemark_consensus::MemberSet;
use tidemark_wire::event::Event;
use tidemark_wire::message::GatewayMessage;
use tidemark_wire::stream::{Item, Tenure};

use super::Node;
use crate::codec::encode;
use crate::leader::{Host, Leader, Touch};
use crate::link_survey::Troubles;
use crate::{DiskError, Term};

impl Node {
    /// Whether it leads, and so many clients write that their entries wait for company.
    pub fn is_gathering(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::is_gathering)
    }

    pub(super) fn start_leading(&mut self, now: Moment) {
        let applied = self.replica.state.applied;
        let is_current = applied.term == self.consensus.term() && self.replica.stored == applied.index;
        if self.leader.is_some() || !self.consensus.is_leader() || !is_current || !self.consensus.store.is_usable {
            return;
        }
        if self.led_term == applied.term {
            // It stopped leading, and lost its state as leader with its store, and nobody has taken over while that was rebuilt.
            return self.consensus.step_down(now);
        }
        let clock = self.replica.state.frontier.present().tick;
        let is_one_of_several = self.context.placement().site_count() > 1;
        if self.time.is_in_doubt(now, clock) && is_one_of_several {
            return;
        }
        tracing::info!(term = applied.term.0, "leading");
        self.led_term = applied.term;
        self.inbound.note_leading(applied.term);
        if self.awaited.is_some() && is_one_of_several && self.time.is_unproven(now, clock) {
            self.time.lead_provisionally(now, clock);
        } else {
            self.time.lead(now, clock);
        }
        let edited = self.conduct_of_most_files(now).and_then(|wanted| self.context.going_by(wanted));
        let context = edited.unwrap_or_else(|| self.context.clone());
        let mut leader = Leader::new(context, now, self.time.of_leader().at(now), &self.replica.state, self.stream_id);
        leader.propose(Event::Lead(Tenure(self.consensus.incarnation().0.wrapping_add(applied.term.0))));
        if self.consensus.wants_admission() || self.awaited.is_some() {
            leader.canvass_holders(now);
        }
        self.leader = Some(leader);
        self.consensus.beat_from(now);
        self.detours.begin_to_lead();
        self.admit_itself();
        for (member, incarnation, message) in std::mem::take(&mut self.early_messages) {
            self.handle_gateway_message(now, member, incarnation, message);
        }
    }

    fn admit_itself(&mut self) {
        if self.consensus.wants_admission() {
            self.admit(self.id.member, self.consensus.incarnation());
        }
    }

    pub(super) fn resign_if_deposed(&mut self, now: Moment) {
        let term: Option<Term> = self.consensus.is_leader().then(|| self.consensus.term());
        if self.leader.as_ref().is_some_and(|leader| Some(leader.term()) != term) {
            tracing::info!("no longer leading");
            self.return_requests(now);
            self.leader = None;
        }
    }

    /// A leader whose links to other sites are clearly worse than a follower's lets that follower lead.
    pub(super) fn hand_over_if_cut_off(&mut self, now: Moment) {
        let Some(leader) = &self.leader else { return };
        let troubles = || {
            let sites: BTreeSet<_> =
                leader.troubled_sites(now).chain(self.detours.in_use(now).map(|(site, _)| site)).collect();
            if sites.is_empty() {
                return Troubles::default();
            }
            let (touches, silence) = (leader.touches(now), self.context.tuning.timeouts.silence);
            let has_answered = |within| {
                let is_recent = move |it: &&Touch| now.since(it.answered_at) < within + leader.slack(it.site);
                touches.iter().filter(is_recent).map(|touch| touch.site)
            };
            let answering = has_answered(silence).filter(|&site| !self.detours.has_detour(site)).collect();
            let mut lost = &sites - &has_answered(2 * silence).collect();
            lost.extend(self.detours.in_use(now).map(|(site, _)| site));
            Troubles { sites, lost, answering, filled: leader.filled_lines(now).collect() }
        };
        let better = self.survey.lead(now, leader.delay_from_overload(now), troubles, &mut self.outbox);
        if !better.is_empty() && self.consensus.offer_leadership(now, &better) {
            self.survey.note_handover(now);
            tracing::warn!("another node of this site has better links to the other sites; handing over");
        }
    }

    /// As this node's pings show it, if it leads, and no less than the plan's.
    pub fn round_trip(&self, site: SiteId) -> Option<Duration> {
        Some(self.leader.as_ref()?.round_trip(site)?.max(self.context.plan.round_trip(self.id.site, site)))
    }

    /// Not just after this node was paused, since every site then seems quiet.
    pub(super) fn review_detours(&mut self, now: Moment) {
        let Some(leader) = self.leader.as_mut().filter(|_| now >= self.grace_until) else { return };
        let pings = (|| leader.touches_for_detours(now), |site| leader.round_trip(site));
        for site in self.detours.lead(now, pings, &mut self.outbox) {
            leader.note_new_way(now, site, &self.replica);
        }
        self.detours.in_use(now).for_each(|(site, _)| leader.note_detour(now, site));
    }

    /// Why a site that has a leader has not begun to serve, or serves no more.
    pub(super) fn founding_advice(&self) -> Option<String> {
        if let Some(heir) = self.context.placement().spec().heirs.get(self.context.name(self.id.site)) {
            return Some(format!("the site has been retired, and {heir} has its rows; stop its nodes for good"));
        }
        if let Some(leader) = &self.leader {
            return leader.advice();
        }
        let frontier = &self.replica.state.frontier;
        let is_waiting =
            frontier.present().tick == Tick(0) && self.consensus.is_caught_up(self.replica.state.applied.index);
        is_waiting.then(|| "the site has no data, and waits for the other sites; its leader says for which".into())
    }

    pub(super) fn lead(&mut self, now: Moment) -> Result<(), DiskError> {
        if self.time.is_provisional() && self.awaited.is_none() {
            self.time.trust_wall(now, self.replica.state.frontier.present().tick);
        }
        self.admit_itself();
        if self.leader.is_some() && !self.consensus.reaches_majority(now) && now >= self.grace_until {
            self.return_requests(now);
        }
        // A wrong wall clock can take an early clock far ahead, and be gone before any other clock has followed. Positions
        // cannot go back, so the time must go forward, or early writes would wait for it.
        // A small excess is left alone: the early clock follows the time, so each could go on pushing the other.
        let is_far = |time: &Tick| time.since(self.time.at(now)) > self.context.tuning.clocks.lead_max;
        if let Some(time) = self.leader.as_ref().map(Leader::earliest_time).filter(is_far) {
            self.time.lead(now, time);
        }
        let Some(mut events) = self.with_leader(now, Leader::poll).transpose()?.flatten() else { return Ok(()) };
        self.check_format()?;
        if self.context.plan.settings.backup.is_some() {
            crate::archive::date(&mut events, self.time.at(now));
        }
        let is_in_cycles = self.cycle_ends().is_some();
        let leader = self.leader.as_mut().expect("it has just been polled");
        let awaited = leader.take_awaited_by();
        // A lone client may go on to read at another node, so all hear of its commit at once.
        let awaited = match leader.is_gathering() || is_in_cycles {
            true => events.iter().map(awaited_by).fold(awaited, MemberSet::union),
            false => MemberSet::ALL,
        };
        let index = match self.context.tuning.clocks.is_thrifty {
            true => self.consensus.propose_thriftily(encode(&events), awaited),
            false => self.consensus.propose(encode(&events)),
        };
        leader.note_proposed(now, index, events);
        Ok(())
    }

    pub(super) fn with_leader<T>(&mut self, now: Moment, act: impl FnOnce(&mut Leader, &mut Host) -> T) -> Option<T> {
        let (entry_interval, cycle) = (self.entry_interval(), self.cycle());
        let leader = self.leader.as_mut()?;
        let mut host = Host {
            now,
            time: self.time.of_leader(),
            replica: &self.replica,
            members_sight: &self.members_sight,
            can_propose: self.consensus.can_propose()
                && (now >= self.grace_until || self.consensus.reaches_majority(now)),
            majority_at: self.consensus.majority_at(now),
            is_congested: self.consensus.log_bytes_after(self.replica.stored)
                > self.context.tuning.sizes.backlog_bytes_max,
            is_disk_full: !self.consensus.majority_has_space(),
            is_cleared: self.awaited.is_none(),
            is_thread_busy: self.load.is_thread_busy,
            cycle,
            entry_interval,
            outputs: &mut self.outbox,
        };
        Some(act(leader, &mut host))
    }

    /// Gives the requests that have not run back to their gateways, which can refuse them for certain or try elsewhere.
    fn return_requests(&mut self, now: Moment) {
        for (member, incarnation, sequences) in self.leader.as_mut().map(Leader::return_requests).unwrap_or_default() {
            if self.consensus.incarnation_of(member) == Some(incarnation) {
                self.send_gateway_message(now, member, GatewayMessage::Returned { sequences, queued: None });
            }
        }
    }
}

/// The members that should apply `event` as soon as it is committed. Rows and clocks only make their reads fresher.
fn awaited_by(event: &Event) -> MemberSet {
    match event {
        Event::Conclude { origin, .. } => MemberSet::of(origin.member),
        Event::Publish(Item::Update(_) | Item::Notice { .. })
        | Event::Receive { .. }
        | Event::Date(_)
        | Event::Advance(_)
        | Event::AdvanceLate { .. } => MemberSet::default(),
        _ => MemberSet::ALL,
    }
}
