//! What names mean: the columns of the queries around an expression, then the variables of its function.

use std::sync::Arc;

use tidemark_base::TableId;
use tidemark_value::{Modifier, Type};

use super::grouping::GroupKeys;
use super::sets::{Sets, is_field};
use super::window::WindowScope;
use super::{Binding, Compiler, Typed};
use crate::Column;
use crate::catalog::{SYSTEM_COLUMNS, Table, VERSION, own_name, split_name};
use crate::error::{Checked, Result, SqlError, fail, sqlstate, syntax_error};
use crate::plan::{AggregateCall, Expr, Slot};
use crate::syntax::tree::{self, Name};
use crate::system::Computed;

/// One level of query.
pub struct Scope {
    pub relations: Vec<Relation>,
    /// The columns that `USING` has merged into others, which only a qualified name finds.
    pub merged: Vec<Slot>,
    /// The columns that `*` stands for.
    pub listed: Vec<Slot>,
    /// The tables that its own `FOR UPDATE` applies to, each with the first slot of its row.
    pub locked: Vec<(Slot, TableId)>,
    /// The clause being compiled, unless that is one in which aggregates are allowed.
    pub clause: Option<&'static str>,
    pub aggregates: Vec<AggregateCall>,
    /// The columns that may be used outside aggregates, and the other expressions that are grouped by.
    pub grouped_columns: Vec<Slot>,
    pub grouped_exprs: Vec<(tree::Expr, Slot, Type)>,
    pub grouping: GroupKeys,
    /// A column that was used outside both. That is an error if the query turns out to aggregate.
    pub ungrouped: Option<String>,
    pub windows: WindowScope,
    pub sets: Sets,
}

/// A name for a row that is in consecutive slots.
#[derive(Clone)]
pub struct Relation {
    pub name: String,
    /// The schema that may be written before its name: that of a table or a view which has no alias.
    pub schema: Option<String>,
    pub first: Slot,
    pub columns: Vec<Column>,
    /// If it is a table's row, the last column is the hidden one.
    pub table: Option<Arc<Table>>,
    /// A column that `*` leaves out, and that a name means only if it means nothing else.
    pub unlisted: Option<usize>,
}

/// Where a column is. Each index is into what the one before it names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ColumnPath {
    pub level: usize,
    relation: usize,
    pub column: usize,
}

impl Scope {
    pub fn new(relations: Vec<Relation>, clause: &'static str) -> Self {
        let (clause, listed) = (Some(clause), relations.iter().flat_map(Relation::visible).collect());
        Self {
            relations,
            merged: vec![],
            listed,
            locked: vec![],
            clause,
            aggregates: vec![],
            grouped_columns: vec![],
            grouped_exprs: vec![],
            grouping: GroupKeys::default(),
            ungrouped: None,
            windows: WindowScope::default(),
            sets: Sets::default(),
        }
    }
}

impl Relation {
    /// Whether a column's `qualifier` means it.
    pub fn is_called(&self, qualifier: &str) -> bool {
        let (schema, name) = Name::parts_of(qualifier);
        self.name == name && schema.is_none_or(|schema| self.schema.as_deref() == Some(schema))
    }

    /// What to note of a use of this column, if it is one that a table has.
    pub fn stored(&self, column: usize) -> Option<Binding> {
        self.table
            .as_ref()
            .filter(|table| column < table.columns.len())
            .map(|table| Binding::Stored(table.oid_serial(), column))
    }

    pub fn slots(&self) -> std::ops::Range<Slot> {
        self.first..self.first + self.columns.len()
    }

    /// All but the hidden columns.
    pub fn visible(&self) -> impl Iterator<Item = Slot> {
        let is_hidden = |table: &Arc<Table>, at: usize| table.columns.get(at).is_none_or(|column| column.is_hidden);
        self.slots().filter(move |slot| match &self.table {
            Some(table) => !is_hidden(table, slot - self.first),
            None => !self.columns[slot - self.first].name.is_empty() && self.unlisted != Some(slot - self.first),
        })
    }
}

