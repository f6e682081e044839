//! A write that waits for the standby.

use tidemark_base::{Placement, RetirementStep};
use tidemark_core::{Mistake, Outcome};
use tidemark_simulator::{Concern, Fault, Mix, Op, Terms};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, members, millis, plan, start_with};
use crate::retirements::{lose, retire, retirement_from};

#[test]
fn a_write_is_not_confirmed_by_the_removal_of_the_standby_that_it_waits_for() -> Script {
    let mut spec = plan().placement.spec().clone();
    spec.standbys.insert("TOP".into(), "LOW".into());
    let plan = plan().with_placement(Placement::new(spec), &plan());
    let mut committed = 0;
    for delay in (0..600).step_by(50) {
        let mut cluster = start_with(Mix::quiet(plan.clone()))?;
        let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.retire(TOP, &retirement_from(&plan, "LOW", "TOP"), RetirementStep::Seal, true);
        cluster.run_for(millis(delay))?;
        members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Crash(node)))?;
        let terms = Terms { awaits_standby: true, ..Terms::default() };
        let id = cluster.submit_with(leader, vec![Op::put(notes, 1)], terms)?;
        if let Outcome::Finished(finished) = cluster.await_outcome(id)? {
            assert!(!finished.absent.is_empty(), "after {delay} ms");
            committed += 1;
        }
    }
    assert!(committed > 0, "no write came before the removal");
    Ok(())
}

/// TOP's standby is lost, and its heir has a new copy of TOP's `notes`.
#[test]
fn a_write_waits_for_the_heir_of_a_lost_standby_and_the_check_sees_if_it_does_not() -> Script {
    let script = || {
        let mut spec = plan().placement.spec().clone();
        spec.standbys.insert("TOP".into(), "LOW".into());
        let plan = plan().with_placement(Placement::new(spec), &plan());
        let mut cluster = start_with(Mix::quiet(plan.clone()))?;
        lose(&mut cluster, LOW)?;
        retire(&mut cluster, &retirement_from(&plan, "LOW", "MIDDLE"), TOP)?;
        let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
        cluster.inject(Fault::SlowSite(MIDDLE, millis(100)))?;
        let terms = Terms { awaits_standby: true, ..Terms::default() };
        let id = cluster.submit_with(leader, vec![Op::put(notes, 1)], terms)?;
        let outcome = cluster.await_outcome(id)?;
        assert!(matches!(&outcome, Outcome::Finished(it) if it.absent.is_empty()), "{outcome:?}");
        Script::Ok(())
    };
    script()?;
    let caught = Mistake::AnswerBeforeStandby.plant(script).expect_err("the heir did not have the write");
    assert!(caught.concern == Concern::Durability && caught.words.contains("standby"), "{caught:?}");
    Ok(())
}
