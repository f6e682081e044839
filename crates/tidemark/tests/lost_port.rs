//! A port's last writes are given up only on the operator's word, and the commands' own advice leads to the end of its retirement.

mod support;

use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use support::{Cluster, NOTES, eventually};

const RETIRE: &str = "retire B --heir A --yes --lost --accept --timeout 120";
const STEPS: [&str; 6] = ["announce", "clear", "fill", "fence", "switch", "settled"];

/// B comes first, and so coordinates. The links are long, so that each step takes a while.
fn file(admin_sites: &str, holders: &str) -> String {
    let [admin_sites, holders] = [admin_sites, holders].map(|it| Vec::from_iter(it.chars().map(String::from)));
    format!(
        "sites = {{ A = 1, B = 1, C = 1 }}\nlinks = {{ A = {{ B = 150, C = 20 }}, B = {{ C = 150 }} }}\ncopies.notes.B = {holders:?}\n\
         settings = {{ order = [\"B\", \"A\", \"C\"], admin_sites = {admin_sites:?} }}"
    )
}

fn start(file: &str) -> Cluster {
    let cluster = Cluster::start(file, NOTES);
    cluster.save_note("B", 1);
    cluster.await_notes("A", "B", &[1]);
    cluster
}

fn placement(cluster: &Cluster, site: &str) -> Value {
    cluster.node_status(&format!("{site}-1"))["placement"].clone()
}

