//! Cursors, portals and `COPY TO` that are computed in portions, so that they start at once and have no limit of size (`journal/streaming.md`).
//!
//! The first run of a query stops after its first rows, and fixes its position. If the client wants more, a second run at that position
//! passes those rows and hands the others out in blocks. A [`Tally`] stands for all that has been handed out: the second run checks
//! that it has passed the same rows, and a replay stops where the client did. A plain scan passes nothing, but goes on at a [`Bookmark`].
//!
//! No portion tells the query how many rows are wanted, or adds to its clock. So all compute the same rows in the same order.

use std::cell::Cell;
use std::fmt;

use ring::digest::{Context, SHA256};
use tidemark_base::{FixedPosition, Fragment, Stop, encoding};
use tidemark_value::{SqlError, Value};

use super::bookmark::{Bookmark, Place};
use super::{ALL, Buffer, Held, Machine, ROW_UNITS, pay};
use crate::error::{Error, Result, fail, sqlstate};
use crate::plan::{Data, Expr};
use crate::spool::ANSWER_BYTES_MAX;

/// A cursor or a portal with no more rows than this is computed whole.
const START_ROWS: usize = 256;
/// A start that has taken no more units of work than this is always worth making twice. It is about 5 ms.
const CHEAP_WORK: u64 = 50_000;
/// A start that has not stopped by then tries once more, when it has this many bytes of rows or has worked for about half a second.
const LATE_BYTES: usize = ANSWER_BYTES_MAX / 2;
const LATE_WORK: u64 = 25_000_000;
/// A run that holds more than this may not wait for its client.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// Blocks grow from the first size to the second. One also ends after some 20 ms of work, so that rare rows do not wait for each other.
const BLOCK_BYTES: [usize; 2] = [32 << 10, 256 << 10];
const BLOCK_WORK: u64 = 1_000_000;

/// Which of a query's rows a run is to give.
#[derive(Clone, Copy, Default)]
pub enum Portion<'run> {
    #[default]
    Whole,
    /// Perhaps only the first, but no fewer than the client is sure to fetch. The answer then has a [`Cut`].
    Start,
    /// Only the tally of this many, and of any error that comes in their place.
    Seen(u64),
    /// Those after the ones that have been tallied, through the tap. Without a tap, the answer has all of them.
    After(&'run Tally, Option<Tap<'run>>),
}

#[derive(Clone, Copy)]
pub struct Tap<'run> {
    /// Takes a block of encoded rows, and the tally through its last. Returns once more are wanted, or else false. An empty block
    /// says that the run is still passing earlier rows.
    pub take: &'run dyn Fn(&[u8], &Tally) -> bool,
    /// Whether that may be long. Otherwise it wants no more after the first.
    pub waits: bool,
}

/// Stands for the first rows of an answer.
#[derive(Clone)]
pub struct Tally {
    pub rows: u64,
    hash: Context,
    /// At or before the last of them. It holds only at the position of the run that has made it.
    bookmark: Option<Bookmark>,
}

/// Where a run has stopped.
#[derive(Clone, Debug)]
pub struct Cut {
    pub tally: Tally,
    /// Set for a [`Portion::Start`].
    pub position: Option<FixedPosition>,
}

/// A tally, and the rows that it has counted but has yet to hash.
#[derive(Default)]
struct Block {
    tally: Tally,
    bytes: Vec<u8>,
}

impl Tally {
    pub fn digest(&self) -> Vec<u8> {
        self.hash.clone().finish().as_ref().to_vec()
    }

    /// Whether a run can go on from it without passing the rows.
    pub fn has_bookmark(&self) -> bool {
        self.bookmark.is_some()
    }

    pub fn forget_bookmark(&mut self) {
        self.bookmark = None;
    }

    /// No row's encoding begins with a string, as this does.
    pub fn end_with(&mut self, error: &SqlError) {
        self.hash.update(&encoding::encode(&format!("{} {}", error.code, error.message)));
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self { rows: 0, hash: Context::new(&SHA256), bookmark: None }
    }
}

impl fmt::Debug for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a tally of {} rows", self.rows)
    }
}

impl Block {
    fn push(&mut self, row: &[Value]) {
        encoding::append(&row, &mut self.bytes);
        self.tally.rows += 1;
    }

    /// For a row that is not handed out.
    fn pass(&mut self, row: &[Value], machine: &mut Machine) -> Result {
        self.push(row);
        if self.bytes.len() >= BLOCK_BYTES[0] { self.end(None, machine) } else { Ok(()) }
    }

