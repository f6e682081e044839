//! What holds for any copy graph, checked against brute force on small ones.

use std::collections::BTreeSet;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use tidemark_base::{Plan, SiteId};
use tidemark_plan::{Cluster, Effort, Goal, Nodes, Planned, Site, plan, plan_with};

type Edges = BTreeSet<(usize, usize)>;

fn name(site: usize) -> String {
    format!("S{site}")
}

fn cluster_of(count: usize, edges: &Edges, places: &[u64], goal: Goal) -> Cluster {
    let sites = (0..count).map(|site| Site { name: name(site), nodes: Nodes::Count(1), load: 1.0 }).collect();
    let trip = |a: usize, b: usize| Duration::from_millis(if a == b { 0 } else { 20 + (places[a] ^ places[b]) });
    let round_trips = (0..count).map(|a| (0..count).map(|b| trip(a, b)).collect()).collect();
    let mut cluster = Cluster { sites, round_trips, goal, ..Cluster::default() };
    for &(writer, holder) in edges {
        cluster.copies.entry("t".into()).or_default().entry(name(writer)).or_default().insert(name(holder));
    }
    cluster
}

/// Graphs of every density.
fn graphs(count_max: usize) -> impl Strategy<Value = (usize, Edges, Vec<u64>)> {
    (1..=count_max, 0..100u32).prop_flat_map(|(count, density)| {
        (vec(0..100u32, count * count), vec(0..128u64, count)).prop_map(move |(draws, places)| {
            let pairs =
                (0..count * count).filter(|&pair| draws[pair] < density).map(|pair| (pair / count, pair % count));
            (count, pairs.filter(|(writer, holder)| writer != holder).collect(), places)
        })
    })
}

fn reaches(edges: &Edges, from: usize, to: usize) -> bool {
    let mut reached = BTreeSet::from([from]);
    while let Some(edge) = edges.iter().find(|edge| reached.contains(&edge.0) && !reached.contains(&edge.1)) {
        reached.insert(edge.1);
    }
    reached.contains(&to)
}

/// The backedges of every order that has them only on cycles.
fn choices_of_backedges(count: usize, edges: &Edges) -> BTreeSet<Edges> {
    let mut orders = vec![vec![]];
    for site in 0..count {
        let with_site = |order: Vec<usize>| (0..=site).map(move |at| [&order[..at], &[site], &order[at..]].concat());
        orders = orders.into_iter().flat_map(with_site).collect();
    }
    let on_cycles: Edges = edges.iter().copied().filter(|edge| reaches(edges, edge.1, edge.0)).collect();
    let upward = |ranks: &Vec<usize>| edges.iter().copied().filter(|edge| ranks[edge.0] > ranks[edge.1]).collect();
    orders.iter().map(upward).filter(|backedges: &Edges| backedges.is_subset(&on_cycles)).collect()
}

fn some_write_waits_on_everyone(count: usize, edges: &Edges, backedges: &Edges) -> bool {
    let lazy = edges - backedges;
    let waits_on = |site, other| backedges.contains(&(site, other)) || reaches(&lazy, other, site);
    backedges.iter().any(|&(site, _)| (0..count).all(|other| waits_on(site, other)))
}

fn arrival(plan: &Plan, writer: SiteId, holder: SiteId, relays: &[SiteId]) -> Duration {
    let path = [&[writer], relays, &[holder]].concat();
    let hops = path.windows(2).map(|hop| plan.round_trip(hop[0], hop[1]) / 2 + Duration::from_millis(2));
    plan.lag(writer) + hops.sum::<Duration>()
}

proptest! {
    #[test]
    fn an_edge_on_no_cycle_is_never_eager((count, edges, places) in graphs(14), is_paper: bool) {
        let goal = if is_paper { Goal::Paper } else { Goal::ShortWaits };
        let Planned { plan, explanation } = plan_with(&cluster_of(count, &edges, &places, goal), Effort::Low);
        let number = |site| plan.placement.site_name(site)[1..].parse().unwrap();
        for backedge in &explanation.backedges {
            prop_assert!(reaches(&edges, number(backedge.holder), number(backedge.writer)));
        }
    }

    #[test]
    fn the_papers_plan_has_the_fewest_backedges((count, edges, places) in graphs(6)) {
        let fewest = choices_of_backedges(count, &edges).iter().map(Edges::len).min().unwrap();
        prop_assert_eq!(plan(&cluster_of(count, &edges, &places, Goal::Paper)).explanation.backedges.len(), fewest);
    }

    #[test]
    fn no_write_waits_on_everyone_if_some_order_avoids_it((count, edges, places) in graphs(6)) {
        let choices = choices_of_backedges(count, &edges);
        let is_unavoidable = choices.iter().all(|backedges| some_write_waits_on_everyone(count, &edges, backedges));
        let Planned { explanation, .. } = plan(&cluster_of(count, &edges, &places, Goal::ShortWaits));
        prop_assert_eq!(!explanation.warnings.is_empty(), is_unavoidable);
    }

    #[test]
    fn the_papers_tree_carries_every_lazy_stream((count, edges, places) in graphs(14)) {
        let Planned { plan, explanation } = plan_with(&cluster_of(count, &edges, &places, Goal::Paper), Effort::Low);
        for holder in plan.placement.sites() {
            for writer in plan.placement.upstream(holder) {
                let path = [&[writer], plan.relays(writer, holder), &[holder]].concat();
                prop_assert!(path.windows(2).all(|hop| explanation.tree[plan.placement.index(hop[1])] == Some(hop[0])));
                prop_assert!(arrival(&plan, writer, holder, plan.relays(writer, holder)) <= plan.lag(holder));
            }
        }
        prop_assert!(explanation.backedges.iter().all(|edge| plan.relays(edge.writer, edge.holder).is_empty()));
    }

    #[test]
    fn relays_add_no_lag_under_short_waits((count, edges, places) in graphs(14)) {
        let Planned { plan, .. } = plan_with(&cluster_of(count, &edges, &places, Goal::ShortWaits), Effort::Low);
        for holder in plan.placement.sites() {
            let writers = plan.placement.upstream(holder);
            let direct = writers.iter().map(|&writer| arrival(&plan, writer, holder, &[])).max();
            prop_assert_eq!(plan.lag(holder), direct.unwrap_or_default());
            for writer in writers {
                prop_assert!(arrival(&plan, writer, holder, plan.relays(writer, holder)) <= plan.lag(holder));
            }
        }
    }
}

#[test]
fn the_search_for_large_graphs_finds_a_known_optimum() {
    // Each site copies to the next three on a ring. Any cut of the ring has 3 + 2 + 1 edges, and no order has fewer.
    let on_ring = |place: usize| place * 7 % 40;
    let edges = (0..40).flat_map(|place| (1..=3).map(move |step| (on_ring(place), on_ring(place + step)))).collect();
    assert_eq!(plan(&cluster_of(40, &edges, &[0; 40], Goal::Paper)).explanation.backedges.len(), 6);
}

#[test]
fn copies_of_a_groups_rows_are_edges_and_report_copies_are_not() {
    let backedge_count = |section: &str| {
        let text = format!(
            "[sites]\nA = 1\nB = 1\n[links]\nA = {{ B = 20 }}\n[groups]\nG = ['B']\n\
             [copies.t]\nA = ['B']\n[{section}.u]\nG = ['A']"
        );
        plan(&Cluster::parse(&text).unwrap()).explanation.backedges.len()
    };
    assert_eq!((backedge_count("copies"), backedge_count("report_copies")), (1, 0));
}
