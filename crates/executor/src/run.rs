//! Runs a program's calls in order, on any [`Access`].

use bytes::Bytes;
use tidemark_base::{Access, Fragment, Stop};
use tidemark_sql::setting::{RESTORING, USE_UNACCEPTED_ROWS, WITHOUT_SITES, WRITE_OWNERS, changed};
use tidemark_sql::{
    Caller, Draws, Engine, Error, Grantee, Group, Guesses, Notice, Portion, Rights, Severity, Shortfall, Tag,
    notifications, take_changed_rows, take_counter_conflict,
};
use tidemark_value::{Context, SessionFacts, SqlError, Timestamp, Type, Value, sqlstate, wire};

use super::guard::{Guard, Notes};
use super::{Answer, Call, Columns, End, Input, Program, Report, Statement, error_digest, rights};
use crate::panics::catch_panic;
use crate::{CopyReader, Misplacement, Remainder, errors};

/// Compiling cannot be interrupted, so it is paid for beforehand: a unit for this many bytes of a call.
const BYTES_PER_UNIT: usize = 4;
/// See [`Answer::rows_written`].
const REPORTED_ROWS_MIN: u64 = 16;
/// In the transaction's scratch: the last call's [`Context::clock_reached`].
const CLOCK: &[u8] = b"clock";

#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub engine: &'a Engine,
    /// Those of the program's role, from [`crate::rights_of`].
    pub rights: Rights,
    pub answer_bytes_max: usize,
    /// Whether it runs on the snapshot of an open block. New answers then say which rows they came from.
    pub is_on_snapshot: bool,
    pub has_stopwatch: bool,
    /// Whether its answers stay on this node, so that a large one may be left on the disk.
    pub may_spool: bool,
    /// Whether the session's counters apply to the calls that may write.
    pub has_counters: bool,
}

/// What the calls of a run have come to so far.
struct Tally {
    answers: Vec<Answer>,
    answer_bytes: usize,
    draws: Draws,
    shortfalls: Vec<(usize, Shortfall)>,
    asides: Vec<(usize, Shortfall)>,
}

/// What follows a call.
enum Next {
    Call,
    /// The run stops, and asks for what it has lacked.
    Values,
    End(Box<Report>),
}

impl Tally {
    fn new(program: &Program) -> Self {
        let (answers, draws) = (Vec::with_capacity(1), Draws::new(&program.filled_stocks));
        Self { answers, answer_bytes: 0, draws, shortfalls: Vec::new(), asides: Vec::new() }
    }
}

