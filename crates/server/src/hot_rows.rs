//! Estimates which of this site's rows are written most, while somebody is asking.
//!
//! The apply thread shows it each batch. Unless it has been asked lately, that costs one atomic load. Otherwise some
//! of the batch's writes are drawn, each standing for its share of the batch, and counted in a Misra-Gries summary:
//! a fixed number of counters that keeps every key with more than its share of the weight, and never overcounts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::directory::Directory;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::{Fragment, LayoutId, SiteId};
use tidemark_core::Batch;

const SAMPLES_PER_BATCH: usize = 64;
const COUNTERS: usize = 128;
const ROWS_REPORTED: usize = 10;
/// Rates are measured over at least this long.
const WINDOW: Duration = Duration::from_secs(2);
/// Sampling stops if a window is left open this long.
const ATTENTION: Duration = Duration::from_secs(10);

pub struct HotRows {
    directory: Arc<Directory>,
    site: SiteId,
    is_watched: AtomicBool,
    window: Mutex<Window>,
}

struct Window {
    opened: Instant,
    summary: Summary,
    random: ChaCha8Rng,
    /// What the window before this one found.
    rates: Vec<(Bytes, f64)>,
}

impl HotRows {
    pub fn new(directory: Arc<Directory>, site: SiteId) -> Self {
        let random = ChaCha8Rng::seed_from_u64(0);
        let window = Window { opened: Instant::now(), summary: Summary::default(), random, rates: Vec::new() };
        Self { directory, site, is_watched: AtomicBool::new(false), window: Mutex::new(window) }
    }

    /// Never waits: a batch that meets a reader goes uncounted.
    pub fn observe(&self, batch: &Batch) {
        if batch.versions.is_empty() || !self.is_watched.load(Ordering::Relaxed) {
            return;
        }
        let Some(mut window) = self.window.try_lock() else { return };
        if window.opened.elapsed() > ATTENTION {
            return self.is_watched.store(false, Ordering::Relaxed);
        }
        for share in batch.versions.chunks(batch.versions.len().div_ceil(SAMPLES_PER_BATCH)) {
            let (key, _) = &share[window.random.random_range(0..share.len())];
            if self.is_own_row(key) {
                window.summary.add(key, share.len() as u64);
            }
        }
    }

    /// Keys and their writes a second, hottest first. The first call starts the sampling, and so finds none.
    pub fn read(&self) -> Vec<(Bytes, f64)> {
        let mut window = self.window.lock();
        let age = window.opened.elapsed();
        let is_stale = !self.is_watched.swap(true, Ordering::Relaxed) || age > ATTENTION;
        if is_stale || age >= WINDOW {
            let counts = std::mem::take(&mut window.summary).into_largest(if is_stale { 0 } else { ROWS_REPORTED });
            window.rates = counts.into_iter().map(|(key, count)| (key, count as f64 / age.as_secs_f64())).collect();
            window.opened = Instant::now();
        }
        window.rates.clone()
    }

    fn is_own_row(&self, key: &[u8]) -> bool {
        let fragment = Fragment::of(key);
        ![LayoutId::SCHEMA, LayoutId::REQUESTS].contains(&fragment.table.layout)
            && self.directory.plan().placement.holding(self.site, fragment).is_some_and(|holding| holding.is_writable())
    }
}

#[derive(Default)]
struct Summary(Vec<Counter>);

struct Counter {
    key: Bytes,
    /// All the weight that the key has had since it took this counter.
    count: u64,
    /// The same, less what newcomers have cancelled. At zero the counter is given up.
    credit: u64,
}

impl Summary {
    fn add(&mut self, key: &Bytes, mut weight: u64) {
        if let Some(counter) = self.0.iter_mut().find(|counter| counter.key == key) {
            (counter.count, counter.credit) = (counter.count + weight, counter.credit + weight);
            return;
        }
        if self.0.len() == COUNTERS {
            let cancelled = self.0.iter().map(|counter| counter.credit).fold(weight, u64::min);
            self.0.iter_mut().for_each(|counter| counter.credit -= cancelled);
            self.0.retain(|counter| counter.credit > 0);
            weight -= cancelled;
        }
        if weight > 0 {
            // The key may be a slice of a whole log entry, which it must not keep alive.
            self.0.push(Counter { key: Bytes::copy_from_slice(key), count: weight, credit: weight });
        }
    }

    fn into_largest(mut self, count: usize) -> Vec<(Bytes, u64)> {
        self.0.sort_by_key(|counter| std::cmp::Reverse(counter.count));
        self.0.into_iter().take(count).map(|counter| (counter.key, counter.count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_keys_stand_out_among_many_cold_ones_and_are_never_overcounted() {
        let mut summary = Summary::default();
        for write in 0..100_000 {
            let key = match write % 100 {
                0..5 => "hottest".to_string(),
                50 | 51 if write > 20_000 => "late".to_string(),
                _ => write.to_string(),
            };
            summary.add(&key.into(), 3);
            assert!(summary.0.len() <= COUNTERS);
        }
        let [(first, first_count), (second, second_count)] = &summary.into_largest(2)[..] else { panic!() };
        assert_eq!((&first[..], &second[..]), (&b"hottest"[..], &b"late"[..]));
        assert!((14_000..=15_000).contains(first_count) && (4_400..=4_800).contains(second_count));
    }
}
