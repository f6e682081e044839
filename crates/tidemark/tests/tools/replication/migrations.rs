//! A consumer that is behind gets each change as the catalog had it then, and a write that no slot could send is refused.

use super::*;

/// Runs each step before the consumer connects. It must then be sent what stands beside the step, if anything does.
#[track_caller]
fn check_behind(cluster: &Cluster, wire: &mut Wire, steps: &[(&str, &str)]) {
    for (sql, expected) in steps {
        match expected.strip_prefix('!') {
            Some(code) => check_fails(wire, sql, code),
            None => run(wire, &[sql]),
        }
    }
    let mut consumer = follow(cluster, "p", 0);
    for (sql, expected) in steps.iter().filter(|(_, it)| !it.is_empty() && !it.starts_with('!')) {
        assert_eq!(consumer.next().as_deref(), Ok(*expected), "{sql}");
    }
    consumer.confirm(consumer.end);
    consumer.finish();
}

#[test]
fn columns_names_and_types_are_those_of_the_change() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let steps = [
        ("INSERT INTO t VALUES (1, 'a')", "I t(1,a)"),
        ("ALTER TABLE t ADD n int DEFAULT 7", ""),
        ("UPDATE t SET v = 'b'", "U t(1,b,7)"),
        (
            "ALTER TABLE t ADD CHECK (n > 0); ALTER TABLE t DROP v; ALTER TABLE t RENAME TO r; UPDATE r SET n = 8",
            "U r(1,8)",
        ),
        (
            "ALTER TABLE r RENAME TO t; CREATE TYPE e AS ENUM ('x', 'y'); CREATE TYPE c AS (e e); CREATE DOMAIN d AS e",
            "",
        ),
        (
            "CREATE TABLE k (e e PRIMARY KEY, c c, d d, es e[]); INSERT INTO k VALUES ('x', '(x)', 'x', '{x,y}')",
            "I k(x,(x),x,{x,y})",
        ),
        ("ALTER TYPE e RENAME VALUE 'x' TO 'z'", ""),
        ("UPDATE k SET d = 'y'", "U k(z,(z),y,{z,y})"),
        ("ALTER TYPE c ADD ATTRIBUTE n int; ALTER TYPE e ADD VALUE 'w' BEFORE 'y'; ALTER TYPE e RENAME TO f", ""),
        ("UPDATE k SET d = 'w'", "U k(z,(z,),w,{z,y})"),
        ("DROP TYPE c CASCADE", ""),
        ("DELETE FROM k", "D k(z,-,-)"),
        ("INSERT INTO k VALUES ('w'); DROP TABLE k; DROP TYPE f CASCADE", "I k(w,-,-)"),
        ("INSERT INTO t VALUES (2)", "I t(2,7)"),
    ];
    check_behind(&cluster, &mut wire, &steps);
}

#[test]
fn a_key_that_has_been_dropped_still_names_its_rows() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    run(&mut wire, &["CREATE TABLE k (a int, b int); INSERT INTO k VALUES (1, 1), (2, 2)"]);
    check_fails(&mut wire, "ALTER TABLE k ADD PRIMARY KEY (a); UPDATE k SET b = 5", "55000");
    run(
        &mut wire,
        &["ALTER TABLE k ADD PRIMARY KEY (a)", "UPDATE k SET b = 3 WHERE a = 1", "DELETE FROM k WHERE a = 2"],
    );
    let swap = "ALTER TABLE k DROP CONSTRAINT k_pkey, ADD PRIMARY KEY (b)";
    check_fails(&mut wire, &format!("UPDATE k SET b = 4; {swap}"), "55000");
    run(&mut wire, &[swap, "DELETE FROM k", "DROP TABLE k"]);
    // The indexes are reclaimed as the drop leaves the window.
    let at_drop = format!("SET tidemark.at = '{}'; SELECT * FROM t", wire.value("SHOW tidemark.position"));
    let _ = eventually(|| cluster.try_sql("A", &at_drop), Result::is_err);
    let mut consumer = follow(&cluster, "p", 0);
    assert_eq!(consumer.next().unwrap().matches("I k").count(), 2);
    consumer.expect(&["U k(1,3)", "D k(2,-)", "D k(-,3)"]);
}

