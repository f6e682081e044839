//! Seeing and stopping what runs: `pg_stat_activity`, the two signals and `tidemark top`.

mod support;

use serde_json::{Value, json};
use support::wire::Wire;
use support::{Cluster, NOTES, THREE_SITES, eventually};

const THREE_NODES: &str = "[sites]\nA = 3\n";
const SCHEMA: &str = "
CREATE FUNCTION spin() RETURNS integer AS $$ BEGIN LOOP END LOOP; END $$ LANGUAGE plpgsql;
CREATE FUNCTION stop(pid integer) RETURNS boolean SECURITY DEFINER AS $$
BEGIN RETURN pg_terminate_backend(pid); END $$ LANGUAGE plpgsql;
CREATE USER chief PASSWORD 'chief-secret' IN ROLE tidemark_admin;
CREATE USER desk PASSWORD 'desk-secret' IN ROLE tidemark_writer;
CREATE USER clerk PASSWORD 'clerk-secret';
CREATE USER senior PASSWORD 'senior-secret' IN ROLE clerk;
GRANT EXECUTE ON FUNCTION stop TO desk;
";
const ENDLESS_WRITE: &str = "INSERT INTO notes VALUES ('A', spin(), '')";

#[test]
fn any_node_sees_and_stops_reads_and_writes_at_every_node() {
    let cluster = start(THREE_NODES);
    for (node, other) in [("A-1", "A-2"), ("A-2", "A-3"), ("A-3", "A-1")] {
        for (sql, wait) in [("SELECT spin()", ""), (ENDLESS_WRITE, "LongWrite")] {
            let (mut client, pid) = log_in(&cluster, node, "desk");
            let running = format!("{node}|desk|127.0.0.1|active|{wait}|{sql}");
            let await_running =
                || await_row(&cluster, other, &pid, "node, usename, client_addr, state, wait_event, query", &running);
            client.query(sql).send();
            await_running();
            cluster.await_rows(other, &format!("SELECT pg_cancel_backend({pid})"), "t");
            assert_eq!(client.skim(), "!57014");

            client.statement("BEGIN", &[]).statement(sql, &[]).statement("COMMIT", &[]).message(b'S', &[]);
            client.query("ROLLBACK; INSERT INTO notes VALUES ('A', 1, 'sent behind it')").send();
            await_running();
            cluster.await_rows(other, &format!("SELECT pg_terminate_backend({pid})"), "f");
            let replies = client.replies();
            assert!(replies.ends_with("!57P01; gone") && !replies.contains("57014"), "{replies}");
        }
    }
    cluster.save_note("A-1", 2);
    cluster.await_notes("A-1", "A", &[2]);
}

