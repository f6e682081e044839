//! Bad input gets an error. Tests run on a stack of 2 MiB, as the server's threads do.

use proptest::prelude::*;

use crate::database::Database;

#[test]
fn deep_and_long_statements_are_too_complex() {
    let mut database = Database::new("");
    for count in [300, 1_400, 5_000, 20_000, 200_000] {
        let nest = |open: &str, core: &str, close: &str| format!("{}{core}{}", open.repeat(count), close.repeat(count));
        for query in [
            format!("SELECT {}", nest("(", "1", ")")),
            format!("SELECT {}", nest("", "1", " + 1")),
            format!("SELECT {}", nest("", "1", "::int")),
            format!("SELECT {}", nest("", "1", " IS NULL")),
            format!("SELECT {}", nest("- ", "pi()", "")),
            format!("SELECT {}", nest("-+", "1", "")),
            format!("SELECT {}", nest("ARRAY[", "1", "]")),
            format!("SELECT {}", nest("(SELECT ", "1", ")")),
            format!("SELECT {}", nest("CASE WHEN true THEN ", "1", " END")),
            format!("SELECT {}", nest("NOT ", "true", "")),
            format!("SELECT * FROM {}", nest("(SELECT * FROM ", "t", ") t")),
            format!("SELECT ({}) SIMILAR TO 'a'", nest("", "1", " + 1")),
            format!("SELECT 1::int{}", nest("", "", "[]")),
            format!("SELECT * FROM t{}", nest(" JOIN t", "", "")),
            format!("SELECT * FROM t{}", nest(" LEFT JOIN t", "", " ON true")),
            format!("SELECT 1, 2{}", nest("", "", " UNION SELECT 1, 2")),
            format!("DO $$ {} $$", nest("BEGIN ", "NULL;", " END;")),
        ] {
            let code = database.answer(&query);
            assert!(["54001", "0A000", "42601"].contains(&code.as_str()), "{code} for {query:.60}");
        }
    }
    assert_eq!(database.answer(&format!("SELECT {}1{}", "(".repeat(300), ")".repeat(300))), "54001");
    assert_eq!(database.answer(&format!("SELECT 1{}", " + 1".repeat(200_000))), "54001");
    assert_eq!(database.answer(&format!("SELECT 1{}", ", 1".repeat(2_000_000))), "54000");
    assert_eq!(database.answer(&"END;".repeat(1_000_001)), "54000");
}

/// The parser gives each of the columns its own copy of the value, and its lexer rereads a run of operator characters.
#[test]
fn short_texts_that_would_cost_the_parser_dearly_are_too_complex() {
    let wide = format!("UPDATE t SET (a{}) = (1{})", ", a".repeat(1000), ", 1".repeat(1000));
    let nested = format!(
        "{}DELETE FROM t{}",
        "UPDATE t SET x = 1, (a, b) = (WITH w AS (".repeat(16),
        ") SELECT 1, 2)".repeat(16)
    );
    let comments = format!("SELECT 1 {}{}", "/*".repeat(5000), "*/".repeat(5000));
    let mut database = Database::new("");
    for query in [wide, nested, comments + " + 1"] {
        assert_eq!(database.answer(&query), "54001", "{query:.60}");
    }
    assert_eq!(database.answer("DO $$$$"), "42601");
}

#[test]
fn statements_within_the_limits_work() {
    let mut database = Database::new("");
    assert_eq!(database.answer_with(&format!("SELECT $1::int{}", " + 1".repeat(240)), &["1"]), "241");
    assert_eq!(database.answer(&format!("SELECT false{} OR true", " OR 1 = 2".repeat(5000))), "t");
    assert_eq!(database.answer(&format!("SELECT {}1{}", "(SELECT ".repeat(40), ")".repeat(40))), "1");
}

/// A pass may begin with any amount of stack that is not nearly used up.
#[test]
fn the_longest_chain_of_unions_fits_a_small_stack() {
    let chain = |operator: &str| {
        let branch = |n| format!(" {operator} SELECT id + {n} FROM t WHERE port = 'SGSIN'");
        format!("SELECT 0 AS n{}", String::from_iter((0..230).map(branch)))
    };
    let cases = [
        (format!("SELECT count(*) FROM ({}) s WHERE n > 200", chain("UNION ALL")), "30"),
        (format!("SELECT n FROM ({}) s ORDER BY n DESC LIMIT 1", chain("UNION ALL")), "230"),
        (format!("SELECT count(*) FROM t, ({}) s WHERE n = id", chain("UNION")), "1"),
        (format!("SELECT id FROM t WHERE id IN ({})", chain("UNION ALL")), "1"),
        (format!("SELECT id FROM t WHERE EXISTS (SELECT FROM ({}) s WHERE n = id)", chain("UNION ALL")), "1"),
        (format!("WITH s AS NOT MATERIALIZED ({}) SELECT count(*) FROM s a JOIN s b USING (n)", chain("EXCEPT")), "1"),
    ];
    for kibibytes in [576, 1024] {
        let run = || {
            let mut database = Database::new(
                "CREATE TABLE t (port text, id int, PRIMARY KEY (port, id)); INSERT INTO t VALUES ('SGSIN', 1)",
            );
            for (query, answer) in &cases {
                assert_eq!(database.answer(query), *answer, "{query:.60}");
            }
            assert!(database.answer(&format!("EXPLAIN {}", cases[0].0)).contains("Scan on t"));
        };
        std::thread::scope(|scope| {
            drop(std::thread::Builder::new().stack_size(kibibytes << 10).spawn_scoped(scope, run).unwrap())
        });
    }
}

