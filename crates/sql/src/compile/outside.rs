//! What the query around a subquery asks of it.

use crate::syntax::tree;

#[derive(Default)]
pub struct Outside {
    /// See [`super::Compiler::spread_rows`].
    pub spreads_rows: bool,
    /// As `EXISTS` does, unless they have aggregates.
    pub drops_outputs: bool,
    /// Whether it asks only if there is a row.
    pub is_exists: bool,
    /// See [`super::Compiler::pass_keys_up`].
    pub takes_keys: bool,
}

/// Whether dropping one of its rows earlier could let another into its result.
pub fn picks_rows(query: &tree::Select) -> bool {
    query.limit.is_some() || query.offset.is_some() || !query.distinct_on.is_empty()
}
