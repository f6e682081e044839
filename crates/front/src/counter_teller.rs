//! Tells the other sites of the counters of sequences that no reservation has told of, as after a `setval` or an upgrade.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::Format;
use tidemark_executor::Input;
use tidemark_sql::untold_counters;

use crate::Backend;
use crate::looks::{Pace, next_look};
use crate::upkeep::Chore;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// In one transaction, which conflicts with each reservation from one of them.
const SEQUENCES_MAX: usize = 64;

/// Never returns.
pub async fn tell_of_counters(backend: Arc<dyn Backend>) {
    let mut upkeep = Chore::new("tell the other sites of this one's sequences");
    let mut pace = Pace::default();
    loop {
        next_look(LOOK_INTERVAL).await;
        let names = pace.list(&backend, untold_counters).await;
        let inputs = match backend.view().is_some_and(|view| view.format() >= Format::THIRTEEN) {
            true => Vec::from_iter(names.chunks(SEQUENCES_MAX).map(|names| Input::CountersOf(names.to_vec()))),
            false => Vec::from_iter(names.first().map(|_| Input::Counters)),
        };
        for input in inputs {
            if !upkeep.run(input, &*backend).await {
                break;
            }
        }
    }
}
