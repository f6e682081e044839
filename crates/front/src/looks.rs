//! When the background tasks look for work. They nearly never find any, so they all look in one wake-up of their thread.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use tidemark_base::{Access, Plan};
use tidemark_core::{SchemaVersion, View};
use tidemark_sql::{Error, has_unsure_keys};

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
    look: impl Fn(&mut dyn Access) -> Result<T, Error> + Send + 'static,
) -> Option<T> {
    let backend = backend.clone();
    tokio::task::spawn_blocking(move || backend.read_newest(look)).await.ok()?.map(|(found, _)| found)
}

/// Whether any foreign key awaits a survey. It takes a look at every table to tell, so a no is kept until the schema changes.
#[derive(Default)]
pub struct UnsureKeys {
    none_in: Option<SchemaVersion>,
}

impl UnsureKeys {
    pub fn are_any(&mut self, backend: &Arc<dyn Backend>) -> bool {
        let Some(view) = backend.view() else { return false };
        if self.none_in.as_ref().is_some_and(|version| view.has_schema_version(version)) {
            return false;
        }
        let has_none = backend.read_newest(has_unsure_keys).is_some_and(|(has_any, _)| !has_any);
        self.none_in = view.schema_version(view.position()).filter(|_| has_none);
        !has_none
    }
}

/// Repeats a look at the whole catalog. Where that is large, it moves off the sessions' thread and takes a tenth of the time at most.
#[derive(Default)]
pub struct Pace {
    /// How long the last two took. One alone may only have been interrupted.
    times: [Duration; 2],
}

impl Pace {
    const SHORT: Duration = Duration::from_millis(5);

    /// What `list` finds: nothing, if it cannot tell just now.
    pub async fn list<T: Send + 'static>(
        &mut self,
        backend: &Arc<dyn Backend>,
        list: fn(&mut dyn Access) -> Result<Vec<T>, Error>,
    ) -> Vec<T> {
        let time = self.times[0].min(self.times[1]);
        if time > Self::SHORT {
            tokio::time::sleep(9 * time).await;
        }
        let began = Instant::now();
        let found = if time > Self::SHORT {
            look_in_background(backend, list).await.unwrap_or_default()
        } else {
            backend.list(list)
        };
        self.times = [self.times[1], began.elapsed()];
        found
    }
}

/// Looks in the catalog less often once nothing has been found in it, and it has not changed, for some time.
#[derive(Default)]
pub struct Lookout {
    /// What the node had at the last look, if that found nothing.
    unchanged: Option<(SchemaVersion, Arc<Plan>)>,
    /// How many looks have been due since that was first so.
    count: u32,
}

impl Lookout {
    const LOOKS_BEFORE_REST: u32 = 40;
    const LOOKS_PER_REST: u32 = 16;

    /// What `list` finds, or nothing if this look is left out.
    pub fn list<T>(&mut self, view: Option<&View>, list: impl FnOnce() -> Vec<T>) -> Vec<T> {
        let is_same = |((schema, plan), view): (&(_, Arc<Plan>), &View)| {
            view.has_schema_version(schema) && Arc::ptr_eq(plan, view.plan())
        };
        self.count =
            if self.unchanged.as_ref().zip(view).is_some_and(is_same) { self.count.wrapping_add(1) } else { 0 };
        if self.count > Self::LOOKS_BEFORE_REST && !self.count.is_multiple_of(Self::LOOKS_PER_REST) {
            return Vec::new();
        }
        let found = list();
        let view = view.filter(|_| found.is_empty());
        self.unchanged = view.and_then(|view| Some((view.schema_version(view.position())?, view.plan().clone())));
        found
    }
}
