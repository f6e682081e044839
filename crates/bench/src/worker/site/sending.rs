//! How a site's transactions go over a terminal's connection: in one exchange, or for a stepwise booking, in many.

use std::time::Duration;

use tidemark_harness::{Answer, Connection, Failure, Protocol};

use crate::freight::stepwise::{self, Exchange, Step};
use crate::freight::transactions::{Generator, Kind, Transaction};

pub struct Sender<'a> {
    pub connection: &'a mut Connection,
    pub generator: &'a Generator,
    pub protocol: Protocol,
    /// For each exchange.
    pub answer_timeout: Duration,
}

impl Sender<'_> {
    /// Prepares every statement, if the protocol has a use for that.
    pub async fn prepare(&mut self) -> Result<(), Failure> {
        if self.protocol == Protocol::Prepared {
            let whole = self.generator.statements.iter().map(|(kind, text)| (kind.name(), text));
            for (name, text) in whole.chain(self.generator.steps.iter().map(|(step, text)| (step.name(), text))) {
                self.connection.prepare(name, text)?;
            }
            in_time(self.answer_timeout, self.connection.sync()).await?;
        }
        Ok(())
    }

    /// Tries a transaction once, and returns its first value, such as `booked`. It leaves no block open.
    pub async fn attempt(&mut self, transaction: &Transaction) -> Result<String, Failure> {
        let (kind, text) = &self.generator.statements[transaction.statement];
        if *kind != Kind::Book || !self.generator.style.is_stepwise() {
            let answer = self.send(kind.name(), text, &transaction.parameters).await?;
            return Ok(answer.value().unwrap_or_default().to_owned());
        }
        stepwise::book(self.generator.style, &transaction.parameters, self).await.map(str::to_owned)
    }

    pub async fn query(&mut self, sql: &str) -> Result<Answer, Failure> {
        in_time(self.answer_timeout, self.connection.query(sql)).await
    }

    async fn send(&mut self, name: &str, text: &str, parameters: &[i64]) -> Result<Answer, Failure> {
        match self.protocol {
            Protocol::Prepared => self.connection.execute(name, parameters)?,
            Protocol::Extended => {
                self.connection.prepare("", text)?;
                self.connection.execute("", parameters)?;
            }
        }
        in_time(self.answer_timeout, self.connection.sync()).await
    }
}

impl Exchange for Sender<'_> {
    async fn run(&mut self, step: Step, parameters: &[i64]) -> Result<Answer, Failure> {
        let (_, text) = self.generator.steps.iter().find(|(known, _)| *known == step).expect("the style has this step");
        let result = self.send(step.name(), text, parameters).await;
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
