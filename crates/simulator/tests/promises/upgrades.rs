//! Nodes go to the next release and back, and then its format is put in force.

use tidemark_base::NodeId;
use tidemark_core::Mistake;
use tidemark_simulator::{Fault, NEXT_FORMAT, Release, Return, Simulation};

use crate::cluster::{LOW, MIDDLE, Script, TOP, Words, everyone_but, keys, members, millis, start};

fn install(cluster: &mut Simulation, nodes: Vec<NodeId>, release: Release) -> Script {
    for node in nodes {
        cluster.install(node, release)?;
        cluster.run_for(millis(1500))?;
    }
    Ok(())
}

fn upgraded(cluster: &Simulation) -> Vec<NodeId> {
    let is_upgraded = |&node: &NodeId| cluster.status(node).is_some_and(|it| it.format == NEXT_FORMAT);
    cluster.nodes().into_iter().filter(is_upgraded).collect()
}

#[test]
fn a_new_format_comes_into_force_only_when_asked_and_outlasts_the_loss_of_power_and_of_a_disk() -> Script {
    let mut cluster = start()?;
    let (all, notes) = (cluster.nodes(), cluster.place("notes", "TOP"));
    for (key, release) in [(1, Release::Next), (2, Release::This), (3, Release::Next)] {
        install(&mut cluster, all.clone(), release)?;
        cluster.commit(members(TOP)[0], notes, key)?;
        assert_eq!(upgraded(&cluster), []);
    }
    cluster.upgrade(MIDDLE)?;
    assert!(cluster.run_until(millis(1000), |it| upgraded(it) == all)?);
    all.iter().try_for_each(|&node| cluster.inject(Fault::Crash(node)))?;
    for &node in &all {
        cluster.inject(Fault::Start(node, if node.member == 0 { Return::Empty } else { Return::Intact }))?;
    }
    cluster.run_for(millis(5000))?;
    assert_eq!(upgraded(&cluster), all);
    assert_eq!(keys(&cluster.scan(members(TOP)[0], notes)), [1, 2, 3]);
    cluster.finish().map(drop)
}

#[test]
fn a_leader_proposes_no_format_that_its_own_program_lacks() -> Script {
    let mut cluster = start()?;
    install(&mut cluster, everyone_but(TOP), Release::Next)?;
    cluster.upgrade(TOP)?;
    assert!(!cluster.run_until(millis(3000), |it| !upgraded(it).is_empty())?);
    Ok(())
}

#[test]
fn a_site_that_was_away_stays_out_until_it_has_the_new_program() -> Script {
    let mut cluster = start()?;
    install(&mut cluster, everyone_but(LOW), Release::Next)?;
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Kill(node)))?;
    cluster.upgrade(TOP)?;
    assert!(cluster.run_until(millis(3000), |it| upgraded(it) == everyone_but(LOW))?);
    members(LOW).into_iter().try_for_each(|node| cluster.inject(Fault::Start(node, Return::Intact)))?;
    cluster.run_for(millis(3000))?;
    assert_eq!(upgraded(&cluster), everyone_but(LOW));
    install(&mut cluster, members(LOW), Release::Next)?;
    assert!(cluster.run_until(millis(3000), |it| upgraded(it) == it.nodes())?);
    cluster.finish().map(drop)
}

/// The two commit the decree between them, once their leader has hung up on them.
fn forget_two_followers() -> Script {
    let mut cluster = start()?;
    let all = cluster.nodes();
    install(&mut cluster, all.clone(), Release::Next)?;
    let [_, one, other] = cluster.roles(LOW);
    install(&mut cluster, vec![one, other], Release::This)?;
    cluster.upgrade(TOP)?;
    cluster.run_for(millis(5000))?;
    assert!([one, other].map(|node| cluster.release_at(node)).contains(&Release::Next), "one has stopped and asked");
    install(&mut cluster, vec![one, other], Release::Next)?;
    assert_eq!(upgraded(&cluster), all);
    cluster.finish().map(drop)
}

#[test]
fn an_older_program_stops_at_the_decree() -> Script {
    let violation = Mistake::IgnoreFormat.plant(forget_two_followers).unwrap_err();
    assert!(violation.to_string().contains("does not know"), "{violation}");
    forget_two_followers()
}
