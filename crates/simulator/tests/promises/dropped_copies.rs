//! A site is lost at the switch of a change that drops a copy of its rows. The best copy must be kept, and only a whole one.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidemark_base::RetirementStep;
use tidemark_base::{Loss, Placement, PlacementSpec, Plan, Remains, SiteId, Stage};
use tidemark_core::{Freshness, Outcome, hold_back_steps};
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Simulation, Violation, noted_remains};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, plan, start_with};
use crate::lost_changes::has_change;
use crate::retirements::{let_steps_go, lose, lose_top_at_the_switch, mend, retire, retirement_from};

/// No other site takes the last step of the first change.
fn settle_only_at(coordinator: SiteId) {
    hold_back_steps(move |site, step| site != coordinator && step == (1, Stage::Settled));
}

fn end_staging(cluster: &mut Simulation) {
    cluster.tap(|_, _, _| {});
    let_steps_go();
}

/// Returns when MIDDLE and LOW have switched.
fn switch_moving_copy() -> Result<(Simulation, Plan), Violation> {
    switch_moving_copy_with(TOP, BTreeMap::new())
}

/// The copy of TOP's berths moves from MIDDLE to LOW, and both have copies of its notes.
fn moving_copy(relays: BTreeMap<(SiteId, SiteId), Vec<SiteId>>) -> [Plan; 2] {
    [("MIDDLE", 0), ("LOW", 1)].map(|(holder, number)| {
        let holders = |sites: &[&str]| [("TOP".into(), sites.iter().map(|&site| site.into()).collect())].into();
        let copies = [("berths".into(), holders(&[holder])), ("notes".into(), holders(&["MIDDLE", "LOW"]))].into();
        let spec = PlacementSpec { number, copies, ..plan().placement.spec().clone() };
        Plan { placement: Placement::new(spec), relays: relays.clone(), ..plan() }
    })
}

fn switch_moving_copy_with(
    coordinator: SiteId,
    relays: BTreeMap<(SiteId, SiteId), Vec<SiteId>>,
) -> Result<(Simulation, Plan), Violation> {
    let [old, new] = moving_copy(relays);
    let mut cluster = start_with(Mix::quiet(old))?;
    cluster.commit(members(TOP)[0], cluster.place("berths", "TOP"), 1)?;
    settle_only_at(coordinator);
    cluster.change_plan(coordinator, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Switch)))?);
    Ok((cluster, new))
}

#[test]
fn a_dropped_copy_that_has_later_writes_of_a_lost_site_is_kept_rather_than_the_new_one() -> Script {
    for heir in [MIDDLE, LOW] {
        let (mut cluster, new) = switch_moving_copy()?;
        let berths = cluster.place("berths", "TOP");
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], berths, 3)?;
        cluster.run_for(millis(200))?;
        end_staging(&mut cluster);
        assert_eq!(lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, heir), berths)?, [1, 2, 3]);
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [1, 2, 3]);
    }
    Ok(())
}

#[test]
fn a_dropped_copy_that_a_lost_site_had_stopped_sending_to_is_not_kept_though_its_stream_got_further() -> Script {
    for heir in [MIDDLE, LOW] {
        let (mut cluster, new) = switch_moving_copy()?;
        let berths = cluster.place("berths", "TOP");
        assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP) == Some((1, Stage::Settled)))?);
        cluster.commit(members(TOP)[0], berths, 3)?;
        cluster.run_for(millis(200))?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], cluster.place("notes", "TOP"), 1)?;
        cluster.run_for(millis(200))?;
        lose(&mut cluster, TOP)?;
        end_staging(&mut cluster);
        assert_eq!(lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, heir), berths)?, [1, 2, 3]);
    }
    Ok(())
}

