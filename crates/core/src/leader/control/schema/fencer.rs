//! A site's part in fencing the catalog keys that its next change writes, at every site and at itself.
//!
//! A site has one request at a time. Each has a higher id than the last and takes its place, and one with no keys withdraws it.
//! So the holders need no order among the messages. **A request is replaced only while nothing is prepared**, because a prepared
//! change may be decided at any time, and relies on its fence until each site has adopted it.
//!
//! Before it asks, the site makes sure that all the others answer. So a change that is refused for want of one site
//! does not hold up the writers at the rest. For the same reason it withdraws a request that some site is slow to grant, as one
//! with a full disk is, and asks again only when that site has answered something else than a ping.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{Moment, SiteId, Span, Stage, Tick};
use tidemark_wire::promises::FenceId;
use tidemark_wire::schema::{CatalogFence, ChangeNumber, Content, Report};

use super::demand::Demand;
use crate::Term;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::site::SchemaState;

pub(in crate::leader) struct Fencer {
    next_id: FenceId,
    /// The sites that have answered since a transaction began to wait for a fence.
    answered: BTreeSet<SiteId>,
    /// The sites that have let a request go ungranted and have not answered since, and how many requests have gone so.
    doubted: BTreeSet<SiteId>,
    failures: u32,
    /// All that follows is about the change after this one.
    adopted: ChangeNumber,
    request: Option<Request>,
    /// The sites that have reported a fence of this site's which it no longer wants.
    stale: BTreeSet<SiteId>,
    /// When each site may next be asked again.
    repeat_at: BTreeMap<SiteId, Moment>,
    renew_at: Moment,
}

struct Request {
    fence: CatalogFence,
    made: Moment,
    /// For each site that has granted it, the last tick before its start.
    grants: BTreeMap<SiteId, Tick>,
}

/// The sites that must grant a fence: all that may be serving clients, now or before they next hear from this one.
pub(in crate::leader) fn holders(context: &Context) -> impl Iterator<Item = SiteId> {
    // While this site is at the switch, one that retires with it may still be a stage behind.
    let is_idle = |site| context.placement().is_retired(site) && context.stage() != Stage::Switch;
    context.placement().sites().filter(move |&site| !is_idle(site))
}

impl Fencer {
    pub(super) fn new(term: Term, adopted: ChangeNumber) -> Self {
        let (answered, doubted, failures, stale, repeat_at, renew_at) = Default::default();
        Self {
            next_id: FenceId { term, serial: 0 },
            answered,
            doubted,
            failures,
            adopted,
            request: None,
            stale,
            repeat_at,
            renew_at,
        }
    }

    /// The fence, once every site has granted it, and the tick above which it has started everywhere.
    pub fn granted(&self, context: &Context, pending: &SchemaState) -> Option<(&CatalogFence, Tick)> {
        let Request { fence, grants, .. } = self.request.as_ref().filter(|_| self.adopted == pending.adopted)?;
        let start = holders(context).try_fold(Tick(0), |tick, site| Some(tick.max(*grants.get(&site)?)))?;
        Some((fence, start))
    }

    pub(super) fn is_everyone_here(&self, context: &Context, now: Moment, contacts: &Contacts) -> bool {
        holders(context).all(|site| self.is_here(context, now, contacts, site))
    }

    pub(super) fn hear(&mut self, site: SiteId, adopted: ChangeNumber, report: &Report) {
        self.answered.insert(site);
        self.doubted.remove(&site);
        let Some((id, start)) = report.fence.filter(|_| adopted == self.adopted) else { return };
        match &mut self.request {
            Some(request) if request.fence.id == id => drop(request.grants.insert(site, start)),
            _ => drop(self.stale.insert(site)),
        }
    }

