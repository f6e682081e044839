//! Runs a loop over the rows of a statement, whether that is written out or executed.
//!
//! PostgreSQL fetches a batch of rows, runs the body for each, and fetches no more once the loop is left. So
//! `FOR r IN SELECT book(id) FROM requests LOOP EXIT; END LOOP` makes ten bookings in a function, and one in a `DO` that stands alone.
//!
//! That shows only if the query calls a user's function, uses a sequence or has `FOR UPDATE`. The body then runs inside the query's
//! callback. It may assign to variables that the query reads, so the query has a frame of its own. Any other statement runs to its end first.

use tidemark_value::Value;

use super::routine::{Flow, Linkage, SLOTS_MAX};
use super::{ALL, Buffer, Machine, Sink};
use crate::error::{Error, Result, fail, sqlstate};
use crate::plan::{Action, Data, Dynamic, Fetching, Rows, Slot, Step};
use crate::stack;

/// Wherever PostgreSQL could not commit. A `DO` that is in no block fetches one row at a time.
const FIRST_BATCH_ROWS: usize = 10;
const BATCH_ROWS: usize = 50;

#[derive(Clone, Copy)]
pub struct Turns<'plan> {
    pub label: usize,
    pub body: &'plan [Step],
    pub found: Slot,
}

/// Gives a row to the loop's variables. An empty one stands for NULLs.
type Assign<'assign, 'run> = &'assign dyn Fn(&mut Machine<'run>, &mut [Value]) -> Result;

/// What differs between a loop's body and its query.
#[derive(Clone)]
struct Whereabouts {
    frame: usize,
    frame_slots: usize,
    linkage: Linkage,
    call_depth: usize,
    is_guarding: bool,
    outdated: super::dynamic::Outdated,
    uses_snapshot: bool,
    tests_under_way: u32,
}

impl Turns<'_> {
    fn goes_on(self, flow: Flow) -> bool {
        flow == Flow::Next || flow == Flow::Continue(self.label)
    }
}

