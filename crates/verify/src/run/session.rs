//! One client's connection to one node. It runs requests, and records every attempt.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_harness::{Answer, Connection, Failure, Target};

use super::{Run, sql};
use crate::record::{Attempt, Commit, Event, NodeIndex, Outcome, Purpose, Request, Style, Time, View};

/// Five times what a statement may wait for other nodes. A node that takes longer is `silent`.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);
const ENDLESS: &str = "SELECT count(*) FROM generate_series(1, 9000000000000000000)";

pub struct Session {
    run: Arc<Run>,
    pub node: NodeIndex,
    connection: Option<Connection>,
    connection_number: u64,
}

/// An exchange that did not succeed, as the outcome that it gives a transaction.
pub type Failed = Outcome;

impl Session {
    pub fn new(run: &Arc<Run>, node: NodeIndex) -> Self {
        Self { run: run.clone(), node, connection: None, connection_number: 0 }
    }

    /// Makes sure of a connection. A failure is no attempt at anything, so it is not recorded.
    pub async fn connect(&mut self) -> Result<(), Failure> {
        if self.connection.as_ref().is_none_or(Connection::is_closed) {
            self.connection = None;
            self.connection = Some(self.run.targets[self.node].connect_to(0).await?);
            self.connection_number = self.run.next_id();
        }
        Ok(())
    }

    /// Fails only if an answer makes no sense.
    pub async fn attempt(&mut self, request: &Request, repeat: bool) -> Result<Outcome> {
        let settings = settings(request);
        let set = if settings.is_empty() { Ok(Answer::default()) } else { self.query(&settings).await };
        let start = self.run.now();
        let (answered, end) = match (set, request.cancel_after_ms) {
            (Ok(_), None) => (self.transact(request).await, self.run.now()),
            (Ok(_), Some(delay)) => self.transact_and_cancel(request, Duration::from_millis(delay)).await,
            (Err(failed), _) => (Err(without_effect(failed)), start),
        };
        let outcome = match answered {
            Ok(answer) => {
                let commit = self.commit(request, &answer).await;
                Outcome::Committed(commit.with_context(|| format!("{} answered {answer:?}", self.name()))?)
            }
            Err(failed) => failed,
        };
        if request.max_lag_ms.is_some() || request.after.is_some() || request.awaits_standby {
            let reset = self.query("RESET tidemark.max_lag; RESET tidemark.after; RESET tidemark.await_standby").await;
            self.connection.take_if(|_| reset.is_err());
        }
        let (node, connection) = (self.node, self.connection_number);
        let attempt =
            Attempt { request: request.clone(), repeat, node, connection, start, end, outcome: outcome.clone() };
        self.run.record(&Event::Attempt(attempt))?;
        Ok(outcome)
    }

    pub async fn query(&mut self, sql: &str) -> Result<Answer, Failed> {
        self.exchange(async |connection| connection.query(sql).await).await
    }

    /// Asks where the last transaction stood.
    pub async fn view(&mut self) -> Result<Option<View>> {
        let answer = match self.query("SHOW tidemark.position; SHOW tidemark.lag_ms").await {
            Ok(answer) => answer,
            Err(Outcome::Refused { code, message }) => anyhow::bail!("SHOW failed with {code}: {message}"),
            Err(_) => return Ok(None),
        };
        let value =
            |index: usize| answer.outcomes.get(index).and_then(|shown| shown.value()).context("SHOW gave no value");
        let view = View { position: value(0)?.to_owned(), lag_ms: value(1)?.parse()? };
        self.run.saw_position(&view.position);
        Ok(Some(view))
    }

    pub fn name(&self) -> &str {
        &self.run.layout.nodes[self.node].name
    }

    /// Also gives the time of the answer. No cancel request is still on its way to this connection afterwards.
    async fn transact_and_cancel(&mut self, request: &Request, delay: Duration) -> (Result<Answer, Failed>, Time) {
        let key = self.connection.as_ref().map(Connection::cancel_key).unwrap_or_default();
        let (run, is_answered) = (self.run.clone(), AtomicBool::new(false));
        let Target { addresses, login } = &run.targets[self.node];
        let transact = async {
            let answered = self.transact(request).await;
            is_answered.store(true, Ordering::Relaxed);
            (answered, run.now())
        };
        // One that overtakes its statement, or falls between two, rightly does nothing. So they are repeated.
        let cancel = async {
            let mut all_arrived = true;
            tokio::time::sleep(delay).await;
            while !is_answered.load(Ordering::Relaxed) {
                let sent = tokio::time::timeout(ANSWER_TIMEOUT, key.cancel(&addresses[0], login)).await;
                all_arrived &= matches!(sent, Ok(Ok(())));
                tokio::time::sleep(CANCEL_INTERVAL).await;
            }
            all_arrived
        };
        let (answered, all_arrived) = tokio::join!(transact, cancel);
        self.connection.take_if(|_| !all_arrived);
        answered
    }

