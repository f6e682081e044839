//! The site as it will be once all that the leader has decided is committed, and the log entry being filled.

mod cadence;
mod live_vouches;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::{Fragment, Lane, Moment, Position, Rank, Reservation, SiteId, Span, Tick};
use tidemark_wire::change::Adoption;
use tidemark_wire::event::Event;
use tidemark_wire::piece::Manifest;
use tidemark_wire::promises::{FenceId, Marks, PreparedRows, Sites};
use tidemark_wire::schema::{Attested, ChangeNumber, SchemaEvent};
use tidemark_wire::stream::{Item, Notice, StreamId, Update, Write};
use tidemark_wire::witness::Witnessing;

use self::cadence::{Cadence, Urgency};
use self::live_vouches::LiveVouches;
use super::intents::Intents;
use crate::context::Context;
use crate::large_update::LargeUpdate;
use crate::rules::Covered;
use crate::run::{Changed, Overlay, Rewritten, SortKey};
use crate::site::{Frontier, SiteState, StageChange, Stages, is_purged};
use crate::{LogIndex, Outcome, Retention, Tuning};

pub(super) struct Pending {
    pub frontier: Frontier,
    /// When the latest entry that has been committed was proposed. A majority has heard from this leader since.
    pub backed_at: Moment,
    pub overlay: Overlay,
    pub changed: Changed,
    pub intents: Intents,
    pub rewritten: Rewritten,
    /// What has been written since this was last taken, while any long transaction must know.
    pub written: Option<Written>,
    context: Arc<Context>,
    pub stages: Stages,
    next_fence: FenceId,
    /// Entries that filled up within one poll, and are waiting to be proposed.
    closed: VecDeque<Vec<Event>>,
    events: Vec<Event>,
    /// The position of a commit whose outcome is still to be recorded. The two must be in one entry.
    unanswered: Option<Position>,
    bytes: usize,
    pub cadence: Cadence,
    pub vouches: LiveVouches,
    /// Of the last entry that was proposed, and of the last that was closed.
    last_proposed: LogIndex,
    last_index: LogIndex,
    /// The entries that are not committed yet, each with when it was proposed.
    proposed: VecDeque<(LogIndex, Moment, Vec<Event>)>,
    /// Where each entry that is closed and not yet applied will leave the site.
    foreseen: VecDeque<(LogIndex, Standing)>,
    /// What each entry put in the overlay.
    overlaid: VecDeque<(LogIndex, Vec<(SortKey, Position)>)>,
    overlaid_now: Vec<(SortKey, Position)>,
    /// The entry that commits each of the overlay's large updates.
    large_entries: VecDeque<LogIndex>,
    /// The memory of the large transactions in each entry.
    shares: VecDeque<(LogIndex, Box<Reservation>)>,
}

#[derive(Default)]
pub(super) struct Written {
    pub keys: Vec<Bytes>,
    pub large_updates: Vec<Arc<LargeUpdate>>,
}

/// The part of a frontier on which the leader's later commits, and all its promises to other sites, are built.
#[derive(Debug, PartialEq)]
struct Standing {
    early: Position,
    present: Position,
    marks: Marks,
    schema: ChangeNumber,
}

impl Standing {
    fn of(frontier: &Frontier) -> Self {
        let (early, present) = (frontier.position(Lane::Early), frontier.present());
        Self { early, present, marks: frontier.own.marks, schema: frontier.changes.adopted }
    }
}

impl Pending {
    pub fn new(context: Arc<Context>, state: &SiteState) -> Self {
        Self {
            cadence: Cadence::new(&context.tuning),
            vouches: LiveVouches::default(),
            context,
            frontier: state.frontier.clone(),
            backed_at: Moment(0),
            overlay: Overlay::default(),
            changed: Changed::new(&state.frontier),
            intents: Intents::default(),
            rewritten: Rewritten::new(state.applied.index),
            written: None,
            stages: state.stages.clone(),
            next_fence: FenceId { term: state.applied.term, serial: 0 },
            large_entries: VecDeque::new(),
            closed: VecDeque::new(),
            events: Vec::new(),
            unanswered: None,
            bytes: 0,
            last_proposed: state.applied.index,
            last_index: state.applied.index,
            proposed: VecDeque::new(),
            foreseen: VecDeque::new(),
            overlaid: VecDeque::new(),
            overlaid_now: Vec::new(),
            shares: VecDeque::new(),
        }
    }

