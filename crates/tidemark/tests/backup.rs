//! A backup under load is one position of all sites, can be restored under another cluster file, and is refused if damaged.

#[path = "backup/a4fe59d.rs"]
mod a4fe59d;
#[path = "backup/composites.rs"]
mod composites;
#[path = "backup/exactness.rs"]
mod exactness;
#[path = "backup/migrations.rs"]
mod migrations;
#[path = "backup/round_trip.rs"]
mod round_trip;
mod support;
#[path = "backup/torn_groups.rs"]
mod torn_groups;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use postgres::{Client, NoTls, SimpleQueryMessage};
use support::{Cluster, NOTES, THREE_SITES, eventually};

const BEFORE: &str = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 10, C = 30 }\nB = { C = 20 }\n\
                      [groups]\nLANE = ['A', 'B', 'C']\n";
const AFTER: &str = "[sites]\nNEW = 1\nC = 1\nB = 1\nA = 1\n[links]\nA = { B = 4, C = 4, NEW = 4 }\nB = { C = 4, NEW = 4 }\n\
                     C = { NEW = 4 }\n[groups]\nFEEDER = ['A', 'NEW']\nLANE = ['B', 'A', 'C', 'NEW']\n\
                     [report_copies.leases]\nA = ['NEW']\nB = ['NEW']\nC = ['NEW']\n";

