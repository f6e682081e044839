//! An election at one port costs the others no refusal, but a port without a majority is still lost.

use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Fault, Op};

use super::ports::*;
use crate::cluster::{LOW, Script, TOP, Words, members, millis};

#[test]
fn no_booking_is_refused_while_its_eager_peer_replaces_a_paused_leader() -> Script {
    let mut cluster = start()?;
    for _ in 0..6 {
        keep_booking(&mut cluster, millis(1010))?;
        let [leader, ..] = cluster.roles(TOP);
        cluster.inject(Fault::Pause(leader))?;
        let sent = keep_booking(&mut cluster, millis(2000))?;
        cluster.inject(Fault::Resume(leader))?;
        for sent in sent.iter().filter(|sent| sent.site == LOW) {
            finished(&mut cluster, sent.id)?;
        }
    }
    cluster.finish().map(drop)
}

#[test]
fn one_follower_is_no_proof_of_its_site() -> Script {
    let is_refused_in_time = || -> Result<bool, tidemark_simulator::Violation> {
        let mut cluster = start()?;
        let [leader, follower, _] = cluster.roles(TOP);
        [leader, follower].into_iter().try_for_each(|node| cluster.inject(Fault::Pause(node)))?;
        cluster.run_for(millis(500))?;
        let outcome = cluster
            .write(members(LOW)[0], vec![Op::Add { place: place(&cluster, "slots", LOW), key: ROOMY, amount: 0 }])?;
        Ok(outcome == Outcome::Refused(Refusal::Unreachable(TOP)))
    };
    assert!(is_refused_in_time()?);
    #[cfg(debug_assertions)]
    assert!(!tidemark_core::Mistake::StandInWithoutMajority.plant(is_refused_in_time)?);
    Ok(())
}
