//! A sequence's values between sites, nodes and runs. `tests/sql/sessions` has what they share with PostgreSQL's.

use std::collections::BTreeSet;

use super::*;

const TICKETS: &str = "CREATE TABLE tickets (id serial PRIMARY KEY, port text) WITH (tidemark.owner_column = port)";
const ISSUE: &str = "INSERT INTO tickets DEFAULT VALUES RETURNING id";

#[test]
fn blocks_that_draw_side_by_side_keep_their_values_and_do_not_conflict() {
    let (_cluster, mut wire, mut other) = start();
    wire.check(TICKETS, "CREATE TABLE; idle");
    assert_eq!(wire.value(&format!("BEGIN; {ISSUE}")), "1");
    assert_eq!(other.value(&format!("BEGIN; {ISSUE}")), "2");
    assert_eq!(wire.value(ISSUE), "3");
    assert_eq!(other.value("SELECT currval('tickets_id_seq')"), "2");
    other.check("COMMIT", "COMMIT; idle");
    wire.check("INSERT INTO tickets DEFAULT VALUES; COMMIT", "INSERT 0 1; COMMIT; idle");
    let named = format!("SET tidemark.request_id = 'one'; {ISSUE}");
    assert_eq!([wire.value(&named), other.value(&named)], ["5", "5"]);
    assert_eq!(wire.value("SELECT string_agg(id::text, ' ' ORDER BY id) FROM tickets"), "1 2 3 4 5");

    // A busy node keeps values in stock, which setval must discard.
    (0..200).for_each(|_| drop(wire.value(ISSUE)));
    assert_eq!(other.value("SELECT setval('tickets_id_seq', 70000)"), "70000");
    assert_eq!(other.value(ISSUE), "70001");
}

#[test]
fn no_value_repeats_between_sites_that_are_cut_apart_or_after_a_crash() {
    let cluster = Cluster::start("sites = { A = 3, B = 1 }\nlinks.A.B = 5", TICKETS);
    let mut seen = BTreeSet::new();
    let mut draw = |site: &str| {
        eventually(|| cluster.try_sql(site, "SELECT nextval('tickets_id_seq')"), Result::is_ok).unwrap();
        let mut wire = Wire::connect(&cluster.dsn(site));
        for round in 0..60 {
            // Values count as given even if their transaction does not commit.
            let id = wire.value(&format!("BEGIN; {ISSUE}"));
            wire.query(if round % 2 == 0 { "ROLLBACK" } else { "COMMIT" }).replies();
            assert!(seen.insert(id.parse::<i32>().unwrap()), "{id} was given twice");
        }
    };
    cluster.run("fault partition A B");
    ["A", "B"].into_iter().for_each(&mut draw);
    cluster.run("fault kill A");
    cluster.run("fault start A");
    cluster.run("resume A");
    ["A", "B"].into_iter().for_each(&mut draw);
}

#[test]
fn no_change_of_the_schema_lets_two_sites_give_one_id() {
    let cluster = Cluster::start("sites = { A = 1, B = 1 }\nlinks.A.B = 5", TICKETS);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    cluster.await_rows("B", "CREATE SEQUENCE IF NOT EXISTS other", "");
    for change in [
        "ALTER SEQUENCE tickets_id_seq RESTART",
        "ALTER TABLE tickets ALTER id SET DEFAULT nextval('other')",
        "ALTER TABLE tickets ALTER id SET DEFAULT nextval('tickets_id_seq') % 10",
        "ALTER TABLE tickets ALTER id DROP DEFAULT, ALTER id ADD GENERATED ALWAYS AS IDENTITY",
    ] {
        wire.check(change, "!0A000; idle");
    }
    cluster.await_rows("B", "ALTER SEQUENCE tickets_id_seq RESTART 1000; ALTER TABLE tickets ALTER id TYPE bigint", "");
    cluster.await_rows(
        "B",
        "ALTER TABLE tickets SET (tidemark.accepts_ids = on); ALTER SEQUENCE tickets_id_seq RESTART",
        "",
    );
}

