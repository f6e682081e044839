//! The cluster's advisory locks, for sessions at a site whose writes their keeper accepts.

use super::*;

/// A gives the locks. C may not write there.
const FILE: &str = r#"
    sites = { A = 3, B = 1, C = 1 }
    links = { A = { B = 10, C = 10 }, B = { C = 10 } }
    settings = { scope = "all" }
    accepts_writes = { A = ["B"], C = ["B"] }
"#;
const SCHEMA: &str = "CREATE TABLE t (n int) WITH (tidemark.home = 'A'); INSERT INTO t VALUES (0);
    CREATE TABLE notes (port text, id int, PRIMARY KEY (port, id))";

fn start() -> (Cluster, Wire, Wire) {
    let cluster = Cluster::start(FILE, SCHEMA);
    cluster.await_rows("B", "SELECT n FROM t", "0");
    let [at_a, at_b] = ["A", "B"].map(|site| Wire::connect(&cluster.dsn(site)));
    (cluster, at_a, at_b)
}

#[test]
fn holders_at_two_sites_exclude_each_other_and_see_what_the_other_wrote() {
    let (cluster, mut at_a, _) = start();
    std::thread::scope(|scope| {
        for (site, is_for_session) in [("A", false), ("B", false), ("B", true)] {
            let mut wire = Wire::connect(&cluster.dsn(site));
            scope.spawn(move || {
                for _ in 0..10 {
                    wire.value(if is_for_session {
                        "SELECT pg_advisory_lock(7)"
                    } else {
                        "BEGIN; SELECT pg_advisory_xact_lock(7)"
                    });
                    let count: u32 = wire.value("SELECT n FROM t").parse().unwrap();
                    assert!(wire.query(&format!("UPDATE t SET n = {count} + 1")).replies().starts_with("UPDATE 1"));
                    match is_for_session {
                        true => assert_eq!(wire.value("SELECT pg_advisory_unlock(7)"), "t"),
                        false => wire.check("COMMIT", "COMMIT; idle"),
                    }
                }
            });
        }
    });
    assert_eq!(at_a.value("SET tidemark.max_lag = 0; SELECT n FROM t"), "30");
}

#[test]
fn a_holder_writes_only_at_the_site_that_can_check_its_lock() {
    let (cluster, mut at_a, mut wire) = start();
    let is_free = |wire: &mut Wire| wire.value("SELECT pg_try_advisory_xact_lock(1)") == "t";
    for taken_with in
        ["SELECT pg_advisory_xact_lock(1); UPDATE t SET n = 1", "UPDATE t SET n = 2; SELECT pg_advisory_xact_lock(1)"]
    {
        for end in ["", "BEGIN; "] {
            let replies = wire.query(&format!("{end}{taken_with}")).replies();
            assert!(!replies.contains('!'), "{replies}: {:?}", wire.error);
            assert_eq!(is_free(&mut at_a), end.is_empty());
            assert!(!wire.query("COMMIT").replies().contains('!'));
            assert!(is_free(&mut at_a));
        }
    }
    wire.value("SELECT pg_advisory_lock(1)");
    assert!(!is_free(&mut at_a));
    for unprotected in [
        "INSERT INTO notes VALUES ('B', 1)",
        "INSERT INTO notes VALUES ('C', 1)",
        "CREATE TABLE more (n int)",
        "NOTIFY all_done",
        "CREATE TEMP TABLE own (n int)",
        "SET LOCAL tidemark.scope = 'own'; SELECT pg_advisory_lock(2)",
    ] {
        let replies = wire.query(unprotected).replies();
        assert!(replies.ends_with("!55T03; idle"), "{unprotected}: {replies}");
    }
    wire.check("BEGIN; INSERT INTO notes VALUES ('B', 1)", "BEGIN; INSERT 0 1; open");
    wire.check("COMMIT", "!55T03; idle");
    wire.check("DELETE FROM notes WHERE port = 'B'", "DELETE 0; idle");
    wire.check("INSERT INTO notes VALUES ('A', 1)", "INSERT 0 1; idle");
    assert_eq!(wire.value("SELECT pg_advisory_unlock(1)"), "t");
    wire.check("INSERT INTO notes VALUES ('B', 1)", "INSERT 0 1; idle");

    wire.value("SELECT pg_advisory_lock(1)");
    drop(wire);
    eventually(|| is_free(&mut at_a), |&is_free| is_free);
    let mut at_c = Wire::connect(&cluster.dsn("C"));
    at_c.check("SELECT pg_advisory_lock(1)", "!55T03; idle");
    assert!(at_c.error[&'H'].contains("`A = [\"C\"]` under [accepts_writes]"), "{:?}", at_c.error);
}

#[test]
fn a_lock_outlasts_the_keepers_leader_and_a_holder_that_was_cut_off_can_write_no_more() {
    let (cluster, _, mut wire) = start();
    wire.value("SELECT pg_advisory_lock(1)");
    cluster.run(&format!("fault kill {}", cluster.leader("A")));
    eventually(|| wire.query("UPDATE t SET n = 1").replies(), |replies| replies == "UPDATE 1; idle");
    let mut at_a = Wire::connect(&cluster.dsn(&cluster.leader("A")));
    assert_eq!(at_a.value("SELECT pg_try_advisory_lock(1)"), "f");

    cluster.run("fault partition B rest");
    eventually(|| at_a.value("SELECT pg_try_advisory_lock(1)"), |is_taken| is_taken == "t");
    wire.check("INSERT INTO notes VALUES ('B', 1)", "!55T03; idle");
    cluster.run("fault heal");
    eventually(|| wire.query("UPDATE t SET n = 2").replies(), |replies| replies == "!55P03; idle");
    assert_eq!(at_a.value("SELECT n FROM t"), "1");
}
