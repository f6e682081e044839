//! Changes to the schema while sites are away, and what a cut costs when it lands in the middle of one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_base::{Fragment, Plan, SiteId, Stop};
use tidemark_core::{Freshness, Outcome, Refusal};
use tidemark_simulator::{Fault, Observation, Op, Place, Return, Simulation, Terms, Violation};

use crate::cluster::*;

const SITES: [SiteId; 3] = [TOP, MIDDLE, LOW];
const CHANGED: u8 = 9;
const OTHER: u8 = 8;

#[test]
fn a_cut_at_any_moment_of_a_change_holds_only_its_table_and_only_at_the_site_that_is_cut_off() -> Script {
    for (author, lost) in SITES.into_iter().flat_map(|author| SITES.map(|lost| (author, lost))) {
        let (mut refused_count, mut unknown_count, mut held_count, mut free_count) = (0, 0, 0, 0);
        for delay in (0..800).step_by(25) {
            let mut cluster = start()?;
            assert_eq!(absent(cluster.write(members(author)[0], vec![toggle(&cluster, OTHER)])?), []);
            let notes = cluster.place("notes", cluster.placement().site_name(author).to_owned().as_str());
            let id = cluster.submit(members(author)[0], vec![toggle(&cluster, CHANGED), Op::put(notes, 1)])?;
            cluster.run_for(millis(delay))?;
            cluster.separate(members(lost), everyone_but(lost))?;
            let case = format!("{author:?} ran it, and {lost:?} was cut off {delay} ms later");

            // Every site has its other tables at once, and when the cut has long been noticed. The majority waits for the
            // table that was to change, but is not refused.
            let mut is_held = false;
            for pause in [0, 1500] {
                cluster.run_for(millis(pause))?;
                let ids =
                    SITES.map(|site| cluster.submit(members(site)[0], vec![Op::put(own(&cluster, site, CHANGED), 0)]));
                for site in SITES {
                    cluster.commit(members(site)[0], own(&cluster, site, OTHER), 0)?;
                }
                for (site, id) in SITES.into_iter().zip(ids) {
                    match cluster.await_outcome(id?)? {
                        Outcome::Finished(_) => {}
                        Outcome::Refused(Refusal::Behind { site: blamed, .. }) if (site, blamed) == (lost, author) => {
                            is_held = true;
                        }
                        other => panic!("{case}: a write at {site:?} gave {other:?}"),
                    }
                }
            }
            let outcome = cluster.await_outcome(id)?;
            let case = format!("{case}, and it gave {outcome:?}");
            match &outcome {
                Outcome::Finished(_) => {}
                Outcome::Refused(Refusal::SitesAway(_)) => refused_count += 1,
                Outcome::Unknown if author == lost => unknown_count += 1,
                _ => panic!("{case}"),
            }
            *(if is_held { &mut held_count } else { &mut free_count }) += 1;
            // The author lets go of all that it has not prepared.
            assert!(author != lost || is_held == (outcome == Outcome::Unknown), "{case}");
            // Of its rows, only the one that an undecided change has written is out of use.
            cluster.commit(members(author)[0], notes, 2)?;
            let has_row = matches!(cluster.write(members(author)[0], vec![Op::put(notes, 1)])?, Outcome::Finished(_));
            assert_eq!(has_row, outcome != Outcome::Unknown, "{case}");
            // Readers are answered, from before the fence if there is one.
            let count = table_count(&mut cluster, lost);
            assert!(!is_held || count == 1, "{case}");

            // Roles go on changing, and tables do not.
            let other = members(SITES.into_iter().find(|&site| site != lost).expect("there are three"))[0];
            assert_eq!(absent(cluster.write(other, vec![Op::CreateOrDropRole(1)])?), [lost], "{case}");
            let refusal = Outcome::Refused(Refusal::SitesAway(vec![lost]));
            assert_eq!(cluster.write(other, vec![toggle(&cluster, CHANGED)])?, refusal, "{case}");
            cluster.heal()?;
            cluster.settle()?;
            cluster.commit(members(author)[0], notes, 1)?;
            for site in SITES {
                cluster.commit(members(site)[0], own(&cluster, site, CHANGED), 0)?;
            }
            assert_eq!(absent(cluster.write(members(lost)[0], vec![toggle(&cluster, CHANGED)])?), [], "{case}");
            // This checks that every transaction saw the changes before its position, that a change and its row took effect
            // together or not at all, and that all sites agree.
            cluster.finish()?;
        }
        let case = format!("cuts of {lost:?} that landed inside {author:?}'s change");
        assert!(refused_count > 0 && held_count > 0 && free_count > 0, "{case}");
        assert_eq!(unknown_count > 0, author == lost, "{case}");
    }
    Ok(())
}

