//! Functions that return sets or rows, where they stand in a select list.
//!
//! Each call gets slots for its row, and the expressions around it read those. As in PostgreSQL, the calls of one list
//! advance together until the longest ends, and a call in another's arguments is expanded first.

use super::row_value::{row_of, shape_of};
use tidemark_value::Type;
use tidemark_value::is_set_function;

use super::scope::Relation;
use super::{Compiler, Typed};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{Expr, Generator, SetCall};
use crate::syntax::tree::{self, Call, Expr as Written, Item, Name};

/// Joins a subquery's column to one of its fields. No identifier has this character.
const FIELD_SEPARATOR: char = '\0';

/// The calls in one query so far.
#[derive(Default)]
pub struct Sets {
    pub are_allowed: bool,
    /// Those in the first list have no set in their arguments, and so on.
    levels: Vec<Vec<SetCall>>,
    /// Each with its level, and its row.
    known: Vec<(Call, usize, Relation)>,
    /// How many levels the expression that is being compiled has used.
    levels_used: usize,
    /// Whether the columns of a call are used as one row. It could not be told from the NULLs after its set has ended.
    has_whole_rows: bool,
}

impl Sets {
    pub fn take(&mut self) -> Vec<Vec<SetCall>> {
        self.known.clear();
        self.has_whole_rows = false;
        std::mem::take(&mut self.levels)
    }

    fn require_no_padded_row(&self) -> Result {
        match self.has_whole_rows && self.levels.iter().any(|calls| calls.len() > 1) {
            true => Err(unsupported("a function's rows as values beside another set", "Call it in FROM.").into()),
            false => Ok(()),
        }
    }
}

