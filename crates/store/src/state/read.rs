//! Reads rows and records, by merging what is dirty in memory with what RocksDB has.
//!
//! A write-back moves things from memory to RocksDB while reads go on, so a read looks at memory first. A scan cannot,
//! since it comes to most of its rows long after it has made its iterator. If a write-back has ended in between, it
//! reads each row that was dirty afresh. A deletion may have been swept by then, with all that it hid, so what the iterator
//! still has of such a row is left out.

use std::cell::RefCell;
use std::cmp::{Ordering, Reverse};
use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Direction, Pack, Position, Span, allocated};
use tidemark_core::{DiskError, Stack, Store, Version, Visit};

use super::cache::Lookup;
use super::generation::Generations;
use super::iterators::Kind;
use super::small_bytes::SmallBytes;
use super::stored::{self, current};
use super::{DiskStore, encoding};
use crate::error::from_rocks;

impl Store for DiskStore {
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.find(key, at, true)
    }

    fn get_once(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.find(key, at, false)
    }

    fn pack(&self, span: &Span, direction: Direction, may_pack: bool) -> Result<Option<Arc<Pack>>, DiskError> {
        match self.packs.at_end_of(span, direction) {
            // Unbaling tells no pack of the rows that it writes.
            None if span.fragment().is_receipts() => Ok(None),
            None if may_pack && direction == Direction::Forward => allocated::apart(|| self.packs.make(span, self)),
            kept => Ok(kept),
        }
    }

    fn gap(&self, span: &Span, direction: Direction) -> Option<(Span, Position)> {
        self.gaps.at_end_of(span, direction)
    }

    fn look_for_gap(&self, span: &Span) -> Result<(), DiskError> {
        allocated::apart(|| self.gaps.look_for(span, self))
    }

    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError> {
        if span.is_empty() {
            return Ok(());
        }
        let (cache, (written_back, generations)) = (&self.database.cache, self.dirty_rows(span));
        let swept = Swept::default();
        let visit = &mut swept.leave_out(visit);
        let dirty = generations.keys(|it| &it.rows, (&span.start, &span.end), direction).filter_map(|key| {
            let (cached, is_afresh) = (cache.get(&key, at), cache.written_back() != written_back);
            let version = match cached {
                Lookup::Partial(..) if is_afresh => self.get(&key, at),
                Lookup::Exact(version) | Lookup::Partial(version, _) => Ok(version),
            };
            if is_afresh && let Ok(version) = &version {
                swept.note(&key, version.as_ref());
            }
            Some(version.transpose()?.map(|version| (key, version)))
        });
        Merge::new(dirty, direction, |_, _| Ordering::Equal, newer).run(visit, |visit| match direction {
            Direction::Forward => stored::scan_forward(&self.database, span, at, visit),
            Direction::Backward => stored::scan_backward(&self.database, span, at, visit),
        })
    }

    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
        if span.is_empty() {
            return Ok(());
        }
        let bales = self.database.bales.open.lock().within(span);
        let rows =
            bales.rows().filter(|(key, _)| span.contains(key)).map(|(key, it)| Ok((<SmallBytes>::new(&key), it)));
        Merge::new(rows, Direction::Forward, |_, _| Ordering::Equal, newer)
            .run(visit, |visit| self.versions_of_rows(span, visit))
    }

    fn has_bales(&self, stack: Stack) -> bool {
        self.database.bales.has(stack)
    }

    fn unbale(&self, stack: Stack) {
        self.database.bales.want(stack);
    }

    fn is_waiting_for_disk(&self) -> bool {
        self.database.waits.is_waiting()
    }

    fn spill(&self, user: u64) -> Option<Box<dyn tidemark_base::Spill>> {
        self.database.spills.open(self.path(), user)
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        if let Some(dirty) = self.dirty_records().record(key) {
            return Ok(dirty);
        }
        let found = self.database.rocks.get_pinned_cf(self.database.records(), encoding::record_key(key));
        Ok(found.map_err(from_rocks)?.as_deref().map(Bytes::copy_from_slice))
    }

    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError> {
        if start >= end {
            return Ok(());
        }
        let generations = self.dirty_records();
        let keys = generations.keys(|it| &it.records, (start, end), direction);
        let dirty = keys.filter_map(|key| generations.record(&key)?.map(|value| Ok((key, value))));
        Merge::new(dirty, direction, |_, _| Ordering::Equal, |_, dirty| dirty)
            .run(visit, |visit| stored::records(&self.database, &generations, (start, end), direction, visit))
    }
}

impl DiskStore {
    #[inline]
    fn find(&self, key: &[u8], at: Position, fills_cache: bool) -> Result<Option<Version>, DiskError> {
        let (cached, miss) = match self.database.cache.get(key, at) {
            Lookup::Exact(version) => return Ok(version),
            Lookup::Partial(cached, miss) => (cached, miss.filter(|_| fills_cache)),
        };
        if let Some(packed) = self.packs.get(key, at) {
            return Ok(packed);
        }
        let stored = self.database.iterators.with(Kind::Row, |iterator| {
            let mut newest_through = |position| {
                self.database.waits.time(|| iterator.seek(encoding::version_key(encoding::row(key), position)));
                current(iterator)?.map(|(key, value)| encoding::decode_version(key, value)).transpose()
            };
            let stored = newest_through(if miss.is_some() { Position::MAX } else { at })?;
            if let Some(miss) = miss {
                allocated::apart(|| self.database.cache.fill(key, miss, stored.as_ref()));
            }
            if stored.as_ref().is_some_and(|version| version.position > at) { newest_through(at) } else { Ok(stored) }
        })?;
        Ok(stored.into_iter().chain(cached).reduce(newer))
    }

