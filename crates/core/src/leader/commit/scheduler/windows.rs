//! Joins [windows](crate::leader::commit::windows) to the clock, and to the lines and leases on rows.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Lane, Moment, SiteId, Tick};
use tidemark_wire::promises::Sites;
use tidemark_wire::traffic::STRETCH_MAX;

use super::Scheduler;
use crate::context::Context;
use crate::leader::commit::environment::{Decision, Environment};
use crate::leader::commit::last_run::LastRun;
use crate::leader::commit::transaction::Transaction;
use crate::leader::commit::transactions::Transactions;
use crate::leader::commit::waiting::Blocker;
use crate::leader::commit::windows::{Entry, Opened, Opening, PATIENCE, Windows};
use crate::leader::time::lanes::phases::Phases;
use crate::site::Limit;
use crate::{LockerId, RowGrant};

/// A clock that is late stands for no late partner while so many other blocks wait for their windows.
const BYSTANDERS: usize = 16;

impl Scheduler {
    /// What becomes of a request for a window, if that is known without a run.
    pub(super) fn known_window_wait(&mut self, env: &Environment, it: &mut Transaction) -> Option<Decision> {
        let (opening, window) = self.opening(env, it).zip(it.window.as_ref())?;
        // One window after another has had no room for it, although its row was free.
        let is_left_again =
            window.is_gauge && window.is_left_behind && window.held_back_at.is_some_and(|stop| stop < opening.clock);
        if is_left_again {
            self.sampler.note_stretch_needed((env.pending.frontier.choice.stretch() + 1).min(STRETCH_MAX).into());
        }
        self.windows.known_wait(env.now, it, opening).map(Decision::Wait)
    }

    /// Whether it asks for rows for a block whose window has closed. That has mostly lost, and learns so without standing in line.
    pub(super) fn has_missed_window(&self, it: &Transaction) -> bool {
        it.may_have_lost && it.locker().is_some_and(|locker| !self.windows.has_pass(locker))
    }

    /// The COMMIT of `locker` has come.
    pub(super) fn note_end_of_block(&mut self, env: &Environment, locker: LockerId) {
        if let Some((stop, queued)) = self.windows.note_commit(env.now, locker) {
            // Longer phases would only bring larger bursts, in which it would queue for longer.
            let span = env.time.since(stop).saturating_sub(queued + self.windows.overrun.usual());
            self.sampler.note_stretch_needed(Phases::stretch_for(&self.context, span));
        }
    }

    /// Partners no longer stop where the turns are that have been given, so their marks would come late. Requests for windows have
    /// read nothing, and take new turns. No block that is caught in the change says how long a phase must be.
    pub(super) fn follow_moved_stops(&mut self, env: &Environment) {
        let clock = env.pending.frontier.clock(Lane::Late);
        self.windows.distrust_stops_before(env.time + 2 * self.late.phases.length());
        let moved = self.transactions.iter().filter(|(_, it)| it.window.is_some() && it.turn > Some(clock));
        for id in Vec::from_iter(moved.map(|(id, _)| id)) {
            let it = self.transactions.get_mut(id).expect("it was just listed");
            let stop = it.turn.expect("it has a turn");
            self.late.turns.leave(&mut it.turn);
            self.transactions.waiting.wake_one(id, Blocker::LateClock(stop));
        }
    }

    /// Says whether a request that stands at its turn, and lacks only marks, has just been excused from waiting for those.
    pub(super) fn gives_head_start(&mut self, env: &Environment, it: &mut Transaction) -> bool {
        let (frontier, at) = (&env.pending.frontier, env.pending.frontier.next_position(Lane::Late));
        let Some(window) = &mut it.window else { return false };
        // Its last run has left out what it must wait for.
        if window.head_start.take_if(|(stop, _)| *stop != at.tick).is_some() {
            it.last_run = LastRun::default();
        }
        let limits = || it.last_run.reads.limits(&self.context, frontier, at, Lane::Late);
        if it.turn != Some(at.tick) || window.head_start.is_some() || !limits().all(|limit| limit.is_late_mark()) {
            return false;
        }
        let partners: Sites = limits().map(|limit| limit.writer).collect();
        let Some((link, last)) = partners.iter().map(|&site| (env.contacts.time_to_ask(site), site)).max() else {
            return false;
        };
        // An earlier stop is not recent enough for it in any case.
        if it.began + link <= at.tick {
            window.first_stop.get_or_insert(at.tick);
        }
        if !self.windows.may_go_ahead(it.origin.member, window) {
            return false;
        }
        let has_start = self.windows.is_time_to_start(env.now, window, last, (at.tick + link).since(env.time));
        if has_start {
            (window.head_start, it.last_run) = (Some((at.tick, partners)), LastRun::default());
        }
        has_start
    }

    /// Opens the windows of the blocks that have begun ahead of their marks, if those have come.
    pub(super) fn follow_marks(&mut self, env: &mut Environment) {
        let until = env.now + self.context.tuning.leases.pass_lease_max;
        let waiting = &mut self.transactions.waiting;
        for Opened { locker, member, rows } in self.windows.open(env.now, |site| has_mark(env, site), waiting) {
            env.pending.cadence.hurry_for(member);
            let has_rows = rows.is_empty()
                || self.row_queues.take_if_free(locker, &rows, until, waiting)
                    && self.leases.protect(env.now, &env.pending.frontier, locker, rows, until);
            if !has_rows {
                self.row_queues.leave(locker, waiting);
            }
        }
    }

