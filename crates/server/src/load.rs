//! Measures how hard the core thread and its machine are working, which the core cannot see for itself.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_core::Load;

use crate::core_share::allowed_cores;
use crate::machine_use::MachineUse;

/// Long enough that a tide's batch alone does not make the thread busy.
const WINDOW: Duration = Duration::from_millis(100);
/// The shares of a window that the thread must be awake for, to become busy and to stay so. A busy thread gives about
/// a third of its work to others.
const BUSY_SHARES: [f32; 2] = [0.7, 0.45];
/// On a crowded machine its work only competes with theirs, so it asks for help later.
const CROWDED_BUSY_SHARES: [f32; 2] = [0.9, 0.7];
/// The same for how long tasks wait for a client thread. With cores to spare, that is a tenth of a millisecond.
const CROWDED_WAITS: [Duration; 2] = [Duration::from_millis(2), Duration::from_micros(500)];
/// A leader's cycles grow from nothing to the longest between these shares of its machine's time. Longer cycles leave more of that free, so
/// this settles. See `journal/cycles.md`.
const MACHINE_SHARES: [f32; 2] = [0.72, 0.9];
/// But none lasts longer than this many of its thread's waits for a core. Those are short if the machine is full of less urgent work.
const WAITS_PER_CYCLE: u32 = 64;
/// The shortest cycle that is worth beginning, and worth keeping.
const CYCLES_MIN: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(5)];
/// Half a heartbeat. Longer ones would make other sites take this one's lines for slow.
const CYCLE_MAX: Duration = Duration::from_millis(25);

/// How long it has lately taken, as a rule...
pub struct Waits {
    /// ...for a task to get a client thread...
    pub of_clients: Duration,
    /// ...and for the core thread to get a core. It is left at zero unless the node leads among many sites.
    pub of_core: Duration,
    /// The share of the time for which it has had one.
    pub running: f32,
}

pub struct LoadMeter {
    load: Load,
    began: Moment,
    asleep: Duration,
    machine: MachineUse,
}

impl LoadMeter {
    pub fn new(now: Moment) -> Self {
        Self { load: Load::default(), began: now, asleep: Duration::ZERO, machine: MachineUse::of(allowed_cores()) }
    }

    pub fn load(&self) -> Load {
        self.load
    }

    /// The thread has been asleep from `since` until `now`. Returns the load if that has changed.
    pub fn note_sleep(&mut self, since: Moment, now: Moment, waits: impl FnOnce() -> Waits) -> Option<Load> {
        self.asleep += now.since(since);
        let length = now.since(self.began);
        if length < WINDOW {
            return None;
        }
        let awake = length.saturating_sub(std::mem::take(&mut self.asleep));
        let waits = waits();
        let may_need_cycles = waits.of_core * WAITS_PER_CYCLE >= CYCLES_MIN[1];
        let machine_share = if may_need_cycles { self.machine.share(now) } else { 0.0 };
        let shares = if self.load.is_crowded { CROWDED_BUSY_SHARES } else { BUSY_SHARES };
        let cycle = self.cycle(waits.of_core, machine_share);
        // In cycles it is mostly awake for want of a core, and help from other threads would only fill the machine further.
        let is_only_starved = !cycle.is_zero() && waits.running < BUSY_SHARES[0];
        let load = Load {
            is_thread_busy: !is_only_starved && awake >= length.mul_f32(shares[usize::from(self.load.is_thread_busy)]),
            is_crowded: waits.of_clients >= CROWDED_WAITS[usize::from(self.load.is_crowded)],
            cycle,
        };
        self.began = now;
        (std::mem::replace(&mut self.load, load) != load).then_some(load)
    }

    fn cycle(&self, wait: Duration, machine_share: f32) -> Duration {
        let [low, high] = MACHINE_SHARES;
        let for_machine = CYCLE_MAX.mul_f32(((machine_share - low) / (high - low)).clamp(0.0, 1.0));
        let cycle = Duration::from_millis((wait * WAITS_PER_CYCLE).min(for_machine).as_millis() as u64);
        if cycle >= CYCLES_MIN[usize::from(!self.load.cycle.is_zero())] { cycle } else { Duration::ZERO }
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
            meter.note_sleep(since, now, || Waits {
                of_clients: Duration::from_micros(wait_micros),
                of_core: Duration::ZERO,
                running: 0.0,
            });
            assert_eq!(
                meter.load(),
                Load { is_thread_busy: expected, is_crowded: expected, cycle: Duration::ZERO },
                "{percent}%"
            );
        }
    }

    #[test]
    fn cycles_need_both_a_full_machine_and_waits_for_cores_and_end_later_than_they_began() {
        let mut meter = LoadMeter::new(Moment(0));
        let cases = [(5000, 0.5), (50, 1.0), (110, 1.0), (5000, 0.811), (110, 1.0), (5000, 1.0), (5000, 0.74)];
        let cycles = cases.map(|(micros, share)| {
            meter.load.cycle = meter.cycle(Duration::from_micros(micros), share);
            meter.load.cycle.as_millis()
        });
        assert_eq!(cycles, [0, 0, 0, 12, 7, 25, 0]);
    }
}
