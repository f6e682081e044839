//! Runs a [`Lookup`]: finds rows by their keys in a source that is the same each time that it is read.

use std::ops::Range;

use tidemark_value::Value;

use super::expr::Values;
use super::generator::Offer;
use super::{ALL, Buffer, Machine};
use crate::error::{Error, Result};
use crate::plan::{Lookup, Slot, SortKey};

impl<'run> Machine<'run> {
    /// Offers at least the rows whose keys match. False if it has offered none, and the caller must read the source.
    ///
    /// That is so the first time, since there may be no second. It is also so after any error, such as a lack of memory:
    /// reading the source then shows whether the query meets the error.
    pub fn look_up_rows(&mut self, lookup: &Lookup, slots: &Range<Slot>, offer: Offer<'_, 'run>) -> Result<bool> {
        match self.slot(lookup.memo) {
            Value::Null => self.set(lookup.memo, true),
            Value::Bool(true) => {
                let rows = Error::apart(self.rows_by_keys(lookup, slots))?;
                self.set(lookup.memo, rows.unwrap_or(Value::Bool(false)));
            }
            _ => {}
        }
        let Value::Array(rows) = self.slot(lookup.memo).clone() else { return Ok(false) };
        let wanted = lookup.keys.iter().map(|[_, wanted]| self.value(wanted)).collect::<Result<Values>>();
        let Ok(wanted) = Error::apart(wanted)? else { return Ok(false) };
        self.spend(16 * wanted.len())?;
        let first = rows.partition_point(|row| fields(row)[..wanted.len()] < wanted[..]);
        for row in rows[first..].iter().map(fields).take_while(|row| row.starts_with(&wanted)) {
            if !offer(self, &mut Values::from(&row[wanted.len()..]))? {
                break;
            }
        }
        Ok(true)
    }

    /// Each row after its keys, in the order of those.
    fn rows_by_keys(&mut self, lookup: &Lookup, slots: &Range<Slot>) -> Result<Value> {
        let mut buffer = Buffer::new(self.memory);
        self.computed(&lookup.source, slots, None, ALL, &mut |machine, _| {
            let mut row = lookup.keys.iter().map(|[key, _]| machine.value(key)).collect::<Result<Values>>()?;
            row.extend(slots.clone().map(|slot| machine.slot(slot).clone()));
            buffer.push(&mut row).map(|()| 1)
        })?;
        let ascending = |index| SortKey { index, descending: false, nulls_first: false };
        self.sort(&mut buffer.rows, &(0..lookup.keys.len()).map(ascending).collect::<Vec<_>>())?;
        self.made(buffer.rows.drain(..).map(Value::from).collect::<Vec<_>>().into())
    }
}

fn fields(row: &Value) -> &[Value] {
    row.as_array().unwrap_or_default()
}
