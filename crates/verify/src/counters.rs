//! The part of a record that is about the two lanes: counters, predicates on them, and what `status` said of the lanes.
//!
//! Every read of a list needs the whole row, so the lists alone would never give a table a summary. These transactions
//! are shaped like bookings instead. Most only ask whether another owner's counter is above some number, and then change
//! a counter of their own. A row has a key, the counter `free`, and the id of its last writer.

use serde::{Deserialize, Serialize};

use crate::record::{FragmentIndex, Id, NodeIndex, Outcome, Time};

/// Written by most transactions, and mostly read through predicates. It suits the late lane.
pub const STOCK: &str = "verify_stock";
/// Seldom written, and read whole. It suits the early lane.
pub const PLANS: &str = "verify_plans";
/// The keys below this start with a counter of 1, and keep selling out. The others start far from 0.
pub const SCARCE_KEYS: i64 = 2;

/// One query string, or a block.
#[derive(Clone, Serialize, Deserialize)]
pub struct CounterAttempt {
    /// All attempts at one request share it.
    pub id: Id,
    /// Each with its fragment, among the layout's `counters`.
    pub steps: Vec<(FragmentIndex, CounterAction)>,
    pub repeat: bool,
    /// Whether it is a block under `tidemark.counters`, which writes back what it has computed. It is judged as the additions that it
    /// meant, and only by the sign of each `free` that it was shown in the stock.
    #[serde(default)]
    pub writes_back: bool,
    pub node: NodeIndex,
    pub start: Time,
    pub end: Time,
    /// A commit has only its view.
    pub outcome: Outcome,
    /// The rows of each step.
    pub results: Vec<Vec<Vec<i64>>>,
}

/// Ranges include both ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CounterAction {
    /// Returns only the keys of the rows that have at least this much.
    AtLeast {
        from: i64,
        to: i64,
        free: i64,
    },
    Read {
        key: i64,
    },
    /// Returns the keys and the counters, but not their writers.
    Look {
        from: i64,
        to: i64,
    },
    /// Stops at 0. If there is no row, it makes one with [`first_count`] instead. Returns the row.
    Add {
        key: i64,
        amount: i64,
    },
    /// Always comes with an [`Self::Add`], by which its transaction can be traced. Returns the row.
    Delete {
        key: i64,
    },
}

/// One fragment's whole change feed at one node, read after all else has ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct CounterFeed {
    pub fragment: FragmentIndex,
    pub node: NodeIndex,
    pub changes: Vec<CounterChange>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CounterChange {
    pub seq: u64,
    pub position: String,
    pub key: i64,
    /// None for a delete.
    pub row: Option<Counter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counter {
    pub free: i64,
    pub writer: Id,
}

/// What one site's leader said of its lanes. The counts are since it began to lead.
#[derive(Clone, Serialize, Deserialize)]
pub struct LaneSample {
    pub time: Time,
    pub site: String,
    pub term: u64,
    pub lanes: Lanes,
    /// It was asked then, and had answered by `time`.
    #[serde(default)]
    pub asked: Time,
    #[serde(default)]
    pub suspended: Vec<String>,
    #[serde(default)]
    pub witnesses: Vec<String>,
    #[serde(default)]
    pub carried: Vec<String>,
}

/// As in `tidemark status --json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lanes {
    pub has_late_lane: bool,
    pub late_tables: Vec<serde_json::Value>,
    pub local_commits: u64,
    pub early_commits: u64,
    pub fenced_commits: u64,
    pub turns_taken: u64,
    #[serde(default)]
    pub windows_given: u64,
    #[serde(default)]
    pub window_commits: u64,
}

pub fn first_count(key: i64) -> i64 {
    if key < SCARCE_KEYS { 1 } else { 100_000 }
}

impl CounterAttempt {
    /// The fragments that it changes if it commits.
    pub fn added_to(&self) -> impl Iterator<Item = FragmentIndex> {
        let adds = self.steps.iter().filter(|(_, action)| matches!(action, CounterAction::Add { .. }));
        adds.map(|(fragment, _)| *fragment)
    }

    /// Where its client was told that it stands.
    pub fn position(&self) -> Option<&str> {
        let Outcome::Committed(commit) = &self.outcome else { return None };
        Some(&commit.view.as_ref()?.position)
    }
}
