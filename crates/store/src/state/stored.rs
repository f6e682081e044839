//! Scans the rows and records that RocksDB has.
//!
//! A hot row has thousands of versions, and collection turns them into as many tombstones. A scan steps over a few,
//! which is cheapest for ordinary rows, and seeks past the rest.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use rocksdb::{DBRawIterator, ErrorKind, ReadOptions};
use tidemark_base::{Direction, Position, Span};
use tidemark_core::{DiskError, Version, Visit};

use super::database::Database;
use super::encoding::{self, Key};
use super::generation::Generations;
use super::iterators::Kind;
use crate::error::from_rocks;

/// About as many steps as cost one seek.
const STEPS_MAX: usize = 8;

/// A key and a value, as they are stored.
type Item<'a> = (&'a [u8], &'a [u8]);

/// Visits every version in `span`: keys rising, and each key's newest first.
pub fn versions(database: &Database, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
    let mut options = within(span);
    // This is for copying whole fragments, which must not push out what transactions need.
    options.fill_cache(false);
    let mut iterator = database.rocks.raw_iterator_opt(options);
    iterator.seek_to_first();
    while let Some((key, value)) = current(&iterator)? {
        if visit(&encoding::key_of(encoding::row_of(key)), encoding::decode_version(key, value)?).is_break() {
            break;
        }
        iterator.next();
    }
    Ok(())
}

/// Visits the records from `start` up to but not including `end`, but for those that `dirty` has deleted.
pub fn records(
    database: &Database,
    dirty: &Generations,
    (start, end): (&[u8], &[u8]),
    direction: Direction,
    visit: Visit<Bytes>,
) -> Result<(), DiskError> {
    let options = between(&encoding::record_key(start), &encoding::record_key(end));
    let mut iterator = database.rocks.raw_iterator_cf_opt(database.records(), options);
    match direction {
        Direction::Forward => iterator.seek_to_first(),
        Direction::Backward => iterator.seek_to_last(),
    }
    while let Some((key, value)) = current(&iterator)? {
        let key = encoding::key_of_record(key);
        match (dirty.deleted_range_around(key), direction) {
            (Some((_, end)), Direction::Forward) => iterator.seek(encoding::record_key(&end)),
            (Some((start, _)), Direction::Backward) => {
                let start = encoding::record_key(&start);
                iterator.seek_for_prev(&start);
                if iterator.key() == Some(&start) {
                    iterator.prev();
                }
            }
            (None, _) if visit(key, Bytes::copy_from_slice(value)).is_break() => break,
            (None, Direction::Forward) => iterator.next(),
            (None, Direction::Backward) => iterator.prev(),
        }
    }
    Ok(())
}

/// What an iterator is at, or `None` at its end.
pub fn current<'a>(iterator: &'a DBRawIterator) -> Result<Option<Item<'a>>, DiskError> {
    match iterator.item() {
        None => iterator.status().map(|()| None).map_err(from_rocks),
        item => Ok(item),
    }
}

pub fn scan_forward(database: &Database, span: &Span, at: Position, visit: Visit<Version>) -> Result<(), DiskError> {
    let (mut from, end) = (encoding::bound(&span.start), encoding::bound(&span.end));
    let mut scan = |iterator: &mut DBRawIterator, from: &mut Key| {
        database.waits.time(|| iterator.seek(&from));
        let mut cursor = Cursor { iterator, steps_max: STEPS_MAX, waste: Waste(0, &database.wasted_steps) };
        while !cursor.has_given_up() {
            let Some((key, value)) = current(cursor.iterator)?.filter(|(key, _)| **key < *end) else { return Ok(true) };
            let row = encoding::row_of(key);
            *from = if encoding::position_of(key) > at {
                encoding::version_key(Key::from_slice(row), at)
            } else {
                let version = encoding::decode_version(key, value)?;
                cursor.waste.0 += usize::from(version.value.is_none());
                if visit(&encoding::key_of(row), version).is_break() {
                    return Ok(true);
                }
                encoding::after_row(row)
            };
            cursor.advance(from);
        }
        Ok(false)
    };
    let needs_bound = database.has_unflushed_drop.load(Relaxed);
    if !needs_bound && database.iterators.with(Kind::Scan, |iterator| scan(iterator, &mut from))? {
        return Ok(());
    }
    // These tombstones are of rows that are gone altogether, so there is no telling where they end. Only an iterator that is made
    // for the span stops at its end.
    let is_done = scan(&mut database.rocks.raw_iterator_opt(within(span)), &mut from)?;
    assert!(is_done, "an iterator without a limit on tombstones never gives up");
    Ok(())
}

