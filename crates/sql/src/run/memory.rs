//! The bounds on one statement's memory.
//!
//! What it collects (its result, sorts, groups and pending writes) is counted by whoever collects it, with a [`Held`].
//! Values in variables and half-evaluated expressions have no such keeper, so [`LargeValues`] watches those.
//! The total is reported to [`tidemark_base::Access::hold`], which reserves it from the node's memory pool.

use std::cell::Cell;
use std::collections::HashSet;

use tidemark_value::{VALUE_BYTES_MAX, Value};

use crate::error::{Checked, Result, fail, sqlstate};

const STATEMENT_BYTES_MAX: usize = 256 << 20;
/// A little more, as a collected array is counted along with its elements.
const LARGE_VALUES_BYTES_MAX: usize = STATEMENT_BYTES_MAX + 2 * VALUE_BYTES_MAX;
/// Smaller values are not watched. Each slot counts for this much instead.
pub const LARGE_VALUE_BYTES: usize = 512;
const SWEEP_BYTES_MIN: usize = 1 << 20;

/// A share of the statement's memory, given back when dropped.
pub struct Held<'run> {
    total: &'run Cell<usize>,
    bytes: usize,
}

/// Rows whose memory is counted.
pub struct Buffer<'run> {
    pub rows: Vec<Vec<Value>>,
    held: Held<'run>,
}

/// A clone of each large value that a statement has made. One that has no other holder is no longer in use.
#[derive(Default)]
pub struct LargeValues {
    values: Vec<Value>,
    bytes: usize,
    bytes_after_sweep: usize,
}

impl<'run> Held<'run> {
    pub fn new(total: &'run Cell<usize>) -> Self {
        Self { total, bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Checked<()> {
        self.bytes += bytes;
        self.total.set(self.total.get() + bytes);
        if self.total.get() > STATEMENT_BYTES_MAX {
            return Err(fail(
                sqlstate::PROGRAM_LIMIT_EXCEEDED,
                format!("a statement may hold at most {} MiB of rows", STATEMENT_BYTES_MAX >> 20),
            )
            .with_hint("Work through the rows in ranges of the primary key."));
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add_row(&mut self, row: &[Value]) -> Checked<()> {
        self.add(crate::spool::row_bytes(row))
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.total.set(self.total.get() - self.bytes);
    }
}

impl<'run> Buffer<'run> {
    pub fn new(total: &'run Cell<usize>) -> Self {
        Self { rows: Vec::new(), held: Held::new(total) }
    }

    /// Takes the values out of `row`.
    pub fn push(&mut self, row: &mut [Value]) -> Result {
        self.held.add_row(row)?;
        self.rows.push(row.iter_mut().map(std::mem::take).collect());
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.held.bytes
    }

    pub fn truncate(&mut self, length: usize) -> Checked<()> {
        self.rows.truncate(length);
        self.held = Held::new(self.held.total);
        self.rows.iter().try_for_each(|row| self.held.add_row(row))
    }
}

impl LargeValues {
    /// As of the last sweep, so it may be a fifth too low.
    pub fn bytes_in_use(&self) -> usize {
        self.bytes_after_sweep
    }

    #[inline(never)]
    pub fn add(&mut self, value: &Value) -> Checked<()> {
        self.values.push(value.clone());
        self.bytes += value.own_bytes();
        // A sweep goes through all the values, so it waits until they have grown by a fair part.
        if self.bytes < self.bytes_after_sweep + SWEEP_BYTES_MIN.max(self.bytes_after_sweep / 4) {
            return Ok(());
        }
        self.sweep();
        if self.bytes > LARGE_VALUES_BYTES_MAX {
            let message = format!("a statement may use at most {} MiB of values at once", LARGE_VALUES_BYTES_MAX >> 20);
            return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    fn sweep(&mut self) {
        let mut addresses = HashSet::new();
        self.values.retain(|value| value.sharing().is_some_and(|sharing| addresses.insert(sharing.address)));
        self.values.retain(|value| value.sharing().is_some_and(|sharing| sharing.holders > 1));
        self.bytes = self.values.iter().map(Value::own_bytes).sum();
        self.bytes_after_sweep = self.bytes;
    }
}
