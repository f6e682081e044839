//! How far a site has got: its own position, and for each other writer the mark and the open fences.
//!
//! This is all that the read rule needs, and [`Frontier::limit`] applies it. Every member has one for the
//! committed log; the leader has a second that runs ahead, through the entries that it has proposed.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Fragment, Holding, Keys, Operation, Placement, Position, SiteId, TableId, Tick};

use super::Event;
use super::inboxes::Inboxes;
use crate::rules::{Fence, Obstacle, read_rule};
use crate::stream::{FenceId, Item, Lineage, Notice, ReseedChunk, ReseedProgress, StreamNumber, Update};
use crate::{Refusal, Version};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Frontier {
    /// That of the last commit, or the start of the clock's tick if none has happened in it.
    pub position: Position,
    pub lineage: Option<Lineage>,
    pub inboxes: Inboxes,
    /// How many open fences cover part of the schema. Nearly always none, and every transaction reads it.
    schema_fences: usize,
    /// The highest `_version` that a deletion in each fragment has had. A new row starts above it.
    deleted: Arc<BTreeMap<Fragment, u64>>,
    /// Every version of every row of the schema, oldest first. The store has them too.
    #[serde(skip)]
    pub schema: Arc<BTreeMap<Bytes, Vec<Version>>>,
}

/// What has come from one other writer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inbox {
    pub lineage: Option<Lineage>,
    pub received: StreamNumber,
    /// All that the writer will ever commit at or before this tick is here.
    pub mark: Tick,
    pub last_update: Position,
    pub fences: Arc<Vec<Fence>>,
    /// A reseed brings rows without their history, so no read may run strictly between these two positions.
    pub gap: Option<(Position, Position)>,
    /// Nor before this, which is where the gaps that no longer matter ended.
    pub floor: Position,
    /// The last chunk of a reseed that is under way.
    pub reseed: Option<ReseedProgress>,
    /// Counts the reseed chunks that this process has seen. Only a difference between two of its frontiers means anything.
    #[serde(skip)]
    pub reseed_chunks: u64,
}

/// Why a copy is not complete at some position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Limit {
    /// The newest earlier position at which it is, as far as this one obstacle goes.
    pub through: Position,
    pub writer: SiteId,
    /// The fence in the way, if it is not the writer's mark.
    pub fence: Option<FenceId>,
    pub fragment: Fragment,
}

impl Frontier {
    pub fn new(site: SiteId, site_count: usize) -> Self {
        Self {
            position: Position::start_of(Tick(0), site),
            lineage: None,
            inboxes: Inboxes::new(site_count),
            schema_fences: 0,
            deleted: Arc::default(),
            schema: Arc::default(),
        }
    }

    pub fn clock(&self) -> Tick {
        self.position.tick
    }

    /// The site may still commit in its current tick, so it can vouch only for the one before.
    pub fn mark(&self) -> Tick {
        self.clock().previous()
    }

    /// Where the site's next transaction stands.
    pub fn next_position(&self) -> Position {
        Position { counter: self.position.counter.checked_add(1).expect("the clock moves first"), ..self.position }
    }

    /// No version that has come is later than this, except from a reseed that is still under way.
    pub fn newest_version(&self) -> Position {
        self.inboxes.iter().map(|inbox| inbox.last_update).fold(self.position, Position::max)
    }

    pub fn inbox(&self, writer: SiteId) -> &Inbox {
        self.inboxes.get(writer)
    }

    pub fn first_version_number(&self, fragment: Fragment) -> u64 {
        self.deleted.get(&fragment).unwrap_or(&0) + 1
    }

