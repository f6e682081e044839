//! Transactions that run at the owner of the rows which they write. The simulator has what they cost, and what faults do to them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use super::support::wire::Wire;
use super::support::{Cluster, eventually, http};
use super::{POSITION, connect_as};

/// B has a real copy of A's sailings, and nobody has one of bookings. Only B may write elsewhere, and not at C.
const FILE: &str = r#"
    sites = { A = 3, B = 1, C = 1 }
    links = { A = { B = 10, C = 10 }, B = { C = 10 } }
    groups.AC = ["A", "C"]
    copies.sailings.A = ["B", "C"]
    copies.pools = {}
    settings = { order = ["A", "B", "C"], scope = "all" }
    accepts_writes = { A = ["B"], AC = ["B"], B = ["A"] }
"#;
const SCHEMA: &str = "
    CREATE TABLE customers (id serial PRIMARY KEY, name text UNIQUE, added_at text DEFAULT tidemark.local_site());
    CREATE TABLE sailings (port text, voyage integer, free integer, PRIMARY KEY (port, voyage));
    CREATE TABLE bookings (port text DEFAULT tidemark.local_site(), id bigserial, voyage integer, PRIMARY KEY (port, id));
    CREATE TABLE pools (owner text, id integer, PRIMARY KEY (owner, id));
    CREATE FUNCTION book(here text, v integer) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        IF NOT (SELECT free > 0 FROM sailings WHERE port = here AND voyage = v) THEN RETURN 'sold out'; END IF;
        UPDATE sailings SET free = free - 1 WHERE port = here AND voyage = v;
        INSERT INTO bookings (port, voyage) VALUES (here, v);
        RETURN 'booked';
    END $$;
    INSERT INTO sailings VALUES ('A', 1, 100), ('A', 2, 1);";
const FREE: &str = "SELECT free FROM sailings WHERE port = 'A' AND voyage = 1";
const BOOKINGS: &str = "SELECT count(*) FROM bookings WHERE port = 'A'";

fn start() -> (Cluster, Wire, Wire) {
    let cluster = Cluster::start(FILE, SCHEMA);
    cluster.await_rows("B", FREE, "100");
    let (at_a, at_b) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("B")));
    (cluster, at_a, at_b)
}

/// For a look at the owner, on any of its nodes.
fn latest(wire: &mut Wire, sql: &str) -> String {
    wire.value(&format!("SET LOCAL tidemark.max_lag = 0; {sql}"))
}

#[test]
fn a_statement_a_function_and_a_copy_run_at_the_owner_and_the_next_read_sees_them() {
    let (cluster, mut at_a, mut wire) = start();
    let mut pooled = Wire::connect(&cluster.dsn("B"));
    for round in 1..=10 {
        let id = wire.value(&format!("INSERT INTO customers (name) VALUES ('c{round}') RETURNING id"));
        assert_eq!(wire.value("SHOW tidemark.waited_for"), "A");
        assert_eq!(wire.value("SELECT currval('customers_id_seq')"), id);
        let reader = if round % 2 == 0 { &mut wire } else { &mut pooled };
        assert_eq!(reader.value(&format!("SELECT added_at FROM customers WHERE id = {id}")), "B");
        assert_eq!(wire.value("SELECT book('A', 1)"), "booked");
        assert_eq!(wire.value(FREE), (100 - round).to_string());
    }
    wire.check(BOOKINGS, "!55T03; idle");
    assert_eq!(latest(&mut at_a, BOOKINGS), "10");
    wire.check("INSERT INTO customers (name) VALUES ('c1')", "!23505; idle");
    wire.check("INSERT INTO pools VALUES ('AC', 1)", "INSERT 0 1; idle");
    cluster.await_rows("C", "SELECT id FROM pools WHERE owner = 'AC'", "1");

    let forwarded = wire.value(&format!("UPDATE customers SET name = 'first' WHERE name = 'c1'; COMMIT; {POSITION}"));
    assert!(wire.value(&format!("INSERT INTO bookings (voyage) VALUES (1); COMMIT; {POSITION}")) > forwarded);
    assert_eq!(wire.value("SHOW tidemark.waited_for"), "");

    // Both are many times what one letter carries.
    let rows = String::from_iter((0..20_000).map(|row| format!("{row:060}\n")));
    wire.query("COPY customers (name) FROM STDIN").replies();
    assert_eq!(wire.message(b'd', &[rows.as_bytes()]).message(b'c', &[]).replies(), "COPY 20000; idle");
    let sizes = "WITH gone AS (DELETE FROM customers WHERE name LIKE '0%' RETURNING name) SELECT string_agg(name, '') FROM gone";
    assert_eq!(wire.value(sizes).len(), 20_000 * 60);

    let plan = wire.query("EXPLAIN UPDATE sailings SET free = 5 WHERE port = 'A' AND voyage = 1").replies();
    assert!(plan.contains("Writes A: forwarded to A"), "{plan}");
    let plan = wire.query("EXPLAIN ANALYZE UPDATE sailings SET free = 5 WHERE port = 'A' AND voyage = 1").replies();
    assert!(plan.contains("Ran At: A"), "{plan}");
    assert!(cluster.node_status("B-1")["forwarding"]["sent"]["A"].as_u64() > Some(20));
}

