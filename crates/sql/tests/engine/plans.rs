//! When a cached plan may be used, and parameters of the types that only drivers have.

use tidemark_value::{Type, Value, wire};

use crate::database::{Database, context};

/// As after a failover: the old leader compiled from rows that were lost, and the new one wrote others at their position.
#[test]
fn a_plan_is_not_used_on_another_schema_that_has_the_same_positions() {
    let schema = |fee| {
        format!(
            "CREATE TABLE t (port text PRIMARY KEY, n int DEFAULT {fee}) WITH (tidemark.owner_column = port);
             CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT {fee}'"
        )
    };
    let (mut lost, mut kept) = (Database::new(&schema(1)), Database::new(&schema(2)));
    let statements = ["SELECT fee()", "INSERT INTO t VALUES ('SGSIN') RETURNING n"];
    assert_eq!(statements.map(|text| lost.answer(text)), ["1", "1"]);
    kept.engine = lost.engine;
    assert_eq!(statements.map(|text| kept.answer(text)), ["2", "2"]);
}

/// The answers are PostgreSQL 15's, but for the refusals.
#[test]
fn a_real_and_a_padded_parameter_mean_what_they_do_in_postgres() {
    const REAL: u32 = 700;
    const PADDED: u32 = 1042;
    let cases = [
        (REAL, "19.99", "UPDATE t SET n = $1 RETURNING n", "19.99"),
        (REAL, "1234567", "INSERT INTO t (port, n) SELECT 'AE1', $1 RETURNING n", "1234570"),
        (REAL, "19.99", "UPDATE t SET n = coalesce($1, n) RETURNING n", "19.99"),
        (REAL, "19.99", "SELECT $1::float8", "19.989999771118164"),
        (REAL, "19.99", "SELECT $1 * 2", "39.97999954223633"),
        (REAL, "19.99", "SELECT $1 = 19.99", "f"),
        (REAL, "2.5", "SELECT $1::int", "2"),
        (REAL, "19.99", "SELECT $1", "19.99"),
        (REAL, "19.99", "SELECT ($1 * $1)::numeric", "399.6"),
        (REAL, "19.99", "SELECT $1 = '19.99'", "t"),
        (REAL, "19.99", "SELECT concat($1)", "19.99"),
        (REAL, "19.99", "SELECT 'x' || $1", "x19.99"),
        (REAL, "19.99", "SELECT $1::text", "19.99"),
        (PADDED, "SGSIN   ", "SELECT count(*) FROM t WHERE port = $1", "1"),
        (PADDED, " a  ", "SELECT length($1)", "2"),
    ];
    for (oid, parameter, text, expected) in cases {
        let mut database = Database::new(
            "CREATE TABLE t (port text PRIMARY KEY, n numeric) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('SGSIN', 1)",
        );
        let (of, value) =
            (Type::from_oid(oid).unwrap(), wire::read_parameter(oid, false, parameter.as_bytes()).unwrap());
        let answer = database.transaction(|database| {
            database.engine.execute(text, &[of], &[value], &mut context(), &mut database.memory)
        });
        let shown = answer.map_or_else(|error| error.code.to_string(), |answer| Value::to_string(&answer.rows[0][0]));
        assert_eq!(shown, expected, "{text}");
    }
}

#[test]
fn a_function_that_would_capture_a_stored_call_is_refused() {
    let mut database = Database::new(
        "CREATE FUNCTION ok(i bigint) RETURNS boolean LANGUAGE sql AS 'SELECT i > 0';
         CREATE TABLE t (port text PRIMARY KEY, n int CHECK (OK(n)), m numeric DEFAULT round(1::smallint)) WITH (tidemark.owner_column = port)",
    );
    let create = |head: &str| format!("CREATE FUNCTION {head} RETURNS boolean LANGUAGE sql AS 'SELECT true'");
    for head in ["ok(i int)", "ok(i bigint, j int DEFAULT 1)", "round(i smallint)"] {
        assert_eq!(database.answer(&create(head)), "0A000", "{head}");
    }
    assert_eq!(database.answer(&create("ok(i text)")), "");
    assert_eq!(database.answer("INSERT INTO t VALUES ('SGSIN', -1)"), "23514");
}
