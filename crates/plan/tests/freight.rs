//! The plans for the freight workload's copy graphs.

use std::time::Duration;

use serde_json::json;
use tidemark_plan::{Cluster, Goal, Planned, plan};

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
