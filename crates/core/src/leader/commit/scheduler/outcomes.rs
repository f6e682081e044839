//! Carries out what was decided for a transaction, and gives back all that it held once it ends.

use std::time::Duration;

use tidemark_base::{Lane, Moment, Tick};
use tidemark_wire::event::Event;

use super::Scheduler;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::transaction::{State, Transaction};
use crate::leader::commit::transactions::Taken;
use crate::leader::commit::waiting::Blocker;
use crate::leader::pending::Pending;
use crate::{LockerId, Outcome, Queueing};

impl Scheduler {
    pub(super) fn carry_out(&mut self, env: &mut Environment, mut taken: Taken, decision: Decision) {
        let is_again = matches!(decision, Decision::Again);
        let has_missed_chance = decision.may_need_clock();
        let awaits_lease = matches!(decision, Decision::Wait(Blocker::Lease(_)));
        let is_in_line = awaits_lease || matches!(decision, Decision::Wait(Blocker::RowQueue(_)));
        if has_missed_chance && !is_in_line && !matches!(decision, Decision::Wait(Blocker::LeasedRow(_))) {
            taken.transaction.locker().inspect(|&locker| self.windows.end_pass(locker, &mut self.transactions.waiting));
        }
        if has_missed_chance {
            self.execution.long.release_keys(env.now, taken.id);
        }
        let state = match decision {
            Decision::Again => State::Waiting(Blocker::Clock(Tick(0))),
            Decision::Wait(blocker) => State::Waiting(blocker),
            Decision::RunInBackground => State::InBackground,
            Decision::End(outcome) => return self.conclude(env.pending, taken, outcome, None),
            Decision::Spread(finished, haste) => {
                return self.conclude(env.pending, taken, Outcome::Finished(*finished), Some(haste));
            }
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
            Some(Queueing::Join(locker, ref rows)) if has_missed_chance && !is_in_line => {
                self.end_lease(locker, env.pending);
                // Those that approach its rows hold the clock that it waits for.
                let is_in_way = self.row_queues.is_approached(&taken.transaction) || self.windows.is_after(rows);
                if taken.transaction.turn.is_some() || is_in_way {
                    self.row_queues.step_aside(locker, &mut self.transactions.waiting);
                }
            }
            // The block that has that lease may be about to ask for this locker's row.
            Some(Queueing::Join(locker, _)) if awaits_lease && self.row_queues.is_approached(&taken.transaction) => {
                self.row_queues.step_aside(locker, &mut self.transactions.waiting);
            }
            // A COMMIT that must wait has missed its chance, and may now need the clock to move.
            Some(Queueing::Leave(locker)) if has_missed_chance => {
                tracing::debug!(?locker, ?state, "a COMMIT must wait");
                self.end_lease(locker, env.pending);
                if self.windows.is_after(self.row_queues.rows_of(locker)) {
                    self.row_queues.leave(locker, &mut self.transactions.waiting);
                } else if taken.transaction.turn.is_some() {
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

    /// There is a `haste` if the answer waits for other sites.
    pub(super) fn conclude(&mut self, pending: &mut Pending, taken: Taken, outcome: Outcome, haste: Option<Duration>) {
        if matches!(outcome, Outcome::Refused(_)) {
            self.execution.long.note_refusal(taken.id);
        }
        let origin = self.forget(pending, taken).origin;
        let (is_spreading, haste) = (haste.is_some(), haste.filter(|haste| !haste.is_zero()));
        pending.record(Event::Conclude { origin, outcome, is_spreading, haste });
    }

    pub(super) fn forget(
        &mut self,
        pending: &mut Pending,
        Taken { id, mut transaction, blocker }: Taken,
    ) -> Transaction {
        if let Some(locker) = transaction.locker() {
            self.end_lease(locker, pending);
            self.row_queues.leave(locker, &mut self.transactions.waiting);
            self.windows.end_pass(locker, &mut self.transactions.waiting);
        }
        self.windows.forget(&transaction);
        let waiting = &mut self.transactions.waiting;
        self.early.fences.release(&mut transaction.claim, pending, waiting);
        self.late.fences.release(&mut transaction.late_claim, pending, waiting);
        pending.release_intent(&mut transaction.intent);
        self.late.turns.leave(&mut transaction.turn);
        self.early.turns.leave(&mut transaction.early_turn);
        self.early.fences.pass_row_on(blocker, waiting);
        self.execution.long.forget(id);
        self.stager.discard(id, pending);
        self.prefetch.forget(id);
        self.schema_queue.forget(id);
        *transaction
    }

    pub(super) fn end_leases(&mut self, now: Moment, pending: &mut Pending) {
        self.leases.expired(now).into_iter().for_each(|locker| self.end_lease(locker, pending));
    }

    pub(super) fn end_lease(&mut self, locker: LockerId, pending: &mut Pending) {
        let waiting = &mut self.transactions.waiting;
        if let Some((mut claim, mut late_claim)) = self.leases.end(locker, waiting) {
            self.early.fences.release(&mut claim, pending, waiting);
            self.late.fences.release(&mut late_claim, pending, waiting);
        }
    }
}
