//! A site is lost in the middle of a change of placement. Its retirement must end, and keep what the survivors have.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tidemark_base::{Fragment, Loss, Placement, PlacementSpec, Plan, Remains, SiteId, Stage, StreamEnd, Survivor};
use tidemark_base::{Retirement, RetirementStep};
use tidemark_core::hold_back_steps;
use tidemark_simulator::{Fault, Mix, Observation, Op, Place, Return, RowChange, Simulation, Violation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, plan, start_with};

const BEFORE_SETTLED: [Stage; 5] = [Stage::Announce, Stage::Clear, Stage::Fill, Stage::Fence, Stage::Switch];

/// MIDDLE hands its rows over to TOP, which coordinates. Only MIDDLE has its `notes`.
struct Handover {
    cluster: Simulation,
    retirement: Retirement,
    new: Plan,
}

impl Handover {
    fn begin(leave_behind: bool) -> Result<Self, Violation> {
        let mut old = plan();
        old.settings.leave_behind = leave_behind;
        Self::begin_on(Mix::quiet(old))
    }

    fn begin_on(mix: Mix) -> Result<Self, Violation> {
        let old = Plan::clone(&mix.plan);
        let mut cluster = start_with(mix)?;
        let notes = cluster.place("notes", "MIDDLE");
        cluster.commit(members(MIDDLE)[0], notes, 1)?;
        let last = Placement::new(old.placement.spec().handed_over("MIDDLE", "TOP").without("MIDDLE"));
        let retirement = Retirement::of("MIDDLE", "TOP", old.with_placement(last, &old));
        let new = retirement.plan_for(RetirementStep::HandOver, &old, BTreeMap::new(), 1);
        // So that the others are ready for each step well before LOW.
        cluster.inject(Fault::SlowSite(LOW, millis(200)))?;
        cluster.change_plan(TOP, &new);
        Ok(Self { cluster, retirement, new })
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
        retire(&mut self.cluster, &self.retirement, TOP)
    }

    fn notes_at_heir(&mut self) -> Result<Vec<u8>, Violation> {
        let notes = self.cluster.place("notes", "MIDDLE");
        self.cluster.commit(members(TOP)[0], notes, 255)?;
        self.cluster.run_for(millis(1000))?;
        Ok(keys(&self.cluster.scan(members(TOP)[0], notes)))
    }
}

pub fn lose(cluster: &mut Simulation, site: SiteId) -> Script {
    members(site).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.run_for(millis(3000))
}

/// Asks `at` to remove the lost sites, leaves the gathering to the cluster, and accepts the outcome. Returns the first site's loss.
pub fn retire(cluster: &mut Simulation, retirement: &Retirement, at: SiteId) -> Result<Loss, Violation> {
    Ok(retire_all(cluster, retirement, at)?.loss.expect("a site was lost"))
}

/// The same, and returns the placement in which the rows were gathered.
pub fn retire_all(cluster: &mut Simulation, retirement: &Retirement, at: SiteId) -> Result<PlacementSpec, Violation> {
    let mut gathered = PlacementSpec::default();
    while let Some(step) = retirement.next_step(&cluster.plan_in_force(at), true) {
        gathered = cluster.plan_in_force(at).placement.spec().clone();
        let (number, end) = (cluster.retire(at, retirement, step, true), cluster.now() + millis(30_000));
        let standing = |it: &Simulation| it.status(it.leader(at)?).map(|it| it.placement);
        let is_over = |it: &Simulation| {
            standing(it).and_then(|it| it.change).is_some_and(|it| it.number >= number && it.has_ended)
        };
        // If no row is incomplete, the acceptance may follow the gathering unasked.
        let has_gathered = |it: &Simulation| it.stage_at(at) == Some((number + 1, Stage::Settled));
        if step == RetirementStep::Seal && cluster.run_until(millis(30_000), |it| has_gathered(it) || is_over(it))? {
            gathered = cluster.plan_in_force(at).placement.spec().clone();
        }
        assert!(cluster.run_until(end - cluster.now(), is_over)?, "{step:?}: {:?}", standing(cluster));
    }
    cluster.run_for(millis(1000))?;
    Ok(gathered)
}

/// For scripts that must stop between the changes of a retirement, or make one of stale knowledge.
pub trait ByHand {
    fn plan_for(&self, step: RetirementStep, in_force: &Plan, ends: BTreeMap<SiteId, StreamEnd>, number: u32) -> Plan;
}

