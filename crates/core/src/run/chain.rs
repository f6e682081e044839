//! Runs ahead that write the same hot rows, made again one after another, each on what the last one would leave.
//!
//! What a run is told of such a row is only a *guess*. The leader keeps the run only if it finds the same value and `_version` there when
//! the run's turn comes, and only for tables whose [positions no run depends on](tidemark_base::Executor::ignores_positions_in). So nothing
//! here bears on safety: after a wrong guess the leader runs that transaction itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Moment, Position};

use super::{Overlay, RunAhead};
use crate::{DiskError, Version, View};

pub(crate) struct ChainJob {
    view: Arc<View>,
    runs: Vec<(u64, Bytes, Box<RunAhead>)>,
    /// The hot rows as they stand, unless only the store knows that.
    rows: BTreeMap<Bytes, Option<Version>>,
}

impl ChainJob {
    pub fn new(view: Arc<View>) -> Self {
        Self { view, runs: Vec::new(), rows: BTreeMap::new() }
    }

    pub fn push(&mut self, (id, program): (u64, Bytes), mut ahead: Box<RunAhead>, overlay: &Overlay) {
        for key in ahead.hot_keys.drain(..) {
            self.rows.entry(key).or_insert_with_key(|key| overlay.get(key, Position::MAX));
        }
        self.runs.push((id, program, ahead));
    }

    pub fn run(mut self, now: Moment) -> Result<Vec<(u64, Box<RunAhead>)>, DiskError> {
        for (key, version) in self.rows.iter_mut().filter(|(_, version)| version.is_none()) {
            *version = self.view.store.get(key, Position::MAX)?;
        }
        let run = |(id, program, first): (u64, Bytes, Box<RunAhead>)| {
            let (basis, mut memo) = first.into_reads();
            // A new row's `_version` depends on the deletions in all of its fragment, so no guess is of a missing row.
            memo.guess(|key| self.rows.get(key)?.clone().filter(|version| version.value.is_some()));
            let next = RunAhead::make(&self.view, now, &program, basis, memo)?;
            for (key, number, value) in next.writes() {
                if let Some(Some(version)) = self.rows.get_mut(key) {
                    (version.number, version.value) = (number, value.cloned());
                }
            }
            Ok((id, next))
        };
        self.runs.into_iter().map(run).collect()
    }
}
