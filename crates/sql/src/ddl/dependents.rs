//! Keeps the schema whole when something is dropped: all that depends on it goes too, or else it stays. A backup relies on that
//! to make the schema again.
//!
//! PostgreSQL records these dependencies. We find those of views, defaults and checks by compiling their [`super::texts`]. As in
//! PostgreSQL, a function's body depends on nothing.

use crate::catalog::{StoredType, uses_type};
use std::fmt;
use std::sync::Arc;

use super::texts::{Holder, Watch};
use super::{foreign_key, index, sequence};
use crate::catalog::{Catalog, Sequence, Signature, Table, own_name};
use crate::compile::{Binding, Meaning};
use crate::error::{Result, SqlError, fail, sqlstate, unsupported};
use crate::run::require_no_deferred_checks;
use crate::{Notice, Severity};

/// What one `DROP` takes away.
#[derive(Default)]
pub struct Removal {
    pub tables: Vec<Arc<Table>>,
    pub functions: Vec<Signature>,
    pub sequences: Vec<Sequence>,
    pub views: Vec<String>,
    /// No column and no other type may be left that uses one.
    pub types: Vec<StoredType>,
}

#[derive(PartialEq)]
enum Dependent {
    Text(Holder),
    /// By the type of an argument or of its result.
    Function(Signature),
    ForeignKey {
        table: String,
        name: String,
    },
}

impl Removal {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
            && self.functions.is_empty()
            && self.sequences.is_empty()
            && self.views.is_empty()
            && self.types.is_empty()
    }

    /// Fails if anything else depends on these objects, unless it is to `cascade` to those.
    pub fn carry_out(mut self, cascade: bool, catalog: &mut Catalog, notices: &mut Vec<Notice>) -> Result {
        let dependents = self.add_dependents(catalog)?;
        remove_all(&dependents, cascade, catalog, notices)?;
        for dropped in &self.functions {
            let mut functions = catalog.functions(&dropped.name)?;
            functions.retain(|function| function.signature() != *dropped);
            catalog.put_functions(&dropped.name, functions)?;
        }
        for table in &self.tables {
            crate::scope::require_whole(catalog.scope, table, &format!("table {}", table.name), catalog.access)?;
            require_no_deferred_checks(&table.name, catalog.access)?;
            table.foreign_keys.iter().try_for_each(|key| match catalog.table(&table.name)? {
                Some(_) => foreign_key::remove(&table.name, &key.name, catalog),
                None => Ok(()),
            })?;
            catalog.note_name_left(table)?;
            catalog.drop_table(table)?;
        }
        self.sequences.iter().try_for_each(|dropped| sequence::remove(dropped, catalog))?;
        self.types.iter().try_for_each(|dropped| catalog.remove_type(&dropped.name))?;
        Ok(self.views.iter().try_for_each(|name| catalog.remove_view(name))?)
    }

    /// Returns all that depends on what is dropped, directly or not, and adds the functions and views among that to those to drop.
    fn add_dependents(&mut self, catalog: &mut Catalog) -> Result<Vec<Dependent>> {
        let is_dropped = |name: &String| self.tables.iter().any(|table| table.name == *name);
        let mut dependents = Vec::new();
        let types = self.tables.iter().map(|it| (it.name.clone(), it.row_type_oid()));
        let types = Vec::from_iter(types.chain(self.types.iter().map(|it| (it.name.clone(), it.oid()))));
        if !types.is_empty() {
            for function in catalog.all_functions()? {
                let has_type = function.types().any(|part| types.iter().any(|&(_, oid)| uses_type(part, oid)));
                let is_dependent = has_type || function.returned_table.as_ref().is_some_and(is_dropped);
                if is_dependent && !self.functions.contains(&function.signature()) {
                    self.functions.push(function.signature());
                    dependents.push(Dependent::Function(function.signature()));
                }
            }
        }
        for table in &self.tables {
            self.sequences.extend(catalog.sequences_of(&table.name)?);
            let keys = catalog.references_to(table)?.into_iter().filter(|(child, _)| !is_dropped(child));
            dependents.extend(keys.map(|(table, key)| Dependent::ForeignKey { table, name: key.name }));
        }
        let is_gone = |name: &String| self.functions.iter().any(|it| it.name == *name && it.inputs.is_empty());
        for table in if self.functions.is_empty() { vec![] } else { catalog.tables()? } {
            let triggers = table.triggers().iter().filter(|it| is_gone(&it.function) && !is_dropped(&table.name));
            dependents.extend(
                triggers
                    .map(|it| Dependent::Text(Holder::Trigger { table: table.name.clone(), name: it.name.clone() })),
            );
        }
        let tables = self.tables.iter().map(|table| (table.name.clone(), Binding::Relation(table.oid_serial())));
        let sequences = self.sequences.iter().map(|it| (it.name.clone(), Binding::Relation(it.serial)));
        let functions = self.functions.iter().map(|it| (it.name.clone(), Binding::Function(it.clone())));
        let mut dropped: Vec<_> = tables.chain(sequences).chain(functions).collect();
        dropped.extend(types.into_iter().map(|(name, oid)| (name, Binding::Type(oid))));
        for name in &self.views {
            dropped.extend(catalog.serial_of(name)?.map(|serial| (name.clone(), Binding::Relation(serial))));
        }
        while !dropped.is_empty() {
            let (names, bindings): (Vec<_>, Vec<_>) = std::mem::take(&mut dropped).into_iter().unzip();
            for (holder, meaning) in Watch::of_names(&Vec::from_iter(names.iter().map(String::as_str)), catalog)?.0 {
                let goes_anyway = match &holder {
                    Holder::Default { table, .. }
                    | Holder::Check { table, .. }
                    | Holder::Index { table, .. }
                    | Holder::Trigger { table, .. }
                    | Holder::Generation { table, .. } => is_dropped(table),
                    Holder::Argument(function, _) => self.functions.contains(function),
                    Holder::View(name) => self.views.contains(name),
                    Holder::Domain { name, .. } => self.types.iter().any(|it| it.name == *name),
                };
                let is_known = dependents.contains(&Dependent::Text(holder.clone()));
                if goes_anyway || is_known || !meaning.bindings.iter().any(|binding| bindings.contains(binding)) {
                    continue;
                }
                match &holder {
                    Holder::Default { table, at, .. } => require_dispensable(&*catalog.named_table(table)?, *at)?,
                    Holder::Check { .. }
                    | Holder::Index { .. }
                    | Holder::Generation { .. }
                    | Holder::Trigger { .. }
                    | Holder::Domain { .. } => {}
                    Holder::Argument(function, _) => {
                        self.functions.push(function.clone());
                        dropped.push((function.name.clone(), Binding::Function(function.clone())));
                    }
                    Holder::View(name) => {
                        self.views.push(name.clone());
                        dropped.extend(catalog.serial_of(name)?.map(|it| (name.clone(), Binding::Relation(it))));
                    }
                }
                dependents.push(Dependent::Text(holder));
            }
        }
        Ok(dependents)
    }
}

