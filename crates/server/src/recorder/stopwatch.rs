//! Times one thread's pieces of work for another thread, which also sees a piece that has not ended.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_base::Moment;

use crate::clock;

#[derive(Default)]
pub struct Stopwatch {
    /// When the present piece began, or zero if there is none. That may be in the future.
    began: AtomicU64,
    /// The longest that has ended since the last reading, in microseconds.
    longest: AtomicU64,
}

impl Stopwatch {
    pub fn start(&self, at: Moment) {
        self.began.store(at.0, Relaxed);
    }

    pub fn stop(&self, now: Moment) {
        self.longest.fetch_max(elapsed(self.began.swap(0, Relaxed), now), Relaxed);
    }

    /// For a piece that has ended.
    pub fn note(&self, length: Duration) {
        self.longest.fetch_max(length.as_micros() as u64, Relaxed);
    }

    pub fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        self.start(clock::now());
        let done = work();
        self.stop(clock::now());
        done
    }

    pub(super) fn is_running(&self) -> bool {
        self.began.load(Relaxed) != 0
    }

    /// The longest piece since the last reading, the present one included.
    pub(super) fn read(&self, now: Moment) -> Duration {
        Duration::from_micros(self.longest.swap(0, Relaxed).max(elapsed(self.began.load(Relaxed), now)))
    }
}

fn elapsed(began: u64, now: Moment) -> u64 {
    if began == 0 { 0 } else { now.0.saturating_sub(began) }
}
