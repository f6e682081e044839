//! The queue of long transactions that lack memory.
//!
//! A role's transactions get memory in the order of their arrival. Once one has been turned away, the later ones get none until it has
//! had its run. They still run, since most need too little to count.
//!
//! One keeps its memory while it waits for another site. If that wait is in vain, those in the queue have sat through it too. So if one of
//! them then has the same wait, it gets only what is left of its time. A slow site therefore holds the queue up once, and not once for each.
//!
//! While the queue stands for such a wait, each later transaction gets one run with the memory that is left. If it fits and needs no other
//! site, it *passes*, and soon gives that memory back. Otherwise it keeps its place.

use std::time::Duration;

use tidemark_base::{Lane, Moment, Workload};

use super::standing::{Awaited, Lack, Precedence, Standing};
use super::{Long, LongRuns, Stage};
use crate::context::Context;
use crate::leader::commit::needs::Needs;
use crate::leader::commit::transactions::Transactions;
use crate::leader::commit::waiting::TransactionId;
use crate::run::Ran;
use crate::site::Frontier;

impl LongRuns {
    pub(super) fn precedence(&self, now: Moment, id: TransactionId) -> Precedence {
        if !self.is_behind_another(now, id) {
            return Precedence::InTurn;
        }
        let Long { sender, memory, .. } = &self.transactions[&id];
        let of_role =
            || self.transactions.values().filter(|long| long.sender.map(|it| it.role) == sender.map(|it| it.role));
        // Its first run shows whether it needs any.
        let may_pass = memory.lack.is_some()
            && !memory.has_passed_in_vain
            && of_role().any(|long| long.keeps_result() && long.memory.waits_in_turn())
            && !of_role().any(Long::is_running)
            && !self.context.memory_of(*sender, Workload::Write).is_mostly_free();
        if may_pass { Precedence::Passes } else { Precedence::GivesWay }
    }

    /// Whether the run would have to wait for an eager peer, or for a copy.
    pub(super) fn needs_another_site(context: &Context, frontier: &Frontier, lane: Lane, ran: &Ran) -> bool {
        !Needs::of(context, ran.writes.keys(), ran.ranges()).peers.is_empty()
            || ran.schema_change.is_some()
            || ran.reads.row_limit(context, frontier, frontier.next_position(lane)).is_some()
    }

    /// Whether an older transaction is next to get memory.
    fn is_behind_another(&self, now: Moment, id: TransactionId) -> bool {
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
