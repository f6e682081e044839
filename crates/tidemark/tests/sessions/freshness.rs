//! A setting that is in force for a statement holds for it, wherever in its transaction that statement is.

use super::*;

#[test]
fn a_demand_inside_a_block_moves_its_snapshot_or_fails_it() {
    let (_cluster, mut wire, mut other) = start();
    wire.value("BEGIN; SELECT 1");
    let after = format!("SET LOCAL tidemark.after = '{}'", other.value(&format!("{TAKE}; {POSITION}")));
    assert_eq!(wire.value(&format!("{after}; {FREE}")), "9");
    let after = format!("SET LOCAL tidemark.after = '{}'", other.value(&format!("{TAKE}; {POSITION}")));
    wire.check(&format!("{after}; {FREE}"), "SET; !40001; failed");
}

#[test]
fn a_demand_holds_though_it_is_reset_before_a_later_statement() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    stall_copy_of_a(&cluster);
    let position = cluster.try_sql("A", &format!("INSERT INTO notes VALUES ('A', 2); {POSITION}")).unwrap();
    let mut wire = Wire::connect(&cluster.dsn("B"));
    for (name, value) in [("tidemark.after", position.as_str()), ("tidemark.max_lag", "500ms")] {
        let read = format!("SET {name} = '{value}'; SELECT count(*) FROM notes; RESET {name}; SELECT 1");
        wire.check(&read, "SET; !55T02; idle");
    }
}

#[test]
fn a_timeout_holds_though_it_is_reset_before_a_later_statement() {
    let (_cluster, mut wire, _) = start();
    let endless = "DO $$ BEGIN LOOP END LOOP; END $$";
    wire.check(
        &format!("SET statement_timeout = 100; {endless}; SET statement_timeout = '1d'; SELECT 1"),
        "SET; !57014; idle",
    );
}

#[test]
fn a_transaction_reads_at_one_named_position_or_at_none() {
    let (_cluster, mut wire, _) = start();
    let at = format!("SET LOCAL tidemark.at = '{}'", wire.value(&format!("{FREE}; {POSITION}")));
    wire.check(&format!("SELECT 1 AS a; {at}; {FREE}"), "<a>; [1]; SELECT 1; SET; !25001; idle");
    wire.check(
        &format!("{at}; SELECT 1 AS a; RESET tidemark.at; {FREE}"),
        "SET; <a>; [1]; SELECT 1; RESET; !25001; idle",
    );
}

#[test]
fn a_limit_on_lag_that_is_set_inside_a_block_counts_from_then() {
    let (_cluster, mut wire, mut other) = start();
    wire.value("SET tidemark.max_lag = 0; BEGIN; SELECT 1");
    wire.value("RESET tidemark.max_lag; SELECT 1");
    other.check(TAKE, "UPDATE 1; idle");
    assert_eq!(wire.value(&format!("SET tidemark.max_lag = 0; {FREE}")), "9");
    other.check(TAKE, "UPDATE 1; idle");
    assert_eq!(wire.value(FREE), "9", "its snapshot moves only for a new demand");
}

#[test]
fn a_block_that_has_seen_the_state_of_its_copies_can_write() {
    let (_cluster, mut wire, _) = start();
    wire.value("BEGIN; SELECT * FROM tidemark.copies");
    wire.check(TAKE, "UPDATE 1; open");
    wire.check("COMMIT", "COMMIT; idle");
}