#[test]
fn a_block_reads_first_and_has_savepoints_sequences_and_rows_that_its_site_lacks() {
    let (_cluster, mut at_a, mut wire) = start();
    assert_eq!(wire.value("BEGIN; SELECT count(*) FROM customers"), "0");
    let id = wire.value("INSERT INTO customers (name) VALUES ('kept') RETURNING id");
    wire.check("SAVEPOINT s; INSERT INTO customers (name) VALUES ('undone')", "SAVEPOINT; INSERT 0 1; open");
    wire.check("INSERT INTO customers (name) VALUES ('kept')", "!23505; failed");
    wire.check("ROLLBACK TO s", "ROLLBACK; open");
    wire.check("UPDATE customers SET name = 'none' WHERE id = 0", "UPDATE 0; open");
    assert_eq!(wire.value("SELECT string_agg(name, ',') FROM customers"), "kept");
    assert_eq!(wire.value("SELECT book('A', 1)"), "booked");
    let booking = wire.value("INSERT INTO bookings (port, voyage) VALUES ('A', 7) RETURNING id");
    assert_eq!((wire.value(BOOKINGS), wire.value(FREE)), ("2".into(), "99".into()));
    assert_eq!(latest(&mut at_a, BOOKINGS), "0");
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(latest(&mut at_a, "SELECT id FROM bookings WHERE port = 'A' AND voyage = 7"), booking);
    assert_eq!(wire.value("SELECT id FROM customers"), id);

    // As an ORM does: it fetches a row that is not held here, and saves it.
    assert_eq!(wire.value(&format!("BEGIN; SELECT voyage FROM bookings WHERE port = 'A' AND id = {booking}")), "7");
    wire.check(&format!("DELETE FROM bookings WHERE port = 'A' AND id = {booking}"), "DELETE 1; open");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    assert_eq!(latest(&mut at_a, BOOKINGS), "2");
    wire.check(&format!("BEGIN READ ONLY; {BOOKINGS}"), "BEGIN; !55T03; failed");
}

