//! A consumer of the change feed gets every change after its place, in an order that it can apply, or else an error.

use std::collections::BTreeSet;
use std::process::Command;

use postgres::{Client, NoTls};

use super::*;

const ONE_SITE: &str = "[sites]\nA = 1\n";
const CURSOR: &str = "SELECT tidemark.feed_cursor('t', 'A')";

fn make(table: &str) -> String {
    format!("CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} SELECT generate_series(1, 15)")
}

/// The `seq` of each of the next three changes.
fn next(table: &str, after: &str) -> String {
    format!("SELECT coalesce(string_agg(seq::text, ' '), '-') FROM tidemark.changes('{table}', 'A', '{after}', 3)")
}

fn cursor_at(wire: &mut Wire, table: &str, seq: u32) -> String {
    wire.value(&format!("SELECT max(cursor) FROM tidemark.changes('{table}', 'A', 0, {seq})"))
}

#[track_caller]
fn run(wire: &mut Wire, sql: &str) {
    let replies = wire.query(sql).replies();
    assert!(!replies.contains('!'), "{sql}: {replies} {:?}", wire.error);
}

#[track_caller]
fn check_fails(wire: &mut Wire, sql: &str, code: &str) {
    let replies = wire.query(sql).replies();
    assert!(replies.contains(&format!("!{code}")), "{sql}: {replies}");
}

#[test]
fn a_consumer_goes_on_from_a_cursor_and_from_no_number_but_0() {
    let (cluster, mut wire, _) = start();
    run(&mut wire, &make("t"));
    let cursor = cursor_at(&mut wire, "t", 10);
    run(&mut wire, "ALTER TABLE t RENAME TO away; ALTER TABLE away ADD n int");
    assert_eq!(wire.value(&next("away", &cursor)), "11 12 13");
    run(&mut wire, "ALTER TABLE away RENAME TO t");
    run(&mut wire, &format!("BEGIN; DROP TABLE t; {}; ROLLBACK", make("t")));
    assert_eq!(wire.value(&next("t", &cursor)), "11 12 13");
    check_fails(&mut wire, "SELECT * FROM tidemark.changes('t', 'A', 10, 1)", "22023");
    let mut client = Client::connect(&cluster.dsn("A"), NoTls).unwrap();
    let first = client.query_one("SELECT * FROM tidemark.changes('t', 'A', 0, 1)", &[]).unwrap();
    assert_eq!((first.len(), first.get("seq")), (5, 1_i64));
    let by_cursor = client.query_one("SELECT * FROM tidemark.changes('t', 'A', $1, 1)", &[&cursor]).unwrap();
    assert_eq!(by_cursor.get::<_, String>("cursor"), cursor_at(&mut wire, "t", 11));
    let own_column = "SELECT seq - cursor FROM (SELECT 0 AS cursor) saved, tidemark.changes('t', 'A', cursor, 1)";
    assert_eq!(wire.value(own_column), "1");

    for bad in ["", "nonsense", "10", "-1", &cursor[1..], &format!("{cursor}0")] {
        check_fails(&mut wire, &next("t", bad), "22023");
    }
    check_fails(&mut wire, &next("stock", &cursor), "55T04");
    check_fails(&mut wire, &next("t", &cursor).replace("'A'", "'NOBODY'"), "55T04");
    check_fails(&mut wire, &CURSOR.replace("'A'", "'NOBODY'"), "22023");
    run(&mut wire, "CREATE ROLE guest LOGIN PASSWORD 'secret'");
    check_fails(&mut connect_as(&cluster, "A", "guest"), CURSOR, "42501");
}

#[test]
fn a_cursor_ends_with_a_change_of_columns_that_changes_what_rows_read_as() {
    let (_cluster, mut wire, _) = start();
    run(&mut wire, &make("t"));
    for (change, ends_cursors) in [
        ("ADD note text", false),
        ("ADD fee int DEFAULT 25", true),
        ("ALTER fee TYPE bigint", false),
        ("ALTER fee SET DEFAULT 30", false),
        ("RENAME fee TO price", true),
        ("DROP price", true),
    ] {
        let cursor = cursor_at(&mut wire, "t", 10);
        run(&mut wire, &format!("ALTER TABLE t {change}"));
        match ends_cursors {
            true => check_fails(&mut wire, &next("t", &cursor), "55T04"),
            false => assert_eq!(wire.value(&next("t", &cursor)), "11 12 13", "{change}"),
        }
    }
}

