//! `CREATE TABLE`.

use std::sync::Arc;

use tidemark_base::TableId;
use tidemark_value::Type;

use super::ownership::{Ownership, arrange_key};
use super::{Statement, foreign_key, generated, index, index_form, made_up_name, sequence, texts};
use crate::catalog::{Catalog, Check, SYSTEM_COLUMNS, Table, TableColumn, VERSION, own_name};
use crate::compile::{Setting, check_table};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::COLUMNS_MAX;
use crate::syntax::schema_tree::{ColumnDefinition, CreateTable};

pub const KEY_COLUMNS_MAX: usize = 32;

/// `derived` are the columns that come from a query, if it has no `written` ones.
pub fn create(
    name: String,
    derived: Vec<TableColumn>,
    written: &CreateTable,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    catalog.require_no_type(&name)?;
    let search_path = written.options.search_path.clone();
    let mut table = Table::new(name.clone(), catalog.new_table_id(&name)?, search_path);
    for written in &written.columns {
        add_column(&mut table, written, catalog)?;
    }
    if derived.len() > COLUMNS_MAX {
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, format!("tables can have at most {COLUMNS_MAX} columns")).into());
    }
    for column in derived {
        require_new_name(&table, &column.name, catalog)?;
        check_stored_type(&column.name, column.of)?;
        table.columns.push(column);
    }
    for at in (0..written.columns.len()).filter(|&at| written.columns[at].generator.is_none()) {
        let Some(source) = &table.columns[at].default else { continue };
        table.columns[at].default =
            Some(texts::pin_new(source, &Setting::NewValue(table.columns[at].of), &table, catalog)?);
    }
    let generations = written.columns.iter().enumerate().filter_map(|(at, it)| Some((at, it.generation.as_deref()?)));
    generated::define(&mut table, &Vec::from_iter(generations), catalog)?;
    let primary_key = match &written.constraints.primary_keys[..] {
        [] => None,
        [only] => Some(primary_key(&table, only, catalog)?),
        _ => return Err(second_primary_key(&table).into()),
    };
    let key = primary_key.as_ref().map_or(&[][..], |(_, columns)| columns);
    let ownership = match Ownership::declared(&table, &written.options, catalog)? {
        _ if table.id.is_temporary() => {
            super::temporary::require_plain(&table, &written.options)?;
            Ownership::Home(catalog.access.placement().site_name(catalog.access.site()).to_owned())
        }
        Some(declared) => declared,
        None => Ownership::by_default(&table, key, statement.text_names_owner(catalog)?, catalog),
    };
    table.id = TableId { layout: ownership.layout(&table, catalog), ..table.id };
    table.on_commit = written.options.on_commit;
    table.accepts_ids = written.options.accepts_ids.unwrap_or_default();
    table.given_ids = table.accepts_ids.then_some(crate::catalog::GivenIds::FromTheStart);
    table.has_wide_rows = written.options.has_wide_rows.unwrap_or_default();
    table.awaits_restore = written.options.awaits_restore.unwrap_or(table.awaits_restore);
    (table.version_base, table.rows_since) = (written.options.version_base, Some(statement.context.now.0));
    table.earlier_floors = catalog.access.placement().settled_version_floors();
    table.made_by = Some(catalog.statement_seed);
    table.history_start = Some(catalog.history_start(table.id.serial)?);
    catalog.note_name_taken(&mut table)?;
    arrange_key(&mut table, primary_key, ownership, catalog)?;
    let row = Setting::Row(Arc::new(table.clone()));
    for check in &written.constraints.checks {
        let source = texts::pin_new(&check.source, &row, &table, catalog)?;
        table.checks.push(Check { name: check.name.clone(), source, is_not_valid: false });
    }
    let checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?;
    name_checks(&mut table, &checked_columns, 0, catalog)?;
    for unique in &written.constraints.uniques {
        let (columns, form) = index_form::shape(&table, unique, catalog)?;
        let is_key = form.is_none() && table.key_columns() == columns;
        // As in PostgreSQL, saying the same thing twice makes one index.
        if unique.name.is_some() || !is_key && !table.indexes.iter().any(|it| it.columns == columns && it.form == form)
        {
            let name = index::name(&table, unique, catalog)?;
            index::add(&mut table, name, (columns, form), unique.kind, catalog)?;
        }
    }
    table.indexes.iter_mut().for_each(|index| index.always_built = true);
    catalog.put_table(table)?;
    for key in &written.constraints.foreign_keys {
        let key = foreign_key::add(&name, key, statement, catalog)?;
        foreign_key::keep_parents(&name, &key, statement, catalog)?;
    }
    Ok(())
}

