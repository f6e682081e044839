//! The plans for the freight workload's copy graphs.

use std::time::Duration;

use serde_json::json;
use tidemark_plan::{Cluster, Goal, Planned, plan, revised_order};

fn freight(name: &str, goal: Goal) -> Cluster {
    let path = format!("{}/../../workloads/freight/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Cluster { goal, ..Cluster::parse(&std::fs::read_to_string(path).unwrap()).unwrap() }
}

#[test]
fn the_papers_plan_has_six_backedges_of_copies_and_no_shortcut() {
    let Planned { explanation, .. } = plan(&freight("cluster", Goal::Paper));
    assert_eq!((explanation.copy_edge_count, explanation.edge_count), (51, 65));
    assert_eq!(explanation.backedges.iter().filter(|backedge| backedge.is_copy).count(), 6);
    assert_eq!(explanation.backedges.len(), 18);
    assert_eq!(explanation.shortcuts, []);
}

#[test]
fn short_waits_are_as_short_as_the_journal_says() {
    for (name, wait_ms_max, warns) in
        [("acyclic", 0, false), ("cluster", 104, false), ("mutual", 164, false), ("dense", 341, true)]
    {
        let Planned { explanation, .. } = plan(&freight(name, Goal::ShortWaits));
        assert!(explanation.wait_max() <= Duration::from_millis(wait_ms_max), "{name}: {:?}", explanation.wait_max());
        assert_eq!(explanation.warnings.iter().any(|warning| warning.contains("[report_copies]")), warns, "{name}");
    }
}

#[test]
fn neither_the_order_of_lines_nor_fixing_the_order_changes_the_plan() {
    let mut cluster = freight("cluster", Goal::ShortWaits);
    let first = plan(&cluster).to_json();
    cluster.sites.reverse();
    cluster.round_trips.reverse();
    cluster.round_trips.iter_mut().for_each(|row| row.reverse());
    assert_eq!(plan(&cluster).to_json(), first);
    cluster.order = serde_json::from_value(first["order"].clone()).unwrap();
    assert_eq!(plan(&cluster).to_json(), first);
}

#[test]
fn the_json_gives_eager_peers_and_waits_by_table_owner_and_writer() {
    let text = "[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 20, C = 40 }\nB = { C = 100 }\n\
                [groups]\nG = ['B', 'C']\n[copies.plans]\nA = ['B']\nC = ['A']\n[report_copies.plans]\nB = ['A']\n\
                [settings]\nplan = 'paper'\norder = ['A', 'B', 'C']";
    let json = plan(&Cluster::parse(text).unwrap()).to_json();
    assert_eq!(json["tree"], json!({ "A": null, "B": "A", "C": "B" }));
    assert_eq!(json["backedges"], json!([["C", "A"], ["C", "B"]]));
    let peers = |of_c| json!({ "A": { "A": [] }, "B": { "B": [] }, "C": { "C": of_c }, "G": { "B": [], "C": ["B"] } });
    assert_eq!(json["eager_peers"], json!({ "plans": peers(json!(["A"])), "*": peers(json!([])) }));
    // 20 ms to A, and then C's clock has (10 + 2) + (50 + 2) ms to make up.
    assert_eq!(json["waits_ms"]["plans"]["C"]["C"], json!(84.0));
}

#[test]
fn an_outage_stops_the_sites_below_that_it_copies_and_exposes_those_that_copy_it() {
    let text = "[sites]\nA = 1\nB = 1\nC = 1\n[load]\nA = 10\nB = 30\nC = 60\n[links]\nA = { B = 20, C = 40 }\nB = { C = 100 }\n\
                [copies.plans]\nA = ['B', 'C']\nC = ['A']\n[settings]\norder = ['A', 'B', 'C']";
    let planned = plan(&Cluster::parse(text).unwrap());
    let outage = |stopped: f64, exposed: f64| json!({ "stopped_percent": stopped, "exposed_percent": exposed });
    let expected = json!({ "A": outage(60.0, 30.0), "B": outage(0.0, 0.0), "C": outage(0.0, 10.0) });
    assert_eq!(planned.to_json()["outages"], expected);
    assert!(planned.to_string().contains("20.0% of them elsewhere on average, and 60% if it is A"), "{planned}");
}

#[test]
fn a_running_cluster_keeps_its_order_unless_an_edge_on_no_cycle_would_point_up_or_another_is_far_better() {
    let names = |cluster: &Cluster| -> Vec<String> {
        serde_json::from_value(plan(cluster).to_json()["order"].clone()).unwrap()
    };
    let mut cluster = freight("mutual", Goal::ShortWaits);
    let (old, in_force) = (names(&cluster), plan(&cluster).plan.placement);
    cluster.sites[3].load *= 3.0;
    cluster.copies.get_mut("berth_plans").unwrap().get_mut(&old[0]).unwrap().extend(old[1..].iter().cloned());
    assert_ne!(names(&cluster), old, "a search from nothing moves sites");
    assert_eq!(revised_order(&cluster, &in_force), old);

    let mut by_name = old.clone();
    by_name.sort();
    let poor = plan(&Cluster { order: Some(by_name), ..cluster.clone() }).plan.placement;
    assert_eq!(revised_order(&cluster, &poor), names(&cluster));

    let file = |more: &str| {
        let links = "A = { B = 9, C = 9, D = 9 }\nB = { C = 9, D = 9 }\nC = { D = 9 }";
        Cluster::parse(&format!("[sites]\nA = 1\nB = 1\nC = 1\nD = 1\n[links]\n{links}\n{more}")).unwrap()
    };
    let in_force = plan(&file("[settings]\norder = ['A', 'B', 'C', 'D']").retiring("D", "A")).plan.placement;
    let order = revised_order(&file("[copies.plans]\nC = ['A']\nD = ['B']"), &in_force);
    let place = |name: &str| order.iter().position(|it| it == name).unwrap();
    assert!(place("C") < place("A") && place("D") < place("B"), "{order:?}");
}
