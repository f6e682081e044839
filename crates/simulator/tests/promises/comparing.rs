//! Copies are compared, and what is done when they differ.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use tidemark_base::RetirementStep;
use tidemark_base::{Fragment, NodeId, Plan, Position, encoding};
use tidemark_core::hold_back_steps;
use tidemark_core::{Mismatch, MismatchKind};
use tidemark_simulator::{Fault, Op, Place, Return, RowChange, Simulation, Terms, Violation};

use crate::cluster::*;
use crate::retirements::ByHand;
use crate::retirements::retirement_from;

/// A cluster in which TOP has five berths, and those have reached every copy and every disk.
fn start_with_berths(mix: tidemark_simulator::Mix) -> Result<(Simulation, Place, Fragment), Violation> {
    let mut simulation = start_with(mix)?;
    let berths @ Place::Fixed(fragment) = simulation.place("berths", "TOP") else { unreachable!() };
    for key in 0..5 {
        simulation.commit(simulation.roles(TOP)[0], berths, key)?;
    }
    simulation.run_for(millis(2500))?;
    Ok((simulation, berths, fragment))
}

fn times_outvoted(simulation: &Simulation, node: NodeId) -> u64 {
    simulation.status(node).unwrap().comparison.times_outvoted
}

fn mismatches(simulation: &Simulation, node: NodeId) -> Vec<Mismatch> {
    simulation.status(node).unwrap().comparison.mismatches.into_iter().collect()
}

#[test]
fn a_copy_is_compared_with_a_writer_whose_clock_trails_by_more_than_a_write_may_wait() -> Script {
    let mut mix = mix();
    mix.plan =
        Arc::new(Plan { round_trips: vec![vec![millis(380); 3]; 3], lags: [0, 195, 390].map(millis).into(), ..plan() });
    mix.tuning.timeouts.wait_max = millis(100);
    let mut simulation = start_with(mix)?;
    let write = vec![Op::put(simulation.place("slots", "LOW"), 0)];
    simulation.submit_with(members(LOW)[0], write, Terms::within(millis(5000)))?;
    simulation.run_for(millis(5000))?;
    assert!(simulation.check_copies(TOP, false)?.not_compared.is_empty());
    Ok(())
}

#[test]
fn a_member_that_its_site_outvotes_stops_serving_and_is_rebuilt_with_no_operator() -> Script {
    for role in [0, 1] {
        let mut mix = mix();
        (mix.tuning.upkeep.compare_interval, mix.tuning.upkeep.compare_step_rows) = (millis(1000), 2);
        let (mut simulation, berths, fragment) = start_with_berths(mix)?;
        let wrong = simulation.roles(TOP)[role];
        simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Lost))?;
        assert!(simulation.run_until(millis(10_000), |simulation| times_outvoted(simulation, wrong) > 0)?);
        let status = simulation.status(wrong).unwrap();
        let Mismatch { table, owner, .. } = status.comparison.last_outvoted.unwrap();
        assert_eq!((status.serving, &table[..], &owner[..]), (false, "berths", "TOP"));

        simulation.run_for(millis(5000))?;
        simulation.settle()?;
        assert_eq!(keys(&simulation.scan(wrong, berths)), [0, 1, 2, 3, 4]);
        for node in simulation.nodes() {
            assert_eq!(times_outvoted(&simulation, node), u64::from(node == wrong));
            assert_eq!(mismatches(&simulation, node), [], "one wrong member does not make its holders differ");
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn a_member_that_is_outvoted_takes_a_snapshot_although_its_own_log_is_whole() -> Script {
    let mut mix = mix();
    mix.tuning.sizes.flush_bytes = 1 << 30;
    let (mut simulation, berths, fragment) = start_with_berths(mix)?;
    let wrong = simulation.roles(TOP)[1];
    assert_eq!(simulation.status(wrong).unwrap().log_first, 1);
    simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Altered))?;
    for node in members(TOP) {
        simulation.inject(Fault::HangSnapshots(node, true))?;
    }
    simulation.check_copies(TOP, false)?;
    simulation.run_for(millis(2000))?;
    assert_eq!(times_outvoted(&simulation, wrong), 1);
    assert!(simulation.is_silent(wrong, berths), "it has replayed the entries that may have made the wrong row");
    simulation.heal()?;
    simulation.settle()?;
    assert_eq!(keys(&simulation.scan(wrong, berths)), [0, 1, 2, 3, 4]);
    simulation.finish().map(drop)
}