#[test]
fn a_table_that_takes_a_name_refuses_the_places_of_the_one_before() {
    let (cluster, mut wire, mut follower) = start();
    for (schema, replacement) in [
        ("remade", format!("DROP TABLE remade.t; {}", make("remade.t"))),
        ("swapped", format!("{}; DROP TABLE swapped.t; ALTER TABLE swapped.new RENAME TO t", make("swapped.new"))),
        ("aside", format!("ALTER TABLE aside.t RENAME TO old; {}", make("aside.t"))),
        ("emptied", format!("TRUNCATE emptied.t; DROP TABLE emptied.t; {}", make("emptied.t"))),
        ("moved", format!("DROP TABLE moved.t; {}; ALTER TABLE t SET SCHEMA moved", make("t"))),
        ("anew", format!("DROP SCHEMA anew CASCADE; CREATE SCHEMA anew; {}", make("anew.t"))),
    ] {
        let table = &format!("{schema}.t");
        run(&mut wire, &format!("CREATE SCHEMA {schema}; {}", make(table)));
        let old = cursor_at(&mut wire, table, 10);
        assert_eq!(follower.value(&next(table, &old)), "11 12 13");
        run(&mut wire, &replacement);
        let mut consumer = Wire::connect(&cluster.dsn("A"));
        let new = cursor_at(&mut consumer, table, 10);
        for after in [&old, &old] {
            for asker in [&mut consumer, &mut follower] {
                check_fails(asker, &next(table, after), "55T04");
                check_fails(asker, &format!("{TAKE}; {}", next(table, after)), "55T04");
            }
        }
        run(&mut follower, "BEGIN; SAVEPOINT s");
        check_fails(&mut follower, &next(table, &old), "55T04");
        assert_eq!(follower.value(&format!("ROLLBACK TO s; {}", next(table, "0"))), "1 2 3");
        run(&mut follower, "UPDATE stock SET free = free + 1 WHERE owner = 'A' AND id = 2");
        follower.check("COMMIT", "COMMIT; idle");
        assert_eq!(consumer.value(&next(table, "0")), "1 2 3");
        assert_eq!(consumer.value(&format!("BEGIN; {TAKE}; {}", next(table, &new))), "11 12 13");
        run(&mut consumer, "COMMIT");
    }
}

#[test]
fn each_restore_of_a_backup_is_a_history_of_its_own() {
    let (old, mut wire, _) = start();
    run(&mut wire, &format!("{}; CREATE TABLE empty (id int PRIMARY KEY)", make("t")));
    old.run("backup saved");
    run(&mut wire, &make("later"));
    let places_at = |wire: &mut Wire| {
        let start = wire.value("SELECT * FROM tidemark.feed_cursor('empty', 'A')");
        [("t", cursor_at(wire, "t", 10)), ("later", cursor_at(wire, "later", 10)), ("empty", start)]
    };
    let mut places = places_at(&mut wire).to_vec();
    for _ in 0..2 {
        let new = Cluster::start(ONE_SITE, "");
        new.run(&format!("restore {}", old.path("saved").display()));
        let mut wire = Wire::connect(&new.dsn("A"));
        run(&mut wire, &make("later"));
        places.iter().for_each(|(table, after)| check_fails(&mut wire, &next(table, after), "55T04"));
        let own = places_at(&mut wire);
        assert_eq!(own.each_ref().map(|(table, after)| wire.value(&next(table, after))), ["11 12 13", "11 12 13", "-"]);
        places.extend(own);
    }
}

#[test]
fn a_cursor_notices_that_the_data_folder_was_put_back_from_a_copy() {
    let (cluster, mut wire, _) = start();
    run(&mut wire, &make("t"));
    let shared = wire.value(CURSOR);
    let restart_after = |script: &str| {
        cluster.run("down");
        assert!(Command::new("sh").args(["-c", script]).current_dir(cluster.path("")).status().unwrap().success());
        cluster.run(&support::up());
        Wire::connect(&cluster.dsn("A"))
    };
    let mut wire = restart_after("cp -a data copy");
    run(&mut wire, "INSERT INTO t VALUES (16), (17)");
    let lost = wire.value(CURSOR);
    let mut wire = restart_after("rm -r data && mv copy data");
    check_fails(&mut wire, &next("t", &lost), "55T04");
    check_fails(&mut wire, &format!("{TAKE}; {}", next("t", &lost)), "55T04");
    run(&mut wire, "BEGIN; SELECT * FROM t");
    check_fails(&mut wire, &next("t", &lost), "55T04");
    run(&mut wire, "ROLLBACK");
    assert_eq!(wire.value(&next("t", &shared)), "-");
    // The new feed ends before the cursor, then at it, and then after it.
    for id in 21..=23 {
        run(&mut wire, &format!("INSERT INTO t VALUES ({id})"));
        check_fails(&mut wire, &next("t", &lost), "55T04");
    }
    assert_eq!(wire.value(&next("t", &shared)), "16 17 18");
}

