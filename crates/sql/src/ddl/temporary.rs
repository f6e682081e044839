//! The DDL of [temporary tables](crate::temporary), which changes nothing that another session can see.
//!
//! Only that session can read such a table, so nothing is validated or built afterwards. Nor can another see what depends on its
//! objects, so no lasting object may depend on a temporary one.

use std::sync::Arc;

use tidemark_base::{Access, Direction, Fragment, TableId};

use super::{Statement, already_exists, excuse, index, index_form, table};
use crate::catalog::{Catalog, OnCommit, TEMPORARY_SCHEMA, Table, full_name, is_temporary, name_beside, own_name};
use crate::compile::{require_sealed, seals_of};
use crate::error::{Checked, Result, SqlError, unsupported};
use crate::indexing::PAGE_ROWS;
use crate::run::note_all_rows_gone;
use crate::syntax::schema_tree::{IndexDefinition, RelationKind, Schema, TableOptions};
use crate::syntax::tree::Name;
use crate::{Tag, temporary};

pub fn is_new_temporary(name: &Name) -> bool {
    name.qualifier.as_deref() == Some(TEMPORARY_SCHEMA)
}

/// Whether it is one for [`run`].
pub fn is_meant(written: &Schema, catalog: &mut Catalog) -> Result<bool> {
    let names = match written {
        Schema::CreateTable(create) => return Ok(is_new_temporary(&create.name)),
        _ if !catalog.access.has_temporary_tables() => return Ok(false),
        Schema::DropRelations { names, .. } | Schema::Truncate { names, .. } => &names[..],
        Schema::CreateIndex { table, .. } => std::slice::from_ref(table),
        _ => return Ok(false),
    };
    let mut found = Vec::new();
    for name in names {
        found.extend(catalog.locate(name)?.map(|name| is_temporary(&name)));
    }
    match (found.contains(&true), found.contains(&false)) {
        (true, true) => Err(unsupported("temporary and other tables in one statement", "Send two statements.").into()),
        (has_temporary, _) => Ok(has_temporary),
    }
}

pub fn run(written: &Schema, statement: &mut Statement, catalog: &mut Catalog) -> Result<Tag> {
    let tag = match written {
        Schema::CreateTable(written) => {
            let has_sequence = written.columns.iter().any(|column| column.generator.is_some());
            if has_sequence || !written.constraints.foreign_keys.is_empty() {
                let what = "a temporary table with a serial column, an identity or a foreign key";
                return Err(unsupported(what, "Leave that out. A default may draw from an ordinary sequence.").into());
            }
            if let Some(name) = free_name(&written.name, written.if_not_exists, statement, catalog)? {
                table::create(name.clone(), vec![], written, statement, catalog)?;
                put_sealed(catalog.named_table(&name)?, catalog)?;
            }
            Tag::CreateTable
        }
        Schema::CreateIndex { table, if_not_exists, index, styles, concurrently: _ } => {
            let table = catalog.existing_table(table)?;
            require_sealed(&table, catalog)?;
            let mut table = Arc::unwrap_or_clone(table);
            match &index.name {
                Some(name) if *if_not_exists && catalog.is_taken(&name_beside(&table.name, name))? => {
                    excuse(true, already_exists(name), statement.notices)?
                }
                _ => {
                    add_index(&mut table, index, statement, catalog)?;
                    table.indexes.last_mut().expect("it was just added").styles.clone_from(styles);
                    put_sealed(Arc::new(table), catalog)?
                }
            }
            Tag::CreateIndex
        }
        Schema::Truncate { names, .. } => {
            for name in names {
                let table = catalog.existing_table(name)?;
                statement.require_no_cursor(&table, "truncate", catalog)?;
                empty(&table, catalog)?;
            }
            Tag::TruncateTable
        }
        Schema::DropRelations { kind, names, if_exists, .. } => {
            for name in names {
                let Some(name) = super::existing(*kind, name, *if_exists, statement, catalog)? else { continue };
                let table =
                    if *kind == RelationKind::Index { catalog.indexed_table(&name)? } else { catalog.table(&name)? };
                let table = table.expect("it has just been found");
                statement.require_no_cursor(&table, "drop", catalog)?;
                match kind {
                    RelationKind::Index => index::drop((*table).clone(), &name, catalog)?,
                    _ => catalog.drop_table(&table)?,
                }
            }
            kind.drop_tag()
        }
        _ => unreachable!("no other statement is meant"),
    };
    if catalog.has_written.1 { Err(refusal().into()) } else { Ok(tag) }
}

