//! Fetches columns of one row by its primary key, as most of an ORM's queries do, with no [`Machine`](super::Machine).
//!
//! It makes the same one read as the machine would. This only recognizes: a query, a session or a row with anything more to it is left
//! to the machine.

use tidemark_base::{Access, Fragment};
use tidemark_value::{ChangedSettings, Value, array, key};

use super::expr::Values;
use super::scan::LARGE_ROW_BYTES;
use super::{BYTES_PER_EIGHTH, ROW_UNITS, RUN_UNITS};
use crate::error::Result;
use crate::plan::{Action, Choice, Data, Expr, Plan, Scan, Select, Source};
use crate::setting::{BUSY_COLUMNS, COUNTERS, WRITE_OWNERS};
use crate::{Answer, Caller, Tag, counters};

/// Larger parameters, constants and answers are for the machine to pay for.
const VALUE_BYTES_MAX: usize = 512;
const COLUMNS_MAX: usize = 128;
/// About what the machine would spend, beside the read and the row's bytes.
const UNITS: usize = 3;

/// Whether [`fetch`] knows this plan.
pub fn is_by_key(plan: &Plan) -> bool {
    let Some((select, scan)) = parts(plan) else { return false };
    let Some((owner, columns)) = scan.whole_key() else { return false };
    // With no `..`, so that a new field must be thought about here.
    #[rustfmt::skip]
    let Select {
        guard: None, filter: None, keeps_snapshot: false, hides_rows: false, for_update: false, locks: None, grouping: None,
        expansion: None, late: None, distinct: false, leading: None, offset: None,
        outputs, width, sort, limit, memos, reaches, claims,
        source: _, row: _, first_slot: _, plain_locks: _, picks_among_ties: _, distinct_on: _, presorted: _, direction: _, stops_early: _, outline: _,
    } = select else { return false };
    #[rustfmt::skip]
    let Scan {
        index: None, turn: None, guard: None, owner_filter: None, expected_version: None,
        table, row, arms, needs,
        admitted: _, probes: _, limits_each_range: _, is_retested: _, is_covered: _, decodes_key: _, decodes: _, numbers: _,
    } = scan else { return false };
    let parameters = &plan.description.parameters;
    let is_given = |expr: &Expr| match expr {
        Expr::Slot(slot) => *slot < parameters.len(),
        Expr::Constant(value) => value.footprint() <= 8 * VALUE_BYTES_MAX,
        _ => false,
    };
    let is_simple =
        |expr: &Expr| is_given(expr) || matches!(expr, Expr::Element(operands) if operands.iter().all(is_given));
    let column_of = |expr: &Expr| if let Expr::Slot(slot) = expr { slot.checked_sub(*row) } else { None };
    let shown = outputs.iter().map(column_of).collect::<Option<std::collections::BTreeSet<_>>>();
    is_simple(owner)
        && columns.iter().all(|(Choice::One(expr) | Choice::AnyOf(expr))| is_simple(expr))
        // Each is moved into the answer, so none may come twice.
        && shown.is_some_and(|shown| shown.len() == *width && shown.last() < Some(&table.columns.len()))
        && outputs.len() == *width
        && matches!(limit, None | Some(Expr::Constant(Value::Int(1..))))
        && sort.is_empty()
        && memos.is_empty()
        && reaches.is_empty() && claims.is_empty()
        && arms.is_empty()
        && needs.as_ref().is_none_or(|needs| needs.compared.is_empty())
        && table.columns.len() <= COLUMNS_MAX
        && !table.awaits_restore
        && table.is_populated.is_none()
        && parameters.iter().all(|of| of.user().is_none())
        && plan.routines.is_empty()
        && plan.hidden_version.is_none()
}

