//! The copies that changes of placement bring to a site: how far they have been filled, and from when they can be read.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, LayoutId, OwnerId, Placement, Position, SiteId, Stage, TableId, Tick};
use tidemark_wire::bookmark::Bookmark;
use tidemark_wire::change::{Adoption, FillChunk, InheritedFeeds, Refill, Step};
use tidemark_wire::stream::{Item, ReseedProgress, StreamNumber};

use super::inboxes::{Inbox, Inheritance};
use super::shelf::Shelf;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct NewCopies {
    /// By source, for the present change.
    #[n(0)]
    fills: BTreeMap<SiteId, Fill>,
    /// A fill brings rows without their history, so no read may run before these ticks.
    #[n(1)]
    exact_from: BTreeMap<(LayoutId, OwnerId), Tick>,
    /// The latest of them.
    #[n(2)]
    all_exact_from: Tick,
    /// The site that hands its rows over to this one in the present change.
    #[n(3)]
    predecessor: Option<SiteId>,
    /// By owner: the last step before a lost site's incomplete rows were accepted. Their indexes had been mended by then.
    #[n(4)]
    torn_until: Option<BTreeMap<OwnerId, Tick>>,
    /// Set while this site lacks the predecessor's feeds because of a reseed.
    #[n(5)]
    refill: Option<Refill>,
    /// How often that has happened in the present change.
    #[cbor(n(6), default)]
    refill_count: u32,
    /// If the present change is a gathering that has left the copies here as they were: the tables that had rows at `Clear`.
    #[n(7)]
    pub tables_kept: Option<Vec<TableId>>,
    /// By source: what came with the last chunk of its fill or refill.
    #[n(8)]
    bookmarks: Option<BTreeMap<SiteId, Box<Bookmark>>>,
}

/// An heir that is reseeded more often than this may never have the feeds while its predecessor writes. It gets them at `Fence`.
const REFILLS_BEFORE_FENCE_MAX: u32 = 2;

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Fill {
    #[n(0)]
    pub last_chunk: Option<ReseedProgress>,
    /// Whether all the rows have come.
    #[n(1)]
    pub is_done: bool,
    /// For the operator.
    #[n(2)]
    pub rows: u64,
    #[n(3)]
    pub exact_from: Tick,
    /// By lane: the newest version that it has brought.
    #[cbor(n(4), default)]
    pub newest: [Position; 2],
    #[cbor(n(5), default)]
    is_feed_due: bool,
    #[cbor(n(6), default)]
    pub(super) shelf: Shelf,
}

impl Fill {
    /// Whether the change feeds have come too.
    pub fn is_over(&self) -> bool {
        self.is_done && !self.is_feed_due && !self.is_unshelving()
    }

    /// Whether the old copy is gone, and part of the new one is still on the shelf.
    pub fn is_unshelving(&self) -> bool {
        self.is_done && self.shelf.taken < self.shelf.put
    }
}

impl NewCopies {
    pub fn fill_from(&self, source: SiteId) -> Fill {
        self.fills.get(&source).copied().unwrap_or_default()
    }

    pub fn bookmark_from(&self, source: SiteId) -> Option<Box<Bookmark>> {
        self.bookmarks.as_ref()?.get(&source).cloned()
    }

    /// `None` unless `source` is handing over to this site.
    pub fn feeds_from(&self, source: SiteId, inbox: &Inbox) -> Option<InheritedFeeds> {
        (self.predecessor == Some(source)).then(|| match self.fill_from(source).is_over() {
            true => self.refill.map_or(InheritedFeeds::Through(inbox.received), InheritedFeeds::Dropped),
            false => InheritedFeeds::Filling,
        })
    }

    /// Whether the change should stay at `Fill`, where `source` still writes, until that has sent its feeds again.
    pub fn awaits_refill(&self, source: SiteId) -> bool {
        self.predecessor == Some(source) && self.refill.is_some() && self.refill_count <= REFILLS_BEFORE_FENCE_MAX
    }

    pub fn next_to_unshelve(&self) -> Option<(SiteId, Shelf)> {
        self.fills.iter().find(|(_, fill)| fill.is_unshelving()).map(|(&source, fill)| (source, fill.shelf))
    }

    pub(super) fn note_unshelved(&mut self, source: SiteId) {
        self.fills.entry(source).or_default().shelf.taken += 1;
    }

    pub fn rows_filled(&self) -> u64 {
        self.fills.values().map(|fill| fill.rows).sum()
    }

    /// Whether some copy cannot be read at `at`, because it came to the site later.
    pub fn any_is_newer_than(&self, at: Position) -> bool {
        at.tick < self.all_exact_from
    }

    /// The same for one copy. A new member of a group has got its rows of every table, whichever the file has named since.
    pub fn is_newer_than(&self, at: Position, fragment: Fragment) -> bool {
        let is_newer = |layout| self.exact_from.get(&(layout, fragment.owner)).is_some_and(|&from| at.tick < from);
        let layout = fragment.table.layout;
        self.any_is_newer_than(at)
            && layout >= LayoutId::PRIVATE
            && [layout, layout.unless_named(), LayoutId::PRIVATE].into_iter().any(is_newer)
    }

    /// The same for request ids too, which come with their owner's private rows.
    pub fn came_after(&self, at: Position, mut fragment: Fragment) -> bool {
        if fragment.table.layout == LayoutId::REQUESTS {
            fragment.table.layout = LayoutId::PRIVATE;
        }
        self.is_newer_than(at, fragment)
    }

