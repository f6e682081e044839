//! The coordinator's side of the workers: shares out the terminals, starts a run and adds up what comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tidemark_harness::Endpoints;
use tokio::io::BufReader;
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::Options;
use crate::cpu::{Usage, server_pids};
use crate::freight::Freight;
use crate::freight::transactions::{Generator, Traffic};
use crate::report::TimelinePoint;
use crate::tally::{Second, SiteTally};
use crate::worker::messages::{Order, Part, Reply, Schedule, Setup, receive, send};

/// Keeps a worker's one thread idle most of the time, so that it starts transactions when they are due.
const WORKER_RATE_MAX: f64 = 8_000.0;
/// How many statements the average transaction of the mix has, if bookings are sent a statement at a time.
const STEPWISE_STATEMENTS: f64 = 4.5;
/// Open files that a worker needs beside its terminals.
const SPARE_FILES: u64 = 128;
pub const PREFER_LEADER: &str = "-c tidemark.prefer_leader=on";

/// Dropping it ends the workers.
pub struct Fleet {
    workers: Vec<Worker>,
    pub terminals: usize,
}

/// All that one run gave.
#[derive(Default, Serialize, Deserialize)]
pub struct Measured {
    pub sites: BTreeMap<String, SiteTally>,
    /// Each second from the start of the warm-up, with the cores that the servers used in it.
    pub seconds: Vec<(Second, f64)>,
    /// The most by which a driver's times may be off, once they are on the first host's clock.
    pub clock_doubt: Duration,
    pub server_cpu_seconds: f64,
    pub driver_cpu_seconds: f64,
}

struct CpuSample {
    servers: Usage,
    workers: Usage,
}

struct Worker {
    process: Child,
    orders: ChildStdin,
    replies: BufReader<ChildStdout>,
}

impl Measured {
    /// Adds what another machine's driver measured in the same run.
    pub fn add(&mut self, other: &Self) {
        other.sites.iter().for_each(|(site, tally)| self.sites.entry(site.clone()).or_default().add(tally));
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), Default::default);
        for ((second, cores), (other, other_cores)) in self.seconds.iter_mut().zip(&other.seconds) {
            second.add(other);
            *cores += other_cores;
        }
        self.clock_doubt = self.clock_doubt.max(other.clock_doubt);
        self.server_cpu_seconds += other.server_cpu_seconds;
        self.driver_cpu_seconds += other.driver_cpu_seconds;
    }
}

impl Fleet {
    pub async fn start(
        options: &Options,
        own_sites: &[String],
        freight: &Freight,
        endpoints: &Endpoints,
        seed: u64,
    ) -> Result<Self> {
        let traffic = Traffic { mix: options.mix.clone(), skew: options.skew, style: options.style };
        let mut sites = Vec::new();
        for site in own_sites {
            let (share, mut target) = (freight.topology.shares[site], endpoints.nodes(site)?);
            let settings = [
                (options.at_leader, PREFER_LEADER),
                (options.counters, "-c tidemark.counters=sailings.free"),
                (options.busy_columns, "-c tidemark.busy_columns=sailings.free"),
            ];
            let settings = Vec::from_iter(settings.iter().filter(|it| it.0).map(|it| it.1));
            target.login.options = (!settings.is_empty()).then(|| settings.join(" "));
            if share > 0.0 && Generator::new(freight, site, &traffic).is_some() {
                let count = target.addresses.len().max((options.terminals as f64 * share).round() as usize);
                sites.push(Part { site: site.clone(), target, terminals: (0..count).collect(), share });
            }
        }
        if sites.is_empty() {
            return Ok(Self { workers: Vec::new(), terminals: 0 });
        }
        let terminals = sites.iter().map(|site| site.terminals.len()).sum();
        let rate = options.rate.iter().copied().fold(0.0, f64::max) * sites.iter().map(|site| site.share).sum::<f64>();
        let count = worker_count(options, terminals, sites.len(), rate);

        let mut workers = Vec::new();
        for index in 0..count {
            let parts: Vec<_> = sites.iter().filter_map(|site| slice(site, index, count)).collect();
            // Drivers on other machines may be given the same seed, but drive other sites.
            let first_site = freight.topology.sites.iter().take_while(|site| **site != sites[0].site).count();
            let seed = seed ^ (index as u64) << 48 ^ (first_site as u64) << 32;
            let (freight, traffic) = (freight.clone(), traffic.clone());
            let (protocol, answer_timeout) = (endpoints.protocol, Duration::from_secs(options.timeout));
            let Options { every_receipt, request_ids, .. } = *options;
            let pause = Duration::from_secs_f64(options.pause / 1e3);
            let setup =
                Setup { pause, freight, traffic, protocol, answer_timeout, every_receipt, request_ids, parts, seed };
            workers.push(Worker::start(&setup).await?);
        }
        Ok(Self { workers, terminals })
    }

