//! A rollback to a savepoint takes back writes, but not what the client has seen. `tests/sql/sessions` has the rest.

use super::*;

const INSERT_FIRST: &str = "INSERT INTO stock VALUES ('A', 1, 0)";
const INSERT_THIRD: &str = "INSERT INTO stock VALUES ('A', 3, 0)";

#[test]
fn what_was_read_before_a_rollback_must_still_hold_at_commit() {
    let (_cluster, mut wire, mut other) = start();
    assert_eq!(wire.value(&format!("BEGIN; SAVEPOINT a; {FREE}")), "10");
    wire.check(&format!("ROLLBACK TO a; {INSERT_THIRD}"), "ROLLBACK; INSERT 0 1; open");
    other.check(TAKE, "UPDATE 1; idle");
    wire.check("COMMIT", "!40001; idle");

    // The error has told the client that the row exists.
    wire.check(&format!("BEGIN; SAVEPOINT a; {INSERT_FIRST}"), "BEGIN; SAVEPOINT; !23505; failed");
    wire.check(&format!("ROLLBACK TO a; {INSERT_THIRD}"), "ROLLBACK; INSERT 0 1; open");
    other.check("DELETE FROM stock WHERE id = 1", "DELETE 1; idle");
    wire.check("COMMIT", "!40001; idle");
    assert_eq!(wire.value("SELECT count(*) FROM stock"), "1");
}

#[test]
fn a_write_that_is_rolled_back_leaves_no_version_and_no_change() {
    let (_cluster, mut wire, mut other) = start();
    wire.check(&format!("BEGIN; SAVEPOINT a; {TAKE}"), "BEGIN; SAVEPOINT; UPDATE 1; open");
    other.check(TAKE, "UPDATE 1; idle");
    wire.check(&format!("{INSERT_THIRD}; ROLLBACK TO a"), "INSERT 0 1; ROLLBACK; open");
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(wire.value("SELECT free || ' at ' || _version FROM stock WHERE id = 1"), "9 at 2");
    assert_eq!(wire.value("SELECT count(*) FROM tidemark.changes('stock', 'A', 0, 100)"), "3");
}

#[test]
fn a_block_goes_on_after_a_refusal_or_a_timeout_and_keeps_its_request_id() {
    let cluster = Cluster::start(TWO_SITES, SCHEMA);
    let mut wire = Wire::connect(&cluster.dsn("A"));
    let begin = format!("SET tidemark.request_id = 'one'; BEGIN; {TAKE}; SAVEPOINT a");
    wire.check(&begin, "SET; BEGIN; UPDATE 1; SAVEPOINT; open");
    wire.check(&format!("{INSERT_THIRD}; INSERT INTO stock VALUES ('B', 1, 1)"), "!42501; failed");
    wire.check("ROLLBACK TO a; SET statement_timeout = 50", "ROLLBACK; SET; open");
    wire.check("SELECT count(*) FROM generate_series(1, 10000000000)", "!57014; failed");
    wire.check(&format!("ROLLBACK TO a; {TAKE}"), "ROLLBACK; UPDATE 1; open");
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(wire.value("SELECT string_agg(free::text, ' ' ORDER BY id) FROM stock"), "8 10");
    wire.check(&begin, "SET; BEGIN; !55T05; failed");
}

#[test]
fn a_rollback_closes_the_portals_that_came_after_its_savepoint() {
    let (_cluster, mut wire, _) = start();
    wire.check("BEGIN", "BEGIN; open");
    wire.parse("", "SELECT id FROM stock").bind("before", "", &[], false).execute("before", 1);
    wire.check_sync("parsed; bound; [1]; suspended; open");
    wire.check("SAVEPOINT a", "SAVEPOINT; open");
    wire.parse("", FREE).bind("after", "", &[], false).check_sync("parsed; bound; open");
    wire.check("ROLLBACK TO a", "ROLLBACK; open");
    wire.execute("after", 0).check_sync("!34000; failed");
    wire.execute("before", 0).check_sync("!25P02; failed");
    wire.check("ROLLBACK TO a", "ROLLBACK; open");
    wire.execute("before", 0).check_sync("[2]; SELECT 1; open");
}

