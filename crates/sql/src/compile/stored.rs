//! What the texts in the catalog mean: those of views, defaults and checks.
//!
//! They are compiled anew at each use. So that DDL can tell whether one still means what it did, the compiler can write down
//! each choice that it makes for a name or a literal. Two compilations with the same [`Binding`]s give the same plan, whatever
//! the objects are called by then.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_base::Access;
use tidemark_value::{CastContext, Modifier, Type, Value, Zone};

use super::Compiler;
use super::outside::Outside;
use super::scope::ColumnPath;
use crate::catalog::{Argument, Catalog, Sequence, Signature, Table, TableColumn, View, parse_name, written_name};
use crate::error::{Error, Result, SqlError};
use crate::plan::Literals;
use crate::syntax::parse_expression;

#[derive(Clone, PartialEq)]
pub enum Binding {
    /// A table, a view or a sequence, by the serial that it keeps for life. What is inside a view is that view's own affair.
    Relation(u32),
    Function(Signature),
    Column(ColumnPath, Type),
    /// Beside a column that is a table's own: the table's serial, and the column's place.
    Stored(u32, usize),
    /// An output, a grouping key, a named query or one of the columns of `USING`, by its place.
    Place(usize),
    /// A string, or a name that becomes a key in JSON.
    Text(String),
    /// A string that has been read as a `timestamptz`, or as a type that has one in it.
    Moment(Value, Type),
    /// A cast that was not written. A quoted literal is cast from `Unknown`.
    Conversion(Type, Type),
    /// The type of a column of a view's result, or of `USING`.
    Result(Type, Modifier),
    /// The type of an argument, where a wider one could give another result.
    Width(Type),
    /// A user's type that is named, by its OID.
    Type(u32),
    /// A string that has turned out to be a label of an enum, by its rank.
    Label(i64),
    /// A label that a string may turn out to be when the text runs.
    Name(String),
    /// A field of a row, by its place.
    Field(usize, Type),
}

/// Where a text stands, which decides the names that it can use.
#[derive(Clone)]
pub enum Setting {
    /// As the query of this view.
    Query(Box<View>),
    /// As a default.
    Value,
    /// As a default of this user's type, as which a bare literal is read.
    ValueOf(Type),
    /// As a default that is being given to something of this type.
    NewValue(Type),
    /// As a condition on a row of this table.
    Row(Arc<Table>),
    /// As the value of a generated column of this table, which has this type.
    Generated(Arc<Table>, Type),
    /// As the `WHEN` of a trigger on this table.
    Change(Arc<Table>),
    /// As a check of a domain over this type.
    Domain(Type),
}

impl Setting {
    pub fn default_of(of: Type) -> Self {
        if of.user().is_some() { Self::ValueOf(of) } else { Self::Value }
    }
}

#[derive(Clone, PartialEq)]
pub struct Meaning {
    /// If it does not compile, those up to the error.
    pub bindings: Vec<Binding>,
    pub error: Option<SqlError>,
}

/// What `source` would mean in this `setting`, under this search path.
pub fn meaning(source: &str, setting: &Setting, search_path: Option<&str>, access: &mut dyn Access) -> Result<Meaning> {
    meaning_as_written(source, setting, search_path, Zone::UTC, access)
}

/// The same for a text that has yet to be stored, and whose local times are those of the `authors_zone`.
pub fn meaning_as_written(
    source: &str,
    setting: &Setting,
    search_path: Option<&str>,
    authors_zone: Zone,
    access: &mut dyn Access,
) -> Result<Meaning> {
    let mut compiler = Compiler { bindings: Some(vec![]), authors_zone, ..Compiler::new(access) };
    let error = Error::apart(compiler.stored_text(source, setting, search_path.map(str::to_owned)))?.err();
    Ok(Meaning { bindings: compiler.bindings.unwrap_or_default(), error })
}

