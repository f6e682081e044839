//! Proves that every row which passes a statement's condition is in a partial index.
//!
//! A wrong proof hides rows, so this is kept small. Each side becomes a [`Claim`] that holds exactly when it is true, which
//! leaves no NULLs to reason about. Nothing is assumed of a parameter or of another row. What is not proved counts as false.

use std::cmp::Ordering;
use std::mem::discriminant;

use tidemark_value::Value;

use crate::plan::{Comparison, Expr, Formulas, Slot};

/// A longer list is not taken apart, as in PostgreSQL.
const ELEMENTS_MAX: usize = 100;
const STEPS_MAX: usize = 20_000;

static TRUTHS: [Value; 2] = [Value::Bool(false), Value::Bool(true)];

enum Claim<'expr> {
    All(Vec<Self>),
    Any(Vec<Self>),
    /// It is not NULL, and compares so with a constant that is not either.
    Compares(&'expr Expr, Comparison, &'expr Value),
    /// Neither is NULL, and they compare so.
    Relates(&'expr Expr, Comparison, &'expr Expr),
    IsNull(&'expr Expr, bool),
}

struct Prover<'index> {
    formulas: &'index Formulas,
    row: Slot,
    steps: usize,
}

/// Whether the index's predicate, if it has one, is true of the row at the slot `row` whenever all `terms` are.
pub fn implies(terms: &[&Expr], formulas: &Formulas, row: Slot) -> bool {
    let Some(predicate) = &formulas.predicate else { return true };
    let given = Claim::All(terms.iter().map(|term| Claim::that(term, true)).collect());
    Prover { formulas, row, steps: 0 }.follows(&given, &Claim::that(predicate, true))
}

/// The same for the `WHERE` of an `ON CONFLICT`. One that is never true would imply anything, but names only an index that is like it.
pub fn names(condition: Option<&Expr>, formulas: &Formulas, row: Slot) -> bool {
    match condition {
        Some(condition) if is_never_true(condition) => formulas.predicate.as_ref().is_none_or(is_never_true),
        _ => implies(&Vec::from_iter(condition), formulas, row),
    }
}

pub fn is_never_true(condition: &Expr) -> bool {
    Claim::that(condition, true).is_never_true()
}

impl<'expr> Claim<'expr> {
    fn is_never_true(&self) -> bool {
        match self {
            Self::All(parts) => parts.iter().any(Self::is_never_true),
            Self::Any(parts) => parts.iter().all(Self::is_never_true),
            _ => false,
        }
    }

    /// That `expr` is true, or that it is false.
    fn that(expr: &'expr Expr, truth: bool) -> Self {
        let join = |is_all, parts| if is_all { Self::All(parts) } else { Self::Any(parts) };
        let whole = Self::Compares(expr, Comparison::Equal, &TRUTHS[usize::from(truth)]);
        let compared = |operand, comparison: Comparison, value| {
            Self::compares(operand, if truth { comparison } else { comparison.negated() }, value)
        };
        match (expr, expr.children()) {
            (Expr::Constant(value), _) => join(value.as_bool() == Some(truth), vec![]),
            (Expr::Not(operand), _) => Self::that(operand, !truth),
            (Expr::And(_) | Expr::Or(_), operands) => {
                let parts = operands.iter().map(|operand| Self::that(operand, truth)).collect();
                join(matches!(expr, Expr::And(_)) == truth, parts)
            }
            (Expr::Compare(comparison, _), [operand, Expr::Constant(value)]) => compared(operand, *comparison, value),
            (Expr::Compare(comparison, _), [Expr::Constant(value), operand]) => {
                compared(operand, comparison.mirrored(), value)
            }
            (Expr::Compare(comparison, _), [left, right]) => {
                Self::Relates(left, if truth { *comparison } else { comparison.negated() }, right)
            }
            (Expr::Same(_), [operand, Expr::Constant(value)] | [Expr::Constant(value), operand]) => match value {
                Value::Null => Self::IsNull(operand, truth),
                _ if truth => compared(operand, Comparison::Equal, value),
                _ => Self::Any(vec![Self::IsNull(operand, true), compared(operand, Comparison::Equal, value)]),
            },
            (Expr::Member { .. }, [operand, Expr::Constant(Value::Array(elements))])
                if elements.len() <= ELEMENTS_MAX =>
            {
                join(!truth, elements.iter().map(|value| compared(operand, Comparison::Equal, value)).collect())
            }
            // NULL is in no array, but it is surely not in an empty one.
            (Expr::Member { .. }, [operand, _]) if truth => Self::All(vec![whole, Self::IsNull(operand, false)]),
            _ => whole,
        }
    }