impl ByHand for Retirement {
    fn plan_for(&self, step: RetirementStep, in_force: &Plan, ends: BTreeMap<SiteId, StreamEnd>, number: u32) -> Plan {
        let lost = || self.heirs.keys().filter_map(|site| in_force.placement.site_ever_named(site));
        let survivor = |end| Survivor { ends: lost().map(|site| (site, end)).collect(), ..Survivor::default() };
        let survivors = ends.into_iter().map(|(site, end)| (site, survivor(end))).collect();
        self.plan_after(step, in_force, &Remains { survivors, ..Remains::default() }, number)
    }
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
    let retirement = Retirement::of("LOW", "TOP", new.with_placement(last, &new));
    retire(&mut cluster, &retirement, TOP)?;
    cluster.commit(members(TOP)[0], slots, 2)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], slots)), [1, 2]);
    Ok(())
}

/// Loses TOP once `holder` has switched to `new`, and retires it. Returns the keys of `place` at the heir, which has added 2.
pub fn lose_top_at_the_switch(
    cluster: &mut Simulation,
    new: &Plan,
    (holder, heir): (SiteId, SiteId),
    place: Place,
) -> Result<Vec<u8>, Violation> {
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(holder) == Some((1, Stage::Switch)))?);
    lose(cluster, TOP)?;
    cluster.inject(Fault::SlowSite(LOW, millis(0)))?;
    assert_eq!(cluster.stage_at(holder), Some((1, Stage::Switch)));
    let name = new.placement.site_name(heir);
    let last = Placement::new(new.placement.spec().handed_over("TOP", name).without("TOP"));
    let retirement = Retirement::of("TOP", name, new.with_placement(last, new));
    let loss = retire(cluster, &retirement, heir)?;
    assert!(loss.leftovers.keys().all(|&key| !loss.is_whole(key)), "{loss:?}");
    cluster.commit(members(heir)[0], place, 2)?;
    cluster.run_for(millis(1000))?;
    Ok(keys(&cluster.scan(members(heir)[0], place)))
}

#[test]
fn a_port_whose_heir_is_lost_at_the_switch_gives_its_rows_to_the_next_heir() -> Script {
    let Handover { mut cluster, new, .. } = Handover::begin(true)?;
    let notes = cluster.place("notes", "MIDDLE");
    assert_eq!(lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, LOW), notes)?, [1, 2]);
    Ok(())
}

#[test]
fn the_last_copy_of_a_site_that_is_lost_at_the_switch_is_kept_though_the_change_drops_it() -> Script {
    let with = |copies: Option<&[&str]>, number| {
        let mut spec = PlacementSpec { number, ..plan().placement.spec().clone() };
        spec.copies.remove("berths");
        let holders = |sites: &[&str]| [("TOP".into(), sites.iter().map(|&site| site.into()).collect())].into();
        spec.copies.extend(copies.map(|sites| ("berths".into(), holders(sites))));
        Plan { placement: Placement::new(spec), relays: Default::default(), ..plan() }
    };
    // The table may stay in the file or leave it, and the holder may be the heir or not.
    for (copies, heir) in [Some(&[][..]), None].into_iter().flat_map(|it| [(it, MIDDLE), (it, LOW)]) {
        println!("{copies:?} {heir:?}");
        let mut cluster = start_with(Mix::quiet(with(Some(&["MIDDLE"]), 0)))?;
        let (berths, new) = (cluster.place("berths", "TOP"), with(copies, 1));
        cluster.commit(members(TOP)[0], berths, 1)?;
        cluster.change_plan(TOP, &new);
        assert_eq!(lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, heir), berths)?, [1, 2]);
    }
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
    let retirement = Retirement::of("MIDDLE", "TOP", new.with_placement(last, &new));
    retire(&mut cluster, &retirement, TOP)?;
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

fn with_pool_at(member: &str) -> Plan {
    let (plan, groups) = (plan(), [("POOL".into(), [member.into()].into())].into());
    Plan { placement: Placement::new(PlacementSpec { groups, ..plan.placement.spec().clone() }), ..plan }
}

/// TOP coordinates a change in which the group POOL passes from MIDDLE to LOW. Returns `after_ms` after it has issued the fence.
fn fence_moving_group(leave_behind: bool, after_ms: u64) -> Result<(Simulation, Place), Violation> {
    let [mut old, mut new] = ["MIDDLE", "LOW"].map(with_pool_at);
    (old.settings.leave_behind, new.settings.leave_behind) = (leave_behind, leave_behind);
    let mut cluster = start_with(Mix::quiet(old))?;
    let pool = cluster.place("notes", "POOL");
    cluster.commit(members(MIDDLE)[0], pool, 1)?;
    cluster.change_plan(TOP, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Fence)))?);
    cluster.run_for(millis(after_ms))?;
    Ok((cluster, pool))
}

