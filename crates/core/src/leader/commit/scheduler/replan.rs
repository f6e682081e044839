//! Hands a site's open transactions to a scheduler for another context, when the site adopts a step of a change of placement.
//!
//! Each transaction starts again as if it had just come, as it would under a new leader, but its client notices only a short
//! wait. Whatever is not carried over here begins afresh, which is always safe.

use std::sync::Arc;

use tidemark_base::Moment;

use super::Scheduler;
use crate::Term;
use crate::context::Context;
use crate::leader::pending::Pending;

impl Scheduler {
    /// Must come before the step is logged: what it takes back was promised to the holders of the old context.
    pub fn replan(&mut self, context: Arc<Context>, term: Term, now: Moment, pending: &mut Pending) {
        self.end_leases(Moment::MAX, pending);
        let mut open = Vec::new();
        for id in self.transactions.abandon() {
            let mut taken = self.transactions.take(id).expect("it was just listed");
            taken.transaction.extend_deadline(self.execution.long.running_for(now, id));
            open.push(self.forget(pending, taken));
        }
        self.late.fences.release_unclaimed(pending, &mut self.transactions.waiting);
        assert_eq!(self.late.fences.len(), 0, "no late fence outlasts its transactions");
        pending.close_all_intents();
        let new = Self::new(context, term, self.early.fences.tide, self.schema_queue.adopted());
        let old = std::mem::replace(self, new);
        self.early.fences.inherit(old.early.fences, pending);
        self.execution.long.inherit(old.execution.long);
        self.stager.inherit(old.stager);
        self.spreading.inherit(old.spreading);
        self.schema_queue.timeout_at = old.schema_queue.timeout_at;
        // The ids go on, so that the results of background jobs are not taken for those of the new transactions.
        (self.transactions, self.prefetch) = (old.transactions, old.prefetch);
        (self.pace, self.shed, self.tally) = (old.pace, old.shed, old.tally);
        for mut transaction in open {
            transaction.start_again();
            self.row_queues.add_rows(&mut transaction, &[]);
            self.windows.receive(&transaction);
            self.transactions.add(transaction);
        }
    }

    /// Must come after the step is logged.
    pub fn restate_fences(&mut self, pending: &mut Pending) {
        self.early.fences.restate_standing(pending);
    }
}
