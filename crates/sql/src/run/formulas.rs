//! Works out a row's entry in an index. Writes, building, mending and the scans that stand in for an index all do it here.

use std::cell::Cell;
use tidemark_value::Zone;

use tidemark_base::{Access, Fragment, OwnerId};
use tidemark_value::{Context, Timestamp, Value};

use super::expr::Values;
use super::{Held, Machine};
use crate::catalog::{Index, IndexEntry, Table};
use crate::compile::formulas_of;
use crate::error::{Error, Result};

/// None if the index is partial, and leaves the row out. An error in its texts is left in the entry.
#[inline]
pub fn index_entry(
    table: &Table,
    index: &Index,
    owner: OwnerId,
    row: &[Value],
    access: &mut dyn Access,
) -> Result<Option<IndexEntry>> {
    if !index.has_texts() {
        return Ok(Some(index.entry(owner, row, &[])));
    }
    Ok(match Error::apart(computed(table, index, row, access))? {
        Ok(values) => values.map(|values| index.entry(owner, row, &values)),
        Err(error) => {
            let key = Fragment { table: index.id, owner }.key(&[]);
            Some(IndexEntry { key, unique_bytes: None, error: Some(Box::new(error)) })
        }
    })
}

/// `(a, lower(b))=(1, x)` for a row that has an entry.
pub fn describe_entry(table: &Table, index: &Index, row: &[Value], access: &mut dyn Access) -> Result<String> {
    let computed = if index.has_texts() { computed(table, index, row, access)? } else { Some(Values::new()) };
    let values = |computed| index.columns.iter().map(|&at| Index::value(at, row, computed).to_string()).collect();
    let values: Vec<_> = computed.as_deref().map(values).unwrap_or_default();
    Ok(format!("({})=({})", index.names(&index.columns, table), values.join(", ")))
}

/// The values of the expressions, if the predicate holds. They are computed apart from any statement and its session.
#[inline(never)]
fn computed(table: &Table, index: &Index, row: &[Value], access: &mut dyn Access) -> Result<Option<Values>> {
    Zone::UTC.apply(|| computed_in_utc(table, index, row, access))
}

fn computed_in_utc(table: &Table, index: &Index, row: &[Value], access: &mut dyn Access) -> Result<Option<Values>> {
    let formulas = formulas_of(table, index, access)?;
    let (mut context, memory) = (Context::new(Timestamp(0), 0), Cell::new(0));
    let mut machine = Machine::new(&formulas.plan, &mut context, access, &memory);
    index.reads().iter().for_each(|&column| machine.set(column, row[column].clone()));
    let mut values = None;
    if machine.passes(formulas.predicate.as_ref())? {
        let (values, mut held) = (values.insert(Values::new()), Held::new(&memory));
        for expr in &formulas.expressions {
            values.push(machine.value(expr)?);
            held.add(values[values.len() - 1].footprint())?;
        }
    }
    machine.access.spend(2 + (machine.owed / 8) as u32)?;
    Ok(values)
}
