//! Logical replication: a consumer gets every published change, in whole transactions and in order, or else an error.

mod consumer;
mod gaps;
mod migrations;
mod random_migrations;
mod stock;

use self::consumer::{Consumer, connect, create_slot};
use crate::support::wire::Wire;
use crate::support::{Cluster, NOTES, THREE_SITES, eventually};

const ONE_SITE: &str = "[sites]\nA = 1\n";
const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, v text); CREATE PUBLICATION p FOR ALL TABLES;";

#[track_caller]
fn run(wire: &mut Wire, statements: &[&str]) {
    for sql in statements {
        let replies = wire.query(sql).replies();
        assert!(!replies.contains('!'), "{sql}: {replies} {:?}", wire.error);
    }
}

#[track_caller]
fn check_fails(wire: &mut Wire, sql: &str, code: &str) {
    let replies = wire.query(sql).replies();
    assert!(replies.contains(&format!("!{code}")), "{sql}: {replies}");
}

/// With the slot `s` at A.
fn start(file: &str, schema: &str) -> (Cluster, Wire) {
    let cluster = Cluster::start(file, schema);
    create_slot(&mut connect(&cluster.dsn("A")), "s");
    let wire = Wire::connect(&cluster.dsn("A"));
    (cluster, wire)
}

#[track_caller]
fn follow(cluster: &Cluster, publications: &str, from: u64) -> Consumer {
    Consumer::start(&cluster.dsn("A"), "s", publications, from).unwrap()
}

#[test]
fn whole_transactions_come_in_order_and_a_consumer_goes_on_after_any_of_them() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    run(
        &mut wire,
        &[
            "CREATE TABLE u (id numeric(4, 1) PRIMARY KEY, twice numeric GENERATED ALWAYS AS (2 * id) STORED)",
            "INSERT INTO t VALUES (1, 'a'), (2, NULL); INSERT INTO u VALUES (1)",
            "BEGIN; INSERT INTO t VALUES (9, 'undone'); ROLLBACK",
            "INSERT INTO t VALUES (3, 'c'); UPDATE t SET id = 0 WHERE id = 2; UPDATE t SET v = 'b' WHERE id = 1; DELETE FROM u",
            "INSERT INTO t SELECT n, repeat('x', 50) FROM generate_series(10, 20009) n; INSERT INTO u VALUES (2)",
        ],
    );
    (0..200).for_each(|n| run(&mut wire, &[&format!("UPDATE t SET v = '{n}' WHERE id = 1")]));
    let mut consumer = follow(&cluster, "p", 0);
    let all = Vec::from_iter((0..203).map(|_| (consumer.next().unwrap(), consumer.end)));
    assert_eq!(all[0].0, "I t(1,a) I t(2,-) I u(1.0)");
    assert_eq!(all[1].0, "D t(2,-) D u(1.0) U t(1,b) I t(0,-) I t(3,c)");
    assert_eq!((all[2].0.matches("I t(").count(), all[2].0.ends_with("I u(2.0)")), (20_000, true));
    assert!(all[3..].iter().enumerate().all(|(n, (line, _))| *line == format!("U t(1,{n})")));
    consumer.finish();
    for had in [0, 1, 2, 3, 4, 100] {
        let mut consumer = follow(&cluster, "p", all[had].1);
        assert!(all[had + 1..].iter().all(|it| *it == (consumer.next().unwrap(), consumer.end)), "after {had}");
        consumer.finish();
    }
    // One that keeps no place of its own goes on from what it has confirmed, and asking for a place confirms nothing.
    let mut consumer = follow(&cluster, "p", 0);
    assert!(all[..103].iter().all(|it| *it == (consumer.next().unwrap(), consumer.end)));
    consumer.confirm(consumer.end);
    consumer.finish();
    for from in [0, all[5].1] {
        let mut consumer = follow(&cluster, "p", from);
        consumer.expect(&["U t(1,100)"]);
        consumer.finish();
    }
}

