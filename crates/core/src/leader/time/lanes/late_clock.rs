//! Decides where a site's late clock and its summary mark should stand.
//!
//! The late clock keeps time. But it never passes the site's own early clock, nor the early marks, standing fences and
//! summary marks of the sites that it reads from, so that a transaction that needs only those never waits. The summary
//! mark stays a link ahead of the time, so that it has reached every holder before their late clocks get there.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Lane, Mode, Moment, SiteId, Tick};
use tidemark_wire::event::Event;
use tidemark_wire::promises::FenceKind;

use super::pace::Pace;
use super::phases::{Order, Phases};
use super::stagger::Stagger;
use super::turns::Turns;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::time::following::Following;
use crate::network_time::NetworkTime;
use crate::site::Frontier;

/// From this many sites on, a look at all the writers in each poll costs more than taking in each packet's mark.
const REVIEWED_FROM: usize = 10;

pub(in crate::leader) struct LateClock {
    context: Arc<Context>,
    pub phases: Phases,
    pub writers: Following,
    upstream: BTreeSet<SiteId>,
    /// Among many sites: when to look at all the writers again. Until then, only their packets move their marks.
    review_at: Moment,
    /// No write may run before this tick. See [`Following::is_in_doubt`].
    pub floor: Tick,
    /// How long the summary mark should take to reach the furthest holder, and how much longer it does.
    reach: Duration,
    pub mark_delay: Duration,
    /// How far the clock could go at the last look, turns aside, and whether other sites then kept it from keeping time.
    target: Tick,
    is_held_back: bool,
    /// The ticks that the answers of early transactions are waiting for.
    awaited: BTreeSet<Tick>,
    /// The stop at which it is waiting for transactions to have their turn, and since when.
    standing: Option<(Tick, Moment)>,
    pace: Pace,
    stagger: Stagger,
}

impl LateClock {
    /// `is_new` if this leader has just split the lanes, and so already knows which marks are current.
    pub fn new(context: Arc<Context>, now: Moment, frontier: &Frontier, is_new: bool) -> Self {
        let (placement, site) = (context.placement(), context.site);
        let in_graph = placement.holdings(site).filter(|(.., holding)| holding.mode != Mode::Report);
        let writers: BTreeSet<_> = in_graph.flat_map(|(_, owner, _)| placement.writers(owner)).copied().collect();
        let upstream = placement.upstream(site);
        let others = writers.into_iter().filter(|&writer| writer != site);
        let marks = others.map(|writer| (writer, mark_of(&context, frontier, &upstream, writer)));
        let long_ago = frontier.clock(Lane::Late) - context.tuning.timeouts.stall;
        let mut writers = Following::new(context.clone(), now, long_ago, Duration::ZERO, marks);
        if is_new {
            writers.end_doubt();
        }
        Self {
            phases: Phases::new(&context),
            writers,
            upstream,
            review_at: now,
            floor: Tick::MAX,
            reach: context.plan.longest_link_from(site) + context.tuning.clocks.late_slack,
            mark_delay: Duration::ZERO,
            target: Tick(0),
            is_held_back: false,
            awaited: BTreeSet::new(),
            standing: None,
            pace: Pace::new(placement.audience(site).len()),
            stagger: Stagger::new(placement.index(site)),
            context,
        }
    }

    pub fn replan(&mut self, context: Arc<Context>, now: Moment, frontier: &Frontier) {
        let old = std::mem::replace(self, Self::new(context, now, frontier, false));
        self.writers.inherit(old.writers, now);
        (self.floor, self.awaited) = (old.floor, old.awaited);
    }

    pub fn excuse_silence(&mut self, now: Moment, away: Duration) {
        self.writers.excuse_silence(now, away);
        self.floor = Tick::MAX;
    }

    /// A transaction has come. With enough of them, marks go out in smaller steps.
    pub fn note_activity(&mut self) {
        self.pace.note_write();
    }

    pub fn note_cycles(&mut self, is_in_cycles: bool) {
        self.pace.note_cycles(is_in_cycles);
    }

