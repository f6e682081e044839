//! From a cluster file to a plan.

use std::time::Duration;

use tidemark_base::{Placement, Plan};

use crate::Cluster;

#[derive(Debug)]
pub struct Planned {
    pub plan: Plan,
    pub explanation: Explanation,
}

#[derive(Debug)]
pub struct Explanation {
    pub warnings: Vec<String>,
}

/// How long to look for a good order. Nodes always use `Full`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For simulations, which plan thousands of clusters.
    Low,
    Full,
}

pub fn plan(cluster: &Cluster) -> Planned {
    plan_with(cluster, Effort::Full)
}

pub fn plan_with(cluster: &Cluster, _effort: Effort) -> Planned {
    let mut order: Vec<usize> = (0..cluster.sites.len()).collect();
    if let Some(names) = &cluster.order {
        order.sort_by_key(|&site| names.iter().position(|name| *name == cluster.sites[site].name));
    }
    let placement = Placement::new(cluster.placement_spec(&order));
    let round_trips: Vec<Vec<_>> =
        order.iter().map(|&from| order.iter().map(|&to| cluster.round_trips[from][to]).collect()).collect();
    let mut lags: Vec<Duration> = Vec::new();
    for site in placement.sites() {
        let hop = |from: usize| lags[from] + round_trips[from][site.index()] / 2 + Duration::from_millis(2);
        lags.push(placement.upstream(site).iter().map(|from| hop(from.index())).max().unwrap_or_default());
    }
    let plan = Plan { placement, round_trips, relays: Default::default(), lags, settings: cluster.settings.clone() };
    Planned { plan, explanation: Explanation { warnings: vec![] } }
}
