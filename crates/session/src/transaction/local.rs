//! The part of a transaction's execution that happens on the client's own node.
//!
//! It has two steps, on the same view. The first reads the newest schema that the node has, to learn the role's rights
//! and whether the statements can write. A prepared statement's answer is [kept](crate::known) until the schema changes, since it outlives
//! the functions that it calls. If the transaction can write and is ending, that is all, and it goes to the leader.
//! Otherwise the second step runs it, perhaps at a much older position, if it meets a copy that has stalled.

use std::sync::Arc;

use tidemark_base::{Position, Stop, Workload};
use tidemark_core::{CopiesRead, Freshness, ReadRequest, Refusal, View};
use tidemark_executor::{
    Call, End, Guard, Identity, Report, Run, Statement, catch_panic, errors, grantee_of, rights_of,
};
use tidemark_sql::temporary::Room;
use tidemark_sql::{Error, Group, Rights, Tag};
use tidemark_value::{SqlError, sqlstate};

use super::interactive::{Calls, Interactive};
use super::retry_hint::Remedy;
use super::{Cause, Ending, Receipt, Transaction};
use crate::job::{Attempt, INLINE_BYTES_MAX, Job, Progress, done};
use crate::known::Class;
use crate::memory::Reserve;

/// What came of the local part.
#[allow(clippy::large_enum_variant, reason = "it is never stored, and every read would pay for a box")]
pub enum LocalResult {
    Ran {
        report: Report,
        receipt: Receipt,
        rights: Rights,
        /// See [`Transaction::is_fruitless_write`].
        is_fruitless_write: bool,
        /// What it has read of copies, if it allows no lag and has no snapshot to tell that.
        copies_read: CopiesRead,
    },
    NeedsLeader,
    /// The same, once it has these values of sequences.
    NeedsValues(super::drawing::Shortfalls),
    /// A table, function, column or right is missing, and may only have been made a moment ago through another node.
    MayBeOutOfDate,
    /// It was stopped, as for a copy that this site no longer has. That must not hide that its request id has been used.
    StoppedUnlessRepeat(Stop),
    /// It was stopped by a row that is not this site's to write.
    Stopped(Stop),
    Failed(Cause),
}

/// Finds a role's rights, and whether some statements can write, as a job of its own.
pub struct Classify {
    pub identity: Option<Arc<Identity>>,
    pub statements: Vec<Arc<Statement>>,
    pub search_path: Option<String>,
    pub room: Option<Room>,
    pub request: ReadRequest,
}

struct Classification {
    rights: Result<Rights, SqlError>,
    /// The error is that of the first statement that does not compile. None after it would run, so none is looked at.
    can_write: Result<bool, SqlError>,
    /// Whether one of those that were looked at draws from a sequence.
    draws: bool,
}

