//! Continuous backups, on real nodes.

mod record;
mod s3;
#[path = "../support/mod.rs"]
mod support;

use std::path::{Path, PathBuf};

use support::{Cluster, NOTES, THREE_SITES, eventually, up};

/// A cluster that saves to a folder of its own.
struct Saving {
    cluster: Cluster,
    /// And any options that a restore needs with it.
    url: String,
    section: String,
}

impl Saving {
    fn start(file: &str, schema: &str, settings: &str) -> Self {
        let cluster = Cluster::new("", schema);
        let url = format!("file://{}", cluster.path("saved").display());
        let section = format!("\n[backup]\nto = '{url}'\nevery = '200ms'\n{settings}\n");
        cluster.write("cluster.toml", &format!("{file}{section}"));
        cluster.run(&up());
        Self { cluster, url, section }
    }

    fn apply(&self, file: &str) {
        self.cluster.write("cluster.toml", &format!("{file}{}", self.section));
        self.cluster.run("apply cluster.toml");
    }

    /// A position after all that these sites have acknowledged, once that can be restored.
    fn saved_now(&self, sites: &[&str]) -> String {
        let position = now(&self.cluster, sites);
        await_success(&self.cluster, &format!("restore {} --check --until {position}", self.url));
        position
    }

    /// The same, where the present may be in a gap.
    fn saved_later(&self, sites: &[&str]) -> String {
        let (least, check) = (now(&self.cluster, sites), format!("restore {} --check", self.url));
        let last = || Some(self.cluster.report(&check).split_once("as of ")?.1.split_once(' ')?.0.to_owned());
        eventually(last, |it| it.as_ref() >= Some(&least)).unwrap()
    }

    fn restored(&self, position: &str) -> Cluster {
        let new = Cluster::new("", "");
        new.run(&format!("restore {} --no-start --until {position}", self.url));
        resume(&new);
        new
    }

    /// The objects of one kind that a site has saved, in order.
    fn objects(&self, site: &str, kind: &str) -> Vec<PathBuf> {
        let mut files = files_in(&self.cluster.path("saved"));
        files.retain(|path| [site, kind].iter().all(|word| path.iter().any(|part| part == *word)));
        files.retain(|path| !path.to_string_lossy().contains('#'));
        files.sort();
        files
    }
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    let inside = std::fs::read_dir(path).map(|all| all.flatten().flat_map(|it| files_in(&it.path())).collect());
    inside.unwrap_or_else(|_| vec![path.into()])
}

fn now(cluster: &Cluster, sites: &[&str]) -> String {
    let ask = |site| cluster.try_sql(site, "SET tidemark.max_lag = 0; SELECT WHERE false; SHOW tidemark.position");
    sites.iter().map(|site| eventually(|| ask(site), Result::is_ok).unwrap()).max().unwrap()
}

fn await_success(cluster: &Cluster, words: &str) {
    eventually(|| cluster.command(words).output().unwrap(), |output| output.status.success());
}

fn resume(cluster: &Cluster) {
    cluster.run(&format!("up --new-ports --detach --memory 32 --timeout 120 --stop-with {}", std::process::id()));
}

