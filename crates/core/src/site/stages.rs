//! The large updates whose pieces have come to this site, and which have not been committed or discarded yet.
//!
//! No log entry, stream record or store batch may be large, or every other write would wait behind it. So a large
//! update goes through three phases, each in small steps that mix with the site's other work:
//!
//! ```text
//!   staging                         commit                       installing
//!   Piece, Piece, ... Piece   ──▶   Update { position,     ──▶   Install, Install, ... Install
//!   nobody can read them            manifest }                   each writes a piece's rows to the store
//!           │                       all rows are visible
//!           ▼                       at once, from memory
//!        Discard
//! ```
//!
//! The pieces and the commit record go down the stream like any other item, so a holder has all the pieces that concern
//! it before the commit. Each site then installs at its own pace ([`super::installs`]). A transaction that does not
//! commit has its pieces discarded: by its leader, or if that is lost, by the next one.
//!
//! Pieces are kept in memory, and also as records in the store, because the log that brought them may be trimmed.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Direction, Fragment, Placement, Position, SiteId};
use tidemark_wire::change::EarlierChanges;
use tidemark_wire::event::Event;
use tidemark_wire::piece::{Piece, StageId};
use tidemark_wire::stream::{Item, StreamNumber};

use crate::codec::{decode, encode};
use crate::large_update::{FeedOrder, LargeUpdate};
use crate::{DiskError, RecordWrite, Store};

/// What a piece counts for at least, so that a bound on their size is also one on their number.
const PIECE_BYTES_MIN: usize = 2 << 10;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Stages {
    /// Those that came in a writer's stream, and this site's own.
    #[n(0)]
    streamed: BTreeMap<SiteId, Open>,
    /// Those that came with a reseed that is under way, with its base. They replace the streamed ones when it ends. Until
    /// then they are kept apart, since late packets may yet make the reseed needless.
    #[n(1)]
    reseeded: BTreeMap<SiteId, (StreamNumber, Open)>,
    #[n(2)]
    last_slot: Slot,
    /// Those that came with a fill, by its source. Each is one long value.
    #[n(3)]
    filled: BTreeMap<SiteId, Open>,
}

/// One writer's stages.
type Open = BTreeMap<StageId, Stage>;

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Stage {
    #[n(0)]
    pub records: PieceRecords,
    #[cbor(skip)]
    pub pieces: Vec<Piece>,
}

/// Where the store has a stage's pieces.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct PieceRecords {
    #[n(0)]
    slot: Slot,
    #[n(1)]
    count: u32,
}

/// This site's own number for a stage, whoever wrote it.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
struct Slot(u64);

/// What has brought an item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Carrier {
    Stream,
    /// With its base.
    Reseed(StreamNumber),
    Fill,
}

/// What an event has done to a stage.
pub(crate) enum StageChange<'a> {
    /// The piece is now the last of these records.
    Added(PieceRecords, &'a Piece),
    Committed {
        stage: Stage,
        position: Position,
        feed_order: FeedOrder,
    },
    Discarded(Stage),
}

impl Stages {
    /// Reads back the pieces, which the saved state only counts.
    pub fn load_pieces(&mut self, store: &dyn Store) -> Result<(), DiskError> {
        let open = self
            .streamed
            .values_mut()
            .chain(self.reseeded.values_mut().map(|(_, open)| open))
            .chain(self.filled.values_mut());
        for stage in open.flat_map(BTreeMap::values_mut) {
            stage.pieces = stage.records.read(store)?;
        }
        Ok(())
    }

    pub fn count(&self) -> usize {
        self.streamed
            .values()
            .chain(self.filled.values())
            .chain(self.reseeded.values().map(|(_, open)| open))
            .map(BTreeMap::len)
            .sum()
    }

    /// The stages that the stream of `writer` has open.
    pub fn of(&self, writer: SiteId) -> impl Iterator<Item = (StageId, &Stage)> {
        self.streamed.get(&writer).into_iter().flatten().map(|(&id, stage)| (id, stage))
    }

