//! What `EXPLAIN` says at a site that has copies and is in a group.

use tidemark_base::{Detail, LaneTerms, Summary};

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TABLE copied (port text, id int, n int, PRIMARY KEY (port, id));
    CREATE TABLE private (port text, id int, n int, PRIMARY KEY (port, id));
    CREATE INDEX by_n ON private (n);
    CREATE FUNCTION bump(at text) RETURNS void AS $$ BEGIN
        UPDATE private SET n = (SELECT n FROM copied WHERE port <> 'NLRTM' LIMIT 1) WHERE port = at AND id = 1;
    END $$ LANGUAGE plpgsql";

fn check(statement: &str, parameters: &[&str], expected: &str) {
    let mut database = Database::new(SCHEMA);
    database.build_indexes(1);
    let answer =
        database.transaction(|database| database.execute(&format!("EXPLAIN {statement}"), parameters)).unwrap();
    let lines: String = answer.rows.iter().map(|row| format!("\n{}", row[0])).collect();
    assert!(lines == expected, "{lines}");
    assert!(!answer.description.can_write && database.memory.owners_read.is_empty());
}

#[test]
fn it_shows_seeks_scans_and_how_each_owner_is_held() {
    check(
        "SELECT * FROM copied c LEFT JOIN private p ON p.n = c.id JOIN copied d ON d.n = c.n AND d.port = $1
         WHERE c.port IN ('NLRTM', 'USLAX') AND c.id > 5 ORDER BY c.n LIMIT 1",
        &["SGSIN"],
        "
Limit
  ->  Sort
        ->  Join
              ->  Scan on copied
                    Reads: SGSIN (own)
              ->  Hashed: Seek on copied
                    By: id (range)
                    Reads: NLRTM (lazy), USLAX (not held here)
              ->  For each row, left: Index Only Seek using by_n on private
                    By: n
                    Reads: AE1 (group), SGSIN (own)",
    );
}

#[test]
fn it_shows_which_ports_a_write_needs() {
    check(
        "(COSTS OFF) INSERT INTO private VALUES ('AE1', 1), ('SGSIN', 1), ('NLRTM', 1)",
        &[],
        "
Insert on private
  Writes AE1: needs NLRTM
  Writes NLRTM: refused, as this site does not own the rows
  Writes SGSIN: needs no other port
  Maintains: by_n
Lane: the only one
  Waits for a fence at NLRTM, or for a tide if the rows are hot, to write private of AE1
    Hint: Two lanes may make it local: see `lanes` in the cluster file. A report copy needs no fence.",
    );
    check(
        "INSERT INTO private VALUES ('SGSIN', 1)",
        &[],
        "
Insert on private
  Writes SGSIN: needs no other port
  Maintains: by_n
Lane: the only one, and local",
    );
}

#[test]
fn it_looks_into_functions() {
    check(
        "SELECT bump('SGSIN')",
        &[],
        "
Result
  ->  Call of PL/pgSQL function bump(text)
        ->  Update on private
              May write AE1: needs NLRTM
              May write SGSIN: needs no other port
              Maintains: by_n
              ->  Seek on private
                    By: id
                    Reads any of: AE1 (group), SGSIN (own)
              ->  Subquery, once
                    ->  Limit
                          ->  Scan on copied
                                Reads: AE1 (group), BEANR (lazy), SGSIN (own), USLAX (not held here)
                                Filter: tests each row
Lane: the only one
  Waits for a fence at NLRTM, or for a tide if the rows are hot, to write private of AE1
    Hint: Two lanes may make it local: see `lanes` in the cluster file. A report copy needs no fence.",
    );
}

