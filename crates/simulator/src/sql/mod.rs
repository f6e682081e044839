//! Runs real SQL through real sessions on the simulated cluster, under the same faults as any other run.
//!
//! The nodes run the server's own executor, and each client has a `tidemark_session::Session`, to which it speaks the
//! PostgreSQL protocol. Clients send transactions in one piece and as blocks, prepared or not, cancel some, and repeat
//! under its request id any whose outcome they did not learn. [`check`] then judges all that they were told.

mod background;
mod causes;
mod check;
mod client;
mod contest;
mod doors;
mod forwarding;
mod host;
mod loss;
mod request;
mod script;
mod statement;
mod unique;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Executor, Fragment, NodeId, Plan, Position, SiteId, Workload};
use tidemark_core::{Batch, Budget, Input, Outcome, ReadRequest, Ticket, View};
use tidemark_executor::{Identity, SqlExecutor};
use tidemark_session::memory::client_pools;
use tidemark_session::settings::Settings;
use tidemark_session::{Limits, Location, Login, Shared};

use self::background::Background;
use self::check::Check;
use self::client::{Client, Connection, Sending};
pub use self::doors::DoorTask;
use self::doors::Doors;
use self::host::{Effect, SimulatedSession};
use self::loss::LostSite;
use self::request::{Attempt, Drawing, Habits, Request, Told, held};
pub use self::script::ScriptedSession;
use self::statement::{READER, RECEIPT_MARK, Statement, TABLES};
use crate::check::{Concern, Violation, ensure};
use crate::coverage::Path;
use crate::machine::Task;
use crate::program::Interpreter;
use crate::simulation::{Event, Simulation};

/// For each step of a run without faults. A site that was left behind is taken back slowly, so it is generous.
const STEP_TIME_MAX: Duration = Duration::from_secs(90);
const ATTEMPTS_MAX: usize = 4;
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// The SQL clients of a run, and all that they have been told.
#[derive(Default)]
pub struct SqlClients {
    /// What the sessions of each running node share.
    nodes: BTreeMap<NodeId, Arc<Shared>>,
    doors: Doors,
    background: BTreeMap<NodeId, Background>,
    clients: Vec<Client>,
    /// None until the schema has been made.
    habits: Option<Habits>,
    /// The same until then, if it is made under faults.
    coming_habits: Option<Habits>,
    requests: Vec<Request>,
    lost_site: LostSite,
    /// By client, for those that a script drives: the replies so far to its last query.
    scripted: BTreeMap<usize, Vec<wire::Reply>>,
    /// Those of them that have been answered since a script last asked.
    answered: BTreeSet<usize>,
    /// By request: where it committed, as the disks show it.
    receipts: BTreeMap<usize, Position>,
    /// By provisional index: where it was dropped, and when a disk first showed that.
    trial_drops: BTreeMap<Bytes, BTreeMap<Position, Duration>>,
    /// The requests that made a unique index, and during an attempt of which one provisional index was dropped three times.
    outlasted_drops: BTreeSet<usize>,
    /// The highest position of a write that each site has acknowledged.
    acknowledged: BTreeMap<SiteId, Position>,
    /// Where the schema was made. No client reads from before that.
    schema: Position,
    /// The connection that is waiting for each open request, if any is.
    tickets: BTreeMap<Ticket, Option<Address>>,
}

/// A connection, by the index of its client and its own number.
#[derive(Clone, Copy)]
pub struct Address(usize, u64);

/// What a node may have to do for one of its sessions.
pub enum SessionTask {
    Poll,
    Cancel,
    Outcome(Outcome),
}

/// The course of a run.
impl Simulation {
    /// Makes the schema, and then starts the clients.
    pub(crate) fn start_sql(&mut self) -> Result<(), Violation> {
        self.settle()?;
        let habits = self.draw_clients();
        let request = making_schema(self.placement().site_at(0));
        self.insist(request, None)?;
        self.note_schema();
        for node in self.nodes() {
            self.read_all_rows(node)?;
        }
        self.start_clients(habits);
        Ok(())
    }

