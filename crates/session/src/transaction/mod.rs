//! A transaction's life, as a state machine without I/O.
//!
//! A [`Transaction`] collects calls, and runs none until its client needs an answer. [`Transaction::execute`] then
//! returns a [`State`], which says what must be done next. Whoever drives the machine does that, and hands the result to
//! the state's `resume`, which returns the next state.
//!
//! ```text
//!                    it can write, and ends now
//!   Transaction ──> Running ─────────────────────────────────────> AtLeader ──> Committed, InDoubt,
//!       ^            │ ^ │                                            │          RolledBack or Failed
//!       │            │ │ ├─> CatchingUp   a name or right is missing  │
//!       │            │ │ ├─> Confirming   no lag, or an idle write    │
//!       │            │ │ ├─> AwaitingWindow  blocks like it need one  │
//!       │            │ │ ├─> Queueing     FOR UPDATE, or a retry      │
//!       │            │ │ ├─> Refreshing   it has read a group's rows  │
//!       │            │ │ ├─> Drawing      sequence values, locks <────┤
//!       │            │ │ ├─> Validating   a new unique index  <───────┘
//!       │            │ └─┘   (these all run it again)
//!       │            v
//!       │          CheckingRequestId, if it has one
//!       │            │
//!       └── Open <───┴──> Committed (it only read), RolledBack or Failed
//! ```
//!
//! Under a request id, `MovingRequestId` comes before a commit at another site, before an answer here if an earlier attempt went there,
//! and after another site has given the first attempt's answer.
//!
//! One that locks rows and commits at another site passes `EndingLocks`, before that or afterwards.
//!
//! The retry of a block that has lost to a conflict begins in `Queueing`: see [`RetryHint`].
//!
//! `AtLeader` is the only state in which writes can take effect, and the only way out of it is the outcome that the
//! node reports. Nothing that goes wrong in the session meanwhile, such as a cancel request, a timeout or a lack of
//! memory, can be put to it. So a client is told that its transaction failed only if it had no effect.

mod conclusion;
mod draft;
mod drawing;
mod effects;
mod interactive;
mod local;
mod lookups;
mod nested;
mod refresh;
mod retry_hint;
mod route;
mod states;
mod streamed;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, OwnerId, Plan, Position, SiteId, Workload};
use tidemark_core::{CopiesRead, Freshness, ReadRequest, SchemaVersion};
use tidemark_executor::{Answer, Call, DroppedCalls, EarlyAnswers, Input, Program, Read, Statement, errors};
use tidemark_sql::Rights;
use tidemark_sql::advisory::LockCall;
use tidemark_sql::setting::{COUNTERS, changed};
use tidemark_value::{ChangedSettings, Result, SqlError, Timestamp, sqlstate};

pub use self::conclusion::{Cause, Conclusion, Receipt, Results};
use self::draft::KeptDraft;
use self::interactive::Interactive;
pub use self::local::{LocalResult, is_missing_name};
pub use self::retry_hint::{Rehearsal, Remedy, RetryHint};
use self::states::Pass;
pub use self::states::{AwaitingWindow, Confirming, Drawing, Queueing, State};
use crate::Location;
use crate::forecast::BlockKind;
use crate::habits::Habit;
use crate::job::INLINE_BYTES_MAX;
use crate::known::Known;
use crate::locks::Held;
use crate::settings::Settings;
use tidemark_base::Reservation;

/// As many as the leader will queue for.
const QUEUED_ROWS_MAX: usize = 64;
/// The retry of a block whose client took longer than this would outlast its place in the queues, and hold others up
/// for nothing. One that only outlasts its lease still queues: on a busy node all clients seem slow, and retries that did not
/// wait their turn would make it busier.
const LEASED_CLIENT_TIME_MAX: Duration = Duration::from_secs(1);

/// A transaction with a second call gets room for this many more, so that its calls are seldom copied.
const USUAL_CALLS: usize = 11;

