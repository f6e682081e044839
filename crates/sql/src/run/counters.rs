//! What [counters](crate::counters) do to reads and writes.
//!
//! A replay shows each counter as its client was shown it, if the true number is on the same side of the bound and of every comparison
//! that the query makes. So the answer's digest holds although the number has changed.
//!
//! - Of a row that this site can write, the true number is read. What it has beyond the one shown is the row's *offset*, which the
//!   transaction keeps to its end, through any rollback. Each read of the number then has the offset taken off, and each assignment has it
//!   added. So the store, the checks and the protocol only ever see true numbers.
//! - Of a copy, only the summary is read. The number that is shown is whatever this node has.
//!
//! Whatever cannot go by an offset is a conflict: a number that would end on another side of its bound, a deletion, a test that is more than
//! such a comparison, or a use by code that enforces a rule on the session, such as a definer function. With no offset, all is as it is without counters.

use std::cmp::Ordering;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use smallvec::SmallVec;
use tidemark_base::{Access, Fragment, Summary, encoding};
use tidemark_value::{Cast, CastContext, Numeric, Type, Value};

use super::Machine;
use super::expr::Values;
use crate::catalog::{Table, TableColumn};
use crate::compile::{Reading, TestedSlots};
use crate::counters::{self, Counter, Shown};
use crate::error::{Error, Result, fail, sqlstate};
use crate::plan::{Change, Comparison, NumberUse, Scan, Slot, Write, WriteKind};
use crate::setting::{COUNTERS, changed};

/// A call relies on the exact numbers of any further rows, since those that it shows travel with its transaction.
const ROWS_MAX: u32 = 1024;
/// In the scratch, before a row's key: its offsets, or for a copy the numbers that have been shown.
const KNOWN: &[u8] = b"counters of ";
/// Alone: some row has an offset.
const HAS_OFFSETS: &[u8] = b"counters moved";
/// Alone: the call has met a conflict, even if a handler has caught the error.
const CONFLICT: &[u8] = b"counters conflict";

/// The counters of one call.
pub struct Counting<'run> {
    /// What it has shown, if this is a replay.
    before: Option<&'run Shown>,
    /// What it shows now, if there may be a replay.
    pub shown: Option<Shown>,
    /// See [`crate::Answer::has_locked_counter`].
    pub has_locked_row: bool,
    rows: u32,
}

/// Of one counter of one row.
#[derive(Clone, Encode, Decode, PartialEq)]
struct Known {
    #[n(0)]
    column: usize,
    #[n(1)]
    bound: i64,
    /// The offset, or for a copy the number.
    #[n(2)]
    value: Value,
}

pub type Assigned = Vec<(usize, Value)>;
type Comparisons = SmallVec<[(Comparison, Value); 1]>;

impl<'run> Counting<'run> {
    pub fn new(before: Option<&'run Shown>, may_be_replayed: bool) -> Self {
        Self { before, shown: may_be_replayed.then(Shown::default), has_locked_row: false, rows: 0 }
    }
}

/// Whether the latest call has met a counter that is no longer as its client must have assumed.
pub fn take_counter_conflict(access: &mut dyn Access) -> bool {
    access.has_scratch() && access.scratch().replace(Bytes::from_static(CONFLICT), None).is_some()
}

