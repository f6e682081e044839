//! The tree, the streams that follow it, and the lag that each clock gets from them. Times are in microseconds.
//! Sites are worked on by index, so that their ids cannot sway a choice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidemark_base::{Placement, SiteId};

use crate::Goal;
use crate::graph::HOP;

/// How much time a relayed stream must have to spare. One that comes together with the mark that its holder is waiting
/// for must be taken in and passed on before that mark can be, and at peak that adds lag at every site of a chain.
const RELAY_SLACK: i64 = 10_000;

pub(crate) struct Routes {
    /// By index.
    pub parents: Vec<Option<SiteId>>,
    /// By index.
    pub lags: Vec<i64>,
    pub relays: BTreeMap<(SiteId, SiteId), Vec<SiteId>>,
}

pub(crate) fn route(placement: &Placement, round_trips: &[Vec<Duration>], goal: Goal) -> Routes {
    let indexed = |sites: BTreeSet<SiteId>| BTreeSet::from_iter(sites.into_iter().map(|site| placement.index(site)));
    let id = |index| placement.site_at(index);
    let upstream: Vec<_> = placement.sites().map(|site| indexed(placement.upstream(site))).collect();
    let mut tree = Tree { round_trips, parents: Vec::new(), depths: Vec::new() };
    let mut lags: Vec<i64> = Vec::new();
    let paper_parents = with_holders_below_writers(&upstream);
    for (site, writers) in upstream.iter().enumerate() {
        let direct = |writer: usize| lags[writer] + tree.hop(writer, site);
        let direct_lag = writers.iter().map(|&writer| direct(writer)).max().unwrap_or(0);
        match goal {
            Goal::Paper => {
                tree.add(site, paper_parents[site]);
                lags.push(writers.iter().map(|&from| lags[from] + tree.path(from, site)).max().unwrap_or(0));
            }
            Goal::ShortWaits => {
                // The parent that can bring the most streams in time. Among equals, the one that holds the clock back.
                let carried = |parent: usize| {
                    let arrival = |from: usize| lags[from] + tree.path(from, parent) + tree.hop(parent, site);
                    tree.upward(parent).filter(|from| writers.contains(from) && arrival(*from) <= direct_lag).count()
                };
                let parent = writers.iter().copied().max_by_key(|&parent| (carried(parent), direct(parent)));
                tree.add(site, parent);
                lags.push(direct_lag);
            }
        }
    }

    let mut relays = BTreeMap::new();
    for writer in 0..placement.site_count() {
        for holder in indexed(placement.audience(id(writer))) {
            let mut between: Vec<_> = tree.upward(holder).skip(1).take_while(|&site| site >= writer).collect();
            // What is on its way when a site is destroyed should reach its standby first.
            let is_standby = placement.standby_of(placement.owner_of(id(writer))) == Some(id(holder));
            if between.pop() != Some(writer) || between.is_empty() || is_standby {
                continue;
            }
            let arrival = lags[writer] + tree.path(writer, holder) + RELAY_SLACK;
            if goal == Goal::Paper || arrival <= lags[holder] {
                relays.insert((id(writer), id(holder)), between.into_iter().rev().map(id).collect());
            }
        }
    }
    Routes { parents: tree.parents.into_iter().map(|parent| parent.map(id)).collect(), lags, relays }
}

/// Grows from the top of the order down. A parent is always above its child.
struct Tree<'a> {
    round_trips: &'a [Vec<Duration>],
    parents: Vec<Option<usize>>,
    /// By site: the time from its root.
    depths: Vec<i64>,
}

impl Tree<'_> {
    fn add(&mut self, site: usize, parent: Option<usize>) {
        self.depths.push(parent.map_or(0, |parent| self.depths[parent] + self.hop(parent, site)));
        self.parents.push(parent);
    }

    fn hop(&self, from: usize, to: usize) -> i64 {
        self.round_trips[from][to].as_micros() as i64 / 2 + HOP
    }

    fn path(&self, ancestor: usize, site: usize) -> i64 {
        self.depths[site] - self.depths[ancestor]
    }

    /// The site, its parent, and so on to the root.
    fn upward(&self, site: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(site), |&site| self.parents[site])
    }
}

/// The paper's tree. From the bottom up, each writer adopts the trees that its lazy holders are in by then, so it
/// branches wherever the graph lets it.
fn with_holders_below_writers(upstream: &[BTreeSet<usize>]) -> Vec<Option<usize>> {
    let mut parents = vec![None; upstream.len()];
    let mut roots: Vec<usize> = (0..upstream.len()).collect();
    for writer in (0..upstream.len()).rev() {
        for holder in (writer + 1..upstream.len()).filter(|&holder| upstream[holder].contains(&writer)) {
            let root = roots[holder];
            if root != writer {
                parents[root] = Some(writer);
                roots.iter_mut().filter(|other| **other == root).for_each(|other| *other = writer);
            }
        }
    }
    parents
}
