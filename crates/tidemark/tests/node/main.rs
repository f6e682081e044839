//! `tidemark node` with real processes, sockets and disks: what the simulator cannot reach.

#[cfg(debug_assertions)]
mod disk_faults;
mod integrity;
mod prefer_leader;
mod quota;
mod restarts;
mod rolling_restart;
mod site;
mod stalls;
#[path = "../support/mod.rs"]
mod support;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use rustix::process::Signal;
use site::{Site, eventually};
use tidemark_core::Role;
use tidemark_server::Faults;
use tokio_postgres::error::SqlState;

#[tokio::test]
async fn a_lone_node_keeps_what_it_acknowledged_however_it_stops() {
    let mut site = Site::serving(1, &[]).await;
    site.insert(0, 0..10, 10).await;
    site.stop(0, Signal::KILL).await;
    site.start(0, &[]);
    site.insert(0, 10..20, 10).await;
    assert!(site.stop(0, Signal::TERM).await.success());
    site.start(0, &[]);
    assert_eq!(site.count(0).await, 20);
}

#[tokio::test]
async fn a_site_outlives_each_leader_and_then_a_crash_of_all() {
    let mut site = Site::serving(3, &[]).await;
    for (round, signal) in (0..).zip([Signal::KILL, Signal::TERM, Signal::KILL]) {
        let leader = site.leader().await;
        site.insert(leader, round * 10..round * 10 + 5, 10).await;
        site.stop(leader, signal).await;
        site.insert((leader + 1) % 3, round * 10 + 5..round * 10 + 10, 10).await;
        site.start(leader, &[]);
    }
    site.leader().await;
    for node in 0..3 {
        site.stop(node, Signal::KILL).await;
    }
    (0..3).for_each(|node| site.start(node, &[]));
    for node in 0..3 {
        assert_eq!(site.count(node).await, 30);
    }
}

#[tokio::test]
async fn an_empty_node_copies_a_store_once_the_log_is_trimmed() {
    let flags = ["--log-kept-mib", "1"];
    let mut site = Site::serving(3, &flags).await;
    site.insert(0, 0..40, 100_000).await;
    for node in 0..3 {
        site.status_when(node, |status| status.core.log_first > 2).await;
    }
    site.stop(2, Signal::KILL).await;
    fs::remove_dir_all(site.data_dir(2)).unwrap();
    site.start(2, &flags);
    site.insert(0, 40..50, 10).await;
    assert_eq!(site.count(2).await, 50);
    assert!(site.log(2).contains("installed a snapshot"));

    site.stop(2, Signal::KILL).await;
    site.start(2, &flags);
    assert_eq!(site.count(2).await, 50);
}

#[tokio::test]
async fn a_node_that_finds_damage_starts_again_empty_by_itself() {
    let mut site = Site::serving(3, &[]).await;
    site.insert(0, 0..20, 100_000).await;
    assert_eq!(site.count(2).await, 20);
    site.stop(2, Signal::TERM).await;
    assert!(damage_tables(&site.data_dir(2)) > 0);
    site.start(2, &[]);
    assert_eq!(site.count(2).await, 20);
    assert!(site.log(2).contains("setting this node's data aside"));
    site.logs(2, "the damaged data has been deleted").await;
    assert!(!site.data_dir(2).join("damaged-1").exists());
}

#[tokio::test]
async fn a_site_whose_nodes_all_cry_damage_keeps_its_data_and_does_not_start_afresh() {
    let mut site = Site::serving(3, &[]).await;
    site.insert(0, 0..20, 10).await;
    for node in 0..3 {
        site.stop(node, Signal::KILL).await;
        fs::write(site.data_dir(node).join("tidemark-corrupt"), "a false alarm").unwrap();
    }
    (0..3).for_each(|node| site.start(node, &[]));
    for node in 0..3 {
        site.logs(node, "waits for an operator").await;
    }
    for node in 0..3 {
        assert!(!site.admin(node).is_ready().await);
        site.stop(node, Signal::KILL).await;
        let (data_dir, saved) = (site.data_dir(node), site.data_dir(node).with_extension("saved"));
        fs::rename(data_dir.join("damaged-1"), &saved).unwrap();
        fs::remove_file(saved.join("tidemark-corrupt")).unwrap();
        fs::remove_dir_all(&data_dir).unwrap();
        fs::rename(saved, data_dir).unwrap();
    }
    (0..3).for_each(|node| site.start(node, &[]));
    assert_eq!(site.count(0).await, 20);
}

