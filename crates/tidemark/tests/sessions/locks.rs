//! Advisory locks and `LOCK TABLE`, between the sessions of a site.

use super::*;

#[test]
fn a_lock_excludes_others_until_its_transaction_or_session_gives_it_up() {
    let (_cluster, mut wire, mut other) = start();
    let is_free = |other: &mut Wire| other.value("SELECT pg_try_advisory_xact_lock(1)") == "t";
    for (take, give_up) in [
        ("SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_unlock(1)", "SELECT pg_advisory_unlock(1)"),
        ("BEGIN; SELECT pg_advisory_lock_shared(1); ROLLBACK", "SELECT pg_advisory_unlock_all()"),
        ("BEGIN; SELECT pg_advisory_xact_lock(1), pg_advisory_unlock(1)", "COMMIT"),
        ("BEGIN; DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$", "SELECT 1 / 0"),
        ("ROLLBACK; SELECT pg_try_advisory_lock(g) FROM generate_series(1, 3) g", "DISCARD ALL"),
    ] {
        assert!(!wire.query(take).replies().contains('!'), "{take}");
        assert!(!is_free(&mut other), "{take}");
        wire.query(give_up).replies();
        assert!(is_free(&mut other), "{give_up}");
    }
    assert_eq!(wire.value("SELECT pg_try_advisory_lock_shared(1)"), "t");
    assert_eq!(other.value("SELECT pg_try_advisory_xact_lock_shared(1) AND pg_try_advisory_xact_lock(0, 1)"), "t");
    other.check("SET statement_timeout = 50; SELECT pg_advisory_lock(1)", "SET; !57014; idle");
    drop(wire);
    eventually(|| is_free(&mut other), |&is_free| is_free);
}

#[test]
fn one_of_two_that_wait_for_each_other_is_refused() {
    let (_cluster, mut wire, mut other) = start();
    wire.value("BEGIN; SELECT pg_advisory_xact_lock(1)");
    other.value("BEGIN; SELECT pg_advisory_xact_lock(2)");
    wire.query("SELECT pg_advisory_xact_lock(2)").send();
    other.query("SELECT pg_advisory_xact_lock(1)").send();
    let replies = [wire.replies(), other.replies()].concat();
    assert_eq!((replies.matches("!40P01").count(), replies.matches("SELECT 1").count()), (1, 1), "{replies}");
}

#[test]
fn holders_see_what_earlier_holders_wrote_also_across_nodes() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int); INSERT INTO t VALUES (0)");
    std::thread::scope(|scope| {
        for node in ["A-1", "A-2", "A-3"] {
            let mut wire = Wire::connect(&cluster.dsn(node));
            scope.spawn(move || {
                for _ in 0..20 {
                    wire.value("BEGIN; SELECT pg_advisory_xact_lock(7)");
                    let count: u32 = wire.value("SELECT n FROM t").parse().unwrap();
                    wire.check(&format!("UPDATE t SET n = {count} + 1; COMMIT"), "UPDATE 1; COMMIT; idle");
                }
            });
        }
    });
    assert_eq!(Wire::connect(&cluster.dsn("A")).value("SET tidemark.max_lag = 0; SELECT n FROM t"), "60");
}

#[test]
fn a_paused_holder_loses_its_lock_and_can_write_no_more_while_an_idle_one_keeps_its_own() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int)");
    let [mut paused, mut idle, mut other] = ["A-1", "A-2", "A-3"].map(|node| Wire::connect(&cluster.dsn(node)));
    idle.value("SELECT pg_advisory_lock(2)");
    paused.value("SELECT pg_advisory_lock(1)");
    cluster.run("fault pause A-1");
    eventually(|| other.query("SELECT pg_try_advisory_lock(1)").replies(), |replies| replies.contains("[t]"));
    assert_eq!(other.value("SELECT pg_try_advisory_lock(2)"), "f");
    cluster.run("fault resume A-1");
    let is_final = |replies: &String| !["!55T", "!57", "!40003"].iter().any(|class| replies.contains(class));
    let replies = eventually(|| paused.query("INSERT INTO t VALUES (1)").replies(), is_final);
    assert!(replies.ends_with("!55P03; idle"), "{replies}");
    paused.check("DISCARD ALL", "DISCARD ALL; idle");
    assert_eq!(paused.value("INSERT INTO t VALUES (2); SELECT sum(n) FROM t"), "2");
}

