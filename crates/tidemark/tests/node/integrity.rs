//! Scrubbing, and comparing copies, on real files.

use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use serde_json::Value;
use tidemark_base::{Position, Span};
use tidemark_core::{Batch, Store, Version};
use tidemark_store::{DataFolder, Identity};

use crate::site::{Site, eventually};
use crate::support::{self, Cluster, NOTES, http};

const SCRUB_AT_ONCE: [&str; 4] = ["--scrub-kib-per-second", "1000000", "--check-interval-seconds", "0"];

/// Flips a bit of the first `needle` in the newest file under `folder` that has one and whose name ends in `suffix`.
fn damage(folder: &Path, suffix: &str, needle: &[u8]) -> Option<()> {
    let folders = fs::read_dir(folder).unwrap().flatten().filter_map(|entry| fs::read_dir(entry.path()).ok());
    let mut paths: Vec<_> = folders.flatten().flatten().map(|entry| entry.path()).collect();
    paths.sort();
    paths.iter().rev().filter(|path| path.to_str().unwrap().ends_with(suffix)).find_map(|path| {
        let offset = fs::read(path).ok()?.windows(needle.len()).position(|window| window == needle)?;
        fs::File::options().write(true).open(path).ok()?.write_all_at(&[needle[0] ^ 1], offset as u64).ok()
    })
}

#[tokio::test]
async fn a_scrub_finds_damage_that_nothing_reads_and_the_node_mends_it() {
    let mut site = Site::serving(3, &SCRUB_AT_ONCE).await;
    // Long, because the log's last block is written again with each append, which would mend it.
    site.write(0, "INSERT INTO items VALUES ('A', 0, 'a needle in' || repeat(' the files', 1000))").await;
    let node = (site.leader().await + 1) % 3;
    assert_eq!(site.count(node).await, 1);
    let status = site.status_when(node, |status| status.scrub.passes > 1).await;
    assert_eq!(status.core.storage.damage_found, 0);

    // A follower may apply a committed entry before it has written it.
    eventually("the entry in a segment", async || damage(&site.data_dir(node), ".segment", b"a needle in the")).await;
    site.logs(node, "this node's log is damaged").await;
    site.status_when(node, |now| now.core.log_first > status.core.log_first).await;

    // Trimming the damaged entry has taken a flush, so the row is now in a table file.
    eventually("a table file", async || damage(&site.data_dir(node), ".sst", b"tidemark.row")).await;
    site.logs(node, "this node's store is damaged").await;
    site.logs(node, "installed a snapshot").await;
    assert_eq!(site.count(node).await, 1);

    site.status_when(node, |status| !status.core.storage.set_aside).await;
    site.stop(node, rustix::process::Signal::KILL).await;
    site.start(node, &[]);
    assert_eq!(site.count(node).await, 1);
    assert!(!site.log(node).contains("aside"), "no damage was left for the restart to meet");
}

/// Makes a stopped node lose the row that contains `needle`, with every checksum right.
fn lose_row(cluster: &Cluster, node: &str, needle: &str) {
    let path = Path::new(cluster.node(node)["data_dir"].as_str().unwrap()).to_owned();
    let stored = fs::read_to_string(path.join("tidemark-identity")).unwrap();
    let stored: Value = serde_json::from_str(stored.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    let identity: Identity = serde_json::from_value(stored["identity"].clone()).unwrap();
    let folder = support::eventually(|| DataFolder::open(&path, &identity, 4 << 20).ok().map(Opened), Option::is_some);
    let (store, mut versions) = (folder.as_ref().unwrap().0.store(), Vec::new());
    let mut visit = |key: &[u8], version: Version| {
        if version.value.is_some_and(|value| value.windows(needle.len()).any(|part| part == needle.as_bytes())) {
            // Just after the row's own position, so that replaying the log does not bring it back.
            let position = Position { counter: version.position.counter + 1000, ..version.position };
            versions.push((Bytes::copy_from_slice(key), Version { position, number: version.number, value: None }));
        }
        ControlFlow::Continue(())
    };
    store.versions(&Span { start: Bytes::new(), end: Bytes::from_static(&[u8::MAX]) }, &mut visit).unwrap();
    assert_eq!(versions.len(), 1);
    store.write(&Batch { applied: store.applied(), versions, ..Batch::default() }).unwrap();
}

struct Opened(DataFolder);

impl std::fmt::Debug for Opened {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a data folder")
    }
}

