//! A site's inboxes, by writer. Only those that something has come to take any room, because every log entry's view
//! copies them all, and a site hears from its partners alone however many sites there are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use tidemark_base::{
    EarlierTenures, Format, Fragment, Lane, LastUpdates, LayoutId, Moment, OwnerId, PartSet, Placement, Position,
    SiteId, Stage, StreamEnd, adapter,
};
use tidemark_consensus::Term;
use tidemark_wire::bookmark::Bookmark;
use tidemark_wire::promises::{Fence, Promises};
use tidemark_wire::schema::SchemaChange;
use tidemark_wire::stream::{Idle, ReseedProgress, Stamp, StreamId, StreamNumber, Tenure, Update};

use super::ledger::Ledger;

/// It is encoded as a map.
#[derive(Clone, Debug, Default)]
pub(crate) struct Inboxes {
    /// Rising. An entry that brings no packet shares the whole list with the last view.
    used: Arc<Vec<(SiteId, Shared)>>,
}

impl<C> Encode<C> for Inboxes {
    fn encode<W: encode::Write>(&self, out: &mut Encoder<W>, context: &mut C) -> Result<(), encode::Error<W::Error>> {
        BTreeMap::from_iter(self.used.iter().map(|(writer, inbox)| (writer, inbox))).encode(out, context)
    }
}

impl<'bytes, C> Decode<'bytes, C> for Inboxes {
    fn decode(input: &mut Decoder<'bytes>, context: &mut C) -> Result<Self, decode::Error> {
        Ok(Self { used: Arc::new(Vec::from_iter(BTreeMap::<SiteId, Shared>::decode(input, context)?)) })
    }
}

/// Copied on write, since an entry changes only a few of those that the last view has.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
struct Shared(#[cbor(n(0), with = "adapter")] Arc<Inbox>);

/// What has come from one other writer.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Inbox {
    #[n(0)]
    pub stream_id: Option<StreamId>,
    #[n(1)]
    pub received: StreamNumber,
    #[n(2)]
    pub promises: Promises,
    /// How far the writer's time may be ahead of this site's.
    #[n(50)]
    pub time_lead: Option<std::time::Duration>,
    /// By lane: the position of the last update that has come.
    #[n(3)]
    pub(super) last_update: [Position; 2],
    /// A reseed brings rows without their history, so no read may run strictly between these two positions.
    #[n(4)]
    pub gap: Option<(Position, Position)>,
    /// Nor before this, which is where the gaps that no longer matter ended.
    #[n(5)]
    pub floor: Position,
    /// The last chunk of a reseed that is under way.
    #[n(6)]
    pub reseed: Option<ReseedProgress>,
    /// What came with it, for as long as the reseed could go on from there.
    #[n(52)]
    pub bookmark: Option<Box<Bookmark>>,
    /// The fences that its chunks have brought so far.
    #[n(7)]
    pub reseed_fences: Option<Vec<Fence>>,
    /// The newest version that any reseed has brought.
    #[cbor(n(8), default)]
    pub(super) newest_reseeded: Position,
    /// Whether the writer has been removed while it had prepared rows here, or before it brought the rows of a change, or lost ones.
    #[cbor(n(9), default)]
    lacks_prepared: bool,
    /// This site's part of the rows of the writer's changes of the schema that it has adopted, until the stream brings them.
    /// If the writer is lost first, they are taken from here. Otherwise a table that a change has copied would be empty.
    #[cbor(n(10), with = "adapter", default)]
    pub rows_due: Arc<Vec<Update>>,
    /// In which the record `received` was made, unless a reseed stood in for that.
    #[n(11)]
    pub tenure: Option<Tenure>,
    /// Of `received` and `tenure`.
    #[n(28)]
    pub stamp: Option<Stamp>,
    /// Likewise.
    #[n(51)]
    pub idle: Option<Box<Idle>>,
    #[cbor(n(15), default)]
    earlier_tenures: EarlierTenures,
    /// The last record that is known to have brought all that it had for the copies which a change drops here. The writer leaves
    /// those out once it has settled, which may be before this site does.
    #[cbor(n(16), default)]
    pub(super) received_of_dropped: StreamNumber,
    /// What `last_update` was at that record, once a later one has come. Since format 11.
    #[n(40)]
    pub(super) last_update_of_dropped: Option<[Position; 2]>,
    /// See [`StreamEnd::has_settled`].
    #[cbor(n(17), default)]
    has_settled: bool,
    /// When the newest packet was sent of those that have come since the switch, if that drops any copy here.
    #[n(18)]
    pub(super) newest_packet: Option<(Term, Moment)>,
    /// What this site had of the writer's rows as its heir, if the writer was lost during its handover.
    #[n(20)]
    pub(super) inheritance: Option<Inheritance>,
    #[cbor(n(25), with = "adapter", default)]
    pub(super) ledger: Arc<Ledger>,
    /// Until a reseed from the start has ended.
    #[n(29)]
    pub(super) lost_rows: Option<Box<LostRows>>,
    /// Counts the reseed chunks that this process has seen. Only a difference between two of its frontiers means anything.
    #[cbor(skip)]
    pub reseed_chunks: u64,
}

