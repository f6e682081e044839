//! Accounting for what has run: `pg_stat_statements`, the metrics by statement, the statement log, the audit log and `pg_locks`.

mod support;

use serde_json::Value;
use support::wire::Wire;
use support::{Cluster, NOTES, eventually, http};

const SCHEMA: &str = "
CREATE INDEX ON notes (owner, body);
CREATE FUNCTION book(n integer) RETURNS integer AS $$ BEGIN INSERT INTO notes VALUES ('A', n, ''); RETURN n; END $$ LANGUAGE plpgsql;
CREATE FUNCTION tidy() RETURNS void AS $$ BEGIN DELETE FROM notes WHERE id > 3000; END $$ LANGUAGE plpgsql;
CREATE FUNCTION spin() RETURNS integer AS $$ BEGIN LOOP END LOOP; END $$ LANGUAGE plpgsql;
CREATE USER chief PASSWORD 'chief-secret' IN ROLE tidemark_admin;
CREATE USER desk PASSWORD 'desk-secret' IN ROLE tidemark_writer;
CREATE USER clerk PASSWORD 'clerk-secret' IN ROLE tidemark_writer;
";

#[test]
fn statements_add_up_over_a_site_s_nodes_and_each_role_reads_only_its_own() {
    let cluster = start("[sites]\nA = 3\n");
    for (node, first) in [("A-1", 0), ("A-2", 10), ("A-3", 20)] {
        let mut desk = log_in(&cluster, node, "desk");
        for id in first..first + 5 {
            assert_eq!(desk.value(&format!("SELECT book({id})")), id.to_string());
            desk.statement("select  BOOK($1)", &[&(id + 5).to_string()]).message(b'S', &[]).replies();
        }
        desk.check("SELECT book(0)", "!23505; idle");
    }
    let of =
        |columns: &str, query: &str| format!("SELECT {columns} FROM pg_stat_statements WHERE lower(query) = '{query}'");
    let times = "min_exec_time > 0 AND p50_exec_time BETWEEN min_exec_time AND p99_exec_time AND p99_exec_time <= max_exec_time";
    let columns = format!("userid::regrole, calls, rows, errors, refusals, {times}");
    cluster.await_rows("A-2", &of(&columns, "select book($1)"), "desk|30|30|3|0|t");

    // A block that loses, and its retry.
    let (mut desk, mut clerk) = (log_in(&cluster, "A-1", "desk"), log_in(&cluster, "A-1", "clerk"));
    let block = "BEGIN; UPDATE notes SET body = body || 'x' WHERE owner = 'A' AND id = 1 RETURNING body";
    desk.query(block).replies();
    clerk.check("UPDATE notes SET body = 'y' WHERE id = 1", "UPDATE 1; idle");
    desk.check("COMMIT", "!40001; idle");
    desk.query(block).replies();
    desk.check("COMMIT", "COMMIT; idle");
    cluster.await_rows("A-3", &of("calls, refusals, retries", "commit"), "1|1|1");
    let shown = "SELECT string_agg(DISTINCT query, ',') FROM pg_stat_statements WHERE usename = 'desk'";
    assert_eq!(clerk.value(shown), "<insufficient privilege>");
    assert!(desk.value(shown).contains("SET body = body || $1 WHERE owner = $2 AND id = $3"));

    let metrics = || http::request(cluster.node("A-3")["admin"].as_str().unwrap(), "GET /metrics", &[], "").1;
    for (start, end) in
        [("tidemark_statement_seconds_count", "} 10"), ("tidemark_statement_failures_total", "\"failed\"} 1.0")]
    {
        let is_it =
            |line: &str| line.starts_with(start) && line.contains("statement=\"book()\"") && line.ends_with(end);
        eventually(metrics, |metrics| metrics.lines().any(is_it));
    }

    let report = cluster.run("top --statements");
    assert!(
        report.lines().any(|line| line.contains("desk") && line.to_lowercase().ends_with("select book($1)")),
        "{report}"
    );
    desk.check("SELECT pg_stat_statements_reset()", "!42501; idle");
    cluster.await_rows("A-1", "SELECT pg_stat_statements_reset()", "");
    cluster.await_rows("A-2", "SELECT count(*) FROM pg_stat_statements WHERE usename = 'desk'", "0");
}

