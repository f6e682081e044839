//! Adds and drops foreign keys. `run/references.rs` enforces them.

use std::sync::Arc;

use tidemark_base::{Fragment, Mode, OwnerId, Placement};

use super::proof::{self, Rule};
use super::{Statement, made_up_name};
use crate::catalog::{Catalog, ForeignKey, Table, null_test, own_name, quoted, written_name};
use crate::error::{Checked, Result, fail, sqlstate};
use crate::plan::Reference;
use crate::setting::{TRUST_EXISTING_ROWS, changed};
use crate::syntax::schema_tree::ForeignKeyDefinition;

/// Adds it to the table `child`, without a look at any row. Returns its name.
pub fn add(
    child: &str,
    written: &ForeignKeyDefinition,
    statement: &Statement,
    catalog: &mut Catalog,
) -> Result<String> {
    let (child, parent) = (catalog.named_table(child)?, catalog.existing_table(&written.parent)?);
    parent.require_plain()?;
    let (columns, parent_columns) = (columns(&child, &written.columns)?, parent_columns(&parent, written)?);
    if columns.len() != parent_columns.len() {
        let message = "number of referencing and referenced columns for foreign key disagree";
        return Err(fail(sqlstate::INVALID_FOREIGN_KEY, message).into());
    }
    let is_taken = |name: &String| child.constraint_names().any(|other| other == name);
    let made_up = |number| made_up_name(own_name(&child.name), &written.columns.join("_"), "fkey", number);
    let name = written.name.clone().or_else(|| (0..).map(made_up).find(|name| !is_taken(name))).unwrap_or_default();
    if is_taken(&name) {
        let message = format!("constraint \"{name}\" for relation \"{}\" already exists", child.name);
        return Err(fail(sqlstate::DUPLICATE_OBJECT, message).into());
    }
    let (rules, is_valid) = (written.rules, written.is_valid);
    let mut key = ForeignKey {
        name,
        columns,
        parent: parent.name.clone(),
        parent_columns,
        rules,
        is_valid,
        crossings: vec![],
        set_on_delete: set_on_delete(written)?,
        has_all_crossings: None,
    };
    super::generated::require_unset_by(&key, &child)?;
    admit_copies(&mut key, &child, &parent, catalog.access.placement());
    // No copy vouches for rows that nobody checks. A backup lists the crossings of its keys, unless both tables have a home.
    let have_homes = child.home.is_some() && parent.home.is_some();
    let unchecked = match (is_trusted(statement), have_homes) {
        (true, true) => child.owners(catalog.access.placement()),
        (is_trusted, false) if (is_trusted || !is_valid) && !catalog.is_restoring => may_refer(&key, &child, catalog),
        _ => vec![],
    };
    admit(&mut key, &child, &parent, catalog.access.placement(), |child_owner, _| unchecked.contains(&child_owner));
    if have_homes || !catalog.is_restoring {
        key.complete_crossings(vec![]);
    }
    if let (Some(home), Some(other)) = (&child.home, &parent.home)
        && home != other
        && key.crossings.is_empty()
    {
        let message = format!("{home}, the home of {}, holds only a report copy of {}", child.name, parent.name);
        let hint = format!("Give it a real copy under [home_copies.{}], or give both tables one home.", parent.name);
        return Err(fail(sqlstate::NO_COPY_HELD, message).with_hint(hint).into());
    }
    Reference::new(&key, child.clone(), parent.clone())?;
    if !parent.referenced_by.contains(&child.name) {
        catalog.change_table(&parent.name, |parent| parent.referenced_by.push(child.name.clone()))?;
    }
    let name = key.name.clone();
    catalog.change_table(&child.name, |child| child.foreign_keys.push(key)).map(|()| name)
}

pub fn remove(child: &str, name: &str, catalog: &mut Catalog) -> Result {
    let mut table = catalog.table_to_change(child)?;
    let Some(key) = table.foreign_keys.extract_if(.., |key| key.name == name).last() else { return Ok(()) };
    let is_last = table.foreign_keys.iter().all(|other| other.parent != key.parent);
    catalog.put_table(table)?;
    if is_last && catalog.table(&key.parent)?.is_some() {
        catalog.change_table(&key.parent, |parent| parent.referenced_by.retain(|other| other != child))?;
    }
    Ok(())
}

