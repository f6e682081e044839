//! When a member runs its timers and sends its hellos. This is only policy: any moments would be safe.
//!
//! In a quiet group, waking is nearly all that a member does. So a follower has no beat of its own while it hears its leader's: it
//! answers each heartbeat with its hellos, and runs the ticks that have fallen due since the last. The leader's proof of its majority is then
//! fresher, too. A follower's own timer comes back as soon as a heartbeat is late, so an election takes no longer.
//! See `journal/a-quiet-site.md`.

use std::time::Duration;

use tidemark_base::Moment;

pub(crate) struct Beat {
    interval: Duration,
    tick_at: Moment,
    /// Until when the leader's next heartbeat is waited for.
    prompt_by: Moment,
    /// Whether one has come since the last look, and how many have in all.
    is_prompted: bool,
    prompts: u64,
}

/// What is to be done now.
#[derive(Debug, PartialEq)]
pub(crate) struct Due {
    pub ticks: u32,
    /// Whether a heartbeat has just come. Those ticks then fell due before it, so they are no part of the leader's silence.
    pub is_prompted: bool,
    pub hellos: Hellos,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Hellos {
    None,
    /// Followers tell each other at every other heartbeat, unless one of them is in some trouble.
    Needed,
    All,
}

impl Beat {
    pub fn new(interval: Duration, now: Moment) -> Self {
        Self { interval, tick_at: now, prompt_by: Moment(0), is_prompted: false, prompts: 0 }
    }

    pub fn wake_at(&self) -> Moment {
        if self.is_prompted { Moment(0) } else { self.tick_at.max(self.prompt_by) }
    }

    /// The next tick, with its hellos, is to be `at` that moment.
    pub fn restart(&mut self, at: Moment) {
        (self.tick_at, self.prompt_by) = (at, Moment(0));
    }

    /// The leader's heartbeat has come.
    pub fn prompt(&mut self, now: Moment) {
        (self.is_prompted, self.prompt_by) = (true, now + self.interval * 3 / 2);
    }

    /// A process that was paused does not make up for lost ticks: its peers are not at fault.
    pub fn take_due(&mut self, now: Moment) -> Due {
        let is_prompted = std::mem::take(&mut self.is_prompted);
        let mut ticks = u32::from(now >= self.tick_at);
        if ticks > 0 && self.tick_at < self.prompt_by && now.since(self.prompt_by) < self.interval {
            // Ticks that were put off keep their phase, or the followers would all stand for election at one moment.
            ticks += u32::from(now.since(self.tick_at) >= self.interval);
            self.tick_at = (self.tick_at + self.interval * ticks).max(now + Duration::from_micros(1));
        } else if ticks > 0 {
            self.tick_at = now + self.interval;
        }
        self.prompts += u64::from(is_prompted);
        let hellos = match is_prompted {
            true if self.prompts.is_multiple_of(2) => Hellos::Needed,
            false if ticks == 0 || now < self.prompt_by => Hellos::None,
            _ => Hellos::All,
        };
        Due { ticks, is_prompted, hellos }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a follower whose first tick is at `phase`, while heartbeats come `period` apart for a second and then stop.
    /// Returns when it woke, in milliseconds, and what it did.
    fn follow(phase: u64, period: u64) -> Vec<(u64, Due)> {
        let (mut beat, mut wakes) = (Beat::new(Duration::from_millis(50), Moment(phase * 1000)), Vec::new());
        for millis in 0..1500 {
            let now = Moment(millis * 1000);
            if millis <= 1000 && millis % period == 0 {
                beat.prompt(now);
            }
            if now >= beat.wake_at() {
                wakes.push((millis, beat.take_due(now)));
            }
        }
        wakes
    }

    #[test]
    fn a_follower_wakes_only_for_heartbeats_and_loses_no_tick() {
        for (phase, period) in [(1, 50), (30, 50), (49, 51), (10, 70)] {
            let wakes = Vec::from_iter(follow(phase, period).into_iter().filter(|(at, _)| *at <= 1000));
            assert!(wakes.iter().all(|(at, due)| at % period == 0 && due.hellos != Hellos::None));
            let ticks: u32 = wakes.iter().map(|(_, due)| due.ticks).sum();
            assert_eq!(u64::from(ticks), (wakes[wakes.len() - 1].0 - phase) / 50 + 1);
        }
    }

    #[test]
    fn a_leaders_silence_is_counted_as_if_no_tick_had_been_put_off() {
        for phase in [1, 24, 25, 49] {
            let silent = follow(phase, 50).into_iter().filter(|(_, due)| !due.is_prompted);
            let ticks = Vec::from_iter(silent.flat_map(|(at, due)| vec![(at, due.hellos); due.ticks as usize]));
            assert_eq!((ticks[0], ticks[7]), ((1075, Hellos::All), (1350 + phase, Hellos::All)));
        }
    }

    #[test]
    fn a_pause_is_one_tick() {
        let mut beat = Beat::new(Duration::from_millis(50), Moment(0));
        beat.prompt(Moment(0));
        assert_eq!([0, 900_000, 900_001].map(|at| beat.take_due(Moment(at)).ticks), [1, 1, 0]);
    }
}