impl Compiler<'_> {
    pub fn allows_sets(&self) -> bool {
        self.scopes
            .last()
            .is_some_and(|scope| scope.sets.are_allowed && matches!(scope.clause, None | Some("GROUP BY")))
    }

    /// Compiles something that is not evaluated for every row, or not before the sets are expanded.
    pub fn without_sets<T>(&mut self, compile: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if !self.allows_sets() {
            return compile(self);
        }
        self.scope().sets.are_allowed = false;
        let compiled = compile(self)?;
        self.scope().sets.are_allowed = true;
        Ok(compiled)
    }

    /// A call that returns a set. Several columns become one row.
    pub fn set_value(&mut self, call: &Call) -> Result<Typed> {
        let row = self.set_call(call)?;
        if let [column] = &row.columns[..] {
            return Ok(Typed { expr: Expr::Slot(row.first), of: column.of, modifier: column.modifier });
        }
        self.scope().sets.has_whole_rows = true;
        self.scope().sets.require_no_padded_row()?;
        self.records.note_other(Type::record());
        Ok(Typed::new(row_of(Type::record(), &shape_of(&row.columns), row.slots().map(Expr::Slot)), Type::record()))
    }

    /// `(row).field`.
    pub fn field(&mut self, row: &Written, field: &str) -> Result<Typed> {
        let missing = || fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{field}\" not found in the row"));
        match row {
            Written::Call(call) if self.allows_sets() && self.gives_rows(call)? => {
                let row = self.set_call(call)?;
                if let [only] = &row.columns[..]
                    && only.of.is_row()
                {
                    return self.field_value(Typed::new(Expr::Slot(row.first), only.of), field);
                }
                let index = row.columns.iter().position(|column| column.name == field).ok_or_else(missing)?;
                Ok(Typed::new(Expr::Slot(row.first + index), row.columns[index].of))
            }
            Written::Name(name) => {
                let spread = Name { name: format!("{}{FIELD_SEPARATOR}{field}", name.name), ..name.clone() };
                match self.find_column(&spread)? {
                    Some(path) => Ok(self.column(path)),
                    None if self.find_column(name)?.is_some()
                        || !self.is_record(name) && self.variable_value(name).is_some() =>
                    {
                        let row = self.name(name)?;
                        self.field_value(row, field)
                    }
                    None => {
                        let table =
                            name.qualifier.as_ref().map_or(name.name.clone(), |it| Name::table_in(it, &name.name));
                        Ok(self.name(&Name { qualifier: Some(table), name: field.to_owned() })?)
                    }
                }
            }
            Written::Star(table) => Ok(self.name(&Name { qualifier: Some(table.clone()), name: field.to_owned() })?),
            _ => {
                let row = self.expr(row)?;
                self.field_value(row, field)
            }
        }
    }

    /// Whether it may return a set, or have several output arguments.
    fn gives_rows(&mut self, call: &Call) -> Result<bool> {
        let has_columns =
            self.catalog.functions_written_as(&call.name)?.iter().any(|it| it.returns_set || it.outputs().len() > 1);
        Ok(has_columns
            || matches!(call.name.name.as_str(), "unnest" | "pg_get_keywords" | "changes")
            || is_set_function(&call.name.name))
    }

    /// The names of the columns of a call. It is compiled only to find them, so no set is added to the query.
    pub fn columns_of_call(&mut self, call: &Call) -> Result<Vec<String>> {
        if !self.gives_rows(call)? {
            return self.fields_named(&Written::Call(Box::new(call.clone())));
        }
        let scope = self.scope();
        let before = (std::mem::take(&mut scope.sets), scope.clause.take(), scope.ungrouped.take());
        let aggregates = scope.aggregates.len();
        scope.sets.are_allowed = true;
        let row = self.set_call(call)?;
        let scope = self.scope();
        (scope.sets, scope.clause, scope.ungrouped) = before;
        scope.aggregates.truncate(aggregates);
        Ok(match &row.columns[..] {
            [only] if let Some(shape) = only.of.shape().cloned().or_else(|| self.records.only_shape(only.of)) => {
                shape.iter().map(|field| field.name.clone()).collect()
            }
            all => all.iter().map(|column| column.name.clone()).collect(),
        })
    }

    /// A row of no type has no fields that can be named. So a subquery in `FROM` gives each field of a built-in's row as a column of its own,
    /// which only [`Self::field`] and [`Self::gathered_row`] find. JDBC reads a table's primary key through such a row.
    pub fn spread_rows(&mut self, items: &[Item]) -> Result<Option<Vec<Item>>> {
        let is_set = |item: &Item| matches!(item, Item::One { expr: Written::Call(call), .. } if is_set_function(&call.name.name));
        if !items.iter().any(is_set) {
            return Ok(None);
        }
        let mut spread = Vec::new();
        for item in items {
            if let Item::One { expr: expr @ Written::Call(call), alias } = item
                && is_set(item)
                && let fields @ [_, _, ..] = &self.columns_of_call(call)?[..]
            {
                let name = alias.as_ref().unwrap_or(&call.name.name);
                spread.extend(fields.iter().map(|field| tree::Item::One {
                    expr: Written::Field(Box::new(expr.clone()), field.clone()),
                    alias: Some(format!("{name}{FIELD_SEPARATOR}{field}")),
                }));
            } else {
                spread.push(item.clone());
            }
        }
        Ok(Some(spread))
    }

    /// The row whose fields [`Self::spread_rows`] has made columns of, if `name` means one.
    pub fn gathered_row(&mut self, name: &Name) -> Result<Option<Typed>> {
        let prefix = format!("{}{FIELD_SEPARATOR}", name.name);
        let is_meant = |relation: &&Relation| name.qualifier.as_ref().is_none_or(|it| relation.is_called(it));
        let has_plain_column = |relation: &Relation| relation.columns.iter().any(|it| it.name == name.name);
        let scopes = self.scopes.iter().rev().map(|scope| scope.relations.iter().filter(is_meant));
        let fields: Vec<_> = scopes
            .take_while(|relations| !relations.clone().any(has_plain_column))
            .flatten()
            .map(|it| {
                Vec::from_iter(it.columns.iter().filter_map(|it| it.name.strip_prefix(&prefix)).map(String::from))
            })
            .find(|fields| !fields.is_empty())
            .unwrap_or_default();
        if fields.is_empty() {
            return Ok(None);
        }
        let column = |field: String| {
            self.name(&Name { name: format!("{prefix}{field}"), ..name.clone() }).map(|value| (field, value))
        };
        let fields = fields.into_iter().map(column).collect::<Checked<Vec<_>>>()?;
        // No built-in gives a row of NULLs, so those come from an outer join or a longer set.
        let is_missing = fields.iter().map(|(_, it)| Expr::Same(Box::new([it.expr.clone(), Expr::NULL]))).collect();
        let row = self.row_value(fields, None)?;
        Ok(Some(Typed::new(Expr::Case(vec![Expr::And(is_missing), Expr::NULL, row.expr]), row.of)))
    }

    fn set_call(&mut self, call: &Call) -> Result<Relation> {
        let is_plain = !call.distinct && call.filter.is_none() && call.order_by.is_empty();
        if !self.allows_sets() || !is_plain || call.star {
            let hint = format!("Write SELECT * FROM {}(...).", call.name);
            return Err(unsupported(format!("this use of the rows of {}", call.name), &hint).into());
        }
        let compared = self.scope().sets.known.len();
        self.count_nodes(compared)?;
        let sets = &mut self.scope().sets;
        if let Some((_, level, row)) = sets.known.iter().find(|(known, ..)| known == call) {
            sets.levels_used = sets.levels_used.max(level + 1);
            return Ok(row.clone());
        }
        let used_beside = std::mem::take(&mut sets.levels_used);
        let volatile_calls = self.volatile_calls;
        let arguments = self.exprs(self.passed(&call.arguments))?;
        let (mut generator, arguments, columns) =
            self.generator(&call.name, &call.name.name, arguments, &call.named)?;
        self.unit.reads_node |= !generator.is_pure();
        if !matches!(generator, Generator::Unnest) {
            columns.iter().for_each(|column| self.records.note_other(column.of));
        }
        if let Generator::Routine { is_listed, .. } = &mut generator {
            *is_listed = true;
        }
        // A volatile call runs wherever it is written. The fields that `spread_rows` has made are of one call.
        let is_shared = self.volatile_calls == volatile_calls || columns.len() > 1 && is_set_function(&call.name.name);
        let row = self.relation("", columns);
        let sets = &mut self.scope().sets;
        let level = sets.levels_used;
        sets.levels_used = used_beside.max(level + 1);
        if sets.levels.len() == level {
            sets.levels.push(vec![]);
        }
        sets.levels[level].push(SetCall { generator, arguments, row: row.slots() });
        sets.require_no_padded_row()?;
        sets.known.extend(is_shared.then(|| (call.clone(), level, row.clone())));
        Ok(row)
    }
}

/// Whether a subquery's column is one field of a row, which `*` cannot stand for.
pub fn is_field(column: &str) -> bool {
    column.contains(FIELD_SEPARATOR)
}
