//! One site's terminals in one worker.
//!
//! An idle terminal is only a socket in a list. A task exists while a terminal runs a transaction or reconnects, and
//! whoever holds a terminal ends by handing it to [`Site::release`] or [`Site::reconnect`].

mod books;
mod request_id;
mod sending;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_harness::{Answer, Connection, Failure, Protocol, Target};
use tokio::task::JoinSet;

use self::books::{Books, Receipt};
use self::request_id::RequestId;
use self::sending::Sender;
use super::messages::{Part, Schedule, Setup};
use super::timer::Pauses;
use crate::freight::plans::MachineTime;
use crate::freight::transactions::{Generator, Kind, Transaction};
use crate::tally::{Second, SiteTally};

/// Arrivals beyond this many in the queue are dropped, and count as never finished.
const BACKLOG_MAX: usize = 200_000;
const RETRIES_MAX: u64 = 999;
/// One transaction in this many is followed by a question, which is not timed: for a quote, the age of its view, and for
/// a write, its receipt. Every replan is asked, because bookings are judged against them all.
const SAMPLE_EVERY: u32 = 32;
/// Few enough logins at once to fit a server's listen queue.
const CONNECTING_MAX: usize = 8;
const CONNECT_FOR: Duration = Duration::from_secs(20);
const RECONNECT_PAUSE: Duration = Duration::from_millis(250);

pub struct Site {
    pub name: String,
    pub share: f64,
    target: Target,
    protocol: Protocol,
    answer_timeout: Duration,
    pauses: Rc<Pauses>,
    terminals: Vec<usize>,
    generator: Generator,
    /// Cleared once the server turns out not to be Tidemark.
    is_tidemark: Cell<bool>,
    every_receipt: bool,
    request_ids: bool,
    state: RefCell<State>,
}

struct State {
    idle: Vec<Terminal>,
    /// Not empty only while no terminal is idle.
    backlog: VecDeque<Job>,
    running: u64,
    tasks: JoinSet<()>,
    /// For choices that depend on timing, so that the transactions depend on the seed alone.
    random: ChaCha8Rng,
    books: Books,
}

struct Terminal {
    number: usize,
    connection: Connection,
}

struct Job {
    scheduled: Instant,
    transaction: Transaction,
}

impl Site {
    pub fn new(setup: &Setup, part: &Part, pauses: &Rc<Pauses>, random: &mut ChaCha8Rng) -> Rc<Self> {
        Rc::new(Self {
            name: part.site.clone(),
            share: part.share,
            target: part.target.clone(),
            protocol: setup.protocol,
            answer_timeout: setup.answer_timeout,
            pauses: pauses.clone(),
            terminals: part.terminals.clone(),
            generator: Generator::new(&setup.freight, &part.site, &setup.traffic)
                .expect("only a site with work gets terminals"),
            is_tidemark: Cell::new(true),
            every_receipt: setup.every_receipt,
            request_ids: setup.request_ids,
            state: RefCell::new(State {
                idle: Vec::new(),
                backlog: VecDeque::new(),
                running: 0,
                tasks: JoinSet::new(),
                random: ChaCha8Rng::from_rng(random),
                books: Books::new(Instant::now()..Instant::now()),
            }),
        })
    }

    /// Between runs: connects every terminal that is not connected.
    pub async fn connect_all(self: Rc<Self>) -> Result<()> {
        self.state.borrow_mut().idle.retain(|terminal| !terminal.connection.is_closed());
        let connected: BTreeSet<_> = self.state.borrow().idle.iter().map(|terminal| terminal.number).collect();
        let mut missing = self.terminals.iter().copied().filter(|number| !connected.contains(number));
        let mut connecting = JoinSet::new();
        loop {
            for number in missing.by_ref().take(CONNECTING_MAX - connecting.len()) {
                connecting.spawn_local(self.clone().connect(number, Instant::now() + CONNECT_FOR));
            }
            let Some(connected) = connecting.join_next().await else { return Ok(()) };
            let terminal = connected?.with_context(|| format!("a terminal cannot connect to {}", self.name))?;
            self.state.borrow_mut().idle.push(terminal);
        }
    }

