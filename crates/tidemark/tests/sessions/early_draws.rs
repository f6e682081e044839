//! Some queries, such as those of WITH, run to their end at once. Their effects, `currval` and `lastval` are then PostgreSQL's, or are refused.

use super::*;

const TABLES: &str = "CREATE SEQUENCE s; CREATE SEQUENCE other; CREATE TABLE o (id bigint PRIMARY KEY); SELECT 1";
const DRAW: &str = "WITH w AS (SELECT nextval('s') AS v FROM generate_series(1, 5))";
const INSERT: &str = "WITH w AS (INSERT INTO o SELECT nextval('s') FROM generate_series(1, 5) RETURNING id AS v)";

#[track_caller]
fn check_refused(wire: &mut Wire, sql: &str) {
    let replies = wire.query(sql).replies();
    assert!(replies.contains("!0A000"), "{sql}: {replies}");
}

#[test]
fn the_last_value_is_refused_until_the_next_draw_if_rows_were_left_unread() {
    let (_cluster, mut wire, _) = start();
    wire.value(TABLES);
    let other = wire.value("SELECT nextval('other')");
    for query in [
        format!("{DRAW} TABLE w LIMIT 1"),
        format!("{DRAW} SELECT EXISTS (TABLE w)"),
        "WITH w AS (SELECT nextval('s') FROM generate_series(1, 5) ORDER BY random()) TABLE w LIMIT 1".to_owned(),
        format!("BEGIN; {DRAW} INSERT INTO o TABLE w LIMIT 4; COMMIT"),
        format!("BEGIN; {DRAW} TABLE w LIMIT 1; ROLLBACK"),
        format!("{DRAW} SELECT 1 / (v - v) FROM w"),
        format!("DO $$ DECLARE n bigint; BEGIN {DRAW} SELECT v INTO n FROM w; END $$"),
        "WITH w AS (SELECT n FROM generate_series(1, 5) n WHERE nextval('s') * 0 + n = 1) TABLE w LIMIT 1".to_owned(),
    ] {
        wire.query(&query).replies();
        for asked in ["SELECT currval('s')", "SELECT lastval()", "INSERT INTO o VALUES (-currval('s'))"] {
            check_refused(&mut wire, &format!("{asked} -- after {query}"));
        }
        assert_eq!(wire.value("SELECT currval('other')"), other);
        assert_eq!(wire.value("SELECT nextval('s')"), wire.value("SELECT currval('s')"));
    }
    for with in [DRAW, INSERT] {
        check_refused(&mut wire, &format!("{with} SELECT count(*) FROM w WHERE v = currval('s')"));
        check_refused(&mut wire, &format!("{with} SELECT (TABLE w LIMIT 1), currval('s')"));
    }
    // PostgreSQL finishes the write last of all.
    let first: u64 = wire.value(&format!("{INSERT} SELECT v + 0 * nextval('other') FROM w LIMIT 1")).parse().unwrap();
    check_refused(&mut wire, "SELECT lastval()");
    assert_eq!(wire.value("SELECT currval('s')"), (first + 4).to_string());
}

#[test]
fn the_last_value_is_given_if_postgresql_would_have_drawn_it_too() {
    let (_cluster, mut wire, _) = start();
    wire.value(TABLES);
    for last in [
        format!("{DRAW} SELECT max(v) FROM w"),
        format!("{DRAW} TABLE w OFFSET 4 LIMIT 1"),
        format!("{DRAW} SELECT greatest((TABLE w LIMIT 1), (SELECT max(v) FROM w))"),
        format!("{DRAW} SELECT greatest((SELECT max(v) FROM w), (TABLE w LIMIT 1))"),
        format!("{INSERT} SELECT v + 4 FROM w LIMIT 1"),
        "WITH w AS (SELECT nextval('s')) TABLE w LIMIT 1".to_owned(),
        "WITH w AS (SELECT nextval('s') FROM generate_series(1, 5) ORDER BY 1 DESC) TABLE w LIMIT 1".to_owned(),
    ] {
        let value = wire.value(&last);
        assert_eq!([wire.value("SELECT currval('s')"), wire.value("SELECT lastval()")], [&*value; 2], "{last}");
    }
}

#[test]
fn each_row_of_a_write_sees_the_draws_up_to_its_own() {
    let (_cluster, mut wire, _) = start();
    wire.value(TABLES);
    wire.value("CREATE TABLE chain (id bigint PRIMARY KEY DEFAULT nextval('s'), earlier bigint); SELECT nextval('s')");
    for write in [
        "INSERT INTO chain (earlier) VALUES (currval('s')), (currval('s')) RETURNING id - earlier = 1",
        "INSERT INTO chain (earlier) SELECT lastval() FROM chain RETURNING id - earlier = 1",
        "INSERT INTO o VALUES (nextval('s')), (nextval('s')) RETURNING id = currval('s')",
        "UPDATE o SET id = nextval('s') RETURNING id = currval('s')",
        "UPDATE o SET id = nextval('s') FROM chain RETURNING o.id = lastval()",
        "INSERT INTO o SELECT nextval('s') FROM o RETURNING id = currval('s')",
    ] {
        let replies = wire.query(write).replies();
        assert_eq!(replies.matches("[t]").count(), 2, "{write}: {replies}");
    }
    assert_eq!(wire.value("SELECT count(*) FROM o, chain"), "16");
}

#[test]
fn no_row_has_an_effect_that_postgresql_would_never_come_to() {
    let (_cluster, mut wire, _) = start();
    wire.value(TABLES);
    wire.value(
        "CREATE FUNCTION book(n int) RETURNS bigint LANGUAGE sql AS 'INSERT INTO o VALUES (n) RETURNING id';
         CREATE FUNCTION draws() RETURNS SETOF bigint LANGUAGE sql AS $$ SELECT nextval('s') FROM generate_series(1, 5) $$;
         SELECT 1",
    );
    let booked = "(SELECT book(n) AS v FROM generate_series(1, 5) n)";
    for query in [
        format!("SELECT 2 > ALL {booked}"),
        format!("SELECT 2 < ANY {booked}"),
        format!("SELECT v, row_number() OVER () FROM {booked} b LIMIT 1"),
        "SELECT draws() LIMIT 1".to_owned(),
        "WITH w AS (SELECT setval('s', n) FROM generate_series(100, 105) n) TABLE w LIMIT 1".to_owned(),
        "WITH w AS (SELECT n FROM generate_series(1, 5) n WHERE pg_try_advisory_xact_lock(n)) TABLE w LIMIT 1"
            .to_owned(),
    ] {
        check_refused(&mut wire, &query);
        assert_eq!(wire.value("SELECT count(*) FROM o"), "0");
    }
    for query in [
        format!("SELECT 9 > ALL {booked}"),
        format!("SELECT 2 < ANY (ARRAY{booked})"),
        format!("SELECT row_number() OVER () FROM {booked} b OFFSET 4 LIMIT 1"),
        format!("SELECT row_number() OVER (ORDER BY v) FROM {booked} b LIMIT 1"),
    ] {
        wire.value(&query);
        assert_eq!(wire.value("WITH gone AS (DELETE FROM o RETURNING id) SELECT count(*) FROM gone"), "5", "{query}");
    }
}
