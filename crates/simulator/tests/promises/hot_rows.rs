//! One group's row, wanted at every site at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{NodeId, Placement, PlacementSpec, encoding};
use tidemark_core::{Freshness, LockerId, Outcome, Queueing};
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Simulation, Terms, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, members, millis, mix, start_with, with_late_tables};

/// A client that selects the row `FOR UPDATE`, and commits only if the row is still as it saw it.
struct Client {
    node: NodeId,
    locker: LockerId,
    request: u64,
    has_place: bool,
}

fn start() -> Result<(Simulation, Place), Violation> {
    let mut mix = mix();
    let plan = Arc::get_mut(&mut mix.plan).expect("it is new");
    let groups = [("ALL".into(), ["TOP", "MIDDLE", "LOW"].map(String::from).into())].into();
    plan.placement = Placement::new(PlacementSpec { groups, ..plan.placement.spec().clone() });
    let mut simulation = start_with(mix)?;
    let pool = simulation.place("notes", "ALL");
    simulation.commit(members(TOP)[0], pool, 0)?;
    Ok((simulation, pool))
}

fn join(simulation: &mut Simulation, node: NodeId, locker: LockerId, pool: Place) -> Result<u64, Violation> {
    let Place::Fixed(fragment) = pool else { unreachable!("the table always exists") };
    simulation.submit_queueing(node, Vec::new(), Some(Queueing::Join(locker, vec![fragment.key(&[0])])))
}

fn version(simulation: &mut Simulation, node: NodeId, pool: Place, freshness: Freshness) -> u64 {
    match &simulation.read(node, vec![Op::Get(pool, 0)], freshness).expect("the copy is complete").transcript[..] {
        [Observation::Got { row: Some(row), .. }] => row.version,
        other => panic!("the row is not there: {other:?}"),
    }
}

#[test]
fn prompt_clients_that_queue_never_conflict_and_no_site_starves() -> Script {
    let (mut simulation, pool) = start()?;
    let mut clients = Vec::new();
    for (node, number) in [TOP, MIDDLE, LOW].into_iter().flat_map(members).zip(0..) {
        let locker = LockerId(number);
        clients.push(Client { node, locker, request: join(&mut simulation, node, locker, pool)?, has_place: false });
    }
    let mut commits = BTreeMap::new();
    for _ in 0..10_000 {
        simulation.run_for(millis(1))?;
        for client in &mut clients {
            let Some(outcome) = simulation.outcome(client.request).cloned() else { continue };
            let Outcome::Finished(finished) = outcome else { panic!("{:?} got {outcome:?}", client.node) };
            client.has_place = !client.has_place;
            client.request = if client.has_place {
                let freshness = Freshness { after: Some(finished.position), max_lag: None };
                let version = version(&mut simulation, client.node, pool, freshness);
                let ops = vec![Op::CompareAndSet { place: pool, key: 0, version }];
                simulation.submit_queueing(client.node, ops, Some(Queueing::Leave(client.locker)))?
            } else {
                let transcript: Vec<Observation> = encoding::decode(&finished.answer).unwrap();
                assert!(transcript.iter().any(Observation::is_write), "{:?} lost: {transcript:?}", client.node);
                *commits.entry(client.node.site).or_insert(0) += 1;
                join(&mut simulation, client.node, client.locker, pool)?
            };
        }
    }
    assert!(commits.len() == 3 && commits.values().all(|&count| count >= 20), "{commits:?}");
    simulation.finish().map(drop)
}

#[test]
fn a_locker_that_vanishes_holds_up_writers_only_for_its_lease_and_the_queue_for_its_place() -> Script {
    let (mut simulation, pool) = start()?;
    let node = members(LOW)[0];
    let first = join(&mut simulation, node, LockerId(1), pool)?;
    simulation.await_outcome(first)?;
    let second = join(&mut simulation, node, LockerId(2), pool)?;
    for site in [TOP, LOW] {
        simulation.commit(members(site)[0], pool, 0)?;
    }
    assert!(simulation.outcome(second).is_none());
    assert!(matches!(simulation.await_outcome(second)?, Outcome::Finished(_)));
    simulation.finish().map(drop)
}

