//! PostgreSQL's own subscriber is kept behind random migrations, and must end equal to its source.
//!
//! It follows each migration as its operator would. The source marks the place with a row in `migrations`, and a trigger at the
//! subscriber holds it there until the same statement has been run on it.

use std::fmt::Write;

use super::*;
use crate::postgres::{Postgres, psql};

const TABLES: &str = "CREATE TYPE stage0 AS ENUM ('held', 'booked', 'void');
    CREATE TABLE customers (id int PRIMARY KEY, credit int, stage stage0, c0 text);
    CREATE TABLE bookings (id int PRIMARY KEY, customer int REFERENCES customers ON DELETE CASCADE);
    CREATE TABLE moves (weight int);
    CREATE TABLE migrations (id int PRIMARY KEY);";
const PUBLISHED: &str = "CREATE PUBLICATION p FOR TABLE customers, bookings, migrations";
const GATE: &str = "CREATE TABLE done (id int); INSERT INTO done VALUES (0); CREATE SEQUENCE reached MINVALUE 0;
    CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM setval('public.reached', NEW.id);
        WHILE NEW.id > (SELECT id FROM public.done) LOOP PERFORM pg_sleep(0.01); END LOOP;
        RETURN NEW;
    END $$;
    CREATE TRIGGER hold BEFORE INSERT ON migrations FOR EACH ROW EXECUTE FUNCTION hold();
    ALTER TABLE migrations ENABLE ALWAYS TRIGGER hold;";

/// What the migrations have made of the schema so far.
struct Schema {
    random: u64,
    /// Numbers all that must be new.
    count: u32,
    table: String,
    column: String,
    stage: String,
    label: String,
}

impl Schema {
    fn below(&mut self, bound: u64) -> u64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.random >> 33) % bound
    }

    fn write(&mut self) -> String {
        self.count += 1;
        let (kind, id) = (self.below(7), self.below(12));
        let Self { count, table, column, label, .. } = self;
        let insert = format!(
            "INSERT INTO {table} (id, credit, stage, {column}) VALUES ({id}, '{count}', '{label}', 'v{count}')"
        );
        match kind {
            0 | 1 => format!("{insert} ON CONFLICT DO NOTHING;"),
            2 => format!("UPDATE {table} SET stage = 'booked', {column} = 'u{count}' WHERE id % 3 = {id} % 3;"),
            3 => format!("DELETE FROM {table} WHERE id = {id};"),
            4 => format!("DELETE FROM {table} WHERE id = {id}; {insert};"),
            5 => format!("INSERT INTO bookings SELECT {count}, id FROM {table} WHERE id >= {id} ORDER BY id LIMIT 1;"),
            _ => format!("INSERT INTO moves VALUES ('{count}');"),
        }
    }

    /// For the source and for the subscriber, and whether writes may come first in its transaction.
    fn migration(&mut self) -> (String, String, bool) {
        self.count += 1;
        let (kind, count, other_type) =
            (self.below(11), self.count, ["text", "int", "numeric"][self.below(3) as usize]);
        let Self { table, column, stage, label, .. } = self;
        let renew = |name: &mut String, start: &str| std::mem::replace(name, format!("{start}{count}"));
        let both = match kind {
            0 => {
                let old = renew(stage, "stage");
                format!(
                    "CREATE TYPE {stage} AS ENUM ('void', '{label}', 'booked'); \
                     ALTER TABLE {table} ALTER stage TYPE {stage} USING stage::text::{stage}; DROP TYPE {old};"
                )
            }
            1 => format!("ALTER TYPE {stage} RENAME VALUE '{}' TO '{label}';", renew(label, "label")),
            2 => format!("ALTER TABLE {table} RENAME {} TO {column};", renew(column, "c")),
            3 => format!("ALTER TABLE {} RENAME TO {table};", renew(table, "customers")),
            4 => {
                let old = renew(column, "c");
                let (add, drop) =
                    (format!("ALTER TABLE {table} ADD {column} text;"), format!("ALTER TABLE {table} DROP {old};"));
                return (format!("{add} UPDATE {table} SET {column} = {old} || '+'; {drop}"), add + &drop, false);
            }
            5 => format!("ALTER TABLE {table} ALTER credit TYPE {other_type} USING (credit::int + 1)::{other_type};"),
            6 => format!("ALTER TABLE moves ALTER weight TYPE {other_type} USING weight::{other_type};"),
            7 => format!("ALTER TABLE {table} ADD added{count} int DEFAULT {count};"),
            8 => {
                let add = format!("ALTER TABLE {table} ADD drawn{count} uuid");
                return (format!("{add} DEFAULT gen_random_uuid();"), add + ";", true);
            }
            9 => return ("TRUNCATE bookings;".into(), String::new(), true),
            _ => {
                return (
                    format!("DROP PUBLICATION p; {};", PUBLISHED.replace("customers", table)),
                    String::new(),
                    true,
                );
            }
        };
        (both.clone(), both, kind == 7)
    }
}

