//! How batches get into memory, and from there into RocksDB.
//!
//! Inserting one version in RocksDB's write buffer takes a dozen trips to memory, and a hot row's versions are inserted at
//! every node that has a copy. A write-back instead inserts many in key order, where each lands beside the last, and leaves
//! out those that nobody can read any more.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rocksdb::WriteBatch;
use tidemark_base::Position;
use tidemark_core::{Batch, DiskError, RecordWrite, Retention, Version};

use super::database::{Database, Written};
use super::encoding::{self, Epoch, PROGRESS_KEY, Progress};
use super::generation::{self, Generation};
use crate::injected::Fault;

/// Versions go to RocksDB in pieces of this size, so that neither a piece nor a write buffer holds a copy of them all.
const PIECE_BYTES: usize = 256 << 10;
/// A transaction with more than this in one batch goes straight to RocksDB. Its rows come sorted, and are seldom hot.
const BULK_BYTES: usize = 16 << 10;
/// A generation's records go to RocksDB in one write, so for a moment they are in the generation, the write and the write buffer.
const RECORD_COPIES: usize = 3;
/// The most that a write adds to a record's key and value.
const RECORD_FRAME_BYTES: usize = 16;

/// Decides when the open generation is written back.
pub struct WriteBack {
    /// If it and the closed one come to this size, a writer must write them back itself.
    bytes_max: usize,
    closed_bytes: AtomicUsize,
    /// At this size, the thread is asked to. It is drawn anew each time, so that nodes that get the same batches do not
    /// all write back at once.
    due_bytes: AtomicUsize,
    /// Whether RocksDB has refused the last write. Batches then wait for one that it takes, so that the node finds out.
    is_failing: AtomicBool,
    order: Mutex<Order>,
    ordered: Condvar,
    /// Held for the whole of a write-back. It has the retention that came with the closed generation.
    closed_retention: Mutex<Arc<Retention>>,
}

#[derive(PartialEq)]
enum Order {
    Wait,
    Write,
    Stop,
}

/// Collects versions for RocksDB.
struct VersionWriter {
    changes: WriteBatch,
    value: Vec<u8>,
    epoch: Epoch,
}

impl WriteBack {
    pub fn new(bytes_max: usize) -> Self {
        let write_back = Self {
            bytes_max,
            closed_bytes: AtomicUsize::new(0),
            due_bytes: AtomicUsize::new(0),
            is_failing: AtomicBool::new(false),
            order: Mutex::new(Order::Wait),
            ordered: Condvar::new(),
            closed_retention: Mutex::default(),
        };
        write_back.draw_due_bytes();
        write_back
    }

    pub fn stop(&self) {
        self.give(Order::Stop);
    }

    /// Takes note of what has come of a write to RocksDB, or of a flush.
    pub fn note(&self, result: Result<(), DiskError>) -> Result<(), DiskError> {
        self.is_failing.store(result.is_err(), Relaxed);
        result
    }

    fn has_room(&self, written: &Written) -> bool {
        written.weight() + self.closed_bytes.load(Relaxed) < self.bytes_max && !self.is_failing.load(Relaxed)
    }

    fn give(&self, order: Order) {
        let mut current = self.order.lock();
        if *current != Order::Stop {
            *current = order;
            self.ordered.notify_one();
        }
    }

    fn draw_due_bytes(&self) {
        let spread = RandomState::new().hash_one("due") as usize % (self.bytes_max / 8 * 3);
        self.due_bytes.store(self.bytes_max / 3 + spread, Relaxed);
    }
}

impl Database {
    pub fn write(&self, batch: &Batch) -> Result<(), DiskError> {
        assert!(batch.long_values.is_empty(), "they have been joined");
        Fault::Full.strike(self.rocks.path())?;
        Fault::StoreHangs.hang();
        if !batch.dropped.is_empty() || !self.write_back.has_room(&self.written.lock()) {
            self.check_writable()?;
            self.write_back_all()?;
        }
        if !batch.dropped.is_empty() {
            let _dropping = self.dropping.lock();
            return self.write_through(batch, &mut self.written.lock());
        }
        let mut written = self.written.lock();
        let (mut direct, mut cached) = (Vec::new(), Vec::new());
        for versions in by_transaction(batch) {
            let is_bulk = is_bulk(versions);
            for entry in versions {
                // Of two versions at one position, the one that came second must reach RocksDB second.
                if is_bulk && !self.cache.is_dirty(&entry.0) { &mut direct } else { &mut cached }.push(entry);
            }
        }
        if !direct.is_empty() {
            self.put(self.put_versions(direct.iter().copied(), written.progress.epoch)?)?;
            direct.iter().for_each(|(key, _)| self.cache.invalidate(key));
        }
        self.add_to_open_generation(batch, &cached, &mut written);
        Ok(())
    }

