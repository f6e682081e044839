//! Runs a site's transactions one at a time, each to its end, and commits a run if both rules allow it.
//!
//! A run that met an incomplete copy, or lacks a fence, has no effect. Its transaction waits, and runs again when what it
//! was waiting for has happened, or is refused when that cannot happen in time.
//!
//! The scheduler only joins its parts, each of which owns its state and knows nothing of the scheduler.

mod attempt;
mod clocks;
mod hostages;
mod judging;
mod news;
mod outcomes;
mod refusing;
mod replan;
mod staging;
mod waits;
mod windows;

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, Position, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::message::{Forwarded, Origin};
use tidemark_wire::schema::ChangeNumber;

use super::currency::Currency;
use super::early::lane::EarlyLane;
use super::ended_locks::EndedLocks;
use super::environment::Environment;
use super::execution::Execution;
use super::late::lane::LateLane;
use super::leases::Leases;
use super::pace::Pace;
use super::pacing::Stager;
use super::prefetch::Prefetch;
use super::row_queues::RowQueues;
use super::schema_queue::SchemaQueue;
use super::spreading::Spreading;
use super::strain::Gauge;
use super::tally::Tally;
use super::transaction::Transaction;
use super::transactions::{Order, Transactions};
use super::waiting::{Blocker, TransactionId};
use super::windows::Windows;
use crate::context::Context;
use crate::leader::control::schema::demand::Demand;
use crate::leader::time::chooser::sampler::Sampler;
use crate::{DiskError, Outcome, Output, Queueing, Refusal, Request, RowRequest, Status, Term};

pub(in crate::leader) struct Scheduler {
    context: Arc<Context>,
    pace: Pace,
    /// How many it has refused as overload.
    shed: u64,
    pub strain: Gauge,
    transactions: Transactions,
    prefetch: Prefetch,
    execution: Execution,
    stager: Stager,
    early: EarlyLane,
    late: LateLane,
    row_queues: RowQueues,
    ended_locks: EndedLocks,
    leases: Leases,
    windows: Windows,
    pub sampler: Sampler,
    tally: Tally,
    spreading: Spreading,
    currency: Currency,
    schema_queue: SchemaQueue,
    sweep_at: Moment,
}

impl Scheduler {
    pub fn new(context: Arc<Context>, term: Term, tide: Tick, schema: ChangeNumber) -> Self {
        Self {
            pace: Pace::default(),
            shed: 0,
            strain: Gauge::new(&context),
            transactions: Transactions::default(),
            prefetch: Prefetch::new(term),
            execution: Execution::new(context.clone(), term),
            stager: Stager::new(context.clone(), term),
            early: EarlyLane::new(context.clone(), tide),
            late: LateLane::new(context.clone()),
            sampler: Sampler::new(context.clone()),
            tally: Tally::default(),
            currency: Currency::default(),
            spreading: Spreading::new(context.clone()),
            schema_queue: SchemaQueue::new(context.clone(), schema),
            row_queues: RowQueues::new(context.clone()),
            ended_locks: EndedLocks::default(),
            leases: Leases::new(context.clone()),
            windows: Windows::new(context.clone()),
            sweep_at: Moment(0),
            context,
        }
    }

    pub fn describe(&self, now: Moment, status: &mut Status) {
        (status.leading.transactions_waiting, status.leading.transactions_shed) = (self.transactions.len(), self.shed);
        self.early.fences.describe(status);
        status.leading.fences_asked += self.late.fences.len();
        status.leading.lanes = self.tally.describe(now);
    }

    pub fn open_count(&self) -> usize {
        self.transactions.len()
    }

    pub fn ready_count(&self) -> usize {
        self.transactions.queued_count() + self.prefetch.len()
    }

    pub fn delay_from_overload(&self, now: Moment) -> Duration {
        if self.strain.has_lately_queued(now) { self.pace.longest_turn() } else { Duration::ZERO }
    }

    pub fn work_done(&self) -> u64 {
        self.execution.spent_ever
    }

    /// Whether blocks are waiting for another block's next request.
    pub fn has_crowded_row(&self) -> bool {
        self.leases.lockers().any(|locker| self.row_queues.is_awaited(locker))
    }

    /// Whether no block waits for its next step, and no other thread's run for its result to be taken.
    pub fn may_rest(&self) -> bool {
        self.leases.lockers().next().is_none()
            && !self.windows.has_passes()
            && self.prefetch.is_idle()
            && self.execution.long.is_idle()
            && !self.pace.was_cut_short()
    }

    /// Whether other sites' news has woken a transaction, or may end a block's or an answer's wait.
    pub fn awaits_other_sites(&self) -> bool {
        self.has_work() || !self.may_rest() || self.spreading.has_news()
    }

    pub fn has_work(&self) -> bool {
        !self.execution.long.has_site() && self.transactions.has_runnable(TransactionId::MAX)
    }

