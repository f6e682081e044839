//! Decides where a site's clock should stand while it has one lane, or is on its way to or from two.
//!
//! A site with nothing upstream follows the network's time. Any other follows the lowest mark from upstream, so that
//! its lazy copies are complete at its present. [`Following`] decides when to go on without a site that has stalled.
//!
//! Free clocks move in steps at the same instants everywhere. Each step then ripples down the order in one wave, and a
//! site passes it on as soon as it has it, so that a chain of sites adds no delay but that of its links.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Lane, Moment, Tick};

use super::following::Following;
use super::timetable::Timetable;
use crate::Tuning;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::network_time::NetworkTime;
use crate::site::Frontier;

pub(in crate::leader) struct Clock {
    context: Arc<Context>,
    pub upstream: Following,
    /// How far behind the time it stays if it has nothing upstream, after being held at a tide. It makes this up slowly.
    slip: Duration,
    checked_at: Moment,
    /// No write may run before this tick. See [`Following::is_in_doubt`].
    pub floor: Tick,
    /// Which of the upstream sites' marks it follows. A site with one lane reads their late rows by this clock too.
    pub followed_lane: Lane,
}

impl Clock {
    pub fn new(context: Arc<Context>, now: Moment, frontier: &Frontier) -> Self {
        let lane = if frontier.has_late_lane() { Lane::Early } else { Lane::Late };
        let marks = context
            .placement()
            .upstream(context.site)
            .into_iter()
            .map(|site| (site, frontier.promises(site).marks.of_lane(lane)));
        let lag = context.plan.lag(context.site) + context.tuning.clocks.mark_interval;
        // A clock that has followed nobody, or has a head start, is ahead of the marks although none has stalled.
        let clock = if frontier.has_late_lane() {
            frontier.clock(Lane::Late) - context.tuning.timeouts.stall
        } else {
            frontier.clock(Lane::Early) - head_start_reach(&context.tuning)
        };
        let upstream = Following::new(context.clone(), now, clock, lag, marks);
        Self { context, upstream, slip: Duration::ZERO, checked_at: now, floor: Tick::MAX, followed_lane: lane }
    }

    pub fn replan(&mut self, context: Arc<Context>, now: Moment, frontier: &Frontier) {
        let old = std::mem::replace(self, Self::new(context, now, frontier));
        self.upstream.inherit(old.upstream, now);
        (self.slip, self.floor, self.followed_lane) = (old.slip, old.floor, old.followed_lane);
    }

    /// The latest tick that the clock should move to now.
    pub fn target(
        &mut self,
        now: Moment,
        time: NetworkTime,
        timetable: &Timetable,
        frontier: &Frontier,
        contacts: &Contacts,
    ) -> Tick {
        let marks_of = |site| (frontier.promises(site).marks.of_lane(self.followed_lane), 0);
        self.upstream.watch(now, time.at(now), frontier.clock(Lane::Early), contacts, marks_of);
        self.slip = self.slip.saturating_sub(now.since(std::mem::replace(&mut self.checked_at, now)) / 16);
        let free = self.free_lag().map(|lag| self.steps_around(time.at(now) - lag, timetable).0);
        let target = self.upstream.lowest_mark().into_iter().chain(free).min().unwrap_or_default();
        if !self.upstream.is_in_doubt() {
            self.floor = self.floor.min(target);
        }
        target
    }

    /// Whether `tide` is on its way down the order, and its last mark should be here within the head start.
    pub fn is_nearly_due(&self, time: Tick, target: Tick, tide: Tick) -> bool {
        let Context { plan, site, tuning, .. } = &*self.context;
        let is_soon =
            time + tuning.clocks.head_start >= tide + plan.lag(*site) && tide.since(target) <= head_start_reach(tuning);
        is_soon && self.upstream.has_any_passed(tide) && !self.upstream.is_in_doubt()
    }

    pub fn wake_at(&self, now: Moment, time: NetworkTime, timetable: &Timetable) -> Moment {
        self.free_lag()
            .map_or(Moment::MAX, |lag| time.when(now, self.steps_around(time.at(now) - lag, timetable).1 + lag))
    }

    /// Goes on from `tick` rather than from `time`, if nothing is upstream. Returns where the clock should now be.
    pub fn resume_from(&mut self, time: Tick, tick: Tick) -> Option<Tick> {
        let target = self.past(tick).min(time);
        self.upstream.is_empty().then(|| {
            self.slip = time.since(target);
            target
        })
    }

    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.upstream.excuse_silence(now, away);
        self.floor = Tick::MAX;
    }

    /// How far behind the network's time the clock runs by itself, unless it only follows marks.
    fn free_lag(&self) -> Option<Duration> {
        if self.upstream.is_empty() { Some(self.slip) } else { self.upstream.drag() }
    }

    /// A mark is one tick below its site's clock, so steps fall a tick for each site past the round figure: the wave is
    /// still past that figure when it reaches the bottom of the order.
    fn past(&self, figure: Tick) -> Tick {
        Tick(figure.0.saturating_add(self.context.placement().site_count() as u64))
    }

    /// Where a free clock stands at `time`, and when it next moves.
    fn steps_around(&self, time: Tick, timetable: &Timetable) -> (Tick, Tick) {
        let (last, next) = timetable.steps_around(Tick(time.0.saturating_sub(self.past(Tick(0)).0)));
        (self.past(last), self.past(next))
    }
}

/// A head start takes a clock no further than this beyond any mark that it follows. Marks move in steps.
fn head_start_reach(tuning: &Tuning) -> Duration {
    2 * tuning.clocks.idle_mark_interval + tuning.clocks.head_start
}
