//! Keeps the change feed. [`super::feed_reader`] reads it.
//!
//! The changes that each [`Sequence`] of each writer makes to a fragment are counted and kept apart, in the order that they arrive, which is position
//! order. A change's `seq` is how many changes by all writers are at or before it. That is worked out when the feed is
//! read, as far as the fragment is complete, so it is the same at every copy and costs a write almost nothing.
//!
//! The writer decides the order within a transaction: by that of an update's writes, or for a large one by its `FeedOrder`.
//!
//! A large update's changes are counted when it commits, but their pages are written only as it is installed. Meanwhile
//! a *placeholder* page stands under the key of the last of them, and sends a reader to the update in memory. It is installed
//! in key order, so the pages of each operation grow from a start of their own, towards a placeholder of their own.
//!
//! A new copy first learns where each strand stands, and takes all before that as gone. A fill then sends those changes, the
//! latest first. The copy takes only changes that end just where its own begin, so no order of events can leave a hole in its feed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{
    Direction, Fragment, LayoutId, OwnerId, Placement, Position, Sequence, SiteId, Span, TableId, Tick, encoding,
};
use tidemark_wire::change::EarlierChanges;
use tidemark_wire::event::{Event, GarbageCollection};
use tidemark_wire::stream::{FeedEnd, Item, Notice, Update, Write};

use super::feed_holds::Holds;
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::large_update::LargeUpdate;
use crate::{DiskError, FeedStatus, LongValue, RecordWrite, SlotStatus, Store};

/// Keeps pages small enough to decode many times in a search.
const PAGE_CHANGES_MAX: usize = 256;
/// Only a page of a single change is larger than this.
pub(super) const PAGE_BYTES_MAX: usize = 32 << 10;
/// The feed is trimmed in this many steps.
const SEGMENTS: u32 = 8;

/// The changes that one sequence of one writer makes to one fragment.
pub(crate) type Strand = (Fragment, SiteId, Sequence);

/// Consecutive changes of a strand, stored under the end that they reach.
#[derive(Encode, Decode)]
pub(super) struct Page<W> {
    #[n(0)]
    pub count_before: u64,
    #[n(1)]
    pub changes: Vec<(Position, W)>,
    /// In a placeholder, which has no changes: the end that it stands under.
    #[n(2)]
    pub reserved: Option<FeedEnd>,
}

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Feed {
    #[n(0)]
    ends: BTreeMap<Strand, FeedEnd>,
    /// How much of each strand is no longer kept.
    #[n(1)]
    gone: BTreeMap<Strand, FeedEnd>,
    /// For each large update and fragment whose pages are not all written: the numbers of its changes, counted from zero,
    /// less as many of the first as have been written.
    #[n(2)]
    reserved: BTreeMap<(Position, Fragment), Range<u64>>,
    #[n(3)]
    closed: VecDeque<Segment>,
    #[n(4)]
    open_bytes: u64,
    /// From format 12 on.
    #[n(5)]
    holds: Option<Holds>,
}

#[derive(Clone, Debug, Encode, Decode)]
struct Segment {
    #[n(0)]
    age: Duration,
    #[n(1)]
    bytes: u64,
    #[n(2)]
    ends: BTreeMap<Strand, FeedEnd>,
}

/// Encodes as the [`Page`] with these changes, which need not be copied into one.
#[derive(Encode)]
struct PageOf<'a> {
    #[n(0)]
    count_before: u64,
    #[n(1)]
    changes: &'a [(Position, &'a Write)],
}

impl Segment {
    fn last_tick(&self) -> Tick {
        self.ends.values().map(|end| end.position.tick).max().unwrap_or_default()
    }
}

impl<W> Page<W> {
    pub fn count_after(&self) -> u64 {
        self.reserved.map_or(self.count_before + self.changes.len() as u64, |end| end.count)
    }
}

