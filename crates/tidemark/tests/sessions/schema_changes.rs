//! What is known of a statement is from the schema that it runs on, however long ago it was prepared.

use super::*;

const READ_COPY: &str = "SELECT * FROM notes WHERE owner = 'A'";

#[test]
fn a_prepared_call_of_a_function_that_has_come_to_write_runs_at_the_present() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    let define = |body: &str| {
        let sql = format!("CREATE OR REPLACE FUNCTION f() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN {body} END $$");
        cluster.await_rows("B", &sql, "");
    };
    define("RETURN 1;");
    let mut wire = Wire::connect(&cluster.dsn("B"));
    wire.parse("f", "SELECT f()").check_sync("parsed; idle");
    define(
        "PERFORM 1 FROM notes WHERE owner = 'A';
         DELETE FROM notes WHERE owner = 'B'; IF NOT FOUND THEN RAISE 'sold out'; END IF; RETURN 2;",
    );
    cluster.await_rows("B", "SET tidemark.max_lag = 0; SELECT count(*) FROM notes", "0");
    stall_copy_of_a(&cluster);
    cluster.save_note("B", 1);
    wire.bind("", "f", &[], false).execute("", 0).check_sync("bound; !55T02; idle");
}

#[test]
fn a_prepared_statement_is_refused_once_its_columns_have_other_names() {
    let (_cluster, mut wire, _) = start();
    let define = |columns| format!("CREATE FUNCTION f() RETURNS TABLE ({columns}) LANGUAGE sql AS 'SELECT 1, 2'");
    wire.check(&define("free int, sold int"), "CREATE FUNCTION; idle");
    wire.parse("f", "SELECT * FROM f()").check_sync("parsed; idle");
    wire.check(&format!("DROP FUNCTION f; {}", define("sold int, free int")), "DROP FUNCTION; CREATE FUNCTION; idle");
    wire.bind("", "f", &[], false).execute("", 0).check_sync("!0A000; idle");
}

#[test]
fn a_block_describes_its_statements_at_its_snapshot() {
    let (_cluster, mut wire, mut other) = start();
    wire.value("BEGIN; SELECT 1");
    other.check("ALTER TABLE stock ADD COLUMN note text", "ALTER TABLE; idle");
    wire.parse("s", "SELECT * FROM stock LIMIT 1")
        .message(b'D', &[b"Ss\0"])
        .check_sync("parsed; (); <owner,id,free>; open");
    wire.bind("", "s", &[], false).execute("", 0).check_sync("bound; [A,1,10]; SELECT 1; open");
}

#[test]
fn a_stalled_copy_stays_readable_after_the_schema_has_changed() {
    let file =
        "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 5, C = 5 }, B.C = 5 }\nreport_copies.notes.A = ['B']";
    let cluster = Cluster::start(file, NOTES);
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    stall_copy_of_a(&cluster);
    cluster.await_rows("C", "ALTER TABLE notes ADD COLUMN IF NOT EXISTS extra text", "");
    log_in_as(&cluster, "C", "clerk", "tidemark_reader");
    let mut wire = connect_as(&cluster, "B", "clerk");
    wire.check("SET client_min_messages = error", "SET; idle");
    wire.check(READ_COPY, "<owner,id,body>; [A,1,]; SELECT 1; idle");

    // A client that has not waited for a description gets that of the older schema.
    wire.parse("", READ_COPY).bind("", "", &[], false).message(b'D', &[b"P\0"]).execute("", 0);
    wire.check_sync("parsed; bound; <owner,id,body>; [A,1,]; SELECT 1; idle");
    wire.bind("", "", &[], false).check_sync("!26000; idle");

    // One that has is told to prepare the statement again, and that helps.
    for (columns, replies) in [("<owner,id,body,extra>", "!0A000"), ("<owner,id,body>", "bound; [A,1,]; SELECT 1")] {
        wire.parse("", READ_COPY).message(b'D', &[b"S\0"]).check_sync(&format!("parsed; (); {columns}; idle"));
        wire.bind("", "", &[], false).execute("", 0).check_sync(&format!("{replies}; idle"));
    }
}

#[test]
fn a_prepared_call_of_a_function_that_no_longer_writes_runs_as_a_read() {
    let cluster = Cluster::start(&TWO_SITES.replace("copies", "report_copies"), NOTES);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let define = |body| format!("CREATE OR REPLACE FUNCTION f() RETURNS bigint LANGUAGE sql AS $$ {body} $$");
    cluster.await_rows("B", &define("DELETE FROM notes WHERE owner = 'B'; SELECT 1::bigint"), "");
    wire.check("SET client_min_messages = error", "SET; idle");
    wire.parse("f", "SELECT f()").check_sync("parsed; idle");
    let mut call = || wire.bind("", "f", &[], false).execute("", 0).message(b'S', &[]).replies();
    for _ in 0..3 {
        eventually(&mut call, |replies| replies == "bound; [1]; SELECT 1; idle");
    }
    // The leader would refuse this, as it reads a report copy.
    cluster.await_rows("B", &define("SELECT count(*) FROM notes"), "");
    eventually(call, |replies| replies == "bound; [0]; SELECT 1; idle");
}

