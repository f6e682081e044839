//! Turns a query whose names are resolved into one that can run. journal/planner.md has the reasons.
//!
//! A query is planned together with the views, subqueries and named queries in its `FROM`, which wait for it:
//!
//! 1. `flatten` puts the tables of the simple ones in their place, and `push` hands conditions and limits to the others, as far as
//!    `barrier` allows.
//! 2. `join_order` chooses the order of the sources, `input` how each is matched, and `ways` which keys of a table are read.
//!    `semi_join` tries `EXISTS` and `IN` from the other side. All go by what `estimate` and `selectivity` expect of a plan.
//! 3. `trim` takes out whatever nobody reads.
//!
//! **What a statement reads decides whom it waits for, and whom it conflicts with.** So a plan that reads more keys than it must, or more
//! owners, or more of each row, has a handicap, and wins only where the statement is slow anyway. Where the keys leave no choice,
//! as in a booking, no statistics are asked for.

mod barrier;
mod clauses;
mod estimate;
mod flatten;
mod input;
mod join_order;
mod push;
mod selectivity;
mod semi_join;
mod ties;
mod trim;
mod ways;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use barrier::{hides_rows, is_total, may_call_again, may_hide_by_other_rows, never_fails};
pub use push::move_having;
use ways::Goal;

use super::Compiler;
use super::seek_order::{Following, Ordered, wanted_orders};
use super::terms::conjunction;
use crate::catalog::Table;
use crate::error::Result;
use crate::plan::{Chance, Expr, Input, LateOutputs, Select, Slot, Source, Sources, SubqueryKind, Use};
use crate::sampling::Oracle;
use crate::stack;

/// Once the planner has gone through this many nodes of one statement, it takes the first plan that it finds for the rest.
const EFFORT_MAX: usize = 400_000;
/// Stands for a `LIMIT` that is not known yet.
const UNKNOWN_LIMIT: f64 = 100.0;

/// What the planner keeps while a statement or a function is compiled.
#[derive(Default)]
pub struct Planning<'run> {
    pub oracle: Oracle<'run>,
    /// By the first slot of each row that a scan fills.
    pub tables: BTreeMap<Slot, Arc<Table>>,
    /// The slots below this have the statement's parameters and variables.
    first_slot: Slot,
    /// The subqueries of `EXISTS` and `IN` as they were before they were planned, by their outlines.
    semi_joins: BTreeMap<usize, (SubqueryKind, Select)>,
    effort: usize,
}

impl Planning<'_> {
    pub fn begin_statement(&mut self, first_slot: Slot) {
        (self.first_slot, self.effort) = (first_slot, 0);
        self.semi_joins.clear();
    }

    fn may_try_more(&self) -> bool {
        self.effort < EFFORT_MAX
    }
}

