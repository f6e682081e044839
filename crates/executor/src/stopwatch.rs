//! A check on the engine's own estimates of its time.
//!
//! The engine spends by counting steps, so that a short transaction never reads a clock. But some steps are far slower
//! than they count for, such as comparing two long arrays, and a loop of those would keep the site's one thread for
//! seconds. So work that goes on is also charged for a tenth of the time that it really took. That only decides which
//! thread a transaction ends up on, never what it does; and a tenth is too little for a busy machine to matter.

use std::time::{Duration, Instant};

/// Less than this is the remainder that a statement spends as it ends, not a sign of work that goes on.
const TIMED_UNITS_MIN: u32 = 128;
const REAL_TIME_PER_UNIT: Duration = Duration::from_micros(1);

#[derive(Default)]
pub struct Stopwatch {
    last: Option<Instant>,
}

impl Stopwatch {
    /// What to charge for work that the engine puts at `units`.
    #[inline]
    pub fn charge(&mut self, units: u32, now: impl FnOnce() -> Instant) -> u32 {
        if units < TIMED_UNITS_MIN {
            return units;
        }
        let now = now();
        let elapsed = self.last.replace(now).map_or(Duration::ZERO, |last| now - last);
        units.max(elapsed.div_duration_f32(REAL_TIME_PER_UNIT) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_goes_on_and_is_far_slower_than_its_estimate_costs_more() {
        let (mut stopwatch, start) = (Stopwatch::default(), Instant::now());
        assert_eq!(stopwatch.charge(50, || unreachable!("a short statement reads no clock")), 50);
        assert_eq!(stopwatch.charge(128, || start), 128);
        assert_eq!(stopwatch.charge(128, || start + Duration::from_micros(100)), 128);
        assert_eq!(stopwatch.charge(128, || start + Duration::from_micros(10_100)), 10_000);
    }
}
