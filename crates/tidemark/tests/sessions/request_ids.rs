//! A request id belongs to its statements and parameters, and only a commit uses it up.

use super::*;

const NAME: &str = "SET tidemark.request_id = 'r'";

#[test]
fn other_statements_or_parameters_under_a_used_id_are_refused() {
    let (_cluster, mut wire, _) = start();
    let mut take = |id| {
        wire.name("r");
        let sql = "UPDATE stock SET free = free - 1 WHERE owner = 'A' AND id = $1 RETURNING free";
        wire.statement(sql, &[id]).message(b'S', &[]).replies()
    };
    let taken = "parsed; bound; [9]; UPDATE 1; idle";
    assert_eq!([take("1"), take("2"), take("1")], [taken, "parsed; bound; !55T06; idle", taken]);
    wire.check(&format!("{NAME}; {TAKE}"), "SET; !55T06; idle");
    wire.check(&format!("{NAME}; {FREE}"), "SET; !55T06; idle");
    wire.check(&format!("{NAME}; BEGIN; {TAKE}"), "SET; BEGIN; !55T06; failed");
    assert_eq!(wire.value("ROLLBACK; SELECT sum(free) FROM stock"), "19");
}

#[test]
fn a_block_is_a_repeat_for_as_long_as_its_statements_are_the_same() {
    let (_cluster, mut wire, mut other) = start();
    let block = |second: &str| format!("{NAME}; BEGIN; {TAKE}; {second}; COMMIT");
    other.check(&format!("{NAME}; BEGIN; {TAKE}"), "SET; BEGIN; UPDATE 1; open");
    assert!(wire.query(&block("SELECT 1")).replies().ends_with("COMMIT; idle"));
    wire.check(&block("SELECT 1"), "SET; BEGIN; !55T05; idle");
    wire.check(&block("SELECT 2"), "SET; BEGIN; !55T06; idle");
    wire.check(&format!("{NAME}; BEGIN; {TAKE}"), "SET; BEGIN; !55T05; failed");
    // It has been shown an answer, so only its first query is sure to be the same at every attempt.
    other.check("COMMIT", "!55T05; idle");
    assert_eq!(other.value(FREE), "9");
}

#[test]
fn an_overlapping_attempt_that_has_been_shown_answers_is_known_by_its_first_query() {
    let (_cluster, mut wire, mut other) = start();
    for (id, (first, rest, told)) in [
        (TAKE, "SELECT 2; COMMIT", "!55T05; idle"),
        (TAKE, "SELECT 1; COMMIT", "!55T05; idle"),
        ("UPDATE stock SET free = free", "SELECT 1; COMMIT", "!55T06; idle"),
    ]
    .into_iter()
    .enumerate()
    {
        let begin = format!("BEGIN; SET LOCAL tidemark.request_id = '{id}'");
        assert!(other.query(&format!("{begin}; {first}")).replies().ends_with("open"));
        assert!(wire.query(&format!("{begin}; {TAKE}; SELECT 1; COMMIT")).replies().ends_with("COMMIT; idle"));
        other.check(rest, told);
    }
    assert_eq!(other.value(FREE), "7");
}

#[test]
fn other_copy_data_under_a_used_id_is_refused() {
    let (_cluster, mut wire, _) = start();
    let mut copy = |data: &[u8]| {
        wire.check(&format!("{NAME}; COPY stock FROM STDIN"), "SET; copy in");
        wire.message(b'd', &[data]).message(b'c', &[]).replies()
    };
    assert_eq!(
        [b"A\t3\t1\n", b"A\t4\t1\n", b"A\t3\t1\n"].map(|data| copy(data)),
        ["COPY 1; idle", "!55T06; idle", "COPY 1; idle"]
    );
}

#[test]
fn nothing_but_a_commit_uses_an_id_up() {
    let (_cluster, mut wire, mut other) = start();
    let position = wire.value(&format!("{FREE}; {POSITION}"));
    wire.check(
        &format!("BEGIN; SET LOCAL tidemark.at = '{position}'; {NAME}; {TAKE}; COMMIT"),
        "BEGIN; SET; SET; !25006; failed",
    );
    wire.check("ROLLBACK", "ROLLBACK; idle");
    for ending in ["ROLLBACK", "SELECT 1/0; COMMIT"] {
        for statement in [TAKE, FREE] {
            wire.query(&format!("{NAME}; BEGIN; {statement}; {ending}")).replies();
            wire.query("ROLLBACK").replies();
            wire.query(&format!("{NAME}; BEGIN; {statement}")).replies();
            wire.query(ending).replies();
            wire.query("ROLLBACK").replies();
        }
    }
    other.check(&format!("{NAME}; {TAKE}"), "SET; UPDATE 1; idle");
    assert_eq!(other.value(FREE), "9");
}

