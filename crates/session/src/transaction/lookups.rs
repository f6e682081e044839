//! A block that has only read the catalogs, and then names something that is newer than its snapshot.
//!
//! Its snapshot moves, and a look-up for that name then has another answer. No serial order has both, so it gets `40001`. Only under
//! [`LOOKUPS_MAY_LAPSE`](tidemark_sql::setting::LOOKUPS_MAY_LAPSE) do those look-ups become a transaction of their own.

use super::Transaction;

impl Transaction {
    /// Its snapshot is about to move to a newer schema.
    pub(super) fn outrun_lookups(&mut self) {
        let answered = &mut self.program.calls[..self.answered];
        if !answered.iter().all(|call| call.has_only_looked_up) {
            return;
        }
        match self.demands.lookups_must_hold {
            true => self.demands.has_outrun_lookups = true,
            false => answered.iter_mut().for_each(|call| call.has_lapsed = Some(())),
        }
    }

    pub(super) fn is_outrun_lookup(&self, call: usize) -> bool {
        self.demands.has_outrun_lookups && self.program.calls.get(call).is_some_and(|call| call.has_only_looked_up)
    }
}
