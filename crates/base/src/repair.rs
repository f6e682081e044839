//! What keeps repair from feeding itself.
//!
//! A redial, a probe, a detour, a rewind or a handover costs the network something, just when it has least to spare. So each
//!
//! - waits for a [`Backoff`] when it is repeated, which has jitter, so that nodes which failed together do not return together;
//! - comes out of a [`Budget`], which lets the first few go at once, and bounds the rate of the rest;
//! - acts only on a difference that is larger than the [`Range`] of what has lately been seen;
//! - gives up after a [`patience`] that follows the measured round trip.
//!
//! Safety depends on none of this. See journal/bad-lines.md.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use crate::Moment;

/// No line is taken to be longer than this. A measurement that says so has met a paused process.
pub const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);

/// How long to wait for an answer over a line with this round trip. TCP can send a lost segment twice more in that time.
pub fn patience(round_trip: Duration) -> Duration {
    Duration::from_secs(1) + 4 * round_trip
}

/// Pauses that double.
#[derive(Clone, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    last: Duration,
    until: Moment,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, last: Duration::ZERO, until: Moment(0) }
    }

    /// Begins the next pause, and returns its end. Jitter takes up to a quarter off it. That is drawn from `now`, whose
    /// microseconds differ between any two processes, and so a simulated run still replays.
    pub fn pause(&mut self, now: Moment) -> Moment {
        self.last = (2 * self.last).clamp(self.first, self.longest);
        let mut hasher = DefaultHasher::new();
        now.hash(&mut hasher);
        self.until = now + (self.last - self.last / 1024 * u32::from(hasher.finish() as u8));
        self.until
    }

    pub fn is_pausing(&self, now: Moment) -> bool {
        now < self.until
    }

    /// The repair has worked, or this is another fault.
    pub fn reset(&mut self) {
        *self = Self::new(self.first, self.longest);
    }
}

/// Allows a burst, and after that one for each interval.
#[derive(Clone, Debug)]
pub struct Budget {
    burst: u32,
    interval: Duration,
    /// When all that has been spent will have been earned again.
    full_at: Moment,
}

impl Budget {
    pub const fn new(burst: u32, interval: Duration) -> Self {
        Self { burst, interval, full_at: Moment(0) }
    }

    pub fn left(&self, now: Moment) -> u32 {
        let owed = self.full_at.since(now).as_micros().div_ceil(self.interval.as_micros());
        self.burst.saturating_sub(u32::try_from(owed).unwrap_or(u32::MAX))
    }

    /// Spends up to `wanted`, and returns how much it could. Asking an empty budget keeps it empty.
    pub fn spend(&mut self, now: Moment, wanted: u32) -> u32 {
        let granted = self.left(now).min(wanted);
        self.full_at = (self.full_at.max(now) + self.interval * wanted).min(now + self.interval * self.burst);
        granted
    }

    /// Takes a place in line for one, and returns when it may be used. Nobody is passed over, however many wait.
    pub fn reserve(&mut self, now: Moment) -> Moment {
        self.full_at = self.full_at.max(now) + self.interval;
        (self.full_at - self.interval * self.burst).max(now)
    }
}

/// The least and the most of the samples of the last one or two spans. Only new samples push old ones out.
#[derive(Clone, Debug)]
pub struct Range<T> {
    span: Duration,
    began: Moment,
    /// Of the span that is under way, and of the one before.
    bounds: [Option<(T, T)>; 2],
}

impl<T: Copy + Ord + Default> Range<T> {
    pub const fn new(span: Duration) -> Self {
        Self { span, began: Moment(0), bounds: [None, None] }
    }

    pub fn note(&mut self, now: Moment, sample: T) {
        if now.since(self.began) >= self.span {
            (self.began, self.bounds) = (now, [None, self.bounds[0]]);
        }
        let (least, most) = self.bounds[0].unwrap_or((sample, sample));
        self.bounds[0] = Some((least.min(sample), most.max(sample)));
    }

    pub fn least(&self) -> T {
        self.bounds.iter().flatten().map(|(least, _)| *least).min().unwrap_or_default()
    }

    pub fn most(&self) -> T {
        self.bounds.iter().flatten().map(|(_, most)| *most).max().unwrap_or_default()
    }
}

/// Whether a round trip is longer than the `usual` one by more than a busy machine would explain, and the `noise` that the usual
/// one has shown.
pub fn is_far_slower(round_trip: Duration, usual: Duration, noise: Duration) -> bool {
    let margin = (usual / 4).saturating_add(Duration::from_millis(80)).saturating_add(noise.saturating_mul(2));
    round_trip > usual.saturating_add(margin)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn at(seconds: u32) -> Moment {
        Moment(0) + seconds * SECOND
    }

    #[test]
    fn pauses_double_up_to_the_longest_and_differ_between_nodes() {
        let mut backoff = Backoff::new(SECOND, 5 * SECOND);
        for (step, full) in (0..).zip([1, 2, 4, 5, 5]) {
            let pause = backoff.pause(at(step)).since(at(step));
            assert!((full * SECOND * 3 / 4..=full * SECOND).contains(&pause), "{pause:?}");
        }
        assert!(backoff.is_pausing(at(7)) && !backoff.is_pausing(at(9)));
        backoff.reset();
        let pauses = (0..100).map(|now| backoff.clone().pause(Moment(now)).since(Moment(now)));
        let pauses = BTreeSet::from_iter(pauses);
        assert!(pauses.len() > 50 && pauses.last() <= Some(&SECOND), "{pauses:?}");
    }

    #[test]
    fn a_budget_allows_its_burst_and_then_its_rate() {
        let mut budget = Budget::new(3, SECOND);
        assert_eq!([2, 2, 9].map(|wanted| budget.spend(at(10), wanted)), [2, 1, 0]);
        assert_eq!([10, 11, 12, 99].map(|now| budget.left(at(now))), [0, 1, 2, 3]);
        assert_eq!([(); 5].map(|()| budget.reserve(at(99))), [99, 99, 99, 100, 101].map(at));
    }

    #[test]
    fn a_range_forgets_a_sample_after_two_spans_of_others() {
        let mut range = Range::new(2 * SECOND);
        let bounds = [(10, 9), (11, 1), (12, 5), (14, 4), (99, 6)].map(|(now, sample)| {
            range.note(at(now), sample);
            (range.least(), range.most())
        });
        assert_eq!(bounds, [(9, 9), (1, 9), (1, 9), (4, 5), (4, 6)]);
    }
}
