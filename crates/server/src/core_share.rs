//! Where several sites run on one large machine, keeps each site's busiest threads on a few cores of its own.
//!
//! Linux often wakes a thread on a core that is busy although others are idle, and a booking passes through a dozen wake-ups. With a
//! share for each site, and some cores left for other programs, few threads are ever in each other's way. See
//! `journal/where-a-booking-waits.md`. A node that has its machine to itself, or to its site, is left alone.
//!
//! The shares follow the cluster file's `[load]`, which is only a hint, and nothing keeps other programs off them. So a node leaves its
//! share as soon as that proves too small, and after a short stay it is slower to return. On a nearly full machine all leave theirs, since a site's bursts then
//! need the cores that others happen to leave idle. See `journal/a-hot-rows-turn.md`.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

use crate::machine_use::MachineUse;
use crate::recorder::{ThreadClock, ThreadTimes};
use crate::{clock, process};

/// One core in this many belongs to no site.
const CORES_PER_SPARE: usize = 6;
/// The part of a site's work that grows with its load. The rest is the same for all: entries, marks and copies.
const BY_LOAD: f64 = 0.7;
/// A site gets each core of which at least this much is due to it, so neighbours often have one in common.
const CLAIM_MIN: f64 = 0.15;
/// The parts of the machine's time in use up to which a node enters its share, and stays in it.
const MACHINE_USE_MAX: [f32; 2] = [0.66, 0.72];
const WINDOW: Duration = Duration::from_millis(100);
/// In windows. The pause before a return doubles after each stay that was shorter than the longest pause.
const PAUSES: Range<u32> = 2..64;

/// The threads that keep to the share. They last as long as the process.
static MEMBERS: Mutex<Vec<(Pid, ThreadClock, ThreadTimes)>> = Mutex::new(Vec::new());

/// The sites that have nodes on this machine.
pub struct Neighbourhood {
    pub loads: Vec<f64>,
    /// This node's site's place in those.
    pub own: usize,
}

/// In cores, over one window.
#[derive(Clone, Copy, Default)]
struct Demand {
    running: f32,
    waiting: f32,
    /// Whether some thread hardly slept and yet waited for a core, so that it did less than it could have.
    is_held_back: bool,
    /// Not in cores: the part of the whole machine's time that is in use.
    machine_use: f32,
}

#[derive(Default)]
struct Policy {
    is_within: bool,
    /// The windows since that changed, and how many must pass before a return.
    lasted: u32,
    pause: u32,
}

/// The calling thread is to keep to the share.
pub fn join() {
    MEMBERS.lock().push((gettid(), ThreadClock::of_this_thread(), ThreadTimes::default()));
}

/// A new thread or program inherits its parent's cores, so it must call this first.
pub fn use_every_core() {
    let _ = sched_getaffinity(Some(getpid())).and_then(|cores| sched_setaffinity(None, &cores));
}

/// Starts the thread that moves the others, if there is a share to be had.
pub fn start(sites: &Neighbourhood) -> std::io::Result<()> {
    let count = std::thread::available_parallelism()?.get();
    // Under a quota, the process may use more cores than it can keep busy.
    let Some(share) = sites.share(count).filter(|_| count == allowed_cores().len()) else { return Ok(()) };
    process::spawn_urgent("core-share", move || {
        let (mut policy, mut machine) = (Policy::default(), MachineUse::of(allowed_cores()));
        loop {
            if policy.changes(measure_window(&mut machine), share.len() as f32) {
                let (all, mut cores) = (allowed_cores(), CpuSet::new());
                let chosen = all.get(share.clone()).filter(|_| policy.is_within).unwrap_or(&all);
                chosen.iter().for_each(|&core| cores.set(core));
                for (thread, ..) in MEMBERS.lock().iter() {
                    // Where this is not allowed, nothing changes.
                    let _ = sched_setaffinity(Some(*thread), &cores);
                }
            }
        }
    })
}

