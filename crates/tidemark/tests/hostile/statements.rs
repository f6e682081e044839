//! Attacks through each kind of statement, through the parser and the compiler, and through the protocol.

use crate::support::wire::Wire;
use crate::{Action, Attack, Role};

/// A value that the thread that owns the node can afford to make.
const MEDIUM: &str = "(SELECT repeat('x', 400000))";
const LARGE: &str = "(SELECT repeat('x', 30000000))";
const ENDLESS: &str = "generate_series(1, 1000000000000) i";

pub fn attacks() -> Vec<Attack> {
    let mut attacks = Vec::new();
    let mut add = |name: &str, role, action| {
        attacks.push(Attack { name: name.to_owned(), role, action });
    };
    for (name, query) in [computing(), reading(), compiling(), planning(), composites()].concat() {
        // A request id once sent a reader's query to the leader. A write does so now.
        let id = "SET tidemark.request_id = 'again';";
        add(name, Role::Reader, Action::Query(format!("{id} {query}")));
        add(name, Role::Writer, Action::Query(format!("DELETE FROM junk WHERE false; {query}")));
    }
    for (name, query) in writing() {
        add(name, Role::Writer, Action::Query(query));
    }
    // The limit on depth was once tested only at every other level, so one of these two stepped over it.
    for function in ["again", "outside"] {
        let name = format!("recursion through a cascade, from {function}");
        add(&name, Role::Writer, Action::Refused(format!("SELECT {function}()"), "!54001"));
    }
    for (name, query) in large_updates() {
        add(name, Role::Writer, Action::Query(format!("SET statement_timeout = '60s'; {query}")));
    }
    for (name, query) in unread() {
        add(name, Role::Reader, Action::Unread(query));
    }
    let brief = "SELECT count(*) FROM generate_series(1, 15000)".to_owned();
    add("a crowd of brief queries", Role::Reader, Action::Crowd(brief));
    for (name, talk) in CONVERSATIONS {
        add(name, Role::Reader, Action::Talk(talk));
    }
    attacks
}

fn list(item: &str, separator: &str, count: usize) -> String {
    (0..count).map(|number| item.replace('#', &number.to_string())).collect::<Vec<_>>().join(separator)
}

fn block(variables: &str, steps: &str) -> String {
    format!("DO $$ DECLARE {variables} BEGIN {steps} END $$")
}

/// Small values whose texts, or whose JSON, are vast.
fn composites() -> Vec<(&'static str, String)> {
    let nested = (0..8).fold("repeat('\"', 200000)".to_owned(), |inner, _| format!("ARRAY[ROW({inner})]"));
    let names = list(&format!("NULL::integer \"#{}\"", "\u{1}".repeat(59)), ", ", 1600);
    let of_names = |call| format!("SELECT {call}(array_fill(s, ARRAY[800])) IS NULL FROM (SELECT {names}) s");
    let by_fields = format!(
        "EXECUTE 'SELECT {}' INTO r; {} RAISE NOTICE '%', r;",
        list("NULL::text f#", ", ", 200),
        list("r.f# := large;", " ", 200)
    );
    vec![
        ("composite: nested rows as an answer", format!("SELECT {nested}")),
        ("composite: nested rows cast to text", format!("SELECT length({nested}::text)")),
        ("composite: nested rows in concat", format!("SELECT length(concat({nested}))")),
        ("composite: nested rows in format", format!("SELECT length(format('%L', {nested}))")),
        ("composite: nested rows in a notice", block("", &format!("LOOP RAISE NOTICE '%', {nested}; END LOOP;"))),
        ("composite: long names as jsonb", of_names("to_jsonb")),
        ("composite: long names in a JSON array", of_names("json_build_array")),
        ("composite: a row built by fields", block("r record; large text := repeat('x', 30000000);", &by_fields)),
    ]
}

