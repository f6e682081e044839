//! Leases and the queues for rows, while the sites have two lanes.

use std::collections::BTreeMap;

use tidemark_base::{NodeId, Placement, PlacementSpec};
use tidemark_core::{Freshness, LockerId, Queueing};
use tidemark_simulator::{Op, Place, Simulation, Terms, counter_up_to, transcript_of};

use super::LOCAL;
use super::ports::*;
use crate::cluster::{LOW, Script, TOP, members, millis, start_with, with_late_tables};

/// Each block reads the partner's hot row and its own, which others change every few milliseconds, and then writes its own.
#[test]
fn blocks_that_retry_under_a_lease_all_win_with_one_lane_or_two() -> Script {
    for has_two_lanes in [true, false] {
        let mut cluster = if has_two_lanes { start()? } else { start_with(mix())? };
        if !has_two_lanes {
            stock(&mut cluster)?;
        }
        let reads = |cluster: &Simulation, site| {
            [partner_of(site), site].map(|owner| Op::Get(place(cluster, "slots", owner), ROOMY)).to_vec()
        };
        let join = |cluster: &mut Simulation, node: NodeId, locker| {
            let Place::Fixed(own) = place(cluster, "slots", node.site) else { unreachable!("it always exists") };
            let queueing = Some(Queueing::Join(locker, vec![own.key(&[ROOMY])]));
            cluster.submit_with(node, reads(cluster, node.site), Terms { queueing, is_retry: true, ..Terms::default() })
        };
        // For each client: its node and locker, its open request, and what it has read if that request is its COMMIT.
        let mut clients = Vec::new();
        for (node, locker) in PORTS.into_iter().flat_map(members).zip((0..).map(LockerId)) {
            clients.push((node, locker, join(&mut cluster, node, locker)?, None));
        }
        let (mut commits, mut others) = (BTreeMap::new(), Vec::new());
        for step in 0..2000 {
            let site = PORTS[step % 2];
            others.push(cluster.submit(members(site)[0], vec![add(&cluster, site, ROOMY, 0)])?);
            cluster.run_for(millis(2))?;
            for (node, locker, request, seen) in &mut clients {
                if cluster.outcome(*request).is_none() {
                    continue;
                }
                let (done, mut ops) = (finished(&mut cluster, *request)?, reads(&cluster, node.site));
                *request = if let Some(seen) = seen.take() {
                    assert_eq!(
                        transcript_of(&done)[..2],
                        Vec::as_slice(&seen)[..],
                        "{node:?} lost, with two lanes: {has_two_lanes}"
                    );
                    *commits.entry(*node).or_insert(0) += 1;
                    join(&mut cluster, *node, *locker)?
                } else {
                    let freshness = Freshness { after: Some(done.position), max_lag: None };
                    let read = cluster.read(*node, ops.clone(), freshness).expect("the copies are complete");
                    *seen = Some(read.transcript);
                    ops.push(add(&cluster, node.site, ROOMY, 0));
                    cluster.submit_queueing(*node, ops, Some(Queueing::Leave(*locker)))?
                };
            }
        }
        assert!(commits.len() == clients.len() && commits.values().all(|&count| count >= 10), "{commits:?}");
        others.into_iter().try_for_each(|id| finished(&mut cluster, id).map(drop))?;
        cluster.finish()?;
    }
    Ok(())
}

/// Otherwise its COMMIT would wait a link for that fence, after its lease, and could lose every time.
#[test]
fn a_retry_that_sells_out_gets_its_fence_with_its_lease() -> Script {
    let mut cluster = start_on(with_late_tables(mix(), &["slots"]))?;
    let (node, sale) = (members(LOW)[0], add(&cluster, LOW, SCARCE, -1));
    let queueing = Some(Queueing::Join(LockerId(1), Vec::new()));
    let terms = Terms { queueing, is_retry: true, ..Terms::default() };
    let rehearsal = cluster.submit_with(node, vec![sale.clone(), Op::Fail], terms)?;
    finished(&mut cluster, rehearsal)?;
    let at = cluster.now();
    let commit = cluster.submit_queueing(node, vec![sale], Some(Queueing::Leave(LockerId(1))))?;
    finished(&mut cluster, commit)?;
    assert!(took(&cluster, commit, at) < LOCAL, "{:?}", took(&cluster, commit, at));
    cluster.finish().map(drop)
}

/// Its second try has lost at a `FOR UPDATE`, so the rehearsal does not come to the write.
#[test]
fn a_last_try_gets_the_fence_for_a_row_that_it_has_only_locked() -> Script {
    let mut cluster = start()?;
    let (node, slots) = (members(LOW)[0], place(&cluster, "slots", LOW));
    let Place::Fixed(own) = slots else { unreachable!("it always exists") };
    let queueing = Some(Queueing::Join(LockerId(1), vec![own.key(&[SCARCE])]));
    let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
    let rehearsal = cluster.submit_with(node, vec![Op::Get(slots, SCARCE), Op::Fail], terms)?;
    let leased_at = finished(&mut cluster, rehearsal)?.position.tick;
    let sale = vec![add(&cluster, LOW, SCARCE, -1)];
    let commit = cluster.submit_queueing(node, sale, Some(Queueing::Leave(LockerId(1))))?;
    let waited = finished(&mut cluster, commit)?.position.tick.since(leased_at);
    assert!(waited < LOCAL, "{waited:?}");
    cluster.finish().map(drop)
}

