//! Rows that many clients want at once: the queue behind `FOR UPDATE`, retries, and compare-and-set.
//!
//! A busy machine can make a client outlast its lease or its place, so these tests excuse a try that was too slow. The
//! simulator's `hot_sessions.rs` has the same clients in simulated time, and excuses nothing.

mod support;

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use support::wire::Wire;
use support::{Cluster, eventually};

/// How long a client keeps its place in a row's queue.
const PLACE_MAX: Duration = Duration::from_secs(1);
/// How long the retry of a block has to reach its COMMIT.
const RETRY_LEASE_MAX: Duration = Duration::from_millis(100);
/// How long a block waits for a group's rows to be fresh.
const REFRESH_TIME_MAX: Duration = Duration::from_millis(600);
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

/// Far enough apart that a test can tell whether a statement has waited for the other site. A second lane or a standing fence
/// would hide that wait.
const FAR_APART: &str = r#"
sites = { A = 1, B = 3 }
links = { A = { B = 200 } }
groups = { BOTH = ["A", "B"] }
copies = { pools = { B = ["A"] } }
settings = { order = ["A", "B"], lanes = "off", fences = "own" }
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

/// Tries three times at most, until the replies end in `success`. Only a refusal, a try that is
/// too slow for its lease, or a client too slow to get one, excuses the loss of the third.
fn try_thrice(success: &str, mut replies_to_try: impl FnMut() -> String) {
    let (began, mut tries, mut is_excused) = (Instant::now(), Vec::new(), false);
    while tries.len() < 3 && tries.last() != Some(&true) {
        let (try_began, replies) = (Instant::now(), replies_to_try());
        is_excused |= replies.contains("!5") || try_began.elapsed() >= RETRY_LEASE_MAX || began.elapsed() >= PLACE_MAX;
        tries.push(replies.ends_with(success));
    }
    assert!(tries.contains(&true) || is_excused, "three tries have lost, each within the time of a lease");
}

