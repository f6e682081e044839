//! Random views, defaults, checks and foreign keys in two schemas, with DDL around them, on the engine and on PostgreSQL.
//!
//! Names come from a small stock, so that they often hide one another. The engine may refuse a statement with `0A000`. Whatever
//! both accept must leave every table and view with the same rows.

use postgres::{Client, SimpleQueryMessage};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use tidemark_value::{SqlError, sqlstate};

use crate::database::Database;
use crate::scripts::Server;

const ROUNDS: usize = 60;
const STEPS: usize = 120;
const SCHEMA: &str = "
    CREATE SCHEMA one; CREATE SCHEMA two;
    CREATE TABLE one.p (id int PRIMARY KEY, a int, b int); INSERT INTO one.p VALUES (1, 2, 3), (2, 3, 1), (3, 1, 5);
    CREATE TABLE two.p (id int PRIMARY KEY, b int, c int); INSERT INTO two.p VALUES (1, 1, 1), (3, 2, 7), (5, 3, 2);
    CREATE TABLE two.q (id int PRIMARY KEY, a int, c int); INSERT INTO two.q VALUES (2, 1, 3), (3, 3, 1);
    CREATE FUNCTION two.f(numeric) RETURNS int LANGUAGE sql AS 'SELECT ($1 + 1)::int'";
const RELATIONS: &str = "SELECT relnamespace::regnamespace::text || '.' || relname FROM pg_class
    WHERE relkind IN ('r', 'v') AND relnamespace::regnamespace::text IN ('one', 'two')";

/// What each mark in a statement may stand for. The same mark twice may stand for two things.
const STOCKS: [(char, &[&str]); 7] = [
    ('T', &["p", "p", "q", "q", "a", "one.p", "two.p", "two.q"]),
    ('V', &["v", "w", "x"]),
    ('C', &["a", "a", "b", "b", "c", "c", "id", "q"]),
    ('R', &["p", "q", "a"]),
    ('N', &["1", "2", "3", "5", "7"]),
    ('Y', &["int", "bigint", "numeric"]),
    ('S', &["one", "two"]),
];
/// Capitals are marks, so SQL's own words are in lower case.
const STATEMENTS: [&str; 34] = [
    "create view V as select C from T",
    "create view V as select C / 2 as a, f(C) as b from T",
    "create view V as select id from T where C in (select C from T)",
    "create view V as select l.id from T l where exists (select 1 from T r where C = l.C)",
    "create view V as select count(*) from T l natural join T r",
    "create view V as select l.C from T l join T r using (C)",
    "create view V as select C as a from T order by a limit 1",
    "create view V as select count(*) from (select distinct * from V) s",
    "create view V as select z from T t (x, y, z)",
    "create view V as select R.C + 1 as b from R group by R.C + 1",
    "create view V as select id from T where exists (select 1 from V where C = N)",
    "create or replace view V as select a, id as c from T",
    "create table R (id int primary key, a int default f(N), b int check (f(b) <> N))",
    "create function f(Y) returns int language sql as 'select N'",
    "drop function f(Y) cascade",
    "alter table T rename C to C",
    "alter table T rename C to C",
    "alter table T rename to R",
    "alter table T set schema S",
    "alter table T add C int default N",
    "alter table T drop C",
    "alter table T drop C cascade",
    "alter table T alter C type Y",
    "alter table T alter C set default f(N)",
    "alter table T add check (f(C) / 2 <> N) not valid",
    "alter table T add check (C / 2 <> N) not valid",
    "alter table T add foreign key (a) references T on update cascade on delete cascade not valid",
    "drop view V",
    "drop view V cascade",
    "insert into T (id) values (N + N)",
    "insert into T (id, C) values (N + N, N)",
    "update T set C = N where id = N",
    "update T set id = id + 10 where id = N",
    "delete from T where id = N",
];

#[test]
fn the_engine_and_postgres_agree_on_random_changes_of_the_schema() {
    let server = Server::start();
    let (mut postgres, mut runner, mut accepted) = (server.connect().0, TestRunner::deterministic(), 0);
    for _ in 0..ROUNDS {
        let (mut database, mut history) = (Database::new(SCHEMA), String::new());
        postgres.batch_execute(&format!("DROP SCHEMA IF EXISTS one, two CASCADE; {SCHEMA}")).unwrap();
        for _ in 0..STEPS {
            let (path, text) = step().new_tree(&mut runner).unwrap().current();
            if run_on_both(path, &text, &mut database, &mut postgres, &history) {
                history += &format!("SET search_path = {path}; {text};\n");
                accepted += 1;
                for name in rows(RELATIONS, &mut postgres) {
                    let query = format!("SELECT * FROM {name}");
                    let answer = database.answer(&query);
                    let mut ours = Vec::from_iter(answer.split(';').filter(|row| !row.is_empty()));
                    ours.sort_unstable();
                    assert_eq!(ours, rows(&query, &mut postgres), "{name} after\n{history}");
                }
            }
        }
    }
    assert!(accepted > ROUNDS * STEPS / 5, "only {accepted} statements were accepted");
}

/// A search path and a statement.
fn step() -> impl Strategy<Value = (&'static str, String)> {
    let paths = prop::sample::select(vec!["one, two", "two, one", "two"]);
    (paths, prop::sample::select(STATEMENTS.to_vec()), any::<[Index; 8]>()).prop_map(|(path, pattern, choices)| {
        let mut choices = choices.iter();
        let fill = |letter: char| match STOCKS.iter().find(|(mark, _)| *mark == letter) {
            Some((_, stock)) => (*choices.next().unwrap().get(stock)).to_owned(),
            None => letter.to_string(),
        };
        (path, pattern.chars().map(fill).collect())
    })
}

/// It commits on both or on neither, and returns which.
fn run_on_both(path: &str, text: &str, database: &mut Database, postgres: &mut Client, history: &str) -> bool {
    let theirs = postgres.batch_execute(&format!("BEGIN; SET LOCAL search_path = {path}; {text}"));
    let theirs = theirs.map_err(|error| error.code().unwrap().code().to_owned());
    let mut ours = Ok(());
    let outcome = database.transaction(|database| {
        database.engine.set_search_path(Some(path), None, &mut database.memory)?;
        ours =
            tidemark_sql::Error::apart(database.execute(text, &[]))?.map(drop).map_err(|error| error.code.to_string());
        database.engine.set_search_path(None, None, &mut database.memory)?;
        if ours.is_ok() && theirs.is_ok() {
            Ok(())
        } else {
            Err(SqlError::new(sqlstate::QUERY_CANCELED, "undone").into())
        }
    });
    let is_refused = |outcome: &Result<(), String>| outcome.as_ref().is_err_and(|code| code == "0A000");
    assert!(
        ours.is_ok() == theirs.is_ok() || is_refused(&ours) || is_refused(&theirs),
        "{ours:?} where PostgreSQL gives {theirs:?} for the last of\n{history}SET search_path = {path}; {text};"
    );
    postgres.batch_execute(if outcome.is_ok() { "COMMIT" } else { "ROLLBACK" }).unwrap();
    outcome.is_ok()
}

/// Sorted, and each as the engine's [`Database::answer`] has it.
fn rows(query: &str, postgres: &mut Client) -> Vec<String> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("null"))).join(","))
        }
        _ => None,
    };
    let mut rows = Vec::from_iter(postgres.simple_query(query).unwrap().into_iter().filter_map(row));
    rows.retain(|row| !row.is_empty());
    rows.sort_unstable();
    rows
}