#[test]
fn sites_that_lose_the_coordinator_at_the_fence_agree_on_a_way_out_and_it_follows_them() -> Script {
    let mut outcomes = BTreeSet::new();
    for after_ms in (0..900).step_by(30) {
        println!("{after_ms} ms after the fence");
        let (mut cluster, pool) = fence_moving_group(true, after_ms)?;
        cluster.separate(members(TOP), everyone_but(TOP))?;
        cluster.run_for(millis(5000))?;
        let [top, middle, low] = [TOP, MIDDLE, LOW].map(|site| cluster.stage_at(site).unwrap().1);
        assert!(middle == low && middle != Stage::Fence || middle.min(low) >= Stage::Switch, "{middle:?}, {low:?}");
        if middle == Stage::Fill {
            assert!(top < Stage::Switch, "{top:?}");
            cluster.commit(members(MIDDLE)[0], pool, 2)?;
        }
        outcomes.insert(middle);
        cluster.heal()?;
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
        cluster.run_for(millis(1000))?;
        assert_eq!(keys(&cluster.scan(members(LOW)[0], pool)).contains(&2), middle == Stage::Fill);
    }
    assert!(outcomes.contains(&Stage::Fill) && outcomes.contains(&Stage::Switch), "{outcomes:?}");
    Ok(())
}

#[test]
fn a_groups_feed_passes_whole_to_its_next_member_although_the_change_falls_back() -> Script {
    let (mut cluster, pool) = fence_moving_group(true, 0)?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Fill)))?);
    cluster.commit(members(MIDDLE)[0], pool, 2)?;
    cluster.heal()?;
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
    cluster.commit(members(LOW)[0], pool, 3)?;
    let read = vec![Op::Changes { place: pool, after_seq: 0, limit: 10 }];
    let read = cluster.read(members(LOW)[0], read, Default::default()).expect("reads go on");
    let [Observation::Fed { changes, .. }] = &read.transcript[..] else { panic!("{:?}", read.transcript) };
    assert_eq!(Vec::from_iter(changes.iter().map(|change| change.seq)), [1, 2, 3]);
    Ok(())
}

#[test]
fn a_full_feed_that_is_filled_in_loses_its_oldest_changes_and_pushes_out_no_later_ones() -> Script {
    let mut mix = Mix::quiet(with_pool_at("MIDDLE"));
    mix.tuning.upkeep.feed_bytes_max = 16_000;
    let mut cluster = start_with(mix)?;
    let (pool, own) = (cluster.place("notes", "POOL"), cluster.place("notes", "LOW"));
    for (site, place, count) in [(MIDDLE, pool, 400), (LOW, own, 40)] {
        for _ in 0..count {
            cluster.commit(members(site)[0], place, 1)?;
            cluster.run_for(millis(50))?;
        }
    }
    cluster.change_plan(TOP, &with_pool_at("LOW"));
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, Stage::Settled)))?);
    cluster.run_for(millis(5000))?;
    let mut count = |place, after_seq| {
        let read = vec![Op::Changes { place, after_seq, limit: 100 }];
        match &cluster.read(members(LOW)[0], read, Default::default()).expect("reads go on").transcript[..] {
            [Observation::Fed { changes, .. }] => Some(changes.len()),
            _ => None,
        }
    };
    assert_eq!([count(own, 0), count(pool, 360), count(pool, 0)], [Some(40), Some(40), None]);
    Ok(())
}

/// A removal that undoes a switch raises the version floors of what the lost site could write in the old placement.
#[test]
fn a_site_that_has_switched_does_not_yet_write_the_group_that_it_joins() {
    let old = with_pool_at("MIDDLE").placement;
    let new = old.followed_by(with_pool_at("LOW").placement.spec().clone());
    let written = |placement: &Placement| {
        let writable = placement.holdings(LOW).filter(|(.., holding)| holding.is_writable());
        BTreeSet::from_iter(writable.map(|(_, owner, _)| owner))
    };
    assert_ne!(written(&new), written(&old));
    assert_eq!(written(&Placement::between(&old, &new, Stage::Switch)), written(&old));
}

#[test]
fn a_site_that_never_reached_the_fence_lets_the_others_fall_back() -> Script {
    for leave_behind in [true, false] {
        let (mut cluster, _) = fence_moving_group(leave_behind, 0)?;
        hold_back_steps(|site, step| (site, step) == (LOW, (1, Stage::Fence)));
        assert!(cluster.run_until(millis(400), |it| it.stage_at(MIDDLE) == Some((1, Stage::Fence)))?);
        assert_eq!(cluster.stage_at(LOW), Some((1, Stage::Fill)));
        lose(&mut cluster, TOP)?;
        assert_eq!([MIDDLE, LOW].map(|site| cluster.stage_at(site)), [Some((1, Stage::Fill)); 2]);
    }
    Ok(())
}