#[test]
fn a_cursor_holds_at_every_copy_until_its_port_is_lost() {
    let file = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 5, C = 5 }, B.C = 5 }\nreport_copies.t.A = ['B']";
    let cluster = Cluster::start(file, "CREATE TABLE t (owner text, id int, PRIMARY KEY (owner, id))");
    let [mut port, mut heir] = ["A", "B"].map(|site| Wire::connect(&cluster.dsn(site)));
    run(&mut port, "INSERT INTO t VALUES ('A', 1), ('A', 2)");
    let kept = cursor_at(&mut port, "t", 1);
    cluster.await_rows("B", &next("t", &kept), "2");
    check_fails(&mut heir, &next("t", &kept).replace("'A'", "'B'"), "55T04");
    cluster.run("fault partition A rest");
    run(&mut port, "INSERT INTO t VALUES ('A', 3)");
    let ahead = port.value(CURSOR);
    cluster.await_rows("B", &next("t", &ahead), "-");
    cluster.run("fault kill A");
    cluster.run("retire A --heir B --lost --yes --accept");
    run(&mut heir, "INSERT INTO t VALUES ('A', 4), ('A', 5)");
    for after in [&kept, &ahead] {
        check_fails(&mut heir, &next("t", after), "55T04");
    }
    let afresh = heir.value(CURSOR);
    run(&mut heir, "INSERT INTO t VALUES ('A', 6)");
    assert_eq!(heir.value(&next("t", &afresh)), ((1_u64 << 34) + 5).to_string());
}

#[test]
fn a_snapshot_and_the_changes_after_its_cursor_have_each_row_once() {
    const ROWS: i32 = 300;
    let (cluster, mut wire, mut writer) = start();
    run(&mut wire, &make("t"));
    let before = wire.value(CURSOR);
    run(&mut wire, "TRUNCATE t");
    check_fails(&mut wire, &next("t", &before), "55T04");
    let writing =
        std::thread::spawn(move || (0..ROWS).for_each(|id| run(&mut writer, &format!("INSERT INTO t VALUES ({id})"))));
    let (mut client, mut snapshots) = (Client::connect(&cluster.dsn("A"), NoTls).unwrap(), BTreeSet::new());
    let ids = |rows: Vec<postgres::Row>| Vec::from_iter(rows.iter().map(|row| row.get::<_, i32>(0)));
    while snapshots.is_empty() || !writing.is_finished() {
        let mut block = client.transaction().unwrap();
        let rows = ids(block.query("SELECT id FROM t ORDER BY id", &[]).unwrap());
        snapshots.insert((rows, block.query_one(CURSOR, &[]).unwrap().get::<_, String>(0)));
    }
    writing.join().unwrap();
    for (rows, cursor) in snapshots {
        let rest =
            client.query("SELECT (key ->> 'id')::int FROM tidemark.changes('t', 'A', $1::text, 999)", &[&cursor]);
        assert_eq!([rows, ids(rest.unwrap())].concat(), Vec::from_iter(0..ROWS));
    }
}

#[test]
fn a_transaction_of_any_size_gives_its_deletes_then_its_updates_then_its_inserts() {
    let (_cluster, mut wire, _) = start();
    for size in [3, 20_000] {
        let (table, all) = (format!("t{size}"), format!("generate_series(0, 3 * {size} - 1) id"));
        run(&mut wire, &format!("CREATE TABLE {table} (id int PRIMARY KEY, pad text)"));
        run(&mut wire, &format!("INSERT INTO {table} SELECT id FROM {all} WHERE id % 3 > 0"));
        let mut cursor = wire.value(&format!("SELECT tidemark.feed_cursor('{table}', 'A')"));
        let change = format!(
            "INSERT INTO {table} SELECT id, repeat('x', 200) FROM {all} WHERE id % 3 = 0;
             UPDATE {table} SET pad = '' WHERE id % 3 = 1; DELETE FROM {table} WHERE id % 3 = 2"
        );
        run(&mut wire, &change);
        for operation in ["delete", "update", "insert"] {
            let page = format!("FROM tidemark.changes('{table}', 'A', '{cursor}', {size})");
            let count = wire.value(&format!("SELECT count(DISTINCT key ->> 'id') {page} WHERE op = '{operation}'"));
            assert_eq!(count, size.to_string(), "{operation}");
            cursor = wire.value(&format!("SELECT max(cursor) {page}"));
        }
        assert_eq!(cursor, wire.value(&format!("SELECT tidemark.feed_cursor('{table}', 'A')")));
    }
}
