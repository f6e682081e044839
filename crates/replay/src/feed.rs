//! Collects the change feeds of the stamped tables, once the faults are over.
//!
//! They tell which requests committed, and where. The judge does not take them on trust: it checks each change against
//! the replay, as it does the rows that every node has in the end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use crate::cluster::{Cluster, Node, RECOVERY_TIME_MAX, User};
use crate::layout::{Holdings, TABLES};
use crate::script::Position;
use crate::wire::Reply;

const PAGE_ROWS: usize = 5000;

/// By table and owner. A change's `seq` is its index plus one.
pub type Feeds = BTreeMap<(&'static str, String), Vec<Change>>;

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub position: Position,
    pub op: String,
    pub key: Value,
    /// Null for a deletion.
    pub new_row: Value,
}

/// Reads every feed at one node of each holder, at least as far as `position`. Fails if two of them differ.
pub fn collect(cluster: &Cluster, position: &Position) -> Result<Feeds> {
    let mut feeds = Feeds::new();
    for site in &cluster.topology.sites {
        let holdings = Holdings { topology: &cluster.topology, site };
        for table in TABLES.iter().filter(|table| table.is_stamped) {
            for owner in holdings.held(table.name) {
                let which = format!("the feed of {} for {owner} at {site}", table.name);
                let Some(feed) =
                    read(cluster, cluster.nodes_of(site)[0], table.name, &owner, position).context(which.clone())?
                else {
                    ensure!(owner != *site, "{which} no longer has its first changes; make the run shorter");
                    continue;
                };
                let through = |feed: &[Change]| feed.partition_point(|change| change.position <= *position);
                if let Some(other) = feeds.get(&(table.name, owner.clone())) {
                    ensure!(feed[..through(&feed)] == other[..through(other)], "{which} differs from another site's");
                }
                feeds.insert((table.name, owner), feed);
            }
        }
    }
    Ok(feeds)
}

/// `None` if the first changes are gone, as they may be from a copy that has been reseeded.
fn read(cluster: &Cluster, node: &Node, table: &str, owner: &str, position: &Position) -> Result<Option<Vec<Change>>> {
    let (mut connection, began) = (cluster.connect(node, User::Administrator, RECOVERY_TIME_MAX)?, Instant::now());
    connection.rows(&format!("SET tidemark.after = '{position}'"))?;
    let (mut feed, mut cursor) = (Vec::<Change>::new(), "0".to_owned());
    loop {
        let before = feed.len();
        let changes = format!("tidemark.changes('{table}', '{owner}', '{cursor}', {PAGE_ROWS})");
        let response = connection.query(&format!("SELECT seq, position, op, key, new_row, cursor FROM {changes}"))?;
        match response.error {
            Some(error) if error.code == "55T04" => return Ok(None),
            Some(error) if began.elapsed() > RECOVERY_TIME_MAX => bail!("{}: {}", error.code, error.message),
            Some(_) => {
                std::thread::sleep(Duration::from_millis(200));
                continue;
            }
            None => {}
        }
        for reply in response.replies {
            let Reply::Row(row) = reply else { continue };
            let [Some(seq), Some(position), Some(op), Some(key), new_row, Some(next)] = &row[..] else {
                bail!("it gave {row:?}")
            };
            cursor.clone_from(next);
            ensure!(*seq == (feed.len() + 1).to_string(), "change {seq} follows change {}", feed.len());
            ensure!(feed.last().is_none_or(|last| last.position <= *position), "change {seq} is out of order");
            let (key, new_row) = (key.parse()?, new_row.as_deref().unwrap_or("null").parse()?);
            feed.push(Change { position: position.clone(), op: op.clone(), key, new_row });
        }
        if feed.len() == before {
            return Ok(Some(feed));
        }
    }
}
