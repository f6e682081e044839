//! Damage that lies unnoticed on a disk until it is read. A checksum then fails: a read never gives wrong data.
//!
//! The store is divided into blocks by a hash of each key. A cache may hold a sound copy of a damaged block, which hides
//! the damage from queries, but not from a scrub or from a snapshot, since those read the files.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tidemark_base::{Direction, NodeId, Position, Span, Stop};
use tidemark_core::{
    Damage, DiskError, Input, Log, LogEntry, LogIndex, LogState, LogWrite, MemoryLog, MemoryStore, Part, Refusal,
    Remedy, Store, Version, Visit,
};

use crate::check::Violation;
use crate::coverage::Path;
use crate::machine::Task;
use crate::simulation::Simulation;
use crate::tampering::Loss;

const BLOCKS: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// One block of the store.
    Block,
    /// The same, while the cache has a sound copy of it.
    CachedBlock,
    /// A file of the store that is read only when it is opened.
    Manifest,
    /// One entry of the log.
    LogEntry,
}

/// The damage on one disk, shared with the readers of its log and of its present store.
#[derive(Default)]
pub struct Rot {
    pub log: Arc<Mutex<BTreeSet<LogIndex>>>,
    pub store: Arc<Mutex<StoreRot>>,
}

#[derive(Clone, Default)]
pub struct StoreRot {
    blocks: BTreeSet<u64>,
    cached: BTreeSet<u64>,
    is_in_manifest: bool,
    /// Whether it came in a snapshot.
    is_copied: bool,
    /// Whether a read has failed that the node has yet to be told of.
    has_unreported: bool,
}

pub struct RottingLog {
    pub log: Arc<MemoryLog>,
    pub rot: Arc<Mutex<BTreeSet<LogIndex>>>,
}

pub struct RottingStore {
    pub store: Arc<MemoryStore>,
    pub rot: Arc<Mutex<StoreRot>>,
}

impl Rot {
    pub fn is_anywhere(&self) -> bool {
        self.is_in_log() || self.is_in_store()
    }

    pub fn is_in_log(&self) -> bool {
        !lock(&self.log).is_empty()
    }

    pub fn is_in_store(&self) -> bool {
        let store = lock(&self.store);
        store.is_in_manifest || !store.blocks.is_empty()
    }

    /// Whether all the damage to the store is behind sound copies in the cache.
    #[cfg(debug_assertions)]
    pub fn is_hidden_by_cache(&self) -> bool {
        let store = lock(&self.store);
        !store.is_in_manifest && store.blocks == store.cached
    }

    /// The damage that a copy of the store's files would have.
    pub fn of_store_files(&self) -> StoreRot {
        let blocks = lock(&self.store).blocks.clone();
        StoreRot { is_copied: !blocks.is_empty(), blocks, ..StoreRot::default() }
    }

    pub fn is_copied(&self) -> bool {
        lock(&self.store).is_copied
    }

    pub fn empty_cache(&self) {
        lock(&self.store).cached.clear();
    }

    /// Damage goes with the entries that are trimmed or replaced.
    pub fn note_log_write(&self, write: &LogWrite) {
        let is_kept = |&entry: &LogIndex| {
            write.reset.is_none()
                && write.trim.is_none_or(|base| entry > base.index)
                && write.entries.first().is_none_or(|first| entry < first.id.index)
        };
        lock(&self.log).retain(is_kept);
    }
}

impl Simulation {
    /// Does nothing if nothing would be promised afterwards.
    pub(crate) fn damage(&mut self, node: NodeId, harm: Harm) {
        if !self.allow_fault(node, if harm == Harm::LogEntry { Loss::Log } else { Loss::Store }) {
            return;
        }
        let disk = &self.machines[self.rank_of(node.site)][usize::from(node.member)].disk;
        let LogState { trimmed, last, .. } = disk.log_state();
        let (mut store, block) = (lock(&disk.rot.store), self.dice.within(0..=BLOCKS - 1));
        match harm {
            Harm::Block => drop(store.blocks.insert(block)),
            Harm::CachedBlock => {
                if store.blocks.insert(block) && self.machine(node).process.is_some() {
                    store.cached.insert(block);
                }
            }
            Harm::Manifest => store.is_in_manifest = true,
            Harm::LogEntry if last == trimmed => {}
            Harm::LogEntry => {
                lock(&disk.rot.log).insert(LogIndex(self.dice.within(trimmed.index.0 + 1..=last.index.0)));
            }
        }
    }