impl Feed {
    /// Counts and keeps the changes in one entry of the log of `site`. Rows that come outside a stream are no changes, and
    /// the feed skips to where their writer says that it stands before it counts what follows.
    pub fn apply(&mut self, placement: &Placement, site: SiteId, events: &[Event], writes: &mut Vec<RecordWrite>) {
        Holds::note(&mut self.holds, OwnerId(site.0), events);
        events.iter().for_each(|event| self.gather(placement, event, writes));
        let mut updates = Vec::with_capacity(events.iter().flat_map(Event::updates).count());
        let mut skip = |this: &mut Self, updates: &mut Vec<&Update>, strand: Strand, end, is_streamed: bool| {
            this.append(placement, &std::mem::take(updates), writes);
            // A new copy may have counted a large update of which it lacks pieces.
            let may_lack_pieces = is_streamed && placement.is_new_copy(site, strand.0);
            if this.ends.get(&strand).is_none_or(|&known| known < end || known == end && may_lack_pieces) {
                this.ends.insert(strand, end);
                this.trim(strand, end, writes);
            }
        };
        for event in events {
            match event {
                Event::Reseed { writer, chunk, .. } => {
                    for &(fragment, sequence, end) in chunk.end.iter().flat_map(|end| &end.feeds) {
                        skip(self, &mut updates, (fragment, *writer, sequence), end, true);
                    }
                    for &(strand, end) in chunk.end.iter().flat_map(|end| end.former_feeds.iter().flatten()) {
                        skip(self, &mut updates, strand, end, false);
                    }
                }
                Event::Unshelve { .. } => {}
                Event::Fill { chunk, .. } => {
                    for &(strand, end) in chunk.end.iter().flat_map(|end| &end.feeds) {
                        skip(self, &mut updates, strand, end, false);
                    }
                }
                Event::Receive { writer, items, .. } => {
                    for item in items {
                        match item {
                            Item::Update(update) => updates.push(update),
                            Item::Notice { notice: Notice::FeedEnds(ends), .. } => {
                                for &(fragment, sequence, end) in
                                    ends.iter().filter(|it| placement.is_new_copy(site, it.0))
                                {
                                    skip(self, &mut updates, (fragment, *writer, sequence), end, true);
                                }
                            }
                            _ => {}
                        }
                    }
                }
                _ => updates.extend(event.updates()),
            }
        }
        self.append(placement, &updates, writes);
    }

    /// Brings the feeds of a lost site's rows forward, or forgets them with a copy that is replaced. Nobody else adds to those.
    fn gather(&mut self, placement: &Placement, event: &Event, writes: &mut Vec<RecordWrite>) {
        let Event::Fill { chunk, replacement, .. } = event else { return };
        for update in event.updates().filter(|_| chunk.is_missed) {
            let strand_in = |fragment| (fragment, placement.committer(update.position), update.position.sequence());
            // A new leader of the source sends them again.
            let is_new = |it| self.ends.get(&strand_in(it)).is_none_or(|end| end.position < update.position);
            self.append(placement, update.part_in(is_new).as_ref().as_slice(), writes);
        }
        if !replacement.cleared.is_empty() {
            self.forget_fragments(|fragment| replacement.cleared.contains(&fragment), writes);
        }
    }

    fn append(&mut self, placement: &Placement, updates: &[&Update], writes: &mut Vec<RecordWrite>) {
        let mut changes = Vec::with_capacity(updates.iter().map(|update| update.writes.len()).sum());
        for update in updates {
            let strand_in = |fragment| (fragment, placement.committer(update.position), update.position.sequence());
            let fed = update.writes.iter().map(|write| (Fragment::of(&write.key), write)).filter(|it| has_feed(it.0));
            changes.extend(fed.map(|(fragment, write)| (strand_in(fragment), (update.position, write))));
            for summary in update.staged().iter().filter(|summary| has_feed(summary.fragment)) {
                self.extend(std::mem::take(&mut changes), writes);
                self.reserve(strand_in(summary.fragment), update.position, summary.row_count.into(), writes);
            }
        }
        self.extend(changes, writes);
    }