    /// Has one client try to make the schema from now on, whatever happens. The others start when it has.
    pub(crate) fn start_sql_under_faults(&mut self) {
        let mut habits = self.draw_clients();
        (habits.has_everything, habits.has_unique_indexes) = (true, self.mix.has_unique_indexes);
        let stays = |site| self.mix.plans().all(|plan| plan.placement.has_site(site));
        // With two sites none joins, and with more at least two are there from the start.
        let site = self.placement().sites().find(|&site| stays(site)).expect("some site is there throughout");
        let (client, sql) = (self.rank_of(site), self.sql());
        sql.requests.push(making_schema(site));
        (sql.coming_habits, sql.clients[client].next) = (Some(habits), Some((0, None)));
        self.schedule(Duration::ZERO, Event::SqlAttempt(client));
    }

    fn draw_clients(&mut self) -> Habits {
        let sites: Vec<_> = self.placement().sites().collect();
        let mut habits = Habits::draw(&mut self.dice, sites.len());
        habits.has_counters = self.mix.has_counters;
        for &site in sites.iter().cycle().take(sites.len() * habits.clients_per_site) {
            let is_reader = self.sql().clients.len() >= sites.len() && self.dice.chance(0.2);
            self.sql().clients.push(Client { site, is_reader, connection: None, sending: None, next: None });
        }
        habits
    }

    /// The only request so far has made the schema.
    fn note_schema(&mut self) {
        let sql = self.sql();
        let made = sql.requests.remove(0).attempts.pop().map(|attempt| attempt.told);
        let Some(Told::Committed(Some(position))) = made else { unreachable!("it was sent until it committed") };
        sql.schema = position;
    }

    fn start_clients(&mut self, habits: Habits) {
        self.sql().habits = Some(habits);
        (0..self.sql().clients.len()).for_each(|client| self.schedule(Duration::ZERO, Event::SqlAttempt(client)));
    }

    /// An attempt to make the schema under faults has ended. Since it has a request id, a repeat must not find its tables there.
    fn go_on_making_schema(&mut self, client: usize) {
        match &self.sql().requests[0].attempts.last().expect("it has been attempted").told {
            Told::Committed(Some(_)) => {
                self.note_schema();
                // Its next connection will not read from before the schema.
                self.sql().clients[client].connection = None;
                let habits = self.sql().coming_habits.take().expect("the clients have yet to start");
                return self.start_clients(habits);
            }
            Told::Error { code, message } => assert!(check::is_of_faults(code), "making the schema: {code} {message}"),
            _ => {}
        }
        self.sql().clients[client].next = Some((0, None));
        self.schedule(RECONNECT_PAUSE, Event::SqlAttempt(client));
    }

    /// Has the clients of a site that has been retired go on at its heir.
    fn move_clients(&mut self) {
        let Some(departure) = self.mix.departure.clone() else { return };
        let heir = departure.heir;
        self.sql().clients.iter_mut().filter(|it| it.site == departure.site).for_each(|it| it.site = heir);
    }

    /// After the heal every client must get its answer, every site must commit, and every node must catch up.
    pub(crate) fn recover_sql(&mut self) -> Result<(), Violation> {
        self.await_clients()?;
        self.move_clients();
        self.settle()?;
        self.eventually(|simulation| {
            let client = simulation.sql().clients.iter().position(|client| client.next.is_some());
            let Some(client) = client.filter(|_| simulation.sql().habits.is_none()) else { return Ok(None) };
            simulation.advance_client(client)?;
            simulation.await_clients()?;
            Ok(Some("the schema has not been made".into()))
        })?;
        for site in self.placement().sites() {
            let request = self.sql().requests.len();
            let receipt = Statement::Receipt { site: self.placement().site_name(site).into(), request };
            self.insist(Request { request_id: Some(request), ..Request::new(site, vec![receipt], true) }, None)?;
        }
        if self.mix.has_unique_indexes {
            self.await_chores()?;
        }
        self.hold_contest()?;
        self.nodes().into_iter().try_for_each(|node| self.read_all_rows(node))
    }

