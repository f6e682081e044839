//! Turns the user's cluster file into the one that the nodes read, which has every address, a fixed order and the ids.
//!
//! Fixing the order spares each node the search, and keeps the data usable if a later planner would choose another.

use std::fmt::Display;
use std::net::IpAddr;

use anyhow::{bail, ensure};
use tidemark_base::PlacementSpec;
use tidemark_plan::{Address, Cluster, NodeAddresses, Nodes, Site, plan};
use tidemark_server::{DataFolder, Identity};

use crate::local::Folder;
use crate::local::ports::{Reservation, reserve};
use crate::output::note;
use crate::source::Source;

/// A cluster file that has been read and planned. Nothing has been written yet.
pub struct Wanted {
    name: String,
    cluster: Cluster,
    placement: PlacementSpec,
    is_order_fixed: bool,
}

impl Wanted {
    pub fn new(source: &Source) -> anyhow::Result<Self> {
        let mut cluster = source.cluster()?;
        let planned = plan(&cluster);
        planned.explanation.warnings.iter().for_each(|warning| note!("warning: {warning}"));
        let placement = planned.plan.placement.spec().clone();
        cluster.order = Some(placement.sites.iter().map(|(name, _)| name.clone()).collect());
        cluster.ids = placement.ids.clone();
        Ok(Self { name: source.name.clone(), cluster, placement, is_order_fixed: planned.explanation.is_order_fixed })
    }

    /// Ids are given once, when a cluster is made, so those that `old` has recorded stand.
    fn keep_ids_of(&mut self, old: &Cluster) {
        self.cluster.keep_ids_of(old);
        (self.placement.ids, self.placement.number) = (self.cluster.ids.clone(), self.cluster.placement_number);
    }

    /// `apply` keeps the order in force where it can, so the file that was applied must lead to that order here too.
    fn keep_order_of(&mut self, old: &Cluster) {
        if !self.is_order_fixed {
            self.cluster.order = None;
            self.cluster.order = Some(tidemark_plan::revised_order(&self.cluster, &plan(old).plan.placement));
            self.placement = plan(&self.cluster).plan.placement.spec().clone();
        }
    }

    /// With the order and the ids fixed.
    pub fn into_cluster(self) -> Cluster {
        self.cluster
    }

    /// Whether data that was made under `old` can still be used.
    pub fn has_placement_of(&self, old: &Cluster) -> bool {
        *plan(old).plan.placement.spec() == self.placement
    }

    /// Drops the addresses that the file lists.
    pub fn without_addresses(mut self) -> Self {
        self.cluster.sites.iter_mut().for_each(|site| site.nodes = Nodes::Count(site.nodes.count()));
        self
    }

    /// A site gets the addresses that the file lists, if they are on loopback; or else those that it had in this
    /// folder, if it `keeps_ports`; or else free ones.
    pub fn resolve(mut self, folder: &Folder, keeps_ports: bool) -> anyhow::Result<(Cluster, Reservation)> {
        let old = folder.has_cluster().then(|| Source::read(&folder.cluster_file())?.cluster()).transpose()?;
        if let Some(old) = &old {
            refuse_earlier_release(old, folder)?;
            self.keep_order_of(old);
            self.keep_ids_of(old);
            self.check_placement(old, folder)?;
        } else if !folder.nodes().exists() || self.cluster.id.is_none() {
            // Even from a copy of another folder's file, this is a new cluster.
            self.cluster.id = Some(new_cluster_id());
        }
        self.check_data_folders(folder, old.is_some())?;
        for site in &mut self.cluster.sites {
            if is_on_loopback(&site.nodes) {
                continue;
            }
            if let Nodes::Listed(_) = site.nodes {
                note!("note: {}'s addresses are not on loopback, so its nodes get other ones here.", site.name);
            }
            let kept = old.as_ref().filter(|_| keeps_ports).and_then(|old| old.site(&site.name));
            site.nodes = kept.map_or(Nodes::Count(site.nodes.count()), |kept| kept.nodes.clone());
        }
        let reservation = fill_in_ports(&mut self.cluster, folder)?;
        Ok((self.cluster, reservation))
    }

