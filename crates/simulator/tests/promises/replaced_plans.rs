//! A booking never goes by a plan whose replacement was answered before it began. `finish` checks that of every booking.

use std::time::Duration;

use tidemark_base::{NodeId, Placement, Retirement, RetirementStep, SiteId};
use tidemark_core::{Freshness, Outcome};
use tidemark_simulator::{Fault, Op, Simulation, Terms, Violation};

use crate::cluster::*;

mod unawaited_rows;

fn booking(cluster: &Simulation, site: &str, table: &str) -> Vec<Op> {
    vec![Op::Get(cluster.place("berths", "TOP"), 1), Op::put(cluster.place(table, site), 1)]
}

fn replan(cluster: &Simulation) -> Vec<Op> {
    vec![Op::put(cluster.place("berths", "TOP"), 1)]
}

/// How long it takes to commit, which it must, with no warning.
fn time(cluster: &mut Simulation, node: NodeId, ops: Vec<Op>) -> Result<Duration, Violation> {
    let began = cluster.now();
    let outcome = cluster.write(node, ops)?;
    assert!(matches!(&outcome, Outcome::Finished(it) if it.absent.is_empty()), "{outcome:?}");
    Ok(cluster.now() - began)
}

/// Replans at TOP again and again, and books at both holders after each answer. The `faults` begin during the first replan.
fn replan_and_book(faults: impl Fn(&Simulation) -> Vec<Fault>) -> Script {
    let mut cluster = start()?;
    let [top, middle, low] = [TOP, MIDDLE, LOW].map(|site| cluster.roles(site)[1]);
    for round in 0..8 {
        let (began, id) = (cluster.now(), cluster.submit(top, replan(&cluster))?);
        if round == 0 {
            cluster.run_for(millis(20))?;
            faults(&cluster).into_iter().try_for_each(|fault| cluster.inject(fault))?;
        }
        assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(it) if it.absent.is_empty()));
        assert!(cluster.now() - began < millis(2000), "round {round} took {:?}", cluster.now() - began);
        cluster.submit(middle, booking(&cluster, "MIDDLE", "notes"))?;
        cluster.submit(low, booking(&cluster, "LOW", "notes"))?;
    }
    cluster.run_for(millis(3000))?;
    cluster.finish().map(drop)
}

fn cut(from: SiteId, to: SiteId) -> Fault {
    Fault::Cut(members(from), members(to))
}

#[test]
fn a_booking_sees_every_answered_replan_with_no_fault() -> Script {
    replan_and_book(|_| vec![])
}

#[test]
fn a_booking_sees_every_answered_replan_whichever_leader_is_lost() -> Script {
    for site in [TOP, MIDDLE, LOW] {
        for fault in [Fault::Kill, Fault::Crash, Fault::Pause, Fault::HandOver] {
            replan_and_book(|cluster| vec![fault(cluster.roles(site)[0])])?;
            replan_and_book(|cluster| vec![fault(cluster.roles(site)[0]), Fault::SlowSite(TOP, millis(1900))])?;
        }
    }
    Ok(())
}

#[test]
fn a_new_leader_ends_the_wait_for_holders_that_the_last_one_began() -> Script {
    let mut cluster = start()?;
    let [leader, follower, _] = cluster.roles(TOP);
    let (began, id) = (cluster.now(), cluster.submit(follower, replan(&cluster))?);
    cluster.run_for(millis(20))?;
    cluster.inject(Fault::HandOver(leader))?;
    assert!(matches!(cluster.await_outcome(id)?, Outcome::Finished(it) if it.absent.is_empty()));
    assert!(cluster.now() - began < millis(700), "it took {:?}", cluster.now() - began);
    cluster.write(cluster.roles(LOW)[0], booking(&cluster, "LOW", "notes"))?;
    cluster.finish().map(drop)
}

#[test]
fn a_booking_sees_every_answered_replan_whichever_links_are_cut() -> Script {
    let links = [(TOP, LOW), (LOW, TOP), (TOP, MIDDLE), (MIDDLE, TOP), (MIDDLE, LOW)];
    for chosen in 1..1 << links.len() {
        let cuts = || (0..).zip(links).filter(|(bit, _)| chosen >> bit & 1 == 1).map(|(_, (from, to))| cut(from, to));
        replan_and_book(|_| cuts().collect())?;
    }
    Ok(())
}

#[test]
fn a_booking_sees_every_answered_replan_at_a_holder_that_only_a_slow_relay_reaches() -> Script {
    replan_and_book(|_| vec![cut(TOP, LOW), cut(LOW, TOP), Fault::SlowSite(MIDDLE, millis(100))])
}

/// A cluster whose holders trail TOP by `delay`, and still use its rows.
fn start_trailing_by(delay: u64) -> Result<Simulation, Violation> {
    let mut cluster = start()?;
    for step in (100..=delay).step_by(100) {
        cluster.inject(Fault::SlowSite(TOP, millis(step)))?;
        cluster.run_for(millis(500))?;
    }
    cluster.run_for(millis(2000))?;
    Ok(cluster)
}