fn spawn(cluster: &Cluster, words: &str) -> Child {
    cluster.command(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

/// Lets one side run at a time, and leaves both paused once `is_due`. However late this thread is, no round trip between them goes unseen.
fn take_turns(cluster: &Cluster, sides: [&str; 2], is_due: impl Fn() -> bool) {
    let pid_of = |site| Pid::from_raw(cluster.node(&format!("{site}-1"))["pid"].as_i64().unwrap() as i32).unwrap();
    let sides = sides.map(|side| Vec::from_iter(side.chars().map(pid_of)));
    let signal = |side: &[Pid], signal| side.iter().for_each(|&pid| kill_process(pid, signal).unwrap());
    signal(&sides.concat(), Signal::STOP);
    for side in sides.iter().cycle().take(10_000) {
        signal(side, Signal::CONT);
        std::thread::sleep(std::time::Duration::from_millis(25));
        signal(side, Signal::STOP);
        if is_due() {
            return;
        }
    }
    panic!("the cluster has not got far enough");
}

/// A busy machine may be a step further by then.
fn lose_coordinator_at(cluster: &Cluster, new_file: &str, step: &str) {
    cluster.write("new.toml", new_file);
    let folders_file = || std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    let (before, mut apply) = (folders_file(), spawn(cluster, "apply new.toml"));
    eventually(folders_file, |now| *now != before);
    let index = |step: Option<&str>| STEPS.iter().position(|&it| Some(it) == step);
    eventually(|| index(placement(cluster, "B")["change"]["stage"].as_str()), |&at| at >= index(Some(step)));
    cluster.run("fault kill B");
    apply.kill().and_then(|()| apply.wait()).unwrap();
}

/// B must be the only admin site of `next`.
fn lose_coordinator_that_is_cut_off(cluster: &Cluster, next: &str) {
    cluster.run("fault partition B rest");
    cluster.write("new.toml", next);
    cluster.check_fails("apply new.toml", "it needs a majority of the sites");
    assert!(placement(cluster, "B")["change"].is_null());
    cluster.run("fault kill B");
}

/// Undoes the change whenever `retire` fails. That goes on waiting for the lost site, or is refused if it comes too late.
fn retire_or_undo(cluster: &Cluster) {
    let attempt = || {
        let retired = cluster.command(RETIRE).output().unwrap();
        (!retired.status.success()).then(|| (retired, cluster.command("apply cluster.toml --timeout 2").output()))
    };
    eventually(attempt, Option::is_none);
    check_heir_writes(cluster, &[1]);
}

fn check_heir_writes(cluster: &Cluster, kept: &[u32]) {
    cluster.await_rows("A", "INSERT INTO notes VALUES ('B', 100) ON CONFLICT DO NOTHING", "");
    cluster.await_notes("A", "B", &[kept, &[100]].concat());
    cluster.save_note("C", 1);
}

fn at_each_step(trial: impl Fn(&str) + Sync) {
    for steps in STEPS.chunks(3) {
        std::thread::scope(|scope| steps.iter().for_each(|step| drop(scope.spawn(|| trial(step)))));
    }
}

#[test]
fn a_port_that_is_cut_off_loses_nothing_without_the_operators_word() {
    let cluster = start(&file("ABC", "A"));
    cluster.run("fault partition B rest");
    cluster.save_note("B", 2);
    eventually(|| cluster.report("retire B --heir A"), |shown| shown.contains("Add --yes --lost"));
    cluster.check_fails("retire B --heir A --yes --accept", "add --lost to give up its last writes");
    assert!(cluster.run("retire B --heir A --lost").contains("Nothing has been changed"));
    assert!(placement(&cluster, "A")["change"].is_null());

    // The flag allows a loss, and does not ask for one.
    cluster.run("fault heal");
    cluster.await_notes("A", "B", &[1, 2]);
    assert!(cluster.run(RETIRE).contains("No row will be lost"));
    check_heir_writes(&cluster, &[1, 2]);
}

#[test]
fn status_leads_from_a_ports_lost_disks_to_a_retirement_that_keeps_the_other_ports_writes() {
    let advice = "`tidemark retire B --heir SITE --lost --backup DIR`";
    let cluster = Cluster::start(&file("AB", "A").replace("notes.B = [\"A\"]", "others.B = [\"A\"]"), NOTES);
    cluster.save_note("B", 1);
    cluster.save_note("A", 1);
    cluster.run("backup saved");
    cluster.save_note("A", 2);
    cluster.run("fault kill B");
    eventually(|| cluster.report("status"), |screen| screen.contains(advice));

    std::fs::remove_dir_all(cluster.path("data/nodes/B-1")).unwrap();
    cluster.report("fault start B");
    let is_advice = |line: &str| line.contains("its disks are empty") && line.contains(advice);
    eventually(|| cluster.report("status"), |screen| screen.lines().any(is_advice));
    cluster.check_fails("retire B --heir A --yes --timeout 20", "cannot hand over");
    cluster.run("fault kill B");
    cluster.run(&format!("{RETIRE} --backup saved"));
    check_heir_writes(&cluster, &[1]);
    cluster.await_notes("A", "A", &[1, 2]);
}

#[test]
fn a_change_of_the_admin_sites_has_a_way_out_at_each_step_if_its_coordinator_is_lost() {
    at_each_step(|step| {
        let cluster = start(&file("AB", "A"));
        lose_coordinator_at(&cluster, &file("BC", "AC"), step);
        retire_or_undo(&cluster);
    });
}

#[test]
fn the_only_admin_site_can_be_retired_at_rest_or_at_any_step() {
    lose_only_admin_site_and_retire_after(|_| {});
}

#[test]
fn no_heir_becomes_an_admin_site_without_the_operators_word_that_the_only_one_is_lost() {
    let cluster = start(&file("B", "A"));
    cluster.check_fails(RETIRE, "it is the only one of the admin_sites");
    cluster.run("fault kill B");
    cluster.run("retire B --heir A");
    cluster.check_fails("retire B --heir A --yes", "add --lost");
    let secrets = std::fs::read_to_string(cluster.path("data/secrets.toml")).unwrap();
    cluster.write("data/secrets.toml", &secrets.replace("placement_token = \"", "placement_token = \"x"));
    cluster.check_fails(RETIRE, "fits the caller's placement_token");
    for site in ["A", "C"] {
        assert_eq!(placement(&cluster, site)["admin_sites"], serde_json::json!(["B"]));
    }
}

#[test]
fn the_only_admin_site_can_be_retired_at_rest_or_at_any_step_once_the_survivors_files_name_another() {
    lose_only_admin_site_and_retire_after(|cluster| {
        for name in ["data/resolved-cluster.toml", "cluster.toml"] {
            let text = std::fs::read_to_string(cluster.path(name)).unwrap();
            cluster.write(name, &text.replace("admin_sites = [\"B\"]", "admin_sites = [\"A\", \"B\"]"));
        }
        cluster.run("fault kill A,C");
        cluster.run("fault start A,C");
    });
}

fn lose_only_admin_site_and_retire_after(prepare: impl Fn(&Cluster) + Sync) {
    let retire = |cluster: &Cluster| {
        prepare(cluster);
        retire_or_undo(cluster);
        cluster.await_rows("A", "ALTER TABLE notes ADD COLUMN IF NOT EXISTS more text", "");
    };
    let cluster = start(&file("B", "A"));
    cluster.run("fault kill B");
    retire(&cluster);
    let cluster = start(&file("B", "A"));
    lose_coordinator_that_is_cut_off(&cluster, &file("B", "AC"));
    retire(&cluster);
    at_each_step(|step| {
        let cluster = start(&file("B", "A"));
        lose_coordinator_at(&cluster, &file("B", "AC"), step);
        retire(&cluster);
    });
}

#[test]
fn a_coordinator_can_be_retired_although_it_told_no_site_of_its_change() {
    let cluster = start(&file("AB", "A"));
    lose_coordinator_that_is_cut_off(&cluster, &file("B", "AC"));
    assert!(placement(&cluster, "A")["change"].is_null());
    retire_or_undo(&cluster);
}

/// Of two changes with one number, the sites prefer B's to A's. The operator's folder knows nothing of B's.
#[test]
fn a_retirement_replaces_a_change_that_no_admin_site_has_heard_of() {
    let ordered = |holders| file("AB", holders).replace("\"B\", \"A\",", "\"A\", \"B\",") + "\ncopies.notes.A = ['B']";
    let cluster = start(&ordered("A"));
    let before = std::fs::read_to_string(cluster.path("data/resolved-cluster.toml")).unwrap();
    cluster.write("new.toml", &ordered("AC"));
    cluster.run("fault kill A");
    let mut apply = spawn(&cluster, "apply new.toml");
    eventually(|| placement(&cluster, "C"), |it| it["change"]["coordinator"] == "B");
    apply.kill().and_then(|()| apply.wait()).unwrap();
    cluster.run("fault kill B");
    cluster.write("data/resolved-cluster.toml", &before);
    cluster.run("fault start A");
    cluster.await_notes("A", "A", &[]);
    cluster.run(RETIRE);
    check_heir_writes(&cluster, &[1]);
}

#[test]
fn a_retirement_completes_a_removal_that_no_admin_site_has_heard_of() {
    let cluster = start(
        "sites = { A = 1, B = 1, C = 1, D = 1 }\ncopies.notes.B = [\"A\"]\n\
         links = { A = { B = 150, C = 150, D = 150 }, B = { C = 150, D = 150 }, C = { D = 150 } }\n\
         settings = { order = [\"B\", \"A\", \"C\", \"D\"], admin_sites = [\"A\", \"B\"] }",
    );
    cluster.save_note("D", 1);
    let hand_over = "retire D --heir C --yes --timeout 120";
    let hand_over_until = |site, number: u32| {
        let mut command = spawn(&cluster, hand_over);
        eventually(|| placement(&cluster, site), |it| it["change"]["number"] == number);
        command.kill().and_then(|()| command.wait()).unwrap();
    };
    // So that A is cut off before the removal has been decided.
    cluster.run("fault slow B 600");
    hand_over_until("B", 1);
    let log = cluster.node("B-1")["log"].as_str().unwrap().to_owned();
    let is_proposal = |line: &str| line.contains("proposing the step") && line.contains("change=2");
    take_turns(&cluster, ["ACD", "B"], || std::fs::read_to_string(&log).unwrap().lines().any(is_proposal));
    // Each side learns of the cut while the other stands still.
    for side in ["B", "A,C,D"] {
        cluster.run("fault pause A,B,C,D");
        cluster.run(&format!("fault resume {side}"));
        cluster.run("fault partition A rest");
    }
    cluster.run("fault resume B");
    eventually(|| placement(&cluster, "C"), |it| it["number"] == 2);
    cluster.run("fault kill B");
    assert_eq!(placement(&cluster, "A")["number"], 1);
    cluster.run("fault heal");
    cluster.run(RETIRE);
    cluster.run(hand_over);
    check_heir_writes(&cluster, &[1]);
    cluster.await_notes("C", "D", &[1]);
}

const FIVE_SITES: &str = "sites = { A = 1, B = 1, C = 1, D = 1, E = 1 }
    copies.notes = { A = ['B'], B = ['A'], C = ['D'], D = ['A'], E = ['C'] }
    [links]
    A = { B = 20, C = 20, D = 20, E = 20 }
    B = { C = 20, D = 20, E = 20 }
    C = { D = 20, E = 20 }
    D = { E = 20 }";

#[test]
fn two_lost_ports_and_a_live_one_are_retired_by_one_command_and_their_heirs_get_their_copies() {
    let cluster = start(FIVE_SITES);
    for (site, holder) in [("C", "D"), ("D", "A"), ("E", "C")] {
        cluster.save_note(site, 1);
        cluster.await_notes(holder, site, &[1]);
    }
    cluster.run("fault kill B,D");
    cluster.check_fails("retire B --heir A --yes --lost", "D is away too");
    cluster.check_fails("retire B D C --heir A --heir E", "once for each");
    cluster.check_fails("retire B D --heir D", "the heir must be another site");
    cluster.check_fails("retire B D --heir A --yes", "add --lost");
    let command = "retire B D C --heir A --heir E --heir A --yes --lost --timeout 120";
    let said = cluster.run(command);
    assert!(said.contains("E gets the copies that D holds:\n  notes of C"), "{said}");
    assert!(cluster.run(command).contains("has already been retired"));
    for (heir, owner) in [("A", "B"), ("E", "D"), ("A", "C")] {
        cluster.await_rows(heir, &format!("INSERT INTO notes VALUES ('{owner}', 2) ON CONFLICT DO NOTHING"), "");
        cluster.await_notes(heir, owner, &[1, 2]);
    }
    cluster.await_notes("E", "C", &[1, 2]);
    cluster.await_notes("A", "E", &[1]);
    cluster.await_rows("E", "ALTER TABLE notes ADD COLUMN IF NOT EXISTS more text", "");
    cluster.run("check");
}

#[test]
fn most_of_the_ports_cannot_be_retired_as_lost() {
    let cluster = start(FIVE_SITES);
    cluster.run("fault kill B,C,D");
    cluster.check_fails("retire B C D --heir A --yes --lost", "at least half must be left");
    assert!(placement(&cluster, "A")["change"].is_null());
}

#[test]
fn a_role_that_may_log_in_only_at_a_retired_port_may_do_so_at_its_heir() {
    let cluster = start(&file("ABC", "A"));
    let role = "CREATE ROLE desk LOGIN PASSWORD 'a long password'; ALTER ROLE desk SET tidemark.sites = 'B'";
    let _ = eventually(
        || cluster.try_sql("A", role).or_else(|_| cluster.try_sql("A", "ALTER ROLE desk LOGIN")),
        Result::is_ok,
    );
    let logs_in = |site| {
        let mut config: postgres::Config = cluster.dsn(site).parse().unwrap();
        let client = config.user("desk").password("a long password").connect(postgres::NoTls);
        client.and_then(|mut client| client.batch_execute("SELECT 1")).is_ok()
    };
    eventually(|| logs_in("B"), |&is_in| is_in);
    assert_eq!(["A", "C"].map(logs_in), [false; 2]);
    cluster.run(RETIRE);
    assert_eq!(["A", "C"].map(logs_in), [true, false]);
}
