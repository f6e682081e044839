//! Changes of the schema beside sites that join, or that are lost and retired in the middle of one.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_base::{Placement, Plan, SiteId, Stage, StreamEnd};
use tidemark_base::{Retirement, RetirementStep};
use tidemark_core::{Freshness, Outcome, Refusal};
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Simulation};

use crate::cluster::*;
use crate::retirements::ByHand;
use crate::retirements::retirement_from;

#[test]
fn a_change_that_outlives_its_site_keeps_its_rows_whether_they_are_few_or_in_pieces() -> Script {
    for row_count in [3, 100] {
        let mut outcomes = BTreeSet::new();
        for delay in (0..900).step_by(30) {
            let mut mix = mix();
            mix.tuning.sizes.piece_bytes = 4096;
            let mut cluster = start_with(mix)?;
            let (berths, layout) = (cluster.place("berths", "TOP"), cluster.placement().layout("notes"));
            let rows = (0..row_count).map(|key| Op::Put { place: berths, key, padding: 200 });
            cluster.submit(members(TOP)[0], rows.chain([Op::CreateOrDrop { name: 1, layout }]).collect())?;
            cluster.run_for(millis(delay))?;
            members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
            retire_top(&mut cluster, &plan())?;
            for site in [MIDDLE, LOW] {
                let node = cluster.roles(site)[0];
                let has_change = has_change(&mut cluster, site);
                let found = keys(&cluster.scan(node, berths)).len();
                let expected = if has_change { usize::from(row_count) } else { 0 };
                assert_eq!(found, expected, "rows at {site:?}, when TOP was lost after {delay} ms");
                outcomes.insert(has_change);
            }
        }
        assert_eq!(outcomes.len(), 2, "TOP is lost both before and after its change can be decided");
    }
    Ok(())
}

#[test]
fn a_change_that_outlives_its_site_has_not_overtaken_the_writes_before_it() -> Script {
    // The only copy is behind a relay, which has just lost its link there.
    let first = plan_with_only_a_relayed_copy();
    let mut outcomes = BTreeSet::new();
    for delay in (0..1200).step_by(40) {
        let mut cluster = start_with(Mix::quiet(first.clone()))?;
        let (berths, layout) = (cluster.place("berths", "TOP"), cluster.placement().layout("notes"));
        cluster.separate(members(MIDDLE), members(LOW))?;
        cluster.commit(members(TOP)[0], berths, 1)?;
        cluster.submit(members(TOP)[0], vec![Op::put(berths, 2), Op::CreateOrDrop { name: 1, layout }])?;
        cluster.run_for(millis(delay))?;
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.inject(Fault::Mend(members(MIDDLE), members(LOW)))?;
        cluster.inject(Fault::Mend(members(LOW), members(MIDDLE)))?;
        retire_top(&mut cluster, &first)?;
        let (has_change, found) = (has_change(&mut cluster, LOW), keys(&cluster.scan(cluster.roles(LOW)[0], berths)));
        assert_eq!(has_change, found.contains(&2), "TOP was lost after {delay} ms");
        assert!(!has_change || found == [1, 2], "TOP was lost after {delay} ms");
        outcomes.insert(has_change);
    }
    assert_eq!(outcomes.len(), 2, "TOP is lost both before and after its change can be decided");
    Ok(())
}

