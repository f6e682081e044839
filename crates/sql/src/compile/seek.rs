//! Works out which keys a condition leaves to a scan by the primary key, or by one index.
//!
//! It matters beyond speed. Whatever is read must be complete at this site, so a needless read of another owner's rows
//! can make a transaction wait for a distant port, or be refused.

use std::sync::Arc;

use tidemark_value::{Type, Value};

use super::implication::implies;
use super::seek_order::Freedom;
use super::terms::{conjunction, split_terms, terms_of};
use crate::catalog::{Index, IndexForm, Table};
use crate::plan::{Bound, Choice, Comparison, Expr, Probe, Scan, Slot};

/// The most probes that multiplying out `(a OR b) AND (c OR d)` may give. One long `OR` may give more.
const PROBES_MAX: usize = 256;
/// Each arm of such a long `OR` gets a copy of the other terms, so those must be few.
const REPEATED_TERMS_MAX: usize = 16;
/// And small. Multiplying out may copy this many nodes, and so many more for each arm.
const REPEATED_NODES_MAX: (usize, usize) = (16_384, 64);

static TRUE: Expr = Expr::Constant(Value::Bool(true));
static FALSE: Expr = Expr::Constant(Value::Bool(false));

/// What one term of a condition says about one key column.
#[derive(Clone, Copy)]
enum Constraint<'expr> {
    Compare(Comparison, &'expr Expr),
    Near(Comparison, &'expr Expr),
    /// `IS NOT DISTINCT FROM`, and so `IS NULL`.
    Same(&'expr Expr),
    AnyOf(&'expr Expr),
    Like(&'expr Expr),
}

/// How closely a condition pins down the rows of a scan. More is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Precision {
    names_owner: bool,
    /// Whether the columns that are known leave at most one row for each owner and choice of values.
    unique: bool,
    columns: usize,
    bounded: bool,
}

/// The best that the primary key or any index can do with `terms`.
pub fn precision(scan: &Scan, terms: Vec<&Expr>) -> Precision {
    ways(scan, &terms).map(|way| way.precision(terms.clone())).max().unwrap_or_default()
}

/// Whether any way to the rows reads fewer of an owner's with `terms` than with the `fewer`.
pub fn is_narrowed(scan: &Scan, terms: Vec<&Expr>, fewer: Vec<&Expr>) -> bool {
    !precision(scan, fewer.clone()).unique
        && ways(scan, &terms).any(|way| way.precision(terms.clone()).narrows(way.precision(fewer.clone())))
}

/// Narrows a scan by the way whose keys are best known, and has it decode only the key.
pub fn plan_lookup(scan: &mut Scan, filter: &mut Option<Expr>) {
    let terms = filter.as_ref().map_or(vec![], terms_of);
    let plain = ways(scan, &terms).filter(|way| !way.index().is_some_and(Index::has_texts));
    scan.index = plain.max_by_key(|way| way.precision(terms.clone())).and_then(|way| way.index);
    plan_keys(scan, filter);
    let last = scan.table.stored.iter().rposition(|column| scan.key()[..scan.unique_width()].contains(column));
    scan.decodes.truncate(last.map_or(0, |last| last + 1));
}

impl Precision {
    pub fn is_unique(self) -> bool {
        self.unique
    }

    pub fn seeks(self) -> bool {
        self.narrows(Self::default())
    }

    pub fn is_one_row(self) -> bool {
        self.names_owner && self.unique
    }

    /// Whether it reads fewer of an owner's rows than `other`.
    pub fn narrows(self, other: Self) -> bool {
        (self.unique, self.columns, self.bounded) > (other.unique, other.columns, other.bounded)
    }
}

impl Scan {
    /// Every column of every row.
    pub fn whole(table: Arc<Table>, row: Slot) -> Self {
        let owner = table.home.as_ref().map(|home| Choice::One(Expr::Constant(tidemark_value::Value::text(home))));
        Self {
            index: None,
            admitted: None,
            guard: None,
            probes: vec![Probe::whole(owner)],
            arms: vec![],
            is_covered: false,
            owner_filter: None,
            limits_each_range: false,
            turn: None,
            is_retested: false,
            decodes_key: true,
            decodes: vec![true; table.stored.len()],
            expected_version: None,
            needs: None,
            numbers: vec![],
            table,
            row,
        }
    }

    pub(super) fn precision(&self, terms: Vec<&Expr>) -> Precision {
        let of = |terms: &Vec<&Expr>| {
            let (Probe { owner, columns, nulls, bounds, .. }, _) = probe(self, terms);
            let unique = columns.len() + 1 >= self.unique_width() && nulls == 0;
            // Nothing is better than one row, so the way to it with the least work wins the tie.
            let (columns, bounded) = if unique { (0, false) } else { (columns.len(), !bounds.is_empty()) };
            Precision { names_owner: owner.is_some(), unique, columns, bounded }
        };
        alternatives(self, terms).iter().map(of).min().unwrap_or_default()
    }

    pub(super) fn version_demanded_by<'expr>(&self, term: &'expr Expr) -> Option<&'expr Expr> {
        let Expr::Compare(Comparison::Equal, operands) = term else { return None };
        let ([left, right], version) = (&**operands, Some(self.row + self.table.columns.len()));
        let fits = |(column, value): &(&Expr, &Expr)| {
            column.as_slot() == version && value.is_steady(&|slot| self.holds(slot)) && value.reads_no_table()
        };
        [(left, right), (right, left)].into_iter().find(fits).map(|(_, value)| value)
    }

    pub(super) fn holds(&self, slot: Slot) -> bool {
        (self.row..=self.row + self.table.columns.len()).contains(&slot)
    }

    /// Which key column `expr` is.
    pub fn key_position(&self, expr: &Expr) -> Option<usize> {
        let formulas = self.index().and_then(Index::formulas);
        self.key().iter().position(|&column| match column.checked_sub(IndexForm::FIRST_EXPRESSION) {
            None => expr.as_slot() == Some(self.row + column),
            Some(at) => formulas.is_some_and(|it| it.is_same(&it.expressions[at], expr, self.row)),
        })
    }

    fn constraint<'expr>(&self, term: &'expr Expr) -> Option<(usize, Constraint<'expr>)> {
        let on = |column: &Expr, value: &Expr| {
            self.key_position(column).filter(|_| value.is_steady(&|slot| self.holds(slot)))
        };
        let compared = |column: &Expr, comparison, value: &'expr Expr| match column {
            Expr::Cast(cast, operand)
                if self.key_position(column).is_none()
                    && matches!(
                        (cast.from, cast.to),
                        (Type::Date, Type::Timestamp) | (Type::Date | Type::Timestamp, Type::Timestamptz)
                    ) =>
            {
                Some((on(operand, value).filter(|&position| position > 0)?, Constraint::Near(comparison, value)))
            }
            _ => Some((on(column, value)?, Constraint::Compare(comparison, value))),
        };
        // Only an index can have NULLs.
        let nullable = |column: &Expr, value: &Expr| {
            let may_be_null = |&position: &usize| !self.is_never_null(position);
            on(column, value)
                .filter(|position| self.index.is_some() && (1..u32::BITS as usize).contains(position))
                .filter(may_be_null)
        };
        match (term, term.children()) {
            (Expr::Compare(Comparison::NotEqual, _), _) => None,
            (Expr::Compare(comparison, _), [left, right]) => {
                compared(left, *comparison, right).or_else(|| compared(right, comparison.mirrored(), left))
            }
            (Expr::Same(_), [left, right]) => [(left, right), (right, left)].into_iter().find_map(|(column, value)| {
                let is_null = value.as_constant().is_none_or(Value::is_null);
                let same =
                    nullable(column, value).filter(|_| is_null).map(|position| (position, Constraint::Same(value)));
                // Otherwise one side is not NULL, and that is as good as an equality.
                let is_equality = |&(position, _): &(usize, _)| !is_null || self.is_never_null(position);
                same.or_else(|| {
                    Some((on(column, value)?, Constraint::Compare(Comparison::Equal, value))).filter(is_equality)
                })
            }),
            (Expr::Slot(_), _) => compared(term, Comparison::Equal, &TRUE),
            (Expr::Not(_), [column @ Expr::Slot(_)]) => compared(column, Comparison::Equal, &FALSE),
            (Expr::Not(_), [Expr::Same(pair)]) if pair[1].as_constant().is_some_and(Value::is_null) => {
                Some((nullable(&pair[0], &TRUE)?, Constraint::Compare(Comparison::NotEqual, &TRUE)))
            }
            (Expr::Member { .. }, [column, array]) => Some((on(column, array)?, Constraint::AnyOf(array))),
            (Expr::Builtin(builtin), [column, pattern]) if matches!(&*builtin.name, "~~" | "^@" | "starts_with") => {
                let is_text = builtin.function.arguments[0] == Type::Text;
                Some((on(column, pattern).filter(|_| is_text)?, Constraint::Like(pattern)))
            }
            _ => None,
        }
    }
}

