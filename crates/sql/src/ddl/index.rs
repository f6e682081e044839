//! `CREATE INDEX` and `DROP INDEX`. [`crate::indexing`] tells how the entries come to be there.

use bytes::Bytes;
use tidemark_base::{Access, Fragment, OwnerId, TableId};
use tidemark_value::Value;

use super::index_form::{self, Shape};
use super::{Statement, already_exists, made_up_name, unique};
use crate::catalog::{Catalog, ColumnStyle, Index, IndexEntry, Table, name_beside, own_name};
use crate::error::{Checked, Error, Result, fail, sqlstate, unsupported};
use crate::indexing::{self, PAGE_ROWS, Progress, Stage};
use crate::run::{describe_entry, index_entry};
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
    let (columns, form) = index_form::shape(&table, written, catalog)?;
    let index = Index::new(name.clone(), table.id, written.kind, columns.clone(), form.clone(), &table);
    if written.kind == IndexKind::Plain && !index_form::may_fail_on_older_rows(&table, &index, catalog.access)? {
        add(&mut table, name.clone(), (columns, form), written.kind, catalog)?;
        if table.is_new() {
            index_own_writes(&mut table, catalog.access)?;
        } else {
            try_own_writes(&table, catalog.access)?;
            if !concurrently {
                look_at_first_rows(&table, catalog.access)?;
            }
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
    for owner in table.owners(access.placement()) {
        index_rows(table, owner, access.keys_written(Fragment { table: table.id, owner }), access)?;
    }
    let is_new = table.is_new();
    table.indexes.last_mut().expect("it was just added").always_built = is_new;
    Ok(())
}

/// The same for the rows with these `keys`.
pub fn index_rows(
    table: &Table,
    owner: OwnerId,
    keys: impl IntoIterator<Item = Bytes>,
    access: &mut dyn Access,
) -> Result {
    let (index, mut row) = (table.indexes.last().expect("it was just added"), vec![Value::Null; table.columns.len()]);
    for key in keys {
        let Some(stored) = access.get(&key)? else { continue };
        access.spend(4 + row.len() as u32)?;
        table.decode(&key, &stored.value, access.placement(), &mut row)?;
        let Some(entry) = index_entry(table, index, owner, &row, access)? else { continue };
        if !entry.fits() {
            return Err(index.refusal(&entry).into());
        }
        if indexing::rival(table, index, &entry, Some(&key), access)?.is_some() {
            return Err(duplicated(&index.name, table, &describe_entry(table, index, &row, access)?).into());
        }
        access.put(entry.key, IndexEntry::value(&key))?;
    }
    Ok(())
}

/// Fails if the texts of the last index of `table` fail on a row that this transaction has written.
fn try_own_writes(table: &Table, access: &mut dyn Access) -> Result {
    match table.indexes.last().is_some_and(Index::has_texts) {
        true => index_own_writes(&mut table.clone(), access),
        false => Ok(()),
    }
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
        return if progress.stage == Stage::Failed {
            Err(progress.error.unwrap_or_else(|| index.too_long()).into())
        } else {
            Ok(())
        };
    }
    let mut rows = 0;
    indexing::entries_by_scan(table, index, owner, access, |entry, _, _| {
        rows += 1;
        entry.filter(|it| !it.fits()).map_or(Ok(rows < PAGE_ROWS), |it| Err(index.refusal(&it).into()))
    })
}

/// Adds an index with no entries to `table`, which the caller must then write.
pub fn add(table: &mut Table, name: String, (columns, form): Shape, kind: IndexKind, catalog: &mut Catalog) -> Result {
    if table.indexes.len() == INDEXES_MAX {
        let message = format!("a table may have at most {INDEXES_MAX} indexes");
        return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).into());
    }
    let id = catalog.new_table_id(&table.name)?;
    let index =
        Index::new(name, TableId { serial: id.serial | TableId::INDEX, ..table.id }, kind, columns, form, table);
    catalog.put_index(&index, table)?;
    table.indexes.push(index);
    Ok(())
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

/// Refuses a unique index unless the `owner` is among its columns.
pub fn require_owner(table: &Table, owner: usize, index: &Index) -> Checked<()> {
    if index.columns.contains(&owner) {
        return Ok(());
    }
    let (owner, columns) = (&table.columns[owner].name, index.names(&index.columns, table));
    let advice = if index.has_texts() { "Index" } else { "Write UNIQUE" };
    let hint = format!("Values can be unique only within one owner's rows. {advice} ({owner}, {columns}).");
    Err(unsupported("UNIQUE without the owner column", &hint))
}

/// The name that was given, or the one that PostgreSQL would choose.
pub fn name(table: &Table, written: &IndexDefinition, catalog: &mut Catalog) -> Result<String> {
    let label = if written.kind == IndexKind::Constraint { "key" } else { "idx" };
    free_name(table, written.name.as_deref(), &index_form::column_names(written)?.join("_"), label, catalog)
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
