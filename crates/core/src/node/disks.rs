//! Joins the decisions of [`crate::storage`] to the node's log, its replica and its leader.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Moment, NodeId};
use tidemark_consensus::StoreCondition;

use super::Node;
use super::admission::Admission;
#[cfg(debug_assertions)]
use crate::Mistake;
use crate::replica::load_replica;
use crate::storage::{Storage, StoreState};
use crate::{
    Batch, Damage, DiskError, EntryId, LogEntry, LogIndex, Output, Part, Replacement, SnapshotEvent, SnapshotId,
    StorageStatus, Store, WriteKind,
};

const NO_SOURCE: &str = "this node needs a copy of the site's store, and no member within reach has a sound one that is \
                         recent enough. Start or reconnect every member. If all are up, the site waits for an operator: \
                         delete nothing, and mend a damaged-store-* folder as docs/runbook-disks.md describes. If none can be \
                         mended, retire the site with `tidemark retire --lost --backup DIR`, as in docs/lost-port.md";

impl Node {
    /// Whether it refuses clients' writes for lack of room.
    pub fn is_disk_full(&self) -> bool {
        self.storage.space.is_full()
    }

    /// Acts on damage to this node's own data, whoever has found it. That ends the node only if it is its site's only one.
    pub(crate) fn note_damage(&mut self, damage: Damage, reason: String) -> Result<(), DiskError> {
        match damage {
            Damage::Store if self.is_alone() => return Err(DiskError::Corrupt(reason)),
            Damage::Store => {
                self.storage.require_for_whole(self.replica.state.applied.index);
                self.storage.damaged = Some((self.ran_at, None));
                self.outbox.push(Output::WithdrawView);
                self.admission = Admission::default();
                // Every reader of a damaged store reports it, and a snapshot may be about to replace it anyway.
                if self.storage.store != StoreState::InUse {
                    return Ok(());
                }
                tracing::error!(reason, "this node's store is damaged; setting it aside, to rebuild it from the site");
                self.storage.store = StoreState::Damaged;
                self.consensus.store = self.store_condition();
                // Its work may have been cut short anywhere. To everyone else, this is a leader that has crashed.
                self.leader = None;
                self.gateway.lose_track(&mut self.outbox);
            }
            Damage::Log { entry } => {
                tracing::error!(reason, "this node's log is damaged; trimming it once the store has all that it held");
                self.consensus.note_log_damage(entry);
            }
        }
        self.storage.damage_found += 1;
        Ok(())
    }

    pub(super) fn note_outvoted(&mut self, reason: String) -> Result<(), DiskError> {
        self.storage.outvoted_at = self.storage.outvoted_at.max(self.replica.state.applied);
        self.note_damage(Damage::Store, reason)
    }

    /// A store can catch up from this node's own log if it has applied this entry.
    fn log_usable_after(&self) -> EntryId {
        self.consensus.log_readable_after().max(self.storage.outvoted_at)
    }

    /// Takes the result of work that read the store.
    pub(super) fn check_store(&mut self, result: Result<(), DiskError>) -> Result<(), DiskError> {
        match result {
            Err(DiskError::Corrupt(reason)) => self.note_damage(Damage::Store, reason),
            result => result,
        }
    }

    /// Takes the result of the reads of the log since the last call.
    pub(super) fn check_log(&mut self) -> Result<(), DiskError> {
        match self.consensus.take_log_error() {
            Some(DiskError::Corrupt(reason)) => {
                self.note_damage(Damage::Log { entry: self.consensus.log_damage().unwrap_or_default() }, reason)
            }
            error => error.map_or(Ok(()), Err),
        }
    }

    pub(super) fn note_stored(&mut self, index: LogIndex) {
        self.replica.note_stored(index);
        self.storage.space.note_written(WriteKind::Store);
        self.storage.stall.note_stored(self.storage.flushes.durable());
    }

    pub(super) fn note_flushed(&mut self, now: Moment, number: u64) {
        self.storage.space.note_written(WriteKind::Flush);
        self.storage.flushes.finish(number);
        self.trim(now);
    }

    pub(super) fn note_free_space(&mut self, now: Moment, free_bytes: u64) {
        self.storage.space.note_free(free_bytes, self.consensus.log_bytes_after(LogIndex(0)));
        self.review_space(now);
    }

    pub(super) fn note_disk_full(&mut self, now: Moment, kind: WriteKind) {
        self.storage.space.note_refused(kind);
        self.review_space(now);
    }

