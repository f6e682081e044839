//! The schema that a transaction's own DDL makes, under which its later statements are described.
//!
//! The transaction keeps it from one description to the next, so that each runs only the DDL that has come since.

use tidemark_base::Reservation;
use tidemark_executor::{Call, Program};

use super::Transaction;
use crate::describe::Draft;

pub struct KeptDraft {
    draft: Draft,
    /// The calls that made it, by index.
    calls: Vec<usize>,
    /// Whether those include the calls in between, for DDL that succeeds only on the rows that they have left.
    has_rows: bool,
    _memory: Reservation,
}

impl KeptDraft {
    pub(super) fn has_calls_from(&self, index: usize) -> bool {
        self.calls.last().is_some_and(|&last| last >= index)
    }
}

impl Transaction {
    /// Its DDL so far, if it has any, and with `has_rows` all the calls in between.
    pub fn schema_changes(&self, has_rows: bool) -> Option<Program> {
        let call = |index: usize| Call { seen: None, nesting: None, ..self.program.calls[index].clone() };
        let calls = || self.drafted_calls(has_rows).into_iter().map(call).collect();
        self.has_schema_changes().then(|| self.program.with_calls(calls()))
    }

    /// Unless some of its calls have been rolled back. It comes with the `has_rows` that it was kept with.
    pub fn take_draft(&mut self) -> Option<(Draft, bool)> {
        let kept = self.draft.take()?;
        self.drafted_calls(kept.has_rows).starts_with(&kept.calls).then_some((kept.draft, kept.has_rows))
    }

    /// Keeps what has come of its [`Self::schema_changes`], if there is `memory` for it.
    pub fn keep_draft(&mut self, draft: Draft, has_rows: bool, mut memory: Reservation) {
        if memory.try_resize(draft.footprint()) {
            let calls = self.drafted_calls(has_rows);
            self.draft = Some(Box::new(KeptDraft { draft, calls, has_rows, _memory: memory }));
        }
    }

    fn drafted_calls(&self, has_rows: bool) -> Vec<usize> {
        let in_force = self.calls_in_force();
        let mut calls = match self.schema_changes.last() {
            Some(&last) if has_rows => (0..=last).collect(),
            _ => self.schema_changes.clone(),
        };
        calls.retain(|&index| in_force[index]);
        calls
    }
}
