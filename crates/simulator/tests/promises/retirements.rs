//! A site is lost in the middle of a change of placement. Its retirement must end, and keep what the survivors have.

use std::collections::BTreeMap;

use tidemark_base::{Loss, Placement, PlacementSpec, Plan, SiteId, Stage, StreamEnd};
use tidemark_plan::{Retirement, RetirementStep};
use tidemark_simulator::{Fault, Mix, Op, Simulation, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, plan, start_with};

const BEFORE_SETTLED: [Stage; 5] = [Stage::Announce, Stage::Clear, Stage::Fill, Stage::Fence, Stage::Switch];

/// MIDDLE hands its rows over to TOP, which coordinates. Only MIDDLE has its `notes`.
struct Handover {
    cluster: Simulation,
    retirement: Retirement,
    old: Plan,
    new: Plan,
}

impl Handover {
    fn begin(leave_behind: bool) -> Result<Self, Violation> {
        let mut old = plan();
        old.settings.leave_behind = leave_behind;
        let mut cluster = start_with(Mix::quiet(old.clone()))?;
        let notes = cluster.place("notes", "MIDDLE");
        cluster.commit(members(MIDDLE)[0], notes, 1)?;
        let last = Placement::new(old.placement.spec().handed_over("MIDDLE", "TOP").without("MIDDLE"));
        let retirement = Retirement { site: "MIDDLE".into(), heir: "TOP".into(), last: old.with_placement(last, &old) };
        let new = retirement.plan_for(RetirementStep::HandOver, &old, BTreeMap::new(), 1);
        // So that the others are ready for each step well before LOW.
        cluster.inject(Fault::SlowSite(LOW, millis(200)))?;
        cluster.change_plan(TOP, &new);
        Ok(Self { cluster, retirement, old, new })
    }

    /// Runs until TOP has been at `stage` for a while.
    fn run_to(&mut self, stage: Stage, after_ms: u64) -> Script {
        assert!(self.cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, stage)))?, "{stage:?}");
        self.cluster.run_for(millis(after_ms))
    }

    /// Returns what was agreed about the lost site's rows.
    fn lose_and_retire(&mut self) -> Result<Loss, Violation> {
        lose(&mut self.cluster, MIDDLE)?;
        self.cluster.inject(Fault::SlowSite(LOW, millis(0)))?;
        let has_switched = self.cluster.stage_at(TOP) >= Some((1, Stage::Switch));
        retire(&mut self.cluster, &self.retirement, if has_switched { &self.new } else { &self.old }, TOP)
    }

    fn notes_at_heir(&mut self) -> Result<Vec<u8>, Violation> {
        let notes = self.cluster.place("notes", "MIDDLE");
        self.cluster.commit(members(TOP)[0], notes, 255)?;
        self.cluster.run_for(millis(1000))?;
        Ok(keys(&self.cluster.scan(members(TOP)[0], notes)))
    }
}

fn lose(cluster: &mut Simulation, site: SiteId) -> Script {
    members(site).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(3000))
}

/// As `tidemark retire` does it for a lost site.
fn retire(cluster: &mut Simulation, retirement: &Retirement, from: &Plan, at: SiteId) -> Result<Loss, Violation> {
    let (mut in_force, mut agreed) = (from.clone(), None);
    let survivors = || retirement.last.placement.sites();
    while let Some(step) = retirement.next_step(&in_force, true) {
        let end_at = |site| {
            let status = cluster.status(cluster.leader(site).unwrap()).unwrap();
            (site, status.placement.stream_ends.get(&retirement.site).copied().unwrap_or(StreamEnd::NOTHING))
        };
        in_force = retirement.plan_for(step, &in_force, survivors().map(end_at).collect(), 0);
        agreed = in_force.placement.spec().loss.clone().or(agreed);
        let number = cluster.change_plan(at, &in_force);
        let is_over = |it: &Simulation| survivors().all(|site| it.stage_at(site) == Some((number, Stage::Settled)));
        let has_ended = cluster.run_until(millis(30_000), is_over)?;
        assert!(has_ended, "{step:?}: {:?}", cluster.status(cluster.leader(at).unwrap()).unwrap().placement);
    }
    cluster.run_for(millis(1000))?;
    Ok(agreed.expect("the site was lost"))
}

#[test]
fn an_heir_that_has_been_filled_keeps_the_rows_of_a_site_that_is_then_lost() -> Script {
    let mut handover = Handover::begin(true)?;
    handover.run_to(Stage::Fill, 300)?;
    let loss = handover.lose_and_retire()?;
    assert!(loss.holders.keys().all(|&key| loss.is_whole(key)) && !loss.holders.is_empty(), "{loss:?}");
    assert_eq!(handover.notes_at_heir()?, [1, 255]);
    Ok(())
}

