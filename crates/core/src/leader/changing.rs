//! Joins [`super::control::change`] to the rest of the leader.
//!
//! A step changes what every part of the leader goes by, and does so in three moves:
//!
//! 1. When the leader proposes the step, it takes back all that its open transactions hold, and gives them to a scheduler
//!    for the new context. From here on it runs nothing, and moves no clock.
//! 2. When the step is committed, the parts that deal with other sites get the new context. They tell only of what is committed.
//! 3. When the store has the step, transactions run again. That is about one commit after the first move.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, OwnerId, Plan, SiteId, Span, Stage, TableId, Tick};
use tidemark_wire::change::{Adoption, Change, FillChunk, InheritedFeeds, PlacementReport, Step, SwitchVote};
use tidemark_wire::event::Event;
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::ReseedProgress;

use super::control::change::coordinator::{Coordinator, Verdict};
use super::control::change::fill::Fills;
use super::control::change::readiness::Readiness;
use super::{Host, Leader};
use crate::replica::Replica;
use crate::{DiskError, PlacementStatus, Store};

impl Leader {
    pub fn begin_change(&mut self, plan: &Plan) {
        match self.site_lost_at_switch(plan) {
            Some(_) => self.awaited_removal = Some(Box::new(plan.clone())),
            None => self.begin_now(plan, None),
        }
    }

    /// The site that `plan` removes as lost, if this one has made or proposed the switch, and so must first hear from the others.
    fn site_lost_at_switch(&self, plan: &Plan) -> Option<SiteId> {
        let lost = plan.placement.spec().loss.as_ref()?.site;
        let is_at_switch =
            self.context.step().is_some_and(|it| it.stage == Stage::Switch || it.vote == SwitchVote::Proposed);
        (is_at_switch && self.context.placement().has_site(lost)).then_some(lost)
    }

    fn begin_removal_if_due(&mut self, host: &Host) {
        let Some(plan) = self.awaited_removal.take() else { return };
        let Some((lost, step)) = self.site_lost_at_switch(&plan).zip(self.context.step()) else {
            return self.begin_now(&plan, None);
        };
        let site = self.context.site;
        self.coordinator.hear(site, self.readiness.report(host.now, site, host.replica, &self.sender, &self.contacts));
        let agreed = match step.stage {
            Stage::Switch => self.coordinator.switched_without(lost, step, host, &mut self.contacts),
            _ => self.coordinator.is_deferred_without(lost, step, &host.replica.context).then_some(Tick(0)),
        };
        match agreed {
            Some(after) => self.begin_now(&plan, Some(after)),
            None => self.awaited_removal = Some(plan),
        }
    }

    fn begin_now(&mut self, plan: &Plan, agreed: Option<Tick>) {
        let begun = match self.recognition.advice().filter(|_| self.recognition.is_waiting()) {
            Some(advice) => Err(advice),
            None => self.adopter.begin(&self.context, plan, agreed),
        };
        self.refused_change = begun.err().map(|reason| (plan.placement.spec().number, reason));
    }

    pub fn handle_change(&mut self, from: SiteId, step: Step, change: Arc<Change>) {
        // A removal may have undone its joining without it, although it had switched.
        let is_undone = change.old.placement.sites.iter().all(|(site, _)| site != self.context.name(self.context.site));
        let is_joining = self.context.placement().is_joining(self.context.site)
            && (self.context.stage() < Stage::Switch || is_undone);
        let is_new_site = is_joining || self.recognition.is_waiting() && self.context.step().is_none();
        self.adopter.hear_change(&self.context, from, step, change, is_new_site);
    }

    pub fn handle_fill(&mut self, host: &Host, source: SiteId, chunk: FillChunk) {
        let (frontier, step, progress) = (&self.pending.frontier, self.context.step(), chunk.progress);
        let fill = frontier.new_copies.fill_from(source);
        let (last_chunk, is_due) = match frontier.new_copies.feeds_from(source, frontier.inbox(source)) {
            Some(InheritedFeeds::Dropped(refill)) if chunk.refill_in.is_some() => {
                (refill.last_chunk, chunk.refill_in == step && progress.base == refill.base)
            }
            _ => {
                let is_filling = step.is_some_and(|step| step.change == chunk.change && step.stage == Stage::Fill);
                (fill.last_chunk, is_filling && !fill.is_over() && chunk.refill_in.is_none())
            }
        };
        let follows_on = match progress.chunk.checked_sub(1) {
            Some(chunk) => last_chunk == Some(ReseedProgress { chunk, ..progress }),
            None => last_chunk < Some(progress),
        };
        let is_genuine = || chunk.is_from(source, self.context.site, self.context.placement());
        let is_due = is_due && !self.lacks_schema(chunk.schema);
        let must_drop = self.must_drop(host, &chunk.items) || !chunk.feed.is_empty() && self.takes_nothing(host);
        if is_due && follows_on && is_genuine() && !must_drop {
            self.pending.record(Event::Fill { source, chunk });
        }
    }

    /// The second move. `replica` has just applied the step.
    pub fn note_step_committed(&mut self, now: Moment, replica: &Replica) {
        let context = &replica.context;
        self.contacts.replan(context.clone(), now);
        self.sender.replan(context.clone(), now, &replica.state.outbox);
        self.recognition.replan(context.clone());
        self.schema.replan(context.clone());
        (self.readiness, self.fills) = (Readiness::new(context), Fills::default());
    }

