//! Tries `EXISTS` and `IN` in a `WHERE` from the other side.
//!
//! As they are written, `EXISTS` is asked for each outer row, and the subquery of `IN` is run once and whole. But a few inner rows
//! should rather lead to their outer rows, as `IN` lets them. And for a few outer rows, `EXISTS` need not read all the inner ones.

use std::sync::Arc;

use tidemark_value::Type;

use super::clauses::Clause::*;
use super::clauses::has_only;
use super::estimate::share_of;
use super::flatten::substitute;
use super::input::key_of;
use crate::compile::Compiler;
use crate::compile::terms::{conjunction, split_terms, terms_of};
use crate::error::Result;
use crate::plan::{Comparison, Expr, Part, Select, Source, Subquery, SubqueryKind};

/// How many of a query's terms are tried.
const TRIES_MAX: usize = 3;
/// What the other side must save, in microseconds. It may read other keys than the statement seems to name.
const HANDICAP: f64 = 1_000.0;

impl Compiler<'_> {
    /// Keeps a subquery as it is before it is planned, if it is simple enough to be turned round.
    pub fn note_semi_join(&mut self, select: &Select, kind: SubqueryKind) {
        let is_plain = has_only(select, &[Where, Distinct, Order]);
        // Its output would become a condition.
        let is_plain = is_plain && (!select.hides_rows || select.outputs.iter().all(super::barrier::never_fails));
        let has_sources = matches!(&select.source, Source::Unplanned(sources) if !sources.list.is_empty());
        if matches!(kind, SubqueryKind::Exists | SubqueryKind::SortedArray) && is_plain && has_sources {
            let plain = Select { distinct: false, sort: vec![], stops_early: true, ..select.clone() };
            self.planning.semi_joins.insert(select.outline, (kind, plain));
        }
    }

    /// Has the subqueries in `expr` run as they are written.
    pub(super) fn forget_semi_joins(&mut self, expr: &Expr) {
        match expr {
            Expr::Subquery(it) if it.kind != SubqueryKind::Scalar => {
                drop(self.planning.semi_joins.remove(&it.select.outline))
            }
            _ => expr.children().iter().for_each(|child| self.forget_semi_joins(child)),
        }
    }

    pub(super) fn plan_with_semi_joins(&mut self, select: &mut Select, wanted: f64) -> Result {
        let terms = select.filter.as_ref().map_or(vec![], terms_of);
        let tried =
            Vec::from_iter((0..terms.len()).filter(|&at| self.subquery_in(terms[at]).is_some()).take(TRIES_MAX));
        if tried.is_empty() || !self.planning.may_try_more() {
            return self.plan_as_written(select, wanted);
        }
        let mut terms = Vec::from_iter(terms.into_iter().cloned());
        let written = select.clone();
        self.plan_as_written(select, wanted)?;
        let has_one_row = matches!(&select.source, Source::Table(scan) if scan.whole_key().is_some());
        for at in tried {
            if has_one_row && matches!(terms[at], Expr::Subquery(_)) {
                continue;
            }
            let cost = self.cost_of_query(select, wanted)?;
            if cost < HANDICAP || !self.planning.may_try_more() {
                break;
            }
            let Some(turned) = self.turned(&terms[at], &terms, &written)? else { continue };
            let mut other_terms = terms.clone();
            other_terms[at] = turned;
            let mut other = Select { filter: conjunction(other_terms.clone()), ..written.clone() };
            self.plan_as_written(&mut other, wanted)?;
            if self.cost_of_query(&other, wanted)? + HANDICAP < cost {
                (*select, terms) = (other, other_terms);
            }
        }
        Ok(())
    }

    fn cost_of_query(&mut self, select: &Select, wanted: f64) -> Result<f64> {
        self.estimate_query(select).map(|estimate| estimate.cost(share_of(wanted, estimate.rows)))
    }

    /// The subquery of a term that is `EXISTS` on outer rows, or `IN` on none.
    fn subquery_in<'term>(&self, term: &'term Expr) -> Option<&'term Subquery> {
        let subquery = match (term, term.children()) {
            (Expr::Subquery(it), _) if it.kind == SubqueryKind::Exists && it.memo.is_none() => it,
            (Expr::Member { .. }, [Expr::Slot(slot), Expr::Subquery(it)])
                if it.memo.is_some() && *slot < it.select.first_slot =>
            {
                it
            }
            _ => return None,
        };
        let has_casts = subquery.casts.iter().any(|(_, cast)| !cast.is_identity());
        // One that has been turned is not turned back.
        let is_known = self.planning.semi_joins.get(&subquery.select.outline).is_some_and(|it| it.0 == subquery.kind);
        (!subquery.volatile && !has_casts && is_known).then_some(subquery)
    }

    /// A condition that passes the same rows of `outer` as `term`, which is one of its `terms`.
    fn turned(&mut self, term: &Expr, terms: &[Expr], outer: &Select) -> Result<Option<Expr>> {
        let Some(subquery) = self.subquery_in(term) else { return Ok(None) };
        let mut inner = self.planning.semi_joins[&subquery.select.outline].1.clone();
        self.make_effort(16 + inner.exprs().map(Expr::nodes).sum::<usize>())?;
        if let [sought @ Expr::Slot(slot), _] = term.children() {
            let equal = Expr::Compare(Comparison::Equal, Box::new([inner.outputs.swap_remove(0), sought.clone()]));
            inner.filter = conjunction(inner.filter.take().into_iter().chain([equal]).collect());
            (inner.outputs, inner.width) = (vec![], 0);
            return self.replanned(inner, SubqueryKind::Exists, vec![*slot]).map(Some);
        }
        let outer_slots = self.planning.first_slot..inner.first_slot;
        let is_inner = |expr: &Expr| expr.is_steady(&|slot| outer_slots.contains(&slot));
        let Source::Unplanned(sources) = &mut inner.source else { return Ok(None) };
        let are_tables = sources.list.iter().all(|joined| matches!(joined.part, Part::Source(Source::Table(_))));
        if !are_tables
            || !sources.all_conditions().into_iter().all(|condition| is_inner(condition))
            || self.memos.is_none()
        {
            return Ok(None);
        }
        let mut inner_terms = Vec::new();
        inner.filter.take().into_iter().for_each(|filter| split_terms(filter, &mut inner_terms));
        // An outer column that has only one value, as an owner often has, relates nothing.
        let is_fixed = |expr: &Expr| expr.nodes() < 8 && expr.is_steady(&|slot| slot >= self.planning.first_slot);
        let is_outer_column =
            |expr: &Expr| expr.as_slot().is_some_and(|slot| (outer.first_slot..inner.first_slot).contains(&slot));
        for [column, value] in terms.iter().filter_map(|term| key_of(term, &is_outer_column, &is_fixed)) {
            let slot = column.as_slot().expect("it is a column");
            if !self.column_at(slot).is_some_and(|(table, at)| are_equals_the_same(table.columns[at].of)) {
                continue;
            }
            inner_terms.iter_mut().for_each(|term| substitute(term, &(slot..slot + 1), std::slice::from_ref(value)));
        }
        let (own, related): (Vec<_>, Vec<_>) = inner_terms.into_iter().partition(is_inner);
        let is_key = |column: &Expr| {
            let found = column.as_slot().filter(|_| is_outer_column(column)).and_then(|slot| self.column_at(slot));
            found.is_some_and(|(table, at)| {
                at != table.key[0]
                    && (table.key.contains(&at) || table.indexes.iter().any(|it| it.columns.contains(&at)))
            })
        };
        let is_column = |side: &Expr| side.as_slot().is_some_and(|slot| slot >= inner.first_slot);
        let Some([here, there]) = related.iter().find_map(|term| key_of(term, &is_column, &is_key)) else {
            return Ok(None);
        };
        (inner.filter, inner.outputs, inner.width) = (conjunction(own), vec![here.clone()], 1);
        let values = self.replanned(inner, SubqueryKind::SortedArray, vec![])?;
        let member = Expr::Member { operands: Box::new([there.clone(), values]), sorted: true };
        Ok(conjunction([member].into_iter().chain((related.len() > 1).then(|| term.clone())).collect()))
    }

    pub(super) fn replanned(&mut self, mut select: Select, kind: SubqueryKind, outer: Vec<usize>) -> Result<Expr> {
        let uses = self.plan(&mut select, if kind == SubqueryKind::Exists { 1.0 } else { f64::INFINITY })?;
        let memo = outer.is_empty().then(|| self.allocate(2));
        self.memos.iter_mut().for_each(|memos| memos.extend(memo));
        Ok(Expr::Subquery(Arc::new(Subquery { kind, select, casts: vec![], outer, uses, volatile: false, memo })))
    }
}

/// Whether nothing can tell two equal values of this type apart, as it can 10 and 10.00, or 30 days and a month.
fn are_equals_the_same(of: Type) -> bool {
    matches!(
        of,
        Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Text | Type::Varchar | Type::Uuid | Type::Bytea
    ) || matches!(of, Type::Date | Type::Time | Type::Timestamp | Type::Timestamptz)
}
