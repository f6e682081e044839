//! A site's replicated state: what every member makes of the committed log.
//!
//! Applying an entry is deterministic and reads no disk, and its writes can be made twice without harm. So the state
//! is saved in the store only now and then, usually when the site is tidied, and a restart replays the log from there.

mod asked;
mod course;
mod feed;
mod feed_holds;
mod feed_reader;
mod frontier;
mod history;
mod inboxes;
mod installs;
mod keeping;
mod ledger;
mod new_copies;
mod notices;
mod outbox;
mod placing;
mod schema;
mod shelf;
mod stages;
mod tails;
pub(crate) mod unawaited_notes;
mod witnessing;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Format, Fragment, LayoutId, Loss, OwnerId, Placement, Position, SiteId, Span, Stage, TableId};
use tidemark_wire::change::{Adoption, FillChunk};
use tidemark_wire::event::{Event, GarbageCollection};
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::{Item, Notice, Record};

pub(crate) use self::course::Course;
use self::feed::Feed;
pub(crate) use self::feed::{Strand, has_feed, next_table_with_feed, read_pages_backward};
pub(crate) use self::feed_reader::{Charge, FeedRequest, UnstoredChanges, find_feed_end, read_feed};
pub(crate) use self::frontier::{Frontier, Limit};
use self::history::History;
pub(crate) use self::history::{limits, limits_by};
use self::installs::Installs;
pub(crate) use self::keeping::choose_keeper;
pub(crate) use self::outbox::Outbox;
use self::placing::{Placing, is_emptied};
pub(crate) use self::placing::{is_filling, is_purged, plans_numbered, starts_joining};
pub(crate) use self::schema::SchemaState;
use self::shelf::Shelf;
pub(crate) use self::stages::{Carrier, PieceRecords, StageChange, Stages};
use self::tails::Tails;
use crate::codec::{decode, encode};
use crate::{Batch, DiskError, EntryId, LogEntry, OpenBales, RecordWrite, Stack, Store};

const STATE_KEY: &[u8] = b"s";

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct SiteState {
    #[n(0)]
    pub applied: EntryId,
    #[n(1)]
    pub frontier: Frontier,
    #[n(2)]
    pub outbox: Outbox,
    #[n(3)]
    pub feed: Feed,
    #[n(4)]
    pub history: History,
    #[n(5)]
    pub stages: Stages,
    #[n(6)]
    pub installs: Installs,
    /// The dropped tables whose rows have been removed.
    #[n(7)]
    reclaimed: BTreeSet<TableId>,
    #[n(9)]
    pub placing: Placing,
    /// The member whose store this is, or is an unchecked copy of. It alone differs between members: see [`crate::compare`].
    #[n(12)]
    pub lineage: Option<u8>,
    #[cfg(feature = "next-format")]
    #[n(20)]
    rehearsals: Option<u64>,
    #[cbor(skip)]
    pub tails: Tails,
}

impl SiteState {
    pub fn load(store: &dyn Store, placement: &Placement, site: SiteId) -> Result<Self, DiskError> {
        let mut state = Self::saved_in(store)?.unwrap_or_else(|| Self {
            applied: EntryId::default(),
            frontier: Frontier::new(site, placement.rank(site)),
            placing: Placing::default(),
            lineage: None,
            tails: Tails::default(),
            outbox: Outbox::default(),
            feed: Feed::default(),
            history: History::default(),
            stages: Stages::default(),
            installs: Installs::default(),
            reclaimed: BTreeSet::new(),
            #[cfg(feature = "next-format")]
            rehearsals: None,
        });
        state.stages.load_pieces(store)?;
        state.installs.load_updates(store)?;
        Arc::make_mut(&mut state.frontier.changes).load(store)?;
        state.frontier.load_schema(store, &state.history.retention)?;
        Ok(state)
    }

