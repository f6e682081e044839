//! Improves an order by simulated annealing: move a site, keep the move unless it is worse by more than chance
//! allows, and allow less and less.

use std::ops::Range;

use crate::graph::{Graph, Order, move_site};
use crate::random::Random;
use crate::score::{Score, Scorer};
use crate::{Effort, Goal};

/// Returns `start` or a better order.
pub(crate) fn anneal(graph: &Graph, goal: Goal, effort: Effort, start: Order) -> Vec<usize> {
    let cycles = start.components.iter().filter(|component| component.len() > 1);
    let movable: Vec<_> = cycles.flat_map(|component| component.clone().map(|_| component.clone())).collect();
    if movable.is_empty() {
        return start.sites;
    }
    let (rounds, steps) = budget(graph, goal, effort, movable.len());
    let mut search = Search { scorer: Scorer::new(graph, goal), random: Random::new(), movable, steps };
    let mut best = (search.scorer.score(&start.sites), start.sites.clone());
    for _ in 0..rounds {
        best = best.min(search.round(start.sites.clone()));
    }
    match with_strangers_last(graph, &start) {
        Some(sites) if best.0.waits_on_everyone => best.min(search.round(sites)).1,
        _ => best.1,
    }
}

struct Search<'a> {
    scorer: Scorer<'a>,
    random: Random,
    /// For each site on a cycle, the places where it may stand.
    movable: Vec<Range<usize>>,
    steps: usize,
}

impl Search<'_> {
    fn round(&mut self, mut order: Vec<usize>) -> (Score, Vec<usize>) {
        let mut current = self.scorer.score(&order);
        let mut best = (current, order.clone());
        for step in 0..self.steps {
            let places = &self.movable[self.random.below(self.movable.len())];
            let from = places.start + self.random.below(places.len());
            let to = places.start + (from - places.start + 1 + self.random.below(places.len() - 1)) % places.len();
            move_site(&mut order, from, to);
            let moved = self.scorer.score(&order);
            // In thousandths. A move matters less the more sites there are, so the heat starts lower.
            let left = (1000 * (self.steps - step) / self.steps) as i64;
            let heat = current.cost * left / 1000 * left / 1000 / (2 * self.movable.len() as i64);
            if moved > (Score { cost: current.cost + self.random.noise(heat), ..current }) {
                move_site(&mut order, to, from);
                continue;
            }
            current = moved;
            if current < best.0 {
                best = (current, order.clone());
            }
        }
        best
    }
}

/// How many rounds, and the steps in each. A step visits every site and edge.
fn budget(graph: &Graph, goal: Goal, effort: Effort, movable_count: usize) -> (usize, usize) {
    let (steps_per_move, visits_max) = match (effort, goal) {
        (Effort::Low, _) => (2, 100_000),
        // It starts with the fewest backedges, and only has ties to break.
        (Effort::Full, Goal::Paper) => (40, 20_000_000),
        (Effort::Full, Goal::ShortWaits) => (400, 200_000_000),
    };
    let moves = movable_count * movable_count;
    let steps = (steps_per_move * moves).min(visits_max / (graph.site_count() + graph.edge_count()));
    let rounds = (steps / (50 * moves)).max(1);
    (rounds, steps / rounds)
}

/// An order in which no write waits on every other site, because the last two have no edge between them.
/// In a dense graph such orders are too rare to count on meeting one by chance.
fn with_strangers_last(graph: &Graph, order: &Order) -> Option<Vec<usize>> {
    let places = order.components.last()?;
    let mut sites = order.sites.clone();
    let has_edge = |writer: usize, holder: usize| graph.edge(sites[writer], sites[holder]).is_some();
    let mut pairs = places.clone().rev().flat_map(|lower| (places.start..lower).rev().map(move |upper| (upper, lower)));
    let (upper, lower) = pairs.find(|&(upper, lower)| !has_edge(upper, lower) && !has_edge(lower, upper))?;
    move_site(&mut sites, lower, places.end - 1);
    move_site(&mut sites, upper, places.end - 2);
    Some(sites)
}