const IS_FREE: &str = "SELECT pg_try_advisory_xact_lock(1)";

#[test]
fn an_unlock_that_its_client_is_not_told_of_does_not_happen() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    let (mut wire, mut other) = (Wire::connect(&cluster.dsn("A")), Wire::connect(&cluster.dsn("A")));
    wire.value("SELECT pg_advisory_lock(1)");
    wire.check("SELECT pg_advisory_unlock(1); INSERT INTO notes VALUES ('B', 1)", "!42501; idle");
    assert_eq!(other.value(IS_FREE), "f");
    // This one it is told of.
    wire.check("SELECT pg_advisory_unlock(1) AS u; SELECT 1 / count(*) FROM notes", "<u>; [t]; SELECT 1; !22012; idle");
    assert_eq!(other.value(IS_FREE), "t");
}

#[test]
fn a_lock_that_its_client_is_not_told_of_is_given_back() {
    let (_cluster, mut wire, mut other) = start();
    other.value("SELECT pg_advisory_lock(1)");
    wire.query("INSERT INTO stock VALUES ('A', 3, 0); SELECT pg_advisory_lock(2), pg_advisory_lock(1)").send();
    eventually(|| other.value("SELECT pg_try_advisory_xact_lock(2)"), |is_free| is_free == "f");
    other.value("INSERT INTO stock VALUES ('A', 3, 0); SELECT pg_advisory_unlock(1)");
    assert_eq!(wire.replies(), "!23505; idle");
    assert_eq!(other.value(IS_FREE), "t");

    let locking = "SELECT id FROM stock WHERE pg_try_advisory_lock(id)";
    wire.check(&format!("DECLARE c CURSOR WITH HOLD FOR {locking}"), "!0A000; idle");
    wire.parse("", locking).bind("", "", &[], false).execute("", 1).check_sync("parsed; bound; !0A000; idle");
    assert_eq!(other.value(IS_FREE), "t");

    wire.statement("BEGIN", &[]).statement(IS_FREE, &[]).statement("COMMIT", &[]).parse("", "").message(b'H', &[]);
    (0..3).for_each(|_| drop(wire.replies_until(b"C")));
    assert_eq!(other.value(IS_FREE), "t");
}

#[test]
fn a_write_under_a_lost_lock_does_not_commit_although_the_lock_is_then_released() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int)");
    let [mut in_string, mut in_block, mut other] = ["A-1", "A-1", "A-2"].map(|node| Wire::connect(&cluster.dsn(node)));
    in_string.value("SELECT pg_advisory_lock(1)");
    in_block.value("SELECT pg_advisory_lock(2)");
    cluster.run("fault pause A-1");
    let take_both = "SELECT pg_try_advisory_xact_lock(1) AND pg_try_advisory_xact_lock(2)";
    eventually(|| other.query(take_both).replies(), |replies| replies.contains("[t]"));
    cluster.run("fault resume A-1");
    cluster.await_rows("A-1", "DELETE FROM t", "");
    let is_final = |replies: &String| !["!55T", "!57", "!40003"].iter().any(|class| replies.contains(class));
    let replies =
        eventually(|| in_string.query("INSERT INTO t VALUES (1); SELECT pg_advisory_unlock(1)").replies(), is_final);
    assert!(replies.ends_with("!55P03; idle"), "{replies}");
    in_block.value("BEGIN; INSERT INTO t VALUES (2); SELECT pg_advisory_unlock(2)");
    assert!(in_block.query("COMMIT").replies().contains('!'));
    cluster.await_rows("A-1", "SELECT count(*) FROM t", "0");
    cluster.await_rows("A-2", "DELETE FROM t RETURNING n", "");
}

