//! Runs `verify` and `bench` on real clusters, as a user would.

mod support;

use std::io::Read;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use support::{Cluster, eventually};

/// Three ports in a cycle, with a group, in the shape that the freight workload needs.
const SMALL_FREIGHT: &str = r#"
[sites]
A = 3
B = 1
C = 1

[links]
A = { B = 20, C = 40 }
B = { C = 20 }

[groups]
AB = ["A", "B"]

[copies]
berth_plans = { A = ["B"], B = ["C"], C = ["A"] }
sailings = { A = ["B"], B = ["C"], C = ["A"] }
bookings = { A = ["B"] }
verify_lists = { A = ["B"], B = ["C"], C = ["A"] }
"#;

/// The seed is random, so that each run of the tests tries other faults. A failure prints it, and keeps the record.
#[test]
fn every_promise_holds_under_faults() {
    let folder = Cluster::new("", "");
    let record = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("verify.jsonl");
    let said = folder.run(&format!("verify --seconds 35 --clients 2 --record {}", record.display()));
    assert!(said.ends_with("no anomaly\n"), "{said}");
    assert!(record.with_extension("svg").is_file());
}

#[test]
fn every_promise_holds_under_faults_while_the_placement_changes() {
    let folder = Cluster::new("", "");
    let record = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("verify-reshape.jsonl");
    let said = folder.run(&format!("verify --reshape --clients 1 --seconds 35 --record {}", record.display()));
    assert!(said.ends_with("no anomaly\n"), "{said}");
}

#[test]
fn every_promise_holds_under_faults_with_forwarded_writes() {
    let folder = Cluster::new("", "");
    let record = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("verify-forward.jsonl");
    let said = folder.run(&format!("verify --forward --clients 2 --seconds 35 --record {}", record.display()));
    assert!(said.ends_with("no anomaly\n"), "{said}");
}

#[test]
fn every_promise_holds_under_faults_with_two_lanes() {
    let folder = Cluster::new("", "");
    let record = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("verify-lanes.jsonl");
    let said =
        folder.run(&format!("verify --lanes on --counters 4 --clients 1 --seconds 35 --record {}", record.display()));
    assert!(said.contains("two lanes were in force") && said.ends_with("no anomaly\n"), "{said}");
}

#[test]
fn bench_books_slots_through_a_failover_and_notices_a_double_sale() {
    let cluster = Cluster::new(SMALL_FREIGHT, "");
    cluster.run(&support::up().replace("--schema schema.sql", ""));
    let bench = "bench --endpoints data/endpoints.json --records 30000";
    let mut command = cluster.command(&format!("{bench} --rate 200 --terminals 60 --warmup 1 --seconds 4 --json out"));
    let output = command.args(["--fault", "1:kill A-1"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).lines().last().unwrap().starts_with("booking p99 "));
    let report: Value = serde_json::from_slice(&std::fs::read(cluster.path("out")).unwrap()).unwrap();
    assert!(report["runs"][0]["kinds"]["book"]["scheduled"].as_u64().unwrap() > 0);

    let sell_again = "INSERT INTO bookings VALUES ('B', 1, 1000000, 1, '', 0) ON CONFLICT DO NOTHING";
    cluster.await_rows("B", sell_again, "");
    cluster.await_rows("B", "SELECT count(*) FROM bookings WHERE port = 'B' AND voyage = 1 AND slot = 1000000", "1");
    cluster
        .check_fails(&format!("{bench} --no-load --seconds 0 --settle 0"), "B: sailings, slots and bookings disagree");
}

