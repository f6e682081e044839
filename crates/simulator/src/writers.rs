//! A node's three writers: of the log, of the store, and of flushes. Each works through its own queue, and may be slow,
//! hung, out of room or failing while the others go on.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, Position};
use tidemark_core::{
    Apply, Batch, DiskError, Input, LogIndex, LogWrite, Part, RecoveryState, Replacement, Retention, WriteKind,
};

use crate::check::{Concern, Violation, ensure};
use crate::coverage::Path;
use crate::disk::saved_in;
use crate::fault::{Fault, Return};
use crate::machine::Task;
use crate::simulation::Simulation;
use crate::transfers::Snapshot;

/// How often a write that is hung or has no room is looked at again.
const RETRY: Duration = Duration::from_millis(100);
/// The chance that a write to a damaged store fails, as when a compaction has come to the damage.
const COMPACTION_MEETS_DAMAGE: f64 = 0.002;

#[derive(Default)]
pub struct Writers {
    is_syncing: bool,
    store_jobs: VecDeque<StoreJob>,
    /// The last batch in the store.
    applied: LogIndex,
    /// The last batch whose view was published.
    served: LogIndex,
    /// Whether the store has missed a batch, and so may get no more.
    has_missed_batch: bool,
    /// Whether the store has been hung or out of room since it last had nothing to do.
    pub is_store_held_up: bool,
    needs_reopening: bool,
    /// Whether the view was withdrawn and none has been published since.
    pub has_withdrawn: bool,
}

/// A write that is under way, and is about to end.
#[derive(Clone, Copy)]
pub enum Write {
    /// Of the log writes up to this number.
    Log(u64),
    /// Of the oldest job of the store.
    Store,
    /// Of the batches up to `through`, in that `generation` of the store.
    Flush { number: u64, through: usize, generation: u64 },
}

enum StoreJob {
    Write(Apply),
    /// The batch has been written, and all but its index taken out.
    Publish(Apply),
    Install(Snapshot),
    ReplaceDamaged,
    DeleteSetAside(Part),
}

impl Writers {
    pub fn new(applied: LogIndex) -> Self {
        Self { applied, ..Self::default() }
    }

    pub fn is_applying(&self) -> bool {
        !self.store_jobs.is_empty()
    }

    fn open_applies(&mut self) -> impl Iterator<Item = &mut Apply> {
        self.store_jobs.iter_mut().filter_map(|job| match job {
            StoreJob::Write(apply) | StoreJob::Publish(apply) => Some(apply),
            _ => None,
        })
    }
}

impl Write {
    fn kind(self) -> WriteKind {
        match self {
            Self::Log(_) => WriteKind::Log,
            Self::Store => WriteKind::Store,
            Self::Flush { .. } => WriteKind::Flush,
        }
    }
}

impl Simulation {
    pub(crate) fn write_log(&mut self, node: NodeId, write: LogWrite) -> Result<(), Violation> {
        self.check_vote(node, &write)?;
        if write.hard_state.is_some() || write.reset.is_some() {
            self.tempt_fate(node);
        }
        self.coverage.reach_if(write.trim.is_some(), Path::LogTrimmed);
        self.machine_mut(node).disk.unsynced.push_back(write);
        self.start_sync(node);
        Ok(())
    }

    pub(crate) fn begin_to_withdraw_stop(&mut self, node: NodeId) {
        let delay = self.disk_time(node);
        self.assign(node, delay, Task::WithdrawStop);
    }

    /// It needs no room, but a hung disk does not finish it.
    pub(crate) fn withdraw_stop(&mut self, node: NodeId) -> Result<(), Violation> {
        let disk = &mut self.machine_mut(node).disk;
        if disk.hung.contains(&WriteKind::Log) {
            self.assign(node, RETRY, Task::WithdrawStop);
            return Ok(());
        }
        let recovery = Some(RecoveryState { keeper: None, ..disk.log_state().recovery });
        disk.log.write(&LogWrite { recovery, ..LogWrite::default() });
        disk.unsynced.iter_mut().filter_map(|write| write.recovery.as_mut()).for_each(|it| it.keeper = None);
        self.input(node, Input::StopWithdrawn)
    }

