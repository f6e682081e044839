//! What share of its rows a condition lets pass.
//!
//! Terms that compare a table's columns with constants are tried on its sample, all those of one column together. The others go by
//! how often two rows are equal in a column, or by fixed shares.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

use crate::catalog::Table;
use crate::compile::Compiler;
use crate::compile::terms::terms_of;
use crate::error::Result;
use crate::plan::{Comparison, Expr, Slot};
use crate::sampling::Sample;

/// A smaller table is planned as if it were this large, and as if nothing were known of its values. It may be about to grow.
const ROWS_MIN: f64 = 100.0;
const SAMPLED_ROWS_MIN: usize = 30;
/// With fewer rows of a sample passing, their share says little.
const HITS_MIN: usize = 3;
/// The largest condition that is tried on a sample.
const TRIED_NODES_MAX: usize = 64;

const EQUAL: f64 = 0.01;
/// For a bound whose value is not known. It is low, since an index that is wrongly used costs less than one that is wrongly shunned.
const BOUNDED: f64 = 0.05;
/// For the same reason, the most that an index is expected to give for a value that is not known.
const SOUGHT_MAX: f64 = 0.05;
const OTHER: f64 = 0.3;

/// The questions that have no condition.
const ROWS: u64 = 0;
const OWNERS: u64 = 1;
const FIRST_COLUMN: u64 = 2;

