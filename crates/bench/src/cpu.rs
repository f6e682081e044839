//! CPU time used by processes on this machine, from `/proc`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tidemark_harness::Endpoints;

/// Seconds used so far by each of some processes, with its descendants.
#[derive(Default)]
pub struct Usage(BTreeMap<u32, f64>);

/// Those on this machine. It reads the endpoints afresh, because a restarted node has a new pid.
pub fn server_pids(endpoints_file: &Path) -> BTreeSet<u32> {
    let Ok(endpoints) = Endpoints::read(endpoints_file) else { return BTreeSet::new() };
    let nodes = endpoints.sites.values().flat_map(|site| &site.nodes);
    let local = nodes.filter(|node| matches!(node.address.host.as_str(), "127.0.0.1" | "localhost" | "::1"));
    local.filter_map(|node| node.pid).chain(endpoints.pids.iter().copied()).collect()
}

impl Usage {
    pub fn of(roots: &BTreeSet<u32>) -> Self {
        let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let processes: BTreeMap<u32, _> = pids.filter_map(|pid| Some((pid, parent_and_ticks(pid)?))).collect();
        let mut usage = Self::default();
        for (pid, (_, ticks)) in &processes {
            let ancestors = std::iter::successors(Some(pid), |pid| processes.get(pid).map(|(parent, _)| parent));
            if let Some(root) = ancestors.take(processes.len()).find(|pid| roots.contains(pid)) {
                *usage.0.entry(*root).or_default() += *ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
            }
        }
        usage
    }

    /// A process that has ended in between is missed, so sample often.
    pub fn seconds_since(&self, earlier: &Self) -> f64 {
        self.0.iter().map(|(pid, used)| used - earlier.0.get(pid).unwrap_or(&0.0)).sum()
    }
}

/// The ticks are user and system time, with that of children that have ended.
fn parent_and_ticks(pid: u32) -> Option<(u32, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let ticks = fields.get(11..15)?.iter().filter_map(|field| field.parse::<u64>().ok()).sum();
    Some((fields[1].parse().ok()?, ticks))
}
