//! Runs plans.
//!
//! A run may be given any data, and is bounded all the same: every loop spends time through [`Machine::spend`], all
//! that is collected is counted by a [`Held`], built-ins are called through [`Machine::metered`], other new values
//! pass through [`Machine::made`], and calls go only so deep.
//!
//! One [`Machine`] has a part in each module. Rows are pushed from a source into slots, and on to a callback:
//!
//! - `reach` first settles whose rows each table stands for, or refuses the statement.
//! - Sources: `scan` reads the keys that `seek` works out, or goes through an `index`; `join` with `hashed`, `combination`, `with`,
//!   `generator`, `views` and `system` make the other rows.
//! - Queries: `select` filters and limits them, `sorted` puts them in order, `group` aggregates them, `sorter` spills them, and `expansion` adds sets and `window` functions.
//! - Writes: `write`, `joined_write` and `merge`, with `constraints`, `references`, `row_identity` and `index_upkeep`.
//! - `snapshot` stands between all of these and the store, and hides from a statement what was written since it began.
//!   `locked_rows` notices writes to the rows that a `FOR UPDATE` has yet to hand out, and `claims` skips or takes them.
//!   `counters` has a replay show the numbers that its client saw, and turns what is written back into differences.
//! - `by_key` runs the simplest queries with no machine at all.
//! - `portion` collects the answer, or cuts it short and hands the rest out later.
//! - `expr` evaluates expressions, and `routine` the steps of a function, with `cursor` for some of its loops.

mod activity;
mod agreement;
mod attempt;
mod bookmark;
mod busy_columns;
pub mod by_key;
mod claims;
mod combination;
mod constraints;
mod counters;
mod cursor;
mod derived;
mod dumped_counter;
mod dynamic;
mod expansion;
mod explain;
mod expr;
mod feed;
mod formulas;
mod generator;
mod group;
mod hashed;
mod index;
mod index_upkeep;
mod intrinsic;
mod join;
mod joined_write;
mod locked_rows;
mod memory;
mod merge;
mod parts;
mod portion;
mod profile;
mod reach;
mod references;
mod rights;
mod routine;
mod row;
mod row_identity;
mod rule;
mod scan;
mod seek;
mod select;
mod snapshot;
mod sorted;
mod sorter;
mod system;
mod trigger;
mod turning;
mod views;
mod window;
mod with;
mod write;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidemark_value::wire;

use tidemark_base::{Access, Scope, Stop};
use tidemark_value::{Cast, CastContext, Context, Modifier, Type, Value, work};

pub use counters::take_counter_conflict;
pub use dumped_counter::IdColumns;
pub use expr::evaluate_constant;
pub use formulas::{describe_entry, index_entry};
pub use locked_rows::{note_all_rows_gone, take_changed_rows};
use memory::{Buffer, Held, LARGE_VALUE_BYTES, LargeValues};
pub use portion::{Cut, Portion, Tally, Tap};
use references::KeyChanges;
pub use references::{
    has_deferred_checks, move_deferred_checks, note_copied, note_retyped, require_no_deferred_checks, require_no_mode,
    require_unneeded_by_checks,
};
use snapshot::Snapshots;
pub use write::ROW_FOOTPRINT_MAX;

use crate::error::{Checked, Error, Result, SqlError, fail, sqlstate, unsupported};
use crate::plan::{Action, Data, Expr, Plan, Select, Slot, WriteKind};
use crate::spool::Spool;
use crate::stack;
use crate::system::Inspector;
use crate::{
    Answer, Caller, Description, Draws, Engine, Grantee, Group, Notice, RowVersion, Severity, Tag, Validation, ddl,
    role,
};

/// Takes the rows of a statement, one by one, and may take the values out of them.
type Sink<'sink, 'run> = &'sink mut dyn FnMut(&mut Machine<'run>, &mut [Value]) -> Result;

/// Called with each row in its slots.
type Visit<'visit, 'run> = &'visit mut dyn FnMut(&mut Machine<'run>) -> Result;

/// The same, but it is told how many more rows are wanted, and returns how many this one has led to.
type Follow<'follow, 'run> = &'follow mut dyn FnMut(&mut Machine<'run>, u64) -> Result<u64>;

