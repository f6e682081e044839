//! Runs DDL, as ordinary reads and writes of the catalog.
//!
//! A write to the catalog needs a fence at every site, so a statement writes only the keys of the objects that it
//! names, and the counter of table ids.

mod alter;
mod dependents;
mod function;
mod index;
mod table;
mod unique;

use tidemark_base::Access;
use tidemark_value::{Context, SqlState};

use self::dependents::Removal;
pub use self::index::{add as add_index, drop as drop_index};
use crate::catalog::{Catalog, is_public};
use crate::error::{Checked, Result, SqlError, fail, sqlstate};
use crate::syntax::NAME_BYTES_MAX;
use crate::syntax::schema_tree::Schema;
use crate::syntax::tree::Name;
use crate::{Notice, Severity, Tag, Validation};

/// What a statement has besides the catalog: its time and random numbers, and the parts of its answer.
pub struct Statement<'run> {
    pub context: &'run mut Context,
    pub notices: &'run mut Vec<Notice>,
    pub unvalidated: &'run mut Vec<Validation>,
}

pub fn run(written: &Schema, statement: &mut Statement, access: &mut dyn Access) -> Result<Tag> {
    let (catalog, notices) = (&mut Catalog::new(access), &mut *statement.notices);
    match written {
        Schema::CreateTable(written) => {
            match catalog.is_taken(own_name(&written.name)?)? {
                false => table::create(written, catalog)?,
                true => excuse(written.if_not_exists, already_exists(&written.name.name), notices)?,
            }
            Ok(Tag::CreateTable)
        }
        Schema::DropTables { names, if_exists, cascade } => {
            let mut removal = Removal::default();
            for name in names {
                match catalog.table(own_name(name)?)? {
                    Some(table) => removal.tables.push(table),
                    None if catalog.is_taken(&name.name)? => return Err(is_not("a table", name).into()),
                    None => excuse(*if_exists, missing(sqlstate::UNDEFINED_TABLE, "table", &name.name), notices)?,
                }
            }
            removal.carry_out(*cascade, catalog, notices).map(|()| Tag::DropTable)
        }
        Schema::AlterTable { name, if_exists, alterations } => {
            match catalog.table(own_name(name)?)? {
                Some(table) => alter::alter((*table).clone(), alterations, statement, catalog)?,
                None => excuse(*if_exists, missing(sqlstate::UNDEFINED_TABLE, "relation", &name.name), notices)?,
            }
            Ok(Tag::AlterTable)
        }
        Schema::CreateIndex { table, if_not_exists, concurrently, index } => {
            let table = (*catalog.existing_table(table)?).clone();
            match &index.name {
                Some(name) if *if_not_exists && catalog.is_taken(name)? => excuse(true, already_exists(name), notices)?,
                _ => index::create(table, index, *concurrently, statement, catalog)?,
            }
            Ok(Tag::CreateIndex)
        }
        Schema::DropIndexes { names, if_exists } => {
            for name in names {
                match catalog.indexed_table(own_name(name)?)? {
                    Some(table) => index::drop((*table).clone(), &name.name, catalog)?,
                    None if catalog.is_taken(&name.name)? => return Err(is_not("an index", name).into()),
                    None => excuse(*if_exists, missing(sqlstate::UNDEFINED_OBJECT, "index", &name.name), notices)?,
                }
            }
            Ok(Tag::DropIndex)
        }
        Schema::CreateFunction(written) => function::create(written, catalog).map(|()| Tag::CreateFunction),
        Schema::DropFunctions { functions, if_exists, cascade } => {
            let mut removal = Removal::default();
            for (name, types) in functions {
                match function::find(own_name(name)?, types.as_deref(), catalog)? {
                    Some(function) => removal.functions.push(function),
                    None => excuse(
                        *if_exists,
                        fail(sqlstate::UNDEFINED_FUNCTION, format!("function {} does not exist", name.name)),
                        notices,
                    )?,
                }
            }
            removal.carry_out(*cascade, catalog, notices).map(|()| Tag::DropFunction)
        }
    }
}

/// The name that PostgreSQL makes up for a constraint or an index, such as `bookings_teu_check1`. `columns` may be empty,
/// and a `number` of 0 is left out. The longer of the first two parts is shortened until the whole fits.
fn made_up_name(table: &str, columns: &str, label: &str, number: u64) -> String {
    let label = if number == 0 { label.to_owned() } else { format!("{label}{number}") };
    let available = NAME_BYTES_MAX - label.len() - if columns.is_empty() { 1 } else { 2 };
    let table_bytes = table.len().min(available.saturating_sub(columns.len()).max(available.div_ceil(2)));
    let shortened = |part: &str, bytes: usize| part[..part.floor_char_boundary(bytes)].to_owned();
    let parts = [shortened(table, table_bytes), shortened(columns, available - table_bytes), label];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("_")
}

/// With IF [NOT] EXISTS, an error becomes a notice.
fn excuse(excused: bool, mut error: SqlError, notices: &mut Vec<Notice>) -> Checked<()> {
    if !excused {
        return Err(error);
    }
    error.message.push_str(", skipping");
    if error.code != sqlstate::DUPLICATE_TABLE && error.code != sqlstate::DUPLICATE_COLUMN {
        error.code = sqlstate::SUCCESSFUL_COMPLETION;
    }
    notices.push(Notice { severity: Severity::Notice, fields: error });
    Ok(())
}

fn already_exists(name: &str) -> SqlError {
    fail(sqlstate::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

fn missing(code: SqlState, kind: &str, name: &str) -> SqlError {
    fail(code, format!("{kind} \"{name}\" does not exist"))
}

fn is_not(kind: &str, name: &Name) -> SqlError {
    fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{}\" is not {kind}", name.name))
}

/// The name of an object in the one schema that users have.
fn own_name(name: &Name) -> Checked<&str> {
    match name.qualifier.as_deref() {
        Some(schema @ ("tidemark" | "pg_catalog")) => {
            Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied for schema {schema}")))
        }
        Some(schema) if !is_public(name) => {
            Err(fail(sqlstate::INVALID_SCHEMA_NAME, format!("schema \"{schema}\" does not exist")))
        }
        _ => Ok(&name.name),
    }
}
