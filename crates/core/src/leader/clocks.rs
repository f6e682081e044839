//! A site's two clocks, and the lead between them. This decides when the site has a late lane at all.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Lane, Moment, SiteId, Tick};
use tidemark_wire::event::Event;

use super::clock::Clock;
use super::contacts::Contacts;
use super::following::Following;
use super::late::clock::LateClock;
use super::late::lead::Lead;
use super::tides::Tides;
use crate::context::Context;
use crate::network_time::NetworkTime;
use crate::site::Frontier;

pub(super) struct Clocks {
    context: Arc<Context>,
    pub early: Clock,
    pub tides: Tides,
    /// There exactly while the site has a late lane.
    pub late: Option<LateClock>,
    pub lead: Lead,
    wants_late_lane: bool,
}

impl Clocks {
    pub fn new(context: Arc<Context>, now: Moment, time: Tick, frontier: &Frontier) -> Self {
        let (clock, has_late_lane) = (frontier.clock(Lane::Early), frontier.has_late_lane());
        let found = has_late_lane.then(|| (clock + context.plan.lag(context.site)).since(time));
        Self {
            early: Clock::new(context.clone(), now, frontier),
            tides: Tides::new(&context, clock),
            late: has_late_lane.then(|| LateClock::new(context.clone(), now, frontier, false)),
            lead: Lead::new(&context, now, found),
            wants_late_lane: false,
            context,
        }
    }

    /// The time that the early clock, the tides and the timetable go by.
    pub fn early_time(&self, time: NetworkTime) -> NetworkTime {
        time.ahead_by(self.lead.current())
    }

    /// No write may run in `lane` before this tick. See [`Following::is_in_doubt`].
    pub fn floor(&self, lane: Lane) -> Tick {
        self.late.as_ref().filter(|_| lane == Lane::Late).map_or(self.early.floor, |late| late.floor)
    }

    /// The sites that the clock of `lane` waits for.
    pub fn following(&self, lane: Lane) -> &Following {
        self.late.as_ref().filter(|_| lane == Lane::Late).map_or(&self.early.upstream, |late| &late.writers)
    }

    /// Whether either clock has left `site` behind, and it shows no sign of catching up.
    pub fn has_given_up_on(&self, now: Moment, time: Tick, site: SiteId) -> bool {
        self.early.upstream.has_given_up_on(now, time + self.lead.current(), site)
            || self.late.as_ref().is_some_and(|late| late.writers.has_given_up_on(now, time, site))
    }

    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.early.excuse_silence(now, away);
        self.late.iter_mut().for_each(|late| late.excuse_silence(now, away));
    }

    /// Begins a poll: adjusts the lead, and looks at the marks that the late clock follows.
    pub fn watch(&mut self, now: Moment, time: Tick, wants_late_lane: bool, frontier: &Frontier, contacts: &Contacts) {
        self.wants_late_lane = wants_late_lane;
        // The lanes split when the early clock next moves, and an upstream site's late clock may be waiting for that.
        self.early.followed_lane = if wants_late_lane || self.late.is_some() { Lane::Early } else { Lane::Late };
        let (early_time, timetable) = (time + self.lead.current(), &mut self.tides.timetable);
        if let Some(late) = &mut self.late {
            late.watch(now, time, frontier, contacts);
            if !late.writers.is_in_doubt() && !self.early.upstream.is_in_doubt() {
                let needed =
                    self.lead.measure(now, late.lead_needed(early_time, frontier), timetable.period(early_time));
                timetable.note_lead(early_time, needed);
            }
        }
        self.early.steps_ahead = wants_late_lane && self.late.is_some();
        let wanted = self.early.steps_ahead.then(|| timetable.lead(early_time));
        self.lead.follow(now, wanted, timetable.period(early_time));
    }

    /// The event that moves the early clock to `tick`. It also starts the late lane, if that is wanted.
    pub fn advance_early(&mut self, now: Moment, tick: Tick, frontier: &Frontier) -> Event {
        if !self.wants_late_lane || self.late.is_some() || self.early.upstream.is_in_doubt() {
            return Event::Advance(tick);
        }
        tracing::info!("starting the late lane");
        let mut late = LateClock::new(self.context.clone(), now, frontier, true);
        late.floor = self.early.floor;
        self.late = Some(late);
        Event::SplitLanes(tick)
    }

    /// The event that ends the late lane, if it is not wanted, is no longer used, and the early clock is back at the time.
    pub fn join_lanes(&mut self, time: Tick, frontier: &Frontier) -> Option<Event> {
        let is_unused = frontier.own.late.is_empty() && frontier.own.fences.is_empty();
        let is_level = self.lead.current().is_zero() && frontier.clock(Lane::Early) <= time;
        self.late.take_if(|_| !self.wants_late_lane && is_unused && is_level)?;
        tracing::info!("ending the late lane");
        // The only clock is now the site's present, which the early marks from upstream would take past the time.
        self.early.followed_lane = Lane::Late;
        Some(Event::JoinLanes)
    }
}