#[test]
fn it_names_the_lane_and_what_keeps_a_write_from_being_local() {
    let mut database = Database::new(
    "CREATE TABLE berth_plans (port text PRIMARY KEY, berth int) WITH (tidemark.owner_column = port);
         CREATE TABLE sailings (port text PRIMARY KEY, capacity int, free int) WITH (tidemark.owner_column = port);
         CREATE TABLE bookings (port text PRIMARY KEY, n int) WITH (tidemark.owner_column = port);
         CREATE FUNCTION fits(at text, n int) RETURNS boolean LANGUAGE sql AS 'SELECT free >= n FROM sailings WHERE port = at'",
);
    let has_room = Summary::from_iter([(1, Detail::Clamped { low: 0, high: 1 })]);
    database.memory.lanes =
        [(1, LaneTerms::Early), (2, LaneTerms::Late(Some(has_room))), (3, LaneTerms::Late(None))].into();
    let book = |value: &str| format!("INSERT INTO bookings SELECT 'SGSIN', {value}");
    let cases = [
        ("SELECT free FROM sailings".to_owned(), ""),
        // Of the rows that others write, only the group's can be written here.
        (
            "UPDATE sailings SET capacity = 1 WHERE port = (SELECT 'SGSIN')".to_owned(),
            "Lane: late; May wait for a turn, to read sailings of AE1: it needs whole rows, as it writes or locks them, or uses _version",
        ),
        (book("berth FROM berth_plans JOIN sailings USING (port) WHERE free > 0"), "Lane: late, and local"),
        (book("free FROM sailings WHERE port = 'SGSIN'"), "Lane: late, and local"),
        ("UPDATE sailings SET capacity = 1 WHERE port = 'SGSIN'".to_owned(), "Lane: late, and local"),
        (
            book("free FROM sailings WHERE port = 'NLRTM'"),
            "Lane: late; Waits for a turn, to read sailings of NLRTM: it needs free, and the summary has free between 0 and 1",
        ),
        (
            book("1 WHERE fits('NLRTM', 4)"),
            "Lane: late; May wait for a turn, to read sailings of AE1, BEANR, NLRTM: it compares free with a value that may be \
             outside the summary, which has free between 0 and 1",
        ),
        (
            book("_version FROM sailings WHERE port = 'BEANR'"),
            "Lane: late; Waits for a turn, to read sailings of BEANR: it needs whole rows, as it writes or locks them, or uses _version",
        ),
        (
            "UPDATE sailings SET free = free - 1 WHERE port = 'SGSIN'".to_owned(),
            "Lane: late; Waits for a fence, to write sailings, if it changes free between 0 and 1",
        ),
        (
            "DELETE FROM sailings WHERE port = 'SGSIN'".to_owned(),
            "Lane: late; Waits for a fence, to write sailings, if it adds or removes a row",
        ),
        (
            "UPDATE berth_plans SET berth = 2 WHERE port = 'SGSIN'".to_owned(),
            "Lane: early; Waits until the present reaches it, as it writes only early tables: berth_plans",
        ),
        (
            "UPDATE berth_plans SET berth = (SELECT n FROM bookings WHERE port = 'SGSIN') WHERE port = 'SGSIN'"
                .to_owned(),
            "Lane: late; Waits for a fence, to write berth_plans in the early lane along with late rows",
        ),
    ];
    for (statement, expected) in cases {
        let lines: Vec<_> = database
            .run(&format!("EXPLAIN {statement}"))
            .unwrap()
            .unwrap()
            .rows
            .iter()
            .map(|row| row[0].to_string())
            .collect();
        let (hints, verdict): (Vec<_>, Vec<_>) = lines
            .iter()
            .skip_while(|line| !line.starts_with("Lane:"))
            .map(|line| line.trim())
            .partition(|line| line.starts_with("Hint:"));
        assert_eq!(verdict.join("; "), expected, "{statement}");
        assert_eq!(hints.len(), usize::from(expected.starts_with("Lane: late;")), "{statement}");
    }
    check_query_of_a_block(&mut database);
}

fn check_query_of_a_block(database: &mut Database) {
    let read = "EXPLAIN SELECT free FROM sailings WHERE port = 'NLRTM'";
    let plan = database.answer(read);
    for words in
        ["In a transaction that writes:", "it needs free, and the summary has", "tidemark.counters = 'sailings.free'"]
    {
        assert!(plan.contains(words), "{plan}");
    }
    database.settings.push((tidemark_sql::setting::COUNTERS.to_owned(), "sailings.free".to_owned()));
    assert!(database.answer(read).contains("it needs free between -1 and 1"));
    database.run("ALTER TABLE sailings ADD CHECK (free >= 0) NOT VALID").unwrap();
    assert!(database.answer(read).contains("it needs free between -1 and 1"), "older rows may be below");
    let promised = Summary::from_iter([(1, Detail::Clamped { low: -1, high: 1 })]);
    database.memory.lanes.insert(2, LaneTerms::Late(Some(promised)));
    assert!(!database.answer(read).contains("In a transaction"));
}
