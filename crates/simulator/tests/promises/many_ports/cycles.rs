//! A leader whose machine is short of CPU works in cycles. That costs a write one cycle at most, and no promise.

use std::sync::Arc;

use tidemark_core::Refusal;

use super::*;

const CYCLE: Duration = Duration::from_millis(25);

fn crowded(adjust: impl FnOnce(&mut Mix)) -> Result<Ports, Violation> {
    Ports::quiet_among_many(|mix| {
        mix.cycle = CYCLE;
        adjust(mix)
    })
}

fn give_three_nodes(mix: &mut Mix) {
    let plan = Arc::make_mut(&mut mix.plan);
    let mut spec = plan.placement.spec().clone();
    spec.sites[0].1 = 3;
    plan.placement = Placement::new(spec);
}

#[test]
fn a_cycle_has_one_entry_however_many_bookings_come() -> Script {
    let (mut ports, site, mut sent) = (crowded(give_three_nodes)?, SiteId(0), Vec::new());
    let log_end = |ports: &Ports| ports.cluster.status(node_of(site)).unwrap().log_last;
    let before = log_end(&ports);
    for step in 0..400 {
        let id = ports.cluster.submit(NodeId { site, member: step as u8 % 3 }, ports.booking(site, step))?;
        sent.push(Sent { id, site, step, at: ports.cluster.now() });
        ports.cluster.run_for(millis(5))?;
    }
    let entries = log_end(&ports) - before;
    assert!((78..=82).contains(&entries), "{entries} entries in 80 cycles");
    assert!(ports.longest_wait(&sent)? < CYCLE + millis(10), "{:?}", ports.longest_wait(&sent));
    ports.cluster.finish().map(drop)
}

/// Its nodes would hold new writes back, and at last refuse them, although that shortens no cycle.
#[test]
fn the_bookings_that_gather_for_one_cycle_are_not_taken_for_a_queue() -> Script {
    let (mut ports, site, mut sent) = (crowded(give_three_nodes)?, SiteId(0), Vec::new());
    for step in 0..800 {
        let id = ports.cluster.submit(NodeId { site, member: step as u8 % 3 }, ports.booking(site, step))?;
        sent.push(Sent { id, site, step, at: ports.cluster.now() });
        ports.cluster.run_for(CYCLE / 40)?;
    }
    assert!(ports.longest_wait(&sent)? < CYCLE + millis(10), "{:?}", ports.longest_wait(&sent));
    let strained = ports.results(&sent)?.into_iter().filter(|(_, finished)| finished.strain.is_some());
    assert_eq!(strained.count(), 0);
    ports.cluster.finish().map(drop)
}

#[test]
fn replans_go_on_and_hold_up_no_booking() -> Script {
    let mut ports = crowded(|_| ())?;
    let (replans, bookings) = (ports.send(2000, Ports::replan)?, ports.send(500, Ports::booking)?);
    // Among many sites it takes up to 40 ms more even with no cycles. Those can then cost it a turn.
    assert!(ports.longest_wait(&replans)? < REPLAN_MAX + 7 * CYCLE, "{:?}", ports.longest_wait(&replans));
    assert!(ports.longest_wait(&bookings)? < LOCAL + CYCLE, "{:?}", ports.longest_wait(&bookings));
    ports.cluster.finish().map(drop)
}

#[test]
fn a_cut_link_or_a_killed_leader_costs_the_other_ports_no_refusal() -> Script {
    for (kills, after_ms) in [false, true].into_iter().flat_map(|kills| [0, 70, 140].map(|ms| (kills, ms))) {
        let mut ports = crowded(give_three_nodes)?;
        ports.cluster.run_for(millis(after_ms))?;
        match kills {
            true => ports.cluster.inject(Fault::Kill(ports.cluster.leader(SiteId(0)).expect("it has one")))?,
            false => ports.strike(Fault::CutLinks, &[(1, 4), (4, 1)])?,
        }
        let mut sent = Vec::new();
        for step in 0..20 {
            for site in (1..5).map(SiteId) {
                let id = ports.cluster.submit(node_of(site), ports.booking(site, step))?;
                sent.push(Sent { id, site, step, at: ports.cluster.now() });
            }
            ports.cluster.run_for(millis(113))?;
        }
        assert!(ports.longest_wait(&sent)? < millis(200) + 4 * CYCLE, "{:?}", ports.longest_wait(&sent));
        ports.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_write_is_still_refused_half_a_second_after_its_port_is_cut_off() -> Script {
    for after_ms in [0, 70, 140] {
        let (mut ports, last) = (crowded(|_| ())?, SiteId(4));
        ports.cluster.run_for(millis(after_ms))?;
        ports.strike(Fault::CutLinks, &[0, 1, 2, 3].map(|other| (other, 4)))?;
        ports.cluster.run_for(millis(500))?;
        let outcome = ports.cluster.write(node_of(last), vec![ports.change("slots", last)])?;
        assert!(matches!(outcome, Outcome::Refused(Refusal::Unreachable(_))), "{outcome:?}");
        ports.cluster.finish()?;
    }
    Ok(())
}

/// A phase is hardly longer than a cycle here, so the plan's lead has nothing to spare for those.
#[test]
fn standing_fences_keep_ahead_of_the_time_over_short_links() -> Script {
    let ports = Ports::carrying_among_many(|mix| {
        mix.cycle = CYCLE;
        let plan = Arc::make_mut(&mut mix.plan);
        plan.round_trips.iter_mut().flatten().for_each(|round_trip| *round_trip /= 4);
        plan.lags.iter_mut().for_each(|lag| *lag /= 4);
    })?;
    ports.check_fences_keep_ahead(0)
}