#[test]
fn a_change_is_not_made_without_a_holder_that_has_granted_its_fence_and_lacks_the_writes_before_it() -> Script {
    let mut outcomes = BTreeSet::new();
    for delay in (0..500).step_by(20) {
        let first = plan_with_only_a_relayed_copy();
        let mut cluster = start_with(Mix::quiet(first.clone()))?;
        let (berths, layout) = (cluster.place("berths", "TOP"), cluster.placement().layout("notes"));
        cluster.separate(members(MIDDLE), members(LOW))?;
        cluster.commit(members(TOP)[0], berths, 1)?;
        // As a home does that proves a constraint on its own rows.
        let id = cluster.submit(members(TOP)[0], vec![Op::Hold(berths), Op::CreateOrDrop { name: 1, layout }])?;
        cluster.run_for(millis(delay))?;
        cluster.separate(members(TOP), members(LOW))?;
        let outcome = cluster.await_outcome(id)?;
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.inject(Fault::Mend(members(MIDDLE), members(LOW)))?;
        cluster.inject(Fault::Mend(members(LOW), members(MIDDLE)))?;
        retire_top(&mut cluster, &first)?;
        let (has_change, found) = (has_change(&mut cluster, LOW), keys(&cluster.scan(cluster.roles(LOW)[0], berths)));
        let case = format!("LOW was cut off after {delay} ms, and the change gave {outcome:?}");
        assert!(
            if has_change { found == [1] } else { outcome == Outcome::Refused(Refusal::SitesAway(vec![LOW])) },
            "{case}"
        );
        outcomes.insert(has_change);
    }
    assert!(outcomes.contains(&false), "LOW is cut off before it has the stream");
    Ok(())
}

#[test]
fn a_change_whose_holder_answers_but_stays_behind_is_refused_and_gets_no_write_refused() -> Script {
    let mut cluster = start()?;
    let (berths, layout) = (cluster.place("berths", "TOP"), cluster.placement().layout("notes"));
    let mut harmless = BTreeMap::new();
    cluster.tap(move |from, to, message| match to.site == LOW && format!("{message:?}").contains("Packet") {
        true => *message = harmless.get(&(from, to)).cloned().unwrap_or(message.clone()),
        false => drop(harmless.insert((from, to), message.clone())),
    });
    cluster.run_for(millis(1000))?;
    let id = cluster.submit(members(TOP)[0], vec![Op::put(berths, 1), Op::CreateOrDrop { name: 1, layout }])?;
    let table = Place::Named { name: 1, owner: cluster.placement().owner_of(MIDDLE) };
    for _ in 0..20 {
        cluster.run_for(millis(200))?;
        cluster.commit(members(MIDDLE)[0], table, 0)?;
    }
    assert_eq!(cluster.await_outcome(id)?, Outcome::Refused(Refusal::TimedOut));
    cluster.tap(|_, _, _| {});
    cluster.finish().map(drop)
}

#[test]
fn a_node_that_loses_its_leader_names_a_site_that_has_joined_since_it_started() -> Script {
    let (last, mut spec) = (plan(), plan().placement.spec().clone());
    spec.sites.pop();
    spec.copies.clear();
    let mut cluster = Simulation::new(mix().founded_with(last.with_placement(Placement::new(spec), &last)), 0)?;
    cluster.run_for(millis(3000))?;
    let number = cluster.change_plan(TOP, &last);
    assert!(cluster.run_until(millis(30_000), |it| it.stage_at(LOW) == Some((number, Stage::Settled)))?);
    cluster.run_for(millis(2000))?;

    // The node is cut off once it has adopted the change, and before the leader can say who else has.
    let (node, layout) = (cluster.roles(TOP)[1], cluster.placement().layout("notes"));
    let adopted = |it: &Simulation| it.status(node).map(|it| it.placement.schema_change);
    let before = adopted(&cluster);
    let id = cluster.submit(node, vec![Op::CreateOrDrop { name: 1, layout }])?;
    assert!(cluster.run_until(millis(2000), |it| adopted(it) > before)?);
    cluster.separate(vec![node], cluster.nodes().into_iter().filter(|&other| other != node).collect())?;
    let Outcome::Finished(finished) = cluster.await_outcome(id)? else { panic!("the change has committed") };
    assert_eq!(finished.absent, [MIDDLE, LOW]);
    Ok(())
}

