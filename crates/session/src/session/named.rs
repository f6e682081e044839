//! `PREPARE`, `EXECUTE` and `DEALLOCATE`. As in PostgreSQL, their statements are the same as those of the extended protocol.

use std::sync::Arc;

use bytes::Bytes;
use tidemark_executor::{Call, Input, Statement};
use tidemark_sql::Description;
use tidemark_value::{Result, SqlError, sqlstate};

use super::Session;
use super::commands::Protocol;
use crate::parameters::SentParameters;
use crate::protocol::reply::Formats;
use crate::replies::Style;
use crate::statements::{Kind, Prepared};
use crate::{Host, errors};

/// The text is cut into words on the session's thread, with no budget.
const PINNED_BYTES_MAX: usize = 64 << 10;

impl<H: Host> Session<H> {
    pub(super) async fn prepare_named(&mut self, name: &str, oids: &[u32], query: &str) -> Result<()> {
        // As with a Parse, the statement is taken back if an earlier one of its string turns out to fail.
        let (oids, kind) = self.prepare(query, oids.to_vec()).await?;
        let prepared = self.share(Prepared::new(oids, kind, query.len()));
        self.block.reserve(prepared.column_bytes())?;
        self.statements.insert(name.to_owned(), prepared)
    }

    pub(super) async fn execute_named(
        &mut self,
        name: &str,
        arguments: &[Option<String>],
        protocol: Protocol,
    ) -> Result<()> {
        let mut prepared = self.statements.get(name)?.clone();
        if prepared.is_of_other_zone(&self.settings.text_style.zone) {
            prepared = self.keep_local_times(name, &prepared, Protocol::Simple)?;
        }
        let (Kind::Query(statement, description), Protocol::Simple) = (&prepared.kind, protocol) else {
            return Err(SqlError::unsupported("this use of EXECUTE", "Use your driver's prepared statements."));
        };
        if arguments.len() != prepared.oids.len() {
            let message = format!("wrong number of parameters for prepared statement \"{name}\"");
            return Err(SqlError::new(sqlstate::SYNTAX_ERROR, message));
        }
        let data = arguments.iter().map(|argument| argument.clone().map(Bytes::from)).collect();
        let sent = SentParameters { prepared: prepared.clone(), formats: Formats::Text, data };
        let values = self.read_parameters(&sent).await?;
        self.block.reserve(values.iter().map(|value| value.footprint()).sum())?;
        let (call, sent) =
            (Call::new(statement.clone(), Input::Parameters(values)), self.digest_of(&prepared, &sent.borrow()));
        self.add_call(Call { is_lookup: description.is_lookup, sent, ..call }, Style::Simple { start: 0 })
    }

    /// Replaces a statement that was prepared in another zone with one that has its offsets. If that fails, a driver's is read in
    /// the new zone from then on, since some never prepare a statement again.
    #[cold]
    pub(super) fn keep_local_times(&mut self, name: &str, old: &Prepared, protocol: Protocol) -> Result<Arc<Prepared>> {
        let (Kind::Query(statement, description), Some(zone)) = (&old.kind, &old.zone) else {
            unreachable!("only a query has a zone")
        };
        let is_short = statement.text.len() <= PINNED_BYTES_MAX;
        let pinned = is_short.then(|| description.local_times.pinned(&statement.text, zone)).flatten();
        let is_pinned = pinned.is_some();
        let kind = match (pinned, protocol) {
            (Some(text), _) => {
                let (parameters, results) = (statement.parameters.clone(), statement.results.clone());
                let statement = Statement { text, parameters, results, declared: statement.declared.clone() };
                let description = Description { local_times: Default::default(), ..Description::clone(description) };
                Kind::Query(Arc::new(statement), Arc::new(description))
            }
            (None, Protocol::Simple) => return Err(errors::time_zone_changed()),
            (None, _) => Kind::Query(statement.clone(), description.clone()),
        };
        let renewed = self.share(Prepared::new(old.oids.clone(), kind, statement.text.len()));
        *renewed.types.lock() = *old.types.lock();
        self.statements.replace(name, renewed);
        if is_pinned { self.statements.get(name).cloned() } else { Err(errors::time_zone_changed()) }
    }

    /// No name means `ALL`. Returns the command's tag.
    pub(super) fn deallocate(&mut self, name: Option<&str>) -> Result<&'static str> {
        let Some(name) = name else {
            self.statements.remove_named();
            return Ok("DEALLOCATE ALL");
        };
        self.statements.get(name)?;
        self.statements.remove(name);
        Ok("DEALLOCATE")
    }
}
