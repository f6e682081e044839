//! The order for a cluster that already has one.
//!
//! A search from nothing gives another order for the smallest edit: one more edge among 100 sites turned half of the others round. Each
//! such edge changes who waits for whom, and which writes a lost site stops. So the order in force stays, unless another is far better.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::Goal;
use crate::graph::{Graph, move_site};
use crate::score::{Score, Scorer};

/// A new order must cost less than this many percent of the old one.
const WORTH_REORDERING: i64 = 75;

/// `in_force` may lack sites. `best` is what the search has found.
pub(crate) fn revise(graph: &Graph, goal: Goal, in_force: &[usize], best: Vec<usize>) -> Vec<usize> {
    let (mut scorer, components) = (Scorer::new(graph, goal), component_by_site(graph));
    let newcomers: Vec<_> = best.iter().copied().filter(|site| !in_force.contains(site)).collect();
    let mut kept = repaired(graph, &components, &[in_force, &newcomers].concat());
    for site in newcomers {
        let from = kept.iter().position(|&it| it == site).expect("every site is in the order");
        let with_site_at = |to| {
            let mut order = kept.clone();
            move_site(&mut order, from, to);
            let order = repaired(graph, &components, &order);
            (scorer.score(&order), order)
        };
        kept = (0..kept.len()).map(with_site_at).min().expect("a cluster has sites").1;
    }
    let old = scorer.score(&kept);
    if scorer.score(&best) < (Score { cost: old.cost * WORTH_REORDERING / 100, ..old }) { best } else { kept }
}

fn component_by_site(graph: &Graph) -> Vec<usize> {
    let (order, mut components) = (graph.first_order(), vec![0; graph.site_count()]);
    for (number, range) in order.components.into_iter().enumerate() {
        order.sites[range].iter().for_each(|&site| components[site] = number);
    }
    components
}

/// Moves each holder that is above its writer, on an edge that is on no cycle, down to just below it.
fn repaired(graph: &Graph, components: &[usize], order: &[usize]) -> Vec<usize> {
    let (mut places, mut writers_left) = (vec![0; order.len()], vec![0; order.len()]);
    for (place, &site) in order.iter().enumerate() {
        let from_outside = graph.writers[site].iter().filter(|edge| components[edge.site] != components[site]);
        (places[site], writers_left[site]) = (place, from_outside.count());
    }
    let mut ready: BinaryHeap<_> =
        (0..order.len()).filter(|&place| writers_left[order[place]] == 0).map(Reverse).collect();
    let mut repaired = Vec::with_capacity(order.len());
    while let Some(site) = ready.pop().map(|Reverse(place)| order[place]) {
        repaired.push(site);
        for edge in graph.holders[site].iter().filter(|edge| components[edge.site] != components[site]) {
            writers_left[edge.site] -= 1;
            ready.extend((writers_left[edge.site] == 0).then_some(Reverse(places[edge.site])));
        }
    }
    repaired
}