impl Run<'_> {
    /// Runs the calls from number `from` on, up to the first that fails or no longer gives the answer that was seen.
    pub fn program(self, program: &Program, from: usize, access: &mut dyn Access) -> Result<Report, Stop> {
        let mut tally = Tally::new(program);
        let (mut written, mut has_tried_to_write) = (crate::audit::Written::new(&program.calls), false);
        let grantee = match Error::apart(self.admit(program, access))? {
            Ok(grantee) => grantee,
            Err(error) => return Ok(Report::failed(error)),
        };
        for (index, call) in program.calls.iter().enumerate().skip(from) {
            self.begin_step(program, index, from, access);
            if call.has_lapsed.is_some() {
                continue;
            }
            if call.supply.is_some() || tally.draws.are_used() {
                tally.draws.begin_statement(call.supply.as_deref());
            }
            tally.draws.claiming = program.claiming(call, self.is_on_snapshot);
            let mut context = context_of(program, index, access);
            self.allow_mending(call, access)?;
            // The call before may have ended in a panic.
            access.fence_catalog_writes(true);
            let mut guard = self.guard(call, access).in_room(program.room());
            let mut guesses = call.guesses.clone();
            let caller = self.caller(program, call, grantee.as_ref(), &mut guesses);
            let result = as_call(call, || self.call(call, index, caller, &mut tally, &mut context, &mut guard));
            written.note(index, &guard);
            if let Some(Answer { executed: Some(executed), .. }) = tally.answers.last().filter(|_| result.is_ok()) {
                written.executed.push((index, executed.clone()));
            }
            has_tried_to_write |=
                result.is_ok() && tally.answers.last().is_some_and(|it| it.can_change_rows || it.locks_rows);
            if let Err(Error::Stop(stop)) = &result
                && program.is_redirected.is_some()
                && !(call.seen.is_some() && is_about_ownership(stop, &guard))
                && let misplacement @ Some(_) = Misplacement::of(stop, written.has_stored, &guard)
            {
                let end = End::Changed { call: index, reads: guard.into_notes().reads };
                return Ok(Report { misplacement, ..Report::new(Vec::new(), end) });
            }
            let has_conflict = has_counter_conflict(call, &result, &mut guard);
            let keeps_guesses = self.is_on_snapshot || !program.commit;
            if result.is_ok()
                && !has_conflict
                && !tally.draws.are_used()
                && self.keep(call, &mut tally, &mut guard, &mut guesses, keeps_guesses)
            {
                continue;
            }
            match self.judge((index, call), (result, has_conflict), &mut tally, guard, guesses, keeps_guesses)? {
                Next::Call => {}
                Next::Values => break,
                Next::End(report) => return Ok(*report),
            }
        }
        let Tally { mut answers, mut shortfalls, asides, draws, .. } = tally;
        if shortfalls.is_empty() && !program.commit {
            shortfalls = asides;
        }
        if !shortfalls.is_empty() {
            access.undo_from(from);
            return Ok(Report::new(Vec::new(), End::NeedsValues(shortfalls)));
        }
        if let Some(answer) = answers.last_mut().filter(|answer| answer.cut.is_some()) {
            answer.remainder = Remainder::of(answer, program, self.rights, access);
        }
        let needs_leader = self.finish(program, from, written.has_rows, access)?;
        Ok(Report {
            large_writes: written.large,
            executed: written.executed,
            locks: if program.commit { draws.row_locks.all } else { Vec::new() },
            needs_leader,
            has_written: written.has_any,
            has_defined: written.has_defined,
            has_tried_to_write,
            ..Report::new(answers, End::Done)
        })
    }

    /// Runs one call that draws nothing, without its program.
    pub(crate) fn lone_call(
        self,
        (index, call): (usize, &Call),
        caller: Caller,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer, Error> {
        let (mut tally, mut guard) =
            (Tally::new(&Program::empty()), Guard::new(access, call, self.rights, self.has_stopwatch));
        as_call(call, || self.call(call, index, caller, &mut tally, context, &mut guard))?;
        Ok(tally.answers.pop().expect("a call that succeeds has an answer"))
    }

    /// After its last call. Returns [`Report::needs_leader`].
    #[inline]
    fn finish(self, program: &Program, from: usize, has_rows: bool, access: &mut dyn Access) -> Result<bool, Stop> {
        roll_back_after(&program.calls, access);
        if has_rows && program.commit && self.rights.may_administer() {
            fence_change(access)?;
            tidemark_sql::note_handovers(access)?;
        }
        Ok(notifications::are_pending(access) || program.has_claims_from(from))
    }

    /// Says how far the writes of the call with this `index` can be undone, in a run that began with the one at `from`.
    #[inline]
    fn begin_step(self, program: &Program, index: usize, from: usize, access: &mut dyn Access) {
        let call = &program.calls[index];
        roll_back_after(&program.calls[..index], access);
        if index == from && call.nesting.is_none() {
            access.begin_step(None);
        }
        // A snapshot keeps its writes from one run to the next, so those of a run that lacks values must be taken back.
        let may_be_undone = call.nesting.is_some() || self.is_on_snapshot && call.seen.is_none();
        access.begin_step((may_be_undone || program.stays_open.is_some()).then_some(index));
    }

    /// Keeps the latest answer, or drops it if it is as it was seen. Returns false, and leaves it, if the run cannot go on from it.
    #[inline]
    fn keep(
        self,
        call: &Call,
        tally: &mut Tally,
        guard: &mut Guard,
        guesses: &mut Option<Box<Guesses>>,
        keeps_guesses: bool,
    ) -> bool {
        let answer = tally.answers.last_mut().expect("a call that succeeds has an answer");
        if !answer.unvalidated.is_empty() {
            return false;
        }
        if call.seen.is_some() {
            return tally.answers.pop_if(|answer| call.has_seen(answer)).is_some();
        }
        let answer_bytes = tally.answer_bytes + answer.footprint();
        if answer_bytes > self.answer_bytes_max {
            return false;
        }
        (tally.answer_bytes, answer.guesses) = (answer_bytes, guesses.take().filter(|_| keeps_guesses));
        add_findings(answer, guard);
        true
    }

    /// For a call that has failed, has given another answer, or belongs to a run with [`Draws`].
    #[inline(never)]
    fn judge(
        self,
        (index, call): (usize, &Call),
        (result, has_conflict): (Result<(), Error>, bool),
        tally: &mut Tally,
        mut guard: Guard,
        mut guesses: Option<Box<Guesses>>,
        keeps_guesses: bool,
    ) -> Result<Next, Stop> {
        tally.shortfalls.extend(tally.draws.take_shortfall().map(|shortfall| (index, shortfall)));
        tally.asides.extend(tally.draws.take_asides().filter(|_| call.seen.is_none()).map(|it| (index, it)));
        let may_go_on = result.is_ok() && !has_conflict && tally.shortfalls.is_empty();
        if may_go_on && self.keep(call, tally, &mut guard, &mut guesses, keeps_guesses) {
            return Ok(Next::Call);
        }
        let Tally { answers, answer_bytes, draws, shortfalls, asides } = tally;
        let result = result.map(|()| answers.pop().expect("a call that succeeds has an answer"));
        let mut report = |end| Report::new(std::mem::take(answers), end);
        if has_conflict || asks_for_another_lock(call, index, shortfalls) {
            return Ok(Next::End(report(End::Changed { call: index, reads: guard.into_notes().reads }).into()));
        }
        let drawn_in_vain = result.is_err().then(|| draws.fail_statement()).flatten();
        let result = match result {
            // From here on the run only counts the values that it needs.
            Ok(_) if !shortfalls.is_empty() => return Ok(Next::Call),
            Err(Error::Sql(_) | Error::Stop(Stop::ReadOnly)) if !shortfalls.is_empty() => return Ok(Next::Values),
            Err(Error::Stop(Stop::ReadOnly)) if let Some(objection) = guard.objection() => Err(objection),
            Err(Error::Stop(stop)) if call.seen.is_some() && is_about_ownership(&stop, &guard) => {
                return Ok(Next::End(report(End::Changed { call: index, reads: guard.into_notes().reads }).into()));
            }
            result => Error::apart(result)?,
        };
        let unused_locks = result.as_ref().map_or_else(|_| draws.take_unused_locks(), |it| it.unused_locks.clone());
        let has_failed_at_home = result.is_err() && call.seen.is_none() && guard.has_stayed_home();
        let end = match (result, call.seen) {
            (Ok(Answer { unvalidated: indexes, .. }), _) if !indexes.is_empty() => {
                End::NeedsValidation { call: index, indexes }
            }
            (Err(error), Some(seen)) if !call.is_seen_verbatim && error_digest(&error) == seen => {
                return Ok(Next::Call);
            }
            (result, Some(_)) => end_of_other_answer(index, result.err(), guard),
            (Err(error), None) if *answer_bytes + error.footprint() <= self.answer_bytes_max => End::Failed(error),
            (_, None) => End::Failed(errors::answers_too_large(self.answer_bytes_max)),
        };
        if matches!(end, End::Failed(_)) && !asides.is_empty() {
            *shortfalls = std::mem::take(asides);
            return Ok(Next::Values);
        }
        let is_repeatable = matches!(&end, End::Failed(error) if !errors::is_accidental(error));
        let last_values = drawn_in_vain.filter(|_| is_repeatable).map(Box::new);
        let unused_locks = unused_locks.filter(|_| matches!(end, End::Failed(_)));
        let taken = draws.claiming.take_taken();
        Ok(Next::End(Report { last_values, unused_locks, guesses, taken, has_failed_at_home, ..report(end) }.into()))
    }

    /// What must hold before any of its calls.
    fn admit(&self, program: &Program, access: &mut dyn Access) -> Result<Option<Grantee>, Error> {
        if let Some((room, holder)) = program.room().zip(program.lock_holder) {
            room.require_kept(holder, access)?;
        }
        rights::grantee_of(program.identity.as_deref(), self.rights, access)
    }

    fn caller<'call>(
        self,
        program: &Program,
        call: &'call Call,
        grantee: Option<&'call tidemark_sql::Grantee>,
        guesses: &'call mut Option<Box<Guesses>>,
    ) -> Caller<'call> {
        // An answer that has been seen is only compared. One under a request id may have to be kept.
        let may_spool = call.seen.is_some() || self.may_spool && program.request_id.is_none();
        Caller {
            portion: match call.rows_seen {
                Some(count) => Portion::Seen(count),
                None if call.may_be_cut && call.seen.is_none() => Portion::Start,
                None => Portion::Whole,
            },
            grantee,
            guesses: Some(guesses),
            may_spool,
            has_counters: self.has_counters && !call.read_only,
            may_be_replayed: (self.is_on_snapshot || !program.commit) && call.seen.is_none(),
            shown: call.shown.as_ref(),
            ..Caller::default()
        }
    }

    fn guard<'access>(self, call: &Call, access: &'access mut dyn Access) -> Guard<'access> {
        let mut guard = Guard::new(access, call, self.rights, self.has_stopwatch);
        if self.is_on_snapshot || call.seen.is_some() {
            guard.keep_notes();
        }
        guard
    }

    /// Opens a lost site's rows to an administrator who has asked for them. An idle site runs no other statement, although it may
    /// still show its catalog.
    fn allow_mending(self, call: &Call, access: &mut dyn Access) -> Result<(), Stop> {
        let is_asked = || changed(call.settings.as_deref(), USE_UNACCEPTED_ROWS) == Some("on");
        let is_mending = self.rights.level == Group::Administrator && is_asked() && !is_forwarded(access);
        access.use_unaccepted_rows(is_mending);
        let away = is_mending.then(|| changed(call.settings.as_deref(), WITHOUT_SITES)).flatten();
        let named = |names: &str| names.split(',').filter_map(|name| access.placement().site_named(name)).collect();
        access.read_without(away.map_or_else(Vec::new, named));
        if !is_mending && access.placement().is_retired(access.site()) { Err(Stop::Retired) } else { Ok(()) }
    }

    /// Refuses a `call` by its first word.
    #[inline]
    fn check_verb(self, call: &Call) -> Result<(), SqlError> {
        // PostgreSQL refuses these even if they would change no row. The engine refuses a part of `tidemark each`, once it has judged it.
        if call.read_only
            && changed(call.settings.as_deref(), WRITE_OWNERS).is_none()
            && let Some(verb) = call
                .statement
                .starts_with(&["INSERT", "UPDATE", "DELETE", "MERGE", "CREATE", "DROP", "ALTER", "TRUNCATE"])
        {
            return Err(errors::read_only(verb));
        }
        rights::check(&call.statement, self.rights)
    }

    /// Adds its answer to the `tally`, if it succeeds.
    fn call(
        self,
        call: &Call,
        index: usize,
        caller: Caller,
        tally: &mut Tally,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<(), Error> {
        let Tally { answers, draws, .. } = tally;
        self.check_verb(call)?;
        // Those of a call that failed, and whose writes were undone.
        take_changed_rows(access);
        self.engine.set_search_path(call.search_path(), context.session.user.as_deref(), access)?;
        access.spend(u32::try_from(call.bytes() / BYTES_PER_UNIT).unwrap_or(u32::MAX))?;
        let (rows_max, call_number) = (call.rows_max, index as u64);
        let caller = Caller { rows_max, call_number, draws: Some(draws), level: Some(self.rights.level), ..caller };
        let plan = self.check_parameters(&call.statement, access)?;
        let (may_be_replayed, caller) = (caller.may_be_replayed, Caller { plan, ..caller });
        let tidemark_sql::Answer {
            description,
            rows,
            spool,
            cut,
            tag,
            notices,
            won,
            unvalidated,
            shown,
            has_locked_counter,
            executed,
            locks_rows,
        } = self.execute(call, caller, context, access)?;
        let last_values = draws.are_used().then(|| draws.end_statement(access)).flatten().map(Box::new);
        if let Some(clock) = context.clock_reached {
            access.scratch().set(Bytes::from_static(CLOCK), Some(clock.0.to_be_bytes().to_vec().into()));
        }
        if locks_rows && call.read_only {
            return Err(errors::read_only("SELECT FOR UPDATE").into());
        }
        if locks_rows && !self.rights.may_write() {
            return Err(errors::denied(Group::Writer).into());
        }
        if !call.fits(description.columns.as_deref()) {
            return Err(errors::result_type_changed().into());
        }
        let can_write = !call.read_only && (description.can_write || description.draws);
        let (counters_seen, unused_locks) =
            if draws.are_used() { (draws.take_counters_seen(), draws.take_unused_locks()) } else { (None, None) };
        let changed_rows = take_changed_rows(access);
        answers.push(Answer {
            rows,
            spool,
            cut,
            remainder: None,
            tag,
            notices,
            last_values,
            unused_locks,
            watched_as: (locks_rows && rows_max.is_some()).then_some(call_number),
            changed_rows,
            may_be_verbatim: self.is_on_snapshot,
            rows_written: None,
            has_defined: None,
            locks: may_be_replayed
                .then(|| draws.row_locks.of_call(call_number, || access.client_site() != access.writing_site()))
                .flatten(),
            executed,
            guesses: None,
            taken: draws.claiming.take_taken(),
            locks_rows,
            can_write,
            is_fruitless: can_write && description.can_write && (description.can_change_rows || !has_locked_counter),
            is_lookup: description.is_lookup,
            can_change_rows: description.can_change_rows,
            counters_seen,
            shown,
            notes: Notes::default(),
            won,
            unvalidated,
            columns: Columns::of(description),
        });
        Ok(())
    }

    /// The node that read the values may have had an older schema. A statement that does not compile fails when it is run.
    #[inline]
    fn check_parameters(
        self,
        statement: &Statement,
        access: &mut dyn Access,
    ) -> Result<Option<tidemark_sql::FoundPlan>, Error> {
        let Statement { text, parameters, declared: Some(declared), .. } = statement else { return Ok(None) };
        let fits = |inferred: &[Type]| statement.fits_parameters(inferred);
        let (plan, is_fit) = self.engine.check_inferred(text, parameters, declared, fits, access)?;
        if is_fit { Ok(plan) } else { Err(errors::parameter_types_changed().into()) }
    }

    fn execute(
        self,
        call: &Call,
        caller: Caller,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<tidemark_sql::Answer, Error> {
        let (text, types) = (&call.statement.text, &call.statement.parameters);
        match &call.input {
            Input::Parameters(values) => self.engine.execute_portal(text, types, values, caller, context, access),
            Input::Copy(copy) => {
                if let Some(columns) = &copy.columns
                    && self.engine.describe(text, types, access)?.copied_columns != *columns
                {
                    return Err(errors::copied_table_changed().into());
                }
                let mut bad_row = None;
                let is_binary = copy.options.format == tidemark_sql::CopyFormat::Binary;
                let sent = Vec::from_iter(types.iter().map(|of| of.as_sent(is_binary)));
                let mut rows = CopyReader::new(&copy.table, &copy.options, &sent, &copy.data);
                let is_restoring =
                    changed(call.settings.as_deref(), RESTORING) == Some("on") && access.may_see_verifiers();
                if is_restoring {
                    access.allow_restored_row();
                    rows.allow_restored_rows();
                }
                if let room @ 1.. = rows.room_needed()? {
                    access.hold(room)?;
                }
                let rows = rows.map(|row| row.and_then(|row| if is_restoring { Ok(row) } else { new_row(row, types) }));
                let rows = rows.map_while(|row| row.map_err(|error| bad_row = Some(error)).ok());
                let answer = self.engine.execute_many(text, types, rows, caller, context, access)?;
                bad_row.map_or(Ok(answer), |error| Err(error.into()))
            }
            Input::Reservation(_) | Input::Claim(_) => {
                Err(errors::internal("a reservation or claim must be a program of its own").into())
            }
            Input::Validation(validation) => validation.0.take(validation.1, access).map(|()| empty_answer()),
            Input::Compilation => {
                self.engine.describe(text, types, access)?;
                // A value that was refused at Bind might fit even a wider integer.
                if let Some(declared) = &call.statement.declared
                    && self.engine.describe(text, declared, access)?.parameters != *types
                {
                    return Err(errors::parameter_types_changed().into());
                }
                Ok(empty_answer())
            }
            Input::FailedCompilation => {
                self.engine.describe(text, types, access)?;
                Err(errors::compiles_after_all().into())
            }
            Input::Advance(counters) => {
                let mut counters = counters.clone();
                caller.draws.inspect(|draws| counters.update(draws.set_counters()));
                let warning = Notice { severity: Severity::Warning, fields: errors::setval_rolled_back() };
                let notices = Vec::from_iter((!counters.advance(access)?).then_some(warning));
                Ok(tidemark_sql::Answer { notices, ..empty_answer() })
            }
            Input::Findings(all) => {
                all.iter().try_for_each(|(it, found)| it.tell(found, access)).map(|()| empty_answer())
            }
            Input::Counters => tidemark_sql::tell_counters(None, access).map(|()| empty_answer()),
            Input::CountersOf(names) => tidemark_sql::tell_counters(Some(names), access).map(|()| empty_answer()),
            Input::CleanUpOf(garbage) => tidemark_sql::clean_up_some(garbage, access).map(|()| empty_answer()),
            Input::RowClaims(upkeep) => upkeep.apply(access).map(|()| empty_answer()),
            Input::Sweep(keys) => notifications::sweep(keys, access)
                .and_then(|()| tidemark_sql::temporary::sweep(keys, access))
                .and_then(|()| tidemark_sql::advisory::sweep(keys, access))
                .map(|()| empty_answer()),
            Input::Slot(write) => write.make(access).map(|()| empty_answer()),
            Input::Locks(_) => Err(errors::internal("locks are ended in a program of their own").into()),
            Input::CleanUp => tidemark_sql::clean_up(access).map(|()| empty_answer()),
        }
    }
}

/// A run that has been stopped may have seen any data, so its conflict counts for nothing.
fn has_counter_conflict(call: &Call, result: &Result<(), Error>, access: &mut dyn Access) -> bool {
    call.settings.is_some() && take_counter_conflict(access) && !matches!(result, Err(Error::Stop(_)))
}

/// Whether its client has been told which locks it took and released, and now it asks for another.
fn asks_for_another_lock(call: &Call, index: usize, shortfalls: &[(usize, Shortfall)]) -> bool {
    call.seen.is_some() && matches!(shortfalls, [(at, it)] if *at == index && !it.lacks_values())
}

pub(crate) fn context_of(program: &Program, index: usize, access: &mut dyn Access) -> Context {
    let call = &program.calls[index];
    // Each call has its own random numbers, so that it draws the same whether or not the run began with it.
    let mut context = Context::new(program.now, program.seed.wrapping_add(index as u64));
    // The programs that a node makes for itself have no seed.
    context.transaction = Some(program.seed).filter(|&seed| seed != 0);
    context.statement_began = Timestamp(program.now.0.saturating_add_unsigned(call.delay_micros));
    call.waited_until.into_iter().chain(earlier_clock(access)).for_each(|moment| context.wait_until(moment));
    context.session = session_facts(program, call);
    context
}

fn earlier_clock(access: &mut dyn Access) -> Option<Timestamp> {
    let bytes = access.has_scratch().then(|| access.scratch().get(CLOCK)).flatten()?;
    Some(Timestamp(i64::from_be_bytes(*bytes.first_chunk()?)))
}

/// Refuses what only an earlier release could store.
fn new_row(row: Vec<Value>, types: &[Type]) -> Result<Vec<Value>, SqlError> {
    row.iter().zip(types).try_for_each(|(value, &of)| wire::require_ascii_char(value, of)).map(|()| row)
}

/// Has the transaction's change of the catalog fenced, if it makes one, even if that is only of roles. A change carries the rows of its
/// transaction, and one without a fence may take them to a holder that lacks the transactions before it.
fn fence_change(access: &mut dyn Access) -> Result<(), Stop> {
    let Some(key) = access.keys_written(Fragment::SCHEMA).pop() else { return Ok(()) };
    access.fence_catalog_writes(true);
    match access.get(&key)? {
        Some(row) => access.put(key, row.value).map(drop),
        None => access.delete(key),
    }
}

/// For a call whose answer no client sees.
fn empty_answer() -> tidemark_sql::Answer {
    let (description, rows, notices, unvalidated) = Default::default();
    tidemark_sql::Answer {
        locks_rows: false,
        description,
        rows,
        spool: None,
        cut: None,
        tag: Tag::CreateIndex,
        notices,
        won: None,
        unvalidated,
        shown: None,
        has_locked_counter: false,
        executed: None,
    }
}

/// Carries out any ROLLBACK TO that follows the last of `calls`. Doing so twice does no harm, so a run may begin anywhere.
fn roll_back_after(calls: &[Call], access: &mut dyn Access) {
    if let Some(nesting) = calls.last().and_then(|last| last.nesting).filter(|nesting| nesting.calls_undone > 0) {
        access.undo_from(calls.len().saturating_sub(nesting.calls_undone));
    }
}

/// Whether `stop` says that a call has come upon rows that this site does not own, or does not hold. If the call had
/// succeeded before, that is a changed answer like any other: say an UPDATE that matched no row, and now matches a copy.
///
/// Reading a report copy is different. The same call is allowed until the transaction writes, so no retry would help.
/// Only the session of a forwarded call knows which site it had succeeded for.
fn is_about_ownership(stop: &Stop, access: &dyn Access) -> bool {
    match *stop {
        _ if is_forwarded(access) => false,
        Stop::NotOwned(_) => true,
        Stop::NotHeld(fragment) => access.placement().holding(access.site(), fragment).is_none(),
        _ => false,
    }
}

/// For a `call` that has not given the answer that was seen.
fn end_of_other_answer(call: usize, error: Option<SqlError>, guard: Guard) -> End {
    // The site that gave that answer holds other rows and counters than this one, so no retry would help.
    let is_unchecked = |error: &SqlError| {
        is_forwarded(&guard)
            && (error.code == sqlstate::NO_COPY_HELD || error.message == tidemark_sql::forwarded_setval().message)
    };
    error.filter(is_unchecked).map_or_else(|| End::Changed { call, reads: guard.into_notes().reads }, End::Failed)
}

fn is_forwarded(access: &dyn Access) -> bool {
    access.client_site() != access.writing_site()
}

fn session_facts(program: &Program, call: &Call) -> SessionFacts {
    SessionFacts {
        user: program.identity.as_ref().map(|identity| identity.name.as_str().into()),
        process_id: program.process_id,
        settings: call.settings.clone(),
        has_cursors: call.has_cursors,
        is_in_block: call.is_in_block == Some(true),
        tables_in_use: call.tables_in_use.clone().unwrap_or_default(),
        cursor_tables: call.cursor_tables.clone().unwrap_or_default(),
    }
}

/// Adds what `guard` has seen the call do.
fn add_findings(answer: &mut Answer, guard: &mut Guard) {
    let is_reported = |&rows: &u64| rows >= REPORTED_ROWS_MIN || is_forwarded(guard) && (rows > 0 || answer.can_write);
    answer.rows_written = Some(guard.rows_written).filter(is_reported);
    answer.has_defined = (guard.has_written_schema || guard.has_defined_temporary).then_some(());
    guard.move_notes_to(&mut answer.notes);
    answer.is_fruitless &= !guard.has_written_any && (answer.can_change_rows || answer.notes.for_update.is_empty());
}

/// Runs `work` in the time zone of `call`, and catches a panic.
#[inline]
fn as_call<T>(call: &Call, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_panic(|| tidemark_sql::setting::time_zone(call.settings.as_deref())?.apply(work))
}