#[test]
fn a_site_that_is_lost_at_any_step_of_its_handover_can_be_retired() -> Script {
    for leave_behind in [true, false] {
        for (stage, after_ms) in BEFORE_SETTLED.into_iter().flat_map(|stage| [0, 150, 300].map(|ms| (stage, ms))) {
            println!("leave_behind = {leave_behind}, {after_ms} ms after {stage:?}");
            let mut handover = Handover::begin(leave_behind)?;
            handover.run_to(stage, after_ms)?;
            let loss = handover.lose_and_retire()?;
            // Either the row is there, or the operator has been told that it is not.
            let is_whole = loss.holders.keys().all(|&key| loss.is_whole(key));
            assert!(is_whole || stage < Stage::Fence, "{loss:?}");
            assert!(handover.notes_at_heir()? == [1, 255] || !is_whole, "{loss:?}");
        }
    }
    Ok(())
}

#[test]
fn an_heirs_copy_that_is_ahead_of_the_stream_is_not_called_whole() -> Script {
    let mut handover = Handover::begin(true)?;
    let notes = handover.cluster.place("notes", "MIDDLE");
    handover.run_to(Stage::Clear, 250)?;
    // The stream to the heir stops, and the fill then brings rows that are ahead of it.
    let mut last_ping = None;
    handover.cluster.tap(move |from, to, message| {
        let shown = format!("{message:?}");
        match (from.site, to.site) {
            (MIDDLE, TOP) if shown.contains("Ping(") => last_ping = Some(message.clone()),
            (MIDDLE, TOP) if shown.contains("Packet(") => *message = last_ping.clone().unwrap_or(message.clone()),
            _ => {}
        }
    });
    handover.cluster.submit(members(MIDDLE)[0], vec![Op::put(notes, 2), Op::put(notes, 3)])?;
    handover.run_to(Stage::Fill, 300)?;
    let loss = handover.lose_and_retire()?;
    let end = loss.ends.as_ref().unwrap()[&TOP];
    assert!(end.is_filled && !end.is_clean, "{loss:?}");
    assert!(handover.notes_at_heir()?.contains(&1));
    Ok(())
}

#[test]
fn a_coordinator_that_is_lost_at_the_switch_can_be_retired_from_another_site() -> Script {
    let old = plan();
    let mut cluster = start_with(Mix::quiet(old.clone()))?;
    let slots = cluster.place("slots", "LOW");
    cluster.commit(members(LOW)[0], slots, 1)?;
    let mut spec = old.placement.spec().clone();
    spec.copies.insert("slots".into(), [("LOW".into(), ["MIDDLE".into()].into())].into());
    let new = Plan { placement: Placement::new(PlacementSpec { number: 1, ..spec }), ..old };
    cluster.change_plan(LOW, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Switch)))?);
    lose(&mut cluster, LOW)?;

    let last = Placement::new(new.placement.spec().handed_over("LOW", "TOP").without("LOW"));
    let retirement = Retirement { site: "LOW".into(), heir: "TOP".into(), last: new.with_placement(last, &new) };
    retire(&mut cluster, &retirement, &new, TOP)?;
    cluster.commit(members(TOP)[0], slots, 2)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], slots)), [1, 2]);
    Ok(())
}

#[test]
fn a_site_that_others_follow_can_be_retired_at_the_switch_though_none_may_be_left_behind() -> Script {
    let mut old = plan();
    old.settings.leave_behind = false;
    let mut cluster = start_with(Mix::quiet(old.clone()))?;
    let new = with_one_more_copy(&old);
    cluster.change_plan(TOP, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
    lose(&mut cluster, MIDDLE)?;
    let last = Placement::new(new.placement.spec().handed_over("MIDDLE", "TOP").without("MIDDLE"));
    let retirement = Retirement { site: "MIDDLE".into(), heir: "TOP".into(), last: new.with_placement(last, &new) };
    retire(&mut cluster, &retirement, &new, TOP)?;
    cluster.commit(members(TOP)[0], cluster.place("berths", "MIDDLE"), 1).map(drop)
}

#[test]
fn a_change_ends_although_a_site_falls_silent_at_every_fence() -> Script {
    let mut cluster = start_with(Mix::quiet(plan()))?;
    cluster.change_plan(TOP, &with_one_more_copy(&plan()));
    for _ in 0..10 {
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) >= Some((1, Stage::Fence)))?);
        if cluster.stage_at(TOP) > Some((1, Stage::Fence)) {
            return Ok(());
        }
        // As a site does that has a large placement to work out.
        cluster.separate(members(LOW), everyone_but(LOW))?;
        cluster.run_for(millis(1000))?;
        cluster.heal()?;
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) != Some((1, Stage::Fence)))?);
    }
    panic!("the change keeps falling back");
}

fn with_one_more_copy(old: &Plan) -> Plan {
    let mut spec = PlacementSpec { number: 1, ..old.placement.spec().clone() };
    spec.copies.insert("slots".into(), [("LOW".into(), ["TOP".into(), "MIDDLE".into()].into())].into());
    Plan { placement: Placement::new(spec), ..old.clone() }
}
