//! Runs a site's transactions one at a time, each to its end.
//!
//! A run that met an incomplete copy, or lacks a fence, has no effect. Its transaction is set aside and run again when
//! what it was waiting for has happened, or refused when that cannot happen in time. One that has its fences waits
//! only for sites lower in the order, so nothing deadlocks.
//!
//! This file takes transactions in and wakes them. [`judging`] runs one, [`refusals`] ends those that cannot succeed,
//! [`at_tides`] says when the clock must wait for them, and [`parties`] deals with `FOR UPDATE`.

mod at_tides;
mod judging;
mod last_run;
mod parties;
mod refusals;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Moment, Position, SiteId, Tick};

use self::last_run::LastRun;
use super::ahead::Ahead;
use super::clock::Clock;
use super::contacts::Contacts;
use super::fences::{Claim, Fences};
use super::long::LongRuns;
use super::overload::Overload;
use super::places::Places;
use super::sender::Sender;
use super::strain::Strain;
use super::waiting::{Blocker, TransactionId, Waiting};
use super::warming::Warming;
use crate::aside::LongResult;
use crate::context::Context;
use crate::message::{Forwarded, Origin};
use crate::site::{Event, Limit};
use crate::stream::{Notice, Sites};
use crate::{DiskError, Outcome, Output, Queueing, Status, Term, View};

pub(super) struct Scheduler {
    context: Arc<Context>,
    next_id: u64,
    transactions: BTreeMap<TransactionId, Transaction>,
    /// Those that have not run yet.
    fresh: VecDeque<TransactionId>,
    waiting: Waiting,
    fences: Fences,
    long: LongRuns,
    warming: Warming,
    overload: Overload,
    /// How many of the transactions do not count toward overload, as of the last sweep.
    parked: usize,
    places: Places,
    /// The work done in this poll. The log must be served between bursts.
    spent: u64,
    runs: u32,
    sweep_at: Moment,
    /// While the clock is at a tide: the first transaction that came after it got there.
    tide_latecomers: Option<TransactionId>,
    /// How often a transaction has met a fence since the last tide.
    fenced_count: usize,
    is_pressed: bool,
    schema_changes: Vec<Position>,
}

/// The rest of the leader, as the scheduler needs it for one call.
pub(super) struct Turn<'a> {
    pub now: Moment,
    pub time: Tick,
    /// The next tide.
    pub tide: Tick,
    pub view: &'a Arc<View>,
    pub is_congested: bool,
    pub is_disk_full: bool,
    pub ahead: &'a mut Ahead,
    pub contacts: &'a mut Contacts,
    pub strain: &'a mut Strain,
    pub clock: &'a Clock,
    pub sender: &'a Sender,
    pub outputs: &'a mut Vec<Output>,
}

pub(super) struct Transaction {
    origin: Origin,
    pub program: Bytes,
    /// It must run after this.
    floor: Position,
    began: Tick,
    arrived: Moment,
    pub deadline: Moment,
    /// Whether the deadline is the client's own, which bounds computing as well as waiting.
    pub has_timeout: bool,
    is_bulk: bool,
    queueing: Option<Queueing>,
    claim: Claim,
    last_run: LastRun,
    /// The peers that its last run needed: a guess at what the next will.
    peers: Sites,
    blocker: Option<Blocker>,
    /// The incomplete copy that it is waiting for, if that is what it is waiting for.
    limit: Option<Limit>,
    waited_for: Vec<SiteId>,
}

/// What a look at a transaction comes to.
enum Decision {
    Wait(Blocker),
    End(Outcome),
}

impl Scheduler {
    pub fn new(context: Arc<Context>, term: Term) -> Self {
        Self {
            long: LongRuns::new(context.clone(), term),
            places: Places::new(context.clone()),
            fences: Fences::new(context.clone(), term),
            overload: Overload::new(&context.tuning),
            context,
            next_id: 0,
            transactions: BTreeMap::new(),
            fresh: VecDeque::new(),
            waiting: Waiting::default(),
            warming: Warming::new(term),
            parked: 0,
            runs: 0,
            spent: 0,
            sweep_at: Moment(0),
            tide_latecomers: None,
            fenced_count: 0,
            is_pressed: false,
            schema_changes: Vec::new(),
        }
    }

