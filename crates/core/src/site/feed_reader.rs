//! Reads the change feed that [`super::feed`] keeps, merging the writers' strands in position order.
//!
//! A change's `seq` is not stored, so a read first searches for the tick in which the wanted changes begin, and then
//! counts forward from there. It has one stored page of each strand in memory at a time, and pays for each page that it
//! fetches, so it is bounded in bytes and can be interrupted.
//!
//! At the leader, a strand's newest changes may not be in the store yet. They are given as [`UnstoredChanges`]. A strand
//! arrives in position order, so it is read from the store up to the first of those, and from them after that. It then
//! makes no difference how many of them the store receives during the read.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Change, Changes, Direction, Fragment, Placement, Position, Sequence, SiteId, Stop, Tick};
use tidemark_wire::stream::{FeedEnd, Write};

use super::feed::{self, Page, Strand};
use crate::codec::decode;
use crate::large_update::LargeUpdate;
use crate::{DiskError, Store};

/// Asks for the changes after number `after_seq`. The answer is right only if the fragment is complete through `through`.
pub(crate) struct FeedRequest<'a> {
    pub placement: &'a Placement,
    pub writers: &'a [SiteId],
    /// It also names the fragment.
    pub unstored: &'a UnstoredChanges,
    /// Those whose commits the store has, but perhaps not their pages.
    pub large_updates: &'a [Arc<LargeUpdate>],
    pub through: Position,
    pub after_seq: u64,
    /// The position of change number `after_seq`, if an earlier page has shown it. That saves the search.
    pub after_position: Option<Position>,
    pub limit: usize,
    /// The answer ends with the change that brings it to this size.
    pub bytes_max: usize,
    /// Whether to fetch several small pages at a time. Finding a page costs far more than reading it, so that pays in a long read.
    pub reads_ahead: bool,
}

/// The changes to one fragment that the leader has proposed, and does not know to be in the store.
pub(crate) struct UnstoredChanges {
    fragment: Fragment,
    /// By writer and sequence, and then in the feed's order.
    changes: Vec<(Position, Write)>,
}

/// Is told the size of each page that is fetched from the store, and may end the read.
pub(crate) type Charge<'a> = &'a mut dyn FnMut(usize) -> Result<(), Stop>;

enum Failure {
    Disk(DiskError),
    Stopped(Stop),
}

struct Reader<'a> {
    store: &'a dyn Store,
    request: &'a FeedRequest<'a>,
    charge: Charge<'a>,
}

/// A place in one strand.
struct Cursor<'a> {
    strand: Strand,
    /// How much of the strand is no longer kept.
    gone: FeedEnd,
    unstored: &'a [(Position, Write)],
    /// A stored page or, once those have run out, `unstored`.
    page: Cow<'a, [(Position, Write)]>,
    /// How many changes the strand has before `page`.
    count_before: u64,
    /// Where the next change is in `page`.
    index: usize,
}

impl UnstoredChanges {
    /// Each transaction's `changes` must be in the feed's order.
    pub fn new(placement: &Placement, fragment: Fragment, mut changes: Vec<(Position, Write)>) -> Self {
        changes.sort_by_key(|(position, _)| (placement.committer(*position), position.sequence(), *position));
        Self { fragment, changes }
    }

    pub fn fragment(&self) -> Fragment {
        self.fragment
    }

    fn of_strand_after(
        &self,
        placement: &Placement,
        (_, writer, sequence): Strand,
        after: Position,
    ) -> &[(Position, Write)] {
        let end_of = |last| {
            self.changes.partition_point(|(position, _)| {
                (placement.committer(*position), position.sequence(), *position) <= (writer, sequence, last)
            })
        };
        &self.changes[end_of(after)..end_of(Position::MAX)]
    }
}

pub(crate) fn read_feed(
    store: &dyn Store,
    request: &FeedRequest,
    charge: Charge,
) -> Result<Result<Changes, Stop>, DiskError> {
    Reader { store, request, charge }.between_trims(Reader::read)
}

/// The number and position of the last change up to `request.through`, unless even later ones are gone.
pub(crate) fn find_feed_end(
    store: &dyn Store,
    request: &FeedRequest,
    charge: Charge,
) -> Result<Result<Option<(u64, Position)>, Stop>, DiskError> {
    Reader { store, request, charge }.between_trims(Reader::find_end)
}

