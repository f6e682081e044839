//! A load that is cut short, in any way, ends with every row there once.

mod support;

use std::fs;

use support::{Cluster, NOTES, THREE_SITES, eventually};

const ROWS: usize = 90_000;

#[test]
fn a_load_resumes_after_a_bad_row_a_kill_and_lost_progress() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let row = |id: usize| format!("{},{id},\"a,\n{id}\"\n", ["A", "B", "C"][id % 3]);
    let rows = format!("owner,id,body\n{}", (0..ROWS).map(row).collect::<String>());
    let (load, progress) = ("load notes rows.csv --header", cluster.path("rows.csv.progress"));
    // So that the load cannot finish before it is killed.
    cluster.write("rows.csv", &rows.replace("A,89997,", "A,wrong,"));
    let mut killed = cluster.command(load).spawn().unwrap();
    let noted = eventually(|| fs::read_to_string(&progress).unwrap_or_default(), |text| text.lines().count() > 3);
    killed.kill().and_then(|()| killed.wait()).unwrap();

    // Only their request ids now keep the finished batches from meeting their own keys.
    fs::write(&progress, noted.lines().next().unwrap()).unwrap();
    cluster.run("fault kill A-1");
    cluster.check_fails(load, "22P02");
    cluster.write("rows.csv", &rows);
    cluster.run(load);
    assert!(!progress.exists());
    for (site, copied) in [("A", "C"), ("B", "A"), ("C", "B")] {
        for owner in [site, copied] {
            cluster.await_rows(site, &format!("SELECT count(*) FROM notes WHERE owner = '{owner}'"), "30000");
        }
    }
    cluster.await_rows("B", "SELECT body FROM notes WHERE owner = 'B' AND id = 7", "a,\n7");

    cluster.check_fails(load, "23505");
    cluster.write("other.txt", "A\t-1\t\\N\nZ\t-2\t\\N\n");
    cluster.check_fails("load notes other.txt", "line 2: \"Z\" is not a site");
}

const ONE_SITE: &str = "[sites]\nA = 1\n";
const EVENTS: &str =
    "CREATE TABLE events (port text, id uuid DEFAULT gen_random_uuid(), n int, PRIMARY KEY (port, id))";
const LOAD: &str = "load events(port,n) rows.csv --connections 1";

/// Loads 10,000 rows, and stops at the next. Then mends that.
fn stopped_load() -> Cluster {
    let cluster = Cluster::start(ONE_SITE, EVENTS);
    let rows: String = (0..10_000).map(|n| format!("A,{n}\n")).collect();
    cluster.write("rows.csv", &format!("{rows}A,bad\n"));
    cluster.check_fails(LOAD, "22P02");
    cluster.write("rows.csv", &format!("{rows}A,10000\n"));
    cluster
}

#[test]
fn a_load_does_not_resume_into_a_table_that_has_been_emptied() {
    let cluster = stopped_load();
    cluster.await_rows("A", "DELETE FROM events WHERE n = 7", "");
    cluster.check_fails(LOAD, "now has fewer");
    cluster.await_rows("A", "TRUNCATE events; INSERT INTO events (port) SELECT 'A' FROM generate_series(1, 10000)", "");
    cluster.check_fails(LOAD, "truncated");
    cluster.await_rows("A", "SELECT count(n) FROM events", "0");
}

#[test]
fn a_load_does_not_resume_once_a_loaded_row_has_changed() {
    let cluster = stopped_load();
    let rows = fs::read_to_string(cluster.path("rows.csv")).unwrap();
    for changed in [rows.replace("A,7\n", "A,8\n"), format!("A,-1\n{rows}"), "A,0\n".to_owned()] {
        cluster.write("rows.csv", &changed);
        cluster.check_fails(LOAD, "changed or moved");
    }
    cluster.write("rows.csv", &rows);
    // The rows are still there after this, so the load goes on.
    cluster.await_rows("A", "ALTER TABLE events ALTER n TYPE numeric", "");
    cluster.run(LOAD);
    cluster.await_rows("A", "SELECT count(*), count(DISTINCT n) FROM events", "10001|10001");
}

#[test]
fn a_batch_whose_request_id_has_run_out_is_not_sent_again_on_a_guess() {
    let cluster = stopped_load();
    let progress = fs::read_to_string(cluster.path("rows.csv.progress")).unwrap();
    let (start, sent) = progress.split_once("\"sent_at\":").unwrap();
    let in_doubt_for_years =
        format!("{start}\"sent_at\":1,{}", sent.lines().next().unwrap().split_once(',').unwrap().1);
    cluster.write("rows.csv.progress", &in_doubt_for_years);
    let refusal = String::from_utf8(cluster.command(LOAD).output().unwrap().stderr).unwrap();
    let if_loaded = refusal.lines().find(|line| line.contains("\"loaded\"")).expect(&refusal);
    cluster.write("rows.csv.progress", &format!("{in_doubt_for_years}\n{if_loaded}\n"));
    cluster.run(LOAD);
    cluster.await_rows("A", "SELECT count(*), count(DISTINCT n) FROM events", "10001|10001");
}

/// Cuts the progress file short before the first note of this `outcome`, and runs the load while a column has another name.
fn repeat_in_doubt_after_rename(cluster: &Cluster, outcome: &str) {
    let progress = fs::read_to_string(cluster.path("rows.csv.progress")).unwrap();
    let answer_lost = Vec::from_iter(progress.lines().take_while(|line| !line.contains(&format!("\"{outcome}\""))));
    cluster.write("rows.csv.progress", &answer_lost.join("\n"));
    cluster.await_rows("A", "ALTER TABLE events RENAME n TO m", "");
    cluster.check_fails(LOAD, "42703");
    cluster.await_rows("A", "ALTER TABLE events RENAME m TO n", "");
}