fn computing() -> Vec<(&'static str, String)> {
    let array = "a integer[] := array_fill(1, ARRAY[30000]);";
    let width = "(SELECT repeat(' ', 400000) || '0')";
    vec![
        ("endless loop", block("", "LOOP END LOOP;")),
        ("format's width", format!("SELECT format((SELECT repeat('%2$*1$s', 50000)), {width}, '')")),
        ("sort of long keys", format!("SELECT 1 FROM generate_series(1, 500) i ORDER BY {MEDIUM}, i LIMIT 1")),
        ("endless sort", format!("SELECT 1 FROM {ENDLESS} ORDER BY -i")),
        ("groups of long keys", format!("SELECT count(*) FROM {ENDLESS} GROUP BY {MEDIUM}")),
        ("endless groups", format!("SELECT count(*) FROM {ENDLESS} GROUP BY i")),
        ("distinct long keys", format!("SELECT count(DISTINCT {MEDIUM}) FROM {ENDLESS}")),
        ("union of long keys", format!("SELECT '' UNION SELECT {MEDIUM} FROM {ENDLESS}")),
        ("hash join", format!("SELECT count(*) FROM generate_series(1, 9) j JOIN {ENDLESS} ON i + 0 = j + 0")),
        ("endless window", format!("SELECT rank() OVER (ORDER BY i) FROM {ENDLESS}")),
        (
            "endless recursion",
            "WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n + 1 FROM t) SELECT count(*) FROM t".into(),
        ),
        ("comparing arrays", block(array, "LOOP CONTINUE WHEN a = a AND a <= a; END LOOP;")),
        ("assigning elements", block(array, "LOOP a[1] := 2; END LOOP;")),
        ("large variables", block(&list("v# text := repeat('x', 30000000);", " ", 100), "")),
        ("long notices", block("", &format!("LOOP RAISE NOTICE '%', {MEDIUM}; END LOOP;"))),
        ("wide row", format!("SELECT {} FROM {LARGE} s (x)", list("x", ", ", 1000))),
        (
            "groups of many maxima",
            format!("SELECT {} FROM {ENDLESS} GROUP BY i", list("max(repeat('a', 490) || i || #)", ", ", 100)),
        ),
        ("long numbers", "SELECT 1e1999 + i FROM generate_series(1, 1000000) i".into()),
    ]
}

fn reading() -> Vec<(&'static str, String)> {
    let keys = "ARRAY(SELECT i::text FROM generate_series(1, 2000) i)";
    let feed =
        "tidemark.changes('documents', 'A', (SELECT max(cursor) FROM tidemark.changes('documents', 'A', 0, 3)), 1000)";
    vec![
        ("scan of large rows", "SELECT count(*) FROM documents".into()),
        ("backward scan", "SELECT id FROM documents WHERE port = 'A' AND tag < 0 ORDER BY id DESC".into()),
        ("all large rows", "SELECT body FROM documents".into()),
        ("one large row, often", block("", "LOOP PERFORM body FROM documents WHERE port = 'A' AND id = 1; END LOOP;")),
        ("nested scans", "SELECT nest(0)".into()),
        ("feed of large rows", format!("SELECT count(*) FROM {feed}")),
        ("product of keys", format!("SELECT 1 FROM keyed WHERE a = ANY ({keys}) AND b = ANY ({keys})")),
        ("long keys", block("", &format!("LOOP PERFORM FROM keyed WHERE a = {MEDIUM} AND b > {MEDIUM}; END LOOP;"))),
        ("catalog", block("", "LOOP PERFORM FROM information_schema.columns, tidemark.copies; END LOOP;")),
    ]
}