#[test]
fn what_a_block_was_shown_must_hold_at_the_owner_and_be_something_that_it_can_check() {
    let (_cluster, mut at_a, mut wire) = start();
    assert_eq!(wire.value(&format!("BEGIN; {FREE}")), "100");
    wire.check("UPDATE sailings SET free = 99 WHERE port = 'A' AND voyage = 1", "UPDATE 1; open");
    assert_eq!(at_a.value("SELECT book('A', 1)"), "booked");
    wire.check("COMMIT", "!40001; idle");
    assert!(wire.error[&'M'].contains("sailings (A, 1)"), "{:?}", wire.error);
    assert_eq!(wire.value(FREE), "99");

    // Its snapshot lacks the row, and the write must not go by that.
    assert_eq!(wire.value("BEGIN; SELECT 1"), "1");
    at_a.check("INSERT INTO customers (name) VALUES ('new')", "INSERT 0 1; idle");
    wire.check("UPDATE customers SET name = 'newer' WHERE name = 'new'", "UPDATE 1; open");
    wire.check("COMMIT", "COMMIT; idle");

    for read in [
        "SELECT count(*) FROM bookings WHERE port = 'B'",
        "SET LOCAL tidemark.scope = 'own'; SELECT count(*) FROM bookings",
    ] {
        assert_eq!(wire.value(&format!("BEGIN; {read}")), "0");
        wire.check("INSERT INTO customers (name) VALUES ('unchecked')", "!55T03; failed");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
    wire.value("SET tidemark.scope = 'own'; SELECT pg_try_advisory_lock(1)");
    wire.check("INSERT INTO customers (name) VALUES ('locked')", "!55T03; idle");
    assert_eq!(latest(&mut at_a, "SELECT string_agg(name, ',') FROM customers"), "newer");
}

#[test]
fn nothing_is_forwarded_without_the_owners_word_nor_for_two_sites_nor_to_change_the_schema() {
    let (cluster, mut at_a, mut wire) = start();
    let mut at_c = Wire::connect(&cluster.dsn("C"));
    for write in ["INSERT INTO customers (name) VALUES ('c')", "SELECT book('A', 1)"] {
        at_c.check(write, "!42501; idle");
        assert!(at_c.error[&'H'].contains("`A = [\"C\"]` under [accepts_writes]"), "{:?}", at_c.error);
    }
    // A may take these for its group, and C's own are none of those.
    wire.check("INSERT INTO pools VALUES ('C', 1)", "!42501; idle");

    let (theirs, ours) = ("INSERT INTO customers (name) VALUES ('x')", "INSERT INTO bookings (voyage) VALUES (1)");
    for (first, second) in [(theirs, ours), (ours, theirs), (theirs, "SELECT setval('customers_id_seq', 2000000000)")] {
        let replies = wire.query(&format!("{first}; {second}")).replies();
        assert!(
            replies.ends_with("!42501; idle") || replies.ends_with("!0A000; idle") && second.contains("setval"),
            "{replies}"
        );
        assert!(second.contains("setval") || wire.error[&'H'].contains("examples/transhipment"), "{:?}", wire.error);
    }
    for (first, second) in
        [(theirs, ours), (ours, theirs), (theirs, "CREATE TABLE more (id integer)"), (theirs, "CREATE ROLE more")]
    {
        wire.check(&format!("BEGIN; {first}"), "BEGIN; INSERT 0 1; open");
        wire.check(second, "!42501; failed");
        wire.check("COMMIT", "ROLLBACK; idle");
    }
    // It has written nothing at A, so what stands in its way is the read.
    assert_eq!(wire.value(&format!("BEGIN; {BOOKINGS}")), "0");
    wire.check("CREATE TABLE more (id integer)", "!55T03; failed");
    wire.check("COMMIT", "ROLLBACK; idle");
    assert_eq!(latest(&mut at_a, "SELECT count(*) FROM customers"), "0");
    assert_eq!(wire.value("SELECT count(*) FROM bookings WHERE port = 'B'"), "0");

    cluster.write("next.toml", &FILE.replace("A = [\"B\"], AC", "A = [\"C\"], AC"));
    let shown = cluster.run("apply next.toml");
    assert!(
        shown.contains("Let C send writes to A.") && shown.contains("No longer let B send writes to A."),
        "{shown}"
    );
    eventually(|| at_c.query(theirs).replies(), |replies| replies == "INSERT 0 1; idle");
    wire.check("SELECT book('A', 1)", "!42501; idle");
}

#[test]
fn a_do_is_forwarded_unless_it_changes_the_schema() {
    let (_cluster, mut at_a, mut wire) = start();
    let with = |more: &str| format!("DO $$ BEGIN PERFORM book('A', 1); {more} END $$");
    wire.check(&with(""), "DO; idle");
    wire.check(&format!("BEGIN; {}", with("")), "BEGIN; DO; open");
    // Preparing a statement runs the transaction's DDL first.
    assert_eq!(
        wire.message(b'P', &[b"\0SELECT name FROM customers\0\0\0"]).message(b'S', &[]).replies().matches('!').count(),
        0
    );
    wire.check(&format!("{}; COMMIT", with("")), "DO; COMMIT; idle");
    for change in ["CREATE TABLE more (id integer);", "CREATE ROLE more;"] {
        wire.check(&with(change), "!42501; idle");
        wire.check(&format!("BEGIN; DO $$ BEGIN {change} END $$"), "BEGIN; DO; open");
        wire.check("INSERT INTO customers (name) VALUES ('x')", "!42501; failed");
        wire.check("COMMIT", "ROLLBACK; idle");
    }
    assert_eq!(latest(&mut at_a, BOOKINGS), "3");
    at_a.check("SELECT * FROM more", "!42P01; idle");
}

#[test]
fn a_rollback_to_a_savepoint_may_come_in_one_piece_with_what_it_undoes() {
    let (_cluster, mut at_a, mut wire) = start();
    let block = "BEGIN; SELECT book('A', 1); SAVEPOINT s; SELECT book('A', 2); ROLLBACK TO s; COMMIT";
    assert!(wire.query(block).replies().ends_with("ROLLBACK; COMMIT; idle"), "{:?}", wire.error);
    assert_eq!(latest(&mut at_a, BOOKINGS), "1");
}

#[test]
fn a_counter_may_change_between_the_owners_answer_and_the_commit() {
    let (_cluster, mut at_a, mut wire) = start();
    at_a.check("INSERT INTO bookings VALUES ('A', 0, 50)", "INSERT 0 1; idle");
    let (read, write) = ("SELECT voyage FROM bookings", "UPDATE bookings SET voyage = 49");
    let row = "WHERE port = 'A' AND id = 0";
    assert_eq!(wire.value(&format!("SET tidemark.counters = 'bookings.voyage'; BEGIN; {read} {row}")), "50");
    at_a.check(&format!("UPDATE bookings SET voyage = voyage - 10 {row}"), "UPDATE 1; idle");
    wire.check(&format!("{write} {row}; COMMIT"), "UPDATE 1; COMMIT; idle");
    assert_eq!(latest(&mut at_a, &format!("{read} {row}")), "39");
}

#[test]
fn the_owners_top_and_metrics_show_what_is_forwarded_to_it() {
    let (cluster, _, mut wire) = start();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let began = Instant::now();
            while !is_over.load(Ordering::Relaxed) && began.elapsed() < Duration::from_secs(90) {
                wire.query("UPDATE sailings SET free = free WHERE port = 'A' AND voyage = 1").replies();
            }
        });
        eventually(|| cluster.run("top --site A"), |shown| shown.contains("B-1") && shown.contains("Site:Owner A"));
        assert!(!cluster.run("top --site C").contains("B-1"));
        is_over.store(true, Ordering::Relaxed);
    });
    let metrics = |node| http::request(cluster.node(node)["admin"].as_str().unwrap(), "GET /metrics", &[], "").1;
    let has = |text: &str, name, label| text.lines().any(|line| line.starts_with(name) && line.contains(label));
    eventually(|| metrics("B-1"), |text| has(text, "tidemark_forwarded_sent_total", "to=\"A\""));
    let at_owner = || ["A-1", "A-2", "A-3"].map(metrics).concat();
    eventually(at_owner, |text| has(text, "tidemark_forwarded_hosted_total", "from=\"B\""));
}