    /// Applies the read rule: `None` if this site's copy of `keys` is complete through `at`, or else the lowest obstacle.
    /// `at` must be no later than the site's next position.
    pub fn limit(&self, placement: &Placement, holding: &Holding, keys: Keys, at: Position) -> Option<Limit> {
        let fragment = keys.fragment();
        let mut lowest: Option<Limit> = None;
        let mut check = |writer: SiteId| {
            let inbox = self.inbox(writer);
            let mark = holding.marked_writers.contains(&writer).then_some(inbox.mark);
            let fences = &inbox.fences[..];
            #[cfg(debug_assertions)]
            let fences = if crate::Mistake::IgnoreFence.is_planted() { &[] } else { fences };
            // The schema's history is never collected, so a reseed brings all of it.
            let gap = inbox.exact_before(at).filter(|_| !fragment.is_schema());
            let gap = gap.map(|through| Obstacle { through, fence: None });
            for Obstacle { through, fence } in gap.into_iter().chain(read_rule(mark, fences, keys, at)) {
                if through < lowest.map_or(at, |limit| limit.through) {
                    lowest = Some(Limit { through, writer, fence, fragment });
                }
            }
        };
        if !fragment.is_schema() {
            placement.writers(fragment.owner).iter().copied().for_each(&mut check);
        } else if self.schema_fences > 0 {
            placement.sites().for_each(&mut check);
        }
        lowest
    }

    /// The newest position through which all of `fragment` is complete.
    pub fn complete_through(&self, placement: &Placement, holding: &Holding, fragment: Fragment) -> Position {
        let span = fragment.span();
        let mut at = self.position;
        while let Some(limit) = self.limit(placement, holding, Keys::Span(&span.start, &span.end), at) {
            at = limit.through;
        }
        at
    }

    /// Whether `table` is known to have been dropped, at any position.
    pub fn is_dropped(&self, table: TableId) -> bool {
        let mut dropped = self.schema.range(Fragment::DROPPED.span().start..).map(|(key, _)| key);
        dropped
            .any(|key| key.get(Fragment::BYTES..2 * Fragment::BYTES).is_some_and(|id| Fragment::of(id).table == table))
    }

    /// Whether a reseed has left a gap at `at` in any copy.
    pub fn has_gap_at(&self, at: Position) -> bool {
        self.inboxes.iter().any(|inbox| inbox.exact_before(at).is_some())
    }

    /// Takes in an event. The grants that it makes are added to `grants`.
    pub fn apply(&mut self, event: &Event, grants: &mut Vec<Item>) {
        match event {
            Event::Found(lineage) => self.lineage = self.lineage.or(Some(*lineage)),
            Event::Advance(tick) => {
                assert!(*tick > self.clock(), "a site's clock never goes back");
                self.position = Position::start_of(*tick, self.position.site);
            }
            Event::Publish(Item::Update(update)) => {
                assert_eq!(update.position, self.next_position(), "a site commits in position order");
                self.position = update.position;
            }
            Event::Receive { writer, lineage, items, through, mark } => {
                for item in items {
                    self.receive(*writer, item, grants);
                }
                let inbox = self.inboxes.get_mut(*writer);
                inbox.lineage = Some(*lineage);
                inbox.received = inbox.received.max(*through);
                inbox.mark = inbox.mark.max(*mark);
            }
            Event::Reseed { writer, chunk, is_marked } => self.reseed(*writer, chunk, *is_marked),
            _ => {}
        }
        event.updates().for_each(|update| self.note_writes(update));
    }

    pub fn add_schema_version(&mut self, key: Bytes, version: Version) {
        let versions = Arc::make_mut(&mut self.schema).entry(key).or_default();
        if let Err(place) = versions.binary_search_by_key(&version.position, |other| other.position) {
            versions.insert(place, version);
        }
    }

    pub fn forget_fragments(&mut self, is_gone: impl Fn(Fragment) -> bool) {
        Arc::make_mut(&mut self.deleted).retain(|&fragment, _| !is_gone(fragment));
    }

