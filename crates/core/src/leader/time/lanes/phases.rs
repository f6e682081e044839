//! The ticks at which the clocks of both lanes stop for exact reads, and the steps in which late marks go out. Every site
//! works out the same from the plan.
//!
//! Time is cut into *phases*, each a little longer than the longest usual link. A site has one *stop* at the start of each. The
//! stops run down the order of the sites in even phases, and up it in odd ones:
//!
//! ```text
//!   even phase           odd phase            even phase
//! | A B C . . . . . . . | C B A . . . . . . . | A B C . . .
//! ```
//!
//! A site that stands at its stop can read the rows of every site whose stop is later, as soon as that site's clock has
//! got to its own stop, or past it. That takes one link, and does not depend on what either of them runs there. So A reads
//! C's rows in even phases and C reads A's in odd ones, and no wait is a chain. Only a transaction with partners on both
//! sides has to wait until some of them have left their stops. Those all take even phases, so that a chain of them runs down
//! the order once, and never back up.
//!
//! From format 12 on, the late lane's stops have [an order of their own](tidemark_base::Plan::stops), with the busy sites in the middle.
//! While blocks need longer windows, its phases are [stretched](crate::leader::time::chooser::stretch).
//!
//! The early lane's phases begin a few milliseconds before the late lane's. An early answer waits until every late clock has passed
//! its commit, and late clocks that stand at their stops would otherwise do that only a whole phase later.

use std::time::Duration;

use tidemark_base::{Lane, Tick};

use crate::context::Context;

/// A late clock that is only keeping time moves in multiples of this many microseconds.
const GRAIN: u64 = 1000;

#[derive(Clone, Copy)]
pub(in crate::leader) struct Phases {
    index: usize,
    site_count: u64,
    /// In microseconds. A phase is a whole number of steps, and a step a whole number of grains.
    length: u64,
    step: u64,
    /// How long before the round figure each phase begins. It is a whole number of grains.
    head_start: u64,
    /// Turns are taken in one phase in this many. It is odd, so that those phases alternate too.
    spacing: u64,
}

/// Which way the stops must run in the phase in which a transaction takes its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::leader) enum Order {
    Down,
    Up,
    Either,
}

impl Phases {
    pub fn new(context: &Context) -> Self {
        let least = (context.longest_link + context.tuning.clocks.late_slack).as_micros() as u64;
        let steps = least.div_ceil(context.tuning.clocks.late_mark_interval.as_micros() as u64);
        let step = least.div_ceil(steps).next_multiple_of(GRAIN);
        Self {
            index: context.placement().index(context.site),
            site_count: context.placement().site_count() as u64,
            length: steps * step,
            step,
            head_start: 0,
            spacing: 1,
        }
    }

    pub fn of_lane(context: &Context, lane: Lane) -> Self {
        let late = Self::new(context);
        let margin = (context.tuning.clocks.answer_margin.as_micros() as u64 + late.site_count).next_multiple_of(GRAIN);
        Self { head_start: if lane == Lane::Early { margin } else { 0 }, ..late }
    }

    /// With the sites' stops at these [places](tidemark_base::Plan::places_of_stops).
    pub fn with_places(self, context: &Context, places: &[usize]) -> Self {
        Self { index: places[context.placement().index(context.site)], ..self }
    }

    /// With each phase this many `steps` longer than the links call for.
    pub fn stretched(self, context: &Context, steps: u8) -> Self {
        Self { length: Self::new(context).length + u64::from(steps) * self.step, ..self }
    }

    /// By how many steps a phase must be stretched to last for `span`.
    pub fn stretch_for(context: &Context, span: Duration) -> u64 {
        let Self { length, step, .. } = Self::new(context);
        (span.as_micros() as u64).saturating_sub(length).div_ceil(step)
    }

    /// For turns that last `reach`. Two sites that took theirs sooner after each other's would fall ever further behind.
    pub fn spaced_for(self, reach: Duration) -> Self {
        Self { spacing: (reach.as_micros() as u64).div_ceil(self.length) | 1, ..self }
    }

    pub fn length(self) -> Duration {
        Duration::from_micros(self.length)
    }

    /// Where a clock that is only keeping time stands at `time`. Just after a phase begins, that is past every stop.
    pub fn keeping_time(self, time: Tick) -> Tick {
        let offset = self.site_count + 1;
        Tick(time.0.saturating_sub(offset) / GRAIN * GRAIN + offset)
    }

    /// The first time at which such a clock is at or past `tick`.
    pub fn time_to_reach(self, tick: Tick) -> Tick {
        let offset = self.site_count + 1;
        Tick(tick.0.saturating_sub(offset).div_ceil(GRAIN).saturating_mul(GRAIN).saturating_add(offset))
    }

    pub fn step(self) -> Duration {
        Duration::from_micros(self.step)
    }

    pub fn step_count(self) -> u64 {
        self.length / self.step
    }

    /// The start and the end of the step that `tick` is in, if each is `stride` of the shortest. They are counted from the end
    /// of the phase, and none reaches into another.
    pub fn step_around(self, tick: Tick, stride: u64) -> (Tick, Tick) {
        let (phase_start, step) = (tick.0 / self.length * self.length, self.step * stride.min(self.step_count()));
        let end = self.length - (self.length - 1 - (tick.0 - phase_start)) / step * step;
        (Tick(phase_start + end.saturating_sub(step)), Tick(phase_start.saturating_add(end)))
    }

    /// The shortest lead of at least `least` with which the early clock moves just as a step ends, so that one packet takes both marks.
    pub fn lead_from(self, least: Duration) -> Duration {
        let lead = (least.as_micros() as u64 + self.head_start).next_multiple_of(self.step) - self.head_start;
        Duration::from_micros(lead)
    }