    /// Writes the pages for the next `section` of a large update, whose writes are `changes`.
    /// With `long`, the first of them lacks its value, which is too long to share a page.
    pub fn fill(
        &mut self,
        writer: SiteId,
        update: &LargeUpdate,
        section: usize,
        changes: &[Write],
        mut long: Option<&mut LongValue>,
        writes: &mut Vec<RecordWrite>,
    ) {
        let (position, fragment) = (update.position, Fragment::of(&changes[0].key));
        let Some(left) = self.reserved.remove(&(position, fragment)) else { return };
        let (strand, filled) = ((fragment, writer, position.sequence()), left.start + changes.len() as u64);
        if filled < left.end {
            self.reserved.insert((position, fragment), filled..left.end);
        }
        if self.gone.get(&strand).is_some_and(|gone| gone.count >= left.end) {
            return;
        }
        let (all, own) = (update.places_of(fragment), update.section_places(section));
        let written: usize = all.iter().zip(&own).map(|(all, own)| own.start - all.start).sum();
        let count_before = left.start.saturating_sub(written as u64);
        if written == 0 {
            let ends = all.iter().filter(|places| !places.is_empty()).map(|places| count_before + places.end as u64);
            let ends = ends.filter(|&count| count < left.end);
            writes.extend(ends.map(|count| placeholder(strand, count_before, FeedEnd { count, position })));
        }
        for (group, places) in own.iter().enumerate() {
            let is_in_group = |write: &Write| update.feed_order.group_of(write.operation) == group;
            let mut rest = changes.iter().filter(|write| is_in_group(write)).map(|write| (position, write));
            let mut count = count_before + places.start as u64;
            if let Some(long) = long.take_if(|_| is_in_group(&changes[0]))
                && let Some(first) = rest.next()
            {
                self.put_long_page(strand, count, first, long, writes);
                count += 1;
            }
            self.put_pages(strand, count, &Vec::from_iter(rest), writes);
        }
    }

    /// Puts back those of `earlier` that are gone here, if the changes that are kept follow on from them.
    /// `age` is how long the site has been running in all.
    pub fn prepend(
        &mut self,
        placement: &Placement,
        earlier: &EarlierChanges,
        age: Duration,
        writes: &mut Vec<RecordWrite>,
    ) {
        let EarlierChanges { strand, before, ref changes, .. } = *earlier;
        let Some(&gone) = self.gone.get(&strand) else { return };
        let Some(changes) = gone.count.checked_sub(before.count).and_then(|count| changes.get(..count as usize)) else {
            return;
        };
        if changes.last().is_none_or(|&(position, _)| position != gone.position) {
            return;
        }
        // What a new copy counted before it knew where the strand stood is wrong, and only `gone` has kept it from being used.
        self.reserved.retain(|&(position, fragment), _| {
            position > gone.position || (fragment, placement.committer(position), position.sequence()) != strand
        });
        for segment in &mut self.closed {
            segment.ends.retain(|&other, end| other != strand || *end >= gone);
        }
        let changes: Vec<_> = changes.iter().map(|(position, write)| (*position, write)).collect();
        let open_bytes = self.open_bytes;
        self.put_pages(strand, before.count, &changes, writes);
        let bytes = std::mem::replace(&mut self.open_bytes, open_bytes) - open_bytes;
        self.count_in_their_time(strand, gone, bytes, age);
        self.gone.insert(strand, before);
        writes.push(RecordWrite::Put { key: gone_key(strand), value: encode(&before) });
    }