    pub(crate) fn check_sql(&mut self) -> Result<(), Violation> {
        let remains = self.remains();
        let SqlClients { requests, receipts, outlasted_drops, lost_site, habits, schema, .. } =
            self.sql.as_deref().expect("it has SQL clients");
        if habits.is_none() {
            return Ok(());
        }
        let plans = self.mix.plans().chain(&self.retiring.plans);
        let placements = Vec::from_iter(plans.map(|plan| &plan.placement));
        let loss = remains.as_ref().map(|remains| (remains, lost_site));
        let (mix, history) = (&self.mix, &self.history);
        Check { requests, receipts, outlasted_drops, placements: &placements, mix, history, loss, schema: *schema }
            .all(&mut self.coverage)
    }

    fn read_all_rows(&mut self, node: NodeId) -> Result<(), Violation> {
        // A lost site's clock may have gone anywhere.
        let (lost, sql) = (self.remains().map(|remains| remains.site), self.sql());
        let kept = sql.receipts.iter().filter(|&(&number, _)| Some(sql.requests[number].site) != lost);
        let after = kept.map(|(_, &position)| position).fold(sql.schema, Position::max);
        let mut statements = Vec::from(TABLES.map(Statement::Sum));
        for table in TABLES.into_iter().filter(|_| self.mix.has_unique_indexes) {
            let owners = held(self.placement(), node.site, table);
            statements.extend(owners.map(|(owner, _)| Statement::Find {
                table,
                owner: owner.into(),
                from: 0,
                to: 1 << 30,
            }));
        }
        self.insist(Request { after: Some((0, after)), ..Request::new(node.site, statements, false) }, Some(node))
    }

    /// Has a client of its site send `request` until it commits.
    fn insist(&mut self, request: Request, node: Option<NodeId>) -> Result<(), Violation> {
        let (number, deadline) = (self.sql().requests.len(), self.now + STEP_TIME_MAX);
        let client = self.sql().clients.iter().position(|it| it.site == request.site).expect("each site has one");
        self.sql().requests.push(request);
        loop {
            self.sql().clients[client].next = Some((number, node));
            self.advance_client(client)?;
            self.await_clients()?;
            let (now, request) = (self.now, &self.sql().requests[number]);
            if request.attempts.last().is_some_and(|attempt| matches!(attempt.told, Told::Committed(Some(_)))) {
                return Ok(());
            }
            ensure!(now < deadline, Progress, "with no fault, Q{number} never commits: {:?}", request.attempts.last());
            self.run_for(RECONNECT_PAUSE)?;
        }
    }

    fn await_clients(&mut self) -> Result<(), Violation> {
        let unanswered = |simulation: &Self| {
            let clients = simulation.sql.iter().flat_map(|sql| &sql.clients);
            clients.filter_map(|client| client.sending.as_ref().map(|sending| sending.request)).next()
        };
        self.run_until(STEP_TIME_MAX, |simulation| unanswered(simulation).is_none())?;
        let Some(number) = unanswered(self) else { return Ok(()) };
        let words = format!("with no fault, Q{number} gets no answer: {:#?}", self.sql().requests[number]);
        Err(Violation::new(Concern::Progress, words))
    }

    fn sql(&mut self) -> &mut SqlClients {
        self.sql.as_mut().expect("this run has SQL clients")
    }
}

fn reader() -> Identity {
    Identity { name: READER.into(), serial: 1, lacks_certificate: None }
}

fn making_schema(site: SiteId) -> Request {
    // Its fences must reach every site, and some seeds allow a write less time than a healthy plan takes for that.
    let timeout = Some(Duration::from_secs(10));
    Request { request_id: Some(usize::MAX), timeout, ..Request::new(site, vec![Statement::MakeSchema], false) }
}

