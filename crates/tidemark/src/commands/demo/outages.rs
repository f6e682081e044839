//! Has the demo's running cluster go over to `outages = "carry"`, as an operator would.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tidemark_base::OutagePolicy;

use crate::local::Folder;
use crate::sql::PATIENCE;
use crate::survey::{Roster, ask_each, leader};

pub const FILE: &str = "carry.toml";

/// Writes the cluster's file with that setting into its folder, and applies it.
pub async fn apply_carry(folder: &Folder) -> anyhow::Result<()> {
    let (mut cluster, file) = (folder.roster()?.cluster, folder.path.join(FILE));
    cluster.settings.outages = OutagePolicy::Carry;
    std::fs::write(&file, cluster.to_toml())?;
    let mut apply = Command::new(std::env::current_exe()?);
    apply
        .arg("apply")
        .arg(file)
        .arg("--dir")
        .arg(&folder.path)
        .args(["--timeout", &(5 * PATIENCE).as_secs().to_string()]);
    let applied = tokio::task::spawn_blocking(move || apply.output()).await??;
    ensure!(applied.status.success(), "cannot change the setting: {}", String::from_utf8_lossy(&applied.stderr));
    Ok(())
}

/// Returns the witnesses of `port`, once they have had time to hear that they are.
pub async fn await_witnesses(roster: &Roster, port: &str) -> anyhow::Result<Vec<String>> {
    let start = Instant::now();
    while start.elapsed() < 5 * PATIENCE {
        let statuses =
            ask_each(roster.members_of(port), |member| async move { member.admin.status().await.ok() }).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        match leader(statuses.iter().flatten()).map(|status| &status.core.outages.witnesses) {
            Some(witnesses) if !witnesses.is_empty() => return Ok(witnesses.clone()),
            _ => {}
        }
    }
    bail!("{port} has named no witnesses")
}
