//! The part of this site's stream that some holder may still need.
//!
//! Records live in the store. They go once every holder that they concern has confirmed them, or, at the size limit,
//! regardless; a holder that is cut short like that is noted, and must be reseeded.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use smallvec::SmallVec;
use tidemark_base::{Direction, Fragment, Placement, Position, SiteId};
use tidemark_wire::event::GarbageCollection;
use tidemark_wire::message::Progress;
use tidemark_wire::promises::Marks;
use tidemark_wire::stream::{Idle, Item, Notice, Record, Stamp, StreamKey, StreamNumber, Tenure};

use crate::codec::{decode, encode};
use crate::context::Context;
use crate::{DiskError, RecordWrite, Store};

/// A holder that has been away for more elections than this is not checked for a fork.
const TENURES_MAX: usize = 256;
const COMMITS_AT_ELECTIONS_MAX: usize = 8;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Outbox {
    #[n(0)]
    pub last: StreamNumber,
    /// Records up to and including this one are gone.
    #[n(1)]
    pub trimmed: StreamNumber,
    #[n(2)]
    pub holders: BTreeMap<SiteId, Holder>,
    /// The kept records, in runs that are trimmed whole.
    #[n(3)]
    segments: VecDeque<Segment>,
    /// The latest tenures that made any records, each with the number of its first. The last may have made none yet.
    #[cbor(n(4), default)]
    tenures: VecDeque<(StreamNumber, Tenure)>,
    /// With the first record that was made under it, or 0 if the site was founded with it.
    #[n(5)]
    key: Option<(StreamKey, StreamNumber)>,
    /// From format 13 on.
    #[n(6)]
    idle: Option<Idle>,
    /// What [`Idle::last_commit`] was when the latest tenures began. A site that has gone back begins one.
    #[n(7)]
    commits_at_elections: Option<VecDeque<Position>>,
}

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct Holder {
    /// The last record with anything for it.
    #[n(0)]
    pub addressed: StreamNumber,
    /// The last number that it confirmed, as of the last garbage collection.
    #[n(1)]
    pub confirmed: StreamNumber,
    /// It needs nothing up to here. Past `confirmed` when the records in between were not for it.
    #[n(2)]
    pub needless: StreamNumber,
    /// Whether it may hold fences for this site.
    #[n(3)]
    pub has_fences: bool,
    #[n(4)]
    pub cut_short: Option<CutShort>,
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(crate) struct CutShort {
    /// A holder that has less than this cannot go on from the stream.
    #[n(0)]
    pub through: StreamNumber,
    /// It has all that this site committed before this position.
    #[n(1)]
    pub since: Position,
}

#[derive(Clone, Debug, Encode, Decode)]
struct Segment {
    #[n(0)]
    last: StreamNumber,
    #[n(1)]
    bytes: u64,
    /// Nothing in it is before this.
    #[n(2)]
    since: Position,
    #[n(3)]
    is_open: bool,
}

impl Outbox {
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }

    pub fn begin_tenure(&mut self, tenure: Tenure) {
        self.tenures.pop_back_if(|(first, _)| *first > self.last);
        if self.tenures.len() == TENURES_MAX {
            self.tenures.pop_front();
        }
        self.tenures.push_back((StreamNumber(self.last.0 + 1), tenure));
        if let Some(Idle { last_commit, .. }) = self.idle {
            let commits = self.commits_at_elections.get_or_insert_default();
            commits.retain(|&it| it != last_commit);
            commits.push_front(last_commit);
            commits.truncate(COMMITS_AT_ELECTIONS_MAX);
        }
    }

    /// The site's `present` stands for all its earlier commits.
    pub fn begin_noting_idleness(&mut self, present: Position) {
        if self.idle.is_none() {
            self.idle = Some(Idle { after: self.last, tenure: self.tenure_of(self.last), last_commit: present });
        }
    }

    /// The site has been given rows to write, which no other site would send it again. So its next record proves more than it holds.
    pub fn note_inheritance(&mut self) {
        if let Some(idle) = &mut self.idle {
            (idle.after, idle.tenure) = (StreamNumber(self.last.0 + 1), self.tenures.back().map(|&(_, tenure)| tenure));
        }
    }

    /// For a packet that goes `through` this record.
    pub fn idle_at(&self, through: StreamNumber) -> Option<Idle> {
        self.idle.filter(|idle| idle.after < through)
    }

    /// Whether the site has all that it had when it said this, be it on disks that it has since lost.
    pub fn has_all_before(&self, said: &Idle) -> bool {
        let own = self.idle.iter().map(|it| &it.last_commit).chain(self.commits_at_elections.iter().flatten());
        said.after <= self.last && !self.is_forked(said.after, said.tenure) && { own }.any(|&it| it == said.last_commit)
    }

    /// In which the record `number` was made, if that is still known. Two streams that agree on this agree up to there.
    pub fn tenure_of(&self, number: StreamNumber) -> Option<Tenure> {
        self.tenures.iter().rfind(|(first, _)| *first <= number).map(|&(_, tenure)| tenure)
    }

    /// Whether a holder's record `number` is another than this site's. A site that has gone back may have made as many records again.
    pub fn is_forked(&self, number: StreamNumber, tenure: Option<Tenure>) -> bool {
        number <= self.last && tenure.zip(self.tenure_of(number)).is_some_and(|(theirs, ours)| theirs != ours)
    }

    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// The first one stays.
    pub fn take_key(&mut self, key: StreamKey, is_from_start: bool) {
        self.key.get_or_insert((key, StreamNumber(if is_from_start { 0 } else { self.last.0 + 1 })));
    }

    pub fn stamp(&self, context: &Context, number: StreamNumber, tenure: Option<Tenure>) -> Option<Stamp> {
        let ((key, _), (_, notary)) = self.key.as_ref().zip(context.notary.as_ref())?;
        Some(Stamp(notary.stamp(&key.0, &encode(&(number, tenure)))))
    }

    /// Whether `holder` tells of a record that this site never made, on these disks or on later ones.
    ///
    /// A site that is back on disks from before its key draws another. So this is known only of a holder that has had a record
    /// under the present one.
    pub fn is_made_up(&self, context: &Context, holder: SiteId, progress: &Progress) -> bool {
        let confirmed = self.holders.get(&holder).map(|it| it.confirmed).unwrap_or_default();
        self.key.is_some_and(|(_, first)| first <= confirmed)
            && self.stamp(context, progress.accepted, progress.tenure).is_some_and(|it| Some(it) != progress.stamp)
    }

    /// Whether `holder` lacks records that it has confirmed, if it has the stream only `through` this number.
    pub fn has_gone_back(&self, holder: SiteId, through: StreamNumber) -> bool {
        self.holders.get(&holder).is_some_and(|it| through < it.confirmed.min(it.addressed))
    }

    /// A deletion from this position on may yet have to be told to a holder by a reseed.
    pub fn unsettled_from(&self) -> Position {
        let cut_short = self.holders.values().filter_map(|holder| Some(holder.cut_short?.since));
        cut_short.chain(self.segments.front().map(|segment| segment.since)).min().unwrap_or(Position::MAX)
    }

    /// Adds a record of whatever in `items` concerns another site. `since` is the site's present before them.
    pub fn append(
        &mut self,
        placement: &Placement,
        site: SiteId,
        since: Position,
        mut items: Vec<Item>,
        marks: Marks,
        writes: &mut Vec<RecordWrite>,
    ) -> Option<Record> {
        let number = StreamNumber(self.last.0 + 1);
        // A busy site's updates are nearly all of the same few fragments, and one of those may have very many holders.
        let mut seen = SmallVec::<[(Fragment, bool); 8]>::new();
        let mut owe_holders = |outbox: &mut Self, fragment| match seen.iter().find(|(other, _)| *other == fragment) {
            Some(&(_, has_holders)) => has_holders,
            None => {
                let has_holders = outbox.owe_holders(placement, site, fragment, number);
                seen.truncate(seen.inline_size() - 1);
                seen.push((fragment, has_holders));
                has_holders
            }
        };
        if let Some(idle) = &mut self.idle
            && let Some(Item::Update(update)) =
                items.iter().rfind(|it| matches!(it, Item::Update(it) if !it.is_empty()))
        {
            idle.last_commit = update.position;
        }
        items.retain_mut(|item| self.address(item, number, &mut owe_holders));
        if items.is_empty() {
            return None;
        }
        if let Some(idle) = &mut self.idle
            && !items.iter().all(|it| matches!(it, Item::Notice { notice: Notice::FeedEnds(_), .. }))
        {
            (idle.after, idle.tenure) = (number, self.tenures.back().map(|&(_, tenure)| tenure));
        }
        self.last = number;
        let record = Record { number, items, marks };
        let value = encode(&record);
        if !self.segments.back().is_some_and(|segment| segment.is_open) {
            self.segments.push_back(Segment { last: number, bytes: 0, since, is_open: true });
        }
        let segment = self.segments.back_mut().expect("one was just opened");
        (segment.last, segment.bytes) = (number, segment.bytes + value.len() as u64);
        writes.push(RecordWrite::Put { key: key(number), value });
        Some(record)
    }

    pub fn collect_garbage(&mut self, collection: &GarbageCollection, writes: &mut Vec<RecordWrite>) {
        for &(site, confirmed) in &collection.confirmed {
            let holder = self.holders.entry(site).or_default();
            holder.confirmed = holder.confirmed.max(confirmed);
            holder.needless = holder.needless.max(confirmed);
            holder.cut_short.take_if(|cut| cut.through <= confirmed);
        }
        let before = self.trimmed;
        while let Some(&Segment { last, since, .. }) = self.segments.front() {
            // The newest segment is spared, since a healthy holder has had no time to take the end of it.
            let is_over_limit = self.bytes() > collection.stream_bytes_max && last < self.last;
            let needs = |holder: &Holder| holder.needless < holder.addressed.min(last);
            if !is_over_limit && self.holders.values().any(needs) {
                break;
            }
            for holder in self.holders.values_mut().filter(|holder| needs(holder)) {
                let since = holder.cut_short.map_or(since, |cut| cut.since);
                holder.cut_short = Some(CutShort { through: holder.addressed.min(last), since });
            }
            self.segments.pop_front();
            self.trimmed = last;
        }
        if self.trimmed > before {
            writes.push(RecordWrite::DeleteRange { start: key(before), end: key(StreamNumber(self.trimmed.0 + 1)) });
        }
        // Short segments while holders keep up, so that little is kept; a bounded number of long ones in an outage.
        let are_few = self.segments.len() < 8;
        if let Some(segment) = self.segments.back_mut() {
            segment.is_open &= !are_few && segment.bytes < collection.stream_bytes_max / 128;
        }
    }

    /// Reads the records that follow `after` from the store, until they come to `bytes_max`.
    pub fn read(store: &dyn Store, after: StreamNumber, bytes_max: usize) -> Result<Vec<Record>, DiskError> {
        let (mut values, mut bytes) = (Vec::new(), 0);
        let (start, end) = (key(StreamNumber(after.0 + 1)), key(StreamNumber(u64::MAX)));
        store.records(&start, &end, Direction::Forward, &mut |_, value| {
            bytes += value.len();
            values.push(value);
            if bytes < bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        let records = values.iter().map(|value| decode(value)).collect::<Result<Vec<Record>, _>>()?;
        if records.is_empty() || records.iter().zip(after.0 + 1..).any(|(record, number)| record.number.0 != number) {
            return Err(DiskError::Corrupt(format!("the stream has a hole after {after:?}")));
        }
        Ok(records)
    }

    /// Notes who `item` is for, drops the writes that are for nobody, and says whether anything is left.
    fn address(
        &mut self,
        item: &mut Item,
        number: StreamNumber,
        mut owe_holders: impl FnMut(&mut Self, Fragment) -> bool,
    ) -> bool {
        match item {
            Item::Notice { to, notice, .. } => {
                for &site in to.iter() {
                    let holder = self.owe(site, number);
                    match notice {
                        Notice::Ask { .. } | Notice::Announce { .. } => holder.has_fences = true,
                        Notice::LiftAll => holder.has_fences = false,
                        _ => {}
                    }
                }
                !to.is_empty()
            }
            Item::Update(update) => {
                update.writes.retain(|write| owe_holders(self, Fragment::of(&write.key)));
                update.retain_staged(|fragment| owe_holders(self, fragment));
                !update.is_empty()
            }
            Item::Piece { piece, .. } => owe_holders(self, piece.fragment()),
            Item::Discard { fragments, .. } => {
                fragments.retain(|&fragment| owe_holders(self, fragment));
                !fragments.is_empty()
            }
        }
    }

    /// Says whether `fragment` has any holder but `site`.
    fn owe_holders(&mut self, placement: &Placement, site: SiteId, fragment: Fragment, number: StreamNumber) -> bool {
        let audience = &placement.holding(site, fragment).expect("a site holds what it writes").audience;
        for &holder in audience {
            self.owe(holder, number);
        }
        !audience.is_empty()
    }

    fn owe(&mut self, site: SiteId, number: StreamNumber) -> &mut Holder {
        let holder = self.holders.entry(site).or_default();
        if holder.addressed <= holder.needless {
            holder.needless = StreamNumber(number.0 - 1);
        }
        holder.addressed = number;
        holder
    }
}

fn key(number: StreamNumber) -> Bytes {
    [&b"o"[..], &number.0.to_be_bytes()].concat().into()
}
