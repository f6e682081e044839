//! The replay test: random SQL on a real cluster under faults, checked against PostgreSQL 15.
//!
//! Clients at every site send random transactions (`workload`, `client`) while nodes are killed, paused and cut off
//! (`faults`). Afterwards every node's rows are read, and the change feeds collected (`feed`). The `judge` then sends the
//! transactions that committed to PostgreSQL, one at a time in the order of `tidemark.position`, and compares every answer.
//! The last reads are replayed like any other, so a refused transaction that left a trace makes them differ.
//!
//! It sees the cluster only as a user does, so it can be run on any build. docs/replay.md says how.

mod client;
mod cluster;
mod faults;
mod feed;
mod history;
mod judge;
mod layout;
mod report;
mod script;
mod wire;
mod workload;

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use clap::builder::PossibleValuesParser;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::client::Client;
use crate::cluster::{Cluster, Node, User};
use crate::faults::Fault;
use crate::history::Record;
use crate::judge::Anomalies;
use crate::layout::{Holdings, TABLES};
use crate::script::{Effect, Position, Statement};
use crate::workload::{Dice, Mix, SCHEMA, Workload};

/// However busy the machine, each site must commit this many random requests before the run ends.
const COMMITS_PER_SITE_MIN: usize = 100;

/// Runs random SQL on a real cluster under faults, and replays what committed on PostgreSQL
#[derive(clap::Parser)]
pub struct Options {
    /// The `tidemark` to test
    #[arg(long, value_name = "FILE")]
    program: PathBuf,

    /// For how long clients send and faults strike
    #[arg(long, default_value_t = 120)]
    seconds: u64,

    /// Fixes the faults and each client's choices, but not how the processes interleave
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    seed: u64,

    /// A cluster file [default: crates/replay/cluster.toml]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,

    /// TOML to merge into the cluster file, such as 'settings.fences = "own"'. It may be given several times
    #[arg(long, value_name = "TOML")]
    set: Vec<String>,

    /// Holds the faults back until some site has a late lane, and fails if none gets one
    #[arg(long)]
    await_late_lane: bool,

    #[arg(long, value_enum, default_value_t = Mix::Everything)]
    mix: Mix,

    /// Kinds of statement, or features, to leave out
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(workload::skippable_names()))]
    skip: Vec<String>,

    #[arg(long, value_enum, value_delimiter = ',', default_values_t = Fault::value_variants().to_vec())]
    faults: Vec<Fault>,

    /// A fault that is dealt before all others, and lasts as long as any may
    #[arg(long, value_enum)]
    first_fault: Option<Fault>,

    /// How long a fault may last. Most are shorter
    #[arg(long, value_name = "SECONDS", default_value_t = 6)]
    longest_fault: u64,

    /// Clients at each site
    #[arg(long, default_value_t = 4)]
    clients: usize,

    /// Lets the sites write each other's rows, and gives each this many more clients, whose requests are another site's
    #[arg(long, value_name = "CLIENTS", default_value_t = 0)]
    guests: usize,

    /// Each node's memory budget
    #[arg(long, value_name = "MIB", default_value_t = 64)]
    memory: u64,

    /// The size of the largest value. The largest statement writes four rows for each KiB of it
    #[arg(long, value_name = "KIB", default_value_t = 1024)]
    value_size: usize,

    /// How many cases of each kind of anomaly to print
    #[arg(long, default_value_t = 3)]
    show: usize,
}

/// What all clients share.
struct Run<'a> {
    options: &'a Options,
    cluster: &'a Cluster,
    numbers: AtomicI64,
    latest: Mutex<Position>,
    records: Mutex<Vec<Record>>,
}

/// Prints its progress and findings to stderr. Fails if there is any anomaly, and then keeps the nodes' logs and data.
pub fn run(options: &Options) -> Result<()> {
    eprintln!("seed {}", options.seed);
    let mut cluster = Cluster::start(&options.program, &cluster_file(options)?, SCHEMA, options.memory)?;
    let verdict = record_and_judge(options, &cluster);
    verdict.with_context(|| format!("seed {} failed; see {}", options.seed, cluster.keep_folder().display()))
}

