//! The stops at which one lane's transactions are waiting for their turn. See [`super::phases`].
//!
//! Other sites' clocks are always a link ahead of what has been heard of them. So a transaction that needs their rows in
//! its own lane exactly can run only while its own site's clock stands still. The site's other transactions go on
//! meanwhile, at that same tick.
//!
//! Standing still cannot deadlock, because a clock waits only for lower positions: for other clocks to reach its stop,
//! and for fences that start before it. The transactions behind those fences run, or else postpone them to a later stop.
//!
//! A turn can outlast its phase, when a partner is slow or its transactions make a chain of sites. If every phase then had
//! turns, the clock would fall ever further behind. So the further behind it is, the fewer phases get new ones: one pair in
//! two, or one in four. All sites pick the same pairs, without having to agree, and stop soon after they have caught up.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Lane, SiteId, Tick};

use super::phases::Phases;
use crate::context::Context;

/// With this many turns asked for within a phase or two, a late clock moves only from stop to stop.
const ALTERNATING_FROM: u32 = 6;
/// At least one pair of phases in this many has turns.
const STRIDE_MAX: u64 = 4;

pub(in crate::leader) struct Turns {
    context: Arc<Context>,
    phases: Phases,
    /// By a site's index: the place of its stop.
    places: Vec<usize>,
    /// How many transactions are due at each stop. None has zero.
    due: BTreeMap<Tick, u32>,
    /// How many turns have been asked for lately, and since when they have been counted.
    recent: (u32, Tick),
    alternating_until: Tick,
    /// The longest stride that has lately been called for, and until when it stays.
    stride: (u64, Tick),
}

/// A transaction's request for a turn.
pub(in crate::leader) struct TurnWanted<'a> {
    /// Where the lane's clock would be if it kept time, and where it is.
    pub time: Tick,
    pub clock: Tick,
    /// The earliest tick at which the transaction could commit. It is not before `clock`.
    pub from: Tick,
    /// The sites whose rows it reads.
    pub partners: &'a [SiteId],
}

impl Turns {
    pub fn new(context: Arc<Context>, lane: Lane) -> Self {
        Self {
            phases: Phases::of_lane(&context, lane),
            places: Vec::from_iter(0..context.placement().site_count()),
            context,
            due: BTreeMap::new(),
            recent: (0, Tick(0)),
            alternating_until: Tick(0),
            stride: (1, Tick(0)),
        }
    }

    /// The turns that have been given stay at their ticks.
    pub fn move_stops(&mut self, phases: Phases, places: Vec<usize>) {
        (self.phases, self.places) = (phases, places);
    }

    /// Gives a transaction a `turn`, unless it has one that will do, and returns it.
    pub fn assign(&mut self, turn: &mut Option<Tick>, TurnWanted { time, clock, from, partners }: TurnWanted) -> Tick {
        if let Some(stop) = turn.filter(|&stop| stop >= from) {
            return stop;
        }
        self.leave(turn);
        let order =
            self.phases.order_for(partners.iter().map(|&site| self.places[self.context.placement().index(site)]));
        // A clock that has fallen behind skips the phases that are over.
        let stride = self.stride(time, clock);
        let Context { base_plan: plan, site, tuning, .. } = &*self.context;
        let known = partners.iter().filter(|&&partner| [partner, *site].iter().all(|&it| plan.placement.has_site(it)));
        let link = known.map(|&partner| plan.round_trip(partner, *site) / 2).max().unwrap_or_default();
        let phases = self.phases.spaced_for(link + tuning.clocks.late_slack);
        let fresh = phases.stop_for(from.max(self.phases.last_stop(time)), order, stride);
        let mut shared = self.due.range(from.max(clock.next())..).map(|(&stop, _)| stop);
        let stop = shared.find(|&stop| phases.suits(stop, order)).map_or(fresh, |stop| stop.min(fresh));
        *self.due.entry(stop).or_default() += 1;
        self.note_demand(time);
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

    /// [`Tick::MAX`] if there is none.
    pub fn first_due_after(&self, clock: Tick) -> Tick {
        self.due.range(clock.next()..).next().map_or(Tick::MAX, |(&stop, _)| stop)
    }

    /// Whether turns are in such demand that a late clock moves only from stop to stop.
    pub fn is_alternating(&self, time: Tick) -> bool {
        time < self.alternating_until
    }

    /// How far a late clock at `clock` may move toward `target`. While turns are in demand it stays at each stop for the
    /// whole phase, so that a transaction that comes meanwhile can use the marks that are already here.
    pub fn bound(&self, time: Tick, clock: Tick, target: Tick) -> Tick {
        let target = if self.is_alternating(time) { self.phases.last_stop(target) } else { target };
        self.first_due_after(clock).min(target)
    }

    /// One pair of phases in this many may get new turns. A clock that keeps time is up to one phase behind it.
    ///
    /// A long turn begins on time like any other. So a stride stays for two of its rounds, or the transactions that came
    /// just then would fill the very phases that it is meant to leave empty.
    fn stride(&mut self, time: Tick, clock: Tick) -> u64 {
        let pair = 2 * self.phases.length();
        let pairs_behind = time.since(clock).as_micros() / pair.as_micros();
        let needed = (pairs_behind.min(u128::from(STRIDE_MAX - 1)) as u64 + 1).next_power_of_two();
        if needed >= self.stride.0 || time >= self.stride.1 {
            self.stride = (needed, time + pair * (2 * needed as u32));
        }
        self.stride.0
    }

    fn note_demand(&mut self, time: Tick) {
        let (count, since) = self.recent;
        self.recent = if time.since(since) < 2 * self.phases.length() { (count + 1, since) } else { (1, time) };
        if self.recent.0 >= ALTERNATING_FROM {
            self.alternating_until = time + 4 * self.phases.length();
        }
    }
}