    /// The index that the entry being filled will have.
    pub fn next_index(&self) -> LogIndex {
        LogIndex(self.last_index.0 + 1)
    }

    pub fn is_full(&self, tuning: &Tuning) -> bool {
        self.bytes >= tuning.sizes.entry_bytes || !self.closed.is_empty()
    }

    pub fn record(&mut self, event: Event) {
        assert!(!matches!(event, Event::Adopt(_)), "a step of a change has an entry of its own");
        if self.bytes >= self.context.tuning.sizes.entry_bytes && self.unanswered.is_none() && may_come_in_bulk(&event)
        {
            self.close();
        }
        if let Event::Conclude { outcome, .. } = &event {
            let told = if let Outcome::Finished(finished) = outcome { Some(finished.position) } else { None };
            assert_eq!(told, self.unanswered.take(), "a client is told of a commit if and only if it is in the log");
        }
        self.changed.note(&event, &self.frontier);
        self.rewritten.note(&event, self.next_index());
        // The grants that matter are those made when the entry is committed. They will be the same.
        let mut grants = Vec::new();
        self.frontier.apply(self.context.placement(), &event, &mut grants);
        if let Event::CollectGarbage(_) = event {
            // No run at the leader is below the present.
            self.frontier.forget_old_schema(&Retention { horizon: self.frontier.present(), ..Retention::default() });
        }
        self.bytes += event.bytes();
        for update in event.updates() {
            for (place, write) in update.writes.iter().enumerate() {
                self.overlay.insert(write, update.position, place);
                self.overlaid_now.push((SortKey::of(&write.key), update.position));
                if let Some(written) = &mut self.written {
                    written.keys.push(write.key.clone());
                }
            }
        }
        self.note_stages(&event);
        let urgency = match event {
            Event::Conclude { .. } => Urgency::Client,
            // What merely arrives can wait for the clock's next step, since readers cannot use it before.
            Event::Receive { .. } | Event::CollectGarbage(_) if grants.is_empty() => Urgency::Nobody,
            // Rounds alone can change this by one of its steps, again and again. It goes with the rows that it bears on.
            Event::TimeLead(..) if self.context.has_many_sites() => Urgency::Nobody,
            _ => Urgency::Protocol,
        };
        self.cadence.note(urgency, self.is_in_flight());
        self.events.push(event);
    }

    /// Commits one transaction's writes, at the position for which the write rule has been checked.
    pub fn commit(&mut self, covered: Covered, writes: Vec<Write>, manifest: Option<Box<Manifest>>) {
        debug_assert!(writes.is_sorted_by_key(|write| Fragment::of(&write.key)), "an update goes by fragment");
        self.await_outcome(covered.position());
        self.record(Event::Publish(Item::Update(Update { position: covered.position(), writes, manifest })));
    }

    /// Logs a transaction that changes the schema. Nobody may read the spans in `held` until it is decided.
    pub fn prepare(&mut self, proposal: Attested, rows: Update, held: Vec<Span>, timeout_at: Option<Tick>) {
        let held = PreparedRows { position: rows.position, spans: held.into() };
        self.await_outcome(rows.position);
        self.record(Event::Schema(SchemaEvent::Prepare { proposal, rows, timeout_at }));
        if !held.spans.is_empty() {
            self.give_notice(self.holders_of(&held), Notice::Prepare(held));
        }
    }

    /// Adopts the next change of the schema. In the same entry, the site's prepared rows commit if the change is theirs, and
    /// are dropped if it is not.
    pub fn adopt_schema(&mut self, decided: Attested) {
        let prepared = self.frontier.changes.prepared.as_ref().map(|(_, rows)| rows.clone());
        let position = decided.change.position();
        self.record(Event::Schema(SchemaEvent::Adopt(decided)));
        let mut lost_stage = None;
        match prepared {
            Some(rows) if rows.position == position => self.record(Event::Publish(Item::Update(rows))),
            Some(rows) => lost_stage = rows.manifest,
            None => {}
        }
        if let Some(held) = &self.frontier.own.prepared {
            self.give_notice(self.holders_of(held), Notice::Resolve);
        }
        if let Some(manifest) = lost_stage {
            let fragments = manifest.fragments.iter().map(|summary| summary.fragment).collect();
            self.record(Event::Publish(Item::Discard { stage: manifest.stage, fragments }));
        }
        self.complete_changes_of_lost_site();
    }

