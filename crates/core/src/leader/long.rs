//! Transactions that are too long for the leader's own thread: a bulk load, or a function that never ends.
//!
//! One first runs optimistically on another thread, on the newest rows, while the site goes on. Its result counts if
//! nothing that it read has been written since. If something has, it runs once more with the site to itself, for a
//! limited time, so that a transaction sent in one piece never fails for a conflict. One that has shown that it cannot
//! finish in that time does not get the site, since it would hold up every other write only to fail. It is refused, unless
//! its client's own timeout leaves time for more optimistic runs.
//!
//! In the late lane, a run that had the site to itself usually finds that it needs a turn or a fence. The late clock does not
//! stand at a turn for a transaction that may not run yet, so that one gets the site once more, as soon as it has all that it
//! lacked. The site's other transactions are then left alone for that much longer. The same goes, in either lane, for a run that
//! finds that it needs a fence on the catalog.
//!
//! The COMMIT of a retry that has a [lease](super::leases) gets the site at once. The lease keeps its rows unchanged only at the
//! site's next position, and an optimistic run would read the newer versions that other sites go on sending. That time is made up
//! to the others afterwards, and the next long retry waits for its lease until it has been.
//!
//! A run stops at its deadline only between steps, and one step, such as a sort, can take seconds. So the leader does not
//! wait for a run that is well overdue: it refuses the transaction, takes the site back, and discards the result.
//!
//! The places for such runs are shared among roles, so that one role's endless functions leave room for the others' writes.
//! Enough roles can still take them all. So once those runs have lasted a while, a role that has none gets a spare place. No run is
//! ever taken off its place, since honest ones would then lose their work to each other.
//!
//! A large result must be staged before it commits (see [`super::pacing`]). An optimistic run goes on being checked
//! meanwhile. One that had the site to itself keeps the site.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_base::{Lane, Moment, Position, Stop, Workload};

use super::pending::{Pending, Written};
use super::transaction::Transaction;
use super::waiting::TransactionId;
use crate::background::{Job, LongJob, LongResult};
use crate::context::Context;
use crate::run::{Ran, ReadIndex};
use crate::site::Limit;
use crate::{BackgroundJob, Refusal, Sender, Term, View};

const RUNNING_MAX: usize = 4;
const SPARE_AFTER: Duration = Duration::from_millis(250);
/// The first may have been slow only because its rows were not in memory.
const OVERLONG_RUNS_MAX: u32 = 2;
/// A run during which more keys than this are written is taken to conflict.
const WATCHED_KEYS_MAX: usize = 2_000_000;

pub(super) struct LongRuns {
    context: Arc<Context>,
    term: Term,
    transactions: BTreeMap<TransactionId, Long>,
    /// The runs that have a thread. Each role has one spare place at most.
    running: Vec<Running>,
    /// The transaction that has the site to itself.
    alone: Option<TransactionId>,
    /// When one may next have it. The others get four fifths of the time at least.
    alone_from: Moment,
    /// What was left of the others' time when the latest one went ahead of them.
    rest_owed: Duration,
    /// When the latest one was given it.
    alone_since: Moment,
    /// The oldest version in its copy of the overlay.
    alone_oldest: Position,
    /// Its run, if that has ended and is being staged.
    alone_staging: Option<Ran>,
}

struct Running {
    id: TransactionId,
    sender: Option<Sender>,
    since: Moment,
    is_spare: bool,
}

#[derive(Default)]
struct Long {
    stage: Stage,
    /// How many of its latest runs took longer than it could have the site.
    overlong_runs: u32,
    /// Whether it has run out of time while it had the site.
    has_failed_alone: bool,
    /// Whether its latest run was given the site for the sake of a lease.
    has_gone_first: bool,
    /// How long all its runs have taken.
    time_spent: Duration,
    is_cancelled: Arc<AtomicBool>,
    /// Whether a run of it has been turned away for lack of memory.
    is_crowded_out: bool,
    /// Since when it has been waiting for room after that, and how long its earlier such waits were.
    waiting_since: Option<Moment>,
    time_waited: Duration,
    /// While it runs: when to stop waiting for the result.
    abandon_at: Option<Moment>,
    started_at: Moment,
    rerun: Rerun,
}

/// Whether a transaction may have the site to itself again before `alone_from`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Rerun {
    #[default]
    NotDue,
    /// Once, after a run in the late lane that took this long.
    Due(Duration),
    /// The same, while it has the site again.
    Running(Duration),
}

#[derive(Default)]
enum Stage {
    #[default]
    New,
    /// With the writes that its run may have missed, unless they are too many.
    Optimistic(Option<Written>),
    /// Its run holds so far. While the scheduler is judging it, only the index is here.
    Prepared(Option<Box<Ran>>, ReadIndex),
    Conflicted,
}

