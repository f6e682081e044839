//! Transactions that are too long for the leader's own thread: a bulk load, or a function that never ends.
//!
//! One first runs optimistically on another thread, on the newest rows, while the site goes on. Its result counts if
//! nothing that it read has been written since. If something has, it runs once more with a [hold](super::key_hold) on the
//! keys that it read. If that would not do, or has not, it gets the site to itself. Either lasts a limited time, and is followed by a rest. One
//! that [yields](crate::Request::yields) is refused as soon as it holds up many writes. One that has shown that it cannot
//! finish in that time does not get the site, since it would hold up every other write only to fail. It is refused, unless
//! its client's own timeout leaves time for more optimistic runs. Runs that were slow only for sharing a processor show no such thing.
//!
//! After such a run the site rests, which is to say that it is left to the others. Transactions that compute therefore queue for
//! the site, oldest first. That is no wait for another site, so it lasts for as long as the queue moves, and they hold no fence
//! meanwhile. One whose runs are brief need not wait out a long rest: it interrupts the rest, which is prolonged to make up for that.
//!
//! A run that had the site to itself often finds that it needs a turn or a fence. The late clock does not stand at a turn for a
//! transaction that may not run yet, and a fence must not be held through a rest. So that one gets the site once more, as soon as
//! it has all that it lacked. The site's other transactions are then left alone for that much longer. If it loses its turn before
//! then, its last run is judged again, which gets it another. That run cannot commit, since it is known to lack a copy.
//!
//! The COMMIT of a retry that has a [lease](super::leases) gets the site at once. The lease keeps its rows unchanged only at the
//! site's next position, and an optimistic run would read the newer versions that other sites go on sending. That time is made up
//! to the others afterwards, and the next long retry waits for its lease until it has been. If it holds up many writes, it gives the
//! site back and runs optimistically after all: it has met no conflict yet, so it may not need the site.
//!
//! A run stops at its deadline only between steps, and one step, such as a sort, can take seconds. So the leader does not
//! wait for a run that is well overdue: it refuses the transaction, takes the site back, and discards the result.
//!
//! The places for such runs are shared among roles, so that one role's endless functions leave room for the others' writes.
//! Enough roles can still take them all. So once those runs have lasted a while, a role that has none gets one of a few spare places. No run is
//! ever taken off its place, since honest ones would then lose their work to each other.
//!
//! A large result must be staged before it commits (see [`super::pacing`]). An optimistic run goes on being checked
//! meanwhile. One that had the site to itself keeps the site.

mod memory_queue;
mod standing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidemark_base::{Lane, Moment, Position, Stop, Workload};

use self::standing::{Lack, Precedence, Standing};
use super::key_hold::KeyHold;
use super::last_run::LastRun;
use super::transaction::Transaction;
use super::waiting::TransactionId;
use crate::background::{Job, LongJob, LongResult};
use crate::context::Context;
use crate::leader::pending::{Pending, Written};
use crate::run::{Numbering, Ran, ReadIndex};
use crate::site::Limit;
use crate::{BackgroundJob, Refusal, Sender, Term, Tuning, View};

const RUNNING_MAX: usize = 4;
/// One step of a run can take a hundred megabytes before they are counted, so only the number of runs bounds that.
const SPARES_MAX: usize = 4;
const SPARE_AFTER: Duration = Duration::from_millis(250);
const BRIEF_RUN_MAX: Duration = Duration::from_millis(100);
/// A transaction *computes* if a run has done more work than this, which is more than a node's own thread ever does, or was not brief.
const ORDINARY_UNITS_MAX: u64 = 30_000;
/// So does one that has produced more than this, which is more than one log entry ever holds.
const ORDINARY_BYTES_MAX: usize = 256 << 10;
/// Interruptions leave a rest this many times as long as they take, so that it still comes to an end.
const PAUSE_PER_INTERRUPTION: u32 = 9;
/// The first may have been slow only because its rows were not in memory.
const OVERLONG_RUNS_MAX: u32 = 2;
/// How often a run is repeated only for the versions of its new rows, before that counts as a conflict.
const RENUMBERINGS_MAX: u32 = 2;
/// After one has had to yield, those that would do the same are refused without a try for this long. So even a statement
/// that is sent in a loop holds up under one write in a hundred.
const WARY_FOR: Duration = Duration::from_secs(5);
/// A run during which more keys than this are written is taken to conflict.
const WATCHED_KEYS_MAX: usize = 2_000_000;