/// TOP falls back and undoes the change, of which only LOW hears. MIDDLE is the only other site that may change the placement.
#[test]
fn a_site_leaves_the_fence_of_a_change_that_another_knows_to_have_been_replaced() -> Script {
    let [mut old, mut new] = ["MIDDLE", "LOW"].map(with_pool_at);
    for plan in [&mut old, &mut new] {
        plan.settings.admin_sites = ["TOP".into(), "MIDDLE".into()].into();
    }
    let mut cluster = start_with(Mix::quiet(old.clone()))?;
    let pool = cluster.place("notes", "POOL");
    cluster.change_plan(TOP, &new);
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Fence)))?);
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP) == Some((1, Stage::Fill)))?);
    let undone = Some((cluster.change_plan(TOP, &old), Stage::Settled));
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(LOW) == undone)?);
    lose(&mut cluster, TOP)?;
    assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Fence)));

    mend(&mut cluster, MIDDLE, LOW)?;
    cluster.run_for(millis(3000))?;
    cluster.commit(members(MIDDLE)[0], pool, 1)?;
    let mut retirement = retirement_from(&old, "TOP", "LOW");
    retirement.last.settings.admin_sites.remove("TOP");
    retire(&mut cluster, &retirement, MIDDLE)?;
    cluster.commit(members(MIDDLE)[0], pool, 2)?;
    assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], pool)), [1, 2]);
    Ok(())
}

#[test]
fn a_block_that_read_a_lost_sites_rows_before_they_were_accepted_is_told_to_try_again() -> Script {
    let mut cluster = start_with(crate::cluster::mix().with_scripted_sql())?;
    let session = cluster.open_session(members(LOW)[0]);
    let ask = |cluster: &mut Simulation, query: &str| -> Result<String, Violation> {
        cluster.send_query(session, query)?;
        cluster.run_until(millis(5000), |it| it.replies(session).is_some())?;
        Ok(cluster.replies(session).expect("it is answered"))
    };
    assert_eq!(
        ask(&mut cluster, "CREATE TABLE notes (port text, id integer, PRIMARY KEY (port, id))")?,
        "CREATE TABLE"
    );
    cluster.run_for(millis(1000))?;
    lose(&mut cluster, TOP)?;
    let (retirement, mut in_force) = (retirement_from(&plan(), "TOP", "LOW"), plan());
    let (read, write) = ("BEGIN; SELECT id FROM notes WHERE port = 'TOP'", "INSERT INTO notes VALUES ('LOW', 1)");
    while let Some(step) = retirement.next_step(&in_force, true) {
        if step == RetirementStep::Accept {
            assert_eq!(ask(&mut cluster, read)?, "BEGIN; SELECT 0");
        }
        let ends = [MIDDLE, LOW].map(|site| {
            let status = cluster.status(cluster.leader(site).unwrap()).unwrap();
            (site, status.placement.stream_ends.get("TOP").copied().unwrap_or(StreamEnd::NOTHING))
        });
        in_force = retirement.plan_for(step, &in_force, ends.into(), 0);
        let settled = Some((cluster.change_plan(LOW, &in_force), Stage::Settled));
        assert!(cluster.run_until(millis(30_000), |it| [MIDDLE, LOW].map(|site| it.stage_at(site)) == [settled; 2])?);
        cluster.run_for(millis(500))?;
    }
    assert_eq!(ask(&mut cluster, write)?, "!55T02");
    let again = ask(&mut cluster, &format!("ROLLBACK; {read}; {write}; COMMIT"))?;
    assert_eq!(again, "ROLLBACK; BEGIN; SELECT 0; INSERT 0 1; COMMIT");
    Ok(())
}

