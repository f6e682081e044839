//! Keeps the rows that a view leaves out from its reader's expressions.
//!
//! A role may be granted a view and not its tables. A condition such as `secret::int = 0` would show it a hidden row in an error, if that
//! were tested before the view's own. So only conditions that cannot fail, and call nothing, get into a view that hides rows.

use std::ops::Range;

use tidemark_value::Type;

use super::clauses::Clause::*;
use super::clauses::has_only;
use crate::plan::{Expr, Joined, Part, Select, Slot, Source};

/// Whether a view's query may leave out some rows of its tables.
pub fn hides_rows(query: &Select) -> bool {
    let is_table = |joined: &Joined| matches!(joined.part, Part::Source(Source::Table(_)));
    let is_one_table =
        matches!(&query.source, Source::Unplanned(sources) if matches!(&sources.list[..], [only] if is_table(only)));
    !is_one_table || !has_only(query, &[Groups, Windows, Distinct, Order, Lock, Memos])
}

/// Whether `expr` tells nothing of the values in `row` but its result, once those are computed by `columns`.
pub fn is_discreet(expr: &Expr, row: &Range<Slot>, columns: &[Expr]) -> bool {
    is_discreet_part(expr, row, columns, false)
}

/// If it `is_in_arm`, the row may decide whether it is reached. Then it must not fail even if it reads nothing of the row.
fn is_discreet_part(expr: &Expr, row: &Range<Slot>, columns: &[Expr], is_in_arm: bool) -> bool {
    let is_total = match expr {
        Expr::Slot(slot) if row.contains(slot) => return columns.get(slot - row.start).is_none_or(never_fails),
        Expr::Slot(_) | Expr::Constant(_) => true,
        Expr::Compare(..) | Expr::Same(_) | Expr::Member { .. } | Expr::RowMember(_) => true,
        Expr::And(_) | Expr::Or(_) | Expr::Not(_) | Expr::Coalesce(_) | Expr::Case(_) => true,
        Expr::Cast(cast, _) => {
            matches!((cast.from, cast.to), (Type::Date | Type::Timestamp, Type::Timestamp | Type::Timestamptz))
        }
        Expr::Builtin(builtin) if builtin.name == "~~" => {
            builtin.arguments[1].as_constant().and_then(|it| it.as_str()).is_some_and(|pattern| !pattern.contains('\\'))
        }
        _ => false,
    };
    let has_arms = is_in_arm || matches!(expr, Expr::Or(_) | Expr::Coalesce(_) | Expr::Case(_));
    let is_discreet_child = |child: &Expr| {
        let is_inner_and = matches!(child, Expr::And(_)) && !matches!(expr, Expr::And(_));
        is_discreet_part(child, row, columns, has_arms || is_inner_and)
    };
    if is_total && expr.children().iter().all(is_discreet_child) {
        return true;
    }
    if is_in_arm {
        return false;
    }
    let mut slots = std::collections::BTreeSet::new();
    expr.add_slots_read(&mut slots);
    slots.range(row.clone()).next().is_none()
}

/// The same for all the slots that it reads.
pub fn never_fails(expr: &Expr) -> bool {
    is_discreet(expr, &(0..Slot::MAX), &[])
}