    /// Counts earlier changes that reach `end` with the segments of their time, so that the oldest are still dropped first.
    fn count_in_their_time(&mut self, strand: Strand, end: FeedEnd, bytes: u64, age: Duration) {
        let is_later = |segment: &Segment| segment.ends.values().any(|it| it.position >= end.position);
        let index = self.closed.iter().position(is_later).unwrap_or(self.closed.len());
        let (later, all) = (self.closed.get(index), self.closed.iter().map(|segment| segment.bytes).sum::<u64>());
        if later.is_none_or(|later| later.bytes >= all / u64::from(SEGMENTS)) {
            let age = later.map_or(age, |later| later.age);
            self.closed.insert(index, Segment { age, bytes: 0, ends: BTreeMap::new() });
        }
        let segment = &mut self.closed[index];
        segment.bytes += bytes;
        let reached = segment.ends.entry(strand).or_default();
        *reached = end.max(*reached);
    }

    /// Where the strands of `writer` stand.
    pub fn ends_of(&self, writer: SiteId) -> impl Iterator<Item = (Fragment, Sequence, FeedEnd)> {
        self.ends.iter().filter(move |(strand, _)| strand.1 == writer).map(|(strand, end)| (strand.0, strand.2, *end))
    }

    /// Where every strand stands.
    pub fn ends(&self) -> impl Iterator<Item = (Strand, FeedEnd)> {
        self.ends.iter().map(|(&strand, &end)| (strand, end))
    }

    /// `age` is how long the site has been running in all.
    pub fn collect_garbage(&mut self, collection: &GarbageCollection, age: Duration, writes: &mut Vec<RecordWrite>) {
        let open_for = age - self.closed.back().map_or(Duration::ZERO, |segment| segment.age);
        let is_full = self.open_bytes >= collection.feed_bytes_max / u64::from(SEGMENTS);
        if self.open_bytes > 0 && (is_full || open_for >= collection.feed_age_max / SEGMENTS) {
            self.closed.push_back(Segment {
                age,
                bytes: std::mem::take(&mut self.open_bytes),
                ends: self.ends.clone(),
            });
        }
        let mut bytes: u64 = self.closed.iter().map(|segment| segment.bytes).sum();
        while let Some(oldest) = self.closed.front()
            && (bytes > collection.feed_bytes_max || age - oldest.age > collection.feed_age_max)
        {
            if let Some(holds) = &mut self.holds {
                if collection.slot_bytes_max.is_some_and(|most| bytes <= most) && holds.want(oldest.last_tick()) {
                    return self.join_held_segments();
                }
                holds.note_dropped_through(oldest.last_tick());
            }
            let segment = self.closed.pop_front().expect("there is an oldest");
            bytes -= segment.bytes;
            for (strand, end) in segment.ends {
                if self.ends.contains_key(&strand) {
                    self.trim(strand, end, writes);
                }
            }
        }
    }

    /// Each segment lists every strand, and all are saved each second. So their number must not grow with a consumer's absence.
    fn join_held_segments(&mut self) {
        let older = self.closed.len().saturating_sub(SEGMENTS as usize);
        let pair_bytes = |&first: &usize| self.closed[first].bytes + self.closed[first + 1].bytes;
        if older > SEGMENTS as usize
            && let Some(first) = (0..older - 1).min_by_key(pair_bytes)
            && let Some(earlier) = self.closed.remove(first)
        {
            let later = &mut self.closed[first];
            later.bytes += earlier.bytes;
            for (strand, end) in earlier.ends {
                later.ends.entry(strand).and_modify(|it| *it = end.max(*it)).or_insert(end);
            }
        }
    }

    pub fn status(&self, now: Tick, context: &Context) -> FeedStatus {
        let bytes_after = |tick| {
            let later = self.closed.iter().filter(|segment| segment.last_tick() > tick);
            later.map(|segment| segment.bytes).sum::<u64>() + self.open_bytes
        };
        let slots = self.holds.iter().flat_map(Holds::iter).map(|(name, hold)| SlotStatus {
            name: name.to_owned(),
            lag_ms: now.since(hold.after).as_millis() as u64,
            held_bytes: if hold.is_overrun() { 0 } else { bytes_after(hold.after) },
            is_overrun: hold.is_overrun(),
        });
        let (_, bytes_max, slot_bytes_max) = context.tuning.upkeep.feed_limits(&context.plan.settings);
        FeedStatus {
            kept_bytes: bytes_after(Tick(0)),
            slot_bytes_max: slot_bytes_max.max(bytes_max),
            slots: slots.collect(),
        }
    }

