//! How a site's transactions go over a terminal's connection: in one exchange, or for a stepwise booking, in many.

use std::fmt::Display;
use std::time::Duration;

use tidemark_harness::{Answer, Connection, Failure, Protocol};

use super::request_id::{self, RequestId};
use crate::freight::stepwise::{self, Exchange, Step};
use crate::freight::transactions::{Generator, Kind, Transaction};
use crate::worker::timer::Pauses;

pub struct Sender<'a> {
    pub connection: &'a mut Connection,
    pub generator: &'a Generator,
    pub protocol: Protocol,
    /// For each exchange.
    pub answer_timeout: Duration,
    pub pauses: &'a Pauses,
    /// Of the transaction that it sends.
    pub id: Option<RequestId>,
}

impl Sender<'_> {
    /// Prepares every statement, if the protocol has a use for that.
    pub async fn prepare(&mut self, has_ids: bool) -> Result<(), Failure> {
        if self.protocol == Protocol::Prepared {
            for (kind, text) in &self.generator.statements {
                let with_id = (has_ids && *kind != Kind::Quote).then(|| request_id::add_to(text));
                self.connection.prepare(kind.name(), with_id.as_ref().unwrap_or(text))?;
            }
            for (step, text) in &self.generator.steps {
                self.connection.prepare(step.name(), text)?;
            }
            in_time(self.answer_timeout, self.connection.sync()).await?;
        }
        Ok(())
    }

    /// Tries a transaction once, and returns its first value, such as `booked`. It leaves no block open.
    pub async fn attempt(&mut self, transaction: &Transaction) -> Result<String, Failure> {
        let (kind, text) = &self.generator.statements[transaction.statement];
        if *kind != Kind::Book || !self.generator.style.is_stepwise() {
            let (id, parameters) = (self.id, transaction.parameters.iter().map(|it| it as &dyn Display));
            let with_id = (id.is_some() && self.protocol == Protocol::Extended).then(|| request_id::add_to(text));
            let parameters = id.iter().map(|it| it as &dyn Display).chain(parameters);
            self.add(kind.name(), with_id.as_ref().unwrap_or(text), parameters)?;
            let answer = in_time(self.answer_timeout, self.connection.sync()).await?;
            let row = answer.outcomes.into_iter().flat_map(|outcome| outcome.rows).next().unwrap_or_default();
            return Ok(row.into_iter().nth(usize::from(id.is_some())).flatten().unwrap_or_default());
        }
        stepwise::book(self.generator.style, &transaction.parameters, self).await.map(str::to_owned)
    }

    pub async fn query(&mut self, sql: &str) -> Result<Answer, Failure> {
        in_time(self.answer_timeout, self.connection.query(sql)).await
    }

    /// Adds a statement to the next exchange.
    fn add(&mut self, name: &str, text: &str, parameters: impl IntoIterator<Item: Display>) -> Result<(), Failure> {
        if self.protocol == Protocol::Prepared && !name.is_empty() {
            return self.connection.execute_with(name, parameters);
        }
        self.connection.prepare("", text)?;
        self.connection.execute_with("", parameters)
    }
}

impl Exchange for Sender<'_> {
    async fn run(&mut self, step: Step, parameters: &[i64]) -> Result<Answer, Failure> {
        let (_, text) = self.generator.steps.iter().find(|(known, _)| *known == step).expect("the style has this step");
        if step != Step::Begin {
            self.pauses.take().await?;
        }
        self.add(step.name(), text, parameters)?;
        if let Some(id) = self.id.filter(|_| step == Step::Begin) {
            self.add("", request_id::FOR_BLOCK, [id])?;
        }
        let result = in_time(self.answer_timeout, self.connection.sync()).await;
        // A COMMIT that fails has ended the block already.
        if step != Step::Commit && matches!(result, Err(Failure::Error { .. })) {
            self.query("ROLLBACK").await?;
        }
        result
    }
}

/// A machine that loses power closes no connection, so its terminals would wait for ever.
async fn in_time(limit: Duration, exchange: impl Future<Output = Result<Answer, Failure>>) -> Result<Answer, Failure> {
    tokio::time::timeout(limit, exchange).await.map_err(std::io::Error::from)?
}
