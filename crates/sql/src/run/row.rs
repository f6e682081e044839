//! Runs the subqueries whose rows have several columns, and looks a row up among them.

use tidemark_value::Value;

use super::expr::Values;
use super::{ALL, Buffer, Machine};
use crate::error::Result;
use crate::plan::{Expr, Subquery};

impl Machine<'_> {
    /// The value of a [`crate::plan::SubqueryKind::SortedRows`].
    pub fn sorted_rows(&mut self, Subquery { select, casts, .. }: &Subquery) -> Result<Value> {
        let mut buffer = Buffer::new(self.memory);
        self.select(select, ALL, &mut |machine, row| {
            machine.cast_row(casts, row)?;
            buffer.push(row)
        })?;
        // Once as rows, and once by columns.
        for _ in 0..2 {
            self.pay_for_sort(buffer.rows.len(), buffer.rows.iter().flatten())?;
        }
        let sorted = |mut values: Vec<Value>| {
            values.sort_unstable();
            values.dedup();
            Value::from(values)
        };
        let column = |index: usize| sorted(buffer.rows.iter().map(|row| row[index].clone()).collect());
        let columns: Vec<_> = (0..select.width).map(column).collect();
        let rows = buffer.rows.drain(..).map(Value::from);
        let (partial, complete) = rows.partition(|row| row.as_array().unwrap_or_default().iter().any(Value::is_null));
        self.made([sorted(complete), sorted(partial)].into_iter().chain(columns).collect::<Vec<_>>().into())
    }

    /// Unknown if no row is equal, but one would be if its NULLs or the wanted row's were other values.
    #[inline(never)]
    pub fn row_member(&mut self, operands: &[Expr]) -> Result<Option<bool>> {
        let mut wanted = Values::new();
        self.values(operands, &mut wanted)?;
        let set = wanted.pop().unwrap_or_default();
        let part = |index: usize| set.as_array().and_then(|parts| parts[index].as_array()).unwrap_or_default();
        let (mut complete, partial) = (part(0), part(1));
        self.spend(8 * wanted.len())?;
        if !wanted.iter().any(Value::is_null) {
            if complete.binary_search_by(|row| row.as_array().unwrap_or_default().cmp(&wanted)).is_ok() {
                return Ok(Some(true));
            }
            complete = &[];
        }
        for row in partial.iter().chain(complete) {
            self.spend(wanted.len())?;
            let mut fields = row.as_array().unwrap_or_default().iter().zip(&wanted);
            if fields.all(|(one, other)| one.is_null() || other.is_null() || one == other) {
                return Ok(None);
            }
        }
        Ok(Some(false))
    }
}
