//! The last step of a change of placement, which random seeds seldom find beside a clock that is behind.
#![cfg(debug_assertions)]

use std::time::Duration;

use tidemark_base::{Placement, Plan, Stage};
use tidemark_core::{Mistake, hold_back_steps};
use tidemark_simulator::{Concern, Fault, Mix, Op};

use crate::cluster::*;

#[test]
fn a_writer_keeps_its_old_fences_until_its_clock_has_passed_what_was_read_without_marks() -> Script {
    until_staged(|delay| {
        turn_a_backedge_under_a_standing_clock(delay)?;
        let violation = Mistake::SettleAtOnce.plant(|| turn_a_backedge_under_a_standing_clock(delay)).err();
        Ok(violation.inspect(|it| assert_eq!(it.concern, Concern::Serializability, "{it}")).is_some())
    })
}

/// TOP goes to the end of the order, so its copy of LOW's slots turns lazy.
fn turn_a_backedge_under_a_standing_clock(delay: Duration) -> Script {
    let mut spec = plan().placement.spec().clone();
    spec.copies.get_mut("berths").expect("it is copied").remove("TOP");
    let first = Plan { placement: Placement::new(spec.clone()), relays: Default::default(), ..plan() };
    spec.sites.rotate_left(1);
    let mut cluster = start_with(Mix::quiet(first.clone()))?;
    let slots = cluster.place("slots", "LOW");
    let number = cluster.change_plan(LOW, &first.with_placement(Placement::new(spec), &first));
    hold_back_steps(|site, (_, stage)| (site, stage) == (TOP, Stage::Switch));
    assert!(cluster.run_until(millis(30_000), |it| it.stage_at(MIDDLE) == Some((number, Stage::Switch)))?);

    // TOP switches late. Meanwhile LOW's clock stops for want of MIDDLE's marks, and TOP reads beyond it.
    cluster.run_for(millis(250) + delay)?;
    cluster.inject(Fault::Cut(members(MIDDLE), members(LOW)))?;
    cluster.run_for(millis(50))?;
    cluster.scan(cluster.roles(TOP)[0], slots);
    hold_back_steps(|_, _| false);
    cluster.run_until(millis(1000), |it| it.stage_at(LOW) == Some((number, Stage::Settled)))?;
    cluster.submit(members(LOW)[0], vec![Op::put(slots, 1)])?;
    cluster.run_for(millis(100))?;
    cluster.heal()?;
    cluster.finish().map(drop)
}
