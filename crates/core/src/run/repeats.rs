//! What a run finds out about earlier tries of its request.
//!
//! Two members of a group must not both write its rows under one id, even if they share no row. So such a write fences its id's
//! [`request_id_key`] beside its rows, and reads that key too. By the two rules, the one at the later position then commits only once
//! the other has arrived. Nothing is stored under that key, so the write keeps a [`Lookout`] until it commits.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_base::{
    Access, ClusterView, Fate, Fragment, Keys, LayoutId, Mode, OwnerId, Placement, Position, Provenance, SiteId, Stop,
    Trace,
};

use super::{FirstTry, GET_UNITS, Lookout, Run, request_id_key};
use crate::rules::Read;

impl Run<'_> {
    /// The id with this key has a `record`, which was written at `position`.
    pub(super) fn note_first_try(&mut self, id_key: &[u8], position: Position, record: &[u8]) -> Result<(), Stop> {
        let is_own = self.placement().is_committer(self.site(), position) && !self.is_restored(id_key)?;
        let provenance = Provenance::of(record);
        let mut first = FirstTry { position, parts: provenance.map(|it| it.parts), is_own };
        if let Some(other) = self.repeats.take() {
            first.position = position.max(other.position);
            first.parts = first.parts.zip(other.parts).map(|(own, others)| &own | &others);
            first.is_own |= other.is_own;
        }
        self.repeats = Some(first);
        Ok(())
    }

    /// Those in which it may have come upon a write of its first try.
    pub(super) fn fragments_seen(&self) -> impl Iterator<Item = Fragment> {
        self.reads.fragments().chain(self.glimpses.iter().copied())
    }

    fn is_restored(&mut self, id_key: &[u8]) -> Result<bool, Stop> {
        let everywhere = Fragment::receipts((LayoutId::HOME, Fragment::of(id_key).owner));
        Ok(self.receipt_in(everywhere, id_key)?.is_some_and(|(_, it)| it.parts.is_empty()))
    }

    /// See [`Access::uses_elsewhere`].
    ///
    /// The look needs no read rule of its own. A receipt comes with its rows, so a run that has seen a write of the first try finds it. And no
    /// site is sent to an heir before that has all that was committed ahead of the fence.
    pub(super) fn find_uses_elsewhere(
        &mut self,
        id_key: &[u8],
        earlier: &[Fragment],
    ) -> Result<Vec<(SiteId, Trace)>, Stop> {
        let (placement, site) = (self.rows.placement, self.site());
        let ids_of = |home: SiteId| Fragment::requests(placement.owner_of(home));
        let key_at = |home| ids_of(home).key(&id_key[Fragment::BYTES..]);
        let mut uses = Vec::new();
        let passing = placement.homes_written_by(site).filter(|&it| self.is_foreign(it));
        for home in Vec::from_iter(passing.filter(|&it| placement.receives(site, ids_of(it)))) {
            self.spend(GET_UNITS)?;
            let version = self.rows.get(&key_at(home), Position::MAX).map_err(|error| self.fail(error))?;
            let trace = |position, record| Trace { position, record, outline: Default::default(), fate: Fate::Kept };
            uses.extend(version.and_then(|it| Some((home, trace(it.position, it.value?)))));
        }
        let is_shared =
            |it: &Fragment| it.table.layout >= LayoutId::PRIVATE && may_have_had_others(placement, it.owner);
        // A repeat that sees what its first try wrote at one owner may go on to write at another.
        let may_be_written = |it: &Fragment| match placement.writers(it.owner).contains(&site) {
            true => is_shared(it),
            false => it.is_users() && self.destination_of(*it).is_some(),
        };
        let earlier = earlier.iter().copied().filter(|&it| self.view.context.holding(it).is_some());
        let read = self.fragments_seen().chain(earlier);
        let owners = BTreeSet::from_iter(read.filter(may_be_written).map(|it| it.owner));
        let hash = *self.lookout.hash.get_or_insert_with(|| hash_of(&id_key[Fragment::BYTES..]));
        for owner in owners {
            let found = self.uses_among_rows_of(owner, id_key)?;
            if placement.writers(owner).len() > 1 && self.writes.fragments().any(|it| it.owner == owner) {
                let positions = found.iter().map(|it| it.1.position).collect();
                self.lookout.seen.push((Bytes::copy_from_slice(id_key), owner, positions));
                self.read_request_id_keys(owner, hash);
            }
            uses.extend(found);
        }
        self.lookout.uses += uses.len();
        Ok(uses)
    }

    /// Whether the run that has kept this `lookout` would find other uses now.
    pub(crate) fn has_news_for(&mut self, lookout: &Lookout) -> bool {
        lookout.seen.iter().any(|(id_key, group, seen)| {
            let uses = self.uses_among_rows_of(*group, id_key);
            !uses.is_ok_and(|uses| uses.iter().map(|it| &it.1.position).eq(seen))
        })
    }

    /// One in each of the group's tables that it has read whole rows of, and so waits for in any case.
    fn read_request_id_keys(&mut self, group: OwnerId, hash: u64) {
        let read = self.reads.iter().filter(|it| it.summary.is_none()).map(|it| it.keys.fragment());
        for fragment in BTreeSet::from_iter(read.filter(|it| it.owner == group)) {
            request_id_key(self.rows.placement, fragment, hash)
                .inspect(|it| self.reads.push(Read::whole(Keys::One(it))));
        }
    }

    /// The tries that have written the rows of `owner` at sites that this one does not answer for. An id from a backup does not say
    /// where it wrote, so that of another member, or of a former member's heir, may be one.
    fn uses_among_rows_of(&mut self, owner: OwnerId, id_key: &[u8]) -> Result<Vec<(SiteId, Trace)>, Stop> {
        let (placement, frontier, mut uses) = (self.rows.placement, self.frontier, Vec::new());
        let key_at = |home| Fragment::requests(placement.owner_of(home)).key(&id_key[Fragment::BYTES..]);
        for &home in placement.authors(owner) {
            if !self.is_foreign(home) {
                continue;
            }
            for receipts in frontier.receipts_from(home).filter(|it| it.placed_as().1 == owner) {
                let found = self.receipt_in(receipts, &key_at(home))?.filter(|(_, it)| !it.has_written_nothing());
                uses.extend(found.map(|(position, it)| (home, it.trace(position, Fate::Kept))));
            }
        }
        let members = self.possible_authors(owner)?.into_iter();
        let keepers =
            members.flat_map(|home| placement.writers(placement.owner_of(home)).iter().copied().chain([home]));
        for home in BTreeSet::from_iter(keepers.filter(|&it| self.is_foreign(it))) {
            let everywhere = Fragment::receipts((LayoutId::HOME, placement.owner_of(home)));
            let found = self.receipt_in(everywhere, &key_at(home))?.filter(|(_, it)| it.is_of_restored());
            uses.extend(found.map(|(position, it)| (home, it.trace(position, Fate::Kept))));
        }
        Ok(uses)
    }

    /// None if no other site can have written the rows of `owner`. Otherwise those that are known to have, and for a group any that it may
    /// have had before a restore.
    fn possible_authors(&mut self, owner: OwnerId) -> Result<Vec<SiteId>, Stop> {
        let (placement, frontier) = (self.rows.placement, self.frontier);
        let mut authors = Vec::from_iter(placement.authors(owner).iter().copied());
        if placement.is_group(owner) {
            authors.extend(placement.retired_before_founding());
            for home in placement.owners().filter(|&it| !placement.is_group(it)) {
                let (site, everywhere) = (SiteId(home.0), Fragment::receipts((LayoutId::HOME, home)));
                let may_have_restored =
                    frontier.changes.is_restored() || frontier.receipts_from(site).any(|it| it == everywhere);
                if may_have_restored
                    && self.receipt_in(everywhere, &placement.former_members_id(home, owner))?.is_some()
                {
                    authors.push(site);
                }
            }
        }
        Ok(if authors.len() > 1 { authors } else { Vec::new() })
    }

    fn is_foreign(&self, home: SiteId) -> bool {
        let ids = Fragment::requests(self.placement().owner_of(home));
        self.placement().holding(self.site(), ids).is_none_or(|it| it.mode != Mode::Own)
    }
}

fn may_have_had_others(placement: &Placement, owner: OwnerId) -> bool {
    placement.is_group(owner) || placement.authors(owner).len() > 1
}

/// FNV-1a. Two ids with one hash only wait for each other.
fn hash_of(id: &[u8]) -> u64 {
    id.iter().fold(0xcbf2_9ce4_8422_2325, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3))
}
