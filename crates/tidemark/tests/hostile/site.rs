//! The site under attack, the small writes beside the attack, and the checks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::support::wire::Wire;
use crate::support::{Cluster, eventually, up};
use crate::{Action, Attack, Role, rights};

const BUDGET_MIB: u64 = 1536;
pub const NODES: [&str; 3] = ["A-1", "A-2", "A-3"];
const UNREAD_CONNECTIONS: usize = 8;
const CROWD_CONNECTIONS: usize = 100;
const CROWD_QUERIES: usize = 60;
/// Syntax errors, unknown names and wrong types would make an attack pass without being tried. `XX000` is a panic.
const MISTAKES: [&str; 7] = ["!42601", "!42883", "!42703", "!42P01", "!42804", "!42725", "!XX000"];

const SCHEMA: &str = "
    CREATE ROLE reader LOGIN PASSWORD 'reader' IN ROLE tidemark_reader;
    CREATE ROLE writer LOGIN PASSWORD 'writer' IN ROLE tidemark_writer;
    CREATE TABLE small (port text, node text, count bigint, body text, PRIMARY KEY (port, node));
    CREATE TABLE junk (port text, id uuid DEFAULT gen_random_uuid(), body text, PRIMARY KEY (port, id));
    CREATE TABLE documents (port text, id integer, tag integer, body text, PRIMARY KEY (port, id));
    CREATE TABLE keyed (port text, a text, b text, c text, d text, e text, f text, PRIMARY KEY (port, a, b));
    CREATE INDEX ON keyed (c, d);
    CREATE FUNCTION nest(depth integer) RETURNS integer LANGUAGE sql
        AS 'SELECT min(nest(depth + length(body))) FROM documents WHERE port = ''A''';
    CREATE TABLE parent (id integer PRIMARY KEY, code integer UNIQUE);
    CREATE FUNCTION again() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    CREATE TABLE child (id integer PRIMARY KEY, code integer REFERENCES parent (code) ON UPDATE CASCADE, CHECK (again()));
";

/// For when `child` has its row. The function then calls itself by way of the cascade and the CHECK.
const RECURSION: &str = "
    CREATE OR REPLACE FUNCTION again() RETURNS boolean LANGUAGE plpgsql
        AS 'BEGIN UPDATE parent SET code = 0; UPDATE parent SET code = 1; RETURN true; END';
    CREATE OR REPLACE FUNCTION outside() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN again(); END'
";

pub struct Site {
    pub cluster: Cluster,
    /// For each node, as the administrator.
    pub dsns: Vec<String>,
    pids: Vec<String>,
    term: u64,
    failures: Vec<String>,
}

impl Site {
    pub fn start() -> Self {
        let cluster = Cluster::new("[sites]\nA = 3\n", &[SCHEMA, rights::SCHEMA].concat());
        cluster.run(&up().replace("--memory 32", &format!("--memory {BUDGET_MIB}")));
        for node in NODES {
            cluster.await_rows(
                node,
                &format!("INSERT INTO small VALUES ('A', '{node}', 0) ON CONFLICT DO NOTHING"),
                "",
            );
        }
        for rows in rights::ROWS.into_iter().chain(["parent VALUES (1, 0)", "child VALUES (1, 0)"]) {
            cluster.await_rows("A", &format!("INSERT INTO {rows} ON CONFLICT DO NOTHING"), "");
        }
        cluster.await_rows("A", RECURSION, "");
        // They compress well, so they cost little to store, and 800 MB to read.
        for id in 0..400 {
            let insert = format!("INSERT INTO documents VALUES ('A', {id}, {id}, repeat('x', 2000000))");
            cluster.await_rows("A", &format!("{insert} ON CONFLICT DO NOTHING"), "");
        }
        NODES.iter().for_each(|node| cluster.await_rows(node, "SELECT tag FROM documents WHERE id = 399", "399"));
        let dsns = NODES.map(|node| cluster.dsn(node)).into();
        let pids = NODES.map(|node| cluster.node(node)["pid"].to_string()).into();
        let mut site = Self { cluster, dsns, pids, term: 0, failures: Vec::new() };
        site.term = site.highest_term();
        site
    }