    pub(super) fn note_snapshot(&mut self, now: Moment, id: SnapshotId, event: SnapshotEvent) {
        let Some(point) = self.storage.snapshots.note(now, id, event) else { return };
        // It need not reach what the leader asks for by now. It must move the store forward, to where the log can go on.
        let is_of_use = self.snapshot_needed().is_some()
            && point.index() > self.replica.state.applied.index
            && point.index() >= self.log_usable_after().index;
        #[cfg(debug_assertions)]
        let is_of_use = is_of_use || Mistake::InstallLateSnapshot.is_planted() && self.leader.is_none();
        let is_ours = point.log_id == self.consensus.log_id();
        #[cfg(debug_assertions)]
        let is_ours = is_ours || Mistake::TrustSnapshotSource.is_planted();
        if is_of_use && is_ours {
            self.storage.snapshots.end();
            self.replace_store(Replacement::Snapshot(id));
        } else {
            tracing::info!(applied = point.index().0, is_ours, "the snapshot is no longer wanted");
            self.storage.snapshots.fail(now);
            self.outbox.push(Output::DiscardSnapshot(id));
        }
    }

    pub(super) fn note_store_replaced(&mut self, store: Arc<dyn Store>) -> Result<(), DiskError> {
        let StoreState::Replacing(replacement) = std::mem::replace(&mut self.storage.store, StoreState::InUse) else {
            panic!("a store is replaced only when the node asks for that");
        };
        assert!(self.leader.is_none(), "a leader keeps its store");
        #[cfg(debug_assertions)]
        let before = self.replica.state.applied;
        let published = self.replica.published;
        let damage;
        (self.replica, damage) = load_replica(&self.context, store, self.time)?;
        // The next batch may be several snapshots away, and answers that the last view has covered must not wait for it.
        self.replica.published = published;
        #[cfg(debug_assertions)]
        if Mistake::InstallLateSnapshot.is_planted() && replacement != Replacement::Empty {
            self.replica.state.applied = self.replica.state.applied.max(before);
        }
        let applied = self.replica.state.applied;
        match replacement {
            Replacement::Snapshot(_) => tracing::info!(applied = applied.index.0, "installed a snapshot"),
            Replacement::Empty => drop(self.storage.set_aside.insert(Part::Store)),
        }
        self.consensus.store_replaced(applied);
        self.comparison.note_store_replaced();
        if applied.index >= self.storage.outvoted_at.index {
            // So that no other member is sent those entries either.
            self.consensus.note_log_damage(self.storage.outvoted_at.index);
        }
        self.storage.flushes.store_replaced(self.replica.saved);
        self.storage.space.note_written(WriteKind::Store);
        self.storage.space.note_written(WriteKind::Flush);
        self.storage.stall.length = Duration::ZERO;
        self.gateway.lose_track(&mut self.outbox);
        self.check_store(damage.map_or(Ok(()), Err))
    }

    /// Starts whatever work on the disks is due, and tells the other members how this node's store stands.
    pub(super) fn tend_disks(&mut self, now: Moment) -> Result<(), DiskError> {
        let is_ready = self.consensus.has_synced(self.replica.state.applied.index);
        #[cfg(debug_assertions)]
        let is_ready = is_ready
            && !(Mistake::WaitForSuccessorWhenDamaged.is_planted()
                && self.consensus.leader().is_none_or(|it| it == self.id.member));
        if self.storage.store == StoreState::Damaged && is_ready {
            self.replace_store(Replacement::Empty);
        }
        if self.is_alone() && self.snapshot_needed().is_some() {
            return Err(DiskError::Corrupt("the rows are older than the start of the log".into()));
        }
        if let Some(entry) = self.needed_by_others(now) {
            self.consensus.learn_committed(entry);
        }
        self.tend_snapshot(now);
        self.tend_stall(now);
        self.tend_index(now);
        self.flush_if_due(now);
        self.delete_set_aside_if_safe();
        self.note_whether_full();
        self.consensus.store = self.store_condition();
        Ok(())
    }

    /// Whether no new view may be published for a long time, so that answers must not wait for one.
    pub(super) fn is_store_blocked(&self) -> bool {
        self.storage.stall.length > self.context.tuning.timeouts.wait_max
            || self.storage.space.is_refusing(WriteKind::Store)
            || !self.storage.is_whole(self.replica.state.applied.index)
    }

    pub(super) fn has_entries_to_apply(&self) -> bool {
        let applied = self.replica.state.applied.index;
        self.storage.store == StoreState::InUse
            && applied < self.consensus.applicable()
            && applied >= self.log_usable_after().index
            // A replay from disk would otherwise put the whole log in the driver's queue.
            && !(self.consensus.is_replaying(applied) && self.is_congested())
    }

    pub(super) fn entries_to_apply(&self) -> Vec<LogEntry> {
        match self.has_entries_to_apply() {
            true => self.consensus.committed_after(self.replica.state.applied.index),
            false => Vec::new(),
        }
    }

