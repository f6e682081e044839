//! Indexes and columns that are added to a table whose rows are at several sites.

use crate::database::Database;

const STATES: &str = "SELECT owner, state FROM tidemark.indexes";

/// A thousand rows for each of three owners, which is several steps of building.
pub fn loaded() -> Database {
    let mut database = Database::new("CREATE TABLE copied (port text, id int, n int, PRIMARY KEY (port, id))");
    for port in ["BEANR", "NLRTM", "SGSIN"] {
        database.run_at(port, &format!("INSERT INTO copied SELECT '{port}', i, -i FROM generate_series(1, 1000) i"));
    }
    database
}

#[test]
fn an_index_is_used_only_once_it_is_built() {
    let mut database = loaded();
    database.run("CREATE INDEX ON copied (n)").unwrap();
    let find = |database: &mut Database| {
        let answer = database.answer("SELECT id FROM copied WHERE port = 'NLRTM' AND n IN (-1, -999)");
        (answer, database.memory.rows_read)
    };
    assert_eq!(find(&mut database), ("1;999".to_owned(), 1000));
    database.build_indexes(2);
    assert_eq!(database.answer(STATES), "AE1,ready;BEANR,building;NLRTM,building;SGSIN,building");

    // On both sides of where the building has got to.
    database.run_at("NLRTM", "UPDATE copied SET n = -1000 - n WHERE port = 'NLRTM' AND id IN (1, 999)");
    assert_eq!(find(&mut database), ("1;999".to_owned(), 1000));
    database.build_indexes(2);
    assert_eq!(find(&mut database), ("1;999".to_owned(), 3));
    let latest = database.answer("SELECT id FROM copied WHERE port = 'NLRTM' AND n < -5 ORDER BY n DESC LIMIT 2");
    assert_eq!((latest.as_str(), database.memory.rows_read), ("6;7", 3));
}

#[test]
fn an_index_that_is_being_built_makes_no_statement_read_more() {
    let statements = [
        "UPDATE copied SET n = n WHERE port = 'SGSIN' AND id BETWEEN 5 AND 9 AND n = -7",
        "DELETE FROM copied WHERE port = 'SGSIN' AND id < 3 AND n = 0",
        "SELECT id FROM copied WHERE port = 'SGSIN' AND n < 0 LIMIT 1",
        "SELECT count(*) FROM copied a JOIN copied b ON b.n = -a.id WHERE a.port = 'SGSIN' AND b.port = 'NLRTM'",
        "SELECT near(7)",
    ];
    let mut database = loaded();
    let near = "SELECT count(*) FROM copied WHERE port = 'SGSIN' AND id < i + 2 AND n = -i";
    database.run(&format!("CREATE FUNCTION near(i int) RETURNS int LANGUAGE sql AS $$ {near} $$")).unwrap();
    let measure = |database: &mut Database| {
        statements.map(|text| (database.answer(text), database.memory.rows_read, database.memory.owners_read.clone()))
    };
    let before = measure(&mut database);
    database.run("CREATE INDEX ON copied (n)").unwrap();
    assert_eq!(measure(&mut database), before);
    database.build_indexes(2);
    assert_eq!(measure(&mut database), before);
}

#[test]
fn a_plan_that_uses_an_index_is_right_at_a_position_before_the_index_was_built() {
    let [mut older, mut newer] = [(); 2].map(|()| loaded());
    for database in [&mut older, &mut newer] {
        database.run("CREATE INDEX ON copied (n)").unwrap();
    }
    newer.build_indexes(usize::MAX);
    let query = "SELECT id FROM copied WHERE port = 'NLRTM' AND n IN (-1, -999)";
    assert_eq!(newer.answer(query), "999;1");
    older.engine = newer.engine;
    assert_eq!((older.answer(query).as_str(), older.memory.rows_read), ("999;1", 1003));
}

#[test]
fn building_ends_although_rows_are_appended_faster() {
    let mut database = loaded();
    database.run("CREATE INDEX ON copied (n)").unwrap();
    database.build_indexes(1);
    for round in 1..=3 {
        database
            .run(&format!("INSERT INTO copied SELECT 'SGSIN', {round}000 + i, 0 FROM generate_series(1, 999) i"))
            .unwrap();
        database.build_indexes(1);
    }
    assert_eq!(database.answer(&format!("{STATES} WHERE owner = 'SGSIN'")), "SGSIN,ready");
    assert_eq!(database.answer("SELECT count(*) FROM copied WHERE port = 'SGSIN' AND n <= 0"), "3997");
}

#[test]
fn an_older_value_that_is_too_long_leaves_the_index_unused_until_it_is_mended() {
    let mut database = Database::new("CREATE TABLE copied (port text, id int, t text, PRIMARY KEY (port, id))");
    database.run_at("NLRTM", "INSERT INTO copied VALUES ('NLRTM', 1, repeat('x', 9000)), ('NLRTM', 2, 'y')");
    database.run("CREATE INDEX ON copied (t)").unwrap();
    database.build_indexes(1);
    assert_eq!(database.answer(&format!("{STATES} WHERE state <> 'ready'")), "NLRTM,failed");
    assert_eq!(database.answer("SELECT id FROM copied WHERE t > 'x'"), "1;2");
    assert_eq!(database.answer("INSERT INTO copied VALUES ('SGSIN', 1, repeat('x', 9000))"), "54000");
    database.run_at("NLRTM", "UPDATE copied SET t = 'z' WHERE port = 'NLRTM' AND id = 1");
    database.build_indexes(1);
    assert_eq!(database.answer(&format!("{STATES} WHERE owner = 'NLRTM'")), "NLRTM,ready");
    assert_eq!(database.answer("SELECT id FROM copied WHERE t > 'x' ORDER BY t"), "2;1");
}

