//! `PREPARE`, `EXECUTE` and `DEALLOCATE`. As in PostgreSQL, their statements are the same as those of the extended protocol.

use bytes::Bytes;
use tidemark_executor::{Call, Input};
use tidemark_value::{Result, SqlError, sqlstate};

use super::Session;
use super::commands::Protocol;
use crate::Host;
use crate::parameters::SentParameters;
use crate::protocol::reply::Formats;
use crate::replies::Style;
use crate::statements::{Kind, Prepared};
use crate::transaction::Ending;

impl<H: Host> Session<H> {
    pub(super) async fn prepare_named(&mut self, name: &str, oids: &[u32], query: &str) -> Result<()> {
        // No rollback removes the statement, so it must not be made if an earlier one of its string fails.
        self.execute_calls(Ending::StayOpen).await?;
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
        let prepared = self.statements.get(name)?.clone();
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
