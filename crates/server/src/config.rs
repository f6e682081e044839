//! All that a node is told before it starts, read and checked without changing anything.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tidemark_base::{NodeId, Plan};
use tidemark_plan::{Cluster, NodeAddresses, Nodes, Site};

use crate::core_share::Neighbourhood;
use crate::directory::Directory;
use crate::keyring::Keyring;
use crate::listeners::{UNENCRYPTED, is_loopback};
use crate::lost_members::LostMembers;
use crate::memory::MemoryBudget;
use crate::{Certificates, NodeArguments, NodeSecrets};

pub struct Config {
    /// From the cluster file, with every node's addresses. The cluster may have gone on to another since.
    pub plan: Arc<Plan>,
    pub file: Cluster,
    pub cluster_id: Option<String>,
    pub node: NodeId,
    pub directory: Arc<Directory>,
    pub secrets: Arc<Keyring>,
    pub memory: MemoryBudget,
    pub tls: Option<Arc<Certificates>>,
    pub lost_members: LostMembers,
    /// Where it listens, if it has been told so apart from the cluster file.
    pub listen: Option<NodeAddresses>,
}

impl Config {
    pub fn read(arguments: &NodeArguments) -> anyhow::Result<Self> {
        let path = arguments.cluster.display();
        let text = std::fs::read_to_string(&arguments.cluster).with_context(|| format!("cannot read {path}"))?;
        let cluster = Cluster::parse(&text).with_context(|| path.to_string())?;
        let plan = Arc::new(tidemark_plan::plan(&cluster).plan);
        let placement = &plan.placement;
        let named = |name: &str| {
            let node = placement.node_named(name);
            node.with_context(|| format!("{path} has no node {name}; a name is a site's, a dash and a number from 1"))
        };
        let site = arguments.name.rsplit_once('-').map_or("", |(site, _)| site);
        if let Some(heir) = cluster.heirs.get(site) {
            bail!("{site} has been retired, and can never rejoin the cluster; {heir} has its rows");
        }
        let node = named(&arguments.name)?;
        let mut lost_members = Vec::new();
        for name in &arguments.lost_members {
            let lost = named(name)?;
            ensure!(lost.site == node.site && lost != node, "--lost-member {name} must be another node of this site");
            lost_members.push(lost);
        }
        if let Some(Site { name, .. }) = cluster.sites.iter().find(|site| matches!(site.nodes, Nodes::Count(_))) {
            bail!("{path}: site {name} gives a number of nodes; list their addresses instead, or use `tidemark up`");
        }
        let directory = Arc::new(Directory::new(plan.clone(), node));
        let secrets = Keyring::new(arguments.secrets.clone(), NodeSecrets::load(&arguments.secrets)?).into();
        let tls = arguments.tls.as_ref().map(|folder| Certificates::load(folder, &arguments.name).map(Arc::new));
        let memory = MemoryBudget::from_mib(arguments.memory_mib);
        Ok(Self {
            cluster_id: cluster.id.clone(),
            file: cluster,
            node,
            directory,
            secrets,
            memory,
            tls: tls.transpose()?,
            lost_members: LostMembers::new(&arguments.data_dir, placement, node, &lost_members),
            listen: arguments.listen.as_ref().map(|it| it.in_place_of(&plan.addresses[&node])),
            plan,
        })
    }

    pub fn name_of(&self, node: NodeId) -> String {
        self.directory.peer(node).map_or_else(|| self.plan.placement.node_name(node), |peer| peer.name)
    }

    /// Where it listens.
    pub fn own_addresses(&self) -> &NodeAddresses {
        self.listen.as_ref().unwrap_or(&self.plan.addresses[&self.node])
    }

    /// Behind NAT one address may stand for many machines, so a node that listens elsewhere takes its own for unshared.
    fn shares_machine_with(&self, node: NodeId) -> bool {
        let host_of = |node| self.plan.addresses.get(&node).map(|it| &it.peer.host);
        node == self.node || self.listen.is_none() && host_of(node) == host_of(self.node)
    }

    /// Whether other nodes hold this node's data too.
    pub fn is_replicated(&self) -> bool {
        self.plan.placement.nodes(self.node.site).len() > 1
    }

    pub fn neighbourhood(&self) -> Neighbourhood {
        let (placement, is_here) = (&self.plan.placement, |node| self.shares_machine_with(node));
        let sites = self.file.sites.iter().filter_map(|site| Some((placement.site_named(&site.name)?, site.load)));
        let (here, loads): (Vec<_>, _) = sites.filter(|&(site, _)| placement.nodes(site).any(is_here)).unzip();
        Neighbourhood { loads, own: here.iter().position(|&site| site == self.node.site).unwrap_or_default() }
    }

    /// This node's share of the cores. Threads beyond it would only wake each other.
    pub fn client_threads_default(&self) -> usize {
        let nodes_here = self.plan.addresses.keys().filter(|&&node| self.shares_machine_with(node)).count();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (cores / nodes_here).clamp(1, 8)
    }
}

/// For a node without TLS. That it listens on loopback says nothing of where it would call.
pub fn check_peers_are_local(plan: &Plan) -> anyhow::Result<()> {
    for (&node, NodeAddresses { peer, .. }) in &plan.addresses {
        ensure!(is_loopback(peer), "cannot call {} at {peer}: {UNENCRYPTED}", plan.placement.node_name(node));
    }
    Ok(())
}

#[cfg(test)]
impl Config {
    /// Node `name` of two sites 100 ms apart, A and B, with two nodes each. It knows no addresses.
    pub fn example(name: &str) -> Self {
        use std::time::Duration;

        let spec = tidemark_base::PlacementSpec {
            sites: vec![("A".into(), 2), ("B".into(), 2)],
            groups: [("BOTH".into(), ["A".into(), "B".into()].into())].into(),
            ..Default::default()
        };
        let (near, far) = (Duration::ZERO, Duration::from_millis(100));
        let plan = Plan {
            addresses: Default::default(),
            placement: tidemark_base::Placement::new(spec),
            round_trips: vec![vec![near, far], vec![far, near]],
            relays: Default::default(),
            lags: vec![near; 2],
            stops: Vec::new(),
            settings: Default::default(),
        };
        let (node, plan) = (plan.placement.node_named(name).unwrap(), Arc::new(plan));
        let secrets =
            crate::Secrets { node_secret: "shared by the example".into(), ..crate::Secrets::generate() }.for_node();
        Self {
            directory: Arc::new(Directory::new(plan.clone(), node)),
            plan,
            file: Cluster::default(),
            cluster_id: None,
            node,
            secrets: Keyring::new(Default::default(), secrets).into(),
            memory: MemoryBudget::from_mib(1024),
            tls: None,
            lost_members: LostMembers::default(),
            listen: None,
        }
    }
}