/// All 200 turns must commit. A turn that outlasts a place excuses its own loss and those of the clients beside it.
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
    let turns: Vec<_> = std::thread::scope(|scope| {
        let clients: Vec<_> = (0..8).map(|_| scope.spawn(client)).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    let commits = turns.iter().filter(|(has_committed, _)| *has_committed).count();
    assert_eq!(cluster.try_sql("A", &lock(1)).unwrap(), commits.to_string());
    let stalls = turns.iter().filter(|(_, took)| *took >= PLACE_MAX).count();
    assert!(commits + 8 * stalls >= 200, "only {commits} of 200 committed, and {stalls} turns outlasted a place");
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
    // Each block has a first statement of its own, or the node would soon spare them their first tries.
    let mut run = |block: u32| {
        let mut replies =
            wire.query(&format!("BEGIN; SELECT free, {block} FROM pools WHERE owner = 'B' AND id = 1")).replies();
        replies += &wire.query("SELECT free FROM pools WHERE owner = 'BOTH' AND id = 1").replies();
        // Without a lease, a block that is this slow nearly always loses.
        std::thread::sleep(RETRY_LEASE_MAX / 4);
        replies += &wire.query("UPDATE pools SET free = 0 WHERE owner = 'B' AND id = 1").replies();
        replies + &wire.query("COMMIT").replies()
    };
    let round = || (0..8).for_each(|block| try_thrice("COMMIT; idle", || run(block)));
    std::thread::scope(|scope| {
        for (site, owner) in [("A", "BOTH"), ("B", "BOTH"), ("B", "B"), ("B", "B")] {
            scope.spawn(move || keep_changing(site, owner));
        }
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(round));
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

/// A is first in the order, so whatever B has read is out of date by the time that B may write.
#[test]
fn the_retry_of_a_compare_and_set_wins_at_the_lower_site() {
    let cluster = Cluster::start(TWO_IN_A_GROUP, SCHEMA);
    cluster.await_rows("B", "INSERT INTO pools VALUES ('BOTH', 1, 0) ON CONFLICT DO NOTHING", "");
    let is_over = AtomicBool::new(false);
    let mut wire = Wire::connect(&cluster.dsn("B"));
    let mut compare_and_set = || {
        let version = wire.value("SELECT _version FROM pools WHERE owner = 'BOTH' AND id = 1");
        let set = format!("UPDATE pools SET free = 0 WHERE owner = 'BOTH' AND id = 1 AND _version = {version}");
        wire.query(&set).replies()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut wire = Wire::connect(&cluster.dsn("A"));
            while !is_over.load(Ordering::Relaxed) {
                wire.query("UPDATE pools SET free = free + 1 WHERE owner = 'BOTH' AND id = 1").replies();
            }
        });
        let round = || (0..20).for_each(|_| try_thrice("UPDATE 1; idle", &mut compare_and_set));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(round));
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn a_block_sees_the_change_to_a_groups_row_that_was_acknowledged_before_it_began() {
    let cluster = Cluster::start(FAR_APART, SCHEMA);
    cluster.await_rows("A", "INSERT INTO pools VALUES ('BOTH', 1, 0) ON CONFLICT DO NOTHING", "");
    let add_one = "UPDATE pools SET free = free + 1 WHERE owner = 'BOTH' AND id = 1 RETURNING free";
    // Each block has a first statement of its own, so that the node learns nothing from the earlier ones.
    let mut comment = String::new();
    for (writer, reader) in [("A", "B"), ("A", "B"), ("B", "A"), ("B", "A")] {
        comment.push('x');
        // A connection that has been used starts from its own last position, or counts as a retry and gets a lease.
        let [mut writer, mut block] = [writer, reader].map(|site| Wire::connect(&cluster.dsn(site)));
        // The last block's commit reaches the other site meanwhile.
        std::thread::sleep(Duration::from_millis(200));
        let written = writer.value(add_one);
        let began = Instant::now();
        let seen =
            block.value(&format!("BEGIN; SELECT free /* {comment} */ FROM pools WHERE owner = 'BOTH' AND id = 1"));
        if seen != written {
            let took = began.elapsed();
            let lag = Duration::from_millis(block.value("COMMIT; SHOW tidemark.lag_ms").parse().unwrap());
            assert!(took.max(lag) >= REFRESH_TIME_MAX, "it missed the change after {took:?}, only {lag:?} behind");
            continue;
        }
        let replies = block.query(add_one).replies() + &block.query("COMMIT").replies();
        assert!(replies.ends_with("COMMIT; idle") || replies.contains("!5"), "{replies}");
    }
}

/// This shows only that the server passes the node's word on to its leader, which one prompt round is enough for.
#[test]
fn a_free_row_is_locked_without_waiting_and_a_block_at_another_node_queues_behind() {
    let cluster = Cluster::start(FAR_APART, SCHEMA);
    let mut id = 0;
    let round = || {
        id += 1;
        let row = format!("owner = 'B' AND id = {id}");
        cluster.await_rows("B", &format!("INSERT INTO pools VALUES ('B', {id}, 0) ON CONFLICT DO NOTHING"), "");
        std::thread::sleep(PLACE_MAX);
        let [mut first, mut second] = ["B-1", "B-2"].map(|node| Wire::connect(&cluster.dsn(node)));
        // A place from the leader would come with a fence from A, which takes a round trip.
        let lock = format!("SELECT free FROM pools WHERE {row} FOR UPDATE");
        let locked = first.query(&format!("BEGIN; SET LOCAL statement_timeout = 100; {lock}")).replies();
        first.query(&format!("SET LOCAL statement_timeout = 0; UPDATE pools SET free = 7 WHERE {row}")).replies();
        std::thread::sleep(PLACE_MAX / 20);
        second.query(&format!("BEGIN; {lock}")).send();
        first.query("COMMIT").replies();
        (locked, second.replies())
    };
    eventually(round, |(first, second)| {
        first.ends_with("[0]; SELECT 1; open") && second.ends_with("[7]; SELECT 1; open")
    });
}

#[test]
fn tpcc_keeps_its_consistency_conditions_as_functions_and_as_blocks() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/tpcc/run.py");
    let options = "--scale 0.01 --warehouses 2 --nodes 1 --clients 3 --seconds 2 --tidemark".split(' ');
    let run = Command::new("python3").arg(script).args(options).arg(env!("CARGO_BIN_EXE_tidemark")).output().unwrap();
    let output = String::from_utf8_lossy(&run.stdout) + String::from_utf8_lossy(&run.stderr);
    assert!(run.status.success() && output.contains("the consistency conditions hold"), "{output}");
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
