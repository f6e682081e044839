//! When the tides fall, and the steps in which free clocks move between them. Every site works out the same.
//!
//! Time is cut into epochs, and each epoch into a whole number of periods, so that the period can change without
//! moving a tide out of step. Sites measure how long their rounds take, and pass around the longest for each epoch to
//! come. The period is the shortest that allows it. A site that has missed the news only makes others wait.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_base::Tick;
use tidemark_wire::message::TimetableNews;

use crate::context::Context;

/// The last, the present, and the two to come that a site may be giving notice of.
const EPOCHS_KEPT: u64 = 4;
/// An epoch is at least this long, and has room for at least this many periods. Longer ones adapt in finer steps, but later.
const EPOCH_MIN: Duration = Duration::from_secs(3);
const PERIODS_MIN: u64 = 14;

pub(in crate::leader) struct Timetable {
    /// All in microseconds.
    epoch: u64,
    period_max: u64,
    periods_max: u64,
    step: u64,
    fine_step: u64,
    /// How long news needs to reach every site.
    notice: Duration,
    /// The furthest ahead that anyone asks for fine steps, with as much again for clocks that disagree.
    fine_steps_max: Duration,
    news: TimetableNews,
}

impl Timetable {
    pub fn new(context: &Context) -> Self {
        let (tuning, micros) = (&context.tuning, |span: Duration| span.as_micros() as u64);

        let period = context.base_plan.longest_trip().max(tuning.clocks.idle_mark_interval);
        let periods_max = micros(EPOCH_MIN).div_ceil(micros(period)).max(PERIODS_MIN);
        Self {
            periods_max,
            epoch: periods_max * micros(period),
            period_max: micros(tuning.clocks.tide_hold_max.max(2 * period)),
            step: micros(tuning.clocks.idle_mark_interval),
            fine_step: micros(tuning.clocks.mark_interval),
            notice: tuning.timeouts.stall,
            fine_steps_max: 2 * tuning.upkeep.window,
            news: TimetableNews::default(),
        }
    }

    /// Whether what is known of this timetable's epochs would mean the same for `other`.
    pub fn has_epochs_of(&self, other: &Self) -> bool {
        (self.epoch, self.periods_max) == (other.epoch, other.periods_max)
    }

    pub fn news(&self) -> &TimetableNews {
        &self.news
    }

    /// Returns whether clocks have just begun to move in fine steps, which should be passed on at once.
    pub fn hear(&mut self, time: Tick, news: &TimetableNews) -> bool {
        let current = time.0 / self.epoch;
        // News from further off is wrong, and every site would repeat it: it would crowd out the true, or never expire.
        for (&epoch, &round) in news.rounds.range(current.saturating_sub(1)..current + EPOCHS_KEPT - 1) {
            expect(&mut self.news.rounds, epoch, round);
        }
        let is_plausible = news.fine_steps_until <= time + self.fine_steps_max;
        is_plausible && self.use_fine_steps(time, news.fine_steps_until)
    }

    /// Returns whether clocks did not move in fine steps before.
    pub fn use_fine_steps(&mut self, time: Tick, until: Tick) -> bool {
        let had_fine_steps = self.news.fine_steps_until > time;
        self.news.fine_steps_until = self.news.fine_steps_until.max(until);
        !had_fine_steps && until > time
    }

    /// This site's rounds take `round`. It goes into the first epoch that all sites can still hear of.
    pub fn note_round(&mut self, time: Tick, round: Duration) {
        expect(&mut self.news.rounds, (time + self.notice).0 / self.epoch + 1, round);
    }

    pub fn period(&self, at: Tick) -> Duration {
        Duration::from_micros(self.epoch / self.periods(at))
    }

    pub fn tide_after(&self, tick: Tick) -> Tick {
        self.around(tick, self.periods(tick)).1
    }

    pub fn tide_at_or_before(&self, tick: Tick) -> Tick {
        self.around(tick, self.periods(tick)).0
    }

    /// The last step at or before `tick`, and the one after. Every tide is a step.
    pub fn steps_around(&self, tick: Tick) -> (Tick, Tick) {
        let periods = self.periods(tick);
        let until = self.news.fine_steps_until;
        #[cfg(debug_assertions)]
        let until = if until > Tick(0) && crate::Mistake::KeepFineSteps.is_planted() { Tick::MAX } else { until };
        let step = if tick < until { self.fine_step } else { self.step };
        self.around(tick, periods * ((self.epoch / periods + step / 2) / step).max(1))
    }

    /// A period is cut into a whole number of steps, which stretches one by at most half.
    pub fn step_max(&self) -> Duration {
        Duration::from_micros(self.step.max(self.fine_step) * 3 / 2 + 1)
    }

    fn periods(&self, at: Tick) -> u64 {
        let round = self.news.rounds.get(&(at.0 / self.epoch)).map_or(0, |round| round.as_micros());
        // With no news there is one period less than the plan allows, for the time that transactions take.
        let period =
            u64::try_from(round).unwrap_or(u64::MAX).max(self.epoch / (self.periods_max - 1)).min(self.period_max);
        (self.epoch / period).clamp(1, self.periods_max)
    }

    /// The ends of the part that `tick` is in, if its epoch is cut into `parts`.
    fn around(&self, tick: Tick, parts: u64) -> (Tick, Tick) {
        let (start, offset) = (tick.0 - tick.0 % self.epoch, tick.0 % self.epoch);
        let part = offset * parts / self.epoch;
        let end = |part: u64| Tick(start.saturating_add((part * self.epoch).div_ceil(parts)));
        (end(part), end(part + 1))
    }
}

fn expect(by_epoch: &mut BTreeMap<u64, Duration>, epoch: u64, span: Duration) {
    let longest = by_epoch.entry(epoch).or_default();
    *longest = span.max(*longest);
    while by_epoch.len() as u64 > EPOCHS_KEPT {
        by_epoch.pop_first();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_from_far_ahead_changes_nothing() {
        let (second, time) = (Duration::from_secs(1), Tick(100_000_000));
        let mut timetable = Timetable {
            periods_max: 20,
            epoch: 2_000_000,
            period_max: 600_000,
            step: 60_000,
            fine_step: 10_000,
            notice: second / 2,
            fine_steps_max: 10 * second,
            news: TimetableNews::default(),
        };
        timetable.hear(time, &TimetableNews { rounds: [(50, second / 5)].into(), ..TimetableNews::default() });
        let steps = timetable.steps_around(time);
        timetable.hear(
            time,
            &TimetableNews {
                rounds: (53..60).map(|epoch| (epoch, second)).collect(),
                fine_steps_until: Tick(u64::MAX),
                ..TimetableNews::default()
            },
        );
        assert_eq!((timetable.period(time), timetable.steps_around(time)), (second / 5, steps));
    }
}
