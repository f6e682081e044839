//! When one site's transactions are due: a Poisson process that takes no notice of the answers.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::options::Surge;

pub struct Arrivals {
    /// Each stretch of constant rate, as its end in seconds since the start of the run, and its rate.
    stretches: Vec<(f64, f64)>,
    now: f64,
}

impl Arrivals {
    /// `surges` count their time from `window_start`.
    pub fn new(rate: f64, surges: &[&Surge], window_start: f64, end: f64) -> Self {
        let span = |surge: &Surge| (window_start + surge.from, window_start + surge.from + surge.seconds);
        let mut ends: Vec<f64> = surges.iter().flat_map(|surge| <[f64; 2]>::from(span(surge))).collect();
        ends.retain(|time| *time < end);
        ends.push(end);
        ends.sort_by(f64::total_cmp);
        let rate_before = |time: f64| {
            let active = surges.iter().filter(|surge| span(surge).0 < time && time <= span(surge).1);
            rate * active.map(|surge| surge.factor).product::<f64>()
        };
        Self { stretches: ends.into_iter().map(|end| (end, rate_before(end))).collect(), now: 0.0 }
    }

    /// The next arrival, as time since the start of the run.
    pub fn next(&mut self, random: &mut impl Rng) -> Option<Duration> {
        for &(end, rate) in &self.stretches {
            if self.now < end {
                // The process has no memory, so it can start afresh where the rate changes.
                self.now = end.min(self.now - (1.0 - random.random::<f64>()).ln() / rate);
                if self.now < end {
                    return Some(Duration::from_secs_f64(self.now));
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_surge_multiplies_the_rate_only_while_it_lasts() {
        let surge = Surge { site: "A".into(), factor: 4.0, from: 1.0, seconds: 1.0 };
        let mut arrivals = Arrivals::new(10_000.0, &[&surge], 1.0, 4.0);
        let (mut random, mut counts) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), [0.0_f64; 4]);
        while let Some(time) = arrivals.next(&mut random) {
            counts[time.as_secs() as usize] += 1.0;
        }
        assert_eq!(counts.map(|count| (count / 1000.0).round()), [10.0, 10.0, 40.0, 10.0]);
        assert_eq!(Arrivals::new(0.0, &[], 0.0, 4.0).next(&mut random), None);
    }
}
