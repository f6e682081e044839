//! What is promised while rows are so hot that their fences stand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{NodeId, Placement, PlacementSpec, Plan, Settings, SiteId};
use tidemark_core::{LockerId, Outcome, Queueing, Refusal, TideStatus};
use tidemark_simulator::{Fault, Mix, Op, Path, Place, Simulation, Violation};

use crate::cluster::*;

#[test]
fn writers_whose_keys_keep_changing_share_a_fence_though_they_never_collide() -> Script {
    let mut cluster = start_with(with_late_tables(mix(), &["slots"]))?;
    let (berths, slots) = (cluster.place("berths", "TOP"), cluster.place("slots", "LOW"));
    let mut sent = Vec::new();
    for _ in 0..40 {
        let ops = vec![Op::Get(berths, 0), Op::PutDerived { place: slots, keys: 250 }];
        sent.push((cluster.submit(leader(&cluster, LOW), ops)?, cluster.now()));
        offer(&mut cluster, 10, |_| vec![(TOP, vec![Op::put(berths, 0)])])?;
    }
    let longest = longest_wait(&mut cluster, sent)?;
    assert!(longest < millis(500), "{longest:?}");
    cluster.finish().map(drop)
}

#[test]
fn a_write_500_ms_after_a_cut_is_refused_though_a_standing_or_open_fence_was_granted_before() -> Script {
    for (is_open, (from, to)) in [true, false].into_iter().flat_map(|it| [(it, (LOW, TOP)), (it, (TOP, LOW))]) {
        for phase in 0..4 {
            let mut cluster = start()?;
            let (slots, notes, writer) =
                (cluster.place("slots", "LOW"), cluster.place("notes", "TOP"), leader(&cluster, LOW));
            let reads = if is_open { Vec::new() } else { vec![Op::Get(slots, 0)] };
            let load = |_| vec![(LOW, vec![Op::put(slots, 0)]), (TOP, [&reads[..], &[Op::put(notes, 0)]].concat())];
            offer(&mut cluster, 150 + 3 * phase, load)?;
            assert!(cluster.status(leader(&cluster, TOP)).unwrap().fences.iter().any(|fence| fence.standing));
            assert_eq!(tides(&cluster, LOW).fences_open, usize::from(is_open));

            cluster.inject(Fault::Cut(members(from), members(to)))?;
            offer(&mut cluster, 50, load)?;
            let mut late = Vec::new();
            for _ in 0..40 {
                late.push(cluster.submit(writer, vec![Op::put(slots, 0)])?);
                cluster.run_for(millis(5))?;
            }
            for id in late {
                assert_eq!(cluster.await_outcome(id)?, Outcome::Refused(Refusal::Unreachable(TOP)));
            }
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_write_500_ms_after_its_peer_loses_its_majority_is_refused_though_that_leader_still_answers() -> Script {
    for phase in 0..8 {
        let mut cluster = start()?;
        let (slots, writer) = (cluster.place("slots", "LOW"), leader(&cluster, LOW));
        let load = |_| vec![(LOW, vec![Op::put(slots, 0)])];
        offer(&mut cluster, 150 + 5 * phase, load)?;
        let [_, followers @ ..] = cluster.roles(TOP);
        followers.into_iter().try_for_each(|node| cluster.inject(Fault::Kill(node)))?;
        offer(&mut cluster, 50, load)?;
        assert_eq!(writer, leader(&cluster, LOW));
        for (id, _) in offer(&mut cluster, 80, load)? {
            assert_eq!(cluster.await_outcome(id)?, Outcome::Refused(Refusal::Unreachable(TOP)));
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_commit_500_ms_after_a_cut_is_refused_though_select_for_update_has_its_fence() -> Script {
    for delay in (340..500).step_by(10) {
        let mut cluster = start()?;
        let (slots, node) = (cluster.place("slots", "LOW"), leader(&cluster, LOW));
        let Place::Fixed(fragment) = slots else { unreachable!("the table always exists") };
        // The fence is granted before the cut, but the writer's clock reaches it only about 500 ms after.
        for part in [2, 1] {
            cluster.inject(Fault::SlowSite(MIDDLE, millis(delay / part)))?;
            cluster.run_for(millis(1000))?;
        }
        let join =
            cluster.submit_queueing(node, Vec::new(), Some(Queueing::Join(LockerId(1), vec![fragment.key(&[0])])))?;
        cluster.run_for(millis(85))?;
        cluster.inject(Fault::Cut(members(LOW), members(TOP)))?;
        cluster.await_outcome(join)?;
        // The checkers know when the cut began, and judge the outcome.
        let commit = cluster.submit_queueing(node, vec![Op::put(slots, 0)], Some(Queueing::Leave(LockerId(1))))?;
        cluster.await_outcome(commit)?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn hot_rows_read_and_written_round_a_cycle_starve_nobody() -> Script {
    for slow in [None, Some(TOP), Some(MIDDLE), Some(LOW)] {
        let mut cluster = start_with(with_late_tables(mix(), &["berths", "slots"]))?;
        let [top, middle] = ["TOP", "MIDDLE"].map(|owner| cluster.place("berths", owner));
        let low = cluster.place("slots", "LOW");
        let cycle = [(TOP, low, top), (MIDDLE, top, middle), (LOW, middle, low)];
        let load = |_| cycle.map(|(site, read, written)| (site, vec![Op::Get(read, 0), Op::put(written, 0)])).into();
        let mut waits = offer(&mut cluster, 300, load)?;
        let period = tides(&cluster, TOP).period_ms;
        slow.into_iter().try_for_each(|site| cluster.inject(Fault::SlowSite(site, millis(100))))?;
        waits.extend(offer(&mut cluster, 1000, load)?);
        assert_eq!(tides(&cluster, TOP).period_ms > period + 50, slow.is_some(), "from {period} ms");
        assert_eq!(tides(&cluster, TOP).holds_expired, 0);
        let longest = longest_wait(&mut cluster, waits)?;
        assert!(longest < millis(600), "{longest:?}, with {slow:?} slow");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn an_open_fence_closes_for_the_first_writer_that_reads_behind_it() -> Script {
    let mut cluster = start_with(with_late_tables(mix(), &["slots"]))?;
    let (slots, notes) = (cluster.place("slots", "LOW"), cluster.place("notes", "TOP"));
    let load = |_| vec![(LOW, vec![Op::put(slots, 0)])];
    offer(&mut cluster, 150, load)?;
    let local = offer(&mut cluster, 50, load)?;
    assert!(longest_wait(&mut cluster, local)? < millis(20));
    let reader = cluster.submit(leader(&cluster, TOP), vec![Op::Get(slots, 0), Op::put(notes, 0)])?;
    offer(&mut cluster, 50, load)?;
    assert!(matches!(cluster.outcome(reader), Some(Outcome::Finished(_))));
    assert_eq!(tides(&cluster, LOW).fences_closed, 1);
    cluster.finish().map(drop)
}

/// FREE has no upstream site, so its clock runs on while HOLDER holds for its fence. Its transaction then meets a later
/// fence of LAST, whose clock follows HOLDER's.
#[test]
fn a_site_does_not_hold_for_a_fence_whose_writer_is_waiting_for_that_sites_clock() -> Script {
    let copies = [("berths", "HOLDER", "LAST"), ("berths", "FREE", "HOLDER"), ("berths", "LAST", "FREE")];
    let mut cluster = start_with(single_nodes(&["HOLDER", "FREE", "LAST"], &copies))?;
    let [holder, free, last] = [0, 1, 2].map(SiteId);
    let [of_free, of_last] = ["FREE", "LAST"].map(|owner| cluster.place("berths", owner));
    let notes = cluster.place("notes", "HOLDER");
    let waits = offer(&mut cluster, 2000, |step| {
        let mut load = vec![(holder, vec![Op::scan_all(of_free), Op::put(notes, 0)])];
        if step % 23 == 0 {
            load.push((free, vec![Op::scan_all(of_last), Op::put(of_free, (step / 23) as u8)]));
        }
        if step % 9 == 0 {
            load.push((last, vec![Op::put(of_last, (step / 9) as u8)]));
        }
        load
    })?;
    assert!(tides(&cluster, holder).holds > 0);
    assert_eq!(tides(&cluster, holder).holds_expired, 0);
    longest_wait(&mut cluster, waits)?;
    cluster.finish().map(drop)
}

#[test]
fn a_write_to_two_fragments_that_are_going_quiet_gets_its_turn() -> Script {
    let mut cluster = start_with(single_nodes(
        &["TOP", "LOW"],
        &[("berths", "LOW", "TOP"), ("slots", "LOW", "TOP"), ("berths", "TOP", "LOW")],
    ))?;
    let ([berths, slots], low) = (["berths", "slots"].map(|table| cluster.place(table, "LOW")), SiteId(1));
    // A grant then takes more than two periods, so one fence can be lifted while the other is on its way.
    cluster.inject(Fault::SlowSite(TOP, millis(150)))?;
    for round in 0..60 {
        // This keeps the fences closed. It meets none, so the period stays short.
        cluster.write(leader(&cluster, TOP), vec![Op::Get(berths, 0), Op::Get(slots, 0)])?;
        offer(&mut cluster, 4, |_| vec![(low, vec![Op::put(berths, 0)])])?;
        cluster.run_for(millis(3500 + 37 * round))?;
        let waits = offer(&mut cluster, 1, |_| vec![(low, vec![Op::put(berths, 1), Op::put(slots, 1)])])?;
        longest_wait(&mut cluster, waits)?;
        cluster.settle()?;
    }
    cluster.finish().map(drop)
}

#[test]
fn a_long_transaction_on_a_hot_row_gets_its_turn_at_a_tide() -> Script {
    let mut cluster = start()?;
    let (slots, notes) = (cluster.place("slots", "LOW"), cluster.place("notes", "TOP"));
    let load = |_| vec![(LOW, vec![Op::put(slots, 0)]), (TOP, vec![Op::Get(slots, 0), Op::put(notes, 0)])];
    for _ in 0..30 {
        offer(&mut cluster, 200, load)?;
        let runs = cluster.coverage().count(Path::RanInBackground);
        let long = [vec![Op::put(slots, 0)], vec![Op::Compute(10_000); 20]].concat();
        let id = cluster.submit(leader(&cluster, LOW), long)?;
        while cluster.outcome(id).is_none() {
            offer(&mut cluster, 1, load)?;
        }
        assert!(matches!(cluster.outcome(id), Some(Outcome::Finished(_))), "{:?}", cluster.outcome(id));
        // One optimistic run, one that finds out which fences it needs, and one that counts.
        assert!(cluster.coverage().count(Path::RanInBackground) - runs <= 3);
    }
    cluster.finish().map(drop)
}

#[test]
fn a_report_that_is_too_long_to_have_the_site_to_itself_holds_up_no_other_write() -> Script {
    let mut mix = mix();
    mix.tuning.limits.exclusive_time_max = millis(100);
    let mut cluster = start_with(mix)?;
    let notes = cluster.place("notes", "TOP");
    let (mut refused, mut held_up) = (0, 0);
    for _ in 0..30 {
        let report = [vec![Op::Get(notes, 0), Op::put(notes, 1)], vec![Op::Compute(10_000); 150]].concat();
        let (id, mut sent) = (cluster.submit(leader(&cluster, TOP), report)?, Vec::new());
        while cluster.outcome(id).is_none() {
            sent.extend(offer(&mut cluster, 1, |_| vec![(TOP, vec![Op::put(notes, 0)])])?);
        }
        if cluster.outcome(id) == Some(&Outcome::Refused(Refusal::TimedOut)) {
            refused += 1;
            held_up += usize::from(longest_wait(&mut cluster, sent)? > millis(80));
        }
    }
    // One simulated run in five takes no time, and so earns the next one the site.
    assert!(2 * held_up < refused, "{held_up} of {refused}");
    cluster.finish().map(drop)
}

#[test]
fn a_write_that_runs_out_of_time_does_not_call_a_peer_unreachable_that_answers() -> Script {
    let mut cluster = start()?;
    // Full disks take pings, but no request for a fence.
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::DiskFull(node, true)))?;
    let outcome = cluster.write(leader(&cluster, LOW), vec![Op::put(cluster.place("slots", "LOW"), 0)])?;
    assert_eq!(outcome, Outcome::Refused(Refusal::TimedOut));
    cluster.finish().map(drop)
}

#[test]
fn transactions_that_have_ended_are_not_prefetched() -> Script {
    let mut mix = mix();
    (mix.tuning.limits.always_prefetches, mix.tuning.timeouts.wait_max) = (true, millis(100));
    let mut cluster = start_with(mix)?;
    let (notes, node) = (cluster.place("notes", "TOP"), leader(&cluster, TOP));
    for _ in 0..10_000 {
        cluster.submit(node, vec![Op::Get(notes, 0)])?;
    }
    cluster.run_for(millis(200))?;
    cluster.commit(node, notes, 0)?;
    cluster.finish().map(drop)
}

#[test]
fn without_leaving_behind_a_site_below_a_lost_one_gives_up_its_fences() -> Script {
    let mut mix = mix();
    Arc::get_mut(&mut mix.plan).expect("it is new").settings.leave_behind = false;
    let mut cluster = start_with(mix)?;
    let (slots, notes) = (cluster.place("slots", "LOW"), cluster.place("notes", "TOP"));
    let at_top = || vec![Op::Get(slots, 0), Op::put(notes, 0)];
    let load = |_| vec![(LOW, vec![Op::put(slots, 0)]), (TOP, at_top())];
    offer(&mut cluster, 200, load)?;
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    offer(&mut cluster, 300, load)?;
    // LOW's clock stands, so it can never reach the start of a fence. TOP needs nothing of MIDDLE.
    for pair in offer(&mut cluster, 100, load)?.chunks(2) {
        let (low, top) = (cluster.await_outcome(pair[0].0)?, cluster.await_outcome(pair[1].0)?);
        assert!(matches!(top, Outcome::Finished(_)), "{top:?}");
        assert!(matches!(low, Outcome::Refused(Refusal::Behind { site: MIDDLE, .. })), "{low:?}");
    }
    cluster.finish().map(drop)
}

#[test]
fn writes_that_queue_for_one_row_do_not_have_others_shed() -> Script {
    let mut cluster = start_with(mix())?;
    let (notes, node) = (cluster.place("notes", "TOP"), leader(&cluster, TOP));
    let Place::Fixed(fragment) = notes else { unreachable!("the table always exists") };
    // They are a crowd, and each keeps its place for a second.
    for locker in 0..120 {
        cluster.submit_queueing(node, Vec::new(), Some(Queueing::Join(LockerId(locker), vec![fragment.key(&[0])])))?;
        cluster.run_for(millis(1))?;
    }
    for (number, _) in offer(&mut cluster, 300, |_| vec![(TOP, vec![Op::put(notes, 1)])])? {
        // A strain would have the doors hold them back.
        let outcome = cluster.await_outcome(number)?;
        assert!(matches!(&outcome, Outcome::Finished(it) if it.strain.is_none()), "{outcome:?}");
    }
    cluster.finish().map(drop)
}

#[test]
fn blocks_under_way_are_shed_last() -> Script {
    let mut mix = mix();
    mix.tuning.limits.requests_max = 32;
    let mut cluster = start_with(mix)?;
    let (notes, node) = (cluster.place("notes", "TOP"), leader(&cluster, TOP));
    let Place::Fixed(fragment) = notes else { unreachable!("the table always exists") };
    let join = |locker, key| Some(Queueing::Join(LockerId(locker), vec![fragment.key(&[key])]));
    // One gets the row, and 30 wait.
    for locker in 0..31 {
        cluster.submit_queueing(node, Vec::new(), join(locker, 0))?;
        cluster.run_for(millis(2))?;
    }
    // The first is refused by its own node, and the second by the leader.
    for node in [node, NodeId { member: (node.member + 1) % 3, ..node }] {
        let new = cluster.submit(node, vec![Op::put(notes, 1)])?;
        let outcome = cluster.await_outcome(new)?;
        assert!(matches!(outcome, Outcome::Refused(Refusal::Overloaded)), "{outcome:?}");
    }
    let block = cluster.submit_queueing(node, Vec::new(), join(31, 2))?;
    let outcome = cluster.await_outcome(block)?;
    assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    cluster.finish().map(drop)
}

/// Sends what `load` gives for each step, 10 ms apart, and returns each transaction with when it was sent.
fn offer(
    cluster: &mut Simulation,
    steps: u32,
    load: impl Fn(u32) -> Vec<(SiteId, Vec<Op>)>,
) -> Result<Vec<(u64, Duration)>, Violation> {
    let mut sent = Vec::new();
    for step in 0..steps {
        for (site, ops) in load(step) {
            sent.push((cluster.submit(leader(cluster, site), ops)?, cluster.now()));
        }
        cluster.run_for(millis(10))?;
    }
    Ok(sent)
}

/// All must commit.
#[track_caller]
fn longest_wait(cluster: &mut Simulation, sent: Vec<(u64, Duration)>) -> Result<Duration, Violation> {
    let mut longest = Duration::ZERO;
    for (id, began) in sent {
        let outcome = cluster.await_outcome(id)?;
        assert!(matches!(outcome, Outcome::Finished(_)), "T{id}, from {began:?}: {outcome:?}");
        longest = longest.max(cluster.ended_at(id).expect("it has an outcome") - began);
    }
    Ok(longest)
}

fn leader(cluster: &Simulation, site: SiteId) -> NodeId {
    cluster.leader(site).expect("the site has a leader")
}

fn tides(cluster: &Simulation, site: SiteId) -> TideStatus {
    cluster.status(leader(cluster, site)).expect("a leader runs").leading.tides
}

/// Sites in this order, 100 ms apart. Each copy is a table, its owner and its holder.
fn single_nodes(order: &[&str], copies: &[(&str, &str, &str)]) -> Mix {
    let mut spec = PlacementSpec { sites: order.iter().map(|&site| (site.into(), 1)).collect(), ..Default::default() };
    for &(table, owner, holder) in copies {
        spec.copies.entry(table.into()).or_default().entry(owner.into()).or_default().insert(holder.into());
    }
    let (placement, sites) = (Placement::new(spec), || 0..order.len());
    Mix::quiet(Plan {
        addresses: Default::default(),
        round_trips: sites().map(|from| sites().map(|to| millis(if from == to { 0 } else { 100 })).collect()).collect(),
        relays: BTreeMap::new(),
        lags: placement.sites().map(|site| millis(if placement.upstream(site).is_empty() { 0 } else { 55 })).collect(),
        stops: Vec::new(),
        placement,
        settings: Settings::default(),
    })
}
