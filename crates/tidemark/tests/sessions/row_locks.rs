//! Of two transactions that have conflicting locks at the same time, in any form, at most one commits.

use super::*;

const JOBS: &str = "
    CREATE TABLE jobs (id integer PRIMARY KEY, rank integer);
    CREATE TABLE runs (job integer);
    INSERT INTO jobs SELECT g, -g FROM generate_series(1, 5) g;
    CREATE FUNCTION take() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN
        PERFORM FROM jobs WHERE id = 1 FOR UPDATE;
        RETURN 1;
    END $$;
    CREATE VIEW all_jobs AS SELECT id FROM jobs;";
const PLAIN: &str = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE";
const CLAIM: &str = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED";
const TABLE: &str = "LOCK jobs IN EXCLUSIVE MODE; SELECT 1";
const RUN: &str = "INSERT INTO runs VALUES (1)";
const WON: &str = "COMMIT; idle";
const LOST: &str = "!40001; idle";

fn start(file: &str, nodes: [&str; 2]) -> (Cluster, [Wire; 2]) {
    let cluster = Cluster::start(file, JOBS);
    let wires = nodes.map(|node| {
        cluster.await_rows(node, "SELECT count(*) FROM all_jobs", "5");
        Wire::connect(&cluster.dsn(node))
    });
    (cluster, wires)
}

#[test]
fn of_two_holders_the_second_to_commit_loses_if_their_locks_conflict() {
    let (_cluster, [mut first, mut second]) = start("sites = { A = 3 }", ["A-1", "A-2"]);
    let share = "SELECT id FROM jobs WHERE id = 1 FOR SHARE";
    for (one, other, end) in [
        (PLAIN, PLAIN, LOST),
        (PLAIN, CLAIM, LOST),
        (CLAIM, PLAIN, LOST),
        (TABLE, PLAIN, LOST),
        (CLAIM, TABLE, LOST),
        (TABLE, CLAIM, LOST),
        (CLAIM, &format!("{TABLE}; DO $$ BEGIN NULL; END $$"), LOST),
        (share, "SELECT take()", LOST),
        (CLAIM, "SELECT id FROM all_jobs WHERE id = 1 FOR KEY SHARE", LOST),
        (CLAIM, "SELECT EXISTS (SELECT FROM all_jobs WHERE id = 1 FOR UPDATE)", LOST),
        (CLAIM, "WITH j AS (SELECT id FROM jobs WHERE id = 1 FOR UPDATE) INSERT INTO runs TABLE j RETURNING job", LOST),
        (share, share, WON),
        (share, "SELECT id FROM jobs WHERE id = 1 FOR SHARE NOWAIT", WON),
        (CLAIM, "SELECT id FROM jobs ORDER BY rank LIMIT 1 FOR UPDATE", WON),
        (CLAIM, &format!("SAVEPOINT s; {PLAIN}; ROLLBACK TO s; SELECT 1"), WON),
    ] {
        for work in ["SELECT 1", &format!("{RUN}; SELECT 1")] {
            first.value(&format!("BEGIN; {one}; {work}"));
            second.value(&format!("BEGIN; {other}; {work}"));
            first.check("COMMIT", WON);
            assert_eq!(second.query("COMMIT").replies(), end, "{one}, and {other}, with {work}");
        }
    }
}

#[test]
fn a_transaction_in_one_piece_beats_a_holder_only_if_it_writes() {
    let (_cluster, [mut holder, mut other]) = start("sites = { A = 1 }", ["A", "A"]);
    for held in [PLAIN, CLAIM] {
        for (piece, end) in [(PLAIN.to_owned(), WON), (format!("{RUN}; {PLAIN}"), LOST)] {
            holder.value(&format!("BEGIN; {RUN}; {held}"));
            other.value(&piece);
            holder.check("COMMIT", end);
        }
    }
}

#[test]
fn holders_that_follow_each_other_all_commit() {
    let (_cluster, [mut first, mut second]) = start("sites = { A = 3 }", ["A-1", "A-2"]);
    for lock in [PLAIN, CLAIM, TABLE].repeat(10) {
        for wire in [&mut first, &mut second] {
            wire.value(&format!("BEGIN; {RUN}; {lock}"));
            wire.check("COMMIT", WON);
        }
    }
}

#[test]
fn a_lock_counts_from_its_statement_and_not_from_the_start_of_its_block() {
    let (_cluster, [mut wire, mut other]) = start("sites = { A = 1 }", ["A", "A"]);
    wire.value(&format!("BEGIN; {RUN}; SELECT 1"));
    other.value(&format!("BEGIN; {RUN}; {PLAIN}"));
    other.check("COMMIT", WON);
    wire.value(PLAIN);
    wire.check("COMMIT", WON);
}

#[test]
fn a_new_leader_does_not_let_the_loser_commit() {
    let (cluster, _) = start("sites = { A = 3 }", ["A-1", "A-2"]);
    let leader = cluster.leader("A");
    let node = if leader == "A-1" { "A-2" } else { "A-1" };
    let [mut plain, mut claimant, mut winner] = [node; 3].map(|node| Wire::connect(&cluster.dsn(node)));
    for (wire, lock) in [(&mut plain, PLAIN), (&mut claimant, CLAIM), (&mut winner, PLAIN)] {
        wire.value(&format!("BEGIN; {RUN}; {lock}"));
    }
    winner.check("COMMIT", WON);
    cluster.run(&format!("fault kill {leader}"));
    eventually(|| cluster.try_sql(node, RUN), Result::is_ok).unwrap();
    plain.check("COMMIT", LOST);
    claimant.check("COMMIT", LOST);
}

#[test]
fn a_handler_releases_the_locks_of_its_block_and_no_others() {
    let (_cluster, [mut wire, mut other]) = start("sites = { A = 1 }", ["A", "A"]);
    let undone = |steps: &str| format!("DO $$ BEGIN {steps}; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NULL; END $$");
    let locks = "PERFORM pg_advisory_xact_lock(1), pg_advisory_xact_lock(2), pg_advisory_lock(3), take()";
    wire.value(&format!("BEGIN; SELECT pg_advisory_xact_lock(1); {}; {RUN}; SELECT 1", undone(locks)));
    let free = "SELECT string_agg(g::text, '') FROM generate_series(1, 3) g WHERE pg_try_advisory_xact_lock(g)";
    assert_eq!(other.value(free), "2");
    other.value(&format!("{RUN}; {PLAIN}"));
    wire.check("COMMIT", WON);
    assert_eq!(other.value(free), "12");
}

#[test]
fn lock_timeout_ends_the_wait_for_a_row() {
    let (_cluster, [mut holder, mut other]) = start("sites = { A = 1 }", ["A", "A"]);
    holder.value(&format!("BEGIN; {PLAIN}"));
    let began = std::time::Instant::now();
    assert_eq!(other.value(&format!("BEGIN; SET LOCAL lock_timeout = 50; {PLAIN}")), "1");
    assert!(began.elapsed().as_millis() < 900, "it has waited for the holder's place to run out");
    holder.check("COMMIT", WON);
    other.check("COMMIT", LOST);
}
