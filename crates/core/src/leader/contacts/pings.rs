//! The pings that leaders exchange. Each echoes the other's latest, which proves the link both ways, and says how far
//! the other's stream has got here.
//!
//! A ping goes with a packet if it can, so that the peer is woken once for both. Otherwise one goes at every other beat, and sooner only
//! if something waits for it. Between beats, no other contact is looked at. Among many sites, most pairs keep a slower [rhythm](super::rhythm).

use std::cell::LazyCell;
use std::time::Duration;

use tidemark_base::{Moment, NodeId, SiteId, Tick};
use tidemark_wire::change::PlacementReport;
use tidemark_wire::message::{Acquaintance, Body, Ping, Progress, Reply, TimetableNews};
use tidemark_wire::stream::{Item, StreamKey};

use super::rhythm::Part;
use super::{Contact, Contacts, Heard};
use crate::context::Context;
use crate::leader::Host;
use crate::network_time::NetworkTime;
use crate::read::Sight;
use crate::site::Frontier;
use crate::{Output, Term, Tuning};

/// Any more of a site's awaited writes are reported together with the last.
const AWAITED_MAX: usize = 16;
/// With this many writes to a beat that need a peer, the two ping at every beat. A detour is then found up to a beat sooner, and a link
/// that suddenly slows delays fewer writes.
const HURRIED_FROM: f32 = 1.5;
/// What is left of that count after each beat.
const FADING: f32 = 0.875;
const ROUNDS_PER_PHASE: u32 = 20;
/// A round trip may meet the wait at both ends, and a proof of contact over a long link has little to spare.
const PATIENCE_MAX: Duration = Duration::from_millis(5);

impl Contacts {
    /// Has the next few pings, in both directions, go at every beat.
    pub fn hurry(&mut self, now: Moment, site: SiteId) {
        let until = now + 2 * self.context.tuning.timeouts.heartbeat;
        let contact = self.contact(site);
        contact.busy_until = contact.busy_until.max(until);
    }

    /// How long messages can wait to share a wake-up, when no clock follows another: a small part of the `phase`, by which
    /// all waits for other sites go. It is zero if too few come for that to save any.
    pub fn patience(&self, phase: Duration) -> Duration {
        let heartbeat = self.context.tuning.timeouts.heartbeat;
        let patience = match self.has_rhythm {
            // Prompt echoes leave a proof more to spare. Three of these last just over a beat, whose turn then takes the last.
            true => (2 * phase / ROUNDS_PER_PHASE).min(heartbeat * 7 / 20),
            false => (phase / ROUNDS_PER_PHASE).min(PATIENCE_MAX),
        };
        let is_shared = patience * self.sites.len() as u32 >= heartbeat * 4 / 5;
        if is_shared { patience } else { Duration::ZERO }
    }

    /// The stream stands until its writer hears of this.
    pub fn note_gap(&mut self, now: Moment, writer: SiteId, sent: (Term, Moment)) {
        self.hurry(now, writer);
        let contact = self.contact(writer);
        contact.gap = contact.gap.max(sent);
    }

    /// The same for a chunk of a reseed or a fill.
    pub fn note_chunk_gap(&mut self, now: Moment, writer: SiteId, sent: Option<(Term, Moment)>) {
        self.hurry(now, writer);
        let contact = self.contact(writer);
        contact.chunk_gap = contact.chunk_gap.max(sent);
    }

    /// A packet is going to `site`'s leader in this poll. Another like it will follow after `next_in`, if that is known.
    pub fn note_packet(&mut self, now: Moment, site: SiteId, next_in: Option<Duration>) {
        let Some(contact) = self.sites.get_mut(&site).filter(|contact| contact.is_active(now)) else { return };
        contact.packets_sent_at = [contact.packets_sent_at[1], now];
        let heartbeat = self.context.tuning.timeouts.heartbeat;
        let is_due = match contact.rhythm.is_kept {
            true => contact.rhythm.call_at.is_some_and(|at| at < now + next_in.unwrap_or(heartbeat / 5)),
            false => now.since(contact.pinged_at) >= heartbeat * 4 / 5,
        };
        if is_due {
            self.due.insert(site);
        }
    }

    /// These have come in `writer`'s stream. The answer to any write to an awaited table waits for a ping from here.
    pub fn note_received(&mut self, writer: SiteId, items: &[Item]) {
        let Contact { awaited, assurances, .. } = self.contact(writer);
        let unawaited = assurances.received.as_ref().map_or(&[][..], |(assurance, _)| &assurance.unawaited);
        for item in items {
            if let Item::Update(update) = item
                && update.fragments().any(|it| !it.is_receipts() && !unawaited.contains(&it.table.layout))
                && awaited.back().is_none_or(|&last| last < update.position.tick)
            {
                awaited.truncate(AWAITED_MAX - 1);
                awaited.push_back(update.position.tick);
            }
        }
        let first = awaited.front().copied().unwrap_or(Tick::MAX);
        self.first_awaited = self.first_awaited.min(first);
    }

