//! What the flight recorder says of stalls whose causes the test knows.

use std::fs;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::site::{Site, eventually};

/// A busy machine has shorter stalls of its own, which would each hide the next for a moment.
const ONLY_LONG_STALLS: [&str; 2] = ["--stall-ms", "700"];
const STALL: Duration = Duration::from_millis(1500);

#[tokio::test]
async fn a_paused_node_says_so_and_another_names_it_as_silent() {
    let site = Site::serving(3, &ONLY_LONG_STALLS).await;
    let leader = site.leader().await;
    let follower = (leader + 1) % 3;
    let pid = Pid::from_raw(site.status_when(follower, |_| true).await.pid as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    tokio::time::sleep(STALL).await;
    kill_process(pid, Signal::CONT).unwrap();

    let record = record_of(&site, follower, "paused").await;
    assert!(longest(&record, "paused_ms") > 1000, "{record}");
    let record = record_of(&site, leader, "silent_peer").await;
    assert!(record.contains(&Site::name(follower)) && longest(&record, "peer_overdue_ms") >= 700, "{record}");
    site.logs(leader, "a stall: a node or a site did not answer").await;
    site.status_when(follower, |status| status.stalls.contains_key("paused")).await;
}

#[cfg(debug_assertions)]
#[tokio::test]
async fn a_store_that_hangs_is_told_from_a_slow_sync() {
    let site = Site::serving(1, &ONLY_LONG_STALLS).await;
    site.set_disk_fault(0, "store-hangs", true);
    let record = record_of(&site, 0, "store_stall").await;
    assert!(longest(&record, "store_write_ms") > longest(&record, "log_sync_ms"), "{record}");
    site.set_disk_fault(0, "store-hangs", false);
}

async fn record_of(site: &Site, node: usize, cause: &str) -> String {
    let find = async || {
        let mut files = fs::read_dir(site.data_dir(node).join("stalls")).ok()?.flatten();
        let file = files.find(|file| file.file_name().to_string_lossy().ends_with(&format!("-{cause}.csv")))?;
        fs::read_to_string(file.path()).ok().filter(|record| record.ends_with('\n'))
    };
    eventually(cause, find).await
}

fn longest(record: &str, column: &str) -> u64 {
    let mut lines = record.lines().map(|line| line.split(',').collect::<Vec<_>>());
    let place = lines.next().unwrap().iter().position(|name| *name == column).unwrap();
    lines.map(|line| line[place].parse().unwrap()).max().unwrap()
}
