//! `CREATE INDEX` and `DROP INDEX`. [`crate::indexing`] tells how the entries come to be there.

use tidemark_base::{Access, Fragment, TableId};
use tidemark_value::Value;

use super::table::KEY_COLUMNS_MAX;
use super::{Statement, already_exists, made_up_name, unique};
use crate::catalog::{Catalog, ColumnStyle, Index, IndexEntry, Table, VERSION, name_beside, own_name};
use crate::error::{Checked, Error, Result, fail, sqlstate, unsupported};
use crate::indexing::{self, PAGE_ROWS, Progress, Stage};
use crate::syntax::schema_tree::{IndexDefinition, IndexKind};
use crate::validation::duplicated;

const INDEXES_MAX: usize = 64;

pub fn create(
    mut table: Table,
    written: &IndexDefinition,
    styles: &[ColumnStyle],
    concurrently: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    statement.require_no_cursor(&table, "index", catalog)?;
    let name = name(&table, written, catalog)?;
    if written.kind == IndexKind::Plain {
        add_written(&mut table, written, catalog)?;
        if table.is_new() {
            index_own_writes(&mut table, catalog.access)?;
        } else if !concurrently {
            look_at_first_rows(&table, catalog.access)?;
        }
    } else {
        let first_new = table.columns.len();
        unique::add(&mut table, written, first_new, statement, catalog)?;
    }
    table.indexes.iter_mut().filter(|index| index.name == name).for_each(|index| index.styles = styles.to_vec());
    Ok(catalog.put_table(table)?)
}

/// Gives the last index of `table` the entries of the rows that this transaction has written. No other can touch those until
/// it has the index too. In a new table they are all the rows.
pub fn index_own_writes(table: &mut Table, access: &mut dyn Access) -> Result {
    let (index, mut row) = (table.indexes.last().expect("it was just added"), vec![Value::Null; table.columns.len()]);
    for owner in table.owners(access.placement()) {
        for key in access.keys_written(Fragment { table: table.id, owner }) {
            let Some(stored) = access.get(&key)? else { continue };
            access.spend(4 + row.len() as u32)?;
            table.decode(&key, &stored.value, access.placement(), &mut row)?;
            let entry = index.entry(owner, &row);
            if !entry.fits() {
                return Err(index.too_long().into());
            }
            if indexing::rival(table, index, &entry, Some(&key), access)?.is_some() {
                return Err(duplicated(&index.name, table, &table.describe_values(&index.columns, &row)).into());
            }
            access.put(entry.key, IndexEntry::value(&key))?;
        }
    }
    let is_new = table.is_new();
    table.indexes.last_mut().expect("it was just added").always_built = is_new;
    Ok(())
}

/// Fails at once if one of this site's first rows is too long for the last index of `table`. Where nothing can run under the
/// older schema afterwards, it also takes the first step of building, which is all that a small table needs.
fn look_at_first_rows(table: &Table, access: &mut dyn Access) -> Result {
    let (index, owner) = (table.indexes.last().expect("it was just added"), access.placement().owner_of(access.site()));
    if !table.owners(access.placement()).contains(&owner) {
        return Ok(());
    }
    if access.is_schema_change_immediate() {
        let mut progress = Progress::default();
        indexing::build(table, index, owner, 1, &mut progress, access)?;
        return if progress.stage == Stage::Failed { Err(index.too_long().into()) } else { Ok(()) };
    }
    let mut rows = 0;
    indexing::entries_by_scan(table, index, owner, access, |entry, _, _| {
        rows += 1;
        if entry.fits() { Ok(rows < PAGE_ROWS) } else { Err(index.too_long().into()) }
    })
}

/// Adds an index with no entries to `table`, which the caller must then write.
pub fn add(table: &mut Table, name: String, columns: Vec<usize>, kind: IndexKind, catalog: &mut Catalog) -> Result {
    if table.indexes.len() == INDEXES_MAX {
        let message = format!("a table may have at most {INDEXES_MAX} indexes");
        return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).into());
    }
    let id = catalog.new_table_id(&table.name)?;
    let index = Index::new(name, TableId { serial: id.serial | TableId::INDEX, ..table.id }, kind, columns, table);
    catalog.put_index(&index, table)?;
    table.indexes.push(index);
    Ok(())
}

/// The same, from its definition.
pub fn add_written(table: &mut Table, written: &IndexDefinition, catalog: &mut Catalog) -> Result {
    let (columns, name) = (columns(table, written)?, name(table, written, catalog)?);
    add(table, name, columns, written.kind, catalog)
}

