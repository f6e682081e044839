//! Puts the sources of a simple subquery or view in its place, so that they are joined, sought and ordered like any others.
//!
//! Each use of one of its columns becomes the expression for that column. So a column is computed only for the rows that need it.

use std::collections::BTreeSet;
use std::ops::Range;

use super::barrier::{Admitted, is_silent};
use super::clauses::Clause::*;
use super::clauses::has_only;
use crate::compile::Compiler;
use crate::compile::join::SOURCES_MAX;
use crate::compile::terms::{conjunction, terms_of};
use crate::error::Result;
use crate::plan::{Expr, Joined, Part, Select, Slot, Source, Sources};

/// The largest expression that takes a column's place. It bounds how much deeper nested views can make an expression.
pub const SUBSTITUTE_NODES_MAX: usize = 128;
/// The most nodes that one substitution may add to a query.
pub const ADDED_NODES_MAX: usize = 20_000;

impl Compiler<'_> {
    /// For a query that has just been compiled. Its subqueries have had their turn.
    pub fn flatten(&mut self, select: &mut Select) -> Result {
        let has_sets = select.grouping.as_ref().is_some_and(|grouping| !grouping.sets.is_empty());
        if select.for_update || self.keys.are_wanted || select.expansion.is_some() || has_sets {
            return Ok(());
        }
        let Select { source: Source::Unplanned(sources), filter, grouping, outputs, first_slot, hides_rows, .. } =
            select
        else {
            return Ok(());
        };
        for at in (0..sources.list.len()).rev() {
            let Some(inner) = simple_query(sources, at, *first_slot) else { continue };
            let (row, columns, hides) = (sources.list[at].row.clone(), inner.outputs.clone(), inner.hides_rows);
            // A view of one source has dropped a row before another source is read for it. A join may not have.
            let is_join = matches!(&inner.source, Source::Unplanned(members) if members.count() > 1);
            if hides && is_join && !sources.list.iter().enumerate().all(|(other, it)| other == at || is_silent(it)) {
                continue;
            }
            let mut readers = sources.all_conditions();
            readers.extend(filter.as_mut());
            let barred = if hides { readers.len() } else { 0 };
            match grouping {
                // What follows the grouping reads only its keys, which stay in their slots.
                Some(grouping) => {
                    readers.extend(grouping.keys.iter_mut().map(|(key, _)| key));
                    readers.extend(
                        grouping.aggregates.iter_mut().flat_map(|it| it.arguments.iter_mut().chain(&mut it.filter)),
                    );
                }
                None => readers.extend(outputs.iter_mut()),
            }
            self.make_effort(readers.iter().map(|reader| reader.nodes()).sum())?;
            let Some(added) = nodes_added(readers.iter().map(|it| &**it), &row, &columns) else { continue };
            let admit = |it: &&mut Expr| self.admit_merged(it, &row, &columns, *first_slot, is_join);
            let Some(admitted) = readers[..barred].iter().map(admit).collect::<Result<Option<Vec<_>>>>()? else {
                continue;
            };
            self.count_nodes(added)?;
            *hides_rows |= hides;
            let mut settled = Vec::new();
            for (reader, Admitted { condition, settling }) in readers.drain(..barred).zip(admitted) {
                *reader = condition;
                settled.extend(settling);
            }
            self.count_nodes(settled.iter().map(Expr::nodes).sum())?;
            readers.into_iter().for_each(|reader| substitute(reader, &row, &columns));
            let Part::Source(Source::Select(inner)) = sources.list.remove(at).part else {
                unreachable!("it is simple")
            };
            let Source::Unplanned(members) = inner.source else { unreachable!("it is simple") };
            sources.list.splice(at..at, members.list);
            // Its own conditions come first, since they may keep a row from an expression that fails.
            *filter = conjunction(
                inner.filter.into_iter().chain(members.conditions).chain(filter.take()).chain(settled).collect(),
            );
        }
        Ok(())
    }

    /// A `condition` of a query, as it is to be once that has taken in a view that hides rows.
    fn admit_merged(
        &mut self,
        condition: &Expr,
        row: &Range<Slot>,
        columns: &[Expr],
        first_slot: Slot,
        is_join: bool,
    ) -> Result<Option<Admitted>> {
        let (mut terms, mut settling) = (Vec::new(), Vec::new());
        for mut term in terms_of(condition).into_iter().cloned() {
            if is_join || !term.is_steady(&|slot| row.contains(&slot)) {
                substitute(&mut term, row, columns);
                let Some(admitted) = self.admit(term, &(first_slot..Slot::MAX))? else { return Ok(None) };
                term = admitted.condition;
                settling.extend(admitted.settling);
            }
            terms.push(term);
        }
        Ok(Some(Admitted { condition: conjunction(terms).unwrap_or(Expr::And(vec![])), settling }))
    }
}

/// The source at this place, if it does no more than join, filter and compute, and no other source stands in the way.
fn simple_query(sources: &Sources, at: usize, first_slot: Slot) -> Option<&Select> {
    let joined @ Joined { part: Part::Source(Source::Select(inner)), .. } = &sources.list[at] else { return None };
    let Source::Unplanned(members) = &inner.source else { return None };
    let is_lateral = joined.reads.iter().any(|slot| (first_slot..inner.first_slot).contains(slot));
    let is_read = sources.list.iter().flat_map(|other| &other.reads).any(|slot| joined.row.contains(slot));
    // Its rows could be kept for the whole statement, and so must theirs.
    let loses = joined.may_be_kept && !members.list.iter().all(|member| member.may_be_kept);
    let fits = !loses && !members.list.is_empty() && sources.count() + members.count() <= SOURCES_MAX;
    (has_only(inner, &[Where]) && joined.is_repeatable && !joined.optional && !is_lateral && !is_read && fits)
        .then_some(inner)
}

/// How many nodes [`substitute`] would add to `readers`, unless that is too many.
pub fn nodes_added<'expr>(
    readers: impl Iterator<Item = &'expr Expr>,
    row: &Range<Slot>,
    columns: &[Expr],
) -> Option<usize> {
    let (mut left, mut added) = (Vec::from_iter(readers), 0);
    while let Some(expr) = left.pop() {
        left.extend(expr.children());
        let mut nodes = 0;
        for slot in slots_read_by_itself(expr, row) {
            nodes += columns[slot - row.start].nodes() + 1;
        }
        added += nodes;
        if nodes > SUBSTITUTE_NODES_MAX || added > ADDED_NODES_MAX {
            return None;
        }
    }
    Some(added)
}

/// Has `expr` compute the `columns` that it would read from `row`.
pub fn substitute(expr: &mut Expr, row: &Range<Slot>, columns: &[Expr]) {
    match expr {
        Expr::Slot(slot) if row.contains(slot) => *expr = columns[*slot - row.start].clone(),
        // It has been planned, and finds them in their slots.
        Expr::Subquery(_) => {
            for slot in slots_read_by_itself(expr, row) {
                *expr =
                    Expr::Let(slot, Box::new([columns[slot - row.start].clone(), std::mem::replace(expr, Expr::NULL)]));
            }
        }
        _ => expr.children_mut().iter_mut().for_each(|child| substitute(child, row, columns)),
    }
}

fn slots_read_by_itself(expr: &Expr, row: &Range<Slot>) -> BTreeSet<Slot> {
    let slots = match expr {
        Expr::Slot(slot) => std::slice::from_ref(slot),
        Expr::Subquery(subquery) => &subquery.outer,
        _ => &[],
    };
    slots.iter().copied().filter(|slot| row.contains(slot)).collect()
}
