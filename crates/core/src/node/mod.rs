//! One node: the parts that every member has, and the leader while it is one.

mod admission;
pub(crate) mod clearance;
mod comparing;
mod disks;
mod dozing;
mod files;
mod formats;
mod forwarding;
mod indexing;
mod leading;
mod messages;
mod pulse;
mod resting;
mod standing_in;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::{Formats, Moment, NodeId, Plan, PlanSpec, SiteId, Tick};
use tidemark_consensus::{Consensus, Incarnation};
use tidemark_wire::conduct::Conduct;
use tidemark_wire::event::Event;
use tidemark_wire::message::GatewayMessage;
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::StreamId;

use crate::background::Done;
use crate::codec::decode_sharing;
use crate::compare::Comparison;
use crate::context::Context;
use crate::detours::Detours;
use crate::forwarding::{Inbound, Outbound};
use crate::gateway::{Gateway, Reach};
use crate::leader::{Leader, Wish};
use crate::link_survey::LinkSurvey;
use crate::network_time::NetworkTime;
use crate::read::MemberSight;
use crate::replica::{Replica, load_replica};
use crate::site::PieceRecords;
use crate::storage::Storage;
use crate::{
    Apply, BackgroundResult, Batch, DiskError, EntryId, Input, Load, LogEntry, LogId, LogIndex, Output, Part, Patience,
    RowRequest, Setup, Status, Store, Term, WriteKind,
};

/// One node. After an error from any method it must be dropped.
pub struct Node {
    id: NodeId,
    context: Arc<Context>,
    formats: Formats,
    time: NetworkTime,
    consensus: Consensus,
    /// Empty between polls. It is kept only for its allocation.
    consensus_outputs: Vec<tidemark_consensus::Output>,
    replica: Replica,
    storage: Storage,
    admission: admission::Admission,
    gateway: Gateway,
    outbound: Outbound,
    inbound: Inbound,
    survey: LinkSurvey,
    detours: Detours,
    comparison: Comparison,
    /// What each other member last said that its reads see. Another site's awaited write waits for all of them.
    members_sight: BTreeMap<u8, MemberSight>,
    /// What each other member last said of its cluster file, and when. See [`files`].
    members_files: BTreeMap<u8, (Moment, Box<Conduct>)>,
    /// Until this process has [`clearance`], the sites that its leader has yet to hear from.
    awaited: Option<Vec<SiteId>>,
    /// Present once this node leads and its store holds all that earlier leaders committed.
    leader: Option<Leader>,
    /// Whether anything has happened that the leader must be polled for. See [`dozing`].
    has_news_for_leader: bool,
    /// Whether anything has come that it may have to answer.
    has_news_of_sites: bool,
    /// The last term in which it began to lead. It does so once a term, since only that leader knows which requests it ran.
    led_term: Term,
    /// Requests that came between the election and then.
    early_messages: Vec<(u8, Incarnation, GatewayMessage)>,
    /// The site's stream id, should this node be its first leader.
    stream_id: StreamId,
    /// When the node last ran, and until when it excuses its peers' silence because it was itself paused.
    ran_at: Moment,
    grace_until: Moment,
    /// See [`standing_in`].
    led_at: Option<Moment>,
    /// The last index in the log, and when it came.
    last_entry: (u64, Moment),
    load: Load,
    /// See [`resting`].
    cycle_ends: Moment,
    is_resting: bool,
    /// Outputs made while handling inputs, until the next poll.
    outbox: Vec<Output>,
}

