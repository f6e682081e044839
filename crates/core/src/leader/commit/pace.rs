//! Measures how long the leader's thread takes over its runs, from the polls that had to leave work for the next.

use std::time::Duration;

use tidemark_base::Moment;

use crate::Limits;

const TURN_REMEMBERED_FOR: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(in crate::leader) struct Pace {
    /// The time that a run takes, with its share of all else that the thread does.
    run: Duration,
    /// When the last poll began, and how many it ran, if it had to leave others for the next.
    cut_short: Option<(Moment, u32)>,
    /// The longest time from such a poll to the next that has lately been seen, and when.
    longest_turn: (Duration, Moment),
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

    pub fn was_cut_short(&self) -> bool {
        self.cut_short.is_some()
    }

    /// Whether the thread is busy enough that it pays to have others do its cold reads.
    pub fn is_busy(&self, waiting: usize, limits: &Limits) -> bool {
        waiting >= limits.prefetch_from && self.run * waiting as u32 > limits.prefetch_from_work
    }

    /// How long a message may wait behind the work.
    pub fn longest_turn(&self) -> Duration {
        self.longest_turn.0
    }
}
