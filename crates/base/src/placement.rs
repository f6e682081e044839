//! Who writes and who holds each fragment, and which of those edges are lazy.

mod bequests;
mod changing;
mod cuts;
mod lineage;
mod losing;
mod retiring;
mod standby;

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::bequests::Bequest;
pub use self::changing::Stage;
pub use self::cuts::{Cut, Gathering, LastUpdates};
pub use self::lineage::Lineage;
pub use self::losing::{Heirs, Remains, Survivor};
pub use self::retiring::{Copies, EarlierTenures, Loss, PartSet, StreamEnd, Withheld};
use crate::{Fragment, Ids, LayoutId, NodeId, OwnerId, Position, Rank, SiteId, TableId};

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
    /// The home site of each table that is listed under `[home_copies]`.
    #[n(6)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub homes: Option<BTreeMap<String, String>>,
    /// Each retired site, with the site that writes its rows now. One that is still in `sites` is idle.
    #[cbor(n(7), default)]
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub heirs: BTreeMap<String, String>,
    /// From when a lost site is removed until the operator has accepted what is left of its rows.
    #[n(8)]
    #[serde(skip)]
    pub loss: Option<Loss>,
    /// The owners whose restored rows may have part of a transaction, until the operator has accepted them.
    #[n(9)]
    #[serde(skip)]
    pub restored_unaccepted: Option<BTreeSet<OwnerId>>,
    /// Those of any further sites that are retired together with the first. See [`Self::losses`].
    #[cbor(n(10), default)]
    #[serde(skip)]
    pub other_losses: Vec<Loss>,
    /// By owner, the site that is under `[standby]` for it.
    #[cbor(n(11), default)]
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub standbys: BTreeMap<String, String>,
    /// The report copies that standbys are due since a site was lost, and [do not hold yet](Placement::defer_standbys_copies).
    #[cbor(n(12), default)]
    #[serde(skip)]
    pub deferred: Copies,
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

/// A [`PlacementSpec`] in numbers, with every site's holdings worked out. While the placement is being changed, it is a
/// mixture of two: see [`Stage`].
#[derive(Clone, Debug)]
pub struct Placement {
    spec: PlacementSpec,
    lineage: Lineage,
    /// From the top of the order down. A site's place in this list is its *index*.
    sites: Vec<Site>,
    /// By id, with the default for one that is not in use.
    owners: Vec<Owner>,
    owners_by_name: Vec<OwnerId>,
    /// The tables that the file names.
    tables: BTreeMap<String, LayoutId>,
    /// The same by layout.
    layouts: BTreeMap<LayoutId, String>,
}

/// What one site holds, for all the tables of each layout.
type Holdings = BTreeMap<(LayoutId, OwnerId), Holding>;

#[derive(Clone, Debug)]
struct Site {
    id: SiteId,
    rank: Rank,
    node_count: u8,
    /// What its transactions go by.
    holdings: Holdings,
    change: changing::SiteChange,
}

#[derive(Clone, Debug, Default)]
struct Owner {
    name: String,
    /// `None` for a group, and for a site that has been removed.
    index: Option<usize>,
    /// The site itself or its heir, or the group's members from the top of the order down.
    writers: Vec<SiteId>,
    /// The writers, and then the sites that once were.
    authors: Vec<SiteId>,
    is_retired: bool,
}

/// Stands for a name that the placement does not have, as in a refusal that names a site whose joining has been undone.
const UNKNOWN_NAME: &str = "(removed)";

impl PlacementSpec {
    fn tables(&self) -> BTreeSet<String> {
        self.copies.keys().chain(self.report_copies.keys()).cloned().collect()
    }
}

impl Placement {
    /// The first placement of a cluster.
    ///
    /// # Panics
    /// If the spec names a site that it does not list, or gives two names one id. Checking a user's file is the
    /// planner's job.
    pub fn new(spec: PlacementSpec) -> Self {
        Self::with_lineage(spec, Lineage::default())
    }

