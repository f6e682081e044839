//! Where several sites run on one large machine, keeps each site's busiest threads on a few cores of its own.
//!
//! Linux often wakes a thread on a core that is busy although others are idle, and a booking passes through a dozen wake-ups. With a
//! share for each site, and some cores left for other programs, few threads are ever in each other's way. See
//! `journal/where-a-booking-waits.md`. A node that has its machine to itself, or to its site, is left alone.
//!
//! The shares follow the cluster file's `[load]`, which is only a hint, and nothing keeps other programs off them. So a node leaves its
//! share as soon as that proves too small, and after a short stay it is slower to return. On a nearly full machine all leave theirs, since a site's bursts then
//! need the cores that others happen to leave idle. Only the busiest sites then keep one core each, for their leaders' threads: Linux would
//! let every thread that those wake displace them, and each step of a hot row's turn waits for them. See `journal/a-hot-rows-turn.md`.

use std::ops::Range;
use std::sync::OnceLock;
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
/// The parts of the machine's time in use from which it becomes nearly full, and stays so.
const FULL_FROM: [f32; 2] = [0.72, 0.66];
/// A site to which this many cores are due keeps one of them on a nearly full machine...
const CORES_TO_KEEP_ONE: f64 = 2.0;
/// ...if its load is this many times the mean. A kept core is partly idle, so there must be few.
const LOAD_TO_KEEP_ONE: f64 = 1.2;
const WINDOW: Duration = Duration::from_millis(100);
/// In windows. The pause before a return doubles after each stay that was shorter than the longest pause.
const PAUSES: Range<u32> = 2..64;

/// The threads that keep to the share. They last as long as the process.
static MEMBERS: Mutex<Vec<(Pid, ThreadClock, ThreadTimes)>> = Mutex::new(Vec::new());

static CORE_THREAD: OnceLock<Pid> = OnceLock::new();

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
    is_machine_full: bool,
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

/// The same for the thread that drives the node.
pub fn join_as_core_thread() {
    CORE_THREAD.get_or_init(gettid);
    join();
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
    let own_core = sites.kept_core(sites.own, count);
    let kept = Vec::from_iter((0..sites.loads.len()).filter_map(|site| sites.kept_core(site, count)));
    process::spawn_urgent("core-share", move || {
        let (mut policy, mut alone, mut machine) =
            (Policy::default(), Policy::default(), MachineUse::of(allowed_cores()));
        let mut is_machine_full = false;
        loop {
            let was_full = is_machine_full;
            is_machine_full = machine.share(clock::now()) >= FULL_FROM[usize::from(was_full)];
            let [all_threads, core_thread] = measure_window(is_machine_full);
            let has_moved = policy.changes(all_threads, share.len() as f32);
            let has_core_thread_moved = own_core.is_some() && alone.changes_for_kept_core(core_thread);
            if !has_moved && !has_core_thread_moved && is_machine_full == was_full {
                continue;
            }
            let is_usual = |place| {
                if policy.is_within { share.contains(&place) } else { !is_machine_full || !kept.contains(&place) }
            };
            for &(thread, ..) in MEMBERS.lock().iter() {
                let own_core = own_core.filter(|_| alone.is_within && CORE_THREAD.get() == Some(&thread));
                confine(thread, |place| own_core.map_or(is_usual(place), |own| place == own));
            }
        }
    })
}

/// The cores are named by their places among those that the process may use. Where this is not allowed, nothing changes.
fn confine(thread: Pid, is_chosen: impl Fn(usize) -> bool) {
    let (all, mut cores) = (allowed_cores(), CpuSet::new());
    let has_any = (0..all.len()).any(&is_chosen);
    (0..all.len()).filter(|&place| is_chosen(place) || !has_any).for_each(|place| cores.set(all[place]));
    let _ = sched_setaffinity(Some(thread), &cores);
}

