//! A condition as its terms: the parts that must all hold, which a planner may then test wherever suits each.

use crate::plan::Expr;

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

pub fn conjunction(mut terms: Vec<Expr>) -> Option<Expr> {
    if terms.len() > 1 { Some(Expr::And(terms)) } else { terms.pop() }
}
