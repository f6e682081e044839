//! Random writes, index reads, joins, windows and named queries, on the engine and on PostgreSQL, while indexes are built and after.

use postgres::SimpleQueryMessage;
use postgres::error::SqlState;
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use crate::database::Database;
use crate::scripts::Server;

const SCHEMA: &str = "
    CREATE TABLE t (port text, id int, a int, b int, u int, PRIMARY KEY (port, id));
    CREATE TABLE s (port text, a int, id int, b int, u int, PRIMARY KEY (port, a, id));
    INSERT INTO t SELECT port, i, nullif(i % 7, 6), nullif(i % 5, 4), i * 2
        FROM generate_series(1, 600) i, (VALUES ('SGSIN'), ('AE1')) ports (port);
    INSERT INTO s SELECT port, i % 4, i, nullif(i % 3, 2), i
        FROM generate_series(1, 6) i, (VALUES ('SGSIN'), ('AE1')) ports (port);
    CREATE INDEX ON t (a, b);
    CREATE UNIQUE INDEX ON t (port, u);
    CREATE INDEX ON s (b)";
const STATEMENTS: usize = 2750;

#[test]
fn the_engine_and_postgres_agree_on_random_statements() {
    let server = Server::start();
    let (mut postgres, mut database) = (server.connect().0, Database::new(SCHEMA));
    postgres.batch_execute(SCHEMA).unwrap();
    let (statements, mut runner) = (
        prop_oneof![2 => write(), 2 => read(), 2 => join(), 2 => nested_join(), 1 => window(), 1 => row_member(), 1 => with()],
        TestRunner::deterministic(),
    );
    for number in 1..=STATEMENTS {
        if number % (STATEMENTS / 5) == 0 {
            database.build_indexes(1);
        }
        database.memory.spill_above = (number % 2 == 0).then_some(number);
        let statement = statements.new_tree(&mut runner).unwrap().current();
        let expected = match postgres.simple_query(&statement) {
            Ok(messages) => messages.iter().filter_map(brief).collect::<Vec<_>>().join(";"),
            Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => "23505".to_owned(),
            Err(error) => panic!("{statement}: {error:?}"),
        };
        assert_eq!(database.answer(&statement), expected, "{statement}");
    }
    assert_eq!(database.answer("SELECT DISTINCT state FROM tidemark.indexes"), "ready");
}

pub fn brief(message: &SimpleQueryMessage) -> Option<String> {
    let SimpleQueryMessage::Row(row) = message else { return None };
    Some((0..row.len()).map(|index| row.get(index).unwrap_or("null")).collect::<Vec<_>>().join(","))
}

fn of(choices: &'static [&'static str]) -> impl Strategy<Value = &'static str> {
    proptest::sample::select(choices)
}

fn small() -> impl Strategy<Value = &'static str> {
    of(&["0", "1", "2", "3", "4", "5", "NULL"])
}

/// On the columns of `tables`.
fn condition(tables: &'static [&'static str]) -> impl Strategy<Value = String> {
    let column =
        move || (of(tables), of(&["a", "a", "b", "u", "id"])).prop_map(|(table, name)| format!("{table}.{name}"));
    let operator = || of(&["=", "=", "=", "<", "<=", ">", ">=", "<>"]);
    let term = prop_oneof![
        3 => (column(), operator(), small()).prop_map(|(column, operator, value)| format!("{column} {operator} {value}")),
        3 => (column(), operator(), column()).prop_map(|(one, operator, other)| format!("{one} {operator} {other}")),
        1 => (column(), small(), small()).prop_map(|(column, one, other)| format!("{column} IN ({one}, {other})")),
        1 => column().prop_map(|column| format!("{column} IS NULL")),
        1 => (of(tables), of(&["SGSIN", "AE1"])).prop_map(|(table, port)| format!("{table}.port = '{port}'")),
        2 => (of(tables), of(tables)).prop_map(|(one, other)| format!("{one}.port = {other}.port")),
    ];
    term.prop_recursive(2, 5, 3, |inner| {
        let joined = (proptest::collection::vec(inner, 2..4), of(&[" AND ", " AND ", " AND ", " OR "]));
        joined.prop_map(|(terms, connective)| format!("({})", terms.join(connective)))
    })
}