/// Whole scans of the same table that have all the rows which pass `terms`: by each index, the newest first, and then by the primary key.
pub fn ways(scan: &Scan, terms: &[&Expr]) -> impl Iterator<Item = Scan> {
    let has_all =
        move |index: &Index| !index.has_texts() || index.formulas().is_some_and(|it| implies(terms, it, scan.row));
    let is_usable = move |index: &Index| index.is_in_force() && !index.is_unbuilt && has_all(index);
    let usable = (0..scan.table.indexes.len()).rev().filter(move |&at| is_usable(&scan.table.indexes[at]));
    let indexes = usable.map(Some).chain([None]);
    indexes.map(|index| Scan { index, admitted: scan.admitted, ..Scan::whole(scan.table.clone(), scan.row) })
}

/// Narrows the scan, and takes out of the filter what it then need not test. Returns what is left of each key column.
pub fn plan_keys(scan: &mut Scan, filter: &mut Option<Expr>) -> Vec<Freedom> {
    let mut terms = Vec::new();
    filter.take().into_iter().for_each(|filter| split_terms(filter, &mut terms));
    let (guard, terms): (Vec<_>, Vec<_>) = terms.into_iter().partition(|term| term.is_steady(&|slot| scan.holds(slot)));
    let owner = scan.row + scan.table.key[0];
    let on_owner = terms.iter().filter(|term| term.is_steady(&|slot| scan.holds(slot) && slot != owner));
    let owner_filter = conjunction(on_owner.cloned().collect());

    let alternatives = alternatives(scan, terms.iter().collect());
    let (probes, mut exact): (Vec<_>, Vec<_>) = alternatives.iter().map(|terms| probe(scan, terms)).unzip();
    let is_retested = probes.len() != 1;
    // With one alternative, its terms are the condition's own, in order.
    let exact = if is_retested { vec![] } else { exact.remove(0) };
    scan.is_retested = is_retested;

    let mut freedom = vec![Freedom::Many; scan.key().len()];
    if let [only] = &probes[..] {
        freedom[..=only.columns.len()].fill(Freedom::OnePerRange);
    }
    if scan.table.home.is_some() {
        freedom[0] = Freedom::One;
    }
    let mut rest = Vec::new();
    for (index, term) in terms.into_iter().enumerate() {
        match scan.constraint(&term) {
            Some((at, Constraint::Compare(Comparison::Equal, _) | Constraint::Same(_))) => freedom[at] = Freedom::One,
            Some((at, _)) if freedom[at] == Freedom::Many => freedom[at] = Freedom::ManyButNull,
            _ => {}
        }
        if !exact.contains(&index) {
            rest.push(term);
        }
    }
    scan.owner_filter = owner_filter.filter(|_| probes.iter().any(|probe| probe.owner.is_none()));
    (scan.guard, scan.probes, *filter) = (conjunction(guard), probes, conjunction(rest));
    freedom
}

