//! Constraints on a table that is too large for their statement to read.

use tidemark_base::Format;
use tidemark_sql::{Validation, ValidationStep};

use crate::database::Database;

const ROWS: usize = 3000;
const KEY: &str = "ALTER TABLE large ADD FOREIGN KEY (land) REFERENCES lands";

/// The rows are wide, so that few make a large table. Land 3 has no row.
fn loaded() -> Database {
    Database::new(&format!(
        "CREATE TYPE mood AS ENUM ('calm', 'rough'); CREATE DOMAIN amount AS int;
         CREATE FUNCTION is_small(n int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT n < 100';
         CREATE TABLE lands (id int PRIMARY KEY, code int UNIQUE); INSERT INTO lands VALUES (1, 1), (2, 2), (3, 3);
         CREATE TABLE large (id int, kind mood, n amount, land int, above int, pad text, PRIMARY KEY (id, kind));
         INSERT INTO large SELECT g, 'calm', 1, 1 + g % 2, g, repeat('x', 30000) FROM generate_series(1, {ROWS}) g"
    ))
}

/// Begins the validations of the next round. There are none once the statements have committed.
fn begin(database: &mut Database, statements: &str) -> Vec<Validation> {
    database.memory.rows_read = 0;
    let begun = database.run_or_begin_trials(statements).unwrap().unwrap().unvalidated;
    assert!(database.memory.rows_read < ROWS * 2 / 3, "{statements} has read {} rows", database.memory.rows_read);
    begun
}

#[test]
fn no_run_of_the_statement_reads_the_table() {
    for (statements, rounds) in [
        ("ALTER TABLE large ADD CHECK (n > 0)", 1),
        ("ALTER TABLE large ADD CHECK (is_small(n))", 1),
        ("ALTER TABLE large ALTER n SET NOT NULL, ALTER land SET NOT NULL", 1),
        ("ALTER DOMAIN amount ADD CHECK (VALUE > 0)", 1),
        ("UPDATE large SET n = 2 WHERE id = 7; ALTER TABLE large ADD CHECK (n > 0)", 1),
        ("ALTER TYPE mood ADD VALUE 'wild'; ALTER TABLE large ADD CHECK (n > 0)", 1),
        ("ALTER TABLE large ADD m int CHECK (m > 0), ADD p int REFERENCES lands", 0),
        ("ALTER TABLE large ADD m int DEFAULT 2 REFERENCES lands", 0),
        ("ALTER TABLE large ADD m int; UPDATE large SET m = 1 WHERE id = 7; ALTER TABLE large ADD CHECK (m > 0)", 0),
        (KEY, 2),
        ("ALTER TABLE large ADD FOREIGN KEY (land) REFERENCES lands (code)", 2),
        ("ALTER TABLE large ADD FOREIGN KEY (above, kind) REFERENCES large", 2),
        ("ALTER TABLE lands RENAME TO realms; ALTER TABLE large ADD FOREIGN KEY (land) REFERENCES realms", 2),
    ] {
        let mut database = loaded();
        for _ in 0..rounds {
            assert!(!begin(&mut database, statements).is_empty(), "{statements}");
            database.build_indexes(usize::MAX);
        }
        assert!(begin(&mut database, statements).is_empty(), "{statements}");
        assert!(Validation::all(&mut database.memory).unwrap().is_empty(), "{statements}");
    }
}

#[test]
fn a_last_row_that_breaks_it_fails_the_statement_unless_its_transaction_mends_that() {
    let set = |change: &str, id: usize| format!("UPDATE large SET {change} WHERE id = {id}");
    for (statement, bad, good, code) in [
        ("ALTER TABLE large ADD CHECK (n > 0)", "n = 0", "n = 1", "23514"),
        ("ALTER TABLE large ADD CHECK (is_small(n))", "n = 100", "n = 1", "23514"),
        ("ALTER TABLE large ADD CHECK (1 / n > 0)", "n = 0", "n = 1", "22012"),
        ("ALTER TABLE large ADD CHECK (is_small(1 / n))", "n = 0", "n = 1", "22012"),
        ("ALTER TABLE large ALTER n SET NOT NULL", "n = NULL", "n = 1", "23502"),
        ("ALTER DOMAIN amount ADD CHECK (VALUE > 0)", "n = 0", "n = 1", "23514"),
        (KEY, "land = 4", "land = NULL", "23503"),
    ] {
        let mut database = loaded();
        database.run(&set(bad, ROWS)).unwrap();
        database.transaction = Some(1);
        let after = |write: String| format!("{write}; {statement}");
        assert_eq!(database.answer(statement), code);
        assert_eq!(database.answer(&after(set(good, ROWS - 1))), code, "{statement}");
        assert_eq!(database.answer(&after(set(good, ROWS) + ";" + &set(bad, ROWS - 1))), code, "{statement}");
        assert_eq!(database.answer(&after(set(good, ROWS))), "", "{statement}");
        assert_eq!(database.answer(&set(bad, 1)), code, "{statement}");
        assert!(Validation::all(&mut database.memory).unwrap().is_empty());
    }
}

#[test]
fn what_only_its_transaction_knows_counts() {
    let add = |check: &str| format!("ALTER TABLE large ADD CHECK ({check})");
    let replace = "CREATE OR REPLACE FUNCTION is_small(n int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT n < 2'";
    for (first, statement, outcome) in [
        ("INSERT INTO lands VALUES (4, 4)", KEY.to_owned(), ""),
        ("INSERT INTO lands VALUES (5, 5)", KEY.to_owned(), "23503"),
        ("INSERT INTO lands VALUES (4, 4); DELETE FROM lands WHERE id = 3", KEY.to_owned(), "23503"),
        ("INSERT INTO lands VALUES (4, 4); UPDATE lands SET code = 9 WHERE id = 3", format!("{KEY} (code)"), "23503"),
        (
            "DROP TABLE lands; CREATE TABLE lands (id int PRIMARY KEY); INSERT INTO lands VALUES (1), (2), (3), (4)",
            KEY.to_owned(),
            "",
        ),
        (
            "ALTER TABLE large ADD m int DEFAULT 4",
            "ALTER TABLE large ADD FOREIGN KEY (m) REFERENCES lands".to_owned(),
            "23503",
        ),
        ("ALTER TABLE large ADD m int; UPDATE large SET m = 0 WHERE id = 2999", add("m > 0"), "23514"),
        ("ALTER TABLE large ADD m int; UPDATE large SET m = 1 WHERE id < 9", add("m IS NOT NULL"), "23514"),
        ("ALTER TABLE large ADD m int DEFAULT 2", add("m > n"), "23514"),
        (replace, add("is_small(n)"), "23514"),
        ("CREATE FUNCTION is_any(int) RETURNS bool LANGUAGE sql AS 'SELECT true'", add("is_any(n)"), ""),
        ("CREATE DOMAIN few AS int CHECK (VALUE < 9)", add("n::few > 0"), ""),
        ("ALTER TYPE mood RENAME VALUE 'calm' TO 'still'", add("kind = 'still'"), ""),
        ("ALTER TYPE mood RENAME VALUE 'calm' TO 'still'", add("kind::text = 'calm'"), "23514"),
    ] {
        let mut database = loaded();
        database
            .run("UPDATE large SET land = 4, n = 2 WHERE id = 3000; UPDATE large SET land = 3 WHERE id = 2999")
            .unwrap();
        assert_eq!(database.answer(&format!("{first}; {statement}")), outcome, "{first}; {statement}");
    }
}

#[test]
fn a_write_during_the_validation_of_a_key_is_refused_or_fails_it_only_if_it_breaks_the_key() {
    let child_first = "UPDATE large SET land = 4 WHERE id = 1; INSERT INTO lands VALUES (4, 4)";
    for (steps, write, written, made) in [
        (2, "UPDATE large SET land = 4 WHERE id = 1", "", "23503"),
        (2, "INSERT INTO large (id, kind, land) VALUES (9000, 'calm', 4)", "", "23503"),
        (99, "UPDATE large SET land = 4 WHERE id = 1", "55000", ""),
        (99, "UPDATE large SET land = 3 WHERE id = 1", "", ""),
        (2, child_first, "", ""),
        (99, "WITH l AS (INSERT INTO lands VALUES (4, 4)) UPDATE large SET land = 4 WHERE id = 1", "", ""),
        (99, "WITH l AS (DELETE FROM lands WHERE id = 3) UPDATE large SET land = 3 WHERE id = 1", "55000", ""),
        (99, "UPDATE lands SET id = 3 - id WHERE id < 3", "", ""),
        (99, "DO $$ BEGIN DELETE FROM lands WHERE id = 1; END $$", "55000", ""),
        (2, "DELETE FROM lands WHERE id = 1", "55000", ""),
        (2, "UPDATE lands SET id = 7 WHERE id = 1", "55000", ""),
        (2, "DELETE FROM lands WHERE id = 3", "", ""),
        (99, "TRUNCATE lands", "", "23503"),
    ] {
        let mut database = loaded();
        begin(&mut database, KEY);
        database.build_indexes(usize::MAX);
        begin(&mut database, KEY);
        database.build_indexes(steps);
        assert_eq!(database.answer(write), written, "{write}");
        assert_eq!(database.answer(KEY), made, "{write}");
    }
}

#[test]
fn the_children_are_tried_again_if_their_parents_have_not_been_kept_throughout() {
    let mut database = loaded();
    let keeping = begin(&mut database, KEY).remove(0);
    database.build_indexes(usize::MAX);
    begin(&mut database, KEY);
    database.build_indexes(usize::MAX);
    database.take(&keeping, ValidationStep::End);
    database.run("DELETE FROM lands WHERE id = 1").unwrap();
    assert_eq!(
        database.run(KEY).unwrap_err().detail.as_deref(),
        Some("Key (land)=(1) is not present in table \"lands\".")
    );
}

#[test]
fn a_key_that_is_not_valid_goes_on_cascading_while_it_is_validated() {
    let (mut database, validate) = (loaded(), "ALTER TABLE large VALIDATE CONSTRAINT large_land_fkey");
    database.run(&format!("UPDATE large SET land = 3 WHERE id = 1; {KEY} ON DELETE CASCADE NOT VALID")).unwrap();
    for _ in 0..2 {
        assert!(!begin(&mut database, validate).is_empty());
        database.build_indexes(usize::MAX);
    }
    assert_eq!(database.answer("DELETE FROM lands WHERE id = 3; SELECT count(*) FROM large WHERE id = 1"), "0");
    assert!(begin(&mut database, validate).is_empty());
}

#[test]
fn a_table_of_several_sites_is_not_read_for_a_refusal_or_for_one_own_write() {
    let mut database = loaded();
    database
        .run(&format!(
            "CREATE TABLE copied (port text, id int, n int, pad text, PRIMARY KEY (port, id));
             INSERT INTO copied SELECT 'SGSIN', g, g / {ROWS}, repeat('x', 30000) FROM generate_series(1, {ROWS}) g"
        ))
        .unwrap();
    database.memory.rows_read = 0;
    assert_eq!(database.answer("ALTER TABLE copied ADD FOREIGN KEY (port, id) REFERENCES copied"), "0A000");
    assert!(database.memory.rows_read < ROWS * 2 / 3);
    let mend = |id| {
        format!("UPDATE copied SET n = 0 WHERE port = 'SGSIN' AND id = {id}; ALTER TABLE copied ADD CHECK (n = 0)")
    };
    assert_eq!(database.answer(&mend(ROWS - 1)), "23514");
    assert!(!begin(&mut database, &mend(ROWS)).is_empty());
    database.build_indexes(usize::MAX);
    assert!(begin(&mut database, &mend(ROWS)).is_empty());
}

#[test]
fn the_older_format_stores_no_such_validation() {
    let mut database = loaded();
    database.memory.format = Format::TWELVE;
    assert!(database.run_or_begin_trials(KEY).unwrap().unwrap().unvalidated.is_empty());
}