impl Node {
    pub fn start(setup: Setup) -> Result<Self, DiskError> {
        let mut context =
            Context::new(setup.plan.clone(), setup.node.site, setup.tuning.clone(), setup.executor.clone());
        context.notary = setup.notary.clone().map(|notary| (setup.node, notary));
        let time = NetworkTime::from_wall(setup.now, setup.wall);
        let (replica, damage) = load_replica(&context, setup.store.clone(), time)?;
        let context = replica.context.clone();
        let mut random = ChaCha8Rng::seed_from_u64(setup.seed);
        let stream_id = StreamId::new(setup.wall, random.random());
        let mut consensus =
            Consensus::start(consensus_config(&setup), setup.log.clone(), replica.state.applied, setup.now, random)?;
        replica.state.frontier.stream_id.map_or(Ok(()), |stream_id| consensus.identify(LogId(stream_id.0)))?;
        let mut node = Self {
            id: setup.node,
            formats: setup.formats,
            stream_id,
            consensus,
            consensus_outputs: Vec::new(),
            storage: Storage::new(&setup.tuning, replica.saved),
            admission: admission::Admission::default(),
            gateway: Gateway::new(context.clone()),
            outbound: Outbound::default(),
            inbound: Inbound::default(),
            survey: LinkSurvey::new(context.clone(), setup.node),
            detours: Detours::new(context.clone(), setup.node, setup.formats.newest),
            comparison: Comparison::new(setup.seed),
            context,
            time,
            replica,
            members_sight: BTreeMap::new(),
            members_files: BTreeMap::new(),
            awaited: Some(Vec::new()),
            leader: None,
            has_news_for_leader: true,
            has_news_of_sites: false,
            led_term: Term(0),
            early_messages: Vec::new(),
            ran_at: setup.now,
            grace_until: Moment(0),
            led_at: None,
            last_entry: (0, Moment(0)),
            load: Load::default(),
            cycle_ends: Moment(0),
            is_resting: false,
            outbox: Vec::new(),
        };
        node.check_store(damage.map_or(Ok(()), Err))?;
        node.check_format()?;
        Ok(node)
    }

    pub fn handle(&mut self, now: Moment, input: Input) -> Result<(), DiskError> {
        self.note_running(now);
        self.has_news_for_leader |= Self::may_concern_leader(&input);
        match input {
            Input::Message { from, message } => {
                let handled = self.handle_direct_message(now, from, message.0);
                self.check_store(handled)?
            }
            Input::Disconnected(node) if node.site == self.id.site => {
                self.consensus.handle_disconnect(now, node.member)
            }
            Input::Disconnected(_) => {}
            Input::StrangerCalled(site, keepsake) => {
                self.with_leader(now, |leader, host| leader.handle_stranger(host, site, keepsake));
            }
            Input::ChooseLanes(late) => drop(self.with_leader(now, |leader, host| leader.choose_lanes(host, late))),
            Input::Suspend(peer) => drop(self.with_leader(now, |leader, host| leader.suspend(host, peer))),
            Input::Resume => self.clear_on_operators_word(),
            Input::ChangePlan(plan) => {
                self.leader.iter_mut().for_each(|it| it.begin_change(now, Wish::Plan(plan.clone())))
            }
            Input::Upgrade(format) if format <= self.format() || format > self.formats.newest => {}
            Input::Upgrade(format) => self.leader.iter_mut().for_each(|it| it.begin_upgrade(now, format)),
            Input::Appoint(appointment) => self.leader.iter_mut().for_each(|it| it.appoint(&appointment)),
            Input::Retire(request) => {
                self.leader.iter_mut().for_each(|it| it.begin_change(now, Wish::Retirement(request.clone())))
            }
            Input::Submit { ticket, request } if let Some(site) = request.forward_to => {
                self.forward(now, ticket, site, request)
            }
            Input::Submit { ticket, request } => self.submit(now, ticket, request),
            Input::GrantedRows(locker, keys) => self.announce_rows(now, RowRequest { locker, keys, is_granted: true }),
            Input::Cancel(ticket) => self.cancel(now, ticket),
            Input::LogSynced(number) => {
                self.storage.space.note_written(WriteKind::Log);
                self.consensus.log_synced(number)
            }
            Input::StopWithdrawn => self.consensus.stop_withdrawn(),
            Input::Applied(index) => self.note_stored(index),
            Input::Flushed(number) => self.note_flushed(now, number),
            Input::Snapshot(id, event) => self.note_snapshot(now, id, event),
            Input::StoreReplaced(store) => {
                self.note_store_replaced(store)?;
                self.check_format()?;
                self.follow_context(now);
            }
            Input::BackgroundFinished(BackgroundResult { done: Ok(Done::Probed(result)), .. }) => {
                self.gateway.note_probed(result)
            }
            Input::BackgroundFinished(result) => self.finish_long_run(now, result)?,
            Input::Digested(result) => self.handle_digest(now, result)?,
            Input::Check(request) => self.start_check(now, request)?,
            Input::FreeSpace(bytes) => self.note_free_space(now, bytes),
            Input::DiskFull(kind) => self.note_disk_full(now, kind),
            Input::Damaged { damage, reason } => self.note_damage(damage, reason)?,
            Input::DataSetAside(lost) => {
                self.consensus.note_lost_log(lost);
                self.storage.set_aside.insert(Part::Everything);
            }
            Input::StoreSetAside => drop(self.storage.set_aside.insert(Part::Store)),
            Input::BackupNeeds(entry) => self.storage.backup_needs = entry,
            Input::WallClock(wall) => self.time.follow_wall(now, wall),
            Input::Load(load) => self.load = load,
            Input::HandOver => self.consensus.hand_over(),
            Input::Stop => self.consensus.stop(now),
        }
        self.resign_if_deposed(now);
        // Any number of inputs may come before the next poll, and no entry may hold them all.
        if self.leader.as_ref().is_some_and(Leader::has_full_entry) {
            let led = self.lead(now);
            self.check_store(led)?;
        }
        Ok(())
    }

