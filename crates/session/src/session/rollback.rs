//! What a rollback means for the two things that are not rows. As in PostgreSQL, it releases the transaction's advisory locks and claims that
//! were taken since its savepoint, and it does not take a sequence back.

use std::ops::Range;

use tidemark_executor::{Call, Input, Program, Statement, errors};
use tidemark_sql::SetCounters;
use tidemark_value::Result;

use super::Session;
use crate::job::TimeLimit;
use crate::replies::Style;
use crate::settings::Settings;
use crate::transaction::{Conclusion, Ending};
use crate::{Host, request_for};

impl<H: Host> Session<H> {
    /// It waits until every call is answered, since a ROLLBACK TO never happened if a call that was sent before it fails.
    pub(super) fn release_undone_locks(&mut self) {
        let transaction = self.block.transaction.as_ref().filter(|_| self.runner.locks.may_have_undone);
        if let Some(transaction) = transaction.filter(|transaction| !transaction.has_unanswered()) {
            self.runner.claims.iter_mut().for_each(|claims| claims.keep_only(&transaction.claimed_rows()));
            self.runner.locks.release_undone(|| transaction.calls_in_force());
        }
    }

    /// Before it closes for good the `portals` with these numbers, and the cursors from `first_cursor` on. That is to be skipped if an
    /// earlier call fails, and one that is older than a savepoint may outlast the failure.
    pub(super) async fn answer_before_closing(&mut self, portals: Range<u64>, first_cursor: u64) -> Result<()> {
        let may_outlast = self.block.savepoints.newest().filter(|_| self.replies.has_gaps()).is_some_and(|newest| {
            self.portals.has_named(portals.start..portals.end.min(newest.portals))
                || first_cursor < newest.cursors && !self.cursors.is_empty()
        });
        if may_outlast { self.execute_calls(Ending::StayOpen).await } else { Ok(()) }
    }

    /// The same before an Execute. A portal is used up by its own, and by any write.
    pub(super) async fn answer_before_executing(&mut self) -> Result<()> {
        match self.block.savepoints.newest().and_then(|_| self.portals.oldest_unexecuted()) {
            Some(number) => Box::pin(self.answer_before_closing(number..number + 1, u64::MAX)).await,
            None => Ok(()),
        }
    }

    /// After a ROLLBACK TO.
    pub(super) fn keep_counters_in_block(&mut self) -> Result<()> {
        let Some(transaction) = &self.block.transaction else { return Ok(()) };
        let (counters, is_read_only) = (&self.runner.last_values.set, self.block.read_only == Some(true));
        if is_read_only || counters.is_empty() && !transaction.may_have_unanswered_setval() {
            self.block.savepoints.may_have_undone_setval |= is_read_only;
            return Ok(());
        }
        self.add_call(advance(counters.clone()), Style::Silent)
    }

    /// After a transaction that was rolled back, in whole or perhaps in part. This takes a transaction of its own.
    pub(super) async fn keep_counters(&mut self) {
        let counters = std::mem::take(&mut self.runner.last_values.set);
        if !counters.is_empty() && !Box::pin(self.commit_alone(advance(counters))).await {
            self.replies.warn(&errors::setval_rolled_back(), self.settings.notice_level);
        }
    }

    /// The same for a connection that ends. It must not wait, since a client that has left cancels whatever it waits for.
    pub(super) fn leave_counters(&mut self) {
        let counters = std::mem::take(&mut self.runner.last_values.set);
        if !counters.is_empty() {
            let program = Program { identity: self.runner.identity.clone(), ..Program::of(advance(counters)) };
            self.host().submit_and_forget(request_for(&program));
        }
    }

    /// Returns whether the `call` is known to have committed, and with no warning.
    async fn commit_alone(&mut self, call: Call) -> bool {
        let (mut transaction, began) = (self.begin_transaction(), self.host().now());
        if transaction.add(call, began, &Settings::default()).is_err() {
            return false;
        }
        let (newest_seen, limit) = (self.history.newest_seen(), TimeLimit { began, timeout: None });
        let (conclusion, _) = self.runner.execute(transaction, Ending::Commit, false, newest_seen, limit).await;
        self.runner.release(None);
        let Conclusion::Committed(results) = conclusion else { return false };
        self.history.note_seen(results.receipt.position);
        results.answers.iter().all(|answer| answer.notices.is_empty())
    }
}

/// Its text only tells the session whether it is sure to write. Like a driver's look-up, it has no part in a request id.
fn advance(counters: SetCounters) -> Call {
    let text = if counters.is_empty() { "SELECT" } else { "SELECT pg_catalog.setval(NULL, NULL)" };
    Call { is_lookup: true, ..Call::new(Statement::plain(text), Input::Advance(counters)) }
}
