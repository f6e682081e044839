//! The memory that a run reserves as it goes.

use tidemark_base::{Stop, allocated};

use super::Run;
use crate::context::Context;

/// Room for what is left uncounted on purpose, such as a page of rows, the decoded program and the plans that go into the cache.
const UNCOUNTED_BYTES_MAX: usize = 64 << 20;

impl Run<'_> {
    /// Reserves the memory that the run needs by now. Its writes take less once they are packed to commit.
    pub(super) fn reserve_memory(&mut self) -> Result<(), Stop> {
        let Context { tuning, memory, .. } = &*self.view.context;
        let (for_reads, for_writes) = (self.reads.memory_to_validate(), self.writes.memory());
        let is_promised = self.writes.table_rows() <= tuning.limits.promised_rows;
        let counted = if is_promised { for_reads.max(self.writes.revocable_memory()) } else { for_reads + for_writes };
        let held_bytes = self.held_bytes.max(self.unexplained_bytes(for_reads + for_writes));
        if counted > tuning.limits.transaction_memory_max
            || held_bytes > tuning.limits.statement_memory_max[self.workload]
        {
            return Err(Stop::TooLarge);
        }
        let bytes = for_reads + for_writes + held_bytes;
        if memory[self.workload].is_negligible(bytes) {
            return Ok(());
        }
        if !self.may_reserve {
            return Err(Stop::OutOfMemory);
        }
        // It never shrinks, so a statement that has once been granted its peak is refused later only to let an older one finish.
        let reserve = || Box::new(self.view.context.memory_of(self.budget.sender, self.workload).reserve());
        let reservation = self.writes.reservation.get_or_insert_with(reserve);
        let is_granted = reservation.try_resize(bytes.max(reservation.bytes())) && !reservation.must_give_way();
        if is_granted { Ok(()) } else { Err(Stop::OutOfMemory) }
    }

    /// The backstop for what nobody counts: how much more the run really has than `counted_bytes` and the executor's word explain.
    /// It is taken in place of that word only if it is larger, so the executor may be wrong by half before anything changes.
    fn unexplained_bytes(&self, counted_bytes: usize) -> usize {
        let Some(before) = self.thread_bytes_before else { return 0 };
        let real_bytes = usize::try_from(allocated::thread_bytes().wrapping_sub(before)).unwrap_or(0);
        real_bytes.saturating_sub(counted_bytes + self.held_bytes_peak + UNCOUNTED_BYTES_MAX)
    }
}
