//! Gives and takes the leases of [the rule of freshness](crate::rules::fresh).
//!
//! With each ping a writer gives an [`Assurance`]: for a while, it will answer no write that its [cover](super::cover) names, above a floor,
//! until that holder has confirmed it. Under it, the holder's transactions run at once, however far their clock trails.
//!
//! So a writer may answer without a holder once every assurance that left the write out has ended. It gives none to a silent
//! holder. For one that is only slow, the floor rises past the write in time for [`Timeouts::holders_wait`]. Neither end keeps
//! any of this: a holder's new leader has no assurance, and a writer's starts with its floor above all that was committed.
//!
//! [`Timeouts::holders_wait`]: crate::tuning::Timeouts::holders_wait

use std::time::Duration;

use tidemark_base::{LayoutId, Moment, SiteId, Tick};
use tidemark_wire::cover::Assurance;

use super::{Assurances, Contacts};

impl Assurances {
    fn raise_floor(&mut self, now: Moment) {
        while let Some((_, tick)) = self.recent.pop_front_if(|(due, _)| *due <= now) {
            self.floor = self.floor.max(tick);
        }
    }
}

impl Contacts {
    /// The answer to a write in `tick` has begun to wait for its holders. Returns when none of them can miss it any more.
    /// The floor rises sooner by `haste`, which the gateway is told of and counts on.
    pub fn note_awaited(&mut self, now: Moment, tick: Tick, haste: Duration) -> Moment {
        let timeouts = &self.context.tuning.timeouts;
        self.assurances.raise_floor(now);
        let patience = timeouts.holders_wait() - timeouts.assurance_at_writer();
        let due = now + patience.saturating_sub(haste);
        let recent = &mut self.assurances.recent;
        recent.insert(recent.partition_point(|&(other, _)| other <= due), (due, tick));
        due + timeouts.assurance_at_writer()
    }

    /// A transaction commits in `tick`, with rows of `table` that other sites' writers may read.
    pub fn note_write(&mut self, table: LayoutId, tick: Tick) {
        let last = self.assurances.last_written.entry(table).or_default();
        *last = tick.max(*last);
    }

    /// Says whether a write in `tick` may be answered although `holder` has not confirmed it, and notes that it is.
    pub fn pass_over(&mut self, now: Moment, holder: SiteId, tick: Tick) -> bool {
        let inherited_until = self.assurances.inherited_until;
        let exchanged = &mut self.contact(holder).assurances;
        let has_ended = now >= exchanged.given_until.max(inherited_until);
        if has_ended {
            exchanged.passed_over = exchanged.passed_over.max(tick);
        }
        has_ended
    }

    /// Gives `holder` no more assurances, and says whether the last has ended.
    pub fn stop_assuring(&mut self, now: Moment, holder: SiteId) -> bool {
        self.contact(holder).assurances.is_leaving = true;
        self.pass_over(now, holder, Tick(0))
    }

    /// What a transaction that came at `moment` may count on from `writer`.
    pub fn assurance_from(&self, writer: SiteId, moment: Moment) -> Option<&Assurance> {
        let (assurance, until) = self.sites.get(&writer)?.assurances.received.as_ref()?;
        #[cfg(debug_assertions)]
        if crate::Mistake::AssuranceNeverEnds.is_planted() {
            return Some(assurance);
        }
        (moment < *until).then_some(assurance)
    }

    /// For a ping that is about to answer the latest from `holder`.
    pub(super) fn assure(&mut self, now: Moment, holder: SiteId) -> Option<Assurance> {
        self.assurances.raise_floor(now);
        let (timeouts, (cover, offered)) = (&self.context.tuning.timeouts, self.assurances.cover.offered.as_ref()?);
        let contact = self.sites.get_mut(&holder)?;
        // A holder gets no stream until it has answered this leader, so it could not reach the floor yet.
        if contact.round_trip.is_none() || contact.is_silent(now, timeouts.silence) || contact.assurances.is_leaving {
            contact.assurances.withheld_at = now;
            return None;
        }
        contact.assurances.given_until = contact.heard.as_ref()?.at + timeouts.assurance_at_writer();
        let floor = self.assurances.floor.max(contact.assurances.passed_over);
        #[cfg(debug_assertions)]
        let floor = if crate::Mistake::AssureWithoutFloor.is_planted() { Tick(0) } else { floor };
        Some(Assurance { floor, follows: cover.followed.contains(&holder).then_some(true), ..offered.clone() })
    }
}
