//! Tables with a home, owners outside the key, and foreign keys across owners: what each site may do, and what it is refused.

use crate::database::Database;
use crate::memory::HOME;

impl Database {
    fn answer_at(&mut self, site: &str, query: &str) -> String {
        self.move_to(site);
        let answer = self.answer(query);
        self.move_to(HOME);
        answer
    }
}

#[test]
fn a_table_has_an_owner_column_by_its_text_key_by_the_cluster_file_or_by_saying_so() {
    for (definition, has_owner) in [
        ("t (k text PRIMARY KEY)", false),
        ("t (k text, n int DEFAULT 1, PRIMARY KEY (k, n))", true),
        ("t (k varchar(9) PRIMARY KEY)", false),
        ("t (k text)", false),
        ("t (k text); ALTER TABLE t ADD PRIMARY KEY (k)", false),
        ("t (k text PRIMARY KEY) WITH (tidemark.home = 'local')", false),
        ("t (n integer DEFAULT 1, k varchar, PRIMARY KEY (n, k)) WITH (tidemark.owner_column = k)", true),
        ("t (k varchar PRIMARY KEY); ALTER TABLE t SET (tidemark.owner_column = 'k')", true),
        ("copied (k varchar PRIMARY KEY); ALTER TABLE copied RENAME TO t", true),
    ] {
        let mut database = Database::new(&format!("CREATE TABLE {definition}"));
        let expected = if has_owner { ["42501", "USLAX"] } else { ["any", "42501"] };
        assert_eq!(database.answer("INSERT INTO t (k) VALUES ('any') RETURNING k"), expected[0], "{definition}");
        assert_eq!(database.answer_at("USLAX", "INSERT INTO t (k) VALUES ('USLAX') RETURNING k"), expected[1]);
    }
}