    pub(crate) fn apply(&mut self, node: NodeId, mut apply: Apply) {
        apply.batch.join_long_values();
        self.queue_for_store(node, StoreJob::Write(apply));
    }

    pub(crate) fn flush(&mut self, node: NodeId, number: u64) {
        let disk = &self.machine(node).disk;
        let write = Write::Flush { number, through: disk.batches_written(), generation: disk.generation };
        let delay = self.disk_time(node) * 4;
        self.assign(node, delay, Task::Write(write));
    }

    pub(crate) fn replace_store(&mut self, node: NodeId, replacement: Replacement) -> Result<(), Violation> {
        let job = match replacement {
            Replacement::Snapshot(id) => StoreJob::Install(self.take_staged(node, id)?),
            Replacement::Empty if self.machine(node).disk.has_wrong_store() => StoreJob::ReplaceDamaged,
            Replacement::Empty => {
                return Err(Violation::new(Concern::Stopped, format!("{} set a sound store aside", self.name(node))));
            }
        };
        self.queue_for_store(node, job);
        Ok(())
    }

    pub(crate) fn delete_set_aside(&mut self, node: NodeId, part: Part) {
        self.queue_for_store(node, StoreJob::DeleteSetAside(part));
    }

    pub(crate) fn release_outcomes(&mut self, node: NodeId) -> Result<(), Violation> {
        let applies = self.process(node).writers.open_applies();
        let outcomes: Vec<_> = applies.flat_map(|apply| std::mem::take(&mut apply.outcomes)).collect();
        self.coverage.reach_if(!outcomes.is_empty(), Path::OutcomesReleased);
        outcomes.into_iter().try_for_each(|(ticket, outcome)| self.answer(node, ticket, outcome))
    }

    pub(crate) fn withdraw_view(&mut self, node: NodeId) -> Result<(), Violation> {
        let process = self.process(node);
        (process.view, process.older_view, process.writers.has_withdrawn) = (None, None, true);
        process.writers.open_applies().for_each(|apply| apply.view = None);
        self.release_outcomes(node)
    }

    pub(crate) fn finish_write(&mut self, node: NodeId, write: Write) -> Result<(), Violation> {
        let (disk, kind) = (&mut self.machine_mut(node).disk, write.kind());
        if disk.failing.take_if(|failing| *failing == kind).is_some() {
            self.coverage.reach(Path::WriteFailed);
            return self.inject(Fault::Kill(node));
        }
        let is_hung = disk.hung.contains(&kind);
        if is_hung || disk.over_quota.contains(&kind) {
            self.coverage.reach(if is_hung { Path::WriteHung } else { Path::WriteRefused });
            self.process(node).writers.is_store_held_up |= kind == WriteKind::Store;
            // RocksDB does not go on by itself after some of these errors.
            let is_fatal = !is_hung && kind != WriteKind::Log && self.dice.chance(0.02);
            self.process(node).writers.needs_reopening |= is_fatal;
            self.assign(node, RETRY, Task::Write(write));
            return if is_hung { Ok(()) } else { self.input(node, Input::DiskFull(kind)) };
        }
        if kind != WriteKind::Log && self.process(node).writers.needs_reopening {
            return self.disk_failed(node, &DiskError::NeedsReopen("its quota was exceeded".into()));
        }
        match write {
            Write::Log(number) => self.synced(node, number),
            Write::Store => self.work_on_store(node),
            Write::Flush { number, through, generation } => {
                let disk = &mut self.machine_mut(node).disk;
                if generation == disk.generation {
                    disk.flush_through(through);
                }
                self.input(node, Input::Flushed(number))
            }
        }
    }

    fn disk_time(&mut self, node: NodeId) -> Duration {
        let usual = self.mix.sync_time + self.machine(node).disk_delay;
        usual / 2 + self.dice.up_to(usual)
    }

