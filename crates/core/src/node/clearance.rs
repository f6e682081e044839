//! Keeps a site that has restarted as a whole from taking writes until it is **cleared**.
//!
//! Nothing on a disk shows that it is current, or that the site has not been retired meanwhile. Only memory can: a process that has run
//! since the site was last cleared. So every process starts without clearance, and gets it from
//!
//! - any other member that has it, so neither a failover nor a rolling restart needs another site;
//! - its own leader's canvass of the sites that could know better (`leader/streams/canvass.rs`); or
//! - an operator.
//!
//! It is never lost, so a node that has it may pass any request to any leader.

use tidemark_base::SiteId;

use super::Node;
use crate::Refusal;

impl Node {
    /// Takes in what the current process of `member` says of itself, while this one has no clearance.
    pub(super) fn hear_clearance(&mut self, member: u8, awaited: Option<Vec<SiteId>>) {
        if awaited.is_none() || self.consensus.leader() == Some(member) {
            self.awaited = awaited;
        }
    }

    pub(super) fn review_clearance(&mut self) {
        if let Some(leader) = self.leader.as_ref().filter(|_| self.awaited.is_some()) {
            self.awaited = leader.awaited_for_clearance(&self.replica.view);
        }
    }

    pub(super) fn clear_on_operators_word(&mut self) {
        if self.awaited.take().is_some() {
            tracing::warn!(
                "taking writes on the operator's word that the disks are current and the site is not retired"
            );
        }
    }

    pub(super) fn lack_of_clearance(&self) -> Option<Refusal> {
        Some(Refusal::Restarted(self.awaited_names()?))
    }

    pub(super) fn awaited_names(&self) -> Option<Vec<String>> {
        let plans = [Some(&*self.context.plan), self.context.later_file()];
        let name = |&site: &SiteId| {
            let plan = plans.into_iter().flatten().find(|plan| plan.placement.has_site(site))?;
            Some(plan.placement.site_name(site).to_owned())
        };
        Some(self.awaited.as_ref()?.iter().filter_map(name).collect())
    }

    pub(super) fn clearance_advice(&self) -> Option<String> {
        let awaited = self.awaited_names().filter(|_| self.is_serving())?;
        let (why, remedy) = explain_restart(self.context.name(self.id.site), &awaited);
        Some(format!("{why}. {remedy}"))
    }
}

/// What [`Refusal::Restarted`] means, and what to do about it.
pub fn explain_restart(site: &str, awaited: &[String]) -> (String, String) {
    if awaited.is_empty() {
        return (
            format!(
                "all nodes of site {site} have restarted, and it takes no writes until it has caught up with the other sites"
            ),
            format!(
                "If that does not end, the disks of {site} are from before a change of placement that is under way. Run \
                 `tidemark apply --undo`, or from the step `switch` on retire {site} as lost"
            ),
        );
    }
    let awaited = awaited.join(", ");
    (
        format!("all nodes of site {site} have restarted, and it takes no writes until it has heard from {awaited}"),
        format!(
            "Start them, or mend the links. If you know that the disks of {site} are the ones that it stopped with, and that \
             it has not been retired, run `tidemark resume {site}`, or send SIGUSR2 to one of its nodes"
        ),
    )
}
