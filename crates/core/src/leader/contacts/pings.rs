//! The pings that leaders exchange. Each echoes the other's latest, which proves the link both ways, and says how far
//! the other's stream has got here.

use std::time::Duration;

use tidemark_base::{Moment, NodeId, SiteId, Tick};
use tidemark_wire::change::PlacementReport;
use tidemark_wire::message::{Acquaintance, Body, Ping, Progress, Reply, TimetableNews};
use tidemark_wire::promises::Sites;

use super::{Contact, Contacts, Heard};
use crate::leader::Host;
use crate::read::Sight;
use crate::site::Frontier;
use crate::{Output, Term, Tuning};

impl Contacts {
    pub fn note_gap(&mut self, writer: SiteId, sent: (Term, Moment)) {
        let contact = self.contact(writer);
        contact.gap = contact.gap.max(sent);
    }

    pub fn note_relayed(&mut self, writer: SiteId, sent: (Term, Moment)) {
        let contact = self.contact(writer);
        contact.relayed = contact.relayed.max(sent);
    }

    /// Takes in a ping, and returns its news of this site's stream unless that is stale.
    pub fn hear<'a>(&mut self, now: Moment, wall: Tick, from: NodeId, ping: &'a Ping) -> Option<&'a Progress> {
        let (term, silence) = (self.term, self.context.tuning.timeouts.silence);
        let assured_for = self.context.tuning.timeouts.assurance();
        let contact = self.contact(from.site);
        let previous = contact.heard.as_ref().map(|heard| (heard.term, heard.sent));
        if previous.is_some_and(|previous| (ping.term, ping.sent) < previous) {
            return None;
        }
        let is_new_leader = previous.is_none_or(|(term, _)| term < ping.term);
        let is_calling = ping.wants_reply && !contact.is_active(now);
        contact.is_ping_due |= is_new_leader || is_calling;
        contact.heard = Some(Heard { leader: from, term: ping.term, sent: ping.sent, at: now });
        contact.interest.clone_from(&ping.interest);
        contact.schema_in_force = ping.schema_in_force;
        if ping.wants_reply {
            contact.wanted_until = now + 2 * silence;
        }
        let reply = ping.reply.as_ref().filter(|reply| reply.term == term && reply.echo.0 <= now)?;
        let (echo, held) = reply.echo;
        contact.reachable_at = contact.reachable_at.max(echo - reply.doubt);
        if let Some(assurance) = &ping.assurance {
            contact.assurances.received = Some((assurance.clone(), echo + assured_for - reply.doubt));
        }
        if echo > contact.echo {
            if contact.is_silent(now, silence) {
                contact.returned_at = now;
            }
            (contact.echo, contact.answered_at) = (echo, now);
            let round_trip = now.since(echo).saturating_sub(held);
            contact.round_trip = Some(round_trip);
            contact.clock_offset.note(now, round_trip, wall, ping.wall);
        }
        (contact.visible_through, contact.straggler) = (reply.progress.visible_through, reply.progress.straggler);
        Some(&reply.progress)
    }

    /// `pending` is the frontier with all that this leader has accepted.
    pub fn ping(
        &mut self,
        host: &mut Host,
        pending: &Frontier,
        timetable: &TimetableNews,
        placement: impl Fn(&Self, SiteId) -> PlacementReport,
        is_beat: bool,
    ) {
        let (now, heartbeat) = (host.now, self.context.tuning.timeouts.heartbeat);
        // A stream id that is not committed yet could still be replaced by another.
        let Some(stream_id) = host.replica.view.frontier.stream_id else { return };
        let mut due = Sites::new();
        for (&site, contact) in &mut self.sites {
            let has_fences =
                !pending.inbox(site).promises.fences.is_empty() || !pending.inbox(site).promises.late.is_empty();
            if std::mem::take(&mut contact.is_ping_due)
                || is_beat && contact.is_due_at_beat(now, has_fences, heartbeat)
                || contact.is_due_between_beats(now, &self.context.tuning)
            {
                contact.pinged_at = now;
                due.push(site);
            }
        }
        if due.is_empty() {
            return;
        }
        let sight = sight(host);
        for site in due {
            let assurance = self.assure(now, site);
            let contact = &self.sites[&site];
            let (state, stored) = (&host.replica.state, &host.replica.view.frontier);
            let acquaintance = Acquaintance {
                stream_id: state.frontier.inbox(site).stream_id,
                has_confirmed: state.outbox.holders.get(&site).is_some_and(|holder| holder.confirmed.0 > 0),
            };
            let ping = Ping {
                term: self.term,
                stream_id,
                sent: now,
                time: host.time.at(now),
                wall: host.time.wall(now),
                acquaintance,
                timetable: timetable.clone(),
                lanes: pending.choice.clone(),
                interest: self.interest.in_writer(&self.context, site),
                wants_reply: now < contact.needed_until,
                reply: contact.reply(host, site, pending, sight),
                placement: placement(self, site),
                schema: state.frontier.changes.adopted,
                schema_in_force: stored.changes.in_force_at(stored.present()),
                assurance,
            };
            // A site that has gone quiet may have a new leader.
            let current = contact.heard.as_ref().filter(|heard| now.since(heard.at) < 4 * heartbeat);
            let nodes =
                self.context.placement().nodes(site).filter(|&node| current.is_none_or(|heard| heard.leader == node));
            host.outputs.extend(nodes.map(|node| Output::send(node, Body::Ping(Box::new(ping.clone())))));
        }
    }
}