/// As a number of rows wanted.
const ALL: u64 = u64::MAX;
/// How much of a value can be made or gone through in an eighth of a unit of time.
const BYTES_PER_EIGHTH: usize = 8;
const NANOSECONDS_PER_EIGHTH: usize = 12;
/// Work is reported to [`Access`] in batches of this much, which is about 12 microseconds.
const OWED_EIGHTHS_MAX: usize = 1024;
/// For [`crate::sampling::Wear`]: what any run costs, and what the store does for each row that is read.
const RUN_UNITS: u64 = 50;
const ROW_UNITS: u64 = 16;
const ERROR_NOTICES_BYTES_MAX: usize = 64 << 10;

struct Machine<'run> {
    plan: &'run Plan,
    /// Only for statements about roles and the catalog.
    founder: &'run str,
    /// For the statements that DDL and foreign keys run.
    engine: Option<&'run Engine>,
    draws: Option<&'run mut Draws>,
    /// None while the code that runs may use every table, as far as `access` lets it.
    grantee: Option<&'run Grantee>,
    /// Whose privileges decide what an error shows. Unlike `grantee`, it stays the same in a definer and in a cascade.
    told: Option<&'run Grantee>,
    /// See [`Caller::level`].
    level: Group,
    /// Whether the code that runs has the owner's rights, as a `SECURITY DEFINER` function and a foreign key's action have.
    is_in_definer: bool,
    /// In such an action: the rights of the statement that has caused it, which its triggers run with.
    causes_rights: Option<rights::InForce<'run>>,
    /// Whether the check of a constraint is under way.
    is_in_check: bool,
    scope: Scope,
    /// Whether a view or a definer function decides, by what it reads, what the role may see or do. The session's own choice of
    /// a scope may then keep no rows from it.
    is_guarding: bool,
    share: Option<Box<reach::Share>>,
    /// Whether the session has named any. Without `counting` they are read exactly, as by the check of a constraint.
    has_counters: bool,
    has_busy_columns: bool,
    /// See [`Self::testing`].
    tests_under_way: u32,
    /// The materialized view that is being filled, and so has neither its old rows nor all its new ones.
    refreshed_view: Option<String>,
    counting: Option<Box<counters::Counting<'run>>>,
    key_changes: KeyChanges<'run>,
    access: &'run mut dyn Access,
    context: &'run mut Context,
    /// The frames of all the calls under way. The current one starts at `frame`.
    slots: Vec<Value>,
    frame: usize,
    frame_slots: usize,
    linkage: routine::Linkage,
    trigger_state: trigger::TriggerState,
    call_depth: usize,
    /// Time spent that `access` has not yet been told of.
    owed: usize,
    /// All the time that it has been told of, in units.
    spent: u64,
    /// The hash tables that are [kept](crate::plan::Kept), by the places of their memos among the slots.
    kept: BTreeMap<usize, hashed::Hashed<'run>>,
    memory: &'run Cell<usize>,
    /// See [`Access::spill_above`].
    spill_above: usize,
    /// Set under `EXPLAIN ANALYZE`, which also shows how many rows and entries have been read.
    profile: Option<Box<profile::Profile>>,
    rows_read: u64,
    /// How often it has lately looked for a pack in vain.
    unpacked_pages: u32,
    /// See [`Caller::may_spool`]. Once there is a spool, it has the rows of the answer.
    may_spool: bool,
    spool: Option<Box<Spool>>,
    portion: Portion<'run>,
    cut: Option<Box<Cut>>,
    place: Option<Box<bookmark::Place>>,
    large_values: LargeValues,
    /// For encoding keys and rows. Whoever uses it must not evaluate anything meanwhile.
    scratch: Vec<u8>,
    snapshots: Snapshots<'run>,
    /// Set once a system table or function has been used, with the memory of the tables' rows.
    inspector: Option<Box<(Inspector, Held<'run>)>>,
    notices: Vec<Notice>,
    notices_held: Held<'run>,
    unvalidated: Vec<Validation>,
    /// See [`Answer::executed`].
    executed: Option<String>,
    /// The key and version of the last compare-and-set outside any function, if the data has no say in them.
    compared: Option<RowVersion>,
    /// How many more rows of the result the client is sure to fetch, if it has set a limit.
    rows_left: Option<u32>,
    /// See [`Caller::call_number`].
    call_number: u64,
    /// How many INSERT, UPDATE and DELETE statements have begun, with the calls of `setval` and of advisory locks.
    effect_count: u64,
    sequence_uses: with::SequenceUses,
    early_draws: Vec<with::EarlyDraws>,
    /// Set while the error with which [`Self::while_wanted`] ends a query is on its way up.
    is_ending_query: bool,
    /// The code of the error that `RAISE` has last given.
    raised: Option<tidemark_value::SqlState>,
    /// How often `setval` has been called, and how many statements in functions may have changed the catalog.
    setvals: u64,
    schema_changes: u64,
    /// Whether one of those has changed what the plan that runs was made from.
    outdated: dynamic::Outdated,
    /// How much of `call_depth` is late steps, which are no calls.
    late_depth: usize,
    /// Whether any plan that has run, or that its functions could, has `FOR UPDATE`.
    locks_rows: bool,
    /// Whether the innermost function is not `VOLATILE`.
    is_in_stable: bool,
}

