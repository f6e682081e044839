//! The copy graph, in the form that the searches need.
//!
//! Sites are numbered by name, so that moving lines in the file changes nothing. Times are in microseconds.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Cluster;

/// What a site adds to a stream or a mark that it takes in and passes on: about one commit.
pub(crate) const HOP: i64 = 2000;

/// The sites' loads add up to this, or a little less.
pub(crate) const LOAD_WHOLE: i64 = 10_000;

pub(crate) struct Graph {
    /// By site: its index in the cluster's list.
    pub file_indexes: Vec<usize>,
    pub loads: Vec<i64>,
    /// By site: the edges into it.
    pub writers: Vec<Vec<Edge>>,
    /// By site: the edges out of it.
    pub holders: Vec<Vec<Edge>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Edge {
    /// The other end.
    pub site: usize,
    /// One way.
    pub delay: i64,
    /// Whether `[copies]` asks for it. If not, it only joins two members of a group.
    pub is_copy: bool,
}

/// An order in which only edges on a cycle point up.
///
/// It lists the strongly connected components one after another, so any move within a component keeps that true.
#[derive(Clone)]
pub(crate) struct Order {
    pub sites: Vec<usize>,
    /// Ranges of `sites`.
    pub components: Vec<Range<usize>>,
}

impl Graph {
    pub fn new(cluster: &Cluster) -> Self {
        let mut file_indexes: Vec<usize> = (0..cluster.sites.len()).collect();
        file_indexes.sort_by_key(|&index| &cluster.sites[index].name);
        let numbers: BTreeMap<_, usize> =
            file_indexes.iter().map(|&index| &cluster.sites[index].name).zip(0..).collect();

        let mut edges = BTreeMap::new();
        for members in cluster.groups.values() {
            edges.extend(members.iter().flat_map(|one| members.iter().map(move |other| ((one, other), false))));
        }
        for (owner, holders) in cluster.copies.values().flatten() {
            let writers = cluster.writers(owner);
            edges.extend(writers.iter().flat_map(|&writer| holders.iter().map(move |holder| ((writer, holder), true))));
        }
        let (mut writers, mut holders) = (vec![Vec::new(); numbers.len()], vec![Vec::new(); numbers.len()]);
        for ((writer, holder), is_copy) in edges.into_iter().filter(|((writer, holder), _)| writer != holder) {
            let (writer, holder) = (numbers[writer], numbers[holder]);
            let delay = cluster.round_trips[file_indexes[writer]][file_indexes[holder]].as_micros() as i64 / 2;
            writers[holder].push(Edge { site: writer, delay, is_copy });
            holders[writer].push(Edge { site: holder, delay, is_copy });
        }

        let loads = file_indexes.iter().map(|&index| ((cluster.sites[index].load * 1000.0) as i128).max(1));
        let total: i128 = loads.clone().sum();
        let loads = loads.map(|load| (load * i128::from(LOAD_WHOLE) / total) as i64).collect();
        Self { file_indexes, loads, writers, holders }
    }

    pub fn site_count(&self) -> usize {
        self.loads.len()
    }

    pub fn edge_count(&self) -> usize {
        self.holders.iter().map(Vec::len).sum()
    }

    pub fn edge(&self, writer: usize, holder: usize) -> Option<Edge> {
        let edges = &self.holders[writer];
        edges.binary_search_by_key(&holder, |edge| edge.site).ok().map(|index| edges[index])
    }

    /// The components from the top down, by Kosaraju's two walks.
    pub fn first_order(&self) -> Order {
        let (mut finished, mut seen) = (Vec::new(), vec![false; self.site_count()]);
        for site in (0..self.site_count()).rev() {
            walk(&self.holders, site, &mut seen, &mut finished);
        }
        seen.fill(false);
        let mut order = Order { sites: Vec::new(), components: Vec::new() };
        for &site in finished.iter().rev() {
            let start = order.sites.len();
            walk(&self.writers, site, &mut seen, &mut order.sites);
            if order.sites.len() > start {
                order.components.push(start..order.sites.len());
            }
        }
        order
    }

    /// A writer and a holder whose edge is on no cycle, and yet points up in an order that a file fixes.
    pub fn needless_backedge<'a>(&self, cluster: &'a Cluster, names: &[String]) -> Option<(&'a str, &'a str)> {
        let name = |site: usize| cluster.sites[self.file_indexes[site]].name.as_str();
        let ranks: BTreeMap<&str, usize> = names.iter().map(String::as_str).zip(0..).collect();
        let order = self.first_order();
        order.components.iter().find_map(|range| {
            let members = &order.sites[range.clone()];
            members.iter().find_map(|&writer| {
                let mut holders = self.holders[writer].iter().map(|edge| edge.site);
                let above =
                    holders.find(|&site| ranks[name(site)] < ranks[name(writer)] && !members.contains(&site))?;
                Some((name(writer), name(above)))
            })
        })
    }
}

/// Takes the site at `from` out, and puts it back so that it stands at `to`.
pub(crate) fn move_site(sites: &mut [usize], from: usize, to: usize) {
    if from < to { sites[from..=to].rotate_left(1) } else { sites[to..=from].rotate_right(1) }
}

/// Lists the unseen sites that `site` reaches, each after all that it reaches. As deep as there are sites, at most.
fn walk(edges: &[Vec<Edge>], site: usize, seen: &mut [bool], finished: &mut Vec<usize>) {
    if !std::mem::replace(&mut seen[site], true) {
        edges[site].iter().for_each(|edge| walk(edges, edge.site, seen, finished));
        finished.push(site);
    }
}