/// All the rows of a site that was handing them over to this one.
#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct Inheritance {
    /// Whether the stream has caught up with the fill. Until then the copy may have part of a transaction.
    #[n(0)]
    pub is_clean: bool,
}

/// The site has gone back to disks from before a change of placement, and lacks rows that the stream will not bring again.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub(super) struct LostRows {
    /// The copies of which it has nothing at all.
    #[n(0)]
    pub unfilled: BTreeSet<(LayoutId, OwnerId)>,
    /// The same, once the writer has been removed. No reseed will come then, and the retirement says what may be read.
    #[n(1)]
    pub at_removal: Option<PartSet>,
}

static UNUSED: LazyLock<Inbox> = LazyLock::new(Inbox::default);

impl Inbox {
    pub(super) fn receive_through(&mut self, through: StreamNumber, tenure: Option<Tenure>, stamp: Option<Stamp>) {
        // The reseed has become needless, and its pieces are discarded.
        self.bookmark.take_if(|_| self.reseed.is_none_or(|chunk| chunk.base <= through));
        // What this site logs in the writer's name has neither, and must not erase the stamp of a reseed.
        let says_more = self.tenure.is_none() && (tenure.is_some() || stamp.is_some());
        if through > self.received || through == self.received && says_more {
            if let Some(ended) = self.tenure.filter(|&ended| Some(ended) != tenure) {
                self.earlier_tenures.rotate_right(1);
                self.earlier_tenures[0] = Some((ended.0, self.received.0));
            }
            (self.received, self.tenure, self.stamp, self.idle) = (through, tenure, stamp, None);
        }
    }

    /// Whether the copies lack rows at every position, whatever the marks and fences say.
    pub fn has_lost_rows(&self) -> bool {
        self.lost_rows.as_ref().is_some_and(|it| it.at_removal.is_none())
    }

    /// See [`LostRows::unfilled`].
    pub fn unfilled(&self) -> Option<&BTreeSet<(LayoutId, OwnerId)>> {
        self.lost_rows.as_ref().map(|it| &it.unfilled)
    }

    /// Whether the writer's update at `position` has come, as far as its stream shows.
    pub fn has_had(&self, position: Position) -> bool {
        let lane = position.lane();
        position <= self.last_update[lane as usize].max(Position::end_of(self.promises.marks.of_lane(lane)))
            && self.promises.prepared.as_ref().is_none_or(|rows| rows.position != position)
    }

    /// Whether an update at or after `position`, in its lane, has come.
    pub fn has_passed(&self, position: Position) -> bool {
        position <= self.last_update[position.lane() as usize]
    }

    /// By lane: how far [`Self::has_had`] holds.
    pub(super) fn heard_through(&self) -> [Position; 2] {
        let mark = |lane| Position::end_of(self.promises.marks.of_lane(lane));
        [Lane::Early, Lane::Late].map(|lane| self.last_update[lane as usize].max(mark(lane)))
    }

    pub fn newest_version(&self) -> Position {
        self.last_update.into_iter().fold(self.newest_reseeded, Position::max)
    }