/// As docs/runbook-slow.md says to.
#[test]
fn a_runaway_report_is_found_and_stopped() {
    let cluster = start("[sites]\nA = 3\n");
    let mut report = log_in(&cluster, "A-2", "clerk");
    report.query("INSERT INTO notes VALUES ('A', spin(), '')").send();
    let oldest = || serde_json::from_str::<Value>(&cluster.report("top --json")).unwrap()["connections"][0].clone();
    let found = eventually(oldest, |found| found["wait_event"] == "LongWrite");
    assert_eq!(found["usename"], "clerk");
    cluster.await_rows("A", "ALTER ROLE clerk NOLOGIN", "");
    cluster.run(&format!("top --terminate {}", found["pid"]));
    assert!(report.replies().ends_with("!57P01; gone"));
    check_line(
        &cluster,
        "A-2",
        &["tidemark::audit", "terminating a connection", &format!("process_id={}", found["pid"])],
    );
    cluster.await_rows("A", "SELECT refusals, total_failed_time > 0 FROM pg_stat_statements WHERE query LIKE '%spin()%' AND usename = 'clerk'", "1|t");
}

#[test]
fn a_mass_delete_is_traced_to_its_role_however_it_is_sent() {
    let cluster = start("[sites]\nA = 3\n");
    let [mut chief, mut desk] = ["chief", "desk"].map(|user| log_in(&cluster, "A-2", user));
    chief.check("INSERT INTO notes SELECT 'A', n, '' FROM generate_series(1, 4500) n", "INSERT 0 4500; idle");
    let audited = |user: &str, parts: &[&str]| {
        check_line(
            &cluster,
            "A-2",
            &[&["tidemark::audit", "origin=127.0.0.1", &format!("user=\"{user}\"")], parts].concat(),
        )
    };
    desk.query("SELECT tidy()").replies();
    audited("desk", &["a large write", "outcome=\"committed\"", "position=", "rows=1500", "SELECT tidy()"]);

    desk.check("BEGIN; DELETE FROM notes", "BEGIN; DELETE 3000; open");
    audited("desk", &["outcome=\"open\"", "rows=3000", "DELETE FROM notes"]);
    desk.check("ROLLBACK", "ROLLBACK; idle");
    audited("desk", &["the end of", "outcome=\"rolled back\"", "rows_in_transaction=3000"]);

    desk.check("BEGIN; DELETE FROM notes WHERE id <= 600", "BEGIN; DELETE 600; open");
    desk.check("DELETE FROM notes WHERE id <= 1200", "DELETE 600; open");
    desk.check("COMMIT", "COMMIT; idle");
    audited("desk", &["rows=600", "rows_in_transaction=1200", "id <= 1200"]);
    audited("desk", &["the end of", "outcome=\"committed\"", "position=", "rows_in_transaction=1200"]);

    // Many small ones show in the statistics.
    for last in [1300, 1400, 1500] {
        desk.check(&format!("DELETE FROM notes WHERE id < {last} + 1"), "DELETE 100; idle");
    }
    cluster.await_rows(
        "A",
        "SELECT usename, rows_written FROM pg_stat_statements WHERE query LIKE '%id < $1 + $2'",
        "desk|300",
    );

    desk.check("DROP TABLE notes", "!42501; idle");
    audited("desk", &["outcome=\"rolled back\"", "sqlstate=42501", "DROP TABLE notes"]);
    chief.check("CREATE USER heir PASSWORD 'heir-secret' SUPERUSER", "CREATE ROLE; idle");
    audited("chief", &["outcome=\"committed\"", "CREATE USER heir PASSWORD <hidden> SUPERUSER"]);
    cluster.run("check");
    let logs = || ["A-1", "A-2", "A-3"].map(|node| log(&cluster, node)).concat();
    assert!(logs().lines().any(|line| line.contains("tidemark::audit") && line.contains("POST /check")));
    assert!(!logs().contains("-secret") && !logs().contains("id < 1300"));
    cluster.await_rows("A", "SELECT count(*) FROM pg_stat_statements WHERE strpos(query, '-secret') > 0", "0");
}

#[test]
fn a_large_write_and_a_change_are_audited_once_before_they_commit() {
    let cluster = start("[sites]\nA = 1\n");
    let mut chief = log_in(&cluster, "A-1", "chief");
    chief.check("INSERT INTO notes SELECT 'A', n, '' FROM generate_series(1, 4500) n", "INSERT 0 4500; idle");
    let (both, neither) = (&["may commit", "committed"][..], &[][..]);
    for (statement, expected) in [("SELECT tidy()", both), ("SELECT book(0)", neither), ("DROP USER clerk", both)] {
        chief.query(statement).replies();
        let log = log(&cluster, "A-1");
        let lines = log.lines().filter(|line| line.contains(statement) && line.contains("user=\"chief\""));
        let outcomes = lines.filter_map(|line| line.split_once("outcome=\"")?.1.split('"').next());
        assert_eq!(Vec::from_iter(outcomes), expected, "{statement}");
    }
}

