//! Jobs that look at SQL without running it: cutting a query string into statements, and describing a statement.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, Moment, Position, Stop, Workload};
use tidemark_core::{Freshness, ReadRequest, Refusal, SchemaVersion, Snapshot, Step, View};
use tidemark_executor::{End, Guard, Identity, Program, Statement, catch_panic, rights_of};
use tidemark_sql::temporary::Room;
use tidemark_sql::{Command, Description, Error, spend_on_statement, split_paying};
use tidemark_value::Result;

use crate::job::{Attempt, Job, Progress, done};
use crate::transaction::Receipt;

/// Cuts a query string into its statements.
pub struct Split(pub Arc<String>);

/// Where each statement is in its query string, and who runs it.
pub type Parts = Vec<(Range<usize>, Command)>;

/// Learns what a statement takes and returns, under the schema that it is most likely to run on.
pub struct Describe {
    pub statement: Arc<Statement>,
    pub identity: Option<Arc<Identity>>,
    pub search_path: Option<String>,
    pub room: Option<Room>,
    /// None is the founder.
    pub role: Option<String>,
    /// The open transaction's own DDL, which the statement must see.
    pub schema_changes: Option<Program>,
    /// What an earlier job made of the first of those calls. This one leaves what it has made of them all.
    pub draft: Option<Draft>,
    /// Set by the job. The DDL may need the rows that the transaction has written.
    pub has_schema_change_failed: bool,
    /// Where the statement will run, if that is known to be before the present. Should it not compile there, or the
    /// position be no longer kept, it is described at the present after all.
    pub runs_at: Option<Position>,
    pub request: ReadRequest,
}

/// A scratch snapshot on which a transaction's DDL has run.
pub struct Draft {
    snapshot: Box<Snapshot>,
    /// How many calls have run on it.
    calls: usize,
    /// The committed schema that they ran on.
    base: SchemaVersion,
    room: Option<Room>,
}

impl Draft {
    /// A larger one holds tables' rows, and must leave the role's memory to the transaction itself.
    const BYTES_MAX: usize = 16 << 20;

    pub fn footprint(&self) -> usize {
        self.snapshot.footprint()
    }

    /// Whether it has the schema that a new snapshot for `request` would get.
    fn is_current(&self, view: &View, request: ReadRequest) -> bool {
        request.freshness.max_lag.is_none()
            && request.freshness.after.max(Some(request.previous)) <= Some(view.position())
            && view.has_schema_version(&self.base)
    }
}

/// For a read that must see all that had committed anywhere by `now`.
pub fn at_the_present(now: Moment) -> ReadRequest {
    let freshness = Freshness { max_lag: Some(Duration::ZERO), after: None };
    ReadRequest { began: now, freshness, previous: Position::MIN, workload: Workload::Read }
}

impl Split {
    /// A shorter query string is parsed without being paid for. That takes a few milliseconds at worst.
    pub const UNMETERED_BYTES_MAX: usize = 2 << 10;

    pub fn parts(&self, mut access: Option<&mut dyn Access>) -> Result<Result<Parts>, Stop> {
        let query = self.0.as_str();
        let locate = |statement: tidemark_sql::Statement| {
            let start = statement.text.as_ptr().addr() - query.as_ptr().addr();
            (start..start + statement.text.len(), statement.command)
        };
        let pay = |text: &str| access.as_deref_mut().map_or(Ok(()), |access| spend_on_statement(text, access));
        let statements = Error::apart(catch_panic(|| split_paying(query, pay)))?;
        Ok(statements.map(|statements| statements.into_iter().map(locate).collect()))
    }
}

impl Job for Split {
    type Output = Result<Parts>;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Self::Output> {
        done!(attempt.may_parse(Workload::Write, self.0.len()));
        // It reads nothing, and any view will do. The transaction is only there for its budgets of time and memory.
        let request = ReadRequest { freshness: Freshness::default(), ..at_the_present(attempt.now) };
        let split = |access: &mut dyn Access| self.parts(Some(&mut Guard::reading(access)));
        Progress::Done(done!(attempt.read(Workload::Write, request, split)).value)
    }
}