    /// The state as last saved, without the schema and the pieces of large updates.
    pub fn saved_in(store: &dyn Store) -> Result<Option<Self>, DiskError> {
        store.record(STATE_KEY)?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn save(&mut self, batch: &mut Batch) {
        self.installs.delete_released(&mut batch.records);
        batch.records.push(RecordWrite::Put { key: Bytes::from_static(STATE_KEY), value: encode(self) });
    }

    /// Applies one entry, whose `events` these are, adding its writes to `batch`. Returns the record that it adds to the stream, if any.
    /// Receipts go into bales, unless their stack [`is_sought`](crate::baling::Baling::is_sought).
    pub fn apply(
        &mut self,
        placement: &Placement,
        entry: &LogEntry,
        events: Vec<Event>,
        mut is_sought: impl FnMut(Stack) -> bool,
        batch: &mut Batch,
    ) -> Option<Record> {
        let may_bale = self.frontier.changes.course.format >= Format::THIRTEEN;
        let (site, since) = (self.frontier.site(), self.frontier.unpublished_from());
        batch.versions.reserve(events.iter().flat_map(Event::updates).map(|update| update.writes.len()).sum());
        for update in events.iter().flat_map(Event::updates) {
            // Only a store makes bales, whatever a peer sends.
            for write in update.writes.iter().filter(|write| Stack::of_bale(&write.key).is_none()) {
                let version = write.version(update.position);
                let is_baled =
                    Stack::of(&write.key).is_some_and(|it| may_bale && OpenBales::can_take(&version) && !is_sought(it));
                if is_baled { &mut batch.receipts } else { &mut batch.versions }.push((write.key.clone(), version));
            }
        }
        self.feed.apply(placement, site, &events, &mut batch.records);
        let (mut items, mut collection, mut is_founded_now) = (Vec::new(), None, false);
        for (place, event) in events.into_iter().enumerate() {
            self.frontier.apply(placement, &event, &mut items);
            self.tails.note(&event, &entry.data, place);
            if let Event::Fill { source, chunk, replacement } = &event {
                let shelf = self.frontier.new_copies.fill_from(*source).shelf;
                batch
                    .records
                    .extend((!replacement.shelved.is_empty()).then(|| shelf.put_last(*source, &replacement.shelved)));
                batch.dropped.extend(replacement.cleared.iter().map(|fragment| fragment.span()));
                self.take_earlier_changes(placement, *source, chunk, &mut batch.records);
            }
            let mut changes = Vec::new();
            self.stages.apply(site, &event, &mut changes);
            changes.into_iter().for_each(|change| self.installs.note(change, &mut batch.records));
            match event {
                Event::Install { bytes } => self.installs.step(placement, site, bytes, &mut self.feed, batch),
                Event::Publish(item) => items.push(item),
                Event::Reseed { writer, .. } => self.tails.forget(writer),
                Event::KeepCopy(fragment, kept) => self.history.keep_copy(fragment, kept),
                Event::ReleaseCopy(fragment) => drop(self.history.kept_copies.remove(&fragment)),
                Event::BeginWith(first) => batch.records.push(Placing::begin_with(&first)),
                Event::Lead(tenure) => self.outbox.begin_tenure(tenure),
                Event::KeyStream { key, is_from_start } => self.outbox.take_key(key, is_from_start),
                Event::Conduct(conduct) => self.placing.conduct = Some(conduct),
                Event::Appoint(appointment) => self.placing.appointments.get_or_insert_default().push(*appointment),
                Event::Schema(SchemaEvent::Adopt(decided)) => batch.records.push(schema::record_of(&decided)),
                Event::Found(_, None) => is_founded_now = true,
                #[cfg(feature = "next-format")]
                Event::Rehearse => {
                    *self.rehearsals.get_or_insert(0) += 1;
                    tracing::info!(count = self.rehearsals, "rehearsed");
                }
                Event::CollectGarbage(limits) => collection = Some(limits),
                _ => {}
            }
        }
        let record = self.outbox.append(placement, site, since, items, self.frontier.own.marks, &mut batch.records);
        if self.frontier.changes.course.format >= tidemark_base::Format::THIRTEEN {
            self.outbox.begin_noting_idleness(self.frontier.present());
        }
        (self.applied, batch.applied) = (entry.id, entry.id.index);
        if let Some(collection) = collection {
            self.collect_garbage(placement, &collection, batch);
        } else if is_founded_now {
            // No member would take a snapshot that cannot say whose it is.
            self.save(batch);
        }
        record
    }

    fn take_earlier_changes(
        &mut self,
        placement: &Placement,
        source: SiteId,
        chunk: &FillChunk,
        writes: &mut Vec<RecordWrite>,
    ) {
        for earlier in &chunk.feed {
            if !earlier.is_staged {
                self.feed.prepend(placement, earlier, self.history.age, writes);
            } else if let Some(whole) = self.stages.with_staged_value(source, earlier) {
                self.feed.prepend(placement, &whole, self.history.age, writes);
            }
        }
    }

    /// Applies an entry with which the placement goes from `old` to `next`. Returns the record that it adds to the stream,
    /// and the fragments whose rows it removes.
    pub fn adopt(
        &mut self,
        old: &Placement,
        next: &Placement,
        id: EntryId,
        adoption: &Adoption,
        batch: &mut Batch,
    ) -> (Option<Record>, Vec<Fragment>) {
        let (site, stage) = (self.frontier.site(), adoption.step.stage);
        // A request id says that its transaction's rows are there. So an heir keeps a lost site's ids only with all its rows.
        let lacks_rows_of = |loss: &Loss| {
            let end = self.frontier.stream_end(loss.site);
            let had_all = || end.is_filled || old.standby_of(old.owner_of(loss.site)) == Some(site);
            old.has_site(loss.site) && !loss.holders.is_empty() && !(had_all() && end.is_clean)
        };
        let losses = Vec::from_iter(next.spec().losses().filter(|loss| lacks_rows_of(loss)));
        let is_void_id = |fragment: Fragment| {
            let is_void_by = |loss: &&Loss| {
                loss.holders.contains_key(&(LayoutId::PRIVATE, fragment.owner))
                    && loss.leftovers.get(&(LayoutId::REQUESTS, fragment.owner)).is_none_or(|it| !it.contains(&site))
            };
            fragment == Fragment::requests(fragment.owner)
                && losses.iter().any(is_void_by)
                && fragment.owner != next.owner_of(site)
        };
        let is_gone = |fragment| is_emptied(next, adoption, site, fragment) || is_void_id(fragment);
        let with_rows =
            adoption.tables.iter().flat_map(|&table| old.owners().map(move |owner| Fragment { table, owner }));
        let mut purged: Vec<_> = with_rows.filter(|&it| old.receives(site, it) && is_gone(it)).collect();
        // The leader may have collected the last deletions of a table whose old versions another member still has.
        purged.extend(self.feed.ends().map(|((fragment, ..), _)| fragment).filter(|&fragment| is_gone(fragment)));
        batch.dropped.extend(purged.iter().map(|fragment| fragment.span()));

        self.frontier.adopt(next, adoption);
        self.tails.adopt(next);
        batch.records.extend(old.sealed_sites().next().map(|_| Shelf::delete_all()));
        self.feed.forget_fragments(is_gone, &mut batch.records);
        let is_gone = |fragment| is_gone(fragment) || is_purged(next, stage, site, fragment);
        self.history.kept_copies.retain(|&fragment, kept| !is_gone(fragment) && next.has_site(kept.writer));
        self.stages.adopt(next, is_gone).into_iter().for_each(|change| self.installs.note(change, &mut batch.records));
        self.outbox.holders.retain(|&holder, _| next.has_site(holder) && !starts_joining(next, stage, site));

        // A fill may be over before the next collection, which would say the same.
        if is_filling(next, site) {
            self.history.retention.settled = Position::MIN;
            batch.retention = Some(self.history.retention.clone());
        }

        // Rows that it writes are sent again only by their other writers, and only for as long as those stay.
        let has_other_writers = |owner| {
            let (before, after) = (old.writers(owner), next.writers(owner));
            before.len() != after.len() || before.iter().any(|it| !after.contains(it))
        };
        let is_gained = |owner| has_other_writers(owner) || old.new_copies(site).any(|it| it.1 == owner);
        if next.owners().any(|owner| next.writers(owner).contains(&site) && is_gained(owner)) {
            self.outbox.note_inheritance();
        }
        let filled = next.filled_by(site).filter(|_| stage == Stage::Fill);
        let is_repeat = self.placing.has_reached_fill(adoption.step.change);
        let items = filled.flat_map(|holder| self.introduce_copies(next, holder, is_repeat)).collect();
        let (since, marks) = (self.frontier.present(), self.frontier.own.marks);
        let record = self.outbox.append(next, site, since, items, marks, &mut batch.records);
        self.placing.adopt(adoption, self.outbox.last, &mut batch.records);
        (self.applied, batch.applied) = (id, id.index);
        (record, purged)
    }

    /// What `holder` must know of its new copies to go on from this point of the stream: where their feeds stand, and
    /// which of them this site writes in its late lane. After a fall back from the fence it has the feeds, and would give them up if told again.
    fn introduce_copies(&self, placement: &Placement, holder: SiteId, is_repeat: bool) -> Vec<Item> {
        let site = self.frontier.site();
        let is_new = |fragment| placement.fills(site, holder, fragment) && !placement.is_sealed(fragment);
        let feeds = self.feed.ends_of(site).filter(|&(fragment, ..)| is_new(fragment) && !is_repeat);
        let feeds = Notice::FeedEnds(feeds.collect());
        let late = self.frontier.own.late.iter().filter(|&(&fragment, _)| is_new(fragment));
        #[cfg(debug_assertions)]
        let late = late.filter(|_| !crate::Mistake::NewCopyMissesLateTerms.is_planted());
        let late = late.map(|(&fragment, late)| Notice::MoveToLate { fragment, late: late.clone() });
        let item = |notice| Item::Notice { to: [holder].into_iter().collect(), notice, rank: placement.rank(site) };
        late.chain([feeds]).map(item).collect()
    }

    fn collect_garbage(&mut self, placement: &Placement, collection: &GarbageCollection, batch: &mut Batch) {
        self.outbox.collect_garbage(collection, &mut batch.records);
        let site = self.frontier.site();
        // One member's reseed may bring a version long after another's has brought its deletion.
        let is_refilled = self.frontier.inboxes.iter().any(|inbox| inbox.has_lost_rows());
        let unsettled_from = match is_refilled || is_filling(placement, site) || placement.may_get_last_writes(site) {
            true => Position::MIN,
            false => self.outbox.unsettled_from().min(self.installs.oldest()),
        };
        self.history.collect_garbage(collection, placement, &mut self.frontier, unsettled_from);
        self.feed.collect_garbage(collection, self.history.age, &mut batch.records);
        batch.retention = Some(self.history.retention.clone());
        self.save(batch);
    }

    /// Removes the rows of tables that were dropped before `oldest_read` and to which no more updates can come.
    /// Open readers differ between members, and so may the time at which this happens: nothing else depends on it.
    pub fn reclaim_dropped(&mut self, oldest_read: Position, batch: &mut Batch) {
        let before = oldest_read.min(self.history.retention.settled);
        let schema = self.frontier.schema.clone();
        for (key, versions) in schema.range(Fragment::DROPPED.span().start..Fragment::DROPPED.span().end) {
            let Some(rest) = key.get(Fragment::BYTES..2 * Fragment::BYTES) else { continue };
            let table = Fragment::of(rest).table;
            if versions[0].position < before && self.reclaimed.insert(table) {
                let start = Fragment { table, owner: OwnerId(0) }.span().start;
                batch.dropped.push(Span { start, end: Fragment { table, owner: OwnerId(u16::MAX) }.span().end });
                self.frontier.forget_fragments(|fragment| fragment.table == table);
                if !self.feed.has_had_slots() {
                    self.feed.forget_fragments(|fragment| fragment.table == table, &mut batch.records);
                }
            }
        }
        self.feed.release_dropped(&self.reclaimed, &mut batch.records);
    }
}