    pub fn wake_at(&self) -> Moment {
        self.leases.wake_at().min(self.windows.wake_at()).min(if self.transactions.is_empty() {
            Moment::MAX
        } else {
            self.sweep_at
        })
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
        let refusal = if env.is_disk_full && !request.asks_only_for_present() {
            Some(Refusal::DiskFull)
        } else {
            // Only a run shows whether it must ask anything of a peer that is suspended, or is about to be.
            let is_asked = |_: &_| self.context.plan.settings.outages == tidemark_base::OutagePolicy::Refuse;
            let peers = env.unsuspended(request.peers.iter().copied().filter(is_asked).collect(), |_| false);
            let is_shed = !self.admits(env.now, request);
            #[cfg(debug_assertions)]
            let is_shed = is_shed || open == 1 && crate::Mistake::RefuseSecondRequest.is_planted();
            env.outlook().lost_among(&peers, env.now).or(is_shed.then_some(Refusal::Overloaded))
        };
        if let Some(outcome) = refusal.map(Outcome::Refused) {
            return env.pending.record(Event::Conclude { origin, outcome, is_spreading: false, haste: None });
        }
        env.clocks.late.iter_mut().for_each(|late| late.note_activity());
        // A hot row is idle until such a request has run.
        let is_urgent =
            matches!(request.queueing, Some(Queueing::Join(it, _) | Queueing::Leave(it)) if self.windows.has_rival(it));
        // A request for a window has no statements, and nothing of a run ahead is kept for one that asks for rows.
        let is_worth_running_ahead = !is_urgent && !matches!(request.queueing, Some(Queueing::Join(..)));
        let limits = &self.context.tuning.limits;
        let mut needs_help =
            || self.pace.note_arrival(env.now) && env.is_thread_busy || self.pace.is_busy(open, limits);
        let is_prefetched = request.window.is_none()
            && (env.view.store.is_waiting_for_disk()
                || request.has_claims.is_none() && is_worth_running_ahead && needs_help())
            || limits.always_prefetches;
        let (clock, is_under_way) = (env.pending.frontier.present().tick, request.is_under_way);
        let mut transaction = Transaction::new((env.now, clock), origin, forwarded, is_prefetched);
        self.row_queues.receive(env.now, &mut transaction);
        self.windows.receive(&transaction);
        match transaction.queueing {
            Some(Queueing::Join(locker, _)) if self.leases.has_deferred(locker) => {
                self.leases.resume(locker, &mut transaction)
            }
            // A locker that goes back to a queue must hold no fence while it waits there.
            Some(Queueing::Join(locker, _)) => {
                self.end_lease(locker, env.pending);
                self.windows.note_rows_asked(env.now, locker);
            }
            Some(Queueing::Leave(locker)) => {
                self.leases.hand_over(env.now, locker, &mut transaction);
                if is_under_way {
                    self.note_end_of_block(env, locker);
                }
            }
            None => {}
        }
        self.strain.note_arrival(env.now);
        let program = is_prefetched.then(|| transaction.program.clone());
        let id = self.transactions.add(transaction);
        if is_urgent {
            self.transactions.move_to_front(id);
        }
        program.into_iter().for_each(|program| self.prefetch.push(id, program));
    }

    /// The nodes' doors keep the excess from coming this far.
    fn admits(&mut self, now: Moment, request: &Request) -> bool {
        let is_admitted = self.row_queues.admits(now, request, self.strain.has_lately_queued(now))
            && self.transactions.len() < self.context.tuning.limits.requests_max_for(request);
        self.shed += u64::from(!is_admitted);
        is_admitted
    }

    /// If a node has given rows to a block without asking, others must queue behind it, and writers give way for a moment.
    pub fn note_row_request(&mut self, env: &mut Environment, RowRequest { locker, keys, is_granted }: RowRequest) {
        if is_granted && let Some(rows) = self.row_queues.adopt(env.now, locker, keys, &mut self.transactions.waiting) {
            let until = env.now + self.context.tuning.leases.lease_max;
            self.leases.protect(env.now, &env.pending.frontier, locker, rows, until);
        }
    }

    pub fn begin_poll(&mut self, env: &mut Environment) {
        let turn = self.pace.note_poll(env.now);
        self.strain.note_poll(env.now);
        self.strain.note_queue(self.pace.time_for(self.ready_count()));
        env.outputs.extend(self.prefetch.start_jobs(env.now, env.view, env.pending).map(Output::RunInBackground));
        self.execution.begin_poll(env.pending, turn);
        if self.execution.long.has_site() {
            self.leases.allow_for_long_run(env.now);
        }
        self.free_hostages(env);
        self.end_leases(env.now, env.pending);
        self.follow_choice(env);
        self.follow_marks(env);
        self.follow_schema(env);
        self.spreading.poll(env);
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
        // Not at every poll while it waits: that would look like a batch, and keep latecomers from running.
        // And only the holder: looking at the older ones could take all of every poll.
        if self.execution.long.may_run_on_held_keys(env.pending)
            && let Some((holder, _)) = self.execution.long.holder()
        {
            #[cfg(debug_assertions)]
            if crate::Mistake::WakeAllForKeyHolder.is_planted() {
                self.transactions.waiting.wake(Blocker::Capacity);
            }
            self.transactions.waiting.wake_one(holder, Blocker::Capacity);
        }
        self.note_released_keys();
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
            self.note_released_keys();
        }
        if !self.transactions.waiting.has_woken() {
            self.late.fences.release_unclaimed(env.pending, &mut self.transactions.waiting);
        }
        if !self.has_work() && self.prefetch.keeps_up(env.now) {
            self.strain.note_drained(env.now);
            if env.pending.cadence.is_in_cycles() {
                self.strain.note_rest();
            }
        }
        if let Some(runs) = self.execution.exhausted_after().filter(|_| self.has_work()) {
            self.pace.note_cut_short(env.now, runs);
        }
        Ok(())
    }

    fn may_run_more(&self, env: &Environment) -> bool {
        let is_log_behind = env.is_congested || env.pending.is_full(&self.context.tuning);
        // A row's next grant must share the entry of the last COMMIT, or it would wait for a second sync.
        let has_time = self.execution.exhausted_after().is_none()
            || self.transactions.waiting.is_handing_over() && !self.execution.has_spent_all();
        has_time && !is_log_behind && !self.execution.long.has_site()
    }
}
