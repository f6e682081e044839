//! Strikes the cluster with one fault after another, and waits for it to recover from each.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Node, User};
use crate::wire::Connection;

const CALM: Duration = Duration::from_millis(1500);
/// In case the node never refuses.
const HELD_BYTES_MAX: usize = 400 << 20;
/// On a very busy machine, filling a node could otherwise take the whole run.
const FILLING_TIME_MAX: Duration = Duration::from_secs(10);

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
    /// A link is cut, one way or both, and its sites may reach each other through a third
    Detour,
    /// One site is cut off, and the leader of another is killed
    KillDuringCut,
    SlowSite,
    /// Other clients hold all the memory that a node has for open transactions
    HoldMemory,
    /// Nothing, for as long as a fault lasts
    None,
}

/// Deals the faults from a shuffled deck until `end`, so that a long enough run meets every kind.
///
/// The `first`, if there is one, comes before the deck, and lasts the `longest` time.
pub fn strike_until(
    cluster: &Cluster,
    mut first: Option<Fault>,
    faults: &[Fault],
    longest: Duration,
    end: Instant,
    mut random: ChaCha8Rng,
) -> Result<()> {
    let (mut deck, mut last_lanes) = (Vec::new(), String::new());
    loop {
        sleep(CALM);
        let lanes = cluster.describe_lanes()?;
        if lanes != last_lanes {
            eprintln!("{:6.1?}  {lanes}", cluster.elapsed());
            last_lanes = lanes;
        }
        if first.is_none() && Instant::now() >= end {
            return Ok(());
        }
        if deck.is_empty() {
            deck = faults.to_vec();
            deck.shuffle(&mut random);
        }
        let shares: &[u32] = if first.is_some() { &[100] } else { &[2, 12, 25, 50, 100] };
        let fault = first.take().or_else(|| deck.pop()).unwrap_or(Fault::None);
        strike(cluster, fault, longest, shares, &mut random)?;
        cluster.await_recovery()?;
    }
}

/// It lasts one of these `shares` of the `longest` time, in percent.
fn strike(cluster: &Cluster, fault: Fault, longest: Duration, shares: &[u32], random: &mut ChaCha8Rng) -> Result<()> {
    let node = cluster.nodes.choose(random).expect("a cluster has a node");
    let (name, site) = (&node.name, &node.site);
    let other = cluster.topology.sites.choose(random).filter(|other| *other != site);
    let leader = cluster.leader(site)?.unwrap_or(name.clone());
    let duration = longest * *shares.choose(random).expect("it is not empty") / 100;
    // The commands that make the fault, and those that end it.
    let cut = |sides: String| (vec![format!("partition {sides}")], vec!["heal".to_owned()]);
    let stop =
        |verb: &str, undo: &str, target: &str| (vec![format!("{verb} {target}")], vec![format!("{undo} {target}")]);
    let both = |one: (Vec<_>, Vec<_>), other: (Vec<_>, Vec<_>)| ([one.0, other.0].concat(), [other.1, one.1].concat());
    let (making, ending) = match (fault, other) {
        (Fault::KillLeader, _) => stop("kill", "start", &leader),
        (Fault::KillSite, _) => stop("kill", "start", site),
        (Fault::WipeNode, _) if cluster.nodes_of(site).len() >= 3 => {
            both(stop("kill", "start", name), (vec![format!("wipe {name}")], Vec::new()))
        }
        (Fault::PauseLeader, _) => stop("pause", "resume", &leader),
        (Fault::PauseSite, _) => stop("pause", "resume", site),
        (Fault::CutLeader, _) if cluster.nodes.len() > 1 => cut(format!("{leader} rest")),
        (Fault::CutSite, _) if cluster.topology.sites.len() > 1 => cut(format!("{site} rest")),
        (Fault::CutOneWay, Some(other)) => cut(format!("--no-detours --one-way {site} {other}")),
        (Fault::CutLink, Some(other)) => cut(format!("--no-detours {site} {other}")),
        (Fault::Detour, Some(other)) if random.random_bool(0.5) => cut(format!("--one-way {site} {other}")),
        (Fault::Detour, Some(other)) => cut(format!("{site} {other}")),
        (Fault::KillDuringCut, Some(other)) => both(cut(format!("{other} rest")), stop("kill", "start", &leader)),
        (Fault::SlowSite, _) => {
            (vec![format!("slow {site} {}", random.random_range(50..800))], vec![format!("slow {site} 0")])
        }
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
    eprintln!("{:6.1?}  {} for {duration:?}", cluster.elapsed(), making.join(" and "));
    let run = |command: &String| cluster.run(&format!("fault {command}"));
    making.iter().try_for_each(run)?;
    sleep(duration);
    ending.iter().try_for_each(run)
}

/// Opens transactions with ever smaller statements, each size until the node refuses it.
fn hold_memory(cluster: &Cluster, node: &Node) -> Vec<Connection> {
    let (mut holders, mut held_bytes, began) = (Vec::new(), 0, Instant::now());
    for bytes in [16 << 20, 2 << 20, 256 << 10, 32 << 10] {
        let text = format!("BEGIN; SELECT 1 /*{}*/", "x".repeat(bytes));
        while held_bytes + bytes <= HELD_BYTES_MAX
            && began.elapsed() < FILLING_TIME_MAX
            && let Ok(mut connection) = cluster.connect(node, User::Writer, Duration::from_secs(4))
            && connection.rows(&text).is_ok()
        {
            held_bytes += bytes;
            holders.push(connection);
        }
    }
    holders
}
