//! Judges a run by the two rules, and commits it if they allow it.

use tidemark_base::{Fragment, Lane, LayoutId, Stop};
use tidemark_wire::piece::Manifest;
use tidemark_wire::stream::Update;

use super::Scheduler;
use crate::leader::commit::currency::Currency;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::last_run::LastRun;
use crate::leader::commit::needs::Needs;
use crate::leader::commit::schema_queue::SchemaQueue;
use crate::leader::commit::spreading::Committer;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::{Blocker, TransactionId};
use crate::rules::Covered;
use crate::run::{Ran, Reads};
use crate::{Finished, LockerId, Outcome, Refusal, RowGrant};

impl Scheduler {
    /// Commits a run made at the next position of its lane, if both rules allow it.
    pub(super) fn judge(
        &mut self,
        env: &mut Environment,
        id: TransactionId,
        it: &mut Transaction,
        mut ran: Ran,
    ) -> Decision {
        if ran.result == Err(Stop::OutOfTime) {
            return Decision::End(Outcome::Refused(Refusal::TimedOut));
        }
        // Its session takes it to the owner, so whether its reads are fresh is of no interest here.
        if let Err(stop @ (Stop::NotOwned(fragment) | Stop::NotHeld(fragment))) = &ran.result
            && self.context.plan.destination(self.context.site, *fragment).is_some()
        {
            return Decision::End(Outcome::Refused(Refusal::Stopped(stop.clone())));
        }
        if SchemaQueue::is_outdated(env, it, &ran) || env.has_news_of_request_id(&ran) {
            self.execution.long.forget(id);
            self.stager.discard(id, env.pending);
            it.last_run = LastRun::default();
            return Decision::Again;
        }
        // Staging comes before the fences, so that no other site's readers wait for it. But a run that has the site to
        // itself is lost if it must wait for them, so that one is staged last.
        if ran.packed.is_some() && ran.limit.is_none() && self.execution.long.is_prepared(id) {
            let peers = env.unsuspended(Needs::of(&self.context, ran.writes.keys(), ran.ranges()).peers, |_| false);
            if let Err(refused) = env.check_peers(it, &peers, None) {
                return refused;
            }
            if !self.is_staged(env.now, id, it, &mut ran) {
                return self.wait_for_staging(id, ran);
            }
        }
        let verdict = self.apply_rules(env, id, it, &ran);
        let present = env.pending.frontier.present().tick;
        let decision = match verdict {
            // It has seen a version that was committed in the early lane, above where it stands.
            Ok(covered) if ran.newest_seen >= covered.position() => {
                Decision::Wait(Blocker::clock(it.lane, ran.newest_seen.tick.next()))
            }
            // Nothing can refuse it once it has committed, so its answer must not have to wait far past its deadline.
            Ok(covered)
                if env.now + covered.position().tick.since(present)
                    > it.deadline + self.context.tuning.timeouts.wait_max / 2
                    && covered.position().tick > present =>
            {
                Decision::End(Outcome::Refused(env.outlook().too_late(it)))
            }
            Ok(_) if !env.outlook().has_heard_from_peers(it) => Decision::Wait(Blocker::Ping),
            Ok(covered)
                if let Some(blocker) =
                    self.currency.blocker(&self.context, env, it, &ran, covered.position().tick, &self.leases) =>
            {
                Decision::Wait(blocker)
            }
            Ok(_) if let Some(blocker) = self.window_blocker(env, it) => Decision::Wait(blocker),
            Ok(_) if self.has_missed_window(it) && !ran.result.as_ref().is_ok_and(|verdict| verdict.has_lost) => {
                it.may_have_lost = false;
                Decision::Again
            }
            // A run that has had the site to itself would be lost if it waited, so it has waited before, unless it has a lease.
            Ok(_)
                if (ran.memo.is_some() || self.execution.long.is_prepared(id) || self.leases.covers_retry(it))
                    && !self.has_missed_window(it)
                    && let Some(lease) = self.leases.blocker(env.now, it, &ran) =>
            {
                Decision::Wait(lease)
            }
            Ok(_) if self.execution.long.holds_keys_of(id, it, &ran) => self.wait_for_keys(env, it),
            Ok(_) if !self.is_staged(env.now, id, it, &mut ran) => return self.wait_for_staging(id, ran),
            Ok(covered) => return self.commit(env, (id, it), ran, covered),
            // It must wait in any case, so it asks its questions meanwhile.
            Err(wait @ Decision::Wait(_)) => {
                Currency::awaited(&self.context, env, it, &ran, present, &self.leases);
                wait
            }
            Err(decision) => decision,
        };
        if matches!(decision, Decision::Wait(_)) {
            super::waits::note_read(&self.context, env, it, &ran);
        }
        // What a run read says nothing about an earlier position, so it is of no use after a move to the late lane.
        // Nor is it when a late run must be made afresh.
        let is_of_use = !matches!(decision, Decision::Again) || it.lane == Lane::Early;
        env.pending.changed.note_wanted(&env.pending.frontier);
        let ran = self.execution.long.keep(id, ran).filter(|_| is_of_use);
        it.last_run = ran.map(|ran| self.execution.long.last_run(id, ran)).unwrap_or_default();
        decision
    }

