//! The order with the fewest backedges: exact for small components, and a search for large ones.
//!
//! Copies' edges count first. Those between a group's members come in pairs, of which one points up whatever the
//! order, so they only break ties.

use crate::Effort;
use crate::graph::{Edge, Graph, Order, move_site};
use crate::random::Random;

/// More than all the edges of groups that there can be.
const COPY_WEIGHT: i64 = 1 << 20;

pub(crate) fn fewest_backedges(graph: &Graph, effort: Effort) -> Order {
    let (exact_size_max, sweeps) = match effort {
        Effort::Low => (10, 20),
        Effort::Full => (17, 1000),
    };
    let mut order = graph.first_order();
    for range in &order.components {
        let sites = &mut order.sites[range.clone()];
        let row = |&writer: &usize| sites.iter().map(|&holder| graph.edge(writer, holder).map_or(0, weight)).collect();
        let weights: Vec<Vec<i64>> = sites.iter().map(row).collect();
        let best = if sites.len() <= exact_size_max { exact(&weights) } else { search(&weights, sweeps) };
        let best: Vec<usize> = best.iter().map(|&index| sites[index]).collect();
        sites.copy_from_slice(&best);
    }
    order
}

/// What it costs to make `edge` a backedge.
pub(crate) fn weight(edge: Edge) -> i64 {
    if edge.is_copy { COPY_WEIGHT + 1 } else { 1 }
}

/// The best way to order a set of sites is some site below the best order of the rest.
fn exact(weights: &[Vec<i64>]) -> Vec<usize> {
    let mask = |row: &[i64], least| (0..row.len()).filter(|&to| row[to] >= least).map(|to| 1 << to).sum::<usize>();
    let masks: Vec<_> = weights.iter().map(|row| (mask(row, COPY_WEIGHT), mask(row, 1))).collect();
    // By set: the cost of its best order, and that order's last site.
    let mut best = vec![(0, 0); 1 << weights.len()];
    for set in 1..best.len() {
        let with_last = |last: usize| {
            let (copies, all) = masks[last];
            let added = COPY_WEIGHT * i64::from((set & copies).count_ones()) + i64::from((set & all).count_ones());
            (best[set ^ (1 << last)].0 + added, last)
        };
        let members = (0..weights.len()).filter(|site| set & (1 << site) != 0);
        best[set] = members.map(with_last).min().expect("the set is not empty");
    }
    let mut order = vec![0; weights.len()];
    let mut set = best.len() - 1;
    for place in order.iter_mut().rev() {
        *place = best[set].1;
        set ^= 1 << *place;
    }
    order
}

/// Moves one site at a time to its best place, seen through noise that dies down.
fn search(weights: &[Vec<i64>], sweeps: usize) -> Vec<usize> {
    let count = weights.len();
    let steps = (sweeps * count).min(sweeps * 40_000 / count);
    let mut random = Random::new();
    let mut order = breadth_first(weights);
    let (mut cost, mut best) = (0, (0, order.clone()));
    let mut costs = vec![0; count];
    for step in 0..steps {
        let from = random.below(count);
        let site = order[from];
        // By place: the cost with the site there, against that with the site first.
        costs[0] = 0;
        for (place, &other) in order.iter().filter(|&&other| other != site).enumerate() {
            costs[place + 1] = costs[place] + weights[site][other] - weights[other][site];
        }
        let heat = 1 + COPY_WEIGHT / 3 * (steps - step) as i64 / steps as i64;
        let to = (0..count).min_by_key(|&place| costs[place] - random.noise(heat)).expect("there are places");
        cost += costs[to] - costs[from];
        move_site(&mut order, from, to);
        if cost < best.0 {
            best = (cost, order.clone());
        }
    }
    best.1
}

/// A start that goes round a long cycle once. From one that goes round twice, no single move leads to a better order.
fn breadth_first(weights: &[Vec<i64>]) -> Vec<usize> {
    let (mut order, mut unseen) = (vec![0], (1..weights.len()).collect::<Vec<_>>());
    for next in 0..weights.len() {
        let writer = order[next];
        order.extend(unseen.extract_if(.., |holder| weights[writer][*holder] > 0));
    }
    order
}
