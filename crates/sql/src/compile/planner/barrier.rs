//! Keeps the rows that a view leaves out from its reader's expressions.
//!
//! A role may be granted a view and not its tables. A condition such as `secret::int = 0` would show it a hidden row in an error, if that
//! were tested before the view's own. So would `price = 7 AND id = 1 / 0`, by whether the division is reached.
//!
//! So nothing of the reader's may fail, or call a function, once such a view has begun to read rows. It lets in only comparisons, and
//! a value that they compare with is **settled** first: computed before any row is read.

use std::collections::BTreeSet;
use std::ops::Range;

use tidemark_value::Type;

use super::clauses::Clause::*;
use super::clauses::has_only;
use crate::compile::Compiler;
use crate::compile::terms::{conjunction, split_terms};
use crate::error::Result;
use crate::plan::{Comparison, Expr, Joined, Part, Select, Slot, Source, Sources, SubqueryKind};
use crate::stack;

/// A reader's condition, in the form that may be tested on hidden rows.
pub struct Admitted {
    pub condition: Expr,
    /// An [`Expr::Settle`] for each of its values, for the view's `WHERE`. They read no row, so they are tested first.
    pub settling: Vec<Expr>,
}

impl Compiler<'_> {
    /// None if `condition` must wait for the view's result. The slots in `rows` are those that a hidden row may fill.
    pub(super) fn admit(&mut self, condition: Expr, rows: &Range<Slot>) -> Result<Option<Admitted>> {
        let (mut terms, mut settling) = (Vec::new(), Vec::new());
        split_terms(condition, &mut terms);
        for term in terms.iter_mut().filter(|term| !never_fails(term) && !matches!(term, Expr::Settle(_))) {
            let may_seek = self.may_seek_by(term, rows);
            let is_free = |value: &Expr| value.is_steady(&|slot| rows.contains(&slot));
            let values = match term {
                _ if is_free(term) => std::slice::from_mut(term),
                Expr::Compare(..) | Expr::Same(_) | Expr::Member { .. } | Expr::RowMember(_) => term.children_mut(),
                _ => return Ok(None),
            };
            for value in values.iter_mut().filter(|value| !never_fails(value)) {
                // It may fail although no row would have reached it. PostgreSQL risks that for a parameter, and in order to seek.
                let is_fixed = value.is_steady(&|slot| slot >= self.planning.first_slot);
                let is_parameter = is_fixed && !value.has_part(&|part| matches!(part, Expr::Subquery(_)));
                if !is_free(value) || !is_parameter && !may_seek {
                    return Ok(None);
                }
                if may_call_again(value) {
                    if !is_fixed || self.memos.is_none() {
                        return Ok(None);
                    }
                    *value = self.computed_once(value.clone())?;
                }
                self.forget_semi_joins(value);
                settling.push(Expr::Settle(Box::new(value.clone())));
            }
        }
        Ok(Some(Admitted { condition: conjunction(terms).unwrap_or(Expr::And(vec![])), settling }))
    }

    /// Whether `term` compares a column that a key or an index may have.
    fn may_seek_by(&self, term: &Expr, rows: &Range<Slot>) -> bool {
        let mut slots = BTreeSet::new();
        term.add_slots_read(&mut slots);
        let is_key = |&slot: &Slot| {
            self.column_at(slot).is_none_or(|(table, at)| {
                table.key.contains(&at) || table.indexes.iter().any(|index| index.columns.contains(&at))
            })
        };
        !matches!(term, Expr::Compare(Comparison::NotEqual, _)) && slots.range(rows.clone()).any(is_key)
    }

    fn computed_once(&mut self, value: Expr) -> Result<Expr> {
        let first = self.allocate(0);
        let select = Select { outputs: vec![value], width: 1, ..Select::all_of(Source::Nothing, first..first) };
        self.replanned(select, SubqueryKind::Scalar, vec![])
    }
}

/// Whether a view's query may leave out some rows of its tables.
pub fn hides_rows(query: &Select) -> bool {
    let is_table = |joined: &Joined| matches!(joined.part, Part::Source(Source::Table(_)));
    let is_one_table =
        matches!(&query.source, Source::Unplanned(sources) if matches!(&sources.list[..], [only] if is_table(only)));
    !is_one_table || !has_only(query, &[Groups, Windows, Distinct, Order, Lock, Memos])
}

