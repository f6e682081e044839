//! The `tidemark` program. [`commands`] has a file for each command.
//!
//! Only `node` is the database. The other commands work from outside, through a folder ([`local::Folder`]) that names
//! the nodes and holds the credentials: they start and signal processes ([`local`]), ask the admin ports ([`survey`],
//! [`page`]), or speak SQL as any client would.

mod commands;
mod local;
mod out_folder;
mod output;
mod page;
mod release;
mod risks;
mod source;
mod sql;
mod survey;
mod watched;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};
use tidemark_base::allocated::MeasuringAllocator;
use tikv_jemallocator::Jemalloc;

use crate::commands::{
    apply, backup, bundle, check, demo, deploy, down, each, fault, guard, load, plan, retire, status, top, up,
};
use crate::release::RELEASE;

#[global_allocator]
static ALLOCATOR: MeasuringAllocator<Jemalloc> = MeasuringAllocator::new(Jemalloc);

/// A replicated SQL store for sites that are far apart. Start with `tidemark demo`.
#[derive(Parser)]
#[command(name = "tidemark", version = &*RELEASE.to_string().leak())]
enum Command {
    /// Take a tour: start 14 ports, book a slot, cut a port off and heal it
    Demo(demo::Arguments),
    /// Show the site order, the tree, the backedges and the waits to expect. Starts nothing
    Plan(plan::Arguments),
    /// Start every node on this machine, with the links' delays, or resume with the data in DIR
    Up(up::Arguments),
    /// Stop all that `up` started, and keep the data
    Down(down::Arguments),
    /// Change a running cluster to match a file: copies, groups, the order, settings, a new site. Run it again to resume
    Apply(apply::Arguments),
    /// Remove a site for good, whether it is alive or lost. An heir takes over its rows. Run it again to resume
    Retire(retire::Arguments),
    /// Let writes go on without a lost site that only holds copies of their rows, until it is back. Loses nothing
    Suspend(commands::suspend::Arguments),
    /// Let a site whose nodes have all restarted take writes without hearing from the others. On old disks, that loses writes
    Resume(commands::resume::Arguments),
    /// Finish a rolling upgrade, once every node runs the new program. After this, none can go back
    Upgrade(commands::upgrade::Arguments),
    /// Show what is wrong, and a line for each site. Fails if a site is down
    Status(status::Arguments),
    /// Show what runs at every site and what it waits for, or stop it. Fails if a node cannot be asked
    Top(top::Arguments),
    /// Collect every node's status, metrics and recent log for a bug report, with no secrets
    Bundle(bundle::Arguments),
    /// Compare every copy of every row: among the nodes of each site, and with its owner's. Fails if any differ
    Check(check::Arguments),
    /// Serve a live map of the cluster for a browser: lag, leaders, load, hot rows, and what is refused and why
    Page(commands::page::Arguments),
    /// Kill, pause, cut off or slow down parts of a cluster that `up` started
    Fault(fault::Arguments),
    /// Load a CSV or text file into a table, each row at the site that owns it. Run it again to resume
    Load(load::Arguments),
    /// Bring in a pg_dump file: its schema, each row at the site that owns it, and its sequences. Run it again to resume
    Import(commands::import::Arguments),
    /// Run one write at every site on its own rows, and on each group's once: for backfills
    Each(each::Arguments),
    /// Copy the schema, the roles and every site's rows, as of one position, into a folder while the cluster runs
    Backup(backup::take::Arguments),
    /// Check a backup, and load it into an empty cluster, whose file may differ. Run it again to resume
    Restore(backup::restore::Arguments),
    /// Load the freight workload, offer it at a fixed rate and report latency. Starts and stops its own cluster
    Bench(tidemark_bench::Options),
    /// Print a made-up cluster file for the freight workload, with hubs and long links. The default is `bench`'s `world`
    Network(tidemark_bench::NetworkOptions),
    /// Record what clients see while faults strike, and judge the record against each promise
    Verify(tidemark_verify::Options),
    /// Make certificates, secrets and a folder for each node, for real machines. Starts nothing
    Deploy(deploy::Arguments),
    /// Run one node, for real machines
    Node(tidemark_server::NodeArguments),
    /// Print a shell's completions for this program
    Completions { shell: clap_complete::Shell },
    #[command(hide = true)]
    Guard(guard::Arguments),
}

fn main() -> ExitCode {
    local::detach_if_child();
    let outcome = match Command::parse() {
        Command::Demo(arguments) => block_on(demo::run(arguments)),
        Command::Plan(arguments) => block_on(plan::run(arguments)),
        Command::Up(arguments) => block_on(up::run(arguments)),
        Command::Down(arguments) => down::run(arguments),
        Command::Apply(arguments) => block_on(apply::run(arguments)),
        Command::Retire(arguments) => block_on(retire::run(arguments)),
        Command::Suspend(arguments) => block_on(commands::suspend::run(arguments)),
        Command::Resume(arguments) => block_on(commands::resume::run(arguments)),
        Command::Upgrade(arguments) => block_on(commands::upgrade::run(arguments)),
        Command::Status(arguments) => block_on(status::run(arguments)),
        Command::Top(arguments) => block_on(top::run(arguments)),
        Command::Bundle(arguments) => block_on(bundle::run(arguments)),
        Command::Check(arguments) => block_on(check::run(arguments)),
        Command::Page(arguments) => block_on(commands::page::run(arguments)),
        Command::Fault(arguments) => block_on(fault::run(arguments)),
        Command::Load(arguments) => load::run(arguments),
        Command::Import(arguments) => commands::import::run(arguments),
        Command::Each(arguments) => block_on(each::run(arguments)),
        Command::Backup(arguments) => block_on(backup::take::run(arguments)),
        Command::Restore(arguments) => backup::restore::run(arguments),
        Command::Bench(options) => tidemark_bench::run(options),
        Command::Network(network) => network.to_toml().map(|text| output::say!("{}", text.trim_end())),
        Command::Verify(options) => tidemark_verify::run(options),
        Command::Deploy(arguments) => block_on(deploy::run(arguments)),
        Command::Node(arguments) => tidemark_server::run(arguments, RELEASE),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "tidemark", &mut script);
            output::say!("{}", String::from_utf8_lossy(&script));
            Ok(())
        }
        Command::Guard(arguments) => guard::run(arguments),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::note!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
