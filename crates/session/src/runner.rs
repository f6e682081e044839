//! Drives a transaction's state machine, and does through the [`Host`] whatever each state is waiting for.
//!
//! No decision about a transaction is made here. This is about threads, waits and their limits, and about what a
//! transaction holds at the leader until it ends.

mod confirming;
mod entering;
mod queueing;

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, MemoryPool, Moment, Position, Reservation, Stop, WaitedRead, Workload, encoding};
use tidemark_core::{
    Awaited, Budget, Finished, Freshness, LockerId, Outcome, Queueing, ReadRequest, Refusal, Request, RowClaim, Sender,
    View, Wait,
};
use tidemark_executor::{End, Identity, Program, Report, RequestId, grantee_of, rights_of};
use tidemark_sql::{Description, Error, LastValues, Validation, WaitInWords};
use tidemark_value::{Result, SqlError};

use crate::describe::{Describe, Parts, Split, at_the_present};
use crate::job::{Attempt, Job, Progress, TimeLimit};
use crate::locks::Locks;
use crate::retries::Retries;
use crate::transaction::{
    self, AwaitingWindow, Cause, Conclusion, Ending, LocalResult, State, Transaction, is_missing_name,
};
use crate::validation::{Validations, Verdicts};
use crate::{Cancelled, Host, Interruption, Location, Metric, Shared, Submission, Watch, errors, request_for};

/// About two milliseconds: enough for any ordinary transaction, which then costs no change of thread.
const INLINE_BUDGET: Budget = Budget { units: 20_000, interrupted: &|| false, sender: None };
/// Time alone can end a wait, as when a copy comes to count as stalled.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The same for a read that knows what it waits for. Few waits for a healthy copy are longer.
const AWAITED_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long to wait for the present, before saying that a table, a function or a right does not exist.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(1);
/// How long a block waits for a group's rows to be fresh. A healthy site is never further behind than this.
const REFRESH_TIME_MAX: Duration = Duration::from_millis(600);
/// How long one waits for its window. The leader refuses it sooner, if that is for want of room.
const WINDOW_TIME_MAX: Duration = Duration::from_millis(1500);

pub struct Runner<H: Host> {
    pub host: H,
    pub shared: Arc<Shared>,
    pub location: Location,
    /// None is the founder.
    pub identity: Option<Arc<Identity>>,
    /// Whose share of the leader's threads it uses.
    pub sender: Option<Sender>,
    /// What the connection has drawn from sequences.
    pub last_values: LastValues,
    pub locks: Locks<H::Repetition>,
    pub claims: Option<Box<crate::claims::Claims<H::Repetition>>>,
    pub watch: Arc<Watch>,
    /// For the lists of connections that the open transaction's statements have been given.
    pub listings: Reservation,
    /// The open transaction's name in the leader's queues for rows, while it is in any.
    queue_id: Option<LockerId>,
    /// Whether the place is for the next transaction, as it is after the read of a compare-and-set.
    keeps_place: bool,
    /// Whether the place was taken before the open transaction began. Its lease then says nothing of how fresh the rows are.
    has_inherited_place: bool,
    /// The same rows, in this node's own account of them.
    claim: Option<RowClaim>,
    retries: Retries,
    trips: crate::forwarding::Trips,
    /// Of the unique indexes that the open transaction makes.
    validations: Validations<H::Lease>,
    /// The read for which the statement under way has waited at the leader.
    waited_read: Option<Box<WaitedRead>>,
    /// How long that statement has waited for copies, and the refusal that names the first of them.
    copy_wait: Option<Box<(Duration, Refusal)>>,
    /// The limit of the last statement, if that has failed.
    failed_under: Option<TimeLimit>,
    /// Of earlier transactions' indexes that were not yet cleared away when their statements' time ran out.
    ending_leases: Vec<H::Lease>,
}

/// An execution that must wait for something.
pub struct Unfinished {
    state: State,
    /// If it is still running.
    tried: Option<Tried<LocalResult>>,
    ending: Ending,
    answered: usize,
    claimant: u64,
    may_be_repeat: bool,
    limit: TimeLimit,
}

/// The first attempt at a job, and the view that it was made on.
type Tried<T> = (Arc<View>, Progress<T>);

