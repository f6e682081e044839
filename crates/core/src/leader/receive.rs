//! Takes in other sites' streams, and passes on what is for the sites below.
//!
//! Relaying keeps no state and waits for no disk: a packet is already committed at its writer, and a holder that misses
//! one gets it again from there.

mod patience;

use std::collections::BTreeMap;

use tidemark_base::{Format, Fragment, Lane, SiteId, Stage};
use tidemark_wire::event::Event;
use tidemark_wire::message::Body;
use tidemark_wire::promises::{FenceKind, Sites};
use tidemark_wire::schema::ChangeNumber;
use tidemark_wire::stream::{Destination, Item, Notice, Packet, ReseedChunk, ReseedProgress, Update};
use tidemark_wire::witness::Witnessing;

use super::control::change::readiness::has_snapshot_after_fill;
use super::streams::provenance::authenticate;
use super::streams::reseed::{FIRST_ROLL, strike_off};
use super::{Host, Leader};
use crate::site::Carrier;
use crate::{DiskError, Output};

impl Leader {
    pub fn handle_packet(&mut self, host: &mut Host, from: SiteId, mut packet: Packet) {
        let (own, writer) = (self.context.site, packet.writer);
        let is_by_route = packet.may_come_from(from, &host.replica.context.plan);
        if writer == own || !packet.is_well_formed(self.context.placement()) || !is_by_route {
            return;
        }
        self.relay(host, &packet);
        if self.recognition.is_waiting() {
            return;
        }
        let Some(&destination) = packet.destinations.iter().find(|destination| destination.site == own) else { return };
        let inbox = self.pending.frontier.inbox(writer);
        if from != writer {
            if !authenticate(&mut packet, destination, &self.context, &self.contacts) {
                return self.contacts.distrust_relays(writer);
            }
            self.contacts.note_relayed(writer, packet.sent, destination.after > Some(inbox.received));
        }
        let is_genuine = inbox.stream_id.is_none_or(|stream_id| stream_id == packet.stream_id);
        let Some(after) = destination.after.filter(|_| is_genuine && !inbox.has_lost_rows()) else { return };
        if after > inbox.received {
            return self.contacts.note_gap(host.now, writer, packet.sent);
        }
        let has_news =
            packet.through > inbox.received || packet.marks.raised_to(inbox.promises.marks) != inbox.promises.marks;
        let items = || packet.records.iter().flat_map(|record| &record.items);
        let is_too_much = self.must_drop(host, items()) || self.has_no_room_for(writer, Carrier::Stream, items());
        if !has_news || is_too_much || self.lacks_schema(packet.schema) || self.has_full_entry() {
            return;
        }
        // A packet from before the writer settled must not follow one from after, or a dropped copy would seem whole across a hole.
        let is_dropping =
            self.context.stage() == Stage::Switch && self.context.placement().dropped_copies(own).next().is_some();
        if is_dropping && !self.contacts.take_in_order(writer, packet.sent) {
            return;
        }
        let is_idle_news = packet.through > inbox.received || inbox.idle.is_none();
        let mut items = Vec::with_capacity(packet.records.iter().map(|record| record.items.len()).sum());
        let new = packet.records.drain(..).filter(|it| it.number > inbox.received).flat_map(|record| record.items);
        // A writer at the switch sends direct, and to each site apart. Any other has settled, and has left out earlier rows of the
        // copies that are being dropped here. Those that it now sends to others must not pass for the rest of a whole copy.
        let has_settled = self.context.stage() == Stage::Switch && (from != writer || packet.destinations.len() > 1);
        let placement = if has_settled { &self.context.base_plan.placement } else { self.context.placement() };
        items.extend(new.filter_map(|item| item.into_part_for(&[own], placement)));
        #[cfg(debug_assertions)]
        let (packet, mut items) =
            crate::mistake::misread(&self.context, (inbox.received, &inbox.promises), from == writer, (packet, items));
        for item in &mut items {
            if let Item::Notice { notice, .. } = item {
                self.fit_to_tides(host, writer, notice);
                if let Notice::Witnessing(Witnessing::Receipt { vouched, .. }) = *notice {
                    self.pending.vouches.note_receipt(host.now, writer, vouched, &self.context.tuning.timeouts);
                }
                self.scheduler.note_notice(&mut self.pending, writer, notice);
            }
        }
        let Packet { stream_id, through, marks, tide, tenure, stamp, idle, .. } = packet;
        self.clocks.tides.note_announcement(writer, marks.early, tide);
        self.contacts.note_received(writer, &items);
        self.scheduler.strain.note_copies(host.now, &items);
        let sent = is_dropping.then_some(packet.sent);
        let idle = idle.filter(|_| is_idle_news).map(Box::new);
        self.pending.record(Event::Receive { writer, stream_id, items, through, marks, tenure, stamp, sent, idle });
        self.clocks.late.iter_mut().for_each(|late| late.note_packet(host.now, writer, &self.pending.frontier));
        self.scheduler.note_mark(writer);
    }

