//! Keeps the schema whole: every default and check goes on calling the functions that it called when it was written, and
//! every function that returns a table's rows has its table. A backup relies on that to make the schema again.
//!
//! PostgreSQL records these dependencies. Our catalog holds each expression as text, so they are found by compiling the
//! expressions that mention a name. As in PostgreSQL, a function's body depends on nothing. A view is compiled again after
//! anything that it uses has changed, and must then still give what it gave.

use std::fmt;
use std::sync::Arc;

use tidemark_value::is_function;

use super::{foreign_key, sequence};
use crate::catalog::{Catalog, Sequence, Signature, Table, View, own_name};
use crate::compile::{calls_in_argument_default, calls_in_check, calls_in_default, compile_view, sequences_in_default};
use crate::error::{Error, Result, SqlError, fail, sqlstate, unsupported};
use crate::run::require_no_deferred_checks;
use crate::{Notice, Severity};

/// What one `DROP` takes away.
#[derive(Default)]
pub struct Removal {
    pub tables: Vec<Arc<Table>>,
    pub functions: Vec<Signature>,
    pub sequences: Vec<Sequence>,
    pub views: Vec<String>,
}

/// The expressions that may call a function of one name, each with the functions that it does call.
pub struct Callers<'name> {
    name: &'name str,
    calls: Vec<(Dependent, Vec<Signature>)>,
}

#[derive(PartialEq)]
enum Dependent {
    Default {
        table: String,
        column: String,
    },
    Check {
        table: String,
        name: String,
    },
    /// By the default of an argument, or by the table whose rows it returns.
    Function(Signature),
    ForeignKey {
        table: String,
        name: String,
    },
    View(String),
}

