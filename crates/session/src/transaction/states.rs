//! The states that a transaction passes through while its calls are executed, and the transitions between them. The
//! parent module has the diagram.

mod checking;
mod confirming;
mod drawing;
mod ending_locks;
mod forwarding;
mod referring;
mod window;

use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, Position, Stop, encoding};
use tidemark_core::{Finished, Outcome, ReadRequest, Refusal, Reliance, Request, RowUses, Wait};
use tidemark_executor::{Answer, End, Program, Report, Statement, errors::is_accidental};
use tidemark_sql::{Rights, Tag, Validation};
use tidemark_value::{Result, SqlError};

use self::checking::CheckingRequestId;
pub(super) use self::checking::Findings;
pub use self::confirming::Confirming;
pub use self::drawing::Drawing;
use self::ending_locks::EndingLocks;
use self::forwarding::AskingOwners;
use self::referring::{MovingRequestId, Referrals};
pub use self::window::AwaitingWindow;
pub(super) use self::window::Pass;
use super::drawing::Shortfalls;
use super::interactive::{FormerSnapshot, Interactive, shows_rows};
use super::local::{Classify, LocalResult};
use super::refresh::{Refresh, Refreshed};
use super::retry_hint::Remedy;
use super::{Cause, Conclusion, Ending, QUEUED_ROWS_MAX, Receipt, Results, Transaction};
use crate::job::{Attempt, Job, Progress};
use crate::validation::Verdicts;
use crate::{Submission, errors};

/// A follower must be able to pass a program on in one message.
const PROGRAM_BYTES_MAX: usize = 80 << 20;
/// On a newer snapshot a statement may select other rows, as when many take "the next job". It queues this many times.
const QUEUEINGS_MAX: u8 = 4;

pub enum State {
    Running(Running),
    CatchingUp(CatchingUp),
    Confirming(Confirming),
    CheckingRequestId(Box<CheckingRequestId>, Box<Request>),
    AwaitingWindow(Box<AwaitingWindow>),
    AskingOwners(Box<AskingOwners>),
    MovingRequestId(Box<MovingRequestId>),
    EndingLocks(Box<EndingLocks>, Box<Request>),
    Queueing(Box<Queueing>),
    Refreshing(Box<Refreshing>),
    Drawing(Box<Drawing>),
    Validating(Box<Validating>),
    AtLeader(AtLeader, Request),
    Concluded(Conclusion),
}

/// It is to be classified on this node and, unless it needs the leader, run there. Run it as a [`Job`].
pub struct Running(Execution);

/// It names something that this node does not know. The node gets a moment to reach the present before that is believed.
pub struct CatchingUp(Execution);

/// It has selected rows FOR UPDATE and stays open, or it retries a transaction that lost. So it waits at the leader behind
/// others that want the same rows, unless its node knows that there are none.
///
/// It then runs on a snapshot that holds all that those committed. The queue only saves retries: a transaction
/// that gets no turn goes on with the answers that it has, and COMMIT decides whether they hold.
pub struct Queueing {
    execution: Execution,
    /// A retry queues before its first run.
    run: Option<FinishedRun>,
}

/// It has read a group's rows on a snapshot that may lack another site's commit. See [`super::refresh`].
pub struct Refreshing {
    execution: Execution,
    run: FinishedRun,
}

/// It adds a unique index, and waits for every site to validate its own rows. It then runs again.
pub struct Validating {
    execution: Execution,
    run: FinishedRun,
    indexes: Vec<Validation>,
}

/// Its program has been sent to the leader, and may take effect at any moment.
pub struct AtLeader(Execution);

