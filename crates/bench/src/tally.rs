//! What the workers count, in forms that can be sent between processes and added up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::freight::plans::PlanLog;
use crate::freight::transactions::Kind;

/// The grain of [`SiteTally::write_beats`].
pub const BEAT: Duration = Duration::from_millis(10);

/// Durations in microseconds, to three figures.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Durations(Histogram<u64>);

/// What became of the transactions of one kind that were *scheduled* in the measured window.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub scheduled: u64,
    /// From the scheduled start to the answer, retries included. The rest were refused or never finished.
    pub latencies: Durations,
    pub refusals: BTreeMap<String, u64>,
    pub retried: u64,
    pub retries: u64,
    /// Those that *ended* well in the window, whenever they were scheduled.
    pub completed: u64,
    /// The writes whose receipts were asked for, and those of them that had waited for no other site.
    pub receipts: u64,
    pub local_receipts: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SiteTally {
    pub kinds: BTreeMap<Kind, Tally>,
    /// The bookings again: those of the first voyage, which is the hottest, and those of all others.
    pub voyages: [Tally; 2],
    pub refused_by_voyage: BTreeMap<i64, u64>,
    pub start_lags: Durations,
    /// From the scheduled start to `53T01`.
    pub shed_latencies: Durations,
    pub copy_ages: Durations,
    /// The beats of the window in which a write was answered.
    pub write_beats: BTreeSet<u32>,
    /// Over the whole run, warm-up included.
    pub ledger: Ledger,
    pub plans: PlanLog,
    /// One message for each SQLSTATE.
    pub examples: BTreeMap<String, String>,
}

/// What a site's terminals were told about bookings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub booked: i64,
    pub cancelled: i64,
    pub books_unknown: i64,
    pub cancels_unknown: i64,
}

/// What ended in one second of the run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    pub completed: u64,
    pub refused: u64,
    /// Under way, or waiting for a terminal, at the end of it.
    pub waiting: u64,
    pub bookings: Durations,
}

impl Durations {
    pub fn record(&mut self, duration: Duration) {
        self.0.record(duration.as_micros() as u64).expect("the histogram grows");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn count_under(&self, limit: Duration) -> u64 {
        self.0.count_between(0, limit.as_micros() as u64)
    }

    pub fn mean_ms(&self) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.mean().round() / 1e3)
    }

    /// The quantile among `total` waits, of which those not recorded here were endless. `None` is endless.
    pub fn quantile_ms(&self, quantile: f64, total: u64) -> Option<f64> {
        let (rank, mut passed) = ((quantile * total as f64).ceil() as u64, 0);
        let found = self.0.iter_recorded().find(|step| {
            passed += step.count_at_value();
            passed >= rank
        });
        found.map(|step| step.value_iterated_to() as f64 / 1e3)
    }
}

impl Default for Durations {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three figures are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Durations {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut durations = Self::default();
        for (micros, count) in counts {
            durations.0.record_n(micros, count).expect("the histogram grows");
        }
        durations
    }
}

impl From<Durations> for Vec<(u64, u64)> {
    fn from(durations: Durations) -> Self {
        durations.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl Tally {
    pub fn add(&mut self, other: &Self) {
        self.scheduled += other.scheduled;
        self.latencies.add(&other.latencies);
        for (code, count) in &other.refusals {
            *self.refusals.entry(code.clone()).or_default() += count;
        }
        self.retried += other.retried;
        self.retries += other.retries;
        self.completed += other.completed;
        self.receipts += other.receipts;
        self.local_receipts += other.local_receipts;
    }
}

impl SiteTally {
    pub fn add(&mut self, other: &Self) {
        for (kind, tally) in &other.kinds {
            self.kinds.entry(*kind).or_default().add(tally);
        }
        self.voyages.iter_mut().zip(&other.voyages).for_each(|(tally, other)| tally.add(other));
        for (&voyage, count) in &other.refused_by_voyage {
            *self.refused_by_voyage.entry(voyage).or_default() += count;
        }
        self.shed_latencies.add(&other.shed_latencies);
        self.start_lags.add(&other.start_lags);
        self.copy_ages.add(&other.copy_ages);
        self.write_beats.extend(&other.write_beats);
        self.ledger.add(other.ledger);
        self.plans.add(&other.plans);
        self.examples.extend(other.examples.clone());
    }
}

impl Ledger {
    pub fn add(&mut self, other: Self) {
        self.booked += other.booked;
        self.cancelled += other.cancelled;
        self.books_unknown += other.books_unknown;
        self.cancels_unknown += other.cancels_unknown;
    }

    /// Counts a transaction in or out of those whose outcome is unknown.
    pub fn add_unknown(&mut self, kind: Kind, count: i64) {
        match kind {
            Kind::Book | Kind::Exact | Kind::Span => self.books_unknown += count,
            Kind::Cancel => self.cancels_unknown += count,
            Kind::Quote | Kind::Replan | Kind::Lease | Kind::Bulk => {}
        }
    }

    /// By how much the number of bookings may have changed.
    pub fn possible_change(self) -> RangeInclusive<i64> {
        let known = self.booked - self.cancelled;
        known - self.cancels_unknown..=known + self.books_unknown
    }
}

impl Second {
    pub fn add(&mut self, other: &Self) {
        self.completed += other.completed;
        self.refused += other.refused;
        self.waiting += other.waiting;
        self.bookings.add(&other.bookings);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_that_never_finished_is_an_endless_wait() {
        let mut durations = Durations::default();
        (1..=98).for_each(|step| durations.record(Duration::from_micros(step * 10)));
        let sent: Durations = serde_json::from_str(&serde_json::to_string(&durations).unwrap()).unwrap();
        assert_eq!(sent.quantile_ms(0.99, 98), Some(0.98));
        assert_eq!(sent.quantile_ms(0.5, 100), Some(0.5));
        assert_eq!(sent.quantile_ms(0.99, 100), None);
    }

    #[test]
    fn only_unknown_outcomes_loosen_the_ledger() {
        let mut ledger = Ledger { booked: 10, cancelled: 4, ..Ledger::default() };
        assert_eq!(ledger.possible_change(), 6..=6);
        ledger.add_unknown(Kind::Book, 2);
        ledger.add_unknown(Kind::Cancel, 1);
        assert_eq!(ledger.possible_change(), 5..=8);
    }
}