#[test]
fn both_sites_audit_a_large_write() {
    let (cluster, _, mut wire) = start();
    wire.check("INSERT INTO customers (name) SELECT n::text FROM generate_series(1, 1500) n", "INSERT 0 1500; idle");
    for (nodes, field) in [(&["B-1"][..], "ran_at=\"A\""), (&["A-1", "A-2", "A-3"], "from_site=\"B\"")] {
        let log = |node| std::fs::read_to_string(cluster.path(&format!("data/logs/{node}.log"))).unwrap();
        let is_there = |log: &String| log.lines().any(|line| line.contains("a large write") && line.contains(field));
        eventually(|| String::from_iter(nodes.iter().map(log)), is_there);
    }
}

#[test]
fn the_owner_goes_by_its_own_file_and_by_the_roles_sites_and_grants() {
    let (cluster, mut at_a, _) = start();
    let roles = "CREATE ROLE desk LOGIN PASSWORD 'secret'; GRANT INSERT, SELECT ON customers TO desk;
        GRANT USAGE ON SEQUENCE customers_id_seq TO desk;
        CREATE ROLE bound LOGIN PASSWORD 'secret' IN ROLE tidemark_writer; ALTER ROLE bound SET tidemark.sites = 'B'";
    at_a.query(roles).replies();
    let (mut desk, mut bound) = (connect_as(&cluster, "B", "desk"), connect_as(&cluster, "B", "bound"));
    let insert =
        "INSERT INTO customers (name) VALUES (current_user || current_setting('app.port', true)) RETURNING name";
    assert_eq!(desk.value(&format!("SET app.port = '@B'; {insert}")), "desk@B");
    desk.check("DELETE FROM customers", "!42501; idle");
    bound.check(insert, "!42501; idle");
    assert!(bound.error[&'M'].contains("may not work at"), "{:?}", bound.error);
    bound.check(&format!("BEGIN; {insert}"), "BEGIN; <name>; [NULL]; INSERT 0 1; open");
    bound.check("COMMIT", "!42501; idle");

    // C is restarted with a file of its own. A takes its group's rows from B, and nothing from C.
    let file = std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    let edited = file.replace("[accepts_writes]\nA = [\"B\"]", "[accepts_writes]\nA = [\"B\", \"C\"]");
    assert_ne!(file, edited);
    cluster.run("fault kill C");
    cluster.write("data/resolved-cluster.toml", &edited);
    cluster.run("fault start C");
    let refusal = "42501: permission denied: site A takes no writes from this site";
    let _ = eventually(
        || cluster.try_sql("C", "SELECT book('A', 1)"),
        |it| it.as_ref().is_err_and(|error| error.contains(&refusal[7..])),
    );
    assert_eq!(latest(&mut at_a, FREE), "100");
}