    /// Returns what is to be sent, perhaps to this site itself. The log must have committed every change that `pending` has adopted.
    pub(super) fn poll(
        &mut self,
        context: &Context,
        now: Moment,
        (demand, has_ballot): (&Demand, bool),
        pending: &SchemaState,
        contacts: &Contacts,
    ) -> Vec<(SiteId, Content)> {
        if self.adopted < pending.adopted {
            (self.adopted, self.request, self.stale, self.repeat_at) = (pending.adopted, None, [].into(), [].into());
        }
        if !demand.fence {
            (self.answered, self.failures) = Default::default();
        }
        let (mut messages, has_own_fence) = (Vec::new(), pending.fence_of(context.site).is_some());
        if pending.prepared.is_none() {
            let is_of_use = |it: &Request| demand.keys.iter().any(|keys| it.fence.covers(keys));
            self.request.take_if(|it| !is_of_use(it));
            self.give_up_if_overdue(context, now, contacts);
            if let Some(keys) = demand.keys.first()
                && self.request.is_none()
                && has_ballot
                && self.is_everyone_here(context, now, contacts)
            {
                self.request =
                    Some(Request { fence: self.new_fence(keys.clone()), made: now, grants: BTreeMap::new() });
                self.repeat_at.clear();
            }
            if self.request.is_none() && (has_own_fence || !self.stale.is_empty()) {
                let withdrawal = self.new_fence([].into());
                let sites = context.placement().sites().filter(|site| has_own_fence || self.stale.contains(site));
                messages.extend(sites.map(|site| (site, Content::Fence(withdrawal.clone()))));
            }
            if demand.fence {
                self.ask(context, now, contacts, &mut messages);
            }
        }
        self.stale.clear();
        let is_at_work = self.request.is_some() || pending.prepared.is_some() && has_own_fence;
        if is_at_work && now >= self.renew_at {
            self.renew_at = now + context.tuning.timeouts.heartbeat;
            // A site that is heard but cannot hear must let the others finish without it.
            let voters = pending.voters(context.placement());
            if voters.iter().filter(|&&site| !contacts.is_silent(now, site)).count() > voters.len() / 2 {
                messages.extend(holders(context).filter(|&site| site != context.site).map(|it| (it, Content::Renew)));
            }
        }
        messages
    }

    fn give_up_if_overdue(&mut self, context: &Context, now: Moment, contacts: &Contacts) {
        let Some(Request { made, grants, .. }) = &self.request else { return };
        // It grows, so that a site whose log is merely slow gets there in the end.
        let patience = context.tuning.timeouts.wait_max / 2 * (1 + self.failures);
        let round_trip = |site| contacts.round_trip(site).unwrap_or(context.plan.round_trip(context.site, site));
        let is_late = |site: &SiteId| !grants.contains_key(site) && now.since(*made) > patience + round_trip(*site);
        let late: Vec<_> = holders(context).filter(|&site| site != context.site).filter(is_late).collect();
        if !late.is_empty() {
            self.doubted.extend(late);
            (self.request, self.failures) = (None, self.failures + 1);
        }
    }

    /// Asks each site for a sign of life, or for its grant, unless it was asked a moment ago.
    fn ask(&mut self, context: &Context, now: Moment, contacts: &Contacts, messages: &mut Vec<(SiteId, Content)>) {
        for site in holders(context) {
            let content = match &self.request {
                _ if self.repeat_at.get(&site).is_some_and(|&at| now < at) => continue,
                Some(request) if !request.grants.contains_key(&site) => Content::Fence(request.fence.clone()),
                None if !self.is_here(context, now, contacts, site) => Content::Solicit(None),
                _ => continue,
            };
            self.repeat_at.insert(site, now + 3 * context.tuning.timeouts.heartbeat);
            messages.push((site, content));
        }
    }

    fn is_here(&self, context: &Context, now: Moment, contacts: &Contacts, site: SiteId) -> bool {
        let has_answered = self.answered.contains(&site) || contacts.was_reachable_at(now, site);
        site == context.site || has_answered && !contacts.is_silent(now, site) && !self.doubted.contains(&site)
    }

    fn new_fence(&mut self, keys: Arc<[Span]>) -> CatalogFence {
        self.next_id.serial += 1;
        CatalogFence { id: self.next_id, keys }
    }
}