#[test]
fn a_sound_member_keeps_its_store_although_its_answer_and_the_verdict_on_it_are_both_garbled() -> Script {
    const HASH_HEADER: [u8; 2] = [0x58, 32];
    let (mut simulation, berths, _) = start_with_berths(mix())?;
    let [leader, sound, _] = simulation.roles(TOP);
    let verdicts = Rc::new(Cell::new(0));
    let counted = verdicts.clone();
    simulation.tap(move |from, to, message| {
        let shown = format!("{message:?}");
        let is_answer = (from, to) == (sound, leader) && shown.contains("Compare(Answer") && shown.contains("hash");
        let is_verdict = to == sound && shown.contains("Compare(Outvoted");
        if is_answer || is_verdict {
            // The first hash in a verdict is the majority's.
            let mut bytes = encoding::encode(message);
            let hash = bytes.windows(2).position(|it| it == HASH_HEADER).unwrap() + HASH_HEADER.len();
            bytes[hash] ^= if is_verdict { 1 } else { 2 };
            *message = encoding::decode(&bytes).unwrap();
            counted.set(counted.get() + u32::from(is_verdict));
        }
    });
    simulation.check_copies(TOP, false)?;
    assert!(verdicts.get() > 0);
    simulation.tap(|_, _, _| {});
    simulation.run_for(millis(1000))?;
    assert!(simulation.check_copies(TOP, false)?.mismatches.is_empty());
    assert_eq!(times_outvoted(&simulation, sound), 0);
    assert_eq!(keys(&simulation.scan(sound, berths)), [0, 1, 2, 3, 4]);
    Ok(())
}

#[test]
fn without_a_majority_against_it_no_member_is_taken_to_be_wrong() -> Script {
    let (mut simulation, _, fragment) = start_with_berths(mix())?;
    let [leader, wrong, absent] = simulation.roles(TOP);
    simulation.inject(Fault::Kill(absent))?;
    simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Altered))?;
    let report = simulation.check_copies(TOP, false)?;
    let kind = MismatchKind::Disputed { site: "TOP".into() };
    assert_eq!(mismatches(&simulation, leader), [Mismatch { table: "berths".into(), owner: "TOP".into(), kind }]);
    assert!(report.not_compared.contains(&simulation.placement().node_name(absent)));
    assert_eq!([leader, wrong].map(|node| times_outvoted(&simulation, node)), [0, 0]);

    simulation.inject(Fault::Start(absent, Return::Intact))?;
    simulation.settle()?;
    simulation.check_copies(TOP, false)?;
    simulation.settle()?;
    assert_eq!([leader, wrong, absent].map(|node| times_outvoted(&simulation, node)), [0, 1, 0]);
    assert!(simulation.check_copies(TOP, false)?.mismatches.is_empty());
    assert_eq!(mismatches(&simulation, leader), []);
    simulation.finish().map(drop)
}

/// Has a member rebuilt from its leader's store, which is then the only one to have agreed with it.
fn rebuild(simulation: &mut Simulation, node: NodeId) -> Script {
    let Place::Fixed(notes) = simulation.place("notes", "TOP") else { unreachable!() };
    simulation.inject(Fault::ChangeRow(node, notes, RowChange::Invented))?;
    simulation.check_copies(TOP, false)?;
    simulation.run_for(millis(3000))?;
    assert_eq!(times_outvoted(simulation, node), 1);
    Ok(())
}