    pub fn describe(&self, status: &mut Status) {
        (status.transactions_waiting, status.transactions_shed) = (self.transactions.len(), self.overload.shed);
        self.fences.describe(status);
    }

    pub fn has_work(&self) -> bool {
        !self.long.has_site() && (self.waiting.has_woken() || !self.fresh.is_empty())
    }

    pub fn wake_at(&self, now: Moment) -> Moment {
        self.places.wake_at(now).min(if self.transactions.is_empty() { Moment::MAX } else { self.sweep_at })
    }

    pub fn oldest_overlaid(&self) -> Position {
        self.long.oldest_overlaid()
    }

    pub fn take_schema_changes(&mut self) -> Vec<Position> {
        std::mem::take(&mut self.schema_changes)
    }

    pub fn submit(&mut self, turn: &mut Turn, origin: Origin, Forwarded { request, began, patience, .. }: Forwarded) {
        let waiting = self.transactions.len();
        if let Some(outcome) = self.turned_away(turn, &request).map(Outcome::Refused) {
            return turn.ahead.record(Event::Conclude { origin, outcome, changes_schema: false });
        }
        let id = TransactionId(self.next_id);
        self.next_id += 1;
        let mut transaction = Transaction {
            origin,
            program: request.program,
            floor: request.freshness.floor(began),
            began,
            arrived: turn.now,
            deadline: turn.now + patience,
            has_timeout: request.timeout.is_some(),
            is_bulk: request.is_bulk,
            queueing: request.queueing,
            claim: Claim::default(),
            last_run: LastRun::default(),
            peers: Sites::new(),
            blocker: None,
            limit: None,
            waited_for: Vec::new(),
        };
        let is_worth_warming = turn.view.store.is_waiting_for_disk() || self.overload.is_busy(waiting);
        if is_worth_warming || self.context.tuning.always_warms {
            self.warming.push(id, transaction.program.clone());
        } else {
            self.fresh.push_back(id);
        }
        transaction.bear_with_strain(turn, &self.context.tuning);
        self.receive_party(turn, &mut transaction);
        self.transactions.insert(id, transaction);
    }

    pub fn note_warmed(&mut self, ids: Vec<u64>) {
        self.warming.note_finished();
        self.fresh.extend(ids.into_iter().map(TransactionId));
    }

    /// Drops every transaction, and returns whose they were.
    pub fn clear(&mut self, ahead: &mut Ahead) -> Vec<Origin> {
        self.fresh.clear();
        self.end_shelters(Moment::MAX, ahead);
        let all = std::mem::take(&mut self.transactions).into_iter();
        all.map(|(id, transaction)| self.forget(ahead, id, transaction)).collect()
    }

    pub fn note_clock(&mut self, tick: Tick) {
        self.waiting.wake_clock(tick);
    }

    pub fn note_mark(&mut self, writer: SiteId) {
        self.waiting.wake(Blocker::Mark(writer));
    }

    pub fn note_lift_all(&mut self, writer: SiteId) {
        self.waiting.wake_lifts(writer);
    }

    pub fn note_notice(&mut self, ahead: &mut Ahead, from: SiteId, notice: &Notice) {
        match *notice {
            Notice::Ask { .. } => {}
            Notice::Grant { fence, start } => self.fences.note_grant(from, fence, start, ahead, &mut self.waiting),
            Notice::Lift(fence) | Notice::Postpone { fence, .. } => self.waiting.wake(Blocker::Lift(from, fence)),
            Notice::LiftAll => self.note_lift_all(from),
        }
    }