#[test]
fn a_new_site_has_every_change_of_the_schema_before_it_serves() -> Script {
    let mut has_served_without_change = false;
    // The change is made before the new site is heard of, at some moment of its joining, or just after.
    for delay in [None].into_iter().chain((0..3000).step_by(100).map(Some)) {
        // It gets no copies, since rows would wait for their schema.
        let mut spec = plan().placement.spec().clone();
        spec.copies.clear();
        let last = Plan { placement: Placement::new(spec.clone()), relays: Default::default(), ..plan() };
        spec.sites.pop();
        let mut cluster = Simulation::new(
            Mix::quiet(last.clone()).founded_with(last.with_placement(Placement::new(spec), &last)),
            0,
        )?;
        cluster.run_for(millis(3000))?;
        let change = vec![Op::CreateOrDrop { name: 1, layout: last.placement.layout("notes") }];
        if delay.is_none() {
            assert!(matches!(cluster.write(members(MIDDLE)[0], change.clone())?, Outcome::Finished(_)));
        }
        // It hears all about the placement, but of no decision about the schema.
        // A node ignores another site's messages between members.
        let mut harmless = None;
        cluster.tap(move |_, to, message| match format!("{message:?}") {
            text if to.site == LOW && text.contains("Decided") && text.contains("decree: None") => {
                *message = harmless.clone().expect("members talk")
            }
            text if text.starts_with("Message(Member") => harmless = Some(message.clone()),
            _ => {}
        });
        let number = cluster.change_plan(TOP, &last);
        let is_settled = |it: &Simulation| it.stage_at(LOW) == Some((number, Stage::Settled));
        if let Some(delay) = delay {
            cluster.run_for(millis(delay))?;
            cluster.write(members(MIDDLE)[0], change)?;
        }
        let serves = cluster.run_until(millis(5000), is_settled)?;
        if serves && has_change(&mut cluster, MIDDLE) {
            let table = Place::Named { name: 1, owner: cluster.placement().owner_of(LOW) };
            let outcome = cluster.write(members(LOW)[0], vec![Op::put(table, 0)])?;
            assert!(matches!(outcome, Outcome::Refused(_)), "with the change made after {delay:?} ms: {outcome:?}");
            has_served_without_change = true;
        }
        assert!(delay.is_some() || !serves, "it serves without a change that was never fenced there");
        cluster.tap(|_, _, _| {});
        assert!(cluster.run_until(millis(30_000), is_settled)?);
        cluster.finish()?;
    }
    assert!(has_served_without_change, "in no run did the new site serve while the change was kept from it");
    Ok(())
}

#[test]
fn the_schema_can_change_again_after_the_only_founder_is_lost_just_as_others_have_joined() -> Script {
    let (last, mut spec) = (plan(), plan().placement.spec().clone());
    spec.sites.truncate(1);
    spec.copies.clear();
    let mut cluster = Simulation::new(mix().founded_with(last.with_placement(Placement::new(spec), &last)), 0)?;
    cluster.run_for(millis(3000))?;
    let joined = Some((cluster.change_plan(TOP, &last), Stage::Settled));
    assert!(cluster.run_until(millis(30_000), |it| [MIDDLE, LOW].map(|site| it.stage_at(site)) == [joined; 2])?);
    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(3000))?;
    retire_top_with(&mut cluster, &last, |_| Ok(()))?;

    let layout = cluster.placement().layout("notes");
    let outcome = cluster.write(members(LOW)[0], vec![Op::CreateOrDrop { name: 1, layout }])?;
    assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    assert!(has_change(&mut cluster, MIDDLE));
    Ok(())
}

#[test]
fn any_two_of_three_sites_can_change_a_role_as_soon_as_the_third_has_joined() -> Script {
    for (lost, left) in [(TOP, MIDDLE), (MIDDLE, TOP), (TOP, LOW), (MIDDLE, LOW)] {
        let (last, mut spec) = (plan(), plan().placement.spec().clone());
        spec.sites.pop();
        spec.copies.clear();
        let mut cluster = Simulation::new(mix().founded_with(last.with_placement(Placement::new(spec), &last)), 0)?;
        cluster.run_for(millis(3000))?;
        let joined = Some((cluster.change_plan(TOP, &last), Stage::Settled));
        assert!(cluster.run_until(millis(30_000), |it| it.stage_at(LOW) == joined)?);
        members(lost).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.run_for(millis(3000))?;
        let outcome = cluster.write(members(left)[0], vec![Op::CreateOrDropRole(1)])?;
        assert!(matches!(outcome, Outcome::Finished(_)), "at {left:?}, without {lost:?}: {outcome:?}");
    }
    Ok(())
}