/// What clients do.
impl Simulation {
    /// Has a client send the next messages of its attempt, or else begin another.
    pub(crate) fn advance_client(&mut self, index: usize) -> Result<(), Violation> {
        if self.sql().clients[index].sending.is_none() && !self.begin_attempt(index) {
            return Ok(());
        }
        let SqlClients { clients, requests, .. } = self.sql();
        let Client { connection: Some(connection), sending: Some(sending), .. } = &mut clients[index] else {
            unreachable!("an attempt ends when its connection does");
        };
        let Some(frames) = sending.next_exchange(&requests[sending.request]) else { return Ok(()) };
        connection.session.port.borrow_mut().from_client.extend(frames);
        let (node, address) = (connection.node, Address(index, connection.number));
        let impatient = self.sql().habits.as_ref().map_or(0.0, |habits| habits.impatient);
        if !self.is_healed && self.dice.chance(impatient / 2.0) {
            let delay = self.dice.millis(0..=100);
            self.assign(node, delay, Task::Session(address, SessionTask::Cancel));
        }
        self.perform(node, Task::Session(address, SessionTask::Poll))
    }

    /// Returns false if the client has nothing to send, or no node to send it to.
    fn begin_attempt(&mut self, index: usize) -> bool {
        let is_drawing = !self.is_healed && self.sql().habits.is_some();
        let Some((number, node)) =
            self.sql().clients[index].next.take().or_else(|| is_drawing.then(|| (self.draw_request(index), None)))
        else {
            return false;
        };
        let Request { site, is_forwarded, .. } = self.sql().requests[number];
        if is_forwarded && self.is_given_up(site) {
            self.schedule(RECONNECT_PAUSE, Event::SqlAttempt(index));
            return false;
        }
        if !self.connect(index, node) {
            if is_drawing || self.sql().coming_habits.is_some() {
                self.sql().clients[index].next = Some((number, node));
                self.schedule(RECONNECT_PAUSE, Event::SqlAttempt(index));
            }
            return false;
        }
        let (began, SqlClients { clients, requests, acknowledged, .. }) = (self.now, self.sql());
        let (client, request) = (&mut clients[index], &mut requests[number]);
        let connection = client.connection.as_mut().expect("it has connected");
        let (unsent, rolls_back) = (request.exchanges(&mut connection.prepared), request.rolls_back);
        client.sending = Some(Sending { request: number, rolls_back, unsent, is_ending: false, rows: Vec::new() });
        request.attempts.push(Attempt {
            node: connection.node,
            began,
            ended: None,
            previous: connection.last_position,
            site_had_acknowledged: acknowledged.get(&request.site).copied().unwrap_or(Position::MIN),
            answers: Vec::new(),
            warnings: Vec::new(),
            was_cancelled: false,
            was_shed: false,
            was_turned_away: false,
            was_short_of_memory: false,
            told: Told::Nothing,
        });
        true
    }

    /// What a client takes to be held at its site. That is usually so, or was a moment ago.
    fn plan_known_to(&mut self, index: usize) -> Arc<Plan> {
        let Client { site, ref connection, .. } = self.sql().clients[index];
        let node = connection.as_ref().map(|it| it.node).filter(|_| self.mix.has_everything && self.dice.chance(0.9));
        let view = node.and_then(|node| self.machine(node).process.as_ref()?.view.as_ref());
        let may_write = |plan: &Arc<Plan>| held(&plan.placement, site, "receipts").any(|(_, mode)| mode.is_writable());
        view.map(|view| view.plan().clone()).filter(may_write).unwrap_or_else(|| self.mix.plan.clone())
    }

