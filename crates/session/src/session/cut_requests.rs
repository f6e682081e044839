//! Keeps JDBC from cutting a request into transactions, of which only the first would have its id.
//!
//! Under autocommit that driver ends a transaction by itself in three ways, and the bytes are those of a client that meant to.
//!
//! | it cuts | what is done here |
//! | --- | --- |
//! | before a described statement with a column of no fixed size | every column is given a size |
//! | when its estimate of the answers is about to reach 64,000 bytes | the first part is refused, and the driver sends no more |
//! | after each statement, in its simple mode | if the second has come before the first runs, the connection ends |
//!
//! Other drivers cut nothing, so they are left alone. `journal/cut-requests.md` has what a node cannot tell.

use std::time::Duration;

use tidemark_executor::{DroppedCalls, RequestId};
use tidemark_sql::{Column, Command, request_id_in};
use tidemark_value::Result;

use super::repeats::own_request_id;
use super::{Failure, Hangup, Session};
use crate::protocol::{Frame, tag};
use crate::statements::Prepared;
use crate::{Host, errors};

/// The driver's own numbers: what it expects of each statement beside a row, and the sum that it stays under.
const ANSWER_BYTES: usize = 250;
const ANSWERS_BYTES_MAX: usize = 64_000;
/// How long a query string with an id waits for one behind it, if it is its connection's first or a repeat. No other waits, since all single calls would.
const FIRST_WAIT: Duration = Duration::from_millis(250);

/// The size of a column as JDBC is told it. The driver uses that only for its estimate, which guards against a deadlock with a
/// server that answers while the client still sends. Here a transaction's answers wait for the Sync.
pub(super) fn bounded_size(column: &Column) -> i16 {
    column.of.size().max(1)
}

impl<H: Host> Session<H> {
    /// For a statement that JDBC has had described, or runs.
    pub(super) fn note_columns(&mut self, columns: &[Column]) {
        let bytes = columns.iter().map(|column| bounded_size(column) as usize).sum();
        self.row_bytes_max = self.row_bytes_max.max(bytes);
    }

    /// Comes before an error in a pipeline is answered, with the rows of the calls before it. The driver reads nothing until it has
    /// sent its Sync, and has been told that those rows are [small](bounded_size).
    pub(super) async fn skip_to_sync(&mut self) -> std::result::Result<(), Hangup> {
        loop {
            match self.read_ahead.pop_front().or_else(|| self.host().next_message().transpose()).transpose()? {
                Some(frame) if matches!(frame.tag, tag::SYNC | tag::FLUSH | tag::TERMINATE) => {
                    self.read_ahead.push_front(Ok(frame));
                    return Ok(());
                }
                Some(_) => self.host().yield_now().await,
                None => self.receive(self.settings.idle_in_transaction_timeout).await?,
            }
        }
    }

    /// For each Execute. Behind a pooler, the driver may have had the statement described on another connection.
    pub(super) fn count_statement(&mut self, prepared: &Prepared) {
        self.exchange.statements += 1;
        if self.settings.is_jdbc()
            && let Some(columns) = prepared.columns()
        {
            self.note_columns(&columns);
        }
    }

    /// Comes before a Sync commits. It is refused if one more statement could have made the driver send it.
    pub(super) fn require_whole_pipeline(&self) -> Result<()> {
        let statements = self.exchange.statements;
        // The driver may count one statement's row for another.
        let most_with_next = (statements + 1) * (ANSWER_BYTES + self.row_bytes_max);
        let may_be_cut = self.settings.is_jdbc()
            && statements * ANSWER_BYTES <= ANSWERS_BYTES_MAX
            && most_with_next >= ANSWERS_BYTES_MAX;
        if may_be_cut && !self.block.has_begun() && self.has_request_id() { Err(errors::cut_request()) } else { Ok(()) }
    }

    /// Comes before a query string of JDBC's is run. That driver sends one behind another only for the same call or batch.
    pub(super) async fn require_whole_string(&mut self, text: &str, command: &Command) -> Result<(), Failure> {
        if self.block.has_begun() || !names_request(text, command) || !self.has_more_input(text).await {
            return Ok(());
        }
        while self.read_ahead.is_empty() {
            match self.host().next_message()? {
                Some(next) => self.read_ahead.push_back(Ok(next)),
                None => self.receive(None).await?,
            }
        }
        match &self.read_ahead[0] {
            // In a batch of requests, each has an id of its own.
            Ok(Frame { tag: tag::QUERY, body }) if !has_own_id(&String::from_utf8_lossy(body)) => {
                Err(Failure::Hangup(errors::cut_request().into()))
            }
            _ => Ok(()),
        }
    }

    async fn has_more_input(&mut self, text: &str) -> bool {
        let is_first = !std::mem::replace(&mut self.has_waited_for_rest, true);
        let wait = if is_first || self.has_used_id(text) { FIRST_WAIT } else { Duration::ZERO };
        !self.read_ahead.is_empty() || self.host().has_input_within(wait).await
    }

    /// As far as this node knows. Only behind a repeat can the rest of a request run a second time.
    fn has_used_id(&mut self, text: &str) -> bool {
        let Ok(Some(name)) = own_request_id(text, &[]) else { return false };
        let (id, identity) =
            (RequestId::new(name, &[], &[], 0, &DroppedCalls::default()), self.runner.identity.clone());
        matches!(self.runner.peek(|access| id.is_used(identity.as_deref(), access)), Some(Ok(true)))
    }
}

fn names_request(text: &str, command: &Command) -> bool {
    match command {
        Command::Engine => request_id_in(text).is_some(),
        Command::Set { name, .. } => name == "tidemark.request_id",
        Command::Setting(_) => text.to_ascii_lowercase().contains("request_id"),
        _ => false,
    }
}

fn has_own_id(text: &str) -> bool {
    let text = text.trim_end_matches('\0');
    request_id_in(text).is_some() || text.trim_start().to_ascii_lowercase().starts_with("set tidemark.request_id")
}
