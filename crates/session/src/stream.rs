//! The rows of an answer that are computed only as the client takes them. See [`tidemark_sql::Portion`].
//!
//! They come from one run, at a position that cannot move. Between two blocks it waits in a coroutine, where it has no share of the
//! background threads and little memory. If it cannot, an ordinary run computes one block if it need not pass the earlier rows for that, and otherwise the
//! whole answer at that position. The default limit on time applies to each block, so an answer of any size can be had.

use std::cell::Cell;
use std::sync::Arc;

use tidemark_base::{Moment, Position, Workload, allocated, encoding};
use tidemark_core::{Budget, Refusal, Snapshot, Step};
use tidemark_executor::{Answer, Digest, Remainder, errors::is_accidental, footprint, partial_digest};
use tidemark_sql::{Column, Spool, Tally, Tap};
use tidemark_value::{Result, SqlError, Value, sqlstate};

use crate::job::{Attempt, Job, Progress, TimeLimit, done};
use crate::memory::{ROW_BYTES_COUNTED_MAX, Reserve, bytes_from_disk};
use crate::runner::Runner;
use crate::{Coroutine, Host};

/// A run looks up about once a millisecond, and asks whether to go on at every so many.
const LOOKS_A_QUESTION: u32 = 16;
/// A block of narrow rows takes less memory than this.
const USUAL_BYTES_MAX: usize = 4 << 20;

pub struct Stream {
    remainder: Box<Remainder>,
    run: Option<WaitingRun>,
    state: State,
    /// How many rows have been computed.
    pub count: usize,
}

enum State {
    Open,
    Ended,
    /// The whole answer has been computed at once, and has this digest.
    Whole(Digest),
    /// If the error is tallied, a replay must come to it too.
    Failed {
        is_tallied: bool,
    },
    /// Some row has an error, but the rows before it have not been tallied, so that no replay could check it.
    FailedUnchecked,
}

struct WaitingRun(Coroutine<Item>);

/// What the coroutine gives.
enum Item {
    Working,
    /// It has passed more of the earlier rows.
    Passing,
    Block(Vec<u8>, Box<Tally>),
    End(Option<SqlError>),
    /// It would have to wait for a copy or for memory, or to hold too much while it waits for the client.
    GivesUp,
}

pub struct Rows {
    pub rows: Vec<Vec<Value>>,
    pub spool: Option<Arc<Spool>>,
    /// Whether they begin with the answer's first. Otherwise they follow those that came last.
    pub are_all: bool,
}

/// Computes the next block, from a bookmark.
struct OneBlock(Box<Remainder>);

/// Computes the whole answer.
struct Whole(Box<Remainder>);

