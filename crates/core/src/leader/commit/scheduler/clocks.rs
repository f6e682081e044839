//! The scheduler's part in moving the clocks: its transactions and leases may hold one still, or wait for it to move.

use tidemark_base::{Lane, Moment, Position, SiteId, Tick};
use tidemark_wire::event::Event;

use super::Scheduler;
use super::windows::{can_miss_turn, has_crowd_of_bystanders};
use crate::leader::commit::environment::Environment;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::site::Frontier;

impl Scheduler {
    /// Moves the late clock one step, if it should move, and says whether it did.
    pub fn advance_late(&mut self, env: &mut Environment) -> bool {
        let wanted = if self.has_work() { Tick(0) } else { self.first_late_tick() };
        let Some(late) = env.clocks.late.as_mut().filter(|_| !self.execution.long.has_site()) else { return false };
        if self.late.fences.len() > 0 {
            late.note_fence(env.time);
        }
        let before = env.pending.frontier.clock(Lane::Late);
        let latest = env.now + late.time_until_late_by(self.windows.overrun.longest(), before);
        let (next_stop, passes_until) = (late.next_stop(before), self.windows.at_work_until().map(|it| it.min(latest)));
        let phase = late.phases.length();
        let has_time = !late.time_until_late_by(self.windows.overrun.planned(), before).is_zero();
        let may_be_late = || {
            let is_holding_up = !has_time && has_crowd_of_bystanders(&self.transactions, before);
            let mut due = self.transactions.iter().filter(|(_, it)| it.turn == Some(before));
            due.any(|(_, it)| {
                !can_miss_turn(&self.context, &self.windows, (env.now, has_time, is_holding_up), it, phase)
            })
        };
        let is_held =
            |step| self.leases.holds_late_clock(env.now, &env.pending.frontier, step, next_stop, passes_until);
        let Some(event) =
            late.advance(env.now, env.time, &env.pending.frontier, (&self.late.turns, may_be_late), wanted, is_held)
        else {
            return false;
        };
        env.pending.record(event);
        let clock = env.pending.frontier.clock(Lane::Late);
        self.transactions.waiting.wake_late_clock(clock);
        if clock > before {
            self.leases.note_late_step();
            self.tally.note_missed_windows(self.windows.close(env.now, &mut self.transactions.waiting));
        }
        // Other sites are waiting at their stops to hear that this one has got to its own.
        if late.phases.last_stop(clock) > before {
            env.pending.hurry();
        }
        true
    }

    /// Moves an alternating early clock to its next stop, if it should move, and says whether it did.
    pub fn advance_alternating(&mut self, env: &mut Environment) -> bool {
        let (time, clock) = (env.clocks.time_of_stops(env.time), env.pending.frontier.clock(Lane::Early));
        let next = env.clocks.alternating.as_mut().and_then(|it| it.next_stop(time, clock, &self.early.turns));
        let Some(stop) = next.filter(|&stop| self.lets_clock_move(env.now, &env.pending.frontier, stop, clock)) else {
            return false;
        };
        // Whoever has waited for this long is rare, and can afford to read again.
        let long_ago = env.pending.frontier.present().tick - self.context.tuning.timeouts.stall / 2;
        env.pending.changed.forget_through(Position::start_of(long_ago, self.context.rank()));
        env.clocks.tides.note_stop(stop);
        env.pending.record(Event::Advance(stop));
        self.turn_tide(env.now, stop, env.contacts, env.pending);
        self.note_clock(stop);
        // Other sites are standing at their stops for this mark.
        env.pending.hurry();
        true
    }

    /// The earliest tick that any transaction is waiting for the late clock to reach.
    pub fn first_late_tick(&self) -> Tick {
        self.transactions.waiting.first_late_tick()
    }

    pub fn has_large_batch_at(&self, tide: Tick) -> bool {
        self.transactions.waiting.has_batch_at(tide, self.context.tuning.clocks.head_start_from)
    }

    /// Whether the early clock may move toward `target`, with the next tide at `tide`.
    pub fn lets_clock_move(&mut self, now: Moment, frontier: &Frontier, target: Tick, tide: Tick) -> bool {
        let is_at_tide = frontier.clock(Lane::Early) == tide;
        let step = if is_at_tide { target } else { target.min(tide) };
        !self.execution.long.has_site() && !self.leases.holds_early_clock(now, frontier, step, is_at_tide)
    }

    /// See [`super::tide_demand::TideDemand::holds`].
    pub fn holds_tide(&mut self, is_awaited: impl Fn(SiteId) -> bool) -> bool {
        self.early.tide_demand.holds(&self.transactions, &self.context, is_awaited)
    }

    /// See [`super::tide_demand::TideDemand::take_starvation_warning`].
    pub fn take_starvation_warning(&mut self) -> bool {
        self.early.tide_demand.take_starvation_warning()
    }

    /// The clock leaves a tide, and the next is at `next`.
    pub fn turn_tide(&mut self, now: Moment, next: Tick, contacts: &Contacts, pending: &mut Pending) {
        self.early.tide_demand.turn_tide();
        self.early.fences.turn_tide(now, next, contacts, pending, &mut self.transactions.waiting);
    }

    /// Brings the lanes in line with the choice that the sites have made.
    pub(super) fn follow_choice(&mut self, env: &mut Environment) {
        let wants_late_lane = self.late.terms.wants_late_lane(&env.pending.frontier);
        if self.late.follow_timetable(&env.pending.frontier) {
            self.follow_moved_stops(env);
        }
        env.clocks.late.iter_mut().for_each(|late| late.phases = self.late.phases);
        env.clocks.watch(env.now, env.time, wants_late_lane, env.pending, env.contacts);
        self.early.fences.prefers_standing = env.clocks.alternating.is_some();
        // A run that has the site to itself must commit at the position, and on the terms, that it began with.
        if self.execution.long.has_site() {
            return;
        }
        let has_new_terms = self.late.terms.review(env.now, &self.leases, env.pending);
        let join = env.clocks.join_lanes(env.now, env.time, &env.pending.frontier, env.contacts);
        if has_new_terms || join.is_some() {
            self.transactions.waiting.wake_all();
        }
        if join.is_some() {
            self.windows.close(env.now, &mut self.transactions.waiting);
        }
        join.into_iter().for_each(|event| env.pending.record(event));
    }
}