impl Compiler<'_> {
    /// Plans a query that no other has in its `FROM`, of which the first rows are `wanted`. Returns its uses of other queries' columns.
    pub fn plan(&mut self, select: &mut Select, wanted: f64) -> Result<Vec<Use>> {
        self.plan_query(select, wanted)?;
        let uses = self.trim(select);
        self.unit.tables.note_reads(&select.source);
        self.count_copies().map(|()| uses)
    }

    /// Plans a join that is no query's, and of which the columns in `used` are read afterwards.
    pub fn plan_bare_join(
        &mut self,
        mut sources: Sources,
        filter: Option<Expr>,
        used: &[Slot],
        written_row: Option<Slot>,
    ) -> Result<Vec<Input>> {
        let mut read = BTreeSet::from_iter(used.iter().copied());
        filter.iter().for_each(|filter| filter.add_slots_read(&mut read));
        add_slots_read_by_joins(&mut sources, &mut read);
        let (mut inputs, _) = self.plan_join(sources, filter, Goal::all(Some(&read)))?;
        self.trim_bare_join(&mut inputs, used, written_row);
        self.count_copies().map(|()| inputs)
    }

    fn plan_query(&mut self, select: &mut Select, wanted: f64) -> Result {
        if !matches!(select.source, Source::Unplanned(_)) {
            return Ok(());
        }
        select.picks_among_ties = ties::picks_among_ties(select);
        let is_by_local_state = ties::picks_by_local_state(select, &self.unit, self.planning.first_slot);
        if let Some(outline) = self.outlines.get(select.outline)
            && (select.picks_among_ties || outline.is_volatile || is_by_local_state)
        {
            let outer = self.planning.first_slot..select.first_slot;
            let outer = select.exprs().flat_map(ties::slots_read).filter(|slot| outer.contains(slot)).collect();
            self.unit.chances.insert(Chance {
                query: Some(select.outline),
                reads_tables: !outline.tables.is_empty(),
                is_by_local_state,
                outer,
            });
        }
        stack::with_stack(|| self.plan_with_semi_joins(select, wanted))?;
        postpone_volatile_outputs(select);
        Ok(())
    }

    fn plan_as_written(&mut self, select: &mut Select, wanted: f64) -> Result {
        let Source::Unplanned(mut sources) = std::mem::replace(&mut select.source, Source::Nothing) else {
            unreachable!("the caller has looked")
        };
        if sources.list.is_empty() {
            return Ok(());
        }
        let mut read = BTreeSet::new();
        select.exprs().for_each(|expr| expr.add_slots_read(&mut read));
        add_slots_read_by_joins(&mut sources, &mut read);
        let filter = conjunction(select.filter.take().into_iter().chain(self.extremes_exist(select)).collect());
        let (is_alone, stops_early) =
            (sources.count() == 1, stops_at_distinct_rows(select) && !filter.iter().any(Expr::is_volatile));
        let leading = self.leading_key(select, wanted)?.filter(|_| !filter.iter().any(Expr::is_volatile));
        let mut orders = if is_alone || select.grouping.is_none() { wanted_orders(select) } else { vec![] };
        let wanted = match &select.grouping {
            _ if let Some((key, rows)) = leading => {
                orders = vec![vec![key]];
                rows
            }
            None if stops_early => rows_needed(select, wanted),
            None if !select.distinct && select.expansion.is_none() => rows_needed(select, wanted),
            Some(_) if !orders.is_empty() => 1.0,
            _ => f64::INFINITY,
        };
        let (read, limit) = ((!select.for_update).then_some(&read), push::total_limit(select));
        let goal = Goal { read, orders: &orders, wanted, limit: limit.as_ref(), is_alone, must_follow: false };
        let (mut inputs, followings) = self.plan_join(*sources, filter, goal)?;
        let mut leading = leading.map(|(key, _)| Box::new(key.expr.clone()));
        select.stops_early |= stops_early;
        for Following { direction, only_by_range, keys, .. } in followings {
            match &mut select.grouping {
                _ if leading.is_some() => {
                    (select.direction, select.leading) = (direction, leading.take().filter(|_| !only_by_range))
                }
                None if keys < select.sort.len() => (select.direction, select.presorted) = (direction, keys),
                None => {
                    (select.direction, select.stops_early) = (direction, true);
                    select.sort.retain(|_| only_by_range);
                }
                Some(grouping) if !grouping.ends.contains(&direction) => grouping.ends.push(direction),
                Some(_) => {}
            }
        }
        match inputs.pop_if(|only| is_alone && only.hashing.is_none()) {
            Some(Input { source, row, guard, filter, .. }) => {
                (select.source, select.row, select.guard, select.filter) = (source, row, guard.map(Box::new), filter);
            }
            None => select.source = Source::Join(inputs),
        }
        Ok(())
    }

    /// For the first groups or distinct rows in some order: its first key, and how many rows of the source have those.
    fn leading_key<'select>(
        &mut self,
        select: &'select Select,
        wanted: f64,
    ) -> Result<Option<(Ordered<'select>, f64)>> {
        let (wanted, first) = (rows_needed(select, wanted), select.sort.first());
        let sorted_by = first.map(|key| &select.outputs[key.index]);
        let expr = match &select.grouping {
            _ if wanted.is_infinite() || select.expansion.is_some() || select.exprs().any(Expr::is_volatile) => None,
            Some(grouping) if grouping.grouping_sets.is_some() => None,
            Some(grouping) if grouping.having.is_none() && grouping.sets.is_empty() && !select.distinct => {
                // Groups come in the order of their keys.
                let is_first = |(_, slot): &&(Expr, Slot)| sorted_by.is_none_or(|it| it.as_slot() == Some(*slot));
                grouping.keys.iter().find(is_first).map(|(key, _)| key)
            }
            None if select.distinct => sorted_by,
            _ => None,
        };
        let Some((expr, (table, column))) = expr.and_then(|it| Some((it, self.column_at(it.as_slot()?)?))) else {
            return Ok(None);
        };
        if !table.key.contains(&column) && !table.indexes.iter().any(|index| index.columns.contains(&column)) {
            return Ok(None);
        }
        let each = self.rows_in(&table)? * self.chance_of_equality(expr)?.unwrap_or(1.0);
        let (descending, nulls_first) = first.map_or((false, false), |key| (key.descending, key.nulls_first));
        Ok(Some((Ordered { expr, descending, nulls_first }, wanted * each.max(1.0))))
    }

    /// If a query has only the `min` and `max` of one column, the condition that this is not NULL. An index then skips the NULLs.
    fn extremes_exist(&self, select: &Select) -> Option<Expr> {
        let calls = &select.grouping.as_ref().filter(|_| !wanted_orders(select).is_empty())?.aggregates;
        let slot = calls[0].arguments[0].as_slot()?;
        let (table, column) = self.column_at(slot)?;
        let is_wanted = !table.columns[column].not_null && table.indexes.iter().any(|it| it.columns.contains(&column));
        (is_wanted && calls.iter().all(|call| call.arguments[0].as_slot() == Some(slot)))
            .then(|| Expr::Not(Box::new(Expr::Same(Box::new([Expr::Slot(slot), Expr::NULL])))))
    }

    /// The table and the column that a slot holds.
    fn column_at(&self, slot: Slot) -> Option<(Arc<Table>, usize)> {
        let (&first, table) = self.planning.tables.range(..=slot).next_back()?;
        (slot - first < table.columns.len()).then(|| (table.clone(), slot - first))
    }

    /// Accounts for going through, or copying, so many nodes.
    fn make_effort(&mut self, nodes: usize) -> Result {
        self.planning.effort += nodes;
        Ok(self.catalog.access.spend(u32::try_from(nodes / 2).unwrap_or(u32::MAX))?)
    }
}

