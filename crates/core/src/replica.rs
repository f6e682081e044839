//! Applies the committed log to this node's copy of the site's state, and follows it into the store.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tidemark_base::Position;
use tidemark_wire::change::Adoption;
use tidemark_wire::conduct::Conduct;
use tidemark_wire::event::Event;
use tidemark_wire::stream::Record;

use crate::baling::{Baling, due_stacks};
use crate::context::Context;
use crate::large_update::LargeUpdate;
use crate::network_time::NetworkTime;
use crate::read::Readers;
use crate::site::SiteState;
use crate::{Batch, DiskError, EntryId, LogEntry, LogIndex, MemoryStore, Retention, Store, View};

pub(crate) struct Replica {
    pub state: SiteState,
    /// As of the same entry as `state`.
    pub context: Arc<Context>,
    /// Goes by `context`.
    baling: Baling,
    /// Whether some receipts that the site may look up are still in bales, as of `view`.
    pub is_unbaling: bool,
    /// Known only to the leader: whether another member says so of its store.
    pub is_unbaling_elsewhere: bool,
    /// The newest view whose batch is known to be in the store, and its index.
    pub view: Arc<View>,
    pub stored: LogIndex,
    /// That view's present, once a batch has been written. The view of a store that has only been loaded is never published.
    pub published: Position,
    /// The entry as of which the state was last saved in the store. A restart from this store, or from a snapshot of it,
    /// replays the log from there, although the rows may be further on.
    pub saved: LogIndex,
    /// The same, counting the batches that are still on their way to the store.
    saving: LogIndex,
    unstored: VecDeque<Unstored>,
    retention: Arc<Retention>,
    requests_ended: u64,
    /// Every large update that a view has had, for as long as some reader may still be using that view.
    large_updates: Vec<Weak<LargeUpdate>>,
}

/// A batch that the driver has been given, and what will hold once it is written.
struct Unstored {
    applied: LogIndex,
    saved: LogIndex,
    view: Arc<View>,
}

impl Replica {
    pub fn load(context: &Context, store: Arc<dyn Store>, time: NetworkTime) -> Result<Self, DiskError> {
        let state = SiteState::load(&*store, context.placement(), context.site)?;
        let context = state.placing.load_context(&*store, context)?;
        let retention = Arc::new(state.history.retention.clone());
        let readers = Arc::<Readers>::default();
        readers.retain(&mut Retention::clone(&retention));
        let view = View {
            applied: state.applied,
            context: context.clone(),
            purges: 0,
            last_ticks: Default::default(),
            store,
            readers,
            wanted_rows: Arc::default(),
            frontier: state.frontier.clone(),
            large_updates: state.installs.updates().cloned().collect(),
            retention: retention.clone(),
            time,
            requests_ended: 0,
        };
        let stored = state.applied.index;
        Ok(Self {
            large_updates: state.installs.updates().map(Arc::downgrade).collect(),
            state,
            context,
            baling: Baling::default(),
            is_unbaling: false,
            is_unbaling_elsewhere: false,
            view: Arc::new(view),
            stored,
            published: Position::MIN,
            unstored: VecDeque::new(),
            retention,
            saved: stored,
            saving: stored,
            requests_ended: 0,
        })
    }

    pub fn apply(&mut self, entry: &LogEntry, events: Vec<Event>, batch: &mut Batch) -> Option<Record> {
        let id = entry.id;
        assert_eq!(id.index.0, self.state.applied.index.0 + 1, "entries are applied in order, and none is skipped");
        match &events[..] {
            [Event::Adopt(adoption)] => return self.adopt(id, adoption, batch),
            [Event::BeginWith(spec), ..] if **spec != *self.context.placement().spec() => {
                self.go_by(self.context.beginning_with(Some(spec)));
            }
            _ => {}
        }
        let saves = events.iter().any(|event| matches!(event, Event::CollectGarbage(_) | Event::Found(_, None)));
        self.requests_ended += events.iter().filter(|event| matches!(event, Event::Conclude { .. })).count() as u64;
        let cleared = Vec::from_iter(events.iter().flat_map(Event::cleared).copied());
        let has_settings = events.iter().any(|event| matches!(event, Event::Conduct(_) | Event::Appoint(_)));
        let is_sought = |stack| self.baling.is_sought(&self.context, stack);
        let record = self.state.apply(self.context.placement(), entry, events, is_sought, batch);
        if has_settings {
            self.go_by(self.state.placing.with_logged_settings(self.context.clone()));
        }
        if !cleared.is_empty() {
            self.view.readers.note_purged(cleared, |_| true);
            self.save_if_past(id.index, batch);
        }
        if saves {
            self.saving = id.index;
        }
        record
    }

