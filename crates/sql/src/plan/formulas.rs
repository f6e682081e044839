//! The compiled texts of an index, and how to find them again in a statement.

use std::mem::discriminant;

use tidemark_value::Value;

use super::{Expr, Plan, Slot};

/// They have a frame of their own, which begins with the table's columns.
pub struct Formulas {
    pub expressions: Vec<Expr>,
    pub predicate: Option<Expr>,
    pub columns: usize,
    /// It has only that frame, and the users' functions that they call.
    pub plan: Plan,
}

impl Formulas {
    /// Whether a statement's `expr`, on the row at the slot `row`, is the same computation as `own`, which is a part of these.
    pub fn is_same(&self, own: &Expr, expr: &Expr, row: Slot) -> bool {
        self.is_same_within(own, expr, row, &mut Vec::new())
    }

    /// `bound` has the pairs of slots that the two have set for themselves.
    fn is_same_within(&self, own: &Expr, expr: &Expr, row: Slot, bound: &mut Vec<(Slot, Slot)>) -> bool {
        let is_alike = match (own, expr) {
            (Expr::Constant(one), Expr::Constant(other)) => is_identical(one, other),
            (&Expr::Slot(one), &Expr::Slot(other)) if one < self.columns => row + one == other,
            (&Expr::Slot(one), &Expr::Slot(other)) => bound.contains(&(one, other)),
            (Expr::Compare(one, _), Expr::Compare(other, _)) => one == other,
            (Expr::Builtin(one), Expr::Builtin(other)) => {
                one.name == other.name && one.function.arguments == other.function.arguments
            }
            (Expr::Call { function, .. }, Expr::Call { function: other, .. }) => function == other,
            (Expr::Cast(one, _), Expr::Cast(other, _)) => (one.from, one.to) == (other.from, other.to),
            (Expr::Fit(one, context, _), Expr::Fit(other, same, _)) => (one, context) == (other, same),
            (Expr::Extreme(one, _), Expr::Extreme(other, _)) => one == other,
            (&Expr::Let(one, _), &Expr::Let(other, _)) => {
                bound.push((one, other));
                true
            }
            (Expr::Quantified { all, element, .. }, Expr::Quantified { all: same, element: other, .. }) => {
                bound.push((*element, *other));
                all == same
            }
            (
                Expr::Not(_) | Expr::Unscoped(_) | Expr::And(_) | Expr::Or(_) | Expr::Same(_) | Expr::Member { .. },
                _,
            )
            | (Expr::Case(_) | Expr::Coalesce(_) | Expr::Array(_) | Expr::Element(_) | Expr::Slice(_), _) => {
                discriminant(own) == discriminant(expr)
            }
            _ => false,
        };
        let (own, others) = (own.children(), expr.children());
        is_alike
            && own.len() == others.len()
            && own.iter().zip(others).all(|(own, other)| self.is_same_within(own, other, row, bound))
    }

    /// The predicate on the row at the slot `row`. It serves only for estimates, and cannot be run.
    pub fn predicate_at(&self, row: Slot) -> Option<Expr> {
        let mut predicate = self.predicate.clone()?;
        let mut left = vec![&mut predicate];
        while let Some(expr) = left.pop() {
            match expr {
                Expr::Slot(slot) => *slot = if *slot < self.columns { row + *slot } else { Slot::MAX },
                other => left.extend(other.children_mut()),
            }
        }
        Some(predicate)
    }
}

/// Equal values may still give different results, as 1.0 and 1.00 do.
fn is_identical(one: &Value, other: &Value) -> bool {
    discriminant(one) == discriminant(other) && one == other && one.to_string() == other.to_string()
}
