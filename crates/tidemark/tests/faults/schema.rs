//! Changes to the schema and to roles while a site is away.

use crate::support::wire::Wire;
use crate::support::{Cluster, NOTES, eventually, up};

/// They share no rows, so nothing but the schema could keep one from its own.
const SITES: &str = "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 10, C = 10 }, B.C = 10 }\n";
const INDEXES: &str = "SET tidemark.max_lag = 0; SELECT DISTINCT index_name FROM tidemark.indexes";

#[test]
fn a_migration_and_a_revoked_login_take_effect_without_a_site_and_reach_it_when_it_returns() {
    let cluster =
        Cluster::start(SITES, &format!("{NOTES}CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE tidemark_writer;"));
    let logs_in = |site: &str| {
        let dsn = format!("postgresql://clerk:secret@{}", cluster.dsn(site).split_once('@').unwrap().1);
        Wire::log_in(&dsn, &[]).1.ends_with("idle")
    };
    eventually(|| logs_in("C"), |&has_logged_in| has_logged_in);
    cluster.run("fault partition C rest");

    let mut wire = Wire::connect(&cluster.dsn("A"));
    let migration = [
        "BEGIN",
        "ALTER TABLE notes ADD COLUMN IF NOT EXISTS extra integer DEFAULT 5",
        "CREATE INDEX IF NOT EXISTS by_extra ON notes (extra)",
        "INSERT INTO notes VALUES ('A', 1, '', 6) ON CONFLICT DO NOTHING",
        "ALTER ROLE clerk NOLOGIN",
        "COMMIT",
    ];
    let commit = || {
        (
            migration.map(|statement| wire.query(statement).replies())[5].clone(),
            wire.error.get(&'M').cloned().unwrap_or_default(),
        )
    };
    // On a busy machine B may be named as well, or be missed altogether.
    eventually(commit, |(replies, warning)| replies == "?01000; COMMIT; idle" && warning.contains("site C is not"));
    cluster.await_rows(
        "B",
        "INSERT INTO notes VALUES ('B', 1) ON CONFLICT (owner, id) DO UPDATE SET id = 1 RETURNING extra",
        "5",
    );
    assert!(!logs_in("B"));

    cluster.save_note("C", 1);
    let refusal = cluster.try_sql("C", "DROP TABLE notes").unwrap_err();
    assert!(refusal.starts_with("55T01") && refusal.contains("sites A, B are unreachable"), "{refusal}");
    cluster.run("fault kill A");
    cluster.run("fault heal");
    // The row that it wrote under the older schema has the column, and gets its entry.
    cluster.await_rows("C", "SELECT state FROM tidemark.indexes", "ready");
    cluster.await_rows("C", "SELECT id FROM notes WHERE extra = 5", "1");
    assert!(!logs_in("C"));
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

    // C passes on what it may not make itself.
    cluster.run("fault partition A B");
    await_output("B", "CREATE OR REPLACE FUNCTION f() RETURNS text AS $$ SELECT 'honest' $$ LANGUAGE sql", "site A is");
    await_output("A", "SELECT f()", "honest");
    cluster.run("fault heal");

    let file = std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    let forged = file.replace(r#"admin_sites = ["B"]"#, r#"admin_sites = ["C"]"#);
    assert_ne!(file, forged);
    cluster.run("fault kill C");
    cluster.write("data/resolved-cluster.toml", &forged);
    cluster.run("fault start C");
    await_output("C", "SELECT f()", "honest");
    // It asks for votes, and gets none.
    await_output("C", "CREATE OR REPLACE FUNCTION f() RETURNS text AS $$ SELECT 'forged' $$ LANGUAGE sql", "57014");
    for site in ["A", "B", "C"] {
        await_output(site, "SET tidemark.max_lag = 0; SELECT f()", "honest");
    }
}
