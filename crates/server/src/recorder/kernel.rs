//! What Linux knows of where a thread's time went. Where `/proc` does not say, everything reads as zero.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tidemark_base::Moment;

/// The kernel works out all of `/proc/stat` for each read, so without a stall it is read only this often.
const STEAL_INTERVAL: Duration = Duration::from_secs(1);
/// The unit of `/proc/stat`, on every architecture that we run on.
const JIFFY: Duration = Duration::from_millis(10);

/// Any thread may read it.
pub struct ThreadClock(Option<File>);

#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    pub running: Duration,
    /// Ready to run, but with no core free.
    pub waiting: Duration,
    /// How often it has got a core.
    pub runs: u64,
}

/// The time for which the host has kept this virtual machine's cores from running, summed over the cores.
#[derive(Default)]
pub struct Steal {
    last: Option<(Moment, Duration)>,
}

impl ThreadClock {
    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    pub fn read(&self) -> ThreadTimes {
        let numbers = self.0.as_ref().map(first_numbers).unwrap_or_default();
        let nanos = |place| Duration::from_nanos(numbers.get(place).copied().unwrap_or(0));
        ThreadTimes { running: nanos(0), waiting: nanos(1), runs: numbers.get(2).copied().unwrap_or(0) }
    }
}

impl ThreadTimes {
    /// What has been added since `last`, which this then replaces.
    pub fn since_last(self, last: &mut Self) -> Self {
        let last = std::mem::replace(last, self);
        Self {
            running: self.running.saturating_sub(last.running),
            waiting: self.waiting.saturating_sub(last.waiting),
            runs: self.runs.saturating_sub(last.runs),
        }
    }
}

impl Steal {
    /// Zero if it is not worth a look just now.
    pub fn since_last(&mut self, now: Moment, is_stalled: bool) -> Duration {
        if !is_stalled && self.last.is_some_and(|(read_at, _)| now.since(read_at) < STEAL_INTERVAL) {
            return Duration::ZERO;
        }
        let numbers = File::open("/proc/stat").as_ref().map(first_numbers).unwrap_or_default();
        let total = JIFFY.mul_f64(numbers.get(7).copied().unwrap_or(0) as f64);
        self.last.replace((now, total)).map_or(Duration::ZERO, |(_, before)| total.saturating_sub(before))
    }
}

/// Those on the first line.
fn first_numbers(file: &File) -> Vec<u64> {
    let mut bytes = [0; 256];
    let count = file.read_at(&mut bytes, 0).unwrap_or(0);
    let text = String::from_utf8_lossy(&bytes[..count]);
    text.lines().next().unwrap_or_default().split_whitespace().filter_map(|word| word.parse().ok()).collect()
}
