//! The cursors of DECLARE. A cursor's query is one more call of its transaction, whose answer is kept, so FETCH and MOVE only
//! step through that. A long one has a [stream](crate::stream) for as long as it only moves forward. The answer must hold at COMMIT like any other.
//!
//! PostgreSQL computes each row when it is fetched. So a motion is refused after a [`Change`] that such a row could have shown.
//! So is one of a `FOR UPDATE` cursor once a row that it has yet to reach has been changed, which the answer to that write tells.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_executor::Statement;
use tidemark_sql::{Column, Declaration, Description, Motion, Way};
use tidemark_value::{Result, SqlError, Value, sqlstate};

use crate::errors;
use crate::replies::Cursor;

pub struct Cursors {
    by_name: BTreeMap<String, Declared>,
    /// How many have ever been declared, and how many of those by transactions that have ended.
    declared: u64,
    settled: u64,
    count_max: usize,
    /// Those that were closed behind calls that have yet to run. If one of those fails, the CLOSE never happened.
    closed: Vec<(String, Declared)>,
}

/// What a transaction may do between the call of a query and a fetch of its rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Change {
    Write,
    /// `nextval` or `setval`.
    Sequence,
    /// DDL, or another `search_path`.
    Names,
    /// `RENAME VALUE`, or a change of a composite type's attributes.
    Labels,
    /// Of any setting.
    Setting,
    /// Of `TimeZone` or `IntervalStyle`.
    Format,
}

impl Change {
    pub const ALL: [Self; 6] = [Self::Write, Self::Sequence, Self::Names, Self::Labels, Self::Setting, Self::Format];

    pub fn shows_in(self, query: &Description) -> bool {
        match self {
            Self::Write => query.sees_later_writes,
            Self::Sequence => query.reads_sequences,
            Self::Names => query.looks_up_names,
            Self::Labels => query.uses_own_types,
            Self::Setting => query.reads_settings,
            Self::Format => query.assumes_formats,
        }
    }

    pub fn may_hit_locked_row(self, query: &Description) -> bool {
        self == Self::Write && query.locks_rows
    }
}

/// A clone is the same cursor.
#[derive(Clone)]
pub struct Declared {
    answer: Cursor,
    /// Its query, which has its columns before it has run if it was prepared.
    query: Arc<Statement>,
    /// Of that query, when it was declared. Without one, any [`Change`] may show in it.
    description: Option<Arc<Description>>,
    /// Whether its transaction has since made a [`Change`] that its rows could have shown.
    is_outdated: Arc<Mutex<bool>>,
    /// Whether it locks rows, and a call that can write has come since.
    precedes_write: Arc<Mutex<bool>>,
    /// The number of the current row. It is 0 before the first, and one more than there are rows after the last.
    position: Arc<Mutex<i128>>,
    /// The furthest that it can be once the motions that wait for a call have been made, however many rows there are.
    reach: Arc<Mutex<i128>>,
    holds: bool,
    scrolls: bool,
    /// How many were declared before it.
    number: u64,
}

/// The rows of a cursor that a motion has passed.
pub struct Passed {
    pub answer: Cursor,
    pub places: Range<usize>,
    pub is_backward: bool,
}

impl Cursors {
    pub fn new(count_max: usize) -> Self {
        Self { by_name: BTreeMap::new(), declared: 0, settled: 0, count_max, closed: Vec::new() }
    }