    /// The nodes would refuse too, but only after the folder's cluster file had been rewritten.
    fn check_data_folders(&self, folder: &Folder, is_id_recorded: bool) -> anyhow::Result<()> {
        let names =
            |site: &Site| Vec::from_iter((1..=site.nodes.count()).map(|number| format!("{}-{number}", site.name)));
        for node in self.cluster.sites.iter().flat_map(names) {
            let path = folder.nodes().join(&node);
            let identity = Identity { cluster: self.cluster.id.clone(), node, placement: self.placement.clone() };
            match DataFolder::check_identity(&path, &identity) {
                // Its node sets the data aside.
                Err(error) if error.is_foreign() && is_id_recorded => {}
                checked => checked?,
            }
        }
        Ok(())
    }

    fn check_placement(&self, old: &Cluster, folder: &Folder) -> anyhow::Result<()> {
        let old_plan = plan(old).plan;
        let (old, new) = (old_plan.placement.spec(), &self.placement);
        let sorted = |spec: &PlacementSpec| spec.sites.iter().cloned().collect::<std::collections::BTreeSet<_>>();
        let differences = [
            (sorted(old) != sorted(new), "sites or node counts"),
            (old.groups != new.groups, "groups"),
            (old.heirs != new.heirs, "retired sites"),
            (old.standbys != new.standbys, "standbys"),
            (old.copies != new.copies || old.report_copies != new.report_copies, "copies"),
            (old != new, "order of sites, which follows from the links, the load and the plan setting"),
        ];
        let Some((_, what)) = differences.iter().find(|(differs, _)| *differs) else { return Ok(()) };
        bail!(
            "the data in {folder} was made with a different placement: {} changes the {what}.\n\
             Resume it as it was with `{}`, and then change it with `{}`; or give another --dir.",
            self.name,
            folder.command("up"),
            folder.command(&format!("apply {}", self.name)),
        )
    }
}

pub fn new_cluster_id() -> String {
    hex::encode(rand::random::<[u8; 12]>())
}

/// A recorded cluster file without an id is from before the formats changed. The nodes would refuse its data too, but by
/// then the file would have been rewritten, and the release that can still read that data could not read the file.
pub fn refuse_earlier_release(recorded: &Cluster, folder: impl Display) -> anyhow::Result<()> {
    ensure!(
        recorded.id.is_some(),
        "{folder} was made by an earlier release, whose data this one cannot read. Nothing has been changed.\n\
         To keep the data, start the cluster with the release that made it and run its `tidemark backup`; then start a \
         new cluster in another folder with this release, and run `tidemark restore`."
    );
    Ok(())
}

/// The client ports come first, so that they are easy to tell.
pub fn fill_in_ports(cluster: &mut Cluster, folder: &Folder) -> anyhow::Result<Reservation> {
    let (mut count, mut listed) = (0, Vec::new());
    for site in &cluster.sites {
        match &site.nodes {
            Nodes::Count(nodes) => count += usize::from(*nodes),
            Nodes::Listed(nodes) => {
                listed.extend(nodes.iter().flat_map(NodeAddresses::all).map(|address| address.port))
            }
        }
    }
    let reservation = reserve(3 * count, &folder.cluster_file(), &listed)?;
    let address = |kind: usize, node: usize| Address::loopback(reservation.ports[kind * count + node]);
    let mut fresh = (0..count).map(|node| NodeAddresses {
        client: address(0, node),
        peer: address(1, node),
        admin: address(2, node),
    });
    for site in &mut cluster.sites {
        if let Nodes::Count(nodes) = site.nodes {
            site.nodes = Nodes::Listed(fresh.by_ref().take(nodes.into()).collect());
        }
    }
    Ok(reservation)
}

pub fn is_on_loopback(nodes: &Nodes) -> bool {
    matches!(nodes, Nodes::Listed(nodes) if nodes.iter().flat_map(NodeAddresses::all).all(is_loopback))
}

fn is_loopback(address: &Address) -> bool {
    address.host == "localhost" || address.host.parse().is_ok_and(|host: IpAddr| host.is_loopback())
}
