//! Random queries give PostgreSQL's answers under every plan that the planner can choose.
//!
//! Each is planned by the statistics, and then by random guesses, which lead to any plan that some data could. `QUERIES` and `SEED` in
//! the environment give a longer run, or another.

use proptest::prelude::Rng as _;
use proptest::test_runner::{RngAlgorithm, TestRng};
use tidemark_base::Stop;
use tidemark_sql::{Engine, Error, Guesses};

use crate::database::Database;
use crate::random::brief;
use crate::scripts::Server;

/// `a` and `b` have a home, and the others an owner column. Not all of `d` is held, so some queries are refused.
/// All have the columns that [`Queries::column`] names.
const SCHEMA: &str = "
    CREATE TABLE a (id int PRIMARY KEY, port text, x int, y int, z int NOT NULL, flag bool, day date, note text);
    CREATE TABLE b (id int PRIMARY KEY, port text, x int, y int, z int NOT NULL, flag bool, day date, note text);
    CREATE TABLE copied (port text, id int, x int, y int, z int NOT NULL, flag bool, day date, note text, PRIMARY KEY (port, id));
    CREATE TABLE d (port text, z int, id int, x int, y int, flag bool, day date, note text, PRIMARY KEY (port, z, id));
    CREATE INDEX ON a (x); CREATE INDEX ON a (y, z); CREATE INDEX ON a (flag, day); CREATE INDEX ON a (note);
    CREATE UNIQUE INDEX ON b (y); CREATE INDEX ON b (z DESC, x); CREATE INDEX ON b (day);
    CREATE INDEX ON copied (x, y); CREATE INDEX ON copied (z); CREATE INDEX ON d (y);
    CREATE VIEW made AS SELECT i AS id, CASE WHEN i % 3 = 0 THEN 'AE1' ELSE 'SGSIN' END AS port, nullif(i % 7, 6) AS x,
        nullif(i * 5 % 11, 3) AS y, i % 4 AS z, nullif(i % 5, 4) > 1 AS flag, date '2026-01-01' + nullif(i % 6, 5) AS day,
        'n' || nullif(i % 13, 7) AS note FROM generate_series(1, 40) i;
    INSERT INTO a SELECT * FROM made;
    INSERT INTO b SELECT id, port, x, CASE WHEN id % 4 > 0 THEN id - 1 END, z, flag, day, note FROM made WHERE id < 14;
    INSERT INTO copied SELECT port, id / 2, x, y, z, flag, day, note FROM made WHERE id % 6 IN (0, 1, 2);
    INSERT INTO d SELECT port, z, id % 9, x, y, flag, day, note FROM made WHERE id < 17;
    CREATE VIEW joined AS SELECT a.id, b.port, a.x, b.y, a.z, b.flag, a.day, b.note FROM a JOIN b ON b.id = a.y";
const COLUMNS: &str = "id, port, x, y, z, flag, day, note";
const OUT_OF_SCOPE: &str = "55T03";
pub const PLANS: usize = 6;

#[test]
fn every_plan_gives_the_answer_of_postgres() {
    let server = Server::start();
    let (mut postgres, mut database) = (server.connect().0, Database::new(SCHEMA));
    postgres.batch_execute(SCHEMA).unwrap();
    database.memory.copy_from([&["BEANR", "NLRTM", "USLAX"]; 3]);
    let mut queries = Queries::new();
    let (count, mut plans, mut refused) = (setting("QUERIES", 1200), 0, 0);
    for _ in 0..count {
        let (query, is_ordered) = queries.statement();
        let tidy = |answer: &str| {
            let mut rows = Vec::from_iter(answer.split(';'));
            rows.sort_by_key(|&row| if is_ordered { "" } else { row });
            rows.join(";")
        };
        let messages = postgres
            .simple_query(&format!("BEGIN; {query}; ROLLBACK"))
            .unwrap_or_else(|error| panic!("{query}: {error:?}"));
        let mut expected = tidy(&messages.iter().filter_map(brief).collect::<Vec<_>>().join(";"));
        let mut shown = std::collections::BTreeSet::new();
        for plan in 0..PLANS {
            queries.mislead(&mut database, plan);
            let answer = undone(&mut database, &query);
            if plan == 0 {
                // Then every plan must be refused.
                if answer == OUT_OF_SCOPE {
                    (expected, refused) = (answer.clone(), refused + 1);
                }
                // Another node gives the very same rows in the same order, whatever it knows of the data, and whatever it spills.
                let engine = std::mem::replace(&mut database.engine, Engine::new());
                (database.memory.hides_rows_from_peeks, database.memory.spill_above) =
                    (true, Some(queries.below(3000)));
                assert_eq!(undone(&mut database, &query), answer, "{query}");
                (database.engine, database.memory.hides_rows_from_peeks) = (engine, false);
            }
            let explained = undone(&mut database, &format!("EXPLAIN {query}")).replace(';', "\n");
            assert_eq!(tidy(&answer), expected, "{query}\n{explained}");
            shown.insert(explained);
        }
        plans += shown.len() as u64;
    }
    assert!(refused < count / 10, "{refused} queries were refused");
    assert!(plans > 2 * count, "the guesses led to only {plans} plans for {count} queries");
}

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

