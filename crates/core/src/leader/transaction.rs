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

use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Moment, Position, SiteId, Tick};

use super::fences::Claim;
use super::last_run::LastRun;
use super::waiting::Blocker;
use crate::message::{Forwarded, Origin};
use crate::site::Limit;
use crate::stream::Sites;
use crate::{Party, Queueing};

pub(super) struct Transaction {
    pub origin: Origin,
    pub program: Bytes,
    /// It must run after this position.
    pub floor: Position,
    /// When the client sent it, in the time that the sites share.
    pub began: Tick,
    pub arrived: Moment,
    pub deadline: Moment,
    /// Whether the deadline is the client's own, which bounds computing as well as waiting.
    pub has_timeout: bool,
    pub queueing: Option<Queueing>,
    pub claim: Claim,
    pub last_run: LastRun,
    /// The eager peers that its last run needed: a guess at what the next will.
    pub peers: Sites,
    /// The incomplete copy that it is waiting for, if that is what it is waiting for.
    pub limit: Option<Limit>,
    pub waited_for: Vec<SiteId>,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum State {
    /// Another thread is bringing its rows into the cache.
    Prefetching,
    /// It has not run yet, and is in line to.
    Queued,
    /// The scheduler is looking at it now.
    Running { is_first: bool },
    /// It runs again when the blocker is gone.
    Waiting(Blocker),
    /// It is running on another thread.
    InBackground,
}

impl Transaction {
    pub fn new(now: Moment, origin: Origin, forwarded: Forwarded, is_prefetched: bool) -> Self {
        let Forwarded { request, began, patience, .. } = forwarded;
        Self {
            origin,
            program: request.program,
            floor: request.freshness.floor(began),
            began,
            arrived: now,
            deadline: now + patience,
            has_timeout: request.timeout.is_some(),
            queueing: request.queueing,
            claim: Claim::default(),
            last_run: LastRun::default(),
            peers: Sites::new(),
            limit: None,
            waited_for: Vec::new(),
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
                | (Queued, Running { is_first: true })
                | (Waiting(_) | InBackground, Running { is_first: false })
                | (Running { .. }, Waiting(_) | InBackground)
        );
        assert!(is_allowed, "a transaction cannot go from {:?} to {next:?}", self.state);
        std::mem::replace(&mut self.state, next)
    }

    /// Allows for time that is spent working rather than waiting. A client's own timeout covers both.
    pub fn extend_deadline(&mut self, span: Duration) {
        if !self.has_timeout {
            self.deadline = self.deadline + span;
        }
    }

    /// The block and its rows, if this is a request to queue for rows that were selected `FOR UPDATE`.
    pub fn joining(&self) -> Option<(Party, &[Bytes])> {
        if let Some(Queueing::Join(party, keys)) = &self.queueing { Some((*party, keys)) } else { None }
    }
}
