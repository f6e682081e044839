//! Partial, expression and covering indexes, and a generated column, give PostgreSQL's rows and errors, under every plan and while they are built.
//!
//! Conditions are made of the indexes' own predicates, a little changed, so that many only just imply one, or only just do not.
//! `TABLES` and `SEED` in the environment give a longer run, or another.

use postgres::Client;

use crate::database::Database;
use crate::random::brief;
use crate::random_plans::{Queries, setting, undone};
use crate::scripts::Server;

const STATEMENTS: usize = 120;
const HALF: &str =
    "CREATE FUNCTION half(x bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN x / 2; END'";
const NUMBERS: [&str; 10] =
    ["half(id % 9)", "g", "a", "a", "b", "b", "a + b", "coalesce(a, 2)", "nullif(b, 1)", "length(s)"];
const GIVEN: &str = "port, id, a, b, f, s, n";
const TEXTS: [&str; 3] = ["s", "lower(s)", "s || 'x'"];
const OPERATORS: [&str; 6] = ["=", "<>", "<", "<=", ">", ">="];
/// A row that breaks two indexes may be told of either.
const ERRORS_OF_ROWS: [&str; 2] = ["23505", "22012"];

struct Trial {
    random: Queries,
    postgres: Client,
    database: Database,
    /// The columns and the predicate of each index that was asked for.
    indexes: Vec<(String, String)>,
    partial_plans: usize,
}

#[test]
fn random_indexes_agree_with_postgres() {
    let server = Server::start();
    let (postgres, database) = (server.connect().0, Database::new(""));
    let mut trial = Trial { random: Queries::new(), postgres, database, indexes: vec![], partial_plans: 0 };
    trial.postgres.batch_execute(HALF).unwrap();
    let tables = setting("TABLES", 40) as usize;
    for number in 0..tables {
        let (key, rows) = (["id", "port, id"][number % 2], trial.random.of(&[0, 12, 40, 40, 600]));
        (trial.database, trial.indexes) = (Database::new(HALF), vec![]);
        trial.postgres.batch_execute("DROP TABLE IF EXISTS t").unwrap();
        trial.change(&format!(
            "CREATE TABLE t (port text, id int, a int, b int, f bool, s text, n numeric,
                g int GENERATED ALWAYS AS (ascii(s) % 3 + id % 2) STORED, PRIMARY KEY ({key}))"
        ));
        trial.change(&format!(
            "INSERT INTO t SELECT (ARRAY['SGSIN', 'AE1'])[i % 2 + 1], i, nullif(i % 7, 6), nullif(i % 5, 4), nullif(i % 3, 2) > 0,
                (ARRAY['a', 'A', 'b', 'Bb'])[i / 3 % 5], i % 4 / 2.0 FROM generate_series(1, {rows}) i"
        ));
        for step in 0..STATEMENTS {
            match if step < 5 { 0 } else { trial.random.below(24) } {
                0 => trial.make_index(),
                1 => trial.alter(),
                2 | 3 => trial.database.build_indexes(1),
                4..=9 => trial.write(),
                _ => trial.read(),
            }
        }
        trial.compare("SELECT * FROM t ORDER BY port, id");
    }
    assert!(trial.partial_plans > 20 * tables, "only {} plans used a partial index", trial.partial_plans);
}

