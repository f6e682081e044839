//! What does not change while a node runs.

use std::sync::Arc;

use tidemark_base::{Executor, Fragment, Holding, MemoryPool, PerWorkload, Placement, Plan, SiteId};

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

    pub fn name(&self, site: SiteId) -> &str {
        self.placement().site_name(site)
    }
}
