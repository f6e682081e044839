//! A session's advisory locks. [`tidemark_sql::advisory`] tells how the site keeps them.
//!
//! A run may come to nothing, and what a client is told must be what happened. So a lock is taken at once, and given back if the
//! client is told that its statement never ran. It is released only once the run has concluded, and so after any commit.
//!
//! One site keeps all of a session's locks: its own, or the one that gives the whole cluster's. Only that site can tell at a commit
//! that they are still held, so the session writes nowhere else.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Position, SiteId, Tick, encoding};
use tidemark_core::{Outcome, Request};
use tidemark_executor::{Call, End, Input, Program, Report, Statement};
use tidemark_sql::advisory::{Claim, ClaimResult, Holding, Lock, LockCall, locks_lost};
use tidemark_sql::temporary::Room;
use tidemark_value::{Result, SqlError, sqlstate};

use crate::job::TimeLimit;
use crate::runner::Runner;
use crate::transaction::{Cause, Conclusion};
use crate::{Cancelled, Host, errors, request_for};

const RENEW_INTERVAL: Duration = Duration::from_secs(2);
/// A renewal keeps its place in the leader's queue for this long, so that no later try for the lock passes it.
pub const RENEWAL_PATIENCE: Duration = Duration::from_secs(10);
/// A session that waits asks again after a tenth of the time that it has waited, within these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// The upper bound is at least this for each of the node's sessions that wait, so that together they leave the leader to others.
const PAUSE_PER_WAITER: Duration = Duration::from_millis(2);
const LOCKS_MAX: usize = 1024;
/// Each time that a lock is taken again counts here.
const HOLDS_MAX: usize = 65_536;

/// Counts a node's sessions that are asking for a lock. Each has a clone meanwhile.
#[derive(Clone, Default)]
pub struct Waiters(Arc<()>);

impl Waiters {
    /// For one that has `waited` so long. One that `holds` other locks renews them only by asking.
    fn pause(&self, waited: Duration, holds: bool) -> Duration {
        let most = PAUSE_MAX.max(PAUSE_PER_WAITER * Arc::strong_count(&self.0) as u32);
        (waited / 10).clamp(PAUSE_MIN, if holds { most.min(RENEW_INTERVAL) } else { most })
    }
}

pub struct Locks<Repetition> {
    /// One for each time that a lock was taken.
    holds: Vec<Hold>,
    /// Its name at the site, for as long as it may have a row there.
    holder: Option<u64>,
    /// The other site that has that row, if its own has not.
    kept_at: Option<SiteId>,
    claims: u64,
    /// Whether its row may say more than `holds`.
    is_row_stale: bool,
    renewal: Option<Repetition>,
    /// Whether there has been a rollback to a savepoint since [`Self::release_undone`].
    pub may_have_undone: bool,
    /// See [`Self::follow_definitions`].
    has_defined: bool,
}

struct Hold {
    lock: Lock,
    /// See [`LockResult::taken_at`].
    taken_at: Position,
    is_for_transaction: bool,
    /// A hash of the request id under which it was taken.
    request: Option<u64>,
    /// If it was taken for the transaction, the index of the call that did.
    call: Option<usize>,
    /// The calls of the run under way that have taken it and released it, by index.
    taken_by: Option<usize>,
    released_by: Option<usize>,
}

/// A [`LockCall`], and what the transaction that makes it has set.
#[derive(Clone, Copy)]
pub struct LockDemand {
    /// That of the transaction's call that asks.
    pub index: usize,
    pub call: LockCall,
    pub timeout: Option<Duration>,
    /// A hash of its request id.
    pub request: Option<u64>,
}

/// What a session's commits rely on.
#[derive(Default)]
pub struct Held {
    /// Its name at the site that keeps its locks, if it has any.
    pub holder: Option<u64>,
    pub locks: Vec<Lock>,
    /// That site, unless it is its own.
    pub kept_at: Option<SiteId>,
}

/// What came of a [`LockCall`].
pub struct LockResult {
    pub has_succeeded: bool,
    /// For a lock that was taken: a position after all that its earlier holders committed.
    pub taken_at: Option<Position>,
}

impl<Repetition> Default for Locks<Repetition> {
    fn default() -> Self {
        Self {
            holds: Vec::new(),
            holder: None,
            kept_at: None,
            claims: 0,
            is_row_stale: false,
            renewal: None,
            may_have_undone: false,
            has_defined: false,
        }
    }
}

impl<Repetition> Locks<Repetition> {
    #[inline]
    pub fn held(&self) -> Held {
        if self.holds.is_empty() {
            return Held::default();
        }
        let locks = Vec::from_iter(BTreeSet::from_iter(self.holds.iter().map(|hold| hold.lock)));
        Held { holder: self.holder, locks, kept_at: self.kept_at }
    }