    fn end(&mut self, tap: Option<Tap>, machine: &mut Machine) -> Result {
        pay(machine.access, 4 * self.bytes.len())?;
        self.tally.hash.update(&self.bytes);
        if let Some(tap) = tap.filter(|_| !self.bytes.is_empty()) {
            self.hand_out(&self.bytes, tap, machine)?;
        }
        self.bytes.clear();
        Ok(())
    }

    fn hand_out(&self, bytes: &[u8], tap: Tap, machine: &mut Machine) -> Result {
        if tap.waits && machine.held_bytes() + bytes.len() > WAITING_BYTES_MAX + 2 * BLOCK_BYTES[1] {
            return Err(Stop::OutOfMemory.into());
        }
        machine.access.pause();
        let tally = Tally { bookmark: machine.bookmark(), ..self.tally.clone() };
        if (tap.take)(bytes, &tally) { Ok(()) } else { Err(Stop::OutOfTime.into()) }
    }
}

impl Machine<'_> {
    /// Adds a row to the answer, which goes to the disk once it is large.
    #[inline]
    pub fn keep_row(&mut self, answer: &mut Buffer, row: &mut [Value]) -> Result {
        self.rows_left = self.rows_left.map(|left| left.saturating_sub(1));
        require_sendable(row)?;
        if self.spool.is_some() {
            return self.spool_row(row);
        }
        answer.push(row)?;
        if answer.bytes() > ANSWER_BYTES_MAX && self.may_spool { self.begin_spool(answer) } else { Ok(()) }
    }

    /// Runs the statement for its portion, and returns how many rows it has selected or written.
    #[inline]
    pub fn answer(&mut self, data: &Data, answer: &mut Buffer) -> Result<u64> {
        match (self.portion, !self.plan.streamed_tables.is_empty()) {
            (Portion::Start, true) if !self.has_counters => self.start(data, answer),
            (Portion::Seen(count), true) => self.tally_first(data, count),
            (Portion::After(seen, tap), true) => self.go_on(data, seen, tap, answer),
            (Portion::After(..), false) => Err(has_changed()),
            _ => self.data_unchecked(data, ALL, &mut |machine, row| machine.keep_row(answer, row)),
        }
    }

    #[inline(never)]
    fn start(&mut self, data: &Data, answer: &mut Buffer) -> Result<u64> {
        let rows_max = self.rows_left.map_or(usize::MAX, |first_fetch| START_ROWS.max(first_fetch as usize));
        let (rows_min, clock) = (self.rows_left.unwrap_or(0).max(1) as usize, self.context.clock_reached);
        let (mut first_work, mut has_tried, mut position) = (None, [false; 2], None);
        self.place = Place::of(data, None);
        self.offer_rows(data, &mut |machine, row| {
            let (first_work, count) = (*first_work.get_or_insert(machine.work()), answer.rows.len());
            let is_late = count >= rows_min && (answer.bytes() >= LATE_BYTES || machine.work() >= LATE_WORK);
            if (is_late || count >= rows_max) && !std::mem::replace(&mut has_tried[usize::from(is_late)], true) {
                // A query that sorts or groups has done most of its work before its first row. A plain scan may only have found none.
                let is_worth_it =
                    first_work <= CHEAP_WORK.max(machine.work() / 2) || is_late && machine.place.is_some();
                if is_worth_it
                    && machine.held_bytes() <= answer.bytes() + WAITING_BYTES_MAX
                    && machine.context.clock_reached == clock
                    && let fixed @ Some(_) = machine.fix_position(is_late)?
                {
                    position = fixed;
                    return Ok(false);
                }
            }
            machine.place.iter_mut().for_each(|place| place.note_row(count as u64));
            machine.keep_row(answer, row).map(|()| true)
        })?;
        if position.is_some() {
            let mut block = Block::default();
            answer.rows.iter().try_for_each(|row| block.pass(row, self))?;
            block.end(None, self)?;
            self.cut = Some(Box::new(Cut { tally: Tally { bookmark: self.bookmark(), ..block.tally }, position }));
        }
        Ok(self.spool.as_ref().map_or(answer.rows.len(), |spool| spool.count()) as u64)
    }

    #[cold]
    fn tally_first(&mut self, data: &Data, count: u64) -> Result<u64> {
        let mut block = Block::default();
        let ran =
            self.offer_rows(data, &mut |machine, row| block.pass(row, machine).map(|()| block.tally.rows < count));
        let error = Error::apart(ran)?.err();
        block.end(None, self)?;
        error.inspect(|error| block.tally.end_with(error));
        Ok(self.cut.insert(Box::new(Cut { tally: block.tally, position: None })).tally.rows)
    }

    #[cold]
    fn go_on(&mut self, data: &Data, seen: &Tally, tap: Option<Tap>, answer: &mut Buffer) -> Result<u64> {
        let sought = seen.bookmark.clone().filter(|_| tap.is_some());
        let (mut block, mut count, mut block_began) = (Block::default(), 0, 0);
        let mut block_bytes = BLOCK_BYTES[usize::from(tap.is_some_and(|it| !it.waits))];
        self.place = Place::of(data, sought.clone());
        if let Some(sought) = &sought {
            // The plan is another now.
            self.place.as_ref().ok_or_else(has_changed)?;
            (block.tally, count) = (seen.clone(), sought.rows);
        }
        let ran = self.offer_rows(data, &mut |machine, row| {
            match &mut machine.place {
                Some(place) if place.is_seeking() => return Ok(true),
                Some(place) => place.note_row(count),
                None => {}
            }
            count += 1;
            if count <= seen.rows && sought.is_none() {
                block.pass(row, machine)?;
                if let Some(tap) = tap.filter(|_| machine.work() >= block_began + BLOCK_WORK) {
                    block.hand_out(&[], tap, machine)?;
                    block_began = machine.work();
                }
            }
            if count == seen.rows {
                block.end(None, machine)?;
                if block.tally.digest() != seen.digest() {
                    // This is no error of a row's.
                    machine.rows_left = None;
                    return Err(has_changed());
                }
                block_began = machine.work();
            }
            if tap.is_none() {
                machine.keep_row(answer, row)?;
            } else if count > seen.rows {
                block.push(row);
                if block.bytes.len() >= block_bytes || machine.work() >= block_began + BLOCK_WORK {
                    block.end(tap, machine)?;
                    (block_bytes, block_began) = (BLOCK_BYTES[1].min(2 * block_bytes), machine.work());
                }
            }
            Ok(true)
        });
        // The rows before an error are the client's, who may never ask for more.
        let ran = Error::apart(ran)?;
        block.end(tap.filter(|_| count > seen.rows), self)?;
        ran?;
        if count < seen.rows { Err(has_changed()) } else { Ok(count) }
    }

    #[inline]
    fn offer_rows(&mut self, data: &Data, offer: &mut dyn FnMut(&mut Self, &mut [Value]) -> Result<bool>) -> Result {
        let offer =
            &mut |machine: &mut Self, row: &mut [Value]| require_sendable(row).and_then(|()| offer(machine, row));
        self.while_wanted(offer, |machine, sink| machine.data_unchecked(data, ALL, sink).map(drop))
    }

    /// In units, with the store's part.
    pub fn work(&self) -> u64 {
        ROW_UNITS * self.rows_read + self.spent
    }

    fn bookmark(&self) -> Option<Bookmark> {
        self.place.as_ref()?.latest.clone()
    }

    /// If it `is_late`, and sure to read them, it first moves back to where the copies are complete, as it would on coming to them.
    #[cold]
    fn fix_position(&mut self, is_late: bool) -> Result<Option<FixedPosition>> {
        let has_one_scan = self.plan.streamed_tables.iter().filter(|(table, _)| !table.is_index()).count() == 1;
        if let Some(place) = self.place.as_ref().filter(|_| is_late && has_one_scan) {
            let of = |&(table, _): &(_, _)| place.owners.iter().map(move |&owner| Fragment { table, owner });
            return Ok(self
                .access
                .fix_position(&Vec::from_iter(self.plan.streamed_tables.iter().flat_map(of)), true)?);
        }
        let (placement, parameters) = (self.access.placement(), &self.slots[..self.plan.description.parameters.len()]);
        let mut fragments = Vec::new();
        for (table, owner) in &self.plan.streamed_tables {
            let named = match owner {
                Some(Expr::Constant(name)) => Some(name),
                other => other.as_ref().and_then(|owner| parameters.get(owner.as_slot()?)),
            };
            let owners = placement.owners().filter(|&it| named.is_none_or(|name| self.owner_named(name) == Some(it)));
            fragments.extend(owners.map(|owner| Fragment { table: *table, owner }));
        }
        Ok(self.access.fix_position(&fragments, false)?)
    }
}

/// A row is encoded and printed whole, whether or not the statement holds it, and a composite value may then be far larger.
#[inline]
pub fn require_sendable(row: &[Value]) -> Result {
    if row.iter().any(Value::is_composite) {
        Held::new(&Cell::new(0)).add_row(row)?;
        tidemark_value::wire::require_printable(row)?;
    }
    Ok(())
}

fn has_changed() -> Error {
    fail(sqlstate::SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .with_detail("The rows that this query has given so far no longer hold.")
        .with_hint("Retry the transaction.")
        .into()
}
