//! The slower way in which two sites ping each other, among many sites and while neither has any other business with the other.
//!
//! One of the two *calls*, with a packet if it can, and the other only echoes each call at once. So the echo waits for no second
//! timer, and the calls can be twice as far apart as [`super::pings`] otherwise are. The caller is the one that needs a proof of
//! contact, or else the one whose stream takes a packet to the other in each phase anyway.
//!
//! | a call goes in time for | at least every |
//! | --- | --- |
//! | the caller's proof of contact, if it needs one | a silence, less the age that proofs have when they come |
//! | a holder's assurance to outlast an election at its writer | what that leaves of the lease, over long links |
//! | a detour to be sought as soon as at the usual pace, if writes often need the other site | two beats |
//! | the other site to hear something new within a silence | half a silence |
//!
//! Each ping says when the next is due, and the other site starts to count a quiet link only from then. No proof and no lease lasts any
//! longer for that. See `journal/calls-and-echoes.md`.

use std::time::Duration;

use tidemark_base::repair::is_far_slower;
use tidemark_base::{Moment, SiteId, Stage};
use tidemark_wire::message::Ping;

use super::silence::ROUND_TRIP_ALLOWED;
use super::{Contact, Contacts, Rhythm};
use crate::site::Frontier;
use crate::tuning::Timeouts;

/// With this many writes to a beat that need the other site, some would probably meet a cut before its detour is found.
const WRITTEN_FROM: f32 = 0.2;

/// A site's part in the rhythm, with the longest time between two calls.
#[derive(Clone, Copy)]
pub(super) enum Part {
    Calls(Duration),
    Echoes(Duration),
}

impl Part {
    pub fn period(self) -> Duration {
        let (Self::Calls(period) | Self::Echoes(period)) = self;
        period
    }
}

impl Contacts {
    /// Whether the site, with this `frontier`, tells its neighbours no more than they need. No clock follows another then.
    pub fn is_sparing(&self, frontier: &Frontier) -> bool {
        self.context.has_many_sites() && self.context.stage() == Stage::Settled && frontier.has_late_lane()
    }

    /// How much longer than usual the next ping from `site` may take.
    pub fn lull(&self, site: SiteId) -> Duration {
        self.sites.get(&site).map(|contact| contact.rhythm.lull).unwrap_or_default()
    }

    pub fn next_call_at(&self) -> Moment {
        self.calls_at
    }

    /// Finds the calls that are due, and those that nearly are, so that they share a wake-up.
    pub(super) fn find_calls(&mut self, now: Moment) {
        if now < self.calls_at {
            return;
        }
        let soon = now + self.context.tuning.timeouts.heartbeat / 5;
        self.calls_at = Moment::MAX;
        for (&site, contact) in &mut self.sites {
            if contact.rhythm.call_at.take_if(|at| *at <= soon).is_some() && contact.is_active(now) {
                self.due.insert(site);
            }
            self.calls_at = self.calls_at.min(contact.rhythm.call_at.unwrap_or(Moment::MAX));
        }
    }

    /// A ping is going to `site`. Returns this site's part, if the two keep a rhythm.
    pub(super) fn keep_rhythm(&mut self, now: Moment, site: SiteId) -> Option<Part> {
        let contact = self.sites.get_mut(&site)?;
        let part = contact.part_in_rhythm(now, &self.context.tuning.timeouts).filter(|_| self.has_rhythm);
        contact.rhythm.call_at = if let Some(Part::Calls(period)) = part { Some(now + period) } else { None };
        contact.rhythm.is_kept = part.is_some();
        self.calls_at = self.calls_at.min(contact.rhythm.call_at.unwrap_or(Moment::MAX));
        part
    }

    /// Works out what the placement means for the pings of `site`.
    pub(super) fn find_rhythm(&mut self, site: SiteId) {
        let (placement, own) = (self.context.placement(), self.context.site);
        let claim = |from, to| {
            let holdings = || placement.holdings(from).map(|(.., holding)| holding);
            let needs_proof = holdings().any(|it| it.eager_peers.contains(&to));
            (needs_proof, holdings().any(|it| it.audience.contains(&to)), placement.index(from))
        };
        let (ours, theirs) = (claim(own, site), claim(site, own));
        let (calls_by_plan, needs_proof) = (ours > theirs, ours.0);
        let planned_round_trip = self.context.plan.round_trip(own, site);
        let rhythm = &mut self.contact(site).rhythm;
        *rhythm = Rhythm { calls_by_plan, needs_proof, planned_round_trip, ..*rhythm };
    }
}

impl Rhythm {
    pub fn hear(&mut self, now: Moment, ping: &Ping, has_new_echo: bool, timeouts: &Timeouts) {
        (self.promised, self.is_wanted) = (ping.next_within.map(|it| it.min(timeouts.silence / 2)), ping.wants_reply);
        let lull = self.promised.unwrap_or_default().saturating_sub(timeouts.heartbeat * 3 / 2);
        // If the link is cut one way, the other site goes back to the usual pace. That must not shorten the time to find a detour.
        self.lull = if has_new_echo { lull } else { lull.max(self.lull) };
        if ping.is_question {
            self.called_at = now;
        }
    }

    /// A proof has come that would have this `age` if the other site had echoed at once.
    pub fn note_proof(&mut self, age: Duration) {
        self.proof_age = age.max(self.proof_age - self.proof_age / 64);
    }

    fn period(&self, round_trip: Duration, timeouts: &Timeouts) -> Duration {
        let Timeouts { heartbeat, silence, .. } = *timeouts;
        // The echoed ping is up to two periods, a round trip and a beat old. A new leader then needs a beat and three trips.
        let for_lease = (timeouts.assurance().saturating_sub(self.planned_round_trip * 5 / 2 + 2 * heartbeat) / 2)
            .max(2 * heartbeat);
        // A proof lasts longer by as much as the line is slower than usual.
        let round_trip = round_trip.min(self.planned_round_trip.max(ROUND_TRIP_ALLOWED));
        let for_proof = silence.saturating_sub(self.proof_age.max(round_trip + heartbeat) + heartbeat / 2);
        let period = for_lease.min(silence / 2 - heartbeat / 10);
        if self.needs_proof { period.min(for_proof).max(heartbeat / 2) } else { period }
    }
}

impl Contact {
    /// `None` if it must be pinged at the usual pace, as when a ping is overdue or the line has become slow.
    pub(super) fn part_in_rhythm(&self, now: Moment, timeouts: &Timeouts) -> Option<Part> {
        let (rhythm, heard, round_trip) = (&self.rhythm, self.heard.as_ref()?, self.round_trip?);
        let quiet = timeouts.usual_quiet() + rhythm.lull;
        let is_calm = now.since(heard.at) < quiet
            && now.since(self.answered_at) < 2 * quiet
            && !is_far_slower(round_trip, rhythm.planned_round_trip, Duration::ZERO);
        if !is_calm || now < self.busy_until || self.is_hurried {
            return None;
        }
        let is_needed = now < self.needed_until;
        if if is_needed == rhythm.is_wanted { rhythm.calls_by_plan } else { is_needed } {
            let most = if self.writes_per_beat() >= WRITTEN_FROM { 2 * timeouts.heartbeat } else { Duration::MAX };
            return Some(Part::Calls(rhythm.period(round_trip, timeouts).min(most)));
        }
        rhythm.promised.filter(|_| now.since(rhythm.called_at) < quiet).map(Part::Echoes)
    }
}
