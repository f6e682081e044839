//! A site is lost at the switch of a change that drops a copy of its rows. The best copy must be kept, and only a whole one.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidemark_base::{Placement, PlacementSpec, Plan, SiteId, Stage, StreamEnd};
use tidemark_core::Outcome;
use tidemark_plan::RetirementStep;
use tidemark_simulator::{Fault, Mix, Op, Place, Simulation, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, plan, start_with};
use crate::lost_changes::has_change;
use crate::retirements::{hide_pings, lose, lose_top_at_the_switch, mend, retire, retirement_from};

fn settles_first_change(ping: &str) -> bool {
    ping.contains("ChangeId { number: 1,") && ping.contains("stage: Settled")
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
    hide_pings(&mut cluster, |_, shown| settles_first_change(shown));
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
        cluster.tap(|_, _, _| {});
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
        cluster.tap(|_, _, _| {});
        assert_eq!(lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, heir), berths)?, [1, 2, 3]);
    }
    Ok(())
}

/// TOP has settled and MIDDLE has not. MIDDLE still sees the berths in what it relays to LOW, but not while it is bypassed.
#[test]
fn a_dropped_copy_is_not_kept_for_rows_that_were_only_passing_through_its_site() -> Script {
    let (mut cluster, new) = switch_moving_copy_with(TOP, plan().relays)?;
    let berths = cluster.place("berths", "TOP");
    let is_relayed = |it: &Simulation| {
        let status = it.status(it.leader(TOP).unwrap()).unwrap();
        status.streams.iter().any(|stream| !stream.relays.is_empty())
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
    cluster.tap(|_, _, _| {});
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
    lose(&mut cluster, TOP)?;
    assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Switch)));
    let dropping = new.placement.layout("berths");
    let dropped = [((dropping, new.placement.owner_of(TOP)), vec![MIDDLE])].into();
    let retirement = retirement_from(&new, "TOP", "LOW");
    let removal = retirement.plan_amid_change(RetirementStep::Seal, &new, BTreeMap::new(), dropped, 0);

    cluster.tap(|_, _, _| {});
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Settled)))?);
    let removed = Some((cluster.change_plan(LOW, &removal), Stage::Settled));
    assert!(cluster.run_until(millis(5000), |it| [MIDDLE, LOW].map(|site| it.stage_at(site)) == [removed; 2])?);
    retire(&mut cluster, &retirement, &removal, LOW)?;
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
    mix.tuning.packet_bytes = 1;
    let mut cluster = start_with(mix)?;
    let berths = cluster.place("berths", "TOP");
    // The phases: 1 and 2, each row is written; 3, TOP settles; 4, its packets get through to MIDDLE again, but for
    // the delayed one; 5, that one comes.
    let (phase, is_staged) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let (seen_phase, has_come) = (phase.clone(), is_staged.clone());
    let (mut last_pings, mut delayed) = (BTreeMap::new(), None);
    cluster.tap(move |from, to, message| {
        let (shown, link, phase) = (format!("{message:?}"), (from.site, to.site), seen_phase.get());
        let through =
            shown.rsplit_once("through: StreamNumber(").and_then(|(_, it)| it.split_once(')')?.0.parse::<u64>().ok());
        let is_packet = shown.contains("Packet(");
        if shown.contains("Ping(") {
            match settles_first_change(&shown) && (to.site == MIDDLE || to.site == TOP && phase < 3) {
                true => message.clone_from(&last_pings[&link]),
                false => drop(last_pings.insert(link, message.clone())),
            }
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
    // So that no ping lets MIDDLE settle before the removal.
    cluster.separate(members(MIDDLE), members(LOW))?;
    cluster.run_for(millis(200))?;
    cluster.tap(|_, _, _| {});
    mend(&mut cluster, MIDDLE, LOW)?;
    retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), &new, MIDDLE)?;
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
    hide_pings(&mut cluster, |_, shown| settles_first_change(shown));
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
        cluster.tap(|_, _, _| {});
        retire(&mut cluster, &retirement_from(&new, "TOP", new.placement.site_name(heir)), &new, heir)?;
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
    retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), &new, LOW)?;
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
        let loss = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), &new, LOW)?;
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
        hide_pings(&mut cluster, |_, shown| settles_first_change(shown));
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
        let loss = retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), &new, LOW)?;
        let is_made = has_change(&mut cluster, LOW);
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)).contains(&5), is_made, "after {after_ms} ms");
        outcomes.insert((is_made, !loss.leftovers.is_empty()));
    }
    assert!(outcomes.contains(&(true, true)), "{outcomes:?}");
    Ok(())
}

