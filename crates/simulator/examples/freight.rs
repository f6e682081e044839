//! The freight workload's writers on simulated ports, to see what the lanes' policy makes of a mix of traffic.
//!
//! The timers are the real ones, and the sites choose their lanes themselves. CPU is free, so the waits are those of the
//! links, the syncs and the protocol. The only fault on offer is one sick port. Every answer is checked, as in any other run.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::{Fragment, LanePolicy, Mode, NodeId, TableId, encoding};
use tidemark_core::Outcome;
use tidemark_plan::Cluster;
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Simulation, Violation, counter_up_to};

#[derive(Parser)]
struct Arguments {
    /// A cluster file from workloads/freight.
    cluster: PathBuf,
    /// Writers a second, over all ports.
    #[arg(long, default_value_t = 3000)]
    rate: u32,
    /// The shares of bookings that read one partner's exact room, that read three partners', and that also replan.
    #[arg(long, default_value_t = 0.0)]
    exact: f64,
    #[arg(long, default_value_t = 0.0)]
    wide: f64,
    #[arg(long, default_value_t = 0.0)]
    spanning: f64,
    /// The share of bookings and cancellations that are on a voyage which is nearly full. About half change whether it is.
    #[arg(long, default_value_t = 0.0)]
    selling_out: f64,
    /// Pins two lanes (true) or one (false).
    #[arg(long)]
    lanes: Option<bool>,
    /// Answers a replan only when every holder can see it.
    #[arg(long)]
    await_holders: bool,
    /// The port that is sick while the waits are measured. Its transactions, and those that read its rows, are shown apart.
    #[arg(long)]
    sick: Option<String>,
    /// What is added to all that the sick port sends, and to each sync of its disks.
    #[arg(long, default_value_t = 0)]
    link_ms: u64,
    #[arg(long, default_value_t = 0)]
    sync_ms: u64,
    /// Shows this many seconds after the measured ones, or after the sick port's cure, one by one.
    #[arg(long, default_value_t = 0)]
    after: u32,
    /// Shows the first site's lanes and tides after each second of the warm-up.
    #[arg(long)]
    watch: bool,
    /// Counts the messages between ports while the waits are measured.
    #[arg(long)]
    messages: bool,
    /// Leaves out the heal and the check of the whole history, which take minutes with many ports.
    #[arg(long)]
    unjudged: bool,
    /// Simulated seconds before those that are measured.
    #[arg(long, default_value_t = 12)]
    warmup: u32,
    #[arg(long, default_value_t = 6)]
    seconds: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Terminals<'a> {
    arguments: &'a Arguments,
    ports: Vec<Port>,
    loads: WeightedIndex<f64>,
    random: ChaCha8Rng,
}

struct Port {
    name: String,
    nodes: Vec<NodeId>,
    partners: Vec<String>,
    groups: Vec<String>,
}

struct Sent {
    id: u64,
    kind: &'static str,
    /// How it is connected with the sick port, if it is.
    contact: &'static str,
    at: Duration,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let mut cluster = Cluster::parse(&std::fs::read_to_string(&arguments.cluster)?)?;
    if let Some(is_on) = arguments.lanes {
        cluster.settings.lanes = if is_on { LanePolicy::On } else { LanePolicy::Off };
    }
    cluster.settings.await_holders.extend(arguments.await_holders.then(|| "berth_plans".to_owned()));
    measure(&cluster, &arguments).map_err(|violation| violation.to_string().into())
}

