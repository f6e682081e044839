//! Bookings that are sent a statement at a time, on simulated ports, to find how many of them a hot row can serve.
//!
//! Only the busiest voyages are run, each at its real rate. A client's round trip and a sync take what the options say. With
//! `--statement-us` each statement also queues for its node's one thread, and for one of the `--cores` that all nodes share.
//! `journal/blocks-at-peak.md` has what it showed.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::NodeId;
use tidemark_plan::Cluster;
use tidemark_simulator::{Fault, Mix, ScriptedSession, Simulation, Violation};

const SCHEMA: &str = include_str!("../../../workloads/freight/schema.sql");
const ALL_VOYAGES: u32 = 2000;
/// Of the first voyage. Every fourth is sold at the start.
const SLOTS: u32 = 2000;
const SLOTS_MIN: u32 = 12;
const HOT_VOYAGES: u32 = 3;
/// Of all transactions: bookings, cancellations and replans.
const SHARES: [f64; 3] = [0.28, 0.20, 0.04];

#[derive(Parser)]
struct Arguments {
    /// A cluster file in which every port copies every other.
    cluster: PathBuf,
    /// Transactions a second in the whole mix, over all ports and voyages.
    #[arg(long, default_value_t = 25000.0)]
    rate: f64,
    #[arg(long, default_value_t = 3)]
    voyages: u32,
    /// Selects the sailing FOR UPDATE.
    #[arg(long)]
    locking: bool,
    #[arg(long, default_value_t = 300)]
    round_trip_us: u64,
    #[arg(long, default_value_t = 2000)]
    sync_us: u64,
    #[arg(long, default_value_t = 0)]
    statement_us: u64,
    #[arg(long, default_value_t = 32)]
    cores: usize,
    /// These ports lose a third of their time in stalls of 20 to 100 ms, as on a host with a noisy neighbour.
    #[arg(long, value_delimiter = ',')]
    stalling: Vec<String>,
    #[arg(long, default_value_t = 3)]
    warmup: u64,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Port {
    name: String,
    nodes: Vec<NodeId>,
    idle: Vec<(NodeId, ScriptedSession)>,
    /// Of the measured bookings. One that was refused took for ever.
    waits: Vec<Duration>,
    retries: usize,
    /// If it stalls: whether it does so now, and until when.
    stall: Option<(bool, Duration)>,
    statements: usize,
}

struct Job {
    port: usize,
    node: NodeId,
    session: ScriptedSession,
    began: Duration,
    booking: Option<Booking>,
    /// Its next statement, and when a thread will have got through that.
    queued: Option<(Duration, String)>,
}

/// When each core, and each node's thread, is next free.
struct Machine {
    cores: Vec<Duration>,
    threads: BTreeMap<NodeId, Duration>,
    statement: Duration,
}

impl Machine {
    /// When a statement that comes `now` is done. The node's own part in one, as after a wait, is not counted.
    fn serve(&mut self, now: Duration, node: NodeId) -> Duration {
        let (core, thread) =
            (self.cores.iter_mut().min().expect("it has a core"), self.threads.entry(node).or_default());
        *core = now.max(*core) + self.statement;
        *thread = (now.max(*thread) + self.statement).max(*core);
        *thread
    }
}

struct Booking {
    /// Its three calls, and its own port.
    ports: [String; 4],
    voyage: u32,
    slot: u32,
    tries: u32,
    /// To the statements of this try.
    replies: Vec<String>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let cluster = Cluster::parse(&std::fs::read_to_string(&arguments.cluster)?)?;
    measure(&cluster, &arguments).map_err(|violation| violation.to_string().into())
}

fn measure(cluster: &Cluster, arguments: &Arguments) -> Result<(), Violation> {
    let mut mix = Mix::quiet(tidemark_plan::plan(cluster).plan).with_scripted_sql();
    mix.sync_time = Duration::from_micros(arguments.sync_us);
    let simulation = &mut Simulation::new(mix, arguments.seed)?;
    let mut ports = load(simulation, arguments)?;
    let random = &mut ChaCha8Rng::seed_from_u64(arguments.seed);
    let stalls = &mut ChaCha8Rng::seed_from_u64(arguments.seed + 1);
    let weights = |count| (1..=count).map(|voyage| f64::from(voyage).powf(-1.01));
    let share = weights(arguments.voyages).sum::<f64>() / weights(ALL_VOYAGES).sum::<f64>();
    let rate = arguments.rate * share * SHARES.iter().sum::<f64>();
    let loads = ports.iter().filter_map(|port| Some(cluster.sites.iter().find(|it| it.name == port.name)?.load));
    let [loads, voyages, kinds] = [loads.collect(), weights(arguments.voyages).collect(), SHARES.to_vec()]
        .map(|weights| WeightedIndex::new(weights).expect("the weights are positive"));

    let from = simulation.now() + Duration::from_secs(arguments.warmup);
    let window = from..from + Duration::from_secs(arguments.seconds);
    let (mut jobs, mut arrival, mut errors) = (Vec::<Job>::new(), simulation.now(), BTreeMap::<_, u32>::new());
    let (cores, statement) = (vec![Duration::ZERO; arguments.cores], Duration::from_micros(arguments.statement_us));
    let (mut machine, mut waits_of_cold) = (Machine { cores, threads: BTreeMap::new(), statement }, Vec::new());
    while simulation.now() < window.end || jobs.iter().any(|job| job.began < window.end) {
        if simulation.now() > window.end + Duration::from_secs(3) {
            for job in jobs.iter().filter(|job| job.began < window.end) {
                let replies = job.booking.as_ref().map(|it| (&it.ports, it.voyage, it.tries, &it.replies));
                println!("still open after {:?}: {replies:?}", simulation.now() - job.began);
            }
            break;
        }
        simulation.run_for(Duration::from_micros(arguments.round_trip_us))?;
        ports.iter_mut().try_for_each(|port| port.stall_or_resume(simulation, stalls))?;
        for mut job in std::mem::take(&mut jobs) {
            let (port, is_measured) = (&mut ports[job.port], window.contains(&job.began));
            let reply = if job.queued.is_none() { simulation.replies(job.session) } else { None };
            let Some(reply) = reply else {
                jobs.push(job);
                continue;
            };
            if is_measured && reply.starts_with('!') {
                port.retries += usize::from(reply == "!40001");
                *errors.entry(reply.clone()).or_default() += 1;
            }
            if let Some(query) = job.booking.as_mut().and_then(|it| it.next_query(reply, arguments.locking)) {
                port.statements += usize::from(is_measured);
                jobs.push(Job { queued: Some((machine.serve(simulation.now(), job.node), query)), ..job });
                continue;
            }
            if let Some(booking) = job.booking.filter(|_| is_measured) {
                let wait = if booking.has_failed() { Duration::MAX } else { simulation.now() - job.began };
                port.waits.push(wait);
                waits_of_cold.extend((booking.voyage > HOT_VOYAGES).then_some(wait));
            }
            port.idle.insert(0, (job.node, job.session));
        }
        while arrival <= simulation.now() {
            let (index, voyage) = (random.sample(&loads), random.sample(&voyages) as u32 + 1);
            let (slot, first) =
                (random.random_range(1..=SLOTS_MIN.max(SLOTS / voyage)), random.random_range(1..ports.len()));
            let partners = ports.iter().filter(|it| it.name != ports[index].name).cycle().skip(first);
            let names = Vec::from_iter(partners.take(3).chain([&ports[index]]).map(|it| it.name.clone()));
            let (query, booking) = match random.sample(&kinds) {
                0 => {
                    let ports = names.try_into().expect("there are four");
                    ("BEGIN".to_owned(), Some(Booking { ports, voyage, slot, tries: 1, replies: Vec::new() }))
                }
                1 => (format!("SELECT cancel('{}', {voyage}, {slot})", names[3]), None),
                _ => (format!("SELECT replan('{}', {voyage}, '{}', true)", names[3], names[0]), None),
            };
            let node = ports[index].nodes[random.random_range(0..ports[index].nodes.len())];
            let (node, session) = ports[index].idle.pop().unwrap_or_else(|| (node, simulation.open_session(node)));
            let queued = Some((machine.serve(simulation.now(), node), query));
            jobs.push(Job { port: index, node, session, began: arrival, booking, queued });
            arrival += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
        }
        for job in &mut jobs {
            if let Some((_, query)) = job.queued.take_if(|(done, _)| *done <= simulation.now()) {
                simulation.send_query(job.session, &query)?;
            }
        }
    }
    report(ports, waits_of_cold, &errors);
    Ok(())
}

fn report(mut ports: Vec<Port>, mut waits_of_cold: Vec<Duration>, errors: &BTreeMap<String, u32>) {
    let mut all = Vec::from_iter(ports.iter().flat_map(|port| port.waits.clone()));
    println!("all: {}; errors {errors:?}", describe(&mut all));
    println!("beyond the first {HOT_VOYAGES} voyages: {}", describe(&mut waits_of_cold));
    ports.sort_by_key(|port| std::cmp::Reverse(port.waits.len()));
    for Port { name, waits, retries, statements, .. } in ports.iter_mut().take(4) {
        let [retries, statements] = [*retries, *statements].map(|count| count as f64 / waits.len() as f64);
        println!("{name}: {}; {retries:.2} retries and {statements:.1} statements each", describe(waits));
    }
}

fn describe(waits: &mut [Duration]) -> String {
    waits.sort();
    let quantiles = [50, 90, 99].map(|percent| match waits.get(waits.len() * percent / 100) {
        Some(&wait) if wait < Duration::MAX => wait.as_millis().to_string(),
        _ => "never".to_owned(),
    });
    let refused = waits.iter().filter(|&&wait| wait == Duration::MAX).count();
    format!("{} bookings, p50/p90/p99 {} ms, {refused} refused", waits.len(), quantiles.join("/"))
}

fn load(simulation: &mut Simulation, arguments: &Arguments) -> Result<Vec<Port>, Violation> {
    simulation.settle()?;
    simulation.run_for(Duration::from_secs(1))?;
    let (placement, voyages) = (simulation.placement().clone(), arguments.voyages);
    let mut ports = Vec::new();
    for site in placement.sites() {
        let nodes = Vec::from_iter(placement.nodes(site));
        let (name, idle) = (placement.site_name(site).to_owned(), vec![(nodes[0], simulation.open_session(nodes[0]))]);
        let stall = arguments.stalling.contains(&name).then_some((false, Duration::ZERO));
        ports.push(Port { name, stall, nodes, idle, waits: Vec::new(), retries: 0, statements: 0 });
    }
    run_at(simulation, &ports[..1], |_| SCHEMA.to_owned())?;
    run_at(simulation, &ports, |port| {
        format!(
            "INSERT INTO berth_plans SELECT '{port}', v, 0, true, 0 FROM generate_series(1, {voyages}) v;
             INSERT INTO sailings SELECT '{port}', v, {SLOTS}, {SLOTS} FROM generate_series(1, {voyages}) v;
             INSERT INTO slots SELECT '{port}', v, s, s % 4 = 0
                 FROM generate_series(1, {voyages}) v, generate_series(1, greatest({SLOTS_MIN}, {SLOTS} / v)) s;
             INSERT INTO bookings SELECT port, voyage, slot, 0, '', 0 FROM slots WHERE port = '{port}' AND sold"
        )
    })?;
    Ok(ports)
}

fn run_at(simulation: &mut Simulation, ports: &[Port], query: impl Fn(&str) -> String) -> Result<(), Violation> {
    ports.iter().try_for_each(|port| simulation.send_query(port.idle[0].1, &query(&port.name)))?;
    for port in ports {
        while simulation.replies(port.idle[0].1).inspect(|it| assert!(!it.contains('!'), "{it}")).is_none() {
            simulation.run_for(Duration::from_millis(10))?;
        }
    }
    Ok(())
}

impl Port {
    fn stall_or_resume(&mut self, simulation: &mut Simulation, random: &mut ChaCha8Rng) -> Result<(), Violation> {
        let Some((was_stalled, _)) = self.stall.filter(|(_, until)| simulation.now() >= *until) else { return Ok(()) };
        let millis = random.random_range(if was_stalled { 20..220 } else { 20..100 });
        self.stall = Some((!was_stalled, simulation.now() + Duration::from_millis(millis)));
        let fault = if was_stalled { Fault::Resume } else { Fault::Pause };
        self.nodes.iter().try_for_each(|&node| simulation.inject(fault(node)))
    }
}

impl Booking {
    /// The statements of `tidemark bench --style orm`.
    fn next_query(&mut self, reply: String, is_locking: bool) -> Option<String> {
        if reply == "ROLLBACK" && self.replies.last().is_some_and(|it| it == "!40001")
            || reply == "!40001" && self.is_committing()
        {
            (self.tries, self.replies) = (self.tries + 1, Vec::new());
            return Some("BEGIN".into());
        }
        let is_over = reply == "ROLLBACK" || self.is_committing();
        self.replies.push(reply);
        let Self { ports, voyage, slot, replies, .. } = &*self;
        let at = |call: usize| format!("WHERE port = '{}' AND voyage = {voyage}", ports[call]);
        Some(match replies.len() {
            _ if is_over => return None,
            _ if self.has_failed() => "ROLLBACK".into(),
            _ if self.is_committing() => "COMMIT".into(),
            count @ 1..=4 => format!("SELECT open, revision FROM berth_plans {}", at(count - 1)),
            5 => format!("SELECT free FROM sailings {}", at(0)),
            6 => format!("SELECT sold::integer FROM slots {} AND slot = {slot}", at(3)),
            7 => format!("SELECT free FROM sailings {}{}", at(3), if is_locking { " FOR UPDATE" } else { "" }),
            8 => format!("UPDATE sailings SET free = {} - 1 {}", value(&replies[7]), at(3)),
            9 => format!("UPDATE slots SET sold = true {} AND slot = {slot}", at(3)),
            _ => format!("INSERT INTO bookings VALUES ('{}', {voyage}, {slot}, 0, '', 0)", ports[3]),
        })
    }

    /// Whether the statement after its replies is COMMIT.
    fn is_committing(&self) -> bool {
        !self.has_failed() && (self.replies.len() == 11 || self.replies.len() == 7 && value(&self.replies[6]) == "1")
    }

    fn has_failed(&self) -> bool {
        self.replies.iter().any(|reply| reply.starts_with('!'))
    }
}

fn value(reply: &str) -> &str {
    reply.split(['[', ']']).nth(1).expect("the statement finds a row")
}
