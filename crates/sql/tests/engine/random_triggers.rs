//! Random triggers, beside cascades, conflicts and exception handlers, leave PostgreSQL's rows and give its errors.
//!
//! The two visit rows in different orders, so no trigger here depends on that. `TABLES` and `SEED` give a longer run, or another.

use crate::random_plans::{Queries, setting};
use crate::random_types::Pair;
use crate::scripts::Server;

const STATEMENTS: usize = 120;
const SCHEMA: &str = "CREATE TABLE p (id int PRIMARY KEY, n int CHECK (n < 40), u int, g int GENERATED ALWAYS AS (n * 2) STORED);
    CREATE UNIQUE INDEX ON p (u) WHERE u > 6;
    CREATE INDEX ON p (n);
    CREATE TABLE c (id int PRIMARY KEY, n int, u int REFERENCES p ON DELETE CASCADE ON UPDATE SET NULL);
    CREATE TABLE log (what text);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP, OLD, NEW));
        IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
        RETURN NEW; END $$;
    CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := NEW.n + 1; RETURN NEW; END $$;
    CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
    CREATE FUNCTION divide() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 / coalesce(NEW.n, OLD.n); RETURN NEW; END $$;
    CREATE FUNCTION catch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE 'INSERT INTO log SELECT $1::text' USING NEW;
        PERFORM 1 / NEW.n;
        RETURN NEW;
        EXCEPTION WHEN division_by_zero THEN INSERT INTO log VALUES (SQLERRM); RETURN OLD; END $$;
    CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log SELECT concat_ws(' ', TG_NAME, count(*), sum(n), (SELECT sum(n) FROM p)) FROM changed; RETURN NULL; END $$";

#[test]
fn random_triggers_agree_with_postgres() {
    let server = Server::start();
    let mut pair = Pair::new(&server);
    for _ in 0..setting("TABLES", 20) {
        pair.start_afresh(SCHEMA);
        for count in 0..STATEMENTS {
            let random = &mut pair.random;
            let statement = match random.below(12) {
                _ if count < 5 => trigger(random),
                0 => trigger(random),
                1..=3 => {
                    let [first, second, third] = [(); 3].map(|()| write(random));
                    let handler = "EXCEPTION WHEN data_exception OR integrity_constraint_violation THEN";
                    format!(
                        "DO $$ BEGIN {first}; BEGIN {second}; {third}; {handler} INSERT INTO log VALUES ('caught'); END; END $$"
                    )
                }
                _ => write(random),
            };
            pair.change(&statement);
            pair.read("SELECT p::text FROM p WHERE n >= 0 OR n IS NULL UNION ALL SELECT c::text FROM c ORDER BY 1");
            pair.change("WITH seen AS (DELETE FROM log RETURNING what COLLATE \"C\") SELECT * FROM seen ORDER BY 1");
        }
    }
    assert!(pair.outcomes.iter().all(|&count| count > 100), "{:?}", pair.outcomes);
}

fn trigger(random: &mut Queries) -> String {
    let (name, table) = (random.of(&["a", "b", "c", "d"]), random.of(&["p", "p", "c"]));
    let (timing, event) = (random.of(&["BEFORE", "AFTER"]), random.of(&["INSERT", "UPDATE", "UPDATE OF n", "DELETE"]));
    let row = if event == "DELETE" { "OLD" } else { "NEW" };
    let rest = match random.below(10) {
        0 => return format!("DROP TRIGGER {name} ON {table}"),
        1 => format!("{timing} {event} ON {table} EXECUTE FUNCTION note()"),
        2 => format!("AFTER {event} ON {table} REFERENCING {row} TABLE changed EXECUTE FUNCTION total()"),
        _ => {
            let condition = random.of(&["n > 3", "u IS NULL", "id % 2 = 0", "id > 0"]);
            // A child that outlives its parent is not to be found in either.
            let functions: &[&str] = match event {
                _ if table == "c" && event != "INSERT" => &["note"],
                _ => &["note", "note", "bump", "skip", "divide", "catch"],
            };
            let function = random.of(functions);
            format!("{timing} {event} ON {table} FOR EACH ROW WHEN ({row}.{condition}) EXECUTE FUNCTION {function}()")
        }
    };
    format!("CREATE OR REPLACE TRIGGER {name} {rest}")
}

fn write(random: &mut Queries) -> String {
    let [id, other] = [(); 2].map(|()| random.below(10));
    let [n, u] = [(); 2].map(|()| random.of(&["0", "1", "2", "5", "7", "8", "39", "NULL"]));
    let table = random.of(&["p", "p", "c"]);
    match random.below(10) {
        0..=2 => format!("INSERT INTO {table} VALUES ({id}, {n}, {u})"),
        3 => format!(
            "INSERT INTO {table} VALUES ({id}, {n}, {u}) ON CONFLICT (id) DO UPDATE SET n = excluded.n + {table}.n"
        ),
        4 => format!("INSERT INTO p VALUES ({id}, {n}), ({other}, {u}) ON CONFLICT DO NOTHING"),
        5 => format!("UPDATE {table} SET n = n + {n} WHERE id % 3 = {id} OR n < {u}"),
        6 => format!("UPDATE {table} SET id = {other}, u = {u} WHERE id = {id}"),
        7 => format!("UPDATE p SET n = s.n FROM (VALUES ({id}, {n}::int), (11, 1)) s (id, n) WHERE p.id = s.id"),
        8 => format!(
            "MERGE INTO {table} t USING (VALUES ({id}), (11)) s (id) ON t.id = s.id WHEN MATCHED AND n > 4 THEN DELETE
            WHEN MATCHED THEN UPDATE SET n = {n} WHEN NOT MATCHED AND s.id < 11 THEN INSERT VALUES (s.id, {u})"
        ),
        _ => format!("DELETE FROM {table} WHERE id IN ({id}, {other})"),
    }
}