#[test]
fn a_block_does_not_set_a_sequence_below_what_others_have_drawn_since() {
    let (_cluster, mut wire, mut other) = start();
    wire.check(TICKETS, "CREATE TABLE; idle");
    for (value, drawn, end) in [(10, 3, "COMMIT; idle"), (20, 15, "!40001; idle")] {
        wire.value(&format!("BEGIN; SELECT setval('tickets_id_seq', {value})"));
        other.value(&format!("SELECT max(nextval('tickets_id_seq')) FROM generate_series(1, {drawn})"));
        wire.check("COMMIT", end);
    }
    assert_eq!(other.value(ISSUE), "26");
    wire.check("BEGIN; ALTER SEQUENCE tickets_id_seq RESTART 30", "BEGIN; ALTER SEQUENCE; open");
    other.value("SELECT max(nextval('tickets_id_seq')) FROM generate_series(1, 10)");
    wire.check("COMMIT", "!40001; idle");
    // Its own draws are no conflict.
    wire.value(&format!("BEGIN; {ISSUE}"));
    wire.value("SELECT setval('tickets_id_seq', max(id)) FROM tickets");
    wire.check("COMMIT", "COMMIT; idle");
}

#[test]
fn a_block_sees_its_own_draws_in_last_value_and_commits() {
    let (_cluster, mut wire, _) = start();
    wire.check(TICKETS, "CREATE TABLE; idle");
    wire.value("BEGIN; SELECT last_value FROM tickets_id_seq");
    for _ in 0..3 {
        assert_eq!(wire.value(ISSUE), wire.value("SELECT last_value FROM tickets_id_seq"));
    }
    wire.check("COMMIT", "COMMIT; idle");
}

#[test]
fn a_block_that_has_seen_the_sites_blocks_can_draw_and_commit() {
    let (_cluster, mut wire, _) = start();
    wire.check(TICKETS, "CREATE TABLE; idle");
    wire.value("BEGIN; SELECT * FROM tidemark.sequence_blocks");
    wire.value(ISSUE);
    wire.check("COMMIT", "COMMIT; idle");
}

#[test]
fn no_rollback_takes_a_sequence_back() {
    let (cluster, mut wire, mut other) = start();
    let schema =
        "CREATE SEQUENCE s; CREATE FUNCTION skip(n bigint) RETURNS bigint LANGUAGE sql AS $$SELECT setval('s', n)$$";
    cluster.try_sql("A", schema).unwrap();
    for (steps, next) in [
        (&["BEGIN; SELECT setval('s', 100); ROLLBACK"][..], "101"),
        (&["BEGIN; SELECT setval('s', 200)", "SELECT nextval('s')", "SELECT 1 / 0", "ROLLBACK"], "202"),
        (&["SELECT setval('s', 300) / 0"], "301"),
        (&["BEGIN; SAVEPOINT a; SELECT skip(400); ROLLBACK TO a; COMMIT"], "401"),
        (&["BEGIN; SELECT setval('s', 5)", "ROLLBACK"], "6"),
        (&["BEGIN; ALTER SEQUENCE s RESTART; SELECT setval('s', 500)", "ROLLBACK"], "7"),
    ] {
        steps.iter().for_each(|sql| drop(wire.query(sql).replies()));
        assert_eq!(other.value("SELECT nextval('s')"), next, "{steps:?}");
    }
    let in_one_piece =
        "BEGIN; SELECT setval('s', 600); SAVEPOINT a; SELECT nextval('s'); ROLLBACK TO a; SELECT nextval('s'); COMMIT";
    wire.query(in_one_piece).replies();
    assert_eq!(wire.value("SELECT currval('s')"), "602");
    // It does not move back behind what others have drawn meanwhile.
    wire.value("BEGIN; SELECT setval('s', 605)");
    other.value("SELECT max(nextval('s')) FROM generate_series(1, 8)");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    assert_eq!(other.value("SELECT nextval('s')"), "611");
    wire.value("BEGIN; SELECT setval('s', 700)");
    drop(wire);
    eventually(|| other.value("SELECT last_value FROM s"), |value| value == "700");
}