impl Compiler<'_> {
    pub(super) fn rows_in(&mut self, table: &Table) -> Result<f64> {
        self.ask(table, ROWS, |sample| sample.rows.max(ROWS_MIN))
    }

    /// How many owners' rows this site has.
    pub(super) fn owners(&mut self, table: &Table) -> Result<f64> {
        let count = self.catalog.access.owners(table.id).len();
        self.ask(table, OWNERS, |_| count as f64)
    }

    /// The chance that two rows are equal in `column`, if that is a table's.
    pub(super) fn chance_of_equality(&mut self, column: &Expr) -> Result<Option<f64>> {
        let column = if let Expr::Cast(_, column) = column { column } else { column };
        let Some((table, column)) = column.as_slot().and_then(|slot| self.column_at(slot)) else { return Ok(None) };
        let is_key = |key: &[usize]| key == [column] || table.home.is_some() && key[1..] == [column];
        if is_key(&table.key)
            || table
                .indexes
                .iter()
                .any(|it| it.is_unique() && it.is_in_force() && !it.has_texts() && it.columns == [column])
        {
            return Ok(Some(1.0 / self.rows_in(&table)?));
        }
        let is_owner = column == table.key[0];
        let values = |sample: &Sample| match sample.len() < SAMPLED_ROWS_MIN {
            true => {
                if is_owner {
                    1.0
                } else {
                    1.0 / EQUAL
                }
            }
            false => 1.0 / sample.chance_of_equality(column),
        };
        Ok(Some(1.0 / self.ask(&table, FIRST_COLUMN + column as u64, values)?))
    }

    /// The chance that two values are equal, if either is a table's column. The one with fewer values is taken to have only the other's.
    pub(super) fn chance_of_match(&mut self, one: &Expr, other: &Expr) -> Result<Option<f64>> {
        Ok([self.chance_of_equality(one)?, self.chance_of_equality(other)?].into_iter().flatten().reduce(f64::min))
    }

    /// The share of rows that pass all `terms`, which are the keys of a scan if `are_sought`.
    pub(super) fn selectivity(&mut self, terms: &[&Expr], are_sought: bool) -> Result<f64> {
        let (mut share, mut by_column) = (1.0, BTreeMap::<Slot, Vec<&Expr>>::new());
        for term in terms.iter().flat_map(|term| terms_of(term)).filter(|term| !matches!(term, Expr::Settle(_))) {
            self.make_effort(2)?;
            match self.first_column(term) {
                Some(slot) => by_column.entry(slot).or_default().push(term),
                None => share *= self.untried(term, are_sought)?,
            }
        }
        for (slot, terms) in by_column {
            share *= self.tried(slot, &terms)?;
        }
        Ok(share)
    }

    /// The first column that `term` reads, if it can be tried on a sample of that column's table.
    fn first_column(&self, term: &Expr) -> Option<Slot> {
        let (mut left, mut first, mut nodes) = (vec![term], None, 0);
        while let Some(expr) = left.pop() {
            nodes += 1 + expr.as_constant().and_then(|value| value.as_array()).map_or(0, <[_]>::len);
            match expr {
                _ if nodes > TRIED_NODES_MAX => return None,
                Expr::Slot(slot) => {
                    let row = slot - self.column_at(*slot)?.1;
                    first.get_or_insert((*slot, row)).1.eq(&row).then_some(())?;
                }
                Expr::Constant(_) | Expr::Not(_) | Expr::And(_) | Expr::Or(_) | Expr::Coalesce(_) => {}
                Expr::Compare(..) | Expr::Same(_) | Expr::Member { .. } => {}
                _ => return None,
            }
            left.extend(expr.children());
        }
        first.map(|(slot, _)| slot)
    }

    fn tried(&mut self, slot: Slot, terms: &[&Expr]) -> Result<f64> {
        let (table, column) = self.column_at(slot).expect("the caller has found it");
        let (row, mut question, mut left) = (slot - column, DefaultHasher::new(), terms.to_vec());
        while let Some(expr) = left.pop() {
            (discriminant(expr), expr.as_slot().map(|slot| slot - row), expr.as_constant()).hash(&mut question);
            if let Expr::Compare(comparison, _) = expr {
                discriminant(comparison).hash(&mut question);
            }
            left.extend(expr.children());
        }
        let values = terms.iter().find_map(|term| match term {
            Expr::Compare(Comparison::Equal, _) => Some(1),
            Expr::Member { operands, .. } => Some(operands[1].as_constant()?.as_array()?.len()),
            _ => None,
        });
        let is_owner = column == table.key[0];
        let share = |sample: &Sample| {
            if sample.len() < SAMPLED_ROWS_MIN {
                return if is_owner { 1.0 } else { values.map_or(OTHER, |values| EQUAL * values as f64) };
            }
            let passes = |values: &[_], term: &Expr| {
                term.value_given(&|slot| values.get(slot - row).cloned()).is_some_and(|it| it.as_bool() == Some(true))
            };
            let (share, hits) = sample.share(|values| terms.iter().all(|term| passes(values, term)));
            let unseen = share + 0.5 / sample.len() as f64;
            match values {
                _ if hits >= HITS_MIN => share,
                Some(values) => unseen.min(values as f64 * sample.chance_of_equality(column)),
                None => unseen,
            }
        };
        Ok(1.0 / self.ask(&table, question.finish(), |sample| 1.0 / share(sample).max(1e-12))?)
    }

    fn untried(&mut self, term: &Expr, is_sought: bool) -> Result<f64> {
        let cap = if is_sought { SOUGHT_MAX } else { 1.0 };
        let is_owner = |this: &Self, side: &Expr| {
            side.as_slot().and_then(|slot| this.column_at(slot)).is_some_and(|(table, column)| table.key[0] == column)
        };
        Ok(match (term, term.children()) {
            (Expr::Compare(Comparison::Equal, _) | Expr::Same(_), [one, other]) => {
                let is_join = self.chance_of_equality(one)?.is_some() && self.chance_of_equality(other)?.is_some();
                let cap = if is_join || is_owner(self, one) { 1.0 } else { cap };
                self.chance_of_match(one, other)?.unwrap_or(EQUAL).min(cap)
            }
            (Expr::Member { .. }, [column, array]) => {
                let each = self.chance_of_equality(column)?.unwrap_or(EQUAL);
                (each * self.elements(array)?).min(1.0)
            }
            (Expr::Compare(Comparison::NotEqual, _), _) => 1.0 - EQUAL,
            (Expr::Compare(..), _) => {
                if is_sought {
                    BOUNDED
                } else {
                    OTHER
                }
            }
            (Expr::Not(_), [inner]) => (1.0 - self.selectivity(&[inner], false)?).max(OTHER),
            (Expr::Or(_), arms) if arms.len() <= TRIED_NODES_MAX => {
                let shares = arms.iter().map(|arm| self.selectivity(&[arm], is_sought));
                shares.sum::<Result<f64>>()?.min(1.0)
            }
            (Expr::Builtin(builtin), _) if builtin.name.starts_with('~') => BOUNDED,
            (Expr::Constant(_) | Expr::RowMember(_), _) => 1.0,
            _ => OTHER,
        })
    }

    fn ask(&mut self, table: &Table, question: u64, answer: impl FnOnce(&Sample) -> f64) -> Result<f64> {
        self.planning.oracle.ask((table, question), self.catalog.access, answer)
    }
}
