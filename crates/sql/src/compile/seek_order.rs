//! When the order of a scan's keys is the order that a query wants, so that it needs no sort and can stop early.

use tidemark_base::Direction;

use crate::plan::{AggregateCall, Expr, Scan, Select, SortKey};

/// How many values the condition leaves a key column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freedom {
    One,
    /// One in each range that is read.
    OnePerRange,
    Many,
}

/// One key of an order that a query wants.
pub struct Ordered<'expr> {
    expr: &'expr Expr,
    descending: bool,
    nulls_first: bool,
}

/// How to read a scan so that its rows come in a wanted order.
pub struct Following {
    pub direction: Direction,
    /// Whether they are in that order only within each range.
    pub only_by_range: bool,
}

/// The orders that would each let `select` stop early: that of its result, or one for each `min` and `max`.
pub fn wanted_orders(select: &Select) -> Vec<Vec<Ordered<'_>>> {
    let of_result =
        |&SortKey { index, descending, nulls_first }| Ordered { expr: &select.outputs[index], descending, nulls_first };
    match &select.grouping {
        _ if select.expansion.is_some() => vec![],
        None if !select.sort.is_empty() && !select.distinct => vec![select.sort.iter().map(of_result).collect()],
        Some(grouping) if grouping.keys.is_empty() => {
            grouping.aggregates.iter().map(order_of_extreme).collect::<Option<_>>().unwrap_or_default()
        }
        _ => vec![],
    }
}

/// How `scan` gives each of `orders`. It is empty unless it can give them all.
pub fn follow_all(scan: &Scan, freedom: &[Freedom], orders: &[Vec<Ordered>]) -> Vec<Following> {
    let follow = |keys: &Vec<Ordered>| {
        let given = |fixed: &[Freedom], only_by_range| {
            let is_fixed = |position: usize| fixed.contains(&freedom[position]);
            Some(Following { direction: direction_for(scan, keys, is_fixed)?, only_by_range })
        };
        given(&[Freedom::One], false).or_else(|| given(&[Freedom::One, Freedom::OnePerRange], true))
    };
    orders.iter().map(follow).collect::<Option<_>>().unwrap_or_default()
}

/// The order whose first row is all that a `min` or a `max` needs.
fn order_of_extreme(call: &AggregateCall) -> Option<Vec<Ordered<'_>>> {
    match (call.name.as_str(), &call.arguments[..], &call.filter) {
        (name @ ("min" | "max"), [expr], None) => {
            Some(vec![Ordered { expr, descending: name == "max", nulls_first: false }])
        }
        _ => None,
    }
}

/// The direction in which rows come sorted by `keys`, given which of the scan's key columns have only one value.
fn direction_for(scan: &Scan, keys: &[Ordered], is_fixed: impl Fn(usize) -> bool) -> Option<Direction> {
    let mut free = (0..scan.key().len()).filter(|&position| !is_fixed(position)).peekable();
    let mut is_backward = None;
    for &Ordered { expr, descending, nulls_first } in keys {
        // Once the whole key is used, there are no ties left to break.
        let Some(&next) = free.peek() else { break };
        let position = scan.key_position(expr)?;
        if is_fixed(position) {
            continue;
        }
        // Keys put NULL last.
        let nulls_fit = nulls_first == descending || scan.table.columns[scan.key()[position]].not_null;
        if position != next || !nulls_fit || *is_backward.get_or_insert(descending) != descending {
            return None;
        }
        free.next();
    }
    Some(if is_backward == Some(true) { Direction::Backward } else { Direction::Forward })
}
