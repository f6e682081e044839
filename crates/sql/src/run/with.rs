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

/// The sequences that some stretch of a run has used, by their serials.
#[derive(Default)]
pub struct SequenceUses {
    drawn: BTreeSet<u32>,
    /// Those whose `currval` came from a draw before the stretch. None stands for `lastval`.
    read: BTreeSet<Option<u32>>,
    draw_count: u64,
}

/// What a stored query has drawn, until a reader has got as far. PostgreSQL draws for each row only when it is first read.
pub struct EarlyDraws {
    /// The address of its [`Stored`].
    query: usize,
    serials: BTreeSet<u32>,
    latest: Option<u32>,
    due_at: Progress,
}

/// How far a reader has got in a stored query.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Progress {
    FirstRow,
    LastRow,
    /// It has asked for one more.
    End,
}

impl SequenceUses {
    pub fn note_draw(&mut self, serial: u32) {
        self.drawn.insert(serial);
        self.draw_count += 1;
    }

    pub fn note_read(&mut self, serial: Option<u32>) {
        if !self.has_drawn(serial) {
            self.read.insert(serial);
        }
    }

    fn has_drawn(&self, serial: Option<u32>) -> bool {
        serial.map_or(!self.drawn.is_empty(), |serial| self.drawn.contains(&serial))
    }

    fn depends_on(&self, other: &Self) -> bool {
        self.read.iter().any(|&serial| other.has_drawn(serial))
    }
}

impl<'run> Machine<'run> {
    /// As in PostgreSQL, a write runs when its rows are first read. The others run at the end, from the last to the first.
    #[inline(never)]
    pub fn with_writes(&mut self, statement: &WithWrites, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        self.access.check_may_write()?;
        statement.memos.iter().for_each(|&memo| self.set(memo, Value::Null));
        self.settle_owners(&statement.reaches)?;
        for part in statement.writes.iter().map(|stored| &stored.statement).chain([&statement.main]) {
            if let Data::Write(write) = part {
                self.key_changes.expect(write);
            }
        }
        let count = self.data_unchecked(&statement.main, wanted, sink)?;
        for write in statement.writes.iter().rev() {
            self.store(write)?;
            self.catch_up_with_draws(write, Progress::End);
        }
        // The command tag does not say whether a compare-and-set in another part has won.
        self.compared = None;
        Ok(count)
    }

    pub fn stored_rows(&mut self, stored: &Stored, offer: Offer<'_, 'run>) -> Result {
        let (effects_before, is_first_use) = (self.effect_count, self.slot(stored.memo).is_null());
        // Any of its readers may test what it gives.
        let (outcome, ahead) = self.watching_sequences(|machine| machine.testing(|machine| machine.store(stored)));
        let (query, latest) = (std::ptr::from_ref(stored).addr(), self.draws.as_ref().and_then(|it| it.latest()));
        if is_first_use {
            self.early_draws.retain(|early| early.query != query);
        }
        if let Some(draws) = self.draws.as_mut().filter(|_| !ahead.drawn.is_empty())
            && let Ok(due_at) = outcome
        {
            ahead.drawn.iter().for_each(|&serial| draws.note_ahead(serial, true));
            self.early_draws.push(EarlyDraws { query, serials: ahead.drawn.clone(), latest, due_at });
        }
        outcome?;
        let uses_sequences = !(ahead.drawn.is_empty() && ahead.read.is_empty());
        // PostgreSQL would compute only the rows that are read, so these must all be if computing them has written.
        let needs_all_rows = matches!(stored.statement, Data::Select(_)) && self.effect_count > effects_before;
        let mut unread = self.slot(stored.memo).as_array().map_or(0, <[Value]>::len);
        let mut is_at_end = unread == 0;
        let outcome = self.rows_in_slot(stored.memo, &mut |machine, mut row| {
            unread -= 1;
            // PostgreSQL would lock the row only now.
            if let (Some(width), Data::Select(select)) = (stored.locking_width, &stored.statement)
                && let Some(locks) = &select.locks
            {
                machine.lock_row(select, locks, row, 1)?;
                row = &mut row[..width];
            }
            if unread == 0 {
                machine.catch_up_with_draws(stored, Progress::LastRow);
                return offer(machine, row).inspect(|&wants_more| is_at_end = wants_more);
            }
            if !uses_sequences {
                return offer(machine, row);
            }
            machine.catch_up_with_draws(stored, Progress::FirstRow);
            // PostgreSQL would compute the later rows only after the reader has dealt with this one.
            let (outcome, reader) = machine.watching_sequences(|machine| offer(machine, row));
            if (reader.depends_on(&ahead) || ahead.depends_on(&reader)) && (outcome.is_ok() || machine.is_ending_query)
            {
                machine.is_ending_query = false;
                let what = "currval or lastval of a sequence that both a WITH query and its reader use";
                return Err(unsupported(what, "Pass the value on as a column, or keep it in a variable.").into());
            }
            outcome
        });
        if needs_all_rows && unread > 0 && (outcome.is_ok() || self.is_ending_query) {
            let hint = "Nothing was written. Put the LIMIT inside the WITH query.";
            return Err(unsupported("stopping early in a WITH query whose functions write or lock", hint).into());
        }
        if is_at_end {
            self.catch_up_with_draws(stored, Progress::End);
        }
        outcome
    }

