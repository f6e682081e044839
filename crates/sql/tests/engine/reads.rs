//! Which rows a statement reads. That decides whom it waits for, so it is behaviour, and not only speed.

use proptest::prelude::*;
use tidemark_base::ClusterView;

use crate::database::Database;

/// A hundred rows for each of three owners. The table `private` is copied nowhere.
fn three_owners() -> Database {
    let mut database = Database::new(
        "CREATE TABLE copied (port text, a int, b int, n int, PRIMARY KEY (port, a, b));
         CREATE TABLE private (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port)",
    );
    for port in ["BEANR", "NLRTM", "SGSIN"] {
        let rows = format!("INSERT INTO copied SELECT '{port}', i / 10, i % 10, i FROM generate_series(0, 99) i");
        database.run_at(port, &rows);
    }
    database
}

#[test]
fn no_more_rows_are_read_than_are_needed() {
    let mut database = three_owners();
    database.run("CREATE VIEW swapped (p, b, a) AS SELECT * FROM copied").unwrap();
    for (query, answer, rows_read) in [
        ("SELECT n FROM copied WHERE port = 'NLRTM' AND a = 2 AND b = 3", "23", 1),
        ("SELECT count(*) FROM copied WHERE port = 'NLRTM' AND a > 2 AND a <= 4", "20", 20),
        ("SELECT n FROM copied WHERE port = 'NLRTM' AND a = 2 AND b >= 5 ORDER BY b LIMIT 1", "25", 1),
        ("SELECT n FROM copied WHERE port = 'NLRTM' ORDER BY a DESC, b DESC LIMIT 2 OFFSET 1", "98;97", 3),
        ("SELECT n FROM copied WHERE port = 'NLRTM' AND n % 4 = 3 ORDER BY a, b LIMIT 2", "3;7", 8),
        ("SELECT n FROM copied WHERE port = 'NLRTM' AND (a, b) > (4, 8) ORDER BY a, b LIMIT 2", "49;50", 2),
        ("SELECT port FROM copied ORDER BY port DESC LIMIT 1", "SGSIN", 1),
        ("SELECT n FROM copied ORDER BY a DESC, b DESC LIMIT 2", "99;99", 6),
        ("SELECT EXISTS (SELECT * FROM copied WHERE port = 'NLRTM' AND a = 7)", "t", 1),
        ("SELECT min(b), max(b) FROM copied WHERE port = 'NLRTM' AND a = 7", "0,9", 2),
        ("SELECT max(a) FROM copied WHERE port IN ('BEANR', 'NLRTM')", "9", 2),
        ("SELECT count(*) FROM copied WHERE 1 = 0", "0", 0),
        ("SELECT n FROM swapped s (q) WHERE s.q = 'NLRTM' AND a = 2 AND b = 3", "32", 1),
        ("SELECT n FROM (SELECT * FROM copied) s (p) WHERE p = 'NLRTM' AND a IN (2, 3) AND b = 3", "23;33", 2),
        (
            "SELECT c FROM (SELECT port, a, count(*) c FROM copied GROUP BY 1, 2) s WHERE port = 'NLRTM' AND a = 2",
            "10",
            10,
        ),
        ("SELECT n FROM (SELECT * FROM copied WHERE port = 'NLRTM' LIMIT 20) s WHERE a > 0 AND b = 3", "13", 20),
        ("SELECT c FROM (SELECT n, count(*) OVER () c FROM copied WHERE port = 'NLRTM') s WHERE n = 3", "100", 100),
        ("SELECT count(*) FROM copied WHERE (port, a) IN (SELECT 'NLRTM', 4)", "10", 10),
        ("SELECT count(*) FROM copied WHERE (port, n, a) IN (SELECT 'NLRTM', 42, 4)", "1", 10),
        (
            "SELECT y.n FROM (VALUES (1), (2)) v (k) LEFT JOIN (copied x JOIN copied y USING (port, a, b)) \
             ON (x.port, x.a, x.b) = ('NLRTM', k, 0)",
            "10;20",
            4,
        ),
        (
            "UPDATE copied SET n = 0 FROM (VALUES (8), (9)) v (x) WHERE port = 'SGSIN' AND a = x AND b = 1 RETURNING a",
            "8;9",
            2,
        ),
        ("DELETE FROM copied WHERE port = 'SGSIN' AND a IN (1, 2) AND b = 0 RETURNING n", "10;20", 2),
    ] {
        assert_eq!((database.answer(query).as_str(), database.memory.rows_read), (answer, rows_read), "{query}");
    }
}

#[test]
fn only_the_owners_that_are_named_are_read() {
    let mut database = three_owners();
    for (condition, owners) in [
        ("true", "AE1 BEANR NLRTM SGSIN"),
        ("port IN ('SGSIN', 'BEANR', 'nowhere')", "BEANR SGSIN"),
        ("port = ANY (ARRAY['NLRTM'] || 'SGSIN'::text)", "NLRTM SGSIN"),
        ("port = 'SGSIN' AND a = 1 OR port = 'BEANR' AND n = 2", "BEANR SGSIN"),
        ("n > 0 AND (port = 'SGSIN' OR port = 'AE1')", "AE1 SGSIN"),
        ("port = (SELECT 'NLRTM')", "NLRTM"),
        ("port <> 'NLRTM' AND port BETWEEN 'B' AND 'T'", "BEANR SGSIN"),
    ] {
        database.run(&format!("SELECT * FROM copied WHERE {condition}")).unwrap();
        let names: Vec<_> =
            database.memory.owners_read.iter().map(|&owner| database.memory.placement().owner_name(owner)).collect();
        assert_eq!(names.join(" "), owners, "{condition}");
    }
}

