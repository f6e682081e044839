//! What a run has read and what it would write.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::ops::{Bound, Range};

use bytes::Bytes;
use tidemark_base::{
    CatalogKeys, Direction, Fragment, Holding, Keys, Lane, Mode, Operation, Position, Reservation, Row, Scratch,
    SiteId, Span, Summary,
};
use tidemark_wire::stream::Write;

use super::handovers::Handovers;
use super::rows::merge_by_key;
use super::shelf::{Pending, Shelf};
use crate::context::Context;
use crate::large_update::LargeUpdate;
use crate::memory::range;
use crate::rules::Read;
use crate::site::{Frontier, Limit, has_feed};

/// What a written row takes in a [`WriteSet`] beyond its own bytes, as measured.
const PENDING_ROW_BYTES: usize = 240;

const UNDO_ENTRY_BYTES: usize = 160;

/// An open block shelves its index entries once they take this much. That takes about 10 ms.
const UNSHELVED_BYTES_MAX: usize = 8 << 20;

/// How many different summaries one run's reads may name.
const SUMMARIES_MAX: usize = 32;

/// A list of reads, packed so that noting one does not allocate.
#[derive(Default)]
pub(crate) struct Reads {
    bytes: Vec<u8>,
    /// The lengths of each read's start and end, and its place in `summaries`. One key has no end.
    lengths: Vec<(u32, u32, Option<u8>)>,
    summaries: Vec<Summary>,
    feeds: Vec<FeedRead>,
    /// Once the list is condensed: for each fragment read, a span that has all the reads.
    hulls: Vec<Span>,
}

/// A read of one writer's part of a change feed. A reseed makes the feed skip ahead without being a change in it, so the
/// read holds only if the store had all the reseed chunks that the site has.
#[derive(PartialEq, Eq)]
struct FeedRead {
    fragment: Fragment,
    writer: SiteId,
    reseed_chunks: u64,
}

impl Reads {
    pub fn push(&mut self, Read { keys, summary }: Read) {
        // Past the limit, a read counts as one of whole rows.
        let summary = summary.and_then(|summary| {
            let known = self.summaries.iter().position(|known| known == summary);
            if known.is_none() && self.summaries.len() < SUMMARIES_MAX {
                self.summaries.push(summary.clone());
                return Some(self.summaries.len() as u8 - 1);
            }
            known.map(|place| place as u8)
        });
        let (start, end) = match keys {
            Keys::One(key) => (key, &[][..]),
            Keys::Span(start, end) => (start, end),
        };
        if self.lengths.is_empty() {
            self.bytes.reserve(256);
            self.lengths.reserve(16);
        }
        self.bytes.extend_from_slice(start);
        self.bytes.extend_from_slice(end);
        self.lengths.push((start.len() as u32, end.len() as u32, summary));
    }

    /// A statement that is described and then run asks for the same keys twice.
    pub(super) fn push_catalog(&mut self, keys: &CatalogKeys) {
        let lengths = || keys.lengths.iter().map(|&length| (length, 0, None));
        let last = &self.lengths[self.lengths.len().saturating_sub(keys.lengths.len())..];
        if !(self.bytes.ends_with(&keys.bytes) && last.iter().copied().eq(lengths())) {
            self.bytes.reserve(keys.bytes.len() + 256);
            self.lengths.reserve(keys.lengths.len() + 16);
            self.bytes.extend_from_slice(&keys.bytes);
            self.lengths.extend(lengths());
        }
    }

    /// Notes that the change feed of `fragment` was read from a store that had got as far as `stored`. The read of the
    /// fragment's keys must be pushed as well.
    pub(super) fn push_feed(&mut self, fragment: Fragment, writer: SiteId, stored: &Frontier) {
        let read = FeedRead { fragment, writer, reseed_chunks: stored.inbox(writer).reseed_chunks };
        if !self.feeds.contains(&read) {
            self.feeds.push(read);
        }
    }

