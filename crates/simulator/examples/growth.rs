//! What a booking costs, and how long it takes, on a freight cluster of any size.
//!
//! Every port books at the same rate, with no fault and the real timers. CPU is free here, so the waits are those of the
//! links, the syncs and the protocol. Every answer is checked, as in any other run.

use std::cell::Cell;
use std::error::Error;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::{NodeId, SiteId, encoding};
use tidemark_core::Outcome;
use tidemark_plan::Cluster;
use tidemark_simulator::{Mix, Op, Place, Simulation, Violation};

/// Books at every port of a cluster file, such as one from workloads/growth/network.py.
#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    /// Bookings a second, at each port.
    #[arg(long, default_value_t = 200)]
    rate: u32,
    /// Simulated seconds before those that are measured. The period needs about six to settle.
    #[arg(long, default_value_t = 8)]
    warmup: u32,
    #[arg(long, default_value_t = 6)]
    seconds: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Terminals {
    /// By site: its nodes, and the owners of the sailings that it holds copies of.
    ports: Vec<(Vec<NodeId>, Vec<String>)>,
    rate: u32,
    random: ChaCha8Rng,
}

/// What has been sent so far.
#[derive(Clone, Copy, Default)]
struct Traffic {
    local_messages: usize,
    wide_messages: usize,
    wide_bytes: usize,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let cluster = Cluster::parse(&std::fs::read_to_string(&arguments.cluster)?)?;
    measure(&cluster, &arguments).map_err(|violation| violation.to_string().into())
}

fn measure(cluster: &Cluster, arguments: &Arguments) -> Result<(), Violation> {
    let plan = tidemark_plan::plan(cluster).plan;
    let (trip, lag) = (plan.longest_trip(), plan.lags.iter().copied().max().unwrap_or_default());
    let mut simulation = Simulation::new(Mix::quiet(plan), arguments.seed)?;
    let mut terminals = Terminals::new(&simulation, cluster, arguments);
    simulation.settle()?;
    terminals.book_for(&mut simulation, arguments.warmup)?;

    let (counter, entries_before, began) = (count_traffic(&mut simulation), log_entries(&simulation), Instant::now());
    let bookings = terminals.book_for(&mut simulation, arguments.seconds)?;
    let (traffic, entries, took) = (counter.get(), log_entries(&simulation) - entries_before, began.elapsed());
    // The load goes on, so that the last of them wait as the others did.
    terminals.book_for(&mut simulation, 1)?;
    let mut waits = Vec::new();
    for &(id, began) in &bookings {
        if let Outcome::Finished(_) = simulation.await_outcome(id)? {
            waits.extend(simulation.ended_at(id).map(|ended| ended - began));
        }
    }
    waits.sort();

    let each = |count: usize| count as f64 / bookings.len() as f64;
    let percentile =
        |rank: usize| waits.get(bookings.len() * rank / 100).map_or("never".into(), |it| format!("{it:.0?}"));
    println!(
        "{} nodes; the plan's longest trip is {trip:.0?}, and its longest lag {lag:.0?}",
        simulation.nodes().len()
    );
    println!("p50 {}, p99 {}, refused {}", percentile(50), percentile(99), bookings.len() - waits.len());
    println!(
        "a booking: {:.2} messages and {:.0} bytes between ports, {:.2} messages within them, {:.2} log entries, \
         {:.0} us of this machine's time",
        each(traffic.wide_messages),
        each(traffic.wide_bytes),
        each(traffic.local_messages),
        each(entries),
        each(took.as_micros() as usize),
    );
    simulation.finish().map(|_| println!("every promise was kept"))
}

impl Terminals {
    fn new(simulation: &Simulation, cluster: &Cluster, arguments: &Arguments) -> Self {
        let placement = simulation.placement();
        let port = |site| {
            let held = cluster.copies["sailings"].iter().filter(|(_, at)| at.contains(placement.site_name(site)));
            (placement.nodes(site).collect(), held.map(|(owner, _)| owner.clone()).collect())
        };
        let random = ChaCha8Rng::seed_from_u64(arguments.seed);
        Self { ports: placement.sites().map(port).collect(), rate: arguments.rate, random }
    }

    /// Returns each booking's id, and when it was sent.
    fn book_for(&mut self, simulation: &mut Simulation, seconds: u32) -> Result<Vec<(u64, Duration)>, Violation> {
        let (end, mut sent) = (simulation.now() + Duration::from_secs(seconds.into()), Vec::new());
        let mean_gap = Duration::from_secs(1) / self.rate / self.ports.len() as u32;
        while simulation.now() < end {
            let site = simulation.placement().site_at(self.random.random_range(0..self.ports.len()));
            let (node, ops) = self.draw(simulation, site);
            sent.push((simulation.submit(node, ops)?, simulation.now()));
            simulation.run_for(mean_gap.mul_f64(-(1.0 - self.random.random::<f64>()).ln()))?;
        }
        Ok(sent)
    }

    /// The reads and writes of `book` in the freight schema. One in eight wants the first voyage, as there.
    fn draw(&mut self, simulation: &Simulation, site: SiteId) -> (NodeId, Vec<Op>) {
        let (nodes, partners) = &self.ports[simulation.placement().index(site)];
        let voyage = (256_f64.powf(self.random.random()) - 1.0) as u8;
        let here = simulation.placement().site_name(site);
        let first = self.random.random_range(0..partners.len());
        let calls: Vec<&str> = partners.iter().cycle().skip(first).take(3).map(String::as_str).chain([here]).collect();
        let place = |table, owner| -> Place { simulation.place(table, owner) };
        let mut ops: Vec<_> = calls.iter().map(|call| Op::Get(place("berth_plans", call), voyage)).collect();
        ops.push(Op::Get(place("sailings", calls[0]), voyage));
        ops.extend(["slots", "bookings"].map(|table| Op::put(place(table, here), self.random.random())));
        ops.push(Op::put(place("sailings", here), voyage));
        (nodes[self.random.random_range(0..nodes.len())], ops)
    }
}

fn count_traffic(simulation: &mut Simulation) -> Rc<Cell<Traffic>> {
    let counter = Rc::new(Cell::new(Traffic::default()));
    let tapped = counter.clone();
    simulation.tap(move |from, to, message| {
        let mut traffic = tapped.get();
        if from.site == to.site {
            traffic.local_messages += 1;
        } else {
            traffic.wide_messages += 1;
            traffic.wide_bytes += encoding::encode(message).len();
        }
        tapped.set(traffic);
    });
    counter
}

/// Of all sites together.
fn log_entries(simulation: &Simulation) -> usize {
    let leaders = simulation.placement().sites().filter_map(|site| simulation.leader(site));
    leaders.filter_map(|leader| simulation.status(leader)).map(|status| status.log_last as usize).sum()
}