#[test]
fn a_table_is_used_at_every_site_exactly_from_the_position_that_makes_it_to_the_one_that_drops_it() -> Script {
    for author in SITES {
        let mut cluster = start()?;
        for _ in 0..2 {
            let change = cluster.submit(members(author)[0], vec![toggle(&cluster, CHANGED)])?;
            let mut writes = Vec::new();
            for key in 0..100 {
                for site in SITES {
                    writes.push(cluster.submit(members(site)[0], vec![Op::put(own(&cluster, site, CHANGED), key)])?);
                    // It may have to wait for its connection's last position.
                    let _ = cluster.read(members(site)[1], vec![Op::ListTables], Freshness::default());
                }
                cluster.run_for(millis(10))?;
            }
            assert_eq!(absent(cluster.await_outcome(change)?), []);
            for id in writes {
                assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)), "no write is refused");
            }
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_change_that_is_refused_for_want_of_a_site_holds_up_nobody() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    cluster.run_for(millis(2000))?;
    for _ in 0..10 {
        let change = cluster.submit(members(TOP)[0], vec![toggle(&cluster, CHANGED)])?;
        for site in SITES {
            let began = cluster.now();
            cluster.commit(members(site)[0], own(&cluster, site, CHANGED), 0)?;
            assert!(cluster.now() - began < millis(50), "{site:?} waited");
        }
        assert_eq!(cluster.await_outcome(change)?, Outcome::Refused(Refusal::SitesAway(vec![LOW])));
    }
    cluster.heal()?;
    cluster.settle()?;
    assert_eq!(SITES.map(|site| table_count(&mut cluster, site)), [0; 3]);
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_answers_pings_but_cannot_log_a_fence_gets_no_write_refused_at_the_others() -> Script {
    let mut cluster = start()?;
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::DiskFull(node, true)))?;
    cluster.run_for(millis(1000))?;
    let change =
        cluster.submit_with(members(TOP)[0], vec![toggle(&cluster, CHANGED)], Terms::within(millis(20_000)))?;
    for _ in 0..50 {
        cluster.run_for(millis(100))?;
        for site in [TOP, MIDDLE] {
            cluster.commit(members(site)[0], own(&cluster, site, CHANGED), 0)?;
        }
    }
    assert_eq!(cluster.outcome(change), None);
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::DiskFull(node, false)))?;
    assert!(matches!(cluster.await_outcome(change)?, Outcome::Finished(_)));
    cluster.finish().map(drop)
}