/// Runs until TOP has decided the switch of `fence_moving_group` with the vote of `voter` alone, and has told nobody.
fn decide_switch_unheard(voter: SiteId) -> Result<(Simulation, Place), Violation> {
    let (mut cluster, pool) = fence_moving_group(true, 0)?;
    hide(&mut cluster, move |to, shown| {
        shown.contains("stage: Switch") && (shown.contains("Decided(") || shown.contains("Propose(") && to != voter)
    });
    assert!(cluster.run_until(millis(2000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.tap(|_, _, _| {});
    assert_eq!([MIDDLE, LOW].map(|site| cluster.stage_at(site)), [Some((1, Stage::Fence)); 2]);
    Ok((cluster, pool))
}

const NOT_SWITCHED: &str = "the survivors have not followed the switch";

#[test]
fn the_others_neither_fall_back_from_nor_undo_a_switch_that_only_a_lost_site_has_made() -> Script {
    for (voter, undoes) in [(MIDDLE, false), (MIDDLE, true), (LOW, false), (LOW, true)] {
        let (mut cluster, pool) = decide_switch_unheard(voter)?;
        let old = with_pool_at("MIDDLE");
        if undoes {
            cluster.change_plan(MIDDLE, &old);
        }
        lose(&mut cluster, TOP)?;
        assert_eq!([MIDDLE, LOW].map(|site| cluster.stage_at(site)), [Some((1, Stage::Switch)); 2], "{NOT_SWITCHED}");
        retire(&mut cluster, &retirement_from(&old, "TOP", "MIDDLE"), MIDDLE)?;
        cluster.commit(members(LOW)[0], pool, 2)?;
        assert_eq!(keys(&cluster.scan(members(LOW)[0], pool)), [1, 2]);
    }
    Ok(())
}

#[test]
#[cfg(debug_assertions)]
fn falling_back_from_a_switch_that_has_been_accepted_is_caught() {
    let script = the_others_neither_fall_back_from_nor_undo_a_switch_that_only_a_lost_site_has_made;
    match tidemark_core::Mistake::IgnoreAcceptedChange.plant(|| std::panic::catch_unwind(script)) {
        Ok(outcome) => assert!(outcome.is_err(), "the mistake went unnoticed"),
        Err(panic) if panic.downcast_ref::<String>().is_some_and(|it| it.contains(NOT_SWITCHED)) => {}
        Err(panic) => std::panic::resume_unwind(panic),
    }
}

/// With two sites, the survivor's change of the schema cannot be decided until the other has been removed.
#[test]
fn a_prepared_change_of_the_schema_keeps_no_site_from_retiring_the_coordinator_of_a_change() -> Script {
    let with_copies = |copies| {
        let mut spec = PlacementSpec { copies, ..plan().placement.spec().clone() };
        spec.sites.pop();
        plan().with_placement(Placement::new(spec), &plan())
    };
    let old = with_copies(BTreeMap::new());
    let new = with_copies([("notes".into(), [("MIDDLE".into(), ["TOP".into()].into())].into())].into());
    for (ddl_at, lost_after) in (0..1800).step_by(60).flat_map(|at| [120, 180, 240].map(|after| (at, after))) {
        println!("DDL after {ddl_at} ms, and the loss {lost_after} ms later");
        let mut cluster = start_with(Mix::quiet(old.clone()))?;
        cluster.change_plan(TOP, &new);
        cluster.run_for(millis(ddl_at))?;
        let layout = cluster.placement().layout("berths");
        cluster.submit(members(MIDDLE)[0], vec![Op::CreateOrDrop { name: 1, layout }])?;
        cluster.run_for(millis(lost_after))?;
        lose(&mut cluster, TOP)?;
        let from = cluster.plan_in_force(MIDDLE);
        let last = Placement::new(from.placement.spec().handed_over("TOP", "MIDDLE").without("TOP"));
        let retirement = Retirement::of("TOP", "MIDDLE", from.with_placement(last, &from));
        retire(&mut cluster, &retirement, MIDDLE)?;
    }
    Ok(())
}

/// A site that has yet to join cannot be retired, so no change may come to depend on what only that site knows.
#[test]
fn a_lone_founder_gets_rid_of_a_joining_site_that_is_lost_around_the_switch() -> Script {
    let with_sites = |count| {
        let mut spec = PlacementSpec { copies: BTreeMap::new(), ..plan().placement.spec().clone() };
        spec.sites.truncate(count);
        plan().with_placement(Placement::new(spec), &plan())
    };
    let (old, new) = (with_sites(1), with_sites(2));
    let mut outcomes = BTreeSet::new();
    for after_ms in (0..400).step_by(20) {
        println!("{after_ms} ms after the fence");
        let mut cluster = Simulation::new(Mix::quiet(new.clone()).founded_with(old.clone()), 0)?;
        cluster.run_for(millis(3000))?;
        cluster.change_plan(TOP, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Fence)))?);
        cluster.run_for(millis(after_ms))?;
        lose(&mut cluster, MIDDLE)?;
        let has_switched = cluster.stage_at(TOP) >= Some((1, Stage::Switch));
        if has_switched {
            let from = cluster.plan_in_force(TOP);
            retire(&mut cluster, &retirement_from(&from, "MIDDLE", "TOP"), TOP)?;
        } else {
            let undone = Some((cluster.change_plan(TOP, &old), Stage::Settled));
            assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP) == undone)?, "it is never undone");
        }
        outcomes.insert(has_switched);
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}

