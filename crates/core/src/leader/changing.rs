//! Joins [`super::control::change`] to the rest of the leader.
//!
//! A step changes what every part of the leader goes by, and does so in three moves:
//!
//! 1. When the leader proposes the step, it takes back all that its open transactions hold, and gives them to a scheduler
//!    for the new context. From here on it runs nothing, and moves no clock.
//! 2. When the step is committed, the parts that deal with other sites get the new context. They tell only of what is committed.
//! 3. When the store has the step, transactions run again. That is about one commit after the first move.

mod gathering;
mod gone_back;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Appointment, Format, Fragment, LayoutId, Moment, OwnerId, Position, SiteId, Span, Stage, TableId};
use tidemark_wire::change::{Adoption, Change, FillChunk, InheritedFeeds, PlacementReport, Step};
use tidemark_wire::event::Event;
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::Notice;

use super::control::change::fill::Fills;
use super::control::change::readiness::Readiness;
use super::{Host, Leader, Wish};
use crate::context::Context;
use crate::replica::Replica;
use crate::{DiskError, PlacementStatus, Store};

impl Leader {
    pub fn begin_change(&mut self, now: Moment, wish: Wish) {
        match self.recognition.advice().filter(|_| self.recognition.is_waiting()) {
            Some(advice) => self.driver.refused = Some((wish.number(), advice)),
            None => self.driver.ask(now, wish),
        }
    }

    pub fn appoint(&mut self, appointment: &Appointment) {
        if appointment.applies_to(&self.context.base_plan.settings.admin_sites) {
            self.pending.record(Event::Appoint(Box::new(appointment.clone())));
        }
    }

    pub fn begin_upgrade(&mut self, now: Moment, format: Format) {
        let site = self.context.site;
        let is_in_service = self.context.base_plan.placement.spec().sites_in_service().contains(&site);
        if is_in_service && self.context.plan.may_administer(site) && !self.recognition.is_waiting() {
            self.driver.ask_for_format(now, format);
        }
    }

    /// The last that the control log names, as far as this leader has heard. Its own log may lack that yet.
    pub fn format(&self) -> Format {
        self.pending.frontier.changes.course.format
    }

    pub fn handle_fill(&mut self, host: &Host, source: SiteId, mut chunk: FillChunk) {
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
        let follows_on = progress.follows(last_chunk, chunk.resumes.as_deref())
            && !(progress.chunk == 0 && fill.is_unshelving())
            && (chunk.resumes.is_none() || self.format() >= Format::THIRTEEN);
        let is_due = is_due && !self.lacks_schema(chunk.schema);
        let must_drop = self.must_drop(host, &chunk.items) || !chunk.feed.is_empty() && self.takes_nothing(host);
        let is_full = progress.chunk > 0 && self.has_no_room_for(source, crate::site::Carrier::Fill, &chunk.items);
        let sent = chunk.sent.take();
        let is_genuine = || chunk.is_from(source, self.context.site, self.context.placement());
        if is_due && self.is_chunk_gap(host, (progress, follows_on), last_chunk, &chunk.items) && is_genuine() {
            self.contacts.note_chunk_gap(host.now, source, sent);
        } else if is_due && follows_on && is_genuine() && !must_drop && !is_full {
            let replacement = Box::new(self.set_aside(host, source, &mut chunk));
            self.pending.record(Event::Fill { source, chunk, replacement });
        }
    }

    /// The second move. `replica` has just applied the step.
    pub fn note_step_committed(&mut self, now: Moment, replica: &Replica) {
        let context = &replica.context;
        self.contacts.replan(context.clone(), now);
        self.sender.replan(context.clone(), now, &replica.state.outbox);
        self.recognition.replan(context.clone());
        self.canvass.replan(context);
        self.schema.replan(context.clone());
        (self.readiness, self.fills) = (Readiness::new(context), Fills::default());
    }

    pub(super) fn hear_placement(&mut self, host: &Host, from: SiteId, report: &PlacementReport) {
        self.driver.hear(from, report.clone());
        self.readiness.hear(from, report, host.replica);
        self.fills.hear(host, self.term, from, report);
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
        self.unshelve(host)?;
        let next = self.next_step().cloned();
        self.clocks.early.upstream.is_removing =
            next.as_ref().is_some_and(|(step, change)| step.serial == 0 && change.new.placement.loss.is_some());
        // No write waits for a site that has been removed, and one that is taken for lost may be running.
        let (placement, mut is_counted_on) = (self.context.placement(), false);
        if let Some((_, change)) = next.as_ref().filter(|_| self.clocks.early.upstream.is_removing) {
            let is_removed =
                |&it: &SiteId| change.new.placement.sites.iter().all(|(name, _)| name != placement.site_name(it));
            for holder in placement.audience(self.context.site).into_iter().filter(is_removed) {
                is_counted_on |= !self.contacts.stop_assuring(host.now, holder);
            }
        }
        let Some((step, change)) = next.filter(|(step, change)| !is_counted_on && self.may_take(host, *step, change))
        else {
            return Ok(());
        };
        let presumed = if step.stage == Stage::Settled && step.serial > 0 { &change.new } else { &change.old };
        let skips_a_switch = self.context.base_plan.placement.spec().number < presumed.placement.number;
        let has_gone_back = skips_a_switch && gone_back::has_lost_a_change(&self.context, step, &presumed.placement);
        let change = Some(change).filter(|_| self.context.step().is_none_or(|own| own.change != step.change));
        tracing::info!(
            change = step.change.number,
            stage = step.stage.as_str(),
            "adopting a step of a change of placement"
        );
        let next = self.context.at_step(step, change.clone());
        if has_gone_back || gone_back::has_lost_its_fence(&self.context, step) {
            gone_back::require_no_inheritance(&self.context, &next)?;
        }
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
        let unfilled = skips_a_switch.then(|| self.copies_added_by(&next));
        let lost_writers = has_gone_back.then(|| gone_back::lost_writers(&self.context, &next));
        let adoption = Adoption {
            step,
            change,
            unfilled,
            lost_writers,
            tables: tables.into_iter().collect(),
            keeps_old_copies: true,
        };
        #[cfg(debug_assertions)]
        let adoption =
            Adoption { keeps_old_copies: !crate::Mistake::EmptyCopyBeforeGathering.is_planted(), ..adoption };
        self.pending.adopt(next.clone(), adoption);
        self.scheduler.restate_fences(&mut self.pending);
        if step.stage == Stage::Settled {
            self.mark_inheritance(&next);
        }
        self.clocks.replan(next.clone(), host.now, &self.pending.frontier);
        self.decider.replan(next.clone());
        (self.context, self.is_adopting) = (next, true);
        Ok(())
    }

