//! `SKIP LOCKED` and `NOWAIT`, between the sessions of a site.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;

const JOBS: &str = "
    CREATE TABLE jobs (id integer PRIMARY KEY, rank integer, kind integer DEFAULT 0);
    CREATE TABLE done (id serial PRIMARY KEY, job integer);
    CREATE TABLE kinds (kind integer PRIMARY KEY);
    INSERT INTO kinds VALUES (0);
    INSERT INTO jobs SELECT g, -g FROM generate_series(1, 5) g;
    CREATE VIEW open_jobs AS SELECT id, rank FROM jobs WHERE kind = 0;
    CREATE FUNCTION next_job() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE job integer; BEGIN
        SELECT id INTO job FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED;
        RETURN job;
    END $$;";
const NEXT: &str = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";
const UNCLAIMED: &str =
    "SELECT string_agg(id::text, '') FROM (SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED) s";

fn start_with<const COUNT: usize>(file: &str, nodes: [&str; COUNT]) -> (Cluster, [Wire; COUNT]) {
    let cluster = Cluster::start(file, JOBS);
    let wires = nodes.map(|node| {
        cluster.await_rows(node, "SELECT count(*) FROM open_jobs", "5");
        Wire::connect(&cluster.dsn(node))
    });
    (cluster, wires)
}

#[test]
fn each_form_of_query_skips_the_claimed_rows_and_claims_only_those_that_it_gives() {
    let (_cluster, [mut holder, mut wire, mut other]) = start_with("sites = { A = 3 }", ["A-1", "A-2", "A-3"]);
    holder.value("BEGIN; SELECT id FROM jobs WHERE id IN (1, 5) FOR UPDATE SKIP LOCKED");
    let picked = "(SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)";
    for (query, given, left) in [
        (NEXT, "2", "34"),
        ("SELECT id FROM jobs ORDER BY rank LIMIT 1 FOR UPDATE SKIP LOCKED", "4", "23"),
        ("SELECT id FROM jobs ORDER BY id OFFSET 1 LIMIT 1 FOR UPDATE SKIP LOCKED", "3", "4"),
        ("SELECT id FROM jobs WHERE id IN (1, 3, 4) ORDER BY id LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED", "3", "24"),
        ("SELECT id FROM open_jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", "2", "34"),
        ("SELECT -rank FROM (SELECT rank FROM jobs ORDER BY id) s LIMIT 1 FOR UPDATE SKIP LOCKED", "2", "34"),
        ("SELECT id FROM jobs JOIN kinds USING (kind) ORDER BY id LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED", "2", "34"),
        ("SELECT EXISTS (SELECT FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED)", "f", "234"),
        ("SELECT EXISTS (SELECT FROM jobs WHERE id = 3 FOR UPDATE SKIP LOCKED)", "t", "24"),
        ("SELECT next_job()", "2", "34"),
        (&format!("UPDATE jobs SET rank = 0 WHERE id = {picked} RETURNING id"), "2", "34"),
        (&format!("DELETE FROM jobs WHERE id IN {picked} RETURNING id"), "2", "34"),
        (&format!("WITH c AS {picked} UPDATE jobs SET rank = 0 FROM c WHERE jobs.id = c.id RETURNING c.id"), "2", "34"),
        (&format!("INSERT INTO done (job) SELECT id FROM {picked} s RETURNING job"), "2", "34"),
    ] {
        assert_eq!(wire.value(&format!("BEGIN; {query}")), given, "{query}");
        assert_eq!(other.value(UNCLAIMED), left, "{query}");
        wire.check("ROLLBACK", "ROLLBACK; idle");
        assert_eq!(other.value(UNCLAIMED), "234", "{query}");
    }
    assert_eq!(other.value("SELECT count(*) FROM done"), "0");
}

#[test]
fn a_claim_ends_with_its_transaction_its_savepoint_or_its_connection() {
    let (_cluster, [mut wire, mut other]) = start_with("sites = { A = 1 }", ["A", "A"]);
    for ending in [
        "COMMIT",
        "ROLLBACK",
        "SELECT 1 / 0",
        "ROLLBACK TO s",
        "ROLLBACK TO s; COMMIT",
        "SELECT tidemark.request_id('r'); COMMIT",
    ] {
        assert_eq!(wire.value(&format!("BEGIN; SAVEPOINT s; {NEXT}")), "1");
        assert_eq!((wire.value(NEXT), other.value(UNCLAIMED)), ("1".into(), "2345".into()));
        wire.query(ending).replies();
        assert_eq!(other.value(UNCLAIMED), "12345", "{ending}");
        wire.query("ROLLBACK").replies();
    }
    // The rollback is followed by a commit that keeps the sequence's value.
    wire.value(&format!("BEGIN; SELECT setval('done_id_seq', 50); {NEXT}"));
    wire.check("ROLLBACK", "ROLLBACK; idle");
    assert_eq!(other.value(UNCLAIMED), "12345");
    wire.value(&format!("BEGIN; {NEXT}; SAVEPOINT s; SELECT id FROM jobs WHERE id < 3 FOR UPDATE NOWAIT"));
    wire.check("ROLLBACK TO s", "ROLLBACK; open");
    assert_eq!(other.value(UNCLAIMED), "2345");
    drop(wire);
    eventually(|| other.value(UNCLAIMED), |rows| rows == "12345");
}