/// One execution of a transaction's unanswered calls: what every state has.
struct Execution {
    transaction: Box<Transaction>,
    ending: Ending,
    /// Whether its client has sent BEGIN.
    is_block: bool,
    /// How long after the moment from which its lag counts it has begun.
    delay: Duration,
    has_caught_up: bool,
    /// Whether its latest run was at the leader.
    was_sent: bool,
    has_refreshed: bool,
    /// Of its latest run on this node. See [`Confirming`].
    is_fruitless_write: bool,
    has_failed_validation: bool,
    /// The failures of validations, after each of which it has run again.
    doubted_failures: Vec<(Validation, SqlError)>,
    /// Those of its role, once it has run on this node.
    rights: Rights,
    queueings: u8,
    /// Its run from before it queued for rows, if it [must go on](Transaction::must_show_all_calls) should it have lost meanwhile.
    fallback: Option<Box<(FormerSnapshot, FinishedRun)>>,
    /// See [`Report::other_destinations`].
    other_destinations: Vec<tidemark_base::SiteId>,
    /// Whether another site has kept its answer under its request id. A repeat may get that, so it can no longer be said to have failed.
    is_recorded_elsewhere: bool,
    referrals: Referrals,
    has_ended_locks: bool,
}

struct FinishedRun {
    report: Report,
    receipt: Receipt,
}

impl State {
    pub(super) fn start(transaction: Box<Transaction>, ending: Ending, is_block: bool, now: Moment) -> Self {
        let delay = now.since(transaction.demands.read.began);
        let has_answered = transaction.has_answered();
        let (has_caught_up, has_refreshed, rights) = (false, false, Rights::READER);
        let mut execution = Execution {
            transaction,
            ending,
            is_block,
            delay,
            has_caught_up,
            has_refreshed,
            rights,
            was_sent: false,
            is_fruitless_write: false,
            has_failed_validation: false,
            doubted_failures: Vec::new(),
            queueings: 0,
            fallback: None,
            other_destinations: Vec::new(),
            is_recorded_elsewhere: false,
            referrals: Referrals::default(),
            has_ended_locks: false,
        };
        if execution.transaction.is_repeating {
            return execution.ask_if_repeat(None);
        }
        let transaction = &mut *execution.transaction;
        if ending == Ending::StayOpen
            && !has_answered
            && let Some(rows) = transaction.leased_retry().map(|rehearsal| rehearsal.rows.clone())
        {
            let interactive = transaction.interactive.insert(Box::new(Interactive::new(&transaction.demands, true)));
            (interactive.answered_rows, interactive.queued_rows) = (rows.len(), rows);
            return Self::Queueing(Box::new(Queueing { execution, run: None }));
        }
        Self::Running(Running(execution))
    }

    /// What an operator is shown, where the node could only say that a request is with the leader.
    pub fn wait(&self) -> Option<Wait> {
        match self {
            Self::Drawing(drawing) if drawing.lock_demand().is_some() => Some(Wait::AdvisoryLock),
            Self::Drawing(_) => Some(Wait::Sequence),
            Self::Validating(_) => Some(Wait::Validation),
            _ => None,
        }
    }

    /// The way out of any state but [`AtLeader`], if what it waits for fails.
    pub fn failed(error: SqlError) -> Self {
        Self::Concluded(Conclusion::Failed(None, Cause::Error(error)))
    }

    fn refused(refusal: Refusal) -> Self {
        Self::Concluded(Conclusion::Failed(None, Cause::Refused(refusal)))
    }
}

impl Job for Running {
    type Output = LocalResult;

    fn attempt(&mut self, attempt: &Attempt) -> Progress<LocalResult> {
        let Execution { transaction, ending, has_caught_up, .. } = &mut self.0;
        transaction.run_or_route(*ending, *has_caught_up, attempt)
    }
}

