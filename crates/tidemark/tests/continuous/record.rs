//! Clients record what they commit, and at which position, under faults, migrations and changes of placement. Restores to random
//! positions must then equal that record, in every copy.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Cluster, eventually};
use crate::{Saving, resume};

const RESTORES: usize = 50;
const SCHEMA: &str = "CREATE TABLE cells (owner text, id integer, stamp bigint, padding text, PRIMARY KEY (owner, id));
                      CREATE INDEX ON cells (stamp);";
/// In the record, the owner whose ids stand for the tables that migrations have made.
const TABLES: &str = "tables";

/// Each cell's stamp, by owner and id.
type State = BTreeMap<(&'static str, u32), u64>;
type Effects = Vec<((&'static str, u32), Option<u64>)>;

struct Run {
    saving: Saving,
    /// By position.
    record: Mutex<BTreeMap<String, Effects>>,
    is_over: AtomicBool,
}

/// Ends the clients, also if the test fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn cluster_file(members: &str, has_d: bool) -> String {
    let (site, links, copy) = if has_d { ("D = 1", "D = { A = 9, B = 9, C = 9 }", ", 'D'") } else { ("", "", "") };
    format!(
        "[sites]\nA = 3\nB = 1\nC = 1\n{site}\n[links]\nA = {{ B = 10, C = 16 }}\nB = {{ C = 10 }}\n{links}\n\
         [groups]\nG = [{members}]\n[copies.cells]\nA = ['B'{copy}]\nB = ['C']\nC = ['A']\n[settings]\n"
    )
}

#[test]
fn restores_to_random_positions_equal_the_record() {
    let saving = Saving::start(&cluster_file("'A', 'B', 'C'", false), SCHEMA, "base_every = '2s'");
    let run = Run { saving, record: Mutex::default(), is_over: false.into() };
    std::thread::scope(|scope| {
        let (run, cluster, _ending) = (&run, &run.saving.cluster, Ending(&run.is_over));
        for (seed, site) in (0..).zip(["A", "A", "B", "C"]) {
            scope.spawn(move || run.client(site, seed));
        }
        let leader = || eventually(|| cluster.node_status("A-1")["leader"].as_str().map(String::from), Option::is_some);
        let fault = |words: &str| {
            cluster.run(&format!("fault {words}"));
            run.await_commits();
        };
        run.await_commits();
        for (harm, cure) in [("kill", "start"), ("pause", "resume")] {
            let leader = leader().unwrap();
            [harm, cure].iter().for_each(|verb| fault(&format!("{verb} {leader}")));
        }
        run.saving.apply(&cluster_file("'A', 'B'", false));
        cluster.run("fault kill B");
        fault("start B");
        ["partition C A,B", "heal"].into_iter().for_each(fault);
        run.saving.apply(&cluster_file("'B', 'C', 'D'", true));
        scope.spawn(move || run.client("D", 9));
        (0..3).for_each(|_| run.await_commits());
    });
    run.saving.saved_now(&["A", "B", "C", "D"]);
    run.saving.cluster.run("down");

    let (record, mut random) = (run.record.lock().unwrap().clone(), ChaCha8Rng::seed_from_u64(1));
    let positions = Vec::from_iter(record.keys());
    let drawn = Vec::from_iter((0..RESTORES).map(|_| positions[random.random_range(0..positions.len())]));
    let first_difference = |mistake: &str| {
        let (next, found) = (AtomicUsize::new(0), Mutex::new(None));
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    while let Some(position) = drawn.get(next.fetch_add(1, SeqCst)) {
                        let Err(difference) = run.compare(position, &state_at(&record, position), mistake) else {
                            continue;
                        };
                        *found.lock().unwrap() = Some(difference);
                        next.store(RESTORES, SeqCst);
                    }
                });
            }
        });
        found.into_inner().unwrap()
    };
    println!("{} commits, and {} bases at A", record.len(), run.saving.objects("A", "base").len());
    assert_eq!(first_difference(""), None);
    for mistake in ["TakeLogForComplete", "MergeEveryBase"] {
        assert!(first_difference(mistake).is_some(), "{mistake} was not noticed");
    }
}

fn state_at(record: &BTreeMap<String, Effects>, position: &str) -> State {
    let effects = record.iter().take_while(|(at, _)| at.as_str() <= position).flat_map(|(_, effects)| effects.clone());
    let mut state = State::new();
    for (cell, stamp) in effects {
        state.remove(&cell);
        state.extend(stamp.map(|stamp| (cell, stamp)));
    }
    state
}

impl Run {
    fn await_commits(&self) {
        let (count, began) = (|| self.record.lock().unwrap().len(), std::time::Instant::now());
        let before = count();
        // The time lets bases and segments fall within the fault.
        eventually(count, |&count| count >= before + 20 && began.elapsed().as_millis() > 1200);
    }

