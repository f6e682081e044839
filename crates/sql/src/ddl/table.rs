//! `CREATE TABLE`.

use std::sync::Arc;

use tidemark_value::{Type, key};

use super::{index, made_up_name};
use crate::catalog::{Catalog, Table, TableColumn, VERSION, resolve_type};
use crate::compile::check_table;
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::{ColumnDefinition, CreateTable};

pub const KEY_COLUMNS_MAX: usize = 32;
const OWNER_HINT: &str = "Every table needs a primary key whose first column is text, and names a site or a group.";

pub fn create(written: &CreateTable, catalog: &mut Catalog) -> Result {
    let name = written.name.name.clone();
    let mut columns = Vec::new();
    for written in &written.columns {
        columns.push(column(written, &columns)?);
    }
    let (key_name, key) = primary_key(written, &columns)?;
    key.iter().for_each(|&column| columns[column].not_null = true);
    let stored =
        (0..columns.len()).filter(|column| !key.contains(column) || !key::round_trips(columns[*column].of)).collect();
    let checks = written.checks.clone();
    let id = catalog.new_table_id(&name)?;
    let mut table =
        Table { id, name, columns, key, key_name, stored, checks, indexes: vec![], absent: vec![], older_columns: 0 };
    let checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?;
    name_checks(&mut table, &checked_columns)?;
    for unique in &written.uniques {
        let same = |columns: &[usize]| table.column_names(columns) == unique.columns;
        // As in PostgreSQL, saying the same thing twice makes one index.
        if unique.name.is_some() || !same(&table.key) && !table.indexes.iter().any(|index| same(&index.columns)) {
            index::add_written(&mut table, unique, catalog)?;
        }
    }
    table.indexes.iter_mut().for_each(|index| index.always_built = true);
    Ok(catalog.put_table(table)?)
}

pub fn column(written: &ColumnDefinition, earlier: &[TableColumn]) -> Checked<TableColumn> {
    let name = written.name.clone();
    if name == VERSION {
        let message = format!("column name \"{name}\" conflicts with a system column name");
        return Err(fail(sqlstate::DUPLICATE_COLUMN, message));
    }
    if earlier.iter().any(|earlier| earlier.name == name) {
        return Err(fail(sqlstate::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")));
    }
    let (of, modifier) = resolve_type(&written.type_name)?;
    if of == Type::Void {
        return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, format!("column \"{name}\" has pseudo-type void")));
    }
    if !of.is_storable() {
        return Err(unsupported(
            format_args!("a column of type {of}"),
            "Store the name as text, or the number as oid.",
        ));
    }
    Ok(TableColumn { name, of, modifier, not_null: written.not_null, default: written.default.clone() })
}

fn primary_key(written: &CreateTable, columns: &[TableColumn]) -> Checked<(String, Vec<usize>)> {
    let (constraint, names) = match &written.primary_keys[..] {
        [] => return Err(unsupported("a table without a primary key", OWNER_HINT)),
        [only] => only,
        _ => {
            let message = format!("multiple primary keys for table \"{}\" are not allowed", written.name);
            return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, message));
        }
    };
    if names.len() > KEY_COLUMNS_MAX {
        let message = format!("cannot use more than {KEY_COLUMNS_MAX} columns in a key");
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, message));
    }
    let mut key = Vec::new();
    for name in names {
        let column = columns.iter().position(|column| column.name == *name);
        let column = column.ok_or_else(|| {
            fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" named in key does not exist"))
        })?;
        if key.contains(&column) {
            let message = format!("column \"{name}\" appears twice in primary key constraint");
            return Err(fail(sqlstate::DUPLICATE_COLUMN, message));
        }
        if !columns[column].of.is_indexable() {
            return Err(unsupported(format!("a key column of type {}", columns[column].of), "Use text."));
        }
        key.push(column);
    }
    if key.first().is_none_or(|&owner| !matches!(columns[owner].of, Type::Text | Type::Varchar)) {
        return Err(unsupported("a primary key whose first column is not text", OWNER_HINT));
    }
    Ok((constraint.clone().unwrap_or_else(|| made_up_name(&written.name.name, "", "pkey", 0)), key))
}

/// Names the nameless constraints as PostgreSQL does, and puts them all in order.
pub fn name_checks(table: &mut Table, checked_columns: &[Vec<usize>]) -> Checked<()> {
    for (index, columns) in checked_columns.iter().enumerate() {
        let is_taken = |name: &String| table.checks[..index].iter().any(|check| check.name == *name);
        let given = &table.checks[index].name;
        if is_taken(given) {
            return Err(fail(sqlstate::DUPLICATE_OBJECT, format!("check constraint \"{given}\" already exists")));
        }
        if given.is_empty() {
            let column = if let [only] = columns[..] { &table.columns[only].name } else { "" };
            let mut names = (0..).map(|number| made_up_name(&table.name, column, "check", number));
            table.checks[index].name = names.find(|name| !is_taken(name)).unwrap_or_default();
        }
    }
    table.checks.sort();
    Ok(())
}
