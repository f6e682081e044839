//! The untimed work around a run: the schema, the initial rows and the checks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_harness::{Answer, Connection, Endpoints, Failure, Row, Target};
use tokio::task::JoinSet;

use crate::freight::{self, Freight, invariants};
use crate::tally::Ledger;

/// One makes and sends a batch while the other's commits.
const LOADERS_PER_SITE: usize = 2;
const RETRY_FOR: Duration = Duration::from_secs(60);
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

    pub async fn create_schema(&mut self, site: &str) -> Result<()> {
        let created = self.write(site, freight::SCHEMA, "").await;
        created.context("cannot create the schema; if it is there already, use --no-schema")
    }

    /// Loads the sites' initial rows, and returns how many they are.
    pub async fn load(&self, freight: &Arc<Freight>, sites: &[String]) -> Result<u64> {
        let style = ProgressStyle::with_template("loading {wide_bar} {human_pos} of {human_len} rows, {eta} left")?;
        let (bar, mut loaders) = (ProgressBar::new(0).with_style(style), JoinSet::new());
        for site in sites {
            let batches = VecDeque::from(freight.batches(site));
            bar.inc_length(batches.iter().map(|batch| batch.rows()).sum());
            let batches = Arc::new(Mutex::new(batches));
            for _ in 0..LOADERS_PER_SITE {
                let (mut admin, freight, site) = (self.clone(), freight.clone(), site.clone());
                let (batches, bar) = (batches.clone(), bar.clone());
                let next = move || batches.lock().expect("no loader panics").pop_front();
                loaders.spawn(async move {
                    while let Some(batch) = next() {
                        admin.write(&site, batch.statement(), &freight.copy_text(&site, &batch)).await?;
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

    /// Checks each site until its invariants hold or `patience` ends, since copies may trail. Returns what is wrong.
    /// Each site comes with the bookings that it began with, and what its terminals were told since.
    pub async fn settle(
        &self,
        freight: &Arc<Freight>,
        sites: Vec<(String, i64, Ledger)>,
        patience: Duration,
    ) -> Vec<String> {
        let (deadline, mut checks) = (Instant::now() + patience, JoinSet::new());
        for (site, bookings_before, ledger) in sites {
            let (mut admin, freight) = (self.clone(), freight.clone());
            checks.spawn(async move {
                loop {
                    let checked = invariants::check(&mut admin, &freight, &site, bookings_before, ledger).await;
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
        let mut answer = self.send(site, sql, "").await.with_context(|| format!("{sql} at {site}"))?;
        Ok(answer.outcomes.pop().unwrap_or_default().rows)
    }

    /// Repeats a write for as long as it is refused for a passing reason, and so is known to have had no effect.
    async fn write(&mut self, site: &str, sql: &str, copy: &str) -> Result<()> {
        let deadline = Instant::now() + RETRY_FOR;
        loop {
            let Err(failure) = self.send(site, sql, copy).await else { return Ok(()) };
            let passing = matches!(failure.code(), "40001" | "40P01" | "53T01" | "55T01" | "55T02" | "57014");
            if !passing || Instant::now() > deadline {
                return Err(failure).with_context(|| format!("at {site}"));
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// After any failure the next call tries another node.
    async fn send(&mut self, site: &str, sql: &str, copy: &str) -> Result<Answer, Failure> {
        let mut connection = match self.connections.remove(site) {
            Some(connection) => connection,
            None => self.connect(site).await?,
        };
        let answer = tokio::time::timeout(ANSWER_TIMEOUT, connection.copy_in(sql, copy.as_bytes())).await;
        let answer = answer.map_err(std::io::Error::from)??;
        self.connections.insert(site.to_owned(), connection);
        Ok(answer)
    }

    async fn connect(&mut self, site: &str) -> Result<Connection, Failure> {
        let target = self.targets.get(site).ok_or_else(|| std::io::Error::other("the endpoints lack this site"))?;
        self.next_node += 1;
        let mut connection = target.connect(self.next_node).await?;
        // A bulk write may wait longer than a terminal would.
        connection.query("SET statement_timeout = '600s'").await?;
        Ok(connection)
    }
}
