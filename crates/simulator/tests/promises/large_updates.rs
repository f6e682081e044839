//! Large updates travel in pieces. They are all or nothing, hold nobody up, and excuse no fault.

use std::time::Duration;

use tidemark_base::NodeId;
use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Fault, Mix, Op, Path, Place, Simulation, Violation};

use crate::cluster::*;

const ROWS: u8 = 200;

#[test]
fn small_writes_pass_between_the_pieces_of_a_large_update_at_its_site_and_at_a_holder() -> Script {
    let mut cluster = start_with(mix_with_small_pieces())?;
    let large = cluster.submit(cluster.roles(TOP)[1], load(cluster.place("berths", "TOP")))?;
    let mut rounds = 0;
    while cluster.outcome(large).is_none() || is_anywhere(&cluster, |status| status.uninstalled_bytes > 0) {
        for (site, name) in [(TOP, "TOP"), (MIDDLE, "MIDDLE")] {
            let began = cluster.now();
            cluster.commit(cluster.roles(site)[1], cluster.place("notes", name), 0)?;
            assert!(cluster.now() - began < millis(20), "{:?}", cluster.now() - began);
        }
        rounds += 1;
    }
    assert!(rounds > 20 && matches!(cluster.outcome(large), Some(Outcome::Finished(_))));
    cluster.finish().map(drop)
}

/// The run's end checks that no piece is left anywhere, and that every read here saw a prefix of the serial order.
#[test]
fn a_crash_or_a_cut_at_any_moment_leaves_all_of_a_large_update_or_none() -> Script {
    type Strike = fn(&mut Simulation) -> Script;
    let strikes: [Strike; 4] = [
        |cluster| cluster.inject(Fault::Kill(cluster.roles(LOW)[0])),
        |cluster| members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node))),
        |cluster| members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node))),
        |cluster| cluster.separate(members(LOW), everyone_but(LOW)),
    ];
    for strike in strikes {
        let mut counts = Vec::new();
        for delay in [150, 300, 600, 750, 900, 1500] {
            let mut cluster = start_with(mix_with_small_pieces())?;
            let slots = cluster.place("slots", "LOW");
            cluster.submit(cluster.roles(LOW)[0], load(slots))?;
            cluster.run_for(millis(delay))?;
            strike(&mut cluster)?;
            cluster.run_for(millis(1500))?;
            cluster.heal()?;
            cluster.settle()?;
            let [at_writer, at_holder] = [LOW, TOP].map(|site| keys(&cluster.scan(members(site)[0], slots)).len());
            assert!(at_writer == at_holder && [0, ROWS.into()].contains(&at_writer), "{at_writer}, {at_holder}");
            counts.push(at_writer);
            cluster.finish()?;
        }
        assert!(counts[0] < counts[5], "the strikes fall on both sides of the commit: {counts:?}");
    }
    Ok(())
}

#[test]
fn a_holder_that_is_reseeded_in_the_middle_of_a_load_gets_every_update_whole() -> Script {
    let mut mix = mix_with_small_pieces();
    mix.tuning.sizes.stream_bytes_max = 20_000;
    let mut cluster = start_with(mix)?;
    let (berths, writer, holder) = (cluster.place("berths", "TOP"), members(TOP)[0], members(LOW)[0]);
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for round in 0..24 {
        if round == 12 {
            cluster.heal()?;
        }
        let long_value = Op::Put { place: berths, key: round, padding: 5000 };
        cluster.write(writer, [load(berths), vec![long_value]].concat())?;
        assert!([0, ROWS.into()].contains(&keys(&cluster.scan(holder, berths)).len()));
    }
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    cluster.finish().map(drop)
}

#[test]
fn no_entry_overflows_when_large_streams_and_large_results_all_come_at_once() -> Script {
    #[cfg(debug_assertions)]
    {
        let violation = tidemark_core::Mistake::FillEntryUntilPoll.plant(send_much_to_a_paused_leader).unwrap_err();
        assert_eq!(violation.concern, tidemark_simulator::Concern::Size);
    }
    send_much_to_a_paused_leader()
}

/// Every run checks the size of each entry as it is logged.
fn send_much_to_a_paused_leader() -> Script {
    let mut mix = mix_with_small_pieces();
    mix.batching = 1.0;
    let mut cluster = start_with(mix)?;
    let loads = [(TOP, "berths", "TOP"), (MIDDLE, "berths", "MIDDLE"), (LOW, "notes", "LOW")];
    let mut submitted = Vec::new();
    for (site, table, owner) in loads {
        let place = cluster.place(table, owner);
        let values = (0..4).map(|key| vec![Op::Put { place, key, padding: 5000 }]);
        for ops in values {
            submitted.push(cluster.submit(cluster.roles(site)[0], ops)?);
        }
    }
    // What comes for a paused node is all handled before its next poll.
    let leader = cluster.roles(LOW)[0];
    cluster.inject(Fault::Pause(leader))?;
    cluster.run_for(millis(300))?;
    cluster.inject(Fault::Resume(leader))?;
    for id in submitted {
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
    }
    cluster.finish().map(drop)
}

