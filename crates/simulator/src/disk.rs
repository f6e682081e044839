//! One machine's two disks, which forget in a power cut all that they are allowed to forget.
//! They can also fill up, hang and fail, and be damaged as `rot.rs` describes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_core::{
    Batch, EntryId, Input, Log, LogIndex, LogState, LogWrite, LostLog, MemoryLog, MemoryStore, Part, Retention,
    SnapshotPoint, Store, Version, WriteKind,
};

use crate::dice::Dice;
use crate::rot::{Rot, RottingLog, RottingStore};

#[derive(Default)]
pub struct Disk {
    /// Holds only what is synced, so a node that reads any more is caught.
    pub log: Arc<MemoryLog>,
    pub unsynced: VecDeque<LogWrite>,
    /// What the running node sees: `flushed`, and then `unflushed`.
    pub store: Arc<MemoryStore>,
    flushed: MemoryStore,
    batches_flushed: usize,
    pub unflushed: VecDeque<Batch>,
    /// Copies of both disks from earlier times.
    backups: Vec<(MemoryLog, MemoryStore)>,
    /// Counts the replacements of the store.
    pub generation: u64,
    /// Whether the log and the store come from another cluster.
    pub is_foreign: bool,
    /// Whether the store has been set aside, and the node has not served since.
    pub is_rebuilding: bool,
    pub rot: Rot,
    /// Whether a row of this store has been overwritten behind the node's back.
    has_changed_row: bool,
    pub set_aside: Vec<SetAside>,
    /// The room that the log shares with the node's reserve, if that is limited. The store's size is not modelled.
    pub capacity_bytes: Option<u64>,
    /// Whether something else has taken all the free space. Writes to files that exist still succeed.
    pub is_full: bool,
    /// The writes that are refused for lack of room, although there seems to be plenty.
    pub over_quota: BTreeSet<WriteKind>,
    /// The writes that do not return.
    pub hung: BTreeSet<WriteKind>,
    /// Whether a snapshot that is begun from this disk never ends.
    pub hangs_snapshots: bool,
    /// The next write of this kind fails, and the node stops.
    pub failing: Option<WriteKind>,
}

/// Damaged data that a node has moved out of the way. An operator can mend it.
pub struct SetAside {
    /// `None` if only the store was set aside.
    pub log: Option<MemoryLog>,
    pub store: MemoryStore,
    /// If not, nothing can be told of what it held, and nobody can mend it.
    pub is_readable: bool,
    pub is_foreign: bool,
}

const BACKUPS_MAX: usize = 4;
/// About what the core reckons for an entry beyond its data.
const ENTRY_OVERHEAD_BYTES: u64 = 512;

impl SetAside {
    pub fn is_mendable(&self) -> bool {
        self.is_readable && !self.is_foreign
    }

    /// What the node is told of this when it starts.
    pub fn input(&self) -> Input {
        match &self.log {
            Some(log) if self.is_readable => Input::DataSetAside(state_of(log).into()),
            Some(_) => Input::DataSetAside(LostLog::default()),
            None => Input::StoreSetAside,
        }
    }

    pub fn part(&self) -> Part {
        if self.log.is_some() { Part::Everything } else { Part::Store }
    }
}

pub fn state_of(log: &MemoryLog) -> LogState {
    log.state().expect("memory does not fail")
}

/// The entry from which a node would replay its log onto `store`.
pub fn saved_in(store: &MemoryStore) -> LogIndex {
    SnapshotPoint::of(store).expect("memory does not fail").index()
}

impl Disk {
    pub fn log_state(&self) -> LogState {
        state_of(&self.log)
    }

    /// The log as the node reads it.
    pub fn log_for_node(&self) -> Arc<dyn Log> {
        Arc::new(RottingLog { log: self.log.clone(), rot: self.rot.log.clone() })
    }

    /// The store as the node reads it.
    pub fn store_for_node(&self) -> Arc<dyn Store> {
        Arc::new(RottingStore { store: self.store.clone(), rot: self.rot.store.clone() })
    }

    pub fn free_bytes(&self) -> u64 {
        let Some(capacity) = self.capacity_bytes.filter(|_| !self.is_full) else {
            return if self.is_full { 0 } else { u64::MAX };
        };
        let LogState { trimmed, last, .. } = self.log_state();
        let entries = self.log.entries(LogIndex(trimmed.index.0 + 1), LogIndex(last.index.0 + 1), usize::MAX);
        let sizes = entries.into_iter().flatten().map(|entry| ENTRY_OVERHEAD_BYTES + entry.data.len() as u64);
        capacity.saturating_sub(sizes.sum())
    }