fn wrong_parameter_count(given: usize, expected: usize) -> tidemark_value::SqlError {
    fail(
        sqlstate::PROTOCOL_VIOLATION,
        format!("{given} parameters were supplied, but the statement requires {expected}"),
    )
}

fn version_is_hidden(table: &str) -> tidemark_value::SqlError {
    let hint = "An id that passes to another owner could have an old version again. Turn the option off once the rows are loaded.";
    unsupported(format!("_version of {table} while it has tidemark.accepts_ids"), hint)
}

/// Runs `plan` once for each set of parameters.
pub fn run(
    plan: &Plan,
    engine: &Engine,
    parameter_sets: impl IntoIterator<Item = impl AsRef<[Value]>>,
    Caller {
        rows_max,
        call_number,
        draws,
        grantee,
        level,
        may_spool,
        has_counters,
        may_be_replayed,
        shown,
        portion,
        raised,
        ..
    }: Caller,
    context: &mut Context,
    access: &mut dyn Access,
) -> Result<Answer> {
    let memory = Cell::new(0);
    let mut machine = Machine::new(plan, context, access, &memory);
    (machine.founder, machine.engine, machine.draws, machine.rows_left) =
        (engine.founder(), Some(engine), draws, rows_max);
    (machine.told, machine.level, machine.call_number) = (grantee, level.unwrap_or(Group::Administrator), call_number);
    // Before anything is read: such a statement's errors show rows, and its validations are run by the node itself.
    if machine.level != Group::Administrator && machine.is_for_administrators(&plan.action)? {
        return Err(Group::Administrator.denied().into());
    }
    machine.grantee = grantee;
    machine.check_may_run(plan)?;
    if machine.context.session.settings.is_some() {
        machine.enter_scope()?;
    }
    if machine.has_counters && has_counters {
        // A client that gets no rows is shown no number, so what it assigns later is no difference.
        let may_be_replayed = may_be_replayed && plan.description.columns.is_some();
        machine.counting = Some(Box::new(counters::Counting::new(shown, may_be_replayed)));
    }
    let mut result = Buffer::new(&memory);
    machine.may_spool = may_spool && matches!(plan.action, Action::Data(Data::Select(_)));
    machine.portion = portion;
    let (mut count, mut tag) = (0, Tag::Copy(0));
    let has_user_types = plan.description.parameters.iter().any(|of| of.user().is_some());
    let run_all = |machine: &mut Machine<'_>| {
        for parameters in parameter_sets {
            let (parameters, expected) = (parameters.as_ref(), plan.description.parameters.len());
            if parameters.len() != expected {
                return Err(wrong_parameter_count(parameters.len(), expected).into());
            }
            // A session answers for other parameters, but a row of a COPY has only now been read from its text.
            let mut held = Held::new(&memory);
            if matches!(plan.action, Action::Copy(_)) {
                held.add_row(parameters)?;
                machine.reserve_memory()?;
            }
            machine.slots[..expected].clone_from_slice(parameters);
            if has_user_types {
                machine.read_user_values(&plan.description.parameters)?;
            }
            tag = stack::with_stack(|| machine.action(&plan.action, &mut count, &mut result))?;
        }
        Result::Ok(())
    };
    // All the rows of a COPY are one statement.
    let mut ran = match &plan.action {
        Action::Copy(data @ Data::Write(write)) => machine.with_triggers(write, |machine| {
            if data.keeps_snapshot() { machine.with_snapshot(run_all) } else { run_all(machine) }
        }),
        _ => run_all(&mut machine),
    };
    if ran.is_ok() && !machine.key_changes.notes.is_empty() {
        ran = stack::with_stack(|| machine.enforce_references(0));
    }
    plan.wear.iter().for_each(|wear| wear.add(RUN_UNITS + machine.work()));
    if let Err(Error::Sql(error)) = &mut ran {
        raised.into_iter().for_each(|raised| *raised = machine.raised);
        if machine.rows_left == Some(0) && (!result.rows.is_empty() || machine.spool.is_some()) {
            blame_unfetched_row(error);
        }
        add_notices(error, std::mem::take(&mut machine.notices));
    }
    ran?;
    machine.settle()?;
    let won = machine.compared.filter(|_| matches!(tag, Tag::Update(1) | Tag::Delete(1)));
    let Machine { notices, unvalidated, spool, cut, counting, locks_rows, executed, .. } = machine;
    let has_locked_counter = counting.as_ref().is_some_and(|it| it.has_locked_row);
    let shown = counting.and_then(|it| it.shown).filter(|it| !it.is_empty());
    let spool = spool.map(|mut spool| spool.flush().map(|_| Arc::from(spool))).transpose()?;
    Ok(Answer {
        description: plan.description.clone(),
        rows: result.rows,
        spool,
        cut,
        tag,
        notices,
        won,
        unvalidated,
        shown,
        has_locked_counter,
        locks_rows,
        executed,
    })
}

