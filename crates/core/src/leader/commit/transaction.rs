//! A transaction at the leader, from its arrival until its outcome is recorded.
//!
//! ```text
//!  arrives ──► Prefetching ──► Queued ──► Running ──► its outcome is recorded
//!     └──────────────────────────▲         │   ▲
//!                                          ▼   │
//!                                  Waiting or InBackground
//! ```
//!
//! It can be refused in any state. It has no effect until the run that commits.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use tidemark_base::{Fragment, Lane, Moment, Obstacle, Position, SiteId, Tick, WaitedRead};
use tidemark_wire::message::{Forwarded, Origin};
use tidemark_wire::promises::{FenceId, Sites};

use super::early::fences::Claim;
use super::last_run::LastRun;
use super::late::fences::LateClaim;
use super::waiting::Blocker;
use crate::leader::intents::IntentClaim;
use crate::run::Ran;
use crate::site::Limit;
use crate::{CopiesRead, LockerId, Queueing, Reliance, RowUses, Sender, Window};

const LAST_TRIES_AWAITED_MAX: u8 = 3;

pub(in crate::leader) struct Transaction {
    pub origin: Origin,
    pub program: Bytes,
    pub sender: Option<Sender>,
    /// It must run after this position.
    pub floor: Position,
    /// The position that its client named. If that is a change of the schema, the site must have adopted it too.
    pub after: Position,
    /// When the client sent it, in the time that the sites share.
    pub began: Tick,
    pub received: Moment,
    /// The same, or when it last got through the queue for its rows.
    pub arrived: Moment,
    pub clock_at_receipt: Tick,
    pub deadline: Moment,
    /// Whether the deadline is the client's own, which bounds computing as well as waiting.
    pub has_timeout: bool,
    /// What it has been allowed for fences on the catalog. It needs a new one after each step of a change of placement.
    pub time_for_fencing: Duration,
    /// Until when a wait for memory, or in the queue of long transactions, does not count against a deadline that is not the client's own.
    pub may_wait_for_room_until: Moment,
    pub queueing: Option<Queueing>,
    /// See [`crate::Request::is_retry`].
    pub is_retry: bool,
    pub awaits_standby: bool,
    pub reliance: Option<Box<Reliance>>,
    pub window: Option<Box<WindowWanted>>,
    /// See [`crate::Request::confirmed`].
    pub confirmed: Option<Box<CopiesRead>>,
    /// Its client allows no lag, so it must also see the answered writes that nobody waits for.
    pub wants_present: bool,
    /// See [`crate::Request::lease`].
    pub lease: Duration,
    /// See [`crate::Request::is_prompt`].
    pub is_prompt: bool,
    /// See [`crate::Request::yields`].
    pub yields: bool,
    /// See [`crate::Request::has_claims`].
    pub has_claims: bool,
    /// See [`crate::Request::uses`].
    pub uses: RowUses,
    /// Those of its rows that it only [approaches](super::row_queues).
    pub deferred: Vec<Bytes>,
    /// Whether it must run once before it queues, to learn which rows it would write.
    pub must_find_rows: bool,
    /// For a request to queue from a block that has had a window: whether its answers have yet to be found to hold after that.
    pub may_have_lost: bool,
    /// It waits for no further lease from this moment on.
    pub gives_way_until: Moment,
    /// Except for this many more of blocks that have lost twice.
    pub last_tries_to_await: u8,
    /// Set if it is the COMMIT of a retry whose lease still lasted when the scheduler last looked at it: when that was asked for.
    pub retry_lease_asked_at: Option<Tick>,
    /// The lane that it runs in, while the site has two.
    pub lane: Lane,
    /// Whether it has had to leave the early lane, so that it must not go back.
    pub has_left_early: bool,
    /// Whether its reads have been counted as interest in other sites' early rows.
    pub has_shown_interest: bool,
    pub claim: Claim,
    pub late_claim: LateClaim,
    pub intent: IntentClaim,
    /// The stop at which the late clock will wait for it.
    pub turn: Option<Tick>,
    /// The same for the early clock, while the site has two lanes.
    pub early_turn: Option<Tick>,
    pub last_run: LastRun,
    /// The eager peers that its last run needed: a guess at what the next will.
    pub peers: Sites,
    /// The fragments that its last run in the early lane wrote: likewise a guess.
    pub early_writes: SmallVec<[Fragment; 4]>,
    /// The incomplete copy that it is waiting for, if that is what it is waiting for.
    pub limit: Option<Limit>,
    /// The first fence that it has met in the late lane, and whose that is.
    pub first_fence: Option<(SiteId, FenceId)>,
    pub waited_for: Vec<SiteId>,
    pub waited_read: Option<Box<WaitedRead>>,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::leader) enum State {
    /// Another thread is running it ahead.
    Prefetching,
    /// It has not run yet, and is in line to.
    Queued,
    /// The scheduler is looking at it now.
    Running,
    /// It runs again when the blocker is gone.
    Waiting(Blocker),
    /// It is running on another thread.
    InBackground,
}

