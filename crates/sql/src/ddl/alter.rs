//! `ALTER TABLE`. No row is rewritten, and none could be: most belong to other sites. So whatever is accepted must hold
//! for every row that there may be, seen or not.

use std::sync::Arc;

use tidemark_base::{Direction, Fragment, Mode};
use tidemark_value::{Context, Value};

use super::table::{column, name_checks};
use super::{Statement, excuse, missing, unique};
use crate::catalog::{Catalog, Check, Table};
use crate::compile::{check_table, compile_added_column, writable_column};
use crate::error::{Error, Result, SqlError, fail, sqlstate, unsupported};
use crate::run::evaluate;
use crate::syntax::COLUMNS_MAX;
use crate::syntax::schema_tree::{Alteration, ColumnDefinition, IndexKind};

pub fn alter(mut table: Table, alterations: &[Alteration], statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let first_new = table.columns.len();
    let mut alterations: Vec<_> = alterations.iter().collect();
    // As in PostgreSQL, whatever the order in which they are written.
    alterations.sort_by_key(|alteration| match alteration {
        Alteration::DropConstraint { .. }
        | Alteration::DropNotNull { .. }
        | Alteration::SetDefault { default: None, .. } => 0,
        Alteration::AddColumn { .. } => 1,
        Alteration::AddUnique(_) | Alteration::AddCheck(_) | Alteration::SetDefault { .. } => 2,
    });
    for alteration in alterations {
        match alteration {
            Alteration::AddColumn { column, if_not_exists, .. } if table.column(&column.name).is_some() => {
                let message = format!("column \"{}\" of relation \"{}\" already exists", column.name, table.name);
                excuse(*if_not_exists, fail(sqlstate::DUPLICATE_COLUMN, message), statement.notices)?;
            }
            Alteration::AddColumn { column, checks, uniques, .. } => {
                add_column(&mut table, column, checks, statement.context, catalog)?;
                uniques.iter().try_for_each(|unique| unique::add(&mut table, unique, first_new, statement, catalog))?;
            }
            Alteration::AddUnique(unique) => unique::add(&mut table, unique, first_new, statement, catalog)?,
            Alteration::AddCheck(_) if table.checks.len() >= COLUMNS_MAX => return Err(too_many_parts().into()),
            Alteration::AddCheck(check) => {
                table.checks.push(check.clone());
                let checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?;
                name_checks(&mut table, &checked_columns)?;
            }
            Alteration::SetDefault { column, default } => {
                let column = writable_column(&table, column)?;
                table.columns[column].default.clone_from(default);
                check_table(&Arc::new(table.clone()), catalog.access)?;
            }
            Alteration::DropNotNull { column: name } => match writable_column(&table, name)? {
                column if table.key.contains(&column) => {
                    let message = format!("column \"{name}\" is in a primary key");
                    return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, message).into());
                }
                column => table.columns[column].not_null = false,
            },
            Alteration::DropConstraint { name, .. } if *name == table.key_name => {
                return Err(unsupported("dropping a primary key", "Every table needs one.").into());
            }
            Alteration::DropConstraint { name, if_exists } => {
                let unique =
                    table.indexes.iter().position(|index| index.name == *name && index.kind == IndexKind::Constraint);
                match (unique, table.checks.iter().position(|check| check.name == *name)) {
                    (Some(at), _) => catalog.drop_index(&table.indexes.remove(at))?,
                    (None, Some(at)) => drop(table.checks.remove(at)),
                    (None, None) => {
                        excuse(*if_exists, missing(sqlstate::UNDEFINED_OBJECT, "constraint", name), statement.notices)?
                    }
                }
            }
        }
    }
    Ok(catalog.put_table(table)?)
}

fn add_column(
    table: &mut Table,
    written: &ColumnDefinition,
    checks: &[Check],
    context: &mut Context,
    catalog: &mut Catalog,
) -> Result {
    let (added, first_check) = (table.columns.len(), table.checks.len());
    if added.max(first_check) >= COLUMNS_MAX {
        return Err(too_many_parts().into());
    }
    table.columns.push(column(written, &table.columns)?);
    table.stored.push(added);
    table.checks.extend_from_slice(checks);
    let altered = Arc::new(table.clone());
    let checked_columns = check_table(&altered, catalog.access)?;
    if checked_columns[first_check..].iter().flatten().any(|&column| column != added) {
        let hint = "Older rows at other sites cannot be checked from here.";
        return Err(unsupported("a CHECK on a new column that reads other columns", hint).into());
    }
    let (exprs, frame_slots) = compile_added_column(&altered, first_check, catalog.access)?;
    let mut values = evaluate(&exprs, frame_slots, context, catalog.access)?;
    let (absent, name) = (values.remove(0), &written.name);
    if written.not_null && absent.is_null() {
        let message = format!("column \"{name}\" of relation \"{}\" contains null values", table.name);
        require_no_rows(table, fail(sqlstate::NOT_NULL_VIOLATION, message).into(), catalog)?;
    }
    if values.contains(&Value::Bool(false)) {
        let message = format!("a check constraint on column \"{name}\" is violated by some row");
        require_no_rows(table, fail(sqlstate::CHECK_VIOLATION, message).into(), catalog)?;
    }
    table.absent.resize(added, Value::Null);
    table.absent.push(absent);
    Ok(name_checks(table, &checked_columns)?)
}

fn too_many_parts() -> SqlError {
    fail(sqlstate::TOO_MANY_COLUMNS, format!("tables can have at most {COLUMNS_MAX} columns or constraints"))
}

/// For a constraint that any older row would break.
fn require_no_rows(table: &Table, violation: Error, catalog: &mut Catalog) -> Result {
    let (placement, site) = (catalog.access.placement(), catalog.access.site());
    let mut held = catalog.access.owners(table.id);
    // A transaction that writes may not read a report copy.
    held.retain(|&owner| {
        placement.holding(site, Fragment { table: table.id, owner }).is_some_and(|held| held.mode != Mode::Report)
    });
    for &owner in &held {
        if !catalog.access.scan(&Fragment { table: table.id, owner }.span(), Direction::Forward, 1)?.rows.is_empty() {
            return Err(violation);
        }
    }
    if held.len() < catalog.access.placement().owners().count() {
        let hint = "Other sites may have rows, so give a DEFAULT that satisfies the constraint.";
        return Err(unsupported("a new column whose default breaks its own constraint", hint).into());
    }
    Ok(())
}
