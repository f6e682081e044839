//! A portal has no effect that PostgreSQL's would not, though all its rows are computed at once.

use super::*;

const TAKE_FUNCTION: &str = "CREATE FUNCTION take() RETURNS integer LANGUAGE sql
    AS $$ UPDATE stock SET free = free - 1 WHERE owner = 'A' AND id = 1 RETURNING free $$";

#[test]
fn a_row_limit_bounds_what_a_query_writes() {
    let (_cluster, mut wire, _) = start();
    wire.check(TAKE_FUNCTION, "CREATE FUNCTION; idle");
    let mut fetch = |sql: &str, rows_max| {
        let replies = wire.parse("", sql).bind("", "", &[], false).execute("", rows_max).message(b'S', &[]).replies();
        (replies.replace("parsed; bound; ", ""), wire.value(FREE))
    };
    let thrice = "SELECT take() FROM generate_series(1, 3)";
    for (sql, rows_max, replies, free) in [
        (thrice, 2, "!0A000; idle", "10"),
        ("SELECT n FROM generate_series(1, 3) n WHERE take() = 9", 1, "!0A000; idle", "10"),
        (thrice, 3, "[9]; [8]; [7]; suspended; idle", "7"),
        ("SELECT take()", 1, "[6]; suspended; idle", "6"),
        ("UPDATE stock SET free = 1 RETURNING id", 1, "[1]; suspended; idle", "1"),
    ] {
        assert_eq!(fetch(sql, rows_max), (replies.into(), free.into()), "{sql}");
    }
}

#[test]
fn a_finished_portal_keeps_the_tag_of_its_command() {
    let (_cluster, mut wire, _) = start();
    wire.check("BEGIN; DECLARE c CURSOR FOR SELECT 1", "BEGIN; DECLARE CURSOR; open");
    wire.parse("", "SHOW TimeZone").bind("", "", &[], false).execute("", 0).execute("", 0);
    wire.check_sync("parsed; bound; [UTC]; SHOW; SHOW; open");
    wire.parse("", "FETCH 5 FROM c").bind("", "", &[], false).execute("", 0).execute("", 0);
    wire.check_sync("parsed; bound; [1]; FETCH 1; FETCH 0; open");
}

#[test]
fn a_cursor_takes_parameters_and_its_rows_must_hold_at_commit() {
    let (_cluster, mut wire, mut other) = start();
    wire.check(&format!("{TAKE_FUNCTION}; COMMIT; BEGIN"), "CREATE FUNCTION; ?25P01; COMMIT; BEGIN; open");
    wire.parse("", "DECLARE c CURSOR FOR SELECT free FROM stock WHERE id >= $1").bind("", "", &["2"], false);
    wire.execute("", 0).message(b'D', &[b"Pc\0"]).check_sync("parsed; bound; DECLARE CURSOR; <free>; open");
    other.check("UPDATE stock SET free = 3", "UPDATE 2; idle");
    wire.parse("", "FETCH 5 FROM c").bind("", "", &[], false).execute("", 0);
    wire.check_sync("parsed; bound; [10]; FETCH 1; open");
    wire.check(&format!("{TAKE}; COMMIT"), "!40001; idle");
    wire.check("BEGIN; DECLARE c CURSOR FOR SELECT take()", "BEGIN; !0A000; failed");
}

#[test]
fn a_query_does_not_see_what_is_written_after_its_bind() {
    let (_cluster, mut wire, _) = start();
    wire.check(&format!("{TAKE_FUNCTION}; COMMIT; BEGIN"), "CREATE FUNCTION; ?25P01; COMMIT; BEGIN; open");
    wire.parse("", FREE).bind("read", "", &[], false).parse("", "SELECT take()").bind("write", "", &[], false);
    wire.check_sync("parsed; bound; parsed; bound; open");
    wire.check(TAKE, "UPDATE 1; open");
    wire.execute("read", 0).check_sync("[10]; SELECT 1; open");
    assert_eq!(wire.value(FREE), "9");
    wire.execute("write", 0).check_sync("!0A000; failed");
}

#[test]
fn pg_cursors_is_empty_or_refused() {
    let (_cluster, mut wire, _) = start();
    let count = "SELECT count(*) FROM pg_cursors";
    wire.check("DECLARE failed CURSOR WITH HOLD FOR TABLE missing", "!42P01; idle");
    assert_eq!(wire.value(count), "0");
    wire.check("DECLARE c CURSOR WITH HOLD FOR SELECT 1", "DECLARE CURSOR; idle");
    wire.check(count, "!0A000; idle");
    wire.check("CLOSE c", "CLOSE CURSOR; idle");
    assert_eq!(wire.value(count), "0");
}