    fn draw_request(&mut self, index: usize) -> usize {
        let plan = self.plan_known_to(index);
        let Client { site, is_reader, .. } = self.sql().clients[index];
        let owner = self.draw_owner(site, &plan.placement).filter(|_| !is_reader);
        let SqlClients { clients, habits, requests, acknowledged, schema, .. } =
            &mut **self.sql.as_mut().expect("it has clients");
        let (Client { site, is_reader, .. }, dice) = (&clients[index], &mut self.dice);
        let known = dice.pick(&acknowledged.values().copied().chain([*schema]).collect::<Vec<_>>());
        let habits = habits.as_ref().expect("the clients have started");
        // A node may not have had the schema when the clients started.
        let known = if habits.has_everything { known.max(*schema) } else { known };
        let mut drawing = Drawing { dice, habits, placement: &plan.placement, site: *site };
        let mut request = drawing.request(requests.len(), *is_reader, known);
        if let Some(owner) = owner {
            drawing.site = owner;
            let for_owner = drawing.request(requests.len(), false, known);
            request = if for_owner.writes { drawing.for_client_at(*site, for_owner) } else { request };
        }
        // The others might decide a change of the schema whose receipt has been lost with its site, and nothing could check it.
        if self.mix.departure.as_ref().is_some_and(|it| it.is_lost && it.site == *site) {
            request.statements.retain(|statement| !statement.changes_schema());
            request.after = request.after.filter(|&(index, _)| index < request.statements.len());
        }
        // Now and then it goes under the id of an acknowledged write. Its own receipt comes first, so the two differ at once.
        let is_used = |used: &&Request| {
            used.site == request.site
                && used.writes
                && used.attempts.iter().any(|it| matches!(it.told, Told::Committed(_)))
        };
        let used_id = requests.iter().rev().take(20).filter(is_used).find_map(|used| used.request_id);
        if request.writes && !request.has_counters() && used_id.is_some() && self.dice.chance(0.03) {
            request.statements.sort_by_key(|statement| !matches!(statement, Statement::Receipt { .. }));
            request.request_id = used_id;
        }
        requests.push(request);
        requests.len() - 1
    }

    fn end_attempt(&mut self, index: usize) {
        let (repeats_commit, hangs_up) = (self.dice.chance(0.1), self.dice.chance(0.05));
        // After the heal, the contest decides what is retried, and needs the same connection for that.
        let (is_healed, hangs_up) = (self.is_healed, hangs_up && !self.is_healed);
        let handed_over = self.mix.departure.as_ref().filter(|departure| !departure.is_lost);
        let (heir, now) = (handed_over.map(|departure| departure.heir), self.now);
        let SqlClients { clients, requests, acknowledged, habits, coming_habits, trial_drops, outlasted_drops, .. } =
            self.sql();
        let client = &mut clients[index];
        let Some(Sending { request: number, .. }) = client.sending.take() else { return };
        requests[number].attempts.last_mut().expect("it has been attempted").ended = Some(now);
        let request = &requests[number];
        let attempt = request.attempts.last().expect("it has been attempted");
        if request.statements.iter().any(|it| matches!(it, Statement::CreateUnique(_)))
            && trial_drops.values().any(|drops| drops.values().filter(|&&at| at >= attempt.began).count() >= 3)
        {
            outlasted_drops.insert(number);
        }
        tracing::debug!(
            "Q{number} {:?}, begun at {:?} on {:?}: {:?} {:?}",
            request.statements,
            attempt.began,
            attempt.node,
            attempt.answers,
            attempt.told
        );
        match (&attempt.told, &mut client.connection) {
            (&Told::Committed(Some(position)), Some(connection)) => {
                connection.last_position = position;
                let highest = acknowledged.entry(request.site).or_default();
                *highest = if request.writes { position.max(*highest) } else { *highest };
            }
            // An error skips the rest of a pipeline, so the client no longer knows what has been prepared.
            (Told::Error { .. }, Some(connection)) => connection.prepared.clear(),
            _ => {}
        }
        // What was refused is not sent again: a later commit would hide it if the refused attempt had taken effect.
        let wants_repeat = match attempt.told {
            Told::Committed(_) => repeats_commit,
            _ => request.attempts[0].told.is_unknown() && !attempt.told.is_error("55T05"),
        };
        if coming_habits.is_some() {
            return self.go_on_making_schema(index);
        }
        if let (Some(heir), Told::Error { message, .. }) = (heir, &attempt.told)
            && message.ends_with("has been retired")
        {
            (client.site, client.connection) = (heir, None);
        }
        let (Some(pause_max), fact) = (habits.as_ref().map(|habits| habits.pause_max), format!("{attempt:?}")) else {
            return;
        };
        if wants_repeat && request.request_id.is_some() && request.attempts.len() < ATTEMPTS_MAX {
            client.next = Some((number, None));
        }
        // A block that lost is retried as a new request, so that the checks can still tell the two apart.
        let is_retried =
            client.next.is_none() && request.writes && attempt.told.is_error("40001") && !hangs_up && !is_healed;
        if is_retried {
            client.next = Some((requests.len(), None));
            requests.push(request.retry(requests.len()));
        }
        if hangs_up {
            client.connection = None;
        }
        if is_retried {
            self.coverage.reach(Path::SqlRetried);
        }
        self.pass_repeat_on(index);
        self.note(&fact);
        if !self.is_healed {
            let pause = self.dice.up_to(pause_max);
            self.schedule(pause, Event::SqlAttempt(index));
        }
    }

