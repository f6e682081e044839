//! `tidemark retire` on a cluster from `up`, while clients write.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Cluster, NOTES, THREE_SITES, eventually, up};

const OTHER_TABLES: &str = "CREATE TABLE secrets (owner text, id integer, PRIMARY KEY (owner, id));";

/// Runs `act` while a client at each of `sites` saves notes of `owner`. Returns the ids that were acknowledged.
fn while_writing(cluster: &Cluster, sites: &[&str], owner: &str, act: impl FnOnce()) -> BTreeSet<usize> {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let (saved, is_over) = (&Mutex::new(BTreeSet::new()), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(is_over);
        for (number, site) in sites.iter().enumerate() {
            let dsn = cluster.dsn(site);
            scope.spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
                runtime.block_on(async {
                    let (client, connection) = tokio_postgres::connect(&dsn, tokio_postgres::NoTls).await.unwrap();
                    tokio::spawn(connection);
                    for id in (100 + number..).step_by(sites.len()).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                        match client.batch_execute(&format!("INSERT INTO notes VALUES ('{owner}', {id})")).await {
                            Ok(()) => drop(saved.lock().unwrap().insert(id)),
                            Err(_) => tokio::time::sleep(std::time::Duration::from_millis(5)).await,
                        }
                    }
                });
            });
        }
        eventually(|| saved.lock().unwrap().len(), |&count| count >= 20);
        act();
    });
    std::mem::take(&mut saved.lock().unwrap())
}

fn notes_at(cluster: &Cluster, site: &str, owner: &str) -> BTreeSet<usize> {
    let sql = format!("SELECT id FROM notes WHERE owner = '{owner}'");
    let rows = eventually(|| cluster.try_sql(site, &sql), Result::is_ok).unwrap();
    rows.lines().map(|id| id.parse().unwrap()).collect()
}

#[track_caller]
fn check_refused(cluster: &Cluster, site: &str, sql: &str, words: &str) {
    eventually(|| cluster.try_sql(site, sql).expect_err("it is refused"), |error| error.contains(words));
}

#[test]
fn a_live_site_hands_over_every_row_and_never_comes_back() {
    let cluster = Cluster::start(THREE_SITES, &format!("{NOTES}{OTHER_TABLES}"));
    cluster.await_rows("B", "INSERT INTO secrets VALUES ('B', 7) ON CONFLICT DO NOTHING", "");
    cluster.await_rows("B", "CREATE TABLE IF NOT EXISTS rates (id integer PRIMARY KEY)", "");
    cluster.await_rows("B", "INSERT INTO rates VALUES (1) ON CONFLICT DO NOTHING", "");
    cluster.write("old.toml", &std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap());
    cluster.check_fails("retire B --heir B --yes", "another site");
    assert!(cluster.run("retire B --heir A").contains("No row will be lost"));

    let saved = while_writing(&cluster, &["B", "A"], "B", || {
        cluster.run("retire B --heir A --yes --timeout 120");
        eventually(|| notes_at(&cluster, "A", "B"), |ids| ids.iter().any(|id| id % 2 == 1));
    });
    for site in ["A", "C"] {
        eventually(|| notes_at(&cluster, site, "B"), |ids| ids.is_superset(&saved));
    }
    cluster.await_rows("A", "SELECT id, _version FROM secrets WHERE owner = 'B'", "7|1");
    cluster.await_rows("A", "INSERT INTO rates VALUES (2) ON CONFLICT DO NOTHING", "");
    cluster.await_rows("C", "SELECT id FROM rates ORDER BY id", "1\n2");
    check_refused(&cluster, "C", "INSERT INTO notes VALUES ('B', 1)", "may not write");
    cluster.run("check");

    cluster.check_fails("fault start B", "has been retired");
    cluster.check_fails("apply old.toml", "can never rejoin");
    let mut old = cluster
        .command("node old.toml --name B-1 --memory-mib 32 --data-dir data/nodes/B-1 --secrets data/secrets.toml");
    let output = old.stdin(Stdio::null()).output().unwrap();
    let said = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap()).concat();
    assert!(!output.status.success() && said.contains("can never rejoin"), "{said}");

    cluster.run("down");
    cluster.run(&format!("{} --new-ports", up().replace(" cluster.toml", "")));
    cluster.await_rows("A", "INSERT INTO notes VALUES ('B', 1) ON CONFLICT DO NOTHING", "");
    assert!(cluster.run("retire B --heir A --yes").contains("already been retired"));
    // An heir can be retired in its turn, and the last site alone then decides changes of the schema.
    cluster.run("retire A --heir C --yes --timeout 120");
    cluster.await_rows("C", "UPDATE secrets SET id = 8 WHERE owner = 'B'; SELECT id FROM secrets", "8");
    cluster.run("backup saved");
    assert!(std::fs::read_to_string(cluster.path("saved/table-1.txt")).unwrap().lines().count() > saved.len());
}