    pub(crate) fn start_sync(&mut self, node: NodeId) {
        let Some(last) = self.machine(node).disk.unsynced.back().map(|write| write.number) else { return };
        if self.process(node).node.patience().log_can_wait {
            return;
        }
        if !std::mem::replace(&mut self.process(node).writers.is_syncing, true) {
            let delay = self.disk_time(node);
            self.assign(node, delay, Task::Write(Write::Log(last)));
        }
    }

    fn synced(&mut self, node: NodeId, number: u64) -> Result<(), Violation> {
        let disk = &mut self.machine_mut(node).disk;
        let was_damaged = disk.rot.is_in_log();
        disk.sync_through(number);
        let is_mended = was_damaged && !disk.rot.is_in_log();
        self.coverage.reach_if(is_mended, Path::DamagedLogTrimmed);
        self.note_synced(node);
        if self.machine(node).damage == Some(Return::Empty) && self.machine(node).disk.log_state().last.index.0 > 0 {
            self.tempt_fate_while_filling(node);
        }
        self.process(node).writers.is_syncing = false;
        self.start_sync(node);
        self.input(node, Input::LogSynced(number))
    }

    fn queue_for_store(&mut self, node: NodeId, job: StoreJob) {
        if !self.process(node).is_applying() {
            self.continue_applying(node);
        }
        self.process(node).writers.store_jobs.push_back(job);
    }

    fn continue_applying(&mut self, node: NodeId) {
        let delay = self.dice.up_to(self.mix.apply_time + self.machine(node).disk_delay / 8);
        self.assign(node, delay, Task::Write(Write::Store));
    }

    /// Does all the jobs that are queued, or some first part of them, and then tells the node.
    fn work_on_store(&mut self, node: NodeId) -> Result<(), Violation> {
        let mut inputs = Vec::new();
        while let Some(job) = self.process(node).writers.store_jobs.pop_front() {
            let may_pause = matches!(job, StoreJob::Write(_));
            match job {
                StoreJob::Write(apply) => inputs.extend(self.write_batch(node, apply)?),
                StoreJob::Publish(apply) => inputs.push(self.publish(node, apply)?),
                StoreJob::Install(store) => inputs.push(self.swap_store(node, Some(store))),
                StoreJob::ReplaceDamaged => inputs.push(self.swap_store(node, None)),
                StoreJob::DeleteSetAside(part) => {
                    self.check_deletion(node, part)?;
                    self.coverage.reach(Path::SetAsideDeleted);
                    self.machine_mut(node).disk.set_aside.retain(|kept| kept.part() != part);
                }
            }
            // Readers on other threads may come between a batch and its view.
            if may_pause && self.process(node).is_applying() && self.dice.chance(0.1) {
                self.continue_applying(node);
                break;
            }
        }
        let start = self.machine(node).starts;
        for input in inputs {
            if self.machine(node).starts == start {
                self.perform(node, Task::Input(input))?;
            }
        }
        if let Some(process) = &mut self.machine_mut(node).process {
            process.writers.is_store_held_up &= process.is_applying();
        }
        Ok(())
    }

    /// Returns the report of damage, if the write has failed.
    fn write_batch(&mut self, node: NodeId, mut apply: Apply) -> Result<Option<Input>, Violation> {
        let applied = apply.batch.applied;
        // Its entries are committed, and their outcomes are given out, whether or not it is written.
        let before = std::mem::replace(&mut self.process(node).writers.applied, applied);
        // Until it finds out, a node with another cluster's disk may apply that cluster's entries. It may not serve them.
        if !self.machine(node).disk.is_foreign || apply.view.is_some() {
            self.check_applied(node, before, applied, apply.view.is_some())?;
            self.collect_receipts(node, &apply.batch)?;
            self.note_stored_versions(node, &apply.batch);
        }
        let is_damaged = self.machine(node).disk.rot.is_in_store();
        if self.process(node).writers.has_missed_batch || is_damaged && self.dice.chance(COMPACTION_MEETS_DAMAGE) {
            self.coverage.reach(Path::WriteMetDamage);
            self.process(node).writers.has_missed_batch = true;
            self.withdraw_view(node)?;
            apply.outcomes.into_iter().try_for_each(|(ticket, outcome)| self.answer(node, ticket, outcome))?;
            return Ok(Some(crate::rot::damaged_store()));
        }
        let batch = std::mem::replace(&mut apply.batch, Batch { applied, ..Batch::default() });
        self.coverage.reach_if(!batch.dropped.is_empty(), Path::TableReclaimed);
        let process = self.process(node);
        if let Some(retention) = &batch.retention {
            process.retention = retention.clone();
        }
        process.writers.store_jobs.push_front(StoreJob::Publish(apply));
        let chance = if batch.retention.is_some() { 5.0 * self.mix.collection } else { self.mix.collection };
        self.machine_mut(node).disk.write(batch);
        if self.dice.chance(chance) {
            let retention = self.process(node).retention.clone();
            self.coverage.reach_if(retention.horizon > Position::MIN, Path::VersionsCollected);
            self.machine(node).disk.store.collect(&retention);
        }
        Ok(None)
    }