    fn has_reader_role(&self, node: NodeId, view: &View) -> bool {
        let now = self.machine(node).process.as_ref().expect("it has a view").clock.read(self.now);
        let request = ReadRequest {
            began: now,
            freshness: Default::default(),
            previous: Position::MIN,
            workload: Workload::Read,
        };
        let budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
        let found = view.read(now, request, budget, &mut |access| Ok(matches!(reader().role(access), Ok(Some(_)))));
        matches!(found, tidemark_core::Attempt::Answered(answer) if answer.value)
    }

    /// Connects a client to `node`, or else to any of its site, unless it is connected there. Says whether it is now.
    fn connect(&mut self, index: usize, node: Option<NodeId>) -> bool {
        let Client { site, is_reader, ref connection, .. } = self.sql().clients[index];
        if connection.as_ref().is_some_and(|connection| node.is_none_or(|node| node == connection.node)) {
            return true;
        }
        let node = node.unwrap_or_else(|| self.dice.pick(&self.mix.plan.placement.nodes(site).collect::<Vec<_>>()));
        let Some(view) = self.machine(node).process.as_ref().and_then(|process| process.view.as_ref()) else {
            return false;
        };
        // A node refuses the login of a role that it does not have yet.
        if self.mix.has_everything && is_reader && !self.has_reader_role(node, view) {
            return false;
        }
        let plan = if self.mix.has_everything { view.plan().clone() } else { self.mix.plan.clone() };
        let (number, seed) = (self.workload.next_id(), self.dice.seed());
        let sql = self.sql();
        let mut settings =
            Settings::inherited(&Default::default(), &plan.settings).expect("a plan's settings are valid");
        settings.set(tidemark_sql::setting::SCOPE, "held").expect("that is a scope");
        settings.freshness.after = Some(sql.schema);
        let identity = is_reader.then(|| Arc::new(reader()));
        let login = Login {
            watch: Default::default(),
            user: String::new(),
            workload: if is_reader { Workload::Read } else { Workload::Write },
            is_confined: is_reader,
            identity,
            position: sql.schema,
            settings,
            location: Location { plan, site },
        };
        let mut session = SimulatedSession::new((sql.nodes[&node].clone(), sql.doors.of(node)), login, seed);
        session.port.borrow_mut().waker = sql.doors.waker(node, Address(index, number));
        // The greeting is of no interest.
        assert!(session.poll().is_pending());
        session.port.borrow_mut().to_client.clear();
        let (prepared, last_position) = Default::default();
        sql.clients[index].connection =
            Some(Connection { number, node, session, ticket: None, prepared, last_position });
        true
    }
}

/// What nodes do.
impl Simulation {
    /// The executor for a node that is starting.
    pub(crate) fn new_executor(&mut self, node: NodeId) -> Arc<dyn Executor> {
        let Some(sql) = &mut self.sql else { return Arc::new(Interpreter) };
        let (executor, limits) = (Arc::new(SqlExecutor::new().without_stopwatch()), Limits::default());
        sql.background.remove(&node);
        sql.doors.renew(node);
        let memory = client_pools(limits.memory_bytes_max);
        sql.nodes.insert(
            node,
            Arc::new(Shared {
                forwarded: Default::default(),
                executor: executor.clone(),
                limits,
                memory,
                forecast: Default::default(),
                hearing: Default::default(),
                waiters: Default::default(),
                stocks: Default::default(),
                statements: Default::default(),
            }),
        );
        executor
    }