    /// A placement that follows those of which `lineage` tells. It panics as [`Self::new`] does.
    pub fn with_lineage(mut spec: PlacementSpec, mut lineage: Lineage) -> Self {
        let tables = spec.tables();
        let names = spec.sites.iter().map(|(name, _)| name).chain(spec.groups.keys()).chain(spec.heirs.keys());
        spec.ids.assign(names, &tables);
        let tables: BTreeMap<_, _> =
            tables.iter().map(|name| (name.clone(), LayoutId(spec.ids.tables[name]))).collect();
        let named = tables.iter().filter(|(_, layout)| **layout > LayoutId::PRIVATE);
        let layouts: BTreeMap<_, _> = named.map(|(name, &layout)| (layout, name.clone())).collect();
        assert_eq!(layouts.len(), tables.len(), "each table has an id of its own");

        let ids: Vec<_> = spec.sites.iter().map(|(name, _)| SiteId(spec.ids.owners[name])).collect();
        let indexes: BTreeMap<&String, usize> = spec.sites.iter().map(|(name, _)| name).zip(0..).collect();
        let indexed =
            |names: Option<&BTreeSet<String>>| names.into_iter().flatten().map(|name| indexes[name]).collect();
        let mut writers_by_name: BTreeMap<&String, BTreeSet<usize>> =
            indexes.iter().map(|(&name, &index)| (name, [index].into())).collect();
        writers_by_name.extend(spec.groups.iter().map(|(name, members)| (name, indexed(Some(members)))));
        writers_by_name.extend(spec.heirs.iter().map(|(name, heir)| (name, [indexes[heir]].into())));

        let in_service = spec.sites.iter().filter(|(name, _)| !spec.heirs.contains_key(name));
        let everywhere: BTreeSet<String> = in_service.map(|(name, _)| name.clone()).collect();
        let (mut owners, mut owners_by_name) = (Vec::new(), Vec::new());
        let mut holdings = vec![Holdings::new(); ids.len()];
        for (&name, writers) in &writers_by_name {
            let (owner, index) = (OwnerId(spec.ids.owners[name]), indexes.get(name).copied());
            let is_retired = spec.heirs.contains_key(name);
            let is_sealed = |loss: &Loss| loss.ends.is_none() && loss.holders.contains_key(&(LayoutId::PRIVATE, owner));
            // An heir writes as the only member of a group would, since another site has written the rows before.
            let mode = match () {
                () if spec.losses().any(is_sealed) => Mode::Lazy,
                () if index.is_some() && !is_retired => Mode::Own,
                () => Mode::Group,
            };
            let mut place = |layout, copies, reports, standbys: Vec<&String>| {
                let mut reports: BTreeSet<_> = indexed(reports);
                reports.extend(standbys.into_iter().map(|name| indexes[name]));
                reports.retain(|&index| spec.deferred.get(&(layout, owner)).is_none_or(|it| !it.contains(&ids[index])));
                for (index, holding) in hold(&ids, mode, writers, &indexed(copies), &reports) {
                    holdings[index].insert((layout, owner), holding);
                }
            };
            let standby = Vec::from_iter(spec.standby_of(name));
            place(LayoutId::PRIVATE, None, None, standby.clone());
            if index.is_some() && !is_retired {
                place(LayoutId::REQUESTS, None, None, standby.clone());
            }
            // A group is no table's home. Its members hold this layout all the same, so that whichever layout a table
            // has, naming it or ceasing to never takes rows from their writers.
            place(LayoutId::HOME, None, Some(&everywhere).filter(|_| index.is_some() || is_retired), standby);
            for (table, &layout) in &tables {
                let [copies, reports] = [&spec.copies, &spec.report_copies].map(|copies| copies.get(table)?.get(name));
                place(layout, copies, reports, spec.standbys_holding(table, name).collect());
            }
            let slot = usize::from(owner.0);
            owners.resize_with(owners.len().max(slot + 1), Owner::default);
            assert!(owners[slot].writers.is_empty(), "each owner has an id of its own");
            let writers: Vec<_> = writers.iter().map(|&index| ids[index]).collect();
            let mut authors = lineage.authors(owner, &writers);
            authors.extend(is_retired.then_some(SiteId(owner.0)));
            owners[slot] = Owner { name: name.clone(), index, writers, authors, is_retired };
            owners_by_name.push(owner);
        }
        // A group's other members go on sending to a leftover, since their own copies may be replaced by it.
        for (key, sites) in spec.losses().filter(|loss| loss.ends.is_none()).flat_map(|loss| &loss.leftovers) {
            let members = ids.iter().zip(&mut holdings).filter(|(site, _)| spec.is_member(**site, key.1));
            for (member, holding) in members.filter_map(|(site, held)| Some((site, held.get_mut(key)?))) {
                let is_sent_to =
                    |site: &SiteId| site != member && sites.contains(site) || holding.audience.contains(site);
                holding.audience = ids.iter().copied().filter(is_sent_to).collect();
            }
        }
        hold_schema_and_requests(&spec, &ids, &owners, &mut holdings);

        let ranks = lineage.ranks_for(&ids);
        let site = |(index, holdings): (usize, _)| Site {
            id: ids[index],
            rank: ranks[index],
            node_count: spec.sites[index].1,
            holdings,
            change: changing::SiteChange::at_rest(&spec, ids[index]),
        };
        let sites = holdings.into_iter().enumerate().map(site).collect();
        Self { sites, owners, owners_by_name, tables, layouts, lineage, spec }
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// With an id for every name.
    pub fn spec(&self) -> &PlacementSpec {
        &self.spec
    }

    pub fn site_count(&self) -> usize {
        self.sites.len()
    }

    /// Every site, from the top of the order down.
    pub fn sites(&self) -> impl DoubleEndedIterator<Item = SiteId> + use<> {
        Vec::from_iter(self.sites.iter().map(|site| site.id)).into_iter()
    }

    /// Nothing else may be asked about a site that a peer has named until this holds.
    pub fn has_site(&self, site: SiteId) -> bool {
        self.owners.get(usize::from(site.0)).is_some_and(|owner| owner.index.is_some())
    }

    /// The site's place in the order, counted from 0.
    pub fn index(&self, site: SiteId) -> usize {
        self.owners[usize::from(site.0)].index.expect("only a site has a place in the order")
    }

    /// The rank that the site's positions have under this placement.
    pub fn rank(&self, site: SiteId) -> Rank {
        self.site(site).rank
    }

    /// Whether `site` comes before `other` in the order.
    pub fn is_above(&self, site: SiteId, other: SiteId) -> bool {
        self.index(site) < self.index(other)
    }

    pub fn site_at(&self, index: usize) -> SiteId {
        self.sites[index].id
    }

    /// The site that committed at `position`, under this placement or an earlier one.
    pub fn committer(&self, position: Position) -> SiteId {
        self.lineage.site_with(position.rank).expect("only a site commits")
    }

    /// The same as a question, which may be asked of any position, also one that no site could have committed at.
    pub fn is_committer(&self, site: SiteId, position: Position) -> bool {
        self.lineage.site_with(position.rank) == Some(site)
    }

    /// Whether any site, also one that has been retired, could have committed at `position`.
    pub fn has_committer(&self, position: Position) -> bool {
        self.lineage.site_with(position.rank).is_some()
    }

    pub fn site_name(&self, site: SiteId) -> &str {
        self.owner_name(self.owner_of(site))
    }

    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.sites().find(|&site| self.site_name(site) == name)
    }

