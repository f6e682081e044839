//! The restart rule when more is wrong than a minority of disks, and around graceful stops, at three and five nodes.

use std::sync::Arc;

use tidemark_base::{NodeId, Placement, Plan};
use tidemark_core::{Outcome, WriteKind};
use tidemark_simulator::{Fault, Harm, Mix, Op, Return, Simulation, Violation};

use crate::cluster::*;

/// The usual cluster, with `size` nodes at TOP. Returns them too, the leader first.
fn start_with_size(size: u8) -> Result<(Simulation, Vec<NodeId>), Violation> {
    start_resized(mix(), size)
}

fn start_resized(mut mix: Mix, size: u8) -> Result<(Simulation, Vec<NodeId>), Violation> {
    let mut spec = mix.plan.placement.spec().clone();
    spec.sites[0].1 = size;
    let Plan { round_trips, relays, lags, settings, .. } = &*mix.plan;
    mix.plan = Arc::new(Plan {
        addresses: Default::default(),
        placement: Placement::new(spec),
        round_trips: round_trips.clone(),
        relays: relays.clone(),
        lags: lags.clone(),
        stops: Vec::new(),
        settings: settings.clone(),
    });
    (mix.tuning.sizes.packet_bytes, mix.tuning.sizes.recent_bytes) = (200, 1 << 30);
    let mut cluster = start_with(mix)?;
    cluster.allow_majority_of_faults();
    let leader = cluster.leader(TOP).unwrap().member;
    Ok((cluster, (0..size).map(|step| NodeId { site: TOP, member: (leader + step) % size }).collect()))
}

fn restart(cluster: &mut Simulation, nodes: &[NodeId], disk: Return) -> Script {
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, disk)))
}

fn stop_gracefully(cluster: &mut Simulation, node: NodeId) -> Script {
    cluster.inject(Fault::HandOver(node))?;
    cluster.run_for(millis(200))?;
    cluster.inject(Fault::Stop(node))?;
    assert!(cluster.run_until(millis(500), |cluster| cluster.status(node).unwrap().has_stopped)?);
    cluster.inject(Fault::Kill(node))
}

fn can_write(cluster: &mut Simulation, node: NodeId) -> Result<bool, Violation> {
    cluster.run_for(millis(3000))?;
    Ok(matches!(cluster.write(node, vec![Op::put(cluster.place("notes", "TOP"), 200)])?, Outcome::Finished(_)))
}

#[track_caller]
fn expect_advice(cluster: &Simulation, node: NodeId, words: &str) {
    let advice = cluster.status(node).unwrap().advice;
    assert!(advice.as_ref().is_some_and(|advice| advice.contains(words)), "{node:?} says {advice:?}");
}

#[test]
fn a_half_filled_disk_is_a_witness_to_what_it_lacks() -> Script {
    for size in [3, 5] {
        let (mut cluster, nodes) = start_with_size(size)?;
        let (notes, (wrote, behind)) = (cluster.place("notes", "TOP"), nodes.split_at(nodes.len() / 2 + 1));
        let (leader, emptied) = (wrote[0], &wrote[1..]);
        behind.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
        (0..250).try_for_each(|key| cluster.commit(leader, notes, key).map(drop))?;
        let written = cluster.status(leader).unwrap().applied;

        // Every other node restarts and begins to copy the leader's log. None has all of it when that is damaged.
        behind.iter().try_for_each(|&node| cluster.inject(Fault::SlowDisk(node, millis(3000))))?;
        restart(&mut cluster, emptied, Return::Empty)?;
        behind.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        assert!(cluster.run_until(millis(3000), |cluster| cluster.status(emptied[0]).unwrap().log_last > 20)?);
        cluster.separate(vec![leader], nodes.clone())?;
        cluster.run_for(millis(500))?;
        assert!(nodes[1..].iter().all(|&node| cluster.status(node).unwrap().log_last < written));
        cluster.inject(Fault::Kill(leader))?;
        cluster.inject(Fault::Damage(leader, Harm::LogEntry))?;
        cluster.heal()?;

        assert!(!can_write(&mut cluster, behind[0])?);
        for &node in &nodes {
            expect_advice(&cluster, node, "were committed");
        }
        expect_advice(&cluster, leader, &cluster.placement().node_name(emptied[0]));
        // The simulator's operator mends the damaged log, and every row must then be there.
        cluster.finish()?;
    }
    Ok(())
}

