//! Turns nodes' running counts into rates and percentiles over the last few seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tidemark_front::{LATENCY_BOUNDS_MS, Traffic, Transactions};

/// Events a second. Those of several nodes add up.
#[derive(Clone, Default)]
pub struct Rates {
    /// By latency bucket.
    reads: [f64; LATENCY_BOUNDS_MS.len() + 1],
    writes: [f64; LATENCY_BOUNDS_MS.len() + 1],
    /// By SQLSTATE.
    refusals: BTreeMap<String, f64>,
    /// By the site that the refusal names.
    blame: BTreeMap<String, f64>,
}

#[derive(Serialize)]
pub struct Figures {
    committed_per_second: f64,
    write_p99_ms: Option<f64>,
    read_p99_ms: Option<f64>,
    refused_per_second: BTreeMap<String, f64>,
    blamed_per_second: BTreeMap<String, f64>,
}

impl Rates {
    /// Adds what one run of one node did between two readings.
    pub fn add(&mut self, before: &Traffic, after: &Traffic, elapsed: Duration) {
        let rate = |before: u64, after: u64| after.saturating_sub(before) as f64 / elapsed.as_secs_f64();
        let add_buckets = |sums: &mut [f64], before: &Transactions, after: &Transactions| {
            let pairs = before.latencies.iter().zip(&after.latencies);
            sums.iter_mut().zip(pairs).for_each(|(sum, (before, after))| *sum += rate(*before, *after));
        };
        add_buckets(&mut self.reads, &before.reads, &after.reads);
        add_buckets(&mut self.writes, &before.writes, &after.writes);
        for ((_, before), (sqlstate, after)) in before.refusals.iter().zip(&after.refusals) {
            if after > before {
                *self.refusals.entry(sqlstate.clone()).or_default() += rate(*before, *after);
            }
        }
        for (before, after) in before.blame.iter().zip(&after.blame) {
            if after.count > before.count {
                *self.blame.entry(after.site.clone()).or_default() += rate(before.count, after.count);
            }
        }
    }

    pub fn into_figures(self) -> Figures {
        Figures {
            committed_per_second: self.reads.iter().chain(&self.writes).sum(),
            write_p99_ms: p99_ms(&self.writes),
            read_p99_ms: p99_ms(&self.reads),
            refused_per_second: self.refusals,
            blamed_per_second: self.blame,
        }
    }
}

/// Interpolates within a bucket, as Prometheus does. The last has no upper end, so it gives its lower.
fn p99_ms(buckets: &[f64]) -> Option<f64> {
    let (mut wanted, mut low) = (buckets.iter().sum::<f64>() * 0.99, 0.0);
    for (index, &count) in buckets.iter().enumerate() {
        let high = LATENCY_BOUNDS_MS.get(index).copied().unwrap_or(low);
        if count > 0.0 && count >= wanted {
            return Some(low + (high - low) * wanted / count);
        }
        (wanted, low) = (wanted - count, high);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn figures_cover_only_what_happened_between_readings_at_all_nodes() {
        let reading = |fast, slow| {
            let bucket = |bound| [(1.0, fast), (125.0, slow)].iter().find(|it| it.0 == bound).map_or(0, |it| it.1);
            let writes = Transactions { latencies: LATENCY_BOUNDS_MS.map(bucket).into(), ..Default::default() };
            Traffic { writes, ..Default::default() }
        };
        let mut rates = Rates::default();
        rates.add(&reading(0, 5000), &reading(196, 5000), Duration::from_secs(2));
        rates.add(&reading(7, 0), &reading(7, 2), Duration::from_secs(1));
        let figures = rates.into_figures();
        assert_eq!((figures.committed_per_second, figures.write_p99_ms), (100.0, Some(112.5)));
        assert_eq!(figures.read_p99_ms, None);
    }
}
