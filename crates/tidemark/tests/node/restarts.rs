//! The restart rule on real files: what a folder shows once it has been set aside, and what the operator is told.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use tidemark_server::{Faults, NodeStatus};

use crate::site::Site;
use crate::support::http;

#[tokio::test]
async fn a_node_that_stopped_gracefully_rejoins_beside_a_dead_one() {
    for stops_leader in [false, true] {
        let mut site = Site::serving(3, &[]).await;
        let leader = site.leader().await;
        let (restarted, dead) = ((leader + usize::from(!stops_leader)) % 3, (leader + 2) % 3);
        site.stop(dead, Signal::KILL).await;
        site.insert(leader, 0..5, 10).await;
        assert!(site.stop(restarted, Signal::TERM).await.success());
        site.start(restarted, &[]);
        site.insert(restarted, 5..10, 10).await;
        assert_eq!(site.count(restarted).await, 10);
    }
}

#[tokio::test]
async fn a_folder_from_an_earlier_cluster_is_set_aside_and_kept() {
    let mut earlier = Site::serving(3, &[]).await;
    earlier.insert(2, 0..60, 10).await;
    earlier.stop(2, Signal::KILL).await;

    let mut site = Site::serving(3, &[]).await;
    site.stop(2, Signal::KILL).await;
    site.insert(0, 0..20, 10).await;
    fs::remove_dir_all(site.data_dir(2)).unwrap();
    fs::rename(earlier.data_dir(2), site.data_dir(2)).unwrap();
    site.start(2, &[]);
    assert_eq!(site.count(2).await, 20);
    site.insert(2, 20..30, 10).await;
    assert!(site.data_dir(2).join("damaged-1/raft-log").exists());
}

#[tokio::test]
async fn a_damaged_log_that_shows_missing_writes_stops_the_site_until_the_loss_is_accepted() {
    // The first frames of the log, so that the last ones can still be read.
    let damage = |data_dir: &Path| {
        let segments = fs::read_dir(data_dir.join("raft-log")).unwrap().map(|entry| entry.unwrap().path());
        let first = segments.min().unwrap();
        let mut contents = fs::read(&first).unwrap();
        contents[4096..4096 + 512].fill(0xff);
        fs::write(first, contents).unwrap();
    };
    check_that_the_site_waits(Signal::KILL, damage).await;
}

#[tokio::test]
async fn a_store_without_its_log_that_shows_missing_writes_stops_the_site_too() {
    check_that_the_site_waits(Signal::TERM, |data_dir| fs::remove_dir_all(data_dir.join("raft-log")).unwrap()).await;
}

/// One node is cut off, and so stays up but misses ten writes. Of the other two, one is emptied and one is damaged.
async fn check_that_the_site_waits(signal: Signal, damage: impl Fn(&Path)) {
    let mut site = Site::serving(3, &["--inject-faults", "faults.json"]).await;
    let damaged = site.leader().await;
    let (emptied, behind) = ((damaged + 1) % 3, (damaged + 2) % 3);
    site.insert(behind, 0..5, 10).await;
    let mut faults = Faults { revision: 1, ..Faults::default() };
    faults.cut(&[[Site::name(behind)].into(), [damaged, emptied].map(Site::name).into()], false, false);
    for node in 0..3 {
        site.admin(node).set_faults(&faults).await.unwrap();
    }
    site.insert(damaged, 5..15, 10).await;
    // The site's state is saved in the store once a second, and an idle site makes about twenty entries in that time.
    let applied = site.status_when(damaged, |_| true).await.core.applied;
    site.status_when(damaged, |status| status.core.applied > applied + 60).await;
    site.stop(emptied, Signal::KILL).await;
    site.stop(damaged, signal).await;
    fs::remove_dir_all(site.data_dir(emptied)).unwrap();
    damage(&site.data_dir(damaged));
    site.admin(behind).set_faults(&Faults { revision: 2, ..Faults::default() }).await.unwrap();
    [damaged, emptied].into_iter().for_each(|node| site.start(node, &[]));

    let mut advice = String::new();
    for node in [damaged, behind, emptied] {
        let says = |status: &NodeStatus| status.core.advice.clone().unwrap_or_default();
        advice = says(&site.status_when(node, |status| says(status).contains("were committed")).await);
        site.logs(node, "waits for an operator").await;
    }
    let ready = async || {
        let (code, body) = http::request(&site.admin_address(emptied), "GET /ready", &[], "");
        assert_eq!(code, 503);
        body.contains("--accept-loss").then_some(())
    };
    crate::site::eventually("the advice at /ready", ready).await;

    let (_, term) = advice.split_once("--accept-loss ").unwrap();
    site.stop(emptied, Signal::KILL).await;
    site.start(emptied, &["--accept-loss", term]);
    assert_eq!(site.count(damaged).await, 5);
    // The only copy of the other ten rows is kept, even over a restart.
    site.leader().await;
    site.stop(damaged, Signal::KILL).await;
    site.start(damaged, &[]);
    site.insert(damaged, 100..105, 10).await;
    assert!(site.data_dir(damaged).join("damaged-1").exists());
}