#[test]
fn a_plan_that_would_double_with_each_level_is_too_complex() {
    let query = format!("SELECT {}true{}", "(".repeat(40), " BETWEEN false AND true)".repeat(40));
    assert_eq!(Database::new("").answer(&query), "54001");
}

#[test]
fn naming_a_column_does_not_double_with_each_level() {
    let query = format!("SELECT {}1{}", "(SELECT ".repeat(40), ")[1]".repeat(40));
    assert_eq!(Database::new("").answer(&query), "42804");
}

#[test]
fn named_queries_cannot_multiply_into_a_plan_that_is_too_large_or_too_deep() {
    let deep = format!("SELECT (SELECT * FROM EARLIER){}", " + 1".repeat(200));
    let stored = format!("{deep} + random()");
    for query in ["SELECT FROM EARLIER a, EARLIER b", &deep, &stored] {
        let chain: String =
            (1..50).map(|n| format!(", q{n} AS ({})", query.replace("EARLIER", &format!("q{}", n - 1)))).collect();
        assert_eq!(Database::new("").answer(&format!("WITH q0 AS (SELECT 1){chain} SELECT * FROM q49")), "54001");
    }
}

#[test]
fn recursion_through_deep_expressions_runs_out_of_depth_and_not_of_stack() {
    let deep = format!("{}f(n){}{}", "(SELECT ".repeat(20), ")".repeat(20), " + n".repeat(130));
    let body = format!("{} RETURN {deep}; {}", "BEGIN LOOP ".repeat(30), "END LOOP; END; ".repeat(30));
    let mut database = Database::new(&format!("CREATE FUNCTION f(n int) RETURNS int AS '{body}' LANGUAGE plpgsql"));
    assert_eq!(database.answer("SELECT f(1)"), "54001");
}

#[test]
fn endless_work_is_stopped() {
    for query in [
        "DO $$ BEGIN LOOP END LOOP; END $$",
        "DO $$ BEGIN FOR i IN 1..2147483647 LOOP CONTINUE; END LOOP; END $$",
        "SELECT count(*) FROM generate_series(1, 1000000000000)",
        "SELECT 1 FROM generate_series(1, 1000000000000) i WHERE i < 0",
        "SELECT wide(60)",
        "WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n FROM t) SELECT count(*) FROM t",
        "SELECT count(*) FROM (SELECT generate_series(1, 1000000000000)) s",
        "SELECT sum(i::float8) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM generate_series(1, 5000) i",
        "SELECT count(*) FROM generate_series(1, 5000) i FULL JOIN generate_series(1, 5000) j ON i * 0 = j * 0 AND i < -j",
        "SELECT (i + 0, NULL::int) IN (SELECT -j, j FROM generate_series(1, 2000) j) FROM generate_series(1, 2000) i",
    ] {
        let wide = "CREATE FUNCTION wide(n int) RETURNS int LANGUAGE sql
                    AS 'SELECT CASE WHEN n > 0 THEN wide(n - 1) + wide(n - 1) END'";
        let mut database = Database::new(wide);
        database.memory.time_left = 100_000;
        assert_eq!(database.answer(query), "57014", "{query}");
    }
}

/// psql and JDBC read the catalog in this way. Reading the inner rows for each outer one would take millions of units.
#[test]
fn a_correlated_subquery_over_computed_rows_is_not_quadratic() {
    let with = "WITH n AS (SELECT i, i % 7 AS r FROM generate_series(1, 3000) i)";
    for (subquery, sum) in [
        ("SELECT r FROM n WHERE i = o.i + 1", "8997"),
        ("SELECT count(*) FROM n a JOIN n b ON b.i = a.r WHERE a.i = o.i", "2572"),
        // The key fails for a row that no outer row reaches.
        ("SELECT count(*) FROM (VALUES ('1'), ('x')) v (x) WHERE x <> 'x' AND x::int = o.i", "1"),
    ] {
        let mut database = Database::new("");
        database.memory.time_left = 500_000;
        assert_eq!(database.answer(&format!("{with} SELECT sum(({subquery})) FROM n o")), sum, "{subquery}");
    }
}

