//! Has the leader say how recent a run on this node must be, where the node's own clock cannot.
//!
//! A statement that can write and has failed or changed nothing must see all that any site has acknowledged. So must a read that allows
//! no lag. The leader is asked for a position that is recent enough for what was read, and the transaction runs again, and stays, at
//! or after that.

use tidemark_core::{CopiesRead, Freshness, LockerId, Outcome, Refusal, Reliance, Request};
use tidemark_executor::Program;

use super::{Execution, Running, State};
use crate::transaction::{Receipt, Transaction};
use crate::{Submission, errors, request_for};

pub struct Confirming(pub(super) Execution, pub(super) Doubt);

/// The reads that the leader must confirm, and what is demanded of them beyond what any write is sure to see.
pub(super) struct Doubt {
    reads: CopiesRead,
    freshness: Freshness,
}

impl Transaction {
    /// What must be confirmed of a write that has come upon another owner's row, which may have changed hands since.
    pub(super) fn doubt_of_owner(&self) -> Option<Doubt> {
        let mut reads = self.confirmed_reads.clone();
        reads.merge(self.interactive.as_ref()?.copies_read()).then(|| Doubt { reads, freshness: Freshness::default() })
    }

    /// What must be confirmed of its latest run on this node. `read_on_view` counts if that had no snapshot.
    pub(super) fn doubt(
        &self,
        is_fruitless_write: bool,
        receipt: &Receipt,
        read_on_view: &CopiesRead,
    ) -> Option<Doubt> {
        let (interactive, demanded) = (self.interactive.as_ref(), self.demands.read.freshness);
        // A turn comes from the leader too, and its clock may be standing still for this block.
        let is_at_turn = interactive.is_some_and(|it| it.has_had_turn) && receipt.went_back_for.is_none();
        // A snapshot that has given answers could move only at the risk of changing them, even where the clocks agree.
        let may_move = !self.has_answered() && !is_at_turn && self.demands.exactly_at.is_none();
        let wants_present = demanded.wants_present() && may_move;
        if !is_fruitless_write && !wants_present {
            return None;
        }
        let mut reads = self.confirmed_reads.clone();
        let has_read_more = reads.merge(interactive.map_or(read_on_view, |it| it.copies_read()));
        let freshness = Freshness { max_lag: demanded.max_lag.filter(|_| wants_present), after: None };
        (has_read_more || is_fruitless_write && !self.has_seen_present && !is_at_turn)
            .then_some(Doubt { reads, freshness })
    }
}

impl Confirming {
    pub fn request(&self, locker: Option<LockerId>) -> Request {
        let reliance = Some(Box::new(Reliance { reads: self.1.reads.clone(), locker }));
        let (is_under_way, freshness) = (self.0.transaction.has_answered(), self.1.freshness);
        Request { is_under_way, reliance, freshness, ..request_for(&Program::empty()) }
    }

    pub fn resume(mut self, submission: Submission) -> State {
        let transaction = &mut *self.0.transaction;
        let present = match submission.outcome {
            _ if submission.was_cancelled => return State::failed(errors::cancelled()),
            Outcome::Finished(finished) => finished.position,
            Outcome::Refused(refusal) => return State::refused(refusal),
            Outcome::Unknown => return State::refused(Refusal::Unreachable(transaction.location.site)),
        };
        transaction.stay_after(Some(present));
        (transaction.has_seen_present, transaction.confirmed_reads) = (true, self.1.reads);
        transaction.restart_from(present);
        State::Running(Running(self.0))
    }
}