/// What is to be done with a transaction that should run now.
pub(super) enum Next {
    /// This is as good as a run at the site's next position.
    Judge(Box<Ran>),
    /// It has turned out to be long. Look at it again as such.
    Again,
    Start(BackgroundJob),
    /// There is no thread for it now, or it cannot have the site to itself yet.
    WaitForCapacity,
    /// Other transactions have the memory, and keep it while they wait.
    WaitForMemory,
    Refuse(Refusal),
}

impl LongRuns {
    pub fn new(context: Arc<Context>, term: Term) -> Self {
        Self {
            context,
            term,
            transactions: BTreeMap::new(),
            running: Vec::new(),
            alone: None,
            alone_from: Moment(0),
            rest_owed: Duration::ZERO,
            alone_since: Moment(0),
            alone_oldest: Position::MAX,
            alone_staging: None,
        }
    }

    /// The runs of the last context have been cancelled, but keep their threads until they notice.
    pub fn inherit(&mut self, old: Self) {
        (self.running, self.alone_from) = (old.running, old.alone_from);
    }

    /// Whether a run has the site to itself, so that no other may run and the clock must stand.
    pub fn has_site(&self) -> bool {
        self.alone.is_some()
    }

    pub fn contains(&self, id: TransactionId) -> bool {
        self.transactions.contains_key(&id)
    }

    /// The oldest version that a run on another thread reads from a copy of the overlay.
    pub fn oldest_overlaid(&self) -> Position {
        if self.has_site() { self.alone_oldest } else { Position::MAX }
    }

    /// Whether the next run of this transaction may have the site to itself.
    pub fn wants_site(&mut self, id: TransactionId, pending: &mut Pending) -> bool {
        self.contains(id) && {
            self.follow_writes(pending);
            matches!(self.transactions[&id].stage, Stage::Conflicted | Stage::Prepared(None, _))
        }
    }

    pub fn adopt(&mut self, id: TransactionId) {
        self.transactions.insert(id, Long::default());
    }

    pub fn forget(&mut self, id: TransactionId) {
        if let Some(long) = self.transactions.remove(&id) {
            long.is_cancelled.store(true, Ordering::Relaxed);
            if self.alone.take_if(|alone| *alone == id).is_some() {
                self.alone_staging = None;
            }
        }
    }

    /// For how long the transaction's present run has been going on another thread, if it has one.
    pub fn running_for(&self, now: Moment, id: TransactionId) -> Duration {
        let running = self.transactions.get(&id).filter(|long| long.abandon_at.is_some());
        running.map_or(Duration::ZERO, |long| now.since(long.started_at))
    }

    /// The transactions whose runs are no longer worth waiting for.
    pub fn overdue(&self, now: Moment) -> Vec<TransactionId> {
        let is_overdue = |long: &Long| long.abandon_at.is_some_and(|at| now >= at);
        self.transactions.iter().filter(|(_, long)| is_overdue(long)).map(|(&id, _)| id).collect()
    }

    /// Counts the time for which a run has had the site so far, in case it is cancelled or abandoned and never finishes.
    pub fn note_time(&mut self, now: Moment) {
        if self.has_site() && self.alone_staging.is_none() {
            self.alone_from = self.alone_from.max(now + self.rest_owed + 4 * now.since(self.alone_since));
        }
    }

    /// Holds what has been written since the last call against every optimistic run.
    pub fn follow_writes(&mut self, pending: &mut Pending) {
        let written = std::mem::replace(&mut pending.written, (!self.transactions.is_empty()).then(Written::default));
        let Some(written) = written else { return };
        for long in self.transactions.values_mut() {
            match &mut long.stage {
                Stage::Optimistic(missed) => {
                    missed.take_if(|missed| missed.key_count() > WATCHED_KEYS_MAX);
                    missed.iter_mut().for_each(|missed| missed.extend(&written));
                }
                Stage::Prepared(_, reads) if written.overlaps(reads) => long.stage = Stage::Conflicted,
                _ => {}
            }
        }
    }