/// Admits the copies that there now are. Then proves that every row has its parent, unless the key is to stay `NOT VALID`.
pub fn refresh(child: &str, name: &str, validates: bool, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let Some(reference) = catalog.reference(child, name)? else { return Ok(()) };
    let mut key = reference.key.clone();
    admit_copies(&mut key, &reference.child, &reference.parent, catalog.access.placement());
    key.is_valid |= validates;
    let replace = |table: &mut Table| {
        table.foreign_keys.iter_mut().filter(|other| other.name == name).for_each(|other| other.clone_from(&key));
    };
    catalog.change_table(child, replace)?;
    if validates || key.is_valid && key.crossings != reference.key.crossings {
        keep_parents(child, name, statement, catalog)?;
    }
    if !validates || is_trusted(statement) {
        return Ok(());
    }
    catalog.reference(child, name)?.map_or(Ok(()), |refreshed| prove(&refreshed, statement, catalog))
}

fn is_trusted(statement: &Statement) -> bool {
    changed(statement.context.session.settings.as_deref(), TRUST_EXISTING_ROWS) == Some("on")
}

/// The rows of `old`, which is the key's parent or child or both, have been given other owners. They still refer and are
/// referred to as before, whatever copies there are now, so the new owners take the old ones' places in the crossings.
pub fn follow_owners(child: &str, name: &str, old: &Table, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let Some(reference) = catalog.reference(child, name)? else { return Ok(()) };
    let (before, new) = (old.owners(catalog.access.placement()), catalog.named_table(&old.name)?);
    let after = proof::written_here(&new, catalog);
    let now = |table: &Table, owner| match table.name == old.name && before.contains(&owner) {
        true => after.clone(),
        false => vec![owner],
    };
    let mut crossings = reference.key.crossings.clone();
    for &(parent_owner, child_owner) in &reference.key.crossings {
        for parent_owner in now(&reference.parent, parent_owner) {
            let others = now(&reference.child, child_owner).into_iter().filter(|&owner| owner != parent_owner);
            crossings.extend(others.map(|child_owner| (parent_owner, child_owner)));
        }
    }
    crossings.sort_unstable();
    crossings.dedup();
    if crossings == reference.key.crossings {
        return Ok(());
    }
    catalog.change_table(child, |table| {
        table
            .foreign_keys
            .iter_mut()
            .filter(|key| key.name == name)
            .for_each(|key| key.crossings.clone_from(&crossings));
    })?;
    keep_parents(child, name, statement, catalog)
}

/// Sees to it that no site removes a parent that another owner's row may refer to, unless it has heard of this change.
pub fn keep_parents(child: &str, name: &str, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let Some(Reference { key, parent, .. }) = catalog.reference(child, name)? else { return Ok(()) };
    let owners: Vec<_> = key.crossings.iter().map(|&(parent_owner, _)| parent_owner).collect();
    proof::keep_keys(&mut Arc::unwrap_or_clone(parent), &key.parent_columns, &owners, statement, catalog)
}

fn prove(reference: &Reference, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let Reference { key, child, parent, .. } = reference;
    let own = |column: &usize| format!("{}.{}", quoted(own_name(&child.name)), quoted(&child.columns[*column].name));
    let nulls: Vec<_> =
        key.columns.iter().map(|column| null_test(&own(column), child.columns[*column].of, true)).collect();
    let equal = |((column, &other), cast): ((&usize, &usize), &String)| {
        format!("\"tidemark.parent\".{} = {}{cast}", quoted(&parent.columns[other].name), own(column))
    };
    let terms: Vec<_> = key.columns.iter().zip(&key.parent_columns).zip(&reference.written_casts).map(equal).collect();
    let predicate = format!(
        "({}) OR EXISTS (SELECT 1 FROM {} AS \"tidemark.parent\" WHERE {})",
        nulls.join(if key.rules.matches_fully { " AND " } else { " OR " }),
        written_name(&parent.name),
        terms.join(" AND ")
    );
    proof::hold_if_here(parent, catalog)?;
    let holds_for_older_rows =
        !key.rules.matches_fully && key.columns.iter().any(|&at| child.is_null_in_older_rows(at));
    let violation = |values: &[_]| reference.missing_parent(values);
    proof::prove(
        &mut (**child).clone(),
        &Rule {
            predicate,
            reference: Some(reference),
            shown: &key.columns,
            holds_for_older_rows,
            violation: &violation,
        },
        statement,
        catalog,
    )
}

