//! Keeps disk reads off the serial path.
//!
//! While the store is having to wait for its disk, each new transaction first runs on another thread, for nothing but
//! to bring its rows into the cache. Many such runs wait for the disk side by side. When the rows are in memory anyway
//! this would only be more work, so it is not done.

use std::collections::VecDeque;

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
    queue: VecDeque<(u64, Bytes)>,
    jobs: usize,
}

impl Warming {
    pub fn new(term: Term) -> Self {
        Self { term, queue: VecDeque::new(), jobs: 0 }
    }

    pub fn push(&mut self, id: TransactionId, program: Bytes) {
        self.queue.push_back((id.0, program));
    }

    pub fn clear(&mut self) {
        self.queue.clear();
    }

    pub fn note_finished(&mut self) {
        self.jobs -= 1;
    }

    pub fn start_jobs(&mut self, turn: &mut Turn) {
        while self.jobs < JOBS_MAX && !self.queue.is_empty() {
            self.jobs += 1;
            let programs = self.queue.drain(..self.queue.len().min(PROGRAMS_PER_JOB)).collect();
            let job = Job::Warming(WarmingJob { programs, view: turn.view.clone() });
            turn.outputs.push(Output::RunAside(AsideJob { term: self.term, job }));
        }
    }
}
