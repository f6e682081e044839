//! Keeps the writers of hot rows off the leader's thread too.
//!
//! Their runs ahead are out of date by the time that they end. So they are collected here, and made again in a
//! [chain](crate::run::ChainJob) on another thread. Each chain starts from the rows that the last one has left, so there is one at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use super::transaction::State;
use super::transactions::Transactions;
use super::waiting::TransactionId;
use crate::background::Job;
use crate::context::Context;
use crate::leader::pending::Pending;
use crate::run::{ChainJob, RunAhead};
use crate::{BackgroundJob, Term, View};

/// A chain has about as much work as the leader's thread may do in this many polls.
const POLLS_MAX: u64 = 4;

pub(in crate::leader) struct Chains {
    term: Term,
    /// It may still have transactions that have since been refused.
    queue: VecDeque<(TransactionId, Box<RunAhead>)>,
    is_running: bool,
    /// The last transaction of the last chain.
    last: Option<TransactionId>,
}

impl Chains {
    pub fn new(term: Term) -> Self {
        Self { term, queue: VecDeque::new(), is_running: false, last: None }
    }

    /// How many are waiting for a chain.
    pub fn len(&self) -> usize {
        self.queue.len()
    }

    /// Keeps those of these first `runs` that write hot rows, and lets the others go on.
    pub fn sort(
        &mut self,
        runs: Vec<(u64, Box<RunAhead>)>,
        context: &Context,
        pending: &Pending,
        transactions: &mut Transactions,
    ) {
        for (id, mut ahead) in runs.into_iter().map(|(id, ahead)| (TransactionId(id), ahead)) {
            // Others may be waiting behind one that takes part in a queue.
            let can_wait = transactions.get(id).is_some_and(|it| it.queueing.is_none());
            // Where the chains' thread cannot keep up, the leader's takes the rest.
            let is_behind = self.queue.front().map_or(&ahead, |(_, first)| first).is_old(&pending.rewritten);
            let has_room = !is_behind && self.queue.len() < transactions.len();
            match can_wait && has_room && ahead.finds_hot_rows(&pending.rewritten, &*context.executor) {
                true => self.queue.push_back((id, ahead)),
                false => transactions.note_prefetched(id, ahead),
            }
        }
    }

    pub fn start_job(
        &mut self,
        view: &Arc<View>,
        pending: &Pending,
        transactions: &Transactions,
    ) -> Option<BackgroundJob> {
        let is_queued = |id| transactions.get(id).is_some_and(|it| *it.state() == State::Queued);
        if self.queue.is_empty() || self.is_running || self.last.is_some_and(is_queued) {
            return None;
        }
        let (mut job, mut units) = (ChainJob::new(view.clone()), 0);
        while units < POLLS_MAX * view.context.tuning.limits.serial_units_max
            && let Some((id, ahead)) = self.queue.pop_front()
        {
            let Some(transaction) = transactions.get(id) else { continue };
            units += ahead.spent();
            job.push((id.0, transaction.program.clone()), ahead, &pending.overlay);
        }
        self.is_running = true;
        Some(BackgroundJob { term: self.term, job: Job::Chain(job) })
    }

    pub fn finish(&mut self, runs: Vec<(u64, Box<RunAhead>)>, transactions: &mut Transactions) {
        (self.is_running, self.last) = (false, runs.last().map(|(id, _)| TransactionId(*id)));
        runs.into_iter().for_each(|(id, ahead)| transactions.note_prefetched(TransactionId(id), ahead));
    }
}
