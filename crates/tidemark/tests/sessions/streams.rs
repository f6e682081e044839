//! Long cursors and portals are computed as the client takes them, at one position, and all that it has taken must hold at COMMIT.

use super::*;

/// Its last row fails, so only a cursor that has not computed that one can be declared.
const FAILS_LAST: &str = "SELECT id + 0 / (30000 - id) AS id FROM many ORDER BY many.id";
const ALL: &str = "SELECT n FROM many ORDER BY id";

fn start_with_rows() -> (Cluster, Wire, Wire) {
    let (cluster, mut wire, other) = start();
    wire.check(
        "SET statement_timeout = '100s'; CREATE TABLE many (id int PRIMARY KEY, n int)",
        "SET; CREATE TABLE; idle",
    );
    wire.check("INSERT INTO many SELECT i, i FROM generate_series(1, 30000) i", "INSERT 0 30000; idle");
    (cluster, wire, other)
}

fn declare(wire: &mut Wire, query: &str) {
    wire.check(&format!("BEGIN; DECLARE c CURSOR FOR {query}"), "BEGIN; DECLARE CURSOR; open");
}

fn rows(numbers: impl IntoIterator<Item = u32>) -> String {
    numbers.into_iter().map(|number| format!("[{number}]; ")).collect()
}

#[test]
fn a_cursor_moves_through_the_rows_that_it_began_with() {
    let (_cluster, mut wire, mut other) = start_with_rows();
    declare(&mut wire, ALL);
    other.check("UPDATE many SET n = 0", "UPDATE 30000; idle");
    wire.check("DELETE FROM many WHERE id = 299", "DELETE 1; open");
    wire.check("FETCH 300 c", &format!("<n>; {}FETCH 300; open", rows(1..=300)));
    wire.check("MOVE 9700 c; FETCH RELATIVE 2 c", "MOVE 9700; <n>; [10002]; FETCH 1; open");
    wire.check("FETCH ABSOLUTE 20000 c", "<n>; [20000]; FETCH 1; open");
    other.check("DROP TABLE many", "DROP TABLE; idle");
    wire.check("FETCH ALL c", &format!("<n>; {}FETCH 10000; open", rows(20001..=30000)));
    wire.check("FETCH c; FETCH BACKWARD 2 c", "<n>; FETCH 0; <n>; [30000]; [29999]; FETCH 2; open");
    wire.check("FETCH FIRST c", "<n>; [1]; FETCH 1; open");
}

#[test]
fn an_error_comes_only_after_the_rows_before_it() {
    let (_cluster, mut wire, _) = start_with_rows();
    declare(&mut wire, FAILS_LAST);
    wire.check("MOVE 29998 c; FETCH c", "MOVE 29998; <id>; [29999]; FETCH 1; open");
    wire.check("SAVEPOINT s; FETCH c", "SAVEPOINT; <id>; !22012; failed");
    wire.check("ROLLBACK TO s; FETCH c", "ROLLBACK; <id>; !55000; failed");
    wire.check(&format!("ROLLBACK TO s; {TAKE}; COMMIT"), "ROLLBACK; UPDATE 1; COMMIT; idle");
}

#[test]
fn later_rows_are_in_the_time_zone_of_the_first() {
    let (_cluster, mut wire, _) = start_with_rows();
    wire.query("SET TimeZone = 'Asia/Tokyo'").skim();
    declare(&mut wire, "SELECT to_timestamp(n) AS t, extract(hour FROM to_timestamp(n)) AS h FROM many ORDER BY id");
    wire.check("FETCH ABSOLUTE 3600 c", "<t,h>; [1970-01-01 10:00:00+09,10]; FETCH 1; open");
}

#[test]
fn a_portal_goes_on_behind_other_calls_too() {
    let (_cluster, mut wire, _) = start_with_rows();
    wire.check("BEGIN", "BEGIN; open");
    wire.parse("", ALL)
        .bind("p", "", &[], false)
        .execute("p", 2)
        .check_sync("parsed; bound; [1]; [2]; suspended; open");
    wire.execute("p", 998).check_sync(&format!("{}suspended; open", rows(3..=1000)));
    wire.statement(TAKE, &[]).execute("p", 0);
    wire.check_sync(&format!("parsed; bound; UPDATE 1; {}SELECT 29000; open", rows(1001..=30000)));
    wire.check("COMMIT", "COMMIT; idle");
}

