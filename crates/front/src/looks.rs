//! When the background tasks look for work. They nearly never find any, so they all look in one wake-up of their thread.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tidemark_base::Access;
use tidemark_sql::Error;

use crate::Backend;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Waits for the next multiple of `interval`.
pub async fn next_look(interval: Duration) {
    let count = EPOCH.elapsed().as_micros() / interval.as_micros() + 1;
    let at = *EPOCH + Duration::from_micros((count * interval.as_micros()) as u64);
    tokio::time::sleep_until(at.into()).await;
}

/// For a look that may have many rows to go through. None if the node cannot tell just now.
pub async fn look_in_background<T: Send + 'static>(
    backend: &Arc<dyn Backend>,
    look: fn(&mut dyn Access) -> Result<T, Error>,
) -> Option<T> {
    let backend = backend.clone();
    tokio::task::spawn_blocking(move || backend.read_newest(look)).await.ok()?.map(|(found, _)| found)
}