    /// A consumer of a slot may yet ask for the feeds of these dropped `tables`. So each strand goes only once no slot wants it,
    /// and the record of how much is gone stays. Without that it would look like a strand in which nothing has happened.
    pub fn release_dropped(&mut self, tables: &BTreeSet<TableId>, writes: &mut Vec<RecordWrite>) {
        let Some(holds) = &self.holds else { return };
        let is_over =
            |strand: &Strand, end: &mut FeedEnd| tables.contains(&strand.0.table) && !holds.want(end.position.tick);
        for (strand, end) in Vec::from_iter(self.ends.extract_if(.., is_over)) {
            self.trim(strand, end, writes);
            self.gone.remove(&strand);
            self.closed.iter_mut().for_each(|segment| segment.ends.retain(|other, _| *other != strand));
        }
    }

    pub fn has_had_slots(&self) -> bool {
        self.holds.is_some()
    }

    pub fn forget_fragments(&mut self, is_gone: impl Fn(Fragment) -> bool, writes: &mut Vec<RecordWrite>) {
        self.reserved.retain(|&(_, fragment), _| !is_gone(fragment));
        // If a writer is lost, the copy that takes this one's place may never get as far.
        self.closed.iter_mut().for_each(|segment| segment.ends.retain(|strand, _| !is_gone(strand.0)));
        for (strand, _) in self.ends.extract_if(.., |strand, _| is_gone(strand.0)) {
            self.gone.remove(&strand);
            for Span { start, end } in [pages(strand), Span::prefix(&gone_key(strand))] {
                writes.push(RecordWrite::DeleteRange { start, end });
            }
        }
    }

    /// Each strand's changes must be in order among themselves.
    fn extend(&mut self, mut changes: Vec<(Strand, (Position, &Write))>, writes: &mut Vec<RecordWrite>) {
        changes.sort_by_key(|&(strand, _)| strand);
        let mut of_strand = Vec::with_capacity(changes.len());
        for run in changes.chunk_by(|(one, _), (next, _)| one == next) {
            let (strand, (position, _)) = run[run.len() - 1];
            of_strand.clear();
            of_strand.extend(run.iter().map(|&(_, change)| change));
            let count_before = self.advance(strand, position, run.len() as u64);
            self.put_pages(strand, count_before, &of_strand, writes);
        }
    }

    fn reserve(&mut self, strand: Strand, position: Position, count: u64, writes: &mut Vec<RecordWrite>) {
        let count_before = self.advance(strand, position, count);
        let end = FeedEnd { count: count_before + count, position };
        self.reserved.insert((position, strand.0), count_before..end.count);
        writes.push(placeholder(strand, count_before, end));
    }

    /// Counts changes up to `position`, and returns how many the strand had before them.
    fn advance(&mut self, strand: Strand, position: Position, count: u64) -> u64 {
        let end = self.ends.entry(strand).or_default();
        std::mem::replace(end, FeedEnd { count: end.count + count, position }).count
    }

    fn put_pages(
        &mut self,
        strand: Strand,
        mut count: u64,
        changes: &[(Position, &Write)],
        writes: &mut Vec<RecordWrite>,
    ) {
        for changes in split_into_pages(changes) {
            let value = encode(&PageOf { count_before: count, changes });
            count += changes.len() as u64;
            let key = page_key(strand, FeedEnd { count, position: changes[changes.len() - 1].0 });
            self.open_bytes += (key.len() + value.len()) as u64;
            writes.push(RecordWrite::Put { key, value });
        }
    }