    /// Makes small writes for as long as `attack` lasts, and notes every promise that is broken meanwhile.
    pub fn endure(&mut self, name: &str, attack: impl FnOnce(&Self) + Send) {
        let (began, is_over) = (Instant::now(), &AtomicBool::new(false));
        let site = &*self;
        let (slowest, mut broken) = std::thread::scope(|scope| {
            let writers = [0, 1, 2].map(|node| scope.spawn(move || site.write_small(node, is_over)));
            let ended = scope.spawn(|| attack(site)).join();
            is_over.store(true, Ordering::Relaxed);
            let (waits, refusals): (Vec<_>, Vec<_>) = writers.map(|writer| writer.join().unwrap()).into_iter().unzip();
            assert!(ended.is_ok(), "{name} could not be carried out; so far: {:#?}", site.failures);
            (waits.into_iter().max().unwrap(), refusals.concat())
        });
        let (term, peak_mib) = (self.highest_term(), self.take_peak_mib());
        if std::mem::replace(&mut self.term, term) != term {
            broken.push("there was an election".into());
        }
        if peak_mib > BUDGET_MIB {
            broken.push(format!("a node took {peak_mib} MiB of {BUDGET_MIB}"));
        }
        broken.dedup();
        println!("{:>7.1?}, slowest write {slowest:>7.1?}, {peak_mib:>4} MiB: {name} {broken:?}", began.elapsed());
        self.failures.extend(broken.into_iter().map(|what| format!("{name}: {what}")));
    }

    pub fn attack_every_node(&self, attack: &Attack, timeout_ms: u64) {
        std::thread::scope(|scope| {
            for node in 0..NODES.len() {
                scope.spawn(move || {
                    self.attack(node, &mut self.connect(node, attack.role, timeout_ms), attack, timeout_ms)
                });
            }
        });
    }

    /// Has a reader and a writer on each node take a share of the `attacks`, which must all be queries.
    pub fn share_out(&self, attacks: &[Attack], timeout_ms: u64) {
        std::thread::scope(|scope| {
            for (node, role) in (0..NODES.len()).flat_map(|node| [(node, Role::Reader), (node, Role::Writer)]) {
                scope.spawn(move || {
                    let mut wire = self.connect(node, role, timeout_ms);
                    for attack in attacks.iter().filter(|attack| attack.role == role).skip(node).step_by(NODES.len()) {
                        self.attack(node, &mut wire, attack, timeout_ms);
                    }
                });
            }
        });
    }

    /// The client, peer and admin ports of all the nodes.
    pub fn ports(&self) -> Vec<u16> {
        let file = std::fs::read_to_string(self.cluster.path("data/resolved-cluster.toml")).unwrap();
        let port = |rest: &str| rest.split_once('"').unwrap().0.parse().unwrap();
        let ports: Vec<_> = file.split("127.0.0.1:").skip(1).map(port).collect();
        assert_eq!(ports.len(), 3 * NODES.len(), "{file}");
        ports
    }

    pub fn finish(self) {
        assert!(self.failures.is_empty(), "{:#?}", self.failures);
        let sort =
            "(SELECT count(*) FROM (SELECT repeat('x', 1000) || i FROM generate_series(1, 100000) i ORDER BY 1) s)";
        for node in NODES {
            self.cluster.await_rows(node, &format!("SELECT {sort}"), "100000");
            self.cluster.await_rows(node, &format!("UPDATE small SET count = {sort} WHERE node = '{node}'"), "");
        }
    }

    pub fn dsn(&self, node: usize, user: &str, password: &str) -> String {
        format!("postgresql://{user}:{password}@{}", self.dsns[node].rsplit_once('@').unwrap().1)
    }