#[test]
fn a_mistaken_delete_is_undone_and_the_new_cluster_goes_on() {
    let schema = format!(
        "{NOTES} CREATE UNIQUE INDEX ON notes (owner, id, body); CREATE SEQUENCE tickets;
         CREATE ROLE clerk LOGIN PASSWORD 'a long secret'; GRANT SELECT ON notes TO clerk;"
    );
    let saving = Saving::start(THREE_SITES, &schema, "");
    let old = &saving.cluster;
    ["A", "B", "C"].iter().for_each(|site| old.save_note(site, 1));
    let once = "SET tidemark.request_id = 'once'; UPDATE notes SET body = body || 'x' WHERE owner = 'A' RETURNING body";
    old.await_rows("A", once, "x");
    let ask = |cluster: &Cluster, sql: &str| eventually(|| cluster.try_sql("A", sql), Result::is_ok).unwrap();
    let number = |cluster, sql| ask(cluster, sql).parse::<u64>().unwrap();
    let ticket = number(old, "SELECT nextval('tickets')");
    let before = saving.saved_now(&["A", "B", "C"]);
    old.await_rows("A", "DELETE FROM notes WHERE owner = 'A'", "");
    old.save_note("A", 1);
    let version = number(old, "SELECT _version FROM notes WHERE owner = 'A'");
    let cursor = ask(old, "SELECT tidemark.feed_cursor('notes', 'A')");
    old.check_fails(&format!("restore {}", saving.url), "give another --dir");
    old.check_fails(&format!("restore {} --check --until 2999-01-01T00:00:00Z", saving.url), "A has saved its writes");
    old.check_fails(&format!("restore {} --check --until noon", saving.url), "a time with its offset");

    let new = saving.restored(&before);
    new.await_rows("B", "SELECT owner, body FROM notes ORDER BY owner", "A|x\nB|");
    assert_eq!(ask(&new, once), "x");
    assert_eq!(ask(&new, "SELECT has_table_privilege('clerk', 'notes', 'SELECT')"), "t");
    assert!(number(&new, "SELECT nextval('tickets')") > ticket);
    assert!(number(&new, "SELECT _version FROM notes WHERE owner = 'A'") > version);
    for after in [format!("'{cursor}'::text"), "0".into()] {
        let read = || new.try_sql("A", &format!("SELECT * FROM tidemark.changes('notes', 'A', {after}, 9)"));
        let answer = eventually(read, |it| it.as_ref().map_or_else(|error| error.starts_with("55T04"), |_| true));
        assert!(answer.is_err(), "{after}");
    }
    // A node with an empty disk, and a site that joins, get the restored rows and catalog from the others.
    new.save_note("C", 2);
    ["kill", "wipe", "start"].iter().for_each(|fault| drop(new.run(&format!("fault {fault} A-2"))));
    new.await_notes("A-2", "C", &[1, 2]);
    let grown = THREE_SITES.replace("C = 1\n", "C = 1\nD = 1\n").replace("A = [\"B\"]", "A = [\"B\", \"D\"]");
    let grown = grown
        .replace("[links]", "[links]\nD = { A = 5, B = 20, C = 60 }")
        .replace("\"B\", \"C\"]", "\"B\", \"C\", \"D\"]");
    new.write("grown.toml", &format!("{grown}{}", saving.section));
    new.run("apply grown.toml");
    new.await_notes("D", "A", &[1]);
    new.await_rows("A", "ALTER TABLE notes ADD IF NOT EXISTS seen boolean", "");
    await_success(&new, "check");

    // It saves a history of its own beside the old one, with the rows that were never in its log.
    let id = std::fs::read_to_string(new.path("data/resolved-cluster.toml")).unwrap().parse::<toml::Table>().unwrap();
    let url = format!("{} --history {}", saving.url, id["ids"]["cluster"].as_str().unwrap());
    let second = Saving { cluster: new, url, section: String::new() };
    let third = second.restored(&second.saved_now(&["A", "B", "C", "D"]));
    third.await_notes("A", "C", &[1, 2]);
    old.check_fails(&format!("restore {} --check", saving.url), "say which of the clusters");
}

