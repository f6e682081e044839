//! Tells whether a node's blocks want [windows](crate::habits) in a crowd.
//!
//! A lone block that cannot have its window goes on without, and wins by a retry. But retries make the clocks stand, which makes the
//! marks late for more windows. So one of a crowd waits longer for late marks, and is refused if that is in vain.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::Moment;

/// So many in this time are a crowd.
const CROWD: u32 = 32;
const SPAN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct WindowDemand(Mutex<Count>);

#[derive(Default)]
struct Count {
    since: Moment,
    blocks: u32,
    crowded_until: Moment,
}

impl WindowDemand {
    /// Counts a block, and says whether it is one of a crowd.
    pub fn note(&self, now: Moment) -> bool {
        let mut count = self.0.lock();
        if now >= count.since + SPAN {
            (count.since, count.blocks) = (now, 0);
        }
        count.blocks += 1;
        if count.blocks >= CROWD {
            count.crowded_until = now + SPAN;
        }
        now < count.crowded_until
    }
}
