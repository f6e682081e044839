//! Compiles a query, clause by clause in the order in which they run.

use std::collections::BTreeSet;

use tidemark_base::Direction;
use tidemark_value::Type;

use super::aggregate::require_order;
use super::join_order::plan_join;
use super::scope::{ColumnPath, Scope};
use super::{Compiler, Typed};
use crate::Column;
use crate::catalog::resolve_type;
use crate::error::{Checked, Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Expr, Grouping, LateOutputs, Select, SortKey, Source};
use crate::syntax::tree::{self, Expr as Written, Name, Order};

/// PostgreSQL's limit.
pub const OUTPUTS_MAX: usize = 1664;

/// A column of a select list, after `*` is expanded.
pub struct Output {
    pub name: String,
    pub item: Item,
}

#[derive(PartialEq)]
pub enum Item {
    Written(Written),
    Column(ColumnPath),
}

impl Compiler<'_> {
    /// Literals in the result take their types from `hints`.
    pub fn select(&mut self, written: &tree::Select, hints: &[Type]) -> Result<(Select, Vec<Column>)> {
        let outermost = self.memos.is_none();
        self.memos.get_or_insert_default();
        self.unit.locks_rows |= written.locks_rows;
        let moved = self.move_set_to_from(written)?;
        let (mut select, columns) = self.with(&written.with, |compiler| {
            compiler.deeper(4, |compiler| compiler.clauses(moved.as_ref().unwrap_or(written), hints))
        })?;
        if outermost {
            select.memos = self.memos.take().unwrap_or_default();
        }
        Ok((select, columns))
    }

    pub fn expand(&mut self, items: &[tree::Item]) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        for item in items {
            match item {
                tree::Item::All(Some(record))
                    if self.find_relation(record).is_none() && self.is_record(&Name::bare(record)) =>
                {
                    outputs.extend(self.field_names(record)?.into_iter().map(|name| {
                        let field = Name { qualifier: Some(record.clone()), name: name.clone() };
                        Output { name, item: Item::Written(Written::Name(field)) }
                    }));
                }
                tree::Item::All(table) => {
                    let columns = self.all_columns(table.as_deref())?.into_iter();
                    outputs.extend(columns.map(|(name, path)| Output { name, item: Item::Column(path) }));
                }
                tree::Item::One { expr, alias } => {
                    let name = alias.clone().or_else(|| default_name(expr)).unwrap_or_else(|| "?column?".to_owned());
                    outputs.push(Output { name, item: self.as_item(expr) });
                }
            }
            if outputs.len() > OUTPUTS_MAX {
                let message = format!("target lists can have at most {OUTPUTS_MAX} entries");
                return Err(fail(sqlstate::TOO_MANY_COLUMNS, message).into());
            }
        }
        Ok(outputs)
    }

    pub fn item(&mut self, item: &Item) -> Result<Typed> {
        match item {
            Item::Written(written) => self.expr(written),
            Item::Column(path) => self.count_nodes(1).map(|()| self.column(*path)),
        }
    }

    pub fn outputs(&mut self, outputs: &[Output], hints: &[Type]) -> Result<(Vec<Expr>, Vec<Column>)> {
        let compile = |(index, output): (usize, &Output)| {
            let typed = self.item(&output.item)?;
            let Typed { expr, of, modifier } = self.settle(typed, hints.get(index).copied())?;
            Ok((expr, Column { name: output.name.clone(), of, modifier }))
        };
        outputs.iter().enumerate().map(compile).collect()
    }

    /// The output that `ORDER BY` or `GROUP BY` means by a number or by a bare name.
    pub fn find_output(&self, key: &Written, outputs: &[Output], clause: &str) -> Checked<Option<usize>> {
        match key {
            Written::Number(digits) if let Ok(position) = digits.parse::<i32>() => {
                let index = usize::try_from(position).ok().and_then(|position| position.checked_sub(1));
                let missing = || {
                    fail(
                        sqlstate::INVALID_COLUMN_REFERENCE,
                        format!("{clause} position {position} is not in select list"),
                    )
                };
                index.filter(|&index| index < outputs.len()).map(Some).ok_or_else(missing)
            }
            Written::Number(_) | Written::String(_) | Written::Null | Written::Boolean(_) => {
                Err(syntax_error(format!("non-integer constant in {clause}")))
            }
            Written::Name(Name { qualifier: None, name }) => {
                let mut named = (0..outputs.len()).filter(|&index| outputs[index].name == *name);
                let first = named.next();
                match named.any(|other| first.is_some_and(|first| outputs[first].item != outputs[other].item)) {
                    true => Err(fail(sqlstate::AMBIGUOUS_COLUMN, format!("{clause} \"{name}\" is ambiguous"))),
                    false => Ok(first),
                }
            }
            _ => Ok(None),
        }
    }

    fn clauses(&mut self, written: &tree::Select, hints: &[Type]) -> Result<(Select, Vec<Column>)> {
        self.scopes.push(Scope::new(vec![], "LIMIT or FROM"));
        let mut count = |clause: &Option<Written>, name| {
            clause.as_ref().map(|count| self.expr_as(count, Type::Int8, name)).transpose()
        };
        let (limit, offset) = (count(&written.limit, "LIMIT")?, count(&written.offset, "OFFSET")?);
        let (first_reference, first_node, writing_calls) = (self.references.len(), self.nodes, self.writing_calls);
        let mut sources = self.sources(written)?;

        let filter = self.condition(written.filter.as_ref(), "WHERE")?;
        let listed = self.expand(&written.items)?;
        let keys = self.group_keys(&written.group_by, &listed)?;
        self.scope().clause = None;
        let (mut outputs, columns) = self.outputs(&listed, hints)?;
        let having = self.condition(written.having.as_ref(), "HAVING")?;
        let sort = self.order_by(written, &listed, &columns, &mut outputs)?;
        let distinct_on = self.distinct_on(written, &listed, &columns, &mut outputs)?;

        let Scope { aggregates, ungrouped, .. } = self.scopes.pop().expect("pushed above");
        let groups = !keys.is_empty() || !aggregates.is_empty() || having.is_some();
        if let (true, Some(column)) = (groups, ungrouped) {
            let message =
                format!("column \"{column}\" must appear in the GROUP BY clause or be used in an aggregate function");
            return Err(fail(sqlstate::GROUPING_ERROR, message).into());
        }
        if written.locks_rows && (groups || written.distinct) {
            return Err(unsupported("FOR UPDATE with aggregates or DISTINCT", "Select the rows themselves.").into());
        }
        let (source, row, filter) = match sources.len() {
            0 => (Source::Nothing, 0..0, filter),
            1 => sources.pop().map(|only| (only.source, only.row, filter)).expect("there is one"),
            count => {
                // Each source may be weighed at each step.
                self.catalog
                    .access
                    .spend(u32::try_from(count * count * (self.nodes - first_node) / 4).unwrap_or(u32::MAX))?;
                (Source::Join(plan_join(sources, filter, &self.references[first_reference..])), 0..0, None)
            }
        };
        let mut select = Select {
            buffered: self.writing_calls > writing_calls
                && matches!(source, Source::Table(_) | Source::Select(_) | Source::Join(_) | Source::Combination(_)),
            grouping: groups.then_some(Grouping { keys, aggregates, having, ends: vec![] }),
            for_update: written.locks_rows,
            width: columns.len(),
            late: None,
            distinct: written.distinct,
            distinct_on,
            direction: Direction::Forward,
            stops_early: sort.is_empty() && !written.distinct,
            memos: vec![],
            source,
            row,
            filter,
            outputs,
            sort,
            limit,
            offset,
        };
        super::seek::plan_select(&mut select, &self.references[first_reference..]);
        postpone_volatile_outputs(&mut select);
        Ok((select, columns))
    }

    /// Adds to `outputs` the keys that are not there yet.
    fn order_by(
        &mut self,
        written: &tree::Select,
        listed: &[Output],
        columns: &[Column],
        outputs: &mut Vec<Expr>,
    ) -> Result<Vec<SortKey>> {
        let by_all_columns = written.distinct && written.distinct_on.is_empty();
        if by_all_columns {
            columns.iter().try_for_each(|column| require_order(column.of))?;
        }
        let mut keys = Vec::new();
        for order in &written.order_by {
            let (index, of) = self.key_output(&order.expr, "ORDER BY", listed, columns, outputs)?;
            if by_all_columns && index >= columns.len() {
                let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message).into());
            }
            keys.push(sort_key(index, of, order)?);
        }
        Ok(keys)
    }

    /// Likewise.
    fn distinct_on(
        &mut self,
        written: &tree::Select,
        listed: &[Output],
        columns: &[Column],
        outputs: &mut Vec<Expr>,
    ) -> Result<Vec<usize>> {
        let mut keys = Vec::new();
        for key in &written.distinct_on {
            let (index, of) = self.key_output(key, "DISTINCT ON", listed, columns, outputs)?;
            keys.push(require_order(of).map(|()| index)?);
        }
        Ok(keys)
    }

    /// The output that holds a key, and its type.
    fn key_output(
        &mut self,
        key: &Written,
        clause: &str,
        listed: &[Output],
        columns: &[Column],
        outputs: &mut Vec<Expr>,
    ) -> Result<(usize, Type)> {
        let item = self.as_item(key);
        let named = self.find_output(key, listed, clause)?;
        if let Some(index) = named.or_else(|| listed.iter().position(|output| output.item == item)) {
            return Ok((index, columns[index].of));
        }
        let typed = self.item(&item)?;
        let typed = self.settle(typed, None)?;
        outputs.push(typed.expr);
        Ok((outputs.len() - 1, typed.of))
    }

    /// Makes all the ways of naming one column equal.
    fn as_item(&self, written: &Written) -> Item {
        match written {
            Written::Name(name)
                if self.variable_value(name).is_none()
                    && let Ok(Some(path)) = self.find_column(name) =>
            {
                Item::Column(path)
            }
            _ => Item::Written(written.clone()),
        }
    }

    /// Turns `SELECT unnest(a)` into `SELECT * FROM unnest(a)`, which means the same when there is no other source.
    fn move_set_to_from(&mut self, written: &tree::Select) -> Result<Option<tree::Select>> {
        for (index, item) in written.items.iter().enumerate().filter(|_| written.from.is_none()) {
            let tree::Item::One { expr: expr @ Written::Call(call), alias } = item else { continue };
            if self.returns_set(expr)? {
                let hidden = "(set)".to_owned();
                let mut moved = written.clone();
                let source = tree::Source::Function {
                    name: call.name.clone(),
                    arguments: call.arguments.clone(),
                    ordinality: false,
                };
                moved.from =
                    Some(tree::From { source, alias: Some(hidden.clone()), column_aliases: vec![hidden.clone()] });
                let alias = alias.clone().or_else(|| default_name(expr));
                moved.items[index] = tree::Item::One { expr: Written::Name(Name::bare(hidden)), alias };
                return Ok(Some(moved));
            }
        }
        Ok(None)
    }
}

