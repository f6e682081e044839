//! Enums, domains, generated columns, partial indexes, triggers, MERGE and grouping sets, all on the same rows, agree with PostgreSQL.
//!
//! The two visit rows in different orders, so no statement here depends on that. `TABLES` and `SEED` give a longer run, or another.

use crate::random_plans::{Queries, setting};
use crate::random_types::Pair;
use crate::scripts::Server;

const STATEMENTS: usize = 100;
const SCHEMA: &str = "CREATE TYPE e AS ENUM ('m', 'c', 'x');
    CREATE DOMAIN d AS int DEFAULT 2 CHECK (VALUE < 9);
    CREATE DOMAIN word AS varchar(3) NOT NULL DEFAULT 'w' CHECK (VALUE <> 'no');
    CREATE DOMAIN small AS d CHECK (VALUE <> 7);
    CREATE TYPE pair AS (n d, k e);
    CREATE TABLE t (id int PRIMARY KEY, k e DEFAULT 'c', n d, m small, w word, x numeric(4, 1), ks e[], r pair,
        g d GENERATED ALWAYS AS (n + m % 2) STORED, h e GENERATED ALWAYS AS (CASE WHEN x > 1 THEN k END) STORED,
        CHECK (h <> 'x' OR n <> 0));
    CREATE TABLE s (id int PRIMARY KEY, k e, n int, t int REFERENCES t ON DELETE SET NULL);
    CREATE TABLE log (what text);
    CREATE VIEW totals AS SELECT k, h, grouping(k, h) AS level, sum(n) AS n, count(*) FROM t GROUP BY ROLLUP (k, h);
    INSERT INTO t SELECT i, (enum_range(NULL::e))[i % 4], nullif(i % 6, 0), nullif(i % 5, 3), chr(97 + i % 3), nullif(i % 4, 1) * 0.8,
        (enum_range(NULL::e))[i % 3:2], ROW(nullif(i % 3, 0), 'x')::pair FROM generate_series(1, 14) i;
    INSERT INTO s SELECT i * 2, (enum_range(NULL::e))[i % 4], nullif(i, 4), nullif(i, 2) FROM generate_series(1, 9) i;
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD, NEW));
        RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END; END $$;
    CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n t.n%TYPE := NEW.m; BEGIN
        NEW.n := n + 1; NEW.k := coalesce((NEW.r).k, NEW.ks[1]); NEW.g := 1; RETURN NEW; END $$;
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN OLD; END $$;
    CREATE FUNCTION mend() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.x := 1.26; NEW.m := NEW.n + 3; RETURN NEW;
        EXCEPTION WHEN check_violation THEN NEW.w := upper(NEW.w); RETURN NEW; END $$;
    CREATE FUNCTION total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log SELECT concat_ws(' ', TG_NAME, TG_OP, h, sum(g), count(*)) FROM changed GROUP BY ROLLUP (h);
        RETURN NULL; END $$";
const NUMBERS: [&str; 9] = ["0", "1", "1", "2", "3", "4", "7", "9", "NULL::int"];
const LABELS: [&str; 4] = ["'m'", "'c'", "'x'", "NULL"];
const KEYS: [&str; 10] = ["k", "h", "n", "g", "w", "(r).k", "m % 2", "x", "ks", "n > 2"];

#[test]
fn all_features_together_agree_with_postgres() {
    let server = Server::start();
    let mut pair = Pair::new(&server);
    for _ in 0..setting("TABLES", 12) {
        pair.start_afresh(SCHEMA);
        let mut conditions = Vec::new();
        for step in 0..STATEMENTS {
            let random = &mut pair.random;
            let filter = match random.below(2) {
                0 if !conditions.is_empty() => {
                    format!("{} AND {}", random.of::<String>(&conditions), condition(random))
                }
                _ => condition(random),
            };
            let statement = match if step < 6 { step % 2 } else { random.below(24) } {
                0 => trigger(random),
                1 => {
                    conditions.push(condition(random));
                    index(random, &conditions[conditions.len() - 1])
                }
                2 => alteration(random),
                3..=6 => merge(random),
                7..=13 => write(random, &filter),
                _ => {
                    let query = report(random, &filter);
                    pair.read(&format!("SELECT q::text COLLATE \"C\" FROM ({query}) q ORDER BY 1"));
                    continue;
                }
            };
            pair.change(&statement);
            pair.read("SELECT t::text COLLATE \"C\" FROM t UNION ALL SELECT s::text FROM s ORDER BY 1");
            pair.change("WITH seen AS (DELETE FROM log RETURNING what COLLATE \"C\") SELECT * FROM seen ORDER BY 1");
        }
    }
    assert!(pair.outcomes.iter().all(|&count| count > 50), "{:?}", pair.outcomes);
}