#[test]
fn only_its_home_writes_a_table_and_every_site_reads_it() {
    let mut database = Database::new("CREATE TABLE t (id serial PRIMARY KEY, n integer); INSERT INTO t (n) VALUES (7)");
    assert_eq!(database.answer_at("USLAX", "SELECT * FROM t"), "1,7");
    assert_eq!(database.answer_at("USLAX", "SELECT owner, mode FROM tidemark.copies"), "SGSIN,report");
    for write in ["DELETE FROM t WHERE false", "UPDATE t SET n = 1", "ALTER TABLE t ALTER n TYPE text"] {
        database.move_to("USLAX");
        let error = database.run(write).unwrap_err();
        assert!(error.code.as_str() == "42501" && error.message.contains(HOME), "{error:?}");
    }
    database.move_to(HOME);
    assert_eq!(database.answer("UPDATE t SET \"tidemark.home\" = 'AE1'"), "42501");
    let feed = "SELECT key, new_row FROM tidemark.changes('t', 'SGSIN', 0, 9)";
    assert_eq!(database.answer(feed), r#"{"id":1},{"id":1,"n":7}"#);
}

#[test]
fn an_id_outside_the_owners_part_of_the_key_must_be_generated() {
    let create =
        |key| format!("CREATE TABLE t (id {key}, port varchar(5), ref text) WITH (tidemark.owner_column = port)");
    let mut database = Database::new("SELECT 1");
    assert_eq!(database.answer(&create("integer PRIMARY KEY")), "0A000");
    assert_eq!(database.answer(&create("serial")), "0A000");
    database.run(&create("serial PRIMARY KEY")).unwrap();
    assert_eq!(database.answer("INSERT INTO t (ref) VALUES ('a') RETURNING id, port"), "1,SGSIN");
    assert_eq!(database.answer_at("USLAX", "INSERT INTO t (ref) VALUES ('a') RETURNING id > 1e9, port"), "t,USLAX");
    assert_eq!(database.answer("UPDATE t SET port = 'AE1' WHERE id = 1 RETURNING *"), "1,AE1,a");
    for refused in [
        "INSERT INTO t VALUES (5)",
        "UPDATE t SET id = 5",
        "TRUNCATE t",
        "ALTER TABLE t ADD UNIQUE (ref)",
        "ALTER TABLE t ALTER id SET DEFAULT 5",
        "DROP SEQUENCE t_id_seq CASCADE",
    ] {
        assert_eq!(database.answer(refused), "0A000", "{refused}");
    }
    assert_eq!(
        database.answer("ALTER TABLE t SET (tidemark.accepts_ids = on); INSERT INTO t VALUES (5) RETURNING id"),
        "5"
    );
}

#[test]
fn a_check_that_needs_rows_which_are_not_held_is_refused_and_says_why() {
    let mut database = Database::new(
        "CREATE TABLE countries (id integer PRIMARY KEY); INSERT INTO countries VALUES (1);
        CREATE TABLE sailings (port text, id integer, PRIMARY KEY (port, id));
        CREATE TABLE bookings (port text, id integer, country integer REFERENCES countries, via text, sailing integer,
            PRIMARY KEY (port, id), FOREIGN KEY (via, sailing) REFERENCES sailings)",
    );
    for site in ["BEANR", "USLAX"] {
        database.run_at(site, &format!("INSERT INTO sailings VALUES ('{site}', 1), ('{site}', 2)"));
    }
    let book = |port, rest| format!("INSERT INTO bookings VALUES ('{port}', 1, {rest}) RETURNING id");
    assert_eq!(database.answer(&book(HOME, "1, 'BEANR', 3")), "23503");
    assert_eq!(database.answer(&book(HOME, "1, 'USLAX', 1")), "55T03");
    assert_eq!(database.answer(&book(HOME, "1, 'BEANR', 1")), "1");
    // USLAX has only a report copy of the countries.
    assert_eq!(database.answer_at("USLAX", &book("USLAX", "1, 'USLAX', 1")), "55T03");
    assert_eq!(database.answer_at("USLAX", &book("USLAX", "NULL, 'USLAX', 1")), "1");

    // Nobody copies USLAX's sailings, so it has all their bookings. BEANR cannot see those of SGSIN.
    let scrap = |port, id| format!("DELETE FROM sailings WHERE port = '{port}' AND id = {id} RETURNING id");
    assert_eq!(database.answer_at("USLAX", &scrap("USLAX", 1)), "23503");
    assert_eq!(database.answer_at("USLAX", &scrap("USLAX", 2)), "2");
    database.move_to("BEANR");
    let error = database.run(&scrap("BEANR", 2)).unwrap_err();
    assert!(error.code.as_str() == "55T03" && error.message.contains("rows of bookings"), "{error:?}");
    assert_eq!(database.answer("CREATE TABLE far (country integer REFERENCES countries)"), "55T03");
}

#[test]
fn a_home_that_drops_a_column_lets_no_row_in_under_the_older_schema() {
    let mut database = Database::new("CREATE TABLE remarks (old text)");
    database.memory.fragments_held = 0;
    database
        .run("ALTER TABLE remarks ADD new text; UPDATE remarks SET new = old; ALTER TABLE remarks DROP old")
        .unwrap();
    assert!(database.memory.fragments_held > 0);
}

#[test]
fn a_home_that_changes_a_default_lets_no_row_in_under_the_older_one() {
    let mut database = Database::new("CREATE TABLE remarks (rank integer DEFAULT 1)");
    database.memory.fragments_held = 0;
    database.run("ALTER TABLE remarks ADD body text").unwrap();
    assert_eq!(database.memory.fragments_held, 0);
    database.run("ALTER TABLE remarks ALTER rank SET DEFAULT 2").unwrap();
    assert_eq!(database.memory.fragments_held, 1);
}

#[test]
fn nothing_makes_a_sequence_repeat_an_id_that_rests_on_it() {
    let outside = "WITH (tidemark.owner_column = port)";
    let three = "INSERT INTO t (port) VALUES ('SGSIN'), ('SGSIN'), ('SGSIN')";
    let mut database = Database::new(&format!("CREATE TABLE t (id serial PRIMARY KEY, port text) {outside}; {three}"));
    for refused in ["ALTER SEQUENCE t_id_seq RESTART WITH 2", "SELECT setval('t_id_seq', 3, false)"] {
        assert_eq!(database.answer(refused), "0A000", "{refused}");
    }
    assert_eq!(database.answer("SELECT setval('t_id_seq', 3), setval('t_id_seq', 10), nextval('t_id_seq')"), "3,10,11");
    let rounds = format!("CREATE TABLE u (id real PRIMARY KEY DEFAULT nextval('t_id_seq'), port text) {outside}");
    assert_eq!(database.answer(&rounds), "0A000");

    let spread = "ALTER TABLE t SET (tidemark.owner_column = port)";
    for (site, change, then, answer) in [
        (HOME, "SELECT 1", "", ""),
        (HOME, "INSERT INTO t VALUES (4, 'SGSIN')", "", "0A000"),
        ("USLAX", "ALTER SEQUENCE t_id_seq RESTART", "", "0A000"),
        (HOME, "SELECT 1", "; ALTER SEQUENCE t_id_seq RESTART", "0A000"),
        (HOME, "SELECT 1", "; ALTER TABLE t ALTER id TYPE bigint USING id + 1", "0A000"),
    ] {
        let mut database = Database::new(&format!("CREATE TABLE t (id serial PRIMARY KEY, port text); {three}"));
        database.run_at(site, change);
        assert_eq!(database.answer(&format!("{spread}{then}")), answer, "{change}{then}");
    }
}

#[test]
fn a_key_sets_only_the_columns_that_it_lists() {
    let mut database = Database::new("CREATE TABLE p (port text, id int, PRIMARY KEY (port, id))");
    let key = "FOREIGN KEY (port, p) REFERENCES p(port, id) ON UPDATE CASCADE ON DELETE SET NULL (p) DEFERRABLE";
    let create = format!("CREATE TABLE c (port text PRIMARY KEY, p int, {key}) WITH (tidemark.owner_column = port)");
    assert_eq!(database.answer(&create.replace("p int", "p int, q int").replace("NULL (p)", "NULL (q)")), "42P10");
    database.run(&format!("{create}; INSERT INTO p VALUES ('SGSIN', 1); INSERT INTO c VALUES ('SGSIN', 1)")).unwrap();
    assert_eq!(
        database.answer("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE confdelsetcols = '{2}'"),
        key
    );
    database.run("UPDATE p SET id = 2").unwrap();
    assert_eq!(database.answer("SELECT p FROM c WHERE port = 'SGSIN'"), "2");
    database.run("DELETE FROM p").unwrap();
    assert_eq!(database.answer("SELECT port FROM c WHERE p IS NULL"), "SGSIN");
}