/// The new order gives TOP a new rank. It switches and writes, and MIDDLE gets the row before it has switched itself.
#[test]
fn a_removal_keeps_what_the_lost_site_wrote_under_its_new_rank() -> Script {
    let mut spec = PlacementSpec { copies: BTreeMap::new(), ..plan().placement.spec().clone() };
    spec.sites.pop();
    spec.copies.insert("notes".into(), [("TOP".into(), ["MIDDLE".into()].into())].into());
    let old = plan().with_placement(Placement::new(spec.clone()), &plan());
    spec.sites.reverse();
    let mut cluster = start_with(Mix::quiet(old.clone()))?;
    let notes = cluster.place("notes", "TOP");
    hold_back_steps(|site, step| (site, step) == (MIDDLE, (1, Stage::Switch)));
    cluster.change_plan(MIDDLE, &old.with_placement(Placement::new(spec), &old));
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Switch)))?);
    let position = cluster.commit(cluster.roles(TOP)[0], notes, 1)?;
    assert!(!old.placement.has_committer(position));
    cluster.run_for(millis(200))?;
    lose(&mut cluster, TOP)?;
    assert_eq!(cluster.stage_at(MIDDLE), Some((1, Stage::Fence)));

    let_steps_go();
    retire(&mut cluster, &retirement_from(&old, "TOP", "MIDDLE"), MIDDLE)?;
    assert_eq!(keys(&cluster.scan(members(MIDDLE)[0], notes)), [1]);
    assert_eq!(cluster.plan_in_force(MIDDLE).placement.committer(position), TOP);
    Ok(())
}

/// In the new order MIDDLE follows TOP, which follows LOW. TOP hears of the removal only once MIDDLE has adopted it.
#[test]
fn a_removal_at_the_switch_does_not_wait_for_a_clock_that_only_it_can_release() -> Script {
    let mut old = plan();
    old.settings.leave_behind = false;
    let mut spec = old.placement.spec().clone();
    spec.sites.rotate_right(1);
    let new = old.with_placement(Placement::new(spec), &old);
    for after_ms in (0..150).step_by(50) {
        let mut cluster = start_with(Mix::quiet(old.clone()))?;
        cluster.change_plan(MIDDLE, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Switch)))?);
        cluster.run_for(millis(after_ms))?;
        lose(&mut cluster, LOW)?;
        retire(&mut cluster, &retirement_from(&new, "LOW", "MIDDLE"), MIDDLE)?;
    }
    Ok(())
}

/// Until the next tap, each message for which `is_hidden` holds is swapped for the last ping that was let through.
pub fn hide(cluster: &mut Simulation, is_hidden: impl Fn(SiteId, &str) -> bool + 'static) {
    let mut last_pings = BTreeMap::new();
    cluster.tap(move |from, to, message| match format!("{message:?}") {
        shown if is_hidden(to.site, &shown) => {
            *message = last_pings.get(&(from.site, to.site)).cloned().expect("it has pinged that site before");
        }
        shown if shown.contains("Ping(") => drop(last_pings.insert((from.site, to.site), message.clone())),
        _ => {}
    });
}

pub fn let_steps_go() {
    hold_back_steps(|_, _| false);
}

pub fn mend(cluster: &mut Simulation, one: SiteId, other: SiteId) -> Script {
    cluster.inject(Fault::Mend(members(one), members(other)))?;
    cluster.inject(Fault::Mend(members(other), members(one)))
}