/// `tidemark backup` reads sealed rows at the site that has had the most of them.
#[test]
fn a_backup_ranks_a_dropped_copy_below_one_with_later_rows_though_its_stream_got_further() -> Script {
    let (mut cluster, new) = switch_moving_copy()?;
    let berths = cluster.place("berths", "TOP");
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP) == Some((1, Stage::Settled)))?);
    cluster.commit(members(TOP)[0], berths, 3)?;
    cluster.run_for(millis(200))?;
    cluster.separate(members(TOP), members(LOW))?;
    cluster.commit(members(TOP)[0], cluster.place("notes", "TOP"), 1)?;
    cluster.run_for(millis(200))?;
    lose(&mut cluster, TOP)?;
    end_staging(&mut cluster);
    let remains = remains(&cluster, &new);
    let [at_old, at_new] = [MIDDLE, LOW].map(|site| remains.survivors[&site].ends[&TOP].record);
    assert!(at_old > at_new);

    let removal = retirement_from(&new, "TOP", "LOW").plan_after(RetirementStep::Seal, &new, &remains, 0);
    let removed = Some((cluster.change_plan(LOW, &removal), Stage::Settled));
    assert!(cluster.run_until(millis(5000), |it| [MIDDLE, LOW].map(|site| it.stage_at(site)) == [removed; 2])?);
    let [dropped, kept] = [MIDDLE, LOW].map(|site| {
        let leader = cluster.leader(site).unwrap();
        cluster.read(leader, vec![Op::NoteRemains(berths)], Freshness::default()).expect("reads go on");
        noted_remains().expect("both sites offer their copies")
    });
    assert!(dropped < kept, "the copy without row 3 has the rank {dropped}, and the other {kept}");
    Ok(())
}

/// TOP has settled and MIDDLE has not. MIDDLE still sees the berths in what it relays to LOW, but not while it is bypassed.
#[test]
fn a_dropped_copy_is_not_kept_for_rows_that_were_only_passing_through_its_site() -> Script {
    let (mut cluster, new) = switch_moving_copy_with(TOP, plan().relays)?;
    let berths = cluster.place("berths", "TOP");
    let is_relayed = |it: &Simulation| {
        let status = it.status(it.leader(TOP).unwrap()).unwrap();
        status.leading.streams.iter().any(|stream| !stream.relays.is_empty())
    };
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP) == Some((1, Stage::Settled)) && is_relayed(it))?);
    cluster.separate(members(MIDDLE), members(LOW))?;
    assert!(cluster.run_until(millis(5000), |it| !is_relayed(it))?);
    cluster.commit(members(TOP)[0], berths, 3)?;
    cluster.run_for(millis(500))?;
    mend(&mut cluster, MIDDLE, LOW)?;
    assert!(cluster.run_until(millis(20_000), is_relayed)?);
    cluster.run_for(millis(500))?;
    assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [1, 3]);

    cluster.separate(members(LOW), everyone_but(LOW))?;
    // The notes are for MIDDLE too, so both sites' rows share a packet.
    cluster.write(members(TOP)[0], vec![Op::put(berths, 4), Op::put(cluster.place("notes", "TOP"), 4)])?;
    cluster.run_for(millis(100))?;
    lose(&mut cluster, TOP)?;
    end_staging(&mut cluster);
    mend(&mut cluster, MIDDLE, LOW)?;
    let kept = lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, LOW), berths)?;
    assert!(kept.starts_with(&[1, 2, 3]), "{kept:?}");
    Ok(())
}

/// MIDDLE is still at the switch when `tidemark retire` asks what it is dropping, and has dropped it when the removal comes.
#[test]
fn a_dropped_copy_that_is_erased_just_before_the_removal_does_not_replace_the_new_one() -> Script {
    let (mut cluster, new) = switch_moving_copy_with(LOW, BTreeMap::new())?;
    let berths = cluster.place("berths", "TOP");
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
    cluster.separate(members(TOP), members(LOW))?;
    cluster.commit(members(TOP)[0], berths, 3)?;
    cluster.run_for(millis(200))?;
    assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Switch)));
    let retirement = retirement_from(&new, "TOP", "LOW");
    let removal = retirement.plan_after(RetirementStep::Seal, &new, &remains(&cluster, &new), 0);
    assert!(!removal.placement.spec().loss.as_ref().unwrap().leftovers.is_empty());

    end_staging(&mut cluster);
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Settled)))?);
    lose(&mut cluster, TOP)?;
    let removed = Some((cluster.change_plan(LOW, &removal), Stage::Settled));
    assert!(cluster.run_until(millis(5000), |it| [MIDDLE, LOW].map(|site| it.stage_at(site)) == [removed; 2])?);
    retire(&mut cluster, &retirement, LOW)?;
    assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [1]);
    Ok(())
}

/// TOP sends rows 3 and 4 to MIDDLE at the switch. The first packet is lost, and the second comes only after TOP has settled and
/// has sent the first again, now without its row. A change of leader or of connection can reorder them so.
#[test]
fn a_packet_that_is_overtaken_leaves_no_hole_in_a_dropped_copy_that_is_kept() -> Script {
    overtake_packet(false)
}

