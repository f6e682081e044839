//! A site's two clocks, and the lead between them. This decides when the site has a late lane at all.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Lane, Moment, OutagePolicy, SiteId, Tick};
use tidemark_wire::event::Event;

use super::clock::Clock;
use super::following::Following;
use super::lanes::early_clock::EarlyClock;
use super::lanes::late_clock::LateClock;
use super::lanes::lead::Lead;
use super::lanes::mark_delay::MarkDelay;
use super::tides::Tides;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::network_time::NetworkTime;
use crate::site::Frontier;

pub(in crate::leader) struct Clocks {
    context: Arc<Context>,
    /// These two move the early clock unless `alternating` does.
    pub early: Clock,
    pub tides: Tides,
    /// There while the site has a late lane, and wants to keep it.
    pub alternating: Option<EarlyClock>,
    /// There exactly while the site has a late lane.
    pub late: Option<LateClock>,
    pub lead: Lead,
    pub mark_delay: MarkDelay,
    wants_late_lane: bool,
}

impl Clocks {
    pub fn new(context: Arc<Context>, now: Moment, time: Tick, frontier: &Frontier) -> Self {
        let (clock, has_late_lane) = (frontier.clock(Lane::Early), frontier.has_late_lane());
        let found = has_late_lane.then(|| clock.since(time));
        Self {
            early: Clock::new(context.clone(), now, frontier),
            tides: Tides::new(&context, clock),
            late: has_late_lane.then(|| LateClock::new(context.clone(), now, frontier, false)),
            lead: Lead::new(&context, now, found),
            alternating: None,
            mark_delay: MarkDelay::default(),
            wants_late_lane: false,
            context,
        }
    }

    /// Has the clocks go on from where they are, by another plan.
    pub fn replan(&mut self, context: Arc<Context>, now: Moment, frontier: &Frontier) {
        self.early.replan(context.clone(), now, frontier);
        self.tides.replan(&context);
        self.alternating.iter_mut().for_each(|clock| clock.replan(&context));
        self.late.iter_mut().for_each(|late| late.replan(context.clone(), now, frontier));
        self.lead.replan(&context, now);
        self.context = context;
    }

    /// The time that the early clock, the tides and the timetable go by.
    pub fn early_time(&self, time: NetworkTime) -> NetworkTime {
        time.ahead_by(self.lead.current())
    }

    /// The same for an alternating early clock, which moves together with the late one.
    pub fn time_of_stops(&self, time: Tick) -> Tick {
        self.late.as_ref().map_or(time, |late| late.step_time(time)) + self.lead.current()
    }

    /// When the early clock should next move if nothing else happens.
    pub fn early_wake_at(&self, now: Moment, time: NetworkTime) -> Moment {
        match &self.alternating {
            Some(clock) => {
                let delay = self.late.as_ref().map(LateClock::step_delay).unwrap_or_default();
                clock.wake_at(now, time.ahead_by(self.lead.current().saturating_sub(delay)))
            }
            None => self.early.wake_at(now, self.early_time(time), &self.tides.timetable),
        }
    }

    /// No write may run in `lane` before this tick. See [`Following::is_in_doubt`].
    pub fn floor(&self, lane: Lane) -> Tick {
        let early = self.alternating.as_ref().map_or(self.early.floor, |clock| clock.floor);
        self.late.as_ref().filter(|_| lane == Lane::Late).map_or(early, |late| late.floor)
    }

    /// The sites that transactions in `lane` wait for. An alternating early clock follows none, but its answers do.
    pub fn following(&self, lane: Lane) -> &Following {
        self.late
            .as_ref()
            .filter(|_| lane == Lane::Late || self.alternating.is_some())
            .map_or(&self.early.upstream, |late| &late.writers)
    }

    /// Whether either clock has left `site` behind, and it shows no sign of catching up.
    pub fn has_given_up_on(&self, now: Moment, time: Tick, site: SiteId) -> bool {
        self.alternating.is_none() && self.early.upstream.has_given_up_on(now, time + self.lead.current(), site)
            || self.late.as_ref().is_some_and(|late| late.writers.has_given_up_on(now, time, site))
    }

    pub fn is_too_slow_for_turns(&self) -> bool {
        self.alternating.is_some() && self.mark_delay.current() > self.context.tuning.clocks.hold_max * 2 / 3
    }

    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.early.excuse_silence(now, away);
        self.alternating.iter_mut().for_each(|clock| clock.floor = Tick::MAX);
        self.late.iter_mut().for_each(|late| late.excuse_silence(now, away));
    }

    /// Begins a poll: adjusts the lead, and looks at the marks that the late clock follows.
    pub fn watch(&mut self, now: Moment, time: Tick, wants_late_lane: bool, pending: &Pending, contacts: &Contacts) {
        self.wants_late_lane = wants_late_lane;
        if wants_late_lane && self.late.is_some() {
            self.alternating.get_or_insert_with(|| EarlyClock::new(&self.context));
        } else if self.alternating.take().is_some() {
            self.early = Clock::new(self.context.clone(), now, &pending.frontier);
        }
        // The lanes split when the early clock next moves, and an upstream site's late clock may be waiting for that.
        self.early.followed_lane = if wants_late_lane || self.late.is_some() { Lane::Early } else { Lane::Late };
        if let Some(late) = &mut self.late {
            // A mark that is due waits for the next cycle, and a sync that ends within a cycle is never seen to be under way.
            let of_log = pending.uncommitted_for(now) + 2 * pending.cadence.cycle;
            // Standing fences that stay must keep ahead of each holder's own time, and among many sites the lead has no slack for that.
            let must_keep_ahead =
                self.context.has_many_sites() && self.context.plan.settings.outages == OutagePolicy::Carry;
            let of_clocks = || match must_keep_ahead.then(|| contacts.worst_time_lead()) {
                None | Some(Duration::ZERO) => Duration::ZERO,
                // None of it may be lost to the rounding below.
                Some(lead) => lead + late.phases.step(),
            };
            self.mark_delay.measure(now, &self.context.tuning, of_log, || contacts.own_link_delay(now) + of_clocks());
            if self.context.has_many_sites() {
                self.mark_delay.round_down(late.phases.step());
            }
            late.note_cycles(pending.cadence.is_in_cycles());
            late.mark_delay = self.mark_delay.current();
            late.allow_for(self.lead.room(late.mark_delay));
            late.watch(now, time, &pending.frontier, contacts);
        }
        self.lead.follow(now, self.alternating.is_some().then(|| self.mark_delay.current()));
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
    ///
    /// The sites upstream go first. A late clock there stops short of this site's standing fences, and with one lane this site could
    /// postpone those only once that clock had passed them. A site without holders is on no such cycle.
    pub fn join_lanes(&mut self, now: Moment, time: Tick, frontier: &Frontier, contacts: &Contacts) -> Option<Event> {
        let is_unused = frontier.own.late.is_empty() && frontier.own.fences.is_empty();
        let is_level = self.lead.current().is_zero() && frontier.clock(Lane::Early) <= time;
        let (placement, own) = (self.context.placement(), self.context.site);
        let is_next = || {
            placement.audience(own).is_empty()
                || placement.upstream(own).into_iter().all(|it| !contacts.has_late_lane(now, it))
        };
        self.late.take_if(|_| !self.wants_late_lane && is_unused && is_level && is_next())?;
        tracing::info!("ending the late lane");
        // The only clock is now the site's present, which the early marks from upstream would take past the time.
        self.early.followed_lane = Lane::Late;
        Some(Event::JoinLanes)
    }
}