    /// What one must wait for whose run could commit.
    pub(super) fn window_blocker(&mut self, env: &Environment, it: &mut Transaction) -> Option<Blocker> {
        let opening = self.opening(env, it)?;
        self.windows.blocker(env.now, it, opening)
    }

    /// With one lane there are no windows, and the block only learns the position.
    pub(super) fn give_pass(&mut self, env: &Environment, it: &Transaction) -> Option<Box<RowGrant>> {
        let (opening, window) = self.opening(env, it).zip(it.window.as_ref())?;
        let (locker, rows, waiting) = (window.locker, &window.rows, &mut self.transactions.waiting);
        let until = env.now + self.context.tuning.leases.pass_lease_max;
        let awaited: Sites = awaited_marks(env, it).collect();
        let is_ahead = !awaited.is_empty();
        let has_rows = rows.is_empty()
            || !self.windows.has_pass_for(rows)
                && !self.windows.is_hot(rows)
                && self.row_queues.take_if_free(locker, rows, until, waiting)
                && (is_ahead || self.leases.protect(env.now, &env.pending.frontier, locker, rows.clone(), until));
        if !has_rows {
            self.row_queues.leave(locker, waiting);
        }
        self.windows.give_pass(env.now, it.origin.member, window, Entry { opening, has_rows, awaited }, waiting);
        Some(Box::new(RowGrant { deferred: if has_rows { Vec::new() } else { rows.clone() }, is_ahead }))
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

    /// How things stand for `it`, if it asks for a window.
    fn opening(&self, env: &Environment, it: &Transaction) -> Option<Opening> {
        let (late, clock) = (it.window.as_ref().and(env.clocks.late.as_ref())?, env.pending.frontier.clock(Lane::Late));
        let link = awaited_marks(env, it).map(|site| env.contacts.time_to_ask(site)).max();
        let furthest = it.waited_for.iter().map(|&site| env.contacts.time_to_ask(site)).max().unwrap_or_default();
        let overrun = self.windows.overrun.planned();
        // Other sites may hold the clock's target back, which must not make the window last for ever.
        let hold_left = self.leases.overdue_for(env.now, clock).map_or(Duration::MAX, |it| overrun.saturating_sub(it));
        Some(Opening {
            clock,
            opens_in: link.map_or(Duration::ZERO, |link| (clock + link).since(env.time)),
            closes_in: late.time_until_late_by(overrun, clock).min(hold_left),
            longest: (late.phases.length() + self.windows.overrun.usual()).saturating_sub(furthest),
        })
    }
}

/// Whether the clock should rather leave the stop of `it` than be late for the next. A site that waited for each late mark would
/// be late for all its own partners, and they for theirs. But a link that outlasts the `phase` would never give a block its turn.
/// And a partner with a hot row is always a little late, so a block misses only one turn while its own site `has_time`. But it misses any number
/// while it `is_holding_up` a crowd.
pub(super) fn can_miss_turn(
    context: &Context,
    windows: &Windows,
    (now, has_time, is_holding_up): (Moment, bool, bool),
    it: &Transaction,
    phase: Duration,
) -> bool {
    let is_near = |limit: Limit| context.plan.round_trip(context.site, limit.writer) / 2 < phase;
    let has_patience = now.since(it.received) < PATIENCE;
    let can_wait = match &it.window {
        Some(_) if is_holding_up => true,
        // Its row has enough to do, and would most likely have no room for it.
        Some(window) if window.is_left_behind && windows.is_hot(&window.rows) => true,
        Some(window) => has_patience && !(has_time && window.first_stop.is_some_and(|stop| Some(stop) < it.turn)),
        None => has_patience && it.confirmed.is_some(),
    };
    can_wait && it.limit.is_none_or(is_near)
}

/// Whether a crowd of blocks is waiting for the clock to leave `stop`, and has nothing to do with the partners that are late for it.
pub(super) fn has_crowd_of_bystanders(transactions: &Transactions, stop: Tick) -> bool {
    let all = || transactions.iter().map(|(_, it)| it);
    let late: BTreeSet<_> = all().filter(|it| it.turn == Some(stop)).filter_map(|it| Some(it.limit?.writer)).collect();
    let is_bystander = |it: &&Transaction| it.window.is_some() && it.waited_for.iter().all(|site| !late.contains(site));
    all().filter(is_bystander).nth(BYSTANDERS - 1).is_some()
}

/// The partners whose marks a request for a window has gone ahead of, and that have yet to come.
fn awaited_marks<'a>(env: &'a Environment, it: &'a Transaction) -> impl Iterator<Item = SiteId> {
    let partners = it.window.iter().flat_map(|window| window.ahead_of(env.pending.frontier.clock(Lane::Late)));
    partners.copied().filter(|&site| !has_mark(env, site))
}

fn has_mark(env: &Environment, site: SiteId) -> bool {
    env.pending.frontier.promises(site).marks.late >= env.pending.frontier.clock(Lane::Late)
}
