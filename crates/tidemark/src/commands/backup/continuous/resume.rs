//! `backup --resume`: the operator's word that these nodes are the cluster, and that the store which they see is its own.

use anyhow::{Context, ensure};

use crate::local::Folder;
use crate::output::say;
use crate::survey::ask_each;

pub async fn run(folder: &Folder) -> anyhow::Result<()> {
    let roster = folder.roster()?;
    let url = &roster.cluster.settings.backup.as_ref().context("the cluster file has no [backup]")?.to;
    let failures = ask_each(&roster.members, async |member| {
        member.admin.resume_backup().await.err().map(|error| format!("  {}: {error:#}", member.name))
    });
    let failures = Vec::from_iter(failures.await.into_iter().flatten());
    ensure!(failures.is_empty(), "all other nodes have been told, but not these:\n{}", failures.join("\n"));
    say!("Every node may now save to {url}. `tidemark status` shows when each site does.");
    Ok(())
}