#[test]
fn roles_can_be_changed_once_a_founder_is_retired_that_was_lost_while_another_site_was_getting_its_vote() -> Script {
    for (founders, delay) in [1, 2].into_iter().flat_map(|count| (0..600).step_by(50).map(move |ms| (count, ms))) {
        let (last, mut spec) = (plan(), plan().placement.spec().clone());
        spec.sites.truncate(founders);
        spec.copies.clear();
        let mut cluster = Simulation::new(mix().founded_with(last.with_placement(Placement::new(spec), &last)), 0)?;
        cluster.run_for(millis(3000))?;
        let number = cluster.change_plan(TOP, &last);
        // A joining site cannot begin a removal.
        let stage = if founders == 1 { Stage::Settled } else { Stage::Switch };
        assert!(cluster.run_until(millis(30_000), |it| it.stage_at(MIDDLE) == Some((number, stage)))?);
        cluster.run_for(millis(delay))?;
        members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        cluster.run_for(millis(3000))?;
        retire_top(&mut cluster, &last)?;
    }
    Ok(())
}

/// TOP's berths are copied only at LOW.
fn plan_with_only_a_relayed_copy() -> Plan {
    let mut spec = plan().placement.spec().clone();
    spec.copies.get_mut("berths").expect("it is copied").insert("TOP".into(), ["LOW".into()].into());
    Plan { placement: Placement::new(spec), ..plan() }
}

pub fn has_change(cluster: &mut Simulation, site: SiteId) -> bool {
    let read = cluster.read(cluster.roles(site)[0], vec![Op::ListTables], Freshness::default()).expect("reads go on");
    let [Observation::Scanned { rows, .. }] = &read.transcript[..] else { panic!("not a scan: {read:?}") };
    rows.iter().any(|(key, _)| key.last() == Some(&1))
}

/// As `tidemark retire` does it, up to the acceptance of the loss.
fn retire_top(cluster: &mut Simulation, first: &Plan) -> Script {
    retire_top_with(cluster, first, |cluster| {
        // The lost site's change is decided before this one, or never. No table may change until the rows have been gathered.
        let renewal = cluster.write(members(MIDDLE)[0], vec![Op::CreateOrDropRole(1)])?;
        assert!(matches!(renewal, Outcome::Finished(_)), "{renewal:?}");
        let change = vec![Op::CreateOrDrop { name: 2, layout: first.placement.layout("notes") }];
        assert_eq!(cluster.write(members(MIDDLE)[0], change)?, Outcome::Refused(Refusal::SitesAway(vec![TOP])));
        Ok(())
    })
}

fn retire_top_with(cluster: &mut Simulation, first: &Plan, while_sealed: impl Fn(&mut Simulation) -> Script) -> Script {
    let rest = Placement::new(first.placement.spec().handed_over("TOP", "MIDDLE").without("TOP"));
    let last = first.with_placement(rest, first);
    let retirement = Retirement::of("TOP", "MIDDLE", last);
    let sealed = retirement.plan_for(RetirementStep::Seal, first, Default::default(), 1);
    change_to(cluster, &sealed)?;
    while_sealed(cluster)?;
    cluster.run_for(millis(3000))?;
    let end_at = |site| {
        let status = cluster.status(cluster.roles(site)[0]).expect("it leads");
        (site, status.placement.stream_ends.get("TOP").copied().unwrap_or(StreamEnd::NOTHING))
    };
    let gathered = retirement.plan_for(RetirementStep::Gather, &sealed, [MIDDLE, LOW].map(end_at).into(), 2);
    change_to(cluster, &gathered)?;
    cluster.run_for(millis(1000))
}

