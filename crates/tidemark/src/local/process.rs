//! Processes that need not be our children, as Linux shows them in /proc.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

/// One process, and never a later one that is given the same pid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// In clock ticks since boot.
    started: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Running,
    Paused,
    /// It has let go of its ports and files.
    Stopped,
}

const POLL: Duration = Duration::from_millis(2);

impl Process {
    pub fn with_pid(pid: u32) -> Option<Self> {
        Some(Self { pid, started: Stat::read(&format!("/proc/{pid}/stat"))?.started })
    }

    pub fn current() -> anyhow::Result<Self> {
        Self::with_pid(std::process::id()).context("cannot read /proc; running a cluster on one machine needs Linux")
    }

    /// Every process whose arguments `recognise` makes something of.
    pub fn find<T>(recognise: impl Fn(&[OsString]) -> Option<T>) -> Vec<(T, Self)> {
        let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let identify = |pid| {
            recognise(&arguments(pid))?;
            // Looking again shows that the start time is that of the process with these arguments.
            let process = Self::with_pid(pid)?;
            Some((recognise(&arguments(pid))?, process))
        };
        pids.filter_map(identify).collect()
    }

    pub fn condition(self) -> Condition {
        match self.stat() {
            None => Condition::Stopped,
            // The first thread is a zombie while the others are still closing files.
            Some(Stat { state: 'Z' | 'X', threads: ..=1, .. }) => Condition::Stopped,
            Some(Stat { state: 'T', .. }) => Condition::Paused,
            Some(_) => Condition::Running,
        }
    }

    /// Does nothing if the process is gone.
    pub fn signal(self, signal: Signal) -> anyhow::Result<()> {
        let Some(pid) = self.stat().and_then(|_| Pid::from_raw(self.pid as i32)) else { return Ok(()) };
        match kill_process(pid, signal) {
            Err(Errno::SRCH) => Ok(()),
            sent => sent.with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    /// Waits until no thread runs. One that is in the middle of a sync stops only after it.
    pub fn wait_until_paused(self, patience: Duration) -> bool {
        wait_until(patience, || {
            let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
            let mut stats = threads.filter_map(|thread| Stat::read(thread.path().join("stat").to_str()?));
            self.stat().is_none() || stats.all(|stat| "TtZX".contains(stat.state))
        })
    }

    /// A new process shows its arguments a moment after `spawn` returns. Until then, `find` would miss it.
    pub fn wait_until_findable(self) {
        wait_until(Duration::from_secs(10), || {
            self.condition() != Condition::Running || !arguments(self.pid).is_empty()
        });
    }

    /// Waits until it leads a session, or has exited.
    pub fn wait_until_detached(self) {
        wait_until(Duration::from_secs(10), || {
            self.condition() == Condition::Stopped || self.stat().is_some_and(|stat| stat.session == self.pid)
        });
    }

    fn stat(self) -> Option<Stat> {
        Stat::read(&format!("/proc/{}/stat", self.pid)).filter(|stat| stat.started == self.started)
    }
}

pub fn wait_until_gone(processes: &[Process], patience: Duration) -> bool {
    let are_gone = wait_until(patience, || processes.iter().all(|process| process.condition() == Condition::Stopped));
    // To a script that probes a pid, a zombie looks alive. Give their parents a moment to collect them.
    wait_until(Duration::from_millis(50), || processes.iter().all(|process| process.stat().is_none()));
    are_gone
}

struct Stat {
    state: char,
    /// 0 if it was inherited from the kernel, or from outside this container. `rustix`'s `getsid` cannot return that.
    session: u32,
    threads: u32,
    started: u64,
}

impl Stat {
    fn read(path: &str) -> Option<Self> {
        let bytes = std::fs::read(path).ok()?;
        let text = String::from_utf8_lossy(&bytes);
        // The second field is a name in brackets, which may hold anything. See proc_pid_stat(5).
        let fields: Vec<_> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3);
        Some(Self {
            state: field(3)?.parse().ok()?,
            session: field(6)?.parse().ok()?,
            threads: field(20)?.parse().ok()?,
            started: field(22)?.parse().ok()?,
        })
    }
}

/// Without the program's name.
fn arguments(pid: u32) -> Vec<OsString> {
    let line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    line.split(|&byte| byte == 0).skip(1).map(|word| OsString::from_vec(word.into())).collect()
}

fn wait_until(patience: Duration, is_done: impl Fn() -> bool) -> bool {
    let start = Instant::now();
    while !is_done() {
        if start.elapsed() > patience {
            return false;
        }
        std::thread::sleep(POLL);
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_process_with_the_same_pid_is_left_alone() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let process = Process::with_pid(child.id()).unwrap();
        let earlier = Process { started: process.started - 1, ..process };
        assert_eq!(earlier.condition(), Condition::Stopped);
        earlier.signal(Signal::KILL).unwrap();

        process.signal(Signal::TERM).unwrap();
        let ended_by = std::os::unix::process::ExitStatusExt::signal(&child.wait().unwrap());
        assert_eq!(ended_by, Some(Signal::TERM.as_raw()));
    }
}