impl Transaction {
    /// `has_caught_up` says that the node has been given time to learn of recent changes to the schema.
    pub(super) fn run_locally(
        &mut self,
        ending: Ending,
        has_caught_up: bool,
        attempt: &Attempt,
    ) -> Progress<LocalResult> {
        if has_caught_up && self.has_older_schema_than(attempt.view) {
            self.outrun_lookups();
            self.restart_from(attempt.view.position());
        }
        self.follow_window(attempt.view);
        // Once it has a snapshot, only COMMIT needs the leader.
        let may_leave = ending == Ending::Commit || (ending == Ending::Rollback && !self.has_answered());
        let known_rights = match (&self.program.identity, &self.rights) {
            (None, _) => Some(Rights::ADMINISTRATOR),
            (_, kept) => kept.as_ref().filter(|(_, schema)| attempt.view.has_schema_version(schema)).map(|it| it.0),
        };
        if let Some(rights) = known_rights.filter(|_| !may_leave) {
            return self.run_calls(ending, may_leave, has_caught_up, rights, attempt);
        }
        let known = self.known.as_deref().filter(|known| {
            let is_its_call = |call: &Call| Arc::ptr_eq(&call.statement, &known.statement);
            may_leave
                && self.interactive.is_none()
                && matches!(&self.program.calls[..], [call] if is_its_call(call) && !call.read_only && call.seen.is_none())
        });
        match known.and_then(|known| known.class(attempt.view, self.search_path())) {
            Some(Class::NeedsLeader) => return Progress::Done(LocalResult::NeedsLeader),
            Some(Class::Reads(rights)) => return self.run_calls(ending, may_leave, has_caught_up, rights, attempt),
            None => {}
        }
        let statements = || self.possible_writes().filter(|_| may_leave && !self.has_written());
        let newest = ReadRequest { freshness: Freshness::default(), previous: Position::MIN, ..self.demands.read };
        let (found, receipt) = done!(classify(
            self.program.identity.as_deref(),
            (self.search_path(), self.program.room()),
            statements,
            newest,
            attempt
        ));
        let rights = match found.rights {
            Ok(rights) => rights,
            Err(_) if !has_caught_up => return Progress::Done(LocalResult::MayBeOutOfDate),
            Err(error) => return Progress::Done(LocalResult::Failed(Cause::Error(error))),
        };
        let remember = |class| {
            if let Some((known, receipt)) = known.zip(receipt.as_ref()) {
                known.note_class(class, attempt.view.schema_version(receipt.position), self.search_path());
            }
        };
        let has_written = may_leave && self.has_written();
        let result = match found.can_write.map(|can_write| can_write || has_written) {
            Ok(true) if rights.may_write() && found.draws => {
                let is_new = self.interactive.is_none() && self.program.calls.iter().all(|call| call.supply.is_none());
                let is_short = self.unanswered_bytes <= INLINE_BYTES_MAX;
                let shortfalls = (is_new && is_short).then(|| self.count_draws(rights, attempt)).flatten();
                shortfalls.map_or(LocalResult::NeedsLeader, LocalResult::NeedsValues)
            }
            Ok(true) if rights.may_write() => {
                remember(Class::NeedsLeader);
                LocalResult::NeedsLeader
            }
            Ok(true) if !has_caught_up => LocalResult::MayBeOutOfDate,
            Ok(true) if has_written => LocalResult::Failed(Cause::Error(errors::denied(Group::Writer))),
            Err(error)
                if (is_missing_name(&error) || error.code == sqlstate::INSUFFICIENT_PRIVILEGE) && !has_caught_up =>
            {
                LocalResult::MayBeOutOfDate
            }
            // The statements before it must run, and it will fail in its turn.
            Err(_) => return self.run_calls(ending, may_leave, has_caught_up, rights, attempt),
            // A reader's statement may call a function that writes on some other branch. The guard stops any write.
            Ok(true) => return self.run_calls(ending, may_leave, has_caught_up, rights, attempt),
            Ok(false) => {
                remember(Class::Reads(rights));
                let schema = receipt.filter(|_| !may_leave).and_then(|it| attempt.view.schema_version(it.position));
                self.rights = schema.map(|schema| (rights, schema));
                return self.run_calls(ending, may_leave, has_caught_up, rights, attempt);
            }
        };
        Progress::Done(result)
    }

    /// Whether its role and its mode allow that. False too if a quick look cannot tell.
    pub(super) fn may_go_on_to_write(&self, attempt: &Attempt) -> bool {
        let newest = ReadRequest { freshness: Freshness::default(), previous: Position::MIN, ..self.demands.read };
        let found = classify(self.program.identity.as_deref(), (None, None), std::iter::empty, newest, attempt);
        self.possible_writes().next().is_some()
            && matches!(found, Progress::Done((Classification { rights: Ok(rights), .. }, _)) if rights.may_write())
    }

    /// Whether the schema has changed since the position of its snapshot.
    fn has_older_schema_than(&self, view: &View) -> bool {
        self.position().is_some_and(|at| view.schema_version(at).is_none_or(|then| !view.has_schema_version(&then)))
    }

