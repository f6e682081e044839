//! Keeps receipts in bales, and unbales them on a thread of its own.
//!
//! An open bale belongs to the open generation, and becomes one of its rows when it is full or the generation closes.
//!
//! A bale is removed only once reads find its receipts as rows. RocksDB keeps its writes in order, so the same holds after a crash.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rocksdb::{WriteBatch, properties};
use tidemark_base::{Fragment, LayoutId, OwnerId, Position, Span};
use tidemark_core::{DiskError, OpenBales, Stack, Version, unpack_bale};

use super::database::Database;
use super::encoding;
use super::options::LEVEL_ZERO_FILES;
use super::stored::{self, current};
use crate::error::from_rocks;

/// So many receipts are sorted together, and go to RocksDB in one write.
const STEP_RECEIPTS: usize = 8192;
/// With more flushes than this waiting for a compaction, unbaling rests. It must not be what makes RocksDB hold write-backs up.
const LEVEL_ZERO_FILES_MAX: u64 = 3 * LEVEL_ZERO_FILES as u64;
const REST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Bales {
    /// It is held until a bale that has been closed is in the open generation, so a reader that looks here first misses none.
    pub open: Mutex<OpenBales>,
    /// Those that may have any bale, open or not, each with whether one has been begun since its unbaling last was.
    stacks: Mutex<BTreeMap<Stack, bool>>,
    orders: Mutex<Orders>,
    ordered: Condvar,
}

#[derive(Default)]
struct Orders {
    wanted: BTreeSet<Stack>,
    is_stopped: bool,
}

impl Bales {
    /// Adds `receipts` to the `open` bales, and returns the rows of those that are full.
    pub fn add(&self, open: &mut OpenBales, receipts: &[(Bytes, Version)]) -> Vec<(Bytes, Version)> {
        receipts
            .iter()
            .filter_map(|receipt| open.add(receipt, |stack| _ = self.stacks.lock().insert(stack, true)))
            .collect()
    }

    pub fn has(&self, stack: Stack) -> bool {
        self.stacks.lock().contains_key(&stack)
    }

    pub fn want(&self, stack: Stack) {
        if self.orders.lock().wanted.insert(stack) {
            self.ordered.notify_one();
        }
    }

    pub fn stop(&self) {
        self.orders.lock().is_stopped = true;
        self.ordered.notify_one();
    }

    /// Says whether to go on.
    fn rest(&self, duration: Duration) -> bool {
        let mut orders = self.orders.lock();
        self.ordered.wait_while_for(&mut orders, |orders| !orders.is_stopped, duration);
        !orders.is_stopped
    }
}

impl Database {
    /// Finds out which stacks have bales, with one seek for each stack.
    pub fn find_bales(&self) -> Result<(), DiskError> {
        let [first, last] = [0, u16::MAX].map(|it| Fragment::receipts((LayoutId(it), OwnerId(it))).span());
        let mut next = Some(first.start);
        while let Some(start) = next.take() {
            stored::versions(self, &Span { start, end: last.end.clone() }, &mut |key, _| {
                self.bales.stacks.lock().extend(Stack::of_bale(key).map(|stack| (stack, false)));
                next = Some(Stack::of(key).map_or_else(|| Span::after(key), |stack| stack.span().end));
                ControlFlow::Break(())
            })?;
        }
        Ok(())
    }

    /// Removes the files that have only expired bales. Nothing is written among those, so no compaction would come to them for days.
    pub fn remove_expired_bales(&self) -> Result<(), DiskError> {
        let (stacks, from) = (Vec::from_iter(self.bales.stacks.lock().keys().copied()), self.collector.requests_from());
        for expired in stacks.into_iter().map(|stack| stack.bales_before(from)).filter(|_| from > Position::MIN) {
            self.rocks
                .delete_file_in_range(encoding::bound(&expired.start), encoding::bound(&expired.end))
                .map_err(from_rocks)?;
        }
        Ok(())
    }

    /// The work of the thread.
    pub fn unbale_when_asked(&self) {
        let mut orders = self.bales.orders.lock();
        loop {
            self.bales.ordered.wait_while(&mut orders, |orders| orders.wanted.is_empty() && !orders.is_stopped);
            let Some(&stack) = orders.wanted.first().filter(|_| !orders.is_stopped) else { return };
            MutexGuard::unlocked(&mut orders, || {
                // The node asks again, and its own next read or write meets the same error.
                if let Err(error) = self.unbale(stack) {
                    tracing::warn!(%error, "could not unbale receipts");
                    self.bales.rest(50 * REST);
                }
            });
            orders.wanted.remove(&stack);
        }
    }

    /// It goes from the last bale to the first, so that a look-up meanwhile need not step over those that have been removed.
    pub fn unbale(&self, stack: Stack) -> Result<(), DiskError> {
        match self.bales.stacks.lock().get_mut(&stack) {
            Some(has_grown) => *has_grown = false,
            None => return Ok(()),
        }
        self.write_back_all()?;
        let (mut left, mut steps) = (stack.bales(), 0);
        while !left.is_empty() {
            let is_behind = self.is_behind()?;
            if !self.bales.rest(if is_behind { REST } else { Duration::ZERO }) {
                return Ok(());
            }
            if !is_behind {
                self.unbale_last(stack, &mut left)?;
                steps += 1;
            }
        }
        // Or a crash would bring back as many bales as a write buffer stands for, after the site has come to look them up.
        if steps > 1 {
            self.flush()?;
        }
        self.bales.stacks.lock().retain(|&other, has_grown| other != stack || *has_grown);
        Ok(())
    }

    fn is_behind(&self) -> Result<bool, DiskError> {
        let count = |name: &properties::PropName| self.rocks.property_int_value(name).map_err(from_rocks);
        let (files, buffers) =
            (count(&properties::num_files_at_level(0))?, count(properties::NUM_IMMUTABLE_MEM_TABLE)?);
        self.check_writable()?;
        Ok(files > Some(LEVEL_ZERO_FILES_MAX) || buffers > Some(0))
    }

    /// Unbales the last few bales in `left`, and narrows that.
    fn unbale_last(&self, stack: Stack, left: &mut Span) -> Result<(), DiskError> {
        let epoch = self.written.lock().progress.epoch;
        let mut options = stored::within(left);
        options.fill_cache(false);
        let mut iterator = self.rocks.raw_iterator_opt(options);
        let (mut receipts, mut removals, mut end) = (Vec::new(), WriteBatch::default(), left.start.clone());
        iterator.seek_to_last();
        while let Some((key, value)) = current(&iterator)? {
            receipts.extend(unpack_bale(stack, &encoding::decode_version(key, value)?)?);
            removals.delete(key);
            if receipts.len() >= STEP_RECEIPTS {
                end = Bytes::copy_from_slice(&encoding::key_of(encoding::row_of(key)));
                break;
            }
            iterator.prev();
        }
        receipts.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        // If their copy has been dropped meanwhile, they would speak of rows that are gone.
        let _dropping = self.dropping.lock();
        if self.written.lock().progress.epoch == epoch {
            self.write_rocks(self.put_versions(receipts.iter(), epoch)?)?;
            receipts.iter().for_each(|(key, _)| self.cache.invalidate(key));
            self.write_rocks(removals)?;
            left.end = end;
        }
        Ok(())
    }
}
