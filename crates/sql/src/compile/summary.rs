//! Works out how much of each row a scan needs, so that it does not wait for other sites' writes to the rest.
//!
//! A column that the query never mentions is dropped. An integer column that it only compares with values that stay the
//! same throughout the query is clamped: `free > 0` needs no more than whether `free` is 0 or less, or 1 or more. Any
//! other column is needed whole.
//!
//! The compiler records each reference to a column, and each comparison that a reference is an operand of. A column is
//! clamped only if the two counts agree, so a use that this module does not know of makes it whole. Whoever
//! uses one compiled reference several times must therefore record it as often.

use tidemark_base::{Detail, Summary};

use crate::plan::{Comparison, Expr, Needs, Scan, Select, Slot, Source};

/// The other operand is copied, and computed once more for each scan, so it must be small.
const OPERAND_NODES_MAX: usize = 32;

/// A reference to a column that is an operand of a comparison, as in `slot comparison other`.
pub struct Compared {
    pub slot: Slot,
    pub comparison: Comparison,
    pub other: Expr,
}

impl Compared {
    /// Those of the two operands that are in slots, and are compared with something that costs no read.
    pub fn of(comparison: Comparison, [left, right]: &[Expr; 2]) -> impl Iterator<Item = Self> {
        [(left, comparison, right), (right, comparison.mirrored(), left)].into_iter().filter_map(
            |(column, comparison, other)| {
                let slot = column
                    .as_slot()
                    .filter(|_| size(other) <= OPERAND_NODES_MAX && other.reads_no_table() && !other.is_volatile())?;
                Some(Self { slot, comparison, other: other.clone() })
            },
        )
    }

    /// For `IS NULL`. Clamping keeps NULL apart from every number, so the narrowest range will do.
    pub fn with_null(slot: Slot) -> Self {
        Self { slot, comparison: Comparison::Greater, other: Expr::Constant(0.into()) }
    }
}

/// `references` and `comparisons` are the query's. The slots below `first_slot` do not change while it runs: they hold
/// parameters, variables, and the rows of the queries around it.
pub fn plan_summaries(select: &mut Select, references: &[Slot], comparisons: &[Compared], first_slot: Slot) {
    let (mut first, mut sources) = ((!select.for_update).then_some(&mut select.source), Vec::new());
    while let Some(source) = first.take().or_else(|| sources.pop()) {
        match source {
            Source::Table(scan) => scan.needs = needs(scan, references, comparisons, first_slot).map(Box::new),
            Source::Join(inputs) => sources.extend(inputs.iter_mut().map(|input| &mut input.source)),
            Source::FullJoin(join) => sources.extend(join.sides.iter_mut().flatten().map(|input| &mut input.source)),
            _ => {}
        }
    }
}

fn needs(scan: &Scan, references: &[Slot], comparisons: &[Compared], first_slot: Slot) -> Option<Needs> {
    let uses = |column: usize| references.iter().filter(|&&slot| slot == scan.row + column).count();
    let uses_version = uses(scan.table.columns.len()) > 0;
    if scan.index.is_some() || uses_version {
        return None;
    }
    let (mut fixed, mut compared) = (Summary::default(), Vec::new());
    for ((&column, number), _) in
        scan.table.stored.iter().zip(0u16..).zip(&scan.decodes).filter(|(_, decodes)| **decodes)
    {
        let is_known_ahead =
            |one: &&Compared| one.slot == scan.row + column && one.other.is_steady(&|slot| slot >= first_slot);
        let known: Vec<_> = comparisons.iter().filter(is_known_ahead).collect();
        if !scan.table.columns[column].of.is_integer() || known.len() != uses(column) {
            fixed.keep(number, Detail::Whole);
            continue;
        }
        for Compared { comparison, other, .. } in known {
            match other.as_constant() {
                Some(value) => comparison.keep_enough(&mut fixed, number, value),
                None => compared.push((number, *comparison, other.clone())),
            }
        }
    }
    Some(Needs { fixed, compared })
}

fn size(expr: &Expr) -> usize {
    1 + expr.children().iter().map(size).sum::<usize>()
}
