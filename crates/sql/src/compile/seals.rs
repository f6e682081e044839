//! Keeps the defaults, checks and index expressions of a temporary table from taking on another meaning.
//!
//! DDL edits the texts of a lasting table, or is refused, but cannot see those in another session's room. So such a table keeps a *seal*
//! for each, which is a hash of the objects that it named. A write is refused once a text names others.

use std::sync::Arc;

use super::stored::Setting;
use super::{Binding, Compiler};
use crate::catalog::{Catalog, IndexForm, Table, own_name};
use crate::error::{Error, Result, unsupported};
use crate::system::hashed_oid;

pub fn seals_of(table: &Arc<Table>, catalog: &mut Catalog) -> Result<Vec<u32>> {
    let (row, own_path) = (Setting::Row(table.clone()), table.search_path.as_deref());
    let defaults =
        table.columns.iter().filter_map(|column| Some((column.default.as_ref()?, &Setting::Value, own_path)));
    let checks = table.checks.iter().map(|check| (&check.source, &row, own_path));
    let indexed = table.indexes.iter().flat_map(|index| &index.form).flat_map(|form| form.texts());
    let formulas = indexed.chain(table.generations().map(|(_, generation)| &generation.source));
    let formulas = formulas.map(|source| (source, &row, Some(IndexForm::SEARCH_PATH)));
    defaults.chain(checks).chain(formulas).map(|(source, setting, path)| seal(source, setting, path, catalog)).collect()
}

/// Fails if a text of a temporary `table` no longer names what it did.
pub fn require_sealed(table: &Arc<Table>, catalog: &mut Catalog) -> Result {
    let Some(seals) = &table.seals else { return Ok(()) };
    if seals_of(table, catalog)?.iter().all(|seal| seals.contains(seal)) {
        return Ok(());
    }
    let name = own_name(&table.name);
    let what =
        format!("writing the temporary table {name} after a change to a sequence, a function or a type that it names");
    Err(unsupported(what, "Drop it, and make it again.").into())
}

/// What it reads is added to the dependencies of `catalog`.
fn seal(source: &str, setting: &Setting, search_path: Option<&str>, catalog: &mut Catalog) -> Result<u32> {
    let mut compiler = Compiler { bindings: Some(vec![]), ..Compiler::new(catalog.access) };
    let failed = Error::apart(compiler.stored_text(source, setting, search_path.map(str::to_owned)))?.is_err();
    let mut meant = format!("{failed} {source}");
    for binding in compiler.bindings.take().unwrap_or_default() {
        match binding {
            Binding::Relation(serial) | Binding::Type(serial) => meant += &format!(" {serial}"),
            Binding::Label(rank) => meant += &format!(" {rank}"),
            // A function has no number, so one that has taken the name of another is told by its body.
            Binding::Function(signature) => {
                let functions = compiler.catalog.functions(&signature.name)?;
                meant.extend(functions.iter().filter(|it| it.signature() == signature).map(|it| it.behaviour()));
            }
            _ => {}
        }
    }
    let mut read = compiler.catalog.dependencies;
    catalog.dependencies.append(&mut read);
    Ok(hashed_oid(&meant))
}
