//! What sites tell each other so that they can choose lanes: samples of their writers, and the choice itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Position, Summary, TableId};

/// Tables for the late lane, each with the summary that other sites' writers may rely on, if any.
pub type LateTables = BTreeMap<TableId, Option<Summary>>;

/// Which tables all sites should write in their late lanes. Sites pass on the newest that they know. While they disagree
/// they are safe, but slow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneChoice {
    /// When and where it was made.
    pub made: Position,
    /// With none, sites should have one lane.
    pub late: Arc<LateTables>,
    /// Summaries that writers read. Sites should count how often their writes change each.
    pub candidates: Arc<Vec<(TableId, Summary)>>,
}

/// One site's writers over about a second. All counts are estimates from a sample.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// The choice that the site had.
    pub choice: Position,
    pub shapes: BTreeMap<Shape, u32>,
    /// For each table and [`Summary::pattern`]: a summary that covers all the reads of other sites' rows that had it.
    pub needs: BTreeMap<(TableId, Summary), Summary>,
    /// For each candidate: how many transactions changed it, and how many wrote its table.
    pub changes: BTreeMap<(TableId, Summary), (u32, u32)>,
}

/// What a transaction did, as far as that decides its lane and its wait. Each list is sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shape {
    pub writes: Vec<TableId>,
    /// The tables of which it read only rows that no other site writes.
    pub own_reads: Vec<TableId>,
    pub remote_reads: Vec<RemoteRead>,
    pub has_eager_peers: bool,
    /// Whether it is the COMMIT of a block that has selected rows `FOR UPDATE`.
    pub holds_rows: bool,
}

/// A transaction's reads of one table's rows that other sites write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RemoteRead {
    pub table: TableId,
    /// The [`Summary::pattern`] of what it needed, or `None` for whole rows.
    pub pattern: Option<Summary>,
    pub has_several_writers: bool,
    pub is_on_backedge: bool,
}
