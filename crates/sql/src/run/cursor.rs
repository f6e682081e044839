//! Runs `FOR row IN query LOOP` when the query calls a user's function, uses a sequence or has `FOR UPDATE`, which shows how far the query has run.
//!
//! PostgreSQL fetches a batch of rows, runs the body for each, and fetches no more once the loop is left. So
//! `FOR r IN SELECT book(id) FROM requests LOOP EXIT; END LOOP` makes ten bookings in a function, and one in a `DO` that stands alone.
//!
//! The body runs inside the query's callback. It may assign to variables that the query reads, so the query runs in a
//! copy of the frame.

use super::routine::{Flow, SLOTS_MAX};
use super::{ALL, Buffer, Machine};
use crate::error::{Result, fail, sqlstate};
use crate::plan::{Rows, Step};
use crate::stack;

/// Wherever PostgreSQL could not commit. A `DO` that is in no block fetches one row at a time.
const FIRST_BATCH_ROWS: usize = 10;
const BATCH_ROWS: usize = 50;

impl Machine<'_> {
    pub fn follow_cursor(&mut self, label: usize, rows: &Rows, body: &[Step], set: &mut Buffer) -> Result<Flow> {
        let (loop_frame, query_frame) = (self.frame, self.slots.len());
        if query_frame > SLOTS_MAX {
            return Err(fail(sqlstate::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded").into());
        }
        self.spend(self.frame_slots)?;
        self.slots.extend_from_within(loop_frame..loop_frame + self.frame_slots);
        let (loop_uses_snapshot, mut flow, mut any) = (self.snapshots.in_use, Flow::Next, false);
        // Says whether the loop goes on.
        let mut run_body = |machine: &mut Self, mut batch: Buffer| {
            let query = (machine.frame, machine.snapshots.in_use);
            (machine.frame, machine.snapshots.in_use) = (loop_frame, loop_uses_snapshot);
            for row in &mut batch.rows {
                machine.assign_row(rows, row)?;
                (flow, any) = (stack::with_stack(|| machine.steps(body, set))?, true);
                if flow != Flow::Next && flow != Flow::Continue(label) {
                    return Ok(false);
                }
            }
            (machine.frame, machine.snapshots.in_use) = query;
            Ok(true)
        };
        let (mut batch_rows, later_batch_rows) = self.batch_sizes();
        let mut batch = Buffer::new(self.memory);
        let mut take_row = |machine: &mut Self, row: &mut [_]| {
            batch.push(row)?;
            if batch.rows.len() < batch_rows {
                return Ok(true);
            }
            batch_rows = later_batch_rows;
            run_body(machine, std::mem::replace(&mut batch, Buffer::new(machine.memory)))
        };
        self.frame = query_frame;
        let outcome = self.while_wanted(&mut take_row, |machine, sink| machine.statement_of(rows, ALL, sink).map(drop));
        // If the loop was left, no rows are waiting.
        let outcome = outcome.and_then(|()| run_body(self, batch));
        (self.frame, self.snapshots.in_use) = (loop_frame, loop_uses_snapshot);
        self.slots.truncate(query_frame);
        outcome?;
        if !any {
            self.assign_row(rows, &mut [])?;
        }
        self.set(rows.found, any);
        Ok(if flow == Flow::Exit(label) || flow == Flow::Continue(label) { Flow::Next } else { flow })
    }

    /// How many of the first `rows` PostgreSQL hands to a loop before it computes the next.
    pub fn in_whole_batches(&self, rows: usize) -> usize {
        let (first, later) = self.batch_sizes();
        rows.checked_sub(first).map_or(0, |rest| rows - rest % later)
    }

    fn batch_sizes(&self) -> (usize, usize) {
        if self.call_depth == 0 && !self.context.session.is_in_block { (1, 1) } else { (FIRST_BATCH_ROWS, BATCH_ROWS) }
    }
}
