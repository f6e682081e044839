//! A setting is honoured or refused, and never accepted in vain.

use super::*;

#[test]
fn what_a_setting_would_change_is_changed_or_refused() {
    let (cluster, mut wire, _) = start();
    for refused in
        ["plpgsql.extra_errors = too_many_rows", "plpgsql.variable_conflict = use_column", "extra_float_digits = 0"]
    {
        wire.check(&format!("SET {refused}"), "!0A000; idle");
    }
    wire.check("SET extra_float_digits = 3; SET client_min_messages = info", "SET; SET; idle");
    wire.check("DO $$BEGIN RAISE WARNING 'stale'; END$$", "?01000; DO; idle");

    assert_eq!(wire.value("SET IntervalStyle = iso_8601; SELECT interval '1 day'"), "P1D");
    for shown in ["(interval '1 day')::text", "to_json(interval '1 day')", "concat(interval '1 day')"] {
        let replies = wire.query(&format!("SELECT {shown}")).replies();
        assert!(replies.ends_with("!0A000; idle"), "{replies}");
    }

    for (mut wire, value) in [(wire, "on"), (log_in_as(&cluster, "A", "till", "tidemark_writer"), "off")] {
        assert_eq!(wire.value("SHOW is_superuser"), value);
        assert_eq!(wire.value("SELECT current_setting('is_superuser') FROM stock LIMIT 1"), value);
    }
}

#[test]
fn a_cursor_draws_no_values_for_rows_that_may_never_be_fetched() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE SEQUENCE s", "CREATE SEQUENCE; idle");
    let replies = wire.query("BEGIN; DECLARE k CURSOR FOR SELECT nextval('s') FROM stock; FETCH 1 FROM k").replies();
    assert!(replies.contains("!0A000"), "{replies}");
}

#[test]
fn the_time_zone_of_a_login_reads_its_parameters_and_no_other_sessions() {
    let (cluster, mut utc, _) = start();
    utc.check("CREATE TABLE events (at timestamptz)", "CREATE TABLE; idle");
    let (mut wire, _) = Wire::log_in(&cluster.dsn("A"), &[("TimeZone", "Asia/Singapore")]);
    wire.query("SET TIME ZONE 'UTC'; RESET TimeZone").replies();
    for (wire, due) in [(&mut wire, "2027-03-01 08:00:00+08"), (&mut utc, "2027-03-01 08:00:00+00")] {
        wire.parse("", "INSERT INTO events VALUES ($1), ('2027-03-01 08:00')");
        wire.bind("", "", &["2027-03-01 08:00"], false).execute("", 0);
        wire.check_sync("parsed; bound; INSERT 0 2; idle");
        assert_eq!(wire.value("SELECT at FROM events GROUP BY at HAVING count(*) = 2 ORDER BY at DESC LIMIT 1"), due);
    }
    assert_eq!(utc.value("SELECT max(at) - min(at) FROM events"), "08:00:00");
}

#[test]
fn lock_timeout_ends_the_wait_for_an_advisory_lock() {
    let (_cluster, mut holder, mut wire) = start();
    assert_eq!(holder.value("SELECT pg_try_advisory_lock(6)"), "t");
    wire.check("SET lock_timeout = '50ms'; SET statement_timeout = '60s'", "SET; SET; idle");
    wire.check("DO 'BEGIN PERFORM pg_advisory_lock(6); END'", "!55P03; idle");
}

#[test]
fn hidden_casts_and_deferred_checks_go_by_the_sessions_zone() {
    let (cluster, _, _) = start();
    let schema = "CREATE TABLE events (at timestamptz PRIMARY KEY);
        CREATE TABLE notes (at timestamp REFERENCES events INITIALLY DEFERRED);
        CREATE FUNCTION by_into(OUT local timestamp) LANGUAGE plpgsql AS 'BEGIN SELECT at INTO local FROM events; END'";
    cluster.try_sql("A", schema).unwrap();
    let (mut wire, _) = Wire::log_in(&cluster.dsn("A"), &[("TimeZone", "Asia/Singapore")]);
    wire.check(
        "INSERT INTO events SELECT timestamptz '2027-02-28 16:00Z' UNION SELECT date '2027-03-01'",
        "INSERT 0 1; idle",
    );
    wire.check("INSERT INTO notes VALUES ('2027-03-01')", "INSERT 0 1; idle");
    assert!(wire.query("INSERT INTO notes VALUES ('2027-02-28 16:00')").replies().ends_with("!23503; idle"));
    assert_eq!(wire.value("SELECT by_into()"), "2027-03-01 00:00:00");
    wire.check("SET client_min_messages = nonsense", "!22023; idle");
    wire.check("SET extra_float_digits = 0.2", "!0A000; idle");
}

