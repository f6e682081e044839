//! `apply` and `retire` are stopped at each step, and each site is lost there: for a moment, or for good.
//!
//! Clients book all the while, for every site and for a group. A booking draws its id from a sequence, refers to a home table,
//! and has a request id. Another client keeps changing the schema. The operator then does only what the commands say. In the end every acknowledged booking is there once,
//! or `retire` has said that it may be lost; and DDL, a backup and `check` work.
//!
//! A busy machine may be a step further by the time the site is killed. All that is checked holds there too.

mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::process::{Child, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;
use support::{Cluster, NOTES, PATIENCE, eventually};
use tidemark_base::Stage;
use tidemark_server::{AdminClient, Secrets};

const STAGES: [Stage; 6] = [Stage::Announce, Stage::Clear, Stage::Fill, Stage::Fence, Stage::Switch, Stage::Settled];

/// The links are long, so that each step takes a while. `bookings` have a copy, and `drafts` have none.
const OLD: &str = r#"
sites = { A = 1, B = 1, C = 1 }
links = { A = { B = 100, C = 100 }, B = { C = 100 } }
groups = { POOL = ["B"] }
copies.bookings = { A = ["B", "C"], B = ["C"], C = ["A"], POOL = ["A", "C"] }
home_copies.rates = { B = ["A", "C"] }
"#;

/// Adds a site, moves the group, and adds a copy.
const NEW: &str = r#"
sites = { A = 1, B = 1, C = 1, D = 1 }
links = { A = { B = 100, C = 100, D = 100 }, B = { C = 100, D = 100 }, C = { D = 100 } }
groups = { POOL = ["C"] }
copies.bookings = { A = ["B", "C", "D"], B = ["C"], C = ["A"], POOL = ["A"] }
home_copies.rates = { B = ["A", "C"] }
"#;

const TABLES: &str = "
    CREATE TABLE rates (id integer PRIMARY KEY);
    CREATE TABLE bookings (owner text, id bigserial, number integer, rate integer REFERENCES rates, PRIMARY KEY (owner, id));
    CREATE TABLE drafts (owner text, id bigint, number integer, PRIMARY KEY (owner, id), FOREIGN KEY (owner, id) REFERENCES bookings)";

const OWNERS: [&str; 4] = ["A", "B", "C", "POOL"];
const APPLY: &str = "apply new.toml --timeout 120";
const HAND_OVER: &str = "retire B --heir A --yes --timeout 120";

/// What became of one booking.
#[derive(Clone, Debug)]
enum Outcome {
    Acknowledged { site: &'static str, id: String },
    Refused,
    Unknown,
}

struct Trial {
    cluster: Cluster,
    /// By owner, in the order of their numbers.
    outcomes: Mutex<BTreeMap<&'static str, Vec<Outcome>>>,
    /// The columns whose addition has been acknowledged.
    columns: Mutex<Vec<String>>,
    /// All that the commands have printed.
    told: Mutex<String>,
    /// Whether B's only holder may have been lost before it had passed B's bookings on.
    may_lack_last_copy: AtomicBool,
}

fn booking(owner: &str, number: usize) -> String {
    format!(
        "SET tidemark.request_id = '{owner}-{number}';
         INSERT INTO bookings (owner, number, rate) VALUES ('{owner}', {number}, 1) RETURNING id;
         INSERT INTO drafts SELECT owner, id, number FROM bookings WHERE owner = '{owner}' AND number = {number}"
    )
}

impl Trial {
    fn new(cluster: Cluster) -> Self {
        let (outcomes, columns, told, may_lack_last_copy) = Default::default();
        Self { cluster, outcomes, columns, told, may_lack_last_copy }
    }

    /// Runs `operate` while the clients book. It returns the sites that it has lost for good, if any.
    fn run<Lost: IntoIterator<Item = &'static str>>(operate: impl FnOnce(&Self) -> Lost) {
        struct StopOnDrop<'a>(&'a AtomicBool);
        impl Drop for StopOnDrop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let cluster = Cluster::start(OLD, "");
        cluster.write("new.toml", NEW);
        let made = || cluster.try_sql("B", TABLES).or_else(|_| cluster.try_sql("B", "SELECT 'drafts'::regclass"));
        let _ = eventually(made, Result::is_ok);
        cluster.await_rows("B", "INSERT INTO rates VALUES (1) ON CONFLICT DO NOTHING", "");
        let (trial, is_over) = (&Self::new(cluster), &AtomicBool::new(false));
        let dsns = &["A", "B", "C"].map(|site| (site, trial.cluster.dsn(site)));
        let (lost, copied) = std::thread::scope(|scope| {
            let _stop = StopOnDrop(is_over);
            for owner in OWNERS {
                scope.spawn(move || trial.book(owner, dsns, is_over));
            }
            scope.spawn(move || trial.migrate(dsns, is_over));
            trial.await_bookings();
            let copied = BTreeMap::from([("A", "B"), ("B", "C"), ("C", "A"), ("POOL", "A")].map(|(owner, holder)| {
                (owner, eventually(|| trial.rows(holder, "bookings", owner), |rows| !rows.is_empty()))
            }));
            let lost = Vec::from_iter(operate(trial));
            trial.await_bookings();
            (lost, copied)
        });
        OWNERS.into_iter().for_each(|owner| trial.check_rows(owner, &lost, &copied[owner]));
        trial.check_cluster_works(&lost);
    }

    /// Tries each booking once, and goes on to the next site after any error.
    fn book(&self, owner: &'static str, dsns: &[(&'static str, String)], is_over: &AtomicBool) {
        let mut number = 0;
        for (site, dsn) in dsns.iter().cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
            std::thread::sleep(Duration::from_millis(50));
            let Ok(mut client) = postgres::Client::connect(dsn, postgres::NoTls) else { continue };
            while !is_over.load(Ordering::Relaxed) {
                let outcome = match client.simple_query(&booking(owner, number)) {
                    Ok(answer) => {
                        let id = answer.iter().find_map(|message| match message {
                            postgres::SimpleQueryMessage::Row(row) => row.get(0),
                            _ => None,
                        });
                        Outcome::Acknowledged { site, id: id.unwrap().into() }
                    }
                    Err(error) => match error.code().map(|code| code.code()) {
                        Some("42501" | "55T01" | "55T02" | "55T03" | "53T01" | "40001") => Outcome::Refused,
                        _ => Outcome::Unknown,
                    },
                };
                self.outcomes.lock().unwrap().entry(owner).or_default().push(outcome.clone());
                number += 1;
                if !matches!(outcome, Outcome::Acknowledged { .. }) {
                    break;
                }
                std::thread::sleep(Duration::from_millis(30));
            }
        }
    }

    /// Adds a column to the bookings at each site in turn.
    fn migrate(&self, dsns: &[(&'static str, String)], is_over: &AtomicBool) {
        for (number, (_, dsn)) in dsns.iter().cycle().enumerate().take_while(|_| !is_over.load(Ordering::Relaxed)) {
            std::thread::sleep(Duration::from_millis(400));
            let sql = format!("ALTER TABLE bookings ADD COLUMN extra_{number} integer");
            if postgres::Client::connect(dsn, postgres::NoTls).and_then(|mut client| client.batch_execute(&sql)).is_ok()
            {
                self.columns.lock().unwrap().push(format!("extra_{number}"));
            }
        }
    }

    /// The number, site and id of each.
    fn acknowledged(&self, owner: &str) -> Vec<(usize, &'static str, String)> {
        let outcomes = self.outcomes.lock().unwrap().get(owner).cloned().unwrap_or_default();
        let acknowledged = |(number, outcome)| match outcome {
            Outcome::Acknowledged { site, id } => Some((number, site, id)),
            _ => None,
        };
        outcomes.into_iter().enumerate().filter_map(acknowledged).collect()
    }

    /// Waits for one more booking of every owner.
    fn await_bookings(&self) {
        for (owner, before) in OWNERS.map(|owner| (owner, self.acknowledged(owner).len())) {
            eventually(|| (owner, self.acknowledged(owner).len()), |&(_, count)| count > before);
        }
    }

    /// Starts a command, and kills it once `site` has got to `stage` of change `number`. Then kills that site.
    fn interrupt(&self, words: &str, site: &str, (number, stage): (u32, Stage)) {
        println!("`{words}` is stopped, and {site} killed, at {stage:?} of change {number}");
        let mut command: Child =
            self.cluster.command(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let token = Secrets::load(&self.cluster.path("data/secrets.toml")).unwrap().admin_token;
        let (runtime, start) =
            (tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(), Instant::now());
        let is_there = || {
            let address = self.cluster.endpoints()["sites"][site]["nodes"][0]["admin"].as_str()?.to_owned();
            let status = runtime.block_on(async { AdminClient::new(address, &token).status().await }).ok()?;
            Some(status.core.placement.change.is_some_and(|it| (it.number, it.stage) >= (number, stage)))
        };
        while is_there() != Some(true) {
            match command.try_wait().unwrap() {
                Some(status) if status.success() => break,
                Some(_) => command = self.cluster.command(words).stdout(Stdio::null()).spawn().unwrap(),
                None => std::thread::sleep(Duration::from_millis(15)),
            }
            assert!(start.elapsed() < PATIENCE, "it has not got there");
        }
        command.kill().and_then(|()| command.wait()).unwrap();
        self.cluster.report(&format!("fault kill {site}"));
    }

    /// The same for each step in turn, and the site comes back every time.
    fn interrupt_each_step(&self, words: &str, site: &str, number: u32) {
        for stage in STAGES {
            self.interrupt(words, site, (number, stage));
            self.cluster.report(&format!("fault start {site}"));
            // Or else `retire` might take it for lost.
            let is_back = |status: &Value| status["sites"].get(site).is_none_or(|it| it["leader"].is_string());
            // A site that has handed over is removed without the command, and stops when it hears of that.
            eventually(|| self.cluster.status(), |status| is_back(status) || self.has_heard_of_removal(site));
        }
    }

    fn attempt(&self, words: &str) -> Result<(), String> {
        let output = self.cluster.command(words).output().unwrap();
        let said = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap()).concat();
        println!("$ tidemark {words}\n{said}");
        self.told.lock().unwrap().push_str(&said);
        if output.status.success() { Ok(()) } else { Err(said) }
    }

    /// Runs a command again until it has succeeded.
    fn insist(&self, words: &str) {
        let _ = eventually(|| self.attempt(words), Result::is_ok);
    }

    /// Retires a site that has been killed. If `retire` asks for that, it first undoes the change that is under way.
    fn give_up(&self, site: &str, heir: &str) {
        let retire = || match self.attempt(&format!("retire {site} --heir {heir} --yes --lost --accept --timeout 120"))
        {
            // An undo goes on waiting for the lost site, but the others have it at once.
            Err(said) if said.contains("undo it by applying") => {
                self.attempt("apply --undo --timeout 2").and(Err(said))
            }
            // A draft's copy may be ahead of its booking's, if they are at two sites.
            Err(said) if said.contains("these rows break foreign keys") => {
                for named in said.lines().filter_map(|line| line.strip_prefix("  drafts: (owner, id)=(")) {
                    let (owner, id) = named.split_once(')').and_then(|(key, _)| key.split_once(", ")).unwrap();
                    assert!(said.contains(&format!("drafts, rows of {owner}: the best copy")), "{said}");
                    let mend = format!(
                        "SET tidemark.use_unaccepted_rows = on; DELETE FROM drafts WHERE owner = '{owner}' AND id = {id}
                         AND NOT EXISTS (SELECT FROM bookings WHERE owner = '{owner}' AND id = {id})"
                    );
                    // Only those that write the row can.
                    self.sites().iter().filter(|it| *it != site).for_each(|it| drop(self.cluster.try_sql(it, &mend)));
                }
                Err(said)
            }
            Err(said) if said.contains("no such site") => Ok(()),
            outcome => outcome,
        };
        let _ = eventually(retire, Result::is_ok);
    }

    fn has_heard_of_removal(&self, site: &str) -> bool {
        let log = std::fs::read_to_string(self.cluster.path(&format!("data/logs/{site}-1.log"))).unwrap();
        log.contains("this site has been retired")
    }

    fn sites(&self) -> Vec<String> {
        self.cluster.endpoints()["sites"].as_object().unwrap().keys().cloned().collect()
    }

    /// The ids by number.
    fn rows(&self, site: &str, table: &str, owner: &str) -> BTreeMap<usize, String> {
        let sql = format!("SET tidemark.max_lag = 0; SELECT number, id FROM {table} WHERE owner = '{owner}'");
        let rows = eventually(|| self.cluster.try_sql(site, &sql), Result::is_ok).unwrap();
        let pairs = rows.lines().map(|line| line.split_once('|').unwrap());
        let by_number = BTreeMap::from_iter(pairs.map(|(number, id)| (number.parse().unwrap(), id.to_owned())));
        assert_eq!(by_number.len(), rows.lines().count(), "a booking of {owner} is in {table} twice");
        by_number
    }

    /// The `copied` bookings had reached their holder before any fault. The last may never have been acknowledged.
    fn check_rows(&self, owner: &str, lost: &[&str], copied: &BTreeMap<usize, String>) {
        let (acknowledged, outcomes) = (self.acknowledged(owner), self.outcomes.lock().unwrap()[owner].clone());
        let writer = acknowledged.last().unwrap().1;
        let [bookings, drafts] = ["bookings", "drafts"].map(|table| self.rows(writer, table, owner));
        assert!(
            bookings.keys().all(|&number| !matches!(outcomes[number], Outcome::Refused)),
            "{owner}: a refusal took effect"
        );
        assert!(drafts.iter().all(|(number, id)| bookings.get(number) == Some(id)), "{owner}: a draft has no booking");

        let told = self.told.lock().unwrap().clone();
        let is_named = |table| {
            ["no site has", "the best copy"].iter().any(|it| told.contains(&format!("{table}, rows of {owner}: {it}")))
        };
        let has_no_copy =
            self.may_lack_last_copy.load(Ordering::Relaxed) && told.contains("bookings, rows of B: no site has");
        let was_copied = |number| copied.contains_key(number) && !(owner == "B" && has_no_copy);
        let last_kept =
            |lost| acknowledged.iter().rposition(|(number, site, _)| site == lost && bookings.contains_key(number));
        for (index, (number, site, id)) in acknowledged.iter().enumerate() {
            // What a lost site had not yet sent is the end of what it acknowledged.
            let may_be_unsent = lost.contains(site) && !was_copied(number) && Some(index) > last_kept(site);
            let is_kept = |rows: &BTreeMap<usize, String>| rows.get(number) == Some(id);
            assert!(
                is_kept(&bookings) || may_be_unsent,
                "booking {number} of {owner}, from {site}, is lost: {copied:?} had been copied of {acknowledged:?}, and these are left: {bookings:?}"
            );
            assert!(
                is_kept(&drafts) || !is_kept(&bookings) || is_named("drafts"),
                "draft {number} of {owner} is lost unreported"
            );
        }

        // The first booking is repeated where its site's request ids are now.
        let (number, site, id) = &acknowledged[0];
        if *site == owner && lost.iter().all(|&lost| lost != owner && (writer == owner || lost != "A")) {
            self.cluster.await_rows(writer, &booking(owner, *number), id);
            assert_eq!(self.rows(writer, "bookings", owner), bookings);
        }
    }

    fn check_cluster_works(&self, lost: &[&str]) {
        let acknowledged = OWNERS.into_iter().flat_map(|owner| self.acknowledged(owner));
        let ids = Vec::from_iter(acknowledged.map(|(.., id)| id));
        assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "the sequence has repeated a value");
        let sites = self.sites();
        assert!(sites.iter().all(|site| !lost.contains(&site.as_str())));
        self.cluster.await_rows(sites.last().unwrap(), "ALTER TABLE bookings ADD COLUMN IF NOT EXISTS note text", "");
        let columns = self.columns.lock().unwrap().iter().fold("note".to_owned(), |list, it| format!("{list}, {it}"));
        for site in &sites {
            self.cluster.await_rows(
                site,
                &format!("SELECT {columns} FROM bookings WHERE owner = '{site}' LIMIT 0"),
                "",
            );
            self.cluster.await_rows(site, "SELECT id FROM rates", "1");
        }
        self.insist("check");
        self.insist("backup saved");
        let saved = std::fs::read_dir(self.cluster.path("saved")).unwrap().map(|entry| entry.unwrap().path());
        let tables = saved.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("table-"));
        let saved: usize = tables.map(|path| std::fs::read_to_string(path).unwrap().lines().count()).sum();
        let count = |owner| {
            let writer = self.acknowledged(owner).last().unwrap().1;
            self.rows(writer, "bookings", owner).len() + self.rows(writer, "drafts", owner).len()
        };
        assert_eq!(saved, OWNERS.into_iter().map(count).sum::<usize>() + 1);
    }
}

