//! `ALTER TABLE`: the order of its actions, and those that concern constraints and the table as a whole.
//!
//! Each action reads the table from the catalog and writes it back, so it sees the ones before. Most change only the
//! definition. A new constraint needs a [`super::proof`], and a few changes need a [`super::rewrite`].

use std::sync::Arc;
use tidemark_base::Lineage;

use tidemark_base::Fragment;

use super::ownership::{
    Ownership, arrange_key, id_sequence, require_drawn_ids, require_generated_id, require_no_older_ids,
};
use super::proof::{self, Rule};
use super::table::{is_null, name_checks, primary_key, second_primary_key};
use super::texts::{self, Watch};
use super::{Statement, column, dependents, excuse, foreign_key, index, rewrite, unique};
use crate::catalog::{Actions, Catalog, Check, Deferral, GivenIds, PUBLIC, Table, own_name, search_path};
use crate::compile::{Binding, Setting, check_table, meaning};
use crate::error::{Error, Result, SqlError, fail, sqlstate, unsupported};
use crate::run::{note_copied, note_retyped, require_no_deferred_checks};
use crate::syntax::COLUMNS_MAX;
use crate::syntax::schema_tree::{Alteration, ColumnChange, Constraints, IndexDefinition, TableOptions};

pub fn alter(name: &str, alterations: &[Alteration], statement: &mut Statement, catalog: &mut Catalog) -> Result {
    require_no_deferred_checks(name, catalog.access)?;
    let before = catalog.named_table(name)?;
    statement.require_no_cursor(&before, "alter", catalog)?;
    // At its home a table behaves as in PostgreSQL, so no write may come after the change and still use the older defaults and rules.
    if before.home.is_some() && !alterations.iter().all(|it| matches!(it, Alteration::AddColumn { .. })) {
        super::proof::hold_if_here(&before, catalog)?;
    }
    let (first_new, old_source) = (before.columns.len(), source_of_ids(&before, catalog)?);
    let mut alterations: Vec<_> = alterations.iter().collect();
    if catalog.is_restoring {
        restore_texts(name, &mut alterations, catalog)?;
    }
    alterations.sort_by_key(|alteration| pass_of(alteration));
    let mut retyped = Vec::new();
    for &alteration in &alterations {
        let table = catalog.table_to_change(name)?;
        match alteration {
            Alteration::AddColumn { column, if_not_exists, .. } if table.column(&column.name).is_some() => {
                let message = format!("column \"{}\" of relation \"{name}\" already exists", column.name);
                excuse(*if_not_exists, fail(sqlstate::DUPLICATE_COLUMN, message), statement.notices)?;
            }
            Alteration::AddColumn { column, constraints, .. } => {
                let views = Watch::of_views(name, catalog)?;
                column::add(table, column, statement, catalog)?;
                views.require_unchanged("a new column", catalog)?;
                add_constraints(name, constraints, true, first_new, statement, catalog)?;
            }
            Alteration::DropColumn { name, if_exists, cascade } => match column::find(&table, name) {
                Ok(at) => column::drop(table, at, *cascade, statement, catalog)?,
                Err(error) => excuse(*if_exists, error, statement.notices)?,
            },
            Alteration::Column(name, change) => {
                let at = column::find(&table, name)?;
                if let ColumnChange::SetType { using, .. } = change {
                    require_old_values(at, using.as_deref(), &table, &retyped, catalog)?;
                    retyped.push(at);
                    note_retyped(&table, catalog.access);
                }
                let changed = Error::apart(column::change(table, at, change, statement, catalog))?;
                changed.map_err(|error| blame_order(error, change, &alterations, retyped.len()))?;
            }
            Alteration::AddConstraints { constraints, is_valid } => {
                add_constraints(name, constraints, *is_valid, first_new, statement, catalog)?;
            }
            Alteration::DropConstraint { name, if_exists, .. } if table.constraint_names().all(|it| it != name) => {
                excuse(*if_exists, missing_constraint(&table, name), statement.notices)?;
            }
            Alteration::DropConstraint { name: constraint, cascade, .. } => {
                if let Some(key) = table.foreign_keys.iter().find(|key| key.name == *constraint) {
                    statement.require_no_cursor(&*catalog.named_table(&key.parent)?, "drop a reference to", catalog)?;
                }
                let views = Watch::of_views(name, catalog)?;
                drop_constraint(table.clone(), constraint, statement, catalog)?;
                dependents::settle(&table, None, &views, *cascade, catalog, statement.notices)?;
            }
            Alteration::Adopt(written) => super::adoption::adopt(name, written, statement, catalog)?,
            Alteration::ValidateConstraint(constraint) => validate(&table, constraint, statement, catalog)?,
            Alteration::SetDeferral(constraint, deferral) => set_deferral(table, constraint, *deferral, catalog)?,
            Alteration::SwitchTriggers { name, is_enabled, is_always, with_foreign_keys } => {
                super::trigger::switch(table, name.as_deref(), (*is_enabled, *is_always), *with_foreign_keys, catalog)?
            }
            Alteration::SetOptions(options) => set_options(table, options, statement, catalog)?,
        }
    }
    texts::require_lasting_in_table(name, Some(&kept_texts(&before, &alterations)), catalog)?;
    settle_versions(&before, catalog)?;
    require_key_for_slots(&before, catalog)?;
    let table = catalog.named_table(name)?;
    // A backup's ids were drawn, and its sequences go on after them.
    if !before.has_owner_outside_key() || before.accepts_ids && !catalog.is_restoring {
        require_drawn_ids(&table, statement, catalog)?;
    } else if !before.accepts_ids && source_of_ids(&table, catalog)?.is_some_and(|source| Some(source) != old_source) {
        require_no_older_ids(&table, "another sequence for the ids", catalog)?;
    }
    match table.has_owner_outside_key() {
        true => require_generated_id(&table, table.key_columns(), table.key[0], catalog),
        false => Ok(()),
    }
}