#[test]
fn a_long_migration_of_a_busy_table_commits_and_gets_no_write_refused() -> Script {
    for author in SITES {
        let mut cluster = start()?;
        let (node, table) = (members(author)[0], own(&cluster, author, CHANGED));
        assert_eq!(absent(cluster.write(node, vec![toggle(&cluster, CHANGED)])?), []);
        let work = vec![Op::scan_all(table), Op::Compute(100_000), Op::Stall(millis(600)), toggle(&cluster, CHANGED)];
        let mut ids = vec![cluster.submit(node, work)?];
        for key in 0..200 {
            ids.push(cluster.submit(node, vec![Op::put(table, key)])?);
            cluster.run_for(millis(25))?;
        }
        for id in ids {
            let outcome = cluster.await_outcome(id)?;
            assert!(matches!(outcome, Outcome::Finished(_)), "at {author:?}, T{id} gave {outcome:?}");
        }
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_site_behind_a_fence_reads_from_before_it_however_long_that_lasts_and_says_so() -> Script {
    let mut cluster = start()?;
    let notes = cluster.place("notes", "LOW");
    cluster.commit(members(LOW)[0], notes, 1)?;
    let id = cluster.submit(members(TOP)[0], vec![toggle(&cluster, CHANGED)])?;
    // The grant is on its way, and the decision is not.
    cluster.run_for(millis(140))?;
    cluster.inject(Fault::Cut(everyone_but(LOW), members(LOW)))?;
    let Outcome::Finished(change) = cluster.await_outcome(id)? else { panic!("refused") };
    let later = cluster.commit(members(TOP)[0], cluster.place("notes", "TOP"), 1)?;
    for _ in 0..4 {
        cluster.commit(members(LOW)[0], notes, 1)?;
        cluster.run_for(millis(5000))?;
    }
    let (node, ops) = (members(LOW)[0], vec![Op::scan_all(notes), Op::ListTables]);
    let read = cluster.read(node, ops.clone(), Freshness::default()).expect("reads go on");
    assert!(read.position < change.position && read.lag > millis(20_000), "{read:?}");
    for demand in
        [Freshness { max_lag: Some(millis(10_000)), after: None }, Freshness { max_lag: None, after: Some(later) }]
    {
        assert!(matches!(cluster.read(node, ops.clone(), demand), Err(Refusal::Behind { site: TOP, .. })));
        cluster.read(node, vec![Op::scan_all(notes)], demand).expect("what does not use the table is not held");
    }
    cluster.heal()?;
    cluster.finish().map(drop)
}

#[test]
fn a_write_does_not_wait_for_a_fence_that_a_cut_has_long_kept_standing() -> Script {
    let mut cluster = start()?;
    cluster.submit(members(TOP)[0], vec![toggle(&cluster, CHANGED)])?;
    cluster.run_for(millis(140))?;
    cluster.inject(Fault::Cut(everyone_but(LOW), members(LOW)))?;
    cluster.run_for(millis(5000))?;
    let began = cluster.now();
    let outcome = cluster.write(members(LOW)[0], vec![Op::put(own(&cluster, LOW, CHANGED), 0)])?;
    assert!(matches!(outcome, Outcome::Refused(Refusal::Behind { site: TOP, .. })), "{outcome:?}");
    assert!(cluster.now() - began < millis(100), "it took {:?}", cluster.now() - began);
    cluster.heal()?;
    cluster.finish().map(drop)
}

#[test]
fn the_majority_lifts_the_fences_of_an_author_that_has_died_or_can_only_speak() -> Script {
    // MIDDLE hears of no fence in the last case, and LOW cannot decide.
    for fault in ["dead", "deaf", "dead, and never heard at MIDDLE"] {
        for delay in (0..400).step_by(20) {
            let mut cluster =
                start_with_plan(|plan| plan.settings.admin_sites = ["TOP".into(), "MIDDLE".into()].into())?;
            if fault.ends_with("MIDDLE") {
                cluster.inject(Fault::Cut(members(TOP), members(MIDDLE)))?;
            }
            cluster.submit(members(TOP)[0], vec![toggle(&cluster, CHANGED)])?;
            cluster.run_for(millis(delay))?;
            match fault {
                "deaf" => cluster.inject(Fault::Cut(everyone_but(TOP), members(TOP)))?,
                _ => members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?,
            }
            cluster.run_for(millis(1000))?;
            for site in [MIDDLE, LOW] {
                cluster.commit(members(site)[0], own(&cluster, site, CHANGED), 0)?;
            }
            cluster.heal()?;
            cluster.finish()?;
        }
    }
    Ok(())
}

#[test]
fn a_site_that_was_away_is_named_refuses_changes_and_catches_up_without_the_author() -> Script {
    // These sites share no rows, so they have no other reason to speak.
    let mut cluster = start_with_plan(|plan| {
        let spec = tidemark_base::PlacementSpec { copies: Default::default(), ..plan.placement.spec().clone() };
        (plan.placement, plan.relays, plan.lags) =
            (tidemark_base::Placement::new(spec), Default::default(), vec![millis(0); 3]);
    })?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for name in 1..=3 {
        assert_eq!(absent(cluster.write(members(TOP)[0], vec![Op::CreateOrDropRole(name)])?), [LOW]);
    }
    let refusal = Outcome::Refused(Refusal::SitesAway(vec![TOP, MIDDLE]));
    assert_eq!(cluster.write(members(LOW)[0], vec![Op::CreateOrDropRole(4)])?, refusal);
    // A transaction that also changes a table needs every site.
    let both = vec![toggle(&cluster, 1), Op::CreateOrDropRole(4)];
    assert_eq!(cluster.write(members(TOP)[0], both)?, Outcome::Refused(Refusal::SitesAway(vec![LOW])));
    assert_eq!([MIDDLE, LOW].map(|site| role_count(&mut cluster, site)), [3, 0]);

    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.inject(Fault::Mend(members(LOW), members(MIDDLE)))?;
    cluster.inject(Fault::Mend(members(MIDDLE), members(LOW)))?;
    cluster.run_for(millis(2000))?;
    assert_eq!(role_count(&mut cluster, LOW), 3);
    assert_eq!(absent(cluster.write(members(LOW)[0], vec![Op::CreateOrDropRole(4)])?), [TOP]);
    cluster.heal()?;
    cluster.finish().map(drop)
}

#[test]
fn changes_from_every_site_at_once_all_commit_in_turn() -> Script {
    let mut cluster = start()?;
    let nodes = cluster.nodes().into_iter().zip(11..);
    let ids: Vec<_> =
        nodes.map(|(node, name)| cluster.submit(node, vec![toggle(&cluster, name)])).collect::<Result<_, _>>()?;
    for id in ids {
        assert_eq!(absent(cluster.await_outcome(id)?), []);
    }
    assert_eq!(SITES.map(|site| table_count(&mut cluster, site)), [9; 3]);
    cluster.finish().map(drop)
}

#[test]
fn a_prepared_change_outlasts_its_leader() -> Script {
    for delay in (0..400).step_by(20) {
        let mut cluster = start()?;
        let ([leader, follower, _], berths) = (cluster.roles(TOP), cluster.place("berths", "TOP"));
        let id = cluster.submit(follower, vec![toggle(&cluster, CHANGED), Op::put(berths, 1)])?;
        cluster.run_for(millis(delay))?;
        cluster.inject(Fault::Crash(leader))?;
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(_)), "the leader died after {delay} ms");
        cluster.inject(Fault::Start(leader, Return::Intact))?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_change_that_must_follow_every_site_is_refused_while_one_is_away_and_delays_no_other() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    let of_all = vec![Op::FollowOlderSchemas { all_sites: true }, Op::CreateOrDropRole(1)];
    let id = cluster.submit(members(TOP)[0], of_all.clone())?;
    assert_eq!(absent(cluster.write(members(MIDDLE)[0], vec![Op::CreateOrDropRole(2)])?), [LOW]);
    assert_eq!(cluster.await_outcome(id)?, Outcome::Refused(Refusal::SitesAway(vec![LOW])));
    cluster.heal()?;
    cluster.settle()?;
    assert_eq!(absent(cluster.write(members(TOP)[0], of_all)?), []);
    cluster.finish().map(drop)
}

#[test]
fn only_a_listed_site_changes_the_schema_but_any_passes_a_change_on() -> Script {
    let mut cluster = start_with_plan(|plan| plan.settings.admin_sites = ["TOP".into()].into())?;
    let refusal = Outcome::Refused(Refusal::Stopped(Stop::NotOwned(Fragment::SCHEMA)));
    assert_eq!(cluster.write(members(MIDDLE)[0], vec![toggle(&cluster, 1)])?, refusal);
    cluster.separate(members(TOP), members(LOW))?;
    assert_eq!(absent(cluster.write(members(TOP)[0], vec![Op::CreateOrDropRole(1)])?), [LOW]);
    assert_eq!(role_count(&mut cluster, LOW), 1);
    // MIDDLE's rows would not get to LOW without the change.
    let berths = cluster.place("berths", "MIDDLE");
    cluster.commit(members(MIDDLE)[0], berths, 7)?;
    cluster.run_for(millis(1000))?;
    assert_eq!(keys(&cluster.scan(members(LOW)[0], berths)), [7]);
    Ok(())
}

#[test]
fn a_client_that_names_the_position_of_a_change_is_refused_until_its_site_has_it() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    let Outcome::Finished(change) = cluster.write(members(TOP)[0], vec![Op::CreateOrDropRole(1)])? else {
        panic!("refused")
    };
    cluster.run_for(millis(2000))?;
    let (node, after) = (members(LOW)[0], Freshness { max_lag: None, after: Some(change.position) });
    assert!(
        cluster.read(node, vec![Op::ListRoles], Freshness::default()).expect("reads go on").position > change.position
    );
    assert!(matches!(cluster.read(node, vec![Op::ListRoles], after), Err(Refusal::Behind { .. })));
    let id = cluster.submit_with(node, vec![Op::ListRoles], Terms { freshness: after, ..Terms::default() })?;
    assert!(matches!(cluster.await_outcome(id)?, Outcome::Refused(Refusal::Behind { .. })));
    cluster.heal()?;
    cluster.finish().map(drop)
}