#[test]
fn a_wrong_member_and_one_that_was_rebuilt_from_it_do_not_outvote_the_third() -> Script {
    let (mut simulation, berths, fragment) = start_with_berths(mix())?;
    let [wrong, rebuilt, sound] = simulation.roles(TOP);
    [wrong, sound].into_iter().try_for_each(|node| simulation.inject(Fault::HangSnapshots(node, true)))?;
    rebuild(&mut simulation, rebuilt)?;
    simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Lost))?;
    simulation.inject(Fault::HangSnapshots(wrong, false))?;
    assert!(simulation.run_until(millis(60_000), |it| it.status(rebuilt).unwrap().serving)?);
    simulation.run_for(millis(1000))?;
    assert_eq!(keys(&simulation.scan(rebuilt, berths)), [1, 2, 3, 4]);
    for _ in 0..2 {
        let kinds = Vec::from_iter(simulation.check_copies(TOP, false)?.mismatches.into_iter().map(|it| it.kind));
        assert_eq!(kinds, [MismatchKind::Disputed { site: "TOP".into() }]);
        simulation.inject(Fault::Kill(rebuilt))?;
        simulation.inject(Fault::Start(rebuilt, Return::Intact))?;
        simulation.run_for(millis(5000))?;
        assert_eq!(keys(&simulation.scan(sound, berths)), [0, 1, 2, 3, 4]);
    }
    Ok(())
}

#[test]
fn a_rebuilt_member_has_a_vote_of_its_own_once_all_have_agreed() -> Script {
    let (mut simulation, _, fragment) = start_with_berths(mix())?;
    let [_, rebuilt, wrong] = simulation.roles(TOP);
    rebuild(&mut simulation, rebuilt)?;
    assert!(simulation.run_until(millis(60_000), |it| it.status(rebuilt).unwrap().serving)?);
    let agreed = simulation.check_copies(TOP, false)?;
    assert!(agreed.mismatches.is_empty() && agreed.not_compared.is_empty());
    simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Lost))?;
    simulation.check_copies(TOP, false)?;
    simulation.settle()?;
    assert_eq!(times_outvoted(&simulation, wrong), 1);
    simulation.finish().map(drop)
}

#[test]
fn a_new_leader_knows_of_a_dispute_and_of_how_long_ago_all_was_compared() -> Script {
    let mut mix = mix();
    mix.tuning.upkeep.compare_interval = millis(1_000_000);
    let (mut simulation, _, fragment) = start_with_berths(mix)?;
    let [leader, wrong, absent] = simulation.roles(TOP);
    simulation.inject(Fault::Kill(absent))?;
    simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Altered))?;
    simulation.check_copies(TOP, false)?;
    simulation.inject(Fault::Start(absent, Return::Intact))?;
    simulation.run_for(millis(10_000))?;
    let before = simulation.status(leader).unwrap().comparison;
    assert_eq!(before.mismatches.len(), 1);

    simulation.inject(Fault::Kill(leader))?;
    simulation.run_for(millis(3000))?;
    let after = simulation.status(simulation.leader(TOP).unwrap()).unwrap().comparison;
    assert_eq!(after.mismatches, before.mismatches);
    assert!(after.compared_age_seconds > before.compared_age_seconds, "{after:?}");
    Ok(())
}

#[test]
fn a_table_is_not_released_while_one_of_its_indexes_differs() -> Script {
    let (mut simulation, berths, fragment) = start_with_berths(mix())?;
    let mut index = fragment;
    index.table.serial += 7;
    for node in members(TOP) {
        simulation.inject(Fault::ChangeRow(node, fragment, RowChange::Altered))?;
        simulation.inject(Fault::ChangeRow(node, index, RowChange::Invented))?;
    }
    simulation.check_copies(LOW, false)?;
    for key in 0..5 {
        simulation.commit(simulation.roles(TOP)[0], berths, key)?;
    }
    simulation.run_for(millis(2000))?;
    let report = simulation.check_copies(LOW, true)?;
    assert_eq!((report.mismatches.len(), report.released.len()), (1, 0), "{report:?}");
    Ok(())
}