#[test]
fn a_failover_does_not_lengthen_the_wait_in_a_queue() -> Script {
    let (mut simulation, pool) = start()?;
    let [leader, gateway, _] = simulation.roles(TOP);
    // Each vanishes once it has its place, and so holds up the rest for a second.
    let requests: Result<Vec<_>, _> =
        (0..12).map(|locker| join(&mut simulation, gateway, LockerId(locker), pool)).collect();
    simulation.run_for(millis(1500))?;
    simulation.inject(Fault::Kill(leader))?;
    simulation.run_for(millis(3600))?;
    assert!(requests?.into_iter().all(|request| simulation.outcome(request).is_some()));
    simulation.finish().map(drop)
}

fn own_row(simulation: &Simulation, key: u8) -> (Place, Bytes) {
    let place @ Place::Fixed(fragment) = simulation.place("notes", "TOP") else { unreachable!("it always exists") };
    (place, fragment.key(&[key]))
}

/// Its request runs as soon as the COMMIT has, and shares that log entry. So it costs no second sync, and is not answered early.
#[test]
fn the_next_in_line_gets_its_place_with_the_last_ones_commit() -> Script {
    let (mut simulation, _) = start()?;
    let (node, (place, _)) = (simulation.roles(TOP)[0], own_row(&simulation, 0));
    let first = join(&mut simulation, node, LockerId(1), place)?;
    simulation.await_outcome(first)?;
    let second = join(&mut simulation, node, LockerId(2), place)?;
    simulation.run_for(millis(10))?;
    let commit = simulation.submit_queueing(node, vec![Op::put(place, 0)], Some(Queueing::Leave(LockerId(1))))?;
    simulation.await_outcome(second)?;
    assert_eq!(simulation.ended_at(second), simulation.ended_at(commit));
    simulation.finish().map(drop)
}

#[test]
fn lockers_that_wait_for_each_other_do_not_wait_for_a_place_to_expire() -> Script {
    let (mut simulation, _) = start()?;
    let (node, keys) = (members(TOP)[0], [0, 1].map(|key| own_row(&simulation, key).1));
    for locker in 0..2 {
        let own = Queueing::Join(LockerId(locker), vec![keys[locker as usize].clone()]);
        let request = simulation.submit_queueing(node, Vec::new(), Some(own))?;
        simulation.await_outcome(request)?;
    }
    let first = simulation.submit_queueing(node, Vec::new(), Some(Queueing::Join(LockerId(0), keys.to_vec())))?;
    simulation.run_for(millis(10))?;
    simulation.submit_queueing(node, Vec::new(), Some(Queueing::Join(LockerId(1), keys.to_vec())))?;
    simulation.run_for(millis(100))?;
    assert!(matches!(simulation.outcome(first), Some(Outcome::Finished(_))));
    simulation.finish().map(drop)
}

#[test]
fn a_writer_goes_between_two_leases_however_long_the_queue_is() -> Script {
    let (mut simulation, _) = start()?;
    let (node, (place, key)) = (members(TOP)[0], own_row(&simulation, 0));
    let mut retries = Vec::new();
    for locker in (0..4).map(LockerId) {
        let terms =
            Terms { queueing: Some(Queueing::Join(locker, vec![key.clone()])), is_retry: true, ..Terms::default() };
        retries.push(simulation.submit_with(node, Vec::new(), terms)?);
    }
    simulation.await_outcome(retries[0])?;
    let writer = simulation.submit(node, vec![Op::put(place, 0)])?;
    simulation.run_for(millis(30))?;
    assert_eq!(simulation.outcome(writer), None);
    simulation.submit_queueing(node, vec![Op::put(place, 0)], Some(Queueing::Leave(LockerId(0))))?;
    simulation.await_outcome(retries[1])?;
    assert!(matches!(simulation.outcome(writer), Some(Outcome::Finished(_))));
    simulation.finish().map(drop)
}