    /// The same, but it may have been retired and removed.
    pub fn site_ever_named(&self, name: &str) -> Option<SiteId> {
        self.owner_named(name).map(|owner| SiteId(owner.0)).filter(|&site| self.has_site(site) || self.is_retired(site))
    }

    pub fn nodes(&self, site: SiteId) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..self.site(site).node_count).map(move |member| NodeId { site, member })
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
        self.owners
            .get(usize::from(owner.0))
            .filter(|owner| !owner.name.is_empty())
            .map_or(UNKNOWN_NAME, |owner| &owner.name)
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
        self.owners.get(usize::from(owner.0)).map_or(&[], |owner| &owner.writers)
    }

    /// Every site that may have written rows of `owner`: its writers, and then those that once were.
    pub fn authors(&self, owner: OwnerId) -> &[SiteId] {
        &self.owners[usize::from(owner.0)].authors
    }

    /// The layout of the table with this name.
    pub fn layout(&self, table: &str) -> LayoutId {
        self.tables.get(table).copied().unwrap_or(LayoutId::PRIVATE)
    }

    /// The layout for a new table that the file does not name, and that is to be placed like `like`.
    pub fn layout_for_new(&self, table: &str, like: LayoutId, serial: u32) -> LayoutId {
        let given = &self.spec.ids.tables;
        // A name that an earlier file had keeps its id, and no other table may have that.
        let earlier = given.get(table).map(|&id| LayoutId(id)).filter(|it| it.unless_named() == like);
        let own = Some(like.for_table(serial)).filter(|own| given.values().all(|&id| id != own.0));
        earlier.filter(|_| !self.tables.contains_key(table)).or(own).unwrap_or(like)
    }

    /// The home that the cluster file gives the table with this name.
    pub fn home_of(&self, table: &str) -> Option<&str> {
        self.spec.homes.as_ref()?.get(table).map(String::as_str)
    }

    /// Whether the cluster file lists owners for the table with this name.
    pub fn lists_owners_of(&self, table: &str) -> bool {
        self.tables.contains_key(table) && self.home_of(table).is_none()
    }

    /// The table that has this layout, if the cluster file names one.
    pub fn layout_name(&self, layout: LayoutId) -> Option<&str> {
        self.layouts.get(&layout).map(String::as_str)
    }

    pub fn holding(&self, site: SiteId, fragment: Fragment) -> Option<&Holding> {
        self.site(site).holdings.get(&self.key_of(fragment))
    }

    /// All that `site` holds of users' tables, by layout and then by owner. It leaves out [`LayoutId::HOME`], which
    /// matters only for the sites that have a [`Fragment::home_marker`].
    pub fn holdings(&self, site: SiteId) -> impl Iterator<Item = (LayoutId, OwnerId, &Holding)> {
        of_users(&self.site(site).holdings)
    }

    /// Whether `site` holds the same rows here as in `other`, however it holds them.
    pub fn holds_the_same(&self, other: &Self, site: SiteId) -> bool {
        // A layout that only one of the two names is held in the other like those that it does not name.
        let is_within = |one: &Self, other: &Self| {
            let layouts = BTreeSet::from_iter(other.layouts.keys().chain(&[LayoutId::PRIVATE, LayoutId::HOME]));
            let fragments = layouts.into_iter().flat_map(|&layout| {
                one.owners().map(move |owner| Fragment { table: TableId { layout, serial: 0 }, owner })
            });
            fragments.into_iter().all(|it| one.holding(site, it).is_some() == other.holding(site, it).is_some())
        };
        is_within(self, other) && is_within(other, self)
    }

    /// The sites with a lazy edge into `site`. Its clock follows their marks.
    pub fn upstream(&self, site: SiteId) -> BTreeSet<SiteId> {
        let in_graph = self.holdings(site).filter(|(_, _, holding)| holding.mode != Mode::Report);
        in_graph.flat_map(|(_, _, holding)| holding.marked_writers.iter().copied()).collect()
    }

    /// The sites that hold any user's rows that `site` writes. During a change, those of both placements.
    pub fn audience(&self, site: SiteId) -> BTreeSet<SiteId> {
        self.holdings_in_either(site).flat_map(|(_, _, holding)| holding.audience.iter().copied()).collect()
    }

    fn site(&self, site: SiteId) -> &Site {
        &self.sites[self.index(site)]
    }

    /// Where [`Holdings`] have `fragment`.
    pub fn key_of(&self, fragment: Fragment) -> (LayoutId, OwnerId) {
        self.listed(fragment.placed_as())
    }

    fn listed(&self, (layout, owner): (LayoutId, OwnerId)) -> (LayoutId, OwnerId) {
        let is_listed = layout <= LayoutId::PRIVATE || self.layouts.contains_key(&layout);
        (if is_listed { layout } else { layout.unless_named() }, owner)
    }
}

