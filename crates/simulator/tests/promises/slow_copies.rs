//! Reads go on, and are told their true lag, beside a copy that is further behind than the window of history.

use tidemark_base::{
    Access, CopyState, NodeId, Placement, PlacementSpec, Plan, Position, SiteId, Stage, Stop, Workload,
};
use tidemark_core::hold_back_steps;
use tidemark_core::{Attempt, Budget, Freshness, Outcome, ReadRequest, WriteKind};
use tidemark_simulator::{Fault, Mix, Op, Place, Return, Simulation, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, plan, start_with};

#[test]
fn a_copy_behind_a_very_slow_link_moves_on_and_reports_what_a_read_gets() -> Script {
    let mut cluster = start_with(Mix::quiet(reports_at_middle(&["LOW"])))?;
    let (reader, berths) = (members(MIDDLE)[0], cluster.place("berths", "LOW"));
    cluster.inject(Fault::SlowSite(LOW, millis(6500)))?;
    for second in 0..30 {
        cluster.commit(members(LOW)[0], berths, second)?;
        cluster.run_for(millis(1000))?;
        let (told, read) = (copy_state(&mut cluster, reader, berths), cluster.scan(reader, berths));
        assert_eq!(told.complete_through, read.position, "after {second} s");
        assert!(read.lag < millis(11_000), "{:?} behind after {second} s", read.lag);
    }
    cluster.inject(Fault::SlowSite(LOW, millis(0)))?;
    cluster.run_for(millis(7000))?;
    cluster.finish().map(drop)
}

#[test]
fn a_copy_that_is_cut_off_keeps_two_snapshots_however_long_it_takes() -> Script {
    let mut cluster = start_with(Mix::quiet(reports_at_middle(&["LOW"])))?;
    cluster.separate(members(LOW), members(MIDDLE))?;
    cluster.run_for(millis(30_000))?;
    assert_eq!(cluster.status(members(MIDDLE)[0]).unwrap().pins, 2);
    cluster.finish().map(drop)
}

#[test]
fn a_read_that_outlasts_the_window_before_it_comes_to_a_copy_is_answered() -> Script {
    let mut cluster = start_with(Mix::quiet(reports_at_middle(&["LOW"])))?;
    let (reader, berths) = (members(MIDDLE)[0], cluster.place("berths", "LOW"));
    cluster.commit(members(LOW)[0], berths, 1)?;
    cluster.run_for(millis(1000))?;
    let attempt = read(&mut cluster, reader, Freshness::default(), |cluster, access| {
        access.spend(1_000_000)?;
        cluster.commit(members(LOW)[0], berths, 1).unwrap();
        cluster.run_for(millis(8000)).unwrap();
        access.get(&fragment(berths).key(&[1]))
    });
    let Attempt::Answered(answer) = attempt else { panic!("it was not answered") };
    assert_eq!(answer.value.map(|row| row.version), Some(1));
    cluster.finish().map(drop)
}

#[test]
fn a_long_read_that_must_wait_for_a_copy_says_so_before_it_does_its_work() -> Script {
    let mut cluster = start_with(Mix::quiet(reports_at_middle(&["LOW"])))?;
    let (reader, berths) = (members(MIDDLE)[0], cluster.place("berths", "LOW"));
    let after = Some(cluster.view(reader).unwrap().0.position());
    let attempt = read::<()>(&mut cluster, reader, Freshness { after, max_lag: None }, |_, access| {
        access.get(&fragment(berths).key(&[1]))?;
        access.spend(1_000_000)?;
        panic!("it went on in vain")
    });
    assert!(matches!(attempt, Attempt::Wait(..)));
    cluster.finish().map(drop)
}