    /// A transaction has a late fence, and more may follow.
    pub fn note_fence(&mut self, time: Tick) {
        self.pace.hurry_until(time + self.context.tuning.timeouts.wait_max);
    }

    /// An early transaction has committed at `tick`, and its answer waits for the present.
    pub fn note_early_commit(&mut self, tick: Tick) {
        self.awaited.insert(tick + self.context.tuning.clocks.answer_margin);
    }

    /// Its steps may be up to `room` late.
    pub fn allow_for(&mut self, room: Duration) {
        self.stagger.fit(room, self.phases.length());
    }

    /// How long after its time the next step is taken, unless a transaction takes it sooner.
    pub fn step_delay(&self) -> Duration {
        self.stagger.wait(self.pace.stride(self.phases), self.phases.step_count())
    }

    /// The time that the steps of both clocks go by.
    pub fn step_time(&self, time: Tick) -> Tick {
        (time - self.step_delay()).max(self.stagger.stepped_at.min(time))
    }

    /// `frontier` has just taken in a packet from `writer`.
    pub fn note_packet(&mut self, now: Moment, writer: SiteId, frontier: &Frontier) {
        // It may take a site back, or vouch for one.
        if self.writers.drag().is_some() {
            self.review_at = now;
        } else if now < self.review_at {
            self.writers.note_mark(now, writer, || mark_of(&self.context, frontier, &self.upstream, writer));
        }
    }

    /// Looks at the other sites' marks.
    pub fn watch(&mut self, now: Moment, time: Tick, frontier: &Frontier, contacts: &Contacts) {
        self.pace.watch(self.phases, self.phases.keeping_time(time));
        if now >= self.review_at || self.writers.is_in_doubt() {
            let may_wait = self.context.has_many_sites() || self.context.placement().site_count() >= REVIEWED_FROM;
            self.review_at = if may_wait { now + self.context.tuning.timeouts.heartbeat * 4 / 5 } else { now };
            let marks_of = |it| (mark_of(&self.context, frontier, &self.upstream, it), pulse_of(frontier, it));
            self.writers.watch(now, time, frontier.clock(Lane::Late), contacts, marks_of);
        }
        let free = self.phases.keeping_time(time - self.writers.drag().unwrap_or_default());
        self.target = self.writers.lowest_mark().map_or(free, |mark| mark.min(free));
        self.is_held_back = self.target.min(frontier.own.marks.early) < free;
        if !self.writers.is_in_doubt() {
            self.floor = self.floor.min(self.phases.last_stop(self.target.min(frontier.own.marks.early)));
        }
    }

    /// The event that moves the clock or the summary mark, if either should move now. `wanted` is the earliest tick that
    /// any transaction would like the clock to be at. `is_held` is asked before each step, and may forbid it. `may_be_late` says whether the
    /// turns at its stop may keep it from the next.
    pub fn advance(
        &mut self,
        now: Moment,
        time: Tick,
        frontier: &Frontier,
        (turns, may_be_late): (&Turns, impl FnOnce() -> bool),
        wanted: Tick,
        is_held: impl FnOnce(Tick) -> bool,
    ) -> Option<Event> {
        let (clock, marks) = (frontier.clock(Lane::Late), frontier.own.marks);
        // It waits for transactions only until it is this far behind where it could be, since answers wait for it in turn.
        let reachable = self.target.min(marks.early);
        let is_standing = turns.is_due_at(clock)
            && now.since(self.stand_at(now, clock)) < self.context.tuning.clocks.hold_max
            && reachable.since(clock) < self.context.tuning.clocks.hold_max
            && (reachable < self.next_stop(clock) || may_be_late());
        let target = if is_standing { clock } else { turns.bound(time, clock, reachable) };
        let is_step_due = self.step_around(clock).1 < target.min(self.phases.keeping_time(self.step_time(time)));
        let is_worth_it = is_step_due || target >= wanted.min(self.first_awaited());
        let next = if is_worth_it && target > clock && !is_held(target) { target } else { clock };
        if next > clock {
            self.stagger.stepped_at = time;
        }
        let summary = self.summary_mark(self.step_time(time), frontier).min(marks.early).max(marks.summary);
        while self.awaited.first().is_some_and(|&tick| tick <= next) {
            self.awaited.pop_first();
        }
        (next > clock || summary > marks.summary).then_some(Event::AdvanceLate { clock: next, summary })
    }