fn write() -> impl Strategy<Value = String> {
    let conflict = of(&[
        "",
        "ON CONFLICT DO NOTHING",
        "ON CONFLICT (port, u) DO UPDATE SET a = excluded.a, u = excluded.id",
        "ON CONFLICT (port, id) DO UPDATE SET b = excluded.b, u = excluded.u",
    ]);
    let port = || of(&["SGSIN", "AE1"]);
    prop_oneof![
        4 => (port(), 0..900, small(), small(), 0..1300, conflict).prop_map(|(port, id, a, b, u, conflict)| {
            format!("INSERT INTO t VALUES ('{port}', {id}, {a}, {b}, {u}) {conflict} RETURNING *")
        }),
        2 => (of(&["u", "id"]), 0..1300, port(), 0..600).prop_map(|(column, value, port, id)| {
            format!("UPDATE t SET {column} = {value} WHERE port = '{port}' AND id = {id}")
        }),
        1 => (port(), 0..1200).prop_map(|(port, u)| format!("UPDATE t SET port = '{port}' WHERE u = {u}")),
        1 => (small(), 0..9, condition(&["t"]))
            .prop_map(|(b, part, condition)| format!("UPDATE t SET a = b, b = {b} WHERE id % 9 = {part} AND {condition}")),
        1 => (0..50, condition(&["t"])).prop_map(|(part, condition)| format!("DELETE FROM t WHERE id % 50 = {part} AND {condition}")),
    ]
}

fn read() -> impl Strategy<Value = String> {
    let shape = proptest::sample::select(
        &[
            ("count(*), sum(id)", ""),
            ("min(a), max(b)", ""),
            ("min(u)", ""),
            ("a, b", "ORDER BY a, b LIMIT 40 OFFSET 3"),
            ("a, b, id", "ORDER BY a DESC, b DESC, id DESC LIMIT 5"),
            ("a", "ORDER BY a NULLS FIRST LIMIT 3"),
            ("port, u", "ORDER BY port DESC, u DESC LIMIT 4"),
            ("b, id", "ORDER BY b, id LIMIT 6"),
        ][..],
    );
    (shape, condition(&["t"]))
        .prop_map(|((outputs, order), condition)| format!("SELECT {outputs} FROM t WHERE {condition} {order}"))
}

fn join() -> impl Strategy<Value = String> {
    let kind = || of(&["JOIN", "LEFT JOIN"]);
    let last = of(&["s", "(SELECT * FROM s)", "t"]);
    let conditions =
        (condition(&["x", "y"]), condition(&["x", "y", "z", "z"]), proptest::option::of(condition(&["x", "y", "z"])));
    (kind(), kind(), last, conditions).prop_map(|(first, second, last, (one, other, filter))| {
        format!(
            "SELECT count(*), count(y.id), count(z.id), sum(x.id + 7 * coalesce(y.u, 9) * coalesce(z.u, 11)) \
             FROM s x {first} s y ON {one} {second} {last} z ON {other} AND z.id < 30 WHERE {}",
            filter.as_deref().unwrap_or("true")
        )
    })
}