    /// The size of the pieces that `carrier` has brought from `writer`.
    pub fn bytes(&self, writer: SiteId, carrier: Carrier) -> usize {
        let open = match carrier {
            Carrier::Stream => self.streamed.get(&writer),
            Carrier::Reseed(base) => self.reseeded.get(&writer).filter(|it| it.0 == base).map(|it| &it.1),
            Carrier::Fill => self.filled.get(&writer),
        };
        let pieces = open.into_iter().flat_map(Open::values).flat_map(|stage| &stage.pieces);
        pieces.map(|piece| piece.bytes().max(PIECE_BYTES_MIN)).sum()
    }

    /// `earlier` with the value that the fill from `source` has brought ahead of it.
    pub fn with_staged_value(&self, source: SiteId, earlier: &EarlierChanges) -> Option<EarlierChanges> {
        let stage = self.filled.get(&source)?.get(&StageId::FILLED_CHANGE)?;
        let &(position, _) = earlier.changes.first()?;
        let write =
            LargeUpdate::new(position, FeedOrder::Absent, stage.pieces.clone()).changes(earlier.strand.0, 0).next()?;
        Some(EarlierChanges { changes: vec![(position, write)], ..*earlier })
    }

    /// Takes in an event of the log of `site`.
    pub fn apply<'a>(&mut self, site: SiteId, event: &'a Event, changes: &mut Vec<StageChange<'a>>) {
        let discard = |open: Open| open.into_values().map(StageChange::Discarded);
        match event {
            Event::Publish(item) => self.apply_item(site, Carrier::Stream, item, changes),
            Event::Receive { writer, items, through, .. } => {
                items.iter().for_each(|item| self.apply_item(*writer, Carrier::Stream, item, changes));
                if self.reseeded.get(writer).is_some_and(|(base, _)| base <= through) {
                    changes.extend(self.reseeded.remove(writer).into_iter().flat_map(|(_, open)| discard(open)));
                }
            }
            Event::Reseed { writer, chunk, .. } => {
                if chunk.resumes.is_some() {
                    // The stream goes on at the next item, but a long value comes again from its start.
                    let open = self.reseeded.get_mut(writer).map(|(_, open)| open);
                    changes
                        .extend(open.and_then(|it| it.remove(&StageId::RESEEDED_VERSION)).map(StageChange::Discarded));
                } else if chunk.progress.chunk == 0 {
                    changes.extend(self.reseeded.remove(writer).into_iter().flat_map(|(_, open)| discard(open)));
                }
                chunk
                    .items
                    .iter()
                    .for_each(|item| self.apply_item(*writer, Carrier::Reseed(chunk.progress.base), item, changes));
                if chunk.end.is_some() {
                    let (_, open) = self.reseeded.remove(writer).unwrap_or_default();
                    changes.extend(self.streamed.insert(*writer, open).into_iter().flat_map(discard));
                }
            }
            Event::Unshelve { source, items } => {
                items.iter().for_each(|item| self.apply_item(*source, Carrier::Fill, item, changes))
            }
            Event::Fill { source, chunk, .. } => {
                if chunk.progress.chunk == 0 {
                    changes.extend(self.filled.remove(source).into_iter().flat_map(discard));
                }
                if chunk.feed.iter().any(|it| it.is_staged) {
                    let used = self.filled.get_mut(source).and_then(|open| open.remove(&StageId::FILLED_CHANGE));
                    changes.extend(used.map(StageChange::Discarded));
                }
                chunk.items.iter().for_each(|item| self.apply_item(*source, Carrier::Fill, item, changes));
            }
            _ => {}
        }
    }

    /// The site adopts a step of a change of placement. That ends its fills, and it will not hear what becomes of a stage
    /// whose pieces are all of copies that are gone. A lost site's are kept until its rows are gathered, because a change of
    /// the schema may yet commit them.
    pub fn adopt(&mut self, next: &Placement, is_gone: impl Fn(Fragment) -> bool) -> Vec<StageChange<'static>> {
        let mut ended: Vec<_> = std::mem::take(&mut self.filled).into_values().flatten().collect();
        let reseeded = self.reseeded.iter_mut().map(|(writer, (_, open))| (writer, open));
        for (&writer, open) in self.streamed.iter_mut().chain(reseeded) {
            let is_removed = next.is_removed(writer) && !next.is_sealed_site(writer);
            ended.extend(open.extract_if(.., |_, stage| is_removed || stage.fragments().into_iter().all(&is_gone)));
        }
        ended.into_iter().map(|(_, stage)| StageChange::Discarded(stage)).collect()
    }

    fn apply_item<'a>(&mut self, writer: SiteId, carrier: Carrier, item: &'a Item, changes: &mut Vec<StageChange<'a>>) {
        let Some(id) = item.stage() else { return };
        let open = match carrier {
            Carrier::Fill => self.filled.entry(writer).or_default(),
            Carrier::Reseed(base) => &mut self.reseeded.entry(writer).or_insert((base, Open::new())).1,
            Carrier::Stream => self.streamed.entry(writer).or_default(),
        };
        changes.extend(match item {
            Item::Piece { piece, .. } => {
                let stage = open.entry(id).or_insert_with(|| {
                    self.last_slot.0 += 1;
                    Stage { records: PieceRecords { slot: self.last_slot, count: 0 }, pieces: Vec::new() }
                });
                stage.records.count += 1;
                stage.pieces.push(piece.clone());
                Some(StageChange::Added(stage.records, piece))
            }
            Item::Update(update) => {
                let feed_order = match carrier {
                    Carrier::Stream if update.staged().iter().all(|it| it.is_fed_by_operation) => {
                        FeedOrder::ByOperation
                    }
                    Carrier::Stream => FeedOrder::ByKey,
                    Carrier::Reseed(_) | Carrier::Fill => FeedOrder::Absent,
                };
                open.remove(&id).map(|stage| StageChange::Committed { stage, position: update.position, feed_order })
            }
            _ => open.remove(&id).map(StageChange::Discarded),
        });
    }
}