/// As [`super::free_name`].
pub fn free_name(
    name: &Name,
    if_not_exists: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Option<String>> {
    catalog.require_no_system_name(&name.name)?;
    super::unless_taken(full_name(TEMPORARY_SCHEMA, &name.name), if_not_exists, statement, catalog)
}

/// Another session could change or drop a user's type, and would not see that this table stores its values.
pub fn require_plain(table: &Table, options: &TableOptions) -> Checked<()> {
    if table.columns.iter().any(|column| column.of.user().is_some() || column.modifier.domain(column.of).is_some()) {
        let what = "a column of an enum, a domain or a composite type in a temporary table";
        return Err(unsupported(what, "Cast it to a built-in type, such as text."));
    }
    let is_plain = *options == TableOptions { on_commit: options.on_commit, ..TableOptions::default() };
    if is_plain { Ok(()) } else { Err(unsupported("options of Tidemark's on a temporary table", "Leave them out.")) }
}

/// For any other DDL, which has come upon a temporary table.
pub fn refusal() -> SqlError {
    unsupported("this use of a temporary table", "It can be written, read, indexed, truncated and dropped.")
}

pub fn require_lasting(table: &str) -> Checked<()> {
    if is_temporary(table) { Err(refusal()) } else { Ok(()) }
}

/// A stored text is compiled without temporary tables, so it must have no name that could mean one now.
pub fn require_unnamed(source: &str, catalog: &mut Catalog) -> Result {
    if is_named(source, catalog)? { Err(refusal().into()) } else { Ok(()) }
}

/// Whether a word of `source` is the name of a temporary table.
pub fn is_named(source: &str, catalog: &mut Catalog) -> Result<bool> {
    let (tables, words) = (catalog.temporary_tables()?, crate::syntax::words(source)?);
    Ok(tables.iter().any(|table| words.iter().any(|(_, word)| word.is(own_name(&table.name)))))
}

/// Does what `ON COMMIT` says.
pub fn end_transaction(access: &mut dyn Access) -> Result {
    let catalog = &mut Catalog::new(access);
    for table in catalog.temporary_tables()? {
        match table.on_commit {
            Some(OnCommit::DeleteRows) => empty(&table, catalog)?,
            Some(OnCommit::Drop) => catalog.drop_table(&table)?,
            None => {}
        }
    }
    Ok(())
}

fn put_sealed(table: Arc<Table>, catalog: &mut Catalog) -> Result {
    let seals = Some(seals_of(&table, catalog)?).filter(|seals| !seals.is_empty());
    Ok(catalog.put_table(Table { seals, ..Arc::unwrap_or_clone(table) })?)
}

/// A part that has too many rows to delete at once gets a new id instead.
fn empty(table: &Table, catalog: &mut Catalog) -> Result {
    note_all_rows_gone(table.id, catalog.access);
    let (mut emptied, mut is_renewed) = (Table { first_serial: Some(table.oid_serial()), ..table.clone() }, false);
    for id in emptied.indexes.iter_mut().map(|index| &mut index.id).chain([&mut emptied.id]) {
        if !temporary::discard(*id, catalog.access)? {
            id.serial = catalog.new_table_id(&table.name)?.serial | id.serial & TableId::INDEX;
            is_renewed = true;
        }
    }
    Ok(if is_renewed { catalog.put_table(emptied) } else { Ok(()) }?)
}

fn add_index(table: &mut Table, written: &IndexDefinition, statement: &Statement, catalog: &mut Catalog) -> Result {
    statement.require_no_cursor(table, "index", catalog)?;
    let (name, shape) = (index::name(table, written, catalog)?, index_form::shape(table, written, catalog)?);
    index::add(table, name, shape, written.kind, catalog)?;
    table.indexes.last_mut().expect("it was just added").always_built = true;
    let fragment = Fragment { table: table.id, ..temporary::rooms(catalog.access) };
    let mut rest = fragment.span();
    loop {
        let page = catalog.access.scan(&rest, Direction::Forward, PAGE_ROWS)?;
        index::index_rows(table, fragment.owner, page.rows.iter().map(|(key, _)| key.clone()), catalog.access)?;
        if !page.advance(&mut rest, Direction::Forward) {
            return Ok(());
        }
    }
}
