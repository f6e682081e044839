//! The command line of `tidemark bench`. It is kept stable, so that commits can be compared.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, ValueEnum};
use serde::{Deserialize, Serialize};

use crate::freight::transactions::{Kind, Style};

/// In place of a site's name in `--surge`.
pub const EVERY_SITE: &str = "*";

#[derive(Args, Serialize)]
pub struct Options {
    /// A cluster file, or one that is built in: cluster, acyclic, mutual, dense or world [default: the one that --endpoints
    /// belongs to, or else cluster]
    pub cluster: Option<PathBuf>,
    /// Drive the running Tidemark or PostgreSQL servers in this endpoints.json, instead of starting a cluster
    #[arg(long, value_name = "FILE")]
    pub endpoints: Option<PathBuf>,
    /// Start the cluster with TLS, between nodes and for terminals. With --endpoints, the connection strings decide
    #[arg(long, conflicts_with = "endpoints")]
    pub tls: bool,
    /// The schema is there already
    #[arg(long, requires = "endpoints")]
    pub no_schema: bool,
    /// The schema and the rows are there already, loaded with the same --records
    #[arg(long, requires = "endpoints")]
    pub no_load: bool,
    /// Finish the load that printed this number when it began. Tidemark skips the batches that it has
    #[arg(long, value_name = "NUMBER", requires = "endpoints", conflicts_with = "no_load")]
    pub resume_load: Option<u32>,
    /// Load, drive and check only these sites, each with its usual part of the rate and the terminals
    #[arg(long, value_delimiter = ',', requires = "endpoints")]
    pub sites: Vec<String>,
    /// Drive from all these machines at once. Run the same command on each, with its own --host; the first reports for all
    #[arg(long, value_delimiter = ',', requires_all = ["endpoints", "host"])]
    pub hosts: Vec<String>,
    /// Which of --hosts this machine is. It drives the sites that have nodes on it, and a part of those that have none on any
    #[arg(long, requires = "hosts")]
    pub host: Option<String>,
    /// Where the first of --hosts waits for the others
    #[arg(long, value_name = "PORT", default_value_t = 4124, requires = "hosts")]
    pub meeting_port: u16,
    /// Rows that all sites own together
    #[arg(long, default_value_t = 6_000_000)]
    pub records: u64,
    /// Transactions offered each second, over all sites. Several, separated by commas, are run in turn
    #[arg(long, value_delimiter = ',', default_value = "25000", value_parser = amount)]
    pub rate: Vec<f64>,
    /// Connections, over all sites
    #[arg(long, default_value_t = 30_000)]
    pub terminals: usize,
    /// The length of the measured window; 0 only loads and checks
    #[arg(long, default_value_t = 30)]
    pub seconds: u64,
    /// Seconds of load before the window
    #[arg(long, default_value_t = 10)]
    pub warmup: u64,
    /// Seconds that a terminal waits for an answer. Then the outcome is unknown, and it connects again
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub timeout: u64,
    /// Seconds that the copies get to catch up before an invariant counts as broken
    #[arg(long, default_value_t = 60)]
    pub settle: u64,
    /// Fixes the arrivals and the transactions [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Also write the report to this file, with a timeline
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Multiply a site's rate for a while, from FROM seconds into the window, e.g. CNSHA:4:10:10, or '*:2:10:10' for every site
    #[arg(long, value_name = "SITE:FACTOR:FROM:SECONDS", value_parser = surge)]
    pub surge: Vec<Surge>,
    /// Run `tidemark fault ARGS` AT seconds into the window; leader@SITE names the node that leads a site, and
    /// `last` the node that it last named, e.g. '10:kill leader@CNSHA' and '20:start last'
    #[arg(long, value_name = "AT:ARGS", value_parser = fault, allow_hyphen_values = true)]
    pub fault: Vec<TimedFault>,
    /// The weights of the kinds to run, of which bulk writes 10 to 2,000 copied rows [default: quote=45,book=28,cancel=20,replan=4,lease=3]
    #[arg(long, value_name = "KIND=WEIGHT", value_delimiter = ',', value_parser = weight)]
    pub mix: Vec<(Kind, f64)>,
    /// How bookings are sent
    #[arg(long, value_enum, default_value_t)]
    pub style: Style,
    /// Have terminals name sailings.free in tidemark.counters. The room that a booking is shown is then outside the serial order
    #[arg(long)]
    pub counters: bool,
    /// Have terminals name sailings.free in tidemark.busy_columns. A booking may then be ordered before a partner's that was just answered
    #[arg(long, conflicts_with = "counters")]
    pub busy_columns: bool,
    /// Milliseconds that a terminal pauses before each statement that follows a BEGIN, as an application that has work to do
    #[arg(long, value_name = "MS", default_value = "0", value_parser = amount)]
    pub pause: f64,
    /// Ask for the position of every write and what it waited for, instead of one in 32. The counts of stale plans and
    /// of local writes are then exact, and the servers have one more query to answer for each write
    #[arg(long)]
    pub every_receipt: bool,
    /// Send a new request id with every write, in the same round trip
    #[arg(long)]
    pub request_ids: bool,
    /// Have terminals ask for their site's leader, with tidemark.prefer_leader, instead of spreading over its nodes
    #[arg(long)]
    pub at_leader: bool,
    /// The Zipf exponent of voyages and pools; 0 spreads the load evenly [default: 1.01 and 1.5]
    #[arg(long, value_parser = amount)]
    pub skew: Option<f64>,
    /// Processes that share the terminals [default: as the rate and the limit on open files call for]
    #[arg(long)]
    pub workers: Option<std::num::NonZeroUsize>,
    #[arg(long, hide = true)]
    #[serde(skip)]
    pub as_worker: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surge {
    pub site: String,
    pub factor: f64,
    pub from: f64,
    pub seconds: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct TimedFault {
    /// Seconds into the window; negative in the warm-up.
    pub at: f64,
    pub arguments: Vec<String>,
}

fn amount(text: &str) -> Result<f64> {
    text.parse().ok().filter(|number| (0.0..1e9).contains(number)).context("expected a number, 0 or more")
}

fn surge(text: &str) -> Result<Surge> {
    let [site, factor, from, seconds] = text.split(':').collect::<Vec<_>>()[..] else {
        bail!("expected SITE:FACTOR:FROM:SECONDS, such as CNSHA:4:10:10");
    };
    Ok(Surge { site: site.to_owned(), factor: amount(factor)?, from: amount(from)?, seconds: amount(seconds)? })
}

fn fault(text: &str) -> Result<TimedFault> {
    let (at, arguments) = text.split_once(':').context("expected AT:ARGS, such as '10:kill leader@CNSHA'")?;
    let at = at.strip_prefix('-').map_or_else(|| amount(at), |before| amount(before).map(|seconds| -seconds))?;
    ensure!(!arguments.trim().is_empty(), "expected the arguments of `tidemark fault` after the colon");
    Ok(TimedFault { at, arguments: arguments.split_whitespace().map(String::from).collect() })
}

fn weight(text: &str) -> Result<(Kind, f64)> {
    let (kind, weight) = text.split_once('=').context("expected KIND=WEIGHT, such as book=28")?;
    let kind =
        Kind::from_str(kind, true).map_err(|_| anyhow!("the kinds are quote, book, cancel, replan, lease and bulk"))?;
    Ok((kind, amount(weight)?))
}