#[test]
fn a_block_that_has_written_can_release_a_lock_before_it_commits() {
    let (_cluster, mut wire, mut other) = start();
    wire.value(&format!("BEGIN; SELECT pg_advisory_lock(1); {TAKE}; SELECT pg_advisory_unlock(1)"));
    assert_eq!(other.value(IS_FREE), "t");
    wire.check("COMMIT", "COMMIT; idle");
}

#[test]
fn a_repeat_is_not_told_that_it_has_taken_a_lock() {
    let (_cluster, mut wire, mut other) = start();
    for (id, rest) in [("read", ""), ("write", TAKE)] {
        let request = format!("SET tidemark.request_id = '{id}'; SELECT pg_try_advisory_lock(1); {rest}");
        assert_eq!(wire.value(&request), "t");
        other.check(&request, "SET; !55T05; idle");
    }
}

#[test]
fn a_lock_does_not_move_a_read_from_the_position_that_it_has_named() {
    let (_cluster, mut wire, mut other) = start();
    let position = wire.value(&format!("{FREE}; {POSITION}"));
    wire.value(&format!("SET tidemark.at = '{position}'; BEGIN; {FREE}"));
    other.check(TAKE, "UPDATE 1; idle");
    assert_eq!(wire.value(&format!("SELECT pg_advisory_xact_lock(1); {FREE}")), "10");
}

#[test]
fn a_query_that_chooses_another_row_after_its_wait_keeps_only_that_lock() {
    let (_cluster, mut wire, mut other) = start();
    let take_first = "SELECT pg_advisory_lock(3); SELECT min(id), pg_advisory_lock(min(id)) FROM stock";
    for begin in ["", "BEGIN;"] {
        other.value("INSERT INTO stock VALUES ('A', 1, 0) ON CONFLICT DO NOTHING; SELECT pg_advisory_lock(1)");
        wire.query(&format!("{begin} {take_first}")).send();
        eventually(|| other.value("SELECT pg_try_advisory_xact_lock(3)"), |is_free| is_free == "f");
        // It has most likely asked for the first row's lock by now. If not, the outcome must be the same.
        std::thread::sleep(std::time::Duration::from_millis(100));
        other.value("DELETE FROM stock WHERE id = 1; SELECT pg_advisory_unlock(1)");
        assert!(wire.replies().contains("[2,]"));
        assert_eq!(other.value(&format!("{IS_FREE}, pg_try_advisory_xact_lock(2)")), "t,f");
        assert!(!wire.query(&format!("{TAKE}; COMMIT; SELECT pg_advisory_unlock_all()")).replies().contains('!'));
    }
}

#[test]
fn a_query_that_chooses_another_row_after_its_wait_and_then_fails_keeps_only_that_lock() {
    let (_cluster, mut wire, mut other) = start();
    let lock_first = "SELECT min(id) AS id, pg_advisory_lock(min(id)) FROM stock";
    let take_first = format!("SELECT pg_advisory_lock(3); SELECT 1 / (id - 2) FROM ({lock_first}) AS first");
    for (begin, end) in [("", "idle"), ("BEGIN;", "failed"), ("BEGIN; SAVEPOINT a;", "failed")] {
        other.value("INSERT INTO stock VALUES ('A', 1, 0) ON CONFLICT DO NOTHING; SELECT pg_advisory_lock(1)");
        wire.query(&format!("{begin} {take_first}")).send();
        eventually(|| other.value("SELECT pg_try_advisory_xact_lock(3)"), |is_free| is_free == "f");
        // It has most likely asked for the first row's lock by now. If not, the outcome must be the same.
        std::thread::sleep(std::time::Duration::from_millis(100));
        other.value("DELETE FROM stock WHERE id = 1; SELECT pg_advisory_unlock(1)");
        assert!(wire.replies().ends_with(&format!("!22012; {end}")));
        assert_eq!(other.value(&format!("{IS_FREE}, pg_try_advisory_xact_lock(2)")), "t,f", "{begin}");
        assert!(!wire.query("ROLLBACK; SELECT pg_advisory_unlock_all()").replies().contains('!'));
    }
}

