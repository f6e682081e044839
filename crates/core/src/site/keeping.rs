//! Which site gives the cluster's advisory locks. Only a site's log says so, since a node may be restarted with another file.
//!
//! No site switches before all have reached the fence. So one that loses the role gives it up at the fence, and one that gains it
//! takes it at the switch, or once the last to have it has been retired. To name another site is always safe.

use minicbor::{Decode, Encode};
use tidemark_base::{Keeper, PlacementSpec, Settings, SiteId, Stage};
use tidemark_wire::change::Step;

use crate::context::Context;

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Keeping {
    #[n(0)]
    last: Option<SiteId>,
    /// Rises whenever `last` changes.
    #[n(1)]
    turn: u32,
    /// Whether the role may be on its way from `last` to another.
    #[n(2)]
    is_moving: bool,
}

/// Migration tools take a lock and then change the schema, so it is a site that may. Ids stay as they are when sites are added or put
/// in another order.
pub(crate) fn choose_keeper(spec: &PlacementSpec, settings: &Settings) -> Option<SiteId> {
    let in_service = spec.sites.iter().map(|(name, _)| name).filter(|&name| !spec.heirs.contains_key(name));
    let best = in_service.map(|name| (!settings.admin_sites.contains(name), spec.ids.owners[name])).min();
    best.map(|(_, id)| SiteId(id))
}

impl Keeping {
    pub fn keeper(&self) -> Option<Keeper> {
        self.last.filter(|_| !self.is_moving).map(|site| Keeper { site, turn: self.turn })
    }

    /// False until the site's first leader has said whom its file names.
    pub fn has_begun(&self) -> bool {
        self.last.is_some()
    }

    pub(super) fn begin(&mut self, keeper: SiteId) {
        self.last.get_or_insert(keeper);
    }

    /// It goes by the change as it was logged, and not by the context's plans, which an edited file can alter.
    pub fn adopt(&mut self, next: &Context) {
        let Some((change, Step { stage, .. })) = next.change.clone() else { return };
        let in_force = if stage < Stage::Switch { &change.old } else { &change.new };
        let [wanted, coming] = [in_force, &change.new].map(|plan| choose_keeper(&plan.placement, plan.settings()));
        let PlacementSpec { heirs, ids, .. } = &in_force.placement;
        let is_retired = |site: SiteId| heirs.keys().any(|name| ids.owners.get(name) == Some(&site.0));
        let may_name = wanted != Some(next.site) || stage == Stage::Switch || self.last.is_none_or(is_retired);
        if wanted != self.last && may_name {
            (self.last, self.turn) = (wanted, self.turn + 1);
        }
        self.is_moving = wanted != self.last || stage == Stage::Fence && coming != wanted;
    }
}