/// Adds what every site has.
fn hold_schema_and_requests(spec: &PlacementSpec, ids: &[SiteId], owners: &[Owner], holdings: &mut [Holdings]) {
    for (site, held) in ids.iter().zip(holdings) {
        let others: Vec<_> = ids.iter().copied().filter(|other| other != site).collect();
        let schema = Holding { mode: Mode::Group, marked_writers: vec![], eager_peers: vec![], audience: others };
        held.insert((LayoutId::SCHEMA, Fragment::SCHEMA.owner), schema);
        let requests = Holding { mode: Mode::Own, marked_writers: vec![], eager_peers: vec![], audience: vec![] };
        // An heir answers for the request ids of the sites whose rows it writes.
        let inherited = spec.heirs.keys().map(|name| OwnerId(spec.ids.owners[name]));
        for owner in inherited.filter(|owner| owners[usize::from(owner.0)].writers == [*site]) {
            held.insert((LayoutId::REQUESTS, owner), requests.clone());
        }
        held.entry((LayoutId::REQUESTS, OwnerId(site.0))).or_insert(requests);
    }
}

fn of_users(holdings: &Holdings) -> impl Iterator<Item = (LayoutId, OwnerId, &Holding)> {
    let of_users = holdings.range((LayoutId::PRIVATE, OwnerId(0))..).filter(|(key, _)| key.0 != LayoutId::HOME);
    of_users.map(|(&(layout, owner), holding)| (layout, owner, holding))
}

/// How each holder holds one fragment. An edge that points up the order is a backedge, unless it is to a report copy.
fn hold(
    sites: &[SiteId],
    writer_mode: Mode,
    writers: &BTreeSet<usize>,
    copies: &BTreeSet<usize>,
    reports: &BTreeSet<usize>,
) -> Vec<(usize, Holding)> {
    let in_graph = writers | copies;
    let holders = &in_graph | reports;
    let id = |&index: &usize| sites[index];
    let holding = |index: usize| {
        let above = writers.range(..index).map(id).collect();
        if writers.contains(&index) {
            let eager_peers = in_graph.range(..index).map(id).collect();
            let audience = holders.iter().filter(|&&holder| holder != index).map(id).collect();
            return Holding { mode: writer_mode, marked_writers: above, eager_peers, audience };
        }
        let (mode, marked_writers) = match in_graph.contains(&index) {
            false => (Mode::Report, writers.iter().map(id).collect()),
            true if writers.iter().any(|&writer| writer > index) => (Mode::Eager, above),
            true => (Mode::Lazy, above),
        };
        Holding { mode, marked_writers, eager_peers: vec![], audience: vec![] }
    };
    holders.iter().map(|&index| (index, holding(index))).collect()
}
