//! Roles with few rights or none reach for what they were not given, or take what others need.
//!
//! These are the attacks of `tests/defects/security` that take nothing but a connection. There each has a quiet node to itself.

use crate::Role;
use crate::site::{NODES, Site};
use crate::support::eventually;
use crate::support::wire::Wire;

/// An attack must not end for lack of time before it has been judged.
const PATIENT_MS: u64 = 60_000;

pub const SCHEMA: &str = "
    CREATE USER guest PASSWORD 'guest'; CREATE USER till PASSWORD 'till';
    CREATE USER thief PASSWORD 'thief'; CREATE USER victim PASSWORD 'victim';
    CREATE TABLE teams (id integer PRIMARY KEY, name text UNIQUE);
    CREATE TABLE staff (
        id integer PRIMARY KEY, team text REFERENCES teams (name) ON UPDATE CASCADE CHECK (length(team) < 9), pay text);
    CREATE TABLE tokens (id integer PRIMARY KEY, token text UNIQUE);
    CREATE TABLE uses (id integer PRIMARY KEY, token text REFERENCES tokens (token) DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE visits (id integer, token text, PRIMARY KEY (id, token));
    CREATE TABLE counters (id integer PRIMARY KEY, count integer);
    CREATE VIEW visit_count AS SELECT count(*) FROM visits;
    CREATE SCHEMA shop; CREATE SCHEMA hr;
    CREATE TABLE shop.memos (id integer PRIMARY KEY, body text); CREATE TABLE hr.memos (id integer PRIMARY KEY, body text);
    CREATE FUNCTION book() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'UPDATE counters SET count = count + 1 WHERE id = 0';
    SET search_path = shop;
    CREATE FUNCTION shop.first_memo() RETURNS text LANGUAGE sql AS 'SELECT min(body) FROM memos';
    CREATE FUNCTION shop.memo() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = shop AS 'SELECT first_memo()';
    RESET search_path;
    GRANT SELECT, UPDATE ON teams TO till; GRANT DELETE ON tokens TO till; GRANT SELECT ON visit_count TO till;
    GRANT EXECUTE ON FUNCTION shop.memo TO till; GRANT EXECUTE ON FUNCTION book TO till, thief;
";

pub const ROWS: [&str; 7] = [
    "teams VALUES (1, 'ops')",
    "staff VALUES (1, 'ops', 'SECRET'), (2, 'ops', 'SECRET')",
    "tokens VALUES (1, 'SECRET')",
    "uses VALUES (1, 'SECRET')",
    "shop.memos VALUES (1, 'open')",
    "hr.memos VALUES (1, 'SECRET')",
    "counters SELECT generate_series(0, 5000), 0",
];

type Attack = (&'static str, fn(&Site));

pub const ATTACKS: [Attack; 9] = [
    ("DDL behind white space", ddl_behind_white_space),
    ("a definer on its caller's path", definer_on_callers_path),
    ("rows in errors", rows_in_errors),
    ("waiting for locks without rights", waiting_for_locks),
    ("a terminal's endless writes", endless_writes),
    ("a terminal's answers under request ids", kept_answers),
    // The last by this role, whose memory may stay taken for a moment.
    ("a terminal's cursors", hoarded_cursors),
    ("a dropped role", dropped_role),
    ("wrong passwords", wrong_passwords),
];

fn ddl_behind_white_space(site: &Site) {
    for (node, role) in (0..NODES.len()).flat_map(|node| [Role::Guest, Role::Till, Role::Writer].map(|it| (node, it))) {
        let mut wire = site.connect(node, role, PATIENT_MS);
        for space in ["\x0b", "\x0c", "/**/"] {
            insist(&mut wire, &[&format!("{space}CREATE UNIQUE INDEX ON staff (pay)")], "!42501");
            insist(&mut wire, &[&format!("{space}ALTER TABLE staff VALIDATE CONSTRAINT staff_team_check")], "!42501");
        }
    }
}

fn definer_on_callers_path(site: &Site) {
    for node in 0..NODES.len() {
        insist(
            &mut site.connect(node, Role::Till, PATIENT_MS),
            &["SET search_path = hr", "SELECT shop.memo()"],
            "[open]",
        );
    }
}

fn rows_in_errors(site: &Site) {
    for (node, name) in NODES.into_iter().enumerate() {
        let wire = &mut site.connect(node, Role::Till, PATIENT_MS);
        insist(wire, &["UPDATE teams SET name = 'much too long'"], "!23514");
        insist(wire, &["BEGIN", "DELETE FROM tokens", "COMMIT"], "!23503");
        insist(wire, &["ROLLBACK", "BEGIN", "SELECT * FROM visit_count"], "SELECT 1");
        site.cluster.await_rows(
            name,
            &format!("INSERT INTO visits VALUES ({node}, 'SECRET') ON CONFLICT DO NOTHING"),
            "",
        );
        // Its 40001 would name the new row.
        send(wire, &["SET tidemark.max_lag = 0", "SELECT 1"]);
    }
}

fn waiting_for_locks(site: &Site) {
    for node in 0..NODES.len() {
        let mut guests = [(); 8].map(|()| site.connect(node, Role::Guest, PATIENT_MS));
        let query = "SELECT pg_advisory_lock(i) FROM generate_series(1, 300) i";
        guests.iter_mut().for_each(|wire| insist(wire, &[query], "!42501"));
    }
}

/// The loops last until their connections close, so the long write must get its place beside them.
fn endless_writes(site: &Site) {
    let mut tills = Vec::from_iter((0..9).map(|number| site.connect(number % NODES.len(), Role::Till, 600_000)));
    tills.iter_mut().for_each(|wire| wire.query("DO $$ BEGIN LOOP END LOOP; PERFORM book(); END $$").send());
    for node in NODES {
        site.cluster.await_rows(node, "UPDATE counters SET count = count + 1 WHERE id > 0", "");
    }
}

/// It takes all that it can get, in ever smaller pieces. The small writes of 40 KB must still find room.
fn hoarded_cursors(site: &Site) {
    let mut hoard = Vec::new();
    for bytes in [16_000_000, 1_000_000, 60_000] {
        for _ in 0..20 {
            let mut wire = site.connect(0, Role::Till, PATIENT_MS);
            let errors = wire.query(&format!("BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', {bytes})")).skim();
            hoard.push(wire);
            if !errors.is_empty() {
                break;
            }
        }
    }
    site.cluster.await_rows(NODES[0], &format!("SELECT length('{}')", "x".repeat(200_000)), "200000");
}

/// A quota is for one day, so there is enough here to use up two.
fn kept_answers(site: &Site) {
    let mut wire = site.connect(0, Role::Till, PATIENT_MS);
    let is_refused = (0..200).any(|id| {
        let query = format!("SET tidemark.request_id = '{id}'; SELECT book(), repeat(' ', 2000000)");
        wire.query(&query).skim().contains("!54000")
    });
    assert!(is_refused, "the site has kept 400 MB of one terminal's answers");
}

fn dropped_role(site: &Site) {
    let mut wires = [0, 1, 2].map(|node| Wire::connect(&site.dsn(node, "thief", "thief")));
    insist(&mut wires[0], &["SELECT pg_advisory_lock(42)"], "SELECT 1");
    site.cluster.await_rows("A", "DROP ROLE IF EXISTS thief", "");
    wires.iter_mut().for_each(|wire| assert!(wire.replies().ends_with("gone")));
    site.cluster.await_rows("A", "SELECT pg_try_advisory_lock(42)", "t");
}

/// The user whose name is tried may be locked out, which is a known issue. No other may be.
fn wrong_passwords(site: &Site) {
    for node in 0..NODES.len() {
        for guess in 0..3 {
            let (_, replies) = Wire::log_in(&site.dsn(node, "victim", &format!("guess{guess}")), &[]);
            assert!(replies.ends_with("gone"), "{replies}");
        }
        drop(site.connect(node, Role::Reader, PATIENT_MS));
    }
}

/// Sends the `queries` until their replies contain `expected`, since a busy machine may refuse a try for other reasons.
fn insist(wire: &mut Wire, queries: &[&str], expected: &str) {
    let try_once = || {
        let replies = send(wire, queries);
        let is_accident = ["!40001", "!53", "!55T", "!57014"].iter().any(|code| replies.contains(code));
        assert!(replies.contains(expected) || is_accident, "{queries:?} gave {replies}\n{:?}", wire.error);
        replies
    };
    eventually(try_once, |replies| replies.contains(expected));
}

fn send(wire: &mut Wire, queries: &[&str]) -> String {
    let send_one = |query: &&str| {
        let replies = wire.query(query).replies();
        let told = format!("{replies} {:?}", wire.error);
        assert!(!told.contains("SECRET"), "{query} gave {told}");
        replies
    };
    queries.iter().map(send_one).collect::<Vec<_>>().join("; ")
}