    fn run_calls(
        &mut self,
        ending: Ending,
        may_leave: bool,
        has_caught_up: bool,
        rights: Rights,
        attempt: &Attempt,
    ) -> Progress<LocalResult> {
        let writes = self.has_written() || self.possible_writes().any(|statement| statement.is_write());
        let pool = if writes && rights.may_write() { Workload::Write } else { Workload::Read };
        let is_long = self.unanswered_bytes > INLINE_BYTES_MAX
            || self.interactive.as_ref().is_some_and(|it| it.long_from.is_some());
        let is_on_wrong_thread = match attempt.pool {
            None => is_long,
            Some(current) => current == Workload::Write && pool == Workload::Read,
        };
        if is_on_wrong_thread {
            return Progress::MoveTo(pool);
        }
        // Only a snapshot notes which rows were read.
        let needs_notes = matches!(self.remedy, Some(Remedy::CompareAndSet(_)));
        let is_one_piece = ending != Ending::StayOpen && self.interactive.is_none() && !needs_notes;
        let mut copies_read = CopiesRead::default();
        // What ends here without an earlier answer only reads, and waits for nothing that counters could spare it.
        let run = Run { has_counters: ending == Ending::StayOpen || self.has_answered(), ..attempt.run(rights) };
        let ran = match is_one_piece && self.demands.exactly_at.is_none() {
            true => self.run_on_view(run, attempt, &mut copies_read),
            false => self.run_on_snapshot(run, pool, attempt),
        };
        let (report, receipt) = match ran {
            // At the older position that it moved back to, one of its functions writes.
            Progress::Refused(Refusal::Stopped(Stop::ReadOnly)) if may_leave => {
                return Progress::Done(LocalResult::NeedsLeader);
            }
            Progress::Refused(Refusal::Stopped(
                stop @ (Stop::NotHeld(_) | Stop::NotOwned(_) | Stop::Withheld(_) | Stop::TooLarge),
            )) if rights.may_write() && self.request_id_checked_for.is_none() && self.has_request_id() => {
                return Progress::Done(LocalResult::StoppedUnlessRepeat(stop));
            }
            Progress::Refused(Refusal::Stopped(stop @ Stop::NotOwned(_))) if rights.may_write() => {
                return Progress::Done(LocalResult::Stopped(stop));
            }
            ran => done!(ran),
        };
        // PostgreSQL looks names up in the newest schema, however old the snapshot is.
        if let (End::Failed(error), Some(interactive)) = (&report.end, &mut self.interactive)
            && is_missing_name(error)
            && !has_caught_up
            && self.demands.exactly_at.is_none()
        {
            interactive.require_replay();
            return Progress::Done(LocalResult::MayBeOutOfDate);
        }
        if report.needs_leader && self.demands.exactly_at.is_some() {
            let error = SqlError::unsupported("NOTIFY under tidemark.at", "Notify in a transaction of its own.");
            return Progress::Done(LocalResult::Failed(Cause::Error(error)));
        }
        if may_leave && (self.has_written() || report.needs_leader) {
            return Progress::Done(LocalResult::NeedsLeader);
        }
        // Nothing has taken effect, so unlike a commit this can still be refused for the memory that it takes.
        let answer_bytes = crate::memory::bytes_to_send(&report.answers);
        let is_fruitless_write = rights.may_write() && self.is_fruitless_write(&report, attempt);
        Progress::Done(match self.hold_writes(attempt).and_then(|()| self.memory.check_available(answer_bytes)) {
            Ok(()) => LocalResult::Ran { report, receipt, rights, is_fruitless_write, copies_read },
            Err(error) => LocalResult::Failed(Cause::Error(error)),
        })
    }

    /// Reserves the memory that the snapshot's writes take until the next statement. The largest transactions that can commit
    /// take more than a role may hold, so those writes are dropped instead, and the next statement makes them again.
    fn hold_writes(&mut self, attempt: &Attempt) -> Result<(), SqlError> {
        let Some(interactive) = &mut self.interactive else { return self.memory.resize(0) };
        let (bytes, bytes_max) = (interactive.footprint(), attempt.shared.limits.memory_bytes_max);
        let kept = self.early_answers.bytes();
        match self.memory.resize(kept + bytes) {
            Err(_) if bytes > bytes_max / 2 && interactive.drop_writes() => self.memory.resize(kept),
            Err(_) if bytes > bytes_max => Err(errors::too_large("the writes of this open block", bytes_max)
                .with_hint("Send them in fewer statements, or together with their COMMIT.")),
            held => held,
        }
    }

    /// Whether a statement that can write has failed, or has changed nothing. Its client may act on that without a COMMIT
    /// that reaches the leader, so nothing later would show that the answer came from too old a view.
    fn is_fruitless_write(&self, Report { answers, end, .. }: &Report, attempt: &Attempt) -> bool {
        let mut writes = answers.iter().filter(|answer| answer.can_write);
        match end {
            End::Done => writes.any(|it| {
                it.is_fruitless
                    || !self.has_written()
                    || matches!(it.tag, Tag::Insert(0) | Tag::Update(0) | Tag::Delete(0) | Tag::Merge(0))
            }),
            End::Failed(error) if !errors::is_accidental(error) => {
                let failed = self.unanswered().get(answers.len()).filter(|call| !call.read_only);
                let can_write = |call: &Call| {
                    let newest =
                        ReadRequest { freshness: Freshness::default(), previous: Position::MIN, ..self.demands.read };
                    let (identity, statements) = (self.program.identity.as_deref(), || [&call.statement].into_iter());
                    match classify(identity, (call.search_path(), self.program.room()), statements, newest, attempt) {
                        Progress::Done((found, _)) => found.can_write == Ok(true),
                        _ => true,
                    }
                };
                // A query that fails for its rows undoes the earlier writes, and SET CONSTRAINTS runs their checks.
                let is_about_rows = !["0A", "25", "42", "55"].iter().any(|it| error.code.as_str().starts_with(it));
                writes.next().is_some()
                    || (self.has_written || self.has_been_fruitless) && is_about_rows
                    || self.possible_writes().any(|statement| statement.looks_like_write())
                    || failed.is_some_and(can_write)
            }
            _ => false,
        }
    }