    /// Saves the site's state in `batch` if another member's snapshot, or the trimming of damage, is waiting for that.
    pub(super) fn save_if_wanted(&mut self, now: Moment, batch: &mut Batch) {
        if self.storage.store == StoreState::InUse {
            let needed = self.consensus.stores_in_reach(now).filter_map(|(_, store)| Some(store.needs?.index));
            needed.chain(self.consensus.log_damage()).for_each(|entry| self.replica.save_if_past(entry, batch));
        }
    }

    pub(super) fn storage_status(&self) -> StorageStatus {
        let name = |member| self.context.placement().node_name(NodeId { member, ..self.id });
        StorageStatus {
            hung: self.consensus.is_disk_stuck(self.context.tuning.timeouts.wait_max),
            rebuilding: !self.store_condition().is_usable,
            snapshot_from: self.storage.snapshots.fetch().map(|fetch| name(fetch.source)),
            set_aside: !self.storage.set_aside.is_empty(),
            damage_found: self.storage.damage_found,
        }
    }

    pub(super) fn storage_advice(&self, now: Moment) -> Option<String> {
        self.storage.snapshots.lacks_source(now).then(|| NO_SOURCE.into())
    }

    fn store_condition(&self) -> StoreCondition {
        let (is_in_use, needs) = (self.storage.store == StoreState::InUse, self.snapshot_needed());
        StoreCondition {
            is_usable: is_in_use && needs.is_none() && self.storage.is_whole(self.replica.state.applied.index),
            stored: self.replica.stored,
            offers: is_in_use.then_some(self.replica.saved),
            needs,
            is_behind_leader: self.consensus.missed_base().is_some(),
            stalled_for: self.storage.stall.unexcused(),
            is_slow: self.storage.slowness.is_slow,
            is_indexing: self.replica.is_unbaling.then_some(()),
        }
    }

    fn replace_store(&mut self, replacement: Replacement) {
        self.storage.store = StoreState::Replacing(replacement);
        self.outbox.push(Output::ReplaceStore(replacement));
    }

    fn snapshot_needed(&self) -> Option<EntryId> {
        let is_in_use = self.storage.store == StoreState::InUse;
        let applied = self.replica.state.applied.index;
        let distrusted = Some(self.storage.outvoted_at).filter(|entry| entry.index > applied);
        self.consensus.snapshot_needed(applied).max(distrusted).filter(|_| is_in_use)
    }

    /// The members whose snapshots would reach `needed`.
    fn sources(&self, now: Moment, needed: EntryId) -> Vec<u8> {
        let reaches = |(member, store): (u8, StoreCondition)| (store.offers? >= needed.index).then_some(member);
        self.consensus.stores_in_reach(now).filter_map(reaches).collect()
    }

    /// The earliest entry that another member needs a snapshot to reach, and that this node has yet to apply.
    fn needed_by_others(&self, now: Moment) -> Option<EntryId> {
        let needed = self.consensus.stores_in_reach(now).filter_map(|(_, store)| store.needs);
        needed.filter(|entry| entry.index > self.replica.state.applied.index).min()
    }

    fn tend_snapshot(&mut self, now: Moment) {
        let (needed, id) = (self.snapshot_needed(), self.id);
        let name = |member| self.context.placement().node_name(NodeId { member, ..id });
        if let Some(fetch) = self.storage.snapshots.fetch() {
            #[cfg(debug_assertions)]
            if Mistake::InstallLateSnapshot.is_planted() && needed.is_none() && !self.consensus.is_leader() {
                return;
            }
            if needed.is_none() {
                tracing::info!("the snapshot is no longer wanted");
                self.storage.snapshots.end();
            } else if self.consensus.store_of(fetch.source).is_some_and(|store| store.offers.is_none()) {
                tracing::warn!(from = name(fetch.source), "the snapshot's source has given up its store");
                self.storage.snapshots.fail(now);
            } else if self.storage.snapshots.expire(now) {
                tracing::warn!(from = name(fetch.source), "the snapshot is making no progress; asking again");
            } else {
                return;
            }
            return self.outbox.push(Output::DiscardSnapshot(fetch.id));
        }
        let sources = needed.map(|needed| self.sources(now, needed));
        #[cfg(debug_assertions)]
        let sources = sources.map(|mut sources| {
            sources
                .retain(|&it| !Mistake::AskOnlyLeaderForSnapshot.is_planted() || self.consensus.leader() == Some(it));
            sources
        });
        if self.storage.snapshots.note_sources(now, sources.as_deref()) {
            tracing::error!("{NO_SOURCE}");
        }
        let Some(sources) = sources.filter(|_| !self.storage.space.is_refusing_any()) else { return };
        if let Some(fetch) = self.storage.snapshots.start(now, &sources, self.consensus.leader()) {
            tracing::info!(from = name(fetch.source), "fetching a snapshot");
            self.outbox.push(Output::FetchSnapshot { id: fetch.id, from: NodeId { member: fetch.source, ..id } });
        }
    }

