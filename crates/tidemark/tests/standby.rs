//! A standby has all of a port's rows and request ids, and takes its business over when it is destroyed.

mod support;

use std::collections::BTreeSet;
use std::sync::Mutex;

use support::wire::Wire;
use support::{Cluster, eventually};

/// A books against the room at B. No line copies `slots`.
const PORTS: &str =
    "sites = { A = 1, B = 1, S = 1 }\nlinks = { A = { B = 20, S = 120 }, B = { S = 20 } }\ncopies.room.B = ['A']\n";
const STANDBY: &str = "standby.A = 'S'\n";
const SCHEMA: &str = "CREATE TABLE room (port text PRIMARY KEY, free integer) WITH (tidemark.owner_column = port);
    CREATE TABLE slots (port text, id integer, PRIMARY KEY (port, id));";
const AWAIT: &str = "SET tidemark.await_standby = on";

fn booking(id: u32) -> String {
    format!("SET tidemark.request_id = 'r{id}'; INSERT INTO slots VALUES ('A', {id})")
}

fn slots(cluster: &Cluster, site: &str) -> BTreeSet<u32> {
    let rows = eventually(|| cluster.try_sql(site, "SELECT id FROM slots WHERE port = 'A'"), Result::is_ok).unwrap();
    rows.lines().map(|id| id.parse().unwrap()).collect()
}

#[test]
fn a_destroyed_port_loses_nothing_that_waited_for_its_standby() {
    let cluster = Cluster::start_as_written(&format!("{PORTS}{STANDBY}"), SCHEMA);
    let acknowledged = Mutex::new(BTreeSet::new());
    std::thread::scope(|scope| {
        for first in (0..8).map(|terminal| terminal * 100_000) {
            let (cluster, acknowledged) = (&cluster, &acknowledged);
            scope.spawn(move || {
                let is_booked = |id: &u32| cluster.try_sql("A", &format!("{AWAIT}; {}", booking(*id))).is_ok();
                (first..).take_while(is_booked).for_each(|id| _ = acknowledged.lock().unwrap().insert(id));
            });
        }
        eventually(|| acknowledged.lock().unwrap().len(), |&count| count >= 40);
        cluster.run("fault partition A rest");
    });
    // What does not wait is still acknowledged, and is lost.
    cluster.try_sql("A", &booking(999_999)).unwrap();
    cluster.run("fault kill A");
    cluster.run("retire A --heir S --yes --lost --accept --timeout 120");

    let (kept, acknowledged) = (slots(&cluster, "S"), acknowledged.into_inner().unwrap());
    assert!(kept.is_superset(&acknowledged) && !kept.contains(&999_999), "{kept:?} {acknowledged:?}");
    // A second run would break the primary key.
    kept.iter().for_each(|&id| _ = cluster.try_sql("S", &format!("{AWAIT}; {}", booking(id))).unwrap());
    cluster.try_sql("S", &booking(999_999)).unwrap();
    assert_eq!(slots(&cluster, "S").len(), kept.len() + 1);
    cluster.run("check");
}

#[test]
fn a_write_that_its_standby_has_not_confirmed_is_in_doubt_until_a_repeat_is_confirmed() {
    let cluster = Cluster::start_as_written(&format!("{PORTS}{STANDBY}"), SCHEMA);
    cluster.run("fault partition S rest");
    let awaited = format!("{AWAIT}; {}", booking(1));
    for _ in 0..2 {
        let error = cluster.try_sql("A", &awaited).unwrap_err();
        assert!(error.starts_with("40003") && error.contains("site S is not known"), "{error}");
    }
    let (local, insert) = ("SET LOCAL tidemark.await_standby = on", "INSERT INTO slots VALUES ('A', 2)");
    // In the second order a repeat would hear that it had committed before it had asked to wait.
    for (statements, code) in [([insert, local], "25001"), ([local, insert], "40003")] {
        let mut terminal = Wire::connect(&cluster.dsn("A"));
        ["BEGIN"].iter().chain(&statements).for_each(|sql| _ = terminal.query(sql).replies());
        assert!(terminal.query("COMMIT").replies().contains(code));
    }
    cluster.try_sql("A", &booking(3)).unwrap();
    cluster.run("fault heal");
    eventually(|| cluster.try_sql("A", &awaited), Result::is_ok).unwrap();
    assert!(slots(&cluster, "S").contains(&1));
}

