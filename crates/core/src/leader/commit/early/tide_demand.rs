//! Decides whether a site's transactions need the clock to wait for them at a tide, and whether fences get in their way
//! so often that they need tides to run at all.

use std::time::Duration;

use tidemark_base::SiteId;

use crate::Tuning;
use crate::context::Context;
use crate::leader::commit::transactions::Transactions;
use crate::leader::commit::waiting::TransactionId;

/// This many transactions meeting fences in one period is more than chance.
const CONTENDED_COUNT: usize = 8;
/// A tide waits for this many of the transactions that have yet to run.
const QUEUED_AWAITED_MAX: u64 = 32;

#[derive(Default)]
pub(in crate::leader) struct TideDemand {
    /// While the clock is at a tide: the first transaction that came after it got there.
    latecomers: Option<TransactionId>,
    /// How often a transaction has met a fence since the last tide.
    fenced_count: usize,
    may_starve: bool,
}

impl TideDemand {
    /// The transactions that came after the clock reached this tide start here. Other sites are waiting for the tide to
    /// turn, so those get their first run only after it has.
    pub fn latecomers(&self) -> TransactionId {
        self.latecomers.unwrap_or(TransactionId::MAX)
    }

    /// Whether the tide, which the clock has reached, should not turn yet. It waits for the transactions that could run
    /// now, and for those that wait on an early fence of a site below this one, if `is_awaited` holds for that site.
    pub fn holds(
        &mut self,
        transactions: &Transactions,
        context: &Context,
        is_awaited: impl Fn(SiteId) -> bool,
    ) -> bool {
        // Latecomers are not waited for, or a busy site would never move on. Nor is a backlog, or it would hold up every site below.
        let latecomers = *self.latecomers.get_or_insert_with(|| transactions.id_behind(QUEUED_AWAITED_MAX));
        let mut from_below = transactions.waiting.fencing().filter(|&site| context.is_above(site));
        transactions.has_runnable(latecomers) || from_below.any(is_awaited)
    }

    /// A transaction that has been here for `waited` must wait for another site's fence.
    pub fn note_fenced(&mut self, tuning: &Tuning, waited: Duration, is_standing: bool) {
        self.fenced_count += 1;
        self.may_starve |= self.fenced_count >= CONTENDED_COUNT || waited > tuning.timeouts.stall / 2 || is_standing;
    }

    /// Whether, since the last call, fences have got in transactions' way so much that some might starve.
    pub fn take_starvation_warning(&mut self) -> bool {
        std::mem::take(&mut self.may_starve)
    }

    pub fn turn_tide(&mut self) {
        (self.latecomers, self.fenced_count) = (None, 0);
    }
}