    fn publish(&mut self, node: NodeId, Apply { batch, view, outcomes }: Apply) -> Result<Input, Violation> {
        if view.is_some() {
            let is_copied = self.machine(node).disk.rot.is_copied();
            ensure!(!is_copied, Durability, "{} serves from a copy of another's damaged store", self.name(node));
            self.history.time_gaps.note_view_served(self.now, node, batch.applied);
            let process = self.process(node);
            let served = std::mem::replace(&mut process.writers.served, batch.applied);
            process.writers.has_withdrawn = false;
            let older = std::mem::replace(&mut process.view, view);
            if served > batch.applied {
                let words = format!("{} serves entry {} after entry {}", self.name(node), batch.applied.0, served.0);
                return Err(Violation::new(Concern::Freshness, words));
            }
            if older.is_none() {
                self.tempt_fate(node);
            } else if self.dice.chance(0.03) {
                self.process(node).older_view = older;
            }
            self.machine_mut(node).disk.is_rebuilding = false;
            // A restart could not yet tell that the disk has caught up, until the log has recorded that.
            let is_recorded = self.machine(node).disk.log_state().recovery.is_complete;
            let damage = self.machine_mut(node).damage.take_if(|_| is_recorded);
            self.coverage.reach_if(damage == Some(Return::Old), Path::OldDiskCaughtUp);
            self.coverage.reach_if(damage == Some(Return::Foreign), Path::ForeignDiskCaughtUp);
            self.coverage.reach_if(damage == Some(Return::Torn), Path::TornLogCaughtUp);
            self.coverage.reach_if(damage == Some(Return::Empty), Path::EmptyDiskCaughtUp);
        }
        outcomes.into_iter().try_for_each(|(ticket, outcome)| self.answer(node, ticket, outcome))?;
        Ok(Input::Applied(batch.applied))
    }

    /// Installs a snapshot, or else sets the store aside.
    fn swap_store(&mut self, node: NodeId, snapshot: Option<Snapshot>) -> Input {
        let applied = snapshot.as_ref().map_or(LogIndex(0), |snapshot| saved_in(&snapshot.store));
        tracing::info!("replaces its store with one that is applied to {}", applied.0);
        self.coverage.reach(if snapshot.is_some() { Path::StoreCopied } else { Path::StoreSetAside });
        let is_behind_log = snapshot.is_some() && applied < self.machine(node).disk.log_state().last.index;
        self.coverage.reach_if(is_behind_log, Path::SnapshotBehindLog);
        if !self.machine(node).disk.is_foreign {
            self.members.note_durable(node, applied);
        }
        let (now, machine) = (self.now, self.machine_mut(node));
        match snapshot {
            Some(Snapshot { store, rot }) => {
                machine.disk.install(store);
                machine.disk.rot.store = Arc::new(rot.into());
            }
            None => machine.disk.set_store_aside(),
        }
        machine.stores_copied.push(now);
        self.tempt_fate(node);
        let process = self.process(node);
        (process.writers.applied, process.writers.has_missed_batch) = (applied, false);
        process.retention = Retention::default();
        Input::StoreReplaced(self.machine(node).disk.store_for_node())
    }
}