impl Stream {
    pub fn new(remainder: Box<Remainder>) -> Self {
        Self { count: remainder.tally.rows as usize, remainder, run: None, state: State::Open }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended | State::Whole(_))
    }

    pub fn has_unchecked_error(&self) -> bool {
        matches!(self.state, State::FailedUnchecked)
    }

    /// The index of its call, and what that is to have as `seen` and `rows_seen`.
    pub fn seen(&self, columns: &[Column]) -> (usize, Digest, Option<u64>) {
        let Remainder { index, tally, .. } = &*self.remainder;
        let rows_seen = match self.state {
            State::Whole(digest) => return (*index, digest, None),
            State::Ended | State::Failed { is_tallied: true } => u64::MAX,
            State::Open | State::Failed { is_tallied: false } | State::FailedUnchecked => tally.rows,
        };
        (*index, partial_digest(columns, tally), Some(rows_seen))
    }

    /// Its block's snapshot stands `at` this position. If that is a new one, a replay has found the same rows there so far.
    pub fn follow(&mut self, at: Position) {
        if std::mem::replace(&mut self.remainder.position.at, at) != at {
            self.run = None;
            self.remainder.tally.forget_bookmark();
        }
    }

    /// The next rows, or all of them. There are none only at the end.
    pub async fn more<H: Host>(
        &mut self,
        wants_all: bool,
        runner: &mut Runner<H>,
        mut limit: TimeLimit,
    ) -> Result<Rows> {
        if let State::Failed { .. } | State::FailedUnchecked = self.state {
            let message = "this cursor or portal has failed, and cannot be run";
            return Err(SqlError::new(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message));
        }
        self.state = State::Failed { is_tallied: false };
        // A run that has waited for long has ended, and a new one takes its place.
        let (mut waiting, mut may_start) = (self.run.take().filter(|_| !wants_all), !wants_all);
        while let Some(run) = waiting.take().or_else(|| std::mem::take(&mut may_start).then(|| self.start(runner))?) {
            let resume = move |_, _, budget: Budget| run.resume(budget);
            let (run, item, rows) = runner.run_in_background(Workload::Read, limit, resume).await?;
            match item {
                Some(Item::Passing) => {
                    limit.restart_defaults(runner.host.now());
                    waiting = Some(run);
                }
                Some(Item::GivesUp | Item::Working) => break,
                Some(item) => {
                    runner.require_room_for(&rows, None)?;
                    self.run = matches!(item, Item::Block(..)).then_some(run);
                    return self.take(item, rows);
                }
                None => {}
            }
        }
        if !wants_all && self.remainder.tally.has_bookmark() {
            let (item, rows) = runner.run_job(OneBlock(self.remainder.clone()), limit).await?.1?;
            runner.require_room_for(&rows, None)?;
            return self.take(item, rows);
        }
        let (_, ran) = runner.run_job(Whole(self.remainder.clone()), limit).await?;
        let answer = ran?.inspect_err(|error| {
            if is_about_rows(error) {
                self.state = State::FailedUnchecked;
            }
        })?;
        runner.require_room_for(&answer.0.rows, answer.0.spool.as_deref())?;
        self.state = State::Whole(answer.1);
        let Answer { rows, spool, .. } = answer.0;
        self.count = spool.as_ref().map_or(rows.len(), |spool| spool.count());
        Ok(Rows { rows, spool, are_all: true })
    }

    /// For a block and its `rows`, or the end.
    fn take(&mut self, item: Item, rows: Vec<Vec<Value>>) -> Result<Rows> {
        match item {
            Item::Block(_, tally) => {
                (self.state, self.count, self.remainder.tally) = (State::Open, tally.rows as usize, *tally)
            }
            Item::End(None) => self.state = State::Ended,
            Item::End(Some(error)) => {
                if is_about_rows(&error) {
                    self.remainder.tally.end_with(&error);
                    self.state = State::Failed { is_tallied: true };
                }
                return Err(error);
            }
            Item::Working | Item::Passing | Item::GivesUp => unreachable!("those bring no news of the rows"),
        }
        Ok(Rows { rows, spool: None, are_all: false })
    }

    fn start<H: Host>(&self, runner: &mut Runner<H>) -> Option<WaitingRun> {
        let (view, now, sender) = (runner.host.view()?, runner.host.now(), runner.sender);
        let (remainder, shared) = (self.remainder.clone(), runner.shared.clone());
        let run = runner.host.start_coroutine(move |give| {
            let looks = Cell::new(1u32);
            let interrupted =
                || looks.replace(looks.get().wrapping_add(1)).is_multiple_of(LOOKS_A_QUESTION) && !give(Item::Working);
            let budget = Budget { units: u64::MAX, interrupted: &interrupted, sender };
            let take = |bytes: &[u8], tally: &Tally| {
                allocated::apart(|| give(if bytes.is_empty() { Item::Passing } else { Item::block(bytes, tally) }))
            };
            let tap = Some(Tap { take: &take, waits: true });
            let run = shared.executor.runs(remainder.rights, shared.limits.answer_bytes_max);
            let mut snapshot = snapshot_for(&remainder, now);
            give(match snapshot.run(&view, now, budget, &mut |access| remainder.run(run, tap, access)) {
                Step::Done(ran) => Item::End(ran.err()),
                Step::Replay | Step::Wait(..) | Step::Refused(_) => Item::GivesUp,
            });
        });
        run.map(WaitingRun)
    }
}

