//! Ends the waits that cannot succeed, and says whose fault that is.

use tidemark_base::{Moment, SiteId};

use super::{Decision, Scheduler, Transaction, Turn};
use crate::leader::waiting::Blocker;
use crate::message::Origin;
use crate::{Outcome, Refusal, Request, Tuning};

impl Scheduler {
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

    /// The refusal for a request that is not to be taken on at all.
    pub(super) fn turned_away(&mut self, turn: &Turn, request: &Request) -> Option<Refusal> {
        let waiting = self.transactions.len();
        if turn.is_disk_full {
            return Some(Refusal::DiskFull);
        }
        let is_overloaded = waiting >= self.context.tuning.requests_max
            || !self.overload.has_time_for(turn.now, waiting.saturating_sub(self.parked));
        turn.lost_among(&request.peers, turn.now, request.is_bulk).or(is_overloaded.then_some(Refusal::Overloaded))
    }

    /// Refuses those whose time is up, or whose wait is known to be hopeless.
    pub(super) fn sweep(&mut self, turn: &mut Turn) {
        self.places.expire(turn.now, &mut self.waiting);
        self.sweep_at = turn.now + 2 * self.context.tuning.mark_interval;
        self.waiting.wake(Blocker::Room);
        self.transactions.values_mut().for_each(|transaction| transaction.bear_with_strain(turn, &self.context.tuning));
        self.refuse_where(turn, |this, turn, transaction| {
            let is_late = turn.now >= transaction.deadline && transaction.blocker != Some(Blocker::Aside);
            this.hopeless(turn, transaction).or_else(|| is_late.then(|| this.blame(turn, transaction)))
        });
        self.count_parked(turn);
        // No tide will turn to postpone them, and they would stop their holders' writers.
        if turn.clock.stopped_by(turn.now).is_some() {
            self.fences.lift_all_standing(turn.ahead, &mut self.waiting);
        }
    }

    /// Counts the transactions that are no work for the near future: those in a queue, which run one by one, and those
    /// that wait for a site that is too slow to keep to the tides.
    fn count_parked(&mut self, turn: &Turn) {
        let is_parked = |transaction: &&Transaction| match transaction.blocker {
            Some(Blocker::Row(_) | Blocker::Place(_) | Blocker::Room | Blocker::Aside) => true,
            Some(Blocker::Mark(site) | Blocker::Lift(site, _)) => turn.contacts.is_too_slow(site),
            Some(Blocker::Grants(_)) => transaction.peers.iter().any(|&peer| turn.contacts.is_too_slow(peer)),
            Some(Blocker::Clock(_)) | None => false,
        };
        let matters = self.transactions.len() >= self.context.tuning.shed_from / 2;
        self.parked = if matters { self.transactions.values().filter(is_parked).count() } else { 0 };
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
    pub(super) fn hopeless(&self, turn: &Turn, transaction: &Transaction) -> Option<Refusal> {
        // Only a run shows which peers are needed, and the run may have had to wait until the peer was back.
        if let Some(refusal) = turn.lost_among(&transaction.peers, transaction.arrived, transaction.is_bulk) {
            return Some(refusal);
        }
        if let Some(site) = turn.clock.stopped_by(turn.now).filter(|_| !transaction.peers.is_empty()) {
            return Some(turn.behind(site));
        }
        let limit = transaction.limit?;
        let has_stalled = match limit.fence {
            Some(_) => turn.contacts.is_silent(turn.now, limit.writer),
            None => turn.clock.has_given_up_on(turn.now, turn.time, limit.writer),
        };
        let is_excused = transaction.is_bulk && turn.is_excused(limit.writer, turn.now);
        (has_stalled && !is_excused).then(|| limit.refusal(turn.time))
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
            Some(Blocker::Clock(_)) => Some(turn.behind(turn.clock.slowest().unwrap_or(self.context.site))),
            Some(Blocker::Row(_) | Blocker::Place(_) | Blocker::Room | Blocker::Aside) | None => None,
        };
        refusal.unwrap_or(Refusal::TimedOut)
    }
}

impl Transaction {
    /// A bulk load's time does not run out while large transactions are holding up the sites around it.
    pub(super) fn bear_with_strain(&mut self, turn: &Turn, tuning: &Tuning) {
        if self.is_bulk && !self.has_timeout && turn.strain.is_anywhere(turn.now) {
            let waited = turn.time.since(self.began);
            let patience = tuning.wait_max.min(tuning.aside_time_max.saturating_sub(waited));
            self.deadline = self.deadline.max(turn.now + patience);
        }
    }
}

impl Turn<'_> {
    /// Whether `site` warned of its silence, be that going on now or over `since`.
    fn is_excused(&self, site: SiteId, since: Moment) -> bool {
        self.strain.lasts_past(if self.contacts.is_silent(self.now, site) { self.now } else { since }, site)
    }

    fn lost_among(&self, peers: &[SiteId], since: Moment, is_bulk: bool) -> Option<Refusal> {
        let is_awaited = |peer| is_bulk && self.is_excused(peer, since);
        let is_missing = |peer| self.contacts.has_been_silent(self.now, since, peer) && !is_awaited(peer);
        let is_lost = |&peer: &SiteId| is_missing(peer) || self.sender.is_reseeding(peer);
        peers.iter().copied().find(is_lost).map(Refusal::Unreachable)
    }

    /// The site's own clock is behind, because of `site`.
    fn behind(&self, site: SiteId) -> Refusal {
        Refusal::Behind { owner: None, site, lag: self.time.since(self.ahead.frontier.clock()) }
    }
}
