//! Asks a transaction's own site about its request id, before its client is given an answer that has been computed on this node.

use std::collections::BTreeSet;

use tidemark_base::{Fragment, OwnerId, encoding};
use tidemark_core::{Outcome, Refusal, Request};
use tidemark_executor::{Answer, DroppedCalls, End, Program, Referral, Report, RequestId};
use tidemark_sql::Rights;
use tidemark_value::{SqlError, sqlstate};

use super::{Execution, FinishedRun, State};
use crate::transaction::{Cause, Conclusion, Ending, Receipt, Transaction, is_same_without_begin};
use crate::{Submission, errors, request_for};

/// A read with a larger answer does not use its request id up: keeping the answer would cost more than reading again.
const RECORDED_READ_BYTES_MAX: usize = 1 << 20;

/// It has run on this node. Only the leader knows whether its request id has been used, and only it can use the id up.
pub struct CheckingRequestId {
    execution: Execution,
    /// None for a transaction that is repeating, and so does not run.
    run: Option<Result<FinishedRun, Cause>>,
    program: Program,
}

/// What a transaction need not ask again about its request id.
#[derive(Default)]
pub struct Findings {
    /// The other owners among whose rows its leader has looked for an earlier attempt.
    owners: BTreeSet<OwnerId>,
    /// Whether a fruitless write has asked no owner, as it [stayed at home](Execution::stays_home).
    has_spared_owners: bool,
    /// The referrals under which no attempt can commit any more.
    pub(super) withdrawn: Vec<Referral>,
}

impl Execution {
    /// After a run on this node, the leader is asked about the request id before the client's first answer under it, and to use
    /// the id up if the transaction commits without having written. The calls are never sent.
    ///
    /// It is asked again whenever the run may have come to see another attempt: the snapshot has moved on, or has read the rows of
    /// a further owner that such an attempt could have written.
    pub(super) fn check_request_id(mut self, run: FinishedRun, rights: Rights) -> State {
        self.rights = rights;
        self.transaction.has_tried_to_write |=
            self.is_fruitless_write || run.report.answers.iter().any(|answer| answer.can_write);
        // A reader has no effects to repeat, and may not fill the disk with ids.
        if !rights.may_write() || !self.transaction.has_request_id() {
            return self.await_window(run);
        }
        let commits = self.ending == Ending::Commit && matches!(run.report.end, End::Done);
        let position = Some(run.receipt.position);
        let stays_home = self.stays_home(&run.report);
        let has_spared = &mut self.transaction.request_id_findings.has_spared_owners;
        let owes_question = self.is_fruitless_write && std::mem::replace(has_spared, stays_home) && !stays_home;
        let asks_all = commits || owes_question || self.transaction.request_id_checked_for < position;
        let copies = BTreeSet::from_iter(self.transaction.copies_relied_on().filter(|&it| self.may_be_written(it)));
        let owners = &mut self.transaction.request_id_findings.owners;
        let known = owners.len();
        owners.extend(copies.iter().map(|it| it.owner));
        let is_due = asks_all || owners.len() > known;
        let Some(request_id) = is_due.then(|| self.request_id()).flatten() else { return self.await_window(run) };
        let request_id = request_id.having_read(copies);
        self.transaction.request_id_checked_for = self.transaction.request_id_checked_for.max(position);
        let answers = &run.report.answers;
        let mut program = self.transaction.program.with_calls(Vec::new());
        let early = &self.transaction.early_answers;
        let bytes = early.bytes() + answers.iter().map(Answer::bytes_to_record).sum::<usize>();
        program.commit = commits && bytes <= RECORDED_READ_BYTES_MAX && !early.has_overflowed();
        program.request_id = Some(Box::new(match program.commit {
            true => request_id.after(early.clone()).for_read(run.receipt.position, run.receipt.lag, answers),
            false => request_id,
        }));
        match asks_all {
            true => self.ask_sites_about_request_id(Some(Ok(run)), program),
            false => self.ask_leader_about_request_id(Some(Ok(run)), program),
        }
    }

    /// Whether its block goes on, and none of this run's statements can have been meant to write another site's rows. A draw, or a write
    /// that has left only this site's rows alone, is then no "sold out" from an owner, and a local booking must wait for nobody.
    pub(super) fn stays_home(&self, report: &Report) -> bool {
        let mut writes = report.answers.iter().filter(|it| it.can_write && (it.is_fruitless || it.can_change_rows));
        self.ending == Ending::StayOpen
            && (matches!(report.end, End::Done) || report.has_failed_at_home)
            && writes.all(|it| it.notes.has_stayed_home)
    }

    /// For a transaction that cannot run. The program has no calls, and does not commit.
    pub(super) fn ask_if_repeat(self, cause: Option<Cause>) -> State {
        let mut program = self.transaction.program.with_calls(Vec::new());
        program.request_id = self.request_id().map(Box::new);
        self.ask_sites_about_request_id(cause.map(Err), program)
    }

    pub(super) fn ask_leader_about_request_id(
        self,
        run: Option<Result<FinishedRun, Cause>>,
        mut program: Program,
    ) -> State {
        if let Some(referring) = self.referring_for_run_at(None) {
            program.request_id = program.request_id.map(|id| Box::new(id.referring(Some(referring))));
        }
        let request = Request { awaits_standby: self.transaction.demands.awaits_standby, ..request_for(&program) };
        State::CheckingRequestId(Box::new(CheckingRequestId { execution: self, run, program }), Box::new(request))
    }