impl Removal {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.functions.is_empty() && self.sequences.is_empty() && self.views.is_empty()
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
            require_no_deferred_checks(&table.name, catalog.access)?;
            table.foreign_keys.iter().try_for_each(|key| match catalog.table(&table.name)? {
                Some(_) => foreign_key::remove(&table.name, &key.name, catalog),
                None => Ok(()),
            })?;
            catalog.drop_table(table)?;
        }
        self.sequences.iter().try_for_each(|dropped| sequence::remove(dropped, catalog))?;
        self.views.iter().try_for_each(|name| catalog.remove_view(name))?;
        let names = self.tables.iter().map(|table| &table.name).chain(self.functions.iter().map(|it| &it.name));
        let names = names.chain(self.sequences.iter().map(|sequence| &sequence.name)).chain(&self.views);
        let views = broken_views(&Vec::from_iter(names.map(String::as_str)), catalog)?;
        remove_all(&views, cascade, catalog, notices)
    }

    /// Returns all that depends on what is dropped, directly or not, and adds the functions among that to those to drop.
    fn add_dependents(&mut self, catalog: &mut Catalog) -> Result<Vec<Dependent>> {
        let is_dropped = |name: &String| self.tables.iter().any(|table| table.name == *name);
        let mut dependents = Vec::new();
        if !self.tables.is_empty() {
            for function in catalog.all_functions()? {
                if function.returned_table.as_ref().is_some_and(is_dropped) {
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
        for table in if self.sequences.is_empty() { vec![] } else { catalog.tables()? } {
            for column in table.columns.iter().filter(|_| !is_dropped(&table.name)) {
                let used = sequences_in_default(&table, column, catalog.access)?;
                if !self.sequences.iter().any(|sequence| used.contains(&sequence.name)) {
                    continue;
                }
                let dependent = Dependent::Default { table: table.name.clone(), column: column.name.clone() };
                if column.identity.is_some() {
                    let error = objects_depend(&[format!("identity column {} of table {}", column.name, table.name)]);
                    return Err(error.with_hint("Drop the column, or its identity.").into());
                }
                if table.has_owner_outside_key() && table.column_names(table.key_columns()) == [&column.name] {
                    return Err(unsupported(
                        "dropping the sequence that keeps a table's ids unique",
                        "Drop the table.",
                    )
                    .into());
                }
                dependents.push(dependent);
            }
        }
        let mut next = 0;
        while let Some(dropped) = self.functions.get(next).cloned() {
            next += 1;
            for (dependent, calls) in Callers::of(&dropped.name, catalog)?.calls {
                let goes_anyway = match &dependent {
                    Dependent::Default { table, .. } | Dependent::Check { table, .. } => is_dropped(table),
                    Dependent::Function(function) => self.functions.contains(function),
                    Dependent::ForeignKey { .. } | Dependent::View(_) => false,
                };
                if calls.contains(&dropped) && !goes_anyway && !dependents.contains(&dependent) {
                    if let Dependent::Function(function) = &dependent {
                        self.functions.push(function.clone());
                    }
                    dependents.push(dependent);
                }
            }
        }
        Ok(dependents)
    }
}

/// After a table has lost a column or a constraint: fails if a foreign key or a view needed that, or else drops those.
pub fn settle(table: &str, cascade: bool, catalog: &mut Catalog, notices: &mut Vec<Notice>) -> Result {
    let parent = catalog.named_table(table)?;
    let keys = catalog.references_to(&parent)?.into_iter().filter(|(_, key)| !parent.is_unique(&key.parent_columns));
    let keys: Vec<_> = keys.map(|(table, key)| Dependent::ForeignKey { table, name: key.name }).collect();
    remove_all(&keys, cascade, catalog, notices)?;
    let views = broken_views(&[table], catalog)?;
    remove_all(&views, cascade, catalog, notices)
}

/// After a change to the object `name`, which is `what` cannot be done if a view no longer gives what it gave.
pub fn require_views_intact(name: &str, what: &str, catalog: &mut Catalog) -> Result {
    match broken_views(&[name], catalog)?.first() {
        Some(view) => Err(unsupported(what, &format!("Drop {view} first, and make it again afterwards.")).into()),
        None => Ok(()),
    }
}

/// Whether a view's query still compiles, uses the same objects, and gives columns of the same types.
pub fn is_intact(view: &View, catalog: &mut Catalog) -> Result<bool> {
    let types = |view: &View| Vec::from_iter(view.columns.iter().map(|column| (column.of, column.modifier)));
    let now = Error::apart(compile_view(view, catalog.access))?;
    Ok(now.is_ok_and(|now| now.uses == view.uses && types(&now).starts_with(&types(view))))
}

pub fn objects_depend(lines: &[String]) -> SqlError {
    let message = "cannot drop desired object(s) because other objects depend on them";
    let error = fail(sqlstate::DEPENDENT_OBJECTS_STILL_EXIST, message).with_detail(lines.join("\n"));
    error.with_hint("Use DROP ... CASCADE to drop the dependent objects too.")
}

/// Among those that use any of the `changed` objects, directly or not.
fn broken_views(changed: &[&str], catalog: &mut Catalog) -> Result<Vec<Dependent>> {
    let mut broken = Vec::new();
    for view in catalog.views()? {
        if view.uses.iter().any(|name| changed.contains(&name.as_str())) && !is_intact(&view, catalog)? {
            broken.push(Dependent::View(view.name));
        }
    }
    Ok(broken)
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

impl<'name> Callers<'name> {
    pub fn of(name: &'name str, catalog: &mut Catalog) -> Result<Self> {
        // Every stored expression compiles, so none calls a name that is new. That spares a large schema most searches.
        let is_new = !is_function(name) && catalog.functions(name)?.is_empty();
        Ok(Self { name, calls: if is_new { vec![] } else { find_callers(name, catalog)? } })
    }

    /// After a function of that name has been made. PostgreSQL would go on calling the older one, which text cannot say.
    pub fn require_unchanged(&self, made: &Signature, catalog: &mut Catalog) -> Result {
        let mut others = self.calls.iter().filter(|(dependent, _)| *dependent != Dependent::Function(made.clone()));
        let Some((first, _)) = self.calls.first() else { return Ok(()) };
        let changed = match find_callers(self.name, catalog) {
            Ok(now) => others.find(|calls| !now.contains(calls)).map(|(dependent, _)| dependent),
            Err(Error::Sql(_)) => Some(first),
            Err(stop) => return Err(stop),
        };
        let Some(dependent) = changed else { return Ok(()) };
        let what = format!("a function that would change what {dependent} calls");
        Err(unsupported(what, "Give it another name, or cast the arguments of that call.").into())
    }
}

impl Dependent {
    /// A function is left to the [`Removal`] that has it.
    fn remove(&self, catalog: &mut Catalog) -> Result {
        let table = match self {
            Self::Default { table, .. } | Self::Check { table, .. } => table,
            Self::ForeignKey { table, name } => return foreign_key::remove(table, name, catalog),
            Self::View(name) => return Ok(catalog.remove_view(name)?),
            Self::Function(_) => return Ok(()),
        };
        let mut table = Arc::unwrap_or_clone(catalog.table(table)?.expect("it was found in this transaction"));
        match self {
            Self::Default { column, .. } => {
                table.columns.iter_mut().filter(|one| one.name == *column).for_each(|one| one.default = None);
            }
            Self::Check { name, .. } => table.checks.retain(|check| check.name != *name),
            _ => {}
        }
        Ok(catalog.put_table(table)?)
    }
}

impl fmt::Display for Dependent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default { table, column } => write!(formatter, "default value for column {column} of table {table}"),
            Self::View(name) => write!(formatter, "view {name}"),
            Self::Check { table, name } | Self::ForeignKey { table, name } => {
                write!(formatter, "constraint {name} on table {table}")
            }
            Self::Function(function) => write!(formatter, "function {function}"),
        }
    }
}

fn find_callers(name: &str, catalog: &mut Catalog) -> Result<Vec<(Dependent, Vec<Signature>)>> {
    // A name may be written in capitals, or in quotes with its own quotes doubled.
    let written = own_name(name).to_ascii_lowercase().replace('"', "\"\"");
    let mentions = |source: &String| source.to_ascii_lowercase().contains(&written);
    let mut callers = Vec::new();
    for table in catalog.tables()? {
        for column in table.columns.iter().filter(|column| column.default.as_ref().is_some_and(mentions)) {
            let dependent = Dependent::Default { table: table.name.clone(), column: column.name.clone() };
            callers.push((dependent, calls_in_default(&table, column, catalog.access)?));
        }
        for check in table.checks.iter().filter(|check| mentions(&check.source)) {
            let dependent = Dependent::Check { table: table.name.clone(), name: check.name.clone() };
            callers.push((dependent, calls_in_check(&table, check, catalog.access)?));
        }
    }
    for function in catalog.all_functions()? {
        for argument in function.arguments.iter().filter(|argument| argument.default.as_ref().is_some_and(mentions)) {
            let calls = calls_in_argument_default(argument, catalog.access)?;
            callers.push((Dependent::Function(function.signature()), calls));
        }
    }
    Ok(callers)
}