#[test]
fn a_rewrite_is_sent_as_what_it_does_to_the_rows() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let steps = [
        ("CREATE TABLE u (t int REFERENCES t); INSERT INTO t VALUES (1, '1'), (2, '2')", "I t(1,1) I t(2,2)"),
        ("ALTER TABLE t ALTER v TYPE int USING 10 * v::int", "U t(1,10) U t(2,20)"),
        ("ALTER TABLE t ADD g int GENERATED ALWAYS AS (id) STORED; ALTER TABLE t DROP g", ""),
        (
            "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 30); UPDATE t SET v = v + 1; ALTER TABLE t ALTER v TYPE text",
            "D t(2,-) I t(3,31) U t(1,11) U t(3,31)",
        ),
        (
            "ALTER TABLE t ALTER id TYPE numeric(5), ALTER v TYPE int USING 0; UPDATE t SET v = 1 WHERE id = 1",
            "U t(1,1) U t(3,0)",
        ),
        (
            "ALTER TABLE t ALTER v TYPE text; INSERT INTO t VALUES (4)",
            "D t(1,-) I t(1,1) D t(3,-) I t(3,0) D t(4,-) I t(4,-)",
        ),
        ("ALTER TABLE t ALTER v TYPE int USING 4; DELETE FROM t WHERE id = 3", "D t(3,-) U t(1,4) U t(4,4)"),
        (
            "DROP TABLE u; ALTER TABLE t ALTER id TYPE int, ALTER v TYPE int USING 5; DELETE FROM t WHERE id > 1",
            "T t I t(1,5)",
        ),
        ("ALTER TABLE t ALTER id TYPE int USING id + 1", "T t I t(2,5)"),
        ("ALTER PUBLICATION p SET (publish = 'insert, update, delete')", ""),
        ("ALTER TABLE t ALTER id TYPE int USING id + 1", "!55000"),
        ("ALTER TABLE t ALTER id TYPE text; DELETE FROM t", "!55000"),
        ("ALTER TABLE t ALTER id TYPE text", "U t(2,5)"),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (v)", ""),
        ("ALTER PUBLICATION p SET (publish = 'insert')", ""),
        ("ALTER TABLE t ALTER v TYPE text; INSERT INTO t VALUES ('a', 'b')", "!55000"),
        ("INSERT INTO t VALUES ('a', 6); ALTER TABLE t ALTER v TYPE text", "I t(a,6)"),
        (
            "INSERT INTO t VALUES ('b', 7); TRUNCATE t; INSERT INTO t VALUES ('c', 8); ALTER TABLE t ALTER v TYPE int USING 9",
            "I t(b,7) I t(c,9)",
        ),
    ];
    check_behind(&cluster, &mut wire, &steps);
}

#[test]
fn a_key_that_has_several_spellings_keeps_its_own() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let steps = [
        ("CREATE TABLE k (id numeric, v int); INSERT INTO k VALUES (1.50, 1)", "I k(1.50,1)"),
        (
            "ALTER TABLE k ADD PRIMARY KEY (id); CREATE TABLE n (id numeric PRIMARY KEY); INSERT INTO n VALUES (1.0)",
            "I n(1.0)",
        ),
        ("UPDATE k SET id = 1.5", "!0A000"),
        ("INSERT INTO n VALUES (1) ON CONFLICT (id) DO UPDATE SET id = excluded.id", "!0A000"),
        ("UPDATE k SET id = 1.50, v = 2", "U k(1.50,2)"),
        ("UPDATE n SET id = 2.00", "D n(1.0) I n(2.00)"),
        ("ALTER TABLE k ALTER v TYPE text; DELETE FROM k", "D k(1.50,-)"),
    ];
    check_behind(&cluster, &mut wire, &steps);
}

