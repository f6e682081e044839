//! Tables with a home site, and foreign keys, between real sites.

use super::*;

/// No copy joins these sites, so only a home table gives them a reason to talk.
const STRANGERS: &str = "sites = { A = 1, B = 1 }\nlinks.A.B = 5";
const WITH_REAL_COPY: &str = r#"
    sites = { A = 1, B = 1, C = 1 }
    links = { A = { B = 5, C = 5 }, B = { C = 5 } }
    home_copies.countries.B = ["A"]
"#;

#[test]
fn a_home_writes_without_the_others_and_they_read_its_table_also_while_cut_off() {
    let cluster = Cluster::start(STRANGERS, "");
    let (mut home, mut other) = (Wire::connect(&cluster.dsn("B")), Wire::connect(&cluster.dsn("A")));
    home.check("CREATE TABLE t (id serial PRIMARY KEY)", "CREATE TABLE; idle");
    let position = home.value(&format!("INSERT INTO t DEFAULT VALUES; {POSITION}"));
    assert_eq!(home.value("SHOW tidemark.waited_for"), "");
    assert_eq!(other.value(&format!("SET tidemark.after = '{position}'; SELECT count(*) FROM t")), "1");
    other.check("INSERT INTO t DEFAULT VALUES", "!42501; idle");
    assert!(other.error[&'M'].contains("only at B"), "{:?}", other.error);

    other.check("TRUNCATE t", "!42501; idle");

    // Long after the last write, and past the time for which old versions are kept in any case.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(other.value("SET tidemark.max_lag = 0; SELECT count(*) FROM t"), "1");
    other.check("RESET ALL", "RESET; idle");
    cluster.run("fault partition A B --no-detours");
    eventually(|| home.query("INSERT INTO t DEFAULT VALUES").replies(), |replies| replies == "INSERT 0 1; idle");
    let lag = "SELECT count(*) FROM t; SHOW tidemark.lag_ms";
    eventually(|| other.value(lag).parse::<u64>().unwrap(), |&lag_ms| lag_ms > 7000);
    assert_eq!(other.value("SELECT count(*) FROM t"), "1");
    cluster.run("fault heal");
    eventually(|| other.value("SELECT count(*) FROM t"), |count| count == "2");
}

#[test]
fn a_real_copy_of_a_home_table_can_be_referred_to_and_a_report_copy_cannot() {
    let schema = "CREATE TABLE countries (id integer PRIMARY KEY);
        CREATE TABLE ships (port text, country integer REFERENCES countries, PRIMARY KEY (port, country))";
    let cluster = Cluster::start(WITH_REAL_COPY, schema);
    let [mut a, mut b, mut c] = ["A", "B", "C"].map(|site| Wire::connect(&cluster.dsn(site)));
    let position = b.value(&format!("INSERT INTO countries VALUES (1); {POSITION}"));
    for wire in [&mut a, &mut c] {
        assert_eq!(wire.value(&format!("SET tidemark.after = '{position}'; SELECT id FROM countries")), "1");
    }
    a.check("INSERT INTO ships VALUES ('A', 1)", "INSERT 0 1; idle");
    a.check("INSERT INTO ships VALUES ('A', 2)", "!23503; idle");
    c.check("INSERT INTO ships VALUES ('C', 1)", "!55T03; idle");
    b.check("DELETE FROM countries", "!55T03; idle");
}

#[test]
fn the_rule_for_text_keys_is_turned_off_for_a_session_a_role_or_all() {
    let (cluster, mut wire, _) = start();
    let mut migrator = log_in_as(&cluster, "A", "migrator", "tidemark_admin");
    let accepts_any_key = |wire: &mut Wire| {
        let replies = wire
            .query("BEGIN; CREATE TABLE t (id text, n int, PRIMARY KEY (id, n)); INSERT INTO t VALUES ('ckx1', 1)")
            .replies();
        let is_accepted = replies.ends_with("open");
        assert!(is_accepted || wire.error[&'H'].contains("tidemark.text_keys_name_owners"), "{replies}");
        wire.check("ROLLBACK", "ROLLBACK; idle");
        is_accepted
    };
    for (change, expected) in [
        ("ALTER ROLE migrator SET tidemark.text_keys_name_owners = off", [false, true]),
        ("ALTER DATABASE tidemark SET tidemark.text_keys_name_owners = off", [true, true]),
        ("ALTER ROLE migrator SET tidemark.text_keys_name_owners = on", [true, false]),
        ("SET tidemark.text_keys_name_owners = true; ALTER ROLE migrator RESET ALL", [false, true]),
    ] {
        assert!(!wire.query(change).replies().contains('!'));
        assert_eq!([accepts_any_key(&mut wire), accepts_any_key(&mut migrator)], expected, "{change}");
    }
}