#[test]
fn a_packet_that_is_overtaken_leaves_no_hole_though_it_comes_to_a_new_leader() -> Script {
    overtake_packet(true)
}

fn overtake_packet(changes_leader: bool) -> Script {
    let [old, new] = moving_copy(BTreeMap::new());
    let mut mix = Mix::quiet(old);
    mix.tuning.sizes.packet_bytes = 1;
    let mut cluster = start_with(mix)?;
    let berths = cluster.place("berths", "TOP");
    // The phases: 1 and 2, each row is written; 3, TOP settles; 4, its packets get through to MIDDLE again, but for
    // the delayed one; 5, that one comes.
    let (phase, is_staged) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let (seen_phase, has_come) = (phase.clone(), is_staged.clone());
    let now = phase.clone();
    hold_back_steps(move |site, step| step == (1, Stage::Settled) && (site == MIDDLE || site == TOP && now.get() < 3));
    let (mut last_pings, mut delayed) = (BTreeMap::new(), None);
    cluster.tap(move |from, to, message| {
        let (shown, link, phase) = (format!("{message:?}"), (from.site, to.site), seen_phase.get());
        let through =
            shown.rsplit_once("through: StreamNumber(").and_then(|(_, it)| it.split_once(')')?.0.parse::<u64>().ok());
        let is_packet = shown.contains("Packet(");
        if shown.contains("Ping(") {
            last_pings.insert(link, message.clone());
        } else if is_packet && link == (TOP, LOW) && phase >= 2 {
            message.clone_from(&last_pings[&link]);
        } else if is_packet && link == (TOP, MIDDLE) && (1..4).contains(&phase) {
            if phase == 2 && shown.contains("Update(") && delayed.as_ref().is_none_or(|(last, _)| through > *last) {
                delayed = Some((through, message.clone()));
            }
            message.clone_from(&last_pings[&link]);
        } else if phase == 4 && through.is_some_and(|it| shown.contains(&format!("after: Some(StreamNumber({it}))"))) {
            // It has no record, and only shows the gap.
        } else if let Some((_, late)) = delayed
            .as_ref()
            .filter(|it| is_packet && link == (TOP, MIDDLE) && (through >= it.0 || changes_leader && phase == 5))
        {
            message.clone_from(if phase == 4 { &last_pings[&link] } else { late });
            has_come.set(phase == 5);
        }
    });
    cluster.change_plan(LOW, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
    for key in [3, 4] {
        phase.set(key - 2);
        cluster.commit(members(TOP)[0], berths, key)?;
        cluster.run_for(millis(200))?;
    }
    phase.set(3);
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP) == Some((1, Stage::Settled)))?);
    cluster.run_for(millis(200))?;
    if changes_leader {
        phase.set(4);
        cluster.run_for(millis(3000))?;
        cluster.inject(Fault::Crash(cluster.leader(MIDDLE).unwrap()))?;
        // The new leader gets none of the packets that its predecessor has taken.
        phase.set(3);
        cluster.run_for(millis(5000))?;
    }
    phase.set(5);
    cluster.run_for(millis(3000))?;
    assert!(is_staged.get());
    assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [3]);
    lose(&mut cluster, TOP)?;
    let end_at = |site| cluster.status(cluster.leader(site).unwrap()).unwrap().placement.stream_ends["TOP"];
    assert!(end_at(MIDDLE).record > end_at(LOW).record || !changes_leader, "the late packet was not taken");
    assert!(end_at(MIDDLE).record_of_dropped <= end_at(LOW).record, "the copy with the hole counts as the best");
    end_staging(&mut cluster);
    retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), MIDDLE)?;
    let kept = keys(&cluster.scan(members(LOW)[0], berths));
    assert!(kept.contains(&3), "{kept:?}");
    Ok(())
}

/// TOP and LOW share the group POOL, and a change drops MIDDLE's copy of it.
fn dropping_groups_copy() -> [Plan; 2] {
    [(&["MIDDLE"][..], 0), (&[], 1)].map(|(holders, number)| {
        let holders = holders.iter().map(|&site| site.into()).collect();
        let copies = [("berths".into(), [("POOL".into(), holders)].into())].into();
        let groups = [("POOL".into(), ["TOP".into(), "LOW".into()].into())].into();
        let spec = PlacementSpec { number, copies, groups, ..plan().placement.spec().clone() };
        Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() }
    })
}