    /// What the server does before it can start a node whose store cannot be opened.
    pub(crate) fn open_store(&mut self, node: NodeId) {
        if lock(&self.machine(node).disk.rot.store).is_in_manifest {
            let remedy = Remedy::of(&corrupt("the manifest"), Part::Store, self.placement().nodes(node.site).len());
            assert_eq!(remedy, Remedy::SetAside(Part::Store), "the disk of a site's only node is never damaged");
            self.machine_mut(node).disk.set_store_aside();
        }
    }

    pub(crate) fn scrub(&mut self, node: NodeId) -> Result<(), Violation> {
        let disk = &self.machine(node).disk;
        let (entry, generation) = (lock(&disk.rot.log).last().copied(), disk.generation);
        if disk.rot.is_in_store() {
            self.perform(node, Task::ReportDamage { generation })?;
        }
        let report = |entry| Input::Damaged { damage: Damage::Log { entry }, reason: "the scrubber says so".into() };
        entry.map_or(Ok(()), |entry| self.perform(node, Task::Input(report(entry))))
    }

    /// A read on any thread that meets damage reports it, and the report takes a moment to reach the node.
    pub(crate) fn notice_failed_reads(&mut self, node: NodeId) {
        let disk = &self.machine(node).disk;
        let generation = disk.generation;
        if std::mem::take(&mut lock(&disk.rot.store).has_unreported) {
            self.coverage.reach(Path::ReadMetDamage);
            let delay = self.dice.millis(0..=3);
            self.assign(node, delay, Task::ReportDamage { generation });
        }
    }

    /// Whether a read was refused because it met damage. Only [`RottingStore`] can give that error.
    pub(crate) fn is_due_to_damage(&self, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::Stopped(Stop::Disk(reason)) if *reason == corrupt("a block").to_string())
    }
}

impl Log for RottingLog {
    fn state(&self) -> Result<LogState, DiskError> {
        self.log.state()
    }

    fn entries(&self, from: LogIndex, to: LogIndex, bytes_max: usize) -> Result<Vec<LogEntry>, DiskError> {
        // Not corruption, which the node would take for damage and work around.
        let entries = self.log.entries(from, to, bytes_max).map_err(|error| DiskError::Failed(error.to_string()))?;
        let rot = lock(&self.rot);
        if entries.iter().any(|entry| rot.contains(&entry.id.index)) { Err(corrupt("an entry")) } else { Ok(entries) }
    }
}

impl RottingStore {
    fn check(&self, key: &[u8]) -> Result<(), DiskError> {
        let mut rot = lock(&self.rot);
        if rot.blocks.is_empty() {
            return Ok(());
        }
        let block = FxBuildHasher.hash_one(key) % BLOCKS;
        if !rot.blocks.contains(&block) || rot.cached.contains(&block) {
            return Ok(());
        }
        rot.has_unreported = true;
        Err(corrupt("a block"))
    }

    /// Runs a scan, which fails when it comes to a damaged block.
    fn scan_checked<T>(
        &self,
        visit: Visit<T>,
        scan: impl FnOnce(Visit<T>) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mut checked = Ok(());
        scan(&mut |key, value| {
            checked = self.check(key);
            if checked.is_ok() { visit(key, value) } else { ControlFlow::Break(()) }
        })?;
        checked
    }
}

impl Store for RottingStore {
    fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>, DiskError> {
        self.check(key).and_then(|()| self.store.get(key, at))
    }

    fn scan(&self, span: &Span, at: Position, direction: Direction, visit: Visit<Version>) -> Result<(), DiskError> {
        self.scan_checked(visit, |visit| self.store.scan(span, at, direction, visit))
    }

    fn versions(&self, span: &Span, visit: Visit<Version>) -> Result<(), DiskError> {
        self.scan_checked(visit, |visit| self.store.versions(span, visit))
    }

    fn has_bales(&self, stack: tidemark_core::Stack) -> bool {
        self.store.has_bales(stack)
    }

    fn unbale(&self, stack: tidemark_core::Stack) {
        self.store.unbale(stack);
    }

    fn record(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.check(key).and_then(|()| self.store.record(key))
    }

    fn records(&self, start: &[u8], end: &[u8], direction: Direction, visit: Visit<Bytes>) -> Result<(), DiskError> {
        self.scan_checked(visit, |visit| self.store.records(start, end, direction, visit))
    }
}

pub fn damaged_store() -> Input {
    Input::Damaged { damage: Damage::Store, reason: "a checksum has failed".into() }
}

fn corrupt(what: &str) -> DiskError {
    DiskError::Corrupt(format!("{what} is damaged"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}
