//! DECLARE, FETCH and MOVE, in either protocol.

use std::sync::Arc;

use tidemark_executor::{Call, Input, Statement};
use tidemark_sql::{Column, Declaration, Motion};
use tidemark_value::{Result, SqlError, Value, sqlstate};

use super::{CALL_OVERHEAD_BYTES, Session};
use crate::block::BlockStatus;
use crate::cursors::Declared;
use crate::protocol::reply::{self, Formats};
use crate::replies::{Cursor, Style};
use crate::transaction::Ending;
use crate::{Host, errors};

impl<H: Host> Session<H> {
    pub(super) async fn declare(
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
        let call = Call { rows_max: Some(0), ..Call::new(query.clone(), Input::Parameters(values)) };
        self.replies.check_may_keep_more()?;
        // Later its text may mean something else. If it does not compile, its call says so.
        let description = match self.describe(query.clone()).await {
            Err(error) if error.code.as_str().starts_with("57") => return Err(error),
            described => described.ok(),
        };
        let answer = self.cursors.declare(declaration, query, description)?;
        self.add_call(call, Style::Keep(answer))?;
        reply::command_complete(&mut self.replies.output, "DECLARE CURSOR");
        Ok(())
    }

    /// The columns of a cursor, if there is one. Unless its query was prepared or has run, the calls so far are answered first.
    pub(super) async fn cursor_columns(&mut self, name: &str) -> Result<Option<Vec<Column>>> {
        let Ok(cursor) = self.cursors.get(name) else { return Ok(None) };
        if let Some(columns) = cursor.columns().or_else(|| cursor.promised_columns().map(<[Column]>::to_vec)) {
            return Ok(Some(columns));
        }
        Box::pin(self.execute_calls(Ending::StayOpen)).await?;
        Ok(self.cursors.get(name).ok().and_then(Declared::columns))
    }

    /// FETCH or MOVE in a query string.
    pub(super) async fn fetch_in_string(&mut self, motion: &Motion) -> Result<()> {
        let cursor = self.cursor_for(motion).await?;
        self.answer_motion(cursor, motion, None).await
    }

    /// FETCH or MOVE as a portal, whose client has been `told` of these columns. If it is read `in_parts`, this returns its rows.
    pub(super) async fn fetch_in_portal(
        &mut self,
        motion: &Motion,
        told: Option<&[Column]>,
        formats: &Formats,
        in_parts: bool,
    ) -> Result<Option<Cursor>> {
        let columns = self.cursor_columns(&motion.cursor).await?.filter(|_| motion.returns_rows);
        if columns.is_some() && told != columns.as_deref() {
            return Err(errors::result_type_changed());
        }
        let cursor = self.cursor_for(motion).await?;
        if self.replies.has_gaps() {
            self.block.reserve(CALL_OVERHEAD_BYTES + told.map_or(0, <[Column]>::len))?;
        }
        if in_parts && columns.is_some() {
            self.prepare_motion(&cursor, None).await?;
            return self.replies.keep_motion(cursor, motion, self.settings.text_style.clone()).map(Some);
        }
        self.answer_motion(cursor, motion, Some(formats)).await.map(|()| None)
    }

    /// The client is not waiting yet, so a motion that cannot fail leaves the transaction in one piece. Any other must fail
    /// before the commit, so the calls so far are answered first. After that the transaction could get `40001`, which one that is
    /// sent in one piece must not, so it does not go on.
    async fn cursor_for(&mut self, motion: &Motion) -> Result<Declared> {
        let cursor = self.cursor(&motion.cursor)?;
        cursor.check_changes(motion, self.replies.has_gaps())?;
        if cursor.precedes_write() {
            self.await_writes().await?;
        }
        cursor.check_locked_rows()?;
        self.prepare_motion(&cursor, Some(motion)).await?;
        if !self.replies.has_gaps() || cursor.admit(motion) {
            return Ok(cursor);
        }
        let is_in_one_piece = self.block.transaction.as_ref().is_some_and(|transaction| !transaction.has_answered());
        Box::pin(self.execute_calls(Ending::StayOpen)).await?;
        self.prepare_motion(&cursor, Some(motion).filter(|_| !is_in_one_piece)).await?;
        if !is_in_one_piece {
            return Ok(cursor);
        }
        cursor.check(motion)?;
        let what = "a motion that might go back in a NO SCROLL cursor, in a transaction that is sent in one piece";
        Err(SqlError::unsupported(what, "Declare the cursor with SCROLL."))
    }

    /// Only their answers tell whether writes have changed a row that a cursor or a portal locks. A transaction that is sent in one
    /// piece cannot have those before its end, as above.
    pub(super) async fn await_writes(&mut self) -> Result<()> {
        if !self.replies.has_gaps() {
            return Ok(());
        }
        if self.block.transaction.as_ref().is_some_and(|transaction| !transaction.has_answered()) {
            let what = "a fetch with FOR UPDATE after a write, in a transaction that is sent in one piece";
            return Err(SqlError::unsupported(what, "Fetch the rows before the first write."));
        }
        Box::pin(self.execute_calls(Ending::StayOpen)).await
    }

    async fn answer_motion(&mut self, cursor: Declared, motion: &Motion, formats: Option<&Formats>) -> Result<()> {
        if let Some(answer) = cursor.streamed() {
            return Box::pin(self.move_in_stream((&cursor, answer), motion, formats)).await;
        }
        let text_style = self.settings.text_style.clone();
        if self.replies.has_gaps() {
            self.replies.leave_gap_for_motion(cursor, motion.clone(), formats.cloned(), text_style);
            return Ok(());
        }
        self.replies.write_motion(&cursor, motion, formats, &text_style, &mut self.runner.host).await
    }

    /// In PostgreSQL a portal is a cursor too.
    pub(super) fn cursor(&mut self, name: &str) -> Result<Declared> {
        let (what, hint) = ("FETCH, MOVE or CLOSE on a portal", "Execute the portal with a row limit, or use DECLARE.");
        let is_portal = self.portals.get_mut(name).is_ok();
        self.cursors
            .get(name)
            .cloned()
            .map_err(|error| if is_portal { SqlError::unsupported(what, hint) } else { error })
    }
}
