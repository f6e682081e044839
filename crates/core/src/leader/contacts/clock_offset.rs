//! Estimates how far this machine's wall clock is from another site's, as NTP does.
//!
//! The other leader read its clock at some point of a round trip, and the estimate takes that to be the middle. The error
//! is therefore half the difference between the two directions' delays. Queues add to it, so of the recent samples the
//! one with the shortest round trip is kept.

use std::time::Duration;

use tidemark_base::{Moment, Tick};

/// After this long, a sample gives way to the next one even if that took longer.
const SAMPLE_LIFE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub(super) struct ClockOffset(Option<Sample>);

#[derive(Clone, Copy)]
struct Sample {
    at: Moment,
    round_trip: Duration,
    ahead_ms: f64,
}

impl ClockOffset {
    /// A ping has just come that closes a `round_trip`. It was sent when the other's clock read `theirs`.
    pub fn note(&mut self, now: Moment, round_trip: Duration, ours: Tick, theirs: Tick) {
        if self.0.is_none_or(|kept| round_trip <= kept.round_trip || now.since(kept.at) > SAMPLE_LIFE) {
            let theirs = theirs + round_trip / 2;
            let ahead_ms = (ours.since(theirs).as_secs_f64() - theirs.since(ours).as_secs_f64()) * 1e3;
            self.0 = Some(Sample { at: now, round_trip, ahead_ms });
        }
    }

    /// Negative if this machine's clock is behind. `None` if the other site has not answered lately.
    pub fn ahead_ms(self, now: Moment) -> Option<f64> {
        self.0.filter(|kept| now.since(kept.at) <= 2 * SAMPLE_LIFE).map(|kept| kept.ahead_ms)
    }
}
