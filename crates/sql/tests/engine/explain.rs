//! What `EXPLAIN` says at a site that has copies and is in a group.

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
              ->  Seek on copied
                    By: id (range)
                    Reads: NLRTM (lazy), USLAX (not held here)
              ->  Hashed: Scan on copied
                    Reads: SGSIN (own)
              ->  For each row, left: Index Seek using by_n on private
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
  Maintains: by_n",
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
                                Reads: AE1 (group), BEANR (lazy), SGSIN (own)
                                Filter: tests each row",
    );
}
