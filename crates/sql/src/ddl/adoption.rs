//! `ADD CONSTRAINT ... USING INDEX`, which makes a unique index a constraint's own. Its entries stay as they are.

use super::table::second_primary_key;
use super::{Statement, column, index, rename};
use crate::catalog::{Catalog, Index, Table, name_beside, own_name};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::{Adoption, ColumnChange, IndexKind};
use crate::{Notice, Severity};

pub fn adopt(table_name: &str, written: &Adoption, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let (table, old) = (catalog.named_table(table_name)?, name_beside(table_name, &written.index));
    let complaint = |code, what: &str| fail(code, format!("index \"{}\" {what}", written.index));
    let Some(at) = table.indexes.iter().position(|index| index.name == old && index.is_in_force()) else {
        return Err(match catalog.indexed_table(&old)? {
            Some(other) if other.name == table.name && other.name != old => is_taken(&written.index),
            Some(other) if other.name != old => {
                let what = format!("does not belong to table \"{}\"", own_name(table_name));
                complaint(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, &what)
            }
            _ if catalog.is_taken(&old)? => {
                fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{}\" is not an index", written.index))
            }
            _ => complaint(sqlstate::UNDEFINED_OBJECT, "does not exist"),
        }
        .into());
    };
    require_plain_unique(&table.indexes[at])?;
    let name = written.name.as_ref().unwrap_or(&written.index);
    if written.is_primary {
        if table.primary_key().is_some() {
            return Err(second_primary_key(&table).into());
        } else if table.indexes[at].form.as_ref().is_some_and(|form| !form.included.is_empty()) {
            return Err(unsupported("INCLUDE in a primary key", "Use an index without it.").into());
        }
        for &column in &table.indexes[at].columns {
            column::change(
                catalog.table_to_change(table_name)?,
                column,
                &ColumnChange::SetNotNull,
                statement,
                catalog,
            )?;
        }
    }
    if *name != written.index {
        let new = index::free_name(&table, Some(name), "", "key", catalog)?;
        let message =
            format!("ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index \"{}\" to \"{name}\"", written.index);
        statement
            .notices
            .push(Notice { severity: Severity::Notice, fields: fail(sqlstate::SUCCESSFUL_COMPLETION, message) });
        rename::relation(&old, &new, catalog)?;
    } else if table.constraint_names().any(|other| other == name) {
        return Err(rename::duplicate_constraint(&table, name).into());
    }
    let mut table = catalog.table_to_change(table_name)?;
    let adopted = table.indexes.iter_mut().find(|index| own_name(&index.name) == name && index.is_in_force());
    adopted.expect("it was found above").kind = IndexKind::Constraint;
    if written.is_primary {
        catalog.end_feed_cursors(&mut table)?;
        table = Table { key_name: name.clone(), key_added_at: Some(tidemark_base::Position::MAX), ..table };
    }
    Ok(catalog.put_table(table)?)
}

fn require_plain_unique(index: &Index) -> Checked<()> {
    let (name, form) = (own_name(&index.name), index.form.as_deref());
    let message = match () {
        () if index.is_constraint() => return Err(is_taken(name)),
        () if !index.is_unique() => format!("\"{name}\" is not a unique index"),
        () if form.is_some_and(|form| !form.expressions.is_empty()) => format!("index \"{name}\" contains expressions"),
        () if form.is_some_and(|form| form.predicate.is_some()) => format!("\"{name}\" is a partial index"),
        () => match index.styles.iter().position(|style| *style != Default::default()) {
            Some(at) => format!("index \"{name}\" column number {} does not have default sorting behavior", at + 1),
            None => return Ok(()),
        },
    };
    let detail = "Cannot create a primary key or unique constraint using such an index.";
    Err(fail(sqlstate::WRONG_OBJECT_TYPE, message).with_detail(detail))
}

fn is_taken(index: &str) -> crate::error::SqlError {
    let message = format!("index \"{index}\" is already associated with a constraint");
    fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