/// Multiplies out the `OR`s that help: every row that passes all of `terms` passes all the terms of one alternative.
fn alternatives<'expr>(scan: &Scan, terms: Vec<&'expr Expr>) -> Vec<Vec<&'expr Expr>> {
    let mut product = vec![terms.clone()];
    for term in terms {
        let Expr::Or(arms) = term else { continue };
        let factor: Vec<_> = arms.iter().flat_map(|arm| alternatives(scan, terms_of(arm))).collect();
        let helps = factor.iter().all(|arm| arm.iter().any(|term| scan.constraint(term).is_some()));
        let size = product.len() * factor.len();
        let affordable = size <= PROBES_MAX
            || product.len() == 1 && product[0].len() <= REPEATED_TERMS_MAX && factor.len() == arms.len();
        let copied = |all: &[Vec<&Expr>], times: usize| {
            let is_kept = |term: &&&Expr| scan.constraint(term).is_some() || term.is_steady(&|slot| scan.holds(slot));
            (times - 1) * all.iter().flatten().filter(is_kept).map(|term| term.nodes()).sum::<usize>()
        };
        let copied_max = REPEATED_NODES_MAX.0 + REPEATED_NODES_MAX.1 * factor.len();
        if helps
            && factor.len() > 1
            && affordable
            && copied(&product, factor.len()) + copied(&factor, product.len()) <= copied_max
        {
            product =
                product.iter().flat_map(|left| factor.iter().map(move |right| [&left[..], right].concat())).collect();
        }
    }
    product
}