#[test]
fn bench_keeps_the_invariants_in_every_style_and_reports_from_receipts() {
    let cluster = Cluster::new(SMALL_FREIGHT, "");
    cluster.run(&support::up().replace("--schema schema.sql", ""));
    let bench = "bench --endpoints data/endpoints.json --records 30000";
    cluster.run(&format!("{bench} --seconds 0"));
    for style in ["exact", "wide", "mixed", "careful", "orm", "locking"] {
        let load = "--mix book=9,replan=1 --rate 200 --terminals 60 --warmup 0 --seconds 1 --seed 1 --workers 2";
        cluster.run(&format!("{bench} --no-load --style {style} {load} --every-receipt --json out"));
        let report: Value = serde_json::from_slice(&std::fs::read(cluster.path("out")).unwrap()).unwrap();
        let run = &report["runs"][0];
        assert!(run["stale_plans"]["bookings_judged"].as_u64().unwrap() > 0, "{style}: {run}");
        assert!(run["local_write_share"].is_f64(), "{style}: {run}");
        for kind in ["exact", "span"] {
            assert_eq!(run["kinds"][kind].is_object(), style == "mixed", "{style}: {run}");
        }
    }

    for style in ["wide", "orm", "locking"] {
        let load = "--mix book=9,cancel=3 --rate 200 --terminals 60 --warmup 0 --seconds 1 --seed 1 --skew 3";
        cluster.run(&format!("{bench} --no-load --style {style} --counters {load}"));
    }

    // Even a booking that finds its slot taken has seven statements after its BEGIN.
    let load = "--mix book=1 --rate 50 --terminals 60 --warmup 0 --seconds 1 --seed 1";
    cluster.run(&format!("{bench} --no-load --style careful --pause 20 {load} --json out"));
    let report: Value = serde_json::from_slice(&std::fs::read(cluster.path("out")).unwrap()).unwrap();
    let run = &report["runs"][0];
    assert!(run["kinds"]["book"]["p50"].as_f64().is_none_or(|median| median >= 140.0), "{run}");
    let scheduled = |part: &Value| part["scheduled"].as_u64().unwrap();
    let parts = [&run["first_voyage"], &run["other_voyages"]].map(scheduled);
    assert!(!parts.contains(&0) && parts[0] + parts[1] == scheduled(&run["kinds"]["book"]), "{run}");
}

#[test]
fn a_history_is_recorded_beside_other_tables_and_judged_by_a_log_of_outside_faults() {
    let cluster = Cluster::start(
        SMALL_FREIGHT,
        "CREATE TABLE sailings (port text PRIMARY KEY) WITH (tidemark.owner_column = port)",
    );
    cluster.check_fails("verify --dir data --seconds 1 --record history", "this cluster has tables");
    cluster.run("verify --dir data --beside --seconds 3 --clients 1 --record history");
    let said = cluster.run("verify --judge history");
    assert!(said.ends_with("no anomaly\n"), "{said}");

    // B went on committing, so a log that says that it was down all along must not pass.
    std::fs::write(cluster.path("log"), r#"{"from": 0, "to": 9e9, "name": "an outage", "down": ["B"]}"#).unwrap();
    cluster.check_fails("verify --judge history --fault-log log", "anomalies");
}

#[test]
fn every_promise_holds_while_fences_open_and_close() {
    let cluster = Cluster::start(SMALL_FREIGHT, "");
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.run("verify --dir data --beside --open-fences --seconds 16 --record history"));
        eventually(|| cluster.status().to_string(), |status| status.contains(r#""fences_open":1"#));
    });
    // Progress is judged only within the times that a log gives.
    std::fs::write(cluster.path("calm"), r#"{"from": 0, "to": 9e9}"#).unwrap();
    let said = cluster.run("verify --judge history --fault-log calm");
    assert!(said.ends_with("no anomaly\n"), "{said}");
}

#[test]
fn a_run_under_nohup_outlives_a_hang_up() {
    let cluster = Cluster::start(SMALL_FREIGHT, "");
    let script = r#"echo; exec "$0" verify --dir data --beside --seconds 3 --clients 1 --record history"#;
    let mut command = Command::new("nohup");
    command.args(["sh", "-c", script, env!("CARGO_BIN_EXE_tidemark")]).current_dir(cluster.path(""));
    let mut verify = command.stdout(Stdio::piped()).spawn().unwrap();
    // The first line shows that nohup has done its part.
    verify.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let hang_up = || {
        kill_process(Pid::from_child(&verify), Signal::HUP).unwrap();
        verify.try_wait().unwrap()
    };
    assert!(eventually(hang_up, Option::is_some).unwrap().success());
}