    /// A position after all that the earlier holders of its locks committed.
    pub fn last_taken_at(&self) -> Option<Position> {
        self.holds.iter().map(|hold| hold.taken_at).max()
    }

    pub fn has_unsettled_calls(&self) -> bool {
        self.holds.iter().any(|hold| hold.taken_by.or(hold.released_by).is_some())
    }

    /// Those that an unlock can release.
    fn for_session(&mut self) -> impl Iterator<Item = &mut Hold> {
        self.holds
            .iter_mut()
            .rev()
            .filter(|hold| !hold.is_for_transaction && hold.released_by.is_none() && Room::of(hold.lock).is_none())
    }

    /// Where the session keeps its temporary tables, if it has made any.
    #[inline]
    pub fn room(&self) -> Option<Room> {
        self.holds.iter().find_map(|hold| Room::of(hold.lock))
    }

    /// Keeps the session's reads from before a change of its temporary tables, where a name could mean another table. Once a
    /// statement `has_defined` something, that goes by the next position at which a write of the session is `committed`.
    pub fn follow_definitions(&mut self, has_defined: bool, committed: Option<Position>) {
        self.has_defined |= has_defined;
        if let Some(position) = committed
            && std::mem::take(&mut self.has_defined)
        {
            let rooms = self.holds.iter_mut().filter(|hold| Room::of(hold.lock).is_some());
            rooms.for_each(|hold| hold.taken_at = hold.taken_at.max(position));
        }
    }

    /// Its temporary tables go with that.
    pub fn release_room(&mut self) {
        self.release_if(|hold| Room::of(hold.lock).is_some());
    }

    pub fn end_transaction(&mut self) {
        self.may_have_undone = false;
        self.release_if(|hold| hold.is_for_transaction);
    }

    /// Releases the transaction's locks whose calls are not `in_force`, or are no longer among its calls.
    pub fn release_undone(&mut self, in_force: impl FnOnce() -> Vec<bool>) {
        self.may_have_undone = false;
        if self.holds.iter().any(|hold| hold.call.is_some()) {
            let in_force = in_force();
            self.release_if(|hold| hold.call.is_some_and(|index| in_force.get(index) != Some(&true)));
        }
    }

    pub fn release_for_session(&mut self) {
        self.release_if(|hold| !hold.is_for_transaction);
    }

    pub fn is_row_stale(&self) -> bool {
        self.is_row_stale
    }

    /// Takes back what the run under way did for the call with this `index`.
    fn undo(&mut self, index: usize, call: LockCall) {
        let mut released = self.holds.iter_mut().filter(|hold| hold.released_by == Some(index));
        match call {
            LockCall::Take { lock, is_for_transaction, .. } => {
                let wanted = (lock, is_for_transaction, Some(index));
                let is_it = |hold: &Hold| (hold.lock, hold.is_for_transaction, hold.taken_by) == wanted;
                if let Some(at) = self.holds.iter().position(is_it) {
                    self.holds.remove(at);
                    self.is_row_stale = true;
                }
            }
            LockCall::Release(lock) => {
                released.find(|hold| hold.lock == lock).into_iter().for_each(|hold| hold.released_by = None)
            }
            LockCall::ReleaseAll => released.for_each(|hold| hold.released_by = None),
        }
    }

    fn release_if(&mut self, mut is_released: impl FnMut(&Hold) -> bool) {
        let before = self.holds.len();
        self.holds.retain(|hold| !is_released(hold));
        self.is_row_stale |= self.holds.len() < before;
    }

    /// One that wants no further lock.
    fn claim(&mut self, holder: u64) -> Claim {
        self.claims += 1;
        let (held, requests) = (self.held().locks, self.holds.iter().filter_map(|hold| hold.request).collect());
        let holding = Holding { number: self.claims, held, requests, ..Holding::default() };
        Claim { holder, holding, wanted: None, now: Tick(0), request: None }
    }
}

