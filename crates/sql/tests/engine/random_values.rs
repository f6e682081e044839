//! Random statements on values that are equal but differ, such as 10 and 10.00, and on values that fail, under every plan.
//!
//! `QUERIES` and `SEED` in the environment give a longer run, or another.

use crate::database::Database;
use crate::random::brief;
use crate::random_plans::{PLANS, Queries, setting, undone};
use crate::scripts::Server;

const SCHEMA: &str = "
    CREATE TABLE a (id int PRIMARY KEY, x int, n numeric, r float8, v interval, s text);
    CREATE TABLE b (id int PRIMARY KEY, x int, n numeric, r float8, v interval, s text);
    CREATE TABLE c (id int, x int, n numeric, r float8, v interval, s text, PRIMARY KEY (n, v, id));
    CREATE INDEX ON a (x); CREATE INDEX ON a (n, x); CREATE INDEX ON a (r); CREATE INDEX ON a (v DESC, n);
    CREATE INDEX ON b (n); CREATE INDEX ON b (x, r); CREATE INDEX ON b (v); CREATE INDEX ON c (r, x);
    CREATE VIEW made AS SELECT i AS id, nullif(i % 4, 3) AS x, ('{10,10.0,10.00,2.5,2.50,0.0}'::numeric[])[i % 7] AS n,
        ('{0,-0,NaN,2.5}'::float8[])[i % 5] AS r,
        ('{1 month,30 days,720 hours,1 day,24 hours}'::interval[])[i / 2 % 6] AS v,
        CASE WHEN i % 9 = 0 THEN 'none' ELSE (i % 3)::text END AS s FROM generate_series(1, 120) i;
    INSERT INTO a SELECT * FROM made;
    INSERT INTO b SELECT * FROM made WHERE id < 20;
    INSERT INTO c SELECT * FROM made WHERE id < 50 AND n IS NOT NULL AND v IS NOT NULL;
    CREATE FUNCTION one() RETURNS int STABLE LANGUAGE sql AS 'SELECT min(id) FROM b';
    CREATE VIEW filtered AS SELECT * FROM a WHERE s <> 'none' AND x <> 0;
    CREATE VIEW joined AS SELECT a.* FROM a JOIN b ON a.id = b.id AND b.s <> 'none' AND b.x <> 0;
    CREATE VIEW sought AS SELECT * FROM a WHERE EXISTS (SELECT FROM b WHERE b.id = a.id AND b.s <> 'none' AND b.x <> 0);
    CREATE VIEW drawn AS SELECT * FROM a WHERE s <> CASE WHEN random() < 2 THEN 'none' END AND x > floor(random());
    CREATE VIEW remaining AS SELECT * FROM a EXCEPT SELECT * FROM a WHERE s = 'none' OR x = 0";
const TABLES: &[&str] = &["a", "b", "c"];
/// Each hides the rows on which [`failing`] fails.
const VIEWS: &[&str] = &["filtered", "joined", "sought", "drawn", "remaining"];
/// So do these, which are no views.
const SUBQUERIES: &[&str] = &[
    "(SELECT * FROM a EXCEPT SELECT * FROM a WHERE s = 'none' OR x = 0)",
    "(SELECT * FROM b EXCEPT ALL SELECT * FROM a WHERE s = 'none' OR x = 0)",
    "(WITH w AS (SELECT a.* FROM a JOIN b USING (id) WHERE b.s <> 'none' AND b.x <> 0) SELECT * FROM w WHERE EXISTS (TABLE w))",
];
/// It reads no column, and fails. Only a hidden row leads to it. PostgreSQL 15 lets one do so, and is given 1 in its place.
const TRAP: &str = "1 / (length(current_user) / 9999)";
/// Columns, each with their type and with values that they hold.
const ALIKE: &[(&str, &str, &[&str])] = &[
    ("n", "numeric", &["10", "10.0", "10.00", "2.5", "2.50"]),
    ("r", "float8", &["0", "-0", "NaN"]),
    ("v", "interval", &["1 mon", "30 days", "720:00:00", "1 day", "24:00:00"]),
];