#[test]
fn a_silent_leader_is_replaced_as_fast_during_a_load_as_at_any_other_time() -> Script {
    for site in [TOP, MIDDLE] {
        let mut cluster = start_with(mix_with_small_pieces())?;
        let [leader, follower, _] = cluster.roles(site);
        for _ in 0..5 {
            cluster.submit(cluster.roles(TOP)[1], load(cluster.place("berths", "TOP")))?;
        }
        cluster.run_until(millis(2000), |cluster| cluster.status(leader).unwrap().uninstalled_bytes > 0)?;
        cluster.inject(Fault::Pause(leader))?;
        let (began, election) = (cluster.now(), mix().tuning.timeouts.election);
        cluster.commit(follower, cluster.place("notes", if site == TOP { "TOP" } else { "MIDDLE" }), 0)?;
        assert!(cluster.now() - began < 2 * election, "{:?}", cluster.now() - began);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_large_write_that_starts_500_ms_after_its_eager_peer_is_cut_off_is_refused_at_once() -> Script {
    let mut cluster = start_with(mix_with_small_pieces())?;
    cluster.write(cluster.roles(MIDDLE)[0], load(cluster.place("berths", "MIDDLE")))?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(500))?;
    let began = cluster.now();
    let outcome = cluster.write(cluster.roles(LOW)[0], load(cluster.place("slots", "LOW")))?;
    assert_eq!(outcome, Outcome::Refused(Refusal::Unreachable(TOP)));
    assert!(cluster.now() - began < millis(100));
    cluster.finish().map(drop)
}

#[test]
fn a_leader_whose_disk_hangs_is_replaced_during_a_neighbours_load() -> Script {
    let (mut cluster, [leader, follower, _]) = load_beside(|[leader, ..]| Fault::SlowDisk(leader, millis(30_000)))?;
    assert_ne!(cluster.roles(MIDDLE)[0], leader);
    cluster.commit(follower, cluster.place("notes", "MIDDLE"), 0)?;
    cluster.finish().map(drop)
}

#[test]
fn a_follower_whose_disk_hangs_refuses_writes_during_a_neighbours_load() -> Script {
    let (mut cluster, [_, follower, _]) = load_beside(|[_, follower, _]| Fault::SlowDisk(follower, millis(30_000)))?;
    let write = vec![Op::put(cluster.place("notes", "MIDDLE"), 0)];
    assert_eq!(cluster.write(follower, write)?, Outcome::Refused(Refusal::Unreachable(MIDDLE)));
    cluster.finish().map(drop)
}

#[test]
fn a_leader_that_cannot_hear_its_members_is_replaced_during_a_neighbours_load() -> Script {
    let (mut cluster, [_, follower, _]) =
        load_beside(|[leader, one, other]| Fault::Cut(vec![one, other], vec![leader]))?;
    cluster.commit(follower, cluster.place("notes", "MIDDLE"), 0)?;
    cluster.finish().map(drop)
}

/// TOP commits large updates for 3 s after MIDDLE has had the fault. Also gives MIDDLE's roles before it.
fn load_beside(fault: impl Fn([NodeId; 3]) -> Fault) -> Result<(Simulation, [NodeId; 3]), Violation> {
    let mut cluster = start_with(mix_with_small_pieces())?;
    let (berths, roles) = (cluster.place("berths", "TOP"), cluster.roles(MIDDLE));
    cluster.write(cluster.roles(TOP)[0], load(berths))?;
    cluster.inject(fault(roles))?;
    let end = cluster.now() + Duration::from_secs(3);
    while cluster.now() < end {
        cluster.write(cluster.roles(TOP)[0], load(berths))?;
    }
    Ok((cluster, roles))
}

/// A [`load`] is then about 300 pieces.
fn mix_with_small_pieces() -> Mix {
    let mut mix = mix();
    (mix.tuning.sizes.piece_bytes, mix.tuning.sizes.entry_bytes, mix.tuning.sizes.packet_bytes) = (300, 1000, 2000);
    mix
}

fn load(place: Place) -> Vec<Op> {
    (0..ROWS).map(|key| Op::Put { place, key, padding: 100 }).collect()
}

fn is_anywhere(cluster: &Simulation, is_so: impl Fn(&tidemark_core::Status) -> bool) -> bool {
    cluster.nodes().into_iter().filter_map(|node| cluster.status(node)).any(|status| is_so(&status))
}

#[test]
fn a_large_update_does_not_wait_without_bound_for_its_turn_to_be_staged() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.piece_bytes, mix.tuning.sizes.uninstalled_bytes_max, mix.sync_time) = (500, 1000, millis(15));
    let mut cluster = start_with(mix)?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    // Together these would take many seconds, and every outcome is checked for punctuality.
    for key in 0..200 {
        cluster.submit(leader, vec![Op::Put { place: notes, key, padding: 3000 }])?;
    }
    cluster.run_for(millis(10_000))?;
    cluster.finish().map(drop)
}
