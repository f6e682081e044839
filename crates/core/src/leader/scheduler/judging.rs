//! One look at a transaction: whether to run it, and whether its run may commit.

use tidemark_base::{Fragment, Stop};

use super::last_run::{LastRun, Resumed};
use super::{Decision, Scheduler, Transaction, Turn};
use crate::leader::ahead::Ahead;
use crate::leader::long::Next;
use crate::leader::needs::Needs;
use crate::leader::waiting::{Blocker, TransactionId};
use crate::run::{Discipline, Keys, Ran, Run};
use crate::site::{Event, Limit};
use crate::stream::{Item, Update};
use crate::{Budget, DiskError, Finished, Outcome, Refusal};

impl Scheduler {
    pub(super) fn attempt(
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
        let limit = transaction.last_run.reads.limit(&self.context, &turn.ahead.frontier, at);
        if let Some(limit) = limit
            && (transaction.claim.has_asked() || transaction.peers.is_empty() || self.must_give_way(limit))
        {
            return Ok(self.wait_for_copy(turn, transaction, limit));
        }
        let ran = match self.long.next(turn, id, transaction) {
            Next::Wait(blocker) => return Ok(Decision::Wait(blocker)),
            Next::Refuse(refusal) => return Ok(Decision::End(Outcome::Refused(refusal))),
            Next::Judge(ran) => *ran,
            Next::RunHere => {
                let ran = self.run_here(turn, transaction, limit)?;
                self.spent += ran.spent;
                self.runs += 1;
                if matches!(ran.result, Err(Stop::OutOfTime | Stop::OutOfMemory)) {
                    self.long.adopt(id);
                    return self.attempt(turn, id, transaction);
                }
                ran
            }
        };
        Ok(self.judge(turn, id, transaction, ran))
    }

    /// A run at the site's next position. That is the last one, if nothing that it read has changed; `limit` is what the
    /// read rule now says of it.
    fn run_here(&self, turn: &Turn, transaction: &mut Transaction, limit: Option<Limit>) -> Result<Ran, DiskError> {
        let Ahead { frontier, overlay, changed, .. } = &*turn.ahead;
        let memo = match std::mem::take(&mut transaction.last_run).resume(frontier.next_position(), changed) {
            Resumed::Same(ran) => return Ok(Ran { limit, ..*ran }),
            Resumed::Again(memo) => memo,
        };
        let budget = Budget { units: self.context.tuning.serial_units_max, interrupted: &|| false };
        let mut run =
            Run::new(turn.view, frontier, Some(overlay), Discipline::Serial, turn.now, budget).with_memo(memo);
        if let Some((_, keys)) = transaction.joining() {
            keys.iter().for_each(|key| run.reads.push(Keys::One(key)));
        }
        run.execute(&transaction.program)
    }

    /// Commits a run made at the site's next position, if both rules allow it.
    pub(super) fn judge(
        &mut self,
        turn: &mut Turn,
        id: TransactionId,
        transaction: &mut Transaction,
        ran: Ran,
    ) -> Decision {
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
        transaction.last_run = self.long.keep(id, ran).map(LastRun::new).unwrap_or_default();
        decision
    }

    pub(super) fn commit(&mut self, turn: &mut Turn, transaction: &mut Transaction, mut ran: Ran) -> Outcome {
        let verdict = match ran.result {
            Ok(verdict) => verdict,
            Err(Stop::OutOfTime) => return Outcome::Refused(Refusal::TimedOut),
            Err(stop) => return Outcome::Refused(Refusal::Stopped(stop)),
        };
        let position = turn.ahead.frontier.next_position();
        if ran.writes.keys().next().is_some_and(|key| Fragment::of(key).is_schema()) {
            self.schema_changes.push(position);
        }
        // It may have waited for longer than the first warning lasted.
        turn.strain.expect_commit(turn.now, &ran.writes);
        turn.ahead.keep_until_stored(ran.writes.reservation.take());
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

    pub(super) fn wait_for_copy(&mut self, turn: &mut Turn, transaction: &mut Transaction, limit: Limit) -> Decision {
        if self.must_give_way(limit) {
            self.fences.release(&mut transaction.claim, turn.ahead, &mut self.waiting);
        }
        self.fences.stand_back(&transaction.claim, limit.through, turn.ahead);
        if let Some(fence) = limit.fence {
            // However long it waits, its writer must go on hearing that someone is.
            turn.contacts.note_read(turn.now, limit.fragment);
            self.note_fenced(turn, transaction, limit.writer, fence);
        }
        transaction.limit = Some(limit);
        if !transaction.waited_for.contains(&limit.writer) {
            transaction.waited_for.push(limit.writer);
        }
        Decision::Wait(limit.fence.map_or(Blocker::Mark(limit.writer), |fence| Blocker::Lift(limit.writer, fence)))
    }

    /// A fence that stands, that a COMMIT has taken over, or whose grant came through relays, proves nothing about the
    /// link to a peer now. Yet a write that begins well after a cut must be refused.
    pub(super) fn has_heard_from_peers(turn: &Turn, transaction: &Transaction) -> bool {
        transaction.peers.iter().all(|&peer| turn.contacts.was_reachable_at(transaction.arrived, peer))
    }

    /// Only a change to the schema puts a fence at a site below. Whoever meets one must hold no fence while it waits.
    pub(super) fn must_give_way(&self, limit: Limit) -> bool {
        limit.fence.is_some() && limit.writer < self.context.site
    }
}