    pub fn try_write(&self, batch: &Batch) -> bool {
        let needs_disk = Fault::Full.is_in_force() || Fault::StoreHangs.is_in_force() || !batch.dropped.is_empty();
        if needs_disk || !batch.long_values.is_empty() || by_transaction(batch).any(is_bulk) {
            return false;
        }
        let written = self.written.try_lock().filter(|written| self.write_back.has_room(written));
        let versions = Vec::from_iter(&batch.versions);
        written.map(|mut written| self.add_to_open_generation(batch, &versions, &mut written)).is_some()
    }

    /// Fails if RocksDB takes no writes, perhaps because a flush or a compaction of its own has failed.
    pub fn check_writable(&self) -> Result<(), DiskError> {
        self.put(WriteBatch::default())
    }

    /// Gives RocksDB every batch so far.
    pub fn write_back_all(&self) -> Result<(), DiskError> {
        let mut retention = self.write_back.closed_retention.lock();
        // One is left over if the last try failed.
        self.write_back_closed(&retention)?;
        let mut written = self.written.lock();
        let mut bales = self.bales.open.lock();
        self.add_bales(&bales.close(), &mut written);
        drop(bales);
        let mut dirty = self.dirty.lock();
        let (number, has_batches) = {
            let open = dirty.open.read();
            (open.number, open.progress.is_some())
        };
        if has_batches {
            dirty.advance(number + 1);
            *retention = self.retention.lock().value.clone();
            self.write_back.closed_bytes.store(written.weight(), Relaxed);
            (written.dirty_bytes, written.record_bytes) = (0, 0);
            self.write_back.draw_due_bytes();
        }
        drop((dirty, written));
        self.write_back_closed(&retention)
    }

    /// The work of the write-back thread.
    pub fn write_back_when_asked(&self) {
        let mut order = self.write_back.order.lock();
        loop {
            self.write_back.ordered.wait_while(&mut order, |order| *order == Order::Wait);
            if std::mem::replace(&mut *order, Order::Wait) == Order::Stop {
                return;
            }
            // The next batch meets the same error, and reports it.
            if let Err(error) = MutexGuard::unlocked(&mut order, || self.write_back_all()) {
                tracing::warn!(%error, "could not write the cached rows back");
            }
        }
    }

    fn add_to_open_generation(&self, batch: &Batch, versions: &[&(Bytes, Version)], written: &mut Written) {
        let before = written.weight();
        written.progress.applied = batch.applied;
        written.version_count += batch.versions.len() as u64;
        if !batch.receipts.is_empty() {
            let mut bales = self.bales.open.lock();
            let bytes_before = bales.bytes();
            let full = self.bales.add(&mut bales, &batch.receipts);
            written.dirty_bytes = (written.dirty_bytes + bales.bytes()).saturating_sub(bytes_before);
            self.add_bales(&full, written);
        }
        self.add(versions, &batch.records, written);
        if (before..written.weight()).contains(&self.write_back.due_bytes.load(Relaxed)) {
            self.write_back.give(Order::Write);
        }
    }

    fn add_bales(&self, rows: &[(Bytes, Version)], written: &mut Written) {
        if !rows.is_empty() {
            self.add(&Vec::from_iter(rows), &[], written);
        }
    }

    fn add(&self, versions: &[&(Bytes, Version)], records: &[RecordWrite], written: &mut Written) {
        let open = self.dirty.lock().open.clone();
        let retention = self.retention.lock().value.clone();
        let (number, mut new_rows) = (open.read().number, Vec::with_capacity(versions.len()));
        let growth = self.cache.add(versions, (number, &retention), |key| new_rows.push(key));
        let mut bytes = written.dirty_bytes.saturating_add_signed(growth);
        let mut open = open.write();
        bytes += new_rows.into_iter().map(|key| open.add_row(key)).sum::<usize>();
        bytes += records.iter().map(|record| open.add_record(record)).sum::<usize>();
        open.progress = Some(written.progress);
        drop(open);
        written.dirty_bytes = bytes;
        written.record_bytes += records.iter().map(record_bytes).sum::<usize>();
    }

