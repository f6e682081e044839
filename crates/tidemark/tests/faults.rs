//! Each fault is in force when `fault` returns, and the cluster gets over it.

#[path = "faults/schema.rs"]
mod schema;
mod support;

use std::path::Path;

use serde_json::{Value, json};
use support::wire::Wire;
use support::{Cluster, NOTES, THREE_SITES, eventually};

const EAGER_WRITE: &str = "INSERT INTO notes VALUES ('C', 99, 'refused')";

/// The stream from a site's leader to its one holder, or null.
fn stream_from(cluster: &Cluster, site: &str, holder: &str) -> Value {
    let status = cluster.status();
    let site = &status["sites"][site];
    let leader = site["nodes"].as_array().unwrap().iter().find(|node| node["name"] == site["leader"]);
    let mut streams = leader.and_then(|leader| leader["streams"].as_array()).into_iter().flatten();
    streams.find(|stream| stream["holder"] == holder).cloned().unwrap_or_default()
}

fn await_round_trip(cluster: &Cluster, site: &str, holder: &str, will_do: impl Fn(f64) -> bool) -> f64 {
    let look = || stream_from(cluster, site, holder)["round_trip_ms"].as_f64();
    eventually(look, |ms| ms.is_some_and(&will_do)).unwrap()
}

#[track_caller]
fn check_eager_write_is_refused(cluster: &Cluster) {
    let answer = cluster.try_sql("C", EAGER_WRITE);
    assert!(answer.as_ref().is_err_and(|error| error.starts_with("55T0")), "{answer:?}");
}

#[test]
fn a_killed_and_wiped_node_comes_back_with_all_the_data() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.save_note("A", 1);
    let node = cluster.node("A-2");
    cluster.check_fails("fault wipe A-2", "is running");
    // The other two must be voters before one may go.
    for name in ["A-1", "A-3"] {
        eventually(|| cluster.node_status(name), |status| status["voter"] == true);
    }

    cluster.run("fault kill A-2");
    assert!(cluster.try_sql("A-2", "SELECT 1").is_err());
    assert!(cluster.node("A-2")["pid"].is_null());
    assert_eq!(cluster.node_status("A-2")["process"], "stopped");
    cluster.save_note("A", 2);

    cluster.run("fault wipe A-2");
    assert_eq!(Path::new(node["data_dir"].as_str().unwrap()).read_dir().unwrap().count(), 0);
    cluster.run("fault start A-2");
    cluster.await_notes("A-2", "A", &[1, 2]);
    let status = eventually(|| cluster.node_status("A-2"), |status| status["voter"] == true);
    assert_eq!(status["pid"], cluster.node("A-2")["pid"]);
}

#[test]
fn a_whole_site_comes_back_one_node_at_a_time() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.save_note("A", 1);
    cluster.run("fault kill A");
    check_eager_write_is_refused(&cluster);
    for node in ["A-1", "A-2", "A-3"] {
        cluster.run(&format!("fault start {node}"));
    }
    cluster.save_note("C", 1);
    cluster.await_notes("A", "C", &[1]);
    cluster.await_notes("B", "A", &[1]);
}

#[test]
fn a_cut_reaches_paused_nodes_and_outlives_restarts() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.run("fault pause A,C");
    assert_eq!(cluster.node_status("C-1")["process"], "paused");
    cluster.run("fault partition C rest");
    cluster.run("fault resume A,C");
    eventually(|| stream_from(&cluster, "C", "A"), |stream| stream["reachable"] == false);
    check_eager_write_is_refused(&cluster);

    for fault in ["kill A,C", "start A,C"] {
        cluster.run(&format!("fault {fault}"));
    }
    cluster.run("resume A C");
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    eventually(|| cluster.node_status("C-1"), |status| status["serving"] == true);
    check_eager_write_is_refused(&cluster);

    cluster.run("fault heal");
    cluster.save_note("C", 1);
    cluster.await_notes("A", "C", &[1]);
}

#[test]
fn a_one_way_cut_drops_only_what_goes_to_later_sides() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.run("fault partition A-1,C rest --one-way");
    assert_eq!(cluster.status()["faults"]["cuts"], json!([{ "from": ["A-1", "C"], "to": ["A-2", "A-3", "B"] }]));

    cluster.run("fault partition C A --one-way --no-detours");
    check_eager_write_is_refused(&cluster);
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
}

#[test]
fn round_trips_are_no_shorter_than_the_file_and_the_faults_say() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    for (site, holder, ms) in [("A", "B", 20.0), ("B", "C", 40.0), ("C", "A", 60.0)] {
        let measured = await_round_trip(&cluster, site, holder, |_| true);
        assert!(measured >= ms, "{site} to {holder} took {measured} ms");
    }
    cluster.run("fault slow A 200");
    await_round_trip(&cluster, "A", "B", |ms| ms >= 220.0);
    cluster.run("fault slow A 0");
    await_round_trip(&cluster, "A", "B", |ms| ms < 200.0);
    cluster.run("fault jitter 200");
    await_round_trip(&cluster, "A", "B", |ms| ms >= 200.0);
}

#[test]
fn commands_at_the_same_time_lose_no_change_and_start_no_node_twice() {
    let cluster = &Cluster::start(THREE_SITES, NOTES);
    cluster.run("fault kill A-1");
    std::thread::scope(|scope| {
        for fault in ["start A-1", "slow A 1", "start A", "slow B 2", "start A-1", "slow C 3", "jitter 4"] {
            scope.spawn(move || cluster.run(&format!("fault {fault}")));
        }
    });
    let faults = &cluster.status()["faults"];
    assert_eq!((&faults["slow_ms"], &faults["jitter_ms"]), (&json!({ "A": 1, "B": 2, "C": 3 }), &json!(4.0)));
    assert_eq!(cluster.processes().iter().filter(|line| line.contains("--name A-1")).count(), 1);
}

#[test]
fn a_commit_that_needs_a_lost_peer_is_told_so_though_its_answers_have_changed() {
    let cluster = Cluster::start(
        THREE_SITES,
        &format!("{NOTES} CREATE TABLE own (owner text PRIMARY KEY, n integer) WITH (tidemark.owner_column = owner)"),
    );
    cluster.await_rows("C", "INSERT INTO own VALUES ('C', 0) ON CONFLICT DO NOTHING", "");
    let mut wire = Wire::connect(&cluster.dsn("C"));
    let begin = "ROLLBACK; BEGIN; SELECT n FROM own; INSERT INTO notes VALUES ('C', 1, '')";
    eventually(|| wire.query(begin).replies(), |replies| replies.ends_with("open"));
    cluster.run("fault partition A rest");
    let is_refused =
        |answer: &Result<_, String>| answer.as_ref().is_err_and(|error| error.starts_with("55T01: site A"));
    let _ = eventually(|| cluster.try_sql("C", "INSERT INTO notes VALUES ('C', 2, '')"), is_refused);
    cluster.await_rows("C", "UPDATE own SET n = n + 1", "");
    wire.check("COMMIT", "!55T01; idle");
}
