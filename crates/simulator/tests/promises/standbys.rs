//! A write that waits for the standby.

use tidemark_base::{Placement, RetirementStep};
use tidemark_core::Outcome;
use tidemark_simulator::{Fault, Mix, Op, Terms};

use crate::cluster::{LOW, Script, TOP, Words, members, millis, plan, start_with};
use crate::retirements::retirement_from;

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
