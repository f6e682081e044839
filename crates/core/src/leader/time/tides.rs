//! The ticks at which a site's clock stops, so that readers and writers of hot rows take turns.
//!
//! A *tide* comes once a period, at the same tick at every site. Writes under standing fences all run at a tide, and
//! then the fences are postponed to the next. So a holder has everything up to the tide once the postponement for the
//! last has come; and its own transactions, being higher in the order, run just before the writer's.
//!
//! If a postponement is late, a site whose transactions are waiting for it holds its clock at the tide until they have
//! run. A period that is too short therefore costs a little time and never starves anyone, and the [`Timetable`] soon
//! lengthens it. A site holds only while its transactions are in danger of starving behind fences, and meanwhile every fence that it
//! grants starts at a tide: one that started just before would cost a round trip of holding, at each site in turn.
//!
//! The batches at the sites on a tide's way would run one after another, and the period would be their sum. But most of a
//! batch does not read the rows of the site just before. So a site with a large batch takes a *head start*: it moves its clock
//! to the tide shortly before the last upstream mark is due, and when that comes, only its readers are left to run.
//!
//! Holding cannot deadlock. It waits only on fences that start before the tide, at sites further down; their clocks can
//! reach any tick before it; and a writer that cannot use a fence until later postpones it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_base::{Moment, SiteId, Tick};
use tidemark_wire::promises::FenceKind;

use super::timetable::Timetable;
use crate::TideStatus;
use crate::context::Context;
use crate::site::Frontier;

/// How many of an upstream site's tides are remembered while this site is behind it.
const ANNOUNCED_MAX: usize = 256;
/// The median of this many rounds counts. With few, chance lengthens the period, and with it the batches.
const ROUNDS_MEASURED: usize = 15;

pub(in crate::leader) struct Tides {
    pub timetable: Timetable,
    hold_max: Duration,
    /// The clock may not pass this until it has been turned.
    pub next: Tick,
    /// The last that was turned.
    pub last: Tick,
    /// Whether the clock has gone to the next tide ahead of the marks that it follows.
    pub has_head_start: bool,
    reached_at: Option<Moment>,
    starving_until: Moment,
    /// By upstream site: each next tide that it has announced, with the latest mark that came with it.
    announced: BTreeMap<SiteId, VecDeque<(Tick, Tick)>>,
    rounds: VecDeque<Round>,
    holds: u64,
    holds_expired: u64,
}

/// From a tide's coming here until the last writer below has had its turn and said so.
struct Round {
    tide: Tick,
    began: Moment,
    took: Duration,
}

impl Tides {
    pub fn new(context: &Context, clock: Tick) -> Self {
        let timetable = Timetable::new(context);
        let upstream = context.placement().upstream(context.site);
        Self {
            next: timetable.tide_after(clock),
            timetable,
            hold_max: context.tuning.clocks.tide_hold_max,
            last: Tick(0),
            has_head_start: false,
            reached_at: None,
            starving_until: Moment(0),
            announced: upstream.into_iter().map(|site| (site, VecDeque::new())).collect(),
            rounds: VecDeque::new(),
            holds: 0,
            holds_expired: 0,
        }
    }

    /// The next tide stays where it is, since the standing fences have been postponed to it.
    pub fn replan(&mut self, context: &Context) {
        let Self { timetable, mut announced, .. } = Self::new(context, self.last);
        announced.iter_mut().for_each(|(site, tides)| *tides = self.announced.remove(site).unwrap_or_default());
        self.announced = announced;
        if !self.timetable.has_epochs_of(&timetable) {
            self.timetable = timetable;
        }
    }

    pub fn describe(&self, time: Tick, status: &mut TideStatus) {
        status.period_ms = self.timetable.period(time).as_millis() as u64;
        (status.holds, status.holds_expired) = (self.holds, self.holds_expired);
    }

    pub fn note_announcement(&mut self, writer: SiteId, mark: Tick, tide: Tick) {
        let Some(announced) = self.announced.get_mut(&writer).filter(|_| mark >= self.next) else { return };
        let has_room = announced.len() < ANNOUNCED_MAX;
        match announced.back_mut() {
            Some((latest, known)) if *known == tide => *latest = mark.max(*latest),
            _ if has_room => announced.push_back((mark, tide)),
            _ => {}
        }
    }