/// PostgreSQL would have given the earlier rows, and this `error` only to a client that fetches more. Limits keep their codes.
fn blame_unfetched_row(error: &mut SqlError) {
    if !["0A", "40", "53", "54", "XX"].iter().any(|class| error.code.as_str().starts_with(class)) {
        let what = format!("a cursor or portal that fails in a row that may never be fetched ({error})");
        *error = unsupported(what, "Keep that row out with WHERE or LIMIT, or fetch all the rows at once.");
    }
}

fn add_notices(error: &mut SqlError, notices: Vec<Notice>) {
    if !notices.is_empty() {
        let earlier = last_notices(notices).map(|notice| (notice.severity.as_str().to_owned(), notice.fields));
        error.notices.get_or_insert_default().splice(..0, earlier);
    }
}

/// Those that go with an error. No memory is reserved for an error, so it must stay small.
#[cold]
fn last_notices(mut notices: Vec<Notice>) -> impl Iterator<Item = Notice> {
    let mut bytes = 0;
    let fits = |notice: &&Notice| {
        bytes += notice.fields.footprint();
        bytes <= ERROR_NOTICES_BYTES_MAX
    };
    let left_out = notices.len() - notices.iter().rev().take_while(fits).count();
    let fields = fail(sqlstate::WARNING, format!("the first {left_out} notices of this statement are left out"));
    let warning = (left_out > 0).then_some(Notice { severity: Severity::Warning, fields });
    warning.into_iter().chain(notices.split_off(left_out))
}

/// The values of expressions that call no user's function.
pub fn evaluate(
    exprs: &[Expr],
    frame_slots: usize,
    context: &mut Context,
    access: &mut dyn Access,
) -> Result<Vec<Value>> {
    let (plan, memory) = (bare_plan(frame_slots), Cell::new(0));
    let mut machine = Machine::new(&plan, context, access, &memory);
    exprs.iter().map(|expr| machine.value(expr)).collect()
}