impl<'run> Machine<'run> {
    pub fn follow_query(&mut self, turns: Turns, rows: &Rows, set: &mut Buffer) -> Result<Flow> {
        let (loop_frame, query_frame) = (self.frame, self.slots.len());
        if query_frame > SLOTS_MAX {
            return Err(fail(sqlstate::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded").into());
        }
        self.spend(self.frame_slots)?;
        let fetch = |machine: &mut Self, sink: Sink<'_, 'run>| {
            machine.slots.extend_from_within(loop_frame..loop_frame + machine.frame_slots);
            machine.frame = query_frame;
            let outcome = machine.statement_of(rows, ALL, sink);
            machine.slots.truncate(query_frame);
            outcome.map(drop)
        };
        self.fetch_lazily(turns, fetch, &|machine, row| machine.assign_row(rows, row), set)
    }

    pub fn follow_executed(
        &mut self,
        turns: Turns,
        dynamic: &Dynamic,
        fetching: Fetching,
        set: &mut Buffer,
    ) -> Result<Flow> {
        let last = self.last_statement(dynamic)?;
        let parts = last.as_ref().and_then(|last| match &last.plan.action {
            Action::Data(data) | Action::Call(data) => Some((last, data, last.columns()?)),
            _ => None,
        });
        let Some((last, data, columns)) = parts else {
            return Err(fail(sqlstate::INVALID_CURSOR_DEFINITION, "cannot open this statement as a cursor").into());
        };
        let assign = |machine: &mut Self, row: &mut [Value]| machine.take_row(&dynamic.taking, columns, row);
        let fetch = |machine: &mut Self, sink: Sink<'_, 'run>| machine.run_executed(dynamic, last, sink);
        let description = &last.plan.description;
        let shows_progress = !last.plan.routines.is_empty() || description.draws || description.locks_rows;
        let is_query = matches!(last.plan.action, Action::Data(Data::Select(_)));
        self.reading(is_query.then_some(&last.plan), |machine| {
            if !(fetching == Fetching::InBatches && shows_progress && is_query) {
                return machine.fetch_first(turns, (data, fetching), fetch, &assign, set);
            }
            // The body may write while it is still reading.
            machine.fetch_lazily(
                turns,
                |machine, sink| machine.with_snapshot(|machine| fetch(machine, sink)),
                &assign,
                set,
            )
        })
    }

    /// The body may change the variables and the rows that the `statement` reads, so that runs to its end before the first turn.
    pub fn fetch_first(
        &mut self,
        turns: Turns,
        (statement, fetching): (&Data, Fetching),
        fetch: impl FnOnce(&mut Self, Sink<'_, 'run>) -> Result,
        assign: Assign<'_, 'run>,
        set: &mut Buffer,
    ) -> Result<Flow> {
        let mut buffer = Buffer::new(self.memory);
        let failure = match Error::apart(fetch(self, &mut |_, row| buffer.push(row)))? {
            Ok(()) => None,
            Err(error) if fetching == Fetching::AsMade => Some(error),
            // The loop may be left before PostgreSQL would fetch the row that fails.
            Err(error) if matches!(statement, Data::Select(_)) && error.code.as_str().starts_with("22") => {
                let ((first, later), count) = (self.batch_sizes(), buffer.rows.len());
                buffer.rows.truncate(count.checked_sub(first).map_or(0, |rest| count - rest % later));
                Some(error)
            }
            Err(error) => return Err(error.into()),
        };
        let flow = self.take_turns(turns, &mut buffer, assign, set)?;
        match failure.filter(|_| turns.goes_on(flow)) {
            Some(error) => Err(error.into()),
            None => self.end_loop(turns, (!buffer.rows.is_empty()).then_some(flow), fetching, assign),
        }
    }

    fn fetch_lazily(
        &mut self,
        turns: Turns,
        fetch: impl FnOnce(&mut Self, Sink<'_, 'run>) -> Result,
        assign: Assign<'_, 'run>,
        set: &mut Buffer,
    ) -> Result<Flow> {
        let (of_loop, mut last_flow, schema_changes) = (self.whereabouts(), None, self.schema_changes);
        // Says whether the loop goes on.
        let mut run_body = |machine: &mut Self, mut batch: Buffer| {
            let (of_query, changes) = (machine.whereabouts(), machine.schema_changes);
            machine.go_to(of_loop.clone());
            machine.notice_schema_changes(schema_changes)?;
            let flow = machine.take_turns(turns, &mut batch, assign, set);
            machine.go_to(of_query);
            let flow = flow?;
            machine.notice_schema_changes(changes)?;
            last_flow = if batch.rows.is_empty() { last_flow } else { Some(flow) };
            Ok(turns.goes_on(flow))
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
        let outcome = self.while_wanted(&mut take_row, fetch);
        self.go_to(of_loop.clone());
        // If the loop was left, no rows are waiting.
        outcome.and_then(|()| run_body(self, batch))?;
        self.notice_schema_changes(schema_changes)?;
        self.end_loop(turns, last_flow, Fetching::InBatches, assign)
    }

    /// Returns how the last turn ended.
    fn take_turns(
        &mut self,
        turns: Turns,
        rows: &mut Buffer,
        assign: Assign<'_, 'run>,
        set: &mut Buffer,
    ) -> Result<Flow> {
        for row in &mut rows.rows {
            assign(self, row)?;
            let flow = stack::with_stack(|| self.steps(turns.body, set))?;
            if !turns.goes_on(flow) {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    /// `last_flow` is that of the last turn, if there was any.
    fn end_loop(
        &mut self,
        turns: Turns,
        last_flow: Option<Flow>,
        fetching: Fetching,
        assign: Assign<'_, 'run>,
    ) -> Result<Flow> {
        if last_flow.is_none() && fetching == Fetching::InBatches {
            assign(self, &mut [])?;
        }
        self.set(turns.found, last_flow.is_some());
        Ok(last_flow.filter(|&flow| flow != Flow::Exit(turns.label)).unwrap_or(Flow::Next))
    }

    fn batch_sizes(&self) -> (usize, usize) {
        let stands_alone = self.call_depth == self.late_depth && !self.context.session.is_in_block;
        if stands_alone { (1, 1) } else { (FIRST_BATCH_ROWS, BATCH_ROWS) }
    }

    fn whereabouts(&self) -> Whereabouts {
        let Self { frame, frame_slots, call_depth, is_guarding, outdated, tests_under_way, .. } = *self;
        let (linkage, uses_snapshot) = (self.linkage.clone(), self.snapshots.in_use);
        Whereabouts { frame, frame_slots, linkage, call_depth, is_guarding, outdated, uses_snapshot, tests_under_way }
    }

    fn go_to(&mut self, place: Whereabouts) {
        Whereabouts {
            frame: self.frame,
            frame_slots: self.frame_slots,
            linkage: self.linkage,
            call_depth: self.call_depth,
            is_guarding: self.is_guarding,
            outdated: self.outdated,
            uses_snapshot: self.snapshots.in_use,
            tests_under_way: self.tests_under_way,
        } = place;
    }
}
