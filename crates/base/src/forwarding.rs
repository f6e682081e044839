//! Which sites may send an owner transactions that write its rows, and where those run.
//!
//! The sender goes by this to choose a site. That site goes by its own plan, for each row that is written, so nothing rests on
//! the sender's word.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Fragment, Holding, LayoutId, OwnerId, Placement, Plan, SiteId};

/// `[accepts_writes]` in the cluster file: by owner, the sites that may send it writes.
pub type AcceptedWrites = BTreeMap<String, BTreeSet<String>>;

impl Plan {
    pub fn accepts_writes(&self, owner: OwnerId, from: SiteId) -> bool {
        let senders = self.settings.accepts_writes.as_ref().and_then(|all| all.get(self.placement.owner_name(owner)));
        senders.is_some_and(|senders| senders.contains(self.placement.site_name(from)))
    }

    /// Whether `from` may send writes to any owner.
    pub fn forwards_writes(&self, from: SiteId) -> bool {
        let mut lines = self.settings.accepts_writes.iter().flat_map(BTreeMap::values);
        lines.any(|senders| senders.contains(self.placement.site_name(from)))
    }

    /// Where a transaction from `from` runs if it writes `fragment`. None if that is not another site's, or is not accepted.
    ///
    /// A group's rows go to the same member from everywhere and under any order, so that a repeat finds its request id.
    pub fn destination(&self, from: SiteId, fragment: Fragment) -> Option<SiteId> {
        let writers = self.placement.writers(fragment.owner);
        if !fragment.is_users() || !self.accepts_writes(fragment.owner, from) || writers.contains(&from) {
            return None;
        }
        let can_write = |site| self.placement.holding(site, fragment).is_some_and(Holding::is_writable);
        writers.iter().copied().min_by_key(|&site| (!can_write(site), site))
    }

    /// The other sites that write the rows of some owner to which `from` may send writes.
    pub fn destinations(&self, from: SiteId) -> BTreeSet<SiteId> {
        let owners = self.settings.accepts_writes.iter().flat_map(BTreeMap::keys);
        let owners = owners.filter_map(|name| self.placement.owner_named(name));
        owners.filter_map(|owner| self.destination(from, Fragment::private(owner))).collect()
    }

    /// Whether `site` writes the rows of any owner to which `from` may send writes.
    pub fn runs_writes_from(&self, site: SiteId, from: SiteId) -> bool {
        let mut written = self.placement.owners().filter(|&owner| self.placement.writers(owner).contains(&site));
        written.any(|owner| self.accepts_writes(owner, from))
    }
}

impl Placement {
    /// What to tell a client at `from` whose write of `owner`'s rows is not accepted.
    pub fn how_to_accept_writes(&self, owner: OwnerId, from: SiteId) -> String {
        let (owner, from) = (self.owner_name(owner), self.site_name(from));
        format!("To write them from here, add `{owner} = [\"{from}\"]` under [accepts_writes] in the cluster file.")
    }
}

impl Fragment {
    /// Whether it has rows or index entries of a user's table.
    pub fn is_users(self) -> bool {
        self.table.layout >= LayoutId::PRIVATE
    }
}