/// After a table has lost a `column`, or else a constraint: fails if a foreign key or one of the watched `views` needed that, or else
/// drops those. `old` is the table with the indexes that it had.
pub fn settle(
    old: &Table,
    column: Option<usize>,
    views: &Watch,
    cascade: bool,
    catalog: &mut Catalog,
    notices: &mut Vec<Notice>,
) -> Result {
    let parent = catalog.named_table(&old.name)?;
    let is_gone = |name: &&str| parent.key_name != *name && parent.indexes.iter().all(|it| own_name(&it.name) != *name);
    let mut keys = Vec::new();
    for (table, key) in catalog.references_to(&parent)? {
        let indexes = old.referenced_indexes(&key.parent_columns);
        let has_lost_any = indexes.iter().any(is_gone);
        if !parent.is_unique(&key.parent_columns) || has_lost_any && indexes.iter().all(is_gone) {
            keys.push(Dependent::ForeignKey { table, name: key.name });
        } else if has_lost_any {
            let what =
                format!("dropping one of two equal keys, on either of which foreign key {} may depend", key.name);
            return Err(unsupported(what, "Drop the foreign key first, and add it again afterwards.").into());
        }
    }
    remove_all(&keys, cascade, catalog, notices)?;
    // A view that reads one which has changed is itself as it was, until that one has gone.
    let mut gone = Vec::from_iter(column.map(|at| Binding::Stored(parent.oid_serial(), at)));
    loop {
        let mut changed = views.changed(catalog)?;
        let Some(first) = changed.first().cloned() else { return Ok(()) };
        let needs_it =
            |(_, meaning): &&(Holder, Meaning)| meaning.bindings.iter().any(|binding| gone.contains(binding));
        changed.retain(|view| column.is_none() || views.0.iter().filter(needs_it).any(|(holder, _)| holder == view));
        // PostgreSQL would keep a view that has only counted on the column's place, as a list of aliases does.
        if changed.is_empty() {
            return Err(first.refusal("dropping a column in a way"));
        }
        for holder in &changed {
            if let Holder::View(name) = holder {
                gone.extend(catalog.serial_of(name)?.map(Binding::Relation));
            }
        }
        remove_all(&Vec::from_iter(changed.into_iter().map(Dependent::Text)), cascade, catalog, notices)?;
    }
}