/// The owners that may already have a row with values in the key's columns.
fn may_refer(key: &ForeignKey, child: &Table, catalog: &mut Catalog) -> Vec<OwnerId> {
    let mut owners = child.owners(catalog.access.placement());
    if child.is_new() || key.columns.iter().any(|&at| child.is_null_in_older_rows(at)) {
        owners.retain(|&owner| !catalog.access.keys_written(Fragment { table: child.id, owner }).is_empty());
    }
    owners
}

/// Adds the pairs of owners between whose rows the present copies allow a reference.
fn admit_copies(key: &mut ForeignKey, child: &Table, parent: &Table, placement: &Placement) {
    admit(key, child, parent, placement, |child_owner, owner| {
        let holding = |&site| placement.holding(site, Fragment { table: parent.id, owner });
        placement.writers(child_owner).iter().filter_map(holding).any(|holding| holding.mode != Mode::Report)
    });
}

/// `may_cross` is given the child's owner, and then the parent's.
fn admit(
    key: &mut ForeignKey,
    child: &Table,
    parent: &Table,
    placement: &Placement,
    may_cross: impl Fn(OwnerId, OwnerId) -> bool,
) {
    if key.keeps_to_owner(child, parent) {
        return;
    }
    for child_owner in child.owners(placement) {
        let others = parent.owners(placement).into_iter().filter(|&owner| owner != child_owner);
        key.crossings.extend(others.filter(|&owner| may_cross(child_owner, owner)).map(|owner| (owner, child_owner)));
    }
    key.crossings.sort_unstable();
    key.crossings.dedup();
}

fn set_on_delete(written: &ForeignKeyDefinition) -> Checked<Option<Vec<usize>>> {
    let mut places = Vec::new();
    for name in &written.set_on_delete {
        let message = || format!("column \"{name}\" referenced in ON DELETE SET action must be part of foreign key");
        let place = written.columns.iter().position(|column| column == name);
        let place = place.ok_or_else(|| fail(sqlstate::INVALID_COLUMN_REFERENCE, message()))?;
        if !places.contains(&place) {
            places.push(place);
        }
    }
    Ok((!places.is_empty()).then_some(places))
}

fn parent_columns(parent: &Arc<Table>, written: &ForeignKeyDefinition) -> Checked<Vec<usize>> {
    if written.parent_columns.is_empty() {
        let message = || format!("there is no primary key for referenced table \"{}\"", parent.name);
        let (_, columns) = parent.primary_key().ok_or_else(|| fail(sqlstate::UNDEFINED_OBJECT, message()))?;
        return Ok(columns.to_vec());
    }
    let columns = columns(parent, &written.parent_columns)?;
    let message =
        || format!("there is no unique constraint matching given keys for referenced table \"{}\"", parent.name);
    parent.is_unique(&columns).then_some(columns).ok_or_else(|| fail(sqlstate::INVALID_FOREIGN_KEY, message()))
}

fn columns(table: &Table, names: &[String]) -> Checked<Vec<usize>> {
    let missing = |name| {
        let message = format!("column \"{name}\" referenced in foreign key constraint does not exist");
        fail(sqlstate::UNDEFINED_COLUMN, message)
    };
    names.iter().map(|name| table.visible_column(name).ok_or_else(|| missing(name))).collect()
}