impl Stage {
    /// Each once.
    pub fn fragments(&self) -> Vec<Fragment> {
        let mut fragments: Vec<_> = self.pieces.iter().map(Piece::fragment).collect();
        fragments.dedup();
        fragments
    }
}

impl PieceRecords {
    pub fn put_last(self, piece: &Piece) -> RecordWrite {
        RecordWrite::Put { key: self.key(self.count - 1), value: encode(piece) }
    }

    pub fn delete(self) -> RecordWrite {
        RecordWrite::DeleteRange { start: self.key(0), end: self.key(self.count) }
    }

    /// The store may have later pieces too. Replaying the log will add those.
    pub fn read(self, store: &dyn Store) -> Result<Vec<Piece>, DiskError> {
        let mut pieces = Vec::new();
        store.records(&self.key(0), &self.key(self.count), Direction::Forward, &mut |_, value| {
            pieces.push(decode(&value));
            ControlFlow::Continue(())
        })?;
        if pieces.len() != self.count as usize {
            return Err(DiskError::Corrupt(format!("the store lacks pieces of a large update: {self:?}")));
        }
        pieces.into_iter().collect()
    }

    /// Whether `store` has a piece of any stage.
    pub fn are_any_in(store: &dyn Store) -> Result<bool, DiskError> {
        let mut is_found = false;
        store.records(b"p", b"q", Direction::Forward, &mut |_, _| {
            is_found = true;
            ControlFlow::Break(())
        })?;
        Ok(is_found)
    }

    fn key(self, index: u32) -> Bytes {
        [&b"p"[..], &self.slot.0.to_be_bytes(), &index.to_be_bytes()].concat().into()
    }
}