impl Running {
    pub fn resume(mut self, result: LocalResult) -> State {
        match result {
            LocalResult::Ran { report: Report { end: End::Changed { .. }, .. }, .. }
                if let Some((snapshot, run)) = self.0.fallback.take().map(|it| *it) =>
            {
                self.0.transaction.interactive.as_mut().expect("it has run on a snapshot").go_back_to(snapshot);
                self.0.conclude(run)
            }
            LocalResult::Ran { report, receipt, rights, is_fruitless_write, copies_read } => {
                self.0.transaction.confirmed_reads.add_glimpses(copies_read.glimpses());
                if let Some(doubt) = self.0.transaction.doubt(is_fruitless_write, self.0.ending, &receipt, &copies_read)
                {
                    self.0.transaction.interactive.iter_mut().for_each(|it| it.note_unqueued_rows(&report.answers));
                    return State::Confirming(Confirming(self.0, doubt));
                }
                if let Some(refusal) = self.0.transaction.unconfirmed_read(&receipt) {
                    return State::refused(refusal);
                }
                self.0.is_fruitless_write = is_fruitless_write;
                self.0.transaction.has_been_fruitless |= is_fruitless_write;
                self.0.check_request_id(FinishedRun { report, receipt }, rights)
            }
            LocalResult::NeedsLeader => self.0.send_to_leader(),
            LocalResult::NeedsValues(shortfalls) => self.0.draw(shortfalls),
            LocalResult::MayBeOutOfDate => State::CatchingUp(CatchingUp(self.0)),
            LocalResult::Stopped(Stop::NotOwned(_)) | LocalResult::StoppedUnlessRepeat(Stop::NotOwned(_))
                if let Some(doubt) = self.0.transaction.doubt_of_owner() =>
            {
                State::Confirming(Confirming(self.0, doubt))
            }
            LocalResult::Stopped(stop) => State::refused(Refusal::Stopped(stop)),
            LocalResult::StoppedUnlessRepeat(stop) => {
                self.0.ask_if_repeat(Some(Cause::Refused(Refusal::Stopped(stop))))
            }
            LocalResult::Failed(cause) => State::Concluded(Conclusion::Failed(None, cause)),
        }
    }
}

impl CatchingUp {
    /// A job that reads what the transaction needs of the schema, at or after the moment `now`.
    pub fn job(&self, now: Moment) -> Classify {
        let transaction = &self.0.transaction;
        Classify {
            identity: transaction.program.identity.clone(),
            statements: transaction.possible_writes().cloned().collect(),
            search_path: transaction.search_path().map(str::to_owned),
            room: transaction.program.room(),
            request: crate::describe::at_the_present(now),
        }
    }

    /// `position` is where the job looked, if it was done in time.
    pub fn resume(mut self, position: Option<Position>) -> State {
        let ReadRequest { previous, .. } = &mut self.0.transaction.demands.read;
        *previous = position.map_or(*previous, |position| position.max(*previous));
        State::Running(Running(Execution { has_caught_up: true, ..self.0 }))
    }
}

impl Queueing {
    /// All the rows that the transaction wants, those of its earlier statements included.
    pub fn rows(&self) -> Vec<Bytes> {
        self.execution.transaction.interactive.as_ref().map_or_else(Vec::new, |it| it.queued_rows.clone())
    }

    /// Where it has read the rows, if it may keep those answers should the rows be free. A retry needs a lease all the same.
    pub fn read_at(&self) -> Option<Position> {
        let has_deferred =
            self.execution.transaction.interactive.as_ref().is_some_and(|it| !it.deferred_rows.is_empty());
        self.run.as_ref().filter(|_| !self.is_for_next_transaction() && !has_deferred).map(|run| run.receipt.position)
    }

    /// The `lock_timeout` of the first statement that waits here for the rows of its `FOR UPDATE`.
    pub fn lock_timeout(&self) -> Option<Duration> {
        let answers = &self.run.as_ref().filter(|_| !self.is_for_next_transaction())?.report.answers;
        let index = answers.iter().position(|answer| !answer.notes.for_update.is_empty())?;
        self.execution.transaction.lock_timeout(self.execution.transaction.answered + index)
    }

    /// Whether it is the read of a compare-and-set, whose write will use the place.
    pub fn is_for_next_transaction(&self) -> bool {
        self.execution.ending == Ending::Commit
    }