#[test]
fn a_repeated_read_gets_its_first_answer_and_position() {
    let (_cluster, mut wire, mut other) = start();
    let read = format!("{NAME}; {FREE}; {POSITION}");
    let first = wire.query(&read).replies();
    other.check(TAKE, "UPDATE 1; idle");
    other.check(&read, &first);
}

#[test]
fn a_read_with_an_id_goes_on_without_a_majority() {
    let cluster = Cluster::start("[sites]\nA = 3\n", SCHEMA);
    cluster.await_rows("A-1", FREE, "10");
    let mut wire = Wire::connect(&cluster.dsn("A-1"));
    cluster.run("fault partition A-1 rest");
    assert_eq!(wire.value(&format!("{NAME}; {FREE}")), "10");
    assert_eq!(wire.value(&format!("{NAME}; BEGIN READ ONLY; {FREE}")), "10");
    wire.check("COMMIT", "COMMIT; idle");
    // Nobody here knows whether an earlier attempt at this block has written.
    wire.check(&format!("{NAME}; BEGIN; {FREE}"), "SET; BEGIN; !55T01; failed");
}

#[test]
fn an_id_that_is_set_after_the_first_query_names_that_transaction() {
    let (_cluster, mut wire, _) = start();
    for replies in ["SET; UPDATE 1; open", "SET; !55T05; failed"] {
        wire.value("BEGIN; SELECT 1");
        wire.check(&format!("{NAME}; {TAKE}"), replies);
        wire.query("COMMIT").replies();
    }
    wire.check(TAKE, "UPDATE 1; idle");
    let two_ids = format!("SET tidemark.request_id = 'a'; {TAKE}; SET tidemark.request_id = 'b'; {TAKE}");
    wire.check(&two_ids, "SET; UPDATE 1; SET; !25001; idle");
    assert_eq!(wire.value(FREE), "8");
}

#[test]
fn an_id_covers_the_settings_and_rollbacks_that_decide_what_is_written() {
    let (_cluster, mut wire, _) = start();
    let under = |settings: &str| format!("{NAME}; {settings}; {TAKE}");
    let first = "SET LOCAL app.a = 1; SET LOCAL app.b = 2";
    wire.check(&under(first), "SET; SET; SET; UPDATE 1; idle");
    wire.check(
        &under("SET LOCAL app.b = 2; SET LOCAL statement_timeout = '99s'; SET LOCAL app.a = 1"),
        "SET; SET; SET; SET; UPDATE 1; idle",
    );
    wire.check(&under("SET LOCAL app.a = 1; SET LOCAL app.b = 3"), "SET; SET; SET; !55T06; idle");
    wire.check(&under(&format!("{first}; SET LOCAL search_path = north, public")), "SET; SET; SET; SET; !55T06; idle");

    let block = |end: &str| format!("SET tidemark.request_id = 's'; BEGIN; SAVEPOINT s; {TAKE}; {end}");
    wire.check(&block("ROLLBACK TO s; COMMIT"), "SET; BEGIN; SAVEPOINT; UPDATE 1; ROLLBACK; COMMIT; idle");
    wire.check(&block("RELEASE s; COMMIT"), "SET; BEGIN; SAVEPOINT; !55T06; idle");
    wire.check(&block(""), "SET; BEGIN; SAVEPOINT; !55T05; failed");
    assert_eq!(wire.value(&format!("ROLLBACK; {FREE}")), "9");
}

#[test]
fn a_repeat_need_not_have_the_position_or_the_scope_of_the_first() {
    let (_cluster, mut wire, mut other) = start();
    for name in ["scope", "max_lag", "after", "at", "known_dump_edition"] {
        let value = match name {
            "scope" => "own".into(),
            "after" | "at" => wire.value(&format!("{TAKE}; {POSITION}")),
            _ => "0".into(),
        };
        let read = format!("SET tidemark.request_id = '{name}'; {FREE}; {POSITION}");
        wire.check(&format!("RESET ALL; SET tidemark.{name} = '{value}'"), "RESET; SET; idle");
        let first = wire.query(&read).replies();
        assert!(!first.contains('!'), "under {name}: {first}");
        other.check(TAKE, "UPDATE 1; idle");
        other.check(&read, &first);
    }
}