    /// The relays have brought a packet that `writer` has not tagged so. Those after the gap that it leaves do not show that the relays
    /// work, so unless the gap is closed, the writer finds them late and sends direct.
    pub fn distrust_relays(&mut self, writer: SiteId) {
        self.contact(writer).distrusts_relays = true;
    }

    pub fn note_relayed(&mut self, writer: SiteId, sent: (Term, Moment), leaves_gap: bool) {
        let contact = self.contact(writer);
        contact.distrusts_relays &= leaves_gap;
        if !contact.distrusts_relays {
            contact.relayed = contact.relayed.max(sent);
        }
    }

    /// Takes in a ping, and returns its news of this site's stream unless that is stale.
    pub fn hear<'a>(&mut self, now: Moment, time: NetworkTime, from: NodeId, ping: &'a Ping) -> Option<&'a Progress> {
        let (term, silence) = (self.term, self.context.tuning.timeouts.silence);
        let assured_for = self.context.tuning.timeouts.assurance();
        let (was_lost, stalls) = (self.is_lost(now, from.site), self.believed(ping.stalls));
        if self.leader(from.site).is_none() {
            self.find_rhythm(from.site);
        }
        let contact = self.sites.entry(from.site).or_default();
        let usual_gap = self.context.tuning.timeouts.usual_quiet() + contact.rhythm.lull;
        let reply = ping.reply.as_ref().filter(|reply| reply.term == term && reply.echo.0 <= now);
        if reply.is_some_and(|reply| contact.has_gone_back(ping, reply, silence)) {
            (contact.heard, contact.gap, contact.relayed, contact.taken) = Default::default();
        }
        let previous = contact.heard.as_ref().map(|heard| (heard.term, heard.sent));
        if previous.is_some_and(|previous| (ping.term, ping.sent) < previous) {
            // Its site may be back on old disks, and can learn that only from a ping.
            if ping.wants_reply && contact.heard.as_ref().is_some_and(|heard| now.since(heard.at) >= usual_gap) {
                self.due.insert(from.site);
            }
            return None;
        }
        let is_new_leader = previous.is_none_or(|(term, _)| term < ping.term);
        let is_calling = ping.wants_reply && !contact.is_active(now);
        // After a break, as when a detour has been found, its writes may be close to being refused.
        let ends_break =
            contact.heard.as_ref().is_some_and(|heard| now.since(heard.at) >= usual_gap + contact.slack() / 4);
        if is_new_leader || is_calling || ping.is_question || ends_break && ping.wants_reply {
            self.due.insert(from.site);
        }
        contact.heard = Some(Heard { leader: from, term: ping.term, sent: ping.sent, at: now });
        (contact.lanes_made, contact.has_late_lane) = (ping.lanes_made, ping.has_late_lane);
        contact.interest.clone_from(&ping.interest);
        contact.relay_keys.theirs = ping.relay_key;
        (contact.schema_in_force, contact.is_hurried) = (ping.schema_in_force, ping.is_hurried);
        contact.strained_until = if ping.is_strained == Some(true) { now + silence } else { now };
        contact.stalls = stalls;
        if ping.wants_reply {
            contact.wanted_until = now + 2 * silence;
        }
        let has_new_echo = reply.is_some_and(|reply| reply.echo.0 > contact.echo);
        // The gap that this ping ends is judged by what the last one promised.
        reply.inspect(|reply| self.note_line(now, from.site, reply.echo, was_lost));
        self.sites.entry(from.site).or_default().rhythm.hear(now, ping, has_new_echo, &self.context.tuning.timeouts);
        let reply = reply?;
        let (echo, held) = reply.echo;
        self.note_proof(now, from.site, reply.echo, reply.doubt);
        self.note_answered(now, from.site, ping, reply);
        let planned = self.context.plan.round_trip(self.context.site, from.site);
        let contact = self.contact(from.site);
        if let Some(assurance) = &ping.assurance {
            contact.assurances.received = Some((assurance.clone(), echo + assured_for - reply.doubt));
        }
        if has_new_echo {
            (contact.echo, contact.answered_at) = (echo, now);
            let round_trip = now.since(echo).saturating_sub(held);
            contact.round_trip = Some(round_trip);
            contact.clock_offset.note(now, round_trip, time.wall(now), ping.wall);
            contact.time_lead.note(time.at(echo), planned.min(round_trip) / 2, ping.time - held);
        }
        (contact.visible_through, contact.straggler) = (reply.progress.visible_through, reply.progress.straggler);
        contact.stored_through = reply.progress.stored_through.unwrap_or(contact.visible_through);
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
        let is_due = |it: &Contact| now.since(it.pinged_at) >= it.ping_interval(now, &self.context.tuning);
        self.due.extend(self.far.iter().filter(|site| is_due(&self.sites[site])));
        self.due.extend(self.unasked.iter().filter(|(_, due)| now >= **due).map(|(&site, _)| site));
        self.find_calls(now);
        let sight = LazyCell::new(|| host.replica.view.sight_of_site(now, host.members_sight));
        let may_see_awaited = self.has_rhythm && self.first_awaited <= host.replica.view.frontier.own.marks.late;
        let sees_awaited = may_see_awaited && self.first_awaited <= sight.through;
        if self.due.is_empty() && !is_beat && !sees_awaited {
            return;
        }
        self.has_rhythm = self.is_sparing(pending);
        let sight = *sight;
        let visible_through = |site| host.replica.view.frontier.inbox(site).promises.marks.late.min(sight.through);
        if is_beat {
            self.find_due(now, visible_through);
        }
        if sees_awaited {
            self.find_reports(now, sight.through, visible_through);
        }
        for site in std::mem::take(&mut self.due) {
            let contact = self.contact(site);
            contact.pinged_at = now;
            contact.awaited.retain(|&tick| tick > visible_through(site));
            let assurance = self.assure(now, site);
            let part = self.keep_rhythm(now, site);
            let is_question = self.take_question(now, site) || matches!(part, Some(Part::Calls(_)));
            let relay_key = self.relay_key_for(site);
            let contact = &self.sites[&site];
            let (state, stored) = (&host.replica.state, &host.replica.view.frontier);
            let acquaintance = Acquaintance {
                stream_id: state.frontier.inbox(site).stream_id,
                has_confirmed: state.outbox.holders.get(&site).is_some_and(|holder| holder.confirmed.0 > 0),
                first_format: Some(state.frontier.format_on_offer()),
            };
            let ping = Ping {
                term: self.term,
                stream_id,
                sent: now,
                time: host.time.at(now),
                wall: host.time.wall(now),
                acquaintance,
                timetable: timetable.clone(),
                lanes: (contact.lanes_made < pending.choice.made).then(|| (*pending.choice).clone()),
                lanes_made: pending.choice.made,
                has_late_lane: pending.has_late_lane(),
                interest: self.interest.in_writer(&self.context, site),
                wants_reply: now < contact.needed_until,
                reply: contact.reply(host, site, pending, sight),
                placement: placement(self, site),
                schema: state.frontier.changes.adopted,
                schema_in_force: stored.changes.in_force_at(stored.present()),
                assurance,
                is_hurried: part.is_none() && contact.is_busy(now),
                answered_through: Some(self.own_answered_through(pending)),
                is_question,
                relay_key,
                is_time_provisional: host.time.is_provisional().then_some(true),
                has_time_gap: host.time.has_gap().then_some(true),
                next_within: part.map(Part::period),
                is_strained: self.is_strained.then_some(true),
                stalls: self.own_stalls(now),
            };
            // A site that has gone quiet may have a new leader, or followers that stand in for the old.
            let quiet_max = 3 * heartbeat + contact.slack() / 4 + contact.rhythm.lull;
            let current = contact.heard.as_ref().filter(|it| now.since(it.at) < quiet_max);
            let nodes =
                self.context.placement().nodes(site).filter(|&node| current.is_none_or(|heard| heard.leader == node));
            host.outputs.extend(nodes.map(|node| Output::send(node, Body::Ping(Box::new(ping.clone())))));
        }
    }

    fn relay_key_for(&mut self, writer: SiteId) -> Option<StreamKey> {
        let Context { notary, plan, site, .. } = &*self.context;
        let (_, notary) = notary.as_ref().filter(|_| !plan.relays(writer, *site).is_empty())?;
        Some(*self.sites.get_mut(&writer)?.relay_keys.ours.get_or_insert_with(|| StreamKey(notary.draw_key())))
    }

    /// Reads here see `through` more than they did. Finds the writers that wait to hear of that. The next beat finds any that this leaves.
    fn find_reports(&mut self, now: Moment, through: Tick, visible_through: impl Fn(SiteId) -> Tick) {
        self.first_awaited = Tick::MAX;
        for (&site, contact) in self.sites.iter().filter(|(_, contact)| contact.is_active(now)) {
            if contact.awaited.front().is_some_and(|&tick| tick <= visible_through(site)) {
                self.due.insert(site);
            }
            self.first_awaited =
                contact.awaited.iter().copied().filter(|&it| it > through).fold(self.first_awaited, Tick::min);
        }
    }

    /// When the next ping is due to a site so far away that one at every beat is too few.
    pub fn next_far_ping_at(&self, now: Moment) -> Moment {
        let due_at = |it: &Contact| it.pinged_at + it.ping_interval(now, &self.context.tuning);
        self.far.iter().map(|site| due_at(&self.sites[site])).min().unwrap_or(Moment::MAX)
    }

    /// At a beat: finds those that cannot wait for the next.
    fn find_due(&mut self, now: Moment, visible_through: impl Fn(SiteId) -> Tick) {
        let heartbeat = self.context.tuning.timeouts.heartbeat;
        self.far.clear();
        for (&site, contact) in self.sites.iter_mut().filter(|(_, contact)| contact.is_active(now)) {
            contact.recent_writes *= FADING;
            let has_news = contact.awaited.front().is_some_and(|&tick| tick <= visible_through(site));
            let may_keep_rhythm = self.has_rhythm && contact.rhythm.is_kept;
            if may_keep_rhythm && contact.part_in_rhythm(now, &self.context.tuning.timeouts).is_some() {
                self.due.extend(has_news.then_some(site));
                continue;
            }
            let interval = contact.ping_interval(now, &self.context.tuning);
            // After two such recent packets, the next will probably take a ping along in time.
            let is_streaming = interval == heartbeat && now.since(contact.packets_sent_at[0]) < heartbeat;
            let wait = if is_streaming { Duration::ZERO } else { heartbeat * 9 / 10 };
            if interval < heartbeat {
                self.far.push(site);
            } else if now.since(contact.pinged_at) + wait >= interval || has_news {
                self.due.insert(site);
            }
        }
    }
}