    /// The request that shows the leader what the transaction reads, so that its turn comes when all of that is complete.
    pub fn request(&self) -> Request {
        let transaction = &self.execution.transaction;
        match transaction.leased_retry() {
            Some(it) => {
                let uses = match (&it.uses, &self.run) {
                    (Some(uses), Some(_)) => {
                        Some(Box::new(RowUses { blind: uses.blind.clone(), deferrable: Vec::new() }))
                    }
                    (uses, _) => uses.clone(),
                };
                // Its first query must not wait for the clock that its lease stops.
                let freshness = transaction.freshness_at_leader();
                let request = self.execution.request_with_fences_for_id(&it.program);
                let is_prompt = it.is_prompt.then_some(());
                Request { is_retry: true, lease: Some(it.lease), is_prompt, uses, freshness, ..request }
            }
            None => {
                // With what the client has seen, so that the leader can tell if the block has lost already.
                let calls = transaction.is_short().then(|| transaction.program.calls.clone());
                let program = calls.map_or_else(Program::empty, |calls| transaction.program.with_calls(calls));
                let confirmed = transaction.confirmed_by_window();
                let request = self.execution.request_with_fences_for_id(&program);
                Request { is_retry: self.is_for_next_transaction(), confirmed, ..request }
            }
        }
    }

    /// Its node has found the rows free.
    pub fn resume_without_queue(self) -> State {
        self.execution.refresh_or_conclude(self.run.expect("only rows that have been read are found free"))
    }

    /// Takes the outcome of its request for a turn.
    pub fn resume(mut self, outcome: Outcome, now: Moment) -> State {
        let turn = match outcome {
            Outcome::Finished(finished) => Some(finished),
            // Without a turn it would most likely lose, and be sent again.
            Outcome::Refused(refusal @ Refusal::Overloaded) if !self.is_for_next_transaction() => {
                return State::refused(refusal);
            }
            _ => None,
        };
        let transaction = &mut *self.execution.transaction;
        let goes_on = self.run.as_ref().is_some_and(|run| {
            run.report.answers.iter().any(|it| !it.notes.for_update.is_empty()) && transaction.must_show_all_calls()
        });
        match (turn, self.run) {
            (Some(turn), Some(run_before))
                if transaction.leased_retry().is_none()
                    && let Ok(report @ Report { end: End::Changed { .. }, .. }) = encoding::decode(&turn.answer) =>
            {
                if goes_on {
                    return self.execution.conclude(run_before);
                }
                // What it has lost to may be another attempt under its own request id.
                let (run, rights) = (FinishedRun { report, receipt: Receipt::of_leader(turn) }, self.execution.rights);
                return self.execution.check_request_id(run, rights);
            }
            (Some(Finished { position, grant, .. }), run) => {
                let may_move = goes_on && transaction.demands.exactly_at.is_none();
                if let Some((interactive, run)) = transaction.interactive.as_mut().zip(run).filter(|_| may_move) {
                    self.execution.fallback =
                        Some(Box::new((interactive.restart_for_now(transaction.demands.read), run)));
                }
                transaction.restart_after_wait(position, now);
                if let Some(interactive) = &mut transaction.interactive {
                    interactive.note_grant(grant.map(|it| *it));
                    // One that has had a window must still have any later demands confirmed.
                    interactive.has_had_rows = transaction.pass.is_none();
                }
            }
            (None, Some(run)) => return self.execution.conclude(run),
            (None, None) => {
                if let Some(Remedy::Lease(rehearsal)) = transaction.remedy.take() {
                    transaction.earlier_rehearsal = Some(rehearsal);
                }
            }
        }
        State::Running(Running(self.execution))
    }
}

impl Refreshing {
    /// The last of the statements that it has just run.
    pub fn statement(&self) -> &Statement {
        &self.execution.transaction.program.calls.last().expect("it has run a call").statement
    }

    /// Whether a statement that can write has failed or changed nothing.
    pub fn is_for_write(&self) -> bool {
        self.execution.is_fruitless_write
    }

    /// How far its snapshot is behind.
    pub fn lag(&self) -> Duration {
        self.run.receipt.lag
    }

    pub fn job(&self) -> Refresh {
        let Transaction { program, answered, demands, .. } = &*self.execution.transaction;
        let mut demands = demands.clone();
        demands.read.freshness.max_lag = Some(Duration::ZERO);
        Refresh { program: program.clone(), answered: *answered, demands, rights: self.execution.rights }
    }

