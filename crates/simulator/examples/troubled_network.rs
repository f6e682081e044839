//! Counts what many cut links, or one port that is starved of CPU, cost a whole network. See journal/the-table-of-bad-lines.md.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use tidemark_base::{LanePolicy, NodeId, SiteId};
use tidemark_plan::Cluster;
use tidemark_simulator::{Fault, Mix, Simulation, Violation};

const STEP: Duration = Duration::from_millis(70);

#[derive(Parser)]
struct Arguments {
    /// A cluster file, as from `tidemark network`.
    cluster: PathBuf,
    trouble: Trouble,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For how long the starved port stands still, each time that it has run for 40 ms.
    #[arg(long, default_value_t = 300)]
    stopped_ms: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Trouble {
    /// One link after another is cut, until a single port joins two halves, as in `tidemark verify`.
    Bridge,
    Starved,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let mut cluster = Cluster::parse(&std::fs::read_to_string(&arguments.cluster)?)?;
    cluster.settings.lanes = LanePolicy::On;
    measure(&cluster, &arguments).map_err(|violation| violation.to_string().into())
}

fn measure(cluster: &Cluster, arguments: &Arguments) -> Result<(), Violation> {
    let mut simulation = Simulation::new(Mix::quiet(tidemark_plan::plan(cluster).plan), arguments.seed)?;
    simulation.settle()?;
    simulation.run_for(Duration::from_secs(4))?;
    let mut sites = Vec::from_iter(simulation.placement().sites());
    sites.sort_by_key(|site| (u64::from(site.0) + 1).wrapping_mul(arguments.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    match arguments.trouble {
        Trouble::Bridge => leave_one_bridge(&mut simulation, &sites[1..]),
        Trouble::Starved => starve(&mut simulation, sites[0], Duration::from_millis(arguments.stopped_ms)),
    }
}

fn nodes(simulation: &Simulation, site: SiteId) -> Vec<NodeId> {
    simulation.placement().nodes(site).collect()
}

fn leave_one_bridge(simulation: &mut Simulation, sites: &[SiteId]) -> Result<(), Violation> {
    let (near, far) = sites.split_at(sites.len() / 2);
    for (&one, &other) in near.iter().flat_map(|one| far.iter().map(move |other| (one, other))) {
        let (one, other) = (nodes(simulation, one), nodes(simulation, other));
        simulation.inject(Fault::CutLinks(one.clone(), other.clone()))?;
        simulation.inject(Fault::CutLinks(other, one))?;
        simulation.run_for(STEP)?;
    }
    let (before, mut counts) = (simulation.traffic(), Vec::new());
    for _ in 0..24 {
        simulation.run_for(Duration::from_millis(250))?;
        let leaders = sites.iter().filter_map(|&site| simulation.status(simulation.leader(site)?));
        counts.push(leaders.flat_map(|it| it.leading.streams).filter(|it| !it.reachable).count());
    }
    let messages = (simulation.traffic().messages - before.messages) / 6;
    println!("holders out of reach, every 250 ms after the last cut: {counts:?}; {messages} messages a second");
    Ok(())
}

fn starve(simulation: &mut Simulation, site: SiteId, stopped: Duration) -> Result<(), Violation> {
    let counts = Rc::new(RefCell::new(BTreeMap::<_, u64>::new()));
    let tapped = counts.clone();
    simulation.tap_with_detours(move |from, to, message| {
        let place = if [from.site, to.site].contains(&site) { "its own" } else { "elsewhere" };
        let kind = if message.detour_ends().is_some() { "detours" } else { message.kind() };
        *tapped.borrow_mut().entry((place, kind)).or_default() += u64::from(from.site != to.site);
    });
    for (title, is_starved) in
        [("calm", false), ("starved", true), ("starved", true), ("starved", true), ("after", false)]
    {
        let (end, elections) = (simulation.now() + Duration::from_secs(5), simulation.elections());
        while simulation.now() < end {
            let members = if is_starved { nodes(simulation, site) } else { Vec::new() };
            members.iter().try_for_each(|&node| simulation.inject(Fault::Pause(node)))?;
            simulation.run_for(stopped)?;
            members.iter().try_for_each(|&node| simulation.inject(Fault::Resume(node)))?;
            simulation.run_for(Duration::from_millis(40))?;
        }
        let rates = counts.take().into_iter().map(|(kind, count)| (kind, count / 5)).filter(|(_, rate)| *rate > 0);
        println!(
            "{title}: {} elections; a second: {:?}",
            simulation.elections() - elections,
            BTreeMap::from_iter(rates)
        );
    }
    Ok(())
}
