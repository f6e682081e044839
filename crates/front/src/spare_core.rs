//! One core's worth of time, for the runs that have found all the usual threads taken by other roles.
//!
//! There are a few such runs, and one for each role at most, each on a thread of its own.
//! They slow themselves down by sleeping, so none waits for another.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

const SLICE: Duration = Duration::from_millis(5);
/// A run must still notice soon that it has been cancelled.
const PAUSE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct SpareCore {
    runs: AtomicU32,
}

/// One run's part of the core, for as long as it lasts.
pub struct SpareRun<'a> {
    core: &'a SpareCore,
    resumed: Cell<Instant>,
}

impl SpareCore {
    pub fn enter(&self) -> SpareRun<'_> {
        self.runs.fetch_add(1, Ordering::Relaxed);
        SpareRun { core: self, resumed: Cell::new(Instant::now()) }
    }
}

impl SpareRun<'_> {
    /// To be called often. After each slice, it sleeps for as long as each of the other runs may compute.
    pub fn pace(&self) {
        let computed = self.resumed.get().elapsed();
        if computed >= SLICE {
            std::thread::sleep(PAUSE_MAX.min(computed * (self.core.runs.load(Ordering::Relaxed) - 1)));
            self.resumed.set(Instant::now());
        }
    }
}

impl Drop for SpareRun<'_> {
    fn drop(&mut self) {
        self.core.runs.fetch_sub(1, Ordering::Relaxed);
    }
}
