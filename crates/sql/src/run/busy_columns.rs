//! Busy columns: the numbers that a session names in [`BUSY_COLUMNS`], as it would name [counters](crate::counters).
//!
//! A transaction that writes reads them exactly, at its place in the serial order. But that place may be before another site's
//! write which has been answered, if the write changed nothing else that it reads, and took no number across its bound.
//!
//! They are off unless an application asks, since that narrows the promise of freshness. They save the question to the partner and the wait for a
//! later stop, which are two thirds of such a booking's time. Turn them on if no client acts on another port's number that it was
//! told of a moment before. See journal/windows.md.

use tidemark_base::Summary;

use super::Machine;
use crate::counters;
use crate::error::Result;
use crate::plan::Scan;
use crate::setting::{BUSY_COLUMNS, changed};

impl Machine<'_> {
    /// `summary` with its busy columns marked, if the rows of `scan` in the fragment of `key` are copies, and it shows any.
    #[inline(never)]
    pub fn with_busy_columns(&mut self, scan: &Scan, summary: &Summary, key: &[u8]) -> Result<Option<Summary>> {
        // Code that enforces a rule on the session keeps the whole promise.
        let enforces = self.is_in_definer || self.is_guarding || self.trigger_state.depth > 0;
        let applies = !enforces && !scan.numbers.is_empty() && !self.can_write(key);
        let Some(setting) = changed(self.context.session.settings.as_deref(), BUSY_COLUMNS).filter(|_| applies) else {
            return Ok(None);
        };
        let columns = counters::of_table(BUSY_COLUMNS, setting, &scan.table, self.access)?;
        #[cfg(debug_assertions)]
        let columns = Vec::from_iter(columns.into_iter().map(|it| match crate::Mistake::AwaitNoSellOut.is_planted() {
            true => counters::Counter { detail: tidemark_base::Detail::Clamped { low: 0, high: 0 }, ..it },
            false => it,
        }));
        Ok(self.within_bounds(scan, summary, &columns)?.map(|awaited| summary.awaiting_only(&awaited)))
    }
}