fn measure(cluster: &Cluster, arguments: &Arguments) -> Result<(), Violation> {
    let mut simulation = Simulation::new(Mix::quiet(tidemark_plan::plan(cluster).plan), arguments.seed)?;
    let mut terminals = Terminals::new(&simulation, cluster, arguments);
    simulation.settle()?;
    terminals.load(&mut simulation)?;
    let mut sent = Vec::new();
    for second in 1..=arguments.warmup {
        sent.extend(terminals.send_for(&mut simulation, 1)?);
        if let Some(status) = simulation
            .leader(simulation.placement().site_at(0))
            .and_then(|leader| simulation.status(leader))
            .filter(|_| arguments.watch)
        {
            println!(
                "{second} s: lead {} period {} holds {}",
                status.leading.lanes.lead_ms, status.leading.tides.period_ms, status.leading.tides.holds
            );
        }
    }
    let first = sent.len();
    set_health(&mut simulation, arguments, false)?;
    let counts = count_messages(&mut simulation);
    sent.extend(terminals.send_for(&mut simulation, arguments.seconds)?);
    if arguments.messages {
        let describe = |(kind, count): (_, &u32)| format!(" {kind} {};", count / arguments.seconds);
        println!("a second:{}", counts.borrow().iter().map(describe).collect::<String>());
        println!("copies' age in ms, mean/most: {}", describe_ages(&mut simulation, &mut terminals)?);
    }
    set_health(&mut simulation, arguments, true)?;
    let status = simulation
        .leader(simulation.placement().site_at(0))
        .and_then(|leader| simulation.status(leader))
        .expect("it has a leader");
    let later: Vec<_> =
        (0..arguments.after).map(|_| terminals.send_for(&mut simulation, 1)).collect::<Result<_, _>>()?;
    // The load goes on, so that the last of them wait as the others did.
    terminals.send_for(&mut simulation, 2)?;
    let waits = describe_waits(&mut simulation, &sent[first..], true)?;
    let (lanes, period) = (status.leading.lanes, status.leading.tides.period_ms);
    print!("lanes {} lead {} period {period};{waits}", 1 + u8::from(lanes.has_late_lane), lanes.lead_ms);
    println!(" stale {:.2}%", 100.0 * stale_share(&simulation, &sent, first));
    for (second, sent) in later.iter().enumerate() {
        println!("  from {second} s after:{}", describe_waits(&mut simulation, sent, false)?);
    }
    if arguments.unjudged { Ok(()) } else { simulation.finish().map(drop) }
}

/// By kind. A *burst* is the messages that follow each other on one link, which a server writes to its socket at once.
fn count_messages(simulation: &mut Simulation) -> Rc<RefCell<BTreeMap<&'static str, u32>>> {
    let counts = Rc::new(RefCell::new(BTreeMap::new()));
    let (shared, mut sender, mut receivers) = (counts.clone(), None, BTreeSet::new());
    simulation.tap_with_detours(move |from, to, message| {
        if sender.replace(from) != Some(from) {
            receivers.clear();
        }
        if from.site != to.site {
            let mut counts = shared.borrow_mut();
            *counts.entry(message.kind()).or_default() += 1;
            *counts.entry("bursts").or_default() += u32::from(receivers.insert(to));
        }
    });
    counts
}

/// Of the copies of `sailings`, over the next second.
fn describe_ages(simulation: &mut Simulation, terminals: &mut Terminals) -> Result<String, Violation> {
    let mut ages = Vec::new();
    for _ in 0..29 {
        terminals.send_until(simulation, simulation.now() + Duration::from_millis(37))?;
        let statuses = terminals.ports.iter().filter_map(|port| simulation.status(port.nodes[0]));
        let copies = statuses
            .flat_map(|status| status.copies)
            .filter(|it| it.table.as_deref() == Some("sailings") && it.mode != Mode::Own);
        ages.extend(copies.map(|copy| copy.lag_ms));
    }
    Ok(format!("{}/{}", ages.iter().sum::<u64>() / ages.len().max(1) as u64, ages.iter().max().unwrap_or(&0)))
}

fn set_health(simulation: &mut Simulation, arguments: &Arguments, is_well: bool) -> Result<(), Violation> {
    let Some(name) = &arguments.sick else { return Ok(()) };
    let site = simulation.placement().site_named(name).expect("the sick port is in the cluster file");
    let delay = |millis| Duration::from_millis(if is_well { 0 } else { millis });
    simulation.inject(Fault::SlowSite(site, delay(arguments.link_ms)))?;
    let nodes: Vec<_> = simulation.placement().nodes(site).collect();
    nodes.into_iter().try_for_each(|node| simulation.inject(Fault::SlowDisk(node, delay(arguments.sync_ms))))
}

