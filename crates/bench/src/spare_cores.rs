//! Keeps the workers on the cores that the nodes on this machine leave free, while they leave enough.
//!
//! Latency counts from a transaction's scheduled start, so a worker's wait for a core would be charged to the store.
//! See `journal/the-slowest-bookings.md`.

use std::collections::BTreeSet;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

type Cores = BTreeSet<usize>;

/// Nodes enter and leave their shares with the load, so this is to be called often.
pub fn place(workers: &BTreeSet<u32>, nodes: &BTreeSet<u32>) {
    let Some(all) = cores_of(std::process::id()) else { return };
    let threads: Vec<_> = nodes.iter().map(|&node| confined_threads(node, &all)).collect();
    let shares: Vec<Cores> = threads.iter().map(|threads| threads.iter().flatten().copied().collect()).collect();
    // A core that just one thread keeps to is a busy leader's.
    let is_leaders = |core: &usize| threads.iter().flatten().filter(|cores| cores.contains(core)).count() == 1;
    let all = all.into_iter().filter(|core| !is_leaders(core)).collect();
    let mut cores = CpuSet::new();
    choose(all, &shares, workers.len()).into_iter().for_each(|core| cores.set(core));
    for worker in workers.iter().filter_map(|&worker| Pid::from_raw(worker as i32)) {
        // Where this is not allowed, nothing changes.
        let _ = sched_setaffinity(Some(worker), &cores);
    }
}

/// A node whose share is empty runs anywhere, so where many do, no core is free.
fn choose(all: Cores, shares: &[Cores], workers: usize) -> Cores {
    let mut free = shares.iter().fold(all.clone(), |free, share| &free - share);
    if free.len() > workers {
        // A disk's interrupts tend to go to the last core.
        free.pop_last();
    }
    let roaming = shares.iter().filter(|share| share.is_empty()).count();
    if free.len() >= workers && 4 * roaming < shares.len() { free } else { all }
}

/// The cores of each of a process's threads that keeps off some of `all`.
fn confined_threads(process: u32, all: &Cores) -> Vec<Cores> {
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let cores = threads.filter_map(|thread| cores_of(thread.file_name().to_str()?.parse().ok()?));
    cores.filter(|cores| !cores.is_superset(all)).collect()
}

fn cores_of(thread: u32) -> Option<Cores> {
    let cores = sched_getaffinity(Some(Pid::from_raw(thread as i32)?)).ok()?;
    Some((0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).take(cores.count() as usize).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_keep_to_the_free_cores_only_if_each_has_one_and_few_nodes_roam() {
        let (all, none, left, right): (Cores, _, Cores, Cores) =
            ((0..8).collect(), Cores::new(), (2..5).collect(), (4..8).collect());
        let shares = [left.clone(), left, right.clone(), right, none.clone(), none];
        assert_eq!(choose(all.clone(), &shares[..5], 2), Cores::from([0, 1]));
        assert_eq!(choose((0..9).collect(), &shares[..5], 2), Cores::from([0, 1]));
        for (nodes, workers) in [(5, 3), (6, 2), (0, 1)] {
            assert_eq!(choose(all.clone(), &shares[..nodes], workers), all);
        }
    }
}
