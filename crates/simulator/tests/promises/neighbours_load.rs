//! A neighbour's bulk load renews a site's strain for as long as it lasts. That must not excuse a fault for as long.

use tidemark_base::NodeId;
use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Fault, Op, Simulation, Violation};

use crate::cluster::*;

#[test]
fn a_leader_whose_disk_hangs_is_replaced_during_a_neighbours_load() -> Script {
    let (mut cluster, [leader, follower, _]) = load_beside(|[leader, ..]| Fault::SlowDisk(leader, millis(30_000)))?;
    assert_ne!(cluster.roles(MIDDLE)[0], leader);
    cluster.commit(follower, cluster.place("notes", "MIDDLE"), 0)?;
    cluster.finish().map(drop)
}

#[test]
fn a_follower_whose_disk_hangs_refuses_writes_during_a_neighbours_load() -> Script {
    let (mut cluster, [_, follower, _]) = load_beside(|[_, follower, _]| Fault::SlowDisk(follower, millis(30_000)))?;
    let write = vec![Op::put(cluster.place("notes", "MIDDLE"), 0)];
    assert_eq!(cluster.write(follower, write)?, Outcome::Refused(Refusal::Unreachable(MIDDLE)));
    cluster.finish().map(drop)
}

#[test]
fn a_leader_that_cannot_hear_its_members_is_replaced_during_a_neighbours_load() -> Script {
    let (mut cluster, [_, follower, _]) =
        load_beside(|[leader, one, other]| Fault::Cut(vec![one, other], vec![leader]))?;
    cluster.commit(follower, cluster.place("notes", "MIDDLE"), 0)?;
    cluster.finish().map(drop)
}

/// TOP commits large transactions for 20 s, and early on MIDDLE has the fault. Also gives MIDDLE's roles before it.
fn load_beside(fault: impl Fn([NodeId; 3]) -> Fault) -> Result<(Simulation, [NodeId; 3]), Violation> {
    let mut mix = mix();
    mix.tuning.strain_from_rows = 2;
    let mut cluster = start_with(mix)?;
    let (berths, roles) = (cluster.place("berths", "TOP"), cluster.roles(MIDDLE));
    for batch in 0..40 {
        if batch == 1 {
            cluster.inject(fault(roles))?;
        }
        cluster.write(cluster.roles(TOP)[0], vec![Op::put(berths, 0), Op::put(berths, 1)])?;
        cluster.run_for(millis(500))?;
    }
    Ok((cluster, roles))
}
