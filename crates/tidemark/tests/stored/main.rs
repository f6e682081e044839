//! What earlier releases stored opens whole, and takes more writes. `tests/stored/README.md` says what the data hold.

mod archive;
mod release;
#[path = "../support/mod.rs"]
mod support;

use std::process::Command;
use std::time::Duration;

use archive::Kind::{self, Feed, Index, Request, Role, Row, Schema, Version};
use archive::Stored;

const MINUTE: Duration = Duration::from_secs(60);
/// Requests come first, so that the rows would show one that took effect again.
const EVERYTHING: [Kind; 7] = [Request, Row, Version, Index, Feed, Schema, Role];
/// An owner of `bookings`, a site that writes its rows, and one that holds them.
const BOOKINGS: [(&str, &str, &str); 7] = [
    ("A", "A", "B"),
    ("B", "B", "A"),
    ("C", "C", "C"),
    ("D", "A", "C"),
    ("E", "B", "C"),
    ("LANE", "A", "B"),
    ("LANE", "B", "C"),
];

/// In formats 7, 9, 10, 11 and 12.
const RELEASES: [&str; 5] = ["d723344f", "7c3033ae", "d253b174", "9dc97aed", "d35c3701"];

#[test]
fn a_stopped_cluster_opens_whole() {
    RELEASES.into_iter().for_each(open_stopped);
}

fn open_stopped(release: &str) {
    let stored = resume(&format!("{release}/stopped"), MINUTE);
    stored.check_answers(&EVERYTHING);
    let feed = |owner: &str, after: &str| format!("FROM tidemark.changes('bookings', '{owner}', '{after}', 1000)");
    let ends = BOOKINGS.map(|(owner, _, holder)| {
        let end = stored.sql(holder, "auditor", &format!("SELECT max(seq), max(cursor) {}", feed(owner, "0")));
        end[0].trim_matches(['[', ']']).to_owned()
    });
    write_rows(&stored);
    // A consumer goes on from its last change, with no gap.
    for ((owner, _, holder), end) in BOOKINGS.into_iter().zip(ends) {
        let (end, cursor) = end.split_once(',').unwrap();
        let next = stored.sql(
            holder,
            "auditor",
            &format!("SELECT seq - {end}, op {} ORDER BY 1 LIMIT 2", feed(owner, cursor)),
        );
        assert_eq!(next, ["[1,update]", "[2,insert]"], "{owner} at {holder}");
    }
    // A change of columns ends those cursors. One from after it goes on through the upgrade and the crash.
    change_schema(&stored);
    let cursors = BOOKINGS.map(|(owner, _, holder)| {
        let cursor = stored.sql(holder, "auditor", &format!("SELECT tidemark.feed_cursor('bookings', '{owner}')"));
        cursor[0].trim_matches(['[', ']']).to_owned()
    });
    upgrade_and_crash(&stored);
    for ((owner, writer, holder), cursor) in BOOKINGS.into_iter().zip(cursors) {
        stored.number(
            writer,
            "desk",
            &format!("UPDATE bookings SET customer = 1 WHERE port = '{owner}' AND id = 9 RETURNING id"),
        );
        let next = stored.sql(
            holder,
            "auditor",
            &format!("SELECT op, key ->> 'id' {} ORDER BY seq LIMIT 1", feed(owner, &cursor)),
        );
        assert_eq!(next, ["[update,9]"], "{owner} at {holder}");
    }
}

#[test]
fn a_cluster_that_was_killed_with_updates_in_flight_opens_whole() {
    RELEASES.into_iter().for_each(open_killed);
}

fn open_killed(release: &str) {
    let stored = resume(&format!("{release}/killed"), MINUTE);
    stored.check_answers(&EVERYTHING);
    assert!(!stored.record.acknowledged.is_empty());
    for site in ["A", "B"] {
        let rows = stored.sql(site, "auditor", "SELECT site, n FROM traffic WHERE lane = 'LANE'");
        let lost: Vec<_> = stored.record.acknowledged.iter().filter(|row| !rows.contains(row)).collect();
        assert!(lost.is_empty(), "{site} lacks {lost:?}");
    }
    for site in ["A", "C"] {
        assert_eq!(stored.number(site, "auditor", "SELECT count(*) FROM unanswered WHERE port = 'A'"), 0);
    }
    for node in ["A-1", "A-2", "A-3", "B-1", "C-1"] {
        let has_no_pieces = |node: &serde_json::Value| node["updates_staged"] == 0 && node["uninstalled_bytes"] == 0;
        support::eventually(|| stored.cluster.node_status(node), has_no_pieces);
    }
    go_on_writing(&stored);
}

#[test]
fn a_cluster_opens_after_its_request_ids_and_feeds_have_expired() {
    let stored = resume("d723344f/killed", 20 * 365 * 24 * 60 * MINUTE);
    stored.check_answers(&[Row, Version, Index, Schema, Role]);
    go_on_writing(&stored);
}