    /// The page of one change, whose value is joined to it only when the batch is written.
    fn put_long_page(
        &mut self,
        strand: Strand,
        count_before: u64,
        (position, write): (Position, &Write),
        long: &mut LongValue,
        writes: &mut Vec<RecordWrite>,
    ) {
        let write = write.clone();
        let page = move |value| {
            encode(&Page { count_before, changes: vec![(position, Write { value, ..write })], reserved: None })
        };
        // The head of a byte string is as long as its length would be as a number.
        let longer_head = encoding::length(&(long.bytes() as u64)) - encoding::length(&0_u64);
        let key = page_key(strand, FeedEnd { count: count_before + 1, position });
        self.open_bytes += (key.len() + page.clone()(Bytes::new()).len() + longer_head + long.bytes()) as u64;
        long.page = Some((writes.len(), Box::new(page)));
        writes.push(RecordWrite::Put { key, value: Bytes::new() });
    }

    fn trim(&mut self, strand: Strand, through: FeedEnd, writes: &mut Vec<RecordWrite>) {
        if self.gone.get(&strand).is_none_or(|gone| *gone < through) {
            self.gone.insert(strand, through);
            let end = Span::after(&page_key(strand, through));
            writes.push(RecordWrite::DeleteRange { start: pages(strand).start, end });
            writes.push(RecordWrite::Put { key: gone_key(strand), value: encode(&through) });
        }
    }
}

/// Stands for the missing pages up to `end`, of the large update that follows `count_before` changes.
fn placeholder(strand: Strand, count_before: u64, end: FeedEnd) -> RecordWrite {
    let page = Page::<Write> { count_before, changes: Vec::new(), reserved: Some(end) };
    RecordWrite::Put { key: page_key(strand, end), value: encode(&page) }
}

pub(crate) fn has_feed(fragment: Fragment) -> bool {
    fragment.table.layout >= LayoutId::PRIVATE && !fragment.table.is_index()
}

/// Shows `visit` the stored pages of `strand` that end at or before `through`, the latest first, until it breaks. Returns where
/// to go on, if there may be more.
pub(crate) fn read_pages_backward(
    store: &dyn Store,
    strand: Strand,
    through: FeedEnd,
    visit: &mut dyn FnMut(EarlierChanges) -> ControlFlow<()>,
) -> Result<Option<FeedEnd>, DiskError> {
    // A page does not have the position of the change before it. That is in the key of the next one that is read.
    let mut finish = |value: Bytes, before: FeedEnd| -> Result<_, DiskError> {
        let Page { count_before, changes, reserved } = decode::<Page<Write>>(&value)?;
        Ok(match reserved.is_none() && count_before == before.count {
            true => visit(EarlierChanges { strand, before, changes, is_staged: false }),
            false => ControlFlow::Continue(()),
        })
    };
    let (mut unfinished, mut outcome, end) = (None, Ok(None), Span::after(&page_key(strand, through)));
    store.records(&pages(strand).start, &end, Direction::Backward, &mut |key, value| {
        let before = end_of_page(key);
        match unfinished.replace(value).map(|later| finish(later, before)) {
            None | Some(Ok(ControlFlow::Continue(()))) => return ControlFlow::Continue(()),
            Some(stopped) => (unfinished, outcome) = (None, stopped.map(|_| Some(before))),
        }
        ControlFlow::Break(())
    })?;
    if let Some(first) = unfinished {
        let gone = store.record(&gone_key(strand))?.map_or(Ok(FeedEnd::default()), |bytes| decode(&bytes))?;
        let _ = finish(first, gone)?;
    }
    outcome
}

/// The first table after `table` of whose feed `store` has a page.
pub(crate) fn next_table_with_feed(store: &dyn Store, table: TableId) -> Result<Option<TableId>, DiskError> {
    let start = [b"f", &Fragment { table, owner: OwnerId(u16::MAX) }.span().end[..]].concat();
    let mut next = None;
    store.records(&start, b"g", Direction::Forward, &mut |key, _| {
        next = Some(Fragment::of(&key[1..]).table);
        ControlFlow::Break(())
    })?;
    Ok(next)
}