#[test]
fn states_and_waits_follow_a_session_and_its_end_frees_what_it_held() {
    let cluster = start("[sites]\nA = 1\n");
    let ((mut holder, pid), (mut waiter, waiter_pid)) =
        (log_in(&cluster, "A-1", "chief"), log_in(&cluster, "A-1", "desk"));
    let columns = "application_name, state, wait_event, xact_start <= query_start, query";
    for (sql, expected) in [
        ("SET application_name = 'till'", "till|idle|ClientRead||SET application_name = 'till'"),
        ("ALTER ROLE clerk PASSWORD 'new'", "till|idle|ClientRead||ALTER ROLE clerk PASSWORD <hidden>"),
        ("CALL add_clerk('new')", "till|idle|ClientRead||CALL add_clerk(<hidden>)"),
        (
            "SELECT 1; DO $$ BEGIN PERFORM length('new'); END $$",
            "till|idle|ClientRead||SELECT <hidden>; DO BEGIN PERFORM length(<hidden>); END",
        ),
        ("SELECT length('old')", "till|idle|ClientRead||SELECT length('old')"),
        ("BEGIN", "till|idle in transaction|ClientRead|t|BEGIN"),
        ("SELECT 1 / 0", "till|idle in transaction (aborted)|ClientRead|t|SELECT 1 / 0"),
        ("ROLLBACK", "till|idle|ClientRead||ROLLBACK"),
        ("SELECT pg_advisory_lock(1)", "till|idle|ClientRead||SELECT pg_advisory_lock(1)"),
        ("COPY notes FROM STDIN", "till|active|ClientRead|t|COPY notes FROM STDIN"),
    ] {
        holder.query(sql).replies();
        await_row(&cluster, "A", &pid, columns, expected);
    }
    waiter.query("SELECT pg_advisory_lock(1)").send();
    await_row(&cluster, "A", &waiter_pid, "wait_event_type, wait_event", "Lock|advisory");

    // COMMIT runs the block again, and must find the same connections although one has gone.
    let (mut chief, own_pid) = log_in(&cluster, "A-1", "chief");
    let record = format!(
        "INSERT INTO notes SELECT 'A', 1, pg_terminate_backend(pid)::text FROM pg_stat_activity WHERE pid = {pid}"
    );
    chief.check(&format!("BEGIN; {record}"), "BEGIN; INSERT 0 1; open");
    assert_eq!((holder.replies().as_str(), waiter.skim().as_str()), ("!57P01; gone", ""));
    await_row(&cluster, "A", &pid, "count(*)", "0");
    chief.check("COMMIT", "COMMIT; idle");
    assert_eq!(chief.value("SELECT body FROM notes"), "true");
    chief.check(&record, "INSERT 0 0; idle");
    chief.check(
        &format!("SELECT pg_cancel_backend({pid}) a, pg_cancel_backend(-1) b, pg_cancel_backend(NULL) c"),
        "?01000; ?01000; <a,b,c>; [f,f,NULL]; SELECT 1; idle",
    );

    waiter.query("SELECT repeat('x', 1000) FROM generate_series(1, 2000)");
    waiter.unsent = waiter.unsent.repeat(50);
    waiter.send();
    await_row(&cluster, "A", &waiter_pid, "state, wait_event", "active|ClientWrite");
    assert_eq!(chief.value(&format!("SELECT pg_terminate_backend({waiter_pid})")), "t");
    await_row(&cluster, "A", &waiter_pid, "count(*)", "0");

    chief.check("SELECT pg_cancel_backend(pg_backend_pid())", "!57014; idle");
    chief.check(&format!("SELECT pg_terminate_backend({own_pid})"), "!57P01; gone");
}

#[test]
fn a_role_sees_and_signals_only_those_whose_rights_it_has() {
    let cluster = start("[sites]\nA = 1\n");
    let roles = ["chief", "desk", "senior", "clerk"];
    for (asker, target) in roles.into_iter().flat_map(|asker| roles.map(|target| (asker, target))) {
        let ((mut client, _), (mut other, pid)) = (log_in(&cluster, "A-1", asker), log_in(&cluster, "A-1", target));
        let may = asker == target || asker == "chief" || (asker, target) == ("senior", "clerk");
        let shown = if may { "idle,127.0.0.1,SELECT pg_backend_pid()" } else { "NULL,NULL,<insufficient privilege>" };
        let look = format!("SELECT usename, state, client_addr, query FROM pg_stat_activity WHERE pid = {pid}");
        assert_eq!(client.value(&look), format!("{target},{shown}"), "{asker}");
        for verb in ["cancel", "terminate"] {
            let error = client.query(&format!("SELECT pg_{verb}_backend({pid})")).skim();
            assert_eq!(error, if may { "" } else { "!42501" }, "{asker} to {target}");
        }
        match may {
            true => assert_eq!(other.replies(), "!57P01; gone"),
            false => assert_eq!(other.value("SELECT 1"), "1"),
        }
    }
    let (mut founder, (mut desk, _)) = (Wire::connect(&cluster.dsn("A-1")), log_in(&cluster, "A-1", "desk"));
    let pid = founder.value("SELECT pg_backend_pid()");
    desk.check(&format!("SELECT pg_terminate_backend({pid})"), "!42501; idle");
    assert_eq!(desk.value(&format!("SELECT stop({pid})")), "t");
    assert_eq!(founder.replies(), "!57P01; gone");
}

