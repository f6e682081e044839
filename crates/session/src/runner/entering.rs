//! Asks the node for room before a transaction costs anything: a block at its first statement, and a write before it goes to the leader.

use tidemark_base::Moment;
use tidemark_core::{Outcome, Refusal, Request};

use super::Runner;
use crate::door::Wording;
use crate::job::TimeLimit;
use crate::transaction::{Ending, Transaction};
use crate::{Cancelled, Host, Submission};

impl<H: Host> Runner<H> {
    /// Whether its next calls may run now. Otherwise they would begin a block, which must first [wait](Self::wait_at_door).
    #[inline]
    pub fn enter(&mut self, transaction: &Transaction, ending: Ending, now: Moment) -> bool {
        self.host.note_statement(now);
        let first = transaction.first_call().filter(|_| ending == Ending::StayOpen && !transaction.has_answered());
        first.is_none_or(|first| {
            let is_under_way = self.keeps_place || self.retries.awaits(transaction, now);
            self.host.enter(Wording::of(&first.statement), is_under_way)
        })
    }

    /// Half of a timeout is left for the work itself.
    pub async fn wait_at_door(&mut self, limit: TimeLimit) -> Result<bool, Cancelled> {
        self.host.wait_at_door(limit.left(self.host.now()).map(|left| left / 2)).await
    }

    /// Gives what has become of the `request`, if it may not be sent.
    pub(super) async fn enter_with_write(&mut self, request: &Request, limit: TimeLimit) -> Option<Submission> {
        if request.is_under_way || self.host.enter(self.retries.wording()?, self.queue_id.is_some()) {
            return None;
        }
        let entered = Box::pin(self.wait_at_door(limit)).await;
        let refused = Submission { outcome: Outcome::Refused(Refusal::Overloaded), was_cancelled: entered.is_err() };
        (!matches!(entered, Ok(true))).then_some(refused)
    }
}
