//! `UNIQUE` on a table that may have rows. It commits only if no owner has two rows with the same values, and if from
//! then on the entries alone can tell a write whether its values are taken.

use std::collections::HashSet;

use tidemark_base::{Access, OwnerId};
use tidemark_value::Value;

use super::{Statement, index, proof};
use crate::catalog::{Catalog, Index, Table};
use crate::error::{Result, unsupported};
use crate::indexing::{self, Progress, Stage};
use crate::syntax::schema_tree::IndexDefinition;
use crate::validation::{Finding, Validation, duplicated};

/// How much of one owner's keys the statement itself compares.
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
    let (columns, name) = (index::columns(table, written)?, index::name(table, written, catalog)?);
    let index = Index::new(name.clone(), table.id, written.kind, columns.clone(), table);
    // A NULL equals nothing, so rows that are older than such a column have no rivals.
    let is_null_before =
        |first| columns.iter().any(|&column| column >= first && table.absent.get(column).is_none_or(Value::is_null));
    if is_null_before(first_new) {
        return index::add(table, name, columns, written.kind, catalog);
    }
    let (is_here, owners) = (proof::hold_if_here(table, catalog)?, proof::written_here(table, catalog));
    let access = &mut *catalog.access;
    let mut compared = Vec::new();
    for &owner in &owners {
        compared.extend(compare_rows(table, &index, owner, access)?.then_some(owner));
    }
    if is_null_before(table.older_columns) || is_here && compared == owners {
        index::add(table, name, columns, written.kind, catalog)?;
        return build_here(table, table.indexes.last().expect("it was just added"), &owners, catalog.access);
    }
    if columns.iter().any(|&column| column >= table.older_columns) {
        let what = "UNIQUE on a column with a default, in the transaction that adds the column";
        return Err(unsupported(what, "Commit the column first, so that other sites can compare their rows.").into());
    }
    let draw = u128::from_be_bytes(statement.context.draw()) as u64;
    let (table_name, table_id) = (table.name.clone(), table.id);
    let validation =
        Validation { name: format!("trial_{draw:016x}"), index: name, table: table_name, table_id, columns, compared };
    match validation.finding_in(table, access)? {
        Finding::Failed(error) => Err(error.into()),
        Finding::Passed => {
            let mut index = table.indexes.remove(validation.place_in(table).expect("it has passed"));
            catalog.free_name(&index)?;
            (index.name, index.kind) = (validation.index, written.kind);
            catalog.put_index(&index, table)?;
            table.indexes.push(index);
            Ok(())
        }
        // It will not commit. The index is there only so that the statements that follow can be described.
        Finding::Absent | Finding::Awaiting => {
            statement.unvalidated.push(validation.clone());
            index::add(table, validation.index, validation.columns, written.kind, catalog)
        }
    }
}

/// Fails if two of an owner's rows have the same values. Returns whether it saw all the rows.
fn compare_rows(table: &Table, index: &Index, owner: OwnerId, access: &mut dyn Access) -> Result<bool> {
    let (mut seen, mut rows, mut bytes, mut complete) = (HashSet::new(), 0, 0, true);
    indexing::entries_by_scan(table, index, owner, access, |entry, _, row| {
        (rows, bytes) = (rows + 1, bytes + entry.key.len());
        if entry.unique_bytes.is_some_and(|length| !seen.insert(entry.key.slice(..length))) {
            return Err(duplicated(&index.name, table, &table.describe_values(&index.columns, row)).into());
        }
        complete = rows <= COMPARED_ROWS_MAX && bytes <= COMPARED_BYTES_MAX;
        Ok(complete)
    })?;
    Ok(complete)
}

/// Builds every part that this site writes, to its end.
fn build_here(table: &Table, index: &Index, owners: &[OwnerId], access: &mut dyn Access) -> Result {
    for &owner in owners {
        let mut progress = Progress::default();
        while progress.stage == Stage::Building {
            indexing::build(table, index, owner, usize::MAX, &mut progress, access)?;
            if let Some(values) = &progress.duplicate {
                return Err(duplicated(&index.name, table, values).into());
            }
        }
        if progress.stage == Stage::Failed {
            return Err(index.too_long().into());
        }
    }
    Ok(())
}
