//! A site whose nodes have all restarted takes no writes until the sites that could know better have answered.

use tidemark_base::{NodeId, SiteId};
use tidemark_core::{Outcome, Refusal};
use tidemark_simulator::{Fault, Op, Return, Simulation, Violation};

use crate::cluster::*;

fn restart(cluster: &mut Simulation, nodes: Vec<NodeId>) -> Script {
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Crash(node)))?;
    nodes.iter().try_for_each(|&node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    let serves = |cluster: &Simulation, &node| cluster.status(node).is_some_and(|status| status.serving);
    assert!(cluster.run_until(millis(10_000), |cluster| nodes.iter().all(|node| serves(cluster, node)))?);
    Ok(())
}

fn rejoin(cluster: &mut Simulation, some: Vec<NodeId>, others: Vec<NodeId>) -> Script {
    cluster.inject(Fault::Mend(some.clone(), others.clone()))?;
    cluster.inject(Fault::Mend(others, some))?;
    cluster.run_for(millis(2000))
}

/// The sites for whose sake each node of `site` refuses a write of rows that nobody else holds. It is empty if they commit.
fn awaited(cluster: &mut Simulation, site: SiteId) -> Result<Vec<String>, Violation> {
    let notes = cluster.place("notes", cluster.placement().site_name(site));
    let mut all = Vec::new();
    // A node that serves may have yet to publish its first view.
    cluster.run_for(millis(100))?;
    for node in members(site) {
        assert!(!cluster.is_silent(node, notes));
        all.push(match cluster.write(node, vec![Op::put(notes, 0)])? {
            Outcome::Finished(_) => Vec::new(),
            Outcome::Refused(Refusal::Restarted(sites)) if !sites.is_empty() => sites,
            other => panic!("a write to {node:?} ended with {other:?}"),
        });
    }
    all.dedup();
    assert_eq!(all.len(), 1, "the nodes differ: {all:?}");
    Ok(all.remove(0))
}

#[test]
fn it_waits_for_every_holder_also_through_a_failover() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(TOP), members(MIDDLE))?;
    cluster.separate(members(TOP), members(LOW))?;
    restart(&mut cluster, members(TOP))?;
    cluster.run_for(millis(5000))?;
    assert_eq!(awaited(&mut cluster, TOP)?, ["MIDDLE", "LOW"]);
    rejoin(&mut cluster, members(TOP), members(MIDDLE))?;
    assert_eq!(awaited(&mut cluster, TOP)?, ["LOW"]);

    let [leader, ..] = cluster.roles(TOP);
    restart(&mut cluster, vec![leader])?;
    cluster.run_for(millis(3000))?;
    assert_eq!(awaited(&mut cluster, TOP)?, ["LOW"]);
    assert!(cluster.status(leader).unwrap().advice.is_some_and(|it| it.contains("tidemark resume TOP")));
    rejoin(&mut cluster, members(TOP), members(LOW))?;
    assert_eq!(awaited(&mut cluster, TOP)?, [""; 0]);
    cluster.finish().map(drop)
}

#[test]
fn it_does_not_wait_for_a_minority_that_holds_nothing_of_it() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(MIDDLE), members(TOP))?;
    restart(&mut cluster, members(MIDDLE))?;
    assert_eq!(awaited(&mut cluster, MIDDLE)?, [""; 0]);
    cluster.finish().map(drop)
}

#[test]
fn the_operators_word_lasts_through_failovers_and_rolling_restarts_but_not_a_whole_one() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(LOW), everyone_but(LOW))?;
    for _ in 0..2 {
        restart(&mut cluster, members(LOW))?;
        cluster.run_for(millis(200))?;
        assert_eq!(awaited(&mut cluster, LOW)?, ["TOP", "MIDDLE"]);
        cluster.inject(Fault::Clear(cluster.roles(LOW)[1]))?;
        cluster.run_for(millis(200))?;
        for node in cluster.roles(LOW) {
            restart(&mut cluster, vec![node])?;
            assert_eq!(awaited(&mut cluster, LOW)?, [""; 0]);
        }
    }
    cluster.finish().map(drop)
}

#[test]
fn a_site_that_has_kept_running_needs_nobody_for_a_rolling_restart() -> Script {
    let mut cluster = start()?;
    cluster.separate(members(TOP), everyone_but(TOP))?;
    for node in cluster.roles(TOP).repeat(2) {
        restart(&mut cluster, vec![node])?;
        assert_eq!(awaited(&mut cluster, TOP)?, [""; 0]);
    }
    cluster.finish().map(drop)
}

#[test]
fn after_a_restart_of_everything_each_node_takes_writes_as_soon_as_it_serves() -> Script {
    let mut cluster = start()?;
    let nodes = cluster.nodes();
    restart(&mut cluster, nodes.clone())?;
    for node in nodes {
        assert_eq!(cluster.status(node).unwrap().awaits_after_restart, None);
    }
    cluster.finish().map(drop)
}
