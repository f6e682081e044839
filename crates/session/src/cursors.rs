//! The cursors of DECLARE. A cursor's query is one more call of its transaction, whose whole answer is kept, so FETCH and MOVE
//! only step through memory. The answer must hold at COMMIT like any other.

use std::collections::BTreeMap;

use tidemark_sql::{Column, Declaration, Motion, Way};
use tidemark_value::{Result, SqlError, Value, sqlstate};

use crate::errors;
use crate::replies::Cursor;

pub struct Cursors {
    by_name: BTreeMap<String, Declared>,
    /// How many have ever been declared, and how many of those by transactions that have ended.
    declared: u64,
    settled: u64,
    count_max: usize,
}

struct Declared {
    answer: Cursor,
    /// The number of the current row. It is 0 before the first, and one more than there are rows after the last.
    position: i128,
    holds: bool,
    scrolls: bool,
    /// How many were declared before it.
    number: u64,
}

impl Cursors {
    pub fn new(count_max: usize) -> Self {
        Self { by_name: BTreeMap::new(), declared: 0, settled: 0, count_max }
    }

    /// Returns where the query's answer is to be kept.
    pub fn declare(&mut self, Declaration { name, holds, scrolls, .. }: &Declaration) -> Result<Cursor> {
        if self.by_name.contains_key(name) {
            return Err(SqlError::new(sqlstate::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        if self.by_name.len() >= self.count_max {
            return Err(errors::too_many("cursors", self.count_max));
        }
        let answer = Cursor::default();
        let declared =
            Declared { answer: answer.clone(), position: 0, holds: *holds, scrolls: *scrolls, number: self.declared };
        self.by_name.insert(name.clone(), declared);
        self.declared += 1;
        Ok(answer)
    }

    /// None if there is no such cursor, or its query has not run.
    pub fn columns(&self, name: &str) -> Option<Vec<Column>> {
        self.by_name.get(name)?.answer.lock().as_ref()?.columns().map(<[Column]>::to_vec)
    }

    /// Moves a cursor whose query has run. Returns the rows that it has come to, if they are wanted, and their number.
    pub fn advance(&mut self, motion: &Motion) -> Result<(Vec<Vec<Value>>, usize)> {
        let cursor = self.by_name.get_mut(&motion.cursor).ok_or_else(|| missing(&motion.cursor))?;
        let answer = cursor.answer.lock();
        let rows = answer.as_ref().ok_or_else(|| missing(&motion.cursor))?.rows();
        let (from, count) = (cursor.position, rows.len() as i128);
        // The numbers of the first and the last row that it passes, which may lie beyond the ends.
        let (first, last) = match motion.way {
            Way::Over(distance) => (from + i128::from(distance.signum()), from + i128::from(distance)),
            Way::Relative(distance) => (from + i128::from(distance), from + i128::from(distance)),
            Way::Absolute(number) => [i128::from(number) + if number < 0 { count + 1 } else { 0 }; 2].into(),
        };
        let rereads = motion.returns_rows && last == from && (1..=count).contains(&from);
        if !cursor.scrolls && (last < from || rereads) {
            return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward")
                .with_hint("Declare it with SCROLL option to enable backward scan."));
        }
        cursor.position = last.clamp(0, count + 1);
        let (low, high) = (first.min(last).max(1), first.max(last).min(count));
        let passed = if low <= high { &rows[low as usize - 1..high as usize] } else { &[] };
        let mut returned = if motion.returns_rows { passed.to_vec() } else { Vec::new() };
        if last < first {
            returned.reverse();
        }
        Ok((returned, passed.len()))
    }

    pub fn close(&mut self, name: &str) -> Result<()> {
        self.by_name.remove(name).map(drop).ok_or_else(|| missing(name))
    }

    pub fn close_all(&mut self) {
        self.by_name.clear();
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

fn missing(name: &str) -> SqlError {
    SqlError::new(sqlstate::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}
