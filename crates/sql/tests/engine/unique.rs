//! `UNIQUE` that is added to a table whose rows are at several sites.

use tidemark_base::ClusterView;
use tidemark_sql::{Validation, ValidationStep};

use crate::database::Database;
use crate::indexes::loaded;

const CREATE: &str = "CREATE UNIQUE INDEX one_each ON copied (port, n)";
const INDEXES: &str = "SELECT DISTINCT index_name FROM tidemark.indexes";

fn begin_trial(database: &mut Database) -> Validation {
    database.run_or_begin_trials(CREATE).unwrap().unwrap().unvalidated.remove(0)
}

fn answer_at(database: &mut Database, site: &str, query: &str) -> String {
    let site = database.memory.placement().site_named(site).unwrap();
    let home = std::mem::replace(&mut database.memory.site, site);
    let answer = database.answer(query);
    database.memory.site = home;
    answer
}

#[test]
fn a_duplicate_at_any_owner_fails_the_statement_and_leaves_nothing() {
    // The first is not even copied here.
    for port in ["USLAX", "NLRTM", "SGSIN"] {
        let mut database = loaded();
        database.run_at(port, &format!("INSERT INTO copied VALUES ('{port}', -1, 7), ('{port}', 2000, 7)"));
        for statement in [CREATE, "ALTER TABLE copied ADD COLUMN m int, ADD UNIQUE (port, n)"] {
            let error = database.run(statement).unwrap_err();
            assert_eq!(error.code, "23505");
            assert_eq!(error.detail, Some(format!("Key (port, n)=({port}, 7) is duplicated.")));
        }
        assert_eq!(database.answer(INDEXES), "");
        assert_eq!(database.answer("SELECT m FROM copied"), "42703");
        assert!(Validation::all(&mut database.memory).unwrap().is_empty());
    }
}

#[test]
fn once_it_is_made_it_binds_within_each_owner() {
    let mut database = loaded();
    database.run(CREATE).unwrap();
    assert_eq!(database.answer(INDEXES), "one_each");
    for n in [-1, -500, -1000] {
        assert_eq!(answer_at(&mut database, "NLRTM", &format!("INSERT INTO copied VALUES ('NLRTM', 0, {n})")), "23505");
        assert_eq!(database.answer(&format!("UPDATE copied SET n = {n} WHERE port = 'SGSIN' AND id = 2")), "23505");
    }
    assert_eq!(database.answer("INSERT INTO copied VALUES ('SGSIN', 0, 0), ('AE1', 0, 0)"), "");
    assert_eq!(database.answer("UPDATE copied SET n = n + 1 WHERE port = 'SGSIN'"), "");
    assert_eq!(database.answer("INSERT INTO copied VALUES ('NLRTM', 0, -1) ON CONFLICT DO NOTHING"), "42501");
    assert_eq!(database.answer("DELETE FROM copied WHERE port = 'USLAX' AND n = 1"), "42501");
}

#[test]
fn a_duplicate_that_is_written_during_the_trial_is_refused_or_fails_it() {
    for (steps, n, written, made) in
        [(0, -1, "", "23505"), (1, -1, "", "23505"), (1, -999, "", "23505"), (9, -999, "55000", "")]
    {
        // Before the rows that are built by then, and beyond those that are still to do.
        for id in [0, 2000] {
            let mut database = loaded();
            begin_trial(&mut database);
            database.build_indexes(steps);
            let insert = format!("INSERT INTO copied VALUES ('NLRTM', {id}, {n}) ON CONFLICT DO NOTHING");
            assert_eq!(answer_at(&mut database, "NLRTM", &insert), written);
            assert_eq!(database.answer(CREATE), made);
        }
    }
}

