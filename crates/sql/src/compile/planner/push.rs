//! Hands a subquery or a `UNION` in `FROM` what the query around it wants: conditions, an order and a limit, and only some columns.

use std::collections::BTreeSet;
use std::ops::Range;

use tidemark_value::Value;

use super::Goal;
use super::barrier::{Admitted, never_fails, only_compares};
use super::clauses::Clause::{self, *};
use super::clauses::has_only;
use super::flatten::{nodes_added, substitute};
use crate::compile::Compiler;
use crate::compile::terms::{conjunction, having_to_where};
use crate::error::Result;
use crate::plan::{Branch, Expr, Grouping, Select, Slot, SortKey, Source};
use crate::syntax::tree::SetOperator;

impl Compiler<'_> {
    /// Plans the queries in a `source` that puts its rows in `row`. Returns the `terms` that must still be tested on those.
    pub fn plan_subqueries(
        &mut self,
        source: &mut Source,
        row: &Range<Slot>,
        mut terms: Vec<Expr>,
        goal: Goal,
    ) -> Result<Vec<Expr>> {
        if let Some(read) = goal.read {
            drop_outputs(source, &|at| read.contains(&(row.start + at)));
        }
        let is_bag = is_union_all(source) || matches!(source, Source::Select(_));
        let is_union = is_union_all(source);
        let mut queries: Vec<(&mut Select, Vec<Expr>)> = match source {
            Source::Select(inner) => vec![with_columns(inner, &[])],
            Source::Combination(both) => {
                both.branches.iter_mut().map(|Branch { select, casts }| with_columns(select, casts)).collect()
            }
            _ => return Ok(terms),
        };
        let mut left = Vec::new();
        for term in terms.drain(..) {
            let mut slots = BTreeSet::new();
            term.add_slots_read(&mut slots);
            let read = Vec::from_iter(slots.range(row.clone()).map(|slot| slot - row.start));
            let nodes = queries.iter().map(|(query, columns)| {
                // Where rows are merged or compared, a term must neither tell equal ones apart nor fail on one that is dropped.
                let merges_rows = !is_bag || !has_only(query, Clause::ROW_BY_ROW);
                let fits = !merges_rows || only_compares(&term, row);
                let fits = fits && read.iter().all(|&at| may_test_early(query, at)) && !picks_rows(query);
                nodes_added([&term].into_iter(), row, columns).filter(|_| fits)
            });
            let Some(added) = nodes.sum::<Option<usize>>() else {
                left.push(term);
                continue;
            };
            self.make_effort(added + term.nodes())?;
            self.copies.allow_nodes(if queries.len() > 1 { added + term.nodes() } else { added });
            self.count_copies()?;
            let mut copies = Vec::new();
            for (query, columns) in &queries {
                let mut condition = term.clone();
                substitute(&mut condition, row, columns);
                copies.extend(match query.hides_rows {
                    true => self.admit(condition, &(query.first_slot..row.end))?,
                    false => Some(Admitted { condition, settling: vec![] }),
                });
            }
            if copies.len() < queries.len() {
                left.push(term);
                continue;
            }
            for ((query, _), Admitted { condition, settling }) in queries.iter_mut().zip(copies) {
                add_term(query, condition);
                query.filter = conjunction(query.filter.take().into_iter().chain(settling).collect());
            }
        }
        let stops_early = left.is_empty() && is_bag;
        for (query, columns) in queries {
            let is_limited = is_union && stops_early && goal.is_alone && take_order(query, &columns, row, goal);
            let wanted =
                if stops_early && (goal.orders.is_empty() || is_limited) { goal.wanted } else { f64::INFINITY };
            self.plan_query(query, wanted)?;
        }
        Ok(left)
    }
}

/// Spares a subquery the outputs that are not read, since computing one may be slow, or fail.
pub fn drop_outputs(source: &mut Source, is_read: &dyn Fn(usize) -> bool) {
    let is_union = is_union_all(source);
    let queries = match source {
        Source::Select(query) => vec![&mut **query],
        Source::Combination(both) if is_union => both.branches.iter_mut().map(|branch| &mut branch.select).collect(),
        _ => vec![],
    };
    for query in queries.into_iter().filter(|query| !query.distinct || !query.distinct_on.is_empty()) {
        let first_key = query.locks.as_ref().map_or(usize::MAX, |locks| locks.first_output);
        for (at, output) in query.outputs.iter_mut().enumerate().take(query.width.min(first_key)) {
            let is_key = query.sort.iter().any(|key| key.index == at) || query.distinct_on.contains(&at);
            if !is_read(at) && !is_key && !output.is_volatile() {
                *output = Expr::NULL;
            }
        }
    }
}

/// `WHERE` and `HAVING`, with the terms that need no group tested before the rows are grouped.
pub fn move_having(select: &mut Select) {
    let Some(Grouping { keys, aggregates, having, grouping_sets: None, .. }) = &mut select.grouping else { return };
    let needs_group = |slot| {
        let is_computed_key = keys.iter().any(|(key, at)| *at == slot && key.as_slot() != Some(slot));
        is_computed_key || aggregates.iter().any(|call| call.result == slot)
    };
    if !keys.is_empty() {
        // Any other term may tell a group's equal keys apart, and so drop only some of its rows.
        let terms = having.iter().flat_map(crate::compile::terms::terms_of).cloned();
        let (plain, others): (Vec<_>, Vec<_>) =
            terms.partition(|term| only_compares(term, &(select.first_slot..Slot::MAX)));
        let [filter, left] = having_to_where(select.filter.take(), conjunction(plain), needs_group);
        (select.filter, *having) = (filter, conjunction(left.into_iter().chain(others).collect()));
        return;
    }
    // Without keys there is a group even if no row passes, so they must stay in `HAVING` too.
    let terms = having.iter().flat_map(crate::compile::terms::terms_of);
    select.filter = conjunction(
        select.filter.take().into_iter().chain(terms.filter(|it| it.is_steady(&needs_group)).cloned()).collect(),
    );
}