impl Compiler<'_> {
    pub fn table_relation(&mut self, table: &Arc<Table>, name: Option<&str>) -> Result<Relation> {
        self.count_nodes(table.columns.len())?;
        let column = |name: &str, of, modifier| Column { modifier, ..Column::new(name, of) };
        let mut columns: Vec<_> = table.columns.iter().map(|one| column(&one.name, one.of, one.modifier)).collect();
        columns.push(column(VERSION, Type::Int8, Modifier::None));
        let schema = name.is_none().then(|| split_name(&table.name).0.to_owned());
        let name = name.unwrap_or(own_name(&table.name)).to_owned();
        Ok(Relation {
            name,
            schema,
            first: self.allocate(columns.len()),
            columns,
            table: Some(table.clone()),
            unlisted: None,
        })
    }

    /// The innermost scope, which the caller has pushed.
    pub fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("a scope was pushed")
    }

    /// Compiles something that may use no name but the columns of `relations`.
    pub fn isolated<T>(
        &mut self,
        relations: Vec<Relation>,
        clause: &'static str,
        compile: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        use std::mem::{replace, take};
        let scopes = replace(&mut self.scopes, vec![Scope::new(relations, clause)]);
        let refused = replace(&mut self.refuses_subqueries, true);
        let (variables, parameters) = (take(&mut self.variables), take(&mut self.parameters));
        let compiled = self.as_stored(compile);
        (self.scopes, self.refuses_subqueries, self.variables, self.parameters) =
            (scopes, refused, variables, parameters);
        compiled
    }

    /// Notes that the column in `slot` is read.
    pub fn refer_to(&mut self, slot: Slot) {
        self.references.push(slot);
        match self.computed_columns.iter().find(|(other, _)| *other == slot) {
            Some((_, Computed::Schema)) => self.unit.looks_up_names = true,
            Some((_, Computed::Counter)) => self.unit.reads_sequences = true,
            Some((_, Computed::Settings)) => self.unit.reads_settings = true,
            None => {}
        }
    }

    pub fn name(&mut self, name: &Name) -> Checked<Typed> {
        match (self.find_column(name)?, self.variable_value(name)) {
            (Some(_), Some(_)) if !self.columns_win => {
                Err(ambiguous(name).with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            (Some(path), _) => Ok(self.column(path)),
            (None, Some(variable)) => variable.inspect(|typed| {
                self.records.note_other(typed.of);
                self.note_record(name);
                self.bind_field(name);
            }),
            (None, None) => Err(match &name.qualifier {
                Some(table) if self.find_relation(table).is_none() => missing_relation(table),

                _ if SYSTEM_COLUMNS.contains(&name.name.as_str()) => {
                    let hint = "Use the primary key and _version.";
                    crate::error::unsupported(format!("the system column {}", name.name), hint)
                }
                _ => fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
            }),
        }
    }

    pub fn find_column(&self, name: &Name) -> Checked<Option<ColumnPath>> {
        match self.find_column_among(name, false)? {
            None if self.variable_value(name).is_none() => self.find_column_among(name, true),
            found => Ok(found),
        }
    }

    fn find_column_among(&self, name: &Name, with_unlisted: bool) -> Checked<Option<ColumnPath>> {
        for (level, scope) in self.scopes.iter().enumerate().rev() {
            let named = |(_, relation): &(usize, &Relation)| {
                name.qualifier.as_ref().is_none_or(|table| relation.is_called(table))
            };
            let mut relations = scope.relations.iter().enumerate().filter(named).peekable();
            let hides_outer = name.qualifier.is_some() && relations.peek().is_some();
            if let Some(table) = name.qualifier.as_ref().filter(|_| relations.clone().nth(1).is_some()) {
                return Err(ambiguous_table(table));
            }
            let mut paths = relations.flat_map(|(at, relation)| {
                let matching = relation.columns.iter().enumerate().filter(|&(index, column)| {
                    column.name == name.name
                        && !relation.table.as_ref().is_some_and(|table| table.has_lost(index))
                        && (with_unlisted || relation.unlisted != Some(index))
                        && (name.qualifier.is_some() || !scope.merged.contains(&(relation.first + index)))
                });
                matching.map(move |(index, _)| ColumnPath { level, relation: at, column: index })
            });
            match (paths.next(), paths.next()) {
                (Some(_), Some(_)) => return Err(ambiguous(name)),
                (None, _) if !hides_outer => {}
                (path, _) => return Ok(path),
            }
        }
        Ok(None)
    }

    /// See [`Column::origin`].
    pub fn origin(&self, path: ColumnPath) -> Option<(u32, i16)> {
        let relation = &self.scopes[path.level].relations[path.relation];
        match &relation.table {
            Some(table) if path.column < table.columns.len() => {
                Some((crate::system::table_oid(table), table.attribute_number(path.column) as i16))
            }
            _ => relation.columns[path.column].origin,
        }
    }

    pub fn column(&mut self, path: ColumnPath) -> Typed {
        let scope = &mut self.scopes[path.level];
        let relation = &scope.relations[path.relation];
        let (slot, column) = (relation.first + path.column, &relation.columns[path.column]);
        if scope.clause.is_none() && !scope.grouped_columns.contains(&slot) {
            scope.ungrouped.get_or_insert_with(|| format!("{}.{}", relation.name, column.name));
        }
        let slot = if scope.clause.is_none() { scope.grouping.slot_of_column(slot) } else { slot };
        let typed = Typed { expr: Expr::Slot(slot), of: column.of, modifier: column.modifier };
        self.records.note_column(slot, column);
        let stored = relation.stored(path.column);
        // `_version` moves when its table gains a column.
        let is_version = relation.table.as_ref().is_some_and(|table| path.column == table.columns.len());
        if let Some(table) = relation.table.as_ref().filter(|table| is_version && table.hides_versions()) {
            self.unit.hidden_version = Some(table.name.clone());
        }
        self.refer_to(slot);
        self.bind(|| {
            Binding::Column(if is_version { ColumnPath { column: usize::MAX, ..path } } else { path }, typed.of)
        });
        stored.into_iter().for_each(|binding| self.bind(|| binding));
        typed
    }

    /// The columns that a table or a view in a view's query has gained since the view was made. Its whole row has them too.
    pub fn later_columns(&mut self, level: usize, relation: usize) -> Result<Vec<(String, ColumnPath)>> {
        let Relation { first, columns, table, .. } = &self.scopes[level].relations[relation];
        if table.is_none() {
            let later =
                self.view_rows.iter().filter(|row| row.0 == *first && !columns.is_empty()).flat_map(|row| &row.1);
            return Ok(later
                .map(|(column, name)| (name.clone(), ColumnPath { level, relation, column: *column }))
                .collect());
        }
        let name = table.as_ref().map(|table| &table.name);
        let Some((name, width)) = self.view_widths.iter().find(|(other, _)| Some(other) == name) else {
            return Ok(vec![]);
        };
        let table = self.catalog.named_table(name)?;
        let later = table.visible_columns().filter(|(column, _)| column >= width);
        Ok(later.map(|(column, it)| (it.name.clone(), ColumnPath { level, relation, column })).collect())
    }

    /// The columns that `*` or `table.*` stands for.
    pub fn all_columns(&self, table: Option<&str>) -> Checked<Vec<(String, ColumnPath)>> {
        let (level, slots) = match (table, self.scopes.last()) {
            (Some(table), _) => {
                let (level, at) = self.find_relation(table).ok_or_else(|| missing_relation(table))?;
                if self.scopes[level].relations[at + 1..].iter().any(|other| other.is_called(table)) {
                    return Err(ambiguous_table(table));
                }
                (level, self.scopes[level].relations[at].visible().collect())
            }
            (None, Some(scope)) if !scope.relations.is_empty() => (self.scopes.len() - 1, scope.listed.clone()),
            (None, _) => return Err(syntax_error("SELECT * with no tables specified is not valid")),
        };
        let named = |slot| {
            let (at, index, column) = locate(&self.scopes[level].relations, slot);
            (column.name.clone(), ColumnPath { level, relation: at, column: index })
        };
        let columns: Vec<_> = slots.into_iter().map(named).collect();
        if columns.iter().any(|(name, _)| is_field(name)) {
            return Err(crate::error::unsupported("a row as a value", "Name its fields."));
        }
        Ok(columns)
    }

    pub fn find_relation(&self, name: &str) -> Option<(usize, usize)> {
        let mut scopes = self.scopes.iter().enumerate().rev();
        scopes.find_map(|(level, scope)| Some((level, scope.relations.iter().position(|one| one.is_called(name))?)))
    }
}

/// The column in `slot`, after the index of its relation and its own index in that.
pub fn locate(relations: &[Relation], slot: Slot) -> (usize, usize, &Column) {
    let at = relations.iter().position(|relation| relation.slots().contains(&slot)).expect("the slot is a column's");
    let index = slot - relations[at].first;
    (at, index, &relations[at].columns[index])
}

fn ambiguous(name: &Name) -> SqlError {
    fail(sqlstate::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))
}

fn ambiguous_table(name: &str) -> SqlError {
    fail(sqlstate::AMBIGUOUS_ALIAS, format!("table reference \"{}\" is ambiguous", Name::of_table(name)))
}

pub fn missing_relation(name: &str) -> SqlError {
    let name = Name::of_table(name);
    fail(sqlstate::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{name}\""))
}