#[test]
fn at_every_stage_a_new_value_is_taken_and_an_update_cannot_slip_a_duplicate_in() {
    for (port, steps) in ["SGSIN", "NLRTM"].into_iter().flat_map(|port| [0, 1, 2, 9].map(|steps| (port, steps))) {
        for (id, n) in [(2, -1), (2, -500), (2, -1000), (999, -1), (999, -1000)] {
            let mut database = loaded();
            begin_trial(&mut database);
            database.build_indexes(steps);
            assert_eq!(answer_at(&mut database, port, &format!("INSERT INTO copied VALUES ('{port}', 0, 0)")), "");
            let update = format!("UPDATE copied SET n = {n} WHERE port = '{port}' AND id = {id}");
            let answers = [answer_at(&mut database, port, &update), database.answer(CREATE)];
            assert!(answers == ["55000", ""] || answers == ["", "23505"], "{update} after {steps}: {answers:?}");
        }
    }
}

#[test]
fn a_trial_is_no_index_to_queries_and_its_verdicts_end_with_it() {
    let mut database = loaded();
    let validation = begin_trial(&mut database);
    database.build_indexes(9);
    assert_eq!(database.answer("INSERT INTO copied VALUES ('SGSIN', 0, 0) ON CONFLICT (port, n) DO NOTHING"), "42P10");
    assert_eq!(database.answer("SELECT kind, name, text FROM tidemark.schema_dump").matches("UNIQUE").count(), 0);
    let name = database.answer(INDEXES);
    database.run(&format!("DROP INDEX {name}")).unwrap();
    database.run_at("NLRTM", "INSERT INTO copied VALUES ('NLRTM', 0, -1)");
    database.take(&validation, ValidationStep::Begin);
    assert_eq!(database.answer(CREATE), "23505");
}

#[test]
fn a_transaction_may_first_mend_its_own_rows() {
    let mut database = loaded();
    database.run("INSERT INTO copied VALUES ('SGSIN', 0, -7)").unwrap();
    database.run(&format!("DELETE FROM copied WHERE port = 'SGSIN' AND id = 0; {CREATE}")).unwrap();
    assert_eq!(database.answer("INSERT INTO copied VALUES ('SGSIN', 0, -7)"), "23505");
}

#[test]
fn the_statement_reads_only_the_suspects_however_large_the_table_is() {
    let mut database = loaded();
    database.run("INSERT INTO copied VALUES ('SGSIN', 0, -7), ('SGSIN', -1, -7), ('SGSIN', -2, -8)").unwrap();
    let mend = |ids: &str| format!("DELETE FROM copied WHERE port = 'SGSIN' AND id IN ({ids}); {CREATE}");
    assert_eq!(database.answer(&mend("0, -2")), "23505");
    let validation = database.run_or_begin_trials(&mend("0, -1, -2")).unwrap().unwrap().unvalidated.remove(0);
    database.build_indexes(usize::MAX);
    assert!(database.run_or_begin_trials(&mend("0, -1, -2")).unwrap().unwrap().unvalidated.is_empty());
    assert!(database.memory.rows_read < 20, "it read {} rows", database.memory.rows_read);
    database.take(&validation, ValidationStep::End);
    assert_eq!(database.answer(INDEXES), "one_each");
}

#[test]
fn a_table_or_column_that_is_new_in_the_transaction_needs_no_trial() {
    let mut database = loaded();
    for (statements, insert) in [
        (
            "CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id));
             INSERT INTO t SELECT 'SGSIN', i, i FROM generate_series(1, 1000) i; CREATE UNIQUE INDEX ON t (port, n)",
            "INSERT INTO t VALUES ('SGSIN', 0, 999)",
        ),
        (
            "ALTER TABLE copied ADD COLUMN m int; UPDATE copied SET m = id WHERE port = 'SGSIN';
             ALTER TABLE copied ADD UNIQUE (port, m)",
            "INSERT INTO copied VALUES ('SGSIN', 0, 0, 999)",
        ),
        (
            "ALTER TABLE copied ADD COLUMN k int, ADD UNIQUE (port, k)",
            "UPDATE copied SET k = 1 WHERE port = 'SGSIN' AND id > 998",
        ),
    ] {
        assert!(database.run_or_begin_trials(statements).unwrap().unwrap().unvalidated.is_empty());
        assert_eq!(database.answer(insert), "23505");
    }
    assert_eq!(database.answer("ALTER TABLE copied ADD COLUMN j int DEFAULT 1, ADD UNIQUE (port, n, j)"), "0A000");
    // Once the column has been committed, other sites may have filled it.
    database.run("ALTER TABLE copied ADD COLUMN j int").unwrap();
    database.run_at("NLRTM", "UPDATE copied SET j = 1 WHERE port = 'NLRTM'");
    assert_eq!(
        database.answer("ALTER TABLE copied ADD COLUMN l int; ALTER TABLE copied ADD UNIQUE (port, j)"),
        "23505"
    );
}