    /// The lowest obstacle to the first of these reads that the read rule forbids at `at`.
    pub fn limit(&self, context: &Context, frontier: &Frontier, at: Position) -> Option<Limit> {
        self.row_limit(context, frontier, at).or_else(|| {
            let &FeedRead { fragment, writer, .. } = self.outdated_feed(frontier)?;
            Some(Limit { through: frontier.present(), writer, fence: None, lane: Lane::Early, fragment })
        })
    }

    /// The same, without the feeds that a reseed has changed since they were read. Waiting can end this obstacle, while
    /// only another run can end those.
    pub fn row_limit(&self, context: &Context, frontier: &Frontier, at: Position) -> Option<Limit> {
        let limit = |(read, holding)| {
            let limit = frontier.limit(context.placement(), holding, read, at);
            limit.filter(|_| !self.is_carried(context, frontier, (read, holding), at))
        };
        self.to_check(context, frontier, at).find_map(limit)
    }

    /// A fence on the catalog that forbids one of these reads at `at`.
    pub fn catalog_limit(&self, frontier: &Frontier, at: Position) -> Option<Limit> {
        frontier.changes.fences().next()?;
        let of_catalog = self.iter().filter(|read| read.keys.fragment().is_catalog());
        of_catalog.filter_map(|read| frontier.catalog_limit(read.keys, at)).next()
    }

    pub fn has_outdated_feed(&self, frontier: &Frontier) -> bool {
        self.outdated_feed(frontier).is_some()
    }

    fn outdated_feed(&self, frontier: &Frontier) -> Option<&FeedRead> {
        self.feeds.iter().find(|read| read.reseed_chunks != frontier.inbox(read.writer).reseed_chunks)
    }

