//! Two sites are lost, at once or the second during the first one's retirement. What the survivors have is kept, or named.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::{Placement, PlacementSpec, Plan, Retirement, RetirementStep, SiteId, Stage};
use tidemark_core::{Freshness, Outcome};
use tidemark_simulator::{Fault, Mix, Op, Place, Simulation, Violation};

use crate::cluster::{Script, Words, keys, members, millis, start_with};
use crate::retirements::{lose, mend, retire_all};

pub const NAMES: [&str; 5] = ["A", "B", "C", "D", "E"];
pub const A: SiteId = SiteId(0);
pub const B: SiteId = SiteId(1);
pub const C: SiteId = SiteId(2);
pub const D: SiteId = SiteId(3);
pub const E: SiteId = SiteId(4);

/// Of the first `count` sites, in `order`. A, B and C share POOL. `notes` of A are copied only at B.
pub fn plan_of(count: usize, order: &[&str]) -> Plan {
    let known = |names: &[&str]| names.iter().filter(|it| NAMES[..count].contains(it)).map(|&it| it.into()).collect();
    let owners =
        |owners: &[(&str, &[&str])]| owners.iter().map(|(owner, holders)| ((*owner).into(), known(holders))).collect();
    let berths = owners(&[("A", &["C", "D"]), ("B", &["D", "E"]), ("C", &["A"]), ("POOL", &["D"])]);
    let mut spec = PlacementSpec {
        sites: NAMES[..count].iter().map(|&site| (site.into(), 3)).collect(),
        groups: [("POOL".into(), known(&["A", "B", "C"]))].into(),
        copies: [("berths".into(), berths), ("notes".into(), owners(&[("A", &["B"])]))].into(),
        ..PlacementSpec::default()
    };
    spec = Placement::new(spec).spec().clone();
    spec.sites.sort_by_key(|(name, _)| order.iter().position(|it| it == name));
    let trips_from = |from| (0..count).map(|to| millis(if from == to { 0 } else { 60 })).collect();
    let (addresses, relays, settings) = Default::default();
    let (round_trips, lags) = ((0..count).map(trips_from).collect(), vec![millis(60); count]);
    Plan { placement: Placement::new(spec), round_trips, lags, stops: Vec::new(), addresses, relays, settings }
}

pub fn retirement(plan: &Plan, heirs: &[(&str, &str)]) -> Retirement {
    Retirement { heirs: heirs.iter().map(|&(site, heir)| (site.into(), heir.into())).collect(), last: plan.clone() }
}

pub fn is_whole(gathered: &PlacementSpec, place: Place) -> bool {
    let Place::Fixed(fragment) = place else { unreachable!() };
    Placement::new(gathered.clone()).withheld(fragment).is_none()
}

pub fn seen_at(cluster: &mut Simulation, sites: &[SiteId], place: Place) -> Vec<Vec<u8>> {
    let read = |site: &SiteId| cluster.read(members(*site)[0], vec![Op::scan_all(place)], Freshness::default()).ok();
    sites.iter().filter_map(read).map(|read| keys(&read)).collect()
}

fn check_schema_can_change(cluster: &mut Simulation, site: SiteId) -> Script {
    let layout = cluster.placement().layout("slots");
    let outcome = cluster.write(members(site)[0], vec![Op::CreateOrDrop { name: 1, layout }])?;
    assert!(matches!(&outcome, Outcome::Finished(it) if it.absent.is_empty()), "{outcome:?}");
    Ok(())
}

/// Each stream has got further at another survivor. With four sites, exactly half are left.
#[test]
fn two_sites_that_are_lost_at_once_leave_the_furthest_copy_of_each() -> Script {
    for count in [5, 4] {
        let plan = plan_of(count, &NAMES);
        let mut cluster = start_with(Mix::quiet(plan.clone()))?;
        let [of_a, of_b, of_c, pool] = ["A", "B", "C", "POOL"].map(|owner| cluster.place("berths", owner));
        for (site, place) in [(A, of_a), (B, of_b), (C, of_c), (C, pool)] {
            cluster.commit(members(site)[0], place, 1)?;
        }
        cluster.run_for(millis(500))?;
        cluster.separate(members(A), members(C))?;
        cluster.separate(members(B), members(E).into_iter().filter(|_| count == 5).collect())?;
        cluster.submit(members(A)[0], vec![Op::put(of_a, 2)])?;
        cluster.submit(members(B)[0], vec![Op::put(of_b, 2)])?;
        cluster.run_for(millis(150))?;
        [A, B].into_iter().flat_map(members).try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        mend(&mut cluster, A, C)?;
        cluster.run_for(millis(3000))?;
        let gathered = retire_all(&mut cluster, &retirement(&plan, &[("A", "D"), ("B", "C")]), C)?;
        assert_eq!([of_a, of_b, pool].map(|place| is_whole(&gathered, place)), [true, true, false]);
        for (site, place) in [(D, of_a), (C, of_b), (C, pool)] {
            cluster.commit(members(site)[0], place, 3)?;
        }
        cluster.run_for(millis(1000))?;
        for (place, rows) in [(of_a, &[1, 2, 3][..]), (of_b, &[1, 2, 3]), (pool, &[1, 3]), (of_c, &[1])] {
            assert_eq!(seen_at(&mut cluster, &[C, D], place), [rows; 2], "D has A's copy of C's rows too");
        }
        check_schema_can_change(&mut cluster, D)?;
    }
    Ok(())
}

