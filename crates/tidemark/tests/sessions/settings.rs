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
fn what_depends_on_the_time_zone_of_a_login_is_refused() {
    let (cluster, mut utc, _) = start();
    utc.check("CREATE TABLE events (at timestamptz)", "CREATE TABLE; idle");
    let (mut wire, _) = Wire::log_in(&cluster.dsn("A"), &[("TimeZone", "Asia/Singapore")]);
    wire.check(
        "INSERT INTO events VALUES ('2027-03-01 08:00+08'), (NULL), (now() + interval '1 hour')",
        "INSERT 0 3; idle",
    );
    assert_eq!(
        wire.value("SELECT extract(epoch FROM '2027-03-01 08:00'::timestamp AT TIME ZONE 'Asia/Singapore')::bigint"),
        "1803859200"
    );
    let local = [
        "INSERT INTO events VALUES ('2027-03-01 08:00')",
        "INSERT INTO events VALUES ('2027-03-01 08:00'::timestamp)",
        "DELETE FROM events WHERE at::date = '2020-01-01'",
        "UPDATE events SET at = date_trunc('day', at)",
        "DELETE FROM events WHERE current_date < '2020-01-01'",
    ];
    local.iter().for_each(|sql| wire.check(sql, "!0A000; idle"));
    for (value, replies) in
        [("2027-03-01 08:00", "parsed; !0A000; idle"), ("2027-03-01 08:00+08", "parsed; bound; INSERT 0 1; idle")]
    {
        wire.parse("", "INSERT INTO events VALUES ($1)").bind("", "", &[value], false).execute("", 0);
        wire.check_sync(replies);
    }
    wire.check("SET TIME ZONE 'UTC'", "SET; idle");
    wire.check(local[0], "INSERT 0 1; idle");
    wire.check("RESET TimeZone", "RESET; idle");
    wire.check(local[0], "!0A000; idle");
}

#[test]
fn lock_timeout_ends_the_wait_for_an_advisory_lock() {
    let (_cluster, mut holder, mut wire) = start();
    assert_eq!(holder.value("SELECT pg_try_advisory_lock(6)"), "t");
    wire.check("SET lock_timeout = '50ms'; SET statement_timeout = '60s'", "SET; SET; idle");
    wire.check("DO 'BEGIN PERFORM pg_advisory_lock(6); END'", "!55P03; idle");
}

#[test]
fn no_stored_text_or_hidden_cast_goes_by_utc_for_a_login_in_another_zone() {
    let (cluster, _, _) = start();
    let schema =
        "CREATE TABLE events (at timestamptz PRIMARY KEY); CREATE TABLE notes (at timestamp REFERENCES events);
        CREATE FUNCTION in_sql() RETURNS timestamp LANGUAGE sql AS 'SELECT now()';
        CREATE FUNCTION by_into(OUT local timestamp) LANGUAGE plpgsql AS 'BEGIN SELECT now() INTO local; END'";
    cluster.try_sql("A", schema).unwrap();
    let (mut wire, _) = Wire::log_in(&cluster.dsn("A"), &[("TimeZone", "Asia/Singapore")]);
    for sql in [
        "ALTER TABLE stock ADD since timestamptz DEFAULT '2027-03-01'",
        "ALTER TABLE stock ADD since timestamp DEFAULT now()",
        "CREATE TABLE later (at timestamptz DEFAULT '2027-03-01')",
        "ALTER TABLE events ADD CHECK (at > '2027-03-01') NOT VALID",
        "CREATE VIEW recent AS SELECT at FROM events WHERE at > '2027-03-01'",
        "CREATE FUNCTION f(timestamptz DEFAULT '2027-03-01') RETURNS integer LANGUAGE sql AS 'SELECT 1'",
        "INSERT INTO events SELECT now() UNION SELECT date '2027-03-01'",
        "INSERT INTO notes VALUES ('2027-03-01')",
        "DELETE FROM events WHERE at IN (SELECT date '2027-03-01')",
        "DELETE FROM events WHERE in_sql() IS NULL",
        "DELETE FROM events WHERE by_into() IS NULL",
        "DELETE FROM events WHERE to_jsonb(at) IS NULL",
    ] {
        wire.check(sql, "!0A000; idle");
    }
    wire.check(
        "CREATE TABLE later (at timestamp DEFAULT now(), until timestamptz DEFAULT 'infinity')",
        "CREATE TABLE; idle",
    );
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
    // The same words would now mean another moment.
    for change in [format!("ALTER at SET {default}"), format!("DROP CONSTRAINT recent, ADD {check} NOT VALID")] {
        wire.check(&format!("ALTER TABLE events {change}"), "!0A000; idle");
    }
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