/// As many of a large update's `changes` as a stored page would have.
pub(super) fn take_page(position: Position, changes: impl Iterator<Item = Write>) -> Vec<(Position, Write)> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for write in changes.take(PAGE_CHANGES_MAX) {
        bytes += write.bytes();
        page.push((position, write));
        if bytes >= PAGE_BYTES_MAX {
            break;
        }
    }
    page
}

fn split_into_pages<'a, 'w>(
    mut rest: &'a [(Position, &'w Write)],
) -> impl Iterator<Item = &'a [(Position, &'w Write)]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fits = |(_, write): &&(Position, &Write)| {
            bytes += write.key.len() + write.value.len();
            bytes <= PAGE_BYTES_MAX
        };
        let count = rest.iter().take(PAGE_CHANGES_MAX).take_while(fits).count();
        rest.split_off(..count.max(1))
    })
}

/// The records that hold a strand's pages.
pub(super) fn pages(strand: Strand) -> Span {
    Span::prefix(&strand_key(b'f', strand))
}

pub(super) fn page_key(strand: Strand, end: FeedEnd) -> Bytes {
    [&strand_key(b'f', strand)[..], &end.position.to_bytes(), &end.count.to_be_bytes()].concat().into()
}

pub(super) fn end_of_page(key: &[u8]) -> FeedEnd {
    let (rest, count) = key.split_last_chunk().expect("a page's key ends with a count");
    let position = rest.last_chunk().expect("a page's key has a position");
    FeedEnd { count: u64::from_be_bytes(*count), position: Position::from_bytes(*position) }
}

/// The record that says how much of a strand is gone. It changes in the same batch as the pages go.
pub(super) fn gone_key(strand: Strand) -> Bytes {
    Bytes::copy_from_slice(&strand_key(b'g', strand))
}

fn strand_key(kind: u8, (fragment, writer, sequence): Strand) -> [u8; 12] {
    let mut key = [kind; 12];
    key[1..9].copy_from_slice(&fragment.prefix());
    key[9..11].copy_from_slice(&writer.0.to_be_bytes());
    key[11] = sequence as u8;
    key
}

#[cfg(test)]
mod tests {
    use tidemark_base::Operation;
    use tidemark_wire::piece::{Packer, RowRef};

    use super::*;
    use crate::Batch;
    use crate::large_update::FeedOrder;

    /// Members that run different builds must agree on every page, and on when the feed is full.
    #[test]
    fn a_value_that_is_joined_later_gives_the_same_batch_and_feed() {
        let write = |last: u8, value: Bytes| {
            let key = Bytes::from([&[0; Fragment::BYTES][..], &[last]].concat());
            Write { key, operation: Operation::Insert, number: 1, value }
        };
        let install = |value: &Bytes, parts: Option<Vec<Bytes>>| {
            let changes = [write(1, value.clone()), write(2, "short".into())];
            let (mut feed, mut batch, position) = (Feed::default(), Batch::default(), Position::MIN);
            feed.reserved.insert((position, Fragment::of(&changes[0].key)), 7..10);
            let mut long = parts.map(|parts| LongValue { parts, version: 0, page: None });
            let mut packer = Packer::new(1000);
            for Write { key, operation, number, .. } in changes.clone() {
                packer.push(RowRef { key: &key, operation, number, value: &[] });
            }
            let update = LargeUpdate::new(position, FeedOrder::ByOperation, packer.finish().0);
            feed.fill(SiteId(0), &update, 0, &changes, long.as_mut(), &mut batch.records);
            batch.versions.extend(changes.map(|write| write.into_version(position)));
            batch.long_values.extend(long);
            batch.join_long_values();
            format!("{batch:?} {feed:?}")
        };
        for length in [PAGE_BYTES_MAX + 1, 65_535, 65_536, 300_000] {
            let value = Bytes::from_iter((0..length).map(|index| index as u8));
            let parts = vec![value.slice(..1000), value.slice(1000..)];
            assert!(install(&value, None) == install(&Bytes::new(), Some(parts)), "{length}");
        }
    }
}