/// Returns when all three have switched.
fn switch_dropping_groups_copy(coordinator: SiteId) -> Result<(Simulation, Plan, Place), Violation> {
    let [old, new] = dropping_groups_copy();
    let mut cluster = start_with(Mix::quiet(old))?;
    let pool = cluster.place("berths", "POOL");
    cluster.commit(members(LOW)[0], pool, 1)?;
    settle_only_at(coordinator);
    cluster.change_plan(coordinator, &new);
    let have_switched =
        |it: &Simulation| [TOP, MIDDLE, LOW].map(|site| it.stage_at(site)) == [Some((1, Stage::Switch)); 3];
    assert!(cluster.run_until(millis(20_000), have_switched)?);
    Ok((cluster, new, pool))
}

#[test]
fn a_groups_dropped_copy_that_has_later_writes_of_a_lost_member_is_kept_with_those_of_the_others() -> Script {
    for heir in [MIDDLE, LOW] {
        let (mut cluster, new, pool) = switch_dropping_groups_copy(TOP)?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], pool, 3)?;
        cluster.run_for(millis(200))?;
        lose(&mut cluster, TOP)?;
        end_staging(&mut cluster);
        retire(&mut cluster, &retirement_from(&new, "TOP", new.placement.site_name(heir)), heir)?;
        assert_eq!(keys(&cluster.scan(members(LOW)[0], pool)), [1, 3]);
    }
    Ok(())
}

#[test]
fn a_groups_dropped_copy_is_not_kept_if_another_member_had_stopped_sending_to_it() -> Script {
    let (mut cluster, new, pool) = switch_dropping_groups_copy(LOW)?;
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
    cluster.commit(members(LOW)[0], pool, 5)?;
    cluster.separate(members(TOP), members(LOW))?;
    cluster.commit(members(TOP)[0], pool, 3)?;
    cluster.run_for(millis(200))?;
    lose(&mut cluster, TOP)?;
    retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
    assert!(keys(&cluster.scan(members(LOW)[0], pool)).contains(&5));
    Ok(())
}

#[test]
fn a_surviving_member_keeps_its_writes_that_had_yet_to_reach_a_groups_dropped_copy() -> Script {
    let mut outcomes = BTreeSet::new();
    for (coordinator, rounds) in [TOP, MIDDLE, LOW].into_iter().flat_map(|site| (0..10).map(move |it| (site, it))) {
        println!("{coordinator:?} coordinates, and the cut comes after {rounds} rounds");
        let [old, new] = dropping_groups_copy();
        let mut cluster = start_with(Mix::quiet(old))?;
        let (pool, mut writes) = (cluster.place("berths", "POOL"), Vec::new());
        cluster.change_plan(coordinator, &new);
        let mut rounds_left = rounds;
        for key in (0..250).step_by(2) {
            writes.push((key, cluster.submit(members(LOW)[0], vec![Op::put(pool, key)])?));
            cluster.submit(members(TOP)[0], vec![Op::put(pool, key + 1)])?;
            cluster.run_for(millis(40))?;
            rounds_left -= i32::from([MIDDLE, LOW].iter().any(|&it| cluster.stage_at(it) >= Some((1, Stage::Switch))));
            if rounds_left < 0 {
                break;
            }
        }
        cluster.separate(members(LOW), everyone_but(LOW))?;
        cluster.submit(members(TOP)[0], vec![Op::put(pool, 255)])?;
        cluster.run_for(millis(100))?;
        lose(&mut cluster, TOP)?;
        mend(&mut cluster, MIDDLE, LOW)?;
        cluster.run_for(millis(1000))?;
        let loss = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
        outcomes.insert(loss.leftovers.is_empty());
        let kept = keys(&cluster.scan(members(LOW)[0], pool));
        for (key, id) in writes {
            assert!(kept.contains(&key) || !matches!(cluster.await_outcome(id)?, Outcome::Finished(_)), "{key}");
        }
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}

#[test]
fn a_dropped_copy_that_is_kept_gets_the_rows_of_a_change_of_the_schema_that_outlives_their_site() -> Script {
    let mut outcomes = BTreeSet::new();
    for after_ms in (300..1100).step_by(40) {
        let [old, new] = moving_copy(BTreeMap::new());
        let mut cluster = start_with(Mix::quiet(old))?;
        settle_only_at(LOW);
        cluster.change_plan(LOW, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Switch)))?);
        // So the change stays at the switch.
        cluster.separate(members(MIDDLE), members(LOW))?;
        cluster.run_for(millis(200))?;
        let (berths, layout) = (cluster.place("berths", "TOP"), new.placement.layout("notes"));
        let node = cluster.roles(TOP)[0];
        cluster.submit(node, vec![Op::CreateOrDrop { name: 1, layout }, Op::put(berths, 5)])?;
        cluster.run_for(millis(after_ms))?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.submit(node, vec![Op::put(berths, 3)])?;
        cluster.run_for(millis(30))?;
        mend(&mut cluster, MIDDLE, LOW)?;
        lose(&mut cluster, TOP)?;
        let loss = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
        let is_made = has_change(&mut cluster, LOW);
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)).contains(&5), is_made, "after {after_ms} ms");
        outcomes.insert((is_made, !loss.leftovers.is_empty()));
    }
    assert!(outcomes.contains(&(true, true)), "{outcomes:?}");
    Ok(())
}