    fn write_back_closed(&self, retention: &Retention) -> Result<(), DiskError> {
        let Some(closed) = self.dirty.lock().closed.clone() else { return Ok(()) };
        generation::sort_in_all(&closed);
        let Generation { number, rows, records, deleted_ranges, progress, .. } = &*closed.read();
        let progress = progress.expect("a generation is closed only if it has a batch");
        let mut writer = VersionWriter::new(progress.epoch);
        for key in rows.keys() {
            let row = encoding::row(key);
            self.cache.visit_generation(key, *number, retention, |position, number, value| {
                writer.push(&row, position, number, value)
            });
            self.put_if_full(&mut writer)?;
        }
        self.put(writer.changes)?;
        // A write that grew as it was filled would take up to twice as much, and leave its earlier buffers with the allocator.
        let bytes = records.iter().map(|(key, value)| key.len() + value.len() + RECORD_FRAME_BYTES).sum::<usize>();
        let mut changes = WriteBatch::with_capacity_bytes(bytes + BULK_BYTES);
        for (start, end) in deleted_ranges {
            changes.delete_range_cf(self.records(), encoding::record_key(start), encoding::record_key(end));
        }
        let family = self.records();
        records.iter().for_each(|(key, value)| changes.put_cf(family, encoding::record_key(key), value));
        self.put_with_progress(changes, progress)?;
        self.cache.note_written_back(*number);
        self.dirty.lock().closed = None;
        self.write_back.closed_bytes.store(0, Relaxed);
        Ok(())
    }

    /// For a batch that drops spans, which a generation cannot do. Nothing may be dirty.
    fn write_through(&self, batch: &Batch, written: &mut Written) -> Result<(), DiskError> {
        self.has_unflushed_drop.store(true, Relaxed);
        let versions = batch.versions.iter().chain(&batch.receipts);
        let mut changes = self.put_versions(versions.clone(), written.progress.epoch)?;
        for span in batch.dropped.iter().filter(|span| !span.is_empty()) {
            changes.delete_range(encoding::bound(&span.start), encoding::bound(&span.end));
        }
        let records = self.records();
        for record in &batch.records {
            match record {
                RecordWrite::Put { key, value } => changes.put_cf(records, encoding::record_key(key), value),
                RecordWrite::DeleteRange { start, end } if start < end => {
                    changes.delete_range_cf(records, encoding::record_key(start), encoding::record_key(end));
                }
                RecordWrite::DeleteRange { .. } => {}
            }
        }
        let progress = Progress { applied: batch.applied, epoch: Epoch(written.progress.epoch.0 + 1) };
        self.put_with_progress(changes, progress)?;
        versions.for_each(|(key, _)| self.cache.invalidate(key));
        self.cache.remove_spans(&batch.dropped);
        written.progress = progress;
        written.version_count += batch.versions.len() as u64;
        Ok(())
    }

    /// Returns the last piece, unwritten.
    pub fn put_versions<'a>(
        &self,
        versions: impl Iterator<Item = &'a (Bytes, Version)>,
        epoch: Epoch,
    ) -> Result<WriteBatch, DiskError> {
        let mut writer = VersionWriter::new(epoch);
        for (key, version) in versions {
            writer.push(&encoding::row(key), version.position, version.number, version.value.as_deref());
            self.put_if_full(&mut writer)?;
        }
        Ok(writer.changes)
    }

    fn put_if_full(&self, writer: &mut VersionWriter) -> Result<(), DiskError> {
        if writer.changes.size_in_bytes() < PIECE_BYTES {
            return Ok(());
        }
        self.put(std::mem::replace(writer, VersionWriter::new(writer.epoch)).changes)
    }

    fn put_with_progress(&self, mut changes: WriteBatch, progress: Progress) -> Result<(), DiskError> {
        changes.put_cf(self.records(), PROGRESS_KEY, tidemark_base::encoding::encode(&progress));
        self.put(changes)
    }

    fn put(&self, changes: WriteBatch) -> Result<(), DiskError> {
        self.write_back.note(self.write_rocks(changes))
    }
}

impl Written {
    /// What the open generation counts for against [`WriteBack::bytes_max`].
    fn weight(&self) -> usize {
        self.dirty_bytes.max(RECORD_COPIES * self.record_bytes)
    }
}

impl VersionWriter {
    fn new(epoch: Epoch) -> Self {
        Self { changes: WriteBatch::with_capacity_bytes(PIECE_BYTES + BULK_BYTES), value: Vec::new(), epoch }
    }

    fn push(&mut self, row: &[u8], position: Position, number: u64, value: Option<&[u8]>) {
        encoding::encode_value(number, value, self.epoch, &mut self.value);
        self.changes.put(encoding::version_key(encoding::Key::from_slice(row), position), &self.value);
    }
}

fn record_bytes(record: &RecordWrite) -> usize {
    if let RecordWrite::Put { key, value } = record { key.len() + value.len() } else { 0 }
}

fn by_transaction(batch: &Batch) -> impl Iterator<Item = &[(Bytes, Version)]> {
    batch.versions.chunk_by(|(_, one), (_, next)| one.position == next.position)
}

fn is_bulk(versions: &[(Bytes, Version)]) -> bool {
    let bytes = |(key, version): &(Bytes, Version)| key.len() + version.value.as_ref().map_or(0, Bytes::len);
    versions.iter().map(bytes).sum::<usize>() > BULK_BYTES
}