fn compiling() -> Vec<(&'static str, String)> {
    let nested = |open: &str, close: &str| format!("SELECT {}'a'{}", open.repeat(40), close.repeat(40));
    let uses = |count| list("EXISTS (SELECT FROM q)", ", ", count);
    vec![
        ("many operators", format!("SELECT ARRAY[{}] FROM small", list("count+#", ",", 4000))),
        ("most tokens", format!("SELECT count(*) FROM (VALUES {}) v", list("(#)", ",", 900_000))),
        ("many subqueries", format!("SELECT ARRAY[{}]", list("(SELECT 1)", ",", 110_000))),
        (
            "shared subqueries",
            format!("WITH q AS (SELECT ARRAY[{}]) SELECT ARRAY[{}]", list("(SELECT 1)", ",", 1000), uses(900)),
        ),
        ("long command", format!("SELECT set_config({})", list("#", ",", 1_900_000))),
        ("many statements", list("SELECT #", ";", 50_000)),
        ("many group keys", format!("SELECT ARRAY[{0}] FROM small GROUP BY {0}", list("count+#", ",", 20_000))),
        ("many shapes", block("r record;", &list("SELECT 1 a# INTO r;", " ", 10_000))),
        ("many variables", block(&list("v# integer;", " ", 9000), &list("v0 := v0;", " ", 9000))),
        ("shared nodes", format!("WITH q AS (SELECT {}) SELECT ARRAY[{}]", list("1", ",", 1000), uses(3000))),
        ("shared literal", format!("WITH q AS (SELECT '{}') SELECT ARRAY[{}]", "x".repeat(900_000), uses(9000))),
        ("folding", format!("SELECT {}", list("length(repeat('x', 30000000 + #))", ",", 1000))),
        ("long literal", format!("SELECT length('[{}1]'::jsonb::text)", "1e1999,".repeat(3000))),
        (
            "growing literals",
            format!("SELECT coalesce({})", list(&format!("'{{{}#}}'::text[]", "a,".repeat(5000)), ",", 200)),
        ),
        (
            "many mentions of a table",
            format!("SELECT coalesce({})", list("(SELECT # FROM keyed LIMIT 1)", ",", 10_000)),
        ),
        ("backtracking", nested("position(", " IN 'a')::text")),
        ("long sum", format!("SELECT {}", list("#", "+", 4900))),
        ("copied assignment", format!("UPDATE small SET ({}) = ({})", list("a#", ",", 20_000), list("#", ",", 20_000))),
        ("deep nesting", format!("SELECT {}1", "(".repeat(100_000))),
        ("explain", format!("EXPLAIN SELECT 1 FROM documents WHERE tag IN ({})", list("id+#", ",", 50_000))),
    ]
}

/// Statements that are small as they are sent, and grow as they are parsed or planned.
fn planning() -> Vec<(&'static str, String)> {
    let first = format!("SELECT random() r, {}", list("1 c#", ", ", 1600));
    let levels = (0..45).fold(first, |query, _| format!("SELECT * FROM ({query}) s"));
    let (large, terms) = (list("count", ", ", 2000), list("a > #", " AND ", 2000));
    let (owner, arms) = (list("now()", ", ", 2000), list("id = #", " OR ", 2000));
    let tenfold = |value, _| format!("(WITH u AS (UPDATE small SET ({}) = {value}) SELECT 1)", list("a", ",", 10));
    vec![
        ("deep pushdown", format!("SELECT 1 FROM ({levels}) s WHERE coalesce({}) = 1", list("c#", ", ", 1600))),
        ("copied column", format!("SELECT 1 FROM (SELECT random(), coalesce({large}) a FROM small) s WHERE {terms}")),
        ("copied owner", format!("SELECT 1 FROM documents WHERE port = concat({owner}) AND ({arms})")),
        ("continued string", format!("SELECT E'a'\n'\\'', {} --'", (0..9).fold("1".to_owned(), tenfold))),
    ]
}