    /// Takes in the rows of a lost site's changes of the schema that its stream never brought, as if it had.
    pub fn complete_changes_of_lost_site(&mut self) {
        for writer in Vec::from_iter(self.context.placement().sealed_sites()) {
            self.complete_changes_of(writer);
        }
    }

    fn complete_changes_of(&mut self, writer: tidemark_base::SiteId) {
        let inbox = self.frontier.inbox(writer);
        let (stream_id, through) = (inbox.stream_id.unwrap_or(StreamId(0)), inbox.received);
        for mut rows in Arc::unwrap_or_clone(inbox.rows_due.clone()) {
            // Pieces are missing only from a copy that a reseed has left unfinished, and that is known to be incomplete.
            rows.manifest.take_if(|it| self.stages.of(writer).all(|(stage, _)| stage != it.stage));
            let (items, marks) = (vec![Item::Update(rows)], Marks::default());
            self.record(Event::Receive {
                writer,
                stream_id,
                items,
                through,
                marks,
                tenure: None,
                stamp: None,
                sent: None,
                idle: None,
            });
            self.cadence.note(Urgency::Protocol, self.is_in_flight());
        }
    }

    /// Discards the pieces that earlier leaders logged and did not commit.
    pub fn discard_abandoned_pieces(&mut self) {
        #[cfg(debug_assertions)]
        if crate::Mistake::KeepAbandonedPieces.is_planted() {
            return;
        }
        let prepared = self.frontier.changes.prepared.as_ref().and_then(|(_, rows)| rows.manifest.as_ref());
        let own =
            self.stages.of(self.frontier.site()).filter(|(stage, _)| prepared.is_none_or(|it| it.stage != *stage));
        let discards: Vec<_> = own.map(|(stage, open)| Item::Discard { stage, fragments: open.fragments() }).collect();
        discards.into_iter().for_each(|discard| self.record(Event::Publish(discard)));
    }

    pub fn keep_until_stored(&mut self, share: Option<Box<Reservation>>) {
        let index = self.next_index();
        self.shares.extend(share.map(|share| (index, share)));
    }

    /// Lets the entry go without waiting for more to join it.
    pub fn hurry(&mut self) {
        self.cadence.hurry();
    }

    pub fn new_fence_id(&mut self) -> FenceId {
        let next = FenceId { serial: self.next_fence.serial + 1, ..self.next_fence };
        std::mem::replace(&mut self.next_fence, next)
    }

    pub fn has_site(&self, site: SiteId) -> bool {
        self.context.placement().has_site(site)
    }

    /// The rank with which the site's fences start.
    pub fn rank(&self) -> Rank {
        self.context.rank()
    }

    /// Logs a step of a change of placement in an entry of its own. All that follows goes by `next`.
    pub fn adopt(&mut self, next: Arc<Context>, adoption: Adoption) {
        if !self.events.is_empty() {
            self.close();
        }
        let (step, site) = (adoption.step, next.site);
        self.frontier.adopt(next.placement(), &adoption);
        self.frontier.keeping.adopt(&next);
        self.stages.adopt(next.placement(), |fragment| is_purged(next.placement(), step.stage, site, fragment));
        self.rewritten.forget_through(self.next_index());
        self.events.push(Event::Adopt(Box::new(adoption)));
        self.close();
        self.context = next;
    }

    pub fn give_notice(&mut self, to: Sites, notice: Notice) {
        self.record(Event::Publish(Item::Notice { to, notice, rank: self.rank() }));
    }

    pub fn seal_at(&self, entry_interval: Duration) -> Moment {
        let tuning = &self.context.tuning;
        // A quiet site's late clock takes one step in each phase.
        let phase_max = self.context.longest_link + 2 * tuning.clocks.late_slack;
        let idle = phase_max.max(2 * tuning.clocks.idle_mark_interval);
        match () {
            () if self.is_full(tuning) => Moment(0),
            () if self.events.is_empty() => Moment::MAX,
            () => self.cadence.due_at(self.is_in_flight(), entry_interval, idle),
        }
    }

    /// The next entry, if one is due. [`Self::note_proposed`] must follow.
    pub fn seal(&mut self, now: Moment, entry_interval: Duration) -> Option<Vec<Event>> {
        if self.closed.is_empty() && now >= self.seal_at(entry_interval) {
            self.close();
            self.cadence.note_sealed(now);
        }
        self.closed.pop_front()
    }

