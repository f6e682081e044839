//! The time that all sites agree on, more or less.
//!
//! It starts from the wall clock and then runs on the monotonic one, so a wall clock that jumps back or far changes
//! nothing. Sites pass it on, and whoever is behind jumps forward: otherwise a site whose clock is an hour ahead would
//! grant fences that start an hour from now. No site's clock passes it, so lag measured against it is never too small.
//! Between jumps it runs slow until it is back at a plausible wall clock, so it follows a correction without going back.

use std::time::Duration;

use tidemark_base::{Moment, Tick};

/// A wall clock that is further ahead of the cluster than this is wrong. Any less may be the age of the reading.
const LEAD_MAX: Duration = Duration::from_secs(10);
/// No machine's clock can be this far from another's. Following such a reading could run the time to its end.
const LEAP_MAX: Duration = Duration::from_secs(1000 * 365 * 24 * 3600);
/// A larger step shows that the cluster's time is not this machine's wall clock.
const STEP_MAX: Duration = Duration::from_secs(1);
/// How many readings from afar are then taken to be as old as the plan says. If that went on for good, a plan that
/// overstates a link would have its two ends drive each other ever further ahead.
const SETTLING_READINGS: u16 = 512;
/// How long after its start a node may wait for another's reading, rather than lead by a wall clock that is in doubt.
const DOUBT_MAX: Duration = Duration::from_secs(1);
/// While it is ahead of a plausible wall clock, it loses one part in this many, which [ages](NetworkTime::age) allow for. Distant sites hear of a lead late, and
/// understate their lag for as long as it lasts. So once a clock that was 100 ms fast is set right, that ends in 0.8 s.
const EASING: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct NetworkTime {
    /// Added, with wrapping, to a moment.
    offset: u64,
    /// The same for this machine's wall clock.
    wall_offset: u64,
    /// Whether it comes from the running cluster, and not only from this machine's wall clock.
    is_shared: bool,
    /// The offset of the time that a leader goes by until this one is shared. See [`Self::lead_provisionally`].
    provisional: Option<u64>,
    /// See [`Self::note_log`].
    undated_through: Option<Tick>,
    /// The most that it has lost since any earlier time, less what it has been moved forward, and when it last lost any.
    eased: (Duration, Tick),
    /// How many of [`SETTLING_READINGS`] are left.
    settling: u16,
    started: Moment,
    wall_read_at: Moment,
}

impl NetworkTime {
    pub fn from_wall(now: Moment, wall: Tick) -> Self {
        let offset = wall.0.wrapping_sub(now.0);
        Self {
            offset,
            wall_offset: offset,
            is_shared: false,
            provisional: None,
            undated_through: None,
            eased: Default::default(),
            settling: 0,
            started: now,
            wall_read_at: now,
        }
    }

    pub fn at(self, moment: Moment) -> Tick {
        Tick(moment.0.wrapping_add(self.offset))
    }

    /// How long ago `tick` was. If that cannot be told, it is all the time that there has been.
    pub fn age(self, now: Moment, tick: Tick) -> Duration {
        let (lost, until) = self.eased;
        let lost_since = lost.min(until.min(self.at(now)).since(tick) / (EASING as u32 - 1));
        self.at(now).since(if self.can_date(tick) { tick } else { Tick(0) }) + lost_since
    }

    fn can_date(self, tick: Tick) -> bool {
        self.undated_through.is_none_or(|last| tick > last)
    }

    /// Takes in how far the site's log has `reached`. If the wall clock is behind that, and is all that this node has, then nothing says
    /// how long the site was down. Its time goes on from the log, so what is no later than that may be of any age.
    pub fn note_log(&mut self, now: Moment, reached: Tick) {
        if !self.is_shared && reached.since(self.wall(now)) > LEAD_MAX {
            self.undated_through = Some(reached);
        }
    }

    pub fn has_gap(self) -> bool {
        self.undated_through.is_some()
    }

    /// Comes before another node's `time` is heard. One that has no such gap dates everything again.
    pub fn hear_of_gap(&mut self, has_gap: bool, time: Tick) {
        #[cfg(debug_assertions)]
        if !has_gap && crate::Mistake::TimeGapNeverEnds.is_planted() {
            return;
        }
        if !has_gap {
            self.undated_through = None;
        } else if !self.is_shared {
            self.undated_through = self.undated_through.or(Some(time));
        }
    }

    /// What this machine's wall clock shows.
    pub fn wall(self, moment: Moment) -> Tick {
        Tick(moment.0.wrapping_add(self.wall_offset))
    }