impl Machine<'_> {
    /// Those of `table`, unless the code that runs must see true numbers.
    pub fn counters_of(&mut self, table: &Table) -> Result<SmallVec<[Counter; 1]>> {
        let applies = self.counting.is_some() && !self.is_in_definer && !self.is_guarding;
        match changed(self.context.session.settings.as_deref(), COUNTERS).filter(|_| applies) {
            Some(setting) => counters::of_table(COUNTERS, setting, table, self.access),
            None => Ok(SmallVec::new()),
        }
    }

    /// Runs what decides by the numbers that it reads, in ways that no scan's plan can show. All of them are exact meanwhile.
    #[inline]
    pub fn testing<T>(&mut self, test: impl FnOnce(&mut Self) -> T) -> T {
        self.tests_under_way += 1;
        let outcome = test(self);
        self.tests_under_way -= 1;
        outcome
    }

    /// All of a `write` that finds rows is a test, but for what it assigns and returns.
    fn outside_test_of<T>(&mut self, write: &Write, part: impl FnOnce(&mut Self) -> T) -> T {
        let all = self.tests_under_way;
        self.tests_under_way = all.saturating_sub(u32::from(!matches!(write.kind, WriteKind::Insert(_))));
        let outcome = part(self);
        self.tests_under_way = all;
        outcome
    }

    /// For a number of the row that is at this slot.
    fn is_exact(&self, (reading, row): (Reading, Slot), used: &NumberUse) -> bool {
        used.is_exact || self.tests_under_way > 0 || self.is_tested(reading, row + used.column)
    }

    fn is_tested(&self, reading: Reading, slot: Slot) -> bool {
        let (plan, is_inner) = (self.linkage.plan.as_deref().unwrap_or(self.plan), self.linkage.plan.is_some());
        let tested = plan.tested[usize::from(is_inner)].get_or_init(|| TestedSlots::of(plan, is_inner));
        tested.has(self.linkage.routine, reading, slot)
    }

    /// What will do instead of `summary`, for the rows of `scan` in the fragment of `key`, if they are copies and it shows a counter.
    #[inline(never)]
    pub fn summary_relied_on(&mut self, scan: &Scan, summary: &Summary, key: &[u8]) -> Result<Option<Summary>> {
        let counters = self.counters_of(&scan.table)?;
        if self.has_room() && !self.can_write(key) { self.within_bounds(scan, summary, &counters) } else { Ok(None) }
    }

    /// `summary`, with no more of each of the `counters` that `scan` shows than tells its side of its bound, and of the scan's comparisons.
    pub(super) fn within_bounds(
        &mut self,
        scan: &Scan,
        summary: &Summary,
        counters: &[Counter],
    ) -> Result<Option<Summary>> {
        let mut relied_on = None;
        for (counter, used) in counters.iter().filter_map(|it| Some((it, scan.number(it.column)?))) {
            if self.is_exact((Reading::Plain, scan.row), used) {
                continue;
            }
            let mut narrower = counter.in_place_of_whole(relied_on.as_ref().unwrap_or(summary), used.stored_as);
            for (comparison, other) in self.comparisons(used)? {
                counters::keep_enough(&mut narrower, used.stored_as, comparison, &other);
            }
            relied_on = Some(narrower);
        }
        Ok(relied_on)
    }

    /// Puts the numbers that are to be shown into the row that `scan` has just read. If that `is_summary`, it has no true ones.
    #[inline(never)]
    pub fn show_scanned(&mut self, scan: &Scan, key: &[u8], is_summary: bool) -> Result {
        self.show_row(&scan.table, (Reading::Plain, scan.row), &scan.numbers, key, is_summary)
    }

    /// The row that `write` returns. One that it has deleted has no offset, and must not get one.
    #[inline(never)]
    pub fn returned_with_counters(&mut self, write: &Write, returned: &mut Values) -> Result {
        self.outside_test_of(write, |machine| machine.returned_as_shown(write, returned))
    }

    fn returned_as_shown(&mut self, write: &Write, returned: &mut Values) -> Result {
        if write.kind.deletes() || write.returned_numbers.is_empty() {
            return self.values(&write.returning, returned);
        }
        let (key, mut truth) = (self.encode_key(write)?, Values::from(self.row(write)));
        self.show_row(&write.table, (Reading::Returning, write.row), &write.returned_numbers, &key, false)?;
        self.values(&write.returning, returned)?;
        self.set_row(write.row, &mut truth);
        Ok(())
    }

    /// For a row that `FOR UPDATE` has found: whether it has any cause to queue for that.
    pub fn wants_rows(&mut self, scan: &Scan) -> Result<bool> {
        let shows_counter = self.has_counters
            && self
                .counters_of(&scan.table)?
                .iter()
                .filter_map(|it| scan.number(it.column))
                .any(|used| !self.is_exact((Reading::Plain, scan.row), used));
        self.counting.iter_mut().for_each(|counting| counting.has_locked_row |= shows_counter);
        Ok(!shows_counter)
    }

    /// Computes the `values` of an update from the numbers as shown, and makes true numbers of those that go to counters. It leaves
    /// true numbers in the row, and returns what was assigned to each column that it has added an offset to.
    #[inline(never)]
    pub fn assign_counters(
        &mut self,
        write: &Write,
        change: &Change,
        key: &[u8],
        values: &mut Values,
    ) -> Result<Assigned> {
        let (offsets, mut truth) = (self.offsets(key), Values::new());
        let is_exact = !offsets.is_empty() && self.counters_of(&write.table)?.is_empty();
        if offsets.iter().any(|offset| self.is_tested(Reading::Assigning, write.row + offset.column)) && !is_exact {
            return Err(self.counter_conflict());
        }
        // What a trigger assigns may be made of the number that was shown, or of the true one.
        let firings = self.triggers_of(write).into_iter().flat_map(|triggers| &triggers.firings);
        if firings.flat_map(|it| &it.may_set).any(|column| offsets.iter().any(|it| it.column == *column)) {
            return Err(self.counter_conflict());
        }
        if !offsets.is_empty() {
            let row = self.access.get(key)?.ok_or_else(|| self.counter_conflict())?;
            truth = numbers_in(&write.table, &row.value)?;
        }
        for offset in offsets.iter().filter(|_| !is_exact) {
            let shown = subtract(&truth[offset.column], &offset.value).ok_or_else(|| self.counter_conflict())?;
            self.set(write.row + offset.column, shown);
        }
        self.outside_test_of(write, |machine| {
            change.assignments.iter().try_for_each(|(_, expr)| machine.value(expr).map(|value| values.push(value)))
        })?;
        // A subquery has shown the row for the first time, so the values may be made of both numbers.
        if self.offsets(key) != offsets {
            return Err(self.counter_conflict());
        }
        let mut assigned = Assigned::new();
        for Known { column, bound, value: offset } in &offsets {
            self.set(write.row + column, std::mem::take(&mut truth[*column]));
            let Some(at) = change.assignments.iter().position(|(assigned, _)| assigned == column) else { continue };
            let sum = add(&values[at], offset).and_then(|sum| fitted(sum, &write.table.columns[*column]));
            let sum = sum.filter(|sum| !is_exact && is_on_same_side(sum, &values[at], *bound));
            assigned.push((*column, std::mem::replace(&mut values[at], sum.ok_or_else(|| self.counter_conflict())?)));
        }
        Ok(assigned)
    }

    /// For a row that breaks a constraint. That is its client's mistake only if it does so with the numbers `assigned` too.
    #[cold]
    pub fn blame_counters(&mut self, write: &Write, assigned: Assigned) -> Error {
        assigned.into_iter().for_each(|(column, number)| self.set(write.row + column, number));
        self.check(write).err().unwrap_or_else(|| self.counter_conflict())
    }

    /// For a deletion or a move of the row at `key`, or with none for a change of the schema. Its number may live on elsewhere.
    #[inline(never)]
    pub fn require_no_offset(&mut self, key: Option<&[u8]>) -> Result {
        let has_offset = match key {
            Some(key) => !self.offsets(key).is_empty(),
            None => self.has_offsets(),
        };
        if has_offset { Err(self.counter_conflict()) } else { Ok(()) }
    }

    #[cold]
    fn counter_conflict(&mut self) -> Error {
        self.access.scratch().replace(Bytes::from_static(CONFLICT), Some(Bytes::new()));
        fail(sqlstate::SERIALIZATION_FAILURE, "could not serialize access: a counter has changed since it was shown")
            .into()
    }

    fn show_row(
        &mut self,
        table: &Table,
        (reading, row): (Reading, Slot),
        uses: &[NumberUse],
        key: &[u8],
        is_summary: bool,
    ) -> Result {
        let counters = self.counters_of(table)?;
        if counters.is_empty() {
            let is_moved = self.offsets(key).iter().any(|it| uses.iter().any(|used| used.column == it.column));
            return if is_moved { Err(self.counter_conflict()) } else { Ok(()) };
        }
        let (is_recorded, can_write) = (is_summary || self.has_room(), self.can_write(key));
        for counter in counters {
            let Some(used) = uses.iter().find(|used| used.column == counter.column) else { continue };
            let (read, comparisons) = (self.slot(row + counter.column).clone(), self.comparisons(used)?);
            let is_exact = self.is_exact((reading, row), used);
            let may_stand_in = |shown: &Value| {
                let agrees =
                    |(how, other): &(Comparison, Value)| how.holds(shown.cmp(other)) == how.holds(read.cmp(other));
                (!is_exact || *shown == read)
                    && is_on_same_side(shown, &read, counter.bound)
                    && comparisons.iter().all(agrees)
            };
            let before = self.counting.as_ref().and_then(|it| it.before?.get(key, counter.column));
            let shown = match can_write {
                true => self.own_number(counter, key, &read, before, &may_stand_in)?,
                false if is_recorded => self.copied_number(table, counter, key, before, &may_stand_in)?.unwrap_or(read),
                false => read,
            };
            let counting = self.counting.as_mut().expect("it has counters");
            counting.rows = counting.rows.saturating_add(1);
            counting.shown.iter_mut().filter(|_| is_recorded).for_each(|all| all.add(key, counter.column, &shown));
            self.set(row + counter.column, shown);
        }
        Ok(self.spend(16)?)
    }

    /// A number that was shown `before` and may not stand in leaves the true one, which the digest will then notice.
    fn own_number(
        &mut self,
        counter: Counter,
        key: &[u8],
        truth: &Value,
        before: Option<&Value>,
        may_stand_in: &dyn Fn(&Value) -> bool,
    ) -> Result<Value> {
        if let Some(offset) = self.offsets(key).iter().find(|it| it.column == counter.column) {
            let shown = subtract(truth, &offset.value).filter(may_stand_in).ok_or_else(|| self.counter_conflict())?;
            // The same number may have had fewer decimal places.
            return Ok(before.filter(|before| **before == shown).cloned().unwrap_or(shown));
        }
        let moved = before.filter(|before| *before != truth && may_stand_in(before));
        let Some((before, offset)) = moved.and_then(|before| Some((before, subtract(truth, before)?))) else {
            return Ok(truth.clone());
        };
        self.access.scratch().keep(Bytes::from_static(HAS_OFFSETS), Bytes::new());
        self.remember(key, counter, offset);
        Ok(before.clone())
    }

    /// What this call or an earlier one has shown, or else the newest number here.
    fn copied_number(
        &mut self,
        table: &Table,
        counter: Counter,
        key: &[u8],
        before: Option<&Value>,
        may_stand_in: &dyn Fn(&Value) -> bool,
    ) -> Result<Option<Value>> {
        let earlier = self.known(key).into_iter().find(|it| it.column == counter.column).map(|it| it.value);
        let mut shown = before.into_iter().chain(&earlier).find(|it| may_stand_in(it)).cloned();
        if shown.is_none()
            && let Some(row) = self.access.peek(key)?
        {
            shown = Some(numbers_in(table, &row)?.swap_remove(counter.column)).filter(may_stand_in);
        }
        if let (Some(shown), None) = (&shown, earlier) {
            self.remember(key, counter, shown.clone());
        }
        Ok(shown)
    }

    /// One that fails is left out. The query will fail on it too, if any row gets that far.
    fn comparisons(&mut self, used: &NumberUse) -> Result<Comparisons> {
        let mut all = Comparisons::new();
        for (comparison, other) in &used.compared {
            all.extend(Error::apart(self.value(other))?.ok().filter(|it| !it.is_null()).map(|it| (*comparison, it)));
        }
        Ok(all)
    }

    fn has_room(&self) -> bool {
        self.counting.as_ref().is_some_and(|counting| counting.rows < ROWS_MAX)
    }

    pub(super) fn can_write(&self, key: &[u8]) -> bool {
        self.access
            .placement()
            .holding(self.access.writing_site(), Fragment::of(key))
            .is_some_and(|it| it.is_writable())
    }

    fn has_offsets(&mut self) -> bool {
        self.access.has_scratch() && self.access.scratch().get(HAS_OFFSETS).is_some()
    }

    fn offsets(&mut self, key: &[u8]) -> Vec<Known> {
        if self.has_offsets() && self.can_write(key) { self.known(key) } else { Vec::new() }
    }

    fn known(&mut self, key: &[u8]) -> Vec<Known> {
        let entry = self.access.has_scratch().then(|| self.access.scratch().get(&[KNOWN, key].concat())).flatten();
        entry.map_or_else(Vec::new, |entry| encoding::decode(entry).expect("this run has encoded it"))
    }

    fn remember(&mut self, key: &[u8], Counter { column, bound, .. }: Counter, value: Value) {
        let mut all = self.known(key);
        all.push(Known { column, bound, value });
        self.access.scratch().keep([KNOWN, key].concat().into(), encoding::encode(&all).into());
    }
}