    /// Returns where the query's answer is to be kept.
    pub fn declare(
        &mut self,
        Declaration { name, holds, scrolls, .. }: &Declaration,
        query: Arc<Statement>,
        description: Option<Arc<Description>>,
    ) -> Result<Cursor> {
        if self.by_name.contains_key(name) {
            return Err(SqlError::new(sqlstate::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        if self.by_name.len() >= self.count_max {
            return Err(errors::too_many("cursors", self.count_max));
        }
        let answer = Cursor::default();
        let declared = Declared {
            answer: answer.clone(),
            query,
            description,
            is_outdated: Arc::default(),
            precedes_write: Arc::default(),
            position: Arc::default(),
            reach: Arc::default(),
            holds: *holds,
            scrolls: *scrolls,
            number: self.declared,
        };
        self.by_name.insert(name.clone(), declared);
        self.declared += 1;
        Ok(answer)
    }

    pub fn get(&self, name: &str) -> Result<&Declared> {
        self.by_name.get(name).ok_or_else(|| missing(name))
    }

    /// It `is_provisional` if earlier calls have yet to run, here and below.
    pub fn close(&mut self, name: &str, is_provisional: bool) -> Result<()> {
        let closed = self.by_name.remove_entry(name).ok_or_else(|| missing(name))?;
        self.closed.extend(is_provisional.then_some(closed));
        Ok(())
    }

    pub fn close_all(&mut self, is_provisional: bool) {
        self.closed.extend(std::mem::take(&mut self.by_name).into_iter().filter(|_| is_provisional));
    }

    /// Whether this is the answer of one that is to outlast its transaction.
    pub fn is_held(&self, answer: &Cursor) -> bool {
        let mut all = self.by_name.values().chain(self.closed.iter().map(|(_, cursor)| cursor));
        all.any(|cursor| cursor.holds && Arc::ptr_eq(answer, &cursor.answer))
    }

    pub fn provisional_closes(&self) -> usize {
        self.closed.len()
    }

    /// Makes the provisional closes final, or only the first `kept` of them.
    pub fn settle_closes(&mut self, kept: Option<usize>) {
        let undone = std::mem::take(&mut self.closed).into_iter().skip(kept.unwrap_or(usize::MAX));
        self.by_name.extend(undone.rev());
    }

    /// Whether the open transaction may have declared any.
    pub fn has_unsettled(&self) -> bool {
        self.declared > self.settled && !(self.is_empty() && self.closed.is_empty())
    }

    /// `cause` is where the answer of the call that makes the change is kept.
    pub fn note_change(&self, change: Change, cause: Option<&Cursor>) {
        let all = self.by_name.values().chain(self.closed.iter().map(|(_, cursor)| cursor));
        for cursor in
            all.filter(|it| it.number >= self.settled && cause.is_none_or(|own| !Arc::ptr_eq(own, &it.answer)))
        {
            *cursor.is_outdated.lock() |= cursor.description.as_ref().is_none_or(|query| change.shows_in(query));
            *cursor.precedes_write.lock() |=
                cursor.description.as_ref().is_some_and(|it| change.may_hit_locked_row(it));
        }
    }

    /// Those of the open transaction. A cursor that has outlasted its own no longer uses its tables.
    pub fn open_queries(&self) -> impl Iterator<Item = &Description> {
        self.by_name.values().filter(|it| it.number >= self.settled).filter_map(|it| it.description.as_deref())
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    /// How many have ever been declared.
    pub fn count(&self) -> u64 {
        self.declared
    }

    /// Closes all but the first `count` that were ever declared.
    pub fn close_after(&mut self, count: u64) {
        self.by_name.retain(|_, cursor| cursor.number < count);
    }

    pub fn end_transaction(&mut self, has_committed: bool) {
        if self.declared > self.settled {
            self.by_name.retain(|_, cursor| cursor.number < self.settled || cursor.holds && has_committed);
            self.settled = self.declared;
        }
    }
}

impl Declared {
    /// None if its query has not run.
    pub fn columns(&self) -> Option<Vec<Column>> {
        self.answer.lock().as_ref()?.columns().map(<[Column]>::to_vec)
    }

    /// The columns that its query must give, or fail.
    pub fn promised_columns(&self) -> Option<&[Column]> {
        self.query.results.as_deref()
    }

    /// Refuses a motion that could have shown a [`Change`]. A loop that has had all its rows may still ask for more, and gets none.
    /// If it `is_moving`, earlier motions have yet to be made.
    pub fn check_changes(&self, motion: &Motion, is_moving: bool) -> Result<()> {
        let is_past_end =
            || self.answer.lock().as_ref().is_some_and(|it| *self.position.lock() > it.known_count() as i128);
        let stays = || !is_moving && matches!(motion.way, Way::Over(1..)) && is_past_end();
        if *self.is_outdated.lock() && !stays() { Err(errors::fetch_after_change()) } else { Ok(()) }
    }

    /// Its answer, if that has a stream.
    pub fn streamed(&self) -> Option<&Cursor> {
        self.answer.lock().as_ref().is_some_and(|answer| answer.stream.is_some()).then_some(&self.answer)
    }

    /// If the motion only goes forward: how many rows it leaves out, and how many it counts after those.
    pub fn steps_forward(&self, motion: &Motion) -> Option<(usize, usize)> {
        let distance = match motion.way {
            Way::Over(distance) | Way::Relative(distance) => distance.into(),
            Way::Absolute(number) => i128::from(number) - *self.position.lock(),
        };
        let before_last = usize::try_from(distance - 1).ok()?;
        Some(if matches!(motion.way, Way::Over(_)) { (0, before_last + 1) } else { (before_last, 1) })
    }

    /// Takes note of such a motion.
    pub fn note_steps(&self, count: usize) {
        let end = self.answer.lock().as_ref().map_or(0, |answer| answer.known_count()) as i128 + 1;
        let mut position = self.position.lock();
        *position = end.min(*position + count as i128);
    }

    pub fn precedes_write(&self) -> bool {
        *self.precedes_write.lock()
    }

    /// Refuses to go on if a row that it locks has been changed ahead of it, by a call that has been answered.
    pub fn check_locked_rows(&self) -> Result<()> {
        let passed = *self.position.lock() as u64;
        let has_changed = self.answer.lock().as_ref().is_some_and(|it| it.has_changed_row_after(passed));
        if has_changed { Err(errors::fetch_of_changed_row()) } else { Ok(()) }
    }

    /// Whether it can make this `motion` later, whatever rows its query gives. If so, it expects to.
    pub fn admit(&self, motion: &Motion) -> bool {
        let mut reach = self.reach.lock();
        let from = (*reach).max(*self.position.lock());
        *reach = match motion.way {
            _ if self.scrolls => return true,
            Way::Over(distance @ 1..) | Way::Relative(distance @ 1..) => from + i128::from(distance),
            Way::Absolute(number) if i128::from(number) > from => number.into(),
            Way::Over(0) | Way::Relative(0) if from == 0 || !motion.returns_rows => from,
            Way::Absolute(0) if from == 0 => from,
            Way::Over(distance) if distance == -i64::MAX && from == 0 && !motion.returns_rows => from,
            _ => return false,
        };
        true
    }

    /// Moves a cursor whose query has run.
    pub fn advance(&self, motion: &Motion) -> Result<Passed> {
        let (position, passed) = self.check(motion)?;
        *self.position.lock() = position;
        Ok(passed)
    }

    /// The same without moving it. Also returns where it would be.
    pub fn check(&self, motion: &Motion) -> Result<(i128, Passed)> {
        let answer = self.answer.lock();
        let count = answer.as_ref().ok_or_else(|| missing(&motion.cursor))?.count();
        let (from, count) = (*self.position.lock(), count as i128);
        // The numbers of the first and the last row that it passes, which may lie beyond the ends.
        let (first, last) = match motion.way {
            Way::Over(distance) => (from + i128::from(distance.signum()), from + i128::from(distance)),
            Way::Relative(distance) => (from + i128::from(distance), from + i128::from(distance)),
            Way::Absolute(number) => [i128::from(number) + if number < 0 { count + 1 } else { 0 }; 2].into(),
        };
        let rereads = motion.returns_rows && last == from && (1..=count).contains(&from);
        // PostgreSQL finds a row from the end by going there and back, and any other by its number if that lies ahead.
        let turns = matches!(motion.way, Way::Absolute(number) if number < 0 || from > 0 && last == from);
        let rewinds_at_start = from == 0 && !motion.returns_rows && motion.way == Way::Over(-i64::MAX);
        if !self.scrolls && (last < from || rereads || turns) && !rewinds_at_start {
            return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
                .with_hint("Declare it with SCROLL option to enable backward scan."));
        }
        let (low, high) = (first.min(last).max(1), first.max(last).min(count));
        let places = if low <= high { low as usize - 1..high as usize } else { 0..0 };
        Ok((last.clamp(0, count + 1), Passed { answer: self.answer.clone(), places, is_backward: last < first }))
    }
}

impl Passed {
    /// Copies some of the next rows, up to `count`. There are none only at the end.
    pub fn take(&mut self, count: usize) -> Result<Vec<Vec<Value>>> {
        let (Range { start, end }, answer) = (self.places.clone(), self.answer.lock());
        let count = count.min(self.places.len());
        let places = if self.is_backward { end - count..end } else { start..start + count };
        let mut rows = answer.as_ref().expect("its query has run").rows_at(places, self.is_backward)?;
        if self.is_backward {
            rows.reverse();
        }
        self.places = if self.is_backward { start..end - rows.len() } else { start + rows.len()..end };
        Ok(rows)
    }
}

fn missing(name: &str) -> SqlError {
    SqlError::new(sqlstate::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}
