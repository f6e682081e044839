//! One client of one site: it sends requests, repeats some under their ids, and records every attempt.

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use crate::cluster::{Cluster, Node, RECOVERY_TIME_MAX, User};
use crate::history::{Attempt, Outcome, Record};
use crate::script::{Action, Position, Request, Statement, Value};
use crate::wire::{Connection, Reply, Response};
use crate::workload::Workload;

/// Under faults, a node that is silent for this long is given up, and the outcome is unknown.
const SILENCE_MAX: Duration = Duration::from_secs(4);
const ATTEMPTS_MAX: usize = 4;
const CONTENDED_TRIES: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Client<'a> {
    pub workload: Workload<'a>,
    pub records: Vec<Record>,
    pub user: User,
    cluster: &'a Cluster,
    /// The highest position that any client has been told.
    latest: &'a Mutex<Position>,
    nodes: Vec<&'a Node>,
    session: Option<Session>,
    silence_max: Duration,
}

struct Session {
    connection: Connection,
    node: String,
    number: i64,
}

/// How one attempt departs from the plain sending of its request.
#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    /// The client hangs up just after it has sent the end.
    HangUp,
    /// The connection has `tidemark.at` set, which forbids writes.
    UnderAt,
}

impl<'a> Client<'a> {
    /// It uses any of `nodes`, which are of one site.
    pub fn new(
        cluster: &'a Cluster,
        nodes: Vec<&'a Node>,
        workload: Workload<'a>,
        latest: &'a Mutex<Position>,
    ) -> Self {
        Self {
            workload,
            records: Vec::new(),
            user: User::Administrator,
            cluster,
            latest,
            nodes,
            session: None,
            silence_max: SILENCE_MAX,
        }
    }

    pub fn send_random(&mut self) {
        if self.workload.uses("contention", 0.02) {
            return self.contend();
        }
        let latest = self.latest.lock().clone();
        let request = self.workload.random_request(&latest);
        self.send(request);
    }

    /// Changes a row that other clients want too, as an application does: it reads, writes, and tries again if it has lost.
    fn contend(&mut self) {
        let dice = &mut self.workload.dice;
        let owner = dice.holdings.groups().into_iter().next().map_or(dice.here(), Value::Text);
        let (row, variant) = ([owner, 1.into()], dice.between(0, 5));
        let mut has_lost = false;
        for _ in 0..CONTENDED_TRIES {
            if variant >= 4 {
                for is_write in [false, true] {
                    let request = self.workload.compare_and_set(&row, is_write);
                    self.send(request);
                }
                continue;
            }
            let request = self.workload.contended_block(&row, variant, has_lost);
            self.send(request);
            let outcome = self.records.last().and_then(|record| record.attempts.last()).map(|it| &it.outcome);
            has_lost = matches!(outcome, Some(Outcome::Refused(error)) if error.code == "40001");
        }
    }

    pub fn send(&mut self, request: Request) {
        let may_repeat = request.has_id && request.can_write();
        let twist = match () {
            () if may_repeat && self.workload.uses("write-under-at", 0.02) => Twist::UnderAt,
            () if request.can_write() && self.workload.dice.chance(0.01) => Twist::HangUp,
            () => Twist::None,
        };
        let mut attempts = Vec::from_iter(self.attempt(&request, request.number, twist));
        while may_repeat && attempts.len() < ATTEMPTS_MAX {
            let repeat_chance = match attempts.last().map(|attempt| &attempt.outcome) {
                Some(Outcome::Unknown) => 0.9,
                Some(Outcome::Refused(_)) => 0.5,
                _ => 0.15,
            };
            if !self.workload.dice.chance(repeat_chance) {
                break;
            }
            if self.workload.dice.chance(0.2) {
                self.session = None;
            }
            attempts.extend(self.attempt(&request, request.number, Twist::None));
        }
        let is_id_used = may_repeat && attempts.iter().any(|attempt| attempt.outcome.position().is_some());
        let used_id = is_id_used.then_some(request.number);
        self.records.push(Record { request, attempts, reuses_id_of: None });

        if let Some(id) = used_id.filter(|_| self.workload.uses("reused-id", 0.05)) {
            let request = self.workload.stamp();
            let attempts = Vec::from_iter(self.attempt(&request, id, Twist::None));
            self.records.push(Record { request, attempts, reuses_id_of: Some(id) });
        }
    }

    /// Repeats a request until it has committed. It must be a read, or have a request id.
    pub fn insist(&mut self, request: Request) -> Result<()> {
        self.silence_max = RECOVERY_TIME_MAX;
        let (mut record, began) = (Record { request, attempts: Vec::new(), reuses_id_of: None }, Instant::now());
        loop {
            let attempt = self.attempt(&record.request, record.request.number, Twist::None);
            let is_done = attempt.as_ref().is_some_and(|attempt| attempt.outcome.position().is_some());
            if !record.request.can_write() {
                record.attempts.clear();
            }
            record.attempts.extend(attempt);
            if is_done {
                self.records.push(record);
                return Ok(());
            }
            ensure!(began.elapsed() < RECOVERY_TIME_MAX, "with no fault in force, this does not commit: {record}");
            sleep(10 * RETRY_PAUSE);
        }
    }

