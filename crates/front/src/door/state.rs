//! One door's limit and line, with no tasks and no clock.
//!
//! Many clients give up for good at their first error, so a burst or a modest crowd is only delayed. Once someone has had to be
//! refused, the line is kept short until the excess is over.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A line has an excess if it is this long, and its first has waited for this long...
const CROWD: usize = 128;
const CROWD_WAIT_MAX: Duration = Duration::from_millis(700);
/// ...or the first in such a line has had to wait this long for all of a burst.
const CROWD_WAIT_LASTING: Duration = Duration::from_millis(200);
const BURST: Duration = Duration::from_secs(1);
/// Nobody waits for longer. It is then refused if more than a few are waiting, and otherwise let in.
const WAIT_MAX: Duration = Duration::from_millis(1500);
const FEW: usize = 16;
const WAIT_WHILE_REFUSING: Duration = Duration::from_millis(80);
/// Refusing is over once nobody has been refused for this long, and the limit once nobody has had to wait.
const CALM: Duration = Duration::from_millis(600);
/// Of the limit, with each tick that shows no queue.
const GROWTH: f32 = 1.04;

/// Where work that has begun can queue.
#[derive(Clone, Copy)]
pub enum Stage {
    ClientThreads,
    Leader,
}

pub struct Policy {
    /// The signs are judged once in this time. They show a queue if more than one in so many does.
    tick: Duration,
    one_in: i32,
    /// The places are limited once this many more ticks have shown a queue than have not.
    strained_ticks: u32,
    places_min: f32,
    /// What each further tick that shows a queue then leaves of the limit.
    shrinking: f32,
    /// A place counts for this long at least, and for twice that at most, so that idle blocks keep nobody out.
    place_life: Duration,
    /// How long a sign of a queue stands if no other follows. The answers of an overloaded leader come in clumps.
    memory: Duration,
}

pub struct State<Waiter> {
    policy: Policy,
    /// Nobody waits while there is none.
    limit: Option<f32>,
    line: VecDeque<(Instant, Waiter)>,
    /// The places of this generation, and of the one before.
    places: [usize; 2],
    generation: (u32, Instant),
    /// For each [`Stage`], since `judged_at`: above zero if its signs show a queue, and None if there were none.
    signs: [Option<i32>; 2],
    judged_at: Instant,
    queueing_until: [Instant; 2],
    strained_ticks: u32,
    limited_until: Instant,
    crowded_since: Option<Instant>,
    refusing_until: Instant,
}

impl Policy {
    /// Its queues answer to the limit at once.
    pub const SITE: Self = Self {
        tick: Duration::from_millis(20),
        one_in: 2,
        strained_ticks: 8,
        places_min: 16.0,
        shrinking: 0.9,
        place_life: Duration::from_millis(500),
        memory: Duration::from_millis(120),
    };
    /// Wide writes give way first, and furthest.
    pub const WIDE: Self = Self {
        strained_ticks: 4,
        places_min: 2.0,
        shrinking: 0.8,
        place_life: Duration::from_secs(2),
        memory: Duration::from_millis(200),
        ..Self::SITE
    };
    /// The answers of those that wait for other sites come in batches, and tell of what was let in several ticks ago.
    pub const SLOW: Self = Self {
        tick: Duration::from_millis(100),
        one_in: 3,
        strained_ticks: 3,
        places_min: 8.0,
        shrinking: 0.92,
        place_life: Duration::from_secs(2),
        memory: Duration::from_millis(800),
    };
}

impl<Waiter> State<Waiter> {
    pub fn new(policy: Policy, now: Instant) -> Self {
        Self {
            policy,
            limit: None,
            line: VecDeque::new(),
            places: [0; 2],
            generation: (0, now),
            signs: [None; 2],
            judged_at: now,
            queueing_until: [now; 2],
            strained_ticks: 0,
            limited_until: now,
            crowded_since: None,
            refusing_until: now,
        }
    }

    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    pub fn is_strained(&self) -> bool {
        self.has_limit() || self.strained_ticks > 0
    }

    pub fn note(&mut self, stage: Stage, has_queued: bool) {
        *self.signs[stage as usize].get_or_insert(0) += if has_queued { self.policy.one_in - 1 } else { -1 };
    }

    /// Gives a place, as its generation, if there is one to be had now.
    pub fn enter(&mut self, goes_first: bool) -> Option<u32> {
        (goes_first || !self.has_line() && self.has_room()).then(|| self.take_place())
    }

