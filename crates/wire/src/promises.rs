//! What a writer has promised its holders: its marks, its late fragments and its fences.
//!
//! The read rule and the write rule, which give these their meaning, are in `core/src/rules.rs`.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use smallvec::SmallVec;
use tidemark_base::{Fragment, Keys, Lane, Position, SiteId, Span, Summary, Tick, adapter};
use tidemark_consensus::Term;

/// What one writer has promised about its future writes. A site also keeps what it has promised itself: the write rule
/// holds it to that, and its early lane reads by it as if the late lane were another writer.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct Promises {
    #[n(0)]
    pub marks: Marks,
    /// The fragments that it writes in its late lane. All others are early.
    #[cbor(n(1), with = "adapter")]
    pub late: Arc<BTreeMap<Fragment, LateFragment>>,
    /// The fences that are not lifted. Among a site's own promises, only those that it has announced.
    #[cbor(n(2), with = "adapter")]
    pub fences: Arc<Vec<Fence>>,
    #[n(3)]
    pub prepared: Option<PreparedRows>,
    #[cbor(n(4), with = "adapter", default)]
    pub panel: Option<Arc<Panel>>,
}

/// The rows of a transaction that changes the schema, while the sites have yet to decide it. They may still be written at
/// `position`, whatever the marks say, so nobody may read them from there on: not even their own site. Unlike a fence, this
/// outlasts the leader that made it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct PreparedRows {
    #[n(0)]
    pub position: Position,
    /// Rising, and disjoint.
    #[cbor(n(1), with = "adapter")]
    pub spans: Arc<[Span]>,
}

/// A fence as its holder knows it: from `start` on, the holder will not read `spans` until the writer lifts it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Fence {
    #[n(0)]
    pub id: FenceId,
    #[n(1)]
    pub start: Position,
    #[cbor(n(2), with = "adapter")]
    pub spans: Arc<[Span]>,
    #[n(3)]
    pub kind: FenceKind,
}

/// An owner's promise to tell these witnesses before it makes any change that other sites' writers could notice.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Panel {
    #[n(0)]
    pub id: FenceId,
    /// The number of the only placement under which its word is taken.
    #[n(1)]
    pub placement: u32,
    #[cbor(n(2), with = "adapter")]
    pub witnesses: Sites,
    /// Those that are open. Only the owner and the witnesses hear of them.
    #[n(3)]
    pub intents: Vec<Intent>,
}

/// Says that these keys may be about to change. It stops no reader.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Intent {
    #[n(0)]
    pub id: FenceId,
    #[cbor(n(1), with = "adapter")]
    pub spans: Arc<[Span]>,
    /// At the owner: each witness that has it, after how far that witness had vouched by then. Rising.
    #[n(2)]
    pub receipts: Vec<(Tick, SiteId)>,
}

pub type Sites = SmallVec<[SiteId; 8]>;

/// A writer's marks. They never go back, and none is above the next: `late <= summary <= early`. With one lane, all three
/// are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Marks {
    /// It commits nothing more at or before this tick.
    #[n(0)]
    pub late: Tick,
    /// It changes no summary of a late fragment at or before this tick, except behind a fence.
    #[n(1)]
    pub summary: Tick,
    /// It writes no early fragment at or before this tick, except behind a fence.
    #[n(2)]
    pub early: Tick,
}

/// The terms on which a writer writes a fragment in its late lane. Every holder then goes by the late and summary marks
/// for it, on a backedge too.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LateFragment {
    /// Names one stay in the late lane, in the holders' grants.
    #[n(0)]
    pub id: FenceId,
    /// The writer does not write it before this tick.
    #[n(1)]
    pub from: Tick,
    /// The holders on a backedge that have yet to grant a start. Nor does it write it before they all have.
    #[cbor(n(2), with = "adapter")]
    pub missing: Sites,
    #[n(3)]
    pub summary: Option<Summary>,
}

/// What a fence is for. It tells a holder how to wait, and does not bear on safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum FenceKind {
    /// For one transaction in the early lane.
    #[n(0)]
    Early,
    /// For all of a fragment's writers in the early lane. It is postponed again and again.
    #[n(1)]
    Standing,
    /// For transactions in the late lane.
    #[n(2)]
    Late,
    /// The same, for one that has moved there only because another's late fence was in its way.
    #[n(3)]
    Displaced,
}