#[test]
fn an_older_value_that_is_too_long_fails_the_statement() {
    let mut database = Database::new("CREATE TABLE copied (port text, id int, n text, PRIMARY KEY (port, id))");
    database.run_at("NLRTM", "INSERT INTO copied VALUES ('NLRTM', 1, repeat('x', 9000))");
    assert_eq!(database.answer(CREATE), "54000");
}

#[test]
fn a_check_or_not_null_is_proved_at_every_owner() {
    let statements = [
        ("ALTER TABLE copied ADD CHECK (n < 5)", "5", "23514"),
        ("ALTER TABLE copied ALTER n SET NOT NULL", "NULL", "23502"),
        ("ALTER TABLE copied RENAME n TO m; ALTER TABLE copied ADD CHECK (100 / (5 - m) > -1)", "5", "23514"),
    ];
    for ((statement, bad, code), port) in statements.into_iter().zip(["USLAX", "SGSIN", "NLRTM"]) {
        let mut database = loaded();
        let insert = format!("INSERT INTO copied VALUES ('{port}', 2000, {bad})");
        database.run_at(port, &insert);
        assert_eq!(database.answer(statement), code);
        assert_eq!(database.answer(INDEXES), "");
        database.run_at(port, &format!("DELETE FROM copied WHERE port = '{port}' AND id = 2000"));
        database.run(statement).unwrap();
        assert_eq!(database.answer(INDEXES), "");
        assert!(Validation::all(&mut database.memory).unwrap().is_empty());
        assert!([code, "22012"].contains(&&*answer_at(&mut database, port, &insert)));
    }
}

#[test]
fn a_write_that_breaks_a_rule_on_trial_fails_the_rule_until_its_owner_has_vouched_for_it() {
    let (statement, insert) = ("ALTER TABLE copied ALTER n SET NOT NULL", "INSERT INTO copied VALUES ('NLRTM', -1)");
    let mut database = loaded();
    database.run_or_begin_trials(statement).unwrap();
    database.build_indexes(1);
    assert_eq!(answer_at(&mut database, "NLRTM", insert), "");
    assert_eq!(database.answer(statement), "23502");

    let mut database = loaded();
    database.run_or_begin_trials(statement).unwrap();
    database.build_indexes(usize::MAX);
    assert_eq!(answer_at(&mut database, "NLRTM", insert), "55000");
    database.run(statement).unwrap();
    assert_eq!(answer_at(&mut database, "NLRTM", insert), "23502");
}

#[test]
fn a_transaction_may_mend_its_own_sites_rows_for_a_rule_and_an_empty_table_takes_any_column() {
    let mut database = loaded();
    database.run("INSERT INTO copied VALUES ('SGSIN', -1)").unwrap();
    let mend = "UPDATE copied SET n = 0 WHERE port = 'SGSIN' AND n IS NULL";
    database.run(&format!("{mend}; ALTER TABLE copied ALTER n SET NOT NULL")).unwrap();
    assert_eq!(database.answer("ALTER TABLE copied ADD m int NOT NULL"), "23502");
    for port in ["BEANR", "NLRTM", "SGSIN"] {
        database.run_at(port, &format!("DELETE FROM copied WHERE port = '{port}'"));
    }
    database.run("ALTER TABLE copied ADD m int NOT NULL, ADD CHECK (n > 0), ADD CHECK (id > 0)").unwrap();
    assert_eq!(database.answer(INDEXES), "");
}
