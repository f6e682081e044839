//! Prints what a run does, the core's own logging included, stamped with simulated time.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// `filter` is as `RUST_LOG`: `info` shows faults and elections, `debug` transactions too, and `trace` every message.
pub fn with_trace<T>(filter: &str, run: impl FnOnce() -> T) -> T {
    let timer: fn(&mut Writer<'_>) -> fmt::Result = |writer| write!(writer, "{:10.6}", NOW.get().as_secs_f64());
    let format = tracing_subscriber::fmt().with_timer(timer).with_ansi(false).with_target(false).with_test_writer();
    tracing::subscriber::with_default(format.with_env_filter(EnvFilter::new(filter)).finish(), run)
}

pub(crate) fn set_time(now: Duration) {
    NOW.set(now);
}