    /// Every obstacle in a writer's `lane` that these reads meet at `at`.
    pub fn limits<'a>(
        &'a self,
        context: &'a Context,
        frontier: &'a Frontier,
        at: Position,
        lane: Lane,
    ) -> impl Iterator<Item = Limit> {
        let reads = self.to_check(context, frontier, at).filter(move |&it| !self.is_carried(context, frontier, it, at));
        let limits = reads.flat_map(move |(read, holding)| frontier.limits(context.placement(), holding, read, at));
        limits.filter(move |limit| limit.lane == lane)
    }

    /// Whether any of these are of rows that are in a late lane, here or at another site.
    pub fn has_late_rows(&self, context: &Context, frontier: &Frontier) -> bool {
        self.limits(context, frontier, frontier.next_position(Lane::Early), Lane::Late).any(Limit::is_late_mark)
    }

    /// A change feed goes by its writer's own marks.
    fn is_carried(
        &self,
        context: &Context,
        frontier: &Frontier,
        (read, holding): (Read, &Holding),
        at: Position,
    ) -> bool {
        self.feeds.is_empty() && frontier.is_carried(context.placement(), holding, read, at)
    }

    /// Those that the read rule might forbid. Up to the present, a site has all of its own rows, unless some are prepared. And a long run's reads
    /// need not be looked at one by one if their hulls pass.
    fn to_check<'a>(
        &'a self,
        context: &'a Context,
        frontier: &Frontier,
        at: Position,
    ) -> impl Iterator<Item = (Read<'a>, &'a Holding)> + use<'a> {
        let checks_own = at.tick > frontier.present().tick || frontier.own.prepared.is_some();
        let with_holding = move |read: Read<'a>| {
            let holding = context.holding(read.keys.fragment())?;
            (checks_own || holding.mode != Mode::Own).then_some((read, holding))
        };
        let mut hulls =
            self.hulls.iter().filter_map(|hull| with_holding(Read::whole(Keys::Span(&hull.start, &hull.end))));
        let is_needed = self.hulls.is_empty()
            || hulls.any(|(read, holding)| frontier.limit(context.placement(), holding, read, at).is_some());
        self.iter().take_while(move |_| is_needed).filter_map(with_holding)
    }

    /// Makes a long list quick to check again and again. Of the site's own rows only the hulls are kept, since the read rule
    /// seldom forbids those. No more may be pushed.
    pub fn condense(&mut self, context: &Context) {
        let is_own = |fragment| context.holding(fragment).is_none_or(|holding| holding.mode == Mode::Own);
        let mut kept = Self { feeds: std::mem::take(&mut self.feeds), ..Self::default() };
        let mut hulls: BTreeMap<Fragment, (&[u8], &[u8])> = BTreeMap::new();
        for read in self.iter() {
            if !is_own(read.keys.fragment()) {
                kept.push(read);
            }
            let (first, last) = match read.keys {
                Keys::One(key) => (key, key),
                Keys::Span(start, end) => (start, end),
            };
            let hull = hulls.entry(read.keys.fragment()).or_insert((first, last));
            *hull = (hull.0.min(first), hull.1.max(last));
        }
        let span =
            |(first, last): (&[u8], &[u8])| Span { start: first.to_vec().into(), end: [last, &[0]].concat().into() };
        let hulls: Vec<_> = hulls.into_values().map(span).collect();
        for hull in hulls.iter().filter(|hull| is_own(hull.fragment())) {
            kept.push(Read::whole(Keys::Span(&hull.start, &hull.end)));
        }
        *self = Self { hulls, ..kept };
    }

    /// With their [`ReadIndex`].
    pub fn memory_to_validate(&self) -> usize {
        2 * self.bytes.len()
            + self.lengths.len() * (size_of::<(u32, u32, Option<u8>)>() + size_of::<[Range<usize>; 2]>())
    }

    pub fn fragments(&self) -> impl Iterator<Item = Fragment> {
        self.outline().map(|read| read.keys.fragment())
    }

    /// The reads, or the hulls of a list that has been condensed.
    pub fn outline(&self) -> impl Iterator<Item = Read<'_>> {
        let listed = self.iter().take_while(|_| self.hulls.is_empty());
        listed.chain(self.hulls.iter().map(|hull| Read::whole(Keys::Span(&hull.start, &hull.end))))
    }

    pub fn iter(&self) -> impl Iterator<Item = Read<'_>> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map(move |&(start, end, summary)| {
            let (read, after) = rest.split_at((start + end) as usize);
            rest = after;
            let (start, end) = read.split_at(start as usize);
            let keys = if end.is_empty() { Keys::One(start) } else { Keys::Span(start, end) };
            Read { keys, summary: summary.map(|place| &self.summaries[usize::from(place)]) }
        })
    }
}

/// Reads arranged to tell quickly whether a key is among them: disjoint spans, rising.
#[derive(Default)]
pub(crate) struct ReadIndex {
    bytes: Vec<u8>,
    /// Where in `bytes` each span's start and end are.
    spans: Vec<[Range<usize>; 2]>,
}

impl ReadIndex {
    pub fn new(reads: &Reads) -> Self {
        let mut bytes = Vec::with_capacity(reads.bytes.len() + reads.lengths.len());
        let mut add = |part: &[u8]| {
            bytes.extend_from_slice(part);
            bytes.len() - part.len()..bytes.len()
        };
        let mut spans = Vec::with_capacity(reads.lengths.len());
        spans.extend(reads.iter().map(|read| match read.keys {
            Keys::One(key) => {
                let start = add(key);
                [start.clone(), start.start..add(&[0]).end]
            }
            Keys::Span(start, end) => [add(start), add(end)],
        }));
        let bound = |place: &Range<usize>| &bytes[place.clone()];
        spans.sort_unstable_by_key(|[start, _]| bound(start));
        spans.dedup_by(|[start, end], [_, kept_end]| {
            let touches = bound(start) <= bound(kept_end);
            if touches && bound(end) > bound(kept_end) {
                *kept_end = end.clone();
            }
            touches
        });
        Self { bytes, spans }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        let bound = |place: &Range<usize>| &self.bytes[place.clone()];
        let before = &self.spans[..self.spans.partition_point(|[start, _]| bound(start) <= key)];
        before.last().is_some_and(|[_, end]| key < bound(end))
    }