pub fn bare_plan(frame_slots: usize) -> Plan {
    let (description, action) = (Arc::new(Description::default()), Action::Do(vec![]));
    Plan {
        description,
        action,
        frame_slots,
        assumes: Default::default(),
        links: vec![],
        routines: vec![],
        dependencies: Default::default(),
        requirements: vec![],
        guarded: Default::default(),
        chances: Default::default(),
        reads_clock: false,
        writes_itself: false,
        uses_temporary: false,
        is_for_triggers: false,
        is_by_key: false,
        hidden_version: None,
        reads_feed_or_draw: false,
        guesses: Default::default(),
        wear: vec![],
        streamed_tables: vec![],
        inferred_from: Default::default(),
        tested: Default::default(),
        is_dynamic: false,
        bytes: 0,
    }
}

impl<'run> Machine<'run> {
    #[inline]
    fn new(
        plan: &'run Plan,
        context: &'run mut Context,
        access: &'run mut dyn Access,
        memory: &'run Cell<usize>,
    ) -> Self {
        // Whatever this thread did before is not this statement's work.
        work::take();
        let mut slots =
            Vec::with_capacity(plan.frame_slots + plan.routines.first().map_or(0, |(first, _)| first.unit.frame_slots));
        slots.resize_with(plan.frame_slots, || Value::Null);
        Self {
            plan,
            founder: "",
            engine: None,
            draws: None,
            grantee: None,
            told: None,
            level: Group::Administrator,
            is_in_definer: false,
            causes_rights: None,
            is_in_check: false,
            is_guarding: false,
            tests_under_way: 0,
            refreshed_view: None,
            scope: Scope::All,
            share: None,
            has_busy_columns: crate::setting::changed(
                context.session.settings.as_deref(),
                crate::setting::BUSY_COLUMNS,
            )
            .is_some(),
            has_counters: crate::setting::changed(context.session.settings.as_deref(), crate::setting::COUNTERS)
                .is_some(),
            counting: None,
            key_changes: KeyChanges::new(memory),
            spill_above: access.spill_above(),
            profile: None,
            rows_read: 0,
            unpacked_pages: 0,
            may_spool: false,
            spool: None,
            portion: Portion::Whole,
            place: None,
            cut: None,
            access,
            context,
            slots,
            frame: 0,
            frame_slots: plan.frame_slots,
            linkage: Default::default(),
            trigger_state: Default::default(),
            call_depth: 0,
            owed: 0,
            spent: 0,
            kept: BTreeMap::new(),
            memory,
            large_values: LargeValues::default(),
            scratch: Vec::with_capacity(128),
            snapshots: Snapshots::default(),
            inspector: None,
            notices: Vec::new(),
            notices_held: Held::new(memory),
            unvalidated: Vec::new(),
            executed: None,
            compared: None,
            rows_left: None,
            call_number: 0,
            effect_count: 0,
            sequence_uses: with::SequenceUses::default(),
            early_draws: Vec::new(),
            is_ending_query: false,
            raised: None,
            setvals: 0,
            late_depth: 0,
            locks_rows: plan.description.locks_rows,
            schema_changes: 0,
            outdated: dynamic::Outdated::Nothing,
            is_in_stable: false,
        }
    }

    /// Finishes the reading of the parameters that are of users' types: see [`Type::as_sent`].
    #[inline(never)]
    fn read_user_values(&mut self, types: &[Type]) -> Result {
        // A restore knows no type's OID in this cluster, so it sends such a value as text in either format.
        let is_text = self.is_restoring_rows();
        for (at, &of) in types.iter().enumerate().filter(|(_, of)| of.user().is_some()) {
            let sent = std::mem::take(&mut self.slots[at]);
            self.spend(16 * effort(&sent))?;
            self.slots[at] = self.metered(|_| match &sent {
                Value::Text(text) if is_text => wire::read_exact_text(of, text),
                Value::Text(text) => wire::read_text(of, text),
                Value::Bytea(bytes) if is_text => wire::read_exact_text(of, &wire::read_folded(bytes)?),
                Value::Bytea(bytes) => wire::read_binary(of, bytes),
                read => Ok(read.clone()),
            })?;
        }
        Ok(())
    }

