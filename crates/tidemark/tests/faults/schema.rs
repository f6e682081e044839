//! Changes to the schema and to roles while a site is away.

use crate::support::wire::Wire;
use crate::support::{Cluster, NOTES, eventually, up};

/// They share no rows, so nothing but the schema could keep one from its own.
const SITES: &str = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 10, C = 10 }, B.C = 10 }\n";
const INDEXES: &str = "SET tidemark.max_lag = 0; SELECT DISTINCT index_name FROM tidemark.indexes";

#[test]
fn a_migration_is_refused_without_a_site_but_a_revoked_login_takes_effect_and_reaches_it_when_it_returns() {
    let cluster =
        Cluster::start(SITES, &format!("{NOTES}CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE tidemark_writer;"));
    let logs_in = |site: &str| {
        let dsn = format!("postgresql://clerk:secret@{}", cluster.dsn(site).split_once('@').unwrap().1);
        Wire::log_in(&dsn, &[]).1.ends_with("idle")
    };
    eventually(|| logs_in("C"), |&has_logged_in| has_logged_in);
    cluster.run("fault partition C rest");

    // One statement on a table makes the whole transaction need every site.
    let migration = "ALTER TABLE notes ADD COLUMN IF NOT EXISTS extra integer DEFAULT 5; \
                     CREATE INDEX IF NOT EXISTS by_extra ON notes (extra); \
                     INSERT INTO notes VALUES ('A', 1, '', 6) ON CONFLICT DO NOTHING; ALTER ROLE clerk NOLOGIN";
    // On a busy machine B may be named as well, or be missed altogether.
    let names_c = |refusal: &String| refusal.starts_with("55T01") && refusal.contains("site C is unreachable");
    eventually(|| cluster.try_sql("A", migration).unwrap_err(), names_c);
    assert!(logs_in("A") && logs_in("B"));
    for site in ["A", "B", "C"] {
        cluster.save_note(site, 2);
        cluster.await_rows(site, "SELECT count(*) FROM pg_attribute WHERE attname = 'extra'", "0");
    }

    let mut wire = Wire::connect(&cluster.dsn("A"));
    let revocation = ["BEGIN", "REVOKE ALL ON notes FROM clerk", "ALTER ROLE clerk NOLOGIN", "COMMIT"];
    let commit = || {
        (
            revocation.map(|statement| wire.query(statement).replies())[3].clone(),
            wire.error.get(&'M').cloned().unwrap_or_default(),
        )
    };
    eventually(commit, |(replies, warning)| replies == "?01000; COMMIT; idle" && warning.contains("site C is not"));
    assert!(!logs_in("B"));

    cluster.save_note("C", 1);
    for change in ["DROP TABLE notes", "DROP ROLE clerk"] {
        let names_both = |refusal: &String| refusal.starts_with("55T01") && refusal.contains("A, B are unreachable");
        eventually(|| cluster.try_sql("C", change).unwrap_err(), names_both);
    }
    cluster.run("fault kill A");
    cluster.run("fault heal");
    eventually(|| logs_in("C"), |&has_logged_in| !has_logged_in);

    cluster.run("fault start A");
    eventually(|| cluster.try_sql("A", migration), Result::is_ok).unwrap();
    // The rows that it wrote before have the column, and get their entries.
    cluster.await_rows("C", "SELECT state FROM tidemark.indexes", "ready");
    cluster.await_rows("C", "SELECT count(*) FROM notes WHERE extra = 5", "2");
}

#[test]
fn a_unique_index_that_is_refused_for_want_of_a_site_leaves_nothing_at_the_others() {
    let cluster = Cluster::start(SITES, NOTES);
    cluster.save_note("B", 1);
    cluster.run("fault kill C");
    let refusal = cluster.try_sql("A", "CREATE UNIQUE INDEX ON notes (owner, body)").unwrap_err();
    assert!(refusal.starts_with("55T01") && refusal.contains("C"), "{refusal}");
    cluster.await_rows("B", INDEXES, "");
    cluster.save_note("B", 2);
}

#[test]
fn a_unique_index_that_fails_on_a_slow_site_leaves_nothing_while_that_stays_slow() {
    let cluster = Cluster::start(SITES, NOTES);
    cluster.save_note("B", 1);
    cluster.run("fault slow C 2500");
    let create = "SET statement_timeout = '2s'; CREATE UNIQUE INDEX ON notes (owner, body)";
    let refusal = cluster.try_sql("A", create).unwrap_err();
    assert!(["57014", "55T01"].iter().any(|code| refusal.starts_with(code)), "{refusal}");
    cluster.await_rows("B", INDEXES, "");
    for id in 2..50 {
        cluster.try_sql("B", &format!("INSERT INTO notes VALUES ('B', {id}, '')")).unwrap();
    }
}

#[test]
fn a_site_that_is_not_listed_changes_nothing_even_with_a_cluster_file_that_says_it_may() {
    let cluster = Cluster::new(&format!("{SITES}settings.admin_sites = ['B']"), NOTES);
    cluster.run(&format!("{} --tls", up()));
    // These clients do not speak TLS themselves.
    let sql = |site: &str, sql: &str| {
        let output = std::process::Command::new("psql")
            .args([&cluster.dsn(site), "-Atq", "-vVERBOSITY=verbose", "-c", sql])
            .output();
        output.map(|it| String::from_utf8([it.stdout, it.stderr].concat()).unwrap()).expect("psql is installed")
    };
    let await_output = |site, text, expected: &str| eventually(|| sql(site, text), |output| output.contains(expected));
    await_output("C", "CREATE ROLE intruder", "42501");

    let honest = "CREATE OR REPLACE FUNCTION f() RETURNS text AS $$ SELECT 'honest' $$ LANGUAGE sql; SELECT f()";
    eventually(|| sql("B", honest), |output| output.starts_with("honest"));

    // C passes on what it may not make itself.
    cluster.run("fault partition A B --no-detours");
    await_output("B", "DROP ROLE IF EXISTS passed_on; CREATE ROLE passed_on", "site A is not known");
    await_output("A", "SELECT rolname FROM pg_roles", "passed_on");
    cluster.run("fault heal");

    let file = std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    let forged = file.replace(r#"admin_sites = ["B"]"#, r#"admin_sites = ["C"]"#);
    assert_ne!(file, forged);
    cluster.run("fault kill C");
    cluster.write("data/resolved-cluster.toml", &forged);
    cluster.run("fault start C");
    await_output("C", "SELECT f()", "honest");
    // It asks for votes and fences, and gets none.
    await_output("C", "CREATE ROLE intruder", "57014");
    await_output("C", "CREATE OR REPLACE FUNCTION f() RETURNS text AS $$ SELECT 'forged' $$ LANGUAGE sql", "57014");
    for site in ["A", "B", "C"] {
        await_output(site, "SET tidemark.max_lag = 0; SELECT f()", "honest");
        await_output(site, "SELECT 'found ' || count(*) FROM pg_roles WHERE rolname = 'intruder'", "found 0");
    }
}