#[test]
fn nowait_fails_by_postgresqls_strengths_and_its_error_need_not_hold() {
    let (_cluster, [mut wire, mut other]) = start_with("sites = { A = 1 }", ["A", "A"]);
    let strengths = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"];
    let lock = |strength: &str| format!("SELECT id FROM jobs WHERE id = 1 FOR {strength} NOWAIT");
    for (held, refused) in strengths.iter().zip(["...x", "..xx", ".xxx", "xxxx"]) {
        wire.value(&format!("BEGIN; {}", lock(held)));
        let found = strengths.map(|it| if other.query(&lock(it)).replies().contains("!55P03") { 'x' } else { '.' });
        assert_eq!(String::from_iter(found), refused, "{held}");
        wire.check("COMMIT", "COMMIT; idle");
    }
    wire.value(&format!("BEGIN; {NEXT}"));
    other.check(&format!("BEGIN; SAVEPOINT s; {}", lock("UPDATE")), "BEGIN; SAVEPOINT; !55P03; failed");
    wire.check("COMMIT", "COMMIT; idle");
    other.check("ROLLBACK TO s; DELETE FROM jobs WHERE id = 2", "ROLLBACK; DELETE 1; open");
    other.check("COMMIT", "COMMIT; idle");
    other.check(&format!("BEGIN READ ONLY; {NEXT}"), "BEGIN; !25006; failed");
    let cursor = "ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT id FROM jobs FOR UPDATE SKIP LOCKED";
    other.check(cursor, "ROLLBACK; BEGIN; !0A000; failed");
}

#[test]
fn a_rollback_to_goes_back_to_the_weaker_claim() {
    let (_cluster, [mut wire, mut other]) = start_with("sites = { A = 1 }", ["A", "A"]);
    let lock = |strength: &str| format!("SELECT id FROM jobs WHERE id = 1 FOR {strength} NOWAIT");
    let (share, update) = (lock("SHARE"), lock("UPDATE"));
    for (first, then) in [(&*share, "SELECT 1"), ("SELECT 1", &*share)] {
        wire.value(&format!("BEGIN; {first}; SAVEPOINT s; {update}"));
        other.check(&share, "!55P03; idle");
        wire.value(&format!("ROLLBACK TO s; {then}"));
        assert_eq!(other.value(&share), "1");
        other.check(&update, "!55P03; idle");
        wire.check("COMMIT", "COMMIT; idle");
        assert_eq!(other.value(&update), "1");
    }
}

#[test]
fn a_table_lock_that_keeps_writers_out_has_its_reads_checked() {
    let (_cluster, [mut wire, mut other]) = start_with("sites = { A = 1 }", ["A", "A"]);
    for (start, end) in [
        ("BEGIN; LOCK done", "!40001; idle"),
        ("BEGIN READ ONLY; LOCK done IN SHARE MODE", "!40001; idle"),
        ("BEGIN; LOCK done IN ROW EXCLUSIVE MODE", "COMMIT; idle"),
    ] {
        wire.value(&format!("{start}; SELECT count(*) FROM done"));
        wire.check("COMMIT", "COMMIT; idle");
        wire.value(&format!("{start}; SELECT count(*) FROM done"));
        other.check("INSERT INTO done (job) VALUES (1)", "INSERT 0 1; idle");
        wire.check("COMMIT", end);
    }
}

#[test]
fn only_the_choice_of_rows_is_outside_the_serial_order() {
    let (_cluster, [mut wire, mut other]) = start_with("sites = { A = 1 }", ["A", "A"]);
    assert_eq!(wire.value(&format!("BEGIN; {NEXT}")), "1");
    other.check("INSERT INTO jobs VALUES (0, 0)", "INSERT 0 1; idle");
    wire.check("DELETE FROM jobs WHERE id = 1", "DELETE 1; open");
    wire.check("COMMIT", "COMMIT; idle");

    assert_eq!(wire.value(&format!("BEGIN; {NEXT}")), "0");
    other.check("DELETE FROM jobs WHERE id = 0", "DELETE 1; idle");
    wire.check("INSERT INTO done (job) VALUES (0); COMMIT", "!40001; idle");
    assert_eq!(other.value("SELECT count(*) FROM done"), "0");
}