impl<H: Host> Runner<H> {
    pub fn new(
        host: H,
        shared: Arc<Shared>,
        location: Location,
        identity: Option<Arc<Identity>>,
        sender: Option<Sender>,
        watch: Arc<Watch>,
        listings: Reservation,
    ) -> Self {
        let (last_values, locks, queue_id, keeps_place, claim, retries, validations) = Default::default();
        Self {
            host,
            shared,
            location,
            identity,
            sender,
            last_values,
            locks,
            claims: None,
            watch,
            listings,
            queue_id,
            keeps_place,
            has_inherited_place: false,
            claim,
            retries,
            validations,
            trips: Default::default(),
            failed_under: None,
            waited_read: None,
            copy_wait: None,
            ending_leases: Vec::new(),
        }
    }

    /// Runs a transaction's unanswered calls, as [`Transaction::execute`]. Also says whether it was sent to the leader.
    pub async fn execute(
        &mut self,
        transaction: Box<Transaction>,
        ending: Ending,
        is_block: bool,
        newest_seen: Position,
        limit: TimeLimit,
    ) -> (Conclusion, bool) {
        match self.begin(transaction, ending, is_block, newest_seen, limit) {
            Ok(conclusion) => (conclusion, false),
            Err(unfinished) => self.finish(unfinished).await,
        }
    }

    /// Does as much of [`Self::execute`] as needs no wait. For most reads, and most statements of a block, that is all.
    #[inline]
    pub fn begin(
        &mut self,
        mut transaction: Box<Transaction>,
        ending: Ending,
        is_block: bool,
        newest_seen: Position,
        limit: TimeLimit,
    ) -> Result<Conclusion, Box<Unfinished>> {
        // First, since a transaction with such a demand must not be sent back to an older prefix.
        transaction.stay_after(self.locks.last_taken_at());
        if !transaction.has_answered() {
            self.has_inherited_place = std::mem::take(&mut self.keeps_place);
            transaction.route.memory = self.trips.recall(&self.location, &self.shared.forwarded);
            self.retries.begin(&mut transaction, ending, &self.shared.forecast, limit.began);
        }
        if ending == Ending::Commit
            && transaction.has_answered()
            && let Some(view) = self.host.view()
        {
            self.retries.learn_from(&transaction, &view, &self.shared.forecast, limit.began);
        }
        transaction.set_locks(self.locks.held());

        let answered = transaction.answered();
        let (claimant, may_be_repeat) = (transaction.claimant(), transaction.has_request_id());
        let unfinished =
            |state, tried| Err(Box::new(Unfinished { state, tried, ending, answered, claimant, may_be_repeat, limit }));
        let mut running = match transaction.execute(ending, is_block, newest_seen, limit.began) {
            State::Running(running) if self.ending_leases.is_empty() => running,
            state => return unfinished(state, None),
        };
        let Some(view) = self.host.view() else { return unfinished(State::Running(running), None) };
        let state = match self.attempt_inline(&mut running, &view, limit.began, limit) {
            Progress::Done(result) => running.resume(result),
            progress => return unfinished(State::Running(running), Some((view, progress))),
        };
        match state {
            State::Concluded(mut conclusion) if !self.locks.has_unsettled_calls() => {
                self.note_conclusion(&mut conclusion, false, limit);
                Ok(conclusion)
            }
            state => unfinished(state, None),
        }
    }

    pub async fn finish(&mut self, unfinished: Box<Unfinished>) -> (Conclusion, bool) {
        let Unfinished { state, tried, ending, answered, claimant, may_be_repeat, mut limit } = *unfinished;
        self.copy_wait = None;
        if !self.ending_leases.is_empty() {
            let half = TimeLimit { timeout: limit.timeout.map(|timeout| timeout / 2), ..limit };
            Box::pin(self.end_leases(half)).await;
            limit.restart_defaults(self.host.now());
        }
        let (mut conclusion, was_sent) = self.drive(state, tried, limit).await;
        if let Conclusion::Committed(results) = &conclusion
            && let Some(claim) = self.claim.take_if(|_| was_sent)
        {
            claim.end(results.receipt.position);
        }
        match ending {
            Ending::StayOpen if was_sent => self.note_claims(claimant, &conclusion),
            // The commit has ended them, unless they are those of a rollback that it only follows.
            Ending::Commit if was_sent && !may_be_repeat && matches!(conclusion, Conclusion::Committed(_)) => {
                self.claims.take_if(|claims| claims.claimant == claimant);
            }
            _ => {}
        }
        if self.locks.has_unsettled_calls() {
            Box::pin(self.conclude_lock_calls(&conclusion, answered)).await;
        }
        self.note_conclusion(&mut conclusion, was_sent, limit);
        (conclusion, was_sent)
    }