#[test]
fn a_replay_takes_and_releases_no_lock() {
    let (_cluster, mut wire, mut other) = start();
    let with_free = |function: &str| format!("BEGIN; SELECT {function}(free) FROM stock WHERE id = 1; {TAKE}");
    let is_free = |other: &mut Wire, key: u32| other.value(&format!("SELECT pg_try_advisory_xact_lock({key})")) == "t";
    wire.value(&with_free("pg_try_advisory_lock"));
    other.check(TAKE, "UPDATE 1; idle");
    wire.check("COMMIT", "!40001; idle");
    assert!(is_free(&mut other, 9) && !is_free(&mut other, 10));

    wire.value(&format!("SELECT pg_advisory_lock(9); {}", with_free("pg_advisory_unlock")));
    other.check("UPDATE stock SET free = 10", "UPDATE 2; idle");
    wire.check("COMMIT", "!40001; idle");
    assert!(is_free(&mut other, 9) && !is_free(&mut other, 10));
}

#[test]
fn a_rollback_to_a_savepoint_releases_the_transactions_later_locks() {
    let (_cluster, mut wire, mut other) = start();
    let free = "SELECT string_agg(n::text, ' ') FROM generate_series(1, 4) n WHERE pg_try_advisory_xact_lock(n)";
    wire.query("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT a").replies();
    for (steps, still_free) in [
        (
            &["SELECT pg_advisory_xact_lock(1), pg_advisory_xact_lock(2), pg_advisory_lock(3)", "ROLLBACK TO a"][..],
            "2 4",
        ),
        (&["SELECT pg_advisory_xact_lock(2); ROLLBACK TO a"], "2 4"),
        (&["SELECT pg_advisory_xact_lock(2)", "SELECT pg_advisory_xact_lock(4), 1 / (free - 10) FROM stock"], "2 4"),
        // This ROLLBACK TO is never reached.
        (&["ROLLBACK TO a; SELECT pg_advisory_xact_lock(2); SAVEPOINT b", "SELECT 1 / 0; ROLLBACK TO a"], "4"),
        (&["ROLLBACK TO b; RELEASE b"], "4"),
        (&["ROLLBACK TO a"], "2 4"),
    ] {
        steps.iter().for_each(|sql| drop(wire.query(sql).replies()));
        assert_eq!(other.value(free), still_free, "{steps:?}");
    }
    wire.check(&format!("{TAKE}; COMMIT"), "UPDATE 1; COMMIT; idle");
    assert_eq!(other.value(free), "1 2 4");
}

#[test]
fn the_clock_counts_waits_and_goes_on_from_one_statement_to_the_next() {
    let (_cluster, mut wire, mut holder) = start();
    wire.check("CREATE TABLE stamps (n integer, at timestamptz DEFAULT clock_timestamp())", "CREATE TABLE; idle");
    let stamp = |number: u32| format!("INSERT INTO stamps VALUES ({number})");
    holder.value("SELECT pg_try_advisory_lock(1)");
    let (first, last) = (stamp(1), format!("{}; {}", stamp(4), stamp(5)));
    let locks = "SELECT pg_advisory_lock(2), pg_advisory_lock(1)";
    wire.query(&format!("BEGIN; {first}; INSERT INTO stamps SELECT 3 FROM ({locks}) AS waited; {last}")).send();
    eventually(|| holder.value("SELECT pg_try_advisory_xact_lock(2)"), |is_free| is_free == "f");
    holder.check(&stamp(2), "INSERT 0 1; idle");
    holder.value("SELECT pg_advisory_unlock(1)");
    assert!(wire.replies().ends_with("INSERT 0 1; open"));
    wire.check("COMMIT", "COMMIT; idle");
    assert_eq!(wire.value("SELECT array_agg(n ORDER BY at, n DESC) FROM stamps"), "{1,2,3,4,5}");
}

