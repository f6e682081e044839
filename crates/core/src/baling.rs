//! Decides which receipts a node keeps in [bales](crate::bale), and has the store unbale those that its site has come to need.
//!
//! This bears only on speed. A look-up searches the bales too, which takes the longer the more there are.

use std::collections::BTreeMap;

use tidemark_base::{Fragment, Heirs, LayoutId, Placement, Plan, Remains, SiteId};

use crate::bale::Stack;
use crate::context::Context;
use crate::site::Frontier;
use crate::{Store, View};

/// It holds under one [`Context`].
#[derive(Default)]
pub(crate) struct Baling {
    is_sought: BTreeMap<Stack, bool>,
    /// Whether [`Self::unbale_sought`] has been called.
    pub has_looked: bool,
}

impl Baling {
    /// Whether the site's transactions may look receipts up in `stack`, now or once the present change has switched.
    pub fn is_sought(&mut self, context: &Context, stack: Stack) -> bool {
        let under = |plan: &Plan| is_sought(plan, context.site, stack);
        *self
            .is_sought
            .entry(stack)
            .or_insert_with(|| under(&context.plan) || context.coming_plan().is_some_and(|it| under(&it)))
    }

    /// Says whether any of those have yet to be unbaled.
    pub fn unbale_sought(&mut self, context: &Context, view: &View) -> bool {
        self.has_looked = true;
        let is_due = |&it: &Stack| self.is_sought(context, it) && view.store.has_bales(it);
        view.frontier.stacks().filter(is_due).inspect(|&it| view.store.unbale(it)).count() > 0
    }
}

impl View {
    /// Has the store unbale what this site will look up once the sites of `heirs` have been removed as lost, and says whether any of that
    /// is left. A removal takes effect at once, so it has no stage at which it could wait for that.
    pub fn unbale_for_loss(&self, heirs: &Heirs) -> bool {
        let (plan, site) = (&self.context.base_plan, self.context.site);
        let (placement, mut lost) = (&plan.placement, heirs.clone());
        let stays = |heir: &String| {
            !heirs.contains_key(heir) && placement.site_named(heir).is_some_and(|it| !placement.is_retired(it))
        };
        lost.retain(|name, _| placement.site_named(name).is_some());
        if lost.is_empty() || !lost.values().all(stays) || lost.contains_key(placement.site_name(site)) {
            return false;
        }
        let sealed = plan.with_placement(Placement::new(placement.after_losing(&lost, &Remains::default())), plan);
        let lost = Vec::from_iter(lost.keys().filter_map(|name| placement.site_named(name)));
        // A site that goes on selling adds bales all the time, so nobody may wait for the last of those.
        let has_end = |it: &Stack| lost.contains(&it.issuer) || placement.is_retired(it.issuer);
        let due = due_stacks(&sealed, site, &self.frontier, &*self.store);
        due.inspect(|&it| self.store.unbale(it)).filter(has_end).count() > 0
    }
}

/// Those that `site` looks up under `plan`, and that are still in bales.
pub(crate) fn due_stacks(
    plan: &Plan,
    site: SiteId,
    frontier: &Frontier,
    store: &dyn Store,
) -> impl Iterator<Item = Stack> {
    frontier.stacks().filter(move |&it| store.has_bales(it) && is_sought(plan, site, it))
}

fn is_sought(plan: &Plan, site: SiteId, Stack { fragment, issuer }: Stack) -> bool {
    #[cfg(debug_assertions)]
    if crate::Mistake::ForeseeNoLookUp.is_planted() {
        return false;
    }
    let (placement, (layout, owner)) = (&plan.placement, fragment.placed_as());
    if layout == LayoutId::HOME || issuer == site {
        return layout == LayoutId::HOME;
    }
    let writers = placement.writers(owner);
    let inherits = || placement.homes_written_by(site).any(|it| it == issuer || it == SiteId(owner.0));
    let stands_by = || [owner, placement.owner_of(issuer)].into_iter().any(|it| placement.standby_of(it) == Some(site));
    // A request that has read these rows may have been sent to their writer before.
    let may_send = |client| plan.destination(client, Fragment::private(owner)).is_some() || writers.contains(&client);
    let is_client = |&client: &SiteId| client == site || plan.runs_writes_from(site, client);
    let forwards = || plan.settings.accepts_writes.is_some() && placement.sites().filter(is_client).any(may_send);
    writers.contains(&site) || inherits() || stands_by() || forwards()
}