#[test]
fn the_rows_that_have_been_computed_must_hold_at_commit() {
    let (_cluster, mut wire, mut other) = start_with_rows();
    let change = |id: u32| format!("UPDATE many SET n = n + 1 WHERE id = {id}");
    for (reading, write, outcome) in [
        ("MOVE 5 c", change(3), "!40001"),
        ("MOVE 5 c", change(29000), "COMMIT"),
        ("MOVE 1000 c", change(999), "!40001"),
        ("MOVE 1000 c", change(29000), "COMMIT"),
        ("MOVE ALL c", "INSERT INTO many VALUES (30001)".into(), "!40001"),
        ("MOVE ALL c", "SELECT".into(), "COMMIT"),
        ("MOVE LAST c", change(29000), "!40001"),
        ("MOVE LAST c", "SELECT".into(), "COMMIT"),
    ] {
        declare(&mut wire, ALL);
        assert_eq!(wire.query(reading).skim() + &wire.query(TAKE).skim() + &other.query(&write).skim(), "");
        assert_eq!(wire.query("COMMIT").replies(), format!("{outcome}; idle"), "{reading}, {write}");
    }
}

#[test]
fn a_cursor_follows_its_block_to_a_later_snapshot() {
    let (_cluster, mut wire, mut other) = start_with_rows();
    declare(&mut wire, ALL);
    wire.check("MOVE 1000 c", "MOVE 1000; open");
    other.check("UPDATE many SET n = 0 WHERE id = 29000", "UPDATE 1; idle");
    // A write that changes nothing must have seen the site's present.
    wire.check("DELETE FROM stock WHERE id = 7", "DELETE 0; open");
    assert_eq!(wire.value("SELECT n FROM many WHERE id = 29000"), "0");
    wire.check("FETCH ABSOLUTE 29000 c; COMMIT", "<n>; [0]; FETCH 1; COMMIT; idle");
}

#[test]
fn cursors_beyond_those_that_can_wait_give_the_same_rows() {
    let (_cluster, mut wire, mut other) = start_with_rows();
    wire.check("BEGIN", "BEGIN; open");
    for number in 0..40 {
        wire.check(&format!("DECLARE c{number} CURSOR FOR {ALL}"), "DECLARE CURSOR; open");
        wire.check(&format!("MOVE 1000 c{number}"), "MOVE 1000; open");
    }
    assert_eq!(other.value("SELECT count(*) FROM many"), "30000", "they hold no background thread");
    for number in 0..40 {
        wire.check(&format!("FETCH RELATIVE 28000 c{number}"), "<n>; [29000]; FETCH 1; open");
    }
}

/// With every place for a waiting run taken, each block is computed by a run of its own.
#[test]
fn a_plain_scan_goes_on_at_its_bookmark() {
    let (cluster, mut wire, mut other) = start_with_rows();
    other.check("CREATE INDEX ON many (n); UPDATE many SET n = -id / 2", "CREATE INDEX; UPDATE 30000; idle");
    eventually(
        || other.value("SELECT state FROM tidemark.indexes WHERE table_name = 'many'"),
        |state| state == "ready",
    );
    let mut crowd = Wire::connect(&cluster.dsn("A"));
    for query in [
        "SELECT id FROM many ORDER BY id",
        "SELECT id FROM many ORDER BY id DESC",
        "SELECT id, n FROM many WHERE n < -100 ORDER BY n, id",
        "SELECT id FROM many WHERE id % 7 = 0 AND (id < 9000 OR id = 9002 OR id > 20000) ORDER BY id",
        "SELECT id, (SELECT count(*) FROM many AS m WHERE m.id BETWEEN many.id AND many.id + 2) FROM many ORDER BY id",
        "SELECT id FROM many ORDER BY id LIMIT 25000 OFFSET 10",
    ] {
        crowd.query("ROLLBACK; BEGIN").skim();
        for number in 0..32 {
            assert_eq!(crowd.query(&format!("DECLARE c{number} CURSOR FOR {ALL}")).skim(), "");
            crowd.check(&format!("MOVE 1000 c{number}"), "MOVE 1000; open");
        }
        let whole = other.query(query).replies();
        declare(&mut wire, query);
        assert!(
            wire.query("FETCH ALL c").replies() == whole.replace("SELECT", "FETCH").replace("idle", "open"),
            "{query}"
        );
        wire.check("UPDATE many SET n = n WHERE id = 1; COMMIT", "UPDATE 1; COMMIT; idle");
    }
    declare(&mut wire, FAILS_LAST);
    wire.check("MOVE 29998 c; FETCH c", "MOVE 29998; <id>; [29999]; FETCH 1; open");
    wire.check("FETCH c", "<id>; !22012; failed");
}