    #[inline]
    fn note_conclusion(&mut self, conclusion: &mut Conclusion, was_sent: bool, limit: TimeLimit) {
        self.failed_under = matches!(conclusion, Conclusion::Failed(..)).then_some(limit);
        if !matches!(conclusion, Conclusion::Open(..)) {
            self.trips.note(conclusion, was_sent, &self.shared.forwarded);
            self.retries.conclude(conclusion, was_sent, &self.shared.forecast, self.host.now());
        }
    }

    async fn drive(
        &mut self,
        mut state: State,
        mut tried: Option<Tried<LocalResult>>,
        mut limit: TimeLimit,
    ) -> (Conclusion, bool) {
        let mut was_sent = false;
        loop {
            if let State::Drawing(drawing) = &mut state
                && let Some((errand, done)) = drawing.take_errand()
                && let Err(error) = Box::pin(self.run_errand(errand, done, &mut limit)).await
            {
                state = State::failed(error);
            }
            let _waiting = state.wait().map(|wait| self.watch.waiting(wait, None));
            state = match state {
                State::Running(running) => match self.go_on_with_job(running, tried.take(), limit).await {
                    Ok((running, result)) => running.resume(result),
                    Err(error) => State::failed(error),
                },
                State::CatchingUp(catching_up) => {
                    match Box::pin(self.catch_up(catching_up.job(self.host.now()), limit)).await {
                        Ok(position) => catching_up.resume(position),
                        Err(Cancelled) => State::failed(errors::cancelled()),
                    }
                }
                State::Confirming(confirming) => Box::pin(self.confirm(confirming, &mut limit)).await,
                State::CheckingRequestId(checking, request) => {
                    checking.resume(Box::pin(self.submit(*request, limit)).await)
                }
                State::AwaitingWindow(awaiting) => Box::pin(self.await_window(*awaiting, &mut limit)).await,
                State::AskingOwners(asking) => {
                    let submission = Box::pin(self.forward(asking.request(), &mut limit)).await;
                    asking.resume(submission)
                }
                State::MovingRequestId(moving) => {
                    let submission = Box::pin(self.forward(moving.request(), &mut limit)).await;
                    moving.resume(submission)
                }
                State::EndingLocks(ending, request) => {
                    ending.resume(Box::pin(self.forward(*request, &mut limit)).await)
                }
                State::Queueing(queueing) if self.take_free_rows(&queueing) => queueing.resume_without_queue(),
                State::Queueing(queueing) => match Box::pin(self.queue(&queueing, &mut limit)).await {
                    Ok(outcome) => queueing.resume(outcome, self.host.now()),
                    Err(error) => State::failed(error),
                },
                // No COMMIT may come to check its answer, so it waits as any write does, and is refused if that is in vain.
                State::Refreshing(refreshing) if refreshing.is_for_write() => {
                    match Box::pin(self.run_job(refreshing.job(), limit)).await {
                        Ok((_, refreshed)) => refreshing.resume(Some(refreshed)),
                        Err(error) => State::failed(error),
                    }
                }
                State::Refreshing(refreshing) => {
                    let is_wanted = self.retries.should_refresh(refreshing.statement(), &self.shared.forecast);
                    let job = (is_wanted && refreshing.lag() < REFRESH_TIME_MAX).then(|| refreshing.job());
                    match Box::pin(self.run_briefly(job, REFRESH_TIME_MAX, limit)).await {
                        Ok(refreshed) => refreshing.resume(refreshed),
                        Err(Cancelled) => State::failed(errors::cancelled()),
                    }
                }
                State::Drawing(drawing) if let Some(demand) = drawing.lock_demand() => {
                    match Box::pin(self.call_lock(demand, &mut limit)).await {
                        Ok(result) => {
                            drawing.resume_after_lock(demand.call, result, self.locks.held(), self.host.now())
                        }
                        Err(error) => {
                            // Its time may be up, and it has yet to ask whether its request id is used.
                            limit.began = self.host.now();
                            drawing.fail_on_lock(demand.call, error, self.host.now())
                        }
                    }
                }
                State::Drawing(drawing) => Box::pin(self.supply_values(drawing, limit)).await,
                State::Validating(validating) => {
                    let validated = Box::pin(self.validate(validating.indexes(), &mut limit)).await;
                    validating.resume(validated)
                }
                State::AtLeader(at_leader, request) => {
                    was_sent = true;
                    at_leader.resume(self.send_transaction(request, &mut limit).await, limit.timeout.is_some())
                }
                State::Concluded(conclusion) => return (conclusion, was_sent),
            };
        }
    }