#[test]
fn no_plan_confuses_equal_values_or_fails_on_a_hidden_row() {
    let server = Server::start();
    let (mut postgres, mut database, mut random) = (server.connect().0, Database::new(SCHEMA), Queries::new());
    // PostgreSQL hides a view's rows only on request, and under EXCEPT by itself.
    let barriers = Vec::from_iter(VIEWS.iter().map(|view| format!("ALTER VIEW {view} SET (security_barrier)")));
    postgres.batch_execute(&format!("SET jit = off; {SCHEMA}; {}", barriers.join(";"))).unwrap();
    let mut wrong = Vec::new();
    for _ in 0..setting("QUERIES", 2000) {
        let statement = statement(&mut random);
        let expected = match postgres.simple_query(&format!("BEGIN; {}", statement.replace(TRAP, "1"))) {
            Ok(messages) => messages.iter().filter_map(brief).collect::<Vec<_>>().join(";"),
            Err(error) => error.code().unwrap().code().to_owned(),
        };
        assert!(!expected.starts_with("42") || expected.len() != 5 || expected.contains([',', ';']), "{statement}");
        postgres.batch_execute("ROLLBACK").unwrap();
        wrong.extend((0..PLANS).find_map(|plan| {
            random.mislead(&mut database, plan);
            let answer = undone(&mut database, &statement);
            (sorted(&answer) != sorted(&expected)).then(|| format!("{statement}\n  {answer:.80}, not {expected:.80}"))
        }));
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong[..wrong.len().min(20)].join("\n"));
}

/// PostgreSQL 15 is no judge of this, since it tests such a condition before it groups.
#[test]
fn a_condition_on_a_key_keeps_whole_groups() {
    let (mut database, mut random) = (Database::new(SCHEMA), Queries::new());
    for _ in 0..setting("QUERIES", 2000) / 10 {
        let ((key, _, values), table) = (random.of(ALIKE), random.of(TABLES));
        let groups = random.of(&[
            format!("SELECT min(id), count(*) FROM {table} GROUP BY {key} HAVING"),
            format!("SELECT m, c FROM (SELECT {key}, min(id) m, count(*) c FROM {table} GROUP BY 1) t WHERE"),
            format!("SELECT id, c FROM (SELECT {key}, id, count(*) OVER (PARTITION BY {key}) c FROM {table}) t WHERE"),
            format!("SELECT id FROM (SELECT DISTINCT ON ({key}) {key}, id FROM {table} ORDER BY 1, 2) t WHERE"),
        ]);
        let all = undone(&mut database, &format!("{groups} true"));
        let query = format!("{groups} {key}::text = '{}'", random.of(values));
        for plan in 0..PLANS {
            random.mislead(&mut database, plan);
            let some = undone(&mut database, &query);
            assert!(all.contains(';'), "{query}: {all}");
            assert!(sorted(&some).iter().all(|row| sorted(&all).contains(row)), "{query}: {some} is not among {all}");
        }
    }
}

fn sorted(answer: &str) -> Vec<&str> {
    let mut rows = Vec::from_iter(answer.split_terminator(';'));
    rows.sort_unstable();
    rows
}

fn statement(random: &mut Queries) -> String {
    let (table, key, way) = (random.of(TABLES), random.of(ALIKE).0, random.way());
    let on_table = filter(random, table, "t", 1);
    let from = source(random);
    let (filter, shown) = (filter(random, from, "t", 1), "t.id, t.n::text, t.r::text, t.v::text");
    match random.below(9) {
        0 => format!("DELETE FROM {table} t WHERE {on_table} RETURNING {shown}"),
        1 => {
            let (column, _, values) = random.of(ALIKE);
            format!("UPDATE {table} t SET {column} = '{}' WHERE {on_table} RETURNING {shown}", random.of(values))
        }
        2 => format!("SELECT t.id, t.{key}::text FROM {from} t WHERE {filter} ORDER BY t.{key} {way}, t.id LIMIT 7"),
        3 => format!("SELECT t.{key}::text FROM {from} t WHERE {filter}"),
        4 | 5 => {
            let (kind, other) = (random.of(&["", "", "LEFT", "FULL"]), source(random));
            let last = term(random, other, "u", 0);
            format!(
                "SELECT t.id, u.id, t.{key}::text, u.{key}::text FROM {from} t {kind} JOIN {other} u ON t.{key} = u.{key} WHERE {filter} AND {last}"
            )
        }
        // The only condition fails on any row, so the statement must.
        6 => {
            let (column, operator) =
                (random.of(&["x", "x", "id", "n", "n", "r"]), random.of(&["=", "=", "=", "<", ">="]));
            let bound = random.of(&["(SELECT s::int FROM b WHERE id = 9)", "1 / (SELECT x FROM b WHERE id = 4)"]);
            let limit = random.of(&["", "LIMIT 1", "LIMIT 3"]);
            let order = random.of(&[column, "x", "r"]);
            let query =
                format!("SELECT id FROM {table} WHERE {column} {operator} {bound} ORDER BY {order} {way} {limit}");
            random.of(&[format!("DELETE FROM {table} WHERE id IN ({query})"), query])
        }
        _ => format!("SELECT {shown} FROM {from} t WHERE {filter}"),
    }
}