/// It finds the functions, operators and casts in PostgreSQL's catalog, so a new built-in is checked too.
#[test]
fn an_index_takes_just_the_built_ins_that_are_immutable_in_postgres() {
    let server = Server::start();
    let types = "int2 int4 int8 numeric float4 float8 bool text varchar bpchar name bytea uuid date time timestamp timestamptz \
                 interval json jsonb inet _int4 _text";
    let column = |of: &str| format!("c{of} {}", of.strip_prefix('_').map_or(of.to_owned(), |it| format!("{it}[]")));
    let table =
        format!("CREATE TABLE t (id int PRIMARY KEY, {})", Vec::from_iter(types.split(' ').map(column)).join(", "));
    let (mut postgres, mut database) = (server.connect().0, Database::new(&table));
    postgres.batch_execute(&table).unwrap();
    let calls = "
        WITH own AS (SELECT atttypid AS of, attname::text AS name FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 1),
        fits AS (SELECT * FROM own UNION ALL SELECT oid, CASE WHEN typname LIKE '%array' THEN 'c_int4' ELSE 'cint4' END
            FROM pg_type WHERE typname LIKE 'any%')
        SELECT format('%I(%s)', proname, (SELECT string_agg(coalesce(name, 'missing'), ', ' ORDER BY place)
            FROM unnest(proargtypes::oid[]) WITH ORDINALITY u (of, place) LEFT JOIN fits USING (of)))
            FROM pg_proc WHERE prokind = 'f' AND NOT proretset AND pronamespace = 'pg_catalog'::regnamespace
        UNION SELECT format('%s %s %s', l.name, operator, r.name) FROM own l, own r,
            unnest('{+,-,||,=,<}'::text[]) operator
        UNION SELECT format('%s::%s', l.name, r.of::regtype) FROM own l, own r";
    let (mut differences, mut compared) = (Vec::new(), 0);
    for call in postgres.query(calls, &[]).unwrap() {
        let index = format!("CREATE INDEX ON t ((({}) IS NULL))", call.get::<_, &str>(0));
        let ours = undone(&mut database, &index);
        if ["", "42P17"].contains(&&*ours) {
            let theirs = answer(&mut postgres, &format!("BEGIN; {index}"));
            postgres.batch_execute("ROLLBACK").unwrap();
            compared += 1;
            differences
                .extend((["", "42P17"].contains(&&*theirs) && ours != theirs).then(|| format!("{index}: {ours}")));
        }
    }
    assert!(compared > 500 && differences.is_empty(), "of {compared}:\n{}", differences.join("\n"));
}

pub fn answer(postgres: &mut Client, statement: &str) -> String {
    match postgres.simple_query(statement) {
        Ok(messages) => Vec::from_iter(messages.iter().filter_map(brief)).join(";"),
        Err(error) => error.code().expect("the server has answered").code().to_owned(),
    }
}

impl Trial {
    fn make_index(&mut self) {
        let is_unique = self.random.below(3) == 0;
        let mut columns = Vec::from_iter((0..=self.random.below(2)).map(|_| match self.random.below(12) {
            0 => "(12 / (a - 5))".to_owned(),
            1 => self.random.of(&["n", "f", "(n * 2)", "(a > b)", "(CASE a WHEN 1 THEN b END)"]).to_owned(),
            2..=4 => format!("({})", self.random.of(&TEXTS)),
            _ => format!("({})", self.random.of(&NUMBERS)),
        }));
        if is_unique {
            columns.insert(0, self.random.of(&["port", "port, (id / 2)", "port, (id % 50)"]).to_owned());
        }
        let predicate = if self.random.below(5) == 0 { String::new() } else { self.condition(1) };
        let (unique, kind) =
            (if is_unique { "UNIQUE" } else { "" }, if predicate.is_empty() { "whole" } else { "part" });
        let (columns, include) = (columns.join(", "), self.random.of(&["", "", "INCLUDE (b, f)", "INCLUDE (n, s, a)"]));
        let filter = if predicate.is_empty() { String::new() } else { format!("WHERE {predicate}") };
        self.change(&format!("CREATE {unique} INDEX {kind}{} ON t ({columns}) {include} {filter}", self.indexes.len()));
        self.indexes.push((columns, predicate));
    }

    fn alter(&mut self) {
        let number = self.random.below(self.indexes.len());
        let statement = self.random.of(&[
            format!("DROP INDEX IF EXISTS part{number}"),
            "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b".to_owned(),
            "ALTER TABLE t ALTER a TYPE bigint".to_owned(),
            "ALTER TABLE t DROP f; ALTER TABLE t ADD f bool DEFAULT true".to_owned(),
        ]);
        self.change(&statement);
    }

