//! What a transaction's calls have done that would outlast it. Every report of a run that it goes on from is noted here, wherever it ran.
//!
//! That decides how its answers are checked. Once it has written, its COMMIT replays them all at a leader. Until then nothing will, so
//! a transaction that has tried to write has what it reads [confirmed](super::Confirming).

use tidemark_base::RowLock;
use tidemark_executor::{Answer, Report};

use super::Transaction;

impl Transaction {
    pub fn has_written(&self) -> bool {
        self.has_written
    }

    /// For a run on its snapshot.
    pub(super) fn note_effects(&mut self, report: &Report) {
        self.has_written |= report.has_written || report.needs_leader || report.answers.iter().any(|it| it.locks_rows);
        self.has_written |= self.locks_out_writers();
    }

    /// For `answers` to the unanswered calls, which were computed at this `position`.
    pub(super) fn note_locks(&mut self, answers: &mut [Answer], position: tidemark_base::Position) {
        for (call, answer) in self.program.calls[self.answered..].iter_mut().zip(answers) {
            call.locked_at = answer.locks.as_ref().map(|_| position.max(self.route.ran_after.unwrap_or(position)));
            call.locks = answer.locks.take().zip(self.route.ran_after).map(|(mut locks, since)| {
                locks.iter_mut().for_each(|lock| (lock.holder, lock.since) = (self.program.seed, Some(since)));
                locks.into()
            });
        }
    }

    /// The locks that its client has been given and has not rolled back, if it may be forwarded.
    pub(super) fn held_locks(&self) -> Vec<RowLock> {
        let calls = &self.program.calls;
        if calls.iter().all(|call| call.locks.is_none()) {
            return Vec::new();
        }
        let in_force = calls[..self.answered].iter().zip(self.program.calls_in_force()).filter(|(_, it)| *it);
        in_force.filter_map(|(call, _)| call.locks.as_deref()).flatten().cloned().collect()
    }

    /// Whether an unanswered call has a `LOCK TABLE` that should keep writers out. None waits for it, so COMMIT must check the reads.
    fn locks_out_writers(&self) -> bool {
        let mut made = self.unanswered().iter().flat_map(|call| &call.supply).flat_map(|supply| &supply.locks);
        made.any(|&(call, has_succeeded, _)| has_succeeded && call.locks_out_writers())
            && self.demands.exactly_at.is_none()
    }

    /// For a run at a leader, after which it stays open. That tells of an answer only what is sent.
    pub(super) fn note_effects_at_leader(&mut self, report: &Report) {
        let has_written = |answer: &Answer| answer.rows_written > Some(0) || answer.taken.is_some();
        self.has_written |=
            report.has_notified.is_some() || report.answers.iter().any(has_written) || self.locks_out_writers();
        self.has_tried_to_write |= report.answers.iter().any(|answer| answer.rows_written.is_some());
    }

    /// Whether it can write, and yet may end without a replay.
    pub(super) fn needs_confirming(&self) -> bool {
        self.has_been_fruitless && !self.has_written && self.route.site().is_none()
    }
}
