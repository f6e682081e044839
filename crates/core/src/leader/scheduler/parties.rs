//! The scheduler's dealings with requests that join or leave the queues of [`super::Places`].

use bytes::Bytes;
use tidemark_base::Moment;

use super::{Ahead, Blocker, Scheduler, Transaction, Turn};
use crate::{Party, Queueing, Tuning};

impl Scheduler {
    /// A COMMIT takes over its party's fences. A party that goes back to a queue holds none while it waits there.
    pub(super) fn receive_party(&mut self, turn: &mut Turn, transaction: &mut Transaction) {
        let Some(queueing) = &mut transaction.queueing else { return };
        transaction.claim = self.places.receive(turn.now, queueing);
        if transaction.joining().is_some() {
            self.fences.release(&mut std::mem::take(&mut transaction.claim), turn.ahead, &mut self.waiting);
            let Tuning { queue_max, wait_max, .. } = self.context.tuning;
            // Its deadline so far counts from when it began, so the time that it spent with an earlier leader counts.
            let own = if transaction.has_timeout {
                transaction.deadline
            } else {
                transaction.deadline + queue_max.saturating_sub(wait_max)
            };
            transaction.deadline = own.min(turn.now + queue_max);
        }
    }

    /// What keeps a request that joins from having its place now, other sites aside.
    pub(super) fn queue(&mut self, turn: &mut Turn, transaction: &mut Transaction) -> Option<Blocker> {
        let (party, keys) = transaction.joining()?;
        if !self.places.join(party, keys, &mut self.waiting) {
            self.fences.release(&mut transaction.claim, turn.ahead, &mut self.waiting);
            // The time in the queue is no sign that fences are starving it.
            transaction.arrived = Moment::MAX;
            return Some(Blocker::Place(party));
        }
        transaction.arrived = transaction.arrived.min(turn.now);
        transaction.deadline = transaction.deadline.min(turn.now + self.context.tuning.wait_max);
        let clock = turn.ahead.frontier.clock();
        self.places.is_too_late(turn.now, clock).then(|| Blocker::Clock(clock.next()))
    }

    /// A request that joined has run: its party keeps its place and its fences.
    pub(super) fn grant_place(&mut self, turn: &mut Turn, transaction: &mut Transaction) {
        let Some((party, _)) = transaction.joining() else { return };
        transaction.claim = self.places.grant(turn.now, party, std::mem::take(&mut transaction.claim));
        transaction.queueing = None;
        // The whole queue waits for this entry.
        turn.ahead.hurry();
    }

    pub(super) fn end_shelters(&mut self, now: Moment, ahead: &mut Ahead) {
        for mut claim in self.places.end_shelters(now) {
            self.fences.release(&mut claim, ahead, &mut self.waiting);
        }
    }
}

impl Transaction {
    pub(super) fn joining(&self) -> Option<(Party, &[Bytes])> {
        if let Some(Queueing::Join(party, keys)) = &self.queueing { Some((*party, keys)) } else { None }
    }
}