/// Checks until a check has found something or has compared everything. Gives whether it passed, and what it printed.
fn check(cluster: &Cluster, words: &str) -> (bool, String) {
    let run = || {
        let output = cluster.command(words).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    support::eventually(run, |(_, printed)| printed.contains("MISMATCH") || !printed.contains("NOT COMPARED"))
}

/// These are the runbook's steps, under "Copies differ".
#[test]
fn check_rebuilds_a_wrong_member_and_keeps_a_holders_rows_for_the_operator() {
    let schema = format!("{NOTES}CREATE TABLE memos (owner text, id integer, body text, PRIMARY KEY (owner, id));");
    let cluster = Cluster::start(support::THREE_SITES, &schema);
    cluster.await_rows("A", "INSERT INTO memos VALUES ('A', 1, 'private to A') ON CONFLICT DO NOTHING", "");
    cluster.await_rows("B", "INSERT INTO notes VALUES ('B', 1, 'copied at C') ON CONFLICT DO NOTHING", "");
    cluster.await_rows("A-2", "SELECT body FROM memos", "private to A");
    cluster.await_notes("C", "B", &[1]);
    assert!(check(&cluster, "check").0);

    cluster.run("down");
    lose_row(&cluster, "A-2", "private to A");
    lose_row(&cluster, "B-1", "copied at C");
    cluster.run(&support::up());

    let (has_passed, printed) = check(&cluster, "check --site A");
    assert!(!has_passed && printed.contains("table memos, owner A: a majority of its site agrees against A-2"));
    cluster.await_rows("A-2", "SELECT body FROM memos WHERE id = 1", "private to A");

    let (has_passed, printed) = check(&cluster, "check");
    assert!(!has_passed && printed.contains("table notes, owner B: the copy at C differs from B's"), "{printed}");
    support::eventually(|| cluster.report("status"), |status| status.contains("MISMATCH table notes, owner B"));
    let metrics = || http::request(cluster.node("C-1")["admin"].as_str().unwrap(), "GET /metrics", &[], "").1;
    let is_raised = |line: &str| line.starts_with("tidemark_copy_differs") && line.ends_with(r#"owner="B"} 1.0"#);
    support::eventually(metrics, |metrics| metrics.lines().any(is_raised));
    assert!(fs::read_to_string(cluster.path("data/logs/C-1.log")).unwrap().contains("copies differ: table notes"));

    let (page, browser) = (support::page::Page::start(&cluster, ""), support::browser::Browser::start());
    browser.open(&format!("http://{}/#key={}", page.address, page.key));
    browser.await_text("#mismatches", "table notes, owner B: the copy at C differs from B's");
    browser.await_text("#health", "Copies differ");

    let kept_at = cluster.node_status("C-1")["comparison"]["mismatches"][0]["kept_at"].clone();
    let read_kept =
        format!("SET tidemark.at = '{}'; SELECT body FROM notes WHERE owner = 'B'", kept_at.as_str().unwrap());
    cluster.await_rows("B", "INSERT INTO notes VALUES ('B', 1, 'written again') ON CONFLICT DO NOTHING", "");
    cluster.await_rows("C", "SELECT body FROM notes WHERE owner = 'B'", "written again");
    support::eventually(|| cluster.node_status("C-1"), |status| status["pins"] == 1);
    cluster.await_rows("C", &read_kept, "copied at C");

    let (has_passed, printed) = check(&cluster, "check");
    assert!(!has_passed && printed.contains("FOUND EARLIER") && !printed.contains("MISMATCH"), "{printed}");
    assert!(check(&cluster, "check --release").0);
    let _ = support::eventually(|| cluster.try_sql("C", &read_kept), Result::is_err);
}
