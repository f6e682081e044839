//! A site's stream: its committed updates, in position order within each lane, and among them its notices about
//! fences and lanes.
//!
//! Each log entry that has something to tell other sites makes one numbered [`Record`]. Only the writer keeps the
//! stream. A holder takes a [`Packet`] only if it follows on from what the holder has, so any route is safe, and so is
//! losing, repeating or reordering packets.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{
    Fragment, LayoutId, Moment, Operation, Placement, Plan, Position, Rank, Sequence, SiteId, Span, Tick, adapter,
};
use tidemark_consensus::Term;

use crate::bookmark::Bookmark;
use crate::piece::{COUNT_MAX, FragmentSummary, Manifest, Piece, StageId};
pub use crate::places::{FeedEnd, FormerFeed, Tenure};
use crate::promises::{Fence, FenceId, FenceKind, LateFragment, Marks, PreparedRows, Promises, Sites};
use crate::records::Records;
pub use crate::witness::StreamNumber;
use crate::witness::Witnessing;

/// Changes of the schema are numbered from 1, without gaps. As a site's state, 0 means that it has adopted none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct ChangeNumber(pub u64);

impl ChangeNumber {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Drawn at random when a site first starts. A site that has lost every disk draws another, and so cannot pass off
/// its new stream as the old one. A site that was founded later has a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct StreamId(pub u64);

impl StreamId {
    /// The wall clock in milliseconds, and then 20 random bits.
    pub fn new(wall: Tick, random: u64) -> Self {
        Self((wall.0 / 1000) << 20 | random >> 44)
    }
}

/// A secret for stamps. A site's own never leaves it, and its old disks have it too.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(transparent)]
pub struct StreamKey(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// What only a site with its [`StreamKey`] can make of a record's number and tenure. A holder shows it, to prove that the site
/// once made that record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Stamp(pub u64);

#[derive(Clone, Debug, Encode, Decode)]
pub struct Record {
    #[n(0)]
    pub number: StreamNumber,
    #[cbor(n(1), decode_with = "adapter::list")]
    pub items: Vec<Item>,
    /// They bind all that the writer commits after this record.
    #[n(2)]
    pub marks: Marks,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Item {
    /// For every holder of each row.
    #[n(0)]
    Update(#[n(0)] Update),
    #[n(1)]
    Notice {
        #[cbor(n(0), with = "adapter")]
        to: Sites,
        #[n(1)]
        notice: Notice,
        /// The rank with which the writer's fences start. Its holders may not have the same placement yet.
        #[cbor(n(2), default)]
        rank: Rank,
    },
    /// Part of a large update that has not committed yet, for every holder of its fragment.
    #[n(2)]
    Piece {
        #[n(0)]
        stage: StageId,
        #[n(1)]
        piece: Piece,
    },
    /// These pieces will never be committed.
    #[n(3)]
    Discard {
        #[n(0)]
        stage: StageId,
        #[n(1)]
        fragments: Vec<Fragment>,
    },
}

/// What one transaction wrote.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Update {
    #[n(0)]
    pub position: Position,
    #[cbor(n(1), decode_with = "adapter::list")]
    pub writes: Vec<Write>,
    /// The rest of its writes, if they have gone ahead in pieces. Writes to the schema never do.
    #[n(2)]
    pub manifest: Option<Box<Manifest>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Write {
    #[cbor(n(0), with = "adapter")]
    pub key: Bytes,
    #[n(1)]
    pub operation: Operation,
    /// The row's `_version` afterwards.
    #[n(2)]
    pub number: u64,
    /// Empty for a delete.
    #[cbor(n(3), with = "adapter")]
    pub value: Bytes,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum Notice {
    /// Asks for a fence that starts no earlier than `wanted`.
    #[n(0)]
    Ask {
        #[n(0)]
        fence: FenceId,
        #[cbor(n(1), with = "adapter")]
        spans: Arc<[Span]>,
        #[n(2)]
        wanted: Tick,
        #[n(3)]
        kind: FenceKind,
    },
    /// Tells of a fence that needs no grant, because it starts above the writer's marks. No holder may move its start.
    #[n(1)]
    Announce {
        #[n(0)]
        fence: FenceId,
        #[cbor(n(1), with = "adapter")]
        spans: Arc<[Span]>,
        #[n(2)]
        start: Tick,
        /// Whether its kind is [`FenceKind::Displaced`], and not [`FenceKind::Late`].
        #[n(3)]
        is_displaced: bool,
    },
    /// The answer to `Ask` or `MoveToLate`, in the holder's own stream.
    #[n(2)]
    Grant {
        #[n(0)]
        fence: FenceId,
        #[n(1)]
        start: Position,
    },
    /// The writer will not use the fence before this tick, so it need not start sooner.
    #[n(3)]
    Postpone {
        #[n(0)]
        fence: FenceId,
        #[n(1)]
        until: Tick,
    },
    #[n(4)]
    Lift(#[n(0)] FenceId),
    /// A new leader lifts all of its predecessors' fences.
    #[n(5)]
    LiftAll,
    /// Also changes the terms of a fragment that is late already.
    #[n(6)]
    MoveToLate {
        #[n(0)]
        fragment: Fragment,
        #[n(1)]
        late: LateFragment,
    },
    #[n(7)]
    MoveToEarly(#[n(0)] Fragment),
    /// It comes before any mark or lift that passes the rows' position.
    #[n(8)]
    Prepare(#[n(0)] PreparedRows),
    /// The prepared rows have been written, or never will be.
    #[n(9)]
    Resolve,
    #[n(10)]
    Witnessing(#[n(0)] Witnessing),
    /// To a site with new copies of the writer's rows: where their change feeds stand at this point of the stream.
    #[n(40)]
    FeedEnds(#[n(0)] Vec<(Fragment, Sequence, FeedEnd)>),
}

/// A stretch of one writer's stream, cut down to what its destinations hold.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Packet {
    #[n(0)]
    pub writer: SiteId,
    #[n(1)]
    pub stream_id: StreamId,
    /// The term of the leader that sent it, and when, on that leader's clock.
    #[n(2)]
    pub sent: (Term, Moment),
    #[cbor(n(3), decode_with = "adapter::list")]
    pub destinations: Vec<Destination>,
    #[n(4)]
    pub records: Records<Record>,
    #[n(5)]
    pub through: StreamNumber,
    #[n(6)]
    pub marks: Marks,
    /// The writer's next tide. Only a hint.
    #[n(7)]
    pub tide: Tick,
    /// The last change of the schema that the writer had adopted. A holder takes the packet only once it has too.
    #[cbor(n(8), default)]
    pub schema: ChangeNumber,
    /// In which the record `through` was made.
    #[n(9)]
    pub tenure: Option<Tenure>,
    /// Of `through` and `tenure`.
    #[n(10)]
    pub stamp: Option<Stamp>,
    /// Set, from format 13, if `through` is such a record.
    #[n(11)]
    pub idle: Option<Idle>,
}

/// A writer's word that its latest records are only [`Notice::FeedEnds`]. A writer that loses them has lost no row and no promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Idle {
    /// The last record that has anything else, and in which it was made.
    #[n(0)]
    pub after: StreamNumber,
    #[n(1)]
    pub tenure: Option<Tenure>,
    /// That of the writer's last commit, which may have had no holder.
    #[n(2)]
    pub last_commit: Position,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub struct Destination {
    #[n(0)]
    pub site: SiteId,
    /// The packet has all that is for this site after this number. `None` if it is only a test of the route.
    #[n(1)]
    pub after: Option<StreamNumber>,
    /// Proves to this site that the writer made its part of the packet, if relays bring it.
    #[n(2)]
    pub tag: Option<Stamp>,
}

/// Part of what a holder has missed, taken from the writer's rows since the stream no longer has it.
#[derive(Clone, Debug, Encode, Decode)]
pub struct ReseedChunk {
    #[n(0)]
    pub stream_id: StreamId,
    #[n(1)]
    pub progress: ReseedProgress,
    /// No notices.
    #[n(2)]
    pub items: Vec<Item>,
    #[n(3)]
    pub end: Option<ReseedEnd>,
    /// The end's fences, which may be too many for one chunk, are spread over the last few. They count from the end on.
    #[n(4)]
    pub fences: Option<Vec<Fence>>,
    /// As in a [`Packet`].
    #[cbor(n(5), default)]
    pub schema: ChangeNumber,
    /// From format 11. The holder logs the deletions that follow from it, and not the roll.
    #[n(9)]
    pub roll: Option<Box<Roll>>,
    /// From format 11, for a holder that has gone back: the reseed has its whole copies under the placement of this number, with
    /// the versions of former writers.
    #[n(10)]
    pub whole_under: Option<u32>,
    #[n(11)]
    pub bookmark: Option<Box<Bookmark>>,
    /// If it is the first of an attempt that goes on from a bookmark: the chunk which that came with.
    #[n(12)]
    pub resumes: Option<Box<ReseedProgress>>,
    /// As in a [`Packet`]. It is not logged.
    #[n(13)]
    pub sent: Option<(Term, Moment)>,
}

/// All the rows that a writer has in a span at one position. It stands in for deletions that the writer has forgotten.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Roll {
    #[n(0)]
    pub span: Span,
    #[n(1)]
    pub at: Position,
    /// They rise.
    #[n(2)]
    pub keys: Vec<minicbor::bytes::ByteVec>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct ReseedProgress {
    /// With the next two, tells one attempt from another. A later one is greater.
    #[n(0)]
    pub term: Term,
    /// Where the stream stood when the reseed began.
    #[n(1)]
    pub base: StreamNumber,
    /// On its leader's clock. From format 13.
    #[n(3)]
    pub begun_at: Option<Moment>,
    #[n(2)]
    pub chunk: u64,
}

impl ReseedProgress {
    /// Whether a holder whose last chunk is `last` may take this one next. The first of an attempt says what it `resumes`, if anything.
    pub fn follows(self, last: Option<Self>, resumes: Option<&Self>) -> bool {
        match self.chunk.checked_sub(1) {
            Some(chunk) => last == Some(Self { chunk, ..self }) && resumes.is_none(),
            None => last < Some(self) && resumes.is_none_or(|&chunk| last == Some(chunk)),
        }
    }
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct ReseedEnd {
    /// The reseed stands in for the stream up to this number.
    #[n(0)]
    pub through: StreamNumber,
    /// The writer's present there, and the position of its early lane.
    #[n(1)]
    pub position: Position,
    #[n(2)]
    pub early_position: Position,
    /// What it had promised this holder there.
    #[n(3)]
    pub promises: Promises,
    /// The writer may have collected versions that a read before this position would need.
    #[n(4)]
    pub exact_from: Position,
    /// Where the writer's change feeds stood there.
    #[n(5)]
    pub feeds: Vec<(Fragment, Sequence, FeedEnd)>,
    /// Of `through`, with no tenure.
    #[n(6)]
    pub stamp: Option<Stamp>,
    /// After a [`Roll`]: the highest `_version` that a deletion has had in each fragment.
    #[n(9)]
    pub deleted: Option<Vec<(Fragment, u64)>>,
    /// Likewise: where the changes end that former writers made to its rows.
    #[n(10)]
    pub former_feeds: Option<Vec<FormerFeed>>,
}

/// A row as one transaction left it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Version {
    #[n(0)]
    pub position: Position,
    /// The hidden column `_version`.
    #[n(1)]
    pub number: u64,
    /// `None` marks a deletion.
    #[cbor(n(2), with = "adapter")]
    pub value: Option<Bytes>,
}

impl Write {
    pub fn version(&self, position: Position) -> Version {
        let value = (self.operation != Operation::Delete).then(|| self.value.clone());
        Version { position, number: self.number, value }
    }

    pub fn into_version(self, position: Position) -> (Bytes, Version) {
        let value = (self.operation != Operation::Delete).then_some(self.value);
        (self.key, Version { position, number: self.number, value })
    }

    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len() + 8
    }
}

impl Notice {
    /// The keys that it keeps its holder from reading.
    fn spans(&self) -> &[Span] {
        match self {
            Self::Ask { spans, .. } | Self::Announce { spans, .. } | Self::Prepare(PreparedRows { spans, .. }) => spans,
            _ => &[],
        }
    }
}

impl Item {
    /// The part of this that any of `sites` needs.
    pub fn part_for(&self, sites: &[SiteId], placement: &Placement) -> Option<Self> {
        let is_held = |fragment| sites.iter().any(|&site| placement.receives(site, fragment));
        match self {
            Self::Update(Update { position, writes, manifest }) => {
                let mut held = Vec::new();
                for write in writes.iter().filter(|write| is_held(Fragment::of(&write.key))) {
                    held.reserve_exact(writes.len() - held.len());
                    held.push(write.clone());
                }
                let mut part = Update { position: *position, writes: held, manifest: manifest.clone() };
                part.retain_staged(is_held);
                (!part.is_empty()).then_some(Self::Update(part))
            }
            _ => self.clone().into_part_for(sites, placement),
        }
    }

    /// The same, in place.
    pub fn into_part_for(mut self, sites: &[SiteId], placement: &Placement) -> Option<Self> {
        let is_held = |fragment| sites.iter().any(|&site| placement.receives(site, fragment));
        let is_needed = match &mut self {
            Self::Notice { to, .. } => to.iter().any(|site| sites.contains(site)),
            Self::Piece { piece, .. } => is_held(piece.fragment()),
            Self::Discard { fragments, .. } => fragments.iter().copied().any(is_held),
            Self::Update(update) => {
                update.writes.retain(|write| is_held(Fragment::of(&write.key)));
                update.retain_staged(is_held);
                !update.is_empty()
            }
        };
        is_needed.then_some(self)
    }

    /// The stage that this adds to, commits or discards.
    pub fn stage(&self) -> Option<StageId> {
        match self {
            Self::Update(update) => update.manifest.as_ref().map(|manifest| manifest.stage),
            Self::Piece { stage, .. } | Self::Discard { stage, .. } => Some(*stage),
            Self::Notice { .. } => None,
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Update(update) => update.bytes(),
            Self::Notice { notice: Notice::Witnessing(said), .. } => 64 + said.bytes(),
            Self::Notice { notice, .. } => {
                64 + notice.spans().iter().map(|span| span.start.len() + span.end.len()).sum::<usize>()
            }
            Self::Piece { piece, .. } => piece.bytes(),
            Self::Discard { fragments, .. } => 16 + size_of_val(&fragments[..]),
        }
    }

    /// Whether `writer` could have sent this.
    fn is_from(&self, writer: SiteId, placement: &Placement) -> bool {
        match self {
            Self::Update(update) => update.is_from(writer, placement),
            Self::Piece { piece, .. } => may_be_staged(piece.fragment(), writer, placement),
            Self::Notice { notice: Notice::MoveToLate { fragment, .. }, .. } => {
                may_be_late(*fragment, writer, placement)
            }
            Self::Notice { notice: Notice::FeedEnds(ends), .. } => {
                ends.iter().all(|&(fragment, _, end)| end.count <= COUNT_MAX && placement.may_write(writer, fragment))
            }
            Self::Notice { notice: Notice::Witnessing(said), .. } => said.is_well_formed(),
            Self::Notice { notice, .. } => {
                notice.spans().iter().all(|span| is_writable(&span.start, writer, placement))
            }
            Self::Discard { .. } => true,
        }
    }
}

impl Update {
    /// An update that is small enough to need no pieces.
    pub fn whole(position: Position, writes: Vec<Write>) -> Self {
        Self { position, writes, manifest: None }
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.manifest.is_none()
    }

    /// The fragments that it has written in pieces.
    pub fn staged(&self) -> &[FragmentSummary] {
        self.manifest.as_ref().map_or(&[], |manifest| &manifest.fragments)
    }

    /// All that it has written to, with repeats.
    pub fn fragments(&self) -> impl Iterator<Item = Fragment> {
        self.writes.iter().map(|write| Fragment::of(&write.key)).chain(self.staged().iter().map(|it| it.fragment))
    }

    /// The part of it that is in the fragments for which `is_kept` holds, unless that is nothing.
    pub fn part_in(&self, is_kept: impl Fn(Fragment) -> bool) -> Option<Self> {
        let writes = self.writes.iter().filter(|write| is_kept(Fragment::of(&write.key))).cloned().collect();
        let mut part = Self { position: self.position, writes, manifest: self.manifest.clone() };
        part.retain_staged(is_kept);
        (!part.is_empty()).then_some(part)
    }

    pub fn retain_staged(&mut self, mut is_kept: impl FnMut(Fragment) -> bool) {
        self.manifest.take_if(|manifest| {
            manifest.fragments.retain(|summary| is_kept(summary.fragment));
            manifest.fragments.is_empty()
        });
    }

    pub fn bytes(&self) -> usize {
        Position::BYTES + self.writes.iter().map(Write::bytes).sum::<usize>() + size_of_val(self.staged())
    }

    fn is_from(&self, writer: SiteId, placement: &Placement) -> bool {
        placement.is_committer(writer, self.position) && self.is_of_rows_of(writer, placement)
    }

    fn is_of_rows_of(&self, writer: SiteId, placement: &Placement) -> bool {
        let is_possible = |write: &Write| write.number <= COUNT_MAX && is_writable(&write.key, writer, placement);
        let is_staged = |it: &FragmentSummary| it.deleted <= COUNT_MAX && may_be_staged(it.fragment, writer, placement);
        placement.has_committer(self.position)
            && self.writes.iter().all(is_possible)
            && self.staged().iter().all(is_staged)
    }
}

impl ReseedChunk {
    /// Whether `writer` could have sent this.
    pub fn is_from(&self, writer: SiteId, placement: &Placement) -> bool {
        let are_possible = |fences: &[Fence]| {
            fences.iter().flat_map(|fence| fence.spans.iter()).all(|span| is_writable(&span.start, writer, placement))
        };
        let is_possible = |promises: &Promises| {
            let mut prepared = promises.prepared.iter().flat_map(|rows| rows.spans.iter());
            are_possible(&promises.fences)
                && promises.panel.as_ref().is_none_or(|panel| panel.is_well_formed())
                && prepared.all(|span| is_writable(&span.start, writer, placement))
                && promises.late.keys().all(|&fragment| may_be_late(fragment, writer, placement))
        };
        let may_carry = |item: &Item| match item {
            Item::Update(update) if self.whole_under.is_some() => update.is_of_rows_of(writer, placement),
            _ => item.is_from(writer, placement),
        };
        let mut deleted = self.end.iter().flat_map(|end| end.deleted.iter().flatten());
        let mut former_feeds = self.end.iter().flat_map(|end| end.former_feeds.iter().flatten());
        self.items.iter().all(may_carry)
            && self.resumes.as_ref().is_none_or(|chunk| chunk.base == self.progress.base)
            && former_feeds
                .all(|&((fragment, ..), end)| end.count <= COUNT_MAX && placement.may_write(writer, fragment))
            && deleted.all(|&(fragment, number)| number <= COUNT_MAX && placement.may_write(writer, fragment))
            && self.roll.iter().map(|roll| &roll.span).all(|span| {
                is_writable(&span.start, writer, placement)
                    && !span.is_empty()
                    && span.end <= span.fragment().span().end
            })
            && self.fences.as_deref().is_none_or(are_possible)
            && self.end.iter().all(|end| is_possible(&end.promises))
            && self.end.iter().flat_map(|end| &end.feeds).all(|(.., end)| end.count <= COUNT_MAX)
    }
}

impl Record {
    pub fn part_for(&self, sites: &[SiteId], placement: &Placement) -> Option<Self> {
        let items: Vec<_> = self.items.iter().filter_map(|item| item.part_for(sites, placement)).collect();
        (!items.is_empty()).then_some(Self { number: self.number, items, marks: self.marks })
    }

    pub fn bytes(&self) -> usize {
        16 + self.items.iter().map(Item::bytes).sum::<usize>()
    }
}

impl Packet {
    /// Whether this names only sites that exist, and rows that its writer may write.
    pub fn is_well_formed(&self, placement: &Placement) -> bool {
        // The writer may not know yet that a site has been removed.
        let exists = |site: SiteId| placement.has_site(site) || placement.is_retired(site);
        placement.has_site(self.writer)
            && self.destinations.iter().all(|destination| exists(destination.site) && destination.site != self.writer)
            && self.records.iter().flat_map(|record| &record.items).all(|item| item.is_from(self.writer, placement))
    }

    /// Only the sites that the plan puts on the way may pass it on.
    pub fn may_come_from(&self, sender: SiteId, plan: &Plan) -> bool {
        let is_relay_to = |destination: &Destination| plan.relays(self.writer, destination.site).contains(&sender);
        sender == self.writer || self.destinations.iter().all(is_relay_to)
    }
}

/// Whether `writer` may move `fragment` to its late lane: it must be a user's table that `writer` writes.
pub fn may_be_late(fragment: Fragment, writer: SiteId, placement: &Placement) -> bool {
    fragment.table.layout >= LayoutId::PRIVATE && is_writable(&fragment.prefix(), writer, placement)
}

/// Of the schema, a stream carries only its writer's own notes, and never the catalog.
fn is_writable(key: &[u8], writer: SiteId, placement: &Placement) -> bool {
    key.len() >= Fragment::BYTES
        && placement.may_write(writer, Fragment::of(key))
        && (!Fragment::of(key).is_schema() || key.starts_with(&Fragment::note_key(writer, &[])))
}

fn may_be_staged(fragment: Fragment, writer: SiteId, placement: &Placement) -> bool {
    !fragment.is_schema() && is_writable(&fragment.prefix(), writer, placement)
}

#[cfg(test)]
mod tests {
    use tidemark_base::PlacementSpec;

    use super::*;

    #[test]
    fn a_stream_may_write_its_own_notes_but_neither_another_sites_nor_the_catalog() {
        let sites = vec![("A".into(), 1), ("B".into(), 1)];
        let placement = Placement::new(PlacementSpec { sites, ..PlacementSpec::default() });
        let [own, other] = [0, 1].map(|site| Fragment::note_key(SiteId(site), b"n"));
        let keys = [own, other, Fragment::SCHEMA.key(b"t"), Fragment::DROPPED.key(b"t")];
        assert_eq!(keys.map(|key| is_writable(&key, SiteId(0), &placement)), [true, false, false, false]);
    }

    #[test]
    fn counts_that_would_overflow_at_the_holder_are_refused() {
        let placement = Placement::new(PlacementSpec { sites: vec![("A".into(), 1)], ..PlacementSpec::default() });
        let is_taken = |number, count| {
            let key = Fragment::note_key(SiteId(0), b"t");
            let writes = vec![Write { key, operation: Operation::Delete, number, value: Bytes::new() }];
            let (position, feeds) =
                (Position::MIN, vec![(Fragment::SCHEMA, Sequence::Early, FeedEnd { count, ..FeedEnd::default() })]);
            let chunk = ReseedChunk {
                roll: None,
                whole_under: None,
                bookmark: None,
                resumes: None,
                sent: None,
                fences: None,
                stream_id: StreamId(0),
                progress: ReseedProgress { term: Term(1), base: StreamNumber(1), begun_at: None, chunk: 0 },
                items: vec![Item::Update(Update::whole(position, writes))],
                end: Some(ReseedEnd {
                    former_feeds: None,
                    deleted: None,
                    stamp: None,
                    through: StreamNumber(1),
                    position,
                    early_position: position,
                    promises: Promises::default(),
                    exact_from: position,
                    feeds,
                }),
                schema: ChangeNumber(0),
            };
            chunk.is_from(SiteId(0), &placement)
        };
        assert_eq!([is_taken(1, 1), is_taken(u64::MAX, 1), is_taken(1, u64::MAX)], [true, false, false]);
    }

    #[test]
    fn only_its_planned_relays_may_speak_for_a_writer() {
        let sites = ["A", "B", "C", "D"].map(|name| (name.into(), 1)).into();
        let [a, b, c, d] = [0, 1, 2, 3].map(SiteId);
        let plan = Plan {
            addresses: Default::default(),
            placement: Placement::new(PlacementSpec { sites, ..PlacementSpec::default() }),
            round_trips: Vec::new(),
            relays: [((a, c), vec![b])].into(),
            lags: Vec::new(),
            stops: Vec::new(),
            settings: Default::default(),
        };
        let is_taken = |sender, holders: &[SiteId]| {
            let packet = Packet {
                tenure: None,
                stamp: None,
                idle: None,
                writer: a,
                stream_id: StreamId(0),
                sent: Default::default(),
                destinations: holders.iter().map(|&site| Destination { site, after: None, tag: None }).collect(),
                records: Records::default(),
                through: StreamNumber(0),
                marks: Marks::default(),
                tide: Tick(0),
                schema: ChangeNumber(0),
            };
            packet.may_come_from(sender, &plan)
        };
        assert!(is_taken(a, &[c, d]) && is_taken(b, &[c]));
        assert!(!is_taken(d, &[c]) && !is_taken(b, &[c, d]));
    }
}
