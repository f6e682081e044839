//! Which site each owner's rows are batched for, and where those batches go today.
//!
//! The progress file knows a batch by its place among one site's rows. So a load keeps the sites of its first run, and sends the batches of
//! one that has been retired since to its heir.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_harness::Topology;

use super::progress::{Outcome, Part, Progress};

pub struct Routes {
    /// By owner. A group's rows go to its first member.
    sites: BTreeMap<String, String>,
    topology: Topology,
}

impl Routes {
    pub fn of_today(topology: &Topology) -> Self {
        let sites = topology.owners().map(|owner| (owner.clone(), topology.writers(owner).swap_remove(0)));
        Self { sites: sites.collect(), topology: topology.clone() }
    }

    /// Those with which `job` began.
    pub fn resumed(topology: &Topology, progress: &Progress, job: &str) -> anyhow::Result<Self> {
        let (mut routes, parts) = (Self::of_today(topology), progress.parts(job));
        if parts.iter().any(Part::may_be_loaded) {
            let is_known = |name: &String| topology.owners().any(|it| it == name);
            routes
                .sites
                .extend(progress.routes(job).into_iter().filter(|(owner, site)| is_known(owner) && is_known(site)));
        }
        progress.note_routes(job, &routes.sites)?;
        // A site that was lost may have taken rows along that it had confirmed. Its heir knows by the request ids which it has.
        for site in routes.sites().into_iter().filter(|&it| topology.heirs.contains_key(it)) {
            let doubted = progress.request_id(&format!("{job} {site} went to {}", routes.target(site)));
            if !progress.is_done(&doubted) {
                for part in parts.iter().filter(|it| it.site == *site && it.outcome == Outcome::Loaded) {
                    progress.note_part(&Part { outcome: Outcome::Unknown, ..part.clone() })?;
                }
                progress.note_done(&doubted)?;
            }
        }
        Ok(routes)
    }

    pub fn sites(&self) -> BTreeSet<&String> {
        self.sites.values().collect()
    }

    /// Each with its site.
    pub fn owners(&self) -> impl Iterator<Item = (&String, &String)> {
        self.sites.iter()
    }

    /// The site itself, or its heir.
    pub fn target<'a>(&'a self, site: &'a str) -> &'a str {
        self.topology.heirs.get(site).map_or(site, String::as_str)
    }

    /// A group may have lost that member.
    pub fn reaches_writer(&self, owner: &str) -> bool {
        self.topology.writers(owner).iter().any(|it| it == self.target(&self.sites[owner]))
    }
}
