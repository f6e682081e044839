//! Has a block wait for its window before it is shown anything, if [blocks like it](crate::habits) go on to read other sites' late
//! rows exactly. It then runs again, at the stop at which it will commit. `core/src/leader/commit/windows.rs` has the leader's part.
//!
//! The leader confirms those reads as it would a write's, so the block's COMMIT need not ask their writers again.

use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, Position};
use tidemark_core::{CopiesRead, LockerId, Outcome, Refusal, Reliance, Request, View, Window};
use tidemark_executor::{End, Program};

use super::{Execution, FinishedRun, Running, State};
use crate::habits::{KeysRead, Lesson};
use crate::transaction::{Ending, LEASED_CLIENT_TIME_MAX, Transaction};
use crate::{Submission, errors, request_for};

/// A row that has changed within this time would often change again while a COMMIT waited.
const BUSY_WITHIN: Duration = Duration::from_millis(250);

pub struct AwaitingWindow {
    execution: Execution,
    run: FinishedRun,
    copies: CopiesRead,
    rows: Vec<Bytes>,
    prelude: u8,
}

/// The window that a block has been given.
pub(in crate::transaction) struct Pass {
    pub position: Position,
    /// The reads for which that position is recent enough.
    pub confirmed: CopiesRead,
    /// See [`tidemark_core::RowGrant::is_ahead`].
    is_ahead: bool,
}

impl Execution {
    /// After a run on this node: waits for a window, if this is the call for that, and else goes on.
    pub(super) fn await_window(mut self, run: FinishedRun) -> State {
        let transaction = &mut *self.transaction;
        let is_due = self.ending == Ending::StayOpen
            && matches!(run.report.end, End::Done)
            && self.rights.may_write()
            && transaction.route.site().is_none()
            && !transaction.is_read_only()
            && !transaction.demands.read.freshness.wants_present();
        let calls = transaction.program.calls.len();
        let habit = transaction.habit.take_if(|habit| calls >= habit.calls).filter(|_| is_due);
        // It must not keep others from rows that it has while it waits.
        let Some((habit, interactive)) =
            habit.zip(transaction.interactive.as_ref().filter(|it| it.queued_rows.is_empty()))
        else {
            return self.queue_for_rows(run);
        };
        let mut keys = KeysRead(interactive.keys_read());
        let has_all = keys.0.len() == transaction.answered;
        keys.0.extend(run.report.answers.iter().map(|it| it.notes.reads.iter().map(|read| &read.key).collect()));
        match habit.copies(&keys).filter(|_| has_all) {
            Some(copies) => {
                let (rows, prelude) = (habit.rows(&keys), habit.prelude);
                State::AwaitingWindow(Box::new(AwaitingWindow { execution: self, run, copies, rows, prelude }))
            }
            None => self.queue_for_rows(run),
        }
    }
}

impl AwaitingWindow {
    /// False if the lanes have changed since the habit was learnt, or a partner is too far behind. The block may never read its rows.
    pub fn is_worth_it(&self, view: &View, now: Moment, is_in_crowd: bool) -> bool {
        let awaited = || self.copies.iter().filter(|&(fragment, summary)| view.needs_turn(fragment, summary));
        awaited().next().is_some() && awaited().all(|(fragment, _)| view.keeps_up_with(now, fragment, is_in_crowd))
    }

    pub fn request(&self, locker: LockerId) -> Request {
        Request {
            reliance: Some(Box::new(Reliance {
                reads: self.copies.clone(),
                locker: None,
                may_read_more: None,
                is_only_question: None,
            })),
            window: Some(Box::new(Window {
                locker,
                rows: self.rows.clone(),
                prelude: self.prelude,
                is_retry: self.execution.transaction.remedy.is_some(),
            })),
            freshness: self.execution.transaction.demands.read.freshness,
            is_under_way: self.execution.transaction.has_answered(),
            ..request_for(&Program::empty())
        }
    }

    /// It goes on with the answers that it has, and its COMMIT will wait.
    pub fn resume_without_window(self) -> State {
        self.execution.queue_for_rows(self.run)
    }

    /// It `needs_window` if it is one of [a crowd](crate::window_demand), and its own timeout has not cut its wait short.
    pub fn resume(mut self, submission: Submission, now: Moment, needs_window: bool) -> State {
        let finished = match submission.outcome {
            _ if submission.was_cancelled => return State::failed(errors::cancelled()),
            Outcome::Finished(finished) => finished,
            Outcome::Refused(refusal @ Refusal::Overloaded) => return State::refused(refusal),
            Outcome::Refused(Refusal::TimedOut) if needs_window => return State::refused(Refusal::Overloaded),
            Outcome::Refused(_) | Outcome::Unknown => return self.resume_without_window(),
        };
        let transaction = &mut *self.execution.transaction;
        transaction.restart_after_wait(finished.position, now);
        let is_ahead = finished.grant.as_ref().is_some_and(|grant| grant.is_ahead);
        transaction.pass = Some(Box::new(Pass { position: finished.position, confirmed: self.copies, is_ahead }));
        if let Some((interactive, grant)) = transaction.interactive.as_mut().zip(finished.grant) {
            (interactive.answered_rows, interactive.queued_rows) = (self.rows.len(), self.rows);
            interactive.note_grant(Some(*grant));
        }
        State::Running(Running(self.execution))
    }
}

impl Transaction {
    /// A block that has begun ahead of its window moves up to `view` once that is open. Its rows have not been kept for it until then.
    pub(in crate::transaction) fn follow_window(&mut self, view: &View) {
        let Some(pass) = self.pass.as_mut().filter(|pass| pass.is_ahead) else { return };
        let stop = pass.position.tick;
        pass.is_ahead = !pass.confirmed.iter().all(|(fragment, _)| view.has_late_marks(fragment, stop));
        if !pass.is_ahead && view.position().tick == stop {
            self.restart_from(view.position());
        }
    }

    /// For its requests to the leader. See [`Request::confirmed`].
    pub(super) fn confirmed_by_window(&self) -> Option<Box<CopiesRead>> {
        self.pass.as_ref().map(|pass| Box::new(pass.confirmed.clone()))
    }

    /// What later blocks can learn from this one, which is about to commit. `None` if no window would suit it.
    pub fn lesson(&self, view: &View) -> Option<Lesson<'_>> {
        let interactive = self.interactive.as_ref().filter(|_| self.client_time <= LEASED_CLIENT_TIME_MAX)?;
        let copies = interactive.copies_read().iter();
        let copies = Vec::from_iter(copies.filter(|&(fragment, summary)| view.needs_turn(fragment, summary)));
        // An early row needs a fence, which starts only after several windows.
        let is_suited = !copies.is_empty()
            && self.route.site().is_none()
            && (self.has_written() || self.possible_writes().any(|statement| statement.is_write()))
            && interactive.written_rows().all(|key| view.writes_late(Fragment::of(key)));
        is_suited.then(|| Lesson {
            keys: KeysRead(interactive.keys_read()),
            copies,
            rows: interactive.shown_rows_to_write().collect(),
            has_busy_rows: interactive.has_shown_row_written_within(BUSY_WITHIN),
        })
    }
}