/// A transaction that has at least one call, and has not ended.
pub struct Transaction {
    location: Location,
    /// Its request id is added only on the way to the leader.
    program: Program,
    request_id: Option<String>,
    /// The position of the latest run after which the leader was asked if the id is used.
    request_id_checked_for: Option<Position>,
    request_id_findings: states::Findings,
    /// Whether a statement that can write has run, whatever came of it. This and the next two are its [`effects`].
    has_tried_to_write: bool,
    /// Whether its calls have written, notified, claimed or used FOR UPDATE, so that only a leader can commit it.
    has_written: bool,
    /// Whether one of them has been a [fruitless write](Self::is_fruitless_write) on its own site's snapshot.
    has_been_fruitless: bool,
    /// Whether it ends as the transaction that used the id did not: in ROLLBACK, or in a statement that that one did not have.
    pub ends_unlike_first: bool,
    /// Whether an id was waiting for a later call when one was added.
    awaits_request_id: bool,
    /// How many of its calls were run before any BEGIN.
    calls_before_block: usize,
    /// Kept for a repeat, if it has a request id.
    dropped_calls: DroppedCalls,
    /// Kept for a repeat that has no BEGIN.
    early_answers: EarlyAnswers,
    /// Whether its client has been given answers of the transaction that used its id. None of its calls may run any more.
    is_repeating: bool,
    /// Whether the client has been warned that it reads an older prefix than its connection has seen.
    has_gone_back: bool,
    /// Whether its `demands` keep it at or after all that its site had acknowledged when it began.
    has_seen_present: bool,
    /// The reads for which they do the same with all that other sites had.
    confirmed_reads: CopiesRead,
    /// Set once they do so for whatever it may read later, but for these owners' rows, each with a writer that has not answered.
    unconfirmed: Option<Vec<(OwnerId, SiteId)>>,
    /// Whether it has gone on after an error that came from other sites' rows, which no replay here can check.
    has_unchecked_error: bool,
    /// When its first call arrived.
    began: Moment,
    /// When its client was last given answers, and how long the client has taken in all to send more after such answers.
    answered_at: Option<Moment>,
    client_time: Duration,
    /// The calls before this one have been answered from the snapshot.
    answered: usize,
    /// The size of the later calls.
    unanswered_bytes: usize,
    /// The calls that are DDL, by index. Later statements must be described as if those had run.
    schema_changes: Vec<usize>,
    /// What the last description made of those.
    draft: Option<Box<KeptDraft>>,
    /// Those that have failed under a savepoint, and must do so again.
    failed_calls: Vec<usize>,
    demands: Demands,
    /// Set once it has run on a snapshot.
    interactive: Option<Box<Interactive>>,
    /// That of the last call's statement.
    pub known: Option<Arc<Known>>,
    /// Those of its role, which hold for as long as the node has this schema.
    rights: Option<(Rights, SchemaVersion)>,
    pub route: route::Route,
    /// How it avoids the fate of an earlier try. It is set before its first run.
    pub remedy: Option<Remedy>,
    /// What blocks like it go on to do, until it has asked for a window.
    pub habit: Option<Box<Habit>>,
    pass: Option<Box<Pass>>,
    /// How it asked for a lease, if the leader refused or it has gone on as a [spare](Self::update_spare). Its retry asks again,
    /// even if this try fails before its first write.
    earlier_rehearsal: Option<Arc<Rehearsal>>,
    /// For what it has written to its snapshot, and for its early answers.
    memory: Reservation,
}

/// What the client's settings ask of a transaction.
///
/// Calls that are sent together run together, and all the calls of a transaction read at one position. So a demand that
/// was in force at any call holds for them all, even if the setting has been reset since.
#[derive(Clone)]
struct Demands {
    read: ReadRequest,
    /// `tidemark.at`.
    exactly_at: Option<Position>,
    /// The plan under which that was imported as a slot's snapshot.
    begun_under: Option<Arc<Plan>>,
    /// The shortest `statement_timeout` of the unanswered calls.
    timeout: Option<Duration>,
    /// `tidemark.max_lag` at the latest call.
    latest_max_lag: Option<Duration>,
    /// Whether that has changed since the snapshot's last answer.
    has_new_max_lag: bool,
    /// `tidemark.hold_writes`.
    may_hold_writes: bool,
    /// Whether any call was made without `tidemark.lookups_may_lapse`.
    lookups_must_hold: bool,
    /// Whether its snapshot has moved for a newer name, after nothing but look-ups that must hold.
    has_outrun_lookups: bool,
    /// The settings of its first call under `tidemark.counters`.
    counters: Option<Arc<ChangedSettings>>,
    awaits_standby: bool,
    /// The other site at which it will commit, as of its latest run on a snapshot.
    rehearses_for: Option<SiteId>,
}