#[test]
fn a_minority_cannot_retire_the_rest_and_nobody_retires_a_site_without_the_word_of_all_others() -> Script {
    for (lost, named) in [(&[A, B, C][..], 3), (&[A, B], 1)] {
        let plan = plan_of(5, &NAMES);
        let mut cluster = start_with(Mix::quiet(plan.clone()))?;
        lost.iter().try_for_each(|&site| lose(&mut cluster, site))?;
        let heirs = [("A", "D"), ("B", "D"), ("C", "D")];
        let number = cluster.retire(D, &retirement(&plan, &heirs[..named]), RetirementStep::Seal, true);
        cluster.run_for(millis(25_000))?;
        let status = cluster.status(cluster.roles(D)[0]).unwrap().placement;
        assert!(status.last_decided == 0 && status.refused.as_ref().is_some_and(|it| it.0 == number), "{status:?}");
    }
    Ok(())
}

/// B has read a row of A's that no survivor has, and has acted on it in a row that they do have.
#[test]
fn rows_that_another_lost_site_may_have_had_more_of_are_never_called_whole() -> Script {
    let mut plan = plan_of(5, &NAMES);
    let mut spec = plan.placement.spec().clone();
    spec.copies.get_mut("berths").unwrap().get_mut("A").unwrap().insert("B".into());
    plan.placement = Placement::new(spec);
    let mut cluster = start_with(Mix::quiet(plan.clone()))?;
    let [of_a, of_b] = ["A", "B"].map(|owner| cluster.place("berths", owner));
    cluster.tap(|_, _, _| {});
    cluster.separate(members(A), [C, D, E].into_iter().flat_map(members).collect())?;
    cluster.commit(members(A)[0], of_a, 1)?;
    let outcome = cluster.write(members(B)[0], vec![Op::Get(of_a, 1), Op::put(of_b, 1)])?;
    assert!(matches!(outcome, Outcome::Finished(_)), "{outcome:?}");
    cluster.run_for(millis(200))?;
    [A, B].into_iter().try_for_each(|site| lose(&mut cluster, site))?;
    let gathered = retire_all(&mut cluster, &retirement(&plan, &[("A", "D"), ("B", "D")]), C)?;
    assert_eq!([of_a, of_b].map(|place| seen_at(&mut cluster, &[D], place)), [[vec![]], [vec![1]]]);
    assert_eq!([of_a, of_b].map(|place| is_whole(&gathered, place)), [false, true]);
    Ok(())
}

/// B has the only copy of A's notes, and is lost at each step of their gathering, as their heir or as a bystander.
#[test]
fn a_site_that_is_lost_during_a_gathering_leaves_what_it_has_passed_on() -> Script {
    let stages = std::iter::successors(Some(Stage::Announce), |stage| stage.next());
    for (stage, heir) in stages.flat_map(|stage| [(stage, "B"), (stage, "D")]) {
        println!("{heir} is the heir, and B is lost at {stage:?}");
        let plan = plan_of(5, &NAMES);
        let mut cluster = start_with(Mix::quiet(plan.clone()))?;
        let [berths, notes] = ["berths", "notes"].map(|table| cluster.place(table, "A"));
        cluster.write(members(A)[0], vec![Op::put(berths, 1), Op::put(notes, 1)])?;
        cluster.run_for(millis(500))?;
        lose(&mut cluster, A)?;
        let number = cluster.retire(C, &retirement(&plan, &[("A", heir)]), RetirementStep::Seal, true);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(D) == Some((number + 1, stage)))?);
        lose(&mut cluster, B)?;
        let gathered = retire_all(&mut cluster, &retirement(&plan, &[("B", "D")]), E)?;
        for place in [berths, notes] {
            cluster.commit(members(D)[0], place, 2)?;
        }
        cluster.run_for(millis(1000))?;
        assert_eq!(seen_at(&mut cluster, &[C, D], berths), [[1, 2]; 2]);
        let is_passed_on = heir == "D" && stage >= Stage::Fence;
        let is_kept = seen_at(&mut cluster, &[D], notes) == [[1, 2]];
        assert!(is_kept || !is_passed_on && !is_whole(&gathered, notes), "{gathered:?}");
        check_schema_can_change(&mut cluster, E)?;
    }
    Ok(())
}