#[test]
fn a_join_seeks_where_it_can_and_reads_nothing_twice_where_it_cannot() {
    let mut database = three_owners();
    let same_key = "y.port = x.port AND y.a = x.b AND y.b = x.a";
    for (from, answer, rows_read, owners_read) in [
        (format!("JOIN copied y ON {same_key} WHERE x.port = 'NLRTM' AND x.a = 2"), "10", 20, 1),
        (format!("JOIN copied y ON {same_key} WHERE y.port = 'NLRTM' AND y.a = 2"), "10", 20, 1),
        (format!("LEFT JOIN copied y ON {same_key} WHERE y.port = 'NLRTM' AND y.a = 2"), "10", 20, 1),
        (format!("LEFT JOIN copied y ON {same_key} WHERE x.port = 'NLRTM' LIMIT 3"), "3", 6, 1),
        ("JOIN copied y USING (port, n) WHERE x.port = 'NLRTM'".to_owned(), "100", 200, 1),
        ("LEFT JOIN copied y USING (port, n) WHERE port IN ('NLRTM', 'BEANR')".to_owned(), "200", 400, 2),
        ("JOIN copied y USING (port, n) WHERE y.port = 'NLRTM' AND x.a = 1 AND x.b = 1".to_owned(), "1", 101, 1),
        ("JOIN copied y USING (n) WHERE x.port = 'NLRTM' AND y.port = 'BEANR'".to_owned(), "100", 200, 2),
    ] {
        let answered = database.answer(&format!("SELECT count(*) FROM (SELECT 1 FROM copied x {from}) joined"));
        let memory = &database.memory;
        assert_eq!(
            (answered.as_str(), memory.rows_read, memory.owners_read.len()),
            (answer, rows_read, owners_read),
            "{from}"
        );
    }
}

#[test]
fn other_owners_rows_are_refused() {
    let mut database = three_owners();
    for (query, code) in [
        ("SELECT * FROM copied WHERE port IN ('SGSIN', 'USLAX')", "55T03"),
        ("SELECT * FROM private WHERE port = 'NLRTM'", "55T03"),
        ("SELECT * FROM tidemark.changes('copied', 'USLAX', 0, 1)", "55T03"),
        ("UPDATE copied SET n = (SELECT n FROM private WHERE port = 'NLRTM') WHERE port = 'SGSIN'", "55T03"),
        ("UPDATE copied SET n = 0 WHERE port = 'NLRTM'", "42501"),
        ("UPDATE copied SET n = 0 WHERE port = 'USLAX'", "42501"),
        ("UPDATE copied SET port = 'NLRTM' WHERE port = 'SGSIN'", "42501"),
        ("DELETE FROM copied WHERE a = 1", "42501"),
        ("DELETE FROM private WHERE port = 'NLRTM'", "42501"),
        ("DELETE FROM private p USING copied c WHERE p.port = 'NLRTM' AND c.port = 'SGSIN'", "42501"),
        ("UPDATE copied SET n = 0 FROM generate_series(1, 2) x WHERE port = 'NLRTM' AND a = x", "42501"),
        ("INSERT INTO copied VALUES ('NLRTM', 1, 1) ON CONFLICT DO NOTHING", "42501"),
        ("INSERT INTO copied VALUES ('USLAX', 1, 1)", "42501"),
    ] {
        assert_eq!(database.answer(query), code, "{query}");
    }
}

#[test]
fn the_change_feed_is_paged_and_says_when_changes_are_gone() {
    let mut database = Database::new("CREATE TABLE t (port text, id int, PRIMARY KEY (port, id))");
    database.run("INSERT INTO t SELECT 'SGSIN', i FROM generate_series(1, 1200) i").unwrap();
    let gone = database.run("SELECT * FROM tidemark.changes('t', 'SGSIN', 0, 1)").unwrap_err().to_string();
    let (said, cursor) = gone.rsplit_once(' ').unwrap();
    assert!(said.contains("up to seq 200 are no longer kept"), "{gone}");
    let rest = format!("SELECT count(*), max(seq) FROM tidemark.changes('t', 'SGSIN', '{cursor}', 900)");
    assert_eq!(database.answer(&rest), "900,1100");
    assert_eq!(database.answer(&rest.replace("00c8:", "00c7:")), "55T04");
}

