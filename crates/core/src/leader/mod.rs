//! What only a site's leader does: it runs the site's transactions one at a time, moves its clock, and deals with the
//! other sites.
//!
//! Nothing here is durable, and nothing leaves the site until the log has committed it. A leader that is deposed is
//! simply dropped; the next one lifts its fences and asks each holder how far the stream got.
//!
//! It has four jobs, each in a room that knows only of those before it: [`time`], [`streams`], [`control`] and [`commit`].
//! All of them work on [`pending`] and ask [`contacts`]. This file, [`receive`], [`choosing`] and [`changing`] join them.

mod changing;
mod choosing;
#[allow(clippy::result_large_err, reason = "to box the outcome in a `Decision` would cost each commit an allocation")]
mod commit;
mod contacts;
mod control;
mod forwarding;
mod host;
mod intending;
mod intents;
mod outages;
mod pending;
mod receive;
mod streams;
mod time;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Lane, Moment, NodeId, Position, SiteId, Stage, Tick};
use tidemark_consensus::Incarnation;
use tidemark_wire::change::Step;
use tidemark_wire::event::{Event, GarbageCollection};
use tidemark_wire::message::{GatewayMessage, Keepsake, Origin, Ping};
use tidemark_wire::schema::{ChangeNumber, Content, SchemaMessage};
use tidemark_wire::stream::{Record, StreamId};

use self::commit::deduplicator::{Deduplicator, Sorted};
use self::commit::environment::Environment;
use self::commit::pacing::Installer;
use self::commit::scheduler::Scheduler;
use self::contacts::Contacts;
pub(crate) use self::contacts::Touch;
use self::control::change::driver::Driver;
pub(crate) use self::control::change::driver::Wish;
use self::control::change::fill::Fills;
use self::control::change::readiness::Readiness;
use self::control::schema::SchemaAgreement;
pub(crate) use self::host::Host;
use self::outages::Outages;
use self::pending::Pending;
use self::streams::canvass::Canvass;
use self::streams::recognition::Recognition;
use self::streams::sender::Sender;
use self::time::chooser::awaiting::Awaiting;
use self::time::chooser::decider::Decider;
use self::time::chooser::reporting::Reporting;
use self::time::clock::Clock;
use self::time::clocks::Clocks;
use crate::background::Done;
use crate::context::Context;
use crate::replica::Replica;
use crate::site::SiteState;
use crate::{BackgroundResult, DiskError, EntryId, LogIndex, Pulse, Status, Term, View};

pub(crate) struct Leader {
    /// That of the last step of a change of placement that it has proposed. See [`changing`].
    context: Arc<Context>,
    term: Term,
    pending: Pending,
    clocks: Clocks,
    contacts: Contacts,
    recognition: Recognition,
    /// Those that have been reported for staging too much here.
    oversized_writers: std::cell::RefCell<std::collections::BTreeSet<SiteId>>,
    /// By writer: the chunk whose roll has been gone through in part, and the next key.
    half_struck: BTreeMap<SiteId, (tidemark_wire::stream::ReseedProgress, bytes::Bytes)>,
    canvass: Canvass,
    has_logged_conduct: bool,
    sender: Sender,
    scheduler: Scheduler,
    schema: SchemaAgreement,
    installer: Installer,
    decider: Decider,
    reporting: Reporting,
    awaiting: Awaiting,
    outages: Outages,
    is_adopting: bool,
    readiness: Readiness,
    driver: Driver,
    fills: Fills,
    unshelve_at: Moment,
    /// By member: the run that this leader has proposed to admit, and the entry once it is committed.
    admissions: BTreeMap<u8, (Incarnation, Option<EntryId>)>,
    deduplicator: Deduplicator,
    beat_at: Moment,
    collected_at: Moment,
    /// Whether the last poll, and the last publishing, left work that goes a step at a time.
    has_steps_left: [bool; 2],
    wake_at: Moment,
}

