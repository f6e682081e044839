//! What a site's log has settled about the control log: the changes that it has adopted, its vote on the next, the fences that it
//! has granted for the next, and its own transaction that is waiting to become the next. `leader/control/schema/mod.rs` explains the protocol.
//!
//! The catalog's rows are stored like any others. Each change is also kept whole, as a record, for sites that lack it. Memory
//! has only the last few whole, and of the others what tells them apart.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Direction, Keys, Placement, Position, SiteId, Tick};
use tidemark_wire::change::Decree;
use tidemark_wire::promises::FenceId;
use tidemark_wire::schema::{Attested, CatalogFence, ChangeNumber, SchemaChange, SchemaEvent, Vote};
use tidemark_wire::stream::{Update, Write};

use super::Course;
use crate::codec::{decode, encode};
use crate::{DiskError, RecordWrite, Store};

/// How much of the latest changes is kept whole in memory, besides the very last.
const WHOLE_BYTES_MAX: usize = 256 << 10;
const WHOLE_CHANGES_MAX: usize = 4;

#[derive(Clone, Debug, Default, Encode, Decode)]
pub(crate) struct SchemaState {
    #[n(0)]
    pub adopted: ChangeNumber,
    /// Above this tick, the site runs nothing under an older schema.
    #[n(1)]
    pub adopted_by: Tick,
    #[n(2)]
    pub vote: Vote,
    /// This site's proposal for the next change, and the rows that commit with it.
    #[n(3)]
    pub prepared: Option<(Attested, Update)>,
    /// When the client of its last proposal ceases to wait.
    #[n(12)]
    pub timeout_at: Option<Tick>,
    /// Each site's latest fence for the next change, with the last tick before its start. A withdrawal is kept too, so that a
    /// request which comes late cannot bring the fence back.
    #[cbor(n(4), default)]
    fences: BTreeMap<SiteId, (CatalogFence, Tick)>,
    /// The sites that have lost the right to change the schema, and when. Each is forgotten with the first later change, or
    /// with the first decree that shows that every site has taken that step.
    #[cbor(n(5), default)]
    demoted: BTreeMap<SiteId, Tick>,
    /// See [`tidemark_base::ClusterView::upgraded_at`]. A member that runs d35c3701 does not note a migration here.
    #[n(13)]
    pub upgraded_at: Option<Tick>,
    /// The format in which the site was founded, or to which it was migrated.
    #[n(10)]
    first_format: Option<tidemark_base::Format>,
    /// Every adopted change. Their positions rise, but for those that are void.
    #[cbor(skip)]
    log: Arc<Vec<Attested>>,
    /// How many of them, from the first, have lost their writes and their signature. And the size of the rest.
    #[cbor(skip)]
    abridged: usize,
    #[cbor(skip)]
    whole_bytes: usize,
    #[cbor(skip)]
    pub course: Course,
}

impl SchemaState {
    pub(super) fn begin_in(&mut self, format: Option<tidemark_base::Format>) {
        self.first_format = format;
        self.course.format = self.course.format.max(format.unwrap_or_default());
    }