#[test]
fn a_new_copy_comes_into_force_only_when_it_can_be_read_beside_a_slow_one() -> Script {
    let mix = Mix::quiet(reports_at_middle(&["LOW", "TOP"])).founded_with(reports_at_middle(&["LOW"]));
    let next = mix.plan.clone();
    let mut cluster = start_with(mix)?;
    let (reader, old, new) = (members(MIDDLE)[0], cluster.place("berths", "LOW"), cluster.place("berths", "TOP"));
    cluster.commit(members(TOP)[0], new, 1)?;
    cluster.inject(Fault::SlowSite(LOW, millis(6500)))?;
    cluster.run_for(millis(8000))?;
    let number = cluster.change_plan(TOP, &next);
    let has_switched = |it: &Simulation| it.status(reader).unwrap().placement.number == number;
    assert!(cluster.run_until(millis(200_000), has_switched)?);
    for _ in 0..20 {
        cluster.run_for(millis(100))?;
        cluster.read(reader, vec![Op::scan_all(old), Op::scan_all(new)], Freshness::default()).expect("reads go on");
    }
    assert_eq!(keys(&cluster.scan(reader, new)), [1]);
    cluster.inject(Fault::SlowSite(LOW, millis(0)))?;
    assert!(cluster.run_until(millis(60_000), |it| it.stage_at(MIDDLE) == Some((number, Stage::Settled)))?);
    cluster.finish().map(drop)
}

#[test]
fn a_reseed_just_before_the_switch_leaves_a_new_copy_readable_beside_a_slow_one() -> Script {
    let mut mix = Mix::quiet(reports_at_middle(&["LOW", "TOP"])).founded_with(reports_at_middle(&["TOP"]));
    mix.tuning.sizes.stream_bytes_max = 3000;
    let next = mix.plan.clone();
    let mut cluster = start_with(mix)?;
    let (reader, old, new) = (members(MIDDLE)[0], cluster.place("berths", "TOP"), cluster.place("berths", "LOW"));
    let number = cluster.change_plan(LOW, &next);
    // The others are ready, but have yet to switch.
    hold_back_steps(|site, (_, stage)| site != TOP && stage == Stage::Switch);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((number, Stage::Switch)))?);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.separate(members(MIDDLE), members(LOW))?;
    for key in 0..100 {
        let outcome = cluster.write(members(LOW)[0], vec![Op::Put { place: new, key, padding: 100 }])?;
        assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
        cluster.run_for(millis(20))?;
    }
    cluster.run_for(millis(7000))?;
    cluster.inject(Fault::Mend(members(LOW), members(MIDDLE)))?;
    cluster.inject(Fault::Mend(members(MIDDLE), members(LOW)))?;
    let writer = cluster.roles(LOW)[0];
    assert!(
        cluster.run_until(millis(2000), |it| it
            .status(writer)
            .unwrap()
            .leading
            .streams
            .iter()
            .any(|it| it.reseeding))?
    );
    cluster.run_for(millis(3000))?;
    assert_eq!(cluster.stage_at(MIDDLE), Some((number, Stage::Fence)));
    // MIDDLE switches while its copy of TOP's rows is still stalled.
    hold_back_steps(|_, _| false);
    cluster.inject(Fault::Mend(members(TOP), members(LOW)))?;
    cluster.inject(Fault::Mend(members(LOW), members(TOP)))?;
    assert!(cluster.run_until(millis(10_000), |it| it.status(reader).unwrap().placement.number == number)?);
    cluster.run_for(millis(100))?;
    cluster.read(reader, vec![Op::scan_all(old), Op::scan_all(new)], Freshness::default()).expect("reads go on");
    assert_eq!(keys(&cluster.scan(reader, new)).len(), 100);
    cluster.finish().map(drop)
}

#[test]
fn an_awaited_write_waits_for_a_holders_follower_until_that_is_old_enough_to_warn() -> Script {
    let mut cluster = start_with_awaited_berths()?;
    let (writer, follower, berths) = (cluster.roles(LOW)[0], cluster.roles(MIDDLE)[1], cluster.place("berths", "LOW"));
    cluster.inject(Fault::Hang(follower, WriteKind::Store, true))?;
    let id = cluster.submit(writer, vec![Op::put(berths, 1)])?;
    cluster.run_for(millis(800))?;
    assert!(cluster.outcome(id).is_none(), "the follower still shows the old row");
    cluster.inject(Fault::Hang(follower, WriteKind::Store, false))?;
    cluster.await_outcome(id)?;
    assert_eq!(keys(&cluster.scan(follower, berths)), [1]);

    cluster.separate(vec![follower], cluster.nodes())?;
    cluster.run_for(millis(500))?;
    cluster.commit(writer, berths, 2)?;
    assert!(cluster.scan(follower, berths).lag > millis(2000));
    let began = cluster.now();
    cluster.commit(writer, berths, 3)?;
    assert!(cluster.now() - began < millis(400), "it is not waited for any more");
    cluster.finish().map(drop)
}

