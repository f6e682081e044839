//! How much later than the plan allows a site's marks reach its holders.
//!
//! A mark leaves only once the site's log has committed it, and then crosses a link. If either is slow, every holder's
//! present would trail by as much. So the site measures both, and promises that much further ahead. Its own sell-outs and
//! early writes then wait longer, and other sites notice nothing. Its cycles count as a slow log, and a holder's fast clock may count as a slow link.

use std::time::Duration;

use tidemark_base::Moment;

use crate::Tuning;

/// The delay is judged by the worst of each of the last few windows of this length.
const WINDOW: Duration = Duration::from_millis(400);
const WINDOWS: usize = 4;

#[derive(Default)]
pub(in crate::leader) struct MarkDelay {
    /// The newest is first, and is still open.
    peaks: [Duration; WINDOWS],
    window_ends_at: Moment,
    /// What the links added when the open window began.
    of_links: Duration,
    current: Duration,
}

impl MarkDelay {
    pub fn current(&self) -> Duration {
        self.current
    }

    /// Any part of a step would have the two clocks move in separate entries, and each change of it send another mark.
    pub fn round_down(&mut self, step: Duration) {
        self.current = step * self.current.div_duration_f32(step) as u32;
    }

    /// The oldest entry that is not committed yet has waited for `of_log`. `of_links` is called once in each window.
    pub fn measure(&mut self, now: Moment, tuning: &Tuning, of_log: Duration, of_links: impl FnOnce() -> Duration) {
        if now >= self.window_ends_at {
            self.peaks.rotate_right(1);
            (self.peaks[0], self.window_ends_at, self.of_links) = (Duration::ZERO, now + WINDOW, of_links());
        }
        // The next sync may well take longer than the last few did.
        self.peaks[0] = self.peaks[0].max(of_log * 5 / 4 + self.of_links);
        let mut peaks = self.peaks;
        peaks.sort_unstable();
        // The worst window does not count. A single stall is over by the time that anything could allow for it.
        self.current = peaks[WINDOWS - 2].saturating_sub(tuning.clocks.late_slack / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lasting_delay_counts_until_soon_after_it_ends_and_a_single_stall_never_does() {
        let (mut delay, tuning, mut now) = (MarkDelay::default(), Tuning::default(), Moment(0));
        let mut after_window = |of_log, of_links| {
            now = now + WINDOW;
            delay.measure(now, &tuning, Duration::from_millis(of_log), || Duration::from_millis(of_links));
            delay.current().as_millis()
        };
        assert_eq!([400, 4, 4, 4].map(|of_log| after_window(of_log, 0)), [0; 4]);
        assert_eq!([8; 3].map(|of_log| after_window(of_log, 200)), [0, 200, 200]);
        assert_eq!([4; 3].map(|of_log| after_window(of_log, 0)), [200, 200, 0]);
    }
}
