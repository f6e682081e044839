//! How far a site has got: the position of each of its lanes, what it has promised, and what each other writer has.
//!
//! This is all that the read rule needs, and [`Frontier::limit`] applies it. Every member has one for the
//! committed log; the leader has a second that runs ahead, through the entries that it has proposed.

mod deletions;
mod schema_rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{
    Fragment, Holding, Keys, Lane, Loss, Operation, OwnerId, Placement, Position, Rank, SiteId, Span, Stage, TableId,
    Tick, adapter,
};
use tidemark_wire::change::{Adoption, FillChunk, Replacement};
use tidemark_wire::cover::Cover;
use tidemark_wire::event::Event;
use tidemark_wire::promises::{FenceId, Marks, Promises, Sites};
use tidemark_wire::schema::SchemaEvent;
use tidemark_wire::stream::{Item, Notice, ReseedChunk, StreamId, StreamNumber, Update};
use tidemark_wire::traffic::LaneChoice;

use super::asked::AskedFences;
use super::inboxes::{Inbox, Inboxes};
use super::keeping::Keeping;
use super::new_copies::NewCopies;
use super::notices::{Holder, take_grant, take_own_notice};
use super::placing::{is_emptied, is_purged, starts_joining};
use super::schema::SchemaState;
use super::unawaited_notes::{UnawaitedNotes, Versions};
use crate::Refusal;
use crate::rules::{Obstacle, Read, prepared_obstacle, read_rule};

#[derive(Clone, Debug, Encode, Decode)]
pub(crate) struct Frontier {
    /// The position of the early lane's last commit, or the start of its clock's tick if none has happened in it.
    #[n(0)]
    early: Position,
    /// The same for the late lane, if the site has one. Its tick is below the early lane's.
    #[n(1)]
    late: Option<Position>,
    #[n(2)]
    pub own: Promises,
    #[cbor(n(3), with = "adapter")]
    pub choice: Arc<LaneChoice>,
    #[n(4)]
    pub stream_id: Option<StreamId>,
    #[n(5)]
    pub inboxes: Inboxes,
    /// The highest `_version` that a deletion in each fragment has had. A new row starts above it.
    #[cbor(n(7), with = "adapter")]
    deleted: Arc<BTreeMap<Fragment, u64>>,
    /// For those of these fragments whose every deletion may still be ahead of the present, the position of the first.
    #[n(31)]
    first_deletions: Option<FirstDeletions>,
    #[n(8)]
    site: SiteId,
    #[cbor(n(9), with = "adapter")]
    pub new_copies: Arc<NewCopies>,
    #[cbor(n(10), with = "adapter", default)]
    pub changes: Arc<SchemaState>,
    /// The eager peers for which writes need no proof of contact.
    #[cbor(n(15), with = "adapter", default)]
    pub suspended: Sites,
    /// Whether the site has adopted a step of a change of placement, and not yet its last.
    #[cbor(n(16), default)]
    pub(super) is_changing: bool,
    #[cbor(n(17), default)]
    pub keeping: Keeping,
    /// The fragments in which receipts of each other site have come.
    #[n(20)]
    receipts: Option<Receipts>,
    /// Kept from the first moment, in format 11, at which the site is known to have no fence anywhere.
    #[n(22)]
    pub asked: Option<AskedFences>,
    /// Which writes wait for their holders, once that has been logged.
    #[cbor(n(30), with = "adapter", default)]
    pub cover: Option<Arc<Cover>>,
    /// The versions of every row of the schema that a read may need, oldest first. The store has them all.
    #[cbor(skip)]
    pub schema: Versions,
    #[cbor(skip)]
    pub unawaited_notes: UnawaitedNotes,
    /// The position of the newest of those versions.
    #[cbor(skip)]
    pub newest_schema_change: Position,
}

