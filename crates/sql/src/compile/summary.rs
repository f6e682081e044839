//! Works out how much of each row a scan needs, so that it does not wait for other sites' writes to the rest.
//!
//! A column that the plan never reads is dropped. An integer column that it only compares with values that stay the
//! same throughout the query is clamped: `free > 0` needs no more than whether `free` is 0 or less, or 1 or more. Any
//! other column is needed whole.

use tidemark_base::{Detail, Summary};

use crate::catalog::Table;
use crate::counters::is_number;
use crate::plan::{Comparison, Expr, Needs, NumberUse, Scan, Slot, Use};

/// The other operand is copied, and computed once more for each scan, so it must be small.
const OPERAND_NODES_MAX: usize = 32;

/// How `parent` compares its operand at this place, if it does, and with something that costs no read.
pub fn comparison_of(parent: &Expr, at: usize) -> Option<(Comparison, Expr)> {
    let other = parent.children().get(1usize.checked_sub(at)?)?;
    match parent {
        Expr::Compare(comparison, _)
            if other.nodes() <= OPERAND_NODES_MAX && other.reads_no_table() && !other.is_volatile() =>
        {
            Some((if at == 0 { *comparison } else { comparison.mirrored() }, other.clone()))
        }
        // Clamping keeps NULL apart from every number, so the narrowest range will do.
        Expr::Same(_) if other.as_constant().is_some_and(|value| value.is_null()) => {
            Some((Comparison::Greater, Expr::Constant(0.into())))
        }
        _ => None,
    }
}

/// `uses` gives those of each of the table's columns. The slots that `vary` may change while the scan's rows are in use.
pub fn needs<'uses>(scan: &Scan, uses: &dyn Fn(usize) -> &'uses [Use], vary: &impl Fn(Slot) -> bool) -> Option<Needs> {
    let uses_version = !uses(scan.table.columns.len()).is_empty();
    if scan.index.is_some() || uses_version {
        return None;
    }
    let (mut fixed, mut compared) = (Summary::default(), Vec::new());
    for ((&column, number), _) in
        scan.table.stored.iter().zip(0u16..).zip(&scan.decodes).filter(|(_, decodes)| **decodes)
    {
        let known = uses(column).iter().map(|one| one.compared.as_ref().filter(|(_, other)| other.is_steady(vary)));
        let Some(known) = known.collect::<Option<Vec<_>>>().filter(|_| scan.table.columns[column].of.is_integer())
        else {
            fixed.keep(number, Detail::Whole);
            continue;
        };
        for (comparison, other) in known {
            match other.as_constant() {
                Some(value) => comparison.keep_enough(&mut fixed, number, value),
                None => compared.push((number, *comparison, other.clone())),
            }
        }
    }
    Some(Needs { fixed, compared })
}

/// On the same terms.
pub fn numbers<'uses>(
    table: &Table,
    uses: &dyn Fn(usize) -> &'uses [Use],
    vary: &impl Fn(Slot) -> bool,
) -> Vec<NumberUse> {
    let number = |(&column, stored_as): (&usize, u16)| {
        let steady = |one: &Use| one.compared.clone().filter(|(_, other)| other.is_steady(vary));
        let compared = Vec::from_iter(uses(column).iter().filter_map(steady));
        let is_exact = uses(column).iter().filter(|one| one.is_operand).count() > compared.len();
        let is_shown = uses(column).iter().any(|one| one.is_shown);
        is_shown.then_some(NumberUse { column, stored_as, compared, is_exact })
    };
    table
        .stored
        .iter()
        .zip(0..)
        .filter(|&(&column, _)| is_number(table.columns[column].of))
        .filter_map(number)
        .collect()
}
