//! What `/status` answers: the core's status, and what only its driver knows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::Status;

use super::RecentWrites;
use crate::release::Release;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub core: Status,
    pub pid: u32,
    /// Of the program.
    pub version: String,
    /// A node of d723344f does not say.
    pub commit: Option<String>,
    /// `None` without TLS.
    pub certificates: Option<Expiries>,
    /// The step of `deploy --rotate` whose files the node goes by, until the last.
    pub rotation: Option<String>,
    #[serde(default)]
    pub memory_budget_bytes: u64,
    /// When `tidemark backup` last said that it had saved this site, in seconds since 1970. It is 0 if it has not since the node started.
    #[serde(default)]
    pub last_backup: u64,
    /// `None` without a `[backup]`.
    pub backup: Option<tidemark_archive::BackupStatus>,
    pub uptime_seconds: u64,
    pub client_connections: usize,
    /// The nodes that this one has sent to or heard from.
    pub peers: Vec<PeerStatus>,
    pub disk: DiskStatus,
    pub scrub: ScrubStatus,
    /// How many the flight recorder has seen since the node started, by cause.
    pub stalls: BTreeMap<String, u64>,
    #[serde(default)]
    pub recent_writes: RecentWrites,
    /// The indexes that this site goes without, since they cannot hold one of an owner's rows. Each has that owner.
    #[serde(default)]
    pub failed_indexes: Vec<(String, String)>,
}

impl NodeStatus {
    pub fn release(&self) -> Release<'_> {
        Release { version: &self.version, commit: self.commit.as_deref().unwrap_or("unknown") }
    }
}

/// When the certificates that the node uses expire, in seconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Expiries {
    /// The first to expire, if clients are shown another.
    pub node: u64,
    /// The last to expire, if the node trusts several while one replaces another.
    pub authority: u64,
}

impl Expiries {
    pub fn first_expiry(self) -> u64 {
        self.node.min(self.authority)
    }
}

/// How far the node has got, since it started, with reading its own files back. What that finds is in `storage`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ScrubStatus {
    pub bytes: u64,
    pub passes: u64,
    /// The time since a pass ended, or else since the node started. `None` if scrubbing is turned off.
    pub age_seconds: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub node: String,
    /// Whether the connection that carries this node's messages to the peer is up. An injected cut does not show.
    pub connected: bool,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub bytes_queued: u64,
    /// For lack of a connection or of room in its queue.
    pub messages_dropped: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskStatus {
    pub free_bytes: u64,
    /// Whether writes are being refused for lack of space.
    pub full: bool,
}