    pub fn handle_reseed(&mut self, host: &mut Host, writer: SiteId, mut chunk: ReseedChunk) -> Result<(), DiskError> {
        let (placement, inbox, progress) =
            (self.context.placement(), self.pending.frontier.inbox(writer), chunk.progress);
        let follows_on = progress.follows(inbox.reseed, chunk.resumes.as_deref())
            && (chunk.resumes.is_none() || inbox.bookmark.is_some() && self.format() >= Format::THIRTEEN);
        let is_genuine = inbox.stream_id.is_none_or(|stream_id| stream_id == chunk.stream_id)
            && placement.has_site(writer)
            && chunk.is_from(writer, placement);
        let sent = chunk.sent.take();
        if is_genuine && self.is_chunk_gap(host, (progress, follows_on), inbox.reseed, &chunk.items) {
            self.contacts.note_chunk_gap(host.now, writer, sent);
            return Ok(());
        }
        if self.recognition.is_waiting()
            || !follows_on
            || !is_genuine
            || progress.base < inbox.received
            || progress.base == inbox.received && !(inbox.has_lost_rows() && chunk.whole_under.is_some())
            || self.must_drop(host, &chunk.items)
            || progress.chunk > 0 && self.has_no_room_for(writer, Carrier::Reseed(progress.base), &chunk.items)
            || self.lacks_schema(chunk.schema)
            || chunk.whole_under > Some(self.context.base_plan.placement.spec().number)
        {
            return Ok(());
        }
        if let Some(mut roll) = chunk.roll.take().filter(|_| progress.chunk >= FIRST_ROLL) {
            if let Some((_, next)) =
                self.half_struck.remove(&writer).filter(|it| it.0 == progress && roll.span.contains(&it.1))
            {
                roll.span.start = next;
            }
            // The end of a tick has no site's rank, and a version must have one.
            if !placement.has_committer(roll.at) {
                roll.at.rank = placement.rank(writer);
            }
            let rows_max = 8 * self.context.tuning.sizes.step_versions_max;
            let (deletions, next) = strike_off(&roll, &*host.replica.view.store, rows_max)?;
            chunk.items = Vec::from_iter(deletions);
            // The chunk stays unconfirmed, so it comes again.
            if let Some(next) = next {
                self.half_struck.insert(writer, (progress, next));
                (chunk.progress.chunk, chunk.bookmark) = (progress.chunk - 1, inbox.bookmark.clone());
            }
        }
        // The writer's stream has brought neither what others committed, nor what is older than the copy.
        let new_copies = &self.pending.frontier.new_copies;
        let was_streamed = |update: &Update| {
            placement.is_committer(writer, update.position)
                && !update.fragments().any(|fragment| new_copies.came_after(update.position, fragment))
        };
        let has_had = |it: &Update| inbox.has_had(it.position) && (chunk.whole_under.is_none() || was_streamed(it));
        // A version that came before must not come again: a deletion that hid it may since have been collected.
        let unless_had = |item| match item {
            Item::Update(update) if has_had(&update) => {
                update.manifest.map(|manifest| Item::Discard { stage: manifest.stage, fragments: Vec::new() })
            }
            item => Some(item),
        };
        // The writer may not know yet that this site has dropped a copy.
        let (site, items) = (self.context.site, chunk.items.iter());
        chunk.items = items.filter_map(|item| item.part_for(&[site], placement)).filter_map(unless_had).collect();
        chunk.end.iter_mut().for_each(|end| end.feeds.retain(|&(fragment, ..)| placement.receives(site, fragment)));
        let former_feeds = chunk.end.iter_mut().flat_map(|end| &mut end.former_feeds);
        let is_due =
            |it: Fragment, former| placement.receives(site, it) && !placement.writers(it.owner).contains(&former);
        former_feeds.for_each(|feeds| feeds.retain(|&((fragment, former, _), _)| is_due(fragment, former)));
        let is_marked = placement.holdings(site).any(|(.., held)| held.marked_writers.contains(&writer))
            || self.pending.frontier.is_home(placement, writer);
        // The site may have said that it is ready to switch, and cannot take that back.
        let is_last = chunk.end.is_some();
        let keeps_fill = is_last && has_snapshot_after_fill(&self.context, &host.replica.state, writer);
        self.pending.record(Event::Reseed { writer, chunk, is_marked: is_marked || keeps_fill, keeps_fill });
        self.scheduler.note_lift_all(writer);
        self.scheduler.note_mark(writer);
        if is_last {
            // Any grant in the part of its stream that the reseed stands in for will never come.
            self.with_scheduler(host, |scheduler, env| scheduler.give_up_on(env, writer));
        }
        Ok(())
    }