fn set_deferral(mut table: Table, constraint: &str, deferral: Deferral, catalog: &mut Catalog) -> Result {
    let missing = missing_constraint(&table, constraint);
    table.foreign_keys.iter_mut().find(|key| key.name == constraint).ok_or(missing)?.rules.deferral = deferral;
    Ok(catalog.put_table(table)?)
}

/// A slot names a transaction's rows by the key with which it leaves their storage, and that must be the one they were written under.
fn require_key_for_slots(before: &Table, catalog: &mut Catalog) -> Result {
    let after = catalog.named_table(&before.name)?;
    let Some(key) = before.later_key().filter(|_| before.id == after.id && !before.is_new()) else { return Ok(()) };
    let has_written = |owner| !catalog.access.keys_written(Fragment { table: before.id, owner }).is_empty();
    if after.later_key().is_none_or(|it| it.id != key.id)
        && before.owners(catalog.access.placement()).into_iter().any(has_written)
        && catalog.publishes(before, Actions::UPDATE.and(Actions::DELETE))?
    {
        let name = own_name(&before.name);
        let message =
            format!("cannot drop the replica identity of table \"{name}\", which this transaction has written");
        return Err(fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Commit the writes first.")
            .into());
    }
    Ok(())
}

/// The table without the defaults and checks that `alterations` drop or set, even if they give the same words again.
fn kept_texts(before: &Table, alterations: &[&Alteration]) -> Table {
    let mut kept = before.clone();
    for alteration in alterations {
        match alteration {
            Alteration::Column(name, ColumnChange::SetDefault(_)) => {
                before.column(name).into_iter().for_each(|at| kept.columns[at].default = None);
            }
            Alteration::DropConstraint { name, .. } => kept.checks.retain(|check| check.name != *name),
            _ => {}
        }
    }
    kept
}