fn replan_and_book_at_low(mut cluster: Simulation) -> Script {
    let (top, ops) = (cluster.roles(TOP)[0], replan(&cluster));
    assert!(time(&mut cluster, top, ops)? < millis(1900));
    cluster.write(cluster.roles(LOW)[0], booking(&cluster, "LOW", "notes"))?;
    cluster.finish().map(drop)
}

#[test]
fn a_trailing_holder_that_is_no_longer_heard_stops_before_the_answer() -> Script {
    let mut cluster = start_trailing_by(1300)?;
    cluster.inject(Fault::Cut(everyone_but(TOP), members(TOP)))?;
    replan_and_book_at_low(cluster)
}

/// Its node hears of the commit late, and then loses the leader, so only its own timer can end the wait.
#[test]
fn a_replan_that_commits_near_its_deadline_is_answered_in_time_without_its_leader() -> Script {
    for fault in [Fault::Kill, Fault::Crash, Fault::Pause] {
        let mut cluster = start_trailing_by(1500)?;
        let ([leader, follower, _], timeout) = (cluster.roles(TOP), millis(80));
        cluster.inject(Fault::Cut(vec![leader], vec![follower]))?;
        let (began, id) = (cluster.now(), cluster.submit_with(follower, replan(&cluster), Terms::within(timeout))?);
        cluster.run_for(millis(320))?;
        cluster.inject(Fault::Mend(vec![leader], vec![follower]))?;
        cluster.run_for(millis(120))?;
        cluster.inject(fault(leader))?;
        let outcome = cluster.await_outcome(id)?;
        assert!(matches!(&outcome, Outcome::Finished(it) if it.absent.is_empty()), "{outcome:?}");
        assert!(cluster.now() - began < timeout + millis(2000), "it took {:?}", cluster.now() - began);
        cluster.write(cluster.roles(LOW)[0], booking(&cluster, "LOW", "notes"))?;
        cluster.finish()?;
    }
    Ok(())
}

#[test]
fn a_holder_that_is_removed_while_it_runs_misses_no_answered_replan() -> Script {
    let mut mix = mix();
    // Otherwise it would have left the writer behind, and would refuse the booking for that reason.
    mix.tuning.timeouts.stall = millis(10_000);
    mix.tuning.timeouts.trail_max = millis(10_000);
    let (mut cluster, old) = (start_with(mix)?, plan());
    cluster.run_for(millis(2000))?;
    let (top, low) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    let last = Placement::new(old.placement.spec().handed_over("LOW", "TOP").without("LOW"));
    cluster.retire(TOP, &Retirement::of("LOW", "TOP", old.with_placement(last, &old)), RetirementStep::Seal, false);
    assert!(cluster.run_until(millis(5000), |it| it.stage_at(TOP).is_some())?);
    let ops = replan(&cluster);
    time(&mut cluster, top, ops)?;
    let outcome = cluster.write(low, booking(&cluster, "LOW", "notes"))?;
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    Ok(())
}

#[test]
fn a_holder_that_is_heard_again_is_told_what_it_has_missed() -> Script {
    let mut mix = mix();
    // Otherwise it would have left the writer behind, and would refuse the bookings for that reason.
    mix.tuning.timeouts.stall = millis(10_000);
    mix.tuning.timeouts.trail_max = millis(10_000);
    let mut cluster = start_with(mix)?;
    let (top, low, ops) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0], replan(&cluster));
    cluster.separate(members(TOP), everyone_but(TOP))?;
    cluster.run_for(millis(1200))?;
    assert!(time(&mut cluster, top, ops)? < millis(100), "no holder is left to wait for");
    cluster.inject(Fault::Mend(members(LOW), members(TOP)))?;
    cluster.inject(Fault::Mend(members(TOP), members(LOW)))?;
    for _ in 0..20 {
        cluster.submit(low, booking(&cluster, "LOW", "notes"))?;
        cluster.run_for(millis(50))?;
    }
    cluster.finish().map(drop)
}

