//! Traffic that no seed draws.

use std::time::Duration;

use crate::traffic::{Crowd, Demand, PAUSE, Tally, Traffic, Work};
use crate::{LEAST_DONE, crowds};

/// What the hub's main crowd gets done in a second, with no door.
fn best_of(traffic: &mut Traffic, work: Work) -> f64 {
    let unhindered = crowds(work, Demand::Unhindered(90));
    let [_, measured] = [500, 2000].map(|millis| traffic.offer(&unhindered, millis));
    traffic.offer(&crowds(work, Demand::PerSecond(0.0)), 1000);
    f64::from(measured[0].done) / 2.0
}

fn has_no_errors(tallies: &[Tally]) -> bool {
    tallies.iter().all(|tally| tally.errors.is_empty())
}

#[test]
fn neither_a_burst_nor_a_modest_crowd_that_waits_for_its_answers_is_refused() {
    let mut traffic = Traffic::start(0);
    let best = best_of(&mut traffic, Work::Calls);
    for (demand, millis) in
        [(Demand::PerSecond(3.0 * best), 300), (Demand::PerSecond(0.7 * best), 3000), (Demand::Patient(300), 4000)]
    {
        let tallies = traffic.offer(&crowds(Work::Calls, demand), millis);
        assert!(has_no_errors(&tallies), "{tallies:?}");
    }
    assert!(traffic.cluster.has_limit_at_a_door());
}

#[test]
fn blocks_that_never_end_keep_none_of_their_kind_out() {
    let mut traffic = Traffic::start(0);
    let best = best_of(&mut traffic, Work::Blocks);
    traffic.abandon_blocks(240);
    let [_, surge] =
        [3000, 3000].map(|millis| traffic.offer(&crowds(Work::Blocks, Demand::PerSecond(2.0 * best)), millis));
    assert!(f64::from(surge[0].done) / 3.0 > LEAST_DONE * best && has_no_errors(&surge[1..]), "{best}: {surge:?}");
}

#[test]
fn a_surge_of_many_small_kinds_is_held_back_too() {
    let mut traffic = Traffic::start(0);
    let best = best_of(&mut traffic, Work::VariedCalls);
    let [_, surge] =
        [3000, 3000].map(|millis| traffic.offer(&crowds(Work::VariedCalls, Demand::PerSecond(2.0 * best)), millis));
    assert!(f64::from(surge[0].done) / 3.0 > LEAST_DONE * best && has_no_errors(&surge[1..]), "{best}: {surge:?}");
    assert!(surge[0].errors.keys().eq(["53T01"]) && surge[1].longest < Duration::from_millis(500), "{surge:?}");
}

/// The notes for the hub and the spoke's own are of one kind.
#[test]
fn an_overloaded_owner_holds_back_nothing_at_a_port_that_forwards_to_it() {
    let mut traffic = Traffic::start(0);
    let crowds = [
        Crowd { port: "HUB", work: Work::Calls, demand: Demand::PerSecond(4000.0) },
        Crowd { port: "SPOKE", work: Work::NotesForHub, demand: Demand::Patient(600) },
        Crowd { port: "SPOKE", work: Work::Notes, demand: Demand::PerSecond(20.0) },
    ];
    let [_, tallies] = [1000, 4000].map(|millis| traffic.offer(&crowds, millis));
    assert!(!tallies[0].errors.is_empty() && tallies[1].done > 0, "{tallies:?}");
    assert!(has_no_errors(&tallies[2..]) && tallies[2].longest < Duration::from_millis(100), "{tallies:?}");
}

/// The spoke's own bookings fit, but not beside all the rows that the hub could send it.
#[test]
fn wide_writes_give_way_to_the_bookings_of_a_port_that_copies_them() {
    let mut traffic = Traffic::start(0);
    let crowds = [
        Crowd { port: "HUB", work: Work::WideWrites, demand: Demand::Patient(30) },
        Crowd { port: "SPOKE", work: Work::Calls, demand: Demand::PerSecond(1100.0) },
    ];
    let tallies = traffic.offer(&crowds, 8000);
    assert!(has_no_errors(&tallies) && tallies[0].done > 100, "{tallies:?}");
}