    /// Whether the log has entries that the node itself would not need after a power cut.
    pub fn has_spare_log(&self) -> bool {
        self.log_state().trimmed.index < saved_in(&self.flushed)
    }

    pub fn is_holding_up_writes(&self) -> bool {
        !self.hung.is_empty() || !self.over_quota.is_empty()
    }

    /// Which entries the node has put in its log, synced or not, from just `after` one index `through` another.
    pub fn entries_written(&self, after: LogIndex, through: LogIndex) -> Vec<EntryId> {
        let synced = self.log_state();
        let (from, to) = (after.max(synced.trimmed.index).0 + 1, through.min(synced.last.index).0 + 1);
        let entries = self.log.entries(LogIndex(from.min(to)), LogIndex(to), usize::MAX).unwrap_or_default();
        let mut ids: Vec<_> = entries.iter().map(|entry| entry.id).collect();
        for write in &self.unsynced {
            if write.reset.is_some() {
                ids.clear();
            }
            ids.retain(|id| write.entries.first().is_none_or(|first| id.index < first.id.index));
            ids.extend(write.entries.iter().map(|entry| entry.id).filter(|id| after < id.index && id.index <= through));
        }
        ids
    }

    pub fn sync_through(&mut self, number: u64) {
        while let Some(write) = self.unsynced.pop_front_if(|write| write.number <= number) {
            self.log.write(&write);
            self.rot.note_log_write(&write);
        }
    }

    pub fn write(&mut self, batch: Batch) {
        self.store.write(&batch);
        self.unflushed.push_back(batch);
    }

    /// Changes a row behind the node's back, durably and with no checksum to show it.
    pub fn overwrite(&mut self, key: Bytes, version: Version) {
        self.flush(self.unflushed.len());
        let batch = Batch { versions: vec![(key, version)], ..Batch::default() };
        self.flushed.write(&batch);
        self.store.write(&batch);
        self.has_changed_row = true;
    }

    pub fn has_wrong_store(&self) -> bool {
        self.rot.is_in_store() || self.has_changed_row
    }

    pub fn batches_written(&self) -> usize {
        self.batches_flushed + self.unflushed.len()
    }

    /// `count` is what [`Self::batches_written`] was when the flush began.
    pub fn flush_through(&mut self, count: usize) {
        self.flush(count.saturating_sub(self.batches_flushed));
    }

    /// Keeps some first part of what was not yet durable on each disk, and loses the rest.
    pub fn lose_power(&mut self, dice: &mut Dice) {
        let mut survivors = |count| if dice.chance(0.5) { 0 } else { dice.below(count + 1) };
        let (writes, batches) = (survivors(self.unsynced.len()), survivors(self.unflushed.len()));
        self.unsynced.truncate(writes);
        self.sync_through(u64::MAX);
        self.flush(batches);
        self.flushed.write(&ahead(self.unflushed.iter(), dice));
        self.store = Arc::new(self.flushed.clone());
        self.unflushed.clear();
        self.rot.empty_cache();
    }

    /// What a snapshot may find in the files: some first batches whole, and versions of the later ones.
    pub fn torn_image(&self, dice: &mut Dice) -> MemoryStore {
        if dice.chance(0.4) {
            return (*self.store).clone();
        }
        let (copy, whole) =
            (self.flushed.clone(), self.unflushed.len() - dice.below(self.unflushed.len().min(200) + 1));
        self.unflushed.iter().take(whole).for_each(|batch| copy.write(batch));
        copy.write(&ahead(self.unflushed.iter().skip(whole), dice));
        copy
    }

    /// Replaces the store, durably.
    pub fn install(&mut self, store: MemoryStore) {
        self.store = Arc::new(store.clone());
        self.flushed = store;
        self.unflushed.clear();
        self.generation += 1;
        self.has_changed_row = false;
        self.rot.store = Arc::default();
    }

    /// What had not been flushed is not in the files that are moved.
    pub fn set_store_aside(&mut self) {
        let (store, is_foreign) = (self.flushed.clone(), self.is_foreign);
        self.set_aside.push(SetAside { log: None, store, is_readable: true, is_foreign });
        self.install(MemoryStore::default());
        self.is_rebuilding = true;
    }

    pub fn set_everything_aside(&mut self, is_readable: bool) {
        let (log, store, is_foreign) = (Some((*self.log).clone()), self.flushed.clone(), self.is_foreign);
        self.set_aside.push(SetAside { log, store, is_readable, is_foreign });
        self.replace(MemoryLog::default(), MemoryStore::default());
    }

