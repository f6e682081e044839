//! Each node in turn gets SIGTERM, the leader among them, while clients keep writing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tokio::task::JoinSet;
use tokio_postgres::{Client, NoTls};

use crate::site::{PATIENCE, Site, eventually};

const WRITERS: usize = 12;

#[derive(Default)]
struct Tally {
    acknowledged: AtomicU32,
    is_over: AtomicBool,
}

#[tokio::test]
async fn a_rolling_restart_under_load_loses_no_transaction_and_repeats_none() {
    let mut site = Site::serving(3, &[]).await;
    site.write(0, "CREATE TABLE totals (owner text PRIMARY KEY, total integer) WITH (tidemark.owner_column = owner)")
        .await;
    site.write(0, "INSERT INTO totals VALUES ('A', 0)").await;
    let (tally, urls) = (Arc::<Tally>::default(), [0, 1, 2].map(|node| site.url(node)));
    let writers: JoinSet<_> = (0..WRITERS).map(|writer| write(writer, urls.clone(), tally.clone())).collect();
    let acknowledged = || tally.acknowledged.load(Ordering::Relaxed);
    let goes_on = async || {
        let before = acknowledged();
        eventually("more commits", async || (acknowledged() > before + 100).then_some(())).await;
    };
    for round in 0..6 {
        let leader = site.leader().await;
        let node = if round < 3 { round } else { leader };
        goes_on().await;
        assert!(site.stop(node, Signal::TERM).await.success());
        goes_on().await;
        site.start(node, &[]);
    }
    tally.is_over.store(true, Ordering::Relaxed);
    writers.join_all().await;
    for node in 0..3 {
        assert_eq!(site.count(node).await, acknowledged());
        let total = site.query(node, "SELECT total FROM totals").await.unwrap();
        assert_eq!(total, Some(acknowledged().to_string()));
    }
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_lets_an_open_block_commit_and_then_says_farewell() {
    let mut site = Site::serving(3, &[]).await;
    let leader = site.leader().await;
    let (client, idle) = (site.connect(leader).await.unwrap(), site.connect(leader).await.unwrap());
    client.batch_execute("BEGIN; INSERT INTO items VALUES ('A', 1, '')").await.unwrap();
    let finish = async {
        eventually("the idle connection's end", async || idle.is_closed().then_some(())).await;
        client.batch_execute("INSERT INTO items VALUES ('A', 2, ''); COMMIT").await.unwrap();
        eventually("the farewell", async || client.is_closed().then_some(())).await;
    };
    assert!(tokio::join!(site.stop(leader, Signal::TERM), finish).0.success());
    assert_eq!(site.count((leader + 1) % 3).await, 2);
}

/// Does as applications are told to: after any failure, the same request id at the next host.
async fn write(writer: usize, urls: [String; 3], tally: Arc<Tally>) {
    let (mut host, mut client) = (writer, None);
    for id in (writer..).step_by(WRITERS).take_while(|_| !tally.is_over.load(Ordering::Relaxed)) {
        // The insert cannot fail, so only the total would show a repeat.
        let sql = format!(
            "SET tidemark.request_id = 'rolling {id}'; UPDATE totals SET total = total + 1 WHERE owner = 'A';
             INSERT INTO items VALUES ('A', {id}, '') ON CONFLICT DO NOTHING"
        );
        let began = Instant::now();
        while !attempt(&mut client, &urls[host % 3], &sql).await {
            assert!(began.elapsed() < PATIENCE, "the write keeps failing");
            host += 1;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        tally.acknowledged.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn attempt(client: &mut Option<Client>, url: &str, sql: &str) -> bool {
    let opened = match client.take() {
        Some(opened) => opened,
        None => {
            let Ok((opened, connection)) = tokio_postgres::connect(url, NoTls).await else { return false };
            tokio::spawn(connection);
            opened
        }
    };
    *client = opened.batch_execute(sql).await.ok().map(|()| opened);
    client.is_some()
}