impl<H: Host> Runner<H> {
    pub async fn call_lock(&mut self, demand: LockDemand, limit: &mut TimeLimit) -> Result<LockResult> {
        let LockDemand { index, call, request, .. } = demand;
        let has_succeeded = match call {
            LockCall::Take { lock, is_for_transaction, waits, keeper } => {
                self.keep_locks_at(keeper.filter(|&site| site != self.location.site)).await?;
                let lock = if lock == Room::WANTED { Room::new_lock(self.host.random()) } else { lock };
                let mut overlaps = false;
                let taken_at = match self.take_lock(lock, waits, demand, *limit, &mut overlaps).await {
                    // Neither an error nor `false` may pass for the outcome of a request that can still commit.
                    Ok(None) | Err(_) if overlaps => Err(errors::overlapping_attempt()),
                    taken_at => taken_at,
                };
                if let Ok(Some(taken_at)) = taken_at {
                    self.locks.holds.push(Hold {
                        lock,
                        taken_at,
                        is_for_transaction,
                        request,
                        call: is_for_transaction.then_some(index),
                        taken_by: Some(index),
                        released_by: None,
                    });
                }
                self.locks.is_row_stale = taken_at.is_err();
                self.settle_locks().await;
                self.renew_locks();
                limit.restart_defaults(self.host.now());
                return taken_at.map(|taken_at| LockResult { has_succeeded: taken_at.is_some(), taken_at });
            }
            LockCall::Release(lock) => {
                let hold = self.locks.for_session().find(|hold| hold.lock == lock);
                hold.map(|hold| hold.released_by = Some(index)).is_some()
            }
            LockCall::ReleaseAll => {
                self.locks.for_session().for_each(|hold| hold.released_by = Some(index));
                true
            }
        };
        Ok(LockResult { has_succeeded, taken_at: None })
    }

    /// Before it takes a lock at that site. None is its own.
    async fn keep_locks_at(&mut self, site: Option<SiteId>) -> Result<()> {
        if site == self.locks.kept_at {
            return Ok(());
        }
        if !self.locks.holds.is_empty() {
            let name =
                |site: Option<SiteId>| self.location.plan.placement.site_name(site.unwrap_or(self.location.site));
            return Err(errors::locks_at_two_sites(name(self.locks.kept_at), name(site)));
        }
        self.settle_locks().await;
        (self.locks.holder, self.locks.kept_at) = (None, site);
        Ok(())
    }

    /// Makes the locks agree with what the client is about to be told. Its transaction had `answered` calls before this run.
    pub async fn conclude_lock_calls(&mut self, conclusion: &Conclusion, answered: usize) {
        for (index, answer) in (answered..).zip(conclusion.answers()) {
            answer.unused_locks.iter().flatten().for_each(|&call| self.locks.undo(index, call));
        }
        if let Conclusion::Failed(Some(results), _) | Conclusion::CallFailed(_, results, _) = conclusion {
            let index = answered + results.answers.len();
            results.unused_locks.iter().flatten().for_each(|&call| self.locks.undo(index, call));
        }
        let first_unrun = answered + conclusion.calls_run();
        self.locks.release_if(|hold| hold.taken_by >= Some(first_unrun));
        for hold in &mut self.locks.holds {
            (hold.taken_by, hold.released_by) = (None, hold.released_by.filter(|&index| index < first_unrun));
        }
        let has_uncommitted_writes =
            matches!(conclusion, Conclusion::Open(it, _) | Conclusion::CallFailed(it, ..) if it.has_written());
        // Those writes may have been made under a lock that was lost. If the site cannot say no, COMMIT must ask again.
        if has_uncommitted_writes && self.locks.has_unsettled_calls() && !self.has_kept_locks().await {
            self.locks.holds.iter_mut().for_each(|hold| hold.is_for_transaction |= hold.released_by.take().is_some());
        }
        self.locks.release_if(|hold| hold.released_by.is_some());
        self.settle_locks().await;
    }

    async fn has_kept_locks(&mut self) -> bool {
        let Some(holder) = self.locks.holder else { return false };
        let request = self.upkeep_of_locks(holder);
        let outcome = self.host.submit(request).await.outcome;
        // The old renewal has too low a number now.
        self.renew_locks();
        matches!(outcome, Outcome::Finished(finished) if result_of(&finished.answer) == Ok(ClaimResult::Granted))
    }

    /// Tells the site of the locks that have been given up. If it cannot be told, the next renewal does, or they run out.
    pub async fn settle_locks(&mut self) {
        let Some(holder) = self.locks.holder.filter(|_| self.locks.is_row_stale) else { return };
        let request = self.upkeep_of_locks(holder);
        if !matches!(self.host.submit(request.clone()).await.outcome, Outcome::Finished(_)) {
            self.host.submit_and_forget(request);
        }
        self.locks.is_row_stale = false;
        self.renew_locks();
    }

    /// For a connection that ends.
    pub fn abandon_locks(&mut self) {
        self.locks.release_if(|_| true);
        if let Some(holder) = self.locks.holder {
            let request = self.upkeep_of_locks(holder);
            self.host.submit_and_forget(request);
        }
        self.locks = Locks::default();
    }