    fn write(&mut self) {
        let (port, id) = (self.random.of(&["SGSIN", "AE1"]), self.random.below(60));
        let values = [self.number(), self.number(), self.random.of(&["true", "false", "NULL"]).to_owned(), self.text()];
        let (columns, predicate) = self.random.of(&self.indexes);
        let arbiter = match self.random.below(4) {
            0 => format!("({columns})"),
            _ => format!("({columns}) WHERE {}", self.near(&predicate)),
        };
        let conflict = self.random.of(&[
            String::new(),
            "ON CONFLICT DO NOTHING".to_owned(),
            format!("ON CONFLICT {arbiter} DO NOTHING"),
            format!("ON CONFLICT {arbiter} DO UPDATE SET a = excluded.b, f = NOT t.f"),
        ]);
        let set = self.random.of(&["a = b, b = a", "f = NOT f", "s = upper(s)", "a = NULL", "b = 2", "a = 5", "n = 1"]);
        let statement = match self.random.below(6) {
            0..=2 => {
                format!(
                    "INSERT INTO t ({GIVEN}) VALUES ('{port}', {id}, {}, 1.0) {conflict} RETURNING *",
                    values.join(", ")
                )
            }
            3 => format!("UPDATE t SET {set}, port = '{port}', id = {} WHERE id = {id} AND port = 'AE1'", id + 1),
            4 => format!(
                "WITH w AS (UPDATE t SET {set} WHERE {} AND id = {id} RETURNING id) SELECT count(*) FROM w",
                self.filter()
            ),
            _ => format!(
                "WITH w AS (DELETE FROM t WHERE {} AND id % 7 = 1 RETURNING id) SELECT sum(id) FROM w",
                self.filter()
            ),
        };
        self.change(&statement);
    }

    fn read(&mut self) {
        let (filter, number, way) = (self.filter(), self.random.of(&NUMBERS), self.random.way());
        let statement = self.random.of(&[
            format!("SELECT count(*), sum(id) FROM t WHERE {filter}"),
            format!("SELECT id, b, f FROM t WHERE {filter} ORDER BY port, id"),
            format!("SELECT min({number}), max({number}) FROM t WHERE {filter}"),
            format!("SELECT {number} FROM t WHERE {filter} ORDER BY 1 {way} LIMIT 4"),
            format!("SELECT count(*), sum(id) FROM generate_series(0, 3) g LEFT JOIN t ON {number} = g AND {filter}"),
            format!("SELECT count(*), sum(id) FROM generate_series(0, 3) g LEFT JOIN t ON {number} = g WHERE {filter}"),
            format!("SELECT count(*) FROM t RIGHT JOIN generate_series(0, 1) g ON {filter} FULL JOIN (SELECT 1 x) y ON x = g"),
            format!("SELECT g FROM generate_series(0, 6) g WHERE NOT EXISTS (SELECT FROM t WHERE {number} = g AND {filter}) ORDER BY 1"),
            format!("SELECT count(*) FROM (SELECT id AS other FROM t WHERE {filter}) o JOIN t ON a = other"),
            format!("WITH w AS (DELETE FROM t WHERE {filter} RETURNING id) SELECT count(*), sum(id) FROM w"),
            format!("WITH w AS (UPDATE t SET n = n WHERE {filter} RETURNING id) SELECT count(*), sum(id) FROM w"),
        ]);
        self.compare(&statement);
    }

    /// Runs it under several plans, and takes it back.
    fn compare(&mut self, statement: &str) {
        let expected = answer(&mut self.postgres, &format!("BEGIN; {statement}"));
        self.postgres.batch_execute("ROLLBACK").unwrap();
        for plan in 0..4 {
            self.random.mislead(&mut self.database, plan);
            let explained = undone(&mut self.database, &format!("EXPLAIN {statement}"));
            assert_eq!(
                undone(&mut self.database, statement),
                expected,
                "{statement}\n{explained}\n{:#?}",
                self.indexes
            );
            self.partial_plans += usize::from(explained.contains("using part"));
        }
        self.database.guesses = None;
    }