/// TOP is cut off at some moment after the fence, and is heard again around the time at which MIDDLE is asked to remove it.
#[test]
fn no_survivor_switches_beside_a_removal_that_undoes_the_change() -> Script {
    let mut outcomes = BTreeSet::new();
    for (cut_at, news_at) in (0..600).step_by(75).flat_map(|cut_at| [0, 100, 300].map(|news_at| (cut_at, news_at))) {
        println!("the cut comes after {cut_at} ms, and the news gets through after {news_at} ms");
        let (mut cluster, pool) = fence_moving_group(true, cut_at)?;
        cluster.separate(members(TOP), everyone_but(TOP))?;
        let retirement = retirement_from(&with_pool_at("MIDDLE"), "TOP", "MIDDLE");
        cluster.retire(MIDDLE, &retirement, RetirementStep::Seal, false);
        cluster.run_for(millis(news_at))?;
        mend(&mut cluster, TOP, LOW)?;
        cluster.run_for(millis(1500))?;
        lose(&mut cluster, TOP)?;
        let [middle, low] = [MIDDLE, LOW].map(|site| cluster.plan_in_force(site).placement.spec().clone());
        assert_eq!(middle, low);
        let writer = if middle.groups["POOL"].contains("LOW") { LOW } else { MIDDLE };
        outcomes.insert(writer);
        retire(&mut cluster, &retirement, MIDDLE)?;
        cluster.commit(members(writer)[0], pool, 2)?;
        assert_eq!(keys(&cluster.scan(members(writer)[0], pool)), [1, 2]);
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}

/// Every other site has a copy of MIDDLE's `notes`.
fn with_sites(count: usize) -> Plan {
    let mut spec = PlacementSpec { copies: BTreeMap::new(), ..plan().placement.spec().clone() };
    spec.copies.insert("notes".into(), [("MIDDLE".into(), ["TOP".into()].into())].into());
    if count == 3 {
        spec.copies.get_mut("notes").unwrap().get_mut("MIDDLE").unwrap().insert("LOW".into());
    }
    spec.sites.truncate(count);
    plan().with_placement(Placement::new(spec), &plan())
}

/// TOP has accepted the switch that adds LOW, so its next round must complete it.
#[test]
fn a_removal_after_the_switch_was_proposed_waits_for_the_joining_site_and_ends_once_that_is_back() -> Script {
    let (old, new) = (with_sites(2), with_sites(3));
    let mut cluster = Simulation::new(Mix::quiet(new.clone()).founded_with(old.clone()), 0)?;
    cluster.run_for(millis(3000))?;
    let notes = cluster.place("notes", "MIDDLE");
    cluster.commit(members(MIDDLE)[0], notes, 1)?;
    let is_proposed = Rc::new(Cell::new(false));
    let seen = is_proposed.clone();
    cluster.tap(move |_, _, message| {
        let shown = format!("{message:?}");
        seen.set(seen.get() || shown.contains("Propose(") && shown.contains("stage: Switch"));
    });
    cluster.change_plan(TOP, &new);
    assert!(cluster.run_until(millis(20_000), |_| is_proposed.get())?);
    cluster.tap(|_, _, _| {});
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Kill(node)))?;
    lose(&mut cluster, MIDDLE)?;
    assert_eq!(cluster.stage_at(TOP), Some((1, Stage::Fence)));

    cluster.retire(TOP, &retirement_from(&old, "MIDDLE", "TOP"), RetirementStep::Seal, true);
    cluster.run_for(millis(30_000))?;
    assert_eq!(cluster.stage_at(TOP), Some((1, Stage::Switch)));
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    cluster.run_for(millis(3000))?;
    retire(&mut cluster, &retirement_from(&new, "MIDDLE", "TOP"), TOP)?;
    cluster.commit(members(TOP)[0], notes, 2)?;
    cluster.run_for(millis(1000))?;
    assert_eq!([TOP, LOW].map(|site| keys(&cluster.scan(members(site)[0], notes))), [[1, 2]; 2]);
    Ok(())
}

/// LOW is only joining, and is down when MIDDLE is retired.
#[test]
fn a_removal_that_undoes_a_change_needs_no_joining_site_and_that_site_can_join_later() -> Script {
    let (old, new) = (with_sites(2), with_sites(3));
    for stage in [Stage::Fill, Stage::Fence] {
        let mut cluster = Simulation::new(Mix::quiet(new.clone()).founded_with(old.clone()), 0)?;
        cluster.run_for(millis(3000))?;
        let notes = cluster.place("notes", "MIDDLE");
        cluster.commit(members(MIDDLE)[0], notes, 1)?;
        cluster.change_plan(TOP, &new);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(LOW) == Some((1, stage)))?);
        members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Kill(node)))?;
        lose(&mut cluster, MIDDLE)?;
        assert_eq!(cluster.stage_at(TOP), Some((1, stage)));
        retire(&mut cluster, &retirement_from(&old, "MIDDLE", "TOP"), TOP)?;
        cluster.commit(members(TOP)[0], notes, 2)?;

        let mut spec = new.placement.spec().handed_over("MIDDLE", "TOP").without("MIDDLE");
        spec.number = 0;
        let joined = Some((cluster.change_plan(TOP, &new.with_placement(Placement::new(spec), &new)), Stage::Settled));
        members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
        assert!(cluster.run_until(millis(30_000), |it| it.stage_at(LOW) == joined)?, "{:?}", cluster.stage_at(LOW));
        cluster.run_for(millis(1000))?;
        assert_eq!(keys(&cluster.scan(members(LOW)[0], notes)), [1, 2]);
    }
    Ok(())
}