#[test]
fn a_node_without_its_majority_answers_and_names_those_that_it_could_not_ask() {
    let cluster = start(THREE_NODES);
    let [(mut asker, _), (mut near, near_pid), (_far, far_pid)] =
        ["A-3", "A-3", "A-1"].map(|node| log_in(&cluster, node, "chief"));
    cluster.run("fault pause A-1");
    cluster.run("fault kill A-2");
    asker.check(
        "SELECT node, pid FROM pg_stat_activity WHERE backend_type = 'unreachable node'",
        "?01000; ?01000; <node,pid>; [A-1,NULL]; [A-2,NULL]; SELECT 2; idle",
    );
    asker.check(&format!("SELECT pg_terminate_backend({far_pid})"), "!55T01; idle");
    assert!(asker.error[&'M'].contains("A-1"));

    let listed = eventually(|| top(&cluster), |listed| listed["not_asked"] == json!(["A-1", "A-2"]));
    assert!(listed["connections"].to_string().contains(&near_pid));
    cluster.check_fails("top", "could not ask A-1, A-2");
    cluster.check_fails(&format!("top --terminate {far_pid}"), "could not be asked");
    assert_eq!(asker.value(&format!("SELECT pg_terminate_backend({near_pid})")), "t");
    assert_eq!(near.replies(), "!57P01; gone");
}

fn start_with_late_sailings(link_ms: u32) -> Cluster {
    let cluster = Cluster::start(
        &format!(
            "sites = {{ A = 1, B = 1 }}\nlinks = {{ A = {{ B = {link_ms} }} }}\n\
         copies = {{ sailings = {{ A = ['B'], B = ['A'] }} }}\n\
         settings = {{ lanes = 'on', late_tables = ['sailings'], log_min_duration_statement = 20 }}"
        ),
        "CREATE TABLE sailings (port text, voyage integer, free integer CHECK (free >= 0), PRIMARY KEY (port, voyage))",
    );
    for site in ["A", "B"] {
        cluster.await_rows(site, &format!("INSERT INTO sailings VALUES ('{site}', 1, 9) ON CONFLICT DO NOTHING"), "");
    }
    cluster
}

#[test]
fn the_slow_log_names_the_later_read_for_which_a_block_awaits_its_window() {
    let cluster = start_with_late_sailings(40);
    let mut desk = Wire::connect(&cluster.dsn("A-1"));
    let (own, sell) = ("SELECT free AS own FROM sailings", "UPDATE sailings SET free = free + 1");
    let book = || {
        // The first sale keeps the row busy.
        for (statement, port) in
            [(sell, 'A'), (&format!("BEGIN; {own}"), 'A'), ("SELECT free FROM sailings", 'B'), (sell, 'A')]
        {
            desk.query(&format!("{statement} WHERE port = '{port}' AND voyage = 1")).send();
            desk.replies();
        }
        desk.query("COMMIT").send();
        desk.replies();
        std::fs::read_to_string(cluster.path("data/logs/A-1.log")).unwrap()
    };
    eventually(book, |log| log.lines().any(|line| line.contains(own) && line.contains("sailings of B: it needs free")));
}

#[test]
fn top_and_the_slow_log_name_the_read_that_a_booking_waits_for() {
    let cluster = start_with_late_sailings(300);
    let mut desk = Wire::connect(&cluster.dsn("A-1"));
    let book_and_look = || {
        let partner = "SELECT free FROM sailings WHERE port = 'B' AND voyage = 1";
        desk.query(&format!("UPDATE sailings SET free = ({partner}) WHERE port = 'A' AND voyage = 1")).send();
        let seen = cluster.run("top --site A");
        desk.replies();
        seen
    };
    let names_it =
        |text: &String| text.contains("sailings of B: it needs free") && text.contains("counters = 'sailings.free'");
    assert!(eventually(book_and_look, names_it).contains("1 waiting to read sailings of B"));
    eventually(|| std::fs::read_to_string(cluster.path("data/logs/A-1.log")).unwrap(), names_it);
}

