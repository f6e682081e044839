//! Receipts, by which the heir of a lost site tells what has become of a request.
//!
//! A transaction's rows go to different sites, by layout and owner, and each such *part* may outlive its writer or not. So a commit
//! under a request id leaves a receipt in each part, which lists all of them. A receipt is [placed like the rows](Fragment::receipts)
//! of its part. Whatever streams, reseeds, fills or gathers those takes it along, and so it is in a copy exactly if they are.
//! Only an unfinished reseed can have a receipt without its rows, and a [`Cut`] tells of that.
//!
//! Some effects can outlive a site in no rows that its heir gets: a change of the schema, a write to a group that has other members,
//! and whatever came from a backup. Their receipts go with the site's [`LayoutId::HOME`] rows, which every site holds.
//!
//! So does that of a referral, whose write is another owner's.
//!
//! A backup has no use for a receipt's parts, which speak of this cluster's copies. It keeps the id alone, with an empty record. That
//! gives way to the id's own row, and otherwise leaves the request in doubt.
//!
//! A store keeps most of them in [bales](crate::bale), and makes rows of them when its site comes to look them up.
//!
//! Receipts are under neither rule, since while their writer can commit they are read only to [refuse a repeat](super::repeats).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{
    Access, ClusterView, Cut, Direction, Doubt, Fate, Fragment, LayoutId, Operation, OwnerId, Position, Provenance,
    RequestRecord, SiteId, Span, Stop, Trace, TracedRequest, adapter,
};
use tidemark_wire::stream::Write;

use super::memo::Scan;
use super::{Discipline, GET_UNITS, Run, SCANNED_ROW_UNITS};
use crate::Stack;
use crate::codec::{decode, encode};

/// Receipts stay in the commit record, also of a large update. So only this much of an id's record goes into all of them.
const RECORD_BYTES_MAX: usize = 64 << 10;
/// How many receipts are read for one page of ids.
const PAGE_ROWS: usize = 2048;

#[derive(Encode, Decode)]
pub(super) struct Receipt {
    #[n(0)]
    pub parts: BTreeSet<(LayoutId, OwnerId)>,
    /// All of the id's record, its header in full or in brief, or nothing.
    #[cbor(n(1), with = "adapter")]
    pub record: Bytes,
    /// In place of a record: see [`RequestRecord::outline`].
    #[cbor(n(2), with = "minicbor::bytes")]
    pub outline: Option<Vec<u8>>,
}

impl Receipt {
    /// A standby has these, for their answers.
    pub fn has_written_nothing(&self) -> bool {
        self.parts.is_empty() && !self.is_of_restored()
    }

    pub fn is_of_restored(&self) -> bool {
        self.parts.is_empty() && self.record.is_empty() && self.outline.is_none()
    }

    pub fn trace(&self, position: Position, fate: Fate) -> Trace {
        Trace { position, record: self.record.clone(), outline: self.outline.clone().unwrap_or_default().into(), fate }
    }
}

/// Its key and value. It says only that the id was used, so an heir that lacks the id's own row is in doubt.
pub(crate) fn receipt_for_restored(id_key: &[u8]) -> (Bytes, Bytes) {
    let key = Fragment::receipts((LayoutId::HOME, Fragment::of(id_key).owner)).receipt_key(id_key);
    (key, encode(&Receipt { parts: BTreeSet::new(), record: Bytes::new(), outline: None }))
}

pub(super) fn receipt_for_referral(id_key: &[u8], referral: Bytes) -> Write {
    let key = Fragment::receipts((LayoutId::HOME, Fragment::of(id_key).owner)).receipt_key(&as_referral(id_key));
    let value = encode(&Receipt { parts: BTreeSet::new(), record: referral, outline: None });
    Write { key, operation: Operation::Insert, number: 1, value }
}

/// It has the form of an id of a role that does not exist, so whatever lists ids passes it over, in every release.
fn as_referral(id_key: &[u8]) -> Bytes {
    Fragment::of(id_key).key(&[&u32::MAX.to_be_bytes(), &id_key[Fragment::BYTES..], &[0]].concat())
}