/// Every site writes, links from the doomed sites fail, and a change may be under way. `SEED` and `SEEDS` ask for other runs.
#[test]
fn two_sites_can_be_retired_whenever_they_are_lost() -> Script {
    let mut kinds = BTreeSet::new();
    let [first, count] =
        [("SEED", 0), ("SEEDS", 12)].map(|(name, usual)| std::env::var(name).map_or(usual, |it| it.parse().unwrap()));
    for seed in first..first + count {
        println!("seed {seed}");
        kinds.insert(lose_two_at_random(&mut ChaCha8Rng::seed_from_u64(seed))?);
    }
    assert_eq!(kinds.len(), 2, "they are lost both at once and in turn");
    Ok(())
}

/// Returns whether they were lost at once.
fn lose_two_at_random(random: &mut ChaCha8Rng) -> Result<bool, Violation> {
    let [old, new] = [(); 2].map(|()| {
        let mut order = NAMES;
        order.shuffle(random);
        plan_of(5, &order)
    });
    let mut sites = [A, B, C, D, E];
    sites.shuffle(random);
    let ([first, second], survivors) = ([sites[0], sites[1]], &sites[2..]);
    let name = |site: SiteId| NAMES[usize::from(site.0)];
    let mut cluster = start_with(Mix::quiet(old.clone()))?;
    let places = ["A", "B", "C", "POOL"].map(|owner| cluster.place("berths", owner));
    let (mut writes, is_at_once) = (Vec::<(_, usize, _, _)>::new(), random.random_bool(0.4));
    let mut write_for = |cluster: &mut Simulation, rounds: u8, lost: &[SiteId]| {
        for _ in 0..rounds {
            for (site, place) in
                [(A, 0), (B, 1), (C, 2), (A, 3), (B, 3), (C, 3)].into_iter().filter(|it| !lost.contains(&it.0))
            {
                let key = writes.iter().filter(|(_, it, ..)| *it == place).count() as u8;
                writes.push((site, place, key, cluster.submit(members(site)[0], vec![Op::put(places[place], key)])?));
            }
            cluster.run_for(millis(100))?;
        }
        Ok::<_, Violation>(())
    };
    if random.random_bool(0.6) {
        cluster.change_plan(sites[random.random_range(0..5)], &new);
    }
    write_for(&mut cluster, random.random_range(1..30), &[])?;
    let cuts = Vec::from_iter([first, second].into_iter().flat_map(|it| survivors.iter().map(move |&to| (it, to))));
    let cuts = Vec::from_iter(cuts.into_iter().filter(|_| random.random_bool(0.4)));
    cuts.iter().try_for_each(|&(from, to)| cluster.inject(Fault::Cut(members(from), members(to))))?;
    write_for(&mut cluster, random.random_range(0..4), &[])?;
    let at_first = if is_at_once { &sites[..2] } else { &sites[..1] };
    at_first.iter().copied().flat_map(members).try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cuts.iter().try_for_each(|&(from, to)| mend(&mut cluster, from, to))?;
    cluster.run_for(millis(3000))?;
    let seen = places.map(|place| seen_at(&mut cluster, survivors, place));
    let heir = name(survivors[0]);
    if !is_at_once {
        let first_heir = if random.random_bool(0.3) { name(second) } else { heir };
        cluster.retire(survivors[1], &retirement(&old, &[(name(first), first_heir)]), RetirementStep::Seal, true);
        write_for(&mut cluster, random.random_range(0..30), &[first])?;
        lose(&mut cluster, second)?;
    }
    let both = retirement(&old, &[(name(first), heir), (name(second), heir)]);
    let gathered = retire_all(&mut cluster, &both, survivors[2])?;

    let mut acknowledged = BTreeMap::<_, Vec<_>>::new();
    for (site, place, key, id) in writes.into_iter().filter(|(site, ..)| survivors.contains(site)) {
        if matches!(cluster.await_outcome(id)?, Outcome::Finished(_)) {
            acknowledged.entry(place).or_default().push((site, key));
        }
    }
    for (index, (place, seen)) in places.into_iter().zip(seen).enumerate() {
        let Place::Fixed(fragment) = place else { unreachable!() };
        let writer = cluster.plan_in_force(survivors[0]).placement.writers(fragment.owner)[0];
        cluster.commit(members(writer)[0], place, 255)?;
        cluster.run_for(millis(1500))?;
        let copies = seen_at(&mut cluster, survivors, place);
        let kept = &copies[0];
        assert!(kept.contains(&255) && copies.iter().all(|copy| copy == kept), "{place:?}: {copies:?}");
        let acknowledged = acknowledged.remove(&index).unwrap_or_default();
        assert!(
            acknowledged.iter().all(|(_, key)| kept.contains(key)),
            "{place:?}: {kept:?} of {acknowledged:?}, after {gathered:?}"
        );
        let has_all = seen.iter().flatten().all(|key| kept.contains(key));
        let may_lack = !is_whole(&gathered, place) && (index == 3 || !is_at_once);
        assert!(has_all || may_lack, "{place:?}: {kept:?}, after survivors had read {seen:?}");
    }
    check_schema_can_change(&mut cluster, survivors[1]).map(|()| is_at_once)
}
