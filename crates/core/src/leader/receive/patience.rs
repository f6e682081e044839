//! How long what comes to the leader can wait, as it tells its node. All of this only saves work.

use std::time::Duration;

use tidemark_base::Moment;

use crate::leader::Leader;

impl Leader {
    /// Whether so many clients write that their entries wait for company. The site then saves what work it can.
    pub fn is_gathering(&self) -> bool {
        self.pending.cadence.is_gathering()
    }

    /// The members that wait for the entry that has just been sealed, for other reasons than its answers.
    pub fn take_awaited_by(&mut self) -> tidemark_consensus::MemberSet {
        std::mem::take(&mut self.pending.cadence.awaited_by)
    }

    /// Whether entries come at their own pace, so that other sites' messages lose little by waiting for company.
    /// With one lane, a transaction that waits is part of a chain of sites, and each would add its delay.
    pub fn has_steady_entries(&self) -> bool {
        let is_in_chain = self.clocks.late.is_none() && self.scheduler.open_count() > 0;
        self.pending.cadence.is_steady() && !is_in_chain && !self.scheduler.has_crowded_row()
    }

    /// How long other sites' messages can wait for company while few clients write.
    pub fn patience_for_sites(&self) -> Duration {
        let late = self.clocks.late.as_ref().filter(|_| self.clocks.alternating.is_some());
        late.map(|late| self.contacts.patience(late.phases.length())).unwrap_or_default()
    }

    /// Whether all that it is doing can go at the pace of its node's [cycles](crate::node::resting).
    pub fn may_rest(&self) -> bool {
        self.contacts.is_sparing(&self.pending.frontier)
            && self.has_steps_left == [false; 2]
            && !self.has_full_entry()
            && self.scheduler.may_rest()
    }

    /// Whether the pings and packets that it has taken in may let anything go on before its next poll is due.
    pub fn awaits_other_sites(&self) -> bool {
        !self.contacts.is_sparing(&self.pending.frontier)
            || self.clocks.alternating.is_none()
            || self.clocks.late.as_ref().is_none_or(|late| !late.keeps_time())
            || self.scheduler.awaits_other_sites()
    }

    /// The first after any that is due `now`.
    pub fn next_beat(&self, now: Moment) -> Moment {
        if now < self.beat_at { self.beat_at } else { now + self.context.tuning.timeouts.heartbeat }
    }
}
