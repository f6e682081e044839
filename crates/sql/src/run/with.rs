//! Runs the named queries that are not simply inlined: stored ones, those that write, and recursive ones.
//!
//! Their rows are kept in a slot, as an array of arrays. So each call of a function has its own, and they count among
//! the statement's large values.

use std::collections::BTreeSet;

use tidemark_value::Value;

use super::expr::Values;
use super::generator::Offer;
use super::{ALL, Held, Machine, Sink};
use crate::error::{Result, unsupported};
use crate::plan::{Data, Recursion, Slot, Stored, WithWrites};
use crate::stack;

impl<'run> Machine<'run> {
    /// As in PostgreSQL, a write runs when its rows are first read. The others run at the end, from the last to the first.
    #[inline(never)]
    pub fn with_writes(&mut self, statement: &WithWrites, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        self.access.check_may_write()?;
        statement.memos.iter().for_each(|&memo| self.set(memo, Value::Null));
        let count = self.data_unchecked(&statement.main, wanted, sink)?;
        statement.writes.iter().rev().try_for_each(|write| self.store(write))?;
        // The command tag does not say whether a compare-and-set in another part has won.
        self.compared = None;
        Ok(count)
    }

    pub fn stored_rows(&mut self, stored: &Stored, offer: Offer<'_, 'run>) -> Result {
        let writes_before = self.writes_begun;
        self.store(stored)?;
        // PostgreSQL would compute only the rows that are read, so these must all be if computing them has written.
        let needs_all_rows = matches!(stored.statement, Data::Select(_)) && self.writes_begun > writes_before;
        let mut unread = self.slot(stored.memo).as_array().map_or(0, <[Value]>::len);
        let outcome = self.rows_in_slot(stored.memo, &mut |machine, row| {
            unread -= 1;
            // PostgreSQL would lock the row only now.
            if let (Some(width), Data::Select(select)) = (stored.locking_width, &stored.statement)
                && let Some(locks) = &select.locks
            {
                machine.lock_row(select, locks, row, 1)?;
                return offer(machine, &mut row[..width]);
            }
            offer(machine, row)
        });
        if needs_all_rows && unread > 0 && (outcome.is_ok() || self.is_ending_query) {
            let hint = "Nothing was written. Put the LIMIT inside the WITH query.";
            return Err(unsupported("stopping early in a WITH query whose functions write", hint).into());
        }
        outcome
    }

    pub fn rows_in_slot(&mut self, slot: Slot, offer: Offer<'_, 'run>) -> Result {
        let rows = self.slot(slot).clone();
        for row in rows.as_array().unwrap_or_default() {
            let mut row = Values::from(row.as_array().unwrap_or_default());
            self.spend(row.len())?;
            if !offer(self, &mut row)? {
                break;
            }
        }
        Ok(())
    }

    /// Each row goes to `sink` as soon as it is made, so a query without an end can be read under a limit.
    pub fn recursion(&mut self, recursion: &Recursion, sink: Sink<'_, 'run>) -> Result {
        let (mut seen, mut held_as_seen) = (BTreeSet::new(), Held::new(self.memory));
        for round in 0.. {
            let (mut rows, mut held) = (Vec::new(), Held::new(self.memory));
            let mut take = |machine: &mut Self, row: &mut [Value]| {
                machine.spend(16 + row.len())?;
                if !recursion.all {
                    if !seen.insert(row.to_vec()) {
                        return Ok(());
                    }
                    held_as_seen.add_row(row)?;
                }
                held.add_row(row)?;
                rows.push(Value::from(row.to_vec()));
                sink(machine, row)
            };
            match round {
                0u64 => stack::with_stack(|| self.select(&recursion.seed, ALL, &mut take)).map(drop)?,
                _ => self.branch(&recursion.step, &mut take)?,
            }
            // The step runs at least once, since a part of it may need no earlier row.
            if rows.is_empty() && round > 0 {
                break;
            }
            let rows = self.made(rows.into())?;
            self.set(recursion.working, rows);
        }
        Ok(())
    }

    fn store(&mut self, stored: &Stored) -> Result {
        if !self.slot(stored.memo).is_null() {
            return Ok(());
        }
        let (mut rows, mut held) = (Vec::new(), Held::new(self.memory));
        let mut keep = |_: &mut Self, row: &mut [Value]| {
            held.add_row(row)?;
            rows.push(Value::from(row.iter_mut().map(std::mem::take).collect::<Vec<_>>()));
            Ok(())
        };
        stack::with_stack(|| self.data_unchecked(&stored.statement, ALL, &mut keep))?;
        let rows = self.made(rows.into())?;
        self.set(stored.memo, rows);
        Ok(())
    }
}
