//! Measures how hard the core thread and its machine are working, which the core cannot see for itself.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_core::Load;

/// Long enough that a tide's batch alone does not make the thread busy.
const WINDOW: Duration = Duration::from_millis(100);
/// The shares of a window that the thread must be awake for, to become busy and to stay so. A busy thread gives about
/// a third of its work to others.
const BUSY_SHARES: [f32; 2] = [0.7, 0.45];
/// On a crowded machine its work only competes with theirs, so it asks for help later.
const CROWDED_BUSY_SHARES: [f32; 2] = [0.9, 0.7];
/// The same for how long tasks wait for a client thread. With cores to spare, that is a tenth of a millisecond.
const CROWDED_WAITS: [Duration; 2] = [Duration::from_millis(2), Duration::from_micros(500)];

pub struct LoadMeter {
    load: Load,
    began: Moment,
    asleep: Duration,
}

impl LoadMeter {
    pub fn new(now: Moment) -> Self {
        Self { load: Load::default(), began: now, asleep: Duration::ZERO }
    }

    pub fn load(&self) -> Load {
        self.load
    }

    /// The thread has been asleep from `since` until `now`. Returns the load if that has changed.
    pub fn note_sleep(&mut self, since: Moment, now: Moment, client_wait: impl FnOnce() -> Duration) -> Option<Load> {
        self.asleep += now.since(since);
        let length = now.since(self.began);
        if length < WINDOW {
            return None;
        }
        let awake = length.saturating_sub(std::mem::take(&mut self.asleep));
        let shares = if self.load.is_crowded { CROWDED_BUSY_SHARES } else { BUSY_SHARES };
        let load = Load {
            is_thread_busy: !tidemark_base::probe::on(6) && awake >= length.mul_f32(shares[usize::from(self.load.is_thread_busy)]),
            is_crowded: !tidemark_base::probe::on(7) && client_wait() >= CROWDED_WAITS[usize::from(self.load.is_crowded)],
        };
        self.began = now;
        (std::mem::replace(&mut self.load, load) != load).then_some(load)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_load_without_flapping() {
        let (mut meter, mut now) = (LoadMeter::new(Moment(0)), Moment(0));
        for (percent, wait_micros, expected) in
            [(60, 1000, false), (80, 3000, true), (75, 1000, true), (30, 100, false)]
        {
            let since = now + WINDOW * percent / 100;
            now = now + WINDOW;
            meter.note_sleep(since, now, || Duration::from_micros(wait_micros));
            assert_eq!(meter.load(), Load { is_thread_busy: expected, is_crowded: expected }, "{percent}%");
        }
    }
}