    /// `limit` is what the read rule now says of the transaction's last run.
    pub fn next(
        &mut self,
        now: Moment,
        view: &Arc<View>,
        pending: &mut Pending,
        (id, transaction): (TransactionId, &mut Transaction),
        limit: Option<Limit>,
    ) -> Next {
        self.follow_writes(pending);
        let (long, tuning) = (self.transactions.get_mut(&id).expect("it has been adopted"), &self.context.tuning);
        let at = pending.frontier.next_position(transaction.lane);
        if let Stage::Prepared(ran, _) = &mut long.stage {
            // What it saw above the present, the late clock will soon pass.
            match ran.take().filter(|ran| ran.newest_seen < pending.frontier.next_position(Lane::Early)) {
                Some(mut ran) => {
                    ran.limit = ran.reads.row_limit(&self.context, &pending.frontier, at);
                    if ran.limit.is_some() || !ran.reads.has_outdated_feed(&pending.frontier) {
                        return Next::Judge(ran);
                    }
                    long.stage = Stage::New;
                }
                None => long.stage = Stage::Conflicted,
            }
        }
        // One that is crowded out must wait for others as long as itself, which takes more than a wait for a peer may.
        let allowance = (tuning.background_time_max / 2).saturating_sub(long.time_waited);
        let waited = long.waiting_since.take().map_or(Duration::ZERO, |since| now.since(since).min(allowance));
        long.time_waited += waited;
        transaction.extend_deadline(waited);
        let may_try_on = transaction.has_timeout && long.time_spent < tuning.background_time_max;
        if now >= transaction.deadline || long.overlong_runs >= OVERLONG_RUNS_MAX && !may_try_on {
            return Next::Refuse(Refusal::TimedOut);
        }
        // The rest after a turn is longer than this only if that turn was prolonged, by its staging or by a fault.
        let is_site_far_off = self.alone_from.since(now) > 4 * tuning.exclusive_time_max;
        let does_without_site = may_try_on && (is_site_far_off || long.has_failed_alone);
        let goes_first = transaction.has_retry_lease && !is_site_far_off && !long.has_failed_alone;
        let is_alone =
            goes_first || matches!(long.stage, Stage::Conflicted) && long.overlong_runs == 0 && !does_without_site;
        let lacks_memory =
            long.is_crowded_out && !self.context.memory_of(transaction.sender, Workload::Write).is_mostly_free();
        let first_run = match long.rerun {
            Rerun::Due(took) if is_alone && limit.is_none() => Some(took),
            _ => None,
        };
        let asks_for_lease = transaction.is_retry && transaction.joining().is_some();
        let is_too_soon = (is_alone || asks_for_lease) && now < self.alone_from && first_run.is_none();
        let has_place = has_place(&self.running, transaction.sender);
        let is_spare = !has_place && has_spare_place(&self.running, transaction.sender, now);
        if lacks_memory || !goes_first && (is_too_soon || !has_place && !is_spare) || self.alone.is_some() {
            if long.is_crowded_out {
                (long.waiting_since, transaction.may_wait_for_room_until) = (Some(now), now + (allowance - waited));
            }
            return if lacks_memory { Next::WaitForMemory } else { Next::WaitForCapacity };
        }
        let client_deadline = transaction.has_timeout.then_some(transaction.deadline);
        let deadline = if is_alone {
            (self.alone, self.alone_since, self.alone_oldest) = (Some(id), now, pending.overlay.oldest());
            self.rest_owed = if goes_first { self.alone_from.since(now) } else { Duration::ZERO };
            long.rerun = first_run.map_or(Rerun::NotDue, Rerun::Running);
            client_deadline.unwrap_or(Moment::MAX).min(now + tuning.exclusive_time_max)
        } else {
            let (keys, large_updates) =
                (pending.overlay.keys().cloned().collect(), pending.overlay.large_updates.clone());
            long.stage = Stage::Optimistic(Some(Written { keys, large_updates }));
            client_deadline.unwrap_or(now + tuning.background_time_max)
        };
        self.running.push(Running { id, sender: transaction.sender, since: now, is_spare });
        (long.started_at, long.has_gone_first) = (now, goes_first);
        // A run that has noticed its deadline may still take a while to come back, on a busy machine.
        long.abandon_at = Some(deadline + tuning.exclusive_time_max);
        let job = Job::Long(Box::new(LongJob {
            id: id.0,
            program: transaction.program.clone(),
            sender: transaction.sender,
            is_spare,
            view: view.clone(),
            frontier: pending.frontier.clone(),
            overlay: is_alone.then(|| pending.overlay.clone()),
            lane: transaction.lane,
            deadline,
            is_cancelled: long.is_cancelled.clone(),
        }));
        Next::Start(BackgroundJob { term: self.term, job })
    }

