//! The stops at which late transactions are waiting for their turn. See [`super::phases`].
//!
//! Other sites' late clocks are always a link ahead of what has been heard of them. So a transaction that needs their
//! late rows exactly can run only while its own site's clock stands still. The site's other transactions go on meanwhile,
//! at that same tick.
//!
//! Standing still cannot deadlock, because a clock waits only for lower positions: for other clocks to reach its stop,
//! and for fences that start before it. The transactions behind those fences run, or else postpone them to a later stop.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{SiteId, Tick};

use super::phases::Phases;
use crate::context::Context;

/// With this many turns asked for within a phase or two, the clock moves only from stop to stop.
const ALTERNATING_FROM: u32 = 6;

pub(in crate::leader) struct Turns {
    context: Arc<Context>,
    phases: Phases,
    /// How many transactions are due at each stop. None has zero.
    due: BTreeMap<Tick, u32>,
    /// How many turns have been asked for lately, and since when they have been counted.
    recent: (u32, Tick),
    alternating_until: Tick,
}

impl Turns {
    pub fn new(context: Arc<Context>) -> Self {
        Self {
            phases: Phases::new(&context),
            context,
            due: BTreeMap::new(),
            recent: (0, Tick(0)),
            alternating_until: Tick(0),
        }
    }

    /// Gives a transaction that waits for `partners` a `turn` at or after `from`, unless it has one, and returns it.
    pub fn assign(&mut self, time: Tick, turn: &mut Option<Tick>, from: Tick, partners: &[SiteId]) -> Tick {
        if let Some(stop) = turn.filter(|&stop| stop >= from) {
            return stop;
        }
        self.leave(turn);
        let partners: Vec<_> = partners.iter().map(|&site| self.context.placement().rank(site)).collect();
        // A clock that has fallen behind skips the phases that are long over.
        let stop = self.phases.stop_for(from.max(self.phases.last_stop(time - self.phases.length() / 2)), &partners);
        *self.due.entry(stop).or_default() += 1;
        let (count, since) = self.recent;
        self.recent = if time.since(since) < 2 * self.phases.length() { (count + 1, since) } else { (1, time) };
        if self.recent.0 >= ALTERNATING_FROM {
            self.alternating_until = time + 4 * self.phases.length();
        }
        *turn.insert(stop)
    }

    pub fn leave(&mut self, turn: &mut Option<Tick>) {
        let Some(stop) = turn.take() else { return };
        let count = self.due.get_mut(&stop).expect("a transaction's turn is counted");
        *count -= 1;
        if *count == 0 {
            self.due.remove(&stop);
        }
    }

    pub fn is_due_at(&self, clock: Tick) -> bool {
        self.due.contains_key(&clock)
    }

    /// How far a clock at `clock` may move toward `target`. While turns are in demand it stays at each stop for the whole
    /// phase, so that a transaction that comes meanwhile can use the marks that are already here.
    pub fn bound(&self, time: Tick, clock: Tick, target: Tick) -> Tick {
        let target = if time < self.alternating_until { self.phases.last_stop(target) } else { target };
        self.due.range(clock.next()..).next().map_or(target, |(&stop, _)| stop.min(target))
    }
}