/// The writer has used up its patience behind a lease on its first row when a lease on its second begins.
#[test]
fn a_writer_that_has_run_out_of_patience_still_gives_way_to_a_last_try() -> Script {
    let mut mix = mix();
    mix.tuning.leases.retry_lease_max = millis(10);
    let mut simulation = start_with(mix)?;
    let (node, (place, _)) = (members(TOP)[0], own_row(&simulation, 0));
    lease_last_try(&mut simulation, 0)?;
    let writer = simulation.submit(node, vec![Op::put(place, 0), Op::put(place, 1)])?;
    simulation.run_for(millis(40))?;
    lease_last_try(&mut simulation, 1)?;
    simulation.submit_queueing(node, vec![Op::put(place, 0)], Some(Queueing::Leave(LockerId(0))))?;
    simulation.run_for(millis(100))?;
    assert_eq!(simulation.outcome(writer), None);
    simulation.submit_queueing(node, vec![Op::put(place, 1)], Some(Queueing::Leave(LockerId(1))))?;
    assert!(matches!(simulation.await_outcome(writer)?, Outcome::Finished(_)));
    simulation.finish().map(drop)
}

/// The first block's COMMIT has the site to itself for longer than the second's lease lasts.
#[test]
fn a_lease_does_not_run_out_while_its_commit_waits_behind_a_long_run() -> Script {
    let (mut simulation, _) = start()?;
    let (node, (place, _)) = (members(TOP)[0], own_row(&simulation, 0));
    (0..2).try_for_each(|row| lease_last_try(&mut simulation, row))?;
    let writer = simulation.submit(node, vec![Op::put(place, 1)])?;
    let long = vec![Op::Compute(50_000), Op::Stall(millis(600)), Op::put(place, 0)];
    simulation.submit_queueing(node, long, Some(Queueing::Leave(LockerId(0))))?;
    simulation.run_for(millis(50))?;
    let commit = simulation.submit_queueing(node, vec![Op::put(place, 1)], Some(Queueing::Leave(LockerId(1))))?;
    finish_in_order(simulation, commit, writer)
}

/// An optimistic run would outlast the lease, and would read other sites' versions from above the clock that it holds still.
#[test]
fn a_long_commit_under_a_lease_has_the_site_to_itself_at_once() -> Script {
    let (mut simulation, _) = start()?;
    let (node, (place, _)) = (members(TOP)[0], own_row(&simulation, 0));
    lease_last_try(&mut simulation, 0)?;
    let writer = simulation.submit(node, vec![Op::put(place, 0)])?;
    let long = vec![Op::Compute(50_000), Op::Stall(millis(600)), Op::put(place, 0)];
    let commit = simulation.submit_queueing(node, long, Some(Queueing::Leave(LockerId(0))))?;
    finish_in_order(simulation, commit, writer)
}

fn finish_in_order(mut simulation: Simulation, first: u64, second: u64) -> Script {
    match (simulation.await_outcome(first)?, simulation.await_outcome(second)?) {
        (Outcome::Finished(first), Outcome::Finished(second)) => assert!(first.position < second.position),
        outcomes => panic!("{outcomes:?}"),
    }
    simulation.finish().map(drop)
}

/// The block has the number of its row.
fn lease_last_try(simulation: &mut Simulation, row: u8) -> Script {
    let queueing = Some(Queueing::Join(LockerId(row.into()), vec![own_row(simulation, row).1]));
    let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
    let join = simulation.submit_with(members(TOP)[0], Vec::new(), terms)?;
    assert!(matches!(simulation.await_outcome(join)?, Outcome::Finished(_)));
    Ok(())
}

#[test]
fn the_bound_on_tries_catches_a_cluster_that_gives_no_leases() {
    let run = |seed| {
        let mut mix = Mix::draw(seed).with_sql();
        (mix.tuning.leases.retry_lease_max, mix.tuning.leases.slow_lease_max, mix.length) =
            (millis(0), millis(0), millis(1));
        Simulation::new(mix, seed)?.finish()
    };
    assert!((0..50).filter_map(|seed| run(seed).err()).any(|it| it.to_string().contains("a block keeps losing")));
}