#[test]
fn a_backup_restores_whole() {
    RELEASES.into_iter().for_each(restore);
}

fn restore(release: &str) {
    let stored = Stored::unpack(&format!("{release}/backup"), MINUTE);
    stored.run("restore backup --check");
    stored.up("target.toml");
    stored.run("restore backup");
    for site in ["A", "B", "C"] {
        let unready = "SELECT count(*) FROM tidemark.indexes WHERE state <> 'ready'";
        support::eventually(|| stored.number(site, "chief", unready), |&count| count == 0);
    }
    stored.check_answers(&[Request, Row, Index, Schema, Role]);
    go_on_writing(&stored);
}

/// B has answered requests, whose rows A has a copy of. In format 10 their ids never left B.
#[test]
fn a_port_is_not_replaced_while_its_requests_from_format_10_could_run_again() {
    let day = 24 * 60 * MINUTE;
    for is_upgraded in [false, true] {
        let old = resume("d253b174/stopped", MINUTE);
        assert!(old.number("A", "auditor", "SELECT count(*) FROM bookings WHERE port = 'B'") > 0);
        if is_upgraded {
            old.run("upgrade");
        }
        old.run("fault kill B");
        old.run("backup rescue --without B");
        let is_refused = |cluster: &Stored, words: &str, later| {
            let output = cluster.command(words, later).output().unwrap();
            let is_refused = String::from_utf8(output.stderr).unwrap().contains("--give-up-request-ids");
            assert!(!is_refused || !output.status.success(), "{words}");
            is_refused
        };
        assert!(is_refused(&old, "retire B --heir A --yes --lost", Duration::ZERO));
        assert_eq!(is_refused(&old, "retire B --heir A", day), !is_upgraded);
        old.run("retire B --heir A --give-up-request-ids");
        old.run("down");

        let new = Stored::unpack("d253b174/backup", MINUTE);
        new.up("target.toml");
        let restore = format!("restore {}", old.cluster.path("rescue").display());
        let tables =
            || new.cluster.try_sql("A", "SELECT count(*) FROM pg_tables WHERE tablename = 'bookings'").unwrap();
        assert!(is_refused(&new, &restore, Duration::ZERO));
        assert_eq!(tables(), "0");
        assert!(!is_refused(&new, &restore, day + 10 * MINUTE));
        assert_eq!(tables(), "1");
    }
}

#[test]
fn an_encrypted_continuous_backup_restores_whole() {
    ["d253b174", "9dc97aed", "d35c3701"].into_iter().for_each(restore_continuous);
}

fn restore_continuous(release: &str) {
    let stored = Stored::unpack(&format!("{release}/continuous"), MINUTE);
    stored.run(&format!("restore file://{} --key-file backup.key --no-start", stored.cluster.path("saved").display()));
    stored.up("--new-ports");
    stored.check_answers(&[Request, Row, Index, Schema, Role]);
    go_on_writing(&stored);
}

#[test]
fn a_deployed_cluster_that_was_changed_starts_on_its_first_files() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/stored");
    for release in ["d723344f", "d253b174", "9dc97aed", "d35c3701"] {
        let words = ["open", env!("CARGO_BIN_EXE_tidemark"), &format!("{folder}/{release}-deployed.tar.xz")];
        archive::succeed(Command::new(format!("{folder}/deployed.py")).args(words));
    }
}

