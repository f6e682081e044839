//! Measures how hard the core thread and its machine are working, which the core cannot see for itself.

use std::time::Duration;

use tidemark_base::Moment;
use tidemark_core::Load;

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
/// A leader's cycle lasts this many times as long as its thread usually waits for a core. The slowest writes wait about that
/// long for cores in any case. Longer cycles leave more cores free, so this settles. See `journal/cycles.md`.
const WAITS_PER_CYCLE: u32 = 24;
/// The shortest cycle that is worth beginning, and worth keeping.
const CYCLES_MIN: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(5)];
/// On a machine that several sites share, cycles grow from nothing to the longest between these shares of its time...
const MACHINE_SHARES: [f32; 2] = [0.72, 0.9];
/// ...if the thread waits for cores at all. It does not behind work that is less urgent.
const WAIT_MIN: Duration = Duration::from_micros(60);
/// Half a heartbeat. Longer ones would make other sites take this one's lines for slow.
const CYCLE_MAX: Duration = Duration::from_millis(25);

/// How long it has lately taken, as a rule...
pub struct Waits {
    /// ...for a task to get a client thread...
    pub of_clients: Duration,
    /// ...and for the core thread to get a core. It is left at zero unless the node leads among many sites.
    pub of_core: Duration,
}

pub struct LoadMeter {
    load: Load,
    began: Moment,
    asleep: Duration,
    /// If other sites have nodes on the machine.
    machine: Option<MachineUse>,
}

impl LoadMeter {
    pub fn new(now: Moment, machine: Option<MachineUse>) -> Self {
        Self { load: Load::default(), began: now, asleep: Duration::ZERO, machine }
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
        let machine = self.machine.as_mut().filter(|_| waits.of_core >= WAIT_MIN);
        let machine_share = machine.map_or(0.0, |machine| machine.share(now));
        let shares = if self.load.is_crowded { CROWDED_BUSY_SHARES } else { BUSY_SHARES };
        let load = Load {
            is_thread_busy: awake >= length.mul_f32(shares[usize::from(self.load.is_thread_busy)]),
            is_crowded: waits.of_clients >= CROWDED_WAITS[usize::from(self.load.is_crowded)],
            cycle: self.cycle(waits.of_core, machine_share),
        };
        self.began = now;
        (std::mem::replace(&mut self.load, load) != load).then_some(load)
    }

    fn cycle(&self, wait: Duration, machine_share: f32) -> Duration {
        let [low, high] = MACHINE_SHARES;
        let for_machine = CYCLE_MAX.mul_f32(((machine_share - low) / (high - low)).clamp(0.0, 1.0));
        let cycle = Duration::from_millis((wait * WAITS_PER_CYCLE).max(for_machine).as_millis() as u64).min(CYCLE_MAX);
        if cycle >= CYCLES_MIN[usize::from(!self.load.cycle.is_zero())] { cycle } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_the_load_without_flapping() {
        let (mut meter, mut now) = (LoadMeter::new(Moment(0), None), Moment(0));
        for (percent, wait_micros, expected) in
            [(60, 1000, false), (80, 3000, true), (75, 1000, true), (30, 100, false)]
        {
            let since = now + WINDOW * percent / 100;
            now = now + WINDOW;
            meter.note_sleep(since, now, || Waits {
                of_clients: Duration::from_micros(wait_micros),
                of_core: Duration::ZERO,
            });
            assert_eq!(
                meter.load(),
                Load { is_thread_busy: expected, is_crowded: expected, cycle: Duration::ZERO },
                "{percent}%"
            );
        }
    }

    #[test]
    fn cycles_grow_with_the_wait_for_a_core_and_end_later_than_they_began() {
        let (mut meter, mut now) = (LoadMeter::new(Moment(0), None), Moment(0));
        let cycles = [250, 400, 250, 800, 5000, 100].map(|micros| {
            let since = now;
            now = now + WINDOW;
            let of_core = Duration::from_micros(micros);
            meter.note_sleep(since, now, || Waits { of_clients: Duration::ZERO, of_core });
            meter.load().cycle.as_millis()
        });
        assert_eq!(cycles, [0, 9, 6, 19, 25, 0]);
    }
}
