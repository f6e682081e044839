//! Tells whether reads are waiting for the disk, or finding their blocks in RocksDB's cache or the kernel's.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Several times a seek in memory, and less than one that reads a solid-state disk.
const SLOW: Duration = Duration::from_micros(90);
const READS_PER_VERDICT: u32 = 512;

/// Racing threads may lose a count, which does no harm.
#[derive(Default)]
pub struct Waits {
    reads: AtomicU32,
    slow_reads: AtomicU32,
    is_waiting: AtomicBool,
}

impl Waits {
    pub fn is_waiting(&self) -> bool {
        self.is_waiting.load(Relaxed)
    }

    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = read();
        self.note(began.elapsed());
        result
    }

    fn note(&self, took: Duration) {
        self.slow_reads.fetch_add(u32::from(took >= SLOW), Relaxed);
        if self.reads.fetch_add(1, Relaxed) % READS_PER_VERDICT == READS_PER_VERDICT - 1 {
            // Warming repeats each slow read as a quick one, so it takes fewer to go on than to begin.
            let least = READS_PER_VERDICT / if self.is_waiting() { 16 } else { 5 };
            self.is_waiting.store(self.slow_reads.swap(0, Relaxed) >= least, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_share_of_slow_reads_without_flapping() {
        let waits = Waits::default();
        for (one_in, expected) in [(10, false), (2, true), (10, true), (100, false)] {
            (0..READS_PER_VERDICT).for_each(|read| waits.note(if read % one_in == 0 { SLOW } else { SLOW / 10 }));
            assert_eq!(waits.is_waiting(), expected, "one in {one_in}");
        }
    }
}