#[test]
fn a_key_of_one_text_column_is_an_id_unless_something_says_otherwise() {
    let (_cluster, mut wire, _) = start();
    for (setting, option, is_id) in [
        ("", "", true),
        ("", "WITH (tidemark.owner_column = 'id')", false),
        ("SET LOCAL tidemark.text_keys_name_owners = on;", "", false),
    ] {
        let query =
            format!("BEGIN; {setting} CREATE TABLE t (id text PRIMARY KEY) {option}; INSERT INTO t VALUES ('ckx1')");
        let replies = wire.query(&query).replies();
        assert!(if is_id { replies.ends_with("open") } else { replies.contains("!42501") }, "{query}: {replies}");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
}

#[test]
fn a_child_and_the_delete_of_its_parent_never_both_commit() {
    let (_cluster, mut wire, mut other) = start();
    let child = "CREATE TABLE holds (owner text, stock integer, PRIMARY KEY (owner, stock),
        FOREIGN KEY (owner, stock) REFERENCES stock DEFERRABLE INITIALLY DEFERRED)";
    wire.check(child, "CREATE TABLE; idle");
    // No tag says that it has succeeded, unless the COMMIT is a statement of its own.
    wire.check("INSERT INTO holds VALUES ('A', 9)", "!23503; idle");
    wire.check("BEGIN; INSERT INTO holds VALUES ('A', 9); COMMIT", "BEGIN; INSERT 0 1; !23503; idle");

    wire.check("BEGIN; INSERT INTO holds VALUES ('A', 1)", "BEGIN; INSERT 0 1; open");
    other.check("DELETE FROM stock WHERE id = 1", "DELETE 1; idle");
    wire.check("COMMIT", "!23503; idle");

    wire.check("BEGIN; DELETE FROM stock WHERE id = 2", "BEGIN; DELETE 1; open");
    other.check("INSERT INTO holds VALUES ('A', 2)", "INSERT 0 1; idle");
    wire.check("COMMIT", "!23503; idle");

    // A rollback takes a deferred check back with the write that needed it, and brings back one that was settled since.
    wire.check("BEGIN; INSERT INTO holds VALUES ('A', 7); SAVEPOINT a", "BEGIN; INSERT 0 1; SAVEPOINT; open");
    wire.check("INSERT INTO stock VALUES ('A', 7); SET CONSTRAINTS ALL IMMEDIATE", "INSERT 0 1; SET CONSTRAINTS; open");
    wire.check("ROLLBACK TO a", "ROLLBACK; open");
    wire.check("COMMIT", "!23503; idle");
    assert_eq!(wire.value("SELECT string_agg(stock::text, ' ') FROM holds"), "2");
}

#[test]
fn a_site_that_has_not_heard_of_a_foreign_key_cannot_delete_a_parent() {
    let cluster = Cluster::start(WITH_REAL_COPY, "CREATE TABLE countries (id integer PRIMARY KEY, name text)");
    let [mut a, mut b] = ["A", "B"].map(|site| Wire::connect(&cluster.dsn(site)));
    let position = b.value(&format!("INSERT INTO countries VALUES (1), (2); {POSITION}"));
    let create = "CREATE TABLE ships (id integer PRIMARY KEY, country integer REFERENCES countries)";
    a.check(&format!("SET tidemark.after = '{position}'; SET client_min_messages = error"), "SET; SET; idle");

    // The key is not made while the parent's home is away.
    cluster.run("fault partition B rest");
    a.check(create, "!55T01; idle");
    cluster.run("fault heal");

    // Once the home has agreed to it, the home keeps its keys until it knows the outcome.
    let begin = format!("ROLLBACK; BEGIN; {create}; INSERT INTO ships VALUES (1, 1)");
    eventually(|| a.query(&begin).replies(), |replies| replies.ends_with("INSERT 0 1; open"));
    b.check("DELETE FROM countries WHERE id = 1", "!55000; idle");
    b.check("UPDATE countries SET id = 3 WHERE id = 1", "!55000; idle");
    b.check("UPDATE countries SET id = id, name = 'Chile'", "UPDATE 2; idle");
    a.check("COMMIT", "COMMIT; idle");
    eventually(|| b.query("DELETE FROM countries WHERE id = 1").replies(), |replies| replies == "!55T03; idle");
    assert_eq!(a.value("SELECT count(*) FROM ships JOIN countries ON country = countries.id"), "1");
}