/// PostgreSQL wants an equality in the condition of a full join.
fn nested_join() -> impl Strategy<Value = String> {
    let join = |one: &'static [&'static str], other: &'static [&'static str], both| {
        let column = || of(&["a", "b", "u", "id"]);
        let (kind, rest) =
            (of(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]), proptest::option::of(condition(both)));
        (kind, of(one), column(), of(other), column(), rest).prop_map(|(kind, one, left, other, right, rest)| {
            (kind, format!("{one}.{left} = {other}.{right} AND {}", rest.as_deref().unwrap_or("true")))
        })
    };
    let joins = (
        join(&["x"], &["y"], &["x", "y"]),
        join(&["z"], &["w"], &["z", "w"]),
        join(&["x", "y"], &["z", "w"], &["x", "y", "z", "w"]),
    );
    let filter = proptest::option::of(condition(&["x", "y", "z", "w"]));
    let last = of(&["s", "(SELECT * FROM s)", "(SELECT * FROM t WHERE id < 9)"]);
    (joins, last, filter).prop_map(|(((first, one), (second, other), (outer, on)), last, filter)| {
        format!(
            "SELECT count(*), count(x.id), count(y.id), count(z.id), count(w.id), \
             sum(coalesce(x.id, 5) * coalesce(y.u, 7) + coalesce(z.u, 11) * coalesce(w.a, 13)) \
             FROM s x {first} s y ON {one} {outer} (s z {second} {last} w ON {other}) ON {on} WHERE {}",
            filter.as_deref().unwrap_or("true")
        )
    })
}

/// Unless the order is total, only what is the same for all peers has one right answer.
fn window() -> impl Strategy<Value = String> {
    let by_peers = (
        of(&["sum(u)", "count(b)", "max(b)", "count(*) FILTER (WHERE b > 1)", "rank()", "dense_rank()", "cume_dist()"]),
        of(&["a", "a DESC", "b NULLS FIRST", "b DESC NULLS LAST"]),
        of(&["RANGE", "GROUPS"]),
    );
    let by_rows = (
        of(&[
            "row_number()",
            "ntile(4)",
            "lag(b)",
            "lead(u, 2, a)",
            "first_value(b)",
            "last_value(u)",
            "nth_value(u, 2)",
            "sum(a)",
            "min(b)",
            "avg(u / 3.0)",
            "count(b) FILTER (WHERE a > 1)",
        ]),
        of(&["port, id", "a DESC, id, port"]),
        of(&["ROWS", "GROUPS"]),
    );
    let frame = of(&[
        "UNBOUNDED PRECEDING",
        "2 PRECEDING",
        "BETWEEN 3 PRECEDING AND 1 PRECEDING",
        "BETWEEN 1 PRECEDING AND 1 FOLLOWING",
        "BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        "BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
        "BETWEEN UNBOUNDED PRECEDING AND 0 FOLLOWING",
    ]);
    let partition = of(&["", "PARTITION BY port", "PARTITION BY b, port"]);
    (prop_oneof![by_peers, by_rows], partition, frame).prop_map(|((call, order, unit), partition, frame)| {
        format!("SELECT id, {call} OVER ({partition} ORDER BY {order} {unit} {frame}) FROM t WHERE id < 20 ORDER BY port, id")
    })
}

fn row_member() -> impl Strategy<Value = String> {
    let row = || of(&["port, id", "port, a", "port, b"]);
    let rows = prop_oneof![(row(), row()), (of(&["a, b", "id, a", "b, u"]), of(&["a, b", "b, id"]))];
    (rows, of(&["", "IS NULL", "IS FALSE"]), condition(&["s"])).prop_map(|((outer, inner), test, condition)| {
        format!("SELECT count(*), sum(u) FROM t WHERE ({outer}) IN (SELECT {inner} FROM s WHERE {condition}) {test}")
    })
}

fn with() -> impl Strategy<Value = String> {
    let change = of(&["UPDATE t SET a = b", "UPDATE t SET b = a % 4", "DELETE FROM t"]);
    prop_oneof![
        (change, 0..200, 0..200).prop_map(|(change, one, other)| format!(
            "WITH gone AS (DELETE FROM t WHERE id % 200 = {other} AND b = 1), done AS ({change} WHERE id % 200 = {one} RETURNING *) \
             SELECT count(*), sum(a), (SELECT sum(b) FROM t) FROM done"
        )),
        (condition(&["s"]), of(&["a", "b", "u"])).prop_map(|(condition, link)| format!(
            "WITH RECURSIVE r AS (SELECT port, id FROM s WHERE {condition} \
             UNION SELECT t.port, t.{link} FROM r JOIN t USING (port, id)) SELECT count(*), sum(id) FROM r"
        )),
    ]
}
