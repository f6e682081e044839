//! Decides when the leader has more work than it can do, so that the excess is refused at once instead of making
//! everyone wait until they time out.
//!
//! The measure is time, not a count: how long it would take to run all the transactions that are waiting, at the pace
//! that the leader has lately managed. A burst may exceed the limit for a while, as after a failover.

use std::time::Duration;

use tidemark_base::Moment;

use crate::Tuning;

const BURST: Duration = Duration::from_millis(1500);
/// A backlog that has been short for this long is over.
const CALM: Duration = Duration::from_millis(600);

pub(super) struct Admission {
    pub shed: u64,
    work_max: Duration,
    shed_from: usize,
    open_max: usize,
    /// How many of the open transactions were no work for the near future, when they were last counted.
    dormant: usize,
    /// The time that a run takes, with its share of all else that the thread does.
    pace: Duration,
    /// When the last poll began, and how many it ran, if it had to leave others for the next.
    cut_short: Option<(Moment, u32)>,
    /// When the backlog first and last was too long, in the present spell.
    spell: Option<(Moment, Moment)>,
}

impl Admission {
    pub fn new(tuning: &Tuning) -> Self {
        let Tuning { waiting_work_max: work_max, shed_from, requests_max: open_max, .. } = *tuning;
        Self { shed: 0, work_max, shed_from, open_max, dormant: 0, pace: Duration::ZERO, cut_short: None, spell: None }
    }

    /// The core has no clock of its own, but a poll that was cut short is followed at once by another.
    pub fn note_poll(&mut self, now: Moment) {
        if let Some((began, runs)) = self.cut_short.take().filter(|&(_, runs)| runs > 0) {
            // One stall of the process says little about its pace.
            let sample = (now.since(began) / runs).min(4 * self.pace.max(Duration::from_micros(10)));
            self.pace = (self.pace * 7 + sample) / 8;
        }
    }

    pub fn note_cut_short(&mut self, now: Moment, runs: u32) {
        self.cut_short = Some((now, runs));
    }

    /// Whether the thread is busy enough that it pays to have others do its cold reads.
    pub fn is_busy(&self, waiting: usize) -> bool {
        waiting >= self.shed_from && self.pace * waiting as u32 > self.work_max / 6
    }

    /// `count` says how many of the `open` transactions are no work for the near future. It is called only if that matters.
    pub fn count_dormant(&mut self, open: usize, count: impl FnOnce() -> usize) {
        self.dormant = if open >= self.shed_from / 2 { count() } else { 0 };
    }

    /// Whether to take on one more transaction beside those that are `open`.
    pub fn admits(&mut self, now: Moment, open: usize) -> bool {
        open < self.open_max && self.has_time_for(now, open.saturating_sub(self.dormant))
    }

    /// Whether there is time for one more beside those `waiting`. If not, it is counted as shed.
    fn has_time_for(&mut self, now: Moment, waiting: usize) -> bool {
        if waiting < self.shed_from || self.pace * waiting as u32 <= self.work_max {
            return true;
        }
        let first = self.spell.filter(|&(_, last)| now.since(last) < CALM).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
        let is_burst = now.since(first) < BURST;
        self.shed += u64::from(!is_burst);
        is_burst
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_taken_on_but_a_lasting_excess_is_not() {
        let (mut admission, at) = (Admission::new(&Tuning::default()), |millis: u64| Moment(millis * 1000));
        for poll in 0..50 {
            admission.note_poll(at(poll * 5));
            admission.note_cut_short(at(poll * 5), 100);
        }
        assert!([300, 800, 1300].into_iter().all(|millis| admission.has_time_for(at(millis), 8000)));
        assert!(!admission.has_time_for(at(1800), 8000));
        assert!(admission.has_time_for(at(1801), 1000), "what it can do in time is still taken");
        assert!(admission.has_time_for(at(3000), 8000), "the spell is over");
    }
}
