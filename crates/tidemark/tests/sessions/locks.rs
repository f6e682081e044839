//! Advisory locks, between the sessions of a site.

use super::*;

#[test]
fn a_lock_excludes_others_until_its_transaction_or_session_gives_it_up() {
    let (_cluster, mut wire, mut other) = start();
    let is_free = |other: &mut Wire| other.value("SELECT pg_try_advisory_xact_lock(1)") == "t";
    for (take, give_up) in [
        ("SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_unlock(1)", "SELECT pg_advisory_unlock(1)"),
        ("BEGIN; SELECT pg_advisory_lock_shared(1); ROLLBACK", "SELECT pg_advisory_unlock_all()"),
        ("BEGIN; SELECT pg_advisory_xact_lock(1), pg_advisory_unlock(1)", "COMMIT"),
        ("BEGIN; DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$", "SELECT 1 / 0"),
        ("ROLLBACK; SELECT pg_try_advisory_lock(g) FROM generate_series(1, 3) g", "DISCARD ALL"),
    ] {
        assert!(!wire.query(take).replies().contains('!'), "{take}");
        assert!(!is_free(&mut other), "{take}");
        wire.query(give_up).replies();
        assert!(is_free(&mut other), "{give_up}");
    }
    assert_eq!(wire.value("SELECT pg_try_advisory_lock_shared(1)"), "t");
    assert_eq!(other.value("SELECT pg_try_advisory_xact_lock_shared(1) AND pg_try_advisory_xact_lock(0, 1)"), "t");
    other.check("SET statement_timeout = 50; SELECT pg_advisory_lock(1)", "SET; !57014; idle");
    drop(wire);
    eventually(|| is_free(&mut other), |&is_free| is_free);
}

#[test]
fn one_of_two_that_wait_for_each_other_is_refused() {
    let (_cluster, mut wire, mut other) = start();
    wire.value("BEGIN; SELECT pg_advisory_xact_lock(1)");
    other.value("BEGIN; SELECT pg_advisory_xact_lock(2)");
    wire.query("SELECT pg_advisory_xact_lock(2)").send();
    other.query("SELECT pg_advisory_xact_lock(1)").send();
    let replies = [wire.replies(), other.replies()].concat();
    assert_eq!((replies.matches("!40P01").count(), replies.matches("SELECT 1").count()), (1, 1), "{replies}");
}

#[test]
fn holders_see_what_earlier_holders_wrote_also_across_nodes() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int); INSERT INTO t VALUES (0)");
    std::thread::scope(|scope| {
        for node in ["A-1", "A-2", "A-3"] {
            let mut wire = Wire::connect(&cluster.dsn(node));
            scope.spawn(move || {
                for _ in 0..20 {
                    wire.value("BEGIN; SELECT pg_advisory_xact_lock(7)");
                    let count: u32 = wire.value("SELECT n FROM t").parse().unwrap();
                    wire.check(&format!("UPDATE t SET n = {count} + 1; COMMIT"), "UPDATE 1; COMMIT; idle");
                }
            });
        }
    });
    assert_eq!(Wire::connect(&cluster.dsn("A")).value("SET tidemark.max_lag = 0; SELECT n FROM t"), "60");
}

#[test]
fn a_paused_holder_loses_its_lock_and_can_write_no_more_while_an_idle_one_keeps_its_own() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int)");
    let [mut paused, mut idle, mut other] = ["A-1", "A-2", "A-3"].map(|node| Wire::connect(&cluster.dsn(node)));
    idle.value("SELECT pg_advisory_lock(2)");
    paused.value("SELECT pg_advisory_lock(1)");
    cluster.run("fault pause A-1");
    eventually(|| other.query("SELECT pg_try_advisory_lock(1)").replies(), |replies| replies.contains("[t]"));
    assert_eq!(other.value("SELECT pg_try_advisory_lock(2)"), "f");
    cluster.run("fault resume A-1");
    let is_final = |replies: &String| !["!55T", "!57", "!40003"].iter().any(|class| replies.contains(class));
    let replies = eventually(|| paused.query("INSERT INTO t VALUES (1)").replies(), is_final);
    assert!(replies.ends_with("!55P03; idle"), "{replies}");
    paused.check("DISCARD ALL", "DISCARD ALL; idle");
    assert_eq!(paused.value("INSERT INTO t VALUES (2); SELECT sum(n) FROM t"), "2");
}