    /// The same, but it may fall short by the head start. With whole phases, both clocks then move in one entry.
    pub fn lead_in_whole_steps(self, steps: Duration) -> Duration {
        self.lead_from(steps.saturating_sub(Duration::from_micros(self.head_start)))
    }

    /// This site's last stop at or before `tick`.
    pub fn last_stop(self, tick: Tick) -> Tick {
        let phase = self.phase_of(tick);
        let stop = self.stop(self.index, phase);
        if stop <= tick { stop } else { self.stop(self.index, phase.saturating_sub(1)) }
    }

    /// The last stop of any site in the phase that `tick` is in.
    pub fn end_of_stops(self, tick: Tick) -> Tick {
        Tick(self.start_of(self.phase_of(tick)).saturating_add(self.site_count))
    }

    /// The order for a transaction that reads the rows of `partners`.
    pub fn order_for(self, partners: impl Iterator<Item = usize>) -> Order {
        match partners.filter(|&index| index != self.index).max() {
            None => Order::Either,
            Some(last) if last < self.index => Order::Up,
            Some(_) => Order::Down,
        }
    }

    /// The order in which fewer sites' stops come after this one's.
    pub fn order_with_later_stop(self) -> Order {
        if 2 * self.index as u64 >= self.site_count { Order::Down } else { Order::Up }
    }

    pub fn suits(self, stop: Tick, order: Order) -> bool {
        let phase = self.phase_of(stop);
        phase.is_multiple_of(self.spacing)
            && (order == Order::Either || (order == Order::Down) == phase.is_multiple_of(2))
    }

    /// This site's first stop at or after `from` that suits `order`, counting only one pair of phases in every `stride`.
    pub fn stop_for(self, from: Tick, order: Order, stride: u64) -> Tick {
        let first = self.phase_of(from);
        // The spacing leaves phases empty already.
        let stride = (stride / self.spacing).max(1);
        let last = first.saturating_add((2 * stride + 1) * self.spacing);
        let phases = (first..=last).filter(|phase| (phase / self.spacing / 2).is_multiple_of(stride));
        let mut stops = phases.map(|phase| self.stop(self.index, phase));
        stops.find(|&stop| stop >= from && self.suits(stop, order)).unwrap_or(Tick::MAX)
    }

    fn stop(self, index: usize, phase: u64) -> Tick {
        let index = index as u64;
        let place = if phase.is_multiple_of(2) { index } else { self.site_count - 1 - index };
        Tick(self.start_of(phase).saturating_add(1 + place))
    }

    fn phase_of(self, tick: Tick) -> u64 {
        tick.0.saturating_add(self.head_start) / self.length
    }

    fn start_of(self, phase: u64) -> u64 {
        phase.saturating_mul(self.length).saturating_sub(self.head_start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIDDLE: Phases = Phases { index: 1, site_count: 3, length: 100_000, step: 20_000, head_start: 0, spacing: 1 };

    #[test]
    fn a_transaction_runs_in_the_next_phase_in_which_its_site_comes_before_its_partners() {
        let stop =
            |from, partners: &[usize]| MIDDLE.stop_for(Tick(from), MIDDLE.order_for(partners.iter().copied()), 1).0;
        assert_eq!([stop(250_000, &[0]), stop(250_000, &[2])], [300_002, 400_002]);
        assert_eq!([stop(300_002, &[0]), stop(300_002, &[2])], [300_002, 400_002], "it may join the present stop");
        assert_eq!([stop(250_000, &[0, 2]), stop(400_002, &[0, 2])], [400_002; 2], "a chain runs down the order");
    }

    #[test]
    fn the_pairs_of_phases_of_a_longer_stride_are_among_those_of_a_shorter_one() {
        let stops = |order| [1, 2, 4].map(|stride| MIDDLE.stop_for(Tick(150_000), order, stride).0);
        assert_eq!(stops(Order::Down), [200_002, 400_002, 800_002]);
        assert_eq!(stops(Order::Up), [300_002, 500_002, 900_002]);
    }

    #[test]
    fn long_steps_are_counted_from_the_end_of_their_phase() {
        let step = |tick, stride| MIDDLE.step_around(Tick(tick), stride);
        assert_eq!([200_000, 219_999].map(|tick| step(tick, 2)), [(Tick(200_000), Tick(220_000)); 2]);
        assert_eq!([260_000, 299_999].map(|tick| step(tick, 2)), [(Tick(260_000), Tick(300_000)); 2]);
        assert_eq!([5, u64::MAX].map(|stride| step(250_000, stride)), [(Tick(200_000), Tick(300_000)); 2]);
    }

    #[test]
    fn early_stops_come_just_before_the_late_ones_and_in_the_same_order() {
        let early = Phases { head_start: 3000, ..MIDDLE };
        assert_eq!([297_001, 297_002].map(|tick| early.last_stop(Tick(tick)).0), [197_002, 297_002]);
        assert_eq!([early, MIDDLE].map(|it| it.stop_for(Tick(250_000), Order::Down, 1).0), [397_002, 400_002]);
    }

    #[test]
    fn a_clock_that_keeps_time_is_never_ahead_of_it_and_passes_all_stops_at_once() {
        assert_eq!([300_003, 300_004].map(|time| MIDDLE.keeping_time(Tick(time)).0), [299_004, 300_004]);
        assert_eq!(
            [300_000, 300_004, 300_005].map(|tick| MIDDLE.time_to_reach(Tick(tick)).0),
            [300_004, 300_004, 301_004]
        );
    }
}