    /// Every log of this cluster, sound or damaged.
    pub fn mendable_logs(&self) -> impl Iterator<Item = &MemoryLog> {
        let kept = self.set_aside.iter().filter(|kept| kept.is_mendable()).filter_map(|kept| kept.log.as_ref());
        kept.chain(Some(&*self.log).filter(|_| !self.is_foreign))
    }

    /// Every store of this cluster that would outlast a power cut, sound or damaged.
    pub fn mendable_stores(&self) -> impl Iterator<Item = &MemoryStore> {
        let kept = self.set_aside.iter().filter(|kept| kept.is_mendable()).map(|kept| &kept.store);
        kept.chain(Some(&self.flushed).filter(|_| !self.is_foreign))
    }

    /// What an operator does to a stopped node: puts back the most advanced log and store, with their damage mended,
    /// and takes away what belongs to another cluster.
    pub fn mend(&mut self) {
        let log = self.mendable_logs().max_by_key(|log| state_of(log).last).cloned().unwrap_or_default();
        let store = self.mendable_stores().max_by_key(|store| saved_in(store)).cloned().unwrap_or_default();
        self.replace(log, store);
        self.set_aside.retain(|kept| !kept.is_readable);
    }

    /// Damages the log's last write, which nothing can tell from one that a power cut has torn: the log is just shorter.
    pub fn tear(&mut self, dice: &mut Dice) {
        let LogState { trimmed, last, .. } = self.log_state();
        let new_last = last.index.0.saturating_sub(dice.within(1..=3));
        if new_last > trimmed.index.0 {
            let entries = self.log.entries(LogIndex(new_last), LogIndex(new_last + 1), 1).expect("it is in the log");
            self.unsynced.push_back(LogWrite { entries, ..LogWrite::default() });
            self.sync_through(0);
        }
    }

    /// A copy of the log and the store as they are now.
    pub fn image(&self) -> (MemoryLog, MemoryStore) {
        ((*self.log).clone(), (*self.store).clone())
    }

    pub fn back_up(&mut self, dice: &mut Dice) {
        if self.is_foreign {
            return;
        }
        if self.backups.len() == BACKUPS_MAX {
            self.backups.remove(dice.below(BACKUPS_MAX));
        }
        let store = if dice.chance(0.5) { &self.flushed } else { &*self.store };
        self.backups.push(((*self.log).clone(), store.clone()));
    }

    /// Goes back to a backup. The log and the store may each come from a different time, the present included.
    pub fn restore(&mut self, dice: &mut Dice) {
        let Some(newest) = self.backups.len().checked_sub(1) else { return self.wipe() };
        let (mut log, mut store) = self.backups[dice.below(newest + 1)].clone();
        match dice.below(6) {
            _ if self.is_foreign => {}
            0 => log = (*self.log).clone(),
            1 => store = self.flushed.clone(),
            2 => store = self.backups[dice.below(newest + 1)].1.clone(),
            _ => {}
        }
        self.replace(log, store);
        self.set_aside.clear();
    }

    pub fn restore_newest(&mut self) {
        let (log, store) = self.backups.last().expect("a backup has been made").clone();
        self.replace(log, store);
    }

    pub fn wipe(&mut self) {
        self.replace(MemoryLog::default(), MemoryStore::default());
        self.set_aside.clear();
    }

    pub fn replace(&mut self, log: MemoryLog, store: MemoryStore) {
        (self.log, self.rot.log, self.is_foreign) = (Arc::new(log), Arc::default(), false);
        self.install(store);
    }

    fn flush(&mut self, batches: usize) {
        self.batches_flushed += batches;
        let mut retention: Option<Retention> = None;
        for batch in self.unflushed.drain(..batches) {
            self.flushed.write(&batch);
            retention = batch.retention.or(retention);
        }
        if let Some(retention) = retention {
            self.flushed.collect(&retention);
        }
    }
}

/// The versions that RocksDB may have of batches whose generation has not been written back whole.
fn ahead<'a>(batches: impl Iterator<Item = &'a Batch>, dice: &mut Dice) -> Batch {
    let mut versions: Vec<_> =
        batches.take_while(|it| it.dropped.is_empty()).flat_map(|it| it.versions.clone()).collect();
    if dice.chance(0.6) {
        versions.sort_by(|one, other| one.0.cmp(&other.0));
        versions.truncate(dice.below(versions.len() + 1));
    } else {
        let share = dice.pick(&[0.0, 0.2, 1.0]);
        let runs: Vec<_> =
            versions.chunk_by(|one, next| one.1.position == next.1.position).map(<[_]>::to_vec).collect();
        versions = runs.into_iter().filter(|_| dice.chance(share)).flatten().collect();
    }
    Batch { versions, ..Batch::default() }
}