#[test]
fn of_a_lost_site_all_that_any_other_has_read_stays_and_the_rest_waits_to_be_accepted() {
    let file = THREE_SITES.replace("A = 3", "A = 1").replace("B = [\"C\"]", "B = [\"A\", \"C\"]");
    let file = file.replace("A = [\"B\"]\n", "").replace("order = [\"A\", \"B\", \"C\"]", "");
    let cluster = Cluster::start(&file, &format!("{NOTES}{OTHER_TABLES}"));
    cluster.await_rows("B", "INSERT INTO secrets VALUES ('B', 7) ON CONFLICT DO NOTHING", "");
    cluster.run("backup whole");
    cluster.await_rows("B", "INSERT INTO secrets VALUES ('B', 8) ON CONFLICT DO NOTHING", "");
    let mut read_at_c = BTreeSet::new();
    while_writing(&cluster, &["B"], "B", || {
        cluster.run("fault partition A B --no-detours");
        let read_at_a = notes_at(&cluster, "A", "B");
        eventually(|| notes_at(&cluster, "C", "B"), |ids| ids.len() > read_at_a.len() + 20);
        assert!(cluster.run("retire B --heir A").contains("is alive"), "C still hears from it");
        read_at_c = notes_at(&cluster, "C", "B");
        cluster.run("fault kill B");
        assert!(cluster.run("retire B --heir A").contains("LOST"), "its last pings do not make it alive");
    });
    cluster.run("fault heal");
    assert!(cluster.run("backup partial --without B").contains("WITHOUT the rows of B"));
    let shown = eventually(|| cluster.run("retire B --heir A"), |shown| shown.contains("LOST"));
    assert!(
        shown.contains("notes, rows of B: from the copy at") && shown.contains("secrets, rows of B: no site"),
        "{shown}"
    );

    assert!(cluster.run("retire B --heir A --yes --lost --timeout 120").contains("--accept"));
    cluster.await_rows("A", "INSERT INTO notes VALUES ('B', 1) ON CONFLICT DO NOTHING", "");
    let kept = eventually(|| notes_at(&cluster, "A", "B"), |ids| ids.contains(&1));
    assert!(kept.is_superset(&read_at_c));
    eventually(|| notes_at(&cluster, "C", "B"), |ids| *ids == kept);
    cluster.await_rows("A", "SELECT count(*) FROM secrets WHERE owner = 'B'", "0");
    check_refused(&cluster, "A", "INSERT INTO secrets VALUES ('B', 7)", "may be incomplete");
    check_refused(
        &cluster,
        "A",
        "INSERT INTO notes SELECT 'A', id FROM secrets WHERE owner = 'B'",
        "may be incomplete",
    );
    cluster.check_fails("retire B --heir A --yes --backup partial", "made without the rows of B");
    for loaded in ["Loaded 1 rows", "Loaded 0 rows"] {
        assert!(cluster.run("retire B --heir A --yes --backup whole").contains(loaded));
    }
    cluster.await_rows("A", "SELECT id FROM secrets WHERE owner = 'B'", "7");
    check_refused(&cluster, "A", "DELETE FROM secrets WHERE owner = 'B'", "may be incomplete");
    cluster.check_fails("apply data/resolved-cluster.toml", "a retirement is unfinished");

    cluster.run("retire B --heir A --yes --accept --timeout 120");
    cluster.await_rows("A", "INSERT INTO secrets VALUES ('B', 9) ON CONFLICT DO NOTHING", "");
    cluster.run("check");
    assert!(cluster.run("apply data/resolved-cluster.toml").contains("already goes by this file"));
}

fn start_with_single_nodes() -> Cluster {
    Cluster::start(&THREE_SITES.replace("A = 3", "A = 1"), NOTES)
}

#[test]
fn the_last_survivor_can_be_backed_up_if_a_second_site_is_lost_while_rows_are_sealed() {
    let cluster = start_with_single_nodes();
    ["A", "B", "C"].into_iter().for_each(|site| cluster.save_note(site, 1));
    eventually(|| notes_at(&cluster, "A", "C"), |ids| ids.len() == 1);
    cluster.run("fault kill B");
    // So that the retirement gets no further than the removal before C is lost.
    cluster.run("fault slow C 1000");
    let mut retire =
        cluster.command("retire B --heir A --yes --lost").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    eventually(|| cluster.node_status("A-1")["placement"]["number"].as_u64(), |&number| number >= Some(1));
    retire.kill().and_then(|()| retire.wait()).unwrap();
    cluster.run("fault kill C");
    assert!(
        cluster
            .run("backup saved --without B --without C")
            .contains("Saved 2 rows of 1 tables, WITHOUT the rows of B, C, but with other sites' copies of C")
    );
}