    /// Does what the inputs so far and the time call for, and appends to `outputs` what the driver must do.
    pub fn poll(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Result<(), DiskError> {
        self.begin_poll(now, outputs)?;
        self.finish_poll(now, outputs)
    }

    /// The first half of a poll, which gives the other members and the log their work. A driver may carry out those outputs before
    /// the second half, so that they do not wait while this node applies. No input may come in between.
    pub fn begin_poll(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Result<(), DiskError> {
        let first_output = outputs.len();
        self.note_running(now);
        self.tend_disks(now)?;
        self.note_leader();
        self.consensus.tick(now)?;
        self.resign_if_deposed(now);
        self.start_leading(now);
        self.leader.iter_mut().for_each(Leader::log_conduct);
        self.has_news_for_leader |= self.is_leader_due(now);
        self.is_resting = self.goes_on_resting(now);
        if self.has_news_for_leader && !self.is_resting {
            self.hand_over_if_cut_off(now);
        }
        if (self.has_news_for_leader || self.has_news_of_sites) && !self.is_resting {
            self.review_detours(now);
        }
        self.poll_forwarding(now);

        for message in self.gateway.poll(now, self.reach(now), &self.replica.view, outputs) {
            self.send_to_leader(now, message);
        }
        self.poll_comparison(now)?;
        if self.has_news_for_leader && !self.is_resting {
            let led = self.lead(now);
            self.check_store(led)?;
        }
        self.review_clearance();
        self.drain_consensus(now, outputs);
        if self.last_entry.0 != self.consensus.log_extent().1 {
            self.last_entry = (self.consensus.log_extent().1, now);
        }
        // What was decided about the store goes ahead of any new batch.
        self.complete_outputs(now, outputs, first_output);
        Ok(())
    }

    /// The second half, which applies what is committed and tells other sites.
    pub fn finish_poll(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Result<(), DiskError> {
        let first_output = outputs.len();
        let applied = self.replica.state.applied;
        self.apply(now, outputs)?;
        let has_news = !self.is_resting
            && std::mem::take(&mut self.has_news_for_leader) | std::mem::take(&mut self.has_news_of_sites);
        if has_news || self.replica.state.applied != applied {
            let published = self.with_leader(now, Leader::publish).transpose();
            self.check_store(published.map(drop))?;
        }
        self.check_log()?;
        self.complete_outputs(now, outputs, first_output);
        Ok(())
    }

    fn complete_outputs(&mut self, now: Moment, outputs: &mut Vec<Output>, first: usize) {
        outputs.append(&mut self.outbox);
        self.inbound.take_outcomes(now, outputs, first);
        self.detours.copy(now, outputs, first, self.format());
        self.name_format_on_detours(&mut outputs[first..]);
    }

    /// The plan as of the last entry applied, with the addresses of all the nodes that this one may send to.
    pub fn plan(&self) -> &Arc<Plan> {
        &self.context.plan
    }

    /// The same, but during a change the old plan until the switch, and then the new.
    pub fn plan_in_force(&self) -> &Arc<Plan> {
        &self.context.base_plan
    }

    /// Whether a long transaction has the site to itself, or holds keys.
    pub fn is_held_by_long_run(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::is_held_by_long_run)
    }

    /// The plan that the last change leads to, whether or not that has ended. `None` if there has been no change.
    pub fn plan_aimed_at(&self) -> Option<&PlanSpec> {
        self.context.change.as_ref().map(|(change, _)| &change.new)
    }

    pub fn warrants(&self) -> &tidemark_base::Warrants {
        &self.replica.state.frontier.changes.course.warrants
    }

    /// What to show in a call to `site`, for [`Input::StrangerCalled`].
    pub fn keepsake_of(&self, site: SiteId) -> Option<crate::Keepsake> {
        let inbox = self.replica.state.frontier.inbox(site);
        let stream_id = inbox.stream_id?;
        Some(crate::Keepsake { stream_id, received: inbox.received, tenure: inbox.tenure, stamp: inbox.stamp })
    }

    /// What the changes with this number that the site has learned of were to lead to. It reads the store.
    pub fn plans_numbered(&self, number: u32) -> Result<Vec<PlanSpec>, DiskError> {
        crate::site::plans_numbered(&*self.replica.view.store, self.context.placement(), number)
    }

    /// When to poll again if no input comes.
    pub fn wake_at(&self) -> Moment {
        if self.has_entries_to_apply() {
            return Moment(0);
        }
        let leader = self.leader.as_ref().map_or(Moment::MAX, Leader::wake_at);
        let others = leader.min(self.comparison.wake_at()).min(self.inbound.wake_at());
        match self.cycle_ends() {
            Some(end) => end.min(self.consensus.urgent_wake_at()),
            None => others.min(self.consensus.wake_at()),
        }
    }

    /// It holds until the next poll.
    pub fn patience(&self) -> Patience {
        // The leader closes its next entry up to an interval after the last. With less than the usual time to spare, some
        // requests would miss it. So they gather only on a crowded machine.
        let submit_by = self.last_entry.1 + (self.entry_interval() - self.context.tuning.clocks.entry_interval) / 2;
        let (sync_can_wait, log_can_wait) = (!self.consensus.is_sync_awaited(), self.consensus.can_writes_wait());
        let usual = Patience { submit_by, sync_can_wait, log_can_wait, ..Patience::default() };
        if let Some(end) = self.cycle_ends() {
            let (other_sites, is_deaf) = (self.load.cycle * 3 / 2, self.consensus.awaits_no_member());
            return Patience { submit_by: end, other_sites, cycle_ends: Some(end), is_deaf, ..usual };
        }
        let leader = self.leader.as_ref().filter(|_| self.consensus.can_propose());
        let other_sites = leader.map(Leader::patience_for_sites).unwrap_or_default();
        match leader.is_some_and(Leader::has_steady_entries) {
            true => Patience { other_sites: self.context.tuning.clocks.entry_interval.max(other_sites / 2), ..usual },
            false => Patience { other_sites, is_quiet: self.consensus.first_uncommitted().is_none(), ..usual },
        }
    }

    /// Whether `store` has pieces of any large update. They go soon after it is installed or discarded.
    pub fn has_pieces_in(store: &dyn Store) -> Result<bool, DiskError> {
        PieceRecords::are_any_in(store)
    }

    pub fn leadership(&self, now: Moment) -> crate::Leadership {
        match self.consensus.reachable_leader(now) {
            Some(member) if member == self.id.member => crate::Leadership::Here,
            Some(_) => crate::Leadership::Elsewhere,
            None => crate::Leadership::Unknown,
        }
    }

    /// Whether `peer` is of this site, and the process that was last admitted under its name answers.
    pub fn reaches_seat_holder(&self, now: Moment, peer: NodeId) -> bool {
        peer.site == self.id.site && self.consensus.reaches_seat_holder(now, peer.member)
    }

    pub fn status(&self, now: Moment) -> Status {
        let placement = self.context.placement();
        let (log_first, log_last) = self.consensus.log_extent();
        let mut status = Status {
            node: placement.node_name(self.id),
            format: self.format(),
            formats_known: self.formats,
            role: self.consensus.role(),
            voter: self.consensus.is_voter(),
            serving: self.is_serving() && !self.context.placement().is_retired(self.id.site),
            advice: self
                .consensus
                .advice(now)
                .or_else(|| self.storage_advice(now))
                .or_else(|| self.index_advice())
                .or_else(|| self.founding_advice())
                .or_else(|| self.clearance_advice()),
            awaits_after_restart: self.awaited_names(),
            has_stopped: self.consensus.has_stopped(),
            leader: self.consensus.leader().map(|member| placement.node_name(NodeId { member, ..self.id })),
            term: self.consensus.term().0,
            log_first,
            log_last,
            applied: self.replica.state.applied.index.0,
            position: self.replica.view.position().to_string(),
            clock_lag_ms: self.time.at(now).since(self.replica.view.position().tick).as_millis() as u64,
            wall_clock_behind_ms: self.time.at(now).since(self.time.wall(now)).as_secs_f64() * 1e3,
            copies: self.replica.view.copies(now),
            fences: self.replica.view.fences(now),
            pins: self.replica.view.retention.pins.len(),
            requests_open: self.gateway.open_count(),
            forwarding: self.forwarding_status(),
            stream_bytes: self.replica.state.outbox.bytes(),
            feeds: self.replica.state.feed.status(self.time.at(now), &self.context),
            updates_staged: self.replica.state.stages.count(),
            uninstalled_bytes: self.replica.state.installs.backlog_bytes(),
            storage: self.storage_status(),
            comparison: self.comparison_status(now),
            placement: self.replica.view.placement_status(),
            outages: self.replica.outage_status(),
            leading: Default::default(),
        };
        if let Some(leader) = &self.leader {
            leader.describe(now, self.time.at(now), &self.replica, &mut status);
            status.leading.detours = self.detours.describe(now, &leader.touches(now));
        }
        status
    }

    fn finish_long_run(&mut self, now: Moment, result: BackgroundResult) -> Result<(), DiskError> {
        let handled = self.with_leader(now, |leader, host| leader.handle_background(host, result)).transpose();
        self.check_store(handled.map(drop))
    }

    /// A node that was not running has heard from nobody, which says nothing about them. So for a moment it neither runs
    /// writes on the strength of its peers nor refuses them for their silence.
    fn note_running(&mut self, now: Moment) {
        let usual = 3 * self.context.tuning.timeouts.heartbeat;
        let away = now.since(std::mem::replace(&mut self.ran_at, now));
        if away > usual * 2 / 3 {
            self.leader.iter_mut().for_each(|leader| leader.note_stall(now, away));
        }
        if away > usual {
            self.grace_until = now + usual;
            self.leader.iter_mut().for_each(|leader| leader.excuse_silence(now, away));
        }
    }

    fn reach(&self, now: Moment) -> Reach {
        let can_run = |member| self.consensus.store_of(member).is_some_and(|store| store.is_usable);
        // A node that needs a snapshot would never see the outcome of a request, which is in the log that it skips.
        // One that is far behind the leader's log would see it long after the client's deadline.
        let can_follow = self.is_serving()
            && self.consensus.store.is_usable
            && self.consensus.trails_by(now) < self.context.tuning.timeouts.wait_max * 3 / 4;
        let has_leader = self.consensus.reachable_leader(now).is_some_and(can_run)
            && can_follow
            && !self.consensus.awaits_snapshot(now);
        // The leader soon stops sending to a member that acknowledges nothing, so it is as good as cut off.
        let is_stuck = self.consensus.is_disk_stuck(self.context.tuning.timeouts.wait_max);
        Reach {
            leader: (has_leader && !is_stuck).then(|| self.consensus.term()),
            has_majority: (self.consensus.reaches_quorum(now) || now < self.grace_until) && !is_stuck,
            first_uncommitted: self.consensus.first_uncommitted(),
            is_disk_full: self.consensus.is_disk_full,
            is_store_blocked: self.is_store_blocked(),
            published: self.replica.published,
        }
    }

    fn is_serving(&self) -> bool {
        let state = &self.replica.state;
        self.consensus.is_caught_up(state.applied.index)
            && self.storage.is_whole(state.applied.index)
            && state.frontier.present().tick > Tick(0)
            && !self.context.placement().is_joining(self.id.site)
            && self.admission != admission::Admission::AwaitsIndex
    }

    fn entry_interval(&self) -> Duration {
        self.context.tuning.clocks.entry_interval * if self.load.is_crowded { 3 } else { 1 }
    }

    fn is_congested(&self) -> bool {
        let unapplied = self.consensus.log_bytes_after(self.replica.state.applied.index);
        self.consensus.log_bytes_after(self.replica.stored).saturating_sub(unapplied)
            > self.context.tuning.sizes.backlog_bytes_max
    }

    fn apply(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Result<(), DiskError> {
        let mut batch = Batch::default();
        self.replica.state.lineage.get_or_insert(self.id.member);
        for entry in self.entries_to_apply() {
            let LogEntry { id, ref data } = entry;
            let events = match self.leader.as_mut().and_then(|leader| leader.take_proposed(id)) {
                Some(events) => events,
                None if data.is_empty() => Vec::new(),
                None => decode_sharing::<tidemark_base::adapter::List<_>>(data)?.0,
            };
            self.gateway.note_term(now, id.term);
            for event in &events {
                if let Event::Found(stream_id, _) = event {
                    self.consensus.identify(LogId(stream_id.0))?;
                }
                self.observe(now, id, event);
            }
            let has_appointment = events.iter().any(|event| matches!(event, Event::Appoint(_)));
            let record = self.replica.apply(&entry, events, &mut batch);
            self.check_format()?;
            if let Some(leader) = &mut self.leader {
                leader.note_applied(&self.replica.state, record);
                // Its parts go by the settings with which it took office.
                if has_appointment {
                    self.consensus.step_down(now);
                    self.resign_if_deposed(now);
                }
            }
            // A batch removes rows only after it has written all of its own.
            if self.follow_context(now) || !batch.dropped.is_empty() {
                break;
            }
        }
        self.save_if_wanted(now, &mut batch);
        if batch.applied > LogIndex(0) {
            if let Some((retention, leader)) = batch.retention.as_mut().zip(self.leader.as_ref()) {
                retention.settled = retention.settled.min(leader.oldest_overlaid());
            }
            self.time.note_log(now, self.replica.state.frontier.clock(tidemark_base::Lane::Early));
            let view = self.replica.seal(&mut batch, self.time);
            let outcomes = self.gateway.take_answers(now, view.position());
            self.storage.has_unreleased |= !outcomes.is_empty();
            self.storage.slowness.note_batch(batch.versions.len() + batch.receipts.len());
            self.storage.stall.allow_for(batch.long_values.iter().map(|long| long.bytes()).sum(), batch.applied);
            outputs.push(Output::Apply(Apply { batch, view: self.admits_clients(now).then_some(view), outcomes }));
        }
        Ok(())
    }

    /// Has every part of the node go by the context of the last entry applied. Returns whether that is a new one.
    fn follow_context(&mut self, now: Moment) -> bool {
        let is_new = !Arc::ptr_eq(&self.context, &self.replica.context);
        if is_new {
            self.context = self.replica.context.clone();
            self.survey.replan(self.context.clone());
            self.detours.replan(self.context.clone());
            self.gateway.replan(self.context.clone());
            self.leader.iter_mut().for_each(|leader| leader.note_step_committed(now, &self.replica));
        }
        is_new
    }

    /// Acts on what a committed event means to this node in particular.
    fn observe(&mut self, now: Moment, id: EntryId, event: &Event) {
        match event {
            Event::Conclude { origin, outcome, is_spreading, haste }
                if origin.incarnation == self.consensus.incarnation() =>
            {
                self.gateway.conclude(now, origin.sequence, outcome, is_spreading.then(|| haste.unwrap_or_default()));
            }
            Event::AnswerPart { origin, offset, part } if origin.incarnation == self.consensus.incarnation() => {
                self.gateway.note_answer_part(origin.sequence, *offset, part);
            }
            Event::SpreadThrough(tick) => self.gateway.note_spread_through(*tick),
            Event::ShownThrough(tick, site) => self.gateway.note_shown_through(*tick, *site),
            Event::Spread(position, absent) => self.gateway.note_spread(*position, absent.as_deref(), false),
            Event::SpreadButForNodes(position, sites) => self.gateway.note_spread(*position, Some(sites), true),
            Event::Schema(SchemaEvent::Adopt(decided)) => self.gateway.note_adopted(now, &decided.change),
            &Event::Admit { member, incarnation } => {
                if let Some(leader) = &mut self.leader {
                    leader.note_admitted(member, incarnation, id);
                }
                if self.leader.is_some() || incarnation == self.consensus.incarnation() {
                    self.consensus.admit(member, incarnation, id);
                }
            }
            _ => {}
        }
    }
}

fn consensus_config(setup: &Setup) -> tidemark_consensus::Config {
    let (placement, tuning) = (&setup.plan.placement, &setup.tuning);
    tidemark_consensus::Config {
        member: setup.node.member,
        names: placement.nodes(setup.node.site).map(|node| placement.node_name(node)).collect(),
        lost_members: setup.lost_members.clone(),
        accepted_loss: setup.accepted_loss,
        heartbeat: tuning.timeouts.heartbeat,
        election: tuning.timeouts.election,
        silence: tuning.timeouts.silence,
        thrift: tuning.clocks.entry_interval,
        message_bytes: tuning.sizes.packet_bytes,
        recent_bytes: tuning.sizes.recent_bytes,
        log_bytes_max: tuning.sizes.log_bytes_max,
    }
}
