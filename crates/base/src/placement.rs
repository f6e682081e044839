//! Who writes and who holds each fragment, and which of those edges are lazy.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Fragment, LayoutId, NodeId, OwnerId, SiteId};

/// A placement by name. All that the data on a node's disk depends on is here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct PlacementSpec {
    /// Each site with its number of nodes, in the planner's order.
    #[n(0)]
    pub sites: Vec<(String, u8)>,
    #[n(1)]
    pub groups: BTreeMap<String, BTreeSet<String>>,
    /// Table, then owner, to the sites that hold a copy.
    #[n(2)]
    pub copies: BTreeMap<String, BTreeMap<String, BTreeSet<String>>>,
    #[n(3)]
    pub report_copies: BTreeMap<String, BTreeMap<String, BTreeSet<String>>>,
}

/// How a site holds a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    Own,
    Group,
    Lazy,
    /// A copy with at least one writer on a backedge.
    Eager,
    Report,
}

/// What one site must know about one fragment that it holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    pub mode: Mode,
    /// The other writers whose marks a read needs. The rest ask for fences.
    pub marked_writers: Vec<SiteId>,
    /// The holders at which a write from here needs a fence.
    pub eager_peers: Vec<SiteId>,
    /// Every other holder, if this site is a writer.
    pub audience: Vec<SiteId>,
}

impl Mode {
    /// Whether the site that holds a fragment so may write it.
    pub fn is_writable(self) -> bool {
        matches!(self, Self::Own | Self::Group)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Own => "own",
            Self::Group => "group",
            Self::Lazy => "lazy",
            Self::Eager => "eager",
            Self::Report => "report",
        }
    }
}

impl Holding {
    pub fn is_writable(&self) -> bool {
        self.mode.is_writable()
    }
}

/// A [`PlacementSpec`] in numbers, with every site's holdings worked out.
#[derive(Debug)]
pub struct Placement {
    spec: PlacementSpec,
    /// By id.
    owners: Vec<Owner>,
    /// The tables that the file names, in the order of their layouts.
    tables: Vec<String>,
    /// By site.
    holdings: Vec<BTreeMap<(LayoutId, OwnerId), Holding>>,
}

#[derive(Debug)]
struct Owner {
    name: String,
    /// The site itself, or the group's members.
    writers: Vec<SiteId>,
}

const FIRST_NAMED_LAYOUT: u16 = LayoutId::PRIVATE.0 + 1;

impl Placement {
    /// # Panics
    /// If the spec names a site that it does not list. Checking a user's file is the planner's job.
    pub fn new(spec: PlacementSpec) -> Self {
        let ranks: BTreeMap<&String, SiteId> =
            spec.sites.iter().zip(0..).map(|((name, _), rank)| (name, SiteId(rank))).collect();
        let ranked = |names: Option<&BTreeSet<String>>| -> Vec<SiteId> {
            let sites: BTreeSet<_> = names.into_iter().flatten().map(|name| ranks[name]).collect();
            sites.into_iter().collect()
        };
        let mut owners: Vec<_> =
            ranks.iter().map(|(&name, &site)| Owner { name: name.clone(), writers: vec![site] }).collect();
        owners.extend(
            spec.groups.iter().map(|(name, members)| Owner { name: name.clone(), writers: ranked(Some(members)) }),
        );
        owners.sort_by(|one, other| one.name.cmp(&other.name));
        let tables: BTreeSet<_> = spec.copies.keys().chain(spec.report_copies.keys()).cloned().collect();

        let mut holdings = vec![BTreeMap::new(); spec.sites.len()];
        for (Owner { name, writers }, owner) in owners.iter().zip((0..).map(OwnerId)) {
            let mode = if spec.groups.contains_key(name) { Mode::Group } else { Mode::Own };
            let mut place = |layout, copies: &[SiteId], reports: &[SiteId]| {
                for (site, holding) in hold(mode, writers, copies, reports) {
                    holdings[site.index()].insert((layout, owner), holding);
                }
            };
            place(LayoutId::PRIVATE, &[], &[]);
            if mode == Mode::Own {
                place(LayoutId::REQUESTS, &[], &[]);
            }
            for (table, layout) in tables.iter().zip(FIRST_NAMED_LAYOUT..) {
                let copies = ranked(spec.copies.get(table).and_then(|owners| owners.get(name)));
                let reports = ranked(spec.report_copies.get(table).and_then(|owners| owners.get(name)));
                place(LayoutId(layout), &copies, &reports);
            }
        }
        for site in ranks.values() {
            let others: Vec<_> = (0..ranks.len() as u16).map(SiteId).filter(|other| other != site).collect();
            let schema =
                Holding { mode: Mode::Group, marked_writers: vec![], eager_peers: others.clone(), audience: others };
            holdings[site.index()].insert((LayoutId::SCHEMA, Fragment::SCHEMA.owner), schema);
        }
        Self { owners, tables: tables.into_iter().collect(), holdings, spec }
    }

