//! What only a site's leader knows: its streams, clocks and transactions.

use serde::{Deserialize, Serialize};

/// Empty at any other node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub streams: Vec<StreamStatus>,
    #[serde(default)]
    pub detours: Vec<DetourStatus>,
    pub clock_offsets: Vec<ClockOffset>,
    pub left_behind: Vec<String>,
    pub transactions_waiting: usize,
    pub fences_asked: usize,
    /// Those of them that are standing fences.
    #[serde(default)]
    pub fences_standing: usize,
    /// Refused since it began to lead, because it could not have run them in time.
    pub transactions_shed: u64,
    pub tides: TideStatus,
    pub lanes: LaneStatus,
}

/// A site whose link with this one is down, and that is reached through others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetourStatus {
    pub site: String,
    pub through: Vec<String>,
}

/// How the site uses its lanes. The counts are of commits since the leader began to lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneStatus {
    pub has_late_lane: bool,
    /// How far ahead of the time the early clocks at the top of the order run.
    pub lead_ms: u64,
    /// The tables that it writes in its late lane. Their indexes go with them, and all other tables are early.
    pub late_tables: Vec<LateTable>,
    /// The tables of the cluster file whose writes are answered without waiting for holders, with one lane or two.
    #[serde(default)]
    pub unawaited_tables: Vec<String>,
    /// The commits of the last ten seconds, and the share of them that was local, if there were any.
    pub recent_commits: u64,
    pub recent_local_share: Option<f64>,
    /// Commits that waited for no other site, and whose answers did not wait for the present.
    pub local_commits: u64,
    /// Commits in the early lane, while there was a late one.
    pub early_commits: u64,
    /// Commits in the late lane that waited for a fence of their own to start.
    pub fenced_commits: u64,
    /// All other commits: they waited for another site.
    pub waiting_commits: u64,
    /// Commits, among those that waited, for which the late clock stood still.
    pub turns_taken: u64,
    /// Blocks that waited for a window before they began, those that wrote and ended within it, and those that it closed on.
    #[serde(default)]
    pub windows_given: u64,
    #[serde(default)]
    pub window_commits: u64,
    #[serde(default)]
    pub windows_missed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LateTable {
    pub name: String,
    /// Whether the site promises a summary of its rows, which other sites' writers can then read without waiting.
    pub has_summary: bool,
}

/// How far this leader's wall clock is ahead of another site's leader's. It is negative if it is behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClockOffset {
    pub site: String,
    pub ahead_ms: f64,
}

/// How hot rows are taking turns. The counts are since the leader began to lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TideStatus {
    pub period_ms: u64,
    /// Tides at which it held its clock for its own transactions, and those at which it then gave up.
    pub holds: u64,
    pub holds_expired: u64,
    pub postponements: u64,
    /// Its standing fences that are open now, and how often one has had to close.
    pub fences_open: usize,
    pub fences_closed: u64,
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

impl LaneStatus {
    /// The share of local commits among the recent commits of several sites, if there were any.
    pub fn recent_local_share_of<'a>(sites: impl Iterator<Item = &'a Self>) -> Option<f64> {
        let (mut commits, mut local) = (0.0, 0.0);
        for site in sites {
            commits += site.recent_commits as f64;
            local += site.recent_commits as f64 * site.recent_local_share.unwrap_or(0.0);
        }
        (commits > 0.0).then(|| local / commits)
    }
}
