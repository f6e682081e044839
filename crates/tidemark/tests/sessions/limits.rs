//! Short statements that once took a node's stack or all its memory, and now get an answer or a clean error.

use super::*;

fn list(item: &str, separator: &str, count: usize) -> String {
    Vec::from_iter((0..count).map(|number| item.replace('#', &number.to_string()))).join(separator)
}

/// A node on which no statement is refused for its time alone.
fn start_patient() -> (Cluster, Wire) {
    let (cluster, mut wire, _) = start();
    wire.check("SET statement_timeout = '100s'", "SET; idle");
    (cluster, wire)
}

#[track_caller]
fn check_refused(wire: &mut Wire, sql: &str) {
    let replies = wire.query(sql).skim();
    assert!(["!54000", "!54001", "!53200"].iter().any(|code| replies.contains(code)), "{replies}");
}

/// Its groups alone would fit in memory, but not with what they keep.
#[track_caller]
fn check_spills(wire: &mut Wire, sql: &str) {
    let replies = wire.query(&format!("EXPLAIN ANALYZE {sql}")).replies();
    assert!(replies.contains("Spilled to Disk"), "{replies}");
}

#[test]
fn pushing_a_condition_down_makes_it_no_deeper_than_the_stack_allows() {
    let (_cluster, mut wire) = start_patient();
    let through = |levels, columns| {
        let first = format!("SELECT random() r, {}", list("1 c#", ", ", columns));
        let query = (0..levels).fold(first, |query, _| format!("SELECT * FROM ({query}) s"));
        format!("SELECT count(*) FROM ({query}) s WHERE coalesce({}) = 1", list("c#", ", ", columns))
    };
    assert_eq!(wire.value(&through(9, 25)), "1");
    assert_eq!(wire.value(&through(45, 1600)), "1");
    assert_eq!(wire.value(&through(45, 200)), "1");
}

#[test]
fn the_planners_copies_are_counted() {
    let (cluster, mut wire) = start_patient();
    let large = format!("coalesce({})", list("free", ", ", 2000));
    let terms = list("a > #", " AND ", 2000);
    assert_eq!(
        wire.value(&format!("SELECT count(*) FROM (SELECT random(), {large} a FROM stock) s WHERE {terms}")),
        "0"
    );

    let (owner, arms) = (format!("concat({})", list("now()", ", ", 2000)), list("id = #", " OR ", 2000));
    assert_eq!(wire.value(&format!("SELECT count(*) FROM stock WHERE owner = {owner} AND ({arms})")), "0");

    // A planner that made the 4 million copies would give the same answers.
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node("A-1")["pid"])).unwrap();
    let peak_kib: u64 = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    println!("peak {} MiB", peak_kib >> 10);
    assert!(peak_kib >> 10 < 256, "it took {} MiB", peak_kib >> 10);
}

#[test]
fn each_mention_of_a_table_counts_its_definition() {
    let (_cluster, mut wire) = start_patient();
    wire.check(&format!("COMMENT ON TABLE stock IS '{}'", "x".repeat(50_000)), "COMMENT; idle");
    let mentions = format!("coalesce({})", list("(SELECT 1 FROM stock LIMIT 1)", ", ", 100));
    check_refused(&mut wire, &format!("SELECT {}", list(&mentions, ", ", 40)));
}

#[test]
fn a_row_of_a_copy_is_counted_as_it_is_converted() {
    let (_cluster, mut wire) = start_patient();
    wire.check(&format!("CREATE TABLE wide ({}, last integer)", list("c# jsonb", ", ", 6)), "CREATE TABLE; idle");
    let field = format!("[{}1]\t", "1e1999,".repeat(12_000));
    wire.query("COPY wide FROM STDIN").replies();
    // It must give up before it comes to the last field.
    wire.message(b'd', &[field.repeat(6).as_bytes(), b"no number\n"]).message(b'c', &[]);
    assert_eq!(wire.replies(), "!54000; idle");
}

#[test]
fn the_values_that_aggregates_keep_are_counted() {
    let (_cluster, mut wire) = start_patient();
    let maxima = list("max(repeat('a', 490) || i || #)", ", ", 100);
    check_spills(&mut wire, &format!("SELECT {maxima} FROM generate_series(1, 3000) i GROUP BY i LIMIT 1"));
}

#[test]
fn recursion_through_a_cascade_ends_whatever_depth_it_starts_at() {
    let (cluster, mut wire) = start_patient();
    let schema = "CREATE TABLE parent (id integer PRIMARY KEY, code integer UNIQUE);
        CREATE TABLE calls (n integer); INSERT INTO calls VALUES (-1);
        CREATE FUNCTION again() RETURNS boolean LANGUAGE plpgsql AS 'DECLARE made integer; BEGIN
            UPDATE calls SET n = n + 1 RETURNING n INTO made;
            IF made BETWEEN 1 AND 2000 THEN UPDATE parent SET code = 0; UPDATE parent SET code = 1; END IF; RETURN true; END';
        CREATE FUNCTION outside() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN again(); END';
        CREATE TABLE child (code integer REFERENCES parent (code) ON UPDATE CASCADE CHECK (again()));
        INSERT INTO parent VALUES (1, 0); INSERT INTO child VALUES (0)";
    cluster.try_sql("A", schema).unwrap();
    for call in ["SELECT again()", "SELECT outside()"] {
        wire.check(call, "!54001; idle");
    }
}

