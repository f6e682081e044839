//! Reads rows and records.
//!
//! A hot row has thousands of versions, and collection turns them into as many tombstones. A scan steps over a few,
//! which is cheapest for ordinary rows, and seeks past the rest.

use bytes::Bytes;
use rocksdb::{DBRawIterator, ErrorKind, ReadOptions};
use tidemark_base::{Direction, Position, Span};
use tidemark_core::{DiskError, Store, Version, Visit};

use super::DiskStore;
use super::database::Database;
use super::encoding::{self, Key};
use super::recent::Lookup;
use crate::error::from_rocks;

/// About as many steps as cost one seek.
const STEPS_MAX: usize = 8;
const TOMBSTONES_MAX: u64 = 64;

/// A key and a value, as they are stored.
type Item<'a> = (&'a [u8], &'a [u8]);

impl Store for DiskStore {
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        let miss = match self.database.recent.get(key, at) {
            Lookup::Found(version) => return Ok(version),
            Lookup::TooOld => None,
            Lookup::Missed(miss) => Some(miss),
        };
        let (row, mut iterator) = (encoding::row(key), self.database.row_iterator());
        let mut newest_through = |position| {
            self.database.waits.time(|| iterator.seek(encoding::version_key(row.clone(), position)));
            current(&iterator)?.map(|(key, value)| encoding::decode_version(key, value)).transpose()
        };
        if let Some(miss) = miss {
            let newest = newest_through(Position::MAX)?;
            self.database.recent.fill(key, miss, newest.as_ref());
            if newest.as_ref().is_none_or(|version| version.position <= at) {
                return Ok(newest);
            }
        }
        newest_through(at)
    }

    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError> {
        match direction {
            _ if span.is_empty() => Ok(()),
            Direction::Forward => scan_forward(&self.database, span, at, visit),
            Direction::Backward => scan_backward(&self.database, span, at, visit),
        }
    }

    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
        if span.is_empty() {
            return Ok(());
        }
        let mut options = within(span);
        // This is for copying whole fragments, which must not push out what transactions need.
        options.fill_cache(false);
        let mut iterator = self.database.rocks.raw_iterator_opt(options);
        iterator.seek_to_first();
        while let Some((key, value)) = current(&iterator)? {
            if visit(&encoding::key_of(encoding::row_of(key)), encoding::decode_version(key, value)?).is_break() {
                break;
            }
            iterator.next();
        }
        Ok(())
    }

    fn is_waiting_for_disk(&self) -> bool {
        self.database.waits.is_waiting()
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let found = self.database.rocks.get_pinned_cf(self.database.records(), encoding::record_key(key));
        Ok(found.map_err(from_rocks)?.as_deref().map(Bytes::copy_from_slice))
    }

    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError> {
        if start >= end {
            return Ok(());
        }
        let options = between(&encoding::record_key(start), &encoding::record_key(end));
        let mut iterator = self.database.rocks.raw_iterator_cf_opt(self.database.records(), options);
        match direction {
            Direction::Forward => iterator.seek_to_first(),
            Direction::Backward => iterator.seek_to_last(),
        }
        while let Some((key, value)) = current(&iterator)? {
            match direction {
                _ if visit(encoding::key_of_record(key), Bytes::copy_from_slice(value)).is_break() => break,
                Direction::Forward => iterator.next(),
                Direction::Backward => iterator.prev(),
            }
        }
        Ok(())
    }
}

/// What an iterator is at, or `None` at its end.
pub fn current<'a>(iterator: &'a DBRawIterator) -> Result<Option<Item<'a>>, DiskError> {
    match iterator.item() {
        None => iterator.status().map(|()| None).map_err(from_rocks),
        item => Ok(item),
    }
}

fn scan_forward(database: &Database, span: &Span, at: Position, visit: Visit<Version>) -> Result<(), DiskError> {
    let mut options = within(span);
    options.set_max_skippable_internal_keys(TOMBSTONES_MAX);
    let mut cursor =
        Cursor { database, span, iterator: database.rocks.raw_iterator_opt(options), steps_max: STEPS_MAX };
    database.waits.time(|| cursor.seek(&encoding::bound(&span.start)));
    while let Some((key, value)) = current(&cursor.iterator)? {
        let row = encoding::row_of(key);
        let target = if encoding::position_of(key) > at {
            encoding::version_key(Key::from_slice(row), at)
        } else if visit(&encoding::key_of(row), encoding::decode_version(key, value)?).is_continue() {
            encoding::after_row(row)
        } else {
            break;
        };
        cursor.advance(&target);
    }
    Ok(())
}

/// Going backward, a row's versions come oldest first.
fn scan_backward(database: &Database, span: &Span, at: Position, visit: Visit<Version>) -> Result<(), DiskError> {
    let mut iterator = database.rocks.raw_iterator_opt(within(span));
    database.waits.time(|| iterator.seek_to_last());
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
        if found.is_some_and(|version| visit(&encoding::key_of(&row), version).is_break()) {
            break;
        }
    }
    Ok(())
}

/// Moves forward through a span. Its iterator starts with a limit on tombstones, at which it gives up a move.
struct Cursor<'a> {
    database: &'a Database,
    span: &'a Span,
    iterator: DBRawIterator<'a>,
    /// Falls while stepping does not pay: a hot row's neighbours are often hot too.
    steps_max: usize,
}

impl Cursor<'_> {
    /// Goes to the first version at or after `target`, which is ahead and may well be near.
    fn advance(&mut self, target: &[u8]) {
        for _ in 0..self.steps_max {
            self.iterator.next();
            match self.iterator.key() {
                Some(key) if key < target => {}
                None if self.has_given_up() => break,
                _ => return self.steps_max = STEPS_MAX.min(self.steps_max + 1),
            }
        }
        self.steps_max = self.steps_max.div_ceil(2);
        self.seek(target);
    }

    fn seek(&mut self, target: &[u8]) {
        self.iterator.seek(target);
        if self.has_given_up() {
            // These tombstones are of rows that are gone altogether, so there is no telling where they end.
            self.iterator = self.database.rocks.raw_iterator_opt(within(self.span));
            self.iterator.seek(target);
        }
    }

    fn has_given_up(&self) -> bool {
        !self.iterator.valid() && self.iterator.status().is_err_and(|error| error.kind() == ErrorKind::Incomplete)
    }
}

fn within(span: &Span) -> ReadOptions {
    between(&encoding::bound(&span.start), &encoding::bound(&span.end))
}

fn between(start: &[u8], end: &[u8]) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_total_order_seek(true);
    options.set_iterate_range(start..end);
    options
}
