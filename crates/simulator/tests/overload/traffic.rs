//! Crowds of real sessions at ports whose threads take time, and the stalls of those ports' machines.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::NodeId;
use tidemark_plan::{Cluster, Effort, plan_with};
use tidemark_simulator::{Costs, Fault, Mix, ScriptedSession, Simulation};

const PORTS: &str = r#"
sites = { HUB = 3, SPOKE = 3 }
links = { HUB = { SPOKE = 20 } }
copies = { tariffs = { HUB = ["SPOKE"] } }
accepts_writes = { HUB = ["SPOKE"] }
settings = { order = ["HUB", "SPOKE"] }
"#;
const SCHEMA: &str = "
CREATE TABLE bookings (port text, id bigint, boxes integer, PRIMARY KEY (port, id));
CREATE TABLE notes (port text, id bigint, PRIMARY KEY (port, id));
CREATE TABLE tariffs (port text, sheet integer, line integer, price bigint, PRIMARY KEY (port, sheet, line));
CREATE FUNCTION book(here text, effort integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    price integer := 0;
BEGIN
    FOR step IN 1..effort LOOP price := price + 1; END LOOP;
    INSERT INTO bookings VALUES (here, random() * 1e18, 1);
END $$";
const SHEETS: u64 = 20;
const LINES: u64 = 70;
pub const VOYAGES: u64 = 500;
/// About a tenth of a real machine's speed, so that a few thousand transactions fill it.
const COSTS: Costs = Costs {
    turn: Duration::from_micros(150),
    input: Duration::from_micros(20),
    thousand_units: Duration::from_millis(2),
    row: Duration::from_micros(60),
    session_step: Duration::from_micros(40),
    statement: Duration::from_micros(600),
};
/// So a turn is as short as the real one.
const UNITS_PER_TURN: u64 = 6000;
const TERMINALS_MAX: usize = 1500;
/// Before each query of a slow block but the first.
pub const PAUSE: Duration = Duration::from_millis(400);
const STEP: Duration = Duration::from_millis(1);

/// What a crowd sends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    /// They fill the leader's thread.
    Calls,
    /// The same, in more kinds than a door keeps apart.
    VariedCalls,
    /// They fill the clients' threads.
    Blocks,
    /// They are copied at the other port.
    WideWrites,
    /// The same, for the hub's rows, from wherever they are sent.
    WideWritesForHub,
    /// Light blocks, which spend their time at the client.
    SlowBlocks,
    /// They fill the clients' threads, and pass no door.
    Reads,
    /// A light write, of a kind of its own.
    Notes,
    /// The same, for the hub's rows, from wherever it is sent.
    NotesForHub,
    /// Blocks that read a row of this partner exactly, and then write back one of their own port's. They are retried if they lose.
    Bookings(&'static str),
    /// Calls that write those rows too.
    Cancellations,
}

#[derive(Clone, Copy)]
pub enum Demand {
    /// They come at random, whatever the answers are.
    PerSecond(f64),
    /// The same, but all through this member of the port.
    PerSecondAt(u8, f64),
    /// So many each send the next when they have an answer.
    Patient(usize),
    /// The same, but they go ahead of any line at the door.
    Unhindered(usize),
}

/// Each node stands still for `length` in each `period`, at a time of its own unless they share a host.
#[derive(Clone, Copy, Debug)]
pub struct Stalls {
    pub length: Duration,
    pub period: Duration,
    pub is_shared: bool,
}

#[derive(Clone, Copy)]
pub struct Crowd {
    pub port: &'static str,
    pub work: Work,
    pub demand: Demand,
}

/// What became of one crowd's transactions that ended in some span.
#[derive(Clone, Default, Debug)]
pub struct Tally {
    pub done: u32,
    pub errors: BTreeMap<String, u32>,
    pub longest: Duration,
}

/// The terminals of a port that have one sort of demand, and their member if they keep to one.
type Pool = (&'static str, Discriminant<Demand>, Option<u8>);

struct Terminal {
    session: ScriptedSession,
    pool: Pool,
    crowd: usize,
    began: Duration,
    /// In reverse.
    queries: Vec<String>,
    unsent: Vec<String>,
    error: Option<String>,
    is_slow: bool,
    is_retried: bool,
}

pub struct Traffic {
    pub cluster: Simulation,
    pub stalls: Option<Stalls>,
    /// The ports that have them.
    pub stalling: &'static [&'static str],
    dice: ChaCha8Rng,
    busy: BTreeMap<usize, Terminal>,
    idle: HashMap<Pool, Vec<ScriptedSession>>,
    /// By crowd.
    under_way: BTreeMap<usize, usize>,
    /// The busy terminals that pause, by when they go on.
    pausing: BTreeSet<(Duration, usize)>,
    faults: BTreeMap<Duration, Vec<Fault>>,
    stalls_drawn_until: Duration,
    sent: u64,
}

impl Work {
    fn queries(self, port: &str, number: u64) -> Vec<String> {
        let read = format!("SELECT boxes FROM bookings WHERE port = '{port}' AND id = {number}");
        // A voyage has about half the bookings of one with half its number.
        let voyage = (VOYAGES as f64).powf((number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as f64 / 65536.0) as u64;
        let at = |port| format!("WHERE port = '{port}' AND voyage = {voyage}");
        match self {
            Self::Bookings(partner) => vec![
                format!("BEGIN; SELECT open FROM plans {}", at(partner)),
                format!("SELECT open FROM plans {}", at(port)),
                format!("SELECT free FROM sailings {}", at(partner)),
                read,
                format!("SELECT free FROM sailings {}", at(port)),
                format!("UPDATE sailings SET free = free - 1 {}", at(port)),
                format!("INSERT INTO bookings VALUES ('{port}', {number}, 1)"),
                "COMMIT".into(),
            ],
            Self::Cancellations => vec![format!("UPDATE sailings SET free = free + 1 {}", at(port))],
            Self::Calls => vec![format!("SELECT book('{port}', 400)")],
            Self::VariedCalls => {
                let name = String::from_iter([number % 26, number / 26 % 26].map(|it| char::from(b'a' + it as u8)));
                vec![format!("{} AS call_{name}", Self::Calls.queries(port, number)[0])]
            }
            Self::Blocks => {
                let write = format!("INSERT INTO bookings VALUES ('{port}', {number}, 1)");
                [vec![format!("BEGIN; {read}")], vec![read; 8], vec![write, "COMMIT".into()]].concat()
            }
            Self::WideWrites => {
                vec![format!(
                    "UPDATE tariffs SET price = {number} WHERE port = '{port}' AND sheet = {}",
                    number % SHEETS
                )]
            }
            Self::WideWritesForHub => Self::WideWrites.queries("HUB", number),
            Self::SlowBlocks => {
                vec![format!("BEGIN; {read}"), format!("{}; COMMIT", Self::Notes.queries(port, number)[0])]
            }
            Self::Reads => vec![read],
            Self::Notes => vec![format!("INSERT INTO notes VALUES ('{port}', {number})")],
            Self::NotesForHub => Self::Notes.queries("HUB", number),
        }
    }
}

impl Traffic {
    /// With a hub and a spoke.
    pub fn start(seed: u64) -> Self {
        let last = SHEETS * LINES - 1;
        let tariffs =
            format!("INSERT INTO tariffs SELECT 'HUB', n / {LINES}, n % {LINES}, 0 FROM generate_series(0, {last}) n");
        Self::start_on(PORTS, COSTS, &[vec![("HUB", SCHEMA.into())], vec![("HUB", tariffs)]], seed)
    }

    /// Each of the `steps` has queries for some ports.
    pub fn start_on(file: &str, costs: Costs, steps: &[Vec<(&str, String)>], seed: u64) -> Self {
        let mut mix = Mix::quiet(plan_with(&Cluster::parse(file).unwrap(), Effort::Low).plan).with_scripted_sql();
        (mix.costs, mix.tuning.limits.serial_units_max) = (Some(costs), UNITS_PER_TURN);
        let mut cluster = Simulation::new(mix, seed).unwrap();
        cluster.settle().unwrap();
        cluster.run_for(Duration::from_secs(2)).unwrap();
        let mut sessions = BTreeMap::new();
        for step in steps {
            for (port, query) in step {
                let node = NodeId { site: cluster.placement().site_named(port).unwrap(), member: 0 };
                let session = *sessions.entry(port).or_insert_with(|| cluster.open_session(node));
                cluster.send_query(session, query).unwrap();
            }
            cluster.run_for(Duration::from_secs(2)).unwrap();
            for replies in sessions.values().map(|&session| cluster.replies(session)) {
                assert!(replies.as_ref().is_some_and(|it| !it.contains('!')), "{replies:?}");
            }
        }
        cluster.take_answered();
        let (busy, idle, under_way, pausing, faults, stalls_drawn_until) = Default::default();
        let (stalls, stalling, dice) = (None, &["HUB"], ChaCha8Rng::seed_from_u64(seed));
        Self { cluster, stalls, stalling, dice, busy, idle, under_way, pausing, faults, stalls_drawn_until, sent: 0 }
    }

    /// A crowd must keep its place in the list from one call to the next.
    pub fn offer(&mut self, crowds: &[Crowd], millis: u64) -> Vec<Tally> {
        let mut tallies = vec![Tally::default(); crowds.len()];
        for _ in 0..millis {
            self.stall();
            for (index, crowd) in crowds.iter().enumerate() {
                let under_way = self.under_way.get(&index).copied().unwrap_or_default();
                let count = match crowd.demand {
                    Demand::PerSecond(rate) | Demand::PerSecondAt(_, rate) => {
                        (0..32).filter(|_| self.dice.random_bool(rate / 32_000.0)).count()
                    }
                    Demand::Patient(count) | Demand::Unhindered(count) => count.saturating_sub(under_way),
                };
                (0..count.min(TERMINALS_MAX - under_way)).for_each(|_| self.begin(index, crowd));
            }
            while let Some(&(_, number)) = self.pausing.first().filter(|it| it.0 <= self.cluster.now()) {
                self.pausing.pop_first();
                let terminal = self.busy.get_mut(&number).unwrap();
                self.cluster.send_query(terminal.session, &terminal.unsent.pop().unwrap()).unwrap();
            }
            self.cluster.run_for(STEP).unwrap();
            self.cluster.take_answered().into_iter().for_each(|number| self.go_on(number, &mut tallies));
        }
        tallies
    }

    /// Leaves a block open at each of so many new sessions of the hub.
    pub fn abandon_blocks(&mut self, count: u8) {
        let site = self.cluster.placement().site_named("HUB").unwrap();
        for number in 0..count {
            let session = self.cluster.open_session(NodeId { site, member: number % 3 });
            self.cluster.send_query(session, &Work::Blocks.queries("HUB", 0)[0]).unwrap();
        }
        self.cluster.run_for(Duration::from_secs(1)).unwrap();
        assert_eq!(self.cluster.take_answered().len(), usize::from(count));
    }

    fn begin(&mut self, index: usize, crowd: &Crowd) {
        self.sent += 1;
        let member = if let Demand::PerSecondAt(member, _) = crowd.demand { Some(member) } else { None };
        let pool = (crowd.port, discriminant(&crowd.demand), member);
        let idle = self.idle.entry(pool).or_default();
        // A few spare ones keep the load even over the nodes.
        while idle.len() < if let Demand::Patient(_) = crowd.demand { 1 } else { 30 } {
            for node in self
                .cluster
                .nodes()
                .into_iter()
                .filter(|it| self.cluster.placement().site_name(it.site) == crowd.port)
                .filter(|it| member.is_none_or(|member| it.member == member))
                .collect::<Vec<_>>()
            {
                idle.push(self.cluster.open_session(node));
                if let Demand::Unhindered(_) = crowd.demand {
                    self.cluster.let_go_first(idle[idle.len() - 1]);
                }
            }
        }
        // One that waits for its answers keeps its connection.
        let is_patient = matches!(crowd.demand, Demand::Patient(_));
        let session = idle.swap_remove(if is_patient { idle.len() - 1 } else { self.dice.random_range(0..idle.len()) });
        let queries = Vec::from_iter(crowd.work.queries(crowd.port, self.sent).into_iter().rev());
        let mut unsent = queries.clone();
        self.cluster.send_query(session, &unsent.pop().unwrap()).unwrap();
        let (is_slow, is_retried) = (crowd.work == Work::SlowBlocks, matches!(crowd.work, Work::Bookings(_)));
        let terminal = Terminal {
            session,
            pool,
            crowd: index,
            began: self.cluster.now(),
            queries,
            unsent,
            error: None,
            is_slow,
            is_retried,
        };
        self.busy.insert(session.number(), terminal);
        *self.under_way.entry(index).or_default() += 1;
    }

    fn go_on(&mut self, number: usize, tallies: &mut [Tally]) {
        let terminal = self.busy.get_mut(&number).unwrap();
        if let Some((_, code)) = self.cluster.replies(terminal.session).unwrap().split_once('!') {
            terminal.error = Some(code.into());
            terminal.unsent = Vec::from_iter((!terminal.unsent.is_empty()).then(|| "ROLLBACK".into()));
        }
        if terminal.unsent.is_empty() && terminal.is_retried && terminal.error.take_if(|code| code == "40001").is_some()
        {
            terminal.unsent.clone_from(&terminal.queries);
        }
        if terminal.is_slow && !terminal.unsent.is_empty() {
            self.pausing.insert((self.cluster.now() + PAUSE, number));
            return;
        }
        if let Some(query) = terminal.unsent.pop() {
            return self.cluster.send_query(terminal.session, &query).unwrap();
        }
        let Terminal { session, pool, crowd, began, error, .. } = self.busy.remove(&number).unwrap();
        self.idle.entry(pool).or_default().push(session);
        *self.under_way.entry(crowd).or_default() -= 1;
        let tally = &mut tallies[crowd];
        tally.longest = tally.longest.max(self.cluster.now() - began);
        *error.map_or(&mut tally.done, |code| tally.errors.entry(code).or_default()) += 1;
    }

    fn stall(&mut self) {
        let now = self.cluster.now();
        if let Some(Stalls { length, period, is_shared }) = self.stalls.filter(|_| now >= self.stalls_drawn_until) {
            self.stalls_drawn_until = now + period;
            for port in self.stalling {
                let mut start = None;
                for node in self.cluster.placement().nodes(self.cluster.placement().site_named(port).unwrap()) {
                    let own = now + (period - length).mul_f64(self.dice.random());
                    let start = if is_shared { *start.get_or_insert(own) } else { own };
                    self.faults.entry(start).or_default().push(Fault::Pause(node));
                    self.faults.entry(start + length).or_default().push(Fault::Resume(node));
                }
            }
        }
        while let Some(due) = self.faults.first_entry().filter(|it| *it.key() <= now) {
            due.remove().into_iter().for_each(|fault| self.cluster.inject(fault).unwrap());
        }
    }
}
