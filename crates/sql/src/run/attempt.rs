//! Runs a block that has exception handlers.
//!
//! The writes of a block that fails are undone. What it read still counts as read, since the handler acts on that.

use tidemark_value::{SqlError, SqlState, Value};

use super::Machine;
use super::memory::Buffer;
use super::routine::Flow;
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::plan::{Attempt, CAUGHT_FIELDS, Slot};

impl Machine<'_> {
    #[inline(never)]
    pub fn attempt(&mut self, attempt: &Attempt, set: &mut Buffer) -> Result<Flow> {
        let (notes, slots, setvals, schema_changes) =
            (self.key_changes.notes.len(), self.slots.len(), self.setvals, self.schema_changes);
        // The statements around it must not take a row that is put back for one that has been written.
        let records = self.snapshots.is_any_kept() && !self.snapshots.in_use;
        if records {
            self.begin_recording();
        }
        self.spend(32)?;
        let counters = self.draws.as_ref().map(|draws| draws.counters_set_now());
        let locks = self.draws.as_ref().map(|draws| draws.count_locks());
        self.access.begin_attempt();
        self.raised = None;
        let outcome = self.steps(&attempt.body, set);
        let handler = match &outcome {
            Err(Error::Sql(error)) if self.may_catch() => {
                let is_raised = self.raised == Some(error.code);
                attempt.handlers.iter().find(|it| it.conditions.iter().any(|&it| takes(it, error.code, is_raised)))
            }
            _ => None,
        };
        self.access.end_attempt(handler.is_none());
        let written = if records { self.end_recording() } else { Default::default() };
        let (Some(handler), Err(Error::Sql(error))) = (handler, &outcome) else {
            return self.record_all(written).and(outcome);
        };
        let keeps_draws = match self.draws.as_deref().zip(counters) {
            Some((draws, before)) => draws.keep_undone_draws(&before, self.access)?,
            None => true,
        };
        if self.setvals > setvals || !keeps_draws {
            let what = "catching an error after setval, which would be undone";
            return Err(unsupported(what, "Call setval outside the block that has the handler.").into());
        }
        if let Some((draws, before)) = self.draws.as_deref_mut().zip(locks) {
            draws.undo_locks(before, self.access.format());
        }
        self.key_changes.forget_from(notes);
        self.slots.truncate(slots);
        self.notice_schema_changes(schema_changes)?;
        let texts = [&error.detail, &error.hint, &error.context, &error.table, &error.column, &error.constraint];
        let fields = [error.code.as_str(), &error.message]
            .map(Value::text)
            .into_iter()
            .chain(texts.map(|it| it.as_deref().into()));
        (attempt.caught..).zip(fields).for_each(|(slot, value)| self.set(slot, value));
        let is_raised = self.raised.take() == Some(error.code);
        self.set(attempt.caught + CAUGHT_FIELDS, is_raised);
        self.steps(&handler.body, set)
    }

    /// The error whose fields are in the slots from `caught` on.
    #[cold]
    pub fn raise_again(&mut self, caught: Slot) -> SqlError {
        let texts: [Option<String>; CAUGHT_FIELDS] =
            std::array::from_fn(|at| self.slot(caught + at).as_str().map(str::to_owned));
        let [code, message, detail, hint, context, table, column, constraint] = texts;
        let code = code.as_deref().and_then(SqlState::parse).unwrap_or(sqlstate::INTERNAL_ERROR);
        self.raised = Some(code).filter(|_| self.slot(caught + CAUGHT_FIELDS).as_bool() == Some(true));
        let mut error = fail(code, message.unwrap_or_default());
        (error.detail, error.hint, error.context) = (detail, hint, context);
        (error.table, error.column, error.constraint) = (table, column, constraint);
        error
    }

    /// Some errors only end a run: one that has all the rows it wants, lacks values of sequences, or awaits a validation.
    fn may_catch(&self) -> bool {
        !self.is_ending_query
            && self.unvalidated.is_empty()
            && !self.draws.as_ref().is_some_and(|draws| draws.has_shortfall())
    }
}

/// Whether a handler for `condition`, or else for `OTHERS`, takes an error with this `code`.
///
/// An error that PostgreSQL would not have given must reach the client, or a function would go on as if its own data were at fault.
/// So unless the function itself has raised them, conflicts, limits and unreachable ports are never caught, and refusals only by name.
fn takes(condition: Option<SqlState>, code: SqlState, is_raised: bool) -> bool {
    let (class, is_tidemarks) = (&code.as_str()[..2], code.as_str()[2..].starts_with('T'));
    if !is_raised && (is_tidemarks || ["40", "53", "54", "57", "58", "XX"].contains(&class)) {
        return false;
    }
    let is_refusal = !is_raised && [sqlstate::FEATURE_NOT_SUPPORTED, sqlstate::INSUFFICIENT_PRIVILEGE].contains(&code);
    match condition {
        Some(named) => named == code || named.as_str().strip_suffix("000") == Some(class),
        None => !is_refusal && ![sqlstate::ASSERT_FAILURE, sqlstate::QUERY_CANCELED].contains(&code),
    }
}
