//! The queue of long transactions that lack memory.
//!
//! A role's transactions get memory in the order of their arrival. Once one has been turned away, the later ones get none until it has
//! had its run. They still run, since most need too little to count.
//!
//! One keeps its memory while it waits for another site. If that wait is in vain, those in the queue have sat through it too. So if one of
//! them then has the same wait, it gets only what is left of its time. A slow site therefore holds the queue up once, and not once for each.

use std::time::Duration;

use tidemark_base::{Moment, Workload};

use super::standing::{Awaited, Lack, Standing};
use super::{Long, LongRuns, Stage};
use crate::leader::commit::transactions::Transactions;
use crate::leader::commit::waiting::TransactionId;

impl LongRuns {
    /// Whether the transaction must leave the memory to an older one.
    pub(super) fn is_behind_another(&self, now: Moment, id: TransactionId) -> bool {
        let sender = self.transactions[&id].sender;
        let is_of_role = |long: &Long| long.sender.map(|it| it.role) == sender.map(|it| it.role);
        let is_next = |long: &Long| match long.memory.lack {
            // Its run may never end, so it has only a head start.
            Some((Lack::PoolWasFull, _)) if long.is_running() => {
                now.since(long.started_at) < long.time_spent + self.context.tuning.limits.exclusive_time_max
            }
            // The same goes for a run that crowded it out. Others may use what that leaves.
            Some((Lack::PoolWasFull, at)) => {
                self.running.iter().all(|run| run.sender != long.sender || run.since >= at)
            }
            _ => false,
        };
        // Waiting helps nobody if the memory is with others than this queue.
        let is_of_use = || {
            let has_memory = |long: &Long| is_of_role(long) && (long.is_running() || long.keeps_result());
            self.transactions.values().any(has_memory)
                || self.context.memory_of(sender, Workload::Write).is_mostly_free()
        };
        let mut older = self.turned_away.range(..id).map(|older| &self.transactions[older]);
        older.any(|long| is_of_role(long) && is_next(long)) && is_of_use()
    }

    /// Notes what each is waiting for, and takes from its time what it has already spent behind the same wait.
    pub fn note_waits(&mut self, now: Moment, transactions: &mut Transactions) {
        for (&id, long) in self.transactions.iter_mut().filter(|(_, long)| long.keeps_result()) {
            let it = transactions.get_mut(id).expect("a long run is forgotten with its transaction");
            let Some(awaited) = Awaited::by(it) else { continue };
            let Standing { wait, sat_through, .. } = &mut long.memory;
            for (_, time, _) in sat_through.extract_if(.., |(earlier, ..)| *earlier == awaited) {
                it.shorten_deadline(time);
            }
            let since = wait.take().filter(|(earlier, ..)| *earlier == awaited).map_or(now, |(_, since, _)| since);
            *wait = Some((awaited, since, now));
        }
    }

    /// The transaction is being refused, so its last wait was in vain.
    pub fn note_refusal(&mut self, id: TransactionId) {
        let Some((awaited, since, until)) = self.transactions.get_mut(&id).and_then(|it| it.memory.wait.take()) else {
            return;
        };
        for Standing { lack, sat_through, .. } in self.transactions.values_mut().map(|long| &mut long.memory) {
            let Some((_, queued_at)) = *lack else { continue };
            let earlier = sat_through.extract_if(.., |(earlier, ..)| *earlier == awaited).next();
            let (time, counted_until) = earlier.map_or((Duration::ZERO, queued_at), |(_, time, until)| (time, until));
            sat_through.push((awaited.clone(), time + until.since(since.max(counted_until)), until.max(counted_until)));
        }
    }
}

impl Long {
    fn is_running(&self) -> bool {
        self.abandon_at.is_some()
    }

    fn keeps_result(&self) -> bool {
        matches!(self.stage, Stage::Prepared(Some(_), _))
    }
}
