//! One long transaction's part in the queue for memory.

use std::time::Duration;

use tidemark_base::{Lane, Moment, SiteId};
use tidemark_wire::promises::Sites;

use crate::leader::commit::transaction::{State, Transaction};
use crate::leader::commit::waiting::Blocker;

#[derive(Default)]
pub(super) struct Standing {
    /// Why its latest run got no memory, and when that ended.
    pub lack: Option<(Lack, Moment)>,
    /// That of its latest run.
    pub precedence: Precedence,
    /// Whether it has tried to pass, and did not fit or needed another site.
    pub has_passed_in_vain: bool,
    /// What it last waited for while it had memory, from when and until when.
    pub wait: Option<(Awaited, Moment, Moment)>,
    /// The waits in vain that it has queued behind: for how long in all, and until when.
    pub sat_through: Vec<(Awaited, Duration, Moment)>,
}

/// Whether a run may take memory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Precedence {
    #[default]
    InTurn,
    /// It may use what an older transaction cannot use yet, but not keep that through a wait for another site.
    Passes,
    /// It must leave the memory to an older transaction.
    GivesWay,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lack {
    PoolWasFull,
    GaveWay,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Awaited {
    Copy(SiteId),
    Grants(Sites),
    Catalog(SiteId),
    Clock(Lane),
}

impl Standing {
    /// One that has passed lets no others pass, or the queue might never move.
    pub fn waits_in_turn(&self) -> bool {
        self.wait.is_some() && self.precedence == Precedence::InTurn
    }
}

impl Awaited {
    pub fn by(it: &Transaction) -> Option<Self> {
        let State::Waiting(blocker) = it.state() else { return None };
        match *blocker {
            Blocker::Grants(_) | Blocker::Ping => Some(Self::Grants(it.peers.clone())),
            Blocker::CatalogFence(site, _) => Some(Self::Catalog(site)),
            _ if let Some(limit) = it.limit => Some(Self::Copy(limit.writer)),
            Blocker::Clock(_) | Blocker::LateClock(_) => Some(Self::Clock(it.lane)),
            _ => None,
        }
    }
}