/// Those of a table's defaults and checks. A text that it had `before` was read when it was stored.
pub fn literals_of_table(table: &Arc<Table>, before: Option<&Table>, access: &mut dyn Access) -> Result<Literals> {
    let (old_columns, old_checks) = before.map_or((&[][..], &[][..]), |it| (&it.columns, &it.checks));
    let old_checks = BTreeSet::from_iter(old_checks.iter().map(|check| (&check.name, &check.source)));
    literals(access, |compiler| {
        for (at, column) in table.columns.iter().enumerate() {
            if old_columns.get(at).is_none_or(|old| (&old.default, old.of) != (&column.default, column.of)) {
                compiler.default(table, column)?;
            }
        }
        let relation = compiler.table_relation(table, None)?;
        let mut new = table.checks.iter().filter(|it| !old_checks.contains(&(&it.name, &it.source)));
        new.try_for_each(|check| compiler.check(&relation, check).map(drop))
    })
}

pub fn literals_of_view(view: &View, access: &mut dyn Access) -> Result<Literals> {
    literals(access, |compiler| compiler.view_query(view, &Outside::default()).map(drop))
}

pub fn literals_of_argument(argument: &Argument, access: &mut dyn Access) -> Result<Literals> {
    literals(access, |compiler| compiler.argument_default(argument).map(drop))
}

fn literals(access: &mut dyn Access, compile: impl FnOnce(&mut Compiler) -> Result) -> Result<Literals> {
    let mut compiler = Compiler::new(access);
    Error::apart(compile(&mut compiler)).map(|_| compiler.unit.literals).map_err(Error::from)
}

pub fn sequences_in_default(table: &Table, column: &TableColumn, access: &mut dyn Access) -> Result<Vec<String>> {
    let mut compiler = Compiler::new(access);
    // Each function that takes a sequence has "val" in its name.
    if column.default.as_ref().is_some_and(|source| source.to_ascii_lowercase().contains("val")) {
        compiler.default(table, column)?;
    }
    Ok(compiler.unit.sequences)
}

/// Those that its default names, and those that the functions which it calls do, at any depth.
pub fn sequences_behind_default(table: &Table, column: &TableColumn, access: &mut dyn Access) -> Result<Vec<String>> {
    let mut compiler = Compiler::new(access);
    compiler.default(table, column)?;
    let (mut sequences, mut callees, mut next) = (compiler.unit.sequences, compiler.unit.callees, 0);
    while let Some(callee) = callees.get(next) {
        next += 1;
        let function = Catalog::new(access).functions(&callee.name)?.swap_remove(callee.overload);
        let mut unit = match super::compile_function(&function, Default::default(), access, &mut Vec::new()) {
            // It no longer compiles, so it draws nothing.
            Err(Error::Sql(_)) => continue,
            compiled => compiled?.unit,
        };
        unit.callees.retain(|callee| !callees.contains(callee));
        callees.append(&mut unit.callees);
        sequences.append(&mut unit.sequences);
    }
    Ok(sequences)
}

/// The sequence that an identity column draws from. The column may own others too.
pub fn identity_sequence(table: &Table, at: usize, access: &mut dyn Access) -> Result<Option<Sequence>> {
    if table.columns[at].identity.is_none() {
        return Ok(None);
    }
    let name = sequences_in_default(table, &table.columns[at], access)?.pop();
    name.map_or(Ok(None), |name| Catalog::new(access).sequence(&name))
}

pub fn is_of_identity(sequence: &Sequence, catalog: &mut Catalog) -> Result<bool> {
    let Some((table, column)) = &sequence.owned_by else { return Ok(false) };
    let Some(table) = catalog.table(table)? else { return Ok(false) };
    Ok(identity_sequence(&table, *column, catalog.access)?.is_some_and(|it| it.name == sequence.name))
}

/// The users' functions that an argument's default calls.
pub fn calls_in_argument_default(argument: &Argument, access: &mut dyn Access) -> Result<Vec<Signature>> {
    let mut compiler = Compiler::new(access);
    compiler.argument_default(argument)?;
    let Compiler { unit, mut catalog, .. } = compiler;
    unit.callees.iter().map(|callee| Ok(catalog.functions(&callee.name)?[callee.overload].signature())).collect()
}

