//! What sessions add to PostgreSQL's behaviour: replay at COMMIT, request ids, positions and freshness.

mod claims;
mod counters;
mod distant_locks;
mod early_draws;
mod feed;
mod forwarding;
mod freshness;
mod homes;
mod lanes;
mod limits;
mod locks;
mod long_scans;
mod lookups;
mod messages;
mod new_storage;
mod notifications;
mod other_rights;
mod outages;
mod outcomes;
mod placed_tables;
mod placement;
mod poolers;
mod portals;
mod prepared_calls;
mod privileges;
mod readers;
mod replaced_plans;
mod report_copies;
mod request_ids;
mod retirement;
mod row_locks;
mod savepoints;
mod schema_changes;
mod scope;
mod sequences;
mod settings;
mod streams;
#[path = "../support/mod.rs"]
mod support;
mod temporary;
mod trailing;

use support::wire::Wire;
use support::{Cluster, NOTES, THREE_SITES, eventually};

const SCHEMA: &str = "
    CREATE TABLE stock (owner text, id integer, free integer CHECK (free >= 0), PRIMARY KEY (owner, id));
    INSERT INTO stock VALUES ('A', 1, 10), ('A', 2, 10);";
const TAKE: &str = "UPDATE stock SET free = free - 1 WHERE owner = 'A' AND id = 1";
const FREE: &str = "SELECT free FROM stock WHERE owner = 'A' AND id = 1";
/// B holds a lazy copy of A's [`NOTES`].
const TWO_SITES: &str = r#"
    sites = { A = 1, B = 1 }
    links.A.B = 5
    copies.notes.A = ["B"]
    settings.order = ["A", "B"]
"#;
const POSITION: &str = "SHOW tidemark.position";

fn start() -> (Cluster, Wire, Wire) {
    let cluster = Cluster::start("[sites]\nA = 1\n", SCHEMA);
    let (first, second) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("A")));
    (cluster, first, second)
}

/// A new role in this group, and a connection to `site` as that role.
fn log_in_as(cluster: &Cluster, site: &str, name: &str, group: &str) -> Wire {
    let create = format!("CREATE ROLE {name} LOGIN PASSWORD 'secret' IN ROLE {group}");
    let exists = |answer: &Result<_, String>| answer.as_ref().err().is_none_or(|error| error.starts_with("42710"));
    let _ = eventually(|| cluster.try_sql(site, &create), exists);
    connect_as(cluster, site, name)
}

fn connect_as(cluster: &Cluster, site: &str, name: &str) -> Wire {
    let dsn = format!("postgresql://{name}:secret@{}", cluster.dsn(site).split_once('@').unwrap().1);
    let logs_in = || Wire::log_in(&dsn, &[]).1.ends_with("idle");
    eventually(logs_in, |&has_logged_in| has_logged_in);
    Wire::connect(&dsn)
}

/// Cuts A off from B, and waits until B's copy of A's [`NOTES`] counts as stalled.
fn stall_copy_of_a(cluster: &Cluster) {
    cluster.run("fault partition A B --no-detours");
    let mut wire = Wire::connect(&cluster.dsn("B"));
    eventually(|| wire.query("SELECT id FROM notes WHERE owner = 'A'").replies(), |replies| replies.contains("?01000"));
}

#[test]
fn a_commit_needs_only_the_answers_that_the_client_saw() {
    let (_cluster, mut wire, mut other) = start();
    wire.check(&format!("BEGIN; {TAKE}"), "BEGIN; UPDATE 1; open");
    other.check(TAKE, "UPDATE 1; idle");
    // This answer comes with the COMMIT, so it is from the commit position.
    wire.check(&format!("{FREE}; COMMIT"), "<free>; [8]; SELECT 1; COMMIT; idle");

    let drawn = wire.value(&format!("BEGIN; {TAKE}; SELECT now(), gen_random_uuid()"));
    assert_ne!(wire.value("SELECT now(), gen_random_uuid()"), drawn);
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(other.value(FREE), "7");
}

#[test]
fn an_answer_that_no_longer_holds_fails_the_commit_and_names_its_row() {
    let (_cluster, mut wire, mut other) = start();
    assert_eq!(wire.value(&format!("BEGIN; {TAKE}; SELECT sum(free) FROM stock WHERE owner = 'A' AND id > 1")), "10");
    other.check(&format!("{TAKE}; INSERT INTO stock VALUES ('A', 3, 1)"), "UPDATE 1; INSERT 0 1; idle");
    wire.check("COMMIT", "!40001; idle");
    assert!(wire.error[&'M'].contains("stock (A, 3)"), "{:?}", wire.error);

    // A statement that would now fail has changed its answer too.
    wire.check("BEGIN; UPDATE stock SET free = free - 9 WHERE owner = 'A' AND id = 1", "BEGIN; UPDATE 1; open");
    other.check(TAKE, "UPDATE 1; idle");
    wire.check("COMMIT", "!40001; idle");

    assert_eq!(wire.value(&format!("BEGIN; {FREE} FOR UPDATE")), "8");
    other.check(TAKE, "UPDATE 1; idle");
    wire.check("COMMIT", "!40001; idle");
    assert_eq!(wire.value(FREE), "7");
}

