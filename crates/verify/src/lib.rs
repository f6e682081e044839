//! `tidemark verify`: records what real clients send and get back while faults strike, and judges the record.
//!
//! It knows the store only as its users do: by the PostgreSQL protocol, the command line and the published promises.
//! `run` makes a `record`, `judge` holds it to each promise, and `summary` and `timeline` show the result.

mod counters;
mod fault_log;
mod judge;
mod record;
mod run;
mod summary;
mod tags;
mod timeline;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use tidemark_harness::{Control, TemporaryCluster, interrupted};

use crate::record::Record;
use crate::run::{Episode, Settings};
use crate::summary::Summary;

const DEFAULT_CLUSTER: &str = include_str!("../cluster.toml");
const STANDBYS: &str = "[standby]\nNORTH = 'EAST'\nEAST = 'NORTH'\nWEST = 'SOUTH'\n";

#[derive(Args)]
pub struct Options {
    /// A cluster file [default: four sites of three nodes, with a cycle, a group and an interior site]
    pub cluster: Option<PathBuf>,
    /// Use the running cluster in this folder. It must have no tables yet, and its nodes will be killed and wiped
    #[arg(long, conflicts_with = "cluster")]
    pub dir: Option<PathBuf>,
    /// Run beside that cluster's other work: use only tables named verify_*, and make no faults. Make your own
    /// meanwhile, and judge the record afterwards with --fault-log
    #[arg(long, requires = "dir", conflicts_with = "faults")]
    pub beside: bool,
    /// Run nothing, but judge this record again
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "dir", "record"])]
    pub judge: Option<PathBuf>,
    /// The faults that were made from outside while it was recorded; docs/verify.md has the format
    #[arg(long, value_name = "FILE", requires = "judge")]
    pub fault_log: Option<PathBuf>,
    /// Where to write the record. Its timeline goes beside it, as SVG [default: verify-SEED.jsonl]
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// How long to keep starting new faults. The default is about enough for every kind
    #[arg(long, default_value_t = 130, value_parser = clap::value_parser!(u64).range(1..=3000))]
    pub seconds: u64,
    /// Fixes the faults and the clients' choices [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Only these kinds of fault; with no value, none [default: all]
    #[arg(long, value_delimiter = ',', num_args = 0..=1)]
    pub faults: Option<Vec<Episode>>,
    /// Clients at each node with a mixed load, beside one that reads, one that writes locally, one on the feeds and two
    /// on indexes
    #[arg(long, default_value_t = 4)]
    pub clients: usize,
    /// More clients at each node, with counters and predicates, so that the store can give tables summaries
    #[arg(long, value_name = "CLIENTS", default_value_t = 0)]
    pub counters: usize,
    /// The default cluster's setting `lanes`
    #[arg(long, value_parser = ["auto", "on", "off"], conflicts_with_all = ["cluster", "dir"])]
    pub lanes: Option<String>,
    /// The default cluster's setting `outages`
    #[arg(long, value_parser = ["refuse", "carry"], conflicts_with_all = ["cluster", "dir"])]
    pub outages: Option<String>,
    /// Give three of the default cluster's sites a standby. Some writes wait for it, as in any cluster that has one
    #[arg(long, conflicts_with_all = ["cluster", "dir"])]
    pub standbys: bool,
    /// Let the default cluster's sites write each other's rows, and forward about a quarter of the writes
    #[arg(long, conflicts_with_all = ["cluster", "dir", "open_fences"])]
    pub forward: bool,
    /// Have writers read the copies that come up a backedge for only 3 s in every 45, so that fences open and close
    #[arg(long)]
    pub open_fences: bool,
    /// Change the placement with `tidemark apply` all the while: drop and fill copies, reorder the sites, set the lanes
    #[arg(long, conflicts_with_all = ["beside", "open_fences"])]
    pub reshape: bool,
    /// The mean pause between a client's requests
    #[arg(long, value_name = "MS", default_value_t = 25)]
    pub pause: u64,
}

/// Fails if a promise is broken, or the run could not be made.
pub fn run(options: Options) -> Result<()> {
    if let Some(path) = &options.judge {
        return judge_file(path, options.fault_log.as_deref());
    }
    let settings = Settings {
        seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        seconds: options.seconds,
        clients: options.clients,
        bookers: options.counters,
        pause: Duration::from_millis(options.pause),
        is_beside: options.beside,
        opens_fences: options.open_fences,
        forwards: options.forward,
        reshapes: options.reshape,
        episodes: options.faults.unwrap_or_else(|| Episode::value_variants().to_vec()),
    };
    let path = options.record.unwrap_or_else(|| format!("verify-{}.jsonl", settings.seed).into());
    eprintln!("seed {}; recording to {}", settings.seed, path.display());
    let runtime = tokio::runtime::Runtime::new()?;
    if let Some(dir) = options.dir {
        runtime.block_on(run::record(&Control { dir }, &settings, &path))?;
        if options.beside {
            println!("recorded; now run `tidemark verify --judge {} --fault-log FILE`", path.display());
            return Ok(());
        }
        return judge_file(&path, None);
    }
    let text = match &options.cluster {
        Some(file) => std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?,
        None => format!(
            "{DEFAULT_CLUSTER}\n{}{}[settings]\nlanes = {:?}\noutages = {:?}\n",
            if options.standbys { STANDBYS } else { "" },
            if options.forward { "[accepts_writes]\n'*' = ['*']\n" } else { "" },
            options.lanes.as_deref().unwrap_or("auto"),
            options.outages.as_deref().unwrap_or("refuse")
        ),
    };
    runtime.block_on(on_new_cluster(&text, &settings, &path))
}

async fn on_new_cluster(cluster_text: &str, settings: &Settings, path: &Path) -> Result<()> {
    let cluster = TemporaryCluster::new(cluster_text)?;
    let mut recorded = tokio::select! { biased; stop = interrupted() => stop, started = cluster.start() => started };
    if recorded.is_ok() {
        recorded = run::record(&cluster.control(), settings, path).await;
    }
    let was_interrupted = recorded.as_ref().is_err_and(|error| error.is::<tidemark_harness::Interrupted>());
    let judged = recorded.and_then(|()| judge_file(path, None));
    if judged.is_ok() || was_interrupted {
        return cluster.stop().await.and(judged);
    }
    match cluster.stop_and_keep().await {
        Ok(dir) => eprintln!("the nodes' logs and data are kept in {}", dir.display()),
        Err(error) => eprintln!("{error:#}"),
    }
    judged
}

fn judge_file(path: &Path, fault_log: Option<&Path>) -> Result<()> {
    let mut record = Record::read(path)?;
    if let Some(log) = fault_log {
        record.phases.extend(fault_log::read(log, &record.layout)?);
    }
    let (verdict, picture) = (judge::judge(&record), path.with_extension("svg"));
    println!("{}", Summary(&record, &verdict));
    if record.layout.is_reshaped {
        println!("{} changes of placement came into force", record.reshapings.len());
    }
    std::fs::write(&picture, timeline::draw(&record, &verdict))
        .with_context(|| format!("cannot write {}", picture.display()))?;
    println!("the timeline is in {}", picture.display());
    let count = verdict.anomalies.len();
    ensure!(count == 0, "{count} anomalies; `tidemark verify --judge {}` judges this record again", path.display());
    ensure!(
        verdict.not_replayed.is_empty(),
        "no anomaly in what was judged, but some promises were skipped: no node has the whole of some feed"
    );
    println!("no anomaly");
    Ok(())
}