/// Runs a plan that [`is_by_key`], or gives nothing.
pub fn fetch(
    plan: &Plan,
    parameters: &[Value],
    caller: &Caller,
    settings: Option<&ChangedSettings>,
    access: &mut dyn Access,
) -> Result<Option<Answer>> {
    let Some((select, scan)) = parts(plan) else { return Ok(None) };
    let is_plain = caller.rows_max.is_none()
        && parameters.len() == plan.description.parameters.len()
        && parameters.iter().all(|value| matches!(value, Value::Int(_)) || value.footprint() <= VALUE_BYTES_MAX)
        && settings.into_iter().flatten().all(|(name, value)| match name.as_str() {
            COUNTERS => counters::of_table(COUNTERS, value, &scan.table, access).is_ok_and(|all| all.is_empty()),
            name => name != BUSY_COLUMNS && name != WRITE_OWNERS,
        });
    if !is_plain {
        return Ok(None);
    }
    plan.assumes.check(settings)?;
    caller.grantee.map_or(Ok(()), |grantee| grantee.check(plan.all_requirements()))?;
    let (mut rows, mut units) = (Vec::new(), UNITS + select.width / 8);
    if let Some(key) = key_of(scan, parameters, access)
        && let Some(found) = match &scan.needs {
            Some(needs) => access.get_summary(&key, &needs.fixed)?,
            None => access.get(&key)?,
        }
    {
        if found.value.len() > LARGE_ROW_BYTES {
            return Ok(None);
        }
        let mut row = Values::new();
        row.resize_with(scan.table.columns.len(), || Value::Null);
        if scan.decodes_key {
            scan.table.decode_key(&key, access.placement(), &mut row)?;
        }
        scan.table.decode_value(&found.value, scan.decodes.iter().copied(), &mut row)?;
        let take = |output: &Expr| match output {
            Expr::Slot(slot) => std::mem::take(&mut row[slot - scan.row]),
            _ => unreachable!("it shows only columns"),
        };
        rows = vec![select.outputs.iter().map(take).collect()];
        units += found.value.len() / BYTES_PER_EIGHTH / 8;
    }
    access.spend(units as u32)?;
    plan.wear.iter().for_each(|wear| wear.add(RUN_UNITS + ROW_UNITS));
    let (description, tag) = (plan.description.clone(), Tag::Select(rows.len() as u64));
    let (spool, cut, notices, won, unvalidated, shown) = Default::default();
    Ok(Some(Answer {
        description,
        rows,
        spool,
        cut,
        tag,
        notices,
        won,
        unvalidated,
        shown,
        has_locked_counter: false,
        executed: None,
        locks_rows: false,
    }))
}

#[inline]
fn parts(plan: &Plan) -> Option<(&Select, &Scan)> {
    let Action::Data(Data::Select(select @ Select { source: Source::Table(scan), .. })) = &plan.action else {
        return None;
    };
    Some((select, scan))
}

/// None if the values cannot be a key.
fn key_of(scan: &Scan, parameters: &[Value], access: &dyn Access) -> Option<Vec<u8>> {
    let (owner, columns) = scan.whole_key()?;
    let owner = with_value(owner, parameters, |name| access.placement().owner_named(name.as_str()?))?;
    let mut key = Vec::with_capacity(64);
    key.extend_from_slice(&Fragment { table: scan.table.id, owner }.prefix());
    for Choice::One(expr) | Choice::AnyOf(expr) in columns {
        with_value(expr, parameters, |value| (!value.is_null()).then(|| key::encode(value, &mut key)))?;
    }
    Some(key)
}

#[inline]
fn with_value<T>(expr: &Expr, parameters: &[Value], take: impl FnOnce(&Value) -> T) -> T {
    let element;
    take(match expr {
        Expr::Element(operands) => {
            element = array::subscript(given(&operands[0], parameters), given(&operands[1], parameters));
            &element
        }
        _ => given(expr, parameters),
    })
}

fn given<'value>(expr: &'value Expr, parameters: &'value [Value]) -> &'value Value {
    match expr {
        Expr::Slot(slot) => &parameters[*slot],
        Expr::Constant(value) => value,
        _ => unreachable!("its key is made of parameters and constants"),
    }
}
