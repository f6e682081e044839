//! The two clocks that the core is given.

use std::time::SystemTime;

use rustix::time::{ClockId, clock_gettime};
use tidemark_base::{Moment, Tick};

/// Unlike `Instant`, this goes on while the machine is suspended, so that a lag is never underestimated.
pub fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000)
}

pub fn wall() -> Tick {
    Tick(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// For how long this thread has had a processor.
pub fn processor_time() -> std::time::Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
