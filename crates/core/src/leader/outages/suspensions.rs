//! Ends a lost holder's being an eager peer, by an event in the log, and makes it one again when it has caught up.
//!
//! That waives only the proof that the holder is within reach. The write rule is as it was, so the holder stops by itself at the
//! last mark or fence that it has, and a write that needs a new grant from it is still refused.

use tidemark_base::{Moment, OutagePolicy, SiteId};
use tidemark_wire::event::Event;
use tidemark_wire::promises::Sites;

use crate::leader::{Host, Leader, Touch};

impl Leader {
    /// Does nothing unless `peer` is an eager peer of some of this site's writes, and does not answer.
    pub fn suspend(&mut self, host: &mut Host, peer: SiteId) {
        if self.pending.frontier.suspended.contains(&peer) || !self.contacts.is_silent(host.now, peer) {
            return;
        }
        if self.needs_proof_of(peer) {
            tracing::warn!(site = self.context.name(peer), "suspending an eager peer that does not answer");
            self.pending.record(Event::Suspend { peer, is_suspended: true });
            self.scheduler.note_suspension(peer);
        }
    }

    /// Whether a site has been lost for a while, and no transaction here is refused for that any more, except for rows in doubt.
    pub(in crate::leader) fn does_without(&self, now: Moment, &Touch { site, answered_at, .. }: &Touch) -> bool {
        let (frontier, placement) = (&self.pending.frontier, self.context.placement());
        let is_carried = || frontier.carried_mark(placement, site).is_some_and(|mark| mark >= frontier.present().tick);
        let is_read = || placement.holdings(self.context.site).any(|(_, it, _)| placement.writers(it).contains(&site));
        self.context.plan.settings.outages == OutagePolicy::Carry
            && now.since(answered_at) >= 2 * self.context.tuning.timeouts.silence
            && frontier.own.panel.as_ref().is_none_or(|panel| !panel.witnesses.contains(&site))
            && (frontier.suspended.contains(&site) || !self.needs_proof_of(site))
            && (is_carried() || !is_read())
    }

    fn needs_proof_of(&self, peer: SiteId) -> bool {
        let holdings = || self.context.placement().holdings(self.context.site);
        self.contacts.is_eager(peer) && holdings().any(|(.., it)| it.eager_peers.contains(&peer))
    }

    pub(super) fn suspend_lost_peers(&mut self, host: &mut Host) {
        if self.context.plan.settings.outages == OutagePolicy::Carry {
            let silence = self.context.tuning.timeouts.silence;
            let silent = self.contacts.answers(host.now).filter(|&(_, at)| host.now.since(at) >= silence);
            Sites::from_iter(silent.map(|(site, _)| site)).into_iter().for_each(|site| self.suspend(host, site));
        }
    }

    pub(super) fn resume_peers(&mut self, host: &Host) {
        let recently = self.pending.frontier.present().tick - self.context.tuning.timeouts.trail_max;
        for peer in self.pending.frontier.suspended.clone() {
            self.contacts.need(host.now, peer);
            let has_caught_up = self.contacts.was_reachable_at(host.now, peer)
                && !self.contacts.is_silent(host.now, peer)
                && !self.sender.is_reseeding(peer)
                && self.contacts.can_see(peer, recently);
            #[cfg(debug_assertions)]
            let has_caught_up = has_caught_up && !crate::Mistake::StaySuspended.is_planted();
            if has_caught_up {
                tracing::info!(site = self.context.name(peer), "a suspended peer has caught up, and is eager again");
                self.pending.record(Event::Suspend { peer, is_suspended: false });
            }
        }
    }
}