impl Compiler<'_> {
    #[inline]
    pub fn bind(&mut self, binding: impl FnOnce() -> Binding) {
        if let Some(bindings) = &mut self.bindings {
            bindings.push(binding());
        }
    }

    /// Compiles something that is not part of the text whose meaning is wanted.
    pub fn unbound<T>(&mut self, compile: impl FnOnce(&mut Self) -> T) -> T {
        let bindings = self.bindings.take();
        let compiled = compile(self);
        self.bindings = bindings;
        compiled
    }

    /// The latest string with this `text` has turned out to name a relation.
    pub fn bind_string(&mut self, text: &str, serial: u32) {
        self.rebind_string(text, Binding::Relation(serial));
    }

    pub fn bind_moment(&mut self, literal: &Value, moment: &Value, of: Type) {
        let Some(text) = literal.as_str() else { return };
        self.rebind_string(text, Binding::Moment(moment.clone(), of));
        // The same words may stand in several places, so this tells which of them it was.
        self.bind(|| Binding::Moment(moment.clone(), of));
    }

    /// Compiles a text from the catalog.
    pub fn as_stored<T>(&mut self, compile: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.in_stored_text, true);
        let compiled = compile(self);
        self.in_stored_text = outer;
        compiled
    }

    pub fn rebind_string(&mut self, text: &str, meant: Binding) {
        let is_it = |binding: &&mut Binding| matches!(binding, Binding::Text(other) if other == text);
        if let Some(binding) = self.bindings.iter_mut().flatten().rev().find(is_it) {
            *binding = meant;
        }
    }

    /// A `regclass` is looked up when it is used. In a stored text, it must then name what it does under that text's search path.
    pub fn fixed_relation(&mut self, text: &str) -> Result<Option<String>> {
        let name = parse_name(text).ok().filter(|_| self.catalog.fixed_search_path.is_some());
        let Some(name) = name.filter(|name| crate::system::find_table(name).is_none()) else { return Ok(None) };
        let Some(found) = self.catalog.locate(&name)? else { return Ok(None) };
        if let Some(serial) = self.catalog.serial_of(&found)? {
            self.bind_string(text, serial);
        }
        Ok(Some(written_name(&found)))
    }

    pub(super) fn stored_text(&mut self, source: &str, setting: &Setting, search_path: Option<String>) -> Result {
        let relations = match setting {
            Setting::Query(view) => {
                let view = View { source: source.to_owned(), search_path, ..(**view).clone() };
                for column in self.view_query(&view, &Outside::default())?.1 {
                    self.bind(|| Binding::Result(column.of, column.modifier));
                }
                return Ok(());
            }
            Setting::Change(table) => {
                let new_row = self.allocate(2);
                return self
                    .under_search_path(search_path, |it| it.trigger_condition(table, source, new_row).map(drop));
            }
            Setting::Domain(of) => {
                let slot = self.allocate(1);
                return self.under_search_path(search_path, |it| it.domain_condition(source, slot, *of).map(drop));
            }
            Setting::Value | Setting::ValueOf(_) | Setting::NewValue(_) => vec![],
            Setting::Row(table) | Setting::Generated(table, _) => vec![self.table_relation(table, None)?],
        };
        super::spend_on_parsing(source, self.catalog.access)?;
        let written = parse_expression(source)?;
        let clause = if relations.is_empty() { "DEFAULT expressions" } else { "check constraints" };
        self.isolated(relations, clause, |compiler| {
            compiler.under_search_path(search_path, |compiler| {
                let typed = compiler.expr(&written)?;
                let is_open = [Type::Unknown, Type::record()].contains(&typed.of.element().unwrap_or(typed.of));
                let wanted = match *setting {
                    Setting::ValueOf(of) if is_open => of,
                    Setting::Generated(_, of) if is_open && of.user().is_some() => of,
                    Setting::NewValue(of) if super::assumptions::has_moment(of) => of,
                    _ => return Ok(()),
                };
                compiler.cast(typed, wanted, CastContext::Assignment).map(drop)
            })
        })
    }
}
