//! Gets a request to the leader under its id, although a change of the schema has come in between.
//!
//! After a migration a repeat may fail at Parse or Bind, before it has shown its values. That error would tell its client that
//! nothing was written. So the statement is given the types that it had at the first attempt, as if it had been prepared then,
//! and becomes a call like any other. That cannot do harm: every run checks a statement against the schema, after the id.

use std::sync::Arc;

use bytes::Bytes;
use pgwire::messages::extendedquery::Bind;
use tidemark_executor::{End, RequestId, Statement};
use tidemark_sql::{Argument, Description, request_id_in};
use tidemark_value::{Result, SqlError, Type, Value};

use super::Session;
use super::commands::request_id;
use super::parameter_types::with_types;
use crate::parameters::SentParameters;
use crate::protocol::{Frame, Hangup, tag};
use crate::statements::{Kind, Prepared, TypesState};
use crate::{Host, errors};

impl<H: Host> Session<H> {
    /// Comes before a commit. A pooler may then give the connection to another client, whose query would take an id that waits.
    pub(super) fn require_no_stray_request_id(&mut self) -> Result<()> {
        if !self.settings.has_stray_request_id() {
            return Ok(());
        }
        self.settings.take_request_id();
        // It came with queries, and only waited because all of them read the catalogs. It ends with those.
        if self.block.transaction.as_ref().is_some_and(|transaction| transaction.has_only_looked_up_under_id()) {
            return Ok(());
        }
        Err(errors::stray_request_id())
    }

    /// `described` is what came of describing the statement under the present schema.
    pub(super) async fn or_as_first_attempt(
        &mut self,
        asked: &Statement,
        described: Result<Arc<Description>>,
    ) -> Result<Arc<Description>> {
        let Err(error) = described else { return described };
        Box::pin(self.recall(&asked.text, &asked.parameters, &[], &error)).await?.map(Arc::new).ok_or(error)
    }

    /// For parameters that gave this `error` under the types that are inferred now. The statement is only for their portal.
    pub(super) async fn read_as_first_attempt(
        &mut self,
        sent: &SentParameters,
        error: &SqlError,
    ) -> Result<Option<(Arc<Prepared>, Vec<Value>)>> {
        let Kind::Query(statement, present) = &sent.prepared.kind else { return Ok(None) };
        let Some(declared) = &statement.declared else { return Ok(None) };
        let first = self.recall(&statement.text, declared, &sent.data, error).await?;
        let Some(Description { parameters, .. }) = first.filter(|it| it.parameters.len() == sent.data.len()) else {
            return Ok(None);
        };
        let description = Description { parameters, ..Description::clone(present) };
        let prepared = Arc::new(with_types(&sent.prepared, statement, Arc::new(description)));
        match self.read_parameters(&SentParameters { prepared: prepared.clone(), ..sent.clone() }).await {
            Ok(values) => Ok(Some((prepared, values))),
            Err(error) if may_come_from_migration(&error) => {
                self.note_other_request();
                Ok(None)
            }
            Err(refusal) => Err(refusal),
        }
    }

    /// Comes before the client is told of the statement with this `name`. A repeat can have its first answer only in that answer's
    /// columns. If the driver keeps the statement, its next request finds it outdated, like any from before the migration.
    pub(super) async fn describe_as_first_answer(&mut self, name: &str) -> Result<()> {
        let prepared = self.statements.get(name)?.clone();
        let Kind::Query(statement, present) = &prepared.kind else { return Ok(()) };
        let is_due = present.columns.is_some() && !self.block.has_begun() && self.runner.may_write();
        let Some(request_id) = self.unchecked_request_id(&statement.text).filter(|_| is_due) else { return Ok(()) };
        let (request_id, identity) = (RequestId::for_recall(request_id, &statement.text), self.runner.identity.clone());
        // A view that has a later migration has the id too, so the leader need seldom be asked.
        if !matches!(self.runner.peek(|access| request_id.is_used(identity.as_deref(), access)), Some(Ok(true))) {
            return Ok(());
        }
        match self.runner.recall(request_id, self.settings.statement_timeout).await {
            Ok(Some(End::Prepared(_, columns @ Some(_)))) if columns != present.columns => {
                let first =
                    with_types(&prepared, statement, Arc::new(Description { columns, ..Description::clone(present) }));
                *first.types.lock() = TypesState::Told;
                self.statements.replace(name, first);
            }
            // A read goes on without the leader, and must then have the present columns.
            Err(error) if present.can_write || error == errors::cancelled() => return Err(error),
            _ => {}
        }
        Ok(())
    }