/// Takes a backup's defaults and checks out of `alterations`, and adds them all at once. One by one, each would compile all those
/// before it. The rows of a backup have passed its checks once, and need not again.
fn restore_texts(name: &str, alterations: &mut Vec<&Alteration>, catalog: &mut Catalog) -> Result {
    let mut table = catalog.table_to_change(name)?;
    let (first_new, all) = (table.checks.len(), alterations.len());
    alterations.retain(|alteration| match alteration {
        Alteration::Column(column, ColumnChange::SetDefault(Some(source))) if !is_null(source) => {
            let at = table.visible_column(column).filter(|&at| table.columns[at].identity.is_none());
            at.map(|at| table.columns[at].default = Some(source.clone())).is_none()
        }
        Alteration::AddConstraints { constraints, is_valid }
            if *constraints == Constraints { checks: constraints.checks.clone(), ..Constraints::default() } =>
        {
            table.checks.extend(constraints.checks.iter().map(|it| Check { is_not_valid: !is_valid, ..it.clone() }));
            false
        }
        _ => true,
    });
    if alterations.len() == all {
        return Ok(());
    } else if table.checks.len() > COLUMNS_MAX {
        return Err(column::too_many_parts().into());
    }
    let checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?;
    name_checks(&mut table, &checked_columns, first_new, catalog)?;
    Ok(catalog.put_table(table)?)
}

/// Actions run in PostgreSQL's order, whatever the order in which they are written.
fn pass_of(alteration: &Alteration) -> u8 {
    match alteration {
        Alteration::DropConstraint { .. } | Alteration::DropColumn { .. } => 0,
        Alteration::Column(_, change) => match change {
            ColumnChange::DropNotNull
            | ColumnChange::SetDefault(None)
            | ColumnChange::DropIdentity { .. }
            | ColumnChange::DropExpression { .. } => 0,
            ColumnChange::SetType { .. } => 1,
            _ => 3,
        },
        Alteration::AddColumn { .. } => 2,
        Alteration::AddConstraints { constraints, .. } if constraints.foreign_keys.is_empty() => 3,
        Alteration::Adopt(_) => 3,
        _ => 4,
    }
}

/// In PostgreSQL, every `USING` of a statement reads the row as it was. Here the columns that are `retyped` have changed already.
fn require_old_values(
    at: usize,
    using: Option<&str>,
    table: &Table,
    retyped: &[usize],
    catalog: &mut Catalog,
) -> Result {
    if retyped.contains(&at) {
        return Err(unsupported("changing a column's type twice in one statement", "Use two statements.").into());
    }
    let Some(using) = using.filter(|_| !retyped.is_empty()) else { return Ok(()) };
    let (row, path) = (Setting::Row(Arc::new(table.clone())), search_path(catalog.access));
    let reads_changed = |binding: &Binding| match binding {
        Binding::Column(path, _) => retyped.contains(&path.column),
        // A whole row.
        other => matches!(other, Binding::Place(_)),
    };
    if meaning(using, &row, path.as_deref(), catalog.access)?.bindings.iter().any(reads_changed) {
        let what = "USING on a column whose type the same statement changes";
        return Err(unsupported(what, "Change this column first, or by a statement of its own.").into());
    }
    Ok(())
}

/// PostgreSQL changes all the types at once, from the row as it was. So an `error` of the statement's change of type number
/// `retyped` may come only from our doing one thing after another.
fn blame_order(error: SqlError, change: &ColumnChange, alterations: &[&Alteration], retyped: usize) -> SqlError {
    let types = alterations.iter().filter(|it| matches!(it, Alteration::Column(_, ColumnChange::SetType { .. })));
    let may_be_order = match error.code {
        _ if !matches!(change, ColumnChange::SetType { .. }) => false,
        sqlstate::UNDEFINED_COLUMN => alterations.iter().any(|it| matches!(it, Alteration::DropColumn { .. })),
        sqlstate::CHECK_VIOLATION | sqlstate::FOREIGN_KEY_VIOLATION | sqlstate::UNDEFINED_FUNCTION => {
            types.count() > retyped
        }
        _ => false,
    };
    let what = format!("a change of type that fails unless it is made together with another change ({error})");
    if may_be_order { unsupported(what, "Drop the constraint first, or the column afterwards.") } else { error }
}

/// The serial of the table's [`id_sequence`]. Its name would not tell it from a new one that has taken its place.
fn source_of_ids(table: &Table, catalog: &mut Catalog) -> Result<Option<u32>> {
    let sequence = id_sequence(table, catalog)?.map(|name| catalog.sequence(&name)).transpose()?;
    Ok(sequence.flatten().map(|sequence| sequence.serial))
}

