//! A condition as its terms: the parts that must all hold, which a planner may then test wherever suits each.

use crate::plan::{Expr, Slot};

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
