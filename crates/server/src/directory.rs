//! Who the other nodes are, and where. That begins as the cluster file says, and then follows the changes of placement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tidemark_base::{Address, Format, Formats, NodeId, Plan, PlanSpec, SiteId, Warrant, Warrants};
use tidemark_core::Keepsake;

pub struct Directory {
    node: NodeId,
    configured: Arc<Plan>,
    known: RwLock<Known>,
}

struct Known {
    format: Format,
    plan: Arc<Plan>,
    /// Nobody is ever removed, since a connection may outlast the plan that it was made under.
    peers: BTreeMap<NodeId, Peer>,
    /// The number of the placement that their addresses are from.
    number: u32,
    /// Where nodes say that they listen, each with the number of the placement in its own file.
    announced: BTreeMap<NodeId, (u32, Address)>,
    /// The sites that have said that this one has been removed.
    tellers: BTreeSet<SiteId>,
    warrants: Warrants,
    /// As of the last time that each site was dialed.
    keepsakes: BTreeMap<SiteId, Keepsake>,
}

#[derive(Clone)]
pub struct Peer {
    pub name: String,
    pub site_name: String,
    pub address: Option<Address>,
    pub round_trip: Duration,
}

impl Directory {
    pub fn new(configured: Arc<Plan>, node: NodeId) -> Self {
        let known = RwLock::new(Known {
            format: Formats::KNOWN.oldest,
            plan: configured.clone(),
            peers: BTreeMap::new(),
            number: 0,
            announced: BTreeMap::new(),
            tellers: BTreeSet::new(),
            warrants: Warrants::new(),
            keepsakes: BTreeMap::new(),
        });
        let directory = Self { node, configured, known };
        directory.follow(&directory.configured, None);
        directory
    }

    /// The core now goes by `plan`. `aim` is what its last change leads to. Addresses come from that or from the cluster
    /// file, whichever is the later, so that an operator can always correct one by restarting with a new file.
    pub fn follow(&self, plan: &Arc<Plan>, aim: Option<&PlanSpec>) {
        let is_file_later = aim.is_none_or(|aim| aim.placement.number <= self.configured.placement.spec().number);
        let (placement, mut known) = (&plan.placement, self.known.write());
        for node in placement.sites().flat_map(|site| placement.nodes(site)) {
            let in_file = self.configured.addresses.get(&node).filter(|_| is_file_later);
            let peer = Peer {
                name: placement.node_name(node),
                site_name: placement.site_name(node.site).into(),
                address: in_file.or(plan.addresses.get(&node)).map(|addresses| addresses.peer.clone()),
                round_trip: plan.round_trip(self.node.site, node.site),
            };
            known.peers.insert(node, peer);
        }
        known.number = placement.spec().number.max(self.configured.placement.spec().number);
        known.plan = plan.clone();
    }

    /// `peer` has proved who it is, and listens at `address` by a file of placement `number`. A node with an empty disk and an
    /// old file has no other way to find its site's moved nodes, since the later plans are in the snapshot that it must fetch.
    pub fn note_announced(&self, peer: NodeId, number: u32, address: Address) {
        if peer.site == self.node.site {
            self.known.write().announced.insert(peer, (number, address));
        }
    }

    /// The one that the core goes by.
    pub fn plan(&self) -> Arc<Plan> {
        self.known.read().plan.clone()
    }

    /// What a peer's program must know.
    pub fn format(&self) -> Format {
        self.known.read().format
    }

    pub fn raise_format(&self, format: Format) {
        let mut known = self.known.write();
        known.format = known.format.max(format);
    }

    /// Those that have been retired and removed, by the plan that the core goes by.
    pub fn removed_sites(&self) -> Vec<SiteId> {
        let placement = &self.plan().placement;
        placement.owners().map(|owner| SiteId(owner.0)).filter(|&site| placement.is_removed(site)).collect()
    }

    pub fn keep_warrants(&self, warrants: &Warrants) {
        self.known.write().warrants.clone_from(warrants);
    }

    /// `site` must be among the [removed ones](Self::removed_sites).
    pub fn warrant_for(&self, site: SiteId) -> Option<Warrant> {
        let known = self.known.read();
        known.warrants.get(known.plan.placement.site_name(site)).copied()
    }

    pub fn note_keepsake(&self, site: SiteId, keepsake: Keepsake) {
        self.known.write().keepsakes.insert(site, keepsake);
    }

    pub fn keepsake_of(&self, site: SiteId) -> Option<Keepsake> {
        self.known.read().keepsakes.get(&site).copied()
    }

    /// Notes that `teller` says that this site has been removed, and shows no warrant.
    /// An admin site's word is enough. The only admin site can be retired
    /// only by one that it does not know as such, so it takes the word of most of the cluster's sites. No single one is that.
    pub fn believes_removal(&self, teller: SiteId) -> bool {
        let (plan, own, mut known) = (self.plan(), self.node.site, self.known.write());
        known.tellers.insert(teller);
        let others = || plan.placement.sites().filter(|&site| site != own);
        let is_majority =
            2 * others().filter(|site| known.tellers.contains(site)).count() > plan.placement.site_count();
        plan.may_administer(teller) || is_majority && !others().any(|site| plan.may_administer(site))
    }

    pub fn peer(&self, node: NodeId) -> Option<Peer> {
        let known = self.known.read();
        let mut peer = known.peers.get(&node)?.clone();
        if let Some((_, address)) = known.announced.get(&node).filter(|(number, _)| *number > known.number) {
            peer.address = Some(address.clone());
        }
        Some(peer)
    }

    /// This node too.
    pub fn peers(&self) -> BTreeMap<NodeId, Peer> {
        self.known.read().peers.clone()
    }
}