fn is_union_all(source: &Source) -> bool {
    matches!(source, Source::Combination(both) if both.all && both.operator == SetOperator::Union)
}

/// A query, with the expression for each column that its reader sees.
fn with_columns<'query>(
    query: &'query mut Select,
    casts: &[(usize, tidemark_value::Cast)],
) -> (&'query mut Select, Vec<Expr>) {
    let mut columns = query.outputs.clone();
    for (at, cast) in casts.iter().filter(|(_, cast)| !cast.is_identity()) {
        columns[*at] = Expr::Cast(*cast, Box::new(columns[*at].clone()));
    }
    (query, columns)
}

/// Whether dropping one of its rows earlier could let another into its result, whatever the condition.
fn picks_rows(query: &Select) -> bool {
    !has_only(query, &[Where, Groups, Having, Windows, Distinct, DistinctOn, Order, Lock, Memos])
        || !matches!(query.source, Source::Unplanned(_))
}

/// Whether a condition on this output drops either all or none of the rows that bear on each other.
fn may_test_early(query: &Select, at: usize) -> bool {
    let output = &query.outputs[at];
    let windows = query.expansion.as_ref().and_then(|expansion| expansion.windows.as_ref());
    let is_in_partitions = windows.is_none_or(|windows| {
        let is_it =
            |key: &SortKey| output.as_slot().is_some() && windows.inputs[key.index].as_slot() == output.as_slot();
        windows.passes.iter().all(|pass| pass.sort[..pass.partition_keys].iter().any(is_it))
    });
    !output.is_volatile() && is_in_partitions && (query.distinct_on.is_empty() || query.distinct_on.contains(&at))
}

/// `term` reads what the query's outputs do.
pub fn add_term(query: &mut Select, mut term: Expr) {
    let Some(grouping) = &mut query.grouping else {
        query.filter = conjunction(query.filter.take().into_iter().chain([term]).collect());
        return;
    };
    let reads_aggregate = !term.is_steady(&|slot| grouping.aggregates.iter().any(|call| call.result == slot));
    let reads_sets = !grouping.sets.is_empty() || grouping.keys.iter().any(|(key, _)| key.is_volatile());
    let key_nodes =
        |(key, slot): &(Expr, Slot)| nodes_added([&term].into_iter(), &(*slot..slot + 1), std::slice::from_ref(key));
    let may_copy_keys = grouping.keys.iter().map(key_nodes).sum::<Option<usize>>().is_some();
    let may_copy_keys = may_copy_keys && (!query.hides_rows || grouping.keys.iter().all(|(key, _)| never_fails(key)));
    if grouping.keys.is_empty() || grouping.grouping_sets.is_some() || reads_aggregate || reads_sets || !may_copy_keys {
        grouping.having = conjunction(grouping.having.take().into_iter().chain([term]).collect());
        return;
    }
    for (key, slot) in grouping.keys.iter().filter(|(key, slot)| key.as_slot() != Some(*slot)) {
        substitute(&mut term, &(*slot..slot + 1), std::slice::from_ref(key));
    }
    query.filter = conjunction(query.filter.take().into_iter().chain([term]).collect());
}

/// Has a branch of a `UNION ALL` give only its own first rows in the order that is wanted of all. Returns whether it will.
fn take_order(query: &mut Select, columns: &[Expr], row: &Range<Slot>, goal: Goal) -> bool {
    let ([order], Some(limit)) = (goal.orders, goal.limit) else { return false };
    let key = |ordered: &crate::compile::seek_order::Ordered| {
        let index = ordered.expr.as_slot().filter(|slot| row.contains(slot))? - row.start;
        let key = SortKey { index, descending: ordered.descending, nulls_first: ordered.nulls_first };
        // A cast may change the order.
        Some(key).filter(|_| !matches!(columns[index], Expr::Cast(..)))
    };
    let is_plain = has_only(query, &[Where, Groups, Having, Windows, Memos]) && !query.exprs().any(Expr::is_volatile);
    match order.iter().map(key).collect::<Option<Vec<_>>>() {
        Some(sort) if !picks_rows(query) && is_plain => {
            (query.sort, query.stops_early, query.limit) = (sort, false, Some(limit.clone()));
            true
        }
        _ => false,
    }
}

/// The `LIMIT` and the `OFFSET` of a query together, if that can be computed again inside it.
pub fn total_limit(select: &Select) -> Option<Expr> {
    let is_plain = select.grouping.is_none() && !select.distinct && select.expansion.is_none();
    let limit = select.limit.as_ref().filter(|_| is_plain && select.claims.is_empty())?;
    let Some(offset) = &select.offset else {
        return (limit.reads_no_table() && !limit.is_volatile()).then(|| limit.clone());
    };
    let count = |clause: &Expr| clause.as_constant()?.as_int().filter(|count| *count >= 0);
    Some(Expr::Constant(Value::Int(count(limit)?.checked_add(count(offset)?)?)))
}
