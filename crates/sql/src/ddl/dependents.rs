//! Keeps the schema whole: every default and check goes on calling the functions that it called when it was written, and
//! every function that returns a table's rows has its table. A backup relies on that to make the schema again.
//!
//! PostgreSQL records these dependencies. Our catalog holds each expression as text, so they are found by compiling the
//! expressions that mention a name. As in PostgreSQL, a function's body depends on nothing.

use std::fmt;
use std::sync::Arc;

use tidemark_value::is_function;

use crate::catalog::{Catalog, Signature, Table};
use crate::compile::{calls_in_argument_default, calls_in_check, calls_in_default};
use crate::error::{Error, Result, fail, sqlstate, unsupported};
use crate::{Notice, Severity};

/// What one `DROP` takes away.
#[derive(Default)]
pub struct Removal {
    pub tables: Vec<Arc<Table>>,
    pub functions: Vec<Signature>,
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
}

impl Removal {
    /// Fails if anything else depends on these objects, unless it is to `cascade` to those.
    pub fn carry_out(mut self, cascade: bool, catalog: &mut Catalog, notices: &mut Vec<Notice>) -> Result {
        let dependents = self.add_dependents(catalog)?;
        let lines: Vec<_> = dependents.iter().map(Dependent::to_string).collect();
        if !lines.is_empty() && !cascade {
            let message = "cannot drop desired object(s) because other objects depend on them";
            let error = fail(sqlstate::DEPENDENT_OBJECTS_STILL_EXIST, message).with_detail(lines.join("\n"));
            return Err(error.with_hint("Use DROP ... CASCADE to drop the dependent objects too.").into());
        }
        if !lines.is_empty() {
            let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, format!("drop cascades to {}", lines.join(", ")));
            notices.push(Notice { severity: Severity::Notice, fields });
        }
        dependents.iter().try_for_each(|dependent| dependent.remove_from_table(catalog))?;
        for dropped in &self.functions {
            let mut functions = catalog.functions(&dropped.name)?;
            functions.retain(|function| function.signature() != *dropped);
            catalog.put_functions(&dropped.name, functions)?;
        }
        Ok(self.tables.iter().try_for_each(|table| catalog.drop_table(table))?)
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
        let mut next = 0;
        while let Some(dropped) = self.functions.get(next).cloned() {
            next += 1;
            for (dependent, calls) in Callers::of(&dropped.name, catalog)?.calls {
                let goes_anyway = match &dependent {
                    Dependent::Default { table, .. } | Dependent::Check { table, .. } => is_dropped(table),
                    Dependent::Function(function) => self.functions.contains(function),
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
    fn remove_from_table(&self, catalog: &mut Catalog) -> Result {
        let (Self::Default { table, .. } | Self::Check { table, .. }) = self else { return Ok(()) };
        let mut table = Arc::unwrap_or_clone(catalog.table(table)?.expect("it was found in this transaction"));
        match self {
            Self::Default { column, .. } => {
                table.columns.iter_mut().filter(|one| one.name == *column).for_each(|one| one.default = None);
            }
            Self::Check { name, .. } => table.checks.retain(|check| check.name != *name),
            Self::Function(_) => {}
        }
        Ok(catalog.put_table(table)?)
    }
}

impl fmt::Display for Dependent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Default { table, column } => write!(formatter, "default value for column {column} of table {table}"),
            Self::Check { table, name } => write!(formatter, "constraint {name} on table {table}"),
            Self::Function(function) => write!(formatter, "function {function}"),
        }
    }
}

fn find_callers(name: &str, catalog: &mut Catalog) -> Result<Vec<(Dependent, Vec<Signature>)>> {
    // A name may be written in capitals, or in quotes with its own quotes doubled.
    let written = name.to_ascii_lowercase().replace('"', "\"\"");
    let mentions = |source: &String| source.to_ascii_lowercase().contains(&written);
    let mut callers = Vec::new();
    for table in catalog.tables()? {
        for column in table.columns.iter().filter(|column| column.default.as_ref().is_some_and(mentions)) {
            let dependent = Dependent::Default { table: table.name.clone(), column: column.name.clone() };
            callers.push((dependent, calls_in_default(column, catalog.access)?));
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
