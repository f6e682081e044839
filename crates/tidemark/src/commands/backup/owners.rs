//! Decides which site each owner's rows are read at. It goes by what the sites say, since the operator's folder may be out of date.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;

use super::manifest::State;
use super::reader::too_early;

#[derive(Default)]
pub struct Owners {
    pub all: BTreeSet<String>,
    /// By site.
    pub read_at: BTreeMap<String, Vec<String>>,
    /// No copy of their rows is complete while one of their writers is away.
    pub lacking: BTreeSet<String>,
}

impl Owners {
    /// `states` are those of the sites that are asked. During a change of placement they may differ, and then all of them count.
    pub fn of(states: &[(&str, State)], without: &[String], in_folder: &[String]) -> anyhow::Result<Self> {
        let said = |kind| states.iter().flat_map(move |(_, state)| state.records(kind));
        for name in without {
            ensure!(in_folder.contains(name) || said("site").any(|(site, _)| site == name), "there is no site {name}");
        }
        let mut writers = BTreeMap::<_, BTreeSet<_>>::new();
        said("writer").for_each(|(owner, site)| writers.entry(owner).or_default().extend([site]));
        let mut owners = Self { all: writers.keys().map(|&owner| owner.to_owned()).collect(), ..Self::default() };
        for (owner, writers) in writers {
            if without.iter().any(|site| writers.contains(site.as_str())) {
                owners.lacking.insert(owner.to_owned());
                continue;
            }
            for site in writers {
                ensure!(
                    in_folder.iter().any(|known| known == site),
                    "the cluster has a site {site} that this folder has not heard of; use the folder that `apply` has updated"
                );
            }
            let writes = |(site, state): &&(&str, State)| state.records("writer").any(|pair| pair == (owner, site));
            let (site, _) =
                states.iter().find(writes).ok_or_else(|| too_early(format!("no site writes {owner} just now")))?;
            owners.read_at.entry((*site).to_owned()).or_default().push(owner.to_owned());
        }
        Ok(owners)
    }
}
