//! Chooses between a holder's planned relays and the direct link.
//!
//! The holder reports the latest packet that reached it through the relays. If that grows old, a relay is slow or lost,
//! and the stream goes around them. Empty packets still test the relays, and the stream returns once they keep time.
//!
//! The planner uses relays wherever they delay no early clock. But readers wait for late marks, which no clock follows. So
//! a stream with late fragments keeps its relays only if they take no longer than the network's longest link.
//! With two lanes no clock follows the early marks either, and a holder stops its clock only for one that is not far behind.

use std::time::Duration;

use tidemark_base::repair::Backoff;
use tidemark_base::{Moment, SiteId, Stage};

use crate::context::Context;
use crate::leader::time::lanes::phases::Phases;

const PROBATION_MAX: Duration = Duration::from_secs(8);

pub(in crate::leader) struct Route {
    /// The first relay, if the plan has any and they are fit for the stream.
    pub relay: Option<SiteId>,
    /// The same for each [`Haste`].
    relay_by_haste: [Option<SiteId>; 3],
    haste: Haste,
    /// Whether the holder would take what relays bring. See [`super::provenance`].
    allows_relays: bool,
    /// The oldest that the holder's report should be.
    allowance: Duration,
    /// How much longer the relays take than the direct link.
    excess: Duration,
    /// See [`Self::lull`].
    lull: Duration,
    /// How long the relays must keep time before they are trusted again. It grows if they then fail at once.
    probation: Duration,
    probations: Backoff,
    /// The plan's for the direct link.
    round_trip: Duration,
    relayed: Moment,
    /// While they are being bypassed: when they were last late.
    late_at: Option<Moment>,
}

/// What at the holder waits for the stream's marks, other than a clock that follows them.
#[derive(Clone, Copy)]
pub(in crate::leader) enum Haste {
    None,
    /// The turns of its early lane.
    Turns,
    /// The readers of late fragments.
    LateMarks,
}

impl Route {
    pub fn new(context: &Context, now: Moment, holder: SiteId) -> Self {
        // Across the switch to another placement, the relays of one plan may be going by the other.
        let is_switching = matches!(context.stage(), Stage::Fence | Stage::Switch);
        // A relay that has settled such a change would leave out the rows for a leftover.
        let mut losses = context.placement().spec().losses();
        let has_leftovers = losses.any(|loss| loss.ends.is_none() && !loss.leftovers.is_empty());
        let relays = if is_switching || has_leftovers { &[] } else { context.plan.relays(context.site, holder) };
        let circuit: Vec<_> =
            [context.site].into_iter().chain(relays.iter().copied()).chain([holder, context.site]).collect();
        let travel: Duration = circuit.windows(2).map(|hop| context.plan.round_trip(hop[0], hop[1]) / 2).sum();
        let one_way = travel - context.plan.round_trip(holder, context.site) / 2;
        let is_quick = one_way <= context.longest_link;
        let allows_turns = is_quick || one_way <= context.tuning.clocks.hold_max / 2;
        let relay = relays.first().copied();
        Self {
            relay,
            relay_by_haste: [relay, relay.filter(|_| allows_turns), relay.filter(|_| is_quick)],
            haste: Haste::None,
            allows_relays: true,
            allowance: travel + 6 * context.tuning.timeouts.heartbeat,
            excess: travel.saturating_sub(context.plan.round_trip(context.site, holder)),
            lull: Phases::new(context).length().saturating_sub(context.tuning.timeouts.heartbeat),
            probation: Duration::ZERO,
            probations: Backoff::new(PROBATION_MAX.min(2 * context.tuning.timeouts.stall), PROBATION_MAX),
            round_trip: context.plan.round_trip(context.site, holder),
            relayed: now,
            late_at: None,
        }
    }

    /// Goes by another plan. Returns whether that changes the way, so that what is under way must go again.
    pub fn replan(&mut self, context: &Context, now: Moment, holder: SiteId) -> bool {
        let mut new = Self::new(context, now, holder);
        new.allows_relays = self.allows_relays;
        new.suit(now, self.haste);
        if new.relay == self.relay {
            (new.relayed, new.late_at) = (self.relayed, self.late_at);
        }
        std::mem::replace(self, new).relay != self.relay
    }

    /// Returns whether that changes the way, so that what is under way must go again.
    pub fn suit(&mut self, now: Moment, haste: Haste) -> bool {
        self.haste = haste;
        let relay = self.relay_by_haste[haste as usize].filter(|_| self.allows_relays);
        let is_new = std::mem::replace(&mut self.relay, relay) != relay;
        if is_new {
            (self.relayed, self.late_at) = (now, None);
        }
        is_new
    }

    /// Likewise.
    pub fn allow_relays(&mut self, now: Moment, allows_relays: bool) -> bool {
        std::mem::replace(&mut self.allows_relays, allows_relays) != allows_relays && self.suit(now, self.haste)
    }

    /// How much longer than usual the stream may go without a packet. Late marks bring one in each phase, so a packet between
    /// those would only show a loss a little sooner.
    pub fn lull(&self) -> Duration {
        if matches!(self.haste, Haste::LateMarks) { self.lull } else { Duration::ZERO }
    }

    /// By how much the stream's round trip exceeds the pings', according to the plan.
    pub fn excess(&self) -> Duration {
        if self.relay.is_some() && !self.is_bypassing() { self.excess } else { Duration::ZERO }
    }

    pub fn is_bypassing(&self) -> bool {
        self.late_at.is_some()
    }

    pub fn first_hop(&self, holder: SiteId) -> SiteId {
        self.relay.filter(|_| !self.is_bypassing()).unwrap_or(holder)
    }

    pub fn note_relayed(&mut self, sent: Moment) {
        self.relayed = self.relayed.max(sent);
    }

    /// Returns whether the stream has just left the relays, so that what they were carrying must go again. The holder's
    /// reports may be further apart than usual, by `report_lull`.
    pub fn review(&mut self, now: Moment, direct_round_trip: Duration, report_lull: Duration) -> bool {
        // What the direct link has gained too is one end's own line, which no way avoids.
        let allowance = self.allowance + self.lull() + report_lull + direct_round_trip.saturating_sub(self.round_trip);
        if self.relay.is_some() && now.since(self.relayed) > allowance {
            let has_left = self.late_at.replace(now).is_none();
            if has_left {
                if !self.probations.is_pausing(now - PROBATION_MAX) {
                    self.probations.reset();
                }
                self.probation = self.probations.pause(now).since(now);
            }
            return has_left;
        }
        self.late_at.take_if(|late_at| now.since(*late_at) >= self.probation);
        false
    }
}
