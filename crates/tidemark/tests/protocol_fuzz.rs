//! Random conversations with a node: well-formed ones, and ones with damaged bytes.
//!
//! With `POSTGRES_DSN` set, each well-formed conversation is also held with that server, and the replies must agree.

mod support;

use std::io::Write;
use std::net::Shutdown;

use rand::RngExt;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use support::Cluster;
use support::wire::Wire;

const RESET: &str = "DROP TABLE IF EXISTS t; CREATE TABLE t (owner text, id integer, PRIMARY KEY (owner, id))";
const STATEMENTS: [&str; 15] = [
    "BEGIN",
    "BEGIN READ ONLY",
    "COMMIT",
    "ROLLBACK",
    "INSERT INTO t VALUES ('A', 1)",
    "INSERT INTO t VALUES ('A', 2), ('A', 3) ON CONFLICT DO NOTHING",
    "DELETE FROM t WHERE id = 1",
    "SELECT id FROM t ORDER BY id",
    "SELECT 1 / (count(*) - 1) AS n FROM t",
    "SELECT missing FROM t",
    "SET statement_timeout = '1h'",
    "SET LOCAL statement_timeout = '2h'",
    "RESET statement_timeout",
    "SHOW statement_timeout",
    "",
];

/// Queues a query string, or a pipeline up to its Sync.
fn exchange(wire: &mut Wire, random: &mut ChaCha8Rng) {
    let pick = |random: &mut ChaCha8Rng| STATEMENTS[random.random_range(0..STATEMENTS.len())];
    let count = random.random_range(1..5);
    if random.random_bool(0.4) {
        wire.query(&(0..count).map(|_| pick(random)).collect::<Vec<_>>().join(";"));
        return;
    }
    for _ in 0..count {
        let name = ["a", "b"][random.random_range(0..2)];
        match random.random_range(0..12) {
            0 | 1 => wire.parse(name, pick(random)),
            2 | 3 => wire.bind("", name, &[], false).message(b'D', &[b"P\0"]).execute("", 0),
            4 => wire.message(b'C', &[b"S", name.as_bytes(), b"\0"]),
            5 => wire.parse("", "SELECT id FROM t ORDER BY id").bind(name, "", &[], true).execute(name, 1),
            6 => wire.execute(name, 2),
            7 => wire.message(b'H', &[]),
            8 => wire.message(b'D', &[b"S", name.as_bytes(), b"\0"]),
            _ => wire.statement(pick(random), &[]),
        };
    }
    wire.message(b'S', &[]);
}

fn converse(dsn: &str, seed: u64) -> Vec<(String, String)> {
    let (mut wire, mut random) = (Wire::connect(dsn), ChaCha8Rng::seed_from_u64(seed));
    assert!(wire.query(RESET).replies().ends_with("CREATE TABLE; idle"));
    let mut turn = || {
        exchange(&mut wire, &mut random);
        // Two differences are known. PostgreSQL describes the columns of a query that then fails, which clients
        // discard; and in a failed block it tells a portal that never was from one that is dead.
        let sent = wire.unsent.escape_ascii().to_string();
        (sent, wire.replies().replace("<n>; !", "!").replace("!34000; failed", "!25P02; failed"))
    };
    (0..40).map(|_| turn()).collect()
}

#[test]
fn every_exchange_ends_in_ready_for_query() {
    let cluster = Cluster::start("[sites]\nA = 1\n", "");
    let postgres = std::env::var("POSTGRES_DSN").ok();
    for seed in 0..if postgres.is_some() { 1000 } else { 30 } {
        let ours = converse(&cluster.dsn("A"), seed);
        for (sent, replies) in &ours {
            assert!(!replies.ends_with("gone") && !replies.contains("!XX"), "seed {seed}: {sent} gave {replies}");
        }
        let theirs = postgres.iter().flat_map(|dsn| converse(dsn, seed));
        for (turn, theirs) in theirs.enumerate() {
            assert_eq!(ours[turn], theirs, "seed {seed}, after {:#?}", &ours[turn.saturating_sub(3)..turn]);
        }
    }
}

#[test]
fn damaged_messages_never_cause_a_panic() {
    let cluster = Cluster::start("[sites]\nA = 1\n", RESET);
    let (dsn, mut random) = (cluster.dsn("A"), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..300 {
        let mut wire = Wire::connect(&dsn);
        (0..6).for_each(|_| exchange(&mut wire, &mut random));
        let mut bytes = std::mem::take(&mut wire.unsent);
        for _ in 0..3 {
            let place = random.random_range(0..bytes.len());
            bytes[place] = [0, 1, 0xff, random.random()][random.random_range(0..4)];
        }
        let _ = wire.stream.write_all(&bytes).and_then(|()| wire.stream.shutdown(Shutdown::Write));
        assert!(wire.replies_until(&[]).ends_with("gone"));
    }
    assert_eq!(Wire::connect(&dsn).value("SELECT 1"), "1");
    let log = std::fs::read_to_string(cluster.path("data/logs/A-1.log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
}