    /// The id that a statement with this `text` would run under, unless that is known to be unused.
    fn unchecked_request_id(&self, text: &str) -> Option<String> {
        let unchecked = self.block.transaction.as_ref().filter(|it| it.may_be_repeat()).and_then(|it| it.request_id());
        let request_id = self.settings.request_id.as_ref().or(self.block.request_id.as_ref()).cloned();
        own_request_id(text, &[]).ok().flatten().or(request_id).or(unchecked)
    }

    /// How the statement was described at the first attempt, if the request id is used and its transaction had one with this `text`.
    /// `sent` are its parameters, if they have been bound.
    async fn recall(
        &mut self,
        text: &str,
        declared: &[Type],
        sent: &[Option<Bytes>],
        error: &SqlError,
    ) -> Result<Option<Description>> {
        if !may_come_from_migration(error) || !self.runner.may_write() {
            return Ok(None);
        }
        let request_id = match (self.unchecked_request_id(text), request_id_in(text)) {
            (None, Some(Argument::Parameter(index))) => {
                let coming = self.coming_bind().await;
                let id = coming.as_ref().map_or(sent, |it| &it.parameters).get(index).and_then(Option::as_ref);
                let id = id.and_then(|it| tidemark_value::wire::read_utf8(it).ok());
                id.and_then(|it| request_id(&Argument::Parameter(0), &[Value::text(it)]).ok())
            }
            (known, _) => known,
        };
        let Some(request_id) = request_id else { return Ok(None) };
        match self.runner.recall(RequestId::for_recall(request_id, text), self.settings.statement_timeout).await? {
            Some(End::Prepared(mut parameters, columns)) if parameters.len() >= declared.len() => {
                let pairs = parameters.iter_mut().zip(declared);
                pairs.filter(|(_, of)| **of != Type::Unknown).for_each(|(recalled, of)| *recalled = *of);
                return Ok(Some(Description { parameters, columns, can_write: true, ..Description::default() }));
            }
            Some(End::RequestIdTaken(_)) => self.note_other_request(),
            _ => {}
        }
        Ok(None)
    }

    /// The Bind that follows the message in hand, at once or behind a Describe. The messages stay to be handled in their turn.
    async fn coming_bind(&mut self) -> Option<Bind> {
        for place in 0..if self.exchange.is_preparing { 2 } else { 0 } {
            if place == self.read_ahead.len() {
                let next = self.message_before_reply().await.transpose()?;
                self.read_ahead.push_back(next);
            }
            match self.read_ahead[place].as_ref().ok()? {
                Frame { tag: tag::DESCRIBE, .. } => {}
                Frame { tag: tag::BIND, body } => return Frame { tag: tag::BIND, body: body.clone() }.decode().ok(),
                _ => break,
            }
        }
        None
    }

    /// A client that has sent neither a Flush nor a Sync is owed no reply, so it has more to send.
    async fn message_before_reply(&mut self) -> Result<Option<Frame>, Hangup> {
        loop {
            match self.host().next_message()? {
                None if !self.exchange.wants_flush => self.receive(self.settings.idle_in_transaction_timeout).await?,
                next => return Ok(next),
            }
        }
    }

    /// A ROLLBACK, or the statement that is failing, was not the first attempt's. The calls before it still run, and alone would
    /// pass for a repeat.
    pub(super) fn note_other_request(&mut self) {
        if let Some(transaction) = &mut self.block.transaction {
            transaction.ends_unlike_first = true;
        }
    }
}

/// The id that a statement gives its transaction by calling `tidemark.request_id()`.
pub(super) fn own_request_id(text: &str, parameters: &[Value]) -> Result<Option<String>> {
    request_id_in(text).map(|argument| request_id(&argument, parameters)).transpose()
}

/// The class 08 is for a binary value of the wrong length.
fn may_come_from_migration(error: &SqlError) -> bool {
    ["08", "0A", "22", "3F", "42", "55000"].iter().any(|class| error.code.as_str().starts_with(class))
}