#[test]
fn a_paused_claimant_loses_its_row_and_cannot_commit_while_an_idle_one_keeps_its_own() {
    let (cluster, [mut paused, mut idle, mut other]) = start_with("sites = { A = 3 }", ["A-1", "A-2", "A-3"]);
    assert_eq!(idle.value(&format!("BEGIN; {NEXT}")), "1");
    assert_eq!(paused.value(&format!("BEGIN; {NEXT}")), "2");
    cluster.run("fault pause A-1");
    let replies = eventually(|| other.query(UNCLAIMED).replies(), |it| it.contains("2345]"));
    assert!(replies.contains("[2345]"), "{replies}");
    assert_eq!(other.value(&format!("BEGIN; {NEXT}")), "2");
    cluster.run("fault resume A-1");
    eventually(|| cluster.try_sql("A-1", "DELETE FROM done"), Result::is_ok).unwrap();
    paused.check("INSERT INTO done (job) VALUES (2); COMMIT", "INSERT 0 1; !40001; idle");
    for wire in [&mut idle, &mut other] {
        wire.check("COMMIT", "COMMIT; idle");
    }
}

#[test]
fn workers_on_every_node_do_each_job_once_through_a_killed_leader() {
    const COUNT: usize = 600;
    let (cluster, [mut wire]) = start_with("sites = { A = 3 }", ["A"]);
    wire.query(&format!("INSERT INTO jobs SELECT generate_series(6, {COUNT})")).replies();
    let leader = cluster.leader("A");
    let commits = AtomicUsize::new(0);
    let work = |mut wire: Wire| {
        let mut committed = Vec::new();
        loop {
            let mut replies = wire.query(&format!("BEGIN; {NEXT}")).replies();
            if let Some((job, _)) = replies.split_once('[').and_then(|(_, rest)| rest.split_once(']')) {
                let job: usize = job.parse().unwrap();
                let finish = format!("DELETE FROM jobs WHERE id = {job}; INSERT INTO done (job) VALUES ({job})");
                replies = wire.query(&finish).replies() + &wire.query("COMMIT").replies();
                committed.extend(replies.ends_with("COMMIT; idle").then_some(job));
                commits.fetch_add(1, Ordering::Relaxed);
            }
            assert!(!replies.contains("!40001"), "{replies}\n{:?}", wire.error);
            let left = wire.query("ROLLBACK; SELECT count(*) FROM jobs").replies();
            if left.contains("[0]") || left.contains("gone") {
                return committed;
            }
        }
    };
    let committed = std::thread::scope(|scope| {
        let wires = ["A-1", "A-2", "A-3"].repeat(3).into_iter().map(|node| Wire::connect(&cluster.dsn(node)));
        let workers = Vec::from_iter(wires.map(|wire| scope.spawn(|| work(wire))));
        eventually(|| commits.load(Ordering::Relaxed), |&count| count > COUNT / 10);
        cluster.run(&format!("fault kill {leader}"));
        Vec::from_iter(workers.into_iter().flat_map(|worker| worker.join().unwrap()))
    });
    assert_eq!(BTreeSet::from_iter(&committed).len(), committed.len());
    let survivor = if leader == "A-1" { "A-2" } else { "A-1" };
    cluster.await_rows(
        survivor,
        "SELECT count(*) || ' ' || count(DISTINCT job) FROM done",
        &format!("{COUNT} {COUNT}"),
    );
}

#[test]
fn a_forwarded_block_claims_at_the_owner() {
    let file = r#"
        sites = { A = 1, B = 1 }
        links.A.B = 5
        settings = { order = ["A", "B"], scope = "all" }
        accepts_writes.A = ["B"]
    "#;
    let (_cluster, [mut here, mut away, mut other]) = start_with(file, ["A", "B", "B"]);
    assert_eq!(away.value(&format!("BEGIN; {NEXT}")), "1");
    assert_eq!(here.value(&format!("BEGIN; {NEXT}")), "2");
    assert_eq!(other.value(&format!("BEGIN; {NEXT}")), "3");
    other.check("ROLLBACK", "ROLLBACK; idle");
    assert_eq!(other.value(UNCLAIMED), "345");
    here.check("ROLLBACK", "ROLLBACK; idle");
    away.check("DELETE FROM jobs WHERE id = 1", "DELETE 1; open");
    away.check("COMMIT", "COMMIT; idle");
    assert_eq!(here.value(UNCLAIMED), "2345");
}