fn condition(random: &mut Queries) -> String {
    let (operator, not) = (random.of(&["=", "<>", "<", "<=", ">", ">="]), random.of(&["", "NOT"]));
    let (number, label) = (random.of(&["t.n", "t.m", "t.g", "(t.r).n", "t.x"]), random.of(&["t.k", "t.h", "t.ks[1]"]));
    match random.below(10) {
        0..=2 => format!("{number} {operator} {}", random.of(&NUMBERS)),
        3 | 4 => format!("{label} {operator} {}", random.of(&LABELS)),
        5 => format!("{} IS {not} NULL", random.of(&[number, label, "t.r"])),
        6 => format!("{label} {not} IN ({}, {})", random.of(&LABELS), random.of(&LABELS)),
        7 => format!("lower(t.w) {operator} 'b'"),
        8 => format!("{label} IS {not} DISTINCT FROM (t.r).k"),
        _ => format!("({} {} {})", condition(random), random.of(&["AND", "OR"]), condition(random)),
    }
}

/// A unique one has `id / 2`, and no statement writes two such neighbours, so the order of its rows does not decide.
fn index(random: &mut Queries, condition: &str) -> String {
    let columns = random.of(&["k, n", "h DESC, g", "lower(w)", "((r).k)", "(g + m)", "ks", "x NULLS FIRST, h"]);
    match random.below(4) {
        0 => format!("CREATE UNIQUE INDEX ON t ((id / 2), {columns}) WHERE {condition}"),
        _ => format!("CREATE INDEX ON t ({columns}) {} WHERE {condition}", random.of(&["", "INCLUDE (g, k, w)"])),
    }
}

fn trigger(random: &mut Queries) -> String {
    let (name, event) = (random.of(&["a", "b", "c"]), random.of(&["INSERT", "UPDATE", "UPDATE OF g, k", "DELETE"]));
    let row = if event == "DELETE" { "OLD" } else { "NEW" };
    let condition = condition(random).replace("t.", &format!("{row}."));
    let rest = match random.below(8) {
        0 => format!("AFTER {event} ON t REFERENCING {row} TABLE changed EXECUTE FUNCTION total()"),
        1 | 2 => format!("AFTER {event} ON t FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION note()"),
        _ => {
            let function = if event == "DELETE" { "note" } else { random.of(&["note", "shift", "keep", "mend"]) };
            format!("BEFORE {event} ON t FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION {function}()")
        }
    };
    format!("CREATE OR REPLACE TRIGGER {name} {rest}")
}

fn alteration(random: &mut Queries) -> String {
    let all = [
        "ALTER DOMAIN word SET DEFAULT 'b'",
        "ALTER DOMAIN word DROP DEFAULT",
        "ALTER DOMAIN word DROP NOT NULL",
        "ALTER DOMAIN small ADD CONSTRAINT odd CHECK (VALUE <> 4) NOT VALID",
        "ALTER DOMAIN small VALIDATE CONSTRAINT odd",
        "ALTER DOMAIN small DROP CONSTRAINT odd",
        "ALTER TABLE t ALTER m SET DEFAULT 7",
        "ALTER TABLE t ALTER m DROP DEFAULT",
        "ALTER TABLE t DISABLE TRIGGER a",
        "ALTER TABLE t ENABLE TRIGGER USER",
        "ALTER TYPE e ADD VALUE IF NOT EXISTS 'k' BEFORE 'c'",
    ];
    random.of(&all).to_owned()
}

fn assignment(random: &mut Queries) -> String {
    let (number, label) = (random.of(&NUMBERS), random.of(&LABELS));
    let word = random.of(&["'a'", "'B'", "'no'", "t.w || 'ong'", "'ab  '", "NULL", "DEFAULT"]);
    random.of(&[
        format!("n = {number}"),
        format!("n = t.m, m = t.n + {number}"),
        format!("k = {label}, x = t.x + 0.55"),
        format!("w = {word}"),
        format!("r = ROW({number}, t.h)"),
        format!("ks = t.ks || t.k, m = 6 / (t.g - {number})"),
        "(n, m, k) = (DEFAULT, DEFAULT, t.h)".to_owned(),
        "g = DEFAULT, x = t.g".to_owned(),
    ])
}

fn values(random: &mut Queries, id: &str) -> String {
    let [n, m] = [(); 2].map(|()| if random.below(6) == 0 { "DEFAULT" } else { random.of(&NUMBERS) });
    format!("({id}, {}, {n}, {m}, {})", random.of(&LABELS), random.of(&["0", "1.05", "2", "NULL"]))
}