    pub fn note_proposed(&mut self, now: Moment, index: LogIndex, events: Vec<Event>) {
        assert_eq!(index.0, self.last_proposed.0 + 1, "nothing but the leader's own entries enters its log");
        assert_eq!(index.0 + self.closed.len() as u64, self.last_index.0, "an entry gets the index that it counted on");
        self.last_proposed = index;
        self.proposed.push_back((index, now, events));
    }

    pub fn take_proposed(&mut self, index: LogIndex) -> Option<Vec<Event>> {
        assert!(self.proposed.front().is_none_or(|(first, ..)| *first >= index), "entries are committed in order");
        let (_, proposed_at, events) = self.proposed.pop_front_if(|(proposed, ..)| *proposed == index)?;
        self.backed_at = proposed_at;
        Some(events)
    }

    /// The node has applied the entry at `index`, which has left it with the `applied` frontier.
    pub fn note_applied(&mut self, index: LogIndex, applied: &Frontier) {
        if let Some((_, foreseen)) = self.foreseen.pop_front_if(|(entry, _)| *entry == index) {
            assert_eq!(Standing::of(applied), foreseen, "an entry does to the site what its leader took it to do");
        }
    }

    /// How long the oldest entry that is not committed yet has waited.
    pub fn uncommitted_for(&self, now: Moment) -> Duration {
        self.proposed.front().map_or(Duration::ZERO, |&(_, proposed_at, _)| now.since(proposed_at))
    }

    pub fn note_stored(&mut self, stored: LogIndex) {
        assert!(self.proposed.front().is_none_or(|(first, ..)| *first > stored), "only committed entries are stored");
        self.rewritten.note_stored(stored);
        while self.shares.pop_front_if(|(index, _)| *index <= stored).is_some() {}
        while let Some((_, versions)) = self.overlaid.pop_front_if(|(index, _)| *index <= stored) {
            versions.into_iter().for_each(|(key, position)| self.overlay.remove(key, position));
        }
        while self.large_entries.pop_front_if(|index| *index <= stored).is_some() {
            self.overlay.large_updates.remove(0);
        }
        let is_all_stored = self.overlaid.is_empty() && self.events.is_empty();
        assert!(!is_all_stored || self.overlay.is_empty(), "the overlay keeps nothing that the store has");
    }

    fn is_in_flight(&self) -> bool {
        !self.proposed.is_empty()
    }

    fn holders_of(&self, rows: &PreparedRows) -> Sites {
        let holdings = rows.spans.iter().filter_map(|span| self.context.holding(span.fragment()));
        let holders: BTreeSet<_> = holdings.flat_map(|holding| holding.audience.iter().copied()).collect();
        holders.into_iter().collect()
    }

    fn await_outcome(&mut self, position: Position) {
        assert!(self.unanswered.replace(position).is_none(), "a commit has its outcome before the next is made");
    }

    fn close(&mut self) {
        assert!(self.unanswered.is_none(), "a commit and its outcome are in one entry");
        (self.last_index, self.bytes) = (self.next_index(), 0);
        self.cadence.note_closed();
        self.closed.push_back(std::mem::take(&mut self.events));
        self.foreseen.push_back((self.last_index, Standing::of(&self.frontier)));
        self.overlaid.push_back((self.last_index, std::mem::take(&mut self.overlaid_now)));
    }

    fn note_stages(&mut self, event: &Event) {
        let mut changes = Vec::new();
        self.stages.apply(self.frontier.site(), event, &mut changes);
        for change in changes {
            if let StageChange::Committed { stage, position, feed_order } = change {
                let update = Arc::new(LargeUpdate::new(position, feed_order, stage.pieces));
                self.written.iter_mut().for_each(|written| written.large_updates.push(update.clone()));
                self.overlay.large_updates.push(update);
                self.large_entries.push_back(self.next_index());
            }
        }
    }
}

/// Whether any number of such events can come at once, as when a cut ends every waiting transaction. They only take things
/// back or let answers go, so an entry may end before any of them. All other work stops while the entry is full.
fn may_come_in_bulk(event: &Event) -> bool {
    match event {
        Event::Publish(Item::Notice { notice, .. }) => matches!(
            notice,
            Notice::Lift(_) | Notice::Postpone { .. } | Notice::Witnessing(Witnessing::Close(_) | Witnessing::Vouch(_))
        ),
        Event::Publish(Item::Discard { .. }) | Event::Conclude { outcome: Outcome::Refused(_), .. } => true,
        Event::Spread(..) => true,
        _ => false,
    }
}
