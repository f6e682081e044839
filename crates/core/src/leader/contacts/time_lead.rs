//! Measures how far a writer's time may be ahead of this site's, so that the lag of its copies is not understated by that much.
//!
//! A ping that echoes one of ours tells the writer's time when ours got there. Ours takes at least half of the planned round trip, and whatever
//! is left is the lead. It is zero if the clocks agree. A slow way there looks just the same, and so overstates the lag.

use std::time::Duration;

use tidemark_base::Tick;

/// A lead counts once this many echoes in a row have shown it, since one slow ping shows nothing.
const SAMPLES: usize = 3;
/// Leads are rounded up to a multiple of this, and a smaller one is taken for noise.
const STEP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default)]
pub(super) struct TimeLead([Duration; SAMPLES]);

impl TimeLead {
    /// Our ping left at the time `sent`, and should have taken `trip`. The other site's time was `arrived` when it got there.
    pub fn note(&mut self, sent: Tick, trip: Duration, arrived: Tick) {
        self.0.rotate_left(1);
        self.0[SAMPLES - 1] = arrived.since(sent + trip);
    }

    /// What all the last echoes have shown, unless that is only noise.
    pub fn least(self) -> Duration {
        self.0.into_iter().min().filter(|&it| it >= STEP).unwrap_or_default()
    }

    /// What should replace the lead that is `logged`, if that is too small, or clearly too large.
    pub fn in_place_of(self, logged: Duration) -> Option<Duration> {
        let lead = STEP * self.least().as_micros().div_ceil(STEP.as_micros()).min(u32::MAX.into()) as u32;
        (lead > logged || lead < logged * 3 / 4).then_some(lead)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn logged_after(leads_ms: &[u64]) -> u128 {
        let (mut lead, mut logged, trip) = (TimeLead::default(), Duration::ZERO, Duration::from_millis(40));
        for &ms in leads_ms {
            lead.note(Tick(0), trip, Tick(0) + trip + Duration::from_millis(ms));
            logged = lead.in_place_of(logged).unwrap_or(logged);
        }
        logged.as_millis()
    }

    #[test]
    fn only_a_lead_that_lasts_is_logged_and_it_ends_at_once() {
        assert_eq!([logged_after(&[3, 9, 5]), logged_after(&[0, 500, 500])], [0, 0]);
        assert_eq!([logged_after(&[205, 201, 900]), logged_after(&[205, 201, 209, 190])], [210, 210]);
        assert_eq!(logged_after(&[205, 201, 209, 2]), 0);
    }
}
