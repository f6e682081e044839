//! What a transaction in the early lane, which may be the site's only one, waits for, and the fences that it writes behind.

mod contention;
pub(super) mod fences;
pub(super) mod lane;
mod tide_demand;
