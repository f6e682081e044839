//! Runs the calls that have no answer yet, accounts for them, and gives the client their answers.
//!
//! All that needs no wait is done by plain functions, and that is the whole of most reads and of most statements in a block. Only the
//! rest is a future. Both take the same steps of the transaction's state machine.

use std::time::Duration;

use tidemark_base::{Moment, Position};
use tidemark_core::Refusal;
use tidemark_executor::Answer;
use tidemark_sql::Tag;
use tidemark_value::{Result, SqlError, sqlstate};

use super::{COMMIT_ERRORS, Session};
use crate::block::BlockStatus;
use crate::job::TimeLimit;
use crate::replies::Checkpoint;
use crate::runner::{Runner, Unfinished};
use crate::transaction::{Cause, Conclusion, Ending, Results, Transaction};
use crate::{Cancelled, Host, Metric, Ran, errors};

/// Calls that have begun to run, and have not been answered.
struct UnderWay {
    progress: Result<Conclusion, Box<Unfinished>>,
    /// A block that has yet to begin. The `progress` is then what becomes of it if it may not.
    at_door: Option<Box<Transaction>>,
    ending: Ending,
    limit: TimeLimit,
    is_replayed: bool,
    awaits_standby: bool,
}

impl<H: Host> Session<H> {
    /// Runs the calls that have no answer yet, and fills their gaps. After an error the caller must [`Self::fail`].
    pub(super) async fn execute_calls(&mut self, ending: Ending) -> Result<()> {
        let Some(under_way) = self.begin_calls(ending) else { return Ok(()) };
        // Otherwise each future that leads here would be kilobytes long, and be copied for each statement.
        Box::pin(self.finish_calls(under_way)).await
    }

    /// Gives nothing if there is nothing left to do.
    fn begin_calls(&mut self, ending: Ending) -> Option<Box<UnderWay>> {
        let is_due = |transaction: &mut Box<Transaction>| transaction.has_unanswered() || ending == Ending::Commit;
        let mut transaction = self.block.transaction.take_if(is_due)?;
        if self.block.savepoints.are_used() {
            let memory = || self.memory.reserve();
            self.block.spare = Some(transaction.update_spare(self.block.spare.take(), memory));
        }
        let limit = TimeLimit { began: self.host().now(), timeout: transaction.timeout(&self.settings) };
        // A stream plans its query again, without the session's temporary tables.
        if self.may_stream(&transaction, ending) && self.runner.locks.room().is_none() {
            transaction.allow_stream();
        }
        let is_replayed = ending == Ending::Commit && transaction.has_written();
        self.runner.host.note_running(transaction.unanswered(), &self.settings, &self.runner.location.plan);
        let standby = transaction.await_standby(self.settings.awaits_standby);
        let awaits_standby = matches!(standby, Ok(true));
        let mut at_door = None;
        let progress = if let Err(error) = standby {
            Ok(Conclusion::Failed(None, Cause::Error(error)))
        } else if self.runner.enter(&transaction, ending, limit.began) {
            self.runner.begin(transaction, ending, self.block.has_begun(), self.history.newest_seen(), limit)
        } else {
            at_door = Some(transaction);
            Ok(Conclusion::Failed(None, Cause::Refused(Refusal::Overloaded)))
        };
        match progress {
            Ok(Conclusion::Open(transaction, ref results)) if self.is_plain(results) => {
                let now = self.host().now();
                self.keep_open(transaction, results, now);
                self.reply_at_once(results, ending, now.since(limit.began));
            }
            Ok(Conclusion::Committed(ref results)) if self.is_plain(results) => {
                let latency = self.host().now().since(limit.began);
                self.note_commit(results, false, latency);
                self.reply_at_once(results, ending, latency);
            }
            progress => {
                return Some(Box::new(UnderWay { progress, at_door, ending, limit, is_replayed, awaits_standby }));
            }
        }
        None
    }

