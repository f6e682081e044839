//! Keeps the writers of hot rows off the leader's thread too.
//!
//! Their runs ahead are out of date by the time that they end. So they are collected here, and made again in a
//! [chain](crate::run::ChainJob) on another thread. A chain starts from the rows that the last one has left, so it waits until the
//! leader has gone through that one. The hot rows are therefore dealt into *tracks*, and one track's chain runs while another's commits.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use tidemark_base::Moment;

use super::transaction::State;
use super::transactions::Transactions;
use super::waiting::TransactionId;
use crate::background::Job;
use crate::context::Context;
use crate::leader::pending::Pending;
use crate::run::{ChainJob, RunAhead};
use crate::{BackgroundJob, Term, View};

/// A chain has about as much work as the leader's thread may do in this many polls.
const POLLS_MAX: u64 = 2;
const TRACKS: usize = 4;
/// With fewer runs ahead than this in a window, second runs take little of the leader's thread, and a chain would only add a wait.
const RUNS_MIN: usize = 500;
const WINDOW: Duration = Duration::from_millis(50);

pub(in crate::leader) struct Chains {
    term: Term,
    tracks: [Track; TRACKS],
    /// When the present window began, and how many runs ahead have ended in it.
    window: (Moment, usize),
    pays_until: Moment,
}

#[derive(Default)]
struct Track {
    /// It may still have transactions that have since been refused.
    queue: VecDeque<(TransactionId, Box<RunAhead>)>,
    is_running: bool,
    /// The last transaction of the last chain.
    last: Option<TransactionId>,
}

impl Chains {
    pub fn new(term: Term) -> Self {
        Self { term, tracks: Default::default(), window: (Moment(0), 0), pays_until: Moment(0) }
    }

    /// How many are waiting for a chain.
    pub fn len(&self) -> usize {
        self.tracks.iter().map(|track| track.queue.len()).sum()
    }

    /// Keeps those of these first `runs` that write hot rows, and lets the others go on.
    pub fn sort(
        &mut self,
        now: Moment,
        runs: Vec<(u64, Box<RunAhead>)>,
        context: &Context,
        pending: &Pending,
        transactions: &mut Transactions,
    ) {
        runs.iter().for_each(|(_, ahead)| ahead.touch());
        let pays = self.pays(now, runs.len()) || context.tuning.limits.always_prefetches;
        for (id, mut ahead) in runs.into_iter().map(|(id, ahead)| (TransactionId(id), ahead)) {
            // Others may be waiting behind one that takes part in a queue.
            let can_wait = pays && transactions.get(id).is_some_and(|it| it.queueing.is_none());
            let hot_key = can_wait.then(|| ahead.find_hot_rows(&pending.rewritten, &*context.executor)).flatten();
            let track = hot_key.map(|key| &mut self.tracks[FxBuildHasher.hash_one(key) as usize % TRACKS]);
            // Where a track cannot keep up, the leader's thread takes the rest.
            let has_room = |track: &&mut Track| {
                let first = track.queue.front().map_or(&ahead, |(_, first)| first);
                !first.is_old(&pending.rewritten) && track.queue.len() < transactions.len()
            };
            match track.filter(has_room) {
                Some(track) => track.queue.push_back((id, ahead)),
                None => transactions.note_prefetched(id, ahead),
            }
        }
    }

    pub fn start_jobs(
        &mut self,
        view: &Arc<View>,
        pending: &Pending,
        transactions: &Transactions,
    ) -> impl Iterator<Item = BackgroundJob> {
        let is_queued = |id| transactions.get(id).is_some_and(|it| *it.state() == State::Queued);
        let term = self.term;
        self.tracks.iter_mut().enumerate().filter_map(move |(number, track)| {
            if track.queue.is_empty() || track.is_running || track.last.is_some_and(is_queued) {
                return None;
            }
            let (mut job, mut units) = (ChainJob::new(view.clone()), 0);
            while units < POLLS_MAX * view.context.tuning.limits.serial_units_max
                && let Some((id, ahead)) = track.queue.pop_front()
            {
                let Some(transaction) = transactions.get(id) else { continue };
                units += ahead.spent();
                job.push((id.0, transaction.program.clone()), ahead, &pending.overlay);
            }
            track.is_running = true;
            Some(BackgroundJob { term, job: Job::Chain(number, job) })
        })
    }

    pub fn finish(&mut self, track: usize, runs: Vec<(u64, Box<RunAhead>)>, transactions: &mut Transactions) {
        runs.iter().for_each(|(_, ahead)| ahead.touch());
        let track = &mut self.tracks[track];
        (track.is_running, track.last) = (false, runs.last().map(|(id, _)| TransactionId(*id)));
        runs.into_iter().for_each(|(id, ahead)| transactions.note_prefetched(TransactionId(id), ahead));
    }

    /// Counts so many more `runs`, and says whether they come fast enough for chains.
    fn pays(&mut self, now: Moment, runs: usize) -> bool {
        let (began, count) = if now.since(self.window.0) < WINDOW { self.window } else { (now, 0) };
        self.window = (began, count + runs);
        if count + runs >= RUNS_MIN {
            self.pays_until = now + 2 * WINDOW;
        }
        now < self.pays_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chains_are_made_only_while_runs_come_fast() {
        let (mut chains, mut now) = (Chains::new(Term::default()), Moment(0));
        for (runs_a_millisecond, expected) in [(5, false), (20, true), (5, false)] {
            let answers = Vec::from_iter((0..400).map(|_| {
                now = now + Duration::from_millis(1);
                chains.pays(now, runs_a_millisecond)
            }));
            assert!(answers[200..].iter().all(|&pays| pays == expected), "{runs_a_millisecond}");
        }
    }
}
