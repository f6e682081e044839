//! `tidemark apply` on a cluster from `up`.

use crate::support::{Cluster, NOTES, THREE_SITES, eventually, up};

/// [`THREE_SITES`] without the copy that closes its cycle.
fn chain() -> String {
    THREE_SITES.replace("C = [\"A\"]\n", "")
}

fn with_fourth_site(file: &str) -> String {
    let file = file.replace("C = 1\n", "C = 1\nD = 3\n").replace("order = [\"A\", \"B\", \"C\"]", "");
    file.replace("B = [\"C\"]", "B = [\"C\", \"D\"]\nD = [\"*\"]")
        .replace("[links]", "[links]\nD = { A = 10, B = 10, C = 10 }")
}

fn apply(cluster: &Cluster, file: &str) -> String {
    cluster.write("cluster.toml", file);
    cluster.run("apply cluster.toml --timeout 120")
}

#[track_caller]
fn check_not_held(cluster: &Cluster, site: &str, owner: &str) {
    let answer = cluster.try_sql(site, &format!("SELECT id FROM notes WHERE owner = '{owner}'"));
    assert!(answer.as_ref().is_err_and(|error| error.contains("hold")), "{answer:?}");
}

#[test]
fn a_cycle_is_closed_a_site_joins_and_a_copy_is_dropped() {
    let cluster = Cluster::start(&chain(), NOTES);
    ["A", "B", "C"].into_iter().for_each(|site| cluster.save_note(site, 1));
    assert!(cluster.run("apply cluster.toml").contains("already goes by this file"));

    cluster.write("next.toml", THREE_SITES);
    let shown = cluster.run("apply next.toml --dry-run");
    assert!(
        shown.contains("Fill a copy of C's rows of notes at A.") && shown.contains("New wait: writes at C"),
        "{shown}"
    );
    check_not_held(&cluster, "A", "C");
    assert!(apply(&cluster, THREE_SITES).contains("Placement 1 is in force"));
    cluster.save_note("C", 2);
    for node in ["A-1", "A-2", "A-3"] {
        cluster.await_notes(node, "C", &[1, 2]);
    }

    cluster.await_rows("C", "CREATE TABLE IF NOT EXISTS rates (id integer PRIMARY KEY)", "");
    cluster.await_rows("C", "INSERT INTO rates VALUES (1) ON CONFLICT DO NOTHING", "");
    let larger = with_fourth_site(THREE_SITES);
    apply(&cluster, &larger);
    assert_eq!(cluster.try_sql("D", "SELECT id FROM notes WHERE owner = 'B'"), Ok("1".into()));
    cluster.await_rows("C", "INSERT INTO rates VALUES (2) ON CONFLICT DO NOTHING", "");
    cluster.await_rows("D", "SELECT id FROM rates ORDER BY id", "1\n2");
    cluster.save_note("D", 3);
    cluster.await_notes("C", "D", &[3]);
    cluster.await_rows(
        "D",
        "CREATE TABLE IF NOT EXISTS made_at_d (owner text PRIMARY KEY) WITH (tidemark.owner_column = owner)",
        "",
    );

    let smaller = larger.replace("C = [\"A\"]\n", "");
    assert!(apply(&cluster, &smaller).contains("Drop the copy of C's rows of notes at A."));
    check_not_held(&cluster, "A", "C");
    cluster.run("check");

    cluster.run("down");
    cluster.run(&format!("{} --new-ports", up()));
    cluster.save_note("B", 4);
    cluster.await_notes("D", "B", &[1, 4]);
    assert!(cluster.run("apply cluster.toml").contains("already goes by this file"));
}

#[test]
fn a_change_that_is_cut_short_holds_nothing_up_and_is_resumed_or_undone() {
    let cluster = Cluster::start(&chain(), NOTES);
    cluster.save_note("C", 1);
    cluster.run("fault partition C rest");
    cluster.write("next.toml", &with_fourth_site(THREE_SITES));
    cluster.check_fails("apply next.toml --timeout 2", "has not ended");
    eventually(
        || cluster.report("status"),
        |shown| shown.contains("at the step announce.") && shown.contains("waits for C."),
    );
    cluster.save_note("A", 1);
    cluster.await_notes("B", "A", &[1]);
    cluster.save_note("C", 2);
    // In this order, or the change could end between the two.
    cluster.run("fault pause B");
    cluster.run("fault heal");
    assert!(cluster.run("apply cluster.toml --dry-run").contains("Undo change 1"));
    cluster.check_fails("apply cluster.toml --timeout 2", "has not ended");
    cluster.run("fault resume B");
    cluster.run("apply cluster.toml --timeout 120");
    assert!(cluster.endpoints()["sites"]["D"].is_null());
    eventually(|| cluster.processes(), |all| !all.iter().any(|line| line.contains("D-1")));
    check_not_held(&cluster, "A", "C");

    cluster.run("fault kill C");
    cluster.check_fails("apply next.toml --timeout 2", "has not ended");
    cluster.run("fault kill A");
    cluster.run("fault start A");
    cluster.run("fault start C");
    cluster.run("apply next.toml --timeout 120");
    cluster.await_notes("A", "C", &[1, 2]);
    cluster.save_note("D", 1);
    cluster.run("check");
}