    /// How far the stream has got. That is final once its writer has been removed.
    pub(super) fn stream_end(&self, inheritance: Option<Inheritance>, format: Format) -> StreamEnd {
        #[cfg(debug_assertions)]
        if crate::Mistake::TakeCopiesForEqual.is_planted() {
            return StreamEnd::NOTHING;
        }
        let is_ahead = self.reseed.is_some() || inheritance.is_some_and(|it| !it.is_clean);
        let has_later_rows = (is_ahead && format >= Format::TWELVE).then_some(true);
        // Its place in the stream says nothing of what it has.
        if let Some(lost) = &self.lost_rows {
            let (last_updates, has_settled) = (LastUpdates(Some([Position::MIN; 2])), self.has_settled);
            return StreamEnd {
                is_clean: false,
                unfilled: lost.at_removal,
                has_later_rows,
                last_updates,
                has_settled,
                ..StreamEnd::NOTHING
            };
        }
        let lacks_prepared = self.lacks_prepared || self.promises.prepared.is_some() || !self.rows_due.is_empty();
        let is_clean = !is_ahead && !lacks_prepared;
        let tenure = self.tenure.map(|tenure| tenure.0);
        let (earlier_tenures, record_of_dropped) = (self.earlier_tenures, self.received_of_dropped.0);
        let (is_filled, has_settled) = (inheritance.is_some(), self.has_settled);
        StreamEnd {
            record: self.received.0,
            is_clean,
            is_filled,
            tenure,
            earlier_tenures,
            record_of_dropped,
            last_updates_of_dropped: LastUpdates(self.last_update_of_dropped),
            has_settled,
            last_updates: LastUpdates((format >= Format::ELEVEN).then_some(self.last_update)),
            unfilled: None,
            has_later_rows,
        }
    }

    /// Forgets the rows that were due and have come with `updates`, or with anything else from a writer that is still there.
    pub(super) fn settle_rows_due(&mut self, is_removed: bool, updates: impl Iterator<Item = Position> + Clone) {
        if self.rows_due.is_empty() {
            return;
        }
        // They do not follow on from the end of the stream, so the copy may have part of a transaction that is lost.
        self.lacks_prepared |= is_removed;
        let has_come = |due| updates.clone().any(|position| position == due) || !is_removed && self.has_had(due);
        if self.rows_due.iter().any(|rows| has_come(rows.position)) {
            self.rows_due = Arc::new(self.rows_due.iter().filter(|rows| !has_come(rows.position)).cloned().collect());
        }
    }

    /// The writer has been removed. Nothing more will come, so its promises hold up no read. The gaps in its rows remain.
    fn close(&mut self, loss: Option<&tidemark_base::Loss>) {
        #[cfg(debug_assertions)]
        if crate::Mistake::KeepLostFences.is_planted() {
            return;
        }
        self.lacks_prepared |= std::mem::take(&mut self.promises).prepared.is_some();
        if let Some(LostRows { unfilled, at_removal }) = self.lost_rows.as_deref_mut() {
            at_removal.get_or_insert_with(|| loss.map(|loss| PartSet::of(loss, unfilled)).unwrap_or_default());
        }
        (self.reseed_fences, self.bookmark) = (None, None);
    }

    /// If `at` is in a gap that a reseed left, the last position before the gap.
    pub fn exact_before(&self, at: Position) -> Option<Position> {
        if at < self.floor || self.has_lost_rows() {
            return Some(Position::MIN);
        }
        self.gap.filter(|&(from, to)| from < at && at < to).map(|(from, _)| from)
    }
}

impl Inboxes {
    pub fn get(&self, writer: SiteId) -> &Inbox {
        self.place_of(writer).map_or_else(|_| &*UNUSED, |place| &self.used[place].1.0)
    }

    /// Whether anything has come from `writer`.
    pub fn has(&self, writer: SiteId) -> bool {
        self.place_of(writer).is_ok()
    }

    pub fn get_mut(&mut self, writer: SiteId) -> &mut Inbox {
        let (found, used) = (self.place_of(writer), Arc::make_mut(&mut self.used));
        let place = found.unwrap_or_else(|place| {
            used.insert(place, (writer, Shared::default()));
            place
        });
        Arc::make_mut(&mut used[place].1.0)
    }