/// The p50 and p99 of each kind of transaction, in ms. One that is refused counts as 9999.
fn describe_waits(simulation: &mut Simulation, sent: &[Sent], shows_contact: bool) -> Result<String, Violation> {
    let mut waits: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for Sent { id, kind, contact, at } in sent {
        let is_done = matches!(simulation.await_outcome(*id)?, Outcome::Finished(_));
        let wait = simulation.ended_at(*id).filter(|_| is_done).map_or(Duration::MAX, |it| it - *at);
        waits.entry((if shows_contact { contact } else { "" }, kind)).or_default().push(wait);
    }
    let describe = |((contact, kind), mut waits): (_, Vec<Duration>)| {
        waits.sort();
        let refused = waits.iter().filter(|&&wait| wait == Duration::MAX).count();
        let [p50, p99] = [50, 99].map(|rank| waits[waits.len() * rank / 100].as_millis().min(9999));
        let refusals = if refused > 0 { format!(" ({refused} of {} refused)", waits.len()) } else { String::new() };
        format!(" {kind}{contact} {p50}/{p99}{refusals};")
    };
    Ok(waits.into_iter().map(describe).collect())
}

/// The share of the bookings from `first` on that used a plan whose replacement had been acknowledged before they began.
fn stale_share(simulation: &Simulation, sent: &[Sent], first: usize) -> f64 {
    let plans = simulation.placement().layout("berth_plans");
    let transcript = |id| match simulation.outcome(id) {
        Some(Outcome::Finished(finished)) => encoding::decode(&finished.answer).expect("it is a transcript"),
        _ => Vec::<Observation>::new(),
    };
    let mut acknowledged: BTreeMap<(Bytes, u64), Duration> = BTreeMap::new();
    for Sent { id, .. } in sent {
        for observation in transcript(*id).into_iter().filter(|it| it.fragment().table.layout == plans) {
            if let (Observation::Put { key, version, .. }, Some(at)) = (observation, simulation.ended_at(*id)) {
                acknowledged.insert((key, version), at);
            }
        }
    }
    let is_stale = |sent: &&Sent| {
        transcript(sent.id).into_iter().any(|observation| match observation {
            Observation::Got { key, row: Some(row) } => {
                acknowledged.get(&(key, row.version + 1)).is_some_and(|&at| at < sent.at)
            }
            _ => false,
        })
    };
    let bookings = || sent[first..].iter().filter(|sent| !["cancel", "replan", "lease"].contains(&sent.kind));
    bookings().filter(is_stale).count() as f64 / bookings().count() as f64
}

impl<'a> Terminals<'a> {
    fn new(simulation: &Simulation, cluster: &Cluster, arguments: &'a Arguments) -> Self {
        let placement = simulation.placement();
        let port = |site| {
            let name = placement.site_name(site).to_owned();
            let having = |lists: &BTreeMap<String, BTreeSet<String>>| -> Vec<_> {
                lists.iter().filter(|(_, sites)| sites.contains(&name)).map(|(owner, _)| owner.clone()).collect()
            };
            let partners = Some(having(&cluster.copies["sailings"])).filter(|it| !it.is_empty());
            let (partners, groups) = (partners.unwrap_or(vec![name.clone()]), having(&cluster.groups));
            Port { name, nodes: placement.nodes(site).collect(), partners, groups }
        };
        let ports: Vec<_> = placement.sites().map(port).collect();
        let load = |port: &Port| cluster.sites.iter().find(|site| site.name == port.name).map_or(0.0, |site| site.load);
        let loads = WeightedIndex::new(ports.iter().map(load)).expect("some port has load");
        Self { arguments, ports, loads, random: ChaCha8Rng::seed_from_u64(arguments.seed) }
    }

    fn load(&self, simulation: &mut Simulation) -> Result<(), Violation> {
        let mut ids = Vec::new();
        for port in &self.ports {
            let places = ["berth_plans", "sailings"].map(|table| place(simulation, table, &port.name));
            let rows = places.into_iter().flat_map(|place| (0..=u8::MAX).map(move |key| Op::put(place, key)));
            ids.push(simulation.submit(port.nodes[0], rows.collect())?);
        }
        ids.into_iter().try_for_each(|id| simulation.await_outcome(id).map(drop))?;
        simulation.run_for(Duration::from_secs(1))
    }

    fn send_for(&mut self, simulation: &mut Simulation, seconds: u32) -> Result<Vec<Sent>, Violation> {
        self.send_until(simulation, simulation.now() + Duration::from_secs(seconds.into()))
    }

