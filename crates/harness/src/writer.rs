//! Makes bulk writes at one site exactly once each, through refusals, lost connections and failovers.

use std::time::{Duration, Instant};

use crate::{Answer, Connection, Failure, Outcome, Target, is_passing_refusal};

const RETRY_FOR: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(900);

pub struct Writer {
    target: Target,
    connection: Option<Connection>,
    next_node: usize,
    is_in_doubt: bool,
    is_unhurried: bool,
}

/// What goes with a request's first statements.
#[derive(Clone, Copy)]
enum Input<'a> {
    Copy(&'a [u8]),
    /// A query, with its parameters in binary.
    Query(&'a str, &'a [&'a [u8]]),
}

impl Writer {
    /// It connects when first used, to node number `first_node`, counted round.
    pub fn new(target: Target, first_node: usize) -> Self {
        Self { target, connection: None, next_node: first_node, is_in_doubt: false, is_unhurried: false }
    }

    /// For a statement that waits while the sites check a whole table. It has no timeout, for as long as its node answers others.
    pub fn unhurried(self) -> Self {
        Self { is_unhurried: true, ..self }
    }

    /// Runs `sql`, with `copy` for its `COPY ... FROM STDIN`, unless `request_id` has taken effect already.
    pub async fn write(&mut self, request_id: &str, sql: &str, copy: &[u8]) -> Result<(), Failure> {
        self.insist(Some(request_id), sql, Input::Copy(copy)).await.map(drop)
    }

    /// The same for a query that writes. A repeat gets the first answer.
    pub async fn call(&mut self, request_id: &str, query: &str) -> Result<Outcome, Failure> {
        Ok(self.insist(Some(request_id), query, Input::Copy(&[])).await?.outcomes.pop().unwrap_or_default())
    }

    /// The same after one `setting`, with parameters in binary.
    pub async fn call_with(
        &mut self,
        request_id: &str,
        (setting, query): (&str, &str),
        parameters: &[&[u8]],
    ) -> Result<Outcome, Failure> {
        let mut answer = self.insist(Some(request_id), setting, Input::Query(query, parameters)).await?;
        Ok(answer.outcomes.pop().unwrap_or_default())
    }

    /// Tells whether that write would succeed now. It has no effect.
    pub async fn rehearse(&mut self, sql: &str, copy: &[u8]) -> Result<(), Failure> {
        self.insist(None, &format!("BEGIN; SET CONSTRAINTS ALL IMMEDIATE; {sql}; ROLLBACK"), Input::Copy(copy))
            .await
            .map(drop)
    }

    /// Runs one query at the site's present, with the same patience.
    pub async fn read(&mut self, query: &str) -> Result<Outcome, Failure> {
        let mut answer =
            self.insist(None, &format!("SET LOCAL tidemark.max_lag = 0; {query}"), Input::Copy(&[])).await?;
        Ok(answer.outcomes.pop().unwrap_or_default())
    }

    /// As [`Self::write`], with what the last statement returned.
    pub async fn answer_to(&mut self, request_id: &str, sql: &str) -> Result<Outcome, Failure> {
        Ok(self.insist(Some(request_id), sql, Input::Copy(&[])).await?.outcomes.pop().unwrap_or_default())
    }

    /// Whether some attempt at the last request had an unknown outcome, whatever the later ones were told.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether the same request may succeed if it is sent again.
    pub fn may_pass(failure: &Failure) -> bool {
        // A conflict, a deadlock, a lack of memory, or a node that is stopping: a long load must outlast these too.
        const SETBACKS: [&str; 4] = ["40001", "40P01", "53200", "57P01"];
        failure.outcome_unknown() || is_passing_refusal(failure.code()) || SETBACKS.contains(&failure.code())
    }

    async fn insist(&mut self, request_id: Option<&str>, sql: &str, input: Input<'_>) -> Result<Answer, Failure> {
        let mut first_failure = None;
        self.is_in_doubt = false;
        loop {
            let began = Instant::now();
            let failure = match self.attempt(request_id, sql, input).await {
                Ok(answer) => return Ok(answer),
                Err(failure) => failure,
            };
            first_failure.take_if(|_| self.is_unhurried && began.elapsed() > RETRY_FOR);
            self.is_in_doubt |= failure.outcome_unknown();
            if !Self::may_pass(&failure) || first_failure.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR {
                return Err(failure);
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// After any failure the next one tries another node.
    async fn attempt(&mut self, request_id: Option<&str>, sql: &str, input: Input<'_>) -> Result<Answer, Failure> {
        let is_new = self.connection.is_none();
        self.next_node += usize::from(is_new);
        let (known, Self { target, next_node, is_unhurried, .. }) = (self.connection.take(), &*self);
        let mut connection = match known {
            Some(connection) => connection,
            None if *is_unhurried => target.connect_to(next_node - 1).await?,
            None => target.connect(next_node - 1).await?,
        };
        let exchange = async {
            if is_new && !is_unhurried {
                // A bulk write may wait longer than a terminal would.
                connection.query("SET statement_timeout = '600s'").await?;
            }
            let name = request_id.map(|id| format!("SET tidemark.request_id = '{}'; ", id.replace('\'', "''")));
            match input {
                Input::Copy(rows) => connection.copy_in(&(name.unwrap_or_default() + sql), rows).await,
                Input::Query(query, parameters) => {
                    name.as_deref().into_iter().chain([sql]).try_for_each(|it| connection.run_binary(it, &[]))?;
                    connection.run_binary(query, parameters)?;
                    connection.sync().await
                }
            }
        };
        let silence = async {
            tokio::time::sleep(ANSWER_TIMEOUT).await;
            while *is_unhurried && target.connect_to(next_node - 1).await.is_ok() {
                tokio::time::sleep(ANSWER_TIMEOUT).await;
            }
        };
        let answer = tokio::select! {
            answer = exchange => answer?,
            () = silence => return Err(Failure::Lost(std::io::ErrorKind::TimedOut.into())),
        };
        self.connection = Some(connection);
        Ok(answer)
    }
}