#[test]
fn an_awaited_write_that_changes_the_schema_too_waits_for_a_holders_follower_or_names_the_holder() -> Script {
    let mut cluster = start_with_awaited_berths()?;
    let (writer, follower, berths) = (cluster.roles(LOW)[0], cluster.roles(MIDDLE)[1], cluster.place("berths", "LOW"));
    let layout = cluster.placement().layout("notes");
    let ops = |key| vec![Op::put(berths, key), Op::CreateOrDrop { name: 1, layout }];
    cluster.inject(Fault::Hang(follower, WriteKind::Store, true))?;
    let id = cluster.submit(writer, ops(1))?;
    cluster.run_for(millis(1500))?;
    assert!(cluster.outcome(id).is_none(), "the follower still shows the old row");
    cluster.inject(Fault::Hang(follower, WriteKind::Store, false))?;
    assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(it) if it.absent.is_empty()));
    assert_eq!(keys(&cluster.scan(follower, berths)), [1]);

    cluster.separate(vec![follower], cluster.nodes())?;
    cluster.run_for(millis(3000))?;
    assert!(matches!(cluster.write(writer, ops(2))?, Outcome::Finished(it) if it.absent == [MIDDLE]));
    let only_schema = vec![Op::CreateOrDrop { name: 1, layout }];
    assert!(matches!(cluster.write(writer, only_schema)?, Outcome::Finished(it) if it.absent.is_empty()));
    cluster.finish().map(drop)
}

#[test]
fn an_awaited_write_waits_for_a_holders_slow_copy_that_is_not_old_enough_to_warn() -> Script {
    let mut cluster = start_with_awaited_berths()?;
    let (awaited, slow) = (cluster.place("berths", "LOW"), cluster.place("berths", "TOP"));
    cluster.inject(Fault::SlowSite(TOP, millis(1300)))?;
    cluster.run_for(millis(8000))?;
    let position = cluster.commit(cluster.roles(LOW)[0], awaited, 1)?;
    for node in members(MIDDLE) {
        let read = cluster.read(node, vec![Op::scan_all(awaited), Op::scan_all(slow)], Freshness::default());
        assert!(read.expect("reads go on").position >= position);
    }
    cluster.finish().map(drop)
}

#[test]
fn an_awaited_write_names_a_holder_whose_copy_is_too_far_behind_to_wait_for() -> Script {
    let mut cluster = start_with_awaited_berths()?;
    let (awaited, slow) = (cluster.place("berths", "LOW"), cluster.place("berths", "TOP"));
    assert_eq!(named_by_awaited_write(&mut cluster, 1)?, []);
    cluster.inject(Fault::SlowSite(TOP, millis(2600)))?;
    cluster.run_for(millis(8000))?;
    let began = cluster.now();
    assert_eq!(named_by_awaited_write(&mut cluster, 2)?, [MIDDLE]);
    assert!(cluster.now() - began < millis(400), "it is not waited for");
    let read = cluster.read(members(MIDDLE)[0], vec![Op::scan_all(awaited), Op::scan_all(slow)], Freshness::default());
    assert!(read.expect("reads go on").lag > millis(2000));
    cluster.inject(Fault::SlowSite(TOP, millis(0)))?;
    cluster.run_for(millis(5000))?;
    assert_eq!(named_by_awaited_write(&mut cluster, 3)?, []);
    cluster.finish().map(drop)
}