pub fn drop(mut table: Table, name: &str, catalog: &mut Catalog) -> Result {
    // A primary key that rows are stored by is not among the indexes.
    let Some(at) = table.indexes.iter().position(|index| index.name == name && index.kind != IndexKind::Constraint)
    else {
        let message = format!("cannot drop index {name} because constraint {name} on table {} requires it", table.name);
        return Err(fail(sqlstate::DEPENDENT_OBJECTS_STILL_EXIST, message)
            .with_hint("Use ALTER TABLE ... DROP CONSTRAINT.")
            .into());
    };
    remove(&mut table, at, catalog)?;
    Ok(catalog.put_table(table)?)
}

/// Takes an index out of `table`, which the caller must then write.
pub fn remove(table: &mut Table, at: usize, catalog: &mut Catalog) -> Result {
    let name = own_name(&table.indexes[at].name);
    if table.key_name == name {
        table.key_name.clear();
        catalog.end_feed_cursors(table)?;
    }
    Ok(catalog.drop_index(table, at)?)
}

/// Refuses a unique index on `columns` unless they include the `owner`.
pub fn require_owner(table: &Table, owner: usize, columns: &[usize]) -> Checked<()> {
    if columns.contains(&owner) {
        return Ok(());
    }
    let (owner, columns) = (&table.columns[owner].name, table.column_names(columns).join(", "));
    let hint = format!("Values can be unique only within one owner's rows. Write UNIQUE ({owner}, {columns}).");
    Err(unsupported("UNIQUE without the owner column", &hint))
}

pub fn columns(table: &Table, written: &IndexDefinition) -> Checked<Vec<usize>> {
    if written.columns.len() > KEY_COLUMNS_MAX {
        let message = format!("cannot use more than {KEY_COLUMNS_MAX} columns in an index");
        return Err(fail(sqlstate::TOO_MANY_COLUMNS, message));
    }
    let mut columns = Vec::new();
    for name in &written.columns {
        let column = table.visible_column(name).ok_or_else(|| match name.as_str() {
            VERSION => unsupported(format!("an index on {VERSION}"), "Follow changes with tidemark.changes."),
            _ => fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
        })?;
        if written.kind == IndexKind::Constraint && columns.contains(&column) {
            let message = format!("column \"{name}\" appears twice in unique constraint");
            return Err(fail(sqlstate::DUPLICATE_COLUMN, message));
        }
        if !table.columns[column].of.is_indexable() {
            return Err(unsupported(format!("an index on a column of type {}", table.columns[column].of), "Use text."));
        }
        columns.push(column);
    }
    if written.kind != IndexKind::Plain && table.home.is_none() {
        require_owner(table, table.key[0], &columns)?;
    }
    Ok(columns)
}

/// The name that was given, or the one that PostgreSQL would choose.
pub fn name(table: &Table, written: &IndexDefinition, catalog: &mut Catalog) -> Result<String> {
    let label = if written.kind == IndexKind::Constraint { "key" } else { "idx" };
    free_name(table, written.name.as_deref(), &written.columns.join("_"), label, catalog)
}

/// The catalog's name for a new index or key of `table`: the `given` one, or else one that is made of `columns` and `label`.
pub fn free_name(
    table: &Table,
    given: Option<&str>,
    columns: &str,
    label: &str,
    catalog: &mut Catalog,
) -> Result<String> {
    let is_checked = label != "idx" && !catalog.is_restoring;
    let is_of_constraint = |name: &str| is_checked && table.constraint_names().any(|other| other == own_name(name));
    let mut is_taken =
        |name: &str| Ok::<_, Error>(name == table.name || own_name(name) == table.key_name || catalog.is_taken(name)?);
    if let Some(name) = given {
        let full = name_beside(&table.name, name);
        if is_taken(&full)? {
            return Err(already_exists(name).into());
        }
        let message = || format!("constraint \"{name}\" for relation \"{}\" already exists", table.name);
        return if is_of_constraint(&full) {
            Err(fail(sqlstate::DUPLICATE_OBJECT, message()).into())
        } else {
            Ok(full)
        };
    }
    let mut number = 0;
    loop {
        let name = name_beside(&table.name, &made_up_name(own_name(&table.name), columns, label, number));
        if !is_taken(&name)? && !is_of_constraint(&name) {
            return Ok(name);
        }
        number += 1;
    }
}