    /// [`Store::versions`], without the open bales.
    fn versions_of_rows(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
        let (written_back, generations) = self.dirty_rows(span);
        let swept = Swept::default();
        let visit = &mut swept.leave_out(visit);
        let dirty = generations.keys(|it| &it.rows, (&span.start, &span.end), Direction::Forward).flat_map(|key| {
            match self.dirty_versions(&key, written_back, &swept) {
                Ok(versions) => versions.into_iter().map(|version| Ok((key.clone(), version))).collect(),
                Err(error) => vec![Err(error)],
            }
        });
        Merge::new(dirty, Direction::Forward, |dirty, stored| stored.position.cmp(&dirty.position), newer)
            .run(visit, |visit| stored::versions(&self.database, span, visit))
    }

    /// The last generation that has been written back, and those after it.
    fn dirty_rows(&self, span: &Span) -> (u32, Generations) {
        let (written_back, generations) = (self.database.cache.written_back(), self.database.dirty.lock().clone());
        allocated::apart(|| generations.sort_in_rows(&span.start, &span.end));
        (written_back, generations)
    }

    fn dirty_records(&self) -> Generations {
        let generations = self.database.dirty.lock().clone();
        allocated::apart(|| generations.sort_in_records());
        generations
    }

    /// All of a row's versions that an iterator made after generation `written_back` may lack, newest first.
    fn dirty_versions(&self, key: &[u8], written_back: u32, swept: &Swept) -> Result<Vec<Version>, DiskError> {
        let mut versions = self.database.cache.versions(key);
        versions.reverse();
        if self.database.cache.written_back() != written_back {
            let span = Span { start: Bytes::copy_from_slice(key), end: Span::after(key) };
            stored::versions(&self.database, &span, &mut |_, version| {
                versions.push(version);
                ControlFlow::Continue(())
            })?;
            swept.note(key, versions.iter().min_by_key(|version| version.position));
        }
        versions.sort_by_key(|version| Reverse(version.position));
        versions.dedup_by_key(|version| version.position);
        Ok(versions)
    }
}

/// The rows that a scan has read afresh, each with the position of the oldest version that it found, if any.
#[derive(Default)]
struct Swept(RefCell<BTreeMap<Vec<u8>, Option<Position>>>);

impl Swept {
    fn note(&self, key: &[u8], oldest: Option<&Version>) {
        self.0.borrow_mut().insert(key.to_vec(), oldest.map(|version| version.position));
    }

    /// A [`Merge`] looks at a row's dirty versions before it visits any of that row, so the note is there in time.
    fn leave_out<'a>(&'a self, visit: Visit<'a, Version>) -> impl FnMut(&[u8], Version) -> ControlFlow<()> + 'a {
        move |key, version| {
            let is_gone = |oldest: &Option<Position>| oldest.is_none_or(|oldest| version.position < oldest);
            if self.0.borrow().get(key).is_some_and(is_gone) { ControlFlow::Continue(()) } else { visit(key, version) }
        }
    }
}

/// Of two at one position, the dirty one.
fn newer(stored: Version, dirty: Version) -> Version {
    if stored.position > dirty.position { stored } else { dirty }
}

/// Puts dirty items in their places among those that a scan of RocksDB visits.
struct Merge<Dirty: Iterator, T> {
    dirty: Peekable<Dirty>,
    direction: Direction,
    /// Where a dirty item comes beside a stored one with the same key.
    order: fn(&T, &T) -> Ordering,
    /// Makes one of a stored item and a dirty one that have the same place.
    combine: fn(T, T) -> T,
}

impl<const N: usize, T, Dirty: Iterator<Item = Result<(SmallBytes<N>, T), DiskError>>> Merge<Dirty, T> {
    fn new(dirty: Dirty, direction: Direction, order: fn(&T, &T) -> Ordering, combine: fn(T, T) -> T) -> Self {
        Self { dirty: dirty.peekable(), direction, order, combine }
    }

    fn run(mut self, visit: Visit<T>, scan: impl FnOnce(Visit<T>) -> Result<(), DiskError>) -> Result<(), DiskError> {
        let mut flow = ControlFlow::Continue(());
        scan(&mut |key, stored| {
            flow = self.visit_through(Some((key, stored)), visit);
            if flow.is_break() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        if flow.is_continue() {
            flow = self.visit_through(None, visit);
        }
        flow.break_value().unwrap_or(Ok(()))
    }

    /// Visits the dirty items that come before the `stored` one, and then that. With none, it visits all that are left.
    fn visit_through(&mut self, stored: Option<(&[u8], T)>, visit: Visit<T>) -> ControlFlow<Result<(), DiskError>> {
        while let Some(next) = self.dirty.peek() {
            let place = match (next, &stored) {
                (Ok((dirty_key, dirty)), Some((key, stored))) if self.direction == Direction::Forward => {
                    dirty_key[..].cmp(key).then((self.order)(dirty, stored))
                }
                (Ok((dirty_key, _)), Some((key, _))) => (*key).cmp(dirty_key),
                _ => Ordering::Less,
            };
            match (self.dirty.next_if(|_| place.is_le()), place) {
                (None, _) => break,
                (Some(Err(error)), _) => return ControlFlow::Break(Err(error)),
                (Some(Ok((key, dirty))), Ordering::Less) => visit(&key, dirty).map_break(Ok)?,
                (Some(Ok((key, dirty))), _) => {
                    let (_, stored) = stored.expect("only a stored item can have the same place");
                    return visit(&key, (self.combine)(stored, dirty)).map_break(Ok);
                }
            }
        }
        stored.map_or(ControlFlow::Continue(()), |(key, stored)| visit(key, stored).map_break(Ok))
    }
}