pub(in crate::leader) struct LongRuns {
    context: Arc<Context>,
    term: Term,
    transactions: BTreeMap<TransactionId, Long>,
    /// Those of them whose latest run found the pool of memory full.
    turned_away: BTreeSet<TransactionId>,
    /// The runs that have a thread. Each role has one spare place at most, but for a rerun with the site.
    running: Vec<Running>,
    /// The transaction that has the site to itself.
    alone: Option<TransactionId>,
    /// When one may next have it. The others get four fifths of the time at least.
    alone_from: Moment,
    /// What was left of the others' time when the latest one went ahead of them.
    rest_owed: Duration,
    /// Whether the latest one interrupted a rest, and when the next may.
    is_interrupting: bool,
    interrupts_from: Moment,
    /// When the latest one was given it.
    alone_since: Moment,
    /// The oldest version in its copy of the overlay.
    alone_oldest: Position,
    /// Its run, if that has ended and is being staged.
    alone_staging: Option<Ran>,
    key_hold: Option<KeyHold>,
    /// Whether one has ended, and those that waited for it have yet to be woken.
    has_released_keys: bool,
    wary_until: Moment,
}

struct Running {
    id: TransactionId,
    sender: Option<Sender>,
    since: Moment,
    is_spare: bool,
    has_site: bool,
    /// The most runs that have had threads at once since then, this one included.
    crowd: u32,
}

#[derive(Default)]
struct Long {
    sender: Option<Sender>,
    stage: Stage,
    /// How many of its latest runs took longer than it could have the site.
    overlong_runs: u32,
    /// Whether it has run out of time while it had the site.
    has_failed_alone: bool,
    /// Whether its latest run was given the site for the sake of a lease.
    has_gone_first: bool,
    /// Whether such a run has had to give the site back. It then does not go first again.
    has_given_way: bool,
    /// How long all its runs have taken.
    time_spent: Duration,
    /// Whether any of them took longer than [`BRIEF_RUN_MAX`].
    is_lengthy: bool,
    /// See [`ORDINARY_UNITS_MAX`].
    computes: bool,
    /// Whether it was in the queue for the site, or for a place, at the last look.
    is_queued: bool,
    /// Whether its latest run with the site interrupted a rest.
    has_interrupted: bool,
    is_cancelled: Arc<AtomicBool>,
    /// Whether a run of it has been turned away for lack of memory.
    is_crowded_out: bool,
    memory: Standing,
    /// Since when it has been waiting for room after that, or in the queue, and how long its earlier such waits were.
    /// In the queue, they count only since it last moved up.
    waiting_since: Option<Moment>,
    time_waited: Duration,
    /// While it runs: when to stop waiting for the result.
    abandon_at: Option<Moment>,
    started_at: Moment,
    rerun: Rerun,
    /// While a rerun is due: the run before it, but for its reads, which the transaction has.
    spoilt_run: Option<Box<Ran>>,
    /// Whether a hold on keys is worth a try, and what its last optimistic run read, once that has met a conflict.
    may_hold_keys: bool,
    has_held_keys: bool,
    keys_to_hold: Option<ReadIndex>,
    /// How long that run took, and about how many writes it met.
    took: Duration,
    conflicts: usize,
    /// What deletions have overtaken in its runs, and in how many.
    overtaken: Numbering,
    renumberings: u32,
}

/// The terms on which a run starts.
struct Launch {
    /// Whether other writes are to wait for it: those to its keys if that may do, and otherwise all.
    is_alone: bool,
    goes_first: bool,
    interrupts: bool,
    /// If it is a [`Rerun`], how long the run before it took.
    first_run: Option<Duration>,
    is_spare: bool,
    precedence: Precedence,
}

/// Whether a transaction may have the site to itself again before `alone_from`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Rerun {
    #[default]
    NotDue,
    /// Once, after a run that took this long.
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
pub(in crate::leader) enum Next {
    /// This is as good as a run at the site's next position, or else has a limit.
    Judge(Box<Ran>),
    /// It has turned out to be long. Look at it again as such.
    Again,
    Start(BackgroundJob),
    /// There is no thread for it now, or it cannot have the site to itself yet.
    WaitForCapacity,
    /// Other transactions have the memory, and keep it while they wait. Or the site rests, which can take seconds.
    WaitWithoutFences,
    Refuse(Refusal),
}