    /// When it should next move if nothing else happens. If other sites hold it back, their packets will wake it.
    pub fn wake_at(&self, now: Moment, time: NetworkTime, wanted: Tick) -> Moment {
        let drag = self.writers.drag().unwrap_or_default();
        let ahead = [wanted, self.first_awaited()].into_iter().filter(|&tick| tick > self.target && !self.is_held_back);
        let step = self.step_around(self.phases.keeping_time(self.step_time(time.at(now)))).1;
        let step_at = self.phases.time_to_reach(step) + self.step_delay();
        time.when(now, ahead.map(|tick| self.phases.time_to_reach(tick) + drag).fold(step_at, Tick::min))
    }

    /// Whether no other site held it back at the last look.
    pub fn keeps_time(&self) -> bool {
        !self.is_held_back && !self.writers.is_in_doubt() && self.writers.drag().is_none()
    }

    pub fn next_stop(&self, clock: Tick) -> Tick {
        self.phases.stop_for(clock.next(), Order::Either, 1)
    }

    /// How long it is until a clock at `clock` will have been able to go there for `span`.
    pub fn time_until_late_by(&self, span: Duration, clock: Tick) -> Duration {
        (self.next_stop(clock) + span).since(self.target.max(clock))
    }

    /// The start and the end of the step that `tick` is in, at the present pace.
    pub fn step_around(&self, tick: Tick) -> (Tick, Tick) {
        self.phases.step_around(tick, self.pace.stride(self.phases))
    }

    /// Since when it has been waiting at `stop`.
    fn stand_at(&mut self, now: Moment, stop: Tick) -> Moment {
        self.standing.take_if(|(earlier, _)| *earlier != stop);
        self.standing.get_or_insert((stop, now)).1
    }

    fn summary_mark(&self, time: Tick, frontier: &Frontier) -> Tick {
        let next_step = self.step_around(self.phases.keeping_time(time)).1;
        let way = self.stagger.most + self.reach + self.mark_delay;
        if has_summaries(frontier, self.context.site) { next_step + way } else { Tick(0) }
    }

    fn first_awaited(&self) -> Tick {
        self.awaited.first().copied().unwrap_or(Tick::MAX)
    }
}

/// The latest tick at which this site can read all of `writer`'s early rows and summaries, single fences and doubts aside.
fn mark_of(context: &Context, frontier: &Frontier, upstream: &BTreeSet<SiteId>, writer: SiteId) -> Tick {
    let summary = if has_summaries(frontier, writer) { frontier.promises(writer).marks.summary } else { Tick::MAX };
    let carried = frontier.carried_mark(context.placement(), writer).unwrap_or_default();
    summary.min(early_mark_of(frontier, upstream, writer)).max(carried)
}

/// Nearly every entry of a writer's log moves its late mark, or adds a record to its stream.
fn pulse_of(frontier: &Frontier, writer: SiteId) -> u64 {
    let inbox = frontier.inbox(writer);
    inbox.promises.marks.late.0.saturating_add(inbox.received.0)
}

fn early_mark_of(frontier: &Frontier, upstream: &BTreeSet<SiteId>, writer: SiteId) -> Tick {
    let promises = frontier.promises(writer);
    let standing = promises.fences.iter().filter(|fence| fence.kind == FenceKind::Standing);
    let mark = if upstream.contains(&writer) { promises.marks.early } else { Tick::MAX };
    standing.map(|fence| fence.start.tick.previous()).fold(mark, Tick::min)
}

fn has_summaries(frontier: &Frontier, writer: SiteId) -> bool {
    frontier.promises(writer).late.values().any(|late| late.summary.is_some())
}