/// TOP has switched, and MIDDLE has yet to hear of that. It reads a row that LOW lacks, and then gets every chance to settle.
#[test]
fn settled_site_drops_write_that_it_has_read() -> Script {
    // Whether TOP gets a new leader, and whether LOW gets the row before TOP is lost.
    for (is_restarted, is_mended) in [(false, false), (true, false), (false, true), (true, true)] {
        let [old, new] = moving_copy(BTreeMap::new());
        let mut cluster = start_with(Mix::quiet(old))?;
        let berths = cluster.place("berths", "TOP");
        let is_news = |shown: &str| shown.contains("vote: Proposed") || shown.contains("stage: Switch");
        hide_pings(&mut cluster, move |to, shown| to == MIDDLE && is_news(shown));
        // So that LOW has a ping for MIDDLE that can stand in for its later ones.
        let layout = new.placement.layout("notes");
        cluster.write(members(LOW)[0], vec![Op::CreateOrDrop { name: 1, layout }])?;
        cluster.change_plan(TOP, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
        cluster.run_for(millis(300))?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], berths, 3)?;
        cluster.run_for(millis(200))?;
        assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], berths)), [3]);
        cluster.tap(|_, _, _| {});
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
        retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), &new, LOW)?;
        assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [3], "a row that MIDDLE has read is lost");
    }
    Ok(())
}

/// An open bug: see journal/bugs/preview_names_copy_that_is_then_dropped.md.
#[test]
#[should_panic(expected = "the copy that was shown is gone")]
fn preview_names_copy_that_is_then_dropped() {
    let sources = || -> Result<[Option<SiteId>; 2], Violation> {
        let [old, new] = [(&["MIDDLE"][..], 0), (&[], 1)].map(|(holders, number)| {
            let holders = holders.iter().map(|&site| site.into()).collect();
            let copies = [("berths".into(), [("TOP".into(), holders)].into())].into();
            let spec = PlacementSpec { number, copies, ..plan().placement.spec().clone() };
            Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() }
        });
        let mut cluster = start_with(Mix::quiet(old))?;
        cluster.commit(members(TOP)[0], cluster.place("berths", "TOP"), 1)?;
        hide_pings(&mut cluster, |_, shown| settles_first_change(shown));
        cluster.change_plan(LOW, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
        lose(&mut cluster, TOP)?;
        let key = (new.placement.layout("berths"), new.placement.owner_of(TOP));
        let ends = [MIDDLE, LOW].map(|site| {
            let ends = cluster.status(cluster.leader(site).unwrap()).unwrap().placement.stream_ends;
            (site, ends.get("TOP").copied().unwrap_or(StreamEnd::NOTHING))
        });
        let sealed = new.placement.after_losing("TOP", "LOW", [(key, vec![MIDDLE])].into());
        let shown = sealed.with_stream_ends(ends.into()).loss.unwrap().source(key);
        cluster.tap(|_, _, _| {});
        assert!(cluster.run_until(millis(5000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Settled)))?);
        Ok([shown, retire(&mut cluster, &retirement_from(&new, "TOP", "LOW"), &new, LOW)?.source(key)])
    };
    let [shown, kept] = sources().unwrap();
    assert_eq!(shown, kept, "the copy that was shown is gone");
}

/// MIDDLE reads a group's row that LOW lacks, and then switches. Whichever site is lost while TOP waits, its removal ends the change.
#[test]
fn a_groups_write_that_only_a_dropped_copy_has_read_is_kept() -> Script {
    for lost in [TOP, MIDDLE, LOW] {
        println!("{lost:?} is lost");
        let [old, new] = dropping_groups_copy();
        let mut cluster = start_with(Mix::quiet(old))?;
        let pool = cluster.place("berths", "POOL");
        let is_news = |shown: &str| shown.contains("vote: Proposed") || shown.contains("stage: Switch");
        hide_pings(&mut cluster, move |to, shown| to == MIDDLE && is_news(shown));
        cluster.commit(members(TOP)[0], pool, 1)?;
        cluster.change_plan(TOP, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
        cluster.run_for(millis(300))?;
        cluster.separate(members(TOP), members(LOW))?;
        cluster.commit(members(TOP)[0], pool, 3)?;
        cluster.run_for(millis(200))?;
        assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], pool)), [1, 3]);
        assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Fence)));
        cluster.tap(|_, _, _| {});
        cluster.run_for(millis(5000))?;
        lose(&mut cluster, lost)?;
        mend(&mut cluster, TOP, LOW)?;
        let heir = if lost == LOW { TOP } else { LOW };
        let [lost, name] = [lost, heir].map(|site| new.placement.site_name(site));
        retire(&mut cluster, &retirement_from(&new, lost, name), &new, heir)?;
        assert_eq!(keys(&cluster.scan(members(heir)[0], pool)), [1, 3]);
    }
    Ok(())
}