pub fn objects_depend(lines: &[String]) -> SqlError {
    let message = "cannot drop desired object(s) because other objects depend on them";
    let error = fail(sqlstate::DEPENDENT_OBJECTS_STILL_EXIST, message).with_detail(lines.join("\n"));
    error.with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

/// Fails if not even `CASCADE` may take away the default of this column.
fn require_dispensable(table: &Table, at: usize) -> Result {
    if table.columns[at].identity.is_some() {
        let error = objects_depend(&[format!("identity column {} of table {}", table.columns[at].name, table.name)]);
        return Err(error.with_hint("Drop the column, or its identity.").into());
    }
    if table.has_owner_outside_key() && table.key_columns() == [at] {
        return Err(unsupported("dropping the sequence that keeps a table's ids unique", "Drop the table.").into());
    }
    Ok(())
}

/// Fails unless there are none, or it is to `cascade`.
fn remove_all(dependents: &[Dependent], cascade: bool, catalog: &mut Catalog, notices: &mut Vec<Notice>) -> Result {
    let lines: Vec<_> = dependents.iter().map(Dependent::to_string).collect();
    if !lines.is_empty() && !cascade {
        return Err(objects_depend(&lines).into());
    }
    if !lines.is_empty() {
        let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, format!("drop cascades to {}", lines.join(", ")));
        notices.push(Notice { severity: Severity::Notice, fields });
    }
    dependents.iter().try_for_each(|dependent| dependent.remove(catalog))
}

impl Dependent {
    /// A function is left to the [`Removal`] that has it.
    fn remove(&self, catalog: &mut Catalog) -> Result {
        match self {
            Self::Text(Holder::Default { table, at, .. }) => {
                catalog.change_table(table, |table| table.columns[*at].default = None)
            }
            Self::Text(Holder::Check { table, name }) => {
                catalog.change_table(table, |table| table.checks.retain(|check| check.name != *name))
            }
            Self::Text(Holder::Index { table, name, .. }) => match catalog.indexed_table(name)? {
                Some(_) => index::drop(catalog.table_to_change(table)?, name, catalog),
                None => Ok(()),
            },
            Self::Text(holder @ Holder::Generation { .. }) => {
                Err(unsupported(format!("CASCADE to the generated {holder}"), "Drop that column first.").into())
            }
            Self::Text(Holder::View(name)) => {
                catalog.remove_view(name)?;
                let Some(rows) = catalog.table(name)? else { return Ok(()) };
                Removal { tables: vec![rows], ..Removal::default() }.carry_out(true, catalog, &mut vec![])
            }
            Self::Text(Holder::Trigger { table, name }) => {
                catalog.change_table(table, |it| it.change_triggers(|all| all.retain(|it| it.name != *name)))
            }
            Self::Text(Holder::Domain { name, check }) => catalog.change_domain(name, |domain| match check {
                Some(check) => domain.checks.retain(|it| it.name != *check),
                None => domain.default = None,
            }),

            Self::ForeignKey { table, name } => foreign_key::remove(table, name, catalog),
            Self::Function(_) | Self::Text(Holder::Argument(..)) => Ok(()),
        }
    }
}

impl fmt::Display for Dependent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(holder) => holder.fmt(formatter),
            Self::ForeignKey { table, name } => write!(formatter, "constraint {name} on table {table}"),
            Self::Function(function) => write!(formatter, "function {function}"),
        }
    }
}
