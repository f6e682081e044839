//! Measures how long the leader's thread takes over its runs, from the polls that had to leave work for the next.

use std::time::Duration;

use tidemark_base::Moment;

use crate::Limits;

const TURN_REMEMBERED_FOR: Duration = Duration::from_millis(1500);
/// Fewer runs than this take under a fifth of a thread. If that is busy all the same, it is with entries and packets, which come in
/// larger batches as it slows, and running ahead only costs. See `journal/when-to-run-ahead.md`.
const MANY_ARRIVALS: (u32, Duration) = (600, Duration::from_millis(100));

#[derive(Default)]
pub(in crate::leader) struct Pace {
    /// The time that a run takes, with its share of all else that the thread does.
    run: Duration,
    /// When the last poll began, and how many it ran, if it had to leave others for the next.
    cut_short: Option<(Moment, u32)>,
    /// The longest time from such a poll to the next that has lately been seen, and when.
    longest_turn: (Duration, Moment),
    /// Since when it has counted arrivals, their number, and whether there were many in the time before.
    arrivals: (Moment, u32, bool),
}

impl Pace {
    /// The core has no clock of its own, but a poll that was cut short is followed at once by another.
    /// Returns how long ago that one began, if it was.
    pub fn note_poll(&mut self, now: Moment) -> Duration {
        let Some((began, runs)) = self.cut_short.take() else { return Duration::ZERO };
        let turn = now.since(began);
        if turn > self.longest_turn.0 || now.since(self.longest_turn.1) > TURN_REMEMBERED_FOR {
            self.longest_turn = (turn, now);
        }
        if runs > 0 {
            // One stall of the process says little about its pace.
            let sample = (turn / runs).min(4 * self.run.max(Duration::from_micros(10)));
            self.run = (self.run * 7 + sample) / 8;
        }
        turn
    }

    pub fn note_cut_short(&mut self, now: Moment, runs: u32) {
        self.cut_short = Some((now, runs));
    }

    /// Counts a transaction that could be run ahead, and says whether there have lately been many.
    pub fn note_arrival(&mut self, now: Moment) -> bool {
        let ((since, count, were_many), (many, span)) = (&mut self.arrivals, MANY_ARRIVALS);
        *count += 1;
        if now.since(*since) >= span {
            *were_many = span * *count >= now.since(*since).saturating_mul(many);
            (*since, *count) = (now, 0);
        }
        *were_many
    }

    pub fn was_cut_short(&self) -> bool {
        self.cut_short.is_some()
    }

    /// Whether the thread is busy enough that it pays to have others do its cold reads.
    pub fn is_busy(&self, waiting: usize, limits: &Limits) -> bool {
        waiting >= limits.prefetch_from && self.time_for(waiting) > limits.prefetch_from_work
    }

    pub fn time_for(&self, runs: usize) -> Duration {
        self.run * runs as u32
    }

    /// How long a message may wait behind the work.
    pub fn longest_turn(&self) -> Duration {
        self.longest_turn.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hubs_peak_is_not_many_arrivals_and_neither_is_the_first_after_a_pause() {
        let (mut pace, mut now) = (Pace::default(), Moment(0));
        let verdicts = [2_200, 14_000, 1, 14_000, 4_000].map(|rate| {
            let arrive = |_| {
                now = now + Duration::from_secs(1) / rate;
                pace.note_arrival(now)
            };
            Vec::from_iter((0..rate).map(arrive)).pop() == Some(true)
        });
        assert_eq!(verdicts, [false, true, false, true, false]);
    }
}
