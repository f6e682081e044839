//! When the order of a scan's keys is the order that a query wants, so that it needs no sort and can stop early.

use tidemark_base::Direction;

use crate::plan::{AggregateCall, Bound, Choice, Comparison, Expr, Scan, Select, SortKey};

/// How many values the condition leaves a key column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freedom {
    One,
    /// One in each range that is read.
    OnePerRange,
    ManyButNull,
    Many,
}

/// One key of an order that a query wants.
#[derive(Clone, Copy)]
pub struct Ordered<'expr> {
    pub expr: &'expr Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl Ordered<'_> {
    /// Whether the first key of `order` is a column of the scan's table.
    pub fn begins_in(order: &[Self], scan: &Scan) -> bool {
        order[0].expr.as_slot().is_some_and(|slot| scan.holds(slot))
    }

    /// False if the scan's keys surely do not give `order`.
    pub fn may_follow(order: &[Self], scan: &Scan) -> bool {
        scan.key_position(order[0].expr).is_some()
    }
}

/// How to read a scan so that its rows come in a wanted order.
pub struct Following {
    pub direction: Direction,
    /// Whether they are in that order only within each range.
    pub only_by_range: bool,
    /// How many of the order's keys they are sorted by.
    pub keys: usize,
    /// See [`Scan::turn`].
    pub turn: Option<usize>,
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

/// How `scan` gives each of `orders`, or their first keys. It is empty unless it can give them all. Unless it `is_alone`, each of its
/// rows may become many.
pub fn follow_all(scan: &Scan, freedom: &[Freedom], orders: &[Vec<Ordered>], is_alone: bool) -> Vec<Following> {
    let follow = |order: &Vec<Ordered>| {
        let given = |fixed: &[Freedom], only_by_range| {
            let (direction, keys, turn) = direction_for(scan, order, freedom, fixed, is_alone);
            Following { direction, only_by_range, keys, turn }
        };
        let (whole, by_range) = (given(&[Freedom::One], false), given(&[Freedom::One, Freedom::OnePerRange], true));
        Some(if by_range.keys > whole.keys { by_range } else { whole }).filter(|following| following.keys > 0)
    };
    orders.iter().map(follow).collect::<Option<_>>().unwrap_or_default()
}

/// An index has its NULLs last. For an order that wants them at the other end, this makes them a range of their own. Returns whether it has.
pub fn set_nulls_apart(scan: &mut Scan, freedom: &mut [Freedom], orders: &[Vec<Ordered>]) -> bool {
    let ([order], [probe]) = (orders, &scan.probes[..]) else { return false };
    let (first, known) = (order[0], probe.columns.len());
    let is_next =
        scan.index.is_some() && scan.key_position(first.expr) == Some(known + 1) && known < u32::BITS as usize;
    let has_nulls = || freedom[known + 1] == Freedom::Many && !scan.is_never_null(known + 1);
    if !is_next || first.nulls_first == first.descending || !probe.bounds.is_empty() || !has_nulls() {
        return false;
    }
    let (mut values, mut nulls) = (probe.clone(), probe.clone());
    values.bounds.push(Bound::Compare(Comparison::NotEqual, Expr::Constant(true.into())));
    nulls.columns.push(Choice::One(Expr::NULL));
    nulls.nulls |= 1 << known;
    (scan.probes, freedom[known + 1]) = (vec![values, nulls], Freedom::ManyButNull);
    true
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

/// The direction in which rows come sorted by the most of `keys`, by how many, and where that turns, if the `fixed` columns have only one value.
fn direction_for(
    scan: &Scan,
    keys: &[Ordered],
    freedom: &[Freedom],
    fixed: &[Freedom],
    is_alone: bool,
) -> (Direction, usize, Option<usize>) {
    let is_fixed = |position: usize| fixed.contains(&freedom[position]);
    let mut free = (0..scan.key().len()).filter(|&position| !is_fixed(position)).peekable();
    let (mut is_backward, mut count, mut turn) = (None, keys.len(), None);
    // The entries that agree in the columns before a turn must all be in one range.
    let sought = scan.probes.iter().map(|probe| probe.columns.len() + usize::from(!probe.bounds.is_empty())).max();
    let may_turn = |position: usize| scan.index.is_some() && scan.arms.is_empty() && sought < Some(position);
    for (at, &Ordered { expr, descending, nulls_first }) in keys.iter().enumerate() {
        // Once the whole key is used, there are no ties left to break.
        if free.peek().is_none() && is_alone {
            break;
        }
        let position = scan.key_position(expr);
        if position.is_some_and(is_fixed) {
            continue;
        }
        // Keys put NULL last.
        let nulls_fit = |&position: &usize| {
            nulls_first == descending || freedom[position] == Freedom::ManyButNull || scan.is_never_null(position)
        };
        let is_next = position.filter(nulls_fit).is_some_and(|it| free.next() == Some(it));
        if is_next && turn.is_none() && *is_backward.get_or_insert(descending) != descending {
            turn = position.filter(|&it| may_turn(it));
        }
        if !is_next || is_backward != Some(descending != turn.is_some()) {
            // Columns that have only one value put nothing in order.
            count = if is_backward.is_some() { at } else { 0 };
            break;
        }
    }
    (if is_backward == Some(true) { Direction::Backward } else { Direction::Forward }, count, turn)
}