/// The steps of docs/runbook-disks.md#putting-damaged-data-back, for a site in which no store is left.
#[tokio::test]
async fn a_site_whose_stores_are_all_damaged_waits_until_one_is_mended() {
    let flags = ["--log-kept-mib", "1"];
    let mut site = Site::with_trimmed_logs(&flags).await;
    let mut pointers = Vec::new();
    for node in 0..3 {
        site.stop(node, Signal::KILL).await;
    }
    for node in 0..3 {
        let names = fs::read_dir(site.data_dir(node)).unwrap().map(|entry| entry.unwrap().path());
        let pointer = names.map(|folder| folder.join("CURRENT")).filter(|file| file.exists()).max().unwrap();
        pointers.push(fs::read(&pointer).unwrap());
        fs::write(pointer, "rubbish").unwrap();
        site.start(node, &flags);
    }
    for node in 0..3 {
        let advises = |advice: &String| advice.contains("damaged-store");
        site.status_when(node, |status| status.core.voter && status.core.advice.as_ref().is_some_and(advises)).await;
        assert!(!site.admin(node).is_ready().await);
    }

    site.stop(0, Signal::KILL).await;
    let kept = site.data_dir(0).join("damaged-store-1");
    fs::write(kept.join("CURRENT"), &pointers[0]).unwrap();
    fs::rename(kept, site.data_dir(0).join("store-100")).unwrap();
    site.start(0, &flags);
    for node in 0..3 {
        assert_eq!(site.count(node).await, 40);
    }
}

#[tokio::test]
async fn a_leader_with_latent_damage_copies_none_of_it() {
    let flags = ["--log-kept-mib", "1"];
    let mut site = Site::serving(3, &flags).await;
    site.insert(0, 0..40, 100_000).await;
    for node in 0..3 {
        site.status_when(node, |status| status.core.log_first > 2).await;
    }
    let leader = site.leader().await;
    let emptied = (leader + 1) % 3;
    site.stop(emptied, Signal::KILL).await;
    fs::remove_dir_all(site.data_dir(emptied)).unwrap();
    assert!(damage_tables(&site.data_dir(leader)) > 0);
    site.start(emptied, &flags);
    assert_eq!(site.count(emptied).await, 40);
    assert!(!site.log(emptied).contains("data aside"));
    assert_eq!(site.count(leader).await, 40);
}

#[tokio::test]
async fn a_lone_node_that_finds_damage_stops_and_discards_nothing() {
    let mut site = Site::serving(1, &[]).await;
    site.insert(0, 0..20, 100_000).await;
    site.stop(0, Signal::TERM).await;
    assert!(damage_tables(&site.data_dir(0)) > 0);
    site.start(0, &[]);
    let complains = async || {
        assert!(site.query(0, "SELECT count(body) FROM items").await.is_err());
        site.log(0).contains("only node").then_some(())
    };
    eventually("a complaint", complains).await;
    assert!(!site.exit_of(0).await.success());
    assert!(damage_tables(&site.data_dir(0)) > 0);
}

#[tokio::test]
async fn a_nearly_full_disk_refuses_writes_and_still_answers_reads() {
    let mut site = Site::serving(1, &[]).await;
    site.insert(0, 0..3, 10).await;
    site.stop(0, Signal::TERM).await;
    site.start(0, &["--disk-reserve-mib", "1000000000000"]);
    site.status_when(0, |status| status.disk.full && status.core.role == Role::Leader).await;
    assert_eq!(site.count(0).await, 3);
    let refusal = site.query(0, "INSERT INTO items VALUES ('A', 3, '')").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::DISK_FULL));
}

