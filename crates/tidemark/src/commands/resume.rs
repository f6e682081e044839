//! `tidemark resume`
//!
//! The operator's word is kept only in the nodes' memory, so it lasts until the site next restarts as a whole.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tidemark_server::AdminRefusal;

use crate::output::say;
use crate::survey::{Member, ask_each};
use crate::watched::WatchedArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long enough for nodes that have just been started to open their disks, elect a leader and ask the other sites.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// The sites, each of which has the disks that it stopped with, and has not been retired
    #[arg(required = true, value_name = "SITE")]
    sites: Vec<String>,

    #[command(flatten)]
    watched: WatchedArguments,
}

pub async fn run(Arguments { sites, watched }: Arguments) -> anyhow::Result<()> {
    let roster = watched.read()?.roster;
    for name in &sites {
        let site = &roster.named(name)?[0].site;
        ensure!(site == name, "`{name}` is a node, and only a whole site resumes; name {site}");
    }
    for site in &sites {
        match resume(site, &Vec::from_iter(roster.members_of(site).cloned())).await? {
            true => say!("{site} takes writes on your word, until all its nodes next restart."),
            false => say!("{site} takes writes already."),
        }
    }
    Ok(())
}

/// Returns whether the site needed it. Only a node that serves is told, since by then the sites within reach have had their say.
async fn resume(site: &str, members: &[Member]) -> anyhow::Result<bool> {
    let (start, mut was_held) = (Instant::now(), false);
    while start.elapsed() < PATIENCE {
        let statuses = ask_each(members, |member| async move { member.admin.status().await.ok() }).await;
        let serving = members.iter().zip(statuses).filter_map(|(member, status)| Some((member, status?.core)));
        let (held, cleared): (Vec<_>, Vec<_>) =
            serving.filter(|(_, status)| status.serving).partition(|(_, status)| status.awaits_after_restart.is_some());
        if held.is_empty() && !cleared.is_empty() {
            return Ok(was_held);
        }
        for (member, _) in held {
            was_held = true;
            if let Some(error) = member.admin.resume().await.err().filter(|error| error.is::<AdminRefusal>()) {
                return Err(error);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    bail!(
        "no node of {site} that serves could be told; see `tidemark status`. On a node's own machine, SIGUSR2 does the same"
    )
}
