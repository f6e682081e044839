//! Spaces out the first writes to a connection over a long line.
//!
//! TCP lets a new connection have ten segments under way, however small, and twice as many after each round trip. Pings and marks would
//! use those up at once, and then nothing would leave for the rest of the round trip, again and again. Together they fit into a few.

use std::time::Duration;

use tidemark_base::Moment;

/// In the first round trip. That leaves room for a larger message, and is enough for TCP to allow more.
const FIRST_WRITES: u32 = 7;
/// Messages are seldom closer than this. A line of up to seven times as much is not spaced at all.
const GAP_MIN: Duration = Duration::from_millis(40);

pub struct WarmUp {
    round_trip: Duration,
    gap: Duration,
    /// At this gap.
    writes: u32,
    next_at: Moment,
}

impl WarmUp {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, gap: round_trip / FIRST_WRITES, writes: 0, next_at: Moment(0) }
    }

    pub fn is_under_way(&self) -> bool {
        self.gap >= GAP_MIN
    }

    /// Whether to write now. If not, the next beat of the node asks again.
    pub fn allows_write(&mut self, now: Moment) -> bool {
        if !self.is_under_way() {
            return true;
        }
        if now < self.next_at {
            return false;
        }
        (self.next_at, self.writes) = (now + self.gap, self.writes + 1);
        if self.gap * self.writes >= self.round_trip {
            (self.gap, self.writes) = (self.gap * 3 / 5, 0);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_keep_within_slow_start_on_a_long_line_and_are_never_held_on_a_usual_one() {
        let writes_per_round_trip = |millis: u64| {
            let mut warm_up = WarmUp::new(Duration::from_millis(millis));
            let mut count =
                |round| (0..millis).filter(|it| warm_up.allows_write(Moment((round * millis + it) * 1000))).count();
            [0, 1, 2, 3, 4, 5].map(&mut count)
        };
        let counts = writes_per_round_trip(1500);
        assert!(
            counts.iter().zip([10, 14, 24, 40]).all(|(&count, window)| (window / 2..=window).contains(&count)),
            "{counts:?}"
        );
        assert_eq!((counts[5], writes_per_round_trip(250)), (1500, [250; 6]));
    }
}