    async fn send_transaction(&mut self, mut request: Request, limit: &mut TimeLimit) -> Submission {
        if request.forward_to.is_some() {
            self.claim = None;
            self.leave_queues();
            return Box::pin(self.forward(request, limit)).await;
        }
        if let Some(refused) = self.enter_with_write(&request, *limit).await {
            return refused;
        }
        if let Some(reliance) = &mut request.reliance {
            reliance.locker = self.queue_id;
        } else {
            request.queueing = self.queue_id.take().map(Queueing::Leave);
            request.lease = self.retries.expected_back_within(self.has_inherited_place);
        }
        self.submit(request, *limit).await
    }

    async fn forward(&mut self, request: Request, limit: &mut TimeLimit) -> Submission {
        let submission = self.submit(request, *limit).await;
        limit.restart_defaults(self.host.now());
        submission
    }

    async fn supply_values(&mut self, drawing: Box<transaction::Drawing>, limit: TimeLimit) -> State {
        drawing.lacked_at_owner().for_each(|(call, demands)| self.shared.forwarded.note_draws(call, demands));
        match self.draw(&drawing.demands, drawing.drawer(), limit).await {
            Ok(values) => drawing.resume(values, &self.last_values),
            Err(error) => State::failed(error),
        }
    }

    /// Clears away the unique indexes of a transaction that has not committed, so that its client finds no trace of them.
    /// If that takes longer than the statement may, its next statement waits instead.
    pub async fn discard_validations(&mut self, timeout: Option<Duration>) {
        let (limit, leases) = (self.failed_under.take(), Vec::from_iter(self.validations.take_leases()));
        if !leases.is_empty() {
            self.ending_leases.extend(leases);
            Box::pin(self.end_leases(limit.unwrap_or(TimeLimit { began: self.host.now(), timeout }))).await;
        }
    }

    async fn end_leases(&mut self, limit: TimeLimit) {
        for lease in std::mem::take(&mut self.ending_leases) {
            let unended = self.host.end_lease(lease, limit.left(self.host.now())).await;
            self.ending_leases.extend(unended);
        }
    }

    /// Gives up all that the transaction holds at the leader, without waiting. It is `abandoned` if it has no conclusion.
    pub fn release(&mut self, abandoned: Option<&Transaction>) {
        self.validations = Validations::default();
        self.locks.end_transaction();
        self.claims.iter_mut().for_each(|claims| claims.keep_only(&Default::default()));
        self.listings.force(0);
        abandoned.inspect(|it| self.retries.abandon(it.has_written(), &self.shared.forecast));
        if self.keeps_place {
            return;
        }
        self.claim = None;
        self.leave_queues();
    }

    fn leave_queues(&mut self) {
        self.has_inherited_place = false;
        if let Some(id) = self.queue_id.take() {
            let queueing = Some(Queueing::Leave(id));
            self.host.submit_and_forget(Request { queueing, ..request_for(&Program::empty()) });
        }
    }

    pub async fn split(&mut self, query: Arc<String>, timeout: Option<Duration>) -> Result<(Arc<String>, Parts)> {
        let split = Split(query);
        // A short one needs no view, so SET and ROLLBACK work even while the node is catching up.
        if split.0.len() <= Split::UNMETERED_BYTES_MAX {
            return split.parts(None).expect("only an access can stop it").map(|parts| (split.0, parts));
        }
        let limit = TimeLimit { began: self.host.now(), timeout };
        let (Split(query), parts) = Box::pin(self.run_job(split, limit)).await?;
        Ok((query, parts?))
    }