    /// Fails unless the role may run `plan`, under the session's settings.
    #[inline]
    fn check_may_run(&mut self, plan: &Plan) -> Result {
        plan.assumes.check(self.context.session.settings.as_deref())?;
        if let Some(grantee) = self.grantee {
            grantee.check(plan.all_requirements())?;
            self.is_guarding |= grantee.check(&plan.guarded).is_err();
        }
        if plan.uses_temporary {
            self.require_own_rights()?;
        }
        let Some(table) = &plan.hidden_version else { return Ok(()) };
        Err(version_is_hidden(table).into())
    }

    fn action(&mut self, action: &Action, count: &mut u64, result: &mut Buffer) -> Result<Tag> {
        match action {
            Action::Call(data) => {
                let has_outputs = self.plan.description.columns.is_some();
                self.rows_left = None;
                self.data(data, ALL, &mut |_, row| {
                    if has_outputs { portion::require_sendable(row).and_then(|()| result.push(row)) } else { Ok(()) }
                })
                .map(|_| Tag::Call)
            }
            Action::Data(data) | Action::Copy(data) => {
                // As in PostgreSQL, a write with RETURNING runs to its end however few rows are fetched.
                self.rows_left = self.rows_left.filter(|_| matches!(data, Data::Select(_)));
                *count += self.answer(data, result)?;
                if let Data::Select(Select { locks: Some(locks), .. }) = data
                    && self.rows_left == Some(0)
                {
                    self.watch_tables(locks, *count);
                }
                Ok(match data.main() {
                    _ if matches!(action, Action::Copy(_)) => Tag::Copy(*count),
                    Data::Select(_) | Data::With(_) | Data::Refused(..) => Tag::Select(*count),
                    Data::Merge(_) => Tag::Merge(*count),
                    Data::Write(write) => match write.kind {
                        WriteKind::Insert(_) => Tag::Insert(*count),
                        _ if write.kind.deletes() => Tag::Delete(*count),
                        _ => Tag::Update(*count),
                    },
                })
            }
            Action::Explain(data) => self.explain(data, result).map(|()| Tag::Explain),
            Action::Analyze(data) => self.analyze(data, result).map(|()| Tag::ExplainAnalyze),
            Action::Schema(statement) => {
                if let crate::syntax::schema_tree::Schema::CreateTable(create) = statement {
                    self.require_room(&create.name)?;
                }
                let tag = self.with_statement(|own, access| ddl::run(statement, own, access))?;
                self.draws.as_mut().map_or(Ok(()), |draws| draws.check_restarts(self.access)).map(|()| tag)
            }
            Action::CreateFrom(create) => self.create_from(create),
            Action::Refresh(refresh) => self.refresh(refresh),
            Action::Lock(locks) => self.value(locks).map(|_| Tag::LockTable),
            Action::Notify(call) => self.value(call).map(|_| Tag::Notify),
            Action::SetConstraints(names, is_deferred) => {
                self.set_constraints(names, *is_deferred).map(|()| Tag::SetConstraints)
            }
            Action::Role(statement) => crate::unfenced(self.access, |access| {
                role::run(statement, self.founder, self.context, access, &mut self.notices)
            }),
            Action::Nothing(tag) => {
                if matches!(tag, Tag::Analyze | Tag::Vacuum) {
                    self.engine().statistics.wear_out();
                }
                Ok(*tag)
            }
            Action::Do(steps) => match self.steps(steps, &mut Buffer::new(self.memory)) {
                // It ends at a constraint that must be validated first, and will be run again.
                Err(Error::Sql(_)) if !self.unvalidated.is_empty() && self.call_depth == 0 => Ok(Tag::Do),
                // The context is also how a session tells a code that was raised from one of its own.
                Err(Error::Sql(error)) => Err(error.with_context("PL/pgSQL function inline_code_block").into()),
                flow => flow.map(|_| Tag::Do),
            },
        }
    }