/// By default a sell-out's answer waits for the holders, so it is the site's readers that show when it has committed.
#[test]
fn a_retry_that_sells_out_gets_its_fence_with_its_lease_by_default_too() -> Script {
    let mut cluster = start()?;
    let (node, sale) = (members(LOW)[0], add(&cluster, LOW, SCARCE, -1));
    let queueing = Some(Queueing::Join(LockerId(1), Vec::new()));
    let terms = Terms { queueing, is_retry: true, ..Terms::default() };
    let rehearsal = cluster.submit_with(node, vec![sale.clone(), Op::Fail], terms)?;
    finished(&mut cluster, rehearsal)?;
    let commit = cluster.submit_queueing(node, vec![sale], Some(Queueing::Leave(LockerId(1))))?;
    cluster.run_for(LOCAL)?;
    let slots = place(&cluster, "slots", LOW);
    let shown = feed(&mut cluster, LOW, slots).last().map(|&(_, position)| position);
    assert_eq!(shown, Some(finished(&mut cluster, commit)?.position));
    cluster.finish().map(drop)
}

#[test]
fn the_queue_for_an_early_row_serves_several_blocks_behind_one_fence() -> Script {
    let mut cluster = start_on(with_late_tables(mix(), &["berths"]))?;
    let (node, berths) = (members(LOW)[0], place(&cluster, "berths", LOW));
    let Place::Fixed(fragment) = berths else { unreachable!("it always exists") };
    let join = |locker| Some(Queueing::Join(LockerId(locker), vec![fragment.key(&[ROOMY])]));
    let joins: Result<Vec<_>, _> =
        (0..4).map(|locker| cluster.submit_queueing(node, Vec::new(), join(locker))).collect();
    let mut ticks = Vec::new();
    for (id, locker) in joins?.into_iter().zip((0..).map(LockerId)) {
        finished(&mut cluster, id)?;
        let commit = cluster.submit_queueing(node, vec![Op::put(berths, ROOMY)], Some(Queueing::Leave(locker)))?;
        ticks.push(finished(&mut cluster, commit)?.position.tick);
    }
    assert!(ticks[3].since(ticks[0]) < 2 * LOCAL, "{ticks:?}");
    cluster.finish().map(drop)
}

/// The row is early, so its writers are ahead of the present, and only a late fence keeps them off it.
#[test]
fn the_last_try_of_a_block_wins_while_the_late_lane_is_being_ended() -> Script {
    let mut cluster = start_on(with_late_tables(mix(), &["berths"]))?;
    let (node, berths) = (members(LOW)[0], place(&cluster, "berths", LOW));
    let Place::Fixed(fragment) = berths else { unreachable!("it always exists") };
    let has_late_lane = |it: &Simulation| {
        it.leader(LOW).and_then(|leader| it.status(leader)).is_some_and(|it| it.leading.lanes.has_late_lane)
    };
    let amid_writers = |cluster: &mut Simulation, id| {
        while cluster.outcome(id).is_none() {
            cluster.submit(members(LOW)[1], vec![Op::put(berths, ROOMY)])?;
            cluster.run_for(millis(5))?;
        }
        finished(cluster, id)
    };
    choose(&mut cluster, false);
    let mut tries = 0;
    while has_late_lane(&cluster) && tries < 8 {
        let (locker, get) = (LockerId(tries), Op::Get(berths, ROOMY));
        let queueing = Some(Queueing::Join(locker, vec![fragment.key(&[ROOMY])]));
        let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
        let join = cluster.submit_with(node, vec![get.clone()], terms)?;
        let freshness = Freshness { after: Some(amid_writers(&mut cluster, join)?.position), max_lag: None };
        let seen = cluster.read(node, vec![get.clone()], freshness).expect("the copies are complete").transcript;
        let commit = cluster.submit_queueing(node, vec![get, Op::put(berths, ROOMY)], Some(Queueing::Leave(locker)))?;
        assert_eq!(transcript_of(&amid_writers(&mut cluster, commit)?)[..1], seen[..], "try {tries} lost");
        tries += 1;
    }
    assert!(tries >= 2, "the lane ended too soon to show anything");
    assert!(cluster.run_until(millis(30_000), |it| !has_late_lane(it))?, "the lane does not end");
    cluster.finish().map(drop)
}

#[test]
fn a_last_try_that_adds_a_private_row_under_a_new_key_keeps_its_lease() -> Script {
    add_note_in_last_try(start()?)
}

#[test]
fn it_keeps_its_lease_too_if_a_standby_has_the_private_rows() -> Script {
    let mut mix = mix();
    let standbys = [("LOW".into(), "TOP".into())].into();
    let placement = Placement::new(PlacementSpec { standbys, ..mix.plan.placement.spec().clone() });
    std::sync::Arc::make_mut(&mut mix.plan).placement = placement;
    add_note_in_last_try(start_on(mix)?)
}