    fn client(&self, site: &'static str, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for stamp in (seed * 1_000_000..).take_while(|_| !self.is_over.load(SeqCst)) {
            let (sql, effects) = draw(site, stamp, &mut random);
            let sql = format!("SET tidemark.request_id = '{stamp}'; {sql}");
            // After a doubt, only the repeat's own answer ends it.
            let mut is_in_doubt = false;
            let send = || {
                let outcome = self.commit(site, &sql);
                is_in_doubt |= outcome.as_ref().is_err_and(|it| it.code().is_none_or(|code| code.code() == "40003"));
                (outcome, is_in_doubt)
            };
            if let (Ok(position), _) = eventually(send, |(outcome, is_in_doubt)| outcome.is_ok() || !is_in_doubt) {
                assert!(
                    self.record.lock().unwrap().insert(position, effects).is_none(),
                    "two commits share a position"
                );
            }
        }
    }

    fn commit(&self, site: &str, sql: &str) -> Result<String, postgres::Error> {
        let mut client = postgres::Client::connect(&self.saving.cluster.dsn(site), postgres::NoTls)?;
        client.batch_execute(sql)?;
        Ok(client.query_one("SHOW tidemark.position", &[])?.get(0))
    }

    fn compare(&self, position: &str, state: &State, mistake: &str) -> Result<(), String> {
        let new = Cluster::new("", "");
        let mut restore = new.command(&format!("restore {} --no-start --until {position}", self.saving.url));
        let output = restore.env("TIDEMARK_ARCHIVE_MISTAKE", mistake).output().unwrap();
        match output.status.success() {
            false if !mistake.is_empty() => return Ok(()),
            is_restored => assert!(is_restored, "{output:?}"),
        }
        resume(&new);
        let file = std::fs::read_to_string(new.path("data/resolved-cluster.toml")).unwrap();
        let file = file.parse::<toml::Table>().unwrap();
        let mut copies = vec![("A", "A"), ("A", "B"), ("B", "B"), ("B", "C"), ("C", "C"), ("C", "A"), (TABLES, "B")];
        copies.extend(file["groups"]["G"].as_array().unwrap().iter().map(|site| ("G", site.as_str().unwrap())));
        match file["sites"].get("D") {
            Some(_) => copies.extend([("D", "D"), ("A", "D")]),
            None if state.keys().any(|(owner, _)| *owner == "D") => return Err(format!("at {position}, D is missing")),
            None => {}
        }
        for (owner, site) in copies {
            let sql = match owner {
                TABLES => {
                    "SELECT substr(relname, 6)::int, 0 FROM pg_class WHERE relname LIKE 'made%' AND relkind = 'r'"
                        .into()
                }
                _ => format!("SELECT id, stamp FROM cells WHERE owner = '{owner}'"),
            };
            let found = eventually(|| new.try_sql(site, &format!("{sql} ORDER BY 1")), Result::is_ok).unwrap();
            let cells = state.range((owner, 0)..=(owner, u32::MAX));
            let expected = Vec::from_iter(cells.map(|((_, id), stamp)| format!("{id}|{stamp}"))).join("\n");
            if found != expected {
                return Err(format!("at {position}, {site} has of {owner}: {found:?}, and not {expected:?}"));
            }
        }
        Ok(())
    }
}

/// One transaction, which may be large enough to travel in pieces, or change the schema as well.
fn draw(site: &'static str, stamp: u64, random: &mut ChaCha8Rng) -> (String, Effects) {
    let (mut sql, mut effects) = (String::new(), Vec::new());
    let kind = random.random_range(0..40);
    if kind == 0 {
        sql += &format!("CREATE TABLE made_{stamp} (owner text, id integer, PRIMARY KEY (owner, id));");
        sql += &format!("ALTER TABLE cells ADD added_{stamp} integer DEFAULT 1;");
        effects.push(((TABLES, stamp as u32), Some(0)));
    }
    for owner in [site, "G"].into_iter().take(random.random_range(1..=2)) {
        let first = random.random_range(0..200);
        let (last, padding) = if kind == 1 && owner == site { (first + 99, 12_000) } else { (first + 1, 1) };
        let is_kept = owner == site && kind <= 1 || random.random_bool(0.6);
        sql += &format!("DELETE FROM cells WHERE owner = '{owner}' AND id BETWEEN {first} AND {last};");
        if is_kept {
            sql += &format!(
                "INSERT INTO cells (owner, id, stamp, padding) \
                 SELECT '{owner}', id, {stamp}, repeat('x', {padding}) FROM generate_series({first}, {last}) id;"
            );
        }
        effects.extend((first..=last).map(|id| ((owner, id), is_kept.then_some(stamp))));
    }
    (sql, effects)
}