pub fn undone(database: &mut Database, statement: &str) -> String {
    let answer = match statement.split_once("; ") {
        Some((write, query)) => database.execute(write, &[]).and_then(|_| database.execute(query, &[])),
        None => database.execute(statement, &[]),
    };
    database.memory.roll_back();
    match answer {
        Ok(answer) => crate::database::brief(&answer.rows),
        Err(Error::Sql(error)) => error.code.to_string(),
        Err(Error::Stop(Stop::NotHeld(_) | Stop::NotOwned(_))) => OUT_OF_SCOPE.to_owned(),
        Err(Error::Stop(stop)) => panic!("{statement}: {stop:?}"),
    }
}

pub struct Queries {
    random: TestRng,
    names: usize,
}

impl Queries {
    /// `SEED` in the environment gives others.
    pub fn new() -> Self {
        let seed = [setting("SEED", 1).to_be_bytes(); 4].concat();
        Self { random: TestRng::from_seed(RngAlgorithm::ChaCha, &seed), names: 0 }
    }

    /// Has the next statements planned by the statistics if `plan` is 0, and otherwise by random guesses.
    pub fn mislead(&mut self, database: &mut Database, plan: usize) {
        let highest = [40, 80, 160][plan % 3];
        let guesses = Vec::from_iter((0..400).map(|_| self.below(highest) as u8));
        database.guesses = Some((plan > 0).then(|| Box::new(Guesses(vec![guesses.into()]))));
        database.memory.spill_above = (plan % 2 == 1).then(|| self.below(3000));
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.random.next_u32() as usize % count
    }

    pub fn of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// With whether the order of its rows is settled.
    fn statement(&mut self) -> (String, bool) {
        let (from, names) = self.from(2, &[]);
        let filter = self.filter(&names, &names, 2);
        let (one, other) = (self.any_column(&names), self.any_column(&names));
        let limit = format!("LIMIT {} OFFSET {}", self.of(&[1, 3, 10]), self.of(&[0, 0, 2]));
        match self.below(17) {
            13 | 14 if one != other => {
                let (value, test) =
                    (self.column(&names), self.of(&["true", "p IS NULL", "q IS NOT NULL", "n > 1", "g <> 1"]));
                let sets =
                    self.of(&["ROLLUP (1, 2)", "CUBE (1, 2)", "1, ROLLUP (2)", "GROUPING SETS ((1, 2), (), 2, ())"]);
                let outputs = format!("{one} p, {other} q, grouping({one}, {other}) g, count({one}) n, max({value}) m");
                let groups = format!("SELECT {outputs} FROM {from} {filter} GROUP BY {sets}");
                (format!("SELECT * FROM ({groups}) q WHERE {test} ORDER BY 1 {}, 2, 3, 4 {limit}", self.way()), true)
            }
            15 => {
                let call = self.of(&[
                    "mode()",
                    "percentile_disc(0.3)",
                    "percentile_cont(0.7)",
                    "percentile_cont(ARRAY[1, 0.5])",
                ]);
                let order = format!("{} {}", self.column(&names), self.way());
                (format!("SELECT {one}, {call} WITHIN GROUP (ORDER BY {order}) FROM {from} {filter} GROUP BY 1"), false)
            }
            16 => (self.merge(&from, &names, &filter), true),
            0 => (format!("SELECT count(*), sum({}) FROM {from} {filter}", self.column(&names)), true),
            1 => (format!("SELECT min({0}), max({0}) FROM {from} {filter}", self.column(&names)), true),
            2 => (
                format!(
                    "SELECT {one}, count(*), max({}) FROM {from} {filter} GROUP BY 1 ORDER BY 1 {} {limit}",
                    self.column(&names),
                    self.way()
                ),
                true,
            ),
            3 => (
                format!("SELECT DISTINCT {one}, {other} FROM {from} {filter} ORDER BY 1 {}, 2 {limit}", self.way()),
                true,
            ),
            8 => (
                format!(
                    "SELECT DISTINCT ON (1) {one}, {other} FROM {from} {filter} ORDER BY 1 {}, 2 {limit}",
                    self.way()
                ),
                true,
            ),
            9 => (format!("SELECT count(*) FROM (SELECT DISTINCT {one} FROM {from} {filter} {limit}) q"), true),
            10 => {
                let value = self.column(&names);
                (
                    format!(
                        "SELECT {one}, {other}, count(DISTINCT {value}), sum({value}) FILTER (WHERE {value} > 2) FROM {from} {filter} GROUP BY 1, 2"
                    ),
                    false,
                )
            }
            4..=6 => {
                let (last, ways) = (self.column(&names), [self.way(), self.way()]);
                (
                    format!(
                        "SELECT {one}, {other}, {last} FROM {from} {filter} ORDER BY 1 {}, 2 {}, 3 {limit}",
                        ways[0], ways[1]
                    ),
                    true,
                )
            }
            7 => {
                let (table, names) = (self.of(&["a", "copied", "d"]), ["w".to_owned()]);
                let filter = self.filter(&names, &names, 2);
                (
                    format!(
                        "{} {filter} RETURNING w.id, w.z",
                        self.of(&[format!("UPDATE {table} w SET x = y"), format!("DELETE FROM {table} w")])
                    ),
                    false,
                )
            }
            _ => (format!("SELECT {one}, {other} FROM {from} {filter}"), false),
        }
    }

