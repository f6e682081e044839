//! Enums, domains and composite types give PostgreSQL's rows and errors, while their definitions change under stored rows and indexes.
//!
//! `TABLES` and `SEED` in the environment give a longer run, or another.

use postgres::Client;

use crate::database::Database;
use crate::random_indexes::answer;
use crate::random_plans::{Queries, setting, undone};
use crate::scripts::Server;

const STATEMENTS: usize = 150;
const LABELS: [&str; 8] = ["'m'", "'c'", "'x'", "'a'", "'q'", "''", "'k l'", "'z'"];
const SCHEMA: &str = "CREATE TYPE e AS ENUM ('m', 'c', 'x', 'a');
    CREATE DOMAIN d AS int DEFAULT 2 CHECK (VALUE < 9);
    CREATE TYPE c AS (n d, l e);
    CREATE TABLE t (id int, k e, l e DEFAULT 'c', n d, ls e[], r c, PRIMARY KEY (id, k));
    CREATE INDEX ON t (l, n);
    CREATE INDEX ON t (k) WHERE l > 'c';
    CREATE INDEX ON t (ls)";

/// PostgreSQL and the engine, side by side.
pub struct Pair {
    pub random: Queries,
    postgres: Client,
    database: Database,
    /// The changes since it started afresh, for the message of a difference.
    history: Vec<String>,
    /// How many statements have succeeded, and failed.
    pub outcomes: [usize; 2],
}

impl Pair {
    pub fn new(server: &Server) -> Self {
        Self {
            random: Queries::new(),
            postgres: server.connect().0,
            database: Database::new(""),
            history: Vec::new(),
            outcomes: [0; 2],
        }
    }

    pub fn start_afresh(&mut self, schema: &str) {
        self.postgres.batch_execute(&format!("DROP SCHEMA public CASCADE; CREATE SCHEMA public; {schema}")).unwrap();
        (self.database, self.history) = (Database::new(schema), Vec::new());
    }

    pub fn read(&mut self, query: &str) {
        let expected = answer(&mut self.postgres, query);
        for plan in 0..2 {
            self.random.mislead(&mut self.database, plan);
            assert_eq!(undone(&mut self.database, query), expected, "{query}\nafter {}", self.history.join(";\n"));
        }
        self.database.guesses = None;
    }

    /// Rows that break several rules may be told of any.
    pub fn change(&mut self, statement: &str) {
        let (ours, expected) = (self.database.answer(statement), answer(&mut self.postgres, statement));
        let is_about_data = |code: &str| code.len() == 5 && ["22", "23"].iter().any(|class| code.starts_with(class));
        assert!(
            ours == expected || is_about_data(&ours) && is_about_data(&expected),
            "{statement}: {ours}, not {expected}\nafter {}",
            self.history.join(";\n")
        );
        self.history.push(statement.to_owned());
        self.outcomes[usize::from(is_about_data(&ours))] += 1;
        self.database.build_indexes(1);
    }
}

#[test]
fn random_types_agree_with_postgres() {
    let server = Server::start();
    let mut pair = Pair::new(&server);
    for _ in 0..setting("TABLES", 20) {
        pair.start_afresh(SCHEMA);
        for _ in 0..STATEMENTS {
            let random = &mut pair.random;
            let (filter, id) = (condition(random), random.below(12));
            let ([one, other, third], number) =
                ([(); 3].map(|()| label(random)), random.of(&["1", "3", "8", "9", "NULL"]));
            let (old, new) = (random.of(&LABELS), random.of(&LABELS));
            let statement = match random.below(20) {
                0 => format!("ALTER TYPE e ADD VALUE {new} {} {old}", random.of(&["BEFORE", "AFTER"])),
                1 => format!("ALTER TYPE e RENAME VALUE {old} TO {new}"),
                2 => random
                    .of(&[
                        "ALTER DOMAIN d ADD CONSTRAINT k CHECK (VALUE <> 3) NOT VALID",
                        "ALTER DOMAIN d DROP CONSTRAINT k",
                    ])
                    .to_owned(),
                3..=6 => format!(
                    "INSERT INTO t VALUES ({id}, {one}, {other}, {number}, ARRAY[{third}, {one}]::e[], ({number}, {third}))"
                ),
                7 => format!(
                    "INSERT INTO t (id, k) VALUES ({id}, {one}) ON CONFLICT (id, k) DO UPDATE SET l = excluded.l RETURNING *"
                ),
                8 => format!("UPDATE t SET l = {one}, n = n + 1, ls = ls[2:] || k WHERE {filter}"),
                9 => format!("UPDATE t SET k = {one}, r = (1, l) WHERE id = {id} AND k = {other} RETURNING t"),
                10 => format!("DELETE FROM t WHERE id % 3 = {id} AND {filter}"),
                choice => {
                    let order = random.of(&["l", "l DESC", "k DESC", "ls", "r", "(r).l DESC", "n"]);
                    pair.read(&match choice {
                        11 => format!("SELECT l, min(k), max(ls), count(DISTINCT r) FROM t WHERE {filter} GROUP BY l ORDER BY l"),
                        12 => format!("SELECT a.k, b.l FROM (SELECT * FROM t WHERE {filter}) a LEFT JOIN t b ON b.l = a.k ORDER BY 1, 2"),
                        13 => format!("SELECT k FROM t WHERE {filter} ORDER BY id, k"),
                        _ => format!("SELECT t, to_jsonb(r), l::text, r IS NULL FROM t WHERE {filter} ORDER BY {order}, id, k LIMIT 7"),
                    });
                    continue;
                }
            };
            pair.change(&statement);
        }
        pair.read("SELECT *, enum_range(k, l) FROM t ORDER BY id, k");
    }
    assert!(pair.outcomes.iter().all(|&count| count > 100), "{:?}", pair.outcomes);
}

/// Most are among the enum's first labels.
fn label(random: &mut Queries) -> &'static str {
    match random.below(12) {
        0 => "NULL",
        1 => random.of(&LABELS),
        _ => random.of(&LABELS[..4]),
    }
}

fn condition(random: &mut Queries) -> String {
    let (one, other, operator) = (label(random), label(random), random.of(&["=", "<>", "<", "<=", ">", ">="]));
    let column = random.of(&["k", "l", "l", "ls[1]", "(r).l"]);
    match random.below(8) {
        0 => format!("{column} IN ({one}, {other})"),
        1 => format!("{column} IS NULL OR {one} = ANY (ls)"),
        2 => format!("l {operator} {one} AND k {operator} {other}"),
        3 => format!("{column} {operator} k"),
        4 => format!("ls {operator} ARRAY[{one}, {other}]::e[]"),
        _ => format!("{column} {operator} {one}"),
    }
}
