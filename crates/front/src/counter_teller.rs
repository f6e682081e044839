//! Tells the other sites of the counters of sequences that no reservation has told of, as after a `setval` or an upgrade.

use std::sync::Arc;
use std::time::Duration;

use tidemark_executor::{Call, Input, Program, Statement};
use tidemark_sql::untold_counters;

use crate::Backend;
use crate::looks::next_look;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Never returns.
pub async fn tell_of_counters(backend: Arc<dyn Backend>) {
    loop {
        next_look(LOOK_INTERVAL).await;
        if !backend.list(untold_counters).is_empty() {
            backend.run(&Program::of(Call::new(Statement::plain(""), Input::Counters))).await;
        }
    }
}
