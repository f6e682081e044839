//! Tells whether reads spend so long waiting for the disk that one thread should not do them all.
//!
//! The measure is a share of time, not of reads. Handing a transaction's reads to another thread costs a second run
//! of it, which a fast disk does not repay even if every read goes to it.
//!
//! But one very slow read on that thread holds up the whole site, however rare it is. So it counts for long afterwards.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};

/// Several times a seek in memory, and less than one that reads a solid-state disk.
const SLOW: Duration = Duration::from_micros(90);
const WINDOW: Duration = Duration::from_millis(250);
/// The shares of a window at which it begins to count as waiting, and below which it ends.
const BEGIN_SHARE: f32 = 0.25;
const END_SHARE: f32 = 0.15;
/// A read that takes this long counts for so many times its length, up to a limit.
const VERY_SLOW: Duration = Duration::from_millis(100);
const VERY_SLOW_FACTOR: u32 = 100;
const VERY_SLOW_COUNTS_MAX: Duration = Duration::from_secs(60);

thread_local! {
    static COUNTS: PerfContext = {
        set_perf_stats(PerfStatsLevel::EnableCount);
        PerfContext::default()
    };
}

pub struct Waits {
    window: Mutex<Window>,
    is_waiting: AtomicBool,
}

struct Window {
    began: Instant,
    /// By all threads together.
    waited: Duration,
    counts_until: Option<Instant>,
}

impl Waits {
    pub fn new() -> Self {
        let window = Window { began: Instant::now(), waited: Duration::ZERO, counts_until: None };
        Self { window: Mutex::new(window), is_waiting: AtomicBool::new(false) }
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed) && self.note(Instant::now(), Duration::ZERO)
    }

    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let blocks_read = || COUNTS.with(|counts| counts.metric(PerfMetric::BlockReadCount));
        let (began, before) = (Instant::now(), blocks_read());
        let result = read();
        let took = began.elapsed();
        // One that has read no file has only waited for a core, and more threads would make that worse.
        if took >= SLOW && blocks_read() > before {
            self.note(began + took, took);
        }
        result
    }

    /// Returns the verdict.
    fn note(&self, now: Instant, waited: Duration) -> bool {
        let mut window = self.window.lock();
        window.waited += waited;
        if waited >= VERY_SLOW {
            let until = now + (VERY_SLOW_FACTOR * waited).min(VERY_SLOW_COUNTS_MAX);
            window.counts_until = window.counts_until.max(Some(until));
            self.is_waiting.store(true, Relaxed);
        }
        let length = now.saturating_duration_since(window.began);
        if length >= WINDOW {
            let share = if self.is_waiting.load(Relaxed) { END_SHARE } else { BEGIN_SHARE };
            self.is_waiting.store(window.waited >= length.mul_f32(share) || Some(now) < window.counts_until, Relaxed);
            (window.began, window.waited) = (now, Duration::ZERO);
        }
        self.is_waiting.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_share_of_time_spent_waiting_without_flapping() {
        let waits = Waits::new();
        let mut now = waits.window.lock().began;
        for (percent, expected) in [(20, false), (30, true), (20, true), (0, false), (200, true), (10, false)] {
            for _ in 0..percent {
                waits.note(now, WINDOW / 100);
            }
            now += WINDOW;
            assert_eq!(waits.note(now, Duration::ZERO), expected, "{percent}%");
        }
    }

    #[test]
    fn one_very_slow_read_counts_at_once_and_for_long_but_not_for_ever() {
        let waits = Waits::new();
        let began = waits.window.lock().began;
        assert!(waits.note(began, Duration::from_millis(200)));
        let verdicts = [1, 10, 19, 21].map(|seconds| waits.note(began + Duration::from_secs(seconds), Duration::ZERO));
        assert_eq!(verdicts, [true, true, true, false]);
    }

    #[test]
    fn a_slow_read_counts_only_if_it_has_read_a_file() {
        let folder = tempfile::tempdir().unwrap();
        let (rocks, waits) = (rocksdb::DB::open_default(folder.path()).unwrap(), Waits::new());
        let counts = || {
            waits.window.lock().began = Instant::now() + Duration::from_secs(3600);
            waits.time(|| (std::thread::sleep(SLOW), rocks.get("key").unwrap()));
            !waits.window.lock().waited.is_zero()
        };
        rocks.put("key", "").unwrap();
        assert!(!counts());
        rocks.flush().unwrap();
        assert!(counts());
    }
}