/// The fence for the key of the try before would not cover it, and a wait for another would end the lease.
#[test]
fn a_last_try_that_adds_a_row_with_an_eager_peer_needs_no_new_fence() -> Script {
    for has_late_lane in [false, true] {
        let mut cluster = if has_late_lane { start()? } else { crate::cluster::start_with(mix())? };
        let (node, berths) = (members(LOW)[0], place(&cluster, "berths", LOW));
        let queueing = Some(Queueing::Join(LockerId(1), Vec::new()));
        let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
        let rehearsal = cluster.submit_with(node, vec![Op::put(berths, 101), Op::Fail], terms)?;
        let leased_at = finished(&mut cluster, rehearsal)?.position.tick;
        let commit = cluster.submit_queueing(node, vec![Op::put(berths, 102)], Some(Queueing::Leave(LockerId(1))))?;
        let waited = finished(&mut cluster, commit)?.position.tick.since(leased_at);
        assert!(waited < LOCAL, "{waited:?}, with has_late_lane = {has_late_lane}");
        cluster.finish()?;
    }
    Ok(())
}

/// It waits for a fence meanwhile. An answer from the early lane comes with no lease once there are two.
#[test]
fn a_last_try_gets_a_lease_although_the_late_lane_starts_while_it_asks() -> Script {
    for delay in (0..400).step_by(20).map(millis) {
        let mut cluster = crate::cluster::start_with(mix())?;
        let (node, berths) = (members(LOW)[0], place(&cluster, "berths", LOW));
        cluster.choose_lanes(TOP, [(table(&cluster, "slots"), Some(counter_up_to(1)))].into_iter().collect());
        cluster.run_for(delay)?;
        let queueing = Some(Queueing::Join(LockerId(1), Vec::new()));
        let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
        let rehearsal = cluster.submit_with(node, vec![Op::put(berths, 101), Op::Fail], terms)?;
        finished(&mut cluster, rehearsal)?;
        let rival = cluster.submit(node, vec![Op::put(berths, 101)])?;
        cluster.run_for(millis(5))?;
        let commit = cluster.submit_queueing(node, vec![Op::put(berths, 101)], Some(Queueing::Leave(LockerId(1))))?;
        let (commit, rival) = (finished(&mut cluster, commit)?, finished(&mut cluster, rival)?);
        assert!(commit.position < rival.position, "it is overtaken when it asks after {delay:?}");
    }
    Ok(())
}

/// Its rehearsal wrote the note of the try before, and its COMMIT writes a new one.
fn add_note_in_last_try(mut cluster: Simulation) -> Script {
    cluster.choose_lanes(TOP, [(table(&cluster, "slots"), Some(counter_up_to(1)))].into_iter().collect());
    keep_booking(&mut cluster, millis(3000))?;
    let (node, notes) = (members(LOW)[0], place(&cluster, "notes", LOW));
    let ops = |cluster: &Simulation, key| vec![add(cluster, LOW, ROOMY, 0), Op::put(notes, key)];
    let queueing = Some(Queueing::Join(LockerId(1), Vec::new()));
    let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
    let rehearsal = cluster.submit_with(node, [ops(&cluster, 1), vec![Op::Fail]].concat(), terms)?;
    let leased_at = finished(&mut cluster, rehearsal)?.position.tick;
    let commit = cluster.submit_queueing(node, ops(&cluster, 2), Some(Queueing::Leave(LockerId(1))))?;
    let waited = finished(&mut cluster, commit)?.position.tick.since(leased_at);
    assert!(waited < LOCAL, "{waited:?}");
    cluster.finish().map(drop)
}

/// The choice comes while the lease lasts, so the COMMIT is the first write that could move the table.
#[test]
fn a_last_try_keeps_its_lease_although_its_table_is_chosen_for_the_late_lane() -> Script {
    let mut cluster = start_on(with_late_tables(mix(), &["berths"]))?;
    let (node, berths) = (members(TOP)[0], place(&cluster, "berths", TOP));
    let Place::Fixed(fragment) = berths else { unreachable!("it always exists") };
    let late = [(table(&cluster, "slots"), Some(counter_up_to(1))), (fragment.table, None)];
    let queueing = Some(Queueing::Join(LockerId(1), vec![fragment.key(&[ROOMY])]));
    let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
    let join = cluster.submit_with(node, vec![Op::Get(berths, ROOMY)], terms)?;
    let leased_at = finished(&mut cluster, join)?.position.tick;
    cluster.choose_lanes(TOP, late.into_iter().collect());
    cluster.run_for(millis(5))?;
    let commit = cluster.submit_queueing(node, vec![Op::put(berths, ROOMY)], Some(Queueing::Leave(LockerId(1))))?;
    let waited = finished(&mut cluster, commit)?.position.tick.since(leased_at);
    assert!(waited < LOCAL, "{waited:?}");
    cluster.finish().map(drop)
}
