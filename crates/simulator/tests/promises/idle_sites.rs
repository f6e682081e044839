//! A port hands over while an earlier one, whose heir it is, has yet to be removed. The new heir must not take one for the other.

use std::collections::BTreeMap;

use tidemark_base::{Placement, Plan, Stage};
use tidemark_base::{Retirement, RetirementStep};
use tidemark_simulator::{Fault, Mix, Observation, Op, Simulation, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, plan, start_with};
use crate::retirements::ByHand;
use crate::retirements::{lose, retire};

/// TOP has handed over to MIDDLE, and has not been removed. MIDDLE hands over to LOW, and has sent it all its rows.
fn fill_heir_beside_idle_site() -> Result<(Simulation, Retirement, Plan), Violation> {
    let mut mix = Mix::quiet(plan());
    mix.tuning.sizes.stream_bytes_max = 3000;
    let (first, mut cluster) = (plan(), start_with(mix)?);
    let notes = cluster.place("notes", "MIDDLE");
    cluster.commit(members(MIDDLE)[0], notes, 1)?;
    let old = first.with_placement(Placement::new(first.placement.spec().handed_over("TOP", "MIDDLE")), &first);
    cluster.change_plan(LOW, &old);
    cluster.run_for(millis(5000))?;
    let last = Placement::new(old.placement.spec().handed_over("MIDDLE", "LOW").without("MIDDLE"));
    let retirement = Retirement::of("MIDDLE", "LOW", old.with_placement(last, &old));
    cluster.inject(Fault::SlowSite(TOP, millis(2000)))?;
    cluster.change_plan(LOW, &retirement.plan_for(RetirementStep::HandOver, &old, BTreeMap::new(), 2));
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((2, Stage::Fill)))?);
    cluster.run_for(millis(1500))?;
    Ok((cluster, retirement, old))
}

#[test]
fn an_heir_keeps_the_rows_of_a_port_that_is_lost_beside_an_idle_site() -> Script {
    let (mut cluster, retirement, _) = fill_heir_beside_idle_site()?;
    let notes = cluster.place("notes", "MIDDLE");
    lose(&mut cluster, MIDDLE)?;
    cluster.inject(Fault::SlowSite(TOP, millis(0)))?;
    cluster.run_for(millis(3000))?;
    retire(&mut cluster, &retirement, LOW)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(keys(&cluster.scan(members(LOW)[0], notes)), [1]);
    Ok(())
}

#[test]
fn an_heir_that_is_reseeded_beside_an_idle_site_gets_the_whole_feed() -> Script {
    let (mut cluster, ..) = fill_heir_beside_idle_site()?;
    let notes = cluster.place("notes", "MIDDLE");
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for _ in 0..100 {
        cluster.write(members(MIDDLE)[0], vec![Op::Put { place: notes, key: 0, padding: 100 }])?;
        cluster.run_for(millis(50))?;
    }
    cluster.heal()?;
    assert!(cluster.run_until(millis(60_000), |it| it.stage_at(LOW) == Some((2, Stage::Settled)))?);
    cluster.run_for(millis(3000))?;
    let read = vec![Op::Changes { place: notes, after_seq: 0, limit: 1000 }];
    let read = cluster.read(members(LOW)[0], read, Default::default()).expect("reads go on");
    assert!(matches!(&read.transcript[..], [Observation::Fed { changes, .. }] if changes.len() == 101), "{read:?}");
    Ok(())
}
