//! `tidemark up`

use std::path::PathBuf;
use std::time::Duration;

use crate::local::{FolderArgument, Interrupted, Launch, Running, until_interrupted};
use crate::output::{note, say};
use crate::risks::AcceptedRisks;
use crate::source::Source;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file [default: the one that DIR was started with, or else the 14 freight ports]
    cluster: Option<PathBuf>,

    #[command(flatten)]
    folder: FolderArgument,

    /// SQL to run once, as one transaction, when the cluster first serves
    #[arg(long, value_name = "FILE")]
    schema: Option<PathBuf>,

    /// Return once all sites serve, and leave them running until `tidemark down`
    #[arg(long)]
    detach: bool,

    /// Stop the cluster when this process exits, however it does. For scripts that use --detach
    #[arg(long, value_name = "PID")]
    stop_with: Option<u32>,

    /// Each node's memory budget [default: as last time, or a share of a third of the machine's]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(16..1 << 30))]
    memory: Option<u64>,

    /// Use TLS between nodes, for clients and for admin requests, as `deploy` does. DIR keeps it from then on
    #[arg(long, env = "TIDEMARK_TLS")]
    tls: bool,

    /// Find free ports again, rather than resume on those that the cluster had
    #[arg(long)]
    new_ports: bool,

    /// Give up if a site does not serve within this time
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u64,

    #[command(flatten)]
    risks: AcceptedRisks,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let cluster = arguments.cluster.as_deref().map(Source::read).transpose()?;
    if let Some(source) = &cluster {
        let earlier = arguments.folder.open().and_then(|folder| Source::read(&folder.cluster_file())?.cluster());
        arguments.risks.check_file(&source.cluster()?, earlier.ok().as_ref())?;
    }
    let launch = Launch {
        dir: arguments.folder.dir,
        cluster,
        schema: arguments.schema.as_deref().map(Source::read).transpose()?,
        memory_mib: arguments.memory,
        owner_pid: arguments.stop_with,
        keeps_ports: !arguments.new_ports,
        tls: arguments.tls,
        patience: Duration::from_secs(arguments.timeout),
    };
    let mut has_served = false;
    let outcome = until_interrupted(async {
        let mut running = launch.start().await?;
        has_served = true;
        show_connections(&running);
        say!("\nWatch it in a browser with `{}`.", running.folder.command("page --open"));
        if arguments.detach {
            say!("\nStop it with `{}`.", running.folder.command("down"));
            return running.let_go();
        }
        say!("\nCtrl-C stops it, and keeps the data.");
        running.watch().await
    });
    match outcome.await {
        Err(error) if has_served && error.is::<Interrupted>() => note!("Stopped."),
        outcome => outcome?,
    }
    Ok(())
}

fn show_connections(Running { folder, roster, .. }: &Running) {
    say!("All sites serve. Their connection strings, which are also in {folder}/endpoints.json:\n");
    let width = roster.cluster.sites.iter().map(|site| site.name.len()).max().unwrap_or(0);
    for site in &roster.cluster.sites {
        say!("  {:width$}  {}", site.name, roster.dsn(&site.name));
    }
}