#[test]
fn a_transaction_that_only_reads_keeps_its_snapshot_and_commits_there() {
    let (_cluster, mut wire, mut other) = start();
    assert_eq!(wire.value(&format!("BEGIN; {FREE}")), "10");
    let written = other.value(&format!("{TAKE}; {POSITION}"));
    assert_eq!(wire.value(FREE), "10");
    assert!(wire.value(&format!("COMMIT; {POSITION}")) < written);
    assert_eq!(wire.value(FREE), "9");
    assert!(wire.value(POSITION) >= written);
}

#[test]
fn a_transaction_in_one_piece_never_conflicts() {
    let (cluster, mut wire, _) = start();
    wire.check("UPDATE stock SET free = 400", "UPDATE 2; idle");
    let dsn = cluster.dsn("A");
    let client = || {
        let mut wire = Wire::connect(&dsn);
        for _ in 0..25 {
            assert!(wire.query(&format!("BEGIN; {FREE}; {TAKE}; COMMIT")).replies().ends_with("COMMIT; idle"));
            wire.statement(FREE, &[]).message(b'H', &[]).statement(TAKE, &[]).message(b'S', &[]);
            assert!(wire.replies().ends_with("UPDATE 1; idle"));
        }
    };
    std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(client)));
    assert_eq!(wire.value(FREE), "0");
}

#[test]
fn a_repeated_request_gets_the_first_answer_and_position() {
    let (_cluster, mut wire, mut other) = start();
    let (name, take) = ("SET tidemark.request_id = 'r1'", format!("{TAKE} RETURNING free"));
    wire.check(&format!("{name}; {take}; SELECT 1/0"), "SET; <free>; [9]; UPDATE 1; !22012; idle");
    wire.check(&format!("{name}; {take}"), "SET; <free>; [9]; UPDATE 1; idle");
    let position = wire.value(POSITION);
    assert_eq!(wire.value(&take), "8", "the id is for one transaction only");

    other.name("r1");
    other.parse("", &take).bind("", "", &[], true).execute("", 0);
    other.check_sync(r"parsed; bound; [\x00\x00\x00\t]; UPDATE 1; idle");
    assert_eq!(other.value(POSITION), position);
    assert_eq!(other.value(FREE), "8");
    assert_eq!(other.value(&format!("SET tidemark.request_id = 'r'; {take}")), "7");
}

#[test]
fn a_repeated_block_is_told_that_it_has_committed() {
    let (_cluster, mut wire, mut other) = start();
    let begin = format!("SET tidemark.request_id = 'r'; BEGIN; {TAKE}");
    wire.check(&begin, "SET; BEGIN; UPDATE 1; open");
    other.check(&begin, "SET; BEGIN; UPDATE 1; open");
    let position = wire.value(&format!("COMMIT; {POSITION}"));
    other.check("COMMIT", "!55T05; idle");
    other.check(&begin, "SET; BEGIN; !55T05; failed");
    assert!(other.error[&'M'].contains(&position));
    assert_eq!(other.value(&format!("ROLLBACK; {FREE}")), "9");
}

#[test]
fn a_function_that_has_come_to_write_is_sent_to_the_leader() {
    let (_cluster, mut wire, mut other) = start();
    let define = |body: &str| {
        format!("CREATE OR REPLACE FUNCTION f() RETURNS integer AS $$ BEGIN {body} RETURN 1; END $$ LANGUAGE plpgsql")
    };
    other.check(&define(""), "CREATE FUNCTION; idle");
    wire.parse("f", "SELECT f()").check_sync("parsed; idle");
    other.check(&define(&format!("{TAKE};")), "CREATE FUNCTION; idle");
    wire.bind("", "f", &[], false).execute("", 0).check_sync("bound; [1]; SELECT 1; idle");
    assert_eq!(wire.value(FREE), "9");
}

#[test]
fn a_client_that_does_not_read_holds_up_nobody() {
    let (_cluster, mut wire, mut other) = start();
    wire.query("SELECT repeat('x', 30000000), repeat('y', 30000000)").send();
    other.check(TAKE, "UPDATE 1; idle");
    assert!(wire.replies().ends_with("yyy]; SELECT 1; idle"));
}

#[test]
fn refusals_name_the_site_or_owner_to_blame() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let mut check = |sql: &str, code: &str, field: char, words: &str| {
        eventually(|| wire.query(sql).replies(), |replies| replies.contains(code));
        assert!(wire.error[&field].contains(words), "{:?}", wire.error);
    };
    check("INSERT INTO notes VALUES ('A', 1)", "!42501", 'H', "owner is A");
    check("SELECT * FROM notes WHERE owner = 'C'", "!55T03", 'M', "C's rows of notes");

    cluster.run("fault partition A rest");
    let read = "SELECT * FROM notes WHERE owner = 'A'";
    check(read, "?01000", 'M', "ms behind");
    check(&format!("SET LOCAL tidemark.max_lag = '1s'; {read}"), "!55T02", 'M', "A's rows");
    check(&format!("{read}; DELETE FROM notes WHERE owner = 'B'"), "!55T02", 'M', "A's rows");
    let refusal = eventually(|| cluster.try_sql("C", "INSERT INTO notes VALUES ('C', 1)"), Result::is_err).unwrap_err();
    assert!(refusal.starts_with("55T01: site A"), "{refusal}");
}

