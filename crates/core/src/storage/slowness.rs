//! Tells a store that is slow for good from one that is only busy, or has stalled once.
//!
//! It is slow if it spends most of its time on batches that another member has finished, beyond what their rows explain. In a bulk load
//! some member always trails the quickest, and that is no reason to hand over.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_base::repair::{Backoff, Budget};

/// A sound store takes a small part of this, also on a busy machine.
const TIME_PER_ROW: Duration = Duration::from_micros(100);
const UNIT: Duration = Duration::from_millis(10);
/// Time in which it trails is spent twice, and all time is earned once. So this lasts for 5 s at the least, and for ever if it trails for
/// under half of the time.
const TRAILING: Budget = Budget::new(500, UNIT);
/// For how long a slow store is then taken to stay so. If leading is what slows a store, the lead must not go round in circles.
const VERDICTS: Backoff = Backoff::new(Duration::from_secs(60), Duration::from_secs(600));

pub(crate) struct Slowness {
    /// Of the last two batches, either of which may be the one that is being written.
    rows: [usize; 2],
    trailing: Budget,
    verdicts: Backoff,
    pub is_slow: bool,
}

impl Default for Slowness {
    fn default() -> Self {
        Self { rows: [0; 2], trailing: TRAILING, verdicts: VERDICTS, is_slow: false }
    }
}

impl Slowness {
    pub fn note_batch(&mut self, rows: usize) {
        self.rows = [self.rows[1], rows];
    }

    /// The store has trailed for another `interval`, and for `stall` in all with this batch.
    pub fn note_trailing(&mut self, now: Moment, interval: Duration, stall: Duration) {
        if stall.div_duration_f32(TIME_PER_ROW) > self.rows[0].max(self.rows[1]) as f32 {
            let wanted = (2 * interval).div_duration_f32(UNIT).round() as u32;
            if self.trailing.spend(now, wanted) < wanted && !self.verdicts.is_pausing(now) {
                self.verdicts.pause(now);
            }
        }
    }

    pub fn review(&mut self, now: Moment) {
        self.is_slow = self.verdicts.is_pausing(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds it is found slow, if each batch has so many rows, and it trails for so many of every ten beats.
    fn seconds_until_slow(rows: usize, beats_behind: u32) -> Option<u32> {
        let (mut slowness, beat) = (Slowness::default(), Duration::from_millis(50));
        slowness.note_batch(rows);
        let found = (0..2000).find(|count| {
            let now = Moment(1 << 30) + beat * *count;
            if count % 10 < beats_behind {
                slowness.note_trailing(now, beat, beat * (1 + count % 10));
            }
            slowness.review(now);
            slowness.is_slow
        });
        found.map(|count| count / 20)
    }

    #[test]
    fn a_store_is_slow_if_it_trails_for_most_of_the_time_and_not_for_its_many_rows() {
        assert_eq!([10, 8, 5].map(|beats| seconds_until_slow(10, beats)), [Some(4), Some(8), None]);
        assert_eq!(seconds_until_slow(4000, 10), None);
    }
}