/// TOP has switched, and MIDDLE has yet to. It reads a row that LOW lacks, and then gets every chance to settle.
#[test]
fn settled_site_drops_write_that_it_has_read() -> Script {
    // Whether TOP gets a new leader, and whether LOW gets the row before TOP is lost.
    for (is_restarted, is_mended) in [(false, false), (true, false), (false, true), (true, true)] {
        let [old, new] = moving_copy(BTreeMap::new());
        let mut cluster = start_with(Mix::quiet(old))?;
        let berths = cluster.place("berths", "TOP");
        hold_back_steps(|site, step| (site, step) == (MIDDLE, (1, Stage::Switch)));
        cluster.change_plan(TOP, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
        cluster.run_for(millis(300))?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], berths, 3)?;
        cluster.run_for(millis(200))?;
        assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], berths)), [3]);
        end_staging(&mut cluster);
        cluster.run_for(millis(5000))?;
        if is_restarted {
            let leader = cluster.leader(TOP).unwrap();
            cluster.inject(Fault::Crash(leader))?;
            cluster.run_for(millis(5000))?;
        }
        if is_mended {
            mend(&mut cluster, TOP, LOW)?;
            assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Settled)))?);
        }
        lose(&mut cluster, TOP)?;
        retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [3], "a row that MIDDLE has read is lost");
    }
    Ok(())
}

fn remains(cluster: &Simulation, in_force: &Plan) -> Remains {
    let status = |site| cluster.status(cluster.leader(site).unwrap()).unwrap().placement;
    Remains {
        survivors: [MIDDLE, LOW].map(|site| (site, status(site).survivor(&in_force.placement))).into(),
        ..Remains::default()
    }
}

/// What `tidemark retire` would now say of TOP's rows, with LOW as the heir.
fn preview(cluster: &Simulation, in_force: &Plan) -> Loss {
    for site in [MIDDLE, LOW] {
        assert!(
            !cluster.status(cluster.leader(site).unwrap()).unwrap().placement.sites_heard.contains(&"TOP".to_owned())
        );
    }
    let remains = remains(cluster, in_force);
    in_force
        .placement
        .after_losing(&[("TOP".into(), "LOW".into())].into(), &remains)
        .with_stream_ends(&remains)
        .loss
        .unwrap()
}

/// The step `settled` is on its way to the only copy of TOP's berths when `retire` names that copy.
#[test]
fn preview_names_copy_that_is_then_dropped() -> Script {
    for is_restarted in [false, true] {
        let [old, new] = [(&["MIDDLE"][..], 0), (&[], 1)].map(|(holders, number)| {
            let holders = holders.iter().map(|&site| site.into()).collect();
            let copies = [("berths".into(), [("TOP".into(), holders)].into())].into();
            let spec = PlacementSpec { number, copies, ..plan().placement.spec().clone() };
            Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() }
        });
        let mut cluster = start_with(Mix::quiet(old))?;
        let berths = cluster.place("berths", "TOP");
        cluster.commit(members(TOP)[0], berths, 1)?;
        settle_only_at(LOW);
        cluster.change_plan(LOW, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
        lose(&mut cluster, TOP)?;
        let key = (new.placement.layout("berths"), new.placement.owner_of(TOP));
        assert_eq!(preview(&cluster, &new).source(key), Some(MIDDLE));
        end_staging(&mut cluster);
        if is_restarted {
            cluster.inject(Fault::Crash(cluster.leader(MIDDLE).unwrap()))?;
        }
        cluster.run_for(millis(10_000))?;
        let kept = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?.source(key);
        assert_eq!(kept, Some(MIDDLE), "the copy that was shown is gone");
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [1]);
    }
    Ok(())
}