#[test]
fn a_position_carries_a_write_to_another_site() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let (mut at_a, mut at_b) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("B")));
    at_b.check("SET statement_timeout = '100s'; SET client_min_messages = error", "SET; SET; idle");
    for id in 1..5 {
        let insert = format!("INSERT INTO notes VALUES ('A', {id}) ON CONFLICT DO NOTHING");
        eventually(|| at_a.query(&insert).replies(), |replies| replies.contains("INSERT"));
        let after = format!("SET tidemark.after = '{}'", at_a.value(POSITION));
        assert_eq!(at_b.value(&format!("{after}; SELECT max(id) FROM notes WHERE owner = 'A'")), id.to_string());
    }
}

#[test]
fn a_block_that_a_stalled_copy_sent_back_is_retried_from_the_older_prefix() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.save_note("B", 1);
    cluster.await_notes("B", "B", &[1]);
    cluster.run("fault partition A rest");
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let (own, stalled) = ("SELECT max(id) FROM notes WHERE owner = 'B'", "SELECT id FROM notes WHERE owner = 'A'");
    eventually(|| wire.query(stalled).replies(), |replies| replies.contains("?01000"));
    cluster.save_note("B", 2);

    assert_eq!(wire.value(&format!("BEGIN READ ONLY; {own}")), "2");
    assert!(wire.query(stalled).replies().ends_with("!40001; failed"));
    assert!(wire.error[&'M'].contains("notes (B, 2)"), "{:?}", wire.error);
    assert_ne!(wire.value(&format!("ROLLBACK; BEGIN READ ONLY; {own}")), "2");
    assert!(wire.error[&'M'].contains("site A has stalled"), "{:?}", wire.error);
    assert!(wire.query(&format!("{stalled}; COMMIT")).replies().ends_with("COMMIT; idle"));
    assert_eq!(wire.value(own), "2");

    // A block that begins otherwise is no retry, and nor is one that follows another transaction.
    let write = "INSERT INTO notes VALUES ('B', 3) ON CONFLICT DO NOTHING";
    for (between, first, expected) in [("", format!("{own} AND true"), "2"), (write, own.into(), "3")] {
        assert_eq!(wire.value(&format!("BEGIN READ ONLY; {own}")), "2");
        assert!(wire.query(stalled).replies().ends_with("!40001; failed"));
        wire.check("ROLLBACK", "ROLLBACK; idle");
        eventually(|| wire.query(between).replies(), |replies| !replies.contains('!'));
        assert_eq!(wire.value(&format!("BEGIN READ ONLY; {first}")), expected);
        wire.check("COMMIT", "COMMIT; idle");
    }
}

#[test]
fn a_request_id_outlives_the_node_that_took_it() {
    let cluster = Cluster::start("[sites]\nA = 3\n", SCHEMA);
    let request = format!("SET tidemark.request_id = 'r'; {TAKE} RETURNING free; {POSITION}");
    let mut answers = Vec::new();
    for node in ["A-1", "A-2", "A-3"] {
        answers.push(eventually(|| cluster.try_sql(node, &request), Result::is_ok).unwrap());
        cluster.run(&format!("fault kill {node}"));
        cluster.run(&format!("fault start {node}"));
        cluster.await_rows(node, FREE, "9");
    }
    assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
}

#[test]
fn a_request_id_can_be_a_parameter() {
    let (_cluster, mut wire, _) = start();
    for _ in 0..2 {
        wire.statement("SELECT set_config('tidemark.request_id', $1, false)", &["order-7"]).statement(TAKE, &[]);
        wire.check_sync("parsed; bound; [order-7]; SELECT 1; parsed; bound; UPDATE 1; idle");
    }
    let position = wire.value(POSITION);
    assert_eq!(wire.value("SELECT pg_catalog.current_setting('tidemark.position') AS at"), position);
    assert_eq!(wire.value(FREE), "9");
    wire.check("SELECT current_setting('no_such_thing')", "!42704; idle");
    wire.check("SELECT set_config('tidemark.max_lag', 'soon', false)", "!22023; idle");
    wire.check("SELECT set_config('tidemark.max_lag', '1s', false) FROM stock", "!0A000; idle");
}

#[test]
fn a_read_only_transaction_refuses_a_write_that_would_change_nothing() {
    let (_cluster, mut wire, _) = start();
    let function =
        "CREATE FUNCTION idle() RETURNS void AS $$ BEGIN DELETE FROM stock WHERE id = 7; END $$ LANGUAGE plpgsql";
    wire.check(function, "CREATE FUNCTION; idle");
    for write in ["UPDATE stock SET free = 0 WHERE id = 7", "SELECT idle()"] {
        wire.check(&format!("BEGIN READ ONLY; {write}"), "BEGIN; !25006; failed");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
}
