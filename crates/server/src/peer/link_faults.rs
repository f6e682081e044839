//! What a set of [`Faults`] means for one node's links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use rand::{Rng, RngExt};
use tidemark_base::{NodeId, SiteId};

use crate::Faults;
use crate::config::Config;
use crate::directory::Peer;

const DELAY_MS_MAX: u64 = 3_600_000;

/// The default injects nothing.
#[derive(Default)]
pub struct LinkFaults {
    site: SiteId,
    /// By the site sent to.
    delays: BTreeMap<SiteId, Duration>,
    jitter: Duration,
    /// By the site whose line it is.
    thin_kbit: BTreeMap<SiteId, u64>,
    handshake_ms: BTreeMap<SiteId, u64>,
    cut_to: BTreeSet<NodeId>,
    cut_from: BTreeSet<NodeId>,
    /// Senders and receivers between which no detour gets through either.
    cut_detours: Vec<(BTreeSet<NodeId>, BTreeSet<NodeId>)>,
}

impl LinkFaults {
    /// A name that is nobody's is passed over. It may be that of a site that is about to join, or that never did.
    pub fn new(faults: &Faults, config: &Config) -> anyhow::Result<Self> {
        let (peers, node) = (config.directory.peers(), config.node);
        ensure!((0.0..=DELAY_MS_MAX as f64).contains(&faults.jitter_ms), "the jitter must be from 0 to an hour");
        ensure!(faults.slow_ms.values().all(|&ms| ms <= DELAY_MS_MAX), "a site can be slowed by an hour at most");
        ensure!(faults.thin_kbit.values().all(|&kbit| kbit > 0), "a thin line must carry something");
        let by_id = |by_name: &BTreeMap<String, u64>| {
            peers.iter().filter_map(|(node, peer)| Some((node.site, *by_name.get(&peer.site_name)?))).collect()
        };
        let slow = Duration::from_millis(faults.slow_ms.get(&peers[&node].site_name).copied().unwrap_or(0));
        let delay = |site, peer: &Peer| match site == node.site {
            true => Duration::ZERO,
            false if faults.no_link_delays => slow,
            false => slow + peer.round_trip / 2,
        };
        let mut links = Self {
            site: node.site,
            delays: peers.iter().map(|(other, peer)| (other.site, delay(other.site, peer))).collect(),
            jitter: Duration::from_secs_f64(faults.jitter_ms / 1000.0),
            thin_kbit: by_id(&faults.thin_kbit),
            handshake_ms: by_id(&faults.handshake_ms),
            ..Self::default()
        };
        let nodes_named = |names: &BTreeSet<String>| -> BTreeSet<NodeId> {
            let named = peers.iter().filter(|(_, peer)| names.contains(&peer.name) || names.contains(&peer.site_name));
            named.map(|(&node, _)| node).collect()
        };
        for cut in &faults.cuts {
            let (from, to) = (nodes_named(&cut.from), nodes_named(&cut.to));
            if from.contains(&node) {
                links.cut_to.extend(&to);
            }
            if to.contains(&node) {
                links.cut_from.extend(&from);
            }
            if cut.no_detours {
                links.cut_detours.push((from, to));
            }
        }
        Ok(links)
    }

    pub fn delay(&self, to: NodeId) -> Duration {
        self.delays.get(&to.site).copied().unwrap_or_default()
    }

    pub fn jitter(&self, to: NodeId, random: &mut impl Rng) -> Duration {
        match self.jitter.is_zero() || to.site == self.site {
            true => Duration::ZERO,
            false => self.jitter.mul_f64(random.random()),
        }
    }

    /// The site with the thinnest line on the way to a node, and what that carries in kilobits a second.
    pub fn thin_line(&self, to: NodeId) -> Option<(SiteId, u64)> {
        self.at_ends(&self.thin_kbit, to).min_by_key(|(_, kbit)| *kbit)
    }

    pub fn handshake_delay(&self, to: NodeId) -> Duration {
        Duration::from_millis(self.at_ends(&self.handshake_ms, to).map(|(_, ms)| ms).max().unwrap_or(0))
    }

    fn at_ends(&self, by_site: &BTreeMap<SiteId, u64>, to: NodeId) -> impl Iterator<Item = (SiteId, u64)> {
        let ends = [self.site, to.site].into_iter().filter(move |_| to.site != self.site);
        ends.filter_map(|site| Some((site, *by_site.get(&site)?)))
    }

    pub fn cuts_to(&self, peer: NodeId) -> bool {
        self.cut_to.contains(&peer)
    }

    pub fn cuts_detour(&self, (from, to): (NodeId, NodeId)) -> bool {
        self.cut_detours.iter().any(|(senders, receivers)| senders.contains(&from) && receivers.contains(&to))
    }

    pub fn cuts_from(&self, peer: NodeId) -> bool {
        self.cut_from.contains(&peer)
    }
}
