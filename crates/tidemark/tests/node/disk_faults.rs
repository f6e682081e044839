//! Failures that are injected where the store meets the kernel. Only debug builds have them.

use rustix::process::Signal;
use tidemark_core::Role;
use tidemark_server::Faults;
use tokio_postgres::error::SqlState;

use crate::damage_tables;
use crate::site::{Site, eventually};

#[tokio::test]
async fn a_failed_sync_stops_the_node_and_nothing_is_acknowledged_after_it() {
    let flags = ["--log-kept-mib", "1"];
    let mut site = Site::serving(1, &flags).await;
    site.insert(0, 0..5, 10).await;
    site.set_disk_fault(0, "log-sync-fails", true);
    assert!(site.query(0, "INSERT INTO items VALUES ('A', 99, 'never')").await.is_err());
    assert_eq!(site.exit_of(0).await.code(), Some(1));
    assert!(site.log(0).contains("stopping; check the disk"));

    site.set_disk_fault(0, "log-sync-fails", false);
    site.start(0, &flags);
    assert_eq!(site.count(0).await, 5);
    site.set_disk_fault(0, "store-sync-fails", true);
    // Enough to call for a flush. It may or may not be answered first.
    let _ = site.query(0, &format!("UPDATE items SET body = '{}'", "x".repeat(100_000))).await;
    assert_eq!(site.exit_of(0).await.code(), Some(1));
    assert!(site.log(0).contains("stopping; check the disk"));

    site.set_disk_fault(0, "store-sync-fails", false);
    site.start(0, &flags);
    assert_eq!(site.count(0).await, 5);
}

#[tokio::test]
async fn full_disks_refuse_writes_and_recover_without_a_restart() {
    let site = Site::serving(3, &[]).await;
    site.insert(0, 0..5, 10).await;
    let leader = site.leader().await;
    site.set_disk_fault(leader, "full", true);
    site.status_when(leader, |status| status.disk.full && status.core.role != Role::Leader).await;
    assert!(!site.admin(leader).is_ready().await && site.admin((leader + 1) % 3).is_ready().await);
    site.insert((leader + 1) % 3, 5..10, 10).await;

    (0..3).for_each(|node| site.set_disk_fault(node, "full", true));
    for node in 0..3 {
        site.status_when(node, |status| status.disk.full).await;
        let refusal = site.query(node, "INSERT INTO items VALUES ('A', 99, 'never')").await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::DISK_FULL));
        assert_eq!(site.query(node, "SELECT count(*) FROM items WHERE id < 0").await.unwrap().unwrap(), "0");
    }
    (0..3).for_each(|node| site.set_disk_fault(node, "full", false));
    site.insert(leader, 10..15, 10).await;
    for node in 0..3 {
        assert_eq!(site.count(node).await, 15);
        eventually("readiness", async || site.admin(node).is_ready().await.then_some(())).await;
    }
}

/// `tidemark fault` tells no paused node, and a node that is still opening its data does not hear itself resumed.
#[tokio::test]
async fn faults_that_were_set_while_a_node_was_starting_come_into_force() {
    let mut site = Site::new(1);
    site.set_disk_fault(0, "full", true);
    site.start(0, &["--inject-faults", "faults.json"]);
    site.logs(0, "waiting for room").await;
    Faults { revision: 7, ..Faults::default() }.save(&site.data_dir(0).with_file_name("faults.json")).unwrap();
    site.set_disk_fault(0, "full", false);
    eventually("the faults", async || site.admin(0).faults().await.ok().filter(|faults| faults.revision == 7)).await;
}

#[tokio::test]
async fn one_snapshot_is_enough_even_if_it_outlasts_the_kept_log() {
    let flags = ["--log-kept-mib", "2"];
    let mut site = Site::serving(3, &flags).await;
    site.stop(2, Signal::KILL).await;
    std::fs::remove_dir_all(site.data_dir(2)).unwrap();
    site.insert(0, 0..40, 100_000).await;
    for node in 0..2 {
        site.status_when(node, |status| status.core.log_first > 2).await;
        site.set_disk_fault(node, "snapshot-stalls", true);
    }
    site.start(2, &flags);
    let is_sending = async || (0..2).find(|&node| site.log(node).contains("sending a snapshot"));
    eventually("a snapshot", is_sending).await;
    site.insert(0, 40..120, 100_000).await;
    // The log is trimmed once a second at most, and an idle site makes up to a hundred entries in that time.
    let written = site.status_when(0, |_| true).await.core.log_last;
    site.status_when(0, |status| status.core.log_last > written + 200).await;
    (0..2).for_each(|node| site.set_disk_fault(node, "snapshot-stalls", false));
    assert_eq!(site.count(2).await, 120);
    assert_eq!(site.log(2).matches("installed a snapshot").count(), 1);
}

#[tokio::test]
async fn a_leader_whose_store_hangs_hands_over_and_its_clients_get_their_answers() {
    let site = Site::serving(3, &[]).await;
    let leader = site.leader().await;
    let client = site.connect(leader).await.unwrap();
    // So that the statement below needs nothing that the store has yet to write.
    site.insert(leader, 0..1, 10).await;
    site.set_disk_fault(leader, "store-hangs", true);
    let outcome = client.batch_execute("INSERT INTO items VALUES ('A', 1, 'hung')").await;
    site.status_when(leader, |status| status.core.storage.hung && status.core.role != Role::Leader).await;
    site.insert((leader + 1) % 3, 2..5, 10).await;
    site.set_disk_fault(leader, "store-hangs", false);
    // On a busy machine the hang may be noticed before the statement comes, which is then refused.
    assert_eq!(site.count(leader).await, 4 + u32::from(outcome.is_ok()), "{outcome:?}");
}

#[tokio::test]
async fn a_snapshot_whose_source_hangs_is_fetched_from_another_member() {
    let flags = ["--log-kept-mib", "1"];
    let mut site = Site::with_trimmed_logs(&flags).await;
    let leader = site.leader().await;
    let emptied = (leader + 1) % 3;
    site.stop(emptied, Signal::KILL).await;
    std::fs::remove_dir_all(site.data_dir(emptied)).unwrap();
    site.set_disk_fault(leader, "snapshot-hangs", true);
    site.start(emptied, &flags);
    assert_eq!(site.count(emptied).await, 40);
}

#[tokio::test]
async fn a_node_that_rebuilds_its_store_keeps_voting_and_sends_its_clients_elsewhere() {
    let mut site = Site::with_trimmed_logs(&["--log-kept-mib", "1", "--check-interval-seconds", "1"]).await;
    let leader = site.leader().await;
    let (sound, dead) = ((leader + 1) % 3, (leader + 2) % 3);
    let client = site.connect(leader).await.unwrap();
    site.stop(dead, Signal::KILL).await;
    site.set_disk_fault(sound, "snapshot-hangs", true);
    assert!(damage_tables(&site.data_dir(leader)) > 0);
    site.status_when(leader, |status| status.core.storage.set_aside && !status.core.serving).await;
    eventually("the client to be sent away", async || client.is_closed().then_some(())).await;
    site.insert(sound, 40..45, 10).await;
    assert!(site.data_dir(leader).join("damaged-store-1").exists());

    site.set_disk_fault(sound, "snapshot-hangs", false);
    assert_eq!(site.count(leader).await, 45);
    site.logs(leader, "the damaged data has been deleted").await;
}
