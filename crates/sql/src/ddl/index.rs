//! `CREATE INDEX`, `DROP INDEX` and `UNIQUE`. [`crate::indexing`] tells how the entries come to be there.

use std::collections::HashSet;

use tidemark_base::{Access, OwnerId};

use super::already_exists;
use super::table::KEY_COLUMNS_MAX;
use crate::catalog::{Catalog, Index, Table, VERSION};
use crate::error::{Checked, Error, fail, sqlstate, unsupported};
use crate::indexing::{self, Progress, Stage};
use crate::syntax::NAME_BYTES_MAX;
use crate::syntax::tree::{IndexDefinition, IndexKind};
use crate::{Notice, Severity};

const INDEXES_MAX: usize = 64;
/// How much of one owner's keys the statement itself compares. It holds the table's fences at every site meanwhile.
const COMPARED_ROWS_MAX: usize = 100_000;
const COMPARED_BYTES_MAX: usize = 32 << 20;

/// Adds an index to `table`, which the caller must then write.
pub fn add(
    table: &mut Table,
    written: &IndexDefinition,
    always_built: bool,
    catalog: &mut Catalog,
) -> Result<(), Error> {
    if table.indexes.len() == INDEXES_MAX {
        return Err(
            fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, format!("a table may have at most {INDEXES_MAX} indexes")).into()
        );
    }
    let (columns, name) = (columns(table, written)?, name(table, written, catalog)?);
    let mut key = vec![table.key[0]];
    let mut extend = |more: &[usize]| {
        for column in more {
            if !key.contains(column) {
                key.push(*column);
            }
        }
        key.len()
    };
    let width = extend(&columns);
    extend(&table.key);
    let index =
        Index { name, id: catalog.new_table_id(&table.name)?, kind: written.kind, columns, key, width, always_built };
    catalog.put_index(&index, table)?;
    table.indexes.push(index);
    Ok(())
}

/// The same, for a table that may have rows.
pub fn add_later(
    table: &mut Table,
    written: &IndexDefinition,
    catalog: &mut Catalog,
    notices: &mut Vec<Notice>,
) -> Result<(), Error> {
    add(table, written, false, catalog)?;
    let (index, access) = (table.indexes.last().expect("just added"), &mut *catalog.access);
    if index.is_unique() {
        let mut compared = 0;
        for owner in access.owners(table.id) {
            if access.placement().writers(owner).contains(&access.site()) {
                compared += usize::from(compare_rows(table, index, owner, access)?);
            }
        }
        if compared < access.placement().owners().count() {
            let message = format!(
                "\"{}\" binds every write from now on, but not all older rows have been compared yet",
                index.name
            );
            let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, message)
                .with_hint("Each site compares its own, and reports any duplicates in tidemark.indexes.");
            notices.push(Notice { severity: Severity::Notice, fields });
        }
    }
    // The first step makes the index of a small table usable here at once.
    let mut progress = Progress::default();
    indexing::build(table, index, access.placement().owner_of(access.site()), &mut progress, access)?;
    if progress.stage == Stage::Failed { Err(index.too_long().into()) } else { Ok(()) }
}

pub fn drop(mut table: Table, name: &str, catalog: &mut Catalog) -> Result<(), Error> {
    for index in table.indexes.extract_if(.., |index| index.name == name) {
        if index.kind == IndexKind::Constraint {
            let message =
                format!("cannot drop index {name} because constraint {name} on table {} requires it", table.name);
            return Err(fail(sqlstate::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_hint("Use ALTER TABLE ... DROP CONSTRAINT.")
                .into());
        }
        catalog.drop_index(&index)?;
    }
    Ok(catalog.put_table(table)?)
}

fn columns(table: &Table, written: &IndexDefinition) -> Checked<Vec<usize>> {
    if written.columns.len() > KEY_COLUMNS_MAX {
        return Err(fail(
            sqlstate::TOO_MANY_COLUMNS,
            format!("cannot use more than {KEY_COLUMNS_MAX} columns in an index"),
        ));
    }
    let mut columns = Vec::new();
    for name in &written.columns {
        let column = table.column(name).ok_or_else(|| match name.as_str() {
            VERSION => unsupported(format!("an index on {VERSION}"), "Follow changes with tidemark.changes."),
            _ => fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
        })?;
        if written.kind == IndexKind::Constraint && columns.contains(&column) {
            return Err(fail(
                sqlstate::DUPLICATE_COLUMN,
                format!("column \"{name}\" appears twice in unique constraint"),
            ));
        }
        if !table.columns[column].of.is_ordered() {
            return Err(unsupported(format!("an index on a column of type {}", table.columns[column].of), "Use text."));
        }
        columns.push(column);
    }
    if written.kind != IndexKind::Plain && !columns.contains(&table.key[0]) {
        let owner = &table.columns[table.key[0]].name;
        let hint = format!(
            "Values can be unique only within one owner's rows. Write UNIQUE ({owner}, {}).",
            written.columns.join(", ")
        );
        return Err(unsupported("UNIQUE without the owner column", &hint));
    }
    Ok(columns)
}

/// The name that was given, or the one that PostgreSQL would choose.
fn name(table: &Table, written: &IndexDefinition, catalog: &mut Catalog) -> Result<String, Error> {
    let mut is_taken =
        |name: &str| Ok::<_, Error>(name == table.name || name == table.key_name || catalog.is_taken(name)?);
    if let Some(name) = &written.name {
        return if is_taken(name)? { Err(already_exists(name).into()) } else { Ok(name.clone()) };
    }
    let stem = format!("{}_{}", table.name, written.columns.join("_"));
    let label = if written.kind == IndexKind::Constraint { "_key" } else { "_idx" };
    let mut number = 0u64;
    loop {
        let ending = if number == 0 { label.to_owned() } else { format!("{label}{number}") };
        let name = format!("{}{ending}", &stem[..stem.floor_char_boundary(NAME_BYTES_MAX - ending.len())]);
        if !is_taken(&name)? {
            return Ok(name);
        }
        number += 1;
    }
}

/// Fails if two of an owner's rows have the same values. Returns whether it saw all the rows.
fn compare_rows(table: &Table, index: &Index, owner: OwnerId, access: &mut dyn Access) -> Result<bool, Error> {
    let (mut seen, mut rows, mut bytes, mut complete) = (HashSet::new(), 0, 0, true);
    indexing::entries_by_scan(table, index, owner, access, |entry, _, row| {
        (rows, bytes) = (rows + 1, bytes + entry.key.len());
        if entry.unique_bytes.is_some_and(|length| !seen.insert(entry.key.slice(..length))) {
            let error = fail(sqlstate::UNIQUE_VIOLATION, format!("could not create unique index \"{}\"", index.name));
            let detail = format!("Key {} is duplicated.", table.describe_values(&index.columns, row));
            return Err(error.with_detail(detail).with_table(&table.name).with_constraint(&index.name).into());
        }
        complete = rows <= COMPARED_ROWS_MAX && bytes <= COMPARED_BYTES_MAX;
        Ok(complete)
    })?;
    Ok(complete)
}
