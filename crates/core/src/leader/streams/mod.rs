//! Gets the site's committed stream to its holders, by relays or direct, and reseeds one that has fallen off its end.
//!
//! It asks [`super::time`] when marks are due, and knows nothing of transactions.

pub(super) mod canvass;
mod pace;
pub(super) mod provenance;
pub(super) mod recognition;
pub(super) mod reseed;
mod route;
pub(super) mod sender;
