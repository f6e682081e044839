//! For `EXPLAIN ANALYZE`: counts and times the parts of a plan while it runs.
//!
//! A part hands its rows on by calling back, so the time until that call returns is taken out of its own.

use std::collections::HashMap;
use std::time::Duration;

use super::Machine;
use crate::error::Result;

#[derive(Default)]
pub struct Profile {
    /// By the address of each part, and its size, since one may begin with another.
    tallies: HashMap<(usize, usize), Tally>,
    pub spilled_bytes: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub runs: u64,
    pub rows: u64,
    /// For a scan: the rows and the entries that it read.
    pub read: u64,
    pub time: Duration,
}

impl Profile {
    pub fn of<T>(&self, part: &T) -> Option<Tally> {
        self.tallies.get(&place_of(part)).copied()
    }
}

/// Must be wrapped round each call with which a part hands on a row.
type Pause<'pause, 'run> =
    &'pause mut dyn FnMut(&mut Machine<'run>, &mut dyn FnMut(&mut Machine<'run>) -> Result<u64>) -> Result<u64>;

impl<'run> Machine<'run> {
    /// Runs a `part` of the plan, and adds to its tally.
    #[cold]
    pub fn profiled<P, T>(&mut self, part: &P, run: impl FnOnce(&mut Self, Pause<'_, 'run>) -> Result<T>) -> Result<T> {
        let mark = |machine: &Self| (machine.access.elapsed(), machine.rows_read);
        let (mut own, mut since) = (Tally { runs: 1, ..Tally::default() }, mark(self));
        let stop = |own: &mut Tally, since: (Duration, u64), machine: &Self| {
            let now = mark(machine);
            (own.time, own.read) = (own.time + now.0.saturating_sub(since.0), own.read + now.1 - since.1);
        };
        let outcome = run(self, &mut |machine, hand_on| {
            own.rows += 1;
            stop(&mut own, since, machine);
            let outcome = hand_on(machine);
            since = mark(machine);
            outcome
        });
        stop(&mut own, since, self);
        if let Some(profile) = &mut self.profile {
            let all = profile.tallies.entry(place_of(part)).or_default();
            *all = Tally {
                runs: all.runs + 1,
                rows: all.rows + own.rows,
                read: all.read + own.read,
                time: all.time + own.time,
            };
        }
        outcome
    }
}

/// As PostgreSQL puts it, but for all the runs together.
pub fn describe(tally: Option<Tally>) -> String {
    let Some(Tally { runs, rows, time, .. }) = tally else { return " (never executed)".to_owned() };
    format!(" (actual time={:.3} ms rows={rows} loops={runs})", time.as_secs_f64() * 1e3)
}

fn place_of<T>(part: &T) -> (usize, usize) {
    (std::ptr::from_ref(part).addr(), size_of::<T>())
}