fn writing() -> Vec<(&'static str, String)> {
    let columns = "'A', 'a', 'b', x, x, x, x";
    vec![
        ("update by a scan", "UPDATE documents SET tag = tag WHERE port = 'A' AND tag = -1".into()),
        ("update of too much", "UPDATE documents SET tag = tag".into()),
        ("endless insert", format!("INSERT INTO junk (port) SELECT 'A' FROM {ENDLESS}")),
        ("endless writes", block("", "LOOP INSERT INTO junk (port) VALUES ('A'); END LOOP;")),
        (
            "one row, for ever",
            block("", &format!("LOOP UPDATE small SET body = {MEDIUM} WHERE node = 'A-1'; END LOOP;")),
        ),
        ("one value in each column", format!("INSERT INTO keyed SELECT {columns} FROM {LARGE} s (x)")),
        ("long key", format!("INSERT INTO keyed VALUES ('A', {LARGE}, {LARGE})")),
        ("locking everything", "BEGIN; SELECT id FROM documents FOR UPDATE; ROLLBACK".into()),
        ("long error", format!("INSERT INTO small VALUES ('A', 'x', {LARGE}::bigint)")),
        (
            "schema change",
            format!(
                "CREATE TABLE wide (port text PRIMARY KEY, {}) WITH (tidemark.owner_column = port)",
                list("CHECK (port > '#')", ",", 9000)
            ),
        ),
    ]
}

fn large_updates() -> Vec<(&'static str, String)> {
    vec![
        ("update of many rows", "INSERT INTO junk (port) SELECT 'A' FROM generate_series(1, 100000)".into()),
        ("update of many bytes", format!("INSERT INTO junk (port, body) VALUES ('A', {LARGE})")),
        (
            "update with a large answer",
            format!("UPDATE documents SET tag = 0 WHERE port = 'A' AND id = 0 RETURNING {LARGE}"),
        ),
    ]
}

fn unread() -> Vec<(&'static str, String)> {
    let raise = "RAISE USING message = x, detail = x, hint = x;";
    vec![
        ("unread errors", block(&format!("x text := {LARGE};"), raise)),
        ("unread answers", "SELECT body FROM documents LIMIT 20".into()),
        ("unread answers that fill the pool", "SELECT repeat('x', 1000000) FROM generate_series(1, 24)".into()),
        ("unread copy", "COPY (SELECT body FROM documents LIMIT 100) TO STDOUT".into()),
        ("unread bytea", "SELECT convert_to(body, 'utf8') FROM documents LIMIT 100".into()),
    ]
}

type Conversation = (&'static str, fn(&mut Wire));

const CONVERSATIONS: [Conversation; 7] = [
    ("settings at each savepoint", |wire| {
        wire.query(&list(&format!("SET app.v# = '{}'", "x".repeat(1000)), "; ", 100)).skim();
        wire.query(&format!("BEGIN; {}", list("SAVEPOINT s; SET app.v0 = '#'", "; ", 15_000))).skim();
    }),
    ("prepared statements", |wire| {
        for number in 0..1100 {
            wire.parse(&format!("s{number}"), &format!("SELECT {number}, '{}'", "x".repeat(200_000)));
            wire.message(b'S', &[]).skim();
        }
    }),
    ("suspended portals", |wire| {
        wire.query("BEGIN").skim();
        wire.parse("s", "SELECT body FROM documents LIMIT 20");
        for portal in (0..30).map(|number| format!("p{number}")) {
            wire.bind(&portal, "s", &[], false).execute(&portal, 1).message(b'S', &[]).skim();
        }
    }),
    ("parameters that grow when parsed", |wire| {
        let json = format!("[{}1]", "1e1999,".repeat(15_000));
        let query =
            format!("SELECT {}", (1..=100).map(|number| format!("${number}::jsonb")).collect::<Vec<_>>().join(","));
        wire.statement(&query, &[&json[..]; 100]).message(b'S', &[]).skim();
    }),
    ("a parameter that is slow to parse", |wire| {
        let json = format!("{}{}1{}", "[".repeat(30), "1,".repeat(1_000_000), "]".repeat(30));
        wire.statement("SELECT $1::jsonb IS NULL", &[&json]).message(b'S', &[]).skim();
    }),
    ("the largest message", |wire| {
        wire.query(&format!("SELECT length('{}')", "x".repeat(120 << 20))).skim();
    }),
    ("a long pipeline", |wire| {
        wire.parse("s", "SELECT count(*) FROM generate_series(1, 20000)");
        for _ in 0..1000 {
            wire.bind("", "s", &[], false).execute("", 0).message(b'S', &[]);
        }
        (0..1000).for_each(|_| drop(wire.skim()));
    }),
];
