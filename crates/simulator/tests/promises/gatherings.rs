//! A copy of a lost site's rows that is behind stays whole until a better one has come, and is sent no more than it needs.

use std::cell::Cell;
use std::rc::Rc;

use tidemark_base::{Placement, Plan, RetirementStep, Stage};
use tidemark_core::Mistake;
use tidemark_simulator::{Fault, Mix, Op, Place, Return, Simulation, Violation};

use crate::cluster::{Script, Words, members, millis, start_with};
use crate::retirements::{lose, mend, retire_all};
use crate::several_losses::{A, B, C, D, E, NAMES, is_whole, plan_of, retirement, seen_at};

const ROWS: u8 = 120;

/// A has been lost. Of its berths, D has three transactions that C lacks, each of which deletes a first row and adds a last.
struct Gathering {
    cluster: Simulation,
    plan: Plan,
    berths: Place,
    /// How many updates D has sent to C.
    sent: Rc<Cell<usize>>,
}

fn rows_after(transactions: u8) -> Vec<u8> {
    (transactions..ROWS + transactions).collect()
}

/// What D still has of those transactions, beside its rows.
#[derive(Clone, Copy, PartialEq)]
enum Tail {
    Kept,
    /// Its nodes have crashed at once. One that has lost its last saves makes the tail again from its log.
    Shaken,
    /// They have aged out, and its nodes have restarted, so it can send only its rows.
    Gone,
}

impl Gathering {
    fn begin(tail: Tail) -> Result<Self, Violation> {
        let plan = plan_of(5, &NAMES);
        let mut mix = Mix::quiet(plan.clone());
        (mix.tuning.sizes.step_versions_max, mix.tuning.upkeep.fill_rows_per_second) = (40, 15);
        let mut cluster = start_with(mix)?;
        let (berths, sent) = (cluster.place("berths", "A"), Rc::new(Cell::new(0)));
        let count = sent.clone();
        cluster.tap(move |from, to, message| {
            let shown = if (from.site, to.site) == (D, C) { format!("{message:?}") } else { String::new() };
            count.set(count.get() + if shown.contains("Fill(") { shown.matches("Update(").count() } else { 0 });
        });
        cluster.write(members(A)[0], rows_after(0).into_iter().map(|key| Op::put(berths, key)).collect())?;
        cluster.run_for(millis(500))?;
        cluster.separate(members(A), members(C))?;
        for key in 0..3 {
            cluster.submit(members(A)[0], vec![Op::Delete(berths, key), Op::put(berths, ROWS + key)])?;
            cluster.run_for(millis(80))?;
        }
        if tail == Tail::Gone {
            cluster.run_for(millis(3000))?;
        }
        lose(&mut cluster, A)?;
        mend(&mut cluster, A, C)?;
        for node in members(D).into_iter().filter(|_| tail != Tail::Kept) {
            [Fault::Crash(node), Fault::Start(node, Return::Intact)]
                .into_iter()
                .try_for_each(|fault| cluster.inject(fault))?;
            cluster.run_for(millis(4000))?;
        }
        let number = cluster.retire(E, &retirement(&plan, &[("A", "C")]), RetirementStep::Seal, true);
        assert!(cluster.run_until(millis(20_000), |it| it.stage_at(C) == Some((number + 1, Stage::Clear)))?);
        Ok(Self { cluster, plan, berths, sent })
    }

    /// Retires D at once. Returns how many of the three transactions are left, or `None` if the rows are those of no moment.
    fn lose_source(mut self) -> Result<Option<u8>, Violation> {
        members(D).into_iter().try_for_each(|node| self.cluster.inject(Fault::Crash(node)))?;
        let gathered = retire_all(&mut self.cluster, &retirement(&self.plan, &[("D", "B")]), E)?;
        let seen = seen_at(&mut self.cluster, &[C], self.berths);
        assert!(!is_whole(&gathered, self.berths) || seen == [rows_after(3)], "{gathered:?}");
        Ok((0..=3).find(|&transactions| seen == [rows_after(transactions)]))
    }

    fn await_rows(&mut self, rows: u8) -> Script {
        let sent = self.sent.clone();
        assert!(self.cluster.run_until(millis(30_000), |_| sent.get() >= rows.into())?, "{}", sent.get());
        Ok(())
    }
}

/// The source is lost a while after it has sent this many rows.
fn lose_source_after(rows: u8, after_ms: u64, changes_leader: bool) -> Result<Option<u8>, Violation> {
    let mut gathering = Gathering::begin(Tail::Gone)?;
    gathering.await_rows(rows)?;
    gathering.cluster.run_for(millis(after_ms))?;
    let leader = gathering.cluster.roles(C)[0];
    let mut faults =
        [Fault::Crash(leader), Fault::Start(leader, Return::Intact)].into_iter().filter(|_| changes_leader);
    faults.try_for_each(|fault| gathering.cluster.inject(fault))?;
    gathering.lose_source()
}

