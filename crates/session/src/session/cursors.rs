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
        let call = Call { rows_max: Some(0), ..Call::new(query.clone(), Input::Parameters(values)) };
        self.replies.check_may_keep_more()?;
        let answer = self.cursors.declare(declaration, query)?;
        self.add_call(call, Style::Keep(answer))?;
        reply::command_complete(&mut self.replies.output, "DECLARE CURSOR");
        Ok(())
    }

    /// The columns of a cursor, if there is one. Unless its query was prepared, the calls so far are answered first.
    pub(super) async fn cursor_columns(&mut self, name: &str) -> Result<Option<Vec<Column>>> {
        if let Ok(cursor) = self.cursors.get(name)
            && let Some(promised) = cursor.promised_columns()
        {
            return Ok(Some(cursor.columns().unwrap_or_else(|| promised.to_vec())));
        }
        Box::pin(self.execute_calls(Ending::StayOpen)).await?;
        Ok(self.cursors.get(name).ok().and_then(Declared::columns))
    }

    /// FETCH or MOVE in a query string. Its client is not waiting yet, so if it can, this leaves the transaction in one piece.
    pub(super) async fn fetch_in_string(&mut self, motion: &Motion) -> Result<()> {
        let has_iso_intervals = self.settings.has_iso_intervals;
        if self.replies.has_gaps() && self.cursor(&motion.cursor)?.always_allows(motion.way) {
            let cursor = self.cursor(&motion.cursor)?;
            self.replies.leave_gap_for_motion(cursor, motion.clone(), None, has_iso_intervals);
            return Ok(());
        }
        Box::pin(self.execute_calls(Ending::StayOpen)).await?;
        let cursor = self.cursor(&motion.cursor)?;
        self.replies.write_motion(&cursor, motion, None, has_iso_intervals, &mut self.runner.host).await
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
        let is_as_told = columns.is_none() || told == columns.as_deref();
        let can_wait = is_as_told && !in_parts && self.replies.has_gaps();
        if can_wait
            && let Ok(cursor) = self.cursors.get(&motion.cursor)
            && cursor.always_allows(motion.way)
        {
            self.block.reserve(CALL_OVERHEAD_BYTES + told.map_or(0, <[Column]>::len))?;
            let (formats, has_iso_intervals) = (Some(formats.clone()), self.settings.has_iso_intervals);
            self.replies.leave_gap_for_motion(cursor.clone(), motion.clone(), formats, has_iso_intervals);
            return Ok(None);
        }
        Box::pin(self.execute_calls(Ending::StayOpen)).await?;
        if !is_as_told {
            return Err(errors::result_type_changed());
        }
        let (cursor, has_iso_intervals) = (self.cursor(&motion.cursor)?, self.settings.has_iso_intervals);
        if in_parts && columns.is_some() {
            return self.replies.keep_motion(&cursor, motion, formats, has_iso_intervals).map(Some);
        }
        self.replies.write_motion(&cursor, motion, Some(formats), has_iso_intervals, &mut self.runner.host).await?;
        Ok(None)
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
