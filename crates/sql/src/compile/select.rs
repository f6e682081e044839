//! Compiles a query, clause by clause in the order in which they run.

use tidemark_value::Type;

use super::aggregate::require_order;
use super::implication::is_never_true;
use super::output::{Item, Output};
use super::outside::Outside;
use super::planner::move_having;
use super::reach::QueryParts;
use super::scope::Scope;
use super::{Binding, Compiler};
use crate::Column;
use crate::catalog::Privilege;
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{Expansion, Expr, Grouping, Select, SetCall, SortKey, Source};
use crate::role::Requirement;
use crate::syntax::tree::{self, Expr as Written, Order};

/// What a query computes for each row: its select list, and then the keys that it only sorts by.
struct Outputs {
    exprs: Vec<Expr>,
    /// Those keys as they were written.
    unlisted: Vec<(Item, Type)>,
}

impl Compiler<'_> {
    /// Literals in the result take their types from `hints`.
    pub fn select(&mut self, written: &tree::Select, hints: &[Type]) -> Result<(Select, Vec<Column>)> {
        let (mut select, columns) = self.query(written, hints, &Outside::default())?;
        if matches!(select.source, Source::Unplanned(_)) {
            self.plan(&mut select, f64::INFINITY)?;
        }
        Ok((select, columns))
    }

    /// The same for a whole statement.
    pub fn whole_query(&mut self, written: &tree::Select, hints: &[Type]) -> Result<(Select, Vec<Column>)> {
        let outer = std::mem::replace(&mut self.tables_locked, (!self.shares_statement).then(Vec::new));
        let wanted = std::mem::replace(&mut self.keys.are_wanted, written.locking.is_some() && !self.shares_statement);
        let compiled = self.select(written, hints);
        self.keys.are_wanted = wanted;
        let mut nested = std::mem::replace(&mut self.tables_locked, outer).unwrap_or_default();
        let (mut select, columns) = compiled?;
        // Its own come last.
        nested.truncate(nested.len() - select.locks.as_ref().map_or(0, |it| it.keyed.len() + it.unkeyed.len()));
        if !nested.is_empty() {
            select.locks.get_or_insert_default().nested = nested;
        }
        Ok((select, columns))
    }

    /// The same for a subquery. It is left for the caller to plan, unless it is a whole statement.
    pub fn query(
        &mut self,
        written: &tree::Select,
        hints: &[Type],
        outside: &Outside,
    ) -> Result<(Select, Vec<Column>)> {
        self.count_nodes(super::QUERY_NODES)?;
        let first_slot = self.begin_statement();
        self.unit.locks_rows |= written.locking.is_some();
        let earlier_requirements = self.unit.requirements.len();
        let is_link = written.combination().is_some_and(|it| it.left.combination().is_some());
        let ((mut select, columns), memos) = self.with(&written.with, |compiler| {
            compiler.deeper(if is_link { 1 } else { 4 }, |compiler| compiler.clauses(written, hints, outside))
        })?;
        select.memos = memos;
        if let Some(first_slot) = first_slot {
            self.plan(&mut select, if outside.is_exists { 1.0 } else { f64::INFINITY })?;
            select.memos = self.memos.take().unwrap_or_default();
            select.reaches = self.reaches(&[select.outline], first_slot)?;
        }
        if written.locking.is_some() {
            let read =
                self.unit.requirements[earlier_requirements..].iter().filter(|it| it.privilege == Privilege::Select);
            let locked: Vec<_> =
                read.map(|read| Requirement { privilege: Privilege::Update, ..read.clone() }).collect();
            self.count_nodes(locked.len())?;
            self.unit.requirements.extend(locked);
        }
        Ok((select, columns))
    }

    fn clauses(&mut self, written: &tree::Select, hints: &[Type], outside: &Outside) -> Result<(Select, Vec<Column>)> {
        self.scopes.push(Scope::new(vec![], "LIMIT or FROM"));
        let (first_mark, volatile_calls) = (self.outlines.mark(), self.volatile_calls);
        let (limit, offset) = (self.row_count(&written.limit, "LIMIT")?, self.row_count(&written.offset, "OFFSET")?);
        let (first_slot, opened_before) = (self.allocate(0), self.opened_tables.len());
        let (sources, claimed) = self.claimed_sources(written)?;

        let slots = first_slot..self.allocate(0);
        let filter = self.condition(written.filter.as_ref(), "WHERE")?;
        if self.opened_tables.len() > opened_before && filter.as_ref().is_some_and(is_never_true) {
            self.opened_tables.truncate(opened_before);
        }
        let marks = [first_mark, self.outlines.mark()];
        self.scope().windows.define(&written.windows)?;
        let spread = if outside.spreads_rows { self.spread_rows(&written.items)? } else { None };
        let listed = self.expand(spread.as_ref().unwrap_or(&written.items))?;
        self.scope().sets.are_allowed = true;
        let (keys, grouping_sets) = self.group_keys(written, &listed)?;
        let key_sets = self.scope().sets.take();
        self.scope().clause = None;
        let ((exprs, columns), refusal) = self.with_own_constants(|compiler| compiler.outputs(&listed, hints))?;
        if !outside.drops_outputs || !self.scope().aggregates.is_empty() {
            self.constant_refusal = self.constant_refusal.take().or(refusal);
        }
        let mut outputs = Outputs { exprs, unlisted: vec![] };
        let having = self.having(written.having.as_ref())?;
        let sort = self.order_by(written, &listed, &columns, &mut outputs)?;
        let distinct_on = self.distinct_on(written, &listed, &columns, &mut outputs)?;
        check_distinct_on(&distinct_on, &sort)?;
        let (is_volatile, scope) = (self.volatile_calls > volatile_calls, self.scopes.last().expect("pushed above"));
        let (conditions, results) = ([&filter, &having, &limit], &outputs.exprs[..columns.len()]);
        let parts = QueryParts { written, scope, conditions, keys: &keys, results, is_volatile, slots, marks };
        let outline = self.outlines.query(&sources, parts);

        let Scope { relations, locked, aggregates, ungrouped, windows, mut sets, .. } =
            self.scopes.pop().expect("pushed above");
        let sets = sets.take();
        let later = outputs.exprs.iter().chain(sets.iter().flatten().flat_map(|call| &call.arguments));
        let windows = windows.finish(later, first_slot);
        if !distinct_on.is_empty() && !sort.is_empty() && !sets.is_empty() {
            let keys = sort.iter().map(|key| key.index).chain(distinct_on.iter().copied());
            require_set_in_keys(keys.map(|index| &outputs.exprs[index]), &sets)?;
        }
        let has_expansion = windows.is_some() || !sets.is_empty();
        refuse_locking(written, has_expansion, "window functions or sets", "Lock the rows in a subquery.")?;
        let expansion = has_expansion.then(|| Box::new(Expansion { windows, sets }));
        let groups = !keys.is_empty() || !aggregates.is_empty() || having.is_some();
        refuse_ungrouped(ungrouped.filter(|_| groups))?;
        refuse_locking(written, groups || written.distinct, "aggregates or DISTINCT", "Select the rows themselves.")?;
        let locks = self.locks(&locked, &relations, &mut outputs.exprs);
        if outside.takes_keys && !groups && !written.distinct && distinct_on.is_empty() && expansion.is_none() {
            self.pass_keys_up(&relations, &mut outputs.exprs);
        }
        let (claims, plain_locks) = self.claims(claimed, &relations, &mut outputs.exprs)?;
        let grouping = Grouping { keys, grouping_sets, sets: key_sets, aggregates, having, ends: vec![] };
        let mut select = Select {
            claims,
            plain_locks,
            grouping: groups.then_some(grouping),
            expansion,
            for_update: written.locking.is_some(),
            locks,
            width: columns.len(),
            distinct: written.distinct,
            distinct_on,
            stops_early: sort.is_empty() && !written.distinct,
            outline,
            first_slot,
            filter,
            outputs: outputs.exprs,
            sort,
            limit,
            offset,
            ..Select::all_of(Source::Unplanned(Box::new(sources)), 0..0)
        };
        if outside.is_exists && !select.distinct && select.claims.is_empty() && select.plain_locks.is_empty() {
            (select.outputs, select.sort, select.width, select.stops_early) = (vec![], vec![], 0, true);
            select.locks = None;
        }
        move_having(&mut select);
        self.flatten(&mut select)?;
        Ok((select, columns))
    }

    fn row_count(&mut self, written: &Option<Written>, clause: &str) -> Result<Option<Expr>> {
        written.as_ref().map(|count| self.expr_as(count, Type::Int8, clause)).transpose()
    }

    /// Adds to `outputs` the keys that are not there yet.
    fn order_by(
        &mut self,
        written: &tree::Select,
        listed: &[Output],
        columns: &[Column],
        outputs: &mut Outputs,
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
        outputs: &mut Outputs,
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
        outputs: &mut Outputs,
    ) -> Result<(usize, Type)> {
        let item = self.as_item(key);
        let named = self.find_output(key, listed, clause)?;
        if let Some(index) = named.or_else(|| listed.iter().position(|output| self.is_same_item(&output.item, &item))) {
            self.bind(|| Binding::Place(index));
            return Ok((index, columns[index].of));
        }
        if let Some(at) = outputs.unlisted.iter().position(|(known, _)| self.is_same_item(known, &item)) {
            self.bind(|| Binding::Place(listed.len() + at));
            return Ok((listed.len() + at, outputs.unlisted[at].1));
        }
        let typed = self.item(&item)?;
        let typed = self.settle(typed, None)?;
        outputs.exprs.push(typed.expr);
        outputs.unlisted.push((item, typed.of));
        Ok((outputs.exprs.len() - 1, typed.of))
    }

    /// It may have aggregates, but it is tested before windows and sets are computed.
    fn having(&mut self, written: Option<&Written>) -> Result<Option<Expr>> {
        self.scope().windows.refused_in = Some("HAVING");
        let having = self.without_sets(|compiler| compiler.condition(written, "HAVING"))?;
        self.scope().windows.refused_in = None;
        Ok(having)
    }
}

