//! The checks of unique indexes: none ever has two rows with one value, and nobody is told of a duplicate that never was.

use std::collections::BTreeSet;

use tidemark_base::Position;

use super::check::Check;
use super::request::{Attempt, Request, Told};
use super::statement::{Key, Model, Statement};
use crate::check::{Violation, ensure};
use crate::coverage::{Coverage, Path};

impl Check<'_> {
    /// Whether it makes a unique index, or writes a table that anybody has tried to give one.
    pub fn may_meet_unique_index(&self, request: &Request) -> bool {
        let is_tried = |table| {
            let mut statements = self.requests.iter().flat_map(|request| &request.statements);
            statements.any(|statement| matches!(statement, &Statement::CreateUnique(it) if it == table))
        };
        request.statements.iter().any(|statement| {
            matches!(statement, Statement::CreateUnique(_))
                || statement.written_key().is_some_and(|key| is_tried(key.table))
        })
    }

    /// There must be none in `model`, nor after any of `statements`, which have committed at `position`.
    pub fn check_no_duplicate(
        &self,
        number: usize,
        position: Position,
        model: &Model,
        statements: &[Statement],
    ) -> Result<(), Violation> {
        // The model has a lost site's rows only as far as they were sent, and those without a copy may have been mended since.
        let is_stale = |key: &Key| self.loss.is_some_and(|(_, it)| !it.is_gathered_by(position) && it.is_orphan(key));
        let found = first_duplicate(model, statements, is_stale);
        let request = &self.requests[number];
        ensure!(found.is_none(), Serializability, "Q{number} at {position} made {found:?} a duplicate: {request:#?}");
        Ok(())
    }

    /// A table takes its provisional indexes with it, also one that has yet to reach a disk.
    fn has_lost_table_thrice(&self, request: &Request, attempt: &Attempt) -> bool {
        let drops_its_table = |it: &Statement| {
            let is_indexed =
                |table| request.statements.iter().any(|it| matches!(it, &Statement::CreateUnique(own) if own == table));
            matches!(*it, Statement::DropTable(table) if is_indexed(table))
        };
        let overlaps = |it: &Attempt| it.began <= attempt.span().end && attempt.began <= it.span().end;
        let committed = self.receipts.keys().map(|&number| &self.requests[number]);
        committed.filter(|it| it.statements.iter().any(drops_its_table) && it.attempts.iter().any(overlaps)).count()
            >= 3
    }

    /// Each `23505` and `55000` must fit one of `states`, and no older one than its connection had seen.
    pub fn check_duplicates_were_there(
        &self,
        states: &[(Position, Model)],
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let lost = self.loss.map(|(remains, _)| remains.site);
        for (number, request) in self.requests.iter().enumerate().filter(|(_, request)| Some(request.site) != lost) {
            for attempt in &request.attempts {
                let since = if attempt.warnings.is_empty() { attempt.previous } else { Position::MIN };
                let first = states.partition_point(|(position, _)| *position <= since) - 1;
                let mut models = states[first..].iter().map(|(_, model)| model);
                let is_due = if attempt.told.is_error("23505") {
                    let makes_index = request.statements.iter().any(|it| matches!(it, Statement::CreateUnique(_)));
                    coverage.reach(if makes_index { Path::UniqueIndexRefused } else { Path::DuplicateRefused });
                    // A lost site may have found one in rows that were lost with it.
                    models.any(|model| first_duplicate(model, &request.statements, |_| false).is_some())
                        || makes_index && self.loss.is_some_and(|(_, it)| !it.is_gathered_by(since))
                } else if matches!(&attempt.told, Told::Error { message, .. } if message.contains("again and again"))
                    && (self.outlasted_drops.contains(&number) || self.has_lost_table_thrice(request, attempt))
                {
                    // This `55000` speaks of no duplicate, and the disks bear it out.
                    true
                } else {
                    !attempt.told.is_error("55000") || models.any(|model| repeats_value(model, &request.statements))
                };
                ensure!(is_due, Serializability, "Q{number} was told of a duplicate that never was: {request:#?}");
            }
        }
        Ok(())
    }
}

/// Whether one of `statements` leaves its row with a value that another row of that owner has.
fn repeats_value(model: &Model, statements: &[Statement]) -> bool {
    let mut model = model.clone();
    statements.iter().any(|statement| {
        model.run(statement, |_, _| true);
        let Some((own, n)) = statement.written_key().and_then(|key| model.rows.get_key_value(key)) else {
            return false;
        };
        model.rows.iter().any(|(key, other)| key != own && (key.table, &key.owner, other) == (own.table, &own.owner, n))
    })
}

/// A row whose value another has in a unique index, in `model` or after any of `statements`.
fn first_duplicate(model: &Model, statements: &[Statement], is_left_out: impl Fn(&Key) -> bool) -> Option<Key> {
    let find = |model: &Model| {
        let mut taken = BTreeSet::new();
        let mut rows = model.rows.iter().filter(|(key, _)| model.unique.contains(key.table) && !is_left_out(key));
        rows.find(|&(key, n)| !taken.insert((key.table, &key.owner, n))).map(|(key, _)| key.clone())
    };
    let mut model = model.clone();
    find(&model).or_else(|| {
        statements.iter().find_map(|statement| {
            model.run(statement, |_, _| true);
            find(&model)
        })
    })
}