/// How many rows `select` must make before its `OFFSET`, if no more than `wanted` are fetched.
fn rows_needed(select: &Select, wanted: f64) -> f64 {
    let count = |clause: &Option<Expr>| match clause.as_ref()?.as_constant() {
        Some(constant) => constant.as_int().map(|count| count.max(0) as f64),
        None => Some(UNKNOWN_LIMIT),
    };
    count(&select.limit).map_or(wanted, |limit| limit.min(wanted)) + count(&select.offset).unwrap_or(0.0)
}

/// Whether it is a `DISTINCT` in no order, of which nothing could tell whether all the rows were read.
fn stops_at_distinct_rows(select: &Select) -> bool {
    let is_plain = select.grouping.is_none() && select.expansion.is_none() && select.sort.is_empty();
    select.distinct
        && select.distinct_on.is_empty()
        && is_plain
        && select.limit.is_some()
        && !select.exprs().any(Expr::is_volatile)
}

fn add_slots_read_by_joins(sources: &mut Sources, read: &mut BTreeSet<Slot>) {
    sources.all_conditions().into_iter().for_each(|condition| condition.add_slots_read(read));
    read.extend(sources.list.iter().flat_map(|joined| &joined.reads));
}

/// Rows that are sorted or grouped are all projected before a limit drops some, which only a volatile output can tell.
fn postpone_volatile_outputs(select: &mut Select) {
    let compares_all = select.distinct && (select.distinct_on.is_empty() || select.sort.is_empty());
    if compares_all || select.sort.is_empty() && select.grouping.is_none() {
        return;
    }
    let (mut outputs, mut carried) = (Vec::new(), BTreeSet::new());
    for (index, output) in select.outputs.iter_mut().enumerate() {
        if output.is_volatile()
            && select.sort.iter().all(|key| key.index != index)
            && !select.distinct_on.contains(&index)
        {
            output.add_slots_read(&mut carried);
            outputs.push((index, std::mem::replace(output, Expr::NULL)));
        }
    }
    if !outputs.is_empty() {
        select.outputs.extend(carried.iter().copied().map(Expr::Slot));
        select.late = Some(Box::new(LateOutputs { carried: carried.into_iter().collect(), outputs }));
    }
}