    /// Also gives the position that the node had to catch up to, if it had to: the statement will not run before that.
    pub async fn describe(
        &mut self,
        mut job: Describe,
        mut transaction: Option<&mut Transaction>,
        memory: &Arc<MemoryPool>,
        limit: TimeLimit,
    ) -> Result<(Arc<Description>, Option<Position>)> {
        let mut has_rows = false;
        if let Some(transaction) = &mut transaction
            && let Some((draft, needs_rows)) = transaction.take_draft()
        {
            (job.draft, has_rows) = (Some(draft), needs_rows);
            if has_rows {
                job.schema_changes = transaction.schema_changes(true);
            }
        }
        let (mut job, (mut found, _)) = self.run_job(job, limit).await?;
        if job.has_schema_change_failed && !std::mem::replace(&mut has_rows, true) {
            job.schema_changes = transaction.as_ref().and_then(|transaction| transaction.schema_changes(true));
            (job, (found, _)) = Box::pin(self.run_job(job, limit)).await?;
        }
        if let Some((transaction, draft)) = transaction.zip(job.draft.take()) {
            transaction.keep_draft(draft, has_rows, memory.reserve());
        }
        let error = match found {
            Ok(description) => return Ok((description, None)),
            Err(error) => error,
        };
        if is_missing_name(&error) || job.statement.looks_like_write() {
            let (found, position) = self.describe_at_present(job, limit).await?;
            return Ok((found?, Some(position)));
        }
        Err(error)
    }

    /// Confirms an error. It is refused if the node cannot catch up in time: the statement may be part of a write, which must
    /// not be judged by an older schema.
    pub async fn describe_at_present(
        &mut self,
        job: Describe,
        limit: TimeLimit,
    ) -> Result<(Result<Arc<Description>>, Position)> {
        let job = Describe { request: at_the_present(limit.began), runs_at: None, ..job };
        let (_, (found, receipt)) = Box::pin(self.run_job(job, limit)).await?;
        Ok((found, receipt.position))
    }

    /// Attempts `job` until it is done or refused, or has waited for as long as it may.
    pub fn run_job<J: Job>(&mut self, job: J, limit: TimeLimit) -> impl Future<Output = Result<(J, J::Output)>> {
        self.go_on_with_job(job, None, limit)
    }

    #[inline]
    fn attempt_inline<J: Job>(
        &self,
        job: &mut J,
        view: &View,
        now: Moment,
        time_limit: TimeLimit,
    ) -> Progress<J::Output> {
        let budget = Budget { sender: self.sender, ..INLINE_BUDGET };
        job.attempt(&Attempt { shared: &self.shared, view, now, budget, pool: None, time_limit })
    }

    async fn go_on_with_job<J: Job>(
        &mut self,
        mut job: J,
        mut tried: Option<Tried<J::Output>>,
        limit: TimeLimit,
    ) -> Result<(J, J::Output)> {
        let (mut pool, mut longest_attempt) = (None, Duration::ZERO);
        loop {
            let mut tried_at = if tried.is_some() { limit.began } else { self.host.now() };
            let (view, progress) = tried.take().unzip();
            let Some(view) = view.or_else(|| self.host.view()) else {
                Box::pin(self.await_view(None, tried_at, limit.excusing(longest_attempt))).await?;
                continue;
            };
            let progress = match (progress, pool) {
                (Some(progress), _) => progress,
                (None, Some(pool)) => {
                    let (began, progress) =
                        (tried_at, Box::pin(self.attempt_in_background(job, view.clone(), pool, limit)).await?);
                    (job, tried_at) = (progress.0, self.host.now());
                    longest_attempt = longest_attempt.max(tried_at.since(began));
                    progress.1
                }
                (None, None) => self.attempt_inline(&mut job, &view, tried_at, limit),
            };
            match progress {
                Progress::Done(output) => return Ok((job, output)),
                // Nothing tells in advance whether a text holds a write, but a reader's cannot.
                Progress::MoveTo(Workload::Write) if !self.may_write() => pool = Some(Workload::Read),
                Progress::MoveTo(wanted) => pool = Some(wanted),
                // One attempt is the statement's own work. Any more are part of its wait.
                Progress::Wait(refusal, awaited) => {
                    Box::pin(self.await_view(Some((view, refusal, awaited)), tried_at, limit.excusing(longest_attempt)))
                        .await?
                }
                Progress::Refused(Refusal::Stopped(Stop::OutOfMemory)) => {
                    Box::pin(self.await_memory(pool.unwrap_or(Workload::Read), limit)).await?
                }
                Progress::Refused(refusal) => return Err(self.explain_refusal(&refusal)),
            }
        }
    }

