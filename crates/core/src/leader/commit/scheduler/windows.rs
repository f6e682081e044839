//! Joins [windows](crate::leader::commit::windows) to the clock, and to the lines and leases on rows.

use std::time::Duration;

use tidemark_base::{Lane, SiteId};

use super::Scheduler;
use crate::RowGrant;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::waiting::Blocker;

impl Scheduler {
    /// What becomes of a request for a window, if that is known without a run.
    pub(super) fn known_window_wait(&self, env: &Environment, it: &mut Transaction) -> Option<Decision> {
        let time_left = self.window_left(env, it)?;
        self.windows.known_wait(env.now, it, env.pending.frontier.clock(Lane::Late), time_left)
    }

    /// What one must wait for whose run could commit.
    pub(super) fn window_blocker(&self, env: &Environment, it: &mut Transaction) -> Option<Blocker> {
        let time_left = self.window_left(env, it)?;
        self.windows.blocker(it, env.pending.frontier.clock(Lane::Late), time_left)
    }

    /// With one lane there are no windows, and the block only learns the position.
    pub(super) fn give_pass(&mut self, env: &Environment, it: &Transaction) -> Option<Box<RowGrant>> {
        let window = it.window.as_ref().filter(|_| env.clocks.late.is_some())?;
        let (locker, rows, waiting) = (window.locker, &window.rows, &mut self.transactions.waiting);
        let until = env.now + self.context.tuning.leases.pass_lease_max;
        let has_rows = rows.is_empty()
            || !self.windows.has_pass_for(rows)
                && self.row_queues.take_if_free(locker, rows, until, waiting)
                && self.leases.protect(env.now, &env.pending.frontier, locker, rows.clone(), until);
        if !has_rows {
            self.row_queues.leave(locker, waiting);
        }
        self.windows.give_pass(env.now, it.origin.member, window, has_rows, waiting);
        Some(Box::new(RowGrant { deferred: if has_rows { Vec::new() } else { rows.clone() } }))
    }

    /// Counts a commit, and returns the other sites that it waited for. A block that had a window did that before it began.
    pub(super) fn count_commit(&mut self, env: &Environment, it: &mut Transaction) -> Vec<SiteId> {
        for (fragment, _) in it.confirmed.take().iter().flat_map(|it| it.iter()) {
            let writers = self.context.holding(fragment).map(|_| self.context.placement().writers(fragment.owner));
            writers.into_iter().flatten().for_each(|&writer| it.note_waited_for(writer));
        }
        let is_in_window = matches!(it.queueing, Some(crate::Queueing::Leave(locker)) if self.windows.has_pass(locker));
        self.tally.count(env.now, self.context.site, env.clocks.late.is_some(), is_in_window, it)
    }

    /// How long the clock may yet stay where it is, if `it` asks for a window.
    fn window_left(&self, env: &Environment, it: &Transaction) -> Option<Duration> {
        let (late, clock) = (it.window.as_ref().and(env.clocks.late.as_ref())?, env.pending.frontier.clock(Lane::Late));
        Some(late.time_to_next_stop(clock) + self.leases.overdue_hold_left(env.now, clock))
    }
}
