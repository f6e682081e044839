//! Decides when the line for one row is too long to join. Those who waited in it would get the row only after seconds, and would
//! meanwhile take up connections that could do other work.
//!
//! The measure is time and a burst is let through. A modest crowd that keeps coming back is never refused,
//! unless the whole site is overloaded. Its line then moves far more slowly, and would outlast the overload by seconds.

use std::time::Duration;

use tidemark_base::Moment;

/// A line may be as long as it moves in this time, which is a few turns of the late clock.
const WAIT_MAX: Duration = Duration::from_millis(600);
/// A shorter line is never too long, and while the line is refusing or the site is strained, a much shorter one.
const LENGTH_MIN: usize = 128;
const LENGTH_MIN_WHILE_REFUSING: usize = 16;
/// At a strained site, a line is too long even so if it is this many times what it may be.
const EXCESS_WHILE_STRAINED: usize = 2;
const BURST: Duration = Duration::from_secs(1);
/// The excess is over once nobody has been refused for this long.
const CALM: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LineLimit {
    /// How many have left since `counted_from`, and how many did in the [`WAIT_MAX`] before that.
    left: usize,
    counted_from: Moment,
    pace: usize,
    too_long_since: Option<Moment>,
    refusing_until: Moment,
}

impl LineLimit {
    pub fn note_departure(&mut self) {
        self.left += 1;
    }

    /// Whether one more may join a line of `length`.
    pub fn admits(&mut self, now: Moment, length: usize, is_strained: bool) -> bool {
        let counted_for = now.since(self.counted_from);
        if counted_for >= WAIT_MAX {
            self.pace = (self.left as u128 * WAIT_MAX.as_micros() / counted_for.as_micros()) as usize;
            (self.left, self.counted_from) = (0, now);
        }
        let is_refusing = now < self.refusing_until;
        let is_too_long = length >= self.pace.max(if is_refusing { LENGTH_MIN_WHILE_REFUSING } else { LENGTH_MIN })
            || is_strained && length >= EXCESS_WHILE_STRAINED * self.pace.max(LENGTH_MIN_WHILE_REFUSING);
        self.too_long_since = is_too_long.then(|| self.too_long_since.unwrap_or(now));
        let is_excess = self.too_long_since.is_some_and(|since| is_refusing || now.since(since) >= BURST);
        if is_excess {
            self.refusing_until = now + CALM;
        }
        !is_excess
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The line's length after each second, if it serves 100 a second and is offered `rate`.
    fn lengths(rates: &[u64], mut length: usize) -> Vec<(usize, u64)> {
        let (mut limit, mut now) = (LineLimit::default(), Moment(0));
        let mut second = |rate| {
            let mut refused = 0;
            for _ in 0..100 {
                now = now + Duration::from_millis(10);
                for _ in 0..rate / 100 {
                    if limit.admits(now, length, false) { length += 1 } else { refused += 1 }
                }
                length -= 1;
                limit.note_departure();
            }
            (length, refused)
        };
        rates.iter().map(|&rate| second(rate)).collect()
    }

    #[test]
    fn a_lasting_excess_is_refused_and_leaves_a_short_line() {
        let seconds = lengths(&[200; 7], 0);
        assert_eq!(seconds[1], (200, 0), "a burst is taken on");
        assert!(matches!(seconds[6], (50..=65, 95..=105)), "{seconds:?}");
    }

    #[test]
    fn a_modest_crowd_is_not_refused_however_long_it_waits() {
        assert_eq!(lengths(&[100; 5], 120), [(120, 0); 5]);
    }

    #[test]
    fn at_a_strained_site_a_line_that_hardly_moves_is_too_long_much_sooner() {
        let admits_at_last = |length, departures, is_strained| {
            let mut limit = LineLimit::default();
            let admitted = (0..20).map(|tenth| {
                (0..departures).for_each(|_| limit.note_departure());
                limit.admits(Moment(tenth * 100_000), length, is_strained)
            });
            admitted.fold(true, |_, last| last)
        };
        assert!(!admits_at_last(100, 2, true));
        assert!(admits_at_last(100, 2, false) && admits_at_last(100, 10, true) && admits_at_last(30, 0, true));
    }
}
