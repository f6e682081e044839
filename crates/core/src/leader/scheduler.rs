//! Runs a site's transactions one at a time, each to its end, and commits a run if both rules allow it.
//!
//! A run that met an incomplete copy, or lacks a fence, has no effect. Its transaction waits, and runs again when what it
//! was waiting for has happened, or is refused when that cannot happen in time.
//!
//! The scheduler only joins its parts, each of which owns its state and knows nothing of the scheduler.

mod replan;
mod staging;

use std::sync::Arc;

use tidemark_base::{Lane, Moment, Position, SiteId, Span, Stop, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::message::{Forwarded, Origin};
use tidemark_wire::piece::Manifest;
use tidemark_wire::schema::ChangeNumber;
use tidemark_wire::stream::{Notice, Update};

use super::admission::Admission;
use super::chooser::sampler::Sampler;
use super::contacts::Contacts;
use super::early_lane::EarlyLane;
use super::environment::{Decision, Environment};
use super::execution::Execution;
use super::last_run::LastRun;
use super::late::lane::LateLane;
use super::leases::{Claims, Leases};
use super::long::Next;
use super::needs::Needs;
use super::pacing::Stager;
use super::pending::Pending;
use super::prefetch::Prefetch;
use super::refusals::Outlook;
use super::row_queues::RowQueues;
use super::schema::demand::Demand;
use super::schema::queue::SchemaQueue;
use super::spreading::Spreading;
use super::tally::Tally;
use super::transaction::{State, Transaction};
use super::transactions::{Order, Taken, Transactions};
use super::waiting::{Blocker, TransactionId};
use crate::background::LongResult;
use crate::context::Context;
use crate::rules::Covered;
use crate::run::Ran;
use crate::site::{Frontier, Limit};
use crate::{DiskError, Finished, LockerId, Outcome, Output, Queueing, Refusal, RowRequest, Status, Term, Tuning};

pub(super) struct Scheduler {
    context: Arc<Context>,
    admission: Admission,
    transactions: Transactions,
    prefetch: Prefetch,
    execution: Execution,
    stager: Stager,
    early: EarlyLane,
    late: LateLane,
    row_queues: RowQueues,
    leases: Leases,
    pub sampler: Sampler,
    tally: Tally,
    spreading: Spreading,
    schema_queue: SchemaQueue,
    sweep_at: Moment,
}

impl Scheduler {
    pub fn new(context: Arc<Context>, term: Term, tide: Tick, schema: ChangeNumber) -> Self {
        Self {
            admission: Admission::new(&context.tuning),
            transactions: Transactions::default(),
            prefetch: Prefetch::new(term),
            execution: Execution::new(context.clone(), term),
            stager: Stager::new(context.clone(), term),
            early: EarlyLane::new(context.clone(), tide),
            late: LateLane::new(context.clone()),
            sampler: Sampler::new(context.clone()),
            tally: Tally::default(),
            spreading: Spreading::new(context.clone()),
            schema_queue: SchemaQueue::new(context.clone(), schema),
            row_queues: RowQueues::new(context.clone()),
            leases: Leases::new(context.clone()),
            sweep_at: Moment(0),
            context,
        }
    }

    pub fn describe(&self, now: Moment, status: &mut Status) {
        (status.transactions_waiting, status.transactions_shed) = (self.transactions.len(), self.admission.shed);
        self.early.fences.describe(status);
        status.fences_asked += self.late.fences.len();
        status.lanes = self.tally.describe(now);
    }

    pub fn open_count(&self) -> usize {
        self.transactions.len()
    }

    pub fn has_work(&self) -> bool {
        !self.execution.long.has_site() && self.transactions.has_runnable(TransactionId::MAX)
    }

    pub fn wake_at(&self) -> Moment {
        self.leases.wake_at().min(if self.transactions.is_empty() { Moment::MAX } else { self.sweep_at })
    }

    pub fn oldest_overlaid(&self) -> Position {
        self.execution.long.oldest_overlaid()
    }

    pub fn schema_demand(&self) -> Demand {
        self.schema_queue.demand()
    }

    /// The requests that wait in the queue of long transactions.
    pub fn queued(&self) -> impl Iterator<Item = Origin> {
        self.execution.long.queued().filter_map(|id| Some(self.transactions.get(id)?.origin))
    }

    pub fn submit(&mut self, env: &mut Environment, origin: Origin, forwarded: Forwarded) {
        let (open, request) = (self.transactions.len(), &forwarded.request);
        let refusal = if env.is_disk_full {
            Some(Refusal::DiskFull)
        } else {
            let is_shed = !self.admission.admits(env.now, open, self.transactions.queued_count() + self.prefetch.len());
            env.outlook().lost_among(&request.peers, env.now).or(is_shed.then_some(Refusal::Overloaded))
        };
        if let Some(outcome) = refusal.map(Outcome::Refused) {
            return env.pending.record(Event::Conclude { origin, outcome, is_spreading: false });
        }
        env.clocks.late.iter_mut().for_each(|late| late.note_activity(env.now));
        let is_prefetched = env.view.store.is_waiting_for_disk()
            || env.is_thread_busy
            || self.admission.is_busy(open)
            || self.context.tuning.always_prefetches;
        let mut transaction = Transaction::new(env.now, origin, forwarded, is_prefetched);
        self.row_queues.receive(env.now, &mut transaction);
        match transaction.queueing {
            // A locker that goes back to a queue must hold no fence while it waits there.
            Some(Queueing::Join(locker, _)) => self.end_lease(locker, env.pending),
            Some(Queueing::Leave(locker)) => self.leases.hand_over(env.now, locker, &mut transaction),
            None => {}
        }
        let program = is_prefetched.then(|| transaction.program.clone());
        let id = self.transactions.add(transaction);
        program.into_iter().for_each(|program| self.prefetch.push(id, program));
    }

    /// If a node has given rows to a block without asking, others must queue behind it, and writers give way for a moment.
    pub fn note_row_request(&mut self, env: &mut Environment, RowRequest { locker, keys, is_granted }: RowRequest) {
        if is_granted && let Some(rows) = self.row_queues.adopt(env.now, locker, keys, &mut self.transactions.waiting) {
            self.leases.protect(env.now, &env.pending.frontier, locker, rows);
        }
    }

    pub fn cancel(&mut self, env: &mut Environment, origin: Origin) {
        self.refuse_where(env, |_, _, transaction| (transaction.origin == origin).then_some(Refusal::TimedOut));
    }

    /// Refuses every transaction that needs `peer`, ends the leases that do, and so gives up every fence there.
    pub fn give_up_on(&mut self, env: &mut Environment, peer: SiteId) {
        let (early, late) = (&self.early.fences, &self.late.fences);
        let is_at_peer = |(claim, late_claim): &Claims| {
            early.is_at(claim, peer) || early.is_sharing_at(claim, peer) || late.is_at(late_claim, peer)
        };
        self.leases.with_fences(is_at_peer).into_iter().for_each(|locker| self.end_lease(locker, env.pending));
        self.early.fences.lift_standing_at(peer, env.pending, &mut self.transactions.waiting);
        self.refuse_where(env, |this, _, it| {
            let has_fence = this.early.fences.is_at(&it.claim, peer) || this.late.fences.is_at(&it.late_claim, peer);
            (has_fence || it.peers.contains(&peer)).then_some(Refusal::Unreachable(peer))
        });
    }

    /// Drops every transaction, and returns whose they were.
    pub fn clear(&mut self, pending: &mut Pending) -> Vec<Origin> {
        self.end_leases(Moment::MAX, pending);
        let all = self.transactions.abandon();
        let forget = |id| {
            let taken = self.transactions.take(id).expect("it was just listed");
            self.forget(pending, taken).origin
        };
        all.into_iter().map(forget).collect()
    }

    pub fn note_prefetched(&mut self, ids: Vec<u64>) {
        self.prefetch.note_finished();
        ids.into_iter().for_each(|id| self.transactions.note_prefetched(TransactionId(id)));
    }

    pub fn note_clock(&mut self, tick: Tick) {
        self.transactions.waiting.wake_clock(tick);
    }

    pub fn note_mark(&mut self, writer: SiteId) {
        self.transactions.waiting.wake(Blocker::Mark(writer));
    }

    pub fn note_ping(&mut self) {
        self.transactions.waiting.wake(Blocker::Ping);
    }

    pub fn note_lift_all(&mut self, writer: SiteId) {
        self.transactions.waiting.wake_lifts(writer);
    }

    pub fn note_notice(&mut self, pending: &mut Pending, from: SiteId, notice: &Notice) {
        let waiting = &mut self.transactions.waiting;
        match *notice {
            Notice::Ask { .. } | Notice::Announce { .. } | Notice::MoveToEarly(_) | Notice::FeedEnds(_) => {}
            // Those that wait for prepared rows are woken by anything from their writer.
            Notice::Prepare(_) | Notice::Resolve => {}
            // Early transactions that read the fragment must now leave their lane.
            Notice::MoveToLate { .. } => waiting.wake_lifts(from),
            Notice::Grant { fence, start } => {
                self.early.fences.note_grant(from, fence, start, pending, waiting);
                self.late.fences.note_grant(from, fence, start, pending, waiting);
                if pending.frontier.has_late_lane() {
                    waiting.wake(Blocker::Grants(fence));
                }
            }
            Notice::Lift(fence) | Notice::Postpone { fence, .. } => {
                waiting.wake(Blocker::Lift(from, fence));
                waiting.wake(Blocker::LateLift(from));
            }
            Notice::LiftAll => waiting.wake_lifts(from),
        }
    }

    pub fn finish_long_run(&mut self, env: &mut Environment, result: LongResult) -> Result<(), DiskError> {
        self.transactions.waiting.wake(Blocker::Capacity);
        if self.execution.long.has_site() {
            self.leases.allow_for_long_run(env.now);
        }
        let Some(mut taken) = self.transactions.take_to_run(TransactionId(result.id)) else {
            self.execution.long.finish(env.now, env.pending, result, None);
            return Ok(());
        };
        // A run that had the site to itself must be judged before anything else moves.
        let (id, transaction) = (taken.id, &mut taken.transaction);
        let decision = match self.execution.long.finish(env.now, env.pending, result, Some(transaction)) {
            Some(ran) => self.judge(env, id, transaction, ran),
            None if self.execution.long.has_site() => Decision::Wait(Blocker::Capacity),
            None => self.attempt(env, id, transaction)?,
        };
        // The run saw the copies as they were when it began. What it now waits for may have come meanwhile.
        let awaited = match &decision {
            Decision::Wait(blocker @ (Blocker::Mark(_) | Blocker::Lift(..) | Blocker::LateLift(_))) => {
                Some(blocker.clone())
            }
            _ => None,
        };
        self.carry_out(env, taken, decision);
        awaited.into_iter().for_each(|blocker| self.transactions.waiting.wake(blocker));
        Ok(())
    }

    pub fn begin_poll(&mut self, env: &mut Environment) {
        self.admission.note_poll(env.now);
        env.outputs.extend(self.prefetch.start_jobs(env.view).map(Output::RunInBackground));
        self.execution.begin_poll(env.pending);
        if self.execution.long.has_site() {
            self.leases.allow_for_long_run(env.now);
        }
        self.end_leases(env.now, env.pending);
        self.follow_choice(env);
        self.follow_schema(env);
        self.spreading.poll(env.now, env.contacts, env.pending);
        if env.now >= self.sweep_at {
            self.sweep(env);
        }
    }

    /// Runs what can run at the present tick, as far as this poll has time for.
    pub fn run(&mut self, env: &mut Environment) -> Result<(), DiskError> {
        // A run that has the site to itself was judged by the fences as they stood. So was a lease.
        if !self.execution.long.has_site() && !self.leases.holds_standing_fences() {
            self.early.fences.postpone_standing(env.contacts, env.pending);
        }
        let is_in_batch = self.transactions.waiting.has_woken();
        let order = match env.pending.frontier.has_late_lane() {
            true => Order::Alternate,
            false if is_in_batch => Order::WokenFirst { newcomers: self.early.tide_demand.latecomers() },
            false => Order::WokenFirst { newcomers: TransactionId::MAX },
        };
        while self.may_run_more(env)
            && let Some(mut taken) = self.transactions.take_runnable(order)
        {
            let decision = self.attempt(env, taken.id, &mut taken.transaction)?;
            self.carry_out(env, taken, decision);
        }
        if !self.transactions.waiting.has_woken() {
            self.late.fences.release_unclaimed(env.pending, &mut self.transactions.waiting);
        }
        if let Some(runs) = self.execution.exhausted_after().filter(|_| self.has_work()) {
            self.admission.note_cut_short(env.now, runs);
        }
        Ok(())
    }

    /// Moves the late clock one step, if it should move, and says whether it did.
    pub fn advance_late(&mut self, env: &mut Environment) -> bool {
        let wanted = if self.has_work() { Tick(0) } else { self.first_late_tick() };
        let Some(late) = env.clocks.late.as_mut().filter(|_| !self.execution.long.has_site()) else { return false };
        let before = env.pending.frontier.clock(Lane::Late);
        let is_held = |step| self.leases.holds_late_clock(env.now, &env.pending.frontier, step);
        let Some(event) = late.advance(env.now, env.time, &env.pending.frontier, &self.late.turns, wanted, is_held)
        else {
            return false;
        };
        env.pending.record(event);
        let clock = env.pending.frontier.clock(Lane::Late);
        self.transactions.waiting.wake_late_clock(clock);
        // Other sites are waiting at their stops to hear that this one has got to its own.
        if late.phases.last_stop(clock) > before {
            env.pending.hurry();
        }
        true
    }

    /// Moves an alternating early clock to its next stop, if it should move, and says whether it did.
    pub fn advance_alternating(&mut self, env: &mut Environment) -> bool {
        let (time, clock) = (env.time + env.clocks.lead.current(), env.pending.frontier.clock(Lane::Early));
        let next = env.clocks.alternating.as_mut().and_then(|it| it.next_stop(time, clock, &self.early.turns));
        let Some(stop) = next.filter(|&stop| self.lets_clock_move(env.now, &env.pending.frontier, stop, clock)) else {
            return false;
        };
        // Whoever has waited for this long is rare, and can afford to read again.
        let long_ago = env.pending.frontier.present().tick - self.context.tuning.stall / 2;
        env.pending.changed.forget_through(Position::start_of(long_ago, self.context.rank()));
        env.clocks.tides.note_stop(stop);
        env.pending.record(Event::Advance(stop));
        self.turn_tide(env.now, stop, env.contacts, env.pending);
        self.note_clock(stop);
        // Other sites are standing at their stops for this mark.
        env.pending.hurry();
        true
    }

    /// The earliest tick that any transaction is waiting for the late clock to reach.
    pub fn first_late_tick(&self) -> Tick {
        self.transactions.waiting.first_late_tick()
    }

    pub fn has_large_batch_at(&self, tide: Tick) -> bool {
        self.transactions.waiting.has_batch_at(tide, self.context.tuning.head_start_from)
    }

    /// Whether the early clock may move toward `target`, with the next tide at `tide`.
    pub fn lets_clock_move(&mut self, now: Moment, frontier: &Frontier, target: Tick, tide: Tick) -> bool {
        let is_at_tide = frontier.clock(Lane::Early) == tide;
        let step = if is_at_tide { target } else { target.min(tide) };
        !self.execution.long.has_site() && !self.leases.holds_early_clock(now, frontier, step, is_at_tide)
    }

    /// See [`super::tide_demand::TideDemand::holds`].
    pub fn holds_tide(&mut self, is_awaited: impl Fn(SiteId) -> bool) -> bool {
        self.early.tide_demand.holds(&self.transactions, &self.context, is_awaited)
    }

    /// See [`super::tide_demand::TideDemand::take_starvation_warning`].
    pub fn take_starvation_warning(&mut self) -> bool {
        self.early.tide_demand.take_starvation_warning()
    }

    /// The clock leaves a tide, and the next is at `next`.
    pub fn turn_tide(&mut self, now: Moment, next: Tick, contacts: &Contacts, pending: &mut Pending) {
        self.early.tide_demand.turn_tide();
        self.early.fences.turn_tide(now, next, contacts, pending, &mut self.transactions.waiting);
    }

    /// Brings the lanes in line with the choice that the sites have made.
    fn follow_choice(&mut self, env: &mut Environment) {
        let wants_late_lane = self.late.terms.wants_late_lane(&env.pending.frontier);
        env.clocks.watch(env.now, env.time, wants_late_lane, env.pending, env.contacts);
        self.early.fences.prefers_standing = env.clocks.alternating.is_some();
        // A run that has the site to itself must commit at the position, and on the terms, that it began with.
        if self.execution.long.has_site() {
            return;
        }
        let has_new_terms = self.late.terms.review(env.now, env.pending);
        let join = env.clocks.join_lanes(env.time, &env.pending.frontier);
        if has_new_terms || join.is_some() {
            self.transactions.waiting.wake_all();
        }
        join.into_iter().for_each(|event| env.pending.record(event));
    }

    /// Acts on the changes of the schema that have been adopted since the last poll, and on the site's ballot.
    fn follow_schema(&mut self, env: &mut Environment) {
        let news = self.schema_queue.review(env);
        if news.may_go_on {
            self.transactions.waiting.wake(Blocker::Ballot);
        }
        if news.has_lifts {
            self.transactions.waiting.wake_catalog_readers();
        }
        for change in &news.adopted {
            self.transactions.waiting.wake(Blocker::Adoption);
            self.transactions.waiting.wake(Blocker::Mark(self.context.site));
            if change.origin == self.context.site && !change.is_void() {
                self.spreading.note_change(env.now, change);
            }
            // Changes take their turns, and time spent in a queue that moves is no wait for a lost site. Other sites can
            // win the ballot again and again, so the extension is bounded, as that of a large transaction is.
            for id in self.schema_queue.ids() {
                let it = self.transactions.get_mut(id).expect("it leaves the queue when it ends");
                // The bound counts from its first try: one that was prepared, and lost its number, arrives anew.
                let Tuning { wait_max, background_time_max, .. } = self.context.tuning;
                let excess = env.time.since(it.began).saturating_sub(background_time_max / 2);
                it.extend_deadline((env.now + wait_max.saturating_sub(excess)).since(it.deadline));
            }
        }
    }

    /// A wait for a change of the schema may be long, so the transaction gives up its fences and holds up no clock.
    fn stand_aside(&mut self, env: &mut Environment, it: &mut Transaction, decision: Decision) -> Decision {
        self.early.fences.release(&mut it.claim, env.pending, &mut self.transactions.waiting);
        self.late.fences.release(&mut it.late_claim, env.pending, &mut self.transactions.waiting);
        self.late.turns.leave(&mut it.turn);
        self.early.turns.leave(&mut it.early_turn);
        decision
    }

    fn wait_for_prepared_rows(&mut self, env: &mut Environment, it: &mut Transaction, limit: Limit) -> Decision {
        it.note_limit(limit);
        self.stand_aside(env, it, Decision::Wait(Blocker::Mark(limit.writer)))
    }

    fn may_run_more(&self, env: &Environment) -> bool {
        let is_log_behind = env.is_congested || env.pending.is_full(&self.context.tuning);
        self.execution.exhausted_after().is_none() && !is_log_behind && !self.execution.long.has_site()
    }

    /// Runs the transaction, unless it is already known that the run could not commit.
    fn attempt(
        &mut self,
        env: &mut Environment,
        id: TransactionId,
        it: &mut Transaction,
    ) -> Result<Decision, DiskError> {
        if !env.pending.frontier.has_late_lane() {
            it.lane = Lane::Early;
        }
        let at = env.pending.frontier.next_position(it.lane);
        self.execution.note_look();
        it.limit = None;
        if at.tick < env.clocks.floor(it.lane) {
            return Ok(Decision::Wait(Blocker::clock(it.lane, at.tick.next())));
        }
        if at <= it.floor {
            return Ok(Decision::Wait(Blocker::clock(it.lane, it.floor.tick.next())));
        }
        if env.pending.frontier.changes.lacks(it.after) {
            return Ok(Decision::Wait(Blocker::Adoption));
        }
        if let Some(blocker) = self.wait_in_queue(env, it, at.tick) {
            return Ok(Decision::Wait(blocker));
        }
        // Looking at what the last run needed is much cheaper than another run.
        let limit = it.last_run.reads.row_limit(&self.context, &env.pending.frontier, at);
        if let Some(limit) = limit.filter(|limit| limit.is_prepared()) {
            return Ok(self.wait_for_prepared_rows(env, it, limit));
        }
        if let Some(decision) = self.schema_queue.known_wait(env, id, it.lane) {
            return Ok(self.stand_aside(env, it, decision));
        }
        let known = match it.lane {
            Lane::Early => {
                self.early.known_wait(env, it, limit, self.execution.long.contains(id), &mut self.transactions.waiting)
            }
            Lane::Late => self.late.known_wait(it, at, limit),
        };
        if let Some(decision) = known {
            return Ok(decision);
        }
        it.has_retry_lease = self.leases.covers_retry(it);
        if self.execution.long.wants_site(id, env.pending)
            && let Some(lease) = self.leases.blocker_of_any_write(env.now, it)
        {
            return Ok(Decision::Wait(lease));
        }
        Ok(match self.execution.run(env.now, env.view, env.pending, (id, it), limit)? {
            Next::Judge(ran) => self.judge(env, id, it, *ran),
            Next::Again => return self.attempt(env, id, it),
            Next::WaitForCapacity => Decision::Wait(Blocker::Capacity),
            // Those that have the memory may be waiting behind its fences, here or through other sites. A rest would outlast their patience.
            Next::WaitWithoutFences => {
                // It must run again, and no budget counts what its last run has staged.
                self.stager.discard(id, env.pending);
                self.early.fences.release(&mut it.claim, env.pending, &mut self.transactions.waiting);
                self.late.fences.release(&mut it.late_claim, env.pending, &mut self.transactions.waiting);
                Decision::Wait(Blocker::Capacity)
            }
            Next::Refuse(refusal) => Decision::End(Outcome::Refused(refusal)),
            Next::Start(job) => {
                self.stager.discard(id, env.pending);
                env.outputs.push(Output::RunInBackground(job));
                Decision::RunInBackground
            }
        })
    }

    /// If the transaction is a request to queue for rows: what keeps it from having its place now, other sites aside.
    fn wait_in_queue(&mut self, env: &mut Environment, it: &mut Transaction, clock: Tick) -> Option<Blocker> {
        let (locker, _) = it.joining().filter(|_| !it.must_find_rows)?;
        let waiting = &mut self.transactions.waiting;
        let Some(blocker) = self.row_queues.join(env.now, it, waiting) else {
            let is_too_late = self.leases.has_held_for_long(env.now, it.lane, clock);
            if !is_too_late && it.lane == Lane::Late {
                self.late.fences.take_over(locker, &mut it.late_claim);
            }
            return is_too_late.then(|| Blocker::clock(it.lane, clock.next()));
        };
        // It holds no fence while others are ahead of it.
        self.early.fences.release(&mut it.claim, env.pending, waiting);
        self.late.fences.release(&mut it.late_claim, env.pending, waiting);
        it.claim.has_queued = true;
        if it.turn.is_some() {
            self.leases.note_awaited();
        }
        Some(blocker)
    }

    /// Commits a run made at the next position of its lane, if both rules allow it.
    fn judge(&mut self, env: &mut Environment, id: TransactionId, it: &mut Transaction, mut ran: Ran) -> Decision {
        if ran.result == Err(Stop::OutOfTime) {
            return Decision::End(Outcome::Refused(Refusal::TimedOut));
        }
        if SchemaQueue::is_outdated(env, it, &ran) {
            self.execution.long.forget(id);
            self.stager.discard(id, env.pending);
            it.last_run = LastRun::default();
            return Decision::Again;
        }
        // Staging comes before the fences, so that no other site's readers wait for it. But a run that has the site to
        // itself is lost if it must wait for them, so that one is staged last.
        if ran.packed.is_some() && ran.limit.is_none() && self.execution.long.is_prepared(id) {
            let peers = Needs::of(&self.context, ran.writes.keys(), ran.ranges()).peers;
            if let Err(refused) = env.check_peers(it, &peers, None) {
                return refused;
            }
            if !self.is_staged(env.now, id, it, &mut ran) {
                return self.wait_for_staging(id, ran);
            }
        }
        let for_schema = match ran.limit.filter(|limit| limit.is_prepared()) {
            Some(limit) => Some(self.wait_for_prepared_rows(env, it, limit)),
            None => self.schema_queue.judge(env, (id, it), &ran).map(|wait| self.stand_aside(env, it, wait)),
        };
        let waiting = &mut self.transactions.waiting;
        let verdict = match it.lane {
            _ if let Some(decision) = for_schema => Err(decision),
            _ if std::mem::take(&mut it.must_find_rows) => {
                self.row_queues.add_rows(it, &ran.discarded);
                Err(Decision::Again)
            }
            Lane::Early => self.early.judge(env, it, &ran, waiting),
            Lane::Late => match self.late.needs(env, it, &ran, waiting) {
                Ok(needs) => {
                    self.early.fences.release(&mut it.claim, env.pending, waiting);
                    self.late.judge(env, it, (&ran, needs), waiting)
                }
                // It has moved to the early lane. This run cannot commit there, but it shows which fences to ask for.
                Err(again) if it.lane == Lane::Early => self.early.judge(env, it, &ran, waiting).and(Err(again)),
                Err(again) => Err(again),
            },
        };
        let present = env.pending.frontier.present().tick;
        let decision = match verdict {
            // It has seen a version that was committed in the early lane, above where it stands.
            Ok(covered) if ran.newest_seen >= covered.position() => {
                Decision::Wait(Blocker::clock(it.lane, ran.newest_seen.tick.next()))
            }
            // Nothing can refuse it once it has committed, so its answer must not have to wait far past its deadline.
            Ok(covered)
                if env.now + covered.position().tick.since(present)
                    > it.deadline + self.context.tuning.wait_max / 2
                    && covered.position().tick > present =>
            {
                Decision::End(Outcome::Refused(env.outlook().too_late(it)))
            }
            Ok(_) if !env.outlook().has_heard_from_peers(it) => Decision::Wait(Blocker::Ping),
            // A run that has had the site to itself would be lost if it waited, so it has waited before, unless it has a lease.
            Ok(_)
                if (ran.memo.is_some() || self.execution.long.is_prepared(id) || self.leases.covers_retry(it))
                    && let Some(lease) = self.leases.blocker(env.now, it, &ran) =>
            {
                Decision::Wait(lease)
            }
            Ok(_) if !self.is_staged(env.now, id, it, &mut ran) => return self.wait_for_staging(id, ran),
            Ok(covered) => return self.commit(env, (id, it), ran, covered),
            Err(decision) => decision,
        };
        // What a run read says nothing about an earlier position, so it is of no use after a move to the late lane.
        // Nor is it when a late run must be made afresh.
        let is_of_use = !matches!(decision, Decision::Again) || it.lane == Lane::Early;
        env.pending.changed.note_wanted(&env.pending.frontier);
        let ran = self.execution.long.keep(id, ran).filter(|_| is_of_use);
        it.last_run = ran.map(|ran| self.execution.long.last_run(id, ran)).unwrap_or_default();
        decision
    }

    fn commit(
        &mut self,
        env: &mut Environment,
        (id, it): (TransactionId, &mut Transaction),
        mut ran: Ran,
        covered: Covered,
    ) -> Decision {
        let mut position = covered.position();
        assert!(ran.limit.is_none(), "a run commits only if the read rule allows all that it read");
        // A block that has lost says nothing of what it writes. Its retry will.
        if ran.result.as_ref().is_ok_and(|verdict| verdict.commit) {
            let holds_rows = it.locker().is_some_and(|locker| self.row_queues.has_had_turn(locker));
            self.sampler.note(&ran, holds_rows, &env.pending.frontier.choice);
        }
        let answer = match &mut ran.result {
            Ok(verdict) => std::mem::take(&mut verdict.answer),
            Err(stop) => return Decision::End(Outcome::Refused(Refusal::Stopped(stop.clone()))),
        };
        assert!(ran.newest_seen < position, "a run commits only above every version that it read");
        let written = || ran.writes.fragments().chain(ran.ranges().iter().map(Span::fragment));
        let changes = &env.pending.frontier.changes;
        let absent = ran.repeats.and_then(|first| self.spreading.note_repeat(env.now, position, first, changes));
        let absent = match absent {
            None if ran.schema_change.is_none() => self.spreading.note_commit(env.now, position, written()),
            absent => absent,
        };
        let is_spreading = absent.is_some() || ran.schema_change.is_some();
        let held = ran.schema_change.map(|_| ran.spans_held());
        env.pending.keep_until_stored(ran.writes.reservation.take());
        let manifest = ran.packed.map(|packed| Manifest { stage: self.stager.finish(id), fragments: packed.fragments });
        let manifest = manifest.filter(|manifest| !manifest.fragments.is_empty()).map(Box::new);
        let writes = ran.writes.into_writes();
        match held {
            None => env.pending.commit(covered, writes, manifest),
            Some(held) => {
                position = self.schema_queue.prepare(env, covered, Update { position, writes, manifest }, held)
            }
        }
        if let Some((locker, _)) = it.joining() {
            // An early answer waits for the present, and a lease would be over before its client had heard of it.
            let is_at_present = it.lane == Lane::Late || env.clocks.late.is_none();
            if self.row_queues.grant(env.now, locker, it.is_retry) && is_at_present {
                self.leases.grant(env.now, &env.pending.frontier, it, ran.reads);
            }
            it.queueing = None;
            // The whole queue waits for this entry.
            env.pending.hurry();
        }
        if let Some(next) = it.locker().and_then(|locker| self.row_queues.next_after(locker)) {
            self.late.fences.hand_on(env.now, &mut it.late_claim, next);
        }
        if it.queueing.is_some() && !it.lease.is_zero() && env.clocks.late.is_none() {
            self.leases.linger(env.now, it.lease);
            env.pending.hurry();
        }
        if let Some(late) = env.clocks.late.as_mut().filter(|_| it.lane == Lane::Early) {
            late.note_early_commit(position.tick);
        }
        let waited_for = self.tally.count(env.now, self.context.site, env.clocks.late.is_some(), it);
        let finished = Finished {
            answer,
            position,
            lag: it.began.since(position.tick),
            waited_for,
            absent: absent.unwrap_or_default(),
        };
        if is_spreading { Decision::Spread(finished) } else { Decision::End(Outcome::Finished(finished)) }
    }

    fn carry_out(&mut self, env: &mut Environment, mut taken: Taken, decision: Decision) {
        let is_again = matches!(decision, Decision::Again);
        let has_missed_chance = decision.may_need_clock();
        let state = match decision {
            Decision::Again => State::Waiting(Blocker::Clock(Tick(0))),
            Decision::Wait(blocker) => State::Waiting(blocker),
            Decision::RunInBackground => State::InBackground,
            Decision::End(outcome) => return self.conclude(env.pending, taken, outcome, false),
            Decision::Spread(finished) => return self.conclude(env.pending, taken, Outcome::Finished(finished), true),
        };
        self.early.fences.pass_row_on(taken.blocker, &mut self.transactions.waiting);
        // The late clock waits for a transaction only while other sites' rows are all that it lacks.
        if taken.transaction.limit.is_none() || taken.transaction.lane == Lane::Early {
            self.late.turns.leave(&mut taken.transaction.turn);
        }
        if taken.transaction.limit.is_none() || taken.transaction.lane == Lane::Late {
            self.early.turns.leave(&mut taken.transaction.early_turn);
        }
        match taken.transaction.queueing {
            Some(Queueing::Join(locker, _)) if taken.transaction.turn.is_some() => {
                self.row_queues.step_aside(locker, &mut self.transactions.waiting);
            }
            // A COMMIT that must wait has missed its chance, and may now need the clock to move.
            Some(Queueing::Leave(locker)) if has_missed_chance => {
                tracing::debug!(?locker, ?state, "a COMMIT must wait");
                self.end_lease(locker, env.pending);
                if taken.transaction.turn.is_some() {
                    self.row_queues.note_missed_lease(locker, &mut self.transactions.waiting);
                }
            }
            _ => {}
        }
        self.transactions.put_back(taken.id, taken.transaction, state);
        if is_again {
            self.transactions.waiting.wake_clock(Tick(0));
        }
    }

    fn conclude(&mut self, pending: &mut Pending, taken: Taken, outcome: Outcome, is_spreading: bool) {
        let origin = self.forget(pending, taken).origin;
        pending.record(Event::Conclude { origin, outcome, is_spreading });
    }

    fn forget(&mut self, pending: &mut Pending, Taken { id, mut transaction, blocker }: Taken) -> Transaction {
        if let Some(locker) = transaction.locker() {
            self.end_lease(locker, pending);
            self.row_queues.leave(locker, &mut self.transactions.waiting);
        }
        let waiting = &mut self.transactions.waiting;
        self.early.fences.release(&mut transaction.claim, pending, waiting);
        self.late.fences.release(&mut transaction.late_claim, pending, waiting);
        self.late.turns.leave(&mut transaction.turn);
        self.early.turns.leave(&mut transaction.early_turn);
        self.early.fences.pass_row_on(blocker, waiting);
        self.execution.long.forget(id);
        self.stager.discard(id, pending);
        self.prefetch.forget(id);
        self.schema_queue.forget(id);
        *transaction
    }

    /// Refuses the transactions whose time is up, or whose wait is known to be hopeless.
    fn sweep(&mut self, env: &mut Environment) {
        self.row_queues.expire(env.now, &mut self.transactions.waiting);
        self.sweep_at = env.now + 2 * self.context.tuning.mark_interval;
        self.transactions.waiting.wake(Blocker::Capacity);
        for (id, refusal) in self.schema_queue.hopeless(env) {
            let taken = self.transactions.take(id).expect("it leaves the queue when it ends");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(refusal)));
        }
        self.refuse_where(env, |this, outlook, it| {
            let has_queued_too_long = || outlook.now >= it.deadline && this.stager.is_overdue(outlook.now, it.origin);
            outlook
                .hopeless(it)
                .or_else(|| outlook.overdue(it))
                .or_else(|| has_queued_too_long().then_some(Refusal::TimedOut))
        });
        self.execution.long.note_time(env.now);
        for id in self.execution.long.overdue(env.now) {
            let taken = self.transactions.take(id).expect("a long run is forgotten with its transaction");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(Refusal::TimedOut)));
        }
        let (outlook, open) = (env.outlook(), &self.transactions);
        self.admission.count_dormant(open.len(), || open.iter().filter(|(_, it)| outlook.is_dormant(it)).count());
        // No tide will turn to postpone them, and they would stop their holders' writers.
        if env.clocks.early.upstream.stopped_by(env.now).is_some() {
            self.early.fences.lift_all_standing(env.pending, &mut self.transactions.waiting);
        }
    }

    fn refuse_where(&mut self, env: &mut Environment, why: impl Fn(&Self, &Outlook, &Transaction) -> Option<Refusal>) {
        let outlook = env.outlook();
        let refused = self.transactions.iter().filter_map(|(id, it)| Some((id, why(self, &outlook, it)?)));
        for (id, refusal) in refused.collect::<Vec<_>>() {
            let taken = self.transactions.take(id).expect("it was just listed");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(refusal)));
        }
    }

    fn end_leases(&mut self, now: Moment, pending: &mut Pending) {
        self.leases.expired(now).into_iter().for_each(|locker| self.end_lease(locker, pending));
    }

    fn end_lease(&mut self, locker: LockerId, pending: &mut Pending) {
        let waiting = &mut self.transactions.waiting;
        if let Some((mut claim, mut late_claim)) = self.leases.end(locker, waiting) {
            self.early.fences.release(&mut claim, pending, waiting);
            self.late.fences.release(&mut late_claim, pending, waiting);
        }
    }
}