    fn adopt(&mut self, id: EntryId, adoption: &Adoption, batch: &mut Batch) -> Option<Record> {
        let next = self.context.at_step(adoption.step, adoption.change.clone());
        self.state.frontier.keeping.adopt(&next);
        let keeps_conduct = self.state.frontier.changes.course.is_past_format_10();
        self.state.placing.conduct = keeps_conduct.then(|| Box::new(Conduct::of(&next.plan)));
        let next = self.state.placing.with_logged_settings(next);
        let (record, purged) = self.state.adopt(self.context.placement(), next.placement(), id, adoption, batch);
        let is_replaced = |it| next.placement().is_left_by_lost_site(it) && next.holding(it).is_some();
        self.view.readers.note_purged(purged, is_replaced);
        // A node that gets a snapshot of this store serves while it replays the log from the saved state. That state must not be
        // from before the step, or it would count on copies whose rows the step has removed.
        self.save_if_past(id.index, batch);
        self.go_by(next);
        record
    }

    fn go_by(&mut self, context: Arc<Context>) {
        (self.context, self.baling) = (context, Baling::default());
    }

    /// Saves the state in `batch`, if it has reached `entry` and was last saved before it. Usually that waits for the
    /// next garbage collection, but a site that cannot commit never has one.
    pub fn save_if_past(&mut self, entry: LogIndex, batch: &mut Batch) {
        let applied = self.state.applied.index;
        if self.saving < entry && entry <= applied {
            self.state.save(batch);
            (self.saving, batch.applied) = (applied, applied);
        }
    }

    /// Completes a batch, and returns the view that will hold once it is written.
    pub fn seal(&mut self, batch: &mut Batch, time: NetworkTime) -> Arc<View> {
        assert_eq!(batch.applied, self.state.applied.index, "a batch has all that its view shows");
        let last = self.unstored.back().map_or(&self.view, |last| &last.view);
        assert!(self.state.frontier.present().tick >= last.position().tick, "a node's present never goes back");
        let is_saved = self.saving == batch.applied;
        assert!(is_saved || self.context.step() == last.context.step(), "a step is stored with the state after it");
        for update in self.state.installs.updates().map(Arc::downgrade) {
            if !self.large_updates.iter().any(|known| known.ptr_eq(&update)) {
                self.large_updates.push(update);
            }
        }
        if let Some(retention) = &mut batch.retention {
            // A row that an old view has in memory would come back to life if the deletion that hides it were collected.
            self.large_updates.retain(|update| update.strong_count() > 0);
            let in_use = self.large_updates.iter().filter_map(Weak::upgrade).map(|update| update.position);
            retention.settled = in_use.fold(retention.settled, Position::min);
            // While the store stands still, so does the view that readers have.
            if self.unstored.iter().any(|it| !Arc::ptr_eq(&it.view.retention, &self.view.retention)) {
                retention.keep_reads_of(&self.retention);
            }
            self.retention = Arc::new(retention.clone());
            self.view.readers.retain(retention);
            let oldest_read = retention.oldest_read();
            self.state.frontier.forget_old_schema(retention);
            self.state.reclaim_dropped(oldest_read, batch);
        }
        let view = Arc::new(View {
            last_ticks: Default::default(),
            applied: self.state.applied,
            context: self.context.clone(),
            purges: self.view.readers.purges(),
            store: self.view.store.clone(),
            readers: self.view.readers.clone(),
            wanted_rows: self.view.wanted_rows.clone(),
            frontier: self.state.frontier.clone(),
            large_updates: self.state.installs.updates().cloned().collect(),
            retention: self.retention.clone(),
            time,
            requests_ended: self.requests_ended,
        });
        self.unstored.push_back(Unstored { applied: batch.applied, saved: self.saving, view: view.clone() });
        view
    }

