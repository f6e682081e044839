//! What an order costs. journal/site-order.md has the reasons for the weights.
//!
//! A site's clock lags by the longest lazy path into it. A write on a backedge sends for a fence, and then waits
//! for the answer and for its own clock to reach the holder's: that is its *trip*. Under load, all sites with
//! backedges write in batches on one period, which is the worst trip anywhere.

use crate::Goal;
use crate::fewest::weight;
use crate::graph::{Graph, HOP, LOAD_WHOLE};

/// Lower is better, and each field outweighs all after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Score {
    /// Counted here only for the paper's goal.
    pub backedges: i64,
    pub waits_on_everyone: bool,
    /// In microseconds of the worst trip.
    pub cost: i64,
}

/// Scores many orders of one graph without allocating.
pub(crate) struct Scorer<'a> {
    graph: &'a Graph,
    goal: Goal,
    /// By site, or `UNPLACED`.
    lags: Vec<i64>,
    is_upstream: Vec<bool>,
    ranks: Vec<usize>,
}

/// So far below zero that an edge from such a site never sets a lag, and one to it never sets a trip.
const UNPLACED: i64 = i64::MIN / 4;

/// With fewer than twice [`FEW_SITES`]. It rises with their cube. See journal/an-order-for-many-ports.md.
const OUTAGE_COST: i64 = 20_000;
const FEW_SITES: i64 = 14;

/// How long a write on a backedge waits, when nothing else is in its way.
pub(crate) fn trip(delay: i64, writer_lag: i64, holder_lag: i64) -> i64 {
    delay + delay.max(writer_lag - holder_lag)
}

impl<'a> Scorer<'a> {
    pub fn new(graph: &'a Graph, goal: Goal) -> Self {
        let count = graph.site_count();
        Self { graph, goal, lags: vec![0; count], is_upstream: vec![false; count], ranks: vec![0; count] }
    }

    pub fn score(&mut self, order: &[usize]) -> Score {
        let graph = self.graph;
        let (mut worst, mut squares, mut weights, mut backedges) = (0, 0, 0, 0);
        // Sums over the sites, by load, for the edges of copies alone: groups' rows are a small part of the writes.
        let (mut eager_load, mut quiet_waits, mut eager_peers) = (0, 0, 0);
        self.lags.fill(UNPLACED);
        for &site in order {
            let arrivals = graph.writers[site].iter().map(|edge| self.lags[edge.site] + edge.delay + HOP);
            let lag = arrivals.fold(0, i64::max);
            let (mut longest, mut wait, mut peers) = (0, 0, 0);
            for edge in graph.holders[site].iter().filter(|edge| self.lags[edge.site] != UNPLACED) {
                let trip = trip(edge.delay, lag, self.lags[edge.site]);
                longest = longest.max(trip);
                weights += weight(*edge);
                backedges += 1;
                if edge.is_copy {
                    wait = wait.max(trip);
                    peers += 1;
                }
            }
            self.lags[site] = lag;
            worst = worst.max(longest);
            squares += (longest / 100).pow(2);
            eager_load += graph.loads[site] * peers.min(1);
            quiet_waits += graph.loads[site] * wait;
            eager_peers += graph.loads[site] * peers;
        }
        let count = order.len() as i64;
        let busy_mean = worst / 2 * eager_load / LOAD_WHOLE;
        let quiet_mean = quiet_waits / LOAD_WHOLE;
        // Most moves leave the worst trip as it is. This tells the search which of them bring the next worst down.
        let slope = squares / count * 100 / (worst / 100).max(1);
        // If all edges pointed up, or any lost site refused all writes, either would cost as much as 20 ms.
        let upward = 20_000 * backedges / graph.edge_count().max(1) as i64;
        // Among many sites one is usually lost, and their bookings have two lanes, which no trip holds up.
        let outage = OUTAGE_COST * (count / FEW_SITES).max(1).pow(3) * eager_peers / (LOAD_WHOLE * count);
        Score {
            backedges: if self.goal == Goal::Paper { weights } else { 0 },
            waits_on_everyone: self.last_waits_on_everyone(order),
            cost: worst + busy_mean / 4 + quiet_mean / 16 + slope / 32 + upward + outage,
        }
    }

    /// A write waits only on sites above its own, so only the last site can wait on all the others.
    fn last_waits_on_everyone(&mut self, order: &[usize]) -> bool {
        let (graph, (&last, above)) = (self.graph, order.split_last().expect("a cluster has sites"));
        if graph.holders[last].is_empty() {
            return false;
        }
        order.iter().enumerate().for_each(|(rank, &site)| self.ranks[site] = rank);
        self.is_upstream.fill(false);
        graph.writers[last].iter().for_each(|edge| self.is_upstream[edge.site] = true);
        for &site in above.iter().rev() {
            if self.is_upstream[site] {
                let lazy = graph.writers[site].iter().filter(|edge| self.ranks[edge.site] < self.ranks[site]);
                lazy.for_each(|edge| self.is_upstream[edge.site] = true);
            } else if graph.edge(last, site).is_none() {
                return false;
            }
        }
        true
    }
}
