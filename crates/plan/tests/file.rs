//! Reading and writing cluster files.

use std::time::Duration;

use tidemark_base::Placement;
use tidemark_plan::{Cluster, Goal, plan};

const TWO_SITES: &str = "[sites]\nA = 3\nB = 1\n[links]\nA = { B = 20 }\n";

fn documented_example() -> &'static str {
    include_str!("../../../docs/cluster-file.md").split("```").nth(1).unwrap().strip_prefix("toml").unwrap()
}

#[track_caller]
fn check_error(text: &str, line: usize, words: &str) {
    let error = Cluster::parse(text).unwrap_err();
    assert!(error.line == line && error.message.contains(words), "{error}");
}

/// The mistake is on the last line.
#[track_caller]
fn check_added_error(added: &str, words: &str) {
    check_error(&format!("{TWO_SITES}{added}"), 5 + added.lines().count(), words);
}

#[test]
fn the_documented_example_means_what_the_page_says() {
    let cluster = Cluster::parse(documented_example()).unwrap();
    let shown = |site, member| cluster.addresses(site, member).unwrap().all().map(ToString::to_string);
    assert_eq!(shown("NLRTM", 1), ["10.1.0.2:5601", "10.1.0.2:6601", "10.1.0.2:7601"]);
    assert_eq!(shown("USLAX", 0), ["lax.example:5432", "10.2.0.1:7000", "10.2.0.1:8080"]);
    assert_eq!(cluster.addresses("SGSIN", 0), None);
    assert_eq!(cluster.round_trips[2][0], Duration::from_millis(118));
    assert_eq!(cluster.goal, Goal::ShortWaits);
}

#[test]
fn a_written_file_reads_back_the_same() {
    let awkward = "[sites]\nB = ['[::1]:9']\nA = 1\n[load]\nA = 0.25\n[links]\nA = { B = 0.125 }\n\
                   [copies.'a.\"b']\nA = ['B']\n[settings]\nleave_behind = false\norder = ['A', 'B']";
    for text in [documented_example(), awkward, include_str!("../../../workloads/freight/cluster.toml")] {
        let cluster = Cluster::parse(text).unwrap();
        assert_eq!(Cluster::parse(&cluster.to_toml()).unwrap(), cluster);
    }
}

#[test]
fn one_line_gives_copies_to_a_group_or_to_all_sites() {
    let sites =
        "sites = { A = 1, B = 1, C = 1 }\nlinks = { A = { B = 1, C = 1 }, B = { C = 1 } }\ngroups.G = ['A', 'B']\n";
    let parse = |lines: &str| Cluster::parse(&format!("{sites}{lines}")).unwrap();
    assert_eq!(parse("copies.t = { A = ['G'], G = ['*'] }"), parse("copies.t = { A = ['B'], G = ['C'] }"));
    assert_eq!(
        parse("copies.t = { A = ['B'] }\nreport_copies.t = { '*' = ['*'], C = [] }"),
        parse("copies.t = { A = ['B'] }\nreport_copies.t = { A = ['C'], B = ['A', 'C'], C = [] }")
    );
    assert_eq!(parse("copies.t = { '*' = ['A'] }"), parse("copies.t = { A = [], B = ['A'], C = ['A'] }"));
}

#[test]
fn an_owner_names_the_sites_that_may_send_it_writes() {
    let parse = |lines: &str| Cluster::parse(&format!("{TWO_SITES}[accepts_writes]\n{lines}")).unwrap();
    let all = parse("'*' = ['*']");
    assert_eq!(all, parse("A = ['A', 'B']\nB = ['A', 'B']"));
    assert_eq!(Cluster::parse(&all.to_toml()).unwrap(), all);
    assert_eq!(parse("'*' = ['B']\nB = []"), parse("A = ['B']"));
    assert_eq!(parse(""), Cluster::parse(TWO_SITES).unwrap());
    check_added_error("[accepts_writes]\nA = ['C']", "C");
    check_added_error("[accepts_writes]\nC = ['A']", "C");
}

#[test]
fn mistakes_in_sites_and_links_name_their_line() {
    check_error("", 1, "there are no sites");
    check_error("[sites]\nA = 3\nB = ", 3, "");
    check_error("[sites]\nA = 3\nA = 3", 3, "duplicate");
    check_error("[sites]\nA = 0", 2, "1 to 9 nodes");
    check_error("[sites]\nA = 259", 2, "1 to 9 nodes");
    check_error("[sites]\nA = 'three'", 2, "whole number");
    check_error("[sites]\nA = ['host']", 2, "not an address");
    check_error("[sites]\nA = ['host:65000']", 2, "no room");
    check_error("[sites]\nA = [{ client = 'host:1' }]", 2, "missing field `peer`");
    check_error("[sites]\nA = ['host:1', 'host:1001']", 2, "host:1001 is used twice");
    check_error("[sites]\n'../A' = 1", 2, "cannot be a name");
    check_error("[sites]\nrest = 1", 2, "choose another name");
    check_error("[sites]\nA = 3\nA-2 = 1", 3, "a node of A");
    check_error("[sites]\nA = 1\nB = 1\nC = 1\n[links]\nA = { B = 1, C = 1 }", 3, "no link between B and C");
    check_added_error("B = { A = 30 }", "already has another round trip");
    check_added_error("B = { B = 30 }", "link to itself");
    check_added_error("B = { C = 30 }", "`C` is not a site");
    check_added_error("B = { A = -1 }", "0 to 10000 ms");
    check_added_error("B = { A = nan }", "0 to 10000 ms");
}

