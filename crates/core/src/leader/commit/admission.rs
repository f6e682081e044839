//! Decides when the leader has more work than it can do, so that the excess is refused at once instead of making
//! everyone wait until they time out.
//!
//! The measure is time, not a count: how long it would take to run all the transactions that are waiting, at the pace
//! that the leader has lately managed. A burst may exceed the limit for a while, as after a failover, since many clients
//! give up for good at their first error.
//!
//! Once an excess has lasted, a queue of that length would only make every accepted transaction slow. So the leader then
//! keeps just enough waiting to stay busy, until it has had to refuse nothing for a while. That limit spares the
//! blocks that are under way: each has had a dozen answers, whose work would be lost with it.

use std::time::Duration;

use tidemark_base::Moment;

use crate::{Limits, Tuning};

const BURST: Duration = Duration::from_millis(1500);
/// The transactions that have yet to run at all are too many if they would take this long...
const QUEUE_MAX: Duration = Duration::from_millis(30);
/// ...and while the leader is shedding, already if they would take this long.
const QUEUE_WHILE_SHEDDING: Duration = Duration::from_millis(6);
/// A backlog that has been short for this long is over.
const CALM: Duration = Duration::from_millis(600);

pub(in crate::leader) struct Admission {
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
    /// The longest time from such a poll to the next that has lately been seen, and when.
    longest_turn: (Duration, Moment),
    /// When the backlog first and last was too long, in the present spell.
    spell: Option<(Moment, Moment)>,
    /// Since when the queue has been too long, with no break.
    queue_long_since: Option<Moment>,
    shedding_until: Moment,
}

impl Admission {
    pub fn new(tuning: &Tuning) -> Self {
        let Limits { waiting_work_max: work_max, shed_from, requests_max: open_max, .. } = tuning.limits;
        Self {
            shed: 0,
            work_max,
            shed_from,
            open_max,
            dormant: 0,
            pace: Duration::ZERO,
            cut_short: None,
            longest_turn: (Duration::ZERO, Moment(0)),
            spell: None,
            queue_long_since: None,
            shedding_until: Moment(0),
        }
    }

    /// The core has no clock of its own, but a poll that was cut short is followed at once by another.
    /// Returns how long ago that one began, if it was.
    pub fn note_poll(&mut self, now: Moment) -> Duration {
        let Some((began, runs)) = self.cut_short.take() else { return Duration::ZERO };
        let turn = now.since(began);
        if turn > self.longest_turn.0 || now.since(self.longest_turn.1) > BURST {
            self.longest_turn = (turn, now);
        }
        if runs > 0 {
            // One stall of the process says little about its pace.
            let sample = (turn / runs).min(4 * self.pace.max(Duration::from_micros(10)));
            self.pace = (self.pace * 7 + sample) / 8;
        }
        turn
    }

    pub fn note_cut_short(&mut self, now: Moment, runs: u32) {
        self.cut_short = Some((now, runs));
    }

    pub fn was_cut_short(&self) -> bool {
        self.cut_short.is_some()
    }

    /// Whether the thread is busy enough that it pays to have others do its cold reads.
    pub fn is_busy(&self, waiting: usize) -> bool {
        waiting >= self.shed_from && self.pace * waiting as u32 > self.work_max / 6
    }

    /// While it has more work than it can do: how long a message may wait behind that work.
    pub fn delay_from_overload(&self, now: Moment) -> Duration {
        let is_overloaded = now < self.shedding_until || self.spell.is_some_and(|(_, last)| now.since(last) < CALM);
        if is_overloaded { self.longest_turn.0 } else { Duration::ZERO }
    }

    /// `count` says how many of the `open` transactions are no work for the near future. It is called only if that matters.
    pub fn count_dormant(&mut self, open: usize, count: impl FnOnce() -> usize) {
        self.dormant = if open >= self.shed_from / 2 { count() } else { 0 };
    }

    /// Whether to take on one more transaction beside those that are `open`, of which `queued` have yet to run.
    pub fn admits(&mut self, now: Moment, open: usize, queued: usize) -> bool {
        if open >= self.open_max {
            return false;
        }
        let is_excess = self.has_lasting_backlog(now, open.saturating_sub(self.dormant))
            | self.has_lasting_queue(now, queued)
            || now < self.shedding_until && self.takes_longer(queued, self.shed_from / 16, QUEUE_WHILE_SHEDDING);
        if is_excess {
            (self.shed, self.shedding_until) = (self.shed + 1, now + CALM);
        }
        !is_excess
    }

    /// The same for a request of a block that is under way.
    pub fn admits_block(&mut self, now: Moment, open: usize) -> bool {
        let is_excess = open >= self.open_max || self.has_lasting_backlog(now, open.saturating_sub(self.dormant));
        self.shed += u64::from(is_excess);
        !is_excess
    }

    /// Those `waiting` for a tide all run at it, so their work comes and goes with the tides.
    fn has_lasting_backlog(&mut self, now: Moment, waiting: usize) -> bool {
        if !self.takes_longer(waiting, self.shed_from, self.work_max) {
            return false;
        }
        let first = self.spell.filter(|&(_, last)| now.since(last) < CALM).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
        now.since(first) >= BURST
    }

    fn has_lasting_queue(&mut self, now: Moment, queued: usize) -> bool {
        let is_long = self.takes_longer(queued, self.shed_from, QUEUE_MAX);
        self.queue_long_since = is_long.then(|| self.queue_long_since.unwrap_or(now));
        self.queue_long_since.is_some_and(|since| now.since(since) >= BURST)
    }

    /// Fewer than `count_min` transactions are never too many, however slow the last ones were.
    fn takes_longer(&self, count: usize, count_min: usize, span: Duration) -> bool {
        count >= count_min.max(1) && self.pace * count as u32 > span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A run takes 50 µs.
    fn busy() -> Admission {
        let mut admission = Admission::new(&Tuning::default());
        for poll in 0..50 {
            admission.note_poll(at(poll * 5));
            admission.note_cut_short(at(poll * 5), 100);
        }
        admission
    }

    fn at(millis: u64) -> Moment {
        Moment(millis * 1000)
    }

    #[test]
    fn a_burst_is_taken_on_but_a_lasting_excess_is_not() {
        let mut admission = busy();
        assert!([300, 800, 1300].into_iter().all(|millis| admission.admits(at(millis), 8000, 0)));
        assert!(!admission.admits(at(1800), 8000, 0));
        assert!(admission.admits(at(1801), 1000, 0), "what it can do in time is still taken");
        assert!(admission.admits(at(3000), 8000, 0), "the spell is over");
    }

    #[test]
    fn once_a_long_queue_has_lasted_only_a_short_one_is_allowed_until_the_excess_ends() {
        let mut admission = busy();
        let mut admits = |millis, queued| admission.admits(at(millis), queued, queued);
        assert!(admits(300, 1000) && admits(1000, 100) && admits(1900, 1000), "a break makes it a new burst");
        assert!(admits(3000, 1000) && !admits(3400, 1000));
        assert!(admits(3500, 100) && !admits(3900, 200) && !admits(4400, 200));
        assert!(admits(5100, 200));
    }

    #[test]
    fn blocks_under_way_are_shed_last() {
        let mut admission = busy();
        assert!(admission.admits(at(300), 1000, 1000) && !admission.admits(at(1900), 1000, 1000));
        assert!([1900, 3500].into_iter().all(|millis| admission.admits_block(at(millis), 1000)));
        assert!([3600, 4100, 4600].into_iter().all(|millis| admission.admits_block(at(millis), 8000)));
        assert!(!admission.admits_block(at(5100), 8000));
    }
}
