//! A transaction that computes on a background thread cannot hold up the site, even if it cannot be interrupted.

use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Op, Terms};

use crate::cluster::{Script, TOP, Words, keys, millis, start};

#[test]
fn a_run_that_has_the_site_to_itself_loses_it_when_its_time_is_up() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, ..]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    // Its first run is quick, and misses row 1. Its second finds that row, and then takes ten seconds in one step.
    let stall = Op::StallIfFound(notes, 1, millis(10_000));
    let ops = vec![Op::Compute(50_000), stall, Op::Stall(millis(300)), Op::put(notes, 0)];
    let long = cluster.submit_with(leader, ops, Terms::within(millis(30_000)))?;
    cluster.run_for(millis(100))?;
    cluster.commit(leader, notes, 1)?;
    cluster.run_for(millis(500))?;
    assert!(cluster.outcome(long).is_none());
    cluster.commit(leader, notes, 2)?;
    assert_eq!(cluster.outcome(long), Some(&Outcome::Refused(Refusal::TimedOut)));
    cluster.run_for(millis(11_000))?;
    assert_eq!(keys(&cluster.scan(leader, notes)), [1, 2]);
    cluster.finish().map(drop)
}
