//! Who writes and who holds each fragment, and which of those edges are lazy.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Fragment, Ids, LayoutId, NodeId, OwnerId, Position, Rank, SiteId};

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
    /// [`Placement::new`] gives ids to the names that have none.
    #[n(4)]
    pub ids: Ids,
    /// Counts the placements that the cluster has had before this one.
    #[n(5)]
    pub number: u32,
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

/// What one site must know about one fragment that it holds. Each list of sites is from the top of the order down.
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
    /// By rank.
    sites: Vec<SiteId>,
    /// By id, with the default for one that is not in use.
    owners: Vec<Owner>,
    owners_by_name: Vec<OwnerId>,
    /// The tables that the file names.
    tables: BTreeMap<String, LayoutId>,
    /// By rank.
    holdings: Vec<BTreeMap<(LayoutId, OwnerId), Holding>>,
}

#[derive(Debug, Default)]
struct Owner {
    name: String,
    /// `None` for a group.
    rank: Option<Rank>,
    /// The site itself, or the group's members from the top of the order down.
    writers: Vec<SiteId>,
}

impl PlacementSpec {
    fn tables(&self) -> BTreeSet<String> {
        self.copies.keys().chain(self.report_copies.keys()).cloned().collect()
    }
}

impl Placement {
    /// # Panics
    /// If the spec names a site that it does not list, or gives two names one id. Checking a user's file is the
    /// planner's job.
    pub fn new(mut spec: PlacementSpec) -> Self {
        let tables = spec.tables();
        spec.ids.assign(spec.sites.iter().map(|(name, _)| name).chain(spec.groups.keys()), &tables);
        let tables: BTreeMap<_, _> =
            tables.iter().map(|name| (name.clone(), LayoutId(spec.ids.tables[name]))).collect();
        let layouts: BTreeSet<_> = tables.values().filter(|&&layout| layout > LayoutId::PRIVATE).collect();
        assert_eq!(layouts.len(), tables.len(), "each table has an id of its own");

        let sites: Vec<_> = spec.sites.iter().map(|(name, _)| SiteId(spec.ids.owners[name])).collect();
        let ranks: BTreeMap<&String, Rank> = spec.sites.iter().map(|(name, _)| name).zip((0..).map(Rank)).collect();
        let ranked = |names: Option<&BTreeSet<String>>| names.into_iter().flatten().map(|name| ranks[name]).collect();
        let mut writers_by_name: BTreeMap<&String, BTreeSet<Rank>> =
            ranks.iter().map(|(&name, &rank)| (name, [rank].into())).collect();
        writers_by_name.extend(spec.groups.iter().map(|(name, members)| (name, ranked(Some(members)))));

        let (mut owners, mut owners_by_name) = (Vec::new(), Vec::new());
        let mut holdings = vec![BTreeMap::new(); sites.len()];
        for (&name, writers) in &writers_by_name {
            let (owner, rank) = (OwnerId(spec.ids.owners[name]), ranks.get(name).copied());
            let mode = if rank.is_some() { Mode::Own } else { Mode::Group };
            let mut place = |layout, copies, reports| {
                for (rank, holding) in hold(&sites, mode, writers, &ranked(copies), &ranked(reports)) {
                    holdings[rank.index()].insert((layout, owner), holding);
                }
            };
            place(LayoutId::PRIVATE, None, None);
            if mode == Mode::Own {
                place(LayoutId::REQUESTS, None, None);
            }
            for (table, &layout) in &tables {
                let [copies, reports] = [&spec.copies, &spec.report_copies].map(|copies| copies.get(table)?.get(name));
                place(layout, copies, reports);
            }
            let slot = usize::from(owner.0);
            owners.resize_with(owners.len().max(slot + 1), Owner::default);
            assert!(owners[slot].writers.is_empty(), "each owner has an id of its own");
            let writers = writers.iter().map(|rank| sites[rank.index()]).collect();
            owners[slot] = Owner { name: name.clone(), rank, writers };
            owners_by_name.push(owner);
        }
        for (site, held) in sites.iter().zip(&mut holdings) {
            let others: Vec<_> = sites.iter().copied().filter(|other| other != site).collect();
            let schema =
                Holding { mode: Mode::Group, marked_writers: vec![], eager_peers: others.clone(), audience: others };
            held.insert((LayoutId::SCHEMA, Fragment::SCHEMA.owner), schema);
        }
        Self { sites, owners, owners_by_name, tables, holdings, spec }
    }

    /// With an id for every name.
    pub fn spec(&self) -> &PlacementSpec {
        &self.spec
    }

    pub fn site_count(&self) -> usize {
        self.spec.sites.len()
    }

    /// Every site, from the top of the order down.
    pub fn sites(&self) -> impl DoubleEndedIterator<Item = SiteId> + use<> {
        self.sites.clone().into_iter()
    }