#[test]
fn a_drivers_look_up_of_a_type_has_no_part_in_an_id() {
    let (_cluster, mut wire, _) = start();
    let look_up = "SELECT oid FROM pg_catalog.pg_type WHERE typname = 'jsonb'";
    for _ in 0..2 {
        wire.name("r");
        wire.statement(look_up, &[]).message(b'H', &[]);
        assert_eq!(wire.replies_until(b"CE"), "parsed; bound; [3802]; SELECT 1");
        assert!(wire.query(&format!("{look_up}; {TAKE}")).replies().ends_with("UPDATE 1; idle"));
    }
    wire.check("SET tidemark.request_id = 'block'; BEGIN", "SET; BEGIN; open");
    wire.statement(look_up, &[]).check_sync("parsed; bound; [3802]; SELECT 1; open");
    wire.check(&format!("{TAKE}; COMMIT"), "UPDATE 1; COMMIT; idle");
    wire.check(&format!("SET tidemark.request_id = 'block'; BEGIN; {TAKE}"), "SET; BEGIN; !55T05; failed");
    assert_eq!(wire.value(&format!("ROLLBACK; {FREE}")), "8");
}

#[test]
fn an_id_goes_with_a_query_that_fails_early_and_outlasts_a_rollback_to_a_savepoint() {
    let (_cluster, mut wire, _) = start();
    wire.name("r");
    wire.statement("DELETE FROM stock WHERE id = $1", &["x"]).check_sync("parsed; !22P02; idle");
    assert_eq!(wire.value("SHOW tidemark.request_id"), "");
    assert_eq!(wire.value(&format!("BEGIN; SAVEPOINT s; {NAME}; ROLLBACK TO s; SHOW tidemark.request_id")), "r");
}

#[test]
fn a_driver_that_prepares_a_statement_again_sends_it_under_the_same_id() {
    let (_cluster, mut wire, mut other) = start();
    let take = format!("{TAKE} RETURNING *, tidemark.request_id('r')");
    wire.parse("s", &take).check_sync("parsed; idle");
    other.check("ALTER TABLE stock ADD note text", "ALTER TABLE; idle");
    wire.bind("", "s", &[], false).execute("", 0).check_sync("!0A000; idle");
    assert_eq!(wire.error[&'R'], "RevalidateCachedQuery");
    assert!(wire.statement(&take, &[]).message(b'S', &[]).replies().contains("[A,1,9,NULL,r]"));
    assert_eq!(other.value(&take), "A,1,9,NULL,r");
}

#[test]
fn a_repeated_read_has_its_first_lag_and_warning() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    cluster.await_notes("B", "A", &[]);
    stall_copy_of_a(&cluster);
    let read = format!("{NAME}; SELECT id FROM notes WHERE owner = 'A'; SHOW tidemark.lag_ms");
    for _ in 0..2 {
        let mut wire = Wire::connect(&cluster.dsn("B"));
        let lag_ms: u64 = wire.value(&read).parse().unwrap();
        assert!(lag_ms > 2000 && wire.error[&'C'] == "01000", "{lag_ms} {:?}", wire.error);
    }
}

#[test]
fn a_local_id_names_a_query_or_is_refused() {
    let (_cluster, mut wire, mut other) = start();
    let local = "SELECT set_config('tidemark.request_id', 'r', true)";
    assert!(other.query(local).replies().ends_with("25P01; gone"));
    for _ in 0..2 {
        assert!(wire.query(&format!("{local}; {TAKE}")).replies().ends_with("UPDATE 1; idle"));
    }
    assert_eq!(wire.value(FREE), "9");
    assert_eq!(wire.value(&format!("BEGIN; SAVEPOINT s; {local}; ROLLBACK TO s; SHOW tidemark.request_id")), "r");
    assert_eq!(wire.value("COMMIT; SHOW tidemark.request_id"), "");
}

#[test]
fn a_block_keeps_its_id_if_the_first_query_fails_early_under_a_savepoint() {
    let (_cluster, mut wire, _) = start();
    let probes = [("DELETE FROM stock WHERE id = $1", "x"), ("SELECT $1 FROM missing", "x"), ("SELEC $1", "x")];
    for (id, (probe, value)) in probes.into_iter().enumerate() {
        let mut attempt = || {
            wire.check(
                &format!("BEGIN; SET LOCAL tidemark.request_id = '{id}'; SAVEPOINT s"),
                "BEGIN; SET; SAVEPOINT; open",
            );
            assert!(wire.statement(probe, &[value]).message(b'S', &[]).replies().ends_with("failed"));
            let replies = wire.query(&format!("ROLLBACK TO s; {TAKE}; COMMIT")).replies();
            wire.query("ROLLBACK").replies();
            replies
        };
        assert_eq!(attempt(), "ROLLBACK; UPDATE 1; COMMIT; idle");
        assert_eq!(attempt(), "ROLLBACK; !55T05; idle", "{probe}");
    }
    assert_eq!(wire.value(FREE), "7");
}