    /// `refreshed` is what the job found, if it was run and was done in time.
    pub fn resume(self, refreshed: Option<Refreshed>) -> State {
        let Self { mut execution, run } = self;
        execution.has_refreshed = true;
        match refreshed.filter(|it| execution.is_fruitless_write || !matches!(it.report.end, End::Changed { .. })) {
            Some(Refreshed { interactive, report, receipt }) => {
                let own = execution.transaction.interactive.as_mut().expect("it has run on a snapshot");
                own.take_snapshot_of(interactive);
                execution.transaction.note_effects(&report);
                let rights = execution.rights;
                execution.check_request_id(FinishedRun { report, receipt }, rights)
            }
            None => execution.conclude(run),
        }
    }
}

impl Validating {
    pub fn indexes(&self) -> &[Validation] {
        &self.indexes
    }

    /// The sites may have found a row that is newer than the run, and that the transaction would have mended. So it runs once
    /// more before it fails on a row: it then finds the same verdict, unless it has written that owner's rows and tries those itself.
    /// That run also lets an EXCEPTION clause have the error.
    pub fn resume(mut self, verdicts: Result<Verdicts>) -> State {
        let may_doubt = |(index, error): &(Validation, SqlError)| {
            !self.execution.doubted_failures.iter().any(|it| it.0.is(index))
                && ["22", "23", "54"].iter().any(|class| error.code.as_str().starts_with(class))
        };
        let error = match verdicts {
            Ok(Verdicts { failure: Some(failure), .. }) if !may_doubt(&failure) => failure.1,
            Ok(Verdicts { position, failure }) => {
                self.execution.doubted_failures.extend(failure);
                // A run that a stalled copy sent back would not find the verdicts, and would ask for them again.
                self.execution.transaction.stay_after(Some(position));
                self.execution.transaction.restart_from(position);
                return State::Running(Running(self.execution));
            }
            Err(error) => error,
        };
        (self.run.report.end, self.execution.has_failed_validation) = (End::Failed(error), true);
        self.execution.conclude(self.run)
    }
}

impl AtLeader {
    /// Only a refusal by the node, or a report from the run itself, can fail the transaction now.
    pub fn resume(self, submission: Submission, has_timeout: bool) -> State {
        let execution = self.0;
        let unknown = |execution: Execution| match execution.ending {
            Ending::Commit if !execution.transaction.is_away_to_read() => State::Concluded(Conclusion::InDoubt),
            // It was sent only for its answers.
            _ => execution.unreachable(),
        };
        match submission.outcome {
            Outcome::Finished(finished) => match encoding::decode(&finished.answer) {
                Ok(report) => {
                    // The leader counts from when the request came.
                    let lag = finished.lag.saturating_sub(execution.delay);
                    execution
                        .conclude_sent(FinishedRun { report, receipt: Receipt { lag, ..Receipt::of_leader(finished) } })
                }
                Err(_) => unknown(execution),
            },
            Outcome::Unknown => unknown(execution),
            Outcome::Refused(Refusal::TimedOut) if submission.was_cancelled => State::failed(errors::cancelled()),
            Outcome::Refused(Refusal::TimedOut) if !has_timeout => State::failed(errors::write_timed_out()),
            Outcome::Refused(refusal) => execution.redirect(refusal, false),
        }
    }
}

