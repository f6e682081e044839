//! Keeps disk reads, and most of the execution, off the serial path.
//!
//! While the store is having to wait for its disk, or the leader's thread is busy with runs, each new transaction first runs on
//! another thread. Many such runs wait for the disk side by side, and the leader's thread keeps [what holds](crate::run::RunAhead)
//! of each. At other times this would only be more work and more wake-ups, so it is not done.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_base::Moment;

use super::waiting::TransactionId;
use crate::background::{Job, PrefetchJob};
use crate::leader::pending::Pending;
use crate::{BackgroundJob, Term, View};

const JOBS_MAX: usize = 32;
/// Those in one job wait for each other's reads.
const PROGRAMS_PER_JOB: usize = 4;
/// While no read waits for the disk, larger jobs spare the leader's thread the cost of waking others.
const PROGRAMS_PER_QUICK_JOB: usize = 16;
/// If the other threads keep up, fewer than this many transactions wait for a job, and no job takes this long.
const WAITING_USUAL: usize = 8;
const JOB_TIME_USUAL: Duration = Duration::from_millis(40);

pub(in crate::leader) struct Prefetch {
    term: Term,
    queue: BTreeMap<u64, Bytes>,
    /// When as many jobs as are still out were begun.
    jobs: VecDeque<Moment>,
}

impl Prefetch {
    pub fn new(term: Term) -> Self {
        Self { term, queue: BTreeMap::new(), jobs: VecDeque::new() }
    }

    /// How many are waiting for a thread.
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    pub fn keeps_up(&self, now: Moment) -> bool {
        self.len() < WAITING_USUAL && self.jobs.front().is_none_or(|&began| now.since(began) < JOB_TIME_USUAL)
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.queue.is_empty()
    }

    pub fn push(&mut self, id: TransactionId, program: Bytes) {
        self.queue.insert(id.0, program);
    }

    /// Otherwise a disk that fell behind would go on prefetching for those that have ended, and never catch up.
    pub fn forget(&mut self, id: TransactionId) {
        self.queue.remove(&id.0);
    }

    pub fn note_finished(&mut self) {
        self.jobs.pop_front();
    }

    pub fn start_jobs(
        &mut self,
        now: Moment,
        view: &Arc<View>,
        pending: &mut Pending,
    ) -> impl Iterator<Item = BackgroundJob> {
        let is_slow = !self.queue.is_empty() && view.store.is_waiting_for_disk();
        let count = if is_slow { PROGRAMS_PER_JOB } else { PROGRAMS_PER_QUICK_JOB };
        std::iter::from_fn(move || {
            (self.jobs.len() < JOBS_MAX && !self.queue.is_empty()).then(|| {
                self.jobs.push_back(now);
                let programs = std::iter::from_fn(|| self.queue.pop_first()).take(count).collect();
                let basis = pending.rewritten.begin_run(pending.next_index());
                BackgroundJob {
                    term: self.term,
                    job: Job::Prefetch(PrefetchJob { programs, view: view.clone(), basis }),
                }
            })
        })
    }
}
