//! The sites that decide changes of the schema. Each change names those for the next, so one must follow when sites come or go.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::Plan;
use tidemark_front::RENEWAL_OF_VOTERS;

use super::standing::leaders;
use crate::sql::{Connection, PATIENCE};
use crate::survey::Roster;

/// The names of the voters, as the site with the newest schema has them.
pub async fn named(roster: &Roster) -> Vec<String> {
    let statuses = leaders(roster.members.iter()).await.into_iter().map(|(_, status)| status.core.placement);
    statuses.max_by_key(|it| it.schema_change).map(|it| it.voters).unwrap_or_default()
}

/// Whether the sites of `roster` can decide a change by themselves, once all others have been removed.
pub async fn have_majority(roster: &Roster) -> bool {
    let named = named(roster).await;
    let left = named.iter().filter(|name| roster.cluster.site(name).is_some()).count();
    named.is_empty() || left > named.len() / 2 || left > 0 && left + 1 == named.len()
}

/// Makes a change that names the sites of `plan`.
pub async fn renew(roster: &Roster, plan: &Plan) -> anyhow::Result<()> {
    let site = plan.placement.sites().find(|&site| plan.may_administer(site)).context("no site may do that")?;
    let connection = Connection::open(&roster.dsn(plan.placement.site_name(site))).await?;
    connection.run(RENEWAL_OF_VOTERS).await?;
    Ok(())
}

/// Waits until every site has adopted all the changes that any has now.
pub async fn await_adoption(roster: &Roster) -> anyhow::Result<()> {
    let (start, mut newest) = (Instant::now(), None);
    loop {
        let leaders = leaders(roster.members.iter()).await;
        let serving = leaders.iter().filter(|(_, status)| status.core.serving);
        let adopted: Vec<_> = serving.map(|(_, status)| status.core.placement.schema_change).collect();
        if adopted.len() == roster.cluster.sites.len() {
            newest = newest.or(adopted.iter().copied().max());
            if adopted.into_iter().min() >= newest {
                return Ok(());
            }
        }
        ensure!(start.elapsed() < PATIENCE, "some site lacks the last change of the schema");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
