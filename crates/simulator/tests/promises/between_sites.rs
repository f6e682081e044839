//! What is promised when sites are slow, lost or cut off.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{LayoutId, NodeId, Placement, PlacementSpec, Plan, SiteId};
use tidemark_core::{Freshness, Outcome, Refusal};
use tidemark_simulator::{Fault, Observation, Op, Path, Return, Simulation, Terms, Violation};

use crate::cluster::*;

#[test]
fn a_dead_interior_site_leaves_those_below_under_a_second_behind() -> Script {
    let mut cluster = start()?;
    members(MIDDLE).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    let worst = worst_lag_below(&mut cluster)?;
    assert!(worst < millis(1000), "{worst:?}");
    assert!(cluster.coverage().count(Path::Bypassed) > 0);
    cluster.finish().map(drop)
}

#[test]
fn a_slow_interior_site_leaves_those_below_under_three_seconds_behind() -> Script {
    for delay in [100, 400, 1500, 2500, 8000] {
        let mut cluster = start()?;
        cluster.inject(Fault::SlowSite(MIDDLE, millis(delay)))?;
        let worst = worst_lag_below(&mut cluster)?;
        assert!(worst < millis(3000), "{worst:?} with {delay} ms added");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_interior_site_that_slows_by_degrees_is_left_behind_too() -> Script {
    let mut cluster = start()?;
    let berths = cluster.place("berths", "TOP");
    for step in 1..=100 {
        cluster.inject(Fault::SlowSite(MIDDLE, millis(50 * step)))?;
        cluster.run_for(millis(100))?;
        let lag = cluster.scan(members(LOW)[0], berths).lag;
        assert!(lag < millis(3000), "{lag:?} at step {step}");
    }
    cluster.finish().map(drop)
}

#[test]
fn a_write_that_starts_500_ms_after_its_eager_peer_is_cut_off_is_refused_at_once() -> Script {
    for (from, to) in [(TOP, LOW), (LOW, TOP)] {
        let mut cluster = start()?;
        let slots = cluster.place("slots", "LOW");
        cluster.commit(members(LOW)[0], slots, 0)?;
        let others = if from == TOP { (members(TOP), everyone_but(TOP)) } else { (everyone_but(TOP), members(TOP)) };
        cluster.inject(Fault::Cut(others.0, others.1))?;
        cluster.run_for(millis(500))?;
        for (node, key) in members(LOW).into_iter().zip(0..) {
            let began = cluster.now();
            let outcome = cluster.write(node, vec![Op::put(slots, key)])?;
            assert_eq!(outcome, Outcome::Refused(Refusal::Unreachable(TOP)), "cut from {from:?} to {to:?}");
            assert!(cluster.now() - began < millis(200), "cut from {from:?}: {:?}", cluster.now() - began);
        }
        cluster.finish()?;
    }
    Ok(())
}

/// The clocks stand still here, so a write that wants the present does not run, or show whom it needs, until the heal.
#[test]
fn a_write_that_waits_out_its_eager_peers_absence_is_still_refused() -> Script {
    let mut mix = mix();
    Arc::get_mut(&mut mix.plan).expect("it is new").settings.leave_behind = false;
    let mut cluster = start_with(mix)?;
    let (slots, notes, node) = (cluster.place("slots", "LOW"), cluster.place("notes", "LOW"), members(LOW)[0]);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(500))?;
    let freshness = Freshness { max_lag: Some(Duration::ZERO), after: None };
    let [eager, local] = [slots, notes]
        .map(|place| cluster.submit_with(node, vec![Op::put(place, 0)], Terms { freshness, ..Terms::default() }));
    cluster.run_for(millis(700))?;
    cluster.heal()?;
    assert_eq!(cluster.await_outcome(eager?)?, Outcome::Refused(Refusal::Unreachable(TOP)));
    assert!(matches!(cluster.await_outcome(local?)?, Outcome::Finished(_)));
    cluster.commit(node, slots, 1)?;
    cluster.finish().map(drop)
}

#[test]
fn a_site_whose_clock_waits_for_a_lost_one_still_collects_old_versions() -> Script {
    let mut mix = mix();
    Arc::get_mut(&mut mix.plan).expect("it is new").settings.leave_behind = false;
    mix.collection = 0.2;
    let mut cluster = start_with(mix)?;
    let (notes, berths, node) = (cluster.place("notes", "LOW"), cluster.place("berths", "TOP"), members(LOW)[0]);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    for _ in 0..400 {
        cluster.commit(node, notes, 0)?;
        cluster.run_for(millis(100))?;
        cluster.read(node, vec![Op::scan_all(notes), Op::scan_all(berths)], Freshness::default()).expect("reads go on");
    }
    let versions = cluster.count_versions(node, notes);
    assert!(versions < 130, "{versions} versions are more than those of two windows");
    cluster.finish().map(drop)
}

#[test]
fn a_cut_off_port_goes_on_with_writes_that_need_no_other() -> Script {
    for (site, name) in [(TOP, "TOP"), (MIDDLE, "MIDDLE"), (LOW, "LOW")] {
        let mut cluster = start()?;
        cluster.separate(members(site), everyone_but(site))?;
        for key in 0..80 {
            let node = members(site)[usize::from(key) % 3];
            cluster.commit(node, cluster.place("notes", name), key)?;
            cluster.commit(node, cluster.place("berths", name), key)?;
            cluster.run_for(millis(100))?;
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_stalled_copy_answers_reads_with_its_lag_and_refuses_writes_that_read_it() -> Script {
    let mut cluster = start_with(with_late_tables(mix(), &["berths"]))?;
    let (berths, notes) = (cluster.place("berths", "MIDDLE"), cluster.place("notes", "LOW"));
    cluster.commit(members(MIDDLE)[0], berths, 1)?;
    cluster.run_for(millis(500))?;
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    cluster.commit(members(MIDDLE)[0], berths, 2)?;
    // Longer than old versions are kept, so the reads need the pin.
    cluster.run_for(millis(12_000))?;
    for node in members(LOW) {
        let read = cluster.scan(node, berths);
        assert_eq!(keys(&read), [1]);
        assert!((millis(11_900)..millis(12_500)).contains(&read.lag), "{:?}", read.lag);
        let fresh = Freshness { max_lag: Some(millis(5000)), after: None };
        assert!(matches!(
            cluster.read(node, vec![Op::Get(berths, 1)], fresh),
            Err(Refusal::Behind { site: MIDDLE, .. })
        ));
    }
    let outcome = cluster.write(members(LOW)[0], vec![Op::Get(berths, 1), Op::put(notes, 0)])?;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Behind { site: MIDDLE, .. })), "{outcome:?}");
    cluster.finish().map(drop)
}

#[test]
fn a_fence_holds_while_its_writer_is_lost_and_goes_when_it_recovers() -> Script {
    let mut cluster = start()?;
    let (slots, notes, holder) = (cluster.place("slots", "LOW"), cluster.place("notes", "TOP"), members(TOP)[0]);
    cluster.submit(members(LOW)[0], vec![Op::put(slots, 0)])?;
    assert!(cluster.run_until(millis(1000), |cluster| !cluster.status(holder).unwrap().fences.is_empty())?);
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(8000))?;
    assert!(cluster.scan(holder, slots).lag > millis(7900));
    let outcome = cluster.write(holder, vec![Op::Get(slots, 0), Op::put(notes, 0)])?;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Behind { site: LOW, .. } | Refusal::Unreachable(LOW))));
    cluster.commit(holder, notes, 1)?;

    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    cluster.run_for(millis(3000))?;
    assert!(cluster.status(holder).unwrap().fences.is_empty());
    cluster.finish().map(drop)
}