/// Runs `trial` for each of `cases`, three at a time.
fn for_each<T: Copy + Send>(cases: &[T], trial: impl Fn(T) + Sync) {
    for some in cases.chunks(3) {
        std::thread::scope(|scope| {
            let trial = &trial;
            some.iter().for_each(|&case| drop(scope.spawn(move || trial(case))));
        });
    }
}

fn lose_in_a_change(site: &'static str, heir: &str) {
    for_each(&STAGES, |stage| {
        Trial::run(|trial| {
            trial.interrupt(APPLY, site, (1, stage));
            trial.give_up(site, heir);
            Some(site)
        });
    });
}

fn lose_in_a_handover(site: &'static str, heir: &str) {
    for_each(&STAGES, |stage| {
        Trial::run(|trial| {
            trial.interrupt(HAND_OVER, site, (1, stage));
            trial.give_up(site, heir);
            trial.insist(&HAND_OVER.replace("--heir A", if site == "A" { "--heir C" } else { "--heir A" }));
            Some(site)
        });
    });
}

#[test]
fn a_change_has_a_way_out_at_each_step_if_its_coordinator_or_the_new_site_is_lost() {
    lose_in_a_change("A", "C");
    lose_in_a_change("D", "A");
}

#[test]
fn a_change_has_a_way_out_at_each_step_if_the_groups_old_or_new_member_is_lost() {
    lose_in_a_change("B", "A");
    lose_in_a_change("C", "B");
}

