//! When each site went by one placement alone, so that the checks need not allow it every placement of the run.
//!
//! A site's leaders and the view of each of its nodes are followed apart, since a follower's view may trail its leader.
//! Statuses are sampled, so a recorded period lies within the true one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, Placement, Plan, SiteId, Stage};
use tidemark_core::{Role, Status};

#[derive(Default)]
pub struct Settlements {
    /// What the operator asked for, by the number of the change. Zero is the plan that the cluster was founded with.
    plans: BTreeMap<u32, Arc<Plan>>,
    /// In the order of their numbers.
    periods: BTreeMap<SiteId, Vec<Period>>,
    /// The highest change that any node of each site has been seen to know of.
    newest: BTreeMap<SiteId, u32>,
}

/// A time in which a site had settled on one plan, and knew of no later change.
struct Period {
    number: u32,
    /// When a leader was first seen to have settled.
    from: Duration,
    /// When one last was.
    until: Duration,
    /// When each node was first seen to answer reads by this plan.
    views_from: BTreeMap<NodeId, Duration>,
}

impl Settlements {
    pub(crate) fn note_plan(&mut self, number: u32, plan: Arc<Plan>) {
        self.plans.insert(number, plan);
    }

    /// `view_number` is that of the placement by which the node answers reads, if it answers any.
    pub(crate) fn note_status(&mut self, now: Duration, node: NodeId, status: &Status, view_number: Option<u32>) {
        let (number, stage) = step_of(status);
        let newest = self.newest.entry(node.site).or_default();
        *newest = number.max(*newest);
        let is_known = self.plans.get(&number).is_some_and(|plan| plan.placement.has_site(node.site));
        if number < *newest || stage != Stage::Settled || !status.serving || !is_known {
            return;
        }
        let (periods, leads) = (self.periods.entry(node.site).or_default(), status.role == Role::Leader);
        if leads && periods.last().is_none_or(|period| period.number < number) {
            periods.push(Period { number, from: now, until: now, views_from: BTreeMap::new() });
        }
        let Some(period) = periods.last_mut().filter(|period| period.number == number) else { return };
        if leads {
            period.until = now;
        }
        if view_number == Some(number) {
            period.views_from.entry(node).or_insert(now);
        }
    }

    /// The placement of a transaction that went through the leader of `site`, if it lay wholly within a settled period.
    /// One with no known end does so only if no change came after.
    pub(crate) fn of_submission(&self, site: SiteId, began: Duration, ended: Option<Duration>) -> Option<&Placement> {
        self.find(site, ended, |period| period.from < began)
    }

    /// The same for a transaction that was answered from the view of `node`.
    pub(crate) fn of_read(&self, node: NodeId, began: Duration, ended: Duration) -> Option<&Placement> {
        self.find(node.site, Some(ended), |period| period.views_from.get(&node).is_some_and(|&from| from < began))
    }

    /// Whether `status` shows a change that no sample has shown yet.
    pub(crate) fn is_news(&self, site: SiteId, status: &Status) -> bool {
        self.newest.get(&site).is_none_or(|&newest| newest < step_of(status).0)
    }

    fn find(&self, site: SiteId, ended: Option<Duration>, had_begun: impl Fn(&Period) -> bool) -> Option<&Placement> {
        let period = self.periods.get(&site)?.iter().rfind(|period| had_begun(period))?;
        let is_within = self.newest[&site] == period.number || ended.is_some_and(|ended| ended < period.until);
        is_within.then(|| &self.plans[&period.number].placement)
    }
}

fn step_of(status: &Status) -> (u32, Stage) {
    status.placement.change.as_ref().map_or((0, Stage::Settled), |change| (change.number, change.stage))
}
