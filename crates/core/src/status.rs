//! What a node tells its operator. Everything is by name, so it can be shown as it is.

use serde::{Deserialize, Serialize};
use tidemark_base::Mode;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub node: String,
    pub role: Role,
    /// Whether it counts toward its site's majority yet.
    pub voter: bool,
    /// Whether it has caught up since it started, and so answers clients.
    pub serving: bool,
    pub leader: Option<String>,
    pub term: u64,
    pub log_first: u64,
    pub log_last: u64,
    pub applied: u64,
    pub position: String,
    pub clock_lag_ms: u64,
    pub copies: Vec<CopyStatus>,
    /// The fences that this site has granted and that are not lifted.
    pub fences: Vec<FenceStatus>,
    /// Snapshots kept for stalled copies.
    pub pins: usize,
    /// Requests from this node's clients that have no outcome yet.
    pub requests_open: usize,
    /// The size of the stream that is kept for holders.
    pub stream_bytes: u64,
    /// From here on, known only to the leader.
    pub streams: Vec<StreamStatus>,
    pub left_behind: Vec<String>,
    pub transactions_waiting: usize,
    pub fences_asked: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    /// Restarted, and not yet trusted to vote.
    Recovering,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyStatus {
    /// `None` for the tables that the cluster file does not name.
    pub table: Option<String>,
    pub owner: String,
    pub mode: Mode,
    pub lag_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceStatus {
    pub writer: String,
    pub spans: usize,
    pub age_ms: u64,
}

/// This site's stream to one holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamStatus {
    pub holder: String,
    /// The relays in use; none if it goes direct.
    pub relays: Vec<String>,
    /// Whether it is going around relays that the plan gives it.
    pub bypassing: bool,
    pub reachable: bool,
    pub round_trip_ms: Option<f64>,
    /// How many numbers of the stream the holder has yet to confirm.
    pub unconfirmed: u64,
    pub reseeding: bool,
}
