//! The last line of defence against bugs that SQL can reach.
//!
//! Such a bug must cost one client an error, not the site one leader after another. Going on is safe because a run
//! that fails has no effect. But beneath the SQL layer lie the core and the store, where a panic means that an
//! invariant of the node's own state is broken. That must stop the node, whichever statement came upon it.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

use tidemark_value::SqlError;

use crate::errors;

/// What a thread is running, as far as the front door knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// A panic will end as a client's `XX000`.
    Sql,
    /// The core or the store, on behalf of a statement. A panic must stop the node.
    Storage,
}

thread_local! {
    static LAYER: Cell<Option<Layer>> = const { Cell::new(None) };
}

/// For a panic hook.
pub fn current_layer() -> Option<Layer> {
    LAYER.get()
}

pub fn catch_panic<T, E: From<SqlError>>(work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let outer = LAYER.replace(Some(Layer::Sql));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    // Unwinding leaves the layer as it was at the panic.
    match (result, LAYER.replace(outer)) {
        (Ok(result), _) => result,
        (Err(panic), Some(Layer::Storage)) => panic::resume_unwind(panic),
        (Err(_), _) => Err(errors::internal("a statement panicked").into()),
    }
}

#[inline]
pub fn in_storage<T>(work: impl FnOnce() -> T) -> T {
    let outer = LAYER.replace(Some(Layer::Storage));
    let result = work();
    LAYER.set(outer);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_panic_in_the_sql_layer_is_caught() {
        let after_storage = catch_panic(|| -> Result<(), SqlError> {
            assert_eq!(in_storage(current_layer), Some(Layer::Storage));
            panic!("a bug in a function")
        });
        assert_eq!(after_storage.unwrap_err().code, "XX000");
        let within = || catch_panic(|| -> Result<(), SqlError> { in_storage(|| panic!("a broken invariant")) });
        assert!(panic::catch_unwind(within).is_err());
        assert_eq!(current_layer(), None);
    }
}
