//! A condition as its terms: the parts that must all hold, which a planner may then test wherever suits each.

use std::collections::BTreeSet;
use std::ops::Range;

use super::copies::Copies;
use crate::plan::{Comparison, Expr, Lookup, Select, Slot, Source};
use crate::syntax::tree::SetOperator;

pub fn split_terms(condition: Expr, terms: &mut Vec<Expr>) {
    match condition {
        Expr::And(operands) => operands.into_iter().for_each(|operand| split_terms(operand, terms)),
        Expr::Or(mut arms) if arms.len() == 1 => split_terms(arms.remove(0), terms),
        term => terms.push(term),
    }
}

pub fn terms_of(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::And(operands) => operands.iter().flat_map(terms_of).collect(),
        term => vec![term],
    }
}

/// Whether `term` cannot hold if some row is all NULLs, which makes a left join of that row an inner one.
pub fn rejects_nulls(term: &Expr, is_column: &dyn Fn(&Expr) -> bool) -> bool {
    match term {
        Expr::Compare(_, operands) => operands.iter().any(is_column),
        Expr::Member { operands, .. } => is_column(&operands[0]),
        Expr::And(terms) => terms.iter().any(|term| rejects_nulls(term, is_column)),
        Expr::Or(arms) => arms.iter().all(|arm| rejects_nulls(arm, is_column)),
        _ => false,
    }
}

/// Tests the cheap terms first, as PostgreSQL does: `WHERE book(id) AND teu > 99` books only the large ones.
pub fn conjunction(mut terms: Vec<Expr>) -> Option<Expr> {
    terms.sort_by_cached_key(Expr::cost);
    if terms.len() > 1 { Some(Expr::And(terms)) } else { terms.pop() }
}

/// Moves into a subquery the terms that do not need its volatile outputs, and returns the rest. As in PostgreSQL,
/// `SELECT * FROM (SELECT id, book(id) FROM requests) s WHERE id = 1` then books once. `row` has the subquery's result.
pub fn push_down(filter: Option<Expr>, source: &mut Source, row: &Range<Slot>, copies: &mut Copies) -> Option<Expr> {
    let mut terms = Vec::new();
    split_terms(filter?, &mut terms);
    // A volatile term would be tested more often below what removes duplicates.
    let merges_rows = matches!(source, Source::Combination(combination) if !combination.all);
    let mut queries = match source {
        _ if !may_call_for_output(source) => vec![],
        Source::Select(inner) => vec![&mut **inner],
        Source::Combination(union)
            if union.operator == SetOperator::Union && union.branches.iter().all(|branch| branch.casts.is_empty()) =>
        {
            union.branches.iter_mut().map(|branch| &mut branch.select).collect()
        }
        _ => vec![],
    };
    let picks_rows = |query: &&mut Select| {
        query.limit.is_some() || query.offset.is_some() || !query.distinct_on.is_empty() || query.expansion.is_some()
    };
    if !queries.is_empty() && !queries.iter().any(picks_rows) {
        let varies =
            |slot: Slot| row.contains(&slot) && queries.iter().any(|query| is_volatile_output(query, slot - row.start));
        let can_move = |term: &mut Expr| {
            let mut slots = BTreeSet::new();
            term.add_slots_read(&mut slots);
            !slots.into_iter().any(varies)
                && !(term.is_volatile() && (merges_rows || queries.iter().any(|query| query.distinct)))
        };
        let moved: Vec<_> = terms.extract_if(.., can_move).collect();
        if copies.allow_levels(moved.iter().map(|term| outputs_read(term, row).len()).max().unwrap_or(0)) {
            queries.iter_mut().for_each(|query| add_terms(query, &moved, row, copies));
        }
    }
    conjunction(terms)
}

/// Takes out of `filter` the terms that read no slot which `varies`, to be tested once before `source` runs. As in PostgreSQL,
/// `SELECT * FROM book(7) WHERE false` then books nothing.
pub fn take_guard(filter: &mut Option<Expr>, source: &Source, varies: impl Fn(Slot) -> bool) -> Option<Expr> {
    if matches!(source, Source::Nothing | Source::Table(_)) {
        return None;
    }
    let mut terms = Vec::new();
    split_terms(filter.take()?, &mut terms);
    let guard = conjunction(terms.extract_if(.., |term| term.is_steady(&varies)).collect());
    *filter = conjunction(terms);
    guard
}

