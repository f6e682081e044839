//! `up`, `down` and `demo`: the data stays, and no process does.

mod support;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use support::{Cluster, NOTES, THREE_SITES, eventually, up};

/// Returns once it says that it serves.
fn up_in_the_foreground(cluster: &Cluster) -> Child {
    let mut child = cluster.command("up cluster.toml --memory 32").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    child
}

/// Leaves a node that `up` did not start itself, and one that cannot act on SIGTERM.
fn disturb(cluster: &Cluster) {
    for fault in ["kill A-1", "start A-1", "pause B"] {
        cluster.run(&format!("fault {fault}"));
    }
}

#[test]
fn a_cluster_resumes_with_its_data_and_its_ports() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let dsn = cluster.dsn("A");
    cluster.save_note("A", 1);
    cluster.check_fails(&up(), "already running");
    disturb(&cluster);

    cluster.run("down");
    assert_eq!(cluster.processes(), [""; 0]);
    assert!(cluster.node("A-1")["pid"].is_null());
    cluster.check_fails("status", "is down");
    cluster.check_fails("fault start A", "is down");

    // The schema would fail if it were run again.
    assert!(cluster.run(&up()).contains(&dsn));
    cluster.await_notes("B", "A", &[1]);
    cluster.run("down");
    assert!(cluster.run(&up().replace("cluster.toml", "")).contains(&dsn));
    cluster.await_notes("A", "A", &[1]);
}

#[test]
fn a_schema_that_committed_just_before_up_was_killed_is_not_run_again() {
    for schema in [NOTES, &format!("BEGIN; {NOTES} COMMIT;")] {
        let cluster = Cluster::start("[sites]\nA = 1", schema);
        cluster.save_note("A", 1);
        cluster.run("down");
        let mut state: serde_json::Value =
            serde_json::from_slice(&std::fs::read(cluster.path("data/state.json")).unwrap()).unwrap();
        assert!(!state["schema"].take().is_null());
        cluster.write("data/state.json", &state.to_string());
        cluster.run(&up());
        cluster.await_notes("A", "A", &[1]);
    }
}

#[test]
fn ctrl_c_leaves_no_process() {
    let cluster = Cluster::new(THREE_SITES, NOTES);
    let mut up = up_in_the_foreground(&cluster);
    disturb(&cluster);
    kill_process(Pid::from_child(&up), Signal::INT).unwrap();
    assert!(up.wait().unwrap().success());
    assert_eq!(cluster.processes(), [""; 0]);
}

#[test]
fn killing_up_leaves_no_process() {
    let cluster = Cluster::new(THREE_SITES, NOTES);
    let mut up = up_in_the_foreground(&cluster);
    disturb(&cluster);
    up.kill().unwrap();
    up.wait().unwrap();
    eventually(|| cluster.processes(), Vec::is_empty);
}

#[test]
fn down_ends_an_up_in_the_foreground() {
    let cluster = Cluster::new(THREE_SITES, NOTES);
    let mut up = up_in_the_foreground(&cluster);
    cluster.run("down");
    assert!(up.wait().unwrap().success());
    assert_eq!(cluster.processes(), [""; 0]);
}

#[test]
fn clusters_that_start_together_or_are_down_share_no_port() {
    let start = || Cluster::start("[sites]\nA = 1", NOTES);
    let down = start();
    down.run("down");
    let others = std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(start)).map(|thread| thread.join().unwrap()));
    let ports: BTreeSet<_> = others.iter().chain([&down]).map(|cluster| cluster.node("A-1")["port"].as_u64()).collect();
    assert_eq!(ports.len(), 5);
}

#[test]
fn the_demo_leaves_a_cluster_to_try() {
    let cluster = Cluster::new("", "");
    let tour = cluster.run("demo --dir data");
    for words in ["booked", "slot taken", "ERROR 55T0", "its witnesses: ", &format!("psql {}", cluster.dsn("SGSIN"))] {
        assert!(tour.contains(words), "no `{words}` in:\n{tour}");
    }
    cluster.await_rows("CNSZX", "SELECT count(*) FROM bookings WHERE port = 'SGSIN' AND voyage = 1", "3");
    let screen = support::eventually(|| cluster.report("status"), |screen| screen.contains("s were local."));
    assert!(screen.lines().count() <= 24, "{screen}");
    // The demo's own light load goes on.
    cluster.await_rows("BRSSZ", "SELECT count(*) > 0 FROM bookings WHERE port = 'BRSSZ'", "t");

    let (page, key) = tour.rsplit_once("http://").unwrap().1.trim().split_once("/#key=").unwrap();
    assert_eq!(
        support::http::request(page, "GET /api/plan", &[("Authorization", &format!("Bearer {key}"))], "").0,
        200
    );
    cluster.run("down");
    assert_eq!(cluster.processes(), [""; 0]);
}

#[test]
fn a_misspelt_table_is_named_by_status_and_a_time_zone_is_not_ignored() {
    let file = "[sites]\nA = 1\nB = 1\n[links]\nA = { B = 2 }\n[copies.notes]\nA = ['B']\n[copies.stok]\nA = ['B']\n";
    let cluster = Cluster::start(file, support::NOTES);
    support::eventually(
        || cluster.report("status"),
        |shown| shown.contains("table stok") && !shown.contains("table notes"),
    );
    let mut login: postgres::Config = cluster.dsn("A").parse().unwrap();
    let mut client = login.options("-c timezone=Asia/Singapore").connect(postgres::NoTls).unwrap();
    let shown: String = client.query_one("SELECT timestamptz '2027-03-01 00:00Z'::text", &[]).unwrap().get(0);
    assert_eq!(shown, "2027-03-01 08:00:00+08");
}

#[test]
fn status_puts_trouble_first_and_fails_while_a_site_is_down() {
    let cluster = Cluster::start(support::THREE_SITES, NOTES);
    let await_first_line = |words: &str| {
        support::eventually(|| cluster.report("status"), |screen| screen.lines().next().unwrap().starts_with(words))
    };
    await_first_line("All is well.");
    cluster.run("fault kill A-3");
    await_first_line("! A-3 STOPPED.");
    support::eventually(|| cluster.command("status").output().unwrap().status, |status| status.success());

    cluster.run("fault kill B");
    await_first_line("! B is DOWN");
    support::eventually(|| cluster.report("status"), |screen| screen.contains("! B cannot be reached from A."));
    cluster.check_fails("status", "down: B");
    cluster.check_fails("status --json", "down: B");
    assert!(cluster.status()["sites"]["B"]["leader"].is_null());
    let details = cluster.report("status C");
    assert!(details.contains("C: led by C-1") && !details.contains("A: led by"), "{details}");
    cluster.check_fails("status D", "there is no site or node `D`");
}