impl Run<'_> {
    /// See [`Access::inherited_referral`].
    pub(super) fn referral_by_receipt(&mut self, id_key: &[u8]) -> Result<Option<Bytes>, Stop> {
        let everywhere = Fragment::receipts((LayoutId::HOME, Fragment::of(id_key).owner));
        Ok(self.receipt_in(everywhere, &as_referral(id_key))?.map(|(_, it)| it.record))
    }

    pub(super) fn own_provenance(&self) -> Provenance {
        let written = self.writes.fragments().filter(|it| it.table.layout != LayoutId::REQUESTS);
        Provenance { site: self.site(), parts: written.map(Fragment::placed_as).collect(), position: None, doubt: None }
    }

    /// See [`Access::fate_of_restored`]. An id loses its provenance once a backup has brought back all that the copies lacked.
    pub(super) fn judge_restored(
        &mut self,
        id_key: &[u8],
        provenance @ Provenance { site, parts, position, .. }: &Provenance,
    ) -> Result<Fate, Stop> {
        let (placement, home) = (self.rows.placement, OwnerId(site.0));
        if placement.is_sealed_site(*site) {
            return Err(Stop::Withheld(Fragment::private(home)));
        }
        let id_key = Fragment::requests(home).key(&id_key[Fragment::BYTES..]);
        // The rows may have outlived their writer, and have been lost with its heir.
        let cuts_of = |part| placement.owners().filter_map(move |it| placement.cut(SiteId(it.0), part));
        // There are none before the gathering, or before format 11.
        let has_cuts = parts.iter().any(|&part| cuts_of(part).next().is_some());
        for &part in parts {
            let rows = Fragment::any_of(part);
            let may_yet_come = provenance.is_unsettled() && placement.withheld(rows).is_some();
            let doubt = || if may_yet_come { Err(Stop::Withheld(rows)) } else { Ok(Fate::InDoubt) };
            if provenance.doubt == Some(Doubt::UntilLoaded) && (!has_cuts || cuts_of(part).any(|it| !it.has_copy)) {
                return doubt();
            }
            let may_lack = |cut: &Cut| !position.is_some_and(|it| cut.covers(it));
            let Some(cut) = placement.cut(*site, part).filter(may_lack) else { continue };
            let receipt = self.receipt_in(Fragment::receipts(part), &id_key)?;
            if receipt.is_none_or(|(position, _)| cut.is_torn && !cut.covers(position)) {
                return doubt();
            }
        }
        Ok(Fate::Kept)
    }

    /// For the writes so far, by rising key.
    pub(super) fn receipts_for(
        &self,
        RequestRecord { key, value, header_bytes, brief_header, outline }: &RequestRecord,
    ) -> Vec<Write> {
        let Provenance { parts, .. } = self.own_provenance();
        // Answers may show any of the site's rows, so they go only to a standby, which holds all of those.
        let private = Fragment::private(Fragment::of(key).owner);
        let at_standby = (!self.view.context.holders_of_rows(private).is_empty()).then(|| private.placed_as());
        let (placement, everywhere) = (self.rows.placement, (LayoutId::HOME, private.owner));
        let of_rows = parts.iter().copied().filter(|it| it.0 != LayoutId::SCHEMA);
        let of_schema = self.writes.changes_schema().then_some(everywhere);
        let places = BTreeSet::from_iter(of_rows.clone().chain(at_standby).chain(of_schema));
        // Its own id has yet to be written, so these are ids that it restores.
        let restored = self.writes.within(Fragment::of(key));
        let mut receipts = BTreeMap::from_iter(restored.map(|(id_key, ..)| receipt_for_restored(id_key)));
        let mut leave = |place, record: Bytes| {
            let receipt = Receipt { parts: parts.clone(), outline: record.is_empty().then(outline), record };
            receipts.insert(Fragment::receipts(place).receipt_key(key), encode(&receipt));
        };
        let may_pass_heir_by = |part: (LayoutId, OwnerId)| {
            placement.writers(part.1).len() > 1
                && self.view.context.holders_of_rows(Fragment::receipts(part)).len() + 1 < placement.sites().count()
        };
        if of_rows.clone().any(may_pass_heir_by) {
            leave(everywhere, Bytes::new());
        }
        for &place in &places {
            let brief = brief_header.as_ref().filter(|_| !self.is_compared_elsewhere(place.1));
            let record = match () {
                () if Some(place) == at_standby && value.len() <= RECORD_BYTES_MAX => value.clone(),
                () if header_bytes * places.len() > RECORD_BYTES_MAX => Bytes::new(),
                () => brief.map_or_else(|| value.slice(..header_bytes), Bytes::clone),
            };
            leave(place, record);
        }
        receipts.into_iter().map(|(key, value)| Write { key, operation: Operation::Insert, number: 1, value }).collect()
    }

    /// Whether other sites may compare their own requests with those that write the rows of `owner` here. They may well use the same ids
    /// for different ones.
    fn is_compared_elsewhere(&self, owner: OwnerId) -> bool {
        let plan = &self.view.context.plan;
        let is_open = plan.settings.accepts_writes.iter().any(|it| it.contains_key(plan.placement.owner_name(owner)));
        plan.placement.writers(owner).len() > 1 || is_open || plan.forwards_writes(self.site())
    }

    /// See [`Access::trace_request`].
    pub(super) fn trace(&mut self, id_key: &[u8]) -> Result<Option<Trace>, Stop> {
        let (frontier, home) = (self.frontier, Fragment::of(id_key).owner);
        let mut found = Vec::new();
        // Those with which a restored site began have come in no stream.
        let everywhere = Fragment::receipts((LayoutId::HOME, home));
        for receipts in frontier.receipts_from(SiteId(home.0)).filter(|&it| it != everywhere).chain([everywhere]) {
            found.extend(self.receipt_in(receipts, id_key)?.map(|(position, it)| (position, receipts.placed_as(), it)));
        }
        let Some(&(position, _, ref receipt)) = found.iter().max_by_key(|(at, _, it)| (*at, it.record.len())) else {
            return Ok(None);
        };
        let placement = self.placement();
        let mut concerned = receipt.parts.iter().map(|it| it.1).chain([home]).map(Fragment::private);
        if let Some(sealed) = concerned.find(|&it| placement.is_sealed(it)) {
            return Err(Stop::Withheld(sealed));
        }
        let fate_of = |&part: &(LayoutId, OwnerId)| {
            let beyond = placement.cut(SiteId(home.0), part).filter(|cut| !cut.covers(position));
            let is_here = found.iter().any(|it| (it.0, it.1) == (position, part));
            let is_held = self.view.context.holding(Fragment::receipts(part)).is_some();
            match beyond {
                // A majority has decided it.
                _ if part.0 == LayoutId::SCHEMA => Fate::Kept,
                Some(cut) if is_here && cut.is_torn => Fate::InDoubt,
                _ if is_here => Fate::Kept,
                Some(_) if is_held => Fate::Lost,
                Some(_) => Fate::InDoubt,
                // The rows outlived their writer. If they were lost later, a backup may have brought them back.
                None if is_held => Fate::InDoubt,
                None => Fate::Kept,
            }
        };
        let fate =
            receipt.parts.iter().map(fate_of).reduce(|one, other| if one == other { one } else { Fate::InDoubt });
        Ok(Some(receipt.trace(position, fate.unwrap_or(Fate::Kept))))
    }

    /// See [`Access::traceable_requests`].
    pub(super) fn ids_with_receipts(&mut self, after: &[u8]) -> Result<Vec<TracedRequest>, Stop> {
        let (placement, site, home) = (self.rows.placement, self.site(), Fragment::of(after).owner);
        let (issuer, everywhere) = (SiteId(home.0), Fragment::receipts((LayoutId::HOME, home)));
        if issuer == site || !placement.is_retired(issuer) && !self.away.contains(&issuer) {
            return Ok(Vec::new());
        }
        let is_saved = |&it: &Fragment| {
            placement.writers(it.owner).contains(&site)
                || self.has_kept(it)
                || placement.is_left_to_copies(it, &self.away)
        };
        let saved = self.frontier.receipts_from(issuer).filter(is_saved);
        let fragments = BTreeSet::from_iter(saved.chain([everywhere]).filter(|&it| self.holds(it)));
        let stacks = fragments.iter().map(|&fragment| Stack { fragment, issuer });
        let baled = self.baled_ids(stacks.clone(), &after[Fragment::BYTES..])?;
        if !baled.is_empty() {
            return Ok(baled);
        }
        let traced = |key: Bytes| TracedRequest { place: key.slice(Fragment::BYTES..), key };
        let mut after = Bytes::copy_from_slice(after);
        loop {
            // Beyond the first of the pages' ends, some fragment has yet to be read.
            let (mut ids, mut ends) = (BTreeSet::new(), BTreeSet::new());
            for stack in stacks.clone() {
                let start = Bytes::from([&stack.fragment.receipt_key(&after)[..], &[0]].concat());
                let mut span = Span { start: start.max(stack.bales().end), ..stack.span() };
                while !span.is_empty() {
                    let limit = PAGE_ROWS.div_ceil(fragments.len());
                    let page =
                        self.committed_page(&Scan { span: span.clone(), direction: Direction::Forward, limit })?;
                    self.spend(GET_UNITS + SCANNED_ROW_UNITS * page.versions.len() as u32)?;
                    let from = self.view.retention.requests_from;
                    let live = page.versions.iter().filter(|(_, it)| it.value.is_some() && it.position >= from);
                    ids.extend(live.filter_map(|(key, _)| Fragment::id_of_receipt(key)));
                    span.start = page.covered.end;
                    if let Some((last, _)) = page.versions.last().filter(|_| !span.is_empty()) {
                        ends.extend(Fragment::id_of_receipt(last));
                        break;
                    }
                }
            }
            let Some(end) = ends.pop_first() else { return Ok(ids.into_iter().map(traced).collect()) };
            ids.retain(|id| *id <= end);
            if !ids.is_empty() {
                return Ok(ids.into_iter().map(traced).collect());
            }
            after = end;
        }
    }

    pub(super) fn receipt_in(
        &mut self,
        receipts: Fragment,
        id_key: &[u8],
    ) -> Result<Option<(Position, Receipt)>, Stop> {
        self.spend(GET_UNITS)?;
        let at = if self.discipline == Discipline::Snapshot { self.at } else { Position::MAX };
        let key = receipts.receipt_key(id_key);
        let baled = self.baled_receipt(&key, at)?;
        let row = self.rows.get(&key, at).map_err(|error| self.fail(error))?;
        let version = baled.into_iter().chain(row).max_by_key(|it| it.position);
        // The store removes those that have expired one by one.
        let version = version.filter(|it| it.position >= self.view.retention.requests_from);
        let Some((position, value)) = version.and_then(|it| Some((it.position, it.value?))) else { return Ok(None) };
        self.newest_seen = self.newest_seen.max(position);
        decode(&value).map(|receipt| Some((position, receipt))).map_err(|error| self.fail(error))
    }
}
