//! Has the leader say how recent a run on this node must be, where the node's own clock cannot.
//!
//! A statement that can write and has failed or changed nothing must see all that any site has acknowledged. So must the reads that
//! follow it, until a write is sure to have them replayed, and a read that allows no lag. The leader is asked for a position that is
//! recent enough for what was read, and the transaction runs again, and stays, at or after that.
//! A block that allows no lag has every writer asked before its first answer, since its snapshot cannot move afterwards.

use tidemark_base::Fragment;
use tidemark_core::{CopiesRead, Freshness, LockerId, Outcome, Refusal, Reliance, Request};
use tidemark_executor::Program;

use super::{Execution, Running, State};
use crate::transaction::{Ending, Receipt, Transaction};
use crate::{Submission, errors, request_for};

pub struct Confirming(pub(super) Execution, pub(super) Doubt);

/// The reads that the leader must confirm, and what is demanded of them beyond what any write is sure to see.
pub(super) struct Doubt {
    reads: CopiesRead,
    freshness: Freshness,
    may_read_more: bool,
}

impl Transaction {
    /// What must be confirmed of a write that has come upon another owner's row, which may have changed hands since.
    pub(super) fn doubt_of_owner(&self) -> Option<Doubt> {
        let mut reads = self.confirmed_reads.clone();
        reads.merge(self.interactive.as_ref()?.copies_read()).then(|| Doubt {
            reads,
            freshness: Freshness::default(),
            may_read_more: false,
        })
    }

    /// What must be confirmed of its latest run on this node. `read_on_view` counts if that had no snapshot.
    pub(super) fn doubt(
        &self,
        is_fruitless_write: bool,
        ending: Ending,
        receipt: &Receipt,
        read_on_view: &CopiesRead,
    ) -> Option<Doubt> {
        let (interactive, demanded) = (self.interactive.as_ref(), self.demands.read.freshness);
        // Its rows were granted by the leader too, and its clock may be standing still for this block.
        let is_at_grant = interactive.is_some_and(|it| it.has_had_rows) && receipt.went_back_for.is_none();
        let allows_no_lag = demanded.wants_present() && !is_at_grant && self.demands.exactly_at.is_none();
        // A snapshot that has given answers moves at the risk of changing them. It does so only if the limit has been set since.
        let may_read_more =
            allows_no_lag && self.unconfirmed.is_none() && (ending == Ending::StayOpen || self.has_answered());
        let wants_present = may_read_more || allows_no_lag && !self.has_answered();
        // A wait would cost it its lease or its window, which only a block that will write has any use for.
        let will_write = ending == Ending::StayOpen && (is_at_grant || self.pass.is_some() || self.habit.is_some());
        let read = interactive.map_or(read_on_view, |it| it.copies_read());
        // Even a confirmation that asks nobody gives a newer position, which a report copy would have to reach.
        let is_settled = |(rows, summary): (Fragment, _)| {
            self.location.plan.waives(rows.table.layout) || self.confirmed_reads.iter().any(|it| it == (rows, summary))
        };
        let follows_fruitless_write = self.needs_confirming() && !will_write && !read.iter().all(is_settled);
        if !is_fruitless_write && !follows_fruitless_write && !wants_present {
            return None;
        }
        let mut reads = self.confirmed_reads.clone();
        let has_read_more = reads.merge(read);
        let freshness = Freshness { max_lag: demanded.max_lag.filter(|_| wants_present), after: None };
        // Only the leader knows how far the site's own rows have got.
        let lacks_present = (wants_present || is_fruitless_write && !is_at_grant) && !self.has_seen_present;
        (has_read_more || may_read_more || lacks_present).then_some(Doubt { reads, freshness, may_read_more })
    }

    /// The refusal, if it allows no lag and has read the rows of a writer that did not say how far it had answered.
    pub(super) fn unconfirmed_read(&self, receipt: &Receipt) -> Option<Refusal> {
        let (unconfirmed, read) = (self.unconfirmed.as_ref()?, self.interactive.as_ref()?.copies_read());
        let mut later = read.iter().filter(|read| self.confirmed_reads.iter().all(|confirmed| confirmed != *read));
        let &(owner, site) = later.find_map(|(read, _)| unconfirmed.iter().find(|it| it.0 == read.owner))?;
        Some(Refusal::Behind { owner: Some(owner), site, lag: receipt.lag })
    }
}

impl Confirming {
    pub fn request(&self, locker: Option<LockerId>) -> Request {
        let (reads, may_read_more) = (self.1.reads.clone(), self.1.may_read_more.then_some(true));
        let is_of_own_rows = reads.iter().next().is_none() && !self.1.may_read_more;
        let is_only_question = (is_of_own_rows && self.1.freshness.wants_present()).then_some(());
        let reliance = Some(Box::new(Reliance { reads, locker, may_read_more, is_only_question }));
        // Any position that the leader gives is after its site's acknowledged writes, so that need not wait for a clock.
        let freshness = if is_only_question.is_some() { Freshness::default() } else { self.1.freshness };
        let is_under_way = self.0.transaction.has_answered();
        let confirmed = self.0.transaction.confirmed_by_window();
        Request { is_under_way, reliance, freshness, confirmed, ..request_for(&Program::empty()) }
    }

    pub fn resume(mut self, submission: Submission) -> State {
        let transaction = &mut *self.0.transaction;
        let present = match submission.outcome {
            _ if submission.was_cancelled => return State::failed(errors::cancelled()),
            Outcome::Finished(finished) => {
                if self.1.may_read_more {
                    transaction.unconfirmed = Some(finished.unconfirmed.unwrap_or_default());
                }
                finished.position
            }
            Outcome::Refused(refusal) => return State::refused(refusal),
            Outcome::Unknown => return State::refused(Refusal::Unreachable(transaction.location.site)),
        };
        transaction.stay_after(Some(present));
        (transaction.has_seen_present, transaction.confirmed_reads) = (true, self.1.reads);
        transaction.restart_from(present);
        State::Running(Running(self.0))
    }
}