#[test]
fn a_second_loss_leaves_the_old_copy_or_the_new_one() -> Script {
    for changes_leader in [false, true] {
        for (rows, after_ms, left) in [(0, 0, 0), (ROWS / 2, 100, 0), (ROWS, 1000, 3), (ROWS, 6000, 3)] {
            assert_eq!(lose_source_after(rows, after_ms, changes_leader)?, Some(left), "{rows} rows, {after_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn giving_up_the_old_copy_too_soon_is_caught() {
    for (mistake, rows) in [(Mistake::EmptyCopyBeforeGathering, ROWS / 2), (Mistake::StepWithHalfACopy, ROWS)] {
        let left = mistake.plant(|| lose_source_after(rows, 1000, false));
        assert!(!matches!(left, Ok(Some(_))), "{mistake:?}: {left:?}");
    }
}

/// Returns how much C was sent, and the rows at C and D.
fn bring_forward() -> Result<(usize, Vec<Vec<u8>>), Violation> {
    let Gathering { mut cluster, berths, sent, .. } = Gathering::begin(Tail::Kept)?;
    cluster.run_for(millis(5000))?;
    Ok((sent.get(), seen_at(&mut cluster, &[C, D], berths)))
}

#[test]
fn a_copy_that_is_a_little_behind_gets_only_what_it_has_missed() -> Script {
    assert_eq!(bring_forward()?, (3, vec![rows_after(3); 2]));
    let wrong = Mistake::OmitLastMissedUpdate.plant(bring_forward);
    assert!(!wrong.is_ok_and(|(_, copies)| copies[0] == copies[1]));
    Ok(())
}

#[test]
fn a_copy_that_has_been_brought_forward_outlasts_its_source() -> Script {
    let mut gathering = Gathering::begin(Tail::Kept)?;
    gathering.await_rows(3)?;
    gathering.cluster.run_for(millis(100))?;
    assert_eq!(gathering.lose_source()?, Some(3));
    Ok(())
}

#[test]
fn a_copy_is_brought_forward_from_a_source_that_has_just_crashed() -> Script {
    for (rows, after_ms, left) in [(0, 0, 0), (3, 20_000, 3)] {
        let mut gathering = Gathering::begin(Tail::Shaken)?;
        gathering.await_rows(rows)?;
        gathering.cluster.run_for(millis(after_ms))?;
        assert_eq!(gathering.lose_source()?, Some(left), "{rows} rows, {after_ms} ms");
    }
    Ok(())
}

/// B stands by for A, and E for B. A fill of A's slots would take 12 s.
#[test]
fn an_heir_sells_before_its_own_standby_has_been_filled() -> Script {
    let mut plan = plan_of(5, &NAMES);
    let mut spec = plan.placement.spec().clone();
    spec.standbys = [("A".into(), "B".into()), ("B".into(), "E".into())].into();
    plan.placement = Placement::new(spec);
    let mut mix = Mix::quiet(plan.clone());
    (mix.tuning.sizes.step_versions_max, mix.tuning.upkeep.fill_rows_per_second) = (40, 10);
    let mut cluster = start_with(mix)?;
    let (slots, retirement) = (cluster.place("slots", "A"), retirement(&plan, &[("A", "B")]));
    cluster.write(members(A)[0], rows_after(0).into_iter().map(|key| Op::put(slots, key)).collect())?;
    cluster.run_for(millis(500))?;
    lose(&mut cluster, A)?;
    let number = cluster.retire(C, &retirement, RetirementStep::Seal, true);
    assert!(cluster.run_until(millis(4000), |it| it.stage_at(B) == Some((number + 1, Stage::Settled)))?);
    cluster.commit(members(B)[0], slots, ROWS)?;
    cluster.run_for(millis(1000))?;
    assert!(seen_at(&mut cluster, &[E], slots).is_empty(), "a copy that has yet to be filled is not read");
    retire_all(&mut cluster, &retirement, C)?;
    assert_eq!(seen_at(&mut cluster, &[B, E], slots), vec![Vec::from_iter(0..=ROWS); 2]);
    Ok(())
}

/// Without a standby of its own, A leaves tables that no site has, and only the operator can accept that.
#[test]
fn the_heirs_standby_is_filled_although_the_operator_asks_for_nothing_more() -> Script {
    for has_standby in [true, false] {
        let mut plan = plan_of(5, &NAMES);
        let mut spec = plan.placement.spec().clone();
        spec.standbys = [("B".into(), "E".into())].into();
        spec.standbys.extend(has_standby.then(|| ("A".into(), "B".into())));
        plan.placement = Placement::new(spec);
        let last = plan.with_placement(Placement::new(plan.placement.spec().inherited("A", "B").without("A")), &plan);
        let (mut cluster, retirement) = (start_with(Mix::quiet(plan))?, retirement(&last, &[("A", "B")]));
        let slots = cluster.place("slots", "A");
        lose(&mut cluster, A)?;
        cluster.retire(C, &retirement, RetirementStep::Seal, true);
        cluster.run_for(millis(5000))?;
        if !has_standby {
            assert_eq!(retirement.next_step(&cluster.plan_in_force(C), true), Some(RetirementStep::Accept));
            cluster.retire(C, &retirement, RetirementStep::Accept, true);
        }
        cluster.run_for(millis(8000))?;
        assert_eq!(retirement.next_step(&cluster.plan_in_force(C), true), None, "{has_standby}");
        cluster.commit(members(B)[0], slots, 1)?;
        cluster.run_for(millis(1000))?;
        assert_eq!(seen_at(&mut cluster, &[E], slots), [[1]]);
    }
    Ok(())
}
