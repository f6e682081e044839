//! Strikes the cluster with one fault after another, and waits for it to recover from each.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Node};
use crate::wire::Connection;

const CALM: Duration = Duration::from_millis(1500);
/// In case the node never refuses.
const HELD_BYTES_MAX: usize = 400 << 20;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Fault {
    KillLeader,
    KillSite,
    WipeNode,
    PauseLeader,
    PauseSite,
    CutLeader,
    CutSite,
    CutOneWay,
    CutLink,
    SlowSite,
    /// Other clients hold all the memory that a node has for open transactions
    HoldMemory,
    /// Nothing, for as long as a fault lasts
    None,
}

/// Deals the faults from a shuffled deck until `end`, so that a long enough run meets every kind.
pub fn strike_until(cluster: &Cluster, faults: &[Fault], end: Instant, mut random: ChaCha8Rng) -> Result<()> {
    let mut deck = Vec::new();
    loop {
        sleep(CALM);
        if Instant::now() >= end {
            return Ok(());
        }
        if deck.is_empty() {
            deck = faults.to_vec();
            deck.shuffle(&mut random);
        }
        strike(cluster, deck.pop().unwrap_or(Fault::None), &mut random)?;
        cluster.await_recovery()?;
    }
}

fn strike(cluster: &Cluster, fault: Fault, random: &mut ChaCha8Rng) -> Result<()> {
    let node = cluster.nodes.choose(random).expect("a cluster has a node");
    let (name, site) = (&node.name, &node.site);
    let other = cluster.topology.sites.choose(random).filter(|other| *other != site);
    let leader = cluster.leader(site)?.unwrap_or(name.clone());
    let duration = Duration::from_millis(*[100, 700, 1500, 3000, 6000].choose(random).expect("it is not empty"));
    let cut = |sides: String| vec![format!("partition {sides}"), "heal".into()];
    let each = |verbs: &[&str], target: &str| Vec::from_iter(verbs.iter().map(|verb| format!("{verb} {target}")));
    let commands = match (fault, other) {
        (Fault::KillLeader, _) => each(&["kill", "start"], &leader),
        (Fault::KillSite, _) => each(&["kill", "start"], site),
        (Fault::WipeNode, _) if cluster.nodes_of(site).len() >= 3 => each(&["kill", "wipe", "start"], name),
        (Fault::PauseLeader, _) => each(&["pause", "resume"], &leader),
        (Fault::PauseSite, _) => each(&["pause", "resume"], site),
        (Fault::CutLeader, _) if cluster.nodes.len() > 1 => cut(format!("{leader} rest")),
        (Fault::CutSite, _) if cluster.topology.sites.len() > 1 => cut(format!("{site} rest")),
        (Fault::CutOneWay, Some(other)) => cut(format!("--one-way {site} {other}")),
        (Fault::CutLink, Some(other)) => cut(format!("{site} {other}")),
        (Fault::SlowSite, _) => vec![format!("slow {site} {}", random.random_range(50..800)), format!("slow {site} 0")],
        (Fault::HoldMemory, _) => {
            eprintln!("{:6.1?}  hold the memory of {name} for {duration:?}", cluster.elapsed());
            let _held = hold_memory(cluster, node);
            sleep(duration);
            return Ok(());
        }
        _ => {
            sleep(duration);
            return Ok(());
        }
    };
    eprintln!("{:6.1?}  {} after {duration:?}", cluster.elapsed(), commands.join(", then "));
    let (last, first) = commands.split_last().expect("a fault has an end");
    first.iter().try_for_each(|command| cluster.run(&format!("fault {command}")))?;
    sleep(duration);
    cluster.run(&format!("fault {last}"))
}

/// Opens transactions with ever smaller statements, each size until the node refuses it.
fn hold_memory(cluster: &Cluster, node: &Node) -> Vec<Connection> {
    let (mut holders, mut held_bytes) = (Vec::new(), 0);
    for bytes in [16 << 20, 2 << 20, 256 << 10, 32 << 10] {
        let text = format!("BEGIN; SELECT 1 /*{}*/", "x".repeat(bytes));
        while held_bytes + bytes <= HELD_BYTES_MAX
            && let Ok(mut connection) = cluster.connect(node, Duration::from_secs(4))
            && connection.rows(&text).is_ok()
        {
            held_bytes += bytes;
            holders.push(connection);
        }
    }
    holders
}