/// LOW's copy of TOP's berths changes its kind. `trailing` stays at the fence, so only LOW goes by the plan in which it may book.
#[cfg(debug_assertions)]
fn replan_and_book_while_a_copy_changes_kind(trailing: SiteId) -> Script {
    use tidemark_base::{Placement, PlacementSpec, Plan, Stage};
    let copy = || [("berths".into(), [("TOP".into(), ["LOW".into()].into())].into())].into();
    let bare = PlacementSpec { copies: [].into(), ..plan().placement.spec().clone() };
    let [usable, reporting] =
        [PlacementSpec { copies: copy(), ..bare.clone() }, PlacementSpec { report_copies: copy(), ..bare }]
            .map(|spec| Plan { placement: Placement::new(spec), relays: [].into(), ..plan() });
    let (old, new, ahead) = if trailing == TOP { (reporting, usable, LOW) } else { (usable, reporting, TOP) };
    let mut cluster = start_with(tidemark_simulator::Mix::quiet(new.clone()).founded_with(old))?;
    tidemark_core::hold_back_steps(move |site, (_, stage)| site == trailing && stage == Stage::Switch);
    let number = cluster.change_plan(MIDDLE, &new);
    cluster.run_for(millis(5000))?;
    let stages = [trailing, ahead].map(|site| cluster.stage_at(site));
    assert_eq!(stages, [Some((number, Stage::Fence)), Some((number, Stage::Switch))]);
    let (top, low) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    let (replan, booking) = (replan(&cluster), booking(&cluster, "LOW", "notes"));
    for _ in 0..4 {
        time(&mut cluster, top, replan.clone())?;
        time(&mut cluster, low, booking.clone())?;
    }
    tidemark_core::hold_back_steps(|_, _| false);
    cluster.run_for(millis(3000))?;
    cluster.finish().map(drop)
}

#[test]
#[cfg(debug_assertions)]
fn a_replan_waits_for_a_report_copy_that_its_holder_already_books_from() -> Script {
    replan_and_book_while_a_copy_changes_kind(TOP)
}

#[test]
#[cfg(debug_assertions)]
fn a_replan_waits_for_a_report_copy_that_its_holder_still_books_from() -> Script {
    replan_and_book_while_a_copy_changes_kind(LOW)
}

#[test]
#[cfg(debug_assertions)]
fn each_part_of_the_wait_for_holders_is_needed() {
    use tidemark_core::Mistake;
    let scripts: [(_, fn() -> Script); 7] = [
        (
            Mistake::TrustUncoveredRows,
            unawaited_rows::an_exact_reader_of_an_unawaited_row_waits_although_it_writes_that_table,
        ),
        (Mistake::AnswerSecondClosing, unawaited_rows::a_second_sell_out_of_a_row_is_not_answered_before_the_first),
        (
            Mistake::ForgetEarlierAssurances,
            unawaited_rows::a_new_leader_keeps_what_the_last_has_assured_of_an_unawaited_table,
        ),
        (Mistake::AnswerAtTakeOver, a_booking_sees_every_answered_replan_whichever_leader_is_lost),
        (Mistake::AnswerBeforeHolders, a_booking_sees_every_answered_replan_with_no_fault),
        (Mistake::AssuranceNeverEnds, a_trailing_holder_that_is_no_longer_heard_stops_before_the_answer),
        (Mistake::AssureWithoutFloor, a_holder_that_is_heard_again_is_told_what_it_has_missed),
    ];
    for (mistake, script) in scripts {
        is_caught(mistake, script);
    }
}

#[cfg(debug_assertions)]
fn is_caught<T>(mistake: tidemark_core::Mistake, script: impl FnOnce() -> Result<T, Violation>) {
    let caught = mistake.plant(script).err().unwrap_or_else(|| panic!("nothing caught {mistake:?}"));
    assert!(caught.words.contains("had replaced"), "{mistake:?}: {caught}");
}

#[test]
fn a_table_that_nobody_consults_becomes_unawaited_and_whoever_then_does_waits_until_it_is_awaited_again() -> Script {
    let mut cluster = start()?;
    let (top, low) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    let (replan, booking) = (replan(&cluster), booking(&cluster, "LOW", "notes"));
    assert!(time(&mut cluster, top, replan.clone())? > millis(150));
    for _ in 0..80 {
        time(&mut cluster, top, replan.clone())?;
    }
    cluster.run_for(millis(60_000))?;
    assert!(time(&mut cluster, top, replan.clone())? < millis(20), "a quiet minute changes nothing");
    assert!(time(&mut cluster, low, booking.clone())? > millis(70));
    for _ in 0..20 {
        time(&mut cluster, top, replan.clone())?;
        time(&mut cluster, low, booking.clone())?;
    }
    assert!(time(&mut cluster, top, replan)? > millis(150));
    assert!(time(&mut cluster, low, booking)? < millis(20));
    cluster.finish().map(drop)
}

#[test]
fn nobody_waits_for_a_table_that_the_cluster_file_allows_to_be_stale() -> Script {
    let mut cluster = start_with(with_late_tables(mix(), &["berths"]))?;
    let (top, low) = (cluster.roles(TOP)[0], cluster.roles(LOW)[0]);
    let (replan, booking) = (replan(&cluster), booking(&cluster, "LOW", "notes"));
    assert!(time(&mut cluster, top, replan)? < millis(20));
    assert!(time(&mut cluster, low, booking)? < millis(20));
    let read = cluster.read(low, vec![Op::scan_all(cluster.place("berths", "TOP"))], Freshness::default());
    assert!(keys(&read.expect("reads go on")).is_empty());
    cluster.finish().map(drop)
}