/// What follows the unanswered calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The client wants their answers before it goes on with the transaction.
    StayOpen,
    Commit,
    /// The client wants their answers, but not their effects.
    Rollback,
}

/// How a transaction begins.
pub struct Start {
    pub location: Location,
    /// With its role, time and random seed, and no calls yet.
    pub program: Program,
    pub now: Moment,
    pub exactly_at: Option<Position>,
    pub begun_under: Option<Arc<Plan>>,
    pub memory: Reservation,
}

impl Transaction {
    pub fn new(Start { location, program, now, exactly_at, begun_under, memory }: Start) -> Self {
        let read = ReadRequest {
            began: now,
            freshness: Freshness::default(),
            previous: Position::MIN,
            workload: Workload::Read,
        };
        Self {
            location,
            program,
            request_id: None,
            request_id_checked_for: None,
            request_id_findings: Default::default(),
            has_tried_to_write: false,
            has_written: false,
            has_been_fruitless: false,
            ends_unlike_first: false,
            awaits_request_id: false,
            calls_before_block: 0,
            dropped_calls: DroppedCalls::default(),
            early_answers: EarlyAnswers::default(),
            is_repeating: false,
            has_gone_back: false,
            has_seen_present: false,
            confirmed_reads: CopiesRead::default(),
            unconfirmed: None,
            has_unchecked_error: false,
            began: now,
            answered_at: None,
            client_time: Duration::ZERO,
            answered: 0,
            unanswered_bytes: 0,
            schema_changes: Vec::new(),
            draft: None,
            failed_calls: Vec::new(),
            demands: Demands {
                read,
                exactly_at,
                begun_under,
                timeout: None,
                latest_max_lag: None,
                has_new_max_lag: false,
                may_hold_writes: false,
                lookups_must_hold: false,
                has_outrun_lookups: false,
                counters: None,
                awaits_standby: false,
                rehearses_for: None,
            },
            interactive: None,
            known: None,
            rights: None,
            route: Default::default(),
            remedy: None,
            habit: None,
            pass: None,
            earlier_rehearsal: None,
            memory,
        }
    }