#[test]
fn a_handover_has_a_way_out_at_each_step_if_the_retiring_site_or_a_bystander_is_lost() {
    lose_in_a_handover("B", "A");
    lose_in_a_handover("C", "A");
}

#[test]
fn a_handover_has_a_way_out_at_each_step_if_the_heir_is_lost() {
    lose_in_a_handover("A", "C");
}

#[test]
fn a_handover_has_a_way_out_if_a_site_is_lost_at_the_removal() {
    for_each(&[("A", "C"), ("C", "A")], |(site, heir)| {
        Trial::run(|trial| {
            trial.interrupt(HAND_OVER, site, (2, Stage::Settled));
            trial.give_up(site, heir);
            trial.insist(&HAND_OVER.replace("--heir A", &format!("--heir {heir}")));
            Some(site)
        });
    });
}

#[test]
fn a_lost_sites_retirement_has_a_way_out_at_each_step_of_the_gathering_if_another_is_lost() {
    for (site, heir) in [("A", "C"), ("C", "A")] {
        for_each(&STAGES, |stage| {
            Trial::run(|trial| {
                trial.cluster.run("fault kill B");
                trial.may_lack_last_copy.store(site == "C" && stage < Stage::Fence, Ordering::Relaxed);
                trial.insist("retire B --heir A");
                trial.interrupt("retire B --heir A --yes --lost --timeout 120", site, (2, stage));
                trial.give_up(site, heir);
                ["B", site]
            });
        });
    }
}