/// Unique among one writer's fences, across failovers too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct FenceId {
    #[n(0)]
    pub term: Term,
    #[n(1)]
    pub serial: u64,
}

impl FenceId {
    /// Stands for [`PreparedRows`] where a fence is named. No leader has this term.
    pub const PREPARED: Self = Self { term: Term(0), serial: u64::MAX };
}

impl Panel {
    /// How many receipts a change needs. With an even number of witnesses it is the smaller half, so that the owner
    /// outlasts the loss of one of two.
    pub fn receipts_needed(&self) -> usize {
        self.witnesses.len().div_ceil(2).max(1)
    }

    /// How many vouches a read needs. Any so many share a witness with any that have given enough receipts.
    pub fn vouches_needed(&self) -> usize {
        self.witnesses.len() / 2 + 1
    }

    pub fn intent(&self, id: FenceId) -> Option<&Intent> {
        self.intents.iter().find(|intent| intent.id == id)
    }

    pub fn is_well_formed(&self) -> bool {
        self.intents.iter().flat_map(|intent| intent.spans.iter()).all(has_fragment)
    }
}

impl PreparedRows {
    /// The last position at which the rows may be read.
    pub fn readable_through(&self) -> Position {
        self.position.previous()
    }

    pub fn overlaps(&self, keys: Keys) -> bool {
        let (Keys::One(start) | Keys::Span(start, _)) = keys;
        self.spans.get(self.spans.partition_point(|span| &span.end[..] <= start)).is_some_and(|it| keys.overlaps(it))
    }
}

impl Marks {
    pub fn all(mark: Tick) -> Self {
        Self { late: mark, summary: mark, early: mark }
    }

    pub fn raised_to(self, other: Self) -> Self {
        let Self { late, summary, early } = other;
        Self { late: self.late.max(late), summary: self.summary.max(summary), early: self.early.max(early) }
    }

    /// The tick at or before which the writer commits nothing more in `lane`.
    pub fn of_lane(self, lane: Lane) -> Tick {
        if lane == Lane::Late { self.late } else { self.early }
    }
}

impl Fence {
    pub fn bytes(&self) -> usize {
        64 + self.spans.iter().map(|span| span.start.len() + span.end.len()).sum::<usize>()
    }
}

impl FenceKind {
    pub fn lane(self) -> Lane {
        if matches!(self, Self::Late | Self::Displaced) { Lane::Late } else { Lane::Early }
    }
}

impl Promises {
    /// Every position at which these promises now stop some read. Whatever is still to come is after the lowest.
    /// `is_lazy` says whether any fragment of the writer's comes by a lazy edge.
    pub fn stops(&self, is_lazy: bool) -> impl Iterator<Item = Position> {
        let of_late =
            |late: &LateFragment| [self.marks.late, self.marks.summary].map(|it| it.max(late.from.previous()));
        let marks = self.late.values().flat_map(of_late).chain(is_lazy.then_some(self.marks.early));
        let prepared = self.prepared.as_ref().map(PreparedRows::readable_through);
        marks.map(Position::end_of).chain(self.fences.iter().map(|fence| fence.start)).chain(prepared)
    }

    /// Only those that bear on the fragments for which `is_held` holds.
    pub fn concerning(&self, is_held: impl Fn(Fragment) -> bool) -> Self {
        let late = self.late.iter().filter(|(fragment, _)| is_held(**fragment)).map(|(&it, late)| (it, late.clone()));
        let fences = self.fences.iter().filter(|fence| fence.spans.iter().any(|span| is_held(span.fragment())));
        let prepared = self.prepared.clone().filter(|rows| rows.spans.iter().any(|span| is_held(span.fragment())));
        Self {
            marks: self.marks,
            late: Arc::new(late.collect()),
            fences: Arc::new(fences.cloned().collect()),
            prepared,
            panel: self.panel.clone(),
        }
    }

    pub fn fence(&self, id: FenceId) -> Option<&Fence> {
        self.fences.iter().find(|fence| fence.id == id)
    }
}

pub(crate) fn has_fragment(span: &Span) -> bool {
    span.start.len() >= Fragment::BYTES
}
