//! Runs the scripts of `tests/tools`, pgbench and a load of `pg_dump`'s output.
//!
//! Each has a cluster of its own, because each takes the database for its own: Alembic would offer to drop the others' tables.

use std::process::Command;
use std::sync::Once;

use crate::postgres::{PROGRAMS, Postgres, psql};
use crate::support::Cluster;

pub const TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/tools");
/// The tools connect to SGSIN, which becomes the home of their tables. NLRTM gets report copies.
const TWO_SITES: &str = "[sites]\nSGSIN = 1\nNLRTM = 1\n[links]\nSGSIN = { NLRTM = 2 }\n";

#[test]
fn sqlalchemy_and_alembic_on_psycopg_2() {
    run_script(&["python3", "-B"], "with_sqlalchemy.py", &["psycopg2"]);
}

#[test]
fn sqlalchemy_and_alembic_on_psycopg_3() {
    run_script(&["python3", "-B"], "with_sqlalchemy.py", &["psycopg"]);
}

#[test]
fn django() {
    let cluster = run_script(&["python3", "-B"], "with_django.py", &[]);
    cluster.await_rows("NLRTM", "SELECT name FROM django_migrations WHERE app = 'sessions'", "0001_initial");
}

#[test]
fn asyncpg() {
    let cluster = run_script(&["python3", "-B"], "with_asyncpg.py", &[]);
    cluster.await_rows("NLRTM", "SELECT name, active FROM users", "Ann|t");
}

#[test]
fn knex() {
    run_script(&["node"], "with_knex.js", &[]);
}

#[test]
fn jdbc() {
    run_script(&["java", "-cp", "/usr/share/java/postgresql.jar"], "WithJdbc.java", &[]);
}

#[test]
fn pgcli() {
    run_script(&["python3", "-B"], "with_pgcli.py", &[]);
}

#[test]
fn pgbench() {
    let cluster = Cluster::start_as_written(TWO_SITES, "");
    let pgbench = |options: &str| output_of(program("pgbench").args(options.split(' ')).arg(cluster.dsn("SGSIN")));
    pgbench("--initialize --quiet");
    // All four change the one branch, and serializable transactions must be ready to try again.
    let report = pgbench("--client 4 --transactions 25 --protocol prepared --max-tries 1000");
    assert!(report.contains("actually processed: 100/100"), "{report}");
    let sums = ["abalance) FROM pgbench_accounts", "tbalance) FROM pgbench_tellers", "bbalance) FROM pgbench_branches"];
    let balanced = sums.map(|sum| format!("sum(delta) = (SELECT sum({sum})")).join(" AND ");
    cluster.await_rows("NLRTM", &format!("SELECT count(*), {balanced} FROM pgbench_history"), "100|t");
}

#[test]
fn a_plain_dump_of_postgres_loads_and_means_the_same() {
    let (cluster, postgres) = (Cluster::start_as_written(TWO_SITES, ""), Postgres::start());
    let (ours, theirs) = (cluster.dsn("SGSIN"), postgres.dsn());
    let load = |dsn: &str, file| output_of(program("psql").args(["-Xqv", "ON_ERROR_STOP=1", dsn, "-f"]).arg(file));
    load(&theirs, format!("{TOOLS}/dumped.sql").into());
    cluster.write("dump.sql", &output_of(program("pg_dump").arg(&theirs)));
    load(&ours, cluster.path("dump.sql"));

    for command in [
        r"\d",
        r"\d codes",
        r"\d orders_id_seq",
        "TABLE customers ORDER BY id; TABLE codes ORDER BY code; TABLE audit; TABLE totals ORDER BY email",
        "INSERT INTO customers (email) VALUES ('cy@example.org') RETURNING id, country, status, tags",
        "INSERT INTO orders (customer_id) VALUES (3) RETURNING id, spent(1), nextval('invoice_numbers')",
        "INSERT INTO orders (customer_id) VALUES (99)",
        "INSERT INTO codes VALUES ('x')",
        "DELETE FROM customers WHERE id = 1; TABLE orders",
        "SELECT obj_description('customers'::regclass), col_description('orders'::regclass, 4)",
    ] {
        assert_eq!(psql(&ours, command), psql(&theirs, command), "{command}");
    }
}

pub fn install_tools() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| drop(output_of(&mut Command::new(format!("{TOOLS}/install")))));
}

fn run_script(interpreter: &[&str], script: &str, more_arguments: &[&str]) -> Cluster {
    install_tools();
    let (cluster, folder) = (Cluster::start_as_written(TWO_SITES, ""), tempfile::tempdir().unwrap());
    let mut command = Command::new(interpreter[0]);
    command.args(&interpreter[1..]).args([format!("{TOOLS}/{script}"), cluster.dsn("SGSIN")]).args(more_arguments);
    output_of(command.current_dir(folder.path()).env("PYTHONPATH", format!("{TOOLS}/packages")));
    cluster
}

fn program(name: &str) -> Command {
    Command::new(format!("{PROGRAMS}/{name}"))
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().expect("`./run test` installs what the tools need");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
