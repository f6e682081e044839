//! For how long past the end of its phase the late clock may wait for blocks that have [passes](super::windows).
//!
//! What a site gains by being late, the partners that read its rows lose, so it pays only where much is done. Each block that
//! ends in its window therefore earns a little, and clients that pause earn nothing. `journal/keeping-a-hot-row-busy.md` has the figures.

use std::time::Duration;

use crate::LeaseTuning;

/// About half of a hot row's turn on a full machine.
const EARNED_PER_BLOCK: Duration = Duration::from_millis(4);
/// So many earn nothing. They would meet at a quiet site by chance.
const UNCOUNTED: u32 = 2;
/// A block is let in if it should end this long before the clock must move. One in four takes longer than it should.
const MARGIN: Duration = Duration::from_millis(10);
/// If blocks on free rows needed more, all sites would be late, all marks would come as late, and a crowded row would gain nothing.
const USUAL_MAX: Duration = Duration::from_millis(20);

pub(in crate::leader) struct Overrun {
    least: Duration,
    most: Duration,
    /// How many blocks have ended in this window, and in the two before it. A site at an end of the order has one in every other phase.
    ended: [u32; 3],
}

impl Overrun {
    pub fn new(tuning: &LeaseTuning) -> Self {
        Self { least: tuning.overdue_hold_max, most: tuning.window_overrun_max, ended: [0; 3] }
    }

    pub fn note_end_in_time(&mut self) {
        self.ended[0] += 1;
    }

    pub fn close(&mut self) {
        self.ended = [0, self.ended[0], self.ended[1]];
    }

    /// For blocks that are at work.
    pub fn longest(&self) -> Duration {
        let counted = self.ended.into_iter().fold(0, u32::max).saturating_sub(UNCOUNTED);
        (self.least + EARNED_PER_BLOCK * counted).min(self.most)
    }

    /// What a block that is let in may count on.
    pub fn planned(&self) -> Duration {
        self.longest().saturating_sub(MARGIN).max(self.least)
    }

    /// Phases are stretched if blocks on free rows need more.
    pub fn usual(&self) -> Duration {
        self.planned().min(USUAL_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_earned_by_blocks_that_end_in_time_and_lasts_for_two_more_windows() {
        let mut overrun = Overrun::new(&LeaseTuning::default());
        let after = [2, 7, 100, 0, 0, 0].map(|ended| {
            (0..ended).for_each(|_| overrun.note_end_in_time());
            let times = [overrun.longest(), overrun.planned(), overrun.usual()].map(|it| it.as_millis());
            overrun.close();
            times
        });
        assert_eq!(after, [[10; 3], [30, 20, 20], [50, 40, 20], [50, 40, 20], [50, 40, 20], [10; 3]]);
    }
}
