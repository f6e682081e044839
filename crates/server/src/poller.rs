//! Where the core thread sleeps: epoll, with a timeout in microseconds.
//!
//! Tokio and mio round timeouts up to a millisecond, which is the whole interval between two log entries.
//! `epoll_pwait2` (Linux 5.11) takes an exact one, and unlike a timerfd costs no further system call.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::Errno;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};

const WAKER: Token = Token(u64::MAX);
const EVENTS_MAX: usize = 256;

/// Names a socket to the poller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(pub u64);

/// A socket is reported for as long as it is ready, and until it is closed.
pub struct Poller {
    epoll: OwnedFd,
}

/// Ends a [`Poller::wait`], or the next one, from any thread.
pub struct Waker {
    counter: OwnedFd,
    timer: OwnedFd,
}

impl Poller {
    pub fn new() -> io::Result<(Self, Waker)> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let counter = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        // Edge-triggered, so that they need never be read.
        for source in [&counter, &timer] {
            epoll::add(&epoll, source, EventData::new_u64(WAKER.0), EventFlags::IN | EventFlags::ET)?;
        }
        let poller = Self { epoll };
        // An old kernel should be found out now.
        poller.wait(Duration::ZERO, &mut Vec::new())?;
        Ok((poller, Waker { counter, timer }))
    }

    /// The same poller, for a thread to sleep in while others use this one.
    pub fn duplicate(&self) -> io::Result<Self> {
        Ok(Self { epoll: self.epoll.try_clone()? })
    }

    /// Another poller, which this one reports as `token` while any of its sockets is ready.
    pub fn nest(&self, token: Token) -> io::Result<Self> {
        let inner = Self { epoll: epoll::create(CreateFlags::CLOEXEC)? };
        self.add(&inner, token)?;
        Ok(inner)
    }

    /// Whether `inner` can end a wait.
    pub fn heed(&self, inner: &Self, token: Token, is_heeded: bool) -> io::Result<()> {
        let flags = if is_heeded { EventFlags::IN } else { EventFlags::empty() };
        Ok(epoll::modify(&self.epoll, inner, EventData::new_u64(token.0), flags)?)
    }

    pub fn add(&self, socket: impl AsFd, token: Token) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, socket, EventData::new_u64(token.0), EventFlags::IN)?)
    }

    /// Whether room to write in `socket` also ends a wait.
    pub fn watch_for_writable(&self, socket: impl AsFd, token: Token, watch: bool) -> io::Result<()> {
        let flags = if watch { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        Ok(epoll::modify(&self.epoll, socket, EventData::new_u64(token.0), flags)?)
    }

    /// Sleeps, and then appends the tokens of the sockets that are ready.
    pub fn wait(&self, timeout: Duration, ready: &mut Vec<Token>) -> io::Result<()> {
        let timeout = Timespec::try_from(timeout).ok();
        let mut events = [MaybeUninit::uninit(); EVENTS_MAX];
        match epoll::wait(&self.epoll, &mut events, timeout.as_ref()) {
            Ok((events, _)) => {
                ready.extend(events.iter().map(|event| Token({ event.data }.u64())).filter(|&token| token != WAKER));
            }
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}

impl AsFd for Poller {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

impl Waker {
    /// A wake-up that is not immediate replaces the last such one.
    pub fn wake_after(&self, wait: Duration) {
        if wait.is_zero() {
            rustix::io::write(&self.counter, &1u64.to_ne_bytes())
                .expect("a 64-bit count of wake-ups does not overflow");
        } else {
            let once = Itimerspec { it_value: wait.try_into().expect("it is short"), it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
        }
    }
}
