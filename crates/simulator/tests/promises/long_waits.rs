//! P50: those that queue behind a wait for a slow site do not each wait for it again.

use std::time::Duration;

use tidemark_core::{Outcome, WriteKind};
use tidemark_simulator::{Fault, Op, Simulation, Terms, Violation};

use crate::cluster::*;

fn all_end_within(cluster: &mut Simulation, ids: &[u64], limit: Duration) -> Script {
    let have_ended = cluster.run_until(limit, |it| ids.iter().all(|&id| it.outcome(id).is_some()))?;
    assert!(have_ended, "some are still waiting after {limit:?}");
    Ok(())
}

fn terms(timeout: Option<Duration>) -> Terms {
    Terms { timeout, ..Terms::default() }
}

/// Sends LOW 60 long writes, to each of `tables` in turn, that each need all of its memory. One to `slots` keeps that memory for 2 s,
/// while it waits in vain for TOP.
fn queue_for_memory(tables: &[&str], timeout: Option<Duration>) -> Result<(Simulation, Vec<u64>), Violation> {
    let mut mix = mix();
    mix.tuning.limits.memory_pool_bytes.write = 2000;
    let mut cluster = start_with(mix)?;
    cluster.inject(Fault::SlowSite(TOP, millis(6000)))?;
    cluster.run_for(millis(8000))?;
    let mut ids = Vec::new();
    for (number, table) in (0..60).zip(tables.iter().cycle()) {
        let place = cluster.place(table, "LOW");
        let puts = (0..3).map(|row| Op::Put { place, key: 3 * number + row, padding: 300 });
        let ops = puts.chain([Op::Compute(50_000)]).collect();
        ids.push(cluster.submit_with(cluster.roles(LOW)[0], ops, terms(timeout))?);
    }
    Ok((cluster, ids))
}

#[test]
fn writes_that_queue_for_memory_wait_for_a_slow_site_only_once() -> Script {
    let (mut cluster, ids) = queue_for_memory(&["slots"], None)?;
    all_end_within(&mut cluster, &ids, millis(6000))
}

#[test]
fn those_among_them_that_need_no_other_site_commit() -> Script {
    let (mut cluster, ids) = queue_for_memory(&["slots", "notes"], None)?;
    all_end_within(&mut cluster, &ids, millis(6000))?;
    assert!(ids.iter().skip(1).step_by(2).all(|&id| matches!(cluster.outcome(id), Some(Outcome::Finished(_)))));
    cluster.finish()?;
    let (mut cluster, ids) = queue_for_memory(&["slots", "notes"], Some(millis(2000)))?;
    all_end_within(&mut cluster, &ids, millis(2500))?;
    cluster.finish().map(drop)
}

/// A large write that needs no other site comes amid smaller ones, which each keep their memory for 2 s while they wait for TOP.
fn write_amid_smaller_ones(count: u8, timeout: Option<Duration>) -> Result<(Simulation, Vec<u64>), Violation> {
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
            large.push(cluster.submit_with(leader, puts.chain([Op::Compute(50_000)]).collect(), terms(timeout))?);
        }
    }
    Ok((cluster, large))
}

#[test]
fn a_large_write_gets_the_memory_when_those_ahead_of_it_have_ended() -> Script {
    let (mut cluster, large) = write_amid_smaller_ones(11, None)?;
    all_end_within(&mut cluster, &large, millis(8000))
}

/// They go on coming for 12 s.
#[test]
fn those_that_come_later_do_not_overtake_it() -> Script {
    let (cluster, large) = write_amid_smaller_ones(35, None)?;
    assert!(matches!(cluster.outcome(large[0]), Some(Outcome::Finished(_))));
    cluster.finish()?;
    let (mut cluster, large) = write_amid_smaller_ones(35, Some(millis(2000)))?;
    all_end_within(&mut cluster, &large, millis(100))?;
    cluster.finish().map(drop)
}

/// Sends TOP `count` changes of the schema that also write a row. LOW holds that row and grants their fences, but confirms no more
/// of the stream, so none can commit.
fn change_beside_a_stalled_holder(count: u8, timeout: Option<Duration>) -> Result<(Simulation, Vec<u64>), Violation> {
    let mut cluster = start_with(mix())?;
    let (berths, leader) = (cluster.place("berths", "TOP"), cluster.roles(TOP)[0]);
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Hang(node, WriteKind::Store, true)))?;
    cluster.commit(leader, berths, 100)?;
    let layout = cluster.placement().layout("notes");
    let change = |key| vec![Op::CreateOrDrop { name: 9 + key, layout }, Op::put(berths, key)];
    let ids =
        (0..count).map(|key| cluster.submit_with(leader, change(key), terms(timeout))).collect::<Result<_, _>>()?;
    Ok((cluster, ids))
}

/// Its two tries take 2.5 s.
#[test]
fn a_change_that_a_holder_keeps_from_committing_is_refused_after_two_tries() -> Script {
    let (mut cluster, ids) = change_beside_a_stalled_holder(1, None)?;
    all_end_within(&mut cluster, &ids, millis(4000))
}

#[test]
fn changes_that_cannot_commit_give_each_other_no_more_time() -> Script {
    let (mut cluster, ids) = change_beside_a_stalled_holder(4, None)?;
    all_end_within(&mut cluster, &ids, millis(4000))?;
    cluster.finish()?;
    let (mut cluster, ids) = change_beside_a_stalled_holder(4, Some(millis(2000)))?;
    all_end_within(&mut cluster, &ids, millis(2500))?;
    cluster.finish().map(drop)
}

#[test]
fn a_timeout_ends_a_try_that_waits_for_the_holder() -> Script {
    for timeout in (400..=2400).step_by(250).map(millis) {
        let (mut cluster, ids) = change_beside_a_stalled_holder(1, Some(timeout))?;
        all_end_within(&mut cluster, &ids, timeout + millis(500))?;
        let outcome = cluster.outcome(ids[0]);
        assert!(matches!(outcome, Some(Outcome::Refused(_))), "after {timeout:?} it ended with {outcome:?}");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn it_does_so_under_a_new_leader_too() -> Script {
    for handed_over_at in [300, 400, 500].map(millis) {
        let (mut cluster, ids) = change_beside_a_stalled_holder(1, Some(millis(600)))?;
        cluster.run_for(handed_over_at)?;
        cluster.inject(Fault::HandOver(cluster.roles(TOP)[0]))?;
        all_end_within(&mut cluster, &ids, millis(600 + 500) - handed_over_at)?;
        assert!(matches!(cluster.outcome(ids[0]), Some(Outcome::Refused(_))));
        cluster.finish()?;
    }
    Ok(())
}
