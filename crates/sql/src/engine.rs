//! The way in: from a statement's text to its answer.

use std::sync::Arc;

use tidemark_base::{Access, Fragment};
use tidemark_value::{Context, Type, Value};

use crate::error::unsupported;
use crate::{Answer, Description, Error};

/// Compiles and runs statements, and keeps a bounded cache of their plans. One serves a whole node, from any thread.
#[derive(Default)]
pub struct Engine {}

impl Engine {
    pub fn new() -> Self {
        Self::default()
    }

    /// Compiles one statement, or finds its plan. A parameter that is `Unknown` in `declared`, or past its end, has
    /// its type inferred. This reads only the catalog.
    pub fn describe(&self, text: &str, declared: &[Type], access: &mut dyn Access) -> Result<Arc<Description>, Error> {
        Err(unsupported("SQL", "Not yet.").into())
    }

    /// Runs one statement. `types` are the description's `parameters`, and each of `values` is NULL or of its type.
    /// All the statements of one run of a transaction share one `context`.
    pub fn execute(
        &self,
        text: &str,
        types: &[Type],
        values: &[Value],
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer, Error> {
        Err(unsupported("SQL", "Not yet.").into())
    }

    /// Runs the `insert` of a [`crate::Command::CopyIn`] for each of `rows`, whose values have the `types` that its
    /// description gives as `parameters`.
    pub fn execute_many(
        &self,
        text: &str,
        types: &[Type],
        rows: impl IntoIterator<Item = impl AsRef<[Value]>>,
        context: &mut Context,
        access: &mut dyn Access,
    ) -> Result<Answer, Error> {
        Err(unsupported("SQL", "Not yet.").into())
    }
}

/// A key, or the start of a span, in words for a message: `sailings (SGSIN, 7)`, or `table sailings` for a key of the
/// catalog. It does the best it can, and never fails.
pub fn describe_key(key: &[u8], access: &mut dyn Access) -> String {
    String::new()
}

/// The name of a fragment's table, for a message. It does the best it can, and never fails.
pub fn table_name(fragment: Fragment, access: &mut dyn Access) -> String {
    String::new()
}
