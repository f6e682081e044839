//! When the site's clock must wait for its transactions, and when they need tides to get their turn at all.

use tidemark_base::{Moment, SiteId, Tick};

use super::{Scheduler, Transaction, Turn};
use crate::leader::waiting::TransactionId;
use crate::site::Frontier;
use crate::stream::FenceId;

/// This many transactions meeting fences in one period is more than chance.
const PRESSING_COUNT: usize = 8;

impl Scheduler {
    pub fn lets_clock_move(&mut self, now: Moment, frontier: &Frontier, target: Tick, tide: Tick) -> bool {
        let is_at_tide = frontier.clock() == tide;
        let step = if is_at_tide { target } else { target.min(tide) };
        !self.long.has_site() && !self.places.holds_clock(now, frontier, step, is_at_tide)
    }

    /// Whether the tide, which the clock has reached, should not turn yet. It waits for those that could run now,
    /// and if the site `is_pressed`, for those that wait on fences from below.
    pub fn holds_tide(&mut self, is_pressed: bool, is_too_slow: impl Fn(SiteId) -> bool) -> bool {
        // Those that came later than the tide are not waited for, or a busy site would never move on.
        let latecomers = *self.tide_latecomers.get_or_insert(TransactionId(self.next_id));
        let has_runnable = self.waiting.has_woken() || self.fresh.front().is_some_and(|&first| first < latecomers);
        has_runnable
            || is_pressed && self.waiting.fencing_from_below(self.context.site).any(|writer| !is_too_slow(writer))
    }

    /// Whether, since the last call, fences have got in transactions' way so much that some might starve.
    pub fn take_pressure(&mut self) -> bool {
        std::mem::take(&mut self.is_pressed)
    }

    pub fn postpone_standing(&mut self, turn: &mut Turn) {
        // A run that has the site to itself was judged by the fences as they stood.
        if !self.long.has_site() {
            self.fences.postpone_standing(turn);
        }
    }

    pub fn turn_tide(&mut self, turn: &mut Turn) {
        (self.tide_latecomers, self.fenced_count) = (None, 0);
        self.fences.turn_tide(turn, &mut self.waiting);
    }

    /// `transaction` must wait for a fence that `writer` has here.
    pub(super) fn note_fenced(&mut self, turn: &Turn, transaction: &Transaction, writer: SiteId, fence: FenceId) {
        self.fenced_count += 1;
        let is_starving = turn.now.since(transaction.arrived) > self.context.tuning.stall / 2;
        let is_standing = turn.ahead.frontier.inbox(writer).is_standing(fence);
        self.is_pressed |= self.fenced_count >= PRESSING_COUNT || is_starving || is_standing;
    }
}