impl Leader {
    pub fn new(context: Arc<Context>, now: Moment, time: Tick, state: &SiteState, stream_id: StreamId) -> Self {
        let term = state.applied.term;
        let mut pending = Pending::new(context.clone(), state);
        if state.frontier.stream_id.is_none() {
            pending.record(Event::BeginWith(Box::new(context.placement().spec().clone())));
            pending.record(Event::Found(stream_id, None));
        }
        let keeper = crate::site::choose_keeper(context.base_plan.placement.spec(), &context.base_plan.settings);
        // Amid a change, its next step names one.
        if let Some(keeper) =
            keeper.filter(|_| !state.frontier.keeping.has_begun() && context.stage() == Stage::Settled)
        {
            pending.record(Event::NameKeeper(keeper));
        }
        outages::lift_earlier_fences(&context, state, &mut pending);
        leave_earlier_format(&context, &mut pending);
        pending.discard_abandoned_pieces();
        pending.close_all_intents();
        let clocks = Clocks::new(context.clone(), now, time, &pending.frontier);
        // The client of a recent change may still be waiting to hear that it has spread, so the scheduler takes it as news.
        let adopted = state.frontier.changes.adopted;
        let is_recent = time.since(state.frontier.changes.last_position().tick) < context.tuning.upkeep.window;
        let last = state.frontier.changes.in_force_at(Position::MAX);
        let noted = if is_recent { ChangeNumber(last.0.saturating_sub(1)) } else { adopted };
        Self {
            term,
            schema: SchemaAgreement::new(context.clone(), term, now, adopted),
            oversized_writers: Default::default(),
            recognition: Recognition::new(context.clone(), now, &pending.frontier),
            contacts: Contacts::new(context.clone(), term, now, &state.frontier),
            sender: Sender::new(context.clone(), term),
            scheduler: Scheduler::new(context.clone(), term, clocks.tides.next, noted).taking_over(&pending.frontier),
            pending,
            clocks,
            decider: Decider::new(context.clone()),
            reporting: Reporting::default(),
            awaiting: Awaiting::default(),
            outages: Outages::default(),
            half_struck: BTreeMap::new(),
            canvass: Canvass::default(),
            is_adopting: false,
            has_logged_conduct: false,
            readiness: Readiness::new(&context),
            driver: Driver::default(),
            fills: Fills::default(),
            unshelve_at: Moment::MAX,
            context,
            installer: Installer::default(),
            admissions: BTreeMap::new(),
            deduplicator: Deduplicator::default(),
            beat_at: now,
            collected_at: now,
            has_steps_left: [false; 2],
            wake_at: now,
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn wake_at(&self) -> Moment {
        self.wake_at
    }

    /// The time cannot be earlier than this, since no early clock runs further ahead of it than the longest lead
    /// and, in an earlier release, one step.
    pub fn earliest_time(&self) -> Tick {
        self.pending.frontier.clock(Lane::Early) - self.clocks.lead.most() - self.clocks.tides.timetable.step_max()
    }

    /// This node has not been running for the last `away`.
    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.contacts.excuse_silence(now, away);
        self.clocks.excuse_silence(now, away);
    }

    /// As [`Self::excuse_silence`], also for a time that needs no excuse.
    pub fn note_stall(&mut self, now: Moment, away: Duration) {
        self.contacts.note_stall(now, away);
    }

    /// No member is admitted, and so none that has restarted serves, until the other sites have been asked.
    pub fn canvass_holders(&mut self, now: Moment) {
        self.canvass = Canvass::new(&self.context, now, &self.pending.frontier);
    }

    /// `None` if the site may take writes. See [`Canvass::awaited`].
    pub fn awaited_for_clearance(&self, view: &View) -> Option<Vec<SiteId>> {
        let is_in_doubt = self.recognition.is_waiting() || self.sender.is_in_doubt();
        self.canvass.awaited(view).or(is_in_doubt.then(Vec::new))
    }

    /// Proposes to admit a member's run, or returns the entry that already has, if that comes `after` the given one.
    pub fn admit(&mut self, member: u8, incarnation: Incarnation, after: EntryId) -> Option<EntryId> {
        if !self.canvass.is_over() || self.sender.is_in_doubt() {
            return None;
        }
        if let Some(&(known, entry)) = self.admissions.get(&member)
            && known == incarnation
            && entry.is_none_or(|entry| entry > after)
        {
            return entry;
        }
        self.admissions.insert(member, (incarnation, None));
        self.pending.record(Event::Admit { member, incarnation });
        None
    }

    pub fn is_held_by_long_run(&self) -> bool {
        self.scheduler.is_held_by_long_run()
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    /// Puts an event in the log that concerns neither rows nor the clock.
    pub fn propose(&mut self, event: Event) {
        self.pending.record(event);
    }

    pub fn note_admitted(&mut self, member: u8, incarnation: Incarnation, entry: EntryId) {
        if let Some(admission) = self.admissions.get_mut(&member).filter(|(known, _)| *known == incarnation) {
            admission.1 = Some(entry);
        }
    }

    /// Returns the reply, if these repeat requests that have been given back, or the gateway has some in the queue of long transactions.
    pub fn handle_gateway_message(
        &mut self,
        host: &mut Host,
        member: u8,
        incarnation: Incarnation,
        message: GatewayMessage,
    ) -> Option<GatewayMessage> {
        let origin = |sequence| Origin { member, incarnation, sequence };
        let (oldest_open, requests) = match message {
            GatewayMessage::Run { rows: Some(rows), .. } => {
                self.with_scheduler(host, |scheduler, env| scheduler.note_row_request(env, rows));
                return None;
            }
            GatewayMessage::Run { term, oldest_open, requests, .. } if term == self.term => (oldest_open, requests),
            GatewayMessage::Cancel { sequence } => {
                self.with_scheduler(host, |scheduler, env| scheduler.cancel(env, origin(sequence)));
                return None;
            }
            _ => return None,
        };
        let only_asks = requests.is_empty();
        let Sorted { new, returned, has_repeats } = self.deduplicator.sort(member, incarnation, oldest_open, requests);
        for request in new {
            self.with_scheduler(host, |scheduler, env| scheduler.submit(env, origin(request.sequence), request));
        }
        let mut queued = Vec::new();
        if has_repeats || only_asks {
            queued.extend(self.scheduler.queued().filter(|&it| it == origin(it.sequence)).map(|it| it.sequence));
        }
        let has_news = !returned.is_empty() || !queued.is_empty();
        has_news.then_some(GatewayMessage::Returned { sequences: returned, queued: Some(queued) })
    }

    /// Gives up every request that has not run, and says whose they are.
    pub fn return_requests(&mut self) -> Vec<(u8, Incarnation, Vec<u64>)> {
        let mut by_gateway: BTreeMap<_, Vec<u64>> = BTreeMap::new();
        for origin in self.scheduler.clear(&mut self.pending) {
            self.deduplicator.note_returned(origin);
            by_gateway.entry((origin.member, origin.incarnation)).or_default().push(origin.sequence);
        }
        by_gateway.into_iter().map(|((member, incarnation), sequences)| (member, incarnation, sequences)).collect()
    }

    pub fn handle_ping(&mut self, host: &mut Host, from: NodeId, ping: &Ping) -> Result<(), DiskError> {
        let is_genuine =
            self.pending.frontier.inbox(from.site).stream_id.is_none_or(|stream_id| stream_id == ping.stream_id);
        self.recognition.hear(host.now, from.site, ping, &host.replica.state)?;
        if !is_genuine {
            // Our pings tell it what is wrong, though they echo none of its own.
            self.contacts.keep_pinging(host.now, from.site);
            self.recognition.note_impostor(from.site);
            return Ok(());
        }
        if self.clocks.tides.timetable.hear(self.clocks.early_time(host.time).at(host.now), &ping.timetable) {
            self.contacts.ping_all_soon(host.now);
        }
        ping.lanes.iter().for_each(|choice| self.adopt(host, choice));
        self.scheduler.note_ping(from.site);
        self.schema.note_adopted_at(from.site, ping.schema);
        // Whichever leader it answers: old disks have old terms, and their leader's pings are never echoed.
        let state = &host.replica.state;
        if let Some(reply) = ping.reply.as_ref().filter(|it| it.progress.stream_id.is_some())
            && reply.progress.stream_id == state.frontier.stream_id
        {
            self.sender.check_progress(from.site, &reply.progress, &state.outbox);
        }
        let Some(progress) = self.contacts.hear(host.now, host.time, from, ping) else { return Ok(()) };
        self.log_time_lead(from.site);
        self.hear_placement(host, from.site, &ping.placement);
        self.canvass.hear_known(host.now, from.site, ping, &host.replica.view);
        // An emptied site says why it waits. The progress of its lost stream would only make it stop.
        if !self.recognition.is_waiting() && !may_forget_us(&host.replica.context, ping) {
            self.sender.note_progress(host, from.site, progress, &mut self.pending);
        }
        Ok(())
    }

    /// Every node that reads `writer`'s rows needs to know it.
    fn log_time_lead(&mut self, writer: SiteId) {
        let inbox = self.pending.frontier.inbox(writer);
        let lead = self.contacts.new_time_lead(writer, inbox.time_lead.unwrap_or_default());
        if let Some(lead) = lead.filter(|_| inbox.stream_id.is_some()) {
            self.pending.record(Event::TimeLead(writer, lead));
        }
    }

    /// Takes in a ping from a `site` that only this node's cluster file has. No site gets past the announcement of its joining until
    /// all have logged that, so if it has, this site's log has gone back.
    pub fn handle_ping_of_added_site(&mut self, site: SiteId, ping: &Ping) {
        let own = self.context.step().map(|it| it.change);
        let has_joined = ping.placement.step.is_some_and(|it| Some(it.change) > own && it.stage > Stage::Announce);
        if has_joined && ping.acquaintance.stream_id.is_some_and(|it| Some(it) == self.pending.frontier.stream_id) {
            self.sender.note_doubt(site);
        }
        self.canvass.hear_added(site);
    }

    /// Takes in the call of a `site` that neither the log nor this node's cluster file has.
    pub fn handle_stranger(&mut self, host: &Host, site: SiteId, keepsake: Keepsake) {
        let state = &host.replica.state;
        if state.frontier.stream_id == Some(keepsake.stream_id) {
            self.sender.check_keepsake(site, keepsake, &state.outbox);
        }
    }

    /// A site that may have lost its data may have lost its votes too, so it casts none. A new site learns from the log that it joins.
    pub fn handle_schema_message(&mut self, host: &Host, from: NodeId, message: SchemaMessage) {
        let is_known = self.context.placement().has_site(from.site);
        let may_hear = !self.recognition.is_waiting() || matches!(message.content, Content::Decided(_));
        if is_known && may_hear && !host.is_disk_full && !self.has_full_entry() {
            self.schema.handle(host.now, from, message, &mut self.pending);
        }
    }

    pub fn handle_background(&mut self, host: &mut Host, result: BackgroundResult) -> Result<(), DiskError> {
        if result.term != self.term {
            return Ok(());
        }
        match result.done? {
            Done::Long(result) => self.with_scheduler(host, |scheduler, env| scheduler.finish_long_run(env, *result)),
            Done::Prefetched(runs) => {
                self.scheduler.note_prefetched(runs);
                Ok(())
            }
            Done::Catalog(uses) => {
                self.awaiting.note_catalog(&self.context, uses);
                Ok(())
            }
            Done::Probed(_) => unreachable!("the node gives these to its gateway"),
        }
    }

    /// Runs what can run, and returns the next entry if one is due.
    pub fn poll(&mut self, host: &mut Host) -> Result<Option<Vec<Event>>, DiskError> {
        let now = host.now;
        self.pending.note_stored(host.replica.stored);
        self.pending.cadence.is_loaded =
            host.is_thread_busy || host.entry_interval > self.context.tuning.clocks.entry_interval;
        self.pending.cadence.cycle = host.cycle;
        if !host.can_propose {
            self.wake_at = Moment::MAX;
            return Ok(None);
        }
        if !self.is_adopting(host) {
            self.pending.complete_changes_of_lost_site();
            self.adopt_if_due(host)?;
        }
        if self.is_adopting {
            // The store's reports do not wake the node.
            let entry = self.pending.seal(now, host.entry_interval);
            self.wake_at =
                self.pending.seal_at(host.entry_interval).min(now + self.context.tuning.clocks.entry_interval / 4);
            return Ok(entry);
        }
        self.agree_on_schema(host);
        if let Some(cover) = self.awaiting.review(host, self.term, &self.pending.frontier.choice) {
            self.contacts.propose_cover(cover);
        }
        self.contacts.review_cover(now, &host.replica.view.frontier, &mut self.pending);
        self.review_outages(host);
        self.with_scheduler(host, Scheduler::begin_poll);
        if self.recognition.is_waiting() {
            let until = now + 2 * self.context.tuning.timeouts.heartbeat;
            self.recognition.awaited().for_each(|site| self.contacts.need_until(now, site, until));
            // Upstream sites are not late for a clock that has not started.
            self.clocks.early = Clock::new(self.context.clone(), now, &self.pending.frontier);
        } else {
            // New transactions should run at the present, so the late clock moves first. It may then have stops to make.
            self.with_scheduler(host, Scheduler::advance_late);
            self.run_and_advance(host)?;
            while self.with_scheduler(host, Scheduler::advance_late) {
                self.with_scheduler(host, Scheduler::run)?;
            }
        }
        self.agree_on_schema(host);
        let replica = host.replica;
        let is_staging = self.with_scheduler(host, |scheduler, env| scheduler.stage(env, replica));
        let is_installing = self.installer.poll(replica, &mut self.pending, &self.context.tuning);
        self.review_lanes(host);
        self.collect_garbage(now, &host.replica.state, host.is_disk_full);
        self.name_first_format();

        let entry = self.pending.seal(now, host.entry_interval);
        let has_work = self.scheduler.has_work() && !host.is_congested && !self.recognition.is_waiting();
        let work_at = if has_work { now } else { self.scheduler.wake_at() };
        let early_at = self.clocks.early_wake_at(now, host.time);
        let late_at =
            self.clocks.late.as_ref().map(|late| late.wake_at(now, host.time, self.scheduler.first_late_tick()));
        let clock_at = late_at.map_or(early_at, |late_at| late_at.min(early_at));
        self.wake_at = work_at.min(self.pending.seal_at(host.entry_interval)).min(clock_at).min(self.unshelve_at);
        self.has_steps_left[0] = is_staging || is_installing;
        if is_staging || is_installing {
            // The next step waits for the store, whose reports do not wake the node.
            self.wake_at = self.wake_at.min(now + self.context.tuning.clocks.entry_interval);
        }
        Ok(entry)
    }

    /// How long its oldest entry has waited for a majority.
    pub fn uncommitted_for(&self, now: Moment) -> Duration {
        self.pending.uncommitted_for(now)
    }

    pub fn has_full_entry(&self) -> bool {
        #[cfg(debug_assertions)]
        if crate::Mistake::FillEntryUntilPoll.is_planted() {
            return false;
        }
        self.pending.is_full(&self.context.tuning)
    }

    pub fn note_proposed(&mut self, now: Moment, index: LogIndex, events: Vec<Event>) {
        self.pending.note_proposed(now, index, events);
    }

    /// The events of an entry that this leader proposed, to save decoding them.
    pub fn take_proposed(&mut self, entry: EntryId) -> Option<Vec<Event>> {
        let events = self.pending.take_proposed(entry.index)?;
        assert_eq!(entry.term, self.term, "a leader takes no other leader's entry for its own");
        Some(events)
    }

    /// The store must keep every deletion from this position on. A group's version that came late may still be in the
    /// overlay, and would come back to life if the newer deletion that hides it were collected.
    pub fn oldest_overlaid(&self) -> Position {
        self.pending.overlay.oldest().min(self.scheduler.oldest_overlaid())
    }

    /// The node has applied an entry, which has led to `state` and added `record` to the stream.
    pub fn note_applied(&mut self, state: &SiteState, record: Option<Record>) {
        self.pending.note_applied(state.applied.index, &state.frontier);
        if let Some(record) = record {
            self.sender.note_record(state.applied.index, record);
        }
    }

    /// Tells other sites what is committed.
    pub fn publish(&mut self, host: &mut Host) -> Result<(), DiskError> {
        if host.can_propose {
            // A commit may have made the next entry due.
            self.wake_at = self.wake_at.min(self.pending.seal_at(host.entry_interval));
        }
        let is_beat = host.now >= self.beat_at;
        self.sender.note_marks(host.replica.state.frontier.own.marks, &self.clocks, is_beat);
        if is_beat {
            self.beat_at = host.now + self.context.tuning.timeouts.heartbeat;
            self.canvass.poll(host, &self.context, &mut self.contacts);
            self.contacts.need_those_with_business(host.now, &host.replica.state);
        }
        if is_beat || self.driver.has_news {
            self.drive(host);
        }
        if self.schema.publish(host, &self.contacts, &self.pending)? && host.can_propose && !self.is_adopting {
            self.wake_at = host.now;
        }
        for holder in self.sender.begin_reseeds(host, self.pending.next_index()) {
            self.with_scheduler(host, |scheduler, env| scheduler.give_up_on(env, holder));
        }
        self.sender.settle_doubt(host.replica.state.applied.index, self.pending.next_index())?;
        let has_more = self.sender.send(host, &mut self.contacts, is_beat)?;
        self.has_steps_left[1] = has_more;
        // Under load that is more recent than what the members' heartbeats show.
        host.majority_at = host.majority_at.max(self.pending.backed_at);
        let (now, replica) = (host.now, host.replica);
        let report = |contacts: &Contacts, site| self.readiness.report(now, site, replica, &self.sender, contacts);
        self.contacts.is_strained = self.scheduler.strain.is_crowded_by_copies(now);
        self.contacts.ping(host, &self.pending.frontier, self.clocks.tides.timetable.news(), report, is_beat);
        self.wake_at = self.wake_at.min(self.contacts.next_question_at(now)).min(self.contacts.next_call_at());
        self.wake_at = self.wake_at.min(self.contacts.next_far_ping_at(now));
        self.wake_at =
            self.wake_at.min(self.fills.poll(host, &self.contacts, &self.sender, self.scheduler.has_work())?);
        self.wake_at = self.wake_at.min(if has_more {
            host.now + self.context.tuning.clocks.entry_interval
        } else {
            self.beat_at
        });
        Ok(())
    }

    /// The sites that do not answer this leader, or take far longer to than the plan says.
    pub fn troubled_sites(&self, now: Moment) -> impl Iterator<Item = SiteId> {
        self.contacts.troubled(now)
    }

    /// The holders whose lines carry as much of this site's stream as they can.
    pub fn filled_lines(&self, now: Moment) -> impl Iterator<Item = SiteId> {
        self.sender.filled_lines(now)
    }

    pub fn delay_from_overload(&self, now: Moment) -> Duration {
        self.scheduler.delay_from_overload(now)
    }

    pub fn touches(&self, now: Moment) -> Vec<Touch> {
        self.contacts.touches(now)
    }

    /// The same, but where this site's stream fills the line, echoes are late for that reason. A detour would only fill it twice.
    pub fn touches_for_detours(&self, now: Moment) -> Vec<Touch> {
        let (mut touches, filled) = (self.touches(now), Vec::from_iter(self.filled_lines(now)));
        touches.iter_mut().filter(|it| filled.contains(&it.site)).for_each(|it| it.answered_at = it.heard_at);
        touches.iter_mut().for_each(|it| it.is_done_without = self.does_without(now, it));
        touches.iter_mut().for_each(|it| it.lull += self.contacts.stalls_with(now, it.site));
        touches
    }

    pub fn round_trip(&self, site: SiteId) -> Option<Duration> {
        self.contacts.round_trip(site)
    }

    /// See [`Contacts::slack`].
    pub fn slack(&self, site: SiteId) -> Duration {
        self.contacts.slack(site)
    }

    /// The way to `site` is a detour. With slower pings, that could seem to have failed.
    pub fn note_detour(&mut self, now: Moment, site: SiteId) {
        self.contacts.hurry(now, site);
    }

    /// Messages go to `site` by another way from now on, and those that were under way are probably lost.
    pub fn note_new_way(&mut self, now: Moment, site: SiteId, replica: &Replica) {
        self.contacts.ping_soon(site);
        self.sender.send_again(now, site, &replica.state.outbox);
    }

    /// Fills in what only the leader knows, and returns when each site that it needs last answered.
    pub fn take_pulse(&self, now: Moment, pulse: &mut Pulse) -> impl Iterator<Item = (SiteId, Moment)> + use<'_> {
        (pulse.commit_wait, pulse.transactions) = (self.pending.uncommitted_for(now), self.scheduler.open_count());
        self.contacts.answers(now)
    }

    pub fn waits(&self) -> Vec<crate::LedWait> {
        self.scheduler.waits(&self.clocks)
    }

    pub fn advice(&self) -> Option<String> {
        self.recognition.advice()
    }

    pub fn describe(&self, now: Moment, time: Tick, replica: &Replica, status: &mut Status) {
        status.leading.streams = self.sender.describe(now, &self.contacts, &replica.state);
        status.leading.clock_offsets = self.contacts.clock_offsets(now);
        let left_behind =
            [Lane::Early, Lane::Late].into_iter().flat_map(|lane| self.clocks.following(lane).left_behind());
        status.leading.left_behind =
            left_behind.collect::<BTreeSet<_>>().into_iter().map(|site| self.context.name(site).to_owned()).collect();
        self.scheduler.describe(now, status);
        status.placement.sites_heard =
            self.contacts.heard(now).map(|site| self.context.name(site).to_owned()).collect();
        self.describe_change(now, replica, &mut status.placement);
        self.clocks.tides.describe(time + self.clocks.lead.current(), &mut status.leading.tides);
        let (frontier, lanes) = (&self.pending.frontier, &mut status.leading.lanes);
        (lanes.has_late_lane, lanes.lead_ms) =
            (frontier.has_late_lane(), self.clocks.lead.current().as_millis() as u64);
        let mut late = BTreeMap::new();
        for (fragment, terms) in frontier.own.late.iter() {
            *late.entry(fragment.table).or_default() |= terms.summary.is_some();
        }
        let names = self.contacts.unawaited_tables().filter_map(|table| self.context.placement().layout_name(table));
        lanes.unawaited_tables = names.map(str::to_owned).collect();
        lanes.late_tables = replica.view.late_tables(now, &late);
    }

    fn name_first_format(&mut self) {
        let frontier = &self.pending.frontier;
        if let Some((format, stream_id)) = self.recognition.take_first_format(frontier).zip(frontier.stream_id) {
            self.pending.record(Event::Found(stream_id, Some(format)));
            key_stream(&self.context, &mut self.pending, true);
        }
    }

    /// Once in its tenure.
    pub fn log_conduct(&mut self) {
        if !std::mem::replace(&mut self.has_logged_conduct, true) {
            self.pending.record(Event::Conduct(Box::new(tidemark_wire::conduct::Conduct::of(&self.context.plan))));
        }
    }

    fn agree_on_schema(&mut self, host: &mut Host) {
        let mut demand = self.scheduler.schema_demand();
        demand.majority |= self.driver.wants_ballot && !self.pending.frontier.changes.course.has_ended;
        let wishes = (demand, self.driver.motion(&self.pending.frontier.changes.course));
        self.schema.poll(host, wishes, &self.sender, &mut self.contacts, &mut self.pending);
    }

    /// Moves the early clock as far as it may go, stopping at each tide, and runs what can run at each stop.
    fn run_and_advance(&mut self, host: &mut Host) -> Result<(), DiskError> {
        if self.clocks.alternating.is_some() {
            self.with_scheduler(host, Scheduler::run)?;
            while self.with_scheduler(host, Scheduler::advance_alternating) {
                self.with_scheduler(host, Scheduler::run)?;
            }
            return Ok(());
        }
        let (now, time) = (host.now, self.clocks.early_time(host.time));
        let Clocks { early, tides, .. } = &mut self.clocks;
        let mut target = early.target(now, time, &tides.timetable, &self.pending.frontier, &self.contacts);
        loop {
            self.with_scheduler(host, Scheduler::run)?;
            if self.scheduler.take_starvation_warning() {
                self.clocks.tides.note_starvation(now);
            }
            let (clock, tide) = (self.pending.frontier.clock(Lane::Early), self.clocks.tides.next);
            let wants_head_start = target.max(clock) < tide
                && self.clocks.early.is_nearly_due(time.at(now), target, tide)
                && self.scheduler.has_large_batch_at(tide);
            let goal = if wants_head_start { tide } else { target };
            let is_ahead_of_marks = self.clocks.tides.has_head_start && target < tide;
            if is_ahead_of_marks || !self.scheduler.lets_clock_move(now, &self.pending.frontier, goal, tide) {
                return Ok(());
            }
            self.clocks.tides.has_head_start |= wants_head_start;
            if clock == tide {
                let Some(resumed) = self.turn_tide(now, time.at(now), target) else { return Ok(()) };
                target = resumed;
            }
            let step = if wants_head_start { tide } else { target.min(self.clocks.tides.next) };
            if step <= clock {
                return Ok(());
            }
            let event = self.clocks.advance_early(now, step, &self.pending.frontier);
            self.pending.record(event);
            self.scheduler.note_clock(step);
            // The sites below are waiting for the mark, and at a tide, those above for the postponements.
            if step < self.clocks.tides.next {
                self.pending.hurry();
            }
        }
    }

    /// Lets the early clock leave the tide that it is at, and returns its new target, unless it should be held there.
    fn turn_tide(&mut self, now: Moment, time: Tick, target: Tick) -> Option<Tick> {
        let Clocks { early, tides, .. } = &mut self.clocks;
        let is_starving = tides.is_starving(now);
        if self.scheduler.holds_tide(|site| is_starving && !self.contacts.is_too_slow(site)) && tides.may_hold(now) {
            return None;
        }
        let skipped = tides.skip_after_hold(now, time, &self.pending.frontier);
        let target = skipped.and_then(|tick| early.resume_from(time, tick)).unwrap_or(target);
        // Whoever has waited for more than a period is rare, and can afford to read again.
        let long_ago = self.pending.frontier.present().tick - tides.next.since(tides.last);
        self.pending.changed.forget_through(Position::start_of(long_ago, self.context.rank()));
        tides.turn(now, time, target);
        self.scheduler.turn_tide(now, tides.next, &self.contacts, &mut self.pending);
        self.pending.hurry();
        Some(target)
    }

    fn collect_garbage(&mut self, now: Moment, state: &SiteState, is_disk_full: bool) {
        let (tuning, elapsed) = (&self.context.tuning, now.since(self.collected_at));
        if elapsed >= tuning.upkeep.window / 5 {
            self.collected_at = now;
            // A new site draws its key as it begins.
            if !state.outbox.has_key() && !state.frontier.is_new() {
                key_stream(&self.context, &mut self.pending, false);
            }
            #[cfg(feature = "next-format")]
            if self.format() >= tidemark_base::Format::REHEARSAL {
                self.pending.record(Event::Rehearse);
            }
            let (feed_age_max, feed_bytes_max, slot_bytes_max) = tuning.upkeep.feed_limits(&self.context.plan.settings);
            self.pending.record(Event::CollectGarbage(GarbageCollection {
                elapsed,
                confirmed: self.sender.confirmations(),
                window: tuning.upkeep.window,
                stream_bytes_max: tuning.sizes.stream_bytes_max,
                feed_age_max,
                feed_bytes_max,
                slot_bytes_max: (state.feed.has_had_slots() && !is_disk_full).then_some(slot_bytes_max),
                request_age_max: tuning.upkeep.request_age_max,
            }));
        }
    }

    fn with_scheduler<T>(&mut self, host: &mut Host, act: impl FnOnce(&mut Scheduler, &mut Environment) -> T) -> T {
        let mut env = Environment {
            now: host.now,
            time: host.time.at(host.now),
            view: &host.replica.view,
            members_sight: host.members_sight,
            is_congested: host.is_congested,
            is_thread_busy: host.is_thread_busy,
            is_disk_full: host.is_disk_full,
            pending: &mut self.pending,
            contacts: &mut self.contacts,
            clocks: &mut self.clocks,
            sender: &self.sender,
            proposer: &self.schema.proposer,
            outputs: host.outputs,
        };
        act(&mut self.scheduler, &mut env)
    }
}

/// Whether this site is joining, and the sender of `ping` knows it only from an earlier change, which may yet be undone there.
fn may_forget_us(context: &Context, ping: &Ping) -> bool {
    let change = |step: Option<Step>| step.map(|step| step.change);
    context.placement().is_joining(context.site) && change(ping.placement.step) < change(context.step())
}

/// The migration of a site that an earlier release has left in a format that this program does not work in. It is in one entry of the log,
/// so all members replay what comes before it in the old format, and a kill leaves it done or undone.
///
/// It also says that the site has no fence anywhere. That is so: a site in such a format has just lifted them all.
fn leave_earlier_format(context: &Context, pending: &mut Pending) {
    let (frontier, oldest) = (&pending.frontier, tidemark_base::Formats::KNOWN.oldest);
    let has_yet_to_choose = frontier.is_blank() && context.placement().spec().number == 0;
    let is_due = frontier.changes.course.format < oldest && !has_yet_to_choose;
    if let Some(stream_id) = frontier.stream_id.filter(|_| is_due) {
        // One format at a time, which tells a migration from a founding. A site that joins has nothing to migrate.
        let next = (frontier.changes.course.format.0 + 1).max(tidemark_base::Format::ELEVEN.0);
        for format in if frontier.is_blank() { oldest.0 } else { next }..=oldest.0 {
            pending.record(Event::Found(stream_id, Some(tidemark_base::Format(format))));
        }
    }
}

/// Without certificates a key would keep nobody out, since anyone can pass for a member.
fn key_stream(context: &Context, pending: &mut Pending, is_from_start: bool) {
    if let Some((_, notary)) = &context.notary {
        pending.record(Event::KeyStream { key: tidemark_wire::stream::StreamKey(notary.draw_key()), is_from_start });
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{Placement, PlacementSpec};

    use super::*;
    use crate::MemoryStore;
    use crate::context::testing::context_at;

    fn leader() -> Leader {
        let placement = Placement::new(PlacementSpec { sites: [("A".into(), 3)].into(), ..PlacementSpec::default() });
        let context = context_at("A", placement);
        let state = SiteState::load(&MemoryStore::default(), context.placement(), context.site).unwrap();
        Leader::new(context, Moment(1), Tick(1), &state, StreamId::new(Tick(1), 1))
    }

    /// Consensus passes on no admission from before the seat last changed, so the member would ask for ever.
    #[test]
    fn an_admission_from_before_the_seat_changed_hands_is_proposed_again_once() {
        let (mut leader, run) = (leader(), Incarnation(7));
        let entry = |index| EntryId { term: Term(1), index: LogIndex(index) };
        // The entry that admits the member, and how many were proposed.
        let ask = |leader: &mut Leader, after| {
            let known = leader.admit(1, run, entry(after));
            leader.pending.hurry();
            let events = leader.pending.seal(Moment(1), Duration::ZERO).unwrap_or_default();
            (known, events.iter().filter(|event| matches!(event, Event::Admit { .. })).count())
        };
        assert_eq!(ask(&mut leader, 4), (None, 1));
        leader.note_admitted(1, run, entry(5));
        assert_eq!(ask(&mut leader, 4), (Some(entry(5)), 0));

        assert_eq!(ask(&mut leader, 5), (None, 1));
        assert_eq!(ask(&mut leader, 5), (None, 0));
        leader.note_admitted(1, run, entry(6));
        assert_eq!(ask(&mut leader, 5), (Some(entry(6)), 0));
    }
}