    /// Gives it a request id. That may happen after its first calls, since a driver may have opened the block unasked.
    pub fn name(&mut self, request_id: String) -> Result<()> {
        if *self.request_id.get_or_insert_with(|| request_id.clone()) == request_id {
            return Ok(());
        }
        Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, "this transaction already has another tidemark.request_id")
            .with_hint(
                "Statements that are sent together are one transaction, unless a COMMIT or Sync is between them.",
            ))
    }

    /// Adds a call, under the `settings` that are in force for it. It does not run yet.
    pub fn add(&mut self, mut call: Call, arrived: Moment, settings: &Settings) -> Result<()> {
        self.await_standby(settings.awaits_standby)?;
        let demands = &mut self.demands;
        if settings.at != demands.exactly_at {
            let message = "tidemark.at cannot change between the queries of one transaction";
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message)
                .with_hint("Set it before the first query. Statements that are sent together are one transaction."));
        }
        match (changed(demands.counters.as_deref(), COUNTERS), changed(settings.changed.as_deref(), COUNTERS)) {
            (None, Some(_)) => demands.counters.clone_from(&settings.changed),
            // A number that has been shown may yet be written back.
            (before, now) if before != now => {
                let message = "tidemark.counters cannot change once a query of the transaction has run under it";
                return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message)
                    .with_hint("Set it once, and before any savepoint that may be rolled back."));
            }
            _ => {}
        }
        // A driver may have opened the block long ago. A limit that is set inside it counts from the query that it is for.
        let max_lag = settings.freshness.max_lag;
        if std::mem::replace(&mut demands.latest_max_lag, max_lag) != max_lag && max_lag.is_some() && self.answered > 0
        {
            (demands.read.began, demands.has_new_max_lag) = (arrived, true);
            self.unconfirmed.take_if(|_| settings.freshness.wants_present());
        }
        demands.read.freshness = demands.read.freshness.and(settings.freshness);
        demands.timeout = demands.timeout.into_iter().chain(settings.statement_timeout).min();
        demands.may_hold_writes |= settings.may_hold_writes;
        demands.lookups_must_hold |= !settings.lookups_may_lapse;
        call.delay_micros = arrived.since(self.began).as_micros() as u64;
        call.read_only |= demands.exactly_at.is_some();
        self.awaits_request_id |= settings.request_id.is_some();
        self.unanswered_bytes += call.bytes();
        if call.statement.may_change_schema() {
            self.schema_changes.push(self.program.calls.len());
        }
        if self.program.calls.len() == 1 {
            self.program.calls.reserve(USUAL_CALLS);
        }
        self.program.calls.push(call);
        Ok(())
    }

    /// Begins to run the unanswered calls. `is_block` says whether the client sent BEGIN, and `newest_seen` is the
    /// highest position that its connection has seen.
    pub fn execute(mut self: Box<Self>, ending: Ending, is_block: bool, newest_seen: Position, now: Moment) -> State {
        assert!(self.has_unanswered() || ending == Ending::Commit, "there is something to run");
        self.demands.read.previous = self.demands.read.previous.max(newest_seen);
        self.client_time += self.answered_at.take().map_or(Duration::ZERO, |answered_at| now.since(answered_at));
        if !is_block {
            self.calls_before_block = self.program.calls.len();
        }
        if self.has_answered() {
            self.route = self.route.going_on();
        } else if self.interactive.is_some() {
            // A spare's snapshot was made before any of this was known.
            self.restart_from(newest_seen);
        }
        if ending == Ending::Commit && self.needs_confirming() {
            self.interactive.iter_mut().filter(|it| it.has_other_reads).for_each(|it| it.require_replay());
        }
        State::start(self, ending, is_block, now)
    }

    /// It stays open, and from `now` on it waits for its client.
    pub fn await_client(&mut self, now: Moment) {
        self.answered_at = Some(now);
    }

    /// It will commit only if its session still has these.
    pub fn set_locks(&mut self, Held { holder, locks, kept_at }: Held) {
        (self.program.lock_holder, self.program.held_locks, self.program.locks_kept_at) = (holder, locks, kept_at);
    }

    /// Keeps it at or after a position. Unlike the connection's last position, this holds when a copy has stalled.
    pub fn stay_after(&mut self, after: Option<Position>) {
        self.demands.read.freshness = self.demands.read.freshness.and(Freshness { max_lag: None, after });
    }

    /// Its request id, once it has a statement that the id stands for.
    pub fn request_id(&self) -> Option<String> {
        self.request_id.clone().filter(|_| self.program.calls.iter().any(|call| !call.is_lookup))
    }

    /// For the calls that it is about to run, and its commit. A repeat learns of the first attempt at its first answer, so it must
    /// be known by then whether to wait. Returns whether it waits, as it does for good once that has been wanted.
    pub fn await_standby(&mut self, is_wanted: bool) -> Result<bool> {
        if is_wanted && !self.demands.awaits_standby && self.has_answered() {
            let message = "tidemark.await_standby must be turned on before the transaction's first query";
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
        }
        self.demands.awaits_standby |= is_wanted;
        Ok(self.demands.awaits_standby)
    }

    /// That of its connection.
    pub fn process_id(&self) -> u32 {
        self.program.process_id
    }

    /// Whether an id has waited while it made a call, and none of its calls could take one.
    pub fn has_only_looked_up_under_id(&self) -> bool {
        self.awaits_request_id && self.program.calls.iter().all(|call| call.is_lookup)
    }

    pub fn has_request_id(&self) -> bool {
        self.request_id.is_some()
    }

    /// How many of its calls have been answered.
    pub fn answered(&self) -> usize {
        self.answered
    }

    pub fn first_call(&self) -> Option<&Call> {
        self.program.calls.first()
    }

    /// What the node's forecast knows it by, unless it is of no kind that could get a lease.
    pub fn kind(&self) -> Option<BlockKind> {
        let first = self.first_call().filter(|call| !call.read_only && self.unanswered_bytes <= INLINE_BYTES_MAX)?;
        Some(BlockKind::of(self.program.identity.as_deref(), first))
    }

    /// The same whatever its values, for what blocks that begin so [go on to do](crate::habits).
    pub fn writer_kind(&self) -> Option<BlockKind> {
        let first = self.first_call().filter(|call| !call.read_only && self.unanswered_bytes <= INLINE_BYTES_MAX)?;
        Some(BlockKind::loosely_of(self.program.identity.as_deref(), first))
    }

    /// The same for a READ ONLY transaction, unless its client has demands that an older prefix might not meet.
    pub fn reader_kind(&self) -> Option<BlockKind> {
        let is_easy = self.demands.read.freshness == Default::default() && self.demands.exactly_at.is_none();
        let first =
            self.first_call().filter(|call| call.read_only && is_easy && self.unanswered_bytes <= INLINE_BYTES_MAX)?;
        Some(BlockKind::loosely_of(self.program.identity.as_deref(), first))
    }

    pub fn has_unanswered(&self) -> bool {
        self.answered < self.program.calls.len()
    }

    /// Whether the client has been given an answer from it.
    pub fn has_answered(&self) -> bool {
        self.answered > 0
    }

    /// Whether its request id may have been used. One that has been answered from a snapshot has found it unused.
    pub fn may_be_repeat(&self) -> bool {
        !self.has_answered() || self.is_repeating
    }

    /// The `statement_timeout` for the unanswered calls. If there are none, it is for COMMIT, under `settings`.
    pub fn timeout(&self, settings: &Settings) -> Option<Duration> {
        if self.has_unanswered() { self.demands.timeout } else { settings.statement_timeout }
    }

    pub fn has_schema_changes(&self) -> bool {
        !self.schema_changes.is_empty()
    }

    /// The position of its snapshot, if it has one.
    pub fn position(&self) -> Option<Position> {
        self.interactive.as_ref()?.position()
    }

    fn wall_clock_at(&self, now: Moment) -> Timestamp {
        Timestamp(self.program.now.0.saturating_add_unsigned(now.since(self.began).as_micros() as u64))
    }

    pub fn unanswered(&self) -> &[Call] {
        &self.program.calls[self.answered..]
    }

    /// That of the first unanswered call. Only a guess at where the transaction should run goes by it.
    fn search_path(&self) -> Option<&str> {
        self.unanswered().first()?.search_path()
    }

    /// The unanswered statements that the client has not declared read-only.
    fn possible_writes(&self) -> impl Iterator<Item = &Arc<Statement>> {
        self.unanswered().iter().filter(|call| !call.read_only).map(|call| &call.statement)
    }

    /// The other sites' and groups' rows that it has read on a snapshot.
    fn copies_relied_on(&self) -> impl Iterator<Item = Fragment> {
        let all = self.interactive.iter().map(|it| it.copies_read()).chain([&self.confirmed_reads]);
        all.flat_map(|it| it.iter().map(|(fragment, _)| fragment).chain(it.glimpses()))
    }

    fn is_read_only(&self) -> bool {
        self.program.calls.iter().all(|call| call.read_only)
    }

    /// Has its next run begin with the first call again, at `position` or later. Under `tidemark.at` it stays where it is.
    fn restart_from(&mut self, position: Position) {
        if self.demands.exactly_at.is_some() {
            return;
        }
        self.demands.read.previous = self.demands.read.previous.max(position);
        if let Some(interactive) = &mut self.interactive {
            interactive.restart(self.demands.read);
        }
    }

    /// The same after a wait at the leader, which ended `now`.
    fn restart_after_wait(&mut self, position: Position, now: Moment) {
        let ended = self.wall_clock_at(now);
        self.program.calls[self.answered..].iter_mut().for_each(|call| call.waited_until = Some(ended));
        self.restart_from(position);
    }

    /// Records that the client is being given these answers to all the unanswered calls.
    fn note_answered(&mut self, answers: &mut [Answer]) {
        assert_eq!(answers.len(), self.unanswered().len(), "a run that is done has answered every call");
        let interactive = self.interactive.as_mut().expect("answers before the end come from a snapshot");
        let mut has_only_looked_up = self.answered == 0 || self.program.calls[self.answered - 1].has_only_looked_up;
        for (call, answer) in self.program.calls[self.answered..].iter_mut().zip(answers) {
            has_only_looked_up =
                has_only_looked_up && (answer.is_lookup || answer.notes.reads.is_empty() && call.statement.is_ping());
            call.has_only_looked_up = has_only_looked_up;
            interactive.note_answered(answer);
            call.see(answer);
            call.won = answer.won.take().map(Box::new);
            (call.guesses, call.shown) = (answer.guesses.take(), answer.shown.take());
            call.rows_seen = answer.cut.as_ref().map(|cut| cut.tally.rows);
            call.taken.clone_from(&answer.taken);
            if let Some(seen) = answer.counters_seen.take() {
                call.supply.get_or_insert_default().counters_seen = Some(seen);
            }
        }
        interactive.answered_rows = interactive.queued_rows.len();
        self.demands.has_new_max_lag = false;
        self.pass_unanswered();
    }

    /// What it demands of a run at the leader. `max_lag` counts from its first query, so any position from its snapshot's on meets that.
    /// The leader would count it anew, and a wait for the clock would end the block's lease or window.
    fn freshness_at_leader(&self) -> Freshness {
        let demanded = self.demands.read.freshness;
        let has_asked_writers = self.unconfirmed.as_ref().is_some_and(Vec::is_empty)
            || self.leased_retry().is_some() && self.demands.read.began == self.began;
        let is_met = demanded.max_lag.is_some()
            && self.has_answered()
            && !self.demands.has_new_max_lag
            && (has_asked_writers || !demanded.wants_present());
        match self.position().filter(|_| is_met) {
            Some(position) => Freshness { max_lag: None, after: demanded.after.max(Some(position)) },
            None => demanded,
        }
    }

    fn pass_unanswered(&mut self) {
        (self.answered, self.unanswered_bytes, self.demands.timeout) = (self.program.calls.len(), 0, None);
    }

    /// Whether the answers that an earlier attempt left can stand for those to all its calls. If it has had others of its own, it
    /// may still be led to its `ending`, where it shows whether it is that request at all.
    fn is_answered_by(&self, answers: &[Answer], ending: Ending) -> bool {
        let is_same = |(call, answer): (&Call, &Answer)| call.seen.is_none() || call.has_seen(answer);
        let fits = |(call, answer): (&Call, &Answer)| call.fits(answer.columns.as_deref());
        (ending == Ending::StayOpen || self.program.calls.iter().zip(answers).all(is_same))
            && answers.len() == self.program.calls.len()
            && self.unanswered().iter().zip(&answers[self.answered..]).all(fits)
    }

    /// Keeps answers that its client is given before the end, if a repeat could use them. Its run has found memory for them.
    ///
    /// A block's repeat may come without BEGIN, and another transaction may yet be given an id. Those keep only short answers.
    fn keep_early_answers(&mut self, answers: &[Answer], is_block: bool) {
        let is_short = || self.early_answers.is_short_with(answers);
        let is_wanted = match (self.has_request_id() || self.awaits_request_id, is_block) {
            (true, false) => true,
            (true, true) => is_short() && self.unanswered().iter().all(is_same_without_begin),
            (false, false) => is_short(),
            (false, true) => false,
        };
        if is_wanted && self.early_answers.count() == self.answered {
            let others = self.memory.bytes().saturating_sub(self.early_answers.bytes());
            self.early_answers.add(answers);
            self.memory.force(others + self.early_answers.bytes());
        }
    }

    /// The `lock_timeout` that the call with this index was sent under.
    fn lock_timeout(&self, index: usize) -> Option<Duration> {
        let setting = changed(self.program.calls.get(index)?.settings.as_deref(), "lock_timeout")?;
        tidemark_sql::setting::parse_duration("lock_timeout", setting).ok().filter(|timeout| !timeout.is_zero())
    }

    /// Whether it has failed to take an advisory lock for the call with this index.
    fn lacks_lock(&self, index: usize) -> bool {
        let mut made = self.program.calls.get(index).into_iter().flat_map(|call| &call.supply).flat_map(|it| &it.locks);
        made.any(|made| matches!(made, (LockCall::Take { .. }, false, _)))
    }

    /// For the `error` that came after `succeeded` of the unanswered calls.
    fn cause_of(&self, error: SqlError, succeeded: usize) -> Cause {
        match self.unanswered().get(succeeded) {
            Some(call) if errors::is_stale_statement(&error) => Cause::StaleStatement(call.statement.clone(), error),
            _ => Cause::Error(error),
        }
    }

    /// The same for one that ends it.
    fn cause_of_end(&mut self, error: SqlError, succeeded: usize, ending: Ending) -> Cause {
        if ending == Ending::Commit && error.message == tidemark_sql::claims::claim_lost().message {
            return Cause::LockLost { is_claim: true, retry_hint: self.retry_hint(None, &[], false) };
        }
        self.cause_of(error, succeeded)
    }

    /// For a replay of `call` that read `reads`, and did not give the answer that the client saw.
    fn answer_changed(&mut self, call: usize, reads: &[Read]) -> Cause {
        let row = self.interactive.as_ref().and_then(|interactive| interactive.changed_row(call, reads));
        let is_outrun_lookup = self.is_outrun_lookup(call);
        let only_reads = !self.has_written() && !self.possible_writes().any(|statement| statement.is_write());
        let retry_hint = self.retry_hint(row.as_ref(), reads, only_reads);
        Cause::AnswerChanged { call, row, retry_hint, is_outrun_lookup }
    }

    /// What it leaves for its retry, if a replay that read `reads` has lost, most likely for this `row`.
    fn retry_hint(&mut self, row: Option<&Bytes>, reads: &[Read], only_reads: bool) -> Option<Box<RetryHint>> {
        let has_asked_for_lease =
            self.leased_retry().is_some() || self.earlier_rehearsal.is_some() || self.pass.is_some();
        // A lease would have the owner's own clients wait for this site's link.
        if self.route.site().is_some() {
            None
        } else if only_reads && !has_asked_for_lease {
            let program = std::mem::replace(&mut self.program, Program::empty());
            RetryHint::for_read(program, self.answered).filter(|_| self.unanswered_bytes <= INLINE_BYTES_MAX)
        } else if self.client_time > LEASED_CLIENT_TIME_MAX {
            None
        } else {
            let rows = self.rows_for_retry(row, reads);
            let uses = self.interactive.as_ref().map(|it| it.uses_of(&rows, self.answered, row));
            let rows = (rows, uses.unwrap_or_default());
            let earlier = self.rehearsal().map(Arc::as_ref);
            // Another window holds up less than a lease does.
            let is_leased = self.is_short() && self.pass.is_none() || earlier.is_some();
            let remedy = if is_leased { Remedy::Lease } else { Remedy::LeaseForLastTry };
            self.program.calls.first().filter(|_| self.schema_changes.is_empty()).map(|first| {
                let rehearsal =
                    Rehearsal::new((self.cheap_calls(), !self.has_unanswered()), rows, self.client_time, earlier);
                Box::new(RetryHint { first: first.statement.clone(), remedy: remedy(Arc::new(rehearsal)) })
            })
        }
    }

    /// The rows that its retry queues for, if a replay that read `reads` has lost, most likely for the `culprit`. There may be too
    /// many, so the likeliest to make it lose come first. Where a rehearsal lacks some calls, it may not show a row that has changed.
    fn rows_for_retry(&self, culprit: Option<&Bytes>, reads: &[Read]) -> Vec<Bytes> {
        let Some(interactive) = &self.interactive else { return Vec::new() };
        let is_newer = |read: &&Read| read.written > self.position() && read.written != Some(Position::MAX);
        let changed = culprit.into_iter().chain(reads.iter().filter(is_newer).map(|read| &read.key));
        let is_short = self.is_short();
        let changed = changed.filter(|key| !is_short || interactive.wants(key)).take(QUEUED_ROWS_MAX / 4);
        let earlier = self.rehearsal().filter(|_| !is_short).into_iter().flat_map(|it| &it.rows);
        let mut rows = Vec::new();
        for key in changed.chain(interactive.rows_relied_on()).chain(earlier).chain(interactive.written_rows()) {
            if rows.len() == QUEUED_ROWS_MAX {
                break;
            } else if !rows.contains(key) {
                rows.push(key.clone());
            }
        }
        rows
    }

    /// What the try before it has left, if that lost after it had written.
    fn rehearsal(&self) -> Option<&Arc<Rehearsal>> {
        match &self.remedy {
            Some(Remedy::Lease(it) | Remedy::LeaseForLastTry(it)) if !self.is_read_only() => Some(it),
            _ => self.earlier_rehearsal.as_ref(),
        }
    }

    /// Whether it must go on to its COMMIT although it has lost. The next try is the last, and its lease covers only what an
    /// earlier one has come to.
    fn must_show_all_calls(&self) -> bool {
        self.rehearsal().is_some_and(|earlier| !earlier.has_rest_of(&self.program))
    }

    /// If it retries a block that wrote, and so asks for a lease before it reads: how it asks.
    fn leased_retry(&self) -> Option<&Rehearsal> {
        if let Some(Remedy::Lease(rehearsal)) = &self.remedy
            && !self.is_read_only()
        {
            Some(rehearsal)
        } else {
            None
        }
    }

    /// As many of its calls as are little work for the leader, in a program that has no effect.
    fn cheap_calls(&self) -> Program {
        let long_from = self.interactive.as_ref().and_then(|it| it.long_from).unwrap_or(usize::MAX);
        let mut room = INLINE_BYTES_MAX;
        let fits = |(_, call): &(_, &Call)| room.checked_sub(call.bytes()).inspect(|&left| room = left).is_some();
        // A ROLLBACK TO counts the calls that it undoes.
        let has_all = self.is_short();
        let (mut calls, mut failed) = (Vec::new(), Vec::new());
        for (index, call) in self.program.calls.iter().take(long_from).enumerate().filter(fits) {
            let nesting = call.nesting.filter(|_| has_all);
            let call = Call { seen: None, won: None, shown: None, taken: None, nesting, ..call.clone() };
            // An error ends a rehearsal, so such a call goes last.
            if self.failed_calls.binary_search(&index).is_ok() {
                calls.push(Call { nesting, ..Call::new(Statement::plain("SELECT 1"), Input::Parameters(Vec::new())) });
                failed.push(Call { nesting: None, ..call });
            } else {
                calls.push(call);
            }
        }
        calls.append(&mut failed);
        self.program.with_calls(calls)
    }

    /// Whether it costs little to run all its calls once more.
    fn is_short(&self) -> bool {
        self.interactive.as_ref().is_none_or(|interactive| interactive.long_from.is_none())
            && self.program.calls.iter().map(Call::bytes).sum::<usize>() <= INLINE_BYTES_MAX
            && self.schema_changes.is_empty()
    }
}

/// Whether a block's `call` has an answer that a repeat without BEGIN may be given. An id knows nothing of a block's look-ups or locks.
fn is_same_without_begin(call: &Call) -> bool {
    !call.is_lookup
        && call.nesting.is_none()
        && call.taken.is_none()
        && call.supply.as_ref().is_none_or(|supply| supply.locks.is_empty())
}