#[test]
fn slow_functions_on_small_values_spend_their_time() {
    let like = "repeat('a', 1800) LIKE '%' || repeat('a', 900) || chr(i)";
    for query in [
        "SELECT count(ln(i + 0.5)) FROM generate_series(1, 1000) i".to_owned(),
        format!("SELECT count({like}) FROM generate_series(98, 118) i"),
        format!("SELECT 1{}", ", ln(1.1e-400)".repeat(200)),
    ] {
        let mut database = Database::new("");
        database.memory.time_left = 100_000;
        assert_eq!(database.answer(&query), "57014", "{query:.60}");
    }
}

/// Each would compute for minutes or longer within one call, sort or comparison, if it were charged only afterwards.
#[test]
fn long_work_is_paid_for_before_it_is_done() {
    let text = "(SELECT repeat('x', 400000))";
    for query in [
        "SELECT format((SELECT repeat('%2$*1$s', 60000)), (SELECT repeat(' ', 400000) || '0'), '')".to_owned(),
        format!("SELECT i FROM generate_series(1, 500) i ORDER BY {text}, i"),
        format!("SELECT count(DISTINCT {text}) FROM generate_series(1, 2000)"),
        "DO $$ DECLARE a int[] := array_fill(1, ARRAY[20000]); BEGIN
         FOR i IN 1..1000 LOOP CONTINUE WHEN a = a; END LOOP; END $$"
            .to_owned(),
    ] {
        let mut database = Database::new("");
        database.memory.time_left = 200_000;
        assert_eq!(database.answer(&query), "57014", "{query:.60}");
    }
}

#[test]
fn each_use_of_a_named_query_pays_for_its_literals() {
    let uses = ", EXISTS (SELECT FROM q)".repeat(1000);
    let query = format!("WITH q AS (SELECT '{}') SELECT 1{uses}", "x".repeat(1_000_000));
    assert_eq!(Database::new("").answer(&query), "54001");
}

#[test]
fn the_text_of_an_error_is_cut_short() {
    for query in [
        "DO $$ DECLARE x text := repeat('é', 100000); BEGIN RAISE USING message = x, detail = x, hint = x; END $$",
        "SELECT repeat('x', 100000)::integer",
    ] {
        let error = Database::new("").run(query).unwrap_err();
        assert!(error.message.ends_with("...") && error.footprint() < 30_000, "{query}");
    }
}

#[test]
fn memory_is_bounded() {
    let rows = "FROM (SELECT i, repeat('x', 1000000) AS big FROM generate_series(1, 1000) i) t";
    let mut database = Database::new("");
    for query in [
        format!("SELECT big {rows}"),
        format!("SELECT count(big) FROM (SELECT big {rows} ORDER BY i DESC) sorted"),
        format!("SELECT count(*) {rows} GROUP BY i, big"),
        format!("SELECT array_agg(big) {rows}"),
        format!("SELECT ARRAY(SELECT big {rows})"),
        format!("SELECT count(big) FROM (SELECT big, rank() OVER () {rows}) ranked"),
        format!("WITH kept AS MATERIALIZED (SELECT big {rows}) SELECT count(*) FROM kept"),
        format!("SELECT count(big) FROM (SELECT 1 AS j) s FULL JOIN (SELECT * {rows}) t ON i = j"),
        format!("SELECT (1, 'x') IN (SELECT i, big {rows})"),
        "WITH RECURSIVE t (x) AS (SELECT repeat('x', 1000000) UNION SELECT x || 'x' FROM t) SELECT count(*) FROM t"
            .to_owned(),
        "DO $$ DECLARE t text := 'x'; BEGIN LOOP t := t || t; END LOOP; END $$".to_owned(),
        "DO $$ BEGIN LOOP RAISE NOTICE '%', repeat('x', 1000000); END LOOP; END $$".to_owned(),
    ] {
        assert_eq!(database.answer(&query), "54000", "{query}");
    }
    assert_eq!(database.answer(&format!("SELECT sum(length(big)) {rows}")), "1000000000");
}

