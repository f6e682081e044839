//! What the transactions that want to change the schema ask of the other sites.

use std::sync::Arc;

use tidemark_base::{Moment, Span};

/// What the site's waiting transactions need.
#[derive(Default)]
pub(in crate::leader) struct Demand {
    /// Some need a majority.
    pub majority: bool,
    /// Some must follow every site's transactions under older schemas.
    pub all_sites: bool,
    /// Some need a fence at every site.
    pub fence: bool,
    /// The keys of each of those that has run under the newest schema, oldest first.
    pub keys: Vec<Arc<[Span]>>,
    /// When the client's own timeout ends, for the one that was prepared last.
    pub timeout_at: Option<Moment>,
}