impl Execution {
    fn send_to_leader(mut self) -> State {
        if self.ending == Ending::Commit && self.transaction.has_unchecked_error {
            let what = "committing writes after a cursor has failed in a row that it did not reach, \
                or a change of the schema has failed on the rows of some site";
            return State::failed(SqlError::unsupported(what, "Try that in a transaction of its own."));
        }
        if let Some(rows) = self.transaction.misleading_read() {
            return State::refused(Refusal::Stopped(Stop::NotHeld(rows)));
        }
        let (forward_to, freshness) = (self.transaction.route.site(), self.transaction.freshness_to_send());
        let Program { lock_holder, locks_kept_at, .. } = self.transaction.program;
        if let Some(site) = forward_to.filter(|_| lock_holder.is_some() && locks_kept_at != forward_to) {
            return self.kept_from(site);
        }
        if self.lacks_referral() {
            return self.refer();
        }
        if forward_to.is_some() && self.ending == Ending::Commit && !self.has_ended_locks {
            return self.end_held_locks();
        }
        let request_id = self.request_id().map(|it| it.referring(self.referring_for_run_at(forward_to)));
        let is_under_way = self.transaction.has_answered();
        // A migration cannot be sent in smaller parts, and its fence stops its tables' writers in any case.
        let yields = !self.transaction.demands.may_hold_writes && !self.transaction.has_schema_changes();
        let confirmed = self.transaction.confirmed_by_window();
        // A retry that only comes for its claims keeps its lease, which this names.
        let keeps_lease = self.ending == Ending::StayOpen && self.transaction.leased_retry().is_some();
        let reliance = (keeps_lease && forward_to.is_none()).then(|| {
            Box::new(Reliance { reads: Default::default(), locker: None, may_read_more: None, is_only_question: None })
        });
        let Transaction { program, interactive, location, demands, early_answers, route, .. } = &mut *self.transaction;
        program.is_redirected = route.has_left().then_some(());
        let request_id = request_id.map(|it| it.after(early_answers.clone()));
        (program.commit, program.request_id) = (self.ending == Ending::Commit, request_id.map(Box::new));
        program.stays_open = (self.ending == Ending::StayOpen).then_some(());
        // With an eager peer out of reach the commit is refused before it is replayed, because a `40001` would invite a
        // retry that cannot succeed. But a compare-and-set that has lost is told so, whatever other sites are doing.
        let written = interactive.as_ref().filter(|_| program.calls.iter().all(|call| call.won.is_none()));
        let peers = written.map_or_else(Vec::new, |interactive| interactive.eager_peers(location));
        let request = Request {
            program: program.encode_and_share(),
            forward_to,
            freshness,
            peers,
            is_under_way,
            yields,
            confirmed,
            reliance,
            // One that stays open commits only its claims, but it may turn out to repeat a commit.
            awaits_standby: demands.awaits_standby && (program.commit || program.request_id.is_some()),
            has_claims: (program.stays_open.is_some() || program.has_claims_from(0)).then_some(()),
            ..Request::default()
        };
        (program.stays_open, program.is_redirected) = (None, None);
        if request.program.len() > PROGRAM_BYTES_MAX {
            return State::failed(errors::too_large("the statements and data of this transaction", PROGRAM_BYTES_MAX));
        }
        State::AtLeader(AtLeader(Self { was_sent: true, ..self }), request)
    }

    fn draw(mut self, shortfalls: Shortfalls) -> State {
        match shortfalls.first().filter(|(_, it)| it.lacks_claims) {
            Some((_, it)) if !it.lacks_values() => return self.send_to_leader(),
            // It goes there as soon as it has them.
            Some(_) => self.was_sent = true,
            None => {}
        }
        let demands = self.transaction.demands(&shortfalls);
        State::Drawing(Box::new(Drawing { execution: self, shortfalls, demands }))
    }

