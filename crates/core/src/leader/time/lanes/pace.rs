//! How many steps a site's late clock takes in a phase.
//!
//! Each step is a log entry here and a packet to every holder, whatever it carries. So a site takes only as many as its
//! writes pay for. A quiet one takes one step in each phase, which is all that turns and early answers need. Its copies are then
//! up to a phase older, and its first sell-out waits up to a phase longer. See journal/paying-for-traffic.md.

use tidemark_base::Tick;

use super::phases::Phases;

/// A step takes this many writes, or one for every so many holders if that is more.
const WRITES_PER_STEP: u64 = 4;
const HOLDERS_PER_WRITE: u64 = 3;

pub(super) struct Pace {
    writes_per_step: u64,
    /// When the phase that is being counted ends.
    phase_end: Tick,
    /// The writes of that phase, and of the one before.
    writes: [u64; 2],
    /// Until when it takes every step, since fences start above the summary mark, which is a step ahead.
    hurried_until: Tick,
    is_hurried: bool,
    /// Whether the leader is working in cycles, and whether it was when the phase began. A step then takes twice the writes, and time.
    is_sparing: [bool; 2],
}

impl Pace {
    pub fn new(holder_count: usize) -> Self {
        let writes_per_step = WRITES_PER_STEP.max(holder_count as u64 / HOLDERS_PER_WRITE);
        Self {
            writes_per_step,
            phase_end: Tick(0),
            writes: [0; 2],
            hurried_until: Tick(0),
            is_hurried: false,
            is_sparing: [false; 2],
        }
    }

    pub fn note_write(&mut self) {
        self.writes[0] += 1;
    }

    pub fn note_cycles(&mut self, is_in_cycles: bool) {
        self.is_sparing[0] = is_in_cycles;
    }

    pub fn hurry_until(&mut self, time: Tick) {
        (self.hurried_until, self.is_hurried) = (time, true);
    }

    /// Steps grow longer only here, at the start of a phase, so no holder waits for one that is then left out.
    pub fn watch(&mut self, phases: Phases, time: Tick) {
        let phase_end = phases.step_around(time, u64::MAX).1;
        if std::mem::replace(&mut self.phase_end, phase_end) != phase_end {
            (self.writes, self.is_hurried) = ([0, self.writes[0]], time < self.hurried_until);
            self.is_sparing[1] = self.is_sparing[0];
        }
    }

    /// How many of the shortest steps make one.
    pub fn stride(&self, phases: Phases) -> u64 {
        let paid_for = self.writes[0].max(self.writes[1]) / self.writes_per_step;
        let paid_for = if self.is_sparing[1] { paid_for.min(phases.step_count()) / 2 } else { paid_for };
        if self.is_hurried { 1 } else { phases.step_count().div_ceil(paid_for.max(1)) }
    }
}
