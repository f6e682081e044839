//! Sorts any number of rows. Once the statement holds too many, they go to the disk in sorted runs, which are merged at the end.
//!
//! Rows that tie keep the order in which they came, so no answer depends on whether, or when, any were spilled.

use std::cell::Cell;

use tidemark_value::Value;

use super::generator::Offer;
use super::select::compare_rows;
use super::{Buffer, Held, Machine};
use crate::error::Result;
use crate::plan::SortKey;
use crate::spool::{Spool, SpoolReader};

pub struct Sorter<'keys, 'run> {
    keys: &'keys [SortKey],
    /// The rows that came last.
    pub buffer: Buffer<'run>,
    spool: Option<Spool>,
    /// Where each run ends, among the spool's blocks.
    ends: Vec<usize>,
}

impl<'keys, 'run> Sorter<'keys, 'run> {
    pub fn new(keys: &'keys [SortKey], memory: &'run Cell<usize>) -> Self {
        Self { keys, buffer: Buffer::new(memory), spool: None, ends: Vec::new() }
    }

    pub fn has_spilled(&self) -> bool {
        self.spool.is_some()
    }
}

impl<'run> Machine<'run> {
    /// Whether something that holds so many `bytes` should move them to the disk. What is small stays, whoever else is large.
    #[inline]
    pub fn should_spill(&self, bytes: usize) -> bool {
        bytes > self.spill_above / 8 && self.memory.get() > self.spill_above
    }

    /// Takes the values out of `row`.
    pub fn add_to_sort(&mut self, sorter: &mut Sorter<'_, 'run>, row: &mut [Value]) -> Result {
        sorter.buffer.push(row)?;
        if self.should_spill(sorter.buffer.bytes()) { self.spill(sorter) } else { Ok(()) }
    }

    /// Offers the rows in order, for as long as more are wanted.
    pub fn finish_sort(&mut self, mut sorter: Sorter<'_, 'run>, offer: Offer<'_, 'run>) -> Result {
        if !sorter.has_spilled() {
            self.sort(&mut sorter.buffer.rows, sorter.keys)?;
            for mut row in sorter.buffer.rows.drain(..) {
                if !offer(self, &mut row)? {
                    break;
                }
            }
            return Ok(());
        }
        self.spill(&mut sorter)?;
        let (spool, mut held) = (sorter.spool.as_ref().expect("it has spilled"), Held::new(self.memory));
        // The runs that have rows left, each with its next one. The least is last.
        let mut runs: Vec<(Vec<Value>, usize, SpoolReader)> = Vec::new();
        let insert = |runs: &mut Vec<(Vec<Value>, usize, SpoolReader)>, number, mut reader: SpoolReader| -> Result {
            let Some(row) = reader.next(spool)? else { return Ok(()) };
            let at = runs
                .partition_point(|other| compare_rows(&other.0, &row, sorter.keys).then(other.1.cmp(&number)).is_gt());
            runs.insert(at, (row, number, reader));
            Ok(())
        };
        for (number, &end) in sorter.ends.iter().enumerate() {
            let blocks = number.checked_sub(1).map_or(0, |earlier| sorter.ends[earlier])..end;
            held.add(2 * spool.largest_block(blocks.clone()))?;
            self.reserve_memory()?;
            insert(&mut runs, number, SpoolReader::new(blocks))?;
        }
        while let Some((mut row, number, reader)) = runs.pop() {
            self.spend(runs.len() / 4 + effort_to_spill(&row))?;
            if !offer(self, &mut row)? {
                break;
            }
            insert(&mut runs, number, reader)?;
        }
        Ok(())
    }

    /// Moves the answer so far to the disk, if it can.
    #[cold]
    pub fn begin_spool(&mut self, answer: &mut Buffer) -> Result {
        (self.spool, self.may_spool) = (self.new_spool().map(|spool| Box::new(spool.for_answer())), false);
        if self.spool.is_some() {
            answer.rows.iter().try_for_each(|row| self.spool_row(row))?;
            answer.truncate(0)?;
            answer.rows = Vec::new();
        }
        Ok(())
    }

    #[inline(never)]
    pub fn spool_row(&mut self, row: &[Value]) -> Result {
        self.spend(effort_to_spill(row))?;
        Ok(self.spool.as_mut().map_or(Ok(()), |spool| spool.push(row))?)
    }

    /// Where there is no disk to use, the rows stay, and nothing is spilled from then on.
    pub fn new_spool(&mut self) -> Option<Spool> {
        let spool = self.access.spill().map(Spool::new);
        if spool.is_none() {
            self.spill_above = usize::MAX;
        }
        spool
    }

    #[inline(never)]
    fn spill(&mut self, sorter: &mut Sorter<'_, 'run>) -> Result {
        sorter.spool = sorter.spool.take().or_else(|| self.new_spool());
        let Some(spool) = &mut sorter.spool else { return Ok(()) };
        self.sort(&mut sorter.buffer.rows, sorter.keys)?;
        for row in &sorter.buffer.rows {
            self.spend(effort_to_spill(row))?;
            spool.push(row)?;
        }
        sorter.ends.push(spool.flush()?);
        self.profile.iter_mut().for_each(|profile| profile.spilled_bytes += sorter.buffer.bytes());
        sorter.buffer = Buffer::new(self.memory);
        Ok(())
    }
}

/// Or to read it back.
fn effort_to_spill(row: &[Value]) -> usize {
    // A composite value is encoded with all that its type has gained.
    let effort = |value: &Value| {
        if value.is_composite() { value.footprint() / super::BYTES_PER_EIGHTH } else { super::effort(value) }
    };
    8 + row.iter().map(|value| 4 + effort(value)).sum::<usize>()
}
