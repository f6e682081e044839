//! A condition as its terms: the parts that must all hold, which a planner may then test wherever suits each.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::plan::{Expr, Slot, Source};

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

/// Tests the cheap terms first, as PostgreSQL does: `WHERE book(id) AND teu > 99` books only the large ones.
pub fn conjunction(mut terms: Vec<Expr>) -> Option<Expr> {
    terms.sort_by_cached_key(Expr::cost);
    if terms.len() > 1 { Some(Expr::And(terms)) } else { terms.pop() }
}

pub fn cheapest_first(condition: Expr) -> Expr {
    let mut terms = Vec::new();
    split_terms(condition, &mut terms);
    conjunction(terms).unwrap_or(Expr::And(vec![]))
}

/// Moves into a subquery the terms that do not need its volatile outputs, and returns the rest. As in PostgreSQL,
/// `SELECT * FROM (SELECT id, book(id) FROM requests) s WHERE id = 1` then books once. `row` has the subquery's result.
pub fn push_down(filter: Option<Expr>, source: &mut Source, row: &Range<Slot>) -> Option<Expr> {
    let mut terms = Vec::new();
    split_terms(filter?, &mut terms);
    let Source::Select(inner) = source else { return conjunction(terms) };
    let is_late = |index: usize| inner.late.iter().flat_map(|late| &late.outputs).any(|(at, _)| *at == index);
    let volatile: Vec<_> = (0..inner.width).map(|index| is_late(index) || inner.outputs[index].is_volatile()).collect();
    if !volatile.contains(&true) || inner.limit.is_some() || inner.offset.is_some() || !inner.distinct_on.is_empty() {
        return conjunction(terms);
    }
    let can_move = |term: &mut Expr| term.is_steady(&|slot| row.contains(&slot) && volatile[slot - row.start]);
    let with_outputs = |term: Expr| {
        let mut slots = BTreeSet::new();
        term.add_slots_read(&mut slots);
        let bind = |term, &slot: &Slot| Expr::Let(slot, Box::new([inner.outputs[slot - row.start].clone(), term]));
        slots.range(row.clone()).fold(term, bind)
    };
    let moved: Vec<_> = terms.extract_if(.., can_move).map(with_outputs).collect();
    let condition = match (&mut inner.grouping, &mut inner.source) {
        (Some(grouping), _) => &mut grouping.having,
        (None, Source::Join(inputs)) => &mut inputs.last_mut().expect("a join has inputs").after,
        (None, _) => &mut inner.filter,
    };
    *condition = conjunction(condition.take().into_iter().chain(moved).collect()).map(cheapest_first);
    conjunction(terms)
}