    pub fn spec(&self) -> &PlacementSpec {
        &self.spec
    }

    pub fn site_count(&self) -> usize {
        self.spec.sites.len()
    }

    /// Every site, from the top of the order down.
    pub fn sites(&self) -> impl DoubleEndedIterator<Item = SiteId> + use<> {
        (0..self.site_count() as u16).map(SiteId)
    }

    pub fn site_name(&self, site: SiteId) -> &str {
        &self.spec.sites[site.index()].0
    }

    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.sites().find(|&site| self.site_name(site) == name)
    }

    pub fn nodes(&self, site: SiteId) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..self.spec.sites[site.index()].1).map(move |member| NodeId { site, member })
    }

    pub fn node_name(&self, node: NodeId) -> String {
        format!("{}-{}", self.site_name(node.site), u16::from(node.member) + 1)
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        let site = self.site_named(name.rsplit_once('-')?.0)?;
        self.nodes(site).find(|&node| self.node_name(node) == name)
    }

    pub fn owners(&self) -> impl Iterator<Item = OwnerId> + use<> {
        (0..self.owners.len() as u16).map(OwnerId)
    }

    pub fn owner_name(&self, owner: OwnerId) -> &str {
        &self.owners[usize::from(owner.0)].name
    }

    pub fn owner_named(&self, name: &str) -> Option<OwnerId> {
        self.owners.binary_search_by(|owner| owner.name.as_str().cmp(name)).ok().map(|index| OwnerId(index as u16))
    }

    /// A site, as the owner of its own rows.
    pub fn owner_of(&self, site: SiteId) -> OwnerId {
        self.owner_named(self.site_name(site)).expect("every site is an owner")
    }

    pub fn writers(&self, owner: OwnerId) -> &[SiteId] {
        &self.owners[usize::from(owner.0)].writers
    }

    /// The layout of the table with this name.
    pub fn layout(&self, table: &str) -> LayoutId {
        let found = self.tables.binary_search_by(|other| other.as_str().cmp(table));
        found.map_or(LayoutId::PRIVATE, |index| LayoutId(FIRST_NAMED_LAYOUT + index as u16))
    }

    /// The table that has this layout, if the cluster file names one.
    pub fn layout_name(&self, layout: LayoutId) -> Option<&str> {
        self.tables.get(usize::from(layout.0.checked_sub(FIRST_NAMED_LAYOUT)?)).map(String::as_str)
    }

    pub fn holding(&self, site: SiteId, fragment: Fragment) -> Option<&Holding> {
        self.holdings[site.index()].get(&(fragment.table.layout, fragment.owner))
    }

    /// All that `site` holds of users' tables, by layout and then by owner.
    pub fn holdings(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId, &Holding)> {
        let of_users = self.holdings[site.index()].range((LayoutId::PRIVATE, OwnerId(0))..);
        of_users.map(|(&(layout, owner), holding)| (layout, owner, holding))
    }

    /// The sites with a lazy edge into `site`. Its clock follows their marks.
    pub fn upstream(&self, site: SiteId) -> BTreeSet<SiteId> {
        let in_graph = self.holdings(site).filter(|(_, _, holding)| holding.mode != Mode::Report);
        in_graph.flat_map(|(_, _, holding)| holding.marked_writers.iter().copied()).collect()
    }

    /// The sites that hold any user's rows that `site` writes.
    pub fn audience(&self, site: SiteId) -> BTreeSet<SiteId> {
        self.holdings(site).flat_map(|(_, _, holding)| holding.audience.iter().copied()).collect()
    }
}

/// How each holder holds one fragment. An edge that points up the order is a backedge, unless it is to a report copy.
fn hold(writer_mode: Mode, writers: &[SiteId], copies: &[SiteId], reports: &[SiteId]) -> Vec<(SiteId, Holding)> {
    let in_graph: BTreeSet<SiteId> = writers.iter().chain(copies).copied().collect();
    let holders: BTreeSet<SiteId> = in_graph.iter().chain(reports).copied().collect();
    let holding = |site: SiteId| {
        let above = writers.iter().copied().filter(|&writer| writer < site).collect();
        if writers.contains(&site) {
            let eager_peers = in_graph.range(..site).copied().collect();
            let audience = holders.iter().copied().filter(|&holder| holder != site).collect();
            return Holding { mode: writer_mode, marked_writers: above, eager_peers, audience };
        }
        let (mode, marked_writers) = match in_graph.contains(&site) {
            false => (Mode::Report, writers.to_vec()),
            true if writers.iter().any(|&writer| writer > site) => (Mode::Eager, above),
            true => (Mode::Lazy, above),
        };
        Holding { mode, marked_writers, eager_peers: vec![], audience: vec![] }
    };
    holders.iter().map(|&site| (site, holding(site))).collect()
}
