//! How many blocks of one node may be inside their windows at once.
//!
//! Blocks share their node's threads and their machine's cores. With too many, each only takes longer, and they all miss the window
//! together, lose, and come back. So the limit falls while blocks both miss their windows and take far longer than they can. Slow
//! clients alone do not keep it down: what they take even at the lowest limit becomes the time that is expected.

use std::time::Duration;

const LIMITS: (f32, f32) = (6.0, 40.0);
const FIRST_LIMIT: f32 = 24.0;
/// Blocks that are quicker than this have missed their windows for some other reason.
const CONGESTED_FROM: Duration = Duration::from_millis(30);
/// One block in this many may miss its window.
const PASSES_PER_MISS: usize = 20;

pub(super) struct Throttle {
    limit: f32,
    /// What a block takes when it has not queued.
    block_time_min: Duration,
    /// In this window.
    has_held_back: bool,
}

impl Throttle {
    pub fn new() -> Self {
        Self { limit: FIRST_LIMIT, block_time_min: CONGESTED_FROM / 2, has_held_back: false }
    }

    /// Whether one more may join so many.
    pub fn admits(&mut self, inside: usize) -> bool {
        let has_room = (inside as f32) < self.limit;
        self.has_held_back |= !has_room;
        has_room
    }

    /// A block that takes longer has mostly queued.
    pub fn congested_from(&self) -> Duration {
        CONGESTED_FROM.max(2 * self.block_time_min)
    }

    /// A window has closed on `missed` of the blocks that it was `given` to, which now take `block_time`.
    pub fn note_close(&mut self, given: usize, missed: usize, block_time: Duration) {
        let has_held_back = std::mem::take(&mut self.has_held_back);
        self.block_time_min = self.block_time_min.min(block_time);
        if missed * PASSES_PER_MISS > given && block_time > self.congested_from() {
            if self.limit == LIMITS.0 {
                self.block_time_min += self.block_time_min / 8;
            }
            self.limit = (self.limit * 0.9).max(LIMITS.0);
        } else if has_held_back {
            self.limit = (self.limit + 1.0).min(LIMITS.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after so many windows that are full, in which a block takes `millis` for each limit, and misses if that is over 60.
    fn settle(throttle: &mut Throttle, windows: usize, millis: impl Fn(f32) -> f32) -> f32 {
        for _ in 0..windows {
            assert!(!throttle.admits(100));
            let time = millis(throttle.limit);
            throttle.note_close(100, if time > 60.0 { 50 } else { 0 }, Duration::from_millis(time as u64));
        }
        throttle.limit
    }

    #[test]
    fn it_lets_in_as_many_as_can_end_in_time_and_more_again_once_the_load_has_fallen() {
        let throttle = &mut Throttle::new();
        assert!((10.0..=13.0).contains(&settle(throttle, 40, |limit| 5.0 * limit)));
        assert_eq!(settle(throttle, 30, |_| 10.0), LIMITS.1);
    }

    #[test]
    fn clients_that_are_slow_at_any_limit_do_not_keep_it_down() {
        assert_eq!(settle(&mut Throttle::new(), 70, |_| 120.0), LIMITS.1);
    }
}
