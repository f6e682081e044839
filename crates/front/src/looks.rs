//! When the background tasks look for work. They nearly never find any, so they all look in one wake-up of their thread.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Waits for the next multiple of `interval`.
pub async fn next_look(interval: Duration) {
    let count = EPOCH.elapsed().as_micros() / interval.as_micros() + 1;
    let at = *EPOCH + Duration::from_micros((count * interval.as_micros()) as u64);
    tokio::time::sleep_until(at.into()).await;
}