#[cfg(debug_assertions)]
#[test]
fn that_script_catches_a_site_that_goes_on_from_a_half_filled_log() {
    let run = || std::panic::catch_unwind(a_half_filled_disk_is_a_witness_to_what_it_lacks);
    assert!(!matches!(tidemark_core::Mistake::TrustHalfFilledLog.plant(run), Ok(Ok(()))));
}

#[test]
fn a_member_that_stayed_up_with_every_write_heals_its_site_but_beside_empty_disks_only_when_told() -> Script {
    for size in [3, 5] {
        for disk in [Return::Empty, Return::Old, Return::Unreadable, Return::Foreign] {
            let (mut cluster, nodes) = start_with_size(size)?;
            let notes = cluster.place("notes", "TOP");
            nodes.iter().try_for_each(|&node| cluster.inject(Fault::BackUp(node)))?;
            cluster.commit(nodes[0], notes, 7)?;
            restart(&mut cluster, &nodes[1..], disk)?;
            // Old disks look sound, and the simulator gives foreign ones only to a minority.
            if matches!(disk, Return::Empty | Return::Unreadable) {
                assert!(!can_write(&mut cluster, nodes[1])?, "{size} nodes, {disk:?}");
                accept_loss(&mut cluster, nodes[1])?;
            }
            assert!(can_write(&mut cluster, nodes[1])?, "{size} nodes, {disk:?}");
            assert_eq!(keys(&cluster.scan(nodes[1], notes)), [7, 200]);
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_restarted_site_goes_on_although_the_disk_with_the_best_log_takes_no_write() -> Script {
    for size in [3, 5] {
        let (mut cluster, nodes) = start_with_size(size)?;
        let (notes, full) = (cluster.place("notes", "TOP"), nodes[0]);
        cluster.commit(full, notes, 7)?;
        cluster.separate(vec![full], nodes[1..].to_vec())?;
        cluster.run_for(millis(150))?;
        let last = |node| cluster.status(node).unwrap().log_last;
        assert!(nodes[1..].iter().all(|&node| last(node) < last(full)));
        nodes.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
        cluster.inject(Fault::Mend(vec![full], nodes[1..].to_vec()))?;
        cluster.inject(Fault::Mend(nodes[1..].to_vec(), vec![full]))?;
        cluster.inject(Fault::Quota(full, WriteKind::Log, true))?;
        nodes.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        assert!(can_write(&mut cluster, nodes[1])?, "{size} nodes");
        assert_eq!(keys(&cluster.scan(nodes[1], notes)), [7, 200]);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_restarted_node_does_not_wait_for_a_majority_that_needs_a_full_disk() -> Script {
    for (full, restarted) in [(1, 2), (1, 0), (0, 1)] {
        let (mut cluster, nodes) = start_with_size(3)?;
        cluster.inject(Fault::Quota(nodes[full], WriteKind::Log, true))?;
        cluster.run_for(millis(2000))?;
        restart(&mut cluster, &[nodes[restarted]], Return::Intact)?;
        assert!(can_write(&mut cluster, nodes[restarted])?, "full {full}, restarted {restarted}");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_restarted_node_does_not_wait_for_a_majority_that_needs_a_hung_disk() -> Script {
    for (hung, restarted, pause) in [(1, 2, 2000), (1, 0, 2000), (0, 1, 2000), (1, 2, 0), (1, 0, 0), (0, 1, 0)] {
        let (mut cluster, nodes) = start_with_size(3)?;
        cluster.inject(Fault::Hang(nodes[hung], WriteKind::Log, true))?;
        cluster.run_for(millis(pause))?;
        restart(&mut cluster, &[nodes[restarted]], Return::Intact)?;
        cluster.run_for(millis(4000))?;
        assert!(can_write(&mut cluster, nodes[restarted])?, "hung {hung}, restarted {restarted} after {pause} ms");
        cluster.finish()?;
    }
    Ok(())
}

/// The leader has entries that nobody else has, and that it cannot sync, when all the others restart.
#[test]
fn a_node_with_the_best_log_leads_again_although_its_disk_takes_no_write() -> Script {
    for (size, fault) in [3, 5].into_iter().flat_map(|size| [Fault::Quota, Fault::Hang].map(|fault| (size, fault))) {
        let (mut cluster, nodes) = start_with_size(size)?;
        let (notes, best, others) = (cluster.place("notes", "TOP"), nodes[0], &nodes[1..]);
        cluster.commit(best, notes, 7)?;
        others.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
        cluster.inject(fault(best, WriteKind::Log, true))?;
        cluster.run_for(millis(2000))?;
        others.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        let last = |node| cluster.status(node).unwrap().log_last;
        assert!(others.iter().all(|&node| last(node) < last(best)));
        cluster.run_for(millis(2000))?;
        assert!(can_write(&mut cluster, others[0])?, "{size} nodes, {:?}", fault(best, WriteKind::Log, true));
        assert_eq!(keys(&cluster.scan(others[0], notes)), [7, 200]);
        // Once its disk is well, its copy counts again.
        cluster.inject(fault(best, WriteKind::Log, false))?;
        others[1..].iter().take(others.len() / 2).try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
        assert!(can_write(&mut cluster, best)?);
        cluster.finish()?;
    }
    Ok(())
}

/// Otherwise the loss of a minority of the disks would let the site use that term again, for other entries.
#[test]
fn no_node_leads_in_a_term_that_only_a_minority_of_the_disks_has() -> Script {
    for size in [3, 5] {
        let (mut cluster, nodes) = start_with_size(size)?;
        let majority = nodes.len() / 2 + 1;
        // The last that is heard of these is that they cannot vote.
        for &node in &nodes[majority..] {
            cluster.inject(Fault::Hang(node, WriteKind::Log, true))?;
            restart(&mut cluster, &[node], Return::Intact)?;
            cluster.run_for(millis(200))?;
            cluster.inject(Fault::Kill(node))?;
            cluster.inject(Fault::Hang(node, WriteKind::Log, false))?;
        }
        cluster.inject(Fault::Quota(nodes[0], WriteKind::Log, true))?;
        let is_unsaved = |it: &Simulation| {
            let term = it.leader(TOP).map_or(0, |leader| it.status(leader).unwrap().term);
            nodes.iter().filter(|&&node| it.log_state(node).hard_state.term.0 >= term).count() < majority
        };
        assert!(!cluster.run_until(millis(10_000), is_unsaved)?, "{size} nodes");
        nodes[majority..].iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        cluster.run_for(millis(2000))?;
        assert!(can_write(&mut cluster, nodes[1])?, "{size} nodes");
        cluster.finish()?;
    }
    Ok(())
}

/// Returns just as the first node has won an election, with entries that nobody else has and that it cannot sync.
fn elect_with_unsynced_log(size: u8) -> Result<(Simulation, Vec<NodeId>), Violation> {
    let (mut cluster, nodes) = start_with_size(size)?;
    let (best, others) = (nodes[0], &nodes[1..]);
    cluster.commit(best, cluster.place("notes", "TOP"), 7)?;
    cluster.inject(Fault::BackUp(best))?;
    others.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
    cluster.inject(Fault::Hang(best, WriteKind::Log, true))?;
    cluster.run_for(millis(4000))?;
    others.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    assert!(cluster.leader(TOP).is_none() && cluster.run_until(millis(5000), |it| it.leader(TOP) == Some(best))?);
    assert!(cluster.log_state(best).last.index.0 + 1 < cluster.status(best).unwrap().log_last);
    Ok((cluster, nodes))
}

#[test]
fn a_leader_that_won_with_an_unsynced_log_may_lose_power_at_any_moment() -> Script {
    for (size, delay) in [3, 5].into_iter().flat_map(|size| [0, 1, 2, 5, 20, 100, 400].map(|delay| (size, delay))) {
        let (mut cluster, nodes) = elect_with_unsynced_log(size)?;
        let notes = cluster.place("notes", "TOP");
        // Whom it still reaches are a majority only if it counts itself.
        if delay % 2 == 0 {
            cluster.separate(nodes[..=nodes.len() / 2].to_vec(), nodes[nodes.len() / 2 + 1..].to_vec())?;
        }
        let write = cluster.submit(nodes[0], vec![Op::put(notes, 8)])?;
        cluster.run_for(millis(delay))?;
        assert!(delay % 2 == 1 || !matches!(cluster.outcome(write), Some(Outcome::Finished(_))));
        cluster.inject(Fault::Crash(nodes[0]))?;
        cluster.inject(Fault::Hang(nodes[0], WriteKind::Log, false))?;
        restart(&mut cluster, &nodes[..2], Return::Intact)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_node_that_hangs_while_it_copies_the_best_log_leads_when_nobody_else_has_that() -> Script {
    let (mut cluster, nodes) = elect_with_unsynced_log(3)?;
    let [first, copier, third] = [nodes[0], nodes[1], nodes[2]];
    let last = |cluster: &Simulation, node| cluster.status(node).unwrap().log_last;
    cluster.separate(vec![first], vec![third])?;
    let before = last(&cluster, copier).max(last(&cluster, third));
    assert!(cluster.run_until(millis(1000), |cluster| last(cluster, copier) > before)?);
    cluster.inject(Fault::Hang(copier, WriteKind::Log, true))?;
    cluster.inject(Fault::Crash(first))?;
    cluster.inject(Fault::Hang(first, WriteKind::Log, false))?;
    cluster.roll_back(first);
    cluster.inject(Fault::Start(first, Return::Intact))?;
    cluster.inject(Fault::Mend(vec![first], vec![third]))?;
    cluster.inject(Fault::Mend(vec![third], vec![first]))?;
    cluster.run_for(millis(1000))?;
    assert!(last(&cluster, copier) > last(&cluster, first).max(last(&cluster, third)));
    assert!(!cluster.status(copier).unwrap().voter);
    cluster.run_for(millis(4000))?;
    assert!(can_write(&mut cluster, third)?);
    assert_eq!(keys(&cluster.scan(third, cluster.place("notes", "TOP"))), [7, 200]);
    cluster.finish().map(drop)
}

#[test]
fn a_node_whose_log_hangs_as_it_takes_a_snapshot_leads_when_nobody_else_has_that() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.flush_bytes, mix.tuning.sizes.log_bytes_max) = (1, 2000);
    let (mut cluster, nodes) = start_resized(mix, 3)?;
    let (notes, hung, others) = (cluster.place("notes", "TOP"), nodes[2], &nodes[..2]);
    let last = |cluster: &Simulation, node| cluster.status(node).unwrap().log_last;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.separate(vec![hung], others.to_vec())?;
    others.iter().try_for_each(|&node| cluster.inject(Fault::BackUp(node)))?;
    (0..100).try_for_each(|key| cluster.commit(nodes[0], notes, key).map(drop))?;
    cluster.run_for(millis(1000))?;
    // Nothing may be committed after the snapshot, or the site would rightly wait for that. A trim shows a save.
    let first = cluster.status(nodes[0]).unwrap().log_first;
    assert!(cluster.run_until(millis(5000), |cluster| cluster.status(nodes[0]).unwrap().log_first > first)?);
    cluster.inject(Fault::Kill(nodes[1]))?;
    let written = cluster.status(nodes[0]).unwrap().applied;
    cluster.inject(Fault::Mend(vec![hung], others.to_vec()))?;
    cluster.inject(Fault::Mend(others.to_vec(), vec![hung]))?;
    let before = last(&cluster, hung);
    assert!(cluster.run_until(millis(3000), |cluster| last(cluster, hung) > before)?);
    cluster.inject(Fault::Hang(hung, WriteKind::Log, true))?;
    cluster.run_for(millis(500))?;
    assert_eq!(cluster.log_state(hung).last.index.0, before);
    assert!(last(&cluster, hung) >= written && cluster.status(hung).unwrap().log_first > written);
    put_disks_back(&mut cluster, others)?;
    cluster.run_for(millis(5000))?;
    assert!(can_write(&mut cluster, nodes[0])?);
    assert_eq!(keys(&cluster.scan(nodes[0], notes)).len(), 101);
    cluster.finish().map(drop)
}

#[test]
fn a_stale_member_beside_emptied_disks_waits_until_they_are_put_back() -> Script {
    for (size, stays_up) in [(3, false), (3, true), (5, false), (5, true)] {
        let (mut cluster, nodes) = start_with_size(size)?;
        let (notes, (wrote, stale)) = (cluster.place("notes", "TOP"), nodes.split_at(nodes.len() / 2 + 1));
        write_and_remove_disks(&mut cluster, wrote, stale)?;
        restart(&mut cluster, if stays_up { &[] } else { stale }, Return::Intact)?;
        assert!(!can_write(&mut cluster, stale[0])?, "{size} nodes");
        nodes.iter().for_each(|&node| expect_advice(&cluster, node, "are new, emptied or lost"));
        put_disks_back(&mut cluster, wrote)?;
        assert!(can_write(&mut cluster, stale[0])?);
        assert_eq!(keys(&cluster.scan(stale[0], notes)), [7, 200]);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn disks_that_come_back_after_their_loss_was_accepted_never_join_and_say_why() -> Script {
    for returning in [1, 2] {
        let (mut cluster, nodes) = start_with_size(3)?;
        let (notes, (wrote, stale)) = (cluster.place("notes", "TOP"), nodes.split_at(2));
        // Or the other sites, which have had more of its stream, would stop it.
        cluster.separate(members(TOP), everyone_but(TOP))?;
        write_and_remove_disks(&mut cluster, wrote, stale)?;
        cluster.excuse_lost_entries(TOP);
        cluster.run_for(millis(1000))?;
        accept_loss(&mut cluster, stale[0])?;
        assert!(can_write(&mut cluster, stale[0])?);

        put_disks_back(&mut cluster, &wrote[..returning])?;
        assert_eq!(can_write(&mut cluster, stale[0])?, returning == 1);
        for &node in &wrote[..returning] {
            expect_advice(&cluster, node, "has since gone on without");
            assert!(cluster.is_silent(node, notes) && !cluster.status(node).unwrap().voter);
        }
    }
    Ok(())
}

#[test]
fn a_holder_that_has_gone_back_gets_again_what_it_had_confirmed() -> Script {
    for (trimming_ms, has_new_leader) in [(500, false), (20_000, false), (20_000, true)] {
        let mut cluster = crate::cluster::start()?;
        let (berths, writer, holders) = (cluster.place("berths", "MIDDLE"), members(MIDDLE)[0], members(LOW));
        (1..=2).try_for_each(|key| cluster.commit(writer, berths, key).map(drop))?;
        cluster.run_for(millis(1000))?;
        holders.iter().try_for_each(|&node| cluster.inject(Fault::BackUp(node)))?;
        cluster.write(writer, vec![Op::Delete(berths, 1), Op::put(berths, 3)])?;
        cluster.run_for(millis(trimming_ms))?;
        cluster.excuse_lost_entries(LOW);
        put_disks_back(&mut cluster, &holders)?;
        if has_new_leader {
            cluster.inject(Fault::HandOver(cluster.roles(MIDDLE)[0]))?;
        }
        cluster.run_for(millis(10_000))?;
        cluster.commit(cluster.roles(MIDDLE)[0], berths, 4)?;
        cluster.run_for(millis(3000))?;
        assert_eq!(keys(&cluster.scan(holders[0], berths)), [2, 3, 4], "{trimming_ms} ms, {has_new_leader}");
    }
    Ok(())
}

#[test]
fn a_site_that_has_gone_back_and_used_its_streams_numbers_again_stops_before_a_holder_takes_them() -> Script {
    let (mut cluster, nodes) = start_with_size(1)?;
    let (berths, node) = (cluster.place("berths", "TOP"), nodes[0]);
    cluster.inject(Fault::BackUp(node))?;
    cluster.commit(node, berths, 1)?;
    cluster.run_for(millis(1000))?;
    cluster.separate(nodes.clone(), everyone_but(TOP))?;
    cluster.excuse_lost_entries(TOP);
    put_disks_back(&mut cluster, &nodes)?;
    cluster.inject(Fault::Clear(node))?;
    cluster.run_for(millis(3000))?;
    (10..20).try_for_each(|key| cluster.commit(node, berths, key).map(drop))?;
    cluster.heal()?;
    let stop = cluster.run_for(millis(3000)).expect_err("the site stops");
    assert!(format!("{stop:?}").contains("has later data from this site"), "{stop:?}");
    for holder in [MIDDLE, LOW] {
        assert_eq!(keys(&cluster.scan(members(holder)[0], berths)), [1]);
    }
    Ok(())
}

/// Only `wrote` get row 7. They then start on empty disks.
fn write_and_remove_disks(cluster: &mut Simulation, wrote: &[NodeId], stale: &[NodeId]) -> Script {
    cluster.separate(stale.to_vec(), wrote.to_vec())?;
    cluster.commit(wrote[0], cluster.place("notes", "TOP"), 7)?;
    for &node in wrote {
        cluster.inject(Fault::Kill(node))?;
        cluster.inject(Fault::BackUp(node))?;
        cluster.remove_disk(node);
    }
    cluster.inject(Fault::Mend(stale.to_vec(), wrote.to_vec()))?;
    cluster.inject(Fault::Mend(wrote.to_vec(), stale.to_vec()))?;
    wrote.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))
}

fn put_disks_back(cluster: &mut Simulation, nodes: &[NodeId]) -> Script {
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
    nodes.iter().for_each(|&node| cluster.roll_back(node));
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))
}

#[track_caller]
fn accept_loss(cluster: &mut Simulation, node: NodeId) -> Script {
    let advice = cluster.status(node).unwrap().advice.expect("the site says why it waits");
    let term = advice.split_once("--accept-loss ").expect(&advice).1.parse().unwrap();
    cluster.inject(Fault::AcceptLoss(node, tidemark_core::Term(term)))?;
    restart(cluster, &[node], Return::Intact)
}

#[test]
fn a_node_that_was_cut_off_does_not_conclude_from_old_reports_that_data_was_lost() -> Script {
    // Reports that are only a moment old still count as those of members within reach.
    [0, 3000].into_iter().try_for_each(hear_old_reports)
}

fn hear_old_reports(age_ms: u64) -> Script {
    let (mut cluster, nodes) = start_with_size(5)?;
    let [leader, emptied, cut_off] = [nodes[0], nodes[1], nodes[2]];
    // One damaged node hears that another is empty, and then hears nothing while that one catches up.
    cluster.separate(vec![leader], vec![emptied, cut_off])?;
    restart(&mut cluster, &[emptied], Return::Empty)?;
    restart(&mut cluster, &[cut_off], Return::Unreadable)?;
    cluster.run_for(millis(200))?;
    cluster.separate(vec![cut_off], vec![emptied, nodes[3], nodes[4]])?;
    cluster.inject(Fault::Mend(vec![leader], vec![emptied]))?;
    cluster.inject(Fault::Mend(vec![emptied], vec![leader]))?;
    assert!(cluster.run_until(millis(3000), |cluster| cluster.log_state(emptied).recovery.is_complete)?);
    cluster.run_for(millis(age_ms))?;

    // Two disks of five are now bad, and never more.
    restart(&mut cluster, &[leader], Return::Unreadable)?;
    cluster.inject(Fault::Mend(vec![leader], vec![cut_off]))?;
    cluster.inject(Fault::Mend(vec![cut_off], vec![leader]))?;
    cluster.run_for(millis(200))?;
    cluster.heal()?;
    cluster.settle()?;
    assert!(nodes.iter().all(|&node| cluster.log_state(node).recovery.abandoned.is_none()));
    cluster.finish().map(drop)
}

#[test]
fn a_disk_from_an_earlier_cluster_is_set_aside_and_kept() -> Script {
    for (size, restarts_all) in [(3, false), (3, true), (5, false), (5, true)] {
        let (mut cluster, nodes) = start_with_size(size)?;
        let (notes, (sound, foreign)) = (cluster.place("notes", "TOP"), nodes.split_at(nodes.len() / 2 + 1));
        cluster.commit(nodes[0], notes, 7)?;
        restart(&mut cluster, if restarts_all { sound } else { &[] }, Return::Intact)?;
        restart(&mut cluster, foreign, Return::Foreign)?;
        assert!(can_write(&mut cluster, foreign[0])?);
        assert_eq!(keys(&cluster.scan(foreign[0], notes)), [7, 200]);
        assert!(cluster.status(foreign[0]).unwrap().storage.set_aside);
        cluster.finish()?;
    }
    Ok(())
}

/// The two sound disks could as well be a later cluster's, put beside what is left of this one's.
#[test]
fn half_of_a_site_waits_for_an_operator_beside_a_folder_that_nobody_remembers_to_be_foreign() -> Script {
    let (mut cluster, nodes) = start_with_size(4)?;
    restart(&mut cluster, &nodes[1..2], Return::Foreign)?;
    cluster.settle()?;
    let notes = cluster.place("notes", "TOP");
    cluster.commit(nodes[0], notes, 7)?;
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
    for (member, disk) in [(2, Return::Empty), (1, Return::Unreadable), (0, Return::Intact), (3, Return::Intact)] {
        cluster.inject(Fault::Start(nodes[member], disk))?;
    }
    assert!(!can_write(&mut cluster, nodes[0])?);
    expect_advice(&cluster, nodes[0], "data from different clusters");
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_has_lost_every_disk_does_not_serve() -> Script {
    for (site, name) in [(TOP, "TOP"), (MIDDLE, "MIDDLE"), (LOW, "LOW")] {
        let mut cluster = start()?;
        let notes = cluster.place("notes", name);
        cluster.commit(members(TOP)[0], cluster.place("berths", "TOP"), 0)?;
        cluster.run_for(millis(2000))?;
        cluster.separate(members(site), everyone_but(site))?;
        cluster.lose_every_disk(site)?;
        for words in ["once every other site has confirmed", "remembers that it had data"] {
            cluster.run_for(millis(5000))?;
            assert!(members(site).into_iter().all(|node| cluster.is_silent(node, notes)));
            expect_advice(&cluster, cluster.roles(site)[0], words);
            cluster.heal()?;
        }
    }
    Ok(())
}

#[test]
fn a_graceful_stop_lets_only_that_disk_vote_beside_a_dead_node() -> Script {
    for (role, dies_first) in [(0, true), (0, false), (1, true), (1, false)] {
        for disk in [Return::Intact, Return::Old, Return::Torn, Return::Empty, Return::Foreign] {
            let (mut cluster, nodes) = start_with_size(3)?;
            let (notes, stopped) = (cluster.place("notes", "TOP"), nodes[role]);
            cluster.inject(Fault::BackUp(stopped))?;
            cluster.run_for(millis(1500))?;
            if dies_first {
                cluster.inject(Fault::Kill(nodes[2]))?;
                cluster.run_for(millis(500))?;
            }
            cluster.commit(stopped, notes, 7)?;
            stop_gracefully(&mut cluster, stopped)?;
            let keeper = cluster.leader(TOP).unwrap();
            let dead = *nodes.iter().find(|&&node| node != keeper && node != stopped).unwrap();
            cluster.inject(Fault::Kill(dead))?;
            let log_before = cluster.log_state(stopped);
            cluster.inject(Fault::Start(stopped, disk))?;
            // An old disk may have only an old store, which its log brings up to date.
            let is_same = cluster.log_state(stopped) == log_before;
            assert!(is_same || disk != Return::Intact);
            assert_eq!(can_write(&mut cluster, keeper)?, is_same, "role {role}, {disk:?}");
            assert_eq!(cluster.status(stopped).unwrap().voter, is_same);
            cluster.finish()?;
        }
    }
    Ok(())
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "role ")]
fn that_script_catches_a_node_that_trusts_any_disk_after_a_graceful_stop() {
    tidemark_core::Mistake::TrustAnyDiskAfterStop
        .plant(a_graceful_stop_lets_only_that_disk_vote_beside_a_dead_node)
        .unwrap();
}

/// The stopped node starts, helps to commit a write that the keeper lacks, and is then rolled back to the stop.
/// Returns whether it votes after that, beside the keeper alone.
fn votes_after_a_second_start(keeper_hears_first_start: bool) -> Result<bool, Violation> {
    let (mut cluster, nodes) = start_with_size(3)?;
    let (notes, [keeper, stopped, third]) = (cluster.place("notes", "TOP"), [nodes[0], nodes[1], nodes[2]]);
    stop_gracefully(&mut cluster, stopped)?;
    cluster.inject(Fault::BackUp(stopped))?;
    if !keeper_hears_first_start {
        // The third must lead, to admit a node that the keeper cannot hear.
        cluster.separate(vec![keeper], vec![stopped])?;
        cluster.inject(Fault::HandOver(keeper))?;
    }
    cluster.inject(Fault::Start(stopped, Return::Intact))?;
    assert!(cluster.run_until(millis(3000), |cluster| cluster.status(stopped).unwrap().serving)?);
    cluster.separate(vec![keeper], vec![third, stopped])?;
    cluster.run_for(millis(2000))?;
    cluster.commit(third, notes, 7)?;

    cluster.inject(Fault::Pause(third))?;
    cluster.inject(Fault::Kill(stopped))?;
    cluster.roll_back(stopped);
    for _ in 0..2 {
        cluster.inject(Fault::Mend(vec![keeper], vec![stopped]))?;
        cluster.inject(Fault::Mend(vec![stopped], vec![keeper]))?;
    }
    cluster.inject(Fault::Start(stopped, Return::Intact))?;
    let votes = cluster.run_until(millis(3000), |cluster| cluster.status(stopped).unwrap().voter)?;
    if !votes {
        cluster.finish()?;
    }
    Ok(votes)
}

#[test]
fn a_graceful_stop_vouches_for_one_start_only() -> Script {
    for keeper_hears_first_start in [true, false] {
        assert!(!votes_after_a_second_start(keeper_hears_first_start)?);
        #[cfg(debug_assertions)]
        assert!(tidemark_core::Mistake::VouchTwice.plant(|| votes_after_a_second_start(keeper_hears_first_start))?);
    }
    Ok(())
}

#[test]
fn a_graceful_stop_is_not_vouched_for_in_a_site_of_five() -> Script {
    let (mut cluster, nodes) = start_with_size(5)?;
    stop_gracefully(&mut cluster, nodes[1])?;
    nodes[3..].iter().try_for_each(|&node| cluster.inject(Fault::Kill(node)))?;
    cluster.inject(Fault::Start(nodes[1], Return::Intact))?;
    assert!(!can_write(&mut cluster, nodes[0])?);
    expect_advice(&cluster, nodes[1], "waits to hear from");
    cluster.finish().map(drop)
}

#[test]
fn a_site_whose_keeper_has_crashed_goes_on_beside_a_disk_with_no_room_for_any_write() -> Script {
    let (mut cluster, nodes) = start_with_size(3)?;
    let [keeper, stopped, third] = nodes[..] else { unreachable!() };
    cluster.commit(keeper, cluster.place("notes", "TOP"), 7)?;
    stop_gracefully(&mut cluster, stopped)?;
    cluster.inject(Fault::Kill(keeper))?;
    let fill = |is_full| [Fault::DiskFull(stopped, is_full), Fault::Quota(stopped, WriteKind::Log, is_full)];
    fill(true).into_iter().try_for_each(|fault| cluster.inject(fault))?;
    [stopped, keeper].into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    assert!(can_write(&mut cluster, third)?);
    assert_eq!(cluster.log_state(stopped).recovery.keeper, None);
    fill(false).into_iter().try_for_each(|fault| cluster.inject(fault))?;
    cluster.finish().map(drop)
}