/// What a request for a window keeps while it waits.
pub(in crate::leader) struct WindowWanted {
    pub locker: LockerId,
    pub rows: Vec<Bytes>,
    /// See [`Window::is_retry`].
    pub is_retry: bool,
    /// False once it has waited for a row, or has come too late for all of its window. It then says nothing of how long a phase must be.
    pub is_gauge: bool,
    /// Whether a window has closed without letting it in.
    pub is_left_behind: bool,
    /// The last stop at which its node had no room for it.
    pub kept_at_node: Option<Tick>,
    /// The first at which it has stood without its marks.
    pub first_stop: Option<Tick>,
    /// Set while its window is open at this tick, and it has not been let in.
    pub held_back_at: Option<Tick>,
    /// See [`Window::prelude`]. This is from 0 to 1.
    pub prelude: f32,
    /// A stop at which it need not wait for these partners' marks.
    pub head_start: Option<(Tick, Sites)>,
}

impl WindowWanted {
    pub fn new(Window { locker, rows, prelude, is_retry }: Window) -> Self {
        Self {
            locker,
            rows,
            is_retry,
            is_gauge: true,
            is_left_behind: false,
            kept_at_node: None,
            first_stop: None,
            held_back_at: None,
            prelude: f32::from(prelude.min(100)) / 100.0,
            head_start: None,
        }
    }

    /// The partners whose marks it does not wait for at `clock`.
    pub fn ahead_of(&self, clock: Tick) -> &[SiteId] {
        self.head_start.as_ref().filter(|(stop, _)| *stop == clock).map_or(&[], |(_, partners)| partners)
    }
}