    /// Whether rows of `owner` that have been accepted since may have disagreed with their indexes at `at`.
    pub fn was_torn(&self, at: Position, owner: OwnerId) -> bool {
        self.torn_until.as_ref().and_then(|ticks| ticks.get(&owner)).is_some_and(|&until| at.tick <= until)
    }

    /// What this site has from `source` in the present change, if that is a handover to it and the fill is done.
    pub(super) fn inheritance(&self, source: SiteId, inbox: &Inbox) -> Option<Inheritance> {
        let fill = self.fill_from(source);
        let last_chunk = fill.last_chunk.filter(|_| fill.is_done && self.predecessor == Some(source))?;
        let has_all_versions = fill.newest.into_iter().all(|position| inbox.has_had(position));
        Some(Inheritance { is_clean: inbox.received >= last_chunk.base && has_all_versions })
    }

    /// The handover from `source` has been cut short, and its rows are kept. They have no history from before the fill.
    pub(super) fn keep_inheritance(&mut self, source: SiteId, copies: impl Iterator<Item = (LayoutId, OwnerId)>) {
        let exact_from = self.fill_from(source).exact_from;
        copies.for_each(|copy| self.note_exact_from(copy, exact_from));
    }

    fn note_exact_from(&mut self, copy: (LayoutId, OwnerId), tick: Tick) {
        self.exact_from.insert(copy, tick);
        self.all_exact_from = self.all_exact_from.max(tick);
    }

    /// From when the copies that the present change has filled can be read, once the site has switched.
    pub fn filled_exact_from(&self, placement: &Placement, step: Step) -> Tick {
        let exact_from = self.fills.values().map(|fill| fill.exact_from).max().unwrap_or_default();
        // A copy of a lost site's rows is no writer's, and may have gaps of its own up to the time of the fill.
        if placement.spec().loss.is_some() { exact_from.max(step.after) } else { exact_from }
    }

    pub(super) fn note_chunk(&mut self, source: SiteId, chunk: &FillChunk, shelved: &[Item]) {
        match chunk.bookmark.clone().filter(|_| chunk.is_feed_due) {
            Some(bookmark) => drop(self.bookmarks.get_or_insert_default().insert(source, bookmark)),
            None => self.bookmarks.iter_mut().for_each(|bookmarks| drop(bookmarks.remove(&source))),
        }
        if chunk.refill_in.is_some() {
            let Some(refill) = self.refill else { return };
            self.refill = chunk.is_feed_due.then_some(Refill { last_chunk: Some(chunk.progress), ..refill });
            return;
        }
        let fill = self.fills.entry(source).or_default();
        let is_anew = chunk.progress.chunk == 0 && chunk.resumes.is_none();
        let (earlier_rows, mut shelf) = if is_anew { Default::default() } else { (fill.rows, fill.shelf) };
        shelf.put += u64::from(!shelved.is_empty());
        let rows = chunk.items.iter().chain(shelved).filter(|item| matches!(item, Item::Update(_))).count() as u64;
        let exact_from = chunk.end.as_ref().map_or(Tick(0), |end| end.exact_from).max(fill.exact_from);
        let mut newest = fill.newest;
        for item in &chunk.items {
            if let Item::Update(update) = item {
                let of_lane = &mut newest[update.position.lane() as usize];
                *of_lane = update.position.max(*of_lane);
            }
        }
        *fill = Fill {
            exact_from,
            newest,
            shelf,
            last_chunk: Some(chunk.progress),
            is_done: fill.is_done || chunk.end.is_some(),
            is_feed_due: chunk.is_feed_due,
            rows: earlier_rows + rows,
        };
    }

    /// A reseed by a source leaves out history too, and a copy that nobody reads yet has kept no snapshot from before it.
    pub(super) fn note_reseed(&mut self, source: SiteId, exact_from: Position) {
        let fill = self.fills.entry(source).or_default();
        fill.exact_from = fill.exact_from.max(exact_from.tick.next());
    }

    /// A reseed by `source` has ended at the record `base` of its stream, and has dropped the feeds up to there.
    pub(super) fn note_dropped_feeds(&mut self, source: SiteId, base: StreamNumber) {
        if self.predecessor == Some(source) {
            self.refill = Some(Refill { base, last_chunk: None });
            self.refill_count = self.refill_count.saturating_add(1);
        }
    }

    pub(super) fn adopt(&mut self, next: &Placement, adoption: &Adoption, site: SiteId, clock: Tick) {
        let step = adoption.step;
        if matches!(step.stage, Stage::Announce | Stage::Clear | Stage::Settled) {
            let is_gathering = step.stage == Stage::Clear && next.sealed_sites().next().is_some();
            self.tables_kept = (is_gathering && adoption.keeps_old_copies).then(|| adoption.tables.clone());
        }
        if step.stage < Stage::Fill {
            self.fills.clear();
            (self.refill, self.refill_count, self.bookmarks) = (None, 0, None);
        }
        self.refill.iter_mut().for_each(|refill| refill.last_chunk = None);
        self.predecessor = next.predecessor_of(site);
        for &copy in adoption.unfilled.iter().flatten() {
            self.note_exact_from(copy, step.after.max(clock.next()));
        }
        for owner in next.torn_owners() {
            self.torn_until.get_or_insert_default().insert(owner, step.after);
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::ReadNewCopyInThePast.is_planted() {
            return;
        }
        let exact_from = self.filled_exact_from(next, step);
        // The copy that is kept may itself have been filled, by a site that was then lost.
        let doubted = next.spec().losses().flat_map(|loss| loss.doubted.iter().chain(loss.spread.keys()).copied());
        for copy in next.new_copies(site).chain(doubted).filter(|_| step.stage == Stage::Switch) {
            self.note_exact_from(copy, exact_from);
        }
    }
}
