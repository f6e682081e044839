//! What is different for a run whose client is at one site, and whose writes are another's.
//!
//! At the owner, it may write only the rows that its sender may send writes for, its claims and notifications, and the record of its request id.
//! That is checked here, below SQL, for each key.
//!
//! At the client's site, a snapshot may **rehearse** it: that keeps the writes back as any block's, on top of this site's copy.
//! It commits nothing, and the owner checks every answer. So it may use report copies.

use std::collections::BTreeSet;

use tidemark_base::{ClusterView, Fragment, Holding, LayoutId, Mode, SiteId, Stop};

use super::{Run, Usage};

impl<'a> Run<'a> {
    /// Whether the client's site may have `fragment` written at another.
    pub(super) fn client_may_write(&self, fragment: Fragment) -> bool {
        let (plan, client) = (&self.view.context.plan, self.client_site());
        let is_granted =
            || plan.accepts_writes(fragment.owner, client) || plan.placement.writers(fragment.owner).contains(&client);
        // These go with the rows of whichever owner it has been sent here for.
        fragment.table.goes_with_rows()
            || fragment.table.layout == LayoutId::REQUESTS
            || fragment.is_users() && is_granted()
    }

    pub(super) fn destination_of(&self, fragment: Fragment) -> Option<SiteId> {
        let (plan, client) = (&self.view.context.plan, self.client_site());
        match plan.placement.writers(fragment.owner).contains(&client) {
            true => (client != self.writing_site()).then_some(client),
            false => plan.destination(client, fragment),
        }
    }

    /// See [`tidemark_base::Access::other_destinations`].
    pub(super) fn destinations_of_reads(&self) -> Vec<SiteId> {
        let is_idle = || self.forwarded_from.is_none() && self.writes.is_empty();
        if self.view.context.plan.settings.accepts_writes.is_none() || !is_idle() {
            return Vec::new();
        }
        BTreeSet::from_iter(self.fragments_seen().filter_map(|it| self.destination_of(it))).into_iter().collect()
    }

    /// For a rehearsal of what `site` will run. Both must hold the rows, and that one for its writers.
    pub(super) fn readable_in_rehearsal(&mut self, site: SiteId, fragment: Fragment) -> Result<&'a Holding, Stop> {
        let placement = self.view.context.placement();
        let is_checkable = placement.holding(site, fragment).is_some_and(|it| it.mode != Mode::Report);
        let holding = self.view.context.holding(fragment).filter(|_| is_checkable && self.withheld(fragment).is_none());
        self.usage = Usage::Writes;
        self.has_strayed |= placement.writers(fragment.owner) != [site];
        holding.ok_or(Stop::NotHeld(fragment))
    }

    pub(super) fn writable_in_rehearsal(&self, site: SiteId, fragment: Fragment) -> Result<&'a Holding, Stop> {
        let is_its_own = self.view.context.placement().holding(site, fragment).is_some_and(Holding::is_writable);
        let holding = self.view.context.holding(fragment).filter(|_| is_its_own && self.client_may_write(fragment));
        holding.ok_or(Stop::NotOwned(fragment))
    }
}
