//! The simple protocol: a string of statements.

use std::ops::Range;

use pgwire::messages::simplequery::Query;
use tidemark_sql::Command;
use tidemark_value::Result;

use super::compute::{Look, Try};
use super::pending::Style;
use super::{Block, Failure, Protocol, Session};
use crate::protocol::{Frame, reply};
use tidemark_executor::catch_panic;
use tidemark_executor::{Input, Statement};

/// Each statement's place in its query string, and who runs it.
type Parts = Vec<(Range<usize>, Command)>;

impl Session {
    pub(super) async fn query(&mut self, frame: Frame) -> Result<(), Failure> {
        frame.check_strings(1)?;
        let (query, parts) = self.split(frame.decode::<Query>()?.query).await?;
        self.name_statement(String::new(), None);
        if parts.is_empty() {
            reply::bare(&mut self.socket.output, reply::EMPTY_QUERY);
        }
        let (mut counted, mut start) = (0, 0);
        for (range, command) in &parts {
            self.check_block(command)?;
            if parts.len() > 1 && self.block == Block::None {
                self.block = Block::Implicit;
            }
            if *command == Command::Engine {
                start += query[counted..range.start].chars().count() as u32;
                counted = range.start;
                let statement = Statement::plain(&query[range.clone()]);
                self.note_call(statement, Input::Parameters(Vec::new()), None, Style::Simple { start })?;
            } else {
                let written = self.socket.output.len();
                Box::pin(self.command(command, &[], Protocol::Simple)).await?;
                self.hold(self.socket.output.len().saturating_sub(written))?;
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(self.end_exchange().await?)
    }

    pub(super) async fn split(&mut self, query: String) -> Result<(String, Parts)> {
        if query.len() <= Look::INLINE_BYTES_MAX {
            return split(&query).map(|parts| (query, parts));
        }
        let patience = self.patience();
        let (query, parts) = Box::pin(self.compute(query, true, patience, |query, _| Try::Done(split(query)))).await?;
        Ok((query, parts?))
    }
}

fn split(query: &str) -> Result<Parts> {
    let place = |statement: tidemark_sql::Statement| {
        let start = statement.text.as_ptr().addr() - query.as_ptr().addr();
        (start..start + statement.text.len(), statement.command)
    };
    Ok(catch_panic(|| tidemark_sql::split(query))?.into_iter().map(place).collect())
}
