//! The time that all sites agree on, more or less.
//!
//! It starts from the wall clock and then runs on the monotonic one, so a wall clock that jumps back or far changes
//! nothing. Sites pass it on, and whoever is behind jumps forward: otherwise a site whose clock is an hour ahead would
//! grant fences that start an hour from now. No site's clock passes it, so lag measured against it is never too small.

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

    /// Keeps up with a wall clock that gains on the monotonic one. Otherwise the next node to start would bring the
    /// whole gain at once, and distant sites, which hear of it late, would understate their lag from then on.
    pub fn follow_wall(&mut self, now: Moment, wall: Tick) {
        self.wall_offset = wall.0.wrapping_sub(now.0);
        if wall > self.at(now) && wall.since(self.at(now)) <= LEAD_MAX {
            self.offset = self.wall_offset;
        }
    }

    /// A leader has nobody to ask, so it vouches for what it has, as long as that is not behind its site's `clock`.
    pub fn lead(&mut self, now: Moment, clock: Tick) {
        self.is_shared = true;
        self.hear(now, clock);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_wall_clock_that_gains_but_not_one_that_jumps_back_or_far() {
        let mut time = NetworkTime::from_wall(Moment(0), Tick(1000));
        for (wall, expected) in [(1105, 1105), (50, 1105), (3_600_000_000, 1105), (1110, 1110)] {
            time.follow_wall(Moment(100), Tick(wall));
            assert_eq!(time.at(Moment(100)), Tick(expected));
        }
    }
}