    /// A former writer cannot notice that a holder has lost its updates. So a site that may have inherited rows sends its holders an empty
    /// record, which one that goes back to before the change then lacks.
    fn mark_inheritance(&mut self, next: &Context) {
        let (placement, site) = (next.placement(), next.site);
        let inherited = placement
            .holdings(site)
            .filter(|&(_, owner, held)| held.is_writable() && owner != placement.owner_of(site));
        let holders = BTreeSet::from_iter(inherited.flat_map(|(.., held)| held.audience.iter().copied()));
        if !holders.is_empty() {
            self.pending.give_notice(holders.into_iter().collect(), Notice::FeedEnds(Default::default()));
        }
    }

    /// The copies of other sites' rows that this one can read under `next`, and cannot now.
    fn copies_added_by(&self, next: &Context) -> Vec<(LayoutId, OwnerId)> {
        let is_added = |&(layout, owner): &(LayoutId, OwnerId)| {
            next.placement().writers(owner) != [next.site]
                && self.context.holding(Fragment { table: TableId { layout, serial: 1 }, owner }).is_none()
        };
        next.placement().holdings(next.site).map(|(layout, owner, _)| (layout, owner)).filter(is_added).collect()
    }

    /// The step of the control log that this site has yet to take.
    fn next_step(&self) -> Option<&(Step, Arc<Change>)> {
        let Context { site, .. } = *self.context;
        self.pending.frontier.changes.course.next_for(self.context.placement(), site, self.context.step())
    }

    fn may_take(&self, host: &Host, step: Step, change: &Change) -> bool {
        let (pending, name) = (&self.pending.frontier, self.context.name(self.context.site));
        let is_joining = change.old.placement.sites.iter().all(|(site, _)| site != name);
        // A joining site's clock may not have started, and the site has no say in any row before the fence.
        // `Fill` has the tick of the step before it. If that is a fence which is given up, the tick guards nothing.
        let needs_no_tick = is_joining && step.stage < Stage::Fence || step.stage == Stage::Fill;
        let is_past = needs_no_tick || pending.own.marks.late >= step.after;
        #[cfg(debug_assertions)]
        let is_past = is_past || step.stage == Stage::Settled && crate::Mistake::SettleAtOnce.is_planted();
        #[cfg(debug_assertions)]
        let is_past =
            is_past && !crate::holding_back::is_held_back(self.context.site, (step.change.number, step.stage));
        // A large update from before the change would put its rows back after they had been cleared.
        let may_clear = || host.replica.state.installs.oldest() > Position::end_of(step.after);
        let is_whole = pending.new_copies.next_to_unshelve().is_none();
        #[cfg(debug_assertions)]
        let is_whole = is_whole || crate::Mistake::StepWithHalfACopy.is_planted();
        // Those who hold prepared rows under the next placement have not been told of them.
        is_past
            && is_whole
            && pending.changes.prepared.is_none()
            && (step.stage != Stage::Clear || may_clear())
            && self.unheard_writer(host.now).is_none()
    }

    /// A site whose silence keeps this one from settling now.
    fn unheard_writer(&self, now: Moment) -> Option<SiteId> {
        let is_about_to_settle =
            self.next_step().is_some_and(|(step, _)| step.stage == Stage::Settled && step.serial > 0);
        let mut writers = self.readiness.writers_of_dropped().filter(|_| is_about_to_settle);
        writers.find(|&writer| self.contacts.heard(now).all(|site| site != writer))
    }

    /// Works out what this site should propose about the placement.
    pub(super) fn drive(&mut self, host: &mut Host) {
        let watched = self.readiness.droppers().chain(self.readiness.writers_of_dropped());
        watched.for_each(|site| self.contacts.need(host.now, site));
        if self.recognition.is_waiting() {
            return;
        }
        let site = self.context.site;
        self.driver.hear(site, self.readiness.report(host.now, site, host.replica, &self.sender, &self.contacts));
        self.driver.poll(host, &mut self.contacts);
        if self.driver.motion(&self.pending.frontier.changes.course).is_some() && host.can_propose {
            self.wake_at = host.now;
        }
    }

    pub(super) fn describe_change(&self, now: Moment, replica: &Replica, status: &mut PlacementStatus) {
        status.refused.clone_from(&self.driver.refused);
        let (Some(change), context) = (&mut status.change, &replica.context) else { return };
        change.waiting_for = self.readiness.describe(replica, &self.sender);
        change.waiting_for.extend(match self.unheard_writer(now) {
            Some(writer) => Some(format!("word from {}, before a copy of its rows is dropped", context.name(writer))),
            None => self.next_step().is_some().then(|| "its clock to pass the other sites' clocks".to_owned()),
        });
        change.sites_awaited = self.driver.awaited(context).map(|site| context.name(site).to_owned()).collect();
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
