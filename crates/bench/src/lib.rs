//! `tidemark bench`: loads the freight workload, offers it open-loop and checks the invariants.
//!
//! It speaks only the PostgreSQL protocol, so it drives PostgreSQL too. The figures cannot flatter the server:
//! arrivals take no notice of answers, a transaction is timed from when it was due, and one that is refused or
//! never finishes counts as an endless wait.
//!
//! This process is the coordinator. It loads and checks through `admin`, and has a `fleet` of `worker` processes hold
//! the terminals. Each keeps a `tally`, and the sum becomes the `report`. Only `freight` knows the schema.

mod admin;
mod cpu;
mod faults;
mod fleet;
mod freight;
mod options;
mod report;
mod spare_cores;
mod tally;
mod worker;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidemark_harness::{Control, Endpoints, TemporaryCluster, Topology, interrupted};
use tokio::time::Instant;

use crate::admin::Admin;
use crate::fleet::Fleet;
use crate::freight::Freight;
use crate::freight::invariants::Account;
pub use crate::freight::network::Network;
pub use crate::options::Options;
use crate::report::Report;
use crate::tally::Ledger;
use crate::worker::messages::Schedule;

/// Time for every worker to hear of a run before it starts.
const NOTICE: Duration = Duration::from_millis(200);

/// Fails if the benchmark could not be run, or an invariant is broken.
pub fn run(mut options: Options) -> Result<()> {
    if options.as_worker {
        return worker::run();
    }
    if options.cluster.is_none() {
        let running = options.endpoints.as_deref().map(control).transpose()?;
        options.cluster = running.map(|control| control.cluster_file()).filter(|file| file.is_file());
    }
    let cluster_text = cluster_text(options.cluster.as_deref())?;
    let topology = Topology::parse(&cluster_text).context("the cluster file is wrong")?;
    for site in options.sites.iter().chain(options.surge.iter().map(|surge| &surge.site)) {
        ensure!(topology.sites.contains(site), "no site is named {site}; there are {}", topology.sites.join(", "));
    }
    if options.sites.is_empty() {
        options.sites = topology.sites.clone();
    }
    // Small enough for any reader of the JSON to keep it exact.
    let seed = *options.seed.get_or_insert_with(|| rand::random::<u32>().into());
    let bench = Bench { freight: Arc::new(Freight::new(topology, options.records)), options: &options, seed };
    let results = tokio::runtime::Runtime::new()?.block_on(bench.with_cluster(&cluster_text))?;

    if let Some(path) = &options.json {
        let json = serde_json::to_string_pretty(&results)?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(results.violations.is_empty(), "invariants are broken:\n  {}", results.violations.join("\n  "));
    println!("the invariants hold, and the bookings match the answers given");
    if let [_, _, ..] = results.runs[..] {
        for run in &results.runs {
            println!("at {} a second: goodput {:.0}, {}", run.rate, run.overall.goodput, run.headline());
        }
    }
    if let Some(run) = results.runs.last() {
        println!("{}", run.headline());
    }
    Ok(())
}

struct Bench<'a> {
    options: &'a Options,
    freight: Arc<Freight>,
    seed: u64,
}

#[derive(Serialize)]
struct Results<'a> {
    options: &'a Options,
    load: Option<Load>,
    runs: Vec<Report>,
    violations: Vec<String>,
}

#[derive(Serialize)]
struct Load {
    rows: u64,
    seconds: f64,
}