/// Going backward, a row's versions come oldest first.
pub fn scan_backward(database: &Database, span: &Span, at: Position, visit: Visit<Version>) -> Result<(), DiskError> {
    let mut iterator = database.rocks.raw_iterator_opt(within(span));
    database.waits.time(|| iterator.seek_to_last());
    let mut waste = Waste(0, &database.wasted_steps);
    while let Some((key, _)) = current(&iterator)? {
        let row = Key::from_slice(encoding::row_of(key));
        let (mut found, mut steps) = (None, 0);
        while let Some((key, value)) = current(&iterator)?.filter(|(key, _)| key.starts_with(&row)) {
            if steps == STEPS_MAX {
                iterator.seek(encoding::version_key(row.clone(), at));
                let newest = current(&iterator)?.filter(|(key, _)| key.starts_with(&row));
                found = newest.map(|(key, value)| encoding::decode_version(key, value)).transpose()?;
                iterator.seek_for_prev(&row);
                break;
            }
            if encoding::position_of(key) <= at {
                found = Some(encoding::decode_version(key, value)?);
            }
            iterator.prev();
            steps += 1;
        }
        waste.0 += steps - usize::from(found.as_ref().is_some_and(|it| it.value.is_some()));
        if found.is_some_and(|version| visit(&encoding::key_of(&row), version).is_break()) {
            break;
        }
    }
    Ok(())
}

/// Moves an iterator forward.
struct Cursor<'a, 'rocks> {
    iterator: &'a mut DBRawIterator<'rocks>,
    /// Falls while stepping does not pay: a hot row's neighbours are often hot too.
    steps_max: usize,
    waste: Waste<'a>,
}

/// The steps of one scan that have led to no row. They are added to the store's when it ends.
struct Waste<'a>(usize, &'a AtomicU64);

impl Drop for Waste<'_> {
    fn drop(&mut self) {
        // A few are no reason to share a cache line.
        if self.0 > 4 * STEPS_MAX {
            self.1.fetch_add(self.0 as u64, Relaxed);
        }
    }
}

impl Cursor<'_, '_> {
    /// Goes to the first version at or after `target`, which is ahead and may well be near.
    fn advance(&mut self, target: &[u8]) {
        for _ in 0..self.steps_max {
            self.iterator.next();
            match self.iterator.key() {
                Some(key) if key < target => self.waste.0 += 1,
                None if self.has_given_up() => break,
                _ => return self.steps_max = STEPS_MAX.min(self.steps_max + 1),
            }
        }
        (self.steps_max, self.waste.0) = (self.steps_max.div_ceil(2), self.waste.0 + STEPS_MAX);
        self.iterator.seek(target);
    }

    /// Whether it has met more tombstones in one move than its limit.
    fn has_given_up(&self) -> bool {
        !self.iterator.valid() && self.iterator.status().is_err_and(|error| error.kind() == ErrorKind::Incomplete)
    }
}

pub fn within(span: &Span) -> ReadOptions {
    between(&encoding::bound(&span.start), &encoding::bound(&span.end))
}

fn between(start: &[u8], end: &[u8]) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_total_order_seek(true);
    options.set_iterate_range(start..end);
    options
}