#[test]
fn a_name_keeps_what_its_publications_have_published() {
    let tables = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int); CREATE PUBLICATION p FOR TABLE t";
    let (cluster, mut wire) = start(ONE_SITE, tables);
    let both = Vec::from_iter((0..6).map(|id| format!("INSERT INTO t VALUES ({id}); INSERT INTO u VALUES ({id})")));
    let steps = [
        (&*both[0], "I t(0)"),
        ("DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE u", ""),
        (&both[1], "I u(1)"),
        ("DROP PUBLICATION p", ""),
        (&both[2], "I t(2) I u(2)"),
        ("CREATE PUBLICATION p FOR ALL TABLES; CREATE PUBLICATION q FOR TABLE t", ""),
        (&both[3], "I t(3) I u(3)"),
        ("ALTER PUBLICATION p RENAME TO old; ALTER PUBLICATION q RENAME TO p", ""),
        (&both[4], "I t(4)"),
    ];
    check_behind(&cluster, &mut wire, &steps);
    let mut consumer = follow(&cluster, "p", 0);
    consumer.await_keepalive();
    run(&mut wire, &["DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE u", &both[5]]);
    consumer.expect(&["I u(5)"]);
}

#[test]
fn a_row_that_is_replaced_is_a_delete_and_an_insert_unless_an_update_can_say_it() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let replace = "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 'a'); UPDATE t SET v = 'b'";
    let undone =
        "BEGIN; SAVEPOINT s; DELETE FROM t; INSERT INTO t VALUES (1); ROLLBACK TO s; UPDATE t SET v = 'c'; COMMIT";
    let steps = [
        ("INSERT INTO t VALUES (1), (2)", "I t(1,-) I t(2,-)"),
        (replace, "U t(1,b) U t(2,b)"),
        ("ALTER PUBLICATION p SET (publish = 'insert, delete')", ""),
        (undone, ""),
        (replace, "D t(1,-) I t(1,b)"),
        ("ALTER PUBLICATION p SET (publish = 'insert')", ""),
        (replace, "I t(1,b)"),
        ("ALTER PUBLICATION p SET (publish = 'delete')", ""),
        (replace, "D t(1,-)"),
    ];
    check_behind(&cluster, &mut wire, &steps);
}

#[test]
fn no_write_changes_published_rows_that_have_no_key() {
    let (cluster, mut wire) = start(ONE_SITE, SCHEMA);
    let steps = [
        ("CREATE TABLE u (t int UNIQUE REFERENCES t ON DELETE CASCADE ON UPDATE SET NULL)", ""),
        ("INSERT INTO t VALUES (1); INSERT INTO u VALUES (1) ON CONFLICT DO NOTHING", "I u(1) I t(1,-)"),
        ("UPDATE u SET t = 1 WHERE false", "!55000"),
        ("DELETE FROM u USING t", "!55000"),
        ("INSERT INTO u VALUES (1) ON CONFLICT (t) DO UPDATE SET t = NULL", "!55000"),
        ("MERGE INTO u USING t ON true WHEN MATCHED THEN DELETE", "!55000"),
        ("WITH gone AS (DELETE FROM u RETURNING t) SELECT * FROM gone", "!55000"),
        ("DELETE FROM t", "!55000"),
        ("UPDATE t SET id = 2", "!55000"),
        ("CREATE TEMPORARY TABLE own (n int)", ""),
        ("UPDATE own SET n = 1", ""),
        ("ALTER PUBLICATION p SET (publish = 'insert, update')", ""),
        ("DELETE FROM u", ""),
        ("TRUNCATE u; INSERT INTO u VALUES (NULL)", "I u(-)"),
    ];
    check_behind(&cluster, &mut wire, &steps);
}

#[test]
fn a_slot_from_before_any_publication_is_served_until_the_past_is_forgotten() {
    let (cluster, mut wire) = start(ONE_SITE, "CREATE TABLE t (id int PRIMARY KEY, v text)");
    let steps = [
        ("INSERT INTO t VALUES (1, 'a')", "I t(1,a)"),
        ("ALTER TABLE t DROP v; TRUNCATE t", "T t"),
        ("CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES (2)", "I t(2)"),
    ];
    check_behind(&cluster, &mut wire, &steps);
    let for_all = |text: &str| String::from_iter((0..205).map(|n| text.replace('#', &format!("t{n}"))));
    run(&mut wire, &[&for_all("CREATE TABLE # (c0 int);")]);
    (0..5).for_each(|n| run(&mut wire, &[&for_all(&format!("ALTER TABLE # RENAME c{n} TO c{};", n + 1))]));
    assert!(follow(&cluster, "p", 0).next().unwrap_err().ends_with("dropped, truncated or altered since"));
}
