//! Random queries at a site that lacks some owners' rows. Each is refused, or answers as a site that holds everything does.
//! Indexes, which change the plans, change neither.

use proptest::prelude::*;
use proptest::sample::select;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use tidemark_base::Scope;

use crate::database::Database;

/// Unless `SCOPE_QUERIES` says otherwise.
const QUERIES: usize = 6000;
const OWNERS: [&str; 5] = ["AE1", "BEANR", "NLRTM", "SGSIN", "USLAX"];
const TABLES: [&str; 3] = ["berth_plans", "sailings", "copied"];

/// `x` and `y` are rows, `@` is an owner, `#` a number and `$` a relation.
const CONDITIONS: &[&str] = &[
    "x.port = @",
    "x.port = 'SGSIN'",
    "x.port = 'SGSIN' AND y.port = 'AE1'",
    "x.port IN ('AE1', @)",
    "x.port < @",
    "x.port <> @",
    "lower(x.port) = lower(@)",
    "coalesce(x.port, 'SGSIN') = 'SGSIN'",
    "x.port IS NULL",
    "x.n IS NOT NULL",
    "x.port IS NOT DISTINCT FROM y.port",
    "x.port IS NOT DISTINCT FROM y.dest",
    "x.dest = @",
    "x.id = #",
    "x.id IN (#, 11)",
    "x.id = y.n",
    "x.n = y.n",
    "x.port = y.port",
    "x.port = y.port",
    "x.port = y.dest",
    "x.port = y.dest",
    "x.port = x.dest",
    "x.port = coalesce(y.dest, @)",
    "x.port > y.port",
];
/// `?` is a condition on `a` and `b`.
const RELATIONS: &[&str] = &[
    "SELECT a.* FROM $ a, $ b WHERE ? AND ? AND ?",
    "SELECT a.port, b.id, b.dest, a.n FROM $ a JOIN $ b ON ? WHERE ?",
    "SELECT b.port, a.id, a.dest, b.n FROM $ a LEFT JOIN $ b ON ? WHERE ?",
    "SELECT a.port, a.id, b.port dest, b.n FROM $ a LEFT JOIN $ b ON ? AND ?",
    "SELECT a.port, b.id, b.port dest, a.n FROM $ a FULL JOIN $ b ON a.n = b.n AND ? WHERE ?",
    "SELECT * FROM $ a WHERE EXISTS (SELECT FROM $ b WHERE ? AND ?)",
    "SELECT * FROM $ a WHERE NOT EXISTS (SELECT FROM $ b WHERE ?)",
    "SELECT * FROM $ a WHERE port IN (SELECT dest FROM $ b WHERE ?)",
    "SELECT * FROM $ a WHERE dest NOT IN (SELECT port FROM $ b WHERE n > #)",
    "SELECT * FROM $ a WHERE (port, n) NOT IN (SELECT port, n FROM $ b)",
    "SELECT * FROM $ a WHERE (dest, n) IN (SELECT port, n FROM $ b)",
    "SELECT port, id, dest, (SELECT count(*)::int FROM $ b WHERE ?) n FROM $ a",
    "SELECT port, id, (SELECT max(b.port) FROM $ b WHERE ?) dest, n FROM $ a",
    "SELECT l.* FROM $ a, LATERAL (SELECT * FROM $ b WHERE ? ORDER BY 4, 3, 2, 1 LIMIT 2) l WHERE a.port = @",
    "SELECT * FROM $ a UNION SELECT * FROM $ b",
    "SELECT * FROM $ a EXCEPT SELECT dest, id, port, n FROM $ b",
    "SELECT * FROM $ a ORDER BY 4, 3, 2, 1 LIMIT 7",
    "SELECT DISTINCT ON (n) * FROM $ a ORDER BY 4, 3, 2, 1",
    "SELECT port, id, dest, (count(*) OVER (PARTITION BY dest))::int n FROM $ a",
    "SELECT port, max(id) id, min(dest) dest, count(*)::int n FROM $ a GROUP BY port",
    "SELECT port, max(id) id, dest, count(*)::int n FROM $ a GROUP BY ROLLUP (port, dest)",
    "SELECT port, max(id) id, dest, count(*)::int n FROM $ a GROUP BY port, ROLLUP (dest) HAVING port = @",
    "SELECT port, max(id) id, dest, count(*)::int n FROM $ a GROUP BY GROUPING SETS (port, dest) HAVING port = @",
    "SELECT max(port) port, max(id) id, dest, count(*)::int n FROM $ a GROUP BY dest",
    "SELECT min(port) port, max(id) id, max(dest) dest, count(*)::int n FROM $ a WHERE port = @",
    "SELECT dest port, id, port dest, n FROM $ a",
    "SELECT * FROM $ a WHERE port = 'SGSIN'",
    "SELECT * FROM $ a WHERE port IN ('AE1', 'BEANR')",
    "WITH w AS MATERIALIZED (SELECT * FROM $ a) SELECT b.* FROM w a JOIN w b ON ? WHERE ?",
    "WITH RECURSIVE r AS (SELECT * FROM $ a WHERE port = @ UNION SELECT b.* FROM r a JOIN $ b ON ?) SELECT * FROM r",
];