impl Contact {
    /// Whether a beat should bring it a ping. A writer with fences or late fragments here needs recent proof that it is heard. For the
    /// rest, every other beat will do.
    fn is_due_at_beat(&self, now: Moment, has_fences: bool, heartbeat: Duration) -> bool {
        let needs_every_beat = has_fences || now < self.busy_until;
        self.is_active(now) && (needs_every_beat || now.since(self.pinged_at) >= heartbeat * 3 / 2)
    }

    /// A write needs proof from within [`Tuning::silence`], and that is already a round trip old when it comes. With so slow a
    /// link, the waits for a beat at each end would use up the rest. Both ends see the same round trip.
    fn is_due_between_beats(&self, now: Moment, tuning: &Tuning) -> bool {
        let is_far = self
            .round_trip
            .is_some_and(|round_trip| round_trip + 3 * tuning.timeouts.heartbeat > tuning.timeouts.silence);
        let is_answering = self.is_active(now) && !self.is_silent(now, tuning.timeouts.silence);
        is_far && is_answering && now.since(self.pinged_at) >= tuning.timeouts.heartbeat / 4
    }

    /// The answer to its latest ping.
    fn reply(&self, host: &Host, site: SiteId, pending: &Frontier, sight: Sight) -> Option<Reply> {
        let (heard, stored) = (self.heard.as_ref()?, &host.replica.view.frontier);
        let inbox = stored.inbox(site);
        let for_leader = |(term, sent)| if term == heard.term { sent } else { Moment(0) };
        let progress = Progress {
            stream_id: inbox.stream_id,
            confirmed: inbox.received,
            accepted: pending.inbox(site).received,
            visible_through: inbox.promises.marks.late.min(sight.through),
            reseed: inbox.reseed,
            gap: for_leader(self.gap),
            relayed: for_leader(self.relayed),
            tenure: pending.inbox(site).tenure,
            straggler: sight.straggler,
        };
        let doubt = heard.at.since(host.majority_at);
        Some(Reply { term: heard.term, echo: (heard.sent, host.now.since(heard.at)), doubt, progress })
    }
}

/// How far the reads at this site see.
fn sight(host: &Host) -> Sight {
    let view = &host.replica.view;
    let own = view.sight(host.now);
    let members = view.context.placement().nodes(view.site());
    let other_count = members.len() - 1;
    let heard: Vec<_> = members.filter_map(|node| host.members_sight.get(&node.member)).collect();
    // A member that has said nothing since this node started may stand anywhere.
    let unheard = (heard.len() < other_count).then_some(Tick(0));
    let ticks = heard.iter().flat_map(|it| [Some(it.through), it.straggler]).chain([unheard]).flatten();
    ticks.fold(own, |sight, tick| view.narrow(host.now, sight, tick))
}
