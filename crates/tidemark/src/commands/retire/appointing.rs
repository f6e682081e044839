//! Makes an heir the admin site, if all of those are lost.
//!
//! No site is left whose proposals the others would take. So each is told directly, and logs it. A retirement needs them all anyway.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::{Appointment, Heirs};
use tidemark_plan::Cluster;
use tidemark_server::AdminRefusal;

use super::{POLL_INTERVAL, list};
use crate::commands::apply::standing::leaders;
use crate::output::note;
use crate::survey::Roster;

const PATIENCE: Duration = Duration::from_secs(30);
const BY_HAND: &str = "add a survivor to the admin_sites in the folder's resolved-cluster.toml, and restart every \
    surviving node with that file";

/// What is needed if the sites of `heirs` are all the admin sites of `cluster`. It names the heir of the first.
pub fn appointment(cluster: &Cluster, heirs: &Heirs) -> Option<Appointment> {
    let admin_sites = &cluster.settings.admin_sites;
    let heir = heirs.get(admin_sites.first()?)?.clone();
    Some(Appointment { lost: heirs.keys().cloned().collect(), heir }).filter(|it| it.applies_to(admin_sites))
}

/// Returns once each of the `survivors` goes by it.
pub async fn make(appointment: &Appointment, survivors: &Roster) -> anyhow::Result<()> {
    ensure!(!survivors.secrets.placement_token.is_empty(), "the folder's secrets.toml lacks placement_token");
    note!("Making {} the admin site.", appointment.heir);
    for site in survivors.cluster.sites.iter().map(|site| &site.name) {
        let told = tell(appointment, survivors, site).await;
        told.with_context(|| format!("{site} has not taken {} for an admin site", appointment.heir))?;
    }
    Ok(())
}

async fn tell(appointment: &Appointment, survivors: &Roster, site: &str) -> anyhow::Result<()> {
    let start = Instant::now();
    loop {
        if let Some((leader, status)) = leaders(survivors.members_of(site)).await.pop() {
            let listed = &status.core.placement.admin_sites;
            if !appointment.applies_to(listed) {
                // Every run tells the sites in the same order, so this one has told none yet.
                ensure!(
                    listed.is_empty() || listed.contains(&appointment.heir),
                    "an earlier run has made {} the admin site. Name that as the heir",
                    list(listed.difference(&appointment.lost))
                );
                return Ok(());
            }
            if let Err(error) = leader.admin.appoint(survivors.cluster.id.as_deref(), appointment).await {
                ensure!(!error.is::<AdminRefusal>(), "{error:#}. Instead, {BY_HAND}");
            }
        }
        ensure!(start.elapsed() < PATIENCE, "it has had no leader that could log that for {PATIENCE:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
