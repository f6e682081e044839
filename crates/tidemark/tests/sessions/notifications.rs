//! `LISTEN` and `NOTIFY`, between the sessions of a site.

use super::*;

/// The next `count` notifications, each as its channel and its payload.
fn hear(wire: &mut Wire, count: usize) -> String {
    Vec::from_iter((0..count).map(|_| wire.replies_until(b"AE"))).join(" ")
}

#[test]
fn a_transaction_notifies_when_it_commits_and_once_for_each_payload() {
    let (_cluster, mut listener, mut wire) = start();
    wire.check("NOTIFY a, 'early'", "NOTIFY; idle");
    listener.check(r#"LISTEN a; LISTEN "B"; NOTIFY a, 'own'"#, "LISTEN; LISTEN; NOTIFY; a:own; idle");
    let trigger = "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            BEGIN NOTIFY a, 'caught'; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END;
            PERFORM pg_notify('a', NEW.free::text); RETURN NULL; END $$;
        CREATE TRIGGER tell AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION tell()";
    wire.check(trigger, "CREATE FUNCTION; CREATE TRIGGER; idle");
    for (statements, heard) in [
        (&["NOTIFY a, '2'; NOTIFY b; NOTIFY \"B\"; NOTIFY a, '1'; NOTIFY a, '2'"][..], "a:2 B: a:1"),
        (&["BEGIN; NOTIFY a, 'undone'", "ROLLBACK", "SELECT pg_notify('a', NULL)"], "a:"),
        (&["NOTIFY a, 'failed'; SELECT 1 / 0", "BEGIN READ ONLY; NOTIFY a, 'read'", "COMMIT"], "a:read"),
        (&["BEGIN; NOTIFY a, '1'; SAVEPOINT s; NOTIFY a, '2'", "ROLLBACK TO s; NOTIFY a, '3'", "COMMIT"], "a:1 a:3"),
        (&["BEGIN", TAKE, TAKE, "COMMIT"], "a:9 a:8"),
        (&["SET tidemark.request_id = 'r'; NOTIFY a, 'once'"; 2], "a:once"),
    ] {
        statements.iter().for_each(|sql| drop(wire.query(sql).replies()));
        wire.check("NOTIFY a, 'end'", "NOTIFY; idle");
        assert_eq!(hear(&mut listener, heard.split(' ').count() + 1), format!("{heard} a:end"));
    }
}

#[test]
fn listening_changes_at_commit_and_a_block_hears_nothing_before_its_end() {
    let (_cluster, mut listener, mut wire) = start();
    listener.check("BEGIN; LISTEN undone; ROLLBACK", "BEGIN; LISTEN; ROLLBACK; idle");
    listener
        .query("BEGIN; LISTEN a; SAVEPOINT s; LISTEN undone; UNLISTEN *; ROLLBACK TO s; LISTEN b; COMMIT")
        .replies();
    listener.check("BEGIN; UNLISTEN b; LISTEN late", "BEGIN; UNLISTEN; LISTEN; open");
    wire.query("NOTIFY undone; NOTIFY late; NOTIFY a; NOTIFY b").replies();
    listener.check("SELECT 1", "<?column?>; [1]; SELECT 1; open");
    listener.check("COMMIT", "COMMIT; a:; idle");
    listener.check("NOTIFY late", "NOTIFY; late:; idle");
    listener.check("DISCARD ALL", "DISCARD ALL; idle");
    listener.check("NOTIFY a", "NOTIFY; idle");
    listener.check("DO $$ BEGIN LISTEN a; END $$", "!0A000; idle");
    let position = listener.value(POSITION);
    listener.check(&format!("SET tidemark.at = '{position}'; NOTIFY a"), "SET; !0A000; idle");
}

#[test]
fn a_large_transactions_notifications_all_come_in_order() {
    let (_cluster, mut listener, mut wire) = start();
    listener.check("LISTEN a", "LISTEN; idle");
    wire.value("SELECT count(pg_notify('a', repeat('x', 200) || g)) FROM generate_series(1, 10000) g");
    for number in 1..=10_000 {
        assert_eq!(hear(&mut listener, 1), format!("a:{}{number}", "x".repeat(200)));
    }
}

#[test]
fn every_node_hears_each_commit_in_order_through_a_killed_leader_and_can_read_its_row() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE log (n integer PRIMARY KEY)");
    let leader = cluster.leader("A");
    let others = Vec::from_iter(["A-1", "A-2", "A-3"].into_iter().filter(|node| *node != leader));
    let connect = |node: &str| Wire::connect(&cluster.dsn(node));
    std::thread::scope(|scope| {
        for node in &others {
            let (mut listener, mut reader) = (connect(node), connect(node));
            listener.check("LISTEN a", "LISTEN; idle");
            scope.spawn(move || {
                for number in 1..=200 {
                    assert_eq!(hear(&mut listener, 1), format!("a:{number}"));
                    assert_eq!(
                        reader.value(&format!("SELECT count(*) FROM log WHERE n <= {number}")),
                        number.to_string()
                    );
                }
            });
        }
        let mut wire = connect(others[0]);
        for number in 1..=200 {
            if number == 100 {
                scope.spawn(|| cluster.run(&format!("fault kill {leader}")));
            }
            let write = format!("INSERT INTO log VALUES ({number}); NOTIFY a, '{number}'");
            eventually(|| wire.query(&write).replies(), |it| it.starts_with("INSERT") || it.starts_with("!23505"));
        }
    });
}

#[test]
fn a_forwarded_write_notifies_at_its_owner() {
    let file = format!("{TWO_SITES}\naccepts_writes.A = [\"B\"]");
    let cluster = Cluster::start(&file, SCHEMA.split_once("INSERT").unwrap().0);
    let [mut listener, mut wire] = ["A", "B"].map(|site| Wire::connect(&cluster.dsn(site)));
    listener.check("LISTEN a", "LISTEN; idle");
    wire.check("BEGIN; NOTIFY a, 'from B'", "BEGIN; NOTIFY; open");
    wire.check("INSERT INTO stock VALUES ('A', 1, 1)", "INSERT 0 1; open");
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(hear(&mut listener, 1), "a:from B");
}

#[test]
fn a_listener_that_stops_reading_falls_behind_what_its_node_keeps_and_still_hears_all_in_order() {
    let (cluster, mut slow, mut wire) = start();
    let mut quiet = Wire::connect(&cluster.dsn("A"));
    slow.check("LISTEN a; LISTEN b", "LISTEN; LISTEN; idle");
    quiet.check("LISTEN c", "LISTEN; idle");
    let channel = "(ARRAY['a', 'b', 'nobody'])[1 + g % 3]";
    for first in (0..6000).step_by(500) {
        let series = format!("generate_series({first}, {first} + 499) g");
        wire.value(&format!("SELECT count(pg_notify({channel}, repeat('x', 7000) || g)) FROM {series}"));
    }
    wire.check("NOTIFY c, 'alone'", "NOTIFY; idle");
    assert_eq!(hear(&mut quiet, 1), "c:alone");
    for number in (0..6000).filter(|number| number % 3 < 2) {
        assert_eq!(hear(&mut slow, 1), format!("{}:{}{number}", ["a", "b"][number % 3], "x".repeat(7000)));
    }
    slow.check("NOTIFY b, 'own'", "NOTIFY; b:own; idle");
}