#[test]
fn values_that_nothing_collects_are_bounded_too() {
    let mut database = Database::new(
        "CREATE TABLE t (port text PRIMARY KEY, big text) WITH (tidemark.owner_column = port); INSERT INTO t VALUES ('SGSIN', repeat('x', 20000000));
         CREATE FUNCTION deeper(x text) RETURNS int LANGUAGE sql AS $$ SELECT deeper(x || 'x') $$",
    );
    for query in [
        format!("SELECT num_nulls(1{}) FROM t", ", big || 'x'".repeat(50)),
        format!("SELECT num_nulls(1{}) FROM t", ", big::varchar(10000000)".repeat(100)),
        format!("SELECT num_nulls(1{})", ", (SELECT big FROM t)".repeat(50)),
        "SELECT deeper(big) FROM t".to_owned(),
    ] {
        assert_eq!(database.answer(&query), "54000", "{query:.60}");
    }
    assert_eq!(
        database.answer(&format!("SELECT num_nulls(1{}) FROM t", ", (big || 'x') IS NULL, big".repeat(30))),
        "0"
    );
}

/// Takes the statements of the SQL tests, and swaps, drops and repeats their words.
#[test]
fn damaged_statements_never_panic() {
    let scripts = [
        include_str!("../../../../tests/sql/select.slt"),
        include_str!("../../../../tests/sql/expressions.slt"),
        include_str!("../../../../tests/sql/writes.slt"),
        include_str!("../../../../tests/sql/functions.slt"),
    ];
    let records = scripts.iter().flat_map(|script| script.split("\n\n")).filter_map(|record| record.split_once('\n'));
    let statements: Vec<_> = records.filter_map(|(_, rest)| rest.split("\n----").next()).collect();
    let setup: Vec<_> =
        statements.iter().filter(|text| text.starts_with("CREATE") || text.starts_with("INSERT")).collect();
    let mut database = Database::new("");
    setup.iter().for_each(|text| drop(database.run(text)));
    let pieces = |text: &'static str| text.split_inclusive([' ', '(', ')', ',', '[']);
    let words: Vec<_> = statements.iter().flat_map(|text| pieces(text)).collect();
    let edit = (any::<prop::sample::Index>(), 0..3usize, prop::option::of(prop::sample::select(words)));
    let database = std::cell::RefCell::new(database);
    proptest!(ProptestConfig::with_cases(20_000), |(text in prop::sample::select(statements), edits in prop::collection::vec(edit, 1..3))| {
        let mut damaged: Vec<_> = pieces(text).collect();
        for (at, removed, inserted) in edits {
            let start = at.index(damaged.len() + 1);
            damaged.splice(start..damaged.len().min(start + removed), inserted);
        }
        let mut database = database.borrow_mut();
        database.memory.time_left = 100_000;
        // The last statement fails, so that each case starts from the same rows.
        let text = damaged.concat().replace("CREATE FUNCTION", "CREATE OR REPLACE FUNCTION") + "\n; SELECT 1 / 0";
        prop_assert!(database.run(&text).err().is_none_or(|error| error.code != "XX000"));
    });
}

#[test]
fn a_long_list_of_values_means_the_same_although_it_is_parsed_in_batches() {
    let mut database =
        Database::new("CREATE TABLE t (port text, id int, note text DEFAULT 'd', PRIMARY KEY (port, id))");
    let rows: String = (1..5000).map(|id| format!("('SGSIN', ({id}), '),(') /* ), */, -- (\n")).collect();
    let mut insert = |last: &str| database.answer(&format!("INSERT INTO t AS n (port, id, note) VALUES {rows} {last}"));
    assert_eq!(
        [insert("('SGSIN', 0)"), insert(""), insert("('SGSIN', 0, ''"), insert("('SGSIN', 0, '') 1")],
        ["42601"; 4]
    );
    assert_eq!(insert("('SGSIN', 1, '')"), "23505");
    insert("('SGSIN', 0, '') LIMIT 2");
    let returned = insert("('SGSIN', 0, DEFAULT) ON CONFLICT DO NOTHING RETURNING n.id");
    assert!(returned.starts_with('3') && returned.ends_with('0'), "{returned:.60}");
    assert_eq!(database.answer("SELECT count(*) FROM t WHERE note = '),(' OR id = 0 AND note = 'd'"), "5000");
}

#[test]
fn the_work_of_restoring_a_tables_checks_grows_only_with_their_number() {
    let work = |checks: u64| {
        let mut database = Database::new("CREATE TABLE t (id int)");
        let clauses = Vec::from_iter((0..checks).map(|n| format!("ADD CONSTRAINT c{n} CHECK (id <> {n})")));
        let mut context = crate::database::context();
        context.session.settings = Some(vec![(tidemark_sql::setting::RESTORING.to_owned(), "on".to_owned())].into());
        let before = database.memory.time_left;
        let statement = format!("ALTER TABLE t {}", clauses.join(", "));
        database.engine.execute(&statement, &[], &[], &mut context, &mut database.memory).unwrap();
        before - database.memory.time_left
    };
    let (few, many) = (work(100), work(400));
    assert!(many < 5 * few, "{few} for 100, and {many} for 400");
}