#[test]
fn what_a_savepoint_has_undone_is_not_audited_as_about_to_commit() {
    let cluster = start("[sites]\nA = 1\n");
    let mut chief = log_in(&cluster, "A-1", "chief");
    let insert =
        |name, from, to| format!("INSERT INTO notes SELECT 'A', {name}, '' FROM generate_series({from}, {to}) {name}");
    let (first, undone, last) = (insert("early", 1, 900), insert("undone", 901, 1100), insert("later", 901, 1700));
    for statement in ["BEGIN", &first, "SAVEPOINT s", &undone, "ROLLBACK TO s", &last] {
        chief.query(statement).replies();
    }
    chief.check("COMMIT", "COMMIT; idle");
    let log = log(&cluster, "A-1");
    let lines =
        Vec::from_iter(log.lines().filter(|line| line.contains("may commit") && line.contains("a large write")));
    assert!(matches!(lines[..], [it] if it.contains("later") && it.contains("rows_in_transaction=1700")), "{lines:?}");
}

#[test]
fn statements_are_logged_as_the_cluster_the_role_and_the_session_ask() {
    let cluster = start("[sites]\nA = 1\n");
    let logged = |parts: &[&str]| check_line(&cluster, "A-1", &[&["tidemark::statement"], parts].concat());
    let mut chief = log_in(&cluster, "A-1", "chief");
    chief.check("ALTER ROLE desk SET log_statement = 'mod'", "ALTER ROLE; idle");
    chief.query("SET log_min_duration_statement = '10min'; SELECT 'quick'").replies();
    chief.query("SET log_min_duration_statement = 0; SELECT 'slow'").replies();
    logged(&["duration_ms=", "user=\"chief\"", "SELECT 'slow'"]);

    let [mut desk, mut clerk] = ["desk", "clerk"].map(|user| log_in(&cluster, "A-1", user));
    desk.check("SET log_statement = none", "!42501; idle");
    desk.query("SELECT 'read'; UPDATE notes SET body = 'one\nline'").replies();
    logged(&["user=\"desk\"", "body = 'one\\nline'"]);
    let evading = format!("{}?options=-c%20log_statement%3Dnone", dsn(&cluster, "A-1", "desk"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let refusal = runtime.block_on(tokio_postgres::connect(&evading, tokio_postgres::NoTls)).err().unwrap();
    assert_eq!(refusal.code().unwrap().code(), "42501");

    // The cluster's setting reaches a connection that is open.
    cluster.write("cluster.toml", "[sites]\nA = 1\n[settings]\nlog_statement = 'all'\n");
    cluster.run("apply cluster.toml --timeout 120");
    clerk.statement("SELECT 'any', $1", &["a parameter"]).message(b'S', &[]).replies();
    logged(&["user=\"clerk\"", "SELECT 'any', $1"]);
    assert!(["'quick'", "'read'", "a parameter"].iter().all(|text| !log(&cluster, "A-1").contains(text)));
}

#[test]
fn pg_locks_names_who_holds_a_lock_and_who_waits_for_it() {
    let cluster = start("[sites]\nA = 3\n");
    let (mut holder, mut waiter) = (log_in(&cluster, "A-1", "desk"), log_in(&cluster, "A-2", "clerk"));
    let [first, second] = [&mut holder, &mut waiter].map(|client| client.value("SELECT pg_backend_pid()"));
    holder.query("SELECT pg_advisory_lock(4294967298), pg_advisory_lock_shared(-1, 7)").replies();
    waiter.query("SELECT pg_advisory_lock(4294967298)").send();
    let locks = "SELECT pid, classid, objid, objsubid, mode, granted, pg_blocking_pids(pid) FROM pg_locks \
                 WHERE locktype = 'advisory' ORDER BY granted DESC, objid";
    let held = format!("{first}|1|2|1|ExclusiveLock|t|{{}}\n{first}|4294967295|7|2|ShareLock|t|{{}}");
    cluster.await_rows("A-3", locks, &format!("{held}\n{second}|1|2|1|ExclusiveLock|f|{{{first}}}"));
    holder.query("SELECT pg_advisory_unlock_all()").replies();
    assert_eq!(waiter.skim(), "");
    cluster.await_rows("A-3", locks, &format!("{second}|1|2|1|ExclusiveLock|t|{{}}"));
}

#[test]
fn sizes_are_those_of_the_files() {
    let cluster = start("[sites]\nA = 1\n");
    let mut chief = log_in(&cluster, "A-1", "chief");
    chief.check("CREATE TABLE empty (id integer PRIMARY KEY)", "CREATE TABLE; idle");
    // About 4 MB of hexadecimal digits, which cannot shrink below half. One large update would still be on its way to the store.
    let body = "(SELECT string_agg(md5((n * 100 + m)::text), '') FROM generate_series(1, 32) m)";
    for first in (0..4000).step_by(100) {
        let fill = format!("INSERT INTO notes SELECT 'A', n, {body} FROM generate_series({first}, {first} + 99) n");
        chief.check(&fill, "INSERT 0 100; idle");
    }
    drop(chief);
    // A node that stops flushes its store. Until they are compacted, its files may have a row twice.
    cluster.run("down");
    cluster.run(&support::up());
    let sizes = "SELECT pg_table_size('notes') BETWEEN 2e6 AND 12e6, pg_indexes_size('notes') BETWEEN 2e6 AND 12e6, \
        pg_relation_size('notes_owner_body_idx') = pg_indexes_size('notes'), pg_relation_size('notes_pkey'), \
        pg_total_relation_size('notes') = pg_table_size('notes') + pg_indexes_size('notes'), pg_table_size('empty') < 1e5, \
        pg_database_size('tidemark') >= pg_total_relation_size('notes'), pg_table_size(1::oid) IS NULL";
    cluster.await_rows("A", sizes, "t|t|t|0|t|t|t|t");
}

#[test]
fn a_bundle_has_every_node_that_answers_and_no_secret_or_row() {
    let cluster = start("[sites]\nA = 3\n[settings]\nlog_statement = 'all'\n");
    cluster.await_rows("A-1", "INSERT INTO notes VALUES ('A', 1, 'a private note') ON CONFLICT DO NOTHING", "");
    let last_backup = || cluster.node_status("A-1")["last_backup"].as_u64().unwrap();
    assert_eq!(last_backup(), 0);
    cluster.run("backup saved");
    assert!(last_backup().abs_diff(std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()) < 600);
    cluster.run("fault kill A-3");
    cluster.run("bundle bundle");
    cluster.check_fails("bundle bundle", "give a new folder");

    let read = |file: &str| std::fs::read_to_string(cluster.path(&format!("bundle/{file}"))).unwrap();
    assert!(read("nodes/A-1/log.txt").contains("started") && read("nodes/A-2/metrics.txt").contains("tidemark_leader"));
    assert!(
        read("statements.json").contains("INSERT INTO notes VALUES ($1, $2, $3)")
            && read("missing.txt").contains("A-3")
    );
    let is_in = |folder: &str, text: &str| {
        std::process::Command::new("grep")
            .args(["-rqF", "-e", text])
            .arg(cluster.path(folder))
            .status()
            .unwrap()
            .success()
    };
    assert!(is_in("data/logs", "a private note"));
    let secrets = tidemark_server::Secrets::load(&cluster.path("data/secrets.toml")).unwrap();
    let tokens = [
        &secrets.client_password,
        &secrets.node_secret,
        &secrets.admin_token,
        &secrets.fault_token,
        &secrets.placement_token,
    ];
    for secret in tokens.map(String::as_str).into_iter().chain(["a private note", "-secret", "SCRAM"]) {
        assert!(!is_in("bundle", secret), "{secret}");
    }
}

fn start(cluster_file: &str) -> Cluster {
    Cluster::start(cluster_file, &format!("{NOTES}{SCHEMA}"))
}

fn dsn(cluster: &Cluster, node: &str, user: &str) -> String {
    format!("postgresql://{user}:{user}-secret@{}", cluster.dsn(node).rsplit_once('@').unwrap().1)
}

fn log_in(cluster: &Cluster, node: &str, user: &str) -> Wire {
    cluster.await_rows(node, &format!("SELECT rolname FROM pg_roles WHERE rolname = '{user}'"), user);
    Wire::log_in(&dsn(cluster, node, user), &[("statement_timeout", "10min")]).0
}

fn log(cluster: &Cluster, node: &str) -> String {
    std::fs::read_to_string(cluster.path(&format!("data/logs/{node}.log"))).unwrap()
}

/// A statement's line is written before its answer is sent.
#[track_caller]
fn check_line(cluster: &Cluster, node: &str, parts: &[&str]) {
    let log = log(cluster, node);
    assert!(log.lines().any(|line| parts.iter().all(|part| line.contains(part))), "no line has {parts:?}:\n{log}");
}
