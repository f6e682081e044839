//! What the sites decide together: changes of the schema and of the placement.
//!
//! It asks [`super::streams`] how far holders have got, and knows nothing of transactions.

pub(super) mod change;
pub(super) mod schema;