#[test]
fn a_sequence_that_is_rolled_back_moves_none_that_takes_its_place() {
    let (_cluster, mut wire, mut other) = start();
    assert_eq!(wire.value("BEGIN; CREATE SEQUENCE undone; SELECT setval('undone', 500)"), "500");
    other.check("CREATE SEQUENCE others", "CREATE SEQUENCE; idle");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    assert_eq!(other.value("SELECT nextval('others')"), "1");

    wire.check("BEGIN", "BEGIN; open");
    for (start, first) in
        [("CREATE SEQUENCE new", 1), ("ALTER SEQUENCE new RESTART", 1), ("ALTER SEQUENCE new RESTART WITH 1000", 1000)]
    {
        assert_eq!(wire.value(&format!("SAVEPOINT a; {start}; SELECT setval('new', 5000)")), "5000");
        wire.query(&format!("ROLLBACK TO a; {start}; SAVEPOINT b")).replies();
        wire.check("ROLLBACK TO b", "ROLLBACK; open");
        assert_eq!(wire.value("SELECT nextval('new')"), first.to_string(), "{start}");
        // What was drawn from one that stands is kept.
        wire.check("ROLLBACK TO b", "ROLLBACK; open");
        assert_eq!(wire.value("SELECT nextval('new')"), (first + 1).to_string(), "{start}");
    }
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(other.value("SELECT nextval('new')"), "1002");
}

#[test]
fn a_sequence_has_no_currval_from_one_that_was_rolled_back() {
    let (_cluster, mut wire, mut other) = start();
    assert_eq!(wire.value("BEGIN; CREATE SEQUENCE undone START 500; SELECT nextval('undone')"), "500");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    other.check("CREATE SEQUENCE others", "CREATE SEQUENCE; idle");
    let replies = wire.query("SELECT currval('others')").replies();
    assert!(replies.ends_with("!55000; idle"), "{replies}");
    assert_eq!(wire.value("SELECT nextval('others')"), "1");
    other.check("ALTER SEQUENCE others RESTART", "ALTER SEQUENCE; idle");
    assert_eq!(wire.value("SELECT currval('others')"), "1");
}

#[test]
fn a_setval_backwards_outlasts_a_rollback_unless_others_may_have_drawn() {
    let (cluster, mut wire, mut other) = start();
    wire.check("CREATE SEQUENCE s", "CREATE SEQUENCE; idle");
    wire.value("SELECT setval('s', 100)");
    wire.value("BEGIN; SELECT setval('s', 10)");
    assert_eq!(other.value("SELECT nextval('s')"), "101");
    wire.check("ROLLBACK", "?01000; ROLLBACK; idle");
    assert_eq!(other.value("SELECT nextval('s')"), "102");

    wire.value("BEGIN; SAVEPOINT a; SELECT setval('s', 10)");
    wire.check("ROLLBACK TO a", "ROLLBACK; open");
    assert_eq!(other.value("SELECT nextval('s')"), "103");
    wire.check("COMMIT", "!40001; idle");
    assert_eq!(other.value("SELECT nextval('s')"), "104");

    // A value from a stock is drawn without moving the counter.
    let last = || Wire::connect(&cluster.dsn("A")).value("SELECT last_value FROM s");
    let draw_many = "SELECT nextval('s');".repeat(100);
    let draw = |wire: &mut Wire| (wire.query(&draw_many).replies(), wire.value("SELECT nextval('s')")).1;
    eventually(|| draw(&mut other), |drawn| *drawn != last());
    wire.value("BEGIN; SELECT setval('s', 10)");
    other.value("SELECT nextval('s')");
    wire.check("ROLLBACK", "?01000; ROLLBACK; idle");
}

#[test]
fn a_setval_in_a_function_holds_from_the_rollback_to_that_is_sent_with_it() {
    let (_cluster, mut wire, _) = start();
    let function = "CREATE FUNCTION put(v bigint) RETURNS bigint LANGUAGE sql AS $$ SELECT setval('s', v) $$";
    wire.check(&format!("CREATE SEQUENCE s; {function}"), "CREATE SEQUENCE; CREATE FUNCTION; idle");
    for value in [99, 100, 200] {
        for end in ["COMMIT", "ROLLBACK"] {
            wire.value("SELECT setval('s', 100)");
            let undone = format!("SAVEPOINT a; SELECT put({value}); ROLLBACK TO a");
            wire.query(&format!("BEGIN; {undone}; SELECT nextval('s'); {end}")).replies();
            let drawn = wire.value("SELECT currval('s') || ' ' || nextval('s')");
            assert_eq!(drawn, format!("{} {}", value + 1, value + 2), "{end}");
        }
    }
}