#[test]
fn a_port_that_its_own_bookings_overload_holds_back_no_wide_writes_that_it_copies() {
    let mut traffic = Traffic::start(0);
    let crowds = [
        Crowd { port: "HUB", work: Work::WideWrites, demand: Demand::PerSecond(30.0) },
        Crowd { port: "SPOKE", work: Work::Calls, demand: Demand::PerSecond(3000.0) },
    ];
    let tallies = traffic.offer(&crowds, 6000);
    assert!(has_no_errors(&tallies[..1]) && !tallies[1].errors.is_empty(), "{tallies:?}");
}

#[test]
fn wide_writes_give_way_to_the_bookings_of_their_own_port() {
    let mut traffic = Traffic::start(0);
    let crowds = [
        Crowd { port: "HUB", work: Work::WideWrites, demand: Demand::PerSecond(200.0) },
        Crowd { port: "HUB", work: Work::Calls, demand: Demand::PerSecond(1000.0) },
    ];
    let tallies = traffic.offer(&crowds, 8000);
    assert!(has_no_errors(&tallies[1..]) && !tallies[0].errors.is_empty(), "{tallies:?}");
}

/// Gives the tally of the `flood`, once light blocks at these `members` of the hub have got through beside it.
fn flood_beside_light_blocks(flood: &[Crowd], members: &[u8]) -> Tally {
    let mut traffic = Traffic::start(0);
    let desks = |&member| Crowd { port: "HUB", work: Work::SlowBlocks, demand: Demand::PerSecondAt(member, 40.0) };
    let crowds = Vec::from_iter(flood.iter().copied().chain(members.iter().map(desks)));
    let [onset, mut tallies] = [2500, 8000].map(|millis| traffic.offer(&crowds, millis));
    assert!(has_no_errors(&onset[flood.len()..]), "{onset:?}");
    let desks = &tallies[flood.len()..];
    let is_prompt = |it: &Tally| it.done > 250 && it.longest < 2 * PAUSE;
    assert!(has_no_errors(desks) && desks.iter().all(is_prompt), "{tallies:?}");
    tallies.swap_remove(0)
}

fn wide_writes_at(member: u8, rate: f64) -> Crowd {
    Crowd { port: "HUB", work: Work::WideWrites, demand: Demand::PerSecondAt(member, rate) }
}

#[test]
fn a_flood_at_one_node_holds_back_no_light_blocks_at_any() {
    let flood = flood_beside_light_blocks(&[wide_writes_at(0, 200.0)], &[0, 1, 2]);
    assert!(flood.errors.keys().eq(["53T01"]), "{flood:?}");
}

#[test]
fn unequal_floods_at_two_nodes_hold_back_no_light_blocks_at_the_third() {
    let flood = flood_beside_light_blocks(&[wide_writes_at(1, 150.0), wide_writes_at(2, 60.0)], &[0]);
    assert!(flood.errors.keys().eq(["53T01"]), "{flood:?}");
}

#[test]
fn a_forwarded_flood_holds_back_no_light_blocks_at_its_owner() {
    let crowd = Crowd { port: "SPOKE", work: Work::WideWritesForHub, demand: Demand::Patient(300) };
    let flood = flood_beside_light_blocks(&[crowd], &[0, 1, 2]);
    assert!(flood.done > 500, "{flood:?}");
}

/// About 120 are under way at a time.
#[test]
fn what_is_only_slow_meets_no_limit() {
    let mut traffic = Traffic::start(0);
    let crowds = [Crowd { port: "HUB", work: Work::SlowBlocks, demand: Demand::PerSecond(300.0) }];
    traffic.offer(&crowds, 500);
    for _ in 0..10 {
        let tallies = traffic.offer(&crowds, 500);
        assert!(has_no_errors(&tallies) && tallies[0].done > 100, "{tallies:?}");
        assert!(tallies[0].longest < PAUSE + Duration::from_millis(100), "{tallies:?}");
        assert!(!traffic.cluster.has_limit_at_a_door());
    }
}