    /// Whether there is nothing to them but one short answer, or none.
    #[inline]
    fn is_plain(&self, Results { answers, last_values, receipt, warning, .. }: &Results) -> bool {
        let is_plain = |answer: &Answer| answer.last_values.is_none() && answer.tag != Tag::ExplainAnalyze;
        warning.is_none()
            && last_values.is_none()
            && receipt.absent.is_empty()
            && answers.iter().all(is_plain)
            && self.replies.can_fill_at_once(answers)
    }

    /// What [`Self::finish_calls`] comes to for [plain](Self::is_plain) results.
    fn reply_at_once(&mut self, results: &Results, ending: Ending, wait: Duration) {
        self.note_ran(Some(results), None, ending, wait);
        self.history.note_seen(results.receipt.position);
        self.release_checkpoints(None);
        results.answers.iter().for_each(|answer| self.replies.fill_at_once(answer));
        self.release_undone_locks();
    }

    async fn finish_calls(&mut self, under_way: Box<UnderWay>) -> Result<()> {
        let UnderWay { mut progress, at_door, ending, mut limit, is_replayed, awaits_standby } = *under_way;
        let arrived = limit.began;
        if let Some(transaction) = at_door {
            match Box::pin(self.runner.wait_at_door(limit)).await {
                Ok(true) => {
                    limit.restart_defaults(self.host().now());
                    let (is_block, newest_seen) = (self.block.has_begun(), self.history.newest_seen());
                    progress = self.runner.begin(transaction, ending, is_block, newest_seen, limit);
                    limit.began = arrived;
                }
                Ok(false) => {}
                Err(Cancelled) => progress = Ok(Conclusion::Failed(None, Cause::Error(errors::cancelled()))),
            }
        }
        let (conclusion, is_write) = match progress {
            Ok(conclusion) => (conclusion, false),
            Err(unfinished) => self.runner.finish(unfinished).await,
        };
        let now = self.host().now();
        if let Conclusion::Failed(_, Cause::StaleStatement(statement, _))
        | Conclusion::CallFailed(_, _, Cause::StaleStatement(statement, _)) = &conclusion
        {
            self.statements.note_outdated(statement);
        }
        let (results, mut error) = match conclusion {
            _ if awaits_standby && !conclusion.absent().is_empty() => {
                (None, Some(errors::not_at_standby(conclusion.absent(), &self.runner.location.plan.placement)))
            }
            Conclusion::Open(transaction, results) => {
                self.keep_open(transaction, &results, now);
                (Some(results), None)
            }
            Conclusion::Committed(results) => {
                self.note_commit(&results, is_write, now.since(limit.began));
                (Some(results), None)
            }
            Conclusion::RolledBack(results) => (Some(results), None),
            Conclusion::CallFailed(transaction, results, cause) => {
                self.keep_open(transaction, &results, now);
                (Some(results), Some(self.runner.explain(&cause)))
            }
            Conclusion::InDoubt => (None, Some(errors::outcome_unknown())),
            Conclusion::Failed(results, cause) => {
                let mut error = self.runner.explain(&cause);
                if is_replayed && error.code == sqlstate::QUERY_CANCELED && limit.has_timed_out(now) {
                    error = errors::with_hint_on_replay(error);
                }
                self.history.note_failure(cause, results.as_ref().map(|it| &it.receipt));
                (results, Some(error))
            }
        };
        if let Some(error) = &error {
            self.host().record(Metric::Failed { is_write, code: error.code });
        }
        self.note_ran(results.as_ref(), error.as_ref(), ending, now.since(limit.began));
        self.reply(results, error.as_mut(), ending).await;
        self.release_undone_locks();
        match (error, self.replies.streamed_copy.take()) {
            (Some(error), _) => Err(error),
            (None, Some(copy)) => Box::pin(self.copy_from_stream(*copy, limit)).await,
            (None, None) => Ok(()),
        }
    }

    fn keep_open(&mut self, mut transaction: Box<Transaction>, results: &Results, now: Moment) {
        self.note_definitions(results, None);
        transaction.await_client(now);
        self.block.transaction = Some(transaction);
    }

