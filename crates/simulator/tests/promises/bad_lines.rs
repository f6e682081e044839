//! A thin or noisy line costs what it must, and repair adds little to that.

use tidemark_base::{Placement, PlacementSpec, Plan, Stage};
use tidemark_simulator::{Fault, Mix, Op, Path, Simulation};

use crate::cluster::*;

/// TOP writes `kilobytes` of rows that LOW has a copy of.
fn write_backlog(cluster: &mut Simulation, kilobytes: u64) -> Script {
    let place = cluster.place("berths", "TOP");
    for batch in 0..kilobytes / 20 {
        let ops = (0..4).map(|row| Op::Put { place, key: (4 * batch + row) as u8, padding: 5000 }).collect();
        cluster.submit(cluster.roles(TOP)[0], ops)?;
        cluster.run_for(millis(5))?;
    }
    Ok(())
}

fn is_caught_up(cluster: &Simulation) -> bool {
    let streams = cluster.leader(TOP).and_then(|leader| cluster.status(leader)).map(|it| it.leading.streams);
    streams.is_some_and(|streams| streams.iter().all(|it| it.reachable && it.unconfirmed == 0 && !it.reseeding))
}

#[test]
fn a_port_that_returns_over_a_thin_line_is_sent_its_backlog_once_and_stays_in_reach() -> Script {
    for (kilobits_per_second, kilobytes) in [(1000, 2000), (4000, 4000), (20_000, 20_000)] {
        let mut cluster = start_with(with_late_tables(mix(), &["berths"]))?;
        let elections = cluster.elections();
        cluster.separate(members(LOW), everyone_but(LOW))?;
        write_backlog(&mut cluster, kilobytes)?;
        cluster.run_for(millis(3000))?;
        cluster.inject(Fault::ThinLine(LOW, kilobits_per_second))?;
        cluster.inject(Fault::Mend(members(LOW), everyone_but(LOW)))?;
        cluster.inject(Fault::Mend(everyone_but(LOW), members(LOW)))?;
        let (began, needed) = (cluster.now(), millis(8000 * kilobytes / kilobits_per_second));
        cluster.run_for(millis(1500))?;
        while !is_caught_up(&cluster) {
            assert!(cluster.now() - began < needed * 3 / 2, "not in 1.5 times {needed:?}: {:?}", cluster.traffic());
            let streams = cluster.status(cluster.roles(TOP)[0]).unwrap().leading.streams;
            assert!(streams.iter().all(|it| it.reachable), "{streams:?} after {:?}", cluster.now() - began);
            cluster.run_for(millis(100))?;
        }
        println!("{:?} for {needed:?}: {:?}", cluster.now() - began, cluster.traffic());
        assert!(cluster.traffic().thin_bytes < 1300 * kilobytes, "{:?} for {kilobytes} kB", cluster.traffic());
        assert_eq!(cluster.elections(), elections);
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_load_beside_a_thin_line_leaves_room_for_the_pings() -> Script {
    let mut cluster = start_with(with_late_tables(mix(), &["berths"]))?;
    cluster.inject(Fault::ThinLine(LOW, 4000))?;
    write_backlog(&mut cluster, 4000)?;
    let began = cluster.now();
    while !is_caught_up(&cluster) {
        let streams = [TOP, MIDDLE, LOW].map(|site| cluster.status(cluster.roles(site)[0]).unwrap().leading.streams);
        // Proof of contact must be younger than this.
        assert!(streams.iter().flatten().all(|it| it.reachable && it.round_trip_ms < Some(450.0)), "{streams:?}");
        assert!(cluster.now() - began < millis(12_000));
        cluster.run_for(millis(20))?;
    }
    cluster.finish().map(drop)
}

/// LOW is being sent so many `kilobytes` over a line of this rate. That takes at most half as long again as it must, and 2 s to begin.
fn carry_once(
    cluster: &mut Simulation,
    (kilobytes, rate): (u64, u64),
    is_done: impl Fn(&Simulation) -> bool,
) -> Script {
    let (began, needed, elections) = (cluster.now(), millis(8000 * kilobytes / rate), cluster.elections());
    cluster.run_for(millis(1500))?;
    while !is_done(cluster) {
        let took = cluster.now() - began;
        assert!(took < needed * 3 / 2 + millis(2000), "not in 1.5 times {needed:?}: {:?}", cluster.traffic());
        let streams = cluster.status(cluster.roles(TOP)[0]).unwrap().leading.streams;
        assert!(streams.iter().all(|it| it.reachable), "{streams:?} after {took:?}");
        cluster.run_for(millis(100))?;
    }
    println!("{:?} for {needed:?}: {:?}", cluster.now() - began, cluster.traffic());
    assert!(cluster.traffic().thin_bytes < 1300 * kilobytes, "{:?} for {kilobytes} kB", cluster.traffic());
    assert_eq!(cluster.elections(), elections);
    Ok(())
}

#[test]
fn a_reseed_over_a_thin_line_is_sent_once_and_its_holder_stays_in_reach() -> Script {
    for rate in [1000, 4000] {
        let mut mix = with_late_tables(mix(), &["berths"]);
        mix.tuning.sizes.stream_bytes_max = 50_000;
        let mut cluster = start_with(mix)?;
        cluster.separate(members(LOW), everyone_but(LOW))?;
        write_backlog(&mut cluster, 1280)?;
        // The stream's newest segment is never trimmed.
        cluster.run_for(millis(2000))?;
        write_backlog(&mut cluster, 20)?;
        cluster.run_for(millis(6000))?;
        cluster.inject(Fault::ThinLine(LOW, rate))?;
        cluster.inject(Fault::Mend(members(LOW), everyone_but(LOW)))?;
        cluster.inject(Fault::Mend(everyone_but(LOW), members(LOW)))?;
        carry_once(&mut cluster, (1280, rate), is_caught_up)?;
        assert!(cluster.finish()?.coverage.count(Path::Reseeded) > 0);
    }
    Ok(())
}

#[test]
fn a_fill_over_a_thin_line_is_sent_once_and_its_holder_stays_in_reach() -> Script {
    for rate in [1000, 4000] {
        let mut spec = plan().placement.spec().clone();
        spec.copies.get_mut("berths").unwrap().get_mut("TOP").unwrap().remove("LOW");
        let old = Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() };
        let mut cluster = start_with(Mix::quiet(old))?;
        write_backlog(&mut cluster, 1280)?;
        cluster.run_for(millis(8000))?;
        cluster.inject(Fault::ThinLine(LOW, rate))?;
        let placement = Placement::new(PlacementSpec { number: 1, ..plan().placement.spec().clone() });
        cluster.change_plan(TOP, &Plan { placement, ..plan() });
        assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == Some((1, Stage::Fill)))?);
        // The change feed goes with the rows.
        carry_once(&mut cluster, (2 * 1280, rate), |it| it.stage_at(LOW) > Some((1, Stage::Fill)))?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn jitter_on_every_link_moves_no_lead_and_starts_few_probes() -> Script {
    for jitter in [100, 200, 400] {
        let mut cluster = start()?;
        let elections = cluster.elections();
        cluster.inject(Fault::Jitter(millis(jitter)))?;
        cluster.run_for(millis(10_000))?;
        let before = cluster.traffic();
        cluster.run_for(millis(50_000))?;
        let (all, probes) = (cluster.traffic().messages - before.messages, cluster.traffic().probes - before.probes);
        println!("{jitter} ms: {probes} of {all}, {} elections", cluster.elections() - elections);
        assert_eq!(cluster.elections(), elections, "{jitter} ms");
        assert!(5 * probes < all - probes, "{probes} of {all} messages, with {jitter} ms");
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_detour_ends_although_the_site_at_its_far_end_has_changed_its_leader() -> Script {
    let mut cluster = start()?;
    let detours = |cluster: &Simulation| cluster.status(cluster.roles(TOP)[0]).unwrap().leading.detours.len();
    cluster.inject(Fault::CutLinks(members(TOP), members(LOW)))?;
    cluster.inject(Fault::CutLinks(members(LOW), members(TOP)))?;
    cluster.run_for(millis(3000))?;
    assert_eq!(detours(&cluster), 1);
    cluster.heal()?;
    cluster.inject(Fault::HandOver(cluster.roles(LOW)[0]))?;
    cluster.run_for(millis(7000))?;
    assert_eq!(detours(&cluster), 0);
    cluster.finish().map(drop)
}