#[test]
fn mistakes_in_the_other_sections_name_their_line() {
    check_added_error("[copys.t]", "unknown field `copys`");
    check_added_error("[load]\nC = 1", "`C` is not a site");
    check_added_error("[load]\nA = -1", "0 or more");
    check_added_error("[groups]\nA = ['A', 'B']", "both a site and a group");
    check_added_error("[groups]\nG = []", "no members");
    check_added_error("[groups]\nG = ['A',\n'A']", "twice");
    check_added_error("[copies.t]\nC = ['A']", "not a site or a group");
    check_added_error("[copies.t]\nA = ['B',\n'C']", "`C` is not a site");
    check_added_error("[copies.t]\nA = ['A']", "already holds");
    check_added_error("[groups]\nG = ['A']\n[copies.t]\nG = ['A']", "already holds");
    check_added_error("[copies.t]\nA = ['B']\n[report_copies.t]\nA = ['B']", "already holds");
    check_added_error("[settings]\nplans = 'paper'", "no setting `plans`");
    check_added_error("[settings]\nplan = 'best'", "`short-waits`");
    check_added_error("[settings]\nfences = 'none'", "`adaptive`");
    check_added_error("[settings]\nleave_behind = 1", "boolean");
    check_added_error("[settings]\noutages = \"ignore\"", "`refuse` or `carry`");
    check_added_error("[settings]\noutages = \"carry\"\nlanes = \"off\"", "needs two lanes");
    check_added_error("[settings]\norder = ['A', 'A']", "every site once");
    check_added_error("[copies.t]\nA = ['B']\n[settings]\norder = ['B', 'A']", "put A before B");
}

#[test]
fn a_later_file_with_one_more_port_and_table_keeps_every_id() {
    let file = |sites: &str, links: &str, copies: &str| {
        let text = format!(
            "[sites]\nM = 3\nZ = 3\n{sites}\n[links]\nM = {{ Z = 50 }}\n{links}\n[groups]\nPAIR = ['M', 'Z']\n[copies.slots]\nM = ['Z']\n{copies}"
        );
        Cluster::parse(&text).unwrap()
    };
    let mut first = file("", "", "");
    first.ids = first.ids_for_all();
    let recorded = Cluster::parse(&first.to_toml()).unwrap();
    assert_eq!(recorded, first);

    // The new names sort first, and the new port goes to the top of the order.
    let mut later = file("A = 3", "A = { M = 50, Z = 50 }", "[copies.berths]\nA = ['M', 'Z']");
    let afresh = plan(&later).plan.placement;
    later.keep_ids_of(&recorded);
    let [before, after] =
        [&recorded, &Cluster::parse(&later.to_toml()).unwrap()].map(|cluster| plan(cluster).plan.placement);
    let ids = |placement: &Placement| {
        let owners = ["M", "PAIR", "Z"].map(|name| placement.owner_named(name).unwrap());
        (owners, ["M", "Z"].map(|name| placement.site_named(name).unwrap()), placement.layout("slots"))
    };
    assert_eq!(ids(&after), ids(&before));
    assert_ne!(ids(&afresh), ids(&before));
    let old_site = before.site_named("M").unwrap();
    assert_ne!(after.rank(old_site), before.rank(old_site));
    assert_eq!(Vec::from_iter(after.owners().map(|owner| after.owner_name(owner))), ["A", "M", "PAIR", "Z"]);

    // A port that has left keeps its id from the next one.
    let mut last = file("B = 3", "B = { M = 50, Z = 50 }", "");
    last.keep_ids_of(&later);
    assert_eq!([last.ids.owners["A"], last.ids.owners["B"]], [3, 4]);
}

#[test]
fn ids_that_clash_are_refused() {
    for ids in ["owners = { A = 1, B = 1 }", "owners = { A = 65535 }", "tables = { slots = 2 }"] {
        let error = Cluster::parse(&format!("[sites]\nA = 1\n[ids]\n{ids}")).unwrap_err();
        assert!(error.line == 4 && error.message.contains("put [ids] back"), "{error}");
    }
}