/// The main thread is never moved, so it has the cores that the operator has given the process.
pub fn allowed_cores() -> Vec<usize> {
    let cores = sched_getaffinity(Some(getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// Of all the threads, and of the core thread.
fn measure_window(is_machine_full: bool) -> [Demand; 2] {
    let began = clock::now();
    std::thread::sleep(WINDOW);
    let (length, mut demands) = (clock::now().since(began), [Demand { is_machine_full, ..Demand::default() }; 2]);
    for (thread, clock, last) in MEMBERS.lock().iter_mut() {
        let times = clock.read().since_last(last);
        for demand in &mut demands[..if CORE_THREAD.get() == Some(thread) { 2 } else { 1 }] {
            *demand =
                demand.with_thread(times.running.div_duration_f32(length), times.waiting.div_duration_f32(length));
        }
    }
    demands
}

impl Demand {
    fn with_thread(self, running: f32, waiting: f32) -> Self {
        let is_held_back = self.is_held_back || running + waiting > 0.92 && waiting > 0.1;
        Self { running: self.running + running, waiting: self.waiting + waiting, is_held_back, ..self }
    }
}

impl Neighbourhood {
    /// Which of so many cores are this site's.
    fn share(&self, cores: usize) -> Option<Range<usize>> {
        self.share_of(self.own, cores).map(|(share, _)| share)
    }

    /// The one of so many cores that `site` keeps on a nearly full machine.
    fn kept_core(&self, site: usize, cores: usize) -> Option<usize> {
        let ((share, due), load) = (self.share_of(site, cores)?, self.loads[site]);
        let is_busy = load * self.loads.len() as f64 > LOAD_TO_KEEP_ONE * self.loads.iter().sum::<f64>();
        let is_among_few = self.loads.iter().filter(|&&other| other >= load).count() <= cores / CORES_PER_SPARE;
        // The first of a share may be a neighbour's too.
        (is_busy && is_among_few && due >= CORES_TO_KEEP_ONE).then_some(share.start + 1)
    }

    /// Also gives how many cores are due to it. With few for each site, whole cores would be too coarse a measure.
    fn share_of(&self, site: usize, cores: usize) -> Option<(Range<usize>, f64)> {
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
        let start = ((end_of(site) + CLAIM_MIN) as usize).min(shared - 1);
        let end = (end_of(site + 1) - CLAIM_MIN).ceil() as usize;
        // Interrupts tend to go to the first core or the last, so both are among the spare ones.
        Some((spare - 1 + start..spare - 1 + end.max(start + 1), end_of(site + 1) - end_of(site)))
    }
}

impl Policy {
    /// Takes in a window, and says whether the threads are now to enter a share of so many `cores`, or to leave it.
    fn changes(&mut self, Demand { running, waiting, is_held_back, is_machine_full }: Demand, cores: f32) -> bool {
        // In a share that is about half used, threads wait about as long as they run.
        let fits = !is_held_back && running < 0.85 * cores && waiting < 3.0 * running + 0.1;
        self.follow(fits && !is_machine_full, running < 0.04)
    }

    /// The same for the core thread and its site's kept core. Only a leader's is busy enough, and it leaves if others use that core too.
    fn changes_for_kept_core(&mut self, Demand { running, waiting, is_machine_full, .. }: Demand) -> bool {
        let fits = if self.is_within { running > 0.25 && waiting < 0.35 } else { running > 0.35 };
        self.follow(fits && is_machine_full, false)
    }

    fn follow(&mut self, fits: bool, is_idle: bool) -> bool {
        self.lasted = self.lasted.saturating_add(1);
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
        let is_within = |is_machine_full| {
            for _ in 0..PAUSES.end {
                policy.changes(Demand { running: 0.3, is_machine_full, ..Demand::default() }, 2.0);
            }
            policy.is_within
        };
        assert_eq!([false, true, false].map(is_within), [true, false, true]);
    }

    #[test]
    fn only_the_busiest_sites_keep_a_core_and_no_two_the_same() {
        let loads = [16, 14, 11, 9, 9, 7, 7, 6, 5, 4, 4, 3, 3, 2].map(f64::from).to_vec();
        let sites = Neighbourhood { loads, own: 0 };
        assert_eq!(Vec::from_iter((0..14).filter_map(|site| sites.kept_core(site, 32))), [5, 8, 11, 14, 16]);
        for loads in [vec![0.0; 3], vec![1.0; 3]] {
            assert_eq!(Neighbourhood { loads, own: 0 }.kept_core(0, 32), None);
        }
    }

    #[test]
    fn only_a_busy_thread_on_a_full_machine_takes_the_kept_core_and_only_while_it_has_that_to_itself() {
        let demand =
            |running, waiting, is_machine_full| Demand { running, waiting, is_machine_full, is_held_back: false };
        let windows = [(0.1, 0.2, true), (0.6, 0.1, false), (0.5, 0.4, true), (0.7, 0.0, true), (0.5, 0.5, true)];
        let mut policy = Policy::default();
        let is_within = |(running, waiting, is_full)| {
            policy.changes_for_kept_core(demand(running, waiting, is_full));
            policy.is_within
        };
        assert_eq!(windows.map(is_within), [false, false, true, true, false]);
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