#[test]
fn an_error_in_a_row_that_may_never_be_fetched_is_a_refusal() {
    let (_cluster, mut wire, _) = start();
    let declare = |order| format!("BEGIN; DECLARE k CURSOR FOR SELECT 1 / n FROM (VALUES {order}) v (n)");
    wire.check(&declare("(1), (0)"), "BEGIN; !0A000; failed");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    wire.check(&declare("(0), (1)"), "BEGIN; !22012; failed");
}

#[test]
fn a_setting_without_effect_takes_only_values_of_its_type() {
    let (_cluster, mut wire, _) = start();
    let good = [("work_mem", "64 MB"), ("jit", "off"), ("lock_timeout", "2ms"), ("random_page_cost", "1.1")];
    for (name, value) in good.into_iter().chain([("extra_float_digits", "3"), ("xmloption", "content")]) {
        wire.check(&format!("SET {name} = 'banana'"), "!22023; idle");
        wire.check(&format!("SET {name} = '{value}'"), "SET; idle");
    }
}

#[test]
fn a_constraint_is_not_renamed_away_from_its_mode() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE p (id integer PRIMARY KEY)", "CREATE TABLE; idle");
    wire.check("CREATE TABLE c (id integer CONSTRAINT k REFERENCES p DEFERRABLE)", "CREATE TABLE; idle");
    let rename = "ALTER TABLE c RENAME CONSTRAINT k TO l";
    wire.check(&format!("SET CONSTRAINTS k DEFERRED; {rename}"), "SET CONSTRAINTS; !0A000; idle");
    wire.check(&format!("SET CONSTRAINTS ALL DEFERRED; {rename}"), "SET CONSTRAINTS; ALTER TABLE; idle");
}

#[test]
fn a_local_time_that_a_table_already_has_stops_no_login_in_another_zone() {
    let (cluster, mut utc, _) = start();
    let (default, check) = ("DEFAULT timestamptz '2020-01-01'", "CONSTRAINT recent CHECK (at > '2019-01-01')");
    utc.check(&format!("CREATE TABLE events (id integer, at timestamptz {default}, {check})"), "CREATE TABLE; idle");
    let (mut wire, _) = Wire::log_in(&cluster.dsn("A"), &[("TimeZone", "Asia/Singapore")]);
    wire.check("INSERT INTO events VALUES (1)", "INSERT 0 1; idle");
    for change in ["ADD note text", "ALTER id TYPE numeric", "ALTER at SET NOT NULL", "ADD CHECK (id > 0)"] {
        wire.check(&format!("ALTER TABLE events {change}"), "ALTER TABLE; idle");
    }
    assert_eq!(utc.value("SELECT at FROM events"), "2020-01-01 00:00:00+00");
    // The same words now mean another moment.
    wire.check(&format!("ALTER TABLE events ALTER at SET {default}"), "ALTER TABLE; idle");
    assert_eq!(utc.value("INSERT INTO events VALUES (2) RETURNING at"), "2019-12-31 16:00:00+00");
}

#[test]
fn a_repeat_in_another_time_zone_gets_the_first_outcome() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE events (at timestamptz)", "CREATE TABLE; idle");
    let insert = "SET tidemark.request_id = 'r'; INSERT INTO events VALUES ('2027-03-01')";
    for zone in ["UTC", "Etc/GMT", "Asia/Tokyo"] {
        wire.query(&format!("SET TIME ZONE '{zone}'")).replies();
        let replies = wire.query(insert).replies();
        assert!(replies.ends_with("INSERT 0 1; idle"), "{replies}");
    }
    assert_eq!(wire.value("SELECT string_agg(at::text, ', ') FROM events"), "2027-03-01 09:00:00+09");
}

#[test]
fn what_must_be_a_transaction_of_its_own_fails_in_a_block() {
    let (_cluster, mut wire, _) = start();
    let index = "create unique /* ? */ index concurrently i ON stock (owner, free, id)";
    for (sql, tag) in [("VACUUM stock", "VACUUM"), (index, "CREATE INDEX"), ("DROP INDEX CONCURRENTLY i", "DROP INDEX")]
    {
        wire.check(&format!("BEGIN; {sql}"), "BEGIN; !25001; failed");
        wire.check("ROLLBACK", "ROLLBACK; idle");
        wire.check(&format!("{sql}; SELECT 1"), "!25001; idle");
        wire.check(sql, &format!("{tag}; idle"));
    }
    wire.check("BEGIN; ANALYZE stock; COMMIT", "BEGIN; ANALYZE; COMMIT; idle");
}
