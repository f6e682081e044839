//! How a leader among many sites works while its machine is short of CPU. This only saves work.
//!
//! A turn costs much the same whatever it brings, since all of it runs with cold caches. So the leader then works in *cycles*. At the start
//! of each it takes in all that has come from clients, members and other sites, runs it, and proposes one entry. It applies and publishes that
//! as soon as it is committed, and otherwise *rests*. To everything else this is a process that is a little slow to get a processor.
//! See `journal/cycles.md`.

use std::time::Duration;

use tidemark_base::Moment;

use super::Node;

impl Node {
    /// Whether [`crate::Load::cycle`] is of any use to it now.
    pub fn may_work_in_cycles(&self) -> bool {
        self.leader.is_some() && self.context.has_many_sites()
    }

    /// At the start of a poll. Returns whether the leader is to be left alone in it.
    pub(super) fn goes_on_resting(&mut self, now: Moment) -> bool {
        let is_resting = self.cycle_ends().is_some_and(|end| now < end);
        if !is_resting && let Some(leader) = &self.leader {
            self.consensus.set_thrift(self.context.tuning.clocks.entry_interval.max(self.cycle() * 2 / 3));
            self.cycle_ends = end_of_cycle(now, self.load.cycle, leader.next_beat(now));
        }
        is_resting
    }

    /// Zero unless it is working in cycles.
    pub(super) fn cycle(&self) -> Duration {
        self.cycle_ends().map_or(Duration::ZERO, |_| self.load.cycle)
    }

    /// `None` unless it is working in cycles, and has nothing under way that would be slowed by more than one of them.
    pub(super) fn cycle_ends(&self) -> Option<Moment> {
        let leader = self.leader.as_ref().filter(|_| !self.load.cycle.is_zero() && !self.load.is_thread_busy)?;
        (self.consensus.can_propose() && leader.may_rest()).then_some(self.cycle_ends)
    }
}

/// Each beat begins a cycle, so no heartbeat is late.
fn end_of_cycle(now: Moment, length: Duration, beat_at: Moment) -> Moment {
    let left = beat_at.since(now);
    if length.is_zero() { now } else { now + left / (left.div_duration_f32(length).round() as u32).max(1) }
}