pub fn sort_key(index: usize, of: Type, order: &Order) -> Checked<SortKey> {
    require_order(of).map(|()| SortKey { index, descending: order.descending, nulls_first: order.nulls_first })
}

/// Rows that are sorted or grouped are all projected before a limit drops some, which only a volatile output can tell.
fn postpone_volatile_outputs(select: &mut Select) {
    if select.distinct || select.sort.is_empty() && select.grouping.is_none() {
        return;
    }
    let (mut outputs, mut carried) = (Vec::new(), BTreeSet::new());
    for (index, output) in select.outputs.iter_mut().enumerate() {
        if output.is_volatile() && select.sort.iter().all(|key| key.index != index) {
            output.add_slots_read(&mut carried);
            outputs.push((index, std::mem::replace(output, Expr::NULL)));
        }
    }
    if !outputs.is_empty() {
        select.outputs.extend(carried.iter().copied().map(Expr::Slot));
        select.late = Some(Box::new(LateOutputs { carried: carried.into_iter().collect(), outputs }));
    }
}

/// The name that PostgreSQL gives a column that has no alias.
fn default_name(written: &Written) -> Option<String> {
    firm_name(written).or_else(|| fallback_name(written))
}

/// The name of an expression that has no firm one.
fn fallback_name(written: &Written) -> Option<String> {
    match written {
        Written::Cast(_, to) if to.name.contains("char") => Some("varchar".to_owned()),
        Written::Cast(_, to) => resolve_type(to).ok().map(|(of, _)| of.short_name().to_owned()),
        Written::Case { .. } => Some("case".to_owned()),
        Written::Element { array, .. } | Written::Slice { array, .. } => fallback_name(array),
        _ => None,
    }
}

/// A name that a cast or a `CASE` around the expression keeps.
fn firm_name(written: &Written) -> Option<String> {
    match written {
        Written::Name(name) => Some(name.name.clone()),
        Written::Call(call) => Some(call.name.name.clone()),
        Written::Cast(inner, _) | Written::Case { otherwise: Some(inner), .. } => firm_name(inner),
        Written::Element { array, .. } | Written::Slice { array, .. } => firm_name(array),
        Written::Array(_) | Written::ArrayOf(_) => Some("array".to_owned()),
        Written::Exists(_) => Some("exists".to_owned()),
        Written::Scalar(select) => match select.items.first()? {
            tree::Item::One { expr, alias } => alias.clone().or_else(|| default_name(expr)),
            tree::Item::All(_) => None,
        },
        _ => None,
    }
}