#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
struct Receipts(#[cbor(n(0), with = "adapter")] Arc<BTreeSet<(SiteId, Fragment)>>);

#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
struct FirstDeletions(#[cbor(n(0), with = "adapter")] Arc<BTreeMap<Fragment, Position>>);

/// Why a copy is not complete at some position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Limit {
    /// The newest earlier position at which it is, as far as this one obstacle goes.
    pub through: Position,
    pub writer: SiteId,
    /// The fence in the way, if it is not the writer's mark.
    pub fence: Option<FenceId>,
    /// The writer's lane that must move on.
    pub lane: Lane,
    pub fragment: Fragment,
}

impl Frontier {
    pub fn new(site: SiteId, rank: Rank) -> Self {
        Self {
            site,
            early: Position::start_of(Tick(0), rank),
            late: None,
            own: Promises::default(),
            choice: Arc::default(),
            stream_id: None,
            inboxes: Inboxes::default(),
            changes: Arc::default(),
            suspended: Sites::new(),
            is_changing: false,
            keeping: Keeping::default(),
            receipts: None,
            asked: None,
            cover: None,
            deleted: Arc::default(),
            first_deletions: None,
            new_copies: Arc::default(),
            schema: Arc::default(),
            unawaited_notes: UnawaitedNotes::default(),
            newest_schema_change: Position::MIN,
        }
    }

    pub fn site(&self) -> SiteId {
        self.site
    }

    /// Whether the site has yet to begin its work. The late clock may stay at zero for a while after that.
    pub fn is_new(&self) -> bool {
        self.clock(Lane::Early) == Tick(0) && self.inboxes.iter().all(|inbox| inbox.stream_id.is_none())
    }

    /// Whether it has no backup beneath it either.
    pub fn is_blank(&self) -> bool {
        self.is_new() && !self.changes.is_restored()
    }

    /// The format in which a new site of this cluster may begin, for all that this one knows. A restored cluster has its backup's.
    pub fn format_on_offer(&self) -> tidemark_base::Format {
        let last = tidemark_base::Format::THIRTEEN;
        if self.is_blank() {
            last
        } else {
            self.changes.course.format.clamp(tidemark_base::Formats::KNOWN.oldest, last)
        }
    }

    pub fn has_late_lane(&self) -> bool {
        self.late.is_some()
    }

    /// The site commits nothing more at or before this position. Readers go no further, and no answer is given for a
    /// commit above it. It is the late lane's position, or the only lane's.
    pub fn present(&self) -> Position {
        self.position(Lane::Late)
    }

    /// With one lane, this is the same for both.
    pub fn position(&self, lane: Lane) -> Position {
        self.late.filter(|_| lane == Lane::Late).unwrap_or(self.early)
    }

    pub fn clock(&self, lane: Lane) -> Tick {
        self.position(lane).tick
    }

    /// All that the site publishes from now on is after this position.
    pub fn unpublished_from(&self) -> Position {
        self.own.prepared.iter().map(|rows| rows.readable_through()).fold(self.present(), Position::min)
    }

    /// Where the next transaction in `lane` stands.
    pub fn next_position(&self, lane: Lane) -> Position {
        self.position(lane).next()
    }

    /// No version that has come is later than this, except from a reseed that is still under way.
    pub fn newest_version(&self) -> Position {
        self.inboxes
            .iter()
            .flat_map(|inbox| inbox.last_update)
            .fold(self.early.max(self.newest_schema_change), Position::max)
    }

    /// What `writer` has promised this site. It may be the site itself.
    pub fn promises(&self, writer: SiteId) -> &Promises {
        if writer == self.site() { &self.own } else { &self.inbox(writer).promises }
    }

    pub fn inbox(&self, writer: SiteId) -> &Inbox {
        self.inboxes.get(writer)
    }

    /// Applies the read rule: `None` if this site's copy is complete through `at` for `read`, or else the lowest obstacle.
    /// `at` must be no later than the early lane's next position.
    pub fn limit(&self, placement: &Placement, holding: &Holding, read: Read, at: Position) -> Option<Limit> {
        self.limits(placement, holding, read, at).min_by_key(|limit| limit.through)
    }

    /// The same, but with the obstacles of every writer that has one.
    pub fn limits<'a>(
        &'a self,
        placement: &'a Placement,
        holding: &'a Holding,
        read: Read<'a>,
        at: Position,
    ) -> impl Iterator<Item = Limit> {
        let fragment = read.keys.fragment();
        // No mark binds the schema. For the fences on the catalog, see `Self::catalog_limit`.
        let writers = if fragment.is_schema() { &[] } else { placement.authors(fragment.owner) };
        // To the early lane, the site's late lane is another writer. Up to the present, the site has all of its own.
        let is_ahead = self.late.is_some_and(|late| at.tick > late.tick);
        #[cfg(debug_assertions)]
        let is_ahead = is_ahead && !crate::Mistake::EarlyLaneIgnoresLate.is_planted();
        let is_unfilled = self.new_copies.is_newer_than(at, fragment) || placement.is_sealed(fragment);
        let before_fill = (is_unfilled && at > Position::MIN && !fragment.is_schema()).then(|| Limit {
            through: Position::MIN,
            writer: writers[0],
            fence: None,
            lane: Lane::Early,
            fragment,
        });
        let own = prepared_obstacle(&self.own, read.keys, at).filter(|_| !is_ahead);
        let own =
            own.map(|Obstacle { through, fence, lane }| Limit { through, writer: self.site, fence, lane, fragment });
        let of_writers =
            writers.iter().filter(move |&&writer| is_ahead || writer != self.site()).flat_map(move |&writer| {
                let gap = self.inbox(writer).exact_before(at).filter(|&through| through < at);
                let gap = gap.map(|through| Obstacle { through, fence: None, lane: Lane::Early });
                let summary = read.summary.filter(|_| self.may_rely_on_summaries_of(writer, writers));
                let read = Read { summary, ..read };
                let obstacle = read_rule(self.promises(writer), holding.marked_writers.contains(&writer), read, at);
                #[cfg(debug_assertions)]
                let obstacle = obstacle.filter(|it| it.fence.is_none() || !crate::Mistake::IgnoreFence.is_planted());
                // A gap in the rows of a site that has been removed is put down to their present writer.
                let writer = if placement.has_site(writer) { writer } else { writers[0] };
                let limit = move |Obstacle { through, fence, lane }| Limit { through, writer, fence, lane, fragment };
                gap.into_iter().chain(obstacle).map(limit)
            });
        of_writers.chain(own).chain(before_fill)
    }

    /// The read rule for a backup of sealed rows, which must have all that the `members` wrote that are not `away`.
    pub fn limit_of_survivors(
        &self,
        members: &[SiteId],
        away: &[SiteId],
        holding: &Holding,
        read: Read,
        at: Position,
    ) -> Option<Limit> {
        if away.is_empty() || !members.contains(&self.site) {
            return None;
        }
        let others = members.iter().filter(|&&it| it != self.site && !away.contains(&it));
        let limits = others.filter_map(|&writer| {
            let is_lazy = holding.marked_writers.contains(&writer);
            let Obstacle { through, fence, lane } = read_rule(self.promises(writer), is_lazy, read, at)?;
            Some(Limit { through, writer, fence, lane, fragment: read.keys.fragment() })
        });
        limits.min_by_key(|limit| limit.through)
    }

    /// The read rule for the catalog. It is apart from the rest, because no clock or turn ever waits for these fences.
    pub fn catalog_limit(&self, keys: Keys, at: Position) -> Option<Limit> {
        let (writer, start) = self.changes.obstacle(keys, at)?;
        let (through, fence) = (Position::end_of(start), Some(FenceId::PREPARED));
        Some(Limit { through, writer, fence, lane: Lane::Early, fragment: keys.fragment() })
    }

    /// Whether each row that `writer` has updated is here in that version, or in the one that the update replaced. A read of
    /// a summary relies on that. But a reseed by another of a group's `writers` leaves out its versions that were hidden by
    /// then, so it holds only once all of `writer`'s updates up to the end of that reseed's gap have come.
    pub(super) fn may_rely_on_summaries_of(&self, writer: SiteId, writers: &[SiteId]) -> bool {
        let has_all_through = |end: Position| end.tick <= self.promises(writer).marks.late;
        let mut others = writers.iter().filter(|&&other| other != writer).map(|&other| self.inbox(other));
        others.all(|inbox| has_all_through(inbox.gap.map_or(inbox.floor, |(_, to)| to.max(inbox.floor))))
    }

    /// The newest position, up to the present, through which all of `fragment` is complete.
    pub fn complete_through(&self, placement: &Placement, holding: &Holding, fragment: Fragment) -> Position {
        let span = fragment.span();
        let mut at = self.present();
        while let Some(limit) = self.limit(placement, holding, Read::whole(Keys::Span(&span.start, &span.end)), at) {
            at = limit.through;
        }
        at
    }

    /// Whether `table` is known to have been dropped, at any position.
    pub fn is_dropped(&self, table: TableId) -> bool {
        self.is_dropped_by(table, Position::MAX)
    }

    /// Whether `table` was dropped at or before `position`.
    pub fn is_dropped_by(&self, table: TableId, position: Position) -> bool {
        let versions = self.schema.get(&Fragment::DROPPED.key(&Fragment { table, owner: OwnerId(0) }.prefix()));
        versions.is_some_and(|versions| versions[0].position <= position)
    }

    /// Whether a reseed or a fill has left a gap at `at` in any copy.
    pub fn has_gap_at(&self, at: Position) -> bool {
        self.new_copies.any_is_newer_than(at) || self.inboxes.iter().any(|inbox| inbox.exact_before(at).is_some())
    }

    /// Takes in an event. The grants that it makes are added to `grants`.
    pub fn apply(&mut self, placement: &Placement, event: &Event, grants: &mut Vec<Item>) {
        match event {
            Event::Found(stream_id, format) => self.found(*stream_id, *format),
            Event::BeginWith(_) => self.early.rank = placement.rank(self.site),
            Event::NameKeeper(keeper) => self.keeping.begin(*keeper),
            Event::Advance(tick) => self.advance(*tick, placement.rank(self.site)),
            Event::AdvanceLate { clock, summary } => self.advance_late(*clock, *summary, placement.rank(self.site)),
            Event::SplitLanes(tick) => {
                assert!(self.late.is_none(), "a site has two lanes at most");
                self.late = Some(Position::start_of_lane(self.early.tick, self.early.rank, Lane::Late));
                self.advance(*tick, placement.rank(self.site));
            }
            Event::JoinLanes => {
                assert!(self.own.late.is_empty() && self.own.fences.is_empty(), "the late lane ends only when unused");
                (self.late, self.own.marks) = (None, Marks::all(self.own.marks.early));
            }
            Event::Choose(choice) => self.choice = Arc::new(choice.clone()),
            Event::TimeLead(site, lead) => self.inboxes.get_mut(*site).time_lead = Some(*lead),
            Event::Cover(cover) => self.cover = Some(cover.clone()),
            // It took its position when it was prepared.
            Event::Publish(Item::Update(update)) if update.position.is_prepared() => {}
            Event::Publish(Item::Update(update)) => self.note_own_commit(update.position),
            Event::Publish(Item::Notice { to, notice, rank }) => self.note_own_notice(placement, to, *rank, notice),
            Event::Suspend { peer, is_suspended: true } => self.suspended.push(*peer),
            Event::Suspend { peer, is_suspended: false } => self.suspended.retain(|other| other != peer),
            &Event::AllowForDeletion { writer, fence, ref key, number } => {
                self.allow_for_deletion(writer, fence, key, number)
            }
            Event::Schema(event) => self.apply_to_schema(placement, event),
            Event::Receive { writer, stream_id, items, through, marks, tenure, stamp, sent, idle } => {
                self.note_end_of_dropped(placement, *writer);
                for item in items {
                    self.receive(placement, (*writer, *through), item, grants);
                }
                let inbox = self.inboxes.get_mut(*writer);
                inbox.stream_id = Some(*stream_id);
                inbox.receive_through(*through, *tenure, *stamp);
                if idle.is_some() && (*through, *tenure) == (inbox.received, inbox.tenure) {
                    inbox.idle.clone_from(idle);
                }
                let is_dropped = |fragment| placement.is_dropped_copy(self.site, fragment);
                // A new leader may take a packet that has been overtaken. Rows may have been left out before it.
                let is_overtaken = sent.is_some() && *sent < inbox.newest_packet;
                inbox.newest_packet = inbox.newest_packet.max(*sent);
                if placement.dropped_copies(self.site).next().is_some()
                    && !is_overtaken
                    && event.updates().flat_map(Update::fragments).any(is_dropped)
                {
                    inbox.received_of_dropped = inbox.received;
                }
                inbox.promises.marks = inbox.promises.marks.raised_to(*marks);
                // A writer that has yet to hear that a copy is dropped tells of prepared rows, and later not of their outcome.
                let is_received = |span: &Span| placement.receives(self.site, span.fragment());
                inbox.promises.prepared.take_if(|rows| !rows.spans.iter().any(is_received));
                let updates =
                    items.iter().filter_map(|it| if let Item::Update(it) = it { Some(it.position) } else { None });
                inbox.settle_rows_due(placement.is_removed(*writer), updates);
            }
            Event::Reseed { writer, chunk, is_marked, keeps_fill } => {
                self.reseed(placement, *writer, chunk, (*is_marked, *keeps_fill), grants);
                if let Some(end) = &chunk.end {
                    self.note_deletions(end.deleted.as_deref().unwrap_or_default());
                    let new_copies = Arc::make_mut(&mut self.new_copies);
                    if !keeps_fill && placement.sources(self.site).contains(writer) {
                        new_copies.note_reseed(*writer, end.exact_from);
                    }
                    new_copies.note_dropped_feeds(*writer, end.through);
                }
            }
            Event::Unshelve { source, .. } => Arc::make_mut(&mut self.new_copies).note_unshelved(*source),
            Event::Fill { source, chunk, replacement } => self.fill(*source, chunk, replacement),
            // A writer that has yet to hear that a copy is dropped goes on telling of its lanes, and may need the grants.
            Event::CollectGarbage(_) => {
                let site = self.site;
                self.forget_late_terms(|fragment| !placement.receives(site, fragment));
                self.inboxes.iter_mut().for_each(Inbox::forget_old_vouches);
            }
            _ => {}
        }
        event.updates().for_each(|update| self.note_writes(update));
    }

    fn apply_to_schema(&mut self, placement: &Placement, event: &SchemaEvent) {
        if let SchemaEvent::Prepare { rows, .. } = event {
            self.note_own_commit(rows.position);
        }
        if let SchemaEvent::Adopt(decided) = event {
            self.inboxes.expect_rows(placement, self.site, &decided.change);
        }
        // Other members of a group may write without this site's marks until a late fragment's start.
        let reached = self.own.late.values().map(|late| late.from).fold(self.early.tick, Tick::max);
        Arc::make_mut(&mut self.changes).apply(event, reached);
    }

    /// Comes before each of `writer`'s records, since that may be the first to leave out the copies that are being dropped.
    fn note_end_of_dropped(&mut self, placement: &Placement, writer: SiteId) {
        let inbox = self.inboxes.get_mut(writer);
        if inbox.received_of_dropped == inbox.received
            && self.changes.course.is_past_format_10()
            && placement.dropped_copies(self.site).next().is_some()
        {
            inbox.last_update_of_dropped = Some(inbox.last_update);
        }
    }

    /// The site adopts a step, with which its placement becomes `next`.
    pub fn adopt(&mut self, next: &Placement, adoption: &Adoption) {
        let (site, step) = (self.site, adoption.step);
        let is_gone = |fragment| is_purged(next, step.stage, site, fragment);
        self.forget_fragments(|fragment| is_emptied(next, adoption, site, fragment));
        self.forget_late_terms(is_gone);
        next.spec().losses().for_each(|loss| self.keep_inheritance(next, loss));
        self.suspended.retain(|peer| next.has_site(*peer));
        let was_changing = std::mem::replace(&mut self.is_changing, step.stage != Stage::Settled);
        Arc::make_mut(&mut self.new_copies).adopt(next, adoption, site, self.early.tick);
        self.inboxes.adopt(next, step.stage, site);
        for &writer in adoption.lost_writers.iter().flatten() {
            // A disk from amid the change may have part of a fill, and a group's other members may send theirs.
            let unfilled =
                adoption.unfilled.iter().flatten().filter(|it| !was_changing && next.writers(it.1) == [writer]);
            let inbox = self.inboxes.get_mut(writer);
            inbox.lost_rows.get_or_insert_default().unfilled.extend(unfilled);
            inbox.bookmark = None;
        }
        // A writer that no longer streams any of a fence's rows to this site may never tell it of the lift.
        let starts_afresh = starts_joining(next, step.stage, site);
        let is_received =
            |spans: &[Span]| !starts_afresh && spans.iter().any(|span| next.receives(site, span.fragment()));
        // Nor of the outcome of rows that it prepared under a change which it then undid, without this site. Those that are still
        // undecided keep their writer from the fill, and so from the switch.
        let is_kept = |spans: &[Span]| step.stage != Stage::Clear || spans.iter().any(|it| !is_gone(it.fragment()));
        for Inbox { promises, .. } in self.inboxes.iter_mut() {
            Arc::make_mut(&mut promises.fences).retain(|fence| is_received(&fence.spans));
            promises.prepared.take_if(|rows| !is_received(&rows.spans) || !is_kept(&rows.spans));
        }
        // A site that no longer holds a fragment would not hear the request for its grant again. One that is only no longer an
        // eager peer may have granted a late start already, and reads as if nothing were written before that.
        for (&fragment, late) in Arc::make_mut(&mut self.own.late) {
            late.missing.retain(|&mut peer| next.has_site(peer) && next.receives(peer, fragment));
        }
    }

    /// If `next` removes a site that was handing over to this one, what that site has sent may be the only copy of its rows.
    fn keep_inheritance(&mut self, next: &Placement, loss: &Loss) {
        let is_written_here = |owner| next.writers(owner) == [self.site];
        if !is_written_here(next.owner_of(loss.site)) {
            return;
        }
        let Some(inheritance) = self.new_copies.inheritance(loss.site, self.inbox(loss.site)) else { return };
        let filled =
            loss.holders.iter().filter(|(key, holders)| is_written_here(key.1) && !holders.contains(&self.site));
        Arc::make_mut(&mut self.new_copies).keep_inheritance(loss.site, filled.map(|(&key, _)| key));
        let (newest, inbox) = (self.new_copies.fill_from(loss.site).newest, self.inboxes.get_mut(loss.site));
        inbox.newest_reseeded = newest.into_iter().fold(inbox.newest_reseeded, Position::max);
        inbox.inheritance = Some(inheritance);
    }

    /// How far the stream of `writer` has got here. That is final once the writer has been removed.
    pub fn stream_end(&self, writer: SiteId) -> tidemark_base::StreamEnd {
        let inbox = self.inbox(writer);
        let inheritance = inbox.inheritance.or_else(|| self.new_copies.inheritance(writer, inbox));
        inbox.stream_end(inheritance, self.changes.course.format)
    }

    /// The fragments that may have receipts of `issuer`.
    pub fn receipts_from(&self, issuer: SiteId) -> impl Iterator<Item = Fragment> {
        let from_first = self.receipts.iter().flat_map(move |it| it.0.range((issuer, Fragment::SCHEMA)..));
        from_first.take_while(move |it| it.0 == issuer).map(|it| it.1)
    }

    /// The same for every other site.
    pub fn stacks(&self) -> impl Iterator<Item = crate::Stack> {
        self.receipts.iter().flat_map(|it| it.0.iter()).map(|&(issuer, fragment)| crate::Stack { fragment, issuer })
    }

    /// The highest `_version` that a deletion has had, for each fragment that has had any.
    pub fn deletions(&self) -> impl Iterator<Item = (Fragment, u64)> {
        self.deleted.iter().map(|(&fragment, &number)| (fragment, number))
    }

    /// Whether every other site holds a report copy of some of this one's rows, and so goes by its marks.
    pub fn is_home(&self, placement: &Placement, site: SiteId) -> bool {
        placement.homes_written_by(site).any(|home| self.schema.contains_key(&Fragment::home_marker(home)))
    }

    /// The other sites of which [`Self::is_home`] holds. Most clusters have none, which takes one look-up to tell.
    pub(super) fn other_homes(&self, placement: &Placement) -> Vec<SiteId> {
        let [first, last] = [0, u16::MAX].map(|site| Fragment::home_marker(SiteId(site)));
        if self.schema.range(first..=last).next().is_none() {
            return Vec::new();
        }
        placement.sites().filter(|&site| site != self.site && self.is_home(placement, site)).collect()
    }

    fn forget_late_terms(&mut self, is_gone: impl Fn(Fragment) -> bool) {
        for inbox in self.inboxes.iter_mut().filter(|inbox| inbox.promises.late.keys().copied().any(&is_gone)) {
            Arc::make_mut(&mut inbox.promises.late).retain(|&fragment, _| !is_gone(fragment));
        }
    }

    /// A site may still commit in its clock's tick, so its mark is the tick before. A lane takes a new rank only with a new
    /// tick, since the rank may be a lower one.
    fn advance(&mut self, tick: Tick, rank: Rank) {
        assert!(tick > self.early.tick, "a site's clock never goes back");
        self.early = Position::start_of(tick, rank);
        let mark = tick.previous();
        self.own.marks = if self.late.is_some() { Marks { early: mark, ..self.own.marks } } else { Marks::all(mark) };
    }

    fn advance_late(&mut self, clock: Tick, summary: Tick, rank: Rank) {
        let (late, marks) = (self.late.as_mut().expect("only a late lane has a late clock"), &mut self.own.marks);
        assert!(clock >= late.tick && summary >= marks.summary, "neither a clock nor a mark ever goes back");
        assert!(clock <= marks.early && summary <= marks.early, "the late lane stays below the early one");
        if clock > late.tick {
            *late = Position::start_of_lane(clock, rank, Lane::Late);
        }
        (marks.late, marks.summary) = (clock.previous(), summary.max(clock.previous()));
    }

    fn found(&mut self, stream_id: StreamId, format: Option<tidemark_base::Format>) {
        self.stream_id = self.stream_id.or(Some(stream_id));
        let is_migration =
            self.changes.course.format == tidemark_base::Format::ELEVEN && format > Some(tidemark_base::Format::ELEVEN);
        let changes = Arc::make_mut(&mut self.changes);
        changes.begin_in(format);
        if is_migration {
            changes.upgraded_at = Some(Tick::MAX);
        }
        // No node has served yet, or the leader has just lifted them.
        if format.is_some() {
            self.note_no_fences();
        }
    }

    fn allow_for_deletion(&mut self, writer: SiteId, fence: FenceId, key: &Bytes, number: u64) {
        let fragment = Fragment::of(key);
        self.skip_version_numbers(fragment, number.saturating_sub(self.first_version_number(fragment) - 1));
        let fences = Arc::make_mut(&mut self.inboxes.get_mut(writer).promises.fences);
        for fence in fences.iter_mut().filter(|it| it.id == fence) {
            let stays = |span: &&Span| span.start != *key;
            fence.spans = fence.spans.iter().filter(stays).cloned().collect();
        }
    }

    fn note_no_fences(&mut self) {
        self.asked = self.changes.course.is_past_format_10().then(AskedFences::default);
    }

    fn note_own_notice(&mut self, placement: &Placement, to: &Sites, rank: Rank, notice: &Notice) {
        match notice {
            Notice::LiftAll => self.note_no_fences(),
            _ => self.asked.iter_mut().for_each(|asked| asked.note_own_notice(to, rank, notice)),
        }
        match notice {
            Notice::Witnessing(said) => {
                self.take_witnessing(placement, (self.site, StreamNumber(0)), said, &mut Vec::new())
            }
            _ => take_own_notice(rank, &mut self.own, notice),
        }
    }

    fn note_own_commit(&mut self, position: Position) {
        let lane = self.late.as_mut().filter(|_| position.lane() == Lane::Late).unwrap_or(&mut self.early);
        let next = if position.is_prepared() { lane.next().next_prepared() } else { Some(lane.next()) };
        assert_eq!(Some(position), next, "each lane commits in position order");
        // So no reader has a prepared position, and a client that names one means the change.
        *lane = if position.is_prepared() { position.next() } else { position };
    }

    fn receive(
        &mut self,
        placement: &Placement,
        (writer, through): (SiteId, StreamNumber),
        item: &Item,
        grants: &mut Vec<Item>,
    ) {
        let inbox = self.inboxes.get_mut(writer);
        match item {
            Item::Notice { notice: Notice::Witnessing(said), .. } => {
                self.take_witnessing(placement, (writer, through), said, grants);
            }
            Item::Update(update) => {
                let last = &mut inbox.last_update[update.position.lane() as usize];
                *last = update.position.max(*last);
            }
            Item::Notice { notice: Notice::Grant { fence, start }, .. } => {
                take_grant(&mut self.own, writer, *fence, start.tick);
                self.asked.iter_mut().for_each(|asked| asked.raise(*fence, *start, Some(writer)));
            }
            Item::Notice { notice, rank, .. } => {
                Holder { site: self.site, placement, position: self.early, grants }.take_notice(
                    (writer, *rank),
                    &mut inbox.promises,
                    notice,
                );
            }
            Item::Piece { .. } | Item::Discard { .. } => {}
        }
    }

    fn fill(&mut self, source: SiteId, chunk: &FillChunk, replacement: &Replacement) {
        Arc::make_mut(&mut self.new_copies).note_chunk(source, chunk, &replacement.shelved);
        if !replacement.cleared.is_empty() {
            self.forget_fragments(|fragment| replacement.cleared.contains(&fragment));
        }
        chunk.end.iter().for_each(|end| self.note_deletions(&end.deleted));
    }

    fn reseed(
        &mut self,
        placement: &Placement,
        writer: SiteId,
        chunk: &ReseedChunk,
        (is_marked, keeps_fill): (bool, bool),
        grants: &mut Vec<Item>,
    ) {
        let (site, present, format) = (self.site, self.present(), self.changes.course.format);
        let inbox = self.inboxes.get_mut(writer);
        inbox.stream_id = Some(chunk.stream_id);
        (inbox.reseed, inbox.bookmark) = (Some(chunk.progress), chunk.bookmark.clone());
        inbox.reseed_chunks += 1;
        inbox.lost_rows.iter_mut().filter(|_| !chunk.items.is_empty()).for_each(|lost| lost.unfilled.clear());
        for item in &chunk.items {
            if let Item::Update(update) = item {
                inbox.newest_reseeded = inbox.newest_reseeded.max(update.position);
            }
        }
        if chunk.progress.chunk == 0 {
            inbox.reseed_fences = None;
        }
        if let Some(fences) = &chunk.fences {
            inbox.reseed_fences.get_or_insert_default().extend_from_slice(fences);
        }
        let Some(end) = &chunk.end else { return };
        let mut current = end.promises.clone();
        Arc::make_mut(&mut current.fences).extend(inbox.reseed_fences.take().into_iter().flatten());
        inbox.reseed = None;
        if inbox.lost_rows.take_if(|_| chunk.whole_under.is_some()).is_some() {
            inbox.floor = inbox.floor.max(end.exact_from);
        }
        inbox.receive_through(end.through, None, end.stamp);
        inbox.reseed_ledger(&current, end.through);
        inbox.last_update = [end.early_position, end.position];
        // No mark or fence binds a request id, so a change of the schema may have prepared one before every snapshot that is kept.
        let is_read =
            |it: Fragment| it.table.layout != tidemark_base::LayoutId::REQUESTS && placement.receives(site, it);
        inbox.promises.prepared.take_if(|rows| {
            format >= tidemark_base::Format::THIRTEEN && !rows.spans.iter().map(Span::fragment).any(is_read)
        });
        // The gap starts where this writer has been stopping reads, since only that snapshot has been kept for them.
        let stop = inbox.promises.stops(is_marked).min();
        // A stop on a copy that nobody reads yet may have been too old for that when it came. That copy's start moves instead.
        let of_read = inbox.promises.concerning(|fragment| keeps_fill || placement.holding(site, fragment).is_some());
        let start = of_read.stops(is_marked).min().or(stop.map(|stop| stop.max(present)));
        let from = inbox.gap.map(|(from, _)| from).into_iter().chain(start).min();
        inbox.gap = from.map(|from| (from, inbox.gap.map_or(from, |(_, to)| to).max(end.exact_from)));
        Holder { site: self.site, placement, position: self.early, grants }.take_all(
            writer,
            &mut inbox.promises,
            &current,
            stop,
        );
        inbox.settle_rows_due(false, std::iter::empty());
    }

    fn note_writes(&mut self, update: &Update) {
        for summary in update.staged() {
            if summary.deleted > 0 {
                self.note_deletion(summary.fragment, summary.deleted, update.position);
            }
        }
        for write in &update.writes {
            let fragment = Fragment::of(&write.key);
            if fragment.is_schema() {
                self.add_schema_version(write.key.clone(), write.version(update.position));
            }
            if let Some(issuer) = Fragment::issuer_of(&write.key).filter(|&issuer| issuer != self.site)
                && self.receipts.as_ref().is_none_or(|it| !it.0.contains(&(issuer, fragment)))
            {
                Arc::make_mut(&mut self.receipts.get_or_insert_default().0).insert((issuer, fragment));
            }
            if write.operation == Operation::Delete {
                self.note_deletion(fragment, write.number, update.position);
            }
        }
    }
}

impl Limit {
    /// Whether the rows are in the writer's late lane, and the read is past the mark that goes for it.
    pub fn is_late_mark(self) -> bool {
        self.lane == Lane::Late && self.fence.is_none()
    }

    /// Whether the rows wait for the sites to decide a change of the schema.
    pub fn is_prepared(self) -> bool {
        self.fence == Some(FenceId::PREPARED)
    }

    /// What to tell a client that cannot wait for this any longer.
    pub fn refusal(self, time: Tick) -> Refusal {
        let owner = (!self.fragment.is_catalog()).then_some(self.fragment.owner);
        Refusal::Behind { owner, site: self.writer, lag: time.since(self.through.tick) }
    }
}

#[cfg(test)]
mod tests;