#[test]
fn a_repeat_does_not_commit_by_going_on_from_a_savepoint() {
    let (_cluster, mut wire, _) = start();
    let begin = format!("BEGIN; {NAME}; SAVEPOINT s; {TAKE}");
    wire.check(&format!("{begin}; COMMIT"), "BEGIN; SET; SAVEPOINT; UPDATE 1; COMMIT; idle");
    wire.check(&begin, "BEGIN; SET; SAVEPOINT; !55T05; failed");
    wire.check(&format!("ROLLBACK TO s; {TAKE}"), "ROLLBACK; !55T05; failed");
    assert_eq!(wire.value(&format!("ROLLBACK; {FREE}")), "9");
}

#[test]
fn an_id_goes_with_a_copy_that_its_client_gives_up() {
    let (_cluster, mut wire, _) = start();
    wire.name("r");
    wire.check("COPY stock FROM STDIN", "copy in");
    assert_eq!(wire.message(b'f', &[b"no file\0"]).replies(), "!57014; idle");
    assert_eq!(wire.value("SHOW tidemark.request_id"), "");
}

#[test]
fn a_repeat_is_recognised_after_a_migration() {
    let (_cluster, mut wire, _) = start();
    let changes = [
        "ALTER code TYPE int USING code::int",
        "ALTER code TYPE uuid USING NULL",
        "RENAME code TO label",
        "RENAME TO other",
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let send = |wire: &mut Wire, columns: &str, code: &str| {
            wire.name(&number.to_string());
            let insert = format!("INSERT INTO t{number} ({columns}) VALUES ($1, $2) RETURNING id");
            wire.statement(&insert, &["1", code]).message(b'S', &[]).replies()
        };
        wire.check(&format!("CREATE TABLE t{number} (id int, code text)"), "CREATE TABLE; idle");
        assert_eq!(send(&mut wire, "id, code", "007"), "parsed; bound; [1]; INSERT 0 1; idle");
        let position = wire.value(POSITION);
        wire.check(&format!("ALTER TABLE t{number} {change}"), "ALTER TABLE; idle");
        assert_eq!(send(&mut wire, "id, code", "007"), "parsed; bound; [1]; INSERT 0 1; idle", "{change}");
        assert_eq!(wire.value(POSITION), position, "{change}");
        // Another request under that id is not told that it has committed.
        assert!(send(&mut wire, "id, missing", "007").starts_with("!42"), "{change}");
        assert_eq!(send(&mut wire, "id, code", "x"), "parsed; bound; !55T06; idle", "{change}");
    }
}

#[test]
fn the_same_bytes_under_another_declared_type_are_another_request() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE codes (code text, note text)", "CREATE TABLE; idle");
    let (int4, text) = (23_u32, 25);
    for (oid, end) in [(int4, "INSERT 0 1; idle"), (int4, "INSERT 0 1; idle"), (text, "!55T06; idle")] {
        wire.name("r");
        wire.message(b'P', &[b"\0INSERT INTO codes VALUES ($1, $2)\0\0\x01", &oid.to_be_bytes()]);
        wire.bind("", "", &["007", "open"], false).execute("", 0).check_sync(&format!("parsed; bound; {end}"));
    }
    assert_eq!(wire.value("SELECT string_agg(code, ',') FROM codes"), "7");
}

#[test]
fn a_pipeline_is_repeated_although_a_later_statement_of_it_no_longer_compiles() {
    let (_cluster, mut wire, _) = start();
    wire.check("CREATE TABLE log (n int)", "CREATE TABLE; idle");
    let send = |wire: &mut Wire, id: &str, value: &str| {
        wire.name(id);
        let insert = "INSERT INTO log (n) VALUES ($1) RETURNING n";
        wire.statement(TAKE, &[]).statement(insert, &[value]).message(b'S', &[]).replies()
    };
    let first = send(&mut wire, "r", "1");
    wire.check("ALTER TABLE log RENAME n TO m", "ALTER TABLE; idle");
    assert_eq!(send(&mut wire, "r", "1"), first);
    assert!(send(&mut wire, "r", "2").ends_with("!55T06; idle"));
    assert!(send(&mut wire, "unused", "1").ends_with("!42703; idle"));
    assert_eq!(wire.value(FREE), "9");
}

#[test]
fn a_uuid_gets_its_whole_answer_again_and_another_spelling_is_another_id() {
    let (_cluster, mut wire, _) = start();
    let mut take = |id: &str| {
        wire.query(&format!("SET tidemark.request_id = '{id}'; {TAKE} RETURNING '{id}', free, '{id}'")).replies()
    };
    let uuid = "00112233-4455-6677-8899-aabbccddeeff";
    let [first, other, repeat] = [take(uuid), take(&uuid.to_uppercase()), take(uuid)];
    assert!(first.matches(uuid).count() == 2 && other.contains("UPDATE 1"), "{first}, and then {other}");
    assert_eq!(repeat, first);
    assert_eq!(wire.value(FREE), "8");
}
