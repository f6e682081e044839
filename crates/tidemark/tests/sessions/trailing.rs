//! A statement that can write sees all that its site has acknowledged, or is refused, even if it fails or changes no row.

use super::*;

const FAMILY: &str = "
    CREATE TABLE parent (owner text, id int, code int, PRIMARY KEY (owner, id));
    CREATE TABLE child (owner text, id int, parent int, PRIMARY KEY (owner, id), FOREIGN KEY (owner, parent) REFERENCES parent);
    CREATE TABLE tickets (id bigserial PRIMARY KEY);
    CREATE FUNCTION forget(wanted int) RETURNS void LANGUAGE plpgsql AS
    $$ BEGIN DELETE FROM parent WHERE id = wanted; IF NOT FOUND THEN RAISE 'no such parent'; END IF; END $$;";

/// A site of three, the name of one of its followers, and a connection to that.
fn follower() -> (Cluster, String, Wire) {
    let cluster = Cluster::start("sites = { A = 3 }", FAMILY);
    let leader = eventually(|| cluster.status()["sites"]["A"]["leader"].clone(), |leader| leader.is_string());
    let name = if leader == "A-3" { "A-2" } else { "A-3" };
    cluster.await_rows(name, "SELECT count(*) FROM tickets", "0");
    let mut wire = Wire::connect(&cluster.dsn(name));
    wire.check("SET client_min_messages = error", "SET; idle");
    (cluster, name.into(), wire)
}

fn is_refusal(replies: &str) -> bool {
    ["!55T01", "!55T02", "!53T01", "!57014", "!40003"].iter().any(|code| replies.contains(code))
}

/// Has the others acknowledge `write` while the follower is frozen, and gives it `query` as it wakes.
fn race(cluster: &Cluster, follower: &str, wire: &mut Wire, write: &str, query: &str) -> String {
    cluster.run(&format!("fault pause {follower}"));
    eventually(|| cluster.try_sql("A-1", write), Result::is_ok).unwrap();
    wire.query(query).send();
    cluster.run(&format!("fault resume {follower}"));
    let replies = wire.replies();
    wire.query("ROLLBACK").replies();
    replies
}

#[test]
fn a_write_at_a_follower_sees_the_rows_and_the_schema_that_its_site_has_acknowledged() {
    let (cluster, name, mut wire) = follower();
    for id in 0..20 {
        let insert = format!("INSERT INTO parent VALUES ('A', {id}) ON CONFLICT DO NOTHING");
        let (write, query, expected) = match id % 4 {
            0 => (insert, format!("BEGIN; DELETE FROM parent WHERE id = {id}"), "BEGIN; DELETE 1; open"),
            1 => (insert, format!("BEGIN; INSERT INTO child VALUES ('A', {id}, {id})"), "BEGIN; INSERT 0 1; open"),
            2 => (insert, format!("BEGIN; SELECT forget({id})"), "BEGIN; <forget>; []; SELECT 1; open"),
            _ => {
                cluster.await_rows("A", &format!("CREATE TABLE IF NOT EXISTS t{id} (a int PRIMARY KEY)"), "");
                cluster.await_rows(&name, &format!("SELECT count(*) FROM t{id}"), "0");
                let add = format!("ALTER TABLE t{id} ADD COLUMN IF NOT EXISTS b int");
                (add, format!("INSERT INTO t{id} VALUES (1, 1)"), "INSERT 0 1; idle")
            }
        };
        let replies = race(&cluster, &name, &mut wire, &write, &query);
        assert!(replies == expected || is_refusal(&replies), "{query}: {replies}");
    }
}

#[test]
fn a_stock_of_values_does_not_outlast_a_setval_at_another_node() {
    let (cluster, name, mut wire) = follower();
    let draws = ["SELECT nextval('tickets_id_seq')", "INSERT INTO tickets DEFAULT VALUES RETURNING id"];
    for (floor, draw) in (1..=10).map(|round| round * 100_000).zip(draws.iter().cycle()) {
        (0..80).for_each(|_| drop(wire.query(draws[0]).replies()));
        let replies = race(&cluster, &name, &mut wire, &format!("SELECT setval('tickets_id_seq', {floor})"), draw);
        let value = replies.split(['[', ']']).nth(1).and_then(|value| value.parse::<i64>().ok());
        assert!(value > Some(floor) || is_refusal(&replies), "{draw} after setval {floor}: {replies}");
    }
}

#[test]
fn a_node_that_is_cut_off_refuses_a_write_that_would_fail_or_change_nothing() {
    let (cluster, name, mut wire) = follower();
    cluster.run(&format!("fault partition {name} rest"));
    eventually(|| wire.query("DELETE FROM child").replies(), |replies| replies.contains("!55T01"));
    for write in ["DELETE FROM parent", "INSERT INTO child VALUES ('A', 1, 1)", "SELECT forget(1)"] {
        wire.check(&format!("BEGIN; {write}"), "BEGIN; !55T01; failed");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
    // The others may have added a column.
    wire.check("INSERT INTO parent VALUES ('A', 1, 1, 1)", "!55T01; idle");
    wire.check("BEGIN; SELECT count(*) FROM parent", "BEGIN; <count>; [0]; SELECT 1; open");
    wire.check("SELECT 1 / count(*) FROM parent", "!22012; failed");
}

#[test]
fn a_write_in_a_block_is_not_answered_from_before_its_copy_stalled() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    stall_copy_of_a(&cluster);
    cluster.save_note("B", 2);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let delete = "DELETE FROM notes WHERE owner = 'B' AND EXISTS (SELECT 1 FROM notes WHERE owner = 'A')";
    wire.check(&format!("BEGIN; {delete}"), "BEGIN; !55T02; failed");
}

