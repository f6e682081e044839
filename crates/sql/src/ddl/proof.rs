//! Proves that a table's rows satisfy a new constraint.
//!
//! A statement sees only the rows of its own site. That is enough if the table is new, or if no other site may write it, as
//! at the home of a table without an owner column. It then also sees what its own transaction has written, which a
//! migration relies on when it fills a column and makes it NOT NULL.

use tidemark_base::{Fragment, OwnerId};
use tidemark_value::{SqlError, Value};

use super::Statement;
use crate::catalog::{Catalog, Table, literal, quoted, written_name};
use crate::error::{Result, unsupported};

/// What must hold for every row.
pub struct Rule<'rule> {
    /// In SQL. It may be NULL, as a CHECK may.
    pub predicate: String,
    /// Whether it is known to hold for every row that this transaction has not written.
    pub holds_for_older_rows: bool,
    /// The error for a row that breaks it, given the values of the columns that are `shown`.
    pub shown: &'rule [usize],
    pub violation: &'rule dyn Fn(&[Value]) -> SqlError,
}

pub fn prove(table: &Table, rule: &Rule, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let is_here = hold_if_here(table, catalog)?;
    let shown: Vec<_> = table.column_names(rule.shown).into_iter().map(quoted).chain(["1".to_owned()]).collect();
    let (name, owners) = (written_name(&table.name), written_here_condition(table, catalog));
    let query = format!("SELECT {} FROM {name} WHERE {owners} AND NOT ({}) LIMIT 1", shown.join(", "), rule.predicate);
    if let Some(row) = statement.query(&query, table, catalog)?.first() {
        return Err((rule.violation)(&row[..rule.shown.len()]).into());
    }
    if is_here || rule.holds_for_older_rows {
        return Ok(());
    }
    let hint = match &table.home {
        Some(home) => format!("Run it at {home}, the table's home."),
        None => "Add NOT VALID to check only new writes, or give a new column a default that satisfies it.".to_owned(),
    };
    Err(unsupported("a new constraint on rows that other sites write", &hint).into())
}

/// Whether this statement sees every row that the table has. If so, nobody adds to those until the change is in force.
pub fn hold_if_here(table: &Table, catalog: &mut Catalog) -> Result<bool> {
    let (placement, site) = (catalog.access.placement(), catalog.access.site());
    let owners = table.owners(placement);
    if table.is_new() || owners.iter().any(|&owner| placement.writers(owner) != [site]) {
        return Ok(table.is_new());
    }
    owners.into_iter().try_for_each(|owner| catalog.access.hold_fragment(Fragment { table: table.id, owner }))?;
    Ok(true)
}

/// The table's owners that this site writes.
pub fn written_here(table: &Table, catalog: &Catalog) -> Vec<OwnerId> {
    let (placement, site) = (catalog.access.placement(), catalog.access.site());
    table.owners(placement).into_iter().filter(|&owner| placement.writers(owner).contains(&site)).collect()
}

/// The same as a condition on its rows.
pub fn written_here_condition(table: &Table, catalog: &Catalog) -> String {
    let name = |owner| literal(catalog.access.placement().owner_name(owner));
    let names: Vec<_> = written_here(table, catalog).into_iter().map(name).collect();
    match &names[..] {
        [] => "false".to_owned(),
        _ => format!("{} IN ({})", quoted(&table.columns[table.key[0]].name), names.join(", ")),
    }
}
