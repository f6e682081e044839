//! One line of the record, and how the record is written out. docs/monitoring.md explains the columns.

use std::fmt::Write;
use std::time::Duration;

use tidemark_base::Tick;
use tidemark_core::Pulse;

use super::kernel::ThreadTimes;

const COLUMNS: &str = "unix_time,paused_ms,stolen_ms,turn_ms,running_ms,waiting_for_cpu_ms,log_sync_ms,store_write_ms,\
                       client_queue_ms,commit_ms,clock_lag_ms,transactions,peer_overdue_ms,peer";

/// What happened since the sample before. Each stopwatch gives its longest piece of work.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    /// When it was taken, and how long after the one before.
    pub wall: Tick,
    pub length: Duration,
    /// How late the recorder or the core thread woke, although it was not waiting for a core.
    pub paused: Duration,
    pub stolen: Duration,
    pub turn: Duration,
    pub core: ThreadTimes,
    pub log_sync: Duration,
    pub store_write: Duration,
    pub client_queue: Duration,
    pub pulse: Pulse,
}

impl Sample {
    pub fn peer_overdue(&self) -> Duration {
        self.pulse.overdue_peer.as_ref().map_or(Duration::ZERO, |(_, overdue)| *overdue)
    }

    pub fn longest_wait(&self) -> Duration {
        let own = [self.paused, self.turn, self.log_sync, self.store_write, self.client_queue];
        own.into_iter().fold(longest_wait_in(&self.pulse), Duration::max)
    }
}

pub fn longest_wait_in(pulse: &Pulse) -> Duration {
    pulse.overdue_peer.iter().map(|(_, overdue)| *overdue).fold(pulse.commit_wait, Duration::max)
}

/// As CSV, with a header.
pub fn table(samples: &[Sample]) -> String {
    let mut text = format!("{COLUMNS}\n");
    for sample @ Sample { wall, paused, stolen, turn, core, log_sync, store_write, client_queue, pulse, .. } in samples
    {
        let own = [*paused, *stolen, *turn, core.running, core.waiting, *log_sync, *store_write, *client_queue];
        let spans = own.into_iter().chain([pulse.commit_wait, pulse.clock_lag]);
        let spans: Vec<_> = spans.map(|span| span.as_millis().to_string()).collect();
        let (overdue, peer) = (sample.peer_overdue().as_millis(), pulse.overdue_peer.as_ref().map_or("", |it| &it.0));
        writeln!(text, "{:.3},{},{},{overdue},{peer}", wall.0 as f64 / 1e6, spans.join(","), pulse.transactions)
            .expect("a string takes any text");
    }
    text
}
