//! `tidemark bench`: loads the freight workload, offers it open-loop and checks the invariants.
//!
//! It speaks only the PostgreSQL protocol, so it drives PostgreSQL too. The figures cannot flatter the server:
//! arrivals take no notice of answers, a transaction is timed from when it was due, and one that is refused or
//! never finishes counts as an endless wait.
//!
//! This process is a `driver`. It loads and checks through `admin`, and has a `fleet` of `worker` processes hold the
//! terminals. Each keeps a `tally`, and the sum becomes the `report`. Drivers on several `hosts` keep in step through a
//! `meeting`. Only `freight` knows the schema.

mod admin;
mod cpu;
mod driver;
mod faults;
mod fleet;
mod freight;
mod hosts;
mod meeting;
mod options;
mod phases;
mod report;
mod spare_cores;
mod tally;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidemark_harness::{TemporaryCluster, Topology, interrupted};

use crate::driver::{Driver, Results, control};
use crate::freight::Freight;
use crate::freight::network::Network;
use crate::hosts::Placement;
pub use crate::options::Options;

/// The command line of `tidemark network`.
#[derive(Args)]
pub struct NetworkOptions {
    /// In place of a made-up network: a cluster file, or one that `bench` has built in, such as dense
    #[arg(conflicts_with_all = ["ports", "nodes", "partners", "seed"])]
    cluster: Option<PathBuf>,
    #[command(flatten)]
    network: Network,
    #[command(flatten)]
    placement: Placement,
}

impl NetworkOptions {
    pub fn to_toml(&self) -> Result<String> {
        let text = self.cluster.as_deref().map_or_else(|| Ok(self.network.to_toml()), |it| cluster_text(Some(it)))?;
        if self.placement.hosts.is_empty() { Ok(text) } else { self.placement.apply(&text) }
    }
}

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
    for site in options
        .sites
        .iter()
        .chain(options.surge.iter().map(|surge| &surge.site).filter(|it| *it != options::EVERY_SITE))
    {
        ensure!(topology.sites.contains(site), "no site is named {site}; there are {}", topology.sites.join(", "));
    }
    if options.sites.is_empty() {
        options.sites = topology.sites.clone();
    }
    hosts::check_hosts(&options.hosts)?;
    ensure!(options.host.iter().all(|host| options.hosts.contains(host)), "--host must be one of --hosts");
    let bench = Bench { freight: Arc::new(Freight::new(topology, options.records)), options: &options };
    let results = tokio::runtime::Runtime::new()?.block_on(bench.with_cluster(&cluster_text))?;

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
}

impl Bench<'_> {
    async fn with_cluster(&self, cluster_text: &str) -> Result<Results> {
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

    async fn measure(&self, endpoints_file: &Path) -> Result<Results> {
        Driver::join(self.options, self.freight.clone(), endpoints_file).await?.measure().await
    }
}

fn cluster_text(path: Option<&Path>) -> Result<String> {
    let Some(path) = path else { return Ok(freight::CLUSTERS[0].1.to_owned()) };
    match freight::CLUSTERS.iter().find(|(name, _)| path.with_extension("") == Path::new(name)) {
        Some((_, text)) if !path.is_file() => Ok((*text).to_owned()),
        None if path.with_extension("") == Path::new("world") && !path.is_file() => Ok(Network::WORLD.to_toml()),
        _ => std::fs::read_to_string(path).with_context(|| format!("cannot read the cluster file {}", path.display())),
    }
}
