//! `GENERATED ALWAYS AS (...) STORED`. The column is stored like any other, and each write computes it at the row's owner.
//!
//! A restore brings the saved values back as they were, and only then makes the column generated.

use std::sync::Arc;

use super::texts;
use crate::catalog::{Catalog, ForeignKey, Generation, IndexForm, ReferentialAction, Table, search_path};
use crate::compile::{Setting, check_table, examine_generation};
use crate::error::{Checked, Result, fail, sqlstate, syntax_error, unsupported};

/// Makes the columns at these places generated, each by its text.
pub fn define(table: &mut Table, columns: &[(usize, &str)], catalog: &mut Catalog) -> Result {
    if columns.is_empty() {
        return Ok(());
    }
    let (path, before) = (search_path(catalog.access), Arc::new(table.clone()));
    for &(at, source) in columns {
        let (reads, literals) = examine_generation(table, source, path.as_deref(), catalog.access)?;
        texts::require_lasting(literals, catalog)?;
        let setting = Setting::Generated(before.clone(), table.columns[at].of);
        let source = texts::pin_written(source, &setting, Some(IndexForm::SEARCH_PATH), catalog)?;
        table.columns[at].generation = Some(Generation { source, reads });
    }
    let mut read = table.generations().flat_map(|(_, it)| &it.reads).map(|&at| &table.columns[at]);
    if let Some(column) = read.find(|column| column.generation.is_some()) {
        let message = format!("cannot use generated column \"{}\" in column generation expression", column.name);
        return Err(fail(sqlstate::INVALID_OBJECT_DEFINITION, message).into());
    }
    check_table(&Arc::new(table.clone()), catalog.access).map(drop)
}

/// Whose rows a statement means is worked out before any row is.
pub fn require_given_owner(table: &Table, owner: usize) -> Checked<()> {
    match table.columns[owner].generation {
        Some(_) => Err(unsupported("a generated owner column", "Give the owner in each INSERT, or by a default.")),
        None => Ok(()),
    }
}

pub fn require_unset_by(key: &ForeignKey, child: &Table) -> Checked<()> {
    let sets = |action| matches!(action, ReferentialAction::SetNull | ReferentialAction::SetDefault);
    let (on_update, on_delete) = (key.rules.on_update, key.rules.on_delete);
    if (sets(on_update) || on_update == ReferentialAction::Cascade || sets(on_delete))
        && key.columns.iter().any(|&at| child.columns[at].generation.is_some())
    {
        return Err(syntax_error("invalid action for foreign key constraint containing generated column"));
    }
    Ok(())
}

/// The names of the generated columns that read the one at this place.
pub fn readers(table: &Table, column: usize) -> Vec<String> {
    table
        .generations()
        .filter(|(_, it)| it.reads.contains(&column))
        .map(|(at, _)| table.columns[at].name.clone())
        .collect()
}