    pub fn finish_aside(&mut self, turn: &mut Turn, result: LongResult) -> Result<(), DiskError> {
        let id = TransactionId(result.id);
        self.waiting.wake(Blocker::Room);
        let Some(mut transaction) = self.transactions.remove(&id) else {
            self.long.finish(turn, result, None);
            return Ok(());
        };
        self.waiting.remove(id, Blocker::Aside);
        // A run that had the site to itself must be settled before anything else moves.
        let decision = match self.long.finish(turn, result, Some(&mut transaction)) {
            Some(ran) => self.judge(turn, id, &mut transaction, ran),
            None if self.long.has_site() => Decision::Wait(Blocker::Room),
            None => self.attempt(turn, id, &mut transaction)?,
        };
        // The run saw the copies as they were when it began. What it now waits for may have come meanwhile.
        let awaited = match &decision {
            Decision::Wait(blocker @ (Blocker::Mark(_) | Blocker::Lift(..))) => Some(blocker.clone()),
            _ => None,
        };
        self.carry_out(turn, id, transaction, decision);
        awaited.into_iter().for_each(|blocker| self.waiting.wake(blocker));
        Ok(())
    }

    pub fn begin_poll(&mut self, turn: &mut Turn) {
        (self.spent, self.runs) = (0, 0);
        self.overload.note_poll(turn.now);
        self.warming.start_jobs(turn);
        self.long.follow_writes(turn.ahead);
        self.end_shelters(turn.now, turn.ahead);
        if turn.now >= self.sweep_at {
            self.sweep(turn);
        }
    }

    pub fn run(&mut self, turn: &mut Turn) -> Result<(), DiskError> {
        let is_in_batch = self.waiting.has_woken();
        while self.may_run_more(turn) {
            // Other sites are waiting for this tide to turn, so latecomers get their first run only after it has.
            let is_late = |id: &TransactionId| self.tide_latecomers.is_some_and(|first| *id >= first) && is_in_batch;
            let Some(id) = self.waiting.next_woken().or_else(|| self.fresh.pop_front_if(|id| !is_late(id))) else {
                break;
            };
            let Some(mut transaction) = self.transactions.remove(&id) else { continue };
            let decision = self.attempt(turn, id, &mut transaction)?;
            self.carry_out(turn, id, transaction, decision);
        }
        if self.spent >= self.context.tuning.serial_units_max && self.has_work() {
            self.overload.note_cut_short(turn.now, self.runs);
        }
        Ok(())
    }

    fn may_run_more(&self, turn: &Turn) -> bool {
        let is_log_behind = turn.is_congested || turn.ahead.is_full(&self.context.tuning);
        self.spent < self.context.tuning.serial_units_max && !is_log_behind && !self.long.has_site()
    }

    fn carry_out(&mut self, turn: &mut Turn, id: TransactionId, mut transaction: Transaction, decision: Decision) {
        match decision {
            Decision::Wait(blocker) => {
                let previous = transaction.blocker.replace(blocker.clone());
                self.pass_row_on(previous);
                self.waiting.block(id, blocker);
                self.transactions.insert(id, transaction);
            }
            Decision::End(outcome) => {
                let changes_schema = match &outcome {
                    Outcome::Finished(finished) => self.schema_changes.last() == Some(&finished.position),
                    _ => false,
                };
                let origin = self.forget(turn.ahead, id, transaction);
                turn.ahead.record(Event::Conclude { origin, outcome, changes_schema });
            }
        }
    }

    fn forget(&mut self, ahead: &mut Ahead, id: TransactionId, mut transaction: Transaction) -> Origin {
        if let Some(blocker) = transaction.blocker.clone() {
            self.waiting.remove(id, blocker);
        }
        self.fences.release(&mut transaction.claim, ahead, &mut self.waiting);
        if let Some(Queueing::Join(party, _) | Queueing::Leave(party)) = transaction.queueing {
            self.places.leave(party, &mut self.waiting);
        }
        self.pass_row_on(transaction.blocker);
        self.long.forget(id);
        self.warming.forget(id);
        transaction.origin
    }

    /// Only the first in a row's queue is woken. If it did not take the row, the next must have the chance.
    fn pass_row_on(&mut self, previous: Option<Blocker>) {
        if let Some(Blocker::Row(row)) =
            previous.filter(|it| matches!(it, Blocker::Row(row) if !self.fences.is_taken(row)))
        {
            self.waiting.wake_first(Blocker::Row(row));
        }
    }
}