fn source(random: &mut Queries) -> &'static str {
    let kind = random.of(&[TABLES, TABLES, TABLES, TABLES, VIEWS, VIEWS, SUBQUERIES]);
    random.of(kind)
}

fn filter(random: &mut Queries, from: &str, name: &str, depth: usize) -> String {
    Vec::from_iter((0..random.of(&[1, 2, 2])).map(|_| term(random, from, name, depth))).join(" AND ")
}

fn failing(random: &mut Queries, name: &str) -> String {
    random.of(&[format!("{name}.s::int"), format!("2 / {name}.x")])
}

fn term(random: &mut Queries, from: &str, name: &str, depth: usize) -> String {
    let (column, of, values) = random.of(ALIKE);
    let (value, operator) = (random.of(values), random.of(&["=", "=", "=", "<>", "<", ">="]));
    match random.below(if depth > 0 { 11 } else { 7 }) {
        2 if VIEWS.contains(&from) => {
            let is_hidden = random.of(&[format!("{name}.x = 0"), format!("{name}.s = 'none'")]);
            random.of(&[
                format!("CASE WHEN {is_hidden} THEN {TRAP} = 1 ELSE true END"),
                format!("(NOT coalesce({is_hidden}, false) OR {TRAP} = 1)"),
                format!("coalesce(CASE WHEN {is_hidden} THEN NULL ELSE 1 END, {TRAP}) = 1"),
            ])
        }
        0 | 1 if !TABLES.contains(&from) => format!("{} {operator} 1", failing(random, name)),
        0 => format!("{name}.x {operator} 1"),
        1..=3 => format!("{name}.{column} {operator} '{value}'::{of}"),
        4 if random.below(2) == 0 => {
            let computed = random.of(&["(SELECT min(x) + 1 FROM b)", "sign(length(current_user))::int", "one()"]);
            format!("{name}.x {operator} {computed}")
        }
        4 => format!("{name}.{column} IN ('{value}', '{}')", random.of(values)),
        5 | 6 => format!("{name}.{column}::text {} '{value}'", random.of(&["=", "<>"])),
        kind => {
            let (inner, not) = (source(random), random.of(&["", "", "NOT"]));
            let (own, key) = (term(random, inner, "i", 0), random.of(&["id", "x", "n", "v"]));
            let rest = random.of(&[own.clone(), format!("i.{column}::text = {name}.{column}::text")]);
            let related = format!("FROM {inner} i WHERE i.{key} = {name}.{key} AND {rest}");
            match kind {
                7 => format!("{name}.{column} = '{value}' AND {not} EXISTS (SELECT {related})"),
                8 => format!("(SELECT count(*) {related}) {operator} 1"),
                9 if !TABLES.contains(&inner) => {
                    format!("{name}.x {not} IN (SELECT {} FROM {inner} i WHERE {own})", failing(random, "i"))
                }
                _ => format!("{name}.{key} {not} IN (SELECT i.{key} FROM {inner} i WHERE {own})"),
            }
        }
    }
}

/// Whole numbers and short fractions are where a tie or a halfway point has few digits.
#[test]
fn floats_print_as_in_postgres() {
    let server = Server::start();
    let (mut postgres, mut random) = (server.connect().0, crate::random_plans::Queries::new());
    let mut bits = || (0..4).fold(0u64, |bits, _| bits << 16 | random.below(1 << 16) as u64);
    let mut doubles = Vec::from_iter((0..2047).map(|power| f64::from_bits(power << 52)));
    for _ in 0..crate::random_plans::setting("FLOATS", 30_000) {
        let (scale, decimal) = (2f64.powi((bits() % 60) as i32 - 20), format!("{}e{}", bits() % 10_000, bits() % 30));
        doubles.extend([f64::from_bits(bits()), (bits() >> (bits() % 48)) as f64 * scale, decimal.parse().unwrap()]);
    }
    let reals = Vec::from_iter(doubles.iter().map(|&it| it as f32));
    let query = "SELECT d::text, r::text FROM unnest($1::float8[], $2::real[]) u (d, r)";
    for ((row, &double), &real) in postgres.query(query, &[&doubles, &reals]).unwrap().iter().zip(&doubles).zip(&reals)
    {
        let ours = [tidemark_value::Value::Float(double), tidemark_value::Value::Real(real)].map(|it| it.to_string());
        assert_eq!(ours, [0, 1].map(|at| row.get::<_, String>(at)));
    }
}
