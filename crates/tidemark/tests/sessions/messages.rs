//! Logins, and sequences of messages and session commands, that must do what they do in PostgreSQL.

use super::*;

#[test]
fn a_login_to_another_database_is_refused() {
    let (cluster, ..) = start();
    let shadow = format!("{}/shadow", cluster.dsn("A-1").strip_suffix("/tidemark").unwrap());
    assert_eq!(Wire::log_in(&shadow, &[]).1, "!3D000; gone");
}

#[test]
fn a_sync_that_comes_while_a_flush_is_being_answered_is_read() {
    let (_cluster, mut wire, mut other) = start();
    other.value("SELECT pg_advisory_lock(1)");
    wire.statement("SELECT pg_advisory_lock(2), pg_advisory_lock(1)", &[]).message(b'H', &[]).send();
    // Once it has the first lock, the statement is under way.
    eventually(|| other.value("SELECT pg_try_advisory_xact_lock(2)"), |is_free| is_free == "f");
    wire.message(b'S', &[]).send();
    other.value("SELECT pg_advisory_unlock(1)");
    assert!(wire.replies().ends_with("SELECT 1; idle"));
}

const FAIL: &str = "SELECT 1 / count(*) FROM stock WHERE false";

#[test]
fn discard_all_outlasts_a_later_error_in_its_pipeline() {
    let (_cluster, mut wire, _) = start();
    wire.check("SET search_path = tenant, public", "SET; idle");
    wire.statement("DISCARD ALL", &[]).statement(FAIL, &[]);
    wire.check_sync("parsed; bound; DISCARD ALL; parsed; bound; !22012; idle");
    assert!(wire.value("SHOW search_path").contains("$user"));
}

#[test]
fn a_transaction_keeps_its_mode_and_a_savepoint_its_own() {
    let (_cluster, mut wire, _) = start();
    assert_eq!(
        wire.value("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; SHOW transaction_read_only"),
        "off"
    );
    wire.query("ROLLBACK; SET default_transaction_read_only = on").replies();
    wire.check(&format!("SET default_transaction_read_only = off; {TAKE}"), "SET; !25006; idle");
}

#[test]
fn a_cursor_survives_a_close_that_never_ran_and_heeds_row_limits_and_styles() {
    let (_cluster, mut wire, _) = start();
    wire.check(
        "DECLARE c CURSOR WITH HOLD FOR SELECT id * interval '1 day' AS i FROM generate_series(1, 4) id",
        "DECLARE CURSOR; idle",
    );
    for close in ["CLOSE c", "CLOSE ALL"] {
        wire.check(&format!("{FAIL}; {close}"), "!22012; idle");
    }
    assert_eq!(wire.value("SET IntervalStyle = iso_8601; FETCH c"), "P1D");
    wire.parse("", "FETCH ALL FROM c").bind("", "", &[], false).execute("", 2).execute("", 2);
    wire.check_sync("parsed; bound; [P2D]; [P3D]; suspended; [P4D]; FETCH 1; idle");
}

#[test]
fn a_query_string_with_a_cursor_is_one_piece() {
    let (cluster, mut wire, _) = start();
    wire.check("UPDATE stock SET free = 200", "UPDATE 2; idle");
    let (dsn, block) =
        (cluster.dsn("A"), format!("BEGIN; DECLARE c CURSOR FOR {FREE}; FETCH ALL FROM c; {TAKE}; COMMIT"));
    let client = || {
        let mut wire = Wire::connect(&dsn);
        (0..50).for_each(|_| assert!(wire.query(&block).replies().ends_with("FETCH 1; UPDATE 1; COMMIT; idle")));
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(client)));
    assert_eq!(wire.value(FREE), "0");
}

