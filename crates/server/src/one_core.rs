//! Keeps a lightly loaded node's busiest threads on one core.
//!
//! A request passes from a client thread to the core thread, the log's thread and back. Linux wakes each on whichever core is idle, and
//! there it finds none of its code or data in the caches. While they need much less than a core between them, it is cheaper for them to
//! take turns on one. See journal/one-core.md.
//!
//! The node cannot know what else runs on the machine, so it goes by what happens to its own threads. They *gather* on the core that Linux
//! has last found idle for the core thread, and *scatter* as soon as they need more than that core, or wait for it too long. After a short
//! stay they are slower to try again, so on a crowded machine they are nearly always scattered.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tidemark_base::Moment;

use crate::recorder::{ThreadClock, ThreadTimes};

/// A sudden load is confined to one core for about this long.
const WINDOW: Duration = Duration::from_millis(25);
/// How many windows the usual shares are averaged over.
const USUAL_WINDOWS: f32 = 8.0;
/// The threads gather if their usual shares are below these.
const TO_GATHER: Shares = Shares { running: 0.7, waiting: 0.3 };
/// They scatter if their usual shares are above these, or those of one window are above the next.
const TO_STAY: Shares = Shares { running: 0.65, waiting: 0.35 };
const TO_STAY_AT_ALL: Shares = Shares { running: 0.9, waiting: 0.8 };
/// The bounds on the pause before they gather again. It doubles after each stay that was shorter than [`GOOD_STAY`].
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(10);
const GOOD_STAY: Duration = Duration::from_secs(1);

/// The threads that take part. They last as long as the process.
static MEMBERS: Mutex<Vec<Member>> = Mutex::new(Vec::new());

struct Member {
    id: Pid,
    clock: ThreadClock,
    last: ThreadTimes,
}

/// Belongs to the core thread.
pub struct OneCore {
    /// When the present window began. `None` if the threads are left to Linux.
    began: Option<Moment>,
    policy: Policy,
}

/// Of a stretch of time, summed over the threads.
#[derive(Clone, Copy, Default)]
struct Shares {
    running: f32,
    waiting: f32,
}

struct Policy {
    usual: Shares,
    is_gathered: bool,
    changed_at: Moment,
    pause: Duration,
}

/// The calling thread is to take part.
pub fn join() {
    let clock = ThreadClock::of_this_thread();
    MEMBERS.lock().push(Member { id: gettid(), last: clock.read(), clock });
}

/// A new thread or program inherits its parent's cores, so it must call this first.
pub fn use_every_core() {
    confine(None, None);
}

/// The main thread is never confined, so it has the cores that the operator has given the process. Where this is not allowed, nothing changes.
fn confine(thread: Option<Pid>, core: Option<usize>) {
    let Ok(mut cores) = sched_getaffinity(Some(getpid())) else { return };
    if let Some(core) = core.filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core)) {
        cores = CpuSet::new();
        cores.set(core);
    }
    let _ = sched_setaffinity(thread, &cores);
}

impl OneCore {
    pub fn new(now: Moment, is_wanted: bool) -> Self {
        Self { began: is_wanted.then_some(now), policy: Policy::new(now) }
    }

    /// Call this often. It does something only once in a window.
    pub fn review(&mut self, now: Moment) {
        let Some(length) = self.began.map(|began| now.since(began)).filter(|&length| length >= WINDOW) else { return };
        self.began = Some(now);
        let (mut members, mut shares) = (MEMBERS.lock(), Shares::default());
        for member in members.iter_mut() {
            let times = member.clock.read().since_last(&mut member.last);
            shares.running += times.running.div_duration_f32(length);
            shares.waiting += times.waiting.div_duration_f32(length);
        }
        // Without the kernel's figures, they would never learn that they must scatter.
        let is_measured = members.iter().any(|member| !member.last.running.is_zero());
        if self.policy.changes(now, if is_measured { shares } else { TO_STAY_AT_ALL }) {
            let core = self.policy.is_gathered.then(sched_getcpu);
            members.iter().for_each(|member| confine(Some(member.id), core));
        }
    }
}

impl Policy {
    fn new(now: Moment) -> Self {
        Self { usual: TO_STAY_AT_ALL, is_gathered: false, changed_at: now, pause: PAUSE_MIN }
    }

    /// Takes in the window that ends `now`, and says whether the threads are to gather or scatter.
    fn changes(&mut self, now: Moment, window: Shares) -> bool {
        self.usual.running += (window.running - self.usual.running) / USUAL_WINDOWS;
        self.usual.waiting += (window.waiting - self.usual.waiting) / USUAL_WINDOWS;
        let lasted = now.since(self.changed_at);
        let should_gather = match self.is_gathered {
            true => self.usual.are_below(TO_STAY) && window.are_below(TO_STAY_AT_ALL),
            false => lasted >= self.pause && self.usual.are_below(TO_GATHER) && window.are_below(TO_GATHER),
        };
        if should_gather == self.is_gathered {
            return false;
        }
        if self.is_gathered {
            self.pause = if lasted < GOOD_STAY { PAUSE_MAX.min(2 * self.pause) } else { PAUSE_MIN };
        }
        (self.is_gathered, self.changed_at) = (should_gather, now);
        true
    }
}

impl Shares {
    fn are_below(self, bounds: Self) -> bool {
        self.running < bounds.running && self.waiting < bounds.waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIGHT: Shares = Shares { running: 0.3, waiting: 0.05 };

    /// For how many of so many windows the threads end up gathered. `load` is told whether they are.
    fn gathered_for(policy: &mut Policy, now: &mut Moment, windows: usize, load: impl Fn(bool) -> Shares) -> usize {
        let is_gathered = |_: &usize| {
            *now = *now + WINDOW;
            policy.changes(*now, load(policy.is_gathered));
            policy.is_gathered
        };
        (0..windows).filter(is_gathered).count()
    }

    #[test]
    fn a_sudden_load_gets_every_core_after_one_window_and_for_as_long_as_it_lasts() {
        let (policy, now) = (&mut Policy::new(Moment(0)), &mut Moment(0));
        assert!(gathered_for(policy, now, 100, |_| LIGHT) > 80);
        let heavy = |is_gathered| Shares { running: if is_gathered { 1.0 } else { 3.0 }, waiting: 0.0 };
        assert_eq!(gathered_for(policy, now, 1000, heavy), 0);
        assert!(gathered_for(policy, now, 100, |_| LIGHT) > 80);
    }

    #[test]
    fn threads_that_find_every_core_taken_seldom_try_again() {
        let (policy, now) = (&mut Policy::new(Moment(0)), &mut Moment(0));
        let crowded = |is_gathered| Shares { waiting: if is_gathered { 0.6 } else { 0.1 }, ..LIGHT };
        gathered_for(policy, now, 1000, crowded);
        assert!((1..200).contains(&gathered_for(policy, now, 10_000, crowded)));
    }

    #[test]
    fn a_thread_that_a_gathered_one_starts_has_every_core() {
        let count = || sched_getaffinity(None).unwrap().count();
        let (all, (sender, counted)) = (count(), std::sync::mpsc::channel());
        let parent = std::thread::spawn(move || {
            confine(None, Some(sched_getcpu()));
            crate::process::spawn("child", move || sender.send(count()).unwrap()).unwrap();
            count()
        });
        assert_eq!((parent.join().unwrap(), counted.recv().unwrap()), (1, all));
    }
}
