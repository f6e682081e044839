//! One machine's two disks, which forget in a power cut all that they are allowed to forget.

use std::collections::VecDeque;
use std::sync::Arc;

use tidemark_core::{Batch, EntryId, Log, LogIndex, LogState, LogWrite, MemoryLog, MemoryStore, Retention};

use crate::dice::Dice;

#[derive(Default)]
pub struct Disk {
    /// Holds only what is synced, so a node that reads any more is caught.
    pub log: Arc<MemoryLog>,
    pub unsynced: VecDeque<LogWrite>,
    /// What the running node sees: `flushed`, and then `unflushed`.
    pub store: Arc<MemoryStore>,
    flushed: MemoryStore,
    pub unflushed: VecDeque<Batch>,
    /// Copies of both disks from earlier times.
    backups: Vec<(MemoryLog, MemoryStore)>,
}

const BACKUPS_MAX: usize = 4;

impl Disk {
    pub fn log_state(&self) -> LogState {
        self.log.state().expect("memory does not fail")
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
        }
    }

    pub fn write(&mut self, batch: Batch) {
        self.store.write(&batch);
        self.unflushed.push_back(batch);
    }

    pub fn flush_through(&mut self, index: LogIndex) {
        self.flush(self.unflushed.partition_point(|batch| batch.applied <= index));
    }

    /// Keeps some first part of what was not yet durable on each disk, and loses the rest.
    pub fn lose_power(&mut self, dice: &mut Dice) {
        let mut survivors = |count| if dice.chance(0.5) { 0 } else { dice.below(count + 1) };
        let (writes, batches) = (survivors(self.unsynced.len()), survivors(self.unflushed.len()));
        self.unsynced.drain(..).take(writes).for_each(|write| self.log.write(&write));
        self.flush(batches);
        self.install(self.flushed.clone());
    }

    /// Replaces the store, durably.
    pub fn install(&mut self, store: MemoryStore) {
        self.store = Arc::new(store.clone());
        self.flushed = store;
        self.unflushed.clear();
    }

    pub fn back_up(&mut self, dice: &mut Dice) {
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
            0 => log = (*self.log).clone(),
            1 => store = self.flushed.clone(),
            2 => store = self.backups[dice.below(newest + 1)].1.clone(),
            _ => {}
        }
        self.log = Arc::new(log);
        self.install(store);
    }

    pub fn wipe(&mut self) {
        self.log = Arc::default();
        self.install(MemoryStore::default());
    }

    fn flush(&mut self, batches: usize) {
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
