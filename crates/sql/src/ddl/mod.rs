//! Runs DDL, as ordinary reads and writes of the catalog.
//!
//! A write to the catalog needs a fence at every site, so a statement writes only the keys of the objects that it
//! names, and the counter of table ids.

mod function;
mod table;

use tidemark_base::Access;

use crate::catalog::{Catalog, is_public};
use crate::error::{Checked, Error, SqlError, fail, sqlstate};
use crate::syntax::tree::{Name, Schema};
use crate::{Notice, Severity, Tag};

pub fn run(statement: &Schema, access: &mut dyn Access, notices: &mut Vec<Notice>) -> Result<Tag, Error> {
    let catalog = &mut Catalog::new(access);
    // With IF [NOT] EXISTS, an error becomes a notice.
    let mut excuse = |excused: bool, mut error: SqlError| {
        if !excused {
            return Err(error);
        }
        error.message.push_str(", skipping");
        if error.code != sqlstate::DUPLICATE_TABLE {
            error.code = sqlstate::SUCCESSFUL_COMPLETION;
        }
        notices.push(Notice { severity: Severity::Notice, fields: error });
        Ok(())
    };
    match statement {
        Schema::CreateTable(written) => {
            match catalog.table(own_name(&written.name)?)? {
                None => table::create(written, catalog)?,
                Some(table) => {
                    excuse(
                        written.if_not_exists,
                        fail(sqlstate::DUPLICATE_TABLE, format!("relation \"{}\" already exists", table.name)),
                    )?;
                }
            }
            Ok(Tag::CreateTable)
        }
        Schema::DropTables { names, if_exists } => {
            for name in names {
                match catalog.table(own_name(name)?)? {
                    Some(table) => catalog.drop_table(&table)?,
                    None => excuse(
                        *if_exists,
                        fail(sqlstate::UNDEFINED_TABLE, format!("table \"{}\" does not exist", name.name)),
                    )?,
                }
            }
            Ok(Tag::DropTable)
        }
        Schema::CreateFunction(written) => function::create(written, catalog).map(|()| Tag::CreateFunction),
        Schema::DropFunctions { functions, if_exists } => {
            for (name, types) in functions {
                if !function::drop(own_name(name)?, types.as_deref(), catalog)? {
                    excuse(
                        *if_exists,
                        fail(sqlstate::UNDEFINED_FUNCTION, format!("function {} does not exist", name.name)),
                    )?;
                }
            }
            Ok(Tag::DropFunction)
        }
    }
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
