//! A cluster file that has been read and checked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{AcceptedWrites, Ids, PlacementSpec, Plan, Settings};

use crate::NodeAddresses;

/// Table, then owner, to the sites that hold a copy.
pub type Copies = BTreeMap<String, BTreeMap<String, BTreeSet<String>>>;

/// Every name in here is that of a listed site, retired site or group.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cluster {
    /// In the order of the file, which has no bearing on the plan.
    pub sites: Vec<Site>,
    /// By two indexes into `sites`. Symmetric, and zero from a site to itself.
    pub round_trips: Vec<Vec<Duration>>,
    pub groups: BTreeMap<String, BTreeSet<String>>,
    pub copies: Copies,
    pub report_copies: Copies,
    /// The home of each table under `[home_copies]`. Its real copies are in `copies`, and all the others in `report_copies`.
    pub homes: BTreeMap<String, String>,
    /// Each site under `[retired]`, with its heir. Those names are still owners of rows, but no longer sites.
    pub heirs: BTreeMap<String, String>,
    /// Each owner under `[standby]`, with the site that stands by for it.
    pub standbys: BTreeMap<String, String>,
    pub goal: Goal,
    /// An order that the file fixes, in place of the one that the planner would look for.
    pub order: Option<Vec<String>>,
    pub settings: Settings,
    /// The ids that the cluster has given out, which `up` and `deploy` record. A new cluster has none yet.
    pub ids: Ids,
    /// Counts the placements that the cluster has had before this one.
    pub placement_number: u32,
    /// Tells this cluster from any other that was made from the same file. `up` and `deploy` draw it, and each data
    /// folder records it.
    pub id: Option<String>,
    /// Set in the file from which the nodes of a restored cluster get their first data.
    pub restored: Option<crate::Restored>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    pub name: String,
    pub nodes: Nodes,
    /// Its part of the traffic, relative to the other sites.
    pub load: f64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Nodes {
    /// Enough for `plan`, and for `up`, which finds addresses.
    Count(u8),
    Listed(Vec<NodeAddresses>),
}

/// What the planner aims for: `plan` under `[settings]`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Goal {
    /// The fewest backedges, and every lazy stream on one tree.
    Paper,
    /// The shortest waits, and streams leave the tree where it would delay them.
    #[default]
    ShortWaits,
}

impl Cluster {
    pub fn site(&self, name: &str) -> Option<&Site> {
        self.sites.iter().find(|site| site.name == name)
    }

    /// Where a site's node listens, counting from 0, if the file says.
    pub fn addresses(&self, site: &str, member: u8) -> Option<&NodeAddresses> {
        match &self.site(site)?.nodes {
            Nodes::Count(_) => None,
            Nodes::Listed(nodes) => nodes.get(usize::from(member)),
        }
    }

    /// Makes this a later file of the cluster that `earlier` describes: every name keeps the id that it had there.
    pub fn keep_ids_of(&mut self, earlier: &Self) {
        (self.ids, self.placement_number) = (earlier.ids_for_all(), earlier.placement_number);
        self.ids = self.ids_for_all();
        self.id.clone_from(&earlier.id);
    }

    /// The tables that the file names.
    pub fn tables(&self) -> BTreeSet<&String> {
        self.copies.keys().chain(self.report_copies.keys()).collect()
    }

    /// The recorded ids, and new ones for the other names. Those go by name, as the order of the file must not matter.
    pub fn ids_for_all(&self) -> Ids {
        let owners: BTreeSet<_> =
            self.sites.iter().map(|site| &site.name).chain(self.groups.keys()).chain(self.heirs.keys()).collect();
        let mut ids = self.ids.clone();
        ids.assign(owners, self.tables());
        ids
    }

    /// The other sites at which a transaction of this one's clients may run, by `[accepts_writes]`.
    pub fn write_destinations(&self, site: &str) -> BTreeSet<&String> {
        let accepted = self.settings.accepts_writes.iter().flatten().filter(|(_, senders)| senders.contains(site));
        accepted.flat_map(|(owner, _)| self.writers(owner)).filter(|&it| it != site).collect()
    }

    /// The sites that write the rows of a site, a retired site or a group.
    pub fn writers<'a>(&'a self, owner: &'a String) -> Vec<&'a String> {
        match self.groups.get(owner) {
            Some(members) => members.iter().collect(),
            None => vec![self.heirs.get(owner).unwrap_or(owner)],
        }
    }

