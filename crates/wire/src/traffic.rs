//! What sites tell each other so that they can choose lanes: samples of their writers, and the choice itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{LayoutId, Position, Summary, TableId, adapter};

use crate::stream::ChangeNumber;

/// Tables for the late lane, each with the summary that other sites' writers may rely on, if any.
pub type LateTables = BTreeMap<TableId, Option<Summary>>;

/// For some tables, whether they are unawaited: whether their writes are answered without waiting for holders.
pub type Verdicts = BTreeMap<LayoutId, bool>;

/// For some summaries of such tables, whether they change so seldom that those changes should wait all the same.
pub type SummaryVerdicts = BTreeMap<(TableId, Summary), bool>;

/// Which tables all sites should write in their late lanes. Sites pass on the newest that they know. While they disagree
/// they are safe, but slow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LaneChoice {
    /// When and where it was made.
    #[n(0)]
    pub made: Position,
    /// With none, sites should have one lane.
    #[cbor(n(1), with = "adapter")]
    pub late: Arc<LateTables>,
    /// Summaries that writers read. Sites should count how often their writes change each.
    #[cbor(n(2), with = "adapter")]
    pub candidates: Arc<Vec<(TableId, Summary)>>,
    /// What the samples have shown, with one lane or two.
    #[n(3)]
    pub sampled: Option<Verdicts>,
    /// Set once `late` rests on samples of writers that read other sites' rows. Until then any site may bring it in line with its catalog.
    #[n(4)]
    pub is_measured: Option<bool>,
    /// The change of the schema by which that was last done. A site with an older schema leaves the choice alone.
    #[n(5)]
    pub foreseen_by: Option<ChangeNumber>,
    /// Sites should count how often their writes change each of these too. From format 12.
    #[n(6)]
    pub steady: Option<SummaryVerdicts>,
    /// By how many steps the late lane's phases are longer than the links call for. From format 12.
    #[n(7)]
    pub stretch: Option<u8>,
}

pub const STRETCH_MAX: u8 = 2;

/// For each stretch: how many blocks would have ended within their windows with that one, and with no less.
pub type StretchesNeeded = [u32; STRETCH_MAX as usize + 1];

impl LaneChoice {
    pub fn stretch(&self) -> u8 {
        self.stretch.unwrap_or(0).min(STRETCH_MAX)
    }
}

/// One site's writers over about a second. All counts are estimates from a sample.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Traffic {
    /// The choice that the site had.
    #[n(0)]
    pub choice: Position,
    #[n(1)]
    pub shapes: BTreeMap<Shape, u32>,
    /// For each table and [`Summary::pattern`]: a summary that covers all the reads of other sites' rows that had it.
    #[n(2)]
    pub needs: BTreeMap<(TableId, Summary), Summary>,
    /// For each candidate: how many transactions changed it, and how many wrote its table.
    #[n(3)]
    pub changes: SummaryChanges,
    /// Whether the sender has it from another site.
    #[cbor(n(4), default)]
    pub is_passed_on: bool,
    /// As `changes`, for [`LaneChoice::steady`], and for the empty summary of each table that others read. From format 12.
    #[n(5)]
    pub summary_changes: Option<SummaryChanges>,
    /// These are not sampled. From format 12.
    #[n(6)]
    pub stretches_needed: Option<StretchesNeeded>,
}

pub type SummaryChanges = BTreeMap<(TableId, Summary), (u32, u32)>;

/// What a transaction did, as far as that decides its lane and its wait. Each list is sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Shape {
    #[n(0)]
    pub writes: Vec<TableId>,
    /// The tables of which it read only rows that no other site writes.
    #[n(1)]
    pub own_reads: Vec<TableId>,
    #[n(2)]
    pub remote_reads: Vec<RemoteRead>,
    #[n(3)]
    pub has_eager_peers: bool,
    /// Whether it is the COMMIT of a block that has selected rows `FOR UPDATE`.
    #[n(4)]
    pub holds_rows: bool,
    /// The tables in which it wrote rows that other sites' writers may read.
    #[cbor(n(5), default)]
    pub shared_writes: Vec<LayoutId>,
}

/// A transaction's reads of one table's rows that other sites write.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct RemoteRead {
    #[n(0)]
    pub table: TableId,
    /// The [`Summary::pattern`] of what it needed, or `None` for whole rows.
    #[n(1)]
    pub pattern: Option<Summary>,
    #[n(2)]
    pub has_several_writers: bool,
    #[n(3)]
    pub is_on_backedge: bool,
}
