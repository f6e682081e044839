//! Keeps disk reads off the serial path.
//!
//! While the store is having to wait for its disk, each new transaction first runs on another thread, for nothing but
//! to bring its rows into the cache. Many such runs wait for the disk side by side. When the rows are in memory anyway
//! this would only be more work, so it is not done.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::scheduler::Turn;
use super::waiting::TransactionId;
use crate::aside::{Job, WarmingJob};
use crate::{AsideJob, Output, Term};

const JOBS_MAX: usize = 32;
/// Those in one job wait for each other's reads.
const PROGRAMS_PER_JOB: usize = 4;

pub(super) struct Warming {
    term: Term,
    queue: BTreeMap<u64, Bytes>,
    jobs: usize,
}

impl Warming {
    pub fn new(term: Term) -> Self {
        Self { term, queue: BTreeMap::new(), jobs: 0 }
    }

    pub fn push(&mut self, id: TransactionId, program: Bytes) {
        self.queue.insert(id.0, program);
    }

    /// Otherwise a disk that fell behind would go on warming for those that have ended, and never catch up.
    pub fn forget(&mut self, id: TransactionId) {
        self.queue.remove(&id.0);
    }

    pub fn note_finished(&mut self) {
        self.jobs -= 1;
    }

    pub fn start_jobs(&mut self, turn: &mut Turn) {
        while self.jobs < JOBS_MAX && !self.queue.is_empty() {
            self.jobs += 1;
            let programs = std::iter::from_fn(|| self.queue.pop_first()).take(PROGRAMS_PER_JOB).collect();
            let job = Job::Warming(WarmingJob { programs, view: turn.view.clone() });
            turn.outputs.push(Output::RunAside(AsideJob { term: self.term, job }));
        }
    }
}
