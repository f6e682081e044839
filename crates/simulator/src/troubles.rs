//! When any fault was in force, so that a refusal or an unknown outcome can be asked for its cause.

use std::ops::Range;
use std::time::Duration;

use tidemark_core::{Status, Tuning};

use crate::machine::Machine;
use crate::simulation::{Simulation, WATCH_INTERVAL};

/// How long a fault may go on getting requests refused once it has ended.
pub const AFTERMATH: Duration = Duration::from_secs(5);

/// In order of time, and apart from each other.
#[derive(Default)]
pub struct Troubles(Vec<Range<Duration>>);

impl Troubles {
    /// Something is wrong now, and may be until it is next looked for.
    pub(crate) fn note(&mut self, now: Duration) {
        match self.0.last_mut() {
            Some(last) if now <= last.end => last.end = now + WATCH_INTERVAL,
            _ => self.0.push(now..now + WATCH_INTERVAL),
        }
    }

    /// Whether a fault was in force during a request, or not long before it.
    pub fn touch(&self, request: Range<Duration>) -> bool {
        self.0.iter().rfind(|it| it.start <= request.end).is_some_and(|it| request.start <= it.end + AFTERMATH)
    }
}

impl Simulation {
    /// Some seeds keep so little of a stream that a healthy holder falls off it. Its reseed gives up fences, as after an outage.
    pub(crate) fn has_overrun_short_stream(&self, status: &Status) -> bool {
        self.mix.tuning.sizes.stream_bytes_max < Tuning::default().sizes.stream_bytes_max
            && status.leading.streams.iter().any(|stream| stream.reseeding)
    }

    pub(crate) fn look_for_trouble(&mut self) {
        let is_troubled =
            |it: &Machine| it.process.is_none() || it.was_slow_until > self.now || it.disk.is_full || it.is_at_fault();
        // A site that is given up as lost may in fact be running.
        let leaving =
            self.mix.departure.as_ref().filter(|it| self.has_retirement_begun() && self.placement().has_site(it.site));
        if leaving.is_some_and(|it| it.is_lost)
            || self.network.is_troubled(self.now)
            || self.machines.iter().flatten().any(is_troubled)
        {
            self.history.troubles.note(self.now);
        }
        if leaving.is_some() || self.reshaping.is_under_way() {
            self.history.changes.note(self.now);
        }
    }
}
