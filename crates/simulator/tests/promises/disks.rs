//! What is promised when disks are damaged, hung or full. Where a script is for a defect that once was there, it is also
//! run with that defect planted, and must then fail.

use std::sync::Arc;

use tidemark_base::{NodeId, Placement, Plan};
use tidemark_core::{Outcome, Refusal, Status, WriteKind};
use tidemark_simulator::{Fault, Harm, Mix, Op, Path, Return, Simulation};

use crate::cluster::*;

#[test]
fn a_snapshot_that_comes_after_the_log_has_caught_up_skips_no_entry() -> Script {
    must_fail_with!(InstallLateSnapshot, || {
        let mut cluster = start_with(short_logs())?;
        let (notes, [source, late, other]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.keep_whole_log(other)?;
        cluster.leave_behind_the_log(late, source)?;
        cluster.inject(Fault::Mend(vec![source], vec![late]))?;
        // The copy has been made, and then stalls while the other member takes over and sends its longer log.
        assert!(cluster.run_until(millis(3000), |cluster| cluster.is_receiving_snapshot(late))?);
        cluster.inject(Fault::Cut(vec![source], members(TOP)))?;
        cluster.inject(Fault::Mend(vec![other], vec![late]))?;
        cluster.run_for(millis(1200))?;
        (0..5).try_for_each(|key| cluster.commit(late, notes, key).map(drop))?;
        cluster.inject(Fault::Mend(vec![source], members(TOP)))?;
        cluster.run_for(millis(3000))?;
        assert_eq!(keys(&cluster.scan(late, notes)), [0, 1, 2, 3, 4]);
        cluster.finish().map(drop)
    })
}

#[test]
fn a_site_heals_from_a_restarted_member_when_its_leader_is_damaged_and_the_third_is_behind() -> Script {
    must_fail_with!(AskOnlyLeaderForSnapshot, || {
        let mut cluster = start_with(short_logs())?;
        let (notes, [leader, behind, whole]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.commit(leader, notes, 7)?;
        cluster.leave_behind_the_log(behind, leader)?;
        cluster.inject(Fault::Damage(leader, Harm::CachedBlock))?;
        cluster.inject(Fault::Crash(whole))?;
        cluster.inject(Fault::Start(whole, Return::Intact))?;
        cluster.inject(Fault::Mend(vec![leader, whole], vec![behind]))?;
        cluster.settle()?;
        assert_eq!(keys(&cluster.scan(behind, notes)), [7]);
        cluster.finish().map(drop)
    })
}

#[test]
fn a_damaged_node_with_the_best_log_does_not_leave_nobody_to_elect() -> Script {
    must_fail_with!(WaitForSuccessorWhenDamaged, || {
        let mut cluster = start_with(short_logs())?;
        let (notes, [leader, followers @ ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.commit(leader, notes, 7)?;
        followers.into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.run_for(millis(1500))?;
        cluster.damage_store(leader)?;
        followers.into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        cluster.settle()?;
        assert_eq!(keys(&cluster.scan(leader, notes)), [7]);
        cluster.finish().map(drop)
    })
}

#[test]
fn a_node_with_a_damaged_store_keeps_its_vote_and_so_its_site_survives_a_dead_one_too() -> Script {
    for role in [0, 1] {
        let mut cluster = start_with(short_logs())?;
        let (notes, roles) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        let (damaged, sound) = (roles[role], roles[1 - role]);
        cluster.commit(sound, notes, 0)?;
        cluster.inject(Fault::Kill(roles[2]))?;
        cluster.inject(Fault::HangSnapshots(sound, true))?;
        cluster.damage_store(damaged)?;
        cluster.commit(sound, notes, 1)?;
        assert!(cluster.is_silent(damaged, notes) && cluster.shows(damaged, |it| it.voter && it.storage.set_aside));

        cluster.inject(Fault::HangSnapshots(sound, false))?;
        assert!(cluster.run_until(millis(20_000), |cluster| cluster.shows(damaged, |it| !it.storage.set_aside))?);
        cluster.run_for(millis(200))?;
        assert_eq!(keys(&cluster.scan(damaged, notes)), [0, 1]);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_answer_waits_for_the_view_of_a_store_that_has_just_been_rebuilt() -> Script {
    for delay in [50, 150, 400] {
        let mut cluster = start()?;
        let (notes, [leader, damaged, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.commit(leader, notes, 0)?;
        cluster.inject(Fault::SlowDisk(damaged, millis(delay)))?;
        cluster.damage_store(damaged)?;
        assert!(cluster.run_until(millis(5000), |it| it.shows(damaged, |status| !status.serving))?);
        assert!(cluster.run_until(millis(20_000), |it| it.shows(damaged, |status| status.serving))?);
        assert!(cluster.view(damaged).is_none(), "its last batch is still on its way");
        let position = cluster.commit(damaged, notes, 1)?;
        assert!(
            cluster.view(damaged).is_some_and(|(view, _)| view.position() >= position),
            "with a delay of {delay} ms"
        );
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_damaged_store_is_kept_until_the_node_has_the_rows_that_a_snapshot_had_brought_ahead_of_its_log() -> Script {
    let mut mix = short_logs();
    // The site's state is then saved only every 12 s, so a snapshot has rows from well after the entry that it goes on from.
    (mix.tuning.upkeep.window, mix.tuning.sizes.packet_bytes) = (millis(60_000), 1);
    let mut cluster = start_with(mix)?;
    let (notes, [leader, node, slow]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.run_for(millis(12_000))?;
    cluster.inject(Fault::HangSnapshots(leader, true))?;
    cluster.inject(Fault::Kill(node))?;
    cluster.inject(Fault::Start(node, Return::Empty))?;
    cluster.run_for(millis(300))?;
    let admitted = cluster.status(leader).unwrap().applied;
    cluster.inject(Fault::Hang(slow, WriteKind::Store, true))?;
    cluster.run_for(millis(300))?;
    // From here on, the node gets no entry of the log after its admission.
    cluster.withhold_entries_after(node, admitted + 2);
    cluster.commit(leader, notes, 7)?;
    cluster.serve_snapshot_now(node)?;
    assert!(cluster.run_until(millis(3000), |it| it.shows(node, |it| it.serving))?);
    cluster.damage_store(node)?;
    cluster.run_for(millis(8000))?;
    assert!(cluster.shows(node, |it| it.storage.set_aside && !it.storage.rebuilding));
    cluster.tap(|_, _, _| {});
    cluster.finish().map(drop)
}

#[test]
fn a_snapshot_names_its_cluster_even_if_the_log_was_trimmed_before_the_state_was_first_saved() -> Script {
    let mut cluster = Simulation::new(mix(), 0)?;
    cluster.allow_majority_of_faults();
    assert!(
        cluster
            .run_until(millis(1000), |it| it.leader(TOP).is_some_and(|node| it.log_state(node).last.index.0 == 1))?
    );
    let [leader, followers @ ..] = cluster.roles(TOP);
    cluster.inject(Fault::Damage(leader, Harm::LogEntry))?;
    cluster.inject(Fault::Scrub(leader))?;
    cluster.run_for(millis(500))?;
    assert!(cluster.shows(leader, |status| status.log_first == 2));
    followers.into_iter().try_for_each(|node| cluster.inject(Fault::Kill(node)))?;
    followers.into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Empty)))?;
    cluster.finish().map(drop)
}

#[test]
fn a_store_that_is_older_than_the_start_of_the_log_is_rebuilt_or_else_stops_its_node() -> Script {
    for size in [3, 1] {
        let mut spec = plan().placement.spec().clone();
        spec.sites[0].1 = size;
        let plan = Arc::new(Plan { placement: Placement::new(spec), ..plan() });
        let mut mix = short_logs();
        mix.plan = plan;
        let mut cluster = start_with(mix)?;
        let (notes, node) = (cluster.place("notes", "TOP"), members(TOP)[0]);
        cluster.commit(node, notes, 7)?;
        cluster.run_for(millis(2500))?;
        assert!(cluster.shows(node, |status| status.log_first > 1));
        cluster.inject(Fault::Kill(node))?;
        cluster.empty_store(node);
        let restarted = cluster.inject(Fault::Start(node, Return::Intact)).and_then(|()| cluster.settle());
        if size == 1 {
            assert!(restarted.is_err_and(|stop| stop.to_string().contains("older than the start of the log")));
        } else {
            restarted?;
            assert_eq!(keys(&cluster.scan(node, notes)), [7]);
        }
    }
    Ok(())
}

#[test]
fn a_source_that_hangs_is_given_up_for_another() -> Script {
    must_fail_with!(WaitForSnapshotForever, || {
        let mut cluster = start_with(short_logs())?;
        let [leader, emptied, _] = cluster.roles(TOP);
        cluster.inject(Fault::HangSnapshots(leader, true))?;
        cluster.inject(Fault::Kill(emptied))?;
        cluster.inject(Fault::Start(emptied, Return::Empty))?;
        cluster.settle()?;
        assert!(cluster.coverage().count(Path::SnapshotHung) > 0);
        cluster.finish().map(drop)
    })
}

#[test]
fn a_damaged_entry_is_trimmed_away_and_nothing_is_set_aside() -> Script {
    let mut mix = mix();
    mix.tuning.sizes.recent_bytes = 0;
    let mut cluster = start_with(mix)?;
    let (notes, [leader, away, emptied]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::Kill(away))?;
    (0..5).try_for_each(|key| cluster.commit(leader, notes, key).map(drop))?;
    cluster.allow_majority_of_faults();
    cluster.inject(Fault::Damage(leader, Harm::LogEntry))?;
    cluster.inject(Fault::Kill(emptied))?;
    cluster.inject(Fault::Start(emptied, Return::Empty))?;
    cluster.inject(Fault::Start(away, Return::Intact))?;
    cluster.settle()?;
    assert_eq!(keys(&cluster.scan(emptied, notes)), [0, 1, 2, 3, 4]);
    let count = |path| cluster.coverage().count(path);
    assert_eq!([Path::DamagedLogTrimmed, Path::EverythingSetAside, Path::StoreSetAside].map(count), [1, 0, 0]);
    cluster.finish().map(drop)
}

#[test]
fn a_site_whose_every_store_is_damaged_keeps_them_all_and_says_what_to_do() -> Script {
    must_fail_with!(DeleteSetAsideEarly, || {
        let mut cluster = start_with(short_logs())?;
        let (notes, nodes) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.commit(nodes[0], notes, 7)?;
        cluster.run_for(millis(2500))?;
        cluster.allow_majority_of_faults();
        nodes.into_iter().try_for_each(|node| cluster.damage_store(node))?;
        cluster.run_for(millis(5000))?;
        for node in nodes {
            let advises = |it: &Status| it.advice.as_ref().is_some_and(|advice| advice.contains("damaged-store"));
            assert!(cluster.is_silent(node, notes) && cluster.shows(node, |it| it.storage.set_aside && advises(it)));
        }
        // An operator mends the stores, and the row must then be there.
        cluster.finish().map(drop)
    })
}

#[test]
fn a_leader_whose_store_hangs_lets_another_lead_and_answers_what_has_committed() -> Script {
    must_fail_with!(OverlookHungStore, || {
        let mut cluster = start()?;
        let (notes, [leader, follower, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.inject(Fault::Hang(leader, WriteKind::Store, true))?;
        assert!(matches!(cluster.write(leader, vec![Op::put(notes, 0)])?, Outcome::Finished(_)));
        assert_ne!(cluster.roles(TOP)[0], leader);
        assert_eq!(cluster.write(leader, vec![Op::put(notes, 1)])?, Outcome::Refused(Refusal::Unreachable(TOP)));
        cluster.commit(follower, notes, 2)?;
        cluster.finish().map(drop)
    })
}

#[test]
fn a_leader_whose_store_is_slow_keeps_its_office_only_until_a_long_value_has_been_flushed() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    let leader_after_stall = |cluster: &mut Simulation| {
        cluster.inject(Fault::Hang(leader, WriteKind::Store, true))?;
        cluster.run_for(millis(1500))?;
        cluster.inject(Fault::Hang(leader, WriteKind::Store, false)).map(|()| cluster.roles(TOP)[0])
    };
    cluster.inject(Fault::Hang(leader, WriteKind::Flush, true))?;
    let outcome = cluster.write(leader, vec![Op::Put { place: notes, key: 0, padding: 20_000_000 }])?;
    assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    // Later batches need only memory, until one has to wait for the flush.
    cluster.run_for(millis(2000))?;
    cluster.commit(leader, notes, 1)?;
    assert_eq!(leader_after_stall(&mut cluster)?, leader);
    cluster.inject(Fault::Hang(leader, WriteKind::Flush, false))?;
    cluster.run_for(millis(2000))?;
    assert_ne!(leader_after_stall(&mut cluster)?, leader);
    cluster.finish().map(drop)
}

#[test]
fn the_log_that_is_kept_for_a_hung_member_gives_way_before_writes_do() -> Script {
    must_fail_with!(KeepLogRegardlessOfSpace, || {
        let mut mix = mix();
        (mix.disk_bytes, mix.tuning.sizes.reserve_bytes) = (Some(1_000_000), 100_000);
        (mix.tuning.sizes.log_bytes_max, mix.tuning.sizes.flush_bytes) = (400_000, 100_000);
        let mut cluster = start_with(mix)?;
        let (notes, [leader, hung, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.inject(Fault::Hang(hung, WriteKind::Log, true))?;
        for _ in 0..150 {
            let outcome = cluster.write(leader, vec![Op::Put { place: notes, key: 0, padding: 10_000 }])?;
            assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
            cluster.run_for(millis(100))?;
        }
        cluster.finish().map(drop)
    })
}

#[test]
fn a_leader_that_is_out_of_room_does_not_wait_for_a_successor_whose_log_hangs() -> Script {
    let mut cluster = start()?;
    let [leader, hung, other] = cluster.roles(TOP);
    cluster.inject(Fault::Hang(hung, WriteKind::Log, true))?;
    cluster.run_for(millis(10_000))?;
    [leader, other].into_iter().try_for_each(|node| cluster.inject(Fault::DiskFull(node, true)))?;
    cluster.run_for(millis(5000))?;
    // Its clock keeps time, so its log goes on, with the entries that let it be trimmed.
    let lag_ms = cluster.status(leader).unwrap().clock_lag_ms;
    assert!(lag_ms < 300, "{lag_ms} ms");
    cluster.finish().map(drop)
}

#[test]
fn a_write_does_not_wait_for_a_snapshot_that_its_majority_needs() -> Script {
    let mut cluster = start_with(short_logs())?;
    let (notes, [leader, behind, dead]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.leave_behind_the_log(behind, leader)?;
    cluster.inject(Fault::HangSnapshots(leader, true))?;
    cluster.inject(Fault::Mend(vec![leader, dead], vec![behind]))?;
    cluster.run_for(millis(300))?;
    cluster.inject(Fault::Kill(dead))?;
    cluster.run_for(millis(600))?;
    assert_eq!(cluster.write(leader, vec![Op::put(notes, 0)])?, Outcome::Refused(Refusal::Unreachable(TOP)));
    cluster.finish().map(drop)
}

#[test]
fn another_clusters_data_is_kept_even_when_this_ones_is_set_aside_beside_it() -> Script {
    let mut cluster = start()?;
    let [_, node, _] = cluster.roles(TOP);
    cluster.inject(Fault::Kill(node))?;
    cluster.inject(Fault::Start(node, Return::Foreign))?;
    cluster.settle()?;
    cluster.inject(Fault::Kill(node))?;
    cluster.inject(Fault::Damage(node, Harm::LogEntry))?;
    cluster.inject(Fault::Start(node, Return::Intact))?;
    cluster.settle()?;
    assert_eq!(cluster.coverage().count(Path::EverythingSetAside), 2);
    assert!(cluster.shows(node, |status| status.storage.set_aside));
    cluster.finish().map(drop)
}

#[test]
fn a_snapshot_is_not_installed_if_its_source_has_meanwhile_been_given_another_clusters_disk() -> Script {
    must_fail_with!(TrustSnapshotSource, || {
        let mut mix = short_logs();
        // The emptied node goes on trusting what the source said before its restart.
        mix.tuning.timeouts.silence = millis(20_000);
        let mut cluster = start_with(mix)?;
        let [leader, emptied, swapped] = cluster.roles(TOP);
        cluster.allow_majority_of_faults();
        cluster.inject(Fault::HangSnapshots(leader, true))?;
        cluster.inject(Fault::Kill(emptied))?;
        cluster.inject(Fault::Start(emptied, Return::Empty))?;
        cluster.run_for(millis(1000))?;
        cluster.inject(Fault::Crash(swapped))?;
        cluster.separate(vec![swapped], vec![leader, emptied])?;
        cluster.inject(Fault::Start(swapped, Return::Foreign))?;
        let source = Some(cluster.placement().node_name(swapped));
        assert!(cluster.run_until(millis(9000), |it| it.shows(emptied, |it| it.storage.snapshot_from == source))?);
        cluster.serve_snapshot_now(emptied)?;
        cluster.run_for(millis(100))?;
        assert_eq!(cluster.coverage().count(Path::StoreCopied), 0);
        cluster.finish().map(drop)
    })
}

/// Runs a script, which must pass. In a debug build, it must also fail once the mistake is planted.
macro_rules! must_fail_with {
    ($mistake:ident, $script:expr) => {{
        let script: fn() -> Script = $script;
        script()?;
        #[cfg(debug_assertions)]
        {
            let outcome = tidemark_core::Mistake::$mistake.plant(|| std::panic::catch_unwind(script));
            assert!(!matches!(outcome, Ok(Ok(()))), "the script passes with the mistake too");
        }
        Ok(())
    }};
}
use must_fail_with;

/// Logs are trimmed within a second or two, whoever needs them.
fn short_logs() -> Mix {
    let mut mix = mix();
    (mix.tuning.sizes.flush_bytes, mix.tuning.sizes.log_bytes_max) = (1000, 1000);
    mix
}

trait DiskWords {
    /// Damages the node's store, and has it find that out.
    fn damage_store(&mut self, node: NodeId) -> Script;
    /// Lets `node` hear nothing from the others until `leader` has trimmed what it needs next.
    fn leave_behind_the_log(&mut self, node: NodeId, leader: NodeId) -> Script;
    /// Restarts a follower so that it keeps as much log as a node does by default.
    fn keep_whole_log(&mut self, node: NodeId) -> Script;
    fn shows(&self, node: NodeId, holds: impl Fn(&Status) -> bool) -> bool;
}

impl DiskWords for Simulation {
    fn damage_store(&mut self, node: NodeId) -> Script {
        self.inject(Fault::Damage(node, Harm::Block))?;
        self.inject(Fault::Scrub(node))
    }

    fn leave_behind_the_log(&mut self, node: NodeId, leader: NodeId) -> Script {
        self.inject(Fault::Cut(members(TOP).into_iter().filter(|&other| other != node).collect(), vec![node]))?;
        self.run_for(millis(4000))?;
        let last = self.status(node).expect("it is running").log_last;
        assert!(self.shows(leader, |status| status.log_first > last + 1));
        Ok(())
    }

    fn keep_whole_log(&mut self, node: NodeId) -> Script {
        self.inject(Fault::KeepLongLog(node))?;
        self.inject(Fault::Kill(node))?;
        self.inject(Fault::Start(node, Return::Intact))?;
        self.settle()
    }

    fn shows(&self, node: NodeId, holds: impl Fn(&Status) -> bool) -> bool {
        self.status(node).is_some_and(|status| holds(&status))
    }
}