#[test]
fn a_blocks_second_setval_gives_no_value_again_that_others_have_drawn_since() {
    let (_cluster, mut wire, mut other) = start();
    wire.check("CREATE SEQUENCE s", "CREATE SEQUENCE; idle");
    let (far, near) = ("SELECT setval('s', 200)", "SELECT setval('s', 100)");
    for steps in
        [&[far, near][..], &[far, "SAVEPOINT a", near, "ROLLBACK TO a"], &["SAVEPOINT a", far, "ROLLBACK TO a", near]]
    {
        for is_overtaken in [false, true] {
            wire.value(near);
            ["BEGIN"].iter().chain(steps).for_each(|sql| drop(wire.query(sql).replies()));
            if is_overtaken {
                assert_eq!(other.value("SELECT nextval('s')"), "101");
            }
            wire.check("COMMIT", if is_overtaken { "!40001; idle" } else { "COMMIT; idle" });
            assert_eq!(other.value("SELECT nextval('s')"), if is_overtaken { "102" } else { "101" }, "{steps:?}");
        }
    }
}

#[test]
fn a_setval_in_a_block_notices_draws_that_a_stock_could_serve() {
    let (cluster, mut wire, mut other) = start();
    wire.check("CREATE SEQUENCE s", "CREATE SEQUENCE; idle");
    let last = || Wire::connect(&cluster.dsn("A")).value("SELECT last_value FROM s");
    let draw_many = "SELECT nextval('s');".repeat(100);
    let draw = |wire: &mut Wire| (wire.query(&draw_many).replies(), wire.value("SELECT nextval('s')")).1;
    let number = |text: String| text.parse::<i64>().expect("it is a number");
    for (end, is_overtaken) in [("COMMIT", true), ("COMMIT", false), ("ROLLBACK", false)] {
        eventually(|| draw(&mut other), |drawn| *drawn != last());
        let own = number(wire.value("BEGIN; SELECT nextval('s')"));
        wire.value(&format!("SELECT setval('s', {own})"));
        if is_overtaken {
            let drawn = number(other.value("SELECT nextval('s')"));
            wire.check(end, "!40001; idle");
            assert!(number(other.value("SELECT nextval('s')")) > drawn);
        } else {
            wire.check(end, &format!("{end}; idle"));
            assert_eq!(number(other.value("SELECT nextval('s')")), own + 1);
        }
    }
}

#[test]
fn a_table_stops_accepting_ids_only_once_its_sequence_is_past_those_of_every_site() {
    let cluster = Cluster::start("sites = { A = 1, B = 1 }\nlinks.A.B = 5", TICKETS);
    let accept =
        |value| format!("SET statement_timeout = '100s'; ALTER TABLE tickets SET (tidemark.accepts_ids = {value})");
    cluster.await_rows("A", &accept("on"), "");
    // The second is among the values that B draws.
    for id in [5, (1 << 30) + 5] {
        cluster.await_rows("B", &format!("INSERT INTO tickets VALUES ({id}, 'B') ON CONFLICT DO NOTHING"), "");
        let is_final = |told: &Result<_, String>| !told.as_ref().is_err_and(|error| error.starts_with("55T0"));
        let refusal = eventually(|| cluster.try_sql("A", &accept("off")), is_final).unwrap_err();
        assert!(refusal.starts_with("0A000") && refusal.contains("yet to give"), "{refusal}");
        cluster.await_rows("A", &format!("SELECT setval('tickets_id_seq', {id})"), &id.to_string());
    }
    cluster.await_rows("A", &accept("off"), "");
    for site in ["A", "B"] {
        cluster.await_rows(site, &format!("{ISSUE} > (1 << 30) + 5"), "t");
    }
}

#[test]
fn no_stock_repeats_an_id_that_was_given_while_the_table_accepted_ids() {
    let (_cluster, mut wire, _) = start();
    wire.check(TICKETS, "CREATE TABLE; idle");
    wire.check("ALTER TABLE tickets SET (tidemark.accepts_ids = on)", "ALTER TABLE; idle");
    (0..200).for_each(|_| drop(wire.value("SELECT nextval('tickets_id_seq')")));
    let given = wire.value("INSERT INTO tickets SELECT last_value FROM tickets_id_seq RETURNING id");
    wire.check("ALTER TABLE tickets SET (tidemark.accepts_ids = off)", "ALTER TABLE; idle");
    assert_eq!(wire.value(&format!("{ISSUE} > {given}")), "t");
}