    /// No two rows of its source match the same row. A query that follows shows what it has done.
    fn merge(&mut self, from: &str, names: &[String], filter: &str) -> String {
        let (table, key, value) = (self.of(&["a", "copied"]), self.column(names), self.column(names));
        let source = format!("SELECT coalesce({key}, 0) * 4 AS k, max({value}) AS v FROM {from} {filter} GROUP BY 1");
        let clauses = [
            "MATCHED AND w.x < v THEN DELETE",
            "MATCHED AND w.flag THEN DO NOTHING",
            "NOT MATCHED AND v > 1 THEN INSERT (port, id, z, x) VALUES ('SGSIN', k + 500, 0, v)",
            "MATCHED THEN UPDATE SET y = v, x = w.y, id = w.id + 100",
            "NOT MATCHED THEN INSERT (port, id, z) VALUES ('AE1', k + 900, 1)",
        ];
        let always = self.below(clauses.len());
        let chosen = clauses.iter().enumerate().filter(|(at, _)| *at == always || self.below(2) == 0);
        let clauses = Vec::from_iter(chosen.map(|(_, clause)| *clause)).join(" WHEN ");
        let on = self.of(&["w.id = k AND w.port = 'SGSIN'", "w.id = k AND w.port IN ('SGSIN', 'AE1')"]);
        let shown =
            format!("SELECT count(*), sum(id * x), sum(id * y), sum(id) FROM {table} WHERE port IN ('SGSIN', 'AE1')");
        format!("MERGE INTO {table} w USING ({source}) s ON {on} WHEN {clauses}; {shown}")
    }