    /// A node has stopped, so its clients lose their connections.
    pub(crate) fn drop_sessions(&mut self, node: NodeId) {
        for index in 0..self.sql.as_ref().map_or(0, |sql| sql.clients.len()) {
            if self.sql().clients[index].connection.take_if(|connection| connection.node == node).is_some() {
                self.end_attempt(index);
            }
        }
    }

    /// A run at the leader of `site` has found no memory. A COMMIT or a request for a lease may have to wait for it.
    pub(crate) fn note_memory_shortage(&mut self, site: SiteId) {
        let Some(SqlClients { clients, requests, .. }) = self.sql.as_deref_mut() else { return };
        for sending in clients.iter().filter(|client| client.site == site).filter_map(|it| it.sending.as_ref()) {
            requests[sending.request].attempts.last_mut().expect("it is being attempted").was_short_of_memory = true;
        }
    }

    /// Passes on an outcome, which in a run with SQL clients is always for a session.
    pub(crate) fn answer_session(&mut self, node: NodeId, ticket: Ticket, outcome: Outcome) -> Result<(), Violation> {
        let Some(outcome) = self.end_chore(node, ticket, outcome) else { return Ok(()) };
        let waiting = self.sql().tickets.remove(&ticket);
        ensure!(waiting.is_some(), Contract, "{} answered {ticket:?}, which was not open", self.name(node));
        if let Some(address) = waiting.flatten() {
            self.assign(node, Duration::ZERO, Task::Session(address, SessionTask::Outcome(outcome)));
        }
        Ok(())
    }

    /// Takes the ground truth from a batch of committed effects.
    pub(crate) fn collect_sql_receipts(&mut self, batch: &Batch) -> Result<(), Violation> {
        for (key, version) in &batch.versions {
            let Fragment { table, owner } = Fragment::of(key);
            let rest = Bytes::copy_from_slice(&key[Fragment::BYTES..]);
            tracing::debug!(target: "rows", "{table:?} {owner:?} {rest:?} at {} is {:?}", version.position, version.value);
            if rest.starts_with(b"itrial_") && version.value.is_none() {
                let now = self.now;
                self.sql().trial_drops.entry(rest).or_default().entry(version.position).or_insert(now);
            }
            let value = String::from_utf8_lossy(version.value.as_deref().unwrap_or_default());
            let marked = value.split_once(RECEIPT_MARK).and_then(|(_, rest)| rest.split_once(';')?.0.parse().ok());
            let Some(number) = marked else { continue };
            if version.position.is_prepared() && !self.sql().receipts.contains_key(&number) {
                let site = self.sql().requests[number].site;
                self.tempt_fate_of_decider(site);
            }
            let (first, position) = (*self.sql().receipts.entry(number).or_insert(version.position), version.position);
            ensure!(first == position, Effects, "Q{number} took effect twice, at {first} and at {position}");
        }
        Ok(())
    }

