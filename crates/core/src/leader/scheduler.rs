//! Runs a site's transactions one at a time, each to its end.
//!
//! A run that met an incomplete copy, or lacks a fence, has no effect. Its transaction is set aside and run again when
//! what it was waiting for has happened, or refused when that cannot happen in time. One that has its fences waits
//! only for sites lower in the order, so nothing deadlocks.

mod parties;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidemark_base::{Fragment, Moment, Position, SiteId, Stop, Tick};

use super::admission::Admission;
use super::ahead::Ahead;
use super::clock::Clock;
use super::contacts::Contacts;
use super::fences::{Claim, Fences};
use super::long::{LongRuns, Next};
use super::needs::Needs;
use super::places::Places;
use super::sender::Sender;
use super::waiting::{Blocker, TransactionId, Waiting};
use super::warming::Warming;
use crate::aside::LongResult;
use crate::context::Context;
use crate::message::{Forwarded, Origin};
use crate::run::{Discipline, Keys, Ran, Reads, Run};
use crate::site::{Event, Frontier, Limit};
use crate::stream::{Item, Notice, Sites, Update};
use crate::{Budget, DiskError, Finished, Outcome, Output, Queueing, Refusal, Status, Term, View};

/// This many transactions meeting fences in one period is more than chance.
const PRESSING_COUNT: usize = 8;
/// With this many set aside, the few milliseconds that larger entries cost the rest go unnoticed.
const TIDAL_COUNT: usize = 16;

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
    admission: Admission,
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
    queueing: Option<Queueing>,
    claim: Claim,
    /// What its last run read of other writers' rows, and which peers it needed: a guess at what the next will.
    reads: Reads,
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
            admission: Admission::new(&context.tuning),
            context,
            next_id: 0,
            transactions: BTreeMap::new(),
            fresh: VecDeque::new(),
            waiting: Waiting::default(),
            warming: Warming::new(term),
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
        (status.transactions_waiting, status.transactions_shed) = (self.transactions.len(), self.admission.shed);
        self.fences.describe(status);
    }

    pub fn has_work(&self) -> bool {
        !self.long.has_site() && (self.waiting.has_woken() || !self.fresh.is_empty())
    }

    pub fn wake_at(&self, now: Moment) -> Moment {
        self.places.wake_at(now).min(if self.transactions.is_empty() { Moment::MAX } else { self.sweep_at })
    }

    pub fn lets_clock_move(&mut self, now: Moment, frontier: &Frontier, target: Tick, tide: Tick) -> bool {
        let is_at_tide = frontier.clock() == tide;
        let step = if is_at_tide { target } else { target.min(tide) };
        !self.long.has_site() && !self.places.holds_clock(now, frontier, step, is_at_tide)
    }

    /// Whether the tide, which the clock has reached, should not turn yet. It waits for those that could run now,
    /// and if the site `is_pressed`, for those that wait on fences from below.
    pub fn holds_tide(&mut self, is_pressed: bool, is_too_slow: impl Fn(SiteId) -> bool) -> bool {
        // Those that came later than the tide are not waited for, or a busy site would never move on.
        let latecomers = *self.tide_latecomers.get_or_insert(TransactionId(self.next_id));
        let has_runnable = self.waiting.has_woken() || self.fresh.front().is_some_and(|&first| first < latecomers);
        has_runnable
            || is_pressed && self.waiting.fencing_from_below(self.context.site).any(|writer| !is_too_slow(writer))
    }

    /// Whether, since the last call, fences have got in transactions' way so much that some might starve.
    pub fn take_pressure(&mut self) -> bool {
        std::mem::take(&mut self.is_pressed)
    }

    pub fn postpone_standing(&mut self, turn: &mut Turn) {
        // A run that has the site to itself was judged by the fences as they stood.
        if !self.long.has_site() {
            self.fences.postpone_standing(turn);
        }
    }

    pub fn turn_tide(&mut self, turn: &mut Turn) {
        (self.tide_latecomers, self.fenced_count) = (None, 0);
        self.fences.turn_tide(turn, &mut self.waiting);
    }

    pub fn oldest_overlaid(&self) -> Position {
        self.long.oldest_overlaid()
    }

    /// Whether most writes here wait for a tide anyway.
    pub fn is_tidal(&self) -> bool {
        self.transactions.len() >= TIDAL_COUNT && !self.has_work() && self.places.is_empty()
    }

    pub fn take_schema_changes(&mut self) -> Vec<Position> {
        std::mem::take(&mut self.schema_changes)
    }

    pub fn submit(&mut self, turn: &mut Turn, origin: Origin, Forwarded { request, began, patience, .. }: Forwarded) {
        let waiting = self.transactions.len();
        if turn.is_disk_full || waiting >= self.context.tuning.requests_max || !self.admission.admits(turn.now, waiting)
        {
            let outcome = Outcome::Refused(if turn.is_disk_full { Refusal::DiskFull } else { Refusal::Overloaded });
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
            queueing: request.queueing,
            claim: Claim::default(),
            reads: Reads::default(),
            peers: Sites::new(),
            blocker: None,
            limit: None,
            waited_for: Vec::new(),
        };
        if turn.view.store.is_waiting_for_disk()
            || self.admission.is_strained(waiting)
            || self.context.tuning.always_warms
        {
            self.warming.push(id, transaction.program.clone());
        } else {
            self.fresh.push_back(id);
        }
        self.receive_party(turn, &mut transaction);
        self.transactions.insert(id, transaction);
    }

    pub fn note_warmed(&mut self, ids: Vec<u64>) {
        self.warming.note_finished();
        self.fresh.extend(ids.into_iter().map(TransactionId));
    }

    pub fn cancel(&mut self, turn: &mut Turn, origin: Origin) {
        self.refuse_where(turn, |_, _, transaction| (transaction.origin == origin).then_some(Refusal::TimedOut));
    }

    /// Refuses every transaction that needs `peer`, and so gives up every fence there.
    pub fn give_up_on(&mut self, turn: &mut Turn, peer: SiteId) {
        self.end_shelters(Moment::MAX, turn.ahead);
        self.fences.lift_standing_at(peer, turn.ahead, &mut self.waiting);
        self.refuse_where(turn, |this, _, transaction| {
            let needs_peer = transaction.peers.contains(&peer) || this.fences.is_at(&transaction.claim, peer);
            needs_peer.then_some(Refusal::Unreachable(peer))
        });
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

    /// Refuses those whose time is up, or whose wait is known to be hopeless.
    pub fn begin_poll(&mut self, turn: &mut Turn) {
        (self.spent, self.runs) = (0, 0);
        self.admission.note_poll(turn.now);
        self.warming.start_jobs(turn);
        self.long.follow_writes(turn.ahead);
        self.end_shelters(turn.now, turn.ahead);
        if turn.now < self.sweep_at {
            return;
        }
        self.places.expire(turn.now, &mut self.waiting);
        self.sweep_at = turn.now + 2 * self.context.tuning.mark_interval;
        self.waiting.wake(Blocker::Room);
        self.refuse_where(turn, |this, turn, transaction| {
            let is_late = turn.now >= transaction.deadline && transaction.blocker != Some(Blocker::Aside);
            this.hopeless(turn, transaction).or_else(|| is_late.then(|| this.blame(turn, transaction)))
        });
    }

    pub fn run(&mut self, turn: &mut Turn) -> Result<(), DiskError> {
        let is_in_batch = self.waiting.has_woken();
        while self.spent < self.context.tuning.serial_units_max
            && !turn.is_congested
            && !turn.ahead.is_full(&self.context.tuning)
            && !self.long.has_site()
        {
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
            self.admission.note_cut_short(turn.now, self.runs);
        }
        Ok(())
    }

    fn attempt(
        &mut self,
        turn: &mut Turn,
        id: TransactionId,
        transaction: &mut Transaction,
    ) -> Result<Decision, DiskError> {
        let at = turn.ahead.frontier.next_position();
        self.spent += 1;
        transaction.limit = None;
        if at <= transaction.floor {
            return Ok(Decision::Wait(Blocker::Clock(transaction.floor.tick.next())));
        }
        if let Some(blocker) = self.queue(turn, transaction) {
            return Ok(Decision::Wait(blocker));
        }
        // Looking at what the last run needed is much cheaper than another run.
        if let Some(blocker) = self.fences.own_blocker(&transaction.claim, turn.ahead) {
            return Ok(Decision::Wait(blocker));
        }
        // A long run gets the site to itself only now and then. Between tides that would be wasted, every time.
        if self.long.contains(id)
            && let Some(blocker) = self.fences.shared_blocker(&transaction.claim, turn.ahead)
        {
            return Ok(Decision::Wait(blocker));
        }
        if let Some(limit) = transaction.reads.limit(&self.context, &turn.ahead.frontier, at)
            && (transaction.claim.has_asked() || transaction.peers.is_empty() || self.must_give_way(limit))
        {
            return Ok(self.wait_for_copy(turn, transaction, limit));
        }
        let ran = match self.long.next(turn, id, transaction) {
            Next::Wait(blocker) => return Ok(Decision::Wait(blocker)),
            Next::Refuse(refusal) => return Ok(Decision::End(Outcome::Refused(refusal))),
            Next::Judge(ran) => ran,
            Next::RunHere => {
                let budget = Budget { units: self.context.tuning.serial_units_max, interrupted: &|| false };
                let Ahead { frontier, overlay, .. } = &*turn.ahead;
                let mut run = Run::new(turn.view, frontier, Some(overlay), Discipline::Serial, turn.now, budget);
                if let Some((_, keys)) = transaction.joining() {
                    keys.iter().for_each(|key| run.reads.push(Keys::One(key)));
                }
                let ran = run.execute(&transaction.program)?;
                self.spent += ran.spent;
                self.runs += 1;
                if ran.result == Err(Stop::OutOfTime) {
                    self.long.adopt(id);
                    return self.attempt(turn, id, transaction);
                }
                ran
            }
        };
        Ok(self.judge(turn, id, transaction, ran))
    }

    /// Commits a run made at the site's next position, if both rules allow it.
    fn judge(&mut self, turn: &mut Turn, id: TransactionId, transaction: &mut Transaction, ran: Ran) -> Decision {
        let needs = match transaction.joining() {
            Some((_, keys)) if ran.writes.is_empty() => Needs::of(&self.context, keys.iter()),
            _ => Needs::of(&self.context, ran.writes.keys()),
        };
        if transaction.blocker.is_none() || ran.limit.is_some() {
            ran.reads.fragments().for_each(|fragment| turn.contacts.note_read(turn.now, fragment));
        }
        transaction.peers.clone_from(&needs.peers);
        needs.peers.iter().for_each(|&peer| turn.contacts.need(turn.now, peer));
        transaction.limit = ran.limit;
        if let Some(refusal) = self.hopeless(turn, transaction) {
            return Decision::End(Outcome::Refused(refusal));
        }
        let unfenced = match ran.limit {
            Some(limit) if self.must_give_way(limit) => None,
            _ => self.fences.cover(turn, &mut transaction.claim, &needs, &mut self.waiting),
        };
        let decision = match (unfenced, ran.limit) {
            (Some(blocker), _) => Decision::Wait(blocker),
            (None, Some(limit)) => self.wait_for_copy(turn, transaction, limit),
            (None, None) if !Self::has_heard_from_peers(turn, transaction) => {
                Decision::Wait(Blocker::Clock(turn.ahead.frontier.clock().next()))
            }
            (None, None) => return Decision::End(self.commit(turn, transaction, ran)),
        };
        transaction.reads = self.long.keep(id, ran);
        decision
    }

    fn commit(&mut self, turn: &mut Turn, transaction: &mut Transaction, ran: Ran) -> Outcome {
        let verdict = match ran.result {
            Ok(verdict) => verdict,
            Err(Stop::OutOfTime) => return Outcome::Refused(Refusal::TimedOut),
            Err(stop) => return Outcome::Refused(Refusal::Stopped(stop)),
        };
        let position = turn.ahead.frontier.next_position();
        if ran.writes.keys().next().is_some_and(|key| Fragment::of(key).is_schema()) {
            self.schema_changes.push(position);
        }
        turn.ahead.record(Event::Publish(Item::Update(Update { position, writes: ran.writes.into_writes() })));
        self.grant_place(turn, transaction);
        let mut waited_for = std::mem::take(&mut transaction.waited_for);
        waited_for.extend(&transaction.peers);
        waited_for.sort();
        waited_for.dedup();
        Outcome::Finished(Finished {
            answer: verdict.answer,
            position,
            lag: transaction.began.since(position.tick),
            waited_for,
        })
    }

    fn wait_for_copy(&mut self, turn: &mut Turn, transaction: &mut Transaction, limit: Limit) -> Decision {
        if self.must_give_way(limit) {
            self.fences.release(&mut transaction.claim, turn.ahead, &mut self.waiting);
        }
        self.fences.stand_back(&transaction.claim, limit.through, turn.ahead);
        if let Some(fence) = limit.fence {
            self.fenced_count += 1;
            self.is_pressed |= self.fenced_count >= PRESSING_COUNT
                || turn.now.since(transaction.arrived) > self.context.tuning.stall / 2
                || turn.ahead.frontier.inbox(limit.writer).is_standing(fence);
        }
        transaction.limit = Some(limit);
        if !transaction.waited_for.contains(&limit.writer) {
            transaction.waited_for.push(limit.writer);
        }
        Decision::Wait(limit.fence.map_or(Blocker::Mark(limit.writer), |fence| Blocker::Lift(limit.writer, fence)))
    }

    /// A fence that stands, that a COMMIT has taken over, or whose grant came through relays, proves nothing about the
    /// link to a peer now. Yet a write that begins well after a cut must be refused.
    fn has_heard_from_peers(turn: &Turn, transaction: &Transaction) -> bool {
        transaction.peers.iter().all(|&peer| turn.contacts.was_reachable_at(transaction.arrived, peer))
    }

    /// Only a change to the schema puts a fence at a site below. Whoever meets one must hold no fence while it waits.
    fn must_give_way(&self, limit: Limit) -> bool {
        limit.fence.is_some() && limit.writer < self.context.site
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
                let changes_schema = matches!(&outcome, Outcome::Finished(finished) if self.schema_changes.last() == Some(&finished.position));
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

    fn refuse_where(&mut self, turn: &mut Turn, refusal: impl Fn(&Self, &Turn, &Transaction) -> Option<Refusal>) {
        let refused =
            self.transactions.iter().filter_map(|(&id, transaction)| Some((id, refusal(self, turn, transaction)?)));
        for (id, refusal) in refused.collect::<Vec<_>>() {
            let transaction = self.transactions.remove(&id).expect("it was just listed");
            self.carry_out(turn, id, transaction, Decision::End(Outcome::Refused(refusal)));
        }
    }

    /// The refusal, if the transaction needs a site that is known to be out of reach or stalled.
    fn hopeless(&self, turn: &Turn, transaction: &Transaction) -> Option<Refusal> {
        let is_lost = |&&peer: &&SiteId| turn.contacts.is_silent(turn.now, peer) || turn.sender.is_reseeding(peer);
        if let Some(&peer) = transaction.peers.iter().find(is_lost) {
            return Some(Refusal::Unreachable(peer));
        }
        let limit = transaction.limit?;
        let has_stalled = match limit.fence {
            Some(_) => turn.contacts.is_silent(turn.now, limit.writer),
            None => turn.clock.has_given_up_on(turn.now, turn.time, limit.writer),
        };
        has_stalled.then(|| limit.refusal(turn.time))
    }

    /// The refusal for a transaction whose time is up.
    fn blame(&self, turn: &Turn, transaction: &Transaction) -> Refusal {
        let refusal = match &transaction.blocker {
            _ if transaction.has_timeout => None,
            // A peer that answers is only slow, or was asked too late because the transaction had queued.
            Some(Blocker::Grants(fence)) => {
                let is_unheard = |&peer: &SiteId| !turn.contacts.was_reachable_at(transaction.arrived, peer);
                self.fences.missing_peers(*fence).find(is_unheard).map(Refusal::Unreachable)
            }
            Some(Blocker::Mark(_) | Blocker::Lift(..)) => transaction.limit.map(|limit| limit.refusal(turn.time)),
            Some(Blocker::Clock(_)) => {
                let site = turn.clock.slowest().unwrap_or(self.context.site);
                Some(Refusal::Behind { owner: None, site, lag: turn.time.since(turn.ahead.frontier.clock()) })
            }
            Some(Blocker::Row(_) | Blocker::Place(_) | Blocker::Room | Blocker::Aside) | None => None,
        };
        refusal.unwrap_or(Refusal::TimedOut)
    }
}