    /// Whether any key that `update` writes is among them. A block with no read between its ends costs one search.
    pub fn overlaps(&self, update: &LargeUpdate) -> bool {
        let bound = |place: &Range<usize>| &self.bytes[place.clone()];
        update.blocks().any(|block| {
            let first = self.spans.partition_point(|[_, end]| bound(end) <= block.row(0).key);
            let (last_key, mut row) = (block.last_key(), 0);
            self.spans[first..].iter().take_while(|[start, _]| bound(start) <= last_key).any(|[start, end]| {
                while block.row(row).key < bound(start) {
                    row += 1;
                }
                block.row(row).key < bound(end)
            })
        })
    }
}

/// A transaction's writes, until it commits.
#[derive(Default)]
pub(crate) struct WriteSet {
    rows: BTreeMap<Bytes, Pending>,
    /// Only a snapshot has any. A key is on one of them or in `rows`, and the counts below include them. Whatever lists keys
    /// or fragments leaves them out, since the rows that they belong to tell the same owners and peers.
    shelves: Vec<Shelf>,
    shelved_entries: usize,
    shelved_bytes: usize,
    bytes: usize,
    index_entries: usize,
    index_bytes: usize,
    /// Whether any row may have a former spelling.
    has_spellings: bool,
    /// Whether a row that is put may have been deleted before, and the feed is to say so.
    pub(super) may_replace: bool,
    pub(super) handovers: Handovers,
    /// Whether any row may have brought its number from another key.
    pub(super) has_moved_rows: bool,
    /// See [`tidemark_base::Access::allow_restored_row`].
    pub is_restoring: bool,
    /// The run's memory, which lasts as long as its writes do.
    pub reservation: Option<Box<Reservation>>,
    /// The last key read and its `_version`. Most writes follow a read of their key, and need not repeat it.
    last_read: (Vec<u8>, Option<u64>),
    /// Most transactions have none.
    revocable: Option<Box<Revocable>>,
}

/// What a rollback to a savepoint needs, and the rest of what it takes back.
#[derive(Default)]
struct Revocable {
    /// The step that writes belong to, while they can be undone.
    step: Option<usize>,
    /// Each write's step and key, with what it replaced.
    undo_log: Vec<(usize, Bytes, Option<Pending>)>,
    /// For each step whose log has been shelved: the index entries that replaced nothing.
    shelved_log: BTreeMap<usize, Vec<Shelf>>,
    undo_bytes: usize,
    /// The keys that the current step has logged. Only its first write to each need be.
    logged: BTreeSet<Bytes>,
    scratch: Scratch,
    /// Those under way, and the memory that undoing them takes.
    attempts: tidemark_base::Attempts<Pending>,
    attempt_bytes: usize,
}