#[test]
fn a_function_cannot_move_a_row_under_the_statement_that_called_it() {
    let mut database = loaded();
    database
        .run(
            "CREATE INDEX ON copied (n); CREATE FUNCTION meddle() RETURNS int LANGUAGE sql AS
        $$ UPDATE copied SET n = 5 WHERE port = 'SGSIN' AND id = 1 RETURNING 6 $$",
        )
        .unwrap();
    assert_eq!(database.answer("UPDATE copied SET n = meddle() WHERE port = 'SGSIN' AND id = 1"), "27000");
    assert_eq!(database.answer("INSERT INTO copied VALUES ('SGSIN', 0, meddle()) RETURNING n"), "6");
}

#[test]
fn an_index_is_no_table_and_goes_with_its_table() {
    let mut database =
        Database::new("CREATE TABLE t (port text, id int, n int, PRIMARY KEY (port, id), UNIQUE (port, n))");
    database.run("INSERT INTO t VALUES ('SGSIN', 1, 1)").unwrap();
    assert_eq!(database.answer("SELECT DISTINCT table_name FROM tidemark.copies"), "t");
    assert_eq!(database.answer("SELECT count(*) FROM tidemark.changes('t', 'SGSIN', 0, 9)"), "1");
    assert_eq!(database.answer("SELECT * FROM tidemark.changes('t_port_n_key', 'SGSIN', 0, 9)"), "42809");
    database.run("DROP TABLE t").unwrap();
    tidemark_sql::clean_up(&mut database.memory).unwrap();
    let keys = database.memory.uncommitted_keys();
    assert_eq!(
        keys.iter().filter(|key| tidemark_base::Fragment::of(key) == tidemark_base::Fragment::DROPPED).count(),
        2
    );
}

#[test]
fn a_dropped_index_is_kept_up_unseen_until_every_site_has_heard() {
    let mut database = loaded();
    database.run("CREATE UNIQUE INDEX by_n ON copied (port, n)").unwrap();
    database.run("DROP INDEX by_n").unwrap();
    assert_eq!(database.answer(STATES), "");
    let entries_written = |database: &mut Database, id| {
        database.execute(&format!("INSERT INTO copied VALUES ('SGSIN', {id}, -1)"), &[]).unwrap();
        let count = database.memory.uncommitted_keys().len() - 1;
        database.memory.commit();
        count
    };
    assert_eq!(entries_written(&mut database, 2001), 1);
    assert_eq!(database.answer("SELECT count(*) FROM copied WHERE port = 'SGSIN' AND n = -1"), "2");
    assert_eq!(database.memory.rows_read, 1001);
    database.transaction(|database| tidemark_sql::clean_up(&mut database.memory)).unwrap();
    assert_eq!(entries_written(&mut database, 2002), 0);
    assert_eq!(tidemark_sql::garbage(&mut database.memory).unwrap(), []);
}

#[test]
fn much_garbage_is_removed_in_parts_and_an_index_only_with_its_retirement() {
    let mut database = loaded();
    database.run("CREATE INDEX by_n ON copied (n)").unwrap();
    database.run("DROP INDEX by_n").unwrap();
    for statement in ["CREATE TABLE t# (id int PRIMARY KEY);", "DROP TABLE t#;"] {
        database.run(&String::from_iter((0..300).map(|number| statement.replace('#', &number.to_string())))).unwrap();
    }
    let mut remove = |meanwhile: &str| {
        let found = tidemark_sql::next_garbage(&mut database.memory).unwrap();
        database.run(meanwhile).unwrap();
        database.transaction(|database| tidemark_sql::clean_up_some(&found, &mut database.memory)).unwrap();
        let left = tidemark_sql::garbage(&mut database.memory).unwrap();
        (left.len(), left.iter().any(|id| id.is_index()))
    };
    let (first, _) = remove("ALTER TABLE copied RENAME TO other");
    assert!((45..=46).contains(&first), "{first}");
    assert_eq!(remove("ALTER TABLE other RENAME TO copied"), (1, true));
    assert_eq!(remove("SELECT 1"), (0, false));
    database.execute("INSERT INTO copied VALUES ('SGSIN', 2001, -1)", &[]).unwrap();
    assert_eq!(database.memory.uncommitted_keys().len(), 1);
}

#[test]
fn a_new_column_touches_no_row_and_shows_in_every_owners() {
    let mut database = loaded();
    database.run("ALTER TABLE copied ADD COLUMN m int NOT NULL DEFAULT 3").unwrap();
    assert_eq!(database.memory.rows_read, 0);
    assert_eq!(database.answer("SELECT sum(m), max(_version) FROM copied"), "9000,1");
    assert_eq!(database.answer("SELECT new_row ->> 'm' FROM tidemark.changes('copied', 'NLRTM', 0, 1)"), "3");
}