    /// Notices a store that hangs or has no room, and keeps clients from waiting for it.
    fn tend_stall(&mut self, now: Moment) {
        #[cfg(debug_assertions)]
        if Mistake::OverlookHungStore.is_planted() {
            return;
        }
        let tuning = &self.context.tuning;
        let is_done_elsewhere = |batch| self.consensus.stores_in_reach(now).any(|(_, store)| store.stored >= batch);
        let (Storage { stall, slowness, .. }, interval) = (&mut self.storage, tuning.timeouts.heartbeat);
        if stall.sample(now, interval, || self.replica.storing().is_some_and(is_done_elsewhere)) {
            slowness.note_trailing(now, interval, stall.unexcused());
        }
        slowness.review(now);
        if self.is_store_blocked() {
            self.outbox.extend(std::mem::take(&mut self.storage.has_unreleased).then_some(Output::ReleaseOutcomes));
        }
    }

    /// Flushes when that would let enough of the log go, or its damage.
    fn flush_if_due(&mut self, now: Moment) {
        let (durable, saved) = (self.storage.flushes.durable(), self.replica.saved);
        let damage = self.consensus.log_damage();
        if damage.is_some_and(|entry| entry <= durable) {
            self.trim(now);
        }
        let is_due = self.consensus.log_bytes_after(durable) >= self.context.tuning.sizes.flush_bytes
            || self.storage.stall.wants_flush(durable, saved)
            || damage.is_some_and(|entry| durable < entry && entry <= saved);
        if is_due && self.storage.store == StoreState::InUse {
            self.outbox.extend(self.storage.flushes.start(saved));
        }
    }

    /// A store that is damaged or on its way out vouches for nothing, so the log is kept whole until there is another.
    fn trim(&mut self, now: Moment) {
        if self.storage.store == StoreState::InUse {
            let (durable, bytes_max) = (self.storage.flushes.durable(), self.storage.space.log_bytes_max());
            let kept_max = bytes_max.min(self.context.tuning.sizes.log_bytes_max);
            let saved = self.storage.backup_needs.map(|entry| LogIndex(entry.0.saturating_sub(1)));
            let saved = saved.filter(|&entry| self.consensus.log_bytes_after(entry) <= kept_max);
            let saved = saved.filter(|_| self.consensus.log_damage().is_none());
            self.consensus.trim(now, saved.map_or(durable, |it| it.min(durable)), bytes_max);
        }
    }

    /// Trimming cannot wait for the next flush here: a node that refuses writes may never need another.
    fn review_space(&mut self, now: Moment) {
        if self.consensus.log_bytes_after(LogIndex(0)) > self.storage.space.log_bytes_max() {
            self.trim(now);
        }
        self.note_whether_full();
    }

    fn note_whether_full(&mut self) {
        match (std::mem::replace(&mut self.consensus.is_disk_full, self.storage.space.is_full()), self.is_disk_full()) {
            (false, true) => tracing::warn!("the disk is nearly full: refusing writes"),
            (true, false) => tracing::info!("the disk has room: taking writes again"),
            _ => {}
        }
    }

    /// A node serves only once its site has committed an entry since it started, and its own store has every entry up
    /// to that one and all that the damaged store had. So it is then itself a sound copy of all that was set aside.
    /// That is not so if any of it came from another cluster, and then all of it is left for the operator.
    ///
    /// A store that came as a snapshot may have had rows of entries that this node had yet to apply, so only the other
    /// members can say how far it may have gone.
    fn delete_set_aside_if_safe(&mut self) {
        let stored = self.replica.stored;
        self.storage.damaged.take_if(|(at, end)| {
            *end = end.or_else(|| self.consensus.log_end_since(*at));
            end.is_some_and(|end| stored >= end)
        });
        let is_sound_copy =
            self.consensus.covers_lost_log(stored) && self.storage.is_whole(stored) && self.storage.damaged.is_none();
        #[cfg(debug_assertions)]
        let is_sound_copy = is_sound_copy || Mistake::DeleteSetAsideEarly.is_planted() && self.consensus.is_voter();
        if is_sound_copy {
            self.outbox.extend(std::mem::take(&mut self.storage.set_aside).into_iter().map(Output::DeleteSetAside));
        }
    }

    fn is_alone(&self) -> bool {
        self.context.placement().nodes(self.id.site).len() == 1
    }
}