    pub(super) fn hear_placement(&mut self, host: &Host, from: SiteId, report: &PlacementReport) {
        if self.context.step().is_none() {
            return;
        }
        match report.step {
            Some(step) if report.wants_deferral && step.vote == SwitchVote::Proposed => {
                self.adopter.defer(&self.context, from, step)
            }
            Some(step) => self.adopter.hear_step(&self.context, from, step),
            None => {}
        }
        self.coordinator.hear(from, report.clone());
        self.readiness.hear(from, report, host.replica);
        self.fills.hear(self.term, from, report, host.replica);
    }

    /// Whether a step has been proposed that the store does not have yet.
    pub(super) fn is_adopting(&mut self, host: &Host) -> bool {
        if self.is_adopting && self.context.step() == host.replica.view.context.step() {
            self.is_adopting = false;
            self.contacts.ping_all_soon(host.now);
        }
        self.is_adopting
    }

    /// The first move, if a step is due.
    pub(super) fn adopt_if_due(&mut self, host: &Host) -> Result<(), DiskError> {
        let due = match self.unheard_writer(host.now) {
            Some(_) => None,
            None => self.adopter.take_due(&self.context, &self.pending.frontier, &host.replica.state),
        };
        self.clocks.early.upstream.is_removing = self.adopter.has_loss_waiting();
        let Some((step, change)) = due else { return Ok(()) };
        tracing::info!(
            change = step.change.number,
            stage = step.stage.as_str(),
            vote = ?step.vote,
            "adopting a step of a change of placement"
        );
        let next = self.context.at_step(step, change.clone());
        let mut tables = BTreeSet::new();
        if matches!(step.stage, Stage::Announce | Stage::Clear | Stage::Settled) {
            tables = tables_in(&*host.replica.view.store)?;
            tables.extend(self.pending.overlay.keys().map(|key| Fragment::of(key).table));
            let large = self.pending.overlay.large_updates.iter().chain(host.replica.view.large_updates.iter());
            tables.extend(large.flat_map(|update| update.blocks()).map(|block| block.fragment().table));
        }
        let is_demoted = |&site: &SiteId| self.context.plan.may_administer(site) && !next.plan.may_administer(site);
        for site in self.context.placement().sites().filter(is_demoted) {
            self.pending.record(Event::Schema(SchemaEvent::Demote(site)));
        }
        self.scheduler.replan(next.clone(), self.term, host.now, &mut self.pending);
        self.pending.adopt(next.clone(), Adoption { step, change, tables: tables.into_iter().collect() });
        self.scheduler.restate_fences(&mut self.pending);
        self.clocks.replan(next.clone(), host.now, &self.pending.frontier);
        self.decider.replan(next.clone());
        (self.context, self.is_adopting) = (next, true);
        Ok(())
    }

    /// A site whose silence keeps this one from settling now.
    fn unheard_writer(&self, now: Moment) -> Option<SiteId> {
        let mut writers = self.readiness.writers_of_dropped().filter(|_| self.adopter.is_about_to_settle());
        writers.find(|&writer| self.contacts.heard(now).all(|site| site != writer))
    }

    /// What the coordinator does at each heartbeat, and what the others do in case it is lost.
    pub(super) fn coordinate(&mut self, host: &mut Host) {
        self.begin_removal_if_due(host);
        let watched = self.readiness.droppers().chain(self.readiness.writers_of_dropped());
        watched.for_each(|site| self.contacts.need(host.now, site));
        let (replica, site) = (host.replica, self.context.site);
        if self.is_adopting {
            return;
        }
        let Some(step) = Coordinator::own_step(&replica.context, replica.state.placing.has_ended) else {
            let fence = replica.context.step().filter(|step| step.stage == Stage::Fence);
            return match fence.and_then(|step| self.coordinator.stand_in(step, host, &mut self.contacts)) {
                Some(next) if next.vote == SwitchVote::Refused => self.adopter.refuse(&self.context, next),
                Some(next) => self.adopter.issue(&self.context, next),
                None => {}
            };
        };
        if self.adopter.is_waiting() {
            return;
        }
        self.coordinator.hear(site, self.readiness.report(host.now, site, replica, &self.sender, &self.contacts));
        match self.coordinator.poll(step, host, &mut self.contacts) {
            Some(Verdict::Issue(next)) => self.adopter.issue(&self.context, next),
            Some(Verdict::End) => self.pending.record(Event::EndChange),
            None => {}
        }
    }

    pub(super) fn describe_change(&self, now: Moment, replica: &Replica, status: &mut PlacementStatus) {
        status.refused.clone_from(&self.refused_change);
        let (Some(change), context) = (&mut status.change, &replica.context) else { return };
        change.waiting_for = self.readiness.describe(replica, &self.sender);
        change.waiting_for.extend(match self.unheard_writer(now) {
            Some(writer) => Some(format!("word from {}, before a copy of its rows is dropped", context.name(writer))),
            None => self.adopter.is_waiting().then(|| "its clock to pass the other sites' clocks".to_owned()),
        });
        if let Some(step) = Coordinator::own_step(context, replica.state.placing.has_ended) {
            let awaited = self.coordinator.awaited(context, step);
            change.sites_awaited = awaited.map(|site| context.name(site).to_owned()).collect();
        }
    }
}

/// The tables of which `store` has any version. It takes one seek for each.
fn tables_in(store: &dyn Store) -> Result<BTreeSet<TableId>, DiskError> {
    let (mut tables, end) = (BTreeSet::new(), Bytes::from_static(&[u8::MAX; Fragment::BYTES]));
    let mut next = Some(Fragment::SCHEMA.span().start);
    while let Some(start) = next.take() {
        store.versions(&Span { start, end: end.clone() }, &mut |key, _| {
            let table = Fragment::of(key).table;
            tables.insert(table);
            next = Some(Fragment { table, owner: OwnerId(u16::MAX) }.span().end);
            ControlFlow::Break(())
        })?;
    }
    Ok(tables)
}
