//! The coordinator of a change is lost when one survivor has missed its last steps, or even whole changes.

use tidemark_base::{Placement, Plan, SiteId, Stage};
use tidemark_core::hold_back_steps;
use tidemark_simulator::{Fault, Mix, Simulation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, keys, members, millis, plan};
use crate::retirements::{let_steps_go, lose, retire, retirement_from};

/// What MIDDLE begins once it has settled the change.
#[derive(Clone, Copy, Debug)]
enum Sequel {
    Nothing,
    /// The same plan again, which takes one step.
    Renewal,
    OtherSettings,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    is_low_joining: bool,
    /// It hears nothing from MIDDLE once that has got to `missed`.
    deaf: SiteId,
    missed: Stage,
    sequel: Sequel,
}

/// LOW is no admin site, so TOP must retire MIDDLE however far it is behind.
fn plan_with(sites: usize, holders: &[&str]) -> Plan {
    let mut spec = plan().placement.spec().clone();
    let holders = holders.iter().map(|&it| it.into()).collect();
    spec.copies = [("notes".into(), [("MIDDLE".into(), holders)].into())].into();
    spec.sites.truncate(sites);
    let mut plan = plan().with_placement(Placement::new(spec), &plan());
    plan.settings.admin_sites = ["TOP".into(), "MIDDLE".into()].into();
    plan
}

fn check(case: Case) -> Script {
    println!("{case:?}");
    let (old, new) = (plan_with(if case.is_low_joining { 2 } else { 3 }, &["TOP"]), plan_with(3, &["TOP", "LOW"]));
    let mut cluster = Simulation::new(Mix::quiet(new.clone()).founded_with(old), 0)?;
    cluster.run_for(millis(3000))?;
    let notes = cluster.place("notes", "MIDDLE");
    cluster.commit(members(MIDDLE)[0], notes, 1)?;
    cluster.run_for(millis(500))?;

    cluster.change_plan(MIDDLE, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, case.missed)))?);
    cluster.inject(Fault::Cut(members(MIDDLE), members(case.deaf)))?;
    // Nor from the third site, which would pass the log on.
    hold_back_steps(move |site, step| site == case.deaf && step >= (1, case.missed));
    cluster.run_for(millis(300))?;
    let mut next = new.clone();
    next.settings.leave_behind ^= matches!(case.sequel, Sequel::OtherSettings);
    if !matches!(case.sequel, Sequel::Nothing) {
        let (number, other) = (cluster.change_plan(MIDDLE, &next), if case.deaf == TOP { LOW } else { TOP });
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(other).is_some_and(|it| it.0 == number))?);
        assert_eq!(cluster.stage_at(case.deaf), Some((1, Stage::Switch)));
    }
    lose(&mut cluster, MIDDLE)?;
    let_steps_go();

    let in_force = cluster.plan_in_force(TOP);
    retire(&mut cluster, &retirement_from(&in_force, "MIDDLE", "TOP"), TOP)?;
    cluster.commit(members(TOP)[0], notes, 2)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(keys(&cluster.scan(members(TOP)[0], notes)), [1, 2]);
    if in_force.placement.has_site(LOW) || cluster.plan_in_force(TOP).placement.has_site(LOW) {
        let own = cluster.place("notes", "LOW");
        cluster.commit(members(LOW)[0], own, 1)?;
    }
    Ok(())
}

#[test]
fn a_lost_coordinator_can_be_retired_whichever_step_a_survivor_has_missed() -> Script {
    for missed in std::iter::successors(Some(Stage::Announce), |stage| stage.next()) {
        for (is_low_joining, deaf) in [(true, TOP), (true, LOW), (false, TOP), (false, LOW)] {
            check(Case { is_low_joining, deaf, missed, sequel: Sequel::Nothing })?;
        }
    }
    Ok(())
}

#[test]
fn a_lost_coordinator_can_be_retired_although_a_joining_site_has_missed_its_next_change() -> Script {
    [Sequel::Renewal, Sequel::OtherSettings]
        .into_iter()
        .try_for_each(|sequel| check(Case { is_low_joining: true, deaf: LOW, missed: Stage::Settled, sequel }))
}

#[test]
fn a_lost_coordinator_can_be_retired_by_an_admin_site_that_has_missed_its_next_change() -> Script {
    for sequel in [Sequel::Renewal, Sequel::OtherSettings] {
        for is_low_joining in [true, false] {
            check(Case { is_low_joining, deaf: TOP, missed: Stage::Settled, sequel })?;
        }
    }
    Ok(())
}

#[test]
fn an_operator_is_never_told_that_a_change_is_refused_which_then_takes_effect() -> Script {
    let mut left_open = 0;
    for delay in (0..300).step_by(20) {
        let (old, new) = (plan_with(3, &["TOP"]), plan_with(3, &["TOP", "LOW"]));
        let mut cluster = Simulation::new(Mix::quiet(new.clone()).founded_with(old), 0)?;
        cluster.run_for(millis(3000))?;
        cluster.change_plan(MIDDLE, &new);
        cluster.run_for(millis(delay))?;
        let others = [members(TOP), members(LOW)].concat();
        cluster.inject(Fault::Cut(members(MIDDLE), others.clone()))?;
        cluster.run_for(millis(21_000))?;
        let refused = cluster.status(cluster.leader(MIDDLE).unwrap()).unwrap().placement.refused;
        cluster.inject(Fault::Mend(members(MIDDLE), others))?;
        cluster.run_for(millis(5000))?;
        if let Some((_, reason)) = refused.filter(|_| cluster.stage_at(TOP).is_some()) {
            assert!(reason.contains("may still"), "after {delay} ms: {reason}");
            left_open += 1;
        }
    }
    assert!(left_open > 0, "no cut met the proposal");
    Ok(())
}