#[test]
fn an_error_must_hold_at_commit_whatever_its_code_or_statement() {
    let (_cluster, mut wire, mut other) = start();
    let raise = |code| {
        format!(
            "DO $$ BEGIN IF EXISTS (SELECT 1 FROM stock WHERE id = 9) THEN RAISE 'full' USING ERRCODE = '{code}'; END IF; END $$"
        )
    };
    let add_check = "ALTER TABLE stock ADD CHECK (id < 9)".to_owned();
    for probe in ["53400", "54000", "57014", "XX000"].map(raise).into_iter().chain([add_check]) {
        other.check("INSERT INTO stock VALUES ('A', 9, 0)", "INSERT 0 1; idle");
        for (between, end) in [("SELECT 1", "COMMIT; idle"), ("DELETE FROM stock WHERE id = 9", "!40001; idle")] {
            assert!(wire.query(&format!("BEGIN; SAVEPOINT a; {probe}")).replies().ends_with("failed"));
            wire.check(&format!("ROLLBACK TO a; {TAKE}"), "ROLLBACK; UPDATE 1; open");
            other.query(between).replies();
            wire.check("COMMIT", end);
        }
    }
}

#[test]
fn a_block_cannot_commit_after_an_error_from_the_rows_of_another_site() {
    let cluster = Cluster::start(TWO_SITES, SCHEMA);
    cluster.await_rows("B", "INSERT INTO stock VALUES ('B', 1, 5), ('B', 2, 5) ON CONFLICT DO NOTHING", "");
    cluster.await_rows("A", "DELETE FROM stock WHERE owner = 'A' AND id = 2", "");
    let mut wire = Wire::connect(&cluster.dsn("A"));
    let probe = "ROLLBACK; BEGIN; SAVEPOINT a; CREATE UNIQUE INDEX ON stock (owner, free)";
    eventually(|| wire.query(probe).replies(), |replies| replies.ends_with("!23505; failed"));
    wire.check(&format!("ROLLBACK TO a; {TAKE}"), "ROLLBACK; UPDATE 1; open");
    wire.check("COMMIT", "!0A000; idle");
}

#[test]
fn an_error_at_bind_must_hold_at_commit() {
    let (_cluster, mut wire, mut other) = start();
    for text in ["INSERT INTO codes VALUES ($1) RETURNING code", "SELECT * FROM codes WHERE code = $1"] {
        for (value, error, between, end) in [
            ("x", "22P02", "SELECT 1", "COMMIT; idle"),
            ("x", "22P02", "INSERT INTO codes VALUES (1)", "COMMIT; idle"),
            ("x", "22P02", "ALTER TABLE codes ALTER code TYPE text", "!40001; idle"),
            ("5000000000", "22003", "ALTER TABLE codes ALTER code TYPE bigint", "!40001; idle"),
        ] {
            assert!(!wire.query("DROP TABLE IF EXISTS codes; CREATE TABLE codes (code int)").replies().contains('!'));
            wire.check("BEGIN; SAVEPOINT a", "BEGIN; SAVEPOINT; open");
            wire.statement(text, &[value]).check_sync(&format!("parsed; !{error}; failed"));
            wire.check(&format!("ROLLBACK TO a; {TAKE}"), "ROLLBACK; UPDATE 1; open");
            assert!(!other.query(between).replies().contains('!'));
            wire.check("COMMIT", end);
        }
    }
}

#[test]
fn an_error_at_parse_must_hold_at_commit() {
    let (_cluster, mut wire, mut other) = start();
    for (between, end) in [("SELECT 1", "COMMIT; idle"), ("CREATE TABLE later (id int)", "!40001; idle")] {
        wire.check("BEGIN; SAVEPOINT a", "BEGIN; SAVEPOINT; open");
        wire.statement("SELECT * FROM later WHERE id = $1", &["1"]).check_sync("!42P01; failed");
        wire.check(&format!("ROLLBACK TO a; {TAKE}"), "ROLLBACK; UPDATE 1; open");
        other.query(between).replies();
        wire.check("COMMIT", end);
    }
}