/// Whether a view might show a further row or value, if some other row were not read. Totals in its own outputs do not count.
pub fn may_hide_by_other_rows(view: &Select) -> bool {
    !only_adds_rows(view, true)
}

fn only_adds_rows(query: &Select, is_outermost: bool) -> bool {
    fn reads_nothing(expr: &Expr) -> bool {
        !matches!(expr, Expr::Subquery(_) | Expr::Call { .. }) && expr.children().iter().all(reads_nothing)
    }
    let Source::Unplanned(sources) = &query.source else { return false };
    let keeps_all = is_outermost && query.filter.is_none() && sources.conditions.is_empty();
    let only_adds = |joined: &Joined| match &joined.part {
        _ if joined.optional && !keeps_all || !joined.on.iter().all(reads_nothing) => false,
        Part::Source(Source::Table(_)) => true,
        Part::Source(Source::Select(inner)) => stack::with_stack(|| only_adds_rows(inner, false)),
        _ => false,
    };
    let clauses: &[_] = if is_outermost { &[Groups, Windows] } else { &[] };
    has_only(query, &[clauses, &[Where, Sets, Distinct, Order, Lock]].concat())
        && query.exprs().chain(&sources.conditions).all(reads_nothing)
        && sources.list.iter().all(only_adds)
}

/// Whether a source of the reader's tells nothing by being read, so that a hidden row may lead to it.
pub fn is_silent(joined: &Joined) -> bool {
    let are_silent = |sources: &Sources| {
        let mut conditions = sources.conditions.iter().chain(sources.list.iter().flat_map(|it| &it.on));
        conditions.all(never_fails) && stack::with_stack(|| sources.list.iter().all(is_silent))
    };
    match &joined.part {
        Part::Source(Source::Table(_)) => true,
        Part::Source(Source::Values(rows)) => rows.iter().flatten().all(never_fails),
        Part::Source(Source::Select(query)) => {
            matches!(&query.source, Source::Unplanned(sources) if are_silent(sources))
                && has_only(query, &[Where, Distinct, DistinctOn, Order])
                && query.exprs().all(never_fails)
        }
        Part::Group(sources) => are_silent(sources),
        Part::Source(_) | Part::Full(..) => false,
    }
}

/// Whether `expr` can neither fail nor call a function.
pub fn never_fails(expr: &Expr) -> bool {
    is_total(expr) && expr.children().iter().all(never_fails)
}

/// Whether it may run a user's function each time that it is evaluated.
pub fn may_call_again(expr: &Expr) -> bool {
    expr.has_part(&|part| matches!(part, Expr::Call { .. }) || matches!(part, Expr::Subquery(it) if it.memo.is_none()))
}

/// Whether `expr` only compares the values in `row`, so that it neither fails on one nor tells equal ones apart.
pub fn only_compares(expr: &Expr, row: &Range<Slot>) -> bool {
    // The row decides which of their arms are reached.
    let has_arms = matches!(expr, Expr::And(_) | Expr::Or(_) | Expr::Coalesce(_) | Expr::Case(_));
    let is_plain = |part: &Expr| if has_arms { never_fails(part) } else { only_compares(part, row) };
    is_total(expr) && expr.children().iter().all(is_plain) || expr.is_steady(&|slot| row.contains(&slot))
}

/// Whether it has a result for any operands, and the same for equal ones.
pub fn is_total(expr: &Expr) -> bool {
    match expr {
        Expr::Slot(_) | Expr::Constant(_) => true,
        Expr::Compare(..) | Expr::Same(_) | Expr::Member { .. } | Expr::RowMember(_) => true,
        Expr::And(_) | Expr::Or(_) | Expr::Not(_) | Expr::Coalesce(_) | Expr::Case(_) => true,
        Expr::Cast(cast, _) => {
            matches!((cast.from, cast.to), (Type::Date | Type::Timestamp, Type::Timestamp | Type::Timestamptz))
        }
        // It would see the padding of a `character(n)`.
        Expr::Builtin(like) if like.name == "~~" && like.function.arguments[0] != Type::Bpchar => {
            like.arguments[1].as_constant().and_then(|it| it.as_str()).is_some_and(|pattern| !pattern.contains('\\'))
        }
        _ => false,
    }
}
