//! Runs that are too long for the node's own thread. [`crate::leader`] decides when their results may count.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::Moment;

use crate::run::{Discipline, Overlay, Ran, ReadIndex, Run};
use crate::site::Frontier;
use crate::{Budget, DiskError, Term, View};

/// A run that is too long for the node's own thread.
pub struct AsideJob {
    pub(crate) name: (Term, u64),
    pub(crate) program: Bytes,
    pub(crate) view: Arc<View>,
    pub(crate) frontier: Frontier,
    /// With the overlay, it has the site to itself and runs at the next position. Without, it runs optimistically.
    pub(crate) overlay: Option<Overlay>,
    pub(crate) deadline: Moment,
    pub(crate) is_cancelled: Arc<AtomicBool>,
}

pub struct AsideResult {
    pub(crate) name: (Term, u64),
    pub(crate) ran: Result<Box<(Ran, ReadIndex)>, DiskError>,
    pub(crate) took: Duration,
}

impl AsideJob {
    /// Runs it to its end or its deadline. `clock` gives the time on the clock that drives the node.
    pub fn run(self, clock: &dyn Fn() -> Moment) -> AsideResult {
        let began = clock();
        let interrupted = || self.is_cancelled.load(Ordering::Relaxed) || clock() >= self.deadline;
        // No run is ten times quicker than its units say, so this only matters where the clock stands still.
        let units = (self.deadline.since(began).as_micros() as u64).saturating_mul(100);
        let discipline = if self.overlay.is_some() { Discipline::Serial } else { Discipline::Optimistic };
        let budget = Budget { units, interrupted: &interrupted };
        let run = Run::new(&self.view, &self.frontier, self.overlay.as_ref(), discipline, began, budget);
        let ran = run.execute(&self.program).map(|ran| {
            let index = ReadIndex::new(&ran.reads);
            Box::new((ran, index))
        });
        AsideResult { name: self.name, ran, took: clock().since(began) }
    }
}
