//! One process's clocks. True time is a [`Duration`] since the run began, which no node ever sees.

use std::time::Duration;

use tidemark_base::{Moment, Tick};

/// What a perfect wall clock shows when the run begins.
pub const EPOCH: Tick = Tick(1_000_000_000_000);

const MILLION: u64 = 1_000_000;

/// A monotonic clock, with its own zero and its own rate.
#[derive(Clone, Copy)]
pub struct Clock {
    zero: u64,
    /// Its microseconds in a true second.
    rate: u64,
}

impl Clock {
    pub fn new(zero: u64, drift_ppm: i64) -> Self {
        Self { zero, rate: MILLION.saturating_add_signed(drift_ppm) }
    }

    pub fn read(self, now: Duration) -> Moment {
        Moment(self.zero + now.as_micros() as u64 * self.rate / MILLION)
    }

    /// The first true time at which it shows `moment` or more.
    pub fn reaches(self, moment: Moment) -> Duration {
        Duration::from_micros(moment.0.saturating_sub(self.zero).saturating_mul(MILLION).div_ceil(self.rate))
    }
}