/// With so small a budget every COMMIT is replayed on another thread, as that of a long block is.
#[test]
fn the_bound_on_tries_holds_for_blocks_that_are_too_long_for_the_leaders_own_thread() -> Script {
    // Each of these has failed.
    let seeds = [(100, 538), (100, 1230), (100, 1623), (100, 2245), (100, 2998), (200, 566), (200, 832), (200, 1556)];
    for (units, seed) in seeds {
        let mut mix = Mix::draw(seed).with_sql();
        (mix.tuning.limits.serial_units_max, mix.length) = (units, millis(1));
        let mut simulation = Simulation::new(mix, !seed)?;
        simulation.run_for(millis(1))?;
        simulation.finish()?;
    }
    Ok(())
}

/// LOW's standing fence is open while no writer at TOP reads behind it. The first that does closes it until the next tide.
#[test]
fn a_last_try_on_its_sites_own_row_wins_although_a_holder_begins_to_read_it() -> Script {
    last_try_beside_a_new_reader(|| with_late_tables(mix(), &["slots"]), None)
}

/// A session's rehearsal is rolled back, so it is answered while its lease lasts.
#[test]
fn it_also_wins_where_writes_wait_for_that_holder() -> Script {
    last_try_beside_a_new_reader(mix, Some(Op::Fail))
}

fn last_try_beside_a_new_reader(mix: fn() -> Mix, end_of_join: Option<Op>) -> Script {
    // The COMMIT comes just after word of the reader, which takes 75 ms. These put that at all distances from the next tide.
    for joins_after_ms in (2000..2200).step_by(40) {
        let mut cluster = start_with(mix())?;
        let (node, slots, notes) = (members(LOW)[0], cluster.place("slots", "LOW"), cluster.place("notes", "TOP"));
        let Place::Fixed(fragment) = slots else { unreachable!("it always exists") };
        let write_for = |cluster: &mut Simulation, ms: u64| {
            (0..ms / 10).try_for_each(|_| {
                cluster.submit(members(LOW)[1], vec![Op::put(slots, 0)])?;
                cluster.run_for(millis(10))
            })
        };
        let amid_writers = |cluster: &mut Simulation, id| loop {
            match cluster.outcome(id).cloned() {
                Some(Outcome::Finished(finished)) => return Ok::<_, Violation>(finished),
                Some(other) => panic!("{other:?}"),
                None => write_for(cluster, 10)?,
            }
        };
        write_for(&mut cluster, joins_after_ms)?;

        let (locker, get) = (LockerId(1), Op::Get(slots, 0));
        let queueing = Some(Queueing::Join(locker, vec![fragment.key(&[0])]));
        let terms = Terms { queueing, is_retry: true, is_last_try: true, ..Terms::default() };
        let ops = [get.clone(), Op::put(slots, 0)].into_iter().chain(end_of_join.clone());
        let join = cluster.submit_with(node, ops.collect(), terms)?;
        let freshness = Freshness { after: Some(amid_writers(&mut cluster, join)?.position), max_lag: None };
        let seen = cluster.read(node, vec![get.clone()], freshness).expect("the row is its own").transcript;
        let reader = cluster.submit(members(TOP)[0], vec![get.clone(), Op::put(notes, 0)])?;
        write_for(&mut cluster, 100)?;
        let commit = cluster.submit_queueing(node, vec![get, Op::put(slots, 0)], Some(Queueing::Leave(locker)))?;
        let transcript: Vec<Observation> = encoding::decode(&amid_writers(&mut cluster, commit)?.answer).unwrap();
        assert_eq!(transcript[..1], seen[..], "it joined after {joins_after_ms} ms, and lost");
        amid_writers(&mut cluster, reader)?;
        cluster.finish()?;
    }
    Ok(())
}