fn check_seed(seed: u64, has_faults: bool) {
    let file = if has_faults { "[sites]\nA = 3\n" } else { ONE_SITE };
    let inserts = "CREATE PUBLICATION q FOR TABLE moves WITH (publish = 'insert')";
    let (cluster, postgres) = (Cluster::start(file, &format!("{TABLES} {PUBLISHED}; {inserts}")), Postgres::start());
    let at_subscriber = |sql: &str| {
        let answer = psql(&postgres.dsn(), sql);
        assert!(!answer.contains("ERROR"), "seed {seed}: {sql}: {answer}");
    };
    at_subscriber(&format!("{TABLES} {GATE}"));
    at_subscriber(&format!(
        "CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p, q WITH (copy_data = off)",
        cluster.dsn("A")
    ));
    let [table, column, stage, label] = ["customers", "c0", "stage0", "held"].map(str::to_owned);
    let (mut schema, mut step) = (Schema { random: seed, count: 0, table, column, stage, label }, 0);
    // A row in `ran` lets a transaction be repeated after a fault.
    cluster.await_rows("A", "CREATE TABLE IF NOT EXISTS ran (id int PRIMARY KEY)", "");
    let mut ran = 0;
    let mut at_source = |sql: &str| {
        ran += 1;
        let attempt = || cluster.try_sql("A", &format!("INSERT INTO ran VALUES ({ran}); {sql}"));
        let _ = eventually(
            || (attempt(), seed, sql),
            |(it, ..)| it.as_ref().err().is_none_or(|it| it.contains("ran_pkey")),
        );
    };
    for _ in 0..3 {
        at_subscriber("ALTER SUBSCRIPTION s DISABLE");
        cluster.await_rows("A", "SELECT active FROM pg_replication_slots", "f");
        let mut waiting = Vec::new();
        for _ in 0..12 {
            (0..4).for_each(|_| at_source(&schema.write()));
            step += 1;
            at_source(&format!("INSERT INTO migrations VALUES ({step})"));
            let first = schema.write();
            let (mut source, subscriber, takes_writes) = schema.migration();
            if takes_writes && schema.below(2) == 0 {
                source = first + &source;
            }
            // An insert into `moves` after its rewrite would be refused.
            if schema.below(2) == 0 && !source.contains("moves") {
                source += &schema.write();
            }
            at_source(&source);
            waiting.push((step, subscriber));
        }
        at_subscriber("ALTER SUBSCRIPTION s ENABLE");
        for (step, mut migration) in waiting {
            let reached =
                || (psql(&postgres.dsn(), "SELECT 'at ' || last_value || '.' FROM reached"), seed, postgres.log());
            eventually(reached, |(it, ..)| it.contains(&format!("at {step}.")));
            if has_faults && schema.below(6) == 0 {
                let victim = format!("A-{}", 1 + schema.below(3));
                cluster.run(&format!("fault kill {victim}"));
                cluster.run(&format!("fault start {victim}"));
                eventually(|| cluster.node_status(&victim), |node| node["serving"] == true && node["voter"] == true);
            }
            write!(migration, "UPDATE done SET id = {step}").unwrap();
            at_subscriber(&migration);
        }
        at_source(&format!("INSERT INTO moves VALUES ('0'); {}", schema.write()));
        for table in [&*schema.table, "bookings", "moves", "migrations"] {
            let query = format!("SELECT it::text FROM {table} it ORDER BY 1");
            let look = || (psql(&cluster.dsn("A"), &query), psql(&postgres.dsn(), &query), seed, postgres.log());
            eventually(look, |(source, copy, ..)| source == copy && !source.contains("ERROR"));
        }
    }
}

/// The long form also kills nodes. It runs for as many seeds as `SUBSCRIBER_SEEDS` says.
#[test]
fn a_subscriber_that_is_behind_equals_its_source() {
    check_seed(0, false);
    let seeds = std::env::var("SUBSCRIBER_SEEDS").map_or(0, |count| count.parse().expect("a number"));
    (1..=seeds).for_each(|seed| check_seed(seed, true));
}