    /// The write rule's proof, if the schema and both rules let the run commit.
    fn apply_rules(
        &mut self,
        env: &mut Environment,
        id: TransactionId,
        it: &mut Transaction,
        ran: &Ran,
    ) -> Result<Covered, Decision> {
        let for_schema = match ran.limit.filter(|limit| limit.is_prepared()) {
            Some(limit) => Some(self.wait_for_prepared_rows(env, it, limit)),
            None => self.schema_queue.judge(env, (id, it), ran).map(|wait| self.stand_aside(env, it, wait)),
        };
        let waiting = &mut self.transactions.waiting;
        match it.lane {
            _ if let Some(decision) = for_schema => Err(decision),
            _ if std::mem::take(&mut it.must_find_rows) => {
                self.row_queues.add_rows(it, &ran.discarded);
                Err(Decision::Again)
            }
            Lane::Early => self.early.judge(env, it, ran, waiting),
            Lane::Late => match self.late.needs(env, it, ran, &self.leases, waiting) {
                Ok(needs) => {
                    self.early.fences.release(&mut it.claim, env.pending, waiting);
                    self.late.judge(env, it, (ran, needs), waiting)
                }
                // It has moved to the early lane. This run cannot commit there, but it shows which fences to ask for.
                Err(again) if it.lane == Lane::Early => self.early.judge(env, it, ran, waiting).and(Err(again)),
                Err(again) => Err(again),
            },
        }
    }

    pub(super) fn commit(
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
            let holds_rows = it.locker().is_some_and(|locker| self.row_queues.has_had_rows(locker));
            self.sampler.note(&ran, holds_rows, &env.pending.frontier);
        }
        let (answer, has_lost) = match &mut ran.result {
            Ok(verdict) => (std::mem::take(&mut verdict.answer), verdict.has_lost),
            Err(stop) => return Decision::End(Outcome::Refused(Refusal::Stopped(stop.clone()))),
        };
        assert!(ran.newest_seen < position, "a run commits only above every version that it read");
        if it.awaits_standby && !self.spreading.has_standby() && ran.fragments_written().next().is_some() {
            return Decision::End(Outcome::Refused(Refusal::NoStandby));
        }
        if !self.ended_locks.end(ran.locks(), position) {
            self.leases.note_lost_locks(env.now, ran.locks());
            return Decision::End(Outcome::Refused(Refusal::LockLost));
        }
        let timeouts = &self.context.tuning.timeouts;
        // Time spent computing or in a queue has moved the deadline, but the client has waited for that too.
        let deadline = if it.has_timeout { it.deadline } else { it.deadline.min(it.arrived + timeouts.wait_max) };
        let haste = timeouts.holders_haste(env.now, deadline);
        let committer = Committer { position, haste, awaits_standby: it.awaits_standby };
        let absent = match ran.repeats.as_ref().and_then(|first| self.spreading.note_repeat(env, committer, first)) {
            None if ran.schema_change.is_none() => self.spreading.note_commit(env, committer, &ran),
            absent => absent,
        };
        let is_spreading = absent.is_some() || ran.schema_change.is_some();
        let held = ran.schema_change.map(|_| ran.spans_held());
        env.pending.keep_until_stored(ran.writes.reservation.take());
        let manifest = ran.packed.map(|packed| Manifest { stage: self.stager.finish(id), fragments: packed.fragments });
        let manifest = manifest.filter(|manifest| !manifest.fragments.is_empty()).map(Box::new);
        let mut writes = ran.writes.into_writes();
        let rows = if manifest.is_some() { usize::MAX } else { writes.len() };
        let strain = self.strain.read(env, it, (rows, ran.spent), self.transactions.len());
        let users_from = writes.partition_point(|it| Fragment::of(&it.key).table.layout < LayoutId::PRIVATE);
        env.pending.cadence.is_prompt |= it.has_claims;
        writes.splice(users_from..users_from, ran.receipts);
        match held {
            None => env.pending.commit(covered, writes, manifest),
            Some(held) => {
                position = self.schema_queue.prepare(env, it, covered, Update { position, writes, manifest }, held)
            }
        }
        // A block whose answers no longer hold is about to be told so, and its rows would be wasted on it.
        let joined = it.joining().map(|(locker, _)| locker).filter(|_| !has_lost);
        let grant = joined
            .and_then(|locker| self.give_rows(env, locker, it, (ran.reads, ran.discarded)))
            .or_else(|| self.give_pass(env, it));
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
        let waited_for = self.count_commit(env, it);
        let finished = Finished {
            answer,
            position,
            lag: it.began.since(position.tick),
            waited_for,
            waited_read: it.waited_read.take(),
            absent: absent.unwrap_or_default(),
            unconfirmed: Currency::unconfirmed(&self.context, env, it),
            strain,
            is_at_each_site: false,
            grant,
        };
        let holder = joined.or(it.window.as_ref().map(|it| it.locker).filter(|&it| self.windows.is_first(it)));
        if holder.is_some_and(|locker| self.row_queues.is_awaited(locker) || self.windows.has_rival(locker)) {
            // The whole queue waits for this entry. A hurried one costs many transactions' CPU.
            env.pending.hurry();
        }
        if is_spreading {
            Decision::Spread(Box::new(finished), haste)
        } else {
            Decision::End(Outcome::Finished(finished))
        }
    }

    fn give_rows(
        &mut self,
        env: &mut Environment,
        locker: LockerId,
        it: &mut Transaction,
        used: (Reads, Vec<bytes::Bytes>),
    ) -> Option<Box<RowGrant>> {
        // An early answer waits for the present, and a lease would be over before its client had heard of it.
        let is_at_present = it.lane == Lane::Late || env.clocks.late.is_none();
        let until = self.windows.note_rows_given(env.now, locker);
        if self.row_queues.grant(env.now, locker, it, until) && is_at_present {
            self.leases.grant(env, it, used, until);
        }
        it.queueing = None;
        // In the early lane, other sites may be waiting for this entry.
        if it.lane == Lane::Early {
            env.pending.hurry();
        }
        let deferred = std::mem::take(&mut it.deferred);
        (!deferred.is_empty()).then(|| Box::new(RowGrant { deferred, is_ahead: false }))
    }
}