    pub fn note_stored(&mut self, index: LogIndex) {
        let oldest = self.unstored.pop_front().expect("each batch is reported once");
        assert_eq!(oldest.applied, index, "batches are written in order");
        assert!(self.stored <= index && self.saved <= oldest.saved, "a store never goes back");
        assert!(oldest.saved <= index, "a restart replays every entry whose rows the store may lack");
        let (old, new) = (&self.view, &oldest.view);
        let is_time_to_look = !Arc::ptr_eq(&old.context, &new.context) || !Arc::ptr_eq(&old.retention, &new.retention);
        (self.stored, self.saved, self.view) = (oldest.applied, oldest.saved, oldest.view);
        if self.is_unbaling || is_time_to_look || !self.baling.has_looked {
            self.is_unbaling = self.baling.unbale_sought(&self.context, &self.view);
        }
        self.published = self.view.position();
    }

    /// Whether the site's transactions already look up some receipts that are still in bales.
    pub fn lacks_index(&self) -> bool {
        let (plan, site) = (&self.context.plan, self.context.site);
        due_stacks(plan, site, &self.state.frontier, &*self.view.store).next().is_some()
    }

    /// The index of the batch that the store is working on.
    pub fn storing(&self) -> Option<LogIndex> {
        self.unstored.front().map(|oldest| oldest.applied)
    }
}