    /// The time that early clocks go by, if they run `lead` ahead.
    pub fn ahead_by(self, lead: Duration) -> Self {
        Self { offset: self.offset.wrapping_add(lead.as_micros() as u64), ..self }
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
    ///
    /// When no wall clock can stand, the reading's `journey` is allowed for instead.
    pub fn hear(&mut self, now: Moment, time: Tick, journey: Duration) {
        let (own, wall) = (self.at(now), self.wall(now));
        if time.since(own) > LEAP_MAX {
            return;
        }
        let taken = |time: Tick| if wall.since(time) <= LEAD_MAX { time.max(wall) } else { time };
        let step = taken(time).since(own).max(if self.is_shared { Duration::ZERO } else { own.since(taken(time)) });
        if step > STEP_MAX {
            let ahead_seconds = time.since(wall).as_secs_f64() - wall.since(time).as_secs_f64();
            tracing::warn!(
                ahead_seconds,
                "the cluster's time is not this machine's; one of the clocks is or was wrong"
            );
            self.settling = SETTLING_READINGS;
        }
        let time = taken(if self.settling > 0 { time + journey.min(STEP_MAX / 4) } else { time });
        self.settling = self.settling.saturating_sub(u16::from(!journey.is_zero()));
        if !self.is_shared || time > own {
            let time = time.max(self.provisional.take().map_or(time, |offset| Tick(now.0.wrapping_add(offset))));
            (self.offset, self.is_shared) = (time.0.wrapping_sub(now.0), true);
            self.eased.0 = self.eased.0.saturating_sub(time.since(own));
        }
    }

    pub fn lost(self) -> Option<(Duration, Tick)> {
        Some(self.eased).filter(|(lost, _)| !lost.is_zero())
    }

    /// A node that has just started takes over what the site's time has [lost](Self::lost) too.
    pub fn hear_member(&mut self, now: Moment, time: Tick, lost: Option<(Duration, Tick)>) {
        let is_first = !self.is_shared;
        self.hear(now, time, Duration::ZERO);
        if let Some((lost, until)) = lost.filter(|_| is_first) {
            // Its own wall clock may have made up for some of that.
            self.eased = (lost.saturating_sub(self.at(now).since(time)), until);
        }
    }

    /// Keeps up with a wall clock that gains on the monotonic one. Otherwise the next node to start would bring the
    /// whole gain at once, and distant sites, which hear of it late, would understate their lag from then on.
    ///
    /// It also eases back to one that it is ahead of. Hearing only moves it forward, so every wobble of every clock
    /// would add up, with the same effect, even though the wall clocks all agree.
    pub fn follow_wall(&mut self, now: Moment, wall: Tick) {
        let (own, before) = (self.at(now), std::mem::replace(&mut self.wall_read_at, now));
        self.wall_offset = wall.0.wrapping_sub(now.0);
        if wall.since(own).max(own.since(wall)) <= LEAD_MAX {
            let eased = own.0.saturating_sub((now.0 / EASING).saturating_sub(before.0 / EASING));
            self.offset = eased.max(wall.0).wrapping_sub(now.0);
            let time = self.at(now);
            self.eased = match time < own {
                true => (self.eased.0 + own.since(time), time),
                false => (self.eased.0.saturating_sub(time.since(own)), self.eased.1),
            };
        }
    }

    /// Whether to wait for another site's reading before leading. A wall clock that is far from where the site's own
    /// `clock` stopped may be wrong, and the time could never be brought back from where it leads.
    pub fn is_in_doubt(self, now: Moment, clock: Tick) -> bool {
        self.is_unproven(now, clock) && now < self.started + DOUBT_MAX
    }

    pub fn is_unproven(self, now: Moment, clock: Tick) -> bool {
        !self.is_shared && clock > Tick(0) && self.at(now).since(clock).max(clock.since(self.at(now))) > LEAD_MAX
    }

    /// No reading has come, and a leader cannot tell a wrong wall clock from a long downtime. So it goes on from where its site's `clock`
    /// stopped, which commits it to nothing. Lags are still measured by the wall clock, unless that is [behind](Self::note_log).
    pub fn lead_provisionally(&mut self, now: Moment, clock: Tick) {
        self.provisional = Some(clock.0.wrapping_sub(now.0));
        self.offset = self.at(now).max(clock).0.wrapping_sub(now.0);
    }

    pub fn is_provisional(self) -> bool {
        !self.is_shared && self.provisional.is_some()
    }

    pub fn of_leader(self) -> Self {
        Self { offset: self.provisional.filter(|_| !self.is_shared).unwrap_or(self.offset), ..self }
    }

    /// Takes in the `wall` clock of a site whose time is provisional. If this one has nothing better either, it takes the earlier of the
    /// two that are not behind its site's `clock`, since a time that is too early can still go forward.
    pub fn hear_wall(&mut self, now: Moment, wall: Tick, clock: Tick) {
        if !self.is_shared {
            let possible = [self.wall(now), wall].into_iter().filter(|&wall| clock.since(wall) <= LEAD_MAX);
            self.hear(now, possible.min().unwrap_or(clock).max(clock), Duration::ZERO);
        }
    }

    /// The site is to take writes, so the wall clock must do.
    pub fn trust_wall(&mut self, now: Moment, clock: Tick) {
        self.hear_wall(now, self.wall(now), clock);
    }

    /// A leader has nobody to ask, so it vouches for what it has, as long as that is not behind its site's `clock`.
    pub fn lead(&mut self, now: Moment, clock: Tick) {
        self.is_shared = true;
        self.hear(now, clock, Duration::ZERO);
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

    #[test]
    fn wobbling_wall_clocks_do_not_drive_it_ever_further_ahead() {
        const WOBBLE: u64 = 500;
        let mut members = [NetworkTime::from_wall(Moment(0), Tick(0)); 2];
        let (mut now, mut latest) = (0, Tick(0));
        for step in 0..10_000 {
            now += 100_000;
            // Each in turn runs ahead for two seconds, and is then slewed back, its monotonic clock with it.
            let rise = |phase: u64| (phase % 40).min(40 - phase % 40) * WOBBLE / 20;
            let moments = [step, step + 20].map(|phase| Moment(now + rise(phase)));
            for (own, other) in [(0, 1), (1, 0)] {
                members[own].follow_wall(moments[own], Tick(moments[own].0));
                let reading = members[other].at(moments[other]);
                members[own].hear(moments[own], Tick(reading.0 - WOBBLE / 2), Duration::ZERO);
            }
            assert!(members[0].at(moments[0]) > std::mem::replace(&mut latest, members[0].at(moments[0])));
        }
        assert!(latest.0 <= now + 2 * WOBBLE, "{} µs ahead", latest.0 - now);
    }

    #[test]
    fn what_was_logged_before_a_start_with_a_slow_clock_has_no_known_age() {
        let (hour, now) = (Duration::from_secs(3600), Moment(0));
        let stopped = Tick(0) + 1000 * hour;
        for (wall, is_dated) in [(stopped - hour, false), (stopped + hour, true)] {
            let mut time = NetworkTime::from_wall(now, wall);
            time.note_log(now, stopped);
            time.lead_provisionally(now, stopped);
            assert!(time.age(now, stopped) >= hour);
            time.trust_wall(now, stopped);
            time.note_log(now + hour, stopped + hour);
            assert_eq!([stopped, stopped.next()].map(|tick| time.can_date(tick)), [is_dated, true]);
            time.hear_of_gap(false, stopped + hour);
            assert!(time.can_date(stopped));
        }
    }

    #[test]
    fn an_age_counts_what_the_time_has_lost_since() {
        const SECOND: u64 = 1_000_000;
        let mut time = NetworkTime::from_wall(Moment(0), Tick(0));
        time.hear(Moment(0), Tick(8 * SECOND), Duration::ZERO);
        let mut readings = Vec::new();
        for now in (0..100).map(|seconds| Moment(seconds * SECOND)) {
            time.follow_wall(now, Tick(now.0));
            readings.push((now, time.at(now)));
            assert!(readings.iter().all(|&(then, tick)| time.age(now, tick) == now.since(then)), "{now:?}");
        }
        assert_eq!(time.at(Moment(99 * SECOND)), Tick(99 * SECOND));
    }

    #[test]
    fn a_wild_reading_is_not_believed() {
        let mut time = NetworkTime::from_wall(Moment(0), Tick(1000));
        time.hear(Moment(0), Tick::MAX, Duration::ZERO);
        assert_eq!((time.at(Moment(100)), time.shared(Moment(100))), (Tick(1100), None));
    }

    #[test]
    fn two_sites_stop_driving_each_other_on_though_the_plan_overstates_their_link() {
        let [mut one, mut other] = [0, 5_000_000_000].map(|wall| NetworkTime::from_wall(Moment(0), Tick(wall)));
        one.lead(Moment(0), Tick(9_000_000_000));
        let mut exchange = |rounds| {
            for _ in 0..rounds {
                other.hear(Moment(0), one.at(Moment(0)), Duration::from_secs(5));
                one.hear(Moment(0), other.at(Moment(0)), Duration::from_secs(5));
            }
            one.at(Moment(0))
        };
        assert_eq!(exchange(SETTLING_READINGS), exchange(10));
    }
}
