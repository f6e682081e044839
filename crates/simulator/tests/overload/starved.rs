//! Blocks at ports that all read each other's rows exactly, of which two have too little of their machines.

use std::time::Duration;

use tidemark_simulator::Costs;

use crate::traffic::{Crowd, Demand, Stalls, Tally, Traffic, VOYAGES, Work};

const PORTS: [&str; 6] = ["A", "B", "C", "D", "E", "F"];
const STARVED: [&str; 2] = ["C", "E"];
const LINKS: &str = "
A = { B = 40, C = 90, D = 150, E = 70, F = 120 }
B = { C = 60, D = 130, E = 40, F = 140 }
C = { D = 90, E = 50, F = 130 }
D = { E = 110, F = 70 }
E = { F = 150 }";
const SCHEMA: &str = "
CREATE TABLE bookings (port text, id bigint, boxes integer, PRIMARY KEY (port, id));
CREATE TABLE plans (port text, voyage integer, open boolean, PRIMARY KEY (port, voyage));
CREATE TABLE sailings (port text, voyage integer, free integer, PRIMARY KEY (port, voyage))";

const COSTS: Costs = Costs {
    turn: Duration::from_micros(75),
    input: Duration::from_micros(10),
    thousand_units: Duration::from_micros(300),
    row: Duration::from_micros(20),
    session_step: Duration::from_micros(20),
    statement: Duration::from_micros(100),
};
const STALLS: Stalls =
    Stalls { length: Duration::from_millis(300), period: Duration::from_millis(500), is_shared: true };

/// Its nodes have seen enough bookings to know what they do.
fn start(seed: u64) -> Traffic {
    let lines = |value: &dyn Fn(&str) -> String| PORTS.map(|port| format!("{port} = {}", value(port))).join("\n");
    let sites = lines(&|_| "1".into());
    let copies = lines(&|port| format!("{:?}", Vec::from_iter(PORTS.into_iter().filter(|&it| it != port))));
    let file = format!(
        "settings = {{ lanes = 'on', late_tables = ['sailings'] }}
         [sites]\n{sites}\n[links]{LINKS}\n[copies.plans]\n{copies}\n[copies.sailings]\n{copies}"
    );
    let rows = |table: &str, value: &str| {
        let insert =
            |port| format!("INSERT INTO {table} SELECT '{port}', n, {value} FROM generate_series(1, {VOYAGES}) n");
        Vec::from(PORTS.map(|port| (port, insert(port))))
    };
    let steps = [vec![("A", SCHEMA.into())], rows("plans", "true"), rows("sailings", "1000000")];
    let mut traffic = Traffic::start_on(&file, COSTS, &steps, seed);
    traffic.stalling = &STARVED;
    traffic.offer(&crowds(40.0), 2000);
    traffic
}

/// Each port has so many bookings a second, and half as many cancellations.
fn crowds(rate: f64) -> Vec<Crowd> {
    let crowd = |port, partner| match port == partner {
        true => Crowd { port, work: Work::Cancellations, demand: Demand::PerSecond(rate / 2.0) },
        false => Crowd { port, work: Work::Bookings(partner), demand: Demand::PerSecond(rate / 5.0) },
    };
    Vec::from_iter(PORTS.into_iter().flat_map(|port| PORTS.map(|partner| crowd(port, partner))))
}

/// The percentage of the bookings that were refused: at the starved ports, at others that read their rows, and of the rest.
fn refused(crowds: &[Crowd], tallies: &[Tally]) -> [f64; 3] {
    let mut counts = [(0, 0); 3];
    for (crowd, tally) in crowds.iter().zip(tallies) {
        let is_starved = STARVED.contains(&crowd.port);
        assert!(is_starved || tally.errors.keys().all(|code| code == "53T01"), "{tally:?}");
        let (done, refused) = match crowd.work {
            Work::Bookings(_) if is_starved => &mut counts[0],
            Work::Bookings(partner) if STARVED.contains(&partner) => &mut counts[1],
            Work::Bookings(_) => &mut counts[2],
            _ if tally.errors.is_empty() => continue,
            _ => panic!("a cancellation was refused: {tally:?}"),
        };
        (*done, *refused) = (*done + tally.done, *refused + tally.errors.values().sum::<u32>());
    }
    counts.map(|(done, refused)| 100.0 * f64::from(refused) / f64::from(done + refused))
}

/// What is [`refused`] once the stalls have gone on for a while, and soon after they have ended.
fn starve(seed: u64) -> [[f64; 3]; 2] {
    let (mut traffic, crowds) = (start(seed), crowds(250.0));
    traffic.offer(&crowds, 4000);
    traffic.stalls = Some(STALLS);
    let [_, starved] = [3000, 6000].map(|millis| refused(&crowds, &traffic.offer(&crowds, millis)));
    traffic.stalls = None;
    let [_, well] = [2000, 2000].map(|millis| refused(&crowds, &traffic.offer(&crowds, millis)));
    [starved, well]
}

/// An open bug, which docs/known-issues.md lists.
#[test]
#[should_panic(expected = "too many are refused elsewhere")]
fn no_seed_refuses_many_blocks_beside_starved_ports() {
    for [starved, _] in (1..12).map(starve) {
        assert!(starved[1] < 5.0 && starved[2] < 1.0, "too many are refused elsewhere: {starved:.1?}");
    }
}

/// A seed gives other figures in each process, for a reason that is not known.
#[test]
fn starved_ports_get_few_blocks_refused_elsewhere_and_are_soon_well_again() {
    let [starved, well] = starve(0);
    // They have lost 60% of their time. With this seed, a collapse at all ports refuses 15% and 10% elsewhere.
    assert!(starved[0] < 60.0 && starved[1] < 10.0 && starved[2] < 5.0, "{starved:.1?}");
    assert!(well.iter().all(|&it| it < 1.0), "{well:.1?}");
}

#[test]
fn blocks_that_are_no_crowd_commit_beside_starved_ports() {
    let (mut traffic, crowds) = (start(0), crowds(15.0));
    traffic.stalls = Some(STALLS);
    assert_eq!(refused(&crowds, &traffic.offer(&crowds, 10_000))[1..], [0.0; 2]);
}
