//! The largest transactions that users are promised, on a replicated and copied table, among other clients.

mod support;

use std::sync::atomic::{AtomicBool, Ordering};

use support::wire::Wire;
use support::{Cluster, NOTES, THREE_SITES, eventually};

/// Every one must commit at its first try. Returns how many there were, each with an id below zero.
fn save_small_rows(cluster: &Cluster, site: &str, is_done: &AtomicBool) -> u32 {
    let mut count = 0;
    while !is_done.load(Ordering::Relaxed) {
        count += 1;
        assert_eq!(cluster.try_sql(site, &format!("INSERT INTO notes VALUES ('{site}', -{count}, '')")), Ok("".into()));
    }
    count
}

/// The first answer must name the limit, so that a client does not try again.
fn check_too_large(cluster: &Cluster, write: &str) {
    let error = cluster.try_sql("A", &format!("SET statement_timeout = '100s'; {write}")).map(drop).expect_err(write);
    assert!(error.starts_with("54000"), "{write}: {error}");
}

#[test]
fn many_rows_and_many_bytes_commit_whole_with_no_error_and_no_election() {
    let cluster = &Cluster::start(THREE_SITES, NOTES);
    ["A", "B"].into_iter().for_each(|site| cluster.save_note(site, 0));
    let terms = || ["A-1", "A-2", "A-3", "B-1"].map(|node| cluster.node_status(node)["term"].clone());
    let (terms_before, is_done) = (terms(), &AtomicBool::new(false));
    let small_counts = std::thread::scope(|scope| {
        let small = ["A", "B"].map(|site| scope.spawn(move || save_small_rows(cluster, site, is_done)));
        let large = scope.spawn(|| {
            let loads = [("A-1", 1, 400_000, 20), ("A-2", 500_001, 8192, 4096), ("A-3", 600_001, 1, 16 << 20)];
            for (node, first, rows, width) in loads {
                let last = first + rows - 1;
                let insert = format!(
                    "SET tidemark.request_id = '{first}';
                     INSERT INTO notes SELECT 'A', i, repeat('x', {width}) FROM generate_series({first}, {last}) i"
                );
                assert_eq!(cluster.try_sql(node, &insert), Ok("".into()));
                let count = format!("SELECT count(*) FROM notes WHERE owner = 'A' AND id BETWEEN {first} AND {last}");
                for target in ["A-3", "B"] {
                    let seen = eventually(|| cluster.try_sql(target, &count).unwrap(), |seen| seen != "0");
                    assert_eq!(seen, rows.to_string());
                }
            }
        });
        let ended = large.join();
        is_done.store(true, Ordering::Relaxed);
        ended.unwrap();
        small.map(|small| small.join().unwrap())
    });
    assert_eq!(terms(), terms_before);
    for (site, count) in ["A", "B"].into_iter().zip(small_counts) {
        assert!(count > 1);
        let small_rows = format!("SELECT count(*) FROM notes WHERE owner = '{site}' AND id < 0");
        cluster.await_rows("B", &small_rows, &count.to_string());
    }
    cluster.await_rows("B", "SELECT sum(length(body)) FROM notes WHERE id > 500000", &(48 << 20).to_string());
}

#[test]
fn index_entries_do_not_use_up_the_promised_rows() {
    let columns = ["a", "b", "c", "d"];
    let schema = "CREATE TABLE notes (owner text, id integer, a integer, b integer, c integer, d integer,
        PRIMARY KEY (owner, id));";
    let indexes = columns.map(|column| format!("CREATE INDEX ON notes ({column});")).concat();
    let cluster = Cluster::start(THREE_SITES, &format!("{schema}{indexes}"));
    let insert = "INSERT INTO notes SELECT 'A', i, i, i, i, i FROM generate_series(1, 100000) i";
    // Each entry is deleted and added again.
    let update = "UPDATE notes SET a = -a, b = -b, c = -c, d = -d WHERE owner = 'A'";
    cluster.await_rows("A", "INSERT INTO notes VALUES ('A', 0) ON CONFLICT DO NOTHING", "");
    for write in [insert, update] {
        assert_eq!(cluster.try_sql("A", &format!("SET statement_timeout = '100s'; {write}")), Ok(String::new()));
    }
    cluster.await_rows("B", "SELECT count(*) FROM notes WHERE owner = 'A' AND d < 0", "100000");
}

