//! Wall clocks that are wrong by years. The checker excuses lags by the worst clock's error, so these judge for themselves.

use std::time::Duration;

use tidemark_base::{NodeId, Placement, PlacementSpec, Plan, SiteId, Tick};
use tidemark_core::Freshness;
use tidemark_simulator::{EPOCH, Fault, Mix, Op, Return, Simulation, Violation};

use crate::cluster::*;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn restart_at(cluster: &mut Simulation, nodes: &[NodeId], wall: Tick) -> Script {
    for &node in nodes {
        cluster.inject(Fault::Crash(node))?;
        cluster.inject(Fault::SetWallClock(node, wall))?;
    }
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))
}

/// Every site writes, and LOW is told of a lag that is neither less than the journey from TOP nor far more.
/// Returns the time that the cluster keeps.
#[track_caller]
fn check_well(cluster: &mut Simulation) -> Result<Tick, Violation> {
    let (berths, slots) = (cluster.place("berths", "TOP"), cluster.place("slots", "LOW"));
    cluster.run_for(millis(4000))?;
    let mut time = Tick(0);
    for key in 0..6 {
        let node = |site: SiteId| members(site)[usize::from(key) % 3];
        time = cluster.commit(node(TOP), berths, key)?.tick;
        cluster.submit(node(LOW), vec![Op::Get(berths, key), Op::put(slots, key)])?;
        for _ in 0..40 {
            cluster.run_for(millis(7))?;
            let lag = cluster.scan(node(LOW), berths).lag;
            assert!(lag >= millis(75) && lag < millis(400), "the lag is given as {lag:?}");
        }
        cluster.commit(node(LOW), slots, key)?;
    }
    Ok(time)
}

