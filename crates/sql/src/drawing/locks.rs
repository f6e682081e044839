//! A run's side of [`crate::advisory`] and [`crate::claims`].

use tidemark_value::Timestamp;

use super::Drawn;
use crate::advisory::LockCall;

impl Drawn {
    /// None if the session has yet to make the call.
    pub(crate) fn lock_result(&mut self, call: LockCall) -> Option<(bool, Timestamp)> {
        let made = self.supply.locks.iter().position(|&(made, ..)| made == call);
        self.shortfall.lock = self.shortfall.lock.or(made.is_none().then_some(call));
        made.map(|at| self.supply.locks.remove(at)).map(|(_, has_succeeded, ended)| (has_succeeded, ended))
    }

    /// The calls that succeeded for an earlier run of the statement, and that this run has not made. None if there are none.
    pub fn take_unused_locks(&mut self) -> Option<Vec<LockCall>> {
        let unused = self.supply.locks.drain(..).filter_map(|(call, has_succeeded, _)| has_succeeded.then_some(call));
        Some(Vec::from_iter(unused)).filter(|unused| !unused.is_empty())
    }

    pub(crate) fn want_claims(&mut self) {
        self.shortfall.lacks_claims = true;
    }
}