impl LongRuns {
    /// The transaction that has the site to itself.
    pub fn alone(&self) -> Option<TransactionId> {
        self.alone
    }

    pub fn new(context: Arc<Context>, term: Term) -> Self {
        Self {
            context,
            term,
            transactions: BTreeMap::new(),
            turned_away: BTreeSet::new(),
            running: Vec::new(),
            alone: None,
            alone_from: Moment(0),
            rest_owed: Duration::ZERO,
            is_interrupting: false,
            interrupts_from: Moment(0),
            alone_since: Moment(0),
            alone_oldest: Position::MAX,
            alone_staging: None,
            key_hold: None,
            has_released_keys: false,
            wary_until: Moment(0),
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

    /// The transaction that has the site to itself or holds keys, and since when.
    pub fn holder(&self) -> Option<(TransactionId, Moment)> {
        self.alone.map(|id| (id, self.alone_since)).or(self.key_hold.as_ref().map(|hold| (hold.id, hold.since)))
    }

    /// Whether another transaction holds keys that `ran` needs.
    pub fn holds_keys_of(&self, id: TransactionId, it: &Transaction, ran: &Ran) -> bool {
        self.key_hold.as_ref().is_some_and(|hold| hold.id != id && hold.is_in_way(it, ran))
    }

    /// Whether one holds keys, has yet to run, and need wait for the store no longer.
    pub fn may_run_on_held_keys(&self, pending: &Pending) -> bool {
        self.key_hold.as_ref().is_some_and(|hold| !hold.has_run && !hold.awaits_store(pending))
    }

    /// Ends the transaction's hold on keys, if it has one. It may then have the site without waiting for the rest that it has caused.
    pub fn release_keys(&mut self, now: Moment, id: TransactionId) {
        if self.key_hold.as_ref().is_some_and(|hold| hold.id == id) {
            self.note_time(now);
            let held = self.key_hold.take().map_or(Duration::ZERO, |hold| now.since(hold.since));
            self.transactions.entry(id).and_modify(|long| long.rerun = Rerun::Due(held));
            self.has_released_keys = true;
        }
    }

    pub fn take_release(&mut self) -> bool {
        std::mem::take(&mut self.has_released_keys)
    }

    /// Takes the site from the transaction, if it has that only for the sake of a lease. Its run is then void.
    pub fn give_way(&mut self, id: TransactionId) -> bool {
        let Some(long) = self.transactions.get_mut(&id).filter(|it| it.has_gone_first && self.alone == Some(id)) else {
            return false;
        };
        std::mem::take(&mut long.is_cancelled).store(true, Ordering::Relaxed);
        (long.has_given_way, long.stage, long.rerun) = (true, Stage::New, Rerun::NotDue);
        (self.alone, self.alone_staging) = (None, None);
        true
    }

    /// The holder is about to be refused for holding up too many writes.
    pub fn note_yield(&mut self, now: Moment) {
        self.wary_until = now + WARY_FOR;
    }

    pub fn is_idle(&self) -> bool {
        self.transactions.is_empty()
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

    /// Those that wait in the queue, where they may stay for any time.
    pub fn queued(&self) -> impl Iterator<Item = TransactionId> {
        self.transactions.iter().filter(|(_, long)| long.is_queued).map(|(&id, _)| id)
    }

    /// `ran` is its run on the node's own thread.
    pub fn adopt(&mut self, id: TransactionId, sender: Option<Sender>, ran: &Ran) {
        let computes = ran.spent > ORDINARY_UNITS_MAX || ran.entry_bytes() > ORDINARY_BYTES_MAX;
        self.transactions.insert(id, Long { sender, computes, ..Long::default() });
    }

    pub fn forget(&mut self, id: TransactionId) {
        if let Some(long) = self.transactions.remove(&id) {
            self.turned_away.remove(&id);
            long.is_cancelled.store(true, Ordering::Relaxed);
            if self.alone.take_if(|alone| *alone == id).is_some() {
                self.alone_staging = None;
            }
            self.has_released_keys |= self.key_hold.take_if(|hold| hold.id == id).is_some();
            // Only so many are older than any one, so every wait in the queue has an end.
            let behind = self.transactions.range_mut(id..).map(|(_, it)| it).filter(|it| it.is_queued);
            behind.for_each(|it| it.time_waited = Duration::ZERO);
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
        if let Some(KeyHold { since, rest_owed, .. }) = self.key_hold {
            self.alone_from = self.alone_from.max(now + rest_owed + 4 * now.since(since));
            if !rest_owed.is_zero() {
                self.interrupts_from = now + PAUSE_PER_INTERRUPTION * now.since(since);
            }
        }
        if self.has_site() && self.alone_staging.is_none() {
            self.alone_from = self.alone_from.max(now + self.rest_owed + 4 * now.since(self.alone_since));
            if self.is_interrupting {
                self.interrupts_from = now + PAUSE_PER_INTERRUPTION * now.since(self.alone_since);
            }
        }
    }

    /// Holds what has been written since the last call against every optimistic run.
    pub fn follow_writes(&mut self, pending: &mut Pending) {
        let written = std::mem::replace(&mut pending.written, (!self.transactions.is_empty()).then(Written::default));
        let Some(written) = written else { return };
        // A run is held against its own position before it commits.
        let at = pending.frontier.present();
        for long in self.transactions.values_mut() {
            match &mut long.stage {
                Stage::Optimistic(missed) => {
                    missed.take_if(|missed| missed.key_count() > WATCHED_KEYS_MAX);
                    missed.iter_mut().for_each(|missed| missed.extend(&written));
                }
                Stage::Prepared(_, reads) if written.overlaps(reads) => {
                    long.keys_to_hold = Some(std::mem::take(reads)).filter(|_| long.may_hold_keys);
                    long.stage = Stage::Conflicted;
                }
                Stage::Prepared(Some(ran), _) if !ran.numbering.holds(&pending.frontier, at) => {
                    long.overtaken.add_overtaken(&ran.numbering, &pending.frontier, at);
                    long.renumberings += 1;
                    long.stage = if long.renumberings > RENUMBERINGS_MAX { Stage::Conflicted } else { Stage::New };
                }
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
        let is_prepared = matches!(self.transactions[&id].stage, Stage::Prepared(Some(_), _));
        match self.key_hold.as_ref().map(|hold| (hold.id, hold.has_run)) {
            Some((holder, true)) if holder == id && !is_prepared => self.release_keys(now, id),
            Some((holder, _)) if holder != id && transaction.retry_lease_asked_at.is_some() => {
                self.release_keys(now, holder)
            }
            _ => {}
        }
        let holds_keys = self.key_hold.as_ref().is_some_and(|hold| hold.id == id && !hold.has_run);
        let precedence = self.precedence(now, id);
        let (long, tuning) = (self.transactions.get_mut(&id).expect("it has been adopted"), &self.context.tuning);
        let at = pending.frontier.next_position(transaction.lane);
        let spoilt_run = long.spoilt_run.take();
        long.is_queued = false;
        if let Some(ran) = long.take_prepared(&self.context, pending, at) {
            return Next::Judge(ran);
        }
        let allowance = long.end_wait(now, transaction, tuning);
        let may_try_on = transaction.has_timeout && long.time_spent < tuning.limits.background_time_max;
        if now >= transaction.deadline || long.overlong_runs >= OVERLONG_RUNS_MAX && !may_try_on {
            return Next::Refuse(Refusal::TimedOut);
        }
        // The rest after a turn is longer than this only if that turn was prolonged, by its staging or by a fault.
        let is_site_far_off = self.alone_from.since(now) > 4 * tuning.limits.exclusive_time_max;
        let does_without_site = may_try_on && (is_site_far_off || long.has_failed_alone);
        let may_go_first = !is_site_far_off && !long.has_failed_alone && !long.has_given_way;
        let goes_first = transaction.retry_lease_asked_at.is_some() && may_go_first;
        let is_alone = goes_first
            || holds_keys
            || matches!(long.stage, Stage::Conflicted) && long.overlong_runs == 0 && !does_without_site;
        let would_hold_many = long.keys_to_hold.is_none() || long.conflicts >= tuning.limits.held_writes_max;
        let is_in_vain = now < self.wary_until && would_hold_many && long.took > tuning.limits.held_writes_grace;
        if is_alone && !holds_keys && transaction.yields && is_in_vain {
            return Next::Refuse(Refusal::InTheWay);
        }
        if let Some(mut ran) = spoilt_run.filter(|_| is_alone && limit.is_some()) {
            (ran.reads, ran.limit) = (std::mem::take(&mut transaction.last_run.reads), limit);
            return Next::Judge(ran);
        }
        // Other writes wait for one that has the site, or has fenced the catalog.
        let is_awaited = is_alone || !transaction.time_for_fencing.is_zero();
        let precedence = if is_awaited { Precedence::InTurn } else { precedence };
        let lacks_memory = long.memory.lack.is_some_and(|(lack, _)| {
            let pool = self.context.memory_of(transaction.sender, Workload::Write);
            precedence == Precedence::GivesWay || lack == Lack::PoolWasFull && !pool.is_mostly_free()
        });
        let first_run = if let Rerun::Due(took) = long.rerun { Some(took) } else { None };
        let first_run = first_run.filter(|_| is_alone && limit.is_none());
        let asks_for_lease = transaction.is_retry && transaction.joining().is_some();
        let is_resting = now < self.alone_from && first_run.is_none() && !holds_keys;
        let needs_new_turn = is_alone && !goes_first && is_resting;
        let is_pressed = self.alone_from > now + tuning.timeouts.wait_max / 2
            && self.alone_from + tuning.timeouts.wait_max / 4 > transaction.deadline;
        let interrupts = needs_new_turn && !long.is_lengthy && is_pressed && now >= self.interrupts_from;
        let is_too_soon = (is_alone || asks_for_lease) && is_resting && !interrupts;
        let has_place = has_place(&self.running, transaction.sender);
        // Another may have been given the place of its first run, and a rerun would lose its turn or its keys by waiting.
        let is_spare = !has_place
            && (first_run.is_some() || holds_keys || has_spare_place(&self.running, transaction.sender, now));
        let is_taken = self.alone.is_some() || is_alone && self.key_hold.as_ref().is_some_and(|hold| hold.id != id);
        if lacks_memory || !goes_first && (is_too_soon || !has_place && !is_spare) || is_taken {
            // One that has fenced the catalog keeps writers off its tables, so it gets no more time.
            let may_queue = long.computes && transaction.time_for_fencing.is_zero() && !lacks_memory;
            let do_places_move =
                self.running.iter().any(|it| now <= it.since + it.crowd * tuning.limits.exclusive_time_max);
            long.is_queued = may_queue && (needs_new_turn || !has_place && do_places_move);
            if long.is_crowded_out || long.is_queued {
                (long.waiting_since, transaction.may_wait_for_room_until) = (Some(now), now + allowance);
            }
            let next = if lacks_memory || long.is_queued { Next::WaitWithoutFences } else { Next::WaitForCapacity };
            self.release_keys(now, id);
            return next;
        }
        self.start(
            now,
            view,
            pending,
            (id, transaction),
            Launch { is_alone, goes_first, interrupts, first_run, is_spare, precedence },
        )
    }

    fn start(
        &mut self,
        now: Moment,
        view: &Arc<View>,
        pending: &Pending,
        (id, transaction): (TransactionId, &Transaction),
        Launch { is_alone, goes_first, interrupts, first_run, is_spare, precedence }: Launch,
    ) -> Next {
        let (long, tuning) = (self.transactions.get_mut(&id).expect("it has been adopted"), &self.context.tuning);
        if let Some(keys) = long.keys_to_hold.take().filter(|_| is_alone && !goes_first && first_run.is_none()) {
            self.key_hold = Some(KeyHold::new(id, keys, now, self.alone_from.since(now)));
            long.has_held_keys = true;
        }
        let hold = self.key_hold.as_mut().filter(|hold| hold.id == id);
        if hold.as_ref().is_some_and(|hold| hold.awaits_store(pending)) {
            return Next::WaitForCapacity;
        }
        let holds_writes = is_alone;
        let is_alone = is_alone && hold.map(|hold| hold.has_run = true).is_none();
        let (sender, client_deadline) = (transaction.sender, transaction.has_timeout.then_some(transaction.deadline));
        if is_alone {
            (self.alone, self.alone_since, self.alone_oldest) = (Some(id), now, pending.overlay.oldest());
            self.is_interrupting = interrupts || first_run.is_some() && long.has_interrupted;
            long.has_interrupted = self.is_interrupting;
            self.rest_owed = match first_run {
                // The rest for its first run is counted anew when this one ends.
                Some(took) if self.is_interrupting => self.alone_from.since(now).saturating_sub(4 * took),
                _ if goes_first || interrupts => self.alone_from.since(now),
                _ => Duration::ZERO,
            };
            long.rerun = first_run.map_or(Rerun::NotDue, Rerun::Running);
        } else {
            let (keys, large_updates) =
                (pending.overlay.keys().cloned().collect(), pending.overlay.large_updates.clone());
            long.stage = Stage::Optimistic(Some(Written { keys, large_updates }));
        }
        let deadline = match holds_writes {
            true => client_deadline.unwrap_or(Moment::MAX).min(now + tuning.limits.exclusive_time_max),
            false => client_deadline.unwrap_or(now + tuning.limits.background_time_max),
        };
        take_place(&mut self.running, Running { id, sender, since: now, is_spare, has_site: holds_writes, crowd: 0 });
        (long.started_at, long.has_gone_first, long.memory.precedence) = (now, goes_first, precedence);
        // A run that has noticed its deadline may still take a while to come back, on a busy machine.
        long.abandon_at = Some(deadline + tuning.limits.exclusive_time_max);
        let mut frontier = pending.frontier.clone();
        long.overtaken.leave_headroom(&mut frontier);
        let job = Job::Long(Box::new(LongJob {
            id: id.0,
            program: transaction.program.clone(),
            sender,
            is_spare,
            may_reserve: precedence != Precedence::GivesWay,
            view: view.clone(),
            frontier,
            overlay: is_alone.then(|| pending.overlay.clone()),
            holds_writes,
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
        let (id, LongResult { ran, reads, took, computed, .. }) = (TransactionId(result.id), result);
        let place = self.running.iter().position(|running| running.id == id);
        let Running { since, crowd, has_site, .. } =
            self.running.remove(place.expect("only a run that was started finishes"));
        let (millis, computed_millis) = (now.since(since).as_millis(), computed.as_millis());
        tracing::debug!(millis, computed_millis, crowd, has_site, "a long run has ended");
        self.follow_writes(pending);
        if self.key_hold.is_some() {
            self.note_time(now);
        }
        let (transaction, long) = transaction.zip(self.transactions.get_mut(&id))?;
        long.abandon_at = None;
        if long.has_gone_first && long.has_given_way {
            transaction.extend_deadline(took);
            return None;
        }
        let has_passed = long.memory.precedence == Precedence::Passes;
        let is_crowded_out = ran.result == Err(Stop::OutOfMemory)
            || has_passed
                && ran.result.is_ok()
                && Self::needs_another_site(&self.context, &pending.frontier, transaction.lane, &ran);
        long.memory.has_passed_in_vain |= has_passed && is_crowded_out;
        let lack = if long.memory.precedence == Precedence::InTurn { Lack::PoolWasFull } else { Lack::GaveWay };
        // One that has tried to pass has been in the queue all along.
        let since = long.memory.lack.filter(|_| has_passed).map_or(now, |(_, since)| since);
        long.memory.lack = is_crowded_out.then_some((lack, since));
        if is_crowded_out && lack == Lack::PoolWasFull {
            self.turned_away.insert(id);
        } else {
            self.turned_away.remove(&id);
        }
        long.time_spent += took;
        long.is_lengthy |= took > BRIEF_RUN_MAX;
        long.computes |= long.is_lengthy || ran.spent > ORDINARY_UNITS_MAX;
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
            if self.is_interrupting {
                self.interrupts_from = now + PAUSE_PER_INTERRUPTION * (took + earlier.unwrap_or_default());
            }
            if earlier.is_some() && ran.schema_change.is_some() {
                // Its fence keeps writers off its tables by now, and they must not wait until it may have the site again.
                long.stage = Stage::New;
            }
            long.rerun = if earlier.is_none() { Rerun::Due(took) } else { Rerun::NotDue };
        }
        if is_crowded_out {
            (long.stage, long.is_crowded_out) = (Stage::New, true);
            return None;
        }
        let may_try_on = transaction.has_timeout || long.has_gone_first;
        if has_site && ran.result == Err(Stop::OutOfTime) && may_try_on && !long.has_failed_alone {
            long.has_failed_alone = true;
            if !was_alone {
                long.stage = Stage::Conflicted;
            }
            return None;
        }
        if was_alone || ran.result == Err(Stop::OutOfTime) {
            return Some(ran);
        }
        let time_max = self.context.tuning.limits.exclusive_time_max;
        // If the other runs may be all that made it slow, it tries with the site before it is given up.
        let is_last_chance = long.overlong_runs + 1 >= OVERLONG_RUNS_MAX && !long.has_failed_alone;
        let is_excused = is_last_chance && computed <= time_max && took <= crowd * time_max;
        long.overlong_runs = if took > time_max && !is_excused { long.overlong_runs + 1 } else { 0 };
        let holds = matches!(&long.stage, Stage::Optimistic(Some(missed)) if !missed.overlaps(&reads));
        let enough = if holds { 0 } else { self.context.tuning.limits.held_writes_max };
        (long.took, long.conflicts) = (took, long.count_conflicts(&reads, enough));
        long.may_hold_keys = !long.has_held_keys && KeyHold::would_do(&self.context, &pending.frontier, &ran);
        (long.stage, long.keys_to_hold) = match holds {
            true => (Stage::Prepared(Some(Box::new(ran)), reads), None),
            false => (Stage::Conflicted, long.may_hold_keys.then_some(reads)),
        };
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
        if self.is_interrupting {
            self.interrupts_from = self.interrupts_from + (PAUSE_PER_INTERRUPTION + 1) * took;
        }
        self.alone_staging.take()
    }

    /// What a waiting transaction keeps of a run that could not commit.
    pub fn last_run(&mut self, id: TransactionId, mut ran: Ran) -> LastRun {
        let Some(long) = self.transactions.get_mut(&id).filter(|long| matches!(long.rerun, Rerun::Due(_))) else {
            return LastRun::new(ran);
        };
        let last_run = LastRun::of_reads(std::mem::take(&mut ran.reads));
        long.spoilt_run = Some(Box::new(ran));
        last_run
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

impl Long {
    /// One that is crowded out, or that queues, must wait for others as long as itself, which takes more than a wait for a peer may.
    /// So its deadline is put off by that wait. Returns how much longer it may wait like that.
    fn end_wait(&mut self, now: Moment, transaction: &mut Transaction, tuning: &Tuning) -> Duration {
        let allowance = (tuning.limits.background_time_max / 2).saturating_sub(self.time_waited);
        let waited = self.waiting_since.take().map_or(Duration::ZERO, |since| now.since(since).min(allowance));
        self.time_waited += waited;
        transaction.extend_deadline(waited);
        allowance - waited
    }

    /// How many of the writes that its run has missed are among its `reads`, up to `enough`.
    fn count_conflicts(&self, reads: &ReadIndex, enough: usize) -> usize {
        let Stage::Optimistic(Some(missed)) = &self.stage else { return 0 };
        missed.keys.iter().filter(|key| reads.contains(key)).take(enough).count()
    }

    /// Its prepared run, if that is as good as one at `at`. Otherwise it must run again.
    fn take_prepared(&mut self, context: &Context, pending: &Pending, at: Position) -> Option<Box<Ran>> {
        if let Stage::Prepared(ran, _) = &mut self.stage {
            // What it saw above the present, the late clock will soon pass.
            match ran.take().filter(|ran| ran.newest_seen < pending.frontier.next_position(Lane::Early)) {
                Some(mut ran) => {
                    ran.limit = ran.reads.row_limit(context, &pending.frontier, at);
                    if ran.limit.is_some() || !ran.reads.has_outdated_feed(&pending.frontier) {
                        return Some(ran);
                    }
                    self.stage = Stage::New;
                }
                None => self.stage = Stage::Conflicted,
            }
        }
        None
    }
}

fn take_place(running: &mut Vec<Running>, run: Running) {
    running.push(run);
    let crowd = running.len() as u32;
    running.iter_mut().for_each(|run| run.crowd = run.crowd.max(crowd));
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
    running.iter().filter(|run| run.is_spare).count() < SPARES_MAX
        && running
            .iter()
            .all(|run| role(run.sender) != role(sender) && (run.is_spare || now.since(run.since) >= SPARE_AFTER))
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