#[test]
fn a_holder_that_falls_off_the_stream_is_reseeded_and_never_shows_a_gap() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.stream_bytes_max, mix.tuning.sizes.packet_bytes) = (1000, 500);
    let mut cluster = start_with(mix)?;
    let (berths, writer, holder) = (cluster.place("berths", "TOP"), members(TOP)[0], members(LOW)[0]);
    (0..20).try_for_each(|key| cluster.commit(writer, berths, key).map(drop))?;
    cluster.run_for(millis(500))?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for key in 0..200 {
        cluster.write(writer, vec![Op::Delete(berths, key), Op::put(berths, key + 20)])?;
        cluster.run_for(millis(50))?;
    }
    cluster.heal()?;
    // Each of these reads is replayed at the end, so a half-seeded copy would show.
    for _ in 0..1000 {
        assert_eq!(keys(&cluster.scan(holder, berths)).len(), 20);
        cluster.run_for(millis(10))?;
    }
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    assert_eq!(keys(&cluster.scan(holder, berths)), Vec::from_iter(200..220));
    let feed = vec![Op::Changes { place: berths, after_seq: 419, limit: 10 }];
    cluster.commit(writer, berths, 0)?;
    cluster.run_for(millis(1000))?;
    match &cluster.read(holder, feed, Freshness::default()).unwrap().transcript[0] {
        Observation::Fed { changes, .. } => assert_eq!(changes.len(), 2),
        other => assert!(matches!(other, Observation::FeedGone { through_seq: 420, .. }), "{other:?}"),
    }
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_restarts_with_wrong_wall_clocks_holds_nobody_up_for_long() -> Script {
    let mut mix = mix();
    mix.start_with_wrong_clocks();
    let mut cluster = start_with(mix)?;
    let (slots, berths) = (cluster.place("slots", "LOW"), cluster.place("berths", "TOP"));
    for (site, key) in [TOP, MIDDLE, LOW].into_iter().cycle().zip(0..12) {
        members(site).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.heal()?;
        cluster.run_for(millis(4000))?;
        let outcome = cluster.write(members(LOW)[0], vec![Op::Get(berths, key), Op::put(slots, key)])?;
        assert!(matches!(outcome, Outcome::Finished(_)), "round {key}: {outcome:?}");
    }
    cluster.finish().map(drop)
}