/// Spares a subquery the outputs that are not among the `references` to its `row`, since computing one may fail.
pub fn drop_unused_outputs(source: &mut Source, row: &Range<Slot>, references: &[Slot]) {
    let query = match source {
        Source::Lookup(lookup) => return drop_unused_outputs(&mut lookup.source, row, references),
        Source::Select(query) if !query.distinct => query,
        _ => return,
    };
    let is_plain = |output: &Expr| output.as_slot().is_some() || output.as_constant().is_some();
    if query.outputs.iter().all(is_plain) {
        return;
    }
    let used: BTreeSet<_> = references.iter().filter(|slot| row.contains(slot)).map(|slot| slot - row.start).collect();
    for (index, output) in query.outputs.iter_mut().enumerate().take(query.width) {
        let is_needed = used.contains(&index) || query.sort.iter().any(|key| key.index == index);
        if !is_needed && output.reads_no_table() && !output.is_volatile() {
            *output = Expr::NULL;
        }
    }
}

/// Makes `source` a [`Lookup`] if the `filter` has keys for it, and it has a `memo` because it is always the same.
pub fn with_lookup(source: Source, memo: Option<Slot>, filter: Option<&Expr>, row: &Range<Slot>) -> Source {
    let Some((memo, filter)) = memo.zip(filter) else { return source };
    let keys: Vec<_> = terms_of(filter).into_iter().filter_map(|term| lookup_key(term, row)).collect();
    if keys.is_empty() {
        return source;
    }
    Source::Lookup(Box::new(Lookup { source, memo, keys: keys.into_iter().map(|key| key.map(Expr::clone)).collect() }))
}

/// The sides of `term`, if it equates a column of `row` with something that varies, but not with the row.
pub fn lookup_key<'term>(term: &'term Expr, row: &Range<Slot>) -> Option<[&'term Expr; 2]> {
    let Expr::Compare(Comparison::Equal, operands) = term else { return None };
    let is_key = |[column, other]: &[&Expr; 2]| {
        let column = if let Expr::Cast(_, column) = column { column } else { *column };
        column.as_slot().is_some_and(|slot| row.contains(&slot))
            && other.as_constant().is_none()
            && other.reads_no_table()
            && other.is_steady(&|slot| row.contains(&slot))
    };
    [[&operands[0], &operands[1]], [&operands[1], &operands[0]]].into_iter().find(is_key)
}

/// Moves to `WHERE` the terms of `HAVING` that need no group, as PostgreSQL does. Returns both conditions.
pub fn having_to_where(
    filter: Option<Expr>,
    having: Option<Expr>,
    needs_group: impl Fn(Slot) -> bool,
) -> [Option<Expr>; 2] {
    let mut terms = Vec::new();
    having.into_iter().for_each(|having| split_terms(having, &mut terms));
    let reads_no_slot = |term: &Expr| term.is_steady(&|_| true);
    let moved =
        terms.extract_if(.., |term| term.is_steady(&needs_group) && (term.reads_no_table() || reads_no_slot(term)));
    [conjunction(filter.into_iter().chain(moved).collect()), conjunction(terms)]
}

/// Whether anything could tell for which rows the outputs are computed. Even a `STABLE` function may call one that writes.
fn may_call_for_output(source: &Source) -> bool {
    let of_query = |query: &Select| {
        (0..query.width).any(|index| is_volatile_output(query, index) || query.outputs[index].cost() > 0)
            || may_call_for_output(&query.source)
    };
    match source {
        Source::Select(inner) => of_query(inner),
        Source::Combination(combination) => combination.branches.iter().any(|branch| of_query(&branch.select)),
        _ => false,
    }
}

fn is_volatile_output(query: &Select, index: usize) -> bool {
    query.outputs[index].is_volatile() || query.late.iter().flat_map(|late| &late.outputs).any(|(at, _)| *at == index)
}

/// `terms` read the query's result from the slots of `row`, so each is given the outputs that it needs.
fn add_terms(query: &mut Select, terms: &[Expr], row: &Range<Slot>, copies: &mut Copies) {
    let with_outputs = |term: &Expr| {
        let (slots, output) = (outputs_read(term, row), |slot: Slot| &query.outputs[slot - row.start]);
        let nodes = term.nodes() + slots.iter().map(|&slot| 1 + output(slot).nodes()).sum::<usize>();
        let bind = |term, slot: Slot| Expr::Let(slot, Box::new([output(slot).clone(), term]));
        copies.allow_nodes(nodes).then(|| slots.into_iter().fold(term.clone(), bind))
    };
    let Some(terms) = terms.iter().map(with_outputs).collect::<Option<Vec<_>>>() else { return };
    let condition = match (&mut query.grouping, &mut query.source) {
        (Some(grouping), _) => &mut grouping.having,
        (None, Source::Join(inputs)) => &mut inputs.last_mut().expect("a join has inputs").after,
        (None, _) => &mut query.filter,
    };
    *condition = conjunction(condition.take().into_iter().chain(terms).collect());
    query.filter = push_down(query.filter.take(), &mut query.source, &query.row, copies);
}

fn outputs_read(term: &Expr, row: &Range<Slot>) -> Vec<Slot> {
    let mut slots = BTreeSet::new();
    term.add_slots_read(&mut slots);
    slots.range(row.clone()).copied().collect()
}
