//! `tidemark.prefer_leader`, with drivers that take several hosts.

use std::process::Command;

use rustix::process::Signal;
use tokio_postgres::error::SqlState;
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::site::{Site, eventually};

const OWN_NODE: &str = "SELECT node FROM pg_stat_activity WHERE pid = pg_backend_pid()";

fn url(site: &Site, nodes: &[usize], value: &str) -> String {
    let hosts = Vec::from_iter(nodes.iter().map(|&node| site.client_address(node))).join(",");
    let url = site.url(0).replace(&site.client_address(0), &hosts);
    format!("{url}?options=-c%20tidemark.prefer_leader%3D{value}")
}

async fn first_value(url: &str, sql: &str) -> Result<String, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    let rows = client.simple_query(sql).await?.into_iter();
    let mut values = rows.filter_map(|it| if let SimpleQueryMessage::Row(row) = it { Some(row) } else { None });
    Ok(values.next().expect("it has a row").get(0).expect("it has a value").to_owned())
}

#[tokio::test]
async fn a_client_that_prefers_the_leader_finds_it_and_its_successor_and_is_taken_when_there_is_none() {
    let mut site = Site::serving(3, &[]).await;
    // A busy machine may hold an election at any time, so each finding counts only if the leader has stayed.
    let leader = eventually("logins under one leader", async || {
        let leader = site.leader().await;
        let last = [(leader + 1) % 3, (leader + 2) % 3, leader];
        let psql = Command::new("psql").args(["-XAt", "-c", OWN_NODE, &url(&site, &last, "on")]).output().unwrap();
        let found = first_value(&url(&site, &last, "on"), OWN_NODE).await.ok()?;
        let refused = first_value(&url(&site, &last[..1], "on"), OWN_NODE).await.err();
        (site.leader().await == leader).then(|| {
            assert_eq!(String::from_utf8_lossy(&psql.stdout).trim(), Site::name(leader), "{psql:?}");
            assert_eq!(found, Site::name(leader));
            assert_eq!(refused.as_ref().and_then(|it| it.code()), Some(&SqlState::CANNOT_CONNECT_NOW));
            leader
        })
    })
    .await;
    let (all, follower) = ([0, 1, 2], (leader + 1) % 3);
    assert_eq!(first_value(&url(&site, &[follower], "off"), OWN_NODE).await.unwrap(), Site::name(follower));
    let wrong = first_value(&url(&site, &all, "perhaps"), OWN_NODE).await.unwrap_err();
    assert_eq!(wrong.code(), Some(&SqlState::INVALID_PARAMETER_VALUE));
    let ask = async |site: &Site, sql| first_value(&url(site, &all, "on"), sql).await;
    assert_eq!(ask(&site, "RESET ALL; SHOW tidemark.prefer_leader").await.unwrap(), "on");
    let late = ask(&site, "SET tidemark.prefer_leader = off").await.unwrap_err();
    assert_eq!(late.code(), Some(&SqlState::CANT_CHANGE_RUNTIME_PARAM));

    site.stop(leader, Signal::KILL).await;
    let successor = eventually("a login at the successor", async || {
        let (found, successor) = (ask(&site, OWN_NODE).await.ok()?, site.leader().await);
        (found == Site::name(successor)).then_some(successor)
    })
    .await;
    site.stop(successor, Signal::KILL).await;
    assert_eq!(eventually("a read", async || ask(&site, "SELECT count(*) FROM items").await.ok()).await, "0");
}