    pub fn join_line(&mut self, since: Instant, waiter: Waiter) {
        self.line.push_back((since, waiter));
    }

    /// Says whether the place still counted.
    pub fn give_back(&mut self, generation: u32) -> bool {
        self.places.get_mut(self.generation.0.wrapping_sub(generation) as usize).map(|count| *count -= 1).is_some()
    }

    /// Takes the first from the line if it is to leave now, with its place. It has none if it is refused.
    pub fn next(&mut self, now: Instant) -> Option<(Waiter, Option<u32>)> {
        let (waited, length) = (self.line.front().map_or(Duration::ZERO, |first| now - first.0), self.line.len());
        let is_crowded = length >= CROWD && waited >= CROWD_WAIT_LASTING;
        self.crowded_since = is_crowded.then(|| self.crowded_since.unwrap_or(now));
        let is_excess = now < self.refusing_until && waited >= WAIT_WHILE_REFUSING
            || self.crowded_since.is_some_and(|since| waited >= CROWD_WAIT_MAX || now >= since + BURST)
            || waited >= WAIT_MAX && length > FEW;
        if is_excess {
            self.refusing_until = now + CALM;
        } else if !self.has_room() && waited < WAIT_MAX {
            return None;
        }
        let (_, waiter) = self.line.pop_front()?;
        Some((waiter, (!is_excess).then(|| self.take_place())))
    }

    /// Ends the tick if it is over, and says whether there is a limit.
    pub fn judge(&mut self, now: Instant) -> bool {
        let Policy { tick, strained_ticks, places_min, shrinking, place_life, memory, .. } = self.policy;
        if now < self.judged_at + tick {
            return self.has_limit();
        }
        if now >= self.generation.1 + place_life {
            (self.places, self.generation) = ([0, self.places[0]], (self.generation.0.wrapping_add(1), now));
        }
        let was_queueing = self.queueing_until.iter().any(|&until| now < until);
        for (until, balance) in self.queueing_until.iter_mut().zip(std::mem::take(&mut self.signs)) {
            *until = balance.map_or(*until, |balance| if balance > 0 { now + memory } else { now });
        }
        let is_queueing = self.queueing_until.iter().any(|&until| now < until);
        let ticks = (now - std::mem::replace(&mut self.judged_at, now)).div_duration_f32(tick) as u32;
        self.strained_ticks = match (was_queueing, is_queueing) {
            (true, true) => self.strained_ticks + ticks,
            // One stall of the process says little, however long it was, and so does a sign after a long silence.
            (false, true) => self.strained_ticks.saturating_sub(ticks - 1) + 1,
            (_, false) => self.strained_ticks.saturating_sub(ticks),
        }
        .min(strained_ticks);
        if self.strained_ticks == strained_ticks || self.has_line() {
            self.limited_until = now + CALM;
        }
        let inside = self.inside() as f32;
        self.limit = (now < self.limited_until).then(|| {
            match self.limit {
                None => inside,
                Some(limit) if self.strained_ticks == strained_ticks => limit.min(inside) * shrinking,
                // Windows and turns bring a short queue in every phase, however little is let in.
                Some(limit) if is_queueing => limit,
                Some(limit) => limit * GROWTH,
            }
            .max(places_min)
        });
        self.has_limit()
    }

    fn inside(&self) -> usize {
        self.places[0] + self.places[1]
    }

    fn has_room(&self) -> bool {
        self.limit.is_none_or(|limit| (self.inside() as f32) < limit)
    }