#[test]
fn a_function_that_no_longer_writes_runs_as_a_read_although_the_change_arrived_ahead_of_the_sites_present() {
    let file = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 2, C = 2 }\nB = { C = 2 }\n\
                [copies.notes]\nC = [\"B\"]\n[report_copies.notes]\nA = [\"B\"]\n";
    let cluster = Cluster::start(file, NOTES);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let define = |body| format!("CREATE OR REPLACE FUNCTION f() RETURNS bigint LANGUAGE sql AS $$ {body} $$");
    cluster.await_rows("B", &define("DELETE FROM notes WHERE owner = 'B'; SELECT 1::bigint"), "");
    wire.check("SET client_min_messages = error", "SET; idle");
    wire.parse("f", "SELECT f()").check_sync("parsed; idle");
    let mut call = || wire.bind("", "f", &[], false).execute("", 0).message(b'S', &[]).replies();
    // B's clock follows C's marks, so it passes A's change well after that has arrived. The early lane has the same effect.
    cluster.run("fault slow C 300");
    std::thread::scope(|scope| {
        let change = scope.spawn(|| cluster.await_rows("A", &define("SELECT count(*) FROM notes"), ""));
        while !change.is_finished() {
            call();
        }
    });
    // The leader would refuse this, as it reads a report copy.
    eventually(call, |replies| replies == "bound; [0]; SELECT 1; idle");
}

#[test]
fn parameters_that_were_read_as_an_older_type_are_not_stored() {
    let (_cluster, mut wire, mut other) = start();
    wire.check("CREATE TABLE t (id int PRIMARY KEY, code int)", "CREATE TABLE; idle");
    wire.parse("s", "INSERT INTO t VALUES ($1, $2)").check_sync("parsed; idle");
    // A wider integer means the same.
    other.check("ALTER TABLE t ALTER code TYPE bigint", "ALTER TABLE; idle");
    wire.bind("", "s", &["1", "007"], false).execute("", 0).check_sync("bound; INSERT 0 1; idle");
    other.check("ALTER TABLE t ALTER code TYPE text", "ALTER TABLE; idle");
    wire.bind("", "s", &["2", "007"], false).execute("", 0).check_sync("!0A000; idle");
    wire.statement("INSERT INTO t VALUES ($1, $2)", &["2", "007"]).check_sync("parsed; bound; INSERT 0 1; idle");
    assert_eq!(wire.value("SELECT code FROM t WHERE id = 2"), "007");
}

#[test]
fn a_migration_is_described_with_the_rows_that_its_changes_need() {
    let (_cluster, mut wire, _) = start();
    let migration = "BEGIN; DELETE FROM stock WHERE id = 2; ALTER TABLE stock ADD UNIQUE (owner, free);
                     ALTER TABLE stock DROP CONSTRAINT stock_free_check; ALTER TABLE stock ALTER free TYPE text;
                     CREATE TABLE archive (id int PRIMARY KEY)";
    assert!(wire.query(migration).replies().ends_with("CREATE TABLE; open"));
    wire.statement("INSERT INTO stock VALUES ('A', 3, $1)", &["007"])
        .statement("INSERT INTO archive VALUES ($1)", &["2"]);
    wire.check_sync("parsed; bound; INSERT 0 1; parsed; bound; INSERT 0 1; open");
    assert_eq!(wire.value("COMMIT; SELECT free FROM stock WHERE id = 3"), "007");
}

/// psycopg 3 prepares a statement unasked, never asks for its types, and does not prepare it again after an error.
#[test]
fn a_statement_whose_client_was_told_no_types_follows_their_change() {
    let (_cluster, mut wire, mut other) = start();
    wire.check("CREATE TABLE t (id int PRIMARY KEY, code int)", "CREATE TABLE; idle");
    let insert = "INSERT INTO t VALUES ($1, $2)";
    wire.parse("untold", insert).parse("told", insert).message(b'D', &[b"Stold\0"]);
    wire.check_sync("parsed; parsed; (23,23); no data; idle");
    other.check("ALTER TABLE t ALTER code TYPE text", "ALTER TABLE; idle");
    // A client that has been told the old types may send their binary forms.
    for (name, second_try) in [("untold", "bound; INSERT 0 1; idle"), ("told", "!0A000; idle")] {
        wire.bind("", name, &["1", "007"], false).execute("", 0).check_sync("!0A000; idle");
        wire.bind("", name, &["1", "007"], false).execute("", 0).check_sync(second_try);
    }
    assert_eq!(wire.value("SELECT code FROM t"), "007");
}
