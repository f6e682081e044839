//! The scheduler's part in staging a large transaction, which [`crate::leader::commit::pacing`] paces.

use tidemark_base::Moment;

use super::Scheduler;
use crate::Outcome;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::pacing::transfer_time;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::{Blocker, TransactionId};
use crate::replica::Replica;
use crate::run::Ran;

impl Scheduler {
    /// Logs the next pieces of large transactions, and says whether there are more.
    pub fn stage(&mut self, env: &mut Environment, replica: &Replica) -> bool {
        // One that has lost to another write may not be looked at for long: it waits for a fence, or another has the site.
        for id in self.stager.staged() {
            if self.execution.long.wants_site(id, env.pending) {
                self.stager.discard(id, env.pending);
            }
        }
        if let Some((id, refusal)) = self.stager.hear_holders(env.now, replica, env.sender, env.contacts) {
            let taken = self.transactions.take(id).expect("a transaction that ends stops staging");
            self.carry_out(env, taken, Decision::End(Outcome::Refused(refusal)));
        }
        if let Some((id, began)) = self.stager.poll(env.now, replica, env.pending, self.execution.long.staging_alone())
        {
            let mut taken = self.transactions.take_to_run(id).expect("a transaction that ends stops staging");
            let (it, took) = (&mut taken.transaction, env.now.since(began));
            it.extend_deadline(took);
            match self.execution.long.finish_staging(id, took) {
                Some(ran) => {
                    let decision = self.judge(env, id, it, ran);
                    self.carry_out(env, taken, decision);
                }
                None => {
                    self.carry_out(env, taken, Decision::Wait(Blocker::Staging(id)));
                    self.transactions.waiting.wake(Blocker::Staging(id));
                }
            }
        }
        self.stager.has_work()
    }

    /// Whether a run has the site to itself or holds keys, as it does while it is staged too.
    pub fn is_held_by_long_run(&self) -> bool {
        self.execution.long.holder().is_some()
    }

    /// Whether all that the run has in pieces is in the log. If not, staging begins or goes on.
    pub(super) fn is_staged(&mut self, now: Moment, id: TransactionId, it: &mut Transaction, ran: &mut Ran) -> bool {
        let Some(packed) = &mut ran.packed else { return true };
        // Its request for fences will queue behind the pieces, which take time to reach the peers.
        it.extend_deadline(transfer_time(&packed.pieces, &self.context.tuning));
        self.stager.stage(now, (id, it.origin), packed, ran.schema_change.is_some())
    }

    pub(super) fn wait_for_staging(&mut self, id: TransactionId, ran: Ran) -> Decision {
        self.execution.long.keep_while_staging(id, ran);
        Decision::Wait(Blocker::Staging(id))
    }
}
