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
    /// Whether its latest run was to leave the memory to an older transaction.
    pub gives_way: bool,
    /// What it last waited for while it had memory, from when and until when.
    pub wait: Option<(Awaited, Moment, Moment)>,
    /// The waits in vain that it has queued behind: for how long in all, and until when.
    pub sat_through: Vec<(Awaited, Duration, Moment)>,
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