impl Job for Describe {
    type Output = (Result<Arc<Description>>, Receipt);

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Self::Output> {
        done!(attempt.may_parse(Workload::Write, self.statement.text.len()));
        // At the newest position, since the one that it is described at may be from before the role was made.
        if let Some(identity) = &self.identity {
            let rights = |access: &mut dyn Access| Error::apart(rights_of(Some(identity), access));
            let answer = done!(attempt.read(Workload::Write, self.request, rights));
            if let Err(error) = &answer.value {
                return Progress::Done((Err(error.clone()), Receipt::of_read(&answer)));
            }
        }
        let Attempt { view, now, budget, .. } = *attempt;
        let (runs_at, request) = (self.runs_at, self.request);
        if let Some(Program { calls, held_locks, .. }) = &mut self.schema_changes {
            // They may make the session's first temporary table.
            *held_locks = vec![self.room.map_or(Room::WANTED, Room::lock)];
            let may_be_forwarded = !calls.iter().any(|call| call.statement.changes_schema());
            let (calls, room) = (calls.len(), Room::among(held_locks));
            self.room = room;
            // A snapshot of its own, so that a transaction that is still in one piece stays so.
            let (mut snapshot, mut from) =
                match self.draft.take().filter(|it| it.room == room && it.is_current(view, request)) {
                    Some(draft) => (draft.snapshot, draft.calls),
                    None => (Box::new(Snapshot::new(attempt.with_workload(request), true)), 0),
                };
            loop {
                match snapshot.run(view, now, budget, &mut |access| self.describe(attempt, from, access)) {
                    Step::Done(found) => {
                        let receipt = Receipt::of_read(&snapshot.answer(view));
                        let is_kept = !self.has_schema_change_failed && snapshot.footprint() <= Draft::BYTES_MAX;
                        let base = view.schema_version(receipt.position).filter(|_| is_kept);
                        self.draft = base.map(|base| Draft { snapshot, calls, base, room });
                        return Progress::Done((found, receipt));
                    }
                    Step::Replay => from = 0,
                    Step::Wait(refusal, awaited) => return Progress::Wait(refusal, awaited),
                    // A `DO` that belongs at another site changes no schema, or else is refused when it runs.
                    Step::Refused(Refusal::Stopped(Stop::NotHeld(rows) | Stop::NotOwned(rows)))
                        if may_be_forwarded && rows.is_users() =>
                    {
                        break;
                    }
                    Step::Refused(refusal) => return attempt.refused(Workload::Write, refusal),
                }
            }
            self.schema_changes = None;
        }
        let mut describe = |access: &mut dyn Access| self.describe(attempt, 0, access);
        if let Some(mut past) = runs_at.map(|position| Snapshot::exactly_at(position, now))
            && let Step::Done(Ok(description)) = past.run(view, now, budget, &mut describe)
        {
            return Progress::Done((Ok(description), Receipt::of_read(&past.answer(view))));
        }
        let answer = done!(attempt.read(Workload::Write, request, describe));
        let receipt = Receipt::of_read(&answer);
        Progress::Done((answer.value, receipt))
    }
}

impl Describe {
    /// Runs the schema changes first, beginning with the call `from`.
    fn describe(
        &mut self,
        attempt: &Attempt,
        mut from: usize,
        access: &mut dyn Access,
    ) -> Result<Result<Arc<Description>>, Stop> {
        if let Some(program) = self.schema_changes.as_ref().filter(|program| from < program.calls.len())
            && let Ok(rights) = Error::apart(rights_of(program.identity.as_deref(), access))?
        {
            // Nothing commits here, so a new unique index needs no validation.
            self.has_schema_change_failed = loop {
                match attempt.run(rights).program(program, from, access)?.end {
                    End::NeedsValidation { call, .. } => from = call + 1,
                    end => break !matches!(end, End::Done),
                }
            };
        }
        attempt.shared.executor.engine.set_search_path(self.search_path.as_deref(), self.role.as_deref(), access)?;
        let (engine, Statement { text, parameters, .. }) = (&attempt.shared.executor.engine, &*self.statement);
        Error::apart(catch_panic(|| engine.describe(text, parameters, &mut Guard::reading(access).in_room(self.room))))
    }
}