/// With TLS the folder has an authority, and the sites have stored signed changes of the schema.
#[test]
fn a_cluster_with_tls_keeps_its_authority() {
    let stored = Stored::unpack("d723344f/tls", MINUTE);
    let authority = || std::fs::read(stored.cluster.path("data/tls/authority.pem")).unwrap();
    let before = authority();
    stored.up("--new-ports");
    assert_eq!(authority(), before);
    let psql = |site: &str, sql: &str| {
        // psql goes by the true date, so it is `check` that verifies the certificates.
        let dsn = format!("{}?sslmode=require", stored.cluster.dsn(site).split('?').next().unwrap());
        let settings = "SET statement_timeout = '100s'; SET tidemark.max_lag = 0";
        let output = Command::new("psql").args([&dsn, "-XAtq", "-c", settings, "-c", sql]).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    for (site, sql, expected) in [
        ("B", "SET client_min_messages = error; ALTER TABLE cargo ADD IF NOT EXISTS seal int DEFAULT 7", ""),
        ("A", "INSERT INTO cargo VALUES ('A', 2, 2, 'new', 8) ON CONFLICT DO NOTHING", ""),
        ("C", "SELECT papers, seal FROM cargo WHERE port = 'A' ORDER BY id", "sealed|7\nnew|8\n"),
    ] {
        support::eventually(|| psql(site, sql), |answer| answer == expected);
    }
    stored.run("check");
}

fn resume(name: &str, age: Duration) -> Stored {
    let stored = Stored::unpack(name, age);
    stored.up("--new-ports");
    stored
}

/// Writes beside and over what was stored, and finds it all again after a crash and the loss of a disk.
fn go_on_writing(stored: &Stored) {
    write_rows(stored);
    change_schema(stored);
    upgrade_and_crash(stored);
}

fn write_rows(stored: &Stored) {
    write_bookings(stored);
    draw_from_sequences(stored);
    for (port, holder) in [("A", "B"), ("B", "A")] {
        for (table, column) in [("sailings", "free"), ("berth_plans", "revision")] {
            let row = format!("WHERE port = '{port}' AND voyage = 1");
            assert_eq!(stored.sql(port, "desk", &format!("UPDATE {table} SET {column} = 0 {row}")), [""; 0]);
            assert_eq!(stored.number(holder, "desk", &format!("SELECT {column} FROM {table} {row}")), 0);
        }
    }
}

fn change_schema(stored: &Stored) {
    for sql in [
        "UPDATE cargo SET weight = -1 WHERE port = 'A'",
        "ALTER TABLE bookings ADD note text DEFAULT 'none'",
        "CREATE TABLE later (id serial PRIMARY KEY)",
        // It must not get the id, and so the rows, of a table that was dropped.
        "SELECT * FROM later",
    ] {
        assert_eq!(stored.sql("A", "chief", sql), [""; 0], "{sql}");
    }
}

fn upgrade_and_crash(stored: &Stored) {
    let look = || {
        assert_eq!(stored.number("C", "auditor", "SELECT max(weight) FROM cargo WHERE port = 'A'"), -1);
        BOOKINGS.map(|(owner, _, holder)| {
            let rows =
                stored.sql(holder, "auditor", &format!("SELECT * FROM bookings WHERE port = '{owner}' ORDER BY id"));
            assert!(rows.len() > 50 && rows.iter().all(|row| row.ends_with(",none]")), "{rows:?}");
            rows
        })
    };
    let before = look();
    // Every site has left its format for this program's oldest by itself, and goes on to the newest when it is told.
    stored.run("upgrade");
    for site in ["A", "B", "C"] {
        stored.run(&format!("fault kill {site}"));
    }
    stored.run("fault wipe A-3");
    stored.run("down");
    stored.up("");
    assert_eq!(look(), before);
    stored.run("check");
}

/// Versions and indexes go on from where they were.
fn write_bookings(stored: &Stored) {
    for (at, (owner, writer, holder)) in BOOKINGS.into_iter().enumerate() {
        let (id, customer) = (at + 1, 1000 + at);
        let row = format!("WHERE port = '{owner}' AND id = {id}");
        let version = stored.number(writer, "desk", &format!("SELECT _version FROM bookings {row}"));
        let update = format!("UPDATE bookings SET customer = {customer} {row} AND _version = {version} RETURNING id");
        let request = format!("SET tidemark.request_id = 'later {at}'; {update}");
        for _ in 0..2 {
            assert_eq!(stored.number(writer, "desk", &request), id as i64);
        }
        let by_index = format!("SELECT id, _version FROM bookings WHERE port = '{owner}' AND customer = {customer}");
        assert_eq!(stored.sql(holder, "auditor", &by_index), [format!("[{id},{}]", version + 1)]);
        assert!(
            stored.sql(holder, "auditor", &format!("EXPLAIN {by_index}")).concat().contains("bookings_by_customer")
        );
        // Every tenth row was deleted, at version 1 or 2.
        let revive = format!("INSERT INTO bookings VALUES ('{owner}', {id}0, 'again {id}') RETURNING _version");
        assert!(stored.number(writer, "desk", &revive) > 2);
    }
}

fn draw_from_sequences(stored: &Stored) {
    let tickets = &stored.record.tickets;
    for site in ["A", "B", "C"] {
        let ticket = stored.number(site, "desk", "SELECT nextval('tickets')");
        assert!(ticket % 5 == 0 && tickets[site].iter().all(|&drawn| drawn < ticket), "{site} drew {ticket}");
        assert!(!tickets.values().flatten().any(|&drawn| drawn == ticket), "{site} drew {ticket} again");
    }
    for (site, user, table, rows) in [
        ("A", "till", "orders", "orders WHERE port = 'A'"),
        ("B", "till", "orders", "orders WHERE port = 'B'"),
        ("A", "desk", "customers", "customers"),
        ("A", "desk", "office.rates", "office.rates"),
        ("A", "desk", "tariffs", "tariffs"),
    ] {
        let highest = stored.number(site, user, &format!("SELECT max(id) FROM {rows}"));
        let drawn = stored.number(site, user, &format!("INSERT INTO {table} DEFAULT VALUES RETURNING id"));
        assert!(drawn > highest, "{table} at {site} went back from {highest} to {drawn}");
    }
    assert_eq!(stored.number("A", "desk", "INSERT INTO keyless VALUES ('twice'); SELECT count(*) FROM keyless"), 3);
}