#[test]
fn an_awaited_write_names_a_holder_that_is_cut_off_in_part_or_whole() -> Script {
    let mut cluster = start_with_awaited_berths()?;
    let [leader, other, follower] = cluster.roles(MIDDLE);
    cluster.separate(vec![follower], cluster.nodes())?;
    cluster.run_for(millis(3000))?;
    assert_eq!(named_by_awaited_write(&mut cluster, 1)?, [MIDDLE]);
    // Whichever leads next has never heard from the follower.
    for node in [leader, other] {
        cluster.inject(Fault::Kill(node))?;
        cluster.inject(Fault::Start(node, Return::Intact))?;
        cluster.run_for(millis(5000))?;
    }
    assert_eq!(named_by_awaited_write(&mut cluster, 2)?, [MIDDLE]);
    cluster.heal()?;
    cluster.settle()?;
    assert_eq!(named_by_awaited_write(&mut cluster, 3)?, []);
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    assert_eq!(named_by_awaited_write(&mut cluster, 4)?, [MIDDLE]);
    cluster.heal()?;
    cluster.finish().map(drop)
}

/// The sites that the WARNING of a write to LOW's `berths` names.
fn named_by_awaited_write(cluster: &mut Simulation, key: u8) -> Result<Vec<SiteId>, Violation> {
    let (writer, berths) = (cluster.roles(LOW)[0], cluster.place("berths", "LOW"));
    let outcome = cluster.write(writer, vec![Op::put(berths, key)])?;
    let Outcome::Finished(finished) = outcome else { panic!("the write gave {outcome:?}") };
    Ok(finished.absent)
}

#[test]
fn a_new_leader_warns_of_no_holder_that_has_the_write() -> Script {
    for absent in [vec![], vec![MIDDLE]] {
        let mut cluster = start_with_awaited_berths()?;
        let [leader, follower, _] = cluster.roles(LOW);
        absent.iter().try_for_each(|&site| cluster.inject(Fault::Cut(everyone_but(site), members(site))))?;
        let (began, id) = (cluster.now(), cluster.submit(follower, vec![Op::put(cluster.place("berths", "LOW"), 1)])?);
        cluster.run_for(millis(20))?;
        cluster.inject(Fault::HandOver(leader))?;
        let outcome = cluster.await_outcome(id)?;
        assert!(matches!(&outcome, Outcome::Finished(it) if it.absent == absent), "{outcome:?}");
        assert!(!absent.is_empty() || cluster.now() - began < millis(1000));
    }
    Ok(())
}

fn start_with_awaited_berths() -> Result<Simulation, Violation> {
    let mut plan = reports_at_middle(&["LOW", "TOP"]);
    plan.settings.await_holders.insert("berths".to_owned());
    start_with(Mix::quiet(plan))
}

/// MIDDLE has report copies of the `berths` of `owners`, and nothing else is copied.
fn reports_at_middle(owners: &[&str]) -> Plan {
    let at_middle = owners.iter().map(|&owner| (owner.into(), ["MIDDLE".into()].into())).collect();
    let spec = PlacementSpec {
        sites: ["TOP", "MIDDLE", "LOW"].map(|site| (site.into(), 3)).into(),
        report_copies: [("berths".into(), at_middle)].into(),
        ..PlacementSpec::default()
    };
    Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() }
}

fn fragment(place: Place) -> tidemark_base::Fragment {
    let Place::Fixed(fragment) = place else { unreachable!("it always exists") };
    fragment
}

fn copy_state(cluster: &mut Simulation, node: NodeId, place: Place) -> CopyState {
    match read(cluster, node, Freshness::default(), |_, access| Ok(access.copy_state(fragment(place)))) {
        Attempt::Answered(answer) => answer.value.expect("the copy is held"),
        _ => panic!("reads go on"),
    }
}

/// One try at a read, during which the cluster can be made to run on.
fn read<T>(
    cluster: &mut Simulation,
    node: NodeId,
    freshness: Freshness,
    mut statements: impl FnMut(&mut Simulation, &mut dyn Access) -> Result<T, Stop>,
) -> Attempt<T> {
    let (view, began) = cluster.view(node).expect("the node serves");
    let request = ReadRequest { began, freshness, previous: Position::MIN, workload: Workload::Read };
    let budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
    view.read(began, request, budget, &mut |access| statements(cluster, access))
}