const SCHEMA: &str = r#"
CREATE TABLE pools (lane text PRIMARY KEY, free bigint NOT NULL CHECK (free >= 0)) WITH (tidemark.owner_column = lane);
CREATE TABLE leases (port text, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (port, id));
CREATE FUNCTION take() RETURNS void LANGUAGE sql AS $$ UPDATE pools SET free = free - 1 WHERE lane = 'LANE' $$;
CREATE FUNCTION lease(at text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN PERFORM take(); INSERT INTO leases (port) VALUES (at); END $$;
CREATE FUNCTION twice(n integer DEFAULT 2) RETURNS integer STRICT IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n';
CREATE TABLE "Odd one" ("select" text, port text, a integer, b text, price numeric(8, 2) DEFAULT twice(), data bytea,
    at timestamptz DEFAULT now(), tags text[], PRIMARY KEY (port, a, b), UNIQUE (port, b, a));
CREATE INDEX ON "Odd one" (price);
CREATE FUNCTION all_pools() RETURNS SETOF pools LANGUAGE sql AS 'SELECT * FROM pools';
CREATE FUNCTION pair() RETURNS TABLE (x integer, y text) LANGUAGE sql AS $$ SELECT 1, 'it''s' $$;
CREATE TABLE empty (port text PRIMARY KEY) WITH (tidemark.owner_column = port);
CREATE ROLE desk LOGIN PASSWORD 'secret' IN ROLE tidemark_writer;
"#;

const ODD_ROWS: &str = r#"DO $$ BEGIN FOR i IN 1..3000 LOOP
    INSERT INTO "Odd one" ("select", port, a, b, data, tags)
    VALUES (CASE WHEN i % 3 = 0 THEN NULL WHEN i % 3 = 1 THEN '' ELSE E'\\N\t\n\r\\.é' END, 'B', i / 70, E'''\\' || i::text,
        '\x005c0a', ARRAY['a "b"', NULL]);
END LOOP; END $$"#;

#[test]
fn a_backup_under_load_is_one_position_and_restores_into_a_larger_cluster() {
    let old = Cluster::start(BEFORE, SCHEMA);
    write_once(&old, "A", "INSERT INTO pools VALUES ('LANE', 1000000)");
    write_once(&old, "B", ODD_ROWS);
    write_once(&old, "B", r#"ALTER TABLE "Odd one" ADD COLUMN late boolean NOT NULL DEFAULT true"#);
    let is_over = Arc::new(AtomicBool::new(false));
    let load = ["A", "B", "C", "A", "B", "C"].map(|site| {
        let (mut client, is_over) = (Client::connect(&old.dsn(site), NoTls).unwrap(), is_over.clone());
        std::thread::spawn(move || {
            while !is_over.load(SeqCst) && !client.is_closed() {
                // Whatever its outcome, the invariant holds.
                let _ = client.batch_execute(&format!("SELECT lease('{site}')"));
            }
        })
    });
    let leases = |site| old.try_sql(site, "SELECT count(*) FROM leases").map_or(0, |count| count.parse().unwrap());
    let acknowledged: u64 =
        eventually(|| ["A", "B", "C"].map(leases), |counts| counts.iter().all(|&count| count > 5)).iter().sum();
    for number in 0..30 {
        old.run(&format!("backup early-{number}"));
        let read = |file| fs::read_to_string(old.path(&format!("early-{number}/{file}"))).unwrap();
        let taken = read("table-3.txt").lines().count();
        assert_eq!(read("table-4.txt"), format!("LANE\t{}\n", 1_000_000 - taken));
    }
    old.run("backup saved");
    is_over.store(true, SeqCst);
    load.into_iter().for_each(|thread| thread.join().unwrap());
    old.check_fails("backup saved", "not empty");
    old.check_fails("restore saved", "already has tables");

    let new = Cluster::start(AFTER, "");
    let restore = format!("restore {}", old.path("saved").display());
    check_damage_is_refused(&old, &new, &restore);
    new.write("data/whole.toml", &fs::read_to_string(new.path("data/resolved-cluster.toml")).unwrap());
    new.write("data/resolved-cluster.toml", &AFTER.replace("LANE", "OTHER"));
    new.check_fails(&restore, "rows of LANE");
    fs::rename(new.path("data/whole.toml"), new.path("data/resolved-cluster.toml")).unwrap();
    let dump = "SELECT kind, name, text FROM tidemark.schema_dump";
    new.await_rows("A", &format!("SET tidemark.max_lag = 0; {dump}"), "");

    // It cannot log in at C, so it cannot finish before it is killed.
    let endpoints = new.endpoints().to_string();
    new.write("data/endpoints.json", &endpoints.replace(&new.dsn("C"), &new.dsn("C").replacen('@', "x@", 1)));
    let mut killed = new.command(&restore).spawn().unwrap();
    let progress = || fs::read_to_string(new.path("data/restore.progress")).unwrap_or_default();
    eventually(progress, |text| text.lines().count() > 4);
    killed.kill().and_then(|()| killed.wait()).unwrap();
    new.write("data/endpoints.json", &endpoints);
    new.run(&restore);

    let sum = "SELECT (SELECT free FROM all_pools()) + count(*), count(*) >= ";
    new.await_rows("NEW", &format!("{sum} {acknowledged} FROM leases"), "1000000|t");
    for query in [dump, r#"SELECT * FROM "Odd one" ORDER BY port, a, b"#, "SELECT x, y, twice() FROM pair()"] {
        new.await_rows("B", query, &eventually(|| old.try_sql("B", query), Result::is_ok).unwrap());
    }
    new.await_rows("B", r#"SELECT count(*) FROM "Odd one" WHERE price = 4 AND late"#, "3000");
    write_once(&new, "NEW", "SELECT lease('NEW'); INSERT INTO pools VALUES ('FEEDER', 1)");
    let as_desk = format!("postgresql://desk:secret@{}", new.dsn("NEW").split_once('@').unwrap().1);
    eventually(|| Client::connect(&as_desk, NoTls).map(drop), Result::is_ok).unwrap();
    let refusal = Client::connect(&as_desk, NoTls).unwrap().simple_query(dump).unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "42501");
}

#[test]
fn a_backup_into_a_folder_that_was_made_for_it_is_private_all_the_same() {
    let cluster = Cluster::start("[sites]\nA = 1\n", NOTES);
    fs::create_dir(cluster.path("saved")).unwrap();
    fs::set_permissions(cluster.path("saved"), fs::Permissions::from_mode(0o755)).unwrap();
    cluster.check_fails("backup s3://bucket/nightly", "not a local folder");
    assert!(!cluster.path("s3:").exists());
    cluster.run("backup saved");
    assert_eq!(cluster.path("saved").metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn a_block_at_a_position_stays_there_and_a_position_that_is_gone_is_refused() {
    let cluster = Cluster::start(THREE_SITES, NOTES);
    cluster.save_note("A", 1);
    let present = "SET tidemark.max_lag = 0; SELECT 1 WHERE false; SHOW tidemark.position";
    let (mut client, mut at) = (Client::connect(&cluster.dsn("B"), NoTls).unwrap(), String::new());
    let open = || {
        at = cluster.try_sql("A", present).unwrap_or_default();
        client.batch_execute(&format!("ROLLBACK; SET tidemark.at = '{at}'; BEGIN; SELECT 1")).is_ok() && !at.is_empty()
    };
    eventually(open, |&is_open| is_open);
    write_once(&cluster, "A", "UPDATE notes SET id = 2 WHERE owner = 'A'");
    cluster.await_notes("B", "A", &[2]);
    // C has no block open, so the position falls out of what it keeps.
    let gone = format!("SET tidemark.at = '{at}'; SELECT 1");
    let _ = eventually(
        || cluster.try_sql("C", &gone),
        |answer| answer.as_ref().is_err_and(|error| error.starts_with("55T02") && error.contains("no longer kept")),
    );
    let answer = client.simple_query("SELECT id FROM notes WHERE owner = 'A'").unwrap();
    let ids =
        answer.iter().filter_map(|message| if let SimpleQueryMessage::Row(row) = message { row.get(0) } else { None });
    assert_eq!(ids.collect::<Vec<_>>(), ["1"]);
    // The open block keeps the position for others at its node.
    cluster.await_rows("B", &format!("SET tidemark.at = '{at}'; SELECT id FROM notes WHERE owner = 'A'"), "1");
    let refusal = client.batch_execute("INSERT INTO notes VALUES ('B', 1, '')").unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "25006");
    let future = cluster.try_sql("C", "SET tidemark.at = '00ffffffffffffff-0000-00000000'; SELECT 1");
    assert!(future.unwrap_err().starts_with("55T02"));
}

fn check_damage_is_refused(old: &Cluster, new: &Cluster, restore: &str) {
    let files: Vec<_> = fs::read_dir(old.path("saved")).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert_eq!(files.len(), 8);
    for path in files {
        let whole = fs::read(&path).unwrap();
        let mut damaged = vec![[&whole[..], b"\n"].concat()];
        if !whole.is_empty() {
            let mut flipped = whole.clone();
            flipped[whole.len() / 2] ^= 1;
            damaged.extend([flipped, whole[..whole.len() - 1].to_vec(), Vec::new()]);
        }
        for bytes in damaged {
            fs::write(&path, bytes).unwrap();
            new.check_fails(restore, "damaged");
        }
        fs::remove_file(&path).unwrap();
        new.check_fails(restore, "damaged");
        fs::write(&path, whole).unwrap();
    }
    new.run(&format!("{restore} --check"));
}

#[track_caller]
fn write_once(cluster: &Cluster, site: &str, sql: &str) {
    let sql = format!("SET tidemark.request_id = '{}'; {sql}", rand::random::<u64>());
    let may_pass = |error: &String| ["55T", "53T", "57", "40"].iter().any(|class| error.starts_with(class));
    eventually(|| cluster.try_sql(site, &sql), |answer| !answer.as_ref().is_err_and(may_pass)).unwrap();
}

#[test]
fn an_index_whose_name_has_a_dot_is_restored_from_a_backup_that_knew_no_schemas() {
    let cluster = Cluster::start("[sites]\nA = 1\n", &format!("{NOTES} CREATE INDEX \"by.body\" ON notes (body)"));
    cluster.run("backup saved");
    let path = cluster.path("saved/manifest.json");
    let manifest = fs::read_to_string(&path).unwrap();
    assert!(manifest.contains("public.by.body"), "{manifest}");
    fs::write(&path, manifest.replace("public.by.body", "by.body")).unwrap();
    let mut sum = std::process::Command::new("sh");
    sum.args(["-c", "sha256sum manifest.json table-* > SHA256SUMS"]).current_dir(cluster.path("saved"));
    assert!(sum.status().unwrap().success());
    Cluster::start("[sites]\nA = 1\n", "").run(&format!("restore {}", cluster.path("saved").display()));
}