    /// Leaves out the senders that are no sites or write the rows themselves, and the lines that are then empty.
    pub(crate) fn without_idle_senders(&self, mut accepted: AcceptedWrites) -> Option<AcceptedWrites> {
        accepted.retain(|owner, senders| {
            senders.retain(|sender| self.site(sender).is_some() && !self.writers(owner).contains(&sender));
            !senders.is_empty()
        });
        Some(accepted).filter(|accepted| !accepted.is_empty())
    }

    fn drop_idle_senders(&mut self) {
        self.settings.accepts_writes = self.settings.accepts_writes.take().and_then(|it| self.without_idle_senders(it));
    }

    /// This cluster once `site` has been retired. The planner is free to choose its order.
    pub fn retiring(&self, site: &str, heir: &str) -> Self {
        let kept: Vec<_> = (0..self.sites.len()).filter(|&index| self.sites[index].name != site).collect();
        let PlacementSpec { groups, copies, report_copies, ids, heirs, standbys, .. } =
            self.placement_spec(&Vec::from_iter(0..self.sites.len())).inherited(site, heir);
        let trips_from = |&from: &usize| kept.iter().map(|&to| self.round_trips[from][to]).collect();
        let mut sites: Vec<_> = kept.iter().map(|&index| self.sites[index].clone()).collect();
        let load = self.site(site).map_or(0.0, |site| site.load);
        sites.iter_mut().filter(|site| site.name == heir).for_each(|heir| heir.load += load);
        let mut settings = self.settings.clone();
        settings.admin_sites.remove(site);
        let round_trips = kept.iter().map(trips_from).collect();
        let rest = Self { sites, round_trips, settings, order: None, ..self.clone() };
        let mut file = Self { groups, copies, report_copies, ids, heirs, standbys, ..rest };
        file.drop_idle_senders();
        file
    }

    /// The file of `plan`, in which an idle site is still an ordinary one. What a plan does not say is taken from this file.
    pub fn going_by(&self, plan: &Plan) -> Self {
        let placement = &plan.placement;
        let site = |id| {
            let (name, nodes) = (placement.site_name(id), placement.nodes(id));
            let count = Nodes::Count(nodes.len() as u8);
            let listed: Option<_> = nodes.map(|node| plan.addresses.get(&node).cloned()).collect();
            Site {
                name: name.into(),
                nodes: listed.map_or(count, Nodes::Listed),
                load: self.site(name).map_or(1.0, |it| it.load),
            }
        };
        let trips_from = |from| placement.sites().map(|to| plan.round_trip(from, to)).collect();
        let PlacementSpec { sites, groups, copies, report_copies, ids, number, homes, mut heirs, standbys, .. } =
            placement.spec().clone();
        heirs.retain(|name, _| placement.site_named(name).is_none());
        let mut settings = plan.settings.clone();
        settings.admin_sites.retain(|name| placement.site_named(name).is_some());
        let mut file = Self {
            sites: placement.sites().map(site).collect(),
            round_trips: placement.sites().map(trips_from).collect(),
            order: Some(sites.into_iter().map(|(name, _)| name).collect()),
            homes: homes.unwrap_or_default(),
            placement_number: number,
            groups,
            copies,
            report_copies,
            heirs,
            standbys,
            ids,
            settings,
            goal: self.goal,
            id: self.id.clone(),
            restored: None,
        };
        file.drop_idle_senders();
        // Between two changes of a retirement the order may have waits that no file may ask for.
        if Self::parse(&file.to_toml()).is_err() {
            file.order = None;
            let planned = crate::plan(&file).plan.placement;
            file.order = Some(planned.spec().sites.iter().map(|(name, _)| name.clone()).collect());
        }
        file
    }

    /// The placement with the sites in this order, given as indexes into `sites`.
    pub(crate) fn placement_spec(&self, order: &[usize]) -> PlacementSpec {
        let sites = order.iter().map(|&index| &self.sites[index]);
        PlacementSpec {
            sites: sites.map(|site| (site.name.clone(), site.nodes.count())).collect(),
            groups: self.groups.clone(),
            copies: self.copies.clone(),
            report_copies: self.report_copies.clone(),
            ids: self.ids_for_all(),
            number: self.placement_number,
            homes: Some(self.homes.clone()).filter(|homes| !homes.is_empty()),
            heirs: self.heirs.clone(),
            loss: None,
            other_losses: Vec::new(),
            restored_unaccepted: None,
            standbys: self.standbys.clone(),
            deferred: BTreeMap::new(),
        }
    }
}

impl Nodes {
    pub fn count(&self) -> u8 {
        match self {
            Self::Count(count) => *count,
            Self::Listed(nodes) => nodes.len() as u8,
        }
    }
}
