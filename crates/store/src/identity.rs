//! Whose data a folder holds.
//!
//! Keys and stored state are made of the ids and ranks in the placement, so under another they would mean something else.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidemark_base::{Format, Formats, PlacementSpec};
use tidemark_core::DiskError;

use crate::OpenError;
use crate::error::corrupt;

/// Formats from this one on are read as they are.
const FORMAT_MIN: u16 = 7;
const DIFFERENCES_SHOWN_MAX: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The id in the cluster file. A file that was written by hand may have none.
    pub cluster: Option<String>,
    pub node: String,
    pub placement: PlacementSpec,
}

#[derive(Serialize, Deserialize)]
struct Stored<T> {
    format: u16,
    identity: T,
}

impl Identity {
    /// JSON, and then a line with its checksum, which tells a damaged file from another node's.
    pub(crate) fn to_text(&self, Format(format): Format) -> String {
        let json = serde_json::to_string_pretty(&Stored { format, identity: self }).expect("keys are text");
        format!("{json}\n{}", checksum_line(&json))
    }

    /// Reads `stored`, which was found in `folder`.
    pub(crate) fn read(folder: &Path, stored: &[u8]) -> Result<Self, OpenError> {
        Ok(Self::read_with_format(folder, stored)?.0)
    }

    pub(crate) fn read_with_format(folder: &Path, stored: &[u8]) -> Result<(Self, Format), OpenError> {
        let damaged = || corrupt(folder, "has a damaged identity file");
        let refuse = |reason| Err(OpenError::Refused { path: folder.into(), reason });
        let lines = str::from_utf8(stored).ok().and_then(|text| text.trim_end().rsplit_once('\n'));
        let (json, _) = lines.filter(|(json, last)| *last == checksum_line(json).trim_end()).ok_or_else(damaged)?;
        let Stored::<serde_json::Value> { format, identity } = serde_json::from_str(json).map_err(|_| damaged())?;
        if format < FORMAT_MIN {
            return refuse(format!(
                "has data in format {format}, from an earlier release, and this program reads none before {FORMAT_MIN}. \
                 Nothing has been changed. To keep the data, start the cluster with the release that made it and run \
                 its `tidemark backup`; then start a new cluster in empty folders with this release, and run \
                 `tidemark restore`"
            ));
        }
        let Format(newest) = Formats::KNOWN.newest;
        if format > newest {
            return refuse(format!(
                "has data in format {format}, from a later release, and this program reads none after {newest}; \
                 run the release that made it"
            ));
        }
        Ok((serde_json::from_value(identity).map_err(|_| damaged())?, Format(format)))
    }

    /// Checks that `stored`, found in `folder`, is this identity.
    pub(crate) fn check(&self, folder: &Path, stored: &[u8]) -> Result<(), OpenError> {
        let refuse = |reason| Err(OpenError::Refused { path: folder.into(), reason });
        let found = Self::read(folder, stored)?;
        if found.node != self.node {
            return refuse(format!(
                "belongs to node {}, not {}; give each node a folder of its own",
                found.node, self.node
            ));
        }
        if !found.placement.may_be_of_one_cluster_with(&self.placement) {
            return refuse(format!(
                "was made with another placement: {}. Use the cluster file that made it, or start with empty folders",
                differences(&found.placement, &self.placement)
            ));
        }
        // No change of placement alters this, and a node with another count would take a minority for a majority.
        if found.site_size() != self.site_size() {
            return refuse(format!(
                "was made for a site of {} nodes, and the cluster file lists {}. Use the cluster file that made it",
                found.site_size(),
                self.site_size()
            ));
        }
        match (&found.cluster, &self.cluster) {
            (found, wanted) if found == wanted => Ok(()),
            (Some(found), None) => refuse(format!(
                "belongs to the cluster {found}, and the cluster file names none. Use the file that `tidemark deploy` \
                 or `tidemark up` wrote for this node"
            )),
            (found, wanted) => {
                let [found, wanted] = [found, wanted].map(|id| id.as_deref().unwrap_or("without an id"));
                let folder = folder.display();
                let reason = format!("{folder} belongs to the cluster {found}, and the cluster file names {wanted}");
                Err(DiskError::Foreign(reason).into())
            }
        }
    }

    /// The number of nodes at this node's site.
    pub(crate) fn site_size(&self) -> u8 {
        let site = self.node.rsplit_once('-').map(|(site, _)| site);
        self.placement.sites.iter().find(|(name, _)| Some(name.as_str()) == site).map_or(0, |&(_, nodes)| nodes)
    }
}

fn checksum_line(json: &str) -> String {
    format!("crc32 {:08x}\n", crc32fast::hash(json.as_bytes()))
}

fn differences(old: &PlacementSpec, new: &PlacementSpec) -> String {
    let (old, new) = (facts(old), facts(new));
    let subjects: BTreeSet<_> = old.keys().chain(new.keys()).collect();
    let mut changes: Vec<_> = (subjects.into_iter().filter(|&subject| old.get(subject) != new.get(subject)))
        .map(|subject| {
            let [was, is] = [&old, &new].map(|facts| facts.get(subject).map_or("absent", String::as_str));
            format!("{subject} was {was} and is now {is}")
        })
        .collect();
    if changes.len() > DIFFERENCES_SHOWN_MAX {
        let hidden = changes.split_off(DIFFERENCES_SHOWN_MAX).len();
        changes.push(format!("and {hidden} more"));
    }
    changes.join("; ")
}

/// A placement as statements that can be compared one by one, named as in the cluster file.
fn facts(spec: &PlacementSpec) -> BTreeMap<String, String> {
    let order: Vec<_> = spec.sites.iter().map(|(name, _)| name).collect();
    let mut facts = BTreeMap::from([("the order of sites".to_owned(), format!("{order:?}"))]);
    facts.extend(spec.sites.iter().map(|(name, nodes)| (format!("site {name}"), format!("{nodes} nodes"))));
    facts.extend(spec.groups.iter().map(|(name, members)| (format!("groups.{name}"), format!("{members:?}"))));
    facts.extend(spec.standbys.iter().map(|(name, standby)| (format!("standby.{name}"), standby.clone())));
    facts.insert("the placement's number".into(), spec.number.to_string());
    for (section, ids) in [("owners", &spec.ids.owners), ("tables", &spec.ids.tables)] {
        facts.extend(ids.iter().map(|(name, id)| (format!("the id of {name} in ids.{section}"), id.to_string())));
    }
    for (section, tables) in [("copies", &spec.copies), ("report_copies", &spec.report_copies)] {
        for (table, owners) in tables {
            facts.insert(format!("{section}.{table}"), "present".into());
            for (owner, holders) in owners {
                facts.insert(format!("{section}.{table}.{owner}"), format!("{holders:?}"));
            }
        }
    }
    facts
}