    fn change(&mut self, statement: &str) {
        let expected = answer(&mut self.postgres, &format!("BEGIN; {statement}"));
        let ours = self.database.answer(statement);
        // The two prove slightly different implications, and refuse what they cannot prove.
        let is_unproved = statement.contains(") WHERE ") && expected == "42P10" && ours != "42P10";
        if is_unproved {
            self.postgres.batch_execute("ROLLBACK").unwrap();
            return self.copy_rows_to_postgres();
        }
        self.postgres.batch_execute("COMMIT").unwrap();
        let are_both_of_rows = [&ours, &expected].iter().all(|it| ERRORS_OF_ROWS.contains(&it.as_str()));
        assert!(ours == expected || are_both_of_rows, "{statement}: {ours}, not {expected}\n{:#?}", self.indexes);
    }

    /// PostgreSQL's indexes must take them all.
    fn copy_rows_to_postgres(&mut self) {
        let rows = self.database.answer("SELECT coalesce(json_agg(t), '[]') FROM t");
        let copy = format!(
            "DELETE FROM t; INSERT INTO t ({GIVEN}) SELECT {GIVEN} FROM json_populate_recordset(NULL::t, '{rows}')"
        );
        self.postgres.batch_execute(&copy).unwrap();
    }

    fn filter(&mut self) -> String {
        let (_, predicate) = self.random.of(&self.indexes);
        let (near, (_, other)) = (self.near(&predicate), self.random.of(&self.indexes));
        match self.random.below(6) {
            0 | 1 => near,
            2 => format!("({near} OR {} AND {})", self.near(&other), self.condition(0)),
            _ => format!("{near} AND {}", self.condition(0)),
        }
    }

    /// A condition like `predicate`.
    fn near(&mut self, predicate: &str) -> String {
        let mut words = Vec::from_iter(predicate.split(' ').map(str::to_owned));
        for _ in 0..self.random.of(&[0, 0, 1, 2, 4]) {
            let at = self.random.below(words.len());
            words[at] = match words[at].as_str() {
                word if OPERATORS.contains(&word) => self.random.of(&OPERATORS).to_owned(),
                word if word.parse::<u8>().is_ok() => self.number(),
                "AND" | "OR" => self.random.of(&["AND", "OR"]).to_owned(),
                "a" | "b" => self.random.of(&["a", "b"]).to_owned(),
                "IN" => "NOT IN".to_owned(),
                "NOT" => String::new(),
                word => word.to_owned(),
            };
        }
        let near = words.join(" ").replace("NOT NOT IN", "IN");
        match self.random.below(12) {
            _ if predicate.is_empty() => self.condition(1),
            0 => format!("NOT ({near})"),
            1 => format!("({near}) IS {}", self.random.of(&["TRUE", "NOT FALSE", "NULL", "NOT NULL", "NOT TRUE"])),
            _ => format!("({near})"),
        }
    }

    fn condition(&mut self, depth: usize) -> String {
        let (number, operator, not) =
            (self.random.of(&NUMBERS), self.random.of(&OPERATORS), self.random.of(&["", "NOT"]));
        match self.random.below(if depth > 0 { 17 } else { 12 }) {
            0..=2 => format!("{number} {operator} {}", self.number()),
            3 => format!("{} {operator} {number}", self.number()),
            4 => format!("{number} IS {not} NULL"),
            5 => format!("{number} {not} IN ( {} , {} )", self.number(), self.number()),
            6 => format!("{number} IS {not} DISTINCT FROM {}", self.number()),
            7 => self.random.of(&["f", "NOT f", "f = false", "f <> true", "f IS NOT TRUE", "f IS NULL"]).to_owned(),
            8 => format!("{} {operator} {}", self.random.of(&TEXTS), self.text()),
            9 => format!("{} {not} LIKE 'b%'", self.random.of(&TEXTS)),
            10 => format!("a {operator} b"),
            11 => format!("n {operator} {}", self.random.of(&["1", "1.0", "0.5"])),
            12 => format!("NOT ( {} )", self.condition(depth)),
            _ => format!("( {} {} {} )", self.condition(0), self.random.of(&["AND", "OR"]), self.condition(0)),
        }
    }

    fn number(&mut self) -> String {
        self.random.of(&["0", "1", "1", "2", "2", "3", "3", "4", "5", "NULL::int"]).to_owned()
    }

    fn text(&mut self) -> String {
        self.random.of(&["'a'", "'A'", "'b'", "'bb'", "'ax'", "NULL::text"]).to_owned()
    }
}