/// The worst lag of TOP's berths at LOW, and of LOW's own rows, over ten seconds in which both write.
fn worst_lag_below(cluster: &mut Simulation) -> Result<Duration, Violation> {
    let node = |site: SiteId, key: u8| members(site)[usize::from(key) % 3];
    let (berths, notes) = (cluster.place("berths", "TOP"), cluster.place("notes", "LOW"));
    let mut worst = Duration::ZERO;
    for key in 0..200 {
        cluster.submit(node(TOP, key), vec![Op::put(berths, key)])?;
        cluster.submit(node(LOW, key), vec![Op::Get(berths, key), Op::put(notes, key)])?;
        cluster.run_for(millis(50))?;
        worst = worst.max(cluster.scan(node(LOW, key), berths).lag).max(cluster.scan(node(LOW, key), notes).lag);
    }
    let outcome = cluster.write(node(LOW, 0), vec![Op::Get(berths, 0), Op::put(notes, 0)])?;
    assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    Ok(worst)
}

#[test]
fn a_block_waits_for_a_healthy_copy_rather_than_change_an_earlier_answer() -> Script {
    let mut cluster = start()?;
    let (notes, slots) = (cluster.place("notes", "TOP"), cluster.place("slots", "LOW"));
    let (reader, writer) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    for round in 0..40 {
        // The row that the block reads first is written while LOW's fence stands.
        let id = cluster.submit(writer, vec![Op::put(slots, 0)])?;
        cluster.run_for(millis(90 + round % 4 * 20))?;
        cluster.commit(reader, notes, 0)?;
        let statements = vec![vec![Op::scan_all(notes)], vec![Op::scan_all(slots)]];
        cluster.begin_snapshot(reader, statements, Freshness::default(), round % 2 == 0)?;
        cluster.await_outcome(id)?;
        cluster.run_for(millis(2500))?;
    }
    let count = |path| cluster.coverage().count(path);
    assert_eq!((count(Path::SnapshotAnswered), count(Path::SnapshotConflicted)), (40, 0));
    assert!(count(Path::ReadWaited) > 0);
    cluster.finish().map(drop)
}