    /// Whether a chunk cannot be taken only because one before it is missing, or because the log is too busy just now. Its writer
    /// is told, since it would otherwise wait for a second after each backlog's worth, and might never get ahead of its own writes.
    pub(super) fn is_chunk_gap(
        &self,
        host: &Host,
        (progress, follows_on): (ReseedProgress, bool),
        last: Option<ReseedProgress>,
        items: &[Item],
    ) -> bool {
        match follows_on {
            true => !items.is_empty() && self.takes_nothing(host),
            false => progress.chunk > 0 && last < Some(progress),
        }
    }

    /// Whether rows that were written under this change of the schema must wait until it has come. They will be sent again.
    pub(super) fn lacks_schema(&self, number: ChangeNumber) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::TakeRowsBeforeSchema.is_planted() {
            return false;
        }
        number > self.pending.frontier.changes.adopted
    }

    /// Whether the site has too much to do to take `items` now. They will be sent again. An entry stays full only while
    /// the leader cannot propose.
    pub(super) fn must_drop<'a>(&self, host: &Host, items: impl IntoIterator<Item = &'a Item>) -> bool {
        let takes_nothing = self.takes_nothing(host);
        let takes_no_pieces =
            host.replica.state.installs.backlog_bytes() > 2 * self.context.tuning.sizes.uninstalled_bytes_max;
        items.into_iter().any(|item| takes_nothing || takes_no_pieces && matches!(item, Item::Piece { .. }))
    }

    /// Whether `items` have pieces, although `writer` has staged more here than it could with this node's memory.
    pub(super) fn has_no_room_for<'a>(
        &self,
        writer: SiteId,
        carrier: Carrier,
        items: impl IntoIterator<Item = &'a Item>,
    ) -> bool {
        let is_full = items.into_iter().any(|item| matches!(item, Item::Piece { .. }))
            && self.pending.stages.bytes(writer, carrier) > self.context.tuning.limits.staged_bytes_max();
        if is_full && self.oversized_writers.borrow_mut().insert(writer) {
            tracing::error!(
                site = self.context.name(writer),
                "another site's open transactions do not fit this node's memory, so its copies here stand still. Give \
                 all nodes the same budget. If they have it, that site may have been taken over"
            );
        }
        is_full
    }

    pub(super) fn takes_nothing(&self, host: &Host) -> bool {
        host.is_congested || host.is_disk_full || self.has_full_entry()
    }

    /// Chooses when a fence that a site below asks for should start, and times the rounds of those that it has.
    fn fit_to_tides(&mut self, host: &Host, writer: SiteId, notice: &mut Notice) {
        let (now, time) = (host.now, self.clocks.early_time(host.time).at(host.now));
        match notice {
            // The late clock can reach a start only once the early clock has passed it, so that must not be at a tide.
            Notice::Ask { wanted, kind: FenceKind::Late | FenceKind::Displaced, .. } => {
                *wanted = self.pending.frontier.clock(Lane::Early).next().max(*wanted);
            }
            _ if self.context.is_below(writer) => {}
            Notice::Ask { wanted, .. } if self.clocks.tides.is_starving(now) => {
                *wanted = self.clocks.tides.next.max(*wanted)
            }
            Notice::Ask { kind: FenceKind::Early, .. } => {
                let is_news =
                    self.clocks.tides.timetable.use_fine_steps(time, time + self.context.tuning.upkeep.window);
                if is_news {
                    self.contacts.ping_all_soon(now);
                }
            }
            Notice::Postpone { fence: id, .. } | Notice::Lift(id) if !self.contacts.is_too_slow(writer) => {
                if let Some(fence) =
                    self.pending.frontier.promises(writer).fence(*id).filter(|it| it.kind.lane() == Lane::Early)
                {
                    self.clocks.tides.note_turn_taken(now, fence.start.tick);
                }
            }
            _ => {}
        }
    }

    /// It goes by the committed plan: a step that is only proposed may never be, and must not keep rows from other sites.
    fn relay(&self, host: &mut Host, packet: &Packet) {
        let plan = &host.replica.context.plan;
        let mut by_hop: BTreeMap<SiteId, Vec<Destination>> = BTreeMap::new();
        for &destination in &packet.destinations {
            let relays = plan.relays(packet.writer, destination.site);
            if let Some(place) = relays.iter().position(|&relay| relay == self.context.site) {
                by_hop.entry(*relays.get(place + 1).unwrap_or(&destination.site)).or_default().push(destination);
            }
        }
        for (hop, destinations) in by_hop {
            let Some(leader) = self.contacts.leader(hop) else { continue };
            let sites: Sites = destinations.iter().map(|destination| destination.site).collect();
            let records = packet.records.iter().filter_map(|record| record.part_for(&sites, &plan.placement));
            host.outputs.push(Output::send(
                leader,
                Body::Packet(Packet { destinations, records: Vec::from_iter(records).into(), ..*packet }),
            ));
        }
    }
}