#[test]
fn a_standby_is_added_to_a_running_cluster_and_is_missed_until_then() {
    let cluster = Cluster::start_as_written(PORTS, SCHEMA);
    cluster.try_sql("A", &booking(1)).unwrap();
    cluster.try_sql("B", "INSERT INTO room VALUES ('B', 9)").unwrap();
    let mut terminal = Wire::connect(&cluster.dsn("A"));
    terminal.query(AWAIT).replies();
    assert!(terminal.query(&booking(2)).replies().contains("55000"));
    for report in [cluster.run("plan cluster.toml"), cluster.run("status")] {
        assert!(report.contains("A, B, S have no standby") && report.contains("those in room"), "{report}");
    }

    cluster.write("new.toml", &format!("{PORTS}{STANDBY}\n# The scope is the default.\n"));
    cluster.run("apply new.toml");
    assert!(cluster.run("status").contains("\nB, S have no standby"));
    assert!(terminal.query(&booking(2)).replies().contains("INSERT 0 1"));
    assert_eq!(slots(&cluster, "S"), [1, 2].into());
    cluster.await_rows("S", "SELECT free FROM room WHERE port = 'B'", "9");

    // The ids from before it stood by have come too.
    cluster.run("fault kill A");
    cluster.run("retire A --heir S --yes --lost --accept --timeout 120");
    cluster.await_rows("S", &booking(1), "");
    assert_eq!(slots(&cluster, "S"), [1, 2].into());
}

#[test]
fn another_heir_is_filled_from_the_standby_and_its_own_standby_follows() {
    let cluster = Cluster::start_as_written(&format!("{PORTS}standby = {{ A = 'S', B = 'S' }}"), SCHEMA);
    cluster.try_sql("A", &format!("{AWAIT}; {}", booking(1))).unwrap();
    cluster.run("fault kill A");
    cluster.run("retire A --heir B --yes --lost --accept --timeout 120");
    eventually(|| cluster.try_sql("B", &format!("{AWAIT}; {}", booking(2))), Result::is_ok).unwrap();
    assert_eq!([slots(&cluster, "B"), slots(&cluster, "S")], [[1, 2].into(), [1, 2].into()]);
    cluster.run("check");
}

#[test]
fn a_takeover_ends_although_its_command_is_cut_short() {
    let ports = PORTS.replace("B = { S = 20 }", "B = { S = 200 }");
    let cluster = Cluster::start_as_written(&format!("{ports}standby = {{ A = 'S', S = 'B' }}"), SCHEMA);
    cluster.try_sql("B", "INSERT INTO room VALUES ('B', 9)").unwrap();
    cluster.try_sql("A", &format!("{AWAIT}; {}", booking(1))).unwrap();
    cluster.run("fault kill A");
    let begin = || {
        cluster.check_fails("retire A --heir S --yes --lost --timeout 1", "is unfinished");
        cluster.node_status("B-1")["placement"]["last_decided"].as_u64()
    };
    eventually(begin, |&number| number > Some(0));
    let reads_copy = "INSERT INTO slots SELECT 'A', free FROM room WHERE port = 'B' ON CONFLICT DO NOTHING";
    cluster.await_rows("S", reads_copy, "");
    eventually(|| slots(&cluster, "B"), |held| *held == [1, 9].into());
    assert!(cluster.run("retire A --heir S --yes --timeout 120").contains("A has already been retired"));
    cluster.run("check");
}