pub fn prove_check(table: &Table, check: &Check, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let violation = |_: &[_]| {
        let message =
            format!("check constraint \"{}\" of relation \"{}\" is violated by some row", check.name, table.name);
        fail(sqlstate::CHECK_VIOLATION, message)
            .with_table(crate::catalog::split_name(&table.name))
            .with_constraint(&check.name)
    };
    let holds_for_older_rows = column::satisfies_when_absent(table, check, statement, catalog)?;
    let rule = Rule {
        predicate: check.source.clone(),
        reference: None,
        holds_for_older_rows,
        shown: &[],
        violation: &violation,
    };
    proof::prove(&mut (*catalog.named_table(&table.name)?).clone(), &rule, statement, catalog)
}

/// The columns from `first_new` on are the statement's own.
fn add_constraints(
    name: &str,
    constraints: &Constraints,
    is_valid: bool,
    first_new: usize,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    for written in &constraints.primary_keys {
        add_primary_key(name, written, statement, catalog)?;
    }
    for written in &constraints.uniques {
        let mut table = catalog.table_to_change(name)?;
        unique::add(&mut table, written, first_new, statement, catalog)?;
        catalog.put_table(table)?;
    }
    for written in &constraints.checks {
        let mut table = catalog.table_to_change(name)?;
        if table.checks.len() >= COLUMNS_MAX {
            return Err(column::too_many_parts().into());
        }
        let earlier = table.checks.clone();
        let source = texts::pin_to_table(&written.source, &Setting::Row(Arc::new(table.clone())), &table, catalog)?;
        table.checks.push(Check { name: written.name.clone(), source, is_not_valid: !is_valid });
        let checked_columns = check_table(&Arc::new(table.clone()), catalog.access)?;
        name_checks(&mut table, &checked_columns, earlier.len(), catalog)?;
        catalog.put_table(table.clone())?;
        for check in table.checks.iter().filter(|check| is_valid && !earlier.contains(check)) {
            prove_check(&table, check, statement, catalog)?;
        }
    }
    for written in &constraints.foreign_keys {
        let key = foreign_key::add(name, written, statement, catalog)?;
        foreign_key::refresh(name, &key, written.is_valid, statement, catalog)?;
    }
    Ok(())
}

/// The rows stay where they are, under their row ids, and the key becomes a unique index.
fn add_primary_key(
    name: &str,
    written: &(Option<String>, Vec<String>),
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    let table = catalog.named_table(name)?;
    if table.primary_key().is_some() {
        return Err(second_primary_key(&table).into());
    }
    let (key_name, columns) = primary_key(&table, written, catalog)?;
    for &at in &columns {
        column::change(catalog.table_to_change(name)?, at, &ColumnChange::SetNotNull, statement, catalog)?;
    }
    let mut table = catalog.table_to_change(name)?;
    let index = IndexDefinition::constraint(Some(key_name.clone()), written.1.clone(), vec![]);
    let first_new = table.columns.len();
    unique::add(&mut table, &index, first_new, statement, catalog)?;
    catalog.end_feed_cursors(&mut table)?;
    Ok(catalog.put_table(Table { key_name, key_added_at: Some(tidemark_base::Position::MAX), ..table })?)
}

fn drop_constraint(mut table: Table, name: &str, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    if table.foreign_keys.iter().any(|key| key.name == name) {
        return foreign_key::remove(&table.name, name, catalog);
    }
    if let Some(at) = table.indexes.iter().position(|it| it.is_constraint() && own_name(&it.name) == name) {
        index::remove(&mut table, at, catalog)?;
    } else if name == table.key_name {
        return drop_stored_key(table, statement, catalog);
    }
    table.checks.retain(|check| check.name != name);
    Ok(catalog.put_table(table)?)
}

