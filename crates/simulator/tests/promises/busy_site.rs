//! A site spares one member most of the work of each entry. No client may notice.

use std::time::Duration;

use tidemark_base::NodeId;
use tidemark_core::Outcome;
use tidemark_simulator::{Fault, Op, Simulation, Violation};

use crate::cluster::*;

const SPACING: Duration = Duration::from_micros(700);

/// With quick disks, since a commit that takes over 2 ms goes to every member anyway.
fn start_busy(is_thrifty: bool) -> Result<Simulation, Violation> {
    let mut mix = mix();
    mix.sync_time = Duration::from_micros(400);
    mix.tuning.clocks.overlap_min = if is_thrifty { mix.tuning.clocks.overlap_min } else { f32::INFINITY };
    mix.tuning.clocks.is_thrifty = is_thrifty;
    let mut cluster = start_with(mix)?;
    write_steadily(&mut cluster, &members(TOP), 100)?;
    Ok(cluster)
}

/// Submits writes at `nodes` in turn, and returns when each was submitted.
fn write_steadily(cluster: &mut Simulation, nodes: &[NodeId], count: usize) -> Result<Vec<(u64, Duration)>, Violation> {
    let (notes, mut writes) = (cluster.place("notes", "TOP"), Vec::new());
    for (number, &node) in nodes.iter().cycle().take(count).enumerate() {
        writes.push((cluster.submit(node, vec![Op::put(notes, number as u8 % 200)])?, cluster.now()));
        cluster.run_for(SPACING)?;
    }
    Ok(writes)
}

/// In order of size. All must commit.
fn latencies(cluster: &mut Simulation, writes: &[(u64, Duration)]) -> Result<Vec<Duration>, Violation> {
    let mut latencies = Vec::new();
    for &(id, began) in writes {
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)), "T{id}");
        latencies.push(cluster.ended_at(id).expect("it has ended") - began);
    }
    latencies.sort();
    Ok(latencies)
}

#[test]
fn one_member_syncs_seldom_and_yet_every_member_applies_each_entry_within_milliseconds() -> Script {
    let mut cluster = start_busy(true)?;
    let (roles, mut syncs) = (cluster.roles(TOP), [0; 3]);
    let applied = |cluster: &Simulation, node| cluster.status(node).expect("it runs").applied;
    let mut history = Vec::new();
    for step in 0..400_usize {
        let before = roles.map(|node| cluster.log_state(node).last);
        write_steadily(&mut cluster, &roles[..1], 1)?;
        (0..3).for_each(|role| syncs[role] += u32::from(cluster.log_state(roles[role]).last != before[role]));
        history.push(applied(&cluster, roles[0]));
        let due = history[step.saturating_sub(8)];
        assert!(step < 8 || roles.iter().all(|&node| applied(&cluster, node) >= due), "at step {step}");
    }
    assert!(syncs[1] + syncs[2] < syncs[0] * 3 / 2, "{syncs:?}");
    cluster.finish().map(drop)
}

#[test]
fn a_lone_clients_write_is_seen_at_every_member_at_once_and_is_on_every_disk_within_three_heartbeats() -> Script {
    let mut mix = mix();
    mix.sync_time = Duration::from_micros(400);
    let mut cluster = start_with(mix)?;
    let (roles, notes, mut spared) = (cluster.roles(TOP), cluster.place("notes", "TOP"), 0);
    for key in 0..30 {
        cluster.commit(roles[usize::from(key) % 3], notes, key)?;
        let entry = cluster.status(roles[0]).expect("it runs").applied;
        let has_applied = |cluster: &Simulation, node| cluster.status(node).expect("it runs").applied >= entry;
        assert!(cluster.run_until(millis(3), |cluster| roles.iter().all(|&node| has_applied(cluster, node)))?);
        cluster.run_for(millis(3))?;
        let disks =
            |cluster: &Simulation| roles.iter().filter(|&&it| cluster.log_state(it).last.index.0 >= entry).count();
        spared += 3 - disks(&cluster);
        assert!(disks(&cluster) >= 2 && cluster.run_until(millis(150), |cluster| disks(cluster) == 3)?);
    }
    assert!(spared >= 20, "{spared}");
    cluster.finish().map(drop)
}

#[test]
fn one_slow_disk_costs_a_busy_site_only_a_few_entries_two_milliseconds() -> Script {
    for slow in 0..3 {
        let [thrifty, eager] = [true, false].map(|is_thrifty| {
            let mut cluster = start_busy(is_thrifty)?;
            let roles = cluster.roles(TOP);
            cluster.inject(Fault::SlowDisk(roles[slow], millis(100)))?;
            let writes = write_steadily(&mut cluster, &roles, 600)?;
            // The slow node's own clients also wait for its store, by chance for tens of milliseconds. That would hide all else.
            let [own, others] = [true, false].map(|is_own| {
                let chosen = writes.iter().enumerate().filter(|(number, _)| (number % 3 == slow) == is_own);
                latencies(&mut cluster, &Vec::from_iter(chosen.map(|(_, write)| *write)))
            });
            let own = own?;
            let summary = [latencies(&mut cluster, &writes)?[300], own[100], own[199], others?[399]];
            cluster.finish().map(|_| summary)
        });
        let ([median, own, own_worst, worst], [eager_median, eager_own, eager_own_worst, eager_worst]) =
            (thrifty?, eager?);
        assert!(own_worst < eager_own_worst + millis(3), "slow {slow}: {own_worst:?} against {eager_own_worst:?}");
        assert!(own < eager_own + millis(3), "slow {slow}: {own:?} against {eager_own:?} at its own node");
        assert!(median < eager_median + millis(1), "slow {slow}: {median:?} against {eager_median:?}");
        assert!(worst < eager_worst + millis(3), "slow {slow}: {worst:?} against {eager_worst:?}");
    }
    Ok(())
}

/// The spare member has answered clients for entries that are not on its own disk.
#[test]
fn what_a_busy_site_has_answered_outlasts_a_power_cut_and_the_loss_of_any_disk() -> Script {
    for lost in 0..3 {
        let mut cluster = start_busy(true)?;
        let roles = cluster.roles(TOP);
        write_steadily(&mut cluster, &roles, 50 + 3 * lost)?;
        roles.into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.inject(Fault::Start(roles[lost], tidemark_simulator::Return::Empty))?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_busy_site_fails_over_at_once_whichever_follower_was_spared() -> Script {
    for spared in 1..3 {
        let mut cluster = start_busy(true)?;
        let roles = cluster.roles(TOP);
        for delay in [10, 0] {
            cluster.inject(Fault::SlowDisk(roles[spared], millis(delay)))?;
            write_steadily(&mut cluster, &roles[..1], 40)?;
        }
        cluster.inject(Fault::Kill(roles[0]))?;
        assert!(cluster.run_until(millis(20), |cluster| cluster.leader(TOP).is_some())?, "spared {spared}");
        cluster.finish()?;
    }
    Ok(())
}