    /// Returns how many rows it selected or wrote. A query stops after `wanted`.
    #[inline]
    fn data(&mut self, data: &Data, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        let (first_change, outer) = (self.key_changes.notes.len(), self.trigger_state.begin_statement());
        let mut count = self.data_unchecked(data, wanted, sink);
        if count.is_ok() && self.key_changes.notes.len() > first_change {
            count = self.enforce_references(first_change).and(count);
        }
        self.trigger_state.end_statement(outer);
        count
    }

    /// Runs a write, or all the rows of a `COPY`, between its statement triggers.
    #[inline]
    fn with_triggers<T>(&mut self, write: &crate::plan::Write, run: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let Some(triggers) = self.triggers_of(write) else { return run(self) };
        self.begin_triggers(write, triggers)?;
        let outcome = run(self)?;
        self.end_triggers(write, triggers).map(|()| outcome)
    }

    /// Runs a statement for a foreign key, which sees all that has been written so far. Returns how many rows it selected or
    /// wrote. What it does to other foreign keys is added to this statement's notes.
    fn run_inner(&mut self, text: &str, types: &[Type], values: &[Value]) -> Result<u64> {
        self.run_inner_into(text, types, values, &mut |_| {})
    }

    fn run_inner_into(
        &mut self,
        text: &str,
        types: &[Type],
        values: &[Value],
        take: &mut dyn FnMut(&[Value]),
    ) -> Result<u64> {
        self.spend(64)?;
        self.settle()?;
        // What this machine holds stays held meanwhile.
        let (engine, memory, records) = (self.engine(), Cell::new(self.held_bytes()), self.snapshots.is_any_kept());
        let plan = engine.plan(text, types, self.access)?;
        let Action::Data(data) = &plan.action else { unreachable!("a foreign key's statements are on rows") };
        let causes_rights = self.causes_rights.unwrap_or(self.rights());
        let mut inner = Machine::new(&plan, self.context, self.access, &memory);
        (inner.causes_rights, inner.is_in_definer, inner.is_in_check) = (Some(causes_rights), true, self.is_in_check);
        (inner.engine, inner.draws, inner.call_depth) = (Some(engine), self.draws.as_deref_mut(), self.call_depth + 1);
        (inner.told, inner.level, inner.founder) = (self.told, self.level, self.founder);
        (inner.linkage.plan, inner.trigger_state) = (Some(plan.clone()), std::mem::take(&mut self.trigger_state));
        // In PostgreSQL a foreign key is a trigger too.
        inner.trigger_state.depth += 1;
        inner.slots[..values.len()].clone_from_slice(values);
        if records {
            inner.begin_recording();
        }
        let count = stack::with_stack(|| {
            inner.data_unchecked(data, ALL, &mut |_, row| {
                take(row);
                Ok(())
            })
        });
        inner.trigger_state.depth -= 1;
        self.trigger_state = std::mem::take(&mut inner.trigger_state);
        self.notices_held.add(inner.notices.iter().map(|notice| notice.fields.footprint()).sum())?;
        self.notices.append(&mut inner.notices);
        self.raised = inner.raised;
        let count = count?;
        inner.settle()?;
        let (earlier, changes) = (inner.end_recording(), std::mem::take(&mut inner.key_changes.notes));
        drop(inner);
        self.record_all(earlier)?;
        self.add_notes(changes).map(|()| count)
    }