/// Drops a primary key that the rows are stored by.
pub fn drop_stored_key(mut table: Table, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    if table.home.is_none() {
        let hint = "Make a new table, and fill it at each site.";
        return Err(unsupported("dropping the primary key of a table with an owner column", hint).into());
    }
    let old = table.clone();
    arrange_key(&mut table, None, Ownership::of(&old), catalog)?;
    let has_written = |owner| !catalog.access.keys_written(Fragment { table: old.id, owner }).is_empty();
    let has_own_rows = old.owners(catalog.access.placement()).into_iter().any(has_written);
    rewrite::rewrite(&old, table, old.id.layout, &[], statement, catalog)?;
    // PostgreSQL writes no row for this, which shows under a NOT VALID foreign key.
    if !has_own_rows && old.foreign_keys.iter().any(|key| !key.is_valid) {
        note_copied(catalog.named_table(&old.name)?.id, catalog.access);
    }
    Ok(())
}

fn validate(table: &Table, name: &str, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    if let Some(key) = table.foreign_keys.iter().find(|key| key.name == name) {
        return foreign_key::refresh(&table.name, name, !key.is_valid, statement, catalog);
    }
    let check = table.checks.iter().find(|check| check.name == name).ok_or_else(|| missing_constraint(table, name))?;
    prove_check(table, check, statement, catalog)?;
    catalog.change_table(&table.name, |table| {
        table.checks.iter_mut().filter(|check| check.name == name).for_each(|check| check.is_not_valid = false);
    })
}

/// Once a table no longer takes given ids, its versions show again. They must then be above all that it showed before.
fn settle_versions(before: &Table, catalog: &mut Catalog) -> Result {
    let takes_ids = catalog.named_table(&before.name)?.takes_given_ids();
    if takes_ids == before.takes_given_ids() {
        return Ok(());
    }
    let given_ids = match takes_ids {
        true if before.is_new() => Some(GivenIds::FromTheStart),
        true if catalog.is_restoring => Some(GivenIds::Restored),
        _ => None,
    };
    // No site knows the highest version at all owners. None is more than a step above the highest floor.
    let step = Lineage::VERSION_STEP + 2 * catalog.access.placement().highest_version_floor();
    let rise = if takes_ids || before.given_ids.is_some() { 0 } else { step };
    catalog.change_table(&before.name, |table| {
        (table.given_ids, table.version_base) = (given_ids, table.version_base + rise)
    })
}

fn set_options(mut table: Table, options: &TableOptions, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    if let Some(path) = &options.search_path {
        texts::pin_table(&mut table, Some(path.clone()).filter(|path| path != PUBLIC), catalog)?;
    }
    table.version_base = table.version_base.max(options.version_base);
    let old = table.clone();
    table.accepts_ids = options.accepts_ids.unwrap_or(table.accepts_ids);
    table.has_wide_rows = options.has_wide_rows.unwrap_or(table.has_wide_rows);
    table.awaits_restore = options.awaits_restore.unwrap_or(table.awaits_restore);
    let ownership = match Ownership::declared(&table, options, catalog)? {
        Some(Ownership::Home(site)) if table.home.as_ref() != Some(&site) => Ownership::Home(site),
        Some(Ownership::Column(owner)) if owner != table.key[0] => {
            for unique in table.indexes.iter().filter(|it| it.is_unique() && own_name(&it.name) != table.key_name) {
                index::require_owner(&table, owner, unique)?;
            }
            Ownership::Column(owner)
        }
        _ => return Ok(catalog.put_table(table)?),
    };
    let (layout, key) = (ownership.layout(&table, catalog), table.primary_key());
    let key = key.map(|(name, columns)| (name.to_owned(), columns.to_vec()));
    table.indexes.retain(|index| own_name(&index.name) != old.key_name);
    arrange_key(&mut table, key, ownership, catalog)?;
    rewrite::rewrite(&old, table, layout, &[], statement, catalog)?;
    let outbound = old.foreign_keys.iter().map(|key| (old.name.clone(), key.clone()));
    for (child, key) in outbound.chain(catalog.references_to(&old)?) {
        foreign_key::follow_owners(&child, &key.name, &old, statement, catalog)?;
        foreign_key::refresh(&child, &key.name, false, statement, catalog)?;
    }
    Ok(())
}

pub fn missing_constraint(table: &Table, name: &str) -> SqlError {
    fail(sqlstate::UNDEFINED_OBJECT, format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name))
}