    /// Queues for the rows that a run on this node wants, unless it has done so already.
    fn queue_for_rows(mut self, run: FinishedRun) -> State {
        let Transaction { interactive, location, remedy, .. } = &mut *self.transaction;
        let may_queue = matches!(run.report.end, End::Done) && self.queueings < QUEUEINGS_MAX;
        let Some(interactive) = interactive.as_mut().filter(|_| may_queue) else {
            return self.refresh_or_conclude(run);
        };
        let notes = || run.report.answers.iter().map(|answer| &answer.notes);
        let wants_none = || interactive.deferred_rows.is_empty() && notes().all(|notes| notes.for_update.is_empty());
        if self.ending == Ending::StayOpen && wants_none() {
            return self.refresh_or_conclude(run);
        }
        let wanted: Vec<&Bytes> = match (self.ending, &*remedy) {
            (Ending::StayOpen, _) => notes().flat_map(|notes| &notes.for_update).collect(),
            (Ending::Commit, &Some(Remedy::CompareAndSet(lost_at))) if self.queueings == 0 => {
                let reads = notes().flat_map(|notes| &notes.reads);
                reads.filter(|read| read.written > Some(lost_at)).map(|read| &read.key).collect()
            }
            _ => Vec::new(),
        };
        // A copy of another site's rows has no queue here.
        let is_writable = |key: &&Bytes| {
            location.plan.placement.holding(location.site, Fragment::of(key)).is_some_and(|held| held.is_writable())
        };
        let mut rows = interactive.queued_rows[..interactive.answered_rows].to_vec();
        let shown = run.report.answers.iter().filter(|it| shows_rows(it)).flat_map(|it| &it.notes.reads);
        let is_due = self.ending == Ending::StayOpen
            && shown
                .map(|read| &read.key)
                .chain(wanted.iter().copied())
                .any(|key| interactive.deferred_rows.contains(key));
        for key in wanted.into_iter().filter(is_writable).chain(interactive.deferred_rows.iter().filter(|_| is_due)) {
            if rows.len() < QUEUED_ROWS_MAX && !rows.contains(key) {
                rows.push(key.clone());
            }
        }
        if rows.iter().all(|key| interactive.queued_rows.contains(key)) {
            return self.refresh_or_conclude(run);
        }
        interactive.queued_rows = rows;
        self.queueings += 1;
        State::Queueing(Box::new(Queueing { execution: self, run: Some(run) }))
    }

    /// After a run on this node.
    fn refresh_or_conclude(self, run: FinishedRun) -> State {
        let transaction = &*self.transaction;
        // Such an answer seldom depends on what the rows held, and COMMIT checks it behind fences.
        let is_blind = |answer: &Answer| {
            let has_written = matches!(
                answer.tag,
                Tag::Insert(1..) | Tag::Update(1..) | Tag::Delete(1..) | Tag::Merge(1..) | Tag::Copy(_)
            );
            answer.columns.is_none() && answer.won.is_none() && has_written
        };
        // A wait would cost a block its turn, and COMMIT checks its answers. But none comes after an error outside savepoints.
        let ends_block = matches!(run.report.end, End::Failed(_))
            && transaction.unanswered().get(run.report.answers.len()).is_some_and(|call| call.nesting.is_none());
        let is_due = self.ending == Ending::StayOpen
            && !self.has_refreshed
            && transaction
                .interactive
                .as_ref()
                .is_some_and(|it| it.may_miss_commit() && (!it.has_had_rows || ends_block))
            && self.rights.may_write()
            && !transaction.is_read_only()
            && match run.report.end {
                End::Done => !run.report.answers.iter().all(is_blind),
                End::Failed(_) => true,
                _ => false,
            }
            && (self.is_fruitless_write || transaction.is_short());
        if is_due { State::Refreshing(Box::new(Refreshing { execution: self, run })) } else { self.conclude(run) }
    }