    fn renew_locks(&mut self) {
        let Held { holder, locks, .. } = self.locks.held();
        self.locks.holder = holder;
        self.watch.show_locks(locks, None);
        let request = holder.map(|holder| self.upkeep_of_locks(holder));
        let request = request.map(|it| Request { timeout: Some(RENEWAL_PATIENCE), is_under_way: true, ..it });
        self.locks.renewal = request.map(|request| self.host.repeat(request, RENEW_INTERVAL));
    }

    /// Tells the site which locks it has.
    fn upkeep_of_locks(&mut self, holder: u64) -> Request {
        let claim = self.locks.claim(holder);
        self.request_for_claim(claim)
    }

    fn request_for_claim(&self, claim: Claim) -> Request {
        let (call, forward_to) = (Call::new(Statement::plain(""), Input::Claim(Box::new(claim))), self.locks.kept_at);
        // Another site takes only this role's word.
        let identity = self.identity.clone().filter(|_| forward_to.is_some());
        Request { forward_to, ..request_for(&Program { identity, ..Program::of(call) }) }
    }

    /// Gives the position at which it was granted, if it was. `overlaps` is set while its holder has the same request id.
    async fn take_lock(
        &mut self,
        lock: Lock,
        waits: bool,
        LockDemand { timeout: lock_timeout, request, .. }: LockDemand,
        limit: TimeLimit,
        overlaps: &mut bool,
    ) -> Result<Option<Position>> {
        let held = self.locks.held().locks;
        if self.locks.holds.len() >= HOLDS_MAX || held.len() >= LOCKS_MAX && !held.contains(&lock) {
            let message =
                format!("a session may hold at most {LOCKS_MAX} advisory locks, taken {HOLDS_MAX} times in all");
            return Err(SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        // Each try renews the locks that it has.
        self.locks.renewal = None;
        self.watch.show_locks(held, waits.then_some(lock));
        let (holder, mut now) = (*self.locks.holder.get_or_insert_with(|| self.host.random()), None);
        let (began, waiters, holds) = (self.host.now(), self.shared.waiters.clone(), !self.locks.holds.is_empty());
        loop {
            let mut claim =
                Claim { wanted: Some(lock), now: now.unwrap_or(Tick(0)), request, ..self.locks.claim(holder) };
            claim.holding.awaited = waits.then_some(lock);
            let submission = self.submit(self.request_for_claim(claim), limit).await;
            match submission.outcome {
                _ if submission.was_cancelled => return Err(errors::cancelled()),
                Outcome::Finished(finished) => {
                    let result = result_of(&finished.answer)?;
                    *overlaps = matches!(result, ClaimResult::Overlap { .. });
                    match result {
                        ClaimResult::Granted => return Ok(Some(finished.position)),
                        ClaimResult::Deadlock | ClaimResult::Overlap { is_deadlock: true } => {
                            return Err(SqlError::new(sqlstate::DEADLOCK_DETECTED, "deadlock detected"));
                        }
                        ClaimResult::Lost => return Err(locks_lost()),
                        ClaimResult::Busy | ClaimResult::Overlap { is_deadlock: false } => {}
                    }
                    // The first try learns the site's time, and so the second can tell whether the holder is gone.
                    if now.replace(finished.position.tick).is_none() {
                        continue;
                    }
                    if !waits {
                        return Ok(None);
                    }
                    if lock_timeout.is_some_and(|most| self.host.now().since(began) >= most) {
                        return Err(errors::lock_timed_out());
                    }
                }
                Outcome::Refused(refusal) if let Some(site) = self.locks.kept_at => {
                    return Err(self.explain(&Cause::RefusedAt(site, refusal)));
                }
                Outcome::Refused(refusal) => return Err(self.explain_refusal(&refusal)),
                Outcome::Unknown => {}
            }
            let at = self.host.now();
            let left = [limit.left(at), lock_timeout.map(|most| most.saturating_sub(at.since(began)))];
            let pause = waiters.pause(at.since(limit.began), holds);
            let pause = left.into_iter().flatten().fold(pause, |pause, left| pause.min(left.max(PAUSE_MAX)));
            self.host.sleep(pause).await.map_err(|Cancelled| errors::cancelled())?;
            if limit.has_timed_out(self.host.now()) {
                return Err(errors::timed_out());
            }
        }
    }
}

fn result_of(answer: &[u8]) -> Result<ClaimResult> {
    match encoding::decode(answer) {
        Ok(Report { end: End::Claimed(result), .. }) => Ok(result),
        Ok(Report { end: End::Failed(error), .. }) => Err(error),
        _ => Err(errors::internal("the leader's answer to a claim cannot be read")),
    }
}
