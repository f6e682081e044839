//! What does not change while a node runs.

use std::sync::Arc;

use tidemark_base::{Executor, Fragment, Holding, MemoryPool, PerWorkload, Placement, Plan, Rank, SiteId};

use crate::Tuning;

pub(crate) struct Context {
    pub plan: Arc<Plan>,
    pub site: SiteId,
    pub tuning: Tuning,
    pub executor: Arc<dyn Executor>,
    /// The memory of large statements, from when they start until what they wrote is in the store.
    pub memory: PerWorkload<Arc<MemoryPool>>,
}

impl Context {
    pub fn placement(&self) -> &Placement {
        &self.plan.placement
    }

    pub fn holding(&self, fragment: Fragment) -> Option<&Holding> {
        self.placement().holding(self.site, fragment)
    }

    pub fn rank(&self) -> Rank {
        self.placement().rank(self.site)
    }

    /// Whether `other` comes after this site in the order, so that an edge from it to this site is a backedge.
    pub fn is_above(&self, other: SiteId) -> bool {
        self.placement().is_above(self.site, other)
    }

    /// Whether `other` comes before this site in the order.
    pub fn is_below(&self, other: SiteId) -> bool {
        self.placement().is_above(other, self.site)
    }

    pub fn name(&self, site: SiteId) -> &str {
        self.placement().site_name(site)
    }
}
