//! The bound on what one statement may collect: its result, sorts, groups and pending writes together.

use std::cell::Cell;

use tidemark_value::Value;

use super::Ran;
use crate::error::{Checked, fail, sqlstate};

const STATEMENT_BYTES_MAX: usize = 256 << 20;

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

    pub fn add_row(&mut self, row: &[Value]) -> Checked<()> {
        self.add(size_of::<Vec<Value>>() + row.iter().map(Value::footprint).sum::<usize>())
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
    pub fn push(&mut self, row: &mut [Value]) -> Ran {
        self.held.add_row(row)?;
        self.rows.push(row.iter_mut().map(std::mem::take).collect());
        Ok(())
    }

    pub fn truncate(&mut self, length: usize) -> Checked<()> {
        self.rows.truncate(length);
        self.held = Held::new(self.held.total);
        self.rows.iter().try_for_each(|row| self.held.add_row(row))
    }
}
