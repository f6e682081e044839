//! Tells whether the client threads have any time to spare.
//!
//! Now and then a statement sends a probe to the back of its thread's queue. If many statements went ahead of it, it goes round again. A
//! thread is saturated if that goes on for a while with no break. One that has only been stalled works off its clump, and the next round
//! finds nobody ahead.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidemark_base::Moment;

/// From the end of one probe to the next. If its task is lost, the next follows after the longer time.
const INTERVAL: Duration = Duration::from_millis(30);
const ROUND_MAX: Duration = Duration::from_secs(2);
const STATEMENTS_AHEAD: u32 = 8;
const SPELL_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Probes {
    statements: AtomicU32,
    next_at: AtomicU64,
}

#[derive(Clone, Copy)]
pub struct Probe {
    sent: Moment,
    /// When its present round began.
    statements: u32,
}

impl Probes {
    /// So far. It wraps around.
    pub fn statements(&self) -> u32 {
        self.statements.load(Relaxed)
    }

    #[inline]
    pub fn note_statement(&self, now: Moment) -> Option<Probe> {
        let (due, statements) = (self.next_at.load(Relaxed), self.statements.fetch_add(1, Relaxed));
        let is_due = now.0 >= due && self.next_at.compare_exchange(due, (now + ROUND_MAX).0, Relaxed, Relaxed).is_ok();
        is_due.then_some(Probe { sent: now, statements })
    }

    /// Gives whether its thread is saturated, and the probe if it must go round again.
    pub fn end_round(&self, now: Moment, probe: Probe) -> (bool, Option<Probe>) {
        let statements = self.statements();
        let goes_on = statements.wrapping_sub(probe.statements) >= STATEMENTS_AHEAD;
        self.next_at.store((now + if goes_on { ROUND_MAX } else { INTERVAL }).0, Relaxed);
        (goes_on && now.since(probe.sent) >= SPELL_MAX, goes_on.then_some(Probe { statements, ..probe }))
    }
}