    pub(super) fn request_id(&self) -> Option<RequestId> {
        let Transaction { request_id, program, calls_before_block, answered, .. } = &*self.transaction;
        let id = RequestId::new(
            request_id.clone()?,
            &program.calls,
            &self.transaction.calls_in_force(),
            *calls_before_block,
            &self.transaction.dropped_calls,
        );
        let id = id.whole_if(self.ending == Ending::Commit);
        Some(match self.ending {
            Ending::Rollback => id,
            _ if !self.is_block => id.with_answers(*answered),
            _ if program.calls.iter().all(is_same_without_begin) => id.leaving_short_answers(*answered),
            _ => id,
        })
    }

    /// For a `program` that queues for rows. A write to a group's rows fences its request id too, and the block's COMMIT must find
    /// that fence with the others.
    pub(super) fn request_with_fences_for_id(&self, program: &Program) -> Request {
        let Transaction { request_id, location, program: own, .. } = &*self.transaction;
        let placement = &location.plan.placement;
        let is_shared = |owner| matches!(placement.writers(owner), all @ [_, _, ..] if all.contains(&location.site));
        let Some(name) = request_id.as_ref().filter(|_| placement.owners().any(is_shared)) else {
            return request_for(program);
        };
        let id = RequestId::new(name.clone(), &[], &[], 0, &DroppedCalls::default()).only_to_fence();
        request_for(&Program { request_id: Some(Box::new(id)), identity: own.identity.clone(), ..program.clone() })
    }

    /// Whether another attempt could have written these rows of another site or of a group.
    fn may_be_written(&self, rows: Fragment) -> bool {
        let (plan, here) = (&self.transaction.location.plan, self.transaction.location.site);
        plan.placement.writers(rows.owner).contains(&here) || plan.destination(here, rows).is_some()
    }
}

impl CheckingRequestId {
    /// The request had no calls, so whatever became of it, the transaction has written nothing.
    pub fn resume(self, submission: Submission) -> State {
        let Self { mut execution, run, program } = self;
        let report =
            if let Outcome::Finished(it) = &submission.outcome { encoding::decode(&it.answer).ok() } else { None };
        if let Some(Report { referral: Some(standing), .. }) = report {
            return execution.withdraw(*standing, Some((run, program)));
        }
        let lock_error = if let Some(Err(Cause::Error(error))) = &run { Some(error.clone()) } else { None };
        let is_done = matches!(&run, Some(Ok(run)) if matches!(run.report.end, End::Done));
        let proceed = |execution: Execution| match run {
            Some(Ok(run)) => execution.await_window(run),
            Some(Err(cause)) => State::Concluded(Conclusion::Failed(None, cause)),
            None => State::failed(SqlError::new(
                sqlstate::SERIALIZATION_FAILURE,
                "the rest of this request's first answer is gone",
            )),
        };
        // Its client takes a write that has changed nothing for the request's outcome, and another attempt may have another.
        let commits_write = execution.ending == Ending::Commit
            && is_done
            && execution.transaction.has_tried_to_write
            && !execution.transaction.is_read_only();
        let refusal = match submission.outcome {
            Outcome::Finished(finished) => match report {
                Some(report @ Report { end: End::Repeat(..) | End::RequestIdTaken(_), .. }) => {
                    return execution.conclude(FinishedRun { report, receipt: Receipt::of_leader(finished) });
                }
                Some(Report { end: End::Failed(error), other_destinations, .. })
                    if [sqlstate::REQUEST_IN_DOUBT, sqlstate::STATEMENT_COMPLETION_UNKNOWN].contains(&error.code) =>
                {
                    let homes = other_destinations.map_or_else(Vec::new, |it| it.0);
                    return execution.ask_for_first_answer(&homes, error, program);
                }
                // A repeat is to take a lock that the first attempt took.
                Some(Report { end: End::NeedsValues(shortfalls), .. }) => {
                    execution.transaction.is_repeating = true;
                    return execution.draw(shortfalls);
                }
                _ if commits_write && let Some(error) = execution.lack_of_standby(None, &finished) => {
                    return State::failed(error);
                }
                _ => return proceed(execution),
            },
            _ if execution.is_recorded_elsewhere => return State::Concluded(Conclusion::InDoubt),
            _ if lock_error.as_ref().is_some_and(outranks_refusal) => return proceed(execution),
            _ if submission.was_cancelled => return State::failed(errors::cancelled()),
            Outcome::Refused(refusal) => refusal,
            Outcome::Unknown if commits_write => return State::Concluded(Conclusion::InDoubt),
            Outcome::Unknown => Refusal::Unreachable(execution.transaction.location.site),
        };
        match execution.may_yet_write() || commits_write || lock_error.is_some() || execution.transaction.is_repeating {
            true => State::refused(refusal),
            false => proceed(execution),
        }
    }
}

impl Execution {
    /// Whether its ROLLBACK shows it to be another request than one that has committed. What it was shown may have led it to that.
    pub(super) fn ends_unlike_first(&self) -> bool {
        self.ending == Ending::Rollback
            && self.transaction.ends_unlike_first
            && !self.request_id().is_some_and(|it| it.has_been_shown())
    }

    /// A block that may go on to write must not be shown the effects of its own first attempt as if they were
    /// another's. A transaction that only reads has no effects, and reads go on while nobody can be asked.
    pub(super) fn may_yet_write(&self) -> bool {
        self.ending == Ending::StayOpen && !self.transaction.is_read_only()
    }
}

/// Whether this error from a wait for a lock stands even if the leader cannot say that the request id is unused.
pub(super) fn outranks_refusal(error: &SqlError) -> bool {
    [sqlstate::STATEMENT_COMPLETION_UNKNOWN, sqlstate::QUERY_CANCELED].contains(&error.code)
}