/// A writing transaction's answers travel in its site's log, so all that is in them must count.
#[test]
fn notices_and_long_numbers_count_as_answers() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    cluster.save_note("A", 0);
    for large in [
        "DO $$ BEGIN FOR i IN 1..9000 LOOP RAISE NOTICE '%', repeat('x', 8000); END LOOP; END $$",
        "SELECT 1e-2000 FROM generate_series(1, 40000)",
    ] {
        check_too_large(&cluster, &format!("INSERT INTO notes VALUES ('A', 1, ''); {large}"));
    }
    // An error cannot be too large, because each of its texts is cut off.
    let long = "repeat('x', 30000000)";
    let raise = format!("DO $$ BEGIN RAISE USING MESSAGE = {long}, DETAIL = {long}, HINT = {long}; END $$");
    let write = format!("SET statement_timeout = '100s'; INSERT INTO notes VALUES ('A', 1, ''); {raise}");
    let error = cluster.try_sql("A", &write).unwrap_err();
    assert!(error.starts_with("P0001") && error.len() < 30_000, "{} bytes: {error:.100}", error.len());
    cluster.await_notes("A", "A", &[0]);
}

#[test]
fn the_writes_of_open_transactions_count_against_the_node_s_memory() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    let insert = "BEGIN; INSERT INTO notes SELECT 'A', i, repeat('x', 1000000) FROM generate_series(1, 60) i";
    let mut open = Vec::new();
    let is_refused = (0..40).any(|_| {
        open.push(Wire::connect(&cluster.dsn("A")));
        open.last_mut().unwrap().query(insert).replies() == "BEGIN; !53200; failed"
    });
    assert!(is_refused && open.len() > 1);
    cluster.save_note("A", 1);
}

#[test]
fn a_transaction_that_would_outgrow_the_memory_budget_is_refused() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    cluster.save_note("A", 0);
    check_too_large(&cluster, "INSERT INTO notes SELECT 'A', i, '' FROM generate_series(1, 1500000) i");
    cluster.await_notes("A", "A", &[0]);
}

#[test]
fn the_promised_rows_fit_in_one_statement_of_values_within_a_small_nodes_memory() {
    let columns: String = (2..10).map(|column| format!(", c{column} text")).collect();
    let schema = format!("CREATE TABLE wide (owner text, id integer{columns}, PRIMARY KEY (owner, id));\n{NOTES}");
    let cluster = Cluster::start("[sites]\nA = 1\n", &schema);
    cluster.await_notes("A", "A", &[]);
    let rows: Vec<_> = (0..100_000).map(|id| format!("('A', {id}{})", ", 'text'".repeat(8))).collect();
    let (patiently, rows) = ("SET statement_timeout = '100s'", rows.join(", "));
    assert_eq!(cluster.try_sql("A", &format!("{patiently}; INSERT INTO wide VALUES {rows}")), Ok("".into()));
    cluster.await_rows("A", "SELECT count(c9) FROM wide", "100000");
    // This form is parsed whole, which would take a gibibyte.
    let whole = cluster.try_sql("A", &format!("{patiently}; INSERT INTO wide SELECT * FROM (VALUES {rows}) v"));
    assert!(whole.as_ref().is_err_and(|error| error.contains("54000")), "{whole:?}");
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node("A-1")["pid"])).unwrap();
    let peak_kib: u64 = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse().unwrap();
    println!("peak {} MiB", peak_kib >> 10);
    assert!(peak_kib >> 10 < 512, "it took {} MiB", peak_kib >> 10);
}

#[test]
fn large_statements_take_turns_with_the_memory_and_all_finish() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    cluster.await_notes("A", "A", &[]);
    let peak_kib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node("A-1")["pid"])).unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    // Each sorts 200 MB.
    let sort =
        "(SELECT count(*) FROM (SELECT repeat('x', 10000) || i AS t FROM generate_series(1, 20000) i ORDER BY t) s)";
    let (patiently, cluster) = ("SET statement_timeout = '100s'", &cluster);
    std::thread::scope(|scope| {
        for id in 0..3 {
            scope.spawn(move || cluster.await_rows("A", &format!("{patiently}; SELECT {sort}"), "20000"));
            let insert = format!("{patiently}; INSERT INTO notes VALUES ('A', {id}, {sort}) ON CONFLICT DO NOTHING");
            scope.spawn(move || cluster.await_rows("A", &insert, ""));
        }
    });
    cluster.await_notes("A", "A", &[0, 1, 2]);
    assert!(peak_kib() < 600 << 10, "{} KiB", peak_kib());
}

