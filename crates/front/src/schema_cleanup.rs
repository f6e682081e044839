//! Does the last step of dropping tables and indexes, which must wait until every site has heard of the drop.
//!
//! Any node that may change the schema will do it. They wait for different times, so that usually only one tries.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::Format;
use tidemark_executor::Input;
use tidemark_sql::{awaiting_cleanup, garbage, next_garbage};
use tokio::time::sleep;

use crate::Backend;
use crate::looks::{UnsureKeys, look_in_background, next_look};
use crate::upkeep::Chore;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// While a site is away each try is refused, and the wait doubles up to this.
const WAIT_MAX: Duration = Duration::from_secs(60);

/// Never returns.
pub async fn clean_up_schema(backend: Arc<dyn Backend>) {
    let (mut wait, mut keys) = (Duration::ZERO, UnsureKeys::default());
    let mut upkeep = Chore::new("reclaim what has been dropped");
    loop {
        next_look(LOOK_INTERVAL).await;
        let found = backend.list(if keys.are_any(&backend) { awaiting_cleanup } else { garbage });
        let view = backend.view().filter(|view| !found.is_empty() && view.plan().may_administer(view.site()));
        let Some(rank) = view.map(|view| view.plan().placement.rank(view.site())) else {
            wait = Duration::ZERO;
            continue;
        };
        wait = (2 * wait).max(LOOK_INTERVAL * (1 + u32::from(rank.0))).min(WAIT_MAX);
        sleep(wait.mul_f64(rand::random_range(1.0..1.5))).await;
        if !look_in_background(&backend, awaiting_cleanup).await.is_some_and(|left| left.contains(&found[0])) {
            continue;
        }
        let is_in_parts = backend.view().is_some_and(|view| view.format() >= Format::THIRTEEN);
        let garbage = look_in_background(&backend, next_garbage).await.filter(|it| is_in_parts && !it.is_empty());
        if upkeep.run(garbage.map_or(Input::CleanUp, Input::CleanUpOf), &*backend).await {
            wait = Duration::ZERO;
        }
    }
}