/// The keys that `terms` allow, and the indexes of those terms that every one of these keys satisfies.
fn probe(scan: &Scan, terms: &[&Expr]) -> (Probe, Vec<usize>) {
    let constraints: Vec<_> =
        terms.iter().enumerate().filter_map(|(index, term)| Some((index, scan.constraint(term)?))).collect();
    let on = |position| {
        constraints.iter().filter(move |(_, (at, _))| *at == position).map(|&(index, (_, one))| (index, one))
    };
    let choice = |position| {
        let one = on(position).find_map(|(index, constraint)| match constraint {
            Constraint::Compare(Comparison::Equal, value) | Constraint::Same(value) => {
                Some((index, Choice::One(value.clone())))
            }
            _ => None,
        });
        one.or_else(|| {
            on(position).find_map(|(index, constraint)| match constraint {
                Constraint::AnyOf(array) => Some((index, Choice::AnyOf(array.clone()))),
                _ => None,
            })
        })
    };
    let (owner_term, owner) = match &scan.table.home {
        Some(home) => (None, Some(Choice::One(Expr::Constant(tidemark_value::Value::text(home))))),
        None => choice(0).unzip(),
    };
    let (mut exact, columns): (Vec<_>, Vec<_>) = (1..).map_while(choice).unzip();
    let takes_null = |at: usize| on(at + 1).any(|(index, it)| index == exact[at] && matches!(it, Constraint::Same(_)));
    let nulls = (0..columns.len()).filter(|&at| takes_null(at)).fold(0, |nulls, at| nulls | 1 << at);
    exact.extend(owner_term);
    let mut bounds = Vec::new();
    for (index, constraint) in on(columns.len() + 1) {
        match constraint {
            Constraint::Compare(comparison, value) => {
                bounds.push(Bound::Compare(comparison, value.clone()));
                exact.push(index);
            }
            Constraint::Like(pattern) => bounds.push(Bound::Like(pattern.clone())),
            Constraint::Near(comparison, value) => bounds.push(Bound::Near(comparison, value.clone())),
            Constraint::AnyOf(_) | Constraint::Same(_) => {}
        }
    }
    let guards = terms.iter().filter(|term| term.is_steady(&|slot| scan.holds(slot)) && term.reads_no_table());
    (Probe { guard: conjunction(guards.map(|&term| term.clone()).collect()), owner, columns, nulls, bounds }, exact)
}
