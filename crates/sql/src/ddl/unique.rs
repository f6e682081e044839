//! `UNIQUE` on a table that may have rows. It commits only if no owner has two rows with the same values, and if from
//! then on the entries alone can tell a write whether its values are taken.
//!
//! Any index whose texts may fail is made in the same way, so that it commits only if they fail on no row.

use std::collections::HashSet;

use tidemark_base::{Access, Fragment, OwnerId};
use tidemark_value::Value;

use super::{Statement, handovers, index, index_form, proof};
use crate::catalog::{Catalog, Index, IndexForm, RowRule, Table};
use crate::error::{Result, unsupported};
use crate::indexing::{self, Progress, Stage};
use crate::run::describe_entry;
use crate::syntax::schema_tree::{IndexDefinition, IndexKind};
use crate::validation::{Finding, Validation, duplicated};

/// How much of one owner's keys the statement itself compares. A validation does the rest.
const COMPARED_ROWS_MAX: usize = 100_000;
const COMPARED_BYTES_MAX: usize = 32 << 20;

/// Adds the index to `table`, which the caller must then write. The columns from `first_new` on are the statement's own.
pub fn add(
    table: &mut Table,
    written: &IndexDefinition,
    first_new: usize,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    let (shape, name) = (index_form::shape(table, written, catalog)?, index::name(table, written, catalog)?);
    let index = Index::new(name.clone(), table.id, written.kind, shape.0.clone(), shape.1.clone(), table);
    handovers::note_new_index(table, &index, catalog)?;
    let columns = Vec::from_iter(index.columns.iter().copied().filter(|&at| index.expression(at).is_none()));
    // A NULL equals nothing, so rows that are older than such a column have no rivals.
    let is_null_before =
        |first| columns.iter().any(|&column| column >= first && table.absent.get(column).is_none_or(Value::is_null));
    // A new column that gave each row a value of its own has made the whole table new.
    if !table.is_new() && is_null_before(first_new) {
        return index::add(table, name, shape, written.kind, catalog);
    }
    if table.is_new()
        || is_null_before(table.older_columns) && !index_form::may_fail_on_older_rows(table, &index, catalog.access)?
    {
        index::add(table, name, shape, written.kind, catalog)?;
        return index::index_own_writes(table, catalog.access);
    }
    let owners = proof::written_here(table, catalog);
    let access = &mut *catalog.access;
    let is_changed = |&owner: &OwnerId| !access.keys_written(Fragment { table: table.id, owner }).is_empty();
    let validation = Validation {
        index: name.clone(),
        // With the key, no two rows are alike. The entries are the same.
        columns: [&index.columns[..], if index.is_unique() { &[] } else { &table.key }].concat(),
        form: shape.1.clone().map(|it| Box::new(IndexForm { written_for: Some(RowRule::new(table, "true")), ..*it })),
        changed: owners.iter().copied().filter(is_changed).collect(),
        ..Validation::new(table, statement.context, access.site())
    };
    let needs_own_changes = index_form::needs_own_changes(table, &index, access)?;
    let finding = validation.finding_in(table, access)?;
    if finding == Finding::Absent {
        // A duplicate among the rows at hand is found without asking the other sites.
        let is_here = access.is_schema_change_immediate() || proof::hold_if_here(table, catalog)?;
        let mut has_seen_all = is_here;
        for &owner in if is_here || needs_own_changes { &owners } else { &validation.changed } {
            has_seen_all &= compare_rows(table, &index, owner, catalog.access)?;
        }
        if has_seen_all {
            index::add(table, name, shape, written.kind, catalog)?;
            return build_here(table, table.indexes.last().expect("it was just added"), &owners, catalog.access);
        }
    }
    if needs_own_changes {
        let what = "this index in the transaction that adds a column or a function of it";
        return Err(unsupported(what, "Commit that first, so that other sites can compare their rows.").into());
    }
    match finding {
        Finding::Failed(error) => Err(error.into()),
        Finding::Passed => validation.adopt(table, index, catalog),
        // It will not commit. The index is there only so that the statements that follow can be described.
        Finding::Absent | Finding::Awaiting => {
            validation.require_not_outdated(catalog.access)?;
            statement.unvalidated.push(validation);
            index::add(table, name, shape, written.kind, catalog)
        }
    }
}

/// Fails if two of an owner's rows have the same values. Returns whether it saw all the rows.
fn compare_rows(table: &Table, index: &Index, owner: OwnerId, access: &mut dyn Access) -> Result<bool> {
    let (mut seen, mut rows, mut bytes, mut complete) = (HashSet::new(), 0, 0, true);
    indexing::entries_by_scan(table, index, owner, access, |entry, row, access| {
        (rows, bytes) = (rows + 1, bytes + entry.as_ref().map_or(0, |it| it.key.len()));
        if entry.is_some_and(|it| it.unique_bytes.is_some_and(|length| !seen.insert(it.key.slice(..length)))) {
            return Err(duplicated(&index.name, table, &describe_entry(table, index, row, access)?).into());
        }
        complete = rows <= COMPARED_ROWS_MAX && bytes <= COMPARED_BYTES_MAX;
        Ok(complete)
    })?;
    Ok(complete)
}

/// Builds every part that this site writes, to its end. All the rows have been compared, so no entry need look for a rival.
fn build_here(table: &Table, index: &Index, owners: &[OwnerId], access: &mut dyn Access) -> Result {
    let index = &Index { kind: IndexKind::Plain, ..index.clone() };
    for &owner in owners {
        let mut progress = Progress::default();
        while progress.stage == Stage::Building {
            indexing::build(table, index, owner, usize::MAX, &mut progress, access)?;
        }
        if progress.stage == Stage::Failed {
            return Err(progress.error.unwrap_or_else(|| index.too_long()).into());
        }
    }
    Ok(())
}