fn refuse_ungrouped(column: Option<String>) -> Checked<()> {
    let Some(column) = column else { return Ok(()) };
    let message = format!("column \"{column}\" must appear in the GROUP BY clause or be used in an aggregate function");
    Err(fail(sqlstate::GROUPING_ERROR, message))
}

fn refuse_locking(written: &tree::Select, has_it: bool, what: &str, hint: &str) -> Checked<()> {
    if written.locking.is_some() && has_it { Err(unsupported(format!("FOR UPDATE with {what}"), hint)) } else { Ok(()) }
}

/// The keys of `DISTINCT ON` must come first in the sort, in any order.
fn check_distinct_on(distinct_on: &[usize], sort: &[SortKey]) -> Checked<()> {
    let leading = sort.iter().take_while(|key| distinct_on.contains(&key.index)).count();
    if leading < sort.len() && distinct_on.iter().any(|&index| sort[..leading].iter().all(|key| key.index != index)) {
        let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
        return Err(fail(sqlstate::INVALID_COLUMN_REFERENCE, message));
    }
    Ok(())
}

/// Otherwise PostgreSQL would expand the sets only after `DISTINCT ON` has chosen its rows.
fn require_set_in_keys<'key>(mut keys: impl Iterator<Item = &'key Expr>, sets: &[Vec<SetCall>]) -> Checked<()> {
    let is_of_set = |slot| sets.iter().flatten().any(|call| call.row.contains(&slot));
    if keys.any(|key| !key.is_volatile() && !key.is_steady(&is_of_set)) {
        return Ok(());
    }
    Err(unsupported("DISTINCT ON beside a function that returns a set", "Call the function in an outer query."))
}

pub fn sort_key(index: usize, of: Type, order: &Order) -> Checked<SortKey> {
    require_order(of).map(|()| SortKey { index, descending: order.descending, nulls_first: order.nulls_first })
}