#[test]
fn a_pipeline_with_a_cursor_is_one_piece() {
    let (cluster, mut wire, _) = start();
    wire.check("UPDATE stock SET free = 200", "UPDATE 2; idle");
    let (dsn, declare) = (cluster.dsn("A"), format!("DECLARE c CURSOR FOR {FREE}"));
    let send = |wire: &mut Wire, texts: &[&str]| {
        texts.iter().for_each(|text| _ = wire.parse("", text).bind("", "", &[], false).execute("", 0));
        wire.message(b'S', &[]).replies().replace("parsed; bound; ", "")
    };
    let client = || {
        let (mut wire, _) = Wire::log_in(&dsn, &[]);
        for _ in 0..50 {
            let replies = send(&mut wire, &["BEGIN", &declare, "FETCH ALL FROM c", TAKE, "COMMIT"]);
            assert!(replies.ends_with("FETCH 1; UPDATE 1; COMMIT; idle"), "{replies}");
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(client)));
    assert_eq!(wire.value(FREE), "0");

    // Motions that wait keep their order with those that do not, and none is answered after an error.
    let declare = "DECLARE n CURSOR FOR SELECT generate_series(1, 9)";
    let replies = send(&mut wire, &["BEGIN", declare, "FETCH n", "MOVE n", "FETCH ABSOLUTE 5 n", "FETCH n", "COMMIT"]);
    assert_eq!(replies, "BEGIN; DECLARE CURSOR; [1]; FETCH 1; MOVE 1; [5]; FETCH 1; [6]; FETCH 1; COMMIT; idle");
    let replies = send(&mut wire, &["BEGIN", declare, "SELECT 1 / (free - free) FROM stock", "FETCH n"]);
    assert_eq!(replies, "BEGIN; DECLARE CURSOR; !22012; failed");
}

#[test]
fn no_kind_of_fetch_splits_a_pipeline() {
    let (cluster, mut wire, mut other) = start();
    wire.check("DECLARE held CURSOR WITH HOLD FOR SELECT 1", "DECLARE CURSOR; idle");
    let declare = "DECLARE c NO SCROLL CURSOR FOR SELECT generate_series(1, 5)";
    let send =
        |wire: &mut Wire, text: &str, rows_max| _ = wire.parse("", text).bind("", "", &[], false).execute("", rows_max);
    for (fetch, rows_max, expected) in [
        ("FETCH ABSOLUTE 2 c", 0, "[2]; FETCH 1"),
        ("FETCH 3 c", 2, "[1]; [2]; suspended; [3]; FETCH 1"),
        ("FETCH 0 c", 0, "FETCH 0"),
        ("FETCH held", 0, "[1]; FETCH 1"),
    ] {
        other.value("SELECT pg_try_advisory_lock(1)");
        ["BEGIN", FREE, declare].iter().for_each(|text| send(&mut wire, text, 0));
        send(&mut wire, fetch, rows_max);
        if rows_max > 0 {
            wire.execute("", rows_max);
        }
        let locks = "SELECT pg_advisory_xact_lock(2), pg_advisory_xact_lock(1)";
        [locks, TAKE, "COMMIT"].iter().for_each(|text| send(&mut wire, text, 0));
        wire.message(b'S', &[]).send();
        eventually(|| other.value("SELECT pg_try_advisory_xact_lock(2)"), |is_free| is_free == "f");
        other.check(TAKE, "UPDATE 1; idle");
        other.value("SELECT pg_advisory_unlock(1)");
        let replies = wire.replies();
        assert!(replies.contains(expected) && replies.ends_with("COMMIT; idle"), "{fetch}: {replies}");
    }

    wire.check(&format!("{declare}; MOVE BACKWARD ALL c; MOVE 2 c"), "DECLARE CURSOR; MOVE 0; MOVE 2; idle");

    // One that goes back fails before the commit, and one that only might is refused.
    let mut wire = Wire::connect(&cluster.dsn("A"));
    for (motions, code) in [
        ("MOVE 2 c; FETCH ABSOLUTE 2 c", "55000"),
        ("FETCH LAST c", "55000"),
        ("MOVE 2 c; FETCH 0 c", "55000"),
        ("MOVE ALL c; FETCH 0 c", "0A000"),
    ] {
        let replies = wire.query(&format!("BEGIN; {TAKE}; {declare}; {motions}; COMMIT")).replies();
        assert!(replies.ends_with(&format!("!{code}; failed")), "{motions}: {replies}");
        wire.check("ROLLBACK", "ROLLBACK; idle");
    }
    assert_eq!(wire.value(FREE), "2");
}

#[test]
fn a_portal_does_what_it_was_bound_to_once_or_is_refused() {
    let (_cluster, mut wire, _) = start();
    wire.parse("", TAKE).bind("", "", &[], false).execute("", 1).execute("", 1);
    wire.check_sync("parsed; bound; UPDATE 1; !55000; idle");
    for between in ["SET search_path = other", "FETCH 1 FROM p", "CLOSE p"] {
        wire.query("ROLLBACK; BEGIN").replies();
        wire.parse("", FREE).bind("p", "", &[], false).check_sync("parsed; bound; open");
        let replies = wire.query(between).replies() + &wire.execute("p", 0).message(b'S', &[]).replies();
        assert!(replies.contains("!0A000"), "{between}: {replies}");
    }
}