impl Transaction {
    pub fn new((now, clock): (Moment, Tick), origin: Origin, forwarded: Forwarded, is_prefetched: bool) -> Self {
        let Forwarded { request, began, time_left, .. } = forwarded;
        // A block asks for a window because of a read that it has yet to make.
        let coming = request.window.as_ref().and(request.reliance.as_ref()).and_then(|it| it.reads.iter().next());
        let waited_read = coming.map(|(fragment, needed)| {
            Box::new(WaitedRead { fragment, needed: needed.cloned(), obstacle: Obstacle::Mark })
        });
        Self {
            origin,
            program: request.program,
            sender: request.sender,
            floor: request.freshness.floor(began),
            after: request.freshness.after.unwrap_or_default(),
            began,
            received: now,
            arrived: now,
            clock_at_receipt: clock,
            deadline: now + time_left,
            time_for_fencing: Duration::ZERO,
            has_timeout: request.timeout.is_some(),
            may_wait_for_room_until: now,
            is_retry: request.is_retry,
            awaits_standby: request.awaits_standby,
            reliance: request.reliance,
            window: request.window.map(|window| Box::new(WindowWanted::new(*window))),
            may_have_lost: request.confirmed.is_some() && matches!(request.queueing, Some(Queueing::Join(..))),
            confirmed: request.confirmed,
            wants_present: request.freshness.wants_present(),
            lease: request.lease.unwrap_or_default(),
            uses: request.uses.map(|uses| *uses).unwrap_or_default(),
            deferred: Vec::new(),
            is_prompt: request.is_prompt.is_some(),
            yields: request.yields,
            has_claims: request.has_claims.is_some(),
            must_find_rows: request.is_retry,
            gives_way_until: Moment::MAX,
            last_tries_to_await: LAST_TRIES_AWAITED_MAX,
            retry_lease_asked_at: None,
            queueing: request.queueing,
            lane: Lane::Late,
            has_left_early: false,
            has_shown_interest: false,
            claim: Claim::default(),
            late_claim: LateClaim::default(),
            intent: IntentClaim::default(),
            turn: None,
            early_turn: None,
            last_run: LastRun::default(),
            peers: Sites::new(),
            early_writes: SmallVec::new(),
            limit: None,
            first_fence: None,
            waited_for: Vec::new(),
            waited_read,
            state: if is_prefetched { State::Prefetching } else { State::Queued },
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Moves to `next`, and returns the state that it leaves.
    pub fn enter(&mut self, next: State) -> State {
        use State::*;
        let is_allowed = matches!(
            (&self.state, &next),
            (Prefetching, Queued)
                | (Queued | Waiting(_) | InBackground, Running)
                | (Running, Waiting(_) | InBackground)
        );
        assert!(is_allowed, "a transaction cannot go from {:?} to {next:?}", self.state);
        std::mem::replace(&mut self.state, next)
    }

    /// Forgets its runs, and puts it back in line.
    pub fn start_again(&mut self) {
        (self.lane, self.has_left_early, self.has_shown_interest) = (Lane::Late, false, false);
        (self.claim, self.late_claim, self.last_run, self.peers, self.early_writes) = Default::default();
        (self.limit, self.state) = (None, State::Queued);
    }

    /// Allows for time that is spent working rather than waiting. A client's own timeout covers both.
    pub fn extend_deadline(&mut self, span: Duration) {
        if !self.has_timeout {
            self.deadline = self.deadline + span;
        }
    }

    /// Counts a wait that has been allowed for, after all.
    pub fn shorten_deadline(&mut self, span: Duration) {
        if !self.has_timeout {
            self.deadline = self.deadline - span;
        }
    }

    /// It must wait for this incomplete copy.
    pub fn note_limit(&mut self, limit: Limit) {
        self.limit = Some(limit);
        self.note_waited_for(limit.writer);
    }

    pub fn note_waited_for(&mut self, site: SiteId) {
        if !self.waited_for.contains(&site) {
            self.waited_for.push(site);
        }
    }

    /// The block that it speaks for, if that is in the queues for rows.
    pub fn locker(&self) -> Option<LockerId> {
        self.queueing.as_ref().map(|&(Queueing::Join(locker, _) | Queueing::Leave(locker))| locker)
    }

    /// The block and its rows, if this is a request to queue for rows that were selected `FOR UPDATE`.
    pub fn joining(&self) -> Option<(LockerId, &[Bytes])> {
        if let Some(Queueing::Join(locker, keys)) = &self.queueing { Some((*locker, keys)) } else { None }
    }

    /// Whether it asks for a lease that keeps others off `key`, one of its rows.
    pub fn wants_alone(&self, key: &Bytes) -> bool {
        !self.uses.blind.contains(key) && !self.deferred.contains(key)
    }

    /// If it asks for the lease of a last try: the fragments that it must fence whole. The keys of new rows, and of entries in
    /// indexes, depend on values that the block has yet to read or send.
    pub fn leased_whole(&self, rehearsal: &Ran) -> Vec<Fragment> {
        let Some((_, rows)) = self.joining().filter(|_| self.is_last_try()) else { return Vec::new() };
        let fragments = rows.iter().chain(&rehearsal.discarded).map(|key| Fragment::of(key));
        let indexes = fragments.filter(|fragment| fragment.table.is_index());
        BTreeSet::from_iter(indexes.chain(rehearsal.discarded_additions.iter().copied())).into_iter().collect()
    }

    /// Whether its block has lost twice, and so asks for a lease of any length.
    pub fn is_last_try(&self) -> bool {
        self.is_retry && self.lease == Duration::MAX
    }
}