#[test]
fn a_large_copy_is_sent_as_it_is_computed() {
    let (_cluster, mut wire, _) = start_with_rows();
    // One row is too large for a run that waits.
    let wide = "id, repeat('x', CASE id WHEN 25000 THEN 6000000 ELSE 500 END), make_interval(days => id)";
    let copy = |last: u32, options: &str| {
        format!("COPY (SELECT {wide}, 0 / ({last} - id) FROM many ORDER BY id) TO STDOUT {options}")
    };
    wire.query("SET IntervalStyle = iso_8601").skim();
    for options in ["", "(FORMAT csv, HEADER)", "(FORMAT binary)"] {
        // What is not the last in its string is computed whole.
        let whole = wire.query(&format!("{}; SET TimeZone = 'UTC'", copy(0, options))).replies();
        let whole = whole.strip_suffix("SET; idle").unwrap();
        assert!(whole.ends_with("copy done; COPY 30000; "));
        assert!(wire.query(&copy(0, options)).replies() == format!("{whole}idle"), "{options}");
        wire.check("BEGIN", "BEGIN; open");
        assert!(wire.query(&copy(0, options)).replies() == format!("{whole}open"), "{options}");
        wire.check(&format!("{TAKE}; COMMIT"), "UPDATE 1; COMMIT; idle");
    }
    assert!(wire.query(&copy(30000, "")).replies().ends_with("P29999D\\t0\\n; !22012; idle"));
    wire.check("BEGIN; SAVEPOINT s", "BEGIN; SAVEPOINT; open");
    assert!(wire.query(&copy(30000, "")).replies().ends_with("P29999D\\t0\\n; !22012; failed"));
    wire.check(&format!("ROLLBACK TO s; {TAKE}; COMMIT"), "ROLLBACK; UPDATE 1; COMMIT; idle");
}

#[test]
fn the_last_row_of_a_large_copy_must_hold_at_commit() {
    let (_cluster, mut wire, mut other) = start_with_rows();
    assert_eq!(wire.query("BEGIN; COPY (SELECT n, repeat('x', 500) FROM many) TO STDOUT").skim(), "");
    other.check("UPDATE many SET n = 0 WHERE id = 30000", "UPDATE 1; idle");
    assert!(wire.query(&format!("{TAKE}; COMMIT")).replies().contains("!40001"));
}

#[test]
fn a_large_copy_is_streamed_although_it_has_yet_to_come_to_a_copy_that_is_behind() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let fill = "INSERT INTO notes SELECT 'B', i FROM generate_series(1, 30000) i ON CONFLICT DO NOTHING";
    eventually(|| wire.query(fill).replies(), |replies| replies.contains("INSERT"));
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    stall_copy_of_a(&cluster);
    cluster.save_note("B", 30001);
    let copy = "COPY (SELECT id, repeat('x', 500), 0 / (id - 1) FROM notes ORDER BY owner DESC, id DESC) TO STDOUT";
    let replies = wire.query(copy).replies();
    assert!(replies.contains("copy out; 30000\\t") && replies.contains("; 2\\t") && replies.ends_with("!22012; idle"));
}

