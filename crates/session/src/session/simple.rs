//! The simple protocol, which sends a string of statements, and `COPY ... FROM STDIN`.

use std::sync::Arc;

use pgwire::messages::simplequery::Query;
use tidemark_executor::{Call, CopyData, Input, Statement};
use tidemark_sql::{Command, CopyEncoding, CopyFormat, CopyOptions};
use tidemark_value::{Result, SqlError, sqlstate};

use super::commands::Protocol;
use super::{Failure, Session};
use crate::block::BlockStatus;
use crate::protocol::{Frame, Hangup, copy_encoding, reply, tag};
use crate::replies::Style;
use crate::transaction::Ending;
use crate::{Host, errors};

impl<H: Host> Session<H> {
    pub(super) async fn query(&mut self, frame: Frame) -> Result<(), Failure> {
        frame.check_strings(1)?;
        let query = self.runner.watch.begin_text(frame.decode::<Query>()?.query, self.exchange.arrived);
        if self.settings.is_replication && Box::pin(self.replication_command(&query)).await? {
            return Ok(());
        }
        let split = self.runner.split(query, self.settings.statement_timeout).await;
        let (query, parts) = split.inspect_err(|error| self.drop_request_id(error))?;
        if self.settings.is_jdbc()
            && let [(range, command)] = &parts[..]
        {
            Box::pin(self.require_whole_string(&query[range.clone()], command)).await?;
        }
        self.statements.remove("");
        if parts.is_empty() {
            reply::bare(&mut self.replies.output, reply::EMPTY_QUERY);
        } else {
            self.portals.remove("");
        }
        let (mut counted, mut start) = (0, 0);
        for (range, command) in &parts {
            self.host().termination().map_or(Ok(()), Err)?;
            self.block.check_accepts(command)?;
            if parts.len() > 1 && self.block.status == BlockStatus::None {
                self.block.status = BlockStatus::Implicit;
            }
            if *command == Command::Engine {
                start += query[counted..range.start].chars().count() as u32;
                counted = range.start;
                let call = Call::new(Statement::plain(&query[range.clone()]), Input::Parameters(Vec::new()));
                let is_lookup = self.has_request_id() && Box::pin(self.is_lookup(&call.statement)).await;
                self.add_call(Call { is_lookup, ..call }, Style::Simple { start })?;
            } else {
                let written = self.replies.output.len();
                Box::pin(self.command(command, &[], Protocol::Simple)).await?;
                self.reserve_replies(written)?;
                self.flush_between_messages().await?;
                self.host().yield_now().await;
            }
        }
        if !self.block.has_begun() {
            self.replies.let_last_tag_confirm_commit();
        }
        Ok(self.answer_or_commit().await?)
    }

    /// See [`tidemark_sql::Description::is_lookup`]. Most statements need not be compiled to tell.
    async fn is_lookup(&mut self, statement: &Arc<Statement>) -> bool {
        let text = statement.text.to_ascii_lowercase();
        let may_be = !statement.is_write() && (text.contains("pg_") || text.contains("information_schema"));
        may_be && self.describe(statement.clone()).await.is_ok_and(|description| description.is_lookup)
    }

    pub(super) async fn copy_in(&mut self, table: &str, insert: &str, options: &CopyOptions) -> Result<(), Failure> {
        let gathered = self.gather_copy(table, insert, options).await;
        if let Err(Failure::Error(error)) = &gathered {
            self.drop_request_id(error);
        }
        gathered
    }

    /// Gathers all the data first. It is then one call like any other.
    async fn gather_copy(&mut self, table: &str, insert: &str, options: &CopyOptions) -> Result<(), Failure> {
        if self.block.is_read_only(self.settings.default_read_only) {
            return Err(errors::read_only("COPY FROM").into());
        }
        // The client sends nothing until it has every earlier answer.
        self.execute_calls(Ending::StayOpen).await?;
        let description = self.describe_for_client(Statement::plain(insert)).await.map_err(|mut error| {
            error.position = None;
            error
        })?;
        let (parameters, mut options) = (description.parameters.clone(), options.clone());
        if let Some(columns) = &mut options.by_column {
            columns.bind(&description)?;
        }
        let is_binary = options.format == CopyFormat::Binary;
        reply::copy_response(&mut self.replies.output, reply::COPY_IN, is_binary, parameters.len());
        self.replies.flush(&mut self.runner.host).await?;

        let data = self.receive_copy_data(options.encoding.take()).await?.into();
        let columns = Some(description.copied_columns.clone());
        let input = Input::Copy(Box::new(CopyData { table: table.to_owned(), options, data, columns }));
        let statement =
            Arc::new(Statement { text: insert.to_owned(), parameters, results: None, declared: Some(Vec::new()) });
        Ok(self.add_call(Call::new(statement, input), Style::CopyIn)?)
    }

    async fn receive_copy_data(&mut self, encoding: Option<CopyEncoding>) -> Result<Vec<u8>, Failure> {
        let mut data = Vec::new();
        loop {
            let Some(frame) = self.host().next_message()? else {
                // A COPY is under way, and its transaction is not idle.
                self.receive(None).await?;
                if self.host().take_cancel_request() {
                    return Err(errors::cancelled().into());
                }
                continue;
            };
            match frame.tag {
                tag::COPY_DATA => {
                    let text = encoding.map(|encoding| copy_encoding::decode(encoding, &frame.body)).transpose()?;
                    let bytes = text.as_deref().map_or(&frame.body[..], str::as_bytes);
                    self.block.reserve(bytes.len())?;
                    data.extend_from_slice(bytes);
                }
                tag::COPY_DONE => return Ok(data),
                tag::COPY_FAIL => {
                    let message = format!("COPY from stdin failed: {}", String::from_utf8_lossy(&frame.body));
                    return Err(SqlError::new(sqlstate::QUERY_CANCELED, message).into());
                }
                // Drivers send these behind an Execute without knowing that it is a COPY.
                tag::FLUSH | tag::SYNC => {}
                other => return Err(Hangup::violation(format!("unexpected message type {other} during COPY")).into()),
            }
        }
    }
}