#[test]
fn a_wait_names_the_site_that_it_is_for() {
    let cluster = start(THREE_SITES);
    let ((mut writer, writer_pid), (mut reader, reader_pid)) =
        (log_in(&cluster, "C-1", "desk"), log_in(&cluster, "C-1", "desk"));
    cluster.run("fault slow C 200");
    let look = format!("SELECT wait_event_type, 'A' = ANY (wait_sites) FROM pg_stat_activity WHERE pid = {writer_pid}");
    let (mut watcher, mut ids) = (Wire::connect(&cluster.dsn("C-1")), 1..);
    let write_and_look = || {
        writer.query(&format!("INSERT INTO notes VALUES ('C', {}, '')", ids.next().unwrap())).send();
        let seen = watcher.query(&look).replies();
        writer.replies();
        seen
    };
    eventually(write_and_look, |seen| seen.contains("[Site,t]"));

    cluster.run("fault partition C rest");
    reader.query("SET tidemark.max_lag = '1ms'; SELECT * FROM notes WHERE owner = 'B'").send();
    await_row(&cluster, "C", &reader_pid, "wait_event, wait_sites", "Copy|{B}");
}

#[test]
fn top_shows_every_site_as_plain_text_and_stops_a_connection() {
    let cluster = start(THREE_SITES);
    let ((mut report, pid), (mut idle, idle_pid)) = (log_in(&cluster, "B-1", "desk"), log_in(&cluster, "A-2", "clerk"));
    report.query("SET application_name = '\x1b]0;title\x07'").replies();
    let sql = "SELECT spin()\n/* \x1b[2J \u{9b}1m \u{202e} Malmö */";
    report.query(sql).send();
    let table = eventually(|| cluster.report("top"), |table| table.contains("spin"));
    assert!(
        table.contains(r"SELECT spin() /* \u{1b}[2J \u{9b}1m \u{202e} Malmö */") && !table.contains(&idle_pid),
        "{table}"
    );
    let all = eventually(|| cluster.report("top --all"), |all| all.contains(&idle_pid) && all.contains(&pid));
    let json = eventually(|| cluster.report("top --json --site B"), |json| json.contains("spin"));
    assert!(!(table + &all + &json).contains(['\x1b', '\x07', '\u{9b}', '\u{202e}']));
    let first = &serde_json::from_str::<Value>(&json).unwrap()["connections"][0];
    assert_eq!([&first["node"], &first["query"]], ["B-1", sql]);

    cluster.check_fails("top --site X", "there is no site `X`");
    cluster.check_fails("top --cancel 7", "the pid 7");
    eventually(|| cluster.report(&format!("top --cancel {pid}")), |said| said.starts_with("Cancelled"));
    assert_eq!(report.skim(), "!57014");
    eventually(|| cluster.report(&format!("top --terminate {idle_pid}")), |said| said.contains("clerk at A-2"));
    assert_eq!(idle.replies(), "!57P01; gone");
}

fn start(cluster_file: &str) -> Cluster {
    Cluster::start(cluster_file, &format!("{NOTES}{SCHEMA}"))
}

/// With its process id. No default timeout ends its statements.
fn log_in(cluster: &Cluster, node: &str, user: &str) -> (Wire, String) {
    cluster.await_rows(node, &format!("SELECT rolname FROM pg_roles WHERE rolname = '{user}'"), user);
    let dsn = format!("postgresql://{user}:{user}-secret@{}", cluster.dsn(node).rsplit_once('@').unwrap().1);
    let (mut client, _) = Wire::log_in(&dsn, &[("statement_timeout", "10min")]);
    let pid = client.value("SELECT pg_backend_pid()");
    (client, pid)
}

#[track_caller]
fn await_row(cluster: &Cluster, node: &str, pid: &str, columns: &str, expected: &str) {
    cluster.await_rows(node, &format!("SELECT {columns} FROM pg_stat_activity WHERE pid = {pid}"), expected);
}

fn top(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.report("top --all --json")).unwrap()
}
