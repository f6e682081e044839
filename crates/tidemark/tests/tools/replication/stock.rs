//! PostgreSQL's own subscriber, `pg_recvlogical` and `pg_dump`.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use super::*;
use crate::postgres::{PROGRAMS, Postgres, psql};

const TYPES: &str = "CREATE TYPE mood AS ENUM ('low', 'high'); CREATE DOMAIN code AS varchar(5);
    CREATE TABLE kinds (id char(3) PRIMARY KEY, m mood, ms mood[], c code, n numeric, f float8, b bytea, j jsonb, at timestamptz,
        span interval, u uuid, ok boolean, twice numeric GENERATED ALWAYS AS (2 * n) STORED);";

fn program(name: &str, arguments: &[&str]) -> Vec<u8> {
    let output = Command::new(format!("{PROGRAMS}/{name}")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{name}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[track_caller]
fn await_equal(cluster: &Cluster, postgres: &Postgres, query: &str) {
    let look = || (psql(&cluster.dsn("A"), query), psql(&postgres.dsn(), query), postgres.log());
    let (rows, ..) = eventually(look, |(source, copy, _)| source == copy);
    assert!(!rows.contains("ERROR") && !rows.contains("(0 rows)"), "{rows}");
}

#[test]
fn a_subscriber_equals_its_source_through_a_killed_leader_and_a_long_absence() {
    let schema = format!("{NOTES} {TYPES}");
    let cluster = Cluster::start(
        &format!("{THREE_SITES}feed_keep = '1s'\n"),
        &format!("{schema} CREATE PUBLICATION p FOR TABLE notes"),
    );
    let postgres = Postgres::start();
    let at_subscriber = |sql: &str| assert!(!psql(&postgres.dsn(), sql).contains("ERROR"), "{sql}: {}", postgres.log());
    at_subscriber(&schema);
    let insert = |id: &str| {
        let values = r#"'high', '{low,NULL}', 'abc', 1.50, 0.1, '\x00ff', '{"a": [1]}', '2027-01-01 10:00+02', '1 day 2 s', gen_random_uuid(), true"#;
        cluster.await_rows("A", &format!("INSERT INTO kinds VALUES ('{id}', {values}) ON CONFLICT DO NOTHING"), "");
    };
    insert("a");
    let is_over = AtomicBool::new(false);
    let write = |site: &str| {
        for n in (0_u32..).take_while(|n| *n < 100_000 && !is_over.load(Ordering::Relaxed)) {
            let [new, changed, gone] = [n, n.saturating_sub(3), n / 3];
            // A refusal is as good as a commit, since the source is the judge.
            let _ = cluster.try_sql(site, &format!(
                "INSERT INTO notes VALUES ('{site}', {new}, ''); UPDATE notes SET body = body || '{n}' WHERE owner = '{site}' AND id = {changed}; \
                 DELETE FROM notes WHERE owner = '{site}' AND id = {gone} AND id % 2 = 0"
            ));
        }
    };
    let await_progress = || {
        let newest =
            || psql(&postgres.dsn(), "SELECT min(last) FROM (SELECT max(id) last FROM notes GROUP BY owner) it");
        let before = newest();
        eventually(|| (newest(), postgres.log()), |(now, _)| *now != before);
    };
    std::thread::scope(|scope| {
        let _stop = Stop(&is_over);
        scope.spawn(|| write("A"));
        scope.spawn(|| write("C"));
        at_subscriber(&format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p", cluster.dsn("A")));
        let await_copies = |count: &str| {
            let ready = "SELECT count(*) || ' ready' FROM pg_subscription_rel WHERE srsubstate = 'r'";
            eventually(|| (psql(&postgres.dsn(), ready), postgres.log()), |(it, _)| it.contains(count));
        };
        await_copies("1 ready");
        cluster.await_rows("A", "ALTER PUBLICATION p ADD TABLE kinds", "");
        at_subscriber("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
        await_copies("2 ready");
        insert("b");
        // The leader, and then the node that the subscriber tries first.
        for victim in [cluster.status()["sites"]["A"]["leader"].as_str().unwrap(), "A-1"] {
            cluster.run(&format!("fault kill {victim}"));
            await_progress();
            cluster.run(&format!("fault start {victim}"));
            eventually(|| cluster.node_status(victim), |node| node["serving"] == true && node["voter"] == true);
        }
        at_subscriber("ALTER SUBSCRIPTION s DISABLE");
        eventually(|| cluster.node_status("A-2")["feeds"].clone(), |it| it["slots"][0]["lag_ms"].as_u64() > Some(8000));
        at_subscriber("ALTER SUBSCRIPTION s ENABLE");
        await_progress();
    });
    await_equal(&cluster, &postgres, "SELECT * FROM notes ORDER BY owner, id");
    await_equal(
        &cluster,
        &postgres,
        "SELECT id, m, ms, c, n, f, b, j, extract(epoch FROM at), span, u, ok, twice FROM kinds ORDER BY id",
    );
    assert!(!postgres.log().contains("duplicate key"), "{}", postgres.log());
    at_subscriber("DROP SUBSCRIPTION s");
    cluster.await_rows("A", "SELECT count(*) FROM pg_replication_slots", "0");
}

/// Ends the writers, also if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn pg_recvlogical_gets_each_change_once() {
    let cluster = Cluster::start(ONE_SITE, SCHEMA);
    let dsn = cluster.dsn("A");
    let receive = |words: &[&str]| program("pg_recvlogical", &[&["-d", &dsn, "-S", "s", "--no-loop"], words].concat());
    receive(&["--create-slot", "-P", "pgoutput"]);
    for (id, word) in ["first", "second"].into_iter().enumerate() {
        cluster.await_rows("A", &format!("INSERT INTO t VALUES ({id}, '{word}')"), "");
        let end = cluster.try_sql("A", "SELECT pg_current_wal_lsn()").unwrap();
        let output = receive(&["--start", "-f", "-", "-E", &end, "-o", "proto_version=1", "-o", "publication_names=p"]);
        let output = output.escape_ascii().to_string();
        assert_eq!([output.contains("first"), output.contains("second")], [id == 0, id == 1], "{output}");
    }
    receive(&["--drop-slot"]);
}

#[test]
fn pg_dump_and_psql_show_publications_as_they_show_postgresqls() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE u (id int); CREATE PUBLICATION \"Q\" FOR TABLE t, u WITH (publish = 'insert, truncate');
         CREATE PUBLICATION r; ALTER PUBLICATION r RENAME TO s; CREATE TABLE gone (id int); ALTER PUBLICATION s ADD TABLE gone, u;
         DROP TABLE gone"
    );
    let (cluster, postgres) = (Cluster::start(ONE_SITE, &schema), Postgres::start());
    psql(&postgres.dsn(), &schema);
    let dump = |dsn: &str| {
        let text = String::from_utf8(program("pg_dump", &["--schema-only", dsn])).unwrap();
        Vec::from_iter(text.lines().filter(|line| line.contains(" PUBLICATION ")).map(str::to_owned))
    };
    let statements = dump(&cluster.dsn("A"));
    assert_eq!(statements, dump(&postgres.dsn()));
    let again = Cluster::start(
        ONE_SITE,
        &format!("CREATE TABLE t (id int); CREATE TABLE u (id int); {}", statements.join("\n")),
    );
    assert_eq!(dump(&again.dsn("A")), statements);
    for command in ["\\dRp", "\\dRp+", "\\d u", "SELECT * FROM pg_publication_tables ORDER BY 1, 3"] {
        assert_eq!(psql(&cluster.dsn("A"), command), psql(&postgres.dsn(), command), "{command}");
    }
}
