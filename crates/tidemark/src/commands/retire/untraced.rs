//! Keeps an heir from getting a request's rows with no sign of its id, on which a repeat would take effect again.

use std::time::Duration;

use anyhow::ensure;

use super::job::{Job, Outlook};
use super::list;
use crate::commands::backup::STATE_QUERY;
use crate::commands::backup::manifest::State;
use crate::commands::backup::requests::coming_lapse;

/// For each survivor. One that cannot answer must not hold up the retirement.
const PATIENCE: Duration = Duration::from_secs(5);

impl Job {
    /// A continuous backup has every id beside its rows. Copies have none from format 10.
    pub(super) async fn require_traced_requests(&self, outlook: &Outlook) -> anyhow::Result<()> {
        if self.backup.as_ref().is_some_and(|it| it.url.is_some()) {
            return Ok(());
        }
        let endpoints = self.folder.endpoints()?;
        // A site that was added after the upgrade knows nothing of it.
        let mut asking = tokio::task::JoinSet::new();
        for site in outlook.present.cluster.sites.iter().filter(|it| !self.heirs.contains_key(&it.name)) {
            let target = endpoints.direct(&site.name);
            asking.spawn(tokio::time::timeout(PATIENCE, async move {
                let mut answer = target?.connect(0).await?.query(STATE_QUERY).await?;
                State(answer.outcomes.pop().unwrap_or_default().rows).untraced_until()
            }));
        }
        for answer in asking.join_all().await {
            if let Ok(Ok(Some(until))) = answer {
                let now = jiff::Timestamp::now().as_microsecond().try_into()?;
                ensure!(
                    coming_lapse(until.min(now))?.is_none(),
                    "copies may have writes of {} without their request ids, which never left a site in format 10. \
                     A repeat of such a request would take effect again at the heir.\n\
                     See to it that no application repeats a request from before the upgrade, and add --give-up-request-ids",
                    list(self.heirs.keys())
                );
            }
        }
        Ok(())
    }
}
