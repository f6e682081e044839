//! Ends the transactions that are cancelled, out of time, or waiting for what cannot come.

use tidemark_base::{Moment, SiteId};
use tidemark_wire::message::Origin;

use super::Scheduler;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::leases::Claims;
use crate::leader::commit::lost_deletions::allow_for_lost_deletions;
use crate::leader::commit::refusals::Outlook;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::Blocker;
use crate::leader::pending::Pending;
use crate::{Outcome, Refusal};

impl Scheduler {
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

    /// Refuses the transactions whose time is up, or whose wait is known to be hopeless.
    pub(super) fn sweep(&mut self, env: &mut Environment) {
        self.row_queues.expire(env.now, &mut self.transactions.waiting);
        self.sweep_at = env.now + 2 * self.context.tuning.clocks.mark_interval;
        self.transactions.waiting.wake(Blocker::Capacity);
        if !self.execution.long.has_site() {
            allow_for_lost_deletions(env);
        }
        for (id, refusal) in self.schema_queue.hopeless(env) {
            let taken = self.transactions.take(id).expect("it leaves the queue when it ends");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(refusal)));
        }
        self.execution.long.note_waits(env.now, &mut self.transactions);
        self.refuse_where(env, |this, outlook, it| {
            let has_queued_too_long = || outlook.now >= it.deadline && this.stager.is_overdue(outlook.now, it.origin);
            outlook
                .hopeless(it)
                .or_else(|| outlook.overdue(it))
                .or_else(|| this.windows.crowds_out(outlook.now, it).then_some(Refusal::Overloaded))
                .or_else(|| has_queued_too_long().then_some(Refusal::TimedOut))
        });
        self.execution.long.note_time(env.now);
        for id in self.execution.long.overdue(env.now) {
            let taken = self.transactions.take(id).expect("a long run is forgotten with its transaction");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(Refusal::TimedOut)));
        }
        // No tide will turn to postpone them, and they would stop their holders' writers.
        if env.clocks.early.upstream.stopped_by(env.now).is_some() {
            self.early.fences.lift_all_standing(env.pending, &mut self.transactions.waiting);
        }
    }

    pub(super) fn refuse_where(
        &mut self,
        env: &mut Environment,
        why: impl Fn(&Self, &Outlook, &Transaction) -> Option<Refusal>,
    ) {
        let outlook = env.outlook();
        let refused = self.transactions.iter().filter_map(|(id, it)| Some((id, why(self, &outlook, it)?)));
        for (id, refusal) in refused.collect::<Vec<_>>() {
            let taken = self.transactions.take(id).expect("it was just listed");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(refusal)));
        }
    }
}
