//! Which requests go on to the next leader after a failover.

use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Fault, Op, Terms};

use crate::cluster::{Script, TOP, Words, keys, millis, start};

#[test]
fn a_request_that_would_silence_the_next_leader_is_refused_and_the_others_are_sent_on() -> Script {
    let mut cluster = start()?;
    let (notes, [leader, gateway, _]) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::Pause(leader))?;
    let ordinary = cluster.submit(gateway, vec![Op::put(notes, 1)])?;
    let culprit = cluster.submit(gateway, vec![Op::Stall(millis(500)), Op::put(notes, 2)])?;
    let long = cluster.submit(gateway, vec![Op::Compute(50_000), Op::put(notes, 3)])?;
    assert!(matches!(cluster.await_outcome(ordinary)?, Outcome::Finished(_)));
    assert!(cluster.outcome(culprit).is_none(), "the others do not wait for its probe");
    assert!(matches!(cluster.await_outcome(long)?, Outcome::Finished(_)));
    assert_eq!(cluster.await_outcome(culprit)?, Outcome::Refused(Refusal::TimedOut));
    assert_eq!(keys(&cluster.scan(gateway, notes)), [1, 3]);
    cluster.finish().map(drop)
}

#[test]
fn a_long_transaction_is_not_sent_to_a_third_leader() -> Script {
    let mut cluster = start()?;
    let (notes, roles) = (cluster.place("notes", "TOP"), cluster.roles(TOP));
    cluster.inject(Fault::Pause(roles[0]))?;
    // Either follower may be the second leader, so each has a request.
    let mut requests = Vec::new();
    for (gateway, key) in [(roles[1], 1), (roles[2], 2)] {
        let mut submit = |ops| cluster.submit_with(gateway, ops, Terms::within(millis(20_000)));
        let long = submit(vec![Op::Compute(50_000), Op::Stall(millis(5000)), Op::put(notes, key)])?;
        requests.push((gateway, long));
    }
    cluster.run_for(millis(2000))?;
    cluster.inject(Fault::Resume(roles[0]))?;
    cluster.run_for(millis(1000))?;
    let second = cluster.roles(TOP)[0];
    cluster.inject(Fault::Pause(second))?;
    let (_, long) = requests.into_iter().find(|&(gateway, _)| gateway != second).expect("there are two");
    assert_eq!(cluster.await_outcome(long)?, Outcome::Refused(Refusal::TimedOut));
    cluster.finish().map(drop)
}