#[test]
fn a_batch_in_doubt_is_found_loaded_though_its_repeat_no_longer_fits_the_table() {
    let cluster = stopped_load();
    repeat_in_doubt_after_rename(&cluster, "loaded");

    let rows = fs::read_to_string(cluster.path("rows.csv")).unwrap();
    cluster.write("rows.csv", &rows.replace("A,7\n", "A,8\n"));
    let refusal = String::from_utf8(cluster.command(LOAD).output().unwrap().stderr).unwrap();
    assert!(refusal.contains("have been loaded") && !refusal.contains("may have"), "{refusal}");
    cluster.write("rows.csv", &rows);
    cluster.run(LOAD);
    cluster.await_rows("A", "SELECT count(*), count(DISTINCT n) FROM events", "10001|10001");
}

#[test]
fn a_batch_in_doubt_stays_so_if_its_repeat_is_refused_for_another_reason() {
    let cluster = stopped_load();
    let mended = fs::read_to_string(cluster.path("rows.csv")).unwrap();
    let as_sent = mended.replace("A,10000\n", "A,bad\n");
    cluster.write("rows.csv", &as_sent);
    repeat_in_doubt_after_rename(&cluster, "refused");

    cluster.write("rows.csv", &mended);
    cluster.check_fails(LOAD, "may have been loaded");
    cluster.write("rows.csv", &as_sent);
    cluster.check_fails(LOAD, "22P02");
    cluster.write("rows.csv", &mended);
    cluster.run(LOAD);
    cluster.await_rows("A", "SELECT count(*), count(DISTINCT n) FROM events", "10001|10001");
}

#[test]
fn a_spreadsheets_file_is_loaded_by_its_header() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    let text = "\u{feff}Notes;;\r\nBody;ID;Owner\r\n12\" wide, 3 m;1;B\r\n\r\n;2;B\r\n\"\";3;B\r\n\"é;\n\"\"\";4;B\r\n55\";5;C\r\n;;\r\n";
    fs::write(cluster.path("notes.csv"), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    assert!(cluster.run("load notes notes.csv").contains("Loaded 5 rows"));
    let bodies = |owner| {
        format!("SELECT string_agg(coalesce(body, 'null'), '/' ORDER BY id) FROM notes WHERE owner = '{owner}'")
    };
    cluster.await_rows("B", &bodies("B"), "12\" wide, 3 m/null//é;\n\"");
    cluster.await_rows("C", &bodies("C"), "55\"");
}

#[test]
fn a_row_that_the_site_refuses_is_named_by_its_line() {
    let cluster = Cluster::start(ONE_SITE, &NOTES.replace("body text", "due date"));
    let rows: String = (1..=900).map(|id| format!("A,{id},\n")).collect();
    for (wrong, expected) in
        [("A,seven,", "line 700: 22P02"), ("A,3,", "line 700: 23505"), ("A,700,1/2/2027", "line 700: 0A000")]
    {
        cluster.write("rows.csv", &rows.replace("A,700,", wrong));
        cluster.check_fails("load notes rows.csv", expected);
    }
    cluster.await_rows("A", "SELECT count(*) FROM notes", "0");
}

const TWO_SITES: &str = "sites = { A = 1, B = 1 }\nlinks.A.B = 5";

#[test]
fn the_rows_of_a_home_table_go_to_its_home() {
    let cluster =
        Cluster::start(TWO_SITES, "CREATE TABLE vessels (id int PRIMARY KEY, name text) WITH (tidemark.home = 'B')");
    cluster.write("vessels.csv", "name,id\nStar,1\nA,2\n");
    cluster.run("load vessels vessels.csv");
    cluster.await_rows("B", "SELECT string_agg(name, ' ' ORDER BY id) FROM vessels", "Star A");
}

#[test]
fn no_insert_repeats_an_id_that_was_loaded_at_another_site() {
    let schema = "CREATE TABLE tickets (id bigserial PRIMARY KEY, port text)
        WITH (tidemark.owner_column = port, tidemark.accepts_ids = on)";
    let cluster = Cluster::start(TWO_SITES, schema);
    // The second file must not move the sequence back.
    for (rows, next) in [("1,B\n70,B\n2,A\n", "71"), ("3,B\n", "72")] {
        cluster.write("tickets.csv", rows);
        cluster.run("load tickets tickets.csv");
        let drawn =
            eventually(|| cluster.try_sql("A", "INSERT INTO tickets DEFAULT VALUES RETURNING id"), Result::is_ok);
        assert!(drawn.unwrap().parse::<i64>().unwrap() >= next.parse().unwrap());
    }
    cluster.await_rows("A", "ALTER TABLE tickets SET (tidemark.accepts_ids = off)", "");
}

#[test]
fn an_id_that_is_written_with_a_fraction_moves_the_sequence_too() {
    let schema = "CREATE SEQUENCE ids; CREATE TABLE tickets (id numeric PRIMARY KEY DEFAULT nextval('ids'), port text)
        WITH (tidemark.owner_column = port, tidemark.accepts_ids = on)";
    let cluster = Cluster::start(TWO_SITES, schema);
    cluster.write("tickets.csv", "1.0,B\n7.0,B\n");
    cluster.run("load tickets tickets.csv");
    let drawn = eventually(|| cluster.try_sql("A", "SELECT nextval('ids') > 7"), Result::is_ok);
    assert_eq!(drawn.unwrap(), "t");
}
