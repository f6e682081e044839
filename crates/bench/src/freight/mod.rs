//! The freight workload (`workloads/freight`), for any cluster file of its shape.

pub mod invariants;
pub mod network;
pub mod plans;
pub mod rows;
pub mod stepwise;
pub mod transactions;

use serde::{Deserialize, Serialize};
use tidemark_harness::Topology;

pub const SCHEMA: &str = include_str!("../../../../workloads/freight/schema.sql");
/// The cluster files that can be named without a path. The first is the default.
pub const CLUSTERS: [(&str, &str); 4] = [
    ("cluster", include_str!("../../../../workloads/freight/cluster.toml")),
    ("acyclic", include_str!("../../../../workloads/freight/acyclic.toml")),
    ("mutual", include_str!("../../../../workloads/freight/mutual.toml")),
    ("dense", include_str!("../../../../workloads/freight/dense.toml")),
];

const VOYAGES: i64 = 2_000;
const POOL_KINDS: i64 = 8;
const POOL_SIZE: i64 = 1_000_000;
/// One slot in this many starts out sold.
const SOLD_EVERY: i64 = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct Freight {
    pub topology: Topology,
    /// The slots of voyage 1, less one.
    top_capacity: i64,
}

impl Freight {
    /// Sizes the voyages so that all ports together own about `records` slots and bookings.
    pub fn new(topology: Topology, records: u64) -> Self {
        let slots = records as f64 / topology.sites.len() as f64 / (1.0 + 1.0 / SOLD_EVERY as f64);
        let harmonic: f64 = (1..=VOYAGES).map(|voyage| 1.0 / voyage as f64).sum();
        Self { topology, top_capacity: (slots / harmonic) as i64 }
    }

    /// The bookings that each port is loaded with.
    pub fn initial_bookings(&self) -> i64 {
        (1..=VOYAGES).map(|voyage| self.capacity(voyage) / SOLD_EVERY).sum()
    }

    /// A voyage's size follows its popularity, so that none sells out early.
    fn capacity(&self, voyage: i64) -> i64 {
        self.top_capacity / voyage + 1
    }

    /// The ports that this one's bookings call at: those whose plans it holds, or else itself.
    fn partners(&self, site: &str) -> Vec<String> {
        let held = self.topology.copies_at(site, "berth_plans").filter(|copies| !copies.report);
        let owners: Vec<_> = held.map(|copies| copies.owner.clone()).collect();
        if owners.is_empty() { vec![site.to_owned()] } else { owners }
    }
}

#[cfg(test)]
fn standard(records: u64) -> Freight {
    Freight::new(Topology::parse(CLUSTERS[0].1).unwrap(), records)
}
