//! Gets a transaction the rows that it has selected `FOR UPDATE`, or that its retry needs.

use std::sync::Arc;

use tidemark_base::Position;
use tidemark_core::{LockerId, Outcome, Queueing, Request, View};
use tidemark_value::Result;

use super::Runner;
use crate::job::TimeLimit;
use crate::{Host, Submission, errors, transaction};

impl<H: Host> Runner<H> {
    /// Claims the transaction's rows at this node. If they are free, it has them without asking the leader.
    pub(super) fn take_free_rows(&mut self, queueing: &transaction::Queueing) -> bool {
        let (rows, read_at, now) = (queueing.rows(), queueing.read_at(), self.host.now());
        let claim = |view: Arc<View>| view.claim_rows(now, &mut self.claim, &rows, read_at.unwrap_or(Position::MIN));
        let are_free = self.host.view().is_some_and(claim) && read_at.is_some();
        if are_free {
            let id = *self.queue_id.get_or_insert_with(|| LockerId(self.host.random()));
            self.host.announce_rows(id, rows);
        }
        are_free
    }

    /// Waits at the leader to be first in the queues for its rows. Gives the outcome of that request.
    pub(super) async fn queue(&mut self, queueing: &transaction::Queueing, limit: &mut TimeLimit) -> Result<Outcome> {
        let id = *self.queue_id.get_or_insert_with(|| LockerId(self.host.random()));
        let request = Request { queueing: Some(Queueing::Join(id, queueing.rows())), ..queueing.request() };
        // A read has its answer already, and must not fail for want of a turn.
        let is_read = queueing.is_for_next_transaction();
        let timeout = limit.timeout.map(|timeout| if is_read { timeout / 2 } else { timeout });
        let began = self.host.now();
        // That ends the wait without an error: the line cannot tell whether those ahead have a conflicting lock.
        let lock_timeout = queueing.lock_timeout().filter(|&it| limit.left(began).is_none_or(|left| it < left));
        let wait = lock_timeout.map_or(TimeLimit { timeout, ..*limit }, |it| TimeLimit { began, timeout: Some(it) });
        let Submission { outcome, was_cancelled } = self.submit(request, wait).await;
        self.keeps_place = is_read && matches!(outcome, Outcome::Finished(_)) && !was_cancelled;
        limit.restart_defaults(self.host.now());
        match outcome {
            _ if was_cancelled => Err(errors::cancelled()),
            Outcome::Finished(_) => Ok(outcome),
            _ if limit.has_timed_out(self.host.now()) && !is_read => Err(errors::timed_out()),
            _ => Ok(outcome),
        }
    }
}
