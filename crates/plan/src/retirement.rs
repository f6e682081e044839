//! The changes of placement that retire a site, one after another. `base/src/placement/retiring.rs` says why they are safe.
//!
//! The next change follows from the plan in force alone, so whoever drives a retirement may stop at any time, and begin again.

use std::collections::BTreeMap;

use tidemark_base::{Copies, Placement, PlacementSpec, Plan, SiteId, StreamEnd};

#[derive(Clone, Debug)]
pub struct Retirement {
    pub site: String,
    pub heir: String,
    /// The plan without the site, with which the retirement ends. It also lacks any other site that is idle by then.
    pub last: Plan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetirementStep {
    /// A site that is alive passes its rows to the heir.
    HandOver,
    /// It is then removed.
    Remove,
    /// A site that is lost is removed, and its rows are sealed.
    Seal,
    /// The best copies of them are spread.
    Gather,
    /// The operator accepts those that may be incomplete.
    Accept,
}

impl Retirement {
    /// What follows `in_force`, unless the retirement is over.
    pub fn next_step(&self, in_force: &Plan, is_lost: bool) -> Option<RetirementStep> {
        let placement = &in_force.placement;
        Some(match (placement.site_named(&self.site), &placement.spec().loss) {
            (Some(_), _) if is_lost => RetirementStep::Seal,
            (Some(site), _) if placement.is_retired(site) => RetirementStep::Remove,
            (Some(_), _) => RetirementStep::HandOver,
            (None, Some(loss)) if loss.ends.is_none() => RetirementStep::Gather,
            (None, Some(_)) => RetirementStep::Accept,
            (None, None) => return None,
        })
    }

    /// The plan to which `step` leads, with this number. Only [`RetirementStep::Gather`] uses `ends`.
    pub fn plan_for(
        &self,
        step: RetirementStep,
        in_force: &Plan,
        ends: BTreeMap<SiteId, StreamEnd>,
        number: u32,
    ) -> Plan {
        self.plan_amid_change(step, in_force, ends, Copies::new(), number)
    }

    /// The same while the survivors still have the `dropped` copies. Only [`RetirementStep::Seal`] uses those.
    pub fn plan_amid_change(
        &self,
        step: RetirementStep,
        in_force: &Plan,
        ends: BTreeMap<SiteId, StreamEnd>,
        dropped: Copies,
        number: u32,
    ) -> Plan {
        let (spec, last) = (in_force.placement.spec(), self.last.placement.spec());
        // Idle sites come last.
        let reordered = |mut next: PlacementSpec| {
            next.sites.retain(|site| !last.sites.contains(site));
            next.sites.splice(..0, last.sites.clone());
            (&self.last, next)
        };
        let (routes, next) = match step {
            RetirementStep::HandOver => reordered(spec.handed_over(&self.site, &self.heir)),
            RetirementStep::Remove => (in_force, spec.without(&self.site)),
            RetirementStep::Seal => (in_force, in_force.placement.after_losing(&self.site, &self.heir, dropped)),
            RetirementStep::Gather => reordered(spec.with_stream_ends(ends)),
            RetirementStep::Accept => (in_force, spec.with_loss_accepted()),
        };
        let mut plan = routes.with_placement(Placement::new(PlacementSpec { number, ..next }), in_force);
        // The node that told of the plan in force may have been started before a machine was replaced.
        plan.addresses.clone_from(&in_force.addresses);
        plan.addresses.extend(self.last.addresses.clone());
        plan.addresses.retain(|node, _| plan.placement.has_site(node.site));
        plan
    }
}