/// Loads the site's state. If the store is damaged, that is returned beside an empty state, to stand in until it is replaced.
pub(crate) fn load_replica(
    context: &Context,
    store: Arc<dyn Store>,
    time: NetworkTime,
) -> Result<(Replica, Option<DiskError>), DiskError> {
    match Replica::load(context, store, time) {
        Err(damage @ DiskError::Corrupt(_)) => {
            Ok((Replica::load(context, Arc::<MemoryStore>::default(), time)?, Some(damage)))
        }
        loaded => Ok((loaded?, None)),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use tidemark_base::{Fragment, Moment, Placement, PlacementSpec, PlanSpec, SiteId, Stage, Stop, TableId, Tick};
    use tidemark_wire::change::{Change, ChangeId, FillChunk, Replacement, Step};
    use tidemark_wire::event::GarbageCollection;

    use super::*;
    use crate::context::testing::{context_at, plan_of};
    use crate::{Term, Version};

    /// A member of site A, during a change that gives it a copy of B's berths or takes that away.
    struct Member {
        first: Arc<Context>,
        change: Arc<Change>,
        berths: Fragment,
        store: Arc<MemoryStore>,
        /// The last that the store was given. It may collect by that at any time.
        retention: Retention,
        replica: Replica,
    }

    impl Member {
        fn new(has_copy: bool) -> Self {
            let with = |is_copied: bool| {
                let holders = is_copied.then(|| ("B".into(), ["A".into()].into()));
                let copies = holders.map(|holders| ("berths".into(), [holders].into())).into_iter().collect();
                let sites = ["A", "B"].map(|site| (site.into(), 1)).into();
                PlacementSpec { sites, copies, ..PlacementSpec::default() }
            };
            let old = Placement::new(with(has_copy));
            let new = old.followed_by(with(!has_copy));
            let table = TableId { layout: if has_copy { &old } else { &new }.layout("berths"), serial: 1 };
            let berths = Fragment { table, owner: old.owner_of(old.site_named("B").unwrap()) };
            let (first, store) = (context_at("A", old), Arc::<MemoryStore>::default());
            let change = Arc::new(Change {
                warrants: None,
                old: PlanSpec::of(&first.plan),
                new: PlanSpec::of(&plan_of(new)),
                sequel: None,
                format: None,
            });
            Self { replica: load(&first, &store), first, change, berths, store, retention: Retention::default() }
        }

        fn apply(&mut self, event: Event) {
            let (index, mut batch) = (LogIndex(self.replica.stored.0 + 1), Batch::default());
            let entry = LogEntry { id: EntryId { term: Term(1), index }, data: crate::codec::encode(&[&event]) };
            self.replica.apply(&entry, vec![event], &mut batch);
            self.replica.seal(&mut batch, self.replica.view.time);
            self.store.write(&batch);
            self.retention = batch.retention.unwrap_or(self.retention.clone());
            self.replica.note_stored(index);
        }

        fn adopt(&mut self, serial: u32, stage: Stage) {
            let change = ChangeId { number: 1, coordinator: self.first.site };
            let step = Step { change, serial, stage, after: Tick(0) };
            let adoption = Adoption {
                unfilled: None,
                lost_writers: None,
                step,
                change: Some(self.change.clone()),
                tables: vec![self.berths.table],
                keeps_old_copies: true,
            };
            self.apply(Event::Adopt(Box::new(adoption)));
        }

        fn store_version(&self, tick: u64, value: Option<Bytes>) {
            let version = Version { position: Position::end_of(Tick(tick)), number: tick, value };
            self.store.write(&Batch { versions: vec![(self.berths.key(b"1"), version)], ..Batch::default() });
        }

        fn has_row(&self) -> bool {
            self.store.get(&self.berths.key(b"1"), Position::MAX).unwrap().is_some_and(|it| it.value.is_some())
        }
    }

    fn load(context: &Context, store: &Arc<MemoryStore>) -> Replica {
        Replica::load(context, store.clone(), NetworkTime::from_wall(Moment(0), Tick(0))).unwrap()
    }

    /// A node that is given the snapshot serves at once, and would find no row where there is one.
    #[test]
    fn a_snapshot_that_has_lost_the_rows_of_a_dropped_copy_does_not_claim_to_hold_it() {
        let mut member = Member::new(true);
        member.store_version(1, Some(Bytes::new()));
        let is_held = |member: &Member| load(&member.first, &member.store).context.holding(member.berths).is_some();
        assert!(is_held(&member) && member.has_row());
        member.adopt(1, Stage::Settled);
        assert!(!member.has_row() && !is_held(&member));
    }

    /// A node whose store hangs goes on reading from such a view.
    #[test]
    fn an_earlier_view_calls_a_replaced_copy_withheld_and_only_a_dropped_one_not_held() {
        let mut member = Member::new(true);
        let (view, berths, source) = (member.replica.view.clone(), member.berths, SiteId(member.berths.owner.0));
        let chunk = FillChunk {
            change: ChangeId { number: 1, coordinator: source },
            progress: tidemark_wire::stream::ReseedProgress {
                term: Default::default(),
                base: Default::default(),
                begun_at: None,
                chunk: Default::default(),
            },
            bookmark: None,
            resumes: None,
            sent: None,
            items: Vec::new(),
            end: None,
            schema: Default::default(),
            feed: Vec::new(),
            is_feed_due: false,
            refill_in: None,
            is_missed: false,
        };
        let replacement = Box::new(Replacement { shelved: Vec::new(), cleared: vec![berths] });
        assert!(view.refusal_if_lost(berths).is_none());
        member.apply(Event::Fill { source, chunk, replacement });
        assert!(matches!(view.refusal_if_lost(berths), Some(Stop::Withheld(_))));
        member.adopt(1, Stage::Settled);
        assert!(matches!(view.refusal_if_lost(berths), Some(Stop::NotHeld(_))));
    }

    /// A member that applied the step under an earlier release has dropped it, and the two would then go by different settings.
    #[test]
    fn a_step_stores_no_conduct_before_format_11() {
        for format in [None, Some(tidemark_base::Format::ELEVEN)] {
            let mut member = Member::new(true);
            member.apply(Event::Found(tidemark_wire::stream::StreamId(1), format));
            member.adopt(1, Stage::Settled);
            assert_eq!(load(&member.first, &member.store).state.placing.conduct.is_some(), format.is_some());
        }
    }

    /// A fill sends a row's newest version first, and may be over before the site's next collection.
    #[test]
    fn a_deleted_row_does_not_come_back_when_a_fill_brings_its_older_version() {
        let mut member = Member::new(false);
        member.apply(Event::Advance(Tick(100)));
        member.apply(Event::CollectGarbage(GarbageCollection {
            elapsed: Duration::ZERO,
            confirmed: Vec::new(),
            window: Duration::ZERO,
            stream_bytes_max: 0,
            feed_age_max: Duration::ZERO,
            feed_bytes_max: 0,
            request_age_max: Duration::ZERO,
            slot_bytes_max: None,
        }));
        assert!(member.retention.is_deletion_obsolete(&member.berths.key(b"1"), Position::end_of(Tick(2))));
        for (serial, stage) in (1..).zip([Stage::Announce, Stage::Clear, Stage::Fill]) {
            member.adopt(serial, stage);
        }
        member.store_version(2, None);
        member.store.collect(&member.retention);
        member.store_version(1, Some(Bytes::new()));
        assert!(!member.has_row());
    }
}
