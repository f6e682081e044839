//! Has the locks of a forwarded transaction judged at its client's site too, where others that hold the same rows may commit.
//!
//! Those that its client was given end there before its COMMIT is sent on, so it can still lose. Those that it takes as it commits
//! end there before its client is answered, so that the others lose.

use tidemark_base::{RowLock, encoding};
use tidemark_core::{Outcome, Refusal, Request};
use tidemark_executor::{Call, End, Input, Program, Report, Statement};

use super::forwarding::refused_at;
use super::{Execution, FinishedRun, State};
use crate::transaction::Conclusion;
use crate::{Submission, errors, request_for};

pub struct EndingLocks {
    execution: Execution,
    /// The run that has committed, if one has.
    committed: Option<FinishedRun>,
}

impl Execution {
    /// It is about to commit at another site.
    pub(super) fn end_held_locks(mut self) -> State {
        self.has_ended_locks = true;
        match self.transaction.held_locks() {
            locks if locks.is_empty() => self.send_to_leader(),
            locks => self.end_locks(locks, None),
        }
    }

    pub(super) fn end_locks(self, locks: Vec<RowLock>, committed: Option<FinishedRun>) -> State {
        let program = Program::of(Call::new(Statement::plain(""), Input::Locks(locks)));
        let request = Request { is_under_way: true, has_claims: Some(()), ..request_for(&program) };
        State::EndingLocks(Box::new(EndingLocks { execution: self, committed }), Box::new(request))
    }
}

impl EndingLocks {
    pub fn resume(self: Box<Self>, submission: Submission) -> State {
        let execution = self.execution;
        if let Some(run) = self.committed {
            return execution.conclude(run);
        }
        let own_site = execution.transaction.location.site;
        match submission.outcome {
            Outcome::Finished(finished) => match encoding::decode::<Report>(&finished.answer).map(|it| it.end) {
                Ok(End::Done) => execution.send_to_leader(),
                Ok(End::Failed(error)) => State::failed(error),
                _ => State::failed(errors::internal("the answer about this transaction's locks cannot be read")),
            },
            _ if execution.is_recorded_elsewhere => State::Concluded(Conclusion::InDoubt),
            _ if submission.was_cancelled => State::failed(errors::cancelled()),
            Outcome::Unknown => refused_at(None, Refusal::Unreachable(own_site)),
            Outcome::Refused(refusal) => refused_at(None, refusal),
        }
    }
}
