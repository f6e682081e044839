//! From a cluster file to a plan: first the order, then the routes, then what they mean for writes.

use std::time::Duration;

use tidemark_base::{NodeId, Placement, Plan};

use crate::anneal::anneal;
use crate::fewest::fewest_backedges;
use crate::graph::Graph;
use crate::revise::revise;
use crate::routes::route;
use crate::stops::order_stops;
use crate::{Cluster, Explanation};

#[derive(Debug)]
pub struct Planned {
    pub plan: Plan,
    pub explanation: Explanation,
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

pub fn plan_with(cluster: &Cluster, effort: Effort) -> Planned {
    let graph = Graph::new(cluster);
    let order = choose_order(cluster, &graph, effort);
    let in_file: Vec<usize> = order.iter().map(|&site| graph.file_indexes[site]).collect();
    let placement = Placement::new(cluster.placement_spec(&in_file));
    let row = |&from: &usize| in_file.iter().map(|&to| cluster.round_trips[from][to]).collect();
    let round_trips: Vec<Vec<_>> = in_file.iter().map(row).collect();
    let routes = route(&placement, &round_trips, cluster.goal);
    let lags = routes.lags.iter().map(|&lag| Duration::from_micros(lag as u64)).collect();
    let nodes = placement.sites().flat_map(|site| placement.nodes(site));
    let listed = |node: NodeId| Some((node, cluster.addresses(placement.site_name(node.site), node.member)?.clone()));
    let (addresses, settings) = (nodes.filter_map(listed).collect(), cluster.settings.clone());
    let stops = order_stops(&placement, &round_trips, &Vec::from_iter(order.iter().map(|&site| graph.loads[site])));
    let plan = Plan { placement, round_trips, relays: routes.relays, lags, stops, settings, addresses };
    let explanation = Explanation::new(cluster, &graph, &order, &plan, routes.parents);
    Planned { plan, explanation }
}

/// The order that a cluster which runs by `in_force` should change to. A file that fixes one has its way.
pub fn revised_order(cluster: &Cluster, in_force: &Placement) -> Vec<String> {
    cluster.order.clone().unwrap_or_else(|| {
        let graph = Graph::new(cluster);
        let name = |site: usize| &cluster.sites[graph.file_indexes[site]].name;
        let number = |site| (0..graph.site_count()).find(|&number| name(number) == in_force.site_name(site));
        let in_force: Vec<_> = in_force.sites().filter_map(number).collect();
        let order = revise(&graph, cluster.goal, &in_force, choose_order(cluster, &graph, Effort::Full));
        order.into_iter().map(|site| name(site).clone()).collect()
    })
}

fn choose_order(cluster: &Cluster, graph: &Graph, effort: Effort) -> Vec<usize> {
    let Some(names) = &cluster.order else {
        return anneal(graph, cluster.goal, effort, fewest_backedges(graph, effort));
    };
    let mut order: Vec<usize> = (0..graph.site_count()).collect();
    order.sort_by_cached_key(|&site| {
        names.iter().position(|name| *name == cluster.sites[graph.file_indexes[site]].name)
    });
    order
}