#[test]
fn a_table_that_only_another_member_has_is_compared_too() -> Script {
    let (mut simulation, _, mut fragment) = start_with_berths(mix())?;
    fragment.table.serial += 7;
    let wrong = simulation.roles(MIDDLE)[1];
    simulation.inject(Fault::ChangeRow(wrong, fragment, RowChange::Invented))?;
    simulation.check_copies(MIDDLE, false)?;
    simulation.settle()?;
    assert_eq!(simulation.stored_rows(wrong, fragment, Position::MAX), []);
    simulation.finish().map(drop)
}

#[test]
fn a_holder_keeps_the_last_good_rows_through_new_writes_a_reseed_and_a_failover_until_they_are_released() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.stream_bytes_max, mix.collection) = (200, 0.2);
    let (mut simulation, berths, fragment) = start_with_berths(mix)?;
    let good_rows = simulation.stored_rows(members(LOW)[0], fragment, Position::MAX);
    members(TOP)
        .into_iter()
        .try_for_each(|node| simulation.inject(Fault::ChangeRow(node, fragment, RowChange::Altered)))?;
    let found = Vec::from_iter(simulation.check_copies(LOW, true)?.mismatches);
    let [Mismatch { table, owner, kind: MismatchKind::Differs { site, writer, kept_at } }] = &found[..] else {
        panic!("{found:?}")
    };
    assert_eq!([table, owner, site, writer], ["berths", "TOP", "LOW", "TOP"]);
    assert!(simulation.check_copies(LOW, true)?.released.is_empty(), "it still differs");

    simulation.separate(members(LOW), everyone_but(LOW))?;
    simulation.run_for(millis(1000))?;
    assert!(simulation.check_copies(LOW, true)?.released.is_empty(), "it could not be compared");
    for key in (0..30).map(|count| count % 5) {
        simulation.commit(simulation.roles(TOP)[0], berths, key)?;
        simulation.run_for(millis(200))?;
    }
    simulation.inject(Fault::Kill(simulation.roles(LOW)[0]))?;
    simulation.heal()?;
    simulation.run_for(millis(30_000))?;
    assert!(simulation.coverage().count(tidemark_simulator::Path::Reseeded) > 0);
    assert!(simulation.check_copies(LOW, false)?.mismatches.is_empty(), "the owner has written every row again");
    for node in members(LOW) {
        assert_eq!(mismatches(&simulation, node), found);
        assert_eq!(simulation.stored_rows(node, fragment, kept_at.parse().unwrap()), good_rows);
    }

    assert_eq!(Vec::from_iter(simulation.check_copies(LOW, true)?.released), found);
    simulation.settle()?;
    assert_eq!(simulation.stored_rows(members(LOW)[0], fragment, kept_at.parse().unwrap()), []);
    Ok(())
}

#[test]
fn a_check_waits_only_once_for_a_dead_node_of_the_owner() -> Script {
    let mut mix = mix();
    mix.tuning.upkeep.compare_step_rows = 1;
    let (mut simulation, berths, _) = start_with_berths(mix)?;
    for key in 5..40 {
        simulation.commit(simulation.roles(TOP)[0], berths, key)?;
    }
    simulation.inject(Fault::Kill(simulation.roles(TOP)[1]))?;
    simulation.run_for(millis(1000))?;
    let began = simulation.now();
    let report = simulation.check_copies(MIDDLE, false)?;
    assert!(report.rows >= 40 && report.not_compared.is_empty() && report.mismatches.is_empty(), "{report:?}");
    let took = simulation.now() - began;
    assert!(took < millis(20_000), "{took:?}");
    simulation.finish().map(drop)
}