/// If LOW settled, it would stop sending to the copy that was shown, which could then not be kept.
#[test]
fn a_member_does_not_settle_away_a_groups_dropped_copy_that_was_shown() -> Script {
    let [old, new] = dropping_groups_copy();
    let mut cluster = start_with(Mix::quiet(old))?;
    let (pool, mut last_ping) = (cluster.place("berths", "POOL"), None);
    cluster.commit(members(LOW)[0], pool, 1)?;
    // LOW coordinates. It hears that TOP is ready, but not yet that MIDDLE has switched.
    cluster.tap(move |from, to, message| match format!("{message:?}") {
        shown if (from.site, to.site) != (MIDDLE, LOW) || !shown.contains("Ping(") => {}
        shown if shown.contains("stage: Switch") => *message = last_ping.clone().unwrap(),
        _ => last_ping = Some(message.clone()),
    });
    cluster.change_plan(LOW, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Switch)))?);
    cluster.run_for(millis(1000))?;
    cluster.separate(members(TOP), members(LOW))?;
    cluster.commit(members(TOP)[0], pool, 3)?;
    cluster.run_for(millis(200))?;
    lose(&mut cluster, TOP)?;
    let key = (new.placement.layout("berths"), new.placement.owner_named("POOL").unwrap());
    assert_eq!(preview(&cluster, &new).source(key), Some(MIDDLE));
    end_staging(&mut cluster);
    cluster.run_for(millis(10_000))?;
    let waits = cluster.status(cluster.leader(LOW).unwrap()).unwrap().placement.change.unwrap().waiting_for;
    retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
    assert_eq!(keys(&cluster.scan(members(LOW)[0], pool)), [1, 3]);
    assert!(waits.iter().any(|wait| wait.starts_with("word from TOP")), "{waits:?}");
    Ok(())
}

#[test]
fn a_site_that_has_kept_a_dropped_copy_for_a_silent_writer_settles_when_that_is_back() -> Script {
    let (mut cluster, _) = switch_moving_copy_with(LOW, BTreeMap::new())?;
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
    cluster.separate(members(TOP), members(MIDDLE))?;
    cluster.run_for(millis(1000))?;
    end_staging(&mut cluster);
    cluster.run_for(millis(5000))?;
    assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Switch)));
    mend(&mut cluster, TOP, MIDDLE)?;
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Settled)))?);
    Ok(())
}

/// MIDDLE waits at the switch for TOP. It goes on writing, and may itself coordinate the removal and be the heir.
#[test]
fn a_site_that_waits_for_a_lost_writer_can_write_and_can_retire_it() -> Script {
    for (heir, name) in [(MIDDLE, "MIDDLE"), (LOW, "LOW")] {
        let (mut cluster, new) = switch_moving_copy_with(LOW, BTreeMap::new())?;
        assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
        lose(&mut cluster, TOP)?;
        end_staging(&mut cluster);
        cluster.run_for(millis(5000))?;
        cluster.commit(members(MIDDLE)[0], cluster.place("berths", "MIDDLE"), 1)?;
        assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Switch)));
        retire(&mut cluster, &retirement_from(&new, "TOP", name), MIDDLE)?;
        assert!(keys(&cluster.scan(members(heir)[0], cluster.place("berths", "TOP"))).starts_with(&[1]));
    }
    Ok(())
}

