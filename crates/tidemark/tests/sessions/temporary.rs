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