    /// Nothing else may be asked about a site that a peer has named until this holds.
    pub fn has_site(&self, site: SiteId) -> bool {
        self.owners.get(usize::from(site.0)).is_some_and(|owner| owner.rank.is_some())
    }

    pub fn rank(&self, site: SiteId) -> Rank {
        self.owners[usize::from(site.0)].rank.expect("only a site has a rank")
    }

    /// Whether `site` comes before `other` in the order.
    pub fn is_above(&self, site: SiteId, other: SiteId) -> bool {
        self.rank(site) < self.rank(other)
    }

    pub fn site_at(&self, rank: Rank) -> SiteId {
        self.sites[rank.index()]
    }

    /// The site that committed at `position`. It takes the whole position, because a rank means a site only at a tick.
    pub fn committer(&self, position: Position) -> SiteId {
        self.site_at(position.rank)
    }

    /// The same as a question, which may be asked of any position, also one that no site could have committed at.
    pub fn is_committer(&self, site: SiteId, position: Position) -> bool {
        position.rank == self.rank(site)
    }

    pub fn site_name(&self, site: SiteId) -> &str {
        &self.spec.sites[self.rank(site).index()].0
    }

    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.sites().find(|&site| self.site_name(site) == name)
    }

    pub fn nodes(&self, site: SiteId) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..self.spec.sites[self.rank(site).index()].1).map(move |member| NodeId { site, member })
    }

    pub fn node_name(&self, node: NodeId) -> String {
        format!("{}-{}", self.site_name(node.site), u16::from(node.member) + 1)
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        let site = self.site_named(name.rsplit_once('-')?.0)?;
        self.nodes(site).find(|&node| self.node_name(node) == name)
    }

    /// In the order of their names, which is SQL's key order.
    pub fn owners(&self) -> impl Iterator<Item = OwnerId> + use<> {
        self.owners_by_name.clone().into_iter()
    }

    pub fn owner_name(&self, owner: OwnerId) -> &str {
        &self.owners[usize::from(owner.0)].name
    }

    pub fn owner_named(&self, name: &str) -> Option<OwnerId> {
        let found = self.owners_by_name.binary_search_by(|&owner| self.owner_name(owner).cmp(name));
        found.ok().map(|index| self.owners_by_name[index])
    }

    /// A site, as the owner of its own rows.
    pub fn owner_of(&self, site: SiteId) -> OwnerId {
        OwnerId(site.0)
    }

    /// From the top of the order down.
    pub fn writers(&self, owner: OwnerId) -> &[SiteId] {
        &self.owners[usize::from(owner.0)].writers
    }

    /// The layout of the table with this name.
    pub fn layout(&self, table: &str) -> LayoutId {
        self.tables.get(table).copied().unwrap_or(LayoutId::PRIVATE)
    }

    /// The table that has this layout, if the cluster file names one.
    pub fn layout_name(&self, layout: LayoutId) -> Option<&str> {
        self.tables.iter().find(|(_, id)| **id == layout).map(|(name, _)| name.as_str())
    }

    pub fn holding(&self, site: SiteId, fragment: Fragment) -> Option<&Holding> {
        self.holdings[self.rank(site).index()].get(&(fragment.table.layout, fragment.owner))
    }

    /// All that `site` holds of users' tables, by layout and then by owner.
    pub fn holdings(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId, &Holding)> {
        let of_users = self.holdings[self.rank(site).index()].range((LayoutId::PRIVATE, OwnerId(0))..);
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
fn hold(
    sites: &[SiteId],
    writer_mode: Mode,
    writers: &BTreeSet<Rank>,
    copies: &BTreeSet<Rank>,
    reports: &BTreeSet<Rank>,
) -> Vec<(Rank, Holding)> {
    let in_graph = writers | copies;
    let holders = &in_graph | reports;
    let id = |rank: &Rank| sites[rank.index()];
    let holding = |rank: Rank| {
        let above = writers.range(..rank).map(id).collect();
        if writers.contains(&rank) {
            let eager_peers = in_graph.range(..rank).map(id).collect();
            let audience = holders.iter().filter(|&&holder| holder != rank).map(id).collect();
            return Holding { mode: writer_mode, marked_writers: above, eager_peers, audience };
        }
        let (mode, marked_writers) = match in_graph.contains(&rank) {
            false => (Mode::Report, writers.iter().map(id).collect()),
            true if writers.iter().any(|&writer| writer > rank) => (Mode::Eager, above),
            true => (Mode::Lazy, above),
        };
        Holding { mode, marked_writers, eager_peers: vec![], audience: vec![] }
    };
    holders.iter().map(|&rank| (rank, holding(rank))).collect()
}