/// Row 3 reaches only MIDDLE, after its switch. Nobody can read it there. If MIDDLE has not settled when TOP falls silent, it is kept.
/// Otherwise it is lost like any write that had yet to reach a holder, and the table is named as incomplete.
#[test]
fn a_write_that_reaches_a_dropped_copy_after_its_switch_is_never_read_there_and_is_kept_or_reported() -> Script {
    for settles_first in [false, true] {
        let (mut cluster, new) = switch_moving_copy_with(LOW, BTreeMap::new())?;
        let berths = cluster.place("berths", "TOP");
        assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], berths, 3)?;
        cluster.run_for(millis(200))?;
        for node in members(MIDDLE) {
            let id = cluster.submit(node, vec![Op::Get(berths, 3)])?;
            let outcome = format!("{:?}", cluster.await_outcome(id)?);
            assert!(outcome.contains("NotHeld"), "{outcome}");
        }
        if !settles_first {
            lose(&mut cluster, TOP)?;
        }
        end_staging(&mut cluster);
        cluster.run_for(millis(5000))?;
        lose(&mut cluster, TOP)?;
        let loss = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
        assert!(!loss.is_whole((new.placement.layout("berths"), new.placement.owner_of(TOP))));
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), if settles_first { &[1][..] } else { &[1, 3] });
    }
    Ok(())
}

/// MIDDLE reads a group's row that LOW lacks, and then switches. Whichever site is lost while TOP waits, its removal ends the change.
#[test]
fn a_groups_write_that_only_a_dropped_copy_has_read_is_kept() -> Script {
    for lost in [TOP, MIDDLE, LOW] {
        println!("{lost:?} is lost");
        let [old, new] = dropping_groups_copy();
        let mut cluster = start_with(Mix::quiet(old))?;
        let pool = cluster.place("berths", "POOL");
        hold_back_steps(|site, step| (site, step) == (MIDDLE, (1, Stage::Switch)));
        cluster.commit(members(TOP)[0], pool, 1)?;
        cluster.change_plan(TOP, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
        cluster.run_for(millis(300))?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], pool, 3)?;
        cluster.run_for(millis(200))?;
        assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], pool)), [1, 3]);
        assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Fence)));
        end_staging(&mut cluster);
        cluster.run_for(millis(5000))?;
        lose(&mut cluster, lost)?;
        mend(&mut cluster, TOP, LOW)?;
        let heir = if lost == LOW { TOP } else { LOW };
        let [lost, name] = [lost, heir].map(|site| new.placement.site_name(site));
        retire(&mut cluster, &retirement_from(&new, lost, name), heir)?;
        assert_eq!(keys(&cluster.scan(members(heir)[0], pool)), [1, 3]);
    }
    Ok(())
}

/// TOP writes all through the end of the change. Its packets to MIDDLE are lost or come late, LOW stops getting them, and leaders crash.
#[test]
fn the_copy_that_is_kept_has_no_hole_however_packets_are_reordered_at_the_switch() -> Script {
    let mut outcomes = BTreeSet::new();
    for seed in 0..std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let [old, new] = moving_copy(BTreeMap::new());
        let mut mix = Mix::quiet(old);
        mix.tuning.sizes.packet_bytes = 1;
        let mut cluster = start_with(mix)?;
        let berths = cluster.place("berths", "TOP");
        let [settles_at, cut_at, crash_at] = [(); 3].map(|()| random.random_range(1..24));
        let crashed = [TOP, MIDDLE, LOW][random.random_range(0..3)];
        let now = Rc::new(Cell::new(0));
        let key = now.clone();
        hold_back_steps(move |site, step| {
            step == (1, Stage::Settled) && (site == MIDDLE || site == TOP && key.get() < settles_at)
        });
        let (seen_now, mut last_pings, mut earlier) = (now.clone(), BTreeMap::new(), Vec::new());
        cluster.tap(move |from, to, message| {
            let (shown, link, now) = (format!("{message:?}"), (from.site, to.site), seen_now.get());
            if shown.contains("Ping(") {
                last_pings.insert(link, message.clone());
            } else if shown.contains("Packet(") && link == (TOP, LOW) && now >= cut_at {
                message.clone_from(&last_pings[&link]);
            } else if shown.contains("Packet(") && link == (TOP, MIDDLE) && now > 0 && random.random_bool(0.7) {
                earlier.extend(shown.contains("Update(").then(|| message.clone()));
                let late = earlier.choose(&mut random).filter(|_| random.random_bool(0.5));
                message.clone_from(late.unwrap_or(&last_pings[&link]));
            }
        });
        cluster.change_plan(LOW, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
        let mut written = Vec::new();
        for key in 1..20 {
            now.set(key);
            if key == crash_at {
                cluster.inject(Fault::Crash(cluster.leader(crashed).unwrap()))?;
                cluster.run_for(millis(3000))?;
            }
            cluster.commit(cluster.leader(TOP).unwrap(), berths, key)?;
            written.push(key);
            cluster.run_for(millis(30))?;
        }
        cluster.run_for(millis(500))?;
        let read = keys(&cluster.scan(cluster.leader(LOW).unwrap(), berths));
        lose(&mut cluster, TOP)?;
        end_staging(&mut cluster);
        let loss = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), LOW)?;
        let kept = keys(&cluster.scan(cluster.leader(LOW).unwrap(), berths));
        assert!(kept.starts_with(&read) && written.starts_with(&kept), "seed {seed}: read {read:?}, kept {kept:?}");
        outcomes.insert(loss.leftovers.is_empty());
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}