    pub async fn connect(&mut self) -> Result<()> {
        self.order(&Order::Connect).await?;
        self.replies().await.map(drop)
    }

    pub async fn run(&mut self, schedule: &Schedule, endpoints_file: &Path) -> Result<Measured> {
        self.order(&Order::Run(schedule.clone())).await?;
        let pids: BTreeSet<_> = self.workers.iter().filter_map(|worker| worker.process.id()).collect();
        let sample = || {
            let servers = server_pids(endpoints_file);
            crate::spare_cores::place(&pids, &servers);
            CpuSample { servers: Usage::of(&servers), workers: Usage::of(&pids) }
        };
        let (mut measured, mut before) = (Measured::default(), sample());
        for number in (1..=schedule.load_seconds()).take_while(|_| !pids.is_empty()) {
            let mut second = Second::default();
            for reply in self.replies().await? {
                let Reply::Second(part) = reply else { bail!("a worker is out of step") };
                second.add(&part);
            }
            let (now, end) = (sample(), number as i64 - schedule.warmup as i64);
            let point = TimelinePoint::new(end, &second, now.servers.seconds_since(&before.servers));
            if (1..=schedule.seconds as i64).contains(&end) {
                measured.server_cpu_seconds += point.server_cores;
                measured.driver_cpu_seconds += now.workers.seconds_since(&before.workers);
            }
            eprintln!("{point}");
            measured.seconds.push((second, point.server_cores));
            before = now;
        }
        for reply in self.replies().await? {
            let Reply::Finished(sites) = reply else { bail!("a worker is out of step") };
            sites.into_iter().for_each(|(site, tally)| measured.sites.entry(site).or_default().add(&tally));
        }
        Ok(measured)
    }

    async fn order(&mut self, order: &Order) -> Result<()> {
        for worker in &mut self.workers {
            send(&mut worker.orders, order).await?;
        }
        Ok(())
    }

    async fn replies(&mut self) -> Result<Vec<Reply>> {
        let mut replies = Vec::new();
        for worker in &mut self.workers {
            match receive(&mut worker.replies).await.context("a worker failed")? {
                Reply::Failed(reason) => bail!(reason),
                reply => replies.push(reply),
            }
        }
        Ok(replies)
    }
}

impl Worker {
    async fn start(setup: &Setup) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "--as-worker"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.kill_on_drop(true).spawn().context("cannot start a worker")?;
        let mut orders = process.stdin.take().expect("it is piped");
        let replies = BufReader::new(process.stdout.take().expect("it is piped"));
        send(&mut orders, setup).await?;
        Ok(Self { process, orders, replies })
    }
}

/// Enough for the rate, and for each worker to stay inside the limit on open files as it stands.
fn worker_count(options: &Options, terminals: usize, sites: usize, rate: f64) -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Rounding may give a worker one more terminal of each site.
    let for_files = (terminals as u64).div_ceil(files.saturating_sub(SPARE_FILES + sites as u64).max(1)) as usize;
    // A worker that falls behind keeps blocks open, and with them the rows that others are waiting for.
    let rate = if options.style.is_stepwise() { rate * STEPWISE_STATEMENTS } else { rate };
    let for_rate = options.workers.map_or((rate / WORKER_RATE_MAX).ceil() as usize, usize::from);
    for_rate.clamp(1, terminals).max(for_files)
}

/// Worker `index`'s part of a site, if it gets any. The load goes with the terminals.
fn slice(site: &Part, index: usize, workers: usize) -> Option<Part> {
    let count = site.terminals.len();
    let terminals = site.terminals[count * index / workers..count * (index + 1) / workers].to_vec();
    let share = site.share * terminals.len() as f64 / count as f64;
    (!terminals.is_empty()).then(|| Part { site: site.site.clone(), target: site.target.clone(), terminals, share })
}