    pub fn begin(&self, start: Instant, schedule: &Schedule) {
        let opens = start + Duration::from_secs(schedule.warmup);
        self.state.borrow_mut().books = Books::new(opens..opens + Duration::from_secs(schedule.seconds));
    }

    /// Makes up a transaction and gives it to a random idle terminal, or else queues it.
    pub fn arrive(self: &Rc<Self>, scheduled: Instant, random: &mut ChaCha8Rng) {
        let job = Job { scheduled, transaction: self.generator.draw(random) };
        let state = &mut *self.state.borrow_mut();
        state.books.scheduled(self.kind(&job), job.transaction.route, scheduled);
        while state.tasks.try_join_next().map(|ended| ended.expect("no terminal panics")).is_some() {}
        while !state.idle.is_empty() {
            let terminal = state.idle.swap_remove(state.random.random_range(0..state.idle.len()));
            if !terminal.connection.is_closed() {
                return self.start(state, terminal, job);
            }
            self.reconnect(state, terminal);
        }
        if state.backlog.len() < BACKLOG_MAX {
            state.backlog.push_back(job);
        }
    }

    pub fn waiting(&self) -> u64 {
        let state = self.state.borrow();
        state.running + state.backlog.len() as u64
    }

    pub fn report(&self, second: &mut Second) {
        second.waiting += self.waiting();
        self.state.borrow_mut().books.report(second);
    }

    /// Gives up on all that has not finished, and closes those terminals.
    pub fn end(&self) -> SiteTally {
        let mut state = self.state.borrow_mut();
        state.tasks = JoinSet::new();
        state.backlog.clear();
        state.running = 0;
        std::mem::take(&mut state.books.tally)
    }

    fn start(self: &Rc<Self>, state: &mut State, terminal: Terminal, job: Job) {
        state.running += 1;
        state.tasks.spawn_local(self.clone().run(terminal, job));
    }

    async fn run(self: Rc<Self>, mut terminal: Terminal, job: Job) {
        let (kind, mut retries) = (self.kind(&job), 0);
        self.state.borrow_mut().books.started(kind, job.scheduled);
        let id = (self.request_ids && kind != Kind::Quote).then(RequestId::random);
        let mut sent = MachineTime::now();
        let mut result = Sender { id, ..self.sender(&mut terminal.connection) }.attempt(&job.transaction).await;
        while retries < RETRIES_MAX && result.as_ref().is_err_and(|failure| matches!(failure.code(), "40001" | "40P01"))
        {
            retries += 1;
            sent = MachineTime::now();
            result = Sender { id, ..self.sender(&mut terminal.connection) }.attempt(&job.transaction).await;
        }
        let exchange = sent..MachineTime::now();
        self.state.borrow_mut().books.ended(kind, job.transaction.route, job.scheduled, retries, &result);

        let result = match result {
            Ok(_) if !self.is_sampled(kind) => Ok(()),
            Ok(_) if kind == Kind::Quote => self.ask_age(&mut terminal.connection, &job).await,
            Ok(answer) => self.ask_receipt(&mut terminal.connection, &job, &answer, exchange).await,
            Err(failure) => Err(failure),
        };
        let state = &mut *self.state.borrow_mut();
        state.running -= 1;
        match result {
            Err(Failure::Lost(_)) => self.reconnect(state, terminal),
            _ => self.release(state, terminal),
        }
    }

    fn sender<'a>(&'a self, connection: &'a mut Connection) -> Sender<'a> {
        Sender {
            connection,
            generator: &self.generator,
            protocol: self.protocol,
            answer_timeout: self.answer_timeout,
            pauses: &self.pauses,
            id: None,
        }
    }

