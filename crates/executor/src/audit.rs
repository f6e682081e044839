//! What the leader tells the audit log before a transaction commits. The client's node says how it ended, but may die first.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use crate::{Call, Guard, Input, Program, Report, Statement};

/// A transaction that writes this many rows is audited.
const LARGE_WRITE_ROWS: u64 = 1000;
const REMEMBERED_MAX: usize = 64;

/// Is told of a statement, and of whether that changes the schema or roles. If it is a large write, it is also told of the rows that
/// its transaction has written by then. The last is [`Answer::executed`](crate::Answer::executed).
pub type Auditor = fn(Author, &Statement, bool, Option<u64>, Option<&str>);

pub struct Author<'a> {
    pub user: &'a str,
    pub process_id: u32,
    /// The other site that has forwarded the transaction. The process is one of that site's.
    pub from_site: Option<&'a str>,
}

pub(crate) struct Audit {
    auditor: Auditor,
    founder: String,
    /// The seeds of the latest transactions, with their numbers of calls. Each may run several times.
    told: Mutex<VecDeque<(u64, usize)>>,
}

/// The calls of a program that are rolled back to a savepoint, in order.
struct Undone(Vec<Range<usize>>);

impl Undone {
    fn of(calls: &[Call]) -> Self {
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for (call, end) in calls.iter().zip(1usize..) {
            let Some(nesting) = call.nesting.filter(|nesting| nesting.calls_undone > 0) else { continue };
            let start = end.saturating_sub(nesting.calls_undone);
            ranges.truncate(ranges.partition_point(|range| range.start < start));
            ranges.push(start..end);
        }
        Self(ranges)
    }

    fn has(&self, call: usize) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= call)).is_some_and(|range| range.contains(&call))
    }
}

/// What a run has written so far.
pub(crate) struct Written {
    undone: Undone,
    pub has_rows: bool,
    pub has_any: bool,
    /// The same, without a write that has stopped the run.
    pub has_stored: bool,
    /// Whether a call that is in force has changed the catalog.
    pub has_defined: bool,
    rows: u64,
    /// See [`Report::large_writes`].
    pub large: Vec<(usize, u64)>,
    /// See [`Report::executed`].
    pub executed: Vec<(usize, String)>,
}

/// Whether a statement's `rows` have taken its transaction past another thousand.
pub fn is_large_write(rows: u64, rows_in_transaction: u64) -> bool {
    rows > rows_in_transaction % LARGE_WRITE_ROWS
}

impl Written {
    pub fn new(calls: &[Call]) -> Self {
        Self {
            undone: Undone::of(calls),
            has_rows: false,
            has_any: false,
            has_stored: false,
            has_defined: false,
            rows: 0,
            large: Vec::new(),
            executed: Vec::new(),
        }
    }

    pub fn note(&mut self, call: usize, guard: &Guard) {
        self.has_rows |= guard.has_written_rows;
        self.has_any |= guard.has_written_any;
        self.has_stored |= guard.has_stored || guard.has_written_schema;
        if self.undone.has(call) {
            return;
        }

        self.has_defined |= guard.has_written_schema;
        self.rows += guard.rows_written;
        if is_large_write(guard.rows_written, self.rows) {
            self.large.push((call, self.rows));
        } else if guard.has_written_schema {
            self.large.push((call, 0));
        }
    }
}

impl Audit {
    pub fn new(auditor: Auditor, founder: &str) -> Self {
        Self { auditor, founder: founder.to_owned(), told: Mutex::default() }
    }

    /// `report` is of a run that may commit.
    pub fn note(&self, program: &Program, report: &Report, from_site: Option<&str>) {
        let (mut is_new, undone) = (None, Undone::of(&program.calls));
        for (index, call) in program.calls.iter().enumerate() {
            let place = report.large_writes.binary_search_by_key(&index, |&(call, _)| call);
            let rows = place.ok().map(|place| report.large_writes[place].1).filter(|&rows| rows > 0);
            let is_sent = matches!(call.input, Input::Parameters(_) | Input::Copy(_));
            let is_change = call.statement.looks_like_change() || place.is_ok() && rows.is_none();
            if is_sent
                && (is_change || rows.is_some())
                && !undone.has(index)
                && *is_new.get_or_insert_with(|| self.remember(program))
            {
                let user = program.identity.as_ref().map_or(&self.founder, |identity| &identity.name);
                (self.auditor)(
                    Author { user, process_id: program.process_id, from_site },
                    &call.statement,
                    is_change,
                    rows,
                    report.executed.iter().find(|(call, _)| *call == index).map(|(_, executed)| &**executed),
                );
            }
        }
    }

    fn remember(&self, program: &Program) -> bool {
        let mut told = self.told.lock().unwrap_or_else(PoisonError::into_inner);
        let id = (program.seed, program.calls.len());
        let is_new = !told.contains(&id);
        if is_new {
            told.truncate(REMEMBERED_MAX - 1);
            told.push_front(id);
        }
        is_new
    }
}