    /// A writer has finished with a fence that started at `start`.
    pub fn note_turn_taken(&mut self, now: Moment, start: Tick) {
        if let Some(round) = self.rounds.iter_mut().find(|round| round.tide == start) {
            round.took = now.since(round.began);
        }
    }

    pub fn note_starvation(&mut self, now: Moment) {
        self.starving_until = now + 4 * self.hold_max;
    }

    pub fn is_starving(&self, now: Moment) -> bool {
        now < self.starving_until
    }

    /// Whether the clock, which is at the tide, may stay there.
    pub fn may_hold(&mut self, now: Moment) -> bool {
        now.since(*self.reached_at.get_or_insert(now)) < self.hold_max
    }

    /// How far a free clock at the tide may jump, having been held until `time`: by whole periods, so that the next
    /// tide is a full period away. Rushing to make up the rest would only make the round after next a long one.
    /// `None` if it was not held.
    pub fn skip_after_hold(&self, now: Moment, time: Tick, frontier: &Frontier) -> Option<Tick> {
        self.reached_at.filter(|&reached_at| now.since(reached_at) > self.work_allowance())?;
        // Writers may have skipped a tide for the sake of another free clock, which is then a little ahead of this one.
        let fences = frontier
            .inboxes
            .iter()
            .flat_map(|inbox| inbox.promises.fences.iter())
            .filter(|fence| fence.kind == FenceKind::Standing);
        let awaited = fences.map(|fence| fence.start.tick).min().unwrap_or_default();
        Some(self.timetable.tide_at_or_before(time).max(awaited.min(time)).max(self.next))
    }

    /// Lets the clock go on toward `target`, and chooses the next tide.
    ///
    /// It skips at least the tides that any upstream site skipped on leaving this one. Otherwise that site would be
    /// waiting at its next tide for two of this site's rounds.
    pub fn turn(&mut self, now: Moment, time: Tick, target: Tick) {
        self.measure(now, time);
        let own = self.timetable.tide_after(target.max(self.next));
        let furthest = own + self.timetable.period(own).max(self.hold_max / 4);
        let upstream = self.announced.values().filter_map(|announced| Some(announced.front()?.1));
        let next = upstream.filter(|&tide| tide <= furthest).fold(own, Tick::max);
        for announced in self.announced.values_mut() {
            announced.retain(|&(mark, _)| mark >= next);
        }
        let held = self.reached_at.map_or(Duration::ZERO, |at| now.since(at));
        self.holds += u64::from(held > self.work_allowance());
        self.holds_expired += u64::from(held >= self.hold_max);
        tracing::trace!(tide = self.next.0, next = next.0, ?held, "turning");
        (self.last, self.next, self.reached_at, self.has_head_start) = (self.next, next, None, false);
    }

    /// There are no tides while the site has two lanes. The early clock's stops stand in for them, and it has reached `stop`.
    pub fn note_stop(&mut self, stop: Tick) {
        (self.last, self.next, self.reached_at, self.has_head_start) = (stop.previous(), stop, None, false);
        self.announced.values_mut().for_each(VecDeque::clear);
        self.rounds.clear();
    }

    /// Begins a round, and reports how long the last few took.
    fn measure(&mut self, now: Moment, time: Tick) {
        if self.is_starving(now) && self.rounds.len() == ROUNDS_MEASURED {
            let mut took: Vec<_> = self.rounds.iter().map(|round| round.took).collect();
            took.sort();
            self.timetable.note_round(time, took[ROUNDS_MEASURED / 2]);
        }
        self.rounds.drain(..self.rounds.len().saturating_sub(ROUNDS_MEASURED - 1));
        // Running this site's own transactions is part of the round. Waiting for the last round is not.
        let began = self.reached_at.unwrap_or(now).max(now - self.work_allowance());
        self.rounds.push_back(Round { tide: self.next, began, took: Duration::ZERO });
    }

    /// Any longer at a tide is taken to be holding.
    fn work_allowance(&self) -> Duration {
        self.timetable.period(self.next) / 16
    }
}