/// Each table's share of the decoder's memory is less than one of the large rows.
#[test]
fn a_backlog_in_many_tables_keeps_its_order_and_its_numbers() {
    let tables = Vec::from_iter((0..200).map(|n| format!("t{n:03}")));
    let for_each = |sql: &dyn Fn(&String) -> String| Vec::from_iter(tables.iter().map(sql)).join("; ");
    let schema = for_each(&|it| format!("CREATE TABLE {it} (id int PRIMARY KEY, v text)"));
    let (cluster, mut wire) = start(ONE_SITE, &format!("{schema}; CREATE PUBLICATION p FOR ALL TABLES"));
    let (large, mut expected) = ("x".repeat(60_000), Vec::new());
    run(&mut wire, &[&for_each(&|it| format!("INSERT INTO {it} VALUES (1, 'a'), (2, repeat('x', 60000)), (3, 'c')"))]);
    expected.push(for_each(&|it| format!("I {it}(1,a) I {it}(2,{large}) I {it}(3,c)")).replace("; ", " "));
    for number in 0..400 {
        let table = &tables[number * 77 % 200];
        run(&mut wire, &[&format!("UPDATE {table} SET v = v WHERE id = {}", 1 + number % 3)]);
        expected.push(format!("U {table}({},{})", 1 + number % 3, ["a", &large, "c"][number % 3]));
    }
    run(&mut wire, &[&for_each(&|it| format!("UPDATE {it} SET id = 4 WHERE id = 2"))]);
    let (deletes, inserts) = (for_each(&|it| format!("D {it}(2,-)")), for_each(&|it| format!("I {it}(4,{large})")));
    expected.push(format!("{deletes} {inserts}").replace("; ", " "));
    let sorted = |line: &str| Vec::from_iter(std::collections::BTreeSet::from_iter(line.split(' ').map(str::to_owned)));
    let mut consumer = follow(&cluster, "p", 0);
    let all = Vec::from_iter(expected.iter().map(|_| (consumer.next().unwrap(), consumer.end)));
    consumer.finish();
    assert!(all.iter().zip(&expected).all(|((line, _), it)| line.len() == it.len() && sorted(line) == sorted(it)));
    assert!(all[401].0.rfind("D t") < all[401].0.find("I t"));
    let mut consumer = follow(&cluster, "p", all[150].1);
    assert!(all[151..].iter().all(|it| *it == (consumer.next().unwrap(), consumer.end)));
}

/// As Debezium does with a slot that it has not made.
#[test]
fn a_reading_of_the_clock_skips_nothing() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    run(&mut wire, &["INSERT INTO t VALUES (1, 'a')"]);
    let asked =
        "select (case pg_is_in_recovery() when 't' then '0'::xid8 else pg_current_xact_id() end) AS pg_current_txid";
    assert_eq!(wire.value(asked), "0");
    let reading = wire.value("SELECT pg_current_wal_lsn()");
    let reading = reading.split('/').fold(0, |high, half| high << 32 | u64::from_str_radix(half, 16).unwrap());
    for _ in 0..2 {
        let mut consumer = follow(&cluster, "p", reading);
        consumer.expect(&["I t(1,a)"]);
        consumer.confirm(reading);
        consumer.finish();
    }
}

#[test]
fn transactions_of_one_tick_keep_their_numbers() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let mut writers = Vec::from_iter((0..30).map(|_| Wire::connect(&cluster.dsn("A"))));
    for (n, writer) in writers.iter_mut().enumerate() {
        writer.query(&format!("INSERT INTO t SELECT {n} * 100 + k FROM generate_series(1, 60) k")).send();
    }
    writers.iter_mut().for_each(|writer| assert_eq!(writer.replies(), "INSERT 0 60; idle"));
    run(&mut wire, &["INSERT INTO t VALUES (0)"]);
    let mut consumer = follow(&cluster, "p", 0);
    let all = Vec::from_iter((0..31).map(|_| (consumer.next().unwrap(), consumer.end)));
    consumer.finish();
    for had in 0..30 {
        let mut consumer = follow(&cluster, "p", all[had].1);
        assert_eq!((consumer.next().unwrap(), consumer.end), all[had + 1]);
        consumer.finish();
    }
}

