//! Decides where a site's early clock should stand while the site has two lanes.
//!
//! It follows no other clock. It runs a [lead](super::lead) ahead of the time, and moves only from one of the site's
//! [stops](super::phases) to another. Its mark and its standing fences move with it, so the sites whose stops come
//! earlier in a phase can read its early rows there. A transaction that reads other sites' rows takes a [turn](super::turns),
//! and so waits for those sites alone, however many lie between them in the order.

use std::time::Duration;

use tidemark_base::{Lane, Moment, Tick};

use super::phases::{Order, Phases};
use super::turns::Turns;
use crate::context::Context;
use crate::network_time::NetworkTime;

pub(in crate::leader) struct EarlyClock {
    phases: Phases,
    hold_max: Duration,
    /// No write may run before this tick. A leader that is new, or was paused, may find the clock long in the past.
    pub floor: Tick,
}

impl EarlyClock {
    pub fn new(context: &Context) -> Self {
        Self {
            phases: Phases::of_lane(context, Lane::Early),
            hold_max: context.tuning.clocks.hold_max,
            floor: Tick::MAX,
        }
    }

    pub fn replan(&mut self, context: &Context) {
        self.phases = Phases::of_lane(context, Lane::Early);
    }

    /// The stop that a clock at `clock` should move to at `early_time`, if it should move.
    pub fn next_stop(&mut self, early_time: Tick, clock: Tick, turns: &Turns) -> Option<Tick> {
        let target = self.phases.last_stop(self.phases.keeping_time(early_time));
        self.floor = self.floor.min(target);
        // Every holder's present waits for this clock, so it waits for transactions only so long.
        let is_standing = turns.is_due_at(clock) && target.since(clock) < self.hold_max;
        (target > clock && !is_standing).then(|| turns.first_due_after(clock).min(target))
    }

    pub fn wake_at(&self, now: Moment, early_time: NetworkTime) -> Moment {
        let last = self.phases.last_stop(self.phases.keeping_time(early_time.at(now)));
        early_time.when(now, self.phases.time_to_reach(self.phases.stop_for(last.next(), Order::Either, 1)))
    }
}