#[test]
fn a_port_whose_heir_is_lost_at_the_switch_gives_its_request_ids_to_the_next_heir() -> Script {
    let Handover { mut cluster, new, .. } = Handover::begin(true)?;
    let requests = Place::Fixed(Fragment::requests(cluster.placement().owner_of(MIDDLE)));
    let (notes, count) = (cluster.place("notes", "MIDDLE"), cluster.count_versions(members(MIDDLE)[0], requests));
    lose_top_at_the_switch(&mut cluster, &new, (MIDDLE, LOW), notes)?;
    assert!(count > 0);
    assert_eq!(cluster.count_versions(members(LOW)[0], requests), count);
    Ok(())
}

#[test]
fn the_request_ids_that_an_heir_has_inherited_are_compared_among_its_members() -> Script {
    let Handover { mut cluster, .. } = Handover::begin(true)?;
    let requests = Fragment::requests(cluster.placement().owner_of(MIDDLE));
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(TOP) == Some((1, Stage::Settled)))?);
    cluster.run_for(millis(2500))?;
    assert!(cluster.check_copies(TOP, false)?.mismatches.is_empty());
    let wrong = cluster.roles(TOP)[1];
    assert!(cluster.count_versions(wrong, Place::Fixed(requests)) > 0);
    cluster.inject(Fault::ChangeRow(wrong, requests, RowChange::Lost))?;
    cluster.check_copies(TOP, false)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(cluster.status(wrong).unwrap().comparison.times_outvoted, 1);
    Ok(())
}

/// From the switch on, the ids are all that the port has, so nothing is left out by not comparing them with its heir's.
#[test]
fn a_port_that_has_handed_over_still_compares_its_request_ids_among_its_members() -> Script {
    let Handover { mut cluster, new, .. } = Handover::begin(true)?;
    assert!(cluster.run_until(millis(20_000), |it| it.stage_at(MIDDLE) == Some((1, Stage::Switch)))?);
    assert_eq!(new.placement.holdings(MIDDLE).count(), 0);
    let (requests, wrong) = (Fragment::requests(cluster.placement().owner_of(MIDDLE)), cluster.roles(MIDDLE)[1]);
    cluster.inject(Fault::ChangeRow(wrong, requests, RowChange::Lost))?;
    cluster.check_copies(MIDDLE, false)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(cluster.status(wrong).unwrap().comparison.times_outvoted, 1);
    Ok(())
}

#[test]
fn comparisons_all_through_a_busy_handover_raise_no_alarm_and_find_a_wrong_copy_after_it() -> Script {
    let mut mix = Mix::quiet(plan());
    (mix.tuning.upkeep.compare_interval, mix.tuning.upkeep.compare_rows_per_second) = (millis(20), 1_000_000);
    for slow in [TOP, MIDDLE, LOW] {
        let Handover { mut cluster, .. } = Handover::begin_on(mix.clone())?;
        let berths @ Place::Fixed(fragment) = cluster.place("berths", "MIDDLE") else { unreachable!() };
        cluster.inject(Fault::SlowDisk(cluster.roles(slow)[1], millis(150)))?;
        let (began, mut steps_left) = (cluster.now(), 100);
        while steps_left > 0 {
            assert!(cluster.now() - began < millis(30_000), "the handover does not end");
            steps_left -= u8::from(cluster.stage_at(TOP) == Some((1, Stage::Settled)));
            for site in [MIDDLE, TOP] {
                cluster.submit(members(site)[0], vec![Op::put(berths, steps_left % 8)])?;
            }
            cluster.run_for(millis(20))?;
            for status in cluster.nodes().into_iter().filter_map(|node| cluster.status(node)) {
                let found = status.comparison;
                assert!(found.mismatches.is_empty() && found.times_outvoted == 0, "{}: {found:?}", status.node);
            }
        }
        cluster.run_for(millis(2500))?;
        for node in members(LOW) {
            cluster.inject(Fault::ChangeRow(node, fragment, RowChange::Altered))?;
        }
        assert!(!cluster.check_copies(LOW, false)?.mismatches.is_empty());
    }
    Ok(())
}

pub fn retirement_from(from: &Plan, site: &str, heir: &str) -> Retirement {
    let last = Placement::new(from.placement.spec().handed_over(site, heir).without(site));
    Retirement::of(site, heir, from.with_placement(last, from))
}

fn with_one_more_copy(old: &Plan) -> Plan {
    let mut spec = PlacementSpec { number: 1, ..old.placement.spec().clone() };
    spec.copies.insert("slots".into(), [("LOW".into(), ["TOP".into(), "MIDDLE".into()].into())].into());
    Plan { placement: Placement::new(spec), ..old.clone() }
}