    pub async fn submit(&mut self, mut request: Request, limit: TimeLimit) -> Submission {
        (request.timeout, request.sender) = (limit.left(self.host.now()), self.sender);
        let mut submission = self.host.submit(request).await;
        if let Outcome::Finished(Finished { waited_read: read @ Some(_), .. }) = &mut submission.outcome {
            self.waited_read = read.take();
        }
        submission
    }

    /// Puts it into words only if it `is_wanted`.
    pub fn take_waited_read(&mut self, is_wanted: bool) -> Option<WaitInWords> {
        let read = self.waited_read.take().filter(|_| is_wanted)?;
        self.peek(|access| tidemark_sql::explain_wait(&read, access).ok())??
    }

    /// A position at or after all that the site has acknowledged.
    pub async fn ask_for_present(&mut self, timeout: Option<Duration>) -> Result<Position> {
        Ok(self.ask(&Program::empty(), timeout).await?.position)
    }

    /// For an id from [`RequestId::for_recall`].
    pub async fn recall(&mut self, request_id: RequestId, timeout: Option<Duration>) -> Result<Option<End>> {
        let program =
            Program { identity: self.identity.clone(), request_id: Some(Box::new(request_id)), ..Program::empty() };
        let finished = self.ask(&program, timeout).await?;
        Ok(encoding::decode(&finished.answer).ok().map(|report: Report| report.end))
    }

    /// For a `program` that has no effect.
    async fn ask(&mut self, program: &Program, timeout: Option<Duration>) -> Result<Finished> {
        let limit = TimeLimit { began: self.host.now(), timeout };
        let submission = self.submit(request_for(program), limit).await;
        match submission.outcome {
            _ if submission.was_cancelled => Err(errors::cancelled()),
            Outcome::Finished(finished) => Ok(finished),
            Outcome::Refused(refusal) => Err(self.explain_refusal(&refusal)),
            Outcome::Unknown => Err(self.explain_refusal(&Refusal::Unreachable(self.location.site))),
        }
    }

    /// Puts into words why a transaction has failed.
    pub fn explain(&self, cause: &Cause) -> SqlError {
        match cause {
            Cause::Error(error) | Cause::StaleStatement(_, error) => error.clone(),
            Cause::Refused(refusal) => self.explain_refusal(refusal),
            Cause::LockLost { is_claim: true, .. } => tidemark_sql::claims::claim_lost(),
            Cause::LockLost { .. } => self.explain_refusal(&Refusal::LockLost),
            Cause::RefusedAt(site, refusal) => {
                self.host.record(Metric::Refused(refusal));
                errors::refused_at(refusal, &self.plan(), [self.location.site, *site], |it| self.table_name(it))
            }
            Cause::AnswerChanged { call, is_outrun_lookup: true, .. } => errors::lookup_changed(call + 1),
            Cause::AnswerChanged { call, row, .. } => {
                let row = row.as_ref().and_then(|key| self.peek(|access| self.describe_row(key, access))?.ok());
                errors::answer_changed(call + 1, row)
            }
            Cause::RequestIdUsed(position) => errors::request_id_used(*position),
            Cause::AlreadyCommitted(position) => errors::already_committed(*position),
        }
    }

    /// The row may have been read through a view or a definer, and its key be none of this role's business.
    fn describe_row(&self, key: &[u8], access: &mut dyn Access) -> Result<String, Error> {
        let identity = self.identity.as_deref();
        let rights = rights_of(identity, access)?;
        Ok(match grantee_of(identity, rights, access)? {
            Some(grantee) => tidemark_sql::describe_key_to(&grantee, key, access),
            None => tidemark_sql::describe_key(key, access),
        })
    }

    /// A session may outlast many changes of placement.
    pub fn follow_plan(&mut self) {
        if let Some(view) = self.host.view().filter(|view| !Arc::ptr_eq(view.plan(), &self.location.plan)) {
            self.location.plan = view.plan().clone();
        }
    }