impl WriteSet {
    pub fn len(&self) -> usize {
        self.rows.len() + self.shelved_entries
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Those that are no index's entries.
    pub fn table_rows(&self) -> usize {
        self.len() - self.index_entries
    }

    pub fn table_bytes(&self) -> usize {
        self.bytes - self.index_bytes
    }

    pub fn memory(&self) -> usize {
        let shelves = self.shelves.iter().map(Shelf::memory).sum::<usize>();
        self.rows.len() * PENDING_ROW_BYTES + self.bytes - self.shelved_bytes
            + shelves
            + self.handovers.memory
            + self.revocable_memory()
    }

    /// The part of [`Self::memory`] that its undo log and its scratch take. The limits on its rows do not bound that.
    pub fn revocable_memory(&self) -> usize {
        self.revocable.as_ref().map_or(0, |it| it.undo_bytes + it.attempt_bytes + it.scratch.memory())
    }

    /// Moves its index entries to a [`Shelf`], if there are many. It can then be read and written, but no longer committed.
    pub fn shelve_if_large(&mut self) {
        let entries = self.index_entries - self.shelved_entries;
        if entries * PENDING_ROW_BYTES + self.index_bytes - self.shelved_bytes > UNSHELVED_BYTES_MAX {
            self.shelve();
        }
    }

    fn shelve(&mut self) {
        for shelf in self.shelves.extract_if(.., |shelf| shelf.is_mostly_taken()) {
            self.rows.extend(shelf.all());
        }
        self.shelves.push(Shelf::of(self.rows.extract_if(.., |key, _| is_index_entry(key))));
        (self.shelved_entries, self.shelved_bytes) = (self.index_entries, self.index_bytes);
        let Some(revocable) = &mut self.revocable else { return };
        let mut added = BTreeMap::<_, BTreeSet<_>>::new();
        for (step, key, _) in revocable.undo_log.extract_if(.., |(_, key, old)| old.is_none() && is_index_entry(key)) {
            revocable.undo_bytes -= undo_bytes(None);
            added.entry(step).or_default().insert(key);
        }
        revocable.undo_log.shrink_to_fit();
        for (step, keys) in added {
            let shelf = Shelf::of(keys.into_iter().map(|key| (key, Pending::default())));
            revocable.undo_bytes += UNDO_ENTRY_BYTES + shelf.memory();
            revocable.shelved_log.entry(step).or_default().push(shelf);
        }
    }

    pub(super) fn has_scratch(&self) -> bool {
        self.revocable.as_ref().is_some_and(|revocable| !revocable.scratch.is_empty())
    }

    pub(super) fn scratch(&mut self) -> &mut Scratch {
        &mut self.revocable.get_or_insert_default().scratch
    }

    /// See [`tidemark_base::Access::begin_step`].
    pub(super) fn begin_step(&mut self, step: Option<usize>) {
        if step.is_none() && self.revocable.is_none() {
            return;
        }
        let revocable = self.revocable.get_or_insert_default();
        revocable.step = step;
        if !revocable.logged.is_empty() {
            revocable.logged.clear();
        }
        revocable.scratch.begin_step(step);
        if step.is_none() && !(revocable.undo_log.is_empty() && revocable.shelved_log.is_empty()) {
            revocable.undo_log.clear();
            revocable.shelved_log.clear();
            revocable.undo_bytes = 0;
        }
    }

    /// See [`tidemark_base::Access::begin_attempt`].
    pub(super) fn begin_attempt(&mut self) {
        let revocable = self.revocable.get_or_insert_default();
        revocable.attempts.begin();
        revocable.scratch.begin_attempt();
    }

    pub(super) fn end_attempt(&mut self, is_kept: bool) {
        let revocable = self.revocable.get_or_insert_default();
        revocable.scratch.end_attempt(is_kept);
        let undone = revocable.attempts.end(is_kept);
        if revocable.attempts.is_empty() {
            revocable.attempt_bytes = 0;
        }
        undone.into_iter().for_each(|(key, replaced)| drop(self.replace(key, replaced)));
    }

    /// See [`tidemark_base::Access::undo_from`].
    pub(super) fn undo_from(&mut self, first: usize) {
        let Some(mut revocable) = self.revocable.take() else { return };
        // The latest step is undone first.
        for (from, shelves) in revocable.shelved_log.split_off(&first).into_iter().rev().chain([(first, vec![])]) {
            while let Some((_, key, replaced)) = revocable.undo_log.pop_if(|(step, ..)| *step >= from) {
                revocable.undo_bytes -= undo_bytes(replaced.as_ref());
                self.replace(key, replaced);
            }
            for shelf in shelves {
                revocable.undo_bytes -= UNDO_ENTRY_BYTES + shelf.memory();
                shelf.all().for_each(|(key, _)| drop(self.replace(key, None)));
            }
        }
        revocable.logged.clear();
        revocable.scratch.undo_from(first);
        self.revocable = Some(revocable);
    }

    /// Rising.
    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.rows.keys()
    }