#[test]
fn an_exported_snapshot_has_just_what_the_slot_does_not_send() {
    let cluster = Cluster::start_as_written(THREE_SITES, &format!("{NOTES} CREATE PUBLICATION p FOR TABLE notes"));
    cluster.save_note("A", 1);
    cluster.save_note("C", 2);
    cluster.await_notes("A-1", "C", &[2]);
    let mut exporter = connect(&cluster.dsn("A-1"));
    let snapshot = create_slot(&mut exporter, "s");
    cluster.save_note("B", 3);
    cluster.save_note("C", 4);
    cluster.await_notes("A", "C", &[2, 4]);
    cluster.save_note("A", 5);
    let mut wire = Wire::connect(&cluster.dsn("A-1"));
    run(&mut wire, &[&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")]);
    assert_eq!(wire.value("SELECT string_agg(owner || id, ' ' ORDER BY id) FROM notes"), "A1 C2");
    check_fails(&mut wire, &format!("SET TRANSACTION SNAPSHOT '{snapshot}'"), "25001");
    run(&mut wire, &["ROLLBACK"]);
    check_fails(&mut wire, "SELECT * FROM notes", "55T03");
    // Any node serves the slot.
    Consumer::start(&cluster.dsn("A-2"), "s", "p", 0).unwrap().expect(&["I notes(C,4,)", "I notes(A,5,)"]);
}

#[test]
fn a_consumer_that_is_behind_gets_what_was_published_at_the_time() {
    let tables = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int); CREATE PUBLICATION p FOR TABLE t";
    let (cluster, mut wire) = start(ONE_SITE, tables);
    let both = |id: u32| format!("INSERT INTO t VALUES ({id}); INSERT INTO u VALUES ({id})");
    run(
        &mut wire,
        &[
            &both(1),
            "ALTER PUBLICATION p SET TABLE u",
            &both(2),
            "ALTER PUBLICATION p ADD TABLE t",
            &both(3),
            "DELETE FROM t WHERE id = 1",
            "ALTER PUBLICATION p SET (publish = 'insert')",
            "DELETE FROM t; DELETE FROM u",
            &both(4),
            "ALTER PUBLICATION p SET (publish = 'insert, delete')",
        ],
    );
    check_fails(&mut wire, "DELETE FROM u", "55000");
    run(&mut wire, &["DELETE FROM t"]);
    follow(&cluster, "p", 0).expect(&["I t(1)", "I u(2)", "I t(3) I u(3)", "D t(1)", "I t(4) I u(4)", "D t(4)"]);
}

#[test]
fn a_running_consumer_follows_changes_of_the_schema() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let mut consumer = follow(&cluster, "p", 0);
    for (sql, expected) in [
        ("INSERT INTO t VALUES (1, 'a')", "I t(1,a)"),
        ("ALTER TABLE t ADD n int DEFAULT 7; UPDATE t SET v = 'b'", "U t(1,b,7)"),
        ("ALTER TABLE t DROP v; ALTER TABLE t RENAME TO r; UPDATE r SET n = 8", "U r(1,8)"),
        ("INSERT INTO r VALUES (2); TRUNCATE r; INSERT INTO r VALUES (3)", "T r I r(3,7)"),
        ("ALTER TABLE r ALTER n TYPE text USING 'x' || n", "U r(3,x7)"),
        ("DROP TABLE r; CREATE TABLE k (id int, v text); INSERT INTO k VALUES (1, 'a')", "I k(1,a)"),
        ("ALTER TABLE k ADD PRIMARY KEY (id)", ""),
        ("UPDATE k SET v = 'b'", "U k(1,b)"),
        ("UPDATE k SET id = 2", "D k(1,-) I k(2,b)"),
    ] {
        run(&mut wire, &[sql]);
        if !expected.is_empty() {
            consumer.expect(&[expected]);
        }
    }
    run(&mut wire, &["INSERT INTO k VALUES (5, 'last')", "DROP TABLE k"]);
    consumer.expect(&["I k(5,last)"]);
    run(&mut wire, &["DROP PUBLICATION p"]);
    assert!(consumer.next().unwrap_err().starts_with("42704"));
}