    pub fn explain_refusal(&self, refusal: &Refusal) -> SqlError {
        self.host.record(Metric::Refused(refusal));
        let (plan, site, table) = (self.plan(), self.location.site, |fragment| self.table_name(fragment));
        match refusal {
            &Refusal::Stopped(Stop::NotOwned(fragment)) if fragment.is_users() => {
                errors::not_owned(fragment, &self.location.plan, site, table)
            }
            _ => errors::refused(refusal, &plan.placement, site, table),
        }
    }

    fn plan(&self) -> Arc<tidemark_base::Plan> {
        self.host.view().map_or_else(|| self.location.plan.clone(), |view| view.plan().clone())
    }

    fn table_name(&self, fragment: tidemark_base::Fragment) -> String {
        self.peek(|access| tidemark_sql::table_name(fragment, access)).unwrap_or_else(|| "this table".into())
    }

    /// A quick look at the catalog, which never waits. It gives nothing if it cannot be done at once.
    pub fn peek<T>(&self, look: impl Fn(&mut dyn Access) -> T) -> Option<T> {
        let now = self.host.now();
        let request = ReadRequest {
            began: now,
            freshness: Freshness::default(),
            previous: Position::MIN,
            workload: Workload::Read,
        };
        match self.host.view()?.read(now, request, INLINE_BUDGET, &mut |access| Ok(look(access))) {
            tidemark_core::Attempt::Answered(answer) => Some(answer.value),
            _ => None,
        }
    }

    pub fn is_administrator(&self) -> bool {
        let rights = || self.peek(|access| Error::apart(rights_of(self.identity.as_deref(), access)));
        self.identity.is_none()
            || matches!(rights(), Some(Ok(Ok(rights))) if rights.level == tidemark_sql::Group::Administrator)
    }

    pub fn may_write(&self) -> bool {
        let rights = self.peek(|access| Error::apart(rights_of(self.identity.as_deref(), access)));
        matches!(rights, Some(Ok(Ok(rights))) if rights.may_write())
    }

    /// Runs a job that waits for the present, and gives nothing if that takes too long.
    ///
    /// Scripts make a table or grant a right through one node, and use it through another straight away.
    async fn catch_up<J: Job>(&mut self, job: J, limit: TimeLimit) -> Result<Option<J::Output>, Cancelled> {
        let timeout = limit.timeout.map_or(CATCH_UP_TIME_MAX, |timeout| timeout.min(CATCH_UP_TIME_MAX));
        match self.run_job(job, TimeLimit { timeout: Some(timeout), ..limit }).await {
            Err(error) if error == errors::cancelled() => Err(Cancelled),
            done => Ok(done.ok().map(|(_, output)| output)),
        }
    }

    /// Runs a job that the statement can do without, for `time_max` or half of the statement's own time.
    async fn run_briefly<J: Job>(
        &mut self,
        job: Option<J>,
        time_max: Duration,
        limit: TimeLimit,
    ) -> Result<Option<J::Output>, Cancelled> {
        let Some(job) = job else { return Ok(None) };
        let timeout = limit.timeout.map_or(time_max, |timeout| time_max.min(timeout / 2));
        self.catch_up(job, TimeLimit { timeout: Some(timeout), ..limit }).await
    }

    async fn attempt_in_background<J: Job>(
        &mut self,
        mut job: J,
        view: Arc<View>,
        pool: Workload,
        time_limit: TimeLimit,
    ) -> Result<(J, Progress<J::Output>)> {
        let shared = self.shared.clone();
        let work = move |newest: Option<Arc<View>>, now, budget: Budget| {
            let view = &newest.unwrap_or(view);
            let progress = job.attempt(&Attempt { shared: &shared, view, now, budget, pool: Some(pool), time_limit });
            (job, progress)
        };
        self.run_in_background(pool, time_limit, work).await
    }