    fn compares(operand: &'expr Expr, comparison: Comparison, value: &'expr Value) -> Self {
        match (comparison, value) {
            (_, Value::Null) => Self::Any(vec![]),
            (Comparison::Equal, &Value::Bool(truth)) => Self::that(operand, truth),
            (Comparison::NotEqual, &Value::Bool(truth)) => Self::that(operand, !truth),
            _ => Self::Compares(operand, comparison, value),
        }
    }
}

impl Prover<'_> {
    fn follows(&mut self, given: &Claim, goal: &Claim) -> bool {
        self.steps += 1;
        match (given, goal) {
            _ if self.steps > STEPS_MAX => false,
            (_, Claim::All(goals)) => goals.iter().all(|goal| self.follows(given, goal)),
            (Claim::Any(cases), _) => cases.iter().all(|case| self.follows(case, goal)),
            (_, Claim::Any(goals)) if goals.iter().any(|goal| self.follows(given, goal)) => true,
            (Claim::All(facts), _) => facts.iter().any(|fact| self.follows(fact, goal)),
            (Claim::Compares(expr, known, bound), Claim::Compares(own, wanted, limit)) => {
                discriminant(*bound) == discriminant(*limit)
                    && is_within(*known, bound.cmp(limit), *wanted)
                    && self.formulas.is_same(own, expr, self.row)
            }
            (Claim::Compares(expr, ..) | Claim::IsNull(expr, false), Claim::IsNull(own, false)) => {
                self.is_null_with(expr, own)
            }
            (Claim::Relates(left, known, right), Claim::Relates(first, wanted, second)) => {
                [(left, *known, right), (right, known.mirrored(), left)].into_iter().any(|(left, known, right)| {
                    is_within(known, Ordering::Equal, *wanted)
                        && self.formulas.is_same(first, left, self.row)
                        && self.formulas.is_same(second, right, self.row)
                })
            }
            (Claim::Relates(left, _, right), Claim::IsNull(own, false)) => {
                self.is_null_with(left, own) || self.is_null_with(right, own)
            }
            (Claim::IsNull(expr, true), Claim::IsNull(own, true)) => self.formulas.is_same(own, expr, self.row),
            _ => false,
        }
    }

    /// Whether the statement's `expr` is NULL whenever the index's `own` is.
    fn is_null_with(&mut self, expr: &Expr, own: &Expr) -> bool {
        self.steps += 1;
        let is_strict = matches!(expr, Expr::Compare(..) | Expr::Cast(..) | Expr::Not(_))
            || matches!(expr, Expr::Builtin(builtin) if builtin.function.strict);
        self.formulas.is_same(own, expr, self.row)
            || is_strict && self.steps <= STEPS_MAX && expr.children().iter().any(|it| self.is_null_with(it, own))
    }
}

/// Whether a value that compares as `known` with one constant must compare as `wanted` with another. `order` is that of the two.
fn is_within(known: Comparison, order: Ordering, wanted: Comparison) -> bool {
    // Every place that a value can have among the two.
    let second = match order {
        Ordering::Less => 2,
        Ordering::Equal => 0,
        Ordering::Greater => -2,
    };
    (-3..=3i32).all(|value| !known.holds(value.cmp(&0)) || wanted.holds(value.cmp(&second)))
}