#[test]
fn notices_use_the_memory_that_large_values_have_just_freed() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    cluster.await_notes("A", "A", &[]);
    // Every other value is kept, so the 90 MB that are freed lie in ranges of 3 MB. The error keeps the answer small.
    let value = "text := repeat('x', 3000000)";
    let declare: String = (0..30).map(|i| format!("freed{i} {value}; kept{i} {value}; ")).collect();
    let free: String = (0..30).map(|i| format!("freed{i} := NULL; ")).collect();
    // A value is let go only at a sweep, which comes once enough new ones have been made.
    let sweep = "FOR i IN 1..20 LOOP freed0 := repeat('x', 3000000); END LOOP;";
    let peak_mib_with = |notices: u32| {
        let raise = format!("FOR i IN 1..{notices} LOOP RAISE NOTICE 'x'; END LOOP;");
        let block = format!("DO $$ DECLARE {declare} BEGIN {free} {sweep} {raise} PERFORM 1 / 0; END $$");
        let error = cluster.try_sql("A", &format!("SET statement_timeout = '100s'; {block}")).unwrap_err();
        assert!(error.starts_with("22012"), "{error}");
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node("A-1")["pid"])).unwrap();
        status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
    };
    // The notices take about 100 MiB.
    let (without, with) = (peak_mib_with(0), peak_mib_with(400_000));
    println!("{without} MiB, and then {with} MiB");
    assert!(with < without + 64, "{without} MiB, and then {with} MiB");
}

#[test]
fn the_promised_rows_fit_with_their_index_entries() {
    let indexes =
        ["body", "id, body", "body, id"].map(|columns| format!("CREATE INDEX ON notes ({columns});\n")).concat();
    let file = "sites = { A = 1, B = 1 }\nlinks.A.B = 1\ncopies.notes.A = ['B']\nsettings.order = ['A', 'B']";
    let cluster = Cluster::start(file, &format!("{NOTES}{indexes}"));
    cluster.await_notes("B", "A", &[]);
    let insert = "INSERT INTO notes SELECT 'A', i, lpad(i::text, 170, 'x') FROM generate_series(1, 100000) i";
    assert_eq!(cluster.try_sql("A", &format!("SET statement_timeout = '100s'; {insert}")), Ok("".into()));
    cluster.await_rows("B", "SELECT count(*) FROM notes", "100000");
}

/// With no `statement_timeout`, and in a block whose client waits for each answer, as most drivers' does. A crowded machine may
/// run out a default limit, which is a refusal that passes. Any other error fails the test at once.
#[test]
fn the_promised_rows_fit_in_an_open_block_under_the_default_limits() {
    let indexes = ["a", "b", "c", "d"].map(|column| format!("CREATE INDEX ON notes ({column});")).concat();
    let table = "CREATE TABLE notes (owner text, id int, a int, b int, c int, d int, PRIMARY KEY (owner, id));";
    let cluster = Cluster::start("[sites]\nA = 1\n", &format!("{table}{indexes}"));
    let mut wire = Wire::connect(&cluster.dsn("A"));
    let insert = "INSERT INTO notes SELECT 'A', i, i, i, i, i FROM generate_series(1, 100000) i";
    let attempt = || {
        wire.query("BEGIN").replies();
        [insert, "SELECT count(*) AS n FROM notes", "COMMIT"].map(|text| wire.query(text).replies()).join("; ")
    };
    let replies = eventually(attempt, |replies| !["!57014", "!55T01", "!53T01"].iter().any(|it| replies.contains(it)));
    assert!(replies.contains("INSERT 0 100000; open") && replies.contains("[100000]"), "{replies}");
    assert!(replies.ends_with("COMMIT; idle"), "{replies}");
    cluster.await_rows("A", "SELECT count(*) FROM notes WHERE d > 0", "100000");
}
