//! What `pg_stat_statements` says of one role's statements of one [outline](crate::outline). Those of several nodes add up.

use std::time::Duration;

use minicbor::{Decode, Encode};

/// Each doubling of time has two to the power of this many buckets. A percentile is thus within 7% of a real call's time.
const STEP_BITS: u32 = 3;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Statistics {
    #[n(0)]
    pub user: String,
    /// The serial of its role. None is the founder.
    #[n(1)]
    pub role: Option<u32>,
    #[n(2)]
    pub id: i64,
    #[n(3)]
    pub query: String,
    #[n(4)]
    pub rows: u64,
    /// The times of the calls that succeeded.
    #[n(5)]
    pub times: Times,
    /// Calls that were told "not now".
    #[n(6)]
    pub refusals: u64,
    #[n(7)]
    pub errors: u64,
    /// The time that the refused and the failed calls took.
    #[n(8)]
    pub failed_micros: u64,
    /// Calls in a transaction that began as the connection's last did, which was refused.
    #[n(9)]
    pub retries: u64,
    #[n(10)]
    pub rows_written: u64,
}

/// In microseconds.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Times {
    #[n(0)]
    pub count: u64,
    #[n(1)]
    pub sum: u64,
    #[n(2)]
    sum_of_squares: f64,
    #[n(3)]
    pub min: u64,
    #[n(4)]
    pub max: u64,
    /// By [`bucket_of`], up to the last that has any.
    #[n(5)]
    buckets: Vec<u64>,
}

impl Statistics {
    pub fn merge(&mut self, other: &Self) {
        self.rows += other.rows;
        self.times.merge(&other.times);
        self.refusals += other.refusals;
        self.errors += other.errors;
        self.failed_micros += other.failed_micros;
        self.retries += other.retries;
        self.rows_written += other.rows_written;
    }

    pub fn footprint(&self) -> usize {
        2 * size_of::<Self>() + self.query.len() + size_of_val(&self.times.buckets[..])
    }
}

impl Times {
    pub fn add(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        self.widen(micros, micros);
        self.count += 1;
        self.sum += micros;
        self.sum_of_squares += (micros as f64).powi(2);
        *self.bucket(bucket_of(micros)) += 1;
    }

    pub fn mean(&self) -> f64 {
        self.sum as f64 / self.count.max(1) as f64
    }

    pub fn deviation(&self) -> f64 {
        (self.sum_of_squares / self.count.max(1) as f64 - self.mean().powi(2)).max(0.0).sqrt()
    }

    /// None if there has been no call.
    pub fn percentile(&self, percent: u64) -> Option<u64> {
        let (wanted, mut passed) = ((self.count * percent).div_ceil(100), 0);
        let bucket = self.buckets.iter().position(|count| {
            passed += count;
            passed >= wanted
        })?;
        Some(middle_of(bucket).max(self.min).min(self.max))
    }

    fn merge(&mut self, other: &Self) {
        if other.count > 0 {
            self.widen(other.min, other.max);
        }
        self.count += other.count;
        self.sum += other.sum;
        self.sum_of_squares += other.sum_of_squares;
        other.buckets.iter().enumerate().for_each(|(bucket, count)| *self.bucket(bucket) += count);
    }

    fn bucket(&mut self, bucket: usize) -> &mut u64 {
        if bucket >= self.buckets.len() {
            self.buckets.resize(bucket + 1, 0);
        }
        &mut self.buckets[bucket]
    }

    fn widen(&mut self, min: u64, max: u64) {
        (self.min, self.max) = (if self.count == 0 { min } else { self.min.min(min) }, self.max.max(max));
    }
}

fn bucket_of(micros: u64) -> usize {
    let shift = micros.max(1).ilog2().saturating_sub(STEP_BITS);
    ((shift as usize) << STEP_BITS) + (micros >> shift) as usize
}

fn middle_of(bucket: usize) -> u64 {
    let shift = (bucket >> STEP_BITS).saturating_sub(1);
    let steps = (bucket - (shift << STEP_BITS)) as u64;
    (2 * steps + 1).unbounded_shl(shift as u32) / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_percentiles_of_two_nodes_together_are_near_the_true_ones() {
        let (mut all, mut nodes) = (Times::default(), [Times::default(), Times::default(), Times::default()]);
        assert_eq!(all.percentile(50), None);
        (1..=1000).for_each(|ms| nodes[usize::from(ms > 900)].add(Duration::from_millis(ms)));
        nodes.iter().for_each(|node| all.merge(node));
        assert_eq!((all.count, all.min, all.max, all.mean()), (1000, 1000, 1_000_000, 500_500.0));
        assert!((all.deviation() - 288_675.0).abs() < 1.0);
        for percent in [1, 50, 95, 99, 100] {
            let ratio = all.percentile(percent).unwrap() as f64 / (percent * 10_000) as f64;
            assert!((0.93..1.07).contains(&ratio), "{percent}: {ratio}");
        }
    }
}