#[test]
fn a_query_is_refused_or_answers_as_if_every_row_were_here() {
    let [mut whole, mut partial, mut indexed] = [(); 3].map(|()| filled());
    for table in TABLES {
        indexed.run(&format!("CREATE INDEX ON {table} (dest); CREATE INDEX ON {table} (n, id)")).unwrap();
    }
    indexed.build_indexes(usize::MAX);
    whole.memory.copy_from([&["BEANR", "NLRTM", "USLAX"]; 3]);
    for database in [&mut partial, &mut indexed] {
        database.memory.copy_from([&["BEANR", "NLRTM", "USLAX"], &["BEANR", "NLRTM"], &["BEANR", "USLAX"]]);
    }
    let (dice, mut runner, mut answered) = (select(Vec::from_iter(0..5040)), TestRunner::deterministic(), 0);
    let queries = std::env::var("SCOPE_QUERIES").map_or(QUERIES, |count| count.parse().unwrap());
    for _ in 0..queries {
        let mut roll = |sides: usize| dice.new_tree(&mut runner).unwrap().current() % sides;
        let query = fill(
            "SELECT * FROM $ a, (SELECT 'SGSIN' port, 1 id, 'BEANR' dest, 2 n) b WHERE ? ORDER BY 1, 2, 3, 4",
            3,
            &mut roll,
        );
        let [expected, answer, with_indexes] = [&mut whole, &mut partial, &mut indexed].map(|it| it.answer(&query));
        assert!(answer == expected || answer == "55T03", "{query}\ngave {answer}\nfor {expected}");
        assert_eq!(answer, with_indexes, "{query}");
        // If USLAX's rows are not needed, every use of the table names its owners, so the scope has no say.
        let query = query.replace("berth_plans", "sailings").replace("copied", "sailings");
        let [own, held, all] = [Scope::Own, Scope::Held, Scope::All].map(|scope| {
            partial.scope = Some(scope);
            partial.answer(&query)
        });
        assert!(all == "55T03" || [&own, &held, &whole.answer(&query)] == [&all; 3], "{query}\n{own}\n{held}\n{all}");
        answered += usize::from(answer.contains(','));
    }
    assert!(answered > queries / 10, "only {answered} gave rows");
}

fn filled() -> Database {
    let mut database = Database::new(
        "CREATE TABLE berth_plans (port text, id int, dest text, n int, PRIMARY KEY (port, id));
         CREATE TABLE sailings (port text, id int, dest text, n int, PRIMARY KEY (port, id));
         CREATE TABLE copied (port text, id int PRIMARY KEY, dest text, n int)
             WITH (tidemark.owner_column = 'port', tidemark.accepts_ids = on)",
    );
    for (step, table) in (1..).zip(TABLES) {
        for id in 0..15 {
            let (owner, dest) = (OWNERS[id / 3], OWNERS.get((id * id + id / 2 + step) % 6).unwrap_or(&""));
            let row =
                format!("INSERT INTO {table} VALUES ('{owner}', {id}, nullif('{dest}', ''), {})", (id * step + 3) % 7);
            database.run_at(if owner == "AE1" { "SGSIN" } else { owner }, &row);
        }
    }
    database.scope = Some(Scope::All);
    database
}

fn fill(template: &str, depth: usize, roll: &mut dyn FnMut(usize) -> usize) -> String {
    let part = |symbol: char| match symbol {
        '@' => format!("'{}'", OWNERS[roll(5)]),
        '#' => roll(15).to_string(),
        '$' if roll(3) >= depth => TABLES[roll(3)].to_owned(),
        '$' => format!("({})", fill(RELATIONS[roll(RELATIONS.len())], depth - 1, roll)),
        '?' => match roll(12) {
            0 => fill("(? OR ?)", depth, roll),
            1 => fill("NOT (?)", depth, roll),
            2 | 3 => fill("? AND ?", depth, roll),
            _ => {
                let [x, y] = [["a.", "b."], ["b.", "a."]][roll(2)];
                fill(&CONDITIONS[roll(CONDITIONS.len())].replace("x.", x).replace("y.", y), depth, roll)
            }
        },
        other => other.to_string(),
    };
    template.chars().map(part).collect()
}