/// LOW is being given a copy, and hears of more changes than MIDDLE, whose copy is kept. It inherits, and so is filled again.
#[test]
fn changes_that_only_an_undone_copy_had_are_not_counted_when_they_grow_old() -> Script {
    let (new, mut spec) = (plan(), plan().placement.spec().clone());
    spec.copies.get_mut("berths").expect("it is copied").insert("TOP".into(), ["MIDDLE".into()].into());
    let old = Plan { placement: Placement::new(spec), relays: BTreeMap::new(), ..plan() };
    let mut mix = Mix::quiet(old.clone());
    mix.tuning.upkeep.feed_age_max = millis(24_000);
    let mut cluster = start_with(mix)?;
    let berths = cluster.place("berths", "TOP");
    cluster.commit(members(TOP)[0], berths, 1)?;
    cluster.run_for(millis(1000))?;
    cluster.separate(members(TOP), members(MIDDLE))?;
    cluster.change_plan(TOP, &Plan { relays: BTreeMap::new(), ..new });
    cluster.run_for(millis(1000))?;
    (2..6).try_for_each(|key| cluster.commit(members(TOP)[0], berths, key).map(drop))?;
    cluster.run_for(millis(5000))?;
    lose(&mut cluster, TOP)?;
    retire(&mut cluster, &retirement_from(&old, "TOP", "LOW"), LOW)?;
    cluster.run_for(millis(30_000))?;
    cluster.commit(members(LOW)[0], berths, 9)?;
    cluster.run_for(millis(1000))?;
    for site in [MIDDLE, LOW] {
        let feed = vec![Op::Changes { place: berths, after_seq: 1, limit: 10 }];
        let read = cluster.read(members(site)[0], feed, Freshness::default()).expect("reads go on");
        let [Observation::Fed { changes, .. }] = &read.transcript[..] else {
            panic!("{site:?}: {:?}", read.transcript)
        };
        assert_eq!(Vec::from_iter(changes.iter().map(|change| change.seq)), [2], "{site:?}");
    }
    Ok(())
}

/// TOP settles when MIDDLE has been sent only the start of a long value, and then sends it only the rest of the update.
#[test]
fn a_value_that_is_cut_short_with_its_copy_does_not_spoil_the_next_tables_row() -> Script {
    let [old, new] = moving_copy(BTreeMap::new());
    let mut mix = Mix::quiet(new.clone()).founded_with(old);
    let sizes = &mut mix.tuning.sizes;
    (sizes.piece_bytes, sizes.entry_bytes, sizes.packet_bytes, sizes.in_flight_bytes_max) = (500, 1000, 1000, 2000);
    let mut cluster = start_with(mix)?;
    hold_back_steps(|_, step| step == (1, Stage::Settled));
    cluster.change_plan(TOP, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Switch)))?);
    cluster.run_for(millis(2000))?;
    let [berths, notes] = ["berths", "notes"].map(|table| cluster.place(table, "TOP"));
    let ops = vec![Op::Put { place: berths, key: 1, padding: 20_000 }, Op::put(notes, 1)];
    let id = cluster.submit(members(TOP)[0], ops)?;
    cluster.run_for(millis(300))?;
    assert_eq!([TOP, MIDDLE].map(|site| keys(&cluster.scan(members(site)[0], notes)).len()), [1, 0]);
    settle_only_at(TOP);
    assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)));
    let_steps_go();
    cluster.run_for(millis(3000))?;
    let read = cluster.scan(members(MIDDLE)[0], notes);
    let [Observation::Scanned { rows, .. }] = &read.transcript[..] else { panic!("not a scan: {read:?}") };
    assert_eq!(rows[0].1.value, format!("T{id}"));
    cluster.finish().map(drop)
}