#[test]
fn a_block_cannot_move_back_behind_the_rows_that_it_has_fetched() {
    let cluster = Cluster::start(TWO_SITES, NOTES);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let fill = "INSERT INTO notes SELECT 'B', i FROM generate_series(1, 2000) i ON CONFLICT DO NOTHING";
    eventually(|| wire.query(fill).replies(), |replies| replies.contains("INSERT"));
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    stall_copy_of_a(&cluster);
    cluster.save_note("B", 2001);
    declare(&mut wire, "SELECT id FROM notes WHERE owner = 'B' ORDER BY id");
    wire.check("MOVE ALL c", "MOVE 2001; open");
    assert!(wire.query("SELECT id FROM notes WHERE owner = 'A'").replies().ends_with("!40001; failed"));

    // The stalled copy comes last, and sends the whole query back before its first row.
    let both = "ROLLBACK; BEGIN; DECLARE d CURSOR FOR SELECT id FROM notes ORDER BY owner DESC, id DESC";
    assert_eq!(wire.query(both).skim(), "");
    wire.check("FETCH d; MOVE ALL d", "<id>; [2000]; FETCH 1; MOVE 2000; open");
}

#[test]
fn a_cursor_does_not_lose_the_rows_of_a_dropped_copy_in_silence() {
    let cluster =
        Cluster::start(&TWO_SITES.replace(r#"A = ["B"]"#, r#"B = ["A"]"#).replace(r#""A", "B""#, r#""B", "A""#), NOTES);
    let mut wire = Wire::connect(&cluster.dsn("A"));
    let fill = "INSERT INTO notes SELECT 'A', i FROM generate_series(1, 2000) i ON CONFLICT DO NOTHING";
    eventually(|| wire.query(fill).replies(), |replies| replies.contains("INSERT"));
    cluster.save_note("B", 1);
    cluster.await_notes("A", "B", &[1]);
    declare(&mut wire, "SELECT id FROM notes ORDER BY owner, id");
    cluster.write("cluster.toml", "sites = { A = 1, B = 1 }\nlinks.A.B = 5\n");
    cluster.run("apply cluster.toml --timeout 120");
    let replies = wire.query("MOVE ALL c").replies();
    assert!(["!55T02; failed", "MOVE 2001; open"].contains(&&*replies), "{replies}");
}

#[test]
fn cursors_over_rows_and_their_copy_see_whole_transfers() {
    let schema =
        "CREATE TABLE notes (owner text, id integer, n integer, PRIMARY KEY (owner, id)); CREATE INDEX ON notes (n)";
    let cluster = Cluster::start(TWO_SITES, schema);
    let mut writer = Wire::connect(&cluster.dsn("A"));
    let fill = "INSERT INTO notes SELECT 'A', i, 0 FROM generate_series(0, 4999) i ON CONFLICT DO NOTHING";
    eventually(|| writer.query(fill).replies(), |replies| replies.contains("INSERT"));
    cluster.await_rows("B", "SELECT count(*) FROM notes WHERE owner = 'A'", "5000");
    let read = |dsn: String| {
        let mut wire = Wire::connect(&dsn);
        wire.check("SET client_min_messages = error; SET statement_timeout = '100s'", "SET; SET; idle");
        for _ in 0..60 {
            declare(&mut wire, "SELECT n FROM notes WHERE owner = 'A' ORDER BY id");
            let replies = wire.query("FETCH ALL c; COMMIT").replies();
            let numbers = replies.split("; ").filter_map(|row| row.trim_matches(['[', ']']).parse::<i32>().ok());
            assert_eq!(numbers.fold((0, 0), |(sum, count), n| (sum + n, count + 1)), (0, 5000));
        }
    };
    std::thread::scope(|scope| {
        let readers = ["A", "B"].map(|site| cluster.dsn(site)).map(|dsn| scope.spawn(move || read(dsn)));
        for turn in (0u64..).take_while(|_| !readers.iter().all(|reader| reader.is_finished())) {
            let (from, to) = (turn * 7919 % 2500, 2500 + turn * 104_729 % 2500);
            let transfer =
                format!("n + CASE id WHEN {to} THEN 1 ELSE -1 END WHERE owner = 'A' AND id IN ({from}, {to})");
            writer.query(&format!("UPDATE notes SET n = {transfer}")).skim();
        }
    });
}