fn start_with_plan(change: impl FnOnce(&mut Plan)) -> Result<Simulation, Violation> {
    let (mut mix, mut plan) = (mix(), plan());
    change(&mut plan);
    mix.plan = Arc::new(plan);
    start_with(mix)
}

fn toggle(cluster: &Simulation, name: u8) -> Op {
    Op::CreateOrDrop { name, layout: cluster.placement().layout("notes") }
}

/// The rows of `site` in the table of this name.
fn own(cluster: &Simulation, site: SiteId, name: u8) -> Place {
    Place::Named { name, owner: cluster.placement().owner_of(site) }
}

#[test]
fn a_change_that_loses_its_number_to_another_site_gets_no_more_time_to_queue() -> Script {
    let mut cluster = start()?;
    let (mut open, mut longest, mut rival) = (Vec::new(), millis(0), None);
    for step in 0..350 {
        // TOP is asked for more than it can decide, so its queue moves but never empties.
        for _ in (0..4).filter(|_| step < 250) {
            open.push((cluster.submit(members(TOP)[0], vec![Op::CreateOrDropRole(1)])?, cluster.now()));
        }
        // After 10 s its proposals and votes go astray, until MIDDLE has taken the number of the one that is prepared.
        if step == 100 {
            let mut harmless = BTreeMap::new();
            cluster.tap(move |from, to, message| {
                let is_vote = |text: String| text.contains("Propose(") || text.contains("Report(");
                match from.site == TOP && to.site != TOP && is_vote(format!("{message:?}")) {
                    true => *message = harmless.get(&(from, to)).cloned().unwrap_or(message.clone()),
                    false => drop(harmless.insert((from, to), message.clone())),
                }
            });
        }
        if step == 105 {
            rival = Some(cluster.submit(members(MIDDLE)[0], vec![Op::CreateOrDropRole(2)])?);
        }
        if let Some(id) = rival.take_if(|id| cluster.outcome(*id).is_some()) {
            assert_eq!(absent(cluster.await_outcome(id)?), []);
            cluster.tap(|_, _, _| {});
        }
        cluster.run_for(millis(100))?;
        open.retain(|&(id, _)| cluster.outcome(id).is_none());
        longest = open.iter().map(|&(_, began)| cluster.now() - began).fold(longest, Ord::max);
    }
    // The last step of the queue within a change's 15 s gives it 2 s more, and it may be prepared at the end of those.
    assert!((millis(15_000)..millis(18_000)).contains(&longest), "the longest was open for {longest:?}");
    cluster.finish().map(drop)
}

/// The sites without which a change has committed.
#[track_caller]
fn absent(outcome: Outcome) -> Vec<SiteId> {
    let Outcome::Finished(finished) = outcome else { panic!("the change ended with {outcome:?}") };
    finished.absent
}

fn table_count(cluster: &mut Simulation, site: SiteId) -> usize {
    count(cluster, site, Op::ListTables)
}

fn role_count(cluster: &mut Simulation, site: SiteId) -> usize {
    count(cluster, site, Op::ListRoles)
}

fn count(cluster: &mut Simulation, site: SiteId, list: Op) -> usize {
    let read = cluster.read(cluster.roles(site)[0], vec![list], Freshness::default()).expect("reads go on");
    let [Observation::Scanned { rows, .. }] = &read.transcript[..] else { panic!("not a scan: {read:?}") };
    rows.len()
}
