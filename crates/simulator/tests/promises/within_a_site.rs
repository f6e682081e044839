//! What is promised when a site's own nodes and disks fail.

use std::cell::RefCell;
use std::rc::Rc;

use tidemark_base::FencePolicy;
use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Fault, Mix, Op, Path, Return};

use crate::cluster::*;

#[test]
fn writes_are_back_within_a_second_of_a_leader_being_killed() -> Script {
    for (site, name, table) in [(TOP, "TOP", "berths"), (LOW, "LOW", "slots")] {
        let mut cluster = start()?;
        let [leader, follower, _] = cluster.roles(site);
        cluster.inject(Fault::Kill(leader))?;
        cluster.run_for(millis(750))?;
        cluster.commit(follower, cluster.place(table, name), 0)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_write_that_starts_500_ms_after_its_node_loses_the_majority_is_refused() -> Script {
    for (role, outward) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut cluster = start()?;
        let (notes, mut others) = (cluster.place("notes", "TOP"), cluster.roles(TOP).to_vec());
        let node = others.remove(role);
        cluster.commit(node, notes, 0)?;
        cluster.inject(if outward { Fault::Cut(vec![node], others) } else { Fault::Cut(others, vec![node]) })?;
        cluster.run_for(millis(500))?;
        for _ in 0..4 {
            let outcome = cluster.write(node, vec![Op::put(notes, 1)])?;
            assert_eq!(outcome, Outcome::Refused(Refusal::Unreachable(TOP)), "role {role}, outward {outward}");
            assert_eq!(keys(&cluster.scan(node, notes)), [0]);
            cluster.run_for(millis(300))?;
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_follower_that_hears_its_leader_but_falls_far_behind_its_log_takes_no_writes() -> Script {
    let mut cluster = start()?;
    let (notes, [_, follower, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.withhold_entries_after(follower, 0);
    cluster.run_for(millis(200))?;
    assert_eq!(cluster.write(follower, vec![Op::put(notes, 0)])?, Outcome::Unknown);
    assert_eq!(cluster.write(follower, vec![Op::put(notes, 1)])?, Outcome::Refused(Refusal::Unreachable(TOP)));
    cluster.tap(|_, _, _| {});
    cluster.commit(follower, notes, 2)?;
    assert_eq!(keys(&cluster.scan(follower, notes)), [0, 2]);
    cluster.finish().map(drop)
}

#[test]
fn old_heartbeats_of_a_leader_that_has_stepped_down_do_not_put_off_the_election() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, followers @ ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::Cut(followers.to_vec(), vec![leader]))?;
    let sent = Rc::new(RefCell::new(Vec::new()));
    let tapped = sent.clone();
    cluster.tap(move |from, to, message| {
        let is_raft = from == leader && format!("{message:?}").contains("RaftMessage");
        tapped.borrow_mut().extend(is_raft.then(|| (to, message.clone())));
    });
    assert!(cluster.run_until(millis(2000), |cluster| cluster.leader(TOP).is_none())?);
    cluster.tap(|_, _, _| {});
    cluster.heal()?;
    for _ in 0..15 {
        sent.borrow().iter().rev().take(10).for_each(|(to, message)| cluster.deliver(leader, *to, message.clone()));
        cluster.run_for(millis(100))?;
    }
    assert!(cluster.leader(TOP).is_some());
    cluster.commit(followers[0], notes, 0)?;
    cluster.finish().map(drop)
}

/// Every run checks the size of each entry as it is logged.
#[test]
fn no_entry_overflows_with_refusals_or_with_marks() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.entry_bytes, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.piece_bytes) = (300, 200, 500);
    mix.tuning.timeouts.election = millis(30_000);
    let mut cluster = start_with(mix)?;
    let (slots, [leader, ..]) = (cluster.place("slots", "LOW"), cluster.roles(LOW));
    cluster.separate(members(TOP), members(LOW))?;
    (0..250).try_for_each(|key| cluster.submit(leader, vec![Op::put(slots, key)]).map(drop))?;
    cluster.run_for(millis(1000))?;
    cluster.heal()?;
    cluster.settle()?;
    // A leader that wakes from a pause can propose nothing until its members have answered.
    cluster.inject(Fault::Pause(leader))?;
    cluster.run_for(millis(15_000))?;
    cluster.finish().map(drop)
}

#[test]
fn no_entry_overflows_with_the_lifts_of_transactions_that_end_together() -> Script {
    let mut plan = plan();
    plan.settings.fences = FencePolicy::Own;
    let mut mix = Mix::quiet(plan);
    (mix.tuning.sizes.entry_bytes, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.piece_bytes) = (100, 100, 300);
    let mut cluster = start_with(mix)?;
    let (slots, [leader, ..]) = (cluster.place("slots", "LOW"), cluster.roles(LOW));
    cluster.separate(members(TOP), members(LOW))?;
    (0..250).try_for_each(|key| cluster.submit(leader, vec![Op::put(slots, key)]).map(drop))?;
    cluster.run_for(millis(1000))?;
    cluster.finish().map(drop)
}

#[test]
fn a_follower_catches_up_quickly_on_a_link_that_reorders() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.packet_bytes, mix.sync_time) = (20, millis(15));
    (mix.weather.reorders, mix.weather.jitter) = (true, millis(8));
    let mut cluster = start_with(mix)?;
    let (notes, [leader, ahead, behind]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.separate(vec![behind], vec![leader, ahead])?;
    (0..250).try_for_each(|key| cluster.commit(leader, notes, key).map(drop))?;
    cluster.inject(Fault::Mend(vec![behind], vec![leader, ahead]))?;
    cluster.inject(Fault::Mend(vec![leader, ahead], vec![behind]))?;
    cluster.run_for(millis(200))?;
    cluster.inject(Fault::Kill(ahead))?;
    let began = cluster.now();
    cluster.commit(leader, notes, 0)?;
    assert!(cluster.now() - began < millis(1000), "the site could not commit for {:?}", cluster.now() - began);
    cluster.finish().map(drop)
}

#[test]
fn a_paused_old_leader_commits_nothing_and_reuses_no_position() -> Script {
    let mut cluster = start()?;
    let (berths, [old, follower, _]) = (cluster.place("berths", "TOP"), cluster.roles(TOP));
    cluster.submit(old, vec![Op::put(berths, 0)])?;
    cluster.inject(Fault::Pause(old))?;
    let late = cluster.submit(old, vec![Op::put(berths, 0)])?;
    cluster.run_for(millis(2000))?;
    cluster.commit(follower, berths, 0)?;
    cluster.separate(vec![old], members(TOP))?;
    cluster.inject(Fault::Resume(old))?;
    assert!(!matches!(cluster.await_outcome(late)?, Outcome::Finished(_)));
    assert!(cluster.scan(old, berths).lag >= millis(2000));
    cluster.finish().map(drop)
}

#[test]
fn nothing_acknowledged_is_lost_when_every_node_loses_power() -> Script {
    let mut cluster = start()?;
    let slots = cluster.place("slots", "LOW");
    for key in 0..5 {
        cluster.commit(members(LOW)[0], slots, key)?;
        cluster.nodes().into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.heal()?;
        cluster.settle()?;
        cluster.run_for(millis(1000))?;
        assert_eq!(keys(&cluster.scan(members(TOP)[0], slots)), Vec::from_iter(0..=key));
    }
    cluster.finish().map(drop)
}

#[test]
fn a_bad_disk_does_not_elect_a_node_that_missed_the_last_writes() -> Script {
    for disk in [Return::Empty, Return::Old] {
        let mut cluster = start()?;
        let (notes, [leader, forgetful, behind]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.inject(Fault::BackUp(forgetful))?;
        cluster.separate(vec![leader], vec![behind])?;
        cluster.commit(leader, notes, 7)?;
        cluster.inject(Fault::Pause(leader))?;
        cluster.inject(Fault::Crash(forgetful))?;
        cluster.inject(Fault::Start(forgetful, disk))?;
        cluster.run_for(millis(5000))?;
        assert!(cluster.is_silent(forgetful, notes) && !cluster.status(forgetful).unwrap().voter);
        assert!(matches!(cluster.write(behind, vec![Op::put(notes, 8)])?, Outcome::Refused(_)));

        cluster.heal()?;
        cluster.settle()?;
        assert_eq!(keys(&cluster.scan(forgetful, notes)), [7]);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_deposed_leader_cannot_vouch_for_a_bad_disk() -> Script {
    for disk in [Return::Empty, Return::Old] {
        let mut cluster = start()?;
        let (notes, [deposed, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::BackUp(node)))?;
        cluster.separate(vec![deposed], members(TOP))?;
        cluster.inject(Fault::Pause(deposed))?;
        cluster.run_for(millis(2000))?;
        let leader = cluster.leader(TOP).unwrap();
        let forgetful = members(TOP).into_iter().find(|node| ![leader, deposed].contains(node)).unwrap();
        cluster.commit(leader, notes, 7)?;

        cluster.inject(Fault::Pause(leader))?;
        cluster.inject(Fault::Crash(forgetful))?;
        cluster.inject(Fault::Start(forgetful, disk))?;
        cluster.inject(Fault::Mend(vec![deposed], vec![forgetful]))?;
        cluster.inject(Fault::Mend(vec![forgetful], vec![deposed]))?;
        cluster.inject(Fault::Resume(deposed))?;
        assert!(!matches!(cluster.write(deposed, vec![Op::put(notes, 8)])?, Outcome::Finished(_)));
        cluster.run_for(millis(5000))?;
        assert!(cluster.is_silent(forgetful, notes) && !cluster.status(forgetful).unwrap().voter);

        cluster.heal()?;
        cluster.settle()?;
        assert_eq!(keys(&cluster.scan(forgetful, notes)), [7]);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_empty_node_copies_a_store_while_its_site_goes_on() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.flush_bytes, mix.tuning.sizes.log_bytes_max) = (2000, 2000);
    let mut cluster = start_with(mix)?;
    let (notes, [leader, emptied, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    for key in 0..250 {
        match key {
            20 => cluster.inject(Fault::Kill(emptied))?,
            100 => cluster.inject(Fault::Start(emptied, Return::Empty))?,
            _ => cluster.run_for(millis(20))?,
        }
        cluster.commit(leader, notes, key)?;
    }
    assert!(cluster.coverage().count(Path::StoreCopied) > 0);
    assert!(keys(&cluster.scan(emptied, notes)).len() >= 249);
    cluster.finish().map(drop)
}

#[test]
fn a_full_disk_refuses_writes_until_space_is_freed() -> Script {
    let mut cluster = start()?;
    let (notes, node) = (cluster.place("notes", "TOP"), members(TOP)[0]);
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::DiskFull(node, true)))?;
    assert_eq!(cluster.write(node, vec![Op::put(notes, 0)])?, Outcome::Refused(Refusal::DiskFull));
    cluster.heal()?;
    cluster.run_for(millis(100))?;
    cluster.commit(node, notes, 1)?;
    assert_eq!(keys(&cluster.scan(node, notes)), [1]);
    cluster.finish().map(drop)
}

#[test]
fn a_site_takes_writes_for_as_long_as_a_majority_of_its_disks_have_room() -> Script {
    let mut cluster = start()?;
    let (notes, [first, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::DiskFull(first, true))?;
    cluster.run_for(millis(500))?;
    let [second, followers @ ..] = cluster.roles(TOP);
    cluster.commit(second, notes, 0)?;
    followers.into_iter().try_for_each(|node| cluster.inject(Fault::DiskFull(node, true)))?;
    cluster.run_for(millis(500))?;
    assert_eq!(cluster.write(second, vec![Op::put(notes, 1)])?, Outcome::Refused(Refusal::DiskFull));
    cluster.finish().map(drop)
}

#[test]
fn a_restarted_majority_waits_for_the_last_member_unless_it_is_declared_lost() -> Script {
    let mut cluster = start()?;
    let (notes, [lost, one, other]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.commit(lost, notes, 7)?;
    for is_declared in [false, true] {
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        if is_declared {
            cluster.inject(Fault::DeclareLost(lost))?;
        }
        [one, other].into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        cluster.run_for(millis(5000))?;
        assert_eq!(cluster.is_silent(one, notes), !is_declared);
    }
    cluster.commit(one, notes, 8)?;
    assert_eq!(keys(&cluster.scan(one, notes)), [7, 8]);
    cluster.finish().map(drop)
}

#[test]
fn a_rolling_restart_fails_no_write_sent_to_a_node_that_stays() -> Script {
    for (site, name, table) in [(TOP, "TOP", "berths"), (LOW, "LOW", "slots")] {
        let mut cluster = start()?;
        let mut sent = Vec::new();
        for _ in 0..3 {
            let [leaving, staying, _] = cluster.roles(site);
            for key in 0..100 {
                match key {
                    20 => cluster.inject(Fault::HandOver(leaving))?,
                    30 => cluster.inject(Fault::Kill(leaving))?,
                    50 => cluster.inject(Fault::Start(leaving, Return::Intact))?,
                    _ => cluster.run_for(millis(20))?,
                }
                sent.push(cluster.submit(staying, vec![Op::put(cluster.place(table, name), key)])?);
            }
        }
        for id in sent {
            let outcome = cluster.await_outcome(id)?;
            assert!(matches!(outcome, Outcome::Finished(_)), "T{id} at {name}: {outcome:?}");
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_answer_waits_for_a_majority_of_disks_and_not_for_any_one_of_them() -> Script {
    for (slow, client) in [(0, 0), (0, 1), (1, 1)] {
        let mut cluster = start()?;
        let (notes, roles) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.inject(Fault::SlowDisk(roles[slow], millis(300)))?;
        let began = cluster.now();
        (0..5).try_for_each(|key| cluster.commit(roles[client], notes, key).map(drop))?;
        assert!(cluster.now() - began < millis(300), "slow {slow}, client {client}: {:?}", cluster.now() - began);

        // What it answered is on the other two.
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.heal()?;
        cluster.settle()?;
        assert_eq!(keys(&cluster.scan(roles[slow], notes)), [0, 1, 2, 3, 4]);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_whose_disk_hangs_lets_another_lead() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, follower, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::SlowDisk(leader, millis(6000)))?;
    for key in 0..10 {
        cluster.commit(follower, notes, key)?;
        cluster.run_for(millis(200))?;
    }
    assert_ne!(cluster.roles(TOP)[0], leader);
    cluster.finish().map(drop)
}

#[test]
fn a_follower_whose_disk_hangs_refuses_writes_instead_of_keeping_them_waiting() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, follower, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::SlowDisk(follower, millis(8000)))?;
    cluster.run_for(millis(2500))?;
    assert_eq!(cluster.write(follower, vec![Op::put(notes, 0)])?, Outcome::Refused(Refusal::Unreachable(TOP)));
    cluster.commit(leader, notes, 1)?;
    cluster.finish().map(drop)
}

#[test]
fn a_site_whose_disks_are_all_slow_keeps_its_leader() -> Script {
    let mut cluster = start()?;
    let (leader, notes, slots) = (cluster.roles(TOP)[0], cluster.place("notes", "TOP"), cluster.place("slots", "LOW"));
    let term = cluster.hard_state(leader).term;
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SlowDisk(node, millis(650))))?;
    for key in 0..100 {
        cluster.submit(leader, vec![Op::put(notes, key)])?;
        cluster.run_for(millis(200))?;
    }
    assert_eq!((cluster.leader(TOP), cluster.hard_state(leader).term), (Some(leader), term));
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SlowDisk(node, millis(0))))?;
    cluster.run_for(millis(1000))?;
    cluster.commit(members(LOW)[0], slots, 0)?;
    cluster.finish().map(drop)
}

#[test]
fn a_site_elects_a_leader_although_every_vote_takes_longer_to_sync_than_the_election_timeout() -> Script {
    let mut cluster = start()?;
    let [leader, others @ ..] = cluster.roles(TOP);
    let term = cluster.hard_state(leader).term;
    others.into_iter().try_for_each(|node| cluster.inject(Fault::SlowDisk(node, millis(1200))))?;
    cluster.inject(Fault::Kill(leader))?;
    assert!(cluster.run_until(millis(8000), |cluster| cluster.leader(TOP).is_some())?);
    assert!(cluster.hard_state(others[0]).term.0 <= term.0 + 2, "{:?}", cluster.hard_state(others[0]));
    cluster.finish().map(drop)
}