    /// `None` if no node could be reached, so that nothing was sent.
    fn attempt(&mut self, request: &Request, id: i64, twist: Twist) -> Option<Attempt> {
        let session = self.session.take().filter(|session| !session.connection.is_worn_out());
        let mut session = session.or_else(|| self.connect())?;
        let (node, connection, began) = (session.node.clone(), session.number, self.cluster.elapsed());
        let mut settings = String::new();
        if twist == Twist::UnderAt {
            settings += &format!("SET tidemark.at = '{}';", self.latest.lock());
        }
        if request.statements().any(Statement::may_drop_values) {
            settings += "SET tidemark.scope = 'all';";
        }
        if !settings.is_empty() {
            session.connection.rows(&settings).ok()?;
        }

        if request.has_id && !request.statements().any(|statement| statement.kind == "id-in-request") {
            session.connection.request_id = Some(format!("r{id}"));
        }

        let mut response = Response::default();
        let (last, earlier) = request.exchanges.split_last().expect("a request has an exchange");
        let outcome = match send_until_error(&mut session.connection, earlier, &mut response) {
            Err(_) => Outcome::Abandoned,
            Ok(()) if twist == Twist::HangUp && response.error.is_none() => {
                session.connection.abandon(last, Duration::from_millis(self.workload.dice.between(0, 20) as u64));
                Outcome::Unknown
            }
            Ok(()) => match send_until_error(&mut session.connection, std::slice::from_ref(last), &mut response) {
                Err(_) => Outcome::Unknown,
                Ok(()) => self.conclude(session, request, !settings.is_empty(), &mut response),
            },
        };
        Some(Attempt {
            node,
            connection,
            began,
            ended: self.cluster.elapsed(),
            has_warning: response.has_warning,
            outcome,
        })
    }

    /// Asks for the position, and keeps the connection if it can be made ready for the next request.
    fn conclude(
        &mut self,
        mut session: Session,
        request: &Request,
        has_settings: bool,
        response: &mut Response,
    ) -> Outcome {
        let mut is_usable = !response.is_in_block || session.connection.rows("ROLLBACK").is_ok();
        let outcome = match response.error.take() {
            Some(error) if error.code == "40003" => Outcome::Unknown,
            Some(error) if error.code == "55T05" => Outcome::AlreadyCommitted(error.detail),
            Some(error) => Outcome::Refused(error),
            None if request.statements().any(|statement| statement.text == "ROLLBACK") => Outcome::Abandoned,
            None => {
                let shown = session.connection.rows("SHOW tidemark.position; SHOW tidemark.waited_for");
                let mut shown = shown.into_iter().flatten().flatten().flatten();
                let (position, was_local) = (shown.next(), shown.next().is_some_and(|sites| sites.is_empty()));
                is_usable &= position.is_some();
                self.remember(request, &response.replies, position.as_ref());
                Outcome::Committed { position, was_local, replies: std::mem::take(&mut response.replies) }
            }
        };
        if has_settings
            || request.has_id
            || request.statements().any(Statement::may_drop_values)
            || request.statements().any(|statement| statement.text.starts_with("SET"))
        {
            is_usable = is_usable && session.connection.rows("RESET ALL").is_ok();
        }
        self.session = is_usable.then_some(session);
        if matches!(&outcome, Outcome::Refused(error) if error.code.starts_with('5')) {
            sleep(RETRY_PAUSE);
        }
        outcome
    }

    fn remember(&mut self, request: &Request, replies: &[Reply], position: Option<&Position>) {
        let mut latest = self.latest.lock();
        if let Some(position) = position.filter(|position| **position > *latest) {
            latest.clone_from(position);
        }
        // Only with one query in the request is it plain whose the last row is.
        let is_query = |statement: &&Statement| !statement.kind.is_empty();
        let has_portal = request.exchanges.iter().flatten().any(|one| matches!(one, Action::Bind { portal: "p", .. }));
        if let ([Statement { remember_as: Some(name), .. }], false) =
            (&Vec::from_iter(request.statements().filter(is_query))[..], has_portal)
            && let Some(Reply::Row(row)) = replies.iter().rfind(|reply| matches!(reply, Reply::Row(_)))
            && let Some(value) = row.last().and_then(|value| value.as_ref()?.parse().ok())
        {
            self.workload.dice.remembered.insert(name.clone(), value);
        }
    }

    fn connect(&mut self) -> Option<Session> {
        let node = self.workload.dice.pick(&self.nodes).expect("a site has a node");
        let connection =
            self.cluster.connect(node, self.user, self.silence_max).inspect_err(|_| sleep(RETRY_PAUSE)).ok()?;
        Some(Session { connection, node: node.name.clone(), number: self.workload.dice.fresh_numbers(1) })
    }
}

fn send_until_error(connection: &mut Connection, exchanges: &[Vec<Action>], response: &mut Response) -> io::Result<()> {
    for exchange in exchanges {
        if response.error.is_none() {
            connection.exchange(exchange, response)?;
        }
    }
    Ok(())
}
