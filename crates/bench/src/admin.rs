//! The untimed work around a run: the schema, the initial rows and the checks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_harness::{Answer, Connection, Endpoints, Failure, Row, Target, Writer};
use tokio::task::JoinSet;

use crate::freight::invariants::{self, Account};
use crate::freight::{self, Freight};

/// One makes and sends a batch while the other's commits.
const LOADERS_PER_SITE: usize = 2;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(900);

/// A connection to each site, made when first needed. A clone has its own.
pub struct Admin {
    targets: Arc<BTreeMap<String, Target>>,
    connections: BTreeMap<String, Connection>,
    next_node: usize,
}

impl Clone for Admin {
    fn clone(&self) -> Self {
        Self { targets: self.targets.clone(), connections: BTreeMap::new(), next_node: 0 }
    }
}

impl Admin {
    pub fn new(endpoints: &Endpoints) -> Result<Self> {
        let targets = endpoints.sites.keys().map(|site| Ok((site.clone(), endpoints.direct(site)?)));
        Ok(Self { targets: Arc::new(targets.collect::<Result<_>>()?), connections: BTreeMap::new(), next_node: 0 })
    }

    pub async fn create_schema(&self, site: &str, load_id: &str) -> Result<()> {
        let created = self.writer(site, 0)?.write(&format!("{load_id} schema"), freight::SCHEMA, b"").await;
        created.context("cannot create the schema; if it is there already, use --no-schema")
    }

    /// Loads the sites' initial rows, and returns how many they are. The same `load_id` loads no batch twice.
    pub async fn load(&self, freight: &Arc<Freight>, sites: &[String], load_id: &str) -> Result<u64> {
        let style = ProgressStyle::with_template("loading {wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
        let (bar, mut loaders) = (ProgressBar::new(0).with_style(style), JoinSet::new());
        for site in sites {
            let batches = VecDeque::from_iter(freight.batches(site).into_iter().enumerate());
            bar.inc_length(batches.iter().map(|(_, batch)| batch.rows()).sum());
            let batches = Arc::new(Mutex::new(batches));
            for loader in 0..LOADERS_PER_SITE {
                let (mut writer, freight, site) = (self.writer(site, loader)?, freight.clone(), site.clone());
                let (batches, bar, load_id) = (batches.clone(), bar.clone(), load_id.to_owned());
                let next = move || batches.lock().expect("no loader panics").pop_front();
                loaders.spawn(async move {
                    while let Some((number, batch)) = next() {
                        let (id, rows) = (format!("{load_id} {number}"), freight.copy_text(&site, &batch));
                        let written = writer.write(&id, batch.statement(), rows.as_bytes()).await;
                        written.with_context(|| format!("at {site}"))?;
                        bar.inc(batch.rows());
                    }
                    anyhow::Ok(())
                });
            }
        }
        while let Some(loaded) = loaders.join_next().await {
            loaded?.context("cannot load the rows; if they are there already, use --no-load")?;
        }
        bar.finish_and_clear();
        Ok(bar.position())
    }

    /// Counts at all sites at once, since each count is a long scan.
    pub async fn count_bookings(&self, sites: &[String]) -> Result<Vec<i64>> {
        let start = |site: &String| {
            let (mut admin, site) = (self.clone(), site.clone());
            tokio::spawn(async move { invariants::count_bookings(&mut admin, &site).await })
        };
        let mut counts = Vec::new();
        for count in Vec::from_iter(sites.iter().map(start)) {
            counts.push(count.await??);
        }
        Ok(counts)
    }

    /// Checks each site until its invariants hold or `patience` ends, since copies may trail. Returns what is wrong.
    pub async fn settle(&self, freight: &Arc<Freight>, accounts: Vec<Account>, patience: Duration) -> Vec<String> {
        let (deadline, mut checks) = (Instant::now() + patience, JoinSet::new());
        for account in accounts {
            let (mut admin, freight) = (self.clone(), freight.clone());
            checks.spawn(async move {
                loop {
                    let checked = invariants::check(&mut admin, &freight, &account).await;
                    let site = &account.site;
                    let wrong = checked.unwrap_or_else(|error| vec![format!("{site}: cannot be checked: {error:#}")]);
                    if wrong.is_empty() || Instant::now() > deadline {
                        return wrong;
                    }
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            });
        }
        let mut wrong = checks.join_all().await.concat();
        wrong.sort();
        wrong
    }

    pub async fn rows(&mut self, site: &str, sql: &str) -> Result<Vec<Row>> {
        let mut answer = self.send(site, sql).await.with_context(|| format!("{sql} at {site}"))?;
        Ok(answer.outcomes.pop().unwrap_or_default().rows)
    }

    fn writer(&self, site: &str, first_node: usize) -> Result<Writer> {
        let target = self.targets.get(site).with_context(|| format!("the endpoints lack {site}"))?;
        Ok(Writer::new(target.clone(), first_node))
    }

    /// After any failure the next call tries another node.
    async fn send(&mut self, site: &str, sql: &str) -> Result<Answer, Failure> {
        let mut connection = match self.connections.remove(site) {
            Some(connection) => connection,
            None => self.connect(site).await?,
        };
        let answer = tokio::time::timeout(ANSWER_TIMEOUT, connection.query(sql)).await;
        let answer = answer.map_err(std::io::Error::from)??;
        self.connections.insert(site.to_owned(), connection);
        Ok(answer)
    }

    async fn connect(&mut self, site: &str) -> Result<Connection, Failure> {
        let target = self.targets.get(site).ok_or_else(|| std::io::Error::other("the endpoints lack this site"))?;
        self.next_node += 1;
        let mut connection = target.connect(self.next_node).await?;
        // A check may take longer than a terminal would wait.
        connection.query("SET statement_timeout = '600s'").await?;
        Ok(connection)
    }
}
