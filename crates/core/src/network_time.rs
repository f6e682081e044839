//! The time that all sites agree on, more or less.
//!
//! It starts from the wall clock and then runs on the monotonic one, so a wall clock that jumps changes nothing. Sites
//! pass it on, and whoever is behind jumps forward: otherwise a site whose clock is an hour ahead would grant fences
//! that start an hour from now. No site's clock passes it, so measuring lag against it never underestimates.

use std::time::Duration;

use tidemark_base::{Moment, Tick};

/// A wall clock that is further ahead of the cluster than this is wrong. Any less may be the age of the reading.
const LEAD_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(crate) struct NetworkTime {
    /// Added, with wrapping, to a moment.
    offset: u64,
    /// The same for this machine's wall clock.
    wall_offset: u64,
    /// Whether it comes from the running cluster, and not only from this machine's wall clock.
    is_shared: bool,
}

impl NetworkTime {
    pub fn from_wall(now: Moment, wall: Tick) -> Self {
        let offset = wall.0.wrapping_sub(now.0);
        Self { offset, wall_offset: offset, is_shared: false }
    }

    pub fn at(self, moment: Moment) -> Tick {
        Tick(moment.0.wrapping_add(self.offset))
    }

    /// The moment at which the time will be `tick`, or `now` if that has passed.
    pub fn when(self, now: Moment, tick: Tick) -> Moment {
        now + tick.since(self.at(now))
    }

    pub fn shared(self, now: Moment) -> Option<Tick> {
        self.is_shared.then(|| self.at(now))
    }

    /// Takes in another node's reading. The first one replaces a wall clock that is far ahead, so that a single machine
    /// does not drag the cluster along when it restarts. A plausible wall clock stands: a reading is as old as its
    /// journey, and every lag would be understated by that much.
    pub fn hear(&mut self, now: Moment, time: Tick) {
        let wall = Tick(now.0.wrapping_add(self.wall_offset));
        let time = if wall.since(time) <= LEAD_MAX { time.max(wall) } else { time };
        if !self.is_shared || time > self.at(now) {
            (self.offset, self.is_shared) = (time.0.wrapping_sub(now.0), true);
        }
    }

    /// A leader has nobody to ask, so it vouches for what it has, as long as that is not behind its site's `clock`.
    pub fn lead(&mut self, now: Moment, clock: Tick) {
        self.is_shared = true;
        self.hear(now, clock);
    }
}