#[test]
fn it_takes_a_role_with_replication_that_may_read_every_table() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    run(&mut wire, &["CREATE USER w PASSWORD 'pw'", "INSERT INTO t VALUES (1, 'a')"]);
    let dsn = format!("postgresql://w:pw@{}", cluster.dsn("A").split_once('@').unwrap().1);
    let first = || Consumer::start(&dsn, "s", "p", 0).and_then(|mut it| it.next().map(|line| (line, it)));
    for command in ["IDENTIFY_SYSTEM", "DROP_REPLICATION_SLOT s", "CREATE_REPLICATION_SLOT x LOGICAL pgoutput"] {
        check_fails(&mut connect(&dsn), command, "42501");
    }
    assert_eq!(first().err().unwrap(), "42501: permission denied to use replication");
    run(&mut wire, &["ALTER ROLE w REPLICATION"]);
    assert_eq!(first().err().unwrap(), "42501: permission denied for table t");
    for (grant, revocation) in [
        ("GRANT SELECT ON t TO w", "REVOKE SELECT ON t FROM w"),
        ("GRANT tidemark_reader TO w", "ALTER ROLE w NOREPLICATION"),
    ] {
        run(&mut wire, &[grant]);
        let (line, mut consumer) = first().unwrap();
        assert_eq!(line, "I t(1,a)");
        run(&mut wire, &[revocation]);
        assert!(consumer.next().unwrap_err().starts_with("42501"));
    }
}

#[test]
fn a_slot_has_one_consumer_and_bad_commands_are_refused() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let (consumer, mut other) = (follow(&cluster, "p", 0), connect(&cluster.dsn("A")));
    let listed = "SELECT slot_name || ' ' || plugin || ' ' || active FROM pg_replication_slots";
    assert_eq!(wire.value(listed), "s pgoutput true");
    assert!(Consumer::start(&cluster.dsn("A"), "s", "p", 0).err().unwrap().starts_with("55006"));
    for (command, code) in [
        ("DROP_REPLICATION_SLOT s", "55006"),
        ("DROP_REPLICATION_SLOT x", "42704"),
        ("CREATE_REPLICATION_SLOT s LOGICAL pgoutput", "42710"),
        ("CREATE_REPLICATION_SLOT \"X\" LOGICAL pgoutput", "42602"),
        ("CREATE_REPLICATION_SLOT x LOGICAL pgoutput USE_SNAPSHOT", "25001"),
        ("CREATE_REPLICATION_SLOT x LOGICAL test_decoding", "0A000"),
        ("CREATE_REPLICATION_SLOT x TEMPORARY LOGICAL pgoutput", "0A000"),
        ("CREATE_REPLICATION_SLOT x PHYSICAL", "0A000"),
        ("START_REPLICATION 0/0", "0A000"),
        ("START_REPLICATION SLOT s LOGICAL 0/0", "22023"),
        ("START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p', binary)", "0A000"),
        ("START_REPLICATION SLOT s LOGICAL 0/0 (", "42601"),
        ("CREATE PUBLICATION q FOR TABLE t WHERE (id > 1)", "0A000"),
        ("CREATE PUBLICATION q FOR TABLE t (id)", "0A000"),
        ("CREATE PUBLICATION q FOR TABLES IN SCHEMA public", "0A000"),
    ] {
        check_fails(&mut other, command, code);
    }
    check_fails(&mut wire, "IDENTIFY_SYSTEM", "42601");
    drop(consumer);
    run(&mut other, &["DROP_REPLICATION_SLOT s WAIT"]);
    assert_eq!(wire.value("SELECT count(*) FROM pg_replication_slots"), "0");
    eventually(|| cluster.node_status("A-1")["feeds"]["slots"].to_string(), |slots| slots == "[]");
}
