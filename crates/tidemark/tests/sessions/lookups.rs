//! A block that asks the catalogs for a table, and then uses it once another connection has made it.

use super::*;

const SETTING: &str = "tidemark.lookups_may_lapse";

#[test]
fn only_a_blocks_first_lookups_lapse_and_only_if_its_session_has_asked() {
    let cluster = Cluster::start("sites = { A = 1 }", "CREATE TABLE t (k int PRIMARY KEY)");
    let mut other = Wire::connect(&cluster.dsn("A"));
    let lookup = "SELECT count(*) FROM pg_class";
    let cases = [
        ("off", lookup.to_owned(), false),
        ("on", format!("SELECT 1; {lookup}"), true),
        ("on", format!("{lookup}; SELECT count(*) FROM t"), false),
        ("on", "SELECT count(*) FROM t, pg_database".to_owned(), false),
        ("on", "SELECT count(*) FROM tidemark.changes('t', 'A', 0, 100), pg_database".to_owned(), false),
        ("on", format!("SAVEPOINT s; {lookup}; ROLLBACK TO s; SELECT count(*) FROM t"), false),
        ("off", format!("{lookup}; SET {SETTING} = on"), false),
    ];
    for (number, (value, reads, goes_on)) in cases.into_iter().enumerate() {
        let (mut block, _) = Wire::log_in(&cluster.dsn("A"), &[("options", &format!("-c {SETTING}={value}"))]);
        assert_eq!(block.value(&format!("SHOW {SETTING}")), value);
        assert!(!block.query(&format!("BEGIN; {reads}")).replies().contains('!'), "{reads}");
        other.query(&format!("INSERT INTO t VALUES ({number}); CREATE TABLE newer_{number} (k int)")).replies();
        let write = format!("INSERT INTO newer_{number} VALUES (1)");
        if goes_on {
            block.check(&write, "INSERT 0 1; open");
            block.check("COMMIT", "COMMIT; idle");
        } else {
            block.check(&write, "!40001; failed");
            assert_eq!(block.error[&'H'].contains(SETTING), value == "off", "{reads}");
        }
    }
    // Airflow's next statement only reads.
    let mut block = Wire::connect(&cluster.dsn("A"));
    block.value(&format!("BEGIN; {lookup}"));
    other.query("CREATE TABLE pools (k int)").replies();
    block.check("SELECT k FROM pools", "!40001; failed");
    assert!(block.error[&'H'].contains(SETTING), "{:?}", block.error);

    other.query("CREATE ROLE tool").replies();
    for target in ["ROLE tool", "DATABASE tidemark"] {
        other.check(&format!("ALTER {target} SET {SETTING} = on"), "!0A000; idle");
    }
}