/// The main thread is never moved, so it has the cores that the operator has given the process.
pub fn allowed_cores() -> Vec<usize> {
    let cores = sched_getaffinity(Some(getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

fn measure_window(machine: &mut MachineUse) -> Demand {
    let began = clock::now();
    std::thread::sleep(WINDOW);
    let length = clock::now().since(began);
    let mut demand = Demand { machine_use: machine.share(clock::now()), ..Demand::default() };
    for (_, clock, last) in MEMBERS.lock().iter_mut() {
        let times = clock.read().since_last(last);
        demand = demand.with_thread(times.running.div_duration_f32(length), times.waiting.div_duration_f32(length));
    }
    demand
}

impl Demand {
    fn with_thread(self, running: f32, waiting: f32) -> Self {
        let is_held_back = self.is_held_back || running + waiting > 0.92 && waiting > 0.1;
        Self { running: self.running + running, waiting: self.waiting + waiting, is_held_back, ..self }
    }
}

impl Neighbourhood {
    /// Which of so many cores are this site's. With few for each site, whole cores would be too coarse a measure.
    fn share(&self, cores: usize) -> Option<Range<usize>> {
        let (sites, spare) = (self.loads.len(), cores / CORES_PER_SPARE);
        let shared = cores - spare;
        if sites < 2 || spare == 0 || 2 * shared < 3 * sites {
            return None;
        }
        let total: f64 = self.loads.iter().sum();
        let end_of = |count: usize| {
            let even = count as f64 / sites as f64;
            let by_load = if total > 0.0 { self.loads[..count].iter().sum::<f64>() / total } else { even };
            shared as f64 * (BY_LOAD * by_load + (1.0 - BY_LOAD) * even)
        };
        let start = ((end_of(self.own) + CLAIM_MIN) as usize).min(shared - 1);
        let end = (end_of(self.own + 1) - CLAIM_MIN).ceil() as usize;
        // Interrupts tend to go to the first core or the last, so both are among the spare ones.
        Some(spare - 1 + start..spare - 1 + end.max(start + 1))
    }
}

impl Policy {
    /// Takes in a window, and says whether the threads are now to enter a share of so many `cores`, or to leave it.
    fn changes(&mut self, Demand { running, waiting, is_held_back, machine_use }: Demand, cores: f32) -> bool {
        self.lasted = self.lasted.saturating_add(1);
        // In a share that is about half used, threads wait about as long as they run.
        let fits = !is_held_back && running < 0.85 * cores && waiting < 3.0 * running + 0.1;
        let fits = fits && machine_use < MACHINE_USE_MAX[usize::from(self.is_within)];
        let is_idle = running < 0.04;
        if self.is_within == (fits && (self.is_within || !is_idle && self.lasted >= self.pause)) {
            return false;
        }
        if self.is_within {
            let longer = if self.lasted < PAUSES.end { 2 * self.pause } else { 0 };
            self.pause = longer.clamp(PAUSES.start, PAUSES.end);
        }
        (self.is_within, self.lasted) = (!self.is_within, 0);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shares(loads: &[f64], cores: usize) -> Option<Vec<Range<usize>>> {
        (0..loads.len()).map(|own| Neighbourhood { loads: loads.to_vec(), own }.share(cores)).collect()
    }

    #[test]
    fn sites_share_a_large_machine_by_their_loads_and_leave_both_ends_free() {
        assert_eq!(shares(&[6.0, 3.0, 1.0], 32), Some(vec![4..18, 18..27, 26..31]));
        assert_eq!(shares(&[0.0, 0.0], 12), Some(vec![1..6, 6..11]));
        let lopsided = shares(&[[0.0; 8], [1e12, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]].concat(), 32).unwrap();
        assert!(lopsided.iter().all(|share| !share.is_empty() && share.end < 32), "{lopsided:?}");
        assert_eq!([shares(&[1.0], 32), shares(&[1.0; 14], 16), shares(&[1.0; 2], 4)], [None, None, None]);
    }

    /// No node of the site needs the whole share by itself.
    #[test]
    fn a_node_leaves_a_share_in_which_a_full_thread_must_take_turns() {
        let (others, mut policy) = (Demand::default().with_thread(0.4, 0.3), Policy::default());
        assert!(policy.changes(others.with_thread(0.97, 0.02), 4.0));
        assert!(!policy.changes(others.with_thread(0.6, 0.2), 4.0));
        assert!(policy.changes(others.with_thread(0.75, 0.24), 4.0) && !policy.is_within);
    }

    #[test]
    fn a_node_with_room_in_its_share_keeps_out_of_it_while_the_machine_is_nearly_full() {
        let mut policy = Policy::default();
        let is_within_at = |machine_use| {
            let demand = Demand { running: 0.3, machine_use, ..Demand::default() };
            for _ in 0..PAUSES.end {
                policy.changes(demand, 2.0);
            }
            policy.is_within
        };
        assert_eq!([0.6, 0.7, 0.8, 0.7, 0.6].map(is_within_at), [true, true, false, false, true]);
    }

    #[test]
    fn a_node_leaves_a_share_that_is_too_small_at_once_and_returns_ever_more_seldom() {
        let demand = |running, waiting| Demand { running, waiting, ..Demand::default() };
        let (light, surge, crowded) = (demand(0.3, 0.3), demand(0.9, 0.5), demand(0.2, 1.5));
        let mut policy = Policy::default();
        assert!(!policy.changes(demand(0.01, 0.0), 1.0) && policy.changes(light, 1.0));
        let pauses = [surge, crowded, surge].map(|too_much| {
            assert!(!policy.changes(light, 1.0) && policy.changes(too_much, 1.0));
            (1..100).find(|_| policy.changes(light, 1.0))
        });
        assert_eq!(pauses, [Some(2), Some(4), Some(8)]);
    }
}