    /// Acts on the report of a run, from this node or from the leader.
    fn conclude(mut self, FinishedRun { report, mut receipt }: FinishedRun) -> State {
        let Report { mut answers, end, last_values, unused_locks, guesses, taken, only_begins_alike, .. } = report;
        let is_unlike_first = self.ends_unlike_first();
        let transaction = &mut *self.transaction;
        transaction.note_locks(&mut answers, receipt.position);
        let mut max_lag = transaction.demands.read.freshness.max_lag;
        if let End::Repeat(_, Some(lag_micros)) = end {
            receipt.lag = Duration::from_micros(lag_micros);
            max_lag = max_lag.filter(|&max_lag| receipt.lag <= max_lag);
        }
        // A lone COMMIT can move the snapshot too, if it must run the calls again.
        let goes_back = receipt.went_back_for.is_some() && !std::mem::replace(&mut transaction.has_gone_back, true);
        let warning = receipt
            .warning(max_lag.is_some(), &transaction.location)
            .filter(|_| transaction.has_unanswered() || goes_back || !receipt.absent.is_empty());
        let cause = match end {
            End::Done => None,
            End::NeedsValues(shortfalls) => return self.draw(shortfalls),
            End::Reserved(_) | End::Claimed(_) | End::Prepared(..) => {
                Some(Cause::Error(errors::internal("a statement was answered with a reservation")))
            }
            End::NeedsValidation { indexes, .. } => {
                let run = FinishedRun { report: Report::new(answers, End::Done), receipt };
                return State::Validating(Box::new(Validating { execution: self, run, indexes }));
            }
            End::Failed(error)
                if transaction.unanswered().get(answers.len()).is_some_and(|it| it.nesting.is_some()) =>
            {
                let cause = transaction.cause_of(error.clone(), answers.len());
                let is_about_rows = ["22", "23"].iter().any(|class| error.code.as_str().starts_with(class));
                self.has_failed_validation |= self.doubted_failures.iter().any(|it| it.1.message == error.message);
                transaction.has_unchecked_error |= self.has_failed_validation && is_about_rows;
                let is_repeatable = !self.has_failed_validation && !is_accidental(&error);
                let ran_on_snapshot = transaction.interactive.is_some() && !self.was_sent;
                let failed = &mut transaction.program.calls[transaction.answered + answers.len()];
                (failed.guesses, failed.taken) = (guesses, taken);
                transaction.survive(&mut answers, &error, is_repeatable, ran_on_snapshot);
                let results = Results { answers, last_values, unused_locks, receipt, warning };
                return State::Concluded(Conclusion::CallFailed(self.transaction, results, cause));
            }
            End::Failed(error) => Some(transaction.cause_of_end(error, answers.len(), self.ending)),
            End::Changed { call, reads } => {
                answers.clear();
                Some(transaction.answer_changed(call, &reads))
            }
            // Under a savepoint it stays open, and the first attempt may have gone on from the same failure.
            End::Repeat(position, _) if is_unlike_first => {
                answers.clear();
                Some(Cause::Error(errors::request_id_taken(position)))
            }
            End::Repeat(position, _) => {
                receipt.position = position;
                if self.ending != Ending::Rollback && transaction.is_answered_by(&answers, self.ending) {
                    answers.drain(..transaction.answered);
                    // It has set no sequence, so it must not set any again if it ends otherwise.
                    answers.iter_mut().flat_map(|it| &mut it.last_values).for_each(|it| it.set = Default::default());
                    (transaction.is_repeating, transaction.interactive, transaction.has_written) = (true, None, false);
                    None
                } else {
                    // Only a block is promised `55T05` before it has shown all its calls.
                    let lacks_lock = transaction.lacks_lock(std::mem::take(&mut answers).len());
                    Some(match self.ending {
                        Ending::Commit if only_begins_alike.is_none() => Cause::AlreadyCommitted(position),
                        Ending::StayOpen if !self.is_block => Cause::Error(errors::may_be_repeat(position, lacks_lock)),
                        _ => Cause::RequestIdUsed(position),
                    })
                }
            }
            End::RequestIdTaken(position) => Some(Cause::Error(errors::request_id_taken(position))),
        };
        let mut results = Results { answers, last_values, unused_locks, receipt, warning };
        State::Concluded(match (cause, self.ending) {
            (Some(cause), _) => Conclusion::Failed(Some(results), cause),
            (None, Ending::Commit) => Conclusion::Committed(results),
            (None, Ending::Rollback) => Conclusion::RolledBack(results),
            (None, Ending::StayOpen) if transaction.is_repeating => {
                transaction.pass_unanswered();
                Conclusion::Open(self.transaction, results)
            }
            (None, Ending::StayOpen) => {
                transaction.keep_early_answers(&results.answers, self.is_block);
                transaction.note_answered(&mut results.answers);
                Conclusion::Open(self.transaction, results)
            }
        })
    }
}
