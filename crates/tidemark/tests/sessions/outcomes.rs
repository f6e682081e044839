//! What a client is told of a transaction is what happened to it.

use super::*;

#[test]
fn a_commit_is_reported_though_other_clients_hold_all_the_memory() {
    let (cluster, mut wire, _) = start();
    wire.check("INSERT INTO stock SELECT 'A', generate_series(3, 1500), 10", "INSERT 0 1498; idle");
    let mut holders = Vec::new();
    for bytes in [8 << 20, 1 << 20, 64 << 10, 16 << 10] {
        loop {
            let mut holder = Wire::connect(&cluster.dsn("A"));
            if !holder.query(&format!("BEGIN; SELECT 1 /*{}*/", "x".repeat(bytes))).replies().ends_with("open") {
                break;
            }
            holders.push(holder);
        }
    }
    let take_all = "UPDATE stock SET free = free - 1 RETURNING *";
    for (ending, last_replies) in [("COMMIT", "COMMIT; idle"), ("COMMIT; SHOW ALL; SHOW ALL", "SHOW; idle")] {
        let replies = wire.query(&format!("BEGIN; {take_all}; {ending}")).replies();
        assert!(replies.ends_with(last_replies), "{:?}", wire.error);
    }
    assert_eq!(wire.value(FREE), "8");
}

#[test]
fn a_copy_that_comes_to_match_an_update_is_a_conflict() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    cluster.save_note("B", 1);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    for (id, change) in [(7, "UPDATE notes SET body = 'x'"), (8, "DELETE FROM notes")] {
        let block = format!("BEGIN; {change} WHERE id = {id}; UPDATE notes SET body = 'y' WHERE owner = 'B'");
        assert!(wire.query(&block).replies().ends_with(" 0; UPDATE 1; open"));
        cluster.save_note("A", id);
        cluster.await_rows("B", &format!("SELECT owner FROM notes WHERE id = {id}"), "A");
        wire.check("COMMIT", "!40001; idle");
        assert!(wire.error[&'M'].contains(&format!("notes (A, {id})")), "{:?}", wire.error);
    }
}

#[test]
fn a_notice_goes_by_the_setting_in_force_for_its_own_statement() {
    let (_cluster, mut wire, _) = start();
    let notify = "DO $$ BEGIN RAISE NOTICE 'here'; END $$";
    let quietly = format!("SET client_min_messages = error; {notify}; RESET client_min_messages");
    wire.check(&format!("{notify}; {quietly}"), "?00000; DO; SET; DO; RESET; idle");
    wire.check(&format!("{notify}; SET client_min_messages = error"), "?00000; DO; SET; idle");
}

#[test]
fn each_statement_of_a_block_has_its_own_time() {
    let (_cluster, mut wire, _) = start();
    assert_eq!(wire.value("BEGIN; SELECT 1; SELECT statement_timestamp() = now()"), "t");
    assert_eq!(wire.value(&format!("{TAKE}; SELECT statement_timestamp() > now()")), "t");
    wire.value("SELECT statement_timestamp()");
    wire.check("COMMIT", "COMMIT; idle");
}

#[test]
fn a_commit_that_runs_out_of_time_has_no_effect_and_says_that_it_runs_its_whole_block() {
    let (_cluster, mut wire, _) = start();
    wire.value(&format!("BEGIN; {TAKE}; SELECT count(*) FROM generate_series(1, 20000000)"));
    wire.check("SET LOCAL statement_timeout = 5; COMMIT", "SET; !57014; idle");
    assert!(wire.error[&'H'].contains("all the statements of its block"), "{:?}", wire.error);
    assert_eq!(wire.value(FREE), "10");
}