    pub fn way(&mut self) -> &'static str {
        self.of(&["", "", "", "DESC", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
    }

    /// With the names of its sources. Those may read the `outer` ones.
    fn from(&mut self, depth: usize, outer: &[String]) -> (String, Vec<String>) {
        let (mut from, first) = self.source(depth, outer);
        let mut names = vec![first];
        for _ in 0..self.of(&[0, 0, 0, 1, 1, 2, 3]).min(depth + 1) {
            let kind = self.of(&["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
            let is_lateral = !kind.starts_with(['R', 'F']) && self.below(5) == 0;
            let (source, name) = self.source(depth, if is_lateral { &names } else { &[] });
            let own = [name];
            let mut on = format!("{} = {}", self.column(&names), self.column(&own));
            names.extend(own.clone());
            match self.below(5) {
                0 => on += &format!(" AND {}.port = {}.port", names[0], own[0]),
                1 => on += &format!(" AND {}", self.term(&names, &names, 0)),
                _ => {}
            }
            from += &format!(
                " {kind} {} {source} ON {on}",
                if is_lateral && source.starts_with('(') { "LATERAL" } else { "" }
            );
        }
        (from, names)
    }

    fn source(&mut self, depth: usize, outer: &[String]) -> (String, String) {
        self.names += 1;
        let name = format!("t{}", self.names);
        if depth == 0 || self.below(3) > 0 {
            return (format!("{} {name}", self.of(&["a", "a", "b", "b", "copied", "copied", "d", "joined"])), name);
        }
        let plain = self.plain(depth - 1, outer);
        let query = match self.below(10) {
            0 => format!(
                "{plain} {} {}",
                self.of(&["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT ALL"]),
                self.plain(depth - 1, outer)
            ),
            1 => format!("{plain} ORDER BY {} {}, 1, 2, 3, 4, 5, 6, 7, 8 LIMIT 7", self.of(&[1, 3, 4, 5]), self.way()),
            2 => plain.replacen("SELECT", "SELECT DISTINCT", 1),
            3 => format!("SELECT DISTINCT ON (x) * FROM ({plain}) p ORDER BY x, 1, 2, 4, 5, 6, 7, 8"),
            4 => format!(
                "SELECT count(*)::int id, port, x, max(y) y, z % 2 z, bool_or(flag) flag, min(day) AS day, max(note) note FROM ({plain}) p GROUP BY 2, 3, 5"
            ),
            5 => format!(
                "SELECT id, port, x, (rank() OVER (PARTITION BY x, port ORDER BY y))::int y, z, flag, day, note FROM ({plain}) p"
            ),
            6 => format!(
                "WITH w AS {} ({plain}) SELECT * FROM w WHERE {}",
                self.of(&["", "MATERIALIZED"]),
                self.term(&["w".to_owned()], &["w".to_owned()], 0)
            ),
            _ => plain,
        };
        (format!("({query}) {name}"), name)
    }

    /// A query with all the [`COLUMNS`].
    fn plain(&mut self, depth: usize, outer: &[String]) -> String {
        let (from, names) = self.from(depth, &[]);
        let visible = [&names, outer].concat();
        let mut outputs = Vec::new();
        for column in COLUMNS.split(", ") {
            let value = format!("{}.{column}", self.of(&names));
            outputs.push(match self.below(12) {
                0 if column.len() == 1 => format!("coalesce({value}, 2) + 1 AS {column}"),
                1 if column == "y" => format!("(SELECT max(s.y) FROM b s WHERE s.x = {value}) AS y"),
                2 if column == "z" => format!("{} AS z", self.column(&visible)),
                _ => value,
            });
        }
        format!("SELECT {} FROM {from} {}", outputs.join(", "), self.filter(&names, &visible, depth))
    }

    fn filter(&mut self, names: &[String], visible: &[String], depth: usize) -> String {
        let terms = Vec::from_iter((0..self.of(&[0, 1, 1, 1, 2, 2])).map(|_| self.term(names, visible, depth)));
        if terms.is_empty() { String::new() } else { format!("WHERE {}", terms.join(" AND ")) }
    }

    fn column(&mut self, names: &[String]) -> String {
        format!("{}.{}", self.of(names), self.of(&["id", "x", "y", "z"]))
    }

    fn any_column(&mut self, names: &[String]) -> String {
        format!("{}.{}", self.of(names), self.of(&["id", "id", "x", "y", "y", "z", "z", "day", "port"]))
    }

    fn term(&mut self, names: &[String], visible: &[String], depth: usize) -> String {
        let (name, column, number) = (self.of(names), self.column(names), self.below(8));
        let operator = self.of(&["=", "=", "<", "<=", ">", ">=", "<>"]);
        match self.below(if depth > 0 { 21 } else { 15 }) {
            0..=3 => format!("{column} {operator} {number}"),
            4 | 5 => format!("{column} {operator} {}", self.column(visible)),
            6 => format!("{column} IN ({number}, {}, NULL)", self.below(8)),
            7 => format!("{column} IS {}", self.of(&["NULL", "NOT NULL", "NOT DISTINCT FROM 2"])),
            8 => format!("{column} IS NOT DISTINCT FROM {}", self.column(visible)),
            9 => self.of(&[
                format!("{name}.flag"),
                format!("NOT {name}.flag"),
                format!("{name}.flag IS FALSE"),
                format!("{name}.flag IS NULL"),
            ]),
            10 => format!("{name}.port = '{}'", self.of(&["SGSIN", "AE1"])),
            11 => format!(
                "{name}.day {operator} {} '2026-01-03 {}:00'",
                self.of(&["timestamp", "timestamptz"]),
                self.of(&["00", "12"])
            ),
            12 => format!("{name}.note LIKE 'n1{}'", self.of(&["%", "_", ""])),
            13 | 14 => {
                let own = [name];
                let names = if self.below(3) > 0 { &own[..] } else { names };
                format!(
                    "({} OR {} AND {})",
                    self.term(names, visible, 0),
                    self.term(names, visible, 0),
                    self.of(&["true", "true", "1 < 2"])
                )
            }
            kind => {
                let (from, inner) = self.from(depth - 1, &[]);
                let (own, both) = (self.column(&inner), [&inner, names].concat());
                let rest = match self.below(4) {
                    0 => format!("{}.port = {name}.port", inner[0]),
                    1 => self.term(&inner, &both, depth - 1),
                    _ => self.term(&inner, &inner, 0),
                };
                let not = self.of(&["", "", "NOT"]);
                match kind {
                    15..=17 => format!("{not} EXISTS (SELECT FROM {from} WHERE {own} = {column} AND {rest})"),
                    18 | 19 => format!("{column} {not} IN (SELECT {own} FROM {from} WHERE {rest})"),
                    _ => format!("{number} {operator} (SELECT count(*) FROM {from} WHERE {own} = {column} AND {rest})"),
                }
            }
        }
    }
}