#[test]
fn a_damaged_or_missing_object_is_named_and_nothing_is_made() {
    let saving = Saving::start("[sites]\nA = 1\n", NOTES, "base_every = '4s'");
    let (cluster, restore) = (&saving.cluster, format!("restore {} --no-start --dir new", saving.url));
    cluster.save_note("A", 1);
    eventually(|| saving.objects("A", "base").len(), |&count| count >= 3);
    let count = saving.objects("A", "log").len();
    eventually(|| saving.objects("A", "log").len(), |&later| later >= count + 5);
    cluster.run("down");
    // One that was saved meanwhile would leave fewer segments to read.
    saving.objects("A", "base").iter().skip(3).for_each(|path| std::fs::remove_file(path).unwrap());
    let mut named = 0;
    let damage =
        |path: &Path, whole: &[u8]| std::fs::write(path, [&whole[..8], &[!whole[8]], &whole[9..]].concat()).unwrap();
    for path in ["log", "rows", "base", "file"].iter().flat_map(|kind| saving.objects("A", kind)) {
        let (whole, name) = (std::fs::read(&path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        damage(&path, &whole);
        if !cluster.command(&format!("restore {} --check", saving.url)).output().unwrap().status.success() {
            cluster.check_fails(&restore, &format!("{name}: it is damaged"));
            let is_last = Some(&path) == saving.objects("A", "log").last();
            std::fs::remove_file(&path).unwrap();
            assert!(!path.iter().any(|it| it == "base" || it == "rows"), "an older base does in the place of {name}");
            // The last segment may never have been written.
            if !is_last {
                cluster.check_fails(&restore, name.split('_').next().unwrap());
            }
            assert!(!cluster.path("new/nodes").exists());
            named += 1;
        }
        std::fs::write(&path, whole).unwrap();
    }
    assert!(named >= 5, "{named}");
    let manifests = Vec::from_iter(saving.objects("A", "base").into_iter().map(|it| (std::fs::read(&it).unwrap(), it)));
    manifests.iter().for_each(|(whole, path)| damage(path, whole));
    let newest = manifests.last().unwrap().1.file_name().unwrap().to_str().unwrap();
    cluster.check_fails(&restore, &format!("{newest}: it is damaged"));
    assert!(!cluster.path("new/nodes").exists());
    manifests.iter().for_each(|(whole, path)| std::fs::write(path, whole).unwrap());
    cluster.run(&restore);
}

#[test]
fn a_site_that_is_away_holds_up_no_other_and_its_last_point_is_kept() {
    let saving = Saving::start(THREE_SITES, NOTES, "base_every = '1s'\nkeep = '1s'");
    let cluster = &saving.cluster;
    let first = saving.saved_now(&["A"]);
    let check = |position: &str| format!("restore {} --check --until {position}", saving.url);
    eventually(|| cluster.command(&check(&first)).output().unwrap(), |it| !it.status.success());
    ["A", "C"].iter().for_each(|site| cluster.save_note(site, 1));
    saving.saved_now(&["A", "C"]);
    cluster.run("fault kill C");
    let await_bases = || {
        for _ in 0..3 {
            let newest = saving.objects("A", "base").pop();
            eventually(|| saving.objects("A", "base").pop(), |it| *it > newest);
        }
    };
    await_bases();
    cluster.save_note("A", 2);
    let later = now(cluster, &["A"]);
    await_success(cluster, &format!("{} --without C", check(&later)));
    cluster.run("down");
    cluster.check_fails(&check(&later), "C has saved its writes only through");

    let whole = Cluster::new("", "");
    whole.run(&format!("restore {} --no-start", saving.url));
    resume(&whole);
    whole.await_rows("A", "SELECT owner, id FROM notes ORDER BY 1, 2", "A|1\nC|1");

    let latest = Cluster::new("", "");
    latest.check_fails(&format!("restore {} --no-start --without C", saving.url), "The rows of C");
    resume(&latest);
    latest.await_rows("A", "SELECT owner, id FROM notes ORDER BY 1, 2", "A|1\nA|2\nC|1");
    latest.save_note("A", 3);
    assert!(latest.try_sql("C", "INSERT INTO notes VALUES ('C', 2)").unwrap_err().starts_with("55T02"));
    latest.run("restore --accept");
    latest.save_note("C", 2);
}

#[test]
fn nodes_that_are_restored_one_by_one_agree() {
    let saving = Saving::start(THREE_SITES, NOTES, "");
    ["A", "B", "C"].iter().for_each(|site| saving.cluster.save_note(site, 1));
    let (position, new) = (saving.saved_now(&["A", "B", "C"]), Cluster::new("", ""));
    saving.cluster.run("down");
    new.run(&format!("restore {} --until {position} --write-cluster new.toml", saving.url));
    new.run("deploy new.toml --out prod");
    let file = "prod/operator/resolved-cluster.toml";
    let restore = |node| format!("restore {} --node {node} --cluster {file} --data-dir data/nodes/{node}", saving.url);
    ["A-1", "A-2", "A-3", "B-1"].iter().for_each(|node| drop(new.run(&restore(node))));
    new.check_fails(&restore(&"A-1"), "has a node's data");
    std::fs::copy(new.path(file), new.path("data/resolved-cluster.toml")).unwrap();
    new.check_fails("up --new-ports --detach --memory 32", "has not been restored");
    new.run(&restore(&"C-1"));
    resume(&new);
    new.await_rows("A", "SELECT owner, id FROM notes ORDER BY 1, 2", "A|1\nC|1");
    await_success(&new, "check");
}

#[test]
fn a_dropped_table_comes_back_beside_the_others() {
    let schema =
        "CREATE TABLE cargo (owner text, id integer, doc jsonb, due timestamptz, raw bytea, PRIMARY KEY (owner, id));
                  CREATE INDEX ON cargo (due);
                  CREATE TABLE keyless (words text[], price numeric, share float8) WITH (tidemark.home = 'B');";
    let saving = Saving::start(THREE_SITES, schema, "");
    let cluster = &saving.cluster;
    let once = |site: &str, sql: &str| {
        cluster.await_rows(site, &format!("SET tidemark.request_id = '{}'; {sql}", crc32fast::hash(sql.as_bytes())), "")
    };
    for site in ["A", "B"] {
        let values = r#"n, '{"a": "\t"}', '2030-01-01 10:00+02', '\x00ff'"#;
        once(site, &format!("INSERT INTO cargo SELECT '{site}', {values} FROM generate_series(1, 9000) n"));
    }
    once("B", "INSERT INTO keyless VALUES ('{\"a b\",NULL}', 1.50, 0.1), (NULL, NULL, 'NaN')");
    once("B", "DELETE FROM cargo WHERE owner = 'B' AND id % 2 = 0");
    once("B", "ALTER TABLE cargo ADD fee integer DEFAULT 7");
    let rows = |table: &str| {
        eventually(|| cluster.try_sql("B", &format!("SELECT * FROM {table} ORDER BY 2")), Result::is_ok).unwrap()
    };
    let (before, position) = (["cargo", "keyless"].map(|it| (it, rows(it))), saving.saved_now(&["A", "B"]));
    once("B", "DROP TABLE cargo");
    let restore = |table: &str| format!("restore {} --until {position} --table {table} --as {table}_then", saving.url);
    for (table, expected) in before {
        cluster.run(&restore(table));
        assert_eq!(rows(&format!("{table}_then")), expected);
    }
    cluster.await_rows("A", "SELECT count(*), sum(fee) FROM cargo_then", "9000|63000");
    cluster.check_fails(&restore("cargo"), "already exists");
    cluster.check_fails(&restore("ships"), "there was no table");
}

#[test]
fn a_lost_port_keeps_its_uncopied_rows_and_its_request_ids() {
    let ledger = NOTES.replace("notes", "ledger");
    let saving = Saving::start(THREE_SITES, &format!("{NOTES}{ledger}"), "");
    let cluster = &saving.cluster;
    let sale = |id: u32| {
        let rows = format!("INSERT INTO notes VALUES ('B', {id}); INSERT INTO ledger VALUES ('B', {id}) RETURNING id");
        format!("SET tidemark.request_id = '{id}'; {rows}")
    };
    (1..=3).for_each(|id| cluster.await_rows("B", &sale(id), &id.to_string()));
    saving.saved_now(&["B"]);
    cluster.await_notes("C", "B", &[1, 2, 3]);
    // This reaches the backup, but not the copy.
    cluster.run("fault partition B A,C");
    cluster.await_rows("B", &sale(4), "4");
    saving.saved_now(&["B"]);
    cluster.run("fault kill B");
    let retire = format!("retire B --heir A --backup {} --yes --lost", saving.url);
    assert!(cluster.run(&retire).contains("Loaded 4 rows of ledger"));
    cluster.run(&format!("{retire} --accept"));
    cluster.await_notes("A", "B", &[1, 2, 3, 4]);
    (1..=4).for_each(|id| cluster.await_rows("A", &sale(id), &id.to_string()));
    cluster.await_notes("A", "B", &[1, 2, 3, 4]);

    let new = saving.restored(&saving.saved_later(&["A", "C"]));
    new.await_rows("A", "SELECT count(*) FROM ledger WHERE owner = 'B'", "4");
    new.await_notes("C", "B", &[1, 2, 3, 4]);
    new.await_rows("A", &sale(5), "5");
}

#[test]
fn a_gap_is_reported_refused_and_closed_by_a_base() {
    let saving = Saving::start("[sites]\nA = 1\n", NOTES, "");
    let cluster = &saving.cluster;
    let before = saving.saved_now(&["A"]);
    cluster.write("plain.toml", "[sites]\nA = 1\n");
    assert!(cluster.run("apply plain.toml").contains("Stop saving"));
    eventually(|| cluster.node_status("A-1"), |it| it["backup"].is_null());
    let number = |name: &str| cluster.node_status("A-1")[name].as_u64().unwrap();
    let (last, within) = (number("log_last"), now(cluster, &["A"]));
    let fill = "INSERT INTO notes VALUES ('A', 1, repeat('x', 8000000)) ON CONFLICT (owner, id) DO UPDATE SET body = excluded.body";
    eventually(
        || cluster.try_sql("A", fill).map(|_| number("log_first")),
        |it| it.as_ref().is_ok_and(|&it| it > last + 1),
    )
    .unwrap();
    saving.apply("[sites]\nA = 1\n");
    saving.restored(&saving.saved_later(&["A"])).await_notes("A", "A", &[1]);
    assert_eq!(cluster.node_status("A-1")["backup"]["gaps"], 1);
    cluster.check_fails(&format!("restore {} --check --until {within}", saving.url), "what A has saved has a gap");
    cluster.run(&format!("restore {} --check --until {before}", saving.url));
}