#[tokio::test]
async fn a_cut_outlives_a_restart_and_is_not_undone_by_a_late_request() {
    let flags = ["--inject-faults", "faults.json"];
    let mut site = Site::serving(3, &flags).await;
    let cut_off = site.leader().await;
    let others = [(cut_off + 1) % 3, (cut_off + 2) % 3];
    let mut faults = Faults { revision: 2, ..Faults::default() };
    faults.cut(&[BTreeSet::from([Site::name(cut_off)]), others.map(Site::name).into()], false, false);
    site.admin(cut_off).set_faults(&faults).await.unwrap();
    site.admin(cut_off).set_faults(&Faults { revision: 1, ..Faults::default() }).await.unwrap();
    assert!(site.query(cut_off, "INSERT INTO items VALUES ('A', 99, 'never')").await.is_err());
    site.insert(others[0], 0..5, 10).await;

    site.stop(cut_off, Signal::KILL).await;
    site.start(cut_off, &flags);
    site.status_when(cut_off, |status| status.peers.iter().any(|peer| peer.bytes_received > 0)).await;
    site.insert(others[0], 5..10, 10).await;
    assert!(!site.admin(cut_off).is_ready().await);

    site.admin(cut_off).set_faults(&Faults { revision: 3, ..Faults::default() }).await.unwrap();
    assert_eq!(site.count(cut_off).await, 10);
}

#[tokio::test]
async fn admin_requests_need_the_token_and_faults_need_the_flag() {
    let site = Site::serving(1, &[]).await;
    let stranger = site.admin_with(0, "a guess");
    assert!(stranger.is_ready().await);
    assert!(format!("{:#}", stranger.status().await.unwrap_err()).contains("401"));
    assert!(format!("{:#}", stranger.set_faults(&Faults::default()).await.unwrap_err()).contains("401"));
    let watcher = site.admin(0).with_fault_token(&site.secrets.admin_token);
    assert!(format!("{:#}", watcher.set_faults(&Faults::default()).await.unwrap_err()).contains("401"));
    let refusal = site.admin(0).set_faults(&Faults::default()).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("--inject-faults"));
}

#[tokio::test]
async fn other_users_cannot_read_a_nodes_data() {
    let site = Site::serving(1, &[]).await;
    let inside = fs::read_dir(site.data_dir(0)).unwrap().map(|entry| entry.unwrap().path());
    for path in inside.chain([site.data_dir(0)]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[tokio::test]
async fn a_port_in_use_or_another_nodes_folder_stops_a_start() {
    let mut site = Site::new(3);
    let _squatter = std::net::TcpListener::bind(site.client_address(0)).unwrap();
    site.start(0, &[]);
    assert!(!site.exit_of(0).await.success());
    assert!(site.log(0).contains("in use") && !site.data_dir(0).exists());

    site.start(1, &[]);
    site.status_when(1, |_| true).await;
    site.stop(1, Signal::KILL).await;
    fs::rename(site.data_dir(1), site.data_dir(2)).unwrap();
    site.start(2, &[]);
    assert!(!site.exit_of(2).await.success());
    assert!(site.log(2).contains(&Site::name(1)));
}

/// Flips a byte in the middle of each of the store's table files, and returns how many there are.
fn damage_tables(folder: &Path) -> usize {
    let damage = |path: &Path| {
        if path.is_dir() {
            return damage_tables(path);
        }
        // A compaction that had just begun when the node stopped leaves an empty file.
        if path.extension().is_none_or(|extension| extension != "sst") || path.metadata().unwrap().len() == 0 {
            return 0;
        }
        // In place, since the node may be running.
        let file = fs::File::options().read(true).write(true).open(path).unwrap();
        let (middle, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
        file.read_exact_at(&mut byte, middle).unwrap();
        file.write_all_at(&[!byte[0]], middle).unwrap();
        1
    };
    fs::read_dir(folder).unwrap().map(|entry| damage(&entry.unwrap().path())).sum()
}
