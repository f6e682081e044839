//! Changes to the schema while sites are away, and what a cut costs when it lands in the middle of one.

use std::sync::Arc;

use tidemark_base::{Fragment, Plan, SiteId, Stop};
use tidemark_core::{Freshness, Outcome, Refusal};
use tidemark_simulator::{Fault, Observation, Op, Place, Return, Simulation, Terms, Violation};

use crate::cluster::*;

const SITES: [SiteId; 3] = [TOP, MIDDLE, LOW];
const CHANGED: u8 = 9;

#[test]
fn a_cut_at_any_moment_of_a_change_keeps_no_site_from_its_rows_and_the_majority_goes_on_changing() -> Script {
    for (author, lost) in SITES.into_iter().flat_map(|author| SITES.map(|lost| (author, lost))) {
        let mut unknown_count = 0;
        for delay in (0..500).step_by(25) {
            let mut cluster = start()?;
            let notes = cluster.place("notes", cluster.placement().site_name(author).to_owned().as_str());
            let id = cluster.submit(members(author)[0], vec![toggle(&cluster, CHANGED), Op::put(notes, 1)])?;
            cluster.run_for(millis(delay))?;
            cluster.separate(members(lost), everyone_but(lost))?;
            let outcome = cluster.await_outcome(id)?;
            let case = format!("{author:?} ran it, {lost:?} was cut off {delay} ms later, and it gave {outcome:?}");
            assert!(author == lost || matches!(outcome, Outcome::Finished(_)), "{case}");
            unknown_count += usize::from(outcome == Outcome::Unknown);

            // Every site has its rows both at once, and when the cut has long been noticed.
            for pause in [0, 1500] {
                cluster.run_for(millis(pause))?;
                for site in SITES {
                    let place = Place::Named { name: CHANGED, owner: cluster.placement().owner_of(site) };
                    cluster.commit(members(site)[0], place, 0)?;
                }
            }
            // Only the row that an undecided change has written is out of use.
            cluster.commit(members(author)[0], notes, 2)?;
            let is_held = matches!(cluster.write(members(author)[0], vec![Op::put(notes, 1)])?, Outcome::Refused(_));
            assert_eq!(is_held, outcome == Outcome::Unknown, "{case}");

            let other = SITES.into_iter().find(|&site| site != lost).expect("there are three");
            assert_eq!(absent(cluster.write(members(other)[0], vec![toggle(&cluster, CHANGED)])?), [lost], "{case}");
            cluster.heal()?;
            cluster.settle()?;
            cluster.commit(members(author)[0], notes, 1)?;
            // This checks that the change and its row took effect together or not at all, and that all sites agree.
            cluster.finish()?;
        }
        assert_eq!(unknown_count > 0, author == lost, "cuts of {lost:?} that landed inside {author:?}'s change");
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
        assert_eq!(absent(cluster.write(members(TOP)[0], vec![toggle(&cluster, name)])?), [LOW]);
    }
    let refusal = Outcome::Refused(Refusal::SitesAway(vec![TOP, MIDDLE]));
    assert_eq!(cluster.write(members(LOW)[0], vec![toggle(&cluster, 4)])?, refusal);
    assert_eq!([MIDDLE, LOW].map(|site| table_count(&mut cluster, site)), [3, 0]);

    members(TOP).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
    cluster.inject(Fault::Mend(members(LOW), members(MIDDLE)))?;
    cluster.inject(Fault::Mend(members(MIDDLE), members(LOW)))?;
    cluster.run_for(millis(2000))?;
    assert_eq!(table_count(&mut cluster, LOW), 3);
    assert_eq!(absent(cluster.write(members(LOW)[0], vec![toggle(&cluster, 4)])?), [TOP]);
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
    let of_all = vec![Op::FollowOlderSchemas { all_sites: true }, toggle(&cluster, 1)];
    let id = cluster.submit(members(TOP)[0], of_all.clone())?;
    assert_eq!(absent(cluster.write(members(MIDDLE)[0], vec![toggle(&cluster, 2)])?), [LOW]);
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
    assert_eq!(absent(cluster.write(members(TOP)[0], vec![toggle(&cluster, 1)])?), [LOW]);
    assert_eq!(table_count(&mut cluster, LOW), 1);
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
    let Outcome::Finished(change) = cluster.write(members(TOP)[0], vec![toggle(&cluster, 1)])? else {
        panic!("refused")
    };
    cluster.run_for(millis(2000))?;
    let (node, after) = (members(LOW)[0], Freshness { max_lag: None, after: Some(change.position) });
    assert!(
        cluster.read(node, vec![Op::ListTables], Freshness::default()).expect("reads go on").position > change.position
    );
    assert!(matches!(cluster.read(node, vec![Op::ListTables], after), Err(Refusal::Behind { .. })));
    let id = cluster.submit_with(node, vec![Op::ListTables], Terms { freshness: after, ..Terms::default() })?;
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

/// The sites without which a change has committed.
#[track_caller]
fn absent(outcome: Outcome) -> Vec<SiteId> {
    let Outcome::Finished(finished) = outcome else { panic!("the change ended with {outcome:?}") };
    finished.absent
}

fn table_count(cluster: &mut Simulation, site: SiteId) -> usize {
    let read = cluster.read(cluster.roles(site)[0], vec![Op::ListTables], Freshness::default()).expect("reads go on");
    let [Observation::Scanned { rows, .. }] = &read.transcript[..] else { panic!("not a scan: {read:?}") };
    rows.len()
}