    /// Takes in a run's result. Returns it if it is final, or if it had the site to itself; otherwise [`Self::next`]
    /// says what it is worth.
    pub fn finish(
        &mut self,
        now: Moment,
        pending: &mut Pending,
        result: LongResult,
        transaction: Option<&mut Transaction>,
    ) -> Option<Ran> {
        let (id, LongResult { ran, reads, took, .. }) = (TransactionId(result.id), result);
        let place = self.running.iter().position(|running| running.id == id);
        self.running.remove(place.expect("only a run that was started finishes"));
        self.follow_writes(pending);
        let (transaction, long) = transaction.zip(self.transactions.get_mut(&id))?;
        long.abandon_at = None;
        let is_crowded_out = ran.result == Err(Stop::OutOfMemory);
        long.time_spent += took;
        if is_crowded_out && long.is_crowded_out {
            // A run that is turned away again was only part of the wait.
            long.waiting_since = Some(now - took);
        } else {
            transaction.extend_deadline(took);
        }
        let was_alone = self.alone.take_if(|alone| *alone == id).is_some();
        if was_alone {
            let earlier = if let Rerun::Running(earlier) = long.rerun { Some(earlier) } else { None };
            self.alone_from = now + self.rest_owed + 4 * (took + earlier.unwrap_or_default());
            let is_due = earlier.is_none() && (transaction.lane == Lane::Late || ran.schema_change.is_some());
            if earlier.is_some() && ran.schema_change.is_some() {
                // Its fence keeps writers off its tables by now, and they must not wait until it may have the site again.
                long.stage = Stage::New;
            }
            long.rerun = if is_due { Rerun::Due(took) } else { Rerun::NotDue };
        }
        if is_crowded_out {
            (long.stage, long.is_crowded_out) = (Stage::New, true);
            return None;
        }
        let may_try_on = transaction.has_timeout || long.has_gone_first;
        if was_alone && ran.result == Err(Stop::OutOfTime) && may_try_on && !long.has_failed_alone {
            long.has_failed_alone = true;
            return None;
        }
        if was_alone || ran.result == Err(Stop::OutOfTime) {
            return Some(ran);
        }
        long.overlong_runs = if took > self.context.tuning.exclusive_time_max { long.overlong_runs + 1 } else { 0 };
        let holds = matches!(&long.stage, Stage::Optimistic(Some(missed)) if !missed.overlaps(&reads));
        long.stage = if holds { Stage::Prepared(Some(Box::new(ran)), reads) } else { Stage::Conflicted };
        None
    }

    /// Whether the run that is being judged will still be checked against later writes if it has to wait.
    pub fn is_prepared(&self, id: TransactionId) -> bool {
        self.transactions.get(&id).is_some_and(|long| matches!(long.stage, Stage::Prepared(..)))
    }

    /// Keeps a run that is being staged. If it had the site to itself, it has it again.
    pub fn keep_while_staging(&mut self, id: TransactionId, ran: Ran) {
        if let Some(ran) = self.keep(id, ran) {
            assert!(self.alone.replace(id).is_none(), "the site is handed from a run straight to its staging");
            self.alone_staging = Some(ran);
        }
    }

    /// The transaction that has the site to itself, if its run is being staged.
    pub fn staging_alone(&self) -> Option<TransactionId> {
        self.alone.filter(|_| self.alone_staging.is_some())
    }

    /// Staging has ended, and `took` this long. Returns the run if it had the site to itself.
    pub fn finish_staging(&mut self, id: TransactionId, took: Duration) -> Option<Ran> {
        self.alone.take_if(|alone| *alone == id)?;
        self.alone_from = self.alone_from + 5 * took;
        self.alone_staging.take()
    }

    /// Keeps a prepared run that must wait. Any other is given back.
    pub fn keep(&mut self, id: TransactionId, ran: Ran) -> Option<Ran> {
        match self.transactions.get_mut(&id).map(|long| &mut long.stage) {
            Some(Stage::Prepared(place, _)) => {
                *place = Some(Box::new(ran));
                None
            }
            _ => Some(ran),
        }
    }
}

/// A role gets a place only while more are free than it has, and confined roles together never get the last one.
fn has_place(running: &[Running], sender: Option<Sender>) -> bool {
    let placed = || running.iter().filter(|run| !run.is_spare);
    let free = RUNNING_MAX.saturating_sub(placed().count());
    let Some(Sender { role, is_confined }) = sender else { return free > 0 };
    let others = || placed().filter_map(|run| run.sender);
    let has_confined_most = others().filter(|other| other.is_confined).count() + 1 >= RUNNING_MAX;
    others().filter(|other| other.role == role).count() < free && !(is_confined && has_confined_most)
}

/// A role that has no run gets one if all the others' have lasted. While places are changing hands, it waits for one of those.
fn has_spare_place(running: &[Running], sender: Option<Sender>, now: Moment) -> bool {
    let role = |sender: Option<Sender>| sender.map(|it| it.role);
    running.iter().all(|run| role(run.sender) != role(sender) && (run.is_spare || now.since(run.since) >= SPARE_AFTER))
}

impl Written {
    fn key_count(&self) -> usize {
        self.keys.len() + self.large_updates.iter().map(|update| update.row_count()).sum::<usize>()
    }

    fn extend(&mut self, more: &Self) {
        self.keys.extend_from_slice(&more.keys);
        self.large_updates.extend_from_slice(&more.large_updates);
    }

    fn overlaps(&self, reads: &ReadIndex) -> bool {
        self.keys.iter().any(|key| reads.contains(key)) || self.large_updates.iter().any(|it| reads.overlaps(it))
    }
}
