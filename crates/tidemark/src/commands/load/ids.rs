//! Moves a sequence past the ids that a file gives, where nothing else would keep a later INSERT from repeating one.
//!
//! That is so in a table whose owner is outside its key: the row that has the id may be at another site.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::Context;
use tidemark_harness::{Endpoints, Topology, Writer};
use tidemark_sql::literal;

/// The range of the ids in a file, as far as that has been read.
pub struct GivenIds {
    pub field: usize,
    /// As SQL, with its schema.
    sequence: String,
    lowest: AtomicI64,
    highest: AtomicI64,
}

impl GivenIds {
    pub fn new(field: usize, sequence: String) -> Self {
        Self { field, sequence, lowest: i64::MAX.into(), highest: i64::MIN.into() }
    }

    /// No sequence gives what is not an integer, but a `numeric` one may be written as `7.0`.
    pub fn note(&self, id: &[u8]) {
        if let Some(id) = str::from_utf8(id.trim_ascii()).ok().and_then(|id| id.split('.').next()?.parse().ok()) {
            self.lowest.fetch_min(id, Relaxed);
            self.highest.fetch_max(id, Relaxed);
        }
    }

    /// Only a site knows its own counter, so each is asked. One that is past the ids already does nothing.
    pub async fn pass(&self, endpoints: &Endpoints, topology: &Topology) -> anyhow::Result<()> {
        let (lowest, highest, name) = (self.lowest.load(Relaxed), self.highest.load(Relaxed), literal(&self.sequence));
        let statement = format!(
            "SELECT setval({name}, CASE WHEN seqincrement > 0 THEN {highest} ELSE {lowest} END) FROM pg_sequence \
             WHERE seqrelid = {name}::regclass AND EXISTS (SELECT 1 FROM tidemark.sequence_blocks WHERE sequence_name = {name} \
             AND CASE WHEN seqincrement > 0 THEN first_value <= {highest} ELSE first_value >= {lowest} END)"
        );
        let others = topology.sites.iter().filter(|site| !topology.admin_sites.contains(site));
        for site in topology.admin_sites.iter().chain(others).filter(|_| lowest <= highest) {
            let moved = Writer::new(endpoints.direct(site)?, 0).read(&statement).await;
            moved.with_context(|| format!("cannot move {} past the file's ids at {site}", self.sequence))?;
        }
        Ok(())
    }
}