    fn receive(&mut self, writer: SiteId, item: &Item, grants: &mut Vec<Item>) {
        match item {
            Item::Update(update) => self.inboxes.get_mut(writer).last_update = update.position,
            Item::Notice { notice: Notice::Ask { fence, spans, wanted, is_standing }, .. } => {
                // The start is above every position that this site has used, or can still use in this tick.
                let soonest = if writer > self.position.site { self.clock() } else { self.clock().next() };
                let start = Position::start_of(soonest.max(*wanted), writer);
                assert!(start > self.position, "a fence starts above all that its holder may have read");
                let fence = Fence { id: *fence, start, spans: spans.clone(), is_standing: *is_standing };
                self.schema_fences += usize::from(fence.covers_schema());
                grants.push(Item::Notice {
                    to: [writer].into_iter().collect(),
                    notice: Notice::Grant { fence: fence.id, start },
                });
                Arc::make_mut(&mut self.inboxes.get_mut(writer).fences).push(fence);
            }
            Item::Notice { notice: Notice::Postpone { fence: id, until }, .. } => {
                let fences = Arc::make_mut(&mut self.inboxes.get_mut(writer).fences);
                if let Some(fence) = fences.iter_mut().find(|fence| fence.id == *id) {
                    fence.start = fence.start.max(Position::start_of(*until, writer));
                }
            }
            Item::Notice { notice: Notice::Lift(id), .. } => self.lift(writer, |fence| fence.id == *id),
            Item::Notice { notice: Notice::LiftAll, .. } => self.lift(writer, |_| true),
            // Only the leader that asked has any use for a grant.
            Item::Notice { notice: Notice::Grant { .. }, .. } => {}
            Item::Piece { .. } | Item::Discard { .. } => {}
        }
    }

    fn lift(&mut self, writer: SiteId, is_lifted: impl Fn(&Fence) -> bool) {
        let lifted = Arc::make_mut(&mut self.inboxes.get_mut(writer).fences).extract_if(.., |fence| is_lifted(fence));
        self.schema_fences -= lifted.filter(Fence::covers_schema).count();
    }

    fn reseed(&mut self, writer: SiteId, chunk: &ReseedChunk, is_marked: bool) {
        let inbox = self.inboxes.get_mut(writer);
        inbox.lineage = Some(chunk.lineage);
        inbox.reseed = Some(chunk.progress);
        inbox.reseed_chunks += 1;
        let Some(end) = &chunk.end else { return };
        inbox.reseed = None;
        inbox.received = inbox.received.max(end.through);
        inbox.last_update = end.position;
        // The gap starts where this writer has been stopping reads, since only that snapshot has been kept for them.
        let first_fence = inbox.fences.iter().map(|fence| fence.start).min();
        let stop = if is_marked { Some(Position::end_of(inbox.mark)) } else { first_fence };
        let gap = inbox.gap.or(stop.map(|from| (from, from)));
        inbox.gap = gap.map(|(from, to)| (from, to.max(end.exact_from)));
        // The writer gave up its fences here when the reseed began, and all that it wrote under them has now come.
        self.lift(writer, |_| true);
    }

    fn note_writes(&mut self, update: &Update) {
        for summary in update.staged() {
            if summary.deleted >= self.first_version_number(summary.fragment) {
                Arc::make_mut(&mut self.deleted).insert(summary.fragment, summary.deleted);
            }
        }
        for write in &update.writes {
            let fragment = Fragment::of(&write.key);
            if fragment.is_schema() {
                self.add_schema_version(write.key.clone(), write.version(update.position));
            }
            if write.operation == Operation::Delete && write.number >= self.first_version_number(fragment) {
                Arc::make_mut(&mut self.deleted).insert(fragment, write.number);
            }
        }
    }
}

impl Inbox {
    pub fn is_standing(&self, id: FenceId) -> bool {
        self.fences.iter().any(|fence| fence.id == id && fence.is_standing)
    }
    /// If `at` is in a gap that a reseed left, the last position before the gap.
    fn exact_before(&self, at: Position) -> Option<Position> {
        if at < self.floor {
            return Some(Position::MIN);
        }
        self.gap.filter(|&(from, to)| from < at && at < to).map(|(from, _)| from)
    }
}

impl Fence {
    fn covers_schema(&self) -> bool {
        self.spans.iter().any(|span| span.fragment().is_schema())
    }
}

impl Limit {
    /// What to tell a client that cannot wait for this any longer.
    pub fn refusal(self, time: Tick) -> Refusal {
        let owner = (!self.fragment.is_schema()).then_some(self.fragment.owner);
        Refusal::Behind { owner, site: self.writer, lag: time.since(self.through.tick) }
    }
}
