//! A timer that is accurate to microseconds.
//!
//! Tokio's rounds up to whole milliseconds. Latency counts from the scheduled start, so that would be charged to
//! the store, and it is more than a local read takes.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::unix::AsyncFd;
use tokio::sync::Mutex;

pub struct Timer(AsyncFd<OwnedFd>);

/// Any number of pauses of one length. They end in the order in which they began, so they can take turns with one timer.
pub struct Pauses {
    length: Duration,
    timer: Mutex<Timer>,
}

impl Pauses {
    pub fn new(length: Duration) -> io::Result<Self> {
        Ok(Self { length, timer: Mutex::new(Timer::new()?) })
    }

    pub async fn take(&self) -> io::Result<()> {
        if self.length.is_zero() {
            return Ok(());
        }
        let end = Instant::now() + self.length;
        self.timer.lock().await.sleep_until(end).await
    }
}

impl Timer {
    #[allow(deprecated, reason = "its replacement is unsafe, and the flaw needs a descriptor that is not owned")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        Ok(Self(AsyncFd::new(rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?)?))
    }

    pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
        while let Some(wait) = deadline.checked_duration_since(Instant::now()).filter(|wait| !wait.is_zero()) {
            let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            // Setting the timer also resets its count, so there is no need to read it.
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}