#[test]
fn a_site_that_has_stopped_since_a_holder_has_more_can_be_retired_with_all_that_the_holder_has() {
    let cluster = start_with_single_nodes();
    let copy = |from, to| {
        assert!(Command::new("cp").arg("-aT").args([from, to].map(|it| cluster.path(it))).status().unwrap().success())
    };
    cluster.run("fault kill B");
    copy("data/nodes/B-1", "image");
    cluster.run("fault start B");
    cluster.save_note("B", 1);
    cluster.await_notes("C", "B", &[1]);
    cluster.run("fault kill B");
    cluster.run("fault wipe B");
    copy("image", "data/nodes/B-1");
    cluster.report("fault start B");
    let log = || std::fs::read_to_string(cluster.path("data/logs/B-1.log")).unwrap();
    eventually(log, |log| log.contains("has later data from this site"));
    eventually(|| cluster.report("retire B --heir A"), |shown| shown.contains("LOST"));
    cluster.run("retire B --heir A --yes --lost --timeout 120");
    cluster.await_notes("A", "B", &[1]);
}

#[test]
fn a_folder_from_before_a_change_of_settings_retires_nothing() {
    let cluster = start_with_single_nodes();
    let before = std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    cluster.write("next.toml", &(THREE_SITES.replace("A = 3", "A = 1") + "admin_sites = [\"A\"]\n"));
    cluster.run("apply next.toml --timeout 120");
    cluster.write("data/resolved-cluster.toml", &before);
    cluster.check_fails("retire B --heir A --yes", "other settings or addresses");
}

/// A node that the folder's commands do not know of, as on another machine.
struct FarNode(std::process::Child);

impl FarNode {
    /// Restarts a site's only node, with this cluster file.
    fn start(cluster: &Cluster, site: &str, file: &str) -> Self {
        cluster.run(&format!("fault kill {site}"));
        std::fs::rename(cluster.path(&format!("data/nodes/{site}-1")), cluster.path("far")).unwrap();
        cluster.write("far.toml", file);
        let words = format!("node far.toml --name {site}-1 --memory-mib 32 --data-dir far --secrets data/secrets.toml");
        // It may be paused, and the kernel hangs up a whole process group that is orphaned while it has a paused member.
        let mut command = cluster.command(&words);
        let node = Self(command.process_group(0).stdin(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        cluster.save_note(site, 1);
        node
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for FarNode {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// C's only neighbour is B, whose word on a retirement it does not take.
fn start_with_one_admin_site() -> (Cluster, String) {
    let file = THREE_SITES.replace("A = 3", "A = 1").replace("C = [\"A\"]\n", "") + "admin_sites = [\"A\"]\n";
    let cluster = Cluster::start(&file, NOTES);
    let resolved = std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    (cluster, resolved)
}

#[test]
fn a_frozen_site_that_was_retired_as_lost_stops_when_it_wakes() {
    let (cluster, file) = start_with_one_admin_site();
    let mut far = FarNode::start(&cluster, "C", &file);
    cluster.save_note("B", 1);
    cluster.await_notes("C", "B", &[1]);
    far.signal(Signal::STOP);
    eventually(|| cluster.report("retire C --heir A"), |shown| shown.contains("LOST"));
    cluster.run("retire C --heir A --yes --lost --give-up-running --accept --timeout 120");
    far.signal(Signal::CONT);
    let status = eventually(|| far.0.try_wait().unwrap(), Option::is_some);
    assert_eq!(status.unwrap().code(), Some(tidemark_server::EXIT_RETIRED), "{status:?}");
}

#[test]
fn the_plan_in_force_is_not_taken_from_a_site_outside_the_admin_sites() {
    let (cluster, file) = start_with_one_admin_site();
    let _far = FarNode::start(&cluster, "C", &file.replace("admin_sites = [\"A\"]", "admin_sites = [\"A\", \"C\"]"));
    // `retire` builds its plans on the same answer.
    let shown = cluster.run("apply cluster.toml --dry-run");
    assert!(!shown.contains("Set admin_sites") && shown.contains("Not every node"), "{shown}");
}