    fn note_commit(&mut self, results: &Results, is_write: bool, latency: Duration) {
        self.host().record(Metric::Committed { is_write, latency });
        self.history.note_commit(results.receipt.clone());
        self.note_definitions(results, is_write.then_some(results.receipt.position));
    }

    #[inline]
    fn note_definitions(&mut self, results: &Results, committed: Option<Position>) {
        if self.runner.locks.room().is_some() {
            let has_defined = results.answers.iter().any(|answer| answer.has_defined.is_some());
            self.runner.locks.follow_definitions(has_defined, committed);
        }
    }

    fn note_ran(&mut self, results: Option<&Results>, error: Option<&SqlError>, ending: Ending, wait: Duration) {
        let goes_on = self.block.transaction.is_some() || self.block.spare.is_some() && ending == Ending::StayOpen;
        let limits = [self.settings.logged_duration, self.runner.location.plan.settings.log_min_duration_statement];
        let is_slow = limits.iter().any(|limit| limit.includes(wait));
        // A forwarded write has waited by another site's lanes.
        let ran_here = results.is_none_or(|it| it.receipt.ran_at.is_none());
        let waited_read = self.runner.take_waited_read(is_slow && ran_here);
        let ran =
            Ran::new((results, error), (goes_on, ending == Ending::Commit), wait, &self.runner.location.plan.placement);
        self.runner.host.note_ran(&Ran { is_slow, waited_read, ..ran });
    }

    /// The Parses and Closes that came among the calls stand, but for those after the checkpoint that it is `undone_to`.
    fn release_checkpoints(&mut self, undone_to: Option<Checkpoint>) {
        self.statements.release_savepoints(undone_to.map(|checkpoint| checkpoint.statements));
        self.cursors.settle_closes(undone_to.map(|checkpoint| checkpoint.cursors_closed));
    }

    /// Fills the gaps. If there is an `error`, the session goes back to where it was at the first call without an answer.
    async fn reply(&mut self, results: Option<Results>, error: Option<&mut SqlError>, ending: Ending) {
        let answers =
            results.map_or_else(Vec::new, |Results { mut answers, last_values, receipt, warning, .. }| {
                for answer in answers.iter_mut().filter(|answer| answer.tag == Tag::ExplainAnalyze) {
                    answer.rows.extend(receipt.in_words(&self.runner.location.plan.placement));
                }
                self.history.note_seen(receipt.position);
                let drawn = answers.iter().flat_map(|answer| &answer.last_values).chain(&last_values);
                for values in drawn {
                    self.runner.last_values.update(values);
                }
                warning.inspect(|warning| self.replies.warn_before_answers(warning, self.settings.notice_level));
                answers
            });
        let (mut undone_to, has_failed) = (None, error.is_some());
        if let Some(error) = error {
            let checkpoint = self.replies.discard_from(answers.len(), error);
            let is_commit_error = error.context.is_none() && COMMIT_ERRORS.contains(&error.code);
            undone_to = checkpoint;
            checkpoint.inspect(|checkpoint| self.block.savepoints.go_back_to(checkpoint.savepoints));
            self.block.status = match checkpoint {
                Some(checkpoint) if ending != Ending::Commit || !is_commit_error => checkpoint.block,
                _ if ending == Ending::Commit => BlockStatus::None,
                _ => self.block.status,
            };
        }
        self.release_checkpoints(undone_to);
        let (history, Runner { host, location, .. }) = (&self.history, &mut self.runner);
        let show = |name: &str| history.show(name, &location.plan.placement);
        // The client now believes in other columns than the unnamed statement has, and must not execute it again.
        if let Some(replaced) = self.replies.fill_gaps(answers, has_failed, show, host).await
            && self.statements.get("").is_ok_and(|unnamed| unnamed.columns().as_deref() == replaced.columns.as_deref())
        {
            self.statements.remove("");
        }
    }
}