    fn engine(&self) -> &'run Engine {
        self.engine.expect("only a lone expression is evaluated without one")
    }

    /// As [`Self::data`], but it leaves the foreign keys to its caller.
    fn data_unchecked(&mut self, data: &Data, wanted: u64, sink: Sink<'_, 'run>) -> Result<u64> {
        if self.rows_left == Some(0) && matches!(data, Data::Write(_) | Data::Merge(_)) {
            let hint = "Nothing was written. Fetch all the rows at once, or put a LIMIT in the query.";
            return Err(unsupported("a query that goes on writing beyond the row limit of its portal", hint).into());
        }
        let mut run = |machine: &mut Self| match data {
            Data::Select(select) => machine.select(select, wanted, sink),
            Data::Write(write) => {
                machine.effect_count += 1;
                machine.write(write, sink)
            }
            Data::Merge(merge) => {
                machine.effect_count += 1;
                machine.merge(merge, sink)
            }
            Data::With(statement) => machine.with_writes(statement, wanted, sink),
            Data::Refused(data, refusal) => {
                machine.data_unchecked(data, wanted, sink).and_then(|_| Err(refusal.clone().into()))
            }
        };
        if data.keeps_snapshot() { self.with_snapshot(run) } else { run(self) }
    }

    #[inline]
    fn slot(&self, slot: Slot) -> &Value {
        &self.slots[self.frame + slot]
    }

    #[inline]
    fn set(&mut self, slot: Slot, value: impl Into<Value>) {
        self.slots[self.frame + slot] = value.into();
    }

    /// Moves `row` into the slots from `first` on.
    fn set_row(&mut self, first: Slot, row: &mut [Value]) {
        self.slots[self.frame + first..][..row.len()].swap_with_slice(row);
    }

    /// Accounts for `eighths` of a unit of time, which is about one step of an expression.
    #[inline]
    fn spend(&mut self, eighths: usize) -> Result<(), Stop> {
        self.owed += eighths;
        if self.owed < OWED_EIGHTHS_MAX && work::unpaid() < OWED_EIGHTHS_MAX * NANOSECONDS_PER_EIGHTH {
            Ok(())
        } else {
            self.settle()
        }
    }

    /// Makes a value by a built-in, which is paid for before it does any large amount of work.
    #[inline]
    fn metered(&mut self, mut operation: impl FnMut(&mut Context) -> Checked<Value>) -> Result<Value> {
        let Self { context, access, .. } = self;
        let value = work::metered(|| operation(context), |nanoseconds| pay(*access, nanoseconds))?;
        self.made(value)
    }

    fn cast(&mut self, cast: &Cast, value: &Value) -> Result<Value> {
        self.metered(|_| cast.apply(value.clone()))
    }

    fn cast_row(&mut self, casts: &[(usize, Cast)], row: &mut [Value]) -> Result {
        for (index, cast) in casts {
            row[*index] = self.cast(cast, &row[*index])?;
        }
        Ok(())
    }

    fn fit(&mut self, modifier: Modifier, context: CastContext, value: &Value) -> Result<Value> {
        self.metered(|_| modifier.apply(value.clone(), context))
    }

    /// Accounts for the time and the memory of a value that has just been made.
    #[inline]
    fn made(&mut self, value: Value) -> Result<Value> {
        let effort = effort(&value);
        if effort > LARGE_VALUE_BYTES / BYTES_PER_EIGHTH {
            self.large_values.add(&value)?;
        }
        self.spend(effort)?;
        Ok(value)
    }

    fn held_bytes(&self) -> usize {
        // Large values are mostly in collected rows or in variables, and seldom in both.
        self.memory.get().max(self.large_values.bytes_in_use()) + self.slots.len() * LARGE_VALUE_BYTES
    }

    fn reserve_memory(&mut self) -> Result<(), Stop> {
        let bytes = self.held_bytes();
        if bytes >= 1 << 20 { self.access.hold(bytes) } else { Ok(()) }
    }

    fn settle(&mut self) -> Result<(), Stop> {
        self.reserve_memory()?;
        self.owed += work::take() / NANOSECONDS_PER_EIGHTH;
        self.context.advance_clock((self.owed * NANOSECONDS_PER_EIGHTH) as u64);
        let units = std::mem::take(&mut self.owed) / 8;
        self.spent += units as u64;
        self.access.spend(u32::try_from(units).unwrap_or(u32::MAX))
    }
}

/// Spends `nanoseconds` of a transaction's time.
pub fn pay(access: &mut dyn Access, nanoseconds: usize) -> Result {
    Ok(access.spend(u32::try_from(nanoseconds / (8 * NANOSECONDS_PER_EIGHTH)).unwrap_or(u32::MAX))?)
}

/// Roughly the time, in eighths of a unit, that it takes to make or to go through a value.
#[inline]
fn effort(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len() / BYTES_PER_EIGHTH,
        Value::Null | Value::Bool(_) | Value::Int(_) => 0,
        _ => (value.own_bytes() - size_of::<Value>()) / BYTES_PER_EIGHTH,
    }
}
