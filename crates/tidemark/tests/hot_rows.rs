//! Rows that many clients want at once: the queue behind `FOR UPDATE`, retries, and compare-and-set.

mod support;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use support::wire::Wire;
use support::{Cluster, eventually};

/// How long a client keeps its place in a row's queue.
const PLACE_MAX: Duration = Duration::from_secs(1);
/// How long the retry of a block has to reach its COMMIT.
const RETRY_LEASE_MAX: Duration = Duration::from_millis(100);
const SCHEMA: &str = "CREATE TABLE pools (owner text, id integer, free integer, PRIMARY KEY (owner, id));";
const TWO_IN_A_GROUP: &str = r#"
[sites]
A = 1
B = 1
[links]
A = { B = 20 }
[groups]
BOTH = ["A", "B"]
[settings]
order = ["A", "B"]
"#;

fn one_site() -> Cluster {
    let cluster = Cluster::start("[sites]\nA = 1\n", SCHEMA);
    cluster.await_rows("A", "INSERT INTO pools VALUES ('A', 1, 0), ('A', 2, 0) ON CONFLICT DO NOTHING", "");
    cluster
}

fn lock(id: u32) -> String {
    format!("SELECT free FROM pools WHERE owner = 'A' AND id = {id} FOR UPDATE")
}

fn set(id: u32, free: u32) -> String {
    format!("UPDATE pools SET free = {free} WHERE owner = 'A' AND id = {id}")
}

/// All 200 turns of a round must commit. A turn that outlasts a place excuses a few, and the round is repeated.
#[test]
fn clients_that_select_for_update_take_turns() {
    let cluster = one_site();
    let client = || {
        let mut wire = Wire::connect(&cluster.dsn("A"));
        let mut add_one = || {
            let began = Instant::now();
            let free: u32 = wire.value(&format!("BEGIN; {}", lock(1))).parse().unwrap();
            wire.check(&set(1, free + 1), "UPDATE 1; open");
            (wire.query("COMMIT").replies() == "COMMIT; idle", began.elapsed())
        };
        (0..25).map(|_| add_one()).collect::<Vec<_>>()
    };
    let mut total = 0;
    let round = || {
        let turns: Vec<_> = std::thread::scope(|scope| {
            let clients: Vec<_> = (0..8).map(|_| scope.spawn(client)).collect();
            clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
        });
        let commits = turns.iter().filter(|(has_committed, _)| *has_committed).count();
        total += commits;
        assert_eq!(cluster.try_sql("A", &lock(1)).unwrap(), total.to_string());
        assert!(commits >= 190, "only {commits} of 200 committed");
        let was_stalled = turns.iter().any(|(_, took)| *took >= PLACE_MAX);
        assert!(commits == 200 || was_stalled, "only {commits} of 200 committed, though no place can have expired");
        commits
    };
    eventually(round, |&commits| commits == 200);
}

/// Both sites keep changing a group's row, and B its own too. A block at B reads both, and writes back what it has computed.
#[test]
fn the_retry_of_a_block_wins_however_hot_its_rows_are() {
    let cluster = Cluster::start(TWO_IN_A_GROUP, SCHEMA);
    cluster.await_rows("B", "INSERT INTO pools VALUES ('BOTH', 1, 0), ('B', 1, 0) ON CONFLICT DO NOTHING", "");
    let is_over = AtomicBool::new(false);
    let keep_changing = |site: &str, owner: &str| {
        let mut wire = Wire::connect(&cluster.dsn(site));
        while !is_over.load(Ordering::Relaxed) {
            wire.query(&format!("UPDATE pools SET free = free + 1 WHERE owner = '{owner}' AND id = 1")).replies();
        }
    };
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let mut commits = || {
        wire.query("BEGIN; SELECT free FROM pools WHERE owner = 'B' AND id = 1").replies();
        wire.query("SELECT free FROM pools WHERE owner = 'BOTH' AND id = 1").replies();
        // Without a lease, a block that is this slow nearly always loses.
        std::thread::sleep(RETRY_LEASE_MAX / 4);
        wire.query("UPDATE pools SET free = 0 WHERE owner = 'B' AND id = 1").replies();
        wire.query("COMMIT").replies() == "COMMIT; idle"
    };
    let mut round = || (0..8).filter_map(|_| (!commits()).then(&mut commits)).collect::<Vec<_>>();
    std::thread::scope(|scope| {
        for (site, owner) in [("A", "BOTH"), ("B", "BOTH"), ("B", "B"), ("B", "B")] {
            scope.spawn(move || keep_changing(site, owner));
        }
        // A busy machine can make a retry outlast its lease, so a round may be repeated.
        let has_all_won = |retries: &Vec<bool>| retries.len() >= 5 && !retries.contains(&false);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| eventually(&mut round, has_all_won)));
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn nobody_waits_for_ever_for_a_row() {
    let cluster = one_site();
    let [mut first, mut second] = [(); 2].map(|()| Wire::connect(&cluster.dsn("A")));
    first.value(&format!("BEGIN; {}", lock(1)));
    second.value(&format!("BEGIN; {}", lock(2)));
    // Each now wants the other's row.
    first.query(&lock(2)).send();
    assert_eq!(second.value(&lock(1)), "0");
    assert!(first.replies().ends_with("[0]; SELECT 1; open"));

    // Neither holds up a transaction that comes in one piece for longer than a lease, and the replay still catches what that changed.
    cluster.await_rows("A", &set(1, 5), "");
    first.check("COMMIT", "!40001; idle");
    drop(second);
    assert_eq!(first.value(&format!("BEGIN; {}", lock(1))), "5");
}

#[test]
fn a_compare_and_set_that_has_lost_needs_no_other_site() {
    let cluster = Cluster::start(TWO_IN_A_GROUP, SCHEMA);
    let compare =
        |version: u32| format!("UPDATE pools SET free = 9 WHERE owner = 'BOTH' AND id = 1 AND _version = {version}");
    let version = "SELECT _version FROM pools WHERE owner = 'BOTH' AND id = 1";
    cluster.await_rows("B", "INSERT INTO pools VALUES ('BOTH', 1, 0) ON CONFLICT DO NOTHING", "");
    let mut wire = Wire::connect(&cluster.dsn("B"));
    cluster.await_rows("B", version, "1");
    assert_eq!(wire.value(&format!("BEGIN; {version}")), "1");
    wire.check(&compare(1), "UPDATE 1; open");
    cluster.await_rows("B", &compare(1), "");
    cluster.await_rows("B", version, "2");

    // B's copy is now incomplete for as long as A is away.
    cluster.run("fault pause A");
    let refused = |answer: &Result<String, String>| answer.as_ref().is_err_and(|error| error.starts_with("55T02"));
    eventually(|| cluster.try_sql("B", &compare(3)), refused).unwrap_err();
    wire.check("COMMIT", "!40001; idle");
    assert!(wire.error[&'M'].contains("pools (BOTH, 1)"), "{:?}", wire.error);
    wire.check(&compare(1), "UPDATE 0; idle");
    wire.check("DELETE FROM pools WHERE 1 = _version AND id = 1 AND owner = 'BOTH'", "DELETE 0; idle");
    cluster.run("fault resume A");
}
