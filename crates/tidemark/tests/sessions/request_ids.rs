//! A request id belongs to its statements and parameters, and only a commit uses it up.

use super::*;

const NAME: &str = "SET tidemark.request_id = 'r'";

#[test]
fn other_statements_or_parameters_under_a_used_id_are_refused() {
    let (_cluster, mut wire, _) = start();
    let mut take = |id| {
        wire.check(NAME, "SET; idle");
        let sql = "UPDATE stock SET free = free - 1 WHERE owner = 'A' AND id = $1 RETURNING free";
        wire.statement(sql, &[id]).message(b'S', &[]).replies()
    };
    let taken = "parsed; bound; [9]; UPDATE 1; idle";
    assert_eq!([take("1"), take("2"), take("1")], [taken, "parsed; bound; !55T06; idle", taken]);
    wire.check(&format!("{NAME}; {TAKE}"), "SET; !55T06; idle");
    wire.check(&format!("{NAME}; {FREE}"), "SET; !55T06; idle");
    wire.check(&format!("{NAME}; BEGIN; {TAKE}"), "SET; BEGIN; !55T06; failed");
    assert_eq!(wire.value("ROLLBACK; SELECT sum(free) FROM stock"), "19");
}

#[test]
fn a_block_is_a_repeat_for_as_long_as_its_statements_are_the_same() {
    let (_cluster, mut wire, mut other) = start();
    let block = |second: &str| format!("{NAME}; BEGIN; {TAKE}; {second}; COMMIT");
    other.check(&format!("{NAME}; BEGIN; {TAKE}"), "SET; BEGIN; UPDATE 1; open");
    assert!(wire.query(&block("SELECT 1")).replies().ends_with("COMMIT; idle"));
    wire.check(&block("SELECT 1"), "SET; BEGIN; !55T05; idle");
    wire.check(&block("SELECT 2"), "SET; BEGIN; !55T06; idle");
    wire.check(&format!("{NAME}; BEGIN; {TAKE}"), "SET; BEGIN; !55T05; failed");
    other.check("COMMIT", "!55T06; idle");
    assert_eq!(other.value(FREE), "9");
}

#[test]
fn other_copy_data_under_a_used_id_is_refused() {
    let (_cluster, mut wire, _) = start();
    let mut copy = |data: &[u8]| {
        wire.check(&format!("{NAME}; COPY stock FROM STDIN"), "SET; copy in");
        wire.message(b'd', &[data]).message(b'c', &[]).replies()
    };
    assert_eq!(
        [b"A\t3\t1\n", b"A\t4\t1\n", b"A\t3\t1\n"].map(|data| copy(data)),
        ["COPY 1; idle", "!55T06; idle", "COPY 1; idle"]
    );
}

#[test]
fn nothing_but_a_commit_uses_an_id_up() {
    let (_cluster, mut wire, mut other) = start();
    let position = wire.value(&format!("{FREE}; {POSITION}"));
    wire.check(
        &format!("BEGIN; SET LOCAL tidemark.at = '{position}'; {NAME}; {TAKE}; COMMIT"),
        "BEGIN; SET; SET; !25006; failed",
    );
    wire.check("ROLLBACK", "ROLLBACK; idle");
    for ending in ["ROLLBACK", "SELECT 1/0; COMMIT"] {
        for statement in [TAKE, FREE] {
            wire.query(&format!("{NAME}; BEGIN; {statement}; {ending}")).replies();
            wire.query("ROLLBACK").replies();
            wire.query(&format!("{NAME}; BEGIN; {statement}")).replies();
            wire.query(ending).replies();
            wire.query("ROLLBACK").replies();
        }
    }
    other.check(&format!("{NAME}; {TAKE}"), "SET; UPDATE 1; idle");
    assert_eq!(other.value(FREE), "9");
}

#[test]
fn a_repeated_read_gets_its_first_answer_and_position() {
    let (_cluster, mut wire, mut other) = start();
    let read = format!("{NAME}; {FREE}; {POSITION}");
    let first = wire.query(&read).replies();
    other.check(TAKE, "UPDATE 1; idle");
    other.check(&read, &first);
}

#[test]
fn a_read_with_an_id_goes_on_without_a_majority() {
    let cluster = Cluster::start("[sites]\nA = 3\n", SCHEMA);
    cluster.await_rows("A-1", FREE, "10");
    let mut wire = Wire::connect(&cluster.dsn("A-1"));
    cluster.run("fault partition A-1 rest");
    assert_eq!(wire.value(&format!("{NAME}; {FREE}")), "10");
    assert_eq!(wire.value(&format!("{NAME}; BEGIN READ ONLY; {FREE}")), "10");
    wire.check("COMMIT", "COMMIT; idle");
    // Nobody here knows whether an earlier attempt at this block has written.
    wire.check(&format!("{NAME}; BEGIN; {FREE}"), "SET; BEGIN; !55T01; failed");
}

#[test]
fn an_id_that_is_set_after_the_first_query_names_that_transaction() {
    let (_cluster, mut wire, _) = start();
    for replies in ["SET; UPDATE 1; open", "SET; !55T05; failed"] {
        wire.value("BEGIN; SELECT 1");
        wire.check(&format!("{NAME}; {TAKE}"), replies);
        wire.query("COMMIT").replies();
    }
    wire.check(TAKE, "UPDATE 1; idle");
    let two_ids = format!("SET tidemark.request_id = 'a'; {TAKE}; SET tidemark.request_id = 'b'; {TAKE}");
    wire.check(&two_ids, "SET; UPDATE 1; SET; !25001; idle");
    assert_eq!(wire.value(FREE), "8");
}
