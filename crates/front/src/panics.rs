//! The last line of defence against bugs that SQL can reach.
//!
//! Such a bug must cost one client an error, not the site one leader after another. Going on is safe because a run
//! that fails has no effect.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

use tidemark_value::SqlError;

use crate::errors;

thread_local! {
    static CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook: whether a panic on this thread, now, will end as a client's `XX000`.
pub fn will_catch_panic() -> bool {
    CATCHING.get()
}

pub fn catch_panic<T, E: From<SqlError>>(work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let outer = CATCHING.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    CATCHING.set(outer);
    result.unwrap_or_else(|_| Err(errors::internal("a statement panicked").into()))
}