fn record_and_judge(options: &Options, cluster: &Cluster) -> Result<()> {
    let run = Run { options, cluster, numbers: 1.into(), latest: Mutex::default(), records: Mutex::default() };
    run.at_each_site(|client| {
        let request = client.workload.first_rows();
        client.insist(request)
    })?;
    run.load_under_faults()?;
    run.read_final_state()?;
    if !options.skip.iter().any(|name| name == "ddl") {
        run.reuse_prepared_statements()?;
    }
    // After the last read, so that the feeds have every write that any read can have seen.
    let feeds = feed::collect(cluster, &run.latest.lock())?;

    let (records, mut anomalies) = (run.records.into_inner(), Anomalies::default());
    cluster.panics()?.iter().for_each(|panic| anomalies.add("a node panicked", panic));
    cluster.run("down")?;
    let commits = judge::judge(&records, &feeds, &mut anomalies)?;
    judge::guests::check(&records, &cluster.topology, &mut anomalies);
    report::print_coverage(&records, &commits);
    report::print_anomalies(&anomalies, options.show);
    if !anomalies.0.is_empty() {
        bail!("{}", Vec::from_iter(anomalies.0.into_keys()).join("; "));
    }
    eprintln!("no anomaly");
    Ok(())
}

impl Run<'_> {
    fn load_under_faults(&self) -> Result<()> {
        let (options, sites, is_over) = (self.options, &self.cluster.topology.sites, &AtomicBool::new(false));
        thread::scope(|scope| {
            for (site, stream) in sites.iter().cycle().zip(1..).take(sites.len() * (options.clients + 1)) {
                // The first client of each site changes the schema.
                let changes_schema = stream <= sites.len() as u64;
                scope.spawn(move || {
                    let mut client = self.client(self.cluster.nodes_of(site), stream);
                    if !changes_schema && client.workload.dice.chance(0.5) {
                        client.user = User::Writer;
                    }
                    while !is_over.load(Ordering::Relaxed) {
                        if changes_schema { self.change_schema_sometimes(&mut client) } else { client.send_random() }
                    }
                    self.records.lock().append(&mut client.records);
                });
            }
            for (index, stream) in (0..sites.len() * options.guests).zip(1000..) {
                let owner = &sites[(index + 1 + index / sites.len() % (sites.len() - 1)) % sites.len()];
                scope.spawn(move || {
                    let mut client = self.client(self.cluster.nodes_of(&sites[index % sites.len()]), stream);
                    (client.workload.dice.holdings.site, client.workload.is_guest) = (owner, true);
                    client.user = User::Writer;
                    while !is_over.load(Ordering::Relaxed) {
                        client.send_random();
                    }
                    self.records.lock().append(&mut client.records);
                });
            }
            let longest = Duration::from_secs(options.longest_fault);
            let ready = if options.await_late_lane { self.cluster.await_late_lane() } else { Ok(()) };
            let end = Instant::now() + Duration::from_secs(options.seconds);
            let struck = ready.and_then(|()| {
                faults::strike_until(self.cluster, options.first_fault, &options.faults, longest, end, self.random(0))
            });
            is_over.store(true, Ordering::Relaxed);
            struck
        })?;
        self.at_each_site(|client| {
            let (site, began) = (client.workload.dice.holdings.site, Instant::now());
            let commits = |records: &[Record]| {
                let attempts =
                    records.iter().filter(|record| record.request.site == site).flat_map(|one| &one.attempts);
                attempts.filter(|attempt| attempt.outcome.position().is_some()).count()
            };
            let earlier = commits(&self.records.lock());
            while earlier + commits(&client.records) < COMMITS_PER_SITE_MIN {
                ensure!(began.elapsed() < 3 * cluster::RECOVERY_TIME_MAX, "{site} commits next to nothing");
                client.send_random();
            }
            Ok(())
        })
    }

    /// All sites together make at most three changes a second, or in the bookings mix a tenth of that.
    fn change_schema_sometimes(&self, client: &mut Client) {
        thread::sleep(Duration::from_millis(100));
        let share = if self.options.mix == Mix::Bookings { 0.02 } else { 0.2 };
        if client.workload.uses("ddl", share / self.cluster.topology.sites.len() as f64) {
            let request = client.workload.schema_change();
            client.send(request);
        }
        if client.workload.uses("migration", share / 2.0)
            && let Some(request) = client.workload.migration()
        {
            client.send(request);
        }
    }

    /// Has each site commit one more write, and then reads all that each node holds, after all of those.
    fn read_final_state(&self) -> Result<()> {
        self.at_each_site(|client| {
            let request = client.workload.stamp();
            client.insist(request)
        })?;
        let end = self.latest.lock().clone();
        self.in_parallel(self.cluster.nodes.iter().map(|node| vec![node]), |client| {
            for table in &TABLES {
                let text = format!(
                    "SELECT {} FROM {} WHERE {{held}} ORDER BY {}",
                    table.columns,
                    table.name,
                    table.key.join(", ")
                );
                let statement = client.workload.dice.over_held_rows(table.name, Statement::plain(text));
                let request = client.workload.read_after(&end, statement);
                client.insist(request)?;
            }
            for text in workload::HOME_LISTINGS {
                let request = client.workload.read_after(&end, Statement::plain(text));
                client.insist(request)?;
            }
            Ok(())
        })
    }

    /// Has each node run the same prepared statements before and after a change to the function and the table that they
    /// use. Random requests do that too, but need not come to every node.
    fn reuse_prepared_statements(&self) -> Result<()> {
        let mut readers = Vec::from_iter(self.cluster.nodes.iter().map(|node| self.client(vec![node], u64::MAX)));
        for _ in ["before", "after"] {
            self.replace_definitions_everywhere()?;
            let changed = self.latest.lock().clone();
            self.at_each_site(|client| {
                let request = client.workload.scratch_row(&changed);
                client.insist(request)
            })?;
            let end = self.latest.lock().clone();
            for client in &mut readers {
                let scratch = "SELECT * FROM scratch WHERE port = $1 ORDER BY id";
                let scratch = Statement::new(Effect::Reads, scratch, [client.workload.dice.here()]);
                for statement in [Statement::plain("SELECT fee()"), scratch] {
                    let request = client.workload.prepared_read_after(&end, statement);
                    client.insist(request)?;
                }
            }
        }
        for mut client in readers {
            let connections = client.records.iter().flat_map(|record| &record.attempts).map(|one| one.connection);
            ensure!(HashSet::<_>::from_iter(connections).len() == 1, "a connection was lost with no fault in force");
            self.records.lock().append(&mut client.records);
        }
        Ok(())
    }

    /// Replaces `fee()` and `scratch`, again if need be, until an answer says that every site has the change.
    fn replace_definitions_everywhere(&self) -> Result<()> {
        let (site, began) = (&self.cluster.topology.admin_sites[0], Instant::now());
        let mut client = self.client(self.cluster.nodes_of(site), u64::MAX);
        loop {
            let request = client.workload.new_definitions();
            client.insist(request)?;
            // The answer to a repeat says nothing of the other sites.
            if client.records.last().is_some_and(|it| matches!(&it.attempts[..], [only] if !only.has_warning)) {
                self.records.lock().append(&mut client.records);
                return Ok(());
            }
            ensure!(began.elapsed() < cluster::RECOVERY_TIME_MAX, "with no fault in force, DDL gets a WARNING");
        }
    }

    fn at_each_site(&self, work: impl Fn(&mut Client) -> Result<()> + Sync) -> Result<()> {
        self.in_parallel(self.cluster.topology.sites.iter().map(|site| self.cluster.nodes_of(site)), work)
    }

    /// Runs `work` with one client for each list of nodes.
    fn in_parallel<'a>(
        &'a self,
        lists: impl Iterator<Item = Vec<&'a Node>>,
        work: impl Fn(&mut Client) -> Result<()> + Sync,
    ) -> Result<()> {
        let one = |nodes| {
            let mut client = self.client(nodes, u64::MAX);
            work(&mut client)?;
            self.records.lock().append(&mut client.records);
            Ok(())
        };
        thread::scope(|scope| {
            let threads: Vec<ScopedJoinHandle<_>> = lists.map(|nodes| scope.spawn(|| one(nodes))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a client does not panic"))
        })
    }

    fn client<'a>(&'a self, nodes: Vec<&'a Node>, stream: u64) -> Client<'a> {
        let dice = Dice {
            random: self.random(stream),
            holdings: Holdings { topology: &self.cluster.topology, site: &nodes[0].site },
            request: 0,
            remembered: HashMap::new(),
            value_bytes_max: self.options.value_size << 10,
            numbers: &self.numbers,
        };
        let workload = Workload { dice, mix: self.options.mix, skipped: &self.options.skip, is_guest: false };
        Client::new(self.cluster, nodes, workload, &self.latest)
    }

    fn random(&self, stream: u64) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(self.options.seed);
        random.set_stream(stream);
        random
    }
}

fn cluster_file(options: &Options) -> Result<String> {
    let text = match &options.cluster {
        Some(path) => std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?,
        None => include_str!("../cluster.toml").into(),
    };
    if options.set.is_empty() && options.cluster.is_none() && options.guests == 0 {
        return Ok(text);
    }
    let mut file: toml::Table = text.parse()?;
    // Any other file needs the scope of the default one.
    merge(&mut file, "settings.scope = 'held'".parse()?);
    if options.guests > 0 {
        merge(&mut file, "accepts_writes.'*' = ['*']".parse()?);
    }
    for addition in &options.set {
        merge(&mut file, addition.parse().with_context(|| format!("--set {addition}"))?);
    }
    Ok(toml::to_string(&file)?)
}

fn merge(table: &mut toml::Table, addition: toml::Table) {
    for (key, value) in addition {
        match (table.get_mut(&key), value) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(addition)) => merge(inner, addition),
            (_, value) => drop(table.insert(key, value)),
        }
    }
}