    /// Reads back the changes, which the saved state only counts. Replaying the log will add any later ones.
    pub fn load(&mut self, store: &dyn Store) -> Result<(), DiskError> {
        let (end, mut decoded) = (key(self.adopted.next()), Ok(()));
        store.records(&key(ChangeNumber(1)), &end, Direction::Forward, &mut |_, value| {
            decoded = decode(&value).map(|decided| self.append(decided));
            if decoded.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        decoded?;
        self.begin_in(self.first_format);
        if self.log.len() as u64 != self.adopted.0 {
            return Err(DiskError::Corrupt(format!("the store lacks some of {} schema changes", self.adopted.0)));
        }
        Ok(())
    }

    /// `reached` is the last tick at which anything may have run on the strength of the schema so far.
    pub fn apply(&mut self, event: &SchemaEvent, reached: Tick) {
        match event {
            SchemaEvent::Prepare { proposal, rows, timeout_at } => {
                self.timeout_at = *timeout_at;
                assert!(self.may_be_next(&proposal.change), "a proposal follows the last change that was adopted");
                let earlier = self.prepared.replace((proposal.clone(), rows.clone()));
                assert!(earlier.is_none(), "a site has one proposal at a time");
            }
            SchemaEvent::Promise(ballot) | SchemaEvent::Accept(ballot, _) => {
                assert!(self.vote.promised <= Some(*ballot), "a site keeps its promise to a higher ballot");
                self.vote.promised = Some(*ballot);
                if let SchemaEvent::Accept(_, proposal) = event {
                    self.vote.accepted = Some((*ballot, proposal.clone()));
                }
            }
            SchemaEvent::Adopt(decided) => {
                assert!(self.may_be_next(&decided.change), "changes are adopted in order, and none is skipped");
                if decided.change.decree.as_ref().is_some_and(|decree| self.course.is_forward(decree)) {
                    self.demoted.clear();
                }
                if let Some(Decree::Format(format)) = decided.change.decree
                    && (format == tidemark_base::Format::TWELVE || self.upgraded_at == Some(Tick::MAX))
                {
                    self.upgraded_at = Some(reached);
                }
                self.append(decided.clone());
                (self.adopted, self.adopted_by) = (decided.change.number, reached);
                (self.vote, self.prepared, self.fences) = (Vote::default(), None, BTreeMap::new());
                self.demoted.retain(|_, at| *at >= decided.change.position().tick);
            }
            SchemaEvent::Fence(origin, fence) => {
                let earlier = self.fences.insert(*origin, (fence.clone(), reached));
                assert!(earlier.is_none_or(|(it, _)| it.id < fence.id), "a fence is replaced only by a later one");
            }
            SchemaEvent::Demote(site) => drop(self.demoted.insert(*site, reached)),
        }
    }

    /// The fences that stand, each with the site that asked for it and the last tick before its start.
    pub fn fences(&self) -> impl Iterator<Item = (SiteId, &CatalogFence, Tick)> {
        let standing = self.fences.iter().filter(|(_, (fence, _))| !fence.keys.is_empty());
        standing.map(|(&origin, (fence, start))| (origin, fence, *start))
    }

    pub fn fence_of(&self, origin: SiteId) -> Option<(&CatalogFence, Tick)> {
        self.fences.get(&origin).filter(|(fence, _)| !fence.keys.is_empty()).map(|(fence, start)| (fence, *start))
    }

    /// The id of each site's latest request for the next change, withdrawals included.
    pub fn fence_ids(&self) -> impl Iterator<Item = (SiteId, FenceId)> {
        self.fences.iter().map(|(&origin, (fence, _))| (origin, fence.id))
    }

    /// **The read rule for the catalog.** `None` if the site has every fenced change to `keys` that is below `at`. Otherwise the
    /// site whose fence is in the way, and the last tick at which they may be read.
    pub fn obstacle(&self, keys: Keys, at: Position) -> Option<(SiteId, Tick)> {
        #[cfg(debug_assertions)]
        if crate::Mistake::IgnoreCatalogFence.is_planted() {
            return None;
        }
        let in_the_way = self.fences().filter(|&(_, fence, start)| start < at.tick && fence.overlaps(keys));
        in_the_way.map(|(origin, _, start)| (origin, start)).min_by_key(|&(_, start)| start)
    }

    /// Whether `site` may have proposed or decided a change that this site has yet to adopt, before it lost the right to.
    pub fn was_demoted(&self, site: SiteId) -> bool {
        self.demoted.contains_key(&site)
    }

    /// What uses up the next number, and changes nothing but what `decree` says. A site votes from the switch that adds it until
    /// the switch at which it hands over, or until its removal.
    pub fn void(&self, origin: SiteId, placement: &Placement, decree: Option<Decree>) -> SchemaChange {
        let catalog = Update::whole(self.last_position(), Vec::new());
        let in_force = decree.as_ref().and_then(|decree| self.course.in_force_after(decree));
        let voters = in_force.map_or_else(|| self.voters(placement), |plan| plan.placement.sites_in_service());
        SchemaChange { number: self.adopted.next(), origin, catalog, voters, rows: None, decree }
    }

    /// Whether the first change is a restored catalog, which alone is from before the first tick.
    pub fn is_restored(&self) -> bool {
        let first = self.log.first().map(|first| first.change.position());
        first.is_some_and(|position| position > Position::MIN && position.tick == Position::MIN.tick)
    }

    pub fn last(&self) -> Option<&SchemaChange> {
        self.log.last().map(|last| &*last.change)
    }

    pub fn last_position(&self) -> Position {
        self.last().map_or(Position::MIN, SchemaChange::position)
    }

    /// Whether `position` is that of a change which has yet to be adopted. Passing its position does not bring it.
    pub fn lacks(&self, position: Position) -> bool {
        position.is_prepared() && position > self.last_position()
    }

    pub fn may_be_next(&self, change: &SchemaChange) -> bool {
        let (position, last) = (change.position(), self.last_position());
        change.number == self.adopted.next()
            && if change.is_void() { position == last } else { position > last }
            && change.decree.iter().all(|decree| self.course.may_be_next(decree))
    }

    /// The sites of which a majority decides the next change. The last change names them, so all sites agree on them.
    pub fn voters(&self, placement: &Placement) -> Vec<SiteId> {
        self.last().map_or_else(|| placement.founders(), |last| last.voters.clone())
    }

    /// The last change that a transaction at `position` sees here. It is never a void one.
    pub fn in_force_at(&self, position: Position) -> ChangeNumber {
        let seen = &self.log[..self.log.partition_point(|it| it.change.position() <= position)];
        // A void change has the position of the one before it.
        let last = seen.last().map(|it| it.change.position()).filter(|&last| last > Position::MIN);
        ChangeNumber(last.map_or(0, |last| seen.partition_point(|it| it.change.position() < last) as u64 + 1))
    }

    /// The older ones are abridged. See [`Self::make_whole`].
    pub fn after(&self, number: ChangeNumber) -> &[Attested] {
        self.log.get(number.0.min(self.adopted.0) as usize..).unwrap_or_default()
    }

    /// Makes consecutive `changes` fit to be sent. If the first is abridged, they are replaced by as many as `store` has by now,
    /// until those come to `bytes_max`.
    pub fn make_whole(
        &self,
        changes: &mut Vec<Attested>,
        store: &dyn Store,
        bytes_max: usize,
    ) -> Result<(), DiskError> {
        let first = changes.first().map(|it| it.change.number).filter(|first| first.0 <= self.abridged as u64);
        let Some(first) = first else { return Ok(()) };
        let (mut values, mut bytes) = (Vec::new(), 0);
        store.records(&key(first), &key(self.adopted.next()), Direction::Forward, &mut |_, value| {
            bytes += value.len();
            values.push(value);
            if bytes < bytes_max { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        *changes = values.iter().map(|value| decode(value)).collect::<Result<_, _>>()?;
        Ok(())
    }

    fn append(&mut self, decided: Attested) {
        if let Some(decree) = &decided.change.decree {
            self.course.append(decided.change.origin, decree);
        }
        let log = Arc::make_mut(&mut self.log);
        while self.whole_bytes > WHOLE_BYTES_MAX || log.len() - self.abridged > WHOLE_CHANGES_MAX {
            let oldest = &mut log[self.abridged];
            (self.abridged, self.whole_bytes) = (self.abridged + 1, self.whole_bytes - weight(oldest));
            // One empty write shows that it had any.
            let blank = |write: &Write| Write { key: Bytes::new(), value: Bytes::new(), ..*write };
            let writes = oldest.change.catalog.writes.iter().take(1).map(blank).collect();
            let catalog = Update::whole(oldest.change.position(), writes);
            let change = SchemaChange { catalog, rows: None, decree: None, ..SchemaChange::clone(&oldest.change) };
            *oldest = Attested { change: Arc::new(change), signature: None };
        }
        self.whole_bytes += weight(&decided);
        log.push(decided);
    }
}

fn weight(decided: &Attested) -> usize {
    decided.change.bytes() + decided.signature.as_ref().map_or(0, |signature| signature.bytes.len())
}

pub(super) fn record_of(decided: &Attested) -> RecordWrite {
    RecordWrite::Put { key: key(decided.change.number), value: encode(decided) }
}

fn key(number: ChangeNumber) -> Bytes {
    [&b"d"[..], &number.0.to_be_bytes()].concat().into()
}