    fn take_place(&mut self) -> u32 {
        self.places[0] += 1;
        self.generation.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A site that does one transaction a millisecond, in the order in which they come in. Each then stays for `stay` ms more.
    struct Site {
        door: State<u64>,
        start: Instant,
        millis: u64,
        stay: u64,
        /// Each with when it arrived, and its place.
        queue: VecDeque<(u64, u32)>,
        leaving: VecDeque<(u64, u32)>,
    }

    #[derive(Debug, Default)]
    struct Second {
        done: u64,
        refused: u64,
        longest_queue: usize,
        longest_wait: u64,
    }

    impl Site {
        fn new(stay: u64) -> Self {
            let (start, (queue, leaving)) = (Instant::now(), Default::default());
            Self { door: State::new(Policy::SITE, start), start, millis: 0, stay, queue, leaving }
        }

        /// `arrivals` is asked each millisecond, and is told how many are in the site or at its door.
        fn second(&mut self, arrivals: impl Fn(u64, usize) -> usize) -> Second {
            let mut second = Second::default();
            for _ in 0..1000 {
                self.millis += 1;
                let (millis, now) = (self.millis, self.start + Duration::from_millis(self.millis));
                for _ in 0..arrivals(millis, self.queue.len() + self.leaving.len() + self.door.line.len()) {
                    match self.door.enter(false) {
                        Some(place) => self.queue.push_back((millis, place)),
                        None => self.door.join_line(now, millis),
                    }
                }
                if let Some((arrived, place)) = self.queue.pop_front() {
                    self.door.note(Stage::Leader, self.queue.len() >= 32);
                    self.leaving.push_back((millis + self.stay, place));
                    (second.done, second.longest_wait) = (second.done + 1, second.longest_wait.max(millis - arrived));
                }
                while let Some((_, place)) = self.leaving.pop_front_if(|(at, _)| *at <= millis) {
                    self.door.give_back(place);
                }
                self.door.judge(now);
                while let Some((arrived, place)) = self.door.next(now) {
                    self.queue.extend(place.map(|place| (arrived, place)));
                    second.refused += u64::from(place.is_none());
                    second.longest_wait = second.longest_wait.max(millis - arrived);
                }
                second.longest_queue = second.longest_queue.max(self.queue.len());
            }
            second
        }
    }

    #[test]
    fn at_twice_its_load_a_site_stays_busy_with_short_queues_and_is_well_soon_after() {
        for stay in [0, 20, 200] {
            let mut site = Site::new(stay);
            let surge = [(); 6].map(|()| site.second(|_, _| 2));
            assert!(surge.iter().all(|second| second.longest_wait < 1000), "{stay}: {surge:?}");
            assert!(surge[3..].iter().all(|it| it.done > 900 && it.longest_queue < 150), "{stay}: {surge:?}");
            let [_, after] = [(); 2].map(|()| site.second(|millis, _| (millis % 2) as usize));
            assert!(after.refused == 0 && after.longest_wait < 5 && !site.door.has_limit(), "{stay}: {after:?}");
        }
    }

    #[test]
    fn neither_a_burst_nor_a_crowd_that_limits_itself_is_refused() {
        let mut site = Site::new(0);
        let burst = site.second(|millis, _| if millis < 250 { 3 } else { 0 });
        assert!(burst.refused == 0 && burst.done == 747, "{burst:?}");
        assert!((0..5).all(|_| site.second(|_, present| 200 - present).refused == 0));
        assert!(site.door.has_limit());
    }

    #[test]
    fn a_limit_that_a_stall_has_brought_is_not_kept_by_a_short_queue_in_every_phase() {
        let (start, tick) = (Instant::now(), Policy::SITE.tick);
        let (mut door, mut places) = (State::new(Policy::SITE, start), VecDeque::new());
        // Ten come in each tick, and stay for ten. After the stall, two ticks in five show a queue.
        for ticks in 1..300 {
            let now = start + tick * ticks;
            door.note(Stage::Leader, ticks < 25 || ticks % 5 < 2);
            door.judge(now);
            while let Some((_, place)) = places.pop_front_if(|(until, _)| *until <= ticks) {
                door.give_back(place);
            }
            (0..10).for_each(|_| door.join_line(now, ()));
            while let Some(((), place)) = door.next(now) {
                assert!(place.is_some() || ticks < 150, "one is refused in tick {ticks}");
                places.extend(place.map(|place| (ticks + 10, place)));
            }
        }
        assert!(!door.has_limit());
    }

    #[test]
    fn what_is_only_slow_meets_no_limit() {
        let mut site = Site::new(1500);
        assert!((0..5).all(|_| site.second(|_, _| 1).longest_wait == 0) && !site.door.has_limit());
    }

    #[test]
    fn blocks_that_never_end_keep_nobody_out() {
        let (start, tick) = (Instant::now(), Policy::SITE.tick);
        let mut door = State::new(Policy::SITE, start);
        let idle = Vec::from_iter((0..100).map(|_| door.enter(false).unwrap()));
        let let_in = (1..).find(|&ticks| {
            door.note(Stage::Leader, true);
            door.judge(start + tick * ticks);
            (ticks == 10).then(|| door.join_line(start + tick * ticks, ()));
            door.next(start + tick * ticks).is_some_and(|((), place)| place.is_some())
        });
        assert_eq!(let_in, Some(50));
        assert!(idle.into_iter().all(|place| !door.give_back(place)) && door.inside() == 1);
    }
}