fn change_to(cluster: &mut Simulation, plan: &Plan) -> Script {
    let number = cluster.change_plan(MIDDLE, plan);
    let is_settled =
        |it: &Simulation| [MIDDLE, LOW].map(|site| it.stage_at(site)) == [Some((number, Stage::Settled)); 2];
    assert!(cluster.run_until(millis(30_000), is_settled)?, "change {number} does not end");
    Ok(())
}

/// TOP has handed over, and is cut off just before it would hear that it may erase its rows.
#[test]
fn a_removed_site_that_still_has_its_rows_shows_only_its_old_catalog() -> Script {
    let (old, mut cluster) = (plan(), start()?);
    let notes = cluster.place("notes", "TOP");
    cluster.commit(members(TOP)[0], notes, 1)?;
    let retirement = retirement_from(&old, "TOP", "MIDDLE");
    let handed_over = retirement.plan_for(RetirementStep::HandOver, &old, BTreeMap::new(), 0);
    let settled = Some((cluster.change_plan(MIDDLE, &handed_over), Stage::Settled));
    assert!(cluster.run_until(millis(30_000), |it| it.stage_at(MIDDLE) == settled)?);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(1000))?;
    let removal = retirement.plan_for(RetirementStep::Remove, &handed_over, BTreeMap::new(), 0);
    let settled = Some((cluster.change_plan(MIDDLE, &removal), Stage::Settled));
    assert!(cluster.run_until(millis(30_000), |it| it.stage_at(LOW) == settled)?);
    for change in [Op::CreateOrDropRole(1), Op::CreateOrDrop { name: 1, layout: cluster.placement().layout("notes") }] {
        let outcome = cluster.write(members(MIDDLE)[0], vec![change])?;
        assert!(matches!(&outcome, Outcome::Finished(it) if it.absent.is_empty()), "{outcome:?}");
    }
    cluster.run_for(millis(3000))?;
    let node = members(TOP)[0];
    for list in [Op::ListRoles, Op::ListTables] {
        assert_eq!(keys(&cluster.read(node, vec![list], Freshness::default()).unwrap()), [0; 0]);
    }
    assert!(cluster.is_silent(node, notes));
    cluster.check_history()
}

#[test]
fn a_change_that_follows_all_sites_leaves_a_removed_site_its_old_catalog() -> Script {
    let (old, mut cluster) = (plan(), start()?);
    let notes = cluster.place("notes", "TOP");
    cluster.commit(members(TOP)[0], notes, 1)?;
    let retirement = retirement_from(&old, "TOP", "MIDDLE");
    let handed_over = retirement.plan_for(RetirementStep::HandOver, &old, BTreeMap::new(), 0);
    let settled = Some((cluster.change_plan(MIDDLE, &handed_over), Stage::Settled));
    assert!(cluster.run_until(millis(30_000), |it| it.stage_at(MIDDLE) == settled)?);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(1000))?;
    let removal = retirement.plan_for(RetirementStep::Remove, &handed_over, BTreeMap::new(), 0);
    let settled = Some((cluster.change_plan(MIDDLE, &removal), Stage::Settled));
    assert!(cluster.run_until(millis(30_000), |it| it.stage_at(LOW) == settled)?);
    let create = Op::CreateOrDrop { name: 1, layout: cluster.placement().layout("notes") };
    for change in [vec![Op::CreateOrDropRole(1)], vec![Op::FollowOlderSchemas { all_sites: true }, create]] {
        let outcome = cluster.write(members(MIDDLE)[0], change)?;
        assert!(matches!(&outcome, Outcome::Finished(it) if it.absent.is_empty()), "{outcome:?}");
    }
    cluster.run_for(millis(3000))?;
    let node = members(TOP)[0];
    for list in [Op::ListRoles, Op::ListTables] {
        assert_eq!(keys(&cluster.read(node, vec![list], Freshness::default()).unwrap()), [0; 0]);
    }
    assert!(cluster.is_silent(node, notes));
    cluster.check_history()
}
