//! Scripts that show `journal/bugs/waits_outlast_two_seconds.md`. Those that are expected to fail say so with `should_panic`.

use std::time::Duration;

use tidemark_core::WriteKind;
use tidemark_simulator::{Fault, Op, Simulation, Violation};

use crate::cluster::*;

fn all_end_within(cluster: &mut Simulation, ids: &[u64], limit: Duration) -> Script {
    let have_ended = cluster.run_until(limit, |it| ids.iter().all(|&id| it.outcome(id).is_some()))?;
    assert!(have_ended, "some are still waiting after {limit:?}");
    Ok(())
}

/// Sends LOW 60 long writes, to each of `tables` in turn, that each need all of its memory. One to `slots` keeps that memory for 2 s,
/// while it waits in vain for TOP. Each may wait 15 s for the memory, and 2 s for other sites.
fn queue_for_memory(tables: &[&str]) -> Script {
    let mut mix = mix();
    mix.tuning.limits.memory_pool_bytes.write = 2000;
    let mut cluster = start_with(mix)?;
    cluster.inject(Fault::SlowSite(TOP, millis(6000)))?;
    cluster.run_for(millis(8000))?;
    let mut ids = Vec::new();
    for (number, table) in (0..60).zip(tables.iter().cycle()) {
        let place = cluster.place(table, "LOW");
        let puts = (0..3).map(|row| Op::Put { place, key: 3 * number + row, padding: 300 });
        ids.push(cluster.submit(cluster.roles(LOW)[0], puts.chain([Op::Compute(50_000)]).collect())?);
    }
    all_end_within(&mut cluster, &ids, millis(18_000))
}

#[test]
fn a_wait_for_memory_ends_after_fifteen_seconds() -> Script {
    queue_for_memory(&["slots"])
}

#[test]
#[should_panic(expected = "still waiting")]
fn so_it_does_although_some_of_those_ahead_commit() {
    queue_for_memory(&["slots", "notes"]).unwrap();
}

/// A large write that needs no other site comes amid smaller ones, which each keep their memory for 2 s while they wait for TOP.
fn write_amid_smaller_ones(count: u8) -> Script {
    let mut mix = mix();
    mix.tuning.limits.memory_pool_bytes.write = 128_000;
    let mut cluster = start_with(mix)?;
    let (slots, notes, leader) = (cluster.place("slots", "LOW"), cluster.place("notes", "LOW"), cluster.roles(LOW)[0]);
    cluster.inject(Fault::SlowSite(TOP, millis(6000)))?;
    cluster.run_for(millis(8000))?;
    let mut large = Vec::new();
    for key in 0..count {
        cluster.submit(leader, vec![Op::Put { place: slots, key, padding: 20_000 }, Op::Compute(50_000)])?;
        cluster.run_for(millis(500))?;
        if key == 10 {
            let puts = (0..3).map(|key| Op::Put { place: notes, key, padding: 60_000 });
            large.push(cluster.submit(leader, puts.chain([Op::Compute(50_000)]).collect())?);
        }
    }
    // If more have come after it, it has been waiting for that long already.
    all_end_within(&mut cluster, &large, millis(if count > 11 { 100 } else { 8000 }))
}

#[test]
fn a_large_write_gets_the_memory_when_those_ahead_of_it_have_ended() -> Script {
    write_amid_smaller_ones(11)
}

/// They go on coming for 12 s.
#[test]
#[should_panic(expected = "still waiting")]
fn those_that_come_later_do_not_keep_it_from_its_turn() {
    write_amid_smaller_ones(35).unwrap();
}

/// Sends TOP `count` changes of the schema that also write a row. LOW holds that row and grants their fences, but confirms no more
/// of the stream, so none can commit.
fn change_beside_a_stalled_holder(count: u8) -> Result<(Simulation, Vec<u64>), Violation> {
    let mut cluster = start()?;
    let (berths, leader) = (cluster.place("berths", "TOP"), cluster.roles(TOP)[0]);
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Hang(node, WriteKind::Store, true)))?;
    cluster.commit(leader, berths, 100)?;
    let layout = cluster.placement().layout("notes");
    let change = |key| vec![Op::CreateOrDrop { name: 9 + key, layout }, Op::put(berths, key)];
    let ids = (0..count).map(|key| cluster.submit(leader, change(key))).collect::<Result<_, _>>()?;
    Ok((cluster, ids))
}

/// Its two tries take 2.5 s.
#[test]
fn a_change_that_a_holder_keeps_from_committing_is_refused_after_two_tries() -> Script {
    let (mut cluster, ids) = change_beside_a_stalled_holder(1)?;
    all_end_within(&mut cluster, &ids, millis(4000))
}

#[test]
#[should_panic(expected = "still waiting")]
fn it_gets_no_more_time_for_standing_behind_others_that_cannot_commit() {
    let (mut cluster, ids) = change_beside_a_stalled_holder(4).unwrap();
    all_end_within(&mut cluster, &ids, millis(4000)).unwrap();
}