#[test]
fn a_lost_sites_retirement_has_a_way_out_at_each_step_of_the_acceptance_if_another_is_lost() {
    for (site, heir) in [("A", "C"), ("C", "A")] {
        for_each(&STAGES, |stage| {
            Trial::run(|trial| {
                trial.cluster.run("fault kill B");
                trial.insist("retire B --heir A --yes --lost --timeout 120");
                trial.interrupt("retire B --heir A --yes --accept --timeout 120", site, (3, stage));
                trial.give_up(site, heir);
                ["B", site]
            });
        });
    }
}

#[test]
fn a_change_ends_although_a_site_is_restarted_at_each_step() {
    for_each(&["A", "B", "C", "D"], |site| {
        Trial::run(|trial| {
            trial.interrupt_each_step(APPLY, site, 1);
            trial.insist(APPLY);
            None
        });
    });
}

#[test]
fn a_retirement_ends_although_a_site_is_restarted_at_each_step() {
    for_each(&["A", "B", "C"], |site| {
        Trial::run(|trial| {
            trial.interrupt_each_step(HAND_OVER, site, 1);
            trial.insist(HAND_OVER);
            None
        });
    });
    for_each(&["A", "C"], |site| {
        Trial::run(|trial| {
            let words = "retire B --heir A --yes --lost --accept --timeout 120";
            trial.cluster.run("fault kill B");
            // What a command that is killed has printed is not kept.
            trial.insist("retire B --heir A");
            trial.interrupt(words, site, (1, Stage::Settled));
            trial.cluster.run(&format!("fault start {site}"));
            // The gathering, and the acceptance.
            [2, 3].into_iter().for_each(|number| trial.interrupt_each_step(words, site, number));
            trial.insist(words);
            Some("B")
        });
    });
}

