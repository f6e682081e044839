//! Starts a whole network with slow handshakes, changes its schema, and then counts what jitter on every link sets off.
//!
//! CPU is free here and a handshake is only a wait, so this judges the protocol, and not the dialing. See journal/bad-lines.md.

use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use tidemark_base::{LanePolicy, LayoutId};
use tidemark_core::Outcome;
use tidemark_plan::Cluster;
use tidemark_simulator::{Fault, Mix, Op, Simulation, Violation};

#[derive(Parser)]
struct Arguments {
    /// A cluster file, as from `tidemark network`.
    cluster: PathBuf,
    /// The sites are connected one after another, the last after this long.
    #[arg(long, default_value_t = 10)]
    handshake_seconds: u64,
    #[arg(long, default_value_t = 400)]
    jitter_ms: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let mut cluster = Cluster::parse(&std::fs::read_to_string(&arguments.cluster)?)?;
    cluster.settings.lanes = LanePolicy::On;
    measure(&cluster, &arguments).map_err(|violation| violation.to_string().into())
}

fn measure(cluster: &Cluster, arguments: &Arguments) -> Result<(), Violation> {
    let mut simulation = Simulation::new(Mix::quiet(tidemark_plan::plan(cluster).plan), arguments.seed)?;
    let sites = Vec::from_iter(simulation.placement().sites());
    for (place, &site) in (1..).zip(&sites) {
        let wait = Duration::from_secs(arguments.handshake_seconds) * place / sites.len() as u32;
        simulation.inject(Fault::SlowHandshakes(site, wait))?;
    }
    simulation.run_for(Duration::from_secs(arguments.handshake_seconds))?;
    simulation.settle()?;
    println!("started in {:.1?}, with {} elections at {} sites", simulation.now(), simulation.elections(), sites.len());

    let (began, leader) = (simulation.now(), simulation.leader(sites[0]).expect("it has settled"));
    let outcome = simulation.write(leader, vec![Op::CreateOrDrop { name: 9, layout: LayoutId::PRIVATE }])?;
    let verdict = if matches!(outcome, Outcome::Finished(_)) { "taken".into() } else { format!("{outcome:?}") };
    println!("the schema, at the first try: {verdict}, in {:.1?}", simulation.now() - began);

    simulation.run_for(Duration::from_secs(5))?;
    watch(&mut simulation, "calm", 3)?;
    simulation.inject(Fault::Jitter(Duration::from_millis(arguments.jitter_ms)))?;
    for _ in 0..3 {
        watch(&mut simulation, "jitter", arguments.seconds / 3)?;
    }
    simulation.inject(Fault::Jitter(Duration::ZERO))?;
    watch(&mut simulation, "just after", 10)?;
    watch(&mut simulation, "then", 3)
}

fn watch(simulation: &mut Simulation, title: &str, seconds: u64) -> Result<(), Violation> {
    let (before, elections) = (simulation.traffic(), simulation.elections());
    simulation.run_for(Duration::from_secs(seconds))?;
    let (after, elections) = (simulation.traffic(), simulation.elections() - elections);
    let [messages, probes] = [after.messages - before.messages, after.probes - before.probes].map(|it| it / seconds);
    let detoured = (after.detoured - before.detoured) / seconds;
    println!(
        "{title}, {seconds} s: {elections} elections; {messages} messages a second, of which {probes} are for repair, and {detoured} of those for detours"
    );
    Ok(())
}
