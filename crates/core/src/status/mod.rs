//! What a node tells its operator. Everything is by name, so it can be shown as it is.

mod copies;
mod feeds;
mod forwarding;
mod leading;
mod names;
mod outages;
mod placement;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{Format, Formats};

pub use self::copies::{CopyStatus, FenceStatus};
pub use self::feeds::{FeedStatus, SlotStatus};
pub use self::forwarding::ForwardingStatus;
pub use self::leading::{ClockOffset, DetourStatus, LaneStatus, LateTable, LeaderStatus, StreamStatus, TideStatus};
pub use self::outages::OutageStatus;
pub use self::placement::{ChangeStatus, PlacementStatus};
use crate::{ComparisonStatus, Role};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub node: String,
    /// The one in force, as far as this node knows. It and the next are zero for a release from before rolling upgrades.
    #[serde(default)]
    pub format: Format,
    #[serde(default)]
    pub formats_known: Formats,
    pub role: Role,
    /// Whether it counts toward its site's majority yet.
    pub voter: bool,
    /// Whether it has caught up since it started, and so answers clients.
    pub serving: bool,
    /// What the site is waiting for, and what an operator can do, if it will not get well by itself.
    pub advice: Option<String>,
    /// While it takes no writes because all its site's nodes have restarted: the sites that have yet to answer.
    #[serde(default)]
    pub awaits_after_restart: Option<Vec<String>>,
    /// Whether a graceful stop has done all that it can, so that the process may end.
    pub has_stopped: bool,
    pub leader: Option<String>,
    pub term: u64,
    pub log_first: u64,
    pub log_last: u64,
    pub applied: u64,
    pub position: String,
    pub clock_lag_ms: u64,
    /// How far this machine's wall clock is behind the time that the cluster keeps, which follows the fastest clock.
    pub wall_clock_behind_ms: f64,
    pub copies: Vec<CopyStatus>,
    /// The fences that this site has granted and that are not lifted.
    pub fences: Vec<FenceStatus>,
    /// Snapshots kept for stalled copies, and for those that differ from their owner's.
    pub pins: usize,
    /// Requests from this node's clients that have no outcome yet.
    pub requests_open: usize,
    #[serde(default)]
    pub forwarding: ForwardingStatus,
    /// The size of the stream that is kept for holders.
    pub stream_bytes: u64,
    #[serde(default)]
    pub feeds: FeedStatus,
    /// Large updates whose pieces are coming, and which have not committed yet.
    pub updates_staged: usize,
    /// How much of the committed large updates is still read from memory, because the store does not have it yet.
    pub uninstalled_bytes: usize,
    pub storage: StorageStatus,
    pub comparison: ComparisonStatus,
    pub placement: PlacementStatus,
    #[serde(flatten)]
    pub outages: OutageStatus,
    #[serde(flatten)]
    pub leading: LeaderStatus,
}

/// The little of a node's state that explains a stall. Unlike a [`Status`], it is cheap enough to take many times a second.
#[derive(Clone, Debug, Default)]
pub struct Pulse {
    /// At the leader: how long its oldest entry has waited for a majority.
    pub commit_wait: Duration,
    /// The member, or at the leader also the site, whose answer is the most overdue, and by how much. One that has been silent
    /// for some seconds no longer counts.
    pub overdue_peer: Option<(String, Duration)>,
    /// How far the site's present is behind the time.
    pub clock_lag: Duration,
    /// Those that are open at the leader, or else at this node.
    pub transactions: usize,
}

/// How a node's own disk is doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StorageStatus {
    /// Whether its log or its store has stopped taking writes, while those of other members go on.
    pub hung: bool,
    /// Whether its store was damaged or has fallen behind its log, and has yet to be made whole.
    pub rebuilding: bool,
    /// The member from which it is fetching a snapshot.
    pub snapshot_from: Option<String>,
    /// Whether it keeps damaged data that its site is not yet known to have.
    pub set_aside: bool,
    /// How often it has found damage since it started.
    pub damage_found: u64,
}