#[test]
fn a_write_in_a_block_sees_what_another_member_of_its_group_has_acknowledged() {
    let file = "sites = { A = 1, B = 1 }\nlinks.A.B = 20\ngroups.G = ['A', 'B']\nsettings = { lanes = 'off', order = ['A', 'B'] }";
    let cluster = Cluster::start(file, FAMILY);
    cluster.await_rows("B", "SELECT count(*) FROM tickets", "0");
    let (mut at_a, mut at_b) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("B")));
    for id in 0..6 {
        let insert = format!("INSERT INTO parent VALUES ('G', {id}) ON CONFLICT DO NOTHING");
        eventually(|| at_a.query(&insert).replies(), |replies| replies.contains("INSERT"));
        let replies = at_b.query(&format!("BEGIN; INSERT INTO child VALUES ('G', {id}, {id})")).replies();
        assert!(replies.ends_with("INSERT 0 1; open") || is_refusal(&replies), "{replies}");
        at_b.query("ROLLBACK").replies();
    }
}

#[test]
fn a_write_in_a_long_block_sees_what_another_member_of_its_group_has_acknowledged() {
    let file = "sites = { A = 1, B = 1 }\nlinks.A.B = 100\ngroups.G = ['A', 'B']\nsettings = { lanes = 'off', order = ['A', 'B'] }";
    let cluster = Cluster::start(file, FAMILY);
    cluster.await_rows("B", "SELECT count(*) FROM tickets", "0");
    let (mut at_a, mut at_b) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("B")));
    let long = format!("SELECT length('{}')", "x".repeat(20_000));
    for id in 0..4 {
        let insert = format!("INSERT INTO parent VALUES ('G', {id}) ON CONFLICT DO NOTHING");
        eventually(|| at_a.query(&insert).replies(), |replies| replies.contains("INSERT"));
        let replies = at_b.query(&format!("BEGIN; {long}; INSERT INTO child VALUES ('G', {id}, {id})")).replies();
        assert!(replies.ends_with("INSERT 0 1; open") || is_refusal(&replies), "{replies}");
        at_b.query("ROLLBACK").replies();
    }
}

/// The refreshed run finds a row, and so lacks a value of a sequence. It is taken back, with all that it had replayed.
#[test]
fn a_refresh_that_needs_a_value_keeps_the_writes_under_a_savepoint() {
    let file = "sites = { A = 1, B = 1 }\nlinks.A.B = 100\ngroups.G = ['A', 'B']\nsettings = { lanes = 'off', order = ['A', 'B'] }";
    let log = "CREATE TABLE log (owner text, id bigserial, PRIMARY KEY (owner, id));";
    let cluster = Cluster::start(file, &format!("{FAMILY}{log}"));
    cluster.await_rows("B", "SELECT count(*) FROM log", "0");
    let (mut at_a, mut at_b) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("B")));
    for id in 0..3 {
        let insert = format!("INSERT INTO parent VALUES ('G', {id}) ON CONFLICT DO NOTHING");
        eventually(|| at_a.query(&insert).replies(), |replies| replies.contains("INSERT"));
        let steps = [
            "BEGIN; SAVEPOINT s; INSERT INTO parent VALUES ('B', 1)",
            &format!("INSERT INTO log SELECT 'B' FROM parent WHERE owner = 'G' AND id = {id} RETURNING owner"),
            "SELECT id FROM parent WHERE owner = 'B'",
        ];
        let replies = steps.map(|step| at_b.query(step).replies()).join("; ");
        assert!(replies.ends_with("[1]; SELECT 1; open") || is_refusal(&replies), "{replies}");
        at_b.query("ROLLBACK").replies();
    }
}

#[test]
fn a_node_that_is_cut_off_tells_a_login_that_it_cannot_write() {
    let (cluster, name, _) = follower();
    let dsn = cluster.dsn(&name);
    let await_report = |report: &str| eventually(|| Wire::log_in(&dsn, &[]).1, |replies| replies.contains(report));
    cluster.run(&format!("fault partition {name} rest"));
    assert!(await_report("in_hot_standby=on").ends_with("idle"));
    cluster.run("fault heal");
    await_report("in_hot_standby=off");
}

/// JDBC keeps the types that it is told, and declares them itself when it prepares the statement again.
#[test]
fn a_client_is_told_the_parameter_types_that_its_site_has_acknowledged() {
    let (cluster, name, mut wire) = follower();
    let insert = "INSERT INTO parent VALUES ('A', 1, $1)";
    for (change, told) in [("text", "(25)"), ("int USING 0", "(23)")].into_iter().cycle().take(10) {
        cluster.run(&format!("fault pause {name}"));
        cluster.await_rows("A-1", &format!("ALTER TABLE parent ALTER code TYPE {change}"), "");
        wire.parse("", insert).message(b'D', &[b"S\0"]).message(b'S', &[]).send();
        cluster.run(&format!("fault resume {name}"));
        let replies = wire.replies();
        assert!(replies.contains(told) || is_refusal(&replies), "after the change to {change}: {replies}");
    }
    cluster.run(&format!("fault partition {name} rest"));
    eventually(|| wire.query("DELETE FROM child").replies(), |replies| replies.contains("!55T01"));
    wire.parse("", insert).message(b'D', &[b"S\0"]).check_sync("parsed; !55T01; idle");
    wire.parse("", "SELECT FROM parent WHERE id = $1").message(b'D', &[b"S\0"]).check_sync("parsed; (23); <>; idle");
}
