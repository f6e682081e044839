//! A statement that names no owner covers the report copies too, or is refused. No row is silently left out.

use super::*;

const COUNT: &str = "SELECT count(*) FROM notes";
const WRITE: &str = "INSERT INTO notes VALUES ('B', 9)";

/// B has one row of its own, and a report copy of A's two.
fn start() -> (Cluster, Wire) {
    let cluster = Cluster::start(&TWO_SITES.replace("copies", "report_copies"), NOTES);
    [("A", 1), ("A", 2), ("B", 5)].into_iter().for_each(|(site, id)| cluster.save_note(site, id));
    cluster.await_rows("B", COUNT, "3");
    let wire = Wire::connect(&cluster.dsn("B"));
    (cluster, wire)
}

#[test]
fn a_transaction_that_writes_nothing_sees_them() {
    let (cluster, founder) = start();
    for mut wire in [founder, log_in_as(&cluster, "B", "guest", "tidemark_reader")] {
        for (number, begin) in ["", "BEGIN;", "BEGIN READ ONLY;"].into_iter().enumerate() {
            for id in [String::new(), number.to_string()] {
                assert_eq!(wire.value(&format!("SET tidemark.request_id = '{id}'; {begin} {COUNT}")), "3");
                assert!(wire.query("COMMIT").replies().ends_with("COMMIT; idle"), "{:?}", wire.error);
            }
        }
    }
}

#[test]
fn a_transaction_that_reads_one_and_writes_is_refused() {
    let (_cluster, mut wire) = start();
    let (read_and_write, update) =
        ("INSERT INTO notes SELECT 'B', 9 + count(*) FROM notes", "UPDATE notes SET body = 'x' WHERE id = 5");
    let commit = format!("{WRITE}; COMMIT");
    let cases = [(COUNT, WRITE), (WRITE, COUNT), (COUNT, &commit), ("", read_and_write), ("", update)];
    for (first, second) in cases {
        assert!(wire.query(&format!("BEGIN; {first}")).replies().ends_with("open"));
        wire.check(second, "!55T03; failed");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
    for one_piece in [read_and_write, update, &format!("{COUNT}; {WRITE}")] {
        wire.check(one_piece, "!55T03; idle");
    }
    wire.check(&format!("{update} AND owner = 'A'"), "!42501; idle");
    wire.check(&format!("{update} AND owner = 'B'"), "UPDATE 1; idle");
}