    async fn transact(&mut self, request: &Request) -> Result<Answer, Failed> {
        let fragments = &self.run.layout.fragments;
        let statements =
            request.steps.iter().map(|step| sql::statement(&fragments[step.fragment], step.action, request.id));
        let endless = (request.purpose == Purpose::Endless).then(|| ENDLESS.to_owned());
        let naming = request.has_request_id.then(|| naming(self.run.layout.seed, request.id));
        let statements: Vec<_> = naming.into_iter().chain(statements).chain(endless).collect();
        let answered = match request.style {
            Style::QueryString => self.query(&statements.join("; ")).await,
            Style::Pipeline => {
                let send = async |connection: &mut Connection| {
                    for statement in &statements {
                        connection.prepare("", statement)?;
                        connection.execute("", &[])?;
                    }
                    connection.sync().await
                };
                self.exchange(send).await
            }
            Style::Interactive | Style::RolledBack => match self.converse(request, &statements).await {
                Ok(mut answer) if request.style == Style::Interactive => {
                    answer.warnings.extend(self.query("COMMIT").await?.warnings);
                    Ok(answer)
                }
                conversed => {
                    let rolled_back = self.query("ROLLBACK").await;
                    self.connection.take_if(|_| rolled_back.is_err());
                    let on_purpose = Outcome::Refused { code: "rollback".into(), message: String::new() };
                    Err(conversed.map_or_else(without_effect, |_| on_purpose))
                }
            },
        };
        answered.map(|answer| without_naming(answer, request.has_request_id))
    }

    /// Everything of an interactive transaction but its end.
    async fn converse(&mut self, request: &Request, statements: &[String]) -> Result<Answer, Failed> {
        let begun = self.query(if request.can_write() { "BEGIN" } else { "BEGIN READ ONLY" }).await?;
        let mut whole = Answer { outcomes: Vec::new(), warnings: begun.warnings };
        for statement in statements {
            let answer = self.query(statement).await?;
            whole.outcomes.extend(answer.outcomes);
            whole.warnings.extend(answer.warnings);
        }
        Ok(whole)
    }

    async fn commit(&mut self, request: &Request, answer: &Answer) -> Result<Commit> {
        ensure!(answer.outcomes.len() == request.steps.len(), "expected {} results", request.steps.len());
        let rows = |outcome: &tidemark_harness::Outcome| outcome.rows.iter().map(|row| sql::parse_row(row)).collect();
        let results = answer.outcomes.iter().map(rows).collect::<Result<_>>()?;
        Ok(Commit { results, warned: !answer.warnings.is_empty(), view: self.view().await? })
    }

    async fn exchange(
        &mut self,
        send: impl AsyncFnOnce(&mut Connection) -> Result<Answer, Failure>,
    ) -> Result<Answer, Failed> {
        let unknown = |code: &str| Outcome::Unknown { code: code.to_owned() };
        let mut connection = self.connection.take().ok_or_else(|| unknown("lost"))?;
        let answered = match tokio::time::timeout(ANSWER_TIMEOUT, send(&mut connection)).await {
            Err(_) => return Err(unknown("silent")),
            Ok(Err(Failure::Lost(_))) => return Err(unknown("lost")),
            Ok(Err(failure)) if failure.outcome_unknown() => Err(unknown(failure.code())),
            Ok(Err(Failure::Error { code, message })) => Err(Outcome::Refused { code, message }),
            Ok(Ok(answer)) => Ok(answer),
        };
        self.connection = Some(connection);
        answered
    }
}

/// The statement that gives a transaction its request id. The seed keeps two runs on one cluster from sharing ids.
pub fn naming(seed: u64, id: impl std::fmt::Display) -> String {
    format!("SELECT tidemark.request_id('verify-{seed}-{id}')")
}

/// Leaves out the answer to the [`naming`], if one was sent first.
pub fn without_naming(mut answer: Answer, is_named: bool) -> Answer {
    answer.outcomes.drain(..answer.outcomes.len().min(is_named.into()));
    answer
}

fn settings(request: &Request) -> String {
    let max_lag = request.max_lag_ms.map(|ms| format!("SET tidemark.max_lag = '{ms}ms';"));
    let after = request.after.as_ref().map(|position| format!("SET tidemark.after = '{position}';"));
    let standby = request.awaits_standby.then(|| "SET tidemark.await_standby = on;".to_owned());
    [max_lag, after, standby].into_iter().flatten().collect()
}

/// A transaction that the client never asked to commit must not take effect, however it failed.
pub fn without_effect(failed: Failed) -> Failed {
    match failed {
        Outcome::Unknown { code } => Outcome::Refused { code, message: "before the commit".into() },
        other => other,
    }
}