/// The survivor may have proposed the switch, and cannot tell whether the only other site has accepted it.
#[test]
fn one_of_two_sites_that_is_lost_as_the_switch_is_proposed_can_be_retired() {
    let fence = "stage=\"fence\"";
    for_each(
        &[("proposing the step switch", 0), (fence, 750), (fence, 1250), (fence, 1750)],
        lose_one_of_two_sites_after,
    );
}

fn lose_one_of_two_sites_after((logged, after_ms): (&str, u64)) {
    let old = "sites = { A = 1, B = 1 }\nlinks = { A = { B = 500 } }\ngroups = { POOL = [\"A\"] }";
    let trial = Trial::new(Cluster::start(old, NOTES));
    let Trial { cluster, .. } = &trial;
    cluster.await_rows("A", "INSERT INTO notes VALUES ('POOL', 1) ON CONFLICT DO NOTHING", "");
    cluster.write("new.toml", &(old.replace("[\"A\"]", "[\"B\"]") + "\ncopies.notes.A = [\"B\"]"));
    let mut apply = cluster.command(APPLY).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    eventually(|| std::fs::read_to_string(cluster.path("data/logs/A-1.log")).unwrap(), |log| log.contains(logged));
    std::thread::sleep(Duration::from_millis(after_ms));
    cluster.run("fault kill B");
    apply.kill().and_then(|()| apply.wait()).unwrap();
    trial.give_up("B", "A");
    cluster.await_rows("A", "INSERT INTO notes VALUES ('POOL', 2) ON CONFLICT DO NOTHING", "");
    if !trial.told.lock().unwrap().contains("notes, rows of POOL: no site") {
        cluster.await_notes("A", "POOL", &[1, 2]);
    }
}
