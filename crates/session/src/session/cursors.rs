//! DECLARE, FETCH and MOVE, in either protocol.

use std::sync::Arc;

use tidemark_executor::{Call, Input, Statement};
use tidemark_sql::{Column, Declaration, Motion};
use tidemark_value::{Result, SqlError, Value, sqlstate};

use super::Session;
use crate::block::BlockStatus;
use crate::protocol::reply::{self, Formats};
use crate::replies::Style;
use crate::transaction::Ending;
use crate::{Host, errors};

impl<H: Host> Session<H> {
    pub(super) fn declare(
        &mut self,
        declaration: &Declaration,
        query: Arc<Statement>,
        values: Vec<Value>,
    ) -> Result<()> {
        if !declaration.holds && self.block.status == BlockStatus::None {
            let message = "DECLARE CURSOR can only be used in transaction blocks";
            return Err(SqlError::new(sqlstate::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        // No row may ever be fetched, so none may have an effect.
        let call = Call { rows_max: Some(0), ..Call::new(query, Input::Parameters(values)) };
        let answer = self.cursors.declare(declaration)?;
        self.add_call(call, Style::Keep(answer))?;
        reply::command_complete(&mut self.replies.output, "DECLARE CURSOR");
        Ok(())
    }

    /// The columns of a cursor, if there is one. Its query, and any calls before it, are answered first.
    pub(super) async fn cursor_columns(&mut self, name: &str) -> Result<Option<Vec<Column>>> {
        Box::pin(self.execute_calls(Ending::StayOpen)).await?;
        Ok(self.cursors.columns(name))
    }

    /// In the extended protocol, `described` has the columns that the client has been told of, and the formats that it wants.
    pub(super) async fn fetch(
        &mut self,
        motion: &Motion,
        described: Option<(Option<&[Column]>, Formats)>,
    ) -> Result<()> {
        let columns = self.cursor_columns(&motion.cursor).await?.filter(|_| motion.returns_rows);
        if columns.is_some() && described.as_ref().is_some_and(|(told, _)| *told != columns.as_deref()) {
            return Err(errors::result_type_changed());
        }
        let (rows, count) = self.cursors.advance(motion)?;
        if let Some(columns) = &columns {
            if described.is_none() {
                reply::row_description(&mut self.replies.output, columns, &Formats::Text);
            }
            let formats = described.map_or(Formats::Text, |(_, formats)| formats);
            let write = |out: &mut Vec<u8>, row: &[Value]| reply::data_row(out, row, columns, &formats);
            self.replies.write_rows(&rows, write, &mut self.runner.host).await;
        }
        let verb = if motion.returns_rows { "FETCH" } else { "MOVE" };
        reply::command_complete(&mut self.replies.output, format_args!("{verb} {count}"));
        Ok(())
    }
}