impl Contact {
    /// A write needs proof from within [`crate::tuning::Timeouts::silence`]. That is already a round trip old when it comes, has
    /// waited for a ping at each end, and must leave a beat for the other site's doubt. Both ends see the same round trip.
    /// What a slow line adds to that is allowed for, and more pings would only slow it further.
    fn ping_interval(&self, now: Moment, tuning: &Tuning) -> Duration {
        let (heartbeat, silence) = (tuning.timeouts.heartbeat, tuning.timeouts.silence);
        let is_busy = self.is_busy(now) || self.is_hurried;
        let most = if is_busy { heartbeat } else { 2 * heartbeat };
        let needs_proof = (self.is_eager || is_busy) && !self.is_silent(now, silence);
        let round_trip = self.round_trip.filter(|_| needs_proof).unwrap_or_default().saturating_sub(self.excess);
        (silence.saturating_sub(round_trip + heartbeat) / 2).clamp(heartbeat / 4, most)
    }

    /// Whether `ping` seems older than the last, although its sender had a majority long after that one came. It is then neither
    /// late nor a replaced leader's: its site is back on old disks, which have old terms.
    fn has_gone_back(&self, ping: &Ping, reply: &Reply, silence: Duration) -> bool {
        self.heard.as_ref().is_some_and(|heard| {
            (ping.term, ping.sent) < (heard.term, heard.sent)
                && reply.echo.0.since(heard.at).saturating_sub(reply.doubt) >= silence
        })
    }

    fn is_busy(&self, now: Moment) -> bool {
        now < self.busy_until || self.writes_per_beat() >= HURRIED_FROM
    }

    /// Of those that need it as an eager peer.
    pub(super) fn writes_per_beat(&self) -> f32 {
        self.recent_writes * (1.0 - FADING)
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
            bookmark: inbox.bookmark.clone(),
            has_lost_rows: inbox.has_lost_rows().then_some(true),
            gap: for_leader(self.gap),
            chunk_gap: self.chunk_gap.filter(|_| !host.is_congested && !host.is_disk_full).map(for_leader),
            relayed: for_leader(self.relayed),
            tenure: pending.inbox(site).tenure,
            stamp: pending.inbox(site).stamp,
            idle: pending.inbox(site).idle.clone(),
            straggler: sight.straggler,
            stored_through: Some(inbox.promises.marks.late),
        };
        let doubt = heard.at.since(host.majority_at);
        Some(Reply { term: heard.term, echo: (heard.sent, host.now.since(heard.at)), doubt, progress })
    }
}
