//! How long after its time a site takes a step that none of its own transactions waits for.
//!
//! Steps end at the same ticks everywhere. Sites that share machines, disks or a line would all sync and send at once, and a booking
//! that came just then would queue behind them. So each waits for its own part of the [room](super::lead::Lead::room) that its links leave it.
//! Its marks then still reach its holders no later than those of the site with the longest link. No clock is ever ahead of the time for this,
//! and one that steps late goes right up to the present. See `journal/calls-and-echoes.md`.

use std::time::Duration;

use tidemark_base::Tick;

/// No site waits for more than this part of a step.
const PART_MAX: f32 = 1.0 / 3.0;
/// Its multiples spread evenly, however many there are.
const GOLDEN_RATIO: f32 = 0.618_034;

pub(super) struct Stagger {
    /// This site's part of its room.
    part: f32,
    /// The wait for a step of a whole phase.
    pub most: Duration,
    /// The time at which the clock last moved.
    pub stepped_at: Tick,
}

impl Stagger {
    /// For the site at `index` in the order.
    pub fn new(index: usize) -> Self {
        Self { part: (index as f32 * GOLDEN_RATIO).fract(), most: Duration::ZERO, stepped_at: Tick(0) }
    }

    /// It is whole milliseconds, as a clock's steps are.
    pub fn fit(&mut self, room: Duration, phase: Duration) {
        self.most = Duration::from_millis(room.min(phase.mul_f32(PART_MAX)).mul_f32(self.part).as_millis() as u64);
    }

    /// The wait for a step that is `stride` of the `step_count` in a phase.
    pub fn wait(&self, stride: u64, step_count: u64) -> Duration {
        Duration::from_millis(self.most.as_millis() as u64 * stride / step_count)
    }
}