#[test]
fn undo_needs_no_file_and_plan_shows_the_file_in_force() {
    let cluster = Cluster::start(&chain().replace("A = 3", "A = 1"), NOTES);
    let (in_force, folder) = (
        || cluster.run("plan --dir data"),
        || std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap(),
    );
    let copies = |file: &str| tidemark_plan::Cluster::parse(file).unwrap().copies;
    let before = in_force();
    assert_eq!(copies(&before), copies(&chain()));
    cluster.check_fails("apply --undo", "no change is under way");
    cluster.run("fault kill C");
    cluster.write("next.toml", &with_fourth_site(&THREE_SITES.replace("A = 3", "A = 1")));
    cluster.check_fails("apply next.toml --timeout 2", "has not ended");
    assert_eq!(in_force(), before);
    assert_ne!(copies(&folder()), copies(&before));
    cluster.check_fails("apply --undo --timeout 2", "has not ended");
    cluster.run("fault start C");
    for _ in 0..2 {
        cluster.run("apply --undo --timeout 120");
        assert_eq!(cluster.node_status("C-1")["placement"]["number"], 2);
    }
    assert!(cluster.endpoints()["sites"]["D"].is_null());
    assert_eq!([copies(&in_force()), copies(&folder())], [(); 2].map(|()| copies(&before)));
    check_not_held(&cluster, "A", "C");

    cluster.write("same.toml", &in_force());
    assert!(cluster.run("apply same.toml").contains("already goes by this file"));
    apply(&cluster, &THREE_SITES.replace("A = 3", "A = 1"));
    assert_eq!(copies(&in_force()), copies(THREE_SITES));
    cluster.check_fails("apply --undo", "no change is under way");
}

#[test]
fn a_mistake_in_the_file_changes_nothing() {
    let file = format!("{}admin_sites = [\"B\"]\n", chain().replace("A = 3", "A = 1"));
    let cluster = Cluster::start(&file, NOTES);
    let recorded = || std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    let before = recorded();
    for (wrong, complaint) in [
        (file.replace("B = [\"C\"]", "B = [\"X\"]"), "`X` is not a site"),
        (file.replace('C', "E"), "the site C is missing"),
        (file.replace("admin_sites = [\"B\"]", "admin_sites = [\"A\"]"), "both before and after"),
    ] {
        cluster.write("wrong.toml", &wrong);
        cluster.check_fails("apply wrong.toml", complaint);
    }
    let secrets = std::fs::read_to_string(cluster.path("data/secrets.toml")).unwrap();
    cluster.write("data/secrets.toml", &secrets.replace("placement_token = \"", "placement_token = \"x"));
    cluster.write("next.toml", &file.replace("B = [\"C\"]", ""));
    cluster.check_fails("apply next.toml", "placement_token");
    assert_eq!(recorded(), before);
    assert_eq!(cluster.node_status("B-1")["placement"]["number"], 0);
}

#[test]
fn a_group_gets_other_members_and_a_table_that_had_no_copies_gets_some() {
    let file = format!("[groups]\nG = [\"A\", \"B\"]\n{}", chain().replace("A = 3", "A = 1"));
    let cluster = Cluster::start(&file, &format!("{NOTES}{}", NOTES.replace("notes", "others")));
    cluster.await_rows("A", "INSERT INTO others VALUES ('G', 1, ''), ('A', 2, '') ON CONFLICT DO NOTHING", "");
    let file = file.replace("G = [\"A\", \"B\"]", "G = [\"B\", \"C\"]");
    apply(&cluster, &format!("{file}lanes = \"on\"\n[copies.others]\nA = [\"G\"]\n"));
    cluster.await_rows("C", "UPDATE others SET body = 'by C' WHERE owner = 'G' RETURNING id", "1");
    cluster.await_rows("B", "SELECT id, body FROM others WHERE owner IN ('A', 'G') ORDER BY id", "1|by C\n2|");
    assert!(cluster.try_sql("A", "INSERT INTO others VALUES ('G', 3, '')").is_err());
    cluster.run("check");
}

#[test]
fn an_undo_tells_of_the_copies_that_it_drops_of_a_site_that_is_away() {
    let cluster = Cluster::start(&chain().replace("A = 3", "A = 1"), NOTES);
    cluster.run("fault kill C");
    cluster.write("next.toml", &THREE_SITES.replace("A = 3", "A = 1"));
    let begin_and_look = || {
        cluster.report("apply next.toml --timeout 2");
        cluster.report("apply cluster.toml --dry-run")
    };
    let shown = eventually(begin_and_look, |shown| shown.contains("Undo change"));
    assert!(shown.contains("Drop the new copies of the rows of C, which is away."), "{shown}");
}