impl<'a> Bench<'a> {
    async fn with_cluster(&self, cluster_text: &str) -> Result<Results<'a>> {
        if let Some(endpoints_file) = &self.options.endpoints {
            return tokio::select! { stop = interrupted() => stop, results = self.measure(endpoints_file) => results };
        }
        let cluster = TemporaryCluster::new(cluster_text)?;
        let work = async {
            eprintln!("starting {} sites in {}", self.options.sites.len(), cluster.control().dir.display());
            cluster.start_with(if self.options.tls { &["--tls"] } else { &[] }).await?;
            self.measure(&cluster.control().endpoints_file()).await
        };
        let results = tokio::select! { biased; stop = interrupted() => stop, results = work => results };
        let stopped = cluster.stop().await;
        results.and_then(|results| stopped.map(|()| results))
    }

    async fn measure(&self, endpoints_file: &Path) -> Result<Results<'a>> {
        let (options, endpoints) = (self.options, Endpoints::read(endpoints_file)?);
        let admin = Admin::new(&endpoints)?;
        let load = self.prepare(&admin).await?;
        let bookings_before = match load {
            Some(_) => vec![self.freight.initial_bookings(); options.sites.len()],
            None => admin.count_bookings(&options.sites).await?,
        };
        let check = async |ledgers: &BTreeMap<String, Ledger>| {
            eprintln!("checking the invariants");
            let ledger = |site| ledgers.get(site).copied().unwrap_or_default();
            let account =
                |(site, &bookings_before)| Account { site: String::clone(site), bookings_before, ledger: ledger(site) };
            let accounts = options.sites.iter().zip(&bookings_before).map(account).collect();
            admin.settle(&self.freight, accounts, Duration::from_secs(options.settle)).await
        };

        let mut results = Results { options, load, runs: Vec::new(), violations: Vec::new() };
        let mut ledgers = BTreeMap::new();
        // Drivers on other machines may be running already, and then nothing stands still to be checked.
        let alone = options.sites.len() == self.freight.topology.sites.len();
        if (results.load.is_some() && alone) || options.seconds == 0 {
            results.violations = check(&ledgers).await;
        }
        if options.seconds > 0 && results.violations.is_empty() {
            let mut fleet = Fleet::start(options, &self.freight, &endpoints, self.seed).await?;
            for &rate in &options.rate {
                results.runs.push(self.run_at(rate, &mut fleet, endpoints_file, &mut ledgers).await?);
            }
            drop(fleet);
            results.violations = check(&ledgers).await;
        }
        Ok(results)
    }

    async fn prepare(&self, admin: &Admin) -> Result<Option<Load>> {
        if self.options.no_load {
            return Ok(None);
        }
        let number = self.options.resume_load.unwrap_or_else(rand::random);
        if self.options.endpoints.is_some() {
            eprintln!("if the load is cut short, add --resume-load {number} to the same command within 24 hours");
        }
        let load_id = format!("bench {number} {}", self.options.records);
        if !self.options.no_schema {
            let (listed, own) = (&self.freight.topology.admin_sites, &self.options.sites[0]);
            admin.create_schema(listed.first().filter(|_| !listed.contains(own)).unwrap_or(own), &load_id).await?;
        }
        let began = Instant::now();
        let rows = admin.load(&self.freight, &self.options.sites, &load_id).await?;
        let seconds = began.elapsed().as_secs_f64();
        eprintln!("loaded {rows} rows in {seconds:.1} s");
        Ok(Some(Load { rows, seconds }))
    }

    async fn run_at(
        &self,
        rate: f64,
        fleet: &mut Fleet,
        endpoints_file: &Path,
        ledgers: &mut BTreeMap<String, Ledger>,
    ) -> Result<Report> {
        let Options { warmup, seconds, .. } = *self.options;
        eprintln!("connecting {} terminals", fleet.terminals);
        fleet.connect().await?;
        eprintln!("offering {rate} a second: {warmup} s to warm up, then {seconds} s measured; seed {}", self.seed);
        let surges = self.options.surge.clone();
        let schedule = Schedule { start: SystemTime::now() + NOTICE, rate, warmup, seconds, surges };
        let control = control(endpoints_file)?;
        let faults = faults::inject(&control, &self.options.fault, Instant::now() + NOTICE, warmup);
        let (measured, faults) = tokio::try_join!(fleet.run(&schedule, endpoints_file), faults)?;
        for (site, tally) in &measured.sites {
            ledgers.entry(site.clone()).or_default().add(tally.ledger);
        }
        let report = Report::new(&self.freight, &schedule, measured, faults);
        println!("{report}");
        Ok(report)
    }
}

/// If `tidemark up` wrote the endpoints, its folder is the one that they are in.
fn control(endpoints_file: &Path) -> Result<Control> {
    Ok(Control { dir: std::path::absolute(endpoints_file)?.with_file_name("") })
}

fn cluster_text(path: Option<&Path>) -> Result<String> {
    let Some(path) = path else { return Ok(freight::CLUSTERS[0].1.to_owned()) };
    match freight::CLUSTERS.iter().find(|(name, _)| path.with_extension("") == Path::new(name)) {
        Some((_, text)) if !path.is_file() => Ok((*text).to_owned()),
        None if path.with_extension("") == Path::new("world") && !path.is_file() => Ok(Network::WORLD.to_toml()),
        _ => std::fs::read_to_string(path).with_context(|| format!("cannot read the cluster file {}", path.display())),
    }
}