    /// Its writes to `fragment`, by rising key: whether the row existed before, and its value afterwards.
    pub fn within(&self, fragment: Fragment) -> impl Iterator<Item = (&Bytes, bool, Option<&Bytes>)> {
        let within = self.rows_from(&fragment.prefix()).take_while(move |(key, _)| Fragment::of(key) == fragment);
        within.map(|(key, pending)| (key, pending.before.is_some(), pending.value.as_ref()))
    }

    /// Each once, however many rows it has.
    pub fn fragments(&self) -> impl Iterator<Item = Fragment> {
        let after = |fragment: &Fragment| {
            let next = (u64::from_be_bytes(fragment.prefix()) + 1).to_be_bytes();
            self.rows_from(&next).next().map(|(key, _)| Fragment::of(key))
        };
        std::iter::successors(self.keys().next().map(|key| Fragment::of(key)), after)
    }

    fn rows_from<'a>(&'a self, start: &[u8]) -> btree_map::Range<'a, Bytes, Pending> {
        self.rows.range::<[u8], _>((Bound::Included(start), Bound::Unbounded))
    }

    /// The catalog's keys are the lowest of all.
    pub(super) fn changes_schema(&self) -> bool {
        self.keys().next().is_some_and(|key| Fragment::of(key).is_catalog())
    }

    /// By fragment, and within each in the order of its change feed, which every copy takes from here.
    pub fn into_writes(mut self) -> Vec<Write> {
        assert!(self.shelves.is_empty(), "a snapshot's writes are never committed");
        self.handovers.mark(&mut self.rows);
        let mut writes = Vec::from_iter(self.rows.into_iter().map(|(key, pending)| pending.into_write(key)));
        let fragments = writes.chunk_by_mut(|one, next| Fragment::of(&one.key) == Fragment::of(&next.key));
        for changes in fragments.filter(|writes| has_feed(Fragment::of(&writes[0].key))) {
            changes.sort_by_key(|write| write.operation.place_in_feed());
        }
        #[cfg(debug_assertions)]
        if crate::Mistake::FeedInKeyOrder.is_planted() {
            writes.sort_by(|one, other| one.key.cmp(&other.key));
        }
        writes
    }

    /// In key order. Each row's memory is given back as it is passed.
    pub(super) fn take_all_but_schema(&mut self) -> impl Iterator<Item = Write> + use<> {
        std::mem::take(&mut self.handovers).mark(&mut self.rows);
        let rest = self.rows.split_off(&Fragment::NOTES.span().end);
        self.bytes = self.rows.iter().map(|(key, row)| key.len() + row.value.as_ref().map_or(0, Bytes::len)).sum();
        self.index_entries = 0;
        rest.into_iter().map(|(key, pending)| pending.into_write(key))
    }

    /// The row as this transaction has left it, if it has touched it.
    pub fn get(&self, key: &[u8]) -> Option<Option<Row>> {
        self.rows.get(key).map(Pending::row).or_else(|| Some(self.shelved(key)?.row()))
    }

    #[inline]
    fn shelved(&self, key: &[u8]) -> Option<Pending> {
        self.shelves.iter().take_while(|_| is_index_entry(key)).find_map(|shelf| shelf.get(key))
    }

    pub(super) fn note_read(&mut self, key: &[u8], version: Option<u64>) {
        key.clone_into(&mut self.last_read.0);
        self.last_read.1 = version;
    }

    /// The row's `_version` before this transaction, if it is known without reading.
    pub(super) fn version_before(&self, key: &[u8]) -> Option<Option<u64>> {
        let written = self.rows.get(key).map(|pending| pending.before).or_else(|| Some(self.shelved(key)?.before));
        written.or((self.last_read.0 == key).then_some(self.last_read.1))
    }

    /// The number that the row has been given, if that may not follow from its key.
    pub(super) fn kept_number(&self, key: &[u8]) -> Option<u64> {
        self.has_moved_rows.then(|| self.rows.get(key))?.map(|pending| pending.number)
    }

    pub(super) fn insert(&mut self, key: Bytes, before: Option<u64>, number: u64, value: Option<Bytes>) {
        let former_spelling = self.has_spellings.then(|| self.rows.get(&key)?.former_spelling.clone()).flatten();
        let is_replaced = self.may_replace
            && has_feed(Fragment::of(&key))
            && self.rows.get(&key).is_some_and(|it| it.update.is_some() || it.value.is_none());
        // Deleting a row that nobody else ever saw changes nothing.
        let pending = (before.is_some() || value.is_some()).then_some(Pending {
            before,
            number,
            value,
            former_spelling,
            update: is_replaced.then_some(Operation::Replace),
        });
        if self.revocable.as_ref().is_none_or(|it| it.step.is_none() && it.attempts.is_empty()) {
            self.replace(key, pending);
            return;
        }
        let replaced = self.replace(key.clone(), pending);
        let revocable = self.revocable.as_mut().expect("it has a step or an attempt");
        if revocable.attempts.note(&key, || replaced.clone()) {
            revocable.attempt_bytes += undo_bytes(replaced.as_ref());
        }
        if let Some(step) = revocable.step
            && revocable.logged.insert(key.clone())
        {
            revocable.undo_bytes += undo_bytes(replaced.as_ref());
            revocable.undo_log.push((step, key, replaced));
        }
    }

    /// See [`tidemark_base::Access::spell_key`]. It is undone with the write that it follows.
    pub(super) fn spell_key(&mut self, key: Bytes, old: Option<Bytes>, new: Option<Bytes>) {
        let Some(mut pending) = self.rows.get(&key).filter(|it| it.before.is_some()).cloned() else { return };
        let former = pending.former_spelling.or(old.map(Box::new));
        pending.former_spelling = former.filter(|former| Some(&**former) != new.as_ref());
        self.has_spellings = true;
        self.replace(key, Some(pending));
    }

    #[inline]
    fn replace(&mut self, key: Bytes, pending: Option<Pending>) -> Option<Pending> {
        let (key_bytes, is_entry, rows_before) = (key.len(), is_index_entry(&key), self.len());
        let size = |pending: &Pending| {
            key_bytes + pending.value.as_ref().or(pending.former_spelling.as_deref()).map_or(0, Bytes::len)
        };
        let bytes_before = self.bytes;
        if let Some(shelved) = self.shelves.iter_mut().take_while(|_| is_entry).find_map(|shelf| shelf.take(&key)) {
            (self.shelved_entries, self.shelved_bytes) =
                (self.shelved_entries - 1, self.shelved_bytes - size(&shelved));
            self.rows.insert(key.clone(), shelved);
        }
        let replaced = match pending {
            None => self.rows.remove(&key),
            Some(pending) => {
                self.bytes += size(&pending);
                self.rows.insert(key, pending)
            }
        };
        self.bytes -= replaced.as_ref().map_or(0, size);
        if is_entry {
            self.index_bytes = self.index_bytes + self.bytes - bytes_before;
            self.index_entries = self.index_entries + self.len() - rows_before;
        }
        replaced
    }

    pub(super) fn may_have_any_in(&self, span: &Span) -> bool {
        self.rows_from(&span.start).next().is_some_and(|(key, _)| *key < span.end)
            || !self.shelves.is_empty() && is_index_entry(&span.start)
    }

    /// The rows of `span` as this transaction sees them, given all its `committed` ones.
    pub(super) fn merge(
        &self,
        committed: Vec<(Bytes, Row)>,
        span: &Span,
        direction: Direction,
    ) -> impl Iterator<Item = (Bytes, Row)> {
        let committed = committed.into_iter().map(|(key, row)| (key, Some(row)));
        let own = self.written_in(span, direction);
        merge_by_key(committed, own, direction, |_, own| own).filter_map(|(key, row)| Some((key, row?)))
    }

    pub(super) fn first_deleted(&self, span: &Span) -> Option<Bytes> {
        self.written_in(span, Direction::Forward).find(|(_, row)| row.is_none()).map(|(key, _)| key)
    }

    fn written_in(&self, span: &Span, direction: Direction) -> impl Iterator<Item = (Bytes, Option<Row>)> {
        let own =
            range(&self.rows, &span.start, &span.end, direction).map(|(key, pending)| (key.clone(), pending.row()));
        let mut shelved: Box<dyn Iterator<Item = _>> = Box::new(std::iter::empty());
        for shelf in self.shelves.iter().take_while(|_| is_index_entry(&span.start)) {
            shelved = Box::new(merge_by_key(shelved, shelf.within(span, direction), direction, |one, _| one));
        }
        merge_by_key(own, shelved.map(|(key, pending)| (key, pending.row())), direction, |own, _| own)
    }
}