    pub async fn run_in_background<T: Send + 'static>(
        &mut self,
        pool: Workload,
        time_limit: TimeLimit,
        work: impl FnOnce(Option<Arc<View>>, Moment, Budget) -> T + Send + 'static,
    ) -> Result<T> {
        let time_max = time_limit.left_or(self.shared.limits.run_time_max, self.host.now());
        let sender = self.sender;
        let work = move |view, now, budget: Budget| work(view, now, Budget { sender, ..budget });
        self.host.run_in_background(pool, time_max, work).await.map_err(|interruption| match interruption {
            Interruption::Cancelled => errors::cancelled(),
            Interruption::TimedOut if time_limit.timeout.is_some() => errors::timed_out(),
            Interruption::TimedOut => {
                errors::timed_out().with_hint("Set statement_timeout to let a statement run for longer.")
            }
            Interruption::Panicked => errors::internal("a statement panicked"),
        })
    }

    /// Waits a little for a newer view than the one that was too old, or for the node's first.
    ///
    /// The default limit is judged as of the last try, so that a pause of the process since then refuses nothing.
    async fn await_view(
        &mut self,
        too_old: Option<(Arc<View>, Refusal, Option<Awaited>)>,
        tried_at: Moment,
        limit: TimeLimit,
    ) -> Result<()> {
        let time_left = limit.left(self.host.now()).unwrap_or(limit.left_or(self.shared.limits.wait_max, tried_at));
        if time_left.is_zero() {
            let reason = too_old.map_or_else(errors::catching_up, |(_, refusal, _)| self.explain_refusal(&refusal));
            return Err(match limit.timeout {
                Some(_) => errors::timed_out().with_detail(format!("It was waiting: {}.", reason.message)),
                None => reason,
            });
        }
        let _waiting = match too_old {
            Some((_, Refusal::Behind { site, .. } | Refusal::Unreachable(site), _)) => {
                self.watch.waiting(Wait::Copy, Some(site))
            }
            _ => self.watch.waiting(Wait::CatchUp, None),
        };
        let (since, refusal) = (self.host.now(), too_old.as_ref().map(|(_, refusal, _)| refusal.clone()));
        let waited = match too_old {
            Some((.., Some(awaited))) => self.host.await_copy(awaited, time_left.min(AWAITED_RETRY_INTERVAL)).await,
            _ => self.host.await_view(too_old.as_ref().map(|(view, ..)| view), time_left.min(RETRY_INTERVAL)).await,
        };
        if let Some(refusal) = refusal {
            self.copy_wait.get_or_insert_with(|| Box::new((Duration::ZERO, refusal))).0 += self.host.now().since(since);
        }
        waited.map_err(|Cancelled| errors::cancelled())
    }

    /// Waits until other large statements have given back the memory that this one needs.
    async fn await_memory(&mut self, pool: Workload, limit: TimeLimit) -> Result<()> {
        let _waiting = self.watch.waiting(Wait::Memory, None);
        while !limit.left_or(self.shared.limits.run_time_max, self.host.now()).is_zero() {
            self.host.sleep(RETRY_INTERVAL).await.map_err(|Cancelled| errors::cancelled())?;
            if self.host.view().is_none_or(|view| view.has_free_memory(self.sender, pool)) {
                return Ok(());
            }
        }
        Err(self.explain_refusal(&Refusal::Stopped(Stop::OutOfMemory)))
    }

    /// Waits at the leader for the block's window, unless that is not worth it. The statement keeps half of its time to do without.
    async fn await_window(&mut self, awaiting: AwaitingWindow, limit: &mut TimeLimit) -> State {
        let now = self.host.now();
        let is_in_crowd = self.shared.forecast.window_demand.note(now);
        if self.queue_id.is_some()
            || !self.host.view().is_some_and(|view| awaiting.is_worth_it(&view, now, is_in_crowd))
        {
            return awaiting.resume_without_window();
        }
        let timeout = Some(limit.left(now).map_or(WINDOW_TIME_MAX, |left| WINDOW_TIME_MAX.min(left / 2)));
        let id = LockerId(self.host.random());
        let submission = self.submit(awaiting.request(id), TimeLimit { began: now, timeout }).await;
        self.queue_id = matches!(submission.outcome, Outcome::Finished(_)).then_some(id);
        limit.restart_defaults(self.host.now());
        awaiting.resume(submission, self.host.now(), is_in_crowd && timeout == Some(WINDOW_TIME_MAX))
    }

    async fn validate(&mut self, indexes: &[Validation], limit: &mut TimeLimit) -> Result<Verdicts> {
        let mut validations = std::mem::take(&mut self.validations);
        let validated = validations.await_verdicts(indexes, self, *limit).await;
        self.validations = validations;
        limit.restart_defaults(self.host.now());
        validated
    }
}