#[test]
fn a_change_of_schema_allows_for_connecting_to_strangers_but_not_for_ever() -> Script {
    for (silence, commits) in [(millis(700), true), (millis(1900), false)] {
        let mut mix = mix();
        let spec = PlacementSpec { copies: Default::default(), ..mix.plan.placement.spec().clone() };
        mix.plan = Arc::new(Plan {
            addresses: Default::default(),
            placement: Placement::new(spec),
            round_trips: mix.plan.round_trips.clone(),
            relays: Default::default(),
            lags: vec![millis(0); 3],
            stops: Vec::new(),
            settings: Default::default(),
        });
        let mut cluster = start_with(mix)?;
        cluster.inject(Fault::Cut(members(TOP), members(LOW)))?;
        let create = Op::CreateOrDrop { name: 1, layout: LayoutId::PRIVATE };
        let id = cluster.submit(members(TOP)[0], vec![create])?;
        cluster.run_for(silence)?;
        let refusal = Outcome::Refused(Refusal::SitesAway(vec![LOW]));
        assert_eq!(cluster.outcome(id).cloned(), (!commits).then_some(refusal));
        cluster.inject(Fault::Mend(members(TOP), members(LOW)))?;
        assert_eq!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)), commits);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_site_that_wakes_or_restarts_does_not_write_on_a_copy_that_stalled_while_it_was_away() -> Script {
    type Faults = (fn(NodeId) -> Fault, fn(NodeId) -> Fault);
    let absences: [Faults; 2] =
        [(Fault::Pause, Fault::Resume), (Fault::Crash, |node| Fault::Start(node, Return::Intact))];
    for ((leave, come_back), away) in absences.into_iter().flat_map(|it| [(it, millis(1200)), (it, millis(10_000))]) {
        let mut cluster = start()?;
        let (berths, notes) = (cluster.place("berths", "TOP"), cluster.place("notes", "MIDDLE"));
        cluster.separate(members(TOP), everyone_but(TOP))?;
        members(MIDDLE).into_iter().try_for_each(|node| cluster.inject(leave(node)))?;
        cluster.commit(members(TOP)[0], berths, 1)?;
        cluster.run_for(away)?;
        members(MIDDLE).into_iter().try_for_each(|node| cluster.inject(come_back(node)))?;
        let mut bookings = Vec::new();
        for node in members(MIDDLE).into_iter().cycle().take(150) {
            bookings.push(cluster.submit(node, vec![Op::Get(berths, 1), Op::put(notes, 1)])?);
            cluster.run_for(millis(10))?;
        }
        for booking in bookings {
            let outcome = cluster.await_outcome(booking)?;
            assert!(!matches!(outcome, Outcome::Finished(_)), "after {away:?} away: {outcome:?}");
        }
        cluster.commit(members(MIDDLE)[0], notes, 2)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_write_to_an_awaited_table_is_answered_once_every_reachable_holder_can_see_it() -> Script {
    for is_awaited in [false, true] {
        let mut mix = mix();
        let settings = &mut Arc::get_mut(&mut mix.plan).expect("the plan is new").settings;
        if is_awaited { &mut settings.await_holders } else { settings.allow_stale.get_or_insert_default() }
            .insert("berths".into());
        let mut cluster = start_with(mix)?;
        let (top, berths) = (cluster.roles(TOP)[0], cluster.place("berths", "TOP"));
        cluster.commit(top, berths, 1)?;
        for holder in [MIDDLE, LOW] {
            assert_eq!(keys(&cluster.scan(cluster.roles(holder)[0], berths)) == [1], is_awaited);
        }
        cluster.separate(members(LOW), everyone_but(LOW))?;
        cluster.run_for(millis(1000))?;
        let began = cluster.now();
        cluster.commit(top, berths, 2)?;
        assert!(cluster.now() - began < millis(300), "a holder that is out of reach is not waited for");
    }
    Ok(())
}
