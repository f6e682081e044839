//! What a set of [`Faults`] means for one node's links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::{Rng, RngExt};
use tidemark_base::{NodeId, Placement, SiteId};

use crate::Faults;
use crate::config::Config;

const DELAY_MS_MAX: u64 = 3_600_000;

/// The default injects nothing.
#[derive(Default)]
pub struct LinkFaults {
    site: SiteId,
    /// By the site sent to.
    delays: BTreeMap<SiteId, Duration>,
    jitter: Duration,
    cut_to: BTreeSet<NodeId>,
    cut_from: BTreeSet<NodeId>,
}

impl LinkFaults {
    pub fn new(faults: &Faults, config: &Config) -> anyhow::Result<Self> {
        let (placement, node) = (&config.plan.placement, config.node);
        ensure!((0.0..=DELAY_MS_MAX as f64).contains(&faults.jitter_ms), "the jitter must be from 0 to an hour");
        let mut slow = Duration::ZERO;
        for (name, &extra_ms) in &faults.slow_ms {
            ensure!(extra_ms <= DELAY_MS_MAX, "a site can be slowed by an hour at most");
            if placement.site_named(name).with_context(|| format!("there is no site {name}"))? == node.site {
                slow = Duration::from_millis(extra_ms);
            }
        }
        let delay = |site| match site == node.site {
            true => Duration::ZERO,
            false if faults.no_link_delays => slow,
            false => slow + config.plan.round_trip(node.site, site) / 2,
        };
        let mut links = Self {
            site: node.site,
            delays: placement.sites().map(|site| (site, delay(site))).collect(),
            jitter: Duration::from_secs_f64(faults.jitter_ms / 1000.0),
            ..Self::default()
        };
        for cut in &faults.cuts {
            let (from, to) = (nodes_named(&cut.from, placement)?, nodes_named(&cut.to, placement)?);
            if from.contains(&node) {
                links.cut_to.extend(&to);
            }
            if to.contains(&node) {
                links.cut_from.extend(&from);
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

    pub fn cuts_to(&self, peer: NodeId) -> bool {
        self.cut_to.contains(&peer)
    }

    pub fn cuts_from(&self, peer: NodeId) -> bool {
        self.cut_from.contains(&peer)
    }
}

fn nodes_named(names: &BTreeSet<String>, placement: &Placement) -> anyhow::Result<BTreeSet<NodeId>> {
    let mut nodes = BTreeSet::new();
    for name in names {
        match placement.site_named(name) {
            Some(site) => nodes.extend(placement.nodes(site)),
            None => nodes.extend([placement.node_named(name).with_context(|| format!("no node or site is {name}"))?]),
        }
    }
    Ok(nodes)
}
