//! Gets one transaction run, unless it is already known that the run could not commit.

use tidemark_base::{Lane, Tick};

use super::Scheduler;
use crate::background::LongResult;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::long::Next;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::{Blocker, TransactionId};
use crate::site::Limit;
use crate::{DiskError, Outcome, Output};

impl Scheduler {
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

    /// Runs the transaction, unless it is already known that the run could not commit.
    pub(super) fn attempt(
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
        if let Some(decision) = self.known_window_wait(env, it) {
            return Ok(decision);
        }
        self.gives_head_start(env, it);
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
        it.retry_lease_asked_at = self.leases.retry_asked_at(it);
        if self.execution.long.wants_site(id, env.pending)
            && let Some(lease) = self.leases.blocker_of_any_write(env.now, it)
        {
            return Ok(Decision::Wait(lease));
        }
        Ok(match self.execution.run(env.now, env.view, env.pending, (id, it), limit)? {
            Next::Judge(ran) => match self.judge(env, id, it, *ran) {
                Decision::Wait(Blocker::Mark(_)) if self.gives_head_start(env, it) => return self.attempt(env, id, it),
                decision => decision,
            },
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
    pub(super) fn wait_in_queue(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        clock: Tick,
    ) -> Option<Blocker> {
        let (locker, _) = it.joining().filter(|_| !it.must_find_rows)?;
        if self.has_missed_window(it) {
            self.row_queues.leave(locker, &mut self.transactions.waiting);
            it.arrived = it.arrived.min(env.now);
            return None;
        }
        let waiting = &mut self.transactions.waiting;
        let has_pass = self.windows.has_pass(locker);
        let Some(blocker) = self.row_queues.join(env.now, it, has_pass, waiting) else {
            let must_move =
                it.lane == Lane::Late && self.leases.is_overdue(clock) || self.leases.must_rest(env.now, it);
            let hold_max = self.context.tuning.leases.lease_hold_max;
            let is_too_late = (must_move || self.leases.has_held_for(hold_max, env.now, it.lane, clock))
                && !self.leases.has_deferred(locker)
                && !has_pass;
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

    /// A wait for a change of the schema may be long, so the transaction gives up its fences and holds up no clock.
    pub(super) fn stand_aside(&mut self, env: &mut Environment, it: &mut Transaction, decision: Decision) -> Decision {
        self.early.fences.release(&mut it.claim, env.pending, &mut self.transactions.waiting);
        self.late.fences.release(&mut it.late_claim, env.pending, &mut self.transactions.waiting);
        self.late.turns.leave(&mut it.turn);
        self.early.turns.leave(&mut it.early_turn);
        decision
    }

    pub(super) fn wait_for_prepared_rows(
        &mut self,
        env: &mut Environment,
        it: &mut Transaction,
        limit: Limit,
    ) -> Decision {
        it.note_limit(limit);
        self.stand_aside(env, it, Decision::Wait(Blocker::Mark(limit.writer)))
    }
}