    fn send_until(&mut self, simulation: &mut Simulation, end: Duration) -> Result<Vec<Sent>, Violation> {
        let mut sent = Vec::new();
        let mean_gap = Duration::from_secs(1) / self.arguments.rate;
        while simulation.now() < end {
            let (node, kind, ops) = self.draw(simulation);
            let contact = self.contact(simulation, node, &ops);
            sent.push(Sent { id: simulation.submit(node, ops)?, kind, contact, at: simulation.now() });
            simulation.run_for(mean_gap.mul_f64(-(1.0 - self.random.random::<f64>()).ln()))?;
        }
        Ok(sent)
    }

    fn contact(&self, simulation: &Simulation, node: NodeId, ops: &[Op]) -> &'static str {
        let placement = simulation.placement();
        let Some(sick) = self.arguments.sick.as_ref().and_then(|name| placement.site_named(name)) else { return "" };
        let reads_sick = |op: &Op| match op {
            Op::Get(Place::Fixed(fragment), _) | Op::Put { place: Place::Fixed(fragment), .. } => {
                placement.writers(fragment.owner).contains(&sick)
            }
            _ => false,
        };
        match () {
            () if node.site == sick => " at it",
            () if ops.iter().any(reads_sick) => " reading it",
            () => "",
        }
    }

    /// The reads and writes of one of the freight schema's functions. One in eight wants the first voyage, as there.
    fn draw(&mut self, simulation: &Simulation) -> (NodeId, &'static str, Vec<Op>) {
        let (random, arguments) = (&mut self.random, self.arguments);
        let Port { name: here, nodes, partners, groups } = &self.ports[random.sample(&self.loads)];
        let (node, voyage) = (nodes[random.random_range(0..nodes.len())], (256_f64.powf(random.random()) - 1.0) as u8);
        let calls: Vec<&str> =
            partners.iter().cycle().skip(random.random_range(0..partners.len())).take(3).map(|it| &it[..]).collect();
        let place = |table, owner| place(simulation, table, owner);
        let replan = [
            Op::Get(place("berth_plans", calls[0]), voyage),
            Op::Add { place: place("berth_plans", here), key: voyage, amount: 0 },
        ];
        let amount =
            if random.random_bool(arguments.selling_out) { 0.5_f64.total_cmp(&random.random()) as i8 * 8 } else { 0 };
        let mut ops = vec![Op::Add { place: place("sailings", here), key: voyage, amount }];
        ops.extend(["slots", "bookings"].map(|table| Op::put(place(table, here), random.random())));
        let kind = match random.random_range(0..if groups.is_empty() { 52 } else { 55 }) {
            0..28 => {
                ops.extend(calls.iter().chain([&&here[..]]).map(|call| Op::Get(place("berth_plans", call), voyage)));
                ops.push(Op::Summarize {
                    place: place("sailings", calls[0]),
                    key: Some(voyage),
                    summary: counter_up_to(1),
                });
                let room = |call: &&'_ str| Op::Get(self::place(simulation, "sailings", call), voyage);
                let (kind, more): (_, Vec<_>) = match random.random::<f64>() {
                    it if it < arguments.exact => ("exact", calls[..1].iter().map(room).collect()),
                    it if it < arguments.exact + arguments.wide => ("wide", calls.iter().map(room).collect()),
                    it if it < arguments.exact + arguments.wide + arguments.spanning => ("span", replan.into()),
                    _ => ("book", Vec::new()),
                };
                ops.extend(more);
                kind
            }
            28..48 => "cancel",
            48..52 => return (node, "replan", replan.into()),
            _ => {
                let (group, kind) = (&groups[random.random_range(0..groups.len())], voyage % 4);
                return (
                    node,
                    "lease",
                    vec![Op::put(place("pools", group), kind), Op::put(place("leases", here), kind)],
                );
            }
        };
        (node, kind, ops)
    }
}

/// The tables that are copied nowhere share a layout, so each needs a serial of its own.
fn place(simulation: &Simulation, table: &str, owner: &str) -> Place {
    let serial = ["slots", "pools", "leases"].iter().position(|&it| it == table).map_or(1, |place| 2 + place as u32);
    let table = TableId { layout: simulation.placement().layout(table), serial };
    Place::Fixed(Fragment { table, owner: simulation.placement().owner_named(owner).expect("there is such an owner") })
}