impl<'a> Reader<'a> {
    /// Repeats `read` if pages were trimmed meanwhile, which would have thrown the count off.
    fn between_trims<T>(
        &mut self,
        read: fn(&mut Self, &mut [Cursor<'a>]) -> Result<T, Failure>,
    ) -> Result<Result<T, Stop>, DiskError> {
        loop {
            let mut cursors = self.open()?;
            let answer = match read(self, &mut cursors) {
                Ok(answer) => answer,
                Err(Failure::Stopped(stop)) => return Ok(Err(stop)),
                Err(Failure::Disk(error)) => return Err(error),
            };
            if self.open()?.iter().zip(&cursors).all(|(now, then)| now.gone == then.gone) {
                return Ok(Ok(answer));
            }
        }
    }

    fn find_end(&mut self, cursors: &mut [Cursor<'a>]) -> Result<Option<(u64, Position)>, Failure> {
        let through = self.request.through;
        #[cfg(debug_assertions)]
        let through = if crate::Mistake::EndFeedPastSnapshot.is_planted() { Position::MAX } else { through };
        let mut last = cursors.iter().map(|cursor| cursor.gone.position).max().unwrap_or_default();
        if last > through {
            return Ok(None);
        }
        self.seek_all(cursors, through)?;
        for cursor in cursors.iter().filter(|cursor| cursor.count() > cursor.gone.count) {
            if let Some((position, _)) = cursor.page[..cursor.index].last() {
                last = last.max(*position);
                continue;
            }
            let end = feed::page_key(cursor.strand, FeedEnd { count: u64::MAX, position: through });
            let mut take = |key: &[u8], _| {
                last = last.max(feed::end_of_page(key).position);
                ControlFlow::Break(())
            };
            let start = feed::pages(cursor.strand).start;
            self.store.records(&start, &end, Direction::Backward, &mut take).map_err(Failure::Disk)?;
        }
        Ok(Some((seq(cursors), last)))
    }

    fn open(&self) -> Result<Vec<Cursor<'a>>, DiskError> {
        let FeedRequest { placement, writers, unstored, .. } = *self.request;
        let open = |strand: Strand| {
            let gone = self.store.record(&feed::gone_key(strand))?;
            let gone = gone.map_or(Ok(FeedEnd::default()), |bytes| decode(&bytes))?;
            let unstored = unstored.of_strand_after(placement, strand, gone.position);
            Ok(Cursor { strand, gone, unstored, page: Cow::Borrowed(&[]), count_before: 0, index: 0 })
        };
        let strands = |&writer: &SiteId| {
            [Sequence::Early, Sequence::Late, Sequence::Prepared].map(|it| (unstored.fragment, writer, it))
        };
        writers.iter().flat_map(strands).map(open).collect()
    }

    fn read(&mut self, cursors: &mut [Cursor<'a>]) -> Result<Changes, Failure> {
        let FeedRequest { through, after_seq, after_position, limit, bytes_max, .. } = *self.request;
        let start = cursors.iter().map(|cursor| cursor.gone.position).max().unwrap_or_default();
        if let Some(position) = after_position.filter(|&position| position > start) {
            cursors.iter_mut().try_for_each(|cursor| self.seek(cursor, FeedEnd { count: 0, position }))?;
        } else {
            self.seek_all(cursors, start)?;
            if after_seq < seq(cursors) {
                return Ok(Changes::Gone { through_seq: seq(cursors) });
            }
            self.seek_wanted_tick(cursors, start)?;
        }
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some((position, earliest)) = next_change(cursors).filter(|&(position, _)| position <= through) {
            let (passed, cursor) = (seq(cursors), &mut cursors[earliest]);
            if passed < after_seq {
                self.skip_within_transaction(cursor, position, after_seq - passed)?;
                continue;
            }
            let Write { key, operation, value, .. } = cursor.page[cursor.index].1.clone();
            bytes += key.len() + value.len();
            rows.push(Change { seq: passed + 1, position, operation, key, value });
            if rows.len() >= limit || bytes >= bytes_max {
                return Ok(Changes::Found(tidemark_base::Page { rows, is_full: true }));
            }
            self.skip_within_transaction(cursor, position, 1)?;
        }
        Ok(Changes::Found(tidemark_base::Page { rows, is_full: false }))
    }

    /// A binary search that moves the cursors from `start` to the beginning of the tick that has the first wanted change.
    fn seek_wanted_tick(&mut self, cursors: &mut [Cursor<'a>], mut start: Position) -> Result<(), Failure> {
        let FeedRequest { through, after_seq, .. } = *self.request;
        let next_tick = |cursors: &[Cursor]| next_change(cursors).map_or(u64::MAX, |(position, _)| position.tick.0);
        let (mut low, mut high, mut is_at_start) = (next_tick(cursors), through.tick.0, true);
        while low < high && !(is_at_start && seq(cursors) == after_seq) {
            let middle = Position::end_of(Tick(low + (high - low) / 2));
            self.seek_all(cursors, middle)?;
            is_at_start = seq(cursors) <= after_seq;
            if is_at_start {
                (start, low) = (middle, next_tick(cursors));
            } else {
                high = middle.tick.0;
            }
        }
        if is_at_start { Ok(()) } else { self.seek_all(cursors, start) }
    }

    fn seek_all(&mut self, cursors: &mut [Cursor<'a>], position: Position) -> Result<(), Failure> {
        cursors.iter_mut().try_for_each(|cursor| self.seek(cursor, FeedEnd { count: u64::MAX, position }))
    }

    /// Passes `count` changes, or else all that are left of the transaction at `position`, where the cursor is.
    fn skip_within_transaction(
        &mut self,
        cursor: &mut Cursor<'a>,
        position: Position,
        count: u64,
    ) -> Result<(), Failure> {
        let target = FeedEnd { count: cursor.count().saturating_add(count), position };
        cursor.index = cursor.index_after(target);
        if cursor.index < cursor.page.len() { Ok(()) } else { self.seek(cursor, target) }
    }

    /// Puts the cursor at the first change that is later than `target.position`, or is at that position and has at least
    /// `target.count` changes before it.
    fn seek(&mut self, cursor: &mut Cursor<'a>, target: FeedEnd) -> Result<(), Failure> {
        let all = feed::pages(cursor.strand);
        let first_unstored = cursor.unstored.first().map(|&(position, _)| FeedEnd { count: 0, position });
        let stored_end = first_unstored.map_or(all.end, |first| feed::page_key(cursor.strand, first));
        // A page is stored under the end that it reaches, so those from this key on have a change after the target.
        let split = Bytes::from([&feed::page_key(cursor.strand, target)[..], &[0]].concat()).min(stored_end.clone());
        (cursor.count_before, cursor.page) = match self.next_pages(&split, &stored_end)? {
            Some(Page { count_before, reserved: Some(end), .. }) => {
                let skipped =
                    if target.position == end.position { target.count.saturating_sub(count_before) } else { 0 };
                (count_before + skipped, Cow::Owned(self.page_from_memory(cursor.strand.0, end.position, skipped)?))
            }
            Some(page) => (page.count_before, Cow::Owned(page.changes)),
            None => {
                let last = self.last_page(&all.start, &split)?;
                let stored = last.map_or(cursor.gone.count, |page| page.count_after());
                (stored, Cow::Borrowed(cursor.unstored))
            }
        };
        cursor.index = cursor.index_after(target);
        Ok(())
    }

    /// A page of the large update at `position`. It is empty if that committed after the reader's view was made, and so
    /// is beyond what the reader may see.
    fn page_from_memory(
        &mut self,
        fragment: Fragment,
        position: Position,
        skipped: u64,
    ) -> Result<Vec<(Position, Write)>, Failure> {
        let update =
            self.request.large_updates.iter().find(|update| update.position == position && update.is_in_feed());
        let page = feed::take_page(position, update.into_iter().flat_map(|it| it.changes(fragment, skipped as usize)));
        (self.charge)(page.iter().map(|(_, write)| write.bytes()).sum()).map_err(Failure::Stopped)?;
        Ok(page)
    }

    /// The first page between these keys, joined to some that follow on from it.
    fn next_pages(&mut self, start: &[u8], end: &[u8]) -> Result<Option<Page<Write>>, Failure> {
        let pages_max = if self.request.reads_ahead { self.request.limit } else { 1 };
        let (mut values, mut bytes) = (Vec::new(), 0);
        let mut take = |_: &[u8], value: Bytes| {
            bytes += value.len();
            values.push(value);
            if values.len() < pages_max && bytes < feed::PAGE_BYTES_MAX {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        self.store.records(start, end, Direction::Forward, &mut take).map_err(Failure::Disk)?;
        (self.charge)(bytes).map_err(Failure::Stopped)?;
        let mut pages = values.iter().map(|value| decode::<Page<Write>>(value).map_err(Failure::Disk));
        let Some(mut joined) = pages.next().transpose()? else { return Ok(None) };
        while let Some(next) = pages.next().transpose()?
            && joined.reserved.or(next.reserved).is_none()
            && next.count_before == joined.count_after()
        {
            joined.changes.extend(next.changes);
        }
        Ok(Some(joined))
    }

    fn last_page(&mut self, start: &[u8], end: &[u8]) -> Result<Option<Page<Write>>, Failure> {
        let mut found = None;
        let mut take = |_: &[u8], value| {
            found = Some(value);
            ControlFlow::Break(())
        };
        self.store.records(start, end, Direction::Backward, &mut take).map_err(Failure::Disk)?;
        (self.charge)(found.as_ref().map_or(0, Bytes::len)).map_err(Failure::Stopped)?;
        found.map(|value| decode(&value)).transpose().map_err(Failure::Disk)
    }
}

impl Cursor<'_> {
    /// How many of the strand's changes are behind it.
    fn count(&self) -> u64 {
        self.count_before + self.index as u64
    }

    /// Where [`Reader::seek`] would stop in the current page.
    fn index_after(&self, target: FeedEnd) -> usize {
        let first = self.page.partition_point(|(position, _)| *position < target.position);
        let end = self.page.partition_point(|(position, _)| *position <= target.position);
        target.count.saturating_sub(self.count_before).clamp(first as u64, end as u64) as usize
    }
}

/// The number of the last change that the cursors have passed.
fn seq(cursors: &[Cursor]) -> u64 {
    cursors.iter().map(Cursor::count).sum()
}

/// The position of the earliest change that is still ahead, and which cursor is at it.
fn next_change(cursors: &[Cursor]) -> Option<(Position, usize)> {
    cursors.iter().enumerate().filter_map(|(number, cursor)| Some((cursor.page.get(cursor.index)?.0, number))).min()
}