/// A row with only those of the columns in its stored `value` that could be counters.
fn numbers_in(table: &Table, value: &[u8]) -> Result<Values> {
    let mut row = Values::from_elem(Value::Null, table.columns.len());
    table.decode_value(value, table.stored.iter().map(|&at| counters::is_number(table.columns[at].of)), &mut row)?;
    Ok(row)
}

fn is_on_same_side(one: &Value, other: &Value, bound: i64) -> bool {
    #[cfg(debug_assertions)]
    if crate::Mistake::IgnoreBounds.is_planted() {
        return true;
    }
    let side = |value: &Value| -> Option<Ordering> {
        match value {
            Value::Int(number) => Some(number.cmp(&bound)),
            Value::Numeric(number) if number.is_finite() => Some(number.cmp(&Numeric::from(bound))),
            _ => None,
        }
    };
    side(one).is_some_and(|side_of_one| side(other) == Some(side_of_one))
}

fn add(one: &Value, other: &Value) -> Option<Value> {
    match (one, other) {
        (Value::Int(one), Value::Int(other)) => one.checked_add(*other).map(Value::Int),
        (Value::Numeric(one), Value::Numeric(other)) => one.add(other).ok().map(Value::Numeric),
        _ => None,
    }
}

fn subtract(one: &Value, other: &Value) -> Option<Value> {
    match (one, other) {
        (Value::Int(one), Value::Int(other)) => one.checked_sub(*other).map(Value::Int),
        (Value::Numeric(one), Value::Numeric(other)) => one.subtract(other).ok().map(Value::Numeric),
        _ => None,
    }
}

/// `number` as `column` stores it, if it can.
fn fitted(number: Value, column: &TableColumn) -> Option<Value> {
    match number {
        Value::Int(_) => Cast::explicit(Type::Int8, column.of).ok()?.apply(number).ok(),
        _ => column.modifier.apply(number, CastContext::Assignment).ok(),
    }
}