/// LOW's clock trails, so TOP's question waits there. Once LOW has removed TOP it asks for no fence, and writes before that position.
#[test]
fn a_site_that_is_removed_while_its_question_waits_gets_no_digest() -> Script {
    let removal = retirement_from(&plan(), "TOP", "MIDDLE").plan_for(RetirementStep::Seal, &plan(), [].into(), 0);
    let mut mix = mix();
    mix.tuning.upkeep.compare_interval = millis(100);
    let mut simulation = start_with(mix)?;
    let slots @ Place::Fixed(fragment) = simulation.place("slots", "LOW") else { unreachable!() };
    simulation.commit(members(LOW)[0], slots, 0)?;
    simulation.inject(Fault::SlowSite(MIDDLE, millis(80)))?;
    simulation.run_for(millis(1000))?;
    hold_back_steps(|_, _| true);
    simulation.change_plan(LOW, &removal);
    simulation.run_for(millis(1000))?;
    let (has_asked, start) = (Rc::new(Cell::new(false)), format!("start: {:?}", fragment.span().start));
    let asks = has_asked.clone();
    simulation.tap(move |from, to, message| {
        let shown = || format!("{message:?}");
        if (from.site, to.site) == (TOP, LOW) && shown().contains("feed: None") && shown().contains(&start) {
            asks.set(true);
        }
    });
    assert!(simulation.run_until(millis(20_000), |_| has_asked.get())?);
    simulation.run_for(millis(76))?;
    hold_back_steps(|_, _| false);
    let answers = Rc::new(RefCell::new(Vec::new()));
    let seen = answers.clone();
    simulation.tap(move |from, to, message| {
        let shown = ((from.site, to.site) == (LOW, TOP)).then(|| format!("{message:?}"));
        seen.borrow_mut().extend(shown.filter(|it| it.contains("Compare(Answer")));
    });
    simulation.commit(members(LOW)[0], slots, 0)?;
    simulation.run_for(millis(2000))?;
    assert!(answers.borrow().iter().all(|answer| answer.contains("Unavailable")), "{answers:?}");
    assert_eq!(mismatches(&simulation, simulation.roles(TOP)[0]), []);
    Ok(())
}

/// Such a change is not fenced, so it reaches MIDDLE's members one by one, at a position that they have all passed.
#[test]
fn a_change_of_roles_that_arrives_during_a_comparison_outvotes_nobody() -> Script {
    let mut simulation = start()?;
    simulation.inject(Fault::SlowDisk(simulation.roles(MIDDLE)[0], millis(60)))?;
    for phase in 0..40 {
        let change = simulation.submit(members(LOW)[0], vec![Op::CreateOrDropRole(1)])?;
        simulation.run_for(millis(10 * phase))?;
        let mismatches = simulation.check_copies(MIDDLE, false)?.mismatches;
        assert!(mismatches.is_empty(), "{mismatches:?}");
        assert!(matches!(simulation.await_outcome(change)?, tidemark_core::Outcome::Finished(_)));
    }
    simulation.finish().map(drop)
}

#[test]
fn a_pass_that_outlasts_every_leader_still_ends() -> Script {
    let mut mix = mix();
    let upkeep = &mut mix.tuning.upkeep;
    // Each step takes two seconds, and has one row.
    (upkeep.compare_interval, upkeep.compare_step_rows, upkeep.compare_rows_per_second) = (millis(20_000), 1, 125);
    let (mut simulation, ..) = start_with_berths(mix)?;
    let has_just_compared = |it: &Simulation| {
        let age = it.leader(TOP).and_then(|leader| it.status(leader)?.comparison.compared_age_seconds);
        age == Some(0)
    };
    for _ in 0..30 {
        let leader = simulation.roles(TOP)[0];
        simulation.inject(Fault::Cut(vec![leader], members(TOP)))?;
        simulation.run_for(millis(1500))?;
        simulation.inject(Fault::Mend(vec![leader], members(TOP)))?;
        if simulation.run_until(millis(10_000), has_just_compared)? {
            return simulation.finish().map(drop);
        }
    }
    panic!("no pass has ended");
}