    fn is_sampled(&self, kind: Kind) -> bool {
        let always = kind.replans() || (self.every_receipt && kind != Kind::Quote);
        self.is_tidemark.get() && (always || self.state.borrow_mut().random.random_ratio(1, SAMPLE_EVERY))
    }

    async fn ask_age(&self, connection: &mut Connection, job: &Job) -> Result<(), Failure> {
        let shown = self.show(connection, "SHOW tidemark.lag_ms").await?;
        let age_ms = shown.value().and_then(|age_ms| age_ms.parse::<f64>().ok());
        if let Some(age) = age_ms.and_then(|age_ms| Duration::try_from_secs_f64(age_ms / 1e3).ok()) {
            self.state.borrow_mut().books.copy_age(job.scheduled, age);
        }
        Ok(())
    }

    async fn ask_receipt(
        &self,
        connection: &mut Connection,
        job: &Job,
        answer: &str,
        exchange: Range<MachineTime>,
    ) -> Result<(), Failure> {
        let shown = self.show(connection, "SHOW tidemark.position; SHOW tidemark.waited_for").await?;
        if let [position, waited_for] = &shown.outcomes[..] {
            let kind = self.kind(job);
            let receipt = Receipt {
                position: position.value().unwrap_or_default().to_owned(),
                is_local: waited_for.value() == Some(""),
                exchange,
                read_all_plans: kind.books() && answer != "berth closed",
                has_sold: answer == "booked",
            };
            self.state.borrow_mut().books.receipt(kind, job.transaction.route, job.scheduled, receipt);
        }
        Ok(())
    }

    async fn show(&self, connection: &mut Connection, sql: &str) -> Result<Answer, Failure> {
        const UNKNOWN_SETTING: &str = "42704";
        let shown = self.sender(connection).query(sql).await;
        if shown.as_ref().is_err_and(|failure| failure.code() == UNKNOWN_SETTING) {
            self.is_tidemark.set(false);
        }
        shown
    }

    fn release(self: &Rc<Self>, state: &mut State, terminal: Terminal) {
        match state.backlog.pop_front() {
            Some(job) => self.start(state, terminal, job),
            None => state.idle.push(terminal),
        }
    }

    fn reconnect(self: &Rc<Self>, state: &mut State, Terminal { number, .. }: Terminal) {
        let site = self.clone();
        state.tasks.spawn_local(async move {
            loop {
                if let Ok(terminal) = site.clone().connect(number, Instant::now() + CONNECT_FOR).await {
                    return site.release(&mut site.state.borrow_mut(), terminal);
                }
            }
        });
    }

    /// Tries the terminal's own node, and then others at random.
    async fn connect(self: Rc<Self>, number: usize, deadline: Instant) -> Result<Terminal, Failure> {
        let mut node = number;
        loop {
            match self.log_in(node).await {
                Ok(connection) => return Ok(Terminal { number, connection }),
                Err(failure) if Instant::now() > deadline => return Err(failure),
                Err(_) => node = self.state.borrow_mut().random.random_range(0..self.target.addresses.len()),
            }
            let pause = RECONNECT_PAUSE.mul_f64(self.state.borrow_mut().random.random());
            tokio::time::sleep(pause).await;
        }
    }

    async fn log_in(&self, node: usize) -> Result<Connection, Failure> {
        let mut connection = match &self.target.login.options {
            // All but the leader turn it away.
            Some(options) if options.contains(crate::fleet::PREFER_LEADER) => self.target.connect(node).await?,
            _ => self.target.connect_to(node).await?,
        };
        Sender { answer_timeout: CONNECT_FOR, ..self.sender(&mut connection) }.prepare(self.request_ids).await?;
        Ok(connection)
    }

    fn kind(&self, job: &Job) -> Kind {
        self.generator.statements[job.transaction.statement].0
    }
}