#[test]
fn the_feed_can_be_read_past_a_row_that_is_too_large_as_json() {
    let (_cluster, mut wire) = start_patient();
    wire.check("CREATE TABLE scans (id integer PRIMARY KEY, body text)", "CREATE TABLE; idle");
    wire.check("INSERT INTO scans VALUES (1, repeat(chr(1), 16000000))", "INSERT 0 1; idle");
    wire.check("INSERT INTO scans VALUES (2, repeat('x', 16000000))", "INSERT 0 1; idle");
    let first = wire.value("SELECT cursor FROM tidemark.changes('scans', 'A', 0, 1)");
    let feed = |after: usize| format!("tidemark.changes('scans', 'A', '{}', 10) c", ["0", &first][after]);
    check_refused(&mut wire, &format!("SELECT new_row IS NULL FROM {}", feed(0)));
    assert_eq!(wire.value(&format!("SELECT max(seq) FROM {}", feed(0))), "2");
    for from in [feed(1), format!("generate_series(1, 1), {}", feed(1)), format!("(SELECT * FROM {}) s", feed(1))] {
        assert_eq!(wire.value(&format!("SELECT new_row IS NULL FROM {from}")), "f");
    }
}

#[test]
fn settings_are_counted_at_each_savepoint_and_statement() {
    let (_cluster, mut wire) = start_patient();
    check_refused(&mut wire, &format!("SELECT set_config('app.{}', '1', false)", "x".repeat(1000)));
    assert!(!wire.query(&list(&format!("SET app.v# = '{}'", "x".repeat(1000)), "; ", 100)).skim().contains('!'));
    for step in ["SAVEPOINT s; SET app.v0 = '#'", "SET app.v0 = '#'; SELECT 1"] {
        check_refused(&mut wire, &format!("BEGIN; {}", list(step, "; ", 1500)));
        wire.query("ROLLBACK").replies();
    }
}

/// A view whose columns take about 150 KB to describe.
fn make_wide_view(wire: &mut Wire) {
    let columns = list(&format!("1 c#{}", "x".repeat(55)), ", ", 1500);
    wire.check(&format!("CREATE VIEW wide AS SELECT {columns}"), "CREATE VIEW; idle");
}

/// Does `step` until one is refused for memory. The connection must then be of use again.
#[track_caller]
fn check_ends_in_refusal(wire: &mut Wire, count: usize, mut step: impl FnMut(&mut Wire, usize) -> String) {
    let refusal = (0..count).map(|number| step(wire, number)).find(|errors| !errors.is_empty());
    assert!(matches!(refusal.as_deref(), Some("!53200" | "!54000")), "{refusal:?}");
    assert_eq!(wire.query("ROLLBACK").skim(), "");
    assert_eq!(wire.query("CLOSE ALL").skim(), "");
    assert_eq!(wire.query("BEGIN; DECLARE c CURSOR FOR SELECT 1; COMMIT").skim(), "");
}

#[test]
fn the_columns_of_a_replaced_statement_count_while_its_portal_keeps_them() {
    let (_cluster, mut wire) = start_patient();
    make_wide_view(&mut wire);
    wire.query("BEGIN").replies();
    check_ends_in_refusal(&mut wire, 1200, |wire, number| {
        wire.parse("", "TABLE wide").bind(&format!("p{number}"), "", &[], false).message(b'S', &[]).skim()
    });
}

#[test]
fn cursors_count_together_and_with_their_columns() {
    let (_cluster, mut wire, mut other) = start();
    let declare = |query: &'static str| {
        move |wire: &mut Wire, number| wire.query(&format!("DECLARE c{number} CURSOR WITH HOLD FOR {query}")).skim()
    };
    make_wide_view(&mut wire);
    check_ends_in_refusal(&mut wire, 1500, declare("TABLE wide LIMIT 0"));
    // One connection cannot have enough of these to fill the pool.
    let small = declare("SELECT repeat('x', 16000)");
    (0..6000).for_each(|number| assert_eq!(small(&mut other, number), ""));
    check_ends_in_refusal(&mut wire, 6000, small);
}

#[test]
fn an_error_comes_with_only_the_last_of_many_notices() {
    let (_cluster, mut wire) = start_patient();
    let notices_before_error = |wire: &mut Wire, count: usize| {
        let block = format!("DO 'BEGIN FOR i IN 1..{count} LOOP RAISE NOTICE ''%'', i; END LOOP; PERFORM 1 / 0; END'");
        let replies = wire.query(&block).replies();
        assert!(replies.ends_with("!22012; idle"), "{replies}");
        replies.split("; ").count() - 2
    };
    assert_eq!(notices_before_error(&mut wire, 100), 100);
    assert!((100..1000).contains(&notices_before_error(&mut wire, 20_000)));
}

#[test]
fn the_sets_of_distinct_aggregates_are_counted() {
    let (_cluster, mut wire) = start_patient();
    let counts = list("count(DISTINCT i + #)", ", ", 100);
    check_spills(&mut wire, &format!("SELECT {counts} FROM generate_series(1, 3000) i GROUP BY i LIMIT 1"));
}