fn condition() -> impl Strategy<Value = String> {
    let of = |choices: &'static [&'static str]| proptest::sample::select(choices);
    let comparison = || of(&["=", "=", "<", "<=", ">", ">=", "<>"]);
    let number = || of(&["-1", "0", "1", "2", "5", "9", "10", "NULL", "b"]);
    let port = || of(&["'BEANR'", "'NLRTM'", "'SGSIN'", "'M'"]);
    let column = || of(&["a", "a", "b", "b", "n"]);
    let term = prop_oneof![
        (column(), comparison(), number()).prop_map(|(column, operator, value)| format!("{column} {operator} {value}")),
        (column(), comparison(), number()).prop_map(|(column, operator, value)| format!("{value} {operator} {column}")),
        (column(), number(), number()).prop_map(|(column, one, other)| format!("{column} IN ({one}, {other})")),
        (comparison(), port()).prop_map(|(operator, port)| format!("port {operator} {port}")),
        (port(), port()).prop_map(|(one, other)| format!("port IN ({one}, {other})")),
        (comparison(), number(), number()).prop_map(|(operator, a, b)| format!("(a, b) {operator} ({a}, {b})")),
    ];
    term.prop_recursive(3, 12, 4, move |inner| {
        let joined = (proptest::collection::vec(inner, 2..4), of(&[" AND ", " AND ", " OR "]));
        joined.prop_map(|(terms, connective)| format!("({})", terms.join(connective)))
    })
}

/// The planner cannot see through a subquery in FROM, so that gives the answer of a full scan and a sort.
#[test]
fn seeks_give_the_answers_of_full_scans() {
    let shapes = proptest::sample::select(
        &[
            ("port, a, b", "ORDER BY port, a, b"),
            ("port, a, b", "ORDER BY port DESC, a DESC, b DESC LIMIT 7"),
            ("a, b", "ORDER BY a, b LIMIT 5 OFFSET 2"),
            ("b", "ORDER BY b DESC LIMIT 4"),
            ("port, b", "ORDER BY port, b LIMIT 12"),
            ("a, b", "ORDER BY b, a DESC LIMIT 4"),
            ("min(a), max(a)", ""),
            ("max(b), min(port)", ""),
            ("count(*), sum(n)", ""),
        ][..],
    );
    let database = std::cell::RefCell::new(three_owners());
    database.borrow_mut().memory.copy_from([&["BEANR", "NLRTM", "USLAX"]; 3]);
    proptest!(ProptestConfig::with_cases(3000), |(condition in condition(), (outputs, order) in shapes)| {
        let answer = |source| {
            let answer = database.borrow_mut().run(&format!("SELECT {outputs} FROM {source} WHERE {condition} {order}"));
            answer.unwrap().unwrap().rows
        };
        prop_assert_eq!(answer("copied"), answer("(SELECT * FROM copied) whole"));
    });
}

#[test]
fn a_change_of_columns_ends_cursors() {
    let mut database =
        Database::new("CREATE TABLE t (port text PRIMARY KEY, a int, b int) WITH (tidemark.owner_column = port)");
    for change in ["ADD c int DEFAULT 1", "DROP a", "RENAME b TO d"] {
        let cursor = "SELECT tidemark.feed_cursor('t', 'SGSIN')";
        let before = database.answer(cursor);
        database.run(&format!("ALTER TABLE t {change}")).unwrap();
        assert_ne!(database.answer(cursor), before, "{change}");
    }
}

#[test]
fn a_feed_spells_a_key_as_its_row_does_and_a_wider_type_keeps_its_cursors() {
    for (of, value, wider) in [
        ("char(4)", "DRY", None),
        ("char(4)[]", "{DRY}", None),
        ("numeric(6,2)", "1.5", None),
        ("numeric", "1.50", None),
        ("interval", "48 hours", None),
        ("numeric(6,2)", "1.5", Some("numeric")),
        ("numeric(6,2)", "1.5", Some("numeric(9,2)")),
        ("numeric(6)", "100", None),
        ("numeric(6,-2)", "100", Some("numeric")),
        ("varchar(4)", "DRY", None),
        ("varchar(4)", "DRY", Some("text")),
        ("int", "1", Some("bigint")),
    ] {
        let mut database = Database::new(&format!("CREATE TABLE t (port text, k {of}, PRIMARY KEY (port, k))"));
        database.run(&format!("INSERT INTO t VALUES ('SGSIN', '{value}')")).unwrap();
        let queries = ["key", "cursor"].map(|it| format!("SELECT {it} FROM tidemark.changes('t', 'SGSIN', 0, 1)"));
        let before = queries.each_ref().map(|query| database.answer(query));
        if let Some(wider) = wider {
            database.run(&format!("ALTER TABLE t ALTER k TYPE {wider}")).unwrap();
        }
        assert_eq!(database.answer(&queries[0]), database.answer("SELECT row_to_json(t) FROM t"), "{of}");
        assert_eq!(queries.map(|query| database.answer(&query)), before, "{of} to {wider:?}");
    }
}

#[test]
fn a_backup_spells_out_a_nan() {
    let mut database = Database::new("CREATE TABLE other (port text PRIMARY KEY) WITH (tidemark.owner_column = port)");
    assert_eq!(database.answer("SELECT tidemark.exact_text('NaN(0x7a2)'::float8)"), "NaN(0x7a2)");
}
