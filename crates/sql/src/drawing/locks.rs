//! A run's side of [`crate::advisory`] and [`crate::claims`].

use tidemark_base::{Format, LockKind};
use tidemark_value::Timestamp;

use super::{Drawn, Draws};
use crate::advisory::LockCall;

/// How many locks of each sort a run has taken.
#[derive(Clone, Copy)]
pub(crate) struct LockCounts {
    advisory: usize,
    rows: usize,
}

impl Draws {
    pub(crate) fn count_locks(&self) -> LockCounts {
        LockCounts { advisory: self.taken_locks.len(), rows: self.row_locks.all.len() }
    }

    /// For a handler, which undoes those that were taken since there were so many. Claims stay.
    pub(crate) fn undo_locks(&mut self, before: LockCounts, format: Format) {
        self.row_locks.all.extract_if(before.rows.., |(_, lock)| lock.kind != LockKind::Claim).for_each(drop);
        // They are part of the answer, which an earlier release must be able to give too.
        if self.taken_locks.len() > before.advisory && format >= Format::THIRTEEN {
            self.taken_locks[before.advisory..].iter_mut().for_each(|(_, is_undone)| *is_undone = true);
        }
    }
}

impl Drawn {
    /// None if the session has yet to make the call.
    pub(crate) fn lock_result(&mut self, call: LockCall) -> Option<(bool, Timestamp)> {
        let made = self.supply.locks.iter().position(|&(made, ..)| made == call);
        self.shortfall.lock = self.shortfall.lock.or(made.is_none().then_some(call));
        let (_, has_succeeded, ended) = self.supply.locks.remove(made?);
        if has_succeeded && matches!(call, LockCall::Take { is_for_transaction: true, .. }) {
            self.taken_locks.push((call, false));
        }
        Some((has_succeeded, ended))
    }

    /// The calls that succeeded for an earlier run of the statement, and that this run has not made or has undone. None if there are none.
    pub fn take_unused_locks(&mut self) -> Option<Vec<LockCall>> {
        let unused = self.supply.locks.drain(..).filter_map(|(call, has_succeeded, _)| has_succeeded.then_some(call));
        let undone = self.taken_locks.drain(..).filter_map(|(call, is_undone)| is_undone.then_some(call));
        Some(Vec::from_iter(unused.chain(undone))).filter(|unused| !unused.is_empty())
    }

    pub(crate) fn want_claims(&mut self) {
        self.shortfall.lacks_claims = true;
    }
}