#[test]
fn the_clock_counts_a_wait_in_the_queue_for_a_row() {
    let (_cluster, mut wire, mut holder) = start();
    let (claim, clock) = (format!("BEGIN; {FREE} FOR UPDATE"), "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint");
    let number = |text: &str| text.parse::<i64>().expect("it is a number");
    // Nothing shows when the second block has joined the queue, and a turn runs out. So a round counts only if that block began
    // before the holder's stamp, and yet saw its write.
    let round = || {
        let free = number(&holder.value(&claim));
        let began = "(extract(epoch FROM now()) * 1e6)::bigint";
        let read = FREE.replacen("SELECT free", &format!("SELECT concat_ws(' ', free, {began}, {clock})"), 1);
        wire.query(&format!("BEGIN; {read} FOR UPDATE")).send();
        std::thread::sleep(std::time::Duration::from_millis(5));
        let stamp = number(&holder.value(&format!("SELECT {clock}")));
        holder.query(&format!("{TAKE}; COMMIT")).replies();
        holder.query("ROLLBACK").replies();
        let replies = wire.replies();
        wire.query("ROLLBACK").replies();
        let row = Vec::from_iter(replies.split(['[', ']']).nth(1)?.split(' ').map(number));
        (row[0] < free && row[1] + 2000 < stamp).then_some((stamp, row[2]))
    };
    eventually(round, |times| times.is_some_and(|(stamp, clock)| clock >= stamp));
}

#[test]
fn the_modes_of_lock_table_exclude_each_other_as_in_postgres() {
    const MODES: [(&str, &str); 7] = [
        ("ROW SHARE", ".....XX"),
        ("ROW EXCLUSIVE", "...XXXX"),
        ("SHARE UPDATE EXCLUSIVE", "..XXXXX"),
        ("SHARE", ".XX.XXX"),
        ("SHARE ROW EXCLUSIVE", ".XXXXXX"),
        ("EXCLUSIVE", "XXXXXXX"),
        ("ACCESS EXCLUSIVE", "XXXXXXX"),
    ];
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int); CREATE TABLE u (n int)");
    let [mut wire, mut other] = ["A-1", "A-2"].map(|node| Wire::connect(&cluster.dsn(node)));
    wire.check("LOCK t", "!25P01; idle");
    for (held, expected) in MODES {
        assert!(!wire.query(&format!("BEGIN; LOCK t IN {held} MODE")).replies().contains('!'), "{held}");
        let is_refused = |(wanted, _)| {
            let replies = other.query(&format!("BEGIN; LOCK u, t IN {wanted} MODE NOWAIT")).replies();
            other.check("ROLLBACK", "ROLLBACK; idle");
            if replies.contains("!55P03") { 'X' } else { '.' }
        };
        assert_eq!(String::from_iter(MODES.map(is_refused)), expected, "{held}");
        wire.check("COMMIT", "COMMIT; idle");
    }
}

#[test]
fn blocks_that_lock_a_table_first_take_turns_and_never_conflict() {
    let cluster = Cluster::start("sites = { A = 3 }", "CREATE TABLE t (n int); INSERT INTO t VALUES (0)");
    std::thread::scope(|scope| {
        for (node, lock) in [("A-1", "LOCK t"), ("A-2", "LOCK t"), ("A-3", "DO $$ BEGIN LOCK TABLE t; END $$")] {
            let mut wire = Wire::connect(&cluster.dsn(node));
            scope.spawn(move || {
                for _ in 0..20 {
                    assert!(!wire.query(&format!("BEGIN; {lock}")).replies().contains('!'));
                    let count: u32 = wire.value("SELECT n FROM t").parse().unwrap();
                    wire.check(&format!("UPDATE t SET n = {count} + 1; COMMIT"), "UPDATE 1; COMMIT; idle");
                }
            });
        }
    });
    assert_eq!(Wire::connect(&cluster.dsn("A-1")).value("SELECT n FROM t"), "60");
}