impl<H: Host> Runner<H> {
    /// Rows that have been tallied can no longer be refused, and are kept until the client has taken them.
    fn require_room_for(&mut self, rows: &[Vec<Value>], spool: Option<&Spool>) -> Result<()> {
        let bytes = footprint(rows) + bytes_from_disk(spool);
        if bytes > USUAL_BYTES_MAX { self.listings.check_available(bytes.min(ROW_BYTES_COUNTED_MAX)) } else { Ok(()) }
    }
}

impl Item {
    fn block(bytes: &[u8], tally: &Tally) -> Self {
        Self::Block(bytes.to_vec(), Box::new(tally.clone()))
    }

    fn rows(&self) -> Vec<Vec<Value>> {
        if let Self::Block(bytes, _) = self { decode(bytes) } else { Vec::new() }
    }
}

impl WaitingRun {
    /// Lets it go on to its next block or its end, and decodes the rows.
    fn resume(mut self, budget: Budget) -> (Self, Option<Item>, Vec<Vec<Value>>) {
        let item = std::iter::from_fn(&mut self.0).find(|it| !matches!(it, Item::Working) || (budget.interrupted)());
        let rows = item.as_ref().map(Item::rows).unwrap_or_default();
        (self, item, rows)
    }
}

impl Job for OneBlock {
    type Output = Result<(Item, Vec<Vec<Value>>)>;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Self::Output> {
        let block = Cell::new(None);
        let take = |bytes: &[u8], tally: &Tally| {
            block.set(Some(allocated::apart(|| Item::block(bytes, tally))));
            false
        };
        let ran = run_remainder(&self.0, Some(Tap { take: &take, waits: false }), attempt);
        let item = match block.take() {
            Some(block) => Ok(block),
            None => done!(ran).map(|ran| Item::End(ran.err())),
        };
        Progress::Done(item.map(|item| {
            let rows = item.rows();
            (item, rows)
        }))
    }
}

impl Job for Whole {
    type Output = Result<Result<(Answer, Digest)>>;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Self::Output> {
        let with_digest = |answer: Answer| {
            let digest = answer.digest();
            (answer, digest)
        };
        Progress::Done(done!(run_remainder(&self.0, None, attempt)).map(|ran| ran.map(with_digest)))
    }
}

/// The inner error is the query's own.
fn run_remainder(remainder: &Remainder, tap: Option<Tap>, attempt: &Attempt) -> Progress<Result<Result<Answer>>> {
    if attempt.pool.is_none() {
        return Progress::MoveTo(Workload::Read);
    }
    let (Attempt { view, now, budget, .. }, run) = (attempt, attempt.run(remainder.rights));
    match snapshot_for(remainder, *now).run(view, *now, *budget, &mut |access| remainder.run(run, tap, access)) {
        Step::Done(ran) => Progress::Done(Ok(ran)),
        Step::Wait(refusal, awaited) => Progress::Wait(refusal, awaited),
        Step::Replay | Step::Refused(Refusal::Expired(_)) => {
            let message = "this node no longer has the rows as they were when this query began";
            Progress::Done(Err(SqlError::new(sqlstate::COPY_TOO_STALE, message).with_hint("Run it again.")))
        }
        Step::Refused(refusal) => Progress::Refused(refusal),
    }
}

/// A query that names no owner would silently lose those whose copies have been dropped since it began.
fn snapshot_for(remainder: &Remainder, now: Moment) -> Snapshot {
    Snapshot::exactly_at(remainder.position.at, now).begun_under(remainder.position.plan.clone())
}

/// Whether a run on the same rows would give it again.
fn is_about_rows(error: &SqlError) -> bool {
    !is_accidental(error) && !["40", "53", "58"].iter().any(|class| error.code.as_str().starts_with(class))
}

fn decode(mut block: &[u8]) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    while !block.is_empty() {
        let row;
        (row, block) = encoding::decode_first(block).expect("this process has just encoded it");
        rows.push(row);
    }
    rows
}
