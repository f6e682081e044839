//! The programs in `examples/`, each on its own driver, book exactly once through the death of the leader.
//!
//! A kill at a random moment rarely hits the case that matters: a booking that has committed, and whose answer is lost.
//! So each program reaches the leader through a relay, which withholds answers, and the kill waits until all have.

#[allow(dead_code, reason = "the test calls what its main calls")]
#[path = "../../../examples/tokio-postgres/book.rs"]
mod book;
mod support;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Once};
use std::thread;

use support::{Cluster, eventually};

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const PORTS: [&str; 4] = ["NLRTM", "DEHAM", "BEANR", "SGSIN"];
const DRIVERS: [&str; 4] = ["psycopg", "node-postgres", "jdbc", "tokio-postgres"];
const SLOTS_EACH: i32 = 25;
const ANSWERS_PASSED: usize = 8;

#[test]
fn four_drivers_book_exactly_once_through_the_death_of_the_leader() {
    install();
    let cluster = open_voyage();
    let site = eventually(|| cluster.status()["sites"]["SGSIN"].clone(), |site| site["leader"].is_string());
    let leader = site["leader"].as_str().unwrap();
    let leader_address = format!("127.0.0.1:{}", cluster.node(leader)["port"]);
    let dsn = cluster.dsn("SGSIN");
    let (login, rest) = dsn.split_once('@').unwrap();
    let others: Vec<_> = rest.split('/').next().unwrap().split(',').filter(|host| *host != leader_address).collect();

    let programs: Vec<_> = (DRIVERS.into_iter().zip(0..))
        .map(|(driver, number)| {
            let (relay, answers) = relay(leader_address.clone());
            let dsn = format!("{login}@{relay},{}/tidemark", others.join(","));
            (driver, number * SLOTS_EACH, answers, thread::spawn(move || run(driver, &dsn, number * SLOTS_EACH)))
        })
        .collect();
    for (driver, _, answers, program) in &programs {
        eventually(|| answers.load(Ordering::SeqCst), |&seen| seen > ANSWERS_PASSED || program.is_finished());
        assert!(answers.load(Ordering::SeqCst) > ANSWERS_PASSED, "{driver} ended before it had lost an answer");
    }
    cluster.run(&format!("fault kill {leader}"));

    // A booking that ran twice would answer "slot taken".
    for (driver, first, _, program) in programs {
        let expected: String = (first..first + SLOTS_EACH).map(|slot| format!("slot {slot}: booked\n")).collect();
        assert_eq!(program.join().unwrap(), expected, "{driver}");
    }
    let totals =
        "SELECT count(*) FROM bookings WHERE port = 'SGSIN'; SELECT free, _version FROM sailings WHERE port = 'SGSIN'";
    cluster.await_rows("SGSIN", totals, "100\n0|101");
}

#[test]
fn four_drivers_leave_a_node_that_is_cut_off_or_silent() {
    install();
    let cluster = open_voyage();
    let dsn = &cluster.dsn("SGSIN");
    // It is the first in the connection string.
    for fault in ["partition SGSIN-1 rest", "pause SGSIN-1"] {
        cluster.run(&format!("fault {fault}"));
        thread::scope(|scope| {
            for (driver, number) in DRIVERS.into_iter().zip(0..) {
                scope.spawn(move || {
                    let printed = run(driver, dsn, number * SLOTS_EACH);
                    assert_eq!(printed.lines().count(), SLOTS_EACH as usize, "{driver}: {printed}");
                });
            }
        });
        cluster.await_rows("SGSIN-2", "SELECT count(*) FROM bookings WHERE port = 'SGSIN'", "100");
    }
    cluster.run("fault resume SGSIN-1");
}

fn install() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| drop(output_of(&mut Command::new(format!("{EXAMPLES}/install")))));
}

fn open_voyage() -> Cluster {
    let schema = include_str!("../../../workloads/freight/schema.sql");
    let cluster = Cluster::start_as_written(include_str!("../../../examples/cluster.toml"), schema);
    for port in PORTS {
        let mut psql = Command::new("psql");
        psql.args([&cluster.dsn(port), "-Xv", "ON_ERROR_STOP=1", "-v", &format!("port={port}"), "-f", "voyage.sql"]);
        eventually(|| psql.current_dir(EXAMPLES).output().unwrap(), |output| output.status.success());
    }
    let held = "SET tidemark.scope = held; SELECT count(*) FROM berth_plans; SELECT count(*) FROM sailings";
    cluster.await_rows("SGSIN", held, "4\n2");
    cluster
}

fn run(driver: &str, dsn: &str, first: i32) -> String {
    let jars = ["postgresql", "HikariCP", "slf4j-api", "slf4j-nop"].map(|name| format!("/usr/share/java/{name}.jar"));
    let (program, arguments): (_, &[&str]) = match driver {
        "psycopg" => ("python3", &["psycopg/book.py"]),
        "node-postgres" => ("node", &["node-postgres/book.js"]),
        "jdbc" => ("java", &["-cp", &jars.join(":"), "jdbc/Book.java"]),
        _ => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            return runtime.block_on(book::book_all(dsn, first..first + SLOTS_EACH)).unwrap();
        }
    };
    let mut command = Command::new(program);
    command.args(arguments).args([dsn, &first.to_string(), &SLOTS_EACH.to_string()]);
    output_of(command.current_dir(EXAMPLES).env("PYTHONPATH", "psycopg/packages"))
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().expect("`./run test` installs what the examples need");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the relay's address, and its count of answers that say "booked". A connection that carries one beyond
/// [`ANSWERS_PASSED`] goes silent until the node dies. After that the relay is like a dead node: it refuses connections.
fn relay(node: String) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, answers) = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicUsize::new(0)));
    let counter = answers.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&node) else { return };
            let (mut from, mut to) = (client.try_clone().unwrap(), server.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            let counter = counter.clone();
            thread::spawn(move || pass_answers(server, client, &counter));
        }
    });
    (address, answers)
}

fn pass_answers(mut server: TcpStream, mut client: TcpStream, answers: &AtomicUsize) {
    let (mut buffer, mut silent) = ([0; 8192], false);
    while let Ok(length @ 1..) = server.read(&mut buffer) {
        let is_booked = buffer[..length].windows(6).any(|window| window == b"booked");
        silent |= is_booked && answers.fetch_add(1, Ordering::SeqCst) >= ANSWERS_PASSED;
        if !silent {
            let _ = client.write_all(&buffer[..length]);
        }
    }
    let _ = client.shutdown(Shutdown::Both);
}