    pub fn connect(&self, node: usize, role: Role, timeout_ms: u64) -> Wire {
        let name = format!("{role:?}").to_lowercase();
        let mut wire = Wire::connect(&self.dsn(node, &name, &name));
        wire.check(&format!("SET statement_timeout = {timeout_ms}"), "SET; idle");
        wire
    }

    fn attack(&self, node: usize, wire: &mut Wire, attack: &Attack, timeout_ms: u64) {
        match &attack.action {
            Action::Query(query) => {
                let errors = wire.query(query).skim();
                let is_mistake = MISTAKES.iter().any(|code| errors.contains(code));
                assert!(!is_mistake, "{}: {query:.500}\n{:?}", attack.name, wire.error);
            }
            Action::Refused(query, code) => {
                wire.check("SET statement_timeout = '60s'", "SET; idle");
                eventually(|| wire.query(query).skim(), |errors| errors.contains(code));
            }
            Action::Unread(query) => {
                let mut wires = [(); UNREAD_CONNECTIONS].map(|()| self.connect(node, attack.role, 5000));
                wires.iter_mut().for_each(|wire| wire.query(query).send());
                // Each has its answer waiting, or an error, before any of them leaves.
                wires.iter().for_each(|wire| drop(wire.stream.peek(&mut [0])));
                std::thread::sleep(Duration::from_millis(timeout_ms));
            }
            Action::Crowd(query) => {
                let connect = |_| {
                    std::thread::scope(|scope| {
                        let logins = [(); 20].map(|()| scope.spawn(|| self.connect(node, attack.role, timeout_ms)));
                        logins.map(|login| login.join().unwrap())
                    })
                };
                let mut wires: Vec<_> = (0..CROWD_CONNECTIONS / 20).flat_map(connect).collect();
                wires.iter_mut().for_each(|wire| (0..CROWD_QUERIES).fold(wire, |wire, _| wire.query(query)).send());
                wires.iter_mut().for_each(|wire| (0..CROWD_QUERIES).for_each(|_| drop(wire.skim())));
            }
            Action::Talk(talk) => talk(wire),
        }
    }

    /// Returns the longest wait, and the errors. Every fourth write is too large to be free of the memory pools.
    fn write_small(&self, node: usize, is_over: &AtomicBool) -> (Duration, Vec<String>) {
        let (mut wire, mut slowest, mut refusals) = (Wire::connect(&self.dsns[node]), Duration::ZERO, Vec::new());
        let (name, long) = (NODES[node], "x".repeat(40_000));
        let update = format!("UPDATE small SET count = count + 1, body = $1 WHERE port = 'A' AND node = '{name}'");
        for body in ["", "", "", &long].into_iter().cycle() {
            let (began, is_last) = (Instant::now(), is_over.load(Ordering::Relaxed));
            let replies = wire.statement(&update, &[body]).message(b'S', &[]).replies();
            slowest = slowest.max(began.elapsed());
            if replies != "parsed; bound; UPDATE 1; idle" {
                refusals.push(format!("a small write got {replies} ({:?})", wire.error.get(&'M')));
            }
            if is_last || replies.ends_with("gone") {
                break;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        (slowest, refusals)
    }

    /// It waits until every node answers, so a node that has crashed fails the test here.
    fn highest_term(&self) -> u64 {
        let terms = || {
            let status = self.cluster.command("status --json").output().unwrap().stdout;
            let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
            status["sites"]["A"]["nodes"].as_array().unwrap().iter().filter_map(|node| node["term"].as_u64()).collect()
        };
        eventually(terms, |terms: &Vec<_>| terms.len() == NODES.len()).into_iter().max().unwrap()
    }

    /// The most memory that any node has had since the last call.
    fn take_peak_mib(&self) -> u64 {
        let take = |pid: &String| {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
            // Where the peak cannot be reset, an attack is also blamed for those before it.
            let _ = std::fs::write(format!("/proc/{pid}/clear_refs"), "5");
            status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
        };
        self.pids.iter().map(take).max().unwrap()
    }
}