    /// Rows past a portal's limit may never be fetched.
    fn catch_up_with_draws(&mut self, stored: &Stored, progress: Progress) {
        let is_done = |early: &EarlyDraws| early.query == std::ptr::from_ref(stored).addr() && early.due_at <= progress;
        let done = self.early_draws.iter().position(is_done).filter(|_| self.rows_left != Some(0));
        let Some((at, draws)) = done.zip(self.draws.as_mut()) else { return };
        let EarlyDraws { serials, latest, .. } = self.early_draws.swap_remove(at);
        for serial in serials {
            draws.note_ahead(serial, self.early_draws.iter().any(|other| other.serials.contains(&serial)));
        }
        if draws.latest() != latest {
            draws.forget_latest();
        }
    }

    /// It rises with each write, lock and draw. Whatever computes rows before PostgreSQL would must not leave one unread that had any.
    pub fn effects_and_draws(&self) -> u64 {
        self.effect_count + self.sequence_uses.draw_count
    }

    /// Also returns what `run` has done with sequences.
    fn watching_sequences<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> (T, SequenceUses) {
        let earlier = std::mem::take(&mut self.sequence_uses);
        let outcome = run(self);
        let uses = std::mem::replace(&mut self.sequence_uses, earlier);
        uses.read.iter().for_each(|&serial| self.sequence_uses.note_read(serial));
        self.sequence_uses.drawn.extend(&uses.drawn);
        self.sequence_uses.draw_count += uses.draw_count;
        (outcome, uses)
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

    /// Returns how far a reader must get before PostgreSQL is sure to have made all its draws.
    fn store(&mut self, stored: &Stored) -> Result<Progress> {
        if !self.slot(stored.memo).is_null() {
            return Ok(Progress::LastRow);
        }
        let (mut draws_at_first_row, mut draws_at_last_row) = (None, self.sequence_uses.draw_count);
        let (mut rows, mut held) = (Vec::new(), Held::new(self.memory));
        let mut keep = |machine: &mut Self, row: &mut [Value]| {
            draws_at_last_row = machine.sequence_uses.draw_count;
            draws_at_first_row.get_or_insert(draws_at_last_row);
            held.add_row(row)?;
            rows.push(Value::from(row.iter_mut().map(std::mem::take).collect::<Vec<_>>()));
            Ok(())
        };
        stack::with_stack(|| self.data_unchecked(&stored.statement, ALL, &mut keep))?;
        let rows = self.made(rows.into())?;
        self.set(stored.memo, rows);
        // No plan can give the first row in such an order before it has computed them all.
        let sorts_all = matches!(&stored.statement, Data::Select(query)
            if query.sort.first().is_some_and(|key| query.outputs[key.index].is_volatile()));
        Ok(match self.sequence_uses.draw_count {
            count if count > draws_at_last_row => Progress::End,
            count if sorts_all && draws_at_first_row == Some(count) => Progress::FirstRow,
            _ => Progress::LastRow,
        })
    }
}
