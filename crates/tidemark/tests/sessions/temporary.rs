//! Temporary tables, between sessions and sites. What one session sees of its own is in `tests/sql/sessions/temporary.slt`.

use super::*;

#[test]
fn sessions_share_neither_temporary_tables_nor_the_plans_that_read_them() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int); INSERT INTO t VALUES (0)");
    let [mut first, mut second, mut plain] = ["A-1", "A-1", "A-1"].map(|node| Wire::connect(&cluster.dsn(node)));
    first.check("CREATE TEMP TABLE t (n int); INSERT INTO t VALUES (1)", "CREATE TABLE; INSERT 0 1; idle");
    second.check("CREATE TEMP TABLE t AS SELECT 'x' AS other, 2 AS n", "SELECT 1; idle");
    for _ in 0..2 {
        assert_eq!([&mut first, &mut second, &mut plain].map(|wire| wire.value("SELECT n FROM t")), ["1", "2", "0"]);
    }
    assert_eq!(plain.value("SELECT count(*) FROM pg_class WHERE relname = 't'"), "1");
    assert_eq!(first.value("SELECT count(*) FROM tidemark.schema_dump WHERE kind = 'table'"), "1");
}

#[test]
fn nothing_lasting_depends_on_a_temporary_table() {
    let cluster =
        Cluster::start("sites = { A = 1 }", "CREATE TABLE lasting (n int PRIMARY KEY); CREATE TABLE t (n int)");
    let mut wire = Wire::connect(&cluster.dsn("A-1"));
    wire.check("CREATE TEMP TABLE t (n int PRIMARY KEY)", "CREATE TABLE; idle");
    wire.check("CREATE TYPE tide AS ENUM ('ebb', 'flood')", "CREATE TYPE; idle");
    wire.check("CREATE SCHEMA other", "CREATE SCHEMA; idle");
    let function = "CREATE FUNCTION same() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'";
    wire.check(function, "CREATE FUNCTION; idle");
    for refused in [
        "CREATE TEMP TABLE tides AS SELECT 'ebb'::tide",
        "CREATE TABLE rows_of (last t)",
        "CREATE VIEW v AS SELECT * FROM t",
        "CREATE MATERIALIZED VIEW v AS SELECT * FROM pg_temp.t",
        "CREATE TABLE child (n int REFERENCES t)",
        "CREATE TEMP TABLE child (n int REFERENCES lasting)",
        "CREATE TEMP TABLE numbered (n serial)",
        "CREATE TEMP TABLE placed (n int) WITH (tidemark.home = 'A')",
        "CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'",
        "ALTER TABLE t ADD m int",
        "ALTER TABLE t SET SCHEMA other",
        "ALTER TABLE lasting SET SCHEMA pg_temp",
        "GRANT SELECT ON t TO PUBLIC",
        "CREATE TRIGGER each BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION same()",
        "DROP TABLE t, lasting",
    ] {
        wire.check(refused, "!0A000; idle");
    }
}

#[test]
fn a_long_temporary_table_is_scanned_whole_each_time() {
    let cluster = Cluster::start("sites = { A = 1 }", "CREATE TABLE lasting (n int PRIMARY KEY)");
    let mut wire = Wire::connect(&cluster.dsn("A-1"));
    wire.check("CREATE TEMP TABLE t AS SELECT generate_series(1, 5000) AS n", "SELECT 5000; idle");
    for _ in 0..4 {
        assert_eq!(wire.value("SELECT sum(n) FROM t WHERE n % 2 = 0"), "6252500");
    }
}

#[test]
fn a_write_is_refused_once_a_text_of_the_table_names_another_object() {
    let (_cluster, mut wire, mut other) = start();
    let function = |body| format!("CREATE FUNCTION f(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT {body}'");
    let make = format!("CREATE SEQUENCE ids; CREATE TYPE tide AS ENUM ('ebb', 'flood'); {}", function("$1"));
    let swap_labels = "ALTER TYPE tide RENAME VALUE 'ebb' TO 'low'; ALTER TYPE tide RENAME VALUE 'flood' TO 'ebb'";
    let swap_function = format!("DROP FUNCTION f; {}", function("$1 + 1"));
    for (definition, change) in [
        ("(n int DEFAULT nextval('ids'))", "ALTER SEQUENCE ids RENAME TO old_ids; CREATE SEQUENCE ids"),
        ("(n int DEFAULT nextval('ids'))", "DROP SEQUENCE ids; CREATE SEQUENCE ids"),
        ("(n text DEFAULT enum_range(NULL, 'ebb'::tide)::text)", swap_labels),
        ("(n int DEFAULT f(1))", &swap_function),
        ("(n int CHECK (f(n) > 0))", &swap_function),
        ("(n int, m int GENERATED ALWAYS AS (f(n)) STORED)", &swap_function),
        ("(n int); CREATE INDEX ON t (f(n))", &swap_function),
    ] {
        other.value(&format!("{make}; SELECT 1"));
        wire.value(&format!("CREATE TEMP TABLE t {definition}; INSERT INTO t DEFAULT VALUES; SELECT 1"));
        other.value("ALTER SEQUENCE ids INCREMENT 2; ALTER TYPE tide ADD VALUE 'slack'; SELECT 1");
        wire.check("INSERT INTO t DEFAULT VALUES", "INSERT 0 1; idle");
        other.value(&format!("{change}; SELECT 1"));
        wire.check("INSERT INTO t DEFAULT VALUES", "!0A000; idle");
        assert_eq!(wire.value("SELECT count(*) FROM t"), "2");
        wire.check("DROP TABLE t", "DROP TABLE; idle");
        other.value("DROP SEQUENCE IF EXISTS ids, old_ids; DROP TYPE tide; DROP FUNCTION f; SELECT 1");
    }
}

#[test]
fn a_table_with_more_rows_than_a_statement_deletes_is_emptied_and_used_again() {
    let (_cluster, mut wire, _) = start();
    let fill = "INSERT INTO t SELECT n, -n FROM generate_series(1, 9000) n";
    let oid = wire.value("CREATE TEMP TABLE t (n int PRIMARY KEY, m int UNIQUE); SELECT 't'::regclass::oid");
    wire.check("CREATE TEMP TABLE kept AS SELECT generate_series(1, 9000) AS n", "SELECT 9000; idle");
    wire.check(fill, "INSERT 0 9000; idle");
    wire.check("BEGIN; TRUNCATE t; ROLLBACK", "BEGIN; TRUNCATE TABLE; ROLLBACK; idle");
    assert_eq!(wire.value("SELECT n FROM t WHERE m = -9000"), "9000");
    for _ in 0..2 {
        assert_eq!(wire.value("TRUNCATE t; SELECT count(*) FROM t"), "0");
        assert_eq!(wire.value("SELECT count(*) FROM t WHERE m = -9000"), "0");
        wire.check(fill, "INSERT 0 9000; idle");
    }
    assert_eq!(wire.value("SELECT 't'::regclass::oid"), oid);
    // Longer than the nodes wait between two sweeps, which must leave these alone.
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert_eq!(wire.value("SELECT count(*) FROM t JOIN kept USING (n) WHERE m < 0"), "9000");
}