fn is_index_entry(key: &[u8]) -> bool {
    Fragment::of(key).table.is_index()
}

/// What an entry of the undo log takes. Its key shares its bytes with the write's.
fn undo_bytes(replaced: Option<&Pending>) -> usize {
    UNDO_ENTRY_BYTES + replaced.and_then(|pending| pending.value.as_ref()).map_or(0, Bytes::len)
}

impl Pending {
    fn into_write(self, key: Bytes) -> Write {
        let operation = match (self.before, &self.value) {
            (None, _) => Operation::Insert,
            (Some(_), Some(_)) if self.former_spelling.is_some() => Operation::Respell,
            (Some(_), Some(_)) => self.update.unwrap_or(Operation::Update),
            (Some(_), None) => Operation::Delete,
        };
        let value = self.value.or(self.former_spelling.map(|it| *it)).unwrap_or_default();
        Write { key, operation, number: self.number, value }
    }

    fn row(&self) -> Option<Row> {
        Some(Row { value: self.value.clone()?, version: self.number, position: Position::MAX })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_base::{LayoutId, OwnerId, TableId};

    use super::*;

    #[test]
    fn shelving_changes_nothing_that_can_be_read_or_undone() {
        let table = TableId { layout: LayoutId::PRIVATE, serial: 1 | TableId::INDEX };
        let fragment = Fragment { table, owner: OwnerId(0) };
        let shown = |set: &WriteSet, span: &Span, direction| {
            let rows = set.merge(vec![], span, direction).map(|(key, row)| (key, row.value, row.version));
            (Vec::from_iter(rows), set.len(), set.bytes(), set.table_rows())
        };
        let (mut sets, mut random) = ([WriteSet::default(), WriteSet::default()], 1_u64);
        let mut below = |bound: u64| {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (random >> 33) % bound
        };
        for step in 0..3000 {
            let is_revocable = below(20) > 0;
            sets.iter_mut().for_each(|set| set.begin_step(is_revocable.then_some(step)));
            for _ in 0..below(12) {
                let number = below(100);
                let (key, before) = (fragment.key(&[number as u8]), (number % 3 == 0).then_some(number));
                let value = (below(3) > 0).then(|| Bytes::from(vec![step as u8; below(3) as usize]));
                assert_eq!(sets[0].version_before(&key), sets[1].version_before(&key));
                assert_eq!(sets[0].get(&key), sets[1].get(&key));
                sets.iter_mut().for_each(|set| set.insert(key.clone(), before, number << 30, value.clone()));
            }
            if below(3) == 0 {
                sets[1].shelve();
            }
            if below(4) == 0 {
                let first = step.saturating_sub(below(6) as usize);
                sets.iter_mut().for_each(|set| set.undo_from(first));
            }
            let span = Span { start: fragment.key(&[below(50) as u8]), end: fragment.key(&[50 + below(60) as u8]) };
            for direction in [Direction::Forward, Direction::Backward] {
                assert_eq!(shown(&sets[0], &span, direction), shown(&sets[1], &span, direction));
            }
        }
    }
}