#[test]
fn a_wall_clock_that_jumps_years_under_a_running_node_changes_nothing() -> Script {
    let mut cluster = start()?;
    for (site, wall) in [(TOP, EPOCH + 30 * YEAR), (LOW, Tick(0)), (TOP, Tick(0)), (LOW, EPOCH + 200 * YEAR)] {
        members(site).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))?;
        assert!(check_well(&mut cluster)? < EPOCH + cluster.now());
    }
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_restarts_years_off_takes_its_time_from_the_others() -> Script {
    let mut cluster = start()?;
    for (site, wall) in [(TOP, EPOCH + 30 * YEAR), (LOW, Tick(0)), (TOP, Tick(0)), (LOW, EPOCH + 200 * YEAR)] {
        // It elects a leader before it hears from them.
        cluster.separate(members(site), everyone_but(site))?;
        restart_at(&mut cluster, &members(site), wall)?;
        cluster.run_for(millis(700))?;
        cluster.heal()?;
        assert!(check_well(&mut cluster)? < EPOCH + cluster.now() + millis(100));
    }
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_restarts_years_off_and_alone_leaves_the_time_as_it_is() -> Script {
    let mut cluster = start()?;
    for (site, wall) in [(TOP, EPOCH + 30 * YEAR), (LOW, Tick(0)), (LOW, EPOCH + 200 * YEAR)] {
        cluster.separate(members(site), everyone_but(site))?;
        restart_at(&mut cluster, &members(site), wall)?;
        cluster.run_for(millis(5000))?;
        assert!(!cluster.is_silent(members(site)[0], cluster.place("berths", "TOP")));
        cluster.heal()?;
        assert!(check_well(&mut cluster)? < EPOCH + cluster.now() + millis(100));
    }
    cluster.finish().map(drop)
}

#[test]
fn after_a_long_stop_of_everything_one_wrong_clock_does_not_set_the_time() -> Script {
    for wrong in [EPOCH + 30 * YEAR, Tick(0)] {
        let mut cluster = start()?;
        // No ping outlasts a long stop. One that did would bring the time from before it.
        cluster.nodes().into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.run_for(millis(200))?;
        let (began, truth) = (cluster.now(), EPOCH + YEAR);
        restart_at(&mut cluster, &everyone_but(TOP), truth)?;
        restart_at(&mut cluster, &members(TOP), wrong)?;
        let time = check_well(&mut cluster)?;
        assert!(truth < time && time < truth + (cluster.now() - began) + millis(100), "{time:?} since {truth:?}");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_site_that_has_run_years_ahead_alone_takes_the_others_along_and_lags_stay_true() -> Script {
    let mut cluster = start()?;
    for (site, years) in [(TOP, 30), (MIDDLE, 60), (LOW, 200)] {
        cluster.separate(members(site), everyone_but(site))?;
        restart_at(&mut cluster, &members(site), EPOCH + years * YEAR)?;
        cluster.inject(Fault::Clear(members(site)[0]))?;
        cluster.run_for(millis(3000))?;
        cluster.heal()?;
        assert!(check_well(&mut cluster)? > EPOCH + years * YEAR);
    }
    // The clocks are mended, and every node restarts. Positions cannot go back, so the time stays ahead.
    let (nodes, truth) = (cluster.nodes(), EPOCH + cluster.now());
    restart_at(&mut cluster, &nodes, truth)?;
    assert!(check_well(&mut cluster)? > EPOCH + 200 * YEAR);
    cluster.finish().map(drop)
}

#[test]
fn lags_are_true_again_two_seconds_after_a_fast_clock_is_set_right() -> Script {
    let mut cluster = start()?;
    let berths = cluster.place("berths", "TOP");
    let set_top = |cluster: &mut Simulation, error| {
        let wall = EPOCH + cluster.now() + error;
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::SetWallClock(node, wall)))
    };
    let offsets = |cluster: &Simulation, site| -> Vec<i64> {
        let status = cluster.status(cluster.roles(site)[0]).unwrap();
        status.leading.clock_offsets.iter().map(|offset| offset.ahead_ms.round() as i64).collect()
    };
    set_top(&mut cluster, millis(99))?;
    cluster.run_for(millis(4000))?;
    assert_eq!([TOP, LOW].map(|site| offsets(&cluster, site)), [[99, 99], [-99, 0]]);

    set_top(&mut cluster, millis(0))?;
    cluster.run_for(millis(2000))?;
    for _ in 0..100 {
        cluster.run_for(millis(23))?;
        // TOP stamps no later than its time, and that is now the true one.
        assert!(cluster.commit(members(TOP)[0], berths, 0)?.tick <= EPOCH + cluster.now());
        let lag = cluster.scan(members(LOW)[0], berths).lag;
        assert!(lag >= millis(75), "the lag is given as {lag:?}, less than the journey from TOP");
    }
    assert_eq!([TOP, LOW].map(|site| offsets(&cluster, site)), [[0, 0], [0, 0]]);
    cluster.finish().map(drop)
}

#[test]
fn a_position_from_a_site_that_shares_no_rows_can_be_read_after_although_its_clock_ran_ahead() -> Script {
    let sites = ["TOP", "MIDDLE", "LOW"].map(|site| (site.into(), 3)).into();
    let placement = Placement::new(PlacementSpec { sites, ..PlacementSpec::default() });
    let mut cluster = start_with(Mix::quiet(Plan { placement, relays: Default::default(), ..plan() }))?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    restart_at(&mut cluster, &members(LOW), EPOCH + YEAR)?;
    cluster.run_for(millis(6000))?;
    cluster.heal()?;
    cluster.run_for(millis(2000))?;
    let after = Some(cluster.commit(members(LOW)[0], cluster.place("notes", "LOW"), 0)?);
    cluster.run_for(millis(500))?;
    let ops = vec![Op::scan_all(cluster.place("notes", "TOP"))];
    cluster.read(members(TOP)[0], ops, Freshness { max_lag: None, after }).expect("the sites keep one time");
    cluster.finish().map(drop)
}
