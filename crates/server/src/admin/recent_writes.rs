//! What became of the last few seconds' writes at this node. A site can refuse most of them while all its nodes and links look well.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_front::Traffic;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecentWrites {
    pub committed: u64,
    pub refused: u64,
    /// By SQLSTATE. These count the refusals of reads too.
    pub refusals: BTreeMap<String, u64>,
    /// By the site that they named.
    pub blamed: BTreeMap<String, u64>,
}

/// One for each second, the oldest first.
#[derive(Default)]
pub(super) struct Readings(Mutex<VecDeque<RecentWrites>>);

impl RecentWrites {
    pub const SECONDS: usize = 3;

    fn since_start(traffic: Traffic) -> Self {
        let mut blamed = BTreeMap::new();
        for blame in traffic.blame.into_iter().filter(|blame| blame.count > 0) {
            *blamed.entry(blame.site).or_default() += blame.count;
        }
        let (committed, refused) = (traffic.writes.committed(), traffic.writes.refused);
        Self { committed, refused, refusals: traffic.refusals.into_iter().collect(), blamed }
    }
}

impl Readings {
    /// Never returns.
    pub async fn keep(&self, read: impl Fn() -> Traffic) {
        loop {
            self.push(RecentWrites::since_start(read()));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub fn recent(&self) -> RecentWrites {
        let readings = self.0.lock();
        let Some((first, last)) = readings.front().zip(readings.back()) else { return RecentWrites::default() };
        let growth = |first: &BTreeMap<String, u64>, last: &BTreeMap<String, u64>| {
            let grown =
                last.iter().map(|(name, count)| (name.clone(), count.saturating_sub(*first.get(name).unwrap_or(&0))));
            grown.filter(|(_, count)| *count > 0).collect()
        };
        RecentWrites {
            committed: last.committed - first.committed,
            refused: last.refused - first.refused,
            refusals: growth(&first.refusals, &last.refusals),
            blamed: growth(&first.blamed, &last.blamed),
        }
    }

    fn push(&self, reading: RecentWrites) {
        let mut readings = self.0.lock();
        if readings.len() > RecentWrites::SECONDS {
            readings.pop_front();
        }
        readings.push_back(reading);
    }
}