    pub(crate) fn advance_session(
        &mut self,
        node: NodeId,
        address: Address,
        task: SessionTask,
    ) -> Result<(), Violation> {
        if self.sql().scripted.contains_key(&address.0) {
            return self.advance_scripted_session(node, address, task);
        }
        let (now, process) = (self.now, self.process(node));
        let (clock, view) = (process.clock, process.view.clone());
        let SqlClients { clients, requests, .. } = self.sql();
        let Client { connection, sending, is_reader, .. } = &mut clients[address.0];
        let Some(connection) = connection.as_mut().filter(|connection| connection.number == address.1) else {
            return Ok(());
        };
        let Some(sending) = sending else { return Ok(()) };
        let attempt = requests[sending.request].attempts.last_mut().expect("it is being attempted");
        let mut port = connection.session.port.borrow_mut();
        (port.now, port.view) = (clock.read(now), view);
        match task {
            SessionTask::Poll => {}
            SessionTask::Cancel => (port.has_cancel_request, attempt.was_cancelled) = (true, true),
            SessionTask::Outcome(outcome) => {
                attempt.was_turned_away |= !matches!(outcome, Outcome::Finished(_));
                port.outcome = Some(outcome);
            }
        }
        drop(port);
        if let Poll::Ready(hangup) = connection.session.poll() {
            return Err(Violation::new(Concern::Contract, format!("a session hung up on a sound client: {hangup:?}")));
        }
        let mut port = connection.session.port.borrow_mut();
        let (effects, replies) =
            (std::mem::take(&mut port.effects), wire::replies(&std::mem::take(&mut port.to_client)));
        // A view that is kept would keep an old store alive.
        port.view = None;
        drop(port);
        attempt.was_short_of_memory |= effects.iter().any(|effect| matches!(effect, Effect::Slept));
        attempt.was_shed |= effects.iter().any(|effect| matches!(effect, Effect::WasShed));
        let submits = effects.iter().any(|effect| matches!(effect, Effect::Submit { .. }));
        ensure!(!(submits && *is_reader), Contract, "Q{} of a reader went to the leader", sending.request);
        let is_ready = replies.into_iter().fold(false, |_, reply| sending.receive(reply, attempt));
        let (is_over, is_in_block) =
            (sending.unsent.is_empty(), !attempt.answers.is_empty() && attempt.told == Told::Nothing);

        self.do_for_session(node, address, effects);
        if is_ready && is_over {
            self.end_attempt(address.0);
        } else if is_ready {
            let longest = if is_in_block && self.is_healed {
                2
            } else if is_in_block {
                self.dice.pick(&[5, 50, 50, 700])
            } else {
                0
            };
            let pause = self.dice.millis(0..=longest);
            self.schedule(pause, Event::SqlExchange(address));
        }
        Ok(())
    }

    fn do_for_session(&mut self, node: NodeId, address: Address, effects: Vec<Effect>) {
        let (now, clock) = (self.now, self.process(node).clock);
        for effect in effects {
            match effect {
                Effect::PollAt(moment) => {
                    let delay = clock.reaches(moment).saturating_sub(now);
                    self.assign(node, delay, Task::Session(address, SessionTask::Poll));
                }
                Effect::Slept | Effect::WasShed => {}
                Effect::Probe(probe) => self.assign(node, Duration::ZERO, Task::Door(DoorTask::Probe(probe))),
                Effect::Beat(need) => self.begin_beats(node, need),
                Effect::KeepLease(lease) => self.keep_lease(node, lease),
                Effect::RanInBackground => self.coverage.reach(Path::SqlRanInBackground),
                Effect::Submit { request, awaits_outcome } => {
                    let ticket = Ticket(self.workload.next_id());
                    self.sql().tickets.insert(ticket, awaits_outcome.then_some(address));
                    let connection = self.sql().clients[address.0].connection.as_mut().filter(|_| awaits_outcome);
                    connection.into_iter().for_each(|connection| connection.ticket = Some(ticket));
                    self.assign(node, Duration::ZERO, Task::Input(Input::Submit { ticket, request }));
                }
                Effect::AnnounceRows(locker, rows) => {
                    self.coverage.reach(Path::SqlRowsFoundFree);
                    self.assign(node, Duration::ZERO, Task::Input(Input::GrantedRows(locker, rows)));
                }
                Effect::Cancel => {
                    let ticket =
                        self.sql().clients[address.0].connection.as_ref().and_then(|connection| connection.ticket);
                    self.assign(node, Duration::ZERO, Task::Input(Input::Cancel(ticket.expect("it has submitted"))));
                }
            }
        }
        self.poll_woken_sessions();
    }

    /// Has a client go on with its attempt, unless that has been ended meanwhile by the loss of its connection.
    pub(crate) fn continue_attempt(&mut self, Address(index, number): Address) -> Result<(), Violation> {
        let is_connected = self.sql().clients[index].connection.as_ref().is_some_and(|it| it.number == number);
        if is_connected { self.advance_client(index) } else { Ok(()) }
    }
}