#[test]
fn a_request_id_is_kept_at_the_owner_also_for_a_repeat_that_finds_the_voyage_sold_out() {
    let (cluster, mut at_a, mut wire) = start();
    let book = |id: &str, voyage: u32| format!("SELECT book('A', {voyage}) WHERE tidemark.request_id('{id}') <> ''");
    let first = wire.value(&format!("{}; COMMIT; {POSITION}", book("last", 2)));
    let mut fresh = Wire::connect(&cluster.dsn("B"));
    for port in [&mut wire, &mut at_a, &mut fresh] {
        assert_eq!((port.value(&book("last", 2)), port.value(POSITION)), ("booked".into(), first.clone()));
    }
    wire.check(&book("last", 1), "!55T06; idle");

    // Its client has been told that there is no room, so no other attempt may find any.
    assert_eq!(wire.value(&book("late", 2)), "sold out");
    at_a.check("UPDATE sailings SET free = 1 WHERE port = 'A' AND voyage = 2", "UPDATE 1; idle");
    assert_eq!((at_a.value(&book("late", 2)), wire.value(&book("late", 2))), ("sold out".into(), "sold out".into()));

    let look =
        "BEGIN; SET LOCAL tidemark.request_id = 'block'; SELECT free FROM sailings WHERE port = 'A' AND voyage = 2";
    assert_eq!(wire.value(look), "1");
    wire.check("UPDATE sailings SET free = 0 WHERE port = 'A' AND voyage = 2", "UPDATE 1; open");
    wire.check("COMMIT", "COMMIT; idle");
    wire.check(look, "BEGIN; SET; !55T05; failed");
    wire.check("ROLLBACK", "ROLLBACK; idle");
    assert_eq!(latest(&mut at_a, BOOKINGS), "1");

    cluster.run("fault partition B rest");
    let _ = eventually(
        || cluster.try_sql("B", "UPDATE customers SET name = name"),
        |it| it.as_ref().is_err_and(|it| it.starts_with("55T01")),
    );
    for refused in [book("last", 2), book("cut", 1)] {
        assert!(wire.query(&refused).replies().starts_with("!55T0"), "{refused}");
    }
    wire.check("INSERT INTO bookings (voyage) VALUES (1)", "INSERT 0 1; idle");
    cluster.run("fault heal");
    let _ = eventually(|| cluster.try_sql("B", &book("last", 2)), |it| it.as_deref() == Ok("booked"));
    assert_eq!(latest(&mut at_a, BOOKINGS), "1");
}