    fn place_of(&self, writer: SiteId) -> Result<usize, usize> {
        self.used.binary_search_by_key(&writer, |&(other, _)| other)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Inbox> {
        self.used.iter().map(|(_, it)| &*it.0)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Inbox> {
        self.by_writer_mut().map(|(_, inbox)| inbox)
    }

    fn by_writer_mut(&mut self) -> impl Iterator<Item = (&SiteId, &mut Inbox)> {
        Arc::make_mut(&mut self.used).iter_mut().map(|(writer, it)| (&*writer, Arc::make_mut(&mut it.0)))
    }

    /// Closes those of the sites that have been removed, and forgets those of the sites whose joining has been undone.
    pub(super) fn adopt(&mut self, next: &Placement, stage: Stage, site: SiteId) {
        for (_, inbox) in self.by_writer_mut().filter(|(writer, _)| next.has_site(**writer)) {
            (inbox.has_settled, inbox.newest_packet) = (stage != Stage::Switch, None);
            // No writer can have settled yet.
            if stage == Stage::Switch {
                (inbox.received_of_dropped, inbox.last_update_of_dropped) = (inbox.received, None);
            }
        }
        for (&writer, inbox) in self.by_writer_mut().filter(|(_, inbox)| !inbox.rows_due.is_empty()) {
            let is_due = |fragment| is_due(next, writer, site, fragment, inbox);
            let parts = inbox.rows_due.iter().filter_map(|rows| rows.part_in(is_due));
            inbox.rows_due = Arc::new(parts.collect());
        }
        Arc::make_mut(&mut self.used).retain(|&(writer, _)| next.has_site(writer) || next.is_retired(writer));
        for (&writer, inbox) in self.by_writer_mut().filter(|(writer, _)| next.is_removed(**writer)) {
            inbox.close(next.spec().losses().find(|loss| loss.site == writer));
        }
    }

    /// `site` adopts `change`. Its rows cannot have come yet, since no packet is taken ahead of its schema. But a new copy
    /// may have been filled with them.
    pub(super) fn expect_rows(&mut self, placement: &Placement, site: SiteId, change: &SchemaChange) {
        let (writer, rows) = (change.origin, change.rows.as_ref().filter(|_| change.origin != site));
        let is_due = |fragment| is_due(placement, writer, site, fragment, self.get(writer));
        let Some(part) = rows.and_then(|rows| rows.part_in(is_due)) else { return };
        let inbox = self.get_mut(writer);
        if placement.is_removed(writer) || !inbox.has_had(part.position) {
            Arc::make_mut(&mut inbox.rows_due).push(part);
        }
    }

    pub fn by_writer(&self) -> impl Iterator<Item = (SiteId, &Inbox)> {
        self.used.iter().map(|(writer, inbox)| (*writer, &*inbox.0))
    }

    /// The writers that have a fence here.
    pub fn fencing(&self) -> impl Iterator<Item = SiteId> {
        self.by_writer().filter(|(_, inbox)| !inbox.promises.fences.is_empty()).map(|(writer, _)| writer)
    }
}

/// Whether `site` needs what `writer` has written to `fragment`. Once a lost writer's rows are being gathered, it is too late.
fn is_due(placement: &Placement, writer: SiteId, site: SiteId, fragment: Fragment, inbox: &Inbox) -> bool {
    let is_inherited = inbox.inheritance.is_some() && placement.writers(fragment.owner) == [site];
    match placement.has_site(writer) {
        true => placement.receives(site, fragment),
        false => {
            let has_copy = placement.held_before_loss(site, fragment) || placement.is_leftover(site, fragment);
            placement.is_sealed_site(writer) && (is_inherited || has_copy)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stamp_of_a_reseed_stays_until_the_writer_sends_another() {
        let mut inbox = Inbox::default();
        inbox.receive_through(StreamNumber(5), None, Some(Stamp(1)));
        inbox.receive_through(StreamNumber(5), None, None);
        assert_eq!(inbox.stamp, Some(Stamp(1)));
        inbox.receive_through(StreamNumber(5), Some(Tenure(9)), Some(Stamp(2)));
        assert_eq!((inbox.tenure, inbox.stamp), (Some(Tenure(9)), Some(Stamp(2))));
    }
}
