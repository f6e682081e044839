//! Whether a query leaves it to the plan which rows come out. Two sites may plan it differently.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::compile::terms::terms_of;
use crate::plan::{Comparison, Expr, Part, Select, Slot, Source, Sources, Unit, WindowCall, WindowFunction};
use crate::syntax::tree::FrameUnit;

/// Whether its LIMIT, its DISTINCT ON or a window goes by an order in which different rows may be equal.
pub fn picks_among_ties(query: &Select) -> bool {
    let Source::Unplanned(sources) = &query.source else { return false };
    let order = query.sort.iter().map(|key| key.index);
    let order =
        order.chain(query.distinct_on.iter().copied().filter(|_| query.limit.is_none() && query.offset.is_none()));
    let mut windows = query.expansion.iter().flat_map(|it| &it.windows);
    picks(query) && !decides(order.map(|at| &query.outputs[at]), &query.outputs[..query.width], query, sources)
        || windows.any(|windows| {
            windows.passes.iter().filter(|pass| pass.calls.iter().any(tells_peers_apart)).any(|pass| {
                !decides(pass.sort.iter().map(|key| &windows.inputs[key.index]), &windows.inputs, query, sources)
            })
        })
}

/// Whether it picks, numbers or collects its rows in an order that may go by a setting, or by anything else that is its site's own.
/// The slots below `first_slot` hold parameters.
pub fn picks_by_local_state(query: &Select, unit: &Unit, first_slot: Slot) -> bool {
    let Source::Unplanned(sources) = &query.source else { return false };
    let order = query.sort.iter().map(|key| key.index).chain(query.distinct_on.iter().copied());
    let windows = query.expansion.iter().flat_map(|it| &it.windows);
    let of_windows =
        windows.flat_map(|it| it.passes.iter().flat_map(|pass| &pass.sort).map(|key| &it.inputs[key.index]));
    let aggregates = query.grouping.iter().flat_map(|it| &it.aggregates);
    let of_aggregates = aggregates.flat_map(|it| it.sort.iter().map(|key| &it.arguments[key.index]));
    let hidden = if unit.reads_local_state() || !unit.callees.is_empty() { Some(first_slot) } else { None };
    let mut keys = order.filter(|_| picks(query)).map(|at| &query.outputs[at]).chain(of_windows).chain(of_aggregates);
    keys.any(|key| may_be_local(key, query, sources, hidden))
}

/// If another query may hide such a value, `hidden` is the first slot in which it could put that.
fn may_be_local(value: &Expr, query: &Select, sources: &Sources, hidden: Option<Slot>) -> bool {
    let is_local = |value| may_be_local(value, query, sources, hidden);
    value.has_part(&|part| match part {
        Expr::Slot(slot) => {
            let grouping = query.grouping.iter();
            let mut tables = sources.list.iter().filter(|it| matches!(it.part, Part::Source(Source::Table(_))));
            if let Some(call) = grouping.clone().flat_map(|it| &it.aggregates).find(|it| it.result == *slot) {
                call.arguments.iter().chain(&call.filter).any(is_local)
            } else if let Some((key, _)) =
                grouping.flat_map(|it| &it.keys).find(|it| it.1 == *slot && it.0.as_slot() != Some(*slot))
            {
                is_local(key)
            } else {
                hidden.is_some_and(|first| *slot >= first) && !tables.any(|it| it.row.contains(slot))
            }
        }
        Expr::Subquery(_) => hidden.is_some(),
        part => matches!(part, Expr::System(..) | Expr::Call { .. }),
    })
}

fn picks(query: &Select) -> bool {
    query.limit.is_some() || query.offset.is_some() || !query.distinct_on.is_empty()
}

fn tells_peers_apart(call: &WindowCall) -> bool {
    use WindowFunction::*;
    match call.function {
        Rank | DenseRank | PercentRank | CumulativeDistribution => false,
        RowNumber | Tile | Shift(_) | First | Last | Nth => true,
        Aggregate(_) => call.frame.unit == FrameUnit::Rows,
    }
}

/// Whether rows that are equal in the `keys` are sure to be equal in the `values`.
fn decides<'a>(keys: impl Iterator<Item = &'a Expr>, values: &[Expr], query: &Select, sources: &Sources) -> bool {
    let keys = Vec::from_iter(keys);
    let mut open = BTreeSet::from_iter(slots_of_row(query, sources));
    open.retain(|&slot| keys.iter().all(|key| key.as_slot() != Some(slot)));
    let mut dependencies = dependencies(query, sources);
    while let Some(at) = dependencies.iter().position(|(given, _)| given.is_disjoint(&open)) {
        let (_, decided) = dependencies.swap_remove(at);
        open.retain(|slot| !decided.contains(slot));
    }
    values.iter().all(|value| keys.iter().any(|&key| std::ptr::eq(key, value)) || slots_read(value).is_disjoint(&open))
}

fn slots_of_row<'a>(query: &'a Select, sources: &'a Sources) -> impl Iterator<Item = Slot> + 'a {
    let (grouping, expansion) = (query.grouping.iter(), query.expansion.iter());
    let sets = grouping.clone().flat_map(|it| &it.sets).chain(expansion.clone().flat_map(|it| &it.sets));
    let calls = expansion.flat_map(|it| &it.windows).flat_map(|it| &it.passes).flat_map(|it| &it.calls);
    (sources.list.iter().flat_map(|it| it.row.clone()))
        .chain(sets.flatten().flat_map(|call| call.row.clone()))
        .chain(grouping.clone().flat_map(|it| &it.keys).map(|key| key.1))
        .chain(grouping.flat_map(|it| &it.aggregates).map(|call| call.result))
        .chain(calls.map(|call| call.result))
}

/// Some slots, with others that follow from them.
fn dependencies(query: &Select, sources: &Sources) -> Vec<(BTreeSet<Slot>, Range<Slot>)> {
    let mut all = Vec::new();
    let mut equate = |condition, within: Range<Slot>| {
        for term in terms_of(condition) {
            let Expr::Compare(Comparison::Equal, pair) = term else { continue };
            for [column, value] in [[&pair[0], &pair[1]], [&pair[1], &pair[0]]] {
                let slot = column.as_slot().filter(|slot| within.contains(slot) && !value.is_volatile());
                all.extend(slot.map(|slot| (slots_read(value), slot..slot + 1)));
            }
        }
    };
    query.filter.iter().chain(&sources.conditions).for_each(|condition| equate(condition, 0..Slot::MAX));
    sources.list.iter().for_each(|joined| joined.on.iter().for_each(|on| equate(on, joined.row.clone())));
    for joined in &sources.list {
        if let Part::Source(Source::Table(scan)) = &joined.part {
            let key = scan.table.primary_key().map_or(&scan.table.key[..], |(_, columns)| columns);
            all.push((key.iter().map(|at| scan.row + at).collect(), joined.row.clone()));
        }
    }
    for grouping in query.grouping.iter() {
        let keys = BTreeSet::from_iter(grouping.keys.iter().map(|key| key.1));
        all.extend(grouping.aggregates.iter().map(|call| (keys.clone(), call.result..call.result + 1)));
    }
    all
}

pub fn slots_read(expr: &Expr) -> BTreeSet<Slot> {
    let mut slots = BTreeSet::new();
    expr.add_slots_read(&mut slots);
    slots
}
