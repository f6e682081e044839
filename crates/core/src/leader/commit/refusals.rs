//! Tells which waits cannot succeed, and which site is to blame for that.

use tidemark_base::{Lane, Moment, SiteId, Tick};

use super::transaction::{State, Transaction};
use super::waiting::Blocker;
use crate::Refusal;
use crate::context::Context;
use crate::leader::contacts::Contacts;
use crate::leader::pending::Pending;
use crate::leader::streams::sender::Sender;
use crate::leader::time::clocks::Clocks;

/// What the leader knows of the other sites' health at one moment.
pub(in crate::leader) struct Outlook<'a> {
    pub site: SiteId,
    pub now: Moment,
    pub time: Tick,
    /// The tick of the site's present.
    pub tick: Tick,
    pub clocks: &'a Clocks,
    pub contacts: &'a Contacts,
    pub sender: &'a Sender,
    pub pending: &'a Pending,
    pub context: &'a Context,
}

impl Outlook<'_> {
    /// The refusal, if the transaction needs a site that is known to be out of reach or stalled.
    pub fn hopeless(&self, transaction: &Transaction) -> Option<Refusal> {
        // Only a run shows which peers are needed, and the run may have had to wait until the peer was back.
        if let Some(refusal) = self.lost_among(&transaction.peers, transaction.arrived) {
            return Some(refusal);
        }
        if let Some(site) = self.clocks.early.upstream.stopped_by(self.now).filter(|_| !transaction.peers.is_empty()) {
            return Some(self.behind(site));
        }
        if let Some(refusal) = transaction.intent.intent.and_then(|_| self.lost_witnesses()) {
            return Some(refusal);
        }
        // Those before it have waited for this fence in vain. A long write would keep its memory from all the others meanwhile.
        if let &State::Waiting(Blocker::CatalogFence(site, start)) = transaction.state()
            && !transaction.has_timeout
            && self.time.since(start) > 2 * self.context.tuning.timeouts.wait_max
            && self.contacts.active(self.now).any(|other| self.contacts.is_silent(self.now, other))
        {
            return Some(Refusal::Behind { owner: None, site, lag: self.time_of(transaction).since(start) });
        }
        let limit = transaction.limit?;
        // No clock follows a fence or a late mark, so for those it is the link that tells. Nor does one wait for keys in doubt.
        let is_carried =
            || self.pending.frontier.carried_mark(self.context.placement(), limit.writer) >= Some(self.tick);
        let is_followed = limit.fence.is_none() && limit.lane == Lane::Early && !is_carried();
        let has_stalled = !is_followed && self.contacts.is_lost(self.now, limit.writer)
            || limit.fence.is_none() && self.clocks.has_given_up_on(self.now, self.time, limit.writer);
        has_stalled.then(|| limit.refusal(self.time_of(transaction)))
    }

    /// The refusal for a transaction whose time is up. One that is running in the background stops by itself, and
    /// staging has its own bound.
    pub fn overdue(&self, transaction: &Transaction) -> Option<Refusal> {
        if self.now < transaction.deadline {
            return None;
        }
        let blamed = match transaction.state() {
            State::InBackground => return None,
            _ if transaction.has_timeout => None,
            State::Waiting(Blocker::Staging(_)) => return None,
            State::Waiting(Blocker::Capacity) if self.now < transaction.may_wait_for_room_until => return None,
            // A peer that answers is only slow, or was asked too late because the transaction had queued.
            State::Waiting(Blocker::Grants(_) | Blocker::Ping) => {
                let is_unheard = |&peer: &SiteId| !self.contacts.was_reachable_at(transaction.arrived, peer);
                let peers = transaction.peers.iter().copied();
                peers.chain(self.awaited_witnesses(transaction)).find(is_unheard).map(Refusal::Unreachable)
            }
            // This site is so slow, and so runs so far ahead, that no other's marks could keep up with its early clock.
            State::Waiting(Blocker::Mark(_) | Blocker::Lift(..))
                if transaction.lane == Lane::Early && self.clocks.is_too_slow_for_turns() =>
            {
                Some(Refusal::Behind { owner: None, site: self.site, lag: self.clocks.mark_delay.current() })
            }
            // It has queued behind this site's own late transactions, so no copy is behind.
            State::Waiting(Blocker::LateLift(writer)) if *writer == self.site => None,
            State::Waiting(Blocker::Adoption) => Some(self.behind(self.site)),
            &State::Waiting(Blocker::CatalogFence(site, start)) => {
                Some(Refusal::Behind { owner: None, site, lag: self.time_of(transaction).since(start) })
            }
            State::Waiting(Blocker::Ballot) => {
                let unheard = self.sites_unheard_since(transaction.arrived);
                (!unheard.is_empty()).then_some(Refusal::SitesAway(unheard))
            }
            State::Waiting(Blocker::Mark(_) | Blocker::Lift(..) | Blocker::LateLift(_)) => {
                transaction.limit.map(|it| it.refusal(self.time_of(transaction)))
            }
            State::Waiting(Blocker::Clock(_) | Blocker::LateClock(_)) => {
                let slowest = self.clocks.following(transaction.lane).slowest();
                let for_turn = transaction.limit.map(|limit| limit.refusal(self.time_of(transaction)));
                for_turn.or(Some(self.behind(slowest.unwrap_or(self.site))))
            }
            _ => None,
        };
        Some(blamed.unwrap_or(Refusal::TimedOut))
    }

    /// The refusal for an early transaction whose answer the present is too far behind to give in time.
    pub fn too_late(&self, transaction: &Transaction) -> Refusal {
        let slowest = self.clocks.following(Lane::Late).slowest().unwrap_or(self.site);
        if transaction.has_timeout { Refusal::TimedOut } else { self.behind(slowest) }
    }

    /// The refusal, if any of `peers` has been out of reach at some time after `since`.
    pub fn lost_among(&self, peers: &[SiteId], since: Moment) -> Option<Refusal> {
        let is_lost =
            |&peer: &SiteId| self.contacts.has_been_lost(self.now, since, peer) || self.sender.is_reseeding(peer);
        peers.iter().copied().find(is_lost).map(Refusal::Unreachable)
    }

    /// The refusal for a visible change, if too few of the site's witnesses are within reach.
    pub fn lost_witnesses(&self) -> Option<Refusal> {
        let panel = self.pending.frontier.own.panel.as_ref()?;
        let is_lost = |&it: &SiteId| {
            !self.pending.has_site(it) || self.contacts.is_lost(self.now, it) || self.sender.is_reseeding(it)
        };
        let lost = || panel.witnesses.iter().copied().filter(is_lost);
        let blamed = || lost().find(|&it| self.pending.has_site(it)).unwrap_or(self.site);
        (panel.witnesses.len() - lost().count() < panel.receipts_needed()).then(|| Refusal::Unreachable(blamed()))
    }

    /// The witnesses that have given no receipt for the transaction's intent, if it has too few.
    fn awaited_witnesses(&self, transaction: &Transaction) -> Vec<SiteId> {
        let Some(panel) = &self.pending.frontier.own.panel else { return Vec::new() };
        let intent = transaction.intent.intent.and_then(|id| panel.intent(id));
        let Some(intent) = intent.filter(|it| it.receipts.len() < panel.receipts_needed()) else { return Vec::new() };
        let is_awaited = |&it: &SiteId| self.pending.has_site(it) && intent.receipts.iter().all(|&(_, by)| by != it);
        panel.witnesses.iter().copied().filter(is_awaited).collect()
    }

    /// Whether each of the transaction's eager peers has answered since shortly before it arrived. A fence that stands,
    /// that a COMMIT has taken over, or whose grant came through relays, proves nothing about the link to a peer now.
    /// Yet a write that begins well after a cut must be refused.
    pub fn has_heard_from_peers(&self, transaction: &Transaction) -> bool {
        transaction.peers.iter().all(|&peer| self.contacts.was_reachable_at(transaction.arrived, peer))
    }

    fn sites_unheard_since(&self, moment: Moment) -> Vec<SiteId> {
        self.contacts.active(self.now).filter(|&site| !self.contacts.was_reachable_at(moment, site)).collect()
    }

    /// The time in the transaction's lane. A copy that is complete at the present may still be behind that.
    fn time_of(&self, transaction: &Transaction) -> Tick {
        if transaction.lane == Lane::Early { self.time + self.clocks.lead.current() } else { self.time }
    }

    /// The site's own clock is behind, because of `site`.
    fn behind(&self, site: SiteId) -> Refusal {
        Refusal::Behind { owner: None, site, lag: self.time.since(self.tick) }
    }
}
