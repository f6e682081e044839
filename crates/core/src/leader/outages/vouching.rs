//! Vouches for the owners whose witness this site is, while their own marks are overdue.

use tidemark_base::{Lane, Moment, Stage, Tick};
use tidemark_wire::promises::Sites;
use tidemark_wire::stream::Notice;
use tidemark_wire::witness::Witnessing;

use super::Watched;
use crate::leader::time::lanes::phases::Phases;
use crate::leader::{Host, Leader};

impl Leader {
    pub(super) fn vouch_for_silent_owners(&mut self, host: &Host) {
        let (now, context) = (host.now, self.context.clone());
        let (placement, heartbeat) = (context.placement(), context.tuning.timeouts.heartbeat);
        let frontier = &self.pending.frontier;
        let owners = frontier.inboxes.by_writer().filter(|(owner, inbox)| {
            let is_in_force = |number| number == placement.spec().number && context.stage() == Stage::Settled;
            let panel = inbox.promises.panel.as_ref().filter(|_| placement.has_site(*owner));
            panel.is_some_and(|panel| is_in_force(panel.placement) && panel.witnesses.contains(&context.site))
        });
        let owners: Vec<_> = owners.map(|(owner, inbox)| (owner, inbox.promises.marks)).collect();
        if owners.is_empty() {
            return self.outages.watched.clear();
        }
        // An early mark moves once in each phase, and a holder's early clock is up to a phase ahead of this site's.
        let (phase, time) = (Phases::new(&context).length(), host.time.at(now));
        let through: Tick = frontier.clock(Lane::Early).max(time) + 2 * phase + 3 * heartbeat;
        for (owner, marks) in owners {
            let fresh = Watched { marks, moved_at: now, vouched_at: Moment(0) };
            let watched = self.outages.watched.entry(owner).or_insert(fresh);
            if std::mem::replace(&mut watched.marks, marks) != marks {
                watched.moved_at = now;
            }
            let is_overdue = now.since(watched.moved_at) > phase + 2 * heartbeat || time.since(marks.early) > 2 * phase;
            if !is_overdue || now.since(watched.vouched_at) < 2 * heartbeat {
                continue;
            }
            watched.vouched_at = now;
            let holders = placement.audience(owner).into_iter().filter(|&holder| holder != context.site);
            let mut to: Sites = holders.collect();
            to.iter().for_each(|&holder| self.contacts.need(now, holder));
            // A vouch is of no use later, so none is kept for a holder that is away.
            to.retain(|holder| !self.contacts.is_silent(now, *holder));
            let Some(vouch) = self.pending.frontier.vouch_for(owner, through, (self.term, now)) else { continue };
            self.pending.give_notice(to, Notice::Witnessing(Witnessing::Vouch(Box::new(vouch))));
            self.scheduler.note_mark(owner);
            self.scheduler.note_lift_all(owner);
        }
    }
}