fn write(random: &mut Queries, filter: &str) -> String {
    let (id, half, set) = (random.below(20), random.below(2), assignment(random));
    let [one, other] = [id, id + 2].map(|id| values(random, &id.to_string()));
    let write = match random.below(9) {
        0 => format!("INSERT INTO t (id, k, n, m, x) VALUES {one}, {other}"),
        1 => format!("INSERT INTO t (id, k, n, m, x) VALUES {one}, {other} ON CONFLICT DO NOTHING"),
        2 => format!("INSERT INTO t (id, k, n, m, x) VALUES {one} ON CONFLICT (id) DO UPDATE SET {set} WHERE {filter}"),
        3 => format!(
            "INSERT INTO t (id, k, n, m, x) VALUES {one} ON CONFLICT (id) DO UPDATE SET n = excluded.g, k = excluded.h"
        ),
        4 => format!("UPDATE t SET {set} FROM s WHERE s.t = t.id AND t.id % 2 = {half} AND {filter}"),
        5 => format!("DELETE FROM t WHERE id % 4 = {} AND {filter}", id % 4),
        _ => format!("UPDATE t SET {set} WHERE id % 2 = {half} AND {filter}"),
    };
    format!("WITH w AS ({write} RETURNING t.*) SELECT * FROM w ORDER BY id")
}

fn merge(random: &mut Queries) -> String {
    let source = random.of(&[
        "s",
        "(SELECT id + 1 AS id, k, n FROM s)",
        "(SELECT 2 * min(n) AS id, k, count(*)::int AS n FROM s GROUP BY k)",
        "(SELECT id, h AS k, g AS n FROM t WHERE id % 4 = 0)",
    ]);
    let (count, also) = (1 + random.below(3), random.of(&["true", "true", "t.k = u.k", "t.g >= u.n"]));
    let clauses = Vec::from_iter((0..count).map(|_| match random.below(6) {
        0 => format!("WHEN MATCHED AND {} AND u.n > 3 THEN DELETE", condition(random)),
        1 => format!("WHEN MATCHED AND {} THEN DO NOTHING", condition(random)),
        2 => format!("WHEN NOT MATCHED AND u.n <> 5 THEN INSERT (id, k, n, m, x) VALUES {}", values(random, "u.id")),
        3 => format!("WHEN MATCHED AND {} THEN UPDATE SET k = u.k, n = u.n", condition(random)),
        _ => format!("WHEN MATCHED AND {} THEN UPDATE SET {}", condition(random), assignment(random)),
    }));
    format!("MERGE INTO t USING {source} u ON t.id = u.id AND {also} {}", clauses.join(" "))
}

fn report(random: &mut Queries, filter: &str) -> String {
    let first = random.below(KEYS.len());
    let [one, other] = [first, first + 1 + random.below(KEYS.len() - 1)].map(|at| KEYS[at % KEYS.len()]);
    let sets = random.of(&[
        format!("ROLLUP ({one}, {other})"),
        format!("CUBE ({one}, {other})"),
        format!("{one}, ROLLUP ({other})"),
        format!("DISTINCT ROLLUP ({one}), ROLLUP ({one}, {other})"),
        format!("GROUPING SETS (({one}, {other}), (), {other}, ())"),
    ]);
    let aggregate = random.of(&[
        "sum(g), min(h), max(w::text)",
        "count(DISTINCT h), avg(x)",
        "array_agg(k ORDER BY k DESC, id) FILTER (WHERE n > 1)",
        "mode() WITHIN GROUP (ORDER BY k)",
        "percentile_disc(0.5) WITHIN GROUP (ORDER BY h DESC)",
        "percentile_cont(ARRAY[0.25, NULL]) WITHIN GROUP (ORDER BY g)",
        "sum(12 / (id - 13))",
        "jsonb_agg(r ORDER BY id)",
    ]);
    let having = random.of(&[
        "true".to_owned(),
        format!("({one}) IS NULL"),
        format!("({other}) IS NOT NULL"),
        format!("grouping({one}) = 1 OR count(*) > 1"),
    ]);
    let label = random.of(&LABELS);
    match random.below(10) {
        0 => format!("SELECT t.id, v.* FROM t LEFT JOIN totals v ON v.k = t.h AND v.level < 3 WHERE {filter}"),
        1 => format!("SELECT * FROM totals WHERE k IS NOT DISTINCT FROM {label} AND h IS NULL"),
        2 => format!("SELECT s.id, t.g, t.w FROM s LEFT JOIN t ON t.k = s.k AND t.n <= s.n AND {filter}"),
        3 => format!("SELECT id, {one} FROM t WHERE {filter} ORDER BY {one} DESC, {other}, id LIMIT 3"),
        _ => format!(
            "SELECT {one} AS a, {other} AS b, grouping({one}, {other}), {aggregate} FROM t WHERE {filter} GROUP BY {sets} HAVING {having}"
        ),
    }
}