#[test]
fn a_statement_that_fails_keeps_its_notices() {
    let (_cluster, mut wire, _) = start();
    let complain = "DO $$ BEGIN RAISE NOTICE 'why'; RAISE EXCEPTION 'no'; END $$";
    wire.check(complain, "?00000; !P0001; idle");
    wire.check(&format!("{TAKE}; {complain}"), "UPDATE 1; ?00000; !P0001; idle");
    wire.check(&format!("SET client_min_messages = warning; {complain}"), "SET; !P0001; idle");
}

#[test]
fn a_copy_whose_data_pauses_is_not_idle() {
    let (_cluster, mut wire, mut other) = start();
    let limit = "SET idle_in_transaction_session_timeout = 100; BEGIN";
    wire.check(&format!("{limit}; COPY stock FROM STDIN"), "SET; BEGIN; copy in");
    // This one became idle later, and so has waited less.
    other.check(limit, "SET; BEGIN; open");
    assert_eq!(other.replies(), "!25P03; gone");
    assert_eq!(wire.message(b'd', &[b"A\t3\t1\n"]).message(b'c', &[]).replies(), "COPY 1; open");
}

#[test]
fn the_position_of_a_write_can_be_asked_for_beside_other_settings() {
    let (_cluster, mut wire, _) = start();
    let both =
        wire.value(&format!("{TAKE}; SELECT current_setting('tidemark.site'), current_setting('tidemark.position')"));
    assert_eq!(both, format!("A,{}", wire.value(POSITION)));
    let all = wire.query(&format!("{TAKE}; SHOW ALL")).replies();
    assert!(all.contains(&format!("[tidemark.position,{},]", wire.value(POSITION))), "{all}");
}

#[test]
fn a_block_that_is_full_can_be_rolled_back() {
    let (_cluster, mut wire, _) = start();
    wire.check(&format!("BEGIN; {TAKE}; SAVEPOINT s"), "BEGIN; UPDATE 1; SAVEPOINT; open");
    for length in [1 << 20, 1 << 14, 1 << 8, 1] {
        // The name of a statement that does not exist costs room, and no time.
        let name = "x".repeat(length);
        while !wire.message(b'D', &[b"S", name.as_bytes(), b"\0"]).message(b'S', &[]).replies().contains("!54000") {
            wire.check("ROLLBACK TO s", "ROLLBACK; open");
            if wire.query("SHOW tidemark.site").replies().contains("!54000") {
                break;
            }
        }
        wire.check("ROLLBACK TO s", "ROLLBACK; open");
    }
    wire.statement("ROLLBACK", &[]).check_sync("parsed; bound; ROLLBACK; idle");
    assert_eq!(wire.value(FREE), "10");
}

#[test]
fn a_prepared_statement_counts_once_however_often_it_is_executed() {
    let (_cluster, mut wire, _) = start();
    wire.check("SET statement_timeout = '100s'", "SET; idle");
    wire.parse("s", &format!("INSERT INTO stock VALUES ('A', /* {} */ $1, 0)", "x".repeat(10_000)));
    for id in 3..9003 {
        wire.bind("", "s", &[&id.to_string()], false).execute("", 0);
    }
    assert_eq!(wire.message(b'S', &[]).skim(), "");
    assert_eq!(wire.value("SELECT count(*) FROM stock"), "9002");
}

#[test]
fn what_postgresql_has_built_in_is_refused_as_unsupported() {
    let (_cluster, mut wire, _) = start();
    for statement in [
        "CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "SELECT tstzrange(now(), now(), '[)')",
        "CREATE TABLE m (r int4multirange)",
        "SELECT lo_create(0)",
    ] {
        wire.check(statement, "!0A000; idle");
    }
}

#[test]
fn only_a_restore_brings_in_a_char_beyond_ascii() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE marks (mark \"char\")", "CREATE TABLE; idle");
    wire.parse("", "INSERT INTO marks VALUES ($1)").bind("", "", &["\\200"], false).execute("", 0);
    wire.check_sync("parsed; !0A000; idle");
    for (is_restoring, end) in [(false, "!0A000; idle"), (true, "COPY 1; idle")] {
        wire.check(&format!("SET tidemark.restoring = {is_restoring}"), "SET; idle");
        wire.check("COPY marks FROM STDIN", "copy in");
        let replies = wire.message(b'd', &[b"\\\\200\n"]).message(b'c', &[]).replies();
        assert!(replies.ends_with(end), "{replies}");
    }
}