/// Appends a column to the definition, and makes its sequence if it has one.
pub fn add_column(table: &mut Table, written: &ColumnDefinition, catalog: &mut Catalog) -> Result {
    require_new_name(table, &written.name, catalog)?;
    let (of, modifier) = catalog.resolve_type(&written.type_name)?;
    check_stored_type(&written.name, of)?;
    // It takes the place of a domain's default.
    let is_kept = |source: &String| !is_null(source) || modifier.domain(of).is_some();
    let (not_null, default) = (written.not_null, written.default.clone().filter(is_kept));
    table.columns.push(TableColumn { not_null, default, ..TableColumn::new(written.name.clone(), of, modifier) });
    match &written.generator {
        Some(generator) => sequence::attach(table, table.columns.len() - 1, generator, catalog),
        None => Ok(()),
    }
}

fn require_new_name(table: &Table, column: &str, catalog: &Catalog) -> Checked<()> {
    check_column_name(column, catalog)?;
    let repeated = || fail(sqlstate::DUPLICATE_COLUMN, format!("column \"{column}\" specified more than once"));
    table.column(column).map_or(Ok(()), |_| Err(repeated()))
}

/// `DEFAULT NULL` is no default.
pub fn is_null(source: &str) -> bool {
    source.eq_ignore_ascii_case("null")
}

pub fn check_column_name(name: &str, catalog: &Catalog) -> Checked<()> {
    // An earlier release allowed PostgreSQL's names, so a backup may have them.
    if SYSTEM_COLUMNS.contains(&name) && !catalog.is_restoring || name == VERSION || TableColumn::is_internal_name(name)
    {
        let message = format!("column name \"{name}\" conflicts with a system column name");
        return Err(fail(sqlstate::DUPLICATE_COLUMN, message));
    }
    Ok(())
}

/// The same for a table's column, or a part of a type.
pub fn check_stored_type(name: &str, of: Type) -> Checked<()> {
    check_column_type(name, of)?;
    match of.user().is_some_and(|user| crate::system::is_hashed_oid(user.oid)) {
        true => Err(unsupported("storing a value of a table's row type", "Use CREATE TYPE ... AS (...), or jsonb.")),
        false => Ok(()),
    }
}

pub fn check_column_type(name: &str, of: Type) -> Checked<()> {
    if of == Type::Void || of.user().is_some_and(|user| user.is_pseudo()) {
        return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, format!("column \"{name}\" has pseudo-type {of}")));
    }
    if !of.is_storable() {
        return Err(unsupported(
            format_args!("a column of type {of}"),
            "Store the name as text, or the number as oid.",
        ));
    }
    Ok(())
}

/// The name and the columns of a primary key as it was written.
pub fn primary_key(
    table: &Table,
    (name, names): &(Option<String>, Vec<String>),
    catalog: &mut Catalog,
) -> Result<(String, Vec<usize>)> {
    if names.len() > KEY_COLUMNS_MAX {
        let message = format!("cannot use more than {KEY_COLUMNS_MAX} columns in a key");
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, message).into());
    }
    let mut key = Vec::new();
    for name in names {
        let column = table.visible_column(name).ok_or_else(|| {
            fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" named in key does not exist"))
        })?;
        if key.contains(&column) {
            let message = format!("column \"{name}\" appears twice in primary key constraint");
            return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
        }
        if !table.columns[column].of.is_indexable() {
            return Err(unsupported(format!("a key column of type {}", table.columns[column].of), "Use text.").into());
        }
        key.push(column);
    }
    // A backup's key keeps its name, though its table may have been renamed to that very name.
    let name = match name {
        Some(name) if catalog.is_restoring => name.clone(),
        _ => own_name(&index::free_name(table, name.as_deref(), "", "pkey", catalog)?).to_owned(),
    };
    Ok((name, key))
}

pub fn second_primary_key(table: &Table) -> crate::error::SqlError {
    let message = format!("multiple primary keys for table \"{}\" are not allowed", table.name);
    fail(sqlstate::INVALID_TABLE_DEFINITION, message)
}

/// Names the nameless constraints as PostgreSQL does, and puts them all in order. Those from `first_new` on are new.
pub fn name_checks(
    table: &mut Table,
    checked_columns: &[Vec<usize>],
    first_new: usize,
    catalog: &Catalog,
) -> Checked<()> {
    for (index, columns) in checked_columns.iter().enumerate() {
        let may_share_with_key = index < first_new || catalog.is_restoring;
        let is_taken = |name: &String| {
            table.checks[..index].iter().any(|check| check.name == *name)
                || table.foreign_keys.iter().any(|key| key.name == *name)
                || !may_share_with_key && table.is_name_of_key(name)
        };
        let given = &table.checks[index].name;
        if is_taken(given) {
            return Err(fail(sqlstate::DUPLICATE_OBJECT, format!("check constraint \"{given}\" already exists")));
        }
        if given.is_empty() {
            let column = if let [only] = columns[..] { &table.columns[only].name } else { "" };
            let mut names = (0..).map(|number| made_up_name(own_name(&table.name), column, "check", number));
            table.checks[index].name = names.find(|name| !is_taken(name)).unwrap_or_default();
        }
    }
    table.checks.sort();
    Ok(())
}
