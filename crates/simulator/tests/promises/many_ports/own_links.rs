//! What a port pays for goes by its own traffic and its own links.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use super::*;

#[test]
fn one_long_link_does_not_set_the_pace_of_all_turns() -> Script {
    let far = [SiteId(10), SiteId(11)];
    let ports = Ports::new(12, |mix| {
        let round_trips = &mut Arc::make_mut(&mut mix.plan).round_trips;
        (round_trips[10][11], round_trips[11][10]) = (millis(320), millis(320));
    })?;
    let mut ports = ports.split_lanes()?;
    let (replans, bookings) = (ports.send(2000, Ports::replan)?, ports.send(500, Ports::booking)?);
    let (beside, others): (Vec<_>, Vec<_>) = replans.into_iter().partition(|sent| far.contains(&sent.site));
    // With phases that suit that link, any replan could take 590 ms.
    assert!(ports.longest_wait(&others)? < millis(420), "{:?}", ports.longest_wait(&others));
    assert!(ports.longest_wait(&beside)? < millis(650), "{:?}", ports.longest_wait(&beside));
    assert!(ports.longest_wait(&bookings)? < LOCAL);
    ports.cluster.finish().map(drop)
}

#[test]
fn among_many_ports_a_quiet_one_logs_one_entry_and_sends_each_holder_one_packet_in_a_phase() -> Script {
    let mut ports = Ports::new(5, |mix| mix.tuning.clocks.many_sites = 5)?.split_lanes()?;
    ports.cluster.run_for(millis(15_000))?;
    let (packets, writer) = (Rc::new(Cell::new(0)), node_of(SiteId(0)));
    let count = packets.clone();
    ports.cluster.tap_with_detours(move |from, _, message| {
        count.set(count.get() + u64::from(from == writer && message.kind() == "packets"));
    });
    let log_end = |ports: &Ports| ports.cluster.status(writer).unwrap().log_last;
    let before = log_end(&ports);
    ports.cluster.run_for(100 * millis(72))?;
    let counts = [log_end(&ports) - before, packets.get() / 4];
    assert!(counts.iter().all(|count| (99..=105).contains(count)), "{counts:?} in 100 phases");
    ports.cluster.finish().map(drop)
}

#[test]
fn many_ports_step_one_after_another_and_still_only_once_in_a_phase() -> Script {
    let ports = Ports::new(6, |mix| {
        mix.tuning.clocks.many_sites = 5;
        for (from, round_trips) in Arc::make_mut(&mut mix.plan).round_trips.iter_mut().enumerate() {
            round_trips.iter_mut().enumerate().for_each(|(to, it)| *it = millis(from.abs_diff(to) as u64 * 32));
        }
    })?;
    let mut ports = ports.split_lanes()?;
    ports.cluster.run_for(millis(15_000))?;
    let log_ends = |ports: &Ports| (0..6).map(|it| ports.cluster.status(node_of(SiteId(it))).unwrap().log_last).sum();
    let mut entries: Vec<u64> = Vec::new();
    // Ten phases.
    for _ in 0..1000 {
        let before: u64 = log_ends(&ports);
        ports.cluster.run_for(millis(1))?;
        entries.push(log_ends(&ports) - before);
    }
    // The two ends of the line have no time to spare.
    assert_eq!((entries.iter().sum(), entries.iter().max()), (60u64, Some(&2)));
    ports.cluster.finish().map(drop)
}