    fn run_on_view(&self, run: Run, attempt: &Attempt, copies: &mut CopiesRead) -> Progress<(Report, Receipt)> {
        let answer =
            done!(attempt.read(Workload::Read, self.demands.read, |access| { run.program(&self.program, 0, access) }));
        let receipt = Receipt::of_read(&answer);
        *copies = answer.copies_read;
        Progress::Done((answer.value, receipt))
    }

    fn run_on_snapshot(&mut self, run: Run, pool: Workload, attempt: &Attempt) -> Progress<(Report, Receipt)> {
        // A ROLLBACK TO may undo READ ONLY.
        let may_write = || self.program.calls.iter().any(|call| !call.read_only || call.nesting.is_some());
        let can_write = self.interactive.is_none() && may_write();
        let interactive = self.interactive.get_or_insert_with(|| Box::new(Interactive::new(&self.demands, can_write)));
        let older_prefix = if let Some(Remedy::OlderPrefix(calls)) = &self.remedy { Some(calls) } else { None };
        let calls = Calls { program: &self.program, answered: self.answered, older_prefix };
        let (report, receipt) = done!(interactive.run(&calls, &self.demands, run, pool, attempt));
        self.note_effects(&report);
        Progress::Done((report, receipt))
    }
}

impl Job for Classify {
    /// The position at which it looked.
    type Output = Position;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<Position> {
        let (_, receipt) = done!(classify(
            self.identity.as_deref(),
            (self.search_path.as_deref(), self.room),
            || self.statements.iter(),
            self.request,
            attempt
        ));
        Progress::Done(receipt.map_or(Position::MIN, |receipt| receipt.position))
    }
}

pub fn is_missing_name(error: &SqlError) -> bool {
    use sqlstate::{INVALID_SCHEMA_NAME, UNDEFINED_COLUMN, UNDEFINED_FUNCTION, UNDEFINED_OBJECT, UNDEFINED_TABLE};
    [UNDEFINED_TABLE, UNDEFINED_FUNCTION, UNDEFINED_COLUMN, UNDEFINED_OBJECT, INVALID_SCHEMA_NAME].contains(&error.code)
}

/// There is no receipt if it needed no read, as for the founder's statements inside a block.
fn classify<'a, Statements: Iterator<Item = &'a Arc<Statement>>>(
    identity: Option<&Identity>,
    (search_path, room): (Option<&str>, Option<Room>),
    statements: impl Fn() -> Statements,
    request: ReadRequest,
    attempt: &Attempt,
) -> Progress<(Classification, Option<Receipt>)> {
    // Nothing after a plain write need be looked at. A short one is compiled here all the same, which finds its mistakes
    // without a trip to the leader, and spares the leader's thread that work if this node is the leader.
    let first_write = statements().find(|statement| statement.is_write());
    let short_write = first_write.filter(|statement| statement.text.len() <= INLINE_BYTES_MAX);
    let to_compile = || statements().take_while(|statement| !statement.is_write()).chain(short_write);
    let has_plain_write = first_write.is_some();
    if identity.is_none() && to_compile().next().is_none() {
        return Progress::Done((
            Classification { rights: Ok(Rights::ADMINISTRATOR), can_write: Ok(has_plain_write), draws: false },
            None,
        ));
    }
    done!(attempt.may_parse(Workload::Write, to_compile().map(|statement| statement.text.len()).sum()));
    let engine = &attempt.shared.executor.engine;
    let answer = done!(attempt.read(Workload::Write, request, |access| {
        let rights = Error::apart(rights_of(identity, access))?;
        let grantee = rights.clone().map_or(Ok(None), |rights| grantee_of(identity, rights, access));
        let grantee = Error::apart(grantee)?.ok().flatten();
        let (access, mut draws) = (&mut Guard::reading(access).in_room(room), false);
        engine.set_search_path(search_path, identity.map(|identity| identity.name.as_str()), access)?;
        for Statement { text, parameters, .. } in to_compile().map(|statement| &**statement) {
            let description = Error::apart(catch_panic(|| {
                grantee.iter().try_for_each(|grantee| engine.check_privileges(text, parameters, grantee, access))?;
                engine.describe(text, parameters, access)
            }))?;
            draws |= description.as_ref().is_ok_and(|description| description.draws);
            let can_write = description.map(|description| description.can_write);
            if can_write != Ok(false) {
                return Ok(Classification { rights, can_write, draws });
            }
        }
        Ok(Classification { rights, can_write: Ok(has_plain_write), draws })
    }));
    let receipt = Receipt::of_read(&answer);
    Progress::Done((answer.value, Some(receipt)))
}
